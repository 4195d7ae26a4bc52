//! Copies between a kernel TCP socket and a [`Stream`].
//!
//! No bytes are held between polls: they are in the socket or in the stream. So a connection has
//! no buffer of its own, and a copy that is cancelled can be resumed.

use std::cell::RefCell;
use std::future::{pending, poll_fn};
use std::io::{self, ErrorKind, IoSlice};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use pumice_io::{get_send_queue_length, has_received_fin};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

use super::connections::{ConnectionError, describe_error};
use crate::{FlowError, ResetCause, Stream, get_flow_error};

/// The most bytes of one read from a socket.
const READ_BUFFER_BYTES: usize = 256 << 10;
/// The bytes before a reset are delivered ahead of it, unless they make no progress for this long.
pub(super) const RESET_STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for a local program that had closed in order: about as long as Linux probes a zero
/// window for a closed socket.
pub(super) const ORPHAN_STALL_TIMEOUT: Duration = Duration::from_secs(300);
/// What a program may write to a failed connection before its unread data is subject to
/// [`RESET_STALL_TIMEOUT`]. Without a limit, one that only writes would never learn of the failure.
const MAX_DISCARDED_BYTES: usize = 4 << 20;
/// The limit on unsent bytes in a local socket. Without it, a socket with a 4 MB buffer is writable only
/// after its program has read a third of that, and a slow reader looks stalled.
const MAX_UNSENT_BYTES: u32 = 64 << 10;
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

/// Disables Nagle's algorithm, enables keepalives, limits unsent data, and makes every close of `socket`
/// a reset until [`relay_connection`] has succeeded: on an error, on cancellation, and if the
/// process is killed.
pub(super) fn prepare_socket(socket: &TcpStream) -> Result<(), ConnectionError> {
    let socket = SockRef::from(socket);
    (socket.set_tcp_nodelay(true))
        .and_then(|()| socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL)))
        .and_then(|()| socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES))
        .and_then(|()| socket.set_linger(Some(Duration::ZERO)))
        .map_err(describe_error(LOCAL_SIDE))
}

/// Sends `header` to `socket`, and then copies in both directions until both have ended. If one side
/// fails, the other gets the bytes and the FIN that preceded the failure, and then a reset.
/// Calls `record_response` when the first byte or the FIN is read from `socket`. `is_opener` says that
/// `socket` was connected, and not accepted.
pub(super) async fn relay_connection(
    mut socket: TcpStream,
    mut stream: Stream,
    is_opener: bool,
    header: Vec<u8>,
    record_response: impl Fn(),
) -> Result<(), ConnectionError> {
    stream.set_reset_on_drop(true);
    let header_result = socket.write_all(&header).await;
    // A server that uses SYN cookies resets a second segment while its accept queue is full.
    if header_result.is_ok() && !header.is_empty() {
        Box::pin(wait_for_acknowledgment(&socket)).await;
    }
    let is_handshake_unconfirmed = AtomicBool::new(is_opener && header.is_empty());
    drop(header);
    let relay = Relay {
        socket,
        stream,
        is_handshake_unconfirmed,
        has_written_first_segment: AtomicBool::new(false),
        copied_length: AtomicUsize::new(0),
        read_length: AtomicU64::new(0),
        shutdown: OnceLock::new(),
        record_response,
    };
    let result = match header_result {
        Ok(()) => relay.copy_both_directions().await,
        Err(error) => Err(Failure::Socket(error)),
    };
    match result {
        Ok(()) => (Box::pin(relay.finish_socket()).await).map_err(describe_error(LOCAL_SIDE)),
        Err(Failure::Socket(error)) => {
            // A failed `shutdown` leaves the cause pending.
            let error = relay.socket.take_error().ok().flatten().unwrap_or(error);
            Box::pin(relay.flush_to_stream()).await;
            Err(describe_error(LOCAL_SIDE)(error))
        }
        Err(Failure::Stream(error)) => {
            Box::pin(relay.flush_to_socket(&error)).await;
            Err(describe_error(CLUSTER_SIDE)(error))
        }
    }
}

/// Notices a reset of `socket` while nothing reads from it or writes to it.
pub(super) async fn wait_for_error(socket: &TcpStream) {
    let _ = socket.ready(Interest::ERROR).await;
}

/// Returns `true` once all that was written to `socket` is acknowledged, or `false` if it fails first.
async fn wait_for_acknowledgment(socket: &TcpStream) -> bool {
    tokio::select! {
        biased;
        () = wait_until_empty(|| get_send_queue_length(socket).unwrap_or(0)) => true,
        () = wait_for_error(socket) => false,
    }
}

struct Relay<F> {
    socket: TcpStream,
    stream: Stream,
    /// Whether the server may lack the connection of `socket`, because it has dropped the final ACK.
    is_handshake_unconfirmed: AtomicBool,
    has_written_first_segment: AtomicBool,
    /// The bytes copied in either direction. It wraps.
    copied_length: AtomicUsize,
    /// The bytes read from `socket`.
    read_length: AtomicU64,
    /// When `socket` was given the end of the stream, and the value of `read_length` then.
    shutdown: OnceLock<(Instant, u64)>,
    record_response: F,
}

