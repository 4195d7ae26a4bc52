//! The values of the maps.

use core::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use pumice_wire::{EndpointId, InnerAddress, Tuple};

use crate::{Slot, SlotValue};

/// The address width of flows whose inner and underlay addresses are all IPv4.
pub const IPV4_WORD_COUNT: usize = 1;
/// The address width of all other flows.
pub const IPV6_WORD_COUNT: usize = 4;

const _: () = assert!(size_of::<Slot<Ipv4FlowEntry>>() == 64);
const _: () = assert!(size_of::<Slot<WideFlowEntry>>() == 128);
const _: () = assert!(size_of::<Slot<EndpointEntry>>() == 48);

/// An IP address without its version, in network byte order and padded with zeros to `N` words.
#[derive(Clone, Copy, Debug)]
#[repr(transparent)]
pub struct PackedIp<const N: usize>(pub [u32; N]);

impl<const N: usize> PackedIp<N> {
    /// `ip` fits `N` words.
    #[inline(always)]
    pub fn pack(ip: IpAddr) -> Self {
        Self(core::array::from_fn(|index| match ip {
            IpAddr::V4(ip) if index == 0 => u32::from_ne_bytes(ip.octets()),
            IpAddr::V4(_) => 0,
            IpAddr::V6(ip) => u32::from_ne_bytes(ip.octets().as_chunks().0[index]),
        }))
    }

    /// The address, which has the version that `is_ipv4` names.
    #[inline(always)]
    pub fn unpack(self, is_ipv4: bool) -> IpAddr {
        if is_ipv4 {
            return Ipv4Addr::from_octets(self.0[0].to_ne_bytes()).into();
        }
        let mut octets = [0; 16];
        for (chunk, word) in octets.as_chunks_mut().0.iter_mut().zip(self.0) {
            *chunk = word.to_ne_bytes();
        }
        Ipv6Addr::from_octets(octets).into()
    }
}

/// The derived comparison would call `memcmp`, which BPF runs as a loop over bytes.
impl<const N: usize> PartialEq for PackedIp<N> {
    #[inline(always)]
    fn eq(&self, other: &Self) -> bool {
        (0..N).all(|index| self.0[index] == other.0[index])
    }
}

/// One end of a flow. An inside end is found through its [`EndpointEntry`].
#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(C)]
pub struct FlowEnd {
    /// The end's identifier, which is 0 outside.
    pub endpoint_id: u32,
    /// The incarnation that has the connection, or 0 outside.
    pub incarnation: u32,
}

/// A cached session, keyed by its id. Each array has the opener's item, then the acceptor's.
///
/// The verifier refuses a misaligned access to the stack, where the program copies an entry, and
/// the compiler merges adjacent fields into one access. So each pair of words starts at a multiple of 8.
#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(C)]
pub struct FlowEntry<const N: usize> {
    /// The source and destination of the packets that each end sends.
    ips: [[PackedIp<N>; 2]; 2],
    ports: [[u16; 2]; 2],
    /// The ends.
    pub ends: [FlowEnd; 2],
    /// The underlay address of the outside end, if there is one. No flow has two.
    pub outside_ip: PackedIp<N>,
    /// The port of that address.
    pub outside_port: u16,
    is_ipv4: u16,
}

impl<const N: usize> FlowEntry<N> {
    /// `tuples` are those that the `ends` send. Every address fits `N` words.
    #[inline]
    pub fn new(ends: [FlowEnd; 2], tuples: [Tuple; 2], outside_address: SocketAddr) -> Self {
        let addresses = tuples.map(|tuple| [tuple.source, tuple.destination]);
        Self {
            ips: addresses.map(|pair| pair.map(|address| PackedIp::pack(address.ip))),
            ports: addresses.map(|pair| pair.map(|address| address.port)),
            ends,
            outside_ip: PackedIp::pack(outside_address.ip()),
            outside_port: outside_address.port(),
            is_ipv4: tuples[0].source.ip.is_ipv4().into(),
        }
    }

    /// Whether end `index` sends packets with `tuple` whose session option names `peer_id`.
    #[inline(always)]
    pub fn is_sender(&self, index: usize, tuple: &Tuple, peer_id: EndpointId) -> bool {
        self.is_ipv4 == u16::from(tuple.source.ip.is_ipv4())
            && self.ends[1 - index].endpoint_id == peer_id.0
            && self.ports[index][0] == tuple.source.port
            && self.ports[index][1] == tuple.destination.port
            && self.ips[index][0] == PackedIp::pack(tuple.source.ip)
            && self.ips[index][1] == PackedIp::pack(tuple.destination.ip)
    }

    /// The tuple of the packets that end `index` sends. `is_ipv4` is the flow's IP version.
    #[inline(always)]
    pub fn get_sent_tuple(&self, index: usize, is_ipv4: bool) -> Tuple {
        let unpack_address = |position: usize| InnerAddress {
            ip: self.ips[index][position].unpack(is_ipv4),
            port: self.ports[index][position],
        };
        Tuple {
            source: unpack_address(0),
            destination: unpack_address(1),
        }
    }
}

