//! Forwards the packets of plain TCP peers. Toward a peer that takes no state at all.

use std::net::IpAddr;

use pumice_memory::prefetch::{prefetch_bytes, prefetch_value};
use pumice_wire::{
    Datagram, EndpointId, Frame, IcmpError, InnerAddress, Instant, IpFields, LinkToken, Packet,
    PacketBuilder, ParseError, SegmentHeader, SegmentSummary, TcpFlags, Tuple, ZoneId,
    get_max_plain_packet_length,
};

use super::input::{Input, Sender};
use super::{Turn, Worker};
use crate::config::Owner;
use crate::directory::Endpoint;
use crate::flow_events::DeferredSegment;
use crate::load_meter::LoadMeter;
use crate::plain::{Arrival, HolderCache, LookupTable, Preference, ProgramTable, is_routable};
use crate::record::Side;
use crate::{CONNECTED, DropReason, Event, FlowEventKind, FlowLogMode, Session};

/// A worker's state for plain peers.
pub(super) struct PlainState {
    pub holders: HolderCache,
    pub lookups: LookupTable,
    pub preference: Preference,
    pub load_meter: LoadMeter,
    pub program_table: Option<ProgramTable>,
    output_bytes: Vec<u8>,
    /// The length and the deadline of each packet in `output_bytes`.
    output_lengths: Vec<(usize, Instant)>,
}

impl PlainState {
    pub fn new(holders: HolderCache, lookups: LookupTable, own_zone: ZoneId) -> Self {
        Self {
            holders,
            lookups,
            preference: Preference::new(own_zone),
            load_meter: LoadMeter::default(),
            program_table: None,
            output_bytes: Vec::new(),
            output_lengths: Vec::new(),
        }
    }

    /// Queues an IP packet for a plain peer.
    pub fn push_packet(&mut self, bytes: &[u8]) {
        self.output_bytes.extend_from_slice(bytes);
        self.output_lengths.push((bytes.len(), Instant::MAX));
    }
}

/// Starts to load the headers and the first bytes of `packet`.
fn prefetch_slice(packet: &[u8]) {
    if let Some(first) = packet.first() {
        prefetch_bytes(first, packet.len().min(256));
    }
}

impl Worker {
    /// Handles one IP packet that was routed to a service or egress address. Any `bytes` are safe.
    pub fn handle_plain_packet(&mut self, now: Instant, bytes: &[u8]) {
        let arrival = Arrival::new(now, false);
        let result = match pumice_wire::DatagramPacket::is_connectionless(bytes) {
            true => self.start_turn(now).handle_outside_packet(bytes),
            false => self.start_turn(now).handle_peer_packet(bytes, arrival),
        };
        if let Err(reason) = result {
            self.start_turn(now).drop_packet(reason, bytes, None);
        }
    }

    /// Starts to load what [`Self::handle_plain_packet`] needs for `bytes`.
    pub fn prefetch_plain_packet(&self, bytes: &[u8]) {
        if let Ok(packet) = Packet::parse(bytes) {
            self.state.plain.holders.prefetch_bucket(&packet.tuple);
        } else if let Some(holders) = &self.state.datagrams.holders
            && let Ok(packet) = pumice_wire::DatagramPacket::parse_udp(bytes)
        {
            holders.prefetch_bucket(&packet.flow.tuple);
        }
    }

    /// Passes this turn's IP packets for plain peers to `send`, except those whose deadline has passed. A pause
    /// may come at any time, so it calls `read_clock` just before each packet that has one.
    pub fn drain_plain_packets(
        &mut self,
        read_clock: impl Fn() -> Instant,
        mut send: impl FnMut(&[u8]),
    ) {
        let PlainState {
            output_bytes,
            output_lengths,
            ..
        } = &mut self.state.plain;
        let mut start = 0;
        for (length, deadline) in output_lengths.drain(..) {
            match deadline == Instant::MAX || read_clock() < deadline {
                true => send(&output_bytes[start..start + length]),
                false => self.state.counters.count_drop(DropReason::DeadlinePassed),
            }
            start += length;
        }
        output_bytes.clear();
    }

    /// Replaces the table of holders, with one that a forwarder outside the worker also reads.
    pub fn set_holder_cache(&mut self, holders: HolderCache) {
        self.state.plain.holders = holders;
    }
}

