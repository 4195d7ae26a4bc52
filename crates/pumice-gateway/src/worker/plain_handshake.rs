//! Places the SYNs of plain clients, and grants public ports toward plain servers.

use std::net::IpAddr;

use pumice_wire::{
    EndpointId, FlowHashKind, Frame, PacketBuilder, PlainOffer, Protocol, RefuseReason,
    RejectReason, SegmentHeader, SequenceNumber, TcpFlags, Threshold, Tuple, compute_draw,
};

use super::Turn;
use super::input::{Input, Sender};
use super::placement::Failure;
use crate::balancer::Backend;
use crate::config::Owner;
use crate::counters::REFUSAL_LABELS;
use crate::directory::Endpoint;
use crate::plain::{FlowHashes, is_routable};
use crate::record::Side;
use crate::snapshot::BalancerKey;
use crate::{DropReason, Event, FlowEventKind, Locator, PortBlock};

/// With `serve`'s timeout of 10 s, a client with a cookie waits 5 min for a full accept queue.
const MAX_BUSY_HANDOVER_COUNT: u8 = 30;

/// The backend that has rejected a SYN, with the fields of its `PlainReject`.
type Rejection = (EndpointId, RejectReason, u8);

impl<'a> Turn<'a> {
    pub(super) fn handle_plain_reject(
        &mut self,
        input: &Input<'a>,
        reason: RejectReason,
        attempt: u8,
        cookie: Option<u32>,
        bytes: &[u8],
    ) -> Result<(), DropReason> {
        let tuple = pumice_wire::Packet::parse(bytes)?.tuple;
        let address = tuple.destination;
        let service = self.snapshot.policy.find_service(address);
        match (input.sender, service) {
            (Sender::Inside(backend), Some(service))
                if backend.credential.claims.allows_service(service.service_id) =>
            {
                self.record_busy_service(backend, reason, address);
                let rejection = (backend.get_id(), reason, attempt);
                match cookie {
                    None => {
                        (self.state.plain.holders).remove_entry(&tuple, backend.get_id());
                        self.offer_plain_syn(bytes, Some(rejection), false)
                    }
                    // The relaying gateway may have chosen another backend for it.
                    Some(_) if input.source.is_relayed => Err(DropReason::UnexpectedFrame),
                    Some(cookie) => self.hand_over_client(bytes, cookie, rejection),
                }
            }
            _ => Err(DropReason::Unauthenticated),
        }
    }

    /// Sends the SYN of a client that `cookie` has established to the next backend, or resets the client.
    fn hand_over_client(
        &mut self,
        bytes: &[u8],
        cookie: u32,
        rejection @ (rejecter_id, reason, attempt): Rejection,
    ) -> Result<(), DropReason> {
        let (packet, header) = self.parse_syn(bytes, TcpFlags::SYN)?;
        let tuple = packet.tuple;
        // A copy of the frame must not give the client a second holder.
        if (self.find_cached_holder(&tuple)).is_some_and(|id| id != rejecter_id) {
            return Err(DropReason::UnexpectedFrame);
        }
        let placement = match reason {
            // The client repeats no SYN, so it visits busy backends in turn.
            RejectReason::Overloaded if attempt < MAX_BUSY_HANDOVER_COUNT => (self
                .place_plain_flow(&tuple, Some(rejecter_id)))
            .or_else(|| self.place_plain_flow(&tuple, None))
            .map(|(backend, offer)| {
                (
                    backend,
                    PlainOffer {
                        attempt: attempt + 1,
                        ..offer
                    },
                )
            }),
            _ => self.admit_plain_syn(&tuple, Some(rejection)).ok(),
        };
        self.log_handover(&tuple, rejecter_id, placement.map(|(backend, _)| backend));
        if let Some((backend, offer)) = placement {
            self.state.plain.holders.insert(&tuple, backend.get_id());
            // The new holder sends no SYN-ACK.
            self.record_accepted_flow(backend, &tuple);
            let packet = &PacketBuilder::for_plain_header(tuple, &header).to_vec();
            self.send_placement(
                &self.get_inside_route(backend),
                self.find_service_balancer(tuple.destination),
                None,
                Frame::CookieSyn {
                    offer,
                    cookie,
                    packet,
                },
            );
            self.count_event(Event::SynForwarded);
        } else {
            let reset = SegmentHeader {
                sequence: SequenceNumber(cookie) + 1,
                flags: TcpFlags::RST,
                ..SegmentHeader::default()
            };
            self.send_to_peer(tuple.reverse(), &reset);
        }
        Ok(())
    }

    /// No segment of either backend shows that the client with `tuple` has left the rejecter for `successor`.
    fn log_handover(
        &mut self,
        tuple: &Tuple,
        rejecter_id: EndpointId,
        successor: Option<&Endpoint>,
    ) {
        if successor.is_some_and(|own| own.get_id() == rejecter_id) {
            return;
        }
        let rejecter = self.snapshot.find_sender(self.now, rejecter_id);
        for (kind, backend) in [
            (FlowEventKind::Reset, rejecter),
            (FlowEventKind::Opened, successor),
        ] {
            if let Some(backend) = backend {
                let session = self.describe_plain_flow(backend, Side::Acceptor, tuple.reverse());
                (self.state.flow_events).push_kept(kind, Protocol::Tcp, &session);
            }
        }
    }

