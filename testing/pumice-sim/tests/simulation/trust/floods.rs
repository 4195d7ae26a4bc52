//! Floods of SYNs and of unknown sessions leave real flows working, in bounded memory.

use pumice_gateway::{DropReason, Event};
use pumice_sim::{Connection, Micros, SECOND, SERVER, SERVICE};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::fixtures::*;

const MILLISECOND: Micros = 1000;
const MAX_UNVALIDATED_HANDSHAKES: usize = 1024;

#[test]
fn syn_flood_holds_a_bounded_number_of_handshakes_and_real_openers_pass_by_cookie() {
    let mut cluster = TestCluster::new();
    cluster.network.is_recording = false;
    let [gateway] = cluster.add_gateways();
    let gateway = cluster.get_address(gateway);
    let established = open_inbound_flow(&mut cluster);
    for index in 0..50_000 {
        let packet = craft_syn(SERVICE, index as u64).build_packet(&[]);
        // Every second SYN guesses a cookie.
        let open = create_open(&packet, (index % 2 * index) as u64);
        cluster.inject(
            50 * index as Micros,
            Datagram::from_frame(create_spoofed_address(index), gateway, open),
        );
    }
    cluster.run_for(SECOND / 2);
    let start = cluster.now();
    let connections = open_flows(&mut cluster, established.opener.process, SERVICE, 100);
    assert!(
        cluster.now() - start < 20 * MILLISECOND,
        "a SYN waited for a timer"
    );
    exchange_all(&mut cluster, &[connections, vec![established]].concat());
    cluster.run_for(2 * SECOND);
    assert_eq!(
        count_handshakes(&cluster, established.acceptor.process),
        MAX_UNVALIDATED_HANDSHAKES
    );
    let counters = cluster.sum_counters();
    assert!(counters.get_event(Event::SynForwarded) < 2 * MAX_UNVALIDATED_HANDSHAKES as u64);
    assert!(count_cached_flows(&cluster) <= MAX_UNVALIDATED_HANDSHAKES + 101);
}

#[test]
fn cookie_is_valid_only_for_its_address_and_nonce() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let (gateway, backend) = (cluster.get_address(gateway), cluster.add_backend(1));
    cluster.wait_until_ready();
    let send_open = |cluster: &mut TestCluster, source, nonce, cookie| {
        let packet = craft_syn(SERVICE, nonce).build_packet(&[]);
        cluster.inject(
            0,
            Datagram::from_frame(source, gateway, create_open(&packet, cookie)),
        );
        cluster.run_for(2 * MILLISECOND);
        count_handshakes(cluster, backend).saturating_sub(MAX_UNVALIDATED_HANDSHAKES)
    };
    let nonce = MAX_UNVALIDATED_HANDSHAKES as u64;
    for nonce in 0..=nonce {
        assert_eq!(send_open(&mut cluster, UNKNOWN_ADDRESS, nonce, 0), 0);
    }
    let mut frames = cluster
        .network
        .sent
        .iter()
        .flat_map(|(_, datagram)| datagram.iter_frames());
    let Some(Frame::Cookie { cookie, .. }) =
        frames.find(|frame| matches!(frame, Frame::Cookie { .. }))
    else {
        panic!("no cookie was sent");
    };
    drop(frames);
    assert_eq!(
        send_open(&mut cluster, create_spoofed_address(1), nonce, cookie),
        0
    );
    assert_eq!(
        send_open(&mut cluster, UNKNOWN_ADDRESS, nonce + 1, cookie),
        0
    );
    assert_eq!(send_open(&mut cluster, UNKNOWN_ADDRESS, nonce, cookie), 1);
}

#[test]
fn forged_syns_that_claim_validation_do_not_accumulate_at_an_outside_acceptor() {
    let mut cluster = TestCluster::new();
    cluster.network.is_recording = false;
    let [gateway] = cluster.add_gateways();
    let (client, server) = (cluster.add_client(1), cluster.add_server());
    cluster.wait_until_ready();
    let sources = [cluster.get_address(gateway), UNKNOWN_ADDRESS];
    let address = cluster.get_address(server);
    for index in 0..20_000 {
        let syn = craft_syn(SERVER, index);
        cluster.inject(
            100 * index,
            forge_syn((sources[index as usize % 2], address), &syn, 100),
        );
    }
    cluster.run_for(SECOND);
    let connection = cluster.connect(client, SERVER);
    exchange_all(&mut cluster, &[connection]);
    let handshake_count = count_handshakes(&cluster, server);
    assert!(
        handshake_count < 100,
        "{handshake_count} handshakes are pending"
    );
    cluster.run_for(3 * SECOND);
    assert_eq!(count_flows(&cluster, server), 1);
}

const STORM_FLOW_COUNT: usize = 2000;
const MAX_RECOVERY_COUNT: usize = 16_384;
const MAX_HELD_BYTES: usize = 4 << 20;

