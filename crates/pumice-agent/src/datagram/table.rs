//! Translates the packets of UDP and ping between a host and the gateways.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use pumice_wire::codec::Suffix;
use pumice_wire::{
    Claims, ConnectionId, ConnectionOffer, DatagramPacket, DirectOffer, FlowCursor, FlowHandle,
    FlowKey, FlowSection, FragmentKey, Frame, FrameParts, HandshakeId, HeartbeatAck, HeldFlow,
    InnerAddress, Instant, IpPacket, LinkToken, PacketInfo, PacketKind, ParseError, PortGrant,
    Protocol, REASSEMBLY_TIMEOUT, Reassembler, RecordState, ServiceId, ServiceOffer, Tuple,
    Unreachable, Verdict, build_datagram_packet, hash_tuple, is_handshake_datagram, join_fragments,
    set_identification,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::absence::AbsenceDetector;
use super::affinity::{Server, TupleAffinity};
use super::connection_ids::{ConnectionIds, SavedConnectionId};
use super::flow_records::{SavedRecord, Stage};
use super::gateway_probes::{GatewayProbes, MAX_EVIDENCE_AGE};
use super::grants::{Grants, RequestTimeout};
use super::listing::ListedEntry;
use super::mappings::Mappings;
use super::reply_records::{Placement, ReplyRecords};
use super::{DatagramCounters, DatagramNotice, EntryKey, SavedEntry, SavedMapping, SavedReply};
use crate::cluster::discovery::GatewayKey;
use crate::cluster::host::LOCAL_HOST;
use crate::cluster::link::Target;
use crate::cluster::{Arrival, ClusterClient, DropReason};
use crate::listeners::Listeners;
use crate::plain::{EgressReport, Thresholds};
use crate::{ListenError, Listener};

/// A draining backend stays this long after its latest datagram, for the reply and for lagging gateways.
const DRAIN_DELAY: Duration = Duration::from_secs(2);
/// A longer packet of [`DatagramTable::send_payload`] leaves as fragments.
const ETHERNET_MTU: u16 = 1500;
/// A packet goes through its first choice if this many gateways are all silent.
const MAX_CANDIDATE_COUNT: usize = 64;

/// An inside endpoint's identity and its access to the gateways, for one call.
pub(crate) struct Uplink<'a> {
    pub now: Instant,
    pub token: LinkToken,
    pub claims: &'a Claims,
    pub cluster: &'a mut ClusterClient,
}

#[derive(Debug)]
pub(crate) struct DatagramTable {
    /// Those of which the host may open flows.
    pub outbound_protocols: Vec<Protocol>,
    pub listeners: Listeners,
    /// Whether a packet that has arrived in fragments is delivered whole.
    pub delivers_whole_packets: bool,
    /// That of the latest packet that [`Self::send_payload`] has built.
    identification: u16,
    notices: VecDeque<DatagramNotice>,
    parts: FrameParts,
    counters: DatagramCounters,
    mappings: Mappings,
    grants: Grants,
    replies: ReplyRecords,
    affinity: TupleAffinity,
    absence: AbsenceDetector,
    connection_ids: ConnectionIds,
    /// The payload that the server on each port has received and sent.
    payload_bytes: BTreeMap<u16, [u64; 2]>,
    probes: GatewayProbes,
    /// The host's own fragments.
    fragments: Reassembler<FragmentKey>,
    drain_end: Instant,
    rng: ChaCha8Rng,
}

impl DatagramTable {
    pub fn new(seed: [u8; 32]) -> Self {
        let mut rng = ChaCha8Rng::from_seed(seed);
        Self {
            outbound_protocols: Vec::new(),
            listeners: Listeners::default(),
            delivers_whole_packets: false,
            identification: 0,
            notices: VecDeque::new(),
            parts: FrameParts::new(rng.random()),
            counters: DatagramCounters::default(),
            mappings: Mappings::new(u64::from_ne_bytes(seed.as_chunks().0[0])),
            grants: Grants::new(),
            replies: ReplyRecords::new(),
            affinity: TupleAffinity::new(ChaCha8Rng::from_rng(&mut rng)),
            absence: AbsenceDetector::default(),
            connection_ids: ConnectionIds::default(),
            payload_bytes: BTreeMap::new(),
            probes: GatewayProbes::default(),
            fragments: Reassembler::new(REASSEMBLY_TIMEOUT),
            drain_end: Instant::ZERO,
            rng,
        }
    }

    pub fn get_counters(&self) -> DatagramCounters {
        self.counters
    }

    pub fn count_mappings(&self) -> usize {
        self.mappings.count_flows()
    }

    pub fn build_egress_report(&mut self, now: Instant) -> EgressReport {
        self.mappings.usage.build_report(now)
    }

    pub fn count_records(&self) -> usize {
        self.affinity.records.count_records()
    }

    /// The public tuples of the outbound flows.
    pub fn iter_outer_tuples(&self) -> impl Iterator<Item = Tuple> {
        self.mappings.iter_outer_tuples()
    }

