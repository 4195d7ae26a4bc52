//! The chart and its programs in a Kubernetes cluster. It takes long to start, so one test has all the steps.

mod announce;
mod egress;
mod egress_changes;
mod pending_edits;
mod site;
mod tracking;
mod watches;

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::time::Instant;

use pumice_io::Signal;
use pumice_testbed::{Namespace, TIMEOUT, wait_for_value, wait_until};
use serde_json::{Value, json};

use crate::site::echo::{
    BusyConnection, Connection, DatagramClient, EchoServer, Greeting, SERVER_PORT, wait_for_refusal,
};
use crate::site::{NODE_COUNT, OUTSIDE_IPS, RELEASE_NAMESPACE, Site};

const EGRESS_IPS: [&str; 2] = ["10.1.0.200", "fd01::200"];
const NARROW_EGRESS_IP: &str = "10.1.0.201";
const SERVICE_PORT: u16 = 80;

#[test]
fn flows_survive_rollouts_and_kills() {
    let start_time = Instant::now();
    let Some(mut site) = Site::start() else {
        return;
    };
    let log_step = |name: &str| eprintln!("{:5.1} s: {name}", start_time.elapsed().as_secs_f64());
    let _outside_server = EchoServer::start(&site.outside, "outside");
    log_step("install");
    let mut values = json!({
        "pool": ["10.1.0.128/29", "fd01::80/125"],
        "egress": [
            {"name": "partner", "id": 1, "public": EGRESS_IPS, "protocols": ["tcp", "udp", "icmp"], "namespaces": ["payments"]},
            {"name": "narrow", "id": 7, "public": [NARROW_EGRESS_IP], "destinations": [format!("{}:{SERVER_PORT}", OUTSIDE_IPS[0])]},
        ],
    });
    site.install_chart(values.clone());
    log_step("Services");
    let service_addresses = create_dual_stack_service(&site);
    check_service_options(&site, service_addresses[0].ip());
    check_balance_within_a_node(&site);
    check_refused_edit(&site);
    check_edited_addresses(&site);
    log_step("egress");
    check_egress_selection(&site);
    let mut flows = Flows::open(&site, &service_addresses);
    log_step("rollout of the pods");
    let old_pods = roll_out_pods(&site, &service_addresses);
    flows.assert_progress();
    log_step("replacement of the agents");
    restart_daemon_set(&site, "pumice-agent");
    flows.assert_progress();
    log_step("upgrade that removes an egress rule, and so replaces all pods");
    values["egress"].as_array_mut().unwrap().pop();
    site.install_chart(values);
    wait_until("the rule is removed", || {
        !site.run_pumice("config show").contains(NARROW_EGRESS_IP)
    });
    assert!(!site.nodes[0].namespace.run("ip link").contains("pumice-k7"));
    flows.assert_progress();
    log_step("kill of each gateway");
    for name in site.list_pods("pumice-gateway") {
        site.kill_pod(&name);
        flows.assert_progress();
        site.restart_pod(&name);
    }
    log_step("loss of the leader and the API server");
    let leader = fetch_leader(&site);
    site.kill_pod(&leader);
    site.control_plane.api_server.send_signal(Signal::STOP);
    for name in [
        &site.list_pods("pumice-agent")[0],
        &site.list_pods("pumice-gateway")[1],
    ] {
        site.kill_pod(name);
    }
    site.pods
        .lock()
        .unwrap()
        .iter_mut()
        .for_each(|(name, pod)| pod.is_held = *name == leader);
    flows.assert_progress();
    wait_for_each_pod(
        &site,
        service_addresses[0],
        &site.list_pods("web-"),
        &old_pods,
    );
    site.control_plane.api_server.send_signal(Signal::CONT);
    site.run_kubectl(
        "expose deployment web --name later --type LoadBalancer --port 80 --target-port 8080",
    );
    let later_address = wait_for_addresses(&site, "later")[0];
    assert_ne!(fetch_leader(&site), leader);
    Connection::wait_for(&site.outside, later_address, |_| true);
    site.restart_pod(&leader);
    log_step("end of the old pods");
    flows.finish(&site, &old_pods);
    log_step("repair");
    site.nodes[0].namespace.run("nft delete table inet pumice");
    site.nodes[0]
        .namespace
        .run("ip rule delete priority 101 fwmark 1/63");
    wait_for_each_pod(&site, service_addresses[0], &site.list_pods("web-"), &[]);
    log_step("eviction");
    check_eviction_and_cleanup(&site, service_addresses[0]);
    log_step("done");
}

