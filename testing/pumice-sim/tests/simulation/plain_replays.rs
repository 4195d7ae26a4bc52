//! A plain server that uses SYN cookies accepts a late copy of a flow's first bytes as a new connection, so no
//! gateway may deliver one.

use pumice_agent::{Agent, FlowId, SavedFirstBytes, SavedFlow, SavedPhase};
use pumice_gateway::DropReason;
use pumice_sim::{Connection, Datagram, End, FilterAction, Micros, ProcessId, SECOND, TestCluster};
use pumice_wire::{Backup, Frame, Instant, Packet, SegmentHeader, TcpFlags};

use crate::cookie_handover::deliver_edited_acks;
use crate::plain_site::Site;

/// A gateway that was paused for less than this delivers what it has queued.
const MAX_PAUSE: Micros = 2 * SECOND;

/// Opens a flow to the plain server, and returns it with its gateway. Replies take the other one.
fn open_flow() -> (TestCluster, Connection, ProcessId) {
    let mut site = Site::new();
    let (host, server) = (site.cluster.add_backend(1), site.get_server_address());
    let mut cluster = site.cluster;
    cluster.run_for(5 * SECOND);
    let opener = cluster.start_connect(host, 0, server);
    cluster.run_for(SECOND / 10);
    let acceptor = End {
        process: site.peer,
        index: 0,
    };
    let gateway = cluster.find_gateway(opener).unwrap();
    let other = site.gateways.into_iter().find(|&other| other != gateway);
    site.router.route_all(cluster.get_address(other.unwrap()));
    cluster.network.sent.clear();
    (cluster, Connection { opener, acceptor }, gateway)
}

/// The sequence number of each packet with a payload that has left for `server`.
fn list_delivered_sequences(cluster: &TestCluster, server: ProcessId) -> Vec<u32> {
    let datagrams = (cluster.network.sent.iter())
        .filter(|(_, datagram)| datagram.destination == cluster.get_address(server));
    datagrams
        .flat_map(|(_, datagram)| pumice_workload::unwrap_plain_packets(&datagram.bytes))
        .filter_map(|bytes| {
            let packet = Packet::parse(&bytes).unwrap();
            (!packet.payload.is_empty()).then(|| packet.parse_header().unwrap().sequence.0)
        })
        .collect()
}

#[test]
fn paused_gateway_delivers_no_second_copy_of_the_first_bytes() {
    // The longer request fills a datagram, which then has no room for the deadline.
    for length in [7, 1180] {
        for pause in (1..MAX_PAUSE * 20 / SECOND).map(|count| count * SECOND / 20) {
            let (mut cluster, Connection { opener, acceptor }, gateway) = open_flow();
            cluster.set_paused(gateway, true);
            cluster.send(opener, &vec![7; length]);
            cluster.run_for(pause);
            cluster.set_paused(gateway, false);
            cluster.run_for(MAX_PAUSE - pause);
            assert_eq!(cluster.get_flow(acceptor).received.len(), length);
            let sequences = list_delivered_sequences(&cluster, acceptor.process);
            let copy_count = (sequences.iter())
                .filter(|&&other| other == sequences[0])
                .count();
            assert_eq!(copy_count, 1, "{length} bytes, a pause of {pause} us");
        }
    }
}

/// Runs until `opener` sends a payload, and takes its datagrams off the network.
fn intercept_next_copy(cluster: &mut TestCluster, opener: End) -> Vec<Datagram> {
    let host_address = cluster.get_address(opener.process);
    let rule = (cluster.network).add_filter(FilterAction::Hold, move |datagram| {
        datagram.source == host_address
            && (datagram
                .iter_frames()
                .filter_map(|frame| frame.get_packet()))
            .any(|bytes| !Packet::parse(bytes).unwrap().payload.is_empty())
    });
    cluster.wait_until(|cluster| !cluster.network.held.is_empty());
    cluster.network.remove_rule(rule);
    std::mem::take(&mut cluster.network.held)
}

