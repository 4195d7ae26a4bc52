//! `pumice resilient-routes`.

use std::future::poll_fn;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use pumice_io::tun::{RoutingMonitor, copy_resilient_routes, delete_resilient_routes};
use pumice_io::{ReadReadiness, get_resource_usage};
use tokio::time::{sleep, timeout};

use super::endpoint_runtime::{run_with_stop_count, wait_for_signals};

/// After a failure, the routes are copied again this often even if nothing changes.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// While routes keep changing, the copying pauses for this multiple of its CPU time.
const PAUSE_FACTOR: u32 = 2;
/// A failover has about 50 ms between BFD and a client's retransmission.
const MAX_PAUSE: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
#[command(after_help = "\
BIRD installs multipath routes that move up to half of all flows when one next hop leaves.
This command copies each route of a table to the main table, with a resilient next-hop group.
It needs CAP_NET_ADMIN and Linux 5.13. SIGTERM or Ctrl-C deletes the copies. After SIGKILL
they stay, and the next process continues with them.

Example:
  pumice resilient-routes --table 74")]
pub struct Arguments {
    /// The kernel table to which the routing daemon exports the gateways' routes
    #[arg(long, value_name = "NUMBER", default_value_t = 74, value_parser = parse_table)]
    table: u32,
}

fn parse_table(text: &str) -> anyhow::Result<u32> {
    pumice_node::config::check_routing_table(text.parse()?).map_err(anyhow::Error::msg)
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    // Every failover waits for this thread. Without the privilege, it only reacts later on a busy router.
    let _ = pumice_io::set_realtime_priority(0);
    run_with_stop_count(async |stop_count| {
        let result = tokio::select! {
            result = copy_changes(arguments.table) => result,
            () = wait_for_signals(stop_count, 1) => Ok(()),
        };
        // Copies that nothing updates would keep a dead gateway in use.
        delete_resilient_routes().context("cannot delete the resilient routes")?;
        result
    })
}

async fn copy_changes(table: u32) -> anyhow::Result<()> {
    let monitor = RoutingMonitor::open()?;
    let notifications = ReadReadiness::register(&monitor)?;
    tracing::info!(table, "copying routes");
    loop {
        let start_cpu_time = get_resource_usage().cpu_time;
        let wait_limit = match copy_resilient_routes(table) {
            Ok(true) => Duration::MAX,
            Ok(false) => Duration::ZERO,
            Err(error) if error.kind() == std::io::ErrorKind::PermissionDenied => {
                return Err(error).context("cannot change routes, which needs CAP_NET_ADMIN");
            }
            Err(error) => {
                tracing::warn!(%error, "cannot copy a route");
                RETRY_INTERVAL
            }
        };
        let cpu_time = get_resource_usage().cpu_time - start_cpu_time;
        sleep((cpu_time * PAUSE_FACTOR).min(MAX_PAUSE)).await;
        let change = poll_fn(|context| notifications.poll_ready(context));
        if let Ok(guard) = timeout(wait_limit, change).await {
            guard?.clear_ready();
        }
        monitor.take_changes();
    }
}