fn parse_ip(text: &str) -> IpAddr {
    text.parse().unwrap()
}

fn list_outside_addresses() -> [SocketAddr; 2] {
    OUTSIDE_IPS.map(|ip| SocketAddr::new(parse_ip(ip), SERVER_PORT))
}

fn build_pod(labels: Value) -> Value {
    json!({"metadata": {"labels": labels}, "spec": {"containers": [{"name": "echo", "image": "echo"}]}})
}

/// Waits until the Service `name` has addresses, and returns them with [`SERVICE_PORT`].
fn wait_for_addresses(site: &Site, name: &str) -> Vec<SocketAddr> {
    let query =
        format!("get service {name} --output jsonpath={{.status.loadBalancer.ingress[*].ip}}");
    let text = wait_for_value("the Service has an address", || {
        Some(site.run_kubectl(&query)).filter(|own| !own.is_empty())
    });
    text.split(' ')
        .map(|ip| SocketAddr::new(parse_ip(ip), SERVICE_PORT))
        .collect()
}

fn fetch_leader(site: &Site) -> String {
    site.run_kubectl(&format!("get lease --namespace {RELEASE_NAMESPACE} pumice-controller --output jsonpath={{.spec.holderIdentity}}"))
}

/// Returns a connection to each of `pods`, other than the `excluded` ones.
fn wait_for_each_pod(
    site: &Site,
    address: SocketAddr,
    pods: &[String],
    excluded: &[String],
) -> Vec<Connection> {
    let names = pods.iter().filter(|name| !excluded.contains(name));
    let connections =
        Vec::from_iter(names.map(|name| {
            Connection::wait_for(&site.outside, address, |own| own.server_name == *name)
        }));
    assert_eq!(connections.len(), NODE_COUNT);
    connections
}

/// Creates the Service `web` for TCP and UDP, with one pod on each node.
fn create_dual_stack_service(site: &Site) -> Vec<SocketAddr> {
    let mut template = build_pod(json!({"app": "web"}));
    template["spec"]["topologySpreadConstraints"] = json!([{
        "maxSkew": 1, "topologyKey": "kubernetes.io/hostname", "whenUnsatisfiable": "DoNotSchedule",
        "labelSelector": {"matchLabels": {"app": "web"}}, "matchLabelKeys": ["pod-template-hash"],
    }]);
    site.control_plane.apply_object(json!({
        "apiVersion": "apps/v1", "kind": "Deployment", "metadata": {"name": "web"},
        "spec": {"replicas": NODE_COUNT, "selector": {"matchLabels": {"app": "web"}}, "template": template},
    }));
    let ports = ["TCP", "UDP"].map(|protocol| {
        json!({"name": protocol.to_lowercase(), "protocol": protocol, "port": SERVICE_PORT, "targetPort": SERVER_PORT})
    });
    site.control_plane.apply_object(json!({
        "apiVersion": "v1", "kind": "Service", "metadata": {"name": "web"},
        "spec": {"type": "LoadBalancer", "ipFamilyPolicy": "RequireDualStack", "selector": {"app": "web"}, "ports": ports},
    }));
    site.run_kubectl("rollout status deployment/web");
    let addresses = wait_for_addresses(site, "web");
    assert_eq!(
        addresses,
        ["10.1.0.128:80", "[fd01::80]:80"].map(|own| own.parse().unwrap())
    );
    addresses
}

