//! Puts bare frames into a veth's receive ring, as a network card would. For the lab.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::OpenOptionsExt;

use crate::bpf::attach_instructions;
use crate::packet_socket::{encode_redirect, find_interface_index};
use crate::socket::check_result;

/// Holds one Ethernet frame with an IPv4 packet.
pub type FrameBuffer = [u8; libc::ETH_FRAME_LEN as usize];

/// A shorter frame is padded to this length and trimmed again, so that the receiver can extend it
/// as it could in a card's buffer. The kernel zeroes each buffer, so more padding costs CPU.
const MIN_WRITE_LENGTH: usize = 512;

/// Creates the TAP device `name`, which lasts as long as the returned non-blocking file.
pub fn open_tap(name: &str) -> io::Result<File> {
    let tap = (File::options().read(true).write(true))
        .custom_flags(libc::O_NONBLOCK)
        .open("/dev/net/tun")?;
    // SAFETY: zero is valid for every field of `ifreq`.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    for (target, byte) in request.ifr_name.iter_mut().zip(name.bytes()) {
        *target = byte as _;
    }
    request.ifr_ifru.ifru_flags = (libc::IFF_TAP | libc::IFF_NO_PI) as _;
    // SAFETY: TUNSETIFF reads and writes one `ifreq`.
    check_result(unsafe { libc::ioctl(tap.as_raw_fd(), libc::TUNSETIFF, &mut request) })?;
    Ok(tap)
}

/// A TAP device whose XDP program redirects each written frame. The kernel allocates no `sk_buff`
/// on this path, so the receiver's XDP program has none to copy and release.
pub struct FrameInjector {
    tap: File,
    _program: OwnedFd,
}

impl FrameInjector {
    /// Creates the TAP device `name`, which the caller must set up. Frames leave through `output`.
    pub fn create(name: &str, output: &str) -> io::Result<Self> {
        // The kernel runs XDP before it builds an `sk_buff` only for a non-blocking writer.
        let tap = open_tap(name)?;
        let trim_to_packet = [
            [0x0000_00b7, 1],  // r0 = XDP_DROP
            [0x0000_1261, 0],  // r2 = context.data
            [0x0004_1361, 0],  // r3 = context.data_end
            [0x0000_0207, 18], // r2 += 18, which is the end of IPv4's total length
            [0x0009_322d, 0],  // if r2 > r3, go to the final exit
            [0x0000_231f, 0],  // r3 -= r2, which is the written length less 18
            [0xfffe_2269, 0],  // r2 = the total length
            [0x0000_02dc, 16], // r2 = from_be(r2)
            [0x0000_321f, 0],  // r2 -= r3
            [0x0000_0217, 4],  // r2 -= 4, which gives the negated length of the padding
            [0x0000_0085, 65], // bpf_xdp_adjust_tail(context, r2)
        ];
        let instructions = [
            &trim_to_packet[..],
            &encode_redirect(find_interface_index(output)?),
        ]
        .concat();
        Ok(Self {
            tap,
            _program: attach_instructions(find_interface_index(name)?, &instructions)?,
        })
    }

    /// Sends the frame of `length` bytes in `buffer`. A full receive ring drops it without an error.
    pub fn inject_frame(&self, buffer: &FrameBuffer, length: usize) -> io::Result<()> {
        // Unlike the C library's `write`, this is no cancellation point, which costs two atomic operations.
        rustix::io::write(&self.tap, &buffer[..length.max(MIN_WRITE_LENGTH)])?;
        Ok(())
    }
}
