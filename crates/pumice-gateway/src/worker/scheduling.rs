//! Passes new work through the scheduler: misses, the first segments of idle flows, and SYNs.

use std::time::Duration;

use arrayvec::ArrayVec;
use pumice_memory::prefetch::BATCH_LENGTH;
use pumice_wire::{
    EndpointId, Frame, Instant, Packet, RefuseReason, SessionFlags, SessionId, TcpFlags,
};

use super::Turn;
use super::offer::Offer;
use super::placement::Failure;
use super::queries::{SILENCE_TIMEOUT, can_send_notice, get_reply_credit};
use crate::directory::Endpoint;
use crate::plain::Arrival;
use crate::record::{PacketKey, Side};
use crate::recovery::{ParkedPacket, Purpose, Source};
use crate::scheduler::{Class, Entry, Overdue, QUEUED_NOTICE_DELAY, SYN_TIMEOUT};
use crate::{DropReason, Event};

/// Up to this many delayed SYNs wait for a lost or late answer, and not for an overload that ends in a refusal.
const MAX_SHORT_SYN_QUEUE: usize = 4;

/// While input is unread, refusals and notices for SYNs may be one in this many of the datagrams that a turn can send for overdue requests.
const DATAGRAMS_PER_SYN_ANSWER: usize = 16;

/// A worker that reads a storm starts few requests. An estimate assumes that this lasts at most so long.
const MAX_READING_TIME: Duration = Duration::from_millis(700);

/// About 25 MB, and a second of a worker's highest rate. Further SYNs are refused.
const MAX_QUEUED_SYN_COUNT: usize = 1 << 16;

/// What waits in the scheduler. A packet gets a recovery only when it leaves, so that the tables of
/// recoveries stay in the processor's cache however long the queue is.
pub(super) enum Request {
    Packet {
        source: Source,
        session_id: SessionId,
        expects_notice: bool,
        packet: ParkedPacket,
    },
    Syn(Box<Offer>),
    /// A plain peer's packet, with the digest that [`LookupTable`](crate::plain::LookupTable) has of it.
    Lookup {
        candidate_id: EndpointId,
        returner_id: Option<EndpointId>,
        pass: crate::plain::Pass,
        digest: u64,
        packet: Box<[u8]>,
    },
    /// The lookup of a UDP tuple, whose packets [`FlowLookups`](crate::datagram::FlowLookups) holds.
    FlowLookup(pumice_wire::Tuple),
}

impl Request {
    /// Whether its sender is told when it is delayed.
    fn needs_notice(&self) -> bool {
        match self {
            Self::Packet { expects_notice, .. } => *expects_notice,
            Self::Syn(_) => true,
            Self::Lookup { .. } | Self::FlowLookup(_) => false,
        }
    }
}

