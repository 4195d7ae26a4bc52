//! `pumice status`.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use console::Term;
use pumice_config::ConfigDuration;
use pumice_node::admin::{AdminClient, ClusterStatus, EndpointEntry, GatewayEntry};

use super::admin_arguments::AdminArguments;
use super::config::write_retired_entries;
use super::flows::PARTIAL_DIRECTORY_WARNING;
use crate::table::{escape_controls, format_list, write_table};

const MIN_WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// How often a gateway reports to the others.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(after_help = "\
The exit status is 1 if gateways have different generations, settings or key files, or if
--wait-for-agreement times out.

Examples:
  pumice reload --config gateway.toml && pumice status --config gateway.toml --wait-for-agreement 60s
  pumice status --config gateway.toml --watch
  pumice status --admin unix:/run/pumice/admin.sock --json")]
pub struct Arguments {
    /// Print JSON, on one line for each refresh
    #[arg(long)]
    json: bool,
    /// Refresh until interrupted
    #[arg(long, short, value_name = "INTERVAL", num_args = 0..=1, default_missing_value = "1s")]
    watch: Option<ConfigDuration>,
    /// Wait until every gateway reports the same shared settings and keys
    #[arg(long, value_name = "TIMEOUT", conflicts_with = "watch")]
    wait_for_agreement: Option<ConfigDuration>,
    /// The most rows of the tables of endpoints and of retired entries, which have the busiest first
    #[arg(long, value_name = "COUNT", default_value = "20")]
    limit: usize,
    #[command(flatten)]
    admin: AdminArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let client = arguments.admin.create_client()?;
    let Some(ConfigDuration(interval)) = arguments.watch else {
        let (cluster, is_success) = match arguments.wait_for_agreement {
            Some(ConfigDuration(timeout)) => wait_for_agreement(&client, timeout)?,
            None => {
                let cluster = fetch_cluster(&client)?;
                let has_conflict = cluster.has_conflict();
                (cluster, !has_conflict)
            }
        };
        io::stdout().write_all(render_status(cluster, &arguments)?.as_bytes())?;
        return Ok(ExitCode::from(u8::from(!is_success)));
    };
    let terminal = Term::stdout();
    let is_redrawn = terminal.is_term() && !arguments.json;
    loop {
        // The gateway may be restarting, so an error does not end the watch.
        let result = fetch_cluster(&client)
            .and_then(|cluster| render_status(cluster, &arguments))
            .map_err(|error| format!("error: {error:#}"));
        match result {
            Ok(text) | Err(text) if is_redrawn => redraw_screen(&terminal, &text)?,
            Ok(text) => io::stdout().write_all(text.as_bytes())?,
            Err(text) => eprintln!("{text}"),
        }
        std::thread::sleep(interval.max(MIN_WATCH_INTERVAL));
    }
}

/// Overwrites the screen in one write, so that it does not flicker, and never scrolls or wraps.
fn redraw_screen(terminal: &Term, text: &str) -> io::Result<()> {
    const CURSOR_HOME: &str = "\x1b[H";
    const ERASE_LINE: &str = "\x1b[2K";
    const ERASE_BELOW: &str = "\x1b[J";
    let (row_count, column_count) = terminal.size();
    let lines = text.lines().take(usize::from(row_count).saturating_sub(1));
    let screen = String::from_iter(lines.map(|line| {
        format!(
            "{ERASE_LINE}{}\n",
            console::truncate_str(line, column_count.into(), "…")
        )
    }));
    terminal.write_str(&format!("{CURSOR_HOME}{screen}{ERASE_BELOW}"))
}

fn fetch_cluster(client: &AdminClient) -> anyhow::Result<ClusterStatus> {
    Ok(client.fetch_json("/cluster")?)
}

/// Returns the last status, and whether reports that are newer than this call agree in it.
fn wait_for_agreement(
    client: &AdminClient,
    timeout: Duration,
) -> anyhow::Result<(ClusterStatus, bool)> {
    let start_time = Instant::now();
    loop {
        let elapsed = start_time.elapsed();
        let cluster = fetch_cluster(client)?;
        let is_fresh = |entry: &GatewayEntry| entry.summary_age_s < elapsed.as_secs_f64();
        let has_agreement = cluster.has_agreement() && cluster.gateways.iter().all(is_fresh);
        if has_agreement || elapsed >= timeout.max(2 * REPORT_INTERVAL) {
            return Ok((cluster, has_agreement));
        }
        std::thread::sleep(REPORT_INTERVAL / 4);
    }
}

