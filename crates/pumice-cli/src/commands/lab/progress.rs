//! What a run prints while it runs.

use indicatif::{ProgressBar, ProgressStyle};
use pumice_check::{Operation, Schedule};
use pumice_lab::{Phase, RunProgress};

/// A line on standard error for each event and phase, above a bar if that is a terminal.
pub struct ProgressDisplay {
    schedule: Schedule,
    bar: ProgressBar,
    shown_event_count: usize,
    shown_phase: Option<Phase>,
}

impl ProgressDisplay {
    pub fn new(schedule: Schedule) -> anyhow::Result<Self> {
        let style = ProgressStyle::with_template("{prefix} {bar:24} {wide_msg}")?;
        Ok(Self {
            bar: ProgressBar::new(schedule.duration()).with_style(style),
            schedule,
            shown_event_count: 0,
            shown_phase: None,
        })
    }

    pub fn show_progress(&mut self, progress: &RunProgress) {
        let totals = &progress.totals;
        let live_count = totals.established_count - totals.ended_count;
        let load = format!(
            "{live_count} flows live, {} exchanges",
            totals.exchange_count
        );
        if self.shown_phase.replace(progress.phase) != Some(progress.phase) {
            let text = match progress.phase {
                Phase::Starting => "starting the gateways and endpoints",
                Phase::Load => "load starts",
                Phase::Sweep => "load stops; sweeping every live flow",
                Phase::Finishing => "collecting the records",
            };
            self.print_line(progress.time, text);
        }
        for event in &self.schedule.events()[self.shown_event_count..progress.applied_event_count] {
            let source = &self.schedule.scenario().events[event.source_index];
            let subject = match event.operation {
                Operation::Process { target, .. } => target.to_string(),
                _ => source
                    .flows
                    .clone()
                    .unwrap_or_default()
                    .escape_debug()
                    .to_string(),
            };
            self.print_line(
                event.at,
                &format!("{:<26}{load}", format!("{} {subject}", source.action)),
            );
        }
        self.shown_event_count = progress.applied_event_count;
        self.bar.set_position(progress.time);
        self.bar.set_prefix(format_time(progress.time));
        self.bar.set_message(load);
    }

    pub fn clear_bar(&self) {
        self.bar.finish_and_clear();
    }

    fn print_line(&self, time: u64, text: &str) {
        self.bar
            .suspend(|| eprintln!("{}  {text}", format_time(time)));
    }
}

fn format_time(micros: u64) -> String {
    format!("{:6.1} s", micros as f64 / 1e6)
}
