//! The addresses of the emulated underlay, and the real socket that leads to each.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use anyhow::ensure;

use super::TrunkOptions;

/// `240.0.0.0/4` is reserved, so it overlaps neither a real network nor a plan's inner addresses.
const FIRST_IP: Ipv4Addr = Ipv4Addr::new(240, 0, 0, 0);
pub(super) const NODE_PREFIX_LENGTH: u32 = 20;
/// Socket numbers that differ by this have the same IP address and adjacent ports.
pub(crate) const IPS_PER_NODE: u32 = 1 << (32 - NODE_PREFIX_LENGTH);
/// The last prefix is left out, since it has the broadcast address.
const MAX_NODE_COUNT: usize = (1 << (NODE_PREFIX_LENGTH - 4)) - 1;
const FIRST_PORT: u16 = 1024;

/// An address of the emulated underlay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct NodeAddress {
    /// The index of a gateway or an endpoint thread in the [`Topology`].
    pub node: usize,
    /// Selects one of the node's 264 million pairs of IP address and port.
    pub socket_number: u32,
}

impl From<NodeAddress> for SocketAddrV4 {
    fn from(
        NodeAddress {
            node,
            socket_number,
        }: NodeAddress,
    ) -> Self {
        let ip = FIRST_IP.to_bits() + node as u32 * IPS_PER_NODE + socket_number % IPS_PER_NODE;
        Self::new(
            ip.into(),
            FIRST_PORT + (socket_number / IPS_PER_NODE) as u16,
        )
    }
}

impl From<SocketAddrV4> for NodeAddress {
    /// An address outside the emulated underlay gives a node that no topology has.
    fn from(address: SocketAddrV4) -> Self {
        let offset = address.ip().to_bits().wrapping_sub(FIRST_IP.to_bits());
        let port_offset = u32::from(address.port().wrapping_sub(FIRST_PORT));
        Self {
            node: (offset / IPS_PER_NODE) as usize,
            socket_number: port_offset * IPS_PER_NODE + offset % IPS_PER_NODE,
        }
    }
}

#[derive(Debug)]
struct Node {
    machine: usize,
    is_gateway: bool,
    /// The real address of an endpoint thread, or of each adapter of a gateway.
    addresses: Vec<SocketAddr>,
}

/// The nodes and relays of a run.
#[derive(Debug)]
pub(crate) struct Topology {
    pub options: TrunkOptions,
    nodes: Vec<Node>,
    /// The real address of each machine's relay.
    relays: Vec<SocketAddr>,
}

impl Topology {
    pub fn new(options: TrunkOptions, relays: Vec<SocketAddr>) -> Self {
        Self {
            options,
            nodes: Vec::new(),
            relays,
        }
    }

    /// Adds a gateway with one adapter at each of `addresses`, or an endpoint thread with one
    /// address. Returns its index.
    pub fn add_node(
        &mut self,
        machine: usize,
        is_gateway: bool,
        addresses: Vec<SocketAddr>,
    ) -> anyhow::Result<usize> {
        ensure!(
            self.nodes.len() < MAX_NODE_COUNT,
            "the trunk carries at most {MAX_NODE_COUNT} gateways and endpoint threads"
        );
        self.nodes.push(Node {
            machine,
            is_gateway,
            addresses,
        });
        Ok(self.nodes.len() - 1)
    }

    pub(super) fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    pub(super) fn is_gateway(&self, node: usize) -> bool {
        self.nodes[node].is_gateway
    }

    pub fn get_addresses(&self, node: usize) -> &[SocketAddr] {
        &self.nodes[node].addresses
    }

    pub(super) fn get_relay_address(&self, machine: usize) -> SocketAddr {
        self.relays[machine]
    }

    /// Returns the index of the address of `node` that carries its traffic with `peer`. All nodes
    /// of another machine use the same one, which keeps their batches large.
    pub(super) fn select_address(&self, node: usize, peer: usize) -> usize {
        let (node, peer_machine) = (&self.nodes[node], self.nodes[peer].machine);
        let key = if peer_machine == node.machine {
            peer
        } else {
            peer_machine
        };
        key % node.addresses.len()
    }

    /// Yields, for each node, the real address to which `sender` sends that node's packets.
    pub(super) fn iter_next_hops(&self, sender: usize) -> impl Iterator<Item = SocketAddr> {
        self.nodes.iter().enumerate().map(move |(index, node)| {
            let is_remote = node.machine != self.nodes[sender].machine;
            let mut ends = [&self.nodes[sender], node].into_iter();
            match ends.find(|end| is_remote && !end.is_gateway) {
                Some(endpoint) => self.relays[endpoint.machine],
                None => node.addresses[self.select_address(index, sender)],
            }
        })
    }

    /// Like [`Self::iter_next_hops`], for the relay of `machine`.
    pub(super) fn iter_relay_next_hops(&self, machine: usize) -> impl Iterator<Item = SocketAddr> {
        (self.nodes.iter()).map(move |node| node.addresses[machine % node.addresses.len()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_convert_in_both_directions_and_foreign_ones_have_no_node() {
        for node in [0, 1, MAX_NODE_COUNT - 1] {
            for socket_number in [0, 4095, 4096, 264_000_000] {
                let address = NodeAddress {
                    node,
                    socket_number,
                };
                assert_eq!(NodeAddress::from(SocketAddrV4::from(address)), address);
            }
        }
        for text in [
            "0.0.0.0:0",
            "127.0.0.1:1024",
            "239.255.255.255:1",
            "255.255.255.255:9",
        ] {
            let address: SocketAddrV4 = text.parse().unwrap();
            assert!(NodeAddress::from(address).node >= MAX_NODE_COUNT);
        }
    }
}
