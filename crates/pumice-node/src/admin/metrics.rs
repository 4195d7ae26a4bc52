//! `/metrics`, in the OpenMetrics text format.
//!
//! A scrape copies a fixed amount from each worker, whatever its number of flows. Label values
//! are constants, addresses, numbers, configuration keys and validated service names, so none needs escaping.

mod backends;
mod descriptions;
mod pool_use;

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::State;
use pumice_wire::DERIVED_KEY_ID;
use pumice_wire::{GatewayState, ServiceId};

pub use self::descriptions::GATEWAY_METRICS;
use super::cluster::collect_cluster;
use super::cluster_status::ClusterStatus;
use super::error::ApiError;
use super::scrape::Scrape;
use crate::monitor::{Status, collect_status};
use crate::reports::TrafficTotals;
use crate::runtime::Node;

/// The most series of `problem` for each kind.
const MAX_PROBLEM_SERIES_COUNT: usize = 20;

/// The slowest backends get a series, since 3,000 at each of 40 gateways would be too many.
const MAX_BACKEND_SERIES_COUNT: usize = 100;

pub(super) async fn get_metrics(State(node): State<Arc<Node>>) -> Result<Scrape, ApiError> {
    let (status, cluster) = (collect_status(&node).await?, collect_cluster(&node).await?);
    let offer_counts = node
        .call_workers(|state| Vec::from_iter(state.worker.iter_offer_counts()))
        .await?;
    let mut scrape = Scrape::new(GATEWAY_METRICS);
    scrape.recovery_latencies = node
        .call_workers(|state| state.worker.get_recovery_latency().clone())
        .await?;
    let config = node.get_config();
    scrape.add_status(&status);
    scrape.add_gauge("cache_capacity_flows", [], config.cache.capacity as f64);
    scrape.add_cluster(&cluster);
    scrape.add_keys(&cluster);
    let service_bytes = (node.control)
        .call(|control| control.controller.inspect().get_service_bytes().clone())
        .await?;
    for service in &cluster.services {
        let totals = service_bytes.get(&ServiceId::from_name(&service.name));
        let names = ["service_received_bytes", "service_sent_bytes"];
        for (name, total) in names.into_iter().zip(totals.copied().unwrap_or_default()) {
            scrape.add_counter(name, [("service", service.name.clone())], total as f64);
        }
    }
    scrape.add_backend_pool_use(&cluster, &config.public);
    scrape.add_destination_pool_use(offer_counts.into_iter().flatten());
    scrape.add_egress_use(&cluster.egress_rules);
    let endpoints = (node.control)
        .call(|control| {
            Vec::from_iter(
                control
                    .controller
                    .inspect()
                    .iter_endpoints(pumice_io::read_clock()),
            )
        })
        .await?;
    let mut traffic = node.traffic.lock();
    (traffic.connection_counts).retain(|id, _| {
        endpoints
            .binary_search_by_key(id, |own| own.endpoint_id)
            .is_ok()
    });
    scrape.add_backends(&cluster.services, &endpoints, &traffic.connection_counts);
    scrape.add_traffic(&traffic);
    Ok(scrape)
}

impl Scrape {
    fn add_status(&mut self, status: &Status) {
        for (name, &count) in &status.counters {
            let (family, label) = match name.split_once('.') {
                Some(("event", event)) => ("events", ("event", event.into())),
                Some(("drop", reason)) => ("drops", ("reason", reason.into())),
                Some(("reset", reason)) => ("resets", ("reason", reason.into())),
                Some(("refusal", reason)) => ("refusals", ("reason", reason.into())),
                _ => {
                    self.add_counter(&name.replace('.', "_"), [], count as f64);
                    continue;
                }
            };
            self.add_counter(family, [label], count as f64);
        }
        for (name, &value) in &status.gauges {
            self.add_gauge(&name.replace('.', "_"), [], value as f64);
        }
        self.add_counter("packets_forwarded", [], status.packets_forwarded as f64);
        self.add_counter("cpu_seconds", [], status.cpu_s);
        self.add_gauge("peak_resident_bytes", [], status.peak_rss_bytes as f64);
        self.add_gauge("uptime_seconds", [], status.uptime_s);
        self.add_gauge("workers", [], status.worker_count as f64);
        let labels = [
            ("version", status.version.clone()),
            ("gateway", status.data_address.to_string()),
        ];
        self.add_gauge("gateway_info", labels, 1.0);
        for (state, label) in [
            (GatewayState::Starting, "starting"),
            (GatewayState::Ready, "ready"),
            (GatewayState::Draining, "draining"),
        ] {
            let member_count = status
                .members
                .iter()
                .filter(|member| member.state == state)
                .count();
            self.add_gauge(
                "gateway_state",
                [("state", label.into())],
                (status.state == state).into(),
            );
            self.add_gauge("members", [("state", label.into())], member_count as f64);
        }
    }

