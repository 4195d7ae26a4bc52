//! What all hosts of an agent share of their NAT keepalives.

use std::time::Duration;

use pumice_wire::{Incarnation, Instant};

use super::discovery::GatewayKey;
use super::nat_keepalive::NatPresence;
use crate::AgentConfig;

/// The host's latest `ListWatch`, until it is answered.
#[derive(Clone, Copy, Debug)]
pub(super) struct ListWatch {
    pub gateway: GatewayKey,
    pub send_time: Instant,
}

#[derive(Debug)]
pub(crate) struct NatMonitor {
    /// The source of this host's datagrams before any NAT, if the runtime reports it.
    pub local_address_hash: Option<u32>,
    pub(super) list_watch: Option<ListWatch>,
    /// Names the agent in keepalives and watches. An outside endpoint sends its incarnation nowhere else.
    pub(super) token: u32,
    pub(super) interval: Duration,
    /// The longest wait for a reply.
    pub(super) retry_limit: Duration,
    assumes_nat: bool,
    is_inside: bool,
}

impl NatMonitor {
    pub fn new(config: &AgentConfig, incarnation: Incarnation) -> Self {
        let interval = config.nat_keepalive_interval;
        Self {
            local_address_hash: None,
            list_watch: None,
            token: incarnation.0,
            interval,
            retry_limit: if interval.is_zero() {
                config.user_timeout / 4
            } else {
                interval
            },
            assumes_nat: config.assume_nat,
            is_inside: config.credential.is_some(),
        }
    }

    /// False until the runtime has reported the host's own address, and always for an inside endpoint.
    #[inline]
    pub fn can_detect_nat(&self) -> bool {
        (self.local_address_hash.is_some() || self.assumes_nat) && !self.is_inside
    }

    /// What follows from a gateway's hash of the host's address.
    pub fn detect_nat(&self, address_hash: u32) -> NatPresence {
        match self.local_address_hash {
            _ if self.assumes_nat => NatPresence::Present,
            None => NatPresence::Unknown,
            Some(hash) if hash == address_hash => NatPresence::Absent,
            Some(_) => NatPresence::Present,
        }
    }
}
