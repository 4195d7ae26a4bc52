//! The round trip to each gateway without a queue.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::Instant;

/// A baseline is the fastest answer of the last one or two windows, so a longer route counts as a
/// queue for a bounded time.
const WINDOW: Duration = Duration::from_secs(30);
/// Beyond this many addresses all are forgotten, and learned again from the next answers.
const MAX_GATEWAY_COUNT: usize = 1024;

#[derive(Debug)]
struct Baseline {
    /// Of the previous and of the current window.
    min_round_trips: [Duration; 2],
    window_end: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Baselines(BTreeMap<SocketAddr, Baseline>);

impl Baselines {
    pub fn get(&self, address: SocketAddr) -> Option<Duration> {
        self.0.get(&address)?.min_round_trips.into_iter().min()
    }

    pub fn add_round_trip(&mut self, now: Instant, address: SocketAddr, round_trip: Duration) {
        if self.0.len() > MAX_GATEWAY_COUNT {
            self.0.clear();
        }
        let baseline = self.0.entry(address).or_insert(Baseline {
            min_round_trips: [round_trip; 2],
            window_end: now,
        });
        let [previous, current] = &mut baseline.min_round_trips;
        if now >= baseline.window_end {
            baseline.window_end = now + WINDOW;
            *previous = std::mem::replace(current, round_trip);
        }
        *current = round_trip.min(*current);
    }
}
