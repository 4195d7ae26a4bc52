//! Connects the evictions to operators, peers, the directory and the waits for lost gateways.
//!
//! `docs/protocol.md` has the rules, and `journal/evictions.md` the reasons.

mod exchange;
mod log;

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{
    EndpointId, Eviction, EvictionHeader, EvictionTarget, Frame, GatewayState, Instant, ZoneId,
};
use serde::{Deserialize, Serialize};

pub(super) use self::exchange::EvictionExchange;
pub(super) use self::log::EvictionLog;
use self::log::{START_MARGIN, compute_min_epoch, decode_file, iter_evictions};
use super::Controller;
use super::endpoint_directory::{Entry, Registry};
use super::timers::Timer;
use crate::SettingsError;

/// An incarnation may have fixed its epoch this far above the one in its first accepted heartbeat.
const EPOCH_SLACK_MILLIS: u64 = 100;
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
    /// The TCP flows and the UDP flows with affinity of its last heartbeat.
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

impl Controller {
    /// What [`Self::evict`] would end.
    pub fn preview_eviction(&self, now: Instant, target: EvictionTarget) -> EvictionPreview {
        let describe_endpoint = |entry: &Entry| EvictedEndpoint {
            id: entry.endpoint.get_id().0,
            address: entry.endpoint.address,
            is_heard: entry.endpoint.is_leased(now),
            flow_count: (entry.report.flow_count)
                .saturating_add(entry.report.count_udp_flows(&self.policy)),
        };
        let peers = self.list_peers(target).into_iter();
        let peers = peers.map(|(address, control_address, _)| EvictedGateway {
            address,
            is_heard: self.membership.get_peers().is_heard(control_address),
        });
        let own_entry = self.is_target(target).then_some(EvictedGateway {
            address: self.config.data_address,
            is_heard: true,
        });
        EvictionPreview {
            endpoints: (iter_entries(&self.directory.registry, target))
                .filter(|entry| !entry.endpoint.is_departed)
                .map(describe_endpoint)
                .collect(),
            gateways: peers.chain(own_entry).collect(),
        }
    }

    /// Declares the present processes of `target` dead, here and at every other gateway. Returns the argument
    /// for [`Self::list_peers_without_eviction`].
    pub fn evict(&mut self, now: Instant, target: EvictionTarget) -> u64 {
        let ordered_at_millis = self.directory.read_cluster_time(now);
        let known_bound = iter_entries(&self.directory.registry, target)
            .flat_map(|entry| entry.silent_successors.iter().chain([entry]))
            .map(|entry| entry.endpoint.epoch)
            .map(|epoch| {
                (epoch + EPOCH_SLACK_MILLIS)
                    .min(ordered_at_millis)
                    .max(epoch + 1)
            })
            .max();
        let eviction = Eviction {
            target,
            ordered_at_millis,
            min_epoch: known_bound.unwrap_or(0),
        };
        self.add_eviction(now, eviction);
        self.broadcast_status(now);
        self.directory.evictions.get_last_sequence()
    }

    /// The data addresses of the peers that report, and have not acknowledged the eviction with `sequence`.
    pub fn list_peers_without_eviction(&self, sequence: u64) -> Vec<SocketAddr> {
        let peers = (self.membership.get_peers().iter_reports()).map(|report| report.gateway);
        peers
            .filter(|peer| {
                !(self.eviction_exchange).is_acknowledged(peer.control_address, sequence)
            })
            .map(|peer| peer.data_address)
            .collect()
    }

    /// Whether an eviction covers this process. It then drains, and must exit.
    pub fn is_evicted(&self) -> bool {
        self.is_evicted
    }

    /// Rises whenever the result of [`Self::encode_evictions`] changes. It is 0 while there are none.
    pub fn get_eviction_revision(&self) -> u64 {
        self.directory.evictions.get_last_sequence()
    }

    /// What to save for [`Self::restore_evictions`].
    pub fn encode_evictions(&self) -> Vec<u8> {
        (self.directory.evictions).encode_file(&self.policy.settings.keys.hash_secret)
    }

