//! The other gateways: membership from the runtime, and state from their own reports.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{Frame, GatewayInfo, GatewayState, Instant};

use super::{Controller, PeerSummaries};
use crate::Algorithm;
use crate::gateway_list::GatewayList;
use crate::snapshot::BalancerKey;
use crate::wake::FormerGateways;

/// Bounds the reports of gateways that are not members yet. Beyond it, new ones are ignored.
pub(super) const MAX_REPORT_COUNT: usize = 4096;
/// The unserved services that fit in a `PeerStatus`. If the list is full, later ones count as unserved.
const MAX_UNSERVED_COUNT: usize = 120;

pub(super) struct PeerReport {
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

/// The maps are keyed by data address.
#[derive(Default)]
pub(super) struct Peers {
    members: BTreeMap<SocketAddr, GatewayInfo>,
    reports: BTreeMap<SocketAddr, PeerReport>,
    pub summaries: PeerSummaries,
    has_had_members: bool,
    /// The former members that did not drain, and have not returned.
    lost_addresses: BTreeSet<SocketAddr>,
    former: FormerGateways,
    /// The configured services without a healthy backend at this gateway.
    unserved_services: BTreeSet<BalancerKey>,
    /// Those of them that a ready member serves, and the services that must wait for the directory to fill.
    pub remote_services: BTreeSet<BalancerKey>,
}

impl Peers {
    pub fn get_advertised_address(&self, data_address: SocketAddr) -> Option<SocketAddr> {
        self.reports.get(&data_address)?.advertised_address
    }

    /// The members, each as it last described itself.
    pub fn iter(&self) -> impl Iterator<Item = GatewayInfo> {
        (self.members.iter()).map(|(address, member)| {
            self.reports
                .get(address)
                .map_or(*member, |report| report.gateway)
        })
    }

    pub fn store_summary(&mut self, now: Instant, data_address: SocketAddr, summary: &[u8]) {
        /// Exceeds the datagrams of one turn of the event loop. The runtime takes the summaries after each
        /// turn.
        const MAX_SUMMARY_COUNT: usize = 512;
        if self.members.contains_key(&data_address) && self.summaries.len() < MAX_SUMMARY_COUNT {
            self.summaries.push((data_address, now, summary.to_vec()));
        }
    }

    pub fn has_had_members(&self) -> bool {
        self.has_had_members
    }

    /// Whether a peer has fallen silent without a drain, and has not returned.
    pub fn has_lost_member(&self) -> bool {
        self.count_lost_members() > 0
    }

    pub fn count_lost_members(&self) -> usize {
        self.lost_addresses.len() + self.members.len() - self.iter_reports().count()
    }

    /// Whether a member that does not drain has no current report.
    pub fn has_unheard_member(&self) -> bool {
        let is_unheard = |member: GatewayInfo| !self.reports.contains_key(&member.data_address);
        (self
            .iter()
            .filter(|member| member.state != GatewayState::Draining))
        .any(is_unheard)
    }

    /// The reports of the members. A dead peer's report outlasts its membership.
    pub fn iter_reports(&self) -> impl Iterator<Item = &PeerReport> {
        (self.members.keys()).filter_map(|address| self.reports.get(address))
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
}

impl Controller {
    /// Replaces the live members that the membership protocol knows. This gateway's own entry is
    /// ignored, and what a member reports about itself overrides its entry here.
    pub fn set_peers(&mut self, now: Instant, members: impl IntoIterator<Item = GatewayInfo>) {
        let members: BTreeMap<_, _> = (members.into_iter())
            .filter(|member| member.data_address != self.config.data_address)
            .map(|member| (member.data_address, member))
            .collect();
        for (address, member) in &members {
            if self.peers.members.get(address) != Some(member) {
                self.send_status(member.control_address);
            }
        }
        self.peers.has_had_members |= !members.is_empty();
        let undrained = (self.peers.iter()).filter(|peer| peer.state != GatewayState::Draining);
        let lost_addresses = (self.peers.lost_addresses.iter().copied())
            .chain(undrained.map(|peer| peer.data_address))
            .filter(|address| !members.contains_key(address));
        self.peers.lost_addresses = lost_addresses.take(MAX_REPORT_COUNT).collect();
        for address in self.peers.members.keys() {
            if !members.contains_key(address) {
                self.peers.former.record_departure(*address);
            }
        }
        self.peers.members = members;
        self.rebuild_gateway_list();
        self.advance_catch_up(now);
    }

