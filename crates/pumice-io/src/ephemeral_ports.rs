//! How Linux chooses the source port of a `connect`.

use std::io;

use socket2::Socket;

use crate::socket::set_option;

/// From `linux/in.h`. IPv6 sockets have it too.
const IP_LOCAL_PORT_RANGE: libc::c_int = 51;
/// The ports 0 to 65,535, which the kernel narrows to `ip_local_port_range`.
const WIDEST_RANGE: u32 = 0xffff_0000;

/// Makes the `connect` of the TCP `socket` try even and odd ephemeral ports alike.
///
/// By default, Linux tries every even port before any odd one, which takes milliseconds for each call once the even
/// ones are in use. Before Linux 6.8 this function has no effect, and before 6.3 it fails.
pub fn disable_port_parity(socket: &Socket) -> io::Result<()> {
    set_option(socket, libc::IPPROTO_IP, IP_LOCAL_PORT_RANGE, &WIDEST_RANGE)
}
