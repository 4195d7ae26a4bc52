//! Fails the sends of a thread that has been paused, even between a check and its system call.
//!
//! A timer's signal is handled before a stopped, frozen or starved thread runs its next instruction.
//! The handler sets a flag, and clears a pointer in the arguments of the call that may be about to
//! start, which the kernel then refuses.

use std::ffi::c_void;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicPtr, compiler_fence};
use std::time::Duration;

use pumice_wire::Instant;

use crate::read_clock;
use crate::socket::check_result;

/// The timer is set at most this many times in one timeout.
const RENEWALS_PER_TIMEOUT: u32 = 16;

// With constant initializers and no destructors, these are safe in a signal handler.
thread_local! {
    static IS_EXPIRED: AtomicBool = const { AtomicBool::new(false) };
    /// The pointer that the handler clears, while a send is in progress.
    static ARGUMENT: AtomicPtr<*mut c_void> = const { AtomicPtr::new(null_mut()) };
}

/// Once `timeout` has passed without a renewal, this crate's sends fail on the renewing thread until
/// the next renewal. A thread has at most one.
pub struct SendDeadline {
    timeout: Duration,
    /// Created by the first renewal, so that the value can first move to its thread.
    timer: Option<Timer>,
    renewed_at: Instant,
}

impl SendDeadline {
    /// A deadline that starts with the first [`Self::renew`].
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            timer: None,
            renewed_at: Instant::ZERO,
        }
    }

    /// Whether the deadline of this thread has passed.
    #[inline]
    pub fn is_expired() -> bool {
        IS_EXPIRED.with(|flag| flag.load(Relaxed))
    }

    /// Allows sends again, and returns whether the deadline had passed. Always call it on one thread.
    pub fn renew(&mut self) -> io::Result<bool> {
        // The timer stays set meanwhile, so a pause in this function is reported by the next call.
        let (was_expired, now) = (
            IS_EXPIRED.with(|flag| flag.swap(false, SeqCst)),
            read_clock(),
        );
        let timer = match &self.timer {
            Some(timer) => timer,
            None => self.timer.insert(Timer::create()?),
        };
        if was_expired || now >= self.renewed_at + self.timeout / RENEWALS_PER_TIMEOUT {
            self.renewed_at = now;
            timer.set_timeout(self.timeout)?;
        }
        Ok(was_expired)
    }
}

/// A POSIX timer that signals the thread that created it.
struct Timer(libc::timer_t);

// SAFETY: the identifier is valid in the whole process.
unsafe impl Send for Timer {}

impl Timer {
    fn create() -> io::Result<Self> {
        // SAFETY: zero is valid for both structures, each call accesses only its arguments, and
        // `handle_signal` accesses only the memory of its own thread.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = handle_signal as extern "C" fn(_) as libc::sighandler_t;
            action.sa_flags = libc::SA_RESTART;
            check_result(libc::sigaction(libc::SIGRTMIN(), &action, null_mut()))?;
            let mut event: libc::sigevent = std::mem::zeroed();
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, libc::SIGRTMIN());
            event.sigev_notify_thread_id = libc::gettid();
            let mut timer = null_mut();
            // This clock also counts a suspension of the machine.
            check_result(libc::timer_create(
                libc::CLOCK_BOOTTIME,
                &mut event,
                &mut timer,
            ))?;
            Ok(Self(timer))
        }
    }

    /// The signal repeats, so that a renewal that overlaps it cannot leave the timer unset.
    fn set_timeout(&self, timeout: Duration) -> io::Result<()> {
        let time = libc::timespec {
            tv_sec: timeout.as_secs() as _,
            tv_nsec: timeout.subsec_nanos() as libc::c_long,
        };
        let setting = libc::itimerspec {
            it_interval: time,
            it_value: time,
        };
        // SAFETY: the timer exists, and the call only reads `setting`.
        check_result(unsafe { libc::timer_settime(self.0, 0, &setting, null_mut()) }).map(drop)
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        // SAFETY: the timer exists, and is not used again.
        unsafe { libc::timer_delete(self.0) };
    }
}

extern "C" fn handle_signal(_: libc::c_int) {
    IS_EXPIRED.with(|flag| flag.store(true, Relaxed));
    let argument = ARGUMENT.with(|argument| argument.load(Relaxed));
    if !argument.is_null() {
        // SAFETY: `call_before_deadline`, which this handler has interrupted, keeps it valid.
        unsafe { argument.write_volatile(null_mut()) };
    }
}

