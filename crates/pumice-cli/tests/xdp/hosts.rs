//! The program on hosts that differ from a veth's defaults, and between the gateway's processes.

use std::process::Command;

use pumice_testbed::{Process, wait_until};
use pumice_wire::TcpFlags;

use crate::fixture::{End, Fixture, Options, select_packet};

fn start_fixture() -> Option<Fixture> {
    Fixture::start(Options::default(), |_| {})
}

fn start_pumice(fixture: &Fixture, arguments: &[&str]) -> Process {
    let mut command = Command::new(env!("CARGO_BIN_EXE_pumice"));
    fixture.gateway_namespace.spawn(command.args(arguments))
}

fn count_programs(fixture: &Fixture) -> usize {
    let links = fixture.gateway_namespace.run("ip link");
    links.matches("prog/xdp").count()
}

/// Restarts the gateway, and waits until its program forwards the flow.
fn restart_gateway(fixture: &mut Fixture) {
    let cluster = &mut fixture.cluster;
    (fixture
        .gateway_namespace
        .call(|| cluster.restart_gateway(0)))
    .unwrap();
    assert_eq!(fixture.get_metric("xdp.ipv4_flows"), 0);
    fixture.renew_lease(0);
    fixture.send(End::Backend, 0, &fixture.flow.accept);
    fixture.wait_for_offload();
}

/// The line of `pumice status` for the problem `xdp_unused`.
fn find_problem(fixture: &Fixture) -> Option<String> {
    let path = fixture.cluster.get_config_path(0);
    let mut process = start_pumice(fixture, &["status", "--config", path.to_str().unwrap()]);
    process.wait_for_exit();
    let output = process.read_output();
    assert!(output.contains("GATEWAY"), "{output}");
    let line = output.lines().find(|line| line.contains("xdp_unused"));
    line.map(str::to_owned)
}

#[test]
fn program_stays_attached_passes_everything_and_is_replaced_or_removed() {
    let Some(mut fixture) = start_fixture() else {
        return;
    };
    let mut cleanup = start_pumice(&fixture, &["gateway", "cleanup"]);
    assert!(!cleanup.wait_for_exit().success());
    assert!(cleanup.read_output().contains("a running gateway"));
    fixture.renew_lease(0);
    fixture.cluster.kill_gateway(0).unwrap();
    assert_eq!(count_programs(&fixture), 2);

    let address = fixture.cluster.gateways()[0].config.listen;
    let socket = fixture
        .gateway_namespace
        .call(|| std::net::UdpSocket::bind(address));
    let socket = socket.unwrap();
    socket.set_nonblocking(true).unwrap();
    // The former program would forward it, or put it in a ring.
    wait_until("a datagram of the cached flow reaches a socket", || {
        let datagram = fixture.encode(End::Device, TcpFlags::ACK, b"passed");
        fixture.send(End::Device, 0, &datagram);
        socket.recv(&mut [0]).is_ok()
    });
    drop(socket);

    let mut monitor = fixture.gateway_namespace.start("ip monitor link");
    // The monitor prints nothing when it has subscribed.
    wait_until("the monitor runs", || {
        (fixture.gateway_namespace).run("ip link set lo alias subscribed");
        monitor.read_output().contains("lo:")
    });
    restart_gateway(&mut fixture);
    monitor.kill();
    let changes = monitor.read_output();
    let mut lines = changes.lines().filter(|line| line.contains("side@"));
    assert!(lines.all(|line| line.contains(" xdp/id:")), "{changes}");

    fixture.cluster.get_gateway_config_mut(0).xdp.generic = true;
    restart_gateway(&mut fixture);
    let links = fixture.gateway_namespace.run("ip link");
    assert_eq!(links.matches("xdpgeneric").count(), 2, "{links}");
    assert_eq!(links.matches("altname").count(), 2, "{links}");

    fixture.cluster.kill_gateway(0).unwrap();
    start_pumice(&fixture, &["gateway", "cleanup"]).wait_for_success();
    let links = fixture.gateway_namespace.run("ip link");
    assert!(!links.contains("xdp"), "{links}");
}

#[test]
fn program_without_the_gateways_marker_is_neither_replaced_nor_removed() {
    let Some(mut fixture) = start_fixture() else {
        return;
    };
    fixture.cluster.kill_gateway(0).unwrap();
    let (host, cluster) = (&fixture.gateway_namespace, &mut fixture.cluster);
    let link = host.run("ip link show outside");
    let marker = link.split("altname").nth(1).unwrap().trim();
    host.run(&format!(
        "ip link property del dev outside altname {marker}"
    ));
    let error = host.call(|| cluster.restart_gateway(0)).unwrap_err();
    assert!(error.to_string().contains("another XDP program"), "{error}");
    start_pumice(&fixture, &["gateway", "cleanup"]).wait_for_success();
    assert_eq!(count_programs(&fixture), 1);
}

