//! The data side of the lab and the simulator: what to run, what happened, and the verdict.
//!
//! 1. A [`Scenario`] is loaded from TOML or built in code.
//! 2. A [`Schedule`] derives every flow and event from its seed.
//! 3. Endpoints write [`Record`]s, and the orchestrator writes a [`RunLog`]. Together they are a
//!    [`History`].
//! 4. [`summarize_history`] checks one host's history, and [`merge_summaries`] makes the [`Report`]
//!    from the summaries of all hosts. [`check_history`] does both for a single host.
//!
//! The crate opens no socket and starts no process.

mod checker;
mod histogram;
mod history;
mod payload;
mod random;
mod report;
mod scenario;
mod schedule;
mod storm;
mod summary;

pub use checker::{RECOVERY_BOUND, check_history, summarize_history};
pub use histogram::{Histogram, Percentiles};
pub use history::*;
pub use payload::Payload;
pub use report::*;
pub use scenario::*;
pub use schedule::*;
pub use storm::StormReport;
pub use summary::{Promise, Summary, Violation};

/// Microseconds: a span, or a time since the start of the load.
pub type Micros = u64;

/// One second in [`Micros`].
pub const SECOND: Micros = 1_000_000;

/// The time of something that did not happen before the run ended.
pub const NEVER: Micros = Micros::MAX / 4;

/// The width of a timeline bin.
const BIN_WIDTH: Micros = 100_000;

/// Converts `duration` to [`Micros`], saturating at [`NEVER`].
pub fn to_micros(duration: impl Into<std::time::Duration>) -> Micros {
    duration.into().as_micros().min(NEVER.into()) as Micros
}
