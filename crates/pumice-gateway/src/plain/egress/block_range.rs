//! The arithmetic between hosts and their blocks of public ports.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::ops::RangeInclusive;

use ipnet::IpNet;
use pumice_wire::InnerAddress;
use serde::{Deserialize, Serialize};

use super::{has_overlap, split_prefix};

/// The blocks of consecutive hosts: the addresses of `inner` divide `ports` of `public` equally and in order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockRange {
    /// The inner addresses of the hosts.
    pub inner: IpNet,
    /// The public addresses. There are no more of them than hosts.
    pub public: IpNet,
    /// The ports of each public address. The remainder of their division belongs to no host.
    pub ports: RangeInclusive<u16>,
}

/// The public ports of one host. It has all of them for each destination.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PortBlock {
    /// The public address.
    pub ip: IpAddr,
    /// The host's ports on it.
    pub ports: RangeInclusive<u16>,
}

impl BlockRange {
    /// The block of the host with `inner_ip`, if the range covers it.
    pub fn find_block(&self, inner_ip: IpAddr) -> Option<PortBlock> {
        let offset = find_offset(self.inner, inner_ip)?;
        let (share_bits, port_count) = self.get_division()?;
        let block_index = (offset % (1 << share_bits)) as u16;
        let first_port = self.ports.start() + block_index * port_count;
        Some(PortBlock {
            ip: add_offset(self.public, offset >> share_bits),
            ports: first_port..=first_port + (port_count - 1),
        })
    }

    /// The inner address of the host whose block contains `address`.
    pub fn find_owner(&self, address: InnerAddress) -> Option<IpAddr> {
        let offset = find_offset(self.public, address.ip)?;
        let (share_bits, port_count) = self.get_division()?;
        let block_index = u128::from(address.port.checked_sub(*self.ports.start())? / port_count);
        (block_index < 1 << share_bits)
            .then(|| add_offset(self.inner, offset << share_bits | block_index))
    }

    /// The number of ports in each block.
    pub fn get_block_size(&self) -> u16 {
        self.get_division().map_or(0, |(_, port_count)| port_count)
    }

    /// The ports that hosts own on each public address.
    pub fn get_owned_ports(&self) -> RangeInclusive<u16> {
        let last_block = self.find_block(self.inner.broadcast());
        *self.ports.start()..=last_block.map_or(0, |block| *block.ports.end())
    }

    /// Whether a port belongs to a host in both ranges.
    pub(crate) fn shares_port(&self, other: &Self) -> bool {
        has_overlap(self.public, other.public)
            && !intersect_ports(&self.get_owned_ports(), &other.get_owned_ports()).is_empty()
    }

    /// The ranges of the lower and the upper half of the hosts, unless there is only one host.
    pub(super) fn split_hosts(&self) -> Option<[Self; 2]> {
        let [lower, upper] = split_prefix(self.inner)?.map(|half| self.select_hosts(half));
        Some([lower?, upper?])
    }

    /// Splits this range into the parts whose ports have the same owner in `other`, and the rest. A part of
    /// several hosts counts as the same only if `other` gives each of them an equal block.
    pub(crate) fn partition(&self, other: &Self) -> (Vec<Self>, Vec<Self>) {
        let (mut same, mut rest, mut pending) = (Vec::new(), Vec::new(), vec![self.clone()]);
        while let Some(part) = pending.pop() {
            let other_part = other.select_hosts(part.inner);
            match (other_part, part.split_hosts()) {
                _ if !part.shares_port(other) || !has_overlap(part.inner, other.inner) => {
                    rest.push(part)
                }
                (own, _) if own == part.select_hosts(part.inner) => same.push(part),
                (None, Some(halves)) => pending.extend(halves),
                (Some(own), None) if own.shares_port(&part) => {
                    let (first, last) = intersect_ports(&part.ports, &own.ports).into_inner();
                    let (start, end) = part.ports.clone().into_inner();
                    same.push(part.with_ports(first..=last));
                    rest.extend((start < first).then(|| part.with_ports(start..=first - 1)));
                    rest.extend((last < end).then(|| part.with_ports(last + 1..=end)));
                }
                _ => rest.push(part),
            }
        }
        (same, rest)
    }

    pub(super) fn with_ports(&self, ports: RangeInclusive<u16>) -> Self {
        Self { ports, ..*self }
    }

