//! Reading and writing.

use std::future::poll_fn;
use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::coop;

use super::Stream;
use crate::error::convert_flow_error;
use crate::state::{FlowPhase, State};

impl Stream {
    /// Like a read, but the bytes stay unread.
    pub async fn peek(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        poll_fn(|context| self.poll_peek(context, &mut ReadBuf::new(buffer))).await
    }

    /// The polling form of [`peek`](Self::peek). Only the last task that polled for reading is woken.
    pub fn poll_peek(
        &self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_copy(context, buffer, false))?;
        Poll::Ready(Ok(buffer.filled().len()))
    }

    /// Waits until a read would not block.
    pub async fn readable(&mut self) -> io::Result<()> {
        self.peek(&mut [0]).await.map(drop)
    }

    /// Waits until a write would not block.
    pub async fn writable(&mut self) -> io::Result<()> {
        coop::cooperative(poll_fn(|context| self.poll_send_capacity(context)))
            .await
            .map(drop)
    }

    /// Reads without waiting, or fails with [`ErrorKind::WouldBlock`].
    pub fn try_read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut buffer = ReadBuf::new(buffer);
        let waker = self.shared.state.lock().flows[self.index]
            .read_waker
            .clone();
        poll_once(waker, |context| {
            self.poll_consume(context, |_, bytes| copy_prefix(bytes, &mut buffer))
        })?;
        Ok(buffer.filled().len())
    }

    /// Writes without waiting, or fails with [`ErrorKind::WouldBlock`].
    pub fn try_write(&mut self, data: &[u8]) -> io::Result<usize> {
        let waker = self.shared.state.lock().flows[self.index]
            .write_waker
            .clone();
        poll_once(waker, |context| {
            self.poll_send(context, &[IoSlice::new(data)])
        })
    }

    pub(super) fn poll_copy(
        &self,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
        is_consumed: bool,
    ) -> Poll<io::Result<()>> {
        if buffer.remaining() == 0 {
            return Poll::Ready(Ok(()));
        }
        poll_cooperatively(context, |context| {
            self.poll_consume(context, |_, bytes| {
                copy_prefix(bytes, buffer) * usize::from(is_consumed)
            })
        })
    }

    pub(super) fn poll_write_slices(
        &self,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        poll_cooperatively(context, |context| self.poll_send(context, slices))
    }

    /// Passes unread bytes to `consume`, which returns how many it took. At the end of the stream
    /// it is not called. It runs under the endpoint's lock.
    pub(crate) fn poll_consume(
        &self,
        context: &mut Context<'_>,
        consume: impl FnOnce(&mut Context<'_>, &[u8]) -> usize,
    ) -> Poll<io::Result<()>> {
        let state = &mut *self.shared.state.lock();
        let slot = &mut state.flows[self.index];
        match (state.stack.peek(slot.id), slot.phase) {
            (Ok(Some([])), _) => Poll::Ready(Ok(())),
            (Ok(Some(bytes)), _) => {
                let length = consume(context, bytes);
                state.stack.consume(slot.id, length);
                // Reading may have opened the receive window.
                state.wake_driver();
                Poll::Ready(Ok(()))
            }
            (_, FlowPhase::Failed(error)) | (Err(error), _) => {
                slot.is_failure_reported = true;
                state.stack.mark_failure_reported(slot.id);
                Poll::Ready(Err(convert_flow_error(error)))
            }
            (Ok(None), _) => {
                slot.read_waker = Some(context.waker().clone());
                Poll::Pending
            }
        }
    }

    /// Waits until the send buffer has free space, and returns its length.
    pub(crate) fn poll_send_capacity(&self, context: &mut Context<'_>) -> Poll<io::Result<usize>> {
        let state = &mut *self.shared.state.lock();
        self.check_writable(state)?;
        let slot = &mut state.flows[self.index];
        match state.stack.poll_writable_length(slot.id) {
            0 => {
                slot.write_waker = Some(context.waker().clone());
                Poll::Pending
            }
            length => Poll::Ready(Ok(length)),
        }
    }

    pub(crate) fn poll_send(
        &self,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let state = &mut *self.shared.state.lock();
        self.check_writable(state)?;
        let slot = &mut state.flows[self.index];
        let mut total_length = 0;
        for slice in slices {
            let length = state
                .stack
                .write(slot.id, slice)
                .map_err(convert_flow_error)?;
            total_length += length;
            if length < slice.len() && total_length == 0 {
                slot.write_waker = Some(context.waker().clone());
                return Poll::Pending;
            } else if length < slice.len() {
                break;
            }
        }
        state.wake_driver();
        Poll::Ready(Ok(total_length))
    }

    pub(crate) fn send_fin(&self) -> io::Result<()> {
        let state = &mut *self.shared.state.lock();
        let slot = &state.flows[self.index];
        if let FlowPhase::Failed(error) = slot.phase {
            state.stack.mark_failure_reported(slot.id);
            return Err(io::Error::new(ErrorKind::NotConnected, error));
        }
        state.stack.shutdown(slot.id);
        state.wake_driver();
        Ok(())
    }

    /// Like [`send_fin`](Self::send_fin), for a caller that cannot report a failure.
    pub(super) fn queue_fin(&self) {
        let state = &mut *self.shared.state.lock();
        state.stack.shutdown(state.flows[self.index].id);
        state.wake_driver();
    }

    /// As on Linux, a failure that was already reported, or a reset after the peer's FIN, is `EPIPE`.
    fn check_writable(&self, state: &mut State) -> io::Result<()> {
        let slot = &mut state.flows[self.index];
        let FlowPhase::Failed(cause) = slot.phase else {
            return Ok(());
        };
        state.stack.mark_failure_reported(slot.id);
        let error = convert_flow_error(cause);
        let follows_fin =
            error.kind() == ErrorKind::ConnectionReset && state.stack.has_received_fin(slot.id);
        match std::mem::replace(&mut slot.is_failure_reported, true) || follows_fin {
            true => Err(io::Error::new(ErrorKind::BrokenPipe, cause)),
            false => Err(error),
        }
    }
}

