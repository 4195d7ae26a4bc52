//! Keeps the program's longest-prefix-match map equal to the kernel's routes and neighbours.

use std::cmp::Reverse;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use arc_swap::ArcSwap;
use aya::maps::lpm_trie::Key;
use aya::maps::{LpmTrie, Map, MapData};
use foldhash::{HashMap, HashMapExt};
use ipnet::IpNet;
use pumice_xdp::{IPV6_WORD_COUNT, NextHop, PackedIp};

use super::interfaces::InterfaceReport;
use super::netlink::MAX_TABLE_LENGTH;
use super::routing_table::{Route, RoutingTable};
use super::{Plain, convert_map};

/// The map allocates only the entries that it has.
pub(super) const MAX_PREFIX_COUNT: usize = 4 * MAX_TABLE_LENGTH;

// SAFETY: the fields are integers without padding.
unsafe impl aya::Pod for Plain<NextHop> {}

/// What the program's map has, for lookups in user space.
#[derive(Default)]
pub struct NextHops {
    entries: HashMap<IpNet, NextHop>,
    /// The distinct prefix lengths of the IPv6 and of the IPv4 `entries`, longest first.
    prefix_lengths: [Vec<u8>; 2],
}

/// The latest [`NextHops`], for any thread.
pub type NextHopReader = Arc<ArcSwap<NextHops>>;

impl NextHops {
    fn new(entries: HashMap<IpNet, NextHop>) -> Self {
        let prefix_lengths = [false, true].map(|is_ipv4| {
            let prefixes = (entries.keys()).filter(|prefix| prefix.addr().is_ipv4() == is_ipv4);
            let mut lengths: Vec<_> = prefixes.map(IpNet::prefix_len).collect();
            lengths.sort_unstable_by_key(|&length| Reverse(length));
            lengths.dedup();
            lengths
        });
        Self {
            entries,
            prefix_lengths,
        }
    }

    /// The prefixes.
    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    /// The entry of the longest prefix of `address`. It is `None` for an address that a socket
    /// treats specially: one with an IPv6 scope or an IPv4 mapping, a multicast one, or port 0.
    #[inline]
    pub(super) fn find(&self, address: SocketAddr) -> Option<NextHop> {
        let ip = address.ip();
        let has_scope = matches!(address, SocketAddr::V6(address) if address.scope_id() != 0);
        if has_scope || ip.to_canonical() != ip || ip.is_multicast() || address.port() == 0 {
            return None;
        }
        (self.prefix_lengths[usize::from(ip.is_ipv4())].iter())
            .find_map(|&length| self.entries.get(&IpNet::new(ip, length).ok()?.trunc()))
            .copied()
    }
}

/// The link-layer headers of the program's frames, by destination prefix.
pub struct NextHopTable {
    /// Those of IPv6 and of IPv4.
    maps: [LpmTrie<MapData, [u32; IPV6_WORD_COUNT], Plain<NextHop>>; 2],
    /// What `maps` have.
    entries: HashMap<IpNet, NextHop>,
    reader: NextHopReader,
    is_underlay_ipv4: bool,
    /// Whether the routes of the other IP version are needed too.
    has_plain_peers: bool,
}

impl NextHopTable {
    pub(super) fn new(
        [ipv6_map, ipv4_map]: [Map; 2],
        is_underlay_ipv4: bool,
        has_plain_peers: bool,
    ) -> io::Result<Self> {
        Ok(Self {
            maps: [convert_map(ipv6_map)?, convert_map(ipv4_map)?],
            entries: HashMap::new(),
            reader: NextHopReader::default(),
            is_underlay_ipv4,
            has_plain_peers,
        })
    }

    /// A copy of the map, which follows [`Self::refresh`].
    pub fn get_reader(&self) -> NextHopReader {
        self.reader.clone()
    }

