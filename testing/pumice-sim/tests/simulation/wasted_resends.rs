//! Resends that once went to a gateway known to be dead, or waited for the backoff of something else.

use std::time::Duration;

use pumice_agent::FlowError;
use pumice_sim::{
    Connection, Datagram, FilterAction, Micros, ProcessId, RuleId, SECOND, TestCluster,
};
use pumice_wire::{Frame, ResetCause};

use crate::fixtures::*;

/// When each recorded datagram with a segment left `sender`, and whether it went to `gateway`.
fn list_segment_times(
    cluster: &TestCluster,
    sender: ProcessId,
    gateway: ProcessId,
) -> Vec<(Micros, bool)> {
    let [source, destination] = [sender, gateway].map(|id| cluster.get_address(id));
    (cluster.network.sent.iter())
        .filter(|(_, datagram)| datagram.source == source && datagram.iter_packets().count() > 0)
        .map(|(time, datagram)| (*time, datagram.destination == destination))
        .collect()
}

#[test]
fn resend_to_a_silent_gateway_does_not_take_the_turn_of_one_that_answers() {
    for seed in 0..10 {
        let mut cluster = TestCluster::with_seed(seed);
        let [survivor, victims @ ..] = cluster.add_gateways::<4>();
        let connection = open_inbound_flow(&mut cluster);
        cluster.run_for(SECOND);
        for victim in victims {
            cluster.kill(victim);
        }
        // The survivor answers probes and forwards, but the peer's answers are lost.
        let backend = cluster.get_address(connection.acceptor.process);
        (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
            datagram.source == backend && datagram.iter_packets().count() > 0
        });
        cluster.send(connection.opener, b"request");
        cluster.run_for(10 * SECOND);
        cluster.network.sent.clear();
        cluster.run_for(60 * SECOND);
        let times = list_segment_times(&cluster, connection.opener.process, survivor);
        let guesses = Vec::from_iter(times.windows(2).filter(|pair| !pair[0].1));
        assert!(guesses.len() > 2, "seed {seed}: {times:?}");
        assert!(
            (guesses.iter()).all(|pair| pair[1].0 - pair[0].0 < SECOND),
            "seed {seed}: {times:?}"
        );
    }
}

#[test]
fn replays_from_a_dead_gateway_draw_no_flow_from_a_working_one() {
    for seed in 0..10 {
        let mut cluster = TestCluster::with_seed(seed);
        cluster.network.latency = 10_000;
        cluster.add_gateways::<2>();
        let connection = open_inbound_flow(&mut cluster);
        let victim = cluster.find_gateway(connection.opener).unwrap();
        let victim_address = cluster.get_address(victim);
        cluster.network.sent.clear();
        cluster.exchange(connection.opener, connection.acceptor);
        let copies = Vec::from_iter(
            (cluster
                .network
                .sent
                .iter()
                .map(|(_, datagram)| datagram.clone()))
            .filter(|datagram| datagram.source == victim_address),
        );
        cluster.kill(victim);
        exchange_all(&mut cluster, &[connection]);
        for index in 0..150 {
            // By then both ends have found the gateway dead.
            if index == 50 {
                cluster.network.sent.clear();
            }
            for end in [connection.opener, connection.acceptor] {
                cluster.send(end, b"message");
            }
            for copy in &copies {
                cluster.inject(0, copy.clone());
            }
            cluster.run_for(SECOND / 50);
        }
        let lost_count = count_frames(&cluster, |datagram, frame| {
            let has_payload = datagram
                .iter_packets()
                .any(|packet| !packet.payload.is_empty());
            datagram.destination == victim_address
                && matches!(frame, Frame::Packet { .. })
                && has_payload
        });
        assert_eq!(lost_count, 0, "seed {seed}");
    }
}