    /// The entries of all tables from `start` on. A connection with ids is one flow, at its current tuple.
    pub fn iter_held_flows(
        &self,
        now: Instant,
        start: FlowCursor,
    ) -> impl Iterator<Item = ListedEntry> {
        let (records, ids) = (&self.affinity.records, &self.connection_ids);
        let is_own_flow = |flow: &HeldFlow| {
            !ids.has_address(flow.outer_tuple.source)
                || (ids.find_first_tuple(&flow.outer_tuple.reverse()))
                    .is_some_and(|first_tuple| records.get(&first_tuple).is_none())
        };
        let replies = (self.replies.iter_held_flows(now, start))
            .map(move |(cursor, flow)| (cursor, flow.filter(is_own_flow)));
        (records.iter_held_flows(now, start))
            .map(move |(cursor, mut flow)| {
                flow.iter_mut()
                    .for_each(|own| _ = self.apply_latest_tuple(now, own));
                (cursor, flow)
            })
            .chain(replies)
            .chain(self.mappings.iter_held_flows(now, start))
    }

    /// Gives the `flow` of a record the tuples and the idle time of its connection, if that has moved.
    fn apply_latest_tuple(&self, now: Instant, flow: &mut HeldFlow) -> Option<()> {
        let first_tuple = flow.outer_tuple.reverse();
        let tuple = (self.connection_ids.find_latest_tuple(&first_tuple))
            .filter(|&own| own != first_tuple)?;
        let (inner_tuple, requested_at) = match self.affinity.records.get(&tuple) {
            Some(record) => (record.saved.inner_tuple, record.requested_at),
            None => {
                let own = (self.replies).find_inner_tuple(now, &tuple, flow.inner_tuple.source)?;
                (own, self.replies.get_placement(now, &own)?.identified_at)
            }
        };
        (flow.inner_tuple, flow.outer_tuple) = (inner_tuple.reverse(), tuple.reverse());
        flow.idle_millis = requested_at.and_then(|time| (now - time).as_millis().try_into().ok());
        Some(())
    }

    /// Ends the flow of `handle`, if it is in one of these tables. Its next packet begins a new one.
    pub fn close_flow(&mut self, FlowHandle { section, key, .. }: FlowHandle) {
        match section {
            FlowSection::Connections => {}
            FlowSection::Records => self.affinity.records.remove(&key.tuple),
            FlowSection::Replies => self.replies.remove_record(&key.tuple),
            FlowSection::Mappings => {
                if let Some(mapping) = self.mappings.remove_flow(key) {
                    self.remove_saved_mapping(mapping);
                }
            }
        }
    }

    /// Adds `listener`. The flows of a removed one end if it had the same port or the same service, but not both.
    pub fn insert_listener(
        &mut self,
        listener: Listener,
        claims: Option<&Claims>,
    ) -> Result<(), ListenError> {
        let port = listener.address.port;
        let former_port = listener.service.and_then(|id| self.listeners.find_port(id));
        let former_owners = [former_port, Some(port)]
            .map(|port| Some((self.listeners.find_service(port?)?, port?)));
        self.listeners.insert(listener, claims)?;
        if former_port != Some(port) {
            (former_owners.into_iter().flatten()).for_each(|(id, port)| self.end_flows(id, port));
        }
        Ok(())
    }

    pub fn end_service_flows(&mut self, port: u16) {
        if let Some(service_id) = self.listeners.find_service(port) {
            self.end_flows(service_id, port);
        }
    }

    /// Removes whatever makes a gateway find a client of `service_id`, whose server has `port`, here.
    fn end_flows(&mut self, service_id: ServiceId, port: u16) {
        let records = &mut self.affinity.records;
        records.remove_port(port);
        self.replies.remove_port(port);
        (self.connection_ids).remove_service(service_id, &mut records.thresholds);
    }

    pub fn is_serving(&self, now: Instant) -> bool {
        now < self.drain_end || self.affinity.records.has_answered_flows()
    }

    pub fn poll_notice(&mut self) -> Option<DatagramNotice> {
        (self.affinity.records.notices.pop_front())
            .or_else(|| self.replies.notices.pop_front())
            .or_else(|| self.connection_ids.notices.pop_front())
            .or_else(|| self.replies.batches.notices.pop_front())
            .or_else(|| self.notices.pop_front())
    }

    pub fn build_offer(&mut self, service_id: ServiceId) -> Option<ServiceOffer> {
        let unrecorded_count = self.connection_ids.count_unrecorded(service_id);
        let count_flows = |port| self.affinity.records.count_flows(port) + unrecorded_count;
        let offer = self.listeners.build_offer(service_id, count_flows)?;
        let bytes = self.payload_bytes.get(&offer.port).unwrap_or(&[0; 2]);
        Some(ServiceOffer {
            payload_kibibytes: bytes.map(|count| (count >> 10) as u32).into(),
            ..offer
        })
    }

    pub fn get_thresholds_mut(&mut self) -> &mut Thresholds {
        &mut self.affinity.records.thresholds
    }

