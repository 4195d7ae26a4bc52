//! The values of the maps, other than flows.

use core::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use pumice_wire::{Credential, MacKey};

use crate::{FlowTableLayout, Slot, SlotValue};

/// The address width of flows whose inner and underlay addresses are all IPv4.
pub const IPV4_WORD_COUNT: usize = 1;
/// The address width of all other flows.
pub const IPV6_WORD_COUNT: usize = 4;

const _: () = assert!(size_of::<Slot<EndpointEntry>>() == 48);

/// An IP address without its version, in network byte order and padded with zeros to `N` words.
#[derive(Clone, Copy, Debug)]
#[repr(transparent)]
pub struct PackedIp<const N: usize>(pub [u32; N]);

impl<const N: usize> PackedIp<N> {
    /// Keeps the first `N` words of `ip`.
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

/// The keys of the endpoint whose entry has the same index. They are written before that entry.
#[derive(Clone, Copy)]
#[repr(C, align(8))]
pub struct EndpointKeys {
    /// Authenticates its datagrams.
    pub endpoint_key: MacKey,
    /// Signs datagrams to it.
    pub gateway_key: MacKey,
    /// The secret of its [`LinkToken`](pumice_wire::LinkToken).
    pub link_secret: u64,
}

impl EndpointKeys {
    /// The keys of `credential`.
    pub fn new(credential: &Credential, incarnation: pumice_wire::Incarnation) -> Self {
        Self {
            link_secret: credential.compute_link_token(incarnation).secret,
            endpoint_key: credential.endpoint_key,
            gateway_key: credential.gateway_key,
        }
    }

    /// The value as it is in memory.
    pub fn to_words(&self) -> [u64; 5] {
        let [a, b, c, d]: [u64; 4] =
            zerocopy::transmute!([self.endpoint_key.0, self.gateway_key.0]);
        [a, b, c, d, self.link_secret]
    }
}

/// A hint is the identifier of the endpoint that last renewed its lease from an address with that hash.
pub const ENDPOINT_HINT_COUNT: u32 = 1 << 18;
/// The program has at most this many keys that open backups.
pub const SEALING_KEY_COUNT: u32 = 16;

/// The table of MAC addresses has an entry for each remainder of an interface index by this.
pub const MAC_SLOT_COUNT: u32 = 1 << 16;

/// An entry of that table. No address gives the 0 of a vacant one.
#[inline(always)]
pub fn pack_mac_address([a, b, c, d, e, f]: [u8; 6]) -> u64 {
    u64::from_ne_bytes([a, b, c, d, e, f, 1, 0])
}

/// The map key of a key that opens backups. The derived keys of a rotation share `key_id`.
#[inline(always)]
pub fn pack_key_name(key_id: pumice_wire::KeyId, check: [u8; 2]) -> u32 {
    u32::from(key_id.0) << 16 | u32::from(u16::from_ne_bytes(check))
}

/// Where the frames for a prefix go. It is the value of a longest-prefix-match map.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct NextHop {
    /// The output interface, or 0 if the kernel's stack must send them.
    pub interface_index: u32,
    /// The first 12 bytes of the Ethernet header: the destination, which may be a router, and the source.
    pub mac_addresses: [u32; 3],
    /// The lowest of the interface's, the route's and the discovered MTU. A longer IP packet takes
    /// a socket, which fragments it.
    pub mtu: u32,
}

