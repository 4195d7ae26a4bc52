//! The report as one HTML page, with inline SVG and no script.

use std::fmt::Display;

use html_escape::encode_text;

use super::text::group_digits;
use crate::{Percentiles, Promise, Report, TimelineEntry};

const STYLE: &str = include_str!("report.css");

const CHART_WIDTH: f64 = 960.0;
const PLOT_LEFT: f64 = 70.0;
const PLOT_WIDTH: f64 = 870.0;
const PLOT_TOP: f64 = 22.0;
const PLOT_HEIGHT: f64 = 130.0;
/// Events beyond this count are drawn without their number, which would be unreadable.
const MAX_NUMBERED_EVENTS: usize = 30;

/// One line of a chart: its label, its CSS class, and its value in a 100 ms bin.
type Series = (&'static str, &'static str, fn(&TimelineEntry) -> f64);

/// Renders `report` as a self-contained page.
pub fn render_html(report: &Report) -> String {
    let verdict = report.verdict();
    let verdict_class = if report.passed && report.valid {
        "good"
    } else {
        "bad"
    };
    let (seed, duration_s) = (report.seed, report.duration_ms / 1e3);
    let promises = Promise::ALL.map(|promise| {
        let class = if report.violations.get_count(promise) == 0 {
            "good"
        } else {
            "bad"
        };
        let (title, state) = (promise.title(), report.describe_promise(promise));
        format!(
            "<div class=card><b>{promise:?} <span class={class}>{state}</span></b>{title}</div>"
        )
    });
    let reasons = report
        .invalid_reasons
        .iter()
        .map(|reason| format!("Invalid: {reason}"));
    let problems = (report.violations.examples.iter().map(ToString::to_string))
        .chain(reasons)
        .map(|problem| format!("<li>{}</li>", encode_text(&problem)));
    let charts = [
        render_chart(
            report,
            &[("exchanges completed a second", "blue", |bin| {
                bin.exchanges as f64 * 10.0
            })],
        ),
        render_chart(
            report,
            &[
                ("connections established a second", "green", |bin| {
                    bin.established as f64 * 10.0
                }),
                ("refused a second", "red", |bin| bin.refused as f64 * 10.0),
            ],
        ),
        render_chart(
            report,
            &[("longest stall completed (ms)", "orange", |bin| {
                bin.stall_max_ms
            })],
        ),
    ];
    format!(
        "<!doctype html>\n<html lang=en><meta charset=utf-8>\
         <meta name=viewport content=\"width=device-width, initial-scale=1\">\
         <title>Pumice lab: {verdict}</title><style>{STYLE}</style>\
         <h1>Pumice lab: <span class={verdict_class}>{verdict}</span></h1>\
         <p>Seed {seed}, {duration_s} s of load. Dashed lines are events; the shaded part is the sweep.</p>\
         <div class=cards>{}</div><ul class=bad>{}</ul><h2>Timeline</h2>{}{}</html>\n",
        promises.concat(),
        problems.collect::<String>(),
        charts.concat(),
        render_tables(report),
    )
}

fn render_tables(report: &Report) -> String {
    let classes = || {
        let named = report
            .classes
            .iter()
            .map(|(name, class)| (name.as_str(), class));
        [("all classes", &report.total)].into_iter().chain(named)
    };
    let latencies = classes().flat_map(|(class_name, class)| {
        (class.list_latencies().into_iter())
            .filter(|(_, percentiles)| percentiles.count > 0)
            .map(move |(name, percentiles)| {
                render_row(
                    "td",
                    &format!("{class_name}: {name}"),
                    percentiles.format_cells(),
                )
            })
    });
    let flows = classes().map(|(name, class)| {
        render_row(
            "td",
            name,
            class
                .flows
                .list_counts()
                .map(|(_, count)| group_digits(count)),
        )
    });
    let figures: Vec<_> = report
        .list_figures()
        .into_iter()
        .map(|(label, value)| render_row("td", label, [value]))
        .collect();
    let events = (1..).zip(&report.events).map(|(number, event)| {
        render_row(
            "td",
            &format!("{number}. {}", event.description),
            [format!("{:.3} s", event.at_ms / 1e3)],
        )
    });
    let flow_columns = report.total.flows.list_counts().map(|(name, _)| name);
    [
        (
            "Latency (ms)",
            render_row("th", "", Percentiles::COLUMNS) + &latencies.collect::<String>(),
        ),
        (
            "Flows",
            render_row("th", "", flow_columns) + &flows.collect::<String>(),
        ),
        ("Rates and resources", figures.concat()),
        ("Events", events.collect()),
    ]
    .map(|(title, rows)| format!("<h2>{title}</h2><table>{rows}</table>\n"))
    .concat()
}