/// A [`FlowEntry`] of any IP versions.
#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(C, align(8))]
pub struct WideFlowEntry {
    flow: FlowEntry<IPV6_WORD_COUNT>,
    padding: u32,
}

/// A [`FlowEntry`] whose inner and underlay addresses are all IPv4.
#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(C, align(8))]
pub struct Ipv4FlowEntry(FlowEntry<IPV4_WORD_COUNT>);

/// The value of a flow table whose addresses have `N` words.
pub trait FlowValue<const N: usize>: SlotValue + PartialEq {
    /// Wraps `flow`.
    fn new(flow: FlowEntry<N>) -> Self;

    /// The wrapped entry.
    fn get_flow(&self) -> &FlowEntry<N>;
}

// SAFETY: the fields are integers that fill 48 bytes.
unsafe impl SlotValue for Ipv4FlowEntry {}

impl FlowValue<IPV4_WORD_COUNT> for Ipv4FlowEntry {
    fn new(flow: FlowEntry<IPV4_WORD_COUNT>) -> Self {
        Self(flow)
    }

    #[inline(always)]
    fn get_flow(&self) -> &FlowEntry<IPV4_WORD_COUNT> {
        &self.0
    }
}

// SAFETY: the fields are integers that fill 112 bytes.
unsafe impl SlotValue for WideFlowEntry {}

impl FlowValue<IPV6_WORD_COUNT> for WideFlowEntry {
    fn new(flow: FlowEntry<IPV6_WORD_COUNT>) -> Self {
        Self { flow, padding: 0 }
    }

    #[inline(always)]
    fn get_flow(&self) -> &FlowEntry<IPV6_WORD_COUNT> {
        &self.flow
    }
}

/// A directory entry, keyed by its identifier.
#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(C)]
pub struct EndpointEntry {
    /// The end of the lease in nanoseconds of `CLOCK_MONOTONIC`.
    pub lease_end_nanos: u64,
    /// The underlay address.
    pub ip: PackedIp<IPV6_WORD_COUNT>,
    /// Its port.
    pub port: u32,
    /// The registered incarnation.
    pub incarnation: u32,
}

// SAFETY: the fields are integers that fill 32 bytes.
unsafe impl SlotValue for EndpointEntry {}

/// Where the frames for a prefix go. It is the value of a longest-prefix-match map.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct NextHop {
    /// The output interface, or 0 if the kernel's stack must send them.
    pub interface_index: u32,
    /// The first 12 bytes of the Ethernet header: the destination, which may be a router, and the source.
    pub mac_addresses: [u32; 3],
}

/// The constants of one loaded program. The verifier removes the branches that they decide.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct Parameters {
    /// The data address and the anycast address, or the data address twice.
    pub ips: [PackedIp<IPV6_WORD_COUNT>; 2],
    /// Their ports.
    pub ports: [u16; 2],
    /// The longest IP packet that the program sends.
    pub path_mtu: u32,
    /// The capacity of the table of [`Ipv4FlowEntry`]s.
    pub ipv4_flow_capacity: u32,
    /// The capacity of the table of [`WideFlowEntry`]s.
    pub wide_flow_capacity: u32,
    /// The capacity of the table of [`EndpointEntry`]s.
    pub endpoint_capacity: u32,
    /// The gateway's worker count, from 1 to 255.
    pub worker_count: u32,
    /// 1 if the program forwards a FIN and reports it, and 0 if every FIN goes to a worker.
    pub reports_fins: u64,
}

/// The FIN report slots of each worker. A slot is a session id, or 0 while it is vacant.
pub const FIN_REPORT_SLOT_COUNT: u32 = 8192;

/// What the program did with a datagram for the gateway. It passes all but the first to a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It was translated and sent.
    Forwarded,
    /// It is not one unauthenticated `Packet` frame: a bundle, a handshake or a control message.
    NotOnePacket,
    /// The packet has SYN or RST, or a FIN that the program cannot report.
    ControlFlag,
    /// No flow entry matches the packet and its source.
    FlowMiss,
    /// An inside end is not in the directory with the flow's incarnation and a valid lease.
    NoLease,
    /// The receiver has no route and neighbour entry through one of the interfaces.
    NoNextHop,
}

impl Outcome {
    /// Every variant, in the order of the counters, with its metric label.
    pub const ALL: [(Self, &'static str); 6] = [
        (Self::Forwarded, "forwarded"),
        (Self::NotOnePacket, "passed_not_one_packet"),
        (Self::ControlFlag, "passed_control_flag"),
        (Self::FlowMiss, "passed_flow_miss"),
        (Self::NoLease, "passed_no_lease"),
        (Self::NoNextHop, "passed_no_next_hop"),
    ];
}