    fn add_cluster(&mut self, cluster: &ClusterStatus) {
        for problems in cluster
            .problems
            .chunk_by(|left, right| left.kind == right.kind)
        {
            for problem in problems.iter().take(MAX_PROBLEM_SERIES_COUNT) {
                let labels = [
                    ("kind", problem.kind.to_string()),
                    ("subject", problem.subject.clone()),
                ];
                self.add_gauge("problem", labels, 1.0);
                if !problem.sides.is_empty() {
                    let sides = Vec::from_iter(problem.sides.iter().map(|side| side.join(", ")));
                    let labels = [
                        ("key", problem.subject.clone()),
                        ("sides", sides.join(" against ")),
                    ];
                    self.add_gauge("differing_setting", labels, 1.0);
                }
            }
        }
        for service in &cluster.services {
            let label = ("service", service.name.clone());
            for (state, count) in [
                ("active", service.active_backend_count),
                ("inactive", service.inactive_backend_count),
            ] {
                self.add_gauge(
                    "service_backends",
                    [label.clone(), ("state", state.into())],
                    count as f64,
                );
            }
            self.add_gauge("service_flows", [label], service.flow_count as f64);
        }
        let flow_counts = cluster
            .endpoints
            .iter()
            .map(|entry| u64::from(entry.get_live_flow_count()));
        self.add_gauge("endpoint_flows", [], flow_counts.sum::<u64>() as f64);
        if cluster.get_reporter_summary().is_none() {
            return;
        }
        let differing_count = cluster.iter_differing_gateways().count();
        self.add_gauge("members_with_other_settings", [], differing_count as f64);
    }

    fn add_keys(&mut self, cluster: &ClusterStatus) {
        let Some(own) = cluster.get_reporter_summary() else {
            return;
        };
        // Endpoints choose the ids that they report, so only this gateway's keys get a series.
        let key_ids = own.keys.key_ids.iter().chain([&DERIVED_KEY_ID.0]);
        let mut backup_counts = BTreeMap::from_iter(key_ids.map(|&id| (id, 0.0)));
        let mut unknown_count = 0.0;
        for entry in &cluster.endpoints {
            for (key_id, &count) in &entry.backup_counts {
                let (count, total) = (f64::from(count), backup_counts.get_mut(key_id));
                let foreign_count = match total {
                    Some(_) if *key_id == DERIVED_KEY_ID.0 => entry.unknown_backup_count as f64,
                    Some(_) => 0.0,
                    None => count,
                };
                total
                    .into_iter()
                    .for_each(|total| *total += count - foreign_count);
                // The retirement of its key has taken an endpoint without a lease to be dead.
                if entry.is_leased() {
                    unknown_count += foreign_count;
                }
            }
        }
        for (key_id, count) in backup_counts {
            self.add_gauge("key_backups", [("key_id", key_id.to_string())], count);
        }
        self.add_gauge("key_backups", [("key_id", "unknown".into())], unknown_count);
    }

    fn add_traffic(&mut self, totals: &TrafficTotals) {
        for ((service, (family, reason)), &count) in &totals.service_counts {
            let (service, count) = (("service", service.clone()), count as f64);
            match *family {
                "event" => self.add_counter("service_connections", [service], count),
                _ => self.add_counter(
                    &format!("service_{family}s"),
                    [service, ("reason", reason.to_string())],
                    count,
                ),
            }
        }
        for (latency, id) in totals.latencies.iter().take(MAX_BACKEND_SERIES_COUNT) {
            self.add_gauge(
                "backend_handshake_seconds",
                [("endpoint_id", id.to_string())],
                latency.as_secs_f64(),
            );
        }
    }
}
