//! The transmit ring of an `AF_PACKET` socket (`packet(7)`). It needs `CAP_NET_RAW`.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use libc::{SOL_PACKET, TP_STATUS_AVAILABLE, TP_STATUS_SEND_REQUEST, tpacket2_hdr};
use memmap2::{MmapOptions, MmapRaw};
use socket2::{Domain, Socket, Type};

use crate::SendReport;
use crate::packet_socket::create_link_address;
use crate::socket::{check_result, set_option};

/// The frames that a device may hold at once. The UDP socket takes further datagrams.
const SLOT_COUNT: usize = 256;
/// The queued frames at which the ring is flushed, so that the device can start on them.
const BATCH_LENGTH: usize = 64;
/// The kernel allocates the ring in blocks of this size, which is a multiple of any page size.
const BLOCK_BYTES: usize = 64 << 10;
const DATA_OFFSET: usize = size_of::<tpacket2_hdr>().next_multiple_of(libc::TPACKET_ALIGNMENT);
/// A `virtio_net_hdr` precedes each frame. Its `hdr_len` makes the kernel copy the frame, which
/// costs less than pinning the ring's page.
const OFFLOAD_HEADER_LENGTH: usize = 10;

/// Sends Ethernet frames through one interface, with one system call for a batch.
pub(super) struct TransmitRing {
    socket: Socket,
    address: libc::sockaddr_ll,
    memory: MmapRaw,
    slot_bytes: usize,
    next_index: usize,
    /// The slots before `next_index` that have not been flushed.
    queued_count: usize,
}

impl TransmitRing {
    /// A ring for frames of `ether_type` with up to `max_frame_length` bytes. It receives nothing.
    pub fn create(
        interface_index: u32,
        ether_type: u16,
        max_frame_length: usize,
    ) -> io::Result<Self> {
        let socket = Socket::new(Domain::PACKET, Type::RAW.nonblocking(), None)?;
        let version = libc::tpacket_versions::TPACKET_V2 as libc::c_int;
        set_option(&socket, SOL_PACKET, libc::PACKET_VERSION, &version)?;
        set_option(&socket, SOL_PACKET, libc::PACKET_VNET_HDR, &1)?;
        // The kernel then skips a malformed slot instead of stopping at it.
        set_option(&socket, SOL_PACKET, libc::PACKET_LOSS, &1)?;
        let slot_bytes =
            (DATA_OFFSET + OFFLOAD_HEADER_LENGTH + max_frame_length).next_power_of_two();
        let ring_bytes = (SLOT_COUNT * slot_bytes) as u32;
        // The limit of the frames in flight is then the ring, and not the send buffer.
        set_option(
            &socket,
            libc::SOL_SOCKET,
            libc::SO_SNDBUFFORCE,
            &(2 * ring_bytes),
        )?;
        let block_bytes = BLOCK_BYTES.max(slot_bytes) as u32;
        let request = libc::tpacket_req {
            tp_block_size: block_bytes,
            tp_block_nr: ring_bytes / block_bytes,
            tp_frame_size: slot_bytes as u32,
            tp_frame_nr: SLOT_COUNT as u32,
        };
        set_option(&socket, SOL_PACKET, libc::PACKET_TX_RING, &request)?;
        Ok(Self {
            memory: (MmapOptions::new().len(ring_bytes as usize)).map_raw(socket.as_raw_fd())?,
            socket,
            address: create_link_address(interface_index, ether_type),
            slot_bytes,
            next_index: 0,
            queued_count: 0,
        })
    }

    pub fn get_interface_index(&self) -> u32 {
        self.address.sll_ifindex.cast_unsigned()
    }

    /// Queues the frame of `length` bytes that `write_frame` fills. Returns `false` if the ring is full.
    #[inline]
    pub fn push_frame(
        &mut self,
        length: usize,
        report: &mut SendReport,
        write_frame: impl FnOnce(&mut [u8]),
    ) -> bool {
        let data_length = OFFLOAD_HEADER_LENGTH + length;
        let [status, slot_length] = self.get_slot_header(self.next_index);
        if status.load(Acquire) != TP_STATUS_AVAILABLE
            || DATA_OFFSET + data_length > self.slot_bytes
        {
            return false;
        }
        // SAFETY: the range is within the slot, which the kernel does not access while it is available.
        let data = unsafe {
            let offset = self.next_index * self.slot_bytes + DATA_OFFSET;
            std::slice::from_raw_parts_mut(self.memory.as_mut_ptr().add(offset), data_length)
        };
        data[2..4].copy_from_slice(&(length as u16).to_ne_bytes());
        write_frame(&mut data[OFFLOAD_HEADER_LENGTH..]);
        slot_length.store(data_length as u32, Relaxed);
        status.store(TP_STATUS_SEND_REQUEST, Release);
        self.next_index = (self.next_index + 1) % SLOT_COUNT;
        self.queued_count += 1;
        if self.queued_count == BATCH_LENGTH {
            self.flush(report);
        }
        true
    }

    /// Passes the queued frames to the interface, and adds their outcome to `report`.
    pub fn flush(&mut self, report: &mut SendReport) {
        let queued_count = std::mem::take(&mut self.queued_count);
        // After a long outage all slots are malformed, and only a call makes them available again.
        let [next_status, _] = self.get_slot_header(self.next_index);
        if queued_count == 0 && next_status.load(Relaxed) != TP_STATUS_SEND_REQUEST {
            return;
        }
        let result = self.send_slots();
        // The kernel stops at the first frame that the device refuses. It and the rest must not
        // leave later, when a lease may have ended, so they become malformed.
        let unsent_slots = (1..=queued_count)
            .map(|age| self.get_slot_header((self.next_index + SLOT_COUNT - age) % SLOT_COUNT))
            .take_while(|[status, _]| status.load(Acquire) == TP_STATUS_SEND_REQUEST);
        let dropped_count = unsent_slots
            .map(|[_, length]| length.store(0, Relaxed))
            .count();
        report.sent_count += queued_count - dropped_count;
        report.dropped_count += dropped_count;
        if dropped_count > 0 {
            report.last_error = Some(result.err().unwrap_or(io::ErrorKind::WouldBlock.into()));
        }
    }

    fn send_slots(&self) -> io::Result<usize> {
        let (address, length) = ((&raw const self.address).cast(), size_of_val(&self.address));
        // SAFETY: the kernel reads `length` bytes at `address`, and takes the data from the ring.
        check_result(unsafe {
            libc::sendto(
                self.socket.as_raw_fd(),
                std::ptr::null(),
                0,
                libc::MSG_DONTWAIT,
                address,
                length as _,
            )
        } as _)
    }

    /// `tp_status` and `tp_len` of slot `index`, which is below [`SLOT_COUNT`].
    #[inline]
    fn get_slot_header(&self, index: usize) -> &[AtomicU32; 2] {
        // SAFETY: each slot is within the mapping, is aligned, and starts with those two words.
        unsafe { &*self.memory.as_ptr().add(index * self.slot_bytes).cast() }
    }
}