fn render_status(mut cluster: ClusterStatus, arguments: &Arguments) -> anyhow::Result<String> {
    if arguments.json {
        return Ok(serde_json::to_string(&cluster)? + "\n");
    }
    let mut output = Vec::new();
    let time = jiff::Timestamp::now().strftime("%F %T UTC");
    writeln!(output, "Cluster as seen by {} at {time}", cluster.reporter)?;
    let flow_log_spans = cluster.gateways.iter().filter_map(|entry| {
        let span_s = entry.summary.as_ref()?.flow_log_span_s?;
        Some((span_s, entry.info.data_address))
    });
    if let Some((span_s, address)) = flow_log_spans.min() {
        let span = format_duration(span_s);
        writeln!(output, "The shortest flow log spans {span}, at {address}.")?;
    }
    if !cluster.lost_gateways.is_empty() {
        writeln!(
            output,
            "Lost gateways: {}. Resets of lost plain flows and releases of retired entries may wait for them.\n\
             If one will stay down, run `pumice evict --gateway ADDRESS`.",
            format_list(&cluster.lost_gateways)
        )?;
    }
    // A gateway without peers has nobody else to ask.
    if cluster.may_lack_endpoints && cluster.gateways.len() + cluster.lost_gateways.len() > 1 {
        writeln!(output, "warning: {PARTIAL_DIRECTORY_WARNING}")?;
    }
    for problem in &cluster.problems {
        writeln!(output, "problem: {}", escape_controls(&problem.to_string()))?;
    }
    writeln!(output)?;
    write_table(
        &mut output,
        [
            "GATEWAY",
            "STATE",
            "UPTIME",
            "ENDPOINTS",
            "CACHED",
            "PACKETS/S",
            "NEW/S",
            "RECOVERED/S",
            "DROPS/S",
            "CPU",
            "KEYS",
            "VERSION",
            "GENERATION",
        ],
        cluster.gateways.iter().map(format_gateway),
    )?;
    writeln!(output)?;
    write_zones(&mut output, &cluster)?;
    let services = cluster.services.iter().map(|service| {
        [
            service.name.clone(),
            match service.protocol.is_tcp() {
                true => format_list(&service.addresses),
                false => format_list(
                    service
                        .addresses
                        .iter()
                        .map(|own| format!("{}/{own}", service.protocol)),
                ),
            },
            service.active_backend_count.to_string(),
            service.inactive_backend_count.to_string(),
            service.flow_count.to_string(),
        ]
    });
    write_table(
        &mut output,
        ["SERVICE", "ADDRESSES", "ACTIVE", "INACTIVE", "FLOWS"],
        services,
    )?;
    writeln!(output)?;
    if !cluster.egress_rules.is_empty() {
        let header = [
            "EGRESS",
            "STATE",
            "HOSTS",
            "PORTS",
            "REFUSED/MIN",
            "FULLEST BLOCK",
        ];
        write_table(
            &mut output,
            header,
            cluster.egress_rules.iter().map(format_egress_rule),
        )?;
        writeln!(output)?;
    }
    if !cluster.retired_entries.is_empty() {
        write_retired_entries(
            &mut output,
            &cluster.retired_entries,
            arguments.limit,
            "FLOWS",
        )?;
        writeln!(output)?;
    }
    (cluster.endpoints).sort_by_key(|entry| {
        (
            entry.state == "departed",
            std::cmp::Reverse(entry.flow_count),
        )
    });
    write_table(
        &mut output,
        [
            "ENDPOINT",
            "STATE",
            "UNDERLAY",
            "INNER",
            "FLOWS",
            "SERVICE=WEIGHT",
        ],
        cluster
            .endpoints
            .iter()
            .take(arguments.limit)
            .map(format_endpoint),
    )?;
    if let hidden_count @ 1.. = cluster.endpoints.len().saturating_sub(arguments.limit) {
        writeln!(output, "and {hidden_count} more; use --limit or --json")?;
    }
    Ok(String::from_utf8(output)?)
}

