//! Forwards UDP and ICMP packets toward inside endpoints, and answers those for the cluster itself.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{
    DatagramPacket, DirectOffer, EndpointId, FlowHashKind, FlowKey, FragmentKey, Frame, FrameParts,
    Instant, IpPacket, PacketInfo, PacketKind, Piece, REPLY_SECONDS, RecentMap, RefuseReason,
    Route, Tuple, Unreachable, is_routable, join_fragments, mix_bits,
};

use super::Turn;
use super::placement::Failure;
use crate::balancer::Backend;
use crate::counters::REFUSAL_LABELS;
use crate::datagram::{DatagramServicePolicy, FlowLookups, Fragments, PacketOrigin};
use crate::directory::Endpoint;
use crate::limits::Client;
use crate::plain::UdpHolderCache;
use crate::snapshot::BalancerKey;
use crate::statistics::DATAGRAM_FAMILY;
use crate::token_bucket::TokenBucket;
use crate::{DropReason, Event};

/// The echo replies that a worker sends in a second, and separately its errors.
const ICMP_RATE: u32 = 1000;
/// The outside packets that a worker takes in a second while TCP flows wait for their recovery.
const BACKLOG_PACKET_RATE: u32 = 20_000;
/// The flows that a worker remembers having logged. Beyond it, it logs them more often.
const LOGGED_FLOW_CAPACITY: usize = 1 << 16;
/// A busy flow gets a record at this interval, since no packet marks its end.
pub(super) const LOG_INTERVAL: Duration = Duration::from_secs(120);

/// A worker's state for UDP and ping. Losing it loses only incomplete and held packets.
pub(super) struct DatagramState {
    pub parts: FrameParts,
    pub offload: Option<crate::DatagramOffload>,
    /// When each flow is logged again.
    pub logged_flows: RecentMap<(FlowKey, EndpointId), Instant>,
    /// Makes the identifications of IPv6 fragments.
    pub fragment_counter: u64,
    pub lookups: FlowLookups,
    /// The likely holders of flows with affinity. It is allocated for the first of them.
    pub holders: Option<UdpHolderCache>,
    pub holder_seed: u64,
    pub lookup_budget: TokenBucket,
    pub search_budget: TokenBucket,
    fragments: Fragments,
    echo_budget: TokenBucket,
    error_budget: TokenBucket,
    backlog_budget: TokenBucket,
}

