//! `/cluster`: every gateway, service and inside endpoint, as one gateway knows them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use pumice_gateway::{EndpointState, EndpointStatus};
use pumice_io::read_clock;
use pumice_wire::{GatewayInfo, ServiceId, ZoneId};

use super::cluster_status::{ClusterStatus, EndpointEntry, GatewayEntry, ServiceEntry};
use super::error::ApiError;
use super::problems::find_problems;
use crate::keys::KeyNames;
use crate::runtime::{Node, RequestError};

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
            controller.inspect().list_lost_gateways(),
            control.reports.clone(),
            controller.inspect().get_key_reports(read_clock()).reports,
            (
                KeyNames::new(&controller.get_settings().keys),
                controller.inspect().list_backup_keys(),
            ),
            Vec::from_iter(controller.inspect().iter_endpoints(read_clock())),
            controller.inspect().get_config_status(read_clock()),
            controller.inspect().list_egress_statuses(read_clock()),
            controller.inspect().may_lack_endpoints(read_clock()),
        )
    });
    let (
        reporter,
        gateways,
        lost_gateways,
        mut reports,
        key_reports,
        (key_names, backup_keys),
        endpoints,
        config_status,
        egress_rules,
        may_lack_endpoints,
    ) = copies.await?;
    // After a reload, this gateway's latest summary still has the old keys.
    let config = node.get_config();
    if let Some((_, summary)) = reports.summaries.get_mut(&reporter) {
        summary.keys = key_names;
        summary.is_file_outdated = config_status.is_file_outdated;
    }
    let describe_gateway = |info: GatewayInfo| {
        let report = reports.summaries.get(&info.data_address);
        let peer_version = (config_status.peer_versions.iter())
            .find_map(|&(address, version)| version.filter(|_| address == info.data_address));
        GatewayEntry {
            info,
            config_version: match info.data_address == reporter {
                true => Some(config_status.version),
                false => peer_version,
            },
            summary: report.map(|(_, summary)| summary.clone()),
            summary_age_s: report.map_or(0.0, |(time, _)| (read_clock() - *time).as_secs_f64()),
        }
    };
    let mut services = HashMap::new();
    for service in &config.services {
        let entry =
            (services.entry(ServiceId::from_name(&service.name))).or_insert_with(|| ServiceEntry {
                name: service.name.to_ascii_lowercase(),
                protocol: service.protocol,
                addresses: Vec::new(),
                active_backend_count: 0,
                inactive_backend_count: 0,
                flow_count: 0,
            });
        entry.addresses.push(service.address);
    }
    let zone_names = (reports.summaries.values()).filter_map(|(_, own)| own.zone.as_deref());
    let zone_names = HashMap::from_iter(zone_names.map(|name| (ZoneId::from_name(name), name)));
    let endpoints = (endpoints
        .iter()
        .map(|endpoint| describe_endpoint(endpoint, &backup_keys, &zone_names, &mut services)))
    .collect();
    let mut services = Vec::from_iter(services.into_values());
    services.sort_by(|left, right| left.name.cmp(&right.name));
    let mut cluster = ClusterStatus {
        reporter,
        gateways: gateways.into_iter().map(describe_gateway).collect(),
        lost_gateways,
        services,
        egress_rules,
        endpoints,
        may_lack_endpoints,
        retired_entries: config_status.retired.clone(),
        problems: Vec::new(),
    };
    cluster.problems = find_problems(&cluster, &config, &config_status, &key_reports);
    Ok(cluster)
}

/// Also counts `endpoint` in those of `services` that it may serve.
fn describe_endpoint(
    endpoint: &EndpointStatus,
    backup_keys: &[pumice_wire::BackupKey],
    zone_names: &HashMap<ZoneId, &str>,
    services: &mut HashMap<ServiceId, ServiceEntry>,
) -> EndpointEntry {
    let (claims, is_drained) = (&endpoint.claims, endpoint.is_drained);
    let is_usable = endpoint.state == EndpointState::Leased && !is_drained;
    let (mut weights, mut unhealthy_services) = (BTreeMap::new(), BTreeSet::new());
    let offered_ids = endpoint
        .reported_offers
        .iter()
        .map(|offer| offer.service_id);
    let allowed_ids = offered_ids.filter(|&id| claims.allows_service(id));
    for service_id in &BTreeSet::from_iter(allowed_ids.chain(claims.services.iter().copied())) {
        let Some(service) = services.get_mut(service_id) else {
            continue;
        };
        let index = (endpoint.offers).binary_search_by_key(service_id, |offer| offer.service_id);
        let (weight, is_healthy) = (index.ok().filter(|_| is_usable))
            .map(|index| &endpoint.offers[index])
            .map_or((0, true), |offer| (offer.weight, offer.is_healthy));
        weights.insert(service.name.clone(), weight);
        unhealthy_services.extend((!is_healthy).then(|| service.name.clone()));
        let is_active = weight > 0 && is_healthy;
        service.active_backend_count += usize::from(is_active);
        service.inactive_backend_count +=
            usize::from(!is_active && endpoint.state != EndpointState::Departed);
    }
    let mut response_millis = BTreeMap::new();
    let is_leased = endpoint.state == EndpointState::Leased;
    let mut has_unknown_service = is_leased && endpoint.has_protocol_mismatch;
    for offer in &endpoint.reported_offers {
        match services.get_mut(&offer.service_id) {
            Some(service) => {
                service.flow_count += u64::from(offer.flow_count) * u64::from(is_leased);
                let is_backend = is_leased && claims.allows_service(offer.service_id);
                if let Some(times) = offer.response_times.filter(|_| is_backend) {
                    response_millis.insert(service.name.clone(), times.to_millis());
                }
            }
            None => has_unknown_service = is_leased,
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
        zone: (endpoint.zone != ZoneId::NONE).then(|| {
            (zone_names.get(&endpoint.zone))
                .map_or_else(|| format!("#{}", endpoint.zone), |&name| name.into())
        }),
        inner_addresses: claims.iter_addresses().collect(),
        weights,
        unhealthy_services,
        has_unknown_service,
        response_millis,
        flow_count: endpoint.flow_count.saturating_add(endpoint.udp_flow_count),
        udp_flow_count: endpoint.udp_flow_count,
        unknown_backup_count: endpoint.backup_counts.count_unknown_derived(backup_keys),
        backup_counts: (endpoint.backup_counts.usages.iter())
            .map(|usage| (usage.key_id.0, usage.backup_count))
            .collect(),
    }
}