impl<'a> Turn<'a> {
    /// Starts to load `packets`, which leave the scheduler, and then their buckets.
    pub(super) fn prefetch_queued_segments<'b>(
        &self,
        packets: impl Iterator<Item = &'b [u8]> + Clone,
    ) {
        packets.clone().for_each(prefetch_slice);
        for packet in packets.flat_map(Packet::parse) {
            self.state.plain.holders.prefetch_bucket(&packet.tuple);
        }
    }

    /// Starts to load the lookups that `datagram` answers, and then their packets and buckets.
    pub(super) fn prefetch_lookups(&self, datagram: &Datagram<'_>) {
        let PlainState {
            holders, lookups, ..
        } = &self.state.plain;
        if !lookups.has_active_lookups() {
            return;
        }
        let iter_lookups = || {
            datagram.iter_frames().filter_map(|frame| match frame {
                Ok(Frame::PlainAnswer { lookup_id, .. }) => lookups.peek_slot(lookup_id),
                _ => None,
            })
        };
        iter_lookups().for_each(prefetch_value);
        for lookup in iter_lookups() {
            prefetch_slice(&lookup.packet);
            holders.prefetch_bucket(&lookup.segment.tuple);
        }
    }

    /// Handles a packet that another gateway could not deliver.
    pub(super) fn handle_plain_relay(
        &mut self,
        input: &Input<'a>,
        bytes: &[u8],
    ) -> Result<(), DropReason> {
        match (input.sender, self.state.config.holder_timeout) {
            (Sender::Gateway, Some(_)) => {
                self.handle_peer_packet(bytes, Arrival::new(self.now, true))
            }
            _ => Err(DropReason::Unauthenticated),
        }
    }

    /// Passes `packet` of the plain peer at `source` to another gateway.
    pub(super) fn relay_plain_packet(&mut self, source: InnerAddress, packet: &[u8]) {
        // A cached holder is a hint only if a peer has reported it. A SYN has none.
        let holder_id = (Packet::parse(packet).ok())
            .filter(|packet| packet.get_flags().contains(TcpFlags::ACK))
            .and_then(|packet| self.find_likely_holder(&packet.tuple).ok()?)
            .filter(|id| self.snapshot.redirect_targets.contains_key(id));
        if let Some(route) =
            self.select_route_to_holder(source.into(), source.port as u8, holder_id)
        {
            self.send_frame(&route, &Frame::PlainRelay { packet });
            self.count_event(Event::DatagramRelayed);
        }
    }

    #[inline]
    pub(super) fn handle_peer_packet(
        &mut self,
        bytes: &[u8],
        arrival: Arrival,
    ) -> Result<(), DropReason> {
        let packet = match Packet::parse(bytes) {
            Err(ParseError::UnsupportedPacket) => {
                let segment = IcmpError::parse(bytes)?.get_summary();
                let holder_id = self.find_likely_holder(&segment.tuple)?;
                return self.start_lookup(segment, bytes, holder_id, arrival);
            }
            result => result?,
        };
        match packet.get_flags() & (TcpFlags::SYN | TcpFlags::ACK | TcpFlags::RST) {
            TcpFlags::SYN => self.offer_plain_syn(bytes, None, arrival.is_relayed),
            flags if flags.is_empty() => Err(DropReason::UnexpectedFlags),
            flags if flags.contains(TcpFlags::SYN) => {
                let (_, header) = self.parse_syn(bytes, TcpFlags::SYN | TcpFlags::ACK)?;
                let bytes = PacketBuilder::for_plain_header(packet.tuple, &header).to_vec();
                self.route_peer_packet(&Packet::parse(&bytes)?, arrival)
            }
            _ if bytes.len() > get_max_plain_packet_length(self.state.config.path_mtu) => {
                self.split_peer_packet(&packet, arrival)
            }
            _ => self.route_peer_packet(&packet, arrival),
        }
    }

    /// No ICMP error can ask an IPv6 peer for less than 1,280 bytes, and the XDP program passes packets
    /// on before the kernel would send one.
    #[cold]
    fn split_peer_packet(
        &mut self,
        packet: &Packet<'_>,
        arrival: Arrival,
    ) -> Result<(), DropReason> {
        packet.verify_checksums()?;
        let (header, mut result) = (packet.parse_header()?, Ok(()));
        if header.flags.contains(TcpFlags::RST) {
            return Err(DropReason::Oversized);
        }
        let segment = PacketBuilder {
            payload: [packet.payload, &[]],
            ..PacketBuilder::for_plain_header(packet.tuple, &header)
        };
        segment.split_segment(
            get_max_plain_packet_length(self.state.config.path_mtu),
            |part| {
                result = result.and_then(|()| {
                    self.route_peer_packet(&Packet::parse(&part.to_vec())?, arrival)
                });
            },
        );
        result
    }

    /// Forwards `packet`, which fits a datagram, to its likely holder, or looks the holder up.
    #[inline]
    fn route_peer_packet(
        &mut self,
        packet: &Packet<'_>,
        arrival: Arrival,
    ) -> Result<(), DropReason> {
        if !self.snapshot.policy.retired.is_empty() && self.is_reset_ordered(&packet.tuple) {
            packet.verify_checksums()?;
            self.reset_segment(packet);
            return Ok(());
        }
        let holder_id = self.find_likely_holder(&packet.tuple)?;
        let holder = (holder_id.filter(|&id| Some(id) != arrival.returner_id))
            .and_then(|id| self.snapshot.directory.get_leased(self.now, id))
            .filter(|holder| {
                (self.state.plain.holders).record_received(self.now, packet, holder)
                    || packet.payload.is_empty()
            });
        match holder {
            // A relayed packet is forwarded only after its holder has claimed it. A wrong holder would
            // return it, and it could be relayed in a loop.
            Some(holder) if !arrival.is_relayed => {
                self.forward_to_holder(holder, packet);
                Ok(())
            }
            None if !arrival.is_relayed && arrival.scheduled_id.is_none() => {
                self.submit_lookup(packet, holder_id, arrival)
            }
            _ if self.try_guess(packet, holder_id, arrival) => Ok(()),
            _ => self.look_up_packet(packet, holder_id, arrival),
        }
    }

    /// Whether only entries whose flows an operator has ended account for a peer's `tuple`.
    #[cold]
    fn is_reset_ordered(&self, tuple: &Tuple) -> bool {
        let (policy, address, peer) = (&self.snapshot.policy, tuple.destination, tuple.source);
        policy.iter_owners(address, peer).next().is_none()
            && policy.retired.iter_owners(address, peer).next().is_some()
            && self.snapshot.has_current_config(self.now)
    }

    /// Answers a peer's `packet` with an RST, unless it is one.
    pub(super) fn reset_segment(&mut self, packet: &Packet<'_>) {
        if let Some(reset) = (packet.parse_header().ok()).and_then(|own| own.build_reset_reply()) {
            self.count_event(Event::UnclaimedSegmentReset);
            self.trace_segment(
                crate::Decision::new("reset", "no_holder"),
                packet.tuple,
                None,
            );
            self.send_to_peer(packet.tuple.reverse(), &reset);
        }
    }

    /// The cached holder of a client's `tuple`, or the owner of the port that a server's is sent to.
    #[inline]
    fn find_likely_holder(&self, tuple: &Tuple) -> Result<Option<EndpointId>, DropReason> {
        let (policy, address) = (&self.snapshot.policy, tuple.destination);
        if let Some(inner_ip) = self.find_sole_owner(tuple) {
            let host = self.snapshot.directory.find_by_inner_address(inner_ip);
            return Ok(host.map(Endpoint::get_id));
        }
        match policy.iter_owners(address, tuple.source).next() {
            None if !policy.egress.has_public_ip(address.ip) => Err(DropReason::UnknownDestination),
            _ => Ok(self.find_cached_holder(tuple)),
        }
    }

    /// The inner address of the only host that may hold the flow of a server's `tuple`.
    #[inline]
    fn find_sole_owner(&self, tuple: &Tuple) -> Option<IpAddr> {
        let policy = &self.snapshot.policy;
        let mut owners = policy.iter_owners(tuple.destination, tuple.source);
        let owner @ Owner::Host(inner_ip) = owners.next()? else {
            return None;
        };
        // A new gateway may have only its file's rule so far, which may name another host.
        (self.now >= self.snapshot.first_lease_end
            && (policy.retired.is_empty() || owners.all(|other| other == owner)))
        .then_some(inner_ip)
    }

    /// The cached holder of a peer's `tuple`, unless its credential allows no such flow. Such an entry is
    /// stale, or has the fingerprint of another tuple.
    #[inline]
    pub(super) fn find_cached_holder(&self, tuple: &Tuple) -> Option<EndpointId> {
        let mut owners = (self.snapshot.policy).iter_owners(tuple.destination, tuple.source);
        (self.state.plain.holders.find_holder(tuple)).filter(|&id| {
            (self.snapshot.directory.get(id)).is_none_or(|holder| {
                owners.any(|owner| owner.is_claimed(&holder.credential.claims))
            })
        })
    }

    /// The hosts that own the port to which a server sends `tuple`.
    pub(super) fn iter_port_owners(
        &self,
        tuple: &Tuple,
    ) -> impl Iterator<Item = &'a Endpoint> + use<'a> {
        let snapshot = self.snapshot;
        let owners = (snapshot.policy).iter_owners(tuple.destination, tuple.source);
        owners.filter_map(|owner| match owner {
            Owner::Host(inner_ip) => snapshot.directory.find_by_inner_address(inner_ip),
            Owner::Service(_) => None,
        })
    }

    fn look_up_packet(
        &mut self,
        packet: &Packet<'_>,
        holder_id: Option<EndpointId>,
        arrival: Arrival,
    ) -> Result<(), DropReason> {
        packet.verify_checksums()?;
        let segment = SegmentSummary::new(packet.tuple, &packet.parse_header()?);
        self.start_lookup(segment, packet.as_bytes(), holder_id, arrival)
    }

    #[inline]
    pub(super) fn forward_to_holder(&mut self, holder: &'a Endpoint, packet: &Packet<'_>) {
        self.record_grant(holder, &packet.tuple);
        let frame = Frame::Plain {
            token: holder.link_token,
            packet: packet.as_bytes(),
        };
        self.send_frame(&self.get_inside_route(holder), &frame);
        self.count_event(Event::PacketForwarded);
    }

    /// Handles a packet that its likely holder does not claim.
    pub(super) fn handle_plain_return(
        &mut self,
        input: &mut Input<'a>,
        token: LinkToken,
        bytes: &[u8],
    ) -> Result<(), DropReason> {
        let packet = Packet::parse(bytes)?;
        self.authorize_sender(input, token, &packet.tuple.reverse(), false)?;
        self.count_event(Event::PacketReturned);
        let arrival = Arrival {
            returner_id: Some(token.endpoint_id),
            ..Arrival::new(self.now, false)
        };
        self.route_peer_packet(&packet, arrival)
    }

    /// Handles a packet of an inside endpoint for its plain peer.
    #[inline]
    pub(super) fn forward_to_peer(
        &mut self,
        input: &mut Input<'a>,
        token: LinkToken,
        bytes: &[u8],
    ) -> Result<(), DropReason> {
        let deadline_millis = input.deadline_millis.take();
        let packet = Packet::parse(bytes)?;
        let flags = packet.get_flags();
        let is_reset = flags.contains(TcpFlags::RST);
        let (endpoint, side) = self.authorize_sender(input, token, &packet.tuple, is_reset)?;
        self.record_grant(endpoint, &packet.tuple.reverse());
        // An inbound flow gets its entry from the SYN-ACK, since an offered SYN may be lost, or from a payload,
        // whose answer then needs no query. Anyone can forge a SYN, so neither displaces the tuple's other entry.
        let is_accepted = (flags.contains(TcpFlags::SYN) || !packet.payload.is_empty())
            && self.find_cached_holder(&packet.tuple.reverse()).is_none();
        let holders = &mut self.state.plain.holders;
        if side == Side::Opener || is_accepted {
            holders.insert(&packet.tuple.reverse(), token.endpoint_id);
        }
        holders.record_sent(self.now, &packet, endpoint);
        if flags.contains(TcpFlags::SYN) {
            let expected_flags = match side {
                Side::Opener => TcpFlags::SYN,
                Side::Acceptor => TcpFlags::SYN | TcpFlags::ACK,
            };
            let (_, header) = self.parse_syn(bytes, expected_flags)?;
            if self.state.flow_events.mode == FlowLogMode::Blocked {
                return Err(DropReason::FlowLogBlocked);
            }
            if side == Side::Acceptor {
                self.record_accepted_flow(endpoint, &packet.tuple.reverse());
            }
            self.log_plain_flow(FlowEventKind::Opened, endpoint, side, packet.tuple);
            let fields = IpFields {
                dscp: packet.get_dscp(),
                ..IpFields::default()
            };
            match self.state.flow_events.mode {
                FlowLogMode::Deferred => (self.state.flow_events).defer_segment(
                    self.now,
                    DeferredSegment::Plain(packet.tuple, header, fields),
                ),
                _ => self.send_with_fields(packet.tuple, &header, fields),
            }
            if side == Side::Opener {
                self.count_event(Event::SynForwarded);
                return Ok(());
            }
            self.count_event(Event::AcceptForwarded);
            self.record_result(
                CONNECTED,
                packet.tuple.reverse(),
                packet.tuple.destination.into(),
            );
            (self.state.statistics)
                .update_backend(token.endpoint_id, |counts| counts.accept_count += 1);
            return Ok(());
        }
        if let Some(kind) = FlowEventKind::from_flags(flags, side) {
            packet.verify_checksums()?;
            self.log_plain_flow(kind, endpoint, side, packet.tuple);
        }
        self.state.plain.output_bytes.extend_from_slice(bytes);
        let deadline =
            deadline_millis.map_or(Instant::MAX, |millis| endpoint.convert_cluster_time(millis));
        self.state
            .plain
            .output_lengths
            .push((bytes.len(), deadline));
        self.count_event(Event::PacketForwarded);
        Ok(())
    }

    /// The endpoint that `token` names, if `input` is from it. Otherwise a peer gateway gets the frame.
    #[inline]
    pub(super) fn find_token_sender(
        &self,
        input: &mut Input<'a>,
        token: LinkToken,
    ) -> Result<&'a Endpoint, DropReason> {
        let endpoint = (self.snapshot.find_sender(self.now, token.endpoint_id))
            .filter(|own| own.link_token == token && own.address == input.source.address);
        input.needs_relay |= endpoint.is_none();
        endpoint.ok_or(DropReason::Unauthenticated)
    }

    /// The endpoint that `token` names and its side of the flow, if it may send packets with `tuple`.
    /// An entry that is reset passes only an RST.
    #[inline]
    fn authorize_sender(
        &self,
        input: &mut Input<'a>,
        token: LinkToken,
        tuple: &Tuple,
        is_reset: bool,
    ) -> Result<(&'a Endpoint, Side), DropReason> {
        let (policy, endpoint) = (&self.snapshot.policy, self.find_token_sender(input, token)?);
        let claims = &endpoint.credential.claims;
        let (address, peer) = (tuple.source, tuple.destination);
        let owner = (policy.iter_owners(address, peer))
            .find(|owner| owner.is_claimed(claims))
            .or_else(|| {
                let mut owners = policy
                    .retired
                    .iter_owners(address, peer)
                    .map(|(own, _)| own);
                owners.find(|owner| is_reset && owner.is_claimed(claims))
            });
        match owner.filter(|_| self.state.config.holder_timeout.is_some()) {
            Some(Owner::Service(_)) => Ok((endpoint, Side::Acceptor)),
            Some(Owner::Host(_)) if is_routable(peer.ip) => Ok((endpoint, Side::Opener)),
            _ => Err(DropReason::ForbiddenSource),
        }
    }

    pub(super) fn send_to_peer(&mut self, tuple: Tuple, header: &SegmentHeader) {
        self.send_with_fields(tuple, header, IpFields::default());
    }

    /// Like [`Self::send_to_peer`], with `fields` in the IP header.
    pub(super) fn send_with_fields(
        &mut self,
        tuple: Tuple,
        header: &SegmentHeader,
        fields: IpFields,
    ) {
        let PlainState {
            output_bytes,
            output_lengths,
            ..
        } = &mut self.state.plain;
        let (packet, start) = (
            PacketBuilder::for_plain_header(tuple, header),
            output_bytes.len(),
        );
        output_lengths.push((packet.get_length(), Instant::MAX));
        output_bytes.resize(start + packet.get_length(), 0);
        packet.write_with_fields(fields, &mut output_bytes[start..]);
    }

    /// Logs a segment that `endpoint` sent with `tuple`. A peer's FIN or RST is not logged, since
    /// anyone can forge one.
    fn log_plain_flow(
        &mut self,
        kind: FlowEventKind,
        endpoint: &Endpoint,
        side: Side,
        tuple: Tuple,
    ) {
        if self.state.flow_events.is_enabled() {
            let session = self.describe_plain_flow(endpoint, side, tuple);
            self.state.flow_events.push(kind, &session);
        }
    }

    /// The flow on which `endpoint` sends `tuple`. The inner port is 0 because only the endpoint knows it.
    pub(super) fn describe_plain_flow(
        &self,
        endpoint: &Endpoint,
        side: Side,
        tuple: Tuple,
    ) -> Session {
        let ip: Option<IpAddr> = endpoint.credential.claims.get_address_for(tuple.source.ip);
        let inner = InnerAddress {
            ip: ip.unwrap_or(tuple.source.ip),
            port: 0,
        };
        let inner_tuple = Tuple {
            source: inner,
            ..tuple
        };
        Session::from_plain_flow(&self.snapshot.policy, endpoint, side, inner_tuple, tuple)
    }
}
