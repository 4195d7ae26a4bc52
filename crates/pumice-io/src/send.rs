//! Batched sending with `sendmmsg` and UDP segmentation offload (GSO).

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

use pumice_wire::DatagramHeader;

use crate::message::{ControlBuffer, EMPTY_HEADER, RawAddress, Scratch};
use crate::send_deadline::call_before_deadline;
use crate::socket::{UdpSocket, check_result};
use crate::socket_group::has_same_socket;

/// Messages in one system call. A longer input takes several calls.
const MAX_MESSAGE_COUNT: usize = 256;
/// `UDP_MAX_SEGMENTS` of the oldest kernels that have GSO.
const MAX_SEGMENT_COUNT: usize = 64;
/// A GSO run must fit in one IP packet, headers included.
const MAX_RUN_BYTES: usize = 65_000;
/// Lane `n` is sent with a hop limit `n` above this default. A receiver steers a run that GRO has
/// merged by its first datagram, and GRO merges only datagrams with equal hop limits.
const BASE_HOP_LIMIT: libc::c_int = 64;

/// One datagram to send.
#[derive(Clone, Copy, Debug)]
pub struct Transmit<'a> {
    /// The receiver.
    pub destination: SocketAddr,
    /// The UDP payload.
    pub payload: &'a [u8],
    /// Allows GSO with adjacent coalescible datagrams that have the same destination, the same
    /// first 4 bytes and the same length. The last of a run may be shorter.
    pub is_coalescible: bool,
}

/// The outcome of [`SendBatch::send`], in datagrams.
#[derive(Debug, Default)]
pub struct SendReport {
    /// Accepted by the kernel.
    pub sent_count: usize,
    /// Dropped because the send buffer was full or the kernel refused them.
    pub dropped_count: usize,
    /// The cause of the last drop.
    pub last_error: Option<io::Error>,
}

/// Reusable state for sending. One batch can serve many sockets, and it copies no payload.
#[derive(Default)]
pub struct SendBatch {
    messages: Vec<Message>,
    vectors: Vec<Scratch<libc::iovec>>,
    headers: Vec<Scratch<libc::mmsghdr>>,
}

struct Message {
    destination: RawAddress,
    control: ControlBuffer,
    /// The length of `control` without a source address and a segment length.
    unpinned_control_length: usize,
    /// The length of `control` without a segment length.
    unsegmented_control_length: usize,
    segment_length: u16,
    datagram_count: usize,
    /// Indices into `SendBatch::vectors`. Each vector holds one or more whole datagrams.
    vector_range: Range<usize>,
}

/// The last message, while further datagrams can join it.
struct Run<'a> {
    first: Transmit<'a>,
    segment_count: usize,
}

impl Run<'_> {
    #[inline]
    fn accepts(&self, next: &Transmit<'_>) -> bool {
        let segment_length = self.first.payload.len();
        // A local receiver steers a whole run by its first datagram.
        next.is_coalescible
            && next.destination == self.first.destination
            && next.payload.len() <= segment_length
            && has_same_socket(self.first.payload, next.payload)
            && self.segment_count < MAX_SEGMENT_COUNT
            && (self.segment_count + 1) * segment_length <= MAX_RUN_BYTES
    }
}

impl SendBatch {
    /// An empty batch. Its memory grows to a fixed limit and is then reused.
    pub fn new() -> Self {
        Self::default()
    }

