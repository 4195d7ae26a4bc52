//! The other gateways: membership from the runtime, and state from their own reports.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{Frame, GatewayInfo, GatewayState, Instant, Outbox};

use super::configured_peers::ConfiguredPeers;
use crate::Algorithm;
use crate::controller::context::{Context, send_to_peer};
use crate::gateway_list::GatewayList;
use crate::keys::KeyedHasher;
use crate::policy::Policy;
use crate::snapshot::BalancerKey;
use crate::wake::FormerGateways;

/// Bounds the reports of gateways that are not members yet. Beyond it, new ones are ignored.
pub(crate) const MAX_REPORT_COUNT: usize = 4096;
/// The unserved services that fit in a `PeerStatus`. If the list is full, later ones count as unserved.
const MAX_UNSERVED_COUNT: usize = 120;

/// Received summaries, each after its sender's data address and the time of its arrival.
pub type PeerSummaries = Vec<(SocketAddr, Instant, Vec<u8>)>;

pub(crate) struct PeerReport {
    pub gateway: GatewayInfo,
    advertised_address: Option<SocketAddr>,
    pub leased_count: u32,
    /// Sorted.
    unserved_services: Vec<BalancerKey>,
    pub arrived_at: Instant,
    expires_at: Instant,
}

impl PeerReport {
    fn is_serving(&self, service: &BalancerKey) -> bool {
        let position = self.unserved_services.binary_search(service);
        self.gateway.state == GatewayState::Ready
            && position.is_err_and(|index| index < MAX_UNSERVED_COUNT)
    }
}

/// What a `PeerStatus` has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StatusChange {
    /// It is this gateway's own, or exceeds `MAX_REPORT_COUNT`.
    Ignored,
    /// At most the count of endpoints and the unserved services.
    Renewed,
    /// The sender is new, or its entry in the gateway list has changed.
    NewEntry,
}

/// The maps are keyed by data address.
pub(crate) struct Peers {
    pub configured: ConfiguredPeers,
    expects_peers: bool,
    members: BTreeMap<SocketAddr, GatewayInfo>,
    reports: BTreeMap<SocketAddr, PeerReport>,
    pub summaries: PeerSummaries,
    has_had_members: bool,
    /// The former members that did not drain, and have not returned.
    lost_addresses: BTreeSet<SocketAddr>,
    /// The members that have sent no report since their eviction. They count as drained.
    evicted_addresses: BTreeSet<SocketAddr>,
    former: FormerGateways,
    /// The configured services without a healthy backend at this gateway.
    unserved_services: BTreeSet<BalancerKey>,
    /// Those of them that a ready member serves, and the services that must wait for the directory to fill.
    pub remote_services: BTreeSet<BalancerKey>,
}

impl Peers {
    pub fn new(expects_peers: bool, token_hasher: KeyedHasher) -> Self {
        Self {
            configured: ConfiguredPeers::new(token_hasher),
            expects_peers,
            members: BTreeMap::new(),
            reports: BTreeMap::new(),
            summaries: Vec::new(),
            has_had_members: false,
            lost_addresses: BTreeSet::new(),
            evicted_addresses: BTreeSet::new(),
            former: FormerGateways::default(),
            unserved_services: BTreeSet::new(),
            remote_services: BTreeSet::new(),
        }
    }

    pub fn get_advertised_address(&self, data_address: SocketAddr) -> Option<SocketAddr> {
        self.reports.get(&data_address)?.advertised_address
    }

    /// The members, each as it last described itself.
    pub fn iter(&self) -> impl Iterator<Item = GatewayInfo> {
        (self.members.iter()).map(|(address, &member)| match self.reports.get(address) {
            Some(report) => report.gateway,
            None if self.evicted_addresses.contains(address) => GatewayInfo {
                state: GatewayState::Draining,
                ..member
            },
            None => member,
        })
    }

    /// Queues `frame` for every member.
    pub fn broadcast(&self, policy: &Policy, outbox: &mut Outbox, frame: &Frame<'_>) {
        for peer in self.iter() {
            send_to_peer(outbox, policy, peer.control_address, frame);
        }
    }

    /// Records that the process at `data_address` is dead, so that its silence is no loss.
    pub fn evict(&mut self, data_address: SocketAddr) {
        self.reports.remove(&data_address);
        self.lost_addresses.remove(&data_address);
        if self.members.contains_key(&data_address) {
            self.evicted_addresses.insert(data_address);
        }
    }

    pub fn store_summary(&mut self, now: Instant, data_address: SocketAddr, summary: &[u8]) {
        /// Exceeds the datagrams of one turn of the event loop. The runtime takes the summaries after each
        /// turn.
        const MAX_SUMMARY_COUNT: usize = 512;
        if self.members.contains_key(&data_address) && self.summaries.len() < MAX_SUMMARY_COUNT {
            self.summaries.push((data_address, now, summary.to_vec()));
        }
    }

    /// Whether the gateway has neither configured nor former peers.
    pub fn is_standalone(&self) -> bool {
        !self.expects_peers && !self.configured.has_peer_list && !self.has_had_members
    }

