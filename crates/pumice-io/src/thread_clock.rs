//! The CPU time of a thread, as another thread of the process reads it.

use std::io;
use std::os::unix::thread::JoinHandleExt;
use std::thread::JoinHandle;
use std::time::Duration;

/// The CPU-time clock of one thread.
#[derive(Clone, Copy, Debug)]
pub struct ThreadClock(libc::clockid_t);

impl ThreadClock {
    /// The clock of `thread`. It fails if the thread has ended.
    pub fn find<T>(thread: &JoinHandle<T>) -> io::Result<Self> {
        let mut id = 0;
        // SAFETY: the handle keeps the `pthread_t` valid, and the call writes only `id`.
        match unsafe { libc::pthread_getcpuclockid(thread.as_pthread_t(), &mut id) } {
            0 => Ok(Self(id)),
            code => Err(io::Error::from_raw_os_error(code)),
        }
    }

    /// The thread's user and kernel time, or `None` once it has ended.
    pub fn read(self) -> Option<Duration> {
        // SAFETY: `timespec` holds only integers.
        let mut time: libc::timespec = unsafe { std::mem::zeroed() };
        // SAFETY: the kernel validates the identifier, and writes only `time`.
        let result = unsafe { libc::clock_gettime(self.0, &mut time) };
        (result == 0).then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }
}
