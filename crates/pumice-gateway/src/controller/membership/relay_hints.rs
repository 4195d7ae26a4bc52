//! Which peers reach the endpoints that some gateways do not, so that a relay need not guess among all.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{
    EndpointId, Frame, GatewayState, Instant, Outbox, ServiceId, hash_underlay_address, mix_bits,
};

use super::missing_backends::{
    MissingBackends, PartialOffer, iter_affine_offers, list_missing_backends,
};
use super::peers::Peers;
use crate::controller::context::{Context, encode_pages};
use crate::controller::endpoint_directory::{Entry, Registry};
use crate::controller::{LEASE_CHECKS_PER_PERIOD, LEASE_PERIOD_COUNT};
use crate::datagram::PeerSurplus;
use crate::snapshot::BalancerKey;

/// Fits the smallest datagram. A gateway of version 0.3 keeps only the last page of a report.
const IDS_PER_PAGE: usize = 256;
/// Beyond the first page, about this many of the gateways that reach an endpoint name it, so that the reports
/// of a partition grow with the endpoints and not with the gateways too.
const REPORTER_COUNT: u64 = 6;
/// A report omits further offers. These take 14 datagrams.
const MAX_OFFER_COUNT: usize = 1024;
/// The groups are rebuilt at most once in this time for each reported identifier beyond a page for each peer.
/// That keeps them at about 2% of a core.
const REBUILD_INTERVAL_PER_ID: Duration = Duration::from_micros(10);

/// The peers that have some endpoints in lease which have no lease here: the ready ones, or else the others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct RelayGroup {
    pub peer_addresses: Vec<SocketAddr>,
    pub endpoint_ids: BTreeSet<EndpointId>,
}

/// Each set of peers appears once.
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

/// What one gateway says of its partially reachable endpoints.
#[derive(Default)]
struct Report {
    endpoint_ids: BTreeSet<EndpointId>,
    offers: BTreeSet<PartialOffer>,
    /// Present if the sender has omitted no offer.
    end: Option<ReportEnd>,
}

/// The last entry of a report that has every offer of the sender's partially reachable endpoints. It has the form of
/// an offer of [`EndpointId::OUTSIDE`].
#[derive(Clone, Copy)]
struct ReportEnd {
    /// The sender takes an endpoint for fully reachable if more gateways than this answer it.
    peer_count: usize,
    offer_count: usize,
}

impl ReportEnd {
    fn to_offer(self) -> PartialOffer {
        PartialOffer {
            key: BalancerKey {
                service_id: ServiceId(self.peer_count as u64),
                is_ipv4: false,
            },
            endpoint_id: EndpointId::OUTSIDE,
            weight: self.offer_count as u16,
        }
    }

    fn from_offer(offer: &PartialOffer) -> Option<Self> {
        (offer.endpoint_id == EndpointId::OUTSIDE).then_some(Self {
            peer_count: offer.key.service_id.0 as usize,
            offer_count: offer.weight.into(),
        })
    }
}

/// The peers that endpoints may still count as answering. Those drop a drained one up to a lease after its exit.
#[derive(Default)]
struct RecentPeers {
    current_count: usize,
    max_count: usize,
    /// `max_count` holds until this time.
    end_time: Instant,
}

impl RecentPeers {
    fn update_count(&mut self, context: &Context<'_>, peers: &Peers) -> usize {
        let count = peers.iter_reports().count();
        if count < std::mem::replace(&mut self.current_count, count) {
            self.end_time = context.now + context.leases.get_lease_duration();
        } else if count > self.max_count || context.now >= self.end_time {
            self.max_count = count;
        }
        self.max_count
    }
}

