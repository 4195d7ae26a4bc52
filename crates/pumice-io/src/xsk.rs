//! `AF_XDP` sockets: their rings, and a receiver for the lab.

use std::io;
use std::marker::PhantomData;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use libc::{SOL_XDP, xdp_desc, xdp_mmap_offsets, xdp_ring_offset, xdp_statistics};
use memmap2::{Advice, MmapOptions, MmapRaw};
use socket2::{Domain, Socket, Type};

use crate::bpf::{attach_instructions, call_bpf, create_object, split_pointer};
use crate::packet_socket::find_interface_index;
use crate::socket::{check_result, set_option};

/// The smallest chunk that the kernel accepts. It holds 256 bytes of headroom and a frame.
pub(crate) const CHUNK_BYTES: usize = 2048;
/// 20 ms of frames at 800,000 a second. The kernel drops and counts further ones.
const RECEIVE_CHUNK_COUNT: u32 = 16_384;
const MAP_CREATE: libc::c_int = 0;
const MAP_UPDATE: libc::c_int = 2;
const MAP_TYPE_XSK: u32 = 17;

/// One of the four rings of a socket. This process is its only producer or its only consumer.
pub(crate) struct Ring<T> {
    memory: MmapRaw,
    offsets: xdp_ring_offset,
    capacity: u32,
    entry_type: PhantomData<T>,
}

impl<T: Copy> Ring<T> {
    /// Creates the ring of the socket option `option`. `capacity` is a power of two. `T` is
    /// `xdp_desc` for `XDP_RX_RING` and `XDP_TX_RING`, and otherwise `u64`.
    pub fn create(socket: &Socket, option: libc::c_int, capacity: u32) -> io::Result<Self> {
        set_option(socket, SOL_XDP, option, &capacity)?;
        // SAFETY: `xdp_mmap_offsets` holds only integers.
        let all: xdp_mmap_offsets = unsafe { get_option(socket, libc::XDP_MMAP_OFFSETS)? };
        let (offsets, file_offset) = match option {
            libc::XDP_RX_RING => (all.rx, libc::XDP_PGOFF_RX_RING as u64),
            libc::XDP_TX_RING => (all.tx, libc::XDP_PGOFF_TX_RING as u64),
            libc::XDP_UMEM_FILL_RING => (all.fr, libc::XDP_UMEM_PGOFF_FILL_RING),
            _ => (all.cr, libc::XDP_UMEM_PGOFF_COMPLETION_RING),
        };
        let length = offsets.desc as usize + capacity as usize * size_of::<T>();
        Ok(Self {
            memory: (MmapOptions::new().offset(file_offset).len(length))
                .map_raw(socket.as_raw_fd())?,
            offsets,
            capacity,
            entry_type: PhantomData,
        })
    }

    /// Appends as many of `entries` as fit.
    pub fn produce(&mut self, entries: impl Iterator<Item = T>) {
        let [producer, consumer] = self.get_counters();
        let mut index = producer.load(Relaxed);
        let free_count = self.capacity - index.wrapping_sub(consumer.load(Acquire));
        for entry in entries.take(free_count as usize) {
            // SAFETY: the kernel does not access an entry until `producer` has passed it.
            unsafe { self.get_entry(index).write(entry) };
            index = index.wrapping_add(1);
        }
        producer.store(index, Release);
    }

    /// Moves all entries to the end of `output`.
    pub fn consume(&mut self, output: &mut Vec<T>) {
        let [producer, consumer] = self.get_counters();
        let (first, end) = (consumer.load(Relaxed), producer.load(Acquire));
        // SAFETY: the kernel has written these entries, and leaves them until `consumer` passes.
        let read_entry = |offset| unsafe { self.get_entry(first.wrapping_add(offset)).read() };
        output.extend((0..end.wrapping_sub(first)).map(read_entry));
        consumer.store(end, Release);
    }

    /// The entries that have not been consumed.
    #[cfg(feature = "xdp")]
    pub fn get_length(&self) -> usize {
        let [producer, consumer] = self.get_counters().map(|counter| counter.load(Acquire));
        producer.wrapping_sub(consumer) as usize
    }

    /// Replaces those entries with `entry`. The kernel must read the ring only in system calls.
    #[cfg(feature = "xdp")]
    pub fn overwrite_entries(&mut self, entry: T) {
        let first = self.get_counters()[1].load(Acquire);
        for offset in 0..self.get_length() as u32 {
            // SAFETY: the entry is within the mapping, and the kernel validates it.
            unsafe { self.get_entry(first.wrapping_add(offset)).write(entry) };
        }
    }

    fn get_counters(&self) -> [&AtomicU32; 2] {
        // SAFETY: the kernel keeps an aligned 32-bit counter at both offsets of the mapping.
        let get_counter = |offset| unsafe { &*self.memory.as_ptr().add(offset as usize).cast() };
        [self.offsets.producer, self.offsets.consumer].map(get_counter)
    }

    fn get_entry(&self, index: u32) -> *mut T {
        let entries = (self.memory.as_mut_ptr()).wrapping_add(self.offsets.desc as usize);
        (entries.cast::<T>()).wrapping_add((index & (self.capacity - 1)) as usize)
    }
}

