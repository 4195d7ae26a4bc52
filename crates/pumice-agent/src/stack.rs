//! The agent with the built-in TCP above it.

mod application;
mod buffer_budget;
mod sockets;

use std::net::SocketAddr;

use pumice_wire::{Credential, Incarnation, InnerAddress, Instant, Origin, ServiceId, SessionId};

use self::sockets::Sockets;
use crate::{
    Agent, AgentConfig, Ending, FlowError, FlowId, FlowInfo, ListenError, Listener, NoticeKind,
    Status, Transmit,
};

/// Something that happened to a flow.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// The flow.
    pub flow: FlowId,
    /// The application's token for the flow. It is 0 for an accepted flow until it is set.
    pub token: u64,
    /// What happened.
    pub kind: EventKind,
}

/// The kinds of [`Event`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventKind {
    /// A flow from [`Stack::connect`] or [`Stack::admit`] is established.
    Connected,
    /// A listener has a new established or deferred flow. An inside acceptor learns its origin.
    Accepted(Option<Origin>),
    /// Data or the end of the stream has arrived.
    Readable,
    /// A write that found the send buffer full may now continue.
    Writable,
    /// The peer has acknowledged every byte written so far. It repeats for the first FIN.
    Acknowledged,
    /// Both directions are closed. Unread data stays readable.
    Closed,
    /// The flow has failed. Data that arrived in order stays readable.
    Failed(FlowError),
}

/// An endpoint with its own TCP: one UDP socket's worth of flows, without the socket.
///
/// # Calling contract
///
/// Each turn of the event loop does these steps in order:
///
/// 1. [`handle_datagram`](Self::handle_datagram) for a bounded batch of received datagrams.
/// 2. [`handle_timeout`](Self::handle_timeout), which is cheap when nothing is due.
/// 3. [`poll_event`](Self::poll_event) until it returns `None`, with any calls on flows.
/// 4. [`flush`](Self::flush), and then wait until [`get_deadline`](Self::get_deadline).
///
/// The application releases every flow with [`close`](Self::close) or [`abort`](Self::abort),
/// after `Closed` and `Failed` too.
#[derive(Debug)]
pub struct Stack {
    agent: Agent,
    sockets: Sockets,
}

impl Stack {
    /// Starts an endpoint. `random_seed` must be secret and never reused. The MSS of `tcp_config`
    /// is replaced with the one that fits `config.path_mtu`.
    pub fn new(
        config: AgentConfig,
        tcp_config: pumice_tcp::Config,
        random_seed: [u8; 32],
        wall_clock_millis: u64,
        now: Instant,
    ) -> Self {
        let mut agent = Agent::new(config, random_seed, wall_clock_millis, now);
        agent.is_flight_repeated = !agent.get_config().is_plain_peer;
        let sockets = Sockets::new(tcp_config, agent.fork_rng(), agent.get_config());
        Self { agent, sockets }
    }

