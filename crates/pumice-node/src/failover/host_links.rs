//! The host's addresses, interfaces and default routes.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use pumice_io::tun::{HostAddress, Interface, NextHops, RoutePath, list_host_addresses};

/// Addresses that no site routes by a prefix of their own, so a lookup finds the default route.
const REMOTE_IPS: [IpAddr; 2] = [
    IpAddr::V4(Ipv4Addr::new(192, 0, 0, 7)),
    IpAddr::V6(Ipv6Addr::new(0x100, 0, 0, 0, 0, 0, 0, 2)),
];

/// A snapshot of the host's network configuration.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct HostLinks {
    pub addresses: Vec<HostAddress>,
    /// The paths of the default routes of IPv4 and of IPv6.
    pub default_paths: [Vec<RoutePath>; 2],
    /// Those with an address or a default route, by index.
    pub interfaces: BTreeMap<u32, Interface>,
}

impl HostLinks {
    pub fn read() -> io::Result<Self> {
        let addresses = list_host_addresses()?;
        // The lookup fails if there is no route.
        let default_paths =
            REMOTE_IPS.map(|ip| NextHops::find(ip).map_or(Vec::new(), |hops| hops.list_paths()));
        let indexes = (addresses.iter().map(|address| address.device_index)).chain(
            default_paths
                .iter()
                .flatten()
                .map(|path| path.interface_index),
        );
        let interfaces = indexes.filter_map(|index| Some((index, Interface::find(index).ok()?)));
        Ok(Self {
            interfaces: interfaces.collect(),
            addresses,
            default_paths,
        })
    }

    /// Names a link or an address without which the gateway at `listen_ip` cannot reach its endpoints or its peers.
    pub fn find_link_failure(&self, listen_ip: IpAddr) -> Option<String> {
        if !listen_ip.is_loopback() && self.list_holders(listen_ip).is_empty() {
            return Some(format!(
                "the listen address {listen_ip} is not assigned to this host"
            ));
        }
        let [ipv4_uplinks, ipv6_uplinks] =
            (self.default_paths.each_ref()).map(|paths| self.list_interfaces(paths));
        let groups = [self.list_holders(listen_ip), ipv4_uplinks, ipv6_uplinks];
        let failed_group = groups.iter().find(|group| {
            !group.is_empty() && group.iter().all(|interface| !interface.has_carrier)
        });
        failed_group.map(|group| format!("the link of {} is down", group[0].name))
    }

    /// Whether the IP version of `ip` has a default route.
    pub fn has_default_route(&self, ip: IpAddr) -> bool {
        !self.default_paths[usize::from(ip.is_ipv6())].is_empty()
    }

    /// The interfaces on which plain IPv4 peers' packets arrive: those of the default route, or else
    /// that of `listen_ip`.
    pub fn list_ipv4_uplinks(&self, listen_ip: IpAddr) -> Vec<&Interface> {
        match self.list_interfaces(&self.default_paths[0]) {
            uplinks if uplinks.is_empty() => self.list_holders(listen_ip),
            uplinks => uplinks,
        }
    }

    fn list_interfaces(&self, paths: &[RoutePath]) -> Vec<&Interface> {
        Vec::from_iter((paths.iter()).filter_map(|path| self.interfaces.get(&path.interface_index)))
    }

    fn list_holders(&self, ip: IpAddr) -> Vec<&Interface> {
        let addresses = (self.addresses.iter()).filter(|address| address.prefix.addr() == ip);
        Vec::from_iter(addresses.filter_map(|address| self.interfaces.get(&address.device_index)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_failure_needs_the_listen_link_or_every_uplink() {
        let listen_ip = IpAddr::from([10, 1, 0, 2]);
        for (down_indexes, expected) in [
            (&[][..], None),
            (&[1], Some("the link of eth1 is down")),
            (&[2], None),
            (&[2, 3], Some("the link of eth2 is down")),
        ] {
            let create_interface = |index| Interface {
                name: format!("eth{index}"),
                has_carrier: !down_indexes.contains(&index),
                mac_address: None,
            };
            let uplinks = [2, 3].map(|interface_index| RoutePath {
                interface_index,
                router: None,
            });
            let links = HostLinks {
                addresses: vec![HostAddress {
                    device_index: 1,
                    prefix: listen_ip.into(),
                }],
                default_paths: [uplinks.into(), Vec::new()],
                interfaces: (1..=3)
                    .map(|index| (index, create_interface(index)))
                    .collect(),
            };
            assert_eq!(links.find_link_failure(listen_ip).as_deref(), expected);
        }
    }
}
