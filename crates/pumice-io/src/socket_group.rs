//! One port shared by the sockets of all workers, steered by the start of each datagram.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;

use libc::{
    BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_AND, BPF_B, BPF_H, BPF_IMM, BPF_JEQ, BPF_JGE, BPF_JMP,
    BPF_JSET, BPF_K, BPF_LD, BPF_LDX, BPF_LEN, BPF_MISC, BPF_MOD, BPF_MUL, BPF_RET, BPF_RSH,
    BPF_SUB, BPF_TAX, BPF_W, BPF_X,
};
use pumice_wire::{
    DatagramToken, FRAME_HEADER_LENGTH, HEADER_LENGTH, HEARTBEAT_FRAME_TYPE,
    LIST_REQUEST_FRAME_TYPE, OPEN_FRAME_TYPE, PROBE_FRAME_TYPE,
};
use socket2::Socket;

use crate::socket::{SocketOptions, UdpSocket, set_option};

/// The lane is one byte, so further workers would receive nothing.
pub const MAX_WORKER_COUNT: usize = 255;

const FLAGS_OFFSET: u32 = 1;
const LANE_OFFSET: u32 = 2;
const TOKEN_OFFSET: u32 = 4;
const FRAME_TYPE_OFFSET: u32 = HEADER_LENGTH as u32;
const FRAME_LENGTH_OFFSET: u32 = FRAME_TYPE_OFFSET + 1;
const UNBUNDLED_FLAG: u32 = 0x04;
const SOCKETS_PER_WORKER: u32 = 5;
/// About 4,000 SYNs. One that waited longer than they take would be repeated by its opener.
const MAX_OPENING_BUFFER_BYTES: usize = 2 << 20;

/// The sockets of one worker. Any of them can send.
#[derive(Debug)]
pub struct WorkerSockets {
    /// Receives the datagrams that no other socket does, with GRO.
    pub outside: UdpSocket,
    /// Receives datagrams with a priority token, with GRO.
    pub priority: UdpSocket,
    /// Receives other datagrams with the unbundled flag, one a message: their sender stands for
    /// separate devices, whose datagrams no network card would merge.
    pub unbundled: UdpSocket,
    /// Receives, in place of the others, the datagrams that hold only an outside opener's SYN. Its
    /// buffer is small, so the kernel drops the SYNs that the worker has no time for.
    pub opening: UdpSocket,
    /// Likewise for an outside endpoint's `Probe` or `ListRequest`. Each opener that waits sends several.
    pub probing: UdpSocket,
}

/// The sockets of one address.
#[derive(Debug)]
pub struct SocketGroup {
    /// In the order of their lanes.
    pub workers: Vec<WorkerSockets>,
    /// Receives the heartbeats that have a priority token, so that they wait behind no flow's datagrams.
    pub heartbeats: UdpSocket,
    /// It accepts no priority token until it is given some.
    pub steering: Steering,
}

/// Controls the program that selects a socket of a [`SocketGroup`] for each datagram.
#[derive(Debug)]
pub struct Steering {
    socket: Socket,
    worker_count: u32,
}

/// Whether a group gives two datagrams to the same socket, if they have only one frame each.
#[inline]
pub(crate) fn has_same_socket(first: &[u8], second: &[u8]) -> bool {
    let get_key = |payload: &[u8]| {
        let (header, frames) = payload.split_first_chunk::<HEADER_LENGTH>()?;
        let separated_types = [OPEN_FRAME_TYPE, PROBE_FRAME_TYPE, LIST_REQUEST_FRAME_TYPE];
        let frame_type = frames
            .first()
            .filter(|&value| separated_types.contains(value));
        Some((*header, frame_type.copied()))
    };
    get_key(second).is_some_and(|key| Some(key) == get_key(first))
}