impl Turn<'_> {
    /// Returns whether a new request may start at once, and charges the turn for it if so.
    pub(super) fn try_admit_request(&mut self, holder_id: EndpointId, class: Class) -> bool {
        let state = &mut *self.state;
        let is_admitted = state.admission.get_allowance(class) > 0
            && state.scheduler.can_send(self.now, holder_id, class);
        if is_admitted {
            state.admission.charge_request(class);
        }
        is_admitted
    }

    /// Queues or relays `packet`, which is a miss unless `is_idle`, or returns `false` if it may proceed now.
    pub(super) fn try_defer_packet(
        &mut self,
        source: &Source,
        key: &PacketKey,
        packet: &Packet<'_>,
        is_idle: bool,
    ) -> Result<bool, DropReason> {
        let holder = (self.find_holder(&Purpose::Forward(*key), source))
            .filter(|holder| holder.is_leased(self.now));
        let (now, session_id, state) = (self.now, key.session_id, &mut *self.state);
        let Some(holder_id) = holder.map(Endpoint::get_id) else {
            return Ok(false);
        };
        let class = match (is_idle, key.peer_id.is_inside()) {
            (true, _) => Class::Idle,
            (_, true) => Class::Inward,
            (_, false) => Class::Outward,
        };
        let content = (source.address, packet.get_sequence(), packet.payload.len());
        let digest = state.digests.compute_digest(session_id, content);
        let expects_notice = !packet.get_flags().contains(TcpFlags::RST)
            && can_send_notice(get_reply_credit(packet));
        let is_denied = state.recoveries.was_denied(holder_id, session_id);
        if !is_denied {
            state.admission.input.record_miss();
        }
        let is_unbundled = source.flags.contains(SessionFlags::UNBUNDLED);
        // A repeated segment would draw a second reply. A repeated ACK signals loss, so it is held.
        if !packet.payload.is_empty() && state.digests.contains(digest) {
            // An unbundled notice would triple the time that the rest of a storm waits in its socket.
            let is_notice_costly = is_unbundled && state.admission.input.is_storm();
            if expects_notice && !is_notice_costly && state.scheduler.has_delayed(holder_id, class)
            {
                self.report_queued(source, session_id, self.estimate_wait(holder_id, class));
            }
            return Err(DropReason::SpuriousRetransmission);
        }
        if state.recoveries.contains(session_id) {
            return Ok(false);
        }
        if !is_idle && self.try_relay_miss(holder_id, source, packet) {
            return Ok(true);
        }
        if self.try_admit_request(holder_id, class) {
            return Ok(false);
        }
        let state = &mut *self.state;
        // A flood can replay the ids of ended sessions, so a denied session is never queued. It gets a
        // query only while the window has a free slot. If a silent holder frees none, the recovery fails
        // at once, as for a holder without a lease. If queries are being repeated, a peer may
        // have a better path to the holder.
        if is_denied {
            if state.scheduler.is_stalled(now, holder_id) {
                return Ok(false);
            }
            let timing = state.scheduler.get_timing(holder_id);
            let is_retrying = now - timing.last_probe_at < SILENCE_TIMEOUT;
            return match is_retrying && self.relay_miss(source, packet) {
                true => Ok(true),
                false => Err(DropReason::RecoveryFull),
            };
        }
        // An unbundled notice costs as much as three duplicates, so it saves CPU time only if it prevents
        // a move to a third gateway. Without one, or behind routers, only a duplicate draws `Queued`.
        let may_move = self.snapshot.gateway_list.gateways.len() > 2
            && !source.flags.contains(SessionFlags::ANYCAST);
        let is_notice_costly = is_unbundled && !may_move;
        let request = Request::Packet {
            source: *source,
            session_id,
            expects_notice: expects_notice && !is_notice_costly,
            packet: state.recoveries.park_packet(holder_id, source, packet)?,
        };
        state.digests.insert(digest);
        state.scheduler.enqueue(
            holder_id,
            class,
            Entry {
                arrived_at: now,
                digest,
                request,
            },
        );
        self.count_event(Event::QueryQueued);
        Ok(true)
    }

    /// Sends or queues the first offer of a SYN.
    pub(super) fn submit_offer(&mut self, offer: Offer) -> Result<(), Failure> {
        let session = &offer.record.session;
        let acceptor_id = session.acceptor.get_endpoint_id();
        let digest = self.state.digests.compute_digest(session.session_id, ());
        let now = self.now;
        self.state.admission.record_syn(now);
        if self.state.digests.contains(digest) {
            (self.state.counters).count_drop(DropReason::SpuriousRetransmission);
        } else if self.try_admit_request(acceptor_id, Class::Syn) {
            return self.start_offer(&offer);
        } else if self.state.scheduler.get_queued_count(Class::Syn) >= MAX_QUEUED_SYN_COUNT {
            return Err(Failure::Refused(RefuseReason::Overloaded));
        } else {
            let request = Request::Syn(Box::new(offer));
            self.state.digests.insert(digest);
            self.state.scheduler.enqueue(
                acceptor_id,
                Class::Syn,
                Entry {
                    arrived_at: now,
                    digest,
                    request,
                },
            );
            self.count_event(Event::RequestDeferred);
        }
        Ok(())
    }

    /// Starts the queued requests that the windows and the worker's time allow.
    pub(super) fn start_queued_requests(&mut self) {
        let (mut run, mut packet_count) = (std::mem::take(&mut self.state.run), 0);
        while let Some(class) = self.state.scheduler.get_sendable_class()
            && let allowance @ 1.. = self.state.admission.get_allowance(class)
        {
            self.state
                .scheduler
                .take_run(self.now, class, allowance, &mut run);
            self.prefetch_run(&run);
            packet_count += run.len() as u32 * u32::from(class < Class::Syn);
            for entry in run.drain(..) {
                self.state.admission.charge_request(class);
                if let Err(reason) = self.start_request(entry) {
                    self.state.counters.count_drop(reason);
                }
            }
        }
        self.record_load();
        let state = &mut *self.state;
        state.run = run;
        let is_throttled = state.admission.input.is_storm();
        (state.admission).finish_turn(state.scheduler.has_delayed_packets());
        state.admission.record_syn_backlog(
            self.now,
            state.scheduler.get_queued_count(Class::Syn),
            state.scheduler.get_oldest_time(Class::Syn),
        );
        let backlog_count = state.scheduler.has_backlog().then_some(packet_count);
        state
            .rate_meter
            .record_turn(self.now, backlog_count, is_throttled);
        self.update_syn_refuser();
    }

    fn prefetch_run(&self, run: &[Entry<Request>]) {
        self.prefetch_queued_segments(run.iter().map_while(|entry| match &entry.request {
            Request::Lookup { packet, .. } => Some(&**packet),
            _ => None,
        }));
        let session_ids = run.iter().filter_map(|entry| match &entry.request {
            Request::Packet {
                session_id, packet, ..
            } => {
                self.state.recoveries.prefetch_packet(packet);
                self.state.digests.prefetch(*session_id);
                Some(*session_id)
            }
            _ => None,
        });
        let batch: ArrayVec<_, BATCH_LENGTH> = session_ids.take(BATCH_LENGTH).collect();
        self.state.cache.prefetch_entries(&batch);
    }

    fn start_request(&mut self, entry: Entry<Request>) -> Result<(), DropReason> {
        self.state.digests.remove(entry.digest);
        match entry.request {
            Request::Packet { source, packet, .. } => {
                let mut bytes = std::mem::take(&mut self.state.queued_packet_buffer);
                bytes.clear();
                self.state.recoveries.unpark_packet(packet, &mut bytes);
                let result = self.resume_packet(&source, &bytes, entry.arrived_at);
                if let Err(reason) = result {
                    self.drop_packet(reason, &bytes, Some(source.address));
                }
                self.state.queued_packet_buffer = bytes;
                Ok(())
            }
            Request::FlowLookup(tuple) => {
                self.resume_flow_lookup(&tuple);
                Ok(())
            }
            Request::Syn(offer) => {
                (self.start_offer(&offer)).or(Err(DropReason::ReceiverUnreachable))
            }
            Request::Lookup {
                candidate_id,
                returner_id,
                pass,
                digest,
                packet,
            } => {
                (self.state.plain.lookups).remove_queued_segment(self.now, digest, packet.len())?;
                let arrival = Arrival {
                    scheduled_id: Some(candidate_id),
                    returner_id,
                    pass,
                    ..Arrival::new(entry.arrived_at, false)
                };
                self.handle_peer_packet(&packet, arrival)
            }
        }
    }

    /// An outside acceptor may answer through another gateway, so its SYN takes no slot.
    fn start_offer(&mut self, offer: &Offer) -> Result<(), Failure> {
        self.send_offer(offer)?;
        let (session, state) = (&offer.record.session, &mut *self.state);
        let acceptor_id = session.acceptor.get_endpoint_id();
        if acceptor_id.is_inside()
            && (state.admission).insert_sent(self.now, session.session_id, acceptor_id)
        {
            state.scheduler.acquire_syn_slot(self.now, acceptor_id);
        }
        Ok(())
    }

    /// Frees the slot of the SYN that an inside `sender_id` has answered. Returns whether there was one.
    #[inline]
    pub(super) fn finish_offer(
        &mut self,
        session_id: SessionId,
        sender_id: EndpointId,
        is_accepted: bool,
    ) -> bool {
        let slot = (sender_id.is_inside()).then(|| self.state.admission.remove_sent(session_id));
        let Some((sent_at, acceptor_id)) = slot.flatten() else {
            return false;
        };
        match is_accepted {
            true => (self.state.scheduler).record_syn_answer(self.now, acceptor_id, sent_at),
            false => (self.state.scheduler).record_rejection(self.now, acceptor_id, sent_at),
        }
        self.release_syn_slot(acceptor_id, sent_at);
        true
    }

    fn release_syn_slot(&mut self, acceptor_id: EndpointId, sent_at: Instant) {
        (self.state.statistics).update_backend(acceptor_id, |counts| {
            counts.record_latency(self.now - sent_at)
        });
        let next_syn_at = (self.state.scheduler).release_syn_slot(self.now, acceptor_id, sent_at);
        if next_syn_at > self.now
            && let Some(acceptor) = self.snapshot.directory.get(acceptor_id)
        {
            acceptor.saturated_until.advance(next_syn_at);
        }
    }

    /// Frees the slots of unanswered SYNs, and sends a bounded number of datagrams for overdue requests.
    pub(super) fn handle_overdue_requests(&mut self) {
        for (sent_at, acceptor_id) in self.state.admission.take_unanswered(self.now) {
            (self.state.scheduler).record_timeout(self.now, acceptor_id, sent_at);
            self.release_syn_slot(acceptor_id, sent_at);
        }
        let (mut last_session_id, max_count) =
            (None, usize::from(self.state.config.initial_query_window));
        // The SYNs of an overload's start time out together, and their answers must not delay established flows.
        let mut syn_budget = match self.state.admission.has_unread_input() {
            true => max_count.div_ceil(DATAGRAMS_PER_SYN_ANSWER),
            false => max_count,
        };
        // Notices to inside senders are bundled, so `max_count` datagrams may hold ten times as many
        // notices.
        let max_outbox_length = self.state.outbox.len() + max_count;
        for _ in 0..10 * max_count {
            if self.state.outbox.len() >= max_outbox_length || syn_budget == 0 {
                return;
            }
            let scheduler = &mut self.state.scheduler;
            let is_syn_queue_short = scheduler.get_delayed_count(Class::Syn) < MAX_SHORT_SYN_QUEUE;
            match scheduler.poll_overdue(self.now, Request::needs_notice) {
                None => return,
                Some(Overdue::Refused(Entry {
                    request: Request::Syn(offer),
                    digest,
                    ..
                })) => {
                    self.state.digests.remove(digest);
                    syn_budget -= 1;
                    let (session, nonce) = (&offer.record.session, offer.record.nonce);
                    if let Some(route) = self.find_route(session, Side::Opener) {
                        self.send_refusal(
                            &route,
                            nonce,
                            session.opener_tuple,
                            RefuseReason::Overloaded,
                        );
                    }
                }
                Some(Overdue::Delayed(
                    _,
                    _,
                    Entry {
                        request: Request::Syn(offer),
                        arrived_at,
                        ..
                    },
                )) => {
                    syn_budget -= 1;
                    let wait = match is_syn_queue_short {
                        true => QUEUED_NOTICE_DELAY,
                        // An opener waits about twice the announced time, and should resend once its refusal is due.
                        false => (*arrived_at + SYN_TIMEOUT - self.now) / 2,
                    };
                    let record = offer.record;
                    if let Some(route) = self.find_route(&record.session, Side::Opener) {
                        self.send_frame(&route, &create_notice(SessionId(record.nonce.0), wait));
                    }
                }
                Some(Overdue::Delayed(
                    holder_id,
                    class,
                    &Entry {
                        request:
                            Request::Packet {
                                source,
                                session_id,
                                expects_notice: true,
                                ..
                            },
                        ..
                    },
                )) if last_session_id.replace(session_id) != Some(session_id) => {
                    self.report_queued(&source, session_id, self.estimate_wait(holder_id, class))
                }
                Some(_) => {}
            }
        }
    }

    fn estimate_wait(&self, holder_id: EndpointId, class: Class) -> Duration {
        let (scheduler, meter) = (&self.state.scheduler, &self.state.rate_meter);
        let [current_wait, drain_wait] = [meter.get_rate(), meter.get_drain_rate()]
            .map(|rate| scheduler.estimate_wait(holder_id, class, rate));
        current_wait.min(MAX_READING_TIME).max(drain_wait)
    }

    /// Tells `source` not to resend for `wait`.
    pub(super) fn report_queued(&mut self, source: &Source, session_id: SessionId, wait: Duration) {
        self.send_frame(
            &self.get_source_route(source),
            &create_notice(session_id, wait),
        );
        self.count_event(Event::QueuedNoticeSent);
    }
}

fn create_notice(session_id: SessionId, wait: Duration) -> Frame<'static> {
    Frame::Queued {
        session_id,
        wait_millis: wait.as_millis().try_into().unwrap_or(u16::MAX),
    }
}
