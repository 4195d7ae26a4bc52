//! Which of a host's handshakes are late, given the distance of each one's acceptor.

use std::time::Duration;

use foldhash::quality::FixedState;
use hashbrown::HashMap;
use pumice_wire::{EndpointId, InnerAddress, Instant};

use super::connect_limiter::TARGET_DELAY;

/// A generation ends after this long, so a longer route is adopted within twice this time. While a
/// limit holds, the queue drains often enough to renew a true minimum.
const GENERATION_DURATION: Duration = Duration::from_secs(60);
/// It also ends at this many acceptors, which is above the design size of 3,000 backends.
const MAX_GENERATION_LENGTH: usize = 4096;
/// A late handshake outweighs this many timely ones, so that a limit outlasts the queue that it drains.
const LATE_WEIGHT: i16 = 4;
/// A destination with only timely handshakes is late after five late ones, and so not after one loss.
const BALANCE_RANGE: (i16, i16) = (-4 * LATE_WEIGHT, 1024);

#[derive(Debug, Default)]
struct Generation {
    min_durations: HashMap<(InnerAddress, EndpointId), Duration, FixedState>,
    /// Positive while a destination's handshakes are late.
    late_balances: HashMap<InnerAddress, i16, FixedState>,
}

/// The shortest handshake with each acceptor, of the current and the previous generation.
#[derive(Debug, Default)]
pub(crate) struct DestinationDelays {
    generations: [Generation; 2],
    generation_end: Instant,
}

impl DestinationDelays {
    /// Records a handshake that took `duration`, and returns by how much that exceeds the shortest one
    /// with the same acceptor, unless it is the first.
    pub fn record_handshake(
        &mut self,
        now: Instant,
        destination: InnerAddress,
        acceptor_id: EndpointId,
        duration: Duration,
    ) -> Option<Duration> {
        if now >= self.generation_end
            || self.generations[0].min_durations.len() >= MAX_GENERATION_LENGTH
        {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
            self.generation_end = now + GENERATION_DURATION;
        }
        let key = (destination, acceptor_id);
        let baseline = (self.generations.iter())
            .filter_map(|generation| generation.min_durations.get(&key).copied())
            .min();
        let min_duration = self.generations[0]
            .min_durations
            .entry(key)
            .or_insert(duration);
        *min_duration = duration.min(*min_duration);
        let delay = duration.saturating_sub(baseline?);
        let change = if delay > TARGET_DELAY {
            LATE_WEIGHT
        } else {
            -1
        };
        let balance =
            (self.get_balance(destination) + change).clamp(BALANCE_RANGE.0, BALANCE_RANGE.1);
        self.generations[0]
            .late_balances
            .insert(destination, balance);
        Some(delay)
    }

    fn get_balance(&self, destination: InnerAddress) -> i16 {
        (self.generations.iter())
            .find_map(|generation| generation.late_balances.get(&destination).copied())
            .unwrap_or(BALANCE_RANGE.0 / 2)
    }

    /// Whether the recent handshakes with `destination` were late.
    pub fn is_late(&self, destination: InnerAddress) -> bool {
        self.get_balance(destination) > 0
    }
}
