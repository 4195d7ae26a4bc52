//! The TCP connections of a stack, in an array parallel to the agent's flows.

use std::collections::VecDeque;

use pumice_memory::prefetch::{BATCH_LENGTH, prefetch_value};
use pumice_tcp::{Config, Connection, Events, State};
use pumice_wire::{Instant, Origin, SegmentHeader, SequenceNumber, get_max_segment_size};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use super::EventKind;
use super::buffer_budget::BufferBudget;
use crate::agent::compute_initial_sequence;
use crate::flow::Flow;
use crate::timer_queue::{Timer, TimerQueue};
use crate::{Agent, AgentConfig, Delivery, Ending, FlowError, FlowId};

#[derive(Debug)]
pub(super) struct Socket {
    pub connection: Connection,
    timer: Timer,
    serial: u32,
    /// This connection's part of the [`BufferBudget`].
    buffer_charge: u16,
    /// The allowance that was last reported to the writer, which the next write may still use.
    pub granted_allowance_log2: u8,
    pub error: Option<FlowError>,
    pub is_ipv6: bool,
    /// Whether the application has, or is about to get, the handle.
    pub is_announced: bool,
    pub is_released: bool,
    pub is_expired: bool,
    pub is_write_blocked: bool,
    is_dirty: bool,
    has_readable_event: bool,
}

impl Socket {
    /// The bytes that a write may add while the send buffer may hold `allowance`.
    #[inline]
    pub fn get_writable_length(&self, config: &Config, allowance: usize) -> usize {
        let free_length = allowance.saturating_sub(self.connection.get_unacknowledged_length());
        free_length.min(self.connection.get_writable_length(config))
    }

    /// See [`Stack::peek`](super::Stack::peek).
    #[inline]
    pub fn peek(&self) -> Result<Option<&[u8]>, FlowError> {
        match (self.connection.peek(), self.error) {
            ([], _) if self.connection.is_at_end_of_stream() => Ok(Some(&[])),
            ([], Some(error)) => Err(error),
            ([], None) => Ok(None),
            (bytes, _) => Ok(Some(bytes)),
        }
    }
}

// An idle flow costs at most 512 bytes. Each of its two index entries takes up to 12.
const _: () = assert!(size_of::<Option<Socket>>() + size_of::<Flow>() + 2 * 12 <= 512);

/// An [`EventKind`] without its large payload.
#[derive(Clone, Copy, Debug)]
enum PendingEvent {
    Connected,
    Accepted,
    Readable,
    Writable,
    Acknowledged,
    Closed,
    Failed(FlowError),
}

/// A SYN that is answered only once the application admits it.
#[derive(Debug)]
pub(super) struct DeferredSyn {
    pub header: SegmentHeader,
    /// Whether the application's server has left its own connection attempt unanswered.
    pub is_server_busy: bool,
    /// Whether the latest copy of the SYN has been reported as dropped.
    is_reported: bool,
}

#[derive(Debug)]
pub(super) struct Sockets {
    sockets: Vec<Option<Socket>>,
    /// For inner IPv4 and IPv6, which differ in their MSS.
    configs: [Config; 2],
    rng: ChaCha8Rng,
    /// From the agent's `random_mask`.
    pub sequence_mask: u32,
    pub timers: TimerQueue,
    pub budget: BufferBudget,
    /// The sockets that may have a segment to send.
    dirty_ids: Vec<FlowId>,
    events: VecDeque<(FlowId, PendingEvent)>,
    /// Kept from the SYN until the `Accepted` event.
    origins: hashbrown::HashMap<FlowId, Origin>,
    /// Connections that have ended during the current datagram or timeout.
    pub endings: Vec<(FlowId, Ending)>,
    /// The local ports whose handshakes wait for the application.
    pub deferred_ports: Vec<u16>,
    /// The SYNs that have no answer until the application admits or aborts their flows.
    pub deferred_syns: hashbrown::HashMap<FlowId, DeferredSyn>,
    /// For each full receive buffer, the next segment. Linux repeats that only after a timeout, which
    /// doubles while the buffer is full, unless an acknowledgment of the whole segment restarts it.
    truncated_segments: hashbrown::HashMap<FlowId, (SegmentHeader, Box<[u8]>)>,
    /// The losses of written data that no socket's `has_delivery_failure` shows any more.
    pub undelivered_count: usize,
    pub is_throttled: bool,
}

