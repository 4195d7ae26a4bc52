//! Which peers reach the endpoints that few gateways reach, so that a relay need not guess among all.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{
    EndpointId, Frame, GatewayState, Instant, Outbox, hash_underlay_address, mix_bits,
};

use super::peers::Peers;
use crate::controller::context::{Context, send_to_peer};
use crate::controller::endpoint_directory::Registry;
use crate::controller::{LEASE_CHECKS_PER_PERIOD, LEASE_PERIOD_COUNT};

/// Fits the smallest datagram. A gateway of version 0.3 keeps only the last page of a report.
const IDS_PER_PAGE: usize = 256;
/// Beyond the first page, about this many of the gateways that reach an endpoint name it, so that the reports
/// of a partition grow with the endpoints and not with the gateways too.
const REPORTER_COUNT: u64 = 6;
/// The groups are rebuilt at most once in this time for each reported identifier beyond a page for each peer.
/// That keeps them at about 2% of a core.
const REBUILD_INTERVAL_PER_ID: Duration = Duration::from_micros(10);

/// The peers that have some endpoints in lease which have no lease here: the ready ones, or else the others.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct RelayGroup {
    pub peer_addresses: Vec<SocketAddr>,
    pub endpoint_ids: BTreeSet<EndpointId>,
}

/// Each set of peers appears once. A group without endpoints stands for those that no peer has named.
pub(crate) type RelayGroups = Arc<[RelayGroup]>;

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
pub(crate) struct RelayHints {
    /// By data address, with the arrival of its first page.
    reports: BTreeMap<SocketAddr, (Instant, BTreeSet<EndpointId>)>,
    /// The endpoints that this gateway's last report has named.
    reported_ids: BTreeSet<EndpointId>,
    next_rebuild_at: Instant,
    pub groups: RelayGroups,
    pub redirect_targets: RedirectTargets,
}

impl RelayHints {
    /// Tells the members which endpoints in lease are partially reachable.
    pub fn send_report(
        &mut self,
        context: &Context<'_>,
        peers: &Peers,
        registry: &Registry,
        outbox: &mut Outbox,
    ) {
        let ids = list_partially_reachable(context, peers, registry);
        self.send_ids(context, peers, outbox, ids);
    }

    fn send_ids(
        &mut self,
        context: &Context<'_>,
        peers: &Peers,
        outbox: &mut Outbox,
        ids: Vec<EndpointId>,
    ) {
        for page in ids.chunks(IDS_PER_PAGE).rev() {
            let frame = Frame::PartiallyReachableEndpoints {
                data_address: context.config.data_address,
                endpoint_ids: &Vec::from_iter(page.iter().flat_map(encode)),
            };
            for peer in peers.iter() {
                send_to_peer(outbox, context.policy, peer.control_address, &frame);
            }
        }
        self.reported_ids = ids.into_iter().collect();
    }

    pub fn handle_report(
        &mut self,
        context: &Context<'_>,
        peers: &Peers,
        sender: SocketAddr,
        mut bytes: &[u8],
    ) {
        if peers.iter().any(|peer| peer.data_address == sender) {
            let (arrived_at, ids) = self.reports.entry(sender).or_default();
            // The pages of one report arrive together. Two reports that do are merged.
            let max_delay = context.config.heartbeat_period / LEASE_CHECKS_PER_PERIOD / 2;
            if context.now - *arrived_at > max_delay
                || ids.len() >= context.config.max_endpoint_count
            {
                (*arrived_at, *ids) = (context.now, BTreeSet::new());
            }
            ids.extend(std::iter::from_fn(|| EndpointId::read(&mut bytes).ok()));
        }
    }

