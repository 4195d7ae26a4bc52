//! The types of the answer to `/cluster`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use pumice_gateway::{ConfigVersion, EgressStatus, RetiredStatus};
use pumice_wire::{EndpointId, GatewayInfo};
use serde::{Deserialize, Serialize};

use crate::reports::{GatewaySummary, Problem, ProblemKind};

/// A gateway whose report is older has missed two, since they come once a second.
pub(super) const MAX_REPORT_AGE: Duration = Duration::from_millis(2500);

/// The body of `/cluster`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The data address of the gateway that answered.
    pub reporter: SocketAddr,
    /// The gateways that are not down, by data address.
    pub gateways: Vec<GatewayEntry>,
    /// The data addresses of the gateways that the reporter has seen leave without a drain, and that
    /// have neither returned nor been evicted.
    #[serde(default)]
    pub lost_gateways: Vec<SocketAddr>,
    /// The configured services, by name.
    pub services: Vec<ServiceEntry>,
    /// The egress rules, in order.
    #[serde(default)]
    pub egress_rules: Vec<EgressStatus>,
    /// The directory, by identifier.
    pub endpoints: Vec<EndpointEntry>,
    /// Whether `endpoints` may lack one that only another gateway hears.
    #[serde(default)]
    pub may_lack_endpoints: bool,
    /// The entries of former generations that still serve established flows.
    #[serde(default)]
    pub retired_entries: Vec<RetiredStatus>,
    /// What any gateway has diagnosed, the most severe first.
    pub problems: Vec<Problem>,
}

/// One gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GatewayEntry {
    /// Its addresses and state.
    #[serde(flatten)]
    pub info: GatewayInfo,
    /// The version of its cluster configuration. Absent until it has announced one.
    pub config_version: Option<ConfigVersion>,
    /// Its latest figures. Absent during its first second as a member.
    pub summary: Option<GatewaySummary>,
    /// The seconds since `summary` arrived. Above 2, the gateway has missed a report.
    pub summary_age_s: f64,
}

/// One service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServiceEntry {
    /// Its name, in lower case.
    pub name: String,
    /// TCP, which the JSON omits, or UDP.
    #[serde(default, skip_serializing_if = "pumice_wire::Protocol::is_tcp")]
    pub protocol: pumice_wire::Protocol,
    /// The inner addresses that clients connect to.
    pub addresses: Vec<SocketAddr>,
    /// The healthy endpoints in lease that take new flows.
    pub active_backend_count: usize,
    /// The other endpoints that may serve it and have not departed: unhealthy, draining or silent.
    pub inactive_backend_count: usize,
    /// The flows of this service that the endpoints in lease hold.
    pub flow_count: u64,
}

/// One inside endpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndpointEntry {
    /// The identifier in its credential.
    pub endpoint_id: u32,
    /// Its newest known incarnation, in hexadecimal.
    pub incarnation: String,
    /// `leased`, `lapsed` or `departed`.
    pub state: String,
    /// Whether `drained_endpoints` names it or its group.
    pub is_drained: bool,
    /// Its UDP address.
    pub underlay: SocketAddr,
    /// The name of its zone, or `#` and the hash of a name that no gateway has.
    #[serde(default)]
    pub zone: Option<String>,
    /// The inner addresses in its credential.
    pub inner_addresses: Vec<IpAddr>,
    /// Its weight in each service that it may serve, before slow start. At 0 it takes no new flows.
    pub weights: BTreeMap<String, u16>,
    /// The services whose health check it fails.
    pub unhealthy_services: BTreeSet<String>,
    /// Whether it offers a service that is not in this gateway's configuration, or has the other protocol there.
    pub has_unknown_service: bool,
    /// For each service with enough recent requests, the upper quartile and the maximum of the
    /// application's response times, rounded down to a power of two.
    #[serde(default)]
    pub response_millis: BTreeMap<String, [u32; 2]>,
    /// The flows in its latest heartbeat, idle ones included.
    pub flow_count: u32,
    /// Those of `flow_count` that are UDP flows with affinity.
    #[serde(default)]
    pub udp_flow_count: u32,
    /// Those of `backup_counts` under id 0 whose cluster secret this gateway lacks.
    #[serde(default)]
    pub unknown_backup_count: u64,
    /// The backups under each key id in its latest heartbeat.
    pub backup_counts: BTreeMap<u16, u32>,
}

impl EndpointEntry {
    /// Its `flow_count` while it is in lease, and otherwise 0, since it may be dead.
    pub(super) fn get_live_flow_count(&self) -> u32 {
        self.flow_count * u32::from(self.is_leased())
    }

    pub(super) fn is_leased(&self) -> bool {
        self.state == "leased"
    }
}

impl GatewayEntry {
    /// Whether it has missed two of its reports.
    pub fn is_silent(&self) -> bool {
        self.summary_age_s > MAX_REPORT_AGE.as_secs_f64()
    }
}

impl ClusterStatus {
    /// Whether every member has recently reported the same shared settings and keys.
    pub fn has_agreement(&self) -> bool {
        let own_summary = self.get_reporter_summary();
        !self.has_conflict()
            && self.gateways.iter().all(|entry| {
                own_summary
                    .zip(entry.summary.as_ref())
                    .is_some_and(|(own, other)| {
                        !entry.is_silent() && own.keys.is_match(&other.keys)
                    })
            })
    }

    /// The figures of the gateway that answered.
    pub fn get_reporter_summary(&self) -> Option<&GatewaySummary> {
        self.find_summary(self.reporter)
    }

    /// The figures of the gateway with `data_address`.
    pub fn find_summary(&self, data_address: SocketAddr) -> Option<&GatewaySummary> {
        let is_match = |entry: &&GatewayEntry| entry.info.data_address == data_address;
        self.gateways.iter().find(is_match)?.summary.as_ref()
    }

    /// Whether gateways have different shared settings or key files, or one runs without its own.
    pub fn has_conflict(&self) -> bool {
        (self.problems.iter()).any(|problem| {
            matches!(
                problem.kind,
                ProblemKind::ConfigConflict
                    | ProblemKind::StaleConfig
                    | ProblemKind::SettingsDiffer
                    | ProblemKind::SettingsNotApplied
                    | ProblemKind::WrongKeyFile
            )
        })
    }

    /// The gateways that report another generation or other common settings than the one that answered.
    pub fn iter_differing_gateways(&self) -> impl Iterator<Item = &GatewayEntry> {
        fn get_settings(entry: &GatewayEntry) -> Option<impl PartialEq> {
            (entry.config_version).zip(entry.summary.as_ref()?.common_settings.as_ref())
        }
        let own_entry =
            (self.gateways.iter()).find(|entry| entry.info.data_address == self.reporter);
        let own_settings = own_entry.and_then(get_settings);
        self.gateways.iter().filter(move |entry| {
            (own_settings.as_ref().zip(get_settings(entry)))
                .is_some_and(|(own, other)| *own != other)
        })
    }

    /// The TCP service at `address`.
    pub(super) fn find_service(&self, address: SocketAddr) -> Option<&ServiceEntry> {
        (self.services.iter())
            .find(|service| service.protocol.is_tcp() && service.addresses.contains(&address))
    }

    pub(super) fn find_endpoint(&self, id: EndpointId) -> Option<&EndpointEntry> {
        self.endpoints
            .iter()
            .find(|entry| entry.endpoint_id == id.0)
    }
}
