//! The other gateways: membership from the runtime, and state from their own reports.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use pumice_wire::{DatagramHeader, Frame, GatewayInfo, Instant, Route};

use super::{Controller, PeerSummaries};
use crate::gateway_list::GatewayList;

/// Bounds the reports of gateways that are not members yet. Beyond it, new ones are ignored.
pub(super) const MAX_REPORT_COUNT: usize = 4096;

struct PeerReport {
    gateway: GatewayInfo,
    leased_count: u32,
    expires_at: Instant,
}

/// The maps are keyed by data address.
#[derive(Default)]
pub(super) struct Peers {
    members: BTreeMap<SocketAddr, GatewayInfo>,
    reports: BTreeMap<SocketAddr, PeerReport>,
    pub summaries: PeerSummaries,
    has_had_members: bool,
}

impl Peers {
    /// The members, each as it last described itself.
    pub fn iter(&self) -> impl Iterator<Item = GatewayInfo> {
        (self.members.iter()).map(|(address, member)| {
            self.reports
                .get(address)
                .map_or(*member, |report| report.gateway)
        })
    }

    pub fn store_summary(&mut self, now: Instant, data_address: SocketAddr, summary: &[u8]) {
        if self.members.contains_key(&data_address) {
            self.summaries.insert(data_address, (now, summary.to_vec()));
        }
    }

    pub fn has_had_members(&self) -> bool {
        self.has_had_members
    }

    /// Among the members. A dead peer's report outlasts its membership.
    pub fn get_highest_leased_count(&self) -> Option<u32> {
        (self.members.keys())
            .filter_map(|address| self.reports.get(address))
            .map(|report| report.leased_count)
            .max()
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
        (self.peers.summaries).retain(|address, _| members.contains_key(address));
        self.peers.members = members;
        self.rebuild_gateway_list();
        self.advance_catch_up(now);
    }

    pub(super) fn handle_peer_status(
        &mut self,
        now: Instant,
        gateway: GatewayInfo,
        leased_count: u32,
    ) {
        let address = gateway.data_address;
        let old_info = self
            .peers
            .reports
            .get(&address)
            .map(|report| report.gateway);
        let is_full = old_info.is_none() && self.peers.reports.len() >= MAX_REPORT_COUNT;
        if address == self.config.data_address || is_full {
            return;
        }
        let expires_at = now + self.get_lease_duration();
        self.peers.reports.insert(
            address,
            PeerReport {
                gateway,
                leased_count,
                expires_at,
            },
        );
        if old_info != Some(gateway) {
            // The peer may have restarted, and then needs this gateway's state to catch up.
            self.send_status(gateway.control_address);
            self.rebuild_gateway_list();
            self.advance_catch_up(now);
        }
    }

    pub(super) fn broadcast_status(&mut self, now: Instant) {
        self.next_status_at = now + self.config.heartbeat_period;
        self.refresh_key_reports(now);
        let addresses: Vec<_> = self.peers.iter().map(|peer| peer.control_address).collect();
        for address in addresses {
            self.send_status(address);
        }
    }

    fn send_status(&mut self, address: SocketAddr) {
        let body = &self.key_reports.encoded_report.clone();
        self.send_to_peer(address, &Frame::KeyReport { body });
        let frame = Frame::PeerStatus {
            gateway: self.get_info(),
            leased_endpoint_count: self.leased_count,
        };
        self.send_to_peer(address, &frame);
    }

    pub(super) fn send_to_peer(&mut self, address: SocketAddr, frame: &Frame<'_>) {
        let signer = Some(&self.policy.peer_signer);
        let route = Route {
            address,
            header: DatagramHeader::default(),
            is_bundled: true,
            signer,
        };
        self.outbox.push_frame(&route, frame);
    }

    pub(super) fn rebuild_gateway_list(&mut self) {
        let list = GatewayList::new(self.peers.iter().chain([self.get_info()]).collect());
        if list.gateways != self.gateway_list.gateways {
            self.gateway_list = Arc::new(list);
            self.is_snapshot_stale = true;
        }
    }
}
