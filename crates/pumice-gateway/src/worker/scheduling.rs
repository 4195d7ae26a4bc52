//! Passes queries and SYNs through the scheduler, and refuses the SYNs that wait too long.

use pumice_wire::{EndpointId, Frame, Instant, RefuseReason, SessionId};

use super::Turn;
use super::offer::Offer;
use super::placement::Failure;
use crate::record::Side;
use crate::recovery::{Phase, RecoveryId};
use crate::scheduler::Class;
use crate::{DropReason, Event};

/// What waits in the scheduler.
#[derive(Clone, Copy)]
pub(super) enum Request {
    Query(RecoveryId),
    Syn(SessionId),
}

impl Turn<'_> {
    /// Sends the queued requests that the windows allow.
    pub(super) fn send_queued_requests(&mut self) {
        while let max_class = self.state.admission.get_max_class()
            && let Some(request) = self.state.scheduler.poll_request(max_class)
        {
            match request {
                Request::Query(id) => {
                    if let Some(recovery) = self.state.recoveries.get_mut(id)
                        && let Phase::Queued(holder_id) = recovery.phase
                    {
                        recovery.set_phase(self.now, Phase::AskingHolder(holder_id));
                        self.advance_recovery(id);
                    }
                }
                Request::Syn(session_id) => {
                    if let Some(offer) = self.state.admission.remove_queued(session_id)
                        && self.start_offer(&offer).is_err()
                    {
                        (self.state.counters).count_drop(DropReason::ReceiverUnreachable);
                    }
                }
            }
        }
    }

    /// Sends or queues the first offer of a SYN.
    pub(super) fn submit_offer(&mut self, offer: Offer) -> Result<(), Failure> {
        let session = &offer.record.session;
        let (session_id, acceptor_id) = (session.session_id, session.acceptor.get_endpoint_id());
        let state = &mut *self.state;
        if state.admission.is_queued(session_id) {
            state
                .counters
                .count_drop(DropReason::SpuriousRetransmission);
        } else if state.admission.has_credit() && state.scheduler.can_send(acceptor_id, Class::Syn)
        {
            return self.start_offer(&offer);
        } else if state.admission.is_full() {
            return Err(Failure::Refused(RefuseReason::Overloaded));
        } else {
            state.admission.insert_queued(self.now, session_id, offer);
            (state.scheduler).enqueue(self.now, acceptor_id, Class::Syn, Request::Syn(session_id));
            self.count_event(Event::RequestDeferred);
        }
        Ok(())
    }

    fn start_offer(&mut self, offer: &Offer) -> Result<(), Failure> {
        self.send_offer(offer)?;
        let (session, state) = (&offer.record.session, &mut *self.state);
        let acceptor_id = session.acceptor.get_endpoint_id();
        if !state.admission.is_sent(session.session_id) {
            state.admission.charge_connection();
            state.scheduler.acquire_slot(self.now, acceptor_id);
            if acceptor_id.is_inside() {
                (state.admission).insert_sent(self.now, session.session_id, acceptor_id);
            }
        }
        Ok(())
    }

    /// Frees the slot of the SYN that an inside `sender_id` has answered. Returns whether there was one.
    #[inline]
    pub(super) fn finish_offer(&mut self, session_id: SessionId, sender_id: EndpointId) -> bool {
        let state = &mut *self.state;
        let slot = (sender_id.is_inside()).then(|| state.admission.remove_sent(session_id));
        let Some((sent_at, acceptor_id)) = slot.flatten() else {
            return false;
        };
        state
            .scheduler
            .record_answer(self.now, acceptor_id, sent_at);
        self.release_syn_slot(acceptor_id, sent_at);
        true
    }

    fn release_syn_slot(&mut self, acceptor_id: EndpointId, sent_at: Instant) {
        (self.state.statistics).update_backend(acceptor_id, |counts| {
            counts.record_latency(self.now - sent_at)
        });
        let release_at = (self.state.scheduler).release_syn_slot(self.now, acceptor_id, sent_at);
        if release_at > self.now
            && let Some(acceptor) = self.snapshot.directory.get(acceptor_id)
        {
            acceptor.saturated_until.advance(release_at);
        }
    }

    /// Handles one SYN that has waited too long. Returns whether there was one.
    pub(super) fn expire_offer(&mut self) -> bool {
        let state = &mut *self.state;
        if let Some((sent_at, acceptor_id)) = state.admission.poll_unanswered(self.now) {
            state
                .scheduler
                .record_timeout(self.now, acceptor_id, sent_at);
            self.release_syn_slot(acceptor_id, sent_at);
            return true;
        }
        let Some(Offer { record, .. }) = state.admission.poll_refused(self.now) else {
            return self.report_delayed_offer();
        };
        if let Some(route) = self.find_route(&record.session, Side::Opener) {
            self.send_refusal(
                &route,
                record.nonce,
                record.session.opener_tuple,
                RefuseReason::Overloaded,
            );
        }
        true
    }

    /// Sends `Queued` for one SYN, if that is due. Returns whether it was.
    fn report_delayed_offer(&mut self) -> bool {
        let Some((&Offer { record, .. }, max_wait)) = self.state.admission.poll_delayed(self.now)
        else {
            return false;
        };
        if let Some(route) = self.find_route(&record.session, Side::Opener) {
            // The opener waits for twice the announced time.
            let frame = Frame::Queued {
                session_id: SessionId(record.nonce.0),
                wait_millis: (max_wait / 2).as_millis() as u16,
            };
            self.send_frame(&route, &frame);
        }
        true
    }
}
