//! `pumice-kubernetes controller`. It is not in the data path, and keeps no state of its own.

mod allocation;
mod credentials;
mod egress;
mod election;
mod eviction;
mod gateways;
mod reports;
mod update;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use k8s_openapi::api::core::v1::{Node, Service};
use kube::runtime::reflector::Store;
use pumice_node::admin::AdminToken;
use pumice_node::config::SharedKeys;

use self::allocation::allocate_addresses;
use self::election::Election;
use self::gateways::Gateways;
use self::reports::Reports;
use self::update::{Entries, Refusals, Verdict};
use crate::nodes::{list_node_addresses, prune_node};
use crate::probes::serve_probes;
use crate::service_spec::BalancedService;
use crate::settings::Settings;
use crate::watches::{ApiServer, RESYNC_INTERVAL, Watches, is_synced};

/// The pause after a failure, and between a standby controller's checks of the election.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The field manager, and the source of Events.
const CONTROLLER_NAME: &str = "pumice-controller";

#[derive(clap::Args)]
pub struct Arguments {
    /// The chart's settings
    #[arg(long, value_name = "FILE")]
    settings: PathBuf,
    /// The cluster's key file
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// The token of the gateways' admin API
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// The Secret in this pod's namespace that gets the agents' credentials
    #[arg(long, value_name = "NAME")]
    credential_secret: String,
    /// The Lease in this pod's namespace that names the leader
    #[arg(long, value_name = "NAME")]
    lease: String,
    /// The name of this pod
    #[arg(long, value_name = "NAME")]
    pod_name: String,
    /// Where to answer /live and /ready
    #[arg(long, value_name = "IP:PORT")]
    probe_address: SocketAddr,
    /// The gateways run on the nodes, so evict each lost one in `nodeSubnet` that has no node in service
    #[arg(long)]
    has_gateways_on_nodes: bool,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let settings = Settings::load(&arguments.settings)?;
    let gateways = Gateways::new(&settings, AdminToken::load(&arguments.token_file)?);
    pumice_node::keys::load_keys(&arguments.key_file)?;
    let server = ApiServer::new()?;
    let election = Election::start(&server, &arguments.lease, &arguments.pod_name)?;
    serve_probes(arguments.probe_address, || true)?;
    while !election.is_leader() {
        std::thread::sleep(RETRY_INTERVAL);
    }
    // A list that follows the election has every change that a former leader has applied.
    let watches = Watches::new();
    let services = watches.add_watch(&server, None, |_: &mut Service| {});
    let nodes = watches.add_watch(&server, None, prune_node);
    while !(is_synced(&services) && is_synced(&nodes)) {
        watches.wait_for_change(RETRY_INTERVAL);
    }
    let context = Context {
        settings,
        server,
        election,
        gateways,
        services,
        nodes,
    };
    // An eviction can take seconds, and so has its own thread.
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let publish = || credentials::publish_credentials(&context, arguments);
            context.repeat_as_leader(publish, || std::thread::sleep(RESYNC_INTERVAL))
        });
        scope.spawn(|| {
            let wait = || context.wait_for_node_change();
            context.repeat_as_leader(|| eviction::evict_absent_nodes(&context, arguments), wait)
        });
        let (mut refusals, mut reports) = (Refusals::default(), Reports::default());
        let mut known = None;
        context.repeat_as_leader(
            || context.reconcile(&mut known, &mut refusals, &mut reports),
            || _ = watches.wait_for_change(RESYNC_INTERVAL),
        )
    })
}

/// What the controller's threads share.
struct Context {
    settings: Settings,
    server: ApiServer,
    election: Election,
    gateways: Gateways,
    services: Store<Service>,
    nodes: Store<Node>,
}

impl Context {
    /// Alternates between `action` and `wait` while this process is the leader, and retries a failed `action`.
    fn repeat_as_leader(
        &self,
        mut action: impl FnMut() -> anyhow::Result<()>,
        wait: impl Fn(),
    ) -> ! {
        let mut last_message = String::new();
        loop {
            match self.election.is_leader().then(&mut action) {
                Some(Ok(())) => {
                    last_message.clear();
                    wait();
                    continue;
                }
                Some(Err(error)) if last_message != format!("{error:#}") => {
                    last_message = format!("{error:#}");
                    tracing::warn!("{last_message}");
                }
                _ => {}
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    }

    fn list_node_addresses(&self) -> Vec<std::net::IpAddr> {
        list_node_addresses(&self.settings, self.nodes.state().iter().map(Arc::as_ref))
    }

    fn wait_for_node_change(&self) {
        let (start_time, addresses) = (Instant::now(), self.list_node_addresses());
        while start_time.elapsed() < RESYNC_INTERVAL && self.list_node_addresses() == addresses {
            std::thread::sleep(RETRY_INTERVAL);
        }
    }

    /// Makes the gateways' entries match the Services and the egress rules, and reports the outcome. `known` has the
    /// gateways' last known entries and foreign keys, which show the pending edits while no gateway answers.
    fn reconcile(
        &self,
        known: &mut Option<(Entries, SharedKeys)>,
        refusals: &mut Refusals,
        reports: &mut Reports,
    ) -> anyhow::Result<()> {
        let fetched = self.gateways.fetch_config();
        let objects = self.services.state();
        let services = (objects.iter()).filter_map(|own| BalancedService::new(&self.settings, own));
        let services = Vec::from_iter(services);
        let mut report_failure = |known: &Option<(Entries, SharedKeys)>, error: &anyhow::Error| {
            let entries = known.as_ref().map(|(current, foreign_keys)| {
                let allocation =
                    allocate_addresses(&self.settings, &services, current, foreign_keys);
                (current, allocation.desired)
            });
            let is_pending = |owner: &str| {
                (entries.as_ref()).is_some_and(|(current, desired)| {
                    current.get_services(owner) != desired.get_services(owner)
                })
            };
            reports.report_failure(&self.server, &services, is_pending, error);
        };
        let (keys, mut version) = fetched.inspect_err(|error| report_failure(known, error))?;
        let (current, foreign_keys) = known.insert(Entries::extract(&self.settings, keys));
        let mut allocation = allocate_addresses(&self.settings, &services, current, foreign_keys);
        let node_addresses = self.list_node_addresses();
        egress::add_egress_entries(&self.settings, &node_addresses, &mut allocation.desired);
        let mut put = |entries: &Entries| {
            // The version was read before this check, so a successor's change makes the request fail.
            ensure!(
                self.election.is_leader(),
                "this controller is no longer the leader"
            );
            (self.gateways).put_config(entries.merge_into(foreign_keys), &mut version)
        };
        let mut apply_changes = || {
            if let Some(entries) = allocation.restored.take()
                && let Verdict::Accepted = put(&entries)?
            {
                *current = entries;
            }
            refusals.apply_changes(Instant::now(), current, &allocation.desired, &mut put)
        };
        if let Err(error) = apply_changes() {
            if !gateways::is_version_mismatch(&error) {
                report_failure(known, &error);
            }
            return Err(error);
        }
        allocation.causes.extend(refusals.iter_causes());
        reports.report_services(&self.server, &services, current, &allocation)
    }
}
