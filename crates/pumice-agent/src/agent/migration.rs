//! Moves a flow to its device's new underlay address: the device's side, and the holder's.

use std::net::SocketAddr;

use pumice_wire::{AddressClaim, AddressCounter, Backup, DenyReason, Frame, Nonce, SessionId};

use super::input::DropReason;
use super::{Agent, Arrival, NoticeKind};
use crate::failover::Evidence;
use crate::flow::Phase;
use crate::link::Target;
use crate::migration::ChallengeAction;

impl Agent {
    /// The flow of `session_id` and its key, if this end is its device.
    fn find_device_flow(&self, session_id: SessionId) -> Result<(u32, Nonce), DropReason> {
        let index = (self.flows.find_by_session(session_id)).ok_or(DropReason::Unexpected)?;
        let nonce = self.flows[index].return_path.get_nonce();
        Ok((index, nonce.ok_or(DropReason::Unexpected)?))
    }

    pub(super) fn handle_address_challenge(
        &mut self,
        arrival: &Arrival,
        session_id: SessionId,
        gateway_counter: AddressCounter,
        cookie: u64,
    ) -> Result<(), DropReason> {
        let (index, nonce) = self.find_device_flow(session_id)?;
        let (now, flow) = (arrival.now, &mut self.flows[index]);
        let gateways = &self.hosts[flow.host_index as usize].gateways;
        // Whoever receives a proof for its own cookie takes the flow, so only a gateway may.
        let address = (self.config.anycast)
            .or_else(|| Some(gateways.get_list().find(arrival.key)?.address))
            .ok_or(DropReason::Unauthenticated)?;
        let expiry_time = now + flow.resend_timer.get_base_timeout();
        match (self.recent_proofs).handle_challenge(now, flow.get_id(index), cookie, expiry_time) {
            ChallengeAction::Ignore => return Ok(()),
            ChallengeAction::Resend => {}
            ChallengeAction::Prove => {
                flow.address_counter = flow.address_counter.get_next_after(gateway_counter);
                let claim = AddressClaim {
                    session_id,
                    holder_id: flow.peer_id,
                    address_counter: flow.address_counter,
                    cookie,
                };
                let frame = Frame::AddressProof {
                    claim,
                    tag: nonce.compute_proof_tag(&claim),
                    address: None,
                    backup: flow.backup.as_backup(),
                };
                self.io.link.push_frame(
                    Target {
                        address,
                        ..arrival.sender
                    },
                    &frame,
                );
                self.io.link.add_trace(flow.token, false);
                self.counters.migration_count += 1;
                let host_index = flow.host_index;
                self.note_gateway_heard(arrival, index, Evidence::AliveSince(now));
                self.note_address_change(now, host_index);
            }
        }
        self.resume_flow(arrival, index);
        Ok(())
    }

    pub(super) fn handle_address_update(
        &mut self,
        arrival: &Arrival,
        tag: u64,
        backup: Backup<'_>,
    ) -> Result<(), DropReason> {
        let contents = backup.parse()?;
        let (index, nonce) = self.find_device_flow(contents.session_id)?;
        if tag != nonce.compute_update_tag(backup) {
            return Err(DropReason::Unauthenticated);
        }
        let flow = &mut self.flows[index];
        if contents.address_counter != flow.address_counter {
            return Err(DropReason::Unexpected);
        }
        (self.key_usages).store(&mut flow.backup, backup, Some(contents.key_id));
        if self.recent_proofs.handle_acceptance(flow.get_id(index)) {
            self.resume_flow(arrival, index);
        }
        self.notify(index, NoticeKind::BackupReplaced);
        Ok(())
    }

    /// Returns a device's proof with the holder's backup, since the gateway cannot open the device's.
    pub(super) fn echo_address_proof(
        &mut self,
        arrival: &Arrival,
        (claim, tag): (AddressClaim, u64),
        address: Option<SocketAddr>,
    ) -> Result<(), DropReason> {
        let backup = (self.flows.find_by_session(claim.session_id))
            .filter(|_| self.endpoint_id.is_inside())
            .and_then(|index| self.flows[index].backup.get_intact(claim.session_id))
            .ok_or(DropReason::Unexpected)?;
        let frame = Frame::AddressProof {
            claim,
            tag,
            address,
            backup,
        };
        self.io.link.push_frame(arrival.sender, &frame);
        Ok(())
    }

    /// Moves the flow at `index` to the gateway of `arrival`, which may be the only one that passes
    /// the device's NAT, and repeats what was lost on the old path.
    pub(super) fn resume_flow(&mut self, arrival: &Arrival, index: u32) {
        let (now, flow) = (arrival.now, &mut self.flows[index]);
        let gateways = &self.hosts[flow.host_index as usize].gateways;
        if gateways.get_list().find(arrival.key).is_some() {
            (flow.gateway, flow.gateway_epoch) = (arrival.key, gateways.epoch);
        }
        match flow.phase {
            Phase::Established if flow.is_opener || flow.can_resend() => {
                flow.sequences.mark_probe_optional()
            }
            // Nothing repeats an RST, so a denial replaces it.
            Phase::Ended { .. } if flow.is_opener && flow.is_aborted() => {
                let (session_id, peer_id) = (flow.session_id, flow.peer_id);
                return self.deny_session(arrival, session_id, peer_id, DenyReason::Unknown);
            }
            Phase::Ended { .. } if flow.can_resend() => {}
            // A device that knew of no NAT has sent its last ACK from a new address.
            Phase::Ended { .. } if flow.is_opener && flow.sequences.is_last_ack_sender() => {
                flow.expect_close_confirmation(now)
            }
            _ => return,
        }
        flow.resend_timer.postpone(now);
        self.repeat_segment(now, index);
        self.schedule_flow(index);
    }
}
