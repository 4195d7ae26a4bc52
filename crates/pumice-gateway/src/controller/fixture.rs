//! Inputs for the unit tests of the controller's components.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::{
    Claims, Datagram, EndpointId, Frame, GatewayInfo, GatewayState, Incarnation, Instant, Outbox,
    ServiceId,
};

use super::context::{Context, LeaseSummary};
use super::endpoint_directory::{Registry, Report};
use crate::config::ConfigStore;
use crate::directory::Endpoint;
use crate::policy::Policy;
use crate::{ClusterKeys, GatewayConfig, Settings, issue_credential};

pub(super) const PERIOD: Duration = Duration::from_secs(1);

pub(super) fn create_instant(millis: u64) -> Instant {
    Instant::from_micros(millis * 1000)
}

pub(super) fn create_gateway(index: u8, state: GatewayState) -> GatewayInfo {
    GatewayInfo {
        data_address: ([10, 0, 0, index], 7000).into(),
        control_address: ([10, 0, 0, index], 7001).into(),
        lane_count: 1,
        state,
    }
}

pub(super) fn create_endpoint_address(endpoint_id: u8) -> SocketAddr {
    ([10, 1, 0, endpoint_id], 7000).into()
}

pub(super) fn create_outbox() -> Outbox {
    Outbox::new(1400)
}

pub(super) fn take_datagrams(outbox: &mut Outbox) -> Vec<Vec<u8>> {
    let datagrams = outbox
        .finish()
        .map(|transmit| transmit.bytes.to_vec())
        .collect();
    outbox.clear();
    datagrams
}

pub(super) fn parse_first_frame(datagram: &[u8]) -> Frame<'_> {
    Datagram::parse(datagram)
        .unwrap()
        .iter_frames()
        .next()
        .unwrap()
        .unwrap()
}

pub(super) fn create_claims(endpoint_id: u8) -> Claims {
    Claims {
        endpoint_id: EndpointId(endpoint_id.into()),
        ipv4: Some([172, 16, 0, endpoint_id].into()),
        ipv6: None,
        services: [ServiceId::from_name("web")].into_iter().collect(),
    }
}

/// The configuration of one gateway, whose leases last 3 s.
pub(super) struct Fixture {
    pub config: GatewayConfig,
    pub policy: Policy,
    pub leases: LeaseSummary,
}

impl Fixture {
    pub fn new(index: u8) -> Self {
        Self::with_settings(index, Settings::new(ClusterKeys::from_seed([1; 32])))
    }

    pub fn with_settings(index: u8, settings: Settings) -> Self {
        let gateway = create_gateway(index, GatewayState::Ready);
        Self {
            config: GatewayConfig {
                heartbeat_period: PERIOD,
                ..GatewayConfig::new(gateway.data_address, gateway.control_address)
            },
            policy: Policy::new(&ConfigStore::new(settings, 0).unwrap()),
            leases: LeaseSummary::new(Instant::ZERO, PERIOD),
        }
    }

    pub fn create_context(&self, now_millis: u64) -> Context<'_> {
        Context {
            now: create_instant(now_millis),
            config: &self.config,
            policy: &self.policy,
            leases: self.leases,
        }
    }

    /// A registry whose endpoints sent their last heartbeats at `heartbeat_millis`.
    pub fn create_registry(&self, endpoint_ids: &[u8], heartbeat_millis: u64) -> Registry {
        let (mut registry, time) = (Registry::default(), create_instant(heartbeat_millis));
        let secret = &self.policy.secrets[0];
        for &endpoint_id in endpoint_ids {
            let credential = issue_credential(&secret.secret, create_claims(endpoint_id));
            let address = create_endpoint_address(endpoint_id);
            let endpoint = Endpoint::new(credential, Incarnation(1), 1, address);
            endpoint
                .lease_end
                .advance(time + self.leases.get_lease_duration());
            let report = Report {
                proven_at: time,
                first_proven_at: time,
                min_start_millis: 0,
                arrived_at: time,
                uptime_millis: 0,
                zone_changed_at_millis: 0,
                sequence: 0,
                watch_period_millis: 0,
                period: PERIOD,
                confirmed_period: PERIOD,
                max_period: PERIOD,
                secret_fingerprint: secret.fingerprint,
                precedence: Default::default(),
                takeover_count: 0,
                socket_identity: endpoint_id.into(),
                answering_gateway_count: 1,
                max_leased_count: 0,
                config: None,
                partial_reports: Default::default(),
                flow_count: 0,
                offers: Vec::new(),
                udp_service_ids: Default::default(),
                mapping_count: 0,
                backup_counts: Default::default(),
                egress_uses: Vec::new(),
                thresholds: Vec::new(),
            };
            registry.insert(endpoint, report);
        }
        registry
    }
}
