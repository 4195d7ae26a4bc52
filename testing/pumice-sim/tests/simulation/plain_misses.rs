//! Many plain clients that send at once through a gateway that has not seen them.

use std::cell::Cell;
use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::Rc;

use pumice_check::Micros;
use pumice_gateway::Event;
use pumice_sim::{BACKEND_PORT, Datagram, End, FilterAction, ProcessId, SECOND, SERVICE};
use pumice_wire::{Frame, InnerAddress, Packet, PacketBuilder, SegmentHeader, TcpFlags, Tuple};

use crate::plain_site::Site;

const MILLISECOND: Micros = SECOND / 1000;

/// The flows' ends, each the client's and the backend's.
pub fn open_flows(site: &mut Site, backends: &[ProcessId], flow_count: usize) -> Vec<[End; 2]> {
    let cluster = &mut site.cluster;
    cluster.run_for(2 * SECOND);
    let openers = Vec::from_iter((0..flow_count).map(|_| {
        cluster.run_for(SECOND / 5000);
        cluster.start_connect(site.peer, 0, SERVICE)
    }));
    cluster.run_for(2 * SECOND);
    let mut acceptors = HashMap::new();
    for &process in backends {
        for (index, log) in cluster
            .get_endpoint(process)
            .unwrap()
            .flows
            .iter()
            .enumerate()
        {
            acceptors.insert(log.tuple.unwrap().destination, End { process, index });
        }
    }
    let find_acceptor = |opener| acceptors[&cluster.get_flow(opener).tuple.unwrap().source];
    Vec::from_iter(
        openers
            .into_iter()
            .map(|opener| [opener, find_acceptor(opener)]),
    )
}

/// Kills the first gateway, and has every client send. Returns when each request reached its backend.
fn run_storm(site: &mut Site, flows: &[[End; 2]]) -> Vec<Micros> {
    site.cluster.kill(site.gateways[0]);
    site.route_through(1);
    let (cluster, mut times) = (&mut site.cluster, vec![Micros::MAX; flows.len()]);
    flows
        .iter()
        .for_each(|&[opener, _]| cluster.send(opener, b"request"));
    for time in (1..=500).map(|step| step * 10 * MILLISECOND) {
        cluster.run_for(10 * MILLISECOND);
        for (slot, &[_, acceptor]) in times.iter_mut().zip(flows) {
            if cluster.get_flow(acceptor).received == b"request" {
                *slot = time.min(*slot);
            }
        }
    }
    times
}

/// 20 backends with 1,000 flows, of which the even ones have `weight` and the others 1.
fn create_weighted_site(weight: u16) -> (Site, Vec<[End; 2]>) {
    let mut site = Site::with_config(|cluster| {
        cluster.network.is_recording = false;
        cluster.gateway_config.cache_capacity = 100_000;
    });
    let backends = Vec::from_iter((1..=20).map(|id| site.cluster.add_backend(id)));
    let address = InnerAddress {
        ip: Ipv4Addr::UNSPECIFIED.into(),
        port: BACKEND_PORT,
    };
    for (index, &backend) in backends.iter().enumerate() {
        let weight = if index % 2 == 0 { weight } else { 1 };
        (site.cluster).update_stack(backend, |stack, now| stack.set_weight(now, address, weight));
    }
    site.cluster.wait_until_ready();
    let flows = open_flows(&mut site, &backends, 1000);
    (site, flows)
}

/// Adds 20 backends with over half of their share of the flows, so that they are the first candidates of many
/// earlier ones.
fn double_backends(site: &mut Site) -> Vec<ProcessId> {
    add_backends(site, 8000)
}

/// Adds 20 backends, and then opens `flow_count` flows.
fn add_backends(site: &mut Site, flow_count: usize) -> Vec<ProcessId> {
    let backends = Vec::from_iter((21..=40).map(|id| site.cluster.add_backend(id)));
    site.cluster.run_for(2 * SECOND);
    for _ in 0..flow_count {
        site.cluster.start_connect(site.peer, 0, SERVICE);
        site.cluster.run_for(SECOND / 5000);
    }
    site.cluster.run_for(2 * SECOND);
    backends
}

