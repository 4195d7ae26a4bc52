//! An `AF_XDP` socket that only sends, in copy mode, which every driver has.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use libc::xdp_desc;
use memmap2::MmapRaw;
use socket2::Socket;

use crate::send_deadline::call_before_deadline;
use crate::socket::{check_result, set_option};
use crate::xsk::{CHUNK_BYTES, Ring, bind_socket, create_socket};
use crate::{SendDeadline, SendReport, read_clock};

/// The frames that a device may hold at once. The UDP socket takes further datagrams.
const CHUNK_COUNT: u32 = 256;
/// The kernel sends at most this many frames in one system call.
const BATCH_LENGTH: usize = 32;
/// The kernel frees the queue of an ended process some milliseconds later.
const BIND_TIMEOUT: Duration = Duration::from_secs(5);

/// Sends Ethernet frames through one queue of an interface, with one system call for a batch.
pub(super) struct TransmitQueue {
    socket: Socket,
    chunks: MmapRaw,
    transmit_ring: Ring<xdp_desc>,
    completion_ring: Ring<u64>,
    free_offsets: Vec<u64>,
    batch: Vec<xdp_desc>,
}

impl TransmitQueue {
    /// Fails with [`io::ErrorKind::InvalidInput`] if the interface has no such `queue`.
    pub fn bind(interface_index: u32, queue: u32) -> io::Result<Self> {
        let deadline = read_clock() + BIND_TIMEOUT;
        loop {
            match Self::try_bind(interface_index, queue) {
                Err(error)
                    if error.kind() == io::ErrorKind::ResourceBusy && read_clock() < deadline =>
                {
                    std::thread::sleep(Duration::from_millis(5));
                }
                result => return result,
            }
        }
    }

    fn try_bind(interface_index: u32, queue: u32) -> io::Result<Self> {
        let (socket, chunks) = create_socket(CHUNK_COUNT)?;
        // The limit of the frames in flight is then the chunks, and not the send buffer.
        set_option(
            &socket,
            libc::SOL_SOCKET,
            libc::SO_SNDBUFFORCE,
            &(2 * chunks.len() as u32),
        )?;
        let transmit_ring = Ring::create(&socket, libc::XDP_TX_RING, CHUNK_COUNT)?;
        let completion_ring =
            Ring::create(&socket, libc::XDP_UMEM_COMPLETION_RING, 2 * CHUNK_COUNT)?;
        Ring::<u64>::create(&socket, libc::XDP_UMEM_FILL_RING, 1)?;
        bind_socket(&socket, interface_index, queue, libc::XDP_COPY)?;
        Ok(Self {
            free_offsets: (0..chunks.len() as u64).step_by(CHUNK_BYTES).collect(),
            socket,
            chunks,
            transmit_ring,
            completion_ring,
            batch: Vec::new(),
        })
    }

    /// Queues the frame of `length` bytes that `write_frame` fills. Returns `false` if no chunk can take it.
    #[inline]
    pub fn push_frame(
        &mut self,
        length: usize,
        report: &mut SendReport,
        write_frame: impl FnOnce(&mut [u8]),
    ) -> bool {
        // Another worker may flush this queue.
        if SendDeadline::is_expired() {
            return false;
        }
        if self.batch.is_empty() {
            // Cancelled descriptors remain until the device accepts frames again.
            if self.transmit_ring.get_length() > 0 && self.start_transmission().is_err() {
                return false;
            }
            self.completion_ring.consume(&mut self.free_offsets);
        }
        let Some(addr) = self.free_offsets.pop_if(|_| length <= CHUNK_BYTES) else {
            return false;
        };
        if addr >= self.chunks.len() as u64 {
            return false;
        }
        // SAFETY: the range is within a free chunk, which the kernel does not access.
        write_frame(unsafe {
            std::slice::from_raw_parts_mut(self.chunks.as_mut_ptr().add(addr as usize), length)
        });
        self.batch.push(xdp_desc {
            addr,
            len: length as u32,
            options: 0,
        });
        if self.batch.len() == BATCH_LENGTH {
            self.flush(report);
        }
        true
    }

    /// Makes the kernel send the frames of the ring.
    fn start_transmission(&self) -> io::Result<usize> {
        // SAFETY: zero is valid for both structures, which outlive the call. The kernel copies the
        // empty vector before it reads the ring.
        unsafe {
            let (mut vector, mut header): (libc::iovec, libc::msghdr) = std::mem::zeroed();
            (header.msg_iov, header.msg_iovlen) = (&raw mut vector, 1);
            let header = &raw mut header;
            call_before_deadline((&raw mut (*header).msg_iov).cast(), || {
                check_result(
                    libc::sendmsg(self.socket.as_raw_fd(), header, libc::MSG_DONTWAIT) as _,
                )
            })
        }
    }

    /// Passes the queued frames to the interface, and adds their outcome to `report`.
    pub fn flush(&mut self, report: &mut SendReport) {
        if self.batch.is_empty() {
            return;
        }
        self.transmit_ring.produce(self.batch.iter().copied());
        let (mut unsent_count, mut dropped_count) = (self.batch.len(), 0);
        while unsent_count > 0 {
            let error = self.start_transmission().err();
            // The kernel stops after a frame that the device has dropped.
            let is_dropped = error
                .as_ref()
                .is_some_and(|error| error.kind() == io::ErrorKind::ResourceBusy);
            let old_count = std::mem::replace(&mut unsent_count, self.transmit_ring.get_length());
            dropped_count += usize::from(is_dropped);
            if is_dropped || unsent_count >= old_count {
                report.last_error = error;
            }
            if unsent_count >= old_count {
                unsent_count = old_count;
                break;
            }
        }
        // The rest must not leave later, when a lease may have ended. The kernel skips invalid descriptors.
        self.transmit_ring.overwrite_entries(xdp_desc {
            addr: self.chunks.len() as u64,
            len: 0,
            options: 0,
        });
        let unsent = &self.batch[self.batch.len() - unsent_count..];
        self.free_offsets
            .extend(unsent.iter().map(|descriptor| descriptor.addr));
        report.sent_count += self.batch.len() - unsent_count - dropped_count;
        report.dropped_count += unsent_count + dropped_count;
        self.batch.clear();
    }
}