    pub fn restore_entry(&mut self, now: Instant, claims: &Claims, entry: SavedEntry) -> bool {
        let is_own_server = |server: InnerAddress| {
            self.listeners.has_port(server.port)
                && claims.get_address_for(server.ip) == Some(server.ip)
        };
        let is_own_reply = |reply: &SavedReply| is_own_server(reply.inner_tuple.source);
        match entry {
            SavedEntry::Mapping(mapping) => {
                self.outbound_protocols.contains(&mapping.flow.protocol)
                    && self.mappings.restore_mapping(now, mapping)
            }
            SavedEntry::Record(record) => {
                // Gateways may have given the predecessor up.
                let record = SavedRecord {
                    is_confirmed: false,
                    ..record
                };
                let service_id = record.offer.threshold.service_id;
                let is_restored = is_own_server(record.inner_tuple.destination)
                    && self.listeners.find_port(service_id)
                        == Some(record.inner_tuple.destination.port)
                    && (self.affinity.records).insert(now, record, Stage::Established);
                if is_restored {
                    (self.connection_ids).set_recorded(record.tuple, service_id, true);
                }
                is_restored
            }
            SavedEntry::ConnectionId(saved) => {
                let thresholds = &mut self.affinity.records.thresholds;
                let is_restored = self.listeners.find_port(saved.service_id).is_some()
                    && self.connection_ids.insert_id(now, saved, thresholds);
                if is_restored {
                    self.drain_end = self.drain_end.max(now + saved.get_idle_timeout());
                    let is_recorded = self.affinity.records.get(&saved.tuple).is_some();
                    (self.connection_ids).set_recorded(saved.tuple, saved.service_id, is_recorded);
                }
                is_restored
            }
            SavedEntry::Reply(reply) => {
                is_own_reply(&reply)
                    && reply.reply_seconds > 0
                    && self.replies.restore_reply(now, reply)
            }
            SavedEntry::ReplyBatch(batch) => {
                self.replies.batches.insert_batch(now, &batch);
                for reply in batch.replies.0.into_iter().filter(is_own_reply) {
                    self.replies.restore_record(now, reply);
                }
                true
            }
        }
    }

    pub fn handle_heartbeat_ack(&mut self, uplink: &mut Uplink<'_>, ack: &HeartbeatAck) {
        let period = Duration::from_millis(ack.period_millis.into());
        let (address, is_young) = (ack.gateway.data_address, !ack.may_have_confirmed_records);
        if (self.absence).record_answer(uplink.now, address, period, is_young) {
            self.affinity.records.revoke_confirmations();
        }
        if ack.verdict == Verdict::Accepted {
            let (affinity, server) = self.split_affinity();
            affinity.answer_waiting_requests(uplink, &server);
        }
    }

    fn split_affinity(&mut self) -> (&mut TupleAffinity, Server<'_>) {
        let server = Server {
            listeners: &self.listeners,
            replies: &self.replies,
        };
        (&mut self.affinity, server)
    }

    /// Handles an IP packet of the host, which may be a fragment.
    pub fn handle_host_packet(
        &mut self,
        uplink: &mut Uplink<'_>,
        bytes: &[u8],
    ) -> Result<(), ParseError> {
        let Some((key, piece)) = IpPacket::parse(bytes)?.build_piece() else {
            return self.handle_whole_packet(uplink, bytes, 0);
        };
        self.fragments.drop_expired(uplink.now);
        match self.fragments.insert_piece(uplink.now, key, piece) {
            Some(pieces) => {
                let (bytes, fragment_length) = join_fragments(&pieces)?;
                self.handle_whole_packet(uplink, &bytes, fragment_length)
            }
            None => Ok(()),
        }
    }

    /// Sends `payload` as a host's socket with `tuple` would.
    pub fn send_payload(
        &mut self,
        uplink: &mut Uplink<'_>,
        tuple: Tuple,
        payload: &[u8],
    ) -> Result<(), ParseError> {
        let flow = FlowKey {
            protocol: Protocol::Udp,
            tuple,
        };
        let mut packet = build_datagram_packet(&flow, payload);
        self.identification = self.identification.wrapping_add(1);
        set_identification(&mut packet, self.identification);
        let is_long = packet.len() > ETHERNET_MTU.into();
        self.handle_whole_packet(uplink, &packet, if is_long { ETHERNET_MTU } else { 0 })
    }

    /// Whether a server's reply with `tuple` would be translated.
    pub fn has_client(&self, now: Instant, tuple: &Tuple) -> bool {
        self.affinity.records.find_tuple(&tuple.reverse()).is_some()
            || self.replies.has_record(now, &tuple.reverse())
    }

    /// Whether the UDP socket at `source` has an outbound flow, or one that waits for its grant.
    pub fn has_outbound_flow(&self, source: InnerAddress) -> bool {
        let flow = FlowKey {
            protocol: Protocol::Udp,
            tuple: Tuple {
                source,
                destination: source,
            },
        };
        self.mappings.has_source(flow) || self.grants.has_source(flow)
    }

