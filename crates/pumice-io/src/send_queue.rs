//! The send queue of a kernel socket.

use std::io;
use std::os::fd::{AsFd, AsRawFd};

/// The written bytes that the peer of the TCP `socket` has not acknowledged. A FIN counts as one.
/// For a UDP socket, the memory of the datagrams that have not left the host.
pub fn get_send_queue_length(socket: impl AsFd) -> io::Result<usize> {
    let mut length: libc::c_int = 0;
    // SAFETY: the request, which sockets call `SIOCOUTQ`, writes one `int` to `length`.
    match unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &mut length) } {
        0 => Ok(length as usize),
        _ => Err(io::Error::last_os_error()),
    }
}