/// Runs the system call `send`, unless this thread's deadline passes before the kernel is entered.
///
/// # Safety
///
/// `argument` is valid for writes, and only the kernel reads it during `send`, which does not unwind.
/// The call must fail if the pointer at `argument` is null.
#[inline]
pub(crate) unsafe fn call_before_deadline(
    argument: *mut *mut c_void,
    send: impl FnOnce() -> io::Result<usize>,
) -> io::Result<usize> {
    let create_error = || io::Error::from(io::ErrorKind::TimedOut);
    compiler_fence(SeqCst);
    ARGUMENT.with(|slot| slot.store(argument, Relaxed));
    compiler_fence(SeqCst);
    let result = match SendDeadline::is_expired() {
        true => Err(create_error()),
        false => send(),
    };
    ARGUMENT.with(|slot| slot.store(null_mut(), Relaxed));
    compiler_fence(SeqCst);
    result.map_err(|error| match SendDeadline::is_expired() {
        true => create_error(),
        false => error,
    })
}

/// Writes one `packet`, which is not empty, to `device`, subject to this thread's [`SendDeadline`].
pub fn write_before_deadline(device: BorrowedFd<'_>, packet: &[u8]) -> io::Result<()> {
    let mut vector = libc::iovec {
        iov_base: packet.as_ptr().cast_mut().cast(),
        iov_len: packet.len(),
    };
    let vector = &raw mut vector;
    // SAFETY: `vector` lives until the end of the function, and the kernel only reads `packet`.
    let result = unsafe {
        call_before_deadline(&raw mut (*vector).iov_base, || {
            check_result(libc::writev(device.as_raw_fd(), vector, 1) as _)
        })
    };
    result.map(drop)
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;
    use std::os::unix::net::UnixDatagram;

    use super::*;
    use crate::{SendBatch, SocketOptions, Transmit, UdpSocket};

    fn wait_for_expiry(deadline: &SendDeadline) {
        let timer = deadline.timer.as_ref().unwrap();
        timer.set_timeout(Duration::from_millis(10)).unwrap();
        while !SendDeadline::is_expired() {
            std::thread::sleep(Duration::from_millis(1));
        }
        timer.set_timeout(deadline.timeout).unwrap();
    }

    #[test]
    fn pause_between_the_check_and_the_system_call_sends_nothing() {
        let (sender, receiver) = UnixDatagram::pair().unwrap();
        receiver.set_nonblocking(true).unwrap();
        let mut deadline = SendDeadline::new(Duration::from_secs(3600));
        assert!(!deadline.renew().unwrap());
        let mut vector = libc::iovec {
            iov_base: b"old".as_ptr().cast_mut().cast(),
            iov_len: 3,
        };
        let vector = &raw mut vector;
        // SAFETY: as in `write_before_deadline`.
        let result = unsafe {
            call_before_deadline(&raw mut (*vector).iov_base, || {
                wait_for_expiry(&deadline);
                check_result(libc::writev(sender.as_raw_fd(), vector, 1) as _)
            })
        };
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert!(write_before_deadline(sender.as_fd(), b"old").is_err());
        assert!(deadline.renew().unwrap());
        write_before_deadline(sender.as_fd(), b"new").unwrap();
        let mut buffer = [0; 3];
        receiver.recv(&mut buffer).unwrap();
        assert_eq!(&buffer, b"new");
    }

    #[test]
    fn batch_is_dropped_from_the_expiry_until_the_renewal() {
        let socket = UdpSocket::bind(([127, 0, 0, 1], 0).into(), SocketOptions::default()).unwrap();
        let transmit = Transmit {
            destination: socket.local_address(),
            payload: b"datagram",
            is_coalescible: true,
        };
        let count_sent = || SendBatch::new().send(&socket, [transmit; 3]).sent_count;
        let mut deadline = SendDeadline::new(Duration::from_secs(3600));
        deadline.renew().unwrap();
        assert_eq!(count_sent(), 3);
        wait_for_expiry(&deadline);
        assert_eq!(count_sent(), 0);
        deadline.renew().unwrap();
        assert_eq!(count_sent(), 3);
    }
}
