//! The settings of an agent.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{Credential, DEFAULT_PATH_MTU, ZoneId};

/// The settings of an [`Agent`](crate::Agent).
#[derive(Clone, Debug)]
pub struct AgentConfig {
    /// The identity of an inside endpoint. An outside endpoint has none.
    pub credential: Option<Credential>,
    /// Names the endpoint's socket, whatever a NAT makes of its address. A process that binds the same
    /// address on the same host has the same value, and no other has. It is 0 if unknown.
    pub socket_identity: u64,
    /// The zone of an inside endpoint, whose gateways it prefers.
    pub zone: ZoneId,
    /// Data addresses of gateways, from which the agent learns the others.
    pub seeds: Vec<SocketAddr>,
    /// If set, all flows of an outside endpoint go to this address, and routers choose the gateway.
    pub anycast: Option<SocketAddr>,
    /// Makes an outside endpoint emulate a host without an agent, for load generators. It sends
    /// `Plain` frames to `anycast`, only its TCP retransmits, and it issues no SYN cookies.
    pub is_plain_peer: bool,
    /// Whether each [`Transmit`](crate::Transmit) names its flows.
    pub is_tracing: bool,
    /// How long a flow's segments may go unanswered before it fails.
    pub user_timeout: Duration,
    /// How long a flow may be silent before the agent probes its peer.
    pub keepalive_interval: Duration,
    /// How often an idle outside endpoint asks a seed whether the gateway list has changed. With `None`
    /// the cluster decides.
    pub list_refresh_interval: Option<Duration>,
    /// How often an idle device behind a NAT refreshes its mapping. Zero means never.
    pub nat_keepalive_interval: Duration,
    /// Whether a device does so even if gateways see its own address, as behind a stateful firewall.
    pub assume_nat: bool,
    /// Whether a flow's backup goes with its retransmissions and with its first segment after a
    /// silence. It saves a gateway's query, and is off because it lengthens those segments on cache
    /// hits too. Turn it on where inside endpoints are far from the gateways. See
    /// `journal/carrying-the-backup.md`.
    pub attach_backup: bool,
    /// The underlay's MTU. Values below 1,280 count as 1,280.
    pub path_mtu: u16,
    /// At this many flows, `connect` fails and SYNs are rejected.
    pub max_flow_count: usize,
    /// Beyond this many handshakes from unvalidated addresses, openers must answer a cookie first,
    /// which costs one round trip. The default is 50,000 new flows a second at a 20 ms round trip.
    pub max_unvalidated_count: usize,
    /// The most memory for the buffers of the built-in TCP, beyond 16 KiB for each direction of a
    /// flow. Near it buffers stop growing, which slows flows and fails none.
    pub max_buffer_bytes: usize,
}

impl Default for AgentConfig {
    fn default() -> Self {
        Self {
            credential: None,
            socket_identity: 0,
            zone: ZoneId::NONE,
            seeds: Vec::new(),
            anycast: None,
            is_plain_peer: false,
            is_tracing: false,
            user_timeout: Duration::from_secs(120),
            keepalive_interval: Duration::from_secs(2 * 3600),
            list_refresh_interval: None,
            nat_keepalive_interval: Duration::from_secs(28),
            assume_nat: false,
            attach_backup: false,
            path_mtu: DEFAULT_PATH_MTU,
            max_flow_count: 16 << 20,
            max_unvalidated_count: 1024,
            max_buffer_bytes: 1 << 30,
        }
    }
}
