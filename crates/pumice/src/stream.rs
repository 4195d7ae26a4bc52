//! One connection.

use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::{fmt, io};

use pumice_io::read_clock;
use pumice_wire::Origin;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::error::{convert_connect_error, convert_flow_error};
use crate::state::{AcceptedFlow, FlowPhase, SharedState, State};

/// A TCP connection through the cluster. Gateway failures only delay it.
///
/// A read of 0 bytes means that the peer has shut down its side and every byte has arrived. Any
/// other end is an error, whose cause [`get_flow_error`](crate::get_flow_error) returns.
///
/// `shutdown` closes the sending direction only. As with kernel TCP, neither it nor `flush` waits
/// for the peer; [`wait_closed`](Self::wait_closed) does. Dropping the stream sends the written
/// data and a FIN, or a reset if received data is unread.
pub struct Stream {
    shared: Arc<SharedState>,
    index: usize,
    local_address: SocketAddr,
    peer_address: SocketAddr,
    origin: Option<Origin>,
    is_reset_on_drop: bool,
}

impl Stream {
    pub(crate) async fn connect(
        shared: Arc<SharedState>,
        source: SocketAddr,
        destination: SocketAddr,
    ) -> io::Result<Self> {
        let (index, info) = {
            let mut state = shared.state.lock();
            state.check_open()?;
            let id = (state.stack)
                .connect(read_clock(), source.into(), destination.into(), 0)
                .map_err(convert_connect_error)?;
            state.wake_driver();
            (
                state.insert_flow(id, FlowPhase::Connecting),
                state.stack.get_flow_info(id),
            )
        };
        let mut stream = Self {
            shared,
            index,
            local_address: info.map_or(source, |info| info.tuple.source.into()),
            peer_address: destination,
            origin: None,
            is_reset_on_drop: true,
        };
        poll_fn(|context| stream.poll_phase(context, |phase| phase != FlowPhase::Connecting))
            .await?;
        stream.is_reset_on_drop = false;
        Ok(stream)
    }

    pub(crate) fn from_accepted(shared: Arc<SharedState>, accepted: AcceptedFlow) -> Self {
        Self {
            shared,
            index: accepted.index,
            local_address: accepted.local_address,
            peer_address: accepted.peer_address,
            origin: accepted.origin,
            is_reset_on_drop: false,
        }
    }

    /// This end's inner address.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// The other end's inner address. For an accepted stream it is the translated, public address.
    pub fn peer_address(&self) -> SocketAddr {
        self.peer_address
    }

    /// What a backend knows about the opener. `None` on an opener and on an outside server.
    pub fn origin(&self) -> Option<Origin> {
        self.origin
    }

    /// On a backend, the opener's address before translation, and otherwise the peer's address.
    /// An outside opener chooses it freely: base access control on [`Origin::underlay`].
    pub fn client_address(&self) -> SocketAddr {
        self.origin
            .map_or(self.peer_address, |origin| origin.client.into())
    }

    /// The gateway that the stream last used.
    pub fn get_gateway(&self) -> Option<SocketAddr> {
        let state = self.shared.state.lock();
        state
            .stack
            .get_flow_info(state.flows[self.index].id)?
            .gateway
    }

    /// Whether dropping the stream resets it, so that a cancelled task cannot leave the peer with
    /// a truncated stream that looks complete.
    pub fn set_reset_on_drop(&mut self, is_reset_on_drop: bool) {
        self.is_reset_on_drop = is_reset_on_drop;
    }

    /// Discards unsent data and resets the connection.
    pub fn reset(mut self) {
        self.is_reset_on_drop = true;
    }

    /// Waits until both sides have shut down and the peer has acknowledged every byte.
    pub async fn wait_closed(&mut self) -> io::Result<()> {
        poll_fn(|context| self.poll_closed(context)).await
    }

    pub(crate) fn poll_closed(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_phase(context, |phase| phase == FlowPhase::Closed)
    }

    fn poll_phase(
        &self,
        context: &mut Context<'_>,
        is_expected: impl Fn(FlowPhase) -> bool,
    ) -> Poll<io::Result<()>> {
        let mut state = self.shared.state.lock();
        let slot = &mut state.flows[self.index];
        match slot.phase {
            FlowPhase::Failed(error) => Poll::Ready(Err(convert_flow_error(error))),
            phase if is_expected(phase) => Poll::Ready(Ok(())),
            _ => {
                slot.phase_waker = Some(context.waker().clone());
                Poll::Pending
            }
        }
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
        self.check_not_failed(state)?;
        let slot = &mut state.flows[self.index];
        // Stored in either case, so that a caller that then waits for data learns of a failure.
        slot.write_waker = Some(context.waker().clone());
        match state.stack.poll_writable_length(slot.id) {
            0 => Poll::Pending,
            length => Poll::Ready(Ok(length)),
        }
    }

    /// Waits until the peer has acknowledged every written byte, or the stream has failed.
    pub(crate) fn poll_acknowledged(&self, context: &mut Context<'_>) -> Poll<()> {
        let state = &mut *self.shared.state.lock();
        let slot = &mut state.flows[self.index];
        let has_bytes = state
            .stack
            .get_unacknowledged_length(slot.id)
            .is_some_and(|length| length > 0);
        if has_bytes && slot.phase == FlowPhase::Open {
            slot.phase_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        Poll::Ready(())
    }

    pub(crate) fn poll_send(
        &self,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        let state = &mut *self.shared.state.lock();
        self.check_not_failed(state)?;
        let slot = &mut state.flows[self.index];
        let length = state
            .stack
            .write(slot.id, data)
            .map_err(convert_flow_error)?;
        if length == 0 && !data.is_empty() {
            slot.write_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        state.wake_driver();
        Poll::Ready(Ok(length))
    }

    pub(crate) fn send_fin(&self) -> io::Result<()> {
        let state = &mut *self.shared.state.lock();
        self.check_not_failed(state)?;
        state.stack.shutdown(state.flows[self.index].id);
        state.wake_driver();
        Ok(())
    }

    fn check_not_failed(&self, state: &State) -> io::Result<()> {
        match state.flows[self.index].phase {
            FlowPhase::Failed(error) => Err(convert_flow_error(error)),
            _ => Ok(()),
        }
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if buffer.remaining() == 0 {
            return Poll::Ready(Ok(()));
        }
        self.poll_consume(context, |_, bytes| {
            let length = bytes.len().min(buffer.remaining());
            buffer.put_slice(&bytes[..length]);
            length
        })
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_send(context, data)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.check_not_failed(&self.shared.state.lock()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.send_fin())
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        let slot = state.flows.remove(self.index);
        if self.is_reset_on_drop || std::thread::panicking() {
            state.stack.abort(read_clock(), slot.id);
        } else {
            state.stack.close(read_clock(), slot.id);
        }
        state.wake_driver();
        // Before `slot`, whose wakers may own the last reference to a task with other streams.
        drop(state);
    }
}

impl fmt::Debug for Stream {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("Stream"))
            .field("local_address", &self.local_address)
            .field("peer_address", &self.peer_address)
            .finish_non_exhaustive()
    }
}