    /// Sends `transmits` in order, without blocking. A datagram that cannot be sent is dropped and
    /// counted, and the others are still sent.
    pub fn send<'a>(
        &mut self,
        socket: &UdpSocket,
        transmits: impl IntoIterator<Item = Transmit<'a>>,
    ) -> SendReport {
        let mut report = SendReport::default();
        let mut open_run: Option<Run<'a>> = None;
        // An earlier call whose iterator panicked may have left pointers behind.
        self.clear();
        for transmit in transmits {
            match (&mut open_run, self.messages.last_mut()) {
                (Some(run), Some(message)) if run.accepts(&transmit) => {
                    message.datagram_count += 1;
                    run.segment_count += 1;
                    if transmit.payload.len() < run.first.payload.len() {
                        open_run = None;
                    }
                    if let Some(Scratch(vector)) = self.vectors.last_mut()
                        && vector.iov_base.addr() + vector.iov_len
                            == transmit.payload.as_ptr().addr()
                    {
                        vector.iov_len += transmit.payload.len();
                        continue;
                    }
                    message.vector_range.end += 1;
                }
                _ => {
                    if self.messages.len() == MAX_MESSAGE_COUNT {
                        self.flush(socket, &mut report);
                    }
                    self.start_message(&transmit);
                    open_run = transmit.is_coalescible.then_some(Run {
                        first: transmit,
                        segment_count: 1,
                    });
                }
            }
            self.vectors.push(Scratch(libc::iovec {
                iov_base: transmit.payload.as_ptr().cast_mut().cast(),
                iov_len: transmit.payload.len(),
            }));
        }
        self.flush(socket, &mut report);
        report
    }

    #[inline]
    fn start_message(&mut self, transmit: &Transmit<'_>) {
        // The length is read only for a run, which `MAX_RUN_BYTES` keeps within 16 bits.
        let segment_length = transmit.payload.len() as u16;
        let header = transmit
            .payload
            .first_chunk()
            .and_then(|&bytes| DatagramHeader::from_bytes(bytes).ok());
        let hop_limit =
            BASE_HOP_LIMIT + header.map_or(0, |header| header.lane.into()) % (256 - BASE_HOP_LIMIT);
        let (level, kind) = match transmit.destination.ip().to_canonical() {
            IpAddr::V4(_) => (libc::IPPROTO_IP, libc::IP_TTL),
            IpAddr::V6(_) => (libc::IPPROTO_IPV6, libc::IPV6_HOPLIMIT),
        };
        let mut control = ControlBuffer::EMPTY;
        if hop_limit != BASE_HOP_LIMIT {
            control.push_message(level, kind, &hop_limit.to_ne_bytes());
        }
        self.messages.push(Message {
            destination: RawAddress::encode(transmit.destination),
            control,
            unpinned_control_length: control.length,
            unsegmented_control_length: control.length,
            segment_length,
            datagram_count: 1,
            vector_range: self.vectors.len()..self.vectors.len() + 1,
        });
    }

    fn clear(&mut self) {
        self.messages.clear();
        self.vectors.clear();
        self.headers.clear();
    }

    fn finish_control_messages(&mut self, socket: &UdpSocket) {
        if !self.messages.is_empty()
            && let Some(mut table) = socket.lock_source_table()
        {
            let now = crate::read_clock();
            for message in &mut self.messages {
                if let Some(ip) = table.select_source(now, message.destination.decode().ip()) {
                    message.control.push_source(ip);
                    message.unsegmented_control_length = message.control.length;
                }
            }
        }
        for message in self
            .messages
            .iter_mut()
            .filter(|message| message.datagram_count > 1)
        {
            let value = message.segment_length.to_ne_bytes();
            (message.control).push_message(libc::SOL_UDP, libc::UDP_SEGMENT, &value);
        }
    }

    fn flush(&mut self, socket: &UdpSocket, report: &mut SendReport) {
        self.finish_control_messages(socket);
        self.headers.extend(self.messages.iter().map(|message| {
            build_header(
                message,
                &self.vectors[message.vector_range.clone()],
                &message.control,
            )
        }));
        let mut index = 0;
        while let Some(message) = self.messages.get(index) {
            // SAFETY: the headers point into `messages`, `vectors` and the payloads that `send`
            // borrows, none of which changes before `clear`.
            match unsafe { send_messages(socket, &mut self.headers[index..]) } {
                Ok(message_count) => {
                    let sent_messages = self.messages[index..][..message_count].iter();
                    report.sent_count += sent_messages
                        .map(|message| message.datagram_count)
                        .sum::<usize>();
                    index += message_count;
                }
                Err(error) => {
                    self.handle_failure(socket, message, error, report);
                    index += 1;
                }
            }
        }
        self.clear();
    }

    /// Sends a refused run one datagram at a time, since GSO fails where plain sends work: on a
    /// device without checksum offload, or above the route's MTU. If the host has lost the source address,
    /// the routing table chooses another.
    #[cold]
    fn handle_failure(
        &self,
        socket: &UdpSocket,
        message: &Message,
        error: io::Error,
        report: &mut SendReport,
    ) {
        let vectors = &self.vectors[message.vector_range.clone()];
        if message.control.length == message.unpinned_control_length
            || error.kind() == io::ErrorKind::WouldBlock
        {
            report.dropped_count += message.datagram_count;
            report.last_error = Some(error);
            return;
        }
        let segment_length = usize::from(message.segment_length).max(1);
        let datagrams = vectors.iter().flat_map(|Scratch(vector)| {
            (0..vector.iov_len)
                .step_by(segment_length)
                .map(move |offset| {
                    [Scratch(libc::iovec {
                        iov_base: vector.iov_base.wrapping_byte_add(offset),
                        iov_len: segment_length.min(vector.iov_len - offset),
                    })]
                })
        });
        for vector in datagrams {
            let send_datagram = |length| {
                let control = ControlBuffer {
                    length,
                    ..message.control
                };
                // SAFETY: as in `flush`, the only caller.
                unsafe { send_messages(socket, &mut [build_header(message, &vector, &control)]) }
            };
            let mut result = send_datagram(message.unsegmented_control_length);
            if result.is_err()
                && message.unpinned_control_length < message.unsegmented_control_length
            {
                result = send_datagram(message.unpinned_control_length);
            }
            match result {
                Ok(_) => report.sent_count += 1,
                Err(error) => {
                    report.dropped_count += 1;
                    report.last_error = Some(error);
                }
            }
        }
    }
}