    /// Returns whether the snapshot must change.
    pub fn update_groups(
        &mut self,
        context: &Context<'_>,
        peers: &Peers,
        registry: &Registry,
        outbox: &mut Outbox,
    ) -> bool {
        let now = context.now;
        if now < self.next_rebuild_at {
            return false;
        }
        // The periodic report could reach the peers after that endpoint's lease has lapsed there.
        let ids = list_partially_reachable(context, peers, registry);
        if (ids.iter()).any(|id| !self.reported_ids.contains(id)) {
            self.send_ids(context, peers, outbox, ids);
        }
        let max_age = context.config.heartbeat_period * LEASE_PERIOD_COUNT;
        (self.reports).retain(|_, (arrived_at, _)| now - *arrived_at < max_age);
        let excess_counts =
            (self.reports.values()).map(|(_, ids)| ids.len().saturating_sub(IDS_PER_PAGE));
        self.next_rebuild_at = now + REBUILD_INTERVAL_PER_ID * excess_counts.sum::<usize>() as u32;
        let mut peers_by_id = BTreeMap::<_, [Vec<_>; 2]>::new();
        for peer in peers.iter() {
            let report = self.reports.get(&peer.data_address);
            for &id in report.into_iter().flat_map(|(_, ids)| ids) {
                if registry.directory.get_leased(now, id).is_none() {
                    let is_unready = peer.state != GatewayState::Ready;
                    peers_by_id.entry(id).or_default()[usize::from(is_unready)]
                        .push(peer.data_address);
                }
            }
        }
        let create_target = |&data_address: &SocketAddr| RedirectTarget {
            data_address,
            outside_address: peers
                .get_advertised_address(data_address)
                .unwrap_or(data_address),
        };
        let targets = BTreeMap::from_iter(
            (peers_by_id.iter())
                .map(|(&id, [ready, _])| (id, ready.iter().map(create_target).collect())),
        );
        let has_other_targets = targets != *self.redirect_targets;
        self.redirect_targets = Arc::new(targets);
        let mut ids_by_peers = BTreeMap::<_, BTreeSet<_>>::new();
        for (id, [ready, unready]) in peers_by_id {
            let peer_addresses = if ready.is_empty() { unready } else { ready };
            ids_by_peers.entry(peer_addresses).or_default().insert(id);
        }
        // A plain segment names no holder, and may be for a lapsed endpoint that most peers reach.
        let is_named = |id| ids_by_peers.values().any(|ids| ids.contains(&id));
        if !ids_by_peers.is_empty()
            && (registry.entries.iter_present())
                .any(|entry| !entry.is_leased(now) && !is_named(entry.endpoint.get_id()))
        {
            let other_addresses = Vec::from_iter(
                (peers.iter_heard_ready())
                    .filter(|address| !ids_by_peers.keys().any(|peers| peers.contains(address))),
            );
            if !other_addresses.is_empty() {
                ids_by_peers.insert(other_addresses, BTreeSet::new());
            }
        }
        let groups = RelayGroups::from_iter(ids_by_peers.into_iter().map(
            |(peer_addresses, endpoint_ids)| RelayGroup {
                peer_addresses,
                endpoint_ids,
            },
        ));
        has_other_targets | (std::mem::replace(&mut self.groups, groups) != self.groups)
    }
}

/// The endpoints in lease that at most half of the gateways answer, the fewest first.
fn list_partially_reachable(
    context: &Context<'_>,
    peers: &Peers,
    registry: &Registry,
) -> Vec<EndpointId> {
    let (now, seed) = (
        context.now,
        u64::from(hash_underlay_address(context.config.data_address)),
    );
    let low_counts = 1..=peers.iter().count().div_ceil(2);
    let mut leases = Vec::from_iter(
        (registry.entries.iter_present())
            .map(|entry| (usize::from(entry.report.answering_gateway_count), entry))
            .filter(|(count, entry)| low_counts.contains(count) && entry.is_leased(now))
            .map(|(count, entry)| (count, entry.endpoint.get_id())),
    );
    leases.sort_unstable();
    // In an overload endpoints miss answers, and count far fewer gateways than have them in lease. A peer
    // lacks no more of `leases` than its own count is short of the known endpoints.
    let known_count = context.leases.leased_count + context.leases.lapsed_count;
    let lacking_counts =
        (peers.iter_reports()).map(|report| known_count.saturating_sub(report.leased_count));
    let shared_count: usize =
        (lacking_counts.map(|count| leases.len().saturating_sub(count as usize))).sum();
    let min_mean_count = 1 + shared_count / leases.len().max(1);
    let is_named = |&(index, (count, id)): &(usize, (usize, EndpointId))| {
        let gateway_count = count.max(min_mean_count) as u64;
        index < IDS_PER_PAGE
            || mix_bits(seed << 32 | u64::from(id.0)) % gateway_count < REPORTER_COUNT
    };
    let named = leases.into_iter().enumerate().filter(is_named);
    named.map(|(_, (_, id))| id).collect()
}
