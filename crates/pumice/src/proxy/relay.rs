//! Copies between a kernel TCP socket and a [`Stream`].
//!
//! No bytes are held between polls: they are in the socket or in the stream. So a connection has
//! no buffer of its own, and a copy that is cancelled can be resumed.

use std::cell::RefCell;
use std::future::{pending, poll_fn};
use std::io::{self, ErrorKind, IoSlice};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use pumice_io::get_send_queue_length;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::sleep;

use super::connections::{ConnectionError, describe_error};
use crate::Stream;

/// The most bytes of one read from a socket.
const READ_BUFFER_BYTES: usize = 256 << 10;
/// The bytes before a reset are delivered ahead of it, unless they make no progress for this long.
pub(super) const RESET_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a local program that had closed in order: about as long as Linux probes a zero
/// window for a closed socket.
const ORPHAN_STALL_TIMEOUT: Duration = Duration::from_secs(300);
/// The kernel has no event for an empty send queue. The interval of the checks doubles up to this.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(128);
/// A close and a half-close send the same FIN. Only a probe shows that the program's socket is gone.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
pub(super) const LOCAL_SIDE: &str = "local connection";
const CLUSTER_SIDE: &str = "connection through the cluster";

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BUFFER_BYTES]);
}

enum Failure {
    Socket(io::Error),
    Stream(io::Error),
}

/// Disables Nagle's algorithm, enables keepalives, and makes every close of `socket`
/// a reset until [`relay_connection`] has succeeded: on an error, on cancellation, and if the
/// process is killed.
pub(super) fn prepare_socket(socket: &TcpStream) -> Result<(), ConnectionError> {
    let socket = SockRef::from(socket);
    (socket.set_tcp_nodelay(true))
        .and_then(|()| socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL)))
        .and_then(|()| socket.set_linger(Some(Duration::ZERO)))
        .map_err(describe_error(LOCAL_SIDE))
}

/// Copies in both directions until both have ended. If one side fails, the other gets the bytes
/// and the FIN that preceded the failure, and then a reset.
pub(super) async fn relay_connection(
    socket: TcpStream,
    mut stream: Stream,
) -> Result<(), ConnectionError> {
    stream.set_reset_on_drop(true);
    let relay = Relay {
        socket,
        stream,
        copied_length: AtomicUsize::new(0),
    };
    match relay.copy_both_directions().await {
        Ok(()) => SockRef::from(&relay.socket)
            .set_linger(None)
            .map_err(describe_error(LOCAL_SIDE)),
        Err(Failure::Socket(error)) => {
            // A failed `shutdown` leaves the cause pending.
            let error = relay.socket.take_error().ok().flatten().unwrap_or(error);
            // Linux reports a reset that follows a FIN as `EPIPE`.
            Box::pin(relay.flush_to_stream(error.kind() == ErrorKind::BrokenPipe)).await;
            Err(describe_error(LOCAL_SIDE)(error))
        }
        Err(Failure::Stream(error)) => {
            Box::pin(relay.flush_to_socket()).await;
            Err(describe_error(CLUSTER_SIDE)(error))
        }
    }
}

/// Notices a reset of `socket` while nothing reads from it or writes to it.
pub(super) async fn wait_for_error(socket: &TcpStream) {
    let _ = socket.ready(Interest::ERROR).await;
}

struct Relay {
    socket: TcpStream,
    stream: Stream,
    /// The bytes copied in either direction. It wraps.
    copied_length: AtomicUsize,
}

impl Relay {
    async fn copy_both_directions(&self) -> Result<(), Failure> {
        let incoming = async {
            self.copy_to_socket().await?;
            self.shut_down_socket()
        };
        let outgoing = async {
            self.copy_to_stream().await?;
            self.stream.send_fin().map_err(Failure::Stream)
        };
        let closed = poll_fn(|context| self.stream.poll_closed(context).map_err(Failure::Stream));
        tokio::select! {
            biased;
            result = async { tokio::try_join!(biased; incoming, outgoing, closed) } => result.map(drop),
            () = wait_for_error(&self.socket) => Err(Failure::Socket(ErrorKind::ConnectionReset.into())),
        }
    }

    /// Delivers what the failed socket had received.
    async fn flush_to_stream(&self, has_fin: bool) {
        let get_queue_length = || self.stream.get_unacknowledged_length();
        let deliver = async {
            if self.copy_to_stream().await.is_ok() && has_fin {
                let _ = self.stream.send_fin();
            }
            wait_until_empty(get_queue_length).await;
        };
        let stall = async {
            if has_fin {
                wait_for_data(|context, buffer| self.stream.poll_peek(context, buffer)).await;
            }
            self.wait_for_stall(RESET_STALL_TIMEOUT, get_queue_length)
                .await;
        };
        tokio::select! {
            () = deliver => {}
            () = stall => {}
            () = self.wait_for_stall(ORPHAN_STALL_TIMEOUT, get_queue_length) => {}
        }
    }

