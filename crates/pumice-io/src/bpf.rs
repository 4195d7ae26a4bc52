//! The `bpf` system call, for the commands that need no loader.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use crate::socket::check_result;

const PROGRAM_LOAD: libc::c_int = 5;
const LINK_CREATE: libc::c_int = 28;
const PROGRAM_TYPE_XDP: u32 = 6;
const ATTACH_TYPE_XDP: u32 = 37;

/// A little-endian BPF instruction: `offset << 16 | source << 12 | destination << 8 | opcode`, and
/// the immediate value.
pub(crate) type Instruction = [u32; 2];

/// Runs `command` with `attributes`, which are the leading words of a `bpf_attr`.
///
/// # Safety
///
/// Each pointer in `attributes` is valid for what `command` does with it.
pub(crate) unsafe fn call_bpf(command: libc::c_int, attributes: &mut [u32]) -> io::Result<usize> {
    let (pointer, length) = (attributes.as_mut_ptr(), size_of_val(attributes));
    // SAFETY: the kernel accesses `length` bytes at `pointer`, and the caller vouches for the rest.
    check_result(unsafe { libc::syscall(libc::SYS_bpf, command, pointer, length) } as _)
}

/// The two words of a pointer field of a `bpf_attr`.
pub(crate) fn split_pointer<T>(pointer: *const T) -> [u32; 2] {
    let bytes = (pointer.expose_provenance() as u64).to_ne_bytes();
    std::array::from_fn(|index| u32::from_ne_bytes(bytes.as_chunks().0[index]))
}

/// Like [`call_bpf`], for a `command` that returns a new descriptor.
///
/// # Safety
///
/// As for [`call_bpf`].
pub(crate) unsafe fn create_object(
    command: libc::c_int,
    attributes: &mut [u32],
) -> io::Result<OwnedFd> {
    // SAFETY: the caller vouches for `attributes`, and nothing else owns the descriptor.
    unsafe { call_bpf(command, attributes).map(|descriptor| OwnedFd::from_raw_fd(descriptor as _)) }
}

/// Runs `instructions` as the XDP program of `interface_index`, until the result is dropped.
pub(crate) fn attach_instructions(
    interface_index: u32,
    instructions: &[Instruction],
) -> io::Result<OwnedFd> {
    let mut attributes = [
        [PROGRAM_TYPE_XDP, instructions.len() as u32],
        split_pointer(instructions.as_ptr()),
        split_pointer(c"Apache-2.0".as_ptr()),
    ];
    // SAFETY: the commands only read their attributes and the two live buffers that those point to.
    unsafe {
        let program = create_object(PROGRAM_LOAD, attributes.as_flattened_mut())?;
        let descriptor = program.as_raw_fd().cast_unsigned();
        create_object(
            LINK_CREATE,
            &mut [descriptor, interface_index, ATTACH_TYPE_XDP],
        )
    }
}
