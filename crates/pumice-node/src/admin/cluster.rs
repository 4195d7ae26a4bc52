//! `/cluster`: every gateway, service and inside endpoint, as one gateway knows them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use pumice_gateway::{EndpointState, EndpointStatus};
use pumice_io::read_clock;
use pumice_wire::{EndpointId, GatewayInfo, ServiceId};
use serde::{Deserialize, Serialize};

use super::error::ApiError;
use super::problems::find_problems;
use crate::config::SharedSettings;
use crate::reports::{GatewaySummary, Problem, ProblemKind};
use crate::runtime::{Node, RequestError};

/// The body of `/cluster`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The data address of the gateway that answered.
    pub reporter: SocketAddr,
    /// The gateways that are not down, by data address.
    pub gateways: Vec<GatewayEntry>,
    /// The configured services, by name.
    pub services: Vec<ServiceEntry>,
    /// The directory, by identifier.
    pub endpoints: Vec<EndpointEntry>,
    /// What any gateway has diagnosed, the most severe first.
    pub problems: Vec<Problem>,
}

/// One gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GatewayEntry {
    /// Its addresses and state.
    #[serde(flatten)]
    pub info: GatewayInfo,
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
    /// The inner addresses that clients connect to.
    pub addresses: Vec<SocketAddr>,
    /// The healthy endpoints in lease that take new flows.
    pub active_backend_count: usize,
    /// The other endpoints that may serve it and have not departed: unhealthy, draining or silent.
    pub inactive_backend_count: usize,
    /// The flows of this service that all those endpoints hold.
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
    /// Whether `drained_endpoints` names it.
    pub is_drained: bool,
    /// Its UDP address.
    pub underlay: SocketAddr,
    /// The inner addresses in its credential.
    pub inner_addresses: Vec<IpAddr>,
    /// Its weight in each service that it may serve, before slow start. At 0 it takes no new flows.
    pub weights: BTreeMap<String, u16>,
    /// The services whose health check it fails.
    pub unhealthy_services: BTreeSet<String>,
    /// Whether it offers a service that is not in this gateway's configuration.
    pub has_unknown_service: bool,
    /// The flows in its latest heartbeat, idle ones included.
    pub flow_count: u32,
    /// The backups under each key in its latest heartbeat.
    pub backup_counts: BTreeMap<u16, u32>,
}

impl GatewayEntry {
    /// Whether it has missed two of its reports, which come once a second.
    pub fn is_silent(&self) -> bool {
        self.summary_age_s > 2.5
    }
}

impl ClusterStatus {
    /// Whether every member has recently reported the same shared settings and keys.
    pub fn has_agreement(&self) -> bool {
        let own_summary = self.get_reporter_summary();
        self.gateways.iter().all(|entry| {
            own_summary
                .zip(entry.summary.as_ref())
                .is_some_and(|(own, other)| {
                    !entry.is_silent()
                        && own.settings_hash == other.settings_hash
                        && (own.sealing_key_id, &own.key_ids)
                            == (other.sealing_key_id, &other.key_ids)
                        && (other.problems.iter())
                            .all(|problem| problem.kind != ProblemKind::WrongKeyFile)
                })
        })
    }

    /// The figures of the gateway that answered.
    pub fn get_reporter_summary(&self) -> Option<&GatewaySummary> {
        let is_reporter = |entry: &&GatewayEntry| entry.info.data_address == self.reporter;
        self.gateways.iter().find(is_reporter)?.summary.as_ref()
    }

    /// The gateways whose shared settings differ from those of the one that answered.
    pub fn iter_differing_gateways(&self) -> impl Iterator<Item = &GatewayEntry> {
        let own_summary = self.get_reporter_summary();
        self.gateways.iter().filter(move |entry| {
            (own_summary.zip(entry.summary.as_ref()))
                .is_some_and(|(own, other)| own.settings_hash != other.settings_hash)
        })
    }

    pub(super) fn find_service(&self, address: SocketAddr) -> Option<&ServiceEntry> {
        (self.services.iter()).find(|service| service.addresses.contains(&address))
    }

    pub(super) fn find_endpoint(&self, id: EndpointId) -> Option<&EndpointEntry> {
        self.endpoints
            .iter()
            .find(|entry| entry.endpoint_id == id.0)
    }
}

pub(super) async fn get_cluster(
    State(node): State<Arc<Node>>,
) -> Result<Json<ClusterStatus>, ApiError> {
    Ok(Json(collect_cluster(&node).await?))
}