    fn handle_whole_packet(
        &mut self,
        uplink: &mut Uplink<'_>,
        bytes: &[u8],
        fragment_length: u16,
    ) -> Result<(), ParseError> {
        let packet = DatagramPacket::parse(bytes)?;
        if !packet.has_offloaded_checksum() {
            packet.verify_checksum()?;
        }
        let (now, flow, source) = (uplink.now, packet.flow, packet.flow.tuple.source);
        let is_server = flow.protocol == Protocol::Udp && self.listeners.has_port(source.port);
        let route = match packet.kind {
            _ if is_server => self.route_reply(uplink, &packet),
            PacketKind::Error => (self.mappings.find_public_address(&flow)).map(|source| {
                let tuple = Tuple {
                    source,
                    ..flow.tuple
                };
                (tuple, GatewayKey::NONE, false)
            }),
            PacketKind::EchoReply => None,
            _ => match self.mappings.record_sent(now, &flow) {
                Some(outer_flow) => Some((outer_flow.tuple, GatewayKey::NONE, false)),
                None if self.may_open_flow(uplink, &flow) => {
                    return self.open_flow(uplink, &packet, fragment_length);
                }
                None => None,
            },
        };
        let Some((tuple, gateway, is_internal)) = route else {
            self.counters.unmapped_count += 1;
            return Ok(());
        };
        let mut bytes = packet.translate(&tuple);
        if packet.kind == PacketKind::Error {
            bytes = DatagramPacket::parse(&bytes)?.shorten_error()?;
        }
        let frame = Frame::DatagramForward {
            token: uplink.token,
            info: PacketInfo {
                fragment_length,
                is_internal,
            },
            packet: &bytes,
        };
        self.counters.sent_count += u64::from(self.send_frame(uplink, &tuple, gateway, &frame));
        Ok(())
    }

    /// The tuple with which a server's `packet` leaves, its gateway, and whether its client is inside.
    fn route_reply(
        &mut self,
        uplink: &mut Uplink<'_>,
        packet: &DatagramPacket<'_>,
    ) -> Option<(Tuple, GatewayKey, bool)> {
        let (now, inner_tuple) = (uplink.now, &packet.flow.tuple);
        let records = &mut self.affinity.records;
        let route = if let Some(tuple) = records.find_tuple(&inner_tuple.reverse()) {
            let record = *records.get(&tuple)?;
            if record.is_in_handshake
                && packet.kind == PacketKind::Udp
                && let Some(id) = HandshakeId::parse(packet.get_payload())
            {
                records.set_expected_id(&tuple, id);
            }
            if packet.kind == PacketKind::Error {
                records.record_refusal(now, &tuple);
            } else if records.record_reply(now, &tuple) {
                self.request_recheck(uplink, &tuple);
            }
            (tuple.reverse(), record.gateway, record.saved.is_internal)
        } else {
            let record = self.replies.use_record(now, inner_tuple)?;
            let (tuple, placement) = (record.get_outer_tuple(inner_tuple), record.placement);
            (tuple, placement.gateway, placement.is_internal)
        };
        self.count_payload(packet, inner_tuple.source.port, 1);
        Some(route)
    }

    fn count_payload(&mut self, packet: &DatagramPacket<'_>, port: u16, direction_index: usize) {
        if packet.kind == PacketKind::Udp {
            self.payload_bytes.entry(port).or_default()[direction_index] +=
                packet.get_payload().len() as u64;
        }
    }

    fn request_recheck(&mut self, uplink: &mut Uplink<'_>, tuple: &Tuple) {
        if let Some(&record) = self.affinity.records.get(tuple) {
            let frame = Frame::DatagramRecheck {
                tuple: *tuple,
                offer: record.saved.offer,
            };
            self.send_frame(uplink, &tuple.reverse(), record.gateway, &frame);
        }
    }

    /// Delivers the packet of a [`Frame::DatagramHeld`], or returns false if its flow has no record.
    fn receive_held_packet(
        &mut self,
        uplink: &mut Uplink<'_>,
        arrival: &Arrival,
        service_id: ServiceId,
        info: PacketInfo,
        bytes: &[u8],
    ) -> Result<bool, ParseError> {
        let packet = DatagramPacket::parse(bytes)?;
        packet.verify_checksum()?;
        let tuple = &packet.flow.tuple;
        // An error about a reply to a client that has changed its address quotes no id of the server.
        let moved_tuple = (packet.kind == PacketKind::Error)
            .then(|| self.find_reply_tuple(uplink, tuple, service_id))
            .flatten();
        let records = &mut self.affinity.records;
        let record = records.get_for_service(tuple, service_id);
        let inner_tuple = record.map(|own| own.saved.inner_tuple).or(moved_tuple);
        let Some(inner_tuple) = inner_tuple.filter(|_| packet.flow.protocol == Protocol::Udp)
        else {
            return Ok(false);
        };
        if packet.kind == PacketKind::Udp {
            self.drain_end = self.drain_end.max(uplink.now + DRAIN_DELAY);
            records.set_in_handshake(tuple, is_handshake_datagram(packet.get_payload()));
            if records.record_request(uplink.now, tuple, arrival.key, info.is_internal) {
                self.request_recheck(uplink, tuple);
            }
        }
        self.count_payload(&packet, inner_tuple.destination.port, 0);
        self.deliver_packet(&packet, &inner_tuple, info.fragment_length)?;
        Ok(true)
    }

    /// The tuple with which the server of `service_id` sees `tuple`, if that has a reply record.
    fn find_reply_tuple(
        &self,
        uplink: &Uplink<'_>,
        tuple: &Tuple,
        service_id: ServiceId,
    ) -> Option<Tuple> {
        let server = InnerAddress {
            ip: uplink.claims.get_address_for(tuple.destination.ip)?,
            port: self.listeners.find_port(service_id)?,
        };
        self.replies.find_inner_tuple(uplink.now, tuple, server)
    }

