//! One connection.

mod halves;
mod transfer;

use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use std::{fmt, io};

use parking_lot::Mutex;
use pumice_agent::{FlowError, FlowId};
use pumice_io::read_clock;
use pumice_wire::Origin;
use rand::TryRngCore;
use rand::rngs::OsRng;
use tokio::task::AbortHandle;

pub use self::halves::{OwnedReadHalf, OwnedWriteHalf, ReadHalf, ReuniteError, WriteHalf};
use crate::error::convert_connect_error;
use crate::state::{AcceptedFlow, FlowPhase, FlowSlot, SharedState, State};

/// A TCP connection through the cluster. Gateway failures only delay it.
///
/// A read of 0 bytes means that the peer has shut down its side and every byte has arrived. Any
/// other end is an error, whose cause [`get_flow_error`](crate::get_flow_error) returns.
///
/// `shutdown` closes the sending direction only. As with kernel TCP, neither it nor `flush` waits
/// for the peer; [`wait_closed`](Self::wait_closed) does. Dropping the stream delivers the written
/// data, and then a FIN, or a reset if received data is unread. A panic resets it, and so does a runtime
/// that shuts down before the stream's `shutdown`. There is no Nagle delay.
pub struct Stream {
    shared: Arc<SharedState>,
    index: usize,
    local_address: SocketAddr,
    peer_address: SocketAddr,
    origin: Option<Origin>,
    is_reset_on_drop: bool,
    keepalive_task: Option<AbortHandle>,
}

impl Stream {
    /// Sends the SYN. [`Self::finish_connect`] must follow.
    pub(crate) fn start_connect(
        shared: Arc<SharedState>,
        source: SocketAddr,
        destination: SocketAddr,
    ) -> io::Result<Self> {
        // The clock covers a restored VM whose kernel has not been reseeded.
        let entropy = OsRng.try_next_u64().unwrap_or(0) ^ read_clock().as_micros();
        let (index, info) = {
            let mut state = shared.state.lock();
            state.check_open()?;
            state.stack.add_entropy(entropy);
            let id = (state.stack)
                .connect(read_clock(), source.into(), destination.into(), 0)
                .map_err(convert_connect_error)?;
            state.wake_driver();
            (
                state.insert_flow(read_clock(), id, FlowPhase::Connecting),
                state.stack.get_flow_info(id),
            )
        };
        Ok(Self {
            shared,
            index,
            local_address: info.map_or(source, |info| info.tuple.source.into()),
            peer_address: destination,
            origin: None,
            is_reset_on_drop: true,
            keepalive_task: None,
        })
    }

    pub(crate) async fn finish_connect(mut self) -> io::Result<Self> {
        self.wait_established().await?;
        self.is_reset_on_drop = false;
        Ok(self)
    }

