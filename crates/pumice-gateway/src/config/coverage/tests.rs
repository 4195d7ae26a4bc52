//! Tests of the index, and of the ids of retired entries.

use proptest::prelude::*;
use pumice_wire::Protocol;

use super::*;
use crate::{BlockSize, Destination, EgressRule, OutsideRoute};

/// Up to two rules and two routes on few addresses, so that most pairs of configurations overlap.
pub(in crate::config) fn generate_shared() -> impl Strategy<Value = SharedConfig> {
    let generate_prefix = |network: [u8; 3]| {
        (0..4u8, 30..=32u8).prop_map(move |(host, length)| {
            let [first, second, third] = network;
            IpNet::new_assert([first, second, third, host].into(), length).trunc()
        })
    };
    let destination = (generate_prefix([198, 51, 100]), 0..3usize).prop_map(|(prefix, index)| {
        let ports = [Destination::ALL_PORTS, 53..=53, 50..=60][index].clone();
        Destination { prefix, ports }
    });
    let rule = (
        (generate_prefix([10, 0, 0]), generate_prefix([203, 0, 113])),
        (0..2u16, 1..3u16),
        prop::option::of(prop::collection::vec(destination, 1..3)),
        prop::sample::subsequence(vec![Protocol::Tcp, Protocol::Udp, Protocol::Icmp], 1..=3),
    )
        .prop_map(
            |((inner, public), (offset, size), destinations, protocols)| {
                let first_port = 1024 + 64 * offset;
                EgressRule {
                    destinations,
                    protocols: protocols.into_iter().collect(),
                    ..EgressRule::new(inner, public, first_port..=first_port + 64 * size - 1)
                }
            },
        );
    let route =
        (generate_prefix([198, 51, 100]), 1..3u16).prop_map(|(prefix, port)| OutsideRoute {
            prefix,
            underlay: ([10, 3, 0, 1], port).into(),
        });
    (
        prop::collection::vec(rule, 0..3),
        prop::collection::vec(route, 0..3),
        3..5u8,
    )
        .prop_map(|(egress_rules, routes, host)| SharedConfig {
            egress_rules,
            routes,
            public_addresses: vec![[203, 0, 113, host].into()],
            ..SharedConfig::default()
        })
        .prop_filter("expected a valid configuration", |shared| {
            shared.validate().is_ok()
        })
}

/// What version 0.4.0 computes: it has only the reservations of TCP, and compares each pair.
fn create_former_coverage(shared: &SharedConfig) -> Coverage {
    let mut coverage = Coverage::new(shared);
    (coverage.reservations).retain(|own| own.protocols.contains(Protocol::Tcp));
    coverage.source_index = SourceIndex {
        route_indexes: (0..coverage.reservations.len()).collect(),
        ..SourceIndex::default()
    };
    coverage
}

fn has_tcp(entry: &RetiredEntry) -> bool {
    matches!(&entry.resource, Resource::Outbound(own) if own.protocols.contains(Protocol::Tcp))
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        cases: 1000,
        ..ProptestConfig::default()
    })]

    #[test]
    fn retired_entries_of_tcp_have_the_ids_and_refusals_of_the_former_release(
        configs in prop::collection::vec(generate_shared(), 2..5),
    ) {
        let [actual, expected] = [Coverage::new, create_former_coverage].map(|create_coverage| {
            let (mut retired, mut refused_ids) = (Vec::new(), Vec::new());
            for (generation, pair) in (2..).zip(configs.windows(2)) {
                let coverage = create_coverage(&pair[1]);
                retired.extend(create_coverage(&pair[0]).into_entries(generation << 32, generation));
                retired = (retired.into_iter().filter(has_tcp))
                    .flat_map(|entry| coverage.subtract_from(entry, generation))
                    .collect();
                refused_ids = coverage.list_refusals(&retired).into_iter().map(|(id, _)| id).collect();
            }
            (retired, BTreeSet::from_iter(refused_ids))
        });
        prop_assert_eq!(actual.0, expected.0);
        // A rule's UDP to a routed destination adds refusals.
        prop_assert!(actual.1.is_superset(&expected.1));
    }
}

#[test]
fn reservation_is_compared_only_with_those_of_its_own_ports() {
    const PORT_RANGE_COUNT: u16 = 12;
    let create_host = |index: u32| {
        IpNet::from(std::net::IpAddr::from(
            (0x0a00_0000 + 2 * index).to_be_bytes(),
        ))
    };
    let create_destination = |port| Destination {
        prefix: "198.51.100.0/24".parse().unwrap(),
        ports: port..=port,
    };
    let rule = EgressRule {
        inner: (0..3000).map(create_host).collect(),
        destinations: Some((1..=PORT_RANGE_COUNT).map(create_destination).collect()),
        block_size: BlockSize::Fixed(16),
        ..EgressRule::new(
            create_host(0),
            "203.0.113.1/32".parse().unwrap(),
            1024..=65535,
        )
    };
    let coverage = Coverage::new(&SharedConfig {
        egress_rules: vec![rule],
        ..SharedConfig::default()
    });
    assert_eq!(coverage.reservations.len(), 36_000);
    for reservation in &coverage.reservations {
        assert_eq!(
            coverage.list_candidates(reservation).len(),
            usize::from(PORT_RANGE_COUNT)
        );
    }
}
