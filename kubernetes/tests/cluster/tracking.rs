//! The lifetime of a node's connection tracking entries.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::{Namespace, wait_for_value, wait_until};
use serde_json::{Value, json};

use crate::site::echo::{Connection, EchoServer};
use crate::site::{OUTSIDE_IPS, Site};
use crate::{EGRESS_IPS, build_pod, list_outside_addresses, parse_ip, wait_for_addresses};

pub const NODE_INDEX: usize = 1;
const UDP_PORT: u16 = 5060;
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
enum Outage {
    None,
    /// The agent is down during the pod's deletion.
    Agent,
    /// The API server is also down from the agent's restart on.
    AgentAndApiServer,
    /// Only the API server is down, and only the node's kernel shows the pod's deletion.
    ApiServer,
}

#[test]
fn tracking_entries_last_as_long_as_their_flows_and_pods() {
    let Some((mut site, _server)) = start_site() else {
        return;
    };
    check_address_reuse(&mut site, "first", Outage::None);
    check_address_reuse(&mut site, "second", Outage::Agent);
    check_idle_udp_flows(&site);
}

#[test]
fn pod_inherits_no_egress_before_the_agent_has_read_the_api_server() {
    let Some((mut site, _server)) = start_site() else {
        return;
    };
    check_address_reuse(&mut site, "first", Outage::AgentAndApiServer);
}

#[test]
fn pod_behind_a_shared_device_inherits_no_flows_without_the_api_server() {
    let Some((mut site, _server)) = start_site() else {
        return;
    };
    create_pod(&site, "hidden", "");
    hide_device(&site, "hidden");
    site.run_kubectl("annotate --overwrite pod hidden pumice/egress=partner");
    wait_for_egress(&site, "hidden");
    site.run_kubectl("expose pod hidden --type LoadBalancer --port 80 --target-port 8080");
    let address = wait_for_addresses(&site, "hidden")[0];
    Connection::wait_for(&site.outside, address, |own| own.server_name == "hidden");
    check_address_reuse(&mut site, "hidden", Outage::ApiServer);
    let result = Connection::try_open(&site.outside, address, RECEIVE_TIMEOUT);
    assert_eq!(result.ok().map(|own| own.greeting), None);
}

/// Adds routes with a next hop, which hide the device of the pod `name` from the agent. Returns the pod's addresses.
fn hide_device(site: &Site, name: &str) -> [IpAddr; 2] {
    [0, 1].map(|family| {
        let ip = get_pod_ip(site, name, family);
        (site.nodes[NODE_INDEX].namespace).run(&format!("ip route add {ip} via {ip}"));
        ip
    })
}

#[test]
fn egress_of_a_pod_without_an_identity_waits_for_the_api_server() {
    let Some((mut site, _server)) = start_site() else {
        return;
    };
    let (node, pod) = (
        &site.nodes[NODE_INDEX].namespace,
        site.get_pod_namespace("other"),
    );
    let ips = hide_device(&site, "other");
    // An address in two namespaces identifies no pod.
    for ip in ips {
        (site.get_pod_namespace("second")).run(&format!("ip address add {ip} dev lo"));
    }
    site.run_kubectl("annotate --overwrite pod other pumice/egress=partner");
    wait_for_egress(&site, "other");
    let flows = [0, 1].map(|family| {
        let server = bind_socket(&site.outside, parse_ip(OUTSIDE_IPS[family]), 0);
        let client = bind_socket(&pod, ips[family], UDP_PORT);
        let public_address =
            deliver_datagram(&client, server.local_addr().unwrap(), &server, "request");
        deliver_datagram(&server, public_address, &client, "reply");
        (client, server, public_address)
    });
    let mut connection = Connection::wait_for(&pod, list_outside_addresses()[0], |own| {
        own.client_ip == parse_ip(EGRESS_IPS[0])
    });

    site.control_plane.api_server.send_signal(Signal::STOP);
    wait_until("the pod is unconfirmed", || {
        (node.run("nft list set inet pumice unconfirmed-ip")).contains(&ips[0].to_string())
    });
    for (ip, (client, server, public_address)) in ips.into_iter().zip(&flows) {
        for sender in [client, &bind_socket(&pod, ip, 0)] {
            sender
                .send_to(b"unconfirmed", server.local_addr().unwrap())
                .unwrap();
        }
        server.send_to(b"unconfirmed", public_address).unwrap();
        for receiver in [client, server] {
            let mut buffer = [0; 32];
            while let Ok(length) = receiver.recv(&mut buffer) {
                assert_ne!(&buffer[..length], b"unconfirmed", "{ip}");
            }
        }
    }
    connection.exchange_bytes().unwrap();
    wait_for_egress(&site, "first");

    site.control_plane.api_server.send_signal(Signal::CONT);
    wait_for_egress(&site, "other");
    for (client, server, public_address) in &flows {
        deliver_datagram(server, *public_address, client, "confirmed");
    }
}

