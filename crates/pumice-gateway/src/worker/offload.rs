//! Lets a forwarder outside the worker, such as the XDP program, handle the answers to queries.
//!
//! The scheduler admits each miss, and the forwarder then holds its packet. Most such misses never get a recovery,
//! which would double the worker's time for them. The forwarder returns the packet if any other frame of its session
//! arrives, or no answer, and the recovery then starts as if it had sent the query.

use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use pumice_memory::prefetch::BATCH_LENGTH;
use pumice_wire::{Datagram, EndpointId, Frame, Instant, Outbox, Packet, SessionId, TcpFlags};

use super::forwarding::parse_packet;
use super::outcomes::{PACKET_OFFSET, write_packet_headers};
use super::{Turn, Worker};
use crate::record::PacketKey;
use crate::recovery::{Purpose, Source};
use crate::scheduler::Class;
use crate::{DropReason, Event, FlowEventKind, Session};

/// A query that has a slot in the scheduler. Its forwarder must return it exactly once, to
/// [`Worker::resume_miss`] or [`Worker::adopt_sessions`].
#[derive(Clone, Copy, Debug)]
pub struct ScheduledQuery {
    /// The receiver.
    pub holder_id: EndpointId,
    /// When it was sent.
    pub sent_at: Instant,
    pub(super) missed_at: Instant,
}

/// A miss that the scheduler has admitted.
#[derive(Clone, Copy, Debug)]
pub struct QueriedMiss {
    /// Its session.
    pub session_id: SessionId,
    /// The underlay source of its packet.
    pub source: SocketAddr,
    /// Its query.
    pub query: ScheduledQuery,
}

/// Who has started a recovery.
#[derive(Clone, Copy, Debug)]
pub enum RecoveryOrigin {
    /// The forwarder itself, this long before the answer.
    Forwarder(Duration),
    /// The worker.
    Scheduler(ScheduledQuery),
}

/// A session whose backup the forwarder has opened.
#[derive(Clone, Copy, Debug)]
pub struct RecoveredSession {
    /// The session.
    pub session: Session,
    /// Who has queried its holder.
    pub origin: RecoveryOrigin,
}

/// The misses that the current turn has admitted.
#[derive(Default)]
pub(super) struct AdmittedMisses {
    /// Each with the length of its datagram in `bytes`.
    misses: Vec<(QueriedMiss, usize)>,
    bytes: Vec<u8>,
}

impl Worker {
    /// Enables [`Self::flush_with_forwarder`] for a forwarder that can hold `capacity` packets. The scheduler keeps
    /// at most that many queries unanswered.
    pub fn enable_offload(&mut self, capacity: u32) {
        self.state.admitted_misses = Some(AdmittedMisses::default());
        self.state.scheduler.set_max_query_count(capacity);
    }

    /// Like [`Self::flush`]. It offers the misses that this turn has admitted to `park_miss`, each with a datagram
    /// of its packet. That returns whether the forwarder takes it. If the forwarder already has something of the
    /// same session, it must pass that to the worker and refuse.
    pub fn flush_with_forwarder(
        &mut self,
        now: Instant,
        mut park_miss: impl FnMut(&mut Self, QueriedMiss, &[u8]) -> bool,
    ) -> &mut Outbox {
        self.start_turn(now).start_queued_requests();
        if let Some(mut admitted) = self.state.admitted_misses.take() {
            let mut start = 0;
            for (miss, length) in admitted.misses.drain(..) {
                let datagram = &admitted.bytes[start..start + length];
                start += length;
                let has_recovery =
                    |worker: &Self| !worker.state.recoveries.find(miss.session_id).is_empty();
                let is_parked = !has_recovery(self) && park_miss(self, miss, datagram);
                if is_parked || !has_recovery(self) {
                    self.start_turn(now).send_first_query(&miss);
                }
                if !is_parked {
                    self.resume_miss(now, miss.query, miss.source, datagram);
                }
            }
            admitted.bytes.clear();
            self.state.admitted_misses = Some(admitted);
        }
        self.state.recoveries.discard_stale_timers();
        &mut self.state.outbox
    }

    /// Takes back the `datagram` of a [`QueriedMiss`]. An answer to `query` still counts.
    pub fn resume_miss(
        &mut self,
        now: Instant,
        query: ScheduledQuery,
        source: SocketAddr,
        datagram: &[u8],
    ) {
        let (mut turn, mut query) = (self.start_turn(now), Some(query));
        if let Err(reason) = turn.resume_miss(&mut query, source, datagram) {
            let packet = datagram.get(PACKET_OFFSET..).unwrap_or_default();
            turn.drop_packet(reason, packet, Some(source));
        }
        if let Some(query) = query {
            turn.state.scheduler.release_slot(now, query.holder_id);
        }
    }

    /// Like [`Self::handle_datagram`], for a packet whose backup has just arrived after `latency`.
    pub fn handle_answered_datagram(
        &mut self,
        now: Instant,
        source: SocketAddr,
        datagram: &[u8],
        latency: Duration,
    ) {
        let mut turn = self.start_turn(now);
        let old_count = turn.state.counters.get_event(Event::PacketForwarded);
        turn.handle_datagram(source, datagram, false);
        if turn.state.counters.get_event(Event::PacketForwarded) > old_count {
            turn.count_recovery(latency);
        }
    }

