//! The `bpf` system call, for the commands that need no loader.

use std::io;

use crate::socket::check_result;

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