    /// Whether the server has given `id` to the flow of `tuple`. `payload` is that of a packet with it, or empty.
    fn expects_id(
        &self,
        tuple: &Tuple,
        (service_id, id): (ServiceId, ConnectionId),
        payload: &[u8],
    ) -> bool {
        (self.affinity.records.get_for_service(tuple, service_id))
            .and_then(|own| own.expected_id)
            .is_some_and(|own| own.is_match(id, payload))
    }

    /// Whether the server has answered `tuple`, or the connection that has moved to it.
    fn is_answered(&self, uplink: &Uplink<'_>, tuple: &Tuple, service_id: ServiceId) -> bool {
        (self.affinity.records.get_for_service(tuple, service_id))
            .is_some_and(|own| own.stage != Stage::Unanswered)
            || self.connection_ids.find_first_tuple(tuple).is_some()
            || (self.find_reply_tuple(uplink, tuple, service_id))
                .is_some_and(|own| self.replies.is_saved(&own))
    }

    /// The answer to a [`Frame::ConnectionQuery`]: its state, and the age of a claim or the idle time of a
    /// provisional flow, in microseconds.
    fn get_connection_state(
        &self,
        uplink: &Uplink<'_>,
        tuple: &Tuple,
        service_id: ServiceId,
        id: ConnectionId,
    ) -> (RecordState, u64) {
        let now = uplink.now;
        if self.expects_id(tuple, (service_id, id), &[]) {
            return (RecordState::Confirmed, 0);
        } else if let Some(age) = (self.connection_ids).find_claim_age(now, (service_id, id), tuple)
        {
            return (RecordState::Confirmed, age);
        }
        let record = self.affinity.records.get_for_service(tuple, service_id);
        let requested_at = (record.filter(|own| own.stage != Stage::Unanswered))
            .map(|own| own.requested_at)
            .or_else(|| {
                let inner_tuple = self.find_reply_tuple(uplink, tuple, service_id)?;
                Some(self.replies.get_placement(now, &inner_tuple)?.identified_at)
            });
        match requested_at {
            Some(Some(time)) => (RecordState::Provisional, (now - time).as_micros() as u64),
            Some(None) => (RecordState::Provisional, u64::MAX),
            None => (RecordState::Absent, 0),
        }
    }

    /// Delivers the packet of a [`Frame::DatagramIdentified`], or returns false if its connection is not here.
    fn receive_identified_packet(
        &mut self,
        uplink: &mut Uplink<'_>,
        arrival: &Arrival,
        offer: ConnectionOffer,
        info: PacketInfo,
        bytes: &[u8],
    ) -> Result<bool, ParseError> {
        let ConnectionOffer {
            service_id,
            idle_seconds,
            ..
        } = offer;
        let packet = DatagramPacket::parse(bytes)?;
        let (now, tuple) = (uplink.now, packet.flow.tuple);
        let Some(port) = (self.listeners.find_port(service_id)).filter(|_| idle_seconds > 0) else {
            return Ok(false);
        };
        let is_known = offer.id.is_none_or(|id| {
            self.connection_ids.has_current_claim(now, (service_id, id))
                || self.expects_id(&tuple, (service_id, id), packet.get_payload())
        });
        if !is_known && !offer.is_unclaimed {
            return Ok(false);
        }
        // Anybody can forge an id that names this backend, so a new one needs a flow that the server has answered.
        if let Some(id) = offer.id
            && (is_known
                || self.connection_ids.has_id(service_id, id)
                || self.is_answered(uplink, &tuple, service_id))
        {
            let saved = SavedConnectionId {
                service_id,
                id,
                tuple,
                idle_seconds,
                claim_micros: Suffix(now.as_micros().max(1)),
                is_provisional: Suffix(!is_known),
            };
            let (ids, records) = (&mut self.connection_ids, &mut self.affinity.records);
            let follows_handshake = (records.get_for_service(&tuple, service_id))
                .is_some_and(|own| own.is_in_handshake);
            match ids.record_packet(now, saved, follows_handshake, &mut records.thresholds) {
                Some(first_tuple) => {
                    records.prolong_record(now, &first_tuple);
                    ids.set_recorded(first_tuple, service_id, records.get(&first_tuple).is_some());
                }
                None => records.set_expected_id(&tuple, HandshakeId::from_id(id)),
            }
            if let Some(age_micros) = ids.poll_recheck(now, (service_id, id)) {
                let frame = Frame::ConnectionRecheck {
                    tuple,
                    service_id,
                    id,
                    age_micros,
                };
                // Each recheck draws a gateway, since the packet's may not reach the owner or may have version 0.4.
                let hash = hash_tuple(age_micros, &tuple) as u32;
                if let Some(target) = self.select_target(uplink, hash, GatewayKey::NONE) {
                    (uplink.cluster.link).push_divisible_frame(target, &mut self.parts, &frame);
                }
            }
        }
        self.drain_end = (self.drain_end).max(now + Duration::from_secs(idle_seconds.into()));
        if !self.receive_held_packet(uplink, arrival, service_id, info, bytes)? {
            let placement = Placement {
                offer: DirectOffer {
                    port,
                    reply_seconds: idle_seconds,
                },
                gateway: arrival.key,
                is_internal: info.is_internal,
                identified_at: Some(now),
            };
            self.receive_packet(uplink, bytes, info.fragment_length, Some(placement))?;
        }
        self.affinity.records.set_in_handshake(&tuple, false);
        Ok(true)
    }