/// Returns a socket, and its UMEM of `chunk_count` chunks.
pub(crate) fn create_socket(chunk_count: u32) -> io::Result<(Socket, MmapRaw)> {
    let socket = Socket::new(Domain::from(libc::AF_XDP), Type::RAW.nonblocking(), None)?;
    let length = chunk_count as usize * CHUNK_BYTES;
    let chunks = MmapRaw::from(MmapOptions::new().len(length).map_anon()?);
    // The kernel pins these pages, and `fork` would copy each pinned page at once.
    chunks.advise(Advice::DontFork)?;
    let registration = libc::xdp_umem_reg {
        addr: chunks.as_ptr().expose_provenance() as u64,
        len: length as u64,
        chunk_size: CHUNK_BYTES as u32,
        headroom: 0,
        flags: 0,
        tx_metadata_len: 0,
    };
    set_option(&socket, SOL_XDP, libc::XDP_UMEM_REG, &registration)?;
    Ok((socket, chunks))
}

/// Binds `socket`, which must have its fill and completion rings, to one queue of an interface.
pub(crate) fn bind_socket(
    socket: &Socket,
    interface_index: u32,
    queue: u32,
    flags: u16,
) -> io::Result<()> {
    let address = libc::sockaddr_xdp {
        sxdp_family: libc::AF_XDP as _,
        sxdp_flags: flags,
        sxdp_ifindex: interface_index,
        sxdp_queue_id: queue,
        sxdp_shared_umem_fd: 0,
    };
    let (pointer, length) = ((&raw const address).cast(), size_of_val(&address) as _);
    // SAFETY: the kernel reads `length` bytes at `pointer`.
    check_result(unsafe { libc::bind(socket.as_raw_fd(), pointer, length) }).map(drop)
}

/// Reads the option `name` of the level `SOL_XDP`.
///
/// # Safety
///
/// Every bit pattern is a valid `T`.
unsafe fn get_option<T>(socket: &Socket, name: libc::c_int) -> io::Result<T> {
    let mut length = size_of::<T>() as libc::socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `value`, and any bytes are valid.
    unsafe {
        let mut value: T = std::mem::zeroed();
        let pointer = (&raw mut value).cast();
        check_result(libc::getsockopt(
            socket.as_raw_fd(),
            SOL_XDP,
            name,
            pointer,
            &mut length,
        ))?;
        Ok(value)
    }
}

/// Takes every frame that arrives on an interface with one queue. Reading needs no system call.
pub struct FrameReceiver {
    socket: Socket,
    chunks: MmapRaw,
    fill_ring: Ring<u64>,
    receive_ring: Ring<xdp_desc>,
    descriptors: Vec<xdp_desc>,
    _program: OwnedFd,
}

impl FrameReceiver {
    /// Attaches an XDP program to `interface`, which must have none.
    pub fn bind(interface: &str) -> io::Result<Self> {
        let interface_index = find_interface_index(interface)?;
        let (socket, chunks) = create_socket(RECEIVE_CHUNK_COUNT)?;
        let receive_ring = Ring::create(&socket, libc::XDP_RX_RING, RECEIVE_CHUNK_COUNT)?;
        let mut fill_ring = Ring::create(&socket, libc::XDP_UMEM_FILL_RING, RECEIVE_CHUNK_COUNT)?;
        fill_ring.produce((0..chunks.len() as u64).step_by(CHUNK_BYTES));
        Ring::<u64>::create(&socket, libc::XDP_UMEM_COMPLETION_RING, 1)?;
        bind_socket(&socket, interface_index, 0, libc::XDP_COPY)?;

        let (key, value) = (0u32, socket.as_raw_fd());
        // SAFETY: the only pointers are to `key` and `value`, which have the map's 4 bytes each.
        let map = unsafe {
            let map = create_object(MAP_CREATE, &mut [MAP_TYPE_XSK, 4, 4, 1])?;
            let descriptor = map.as_raw_fd().cast_unsigned();
            let mut attributes = [[descriptor, 0], split_pointer(&key), split_pointer(&value)];
            call_bpf(MAP_UPDATE, attributes.as_flattened_mut())?;
            map
        };
        let instructions = [
            [0x1118, map.as_raw_fd().cast_unsigned()], // r1 = map, in two instructions
            [0x0000, 0],
            [0x02b7, 0],  // r2 = 0
            [0x03b7, 1],  // r3 = XDP_DROP
            [0x0085, 51], // r0 = bpf_redirect_map(r1, r2, r3)
            [0x0095, 0],  // exit
        ];
        Ok(Self {
            socket,
            chunks,
            fill_ring,
            receive_ring,
            descriptors: Vec::new(),
            _program: attach_instructions(interface_index, &instructions)?,
        })
    }

    /// Passes each queued frame to `handle_frame`, and returns their number.
    pub fn receive_frames(&mut self, mut handle_frame: impl FnMut(&[u8])) -> usize {
        self.descriptors.clear();
        self.receive_ring.consume(&mut self.descriptors);
        for &xdp_desc { addr, len, .. } in &self.descriptors {
            let start = self.chunks.as_ptr().wrapping_add(addr as usize);
            // SAFETY: the frame is within a chunk, which is ours until it is in the fill ring.
            handle_frame(unsafe { std::slice::from_raw_parts(start, len as usize) });
        }
        (self.fill_ring).produce(self.descriptors.iter().map(|descriptor| descriptor.addr));
        self.descriptors.len()
    }

    /// Returns the number of frames that found no free chunk.
    pub fn get_dropped_count(&self) -> io::Result<u64> {
        // SAFETY: `xdp_statistics` holds only integers.
        let statistics: xdp_statistics = unsafe { get_option(&self.socket, libc::XDP_STATISTICS)? };
        Ok(statistics.rx_dropped + statistics.rx_ring_full)
    }
}

impl AsFd for FrameReceiver {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
