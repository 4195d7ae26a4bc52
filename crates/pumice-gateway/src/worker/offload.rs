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

/// The forwarder's slot of a miss is loaded while this many earlier ones are parked.
const PREFETCH_DISTANCE: usize = 8;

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
    /// Whether its packet has FIN or RST, which the worker must see. It is admitted only so that it
    /// cannot overtake an earlier miss of its session.
    pub is_closing: bool,
}

/// Holds the packets of admitted misses until their answers.
pub trait Forwarder {
    /// Starts to load the memory for a miss of `session_id`, which [`Self::park_miss`] will soon get.
    fn prefetch_slot(&self, _session_id: SessionId) {}

    /// Returns whether it takes `miss` and the `datagram` of its packet. If it already has something of the
    /// same session, it must pass that to `worker` and refuse. It always refuses a miss that `is_closing`.
    fn park_miss(
        &mut self,
        worker: &mut Worker,
        now: Instant,
        miss: &QueriedMiss,
        datagram: &[u8],
    ) -> bool;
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
    /// Reused for the receivers and sessions of their queries.
    queries: Vec<(EndpointId, SessionId)>,
}

impl Worker {
    /// Enables [`Self::flush_with_forwarder`] for a forwarder that can hold `capacity` packets. The scheduler keeps
    /// at most that many queries unanswered.
    pub fn enable_offload(&mut self, capacity: u32) {
        self.state.admitted_misses = Some(AdmittedMisses::default());
        self.state.scheduler.set_max_query_count(capacity);
    }

    /// Like [`Self::flush`]. It offers the misses that this turn has admitted to `forwarder`.
    pub fn flush_with_forwarder(
        &mut self,
        now: Instant,
        mut forwarder: Option<&mut (impl Forwarder + ?Sized)>,
    ) -> &mut Outbox {
        self.start_turn(now).start_queued_requests();
        if let Some(mut admitted) = self.state.admitted_misses.take() {
            let mut start = 0;
            for (index, (miss, length)) in admitted.misses.iter().enumerate() {
                let datagram = &admitted.bytes[start..start + length];
                start += length;
                if let Some((later_miss, _)) = admitted.misses.get(index + PREFETCH_DISTANCE)
                    && let Some(forwarder) = &forwarder
                {
                    forwarder.prefetch_slot(later_miss.session_id);
                }
                let is_parked = !self.state.recoveries.contains(miss.session_id)
                    && (forwarder.as_mut())
                        .is_some_and(|forwarder| forwarder.park_miss(self, now, miss, datagram));
                if is_parked || !self.state.recoveries.contains(miss.session_id) {
                    (admitted.queries).push((miss.query.holder_id, miss.session_id));
                }
                if !is_parked {
                    self.resume_miss(now, miss.query, miss.source, datagram);
                }
            }
            self.start_turn(now).send_first_queries(&admitted.queries);
            admitted.misses.clear();
            admitted.bytes.clear();
            admitted.queries.clear();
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
        let (mut turn, mut queries) = (self.start_turn(now), Vec::with_capacity(sessions.len()));
        for batch in sessions.chunks(BATCH_LENGTH) {
            let session_ids: ArrayVec<_, BATCH_LENGTH> =
                batch.iter().map(|item| item.session.session_id).collect();
            turn.state.cache.prefetch_entries(&session_ids);
            for RecoveredSession { session, origin } in batch {
                turn.cache_session(session, FlowEventKind::Recovered);
                match *origin {
                    RecoveryOrigin::Forwarder(latency) => turn.count_recovery(latency),
                    RecoveryOrigin::Scheduler(query) => {
                        turn.record_recovery(now - query.missed_at);
                        queries.push((query.sent_at, query.holder_id));
                    }
                }
            }
        }
        turn.finish_queries(&mut queries);
    }

    /// The packets of established flows in the scheduler's queues. While there are any, the forwarder must
    /// start no recovery of its own, since that would overtake them.
    pub fn get_queued_packet_count(&self) -> usize {
        (Class::ALL.into_iter().filter(|&class| class != Class::Syn))
            .map(|class| self.state.scheduler.get_queued_count(class))
            .sum()
    }

    /// The misses that the next [`Self::flush_with_forwarder`] will offer.
    pub fn count_admitted_misses(&self) -> usize {
        (self.state.admitted_misses.as_ref()).map_or(0, |admitted| admitted.misses.len())
    }

    /// The requests that have a slot in the scheduler, for tests.
    #[cfg(feature = "fault-injection")]
    pub fn count_used_slots(&self) -> u32 {
        self.state.scheduler.count_used_slots()
    }

    /// The recoveries that are queued or in progress.
    pub fn get_recovery_count(&self) -> usize {
        self.state.recoveries.len()
    }
}

impl Turn<'_> {
    /// Takes a slot for the miss of `packet`, and leaves it for [`Worker::flush_with_forwarder`]. Returns `false` if
    /// its recovery might do anything but query the holder, or a backup might not let it pass.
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
            || state.recoveries.contains(key.session_id)
            // The forwarder returns a packet that its backup does not let pass, and would do so after each query.
            || state.cache.find(key.session_id, |_| Some(())).is_some()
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
            is_closing: packet.get_flags().intersects(TcpFlags::FIN | TcpFlags::RST),
        };
        admitted.misses.push((miss, admitted.bytes.len() - start));
        true
    }

    fn send_first_queries(&mut self, queries: &[(EndpointId, SessionId)]) {
        for run in queries.chunk_by(|first, second| first.0 == second.0) {
            if let Some(holder) = self.snapshot.directory.get_leased(self.now, run[0].0) {
                let route = self.get_inside_route(holder);
                for &(_, session_id) in run {
                    self.send_frame(&route, &Frame::Query { session_id });
                }
                (self.state.counters).add_events(Event::QuerySent, run.len());
            }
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
        if let Some(own) = query.filter(|_| !self.state.recoveries.contains(key.session_id)) {
            self.insert_queried_recovery(Purpose::Forward(key), &source, own)?;
            *query = None;
        }
        self.start_recovery(Purpose::Forward(key), &source, Some((&packet, missed_at)))
    }

    /// Takes one round-trip sample for each run of `queries`, which are their times and their receivers.
    fn finish_queries(&mut self, queries: &mut [(Instant, EndpointId)]) {
        queries.sort_unstable();
        for run in queries.chunk_by(PartialEq::eq) {
            let (sent_at, holder_id) = run[0];
            (self.state.scheduler).finish_queries(self.now, holder_id, sent_at, run.len() as u32);
        }
    }

    fn count_recovery(&mut self, latency: Duration) {
        self.count_event(Event::CacheMiss);
        self.record_recovery(latency);
    }
}