    /// Delivers what the failed stream had received. A complete stream waits for the program
    /// without a limit, as in its own socket, unless the program writes.
    async fn flush_to_socket(&self) {
        let get_queue_length = || get_send_queue_length(&self.socket).unwrap_or(0);
        let deliver = async {
            let result = self
                .copy_to_socket()
                .await
                .and_then(|()| self.shut_down_socket());
            if !matches!(result, Err(Failure::Socket(_))) {
                wait_until_empty(get_queue_length).await;
            }
        };
        let stall = async {
            if self.stream.has_received_fin() {
                wait_for_data(|context, buffer| self.socket.poll_peek(context, buffer)).await;
            }
            self.wait_for_stall(RESET_STALL_TIMEOUT, get_queue_length)
                .await;
        };
        tokio::select! {
            () = deliver => {}
            () = stall => {}
            () = wait_for_error(&self.socket) => {}
        }
    }

    /// Returns once nothing was copied or acknowledged for `timeout`.
    async fn wait_for_stall(&self, timeout: Duration, get_queue_length: impl Fn() -> usize) {
        const CHECK_COUNT: u32 = 8;
        let (mut previous, mut unchanged_count) = (None, 0);
        while unchanged_count < CHECK_COUNT {
            sleep(timeout / CHECK_COUNT).await;
            let current = (self.copied_length.load(Relaxed), get_queue_length());
            let is_unchanged = previous.replace(current) == Some(current);
            unchanged_count = if is_unchanged { unchanged_count + 1 } else { 0 };
        }
    }

    fn shut_down_socket(&self) -> Result<(), Failure> {
        SockRef::from(&self.socket)
            .shutdown(std::net::Shutdown::Write)
            .map_err(Failure::Socket)
    }

    /// Returns at the end of the stream.
    async fn copy_to_socket(&self) -> Result<(), Failure> {
        self.copy_chunks(|context| {
            let mut result = Poll::Ready(Ok(0));
            let write_bytes = |context: &mut Context<'_>, bytes: &[u8]| {
                result = poll_transfer(
                    || self.socket.poll_write_ready(context),
                    || self.socket.try_write(bytes),
                );
                if let Poll::Ready(Ok(length)) = result {
                    length
                } else {
                    0
                }
            };
            ready!(self.stream.poll_consume(context, write_bytes)).map_err(Failure::Stream)?;
            result.map_err(Failure::Socket)
        })
        .await
    }

    /// Returns at the end of the socket's input.
    async fn copy_to_stream(&self) -> Result<(), Failure> {
        self.copy_chunks(|context| {
            let capacity =
                ready!(self.stream.poll_send_capacity(context)).map_err(Failure::Stream)?;
            READ_BUFFER.with_borrow_mut(|buffer| {
                let buffer = &mut buffer[..capacity.min(READ_BUFFER_BYTES)];
                let result = poll_transfer(
                    || self.socket.poll_read_ready(context),
                    || self.socket.try_read(buffer),
                );
                let length = ready!(result).map_err(Failure::Socket)?;
                // Only this task writes to the stream, so all of the capacity is still free.
                (self
                    .stream
                    .poll_send(context, &[IoSlice::new(&buffer[..length])]))
                .map_err(Failure::Stream)
            })
        })
        .await
    }

    async fn copy_chunks(
        &self,
        mut poll_chunk: impl FnMut(&mut Context<'_>) -> Poll<Result<usize, Failure>>,
    ) -> Result<(), Failure> {
        while let length @ 1.. = poll_fn(&mut poll_chunk).await? {
            self.copied_length.fetch_add(length, Relaxed);
        }
        Ok(())
    }
}

/// Waits only after `EAGAIN`. Tokio's `poll_read` also waits after a short read, but a read stops
/// at an urgent byte although more data is queued.
fn poll_transfer(
    mut poll_ready: impl FnMut() -> Poll<io::Result<()>>,
    mut transfer: impl FnMut() -> io::Result<usize>,
) -> Poll<io::Result<usize>> {
    loop {
        ready!(poll_ready())?;
        match transfer() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            result => return Poll::Ready(result),
        }
    }
}

/// Returns at unread data or an error, and never at the end of the stream.
async fn wait_for_data(
    poll_peek: impl Fn(&mut Context<'_>, &mut ReadBuf<'_>) -> Poll<io::Result<usize>>,
) {
    if let Ok(0) = poll_fn(|context| poll_peek(context, &mut ReadBuf::new(&mut [0]))).await {
        pending().await
    }
}

async fn wait_until_empty(get_queue_length: impl Fn() -> usize) {
    let mut interval = Duration::from_millis(1);
    while get_queue_length() > 0 {
        sleep(interval).await;
        interval = MAX_POLL_INTERVAL.min(2 * interval);
    }
}
