//! `pumice flows`.

use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use pumice_node::admin::{
    AdminClient, CloseOutcome, FlowEntry, FlowQuery, MAX_CLOSE_REQUEST_LENGTH,
};
use pumice_node::config::Prefix;

use super::admin_arguments::AdminArguments;
use crate::table::{format_list, write_table};

/// A longer list is printed as several tables, so that memory does not grow with it.
const TABLE_LENGTH: usize = 10_000;
pub const PARTIAL_DIRECTORY_WARNING: &str = "this gateway may not hear every endpoint, and the flows of such endpoints are missing; ask another gateway";

#[derive(clap::Args)]
#[command(after_help = "\
The gateway asks every inside endpoint, so the list has the flows of the whole cluster, idle ones too.
With --close, the exit status is 1 unless every endpoint has answered and every match is closed.

Examples:
  pumice flows --config gateway.toml --service web
  pumice flows --address 198.51.100.7 --close
  pumice flows --address 203.0.113.1 --port 40000 --json --limit 0")]
#[command(group = clap::ArgGroup::new("filter").multiple(true).args(["address", "port", "endpoint", "underlay", "service", "protocol"]))]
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
    /// Only flows of this protocol: tcp, udp or icmp
    #[arg(long)]
    protocol: Option<pumice_wire::Protocol>,
    /// Count the matching flows, ask, and reset them. It needs a filter
    #[arg(long, requires = "filter")]
    close: bool,
    /// With --close: do not ask
    #[arg(long, short, requires = "close")]
    yes: bool,
    /// List this gateway's cache of flows between agents instead
    #[arg(long, conflicts_with = "close")]
    cached: bool,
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
    let mut query = FlowQuery {
        address: arguments.address,
        port: arguments.port,
        endpoint: arguments.endpoint,
        service: arguments.service,
        underlay: arguments.underlay,
        protocol: arguments.protocol,
        cursor: None,
    };
    let limit = arguments.limit;
    let mut remaining_count = if limit == 0 { usize::MAX } else { limit };
    let mut output = BufWriter::new(io::stdout().lock());
    let (mut pending_flows, mut handles) = (Vec::new(), BTreeSet::new());
    let (mut silent_endpoints, mut is_truncated) = (BTreeSet::new(), false);
    let (mut may_lack_endpoints, mut ambiguous_count) = (false, 0);
    loop {
        let mut page = match arguments.cached {
            true => client.fetch_flows(&query)?,
            false => client.fetch_held_flows(&query)?,
        };
        silent_endpoints.append(&mut page.silent_endpoints);
        may_lack_endpoints |= page.may_lack_endpoints;
        if !arguments.cached {
            ambiguous_count += (page.flows.iter())
                .filter(|entry| entry.handle.is_none())
                .count();
        }
        if arguments.close {
            handles.extend(page.flows.iter().filter_map(|entry| entry.handle.clone()));
        }
        is_truncated |= page.flows.len() > remaining_count;
        page.flows.truncate(remaining_count);
        remaining_count -= page.flows.len();
        pending_flows.append(&mut page.flows);
        let is_last = is_truncated && !arguments.close || page.next_cursor.is_none();
        if is_last || pending_flows.len() >= TABLE_LENGTH {
            write_flows(
                &mut output,
                &std::mem::take(&mut pending_flows),
                arguments.json,
            )?;
        }
        if is_last {
            break;
        }
        query.cursor = page.next_cursor;
    }
    if is_truncated {
        eprintln!("More than {limit} flows match; use --limit or a filter.");
    }
    if !silent_endpoints.is_empty() {
        eprintln!(
            "warning: the flows of these endpoints are missing, because they are out of lease, did not answer or have version 0.3: {}",
            format_list(&silent_endpoints)
        );
    }
    if may_lack_endpoints {
        eprintln!("warning: {PARTIAL_DIRECTORY_WARNING}");
    }
    if ambiguous_count > 0 {
        eprintln!(
            "warning: {ambiguous_count} flows may belong to another service that has had their address or their backend's port; --close skips them unless they are selected without --service"
        );
    }
    if !arguments.close {
        return Ok(ExitCode::SUCCESS);
    }
    close_flows(&client, Vec::from_iter(handles), arguments.yes)?;
    let is_incomplete = !silent_endpoints.is_empty() || may_lack_endpoints || ambiguous_count > 0;
    Ok(ExitCode::from(u8::from(is_incomplete)))
}

fn close_flows(
    client: &AdminClient,
    handles: Vec<String>,
    is_confirmed: bool,
) -> anyhow::Result<()> {
    eprintln!("Matching flows: {}.", handles.len());
    if !is_confirmed && !handles.is_empty() {
        eprint!("Reset them? [y/N] ");
        let mut answer = String::new();
        io::stdin().read_line(&mut answer)?;
        ensure!(
            matches!(&*answer.trim().to_ascii_lowercase(), "y" | "yes"),
            "nothing was closed; answer `y`, or give --yes"
        );
    }
    let mut total = CloseOutcome::default();
    for chunk in handles.chunks(MAX_CLOSE_REQUEST_LENGTH) {
        let mut outcome = (client.close_flows(chunk.to_vec()))
            .with_context(|| format!("only {} flows are known to be closed", total.closed_count))?;
        total.closed_count += outcome.closed_count;
        total.silent_endpoints.append(&mut outcome.silent_endpoints);
    }
    eprintln!("Closed flows: {}.", total.closed_count);
    ensure!(
        total.silent_endpoints.is_empty(),
        "these endpoints have not confirmed the order: {}",
        format_list(&total.silent_endpoints)
    );
    Ok(())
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
            (entry.idle_ms).map_or("-".into(), |millis| {
                format!("{:.1}s", millis as f64 / 1000.0)
            }),
            entry.protocol.to_string(),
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
            "PROTOCOL",
        ],
        rows,
    )?;
    output.flush()
}