    pub(crate) fn from_accepted(shared: Arc<SharedState>, accepted: AcceptedFlow) -> Self {
        Self {
            shared,
            index: accepted.index,
            local_address: accepted.local_address,
            peer_address: accepted.peer_address,
            origin: accepted.origin,
            is_reset_on_drop: false,
            keepalive_task: None,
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

    /// [`local_address`](Self::local_address), with the name and type that tokio uses.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.local_address)
    }

    /// [`peer_address`](Self::peer_address), with the name and type that tokio uses.
    pub fn peer_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.peer_address)
    }

    /// Probes the peer whenever the stream has been idle for `interval`, so that a reader learns of
    /// a lost peer. With `None`, only the endpoint's `keepalive_interval` applies.
    pub fn set_keepalive(&mut self, interval: Option<Duration>) -> io::Result<()> {
        if interval == Some(Duration::ZERO) {
            let cause = "the keepalive interval must be above 0";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, cause));
        }
        self.keepalive_task.take().inspect(AbortHandle::abort);
        self.keepalive_task = interval.map(|interval| {
            let id = self.shared.state.lock().flows[self.index].id;
            let task = send_keepalives(self.shared.state.clone(), self.index, id, interval);
            self.shared.runtime.spawn(task).abort_handle()
        });
        Ok(())
    }

    /// What a backend knows about the opener. `None` on an opener and on an outside server.
    pub fn origin(&self) -> Option<Origin> {
        self.origin
    }

    /// On a backend, the opener's address before translation, and otherwise the peer's address.
    /// An outside opener chooses it freely: base access control on [`Self::get_verified_address`].
    pub fn client_address(&self) -> SocketAddr {
        self.origin
            .map_or(self.peer_address, |origin| origin.client.into())
    }

    /// On a backend, the inner address of an inside opener, which its credential grants, or the underlay
    /// address of any other opener, which the handshake proves. Otherwise the peer's address.
    pub fn get_verified_address(&self) -> SocketAddr {
        let state = self.shared.state.lock();
        let flow = state.stack.get_flow_info(state.flows[self.index].id);
        match self.origin {
            Some(origin) if !flow.is_some_and(|flow| flow.peer_id.is_inside()) => origin.underlay,
            _ => self.client_address(),
        }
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
    /// a truncated stream that looks complete. A split stream is dropped with its last half, and
    /// its [`OwnedWriteHalf`] sends a FIN only by `shutdown`.
    pub fn set_reset_on_drop(&mut self, is_reset_on_drop: bool) {
        self.is_reset_on_drop = is_reset_on_drop;
    }

    /// Resets the connection. Written data that the windows do not admit yet is discarded.
    pub fn reset(mut self) {
        self.is_reset_on_drop = true;
    }

    /// Waits until both sides have shut down and the peer has acknowledged every byte.
    pub async fn wait_closed(&mut self) -> io::Result<()> {
        poll_fn(|context| self.poll_closed(context)).await
    }

    pub(crate) fn poll_closed(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let state = &mut *self.shared.state.lock();
        let slot = &mut state.flows[self.index];
        let result = slot.poll_phase(context, FlowPhase::Closed);
        if let Poll::Ready(Err(_)) = result {
            state.stack.mark_failure_reported(slot.id);
        }
        result
    }

    /// The written bytes that the peer has not acknowledged, or 0 once the stream has failed.
    /// Like Linux's `SIOCOUTQ`, it is 1 while only the FIN is unacknowledged.
    pub fn get_unacknowledged_length(&self) -> usize {
        let state = self.shared.state.lock();
        (state
            .stack
            .get_unacknowledged_length(state.flows[self.index].id))
        .unwrap_or(0)
    }

    pub(crate) fn has_failed(&self) -> bool {
        let phase = self.shared.state.lock().flows[self.index].phase;
        matches!(phase, FlowPhase::Failed(_))
    }

    pub(crate) fn has_received_fin(&self) -> bool {
        let state = self.shared.state.lock();
        state.stack.has_received_fin(state.flows[self.index].id)
    }

    /// Whether a sent segment has had no answer yet, as during an outage.
    pub(crate) fn is_awaiting_answer(&self) -> bool {
        let state = self.shared.state.lock();
        state.stack.is_awaiting_answer(state.flows[self.index].id)
    }

    /// Whether the SYN of this incomplete handshake may have a forged source.
    pub(crate) fn is_handshake_unvalidated(&self) -> bool {
        let state = self.shared.state.lock();
        state
            .stack
            .is_handshake_unvalidated(state.flows[self.index].id)
    }

    /// See [`Stack::set_server_busy`](pumice_agent::Stack::set_server_busy).
    pub(crate) fn set_server_busy(&self, is_busy: bool) {
        let state = &mut *self.shared.state.lock();
        (state.stack).set_server_busy(state.flows[self.index].id, is_busy);
        state.wake_driver();
    }

    /// Completes the handshake of a stream from a listener that defers it.
    pub(crate) async fn admit(&self) -> io::Result<()> {
        {
            let state = &mut *self.shared.state.lock();
            state.stack.admit(state.flows[self.index].id);
            state.wake_driver();
        }
        self.wait_established().await
    }

    async fn wait_established(&self) -> io::Result<()> {
        poll_fn(|context| {
            let mut state = self.shared.state.lock();
            let slot = &mut state.flows[self.index];
            // A stream that has failed since may hold data.
            match slot.was_established {
                true => Poll::Ready(Ok(())),
                false => slot.poll_phase(context, FlowPhase::Open),
            }
        })
        .await
    }

    /// Whether a drop would otherwise give the peer a FIN after data that may be incomplete.
    fn is_drop_truncating(&self) -> bool {
        let is_shut_down = {
            let state = self.shared.state.lock();
            state.stack.is_shut_down(state.flows[self.index].id)
        };
        !is_shut_down && is_runtime_shutting_down()
    }

    /// Resets the connection while a half still refers to the stream.
    fn abort(&self) {
        let mut wakers = Vec::new();
        {
            let state = &mut *self.shared.state.lock();
            let slot = &mut state.flows[self.index];
            state.stack.abort(read_clock(), slot.id);
            slot.set_phase(FlowPhase::Failed(FlowError::Aborted), &mut wakers);
            state.wake_driver();
        }
        wakers.into_iter().for_each(Waker::wake);
    }
}

/// Whether the current runtime is dropping its tasks. Tokio has no query for this, but such a runtime
/// cancels a new task before `spawn` returns.
fn is_runtime_shutting_down() -> bool {
    tokio::runtime::Handle::try_current().is_ok_and(|runtime| {
        let task = runtime.spawn(std::future::pending::<()>());
        let is_cancelled = task.is_finished();
        task.abort();
        is_cancelled
    })
}

async fn send_keepalives(state: Arc<Mutex<State>>, index: usize, id: FlowId, interval: Duration) {
    loop {
        let idle_time = {
            let (state, now) = (&mut *state.lock(), read_clock());
            let is_open = |slot: &&mut FlowSlot| slot.id == id && slot.phase == FlowPhase::Open;
            let Some(slot) = state.flows.get_mut(index).filter(is_open) else {
                return;
            };
            if now - slot.last_event_time >= interval {
                slot.last_event_time = now;
                state.stack.send_keepalive(now, id);
                state.wake_driver();
            }
            now - state.flows[index].last_event_time
        };
        tokio::time::sleep(interval - idle_time).await;
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.keepalive_task.take().inspect(AbortHandle::abort);
        let is_reset =
            self.is_reset_on_drop || std::thread::panicking() || self.is_drop_truncating();
        let mut state = self.shared.state.lock();
        let slot = state.flows.remove(self.index);
        if is_reset {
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