    /// A misrouted datagram of the agent itself would return to it for ever.
    fn may_open_flow(&self, uplink: &Uplink<'_>, flow: &FlowKey) -> bool {
        let (source_ip, destination) = (flow.tuple.source.ip, flow.tuple.destination.into());
        let gateways = &uplink.cluster.hosts[LOCAL_HOST as usize].gateways;
        self.outbound_protocols.contains(&flow.protocol)
            && uplink.claims.get_address_for(source_ip) == Some(source_ip)
            && gateways.get_address(GatewayKey::from_address(destination)) != Some(destination)
    }

    fn open_flow(
        &mut self,
        uplink: &mut Uplink<'_>,
        packet: &DatagramPacket<'_>,
        fragment_length: u16,
    ) -> Result<(), ParseError> {
        let generation = uplink.cluster.config_copy.get_report().version.generation;
        let pending = (packet.ip.bytes.to_vec(), fragment_length);
        if let Some(grant) = self.grants.find_grant(uplink.now, &packet.flow, generation) {
            return self.map_flow(uplink, packet.flow, Some(grant), &[pending]);
        }
        let is_held = self.grants.hold_packet(uplink.now, packet.flow, pending);
        self.counters.exhausted_count += u64::from(!is_held);
        self.send_requests(uplink);
        Ok(())
    }

    /// Sends the first `packets` of `flow` from a port of `grant`, or refuses them.
    fn map_flow(
        &mut self,
        uplink: &mut Uplink<'_>,
        flow: FlowKey,
        grant: Option<PortGrant>,
        packets: &[(Vec<u8>, u16)],
    ) -> Result<(), ParseError> {
        let handle_end = |ended: SavedMapping| {
            (self.notices).push_back(DatagramNotice::Remove(EntryKey::Mapping(ended.flow)));
        };
        let mapping = grant.and_then(|grant| {
            (self.mappings).open_flow(uplink.now, flow, &grant, &mut self.rng, handle_end)
        });
        let Some(mapping) = mapping else {
            self.counters.refused_count += u64::from(grant.is_none());
            if let Some(grant) = grant {
                self.counters.exhausted_count += 1;
                let server = flow.tuple.destination;
                (self.mappings.usage).record_refusal(uplink.now, grant.public_ip, server);
            }
            let error =
                DatagramPacket::parse(&packets[0].0)?.build_unreachable(Unreachable::Prohibited);
            self.notices.push_back(DatagramNotice::Deliver(error));
            return Ok(());
        };
        (self.notices).push_back(DatagramNotice::Save(SavedEntry::Mapping(mapping)));
        (packets.iter())
            .try_for_each(|(bytes, length)| self.handle_whole_packet(uplink, bytes, *length))
    }

