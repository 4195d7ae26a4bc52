//! Evicting the processes of nodes that are deleted or out of service, which resets their clients at once.

use std::collections::BTreeSet;
use std::net::IpAddr;

use k8s_openapi::api::core::v1::Node;
use kube::Api;
use kube::api::ListParams;
use pumice_node::admin::{ClusterStatus, EvictionRequest};

use super::{Arguments, Context, REQUEST_TIMEOUT};
use crate::nodes::list_node_addresses;

pub fn evict_absent_nodes(context: &Context, arguments: &Arguments) -> anyhow::Result<()> {
    let status: ClusterStatus =
        (context.gateways).read_from_any(|own| own.fetch_json("/cluster"))?;
    let list_requests = |node_addresses: &[IpAddr]| {
        let is_absent = |ip: IpAddr| node_addresses.binary_search(&ip).is_err();
        let endpoints = Vec::from_iter(status.endpoints.iter().filter(|endpoint| {
            context.settings.is_own_endpoint(endpoint.endpoint_id)
                && matches!(&*endpoint.state, "leased" | "lapsed")
                && is_absent(endpoint.underlay.ip())
        }));
        let mut hosts = BTreeSet::from_iter(endpoints.iter().map(|own| own.underlay.ip()));
        // Gateways remember a lost peer for longer than the agents of its node.
        if arguments.has_gateways_on_nodes {
            let lost_hosts = status.lost_gateways.iter().map(|address| address.ip());
            let node_subnet = context.settings.node_subnet.0;
            hosts.extend(lost_hosts.filter(|ip| node_subnet.contains(ip) && is_absent(*ip)));
        }
        // The gateways come first, since the eviction of an endpoint waits for each that counts as running.
        let gateway_requests = (status.gateways.iter())
            .map(|gateway| gateway.info.data_address)
            .chain(status.lost_gateways.iter().copied())
            .filter(|address| hosts.contains(&address.ip()) && *address != status.reporter)
            .map(EvictionRequest::Gateway);
        let endpoint_requests =
            (endpoints.iter()).map(|own| EvictionRequest::Endpoint(own.endpoint_id));
        Vec::from_iter(gateway_requests.chain(endpoint_requests))
    };
    if list_requests(&context.list_node_addresses()).is_empty() {
        return Ok(());
    }
    // The watch may lack a node that has just joined. A list that follows the status cannot.
    let api = Api::<Node>::all(context.server.client.clone());
    let nodes = (context.server).send_request(REQUEST_TIMEOUT, api.list(&ListParams::default()))?;
    let client = context.gateways.create_change_client();
    for request in list_requests(&list_node_addresses(&context.settings, nodes.iter())) {
        client.evict(&request, false)?;
        tracing::warn!(
            ?request,
            "evicted a process whose node is deleted or out of service"
        );
    }
    Ok(())
}
