//! The steps of the recoveries whose packets wait outside the worker, such as in the XDP program's table.

use std::net::SocketAddr;
use std::time::Duration;

use arrayvec::ArrayVec;
use pumice_memory::prefetch::BATCH_LENGTH;
use pumice_wire::{Datagram, EndpointId, Frame, Instant, Packet, SessionId, SessionOption};

use super::dispatch::get_session_flags;
use super::{Turn, Worker};
use crate::{Event, FlowEventKind, Session};

impl Worker {
    /// The session and the holder of `datagram`, which is one packet, if one query is likely to
    /// recover it. Otherwise the datagram is for [`Self::handle_datagram`].
    pub fn find_holder(
        &mut self,
        now: Instant,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Option<(SessionId, EndpointId)> {
        let Turn {
            snapshot, state, ..
        } = self.start_turn(now);
        let option = parse_session_option(&Datagram::parse(datagram).ok()?)?;
        let holder_id = match option.endpoint_id {
            EndpointId::OUTSIDE => snapshot.directory.find_leased_by_address(now, source),
            peer_id => snapshot.directory.get_leased(now, peer_id),
        }?
        .get_id();
        let session_id = option.session_id;
        let needs_worker = state.cache.find(session_id, |_| Some(())).is_some()
            || !state.recoveries.find(session_id).is_empty()
            || state.recoveries.was_denied(holder_id, session_id)
            || state.scheduler.is_holder_congested(holder_id);
        (!needs_worker).then_some((session_id, holder_id))
    }

    /// Sends one query for `session_id`, outside the scheduler's windows.
    pub fn send_query(&mut self, now: Instant, session_id: SessionId, holder_id: EndpointId) {
        let mut turn = self.start_turn(now);
        if let Some(holder) = turn.snapshot.directory.get_leased(now, holder_id) {
            turn.send_frame(&turn.get_inside_route(holder), &Frame::Query { session_id });
            turn.count_event(Event::QuerySent);
        }
    }

    /// Tells `source` that `datagram`, which is one packet, will be handled in about `wait`.
    pub fn send_queued(
        &mut self,
        now: Instant,
        source: SocketAddr,
        datagram: &[u8],
        wait: Duration,
    ) {
        let mut turn = self.start_turn(now);
        let Ok(datagram) = Datagram::parse(datagram) else {
            return;
        };
        let route = match turn.snapshot.directory.find_leased_by_address(now, source) {
            Some(endpoint) => turn.get_inside_route(endpoint),
            None => turn.get_outside_route(source, get_session_flags(datagram.header.flags)),
        };
        if let Some(SessionOption { session_id, .. }) = parse_session_option(&datagram) {
            let wait_millis = wait.as_millis().try_into().unwrap_or(u16::MAX);
            turn.send_frame(
                &route,
                &Frame::Queued {
                    session_id,
                    wait_millis,
                },
            );
            turn.count_event(Event::QueuedNoticeSent);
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

    /// Caches `sessions`, which a forwarder outside the worker has recovered, each in its duration.
    pub fn adopt_sessions(&mut self, now: Instant, sessions: &[(Session, Duration)]) {
        let mut turn = self.start_turn(now);
        for batch in sessions.chunks(BATCH_LENGTH) {
            let session_ids: ArrayVec<_, BATCH_LENGTH> = batch
                .iter()
                .map(|(session, _)| session.session_id)
                .collect();
            turn.state.cache.prefetch_entries(&session_ids);
            for (session, latency) in batch {
                turn.cache_session(session, FlowEventKind::Recovered);
                turn.count_recovery(*latency);
            }
        }
    }

    /// The recoveries that are queued or in progress.
    pub fn get_recovery_count(&self) -> usize {
        self.state.recoveries.len()
    }
}

impl Turn<'_> {
    fn count_recovery(&mut self, latency: Duration) {
        self.count_event(Event::CacheMiss);
        self.count_event(Event::SessionRecovered);
        (self.state.recovery_latency).saturating_record(latency.as_micros() as u64);
    }
}

/// The option of the first frame of `datagram`, if that is a packet.
fn parse_session_option(datagram: &Datagram<'_>) -> Option<SessionOption> {
    let Frame::Packet { packet } = datagram.iter_frames().next()?.ok()? else {
        return None;
    };
    Packet::parse(packet).ok()?.get_session_option().ok()
}
