//! The `[xdp]` table.

use serde::{Deserialize, Serialize};

/// In-kernel forwarding of cache hits. It needs the cargo feature `xdp`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct XdpConfig {
    /// The interfaces on which the program receives and sends. Without any, it is off.
    pub interfaces: Vec<String>,
    /// Whether the program runs in the kernel's stack instead of the driver. That works on every
    /// interface but saves less (`journal/xdp.md`), so turn it on only if the driver lacks XDP.
    pub generic: bool,
    /// Hash buckets of 4 bytes, for flows whose inner and underlay addresses are all IPv4.
    /// Lookups slow down with more flows than this, and the program takes at most four times as many.
    pub ipv4_capacity: u32,
    /// The same, for all other flows.
    pub ipv6_capacity: u32,
    /// The UDP flows with affinity whose holders a gateway with `[plain]` caches, at 16 bytes each.
    pub udp_capacity: u32,
    /// The inside endpoints that the program's directory is sized for, at 352 bytes each. Beyond
    /// twice as many, the workers forward a growing share of them.
    pub endpoint_capacity: u32,
    /// Whether endpoints are asked not to bundle packets, since a bundle goes to a worker.
    pub request_unbundled: bool,
    /// Whether workers send whole frames, as the program does, instead of using their UDP sockets.
    pub raw_send: bool,
    /// Whether the program passes datagrams to the workers in shared memory, past netfilter.
    pub raw_receive: bool,
}

impl Default for XdpConfig {
    fn default() -> Self {
        Self {
            interfaces: Vec::new(),
            generic: false,
            ipv4_capacity: 1_000_000,
            ipv6_capacity: 250_000,
            udp_capacity: 1_000_000,
            endpoint_capacity: 16_000,
            request_unbundled: true,
            raw_send: true,
            raw_receive: true,
        }
    }
}

impl XdpConfig {
    /// Whether the program is loaded.
    pub fn is_enabled(&self) -> bool {
        !self.interfaces.is_empty()
    }
}