impl Sockets {
    pub fn new(config: Config, rng: ChaCha8Rng, agent_config: &AgentConfig) -> Self {
        Self {
            sockets: Vec::new(),
            configs: [true, false].map(|is_ipv4| Config {
                max_segment_size: get_max_segment_size(agent_config.path_mtu, is_ipv4),
                orphan_timeout: agent_config.user_timeout,
                ..config.clone()
            }),
            rng,
            sequence_mask: 0,
            timers: TimerQueue::default(),
            budget: BufferBudget::new(agent_config.max_buffer_bytes),
            dirty_ids: Vec::new(),
            events: VecDeque::new(),
            origins: hashbrown::HashMap::new(),
            endings: Vec::new(),
            deferred_ports: Vec::new(),
            deferred_syns: hashbrown::HashMap::new(),
            truncated_segments: hashbrown::HashMap::new(),
            undelivered_count: 0,
            is_throttled: false,
        }
    }

    pub fn reserve_sockets(&mut self, socket_count: usize) {
        self.sockets.reserve(socket_count);
    }

    pub fn get(&self, id: FlowId) -> Option<&Socket> {
        let socket = self.sockets.get(id.get_index())?.as_ref();
        socket.filter(|socket| socket.serial == id.serial)
    }

    #[inline]
    pub fn get_mut(&mut self, id: FlowId) -> Option<&mut Socket> {
        self.get_with_config(id).map(|(socket, _)| socket)
    }

    #[inline]
    pub fn get_with_config(&mut self, id: FlowId) -> Option<(&mut Socket, &Config)> {
        let socket = self.sockets.get_mut(id.get_index())?.as_mut();
        let socket = socket.filter(|socket| socket.serial == id.serial)?;
        let config = &self.configs[usize::from(socket.is_ipv6)];
        Some((socket, config))
    }

    /// Creates the connection of a new flow: a passive one for `syn`, else an active one.
    pub fn insert(
        &mut self,
        now: Instant,
        id: FlowId,
        is_ipv6: bool,
        syn: Option<&SegmentHeader>,
        origin: Option<&Origin>,
    ) {
        let config = &self.configs[usize::from(is_ipv6)];
        let random_value = self.rng.random::<u32>() ^ self.sequence_mask;
        let socket = Socket {
            connection: match syn {
                Some(syn) => {
                    let sequence = compute_initial_sequence(now, random_value);
                    Connection::accept(config, SequenceNumber(sequence), syn)
                }
                None => Connection::connect(config, SequenceNumber(random_value)),
            },
            timer: Timer::STOPPED,
            serial: id.serial,
            buffer_charge: 0,
            granted_allowance_log2: 0,
            error: None,
            is_ipv6,
            is_announced: syn.is_none(),
            is_released: false,
            is_expired: false,
            is_write_blocked: false,
            is_dirty: false,
            has_readable_event: false,
        };
        if self.sockets.len() <= id.get_index() {
            self.sockets.resize_with(id.get_index() + 1, || None);
        }
        self.sockets[id.get_index()] = Some(socket);
        self.origins.extend(origin.map(|origin| (id, *origin)));
        self.mark_dirty(id);
    }

    pub fn remove(&mut self, id: FlowId) {
        if let Some(socket) = self.get(id) {
            let has_delivery_failure = socket.connection.has_delivery_failure();
            self.budget
                .update_charge(&mut { socket.buffer_charge }, None);
            self.undelivered_count += usize::from(has_delivery_failure);
            self.sockets[id.get_index()] = None;
            self.origins.remove(&id);
            self.deferred_syns.remove(&id);
            self.take_truncated_segment(id);
        }
    }

    /// See [`Stack::get_undelivered_count`](super::Stack::get_undelivered_count).
    pub fn count_undelivered(&self) -> usize {
        let sockets = self.sockets.iter().flatten();
        let failed = sockets.filter(|socket| socket.connection.has_delivery_failure());
        self.undelivered_count + failed.count()
    }

    /// The closed flows that wait only for the peer's FIN.
    pub fn list_delivered_orphans(&self) -> Vec<FlowId> {
        let get_id = |(index, socket): (u32, &Option<Socket>)| {
            let Socket {
                connection, serial, ..
            } = socket.as_ref()?;
            (connection.is_orphan() && connection.get_state() == State::FinWait2).then_some(
                FlowId {
                    index,
                    serial: *serial,
                },
            )
        };
        (0..).zip(&self.sockets).filter_map(get_id).collect()
    }

    /// Charges the budget for the current buffers of `id`. Flushing does so for every dirty socket.
    #[inline]
    pub fn update_charge(&mut self, id: FlowId) {
        if let Some(Some(socket)) = self.sockets.get_mut(id.get_index()) {
            self.budget
                .update_charge(&mut socket.buffer_charge, Some(&socket.connection));
        }
    }

    #[inline]
    pub fn mark_dirty(&mut self, id: FlowId) {
        if let Some(socket) = self.get_mut(id)
            && !std::mem::replace(&mut socket.is_dirty, true)
        {
            self.dirty_ids.push(id);
        }
    }

