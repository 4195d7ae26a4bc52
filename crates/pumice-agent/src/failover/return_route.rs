//! Whether a flow may answer through the gateway that routers have chosen for its plain or anycast peer.
//!
//! That gateway may receive from the peer and be unable to send to it. The peer cannot move, and
//! any gateway forwards the other direction.

use std::time::Duration;

use pumice_wire::Instant;

use crate::cluster::discovery::GatewayKey;

/// After this long the flow tries that gateway again, since one that sees both directions resets a lost
/// flow sooner. If it still cannot send, that costs one failover.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(crate) struct ReturnRoute {
    /// The gateway that delivered the peer's latest segment.
    pub arrival_gateway: GatewayKey,
    avoided_until: Instant,
}

impl ReturnRoute {
    pub const UNKNOWN: Self = Self {
        arrival_gateway: GatewayKey::NONE,
        avoided_until: Instant::ZERO,
    };

    #[inline]
    pub fn record_arrival(&mut self, gateway: GatewayKey) {
        if gateway != self.arrival_gateway {
            (self.arrival_gateway, self.avoided_until) = (gateway, Instant::ZERO);
        }
    }

    /// Records that the peer has not received what the flow sent through `gateway`.
    pub fn record_loss(&mut self, now: Instant, gateway: GatewayKey) {
        if gateway == self.arrival_gateway {
            self.avoided_until = now + AVOIDANCE_DURATION;
        }
    }

    /// Whether the flow does not follow its peer's segments.
    #[inline]
    pub fn is_arrival_avoided(&self, now: Instant) -> bool {
        now < self.avoided_until
    }
}