    /// Applies the kernel's changes since the last call. If the tables of an IP version cannot be read,
    /// its map is emptied, so that the program passes those packets.
    pub fn refresh(&mut self, interfaces: &InterfaceReport) -> io::Result<()> {
        let read_table = |is_ipv4| RoutingTable::read(interfaces.usable.clone(), is_ipv4);
        let table = read_table(self.is_underlay_ipv4);
        // The gateway works without the other version, which the host may lack.
        let other_table = (self
            .has_plain_peers
            .then(|| read_table(!self.is_underlay_ipv4).ok()))
        .flatten();
        let entries =
            HashMap::from_iter(table.iter().chain(&other_table).flat_map(resolve_next_hops));
        self.reader.store(Arc::new(NextHops::new(entries.clone())));
        let create_key =
            |prefix: &IpNet| Key::new(prefix.prefix_len().into(), PackedIp::pack(prefix.addr()).0);
        let mut changes: Vec<_> = (entries.iter())
            .filter(|&(prefix, next_hop)| self.entries.get(prefix) != Some(next_hop))
            .collect();
        // In these orders, a short prefix never takes the frames of a longer one in between.
        changes.sort_by_key(|(prefix, _)| Reverse(prefix.prefix_len()));
        for (prefix, next_hop) in changes {
            let map = &mut self.maps[usize::from(prefix.addr().is_ipv4())];
            let result = map.insert(&create_key(prefix), Plain(*next_hop), 0);
            result.map_err(io::Error::other)?;
            self.entries.insert(*prefix, *next_hop);
        }
        let mut removals: Vec<_> = (self.entries.keys().copied())
            .filter(|prefix| !entries.contains_key(prefix))
            .collect();
        removals.sort_by_key(IpNet::prefix_len);
        for prefix in removals {
            let map = &mut self.maps[usize::from(prefix.addr().is_ipv4())];
            (map.remove(&create_key(&prefix))).map_err(io::Error::other)?;
            self.entries.remove(&prefix);
        }
        ([table?].iter().chain(&other_table)).try_for_each(RoutingTable::verify_stale_neighbours)
    }
}

/// An entry for each route, and for each neighbour whose best route is on-link. A route that the
/// program cannot use gets the default value, so that it still hides shorter prefixes.
fn resolve_next_hops(table: &RoutingTable) -> HashMap<IpNet, NextHop> {
    let resolve = |interface_index: u32, ip: IpAddr, route_mtu: u32| {
        let destination = *table.neighbours.get(&(interface_index, ip))?;
        let (source, interface_mtu) = *table.interfaces.get(&interface_index)?;
        let macs = [destination, source];
        let (words, _) = macs.as_flattened().as_chunks();
        Some(NextHop {
            interface_index,
            mac_addresses: std::array::from_fn(|index| u32::from_ne_bytes(words[index])),
            mtu: route_mtu.min(interface_mtu),
        })
    };
    let best_routes = select_routes(table);
    let find_route = |ip: IpAddr| {
        std::iter::successors(Some(IpNet::from(ip)), IpNet::supernet)
            .find_map(|prefix| best_routes.get(&prefix))
    };
    let resolve_router = |route: &Route| {
        (route.paths.iter()).find_map(|&(index, router)| resolve(index, router?, route.mtu))
    };
    let mut entries = HashMap::new();
    for (prefix, route) in &best_routes {
        entries.insert(*prefix, route.and_then(resolve_router).unwrap_or_default());
    }
    for &(interface_index, ip) in table.neighbours.keys() {
        if let Some(Some(route)) = find_route(ip)
            && route.paths.contains(&(interface_index, None))
        {
            entries.extend(
                resolve(interface_index, ip, route.mtu).map(|next_hop| (ip.into(), next_hop)),
            );
        }
    }
    // An exception only lowers an MTU. One with another path is a redirect, or belongs to a route that a
    // better one now hides.
    for exception in table.routes.iter().filter(|route| route.priority.is_none()) {
        let ip = exception.prefix.addr();
        let is_on_route = find_route(ip).copied().flatten().is_some_and(|route| {
            (exception.paths.first()).is_some_and(|path| route.paths.contains(path))
        });
        let next_hop = std::iter::successors(Some(IpNet::from(ip)), IpNet::supernet)
            .find_map(|prefix| entries.get(&prefix))
            .filter(|_| is_on_route)
            .map(|next_hop| NextHop {
                mtu: next_hop.mtu.min(exception.mtu),
                ..*next_hop
            });
        entries.insert(ip.into(), next_hop.unwrap_or_default());
    }
    entries
}

