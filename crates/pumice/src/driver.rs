//! The task that moves datagrams between the socket and the stack, and runs its timers.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use parking_lot::Mutex;
use pumice_agent::{AgentState, FlowError, Stack};
use pumice_io::{
    BusyPoll, ReadReadiness, ReceiveBatch, SendBatch, Transmit, UdpSocket, get_send_queue_length,
    read_clock,
};
use pumice_wire::Instant;
use tokio::sync::watch;
use tokio::task::coop;
use tokio::time::Sleep;

use crate::credential::CredentialWatcher;
use crate::resolver::{LookupTrigger, Resolver};
use crate::state::State;
use crate::underlay::AddressMonitor;
use crate::uplink::UplinkMonitor;

/// Messages of one turn. With GRO each holds up to 64 KiB, so a turn handles at most 1 MiB.
const RECEIVE_MESSAGE_COUNT: usize = 16;
/// While datagrams are queued, turns follow each other up to these limits. A yield waits for every
/// other task of the runtime, so they bound the endpoint's share of one pass of the scheduler.
const MAX_BURST_TURN_COUNT: usize = 64;
const MAX_BURST_BYTES: usize = 256 << 10;
/// A closed flow lingers for 1 s, to answer a peer that has missed the last ACK.
const LINGER_TIMEOUT: Duration = Duration::from_millis(1100);
/// How long the goodbye is repeated.
const GOODBYE_DURATION: Duration = Duration::from_millis(100);
/// Keeps the timer finite while the stack has no deadline.
const MAX_SLEEP: Duration = Duration::from_secs(24 * 3600);

/// How far the close of an endpoint has come.
#[derive(Clone, Copy)]
enum ClosePhase {
    Open,
    Lingering { deadline: Instant },
    Resetting,
    Leaving { deadline: Instant },
}

pub(crate) struct Driver {
    state: Arc<Mutex<State>>,
    socket: UdpSocket,
    readiness: ReadReadiness,
    receive_batch: ReceiveBatch,
    /// The length of the last turn's datagrams.
    received_bytes: usize,
    /// Whether the last turn filled `receive_batch`.
    has_queued_datagrams: bool,
    send_batch: SendBatch,
    uplink: UplinkMonitor,
    timer: Pin<Box<Sleep>>,
    /// The value of `timer`, which is only moved earlier until it fires.
    timer_deadline: Instant,
    busy_poll: BusyPoll,
    address_monitor: AddressMonitor,
    lookup_trigger: LookupTrigger,
    wakers: Vec<Waker>,
    close_phase: ClosePhase,
    /// Its receivers see the channel close when the driver has ended.
    is_ready: watch::Sender<bool>,
}

impl Driver {
    pub fn new(
        state: Arc<Mutex<State>>,
        socket: UdpSocket,
        busy_poll: BusyPoll,
        lookup_trigger: LookupTrigger,
        is_ready: watch::Sender<bool>,
    ) -> io::Result<Self> {
        let is_outside = (state.lock().stack.get_agent().get_config().credential).is_none();
        Ok(Self {
            state,
            readiness: ReadReadiness::register(&socket)?,
            socket,
            receive_batch: ReceiveBatch::for_gro(RECEIVE_MESSAGE_COUNT),
            received_bytes: 0,
            has_queued_datagrams: false,
            send_batch: SendBatch::new(),
            uplink: UplinkMonitor::default(),
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
            timer_deadline: Instant::ZERO,
            busy_poll,
            address_monitor: match is_outside {
                true => AddressMonitor::with_notifications(),
                false => AddressMonitor::default(),
            },
            lookup_trigger,
            wakers: Vec::new(),
            close_phase: ClosePhase::Open,
            is_ready,
        })
    }