/// A site with an outside server, the egress pods `first` and `second`, and the pod `other`.
pub fn start_site() -> Option<(Site, EchoServer)> {
    start_site_with(json!({}))
}

/// Like [`start_site`], with the chart's values for the `gateways`.
pub fn start_site_with(gateways: Value) -> Option<(Site, EchoServer)> {
    let site = Site::start()?;
    let server = EchoServer::start(&site.outside, "outside");
    site.install_chart(json!({
        "pool": ["10.1.0.128/29"],
        "gateways": gateways,
        "egress": [{"name": "partner", "id": 1, "public": EGRESS_IPS, "protocols": ["tcp", "udp"]}],
    }));
    for (name, rule) in [("other", ""), ("first", "partner"), ("second", "partner")] {
        create_pod(&site, name, rule);
    }
    Some((site, server))
}

pub fn create_pod(site: &Site, name: &str, rule: &str) {
    wait_until("the namespace has a service account", || {
        site.run_kubectl("get serviceaccounts").contains("default")
    });
    let mut pod = build_pod(json!({"app": name}));
    (pod["apiVersion"], pod["kind"]) = (json!("v1"), json!("Pod"));
    pod["metadata"]["name"] = json!(name);
    pod["metadata"]["annotations"] = json!({"pumice/egress": rule});
    pod["spec"]["nodeName"] = json!(site.nodes[NODE_INDEX].name);
    site.control_plane.apply_object(pod);
    wait_until("the pod runs", || !site.list_pods(name).is_empty());
    if !rule.is_empty() {
        wait_for_egress(site, name);
    }
}

fn wait_for_egress(site: &Site, name: &str) {
    for (address, ip) in list_outside_addresses().into_iter().zip(EGRESS_IPS) {
        Connection::wait_for(&site.get_pod_namespace(name), address, |own| {
            own.client_ip == parse_ip(ip)
        });
    }
}

pub fn get_pod_ip(site: &Site, name: &str, family: usize) -> IpAddr {
    parse_ip(&site.pods.lock().unwrap()[name].addresses[family])
}

pub fn bind_socket(namespace: &Namespace, ip: IpAddr, port: u16) -> UdpSocket {
    let socket = namespace.call(|| UdpSocket::bind((ip, port))).unwrap();
    socket.set_read_timeout(Some(RECEIVE_TIMEOUT)).unwrap();
    socket
}

/// Repeats a datagram with `payload` until `receiver` has one, and returns its source address.
#[track_caller]
pub fn deliver_datagram(
    sender: &UdpSocket,
    destination: SocketAddr,
    receiver: &UdpSocket,
    payload: &str,
) -> SocketAddr {
    wait_for_value("the datagram arrives", || {
        sender.send_to(payload.as_bytes(), destination).unwrap();
        let mut buffer = [0; 32];
        loop {
            let (length, source) = receiver.recv_from(&mut buffer).ok()?;
            if buffer[..length] == *payload.as_bytes() {
                return Some(source);
            }
        }
    })
}

