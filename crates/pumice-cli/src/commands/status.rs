//! `pumice status`.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use console::Term;
use pumice_config::ConfigDuration;
use pumice_node::admin::{AdminClient, ClusterStatus, EndpointEntry, GatewayEntry};

use super::admin_arguments::AdminArguments;
use crate::table::{escape_controls, format_list, write_table};

const MIN_WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// Gateways report once a second.
const MAX_SUMMARY_AGE_S: f64 = 2.5;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  pumice status --config gateway.toml --watch
  pumice status --admin unix:/run/pumice/admin.sock --json")]
pub struct Arguments {
    /// Print JSON, on one line for each refresh
    #[arg(long)]
    json: bool,
    /// Refresh until interrupted
    #[arg(long, short, value_name = "INTERVAL", num_args = 0..=1, default_missing_value = "1s")]
    watch: Option<ConfigDuration>,
    /// The most rows of the endpoint table, which has the busiest first
    #[arg(long, value_name = "COUNT", default_value = "20")]
    limit: usize,
    #[command(flatten)]
    admin: AdminArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let client = arguments.admin.create_client()?;
    let Some(ConfigDuration(interval)) = arguments.watch else {
        io::stdout().write_all(render_status(&client, &arguments)?.as_bytes())?;
        return Ok(ExitCode::SUCCESS);
    };
    let terminal = Term::stdout();
    let is_redrawn = terminal.is_term() && !arguments.json;
    loop {
        // The gateway may be restarting, so an error does not end the watch.
        let result =
            render_status(&client, &arguments).map_err(|error| format!("error: {error:#}"));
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

fn render_status(client: &AdminClient, arguments: &Arguments) -> anyhow::Result<String> {
    let mut cluster: ClusterStatus = client.fetch_json("/cluster")?;
    if arguments.json {
        return Ok(serde_json::to_string(&cluster)? + "\n");
    }
    let mut output = Vec::new();
    let time = jiff::Timestamp::now().strftime("%F %T UTC");
    writeln!(output, "Cluster as seen by {} at {time}", cluster.reporter)?;
    write_warnings(&mut output, &cluster)?;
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
        ],
        cluster.gateways.iter().map(format_gateway),
    )?;
    writeln!(output)?;
    let services = cluster.services.iter().map(|service| {
        [
            service.name.clone(),
            format_list(&service.addresses),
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

fn write_warnings(output: &mut impl Write, cluster: &ClusterStatus) -> io::Result<()> {
    for entry in cluster.iter_differing_gateways() {
        writeln!(
            output,
            "warning: the shared settings of {} differ from those of {}",
            entry.info.data_address, cluster.reporter
        )?;
    }
    for service in (cluster.services.iter()).filter(|service| service.active_backend_count == 0) {
        writeln!(
            output,
            "warning: the service {} has no active backend",
            escape_controls(&service.name)
        )?;
    }
    Ok(())
}

fn format_gateway(entry: &GatewayEntry) -> [String; 12] {
    let mut row = std::array::from_fn(|_| "-".to_owned());
    row[0] = entry.info.data_address.to_string();
    row[1] = format!("{:?}", entry.info.state).to_lowercase();
    match &entry.summary {
        Some(_) if entry.summary_age_s > MAX_SUMMARY_AGE_S => {
            row[1] = format!("silent {:.0}s", entry.summary_age_s)
        }
        Some(summary) => {
            let mark_sealing_key = |&id: &u16| {
                format!(
                    "{id}{}",
                    if id == summary.sealing_key_id {
                        "*"
                    } else {
                        ""
                    }
                )
            };
            row[2..].clone_from_slice(&[
                format_uptime(summary.uptime_s),
                summary.leased_endpoint_count.to_string(),
                summary.cached_flow_count.to_string(),
                summary.packets_per_s.to_string(),
                summary.new_flows_per_s.to_string(),
                summary.recoveries_per_s.to_string(),
                summary.drops_per_s.to_string(),
                format!("{}%", summary.cpu_percent),
                format_list(summary.key_ids.iter().map(mark_sealing_key)),
                summary.version.clone(),
            ]);
        }
        None => {}
    }
    row
}

fn format_uptime(seconds: u64) -> String {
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
        format_list(
            entry
                .weights
                .iter()
                .map(|(name, weight)| format!("{name}={weight}")),
        ),
    ]
}