/// A server with a full accept queue drops the request for as long as it is busy.
#[test]
fn gateway_delivers_no_delayed_copy_after_a_long_wait() {
    for wait in (1..40).map(|count| count * count * SECOND / 25) {
        let (mut cluster, Connection { opener, acceptor }, _) = open_flow();
        let server_underlay = cluster.get_address(acceptor.process);
        let loss = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
            datagram.destination == server_underlay
        });
        cluster.send(opener, b"request");
        cluster.run_for(wait);
        let copies = intercept_next_copy(&mut cluster, opener);
        cluster.network.remove_rule(loss);
        cluster.wait_until(|cluster| cluster.get_flow(acceptor).received == b"request");
        cluster.network.sent.clear();
        (copies.into_iter()).for_each(|datagram| cluster.inject(0, datagram));
        cluster.run_for(SECOND);
        let sequences = list_delivered_sequences(&cluster, acceptor.process);
        assert_eq!(sequences.len(), 0, "a wait of {wait} us");
    }
}

/// Linux takes a segment that starts up to 3 bytes late for a cookie's ACK with a smaller MSS.
#[test]
fn gateway_delivers_no_delayed_copy_of_bytes_that_follow_a_short_greeting() {
    for greeting_length in 1..=3 {
        let (mut cluster, Connection { opener, acceptor }, _) = open_flow();
        cluster.transfer(opener, acceptor, &vec![7; greeting_length]);
        cluster.run_for(SECOND);
        cluster.network.sent.clear();
        cluster.send(opener, b"request");
        for datagram in intercept_next_copy(&mut cluster, opener) {
            cluster.inject(3 * SECOND / 2, datagram);
        }
        cluster.run_for(3 * SECOND);
        assert!(cluster.get_flow(acceptor).received.ends_with(b"request"));
        let sequences = list_delivered_sequences(&cluster, acceptor.process);
        assert_eq!(sequences.len(), 1, "after {greeting_length} bytes");
    }
}

/// The first copy arrives and its ACK is lost. A gateway delays the second, while the flow ends through another.
#[test]
fn no_copy_follows_the_segment_that_ends_the_servers_connection() {
    for should_abort in [false, true] {
        for delay in (1..30).map(|count| count * SECOND / 20) {
            let (mut cluster, Connection { opener, acceptor }, _) = open_flow();
            let server_underlay = cluster.get_address(acceptor.process);
            cluster.send(opener, b"request");
            let loss = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
                datagram.source == server_underlay
            });
            cluster.run_for(SECOND / 10);
            for datagram in intercept_next_copy(&mut cluster, opener) {
                cluster.inject(delay, datagram);
            }
            cluster.network.remove_rule(loss);
            cluster.transfer(acceptor, opener, b"response");
            if should_abort {
                cluster.update_flow(opener, |stack, flow, now| stack.abort(now, flow));
            } else {
                cluster.shutdown(opener);
                cluster.wait_until(|cluster| cluster.get_flow(acceptor).has_reached_end);
                cluster.shutdown(acceptor);
            }
            let end_delay = cluster.wait_until(|cluster| {
                let flow = cluster.get_flow(acceptor);
                flow.is_closed || flow.error.is_some()
            });
            assert!(end_delay <= SECOND, "{end_delay} us");
            cluster.network.sent.clear();
            cluster.run_for(3 * SECOND);
            let sequences = list_delivered_sequences(&cluster, acceptor.process);
            assert_eq!(
                sequences.len(),
                0,
                "a delay of {delay} us, abort: {should_abort}"
            );
        }
    }
}

/// The request is lost for `wait`, and then arrives. With `is_ack_lost`, the host does not learn that.
fn deliver_request_after(wait: Micros, is_ack_lost: bool) -> (TestCluster, Connection) {
    let (mut cluster, connection @ Connection { opener, acceptor }, _) = open_flow();
    let server_underlay = cluster.get_address(acceptor.process);
    let loss = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.destination == server_underlay
    });
    cluster.send(opener, b"request");
    cluster.run_for(wait);
    cluster.network.remove_rule(loss);
    let loss = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.source == server_underlay && is_ack_lost
    });
    cluster.wait_until(|cluster| cluster.get_flow(acceptor).received == b"request");
    cluster.run_for(SECOND / 10);
    cluster.network.remove_rule(loss);
    (cluster, connection)
}

