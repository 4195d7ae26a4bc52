//! `pumice-kubernetes agent`: one TUN agent for all Services, one for each egress rule, and the NAT between
//! them and the node's pods.

mod host;
mod plan;
mod pod_identity;
mod pod_interface;
mod routing;
mod ruleset;
mod tunnel;
mod unanswered_flows;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::ensure;
use k8s_openapi::api::core::v1::{Namespace, Node, Pod, Service};
use k8s_openapi::api::discovery::v1::EndpointSlice;
use kube::Api;
use kube::api::ListParams;
use kube::runtime::reflector::Store;
use pumice::EndpointConfig;
use pumice_tun::TunConfig;
use pumice_wire::Protocol;

use self::host::Host;
use self::plan::Plan;
use self::pod_identity::PodIdentity;
pub use self::routing::format_device_name;
use self::tunnel::{Tunnel, build_instance};
use crate::nodes::{NodeArguments, prune_node};
use crate::probes::serve_probes;
use crate::programs::{format_table_deletion, run_nft};
use crate::settings::{DATA_PORT, MAX_GROUP, SERVICE_GROUP, Settings, format_credential_name};
use crate::watches::{ApiServer, RESYNC_INTERVAL, Watches, is_synced};

const PLAN_FILE_NAME: &str = "plan.json";
const API_SERVER_SLICE: &str = "metadata.namespace=default,metadata.name=kubernetes";
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The interval and the timeout of the requests that confirm the egress pods without an identity.
const CONFIRMATION_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    /// The chart's settings
    #[arg(long, value_name = "FILE")]
    settings: PathBuf,
    /// The mount point of the Secret that the controller writes
    #[arg(long, value_name = "DIRECTORY")]
    credential_directory: PathBuf,
    /// Where to answer /live and /ready
    #[arg(long, value_name = "IP:PORT")]
    probe_address: SocketAddr,
    #[command(flatten)]
    state: StateArguments,
    #[command(flatten)]
    node: NodeArguments,
}

#[derive(clap::Args)]
pub struct StateArguments {
    /// A directory of the node, for the files with which the next agent continues
    #[arg(
        long,
        value_name = "DIRECTORY",
        default_value = "/run/pumice-kubernetes"
    )]
    state_directory: PathBuf,
}

impl StateArguments {
    pub fn load_plan(&self) -> anyhow::Result<Plan> {
        Plan::load(&self.state_directory.join(PLAN_FILE_NAME))
    }
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let settings = Settings::load(&arguments.settings)?;
    let (node, state_directory) = (&arguments.node, &arguments.state.state_directory);
    ensure!(
        settings.node_subnet.0.contains(&node.node_address),
        "nodeSubnet: {} lacks this node's address {}",
        settings.node_subnet.0,
        node.node_address
    );
    let server = ApiServer::new()?;
    server.exit_on_signal(async {})?;
    let zone = node.load_zone(&server, state_directory)?;
    let is_removed = |group: &u8| settings.iter_groups().all(|own| own != *group);
    let removed_groups = Vec::from_iter((0..=MAX_GROUP).filter(is_removed));
    // The pods' answers reach a removed group's device only through the former table and its routes.
    let removed_groups = remove_instances(state_directory, removed_groups)?;
    let tunnels = BTreeMap::from_iter(
        settings
            .iter_groups()
            .map(|group| (group, Tunnel::default())),
    );
    let plan_path = state_directory.join(PLAN_FILE_NAME);
    let mut host = Host::restore(&settings, tunnels.clone(), plan_path)?;
    removed_groups.into_iter().for_each(routing::remove_routes);

    for rule in &settings.egress {
        let config = TunConfig {
            route_protocols: rule.list_protocols(),
            ..build_config(arguments, &settings, zone.clone(), rule.id)
        };
        let (tunnel, settings, group) = (tunnels[&rule.id].clone(), settings.clone(), rule.id);
        std::thread::spawn(move || tunnel.keep_agent_running(&settings, group, &config));
    }
    let config = TunConfig {
        listeners: host.list_listeners(),
        accepts_udp: true,
        ..build_config(arguments, &settings, zone, SERVICE_GROUP)
    };
    let (sender, receiver) = mpsc::channel();
    let (tunnel, thread_settings) = (tunnels[&SERVICE_GROUP].clone(), settings.clone());
    let service_thread = std::thread::spawn(move || {
        tunnel.run_agent(&thread_settings, SERVICE_GROUP, config, |offers| {
            _ = sender.send(offers)
        })
    });

    let watches = Watches::new();
    let objects = Objects::watch(&watches, &server, &settings, &node.node_name);
    let probe_objects = objects.clone();
    serve_probes(arguments.probe_address, move || {
        tunnels.values().all(Tunnel::is_ready) && probe_objects.is_synced()
    })?;
    if let Ok(offers) = receiver.recv() {
        let (mut repair_time, mut needs_update) = (Instant::now() + RESYNC_INTERVAL, true);
        let mut confirmation_time = Instant::now();
        while !service_thread.is_finished() {
            let mut plan = host.get_plan().clone();
            if needs_update && objects.is_synced() {
                objects.update_plan(&settings, &mut plan);
                needs_update = false;
            }
            let is_repair_due = repair_time <= Instant::now();
            plan.verify_pods(is_repair_due, PodIdentity::is_deleted, PodIdentity::find);
            if plan.needs_confirmation() && confirmation_time <= Instant::now() {
                confirmation_time = Instant::now() + CONFIRMATION_INTERVAL;
                plan.confirm_egress_pods(&fetch_node_pods(&server, &node.node_name));
            }
            if let Err(error) = host.apply_plan(plan, &offers) {
                tracing::error!("{error:#}");
                needs_update = true;
            }
            if is_repair_due {
                _ = host
                    .repair()
                    .inspect_err(|error| tracing::error!("{error:#}"));
                repair_time = Instant::now() + RESYNC_INTERVAL;
            }
            needs_update |= watches.wait_for_change(RETRY_INTERVAL);
        }
    }
    (service_thread.join()).unwrap_or_else(|cause| std::panic::resume_unwind(cause))
}

