//! Evicting the processes of nodes that are deleted or out of service, which resets their clients at once.

use std::collections::BTreeSet;
use std::net::IpAddr;

use k8s_openapi::api::core::v1::Node;
use kube::Api;
use kube::api::ListParams;
use pumice_node::admin::{ClusterStatus, EndpointEntry, EvictionRequest};

use super::{Context, REQUEST_TIMEOUT};
use crate::nodes::list_node_addresses;

pub fn evict_absent_nodes(context: &Context) -> anyhow::Result<()> {
    let mut status: ClusterStatus =
        (context.gateways).read_from_any(|own| own.fetch_json("/cluster"))?;
    let is_absent = |endpoint: &EndpointEntry, node_addresses: &[IpAddr]| {
        context.settings.is_own_endpoint(endpoint.endpoint_id)
            && matches!(&*endpoint.state, "leased" | "lapsed")
            && node_addresses
                .binary_search(&endpoint.underlay.ip())
                .is_err()
    };
    let cached_addresses = context.list_node_addresses();
    (status.endpoints).retain(|endpoint| is_absent(endpoint, &cached_addresses));
    if status.endpoints.is_empty() {
        return Ok(());
    }
    // The watch may lack a node that has just joined. A list that follows the status cannot.
    let api = Api::<Node>::all(context.server.client.clone());
    let nodes = (context.server).send_request(REQUEST_TIMEOUT, api.list(&ListParams::default()))?;
    let node_addresses = list_node_addresses(&context.settings, nodes.iter());
    (status.endpoints).retain(|endpoint| is_absent(endpoint, &node_addresses));

    let hosts = BTreeSet::from_iter(status.endpoints.iter().map(|own| own.underlay.ip()));
    // The gateways come first, since the eviction of an endpoint waits for each that counts as running.
    let gateway_requests = (status.gateways.iter())
        .filter(|gateway| hosts.contains(&gateway.info.data_address.ip()))
        .map(|gateway| gateway.info.data_address)
        .filter(|&address| address != status.reporter)
        .map(EvictionRequest::Gateway);
    let endpoint_requests =
        (status.endpoints.iter()).map(|own| EvictionRequest::Endpoint(own.endpoint_id));
    let client = context.gateways.create_change_client();
    for request in gateway_requests.chain(endpoint_requests) {
        client.evict(&request, false)?;
        tracing::warn!(
            ?request,
            "evicted a process whose node is deleted or out of service"
        );
    }
    Ok(())
}
