//! The addresses outside a host's list at which it looks for a gateway while a flow is stalled.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::Instant;

use super::{GatewayKey, GatewayList};
use crate::failover::MIN_RESEND_INTERVAL;

/// Above the design size of 40 gateways, so that a list of one displaces none of the others.
const MAX_FORMER_COUNT: usize = 64;
/// Rounds of probes are [`MIN_RESEND_INTERVAL`] apart at first, and the interval doubles up to this.
const MAX_ROUND_INTERVAL: Duration = Duration::from_secs(8);

/// A list may come from a gateway that is partitioned from its peers, or be older than all that run.
#[derive(Debug, Default)]
pub(crate) struct Fallback {
    /// The gateways that have left the list, the latest first.
    former_addresses: Vec<SocketAddr>,
    /// The latest unlisted address that delivered a segment. It has proved only that it knows a session id.
    pub unlisted_sender: Option<SocketAddr>,
    next_round: Instant,
    round_interval: Duration,
}

impl Fallback {
    /// Records that `new_list` replaces `old_list`.
    pub fn handle_list_change(&mut self, old_list: &GatewayList, new_list: &GatewayList) {
        let is_listed = |address| new_list.find(GatewayKey::from_address(address)).is_some();
        let addresses = old_list.iter().map(|gateway| gateway.address);
        self.former_addresses = addresses
            .chain(self.former_addresses.iter().copied())
            .filter(|&address| !is_listed(address))
            .take(MAX_FORMER_COUNT)
            .collect();
        self.unlisted_sender
            .take_if(|&mut address| is_listed(address));
        (self.next_round, self.round_interval) = (Instant::ZERO, Duration::ZERO);
    }

    pub fn is_former_gateway(&self, address: SocketAddr) -> bool {
        self.former_addresses.contains(&address)
    }

    /// The former gateways to probe now, or `None` if no round is due.
    pub fn poll_round(&mut self, now: Instant) -> Option<&[SocketAddr]> {
        if now < self.next_round {
            return None;
        }
        self.round_interval = match now - self.next_round > 2 * MAX_ROUND_INTERVAL {
            true => MIN_RESEND_INTERVAL,
            false => (2 * self.round_interval).clamp(MIN_RESEND_INTERVAL, MAX_ROUND_INTERVAL),
        };
        self.next_round = now + self.round_interval;
        Some(&self.former_addresses)
    }
}
