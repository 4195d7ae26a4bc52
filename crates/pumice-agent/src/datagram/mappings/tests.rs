use std::net::SocketAddr;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::*;

pub const GRANT: PortGrant = PortGrant {
    public_ip: IpAddr::V4(Ipv4Addr::new(203, 0, 113, 1)),
    port_range: (1024, 1039),
    generation: 1,
    cache_seconds: 60,
};

/// A UDP flow from `port` to `peer_port` of the peer with the number `peer`.
pub fn create_flow(port: u16, peer: u8, peer_port: u16) -> FlowKey {
    FlowKey {
        protocol: Protocol::Udp,
        tuple: Tuple {
            source: SocketAddr::from(([10, 0, 0, 1], port)).into(),
            destination: SocketAddr::from(([198, 51, 100, peer], peer_port)).into(),
        },
    }
}

fn get_time(seconds: u64) -> Instant {
    Instant::ZERO + Duration::from_secs(seconds)
}

/// Opens `flow` at time 0, and sends its first packet.
fn open_flow(mappings: &mut Mappings, flow: FlowKey) -> Option<SavedMapping> {
    open_flow_at(mappings, Instant::ZERO, flow, |_| {})
}

fn open_flow_at(
    mappings: &mut Mappings,
    now: Instant,
    flow: FlowKey,
    handle_end: impl FnMut(SavedMapping),
) -> Option<SavedMapping> {
    let mut rng = ChaCha8Rng::seed_from_u64(mappings.count_flows() as u64);
    let mapping = mappings.open_flow(now, flow, &GRANT, &mut rng, handle_end)?;
    mappings.record_sent(now, &flow);
    Some(mapping)
}

#[test]
fn socket_has_one_port_of_its_parity_and_receives_only_from_its_peers_addresses() {
    let mut mappings = Mappings::new(0);
    let [first, second] =
        [1, 2].map(|peer| open_flow(&mut mappings, create_flow(5001, peer, 9)).unwrap());
    assert_eq!((first.public, first.public.port % 2), (second.public, 1));
    let find_socket =
        |peer, port| mappings.find_socket(&with_source(create_flow(0, peer, port), first.public));
    assert_eq!(find_socket(2, 10), Some(first.flow.tuple.source));
    assert_eq!((find_socket(3, 9), find_socket(1, 53)), (None, None));
}

#[test]
fn exhausted_block_refuses_new_sockets_but_not_queries_or_new_peers() {
    let mut mappings = Mappings::new(0);
    for (peer, peer_port) in [(1, 9), (1, 53), (2, 53)] {
        let ports = BTreeSet::from_iter((0..17).filter_map(|port| {
            Some(
                open_flow(&mut mappings, create_flow(port, peer, peer_port))?
                    .public
                    .port,
            )
        }));
        assert!(ports.into_iter().eq(1024..=1039));
    }
    assert!(open_flow(&mut mappings, create_flow(0, 2, 9)).is_some());
    assert_eq!(mappings.count_flows(), 49);
}

#[test]
fn usage_counts_a_sockets_port_once_toward_all_servers() {
    let mut mappings = Mappings::new(0);
    let flows = [(1, 1), (1, 2), (2, 3), (3, 4)].map(|(port, peer)| create_flow(port, peer, 9));
    for flow in flows {
        open_flow(&mut mappings, flow).unwrap();
    }
    for (seconds, expected) in (0..).zip([(4, 3), (3, 3), (2, 2), (1, 1)]) {
        let report = mappings.usage.build_report(get_time(seconds));
        assert_eq!((report[0].flow_count, report[0].max_port_count), expected);
        mappings.remove_flow(flows[seconds as usize]);
    }
    assert!(mappings.usage.build_report(get_time(4)).is_empty());
}

#[test]
fn query_ends_five_seconds_after_its_last_datagram_however_many_answers_it_has() {
    for answer_count in 0..3 {
        let (mut mappings, flow) = (Mappings::new(0), create_flow(5000, 1, 53));
        let mapping = open_flow(&mut mappings, flow);
        (0..answer_count).for_each(|id| mappings.record_received(get_time(0), &flow, &[0, id]));
        assert_eq!(mappings.poll_expired(get_time(4)), None);
        assert_eq!(mappings.poll_expired(get_time(5)), mapping);
    }
}

#[test]
fn exhausted_block_reclaims_a_query_only_one_second_after_its_last_answer() {
    let mut mappings = Mappings::new(0);
    let flows = Vec::from_iter((0..16).map(|port| create_flow(port, 1, 53)));
    let saved = Vec::from_iter((flows.iter()).map(|&flow| open_flow(&mut mappings, flow).unwrap()));
    mappings.remove_flow(flows[0]);
    assert!(mappings.restore_mapping(get_time(0), saved[0]));
    (0..300).for_each(|_| _ = mappings.record_sent(get_time(0), &flows[1]));
    mappings.record_sent(get_time(0), &flows[2]);
    for (index, answer_count) in [(0, 2), (1, 300), (2, 2)] {
        for id in (0..answer_count).map(u16::to_be_bytes) {
            mappings.record_received(get_time(1), &flows[index], &id);
        }
    }
    let mut ended_mappings = Vec::new();
    let publics = [(1, 100), (2, 101), (4, 102)].map(|(seconds, port)| {
        let (now, flow) = (get_time(seconds), create_flow(port, 1, 53));
        Some(open_flow_at(&mut mappings, now, flow, |own| ended_mappings.push(own))?.public)
    });
    assert_eq!(publics, [None, Some(saved[2].public), None]);
    assert_eq!(ended_mappings, [saved[2]]);
}

