//! The state that an endpoint's handles share with its driver.
//!
//! One mutex guards the stack and every waker. A handle that finds nothing to do stores its waker
//! before it unlocks, and events are dispatched only under the lock, so no wake-up is lost.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use pumice_agent::{Event, EventKind, FlowError, FlowId, Stack};
use pumice_io::read_clock;
use pumice_wire::{InnerAddress, Instant, Origin, ServiceId};
use slab::Slab;

use crate::datagram_ports::DatagramPorts;
use crate::error::convert_flow_error;

pub(crate) struct State {
    pub stack: Stack,
    /// A flow's token is its index here.
    pub flows: Slab<FlowSlot>,
    pub listeners: Slab<ListenerSlot>,
    pub datagram_ports: DatagramPorts,
    /// The service of each port that has had a listener. It never changes, since a handshake may
    /// outlive its listener and is matched to a later one by its port.
    pub port_services: BTreeMap<u16, Option<ServiceId>>,
    /// Present while the driver sleeps.
    pub driver_waker: Option<Waker>,
    /// When a close that has begun resets the remaining flows.
    pub close_deadline: Option<Instant>,
    /// What is added to an expired `close_deadline` while a flow has data to deliver.
    pub close_extension: Option<Duration>,
    /// Why the endpoint no longer carries flows.
    pub stop_cause: Option<FlowError>,
}

pub(crate) struct FlowSlot {
    pub id: FlowId,
    pub phase: FlowPhase,
    pub was_established: bool,
    /// Whether a read or a write has returned the failure.
    pub is_failure_reported: bool,
    /// The start of the idle time that keepalives measure.
    pub last_event_time: Instant,
    pub read_waker: Option<Waker>,
    pub write_waker: Option<Waker>,
    /// Woken when `phase` changes.
    pub phase_waker: Option<Waker>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FlowPhase {
    Connecting,
    Open,
    Closed,
    Failed(FlowError),
}

pub(crate) struct ListenerSlot {
    pub address: InnerAddress,
    pub backlog: VecDeque<AcceptedFlow>,
    pub waker: Option<Waker>,
    pub weight: u16,
    pub max_backlog_length: usize,
    /// Whether the stack has the weight 0 in place of `weight`, because of the backlog.
    pub is_full: bool,
}

pub(crate) struct AcceptedFlow {
    pub index: usize,
    pub local_address: SocketAddr,
    pub peer_address: SocketAddr,
    pub origin: Option<Origin>,
}

impl State {
    pub fn new(stack: Stack) -> Self {
        Self {
            stack,
            flows: Slab::new(),
            listeners: Slab::new(),
            datagram_ports: DatagramPorts::default(),
            port_services: BTreeMap::new(),
            driver_waker: None,
            close_deadline: None,
            close_extension: None,
            stop_cause: None,
        }
    }

    /// Makes the driver transmit what the caller has queued in the stack.
    pub fn wake_driver(&mut self) {
        if let Some(waker) = self.driver_waker.take() {
            waker.wake();
        }
    }

    /// Fails if the endpoint opens and accepts no more flows.
    pub fn check_open(&self) -> io::Result<()> {
        match self.stop_cause {
            Some(cause @ (FlowError::Fenced | FlowError::Revoked)) => {
                Err(convert_flow_error(cause))
            }
            None if self.close_deadline.is_none() => Ok(()),
            _ => Err(io::Error::new(
                io::ErrorKind::NotConnected,
                "the endpoint is closed",
            )),
        }
    }

    pub fn insert_flow(&mut self, now: Instant, id: FlowId, phase: FlowPhase) -> usize {
        let index = self.flows.insert(FlowSlot {
            id,
            phase,
            was_established: phase == FlowPhase::Open,
            is_failure_reported: false,
            last_event_time: now,
            read_waker: None,
            write_waker: None,
            phase_waker: None,
        });
        self.stack.set_token(id, index as u64);
        index
    }

    /// Stops accepting flows, and lets the driver leave once the open ones have ended.
    pub fn begin_close(&mut self, timeout: Duration) {
        let deadline = read_clock() + timeout;
        self.close_deadline = Some(self.close_deadline.unwrap_or(deadline).min(deadline));
        self.stop_listeners();
    }

    /// Fails every flow that has not ended, and every later call.
    pub fn stop(&mut self, cause: FlowError) {
        let cause = *self.stop_cause.get_or_insert(cause);
        self.stop_listeners();
        let mut wakers = Vec::new();
        for (_, flow) in &mut self.flows {
            flow.set_phase(FlowPhase::Failed(cause), &mut wakers);
        }
        wakers.into_iter().for_each(Waker::wake);
    }

    fn stop_listeners(&mut self) {
        (self.datagram_ports).stop_sockets(read_clock(), self.stack.get_agent_mut());
        let indices: Vec<_> = self.listeners.iter().map(|(index, _)| index).collect();
        indices
            .into_iter()
            .for_each(|index| self.stop_listener(index));
    }