    /// Caches `sessions`, and takes each for the answer to its query.
    pub fn adopt_sessions(&mut self, now: Instant, sessions: &[RecoveredSession]) {
        let mut turn = self.start_turn(now);
        for batch in sessions.chunks(BATCH_LENGTH) {
            let session_ids: ArrayVec<_, BATCH_LENGTH> =
                batch.iter().map(|item| item.session.session_id).collect();
            turn.state.cache.prefetch_entries(&session_ids);
            for RecoveredSession { session, origin } in batch {
                turn.cache_session(session, FlowEventKind::Recovered);
                match *origin {
                    RecoveryOrigin::Forwarder(latency) => turn.count_recovery(latency),
                    RecoveryOrigin::Scheduler(query) => turn.finish_query(query),
                }
            }
        }
    }

    /// The packets of established flows in the scheduler's queues. While there are any, the forwarder must
    /// start no recovery of its own, since that would overtake them.
    pub fn get_queued_packet_count(&self) -> usize {
        (Class::ALL.into_iter().filter(|&class| class != Class::Syn))
            .map(|class| self.state.scheduler.get_queued_count(class))
            .sum()
    }

    /// The recoveries that are queued or in progress.
    pub fn get_recovery_count(&self) -> usize {
        self.state.recoveries.len()
    }
}

impl Turn<'_> {
    /// Takes a slot for the miss of `packet`, and leaves it for [`Worker::flush_with_forwarder`]. Returns `false` if
    /// its recovery might do anything but query the holder, or a backup would not let it pass.
    pub(super) fn try_offload_miss(
        &mut self,
        source: &Source,
        key: PacketKey,
        packet: &Packet<'_>,
        missed_at: Instant,
    ) -> bool {
        if self.state.admitted_misses.is_none()
            || source.is_relayed
            || source.port_tag.is_some()
            || packet.get_flags().intersects(TcpFlags::FIN | TcpFlags::RST)
            || self.snapshot.policy.is_revoked(key.peer_id)
        {
            return false;
        }
        let holder_id = (self.find_holder(&Purpose::Forward(key), source))
            .filter(|holder| holder.is_leased(self.now) && !holder.is_departed)
            .map(|holder| holder.get_id());
        let (now, state) = (self.now, &mut *self.state);
        let (Some(holder_id), Some(admitted)) = (holder_id, &mut state.admitted_misses) else {
            return false;
        };
        let timing = state.scheduler.get_timing(holder_id);
        if timing.silent_at > timing.last_answer_at.min(missed_at)
            || !state.recoveries.find(key.session_id).is_empty()
        {
            return false;
        }
        state.scheduler.acquire_slot(now, holder_id);
        let start = admitted.bytes.len();
        admitted.bytes.extend_from_slice(&[0; PACKET_OFFSET]);
        admitted.bytes.extend_from_slice(packet.as_bytes());
        write_packet_headers(source, &mut admitted.bytes[start..]);
        let miss = QueriedMiss {
            session_id: key.session_id,
            source: source.address,
            query: ScheduledQuery {
                holder_id,
                sent_at: now,
                missed_at,
            },
        };
        admitted.misses.push((miss, admitted.bytes.len() - start));
        true
    }

    fn send_first_query(&mut self, miss: &QueriedMiss) {
        let (directory, session_id) = (&self.snapshot.directory, miss.session_id);
        if let Some(holder) = directory.get_leased(self.now, miss.query.holder_id) {
            self.send_frame(&self.get_inside_route(holder), &Frame::Query { session_id });
            self.count_event(Event::QuerySent);
        }
    }

    /// Holds the packet of `datagram` in a recovery. If that is its session's first, it takes `query` and its slot.
    fn resume_miss(
        &mut self,
        query: &mut Option<ScheduledQuery>,
        address: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), DropReason> {
        let source = Source::new(address, Datagram::parse(datagram)?.header, false);
        let (packet, key) = parse_packet(datagram.get(PACKET_OFFSET..).unwrap_or_default())?;
        let missed_at = query.map_or(self.now, |query| query.missed_at);
        if let Some(own) = query.filter(|_| self.state.recoveries.find(key.session_id).is_empty()) {
            self.insert_queried_recovery(Purpose::Forward(key), &source, own)?;
            *query = None;
        }
        self.start_recovery(Purpose::Forward(key), &source, Some((&packet, missed_at)))
    }

    fn finish_query(&mut self, query: ScheduledQuery) {
        let scheduler = &mut self.state.scheduler;
        let time = &mut scheduler.get_timing(query.holder_id).last_answered_query_at;
        *time = query.sent_at.max(*time);
        scheduler.record_answer(self.now, query.holder_id, query.sent_at);
        scheduler.release_slot(self.now, query.holder_id);
        self.record_recovery(self.now - query.missed_at);
    }

    fn count_recovery(&mut self, latency: Duration) {
        self.count_event(Event::CacheMiss);
        self.record_recovery(latency);
    }
}
