//! Lets a forwarder outside the worker, such as the XDP program, handle the answers to queries.
//!
//! The scheduler starts each recovery, and the worker keeps its timer and its packets. The forwarder gets
//! only a copy of the first packet, and may discard that at any time: the answer then reaches the worker.

use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use pumice_memory::prefetch::BATCH_LENGTH;
use pumice_wire::{EndpointId, Instant, Outbox, Packet, SessionId, TcpFlags};

use super::outcomes::{PACKET_OFFSET, write_packet_headers};
use super::{Turn, Worker};
use crate::recovery::{Phase, RecoveryId};
use crate::scheduler::Class;
use crate::{Event, FlowEventKind, Session};

/// A miss whose first query is in the outbox.
#[derive(Clone, Copy, Debug)]
pub struct QueriedMiss {
    /// Its session.
    pub session_id: SessionId,
    /// The receiver of the query.
    pub holder_id: EndpointId,
    /// The underlay source of its packet.
    pub source: SocketAddr,
}

/// A session whose backup the forwarder has opened.
#[derive(Clone, Copy, Debug)]
pub struct RecoveredSession {
    /// The session.
    pub session: Session,
    /// From the miss to the answer, or `None` if the forwarded packet was the copy of a [`QueriedMiss`].
    pub latency: Option<Duration>,
}

/// The copies of the current turn.
#[derive(Default)]
pub(super) struct MissCopies {
    /// Each with the length of its datagram in `bytes`.
    misses: Vec<(QueriedMiss, usize)>,
    bytes: Vec<u8>,
}

impl Worker {
    /// Enables [`Self::flush_with_copies`] for a forwarder that can hold `capacity` copies. The scheduler keeps
    /// at most that many queries unanswered.
    pub fn enable_offload(&mut self, capacity: u32) {
        self.state.miss_copies = Some(MissCopies::default());
        self.state.scheduler.set_max_query_count(capacity);
    }

    /// Like [`Self::flush`]. It passes each miss that this turn has queried to `handle_copy`, with a datagram
    /// of its packet.
    pub fn flush_with_copies(
        &mut self,
        now: Instant,
        mut handle_copy: impl FnMut(QueriedMiss, &[u8]),
    ) -> &mut Outbox {
        self.start_turn(now).start_queued_requests();
        self.state.recoveries.discard_stale_timers();
        if let Some(MissCopies { misses, bytes }) = &mut self.state.miss_copies {
            let mut start = 0;
            for (miss, length) in misses.drain(..) {
                handle_copy(miss, &bytes[start..start + length]);
                start += length;
            }
            bytes.clear();
        }
        &mut self.state.outbox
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

    /// Caches `sessions`, and ends the recoveries whose copies the forwarder has sent.
    pub fn adopt_sessions(&mut self, now: Instant, sessions: &[RecoveredSession]) {
        let mut turn = self.start_turn(now);
        for batch in sessions.chunks(BATCH_LENGTH) {
            let session_ids: ArrayVec<_, BATCH_LENGTH> =
                batch.iter().map(|item| item.session.session_id).collect();
            turn.state.cache.prefetch_entries(&session_ids);
            turn.state.recoveries.prefetch_recoveries(&session_ids);
            for RecoveredSession { session, latency } in batch {
                turn.cache_session(session, FlowEventKind::Recovered);
                match latency {
                    Some(latency) => turn.count_recovery(*latency),
                    None => turn.finish_copied_recovery(session.session_id),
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
    /// Copies `packet`, with which the recovery `id` has just started, if a backup is likely to let it pass.
    pub(super) fn copy_miss(&mut self, id: RecoveryId, packet: &Packet<'_>) {
        let Some(copies) = &mut self.state.miss_copies else {
            return;
        };
        if let Some(recovery) = self.state.recoveries.get_mut(id)
            && let Phase::AskingHolder(holder_id) = recovery.phase
            && !recovery.source.is_relayed
            && !packet.get_flags().intersects(TcpFlags::FIN | TcpFlags::RST)
        {
            recovery.is_copied = true;
            let start = copies.bytes.len();
            copies.bytes.extend_from_slice(&[0; PACKET_OFFSET]);
            copies.bytes.extend_from_slice(packet.as_bytes());
            write_packet_headers(&recovery.source, &mut copies.bytes[start..]);
            let miss = QueriedMiss {
                session_id: recovery.purpose.get_session_id(),
                holder_id,
                source: recovery.source.address,
            };
            copies.misses.push((miss, copies.bytes.len() - start));
        }
    }

    /// Takes the forwarding of a copy as the holder's answer, and releases the packets that have followed it.
    fn finish_copied_recovery(&mut self, session_id: SessionId) {
        for id in self.state.recoveries.find(session_id) {
            self.record_holder_answer(id);
            match self.state.recoveries.discard_copied_packet(id) {
                true => self.complete_recovery(id),
                false => self.advance_recovery(id),
            }
        }
    }

    fn count_recovery(&mut self, latency: Duration) {
        self.count_event(Event::CacheMiss);
        self.record_recovery(latency);
    }
}
