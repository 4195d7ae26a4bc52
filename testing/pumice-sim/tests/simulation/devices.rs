//! A host with one flow: what it costs while idle, and that an emulated one behaves like a real one.

use pumice_sim::{Connection, Micros, ProcessId, SECOND, SERVICE, TestCluster};

use crate::fixtures::{open_flows, transfer_all};

const DAY: Micros = 86_400 * SECOND;

/// The device connects as soon as it starts.
fn create_device(is_emulated: bool) -> (TestCluster, [ProcessId; 40], Connection) {
    let mut cluster = TestCluster::new();
    cluster.network.latency = 5000;
    cluster.is_emulating_devices = is_emulated;
    cluster.gateway_config.heartbeat_period *= 60;
    let gateways = cluster.add_gateways();
    cluster.add_backend(1);
    cluster.wait_until_ready();
    cluster.update_membership();
    cluster.run_for(SECOND);
    cluster.network.sent.clear();
    let device = cluster.add_device();
    let connection = cluster.connect(device, SERVICE);
    (cluster, gateways, connection)
}

#[test]
fn idle_device_uses_under_five_megabytes_a_month_and_seldom_wakes() {
    let (mut cluster, _, connection) = create_device(false);
    let device = connection.opener.process;
    cluster.run_for(60 * SECOND);
    cluster.network.sent.clear();
    let (end, mut deadlines) = (cluster.now() + DAY, Vec::new());
    while cluster.run_step(end) {
        let deadline = cluster.get_endpoint(device).unwrap().stack.get_deadline();
        if deadlines.last() != Some(&deadline) {
            deadlines.push(deadline);
        }
    }
    let address = cluster.get_address(device);
    let datagrams = cluster.network.sent.iter().map(|(_, datagram)| datagram);
    let daily_bytes: usize = (datagrams.clone())
        .filter(|datagram| [datagram.source, datagram.destination].contains(&address))
        .map(|datagram| 28 + datagram.bytes.len())
        .sum();
    let sent_count = datagrams
        .filter(|datagram| datagram.source == address)
        .count();
    let wake_count = deadlines.len();
    println!("daily_bytes = {daily_bytes}, sent_count = {sent_count}, wake_count = {wake_count}");
    assert!(31 * daily_bytes < 5_000_000);
    // A gateway has 300,000 devices at full size.
    assert!(300_000 * sent_count < 2000 * 86_400);
    assert!(wake_count < 6 * sent_count);
    cluster.exchange(connection.opener, connection.acceptor);
}

#[test]
fn device_requests_a_dns_lookup_only_after_a_timeout() {
    for is_sending in [false, true] {
        let (mut cluster, gateways, connection) = create_device(false);
        let may_need_new_seeds = |cluster: &TestCluster| {
            let stack = &cluster
                .get_endpoint(connection.opener.process)
                .unwrap()
                .stack;
            stack.get_agent().may_need_new_seeds()
        };
        let end = cluster.now() + 3600 * SECOND;
        while cluster.run_step(end) {
            assert!(!may_need_new_seeds(&cluster));
        }
        for victim in gateways {
            cluster.kill(victim);
        }
        if is_sending {
            cluster.send(connection.opener, b"x");
        }
        let end = cluster.now()
            + if is_sending {
                SECOND / 10
            } else {
                190 * SECOND
            };
        while !may_need_new_seeds(&cluster) {
            assert!(cluster.run_step(end), "is_sending = {is_sending}");
        }
    }
}

#[test]
fn emulated_device_sends_the_frames_of_a_real_one() {
    let [real_types, emulated_types] = [false, true].map(|is_emulated| {
        let (mut cluster, _, connection) = create_device(is_emulated);
        cluster.exchange(connection.opener, connection.acceptor);
        cluster.run_for(400 * SECOND);
        let gateway = cluster.find_gateway(connection.opener).unwrap();
        cluster.kill(gateway);
        cluster.exchange(connection.opener, connection.acceptor);
        cluster.run_for(10 * SECOND);
        let address = cluster.get_address(connection.opener.process);
        let datagrams =
            (cluster.network.sent.iter()).filter(|(_, datagram)| datagram.source == address);
        let frames = datagrams.flat_map(|(_, datagram)| datagram.iter_frames());
        Vec::from_iter(frames.map(|frame| frame.get_type()))
    });
    assert_eq!(emulated_types, real_types);
}

#[test]
fn emulated_devices_each_discover_a_dead_gateway_alone() {
    for (is_emulated, is_each_stalled) in [(false, false), (true, true)] {
        let (mut cluster, _, first) = create_device(is_emulated);
        let mut connections = open_flows(&mut cluster, first.opener.process, SERVICE, 200);
        cluster.run_for(SECOND);
        let gateway = cluster.find_gateway(first.opener).unwrap();
        connections.retain(|connection| cluster.find_gateway(connection.opener) == Some(gateway));
        cluster.kill(gateway);
        let stalls = [first, connections[0]].map(|connection| {
            transfer_all(&mut cluster, vec![(connection.opener, connection.acceptor)])
        });
        assert_eq!(
            stalls.map(|stall| stall > 60_000),
            [true, is_each_stalled],
            "{stalls:?}"
        );
    }
}

#[test]
fn short_connection_needs_one_timeout_whenever_its_gateway_dies() {
    let stalls = Vec::from_iter((0..45).step_by(5).map(|kill_millis| {
        let (mut cluster, _, first) = create_device(true);
        cluster.update_endpoint(first.acceptor.process, |endpoint, _| {
            endpoint.is_echoing = true
        });
        let opener = cluster.start_connect(first.opener.process, 0, SERVICE);
        cluster.send(opener, b"x");
        cluster.run_for(kill_millis * 1000 + 1);
        let gateway = cluster.find_gateway(opener).unwrap();
        cluster.kill(gateway);
        kill_millis + cluster.wait_until(|cluster| cluster.get_flow(opener).received == b"x") / 1000
    }));
    assert!(stalls.iter().all(|&millis| millis < 300), "{stalls:?} ms");
}
