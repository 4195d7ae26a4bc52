//! Picks the acceptor and the public address of a new flow, as a function of its SYN.

use std::net::IpAddr;

use pumice_wire::{EndpointId, InnerAddress, Nonce, Protocol, RefuseReason, SourceQuota, Tuple};

use super::Turn;
use crate::PortBlock;
use crate::balancer::{Backend, Balancer};
use crate::config::AcceptedReservations;
use crate::directory::Endpoint;
use crate::limits::Client;
use crate::snapshot::BalancerKey;
use crate::{Algorithm, Locator};

/// The acceptor of a new flow.
pub(super) struct Placement<'a> {
    pub locator: Locator,
    pub address: InnerAddress,
    /// Absent for an outside acceptor.
    pub backend: Option<&'a Endpoint>,
}

/// Why a SYN goes to no acceptor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Failure {
    /// Every gateway would say the same.
    Refused(RefuseReason),
    /// Another gateway may know more.
    Unreachable,
}

impl<'a> Turn<'a> {
    /// Picks the acceptor for `opener_tuple`. Another `salt` gives an independent choice. With
    /// `rejecter_id`, it picks that backend's successor in a cycle through all usable backends.
    pub(super) fn place_flow(
        &self,
        opener_tuple: Tuple,
        opener: Locator,
        salt: u16,
        rejecter_id: Option<EndpointId>,
    ) -> Result<Placement<'a>, Failure> {
        let (snapshot, destination) = (self.snapshot, opener_tuple.destination);
        let Some(service) = snapshot.policy.find_service(destination) else {
            let underlay = (snapshot.policy.find_route(destination.ip))
                .filter(|_| opener.get_endpoint_id().is_inside())
                .ok_or(Failure::Refused(RefuseReason::NoRoute))?;
            if snapshot.policy.retired.is_route_blocked(destination.ip) {
                return Err(Failure::Refused(RefuseReason::EgressConflict));
            }
            self.check_acceptance(|accepted| accepted.has_route(destination.ip, underlay))?;
            return Ok(Placement {
                locator: Locator::Outside(underlay),
                address: destination,
                backend: None,
            });
        };
        let is_ipv4 = destination.ip.is_ipv4();
        // One endpoint cannot hold both ends of a session, which have the same session id.
        let opener_id = opener.get_endpoint_id();
        let client = Client::new(opener, opener_tuple.source.ip);
        if !service.allows_opener(client.is_inside, client.ip) {
            return Err(Failure::Refused(RefuseReason::AccessDenied));
        }
        let key = BalancerKey {
            service_id: service.service_id,
            is_ipv4,
        };
        if snapshot.remote_services.contains(&key) {
            return Err(Failure::Unreachable);
        }
        let balancer = snapshot.balancers.get(&key);
        let Some(balancer) = balancer.filter(|balancer| !balancer.has_only(opener_id)) else {
            let is_directory_complete = self.snapshot.is_directory_complete(self.now);
            return Err(match is_directory_complete {
                true if balancer.is_some() => Failure::Refused(RefuseReason::OwnService),
                true => Failure::Refused(RefuseReason::NoBackend),
                false => Failure::Unreachable,
            });
        };
        let hasher = &snapshot.policy.placement_hasher;
        let flow_hash = match balancer.algorithm {
            // The hash omits `salt`, so that a retransmitted SYN selects the same backend.
            Algorithm::SourceAffinity => match opener {
                // The inner addresses of outside openers need not be unique.
                Locator::Outside(underlay) => hasher.hash(&(opener_tuple.source.ip, underlay.ip())),
                Locator::Inside { .. } => hasher.hash(&opener_tuple.source.ip),
            },
            _ => hasher.hash(&(opener_tuple, salt)),
        };
        let select_backend = |backend: &Backend, allows_overdue: bool, excluded_id| {
            let endpoint = (snapshot.directory).get_leased(self.now, backend.endpoint_id)?;
            let is_usable = excluded_id != Some(backend.endpoint_id)
                && opener_id != backend.endpoint_id
                && (allows_overdue || self.now < endpoint.overdue_at.load());
            let ip = endpoint.credential.claims.get_address_for(destination.ip)?;
            is_usable.then_some(Placement {
                locator: endpoint.get_locator(),
                address: InnerAddress {
                    ip,
                    port: backend.port,
                },
                backend: Some(endpoint),
            })
        };
        let pick_backend = |allows_overdue, excluded_id| {
            balancer.pick(flow_hash, |backend| {
                select_backend(backend, allows_overdue, excluded_id)
            })
        };
        let first = (pick_backend(!balancer.skips_overdue_backends(), None))
            .or_else(|| pick_backend(true, None))
            .ok_or(Failure::Unreachable)?;
        if rejecter_id.is_some() {
            let first_id = Some(first.locator.get_endpoint_id());
            let previous_id = rejecter_id.filter(|_| rejecter_id != first_id);
            let select_other = |backend: &Backend| select_backend(backend, false, first_id);
            // The search wraps around to `first`, because a retransmitted SYN can start it at any backend.
            return (balancer.pick_next(flow_hash, previous_id, select_other))
                .or(previous_id.and(Some(first)))
                .ok_or(Failure::Unreachable);
        }
        let first_id = first.locator.get_endpoint_id();
        if snapshot.is_source_remote(self.now, (&key, balancer), flow_hash, first_id) {
            return Err(Failure::Unreachable);
        }
        let is_saturated = |placement: &Placement<'_>| {
            placement.backend.is_some_and(|backend| {
                backend.is_saturated(self.now)
                    || self.state.scheduler.is_holder_congested(backend.get_id())
            })
        };
        if !is_saturated(&first) || balancer.algorithm == Algorithm::SourceAffinity {
            return Ok(first);
        }
        // Only one alternative is tried. With more, the least loaded backend would receive every SYN that
        // saturated backends shed.
        let second = pick_backend(false, Some(first_id));
        Ok(second
            .filter(|second| !is_saturated(second))
            .unwrap_or(first))
    }

    /// Counts a new SYN against the limits of its service, or against the outbound limits.
    pub(super) fn check_limits(&self, tuple: Tuple, opener: Locator) -> Result<(), Failure> {
        let limiter = self.snapshot.policy.get_limiter(tuple.destination);
        (limiter.try_admit(self.now, Client::new(opener, tuple.source.ip)))
            .then_some(())
            .ok_or(Failure::Refused(RefuseReason::LimitReached))
    }

    pub(super) fn find_quota(&self, tuple: Tuple, opener: Locator) -> Option<SourceQuota> {
        let limiter = self.snapshot.policy.get_limiter(tuple.destination);
        limiter.find_quota(Client::new(opener, tuple.source.ip))
    }

    /// The number of backends that take flows for the service at `address`.
    pub(super) fn count_backends(&self, address: InnerAddress) -> usize {
        (self.find_service_balancer(address)).map_or(0, Balancer::len)
    }

    pub(super) fn find_service_balancer(&self, address: InnerAddress) -> Option<&'a Balancer> {
        let key = BalancerKey {
            service_id: self.snapshot.policy.find_service(address)?.service_id,
            is_ipv4: address.ip.is_ipv4(),
        };
        self.snapshot.balancers.get(&key).map(AsRef::as_ref)
    }

    /// The ports of the first egress rule that takes a new flow with `protocol` and the inner `tuple`.
    pub(super) fn find_egress_block(
        &self,
        protocol: Protocol,
        tuple: &Tuple,
    ) -> Result<Option<PortBlock>, Failure> {
        let block =
            (self.snapshot.policy.find_egress_block(protocol, tuple)).map_err(Failure::Refused)?;
        if let Some(block) = &block {
            self.check_acceptance(|accepted| accepted.has_block(protocol, tuple, block))?;
        }
        Ok(block)
    }

    /// Fails if a new flow's tuple may be in a reservation that some member has not accepted.
    fn check_acceptance(
        &self,
        has_tuple: impl FnOnce(&AcceptedReservations) -> bool,
    ) -> Result<(), Failure> {
        match self
            .snapshot
            .policy
            .accepted
            .as_ref()
            .filter(|own| !has_tuple(own))
        {
            Some(accepted) if accepted.is_overdue => {
                Err(Failure::Refused(RefuseReason::EgressConflict))
            }
            Some(_) => Err(Failure::Unreachable),
            None => Ok(()),
        }
    }

    /// The public address of a flow's first offer. All outbound flows of one inner address get the
    /// same IP address ("paired" pooling, RFC 6888 REQ-2), since servers tie sessions to it.
    pub(super) fn pick_public_address(
        &self,
        opener_tuple: Tuple,
        nonce: Nonce,
    ) -> Result<InnerAddress, Failure> {
        let policy = &self.snapshot.policy;
        let hash = policy.placement_hasher.hash(&(opener_tuple, nonce));
        let ip_hash = match policy.find_service(opener_tuple.destination) {
            Some(_) => hash,
            None => policy.placement_hasher.hash(&opener_tuple.source.ip),
        };
        (policy.pick_public_address(opener_tuple.source.ip, (ip_hash >> 32) as u32, hash as u32))
            .ok_or(Failure::Refused(RefuseReason::PortsExhausted))
    }

    /// The public address to try after `taken` conflicted, given the acceptor's `free_port`. The
    /// search ends when it returns to `first_ip`, because every address is then full.
    pub(super) fn find_next_public_address(
        &self,
        first_ip: IpAddr,
        taken: InnerAddress,
        free_port: u16,
    ) -> Option<InnerAddress> {
        let policy = &self.snapshot.policy;
        if policy.get_public_ports().contains(&free_port) {
            return Some(InnerAddress {
                port: free_port,
                ..taken
            });
        }
        let addresses = policy.get_public_addresses(taken.ip);
        let next_index = addresses.partition_point(|&ip| ip <= taken.ip);
        let ip = *addresses.get(next_index).or(addresses.first())?;
        (ip != first_ip).then_some(InnerAddress { ip, ..taken })
    }
}
