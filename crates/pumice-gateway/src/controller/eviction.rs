//! Connects the evictions to operators, peers, the directory and the waits for lost gateways.
//!
//! `docs/development/protocol.md` has the rules, and `journal/evictions.md` the reasons.

mod exchange;
mod log;

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{EndpointId, Eviction, EvictionTarget, Frame, Instant, Outbox, ZoneId};
use serde::{Deserialize, Serialize};

use self::exchange::EvictionExchange;
pub(super) use self::log::{EvictionLog, decode_file, iter_evictions};
use self::log::{START_MARGIN, compute_min_epoch};
use super::context::{ClusterView, Context, send_to_peer};
use super::endpoint_directory::{EndpointDirectory, Entry, Registry};
use super::membership::Membership;
use super::placement::Placement;

/// An incarnation may have fixed its epoch this far above the one in its first accepted heartbeat.
const EPOCH_SLACK_MILLIS: u64 = 100;
/// An epoch and a gateway's estimate of the same start are differences of times that are truncated to milliseconds.
const ROUNDING_MILLIS: u64 = 1;
/// A peer that was heard this soon after an order may still be the evicted process, since readings of the
/// cluster time differ.
const CLOCK_MARGIN: Duration = Duration::from_millis(100);

/// The processes that an eviction would end, as far as one gateway knows them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvictionPreview {
    /// The inside endpoints that have not departed.
    pub endpoints: Vec<EvictedEndpoint>,
    /// The gateways that this one has heard since its start, and itself.
    pub gateways: Vec<EvictedGateway>,
}

/// An endpoint of an [`EvictionPreview`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvictedEndpoint {
    /// Its identifier.
    pub id: u32,
    /// Its underlay address.
    pub address: SocketAddr,
    /// Whether it holds a lease.
    pub is_heard: bool,
    /// The TCP flows, the UDP flows with affinity and the outbound UDP flows and pings of its last heartbeat.
    pub flow_count: u32,
}

/// A gateway of an [`EvictionPreview`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EvictedGateway {
    /// Its data address.
    pub address: SocketAddr,
    /// Whether it has reported within a lease.
    pub is_heard: bool,
}

/// What [`Evictor::apply`] leaves to its caller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct EvictionEffects {
    /// The eviction covers this process, which must drain.
    pub is_own: bool,
    /// A wait for a lost gateway may have ended, which the next lease check finds.
    pub has_ended_waits: bool,
}

/// Orders evictions, and applies those of all gateways.
pub(super) struct Evictor {
    pub exchange: EvictionExchange,
    /// Whether an eviction has covered this process.
    pub is_evicted: bool,
    started_at: Instant,
}

impl Evictor {
    pub fn new(now: Instant, process_id: u64) -> Self {
        Self {
            exchange: EvictionExchange::new(process_id),
            is_evicted: false,
            started_at: now,
        }
    }

    /// What an eviction of `target` would end.
    pub fn preview(&self, view: &ClusterView<'_>, target: EvictionTarget) -> EvictionPreview {
        let context = view.context;
        let describe_endpoint = |entry: &Entry| EvictedEndpoint {
            id: entry.endpoint.get_id().0,
            address: entry.endpoint.address,
            is_heard: entry.endpoint.is_leased(context.now),
            flow_count: (entry.report.flow_count)
                .saturating_add(entry.report.count_udp_flows(context.policy))
                .saturating_add(entry.report.mapping_count),
        };
        let peers = self
            .iter_peers(target)
            .map(|(address, control_address, _)| EvictedGateway {
                address,
                is_heard: view.membership.get_peers().is_heard(control_address),
            });
        let own_entry = is_own_target(context, target).then_some(EvictedGateway {
            address: context.config.data_address,
            is_heard: true,
        });
        EvictionPreview {
            endpoints: (iter_entries(view.registry, target))
                .filter(|entry| !entry.endpoint.is_departed)
                .map(describe_endpoint)
                .collect(),
            gateways: peers.chain(own_entry).collect(),
        }
    }

    /// Sends the peer at `address` the evictions that it lacks, and the cluster time.
    pub fn send_page(
        &self,
        context: &Context<'_>,
        directory: &EndpointDirectory,
        outbox: &mut Outbox,
        address: SocketAddr,
    ) {
        let (header, entries) = self.exchange.build_page(
            &directory.evictions,
            (context.config.control_address, context.config.zone),
            directory.read_cluster_time(context.now),
            address,
        );
        let entries = &entries;
        send_to_peer(
            outbox,
            context.policy,
            address,
            &Frame::Evictions { header, entries },
        );
    }

