//! The body of `/status`.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use pumice_gateway::{Counters, Event};
use pumice_io::{get_resource_usage, read_clock};
use serde::{Deserialize, Serialize};

use pumice_wire::{GatewayInfo, GatewayState};

use crate::flow_log::Retention;
use crate::runtime::{ControlLoop, Node, RequestError, SocketCounters, WorkerLoop};

/// The state of one gateway. Counters count from its start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The version of the program.
    pub version: String,
    /// Its phase. `/ready` returns 200 only in [`GatewayState::Ready`].
    pub state: GatewayState,
    /// The bound data address.
    pub data_address: SocketAddr,
    /// The bound control address.
    pub control_address: SocketAddr,
    /// The number of forwarding threads.
    pub worker_count: usize,
    /// Seconds since the start.
    pub uptime_s: f64,
    /// User and kernel CPU seconds of the process.
    pub cpu_s: f64,
    /// The largest resident set of the process.
    pub peak_rss_bytes: u64,
    /// Inner packets forwarded by all workers and the XDP program.
    pub packets_forwarded: u64,
    /// Every gateway that is not down, this one included.
    pub members: Vec<GatewayInfo>,
    /// Counters named `FAMILY.LABEL`, such as `event.cache_miss`, summed over all threads.
    pub counters: BTreeMap<String, u64>,
    /// Current sizes of tables and queues, named and summed in the same way.
    pub gauges: BTreeMap<String, u64>,
}

/// Rates over a shorter time, as between a gateway's first two samples, would be noise.
const MIN_RATE_INTERVAL_S: f64 = 0.5;

impl Status {
    pub(crate) fn get_gauge(&self, name: &str) -> u64 {
        self.gauges.get(name).copied().unwrap_or(0)
    }

    /// The increase of the counter `name` since `old`.
    pub(crate) fn get_increase(&self, old: &Self, name: &str) -> u64 {
        let [old_count, count] =
            [old, self].map(|status| status.counters.get(name).copied().unwrap_or(0));
        count.saturating_sub(old_count)
    }

    pub(crate) fn get_interval_s(&self, old: &Self) -> f64 {
        (self.uptime_s - old.uptime_s).max(MIN_RATE_INTERVAL_S)
    }

    /// The increase of the counter `name` in each second since `old`.
    pub(crate) fn get_rate(&self, old: &Self, name: &str) -> f64 {
        self.get_increase(old, name) as f64 / self.get_interval_s(old)
    }
}

/// A family, a label and a value.
type Sample = (&'static str, &'static str, u64);

/// The values of one thread.
struct Samples {
    counters: Counters,
    runtime_counters: Vec<Sample>,
    gauges: Vec<Sample>,
}

pub(crate) async fn collect_status(node: &Node) -> Result<Status, RequestError> {
    let read_control = |control: &mut ControlLoop| {
        let members = control.controller.get_gateways().to_vec();
        (
            control.controller.get_info(),
            members,
            sample_control(control),
        )
    };
    let (info, members, control_samples) = node.control.call(read_control).await?;
    let mut threads = node.call_workers(|state| sample_worker(state)).await?;
    threads.push(control_samples);
    threads.extend(node.flow_log_retention.as_ref().map(sample_retention));
    threads.push(Samples {
        counters: Counters::default(),
        runtime_counters: Vec::new(),
        gauges: node.failover.list_gauges(),
    });
    let usage = get_resource_usage();
    Ok(Status {
        version: env!("CARGO_PKG_VERSION").into(),
        state: info.state,
        data_address: info.data_address,
        control_address: info.control_address,
        worker_count: node.workers.len(),
        uptime_s: (read_clock() - node.start_time).as_secs_f64(),
        cpu_s: usage.cpu_time.as_secs_f64(),
        peak_rss_bytes: usage.peak_resident_bytes,
        packets_forwarded: threads
            .iter()
            .map(|thread| thread.counters.get_event(Event::PacketForwarded))
            .sum(),
        members,
        counters: sum_samples(threads.iter().flat_map(|thread| {
            thread
                .counters
                .iter()
                .chain(thread.runtime_counters.iter().copied())
        })),
        gauges: sum_samples(
            threads
                .iter()
                .flat_map(|thread| thread.gauges.iter().copied()),
        ),
    })
}

