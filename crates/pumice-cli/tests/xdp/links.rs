//! The program and the raw sender treat MTUs and VLANs as the kernel's stack does.

use std::time::Duration;

use pumice_io::{Fanout, PacketSocket};
use pumice_testbed::{Namespace, wait_until};
use pumice_wire::TcpFlags;
use pumice_wire::checksum::sum_bytes;
use pumice_xdp::{Headers, NextHop, UnderlayAddress};

use crate::fixture::{End, Fixture, Options, select_packet};

/// Its datagram fits a `path_mtu` of 1,500, but no MTU of 1,400.
const LONG_PAYLOAD: [u8; 1350] = [7; 1350];

/// Starts a fixture whose flow's device is one router further away, on the router's link `far`.
fn start_with_remote_device(is_underlay_ipv6: bool) -> Option<(Fixture, Namespace)> {
    let options = Options {
        is_underlay_ipv6,
        ..Options::default()
    };
    let mut fixture = Fixture::start(options, |config| config.path_mtu = 1500)?;
    let (router_ip, device_ip, length) = match is_underlay_ipv6 {
        true => ("fd01:5::1", "fd01:5::2", 64),
        false => ("10.1.5.1", "10.1.5.2", 24),
    };
    let (router, device) = (&fixture.endpoint_namespace, Namespace::create("device"));
    let [near, far] = [router_ip, device_ip].map(|ip| format!("{ip}/{length}"));
    router.connect("far", &[&near], &device, "eth0", &[&far]);
    router.enable_forwarding();
    device.run(&format!("ip route add default via {router_ip}"));
    fixture.sockets[End::Device as usize] =
        device.call(|| std::net::UdpSocket::bind((device_ip, 0)).unwrap());
    fixture.renew_lease(0);
    fixture.flow = fixture.open_flow(6000);
    fixture.wait_for_offload();
    Some((fixture, device))
}

/// Long packets must reach the device, in fragments, while short ones stay in the program.
fn assert_long_packets_arrive(fixture: &Fixture) {
    let datagram = fixture.encode(End::Backend, TcpFlags::ACK, &LONG_PAYLOAD);
    wait_until("20 long packets in a row arrive", || {
        fixture.renew_lease(0);
        let old_count = fixture.get_metric("xdp.forwarded");
        (0..20).all(|_| {
            fixture.send(End::Backend, 0, &datagram);
            (fixture.try_receive(End::Device, Duration::from_millis(200), select_packet))
                .is_some_and(|(_, packet)| packet.ends_with(&LONG_PAYLOAD))
        }) && fixture.get_metric("xdp.forwarded") == old_count
    });
    fixture.wait_for_offload();
}

#[test]
fn packets_above_a_discovered_path_mtu_arrive() {
    for is_underlay_ipv6 in [false, true] {
        let Some((fixture, _device)) = start_with_remote_device(is_underlay_ipv6) else {
            return;
        };
        fixture.endpoint_namespace.run("ip link set far mtu 1400");
        assert_long_packets_arrive(&fixture);
    }
}

#[test]
fn packets_above_the_mtu_of_a_route_or_an_interface_arrive() {
    for command in [
        "ip route replace default via 10.1.2.2 mtu 1400",
        "ip link set outside mtu 1400",
    ] {
        let Some((fixture, _device)) = start_with_remote_device(false) else {
            return;
        };
        fixture.gateway_namespace.run(command);
        assert_long_packets_arrive(&fixture);
    }
}

#[test]
fn vlan_tags_stay_in_the_frame_and_tagged_frames_are_not_forwarded() {
    let Some(fixture) = Fixture::start(Options::default(), |_| {}) else {
        return;
    };
    let gateway = &fixture.gateway_namespace;
    let is_stripping = || {
        let features = gateway.run("ethtool --show-features outside");
        features.contains("rx-vlan-offload: on") || features.contains("rx-vlan-stag-hw-parse: on")
    };
    assert!(!is_stripping());
    // The exit status is 1 if the gateway reverts the change before ethtool reads it back.
    (gateway.start("ethtool --features outside rxvlan on rx-vlan-stag-hw-parse on"))
        .wait_for_exit();
    wait_until("the gateway has turned it off again", || !is_stripping());

    let header = read_mac_address(gateway).into_iter().chain([2; 6]);
    let header = Vec::from_iter(header.chain([0x81, 0, 0, 7]));
    assert!(is_frame_ignored(&fixture, &header));
}

