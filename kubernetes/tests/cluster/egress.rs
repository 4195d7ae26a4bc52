//! The destinations of egress rules, and the end of their connections.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use pumice_testbed::{
    Namespace, TIMEOUT, expect_failure, set_timeouts, wait_for_value, wait_until,
};
use serde_json::json;

use crate::site::echo::{Connection, EchoServer, SERVER_PORT, wait_for_refusal};
use crate::site::{OUTSIDE_IPS, Site};
use crate::tracking::{NODE_INDEX, create_pod, start_site, start_site_with};
use crate::{EGRESS_IPS, build_pod, parse_ip, wait_for_addresses};

const ORPHAN_RETRIES_PATH: &str = "/proc/sys/net/ipv4/tcp_orphan_retries";
const RESET_TIMEOUT: Duration = Duration::from_secs(3);

#[test]
fn rule_takes_every_host_of_the_node_subnet_but_those_of_the_cluster() {
    let Some((site, _server)) = start_site() else {
        return;
    };
    // The router's first address is the API server's.
    site.router.run("ip address add 10.1.0.50/24 dev nodes");
    let _servers =
        [&site.router, &site.nodes[0].namespace].map(|own| EchoServer::start(own, "host"));
    let [database, api_server, node] = ["10.1.0.50", "10.1.0.1", &site.nodes[0].address]
        .map(|ip| SocketAddr::new(parse_ip(ip), SERVER_PORT));
    let fetch_source = |name, address| {
        let connection = Connection::try_open(&site.get_pod_namespace(name), address, TIMEOUT);
        connection.unwrap().greeting.client_ip
    };
    assert_eq!(fetch_source("first", database), parse_ip(EGRESS_IPS[0]));
    site.run_kubectl("annotate --overwrite pod other pumice/egress=unknown");
    wait_for_refusal(&site.get_pod_namespace("other"), database);
    for name in ["first", "other"] {
        for address in [api_server, node] {
            let expected = parse_ip(&site.nodes[NODE_INDEX].address);
            assert_eq!(fetch_source(name, address), expected);
        }
    }
}

#[test]
fn pod_with_a_rule_reaches_the_address_of_a_service() {
    let Some(site) = Site::start() else {
        return;
    };
    // The node of a gateway tracks no packet for the pool, so no rule takes one.
    let node = &site.nodes[NODE_INDEX];
    site.run_kubectl(&format!("label node {} pumice/gateway-", node.name));
    let _server = EchoServer::start(&site.outside, "outside");
    site.install_chart(json!({
        "pool": ["10.1.0.128/29"],
        "egress": [{"name": "partner", "id": 1, "public": EGRESS_IPS}],
    }));
    create_pod(&site, "first", "partner");
    let mut pod = build_pod(json!({"app": "web"}));
    (pod["apiVersion"], pod["kind"]) = (json!("v1"), json!("Pod"));
    (pod["metadata"]["name"], pod["spec"]["nodeName"]) = (json!("web"), json!(site.nodes[0].name));
    site.control_plane.apply_object(pod);
    site.run_kubectl("expose pod web --type LoadBalancer --port 80 --target-port 8080");
    let address = wait_for_addresses(&site, "web")[0];
    Connection::wait_for(&site.get_pod_namespace("first"), address, |own| {
        own.client_ip == parse_ip(&node.address)
    });
}

#[test]
fn connections_end_with_their_pod_and_with_their_rule() {
    // A restored flow lacks its sequence numbers, so a gateway sends the exact RST once it is this old.
    let gateways = json!({"config": "[floating]\n[plain]\nholder_timeout = '5s'"});
    let Some((site, _server)) = start_site_with(gateways.clone()) else {
        return;
    };
    create_pod(&site, "third", "partner");
    let agent = &site.list_pods("pumice-agent")[NODE_INDEX];
    for (name, is_agent_down) in [("first", false), ("second", true)] {
        // The pod's sockets stay open, so they send no FIN.
        let pairs = open_pairs(&site, &site.get_pod_namespace(name));
        if is_agent_down {
            site.kill_pod(agent);
        }
        site.run_kubectl(&format!("delete pod {name}"));
        site.restart_pod(agent);
        pairs.iter().for_each(|(_, server)| assert_reset(server));
    }
    let pairs = open_pairs(&site, &site.get_pod_namespace("third"));
    site.install_chart(json!({"pool": ["10.1.0.128/29"], "gateways": gateways}));
    for (client, server) in &pairs {
        assert_reset(client);
        assert_reset(server);
    }
}

