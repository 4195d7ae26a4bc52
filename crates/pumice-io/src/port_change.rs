//! Moves a UDP socket to another port, keeping its descriptor and options.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use socket2::SockRef;

use crate::UdpSocket;
use crate::socket::check_result;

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
