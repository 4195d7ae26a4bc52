//! Egress rules that are released or in conflict while a host uses them.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::{Namespace, set_timeouts, wait_until};

use crate::config_changes::{HOST_RULE, run_command};
use crate::fixture::*;
use crate::outbound::{SERVERS, add_tun_client};

/// Drops the packets at the nftables `hook` of `host` that match `condition`.
fn drop_packets(host: &Namespace, hook: &str, condition: &str) {
    host.run(&format!(
        "nft add table ip loss ; add chain ip loss packets {{ type filter hook {hook} priority 0 ; }} ; add rule ip loss packets {condition} drop"
    ));
}

/// The host keeps its lease and its flow, because it receives no page of the configuration with the order.
#[test]
fn host_cannot_use_a_public_address_after_the_release_of_its_rule_in_a_worker_or_in_xdp() {
    /// The type of a datagram's first frame follows the UDP header and 8 bytes. That of `ConfigPage` is 108.
    const PAGE_CONDITION: &str = "meta l4proto udp @th,128,8 108";
    let Some(mut site) = Site::start_with(&["nft"], "holder_timeout = '3s'") else {
        return;
    };
    site.kill_gateway(1);
    let listener = site.peer.call(|| TcpListener::bind(SERVERS[0])).unwrap();
    let (host, _other_host) = (add_tun_client(&site, 2), add_tun_client(&site, 3));
    let connect = || TcpStream::connect(SERVERS[0]);
    let mut client = set_timeouts(host.namespace.call(connect).unwrap());
    let mut server = set_timeouts(listener.accept().unwrap().0);
    wait_until("the flow has taken the XDP program", || {
        client.write_all(b"!").unwrap();
        server.read_exact(&mut [0]).unwrap();
        !HAS_XDP || site.sum_counter("xdp.forwarded") > 10
    });
    // A late ACK of the server would draw an RST after the order.
    wait_until("the server has acknowledged every byte", || {
        pumice_io::get_send_queue_length(&client).unwrap() == 0
    });

    drop_packets(&host.namespace, "input", PAGE_CONDITION);
    let (is_applied, output) = site.reload_gateway(0, HOST_RULE, "");
    assert!(is_applied, "{output}");
    let (code, output) = run_command(&site, "config release --reset-flows");
    assert_eq!(code, 0, "{output}");
    client.write_all(b"?").unwrap();
    server.set_nonblocking(true).unwrap();
    wait_until(
        "a worker refuses the segment and its retransmissions",
        || {
            let is_refused = site.sum_counter("drop.forbidden_source") > 3;
            assert!(
                server.peek(&mut [0]).is_err(),
                "the server has received the segment"
            );
            is_refused
        },
    );
}

#[test]
fn conflicting_rules_refuse_new_flows_and_keep_established_ones() {
    let Some(site) = Site::start(&["nft"]) else {
        return;
    };
    start_echo_server(&site.peer, 0);
    let mut host = add_tun_client(&site, 5);
    let connections = [EchoConnection::open(&host.namespace, SERVERS[0]).unwrap()];

    // Neither the host nor the router passes one gateway's generation to the other.
    host.process.send_signal(Signal::STOP);
    let between_gateways = "ip saddr 10.9.10.0/23 ip daddr 10.9.10.0/23";
    drop_packets(&site.router, "forward", between_gateways);
    for (index, inner) in ["10.0.0.4/31", "10.0.0.4/30"].into_iter().enumerate() {
        let rule = format!("egress = [{{ inner = '{inner}', public = '198.51.100.11' }},");
        let (is_reloaded, output) = site.reload_gateway(index, "egress = [", &rule);
        assert!(is_reloaded, "{output}");
    }
    site.router.run("nft flush ruleset");
    host.process.send_signal(Signal::CONT);

    wait_until("a connection is refused for the conflict", || {
        let (address, timeout) = (SERVERS[0].parse().unwrap(), Duration::from_millis(200));
        drop((host.namespace).call(|| TcpStream::connect_timeout(&address, timeout)));
        site.sum_counter("refusal.egress_conflict") > 0
    });
    for index in 0..2 {
        site.route_through(&[index]);
        assert_echoes(&connections);
    }
}

/// The gateways' files lack the rule, so only the agent's restored copy can keep the flow.
#[test]
fn flow_and_restored_config_copy_outlast_a_change_of_the_credential() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    start_echo_server(&site.peer, 0);
    let mut host = add_tun_client(&site, 2);
    let connections = [EchoConnection::open(&host.namespace, SERVERS[0]).unwrap()];
    wait_until("the agent has saved its copy of the configuration", || {
        std::fs::metadata(site.get_path("2.state.config")).is_ok_and(|file| file.len() > 0)
    });
    host.process.kill();
    (0..2).for_each(|index| site.kill_gateway(index));
    std::fs::remove_file(site.get_path("2.credential")).unwrap();
    site.run_pumice(
        "credential issue --id 2 --address 10.0.0.2 --address fd00::2 --output 2.credential",
    );
    site.restart_endpoint(&mut host);
    site.start_edited_gateway(0, |config| config.replace(HOST_RULE, ""));
    wait_until("the gateway retires the rule", || {
        site.fetch_status(0).gauges["config.retired_entries"] == 1
    });
    assert_echoes(&connections);
}