    /// Runs until the endpoint has closed, or the cluster has fenced or revoked it, or given its host other claims.
    pub async fn run(mut self, mut resolver: Resolver, mut credential_watcher: CredentialWatcher) {
        let state = self.state.clone();
        let source = state.clone();
        credential_watcher
            .set_gateway_source(move || source.lock().stack.get_agent().iter_gateways().collect());
        let other_claims = credential_watcher
            .wait_for_other_claims(|| state.lock().stack.get_agent().list_gateways_if_cut_off());
        let update_seeds = async {
            loop {
                let seeds = resolver.wait_for_change().await;
                let mut state = state.lock();
                state.stack.set_seeds(read_clock(), &seeds);
                state.wake_driver();
            }
        };
        let update_keys = async {
            loop {
                let credential = credential_watcher.wait_for_change().await;
                let mut state = state.lock();
                state.stack.replace_keys(read_clock(), &credential);
                state.wake_driver();
            }
        };
        let run_turns = async {
            while coop::unconstrained(poll_fn(|context| self.poll_burst(context))).await {
                tokio::task::yield_now().await;
            }
        };
        tokio::select! {
            biased;
            () = run_turns => {}
            () = update_seeds => {}
            () = update_keys => {}
            () = other_claims => {}
        }
    }

    /// Runs turns while datagrams are queued, and returns the result of the last.
    fn poll_burst(&mut self, context: &mut Context<'_>) -> Poll<bool> {
        let mut burst_bytes = 0;
        for _ in 0..MAX_BURST_TURN_COUNT {
            if !ready!(self.poll_turn(context)) {
                return Poll::Ready(false);
            }
            burst_bytes += self.received_bytes;
            if !self.has_queued_datagrams || burst_bytes >= MAX_BURST_BYTES {
                break;
            }
        }
        Poll::Ready(true)
    }

    /// Runs one turn. Returns `true` if the next one is due at once, and `false` at the end.
    fn poll_turn(&mut self, context: &mut Context<'_>) -> Poll<bool> {
        let Ok(has_datagrams) = self.receive_datagrams(context) else {
            return Poll::Ready(false);
        };
        let shared_state = self.state.clone();
        let mut state = shared_state.lock();
        let now = read_clock();
        state.driver_waker = None;
        self.received_bytes = 0;
        self.has_queued_datagrams = has_datagrams && self.receive_batch.is_full();
        if has_datagrams {
            for (source, datagram) in self.receive_batch.iter() {
                self.received_bytes += datagram.len();
                state.stack.handle_datagram(now, source, datagram);
            }
        }
        self.address_monitor.poll_notifications(context);
        if let Some(address) =
            (self.address_monitor).poll_local_address(now, &self.socket, state.stack.get_agent())
        {
            state.stack.set_local_address(now, address);
            if self.address_monitor.take_route_change() {
                state.stack.handle_route_change(now);
            }
        }
        let is_timer_due = now >= self.timer_deadline;
        if is_timer_due {
            state.stack.handle_timeout(now);
            (self.lookup_trigger).request_lookup_if_needed(state.stack.get_agent());
        }
        state.dispatch_events(now, &mut self.wakers);
        let close_deadline = self.advance_lifecycle(&mut state, now);
        if self.transmit(&mut state.stack, now) || has_datagrams {
            self.busy_poll.record_activity(now);
        }
        state.dispatch_events(now, &mut self.wakers);
        let stack_deadline = state.stack.get_deadline().unwrap_or(Instant::MAX);
        state.driver_waker = Some(context.waker().clone());
        drop(state);
        self.wakers.drain(..).for_each(Waker::wake);

        let Some(close_deadline) = close_deadline else {
            return Poll::Ready(false);
        };
        let deadline = stack_deadline.min(close_deadline).min(now + MAX_SLEEP);
        if is_timer_due || deadline < self.timer_deadline {
            self.timer_deadline = deadline;
            (self.timer.as_mut()).reset(tokio::time::Instant::now() + (deadline - now));
        }
        if deadline <= now || self.timer.as_mut().poll(context).is_ready() {
            self.timer_deadline = Instant::ZERO;
            return Poll::Ready(true);
        }
        if self.busy_poll.begin_poll(now) {
            return Poll::Ready(true);
        }
        self.readiness.poll_ready(context).map(|_| true)
    }