fn copy_prefix(bytes: &[u8], buffer: &mut ReadBuf<'_>) -> usize {
    let length = bytes.len().min(buffer.remaining());
    buffer.put_slice(&bytes[..length]);
    length
}

/// Polls with `stored_waker`, since a pending `poll` replaces that with its own.
fn poll_once<T>(
    stored_waker: Option<Waker>,
    poll: impl FnOnce(&mut Context<'_>) -> Poll<io::Result<T>>,
) -> io::Result<T> {
    let waker = stored_waker.as_ref().unwrap_or(Waker::noop());
    match poll(&mut Context::from_waker(waker)) {
        Poll::Ready(result) => result,
        Poll::Pending => Err(ErrorKind::WouldBlock.into()),
    }
}

/// Charges `poll` to the task's tokio budget, so that a stream that is always ready cannot starve
/// the endpoint's driver and the other streams.
fn poll_cooperatively<T>(
    context: &mut Context<'_>,
    poll: impl FnOnce(&mut Context<'_>) -> Poll<T>,
) -> Poll<T> {
    let budget = ready!(coop::poll_proceed(context));
    let result = ready!(poll(context));
    budget.made_progress();
    Poll::Ready(result)
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.poll_copy(context, buffer, true)
    }
}

/// Implements the methods of `AsyncWrite` for a type whose `as_ref` gives a [`Stream`].
macro_rules! implement_writing {
    () => {
        fn poll_write(
            self: Pin<&mut Self>,
            context: &mut Context<'_>,
            data: &[u8],
        ) -> Poll<io::Result<usize>> {
            self.poll_write_vectored(context, &[IoSlice::new(data)])
        }

        fn poll_write_vectored(
            self: Pin<&mut Self>,
            context: &mut Context<'_>,
            slices: &[IoSlice<'_>],
        ) -> Poll<io::Result<usize>> {
            (*self).as_ref().poll_write_slices(context, slices)
        }

        fn is_write_vectored(&self) -> bool {
            true
        }

        fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
            Poll::Ready(Ok(()))
        }

        fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
            Poll::Ready((*self).as_ref().send_fin())
        }
    };
}
pub(super) use implement_writing;

impl AsRef<Stream> for Stream {
    fn as_ref(&self) -> &Self {
        self
    }
}

impl AsyncWrite for Stream {
    implement_writing!();
}
