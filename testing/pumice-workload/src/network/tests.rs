//! The routers, the link and the stray detector against small schedules.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;

use pumice_check::{
    Endpoint, FlowId, IdentityRecord, Record, Role, SECOND, Scenario, Schedule, Target,
    UnknownSessionRecord,
};
use pumice_wire::{
    Credential, DatagramHeader, EndpointId, Frame, Instant, MacKey, Outbox, Packet, PacketBuilder,
    Route, SegmentHeader, SessionId, SessionOption, Transmit, Tuple,
};

use crate::{
    EmulatedLink, GatewayAddresses, Host, HostId, IncomingDatagram, MemoryTally, Plan, PlanOptions,
    StrayDetector, unwrap_plain_packets, wrap_plain_packet,
};

const SESSION_ID: SessionId = SessionId(7);
const BACKEND: HostId = HostId {
    endpoint: Endpoint {
        target: Target::new(Role::Backend, 0),
        generation: 0,
    },
    profile: 0,
};

fn get_address(port: u32) -> SocketAddr {
    ([127, 0, 0, 1], port as u16).into()
}

fn create_plan(steering: &str, rest: &str) -> Plan {
    create_sharded_plan(steering, rest, 1)
}

fn create_sharded_plan(steering: &str, rest: &str, device_shard_count: u32) -> Plan {
    let text = format!(
        "duration = '20s'\ncluster = {{ gateways = 4, zones = 2, backends = 1, steering = '{steering}' }}\n{rest}"
    );
    let schedule = Schedule::new(Scenario::parse(&text, Path::new("test.toml")).unwrap());
    let gateways = (0..5).map(|index| {
        let (data, control) = (get_address(100 + index), get_address(200 + index));
        (index, GatewayAddresses { data, control })
    });
    let options = PlanOptions {
        gateways: gateways.collect(),
        anycast: get_address(1),
        device_shard_count,
        sweep_rate: 1000,
    };
    Plan::new(schedule.unwrap(), options)
}

fn create_backend<'a>(plan: &'a Plan, tally: &'a MemoryTally, endpoint_id: EndpointId) -> Host<'a> {
    let mut claims = plan.get_claims(BACKEND.endpoint).unwrap();
    claims.endpoint_id = endpoint_id;
    let credential = Credential {
        member: None,
        claims,
        endpoint_key: MacKey([1; 16]),
        gateway_key: MacKey([2; 16]),
    };
    Host::new(
        (plan, tally),
        BACKEND,
        Some(credential),
        [0; 32],
        0,
        Instant::ZERO,
    )
}

fn format_events(events: &[(u64, &str, &str)]) -> String {
    let format_event = |(at, action, target): &(u64, &str, &str)| {
        format!("[[events]]\nat = '{at}s'\naction = '{action}'\ntargets = ['{target}']\n")
    };
    events.iter().map(format_event).collect()
}

/// Returns a datagram with one segment for the backend's first identity.
fn build_datagram(plan: &Plan) -> Vec<u8> {
    let destination = plan.find_listen_address(BACKEND).unwrap();
    let builder = PacketBuilder {
        tuple: Tuple {
            source: destination,
            destination,
        },
        session: Some(SessionOption {
            endpoint_id: EndpointId::OUTSIDE,
            session_id: SESSION_ID,
        }),
        header: &SegmentHeader::default(),
        payload: [&[], &[]],
    };
    let mut packet = vec![0; builder.get_length()];
    builder.write(&mut packet);
    let route = Route {
        address: get_address(1),
        header: DatagramHeader::default(),
        is_bundled: false,
        signer: None,
    };
    let mut outbox = Outbox::new(1232);
    outbox.push_frame(&route, &Frame::Packet { packet: &packet });
    outbox.finish().next().unwrap().bytes.to_vec()
}

