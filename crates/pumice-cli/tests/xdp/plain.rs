//! The program handles plain flows as a worker does, and gives a payload only to an endpoint that claims it.

use std::time::Duration;

use pumice_io::Signal;
use pumice_node::local_cluster::LocalCluster;
use pumice_testbed::scripted::{ScriptedBackend, encode_datagram};
use pumice_testbed::{wait_for_value, wait_until};
use pumice_wire::{
    Frame, OFFLOADED_LOOKUP_BIT, PacketBuilder, SegmentClaim, SegmentHeader, SequenceNumber,
    TcpFlags, Tuple,
};

use crate::fixture::{End, LANE, Options};
use crate::plain_fixture::{PlainFixture, Received, assert_same_segment, encode_segment};

fn iter_fixtures() -> impl Iterator<Item = PlainFixture> {
    [(false, false), (false, true), (true, false), (true, true)]
        .into_iter()
        .map_while(|(is_underlay_ipv6, is_inner_ipv6)| {
            PlainFixture::start(Options {
                is_underlay_ipv6,
                is_inner_ipv6,
                ..Options::default()
            })
        })
}

fn park_segment(fixture: &PlainFixture, port: &mut u16, payload: &[u8]) -> (Vec<u8>, (u8, u64)) {
    park_segment_of(fixture, port, payload, |port| {
        fixture.create_inbound_tuple(port)
    })
}

/// Sends `payload` on new flows from `port` on, and has each claimed, until the program queries about one.
/// Returns that flow's packet and the query.
fn park_segment_of(
    fixture: &PlainFixture,
    port: &mut u16,
    payload: &[u8],
    create_tuple: impl Fn(u16) -> Tuple,
) -> (Vec<u8>, (u8, u64)) {
    wait_for_value("the program queries", || {
        fixture.base.renew_lease(0);
        *port += 1;
        let packet = encode_segment(create_tuple(*port), payload);
        fixture.send_from_peer(&packet);
        let query = fixture.receive_query(&packet);
        if query.1 & OFFLOADED_LOOKUP_BIT != 0 {
            return Some((packet, query));
        }
        (fixture.base).send(
            End::Backend,
            0,
            &fixture.encode_answer(query, SegmentClaim::Held),
        );
        fixture.expect_packet(&packet);
        None
    })
}

/// Sends a packet with the peer's `tuple`, and returns whether the program forwarded it. It needs no query.
fn forward_from_peer(fixture: &PlainFixture, tuple: Tuple, payload: &[u8]) -> bool {
    let (packet, old_count) = (
        encode_segment(tuple, payload),
        fixture.base.get_metric("xdp.forwarded"),
    );
    fixture.send_from_peer(&packet);
    fixture.expect_packet(&packet);
    fixture.base.get_metric("xdp.forwarded") > old_count
}

#[test]
fn packet_to_an_unseen_client_equals_a_workers_for_each_pair_of_ip_versions() {
    for fixture in iter_fixtures() {
        for (port, length) in (100..).zip([0, 1, 2, 3, 100, 1100]) {
            fixture.base.renew_lease(0);
            let packet = encode_segment(
                fixture.create_inbound_tuple(port).reverse(),
                &vec![7; length],
            );
            let (datagram, old_count) = (
                fixture.encode_for_peer(&packet),
                fixture.base.get_metric("xdp.forwarded"),
            );
            fixture.base.send(End::Backend, 0, &datagram);
            assert_same_segment(&fixture.receive_at_peer(), &packet);
            fixture.base.send_to_worker(End::Backend, 0, &datagram);
            assert_same_segment(&fixture.receive_at_peer(), &packet);
            assert_eq!(fixture.base.get_metric("xdp.forwarded"), old_count + 1);
        }
    }
}