/// Checks requested addresses, affinity, source ranges, Events, and that a foreign entry stays.
fn check_service_options(site: &Site, taken_ip: IpAddr) {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    let foreign_entry =
        "\n[[services]]\nname = 'foreign'\naddress = '10.1.0.129:80'\naccess = 'public'\n";
    std::io::Write::write_all(
        &mut file,
        (site.run_pumice("config show") + foreign_entry).as_bytes(),
    )
    .unwrap();
    site.run_pumice(&format!("config apply {}", file.path().display()));

    site.run_kubectl(&format!(
        "expose deployment web --name sticky --type LoadBalancer --port 80 --target-port 8080 \
         --session-affinity ClientIP --load-balancer-ip {taken_ip}"
    ));
    wait_until("the Service has an Event", || {
        let events = site.run_kubectl("events --for service/sticky");
        events.contains(&format!("{taken_ip} belongs to k8s.default.web"))
    });
    site.run_kubectl("annotate service sticky pumice/addresses=10.1.0.135");
    let address = wait_for_addresses(site, "sticky")[0];
    assert_eq!(address.ip(), parse_ip("10.1.0.135"));
    wait_until("all nodes offer the Service", || {
        site.run_pumice("status")
            .matches("k8s.default.sticky:80=1")
            .count()
            == NODE_COUNT
    });
    let names = (0..20).map(|_| {
        Connection::wait_for(&site.outside, address, |_| true)
            .greeting
            .server_name
    });
    assert_eq!(BTreeSet::from_iter(names).len(), 1);

    site.run_kubectl(
        r#"patch service sticky --patch {"spec":{"loadBalancerSourceRanges":["10.1.0.1/32"]}}"#,
    );
    wait_for_refusal(&site.outside, address);
    Connection::wait_for(&site.router, address, |own| {
        own.client_ip == parse_ip("10.1.0.1")
    });

    site.run_kubectl("delete service sticky");
    wait_until("the entry is removed", || {
        !site.run_pumice("config show").contains("sticky")
    });
    assert!(site.run_pumice("config show").contains("foreign"));

    // A pod on the host's network answers from the node itself, which takes another path.
    let mut pod = build_pod(json!({"app": "host"}));
    (pod["apiVersion"], pod["kind"], pod["metadata"]["name"]) =
        (json!("v1"), json!("Pod"), json!("host"));
    pod["spec"]["hostNetwork"] = json!(true);
    site.control_plane.apply_object(pod);
    site.run_kubectl("expose pod host --type LoadBalancer --port 80 --target-port 8080");
    let address = wait_for_addresses(site, "host")[0];
    assert_eq!(address.ip(), parse_ip("10.1.0.130"));
    let mut connection =
        Connection::wait_for(&site.outside, address, |own| own.server_name == "host");
    connection.exchange_bytes().unwrap();
}

/// A refused edit leaves the former port in force, also for new endpoints, until the edit is corrected.
fn check_refused_edit(site: &Site) {
    site.run_kubectl(
        "expose deployment trio --name edited --type LoadBalancer --port 80 --target-port 8080",
    );
    let address = wait_for_addresses(site, "edited")[0];
    let mut connection = Connection::wait_for(&site.outside, address, |_| true);
    let patch_spec = |spec: Value| {
        site.run_kubectl(&format!(
            "patch service edited --type merge --patch {}",
            json!({"spec": spec})
        ))
    };
    let ports = json!([{"name": "renamed", "port": 81, "targetPort": SERVER_PORT}]);
    patch_spec(json!({"loadBalancerIP": "10.1.0.99", "ports": ports}));
    wait_until("the Service has an Event", || {
        (site.run_kubectl("events --for service/edited")).contains("10.1.0.99 is not in the pool")
    });
    // An agent that offers these pods has seen the edit.
    patch_spec(json!({"selector": {"app": "web"}}));
    wait_for_each_pod(site, address, &site.list_pods("web-"), &[]);
    connection.exchange_bytes().unwrap();

    patch_spec(json!({"loadBalancerIP": null}));
    wait_for_each_pod(
        site,
        SocketAddr::new(address.ip(), 81),
        &site.list_pods("web-"),
        &[],
    );
    site.run_kubectl("delete service edited");
}