#[test]
fn request_does_not_join_the_backoff_of_a_keepalive() {
    let mut cluster = TestCluster::new();
    cluster.agent_config.keepalive_interval = Duration::from_secs(10);
    let [gateway] = cluster.add_gateways();
    Router::install(&mut cluster, gateway);
    let connection = open_inbound_flow(&mut cluster);
    let backend = cluster.get_address(connection.acceptor.process);
    let outage = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.source == backend && datagram.iter_packets().count() > 0
    });
    cluster.run_for(40 * SECOND);
    cluster.send(connection.opener, b"request");
    cluster.run_for(SECOND);
    cluster.network.remove_rule(outage);
    cluster.network.sent.clear();
    let delay = cluster.wait_until(|cluster| {
        !list_segment_times(cluster, connection.opener.process, gateway).is_empty()
    });
    assert!(delay < SECOND, "delay = {delay} µs");
}

#[test]
fn denial_is_relayed_to_a_peer_that_the_membership_still_lacks() {
    let mut cluster = TestCluster::new();
    let [gateway, _] = cluster.add_gateways();
    Router::install(&mut cluster, gateway);
    let connection = open_inbound_flow(&mut cluster);
    let device = connection.opener.process;
    let outage = cluster.cut_link(device, gateway);
    cluster.cut_link(gateway, connection.acceptor.process);
    cluster.run_for(10 * SECOND);
    cluster.update_gateway(gateway, |gateway, now| {
        gateway.controller.set_peers(now, [])
    });
    let address = cluster.get_address(device);
    cluster.kill(device);
    cluster.start_endpoint(0, address);
    cluster.network.remove_rule(outage);
    let start = cluster.now();
    cluster.send(connection.acceptor, b"push");
    assert_eq!(
        cluster.wait_for_error(connection.acceptor),
        FlowError::Reset(ResetCause::Denied)
    );
    assert!(cluster.now() - start < 2 * SECOND);
}

#[test]
fn lost_segment_is_repeated_through_the_only_gateway_that_answered_a_search() {
    let mut checked_count = 0;
    for seed in 0..10 {
        let mut cluster = TestCluster::with_seed(seed);
        let gateways = cluster.add_gateways::<8>();
        let connection = open_inbound_flow(&mut cluster);
        cluster.run_for(SECOND);
        let current = cluster.find_gateway(connection.opener).unwrap();
        let survivor = gateways.into_iter().find(|&id| id != current).unwrap();
        for victim in gateways.into_iter().filter(|&id| id != survivor) {
            cluster.kill(victim);
        }
        let [device, gateway] =
            [connection.opener.process, survivor].map(|id| cluster.get_address(id));
        (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
            datagram.source == device && datagram.iter_packets().count() > 0
        });
        cluster.network.sent.clear();
        cluster.send(connection.opener, b"request");
        cluster.run_for(5 * SECOND);
        let answered_at = cluster.network.sent.iter().find_map(|(time, datagram)| {
            (datagram.source == gateway && datagram.destination == device).then_some(*time)
        });
        let Some(answered_at) = answered_at else {
            continue;
        };
        let mut times = list_segment_times(&cluster, connection.opener.process, survivor);
        times.retain(|&(time, _)| time >= answered_at);
        assert!(times[0].1 && times[1].1, "seed {seed}: {times:?}");
        // The survivor may be unable to forward, so the flow must still try others.
        assert!(
            times[2..4].iter().any(|time| !time.1),
            "seed {seed}: {times:?}"
        );
        checked_count += 1;
    }
    assert!(checked_count >= 5, "checked_count = {checked_count}");
}