#[derive(Default)]
pub(crate) struct RelayHints {
    /// By data address, with the arrival of its first page.
    reports: BTreeMap<SocketAddr, (Instant, Report)>,
    /// This gateway's last report.
    own_report: Report,
    recent_peers: RecentPeers,
    next_rebuild_at: Instant,
    pub groups: RelayGroups,
    /// The same for the packets that name no endpoint, in as few groups as possible. One without endpoints stands
    /// for the lapsed ones that no peer has named.
    pub merged_groups: RelayGroups,
    pub redirect_targets: RedirectTargets,
    pub missing_backends: MissingBackends,
    /// By data address, for the peers whose reports are complete.
    pub surpluses: BTreeMap<SocketAddr, PeerSurplus>,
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
        let peer_count = self.recent_peers.update_count(context, peers);
        let leases = list_partially_reachable(context, peers, peer_count, registry);
        self.send_leases(context, peers, outbox, leases);
    }

    fn send_leases(
        &mut self,
        context: &Context<'_>,
        peers: &Peers,
        outbox: &mut Outbox,
        leases: PartialLeases,
    ) {
        let (ids, data_address) = (leases.endpoint_ids, context.config.data_address);
        // An empty page ends the previous report before that expires.
        let is_ending = ids.is_empty() && !self.own_report.endpoint_ids.is_empty();
        for page in (ids.chunks(IDS_PER_PAGE).rev()).chain(is_ending.then_some(&[][..])) {
            let frame = Frame::PartiallyReachableEndpoints {
                data_address,
                endpoint_ids: &Vec::from_iter(page.iter().flat_map(encode)),
            };
            peers.broadcast(context.policy, outbox, &frame);
        }
        let end = (leases.end)
            .filter(|_| !ids.is_empty() && !context.policy.datagrams.affine_service_ids.is_empty());
        for offers in &encode_pages(
            leases
                .offers
                .iter()
                .copied()
                .chain(end.map(ReportEnd::to_offer)),
        ) {
            let frame = Frame::PartiallyReachableOffers {
                data_address,
                offers,
            };
            peers.broadcast(context.policy, outbox, &frame);
        }
        self.own_report = Report {
            endpoint_ids: ids.into_iter().collect(),
            offers: leases.offers,
            end,
        };
    }

    /// Handles a page of a peer's report, which has either `endpoint_ids` or `offers`.
    pub fn handle_report(
        &mut self,
        context: &Context<'_>,
        peers: &Peers,
        sender: SocketAddr,
        (mut endpoint_ids, mut offers): (&[u8], &[u8]),
    ) {
        if peers.iter().any(|peer| peer.data_address == sender) {
            let (arrived_at, report) = self.reports.entry(sender).or_default();
            // The pages of one report arrive together. Two reports that do are merged.
            let max_delay = context.config.heartbeat_period / LEASE_CHECKS_PER_PERIOD / 2;
            if context.now - *arrived_at > max_delay
                || report.endpoint_ids.len() >= context.config.max_endpoint_count
                || report.offers.len() > 2 * MAX_OFFER_COUNT
            {
                (*arrived_at, *report) = (context.now, Report::default());
            }
            (report.endpoint_ids).extend(std::iter::from_fn(|| {
                EndpointId::read(&mut endpoint_ids).ok()
            }));
            while let Ok(offer) = PartialOffer::read(&mut offers) {
                match ReportEnd::from_offer(&offer) {
                    Some(end) => report.end = Some(end),
                    None => _ = report.offers.insert(offer),
                }
            }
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
        // A relay that lacks a hint for an endpoint that most gateways reach is likely to succeed meanwhile.
        let peer_count = self.recent_peers.update_count(context, peers);
        let leases = list_partially_reachable(context, peers, peer_count, registry);
        let mut rare_ids = leases.endpoint_ids.iter().take(leases.rare_count);
        if !context.leases.is_congested
            && rare_ids.any(|id| !self.own_report.endpoint_ids.contains(id))
            || !leases.offers.is_subset(&self.own_report.offers)
        {
            self.send_leases(context, peers, outbox, leases);
        }
        let max_age = context.config.heartbeat_period * LEASE_PERIOD_COUNT;
        (self.reports).retain(|_, (arrived_at, _)| now - *arrived_at < max_age);
        let excess_counts = (self.reports.values())
            .map(|(_, own)| own.endpoint_ids.len().saturating_sub(IDS_PER_PAGE));
        self.next_rebuild_at = now + REBUILD_INTERVAL_PER_ID * excess_counts.sum::<usize>() as u32;
        let mut peers_by_id = BTreeMap::<_, [Vec<_>; 2]>::new();
        for peer in peers.iter() {
            let report = self.reports.get(&peer.data_address);
            for &id in report.into_iter().flat_map(|(_, own)| &own.endpoint_ids) {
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
        let groups = RelayGroups::from_iter(ids_by_peers.into_iter().map(
            |(peer_addresses, endpoint_ids)| RelayGroup {
                peer_addresses,
                endpoint_ids,
            },
        ));
        let mut merged_groups = merge_groups(groups.iter());
        // A plain segment names no holder, and may be for a lapsed endpoint that only an unheard peer reaches.
        if !groups.is_empty()
            && (registry.entries.iter_present()).any(|entry| {
                !entry.is_leased(now)
                    && !self.redirect_targets.contains_key(&entry.endpoint.get_id())
            })
        {
            let is_merged = |address: &_| {
                (merged_groups.iter()).any(|own| own.peer_addresses.contains(address))
            };
            let peer_addresses =
                Vec::from_iter(peers.iter_heard_ready().filter(|own| !is_merged(own)));
            if !peer_addresses.is_empty() {
                merged_groups.push(RelayGroup {
                    peer_addresses,
                    endpoint_ids: BTreeSet::new(),
                });
            }
        }
        let offers = peers.iter().flat_map(|peer| {
            let report = self.reports.get(&peer.data_address).into_iter();
            (report.flat_map(|(_, own)| &own.offers)).map(move |&offer| (peer.data_address, offer))
        });
        let is_missing = |id: &EndpointId| registry.directory.get_leased(now, *id).is_none();
        let complete_reports = self.reports.iter().filter(|(_, (_, own))| {
            (own.end).is_some_and(|end| {
                end.offer_count == own.offers.len()
                    && end.peer_count >= peers.iter_reports().count()
            })
        });
        self.surpluses = BTreeMap::from_iter(complete_reports.map(|(&address, (_, own))| {
            let offers = own
                .offers
                .iter()
                .filter(|offer| is_missing(&offer.endpoint_id));
            let surplus = PeerSurplus {
                endpoint_ids: own
                    .endpoint_ids
                    .iter()
                    .copied()
                    .filter(is_missing)
                    .collect(),
                service_ids: offers.map(|offer| offer.key.service_id).collect(),
            };
            (address, surplus)
        }));
        let missing_backends = list_missing_backends(
            context,
            (peers, &groups),
            registry,
            (offers, &self.surpluses),
        );
        has_other_targets
            | (std::mem::replace(&mut self.groups, groups) != self.groups)
            | (std::mem::replace(&mut self.merged_groups, merged_groups.into())
                != self.merged_groups)
            | (std::mem::replace(&mut self.missing_backends, missing_backends)
                != self.missing_backends)
    }
}

/// Merges the groups that share peers, the smallest first. If some peers reach all endpoints, the result has only those.
pub(super) fn merge_groups<'a>(groups: impl Iterator<Item = &'a RelayGroup>) -> Vec<RelayGroup> {
    let mut groups = Vec::from_iter(groups);
    groups.sort_by_key(|group| group.peer_addresses.len());
    let mut merged_groups = Vec::<RelayGroup>::new();
    for group in groups {
        let is_shared = |address: &SocketAddr| group.peer_addresses.contains(address);
        match (merged_groups.iter_mut()).find(|own| own.peer_addresses.iter().any(is_shared)) {
            Some(merged) => {
                merged.peer_addresses.retain(is_shared);
                merged.endpoint_ids.extend(&group.endpoint_ids);
            }
            None => merged_groups.push(group.clone()),
        }
    }
    merged_groups
}

/// The endpoints in lease that this gateway names.
struct PartialLeases {
    /// Those that the fewest gateways answer come first.
    endpoint_ids: Vec<EndpointId>,
    /// At most half of the gateways answer this many of them.
    rare_count: usize,
    offers: BTreeSet<PartialOffer>,
    end: Option<ReportEnd>,
}

/// The endpoints in lease that this gateway and `peer_count` others do not all answer.
fn list_partially_reachable(
    context: &Context<'_>,
    peers: &Peers,
    peer_count: usize,
    registry: &Registry,
) -> PartialLeases {
    let (now, seed) = (
        context.now,
        u64::from(hash_underlay_address(context.config.data_address)),
    );
    let max_rare_count = peers.iter().count().div_ceil(2);
    let partial_counts = 1..=max_rare_count.max(peer_count);
    let mut leases = Vec::from_iter(
        (registry.entries.iter_present())
            .map(|entry| (usize::from(entry.report.answering_gateway_count), entry))
            .filter(|(count, entry)| partial_counts.contains(count) && entry.is_leased(now)),
    );
    let partial_count = leases.len();
    leases.sort_unstable_by_key(|(count, entry)| (*count, entry.endpoint.get_id()));
    // A gateway that lacks most endpoints withdraws. So a count that most of them have shows a start, a death or
    // an overload, in which only the rare ones are worth their hints.
    let majority_index = IDS_PER_PAGE.max(context.leases.leased_count as usize / 2);
    let majority_count = leases.get(majority_index).map_or(usize::MAX, |own| own.0);
    leases.retain(|&(count, _)| count <= max_rare_count || count < majority_count);
    // In an overload endpoints miss answers, and count far fewer gateways than have them in lease. A peer
    // lacks no more of `leases` than its own count is short of the known endpoints.
    let known_count = context.leases.leased_count + context.leases.lapsed_count;
    let lacking_counts =
        (peers.iter_reports()).map(|report| known_count.saturating_sub(report.leased_count));
    let shared_count: usize =
        (lacking_counts.map(|count| leases.len().saturating_sub(count as usize))).sum();
    let min_mean_count = 1 + shared_count / leases.len().max(1);
    let is_named = |&(index, (count, entry)): &(usize, (usize, &Entry))| {
        let (id, gateway_count) = (entry.endpoint.get_id(), count.max(min_mean_count) as u64);
        index < IDS_PER_PAGE
            || !context.leases.is_congested
                && mix_bits(seed << 32 | u64::from(id.0)) % gateway_count < REPORTER_COUNT
    };
    let named = Vec::from_iter(
        leases
            .into_iter()
            .enumerate()
            .filter(is_named)
            .map(|own| own.1),
    );
    let offers = BTreeSet::from_iter(
        (named.iter().take_while(|own| own.0 < majority_count))
            .flat_map(|(_, entry)| iter_affine_offers(context, entry))
            .take(MAX_OFFER_COUNT),
    );
    let is_complete = named.len() == partial_count
        && majority_count == usize::MAX
        && offers.len() < MAX_OFFER_COUNT;
    PartialLeases {
        end: is_complete.then_some(ReportEnd {
            peer_count,
            offer_count: offers.len(),
        }),
        endpoint_ids: named.iter().map(|own| own.1.endpoint.get_id()).collect(),
        rare_count: named.partition_point(|&(count, _)| count <= max_rare_count),
        offers,
    }
}