/// Deletes the egress pod `name`, and gives its addresses to the pod `other`, which has no rule.
fn check_address_reuse(site: &mut Site, name: &str, outage: Outage) {
    let flows = [0, 1].map(|family| {
        let server = bind_socket(&site.outside, parse_ip(OUTSIDE_IPS[family]), 0);
        let ip = get_pod_ip(site, name, family);
        let client = bind_socket(&site.get_pod_namespace(name), ip, UDP_PORT);
        let public_address =
            deliver_datagram(&client, server.local_addr().unwrap(), &server, "request");
        assert_eq!(public_address.ip(), parse_ip(EGRESS_IPS[family]));
        deliver_datagram(&server, public_address, &client, "reply");
        (server, ip, public_address)
    });
    let (node, agent) = (
        &site.nodes[NODE_INDEX].namespace,
        &site.list_pods("pumice-agent")[NODE_INDEX],
    );
    let wait_for_removal = || {
        wait_until("the table lacks the deleted pod", || {
            let listing = node.run("nft list table inet pumice");
            (flows.iter()).all(|(_, ip, _)| !listing.contains(&ip.to_string()))
        })
    };
    if matches!(outage, Outage::Agent | Outage::AgentAndApiServer) {
        site.kill_pod(agent);
    }
    if outage != Outage::ApiServer {
        site.run_kubectl(&format!("delete pod {name}"));
    }
    if outage == Outage::ApiServer {
        site.control_plane.api_server.send_signal(Signal::STOP);
        site.get_pod_namespace(name).run("ip link delete eth0");
        wait_for_removal();
    } else if outage == Outage::AgentAndApiServer {
        site.control_plane.api_server.send_signal(Signal::STOP);
        site.pods.lock().unwrap().get_mut(agent).unwrap().is_held = false;
        wait_for_egress(site, "second");
    } else {
        if outage == Outage::Agent {
            site.restart_pod(agent);
        }
        wait_for_removal();
        // The agent applies plans in order, so it has finished the deletion once a later pod has its rule.
        create_pod(site, &format!("after-{name}"), "partner");
    }

    let other = site.get_pod_namespace("other");
    for (family, (server, ip, public_address)) in flows.into_iter().enumerate() {
        let (next_hop, flags) = (get_pod_ip(site, "other", family), ["", " nodad"][family]);
        other.run(&format!("ip address add {ip} dev eth0{flags}"));
        node.run(&format!("ip route add {ip} via {next_hop}"));
        let client = bind_socket(&other, ip, UDP_PORT);
        server
            .send_to(b"for the deleted pod", public_address)
            .unwrap();
        assert!(
            client.recv(&mut [0; 32]).is_err(),
            "the next pod with {ip} got a datagram for {name}"
        );
        let source = deliver_datagram(
            &client,
            server.local_addr().unwrap(),
            &server,
            "next request",
        );
        assert_eq!(
            source.ip(),
            parse_ip([&site.nodes[NODE_INDEX].address, "fd01::12"][family])
        );
    }
}

/// Pauses an inbound and an outbound flow for longer than the node's own UDP timeouts, after an agent's restart.
fn check_idle_udp_flows(site: &Site) {
    let name = "after-first";
    site.run_kubectl(&format!(
        "expose pod {name} --type LoadBalancer --protocol UDP --port 80 --target-port {UDP_PORT}"
    ));
    let service_address = wait_for_addresses(site, name)[0];
    let node = &site.nodes[NODE_INDEX].namespace;
    // Each network namespace has its own values.
    for key in ["udp_timeout", "udp_timeout_stream"] {
        node.call(|| std::fs::write(format!("/proc/sys/net/netfilter/nf_conntrack_{key}"), "1"))
            .unwrap();
    }
    let pod = bind_socket(
        &site.get_pod_namespace(name),
        get_pod_ip(site, name, 0),
        UDP_PORT,
    );
    let [client, server] =
        [(); 2].map(|()| bind_socket(&site.outside, parse_ip(OUTSIDE_IPS[0]), 0));
    let client_address = deliver_datagram(&client, service_address, &pod, "inbound");
    let public_address = deliver_datagram(&pod, server.local_addr().unwrap(), &server, "outbound");
    let check_replies = |payload| {
        assert_eq!(
            deliver_datagram(&pod, client_address, &client, payload),
            service_address
        );
        deliver_datagram(&server, public_address, &pod, payload);
    };
    check_replies("first reply");
    let agent = &site.list_pods("pumice-agent")[NODE_INDEX];
    site.kill_pod(agent);
    site.restart_pod(agent);
    check_replies("reply after the restart");
    std::thread::sleep(Duration::from_secs(3));
    check_replies("reply after the pause");
}