#[test]
fn unseen_outbound_flows_stay_in_the_program_in_both_directions() {
    for fixture in iter_fixtures() {
        wait_until("a port names its holder", {
            let (fixture, mut server_port) = (&fixture, 0);
            move || {
                fixture.base.renew_lease(0);
                server_port += 1;
                // A gateway that has just started asks first.
                fixture.forward_to_peer(fixture.create_outbound_tuple(server_port, 2500));
                let packet = encode_segment(fixture.create_outbound_tuple(server_port, 2501), b"");
                fixture.send_from_peer(&packet);
                match fixture
                    .try_receive_at_backend(pumice_testbed::TIMEOUT)
                    .unwrap()
                {
                    Received::Packet(_) => true,
                    Received::Query(_, lane, id) => {
                        let answer = fixture.encode_answer((lane, id), SegmentClaim::Held);
                        fixture.base.send(End::Backend, 0, &answer);
                        fixture.expect_packet(&packet);
                        false
                    }
                }
            }
        });
        for public_port in [2000, 2700, 2999] {
            assert!(forward_from_peer(
                &fixture,
                fixture.create_outbound_tuple(60_000, public_port),
                b""
            ));
            assert!(fixture.forward_to_peer(fixture.create_outbound_tuple(60_001, public_port)));
            // The port's owner may be a successor, so a payload waits for its claim.
            let (port, create_tuple) = (&mut 30_000, |port| {
                fixture.create_outbound_tuple(port, public_port)
            });
            wait_until("the program handles the claim", || {
                let old_count = fixture.base.get_metric("xdp.recovered");
                let (packet, query) = park_segment_of(&fixture, port, b"secret", create_tuple);
                let answer = fixture.encode_answer(query, SegmentClaim::Held);
                fixture.base.send(End::Backend, 0, &answer);
                fixture.expect_packet(&packet);
                assert!(forward_from_peer(&fixture, create_tuple(*port), b"data"));
                fixture.base.get_metric("xdp.recovered") > old_count
            });
        }
    }
}

#[test]
fn grant_covers_no_other_address_port_server_or_token() {
    let Some(fixture) = PlainFixture::start(Options::default()) else {
        return;
    };
    let (service, outbound) = (
        fixture.create_inbound_tuple(1),
        fixture.create_outbound_tuple(443, 2000),
    );
    let mut restricted = outbound;
    restricted.destination.ip = "203.0.113.10".parse().unwrap();
    for tuple in [outbound, restricted] {
        fixture.forward_to_peer(tuple);
        assert!(fixture.forward_to_peer(tuple));
    }
    let change = |mut tuple: Tuple, edit: fn(&mut Tuple)| {
        edit(&mut tuple);
        fixture.encode_for_peer(&encode_segment(tuple.reverse(), b"forbidden"))
    };
    let mut wrong_token = fixture.base.backend.link_token;
    wrong_token.secret ^= 1;
    let frame = Frame::Plain {
        token: wrong_token,
        packet: &encode_segment(service.reverse(), b"forbidden"),
    };
    fixture.base.renew_lease(0);
    let old_count = fixture.base.get_metric("event.packet_forwarded");
    for datagram in [
        change(service, |tuple| tuple.destination.port += 1),
        change(service, |tuple| {
            tuple.destination.ip = [192, 0, 2, 99].into()
        }),
        change(outbound, |tuple| tuple.destination.port = 1999),
        change(outbound, |tuple| tuple.destination.port = 3000),
        change(outbound, |tuple| tuple.source.ip = [169, 254, 1, 1].into()),
        change(restricted, |tuple| tuple.source.port += 1),
        change(restricted, |tuple| tuple.source.ip = [100, 64, 0, 8].into()),
        encode_datagram(fixture.base.backend.create_header(LANE), None, &[frame]),
    ] {
        fixture.base.send(End::Backend, 0, &datagram);
    }
    fixture.base.send(End::Device, 0, &change(service, |_| {}));
    wait_until("a worker drops all nine", || {
        ["drop.forbidden_source", "drop.unauthenticated"].map(|name| fixture.base.get_metric(name))
            == [7, 2]
    });
    assert_eq!(fixture.base.get_metric("event.packet_forwarded"), old_count);
}

#[test]
fn payload_waits_for_its_claim_for_each_pair_of_ip_versions() {
    for fixture in iter_fixtures() {
        let port = &mut 1000;
        for length in [1, 2, 3, 4, 200] {
            // A worker takes the packet if this thread does not run for 100 ms.
            wait_until("the program handles the claim", || {
                let old_count = fixture.base.get_metric("xdp.recovered");
                let (packet, query) = park_segment(&fixture, port, &vec![9; length]);
                (fixture.base).send(
                    End::Backend,
                    0,
                    &fixture.encode_answer(query, SegmentClaim::Held),
                );
                fixture.expect_packet(&packet);
                assert!(forward_from_peer(
                    &fixture,
                    fixture.create_inbound_tuple(*port),
                    b"data"
                ));
                fixture.base.get_metric("xdp.recovered") > old_count
            });
        }
        wait_until("the worker counts every recovery", || {
            fixture.base.get_metric("event.session_recovered") == u64::from(*port - 1000)
        });
    }
}