#[test]
fn leaving_host_sends_its_withheld_reset() {
    for is_ack_lost in [false, true] {
        for wait in (1..10).map(|count| count * count * SECOND / 2) {
            let (mut cluster, Connection { opener, acceptor }) =
                deliver_request_after(wait, is_ack_lost);
            let (host, start) = (opener.process, cluster.now());
            cluster.update_stack(host, |stack, now| stack.reset_flows(now));
            while (cluster.update_stack(host, |stack, now| stack.poll_reset_deadline(now)))
                .is_some()
            {
                assert!(cluster.now() - start < 11 * SECOND);
                cluster.run_for(SECOND / 100);
            }
            cluster.update_stack(host, |stack, now| stack.leave(now));
            cluster.run_for(SECOND);
            assert!(
                cluster.get_flow(acceptor).error.is_some(),
                "no reset after a wait of {wait} us, is_ack_lost: {is_ack_lost}"
            );
        }
    }
}

/// Replaces the flow `id` with what a state file has. `header` has the sequence number of its first byte.
fn restore_flow(
    (agent, now): (&mut Agent, Instant),
    id: FlowId,
    (header, is_answered): (&SegmentHeader, bool),
    first_bytes: SavedFirstBytes,
) -> FlowId {
    let (info, backup) = (
        agent.get_flow_info(id).unwrap(),
        agent.get_backup(id).to_vec(),
    );
    agent.remove_flow(id);
    let saved = SavedFlow {
        tuple: info.tuple,
        session_id: info.session_id.unwrap(),
        peer_id: info.peer_id,
        is_opener: true,
        flow_key: (header.sequence - 1).0,
        window_scale: 0,
        phase: match is_answered {
            true => SavedPhase::Established,
            false => SavedPhase::Unconfirmed(header),
        },
        backup: Backup(&backup),
        migration_key: None,
        device_seed: None,
        device_binding: None,
    };
    let id = agent.restore_flow(now, saved).unwrap();
    agent.restore_first_bytes(now, id, first_bytes);
    id
}

/// The agent restores its flow from what a state file has, while a repeated copy has 2 s to live, and then aborts it.
fn assert_restored_flow_withholds_its_reset(is_ack_lost: bool) {
    let (mut cluster, Connection { opener, acceptor }) =
        deliver_request_after(6 * SECOND, is_ack_lost);
    let id = cluster.get_flow(opener).flow;
    let packets = (cluster.network.sent.iter()).flat_map(|(_, sent)| sent.iter_packets());
    let request = (packets.filter(|packet| packet.payload == b"request").last())
        .map(|packet| packet.parse_header().unwrap())
        .unwrap();
    cluster.update_stack(opener.process, |stack, now| {
        let agent = stack.get_agent_mut();
        // Version 0.4.0 saves none, which the flow without an answer must not need.
        let first_bytes = match is_ack_lost {
            true => SavedFirstBytes::default(),
            false => agent.get_saved_first_bytes(id),
        };
        let id = restore_flow((agent, now), id, (&request, !is_ack_lost), first_bytes);
        let reset = SegmentHeader {
            sequence: request.get_end_sequence(b"request".len()),
            flags: TcpFlags::RST | TcpFlags::ACK,
            ..request.clone()
        };
        agent.send_segment(now, id, &reset, [&[], &[]]);
    });
    cluster.run_for(SECOND);
    let error = cluster.get_flow(acceptor).error;
    assert_eq!(error, None, "the reset precedes the copy's deadline");
}

#[test]
fn restarted_agent_withholds_the_reset_of_an_unanswered_flow() {
    assert_restored_flow_withholds_its_reset(true);
}

#[test]
fn restarted_agent_withholds_the_reset_of_a_flow_that_was_just_answered() {
    assert_restored_flow_withholds_its_reset(false);
}

