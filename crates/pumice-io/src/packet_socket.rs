//! Batches of raw Ethernet frames, for load generators. It needs `CAP_NET_RAW`.

use std::ffi::CString;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use socket2::{Domain, Socket, Type};

use crate::bpf::{Instruction, attach_instructions};
use crate::message::{EMPTY_HEADER, Scratch};
use crate::socket::{check_result, set_option};

/// The most frames in one system call.
const BATCH_LENGTH: usize = 64;
/// Longer frames are truncated.
const MAX_FRAME_BYTES: usize = 2048 + 64;
const BUFFER_BYTES: libc::c_int = 64 << 20;

/// How the kernel spreads the frames of an interface over its packet sockets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fanout {
    /// By a hash of the flow.
    Flow,
    /// By the receiving core modulo the socket count, in the order of binding.
    Core,
}

/// A non-blocking `AF_PACKET` socket for IPv4 frames.
pub struct PacketSocket {
    socket: Socket,
    output_address: libc::sockaddr_ll,
    buffer: Vec<u8>,
}

impl PacketSocket {
    /// Receives from `input`, whose frames the kernel spreads over all such sockets by `fanout`,
    /// and sends through `output`.
    pub fn bind(input: &str, output: &str, fanout: Fanout) -> io::Result<Self> {
        let socket = Socket::new(Domain::PACKET, Type::RAW.nonblocking(), None)?;
        let index = find_interface_index(input)?;
        let address = create_link_address(index, libc::ETH_P_IP as u16);
        let (pointer, length) = ((&raw const address).cast(), size_of_val(&address) as _);
        // SAFETY: the kernel reads `length` bytes at `pointer`.
        check_result(unsafe { libc::bind(socket.as_raw_fd(), pointer, length) })?;
        for name in [libc::SO_RCVBUFFORCE, libc::SO_SNDBUFFORCE] {
            set_option(&socket, libc::SOL_SOCKET, name, &BUFFER_BYTES)?;
        }
        set_option(&socket, libc::SOL_PACKET, libc::PACKET_QDISC_BYPASS, &1)?;
        let mode = match fanout {
            Fanout::Flow => libc::PACKET_FANOUT_HASH,
            Fanout::Core => libc::PACKET_FANOUT_CPU,
        };
        let fanout = (index & 0xffff) | (mode << 16);
        set_option(&socket, libc::SOL_PACKET, libc::PACKET_FANOUT, &fanout)?;
        Ok(Self {
            socket,
            output_address: create_link_address(
                find_interface_index(output)?,
                libc::ETH_P_IP as u16,
            ),
            buffer: vec![0; BATCH_LENGTH * MAX_FRAME_BYTES],
        })
    }

    /// Sends a batch of the leading `frames`, and returns their number: 0 if the device is full.
    pub fn send<'a>(&self, frames: impl Iterator<Item = &'a [u8]>) -> io::Result<usize> {
        let vectors = frames.map(|frame| (frame.as_ptr().cast_mut(), frame.len()));
        // SAFETY: each header points to a frame that outlives the call, which only reads it.
        let (_, count) = call_with_headers(
            vectors,
            Some(&self.output_address),
            |headers, count| unsafe { libc::sendmmsg(self.socket.as_raw_fd(), headers, count, 0) },
        )?;
        Ok(count)
    }

    /// A batch of the queued frames.
    pub fn receive(&mut self) -> io::Result<impl Iterator<Item = &[u8]>> {
        let chunks = self.buffer.chunks_exact_mut(MAX_FRAME_BYTES);
        let vectors = chunks.map(|chunk| (chunk.as_mut_ptr(), chunk.len()));
        // SAFETY: each header points to its own chunk of the buffer.
        let (headers, count) = call_with_headers(vectors, None, |headers, count| unsafe {
            libc::recvmmsg(
                self.socket.as_raw_fd(),
                headers,
                count,
                0,
                std::ptr::null_mut(),
            )
        })?;
        let chunks = self.buffer.chunks_exact(MAX_FRAME_BYTES).take(count);
        Ok((chunks.zip(headers)).map(|(chunk, header)| &chunk[..header.0.msg_len as usize]))
    }
}

/// Until the result is dropped, sends every frame that arrives on `input` through `output` with
/// XDP. The peer of a veth `output` then gets bare frames, as a card's driver does, and no `sk_buff`.
pub fn attach_redirect(input: &str, output: &str) -> io::Result<OwnedFd> {
    let redirect = encode_redirect(find_interface_index(output)?);
    attach_instructions(find_interface_index(input)?, &redirect)
}

/// Returns the instructions of `return bpf_redirect(interface_index, 0)`.
pub(crate) fn encode_redirect(interface_index: u32) -> [Instruction; 4] {
    [
        [0x01b7, interface_index],
        [0x02b7, 0],
        [0x85, 23],
        [0x95, 0],
    ]
}

pub(crate) fn create_link_address(interface_index: u32, ether_type: u16) -> libc::sockaddr_ll {
    libc::sockaddr_ll {
        sll_family: libc::AF_PACKET as _,
        sll_protocol: ether_type.to_be(),
        sll_ifindex: interface_index.cast_signed(),
        // SAFETY: `sockaddr_ll` holds only integers.
        ..unsafe { std::mem::zeroed() }
    }
}

pub(crate) fn find_interface_index(name: &str) -> io::Result<u32> {
    let name = CString::new(name)?;
    // SAFETY: `name` is a C string.
    match unsafe { libc::if_nametoindex(name.as_ptr()) } {
        0 => Err(io::Error::last_os_error()),
        index => Ok(index),
    }
}

/// Passes one header for each of the leading `buffers` to `call`, and returns them with its result.
fn call_with_headers(
    buffers: impl Iterator<Item = (*mut u8, usize)>,
    destination: Option<&libc::sockaddr_ll>,
    call: impl FnOnce(*mut libc::mmsghdr, u32) -> libc::c_int,
) -> io::Result<([Scratch<libc::mmsghdr>; BATCH_LENGTH], usize)> {
    let create_vector = |(pointer, iov_len): (*mut u8, usize)| libc::iovec {
        iov_base: pointer.cast(),
        iov_len,
    };
    let mut vectors: Vec<_> = buffers.take(BATCH_LENGTH).map(create_vector).collect();
    let mut headers = [EMPTY_HEADER; BATCH_LENGTH];
    for (header, vector) in headers.iter_mut().zip(&mut vectors) {
        header.0.msg_hdr.msg_iov = vector;
        header.0.msg_hdr.msg_iovlen = 1;
        if let Some(address) = destination {
            header.0.msg_hdr.msg_name = std::ptr::from_ref(address).cast_mut().cast();
            header.0.msg_hdr.msg_namelen = size_of_val(address) as _;
        }
    }
    match check_result(call(headers.as_mut_ptr().cast(), vectors.len() as u32)) {
        Err(error) if matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::ENOBUFS)) => {
            Ok((headers, 0))
        }
        result => Ok((headers, result?)),
    }
}
