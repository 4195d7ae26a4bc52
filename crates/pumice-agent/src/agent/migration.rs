//! Moves a flow to its device's new underlay address, and reaches the device there.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::codec::encode;
use pumice_wire::{
    AddressClaim, AddressCounter, Backup, Frame, Instant, SegmentHeader, SequenceNumber, SessionId,
};

use super::steering::MIN_LOST_ANSWER_COUNT;
use super::{Agent, Arrival, SavedFlow};
use crate::cluster::DropReason;
use crate::cluster::host::LOCAL_HOST;
use crate::cluster::link::Target;
use crate::failover::{Evidence, MIN_RESEND_INTERVAL};
use crate::flow::{CoarseTime, Phase, ReturnPath};

/// A gateway holds a challenged segment for 1.5 s, so a proof after this long may come too late for it.
const MAX_PROOF_DELAY: Duration = Duration::from_secs(1);
/// A longer payload may leave its datagram no room for a `PortProof`.
const MAX_PROVEN_PAYLOAD_LENGTH: usize = 1024;
/// An unknown return path is searched at this timeout, and at each double of it. The first resend gets
/// round a dead gateway, so a storm starts few searches.
const FIRST_SEARCH_TIMEOUT_COUNT: u8 = 2;
/// A device leaves a failed gateway well within `user_timeout` divided by this. After that
/// silence, its holder assumes that another gateway has taken over the public address.
const LOST_PATH_DIVISOR: u32 = 3;

impl Agent {
    pub(super) fn handle_address_challenge(
        &mut self,
        arrival: &Arrival,
        session_id: SessionId,
        [segment_counter, record_counter]: [AddressCounter; 2],
        (cookie, needs_signature): (u64, bool),
    ) -> Result<(), DropReason> {
        let index = (self.flows.find_by_session(session_id)).ok_or(DropReason::Unexpected)?;
        let (now, flow) = (arrival.now, &mut self.flows[index]);
        let nonce = flow.return_path.get_nonce().ok_or(DropReason::Unexpected)?;
        let gateways = &self.cluster.hosts[flow.host_index as usize].gateways;
        // A proof moves the flow to the address of its cookie, so it is sent only to a listed gateway or
        // the anycast address.
        let address = (self.config.anycast)
            .or_else(|| Some(gateways.get_list().find(arrival.key)?.address))
            .ok_or(DropReason::Unauthenticated)?;
        // The challenge is for a segment that preceded the latest proof. Answering it would send a proof
        // for each segment of a window, and two slow gateways would migrate the flow between them forever.
        if segment_counter != flow.address_counter {
            return Ok(());
        }
        // The challenge is for a resend whose original has been answered. On a slow link, the probe after
        // a proof would be resent too, and draw the next challenge. A flow whose ACKs are lost copies them
        // to other gateways instead of resending.
        let needs_other_path =
            flow.sequences.is_waiting() || flow.sequences.duplicate_count >= MIN_LOST_ANSWER_COUNT;
        if !needs_other_path && self.config.anycast.is_none() && arrival.key != flow.gateway {
            return Ok(());
        }
        // The segment may have overtaken its proof, which takes longer if the holder must open the backup.
        // Another proof would be overtaken in turn, so only a timeout shows that the last one was lost.
        // The peer's resends can restart the flow's timer for ever, so the proof also has its own timeout.
        let proof_timeout = flow.resend_timer.get_base_timeout() + MIN_RESEND_INTERVAL;
        let is_proof_recent =
            (flow.proof_time).is_some_and(|time| time.get_age(now) < proof_timeout);
        if segment_counter.is_after(record_counter) && is_proof_recent {
            if !flow.sequences.is_waiting() {
                self.probe_path(now, self.flows[index].get_id(index));
            }
            return Ok(());
        }
        flow.proof_time = Some(CoarseTime::new(now));
        // The next counter may already name the source of a `PortProof`.
        flow.address_counter = match flow.sequences.has_port_proof() {
            true => segment_counter.get_next(),
            false => segment_counter,
        }
        .get_next_after(record_counter);
        let claim = AddressClaim {
            session_id,
            holder_id: flow.peer_id,
            address_counter: flow.address_counter,
            cookie,
        };
        // The last proof may have failed because the gateway's record has an outdated network.
        let signature = (self.device_key.as_ref())
            .filter(|_| needs_signature || segment_counter.is_after(record_counter))
            .map_or(Vec::new(), |key| encode(&key.sign_claim(nonce, &claim)));
        let frame = Frame::AddressProof {
            claim,
            tag: nonce.compute_proof_tag(&claim),
            address: None,
            backup: flow.backup.as_backup(),
            signature: &signature,
        };
        let target = Target {
            address,
            ..arrival.sender
        };
        self.cluster.link.push_frame(target, &frame);
        self.cluster.link.add_trace(flow.token, false);
        self.counters.migration_count += 1;
        let host_index = flow.host_index;
        // Routers may give the proof to another gateway than the one that holds the segment.
        let may_be_lost =
            self.config.anycast.is_some() || now - flow.resend_timer.wait_start > MAX_PROOF_DELAY;
        self.record_gateway_heard(arrival, index, Evidence::AliveSince(now));
        self.cluster
            .open_keepalive(now, host_index)
            .record_address_change();
        // The gateway holds the segment. If that needs no answer, only a probe reveals a lost proof.
        if !self.follow_migration(arrival, index) {
            self.probe_path(now, self.flows[index].get_id(index));
        } else if may_be_lost && !segment_counter.is_after(record_counter) {
            // If the last proof has failed, this one may too, and only the timer may repeat the segment.
            self.repeat_segment(now, index);
        }
        Ok(())
    }