/// An edit that exchanges the addresses of two Services at the gateways is reverted.
fn check_edited_addresses(site: &Site) {
    let fetch_addresses = || ["trio", "host"].map(|name| wait_for_addresses(site, name)[0]);
    let addresses = fetch_addresses();
    let [first, second] = addresses.map(|address| format!("\"{address}\""));
    let path = site.directory.path().join("edited.toml");
    wait_until("the entry of `edited` is removed", || {
        !site.run_pumice("config show").contains("edited")
    });
    let text = site.run_pumice("config show");
    assert!(text.contains(&first) && text.contains(&second), "{text}");
    let parts = Vec::from_iter(text.split(&first).map(|own| own.replace(&second, &first)));
    std::fs::write(&path, parts.join(&second)).unwrap();
    site.run_pumice(&format!("config apply {}", path.display()));
    // The pass that reports this Service has read the edit.
    site.run_kubectl("expose pod host --name marker --type LoadBalancer --port 80");
    wait_for_addresses(site, "marker");
    Connection::wait_for(&site.outside, addresses[1], |own| own.server_name == "host");
    assert_eq!(fetch_addresses(), addresses);
    site.run_kubectl("delete service marker");
}

fn check_balance_within_a_node(site: &Site) {
    let mut template = build_pod(json!({"app": "trio"}));
    template["spec"]["nodeName"] = json!(site.nodes[0].name);
    site.control_plane.apply_object(json!({
        "apiVersion": "apps/v1", "kind": "Deployment", "metadata": {"name": "trio"},
        "spec": {"replicas": 3, "selector": {"matchLabels": {"app": "trio"}}, "template": template},
    }));
    site.run_kubectl("expose deployment trio --type LoadBalancer --port 80 --target-port 8080");
    let address = wait_for_addresses(site, "trio")[0];
    wait_until("the node offers three pods", || {
        site.run_pumice("status").contains("trio:80=3")
    });
    let names = Vec::from_iter((0..300).map(|_| {
        Connection::wait_for(&site.outside, address, |_| true)
            .greeting
            .server_name
    }));
    for name in site.list_pods("trio-") {
        // The bounds are six standard deviations from the mean.
        let count = names.iter().filter(|own| **own == name).count();
        assert!((50..=150).contains(&count), "{name} got {count} of 300");
    }
}

/// Creates a pod `payer-N` on each node in a namespace that has the rule `partner`, and checks other pods too.
fn check_egress_selection(site: &Site) {
    site.run_kubectl("create namespace payments");
    site.run_kubectl("annotate namespace payments pumice/egress=partner");
    wait_until("the namespace has a service account", || {
        site.run_kubectl("get serviceaccounts --namespace payments")
            .contains("default")
    });
    for (index, node) in site.nodes.iter().enumerate() {
        let mut pod = build_pod(json!({}));
        (pod["apiVersion"], pod["kind"]) = (json!("v1"), json!("Pod"));
        pod["metadata"] = json!({"name": format!("payer-{index}"), "namespace": "payments"});
        pod["spec"]["nodeName"] = json!(node.name);
        site.control_plane.apply_object(pod);
    }
    wait_until("the pods run", || {
        site.list_pods("payer-").len() == NODE_COUNT
    });
    let address = list_outside_addresses()[0];
    let wait_for_source = |namespace, address, ip| {
        Connection::wait_for(namespace, address, |own| own.client_ip == parse_ip(ip));
    };
    let payer = site.get_pod_namespace("payer-0");
    wait_for_source(&payer, address, EGRESS_IPS[0]);
    payer.run(&format!("ping -c 1 -w 60 {}", OUTSIDE_IPS[0]));
    let cluster_ip = site.run_kubectl("get service web --output jsonpath={.spec.clusterIP}");
    let payer_ip = site.pods.lock().unwrap()["payer-0"].addresses[0].clone();
    wait_for_source(
        &payer,
        SocketAddr::new(parse_ip(&cluster_ip), SERVICE_PORT),
        &payer_ip,
    );

    let name = &site.list_pods("web-")[0];
    let other = site.get_pod_namespace(name);
    let source_ip = Connection::try_open(&other, address, TIMEOUT)
        .unwrap()
        .greeting
        .client_ip;
    assert_eq!(source_ip, parse_ip(&site.nodes[0].address));
    site.run_kubectl(&format!("annotate pod {name} pumice/egress=partner"));
    wait_for_refusal(&other, address);
    site.run_kubectl(&format!(
        "annotate --overwrite pod {name} pumice/egress=narrow"
    ));
    wait_for_source(&other, address, NARROW_EGRESS_IP);
    wait_for_source(&other, list_outside_addresses()[1], "fd01::11");

    // A program on the node's own network cannot borrow the rule by binding its inner address.
    let send_from_rule = || {
        std::net::UdpSocket::bind("240.0.1.11:0")
            .unwrap()
            .send_to(b"?", address)
    };
    assert_eq!(
        site.nodes[0]
            .namespace
            .call(send_from_rule)
            .unwrap_err()
            .kind(),
        ErrorKind::PermissionDenied
    );
}