/// Binds five sockets for each of `worker_count` workers, and one for heartbeats, to `address`. The
/// kernel delivers a datagram to worker `lane % worker_count`, and one too short
/// to have a frame to worker 0.
///
/// Fails with [`io::ErrorKind::AddrInUse`] if any socket or group already has `address`.
pub fn bind_socket_group(
    mut address: SocketAddr,
    worker_count: usize,
    buffer_bytes: usize,
) -> io::Result<SocketGroup> {
    if !(1..=MAX_WORKER_COUNT).contains(&worker_count) {
        let message = format!("worker_count is {worker_count}, expected 1 to {MAX_WORKER_COUNT}");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    let mut bind_member = |is_first: bool, enable_gro, buffer_bytes| {
        let options = SocketOptions {
            buffer_bytes,
            enable_gro,
        };
        let mut member = UdpSocket::bind_with(address, options, |socket| {
            socket.set_reuse_port(true)?;
            // A socket that has a program before `bind` cannot join an existing group, so this
            // order makes the first `bind` exclusive.
            if is_first {
                attach_steering_program(socket, worker_count as u32, None)?;
            }
            Ok(())
        })?;
        member.allow_spare_socket();
        address = member.local_address();
        io::Result::Ok(member)
    };
    // The program returns an index in the order of `bind`.
    let workers: Vec<_> = (0..worker_count)
        .map(|worker_index| {
            Ok(WorkerSockets {
                outside: bind_member(worker_index == 0, true, buffer_bytes)?,
                priority: bind_member(false, true, buffer_bytes)?,
                unbundled: bind_member(false, false, buffer_bytes)?,
                opening: bind_member(false, false, buffer_bytes.min(MAX_OPENING_BUFFER_BYTES))?,
                probing: bind_member(false, false, buffer_bytes.min(MAX_OPENING_BUFFER_BYTES))?,
            })
        })
        .collect::<io::Result<_>>()?;
    let heartbeats = bind_member(false, false, SocketOptions::default().buffer_bytes)?;
    let steering = Steering {
        socket: workers[0].outside.as_fd().try_clone_to_owned()?.into(),
        worker_count: worker_count as u32,
    };
    Ok(SocketGroup {
        steering,
        workers,
        heartbeats,
    })
}

impl Steering {
    /// Replaces the tokens that admit a datagram to the priority sockets and the heartbeat socket.
    pub fn set_priority_tokens(&self, tokens: [DatagramToken; 2]) -> io::Result<()> {
        attach_steering_program(&self.socket, self.worker_count, Some(tokens))
    }
}

/// Attaches a program that returns `4 * (lane % worker_count)` plus the socket's index in
/// [`WorkerSockets`], or `4 * worker_count` for a heartbeat. A load beyond the datagram's end returns 0.
fn attach_steering_program(
    socket: &Socket,
    worker_count: u32,
    tokens: Option<[DatagramToken; 2]>,
) -> io::Result<()> {
    const HAS_TOKEN: u8 = 3;
    const PRIORITY: u8 = 6;
    const NO_TOKEN: u8 = 8;
    const COUNT_FRAMES: u8 = 15;
    const ONE_FRAME: u8 = 19;
    const BY_FLAGS: u8 = 24;
    const BY_LANE: u8 = 28;
    let first_body_offset = (HEADER_LENGTH + FRAME_HEADER_LENGTH) as u32;
    let step = |code, k| (code, k, None);
    // The targets if the condition is true and if it is false, as indexes of instructions.
    let jump = |code, k, targets: [u8; 2]| (BPF_JMP | code, k, Some(targets));
    let token_target = tokens.map_or(NO_TOKEN, |_| HAS_TOKEN);
    let [token, other_token] = tokens.unwrap_or_default();
    let steps = [
        step(BPF_LD | BPF_W | BPF_ABS, TOKEN_OFFSET),
        jump(BPF_JEQ | BPF_K, token.0, [token_target, 2]),
        jump(BPF_JEQ | BPF_K, other_token.0, [token_target, NO_TOKEN]),
        // HAS_TOKEN
        step(BPF_LD | BPF_B | BPF_ABS, FRAME_TYPE_OFFSET),
        jump(BPF_JEQ | BPF_K, HEARTBEAT_FRAME_TYPE.into(), [5, PRIORITY]),
        step(BPF_RET | BPF_K, SOCKETS_PER_WORKER * worker_count),
        // PRIORITY
        step(BPF_LDX | BPF_IMM, 1),
        jump(BPF_JGE | BPF_K, 0, [BY_LANE; 2]),
        // NO_TOKEN
        step(BPF_LD | BPF_W | BPF_LEN, 0),
        step(BPF_ALU | BPF_SUB | BPF_K, first_body_offset),
        step(BPF_MISC | BPF_TAX, 0),
        step(BPF_LD | BPF_B | BPF_ABS, FRAME_TYPE_OFFSET),
        jump(BPF_JEQ | BPF_K, OPEN_FRAME_TYPE.into(), [COUNT_FRAMES, 13]),
        jump(BPF_JEQ | BPF_K, PROBE_FRAME_TYPE.into(), [COUNT_FRAMES, 14]),
        jump(
            BPF_JEQ | BPF_K,
            LIST_REQUEST_FRAME_TYPE.into(),
            [COUNT_FRAMES, BY_FLAGS],
        ),
        // COUNT_FRAMES
        step(BPF_LD | BPF_B | BPF_ABS, FLAGS_OFFSET),
        // The length is that of a whole run, and an unbundled datagram has one frame anyway.
        jump(BPF_JSET | BPF_K, UNBUNDLED_FLAG, [ONE_FRAME, 17]),
        step(BPF_LD | BPF_H | BPF_ABS, FRAME_LENGTH_OFFSET),
        jump(BPF_JEQ | BPF_X, 0, [ONE_FRAME, BY_FLAGS]),
        // ONE_FRAME: socket 3 for a SYN, and otherwise socket 4.
        step(BPF_LD | BPF_B | BPF_ABS, FRAME_TYPE_OFFSET),
        step(BPF_LDX | BPF_IMM, 3),
        jump(BPF_JEQ | BPF_K, OPEN_FRAME_TYPE.into(), [BY_LANE, 22]),
        step(BPF_LDX | BPF_IMM, 4),
        jump(BPF_JGE | BPF_K, 0, [BY_LANE; 2]),
        // BY_FLAGS: socket 2 if the datagram is unbundled, and otherwise socket 0.
        step(BPF_LD | BPF_B | BPF_ABS, FLAGS_OFFSET),
        step(BPF_ALU | BPF_AND | BPF_K, UNBUNDLED_FLAG),
        step(BPF_ALU | BPF_RSH | BPF_K, 1),
        step(BPF_MISC | BPF_TAX, 0),
        // BY_LANE
        step(BPF_LD | BPF_B | BPF_ABS, LANE_OFFSET),
        step(BPF_ALU | BPF_MOD | BPF_K, worker_count),
        step(BPF_ALU | BPF_MUL | BPF_K, SOCKETS_PER_WORKER),
        step(BPF_ALU | BPF_ADD | BPF_X, 0),
        step(BPF_RET | BPF_A, 0),
    ];
    let mut instructions: Vec<_> = (steps.into_iter().zip(1..))
        .map(|((code, k, targets), next_index)| {
            let [jt, jf] =
                targets.map_or([0; 2], |targets| targets.map(|index| index - next_index));
            libc::sock_filter {
                code: code as u16,
                jt,
                jf,
                k,
            }
        })
        .collect();
    let program = libc::sock_fprog {
        len: instructions.len() as u16,
        filter: instructions.as_mut_ptr(),
    };
    let option_name = libc::SO_ATTACH_REUSEPORT_CBPF;
    set_option(socket, libc::SOL_SOCKET, option_name, &program)
}
