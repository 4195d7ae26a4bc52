//! The Prometheus endpoint of `serve`, `connect` and `agent`.

use std::path::PathBuf;

use anyhow::Context;
use pumice::{AgentState, Endpoint, FlowError, Statistics, Status};
use pumice_gateway::{get_refusal_label, get_reset_label};
use pumice_node::admin::{AdminServer, AdminToken, MetricGroup, Scrape};
use pumice_node::config::AdminAddress;

use crate::ArgumentError;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Metrics")]
pub struct MetricsArguments {
    /// Serve Prometheus metrics at /metrics on IP:PORT or unix:PATH
    #[arg(long, value_name = "ADDRESS")]
    metrics: Option<AdminAddress>,
    /// A file with the bearer token of each scrape. An address other than loopback needs it
    #[arg(long, value_name = "FILE", requires = "metrics")]
    metrics_token_file: Option<PathBuf>,
}

impl MetricsArguments {
    /// Serves the results of `read_status` until the returned value is dropped.
    pub async fn start_server(
        &self,
        read_status: impl Fn() -> (Status, Statistics) + Clone + Send + Sync + 'static,
    ) -> anyhow::Result<Option<AdminServer>> {
        let Some(address) = &self.metrics else {
            return Ok(None);
        };
        let token = (self.metrics_token_file.as_deref().map(AdminToken::load)).transpose()?;
        anyhow::ensure!(
            token.is_some()
                || !matches!(address, AdminAddress::Tcp(address) if !address.ip().is_loopback()),
            ArgumentError(format!(
                "--metrics: {address} is not a loopback address, so it needs --metrics-token-file"
            ))
        );
        let server =
            AdminServer::serve_metrics(address, token, move || build_scrape(read_status()));
        (server.await.map(Some)).with_context(|| format!("--metrics: cannot bind {address}"))
    }

    /// Like [`Self::start_server`], for a proxy's `endpoint`.
    pub async fn start_proxy_server(
        &self,
        endpoint: &Endpoint,
    ) -> anyhow::Result<Option<AdminServer>> {
        let endpoint = endpoint.clone();
        (self.start_server(move || (endpoint.get_status(), endpoint.get_statistics()))).await
    }
}

fn build_scrape((status, statistics): (Status, Statistics)) -> Scrape {
    let (mut scrape, counters) = (Scrape::new(ENDPOINT_METRICS), status.counters);
    for (name, value) in [
        (
            "agent_ready",
            usize::from(status.state == AgentState::Ready),
        ),
        ("agent_flows", status.active_flow_count),
        ("agent_gateways", status.gateway_count),
        ("agent_mappings", status.mapping_count),
    ] {
        scrape.add_gauge(name, [], value as f64);
    }
    for (name, count) in [
        ("agent_resends", counters.resend_count),
        ("agent_migrations", counters.migration_count),
        ("agent_rejections", counters.rejection_count),
    ] {
        scrape.add_counter(name, [], count as f64);
    }
    for (reason, count) in [
        ("malformed", counters.malformed_count),
        ("unauthenticated", counters.unauthenticated_count),
        ("unexpected", counters.unexpected_count),
        ("unroutable", counters.unroutable_count),
    ] {
        scrape.add_counter("agent_drops", [("reason", reason.into())], count as f64);
    }
    let datagrams = status.datagram_counters;
    for (result, count) in [
        ("sent", datagrams.sent_count),
        ("delivered", datagrams.delivered_count),
        ("filtered", datagrams.filtered_count),
        ("unmapped", datagrams.unmapped_count),
        ("refused", datagrams.refused_count),
        ("exhausted", datagrams.exhausted_count),
        ("incomplete", datagrams.incomplete_count),
    ] {
        scrape.add_counter("agent_datagrams", [("result", result.into())], count as f64);
    }
    for (name, count) in [
        ("agent_udp_opens", datagrams.opened_count),
        ("agent_udp_yields", datagrams.yielded_count),
    ] {
        scrape.add_counter(name, [], count as f64);
    }
    for (address, counts) in statistics.gateways {
        for (name, count) in [
            ("agent_timeouts", counts.timeout_count),
            ("agent_moves", counts.move_count),
        ] {
            scrape.add_counter(name, [("gateway", address.to_string())], count as f64);
        }
    }
    for counts in statistics.services {
        let service = (
            "service",
            (counts.address).map_or("other".into(), |address| address.to_string()),
        );
        for (name, count) in [
            ("agent_connections", counts.connection_count),
            ("agent_sent_bytes", counts.sent_bytes),
            ("agent_received_bytes", counts.received_bytes),
            ("agent_received_resets", counts.received_reset_count),
        ] {
            scrape.add_counter(name, [service.clone()], count as f64);
        }
        for (error, count) in counts.failure_counts {
            let (name, reason) = match error {
                FlowError::Refused(reason) => ("agent_refusals", get_refusal_label(reason)),
                FlowError::Reset(cause) => ("agent_resets", get_reset_label(cause)),
                FlowError::TimedOut => ("agent_resets", "timed_out"),
                // The process exits for any other cause, or its own application has ended the flow.
                _ => continue,
            };
            scrape.add_counter(
                name,
                [service.clone(), ("reason", reason.into())],
                count as f64,
            );
        }
    }
    scrape
}

/// Every metric that an endpoint can report. They become part of `docs/reference/metrics.md`.
#[rustfmt::skip]
pub const ENDPOINT_METRICS: &[MetricGroup] = &[
    MetricGroup { title: "Endpoints", metrics: &[
        ("agent_ready", "1 while the cluster serves this endpoint."),
        ("agent_gateways", "Known gateways."),
        ("agent_flows", "Flows that have not ended."),
        ("agent_connections_total{service}", "Handshakes begun."),
        ("agent_sent_bytes_total{service}", "TCP payload sent, with retransmissions."),
        ("agent_received_bytes_total{service}", "TCP payload received, with duplicates."),
        ("agent_received_resets_total{service}", "RSTs from the peer's TCP."),
        ("agent_refusals_total{service,reason}", "Connections of this endpoint that were refused."),
        ("agent_resets_total{service,reason}", "Flows that a gateway reset or that timed out."),
        ("agent_rejections_total", "SYNs that this endpoint rejected, other than for a conflict of tuples."),
        ("agent_resends_total", "Segments repeated ahead of TCP's own timer."),
        ("agent_timeouts_total{gateway}", "Segments through a gateway that had no answer in time."),
        ("agent_moves_total{gateway}", "Unanswered flows that left a gateway."),
        ("agent_migrations_total", "Proofs of a new underlay address."),
        ("agent_drops_total{reason}", "Frames and segments dropped."),
        ("agent_mappings", "Outbound flows of UDP and ping."),
        ("agent_datagrams_total{result}", "UDP and ICMP packets: `sent`, `delivered`, `filtered` (no mapping), `unmapped` (late reply or unlisted protocol), `refused` (no rule), `exhausted` (no port) or `incomplete`."),
        ("agent_udp_opens_total", "UDP flows with affinity that clients have opened here."),
        ("agent_udp_yields_total", "UDP flows that have returned to their former backend."),
    ] },
];