/// The constants of one loaded program. The verifier removes the branches that they decide.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct Parameters {
    /// The seed of the tables of plain flows.
    pub holder_seed: [u8; 8],
    /// The buckets of the table of their holders, or 0 if the gateway has no plain peers.
    pub holder_bucket_count: u32,
    /// The buckets of the table of UDP flows' holders.
    pub udp_bucket_count: u32,
    /// The data address and the anycast address, or the data address twice.
    pub ips: [PackedIp<IPV6_WORD_COUNT>; 2],
    /// Their ports.
    pub ports: [u16; 2],
    /// The longest IP packet that the program sends.
    pub path_mtu: u32,
    /// The table of [`Ipv4FlowEntry`](crate::Ipv4FlowEntry)s.
    pub ipv4_layout: FlowTableLayout,
    /// The table of [`WideFlowEntry`](crate::WideFlowEntry)s.
    pub wide_layout: FlowTableLayout,
    /// The capacity of the table of [`EndpointEntry`]s.
    pub endpoint_capacity: u32,
    /// The gateway's worker count, from 1 to 255.
    pub worker_count: u32,
    /// 1 if the program forwards a FIN and reports it, and 0 if every FIN goes to a worker.
    pub reports_fins: u32,
    /// 1 if the program copies datagrams to the workers' rings, and 0 if they take the sockets.
    pub has_rings: u32,
    /// 1 if the program runs in the kernel's stack, where a frame may be a batch of datagrams.
    pub is_generic: u32,
    /// The key of the check bits of session ids.
    pub session_check_key: MacKey,
    /// The key of the hashes that place plain flows.
    pub placement_key: MacKey,
}

/// The index of a program in the array of tail calls. The verifier checks each program within its own limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProgramSlot {
    /// It gets every frame, and handles TCP.
    Forwarder,
    /// It gets the frames that are neither for the gateway's addresses nor plain TCP.
    InboundUdp,
    /// It gets the datagrams that start with a `DatagramForward` frame.
    OutboundUdp,
}

impl ProgramSlot {
    /// Every variant, with the name of its program before the suffix `_ipv4` or `_ipv6`.
    pub const ALL: [(Self, &'static str); 3] = [
        (Self::Forwarder, "pumice"),
        (Self::InboundUdp, "pumice_in"),
        (Self::OutboundUdp, "pumice_out"),
    ];
}

/// The FIN report slots of each worker. A slot is a session id, or 0 while it is vacant.
pub const FIN_REPORT_SLOT_COUNT: u32 = 8192;

/// What the program did with a datagram for the gateway. From [`Self::NotOnePacket`] on, these
/// are reasons to pass it to a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It was translated and sent.
    Forwarded,
    /// It was passed in a ring, for one of those reasons, which counts it too.
    RawReceived,
    /// It is a SYN that found its ring full, or a standing queue in it. [`Self::NotOnePacket`] counts it too.
    DroppedSyn,
    /// It was an agent's SYN for an overloaded worker, and became its refusal.
    RefusedSyn,
    /// It was a miss, and became the query to the packet's holder.
    Queried,
    /// It had a backup that the program opened, or a claim. The packet that it became is counted too.
    Recovered,
    /// It was a plain client's bare ACK without an entry, for its best candidate. It is counted again.
    Guessed,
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
    pub const ALL: [(Self, &'static str); 12] = [
        (Self::Forwarded, "forwarded"),
        (Self::RawReceived, "raw_received"),
        (Self::DroppedSyn, "dropped_syns"),
        (Self::RefusedSyn, "refused_syns"),
        (Self::Queried, "queried"),
        (Self::Recovered, "recovered"),
        (Self::Guessed, "guessed"),
        (Self::NotOnePacket, "passed_not_one_packet"),
        (Self::ControlFlag, "passed_control_flag"),
        (Self::FlowMiss, "passed_flow_miss"),
        (Self::NoLease, "passed_no_lease"),
        (Self::NoNextHop, "passed_no_next_hop"),
    ];
}

/// An address of either IP version, as the key of a longest-prefix match.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct PrefixKey {
    /// 1 or 0.
    pub is_ipv4: u32,
    /// The address.
    pub ip: PackedIp<IPV6_WORD_COUNT>,
}

impl PrefixKey {
    /// The bits that precede the address.
    pub const VERSION_BIT_COUNT: u32 = u32::BITS;
    /// The bits of a whole key.
    pub const BIT_COUNT: u32 = 8 * size_of::<Self>() as u32;
}

impl From<core::net::IpAddr> for PrefixKey {
    #[inline(always)]
    fn from(ip: core::net::IpAddr) -> Self {
        Self {
            is_ipv4: ip.is_ipv4().into(),
            ip: PackedIp::pack(ip),
        }
    }
}