impl<F: Fn()> Relay<F> {
    async fn copy_both_directions(&self) -> Result<(), Failure> {
        let incoming = async {
            self.copy_to_socket().await?;
            self.shut_down_socket()
        };
        let outgoing = async {
            self.copy_to_stream().await?;
            self.stream.send_fin().map_err(Failure::Stream)
        };
        let closed = async {
            (poll_fn(|context| self.stream.poll_closed(context)).await).map_err(Failure::Stream)?;
            // The peer needs no more progress, and what the kernel holds outlives this process.
            (SockRef::from(&self.socket).set_tcp_notsent_lowat(u32::MAX >> 1))
                .map_err(Failure::Socket)
        };
        tokio::select! {
            biased;
            result = async { tokio::try_join!(biased; incoming, outgoing, closed) } => result.map(drop),
            () = wait_for_error(&self.socket) => Err(Failure::Socket(ErrorKind::ConnectionReset.into())),
        }
    }

    /// Waits until the program's socket has all of a stream that has ended in order. Linux would
    /// discard the send queue of a closed socket after a few minutes behind a zero window.
    async fn finish_socket(&self) -> io::Result<()> {
        SockRef::from(&self.socket).set_linger(None)?;
        match wait_for_acknowledgment(&self.socket).await {
            true => Ok(()),
            false => self.socket.take_error()?.map_or(Ok(()), Err),
        }
    }

    /// Delivers what the failed socket had received.
    async fn flush_to_stream(&self) {
        let has_fin =
            has_received_fin(&self.socket, self.read_length.load(Relaxed)).unwrap_or(false);
        let get_queue_length = || self.stream.get_unacknowledged_length();
        let deliver = async {
            if self.copy_to_stream().await.is_ok() && has_fin {
                let _ = self.stream.send_fin();
            }
            wait_until_empty(get_queue_length).await;
        };
        let stall = async {
            if has_fin {
                discard_input(|context| {
                    let mut length = 0;
                    let result = self.stream.poll_consume(context, |_, bytes| {
                        length = bytes.len();
                        length
                    });
                    result.map_ok(|()| length)
                })
                .await;
            }
            self.wait_for_stall(RESET_STALL_TIMEOUT, get_queue_length, || false)
                .await;
        };
        // An outage is no stall: `user_timeout` limits it.
        let is_unreachable = || self.stream.is_awaiting_answer();
        tokio::select! {
            () = deliver => {}
            () = stall => {}
            () = self.wait_for_stall(ORPHAN_STALL_TIMEOUT, get_queue_length, is_unreachable) => {}
        }
    }

    /// Delivers what the stream had received before `error`. That data waits for the program without a
    /// limit, as in its own socket, unless the peer has reset an incomplete stream or the program
    /// keeps writing.
    async fn flush_to_socket(&self, error: &io::Error) {
        let get_queue_length = || self.get_socket_queue_length();
        // The denial of a segment can overtake the peer's RST, or replace a lost one.
        let is_reset_by_peer = matches!(
            get_flow_error(error),
            Some(FlowError::ResetByPeer | FlowError::Reset(ResetCause::Denied))
        );
        let failure_read_length = self.read_length.load(Relaxed);
        // No keepalive follows a FIN this soon.
        let is_abort =
            (self.shutdown.get()).is_some_and(|(time, _)| time.elapsed() < KEEPALIVE_INTERVAL / 2);
        let deliver = async {
            let result = self
                .copy_to_socket()
                .await
                .and_then(|()| self.shut_down_socket());
            if !matches!(result, Err(Failure::Socket(_))) {
                wait_until_empty(get_queue_length).await;
            }
            // The peer's proxy also resets a flow when its keepalive finds a closed socket gone. A program
            // that has written nothing since the end of the stream gets its reset at its next write, as on Linux.
            let read_length = self.read_length.load(Relaxed);
            if is_reset_by_peer
                && !is_abort
                && read_length == failure_read_length
                && (self.shutdown.get()).is_some_and(|(_, length)| *length == read_length)
            {
                let _ = SockRef::from(&self.socket).set_linger(None);
            }
        };
        let stall = async {
            if self.stream.has_received_fin() || !is_reset_by_peer {
                discard_input(|context| {
                    READ_BUFFER.with_borrow_mut(|buffer| self.poll_read_socket(context, buffer))
                })
                .await;
            }
            self.wait_for_stall(RESET_STALL_TIMEOUT, get_queue_length, || false)
                .await;
        };
        tokio::select! {
            () = deliver => {}
            () = stall => {}
            () = wait_for_error(&self.socket) => {}
        }
    }

