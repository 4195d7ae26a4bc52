//! `pumice flows`.

use std::io::{self, BufWriter, Write};
use std::process::ExitCode;

use pumice_node::admin::{FlowEntry, FlowQuery};
use pumice_node::config::Prefix;

use super::admin_arguments::AdminArguments;
use crate::table::write_table;

/// A longer list is printed as several tables, so that memory does not grow with it.
const TABLE_LENGTH: usize = 10_000;

#[derive(clap::Args)]
#[command(after_help = "\
A gateway caches the flows that have recently sent through it. Idle flows are only at their endpoints.

Examples:
  pumice flows --config gateway.toml --service web
  pumice flows --address 203.0.113.1 --port 40000 --json --limit 0")]
pub struct Arguments {
    /// Only flows with an inner address in this prefix, before or after translation
    #[arg(long, value_name = "IP[/LENGTH]", value_parser = |text: &str| Prefix::try_from(text.to_owned()))]
    address: Option<Prefix>,
    /// Only flows with this inner port; with --address, on that address
    #[arg(long)]
    port: Option<u16>,
    /// Only flows of this inside endpoint
    #[arg(long, value_name = "ID")]
    endpoint: Option<u32>,
    /// Only flows whose device or outside server sends from this prefix, after any NAT
    #[arg(long, value_name = "IP[/LENGTH]", value_parser = |text: &str| Prefix::try_from(text.to_owned()))]
    underlay: Option<Prefix>,
    /// Only flows to this service
    #[arg(long, value_name = "NAME")]
    service: Option<String>,
    /// The most flows to print; 0 prints all
    #[arg(long, value_name = "COUNT", default_value = "100")]
    limit: usize,
    /// Print one JSON object for each flow
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    admin: AdminArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let client = arguments.admin.create_client()?;
    let Arguments {
        address,
        port,
        endpoint,
        service,
        limit,
        ..
    } = arguments;
    let mut query = FlowQuery {
        address,
        port,
        endpoint,
        service,
        underlay: arguments.underlay,
        cursor: None,
    };
    let mut remaining_count = if limit == 0 { usize::MAX } else { limit };
    let mut output = BufWriter::new(io::stdout().lock());
    let mut pending_flows = Vec::new();
    loop {
        let mut page = client.fetch_flows(&query)?;
        let is_truncated = page.flows.len() > remaining_count;
        page.flows.truncate(remaining_count);
        remaining_count -= page.flows.len();
        pending_flows.append(&mut page.flows);
        let is_last = is_truncated || page.next_cursor.is_none();
        if is_last || pending_flows.len() >= TABLE_LENGTH {
            write_flows(
                &mut output,
                &std::mem::take(&mut pending_flows),
                arguments.json,
            )?;
        }
        if is_truncated {
            eprintln!("More than {limit} flows match; use --limit or a filter.");
        }
        if is_last {
            return Ok(ExitCode::SUCCESS);
        }
        query.cursor = page.next_cursor;
    }
}

fn write_flows(output: &mut impl Write, flows: &[FlowEntry], is_json: bool) -> io::Result<()> {
    if is_json {
        for entry in flows {
            writeln!(output, "{}", serde_json::to_string(entry)?)?;
        }
        return output.flush();
    }
    let rows = flows.iter().map(|entry| {
        let flow = &entry.flow;
        [
            flow.source.to_string(),
            flow.destination.to_string(),
            flow.public_source.to_string(),
            flow.opener.to_string(),
            flow.acceptor.to_string(),
            if entry.is_closing { "closing" } else { "open" }.into(),
            format!("{:.1}s", entry.idle_ms as f64 / 1000.0),
        ]
    });
    write_table(
        output,
        [
            "SOURCE",
            "DESTINATION",
            "PUBLIC SOURCE",
            "OPENER",
            "ACCEPTOR",
            "STATE",
            "IDLE",
        ],
        rows,
    )?;
    output.flush()
}
