//! The flow table as it grows, overflows and shrinks.

use std::collections::BTreeSet;

use pumice_io::xdp::{XdpOptions, load_program};
use pumice_testbed::wait_until;
use pumice_wire::TcpFlags;
use pumice_xdp::{CHUNK_BYTES, ChainLink, MAX_LOAD_FACTOR};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::{End, Fixture, Flow, Options, select_packet};

/// Opens `count` more flows, all on one worker.
fn open_flows(fixture: &Fixture, count: u16) -> Vec<Flow> {
    let open_flow = |index: u16| {
        if index.is_multiple_of(100) {
            fixture.renew_lease(0);
        }
        fixture.open_flow(10_000 + index)
    };
    (0..count).map(open_flow).collect()
}

/// Sends a packet with `flags` on each of `flows`, and returns how many the program forwarded.
/// The scripted backend answers no query, so a flow that is in no cache fails the test.
fn send_packets(fixture: &mut Fixture, flows: &[Flow], flags: TcpFlags) -> usize {
    let old_count = fixture.get_metric("xdp.forwarded");
    for (index, flow) in flows.iter().enumerate() {
        if index.is_multiple_of(100) {
            fixture.renew_lease(0);
        }
        fixture.flow = flow.clone();
        fixture.send(End::Device, 0, &fixture.encode(End::Device, flags, b""));
        let (_, packet) = fixture.receive(End::Backend, select_packet);
        let actual_tuple = pumice_wire::Packet::parse(&packet).unwrap().tuple;
        assert_eq!(actual_tuple, flow.tuples[1].reverse());
    }
    (fixture.get_metric("xdp.forwarded") - old_count) as usize
}

#[test]
fn flows_stay_in_the_kernel_while_chunks_are_added_compacted_and_freed() {
    // A bucket for each flow of the worker, and more flows than two chunks of 2,048 hold.
    const FLOW_COUNT: u16 = 4200;
    let options = Options {
        is_inner_ipv6: true,
        ..Options::default()
    };
    let Some(mut fixture) = Fixture::start(options, |config| {
        config.xdp.ipv6_capacity = 2 * u32::from(FLOW_COUNT);
    }) else {
        return;
    };
    let base_bytes = fixture.get_metric("cache.bytes");
    let flows = open_flows(&fixture, FLOW_COUNT);
    assert_eq!(
        fixture.get_metric("xdp.ipv6_flows"),
        u64::from(FLOW_COUNT) + 1
    );
    assert_eq!(
        fixture.get_metric("cache.bytes"),
        base_bytes + 2 * CHUNK_BYTES as u64
    );
    // A chain of more than 8 flows is possible, but rare.
    let wait_for_offload = |fixture: &mut Fixture, flows: &[Flow]| {
        wait_until("the program forwards the flows", || {
            send_packets(fixture, flows, TcpFlags::ACK) >= flows.len() - 2
        });
    };
    wait_for_offload(&mut fixture, &flows);

    let (kept_flows, closed_flows): (Vec<_>, Vec<_>) =
        (flows.into_iter()).partition(|flow| flow.tuples[0].source.port.is_multiple_of(7));
    send_packets(&mut fixture, &closed_flows, TcpFlags::ACK | TcpFlags::FIN);
    wait_until("only the open flows are cached", || {
        fixture.get_metric("cache.flows") == kept_flows.len() as u64 + 1
    });
    assert_eq!(
        fixture.get_metric("cache.bytes"),
        base_bytes + CHUNK_BYTES as u64
    );
    wait_for_offload(&mut fixture, &kept_flows);
}

#[test]
fn flows_beyond_the_limit_stay_with_the_worker() {
    let Some(mut fixture) = Fixture::start(Options::default(), |config| {
        config.xdp.ipv4_capacity = 1;
    }) else {
        return;
    };
    let flows = open_flows(&fixture, 10);
    let counts = ["cache.flows", "xdp.ipv4_flows"].map(|name| fixture.get_metric(name));
    assert_eq!(counts, [11, MAX_LOAD_FACTOR.into()]);
    let kernel_count = send_packets(&mut fixture, &flows, TcpFlags::ACK);
    assert_eq!(kernel_count, MAX_LOAD_FACTOR as usize - 1);
}

/// The program may follow an outdated link to any slot, so no vacant slot may keep an entry.
#[test]
fn removed_entry_is_in_no_slot() {
    const FLOW_COUNT: u32 = 8;
    if !pumice_testbed::check_requirements(&[]) {
        return;
    }
    let (_program, mut maps) = load_program(&XdpOptions {
        holder_capacity: 0,
        udp_capacity: 0,
        holder_seed: 0,
        interfaces: &[],
        is_generic: true,
        data_address: "10.1.1.1:7400".parse().unwrap(),
        anycast_address: None,
        worker_count: 1,
        reports_fins: false,
        has_rings: false,
        session_check_key: pumice_wire::MacKey([0; 16]),
        placement_key: pumice_wire::MacKey([0; 16]),
        path_mtu: 1280,
        ipv4_flow_capacity: FLOW_COUNT / 2,
        wide_flow_capacity: 1,
        endpoint_capacity: 1,
    })
    .unwrap();
    let table = &mut maps.ipv4_flows[0];
    let value = table.get_slot(ChainLink::new(0, 0)).read_unverified();
    let (mut random, mut expected_keys) = (StdRng::seed_from_u64(1), BTreeSet::new());
    for _ in 0..10_000 {
        let key = random.random_range(1..=FLOW_COUNT.into());
        let link = (table.iter_chain(key)).find(|&link| table.get_slot(link).get_key() == key);
        match link {
            None => assert!(table.insert(0, key, value, 0) && expected_keys.insert(key)),
            Some(link) if link.split().0 == 0 && random.random() => table.move_entry(link, 1),
            Some(link) => {
                table.remove(link);
                expected_keys.remove(&key);
            }
        }
        let slots =
            (0..2 * FLOW_COUNT).map(|index| table.get_slot(ChainLink::new(index % 2, index / 2)));
        let mut keys: Vec<_> = (slots.filter(|slot| slot.read(slot.get_key()).is_some()))
            .map(|slot| slot.get_key())
            .collect();
        keys.sort_unstable();
        assert_eq!(keys, Vec::from_iter(expected_keys.iter().copied()));
    }
}