/// A duplicated query draws two answers, which differ except in its id.
#[test]
fn answers_with_one_id_count_once() {
    for (peer_port, id_offset) in [(53, 1), (123, 31)] {
        let (mut mappings, flow) = (Mappings::new(0), create_flow(5000, 1, peer_port));
        open_flow(&mut mappings, flow);
        mappings.record_sent(get_time(0), &flow);
        let results = [(7, 1), (7, 1), (7, 2), (8, 2)].map(|(id, filler)| {
            let mut answer = [0; 48];
            (answer[id_offset], answer[47]) = (id, filler);
            mappings.record_received(get_time(0), &flow, &answer);
            mappings.entries[&get_key(flow)].is_reclaimable(get_time(1))
        });
        assert_eq!(results, [false, false, false, true], "port {peer_port}");
    }
}

#[test]
fn full_table_reclaims_an_answered_query() {
    let mut mappings = Mappings::new(0);
    let query = open_flow(&mut mappings, create_flow(5000, 1, 53)).unwrap();
    mappings.record_received(get_time(0), &query.flow, &[0, 1]);
    let flows =
        (1..=3).flat_map(|peer| (1000..=u16::MAX).map(move |port| create_flow(1, peer, port)));
    for flow in flows.take(MAX_FLOW_COUNT - 1) {
        assert!(mappings.restore_mapping(get_time(0), SavedMapping { flow, ..query }));
    }
    let results = [0, 1, 2].map(|index| {
        let (now, flow) = (
            get_time(index.into()),
            create_flow(index.into(), 2 + index, 53),
        );
        open_flow_at(&mut mappings, now, flow, |own| assert_eq!(own, query)).is_some()
    });
    assert_eq!(results, [false, true, false]);
}

#[test]
fn idle_flow_ends_only_after_its_socket_has_closed() {
    let mut mappings = Mappings::new(0);
    let mapping = open_flow(&mut mappings, create_flow(5000, 1, 9)).unwrap();
    let mut run_timers = |seconds, is_open| {
        assert_eq!(mappings.poll_expired(get_time(seconds)), None);
        mappings.end_idle_flows(get_time(seconds), |_| is_open)
    };
    assert_eq!(run_timers(119, false), []);
    assert_eq!(run_timers(120, true), []);
    assert_eq!(run_timers(100_000, true), []);
    assert_eq!(run_timers(100_120, false), [mapping]);
    assert_eq!((mappings.count_flows(), mappings.get_deadline()), (0, None));
}

#[test]
fn peer_prolongs_a_flow_without_a_socket_for_five_minutes() {
    let (mut mappings, flow) = (Mappings::new(0), create_flow(5000, 1, 9));
    open_flow(&mut mappings, flow);
    let end_seconds = (1..1000).find(|&seconds| {
        mappings.record_received(get_time(seconds), &flow, &[]);
        mappings.poll_expired(get_time(seconds));
        !(mappings.end_idle_flows(get_time(seconds), |_| false)).is_empty()
    });
    assert_eq!(end_seconds, Some(300));
}

#[test]
fn only_a_later_generation_revokes_a_mapping() {
    let mut mappings = Mappings::new(0);
    let mapping = open_flow(&mut mappings, create_flow(5000, 1, 9)).unwrap();
    let results =
        [1, 2].map(|generation| mappings.revoke_flow(mapping.get_outer_flow(), generation));
    assert_eq!(results, [None, Some(mapping)]);
}

#[test]
fn restored_mapping_cannot_take_the_port_of_another_socket() {
    let mut mappings = Mappings::new(0);
    let mapping = open_flow(&mut mappings, create_flow(5000, 1, 9)).unwrap();
    let flow = create_flow(5002, 2, 9);
    assert!(!mappings.restore_mapping(Instant::ZERO, SavedMapping { flow, ..mapping }));
}

#[test]
fn only_idle_flows_count_toward_the_limit_of_an_open_socket() {
    let mut mappings = Mappings::new(0);
    let flows = Vec::from_iter((1000..4000).map(|peer_port| create_flow(5000, 1, peer_port)));
    for &flow in &flows {
        open_flow(&mut mappings, flow).unwrap();
    }
    // Each round has the flows that stay active, whether the socket is open, and the flows that remain.
    let rounds = [
        (1..3000, true, 3000),
        (0..2000, true, 3000),
        (0..1000, true, 2024),
        (0..0, false, 0),
    ];
    for (round, (active_range, is_open, expected_count)) in (0..).zip(rounds) {
        for flow in &flows[active_range] {
            mappings.record_sent(get_time(round * 121 + 60), flow);
        }
        let now = get_time((round + 1) * 121);
        assert_eq!(mappings.poll_expired(now), None);
        mappings.end_idle_flows(now, |_| is_open);
        assert_eq!(mappings.count_flows(), expected_count, "round = {round}");
    }
    assert!(mappings.kept_counts.is_empty());
}