    /// Starts to load the flows of `datagrams`, which are about to be handled, and passes their
    /// likely tokens to `prefetch_token`. This changes nothing but the time that they take.
    pub fn prefetch_flows<'a>(
        &self,
        datagrams: impl Iterator<Item = &'a [u8]>,
        mut prefetch_token: impl FnMut(u64),
    ) {
        let flows = &self.agent.flows;
        self.agent.prefetch_frames(datagrams, |indexes| {
            self.sockets.prefetch_sockets(indexes.iter().copied());
            self.agent.prefetch_hosts(indexes.iter().copied());
            indexes
                .iter()
                .for_each(|index| prefetch_token(flows[*index].token));
        });
    }

    /// Starts to load `ids`, ahead of calls on them.
    pub fn prefetch_handles(&self, ids: impl Iterator<Item = FlowId> + Clone) {
        self.sockets.prefetch_sockets(ids.map(|id| id.index));
    }

    /// Handles one UDP payload.
    pub fn handle_datagram(&mut self, now: Instant, source: SocketAddr, bytes: &[u8]) {
        let sockets = &mut self.sockets;
        self.agent
            .handle_datagram(now, source, bytes, &mut |delivery| {
                sockets.handle_delivery(now, &delivery);
            });
        self.sockets.sequence_mask = self.agent.random_mask as u32;
        // Endings precede notices, so that a later frame of the same datagram cannot fail a flow that has
        // closed.
        self.end_flows(now);
        self.handle_notices(now);
    }

    fn end_flows(&mut self, now: Instant) {
        while let Some((id, ending)) = self.sockets.endings.pop() {
            self.agent.end_flow(now, id, ending);
        }
    }

    /// When [`handle_timeout`](Self::handle_timeout) is due. Valid after [`flush`](Self::flush).
    pub fn get_deadline(&self) -> Option<Instant> {
        let deadline = self.sockets.timers.get_deadline();
        let tcp_deadline = (deadline != Instant::MAX).then_some(deadline);
        self.agent
            .get_deadline()
            .into_iter()
            .chain(tcp_deadline)
            .min()
    }

    /// Runs the timers that have expired at `now`.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.agent.handle_timeout(now);
        let notices = self.agent.notices.iter();
        (self.sockets).prefetch_sockets(notices.map(|notice| notice.flow.index));
        self.handle_notices(now);
        self.sockets.handle_timeout(now);
        self.end_flows(now);
    }

    /// The next event.
    pub fn poll_event(&mut self) -> Option<Event> {
        let (flow, kind) = self.sockets.poll_event()?;
        let token = self.agent.get_token(flow)?;
        Some(Event { flow, token, kind })
    }

    /// Sets whether flushes hold back bulk data, because the host's own link has a queue.
    pub fn set_throttled(&mut self, is_throttled: bool) {
        self.sockets.is_throttled = is_throttled;
    }

    /// Passes the datagrams that are ready to `send`, unless there are none.
    pub fn flush(
        &mut self,
        now: Instant,
        send: impl FnOnce(&mut dyn Iterator<Item = Transmit<'_>>),
    ) {
        self.sockets.send_segments(now, &mut self.agent);
        self.agent.flush(send);
    }

    fn handle_notices(&mut self, now: Instant) {
        while let Some(notice) = self.agent.poll_notice() {
            let id = notice.flow;
            let Some(socket) = self.sockets.get_mut(id) else {
                continue;
            };
            match notice.kind {
                NoticeKind::Resend => {
                    socket.connection.resend(now);
                    self.sockets.mark_dirty(id);
                }
                NoticeKind::Failed(error) => {
                    if !socket.connection.has_ended() {
                        self.sockets.fail_socket(id, error);
                    }
                    self.agent.end_flow(now, id, Ending::Aborted);
                }
                NoticeKind::Expired if socket.is_released || !socket.is_announced => {
                    self.forget(id)
                }
                NoticeKind::Expired => socket.is_expired = true,
                NoticeKind::BackupReplaced => {}
            }
        }
    }

    /// See [`Agent::listen`].
    pub fn listen(&mut self, now: Instant, listener: Listener) -> Result<(), ListenError> {
        self.agent.listen(now, listener)
    }

    /// See [`Agent::set_weight`].
    pub fn set_weight(&mut self, now: Instant, address: InnerAddress, weight: u16) {
        self.agent.set_weight(now, address, weight);
    }

    /// See [`Agent::replace_keys`].
    pub fn replace_keys(&mut self, now: Instant, credential: &Credential) {
        self.agent.replace_keys(now, credential);
    }

    /// See [`Agent::set_healthy`].
    pub fn set_healthy(&mut self, now: Instant, address: InnerAddress, is_healthy: bool) {
        self.agent.set_healthy(now, address, is_healthy);
    }

    /// See [`Agent::schedule_resets`].
    pub fn schedule_resets(&mut self, port: u16, period: Option<std::time::Duration>) {
        self.agent.schedule_resets(port, period);
    }

    /// See [`Agent::is_service_unknown`].
    pub fn is_service_unknown(&self, service: ServiceId) -> bool {
        self.agent.is_service_unknown(service)
    }

    /// See [`Agent::stop_listening`].
    pub fn stop_listening(&mut self, now: Instant, address: InnerAddress) {
        self.agent.stop_listening(now, address);
    }

    /// Mixes `value` into later nonces and sequence numbers. Call it before each
    /// [`connect`](Self::connect), with a value that a restored snapshot of the process does not repeat.
    pub fn add_entropy(&mut self, value: u64) {
        self.agent.random_mask ^= value;
        self.sockets.sequence_mask = self.agent.random_mask as u32;
    }

    /// See [`Agent::set_seeds`].
    pub fn set_seeds(&mut self, now: Instant, seeds: &[SocketAddr]) {
        self.agent.set_seeds(now, seeds);
    }

    /// See [`Agent::refresh_gateways`].
    pub fn refresh_gateways(&mut self, now: Instant) {
        self.agent.refresh_gateways(now);
    }

    /// Says goodbye, and resets every flow but the closed ones that have delivered everything. Keep
    /// driving the stack for about 100 ms afterwards.
    pub fn leave(&mut self, now: Instant) {
        self.forget_delivered_orphans();
        self.agent.leave(now);
        self.handle_notices(now);
    }

    /// Resets the flows that [`Self::leave`] would, but repeats the resets and says no goodbye yet.
    pub fn reset_flows(&mut self, now: Instant) {
        self.forget_delivered_orphans();
        self.agent.reset_flows(now);
        self.handle_notices(now);
        self.sockets.send_segments(now, &mut self.agent);
    }

    /// See [`Agent::poll_reset_deadline`].
    pub fn poll_reset_deadline(&mut self, now: Instant) -> Option<Instant> {
        self.agent.poll_reset_deadline(now)
    }

    fn forget_delivered_orphans(&mut self) {
        for id in self.sockets.list_delivered_orphans() {
            self.forget(id);
        }
    }

    /// See [`Agent::get_status`].
    pub fn get_status(&self) -> Status {
        Status {
            buffer_bytes: self.sockets.budget.used_bytes,
            ..self.agent.get_status()
        }
    }

    /// See [`Agent::get_incarnation`].
    pub fn get_incarnation(&self) -> Incarnation {
        self.agent.get_incarnation()
    }

    /// The agent below the TCP, for inspection.
    pub fn get_agent(&self) -> &Agent {
        &self.agent
    }

    /// The agent, for its calls about UDP and ping. The stack makes all others.
    pub fn get_agent_mut(&mut self) -> &mut Agent {
        &mut self.agent
    }

    /// See [`Agent::replace_config_copy`].
    pub fn replace_config_copy(
        &mut self,
        now: Instant,
        bytes: &[u8],
    ) -> Result<(), pumice_wire::ParseError> {
        self.agent.replace_config_copy(now, bytes)
    }

    /// See [`Agent::handle_route_change`].
    pub fn handle_route_change(&mut self, now: Instant) {
        self.agent.handle_route_change(now);
    }

    /// See [`Agent::set_local_address`].
    pub fn set_local_address(&mut self, now: Instant, address: SocketAddr) {
        self.agent.set_local_address(now, address);
    }

    /// See [`Agent::get_flow_info`].
    pub fn get_flow_info(&self, id: FlowId) -> Option<FlowInfo> {
        self.agent.get_flow_info(id)
    }

    /// The flow with this session id or nonce, and its token.
    pub fn find_flow(&self, session_id: SessionId) -> Option<(FlowId, u64)> {
        let id = self.agent.find_flow(session_id)?;
        Some((id, self.agent.get_token(id)?))
    }

    /// See [`Agent::is_awaiting_answer`].
    pub fn is_awaiting_answer(&self, id: FlowId) -> bool {
        self.agent.is_awaiting_answer(id)
    }

    /// See [`Agent::set_token`]. Events that are already queued get the new token too.
    pub fn set_token(&mut self, id: FlowId, token: u64) {
        self.agent.set_token(id, token);
    }

    /// See [`Agent::get_backup`].
    pub fn get_backup(&self, id: FlowId) -> &[u8] {
        self.agent.get_backup(id)
    }

    /// See [`Agent::set_backup`].
    #[cfg(feature = "fault-injection")]
    pub fn set_backup(&mut self, id: FlowId, bytes: &[u8]) {
        self.agent.set_backup(id, bytes);
    }
}
