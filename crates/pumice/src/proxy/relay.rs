//! Copies between a kernel TCP socket and a [`Stream`].
//!
//! No bytes are held between polls: they are in the socket or in the stream. So a connection has
//! no buffer of its own, and a copy that is cancelled can be resumed.

use std::cell::RefCell;
use std::future::{pending, poll_fn};
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};

use super::connections::{ConnectionError, describe_error};
use crate::Stream;

/// The most bytes of one read from a socket.
const READ_BUFFER_BYTES: usize = 256 << 10;
/// How long the bytes that preceded a failure may take to reach the other side, before its reset.
const RESET_DELAY: Duration = Duration::from_secs(1);
const LOCAL_SIDE: &str = "local connection";
const CLUSTER_SIDE: &str = "connection through the cluster";

thread_local! {
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BUFFER_BYTES]);
}

enum Failure {
    Socket(io::Error),
    Stream(io::Error),
}

/// Disables Nagle's algorithm, and makes every close of `socket` a reset until
/// [`relay_connection`] has succeeded: on an error, on cancellation, and if the process is killed.
pub(super) fn prepare_socket(socket: &TcpStream) -> Result<(), ConnectionError> {
    (socket.set_nodelay(true))
        .and_then(|()| SockRef::from(socket).set_linger(Some(Duration::ZERO)))
        .map_err(describe_error(LOCAL_SIDE))
}

/// Copies in both directions until both have ended. An error resets both sides.
pub(super) async fn relay_connection(
    mut socket: TcpStream,
    mut stream: Stream,
) -> Result<(), ConnectionError> {
    stream.set_reset_on_drop(true);
    let (mut reader, mut writer) = socket.split();
    match copy_both_directions(&mut reader, &mut writer, &stream).await {
        Ok(()) => SockRef::from(&socket)
            .set_linger(None)
            .map_err(describe_error(LOCAL_SIDE)),
        // The bytes before a reset may be the response, such as an HTTP error status.
        Err(Failure::Socket(error)) => {
            let deliver = async {
                let _ = copy_to_stream(&mut reader, &stream).await;
                poll_fn(|context| stream.poll_acknowledged(context)).await;
            };
            let _ = tokio::time::timeout(RESET_DELAY, deliver).await;
            Err(describe_error(LOCAL_SIDE)(error))
        }
        Err(Failure::Stream(error)) => {
            let _ = tokio::time::timeout(RESET_DELAY, copy_to_socket(&stream, &mut writer)).await;
            Err(describe_error(CLUSTER_SIDE)(error))
        }
    }
}

async fn copy_both_directions(
    reader: &mut ReadHalf<'_>,
    writer: &mut WriteHalf<'_>,
    stream: &Stream,
) -> Result<(), Failure> {
    let incoming = async {
        copy_to_socket(stream, writer).await?;
        writer.shutdown().await.map_err(Failure::Socket)
    };
    let outgoing = async {
        copy_to_stream(reader, stream).await?;
        stream.send_fin().map_err(Failure::Stream)?;
        // Nothing reads from the socket any more, so no read would report its reset.
        tokio::select! {
            biased;
            result = wait_closed(stream) => result,
            error = wait_for_error(reader.as_ref()) => Err(Failure::Socket(error)),
        }
    };
    tokio::try_join!(biased; incoming, outgoing).map(drop)
}

async fn wait_closed(stream: &Stream) -> Result<(), Failure> {
    poll_fn(|context| stream.poll_closed(context))
        .await
        .map_err(Failure::Stream)
}

async fn wait_for_error(socket: &TcpStream) -> io::Error {
    match socket
        .ready(Interest::ERROR)
        .await
        .and_then(|_| socket.take_error())
    {
        Ok(Some(error)) | Err(error) => error,
        Ok(None) => pending().await,
    }
}

/// Returns at the end of `stream`.
async fn copy_to_socket(stream: &Stream, writer: &mut WriteHalf<'_>) -> Result<(), Failure> {
    let mut poll_chunk = |context: &mut Context<'_>| {
        let mut result = Poll::Ready(Ok(0));
        let write_bytes = |context: &mut Context<'_>, bytes: &[u8]| {
            result = Pin::new(&mut *writer).poll_write(context, bytes);
            if let Poll::Ready(Ok(length)) = result {
                length
            } else {
                0
            }
        };
        ready!(stream.poll_consume(context, write_bytes)).map_err(Failure::Stream)?;
        result.map_err(Failure::Socket)
    };
    while poll_fn(&mut poll_chunk).await? > 0 {}
    Ok(())
}

/// Returns at the end of `reader`.
async fn copy_to_stream(reader: &mut ReadHalf<'_>, stream: &Stream) -> Result<(), Failure> {
    let mut poll_chunk = |context: &mut Context<'_>| {
        let capacity = ready!(stream.poll_send_capacity(context)).map_err(Failure::Stream)?;
        READ_BUFFER.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(&mut buffer[..capacity.min(READ_BUFFER_BYTES)]);
            ready!(Pin::new(&mut *reader).poll_read(context, &mut buffer))
                .map_err(Failure::Socket)?;
            // Only this task writes to the stream, so all of the capacity is still free.
            stream
                .poll_send(context, buffer.filled())
                .map_err(Failure::Stream)
        })
    };
    while poll_fn(&mut poll_chunk).await? > 0 {}
    Ok(())
}