#[test]
fn announcements_follow_failures_late_and_drains_at_once() {
    let events = [
        (2, "kill", "gateway:0"),
        (4, "add", "gateway:4"),
        (6, "drain", "gateway:1"),
        (8, "restart", "gateway:2"),
    ];
    let routes = create_plan("ecmp", &format_events(&events)).routes;
    let expected_sets: [(u64, &[u16]); 7] = [
        (2999, &[0, 1, 2, 3]),
        (3000, &[1, 2, 3]),
        (4500, &[1, 2, 3, 4]),
        (6000, &[2, 3, 4]),
        (8999, &[2, 3, 4]),
        (9000, &[3, 4]),
        (9500, &[2, 3, 4]),
    ];
    for (millis, expected) in expected_sets {
        assert_eq!(
            Vec::from_iter(routes.iter_announced_gateways(millis * 1000)),
            expected,
            "at {millis} ms"
        );
    }
    assert!(routes.is_live(0, 2 * SECOND - 1) && !routes.is_live(0, 2 * SECOND));
    assert!(routes.has_left(2, 7 * SECOND..9 * SECOND) && !routes.has_left(3, 0..9 * SECOND));
}

#[test]
fn restarted_gateway_is_announced_once_it_is_ready() {
    let events = format_events(&[(1, "restart", "gateway:1")]);
    let mut routes = create_plan("ecmp", &events).routes;
    routes.require_readiness(1);
    let count_gateways = |millis: u64| routes.iter_announced_gateways(millis * 1000).count();
    assert_eq!([1999, 2000, 9000].map(count_gateways), [4, 3, 3]);
    assert_eq!(routes.get_next_change(3 * SECOND), 3_100_000);
    routes.record_readiness(0, 4 * SECOND);
    assert_eq!([4099, 4100].map(count_gateways), [3, 4]);
    assert_eq!(routes.get_next_change(4_050_000), 4_100_000);
}

#[test]
fn only_modulo_routers_move_the_senders_of_surviving_gateways() {
    for (steering, expected_range) in [("ecmp", 0..1), ("ecmp-modulo", 400..700)] {
        let routes = create_plan(steering, &format_events(&[(2, "kill", "gateway:0")])).routes;
        let choices =
            (0..1000).map(|hash| [0, 5 * SECOND].map(|time| routes.select_gateway(hash, time)));
        let moved_count = choices
            .filter(|[before, after]| *before != Some(0) && before != after)
            .count();
        assert!(
            expected_range.contains(&moved_count),
            "{steering}: {moved_count}"
        );
    }
}

#[test]
fn link_delays_and_drops_and_records_only_drops_toward_live_gateways() {
    let events = format_events(&[(0, "kill", "gateway:1")]);
    let plan = create_plan(
        "endpoint",
        &format!("network.inside = {{ rtt = '20ms', loss = 0.25 }}\n{events}"),
    );
    let (mut link, bytes) = (EmulatedLink::new(&plan, BACKEND), build_datagram(&plan));
    for (port, is_live) in [(100, true), (101, false)] {
        let transmit = Transmit {
            destination: get_address(port),
            bytes: &bytes,
            is_bundled: true,
        };
        let (mut records, mut sent_count) = (Vec::new(), 0);
        for _ in 0..1000 {
            link.send_datagram((Instant::ZERO, 0), transmit, 0, &mut records);
        }
        link.send_due(Instant::from_micros(9999), |_| {
            panic!("sent before half the round trip")
        });
        link.send_due(Instant::from_micros(10_000), |transmits| {
            sent_count += transmits.count()
        });
        assert!(
            (700..800).contains(&sent_count),
            "sent_count = {sent_count}"
        );
        assert_eq!(records.len(), if is_live { 1000 - sent_count } else { 0 });
        assert!(
            records
                .iter()
                .all(|record| matches!(record, Record::Drop(drop) if drop.session == SESSION_ID.0))
        );
    }
}

