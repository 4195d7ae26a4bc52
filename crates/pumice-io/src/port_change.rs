//! Moves a UDP socket to another port, keeping its descriptor and options.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use socket2::SockRef;

use crate::socket::{check_result, set_option};
use crate::{SocketOptions, UdpSocket};

/// The ports from which the kernel chooses: the highest in the upper 16 bits, or 0 for all (Linux 6.3).
const IP_LOCAL_PORT_RANGE: libc::c_int = 51;

/// Like [`UdpSocket::bind`], but so that [`change_port`] can leave the port of `address`, where the
/// kernel allows that.
pub fn bind_changeable_port(address: SocketAddr, options: SocketOptions) -> io::Result<UdpSocket> {
    let set_range = |socket: &socket2::Socket, port: u32| {
        set_option(
            socket,
            libc::IPPROTO_IP,
            IP_LOCAL_PORT_RANGE,
            &(port << 16 | port),
        )
    };
    let configure = |socket: &socket2::Socket| set_range(socket, address.port().into());
    // The kernel ignores a range outside of its own.
    let socket = UdpSocket::bind_with((address.ip(), 0).into(), options, configure).ok();
    match socket.filter(|socket| socket.local_address() == address) {
        Some(socket) => set_range(&SockRef::from(&socket), 0).map(|()| socket),
        None => UdpSocket::bind(address, options),
    }
}

/// Gives `socket` another free port, unless it was bound to a particular one, and returns its port.
/// [`UdpSocket::local_address`] keeps the first.
pub fn change_port(socket: &UdpSocket) -> io::Result<u16> {
    let address = libc::sockaddr {
        sa_family: libc::AF_UNSPEC as libc::sa_family_t,
        sa_data: [0; _],
    };
    // Linux's `__udp_disconnect` releases a port that the kernel has chosen.
    // SAFETY: the kernel reads only the given length of `address`.
    check_result(unsafe {
        libc::connect(
            socket.as_raw_fd(),
            &address,
            size_of_val(&address) as libc::socklen_t,
        )
    })?;
    let (ip, socket) = (socket.local_address().ip(), SockRef::from(socket));
    // This fails if the socket has kept its port, or if another thread's send has already chosen one.
    let result = socket.bind(&SocketAddr::new(ip, 0).into());
    match socket
        .local_addr()?
        .as_socket()
        .map_or(0, |address| address.port())
    {
        0 => result.map(|()| 0),
        port => Ok(port),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_port_that_was_bound_as_changeable_changes() {
        for ip in ["127.0.0.1", "::"] {
            let (ip, options) = (
                ip.parse::<std::net::IpAddr>().unwrap(),
                SocketOptions::default(),
            );
            let first = UdpSocket::bind((ip, 0).into(), options).unwrap();
            let has_port_range = set_option(
                &SockRef::from(&first),
                libc::IPPROTO_IP,
                IP_LOCAL_PORT_RANGE,
                &0u32,
            )
            .is_ok();
            let address = first.local_address();
            assert!(bind_changeable_port(address, options).is_err());
            drop(first);
            let fixed = UdpSocket::bind(address, options).unwrap();
            assert_eq!(change_port(&fixed).unwrap(), address.port());
            drop(fixed);
            let socket = bind_changeable_port(address, options).unwrap();
            assert_eq!(socket.local_address(), address);
            // The kernel may choose the same port again.
            let has_changed = (0..3).any(|_| change_port(&socket).unwrap() != address.port());
            assert_eq!(has_changed, has_port_range);
        }
    }
}
