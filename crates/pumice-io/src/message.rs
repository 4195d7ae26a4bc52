//! The C structures that `sendmmsg` and `recvmmsg` share.

use std::net::{Ipv6Addr, SocketAddr, SocketAddrV6};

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

/// A buffer for exactly one control message whose data is a `T`.
#[repr(C)]
#[derive(Clone, Copy)]
pub(crate) struct ControlMessage<T> {
    pub(crate) header: libc::cmsghdr,
    pub(crate) value: T,
}

impl<T> ControlMessage<T> {
    pub(crate) fn new(level: libc::c_int, kind: libc::c_int, value: T) -> Self {
        // SAFETY: `cmsghdr` holds only integers.
        let mut header: libc::cmsghdr = unsafe { std::mem::zeroed() };
        header.cmsg_len = (size_of::<libc::cmsghdr>() + size_of::<T>()) as _;
        header.cmsg_level = level;
        header.cmsg_type = kind;
        Self { header, value }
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
