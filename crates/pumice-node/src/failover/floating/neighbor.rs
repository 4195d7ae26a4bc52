//! The messages of ARP (RFC 826) and of neighbour discovery (RFC 4861).

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use etherparse::{IpNumber, Ipv6HeaderSlice, PacketBuilder};

pub(super) type MacAddress = [u8; 6];

pub(super) const BROADCAST: MacAddress = [0xff; 6];
/// Ethernet and IPv4, with the lengths of their addresses.
const ARP_PREFIX: [u8; 7] = [0, 1, 8, 0, 6, 4, 0];
const ARP_REQUEST: u8 = 1;
const ARP_REPLY: u8 = 2;

const ALL_NODES: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1);
/// Proves that no router has forwarded a message.
const HOP_LIMIT: u8 = 255;
const SOLICITATION: u8 = 135;
const ADVERTISEMENT: u8 = 136;
const SOURCE_ADDRESS_OPTION: u8 = 1;
const TARGET_ADDRESS_OPTION: u8 = 2;
/// Without this flag, a neighbour would delete its routes through the address.
const ROUTER_FLAG: u8 = 0x80;
const SOLICITED_FLAG: u8 = 0x40;
const OVERRIDE_FLAG: u8 = 0x20;

/// A neighbour asks for the link address of `target`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Request {
    pub source: IpAddr,
    pub target: IpAddr,
}

/// An ARP message, or an IPv6 packet.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Frame {
    pub is_arp: bool,
    pub destination: MacAddress,
    pub payload: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Message {
    Request(Request),
    /// The holder of this address has answered a request.
    Reply(IpAddr),
}

/// An announcement is no request: its sender expects no reply.
pub(super) fn parse_arp_message(payload: &[u8]) -> Option<Message> {
    let (&operation, fields) = payload.strip_prefix(&ARP_PREFIX)?.split_first()?;
    let get_ip = |offset| Some(IpAddr::from(*fields.get(offset..)?.first_chunk::<4>()?));
    let (source, target) = (get_ip(6)?, get_ip(16)?);
    match operation {
        _ if source == target => None,
        ARP_REQUEST => Some(Message::Request(Request { source, target })),
        ARP_REPLY => Some(Message::Reply(source)),
        _ => None,
    }
}

pub(super) fn parse_discovery_message(packet: &[u8]) -> Option<Message> {
    let header = Ipv6HeaderSlice::from_slice(packet).ok()?;
    let (icmp_header, body) = packet[header.slice().len()..].split_first_chunk::<8>()?;
    let (source, target) = (
        header.source_addr().into(),
        (*body.first_chunk::<16>()?).into(),
    );
    match *icmp_header {
        _ if header.next_header() != IpNumber::IPV6_ICMP || header.hop_limit() != HOP_LIMIT => None,
        [SOLICITATION, 0, ..] => Some(Message::Request(Request { source, target })),
        [ADVERTISEMENT, 0, _, _, flags, ..] if flags & SOLICITED_FLAG != 0 => {
            Some(Message::Reply(target))
        }
        _ => None,
    }
}

/// The group to which the solicitations for `ip` go.
pub(super) fn get_solicited_node_group(ip: Ipv6Addr) -> Ipv6Addr {
    Ipv6Addr::from_bits(
        Ipv6Addr::new(0xff02, 0, 0, 0, 0, 1, 0xff00, 0).to_bits() | ip.to_bits() & 0xff_ffff,
    )
}

/// Builds the frames of the interface with this address.
#[derive(Clone, Copy)]
pub(super) struct FrameBuilder(pub MacAddress);

impl FrameBuilder {
    /// Tells all neighbours that `ip` is here.
    pub fn build_announcement(self, ip: IpAddr) -> Frame {
        match ip {
            IpAddr::V4(ip) => self.build_arp(ARP_REQUEST, ip, ip, None),
            IpAddr::V6(ip) => self.build_advertisement(ip, ALL_NODES, None),
        }
    }

    /// Its target also records the source's link address. There is none for two IP versions.
    pub fn build_request(self, request: Request) -> Option<Frame> {
        match (request.source, request.target) {
            (IpAddr::V4(source), IpAddr::V4(target)) => {
                Some(self.build_arp(ARP_REQUEST, source, target, None))
            }
            (IpAddr::V6(source), IpAddr::V6(target)) => {
                let ips = [source, get_solicited_node_group(target), target];
                Some(self.build_icmp([SOLICITATION, 0, SOURCE_ADDRESS_OPTION], ips, None))
            }
            _ => None,
        }
    }

