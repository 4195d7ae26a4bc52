//! The data side of the lab and the simulator: what to run, what happened, and the verdict.
//!
//! 1. A [`Scenario`] is loaded from TOML or built in code.
//! 2. A [`Schedule`] derives every flow and event from its seed.
//! 3. Endpoints write [`Record`]s, and the orchestrator writes a [`RunLog`]. Together they are a
//!    [`History`].
//!
//! The crate opens no socket and starts no process.

mod history;
mod payload;
mod random;
mod scenario;
mod schedule;

pub use history::*;
pub use payload::Payload;
pub use scenario::*;
pub use schedule::*;

/// Microseconds: a span, or a time since the start of the load.
pub type Micros = u64;

/// One second in [`Micros`].
pub const SECOND: Micros = 1_000_000;

/// The time of something that did not happen before the run ended.
pub const NEVER: Micros = Micros::MAX / 4;

/// Converts `duration` to [`Micros`], saturating at [`NEVER`].
pub fn to_micros(duration: impl Into<std::time::Duration>) -> Micros {
    duration.into().as_micros().min(NEVER.into()) as Micros
}
