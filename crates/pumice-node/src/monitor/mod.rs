//! Samples a gateway once a second, to tell its peers its figures and to log what its counters
//! show. Workers therefore write no log line for a packet, a flow or a recovery.

mod diagnosis;
mod memory;
mod status;
mod storm;
mod summary;
mod xdp_check;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use pumice_gateway::{Controller, TrafficStatistics};
use tokio::time::{MissedTickBehavior, interval};

pub use status::Status;
pub(crate) use status::collect_status;

use self::diagnosis::Diagnosis;
use self::memory::ShrinkDetector;
use self::storm::StormDetector;
use self::xdp_check::XdpCheck;
use crate::reports::{Problem, ProblemKind};
use crate::runtime::{Node, RequestError};
use crate::state_directory::StateDirectory;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Losses are logged as one line in this many samples.
const LOSS_REPORT_SAMPLE_COUNT: u64 = 10;
/// The half-life of the counts from which pool use is estimated, in samples.
const OFFER_HALF_LIFE_SAMPLE_COUNT: u64 = 30;

/// Runs until a thread of `node` ends.
pub(crate) async fn run_monitor(node: &Node) -> Result<Infallible, RequestError> {
    let mut ticks = interval(SAMPLE_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut diagnosis = Diagnosis::default();
    let mut xdp_check = XdpCheck::default();
    let mut storm = StormDetector::default();
    let mut cache_size = ShrinkDetector::default();
    let mut previous = collect_status(node).await?;
    let mut reported = previous.clone();
    let mut sample_count = 0;
    let mut logged_wait = None;
    loop {
        ticks.tick().await;
        let status = collect_status(node).await?;
        let statistics = take_statistics(node).await?;
        (node.traffic.lock()).add_statistics(&statistics, &node.get_config());
        diagnosis.add_sample(statistics, &previous, &status);
        node.traffic.lock().latencies = diagnosis.list_latencies();
        let mut summary = summary::build_summary(node, &previous, &status).await?;
        summary.problems.extend(diagnosis.find_problems(&status));
        let wait = (node.control).call(|control| describe_discovery_wait(&control.controller));
        let wait = wait.await?;
        if wait != logged_wait {
            match &wait {
                Some(cause) => tracing::warn!(%cause, "the gateway waits for other gateways"),
                None => tracing::info!("the wait for other gateways has ended"),
            }
            logged_wait.clone_from(&wait);
        }
        (summary.problems).extend(find_own_problems(node, &status, wait).await?);
        (summary.problems).extend(xdp_check.find_problem(node, &status).await?);
        storm.log_transition(&previous, &status);
        if cache_size.record_size(status.get_gauge("cache.bytes")) {
            pumice_io::release_free_memory();
        }
        for (gauge, cause) in [
            ("workers.overloaded", "overload"),
            ("workers.congested", "network congestion"),
        ] {
            match [&previous, &status].map(|status| status.get_gauge(gauge) > 0) {
                [false, true] => {
                    tracing::warn!("{cause} began; new connections are delayed or refused")
                }
                [true, false] => tracing::info!("{cause} ended"),
                _ => {}
            }
        }
        summary::broadcast_summary(node, summary).await?;
        sample_count += 1;
        if sample_count % LOSS_REPORT_SAMPLE_COUNT == 0 {
            log_losses(&reported, &status);
            reported = status.clone();
        }
        if sample_count % OFFER_HALF_LIFE_SAMPLE_COUNT == 0 {
            (node.call_workers(|state| state.worker.halve_offer_counts())).await?;
        }
        previous = status;
    }
}

/// Names the gateways that the discovery waits for. Only those that are no members may need an eviction.
fn describe_discovery_wait(controller: &Controller) -> Option<String> {
    let is_member = |address: &&SocketAddr| {
        (controller.get_gateways().iter()).any(|own| own.data_address == **address)
    };
    let (members, absent): (Vec<_>, Vec<_>) =
        (controller.inspect().get_awaited_gateways().iter()).partition(is_member);
    let join_addresses =
        |own: &[&SocketAddr]| Vec::from_iter(own.iter().map(ToString::to_string)).join(", ");
    match (&absent[..], &members[..]) {
        ([], []) => None,
        ([], _) => Some(format!(
            "it opens no flow until its running peers {} have the latest generation; see their problems",
            join_addresses(&members)
        )),
        _ => Some(format!(
            "it opens no flow, because it may have missed a change through {}; start such a gateway, or run `pumice evict --gateway` for each",
            join_addresses(&absent)
        )),
    }
}

/// The problems of this gateway's file, disk and host.
async fn find_own_problems(
    node: &Node,
    status: &Status,
    discovery_wait: Option<String>,
) -> Result<Vec<Problem>, RequestError> {
    let refusal = (node.control).call(|control| control.controller.inspect().get_start_refusal());
    let refusal =
        (refusal.await?).map(|error| format!("it runs without its file's change: {error}"));
    let save_failure = (node.state_directory.as_ref()).and_then(StateDirectory::get_failure);
    let details = [
        (ProblemKind::StaleConfig, discovery_wait),
        (ProblemKind::SettingsNotApplied, refusal),
        (ProblemKind::ConfigNotSaved, save_failure),
        (ProblemKind::HostNotReady, node.find_host_failure()),
    ];
    let create_problem = |(kind, detail): (_, Option<String>)| {
        Some(Problem::new(kind, status.data_address, detail?))
    };
    Ok(details.into_iter().filter_map(create_problem).collect())
}

/// Sums the workers' counts since the last call, and logs one flow for each cause of failure.
async fn take_statistics(node: &Node) -> Result<TrafficStatistics, RequestError> {
    let mut total = TrafficStatistics::default();
    for statistics in node
        .call_workers(|state| state.worker.take_statistics())
        .await?
    {
        total += &statistics;
    }
    for (&(family, label), sample) in &total.failures {
        if (family, label) != ("reset", "closed") {
            tracing::info!(cause = %format_args!("{family}.{label}"), flow = %sample.tuple, underlay = %sample.underlay, "flow failed");
        }
    }
    Ok(total)
}

/// Logs the resets, refusals and drops between two samples.
fn log_losses(old: &Status, new: &Status) {
    let datagram_count = new.get_increase(old, "drop.unsupported_version");
    if datagram_count > 0 {
        tracing::warn!(
            datagram_count,
            "refused datagrams that are not of protocol version {}; upgrade the endpoints and gateways that send them",
            pumice_wire::PROTOCOL_VERSION
        );
    }
    // These two are part of a normal close and a normal recovery.
    let is_routine = |name: &str| ["reset.closed", "drop.stale_answer"].contains(&name);
    let is_loss = |name: &str| {
        ["drop.", "reset.", "refusal."]
            .iter()
            .any(|family| name.starts_with(family))
            || name.ends_with(".receive_overflows")
    };
    let increases = Vec::from_iter(new.counters.keys().filter_map(|name| {
        let increase = new.get_increase(old, name);
        (increase > 0 && is_loss(name) && !is_routine(name)).then(|| format!("{name}={increase}"))
    }));
    if !increases.is_empty() {
        let interval_s = (new.uptime_s - old.uptime_s).round();
        tracing::warn!(
            interval_s,
            counts = increases.join(" "),
            "packets dropped, flows reset or connections refused"
        );
    }
}
