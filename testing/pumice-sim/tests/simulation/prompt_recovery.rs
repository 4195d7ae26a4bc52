//! Overlapping faults under which a recovery or a reset was once late.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_agent::FlowError;
use pumice_sim::{FilterAction, NatKind, ProcessId, RuleId, SECOND, SERVER, SERVICE, TestCluster};
use pumice_wire::{Frame, Horizon, ResetCause};

use crate::fixtures::*;
use crate::migration::{ROUND_TRIP, create_cluster, open_translated_flows};

fn create_large_cluster<const COUNT: usize>(seed: u64) -> (TestCluster, [ProcessId; COUNT]) {
    let mut cluster = TestCluster::with_seed(seed);
    cluster.gateway_config.min_horizon = Horizon::from_duration(Duration::from_secs(2));
    let gateways = cluster.add_gateways();
    (cluster, gateways)
}

fn isolate_host(cluster: &mut TestCluster, process: ProcessId) -> RuleId {
    let ip = cluster.get_address(process).ip();
    (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        [datagram.source.ip(), datagram.destination.ip()].contains(&ip)
    })
}

fn count_packets_to(cluster: &TestCluster, destination: SocketAddr) -> usize {
    count_frames(cluster, |datagram, frame| {
        datagram.destination == destination && matches!(frame, Frame::Packet { .. })
    })
}

fn count_unreachable(cluster: &TestCluster) -> usize {
    count_frames(cluster, |_, frame| {
        matches!(frame, Frame::Unreachable { .. })
    })
}

#[test]
fn gateway_holds_the_segment_until_a_successor_has_raised_its_counter() {
    let (mut cluster, [gateway]) = create_large_cluster(0);
    let connection = open_inbound_flow(&mut cluster);
    cluster.run_for(SECOND);
    cluster.kill(connection.acceptor.process);
    cluster.restart_gateway(gateway);
    cluster.wall_clock_millis -= 86_400_000;
    cluster.add_backend(1);
    cluster.run_for(5 * SECOND);
    cluster.network.sent.clear();
    let start = cluster.now();
    cluster.send(connection.opener, b"request");
    assert_eq!(
        cluster.wait_for_error(connection.opener),
        FlowError::Reset(ResetCause::PeerDeparted)
    );
    assert!(cluster.now() - start < SECOND / 2);
    assert_eq!(count_unreachable(&cluster), 0);
}

#[test]
fn gateway_behind_routers_relays_for_a_silent_holder_within_the_bound() {
    let (mut cluster, [gateway, _]) = create_large_cluster(0);
    Router::install(&mut cluster, gateway);
    let connection = open_inbound_flow(&mut cluster);
    cluster.run_for(SECOND);
    clear_caches(&mut cluster, gateway);
    cluster.cut_link(gateway, connection.acceptor.process);
    let delay = transfer_all(&mut cluster, vec![(connection.opener, connection.acceptor)]);
    assert!(delay < 3 * SECOND / 2, "{delay}");
}

#[test]
fn delayed_segments_keep_no_lease_alive_until_flows_time_out() {
    let (mut cluster, [gateway, _]) = create_large_cluster(0);
    cluster.agent_config.user_timeout = Duration::from_secs(10);
    Router::install(&mut cluster, gateway);
    let connection = open_inbound_flow(&mut cluster);
    let other = cluster.connect(connection.opener.process, SERVICE);
    cluster.exchange(connection.opener, connection.acceptor);
    cluster.run_for(SECOND);
    // The link fails in one direction, and then delivers one of its last segments each second.
    let link = [gateway, connection.acceptor.process].map(|id| cluster.get_address(id));
    let mut delays = (1..=9).map(|index| index * SECOND);
    cluster.network.add_rule(move |datagram| {
        if [datagram.source, datagram.destination] != link {
            return FilterAction::Pass;
        }
        let delay = datagram.iter_packets().next().and_then(|_| delays.next());
        delay.map_or(FilterAction::Drop, FilterAction::Delay)
    });
    cluster.send(other.opener, &[7; 10_000]);
    cluster.run_for(SECOND / 100);
    let delay = transfer_all(&mut cluster, vec![(connection.opener, connection.acceptor)]);
    assert!(delay < 7 * SECOND, "{delay}");
}