/// Like [`open_flow`], but the last answer of the flow's gateway had no cluster time, as in version 0.3.1.
fn open_flow_through_outdated_gateway() -> (TestCluster, Connection, ProcessId) {
    let (mut cluster, connection, gateway) = open_flow();
    let (address, mut is_edited) = (cluster.get_address(gateway), false);
    while !is_edited {
        deliver_edited_acks(&mut cluster, connection.opener.process, |ack| {
            if ack.gateway.data_address == address {
                (ack.cluster_time_millis, is_edited) = (0, true);
            }
        });
    }
    (cluster, connection, gateway)
}

#[test]
fn paused_gateway_that_ignores_deadlines_delivers_no_second_copy() {
    for pause in (1..MAX_PAUSE * 10 / SECOND).map(|count| count * SECOND / 10) {
        let (mut cluster, Connection { opener, acceptor }, gateway) =
            open_flow_through_outdated_gateway();
        let address = cluster.get_address(gateway);
        let rule = (cluster.network).add_filter(FilterAction::Hold, move |datagram| {
            datagram.destination == address
                && (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Plain { .. }))
        });
        cluster.set_paused(gateway, true);
        cluster.send(opener, b"request");
        cluster.run_for(pause);
        cluster.set_paused(gateway, false);
        cluster.network.remove_rule(rule);
        for held in std::mem::take(&mut cluster.network.held) {
            let header = pumice_wire::Datagram::parse(&held.bytes).unwrap().header;
            let frames = Vec::from_iter(
                (held.iter_frames()).filter(|frame| !matches!(frame, Frame::PlainDeadline { .. })),
            );
            let addresses = (held.source, held.destination);
            cluster.inject(0, Datagram::from_frames(addresses, header, None, &frames));
        }
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.get_flow(acceptor).received, b"request");
        let sequences = list_delivered_sequences(&cluster, acceptor.process);
        assert_eq!(sequences.len(), 1, "a pause of {pause} us");
    }
}

/// The delay of a first request that is sent just after the death of a gateway that ignores deadlines.
fn measure_delay_after_death_of_outdated_gateway() -> Micros {
    let (mut cluster, Connection { opener, acceptor }, gateway) =
        open_flow_through_outdated_gateway();
    cluster.kill(gateway);
    cluster.send(opener, b"request");
    cluster.wait_until(|cluster| cluster.get_flow(acceptor).received == b"request")
}

#[test]
fn first_bytes_leave_a_dead_gateway_that_ignores_deadlines_within_3_s() {
    let delay = measure_delay_after_death_of_outdated_gateway();
    assert!(delay < 3 * SECOND, "{delay}");
}

#[test]
#[should_panic(expected = "the request missed P4")]
fn known_issue_first_bytes_leave_a_dead_gateway_that_ignores_deadlines_within_2_s() {
    let delay = measure_delay_after_death_of_outdated_gateway();
    assert!(delay < 2 * SECOND, "the request missed P4: {delay} us");
}

#[test]
fn paused_gateway_delivers_no_second_copy_after_an_idle_start() {
    for idle_time in (1..40).map(|count| count * SECOND / 4) {
        let (mut cluster, Connection { opener, acceptor }, _) = open_flow();
        cluster.run_for(idle_time);
        let gateway = cluster.find_gateway(opener).unwrap();
        cluster.set_paused(gateway, true);
        cluster.send(opener, b"request");
        cluster.run_for(3 * SECOND / 2);
        cluster.set_paused(gateway, false);
        cluster.run_for(3 * SECOND);
        let sequences = list_delivered_sequences(&cluster, acceptor.process);
        assert_eq!(sequences.len(), 1, "idle for {idle_time} us");
    }
}

