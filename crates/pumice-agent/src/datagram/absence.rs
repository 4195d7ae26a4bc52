//! Whether gateways may have given this backend up, and so may have confirmed its flows at other backends.

use std::net::SocketAddr;
use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::{GatewayInfo, GatewayState, Instant, MIN_ABSENCE_TIMEOUT};

/// When each gateway has last answered a heartbeat.
#[derive(Debug, Default)]
pub(super) struct AbsenceDetector(HashMap<SocketAddr, Instant>);

impl AbsenceDetector {
    /// Records an answer of `gateway`, whose heartbeats have `period`. Returns whether it ends an absence. A starting
    /// gateway has confirmed nothing, so for it any gateway's recent answer counts.
    pub fn record_answer(&mut self, now: Instant, gateway: &GatewayInfo, period: Duration) -> bool {
        let is_recent = |time: Instant| now - time < MIN_ABSENCE_TIMEOUT.max(2 * period);
        if (self.0.insert(gateway.data_address, now)).is_some_and(is_recent) {
            return false;
        }
        self.0.retain(|_, time| is_recent(*time));
        gateway.state != GatewayState::Starting || self.0.len() == 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn absence_ends_at_a_gateway_that_has_run_without_this_backend() {
        use GatewayState::{Ready, Starting};
        let mut detector = AbsenceDetector::default();
        for (seconds, port, state, expected) in [
            (0, 1, Starting, true),
            (19, 1, Ready, false),
            (20, 2, Starting, false),
            (21, 2, Ready, false),
            (22, 3, Ready, true),
            (39, 1, Ready, true),
            (60, 1, Starting, true),
        ] {
            let address = ([192, 0, 2, 1], port).into();
            let gateway = GatewayInfo {
                data_address: address,
                control_address: address,
                lane_count: 1,
                state,
            };
            let now = Instant::ZERO + Duration::from_secs(seconds);
            let has_returned = detector.record_answer(now, &gateway, Duration::from_secs(1));
            assert_eq!(has_returned, expected, "at {seconds} s");
        }
    }
}