#[test]
fn program_runs_at_a_jumbo_mtu_and_passes_frames_of_several_buffers() {
    let Some(mut fixture) = start_fixture() else {
        return;
    };
    fixture.cluster.kill_gateway(0).unwrap();
    start_pumice(&fixture, &["gateway", "cleanup"]).wait_for_success();
    for namespace in [&fixture.gateway_namespace, &fixture.endpoint_namespace] {
        namespace.run("ip link set inside mtu 9001");
        namespace.run("ip link set outside mtu 9001");
    }
    restart_gateway(&mut fixture);
    let get_counts = || ["xdp.forwarded", "xdp.raw_received"].map(|name| fixture.get_metric(name));
    let old_counts = get_counts();
    let padding = [&[200][..], &8000u16.to_be_bytes(), &[0; 8000]].concat();
    let datagram = [
        fixture.encode(End::Device, TcpFlags::ACK, b"jumbo"),
        padding,
    ]
    .concat();
    let bind_socket = || std::net::UdpSocket::bind("10.1.1.1:9000").unwrap();
    let socket = fixture.gateway_namespace.call(bind_socket);
    socket
        .set_read_timeout(Some(pumice_testbed::TIMEOUT))
        .unwrap();
    fixture.send(End::Device, 0, &datagram);
    (fixture.sockets[0].send_to(&datagram, "10.1.1.1:9000")).unwrap();
    let mut received = vec![0; 9000];
    let length = pumice_testbed::retry_on_interrupt(|| socket.recv(&mut received)).unwrap();
    assert!(received[..length] == datagram);
    assert_eq!(get_counts(), old_counts);
}

#[test]
fn ipv4_route_may_have_ipv6_routers() {
    for hops in [
        "via inet6 fe80::1 dev outside",
        "nexthop via inet6 fe80::1 dev outside nexthop via inet6 fe80::2 dev outside",
    ] {
        let Some(fixture) = start_fixture() else {
            return;
        };
        for ip in ["fe80::1", "fe80::2"] {
            (fixture.endpoint_namespace).run(&format!("ip address add {ip}/64 dev outside nodad"));
        }
        let gateway = &fixture.gateway_namespace;
        gateway.run("ip route replace default dev lo");
        wait_until("the program has lost the former route", || {
            fixture.renew_lease(0);
            fixture.send(
                End::Backend,
                0,
                &fixture.encode(End::Backend, TcpFlags::ACK, b""),
            );
            fixture.get_metric("xdp.passed_no_next_hop") > 10
        });
        gateway.run(&format!("ip -4 route replace default {hops}"));
        fixture.wait_for_offload();
    }
}

#[test]
fn interface_that_disappears_is_reported_and_used_again_when_it_returns() {
    let Some(fixture) = start_fixture() else {
        return;
    };
    let (gateway, endpoints) = (&fixture.gateway_namespace, &fixture.endpoint_namespace);
    gateway.run("ip link delete outside");
    wait_until("`status` names the interface", || {
        find_problem(&fixture).is_some_and(|line| line.contains("`outside`: it does not exist"))
    });
    gateway.connect(
        "outside",
        &["10.1.2.1/24"],
        endpoints,
        "outside",
        &["10.1.2.2/24"],
    );
    endpoints.enable_napi("outside");
    gateway.run("ip route add default via 10.1.2.2");
    fixture.wait_for_offload();
    wait_until("the problem has ended", || find_problem(&fixture).is_none());
    wait_until("a worker sends 20 raw frames to the device", || {
        fixture.renew_lease(0);
        let old_count = fixture.get_metric("xdp.raw_sent");
        for _ in 0..20 {
            let datagram = fixture.encode(End::Backend, TcpFlags::ACK, b"raw");
            fixture.send_to_worker(End::Backend, 0, &datagram);
            fixture.receive(End::Device, select_packet);
        }
        fixture.get_metric("xdp.raw_sent") >= old_count + 20
    });
}

#[test]
fn status_says_why_the_program_forwards_nothing() {
    let Some(fixture) = start_fixture() else {
        return;
    };
    assert_eq!(find_problem(&fixture), None);
    (fixture.gateway_namespace).run("ip route replace default via 10.1.2.2 mtu lock 1280");
    let datagram = fixture.encode(End::Backend, TcpFlags::ACK, b"payload");
    wait_until("`status` names the routes", || {
        fixture.renew_lease(0);
        (0..200).for_each(|_| fixture.send(End::Backend, 0, &datagram));
        find_problem(&fixture).is_some_and(|line| line.contains("the routes to their receivers"))
    });
}

#[test]
#[ignore = "needs a kernel with bonding"]
fn program_runs_on_each_member_of_a_bond() {
    let Some(fixture) = start_fixture() else {
        return;
    };
    let (gateway, endpoints) = (&fixture.gateway_namespace, &fixture.endpoint_namespace);
    gateway.run("ip link delete outside");
    let members = ["member0", "member1"];
    for member in members {
        gateway.connect(member, &[], endpoints, member, &[]);
        endpoints.enable_napi(member);
    }
    for (namespace, ip) in [(gateway, "10.1.2.1"), (endpoints, "10.1.2.2")] {
        namespace.run("ip link add outside up type bond mode balance-rr");
        namespace.run(&format!("ip address add {ip}/24 dev outside"));
        for member in members {
            namespace.run(&format!("ip link set {member} down"));
            namespace.run(&format!("ip link set {member} master outside"));
        }
    }
    gateway.run("ip route add default via 10.1.2.2");
    endpoints.run("ip route add 10.1.1.1 via 10.1.2.1");
    fixture.wait_for_offload();
    wait_until("the program forwards 10 packets each way in a row", || {
        fixture.renew_lease(0);
        (0..10).all(|_| fixture.exchange_packets() == 2)
    });
    for member in members {
        let features = gateway.run(&format!("ethtool --show-features {member}"));
        assert!(features.contains("rx-vlan-offload: off"), "{features}");
    }
}
