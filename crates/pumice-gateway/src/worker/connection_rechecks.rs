//! Verifies a backend's claim of a connection id, which a search has given it without every backend's denial.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use pumice_wire::{ConnectionId, EndpointId, Frame, InnerAddress, ServiceId, Tuple};

use super::Turn;
use super::datagram_affinity::offers_service;
use crate::DropReason;
use crate::directory::Endpoint;
use crate::scheduler::Class;

/// The queries that a worker may spend in a second on rechecks, apart from those of its searches.
const RECHECK_QUERY_RATE: usize = 50_000;

impl<'a> Turn<'a> {
    /// Starts a search for an older claim of `id`, if the worker is idle enough. The backend asks again otherwise.
    pub(super) fn handle_connection_recheck(
        &mut self,
        backend: &'a Endpoint,
        tuple: Tuple,
        (service_id, id): (ServiceId, ConnectionId),
        age_micros: u64,
    ) -> Result<(), DropReason> {
        let service = (self.find_affine_service(&tuple))
            .filter(|own| {
                own.common.service_id == service_id && offers_service(backend, service_id)
            })
            .ok_or(DropReason::ForbiddenSource)?;
        let claimant_id = backend.get_id();
        if !service.searches_ids() {
            self.send_verdict(claimant_id, (service_id, id), true);
            return Ok(());
        }
        // No claim has a client with port 0, so each answer has an age. Nor do the flow's packets wait for it.
        // The address derives from the id, so that the clients behind one NAT get a lookup each.
        let hash = self.snapshot.policy.placement_hasher.hash(&id);
        let ip = match tuple.source.ip {
            IpAddr::V4(_) => Ipv4Addr::from_bits(hash as u32).into(),
            IpAddr::V6(_) => Ipv6Addr::from_bits(hash.into()).into(),
        };
        let source = InnerAddress { ip, port: 0 };
        let tuple = Tuple { source, ..tuple };
        let holder_count = (self.snapshot.plain.holders.iter_service_holders(service_id)).count();
        let rate = RECHECK_QUERY_RATE.div_ceil(holder_count.max(1)) as u32;
        if self.get_flow_lookup(&tuple).is_none()
            && (self.state.datagrams.lookups.recheck_budget).try_acquire(self.now, rate)
            && self.try_admit_request(claimant_id, Class::Lookup)
        {
            (self.state.datagrams.lookups).insert_recheck(tuple, id, (age_micros, claimant_id))?;
            self.start_flow_lookup(&tuple, None);
        }
        Ok(())
    }

    /// Ends the recheck of `tuple`, in which `holder_id` has the oldest claim.
    pub(super) fn end_recheck(&mut self, tuple: &Tuple, holder_id: EndpointId) {
        if let Some(service) = self.find_affine_service(tuple)
            && let Some(lookup) = self.get_flow_lookup(tuple)
            && let (Some(claimant_id), Some(id)) = (lookup.claimant_id, lookup.connection_id)
            && (holder_id != claimant_id || lookup.is_complete && lookup.pending_ids.is_empty())
        {
            let key = (service.common.service_id, id);
            self.send_verdict(claimant_id, key, holder_id == claimant_id);
        }
        self.remove_flow_lookup(tuple);
    }

    pub(super) fn send_verdict(
        &mut self,
        claimant_id: EndpointId,
        (service_id, id): (ServiceId, ConnectionId),
        is_owner: bool,
    ) {
        let frame = Frame::ConnectionVerdict {
            service_id,
            id,
            is_owner,
        };
        self.send_to_backend(claimant_id, &frame);
    }
}
