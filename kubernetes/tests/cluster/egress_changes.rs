//! Egress flows while their rule, their node or the node's firewall changes.

use std::io::{ErrorKind, Read, Write};
use std::net::Shutdown;
use std::process::Command;
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::{expect_failure, retry_on_interrupt, wait_until};
use serde_json::json;

use crate::egress::open_pairs;
use crate::site::{OUTSIDE_IPS, Site};
use crate::tracking::{NODE_INDEX, bind_socket, deliver_datagram, get_pod_ip, start_site};
use crate::{EGRESS_IPS, parse_ip};

/// The kernels exchange the segments and the RST without any process, normally within the writes.
const RESET_TIMEOUT: Duration = Duration::from_secs(3);

#[test]
fn unanswered_flows_move_to_their_rule_on_a_node_without_masquerading() {
    let Some((site, _server)) = start_site() else {
        return;
    };
    site.router.run("ip address add 10.1.0.50/24 dev nodes");
    let node = &site.nodes[NODE_INDEX].namespace;
    node.run("nft flush chain inet cni postrouting");
    node.run("nft add rule inet cni postrouting ip saddr 10.244.0.0/14 snat ip to 10.1.0.12");
    node.run("nft add rule inet cni postrouting ip6 saddr fd44::/16 snat ip6 to fd01::12");
    let pod = site.get_pod_namespace("other");
    let flows = [
        (&site.outside, OUTSIDE_IPS[0], 0),
        (&site.outside, OUTSIDE_IPS[1], 1),
        (&site.router, "10.1.0.50", 0),
    ]
    .map(|(host, ip, family)| {
        let client = bind_socket(&pod, get_pod_ip(&site, "other", family), 0);
        (client, bind_socket(host, parse_ip(ip), 0), family)
    });
    let check_sources = |expected_ips: [&str; 2], payload| {
        for (client, server, family) in &flows {
            let source = deliver_datagram(client, server.local_addr().unwrap(), server, payload);
            assert_eq!(source.ip(), parse_ip(expected_ips[*family]));
        }
    };
    // The entries of flows that wait for their turn must not expire.
    node.set_sysctl("net/netfilter/nf_conntrack_udp_timeout", "3600");
    check_sources(["10.1.0.12", "fd01::12"], "before the rule");
    site.run_kubectl("annotate --overwrite pod other pumice/egress=partner");
    wait_until("the pod has its rule", || {
        let ip = get_pod_ip(&site, "other", 0).to_string();
        node.run("nft list map inet pumice egress-ip").contains(&ip)
    });
    check_sources(EGRESS_IPS, "with the rule");
}

#[test]
fn connections_on_a_retired_address_get_the_servers_fin() {
    let Some((site, _server)) = start_site() else {
        return;
    };
    let pairs = [(); 4].map(|()| open_pairs(&site, &site.get_pod_namespace("first")));
    site.install_chart(json!({
        "pool": ["10.1.0.128/29"],
        "egress": [{"name": "partner", "id": 1, "public": ["10.1.0.210", "fd01::210"]}],
    }));
    // An entry from an earlier segment would make the FIN valid.
    for node in site.nodes.iter() {
        for ip in EGRESS_IPS {
            let mut command = Command::new("conntrack");
            (node
                .namespace
                .spawn(command.args(["--delete", "--orig-dst", ip])))
            .wait_for_exit();
        }
    }
    for (client, server) in pairs.iter().flatten() {
        server.shutdown(Shutdown::Write).unwrap();
        let result = retry_on_interrupt(|| (&*client).read(&mut [0]));
        assert_eq!(result.map_err(|error| error.kind()), Ok(0), "{client:?}");
    }
}

#[test]
fn full_rule_gives_a_new_node_the_ports_of_a_deleted_one() {
    let Some(site) = Site::start() else {
        return;
    };
    let add_node = |host_number: u8| {
        site.control_plane.apply_object(json!({
            "apiVersion": "v1", "kind": "Node", "metadata": {"name": format!("idle{host_number}")},
            "status": {"addresses": [{"type": "InternalIP", "address": format!("10.1.0.{host_number}")}]},
        }));
    };
    let has_block = |host_number: u8| {
        (site.run_pumice("config show")).contains(&format!("240.0.1.{host_number}"))
    };
    add_node(20);
    // The address has four blocks.
    let rule =
        json!({"name": "partner", "id": 1, "public": [EGRESS_IPS[0]], "portsPerNode": 16000});
    site.install_chart(json!({"egress": [rule]}));
    wait_until("the fourth node has a block", || has_block(20));
    add_node(21);
    // The controller's watch of the Nodes delivers the deletion after the addition.
    site.run_kubectl("delete node idle20");
    wait_until("the new node has a block", || has_block(21));
}

#[test]
fn known_issue_firewall_reload_resets_no_egress_connection() {
    const MESSAGE: &str = "the reload has reset the connection";
    let Some((site, _server)) = start_site() else {
        return;
    };
    let node = &site.nodes[NODE_INDEX].namespace;
    let agent = &site.list_pods("pumice-agent")[NODE_INDEX];
    let signal_agent = |signal| {
        let mut pods = site.pods.lock().unwrap();
        (pods.get_mut(agent).unwrap().process.as_mut().unwrap()).send_signal(signal);
    };
    let (path, firewall) = (
        site.directory.path().join("nftables.conf"),
        node.run("nft list table inet cni"),
    );
    // The pause puts the pod's segments before any repair. It raises the timeouts of its connection.
    let is_reset_after = |command: &str| {
        let [(mut client, _server), _ipv6_pair] =
            open_pairs(&site, &site.get_pod_namespace("first"));
        client.set_read_timeout(Some(RESET_TIMEOUT)).unwrap();
        std::fs::write(&path, format!("{command}\n{firewall}")).unwrap();
        signal_agent(Signal::STOP);
        node.run(&format!("nft --file {}", path.display()));
        // The first segment only ends the tracking entry, so the others spare the wait for a retransmission.
        let result = ((0..3).try_for_each(|_| client.write_all(b"?")))
            .and_then(|()| retry_on_interrupt(|| client.read(&mut [0])));
        signal_agent(Signal::CONT);
        result.is_err_and(|error| error.kind() == ErrorKind::ConnectionReset)
    };
    assert!(!is_reset_after("delete table inet cni"));
    let is_reset = is_reset_after("flush ruleset");
    expect_failure(MESSAGE, || assert!(!is_reset, "{MESSAGE}"));
}
