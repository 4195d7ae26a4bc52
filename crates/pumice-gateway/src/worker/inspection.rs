//! What a worker tells the operator. Each call takes a bounded time.

use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use pumice_wire::{
    EndpointId, FlowKey, InnerAddress, Instant, Nonce, Protocol, RefuseReason, Tuple,
};

use super::placement::Failure;
use super::{Turn, Worker};
use crate::limits::Client;
use crate::plain::is_routable;
use crate::{CachedFlow, FlowEvent, FlowLogMode, Locator, OfferCounts, ScanCursor};

/// What a gateway would do with a SYN.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Prediction {
    /// Offer it to the acceptor that has this locator and inner address.
    Offered(Locator, InnerAddress),
    /// Let the opener connect to a plain server from one of these ports, lowest and highest. The address is the
    /// sender's own for a ping that the gateway answers.
    Granted(IpAddr, u16, u16),
    /// Refuse it.
    Refused(RefuseReason),
    /// Tell the opener to try another gateway.
    Redirected,
}

impl From<Failure> for Prediction {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Refused(reason) => Self::Refused(reason),
            Failure::Unreachable => Self::Redirected,
        }
    }
}

impl Turn<'_> {
    /// Like `check_limits`, but takes nothing from a rate.
    fn predict_limits(&self, tuple: Tuple, opener: Locator) -> Result<(), Failure> {
        let limiter = self.snapshot.policy.get_limiter(tuple.destination);
        (limiter.would_admit(self.now, Client::new(opener, tuple.source.ip)))
            .then_some(())
            .ok_or(Failure::Refused(RefuseReason::LimitReached))
    }
}

impl Worker {
    /// What this worker would now do with a first SYN that has `tuple`, from `opener_id`.
    /// Source affinity, `allowed_sources` and limits use `underlay_ip`, an outside opener's underlay IP address.
    pub fn predict_placement(
        &mut self,
        now: Instant,
        tuple: Tuple,
        opener_id: EndpointId,
        underlay_ip: IpAddr,
    ) -> Prediction {
        let mut turn = self.start_turn(now);
        let endpoint = turn.snapshot.directory.get(opener_id);
        let opener = match endpoint {
            Some(endpoint) => endpoint.get_locator(),
            None if opener_id.is_inside() => return Prediction::Redirected,
            None => Locator::Outside(SocketAddr::new(underlay_ip, 0)),
        };
        match turn
            .check_admission(endpoint, tuple, opener_id)
            .and_then(|()| turn.find_port_block(&tuple))
        {
            _ if endpoint.is_none() => {}
            Ok(Some(block)) => {
                if let Err(failure) = turn.predict_limits(tuple, opener) {
                    return failure.into();
                }
                return Prediction::Granted(block.ip, *block.ports.start(), *block.ports.end());
            }
            Err(failure) => return failure.into(),
            Ok(None) => {}
        }
        match (turn.check_admission(endpoint, tuple, opener_id))
            .and_then(|()| turn.place_flow(tuple, opener, 0, None))
            .and_then(|placement| {
                turn.predict_limits(tuple, opener)?;
                turn.pick_public_address(tuple, Nonce(0))?;
                Ok(placement)
            }) {
            Ok(placement) => Prediction::Offered(placement.locator, placement.address),
            Err(failure) => failure.into(),
        }
    }

    /// Like [`Self::predict_placement`], for a client without an agent.
    pub fn predict_plain_placement(&mut self, now: Instant, tuple: Tuple) -> Prediction {
        let mut turn = self.start_turn(now);
        let Some(service) = turn.snapshot.policy.find_service(tuple.destination) else {
            return Prediction::Refused(RefuseReason::NoRoute);
        };
        if !is_routable(tuple.source.ip) || !service.allows_opener(false, tuple.source.ip) {
            return Prediction::Refused(RefuseReason::AccessDenied);
        }
        match turn.admit_first_plain_syn(&tuple, Turn::predict_limits) {
            Ok((backend, offer)) => {
                let ip = (backend.credential.claims).get_address_for(tuple.destination.ip);
                let address = InnerAddress {
                    ip: ip.unwrap_or(tuple.destination.ip),
                    port: offer.port,
                };
                Prediction::Offered(backend.get_locator(), address)
            }
            Err(failure) => failure.into(),
        }
    }

