//! How much a gateway is preferred.

use pumice_wire::GatewayState;
use serde::{Deserialize, Serialize};

/// Traffic goes to the gateways with the lowest rank, so a fault that all of them have moves nothing.
/// A floating heartbeat encodes the variant's index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Rank {
    Ready,
    /// Ready, but without a default route, or possibly on the small side of a partition.
    ReadyLastResort,
    /// It carries all traffic until it exits, so it yields only to a gateway that can do the same.
    Draining,
    /// Isolated, or on a host that fails some of its traffic.
    LastResort,
    /// Draining too, so that a drain moves the traffic if all gateways have the fault.
    DrainingLastResort,
    /// Starting or hung. It gets no traffic.
    #[default]
    Withdrawn,
}

impl Rank {
    /// The rank of a gateway whose host has no failure.
    pub(super) fn from_state(state: GatewayState, is_last_resort: bool) -> Self {
        match (state, is_last_resort) {
            (GatewayState::Ready, false) => Self::Ready,
            (GatewayState::Ready, true) => Self::ReadyLastResort,
            (GatewayState::Starting, true) => Self::LastResort,
            (GatewayState::Draining, false) => Self::Draining,
            (GatewayState::Draining, true) => Self::DrainingLastResort,
            (GatewayState::Starting, false) => Self::Withdrawn,
        }
    }

    /// A failure never withdraws a gateway, since every other one may have it too.
    pub(super) fn demote_if(self, has_failure: bool) -> Self {
        match (has_failure, self) {
            (true, Self::Draining) => Self::DrainingLastResort,
            (true, _) => self.max(Self::LastResort),
            (false, _) => self,
        }
    }

    /// The metric of the announced routes, from which the routing daemon derives its preference.
    pub(super) fn get_metric(self) -> Option<u32> {
        (self != Self::Withdrawn).then_some(self as u32 + 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn metric_follows_the_state_and_the_failure() {
        for (state, is_last_resort, expected) in [
            (GatewayState::Ready, false, [Some(1), Some(4)]),
            (GatewayState::Ready, true, [Some(2), Some(4)]),
            (GatewayState::Starting, true, [Some(4), Some(4)]),
            (GatewayState::Starting, false, [None, None]),
            (GatewayState::Draining, false, [Some(3), Some(5)]),
            (GatewayState::Draining, true, [Some(5), Some(5)]),
        ] {
            let rank = Rank::from_state(state, is_last_resort);
            let metrics = [false, true].map(|has_failure| rank.demote_if(has_failure).get_metric());
            assert_eq!(metrics, expected, "{state:?}, {is_last_resort}");
        }
    }
}
