//! The terminal summary of a report.

use std::fmt;

use crate::{Percentiles, Promise, Report, StormReport, Violation};

impl Report {
    /// The verdict in a few words.
    pub fn verdict(&self) -> &'static str {
        match (self.passed, self.valid) {
            (true, true) => "PASSED",
            (true, false) => "INVALID",
            (false, true) => "FAILED",
            (false, false) => "FAILED and INVALID",
        }
    }

    /// Returns the verdict on `promise`.
    pub(super) fn describe_promise(&self, promise: Promise) -> String {
        match self.violations.get_count(promise) {
            0 => "held".into(),
            count => format!("VIOLATED ({})", group_digits(count)),
        }
    }

    /// Returns the rates and the resource use, as labels and values.
    pub(super) fn list_figures(&self) -> Vec<(&'static str, String)> {
        let (gateways, endpoints) = (self.gateways, self.endpoints);
        let describe_usage = |cpu_s: f64, peak_rss_bytes: u64| {
            format!(
                "{cpu_s:.1} CPU-s, {} MiB peak",
                group_digits(peak_rss_bytes >> 20)
            )
        };
        let gateway_usage = describe_usage(gateways.cpu_s, gateways.peak_rss_bytes);
        let endpoint_usage = describe_usage(endpoints.cpu_s, endpoints.peak_rss_bytes);
        let mut figures = vec![
            (
                "connections/s",
                group_digits(self.connections_per_s.round() as u64),
            ),
            ("storm arrival", format!("{:.1} ms", self.storm_arrival_ms)),
            (
                "gateways",
                format!(
                    "{gateway_usage}, {} packets forwarded",
                    group_digits(gateways.packets_forwarded)
                ),
            ),
            (
                "endpoints",
                format!(
                    "{endpoint_usage}, {:.1} B overhead a packet, {} overflow drops",
                    endpoints.overhead_bytes_per_packet, endpoints.overflow_drops
                ),
            ),
        ];
        if let storm @ StormReport { flows: 1.., .. } = &self.storm {
            let costs = match (storm.gateway_cpu_us_per_flow, storm.packets_per_flow) {
                (Some(cpu_micros), Some(packet_count)) => {
                    format!(
                        "{cpu_micros:.1} µs of gateway CPU and {packet_count:.1} packets a flow"
                    )
                }
                _ => "cost not measurable".to_owned(),
            };
            let text = format!(
                "{costs}, generator {:.0} ms late, admission back after {:.0} ms",
                storm.generator_lateness_ms, storm.admission_recovery_ms
            );
            figures.push(("storm", text));
        }
        if self.cross_zone_fraction > 0.0 {
            let percent = 100.0 * self.cross_zone_fraction;
            figures.push(("across zones", format!("{percent:.1}% of the inside bytes")));
        }
        if let Some(trunk) = self.trunk {
            let text = format!(
                "{:.1} CPU-s, {} frames, {:.0} ms longest delay, {} datagrams and {} frames lost",
                trunk.cpu_s,
                group_digits(trunk.frames),
                trunk.max_delay_ms,
                trunk.lost_datagrams,
                trunk.lost_frames
            );
            figures.push(("trunk", text));
        }
        figures
    }
}

impl Percentiles {
    pub(super) const COLUMNS: [&str; 5] = ["count", "p50", "p99", "p99.9", "max"];

    /// Returns one text for each of [`Self::COLUMNS`].
    pub(super) fn format_cells(&self) -> [String; 5] {
        let [p50, p99, p999, max] =
            [self.p50, self.p99, self.p999, self.max].map(|millis| match self.count {
                0 => "-".into(),
                _ => format!("{millis:.1}"),
            });
        [group_digits(self.count), p50, p99, p999, max]
    }
}

/// Formats `number` with a comma between groups of three digits.
pub(super) fn group_digits(number: u64) -> String {
    match number / 1000 {
        0 => number.to_string(),
        thousands => format!("{},{:03}", group_digits(thousands), number % 1000),
    }
}

/// Replaces control characters, so that a class name cannot drive the terminal.
fn sanitize_text(text: impl fmt::Display) -> String {
    text.to_string().replace(char::is_control, "\u{fffd}")
}

fn write_row<T: fmt::Display>(
    formatter: &mut fmt::Formatter<'_>,
    label: &str,
    cells: impl IntoIterator<Item = T>,
) -> fmt::Result {
    write!(formatter, "{:<16}", sanitize_text(label))?;
    cells
        .into_iter()
        .try_for_each(|cell| write!(formatter, " {cell:>11}"))?;
    writeln!(formatter)
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} at {:.3} s", self.promise, self.at_ms / 1e3)?;
        self.flow
            .iter()
            .try_for_each(|flow| write!(formatter, ", flow {flow}"))?;
        write!(formatter, ": {}", self.detail)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write_row(
            formatter,
            "flows",
            self.total.flows.list_counts().map(|(name, _)| name),
        )?;
        let classes = self
            .classes
            .iter()
            .map(|(name, class)| (name.as_str(), class));
        for (name, class) in classes.chain([("total", &self.total)]) {
            let cells = class
                .flows
                .list_counts()
                .map(|(_, count)| group_digits(count));
            write_row(formatter, &format!("  {name}"), cells)?;
        }
        writeln!(formatter)?;
        write_row(formatter, "latency (ms)", Percentiles::COLUMNS)?;
        for (name, percentiles) in self.total.list_latencies() {
            write_row(formatter, &format!("  {name}"), percentiles.format_cells())?;
        }
        for storm in self.storms.iter().filter(|storm| storm.stall_ms.count > 0) {
            writeln!(formatter, "  storm at {:.2} s", storm.at_ms / 1e3)?;
            write_row(formatter, "    stall", storm.stall_ms.format_cells())?;
            if storm.class_stall_ms.len() > 1 {
                for (name, stalls) in &storm.class_stall_ms {
                    write_row(formatter, &format!("      {name}"), stalls.format_cells())?;
                }
            }
            if storm.reset_wait_ms.count > 0 {
                write_row(
                    formatter,
                    "    reset wait",
                    storm.reset_wait_ms.format_cells(),
                )?;
            }
            write_row(
                formatter,
                "    bystander",
                storm.bystander_ms.format_cells(),
            )?;
        }
        writeln!(formatter)?;
        for (label, value) in self.list_figures() {
            writeln!(formatter, "{label:<16} {value}")?;
        }
        writeln!(formatter)?;
        for promise in Promise::ALL {
            writeln!(
                formatter,
                "{promise:?}  {:<42} {}",
                promise.title(),
                self.describe_promise(promise)
            )?;
        }
        for example in &self.violations.examples {
            writeln!(formatter, "  {}", sanitize_text(example))?;
        }
        for (waiver, &count) in &self.waivers {
            writeln!(formatter, "P4 waived for {waiver}: {}", group_digits(count))?;
        }
        for reason in &self.invalid_reasons {
            writeln!(formatter, "invalid: {}", sanitize_text(reason))?;
        }
        writeln!(formatter, "\n{}", self.verdict())
    }
}