#[test]
fn waiting_flow_uses_the_only_gateway_while_it_is_starting() {
    for seed in 0..20 {
        let (mut cluster, [first, second]) = create_large_cluster(seed);
        let connection = open_inbound_flow(&mut cluster);
        cluster.run_for(SECOND);
        cluster.kill(second);
        // The restarted gateway waits 2 s for this peer's directory.
        isolate_host(&mut cluster, first);
        cluster.send(connection.opener, b"request");
        cluster.run_for(SECOND / 2);
        cluster.restart_gateway(second);
        let delay = cluster.wait_until(|cluster| {
            (cluster.find_acceptor(connection.opener))
                .is_some_and(|end| cluster.get_flow(end).received.ends_with(b"request"))
        });
        assert!(delay < 2 * SECOND, "seed {seed}: {delay}");
    }
}

#[test]
fn flow_returns_to_the_only_gateway_after_its_unreachable() {
    for seed in 0..20 {
        let (mut cluster, [survivor, others @ ..]) = create_large_cluster::<4>(seed);
        let connection = open_inbound_flow(&mut cluster);
        cluster.run_for(SECOND);
        for gateway in others {
            isolate_host(&mut cluster, gateway);
        }
        let outage = cluster.cut_link(connection.acceptor.process, survivor);
        cluster.restart_gateway(survivor);
        cluster.network.sent.clear();
        cluster.send(connection.opener, b"request");
        cluster.wait_until(|cluster| count_unreachable(cluster) > 0);
        cluster.network.remove_rule(outage);
        let delay = cluster.wait_until(|cluster| {
            (cluster.get_flow(connection.acceptor).received).ends_with(b"request")
        });
        assert!(delay < 2 * SECOND, "seed {seed}: {delay}");
    }
}

#[test]
fn flow_does_not_back_off_while_its_holder_registers_at_the_only_gateway() {
    for seed in 0..20 {
        let (mut cluster, [gateway]) = create_large_cluster(seed);
        let connection = open_inbound_flow(&mut cluster);
        cluster.run_for(SECOND);
        let outage = cluster.cut_link(connection.acceptor.process, gateway);
        let gateway = cluster.restart_gateway(gateway);
        cluster.send(connection.opener, b"request");
        cluster.run_for(3 * SECOND / 2);
        cluster.network.remove_rule(outage);
        cluster.wait_until(|cluster| {
            let controller = &cluster.iter_gateways().next().unwrap().controller;
            (controller
                .inspect()
                .iter_endpoints(cluster.read_clock(gateway)))
            .count()
                == 1
        });
        let delay = cluster.wait_until(|cluster| {
            (cluster.get_flow(connection.acceptor).received).ends_with(b"request")
        });
        assert!(delay < SECOND / 2, "seed {seed}: {delay}");
    }
}

#[test]
fn segments_that_overtake_a_proof_cause_no_further_proof() {
    let (mut cluster, [_]) = create_cluster();
    let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
    // With the handshake's key retired, a proof needs two round trips to the holder, and a query one.
    cluster.rotate_secret();
    cluster.nats[0].clear_mappings();
    cluster.network.sent.clear();
    for _ in 0..100 {
        cluster.send(connection.opener, &[1; 1200]);
        cluster.send(connection.acceptor, &[2; 1200]);
        cluster.run_for(ROUND_TRIP / 4);
    }
    cluster.run_for(10 * SECOND);
    let proof_count = count_frames(&cluster, |_, frame| {
        matches!(frame, Frame::AddressProof { address: None, .. })
    });
    assert_eq!(proof_count, 1);
    for end in [connection.opener, connection.acceptor] {
        assert!(cluster.get_flow(end).received.len() >= 120_000);
    }
}

#[test]
fn acceptor_tries_each_gateway_while_its_opener_alternates_between_two() {
    for seed in 0..8 {
        let (mut cluster, gateways) = create_large_cluster::<2>(seed);
        let server = cluster.add_server();
        let client = cluster.add_client(1);
        cluster.wait_until_ready();
        cluster.run_for(SECOND);
        // The first six SYN-ACKs are lost on every path, and the later ones on the way to one gateway.
        let source = cluster.get_address(server);
        let cut_address = cluster.get_address(gateways[seed as usize % 2]);
        let mut accept_count = 0;
        cluster.network.add_rule(move |datagram| {
            let is_accept = datagram.source == source
                && (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Accept { .. }));
            accept_count += usize::from(is_accept);
            match is_accept && (accept_count <= 6 || datagram.destination == cut_address) {
                true => FilterAction::Drop,
                false => FilterAction::Pass,
            }
        });
        cluster.connect(client, SERVER);
        assert!(count_opens(&cluster) <= 10, "seed {seed}");
    }
}

