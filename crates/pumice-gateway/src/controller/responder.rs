//! Answers and challenges inside endpoints.

use pumice_wire::codec::Field;
use pumice_wire::{Frame, Heartbeat, Verdict};

use super::configuration::ConfigCoordinator;
use super::context::{ClusterView, Context};
use super::endpoint_directory::{
    EndpointDirectory, HeartbeatSender, LeaseTerms, Receiver, Verification, apply_suspicion,
};
use super::endpoint_outbox::EndpointOutbox;
use super::membership::Membership;
use crate::{Counters, DropReason, Event};

/// Borrows the components that a heartbeat may change. It sends nothing to peers, and changes neither the
/// policy nor the gateway's state.
pub(super) struct Responder<'a> {
    pub context: &'a Context<'a>,
    pub directory: &'a mut EndpointDirectory,
    pub membership: &'a mut Membership,
    pub configuration: &'a mut ConfigCoordinator,
    pub outbox: &'a mut EndpointOutbox,
    pub counters: &'a mut Counters,
}

/// Creates a [`Responder`], and leaves the other fields of `$owner` free.
macro_rules! borrow_responder {
    ($owner:expr, $now:expr) => {
        $crate::controller::responder::Responder {
            context: $crate::controller::context::borrow_context!($owner, $now),
            directory: &mut $owner.directory,
            membership: &mut $owner.membership,
            configuration: &mut $owner.configuration,
            outbox: &mut $owner.endpoint_outbox,
            counters: &mut $owner.counters,
        }
    };
}
pub(super) use borrow_responder;

impl Responder<'_> {
    /// Answers the `heartbeat` that `sender` has signed.
    pub fn answer_heartbeat(
        &mut self,
        heartbeat: &Heartbeat,
        sender: HeartbeatSender<'_>,
    ) -> Result<(), DropReason> {
        let (context, now) = (self.context, self.context.now);
        let is_discovering = self.configuration.discovery.is_active();
        let verification =
            (self.directory).verify_heartbeat(context, self.counters, &sender, is_discovering);
        let verdict = match verification {
            Verification::Decided(verdict) => verdict,
            Verification::Expired { issued_at } => {
                self.membership.record_round_trip(now, issued_at);
                Verdict::Challenge
            }
            Verification::Revoked => {
                if !(self.configuration).check_revocation(now, heartbeat, sender.get_receiver()) {
                    return Ok(());
                }
                (self.directory).record_revocation(context, self.counters, &sender);
                Verdict::Revoked
            }
            Verification::Valid(terms) => {
                self.membership.record_round_trip(now, terms.issued_at);
                return self.admit_heartbeat(heartbeat, sender, terms);
            }
        };
        self.send_ack(&sender.get_receiver(), verdict, Some(heartbeat));
        Ok(())
    }

    /// Grants a lease, once this gateway has the sender's configuration and services.
    fn admit_heartbeat(
        &mut self,
        heartbeat: &Heartbeat,
        mut sender: HeartbeatSender<'_>,
        terms: LeaseTerms,
    ) -> Result<(), DropReason> {
        let (context, receiver) = (self.context, sender.get_receiver());
        let view = &ClusterView {
            context,
            registry: &self.directory.registry,
            membership: self.membership,
        };
        if !(self.configuration).admit_endpoint(view, heartbeat, receiver) {
            return Ok(());
        }
        if let Err(sequence) = self.directory.load_service_table(context.now, &mut sender) {
            let request = Frame::ServiceRequest {
                gateway: context.config.data_address,
                sequence,
            };
            let view = &ClusterView {
                context,
                registry: &self.directory.registry,
                membership: self.membership,
            };
            (self.outbox).push_frames(view, (receiver.address, receiver.signer), [request]);
            return Ok(());
        }
        let (verdict, effects) =
            (self.directory).admit_heartbeat(context, self.counters, &sender, terms)?;
        if let Some((holder, verdict)) = effects.holder_ack {
            self.send_ack(&holder, verdict, None);
        }
        if effects.is_stored {
            (self.membership).record_registration(context.now, heartbeat.claims.endpoint_id);
        }
        if let Some(verdict) = verdict {
            self.send_ack(&receiver, verdict, Some(heartbeat));
        }
        Ok(())
    }

    pub fn send_challenges(&mut self, receivers: Vec<Receiver>) {
        for receiver in receivers {
            self.send_ack(&receiver, Verdict::Challenge, None);
        }
    }

    /// Handles the body of a peer's `SuspectedEndpoints`.
    pub fn challenge_suspects(&mut self, mut suspicions: &[u8]) -> Result<(), DropReason> {
        while !suspicions.is_empty() {
            let suspicion = Field::read(&mut suspicions)?;
            let times = (self.context.now, self.context.config.heartbeat_period);
            if let Some(receiver) = apply_suspicion(times, &mut self.directory.registry, suspicion)
            {
                self.counters.count_event(Event::EndpointSuspected);
                if !self.context.leases.is_congested {
                    self.send_ack(&receiver, Verdict::Challenge, None);
                }
            }
        }
        Ok(())
    }

    /// Sends `verdict` with a new nonce, as the answer to `heartbeat` if there is one.
    pub fn send_ack(
        &mut self,
        receiver: &Receiver,
        verdict: Verdict,
        heartbeat: Option<&Heartbeat>,
    ) {
        let context = self.context;
        let gateway = (
            self.membership.get_info(),
            self.membership.get_gateway_list().version,
        );
        let Some(ack) = self
            .directory
            .build_ack(context, gateway, receiver, verdict, heartbeat)
        else {
            return;
        };
        let (view, outbox) = (
            &ClusterView {
                context: self.context,
                registry: &self.directory.registry,
                membership: self.membership,
            },
            &mut *self.outbox,
        );
        self.counters
            .count_event(outbox.push_ack(view, receiver, &ack));
        if verdict == Verdict::Accepted && heartbeat.is_some() {
            (self.configuration).offer_copy(view, outbox, receiver.signer.endpoint_id);
        }
    }
}