#[test]
fn only_the_queried_backends_claim_releases_a_payload_even_when_late_or_bundled() {
    let Some(fixture) = PlainFixture::start(Options::default()) else {
        return;
    };
    let (base, port) = (&fixture.base, &mut 1000);
    let (packet, query) = park_segment(&fixture, port, b"secret");
    let mut forged_answer = fixture.encode_answer(query, SegmentClaim::Held);
    *forged_answer.last_mut().unwrap() ^= 1;
    let stranger = ScriptedBackend::new(base.cluster.get_keys(), "other", 2, 1);
    let frame = Frame::PlainAnswer {
        lookup_id: query.1,
        claim: SegmentClaim::Held,
    };
    for answer in [
        forged_answer,
        stranger.encode_signed(query.0, frame.clone()),
    ] {
        base.send(End::Backend, 0, &answer);
    }
    // The worker repeats the query. The answer to the program's still counts.
    fixture.receive_query(&packet);
    base.send(
        End::Backend,
        0,
        &fixture.encode_answer(query, SegmentClaim::Held),
    );
    fixture.expect_packet(&packet);

    let (packet, (lane, lookup_id)) = park_segment(&fixture, port, b"secret");
    let frames = [lookup_id ^ 4, lookup_id].map(|lookup_id| Frame::PlainAnswer {
        lookup_id,
        claim: SegmentClaim::Held,
    });
    let (header, signer) = (base.backend.create_header(lane), &base.backend.signer);
    base.send(
        End::Backend,
        0,
        &encode_datagram(header, Some(signer), &frames),
    );
    fixture.expect_packet(&packet);

    for claim in [SegmentClaim::Denied, SegmentClaim::Uncertain] {
        let old_count = base.get_metric("drop.recovery_failed");
        let (_, query) = park_segment(&fixture, port, b"secret");
        base.send(End::Backend, 0, &fixture.encode_answer(query, claim));
        wait_until("the lookup fails", || {
            base.get_metric("drop.recovery_failed") > old_count
        });
        while let Some(received) = fixture.try_receive_at_backend(Duration::from_millis(1)) {
            assert!(matches!(received, Received::Query(..)), "{received:?}");
        }
    }
}

#[test]
fn bare_ack_is_guessed_once_and_no_payload_follows_it() {
    for fixture in iter_fixtures() {
        let port = &mut 1000;
        for payload in [&b""[..], b"secret"] {
            let tuple = wait_for_value("the program guesses", || {
                let (packet, query) = park_segment(&fixture, port, b"?");
                (fixture.base).send(
                    End::Backend,
                    0,
                    &fixture.encode_answer(query, SegmentClaim::Held),
                );
                fixture.expect_packet(&packet);
                let old_count = fixture.base.get_metric("xdp.guessed");
                let tuple = fixture.create_inbound_tuple(*port + 30_000);
                fixture.send_from_peer(&encode_segment(tuple, b""));
                fixture.expect_packet(&encode_segment(tuple, b""));
                (fixture.base.get_metric("xdp.guessed") > old_count).then_some(tuple)
            });
            let packet = encode_segment(tuple, payload);
            fixture.send_from_peer(&packet);
            let answer = fixture.encode_answer(fixture.receive_query(&packet), SegmentClaim::Held);
            fixture.base.send(End::Backend, 0, &answer);
            fixture.expect_packet(&packet);
        }
    }
}

#[test]
fn payload_of_another_connection_or_for_a_successor_does_not_follow_an_entry() {
    let Some(mut fixture) = PlainFixture::start(Options::default()) else {
        return;
    };
    let claim_packet = |fixture: &PlainFixture, packet: &[u8]| {
        fixture.send_from_peer(packet);
        let answer = fixture.encode_answer(fixture.receive_query(packet), SegmentClaim::Held);
        fixture.base.send(End::Backend, 0, &answer);
        fixture.expect_packet(packet);
    };
    let tuple = fixture.create_inbound_tuple(1000);
    claim_packet(&fixture, &encode_segment(tuple, b"first"));
    assert!(forward_from_peer(&fixture, tuple, b"data"));
    let header = SegmentHeader {
        flags: TcpFlags::ACK,
        acknowledgment: SequenceNumber(0xfedc_ba98 + 1),
        ..SegmentHeader::default()
    };
    let other_packet = PacketBuilder {
        payload: [b"secret", &[]],
        ..PacketBuilder::for_plain_header(tuple, &header)
    };
    claim_packet(&fixture, &other_packet.to_vec());

    let (keys, threshold) = (
        fixture.base.cluster.get_keys(),
        fixture.base.backend.threshold,
    );
    fixture.base.backend = ScriptedBackend::new(keys, LocalCluster::SERVICE_NAME, 1, 1 << 30);
    fixture.base.backend.threshold = threshold;
    fixture.base.renew_lease(0);
    fixture.forward_to_peer(fixture.create_inbound_tuple(1));
    claim_packet(&fixture, &other_packet.to_vec());
}

