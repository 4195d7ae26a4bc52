//! The real addresses of plain peers, and those of the inside hosts toward them.

use std::net::{IpAddr, Ipv4Addr};

use pumice_check::{FlowId, Role};

use super::{DEVICE_PREFIX, INSIDE_PREFIX, Plan, SocketId, add_offset};

/// The devices of one socket share a prefix of this many host bits, by which routers find it.
const DEVICE_HOST_BITS: u32 = 8;
const EGRESS_PREFIX: Ipv4Addr = Ipv4Addr::new(198, 19, 0, 0);

impl Plan {
    /// The inner and the public prefix of the one egress rule, which gives each host an address.
    pub const EGRESS_PREFIXES: [(Ipv4Addr, u8); 2] = [(INSIDE_PREFIX, 16), (EGRESS_PREFIX, 16)];

    /// Whether the hosts of `socket` have no agent.
    pub fn is_plain_socket(&self, socket: SocketId) -> bool {
        match socket.target.role {
            Role::Device => self.device_links[socket.profile as usize].is_plain,
            Role::Server => self.server_links[socket.profile as usize].is_plain,
            _ => false,
        }
    }

    /// Returns the prefix of the plain peers at `socket`, as an address and a length.
    pub fn find_plain_prefix(&self, socket: SocketId) -> Option<(Ipv4Addr, u8)> {
        self.is_plain_socket(socket)
            .then(|| match self.server_addresses.get(&socket) {
                Some(&IpAddr::V4(address)) => (address, 32),
                _ => (
                    self.get_plain_source(socket.target.index, socket.profile, 0)
                        .0,
                    32 - DEVICE_HOST_BITS as u8,
                ),
            })
    }

    /// Numbers the flows of one shard. A shard has 16 million sources, fewer than a large run has flows.
    pub(super) fn get_number_in_shard(&self, flow: FlowId) -> u64 {
        let shard_count = u64::from(self.options.device_shard_count);
        let earlier_counts = (0..flow.class())
            .map(|class| self.schedule.get_flow_count(class).div_ceil(shard_count));
        earlier_counts.sum::<u64>() + flow.index() / shard_count
    }

    /// Returns the address and port of the flow `number` of a plain device shard.
    pub(super) fn get_plain_source(
        &self,
        shard: u32,
        profile: u32,
        number: u64,
    ) -> (Ipv4Addr, u16) {
        let socket_index = shard * self.device_links.len() as u32 + profile;
        let offset = socket_index << DEVICE_HOST_BITS | (number % (1 << DEVICE_HOST_BITS)) as u32;
        (
            add_offset(DEVICE_PREFIX, offset),
            (1024 + (number >> DEVICE_HOST_BITS) % 64_000) as u16,
        )
    }
}
