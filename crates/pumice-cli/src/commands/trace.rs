//! `pumice trace`.

use std::io::{self, Write};
use std::net::IpAddr;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use pumice_node::admin::{TraceEntry, TraceRequest};

use super::admin_arguments::AdminArguments;
use crate::table::{escape_controls, format_list};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
#[command(after_help = "\
A decision is one of placed, connected, recovered, refused, redirected,
reset and dropped, and has a reason. The packets that an established flow forwards are not printed.

Examples:
  pumice trace --config gateway.toml --client 198.51.100.7
  pumice trace --client 10.0.0.7 --duration 30s --json")]
pub struct Arguments {
    /// A plain client's address, a device's real address, or an inner address
    #[arg(long, value_name = "IP")]
    client: IpAddr,
    /// Stop after this time
    #[arg(long, value_name = "DURATION", default_value = "10m")]
    duration: pumice_config::ConfigDuration,
    /// Print one JSON object for each decision
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    admin: AdminArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let client = arguments.admin.create_client()?;
    let request = TraceRequest {
        id: rand::random(),
        client: arguments.client,
    };
    let (start, mut silent_gateways) = (Instant::now(), None);
    loop {
        let page = client.poll_trace(&request)?;
        if silent_gateways.as_ref() != Some(&page.silent_gateways) {
            match &page.silent_gateways[..] {
                [] => eprintln!("Following {} on every gateway.", request.client),
                addresses => eprintln!(
                    "warning: decisions of these gateways are missing, because they did not answer, have too many traces or have version 0.3: {}",
                    format_list(addresses)
                ),
            }
            silent_gateways = Some(page.silent_gateways);
        }
        for entry in &page.events {
            let line = match arguments.json {
                true => serde_json::to_string(entry)?,
                false => escape_controls(&format_entry(entry)).to_string(),
            };
            writeln!(io::stdout(), "{line}")?;
        }
        if page.skipped_count > 0 {
            eprintln!(
                "warning: {} further decisions are not shown",
                page.skipped_count
            );
        }
        if start.elapsed() >= arguments.duration.0 {
            return Ok(ExitCode::SUCCESS);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn format_entry(entry: &TraceEntry) -> String {
    let flow = entry.protocol.zip(entry.source.zip(entry.destination));
    let parts = [
        Some(format!("{:.3} gateway {}:", entry.time, entry.gateway)),
        flow.map(|(protocol, (source, destination))| {
            format!("{protocol} {source} -> {destination}")
        }),
        entry.underlay.map(|address| format!("from {address}")),
        Some(entry.action.clone()),
        entry.endpoint_id.map(|id| format!("at endpoint {id}")),
        Some(format!("({})", entry.reason)),
        (entry.count > 1).then(|| format!("{} times", entry.count)),
    ];
    Vec::from_iter(parts.into_iter().flatten()).join(" ")
}