    pub fn build_reply(self, request: Request, requester: MacAddress) -> Frame {
        match (request.target, request.source) {
            (IpAddr::V4(target), IpAddr::V4(source)) => {
                self.build_arp(ARP_REPLY, target, source, Some(requester))
            }
            (IpAddr::V6(target), IpAddr::V6(source)) if !source.is_unspecified() => {
                self.build_advertisement(target, source, Some(requester))
            }
            // The answer to duplicate address detection.
            _ => self.build_announcement(request.target),
        }
    }

    fn build_arp(
        self,
        operation: u8,
        source: Ipv4Addr,
        target: Ipv4Addr,
        receiver: Option<MacAddress>,
    ) -> Frame {
        let target_mac = receiver.unwrap_or_default();
        let fields = [
            &ARP_PREFIX[..],
            &[operation],
            &self.0,
            &source.octets(),
            &target_mac,
            &target.octets(),
        ];
        Frame {
            is_arp: true,
            destination: receiver.unwrap_or(BROADCAST),
            payload: fields.concat(),
        }
    }

    fn build_advertisement(
        self,
        ip: Ipv6Addr,
        destination: Ipv6Addr,
        requester: Option<MacAddress>,
    ) -> Frame {
        let flags = ROUTER_FLAG | OVERRIDE_FLAG | requester.map_or(0, |_| SOLICITED_FLAG);
        self.build_icmp(
            [ADVERTISEMENT, flags, TARGET_ADDRESS_OPTION],
            [ip, destination, ip],
            requester,
        )
    }

    /// Without a `receiver`, the destination is a multicast group.
    fn build_icmp(
        self,
        [icmp_type, flags, option_type]: [u8; 3],
        [source, destination, target]: [Ipv6Addr; 3],
        receiver: Option<MacAddress>,
    ) -> Frame {
        let body = [&target.octets()[..], &[option_type, 1], &self.0].concat();
        let mut payload = Vec::new();
        PacketBuilder::ipv6(source.octets(), destination.octets(), HOP_LIMIT)
            .icmpv6_raw(icmp_type, 0, [flags, 0, 0, 0])
            .write(&mut payload, &body)
            .expect("the body is short");
        let [.., a, b, c, d] = destination.octets();
        Frame {
            is_arp: false,
            destination: receiver.unwrap_or([0x33, 0x33, a, b, c, d]),
            payload,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_frame(is_arp: bool, payload: &[u8]) -> Option<Message> {
        match is_arp {
            true => parse_arp_message(payload),
            false => parse_discovery_message(payload),
        }
    }

    #[test]
    fn only_a_whole_request_or_reply_is_parsed() {
        let builder = FrameBuilder([2, 0, 0, 0, 0, 1]);
        for ips in [["10.1.1.1", "10.1.1.200"], ["fe80::1", "fd01:1::abcd:1234"]] {
            let [source, target] = ips.map(|ip| ip.parse().unwrap());
            let request = Request { source, target };
            let frame = builder.build_request(request).unwrap();
            assert_eq!(
                parse_frame(frame.is_arp, &frame.payload),
                Some(Message::Request(request))
            );
            // The option of a solicitation is not read.
            for length in 0..frame.payload.len() - if frame.is_arp { 0 } else { 8 } {
                assert_eq!(parse_frame(frame.is_arp, &frame.payload[..length]), None);
            }
            for (other, expected) in [
                (builder.build_announcement(target), None),
                (
                    builder.build_reply(request, BROADCAST),
                    Some(Message::Reply(target)),
                ),
            ] {
                assert_eq!(parse_frame(other.is_arp, &other.payload), expected);
            }
        }
    }

    #[test]
    fn solicitation_goes_to_the_group_of_its_target() {
        let [source, target] = ["fe80::1", "fd01:1::abcd:1234"].map(|ip| ip.parse().unwrap());
        let mut frame = FrameBuilder(BROADCAST)
            .build_request(Request { source, target })
            .unwrap();
        assert_eq!(frame.destination, [0x33, 0x33, 0xff, 0xcd, 0x12, 0x34]);
        // A router has decremented the hop limit.
        frame.payload[7] -= 1;
        assert_eq!(parse_discovery_message(&frame.payload), None);
    }
}
