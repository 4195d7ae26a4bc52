//! Waiting for input, with timeouts finer than a millisecond.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use arrayvec::ArrayVec;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, epoll, eventfd, poll};
use rustix::io::Errno;

/// The most tokens that one [`Poller::wait`] returns. The next call returns the others first.
const MAX_EVENT_COUNT: usize = 256;

/// Waits until one of `sources` is readable, `timeout` passes or a signal arrives, and returns
/// which are readable. An absent source never is, and an absent `timeout` is unlimited.
///
/// For a few sources this is cheaper than a [`Poller`], whose callback runs for every datagram
/// even while the thread is busy.
pub fn wait_readable<'a, const COUNT: usize>(
    sources: [impl Into<Option<BorrowedFd<'a>>>; COUNT],
    timeout: Option<Duration>,
) -> io::Result<[bool; COUNT]> {
    let sources = sources.map(Into::into);
    let mut entries: ArrayVec<_, COUNT> = (sources.iter().flatten())
        .map(|&source| PollFd::from_borrowed_fd(source, PollFlags::IN))
        .collect();
    let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
    match poll(&mut entries, timeout.as_ref()) {
        Ok(_) | Err(Errno::INTR) => {
            let mut results = entries.iter().map(|entry| !entry.revents().is_empty());
            Ok(sources.map(|source| source.is_some() && results.next() == Some(true)))
        }
        Err(error) => Err(error.into()),
    }
}

/// Waits on any number of sources. Level-triggered: a source is reported until it is drained.
pub struct Poller {
    epoll: OwnedFd,
    events: Vec<epoll::Event>,
}

/// A poller is readable while any of its sources is.
impl AsFd for Poller {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.as_fd()
    }
}

impl Poller {
    /// A poller without sources.
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            events: Vec::with_capacity(MAX_EVENT_COUNT),
        })
    }

    /// Reports `token` while `source` is readable, until `source` is closed or deregistered.
    pub fn register(&self, source: impl AsFd, token: usize) -> io::Result<()> {
        let data = epoll::EventData::new_u64(token as u64);
        Ok(epoll::add(
            &self.epoll,
            source,
            data,
            epoll::EventFlags::IN,
        )?)
    }

    /// Stops reporting `source`.
    pub fn deregister(&self, source: impl AsFd) -> io::Result<()> {
        Ok(epoll::delete(&self.epoll, source)?)
    }

    /// Waits like [`wait_readable`], and returns the tokens of the readable sources.
    pub fn wait(
        &mut self,
        timeout: Option<Duration>,
    ) -> io::Result<impl Iterator<Item = usize> + '_> {
        self.events.clear();
        // Before Linux 5.11 epoll's own timeout has millisecond resolution.
        if timeout == Some(Duration::ZERO) || wait_readable([self.epoll.as_fd()], timeout)?[0] {
            let events = rustix::buffer::spare_capacity(&mut self.events);
            epoll::wait(&self.epoll, events, Some(&Timespec::default()))?;
        }
        Ok(self.events.iter().map(|event| event.data.u64() as usize))
    }
}

/// A source that another thread makes readable.
///
/// The waking thread publishes its work and calls [`wake`](Self::wake). The waiting thread, when
/// the waker is readable, calls [`reset`](Self::reset) and then looks for work.
#[derive(Debug)]
pub struct Waker {
    event: OwnedFd,
    is_pending: AtomicBool,
}

impl Waker {
    /// A waker that is not readable.
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            event: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
            is_pending: AtomicBool::new(false),
        })
    }

    /// Makes the waker readable. Only the first call after a reset makes a system call.
    pub fn wake(&self) {
        if !self.is_pending.swap(true, Ordering::AcqRel) {
            // The write fails only if the counter is full, and then the waker is readable.
            let _ = rustix::io::write(&self.event, &1u64.to_ne_bytes());
        }
    }

    /// Makes the waker not readable.
    pub fn reset(&self) {
        // The read fails only if the counter is already 0.
        let _ = rustix::io::read(&self.event, &mut [0; 8]);
        self.is_pending.swap(false, Ordering::AcqRel);
    }
}

impl AsFd for Waker {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.event.as_fd()
    }
}