#[test]
fn first_copy_is_delivered_on_a_long_round_trip_to_the_gateway() {
    for delay in [140, 300, 600, 1500].map(|millis| millis * SECOND / 1000) {
        let mut site = Site::new();
        // The host then has the cluster time only from answers, and lags by their delay.
        site.cluster.wall_clock_millis -= 5000;
        let (host, server) = (site.cluster.add_backend(1), site.get_server_address());
        let mut cluster = site.cluster;
        let address = cluster.get_address(host);
        (cluster.network).add_filter(FilterAction::Delay(delay), move |datagram| {
            [datagram.source, datagram.destination].contains(&address)
        });
        cluster.run_for(30 * SECOND);
        let opener = cluster.start_connect(host, 0, server);
        // One round trip for the grant of public ports, and one for the handshake.
        cluster.run_for(4 * delay + SECOND / 100);
        let acceptor = End {
            process: site.peer,
            index: 0,
        };
        cluster.send(opener, b"request");
        cluster.run_for(delay + SECOND / 100);
        let received = &cluster.get_flow(acceptor).received;
        assert_eq!(received, b"request", "a delay of {delay} us each way");
    }
}

/// A server that aborts on the request would read a second copy on a new connection.
#[test]
fn first_bytes_are_not_repeated_before_a_distant_server_can_answer() {
    assert_distant_server_gets_one_copy(&[100, 300, 450, 700, 1200, 2500]);
}

#[test]
#[should_panic(expected = "the server has 2 copies")]
fn known_issue_first_bytes_are_not_repeated_within_a_round_trip_of_4_s() {
    assert_distant_server_gets_one_copy(&[4000]);
}

#[test]
fn restarted_agent_does_not_repeat_first_bytes_before_a_distant_server_can_answer() {
    assert_restored_flow_sends_one_copy(true);
}

/// Version 0.4.0 saves no duration of the handshake.
#[test]
#[should_panic(expected = "the server has several copies")]
fn known_issue_upgraded_agent_does_not_repeat_first_bytes_before_a_distant_server_can_answer() {
    assert_restored_flow_sends_one_copy(false);
}

/// The flow is idle during the restart. Its transport then offers the request every 100 ms for one round trip.
fn assert_restored_flow_sends_one_copy(has_saved_handshake: bool) {
    let (mut cluster, opener, server) = open_distant_flow(2 * SECOND);
    let packets = (cluster.network.sent.iter()).flat_map(|(_, sent)| sent.iter_packets());
    let headers = packets.map(|packet| packet.parse_header().unwrap());
    let final_ack = (headers.filter(|own| own.flags == TcpFlags::ACK).last()).unwrap();
    let mut id = cluster.get_flow(opener).flow;
    cluster.update_stack(opener.process, |stack, now| {
        let agent = stack.get_agent_mut();
        let first_bytes = match has_saved_handshake {
            true => agent.get_saved_first_bytes(id),
            false => SavedFirstBytes::default(),
        };
        id = restore_flow((agent, now), id, (&final_ack, false), first_bytes);
    });
    for _ in 0..20 {
        cluster.update_stack(opener.process, |stack, now| {
            (stack.get_agent_mut()).send_segment(now, id, &final_ack, [b"request", &[]]);
        });
        cluster.run_for(SECOND / 10);
    }
    let count = list_delivered_sequences(&cluster, server).len();
    assert_ne!(count, 0);
    assert_eq!(count, 1, "the server has several copies");
}

/// Returns the opener of a flow to a plain server at `round_trip`, just after its handshake, and that server.
fn open_distant_flow(round_trip: Micros) -> (TestCluster, End, ProcessId) {
    let mut site = Site::new();
    let (host, server) = (site.cluster.add_backend(1), site.get_server_address());
    let mut cluster = site.cluster;
    let address = cluster.get_address(site.peer);
    (cluster.network).add_filter(FilterAction::Delay(round_trip / 2), move |datagram| {
        [datagram.source, datagram.destination].contains(&address)
    });
    cluster.run_for(5 * SECOND);
    let opener = cluster.start_connect(host, 0, server);
    cluster.run_for(round_trip + SECOND / 50);
    (cluster, opener, site.peer)
}

fn assert_distant_server_gets_one_copy(round_trip_millis: &[u64]) {
    for round_trip in round_trip_millis
        .iter()
        .map(|millis| millis * SECOND / 1000)
    {
        let (mut cluster, opener, server) = open_distant_flow(round_trip);
        cluster.send(opener, b"request");
        cluster.run_for(2 * round_trip + SECOND);
        let count = list_delivered_sequences(&cluster, server).len();
        assert_eq!(
            count, 1,
            "the server has {count} copies, round_trip = {round_trip} us"
        );
    }
}

