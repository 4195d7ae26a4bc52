//! The C structures that `sendmmsg` and `recvmmsg` share.

use std::net::{IpAddr, Ipv6Addr, SocketAddr, SocketAddrV6};

/// A `sockaddr_in` or `sockaddr_in6`: 28 bytes, where a `sockaddr_storage` takes 128.
#[repr(C)]
#[derive(Clone, Copy)]
pub(crate) union RawAddress {
    v4: libc::sockaddr_in,
    v6: libc::sockaddr_in6,
}

impl RawAddress {
    // SAFETY: both fields hold only integers.
    pub(crate) const ZERO: Self = unsafe { std::mem::zeroed() };
    /// The kernel accepts this length for both families.
    pub(crate) const LENGTH: libc::socklen_t = size_of::<Self>() as _;

    #[inline]
    pub(crate) fn encode(address: SocketAddr) -> Self {
        let mut raw = Self::ZERO;
        match address {
            SocketAddr::V4(address) => {
                raw.v4.sin_family = libc::AF_INET as _;
                raw.v4.sin_port = address.port().to_be();
                raw.v4.sin_addr.s_addr = u32::from_ne_bytes(address.ip().octets());
            }
            SocketAddr::V6(address) => {
                raw.v6.sin6_family = libc::AF_INET6 as _;
                raw.v6.sin6_port = address.port().to_be();
                raw.v6.sin6_addr.s6_addr = address.ip().octets();
                raw.v6.sin6_scope_id = address.scope_id();
            }
        }
        raw
    }

    /// Converts an IPv4-mapped address, which a dual-stack socket reports, to IPv4.
    #[inline]
    pub(crate) fn decode(&self) -> SocketAddr {
        // SAFETY: every value starts as `ZERO`, so all bytes of both fields are initialized.
        let (v4, v6) = unsafe { (self.v4, self.v6) };
        let port = u16::from_be(v4.sin_port);
        if v4.sin_family == libc::AF_INET as libc::sa_family_t {
            return (v4.sin_addr.s_addr.to_ne_bytes(), port).into();
        }
        let ip = Ipv6Addr::from(v6.sin6_addr.s6_addr);
        match ip.to_ipv4_mapped() {
            Some(ip) => (ip, port).into(),
            None => SocketAddrV6::new(ip, port, 0, v6.sin6_scope_id).into(),
        }
    }
}

const CONTROL_HEADER_LENGTH: usize = size_of::<libc::cmsghdr>();

/// `CMSG_SPACE`.
const fn get_control_space(value_length: usize) -> usize {
    CONTROL_HEADER_LENGTH + value_length.next_multiple_of(size_of::<usize>())
}

/// The control messages of one datagram: at most two integers and one local address.
#[repr(C, align(8))]
#[derive(Clone, Copy)]
pub(crate) struct ControlBuffer {
    pub(crate) bytes: [u8; Self::CAPACITY],
    pub(crate) length: usize,
}

impl ControlBuffer {
    pub(crate) const CAPACITY: usize = 2 * get_control_space(size_of::<libc::c_int>())
        + get_control_space(size_of::<libc::in6_pktinfo>());
    pub(crate) const EMPTY: Self = Self {
        bytes: [0; Self::CAPACITY],
        length: 0,
    };

    /// Appends a message. Panics if it does not fit.
    #[inline]
    pub(crate) fn push_message(&mut self, level: libc::c_int, kind: libc::c_int, value: &[u8]) {
        // SAFETY: `cmsghdr` holds only integers.
        let mut header: libc::cmsghdr = unsafe { std::mem::zeroed() };
        header.cmsg_len = (CONTROL_HEADER_LENGTH + value.len()) as _;
        (header.cmsg_level, header.cmsg_type) = (level, kind);
        let (header_bytes, rest) = self.bytes[self.length..].split_at_mut(CONTROL_HEADER_LENGTH);
        // SAFETY: `header_bytes` has the size of a `cmsghdr`, which has no padding.
        unsafe { (header_bytes.as_mut_ptr().cast::<libc::cmsghdr>()).write_unaligned(header) };
        rest[..value.len()].copy_from_slice(value);
        self.length += get_control_space(value.len());
    }

    /// Appends an `in_pktinfo` or `in6_pktinfo` that selects the source `ip` on any interface.
    #[inline]
    pub(crate) fn push_source(&mut self, ip: IpAddr) {
        match ip {
            IpAddr::V4(ip) => {
                let value = [[0; 4], ip.octets(), [0; 4]];
                self.push_message(libc::IPPROTO_IP, libc::IP_PKTINFO, value.as_flattened());
            }
            IpAddr::V6(ip) => {
                let mut value = [0; size_of::<libc::in6_pktinfo>()];
                value[..16].copy_from_slice(&ip.octets());
                self.push_message(libc::IPPROTO_IPV6, libc::IPV6_PKTINFO, &value);
            }
        }
    }

    /// The first `N` bytes of the message with `level` and `kind`.
    #[inline]
    pub(crate) fn find_value<const N: usize>(
        &self,
        level: libc::c_int,
        kind: libc::c_int,
    ) -> Option<[u8; N]> {
        let mut bytes = self.bytes.get(..self.length)?;
        loop {
            let (header, rest) = bytes.split_at_checked(CONTROL_HEADER_LENGTH)?;
            // SAFETY: `header` has the size of a `cmsghdr`, which holds only integers.
            let header = unsafe { header.as_ptr().cast::<libc::cmsghdr>().read_unaligned() };
            if (header.cmsg_level, header.cmsg_type) == (level, kind) {
                return rest.first_chunk().copied();
            }
            #[allow(clippy::unnecessary_cast, reason = "musl declares a 32-bit length")]
            let value_length = (header.cmsg_len as usize).checked_sub(CONTROL_HEADER_LENGTH)?;
            bytes = bytes.get(get_control_space(value_length)..)?;
        }
    }

    /// The address at which a datagram has arrived, if its socket asks for that.
    #[inline]
    pub(crate) fn find_local_ip(&self) -> Option<IpAddr> {
        match self.find_value(libc::IPPROTO_IP, libc::IP_PKTINFO) {
            Some::<[u8; 8]>([_, _, _, _, octets @ ..]) => Some(octets.into()),
            None => (self.find_value::<16>(libc::IPPROTO_IPV6, libc::IPV6_PKTINFO))
                .map(|octets| IpAddr::from(octets).to_canonical()),
        }
    }
}

/// An `mmsghdr` or `iovec` whose pointers are written before each system call that reads them.
#[repr(transparent)]
#[derive(Clone, Copy)]
pub(crate) struct Scratch<T>(pub(crate) T);

// SAFETY: the pointers are not dereferenced outside the call that has just written them.
unsafe impl<T> Send for Scratch<T> {}
// SAFETY: as for `Send`; that call takes `&mut self`.
unsafe impl<T> Sync for Scratch<T> {}

// SAFETY: `mmsghdr` holds only integers and raw pointers.
pub(crate) const EMPTY_HEADER: Scratch<libc::mmsghdr> = unsafe { std::mem::zeroed() };
// SAFETY: `iovec` holds an integer and a raw pointer.
pub(crate) const EMPTY_VECTOR: Scratch<libc::iovec> = unsafe { std::mem::zeroed() };