    /// Handles a frame about UDP or ping, which is authenticated if its type requires that.
    pub fn handle_frame(
        &mut self,
        uplink: &mut Uplink<'_>,
        arrival: &Arrival,
        frame: &Frame<'_>,
    ) -> Result<(), DropReason> {
        match *frame {
            Frame::DatagramForward { token, .. }
            | Frame::DatagramHeld { token, .. }
            | Frame::DatagramIdentified { token, .. }
                if token != uplink.token =>
            {
                return Err(DropReason::Unauthenticated);
            }
            Frame::DatagramForward { info, packet, .. } => {
                self.receive_packet(uplink, packet, info.fragment_length, None)?
            }
            Frame::DatagramDirect {
                token,
                offer,
                info,
                packet,
            } => {
                let service_tag =
                    (token.find_service_tag(uplink.token)).ok_or(DropReason::Unauthenticated)?;
                // The gateway has the port from a heartbeat, since which another service may have taken it.
                let own_tag =
                    (self.listeners.find_service(offer.port)).map(DirectOffer::compute_service_tag);
                if service_tag != 0 && own_tag != Some(service_tag) {
                    self.counters.filtered_count += 1;
                    return Ok(());
                }
                let placement = Placement {
                    offer,
                    gateway: arrival.key,
                    is_internal: info.is_internal,
                    identified_at: None,
                };
                self.receive_packet(uplink, packet, info.fragment_length, Some(placement))?;
            }
            Frame::DatagramHeld {
                service_id,
                info,
                packet,
                ..
            } => {
                if !self.receive_held_packet(uplink, arrival, service_id, info, packet)? {
                    (uplink.cluster.link).push_divisible_frame(
                        arrival.sender,
                        &mut self.parts,
                        frame,
                    );
                }
            }
            Frame::DatagramIdentified {
                offer,
                info,
                packet,
                ..
            } => {
                if !self.receive_identified_packet(uplink, arrival, offer, info, packet)? {
                    (uplink.cluster.link).push_divisible_frame(
                        arrival.sender,
                        &mut self.parts,
                        frame,
                    );
                }
            }
            Frame::ConnectionQuery {
                lookup_id,
                tuple,
                service_id,
                id,
            } => {
                let (state, idle_micros) =
                    self.get_connection_state(uplink, &tuple, service_id, id);
                let answer = Frame::DatagramAnswer {
                    lookup_id,
                    tuple,
                    state,
                    reservation: idle_micros,
                };
                uplink.cluster.link.push_frame(arrival.sender, &answer);
            }
            Frame::DatagramQuery {
                lookup_id,
                tuple,
                service_id,
                offer,
            } => {
                let (affinity, server) = self.split_affinity();
                affinity.handle_query(
                    uplink,
                    &server,
                    arrival,
                    (lookup_id, tuple, service_id, offer),
                );
            }
            Frame::DatagramOpen {
                tuple,
                reservation,
                is_complete,
            } => {
                let (affinity, server) = self.split_affinity();
                let is_opened =
                    affinity.open_flow(uplink, &server, arrival, (tuple, reservation, is_complete));
                if let Some(record) = self.affinity.records.get(&tuple).filter(|_| is_opened) {
                    self.replies.save_reservation(uplink.now, &record.saved);
                    self.counters.opened_count += 1;
                }
            }
            Frame::ConnectionVerdict {
                service_id,
                id,
                is_owner,
            } => {
                let thresholds = &mut self.affinity.records.thresholds;
                (self.connection_ids).apply_verdict((service_id, id), is_owner, thresholds);
            }
            Frame::DatagramYield { tuple, reservation } => {
                let is_ended = self.affinity.yield_flow(uplink, &tuple, reservation);
                self.counters.yielded_count += u64::from(is_ended);
            }
            Frame::MappingAnswer { flow, grant } => {
                let packets = self.grants.handle_answer(uplink.now, &flow, grant);
                self.map_flow(uplink, flow, grant, &packets.ok_or(DropReason::Unexpected)?)?;
            }
            Frame::MappingRevoked { flow, generation } => {
                let mapping = self.mappings.revoke_flow(flow, generation);
                self.remove_saved_mapping(mapping.ok_or(DropReason::Unexpected)?);
            }
            Frame::Part { header, bytes } => {
                let sender = arrival.sender.address;
                match self.parts.insert_part(uplink.now, sender, header, bytes) {
                    Some(_) if header.frame_type == frame.get_type() => {
                        return Err(DropReason::Malformed);
                    }
                    Some(body) => self.handle_frame(
                        uplink,
                        arrival,
                        &Frame::parse(header.frame_type, &body)?,
                    )?,
                    None => {}
                }
            }
            _ => return Err(DropReason::Unexpected),
        }
        Ok(())
    }

    /// Delivers a peer's packet. `placement` is present for a client's.
    fn receive_packet(
        &mut self,
        uplink: &Uplink<'_>,
        bytes: &[u8],
        fragment_length: u16,
        placement: Option<Placement>,
    ) -> Result<(), ParseError> {
        let packet = DatagramPacket::parse(bytes)?;
        packet.verify_checksum()?;
        let inner_tuple = match placement {
            Some(placement) => self.admit_client_packet(uplink, &packet, placement),
            None => self.admit_peer_packet(uplink.now, &packet),
        };
        let Some(tuple) = inner_tuple else {
            self.counters.filtered_count += 1;
            return Ok(());
        };
        self.deliver_packet(&packet, &tuple, fragment_length)
    }

    fn deliver_packet(
        &mut self,
        packet: &DatagramPacket<'_>,
        tuple: &Tuple,
        fragment_length: u16,
    ) -> Result<(), ParseError> {
        self.counters.delivered_count += 1;
        let bytes = packet.translate(tuple);
        if fragment_length == 0 || self.delivers_whole_packets {
            self.notices.push_back(DatagramNotice::Deliver(bytes));
        } else {
            // A host that forwards the packet, as to a container, does not fragment IPv6.
            IpPacket::parse(&bytes)?.split_packet(fragment_length, self.rng.random(), |fragment| {
                (self.notices).push_back(DatagramNotice::Deliver(fragment.to_vec()));
            });
        }
        Ok(())
    }

    fn admit_client_packet(
        &mut self,
        uplink: &Uplink<'_>,
        packet: &DatagramPacket<'_>,
        placement: Placement,
    ) -> Option<Tuple> {
        let (now, tuple) = (uplink.now, &packet.flow.tuple);
        let server = InnerAddress {
            ip: uplink.claims.get_address_for(tuple.destination.ip)?,
            port: Some(placement.offer.port).filter(|&port| self.listeners.has_port(port))?,
        };
        match (packet.flow.protocol, packet.kind) {
            (Protocol::Udp, PacketKind::Error) => self.replies.find_inner_tuple(now, tuple, server),
            (Protocol::Udp, _) => {
                self.drain_end = self.drain_end.max(now + DRAIN_DELAY);
                self.count_payload(packet, server.port, 0);
                // The service may have had tuple affinity, and the record then translates the replies.
                let records = &self.affinity.records;
                (records.get(tuple).map(|record| record.saved.inner_tuple))
                    .filter(|own| own.destination == server)
                    .or_else(|| {
                        let is_held = |own: &Tuple| records.find_tuple(own).is_some();
                        (self.replies).insert_record(now, tuple, server, placement, is_held)
                    })
            }
            _ => None,
        }
    }