    /// Sends a SYN to its backend. A lasting refusal draws an RST. Otherwise the client retransmits.
    pub(super) fn offer_plain_syn(
        &mut self,
        bytes: &[u8],
        rejection: Option<Rejection>,
        is_relayed: bool,
    ) -> Result<(), DropReason> {
        let (packet, mut header) = self.parse_syn(bytes, TcpFlags::SYN)?;
        let tuple = packet.tuple;
        let (policy, address) = (&self.snapshot.policy, tuple.destination);
        let service = policy.find_service(address);
        let mut retired_owners = policy.retired.iter_owners(address, tuple.source);
        if service.is_none() && !retired_owners.any(|(owner, _)| matches!(owner, Owner::Service(_)))
        {
            return Err(DropReason::UnknownDestination);
        }
        if !is_routable(tuple.source.ip) {
            return Err(DropReason::ForbiddenSource);
        }
        let result = match service {
            None => Err(Failure::Refused(RefuseReason::NoRoute)),
            Some(service) if !service.allows_opener(false, tuple.source.ip) => {
                Err(Failure::Refused(RefuseReason::AccessDenied))
            }
            Some(_) if policy.retired.is_service_blocked(address) => {
                Err(Failure::Refused(RefuseReason::EgressConflict))
            }
            Some(_) => self.admit_plain_syn(&tuple, rejection),
        };
        let (backend, offer) = match result.map_err(|own| self.withhold_stale_refusal(own)) {
            Ok(placement) => placement,
            Err(Failure::Refused(reason)) => {
                self.state.counters.count_refusal(reason);
                self.record_result(
                    ("refusal", REFUSAL_LABELS[reason as usize]),
                    tuple,
                    tuple.source.into(),
                );
                if let Some(reset) = header
                    .build_reset_reply()
                    .filter(|_| reason != RefuseReason::Overloaded)
                {
                    self.send_to_peer(tuple.reverse(), &reset);
                }
                return Ok(());
            }
            Err(Failure::Unreachable) => {
                if !is_relayed {
                    self.relay_plain_packet(tuple.source, bytes);
                }
                return Err(DropReason::ReceiverUnreachable);
            }
        };
        self.state.plain.holders.record_syn(&tuple);
        let decision = crate::Decision::from_placement(backend.get_id(), offer.attempt);
        self.trace_segment(decision, tuple, None);
        header.flags = TcpFlags::SYN;
        let packet = &PacketBuilder::for_plain_header(tuple, &header).to_vec();
        self.send_placement(
            &self.get_inside_route(backend),
            self.find_service_balancer(tuple.destination),
            None,
            Frame::PlainSyn { offer, packet },
        );
        self.count_event(Event::SynForwarded);
        Ok(())
    }

    /// Admits and places a SYN that no backend has rejected.
    pub(super) fn admit_first_plain_syn(
        &mut self,
        tuple: &Tuple,
        check_limits: impl FnOnce(&Self, Tuple, Locator) -> Result<(), Failure>,
    ) -> Result<(&'a Endpoint, PlainOffer), Failure> {
        self.check_admission(None, *tuple, EndpointId::OUTSIDE)?;
        let oldest_at = self.state.get_tcp_backlog_time();
        if (self.state.plain.lookups).is_overloaded(self.now - oldest_at.unwrap_or(self.now)) {
            return Err(Failure::Refused(RefuseReason::Overloaded));
        }
        check_limits(self, *tuple, Locator::Outside(tuple.source.into()))?;
        let service = self.snapshot.policy.find_service(tuple.destination);
        let key = service.map(|service| BalancerKey {
            service_id: service.service_id,
            is_ipv4: tuple.source.ip.is_ipv4(),
        });
        if key.is_some_and(|key| self.snapshot.remote_services.contains(&key)) {
            return Err(Failure::Unreachable);
        }
        let is_directory_complete = self.snapshot.is_directory_complete(self.now);
        let is_local = |(backend, offer): &(&Endpoint, PlainOffer)| {
            let pool = key
                .as_ref()
                .zip(self.find_service_balancer(tuple.destination));
            pool.is_none_or(|pool| {
                let flow_hash = self.compute_flow_hashes(tuple)[offer.threshold.kind as usize];
                !(self.snapshot).is_source_remote(self.now, pool, flow_hash, backend.get_id())
            })
        };
        let placement = (self.place_plain_flow(tuple, None))
            .filter(|own| self.snapshot.missing_backends.is_empty() || is_local(own));
        placement.ok_or_else(|| {
            match key.is_some_and(|key| self.has_other_backend(&key, tuple.source.ip)) {
                false if is_directory_complete => Failure::Refused(RefuseReason::NoBackend),
                _ => Failure::Unreachable,
            }
        })
    }