#[test]
fn syns_with_lost_answers_do_not_delay_a_query() {
    let (mut cluster, [gateway]) = create_large_cluster(0);
    let connection = open_inbound_flow(&mut cluster);
    cluster.run_for(SECOND);
    let outage = cluster.cut_link(connection.acceptor.process, gateway);
    // More SYNs than the holder's initial window of 64.
    for _ in 0..70 {
        cluster.start_connect(connection.opener.process, 0, SERVICE);
    }
    cluster.run_for(SECOND / 100);
    cluster.network.remove_rule(outage);
    (cluster.network).add_filter(FilterAction::Drop, |datagram| {
        (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Accept { .. }))
    });
    clear_caches(&mut cluster, gateway);
    let delay = transfer_all(&mut cluster, vec![(connection.opener, connection.acceptor)]);
    assert!(delay < SECOND / 10, "{delay}");
}

#[test]
fn device_acknowledges_through_an_unlisted_gateway() {
    for seed in 0..20 {
        let (mut cluster, [first]) = create_large_cluster(seed);
        let connection = open_inbound_flow(&mut cluster);
        cluster.run_for(SECOND);
        let device = cluster.get_address(connection.opener.process);
        (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
            datagram.destination == device
                && (datagram.iter_frames()).any(|frame| matches!(frame, Frame::List { .. }))
        });
        let [second] = cluster.add_gateways();
        cluster.run_for(3 * SECOND);
        cluster.kill(first);
        transfer_all(&mut cluster, vec![(connection.acceptor, connection.opener)]);
        cluster.network.sent.clear();
        let link = [second, connection.acceptor.process].map(|id| cluster.get_address(id));
        cluster.run_for(SECOND);
        let ack_count = count_frames(&cluster, |datagram, frame| {
            [datagram.source, datagram.destination] == link && matches!(frame, Frame::Packet { .. })
        });
        assert!(ack_count > 0, "seed {seed}");
    }
}

#[test]
fn late_resend_with_an_attached_backup_gets_its_reset_from_a_full_cache() {
    let (mut cluster, [gateway]) = create_large_cluster(0);
    cluster.agent_config.attach_backup = true;
    cluster.network.latency = 5000;
    let connection = open_inbound_flow(&mut cluster);
    let outage = isolate_host(&mut cluster, connection.opener.process);
    cluster.update_flow(connection.acceptor, |stack, flow, now| {
        stack.abort(now, flow)
    });
    cluster.run_for(30 * SECOND);
    cluster.send(connection.opener, b"request");
    cluster.run_for(5 * SECOND);
    let gateway = cluster.restart_gateway(gateway);
    cluster.run_for(2 * SECOND);
    cluster.network.remove_rule(outage);
    cluster.network.sent.clear();
    cluster.wait_until(|cluster| count_packets_to(cluster, cluster.get_address(gateway)) > 0);
    // Each entry is evicted before the holder's answer returns.
    for _ in 0..200 {
        cluster.run_for(SECOND / 1000);
        clear_caches(&mut cluster, gateway);
    }
    assert!(cluster.get_flow(connection.opener).error.is_some());
}

#[test]
fn segment_of_the_peer_ends_a_long_backoff() {
    let (mut cluster, [gateway]) = create_large_cluster(0);
    let connection = open_inbound_flow(&mut cluster);
    let link = [gateway, connection.opener.process].map(|id| cluster.get_address(id));
    let outage = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        [datagram.source, datagram.destination] == link
    });
    cluster.send(connection.acceptor, b"request");
    cluster.run_for(30 * SECOND);
    let sent_count = count_packets_to(&cluster, link[1]);
    cluster.wait_until(|cluster| count_packets_to(cluster, link[1]) > sent_count);
    cluster.run_for(SECOND / 100);
    cluster.network.remove_rule(outage);
    cluster.send(connection.opener, b"message");
    let delay = cluster
        .wait_until(|cluster| (cluster.get_flow(connection.opener).received).ends_with(b"request"));
    assert!(delay < SECOND / 2, "{delay}");
}

#[test]
fn moved_device_of_a_replaced_holder_is_reset_without_a_challenge() {
    let (mut cluster, [gateway]) = create_cluster();
    let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
    cluster.kill(connection.acceptor.process);
    cluster.restart_gateway(gateway);
    cluster.wall_clock_millis -= 86_400_000;
    cluster.add_backend(1);
    cluster.run_for(5 * SECOND);
    cluster.nats[0].clear_mappings();
    cluster.network.sent.clear();
    cluster.send(connection.opener, b"request");
    assert_eq!(
        cluster.wait_for_error(connection.opener),
        FlowError::Reset(ResetCause::PeerDeparted)
    );
    let challenge_count = count_frames(&cluster, |_, frame| {
        matches!(frame, Frame::AddressChallenge { .. })
    });
    assert_eq!(challenge_count, 0);
}