/// Kills the gateway of all flows while the survivor gets 100,000 datagrams a second from
/// `create_forgery`, which has segments of 10,000 closed sessions to copy. Checks P4 and the limits.
/// Returns the recovery time.
fn run_storm_under_flood(
    closed_duration: Micros,
    round_trip: Micros,
    mut create_forgery: impl FnMut(usize, &[CraftedSegment]) -> Datagram,
) -> (TestCluster, Micros) {
    let mut cluster = TestCluster::new();
    cluster.gateway_config.max_recovery_count = MAX_RECOVERY_COUNT;
    cluster.gateway_config.max_held_bytes = MAX_HELD_BYTES;
    let [first, survivor] = cluster.add_gateways();
    let router = Router::install(&mut cluster, first);
    let template = open_inbound_flow(&mut cluster);
    let mut template_segment = cluster.craft_next_sent(template.opener);
    template_segment.destination = cluster.get_address(survivor);
    cluster.network.is_recording = false;
    let flooder = cluster.add_device();
    let closed = open_flows(&mut cluster, flooder, SERVICE, 10_000);
    let mut segments = Vec::new();
    for &Connection { opener, acceptor } in &closed {
        let (mut segment, flow) = (template_segment.clone(), cluster.get_flow(opener));
        (segment.tuple, segment.option.session_id) =
            (flow.tuple.unwrap(), flow.session_id.unwrap());
        segment.source = cluster.get_address(flooder);
        segments.push(segment);
        cluster.shutdown(acceptor);
        cluster.shutdown(opener);
    }
    let connections = open_flows(
        &mut cluster,
        template.opener.process,
        SERVICE,
        STORM_FLOW_COUNT,
    );
    cluster.run_for(closed_duration);
    assert_eq!(count_flows(&cluster, flooder), 0);

    cluster.network.latency = round_trip / 2;
    // The flood has a second to fill the tables first.
    let mut storm_start = 0;
    for millisecond in 0..3000 {
        if millisecond == 1000 {
            cluster.kill(first);
            router.route_all(template_segment.destination);
            connections
                .iter()
                .for_each(|flow| cluster.send(flow.opener, b"storm"));
            storm_start = cluster.now();
        }
        for index in 100 * millisecond..100 * (millisecond + 1) {
            cluster.inject(0, create_forgery(index, &segments));
        }
        cluster.run_for(MILLISECOND);
        let gauges = cluster.get_gateway(survivor).unwrap().workers[0].get_gauges();
        assert!(gauges.recovery_count <= MAX_RECOVERY_COUNT && gauges.held_bytes <= MAX_HELD_BYTES);
        if connections
            .iter()
            .all(|flow| cluster.get_flow(flow.acceptor).received == b"storm")
        {
            let duration = cluster.now() - storm_start;
            println!("recovered in {duration} µs with {gauges:?}");
            exchange_all(&mut cluster, &connections);
            return (cluster, duration);
        }
    }
    let is_waiting = |flow: &&Connection| cluster.get_flow(flow.acceptor).received.is_empty();
    panic!(
        "{} flows did not recover within 2 s",
        connections.iter().filter(is_waiting).count()
    );
}

#[test]
fn storm_recovers_under_a_flood_of_guessed_session_ids() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let (cluster, _) = run_storm_under_flood(2 * LINGER, MILLISECOND, |index, segments| {
        let mut segment = segments[0].clone();
        (segment.source, segment.option.session_id) =
            (create_spoofed_address(index), SessionId(random.random()));
        segment.build_datagram(&[0; 1000])
    });
    let counters = cluster.sum_counters();
    assert!(counters.get_drop(DropReason::InvalidSessionId) > 99_000);
    assert!(counters.get_event(Event::CacheMiss) < 2 * STORM_FLOW_COUNT as u64);
}

#[test]
fn storm_recovers_under_a_flood_of_closed_sessions_from_one_source() {
    // The holder says "closed" while it has a tombstone, and later "unknown".
    for closed_duration in [2 * LINGER, EVERY_TIMEOUT] {
        run_storm_under_flood(closed_duration, MILLISECOND, |index, segments| {
            let mut segment = segments[index % segments.len()].clone();
            segment.source = UNKNOWN_ADDRESS;
            segment.build_datagram(&[0; 1000])
        });
    }
}

#[test]
fn storm_recovers_under_a_flood_of_closed_sessions_from_spoofed_sources() {
    for closed_duration in [2 * LINGER, EVERY_TIMEOUT] {
        run_storm_under_flood(closed_duration, MILLISECOND, |index, segments| {
            let mut segment = segments[index % segments.len()].clone();
            segment.source = create_spoofed_address(index);
            segment.build_datagram(&[0; 1000])
        });
    }
}

#[test]
fn storm_recovers_under_a_flood_that_names_holders_which_do_not_exist() {
    run_storm_under_flood(2 * LINGER, MILLISECOND, |index, segments| {
        let mut segment = segments[index % segments.len()].clone();
        (segment.source, segment.option.endpoint_id) =
            (create_spoofed_address(index), EndpointId(2 + index as u32));
        segment.build_datagram(&[0; 1000])
    });
}

#[test]
fn storm_recovers_under_a_flood_that_is_faster_than_the_holder_answers_queries() {
    // At this round trip, the window of 512 queries allows an eighth of the flood's rate.
    let (_, duration) = run_storm_under_flood(2 * LINGER, 40 * MILLISECOND, |index, segments| {
        let mut segment = segments[index % segments.len()].clone();
        segment.source = create_spoofed_address(index);
        segment.build_datagram(&[])
    });
    assert!(
        duration < SECOND / 2,
        "the storm queued behind the flood for {duration} µs"
    );
}