/// Routes the clients' packets to the second gateway, and has the backend of each of `flows` send. All is
/// acknowledged within 2 s.
fn run_push_storm(site: &mut Site, flows: &[[End; 2]]) {
    site.route_through(1);
    (flows.iter()).for_each(|&[_, acceptor]| site.cluster.send(acceptor, b"push"));
    site.cluster.run_for(2 * SECOND);
    for &[opener, _] in flows {
        assert_eq!(site.cluster.get_flow(opener).received, b"push");
    }
    let rule = site.cluster.network.add_rule(|datagram| {
        assert!(
            !datagram.bytes.windows(4).any(|bytes| bytes == b"push"),
            "a push is unacknowledged"
        );
        FilterAction::Pass
    });
    site.cluster.run_for(4 * SECOND);
    site.cluster.network.remove_rule(rule);
}

#[test]
fn first_query_reaches_the_holder_with_unequal_weights() {
    let (mut site, flows) = create_weighted_site(4);
    let times = run_storm(&mut site, &flows);
    assert!(times.iter().all(|&time| time == 10 * MILLISECOND));
    let query_count = site.cluster.sum_counters().get_event(Event::QuerySent);
    assert!(
        (1000..1020).contains(&query_count),
        "query_count = {query_count}"
    );
}

#[test]
fn added_backends_are_asked_first_only_once_their_own_flows_miss() {
    let (mut site, old_flows) = create_weighted_site(1);
    add_backends(&mut site, 0);
    let new_openers = Vec::from_iter((0..600).map(|_| {
        site.cluster.run_for(SECOND / 5000);
        site.cluster.start_connect(site.peer, 0, SERVICE)
    }));
    site.cluster.run_for(3 * SECOND);
    site.route_through(1);
    let old_openers = Vec::from_iter(old_flows.iter().map(|&[opener, _]| opener));
    let mut old_count = 0;
    for (openers, max_extra_count) in [(old_openers, 20), (new_openers, 150)] {
        for &opener in &openers {
            site.cluster.send(opener, b"request");
            site.cluster.run_for(MILLISECOND);
        }
        let count = site.cluster.sum_counters().get_event(Event::QuerySent);
        let extra_count = count - std::mem::replace(&mut old_count, count) - openers.len() as u64;
        assert!(
            extra_count <= max_extra_count,
            "extra_count = {extra_count}"
        );
    }
}

#[test]
fn answer_to_a_push_through_the_same_gateway_needs_no_query() {
    let (mut site, flows) = create_weighted_site(1);
    site.cluster.kill(site.gateways[0]);
    site.cluster.run_for(5 * SECOND);
    run_push_storm(&mut site, &flows);
    (flows.iter()).for_each(|&[opener, _]| site.cluster.send(opener, b"response"));
    site.cluster.run_for(10 * MILLISECOND);
    assert!((flows.iter()).all(|&[_, end]| site.cluster.get_flow(end).received == b"response"));
    assert_eq!(site.cluster.sum_counters().get_event(Event::CacheMiss), 0);
}

#[test]
fn late_claim_of_the_best_candidate_does_not_make_later_lookups_skip_it() {
    let (mut site, mut flows) = create_weighted_site(1);
    let holder = flows[0][1].process;
    flows.retain(|[_, acceptor]| acceptor.process == holder);
    delay_backend(&mut site, holder);
    site.route_through(1);
    let query_counts = flows[..2].iter().map(|&[opener, _]| {
        let count_queries = |site: &Site| site.cluster.sum_counters().get_event(Event::QuerySent);
        let old_count = count_queries(&site);
        site.cluster.send(opener, b"request");
        site.cluster.run_for(50 * MILLISECOND);
        let query_count = count_queries(&site) - old_count;
        site.cluster.run_for(700 * MILLISECOND);
        query_count
    });
    assert_eq!(Vec::from_iter(query_counts), [1, 1]);
}

#[test]
fn wrong_guess_costs_fewer_than_three_queries_and_shows_no_payload() {
    let (mut site, flows) = create_weighted_site(1);
    let new_backends = double_backends(&mut site);
    let addresses = Vec::from_iter(new_backends.iter().map(|&id| site.cluster.get_address(id)));
    site.cluster.network.add_rule(move |datagram| {
        for frame in datagram
            .iter_frames()
            .filter(|_| addresses.contains(&datagram.destination))
        {
            if let Frame::Plain { packet, .. } = frame {
                assert_eq!(Packet::parse(packet).unwrap().payload, b"");
            }
        }
        FilterAction::Pass
    });
    run_push_storm(&mut site, &flows);
    let counters = site.cluster.sum_counters();
    let [guess_count, return_count, query_count] = [
        Event::HolderGuessed,
        Event::PacketReturned,
        Event::QuerySent,
    ]
    .map(|event| counters.get_event(event));
    // An ACK that is not guessed needs at least one query.
    assert!(
        guess_count > 900
            && return_count > 300
            && query_count < 3 * (return_count + 1000 - guess_count),
        "guess_count = {guess_count}, return_count = {return_count}, query_count = {query_count}"
    );
    assert!(
        run_storm(&mut site, &flows)
            .iter()
            .all(|&time| time < SECOND)
    );
}