/// The link carries the first copies of these pushes in under 300 ms, and queues 265 ms.
#[test]
#[should_panic(expected = "the last push is late")]
fn known_issue_burst_after_a_round_trip_jump_does_not_overflow_its_link_for_seconds() {
    let mut cluster = TestCluster::new();
    (cluster.network.is_recording, cluster.network.latency) = (false, 50);
    cluster.add_gateways::<40>();
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    let batches = (0..90).flat_map(|_| open_flows(&mut cluster, device, pumice_sim::SERVICE, 100));
    let flows = Vec::from_iter(batches);
    let ip = cluster.get_address(device).ip();
    cluster.network.limit_links(ip, 370, 265_000);
    cluster.network.latency = 10_000;
    let requests = flows.iter().map(|flow| (flow.opener, flow.acceptor));
    transfer_all(&mut cluster, requests.collect());
    cluster.run_for(SECOND / 2);
    let pushes = flows.iter().map(|flow| (flow.acceptor, flow.opener));
    let delay = transfer_all(&mut cluster, pushes.collect());
    assert!(delay < 2 * SECOND, "the last push is late: {delay}");
}

#[test]
fn duplicate_acks_do_not_postpone_the_resend_of_a_lost_push() {
    for idle_time in [0, 60 * SECOND] {
        let mut cluster = TestCluster::new();
        cluster.add_gateways::<2>();
        let connection = open_inbound_flow(&mut cluster);
        let (sender, receiver) = (connection.acceptor, connection.opener);
        let victim = cluster.find_gateway(sender).unwrap();
        cluster.kill(victim);
        cluster.transfer(sender, receiver, b"resent");
        cluster.run_for(idle_time + SECOND / 2);
        let duplicate_ack = cluster.craft_next_sent(receiver).build_datagram(&[]);
        let device = cluster.get_address(receiver.process);
        let outage = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
            datagram.destination == device
        });
        cluster.send(sender, b"push");
        cluster.run_for(5 * SECOND);
        cluster.network.remove_rule(outage);
        let start = cluster.now();
        while !cluster.get_flow(receiver).received.ends_with(b"push") {
            cluster.inject(0, duplicate_ack.clone());
            cluster.run_for(SECOND);
        }
        // A recent resend may explain one duplicate, and so one longer timeout.
        let (delay, max_delay) = (cluster.now() - start, if idle_time > 0 { 2 } else { 6 });
        assert!(
            delay <= max_delay * SECOND,
            "idle_time = {idle_time} µs, delay = {delay} µs"
        );
    }
}

/// Returns a backend's flow whose push has been forwarded, and whose ACKs are lost until the returned rule is
/// removed. `silence` after the push, its gateway announces that it will hold the push for `wait_millis`.
fn lose_ack_after_queued(
    cluster: &mut TestCluster,
    silence: Micros,
    wait_millis: u16,
) -> (Connection, RuleId) {
    let [gateway] = cluster.add_gateways();
    let connection = open_inbound_flow(cluster);
    let [source, backend, device] = [
        gateway,
        connection.acceptor.process,
        connection.opener.process,
    ]
    .map(|id| cluster.get_address(id));
    let rule = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.source == device
    });
    cluster.send(connection.acceptor, b"push");
    cluster.run_for(silence);
    let notice = Frame::Queued {
        session_id: cluster.get_flow(connection.acceptor).session_id.unwrap(),
        wait_millis,
    };
    cluster.inject(0, Datagram::from_frame(source, backend, notice));
    cluster.run_for(1000);
    (connection, rule)
}

#[test]
fn no_estimate_of_a_queue_lets_a_lost_ack_outlast_the_recovery_bound() {
    for (silence_millis, wait_millis) in [(100, 600), (100, 40_000), (900, 0), (1300, 5000)] {
        let mut cluster = TestCluster::new();
        let silence = silence_millis * 1000;
        let (connection, rule) = lose_ack_after_queued(&mut cluster, silence, wait_millis);
        cluster.network.remove_rule(rule);
        cluster.network.sent.clear();
        let (backend, gateway) = (connection.acceptor.process, cluster.list_gateways()[0]);
        let delay =
            cluster.wait_until(|cluster| !list_segment_times(cluster, backend, gateway).is_empty());
        assert!(
            (SECOND / 4..1800 * 1000 - silence).contains(&delay),
            "silence = {silence} µs, wait_millis = {wait_millis}, delay = {delay} µs"
        );
    }
}
