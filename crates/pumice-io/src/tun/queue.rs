//! One queue of a persistent TUN device with virtio-net offloads.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::OpenOptionsExt;

use crate::socket::check_result;

/// The length of `struct virtio_net_hdr`, which precedes every packet.
pub const OFFLOAD_HEADER_LENGTH: usize = 10;

/// From `linux/virtio_net.h`.
const NEEDS_CHECKSUM: u8 = 1;
const GSO_NONE: u8 = 0;
const GSO_TCP_IPV4: u8 = 1;
const GSO_TCP_IPV6: u8 = 4;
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

/// A non-blocking queue. The kernel sends all packets of a flow to the queue that last took one.
#[derive(Debug)]
pub struct TunQueue(File);

impl TunQueue {
    /// Adds a queue to the device `name`, which is created if it does not exist. The device stays
    /// when its queues are closed.
    pub fn open(name: &str) -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(true);
        let file = (options.custom_flags(libc::O_NONBLOCK)).open("/dev/net/tun")?;
        // SAFETY: all bit patterns of `ifreq` are valid.
        let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
        if name.len() >= request.ifr_name.len() {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        for (target, byte) in request.ifr_name.iter_mut().zip(name.bytes()) {
            *target = byte as libc::c_char;
        }
        let flags = libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR | libc::IFF_MULTI_QUEUE;
        request.ifr_ifru.ifru_flags = flags as libc::c_short;
        let offloads = libc::c_ulong::from(libc::TUN_F_CSUM | libc::TUN_F_TSO4 | libc::TUN_F_TSO6);
        let descriptor = file.as_raw_fd();
        // SAFETY: the first call accesses one `ifreq`, and the others take their argument by value.
        unsafe {
            check_result(libc::ioctl(descriptor, libc::TUNSETIFF, &raw mut request))?;
            check_result(libc::ioctl(descriptor, libc::TUNSETOFFLOAD, offloads))?;
            check_result(libc::ioctl(
                descriptor,
                libc::TUNSETPERSIST,
                1 as libc::c_ulong,
            ))?;
        }
        Ok(Self(file))
    }

    /// Reads one IP packet, or `None` if none is queued. Its TCP checksum may be incomplete, and
    /// it may be up to 64 KiB long whatever the MTU.
    pub fn read_packet<'a>(&self, buffer: &'a mut [u8]) -> io::Result<Option<&'a [u8]>> {
        match (&self.0).read(buffer) {
            Ok(length) => Ok(buffer.get(OFFLOAD_HEADER_LENGTH..length)),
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
