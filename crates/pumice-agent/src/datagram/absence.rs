//! Whether gateways may have given this backend up, and so may have confirmed its flows at other backends.

use std::net::SocketAddr;
use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::{Instant, MIN_ABSENCE_TIMEOUT};

/// When each gateway has last answered a heartbeat.
#[derive(Debug, Default)]
pub(super) struct AbsenceDetector(HashMap<SocketAddr, Instant>);

impl AbsenceDetector {
    /// Records an answer of the gateway at `address`, whose heartbeats have `period`. Returns whether it ends an absence.
    /// A young gateway has given up nobody, so for it any gateway's recent answer counts.
    pub fn record_answer(
        &mut self,
        now: Instant,
        address: SocketAddr,
        period: Duration,
        is_young: bool,
    ) -> bool {
        let is_recent = |time: Instant| now - time < MIN_ABSENCE_TIMEOUT.max(2 * period);
        if (self.0.insert(address, now)).is_some_and(is_recent) {
            return false;
        }
        self.0.retain(|_, time| is_recent(*time));
        !is_young || self.0.len() == 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn absence_ends_at_a_gateway_that_has_run_without_this_backend() {
        let mut detector = AbsenceDetector::default();
        for (seconds, port, is_young, expected) in [
            (0, 1, true, true),
            (19, 1, false, false),
            (20, 2, true, false),
            (21, 2, false, false),
            (22, 3, false, true),
            (39, 1, false, true),
            (60, 1, true, true),
        ] {
            let address = ([192, 0, 2, 1], port).into();
            let now = Instant::ZERO + Duration::from_secs(seconds);
            let has_returned =
                detector.record_answer(now, address, Duration::from_secs(1), is_young);
            assert_eq!(has_returned, expected, "at {seconds} s");
        }
    }
}