    /// Ends the endpoints and the peers that `eviction` covers. It is `None` if `directory` already has it.
    pub fn apply(
        &mut self,
        context: &Context<'_>,
        (directory, membership, placement): (
            &mut EndpointDirectory,
            &mut Membership,
            &mut Placement,
        ),
        eviction: Eviction,
    ) -> Option<EvictionEffects> {
        if !directory.evictions.insert(eviction) {
            return None;
        }
        let (now, target) = (context.now, eviction.target);
        let ids = iter_entries(&directory.registry, target).map(|own| own.endpoint.get_id());
        let cluster_time_millis = directory.read_cluster_time(now);
        let is_evicted = |entry: &Entry| {
            let start_millis = compute_max_start_millis(entry, now, cluster_time_millis);
            let (epoch, changed_at_millis) =
                (entry.endpoint.epoch, entry.report.zone_changed_at_millis);
            epoch < compute_min_epoch(&eviction, (epoch, start_millis), changed_at_millis)
        };
        for endpoint_id in Vec::from_iter(ids) {
            directory
                .registry
                .evict_incarnations(endpoint_id, is_evicted);
        }
        directory.registry.directory.evicted_at = Some(now);
        let age =
            Duration::from_millis(cluster_time_millis.saturating_sub(eviction.ordered_at_millis));
        // An order from before this process's start concerns neither it nor any peer that it has heard.
        let uptime = now - self.started_at;
        if age >= uptime {
            return Some(EvictionEffects::default());
        }
        let heard_before = now - age + CLOCK_MARGIN;
        for (data_address, control_address, heard_at) in self.iter_peers(target) {
            placement.forget_peers(control_address, heard_before);
            if heard_at < heard_before {
                membership.evict_peer(context, data_address);
            }
        }
        // The membership protocol can give a gateway that had died before this process could hear it.
        if let EvictionTarget::Gateway(address) = target
            && self.iter_peers(target).next().is_none()
        {
            let member = (membership.get_peers().iter()).find(|own| own.control_address == address);
            membership.evict_peer(context, member.map_or(address, |own| own.data_address));
        }
        let is_own = is_own_target(context, target) && age + START_MARGIN < uptime;
        self.is_evicted |= is_own;
        Some(EvictionEffects {
            is_own,
            has_ended_waits: !matches!(target, EvictionTarget::Endpoint(_)),
        })
    }

    /// The data address, the control address and the latest report's time of each peer that `target` names.
    fn iter_peers(
        &self,
        target: EvictionTarget,
    ) -> impl Iterator<Item = (SocketAddr, SocketAddr, Instant)> {
        self.exchange
            .iter_peers()
            .filter_map(move |(control_address, peer)| {
                let data_address = peer.data_address?;
                is_gateway_named(target, [data_address, control_address], peer.zone).then_some((
                    data_address,
                    control_address,
                    peer.heard_at,
                ))
            })
    }
}

/// An order that covers the present processes of `target`.
pub(super) fn create_eviction(
    now: Instant,
    directory: &EndpointDirectory,
    target: EvictionTarget,
) -> Eviction {
    let ordered_at_millis = directory.read_cluster_time(now);
    let known_bound = iter_entries(&directory.registry, target)
        .flat_map(|entry| entry.silent_successors.iter().chain([entry]))
        .map(|entry| {
            // An epoch does not exceed its process's start, and a replacement's may precede the order by a path's delay.
            let epoch = entry.endpoint.epoch;
            let max_start_millis = compute_max_start_millis(entry, now, ordered_at_millis);
            (epoch + EPOCH_SLACK_MILLIS)
                .min(max_start_millis + ROUNDING_MILLIS + 1)
                .min(ordered_at_millis)
                .max(epoch + 1)
        })
        .max();
    Eviction {
        target,
        ordered_at_millis,
        min_epoch: known_bound.unwrap_or(0),
    }
}

/// The latest start that the last heartbeat of `entry` allows, if the cluster time is `cluster_time_millis` at `now`.
fn compute_max_start_millis(entry: &Entry, now: Instant, cluster_time_millis: u64) -> u64 {
    let age = now - entry.report.arrived_at + Duration::from_millis(entry.report.uptime_millis);
    cluster_time_millis.saturating_sub(age.as_millis() as u64)
}

fn is_own_target(context: &Context<'_>, target: EvictionTarget) -> bool {
    let config = context.config;
    is_gateway_named(
        target,
        [config.data_address, config.control_address],
        config.zone,
    )
}

fn is_gateway_named(target: EvictionTarget, addresses: [SocketAddr; 2], zone: ZoneId) -> bool {
    match target {
        EvictionTarget::Endpoint(_) => false,
        EvictionTarget::Gateway(address) => addresses.contains(&address),
        EvictionTarget::Zone(named_zone) => named_zone == zone,
    }
}

/// The entries that `target` names.
fn iter_entries(registry: &Registry, target: EvictionTarget) -> impl Iterator<Item = &Entry> {
    let (endpoint_id, zone) = match target {
        EvictionTarget::Endpoint(endpoint_id) => (endpoint_id, None),
        EvictionTarget::Gateway(_) => (EndpointId::OUTSIDE, None),
        EvictionTarget::Zone(zone) => (EndpointId::OUTSIDE, Some(zone)),
    };
    let zone_entries = zone.into_iter().flat_map(|zone| {
        (registry.entries.values()).filter(move |entry| entry.endpoint.zone == zone)
    });
    (registry.entries.get(&endpoint_id).into_iter()).chain(zone_entries)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::controller::fixture::Fixture;

    #[test]
    fn order_covers_this_gateway_only_if_it_has_started_well_before() {
        let (fixture, start_millis) = (Fixture::new(1), 10_000);
        let (start, hasher) = (
            fixture.create_context(start_millis),
            fixture.policy.cookie_hasher,
        );
        for (ordered_at_millis, is_own, has_ended_waits) in [
            (9000, false, false),
            (10_500, false, true),
            (12_000, true, true),
        ] {
            let mut evictor = Evictor::new(start.now, 1);
            let mut directory = EndpointDirectory::new(&start, hasher);
            let (mut membership, mut placement) =
                (Membership::new(&start, hasher), Placement::new(&start, 1));
            let target = EvictionTarget::Gateway(fixture.config.data_address);
            let eviction = create_eviction(
                fixture.create_context(ordered_at_millis).now,
                &directory,
                target,
            );
            let results = [(); 2].map(|()| {
                let components = (&mut directory, &mut membership, &mut placement);
                evictor.apply(&fixture.create_context(20_000), components, eviction)
            });
            assert_eq!(
                results,
                [
                    Some(EvictionEffects {
                        is_own,
                        has_ended_waits
                    }),
                    None
                ]
            );
            assert_eq!(evictor.is_evicted, is_own);
        }
    }
}