fn render_row<T: Display>(tag: &str, label: &str, cells: impl IntoIterator<Item = T>) -> String {
    let texts = [label.to_string()]
        .into_iter()
        .chain(cells.into_iter().map(|cell| cell.to_string()));
    let cells: String = texts
        .map(|text| format!("<{tag}>{}</{tag}>", encode_text(&text)))
        .collect();
    format!("<tr>{cells}</tr>\n")
}

fn render_chart(report: &Report, series: &[Series]) -> String {
    let last_ms = report.timeline.last().map_or(0, |bin| bin.at_ms + 100) as f64;
    let span_ms = last_ms.max(report.duration_ms).max(1.0);
    let values = series
        .iter()
        .flat_map(|(_, _, get_value)| report.timeline.iter().map(get_value));
    let largest = values.fold(1.0, f64::max);
    let value_step = choose_tick_step(largest / 4.0).max(1.0);
    let value_limit = (largest / value_step).ceil() * value_step;
    let get_x = |at_ms: f64| PLOT_LEFT + PLOT_WIDTH * (at_ms / span_ms).min(1.0);
    let get_y = |value: f64| PLOT_TOP + PLOT_HEIGHT * (1.0 - value / value_limit);
    let bottom = get_y(0.0);

    let sweep_x = get_x(report.duration_ms);
    let mut shapes = vec![format!(
        "<path class=sweep d=\"M{sweep_x:.1} {PLOT_TOP}H{}V{bottom}H{sweep_x:.1}Z\"/>",
        PLOT_LEFT + PLOT_WIDTH
    )];
    for value in iter_ticks(value_step, value_limit) {
        let (x, y, label) = (PLOT_LEFT - 8.0, get_y(value), group_digits(value as u64));
        shapes.push(format!(
            "<path class=grid d=\"M{PLOT_LEFT} {y:.1}h{PLOT_WIDTH}\"/><text x={x} y={y:.1} dy=4 text-anchor=end>{label}</text>"
        ));
    }
    for at_ms in iter_ticks(choose_tick_step(span_ms / 12.0), span_ms) {
        let (x, y, at_s) = (get_x(at_ms), bottom + 16.0, at_ms / 1e3);
        shapes.push(format!(
            "<text x={x:.1} y={y} text-anchor=middle>{at_s} s</text>"
        ));
    }
    let mut label_x = 0.0_f64;
    for (number, event) in (1..).zip(&report.events) {
        let (x, description) = (get_x(event.at_ms), encode_text(&event.description));
        shapes.push(format!(
            "<path class=event d=\"M{x:.1} {PLOT_TOP}V{bottom}\"><title>{description}</title></path>"
        ));
        if report.events.len() <= MAX_NUMBERED_EVENTS {
            label_x = x.max(label_x + 16.0);
            shapes.push(format!(
                "<text x={label_x:.1} y=16 text-anchor=middle>{number}<title>{description}</title></text>"
            ));
        }
    }
    let mut legend = String::new();
    for (label, class, get_value) in series {
        // Bins are steps, and the line drops to 0 where empty bins are left out.
        let mut previous_end_ms = 0;
        let mut path = format!("M{PLOT_LEFT} {bottom}");
        for bin in &report.timeline {
            if bin.at_ms > previous_end_ms {
                path += &format!("V{bottom}H{:.1}", get_x(bin.at_ms as f64));
            }
            previous_end_ms = bin.at_ms + 100;
            path += &format!(
                "V{:.1}H{:.1}",
                get_y(get_value(bin)),
                get_x(previous_end_ms as f64)
            );
        }
        shapes.push(format!(
            "<path class=\"series {class}\" d=\"{path}V{bottom}\"/>"
        ));
        legend += &format!("<span class={class}>{label}</span> ");
    }
    format!(
        "<figure><figcaption>{legend}</figcaption>\
         <svg role=img viewBox=\"0 0 {CHART_WIDTH} {}\">{}</svg></figure>\n",
        bottom + 24.0,
        shapes.concat()
    )
}

/// Returns the smallest of 1, 2 or 5 times a power of ten that is at least `minimum`.
fn choose_tick_step(minimum: f64) -> f64 {
    let magnitude = 10_f64.powf(minimum.log10().floor());
    let steps = [1.0, 2.0, 5.0].map(|factor| factor * magnitude);
    steps
        .into_iter()
        .find(|&step| step >= minimum)
        .unwrap_or(10.0 * magnitude)
}

fn iter_ticks(step: f64, limit: f64) -> impl Iterator<Item = f64> {
    (0..=(limit / step) as u32).map(move |index| f64::from(index) * step)
}