    /// Withdraws the listener and resets the flows in its backlog.
    pub fn stop_listener(&mut self, index: usize) {
        let now = read_clock();
        let listener = &mut self.listeners[index];
        self.stack.stop_listening(now, listener.address);
        self.stack.set_deferred_port(listener.address.port, false);
        for accepted in listener.backlog.drain(..) {
            self.stack.abort(now, self.flows.remove(accepted.index).id);
        }
        if let Some(waker) = listener.waker.take() {
            waker.wake();
        }
        self.wake_driver();
    }

    /// Applies the stack's events, and appends the tasks that they concern to `wakers`.
    pub fn dispatch_events(&mut self, now: Instant, wakers: &mut Vec<Waker>) {
        (self.datagram_ports).dispatch_notices(now, self.stack.get_agent_mut(), wakers);
        while let Some(Event { flow, token, kind }) = self.stack.poll_event() {
            if let EventKind::Accepted(origin) = kind {
                if self.enqueue_accepted(now, flow, origin, wakers).is_none() {
                    self.stack.abort(now, flow);
                }
                continue;
            }
            let Some(slot) = self
                .flows
                .get_mut(token as usize)
                .filter(|slot| slot.id == flow)
            else {
                continue;
            };
            slot.last_event_time = now;
            match kind {
                EventKind::Readable => wakers.extend(slot.read_waker.take()),
                EventKind::Writable => wakers.extend(slot.write_waker.take()),
                EventKind::Connected => slot.set_phase(FlowPhase::Open, wakers),
                EventKind::Closed => slot.set_phase(FlowPhase::Closed, wakers),
                EventKind::Failed(error) => slot.set_phase(FlowPhase::Failed(error), wakers),
                EventKind::Acknowledged | EventKind::Accepted(_) => {}
            }
        }
    }

    /// Returns `None` if no listener matches the flow.
    fn enqueue_accepted(
        &mut self,
        now: Instant,
        id: FlowId,
        origin: Option<Origin>,
        wakers: &mut Vec<Waker>,
    ) -> Option<()> {
        self.check_open().ok()?;
        let info = self.stack.get_flow_info(id)?;
        let tuple = info.tuple;
        let (listener_index, _) = (self.listeners.iter())
            .filter(|(_, ListenerSlot { address, .. })| {
                *address == tuple.source
                    || (address.port == tuple.source.port && address.ip.is_unspecified())
            })
            .min_by_key(|(_, listener)| listener.address.ip.is_unspecified())?;
        let phase = match self.stack.is_deferred(id) {
            true => FlowPhase::Connecting,
            false => FlowPhase::Open,
        };
        let index = self.insert_flow(now, id, phase);
        let listener = &mut self.listeners[listener_index];
        listener.backlog.push_back(AcceptedFlow {
            index,
            local_address: tuple.source.into(),
            // A plain client's inner port differs if it uses one port for two addresses of the service.
            peer_address: info.plain_tuple.unwrap_or(tuple).destination.into(),
            origin,
        });
        wakers.extend(listener.waker.take());
        self.limit_backlog(listener_index);
        Some(())
    }

    /// Stops new connections while a listener's backlog is at its limit, until it has halved.
    pub fn limit_backlog(&mut self, index: usize) {
        let listener = &mut self.listeners[index];
        let is_full = match listener.is_full {
            true => listener.backlog.len() > listener.max_backlog_length / 2,
            false => listener.backlog.len() >= listener.max_backlog_length,
        };
        if std::mem::replace(&mut listener.is_full, is_full) != is_full {
            self.apply_weight(index);
        }
    }

    pub fn apply_weight(&mut self, index: usize) {
        let listener = &self.listeners[index];
        let weight = if listener.is_full { 0 } else { listener.weight };
        self.stack
            .set_weight(read_clock(), listener.address, weight);
        self.wake_driver();
    }
}

impl FlowSlot {
    /// Waits for the phase `expected`, or a failure.
    pub fn poll_phase(
        &mut self,
        context: &mut Context<'_>,
        expected: FlowPhase,
    ) -> Poll<io::Result<()>> {
        match self.phase {
            FlowPhase::Failed(error) => Poll::Ready(Err(convert_flow_error(error))),
            phase if phase == expected => Poll::Ready(Ok(())),
            _ => {
                self.phase_waker = Some(context.waker().clone());
                Poll::Pending
            }
        }
    }

    /// `Closed` and `Failed` are final.
    pub fn set_phase(&mut self, phase: FlowPhase, wakers: &mut Vec<Waker>) {
        if matches!(self.phase, FlowPhase::Connecting | FlowPhase::Open) {
            self.phase = phase;
            self.was_established |= phase == FlowPhase::Open;
            let slots = [
                &mut self.read_waker,
                &mut self.write_waker,
                &mut self.phase_waker,
            ];
            wakers.extend(slots.into_iter().filter_map(Option::take));
        }
    }
}

/// The handles' reference to the state. When the last one is dropped, the endpoint closes.
pub(crate) struct SharedState {
    pub state: Arc<Mutex<State>>,
    /// How long that close waits for flows that have delivered their data.
    pub close_timeout: Duration,
    pub runtime: tokio::runtime::Handle,
}

impl Drop for SharedState {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        if state.close_deadline.is_none() {
            // A flow with data to deliver has its own timeouts, for silence and for a zero window.
            state.close_extension = Some(self.close_timeout);
            state.begin_close(self.close_timeout);
        }
        state.wake_driver();
    }
}