/// Inbound and outbound flows of both IP versions on every node.
struct Flows {
    busy_connections: Vec<BusyConnection>,
    /// They are silent until the end.
    idle_connections: Vec<Connection>,
    datagram_flows: Vec<(DatagramClient, Greeting)>,
}

impl Flows {
    fn open(site: &Site, service_addresses: &[SocketAddr]) -> Self {
        let (mut connection_sets, mut datagram_flows) = ([Vec::new(), Vec::new()], Vec::new());
        let mut add_datagram_flow = |namespace: &Namespace, address, client_ip| {
            let client = DatagramClient::new(namespace, address);
            let greeting = client.fetch_greeting();
            assert_eq!(greeting.client_ip, client_ip);
            datagram_flows.push((client, greeting));
        };
        for family in 0..2 {
            let (service_address, client_ip) =
                (service_addresses[family], parse_ip(OUTSIDE_IPS[family]));
            let (server_address, egress_ip) = (
                list_outside_addresses()[family],
                parse_ip(EGRESS_IPS[family]),
            );
            for connections in &mut connection_sets {
                let inbound_connections =
                    wait_for_each_pod(site, service_address, &site.list_pods("web-"), &[]);
                assert!(
                    inbound_connections
                        .iter()
                        .all(|own| own.greeting.client_ip == client_ip)
                );
                connections.extend(inbound_connections);
            }
            for name in site.list_pods("payer-") {
                let namespace = site.get_pod_namespace(&name);
                for connections in &mut connection_sets {
                    connections.push(Connection::wait_for(&namespace, server_address, |own| {
                        own.client_ip == egress_ip
                    }));
                }
                add_datagram_flow(&namespace, server_address, egress_ip);
                add_datagram_flow(&site.outside, service_address, client_ip);
            }
        }
        let [busy_connections, idle_connections] = connection_sets;
        Self {
            busy_connections: busy_connections
                .into_iter()
                .map(BusyConnection::start)
                .collect(),
            idle_connections,
            datagram_flows,
        }
    }

    #[track_caller]
    fn assert_progress(&mut self) {
        let longest_exchange = BusyConnection::wait_for_progress(&self.busy_connections);
        eprintln!("         the longest exchange took {longest_exchange:.1?}");
        for (client, greeting) in &self.datagram_flows {
            assert_eq!(client.fetch_greeting(), *greeting);
        }
    }

    /// Closes the connections, which lets `old_pods` end. Their UDP clients must then reach other pods.
    fn finish(mut self, site: &Site, old_pods: &[String]) {
        self.assert_progress();
        for mut connection in self.idle_connections {
            connection.exchange_bytes().unwrap();
        }
        self.busy_connections
            .into_iter()
            .for_each(BusyConnection::stop);
        wait_until("the old pods have ended", || {
            site.list_pods("web-").len() == NODE_COUNT
        });
        for (client, _) in &self.datagram_flows {
            assert!(!old_pods.contains(&client.fetch_greeting().server_name));
        }
    }
}