    /// Returns whether `receive_batch` was refilled. Fails if the runtime is shutting down.
    fn receive_datagrams(&mut self, context: &mut Context<'_>) -> io::Result<bool> {
        let Poll::Ready(mut readiness) = self.readiness.poll_ready(context)? else {
            return Ok(false);
        };
        match self.receive_batch.receive(&self.socket) {
            // A short batch has drained the queue, so the next datagram raises a new event.
            Ok(_) if !self.receive_batch.is_full() => readiness.clear_ready(),
            Ok(_) => {}
            Err(error) => tracing::debug!(%error, "cannot receive from the UDP socket"),
        }
        Ok(true)
    }

    /// Returns whether the stack had anything to send.
    fn transmit(&mut self, stack: &mut Stack, now: Instant) -> bool {
        let is_congested = self.uplink.check_congestion(
            now,
            || get_send_queue_length(&self.socket).unwrap_or(0),
            || stack.get_agent().count_silent_gateways(),
        );
        stack.set_throttled(is_congested);
        let mut has_sent = false;
        stack.flush(now, |transmits| {
            has_sent = true;
            let transmits =
                transmits.inspect(|transmit| self.uplink.record_sent(transmit.bytes.len()));
            let transmits = transmits.map(|transmit| Transmit {
                destination: transmit.destination,
                payload: transmit.bytes,
                is_coalescible: transmit.is_bundled,
            });
            let report = self.send_batch.send(&self.socket, transmits);
            if let Some(error) = report.last_error {
                tracing::debug!(report.dropped_count, %error, "cannot send to the UDP socket");
            }
        });
        has_sent
    }

    /// Follows the agent's state and a requested close. Returns when the close needs the next
    /// turn, or `None` if the driver must end.
    fn advance_lifecycle(&mut self, state: &mut State, now: Instant) -> Option<Instant> {
        let status = state.stack.get_status();
        match status.state {
            AgentState::Ready if status.has_heard_gateway && !*self.is_ready.borrow() => {
                self.is_ready.send_replace(true);
            }
            AgentState::Fenced => state.stop(FlowError::Fenced),
            AgentState::Revoked => state.stop(FlowError::Revoked),
            _ => {}
        }
        if state.stop_cause.is_some() {
            return None;
        }
        let Some(mut close_deadline) = state.close_deadline else {
            return Some(Instant::MAX);
        };
        if let Some(extension) = state.close_extension
            && close_deadline <= now
            && status.active_flow_count
                > status.handshake_count + state.stack.count_delivered_orphans()
        {
            close_deadline = *state.close_deadline.insert(now + extension);
        }
        loop {
            self.close_phase = match self.close_phase {
                ClosePhase::Open
                    if status.active_flow_count > status.handshake_count
                        && now < close_deadline =>
                {
                    return Some(close_deadline);
                }
                ClosePhase::Open => ClosePhase::Lingering {
                    deadline: close_deadline.min(now + LINGER_TIMEOUT),
                },
                ClosePhase::Lingering { deadline } if status.flow_count > 0 && now < deadline => {
                    return Some(deadline);
                }
                ClosePhase::Lingering { .. } => {
                    state.stack.reset_flows(now);
                    ClosePhase::Resetting
                }
                ClosePhase::Resetting => {
                    if let Some(deadline) = state.stack.poll_reset_deadline(now) {
                        return Some(deadline);
                    }
                    state.stack.leave(now);
                    ClosePhase::Leaving {
                        deadline: now + GOODBYE_DURATION,
                    }
                }
                ClosePhase::Leaving { deadline } => return (now < deadline).then_some(deadline),
            };
        }
    }
}

impl Drop for Driver {
    /// If the runtime shuts down under an open endpoint, each peer is sent one reset.
    fn drop(&mut self) {
        let shared_state = self.state.clone();
        let mut state = shared_state.lock();
        if state.stop_cause.is_none() && !matches!(self.close_phase, ClosePhase::Leaving { .. }) {
            let now = read_clock();
            state.stack.leave(now);
            self.transmit(&mut state.stack, now);
        }
        state.stop(FlowError::Aborted);
    }
}