#[test]
fn first_bytes_pass_a_queue_that_outlasts_every_deadline() {
    let (mut cluster, Connection { opener, acceptor }, gateway) = open_flow();
    let host_address = cluster.get_address(opener.process);
    (cluster.network).add_filter(FilterAction::Delay(3 * SECOND / 2), move |datagram| {
        datagram.source == host_address && !datagram.is_lease_traffic()
    });
    cluster.send(opener, b"request");
    let delay = cluster.wait_until(|cluster| cluster.get_flow(acceptor).received == b"request");
    assert!(delay < 8 * SECOND, "{delay}");
    let counters = cluster.get_gateway(gateway).unwrap().sum_counters();
    assert!(counters.get_drop(DropReason::DeadlinePassed) > 0);
}

#[test]
fn jump_of_the_cluster_time_delays_no_first_bytes() {
    let (mut cluster, Connection { opener, acceptor }, _) = open_flow();
    cluster.wall_clock_millis += 86_400_000;
    cluster.add_client(2);
    cluster.run_for(SECOND / 50);
    cluster.send(opener, b"request");
    cluster.run_for(SECOND / 100);
    assert_eq!(cluster.get_flow(acceptor).received, b"request");
}

/// Bounds the lifetime of the second copy in [`deliver_resent_request`].
const RESENT_COPY_LIFETIME: Micros = 2 * SECOND / 5;

/// Opens a flow to the plain server and delivers a request, whose first copy is lost.
fn deliver_resent_request() -> (TestCluster, Connection) {
    let (mut cluster, connection, _) = open_flow();
    let (server_underlay, mut should_drop) =
        (cluster.get_address(connection.acceptor.process), true);
    cluster.network.add_rule(move |datagram| {
        match datagram.destination == server_underlay && std::mem::take(&mut should_drop) {
            true => FilterAction::Drop,
            false => FilterAction::Pass,
        }
    });
    cluster.transfer(connection.opener, connection.acceptor, b"request");
    (cluster, connection)
}

#[test]
fn fin_of_a_plain_server_is_acknowledged_when_a_resent_request_has_expired() {
    for idle_time in [0, RESENT_COPY_LIFETIME] {
        let (mut cluster, Connection { opener, acceptor }) = deliver_resent_request();
        cluster.run_for(idle_time);
        cluster.shutdown(opener);
        cluster.run_for(SECOND / 100);
        assert!(cluster.get_flow(acceptor).has_reached_end);
        cluster.shutdown(acceptor);
        cluster.run_for(SECOND / 100);
        assert!(cluster.get_flow(opener).is_closed);
        cluster.run_for(RESENT_COPY_LIFETIME - idle_time);
        assert!(cluster.get_flow(acceptor).is_closed);
    }
}

#[test]
fn abort_is_sent_when_a_resent_request_has_expired_and_is_repeated() {
    for (idle_time, loss_duration) in [
        (SECOND / 10, 0),
        (RESENT_COPY_LIFETIME, 0),
        (SECOND / 10, 4 * SECOND),
    ] {
        let (mut cluster, Connection { opener, acceptor }) = deliver_resent_request();
        cluster.run_for(idle_time);
        let underlay = cluster.get_address(acceptor.process);
        let loss = (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
            datagram.destination == underlay && loss_duration > 0
        });
        cluster.update_flow(opener, |stack, flow, now| stack.abort(now, flow));
        cluster.run_for(loss_duration);
        assert_eq!(cluster.get_flow(acceptor).error, None);
        cluster.network.remove_rule(loss);
        let delay = cluster.wait_until(|cluster| cluster.get_flow(acceptor).error.is_some());
        let max_delay = RESENT_COPY_LIFETIME - idle_time + SECOND / 100;
        assert!(loss_duration > 0 || delay < max_delay, "{delay}");
    }
}