/// Replaces the pods of `web`, and returns the old ones, which their connections keep terminating.
fn roll_out_pods(site: &Site, addresses: &[SocketAddr]) -> Vec<String> {
    let old_pods = site.list_pods("web-");
    site.run_kubectl("rollout restart deployment/web");
    site.run_kubectl("rollout status deployment/web");
    for &address in addresses {
        wait_for_each_pod(site, address, &site.list_pods("web-"), &old_pods);
    }
    wait_until("each node counts only its new pod", || {
        let status = site.run_pumice("status");
        ["web:80=1", "web.v6:80=1"]
            .iter()
            .all(|offer| status.matches(offer).count() == NODE_COUNT)
    });
    for &address in addresses.iter().cycle().take(60) {
        let connection = Connection::try_open(&site.outside, address, TIMEOUT).unwrap();
        assert!(!old_pods.contains(&connection.greeting.server_name));
    }
    assert_eq!(site.list_pods("web-").len(), 2 * NODE_COUNT);
    old_pods
}

fn restart_daemon_set(site: &Site, name: &str) {
    let old_pods = site.list_pods(name);
    for verb in ["restart", "status"] {
        site.run_kubectl(&format!(
            "rollout {verb} --namespace {RELEASE_NAMESPACE} daemonset/{name}"
        ));
    }
    let new_pods = site.list_pods(name);
    assert!(new_pods.len() == old_pods.len() && new_pods.iter().all(|own| !old_pods.contains(own)));
}

/// Declares one dead node out of service and deletes another. Without evictions, their clients would wait for
/// `holder_timeout`, which is longer than [`TIMEOUT`].
fn check_eviction_and_cleanup(site: &Site, address: SocketAddr) {
    let status = site.run_pumice("status");
    // All three gateways, and the agents of two groups on each node, are in the zone.
    let is_zone_row = |line: &str| line.split_whitespace().take(3).eq(["zone-a", "3", "6"]);
    assert!(status.lines().any(is_zone_row), "{status}");
    let mut connections = wait_for_each_pod(site, address, &site.list_pods("web-"), &[]);
    for (index, order) in [
        (
            2,
            "taint node node2 node.kubernetes.io/out-of-service:NoSchedule",
        ),
        (1, "delete node node1"),
    ] {
        for prefix in ["pumice-agent", "pumice-gateway"] {
            site.kill_pod(&site.list_pods(prefix)[index]);
        }
        // The second gateway has left the list of members when the controller learns of its node.
        wait_until("the gateway is lost", || {
            index == 2 || site.has_lost_gateway()
        });
        site.run_kubectl(order);
        assert_eq!(
            connections[index].exchange_bytes().unwrap_err().kind(),
            ErrorKind::ConnectionReset
        );
        connections[0].exchange_bytes().unwrap();
        wait_until("the gateway is evicted", || !site.has_lost_gateway());
    }

    let (node, state_directory) = (
        &site.nodes[2].namespace,
        site.get_host_path(2, "/run/pumice-kubernetes"),
    );
    let list_leftovers = || {
        let listings = ["ip link", "ip rule", "ip -6 rule", "nft list tables"]
            .map(|command| node.run(command));
        [": pumice", "fwmark 0x", "fwmark 0x", "pumice"]
            .iter()
            .zip(listings)
            .map(|(text, listing)| listing.contains(text))
            .collect::<Vec<_>>()
    };
    assert_eq!(list_leftovers(), [true; 4]);
    // An evicted agent deletes its device and its state file.
    node.run("ip link delete pumice-k1");
    std::fs::remove_file(state_directory.join("pumice-k1.state")).unwrap();
    node.run(&format!(
        "{} cleanup --state-directory {}",
        site::kubelet::get_binary_path(),
        state_directory.display()
    ));
    assert_eq!(list_leftovers(), [false; 4]);
}