#[test]
fn known_issue_inbound_connections_end_with_their_pod() {
    const MESSAGE: &str = "the client of the deleted pod got no reset";
    let Some((site, _server)) = start_site() else {
        return;
    };
    // The kubelet would wait for the connections of the pod's own server.
    let pod = site.get_pod_namespace("first");
    let listener = pod.call(|| TcpListener::bind("0.0.0.0:9000")).unwrap();
    site.run_kubectl("expose pod first --type LoadBalancer --port 80 --target-port 9000");
    let address = wait_for_addresses(&site, "first")[0];
    let mut client = set_timeouts(wait_for_value("the Service accepts", || {
        (site
            .outside
            .call(|| TcpStream::connect_timeout(&address, TIMEOUT)))
        .ok()
    }));
    client.write_all(b"?").unwrap();
    let mut server = set_timeouts(listener.accept().unwrap().0);
    server.write_all(b"!").unwrap();
    client.read_exact(&mut [0]).unwrap();
    let outbound_pairs = open_pairs(&site, &pod);
    // The pod's sockets stay open, so they send no FIN.
    site.run_kubectl("delete pod first");
    // These resets show that the agent has handled the deletion.
    (outbound_pairs.iter()).for_each(|(_, server)| assert_reset(server));
    client.set_read_timeout(Some(RESET_TIMEOUT)).unwrap();
    let result = pumice_testbed::retry_on_interrupt(|| client.read(&mut [0]));
    let is_reset = result.is_err_and(|error| error.kind() == ErrorKind::ConnectionReset);
    expect_failure(MESSAGE, || assert!(is_reset, "{MESSAGE}"));
}

/// With Linux's default, a closed socket would lose its data after 102 s without an agent.
#[test]
fn pods_with_flows_keep_closed_sockets_for_longer_than_the_user_timeout() {
    let Some((site, _server)) = start_site() else {
        return;
    };
    let read_retry_count = |name| -> u8 {
        let text =
            (site.get_pod_namespace(name)).call(|| std::fs::read_to_string(ORPHAN_RETRIES_PATH));
        text.unwrap().trim().parse().unwrap()
    };
    create_pod(&site, "served", "");
    create_pod(&site, "configured", "");
    (site.get_pod_namespace("configured")).set_sysctl("net/ipv4/tcp_orphan_retries", "3");
    for name in ["configured", "served"] {
        site.run_kubectl(&format!("expose pod {name} --type LoadBalancer --port 80"));
    }
    wait_until("the limits are raised", || {
        ["first", "served"].map(read_retry_count) == [9, 9]
    });
    assert_eq!(["other", "configured"].map(read_retry_count), [0, 3]);
}

/// The client's and the server's socket of an idle connection of each IP version from `pod`, through its rule.
pub fn open_pairs(site: &Site, pod: &Namespace) -> [(TcpStream, TcpStream); 2] {
    [0, 1].map(|family| {
        let listener = site
            .outside
            .call(|| TcpListener::bind((OUTSIDE_IPS[family], 0)));
        let listener = listener.unwrap();
        let client = pod.call(|| TcpStream::connect(listener.local_addr().unwrap()));
        let mut client = set_timeouts(client.unwrap());
        client.write_all(b"?").unwrap();
        let (server, source) = listener.accept().unwrap();
        assert_eq!(source.ip(), parse_ip(EGRESS_IPS[family]));
        let mut server = set_timeouts(server);
        server.read_exact(&mut [0]).unwrap();
        server.write_all(b"!").unwrap();
        client.read_exact(&mut [0]).unwrap();
        (client, server)
    })
}

#[track_caller]
fn assert_reset(mut stream: &TcpStream) {
    let result = pumice_testbed::retry_on_interrupt(|| stream.read(&mut [0]));
    assert_eq!(
        result.map_err(|error| error.kind()),
        Err(ErrorKind::ConnectionReset),
        "{stream:?}"
    );
}