    /// An error neither prolongs nor ends a mapping (RFC 4787, REQ-12).
    fn admit_peer_packet(&mut self, now: Instant, packet: &DatagramPacket<'_>) -> Option<Tuple> {
        let tuple = Tuple {
            destination: self.mappings.find_socket(&packet.flow.reverse())?,
            ..packet.flow.tuple
        };
        if matches!(packet.kind, PacketKind::Udp | PacketKind::EchoReply) {
            let flow = packet.flow.with_tuple(tuple.reverse());
            (self.mappings).record_received(now, &flow, packet.get_payload());
        }
        (packet.kind != PacketKind::EchoRequest).then_some(tuple)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let deadlines = [
            self.mappings.get_deadline(),
            self.grants.get_deadline(),
            self.replies.get_deadline(),
            self.connection_ids.get_deadline(),
            self.affinity.records.get_deadline(),
            self.fragments.get_deadline(),
            self.parts.incomplete_frames.get_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub fn handle_timeout(&mut self, uplink: &mut Uplink<'_>) {
        while let Some(mapping) = self.mappings.poll_expired(uplink.now) {
            self.remove_saved_mapping(mapping);
        }
        self.send_requests(uplink);
        self.affinity.records.remove_expired(uplink.now);
        self.replies.remove_expired(uplink.now);
        (self.connection_ids).remove_expired(uplink.now, &mut self.affinity.records.thresholds);
        self.fragments.drop_expired(uplink.now);
        self.parts.incomplete_frames.drop_expired(uplink.now);
        self.counters.incomplete_count +=
            self.fragments.take_dropped_count() + self.parts.incomplete_frames.take_dropped_count();
    }

    pub fn has_idle_flows(&self) -> bool {
        self.mappings.has_idle_flows()
    }

    pub fn end_idle_flows(&mut self, now: Instant, is_socket_open: impl Fn(InnerAddress) -> bool) {
        for mapping in self.mappings.end_idle_flows(now, is_socket_open) {
            self.remove_saved_mapping(mapping);
        }
    }

    fn remove_saved_mapping(&mut self, mapping: SavedMapping) {
        (self.notices).push_back(DatagramNotice::Remove(EntryKey::Mapping(mapping.flow)));
    }

    fn send_requests(&mut self, uplink: &mut Uplink<'_>) {
        while let Some(timeout) = self.grants.poll_timeout(uplink.now) {
            let RequestTimeout::Send(flow) = timeout else {
                self.counters.refused_count += 1;
                continue;
            };
            // Another gateway may answer what one that is running ignores.
            let gateways = &uplink.cluster.hosts[LOCAL_HOST as usize].gateways;
            let gateway = gateways.select_best(self.rng.random());
            self.send_frame(
                uplink,
                &flow.tuple,
                gateway,
                &Frame::MappingRequest { flow },
            );
        }
    }

    /// Sends `frame` of the flow with `tuple`, through `preferred_gateway` if that is usable. Returns false if no
    /// gateway is known.
    fn send_frame(
        &mut self,
        uplink: &mut Uplink<'_>,
        tuple: &Tuple,
        preferred_gateway: GatewayKey,
        frame: &Frame<'_>,
    ) -> bool {
        let target = self.select_target(uplink, hash_tuple(0, tuple) as u32, preferred_gateway);
        if let Some(target) = target {
            (uplink.cluster.link).push_divisible_frame(target, &mut self.parts, frame);
        }
        target.is_some()
    }

    fn select_target(
        &mut self,
        Uplink { now, cluster, .. }: &mut Uplink<'_>,
        flow_hash: u32,
        preferred_gateway: GatewayKey,
    ) -> Option<Target> {
        let host = &cluster.hosts[LOCAL_HOST as usize];
        let mut key = match host.gateways.is_usable(preferred_gateway) {
            true => preferred_gateway,
            false => host.gateways.select_best(flow_hash),
        };
        let first_target = host.gateways.get_target(key, flow_hash);
        let mut unheard_target = None;
        for _ in 0..host.gateways.get_list().len().min(MAX_CANDIDATE_COUNT) {
            let gateways = &cluster.hosts[LOCAL_HOST as usize].gateways;
            let target = gateways.get_target(key, flow_hash)?;
            let is_heard = (cluster.registration.as_ref())
                .is_some_and(|own| own.is_heard_after(key, *now - MAX_EVIDENCE_AGE));
            if !is_heard && unheard_target.is_some() {
                key = gateways.select_successor(flow_hash, key);
                continue;
            }
            let verdict =
                (self.probes).check_gateway(*now, key, |time| gateways.is_heard_after(key, time));
            let is_candidate = !verdict.is_silent && gateways.is_usable(key);
            if !(is_candidate && is_heard) {
                key = gateways.select_successor(flow_hash, key);
            }
            if verdict.should_probe {
                cluster.send_probe(*now, LOCAL_HOST, target.address);
            }
            match (is_candidate, is_heard) {
                (true, true) => return Some(target),
                (true, false) => unheard_target = Some(target),
                (false, _) => {}
            }
        }
        unheard_target.or(first_target)
    }
}