    /// The proof for a segment of the flow at `index`, if that is a device's resend of its oldest one, and its NAT
    /// may give the new gateway another port.
    #[inline]
    pub(super) fn build_port_proof(
        &mut self,
        index: u32,
        header: &SegmentHeader,
        length: usize,
    ) -> Option<Frame<'static>> {
        let is_due = self.flows[index].resend_timer.timeout_count > 0
            && (1..=MAX_PROVEN_PAYLOAD_LENGTH).contains(&length)
            && self.config.anycast.is_none()
            && self.may_have_nat(index);
        let flow = &mut self.flows[index];
        let nonce = flow.return_path.get_nonce().filter(|_| is_due)?;
        (flow.sequences.try_record_port_proof(header.sequence)).then(|| Frame::PortProof {
            tag: nonce.compute_port_tag(flow.session_id, flow.address_counter, header.sequence),
        })
    }

    /// Takes the holder's counter from its `packet`, if it has used the `PortProof` of the flow at `index`.
    #[cold]
    pub(super) fn adopt_address_counter(&mut self, arrival: &Arrival, index: u32, packet: &[u8]) {
        let flow = &mut self.flows[index];
        let counter = AddressCounter::read_from_packet(packet, flow.tuple.source.ip.is_ipv4());
        if counter == flow.address_counter.get_next() {
            flow.address_counter = counter;
            self.counters.migration_count += 1;
            (self.cluster)
                .open_keepalive(arrival.now, flow.host_index)
                .record_address_change();
            self.follow_migration(arrival, index);
        }
    }

    /// Stores `backup` only while the segment of its proof is unacknowledged, and only once. The device then still
    /// awaits an ACK, so it learns of the move or corrects it. Otherwise the answer is the current backup.
    pub(super) fn handle_port_change(
        &mut self,
        arrival: &Arrival,
        sequence: SequenceNumber,
        backup: Backup<'_>,
    ) -> Result<(), DropReason> {
        let contents = backup.parse()?;
        let is_current = (self.flows.find_by_session(contents.session_id)).is_some_and(|index| {
            let flow = &self.flows[index];
            flow.sequences.is_expected(sequence)
                && contents.address_counter == flow.address_counter.get_next()
        });
        match is_current {
            true => self.handle_repair(arrival, backup, &[]),
            false => self.handle_query(arrival, contents.session_id),
        }
    }

    /// Handles the holder's new backup of the flow at `index`, and repeats what was lost on the old path.
    pub(super) fn handle_peer_migration(&mut self, arrival: &Arrival, index: u32) {
        let flow = &self.flows[index];
        // The gateway caches only what the holder has, and then releases the device's segments.
        let backup = flow.backup.as_backup();
        (self.cluster.link).push_frame(arrival.sender, &Frame::Backup { backup });
        self.deny_if_aborted(arrival, index);
        if self.follow_migration(arrival, index) {
            self.repeat_segment(arrival.now, index);
        }
    }

    /// Returns a device's proof with the holder's backup, since the gateway cannot open the device's.
    pub(super) fn echo_address_proof(
        &mut self,
        arrival: &Arrival,
        (claim, tag, signature): (AddressClaim, u64, &[u8]),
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
            signature,
        };
        self.cluster.link.push_frame(arrival.sender, &frame);
        Ok(())
    }

    /// The path to the device of the flow `saved`, as far as it has outlasted the restart.
    pub(super) fn restore_return_path(
        &mut self,
        now: Instant,
        saved: &SavedFlow<'_>,
    ) -> ReturnPath {
        if saved.is_opener && !self.endpoint_id.is_inside() {
            self.handle_local_move(now, LOCAL_HOST);
        }
        match saved.migration_key {
            Some(nonce) => ReturnPath::from_nonce(nonce),
            None if saved.is_opener || saved.peer_id.is_inside() => ReturnPath::Fixed,
            None => ReturnPath::Unknown(FIRST_SEARCH_TIMEOUT_COUNT),
        }
    }

    /// Chooses where the holder of the flow at `index` copies a segment that goes to `target`.
    ///
    /// A device's NAT may admit only the gateway through which it was heard. So that one gets a copy of
    /// each resend that takes another, and of each segment that is not in the middle of a window.
    #[inline]
    pub(super) fn route_copy(
        &mut self,
        index: u32,
        target: Target,
        is_ack_or_first: bool,
        expects_reply: bool,
    ) -> Option<Target> {
        let flow = &self.flows[index];
        let key = flow.return_path.get_peer_gateway()?;
        let is_resend = flow.resend_timer.timeout_count > 0;
        let is_needed = key != flow.gateway && (is_ack_or_first || is_resend);
        if !is_needed || matches!(flow.phase, Phase::Accepting { .. }) {
            return None;
        }
        let gateways = &self.cluster.hosts[flow.host_index as usize].gateways;
        if !gateways.is_failed(key) {
            return gateways.get_target(key, flow.flow_key);
        }
        // If only this host's path to `gateway` has failed, the device's keepalives still succeed and it
        // would never move. If `gateway` is dead, the device would move only at its next keepalive.
        // The device then probes, so a `PathFailure` with the ACK of that probe would start a loop.
        let gateway = (self
            .cluster
            .registration
            .as_ref()?
            .recall_gateway_address(key))
        .filter(|_| is_resend && expects_reply)?;
        let backup = flow.backup.get_intact(flow.session_id)?;
        (self.cluster.link).push_frame(target, &Frame::PathFailure { gateway, backup });
        None
    }

    /// Copies a resend of the flow at `index` to every gateway, if the one that passes its device's NAT
    /// is unknown and a search is due.
    #[cold]
    pub(super) fn search_return_path(
        &mut self,
        now: Instant,
        index: u32,
        header: &SegmentHeader,
        payload: [&[u8]; 2],
    ) {
        let flow = &mut self.flows[index];
        let (timer, gateways) = (
            &flow.resend_timer,
            &self.cluster.hosts[flow.host_index as usize].gateways,
        );
        let is_due = match flow.return_path {
            ReturnPath::Unknown(timeout_count) => timer.timeout_count >= timeout_count,
            ReturnPath::Holder(_) => {
                now - timer.wait_start > self.config.user_timeout / LOST_PATH_DIVISOR
                    && (flow.return_path.get_peer_gateway())
                        .is_some_and(|key| gateways.is_failed(key))
            }
            _ => false,
        };
        if !is_due {
            return;
        }
        flow.return_path = ReturnPath::Unknown(timer.timeout_count.saturating_mul(2));
        let keys = gateways.get_list().iter().map(|gateway| gateway.key);
        let targets =
            Vec::from_iter(keys.filter_map(|key| gateways.get_target(key, flow.flow_key)));
        // The answer to a probe would look like that to a needless resend, so content is copied itself.
        let has_content =
            header.get_end_sequence(payload[0].len() + payload[1].len()) != header.sequence;
        let probe = flow.sequences.build_probe();
        let header = if has_content { header } else { &probe };
        for target in targets {
            self.push_packet(index, target, header, payload, false);
        }
    }

    /// Makes an idle device try the gateway that the flow has after an `Unreachable`, since its peer
    /// may have no other way to it.
    pub(super) fn probe_after_unreachable(&mut self, now: Instant, session_id: SessionId) {
        if let Some(index) = self.flows.find_by_session(session_id)
            && self.may_have_nat(index)
            && !self.flows[index].sequences.is_waiting()
        {
            self.probe_path(now, self.flows[index].get_id(index));
        }
    }

    /// Moves the flow at `index` to the gateway of `arrival`, which may be the only one that passes
    /// the device's NAT. Returns whether the flow awaits an answer, which then gets more time.
    fn follow_migration(&mut self, arrival: &Arrival, index: u32) -> bool {
        let flow = &mut self.flows[index];
        let gateways = &self.cluster.hosts[flow.host_index as usize].gateways;
        if gateways.get_list().find(arrival.key).is_some() {
            (flow.gateway, flow.gateway_epoch) = (arrival.key, gateways.epoch);
        }
        let is_waiting = flow.can_resend();
        if is_waiting {
            flow.resend_timer.postpone(arrival.now);
            self.schedule_flow(index);
        }
        is_waiting
    }
}