pub(super) async fn collect_cluster(node: &Node) -> Result<ClusterStatus, RequestError> {
    let copies = node.control.call(|control| {
        let controller = &control.controller;
        (
            controller.get_info().data_address,
            controller.get_gateways().to_vec(),
            control.reports.clone(),
            Vec::from_iter(controller.iter_endpoints(read_clock())),
        )
    });
    let (reporter, gateways, mut reports, endpoints) = copies.await?;
    // After a reload, this gateway's latest summary still has the old hash.
    let config = node.get_config();
    let settings = SharedSettings::new(&config);
    if let Some((_, summary)) = reports.summaries.get_mut(&reporter) {
        summary.settings_hash = settings.compute_hash();
        (reports.settings).insert(summary.settings_hash.clone(), Arc::new(settings));
    }
    let describe_gateway = |info: GatewayInfo| {
        let report = reports.summaries.get(&info.data_address);
        GatewayEntry {
            info,
            summary: report.map(|(_, summary)| summary.clone()),
            summary_age_s: report.map_or(0.0, |(time, _)| (read_clock() - *time).as_secs_f64()),
        }
    };
    let mut services = HashMap::new();
    let drained_ids = BTreeSet::from_iter(&config.drained_endpoints);
    for service in &config.services {
        let entry =
            (services.entry(ServiceId::from_name(&service.name))).or_insert_with(|| ServiceEntry {
                name: service.name.to_ascii_lowercase(),
                addresses: Vec::new(),
                active_backend_count: 0,
                inactive_backend_count: 0,
                flow_count: 0,
            });
        entry.addresses.push(service.address);
    }
    let endpoints = (endpoints.iter().map(|endpoint| {
        describe_endpoint(
            endpoint,
            drained_ids.contains(&endpoint.endpoint_id.0),
            &mut services,
        )
    }))
    .collect();
    let mut services = Vec::from_iter(services.into_values());
    services.sort_by(|left, right| left.name.cmp(&right.name));
    let mut cluster = ClusterStatus {
        reporter,
        gateways: gateways.into_iter().map(describe_gateway).collect(),
        services,
        endpoints,
        problems: Vec::new(),
    };
    cluster.problems = find_problems(&cluster, &reports);
    Ok(cluster)
}

/// Also counts `endpoint` in those of `services` that it may serve.
fn describe_endpoint(
    endpoint: &EndpointStatus,
    is_drained: bool,
    services: &mut HashMap<ServiceId, ServiceEntry>,
) -> EndpointEntry {
    let claims = &endpoint.claims;
    let is_usable = endpoint.state == EndpointState::Leased && !is_drained;
    let (mut weights, mut unhealthy_services) = (BTreeMap::new(), BTreeSet::new());
    for service_id in &claims.services {
        let Some(service) = services.get_mut(service_id) else {
            continue;
        };
        let (weight, is_healthy) = (endpoint.offers.iter())
            .find(|offer| offer.service_id == *service_id && is_usable)
            .map_or((0, true), |offer| (offer.weight, offer.is_healthy));
        weights.insert(service.name.clone(), weight);
        unhealthy_services.extend((!is_healthy).then(|| service.name.clone()));
        let is_active = weight > 0 && is_healthy;
        service.active_backend_count += usize::from(is_active);
        service.inactive_backend_count +=
            usize::from(!is_active && endpoint.state != EndpointState::Departed);
    }
    let mut has_unknown_service = false;
    for (service_id, flow_count) in &endpoint.service_flow_counts {
        match services.get_mut(service_id) {
            Some(service) => service.flow_count += u64::from(*flow_count),
            None => has_unknown_service = endpoint.state == EndpointState::Leased,
        }
    }
    let state = match endpoint.state {
        EndpointState::Leased => "leased",
        EndpointState::Lapsed => "lapsed",
        EndpointState::Departed => "departed",
    };
    EndpointEntry {
        endpoint_id: endpoint.endpoint_id.0,
        incarnation: endpoint.incarnation.to_string(),
        state: state.into(),
        is_drained,
        underlay: endpoint.address,
        inner_addresses: claims.iter_addresses().collect(),
        weights,
        unhealthy_services,
        has_unknown_service,
        flow_count: endpoint.flow_count,
        backup_counts: (endpoint.key_usages.iter())
            .map(|usage| (usage.key_id.0, usage.backup_count))
            .collect(),
    }
}
