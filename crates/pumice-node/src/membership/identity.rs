//! What SWIM disseminates about a gateway.

use std::net::SocketAddr;

use pumice_wire::{GatewayInfo, GatewayState};
use serde::{Deserialize, Serialize};

/// Orders the identities that one control address has had. The greatest is current.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Version {
    pub(super) generation: u64,
    /// Random for each process, so that two processes never have equal versions.
    pub(super) process_nonce: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Identity {
    pub(super) member: GatewayInfo,
    pub(super) version: Version,
}

impl Identity {
    /// Stands for whichever process is at `control_address`, as the target of an announcement.
    pub(super) fn for_address(control_address: SocketAddr) -> Self {
        Self {
            member: GatewayInfo {
                data_address: control_address,
                control_address,
                lane_count: 0,
                state: GatewayState::Starting,
            },
            version: Version::default(),
        }
    }

    /// This identity with a version above `version`.
    pub(super) fn supersede(mut self, version: Version) -> Self {
        self.version.generation = version.generation.saturating_add(1);
        self
    }
}

impl foca::Identity for Identity {
    type Addr = SocketAddr;

    fn renew(&self) -> Option<Self> {
        Some(self.supersede(self.version))
    }

    fn addr(&self) -> SocketAddr {
        self.member.control_address
    }

    fn win_addr_conflict(&self, other: &Self) -> bool {
        self.version > other.version
    }
}