    /// Resets a connection that has not ended, and tells the application why.
    pub fn fail_socket(&mut self, id: FlowId, error: FlowError) {
        let Some(socket) = self.get_mut(id) else {
            return;
        };
        socket.error = Some(error);
        // Only the peer of a local failure does not know of it yet. The opener of a half-open flow
        // may be a spoofed address, which gets nothing but the SYN-ACK.
        let is_half_open = socket.connection.get_state() == State::SynReceived;
        if !is_half_open && matches!(error, FlowError::TimedOut | FlowError::Aborted) {
            socket.connection.abort();
        } else {
            socket.connection.handle_external_reset();
        }
        self.events.push_back((id, PendingEvent::Failed(error)));
        self.mark_dirty(id);
    }

    #[inline]
    pub fn handle_delivery(&mut self, now: Instant, delivery: &Delivery<'_>) {
        let id = delivery.flow;
        if delivery.is_new {
            let is_ipv6 = delivery.tuple.source.ip.is_ipv6();
            self.insert(now, id, is_ipv6, Some(delivery.header), delivery.origin);
            if self
                .deferred_ports
                .contains(&delivery.tuple.destination.port)
                && let Some(socket) = self.get_mut(id)
            {
                socket.is_announced = true;
                let syn = DeferredSyn {
                    header: delivery.header.clone(),
                    is_server_busy: false,
                    is_reported: false,
                };
                self.deferred_syns.insert(id, syn);
                self.events.push_back((id, PendingEvent::Accepted));
            }
            return;
        }
        if delivery.header.flags.contains(pumice_wire::TcpFlags::SYN)
            && let Some(syn) = self.deferred_syns.get_mut(&id)
        {
            syn.is_reported = false;
            self.mark_dirty(id);
        }
        let budget = self.budget;
        let Some((socket, config)) = self.get_with_config(id) else {
            return;
        };
        let allowance = budget.get_allowance(socket.connection.get_send_capacity());
        let changes = socket.connection.handle_segment_within(
            config,
            now,
            delivery.header,
            delivery.payload,
            allowance,
        );
        self.update_charge(id);
        if changes.contains(Events::TRUNCATED) {
            self.keep_truncated_segment(id, delivery.header.clone(), delivery.payload.into());
        }
        self.mark_dirty(id);
        if !changes.is_empty() {
            self.queue_events(id, changes);
        }
    }

    /// Replaces the truncated segment of `id`, if the budget allows.
    fn keep_truncated_segment(&mut self, id: FlowId, header: SegmentHeader, payload: Box<[u8]>) {
        self.take_truncated_segment(id);
        if self.budget.try_reserve(payload.len()) {
            self.truncated_segments.insert(id, (header, payload));
        }
    }

    #[inline]
    fn take_truncated_segment(&mut self, id: FlowId) -> Option<(SegmentHeader, Box<[u8]>)> {
        if self.truncated_segments.is_empty() {
            return None;
        }
        let (header, payload) = self.truncated_segments.remove(&id)?;
        self.budget.used_bytes -= payload.len();
        Some((header, payload))
    }

    /// Stores the segment of `id` that did not fit, after the application has read.
    #[inline]
    pub fn retry_truncated_segment(&mut self, id: FlowId) {
        let Some((header, payload)) = self.take_truncated_segment(id) else {
            return;
        };
        let budget = self.budget;
        if let Some((socket, config)) = self.get_with_config(id) {
            let allowance = budget.get_allowance(socket.connection.get_send_capacity());
            let changes = (socket.connection).retry_segment(config, &header, &payload, allowance);
            self.update_charge(id);
            if changes.contains(Events::TRUNCATED) {
                self.keep_truncated_segment(id, header, payload);
            }
            self.queue_events(id, changes);
        }
    }

    fn queue_events(&mut self, id: FlowId, changes: Events) {
        let Some(socket) = &mut self.sockets[id.get_index()] else {
            return;
        };
        let mut queue = |event| self.events.push_back((id, event));
        if changes.contains(Events::ESTABLISHED) {
            let was_announced = std::mem::replace(&mut socket.is_announced, true);
            queue(if was_announced {
                PendingEvent::Connected
            } else {
                PendingEvent::Accepted
            });
        }
        if changes.contains(Events::ACKNOWLEDGED) {
            queue(PendingEvent::Acknowledged);
        }
        if changes.contains(Events::WRITABLE) && std::mem::take(&mut socket.is_write_blocked) {
            queue(PendingEvent::Writable);
        }
        if changes.contains(Events::READABLE)
            && !std::mem::replace(&mut socket.has_readable_event, true)
        {
            queue(PendingEvent::Readable);
        }
        if changes.contains(Events::RESET) {
            socket.error = Some(FlowError::ResetByPeer);
            queue(PendingEvent::Failed(FlowError::ResetByPeer));
            self.endings.push((id, Ending::Aborted));
        } else if changes.contains(Events::CLOSED) {
            queue(PendingEvent::Closed);
            let is_time_wait = socket.connection.get_state() == State::TimeWait;
            self.endings.push((
                id,
                if is_time_wait {
                    Ending::TimeWait
                } else {
                    Ending::Closed
                },
            ));
        }
    }