    /// Continues from the bytes of an earlier process's [`Self::encode_evictions`]. Call it before the first
    /// turn. An error changes nothing.
    pub fn restore_evictions(&mut self, now: Instant, bytes: &[u8]) -> Result<(), SettingsError> {
        for eviction in decode_file(bytes, &self.policy.settings.keys.hash_secret)? {
            // A new incarnation must get an epoch that no eviction covers.
            (self.directory).advance_cluster_time(now, eviction.ordered_at_millis);
            self.directory.evictions.insert(eviction);
        }
        Ok(())
    }

    pub(super) fn send_evictions(&mut self, now: Instant, address: SocketAddr) {
        let (header, entries) = self.eviction_exchange.build_page(
            &self.directory.evictions,
            (self.config.control_address, self.config.zone),
            self.directory.read_cluster_time(now),
            address,
        );
        let entries = &entries;
        self.send_to_peer(address, &Frame::Evictions { header, entries });
    }

    pub(super) fn handle_evictions(
        &mut self,
        now: Instant,
        header: EvictionHeader,
        entries: &[u8],
    ) {
        (self.directory).advance_cluster_time(now, header.cluster_time_millis);
        for eviction in iter_evictions(entries) {
            self.add_eviction(now, eviction);
        }
        if (self.eviction_exchange).handle_header(&self.directory.evictions, &header) {
            self.send_evictions(now, header.sender);
        }
    }

    fn add_eviction(&mut self, now: Instant, eviction: Eviction) {
        if !self.directory.evictions.insert(eviction) {
            return;
        }
        let Eviction { target, .. } = eviction;
        let ids = iter_entries(&self.directory.registry, target).map(|own| own.endpoint.get_id());
        let cluster_time_millis = self.directory.read_cluster_time(now);
        let is_evicted = |entry: &Entry| {
            let age =
                now - entry.report.arrived_at + Duration::from_millis(entry.report.uptime_millis);
            let start_millis = cluster_time_millis.saturating_sub(age.as_millis() as u64);
            entry.endpoint.epoch
                < compute_min_epoch(&eviction, start_millis, entry.report.zone_changed_at_millis)
        };
        for endpoint_id in Vec::from_iter(ids) {
            (self.directory.registry).evict_incarnations(endpoint_id, is_evicted);
        }
        self.directory.registry.directory.evicted_at = Some(now);
        self.is_snapshot_stale = true;
        let age =
            Duration::from_millis(cluster_time_millis.saturating_sub(eviction.ordered_at_millis));
        // An order from before this process's start concerns neither it nor any peer that it has heard.
        let uptime = now - self.started_at;
        if age >= uptime {
            return;
        }
        let heard_before = now - age + CLOCK_MARGIN;
        for (data_address, control_address, heard_at) in self.list_peers(target) {
            self.placement.forget_peers(control_address, heard_before);
            if heard_at < heard_before {
                let context = super::borrow_context!(self, now);
                self.membership.evict_peer(context, data_address);
            }
        }
        if self.is_target(target) && age + START_MARGIN < uptime {
            self.is_evicted = true;
            self.set_state(now, GatewayState::Draining);
        }
        if !matches!(target, EvictionTarget::Endpoint(_)) {
            self.timers.expire(Timer::LeaseCheck, now);
        }
    }

    fn is_target(&self, target: EvictionTarget) -> bool {
        let addresses = [self.config.data_address, self.config.control_address];
        is_gateway_named(target, addresses, self.config.zone)
    }

    /// The data address, the control address and the latest report's time of each peer that `target` names.
    fn list_peers(&self, target: EvictionTarget) -> Vec<(SocketAddr, SocketAddr, Instant)> {
        let peers = self.eviction_exchange.iter_peers();
        Vec::from_iter(peers.filter_map(|(control_address, peer)| {
            let data_address = peer.data_address?;
            is_gateway_named(target, [data_address, control_address], peer.zone).then_some((
                data_address,
                control_address,
                peer.heard_at,
            ))
        }))
    }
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