fn sample_control(control: &ControlLoop) -> Samples {
    let status = control.controller.inspect().get_status(read_clock());
    let config = control.controller.inspect().get_config_status(read_clock());
    let sockets = control.get_socket_counters();
    let lapsed_count =
        status.endpoint_count - status.leased_endpoint_count - status.departed_endpoint_count;
    let mut runtime_counters = sample_sockets("control_socket", sockets);
    runtime_counters.push((
        "membership",
        "refused_messages",
        control.refused_gossip_count,
    ));
    let reloads = control.reload_counts;
    runtime_counters.push(("config", "reloads", reloads.success_count));
    runtime_counters.push(("config", "reload_failures", reloads.failure_count));
    let xdp = control.read_xdp_samples();
    let mut counters = control.controller.get_counters().clone();
    counters.add_events(Event::PacketForwarded, xdp.forwarded_count as usize);
    runtime_counters.extend(xdp.counters);
    Samples {
        counters,
        runtime_counters,
        gauges: [
            ("directory", "endpoints", status.endpoint_count as u64),
            (
                "directory",
                "leased_endpoints",
                status.leased_endpoint_count as u64,
            ),
            (
                "directory",
                "departed_endpoints",
                status.departed_endpoint_count as u64,
            ),
            (
                "directory",
                "shedding_endpoints",
                status.shedding_endpoint_count as u64,
            ),
            ("directory", "lapsed_endpoints", lapsed_count as u64),
            ("control_socket", "queued_bytes", sockets.queued_bytes),
            (
                "control_socket",
                "queue_capacity_bytes",
                sockets.queue_capacity_bytes,
            ),
            (
                "config",
                "reload_failed",
                (reloads.has_last_failed
                    || control.controller.inspect().get_start_refusal().is_some())
                .into(),
            ),
            ("config", "generation", config.version.generation),
            ("config", "conflict", config.conflict.is_some().into()),
            ("config", "stale", config.is_catching_up.into()),
            ("config", "file_outdated", config.is_file_outdated.into()),
            ("config", "retired_entries", config.retired.len() as u64),
            (
                "config",
                "retired_flows",
                config.retired.iter().map(|entry| entry.flow_count).sum(),
            ),
            ("membership", "gateways", status.gateway_count as u64),
        ]
        .into_iter()
        .chain(xdp.gauges)
        .collect(),
    }
}

fn sample_worker(state: &WorkerLoop) -> Samples {
    let (gauges, sockets) = (state.worker.get_gauges(), state.get_socket_counters());
    let mut runtime_counters = sample_sockets("data_socket", sockets);
    if let Some(flow_log) = &state.flow_log {
        runtime_counters.push(("flow_log", "records", flow_log.record_count));
        runtime_counters.push(("flow_log", "write_failures", flow_log.failure_count));
    }
    Samples {
        counters: state.worker.get_counters().clone(),
        runtime_counters,
        gauges: vec![
            ("cache", "flows", gauges.cached_flow_count as u64),
            ("cache", "bytes", gauges.cache_bytes as u64),
            ("recovery", "sessions", gauges.recovery_count as u64),
            ("recovery", "held_packets", gauges.held_packet_count as u64),
            ("recovery", "held_bytes", gauges.held_bytes as u64),
            (
                "recovery",
                "waiting_flows",
                gauges.waiting_flow_count as u64,
            ),
            ("data_socket", "queued_bytes", sockets.queued_bytes),
            (
                "data_socket",
                "queue_capacity_bytes",
                sockets.queue_capacity_bytes,
            ),
            (
                "flow_log",
                "blocked_workers",
                state.is_flow_log_blocked().into(),
            ),
            ("workers", "overloaded", state.is_overloaded().into()),
            ("workers", "congested", state.worker.is_congested().into()),
        ],
    }
}

fn sample_retention(retention: &Retention) -> Samples {
    let status = retention.get_status();
    let span_s = (status.complete_since).map_or(0, |time| {
        jiff::Timestamp::now().duration_since(time).as_secs().max(0) as u64
    });
    Samples {
        counters: Counters::default(),
        runtime_counters: vec![
            ("flow_log", "expired_files", status.expired_file_count),
            ("flow_log", "evicted_files", status.evicted_file_count),
            ("flow_log", "deletion_failures", status.failure_count),
        ],
        gauges: vec![
            ("flow_log", "bytes", status.stored_bytes),
            ("flow_log", "span_seconds", span_s),
        ],
    }
}

fn sample_sockets(family: &'static str, counters: SocketCounters) -> Vec<Sample> {
    vec![
        (family, "received", counters.received_count),
        (family, "sent", counters.sent_count),
        (family, "send_failures", counters.send_failure_count),
        (family, "receive_overflows", counters.overflow_count),
    ]
}

fn sum_samples(samples: impl Iterator<Item = Sample>) -> BTreeMap<String, u64> {
    let mut sums = BTreeMap::new();
    for (family, label, value) in samples {
        *sums.entry(format!("{family}.{label}")).or_default() += value;
    }
    sums
}