    pub(super) fn handle_peer_status(
        &mut self,
        now: Instant,
        (gateway, advertised_address): (GatewayInfo, Option<SocketAddr>),
        leased_count: u32,
        mut unserved_services: &[u8],
    ) {
        let address = gateway.data_address;
        let old_info = self
            .peers
            .reports
            .get(&address)
            .map(|report| (report.gateway, report.advertised_address));
        let is_full = old_info.is_none() && self.peers.reports.len() >= MAX_REPORT_COUNT;
        if address == self.config.data_address || is_full {
            return;
        }
        let unserved_services = Vec::from_iter(std::iter::from_fn(|| {
            BalancerKey::read(&mut unserved_services).ok()
        }));
        self.is_snapshot_stale |= (self.peers.reports.get(&address))
            .is_none_or(|report| report.unserved_services != unserved_services);
        let report = PeerReport {
            gateway,
            advertised_address,
            leased_count,
            unserved_services,
            arrived_at: now,
            expires_at: now + self.leases.get_lease_duration(),
        };
        self.peers.reports.insert(address, report);
        if old_info != Some((gateway, advertised_address)) {
            // The peer may have restarted, and then needs this gateway's state to catch up.
            self.send_status(gateway.control_address);
            self.rebuild_gateway_list();
            self.advance_catch_up(now);
        }
        // Only the timer ends an isolation, since each change of state makes the peers report again.
        if !self.visibility.is_isolated {
            self.compare_with_peers(now);
            self.update_state(now);
        }
    }

    /// Takes the gateways that have left, from a peer that may have run for longer than this gateway.
    pub(super) fn handle_former_gateways(&mut self, mut addresses: &[u8]) {
        let addresses = std::iter::from_fn(|| SocketAddr::read(&mut addresses).ok());
        let old_count = self.peers.former.get_addresses().len();
        (self.peers.former).merge_addresses(&Vec::from_iter(addresses));
        if self.peers.former.get_addresses().len() != old_count {
            self.rebuild_gateway_list();
        }
    }

    /// Finds the services that only peers can serve, and tells peers of a change in this gateway's.
    pub(super) fn update_unserved_services(&mut self, now: Instant) {
        let keys = (self.policy.settings.services.iter()).map(|service| BalancerKey {
            service_id: service.service_id,
            is_ipv4: service.address.ip.is_ipv4(),
        });
        let unserved_services: BTreeSet<_> = keys
            .clone()
            .filter(|&key| !self.registry.pools.has_healthy_backend(key))
            .collect();
        self.peers.remote_services = (unserved_services.iter().copied())
            .filter(|key| self.peers.iter_reports().any(|peer| peer.is_serving(key)))
            .collect();
        if self.visibility.is_filling {
            // One missing backend would change these choices: a healthy one, or a source's own.
            let balancing = &self.policy.settings.balancing;
            let has_affinity = |key: &BalancerKey| {
                (balancing.get(&key.service_id))
                    .is_some_and(|own| own.algorithm == Algorithm::SourceAffinity)
            };
            (self.peers.remote_services)
                .extend(keys.filter(|key| unserved_services.contains(key) || has_affinity(key)));
        }
        if unserved_services != self.peers.unserved_services {
            self.peers.unserved_services = unserved_services;
            self.broadcast_status(now);
        }
    }

    pub(super) fn broadcast_status(&mut self, now: Instant) {
        self.next_status_at = now + self.config.heartbeat_period;
        self.refresh_key_report(now);
        self.check_configured_peers();
        let addresses: Vec<_> = self.peers.iter().map(|peer| peer.control_address).collect();
        for address in addresses {
            self.send_status(address);
        }
    }

    fn send_status(&mut self, address: SocketAddr) {
        let body = &self.key_coordinator.encoded_report.clone();
        self.send_to_peer(address, &Frame::KeyReport { body });
        self.send_config_summary(address);
        let former_addresses = self.peers.former.get_addresses();
        if self.config.wakes_from_peer_address && !former_addresses.is_empty() {
            let addresses = &Vec::from_iter(former_addresses.iter().flat_map(encode));
            self.send_to_peer(address, &Frame::FormerGateways { addresses });
        }
        let unserved_services = self.peers.unserved_services.iter().take(MAX_UNSERVED_COUNT);
        let frame = Frame::PeerStatus {
            unserved_services: &Vec::from_iter(unserved_services.flat_map(encode)),
            gateway: self.get_info(),
            advertised_address: self.config.advertised_address,
            leased_endpoint_count: self.leases.leased_count,
        };
        self.send_to_peer(address, &frame);
    }

    pub(super) fn rebuild_gateway_list(&mut self) {
        let gateways = self.peers.iter().chain([self.get_info()]).collect();
        let cluster_id = self.policy.settings.keys.get_cluster_id();
        let mut list = GatewayList::new(cluster_id, gateways);
        // If this gateway has an `advertised_address`, data addresses are unreachable from outside, so a
        // member without a report is omitted.
        let advertise = |gateway: &GatewayInfo| {
            let own_address = self.config.advertised_address;
            let address = match self.peers.reports.get(&gateway.data_address) {
                Some(report) => report.advertised_address,
                None if gateway.data_address == self.config.data_address => own_address,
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
        list.unlisted_addresses = (self.peers.reports.iter())
            .filter(|(address, report)| {
                report.gateway.state == GatewayState::Ready
                    && !self.peers.members.contains_key(address)
            })
            .map(|(address, _)| *address)
            .collect();
        list.former_addresses = self.peers.former.get_addresses().to_vec();
        if (list.version, &list.gateways)
            != (self.gateway_list.version, &self.gateway_list.gateways)
            || list.unlisted_addresses != self.gateway_list.unlisted_addresses
            || list.former_addresses != self.gateway_list.former_addresses
        {
            self.gateway_list = Arc::new(list);
            self.is_snapshot_stale = true;
        }
    }
}