    /// The next event of a flow whose handle the application holds.
    pub fn poll_event(&mut self) -> Option<(FlowId, EventKind)> {
        loop {
            let (id, event) = self.events.pop_front()?;
            let Some(socket) = self
                .get_mut(id)
                .filter(|socket| socket.is_announced && !socket.is_released)
            else {
                continue;
            };
            let kind = match event {
                PendingEvent::Connected => EventKind::Connected,
                PendingEvent::Accepted => EventKind::Accepted(self.origins.remove(&id)),
                PendingEvent::Readable => {
                    socket.has_readable_event = false;
                    EventKind::Readable
                }
                PendingEvent::Writable => EventKind::Writable,
                PendingEvent::Acknowledged => EventKind::Acknowledged,
                PendingEvent::Closed => EventKind::Closed,
                PendingEvent::Failed(error) => EventKind::Failed(error),
            };
            return Some((id, kind));
        }
    }

    /// Starts to load the sockets at `indexes`, and then their send buffers.
    pub fn prefetch_sockets(&self, indexes: impl Iterator<Item = u32> + Clone) {
        let sockets = indexes.filter_map(|index| self.sockets.get(index as usize));
        sockets.clone().for_each(prefetch_value);
        let connections = sockets.flatten().map(|socket| &socket.connection);
        connections.for_each(Connection::prefetch_sender);
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        let entries = self.timers.pop_due(now);
        self.prefetch_sockets(entries.iter().map(|&(_, index)| index));
        for (entry, index) in entries {
            if let Some(socket) = &mut self.sockets[index as usize]
                && socket.timer.take_if_live(entry)
            {
                let config = &self.configs[usize::from(socket.is_ipv6)];
                // The deadline has moved or gone since this entry was made.
                match socket.connection.get_deadline(config) {
                    Some(deadline) if deadline <= now => {}
                    Some(deadline) => {
                        self.timers.schedule(&mut socket.timer, index, deadline);
                        continue;
                    }
                    None => continue,
                }
                let changes = socket.connection.handle_timeout(config, now);
                let id = FlowId {
                    index,
                    serial: socket.serial,
                };
                self.mark_dirty(id);
                if !changes.is_empty() {
                    self.queue_events(id, changes);
                }
            }
        }
    }

    /// Passes every pending segment to `agent`, and restarts the senders' timers.
    pub fn send_segments(&mut self, now: Instant, agent: &mut Agent) {
        let mut dirty_ids = std::mem::take(&mut self.dirty_ids);
        // The state of a long turn's flows has left the processor's cache again.
        for batch in dirty_ids.chunks(BATCH_LENGTH / 4) {
            let indexes = batch.iter().map(|id| id.index);
            self.prefetch_sockets(indexes.clone());
            agent.prefetch_flows(indexes);
            self.send_batch(now, agent, batch);
        }
        dirty_ids.clear();
        self.dirty_ids = dirty_ids;
    }

    #[inline]
    fn send_batch(&mut self, now: Instant, agent: &mut Agent, ids: &[FlowId]) {
        for &id in ids {
            let socket = self.sockets[id.get_index()].as_mut();
            let Some(socket) = socket.filter(|socket| socket.serial == id.serial) else {
                continue;
            };
            socket.is_dirty = false;
            self.budget
                .update_charge(&mut socket.buffer_charge, Some(&socket.connection));
            let config = &self.configs[usize::from(socket.is_ipv6)];
            if socket.connection.get_state() == State::SynReceived
                && let Some(syn) = self.deferred_syns.get_mut(&id)
            {
                if syn.is_server_busy && !std::mem::replace(&mut syn.is_reported, true) {
                    agent.report_dropped_syn(id);
                }
                continue;
            }
            socket.connection.set_throttled(self.is_throttled);
            if socket.connection.has_sender() {
                agent.update_slow_path(now, id, |timeout| {
                    socket.connection.set_slow_path_timeout(timeout)
                });
            }
            while let Some(segment) = socket.connection.poll_segment(config, now) {
                agent.send_segment(now, id, &segment.header, segment.payload);
            }
            let deadline = socket
                .connection
                .get_deadline(config)
                .unwrap_or(Instant::MAX);
            self.timers.schedule(&mut socket.timer, id.index, deadline);
        }
    }
}
