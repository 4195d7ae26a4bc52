//! The `[xdp]` table.

use serde::{Deserialize, Serialize};

/// In-kernel forwarding of cache hits. It needs the cargo feature `xdp`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct XdpConfig {
    /// The Ethernet interfaces on which the program receives and sends. An empty list turns XDP off.
    pub interfaces: Vec<String>,
    /// Whether the program runs in the kernel's stack instead of the driver. This saves less, so use it
    /// only if the driver lacks XDP.
    // `journal/xdp.md` has the figures.
    pub generic: bool,
    /// Hash buckets of 4 bytes for flows whose addresses are all IPv4, up to 32,000,000.
    ///
    /// Set it to at least the expected flows. Lookups slow down beyond that, and the program takes at most
    /// four times as many.
    pub ipv4_capacity: u32,
    /// Hash buckets of 4 bytes for all other flows, up to 32,000,000.
    pub ipv6_capacity: u32,
    /// With `[plain]`, the cache entries for UDP flows with affinity, at 16 bytes each. It replaces
    /// `cache.capacity` for those flows.
    ///
    /// Set it to twice the expected flows, or to 1 without such a service.
    pub udp_capacity: u32,
    /// The inside endpoints that the program's directory is sized for, at 352 bytes each, up to 1,000,000.
    ///
    /// Beyond twice as many endpoints, the workers forward for a growing share of them.
    pub endpoint_capacity: u32,
    /// Whether endpoints are asked to send one packet in each datagram, because only a worker forwards a
    /// bundle.
    ///
    /// Turn it off if the endpoints' CPU time matters more than the gateway's.
    pub request_unbundled: bool,
    /// Whether workers send whole frames through AF_XDP. Turn it off if their datagrams must pass netfilter
    /// or traffic control.
    pub raw_send: bool,
    /// Whether the program passes datagrams to workers in shared memory. Turn it off if netfilter or the
    /// reverse-path filter must see new connections.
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