#[test]
fn ack_that_a_crashed_candidate_has_lost_is_recovered_at_the_next_retransmission() {
    let (mut site, flows) = create_weighted_site(1);
    for backend in double_backends(&mut site).into_iter().take(2) {
        site.cluster.kill(backend);
    }
    run_push_storm(&mut site, &flows);
    assert!(site.cluster.sum_counters().get_event(Event::HolderGuessed) > 900);
}

/// Delays what gateways send to `backend` about flows by 700 ms, and counts its frames with a payload.
fn delay_backend(site: &mut Site, backend: ProcessId) -> Rc<Cell<usize>> {
    let (address, payload_count) = (site.cluster.get_address(backend), Rc::new(Cell::new(0)));
    let count = payload_count.clone();
    site.cluster.network.add_rule(move |datagram| {
        let mut action = FilterAction::Pass;
        for frame in datagram
            .iter_frames()
            .filter(|_| datagram.destination == address)
        {
            if let Frame::Plain { packet, .. } = frame {
                count.set(count.get() + usize::from(packet.ends_with(b"request")));
            }
            if matches!(frame, Frame::Plain { .. } | Frame::PlainQuery { .. }) {
                action = FilterAction::Delay(700 * MILLISECOND);
            }
        }
        action
    });
    payload_count
}

#[test]
fn flow_does_not_wait_for_a_candidate_that_keeps_answering_late() {
    let (mut site, flows) = create_weighted_site(1);
    for backend in double_backends(&mut site).into_iter().take(4) {
        delay_backend(&mut site, backend);
    }
    site.route_through(1);
    // These show the gateway that the best candidate is often wrong, and keep the late ones answering.
    let (earlier_flows, flows) = flows.split_at(500);
    for &[opener, _] in earlier_flows {
        site.cluster.send(opener, b"request");
        site.cluster.run_for(3 * MILLISECOND);
    }
    let longest_time = run_storm(&mut site, flows).into_iter().max().unwrap();
    assert!(
        longest_time <= 20 * MILLISECOND,
        "longest_time = {longest_time} µs"
    );
}

#[test]
fn retransmissions_during_a_lookup_do_not_reach_a_late_holder() {
    let (mut site, mut flows) = create_weighted_site(1);
    let holder = flows[0][1].process;
    flows.retain(|[_, acceptor]| acceptor.process == holder);
    flows.truncate(10);
    let payload_count = delay_backend(&mut site, holder);
    site.route_through(1);
    (flows.iter()).for_each(|&[opener, _]| site.cluster.send(opener, b"request"));
    site.cluster.run_for(1350 * MILLISECOND);
    assert_eq!(payload_count.get(), flows.len());
}

#[test]
fn flood_of_stray_acks_ends_the_guesses_until_flows_are_claimed_again() {
    let (mut site, flows) = create_weighted_site(1);
    let [source, destination] =
        [site.peer, site.gateways[1]].map(|id| site.cluster.get_address(id));
    let header = SegmentHeader {
        flags: TcpFlags::ACK,
        ..SegmentHeader::default()
    };
    for index in 0..20_000 {
        let tuple = Tuple {
            source: SocketAddr::from((Ipv4Addr::from_bits(0x6440_0000 + index), 5000)).into(),
            destination: SERVICE,
        };
        let frame = Frame::Plain {
            token: Default::default(),
            packet: &PacketBuilder::for_plain_header(tuple, &header).to_vec(),
        };
        (site.cluster).inject(0, Datagram::from_frame(source, destination, frame));
        site.cluster.run_for(100);
    }
    let count_guesses = |site: &Site| site.cluster.sum_counters().get_event(Event::HolderGuessed);
    let flood_count = count_guesses(&site);
    assert!(
        (1..100).contains(&flood_count),
        "flood_count = {flood_count}"
    );
    site.cluster.run_for(5 * SECOND);
    let (requesting_flows, pushed_flows) = flows.split_at(500);
    site.route_through(1);
    (requesting_flows.iter()).for_each(|&[opener, _]| site.cluster.send(opener, b"request"));
    site.cluster.run_for(5 * SECOND);
    run_push_storm(&mut site, pushed_flows);
    assert!(count_guesses(&site) > flood_count + 400);
}
