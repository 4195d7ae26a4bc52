//! The share of new connections that is too small to cause a queue. A bulk transfer fills any link,
//! and refusing its host's connections would not shorten that queue.

use std::time::Duration;

use pumice_wire::Instant;

const WINDOW: Duration = Duration::from_secs(1);
/// Shedding stops at this many connections a second, or at one for this many received segments. A short
/// connection has about four, so that is an eighth of the traffic.
const MIN_CONNECTION_RATE: f32 = 4.0;
const SEGMENTS_PER_CONNECTION: f32 = 32.0;

#[derive(Debug, Default)]
pub(super) struct Floor {
    /// Without duplicates, which the queue itself causes.
    pub segment_count: u32,
    pub connection_count: u32,
    window_start: Instant,
    /// The admitted share at `window_start`.
    start_share: f32,
    /// From the last complete window.
    pub min_share: f32,
}

impl Floor {
    /// Ends the window if that is due. `share` is the admitted share at `now`.
    pub fn update(&mut self, now: Instant, share: f32) {
        let elapsed = now - self.window_start;
        if elapsed < WINDOW {
            return;
        }
        let min_count = (MIN_CONNECTION_RATE * elapsed.as_secs_f32())
            .max(self.segment_count as f32 / SEGMENTS_PER_CONNECTION);
        *self = Self {
            window_start: now,
            start_share: share,
            min_share: share.max(self.start_share) * min_count
                / self.connection_count.max(1) as f32,
            ..Self::default()
        };
    }
}