/// The current pods of `node_name`, or none if the request fails. A watch cannot show that it is current.
fn fetch_node_pods(server: &ApiServer, node_name: &str) -> Vec<Pod> {
    let api = Api::<Pod>::all(server.client.clone());
    let parameters = ListParams::default().fields(&format!("spec.nodeName={node_name}"));
    (server.send_request(CONFIRMATION_INTERVAL, api.list(&parameters)))
        .inspect_err(|error| {
            tracing::warn!("suspending the egress of pods without an identity: {error:#}");
        })
        .map_or_else(|_| Vec::new(), |list| list.items)
}

fn build_config(
    arguments: &Arguments,
    settings: &Settings,
    zone: Option<String>,
    group: u8,
) -> TunConfig {
    let gateways =
        (settings.gateway_addresses.iter()).map(|&ip| SocketAddr::new(ip, DATA_PORT).into());
    TunConfig {
        endpoint: EndpointConfig {
            gateways: gateways.collect(),
            credential: Some((arguments.credential_directory).join(format_credential_name(group))),
            zone,
            bind: Some(SocketAddr::new(arguments.node.node_address, 0)),
            path_mtu: settings.path_mtu,
            ..EndpointConfig::default()
        },
        instance: build_instance(&arguments.state.state_directory, group),
        routes: Vec::new(),
        route_protocols: vec![Protocol::Tcp],
        listeners: Vec::new(),
        accepts_udp: false,
        queue_count: 1,
        max_batch_delay: Duration::from_millis(1),
        drain_timeout: Duration::ZERO,
    }
}

/// The objects from which the plan derives.
#[derive(Clone)]
struct Objects {
    services: Store<Service>,
    slices: Store<EndpointSlice>,
    pods: Store<Pod>,
    namespaces: Store<Namespace>,
    /// The nodes and the API servers' slice, which only egress rules need.
    hosts: Option<(Store<Node>, Store<EndpointSlice>)>,
}

impl Objects {
    fn watch(watches: &Watches, server: &ApiServer, settings: &Settings, node_name: &str) -> Self {
        let own_name = Some(node_name.to_owned());
        Self {
            services: watches.add_watch(server, None, |_| {}),
            slices: watches.add_watch(server, None, move |slice: &mut EndpointSlice| {
                slice.endpoints.retain(|own| own.node_name == own_name);
                slice.endpoints.shrink_to_fit();
            }),
            pods: watches.add_watch(server, Some(format!("spec.nodeName={node_name}")), |_| {}),
            namespaces: watches.add_watch(server, None, |_| {}),
            hosts: (!settings.egress.is_empty()).then(|| {
                let slices = watches.add_watch(server, Some(API_SERVER_SLICE.into()), |_| {});
                (watches.add_watch(server, None, prune_node), slices)
            }),
        }
    }

    fn is_synced(&self) -> bool {
        is_synced(&self.services)
            && is_synced(&self.slices)
            && is_synced(&self.pods)
            && is_synced(&self.namespaces)
            && (self.hosts.as_ref())
                .is_none_or(|(nodes, slices)| is_synced(nodes) && is_synced(slices))
    }

    fn update_plan(&self, settings: &Settings, plan: &mut Plan) {
        let pods = self.pods.state();
        plan.update_services(
            settings,
            self.services.state().iter().map(Arc::as_ref),
            self.slices.state().iter().map(Arc::as_ref),
            pods.iter().map(Arc::as_ref),
        );
        plan.update_pods(
            settings,
            pods.iter().map(Arc::as_ref),
            self.namespaces.state().iter().map(Arc::as_ref),
        );
        let hosts = (self.hosts.as_ref()).map(|(nodes, slices)| (nodes.state(), slices.state()));
        let (nodes, slices) = hosts.unwrap_or_default();
        plan.update_cluster_hosts(
            settings,
            nodes.iter().map(Arc::as_ref),
            slices.iter().map(Arc::as_ref),
        );
    }
}

/// Resets the flows of `groups`, and removes their devices and state files. Returns the groups that had any.
fn remove_instances(state_directory: &Path, mut groups: Vec<u8>) -> anyhow::Result<Vec<u8>> {
    groups.retain(|&group| {
        build_instance(state_directory, group)
            .get_state_path()
            .exists()
    });
    for &group in &groups {
        pumice_tun::remove_instance(&build_instance(state_directory, group))?;
    }
    Ok(groups)
}

pub fn clean_up(arguments: &StateArguments) -> anyhow::Result<()> {
    remove_instances(&arguments.state_directory, (0..=MAX_GROUP).collect())?;
    // An evicted agent has deleted its state files, but not its routes.
    (0..=MAX_GROUP).for_each(routing::remove_routes);
    for name in [ruleset::TABLE_NAME, ruleset::TIMEOUT_TABLE_NAME] {
        run_nft(&format_table_deletion(name))?;
    }
    // The file is absent if no Service has had a pod here.
    _ = std::fs::remove_file(arguments.state_directory.join(PLAN_FILE_NAME));
    Ok(())
}
