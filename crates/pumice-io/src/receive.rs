//! Batched receiving with `recvmmsg`.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use crate::message::{ControlBuffer, EMPTY_HEADER, EMPTY_VECTOR, RawAddress, Scratch};
use crate::socket::{UdpSocket, check_result};

/// Enough for any UDP datagram, and for any run of datagrams that GRO merges.
pub const MAX_MESSAGE_BYTES: usize = 1 << 16;

/// Reusable buffers for the datagrams of one system call. One batch can serve many sockets.
pub struct ReceiveBatch {
    buffer: Vec<u8>,
    message_bytes: usize,
    headers: Vec<Scratch<libc::mmsghdr>>,
    slots: Vec<Slot>,
    message_count: usize,
    truncated_count: u64,
}

#[derive(Clone)]
struct Slot {
    vector: Scratch<libc::iovec>,
    source: RawAddress,
    control: ControlBuffer,
    length: usize,
    /// The length of each datagram in the message but the last. At least 1.
    segment_length: usize,
}

impl ReceiveBatch {
    /// A batch of `message_capacity` messages of up to `message_bytes` each. Both are at least 1.
    pub fn new(message_capacity: usize, message_bytes: usize) -> Self {
        let (message_capacity, message_bytes) = (message_capacity.max(1), message_bytes.max(1));
        let slot = Slot {
            vector: EMPTY_VECTOR,
            source: RawAddress::ZERO,
            control: ControlBuffer::EMPTY,
            length: 0,
            segment_length: 1,
        };
        Self {
            buffer: vec![0; message_capacity * message_bytes],
            message_bytes,
            headers: vec![EMPTY_HEADER; message_capacity],
            slots: vec![slot; message_capacity],
            message_count: 0,
            truncated_count: 0,
        }
    }

    /// A batch that never truncates, as a socket with GRO needs. Only the pages that datagrams
    /// reach become resident.
    pub fn for_gro(message_capacity: usize) -> Self {
        // A power-of-two stride would map the start of every message to the same cache set.
        Self::new(message_capacity, MAX_MESSAGE_BYTES + 192)
    }

    /// Replaces the contents with what `socket` has queued, and returns the number of messages: 0
    /// if there are none. Empty and oversized datagrams count as messages but are not yielded.
    pub fn receive(&mut self, socket: &UdpSocket) -> io::Result<usize> {
        self.message_count = 0;
        let buffers = self.buffer.chunks_exact_mut(self.message_bytes);
        for ((header, slot), buffer) in self.headers.iter_mut().zip(&mut self.slots).zip(buffers) {
            slot.vector.0.iov_base = buffer.as_mut_ptr().cast();
            slot.vector.0.iov_len = buffer.len();
            let header = &mut header.0.msg_hdr;
            header.msg_name = (&raw mut slot.source).cast();
            header.msg_namelen = RawAddress::LENGTH;
            header.msg_iov = &raw mut slot.vector.0;
            header.msg_iovlen = 1;
            header.msg_control = slot.control.bytes.as_mut_ptr().cast();
            header.msg_controllen = ControlBuffer::CAPACITY as _;
        }
        // SAFETY: each header points to its own slot and buffer, with their true lengths.
        let result = unsafe {
            libc::recvmmsg(
                socket.as_raw_fd(),
                self.headers.as_mut_ptr().cast(),
                self.headers.len() as _,
                0,
                std::ptr::null_mut(),
            )
        };
        self.message_count = match check_result(result) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            result => result?,
        };
        for (Scratch(header), slot) in self.headers[..self.message_count]
            .iter()
            .zip(&mut self.slots)
        {
            let is_truncated = header.msg_hdr.msg_flags & libc::MSG_TRUNC != 0;
            self.truncated_count += u64::from(is_truncated);
            slot.length = if is_truncated {
                0
            } else {
                header.msg_len as usize
            };
            slot.control.length = header.msg_hdr.msg_controllen as _;
            slot.segment_length = (slot.control.find_value(libc::SOL_UDP, libc::UDP_GRO))
                .map_or(slot.length, |value| {
                    libc::c_int::from_ne_bytes(value) as usize
                })
                .max(1);
        }
        if let Some(mut table) = socket.lock_source_table() {
            let slots = self.slots[..self.message_count].iter();
            for (slot, buffer) in slots.zip(self.buffer.chunks_exact(self.message_bytes)) {
                if let Some(local_ip) = slot.control.find_local_ip() {
                    let payloads = buffer[..slot.length].chunks(slot.segment_length);
                    table.record_arrival(slot.source.decode().ip(), local_ip, payloads);
                }
            }
        }
        Ok(self.message_count)
    }

    /// Replaces the contents with the datagrams that `read_datagram` writes, until it returns no
    /// source and length. Returns their number.
    #[inline]
    pub fn fill_with(
        &mut self,
        mut read_datagram: impl FnMut(&mut [u8]) -> Option<(SocketAddr, usize)>,
    ) -> usize {
        self.message_count = 0;
        for (slot, buffer) in
            (self.slots.iter_mut()).zip(self.buffer.chunks_exact_mut(self.message_bytes))
        {
            let Some((source, length)) = read_datagram(buffer) else {
                break;
            };
            slot.source = RawAddress::encode(source);
            (slot.length, slot.segment_length) = (length, length.max(1));
            self.message_count += 1;
        }
        self.message_count
    }

    /// Whether the last [`receive`](Self::receive) filled the batch, so that more may be queued.
    pub fn is_full(&self) -> bool {
        self.message_count == self.slots.len()
    }

    /// The messages discarded since the batch was created for exceeding `message_bytes`.
    pub fn truncated_count(&self) -> u64 {
        self.truncated_count
    }

    /// The source and payload of each datagram, in order of arrival, with GRO runs split.
    pub fn iter(&self) -> impl Iterator<Item = (SocketAddr, &[u8])> {
        let slots = self.slots[..self.message_count].iter();
        slots
            .zip(self.buffer.chunks_exact(self.message_bytes))
            .flat_map(|(slot, buffer)| {
                let source = slot.source.decode();
                let payloads = buffer[..slot.length].chunks(slot.segment_length);
                payloads.map(move |payload| (source, payload))
            })
    }

    /// Like [`iter`](Self::iter), for rewriting datagrams in place.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (SocketAddr, &mut [u8])> {
        let slots = self.slots[..self.message_count].iter();
        slots
            .zip(self.buffer.chunks_exact_mut(self.message_bytes))
            .flat_map(|(slot, buffer)| {
                let source = slot.source.decode();
                let payloads = buffer[..slot.length].chunks_mut(slot.segment_length);
                payloads.map(move |payload| (source, payload))
            })
    }
}