#[inline]
fn build_header(
    message: &Message,
    vectors: &[Scratch<libc::iovec>],
    control: &ControlBuffer,
) -> Scratch<libc::mmsghdr> {
    let mut result = EMPTY_HEADER;
    let header = &mut result.0.msg_hdr;
    header.msg_name = (&raw const message.destination).cast_mut().cast();
    header.msg_namelen = RawAddress::LENGTH;
    header.msg_iov = vectors.as_ptr().cast_mut().cast();
    header.msg_iovlen = vectors.len() as _;
    if control.length > 0 {
        header.msg_control = control.bytes.as_ptr().cast_mut().cast();
        header.msg_controllen = control.length as _;
    }
    result
}

/// Returns how many leading `headers` were sent, or the error of the first.
///
/// # Safety
///
/// `headers` is not empty, and every pointer in it must be valid for reads of its stated length.
unsafe fn send_messages(
    socket: &UdpSocket,
    headers: &mut [Scratch<libc::mmsghdr>],
) -> io::Result<usize> {
    let (pointer, count) = (
        headers.as_mut_ptr().cast::<libc::mmsghdr>(),
        headers.len() as _,
    );
    // SAFETY: the caller guarantees the inner pointers, and the kernel writes only `msg_len`. It sends
    // no message after one that fails.
    let send = |descriptor| unsafe {
        call_before_deadline((&raw mut (*pointer).msg_hdr.msg_iov).cast(), || {
            check_result(libc::sendmmsg(descriptor, pointer, count, 0))
        })
    };
    match socket.call_with_sender(send) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock && socket.replace_send_buffer() => {
            socket.call_with_sender(send)
        }
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;
    use std::time::Duration;

    use super::*;
    use crate::socket::set_option;
    use crate::{ReceiveBatch, SocketOptions, wait_readable};

    #[test]
    fn adjacent_payloads_keep_their_boundaries_with_and_without_gso() {
        let buffer: Vec<u8> = (0..55)
            .map(|index| if index % 10 < 4 { 1 } else { index })
            .collect();
        // Two vectors: three datagrams before the gap, and a full and a short one after it.
        let payloads: Vec<_> = buffer[..30]
            .chunks(10)
            .chain(buffer[40..].chunks(10))
            .collect();
        // The kernel refuses GSO on a socket without UDP checksums.
        for no_check in [0, 1] {
            let address = "127.0.0.1:0".parse().unwrap();
            let socket = UdpSocket::bind_with(address, SocketOptions::default(), |socket| {
                set_option::<libc::c_int>(socket, libc::SOL_SOCKET, libc::SO_NO_CHECK, &no_check)
            });
            let socket = socket.unwrap();
            let transmits = payloads.iter().map(|payload| Transmit {
                destination: socket.local_address(),
                payload,
                is_coalescible: true,
            });
            assert_eq!(SendBatch::new().send(&socket, transmits).sent_count, 5);
            let (mut batch, mut received) = (ReceiveBatch::new(8, 64), Vec::new());
            while received.len() < payloads.len() {
                let timeout = Some(Duration::from_secs(20));
                assert_eq!(wait_readable([socket.as_fd()], timeout).unwrap(), [true]);
                batch.receive(&socket).unwrap();
                received.extend(batch.iter().map(|(_, payload)| payload.to_vec()));
            }
            assert_eq!(received, payloads);
        }
    }
}