    /// Returns once nothing was copied or acknowledged for `timeout`. Time while `is_paused` does not count.
    async fn wait_for_stall(
        &self,
        timeout: Duration,
        get_queue_length: impl Fn() -> usize,
        is_paused: impl Fn() -> bool,
    ) {
        const CHECK_COUNT: u32 = 8;
        let (mut previous, mut unchanged_count) = (None, 0);
        while unchanged_count < CHECK_COUNT {
            sleep(timeout / CHECK_COUNT).await;
            let current = (self.copied_length.load(Relaxed), get_queue_length());
            unchanged_count = match previous.replace(current) == Some(current) {
                true => unchanged_count + u32::from(!is_paused()),
                false => 0,
            };
        }
    }

    fn get_socket_queue_length(&self) -> usize {
        get_send_queue_length(&self.socket).unwrap_or(0)
    }

    fn poll_read_socket(
        &self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        let length = ready!(poll_transfer(
            || self.socket.poll_read_ready(context),
            || self.socket.try_read(buffer),
        ))?;
        if self.read_length.fetch_add(length as u64, Relaxed) == 0 {
            (self.record_response)();
        }
        Poll::Ready(Ok(length))
    }

    fn shut_down_socket(&self) -> Result<(), Failure> {
        SockRef::from(&self.socket)
            .shutdown(std::net::Shutdown::Write)
            .map_err(Failure::Socket)?;
        (self.shutdown).get_or_init(|| (Instant::now(), self.read_length.load(Relaxed)));
        Ok(())
    }

    /// Returns at the end of the stream.
    async fn copy_to_socket(&self) -> Result<(), Failure> {
        if self.is_handshake_unconfirmed.load(Relaxed) {
            Box::pin(self.confirm_handshake()).await?;
        }
        self.copy_chunks(|context| self.poll_write_socket(context, usize::MAX))
            .await
    }

    /// Writes one segment, and returns once more data or the FIN is due and may follow it. A server that uses
    /// SYN cookies resets a second segment while its accept queue is full. The caller watches for socket errors.
    async fn confirm_handshake(&self) -> Result<(), Failure> {
        if !self.has_written_first_segment.load(Relaxed) {
            let max_length = (SockRef::from(&self.socket).tcp_mss()).map_err(Failure::Socket)?;
            let length =
                poll_fn(|context| self.poll_write_socket(context, max_length as usize)).await?;
            self.copied_length.fetch_add(length, Relaxed);
            self.has_written_first_segment.store(true, Relaxed);
        }
        (poll_fn(|context| self.stream.poll_consume(context, |_, _| 0)).await)
            .map_err(Failure::Stream)?;
        wait_until_empty(|| match self.read_length.load(Relaxed) {
            0 => self.get_socket_queue_length(),
            _ => 0,
        })
        .await;
        self.is_handshake_unconfirmed.store(false, Relaxed);
        Ok(())
    }

    /// Moves up to `max_length` bytes from the stream to the socket. Returns 0 at the end of the stream.
    fn poll_write_socket(
        &self,
        context: &mut Context<'_>,
        max_length: usize,
    ) -> Poll<Result<usize, Failure>> {
        let mut result = Poll::Ready(Ok(0));
        let write_bytes = |context: &mut Context<'_>, bytes: &[u8]| {
            result = poll_transfer(
                || self.socket.poll_write_ready(context),
                || self.socket.try_write(&bytes[..bytes.len().min(max_length)]),
            );
            if let Poll::Ready(Ok(length)) = result {
                length
            } else {
                0
            }
        };
        ready!(self.stream.poll_consume(context, write_bytes)).map_err(Failure::Stream)?;
        result.map_err(Failure::Socket)
    }

    /// Returns at the end of the socket's input.
    async fn copy_to_stream(&self) -> Result<(), Failure> {
        self.copy_chunks(|context| {
            let capacity =
                ready!(self.stream.poll_send_capacity(context)).map_err(Failure::Stream)?;
            READ_BUFFER.with_borrow_mut(|buffer| {
                let buffer = &mut buffer[..capacity.min(READ_BUFFER_BYTES)];
                let result = self.poll_read_socket(context, buffer);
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

/// Discards what `poll_read` yields. Returns at an error or after [`MAX_DISCARDED_BYTES`], and never
/// at the end of the stream.
async fn discard_input(mut poll_read: impl FnMut(&mut Context<'_>) -> Poll<io::Result<usize>>) {
    let mut total_length = 0;
    while total_length < MAX_DISCARDED_BYTES {
        match poll_fn(&mut poll_read).await {
            Ok(0) => pending().await,
            Ok(length) => total_length += length,
            Err(_) => return,
        }
    }
}

async fn wait_until_empty(get_queue_length: impl Fn() -> usize) {
    let mut interval = Duration::from_millis(1);
    while get_queue_length() > 0 {
        sleep(interval).await;
        interval = MAX_POLL_INTERVAL.min(2 * interval);
    }
}
