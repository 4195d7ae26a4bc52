//! The features of an interface, through the `SIOCETHTOOL` ioctl.

use std::ffi::CStr;
use std::io;
use std::os::fd::AsRawFd;

use socket2::{Domain, Socket, Type};

use crate::socket::check_result;

const GET_STRINGS: u32 = 0x1b;
const GET_STRING_COUNT: u32 = 0x37;
const GET_FEATURES: u32 = 0x3a;
const SET_FEATURES: u32 = 0x3b;
const FEATURE_STRING_SET: u32 = 4;
const WORDS_PER_STRING: usize = 8;
const VLAN_STRIPPING_FEATURES: [&CStr; 2] = [c"rx-vlan-hw-parse", c"rx-vlan-stag-hw-parse"];

/// Whether an interface removes the VLAN tags of received frames, which hides them from the program.
pub(super) enum VlanStripping {
    Off,
    TurnedOff,
    /// Its driver cannot turn it off.
    Fixed,
}

/// Makes `interface` leave VLAN tags in received frames, if its driver can.
pub(super) fn disable_vlan_stripping(interface: &str) -> io::Result<VlanStripping> {
    let socket = Socket::new(Domain::UNIX, Type::DGRAM, None)?;
    let device = Device { socket, interface };
    let names = device.read_feature_names()?;
    let mut masks = vec![0; names.len().div_ceil(32)];
    for (index, name) in names.iter().enumerate() {
        let is_stripping = CStr::from_bytes_until_nul(name)
            .is_ok_and(|name| VLAN_STRIPPING_FEATURES.contains(&name));
        masks[index / 32] |= u32::from(is_stripping) << (index % 32);
    }
    if !device.has_active_feature(&masks)? {
        return Ok(VlanStripping::Off);
    }
    let mut request = vec![SET_FEATURES, masks.len() as u32];
    request.extend(masks.iter().flat_map(|&mask| [mask, 0]));
    // SAFETY: the command only reads the blocks that follow its header.
    unsafe { device.run_command(&request, 0) }?;
    Ok(match device.has_active_feature(&masks)? {
        true => VlanStripping::Fixed,
        false => VlanStripping::TurnedOff,
    })
}

struct Device<'a> {
    socket: Socket,
    interface: &'a str,
}

impl Device<'_> {
    /// The zero-padded name of each feature, in the order of their bits.
    fn read_feature_names(&self) -> io::Result<Vec<Vec<u8>>> {
        let set_mask = (1u64 << FEATURE_STRING_SET).to_ne_bytes();
        let [first, second] = [0, 1].map(|index| u32::from_ne_bytes(set_mask.as_chunks().0[index]));
        // SAFETY: the first command writes one count, and the second that many strings.
        let words = unsafe {
            let count = self.run_command(&[GET_STRING_COUNT, 0, first, second], 1)?[0];
            let request = [GET_STRINGS, FEATURE_STRING_SET, count];
            self.run_command(&request, count as usize * WORDS_PER_STRING)?
        };
        let convert_name =
            |words: &[u32]| words.iter().flat_map(|word| word.to_ne_bytes()).collect();
        Ok(words.chunks(WORDS_PER_STRING).map(convert_name).collect())
    }

    fn has_active_feature(&self, masks: &[u32]) -> io::Result<bool> {
        // SAFETY: the command writes the available, requested, active and fixed bits of each block.
        let words =
            unsafe { self.run_command(&[GET_FEATURES, masks.len() as u32], 4 * masks.len()) }?;
        Ok((words.chunks(4).zip(masks)).any(|(block, mask)| block[2] & mask != 0))
    }

    /// Returns the `result_length` words that follow `request` after the command.
    ///
    /// # Safety
    ///
    /// The command accesses no more than `request` and those words.
    unsafe fn run_command(&self, request: &[u32], result_length: usize) -> io::Result<Vec<u32>> {
        let mut words = request.to_vec();
        words.resize(request.len() + result_length, 0);
        // SAFETY: `ifreq` holds only integers and a raw pointer.
        let mut argument: libc::ifreq = unsafe { std::mem::zeroed() };
        let name = argument.ifr_name[..libc::IFNAMSIZ - 1].iter_mut();
        (name.zip(self.interface.bytes())).for_each(|(target, byte)| *target = byte as _);
        argument.ifr_ifru.ifru_data = words.as_mut_ptr().cast();
        // SAFETY: the caller vouches for the length of `words`.
        check_result(unsafe {
            libc::ioctl(
                self.socket.as_raw_fd(),
                libc::SIOCETHTOOL as _,
                &mut argument,
            )
        })?;
        Ok(words.split_off(request.len()))
    }
}