    /// What this worker would now do with a packet of the connectionless `flow`, whose sender is `sender_id`,
    /// and whether it goes to a service with affinity. Such a flow is taken to be new.
    pub fn predict_datagram(
        &mut self,
        now: Instant,
        flow: FlowKey,
        sender_id: EndpointId,
    ) -> (Prediction, bool) {
        let turn = self.start_turn(now);
        let (snapshot, tuple) = (turn.snapshot, flow.tuple);
        let client = Client {
            ip: tuple.source.ip,
            is_inside: sender_id.is_inside(),
        };
        let service = snapshot.policy.datagrams.find_service(&flow);
        let prediction =
            match (service, snapshot.directory.get(sender_id)) {
                (_, None) if client.is_inside => Prediction::Redirected,
                (_, None) if turn.has_forbidden_source(&flow) => {
                    Prediction::Refused(RefuseReason::Forbidden)
                }
                (Some(service), _) if !service.common.limiter.would_admit(now, client) => {
                    Prediction::Refused(RefuseReason::LimitReached)
                }
                (Some(service), _) => (turn.place_datagram(service, &tuple, client, None))
                    .map_or_else(Prediction::from, |(backend, port, _)| {
                        let ip = backend.credential.claims.get_address_for(client.ip);
                        let ip = ip.unwrap_or(tuple.destination.ip);
                        Prediction::Offered(backend.get_locator(), InnerAddress { ip, port })
                    }),
                (None, Some(host)) => (turn.find_mapping_block(host, &flow))
                    .map_or_else(Prediction::from, |block| {
                        Prediction::Granted(block.ip, *block.ports.start(), *block.ports.end())
                    }),
                (None, None)
                    if flow.protocol == Protocol::Icmp
                        && snapshot.policy.datagrams.is_own_ip(tuple.destination.ip) =>
                {
                    Prediction::Granted(client.ip, tuple.source.port, tuple.source.port)
                }
                (None, None) => Prediction::Refused(RefuseReason::NoRoute),
            };
        (prediction, service.is_some_and(|own| own.has_affinity()))
    }

    /// The first public prefix of the draining exclusive egress rule that matches an inside host's new `flow`.
    pub fn find_refusing_egress_rule(&mut self, now: Instant, flow: FlowKey) -> Option<IpNet> {
        let (egress, tuple) = (&self.start_turn(now).snapshot.policy.egress, flow.tuple);
        let (rule, _) = egress.find_rule(flow.protocol, tuple.source.ip, tuple.destination)?;
        rule.public.first().copied().filter(|_| rule.is_draining)
    }

    /// Up to `max_count` cached flows from `cursor` on, and the cursor of the rest. A flow that
    /// stays cached during a whole scan is returned at least once.
    pub fn scan_flows(
        &self,
        now: Instant,
        cursor: ScanCursor,
        max_count: usize,
    ) -> (Vec<CachedFlow>, Option<ScanCursor>) {
        self.state.cache.scan(now, cursor, max_count)
    }

    /// The recent first offers to the destinations that have had a conflict.
    pub fn iter_offer_counts(&self) -> impl Iterator<Item = (InnerAddress, OfferCounts)> {
        self.state.pool_use.iter()
    }

    /// Ages the counts of [`Self::iter_offer_counts`]. The caller's period is their half-life.
    pub fn halve_offer_counts(&mut self) {
        self.state.pool_use.halve_counts();
    }

    /// Starts, blocks or resumes the reporting of [`FlowEvent`]s.
    pub fn set_flow_log_mode(&mut self, mode: FlowLogMode) {
        self.state.flow_events.set_mode(mode);
    }

    /// The argument of the latest [`Self::set_flow_log_mode`].
    pub fn get_flow_log_mode(&self) -> FlowLogMode {
        self.state.flow_events.mode
    }

    /// Ends a batch of [`FlowLogMode::Deferred`]. Call it after [`Self::drain_flow_events`].
    pub fn close_flow_event_batch(&mut self) {
        self.state.flow_events.close_batch();
    }

    /// Sends the SYN-ACKs of all closed batches, since their events are written.
    pub fn confirm_flow_event_batches(&mut self, now: Instant) {
        self.start_turn(now).send_deferred_segments();
    }

    /// Takes the outcomes of this turn. There are none while the log is disabled or blocked.
    pub fn drain_flow_outcomes(&mut self) -> impl Iterator<Item = crate::FlowOutcome> {
        self.state.flow_events.outcomes.drain(..)
    }

    /// Takes the events of this turn. A complete log writes them before the outbox is sent.
    pub fn drain_flow_events(&mut self) -> impl Iterator<Item = FlowEvent> {
        self.state.flow_events.pending.drain(..)
    }
}
