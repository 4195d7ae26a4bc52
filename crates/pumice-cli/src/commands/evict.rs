//! `pumice evict`.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::process::ExitCode;

use anyhow::{Context, bail};
use pumice_gateway::EvictionPreview;
use pumice_node::admin::{AdminClient, EvictionRequest};

use super::admin_arguments::{AdminArguments, CHANGE_TIMEOUT};
use super::flows::PARTIAL_DIRECTORY_WARNING;
use crate::table::{escape_controls, format_list};

#[derive(clap::Args)]
#[command(after_help = "\
The order reaches every gateway, and applies to the present processes only.
A process that was only paused or cut off exits when it returns, and a new one starts normally.
The exit status is 2 if the order is refused, and 1 if a running gateway has not acknowledged it.

Examples:
  pumice evict --endpoint 7 --dry-run
  pumice evict --zone a
  pumice evict --gateway 10.1.0.6:7400 --admin 10.1.0.5:7402 --token-file admin.token")]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    /// Print the processes and the number of their flows, and change nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    admin: AdminArguments,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Target {
    /// An inside endpoint's identifier
    #[arg(long, value_name = "ID")]
    endpoint: Option<NonZeroU32>,
    /// A gateway's data address
    #[arg(long, value_name = "IP:PORT")]
    gateway: Option<SocketAddr>,
    /// A zone, with all its gateways and inside endpoints
    #[arg(long, value_name = "NAME", value_parser = pumice_config::parse_name)]
    zone: Option<String>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Target {
        endpoint,
        gateway,
        zone,
    } = arguments.target;
    let request = (endpoint.map(|id| EvictionRequest::Endpoint(id.get())))
        .or(gateway.map(EvictionRequest::Gateway))
        .or(zone.map(EvictionRequest::Zone))
        .context("expected a target")?;
    let client = AdminClient {
        timeout: CHANGE_TIMEOUT,
        ..arguments.admin.create_client()?
    };
    let outcome = match client.evict(&request, arguments.dry_run) {
        Err(error) if error.get_status_code() == Some(422) => {
            let error = anyhow::Error::new(error);
            eprintln!("error: nothing changed: {}", error.root_cause());
            return Ok(ExitCode::from(crate::EXIT_BAD_INPUT));
        }
        result => result.context("the eviction is not confirmed")?,
    };
    if outcome.processes == EvictionPreview::default() {
        eprintln!("warning: this gateway knows no such process, or it has already departed");
    }
    if arguments.dry_run && outcome.may_lack_endpoints {
        eprintln!("warning: {PARTIAL_DIRECTORY_WARNING}");
    }
    if let Some(cause) = outcome.save_failure.as_deref().map(escape_controls) {
        eprintln!("warning: the gateway has not saved the eviction: {cause}");
    }
    let mut stdout = io::stdout().lock();
    write_processes(&mut stdout, &outcome.processes)?;
    if !outcome.lagging_peers.is_empty() {
        bail!(
            "the eviction is in force, but these gateways do not have it yet: {}",
            format_list(&outcome.lagging_peers)
        );
    }
    match arguments.dry_run {
        true => writeln!(stdout, "Dry run; nothing changed.")?,
        false => writeln!(stdout, "The eviction is in force at every live gateway.")?,
    }
    Ok(ExitCode::SUCCESS)
}

fn write_processes(output: &mut impl Write, processes: &EvictionPreview) -> io::Result<()> {
    let describe = |is_heard| if is_heard { "still heard" } else { "silent" };
    for gateway in &processes.gateways {
        let state = describe(gateway.is_heard);
        writeln!(output, "gateway {}: {state}", gateway.address)?;
    }
    let mut flow_count = 0;
    for endpoint in &processes.endpoints {
        let (id, address, state) = (endpoint.id, endpoint.address, describe(endpoint.is_heard));
        let count = endpoint.flow_count;
        writeln!(output, "endpoint {id} at {address}: {state}, {count} flows")?;
        flow_count += u64::from(count);
    }
    writeln!(
        output,
        "Total: {} gateways, {} endpoints, {flow_count} flows.",
        processes.gateways.len(),
        processes.endpoints.len()
    )
}
