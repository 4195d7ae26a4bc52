//! One port shared by the sockets of all workers, steered by the datagram header.

use std::io;
use std::net::SocketAddr;

use libc::{
    BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_AND, BPF_B, BPF_K, BPF_LD, BPF_MISC, BPF_MOD, BPF_MUL,
    BPF_RET, BPF_RSH, BPF_TAX, BPF_X,
};
use socket2::Socket;

use crate::socket::{SocketOptions, UdpSocket, set_option};

/// The lane is one byte, so further workers would receive nothing.
pub const MAX_WORKER_COUNT: usize = 255;

/// The leading bytes of a datagram that select its socket: version, flags, lane and lane count.
pub(crate) const STEERING_HEADER_BYTES: usize = 4;
const FLAGS_OFFSET: u32 = 1;
const LANE_OFFSET: u32 = 2;
const PRIORITY_FLAG: u32 = 0x02;
const UNBUNDLED_FLAG: u32 = 0x04;
const SOCKETS_PER_WORKER: u32 = 3;

/// The sockets of one worker. Any of them can send.
#[derive(Debug)]
pub struct WorkerSockets {
    /// Receives datagrams with neither flag or both, with GRO.
    pub outside: UdpSocket,
    /// Receives datagrams with only the priority flag, with GRO.
    pub priority: UdpSocket,
    /// Receives datagrams with only the unbundled flag, one a message: their sender stands for
    /// separate devices, whose datagrams no network card would merge.
    pub unbundled: UdpSocket,
}

/// Binds three sockets for each of `worker_count` workers to `address`. The kernel delivers a
/// datagram to worker `lane % worker_count`, and one too short to have a lane to worker 0.
///
/// Fails with [`io::ErrorKind::AddrInUse`] if any socket or group already has `address`.
pub fn bind_socket_group(
    mut address: SocketAddr,
    worker_count: usize,
    buffer_bytes: usize,
) -> io::Result<Vec<WorkerSockets>> {
    if !(1..=MAX_WORKER_COUNT).contains(&worker_count) {
        let message = format!("worker_count is {worker_count}, expected 1 to {MAX_WORKER_COUNT}");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    let mut bind_member = |is_first: bool, enable_gro| {
        let options = SocketOptions {
            buffer_bytes,
            enable_gro,
        };
        let member = UdpSocket::bind_with(address, options, |socket| {
            socket.set_reuse_port(true)?;
            // A socket that has a program before `bind` cannot join an existing group, so this
            // order makes the first `bind` exclusive.
            if is_first {
                attach_steering_program(socket, worker_count as u32)?;
            }
            Ok(())
        })?;
        address = member.local_address();
        io::Result::Ok(member)
    };
    // The program returns an index in the order of `bind`.
    (0..worker_count)
        .map(|worker_index| {
            Ok(WorkerSockets {
                outside: bind_member(worker_index == 0, true)?,
                priority: bind_member(false, true)?,
                unbundled: bind_member(false, false)?,
            })
        })
        .collect()
}

/// Attaches a program that returns `3 * (lane % worker_count)` plus the socket's index in
/// [`WorkerSockets`].
fn attach_steering_program(socket: &Socket, worker_count: u32) -> io::Result<()> {
    let mut instructions = [
        (BPF_LD | BPF_B | BPF_ABS, FLAGS_OFFSET),
        (BPF_ALU | BPF_AND | BPF_K, PRIORITY_FLAG | UNBUNDLED_FLAG),
        (BPF_ALU | BPF_RSH | BPF_K, PRIORITY_FLAG.trailing_zeros()),
        // Only an outside opener is unbundled, so a datagram with both flags counts as outside.
        (BPF_ALU | BPF_MOD | BPF_K, SOCKETS_PER_WORKER),
        (BPF_MISC | BPF_TAX, 0),
        (BPF_LD | BPF_B | BPF_ABS, LANE_OFFSET),
        (BPF_ALU | BPF_MOD | BPF_K, worker_count),
        (BPF_ALU | BPF_MUL | BPF_K, SOCKETS_PER_WORKER),
        (BPF_ALU | BPF_ADD | BPF_X, 0),
        (BPF_RET | BPF_A, 0),
    ]
    .map(|(code, k)| libc::sock_filter {
        code: code as u16,
        jt: 0,
        jf: 0,
        k,
    });
    let program = libc::sock_fprog {
        len: instructions.len() as u16,
        filter: instructions.as_mut_ptr(),
    };
    let option_name = libc::SO_ATTACH_REUSEPORT_CBPF;
    set_option(socket, libc::SOL_SOCKET, option_name, &program)
}