/// A switch floods such frames, and a veth receives them like a promiscuous interface.
#[test]
fn frames_for_another_mac_address_are_not_forwarded() {
    let Some(fixture) = Fixture::start(Options::default(), |_| {}) else {
        return;
    };
    let gateway = &fixture.gateway_namespace;
    let mut header = [read_mac_address(gateway), [2; 6]];
    let former_header = header;
    header[0][5] ^= 1;
    assert!(is_frame_ignored(&fixture, header.as_flattened()));
    assert!(is_frame_ignored(&fixture, &[0; 12]));

    gateway.run("ip link set outside address 02:00:00:00:00:77");
    wait_until("the program takes only the new address", || {
        let old_count = fixture.get_metric("xdp.forwarded");
        is_frame_ignored(&fixture, former_header.as_flattened())
            && fixture.get_metric("xdp.forwarded") == old_count + 1
    });
}

fn read_mac_address(gateway: &Namespace) -> [u8; 6] {
    let line = gateway.run("ip -brief link show outside");
    let mut bytes = line.split_whitespace().nth(2).unwrap().split(':');
    std::array::from_fn(|_| u8::from_str_radix(bytes.next().unwrap(), 16).unwrap())
}

/// Sends a packet of the device with `header` before its EtherType, and then one in a proper frame.
fn is_frame_ignored(fixture: &Fixture, header: &[u8]) -> bool {
    let bind_socket = || PacketSocket::bind("outside", "outside", Fanout::Flow).unwrap();
    let socket = fixture.endpoint_namespace.call(bind_socket);
    let source = fixture.sockets[End::Device as usize].local_addr().unwrap();
    let addresses =
        [source, fixture.cluster.gateways()[0].config.listen].map(UnderlayAddress::from);
    let proper_header = [read_mac_address(&fixture.gateway_namespace), [2; 6]];
    fixture.renew_lease(0);
    for (header, payload) in [
        (header, b"others"),
        (proper_header.as_flattened(), b"proper"),
    ] {
        let datagram = fixture.encode(End::Device, TcpFlags::ACK, payload);
        let mut headers = [0; Headers::<true>::LENGTH];
        let (length, sum) = (datagram.len() as u16, sum_bytes(&datagram));
        Headers::<true>::write(
            &mut headers,
            &NextHop::default(),
            addresses.each_ref(),
            length,
            sum,
        );
        let frame = [header, &headers[12..], &datagram].concat();
        assert_eq!(socket.send([&frame[..]].into_iter()).unwrap(), 1);
    }
    let (_, packet) = fixture.receive(End::Backend, select_packet);
    packet.ends_with(b"proper")
}

/// The router's entry is permanent. The kernel would otherwise collect it, and so end the program's use of it.
fn start_with_static_router() -> Option<(Fixture, Namespace)> {
    let (fixture, device) = start_with_remote_device(false)?;
    (fixture.gateway_namespace).run("ip neighbour change 10.1.2.2 dev outside nud permanent");
    Some((fixture, device))
}

/// Waits until 20 packets with `payload` in a row reach the device.
fn wait_for_delivery(fixture: &Fixture, payload: &[u8]) {
    let datagram = fixture.encode(End::Backend, TcpFlags::ACK, payload);
    wait_until("20 packets in a row arrive", || {
        fixture.renew_lease(0);
        (0..20).all(|_| {
            fixture.send(End::Backend, 0, &datagram);
            (fixture.try_receive(End::Device, Duration::from_millis(200), select_packet))
                .is_some_and(|(_, packet)| packet.ends_with(payload))
        })
    });
}