/// Writes the running gateways, the leased endpoints and their flows for each zone, if any process has one.
fn write_zones(output: &mut impl Write, cluster: &ClusterStatus) -> io::Result<()> {
    let mut counts = std::collections::BTreeMap::<_, [u64; 3]>::new();
    let gateways = cluster.gateways.iter().filter(|entry| !entry.is_silent());
    for summary in gateways.filter_map(|entry| entry.summary.as_ref()) {
        counts.entry(summary.zone.as_deref()).or_default()[0] += 1;
    }
    for entry in (cluster.endpoints.iter()).filter(|entry| entry.state == "leased") {
        let [_, endpoint_count, flow_count] = counts.entry(entry.zone.as_deref()).or_default();
        *endpoint_count += 1;
        *flow_count += u64::from(entry.flow_count);
    }
    if counts.keys().all(Option::is_none) {
        return Ok(());
    }
    let rows = counts.into_iter().map(|(zone, counts)| {
        let [gateways, endpoints, flows] = counts.map(|count| count.to_string());
        [zone.unwrap_or("-").into(), gateways, endpoints, flows]
    });
    write_table(output, ["ZONE", "GATEWAYS", "ENDPOINTS", "FLOWS"], rows)?;
    writeln!(output)
}

fn format_egress_rule(rule: &pumice_gateway::EgressStatus) -> [String; 6] {
    let block = rule.fullest_block.map(|block| {
        let (port_count, block_size) = (block.port_count, block.block_size);
        format!(
            "{port_count}/{block_size} {} to {}",
            block.host, block.server
        )
    });
    [
        format_list(&rule.public),
        if rule.is_draining {
            "draining"
        } else {
            "active"
        }
        .into(),
        rule.host_count.to_string(),
        rule.flow_count.to_string(),
        rule.refusal_count.to_string(),
        block.unwrap_or_else(|| "-".into()),
    ]
}

fn format_gateway(entry: &GatewayEntry) -> [String; 13] {
    let mut row = std::array::from_fn(|_| "-".to_owned());
    row[0] = entry.info.data_address.to_string();
    row[1] = format!("{:?}", entry.info.state).to_lowercase();
    if let Some(version) = entry.config_version {
        let is_file_outdated =
            (entry.summary.as_ref()).is_some_and(|summary| summary.is_file_outdated);
        row[12] = version.generation.to_string() + if is_file_outdated { ",old-file" } else { "" };
    }
    match &entry.summary {
        Some(_) if entry.is_silent() => row[1] = format!("silent {:.0}s", entry.summary_age_s),
        Some(summary) => {
            row[2..12].clone_from_slice(&[
                format_duration(summary.uptime_s),
                summary.leased_endpoint_count.to_string(),
                summary.cached_flow_count.to_string(),
                summary.packets_per_s.to_string(),
                summary.new_flows_per_s.to_string(),
                summary.recoveries_per_s.to_string(),
                summary.drops_per_s.to_string(),
                format!("{}%", summary.cpu_percent),
                format_list(summary.keys.iter_labels()),
                summary.version.clone(),
            ]);
        }
        None => {}
    }
    row
}

fn format_duration(seconds: u64) -> String {
    match seconds {
        0..120 => format!("{seconds}s"),
        120..7200 => format!("{}m", seconds / 60),
        7200..172_800 => format!("{}h", seconds / 3600),
        _ => format!("{}d", seconds / 86_400),
    }
}

fn format_endpoint(entry: &EndpointEntry) -> [String; 6] {
    [
        entry.endpoint_id.to_string(),
        entry.state.clone() + if entry.is_drained { ",drained" } else { "" },
        entry.underlay.to_string(),
        format_list(&entry.inner_addresses),
        entry.flow_count.to_string(),
        format_list(entry.weights.iter().map(|(name, weight)| {
            match entry.unhealthy_services.contains(name) {
                true => format!("{name}=unhealthy"),
                false => format!("{name}={weight}"),
            }
        })),
    ]
}
