//! A worker's part in the XDP program's handling of UDP.

use pumice_wire::{FlowKey, GrantScope, Protocol, Tuple};

use super::{Turn, Worker};
use crate::DatagramOffload;
use crate::directory::Endpoint;
use crate::policy::Policy;
use crate::statistics::DATAGRAM_FAMILY;

impl Worker {
    /// Makes the worker record in `offload` what it authorizes, and cache the holders of UDP flows there.
    pub fn set_datagram_offload(&mut self, offload: DatagramOffload) {
        self.state.datagrams.holders = Some(offload.holders.clone());
        self.state.datagrams.offload = Some(offload);
    }

    /// Adds the program's counts to the first worker's statistics.
    pub(super) fn collect_program_counts(&mut self) {
        let state = &mut self.state;
        let (Some(offload), 0) = (&state.datagrams.offload, state.lane) else {
            return;
        };
        for own in &self.subscriber.load().policy.settings.datagram_services {
            let count = offload.take_forwarded_count(own.service.address);
            if count > 0 {
                let key = (Some(own.service.address), (DATAGRAM_FAMILY, "forwarded"));
                *state.statistics.result_counts.entry(key).or_default() += count;
            }
        }
    }
}

impl Turn<'_> {
    /// Calls [`Self::record_udp_grant`] if a peer's `flow` is UDP.
    #[inline]
    pub(super) fn record_datagram_grant(&mut self, endpoint: &Endpoint, flow: &FlowKey) {
        if flow.protocol == Protocol::Udp {
            self.record_udp_grant(endpoint, &flow.tuple);
        }
    }

    /// Lets the XDP program forward the UDP flows of `endpoint` that are like that of a peer's `tuple`, if the
    /// endpoint may hold that one.
    #[inline]
    pub(super) fn record_udp_grant(&mut self, endpoint: &Endpoint, tuple: &Tuple) {
        if let Some(offload) = &mut self.state.datagrams.offload {
            let (policy, token) = (&self.snapshot.policy, endpoint.link_token);
            (offload.grants).record_grant(policy.revision, tuple, token, true, || {
                find_grant_extent(policy, endpoint, tuple)
            });
        }
    }
}

/// The peers and the local ports of the flows that `endpoint` may hold for the same reason as that of `tuple`. A
/// retired rule gives no grant, and nor does a block that shares ports with one: a grant has only one receiver.
#[cold]
fn find_grant_extent(
    policy: &Policy,
    endpoint: &Endpoint,
    tuple: &Tuple,
) -> Option<(GrantScope, [u16; 2])> {
    let (address, claims) = (tuple.destination, &endpoint.credential.claims);
    let flow = FlowKey {
        protocol: Protocol::Udp,
        tuple: *tuple,
    };
    if let Some(service) = policy.datagrams.find_service(&flow) {
        return (claims.allows_service(service.common.service_id))
            .then_some((GrantScope::Service, [address.port; 2]));
    }
    let inner_ip = (policy.egress.find_owner(address, tuple.source))
        .filter(|_| policy.egress.has_protocol(address.ip, Protocol::Udp))
        .filter(|&ip| claims.get_address_for(ip) == Some(ip))
        .filter(|&ip| !policy.is_block_shared(ip, address.ip))?;
    let (block, is_any_server) = policy.egress.find_block(address, inner_ip)?;
    let has_service = (policy.settings.datagram_services.iter())
        .map(|own| own.service.address)
        .any(|own| own.ip == block.ip && block.ports.contains(&own.port));
    let scope = match is_any_server {
        true => GrantScope::AnyServer,
        false => GrantScope::OneServer,
    };
    (!has_service).then_some((scope, [*block.ports.start(), *block.ports.end()]))
}