    /// The blocks of `hosts`, if the range covers all of them.
    fn select_hosts(&self, hosts: IpNet) -> Option<Self> {
        let first = self.find_block(hosts.network())?;
        let last = self.find_block(hosts.broadcast())?;
        let (share_bits, _) = self.get_division()?;
        let length = (hosts.prefix_len() + share_bits as u8).min(hosts.max_prefix_len());
        Some(Self {
            inner: hosts,
            public: IpNet::new(first.ip, length).ok()?,
            ports: *first.ports.start()..=*last.ports.end(),
        })
    }

    /// The base-2 logarithm of the hosts on each public address, and the ports of each host.
    fn get_division(&self) -> Option<(u32, u16)> {
        let share_bits = (self.public.prefix_len()).checked_sub(self.inner.prefix_len())?;
        let port_count = self.ports.len().checked_shr(share_bits.into())?;
        (port_count > 0).then_some((share_bits.into(), port_count.try_into().ok()?))
    }
}

/// The ports of both ranges, which may be none.
pub(crate) fn intersect_ports(
    left: &RangeInclusive<u16>,
    right: &RangeInclusive<u16>,
) -> RangeInclusive<u16> {
    *left.start().max(right.start())..=*left.end().min(right.end())
}

fn get_bits(ip: IpAddr) -> u128 {
    match ip {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => ip.to_bits(),
    }
}

fn find_offset(prefix: IpNet, ip: IpAddr) -> Option<u128> {
    prefix
        .contains(&ip)
        .then(|| get_bits(ip) - get_bits(prefix.network()))
}

fn add_offset(prefix: IpNet, offset: u128) -> IpAddr {
    let bits = get_bits(prefix.network()) + offset;
    match prefix {
        IpNet::V4(_) => Ipv4Addr::from_bits(bits as u32).into(),
        IpNet::V6(_) => Ipv6Addr::from_bits(bits).into(),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    fn create_range(inner: &str, public: &str, ports: RangeInclusive<u16>) -> BlockRange {
        BlockRange {
            inner: inner.parse().unwrap(),
            public: public.parse().unwrap(),
            ports,
        }
    }

    #[test]
    fn every_port_of_a_block_and_no_other_maps_back_to_its_host() {
        for range in [
            create_range("10.0.0.0/26", "198.51.100.4/30", 1024..=65535),
            create_range("10.0.0.7/32", "198.51.100.9/32", 1..=65535),
            create_range("fd00::/123", "2001:db8::/127", 1000..=1999),
        ] {
            let host_count = 1 << (range.inner.max_prefix_len() - range.inner.prefix_len());
            let mut expected_owners = BTreeMap::new();
            for inner_ip in (0..host_count).map(|offset| add_offset(range.inner, offset)) {
                let PortBlock { ip, ports } = range.find_block(inner_ip).unwrap();
                for port in ports {
                    assert!(range.public.contains(&ip) && range.ports.contains(&port));
                    assert_eq!(
                        expected_owners.insert(InnerAddress { ip, port }, inner_ip),
                        None
                    );
                }
            }
            for ip in (0..5).map(|offset| add_offset(range.public, offset)) {
                for address in (0..=u16::MAX).map(|port| InnerAddress { ip, port }) {
                    assert_eq!(
                        range.find_owner(address),
                        expected_owners.get(&address).copied()
                    );
                }
            }
        }
    }

    /// Up to 8 hosts on up to 2 addresses, with ports below 32.
    fn draw_range() -> impl Strategy<Value = BlockRange> {
        (0..8u8, 29..=32u8, 0..2u8, 31..=32u8, 1..4u16, 1..4u16).prop_map(
            |(host, length, address, public_length, first_port, size)| {
                let public_length = public_length.max(length);
                BlockRange {
                    inner: IpNet::new_assert([10, 0, 0, host].into(), length).trunc(),
                    public: IpNet::new_assert([203, 0, 113, address].into(), public_length).trunc(),
                    ports: first_port..=first_port + (size << (public_length - length)) - 1,
                }
            },
        )
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 4000,
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn partition_keeps_every_owner_and_finds_only_equal_ones(range in draw_range(), other in draw_range()) {
            let (same, rest) = range.partition(&other);
            for (address, port) in (0..2).flat_map(|address| (0..32).map(move |port| (address, port))) {
                let address = InnerAddress { ip: [203, 0, 113, address].into(), port };
                let list_owners = |parts: &[BlockRange]| {
                    Vec::from_iter(parts.iter().filter_map(|part| part.find_owner(address)))
                };
                let owners = [list_owners(&same), list_owners(&rest)].concat();
                assert_eq!(owners, Vec::from_iter(range.find_owner(address)));
                assert!(list_owners(&same).iter().all(|&ip| other.find_owner(address) == Some(ip)));
            }
            assert_eq!(range.partition(&range), (vec![range], vec![]));
        }
    }
}
