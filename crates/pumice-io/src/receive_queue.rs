//! The kernel's receive queue of a TCP socket.

use std::io;
use std::os::fd::{AsFd, AsRawFd};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::socket::check_result;

/// The `tcpi_state` of a socket that has failed or ended.
const TCP_CLOSE: u8 = 7;

/// The received bytes of the TCP `socket` that are unread. A FIN does not count.
pub fn get_receive_queue_length(socket: impl AsFd) -> io::Result<u64> {
    Ok(rustix::io::ioctl_fionread(socket)?)
}

/// Whether the TCP `socket` has received a FIN or a reset. A runtime's cached readiness can lag behind that.
pub fn has_peer_closed(socket: impl AsFd) -> bool {
    let mut descriptors = [PollFd::new(&socket, PollFlags::RDHUP)];
    rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default())))
        .is_ok_and(|ready_count| ready_count > 0)
}

/// Whether the failed TCP `socket`, from which `read_length` bytes were read, had received a FIN.
///
/// Its error does not tell: a reset gives `EPIPE` in CLOSE-WAIT, but `ECONNRESET` in LAST-ACK and
/// CLOSING. Unlike a read, this call leaves that error pending.
pub fn has_received_fin(socket: impl AsFd, read_length: u64) -> io::Result<bool> {
    let info = read_tcp_info(&socket)?;
    // This counter follows `RCV.NXT` after the handshake, so a FIN counts as one byte.
    Ok(info.tcpi_bytes_received == read_length + get_receive_queue_length(socket)? + 1)
}

/// Whether the TCP `socket` has completed its `connect`, even if it has been reset since. This call leaves
/// its error pending.
pub fn has_completed_connect(socket: impl AsFd) -> io::Result<bool> {
    // The SYN counts as one byte.
    Ok(read_tcp_info(socket)?.tcpi_bytes_acked > 0)
}

/// The time from the last data that the TCP `socket` has sent, or from its handshake, to the last segment
/// of its peer. The kernel measures it, so a pause of this process does not count.
pub fn get_response_duration(socket: impl AsFd) -> io::Result<std::time::Duration> {
    let info = read_tcp_info(socket)?;
    let millis = (info.tcpi_last_data_sent).saturating_sub(info.tcpi_last_ack_recv);
    Ok(std::time::Duration::from_millis(millis.into()))
}

/// Whether the TCP `socket` has failed while a keepalive or window probe was unanswered. This call leaves
/// its error pending.
pub fn has_failed_at_probe(socket: impl AsFd) -> io::Result<bool> {
    let info = read_tcp_info(socket)?;
    Ok(info.tcpi_state == TCP_CLOSE && info.tcpi_probes > 0)
}

fn read_tcp_info(socket: impl AsFd) -> io::Result<libc::tcp_info> {
    // SAFETY: `tcp_info` holds only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    let (descriptor, pointer) = (socket.as_fd().as_raw_fd(), (&raw mut info).cast());
    // SAFETY: the kernel writes at most `length` bytes to `info`.
    check_result(unsafe {
        libc::getsockopt(
            descriptor,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            pointer,
            &mut length,
        )
    })?;
    Ok(info)
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{Shutdown, TcpListener, TcpStream};
    use std::time::Duration;

    use super::*;

    #[test]
    fn fin_is_known_after_a_reset_at_either_end() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        for case in 0..8 {
            let [has_fin, is_client, is_read] = [1, 2, 4].map(|bit| case & bit != 0);
            let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let mut peer = listener.accept().unwrap().0;
            if !is_client {
                std::mem::swap(&mut socket, &mut peer);
            }
            peer.write_all(b"message").unwrap();
            if has_fin {
                peer.shutdown(Shutdown::Write).unwrap();
            }
            while crate::get_send_queue_length(&peer).unwrap() > 0 {
                std::thread::sleep(Duration::from_millis(1));
            }
            (socket2::SockRef::from(&peer).set_linger(Some(Duration::ZERO))).unwrap();
            drop(peer);
            while socket.take_error().unwrap().is_none() {
                std::thread::sleep(Duration::from_millis(1));
            }
            let read_length = match is_read {
                true => socket.read_to_end(&mut Vec::new()).unwrap() as u64,
                false => 0,
            };
            assert_eq!(
                has_received_fin(&socket, read_length).unwrap(),
                has_fin,
                "case {case}"
            );
        }
    }
}
