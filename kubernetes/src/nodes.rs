//! What Pumice reads from a Node.

use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use k8s_openapi::api::core::v1::Node;
use kube::{Api, ResourceExt};

use crate::settings::Settings;
use crate::watches::ApiServer;

const ZONE_LABEL: &str = "topology.kubernetes.io/zone";
const OUT_OF_SERVICE_TAINT: &str = "node.kubernetes.io/out-of-service";
/// The flows of a restarting agent stall meanwhile.
const RESTART_TIMEOUT: Duration = Duration::from_secs(1);
const FIRST_START_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The name of this node
    #[arg(long, value_name = "NAME")]
    pub node_name: String,
    /// The address of this node
    #[arg(long, value_name = "IP")]
    pub node_address: IpAddr,
}

impl NodeArguments {
    /// Fetches this node's zone and saves it in `state_directory`, whose copy serves while the API server is
    /// down. It fails for a node that is out of service, whose processes the controller would evict.
    pub fn load_zone(
        &self,
        server: &ApiServer,
        state_directory: &Path,
    ) -> anyhow::Result<Option<String>> {
        let (name, path) = (&self.node_name, state_directory.join("zone"));
        let saved_zone = std::fs::read_to_string(&path).ok();
        let timeout = (saved_zone.as_ref()).map_or(FIRST_START_TIMEOUT, |_| RESTART_TIMEOUT);
        let api = Api::<Node>::all(server.client.clone());
        let zone = match (server.send_request(timeout, api.get_opt(name)), saved_zone) {
            (Ok(node), _) => {
                let node = node.with_context(|| format!("the Node {name} is deleted"))?;
                ensure!(is_in_service(&node), "the Node {name} is out of service");
                let zone = node.labels().get(ZONE_LABEL).cloned().unwrap_or_default();
                crate::files::save_file(&path, &zone)?;
                zone
            }
            (Err(error), Some(zone)) => {
                tracing::warn!(zone, "using the saved zone: {error:#}");
                zone
            }
            (Err(error), None) => {
                return Err(error.context(format!("cannot fetch the Node {name}")));
            }
        };
        Ok(Some(zone).filter(|zone| !zone.is_empty()))
    }
}

fn is_in_service(node: &Node) -> bool {
    let mut taints = node.spec.iter().flat_map(|spec| &spec.taints).flatten();
    taints.all(|taint| taint.key != OUT_OF_SERVICE_TAINT)
}

/// The addresses in `nodeSubnet` of those `nodes` that are in service, in order.
pub fn list_node_addresses<'a>(
    settings: &Settings,
    nodes: impl Iterator<Item = &'a Node>,
) -> Vec<IpAddr> {
    let entries = (nodes.filter(|node| is_in_service(node)))
        .flat_map(|node| node.status.as_ref()?.addresses.as_ref())
        .flatten();
    let mut addresses: Vec<IpAddr> = (entries.filter_map(|entry| entry.address.parse().ok()))
        .filter(|ip| settings.node_subnet.0.contains(ip))
        .collect();
    addresses.sort();
    addresses.dedup();
    addresses
}

/// Drops the large fields that nothing reads.
pub fn prune_node(node: &mut Node) {
    if let Some(status) = &mut node.status {
        (status.images, status.conditions) = (None, None);
    }
}