#[test]
fn payload_with_a_distant_sequence_number_does_not_follow_an_active_entry() {
    let Some(fixture) = PlainFixture::start(Options::default()) else {
        return;
    };
    let tuple = fixture.create_inbound_tuple(1000);
    // Two claims give the entry a range of acknowledgment numbers, which has the third one.
    for (sequence, acknowledgment) in [(1, 1000), (1, 2000), (1 << 31, 1500)] {
        let header = SegmentHeader {
            flags: TcpFlags::ACK,
            sequence: SequenceNumber(sequence),
            acknowledgment: SequenceNumber(acknowledgment),
            ..SegmentHeader::default()
        };
        let segment = PacketBuilder {
            payload: [b"secret", &[]],
            ..PacketBuilder::for_plain_header(tuple, &header)
        };
        let packet = segment.to_vec();
        fixture.base.renew_lease(0);
        fixture.send_from_peer(&packet);
        let answer = fixture.encode_answer(fixture.receive_query(&packet), SegmentClaim::Held);
        fixture.base.send(End::Backend, 0, &answer);
        fixture.expect_packet(&packet);
    }
}

#[test]
fn ring_holds_a_storm_that_arrives_while_the_worker_does_not_run() {
    let Some(mut fixture) = PlainFixture::start(Options::default()) else {
        return;
    };
    let read_counts = |fixture: &PlainFixture| {
        let status = fixture.base.cluster.gateways()[0].fetch_status().unwrap();
        ["xdp.passed_flow_miss", "xdp.raw_received"].map(|name| status.counters[name])
    };
    let old_counts = read_counts(&fixture);
    fixture
        .base
        .cluster
        .signal_gateway(0, Signal::STOP)
        .unwrap();
    for port in 1000..61_000 {
        let tuple = fixture.create_inbound_tuple(port);
        fixture.send_from_peer(&encode_segment(tuple, &[7; 150]));
    }
    fixture
        .base
        .cluster
        .signal_gateway(0, Signal::CONT)
        .unwrap();
    wait_until("every miss has taken the ring", || {
        let [miss_count, ring_count] = read_counts(&fixture);
        miss_count > old_counts[0] && ring_count - old_counts[1] >= miss_count - old_counts[0]
    });
}

fn encode_syn(fixture: &PlainFixture) -> Vec<u8> {
    let header = SegmentHeader {
        flags: TcpFlags::SYN,
        ..SegmentHeader::default()
    };
    PacketBuilder::for_plain_header(fixture.create_inbound_tuple(1000), &header).to_vec()
}

#[test]
fn syns_go_to_another_worker_while_their_own_has_a_queue() {
    let start_fixture =
        || PlainFixture::start_with(Options::default(), |config| config.workers = 2);
    let Some(mut fixture) = start_fixture() else {
        return;
    };
    let (syn, mut lanes) = (encode_syn(&fixture), std::collections::BTreeSet::new());
    wait_until("both workers have placed the SYN", || {
        fixture.base.renew_lease(0);
        (fixture.base.cluster.signal_gateway(0, Signal::STOP)).unwrap();
        (0..400).for_each(|_| fixture.send_from_peer(&syn));
        (fixture.base.cluster.signal_gateway(0, Signal::CONT)).unwrap();
        lanes.extend(std::iter::from_fn(|| {
            (fixture.base).try_receive(End::Backend, Duration::from_millis(100), |header, frame| {
                matches!(frame, Frame::PlainSyn { .. }).then_some(header.lane)
            })
        }));
        lanes.len() == 2
    });
}

#[test]
fn standing_queue_drops_syns_before_their_ring_is_full() {
    let Some(mut fixture) = PlainFixture::start(Options::default()) else {
        return;
    };
    let syn = encode_syn(&fixture);
    // A pause of this thread looks like the end of the queue, so an attempt may drop nothing.
    wait_until("the program has dropped a SYN", || {
        (fixture.base.cluster.signal_gateway(0, Signal::STOP)).unwrap();
        // They take a quarter of the ring.
        for index in 0..3500 {
            fixture.send_from_peer(&syn);
            if index >= 3400 {
                std::thread::sleep(Duration::from_millis(8));
            }
        }
        (fixture.base.cluster.signal_gateway(0, Signal::CONT)).unwrap();
        let status = fixture.base.cluster.gateways()[0].fetch_status().unwrap();
        status.counters["xdp.dropped_syns"] > 0
    });
}
