//! The trunk: an emulated underlay that carries many packets in each real UDP datagram.
//!
//! ```text
//! endpoint thread <-> relay of its machine <-> adapter <-> veth <-> gateway, in its own namespace
//! ```
//!
//! An adapter gives its gateway one bare frame for each packet, so the gateway does the work that it
//! would do behind a network card. Within one machine, endpoint threads and adapters need no relay.

mod adapter;
mod gateway_network;
mod packet;
mod plain_routes;
mod socket;
mod thread;
mod topology;

use std::time::Duration;

use pumice_config::ConfigDuration;
use serde::{Deserialize, Serialize};

pub(crate) use self::gateway_network::{GatewayNetwork, list_interfaces};
pub(crate) use self::packet::{PacketQueue, TrunkPacket};
pub(crate) use self::plain_routes::PlainRoutes;
pub(crate) use self::socket::{TrunkSocket, iter_packets};
pub(crate) use self::thread::{TrunkThread, start_relay};
pub(crate) use self::topology::{IPS_PER_NODE, NodeAddress, Topology};

/// The `[trunk]` table of a host list.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TrunkOptions {
    /// Whether the gateways run the XDP program.
    pub xdp: bool,
    /// The longest time that a packet for another machine waits for further ones.
    pub batch_delay: ConfigDuration,
    /// The UDP payload size at which a batch is sent at once. A single packet may exceed it.
    pub datagram_bytes: u16,
}

impl Default for TrunkOptions {
    fn default() -> Self {
        Self {
            xdp: true,
            batch_delay: Duration::from_millis(2).into(),
            datagram_bytes: 8900,
        }
    }
}
