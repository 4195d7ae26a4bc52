//! Which peers reach the endpoints that few gateways reach, so that a relay need not guess among all.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{EndpointId, Frame, GatewayState, Instant};

use super::Controller;

/// Fits the smallest datagram.
const MAX_ENDPOINT_COUNT: usize = 256;

/// For each endpoint without a lease here, the peers that have it in lease: the ready ones, or else the
/// others. Each set appears once.
pub(crate) type RelayGroups = Arc<[Vec<SocketAddr>]>;

/// A ready peer that has an endpoint in lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RedirectTarget {
    pub data_address: SocketAddr,
    /// Where outside endpoints reach it.
    pub outside_address: SocketAddr,
}

/// The same peers by endpoint, for the senders that choose their gateway themselves.
pub(crate) type RedirectTargets = Arc<BTreeMap<EndpointId, Vec<RedirectTarget>>>;

#[derive(Default)]
pub(super) struct RelayHints {
    /// By data address, with the time of its expiry.
    reports: BTreeMap<SocketAddr, (Instant, Vec<EndpointId>)>,
    pub groups: RelayGroups,
    pub redirect_targets: RedirectTargets,
}

impl Controller {
    /// Names the endpoints in lease that at most half of the gateways answer, the fewest first.
    pub(super) fn send_rare_leases(&mut self, now: Instant) {
        let peers = Vec::from_iter(self.peers.iter());
        let rare_counts = 1..=peers.len().div_ceil(2);
        let mut leases = Vec::from_iter(
            (self.registry.entries.iter())
                .filter(|(_, entry)| entry.endpoint.is_leased(now))
                .map(|(&id, entry)| (usize::from(entry.report.answering_gateway_count), id))
                .filter(|(count, _)| rare_counts.contains(count)),
        );
        leases.sort_unstable();
        leases.truncate(MAX_ENDPOINT_COUNT);
        let frame = Frame::RareLeases {
            data_address: self.config.data_address,
            endpoint_ids: &Vec::from_iter(leases.iter().flat_map(|(_, id)| encode(id))),
        };
        for peer in peers.iter().filter(|_| !leases.is_empty()) {
            self.send_to_peer(peer.control_address, &frame);
        }
    }

    pub(super) fn handle_rare_leases(
        &mut self,
        now: Instant,
        sender: SocketAddr,
        mut bytes: &[u8],
    ) {
        if self.peers.iter().any(|peer| peer.data_address == sender) {
            let ids = Vec::from_iter(std::iter::from_fn(|| EndpointId::read(&mut bytes).ok()));
            let expires_at = now + self.config.heartbeat_period * super::LEASE_PERIOD_COUNT;
            self.relay_hints.reports.insert(sender, (expires_at, ids));
        }
    }

    pub(super) fn update_relay_groups(&mut self, now: Instant) {
        let hints = &mut self.relay_hints;
        hints.reports.retain(|_, (expires_at, _)| now < *expires_at);
        let mut peers_by_id = BTreeMap::<_, [Vec<_>; 2]>::new();
        for peer in self.peers.iter() {
            let report = hints.reports.get(&peer.data_address);
            for &id in report.into_iter().flat_map(|(_, ids)| ids) {
                if self.registry.directory.get_leased(now, id).is_none() {
                    let is_unready = peer.state != GatewayState::Ready;
                    peers_by_id.entry(id).or_default()[usize::from(is_unready)]
                        .push(peer.data_address);
                }
            }
        }
        let create_target = |&data_address: &SocketAddr| RedirectTarget {
            data_address,
            outside_address: self
                .peers
                .get_advertised_address(data_address)
                .unwrap_or(data_address),
        };
        let targets = BTreeMap::from_iter(
            (peers_by_id.iter())
                .map(|(&id, [ready, _])| (id, ready.iter().map(create_target).collect())),
        );
        self.is_snapshot_stale |= targets != *hints.redirect_targets;
        hints.redirect_targets = Arc::new(targets);
        let groups = RelayGroups::from_iter(BTreeSet::from_iter(
            peers_by_id
                .into_values()
                .map(|[ready, unready]| if ready.is_empty() { unready } else { ready }),
        ));
        self.is_snapshot_stale |= groups != hints.groups;
        hints.groups = groups;
    }
}