/// The ordinary route with the lowest priority for each prefix. It is `None` if several have that
/// priority, since the kernel then chooses by their preference and their routers' reachability.
fn select_routes(table: &RoutingTable) -> HashMap<IpNet, Option<&Route>> {
    let mut routes = Vec::from_iter(table.routes.iter().filter(|route| route.priority.is_some()));
    routes.sort_unstable_by_key(|route| (route.prefix, route.priority));
    (routes.chunk_by(|left, right| left.prefix == right.prefix))
        .map(|routes| {
            let is_tied = (routes.get(1)).is_some_and(|next| next.priority == routes[0].priority);
            (routes[0].prefix, (!is_tied).then_some(routes[0]))
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn routes_and_neighbours_resolve_as_in_the_kernel() {
        let parse_ip = |text: &str| text.parse::<IpAddr>().unwrap();
        let create_route = |prefix: &str, priority, paths: &[(u32, Option<&str>)]| Route {
            prefix: prefix.parse().unwrap(),
            priority: Some(priority),
            mtu: u32::MAX,
            paths: (paths.iter().map(|&(index, ip)| (index, ip.map(parse_ip)))).collect(),
        };
        let neighbours = [
            (2, "10.0.0.1"),
            (2, "10.0.0.2"),
            (2, "10.0.0.130"),
            (3, "10.1.0.1"),
        ];
        let table = RoutingTable {
            interfaces: [(2, ([0xff; 6], 1500))].into(),
            neighbours: (neighbours.iter().zip(1..))
                .map(|(&(index, ip), byte)| ((index, parse_ip(ip)), [byte; 6]))
                .collect(),
            routes: vec![
                create_route("0.0.0.0/0", 1, &[(2, Some("10.0.0.1"))]),
                create_route("0.0.0.0/0", 2, &[(2, Some("10.0.0.2"))]),
                create_route("10.0.0.0/24", 0, &[(2, None)]),
                create_route(
                    "10.0.0.128/25",
                    0,
                    &[(2, Some("10.0.0.9")), (2, Some("10.0.0.2"))],
                ),
                create_route("10.2.0.0/16", 0, &[(3, Some("10.1.0.1"))]),
                create_route("10.3.0.0/16", 0, &[]),
                create_route("10.4.0.0/16", 5, &[(2, Some("10.0.0.1"))]),
                create_route("10.4.0.0/16", 5, &[(2, Some("10.0.0.2"))]),
            ],
            stale_neighbours: Vec::new(),
        };
        let mut actual: Vec<_> = (resolve_next_hops(&table).iter())
            .map(|(prefix, next_hop)| format!("{prefix} {}", next_hop.mac_addresses[0] as u8))
            .collect();
        actual.sort();
        let expected = [
            "0.0.0.0/0 1",
            "10.0.0.0/24 0",
            "10.0.0.1/32 1",
            "10.0.0.128/25 2",
            "10.0.0.2/32 2",
            "10.2.0.0/16 0",
            "10.3.0.0/16 0",
            "10.4.0.0/16 0",
        ];
        assert_eq!(actual, expected);

        let next_hops = NextHops::new(resolve_next_hops(&table));
        for (address, expected_mac_byte) in [
            ("10.0.0.1:7", Some(1)),
            ("10.0.0.3:7", Some(0)),
            ("10.0.0.200:7", Some(2)),
            ("192.0.2.1:7", Some(1)),
            ("192.0.2.1:0", None),
            ("224.0.0.1:7", None),
            ("[2001:db8::1]:7", None),
        ] {
            let next_hop = next_hops.find(address.parse().unwrap());
            let mac_byte = next_hop.map(|next_hop| next_hop.mac_addresses[0] as u8);
            assert_eq!(mac_byte, expected_mac_byte, "{address}");
        }
    }
}
