//! The chart's gateways with `[announce]`. The test sets the router's route, as a routing daemon would.

use pumice_testbed::wait_until;
use serde_json::json;

use crate::site::echo::Connection;
use crate::site::{NODE_COUNT, OUTSIDE_IPS, Site};
use crate::{build_pod, parse_ip, wait_for_addresses};

/// It is outside the nodes' subnet, so only a route leads to it.
const SERVICE_IP: &str = "192.0.2.128";

#[test]
fn gateways_announce_a_service_address_until_they_are_killed() {
    let Some(site) = Site::start() else {
        return;
    };
    site.install_chart(json!({
        "pool": [format!("{SERVICE_IP}/29")],
        "gateways": {"config": "[announce]"},
    }));
    wait_until("the namespace has a service account", || {
        site.run_kubectl("get serviceaccounts").contains("default")
    });
    let mut pod = build_pod(json!({"app": "web"}));
    (pod["apiVersion"], pod["kind"], pod["metadata"]["name"]) =
        (json!("v1"), json!("Pod"), json!("web"));
    pod["spec"]["nodeName"] = json!(site.nodes[2].name);
    site.control_plane.apply_object(pod);
    site.run_kubectl("expose pod web --type LoadBalancer --port 80 --target-port 8080");
    let address = wait_for_addresses(&site, "web")[0];
    assert_eq!(address.ip(), parse_ip(SERVICE_IP));
    wait_for_announcements(&site, [true; NODE_COUNT]);

    set_next_hop(&site, 0);
    let mut connection = Connection::wait_for(&site.outside, address, |own| {
        own.client_ip == parse_ip(OUTSIDE_IPS[0])
    });
    connection.exchange_bytes().unwrap();

    let gateway_name = &site.list_pods("pumice-gateway")[0];
    site.kill_pod(gateway_name);
    wait_for_announcements(&site, [false, true, true]);
    set_next_hop(&site, 1);
    connection.exchange_bytes().unwrap();

    site.restart_pod(gateway_name);
    wait_for_announcements(&site, [true; NODE_COUNT]);
    set_next_hop(&site, 0);
    connection.exchange_bytes().unwrap();
}

/// Waits until each node's table 74 has a route to [`SERVICE_IP`], or has none, as `expected` says.
#[track_caller]
fn wait_for_announcements(site: &Site, expected: [bool; NODE_COUNT]) {
    wait_until(&format!("the announcements are {expected:?}"), || {
        let actual = site.nodes.iter().map(|node| {
            // `ip` fails for a table that has never had a route.
            let routes = node.namespace.run("ip route show table all");
            (routes.lines()).any(|line| line.starts_with(SERVICE_IP) && line.contains("table 74 "))
        });
        actual.eq(expected)
    });
}

fn set_next_hop(site: &Site, node_index: usize) {
    let next_hop = &site.nodes[node_index].address;
    (site.router).run(&format!("ip route replace {SERVICE_IP} via {next_hop}"));
}
