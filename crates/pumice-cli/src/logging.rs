//! Logs to standard error, as text or JSON, with a rate limit and without blocking the caller.

use std::collections::HashMap;
use std::io::IsTerminal;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError, mpsc};
use std::time::Duration;

use tracing::callsite::Identifier;
use tracing::{Event, Level, Metadata, Subscriber};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::layer::Context;
use tracing_subscriber::prelude::*;
use tracing_subscriber::{EnvFilter, Layer, fmt};

use crate::table::escape_controls;

/// For each kind of message in each interval. The rest are counted.
const MAX_LINE_COUNT: u64 = 50;
const RATE_INTERVAL: Duration = Duration::from_secs(1);
/// The lines that wait for a slow reader. Further ones are dropped, so that no lease depends on it.
const MAX_QUEUE_LENGTH: usize = 4096;
/// How long an exiting process waits for the reader of standard error.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum LogFormat {
    /// One line for each event, with KEY=VALUE fields
    Text,
    /// One JSON object for each event
    Json,
}

/// The result is for [`finish_logging`].
pub fn init_logging(format: LogFormat) -> WorkerGuard {
    let filter = (EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()))
        .with_env_var("PUMICE_LOG")
        .from_env_lossy();
    let (writer, guard) = (NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUE_LENGTH))
        .thread_name("log")
        .finish(std::io::stderr());
    let layer = fmt::layer().with_target(false).with_writer(writer);
    let write_field = fmt::format::debug_fn(|writer, field, value| {
        let text = escape_controls(&format!("{value:?}"));
        match field.name() {
            "message" => write!(writer, "{text}"),
            name => write!(writer, "{name}={text}"),
        }
    });
    let layer = match format {
        LogFormat::Text => (layer.with_ansi(std::io::stderr().is_terminal()))
            .fmt_fields(write_field.delimited(" "))
            .boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    let limiter: &'static RateLimiter = Box::leak(Box::default());
    tracing_subscriber::registry()
        .with(layer)
        .with(limiter)
        .with(filter)
        .init();
    std::thread::spawn(|| {
        loop {
            limiter.wait_for_first_line();
            std::thread::sleep(RATE_INTERVAL);
            for (source, count) in limiter.start_interval() {
                tracing::warn!(count, source, "log lines suppressed");
            }
        }
    });
    guard
}

/// Writes the queued lines and then `error`, unless that takes longer than [`EXIT_TIMEOUT`].
pub fn finish_logging(guard: WorkerGuard, format: LogFormat, error: Option<&anyhow::Error>) {
    let last_line = error.map(|error| match format {
        LogFormat::Text => format!("error: {error:#}"),
        LogFormat::Json => serde_json::json!({
            "timestamp": jiff::Timestamp::now(),
            "level": "ERROR",
            "message": format!("{error:#}"),
        })
        .to_string(),
    });
    let (sender, receiver) = mpsc::channel();
    // The guard reports a full queue on standard output, which may be the same stalled pipe.
    std::thread::spawn(move || {
        drop(guard);
        if let Some(line) = last_line {
            eprintln!("{line}");
        }
        sender.send(())
    });
    let _ = receiver.recv_timeout(EXIT_TIMEOUT);
}

/// The lines of each call site in the current interval.
#[derive(Default)]
struct RateLimiter {
    counts: Mutex<HashMap<Identifier, (&'static Metadata<'static>, u64)>>,
    first_line: Condvar,
}

impl RateLimiter {
    fn lock_counts(
        &self,
    ) -> MutexGuard<'_, HashMap<Identifier, (&'static Metadata<'static>, u64)>> {
        self.counts.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Blocks until the current interval has a line, so that a process that logs nothing does not wake.
    fn wait_for_first_line(&self) {
        drop((self.first_line).wait_while(self.lock_counts(), |counts| counts.is_empty()));
    }

    /// Returns each call site that exceeded the limit, with the number of lines suppressed.
    fn start_interval(&self) -> Vec<(&'static str, u64)> {
        let counts = std::mem::take(&mut *self.lock_counts());
        (counts
            .into_values()
            .filter(|&(_, count)| count > MAX_LINE_COUNT))
        .map(|(metadata, count)| (metadata.name(), count - MAX_LINE_COUNT))
        .collect()
    }
}

impl<S: Subscriber> Layer<S> for &'static RateLimiter {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let metadata = event.metadata();
        // Whoever asks for debug output needs all of it.
        if *metadata.level() >= Level::DEBUG {
            return true;
        }
        let mut counts = self.lock_counts();
        if counts.is_empty() {
            self.first_line.notify_one();
        }
        let (_, count) = counts.entry(metadata.callsite()).or_insert((metadata, 0));
        *count += 1;
        *count <= MAX_LINE_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_of_one_message_is_counted_and_hides_no_other() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let limiter: &'static RateLimiter = Box::leak(Box::default());
        let layer = fmt::layer().with_writer(file.reopen().unwrap());
        tracing::subscriber::with_default(
            tracing_subscriber::registry().with(layer).with(limiter),
            || {
                (0..1000).for_each(|_| tracing::warn!("frequent"));
                tracing::warn!("rare");
            },
        );
        let text = std::fs::read_to_string(file.path()).unwrap();
        assert_eq!(
            ["frequent", "rare"].map(|word| text.matches(word).count()),
            [50, 1]
        );
        assert!(matches!(limiter.start_interval()[..], [(_, 950)]));
        assert_eq!(limiter.start_interval(), []);
    }
}
