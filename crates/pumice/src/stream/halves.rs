//! The reading and the writing half of a stream.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::Stream;
use super::transfer::implement_writing;

/// The reading half from [`Stream::split`] or [`Stream::into_split`].
#[derive(Debug)]
pub struct ReadHalf<S>(S);

/// The writing half from [`Stream::split`].
#[derive(Debug)]
pub struct WriteHalf<'a>(&'a Stream);

/// The reading half from [`Stream::into_split`].
pub type OwnedReadHalf = ReadHalf<Arc<Stream>>;

/// The writing half from [`Stream::into_split`]. Dropping it shuts down the sending direction.
/// After [`Stream::set_reset_on_drop`] it sends nothing instead, since the written data may be
/// truncated: reading continues, and dropping the other half resets the connection.
#[derive(Debug)]
pub struct OwnedWriteHalf {
    stream: Arc<Stream>,
    is_shutdown_on_drop: bool,
}

/// The halves that [`OwnedReadHalf::reunite`] got from two different streams.
#[derive(Debug, thiserror::Error)]
#[error("the halves are from different streams")]
pub struct ReuniteError(pub OwnedReadHalf, pub OwnedWriteHalf);

impl Stream {
    /// Borrows the two directions separately.
    pub fn split(&mut self) -> (ReadHalf<&Self>, WriteHalf<'_>) {
        (ReadHalf(self), WriteHalf(self))
    }

    /// Separates the two directions, for use in different tasks.
    pub fn into_split(self) -> (OwnedReadHalf, OwnedWriteHalf) {
        let writer = OwnedWriteHalf {
            is_shutdown_on_drop: !self.is_reset_on_drop,
            stream: Arc::new(self),
        };
        (ReadHalf(writer.stream.clone()), writer)
    }
}

impl<S: AsRef<Stream>> ReadHalf<S> {
    /// See [`Stream::peek`].
    pub async fn peek(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        poll_fn(|context| {
            self.0
                .as_ref()
                .poll_peek(context, &mut ReadBuf::new(buffer))
        })
        .await
    }
}

impl OwnedReadHalf {
    /// Reverses [`Stream::into_split`].
    pub fn reunite(self, writer: OwnedWriteHalf) -> Result<Stream, ReuniteError> {
        if !Arc::ptr_eq(&self.0, &writer.stream) {
            return Err(ReuniteError(self, writer));
        }
        writer.forget();
        Ok(Arc::into_inner(self.0).expect("only the two halves share a stream"))
    }
}

impl OwnedWriteHalf {
    /// Drops this half without a shutdown.
    pub fn forget(mut self) {
        self.is_shutdown_on_drop = false;
    }
}

impl Drop for OwnedWriteHalf {
    fn drop(&mut self) {
        let is_truncating = self.is_shutdown_on_drop && self.stream.is_drop_truncating();
        if is_truncating || std::thread::panicking() {
            self.stream.abort();
        } else if self.is_shutdown_on_drop {
            self.stream.queue_fin();
        }
    }
}

impl<S: AsRef<Stream>> AsRef<Stream> for ReadHalf<S> {
    fn as_ref(&self) -> &Stream {
        self.0.as_ref()
    }
}

impl AsRef<Stream> for WriteHalf<'_> {
    fn as_ref(&self) -> &Stream {
        self.0
    }
}

impl AsRef<Stream> for OwnedWriteHalf {
    fn as_ref(&self) -> &Stream {
        &self.stream
    }
}

impl<S: AsRef<Stream>> AsyncRead for ReadHalf<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.0.as_ref().poll_copy(context, buffer, true)
    }
}

impl AsyncWrite for WriteHalf<'_> {
    implement_writing!();
}

impl AsyncWrite for OwnedWriteHalf {
    implement_writing!();
}