#[test]
fn destination_with_a_discovered_path_mtu_follows_a_new_route() {
    let Some((fixture, _device)) = start_with_static_router() else {
        return;
    };
    fixture.endpoint_namespace.run("ip link set far mtu 1400");
    assert_long_packets_arrive(&fixture);
    (fixture.gateway_namespace).run("ip route add 10.1.5.0/24 via 10.1.1.2");
    (fixture.endpoint_namespace).set_sysctl("net/ipv4/conf/outside/forwarding", "0");
    wait_for_delivery(&fixture, b"new route");
}

/// The kernel then leaves the fragmentation to routers.
#[test]
fn packets_above_the_path_mtu_arrive_under_a_locked_mtu() {
    let Some((fixture, _device)) = start_with_static_router() else {
        return;
    };
    (fixture.gateway_namespace).run("ip route replace default via 10.1.2.2 mtu lock 1280");
    fixture.endpoint_namespace.run("ip link set far mtu 1100");
    wait_for_delivery(&fixture, &LONG_PAYLOAD[..1150]);
}

#[test]
fn route_without_carrier_is_left_for_the_next_one() {
    let Some((fixture, _device)) = start_with_static_router() else {
        return;
    };
    let gateway = &fixture.gateway_namespace;
    gateway.set_sysctl("net/ipv4/conf/outside/ignore_routes_with_linkdown", "1");
    gateway.run("ip route add default via 10.1.1.2 metric 20");
    fixture.endpoint_namespace.run("ip link set outside down");
    wait_for_delivery(&fixture, b"second uplink");
}

#[test]
fn stale_neighbour_is_verified_without_a_datagram_of_the_sockets() {
    let Some(fixture) = Fixture::start(Options::default(), |_| {}) else {
        return;
    };
    let gateway = &fixture.gateway_namespace;
    (fixture.endpoint_namespace).run("ip address add 10.1.2.9/24 dev outside");
    gateway.set_sysctl("net/ipv4/neigh/outside/gc_stale_time", "3600");
    gateway.set_sysctl("net/ipv4/neigh/outside/delay_first_probe_time", "0");
    gateway.set_sysctl("net/ipv4/neigh/outside/ucast_solicit", "1");
    gateway.run("ip neighbour add 10.1.2.9 dev outside lladdr 02:00:00:00:00:99 nud stale");
    gateway.run("ip route add 10.1.7.0/24 via 10.1.2.9");
    wait_until("the kernel has dropped the wrong address", || {
        !(gateway.run("ip neighbour show 10.1.2.9")).contains("02:00:00:00:00:99")
    });
}

/// An entry that is verified again and again is never collected, so the kernel's table would fill.
#[test]
fn idle_hosts_of_a_large_neighbour_table_are_not_verified() {
    let Some(fixture) = Fixture::start(Options::default(), |_| {}) else {
        return;
    };
    let gateway = &fixture.gateway_namespace;
    gateway.set_sysctl("net/ipv4/neigh/outside/gc_stale_time", "3600");
    let add_neighbour = |number: u8, state: &str| {
        let entry = format!("10.1.2.{number} dev outside lladdr 02:00:00:00:00:99 nud {state}");
        gateway.run(&format!("ip neighbour add {entry}"));
    };
    let is_stale =
        |number: u8| (gateway.run(&format!("ip neighbour show 10.1.2.{number}"))).contains("STALE");
    (20..150).for_each(|number| add_neighbour(number, "permanent"));
    let (host_number, router_number) = (8, 9);
    add_neighbour(host_number, "stale");
    add_neighbour(router_number, "stale");
    gateway.run(&format!(
        "ip route add 10.1.7.0/24 via 10.1.2.{router_number}"
    ));
    wait_until("the router is verified", || !is_stale(router_number));
    std::thread::sleep(Duration::from_millis(200));
    assert!(is_stale(host_number), "an idle host has been verified");
}
