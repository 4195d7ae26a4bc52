//! Ethernet frames of one type, on every interface (`packet(7)`). It needs `CAP_NET_RAW`.

use std::io;
use std::net::Ipv6Addr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use libc::{BPF_ABS, BPF_B, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET};
use socket2::{Domain, Protocol, SockFilter, Socket, Type};

use crate::packet_socket::create_link_address;
use crate::socket::check_result;

/// Before Linux 6.9, the option memory of a socket holds about 350 memberships.
const GROUPS_PER_SOCKET: usize = 128;

/// The other end of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkPeer {
    /// The index of the local interface.
    pub interface_index: u32,
    /// The source of a received frame, or the destination of a sent one.
    pub mac_address: [u8; 6],
}

/// A non-blocking socket. The kernel adds and strips the Ethernet header.
pub struct LinkSocket {
    socket: Socket,
    ether_type: u16,
}

impl LinkSocket {
    /// A socket for the frames with `ether_type`.
    pub fn open(ether_type: u16) -> io::Result<Self> {
        let protocol = Protocol::from(i32::from(ether_type.to_be()));
        let socket = Socket::new(Domain::PACKET, Type::DGRAM.nonblocking(), Some(protocol))?;
        Ok(Self { socket, ether_type })
    }

    /// A socket for IPv6 that receives only neighbour solicitations and advertisements.
    pub fn open_for_neighbor_discovery() -> io::Result<Self> {
        const NEXT_HEADER_OFFSET: u32 = 6;
        const ICMP_TYPE_OFFSET: u32 = 40;
        let load_byte = |offset| SockFilter::new((BPF_LD | BPF_B | BPF_ABS) as u16, 0, 0, offset);
        let skip_by_comparison = |value, equal_count, unequal_count| {
            SockFilter::new(
                (BPF_JMP | BPF_JEQ | BPF_K) as u16,
                equal_count,
                unequal_count,
                value,
            )
        };
        let keep_bytes = |length| SockFilter::new((BPF_RET | BPF_K) as u16, 0, 0, length);
        let link_socket = Self::open(libc::ETH_P_IPV6 as u16)?;
        link_socket.socket.attach_filter(&[
            load_byte(NEXT_HEADER_OFFSET),
            skip_by_comparison(libc::IPPROTO_ICMPV6 as u32, 0, 4),
            load_byte(ICMP_TYPE_OFFSET),
            skip_by_comparison(135, 1, 0),
            skip_by_comparison(136, 0, 1),
            keep_bytes(u32::MAX),
            keep_bytes(0),
        ])?;
        Ok(link_socket)
    }

    /// Sends one frame.
    pub fn send_frame(&self, destination: LinkPeer, payload: &[u8]) -> io::Result<()> {
        let mut address = create_link_address(destination.interface_index, self.ether_type);
        address.sll_halen = 6;
        address.sll_addr[..6].copy_from_slice(&destination.mac_address);
        // SAFETY: the kernel only reads `payload` and `address`, within the given lengths.
        let result = unsafe {
            libc::sendto(
                self.socket.as_raw_fd(),
                payload.as_ptr().cast(),
                payload.len(),
                0,
                (&raw const address).cast(),
                size_of_val(&address) as _,
            )
        };
        check_result(result as _).map(drop)
    }

    /// The next queued frame. One for another host, which a promiscuous interface passes on, has an
    /// empty payload.
    pub fn receive_frame<'a>(&self, buffer: &'a mut [u8]) -> Option<(LinkPeer, &'a [u8])> {
        let mut address = create_link_address(0, 0);
        let mut address_length = size_of_val(&address) as libc::socklen_t;
        // SAFETY: the kernel writes `buffer` and `address` only within the given lengths.
        let result = unsafe {
            libc::recvfrom(
                self.socket.as_raw_fd(),
                buffer.as_mut_ptr().cast(),
                buffer.len(),
                0,
                (&raw mut address).cast(),
                &mut address_length,
            )
        };
        let length = usize::try_from(result).ok()?;
        let source = LinkPeer {
            interface_index: address.sll_ifindex.cast_unsigned(),
            mac_address: *address.sll_addr.first_chunk()?,
        };
        let is_foreign = address.sll_pkttype == libc::PACKET_OTHERHOST;
        Some((source, &buffer[..if is_foreign { 0 } else { length }]))
    }
}

impl AsFd for LinkSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// Makes a network card, and switches that snoop MLD, pass some IPv6 multicast groups until this is dropped.
#[derive(Default)]
pub struct MulticastMemberships {
    _sockets: Vec<Socket>,
}

impl MulticastMemberships {
    /// Joins `groups`, which must differ, on one interface.
    pub fn join(interface_index: u32, groups: &[Ipv6Addr]) -> io::Result<Self> {
        let sockets = groups.chunks(GROUPS_PER_SOCKET).map(|groups| {
            let socket = Socket::new(Domain::IPV6, Type::DGRAM, None)?;
            (groups.iter())
                .try_for_each(|group| socket.join_multicast_v6(group, interface_index))?;
            Ok(socket)
        });
        Ok(Self {
            _sockets: sockets.collect::<io::Result<_>>()?,
        })
    }
}
