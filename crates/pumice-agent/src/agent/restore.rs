//! Continuing the flows of an earlier process, whose connections the kernel has kept.

use std::net::SocketAddr;
use std::ops::Range;

use pumice_wire::{
    Backup, DeviceBinding, DeviceKey, EndpointId, Incarnation, Instant, MacKey, Nonce,
    SegmentHeader, SequenceNumber, SessionId, Tuple,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::Agent;
use super::plain_handshake::FIRST_RESEND_INTERVAL;
use crate::SavedFirstBytes;
use crate::backup_store::check_backup;
use crate::cluster::host::LOCAL_HOST;
use crate::flow::{Flow, Phase};
use crate::plain::{CookieOffer, FirstBytes, Handshake, PlainFlow, PlainRecord, PlainTable};
use crate::{AgentConfig, FlowId};

/// What gateways know an incarnation by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The random value.
    pub incarnation: Incarnation,
    /// When its first process started.
    pub start_time: Instant,
    /// `start_time` on the wall clock.
    pub wall_clock_start_millis: u64,
    /// The result of [`Agent::get_saved_order`] in an earlier process.
    pub order: Option<SavedOrder>,
}

/// What orders an inside endpoint's process among the others of its identifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SavedOrder {
    /// The incarnation's start on the cluster time, in milliseconds. The higher one fences the lower.
    pub epoch: u64,
    /// Decides between copies of the incarnation, such as a VM and its clone.
    pub takeover_count: u64,
    /// The zone of the process that has saved this.
    pub zone: pumice_wire::ZoneId,
    /// The uptime at which the incarnation has changed to `zone`, or 0. Earlier evictions of `zone` spare it.
    pub zone_changed_at_millis: u64,
}

/// What [`Agent::restore_flow`] needs.
#[derive(Clone, Copy, Debug)]
pub struct SavedFlow<'a> {
    /// From the local end to the remote one.
    pub tuple: Tuple,
    /// The session.
    pub session_id: SessionId,
    /// The peer's identifier.
    pub peer_id: EndpointId,
    /// Whether this end sent the SYN.
    pub is_opener: bool,
    /// The sequence number of that SYN.
    pub flow_key: u32,
    /// The shift count in this end's SYN or SYN-ACK, or 0.
    pub window_scale: u8,
    /// How far the handshake had come.
    pub phase: SavedPhase<'a>,
    /// The backup, which may be damaged.
    pub backup: Backup<'a>,
    /// The result of [`Agent::get_migration_key`].
    pub migration_key: Option<Nonce>,
    /// The result of [`Agent::get_device_seed`].
    pub device_seed: Option<[u8; 32]>,
    /// The result of [`Agent::get_device_binding`].
    pub device_binding: Option<DeviceBinding>,
}

impl SavedFlow<'_> {
    /// The tuple of the packets that a plain peer receives, if `backup` is that of a plain flow.
    pub fn get_plain_tuple(backup: Backup<'_>) -> Option<Tuple> {
        PlainRecord::from_backup(backup).map(|record| record.outer_tuple)
    }
}

