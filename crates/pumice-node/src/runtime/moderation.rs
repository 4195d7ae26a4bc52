//! Lengthens a busy worker's turns, so that it wakes less often and fills its bundles.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::time::Duration;

use foldhash::fast::FixedState;
use pumice_wire::Instant;

/// A datagram costs about 5 µs however full it is, and a turn sends one to each active peer. So a
/// worker spends about a fifth of its time on them.
const TIME_PER_PEER: Duration = Duration::from_micros(25);
/// With fewer peers, a worker may be carrying single exchanges, which would wait and gain nothing.
const MIN_PEER_COUNT: u32 = 8;
/// The period over which peers are counted, unless a turn is longer.
const WINDOW: Duration = Duration::from_millis(2);

/// Derives the least duration of a turn from the number of peers that got bundles recently.
pub(super) struct Moderator {
    max_batch_delay: Duration,
    /// One bit for a hash of each peer of the current window.
    peer_bits: [u64; 4],
    window_end: Instant,
    /// The peers of the previous window.
    peer_count: u32,
}

impl Moderator {
    pub(super) fn new(max_batch_delay: Duration) -> Self {
        Self {
            max_batch_delay,
            peer_bits: [0; 4],
            window_end: Instant::ZERO,
            peer_count: 0,
        }
    }

    pub(super) fn record_bundle(&mut self, destination: SocketAddr) {
        let bit = FixedState::default().hash_one(destination) as u8;
        self.peer_bits[usize::from(bit / 64)] |= 1 << (bit % 64);
    }

    /// Returns the least duration of the turn that ends at `now`.
    pub(super) fn finish_turn(&mut self, now: Instant) -> Duration {
        if now >= self.window_end {
            let peer_bits = std::mem::take(&mut self.peer_bits);
            self.peer_count = peer_bits.into_iter().map(u64::count_ones).sum();
            self.window_end = now + WINDOW;
        }
        match self.has_few_peers() {
            true => Duration::ZERO,
            false => self.max_batch_delay.min(TIME_PER_PEER * self.peer_count),
        }
    }

    /// Whether the worker may be carrying single exchanges, whose rate depends on its latency.
    pub(super) fn has_few_peers(&self) -> bool {
        self.peer_count < MIN_PEER_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turn_time_follows_the_peer_count_up_to_the_limit() {
        let mut moderator = Moderator::new(Duration::from_millis(3));
        let steps = [
            (2, 0..=0),
            (40, 800..=1000),
            (1000, 3000..=3000),
            (2, 0..=0),
        ];
        for (index, (peer_count, expected_micros)) in (0..).zip(steps) {
            let peers = (0..peer_count).map(|port| SocketAddr::from(([10, 0, 0, 1], port)));
            let now = Instant::ZERO + WINDOW * index;
            peers
                .cycle()
                .take(5000)
                .for_each(|peer| moderator.record_bundle(peer));
            let micros = moderator.finish_turn(now).as_micros();
            assert_eq!(moderator.has_few_peers(), peer_count == 2);
            assert!(
                expected_micros.contains(&micros),
                "{peer_count} peers: {micros} µs"
            );
        }
    }
}
