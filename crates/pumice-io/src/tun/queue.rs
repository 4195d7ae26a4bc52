//! One queue of a persistent TUN device with virtio-net offloads.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use pumice_wire::checksum::{finish_checksum, sum_bytes};

use crate::socket::check_result;

/// The length of `struct virtio_net_hdr`, which precedes every packet.
pub const OFFLOAD_HEADER_LENGTH: usize = 10;

/// From `linux/virtio_net.h`.
const NEEDS_CHECKSUM: u8 = 1;
const GSO_NONE: u8 = 0;
const GSO_TCP_IPV4: u8 = 1;
const GSO_TCP_IPV6: u8 = 4;
const GSO_UDP: u8 = 5;
const TCP_CHECKSUM_OFFSET: u16 = 16;

/// Describes a TCP packet whose checksum field holds only the sum of the pseudo-header.
#[derive(Clone, Copy, Debug)]
pub struct OffloadHeader {
    /// The IP version.
    pub is_ipv4: bool,
    /// The length of the IP and TCP headers.
    pub header_length: u16,
    /// The payload of each segment but the last, if the packet stands for several.
    pub segment_size: Option<u16>,
}

impl OffloadHeader {
    /// The encoded header.
    pub fn to_bytes(self) -> [u8; OFFLOAD_HEADER_LENGTH] {
        let (gso_type, ip_header_length) = match self.is_ipv4 {
            true => (GSO_TCP_IPV4, 20),
            false => (GSO_TCP_IPV6, 40),
        };
        let gso_type = self.segment_size.map_or(GSO_NONE, |_| gso_type);
        let words = [
            u16::from_ne_bytes([NEEDS_CHECKSUM, gso_type]),
            self.header_length,
            self.segment_size.unwrap_or(0),
            ip_header_length,
            TCP_CHECKSUM_OFFSET,
        ];
        std::array::from_fn(|index| words[index / 2].to_ne_bytes()[index % 2])
    }
}

/// Finishes the checksum that `header` leaves to the device, unless it is in the header that follows the IP
/// header. `TUN_F_CSUM` covers any offset, such as that of the innermost packet of a VXLAN datagram.
#[inline]
fn finish_inner_checksum(header: &[u8; OFFLOAD_HEADER_LENGTH], packet: &mut [u8]) {
    let [start, offset] =
        [6, 8].map(|index| usize::from(u16::from_ne_bytes([header[index], header[index + 1]])));
    let ip_header_length = match packet.first() {
        Some(byte) if byte >> 4 == 4 => usize::from(byte & 0xf) * 4,
        _ => 40,
    };
    if header[0] & NEEDS_CHECKSUM != 0
        && start != ip_header_length
        && let Some(bytes) = packet.get_mut(start..)
        && offset + 2 <= bytes.len()
    {
        // The field holds the sum of the pseudo-header. For UDP, 0 would mean that there is no checksum.
        let checksum = match finish_checksum(sum_bytes(bytes)) {
            [0, 0] => [u8::MAX; 2],
            checksum => checksum,
        };
        bytes[offset..offset + 2].copy_from_slice(&checksum);
    }
}

/// A non-blocking queue. The kernel sends all packets of a flow to the queue that last took one.
#[derive(Debug)]
pub struct TunQueue(File);

impl TunQueue {
    /// Adds a queue to the device `name`, which is created if it does not exist. The device stays
    /// when its queues are closed, and only root or `CAP_NET_ADMIN` can then attach to it.
    pub fn open(name: &str) -> io::Result<Self> {
        Self::open_with(name, true)
    }

    /// Like [`Self::open`], for bare IP packets with complete checksums. Read with [`Self::read_bytes`].
    pub fn open_without_offloads(name: &str) -> io::Result<Self> {
        Self::open_with(name, false)
    }