impl DatagramState {
    pub fn new(max_held_bytes: usize, seed: u64) -> Self {
        Self {
            parts: FrameParts::new(mix_bits(seed)),
            offload: None,
            logged_flows: RecentMap::new(LOGGED_FLOW_CAPACITY),
            fragment_counter: mix_bits(!seed),
            lookups: FlowLookups::new(max_held_bytes, mix_bits(seed ^ 1)),
            holders: None,
            holder_seed: mix_bits(seed ^ 2),
            lookup_budget: TokenBucket::default(),
            search_budget: TokenBucket::default(),
            fragments: Fragments::new(),
            echo_budget: TokenBucket::default(),
            error_budget: TokenBucket::default(),
            backlog_budget: TokenBucket::default(),
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let deadlines = [
            self.fragments.get_deadline(),
            self.lookups.get_deadline(),
            self.parts.incomplete_frames.get_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub fn get_used_bytes(&self) -> usize {
        self.fragments.get_used_bytes()
            + self.lookups.get_used_bytes()
            + self.parts.incomplete_frames.get_used_bytes()
    }
}

impl<'a> Turn<'a> {
    /// Handles a connectionless packet, or a fragment of one, that a router has sent here.
    pub(super) fn handle_outside_packet(&mut self, bytes: &[u8]) -> Result<(), DropReason> {
        let state = &mut *self.state;
        if state.has_tcp_backlog()
            && !(state.datagrams.backlog_budget).try_acquire(self.now, BACKLOG_PACKET_RATE)
        {
            return Err(DropReason::DatagramShed);
        }
        let ip = IpPacket::parse(bytes)?;
        if !self.snapshot.policy.datagrams.is_own_ip(ip.destination) {
            return Err(DropReason::UnknownDestination);
        }
        let Some((key, piece)) = ip.build_piece() else {
            return self.admit_outside_packet(bytes, 0);
        };
        let pieces = (state.datagrams.fragments.arrived).insert_piece(self.now, key, piece);
        self.admit_fragments(pieces)
    }

    /// Handles the packet of a peer gateway's [`Frame::DatagramRelay`].
    pub(super) fn handle_relayed_packet(
        &mut self,
        bytes: &[u8],
        origin: PacketOrigin,
    ) -> Result<(), DropReason> {
        match IpPacket::parse(bytes)?.build_piece() {
            Some((key, piece)) => self.gather_fragment(key, piece),
            None => self.route_inward(&DatagramPacket::parse(bytes)?, origin),
        }
    }

    fn gather_fragment(&mut self, key: FragmentKey, piece: Piece) -> Result<(), DropReason> {
        let pieces = (self.state.datagrams.fragments).gather_piece(self.now, key, piece);
        self.admit_fragments(pieces)
    }

    fn admit_fragments(&mut self, pieces: Option<Vec<Piece>>) -> Result<(), DropReason> {
        let Some(pieces) = pieces else {
            return Ok(());
        };
        let (bytes, fragment_length) = join_fragments(&pieces)?;
        self.count_event(Event::PacketReassembled);
        self.admit_outside_packet(&bytes, fragment_length)
    }

    /// Moves up to `max_count` incomplete packets to their workers, and drops those that have stayed incomplete.
    pub(super) fn handle_datagram_timeouts(&mut self, max_count: usize) {
        for _ in 0..max_count {
            let arrived = &mut self.state.datagrams.fragments.arrived;
            let Some((key, pieces)) = arrived.pop_expired(self.now) else {
                break;
            };
            let route = self.find_gathering_route(&key);
            for piece in pieces {
                if let Some(route) = &route {
                    self.send_relayed_packet(route, &piece.bytes, PacketOrigin::default());
                } else if let Err(reason) = self.gather_fragment(key, piece) {
                    self.state.counters.count_drop(reason);
                }
            }
        }
        let DatagramState {
            parts, fragments, ..
        } = &mut self.state.datagrams;
        parts.incomplete_frames.drop_expired(self.now);
        for _ in 0..fragments.drop_expired(self.now) + parts.incomplete_frames.take_dropped_count()
        {
            self.state.counters.count_drop(DropReason::Incomplete);
        }
    }

    /// The route to the worker that gathers the fragments of `key`, unless that is this one.
    fn find_gathering_route(&self, key: &FragmentKey) -> Option<Route<'a>> {
        let (hasher, config) = (&self.snapshot.policy.placement_hasher, &self.state.config);
        let hash = hasher.hash(key);
        let address = (self.snapshot.gateway_list.gateways.iter())
            .filter(|gateway| gateway.state == pumice_wire::GatewayState::Ready)
            .map(|gateway| gateway.data_address)
            .max_by_key(|&address| hasher.hash(&(hash, address)))
            .unwrap_or(config.data_address);
        let lane = hash as u8;
        ((address, lane % config.worker_count) != (config.data_address, self.state.lane))
            .then(|| self.get_peer_route(address, lane))
    }

    fn admit_outside_packet(
        &mut self,
        bytes: &[u8],
        fragment_length: u16,
    ) -> Result<(), DropReason> {
        let packet = DatagramPacket::parse(bytes)?;
        packet.verify_checksum()?;
        if self.has_forbidden_source(&packet.flow) {
            return Err(DropReason::ForbiddenSource);
        }
        let origin = PacketOrigin {
            info: PacketInfo {
                fragment_length,
                is_internal: false,
            },
            ..PacketOrigin::default()
        };
        self.route_inward(&packet, origin)
    }

    /// Whether a packet of `flow` is dropped for its source if it comes from outside.
    #[inline]
    pub(super) fn has_forbidden_source(&self, flow: &FlowKey) -> bool {
        let (snapshot, source_ip) = (self.snapshot, flow.tuple.source.ip);
        // The cluster's own packets never leave it, and a forged one could make two servers answer each other.
        let is_forged = self.has_inside_receiver(&flow.reverse()) && self.has_inside_receiver(flow)
            || snapshot
                .directory
                .find_by_inner_address(source_ip)
                .is_some()
                && snapshot.policy.datagrams.find_service(flow).is_some();
        is_forged || !is_routable(source_ip)
    }

    /// Whether `flow` goes to a UDP service, or to a port that an egress rule gives a host for it.
    pub(super) fn has_inside_receiver(&self, flow: &FlowKey) -> bool {
        let policy = &self.snapshot.policy;
        policy.datagrams.find_service(flow).is_some()
            || policy.iter_mapping_owners(&flow.reverse()).next().is_some()
    }

    /// Handles a verified packet for a service, egress or inner address.
    pub(super) fn route_inward(
        &mut self,
        packet: &DatagramPacket<'_>,
        origin: PacketOrigin,
    ) -> Result<(), DropReason> {
        let (snapshot, flow) = (self.snapshot, &packet.flow);
        if packet.kind == PacketKind::EchoRequest {
            if !(self.state.datagrams.echo_budget).try_acquire(self.now, ICMP_RATE) {
                return Err(DropReason::IcmpRate);
            }
            self.count_event(Event::EchoAnswered);
            return self.send_answer(&packet.build_echo_reply(), origin);
        } else if let Some(service) = snapshot.policy.datagrams.find_service(flow) {
            return self.forward_to_service(service, packet, origin);
        }
        let reverse_flow = flow.reverse();
        let iter_receivers = || {
            let (policy, is_internal) = (&snapshot.policy, origin.info.is_internal);
            let owners = (!is_internal).then(|| policy.iter_reply_receivers(&reverse_flow));
            (is_internal.then_some(flow.tuple.destination.ip).into_iter())
                .chain(owners.into_iter().flatten())
        };
        let (mut has_receiver, mut is_forwarded) = (false, false);
        for (index, inner_ip) in iter_receivers().enumerate() {
            has_receiver = true;
            let host = snapshot.directory.find_by_inner_address(inner_ip);
            if let Some(host) = host.filter(|host| host.is_leased(self.now))
                && (index == 0 || iter_receivers().take(index).all(|ip| ip != inner_ip))
            {
                let frame = Frame::DatagramForward {
                    token: host.link_token,
                    info: origin.info,
                    packet: packet.ip.bytes,
                };
                self.record_datagram_grant(host, flow);
                self.forward_to_endpoint(host, &frame);
                is_forwarded = true;
            }
        }
        match (has_receiver, is_forwarded) {
            (false, _) => self.refuse_packet(packet, origin, DropReason::UnknownDestination),
            (true, false) => {
                let mut hosts =
                    iter_receivers().filter_map(|ip| snapshot.directory.find_by_inner_address(ip));
                self.relay_to_holder(packet, origin, hosts.next().map(Endpoint::get_id))
            }
            (true, true) => Ok(()),
        }
    }

    fn forward_to_service(
        &mut self,
        service: &DatagramServicePolicy,
        packet: &DatagramPacket<'_>,
        origin: PacketOrigin,
    ) -> Result<(), DropReason> {
        let tuple = &packet.flow.tuple;
        let client = Client::from_origin(tuple, origin);
        if service.has_affinity() && service.common.allows_opener(client.is_inside, client.ip) {
            return self.forward_with_affinity(service, packet, origin);
        }
        let (backend, port) = match self.place_datagram(service, tuple, client, None) {
            Ok((backend, port, _)) if service.common.limiter.try_admit(self.now, client) => {
                (backend, port)
            }
            result => {
                let failure = result
                    .err()
                    .unwrap_or(Failure::Refused(RefuseReason::LimitReached));
                return self.fail_datagram(packet, origin, failure, None);
            }
        };
        self.count_datagram(tuple, "forwarded");
        self.trace_datagram(crate::Decision::from_placement(backend.get_id(), 0), *tuple);
        let service_tag = match backend.reads_service_tags {
            true => DirectOffer::compute_service_tag(service.common.service_id),
            false => 0,
        };
        let frame = Frame::DatagramDirect {
            token: backend.link_token.with_service_tag(service_tag),
            offer: DirectOffer {
                port,
                reply_seconds: REPLY_SECONDS,
            },
            info: origin.info,
            packet: packet.ip.bytes,
        };
        self.record_datagram_grant(backend, &packet.flow);
        self.forward_to_endpoint(backend, &frame);
        Ok(())
    }

    pub(super) fn count_datagram(&mut self, tuple: &Tuple, label: &'static str) {
        (self.state.statistics).count_result(Some(tuple.destination), (DATAGRAM_FAMILY, label));
    }

    /// Refuses a packet for a service, or relays it to `peer_address` or else to any peer.
    pub(super) fn fail_datagram(
        &mut self,
        packet: &DatagramPacket<'_>,
        origin: PacketOrigin,
        failure: Failure,
        peer_address: Option<SocketAddr>,
    ) -> Result<(), DropReason> {
        let Failure::Refused(reason) = failure else {
            let lane = packet.flow.tuple.source.port as u8;
            return match peer_address {
                Some(address) => {
                    self.relay_to_peer(packet, origin, Some(self.get_peer_route(address, lane)))
                }
                None => self.relay_to_holder(packet, origin, None),
            };
        };
        let label = REFUSAL_LABELS[reason as usize];
        self.count_datagram(&packet.flow.tuple, label);
        self.report_refusal(label, packet.flow, None);
        match reason {
            RefuseReason::LimitReached | RefuseReason::Overloaded => {
                Err(DropReason::DatagramRefused)
            }
            _ => self.refuse_packet(packet, origin, DropReason::DatagramRefused),
        }
    }

    /// The backend for the datagrams of `client` with `tuple`, its port, and what its hash covers. Gateways with equal
    /// views agree. It is the first after `rejecter_id` in rendezvous order, and so has a low draw.
    pub(super) fn place_datagram(
        &self,
        service: &DatagramServicePolicy,
        tuple: &Tuple,
        client: Client,
        rejecter_id: Option<EndpointId>,
    ) -> Result<(&'a Endpoint, u16, FlowHashKind), Failure> {
        let snapshot = self.snapshot;
        let key = BalancerKey {
            service_id: service.common.service_id,
            is_ipv4: tuple.source.ip.is_ipv4(),
        };
        if !service.common.allows_opener(client.is_inside, client.ip) {
            return Err(Failure::Refused(RefuseReason::AccessDenied));
        } else if (snapshot.policy.closed_udp_addresses).contains(&tuple.destination) {
            return Err(Failure::Refused(RefuseReason::EgressConflict));
        } else if snapshot.is_discovering || snapshot.remote_services.contains(&key) {
            return Err(Failure::Unreachable);
        }
        let Some(balancer) = snapshot.balancers.get(&key) else {
            return Err(match snapshot.is_directory_complete(self.now) {
                true => Failure::Refused(RefuseReason::NoBackend),
                false => Failure::Unreachable,
            });
        };
        let (hasher, kind) = (&snapshot.policy.placement_hasher, balancer.get_hash_kind());
        let flow_hash = match kind {
            FlowHashKind::Source => hasher.hash(&tuple.source.ip),
            FlowHashKind::Tuple => hasher.hash(tuple),
        };
        let select_backend = |backend: &Backend, allows_overdue| {
            let endpoint = (snapshot.directory).get_leased(self.now, backend.endpoint_id)?;
            // A host's kernel drops a packet that comes from one of its own addresses.
            let inner_ip = endpoint.credential.claims.get_address_for(client.ip);
            let is_usable = ![inner_ip, Some(endpoint.address.ip())]
                .contains(&Some(tuple.source.ip))
                && (allows_overdue || self.now < endpoint.overdue_at.load());
            is_usable.then_some((endpoint, backend.port, kind))
        };
        ([!balancer.skips_overdue_backends(), true].into_iter())
            .find_map(|allows_overdue| {
                balancer.pick_next(flow_hash, rejecter_id, |own| {
                    select_backend(own, allows_overdue)
                })
            })
            .filter(|(backend, ..)| {
                rejecter_id.is_some()
                    || !snapshot.is_source_remote(
                        self.now,
                        (&key, balancer),
                        flow_hash,
                        backend.get_id(),
                    )
            })
            .ok_or(Failure::Unreachable)
    }

    /// Drops `packet` for `reason`, and answers a UDP datagram with "port unreachable". A gateway whose
    /// configuration may be behind does not, since the error fails a connected socket's next call.
    fn refuse_packet(
        &mut self,
        packet: &DatagramPacket<'_>,
        origin: PacketOrigin,
        reason: DropReason,
    ) -> Result<(), DropReason> {
        if packet.kind == PacketKind::Udp
            && self.snapshot.has_current_config(self.now)
            && (self.snapshot.policy.datagrams).is_own_ip(packet.ip.destination)
            && (self.state.datagrams.error_budget).try_acquire(self.now, ICMP_RATE)
        {
            self.count_event(Event::PortUnreachableSent);
            self.send_answer(&packet.build_unreachable(Unreachable::Port), origin)?;
        }
        Err(reason)
    }

    /// Sends the gateway's own answer to a packet from `origin`.
    fn send_answer(&mut self, bytes: &[u8], origin: PacketOrigin) -> Result<(), DropReason> {
        self.route_outward(&DatagramPacket::parse(bytes)?, origin)
    }

    /// Relays `packet` to a peer that reaches `holder_id`, or else the endpoints that this gateway lacks.
    pub(super) fn relay_to_holder(
        &mut self,
        packet: &DatagramPacket<'_>,
        origin: PacketOrigin,
        holder_id: Option<EndpointId>,
    ) -> Result<(), DropReason> {
        let source = packet.flow.tuple.source;
        let route = self.select_route_to_holder(source.into(), source.port as u8, holder_id);
        self.relay_to_peer(packet, origin, route)
    }

    fn relay_to_peer(
        &mut self,
        packet: &DatagramPacket<'_>,
        origin: PacketOrigin,
        route: Option<Route<'a>>,
    ) -> Result<(), DropReason> {
        let route =
            (route.filter(|_| !origin.is_relayed)).ok_or(DropReason::ReceiverUnreachable)?;
        self.send_relayed_packet(&route, packet.ip.bytes, origin);
        Ok(())
    }

    fn send_relayed_packet(&mut self, route: &Route<'_>, packet: &[u8], origin: PacketOrigin) {
        let frame = Frame::DatagramRelay {
            inside_ip: origin.inside_ip,
            info: origin.info,
            packet,
        };
        (self.state.datagrams.parts).push_frame(&mut self.state.outbox, route, &frame);
        self.count_event(Event::ConnectionlessRelayed);
    }

    pub(super) fn forward_to_endpoint(&mut self, endpoint: &'a Endpoint, frame: &Frame<'_>) {
        let route = self.get_inside_route(endpoint);
        (self.state.datagrams.parts).push_frame(&mut self.state.outbox, &route, frame);
        self.count_event(Event::ConnectionlessForwarded);
    }
}