#[test]
fn traffic_is_stray_only_while_its_identity_is_gone_from_the_address() {
    let events = [
        (2, "kill", "backend:0"),
        (4, "restart", "backend:0"),
        (6, "replace", "backend:0"),
    ];
    let plan = create_plan("endpoint", &format_events(&events));
    let (detector, bytes) = (
        StrayDetector::new(&plan, plan.get_socket(BACKEND)),
        build_datagram(&plan),
    );
    let get_lifetime = |generation| Endpoint {
        generation,
        ..BACKEND.endpoint
    };
    for (seconds, holder, has_session, expected) in [
        (1, Some(0), true, None),
        (3, None, false, Some((0, None))),
        (4, None, false, None),
        (5, Some(1), false, None),
        (7, Some(2), false, Some((1, None))),
        (7, Some(2), true, Some((1, Some(2)))),
    ] {
        let strays =
            detector.find_strays(seconds * SECOND, &bytes, holder.map(get_lifetime), |_| {
                has_session
            });
        let found = strays.map(|stray| {
            (
                stray.departed.generation,
                stray.accepted_by.map(|lifetime| lifetime.generation),
            )
        });
        assert_eq!(
            found.collect::<BTreeSet<_>>(),
            expected.into_iter().collect(),
            "at {seconds} s"
        );
    }
}

#[test]
fn host_records_the_identifier_that_it_signs_with_and_each_segment_of_an_unknown_session() {
    let (plan, tally) = (create_plan("endpoint", ""), MemoryTally::default());
    let now = Instant::ZERO;
    let mut host = create_backend(&plan, &tally, EndpointId(99));
    host.handle_datagram(
        now,
        IncomingDatagram::new(get_address(100), &build_datagram(&plan)),
    );
    host.handle_timeout(now);
    host.flush(now, |datagrams| datagrams.for_each(drop));
    let expected = [
        Record::UnknownSession(UnknownSessionRecord {
            receiver: BACKEND.endpoint.target,
            session: SESSION_ID.0,
            at: 0,
        }),
        Record::Identity(IdentityRecord {
            endpoint: BACKEND.endpoint,
            endpoint_id: 99,
        }),
    ];
    assert_eq!(Vec::from_iter(host.drain_records()), expected);
}

#[test]
fn late_host_opens_no_flow_just_before_the_time_limit() {
    let flows = "flows = [{ name = 'short', direction = 'inbound', rate = 1 }]";
    let (plan, tally) = (create_plan("endpoint", flows), MemoryTally::default());
    let mut id = BACKEND;
    id.endpoint.target.role = Role::Device;
    for (time, expected_count) in [(plan.get_sweep_end(), 20), (plan.get_time_limit() - 1, 0)] {
        let now = Instant::from_micros(time);
        let mut host = Host::new((&plan, &tally), id, None, [0; 32], 0, now);
        host.start_load(Instant::ZERO);
        host.handle_timeout(now);
        let mut end_count = 0;
        host.finish(now, pumice_check::Outcome::Open, |record| {
            end_count += usize::from(matches!(record, Record::End(_)));
        });
        assert_eq!(end_count, expected_count, "at {time} µs");
    }
}

#[test]
fn plain_devices_of_a_large_run_have_distinct_sources() {
    let class = "direction = 'inbound'\npeer = 'plain'\ncount = 16384000";
    let classes = format!("[[flows]]\nname = 'a'\n{class}\n[[flows]]\nname = 'b'\n{class}");
    let plan = create_sharded_plan("ecmp", &classes, 4);
    let shard = Endpoint {
        target: Target::new(Role::Device, 0),
        generation: 0,
    };
    let flows = [0, 1].map(|class| [0, 4, 16_383_996].map(|index| FlowId::new(class, index)));
    let sources =
        (flows.as_flattened().iter()).map(|&flow| SocketAddr::from(plan.get_source(shard, flow)));
    assert_eq!(BTreeSet::from_iter(sources).len(), 6);
}

