//! Connections to the API server that end without a FIN or an RST, as when its host loses power.

use pumice_io::Signal;
use pumice_testbed::{Namespace, wait_until};
use serde_json::json;

use crate::site::Site;
use crate::site::echo::{Connection, wait_for_refusal};
use crate::tracking::{NODE_INDEX, create_pod};
use crate::{fetch_leader, wait_for_addresses};

const SERVICE_OPTIONS: &str = "--type LoadBalancer --port 80 --target-port 8080";

/// Drops the packets of the connections that `namespace` has to the API server. Later ones pass.
fn blackhole_api_connections(namespace: &Namespace) {
    namespace.run("nft add table inet outage");
    namespace.run("nft add chain inet outage input { type filter hook input priority 0; }");
    for line in namespace
        .run("ss -Htn state established dport = :6443")
        .lines()
    {
        let address = line.split_whitespace().nth(2).unwrap();
        let (_, port) = address.rsplit_once(':').unwrap();
        namespace.run(&format!(
            "nft add rule inet outage input tcp sport 6443 tcp dport {port} drop"
        ));
    }
}

#[test]
fn silent_watches_are_replaced_and_undo_no_change() {
    let Some(site) = Site::start() else {
        return;
    };
    site.install_chart(json!({"pool": ["10.1.0.128/29"]}));
    create_pod(&site, "web", "");
    site.run_kubectl(&format!("expose pod web --name private {SERVICE_OPTIONS}"));
    let private_address = wait_for_addresses(&site, "private")[0];
    Connection::wait_for(&site.outside, private_address, |_| true);

    // The standby is elected sooner than the timeout of a watch.
    let leader = fetch_leader(&site);
    let mut controllers = site.list_pods("pumice-controller").into_iter();
    let standby = controllers.find(|name| *name != leader).unwrap();
    blackhole_api_connections(&site.get_pod_namespace(&standby));
    site.run_kubectl(
        r#"patch service private --patch {"spec":{"loadBalancerSourceRanges":["10.1.0.1/32"]}}"#,
    );
    wait_for_refusal(&site.outside, private_address);
    {
        let mut pods = site.pods.lock().unwrap();
        let pod = pods.get_mut(&leader).unwrap();
        pod.is_held = true;
        pod.process.as_mut().unwrap().send_signal(Signal::TERM);
    }
    wait_until("the standby is elected", || fetch_leader(&site) == standby);
    site.run_kubectl(&format!("expose pod web --name second {SERVICE_OPTIONS}"));
    wait_for_addresses(&site, "second");
    let output = (site.pods.lock().unwrap()[&standby].process.as_ref())
        .unwrap()
        .read_output();
    let change_count = output.matches("changed the cluster configuration").count();
    assert!(change_count <= 1, "expected only `second`:\n{output}");

    blackhole_api_connections(&site.get_pod_namespace(&standby));
    blackhole_api_connections(&site.nodes[NODE_INDEX].namespace);
    create_pod(&site, "later", "");
    site.run_kubectl(&format!("expose pod later {SERVICE_OPTIONS}"));
    let address = wait_for_addresses(&site, "later")[0];
    Connection::wait_for(&site.outside, address, |own| own.server_name == "later");
}

#[test]
fn former_leader_exits_instead_of_resuming_with_its_cache() {
    let Some(site) = Site::start() else {
        return;
    };
    site.install_chart(json!({}));
    wait_until("a controller leads", || !fetch_leader(&site).is_empty());
    let leader = fetch_leader(&site);
    let mut process = {
        let mut pods = site.pods.lock().unwrap();
        let pod = pods.get_mut(&leader).unwrap();
        pod.is_held = true;
        pod.process.take().unwrap()
    };
    process.wait_for_output("this controller is the leader");
    process.send_signal(Signal::STOP);
    wait_until("the standby is elected", || fetch_leader(&site) != leader);
    process.send_signal(Signal::CONT);
    assert!(!process.wait_for_exit().success());
}