    pub fn has_unheard_configured(&self) -> bool {
        self.iter_unheard_configured().next().is_some()
    }

    /// The control addresses of the configured peers that have no current report.
    pub fn iter_unheard_configured(&self) -> impl Iterator<Item = SocketAddr> {
        self.configured
            .iter_addresses()
            .filter(|&address| !self.is_heard(address))
    }

    /// Whether a peer has fallen silent without a drain or an eviction, and has not returned.
    pub fn has_lost_member(&self) -> bool {
        self.count_lost_members() > 0
    }

    pub fn count_lost_members(&self) -> usize {
        let accounted_count = self.iter_reports().count() + self.evicted_addresses.len();
        self.lost_addresses.len() + self.members.len() - accounted_count
    }

    /// The data addresses of the former members that have not drained, returned or been evicted.
    pub fn iter_lost_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.lost_addresses.iter().copied()
    }

    /// The reports of the members. A dead peer's report outlasts its membership.
    pub fn iter_reports(&self) -> impl Iterator<Item = &PeerReport> {
        (self.members.keys()).filter_map(|address| self.reports.get(address))
    }

    /// The data addresses of the members whose current report says that they are ready.
    pub fn iter_heard_ready(&self) -> impl Iterator<Item = SocketAddr> {
        (self.iter_reports().map(|report| report.gateway))
            .filter(|gateway| gateway.state == GatewayState::Ready)
            .map(|gateway| gateway.data_address)
    }

    /// The most endpoints in lease that a member reports.
    pub fn get_max_leased_count(&self) -> Option<u32> {
        self.iter_reports().map(|report| report.leased_count).max()
    }

    /// The gateways, members or not, whose latest report arrived less than `timeout` ago.
    pub fn count_heard(&self, now: Instant, timeout: Duration) -> usize {
        (self
            .reports
            .values()
            .filter(|report| now - report.arrived_at < timeout))
        .count()
    }

    /// Whether the gateway at `control_address` has a current report.
    pub fn is_heard(&self, control_address: SocketAddr) -> bool {
        (self.reports.values()).any(|report| report.gateway.control_address == control_address)
    }

    /// Returns whether any report expired.
    pub fn expire_reports(&mut self, now: Instant) -> bool {
        let old_count = self.reports.len();
        self.reports.retain(|_, report| now < report.expires_at);
        self.reports.len() < old_count
    }
    /// Whether the membership protocol has already given exactly this entry.
    pub fn has_member(&self, member: &GatewayInfo) -> bool {
        self.members.get(&member.data_address) == Some(member)
    }

    pub fn replace_members(&mut self, members: BTreeMap<SocketAddr, GatewayInfo>) {
        self.has_had_members |= !members.is_empty();
        let undrained = self
            .iter()
            .filter(|peer| peer.state != GatewayState::Draining);
        let lost_addresses = (self.lost_addresses.iter().copied())
            .chain(undrained.map(|peer| peer.data_address))
            .filter(|address| !members.contains_key(address));
        self.lost_addresses = lost_addresses.take(MAX_REPORT_COUNT).collect();
        for address in self.members.keys() {
            if !members.contains_key(address) {
                self.former.record_departure(*address);
            }
        }
        (self.evicted_addresses).retain(|address| members.contains_key(address));
        self.members = members;
    }

    /// Also returns whether the sender is new or has other unserved services.
    pub fn store_report(
        &mut self,
        context: &Context<'_>,
        (gateway, advertised_address): (GatewayInfo, Option<SocketAddr>),
        leased_count: u32,
        mut unserved_services: &[u8],
    ) -> (StatusChange, bool) {
        let now = context.now;
        let address = gateway.data_address;
        let old_info = self
            .reports
            .get(&address)
            .map(|report| (report.gateway, report.advertised_address));
        let is_full = old_info.is_none() && self.reports.len() >= MAX_REPORT_COUNT;
        if address == context.config.data_address || is_full {
            return (StatusChange::Ignored, false);
        }
        let unserved_services = Vec::from_iter(std::iter::from_fn(|| {
            BalancerKey::read(&mut unserved_services).ok()
        }));
        let has_other_services = (self.reports.get(&address))
            .is_none_or(|report| report.unserved_services != unserved_services);
        let report = PeerReport {
            gateway,
            advertised_address,
            leased_count,
            unserved_services,
            arrived_at: now,
            expires_at: now + context.leases.get_lease_duration(),
        };
        self.reports.insert(address, report);
        self.evicted_addresses.remove(&address);
        match old_info == Some((gateway, advertised_address)) {
            true => (StatusChange::Renewed, has_other_services),
            false => (StatusChange::NewEntry, has_other_services),
        }
    }

    /// Takes the gateways that have left, from a peer that may have run for longer than this gateway.
    /// Returns whether their count has changed.
    pub fn merge_former_gateways(&mut self, mut addresses: &[u8]) -> bool {
        let addresses = std::iter::from_fn(|| SocketAddr::read(&mut addresses).ok());
        let old_count = self.former.get_addresses().len();
        self.former.merge_addresses(&Vec::from_iter(addresses));
        self.former.get_addresses().len() != old_count
    }

    /// Finds the services that only peers can serve. Returns whether this gateway's unserved ones have changed.
    pub fn update_unserved_services(
        &mut self,
        context: &Context<'_>,
        (is_filling, lacks_peer_endpoints): (bool, bool),
        has_healthy_backend: impl Fn(BalancerKey) -> bool,
    ) -> bool {
        let keys = (context.policy.settings.iter_all_services()).map(|service| BalancerKey {
            service_id: service.service_id,
            is_ipv4: service.address.ip.is_ipv4(),
        });
        let unserved_services: BTreeSet<_> = keys
            .clone()
            .filter(|&key| !has_healthy_backend(key))
            .collect();
        self.remote_services = (unserved_services.iter().copied())
            .filter(|key| self.iter_reports().any(|peer| peer.is_serving(key)))
            .collect();
        if is_filling || lacks_peer_endpoints {
            // One missing backend would change these choices: a healthy one, or a source's own.
            let balancing = &context.policy.settings.balancing;
            let has_affinity = |key: &BalancerKey| {
                (balancing.get(&key.service_id))
                    .is_some_and(|own| own.algorithm == Algorithm::SourceAffinity)
            };
            self.remote_services.extend(
                keys.filter(|key| {
                    is_filling && unserved_services.contains(key) || has_affinity(key)
                }),
            );
        }
        std::mem::replace(&mut self.unserved_services, unserved_services) != self.unserved_services
    }

    /// Sends the former gateways and a `PeerStatus` with `gateway`, the entry of this one.
    pub fn send_status(
        &self,
        context: &Context<'_>,
        outbox: &mut Outbox,
        gateway: GatewayInfo,
        address: SocketAddr,
    ) {
        let former_addresses = self.former.get_addresses();
        if context.config.wakes_from_peer_address && !former_addresses.is_empty() {
            let addresses = &Vec::from_iter(former_addresses.iter().flat_map(encode));
            send_to_peer(
                outbox,
                context.policy,
                address,
                &Frame::FormerGateways { addresses },
            );
        }
        let unserved_services = self.unserved_services.iter().take(MAX_UNSERVED_COUNT);
        let frame = Frame::PeerStatus {
            unserved_services: &Vec::from_iter(unserved_services.flat_map(encode)),
            gateway,
            advertised_address: context.config.advertised_address,
            leased_endpoint_count: context.leases.leased_count,
        };
        send_to_peer(outbox, context.policy, address, &frame);
    }

    pub fn build_gateway_list(&self, context: &Context<'_>, own_entry: GatewayInfo) -> GatewayList {
        let gateways = self.iter().chain([own_entry]).collect();
        let cluster_id = context.policy.settings.keys.get_cluster_id();
        let mut list = GatewayList::new(cluster_id, gateways);
        // If this gateway has an `advertised_address`, data addresses are unreachable from outside, so a
        // member without a report is omitted.
        let advertise = |gateway: &GatewayInfo| {
            let own_address = context.config.advertised_address;
            let address = match self.reports.get(&gateway.data_address) {
                Some(report) => report.advertised_address,
                None if gateway.data_address == context.config.data_address => own_address,
                None if own_address.is_some() => return None,
                None => None,
            };
            Some(GatewayInfo {
                data_address: address.unwrap_or(gateway.data_address),
                ..*gateway
            })
        };
        let advertised = Vec::from_iter(list.gateways.iter().filter_map(advertise));
        list.advertised = (advertised != list.gateways)
            .then(|| Box::new(GatewayList::new(cluster_id, advertised)));
        list.unlisted_addresses = (self.reports.iter())
            .filter(|(address, report)| {
                report.gateway.state == GatewayState::Ready && !self.members.contains_key(address)
            })
            .map(|(address, _)| *address)
            .collect();
        list.heard_addresses = self.iter_heard_ready().collect();
        list.former_addresses = self.former.get_addresses().to_vec();
        list
    }
}

#[cfg(test)]
mod tests {
    use pumice_wire::ServiceId;

    use super::*;
    use crate::controller::fixture::create_gateway;

    #[test]
    fn services_beyond_a_full_list_of_unserved_ones_count_as_unserved() {
        let create_key = |id: usize| BalancerKey {
            service_id: ServiceId(id as u64),
            is_ipv4: true,
        };
        for (count, expected) in [(MAX_UNSERVED_COUNT - 1, true), (MAX_UNSERVED_COUNT, false)] {
            let report = PeerReport {
                gateway: create_gateway(2, GatewayState::Ready),
                advertised_address: None,
                leased_count: 1,
                unserved_services: (1..=count).map(create_key).collect(),
                arrived_at: Instant::ZERO,
                expires_at: Instant::MAX,
            };
            let results = [0, 1, 1000].map(|id| report.is_serving(&create_key(id)));
            assert_eq!(results, [true, false, expected]);
        }
    }
}
