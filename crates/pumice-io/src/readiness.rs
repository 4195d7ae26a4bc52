//! Waiting for input on a tokio runtime.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::task::{Context, Poll};

use tokio::io::Interest;
use tokio::io::unix::{AsyncFd, AsyncFdReadyGuard};

/// Reports when a source is readable. Unlike a tokio socket it ignores writability, which would
/// wake the runtime after every send.
#[derive(Debug)]
pub struct ReadReadiness(AsyncFd<OwnedFd>);

impl ReadReadiness {
    /// Registers a duplicate of `source` with the current runtime.
    pub fn register(source: impl AsFd) -> io::Result<Self> {
        let duplicate = source.as_fd().try_clone_to_owned()?;
        // SAFETY: the `AsyncFd` owns the duplicate, and this type gives no mutable access to it.
        let registration =
            unsafe { AsyncFd::register_with_interest(duplicate, Interest::READABLE) };
        Ok(Self(registration?))
    }

    /// Edge-triggered: call `clear_ready` on the guard only after the source was drained.
    pub fn poll_ready(
        &self,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<AsyncFdReadyGuard<'_, OwnedFd>>> {
        self.0.poll_read_ready(context)
    }
}
