//! The public tuples on which flows may open while a generation with new ones waits for its acceptance.

use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;

use pumice_wire::{InnerAddress, Protocol, Tuple};

use crate::plain::{EgressTable, intersect_ports};
use crate::prefix_map::PrefixMap;
use crate::{PortBlock, SharedConfig};

/// The reservations of the latest generation that every member has accepted, in the form that packet handling reads.
pub(crate) struct AcceptedReservations {
    /// Whether the wait has outlasted a lease. New flows on other tuples are then refused, and until then delayed.
    pub is_overdue: bool,
    egress: EgressTable,
    routes: PrefixMap<SocketAddr>,
    /// The addresses and ports that are in the pools of both generations. The addresses are sorted.
    pool_addresses: Vec<IpAddr>,
    pool_ports: RangeInclusive<u16>,
}

impl AcceptedReservations {
    pub(super) fn new(accepted: &SharedConfig, current: &SharedConfig, is_overdue: bool) -> Self {
        let mut pool_addresses = current.public_addresses.clone();
        let accepted_addresses = hashbrown::HashSet::<_>::from_iter(&accepted.public_addresses);
        pool_addresses.retain(|ip| accepted_addresses.contains(ip));
        pool_addresses.sort_unstable();
        let routes = accepted.routes.iter();
        Self {
            is_overdue,
            egress: EgressTable::new(accepted),
            routes: routes.map(|route| (route.prefix, route.underlay)).collect(),
            pool_addresses,
            pool_ports: intersect_ports(&accepted.public_ports, &current.public_ports),
        }
    }

    /// Whether the flow with the inner `tuple` may take any port of `block`.
    pub fn has_block(&self, protocol: Protocol, tuple: &Tuple, block: &PortBlock) -> bool {
        let is_own = |port| {
            let address = InnerAddress { ip: block.ip, port };
            self.egress.find_owner(address, tuple.destination) == Some(tuple.source.ip)
        };
        let is_routed = self
            .routes
            .find_longest_match(tuple.destination.ip)
            .is_some();
        !(protocol.is_tcp() && is_routed)
            && is_own(*block.ports.start())
            && is_own(*block.ports.end())
    }

    /// Whether a flow to `destination` may go through `via`, with the addresses and ports of [`Self::get_pool`].
    pub fn has_route(&self, destination: IpAddr, via: SocketAddr) -> bool {
        self.routes.find_longest_match(destination) == Some(&via)
            && self.get_pool(destination).is_some()
    }

    /// The accepted addresses with the IP version of `ip`, unless there are none or they have no accepted port.
    pub fn get_pool(&self, ip: IpAddr) -> Option<&[IpAddr]> {
        let addresses = crate::policy::select_ip_version(&self.pool_addresses, ip);
        (!addresses.is_empty() && self.get_pool_ports().is_some()).then_some(addresses)
    }

    pub fn get_pool_ports(&self) -> Option<&RangeInclusive<u16>> {
        Some(&self.pool_ports).filter(|ports| !ports.is_empty())
    }
}