#[test]
fn backend_records_a_plain_segment_of_an_unknown_flow_only_if_it_has_a_payload() {
    let (plan, tally) = (create_plan("ecmp", ""), MemoryTally::default());
    let tuple = Tuple {
        source: get_address(5000).into(),
        destination: plan.iter_services().next().unwrap().1,
    };
    let expected = Record::UnknownSession(UnknownSessionRecord {
        receiver: BACKEND.endpoint.target,
        session: super::compute_plain_session_id(tuple).0,
        at: 0,
    });
    for (payload, expected) in [(&b"4111"[..], &[expected][..]), (b"", &[])] {
        let header = SegmentHeader::default();
        let builder = PacketBuilder {
            payload: [payload, &[]],
            ..PacketBuilder::for_plain_header(tuple, &header)
        };
        let mut bytes = Vec::new();
        wrap_plain_packet(&Packet::parse(&builder.to_vec()).unwrap(), &mut bytes);
        let mut host = create_backend(&plan, &tally, EndpointId(1));
        host.handle_datagram(
            Instant::ZERO,
            IncomingDatagram::new(get_address(100), &bytes),
        );
        assert_eq!(Vec::from_iter(host.drain_records()), expected);
    }
}

#[test]
fn plain_peer_repeats_its_syn_no_sooner_than_min_rto_and_has_timestamps_only_by_default() {
    for (key, expected_millis, has_timestamps) in
        [("", 1000, true), ("min_rto = '3s'", 3000, false)]
    {
        let class = "name = 'a'\ndirection = 'inbound'\npeer = 'plain'\ncount = 1";
        let plan = create_plan("ecmp", &format!("[[flows]]\n{class}\n{key}"));
        let (tally, mut id) = (MemoryTally::default(), BACKEND);
        id.endpoint.target.role = Role::Device;
        let mut host = Host::new((&plan, &tally), id, None, [0; 32], 0, Instant::ZERO);
        host.start_load(Instant::ZERO);
        let mut syns = Vec::new();
        for millis in 0..=expected_millis {
            let now = Instant::from_micros(millis * 1000);
            host.handle_timeout(now);
            host.flush(now, |datagrams| {
                for packet in datagrams.flat_map(|datagram| unwrap_plain_packets(datagram.bytes)) {
                    let header = Packet::parse(&packet).unwrap().parse_header().unwrap();
                    syns.push((millis, header.timestamps.is_some()));
                }
            });
        }
        assert_eq!(
            syns,
            [(0, has_timestamps), (expected_millis, has_timestamps)]
        );
    }
}

#[test]
fn zone_target_selects_its_gateways_and_inside_endpoints() {
    let plan = create_plan("endpoint", &format_events(&[(2, "kill", "zone:0")]));
    let killed_targets = (plan.timeline.iter_targets())
        .filter(|&target| plan.timeline.get_lifetimes(target)[0].end == 2 * SECOND);
    let names = Vec::from_iter(killed_targets.map(|target| target.to_string()));
    assert_eq!(names, ["gateway:0", "gateway:2", "backend:0"]);
}

#[test]
fn link_to_another_zone_has_its_own_delay_and_byte_count() {
    let plan = create_plan(
        "endpoint",
        "network.inside = { rtt = '2ms', cross_zone_rtt = '8ms' }",
    );
    let bytes = build_datagram(&plan);
    for (port, expected_micros, is_cross_zone) in [(102, 1000, false), (103, 4000, true)] {
        let mut link = EmulatedLink::new(&plan, BACKEND);
        let datagram = IncomingDatagram::new(get_address(port), &bytes);
        link.receive_datagram((Instant::ZERO, 0), datagram, &mut Vec::new());
        assert_eq!(
            link.get_deadline(),
            Some(Instant::from_micros(expected_micros))
        );
        assert_eq!(link.inside_bytes, bytes.len() as u64);
        assert_eq!(
            link.cross_zone_bytes,
            link.inside_bytes * u64::from(is_cross_zone)
        );
    }
}