/// The progress of a saved flow's handshake.
#[derive(Clone, Copy, Debug)]
pub enum SavedPhase<'a> {
    /// The acceptor has sent this SYN-ACK, and awaits the final ACK.
    Accepting(&'a SegmentHeader),
    /// The opener must repeat this final ACK until the acceptor answers.
    Unconfirmed(&'a SegmentHeader),
    /// The sequence numbers are learned from the next segments.
    Established,
}

impl Agent {
    /// Starts an agent as `identity`. If another process still runs as it, this one is fenced.
    pub fn resume(
        config: AgentConfig,
        random_seed: [u8; 32],
        mut identity: Identity,
        now: Instant,
    ) -> Self {
        // The uptime must advance, although another time namespace may have measured the start.
        identity.start_time = identity.start_time.min(now);
        let mut agent = Self::create(config, ChaCha8Rng::from_seed(random_seed), identity, now);
        if let Some(registration) = &mut agent.cluster.registration {
            registration.mark_resumed(now);
        }
        agent
    }

    /// The order of an inside endpoint whose epoch is fixed.
    pub fn get_saved_order(&self) -> Option<SavedOrder> {
        self.cluster.registration.as_ref()?.get_saved_order()
    }

    /// The data addresses of the gateways that flows may use, which can seed a successor.
    pub fn iter_gateways(&self) -> impl Iterator<Item = SocketAddr> {
        self.cluster.hosts[LOCAL_HOST as usize]
            .gateways
            .get_list()
            .iter()
            .map(|gateway| gateway.address)
    }

    /// The secret of the key with which the device of a flow proves an address in another network. All flows
    /// share it, so a successor must restore its flows before it opens any.
    pub fn get_device_seed(&self, id: FlowId) -> Option<[u8; 32]> {
        (self.get_migration_key(id)).and(self.device_key.as_deref().map(DeviceKey::get_seed))
    }

    /// What the holder of a flow needs to check that proof.
    pub fn get_device_binding(&self, id: FlowId) -> Option<DeviceBinding> {
        (self.flows.get_by_id(id)).and(self.device_bindings.get(id.index))
    }

    /// The nonce with which the device of a flow proves any new address.
    pub fn get_migration_key(&self, id: FlowId) -> Option<Nonce> {
        self.flows.get_by_id(id)?.return_path.get_nonce()
    }

    /// Gives a restored flow its socket's sequence numbers. Until it has some, from this call or
    /// from a segment, it sends no probe.
    pub fn restore_sequences(
        &mut self,
        id: FlowId,
        send_unacknowledged: SequenceNumber,
        receive_next: SequenceNumber,
    ) {
        if self.flows.get_by_id(id).is_some() {
            self.flows[id.index]
                .sequences
                .set_provisional_sequences(send_unacknowledged, receive_next);
        }
    }

    /// Gives a restored plain flow its socket's `SND.UNA..SND.NXT` and `RCV.NXT`. Without them it
    /// cannot tell its segments from those of a later connection on its tuple, and claims none.
    pub fn restore_sequence_window(
        &mut self,
        id: FlowId,
        in_flight: Range<SequenceNumber>,
        receive_next: SequenceNumber,
    ) {
        if self.flows.get_by_id(id).is_some()
            && let Some(flow) = self.plain.get_mut(id.index)
        {
            flow.restore_window(in_flight, receive_next);
        }
    }

    /// Adds a flow of an earlier process, unless one of its tuples or its session id is taken, or
    /// gateways would drop its segments.
    pub fn restore_flow(&mut self, now: Instant, saved: SavedFlow<'_>) -> Option<FlowId> {
        if self.flows.find_by_tuple(&saved.tuple).is_some()
            || self.flows.find_by_session(saved.session_id).is_some()
            || SavedFlow::get_plain_tuple(saved.backup)
                .is_some_and(|tuple| self.plain.find(&tuple).is_some())
            || self.is_plain_service_forbidden(saved.backup)
        {
            return None;
        }
        let mut flow = Flow::new(now, Phase::Established, saved.tuple, saved.session_id);
        flow.is_opener = saved.is_opener;
        flow.peer_id = saved.peer_id;
        flow.flow_key = saved.flow_key;
        match saved.phase {
            SavedPhase::Accepting(syn_ack) => {
                flow.phase = Phase::Accepting {
                    is_validated: false,
                    attempt: 0,
                    reply_target: None,
                };
                flow.sequences.set_initial_sequence(syn_ack.sequence);
                flow.handle_sent(now, syn_ack, 0);
            }
            SavedPhase::Unconfirmed(final_ack) => {
                flow.sequences.relearn_sequences();
                flow.handle_sent(now, final_ack, 0);
                flow.expect_confirmation(now);
            }
            SavedPhase::Established => flow.sequences.relearn_sequences(),
        }
        if let Ok(contents) = saved.backup.parse() {
            flow.address_counter = contents.address_counter;
        }
        flow.return_path = self.restore_return_path(now, &saved);
        let key = check_backup(saved.backup, saved.session_id);
        self.key_usages.store(&mut flow.backup, saved.backup, key);
        let id = self.insert_flow(now, flow);
        self.device_bindings.set(id.index, saved.device_binding);
        if let (Some(key), Some(seed)) = (&mut self.device_key, saved.device_seed)
            && key.get_seed() != seed
        {
            **key = DeviceKey::from_seed(seed);
        }
        self.restore_plain_flow(now, id, &saved);
        self.schedule_flow(id.index);
        Some(id)
    }

    /// What a successor needs about the first bytes of the flow `id`. A
    /// [`NoticeKind::BackupReplaced`](crate::NoticeKind::BackupReplaced) precedes each copy that changes it.
    pub fn get_saved_first_bytes(&self, id: FlowId) -> SavedFirstBytes {
        let flow = self.flows.get_by_id(id).and(self.plain.get(id.index));
        flow.map_or_else(Default::default, |own| own.first_bytes.to_saved())
    }

    /// Gives a restored flow its predecessor's result of [`Self::get_saved_first_bytes`].
    pub fn restore_first_bytes(&mut self, now: Instant, id: FlowId, saved: SavedFirstBytes) {
        if self.flows.get_by_id(id).is_some()
            && let Some(flow) = self.plain.get_mut(id.index)
        {
            flow.first_bytes.apply_saved(now, saved);
        }
    }

    /// Lets another flow have the inner tuple of the ended flow `id`, as [`Self::open_flow`] does.
    pub fn free_tuple(&mut self, id: FlowId) {
        if (self.flows.get_by_id(id)).is_some_and(|flow| flow.is_opener && !flow.is_active()) {
            self.flows.free_tuple(id.index);
        }
    }

    /// Whether `backup` is that of a plain client's flow to a service that the credential lacks.
    fn is_plain_service_forbidden(&self, backup: Backup<'_>) -> bool {
        let threshold = PlainRecord::from_backup(backup).and_then(|record| record.threshold);
        (threshold.zip(self.config.credential.as_ref())).is_some_and(|(threshold, credential)| {
            !credential.claims.allows_service(threshold.service_id)
        })
    }

    /// Makes the restored flow `id` a plain one, if its backup is the record of one.
    fn restore_plain_flow(&mut self, now: Instant, id: FlowId, saved: &SavedFlow<'_>) {
        let Some(record) = PlainRecord::from_backup(saved.backup) else {
            return;
        };
        let mut flow = PlainFlow::new(record);
        flow.restore_window_scale(saved.window_scale);
        // The client of a half-open flow may have connected to another backend on the same tuple, so
        // the flow claims only the acknowledgment of `syn_ack`.
        if let SavedPhase::Accepting(syn_ack) = saved.phase {
            flow.handshake = Some(Box::new(Handshake {
                syn: SegmentHeader::default(),
                syn_ack: Some(flow.translate_sent(syn_ack, 0)),
                resend_count: 0,
                early_packets: None,
            }));
            self.plain.schedule_resend(now + FIRST_RESEND_INTERVAL, id);
        } else {
            flow.window.is_restored = true;
        }
        let has_answered = !matches!(saved.phase, SavedPhase::Unconfirmed(_));
        flow.first_bytes = FirstBytes::restore(now, self.config.user_timeout, has_answered);
        // A server that uses SYN cookies may lack the connection, and would reset the flow for a probe.
        if let SavedPhase::Unconfirmed(final_ack) = saved.phase {
            self.flows[id.index].sequences.cancel_confirmation();
            flow.final_ack_sequence = Some(flow.translate_sent(final_ack, 0).sequence);
            self.plain.schedule_resend(now + FIRST_RESEND_INTERVAL, id);
        }
        self.plain.insert(id.index, flow);
        self.store_plain_record(id.index);
    }

    /// The secret of the SYN cookies.
    pub fn get_cookie_key(&self) -> MacKey {
        self.plain.cookies.key
    }

    /// Every address's offer, if a cookie has been issued since the last call.
    #[inline]
    pub fn poll_cookie_offers(&mut self) -> Option<Vec<CookieOffer>> {
        self.plain.cookies.poll_offers()
    }

    /// The name of the cookie that has opened the flow `id`, from the transport's SYN-ACK until the
    /// handshake is complete.
    pub fn get_spent_cookie(&self, id: FlowId) -> Option<SessionId> {
        self.flows.get_by_id(id)?;
        self.plain.get_spent_cookie(id.index)
    }

    /// Accepts the cookies that an earlier process has issued under `key`, except `spent_cookies`, which
    /// must be complete. The agent must have no flow yet.
    pub fn restore_cookies(
        &mut self,
        now: Instant,
        key: MacKey,
        offers: impl Iterator<Item = CookieOffer>,
        spent_cookies: impl Iterator<Item = SessionId>,
    ) {
        self.plain = PlainTable::new(self.plain.token, key);
        for saved in offers {
            self.plain.cookies.restore_offer(saved);
            self.plain.thresholds.reserve(now, saved.offer.threshold);
        }
        for cookie in spent_cookies {
            self.plain.spent_cookies.insert(now, cookie);
        }
    }
}
