//! `AF_XDP` sockets and their rings.

use std::io;
use std::marker::PhantomData;
use std::os::fd::AsRawFd;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use libc::{SOL_XDP, xdp_mmap_offsets, xdp_ring_offset};
use memmap2::{Advice, MmapOptions, MmapRaw};
use socket2::{Domain, Socket, Type};

use crate::socket::{check_result, set_option};

/// The smallest chunk that the kernel accepts. It holds 256 bytes of headroom and a frame.
pub(crate) const CHUNK_BYTES: usize = 2048;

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
    pub fn get_length(&self) -> usize {
        let [producer, consumer] = self.get_counters().map(|counter| counter.load(Acquire));
        producer.wrapping_sub(consumer) as usize
    }

    /// Replaces those entries with `entry`. The kernel must read the ring only in system calls.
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