    fn open_with(name: &str, has_offloads: bool) -> io::Result<Self> {
        let builder = tun_rs::DeviceBuilder::new()
            .name(name)
            .inherit_enable_state();
        let device = builder
            .multi_queue(true)
            .offload(has_offloads)
            .build_sync()?;
        // A user namespace may have no mapping for root.
        let user_id = rustix::process::geteuid().as_raw().cast_signed();
        device.user(0).or_else(|_| device.user(user_id))?;
        if has_offloads {
            // tun-rs also enables the segmentation of UDP, with which one packet stands for several datagrams.
            let offloads = libc::TUN_F_CSUM | libc::TUN_F_TSO4 | libc::TUN_F_TSO6;
            // SAFETY: the argument is a value, not a pointer.
            check_result(unsafe {
                libc::ioctl(
                    device.as_raw_fd(),
                    libc::TUNSETOFFLOAD,
                    libc::c_ulong::from(offloads),
                )
            })?;
        }
        device.persist()?;
        device.set_nonblocking(true)?;
        Ok(Self(device.as_fd().try_clone_to_owned()?.into()))
    }

    /// Creates the device `name` with the interface `index`, which tun-rs cannot choose. The device
    /// lasts until the result is dropped, or for good once another queue has been opened.
    pub fn create_device_with_index(name: &str, index: u32) -> io::Result<File> {
        let file = File::options()
            .read(true)
            .write(true)
            .open("/dev/net/tun")?;
        // SAFETY: all zeros are a valid `ifreq`.
        let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
        for (target, byte) in request.ifr_name[..libc::IFNAMSIZ - 1]
            .iter_mut()
            .zip(name.bytes())
        {
            *target = byte as libc::c_char;
        }
        let flags = libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_MULTI_QUEUE | libc::IFF_VNET_HDR;
        request.ifr_ifru.ifru_flags = flags as libc::c_short;
        // SAFETY: the kernel reads the four bytes of `index`.
        check_result(unsafe {
            libc::ioctl(file.as_raw_fd(), libc::TUNSETIFINDEX, &raw const index)
        })?;
        // SAFETY: the kernel reads and writes one `ifreq`.
        check_result(unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &raw mut request) })?;
        Ok(file)
    }

    /// Replaces this queue by a new one of the device `name`, under the same file descriptor.
    pub fn reopen(&self, name: &str) -> io::Result<()> {
        let queue = Self::open(name)?;
        // SAFETY: both descriptors are owned, and `dup3` replaces the second atomically.
        let result =
            unsafe { libc::dup3(queue.0.as_raw_fd(), self.0.as_raw_fd(), libc::O_CLOEXEC) };
        check_result(result).map(drop)
    }

    /// Whether `error` of a read or a write means that the device has been deleted.
    pub fn is_detached(error: &io::Error) -> bool {
        matches!(error.raw_os_error(), Some(libc::EBADFD | libc::EFAULT))
    }

    /// Reads one IP packet, or `None` if none is queued. The checksum of the TCP or UDP header that follows
    /// its IP header may be incomplete, and it may be up to 64 KiB long whatever the MTU.
    pub fn read_packet<'a>(&self, buffer: &'a mut [u8]) -> io::Result<Option<&'a [u8]>> {
        let length = self.read_bytes(buffer)?;
        let parts = length.and_then(|length| buffer[..length].split_first_chunk_mut());
        Ok(
            parts.map(|(header, packet): (&mut [u8; OFFLOAD_HEADER_LENGTH], _)| {
                if header[1] == GSO_UDP {
                    // It was queued while the device was being opened, and must not pass for one datagram.
                    return &[][..];
                }
                finish_inner_checksum(header, packet);
                &*packet
            }),
        )
    }

    /// Reads one packet with its offload header, if the queue has them, and returns the length.
    pub fn read_bytes(&self, buffer: &mut [u8]) -> io::Result<Option<usize>> {
        match (&self.0).read(buffer) {
            Ok(length) => Ok(Some(length)),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Passes an [`OffloadHeader`] and its packet to the kernel, which handles it during the call.
    pub fn write_packet(&self, bytes: &[u8]) -> io::Result<()> {
        (&self.0).write(bytes).map(drop)
    }
}

impl AsFd for TunQueue {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