    fn admit_plain_syn(
        &mut self,
        tuple: &Tuple,
        rejection: Option<Rejection>,
    ) -> Result<(&'a Endpoint, PlainOffer), Failure> {
        let Some((rejecter_id, reason, attempt)) = rejection else {
            return self.admit_first_plain_syn(tuple, Self::check_limits);
        };
        if reason == RejectReason::NotListening {
            (self.state.statistics)
                .update_backend(rejecter_id, |counts| counts.not_listening_count += 1);
        }
        let (backend, offer) = (self.admit_backend_retry(reason, attempt, tuple.destination))
            .then(|| self.place_plain_flow(tuple, Some(rejecter_id)))
            .flatten()
            .ok_or_else(|| match reason {
                // The search may have passed that backend, and the client's next SYN returns to it.
                RejectReason::NotListening if self.has_dropping_backend(tuple.destination) => {
                    Failure::Refused(RefuseReason::Overloaded)
                }
                _ => self.get_final_failure(reason, tuple.destination),
            })?;
        self.count_event(Event::BackendRetried);
        Ok((
            backend,
            PlainOffer {
                attempt: attempt + 1,
                ..offer
            },
        ))
    }

    /// Whether the service of `key` has a backend that is not on the host of the client at `client_ip`.
    fn has_other_backend(&self, key: &BalancerKey, client_ip: IpAddr) -> bool {
        let select = |backend: &Backend| {
            let endpoint = self.snapshot.directory.get(backend.endpoint_id);
            (endpoint.is_none_or(|endpoint| endpoint.address.ip() != client_ip)).then_some(())
        };
        (self.snapshot.balancers.get(key))
            .is_some_and(|balancer| balancer.pick_next(0, None, select).is_some())
    }

    /// The first usable backend after `rejecter_id` in the weighted rendezvous order of `tuple`.
    pub(super) fn place_plain_flow(
        &self,
        tuple: &Tuple,
        rejecter_id: Option<EndpointId>,
    ) -> Option<(&'a Endpoint, PlainOffer)> {
        let snapshot = self.snapshot;
        let service_id = snapshot.policy.find_service(tuple.destination)?.service_id;
        let balancer = snapshot.balancers.get(&BalancerKey {
            service_id,
            is_ipv4: tuple.source.ip.is_ipv4(),
        })?;
        let kind = balancer.get_hash_kind();
        let flow_hash = self.compute_flow_hashes(tuple)[kind as usize];
        let select = |backend: &Backend| {
            let endpoint = (snapshot.directory).get_leased(self.now, backend.endpoint_id)?;
            // A host's kernel drops a packet that comes from its own address.
            (endpoint.address.ip() != tuple.source.ip).then_some((endpoint, backend.port))
        };
        // If nearly all backends are overdue, this gateway is the likelier cause.
        let (backend, port) = balancer
            .pick_next_with_low_draw(flow_hash, rejecter_id, |backend| {
                select(backend).filter(|(endpoint, _)| {
                    self.now < endpoint.overdue_at.load() || !balancer.skips_overdue_backends()
                })
            })
            .or_else(|| balancer.pick_next(flow_hash, rejecter_id, select))?;
        let threshold = Threshold {
            service_id,
            kind,
            max_draw: compute_draw(flow_hash, backend.get_id()),
        };
        Some((
            backend,
            PlainOffer {
                attempt: 0,
                quota: self.find_quota(*tuple, Locator::Outside(tuple.source.into())),
                port,
                threshold,
            },
        ))
    }

    /// Records the SYN-ACK of `backend` for a client's `tuple`. A draw of either kind makes the backend a
    /// candidate for it, and that of its placement is low.
    pub(super) fn record_accepted_flow(&self, backend: &Endpoint, tuple: &Tuple) {
        let balancer = self.find_balancer(tuple);
        let kind = balancer.map_or(FlowHashKind::Tuple, |balancer| balancer.get_hash_kind());
        let draw = compute_draw(
            self.compute_flow_hashes(tuple)[kind as usize],
            backend.get_id(),
        );
        let (policy, plain) = (&self.snapshot.policy, &self.snapshot.plain);
        let service_draws = (policy.iter_service_ids(tuple.destination, tuple.source))
            .filter_map(|service_id| plain.service_draws.get(&service_id));
        for draws in service_draws.chain([&backend.accepted_draws]) {
            draws[kind as usize].record_draw(draw);
        }
    }

    pub(super) fn compute_flow_hashes(&self, tuple: &Tuple) -> FlowHashes {
        let hasher = &self.snapshot.policy.placement_hasher;
        [hasher.hash(tuple), hasher.hash(&tuple.source.ip)]
    }

    /// The ports for an inside opener's flow with `tuple`, if it leads to a plain server. Services and
    /// routes to agents take precedence, and then the first egress rule that matches.
    pub(super) fn find_port_block(&self, tuple: &Tuple) -> Result<Option<PortBlock>, Failure> {
        let (policy, destination) = (&self.snapshot.policy, tuple.destination);
        if policy.find_service(destination).is_some() || policy.find_route(destination.ip).is_some()
        {
            return Ok(None);
        }
        self.find_egress_block(Protocol::Tcp, tuple)
    }
}
