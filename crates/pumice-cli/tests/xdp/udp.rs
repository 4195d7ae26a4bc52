//! For UDP, the program sends what a worker would send, and nothing else.

use pumice_testbed::wait_until;
use pumice_wire::{Frame, PacketInfo, Tuple, write_hop_limit};

use crate::fixture::Options;
use crate::udp_fixture::{
    COAP_PORT, DNS_PORT, Delivery, HOST_INDEX, Input, LIMITED_PORT, PRIVATE_PORT, UdpFixture,
    encode_udp,
};

fn iter_fixtures(versions: &[(bool, bool)]) -> impl Iterator<Item = UdpFixture> {
    versions
        .iter()
        .map_while(|&(is_underlay_ipv6, is_inner_ipv6)| {
            let options = Options {
                is_underlay_ipv6,
                is_inner_ipv6,
                ..Options::default()
            };
            UdpFixture::start(options, |_| {})
        })
}

/// A packet in each direction of a flow of each kind.
fn create_inputs(fixture: &UdpFixture, payload: &[u8]) -> Vec<Input> {
    let tuples = [
        fixture.create_service_tuple(7000, DNS_PORT),
        fixture.create_service_tuple(7000, COAP_PORT),
        fixture.plain.create_outbound_tuple(443, 2500),
    ];
    Vec::from_iter(tuples.into_iter().flat_map(|tuple| {
        [
            Input::Peer(encode_udp(tuple, payload)),
            fixture.create_reply(HOST_INDEX, tuple, payload),
        ]
    }))
}

/// Caches the holder of the flow with affinity, and waits until the program forwards all of [`create_inputs`].
fn wait_for_offload(fixture: &UdpFixture) {
    let delivery = fixture.deliver_input(&fixture.create_request(7000, COAP_PORT, b"?"));
    assert!(matches!(delivery, Delivery::Inside(2, ..)), "{delivery:?}");
    wait_until("the program forwards each kind of flow", || {
        fixture.compare_paths(&create_inputs(fixture, b"?")).1 == 6
    });
}

#[test]
fn output_equals_a_workers_for_each_pair_of_ip_versions() {
    for fixture in iter_fixtures(&[(false, false), (false, true), (true, false), (true, true)]) {
        wait_for_offload(&fixture);
        let inputs = [0, 1, 2, 3, 101, 1100].map(|length| {
            let payload = Vec::from_iter((0..length).map(|index| (index * 37 + 201) as u8));
            create_inputs(&fixture, &payload)
        });
        wait_until("the program forwards every length", || {
            let (deliveries, forwarded_count) = fixture.compare_paths(&inputs.concat());
            assert_eq!(deliveries.len(), 36);
            forwarded_count == 36
        });
    }
}

#[test]
fn datagrams_without_affinity_reach_the_workers_choice_at_any_weights() {
    for mut fixture in iter_fixtures(&[(false, false), (true, true)]) {
        let inputs =
            Vec::from_iter((1000..1100).map(|port| fixture.create_request(port, DNS_PORT, b"?")));
        wait_until("the program places every datagram", || {
            fixture.compare_paths(&inputs).1 == 100
        });
        fixture.weights = [100, 0, 300];
        fixture.wait_for_placement(|counts| counts[1] == 0);
        wait_until("the program places most datagrams", || {
            let (deliveries, forwarded_count) = fixture.compare_paths(&inputs);
            assert_eq!(deliveries.len(), 100);
            forwarded_count > 50
        });
    }
}

#[test]
fn damaged_input_has_the_same_result_as_without_the_program() {
    for fixture in iter_fixtures(&[(false, false), (false, true)]) {
        wait_for_offload(&fixture);
        let inputs = create_inputs(&fixture, b"data");
        let mut forwarded_count = 0;
        // A changed tuple with affinity would start a lookup, which leaves no order to compare.
        for input in [0, 1, 4, 5].map(|index| &inputs[index]) {
            let (Input::Inside(_, bytes) | Input::Peer(bytes)) = input;
            let mut variants = Vec::new();
            // A TUN device refuses a packet without an IP version.
            for offset in usize::from(matches!(input, Input::Peer(_)))..bytes.len() {
                variants.push(bytes[..offset].to_vec());
                for mask in [0x01, 0x20] {
                    let mut variant = bytes.clone();
                    variant[offset] ^= mask;
                    // The opposite change in the payload keeps the UDP checksum valid.
                    let mut balanced = variant.clone();
                    let payload_offset = bytes.len() - 2 + (bytes.len() + offset) % 2;
                    let difference = bytes[offset].wrapping_sub(variant[offset]);
                    balanced[payload_offset] = balanced[payload_offset].wrapping_add(difference);
                    variants.extend([variant, balanced]);
                }
            }
            let inputs = Vec::from_iter(variants.into_iter().map(|variant| match input {
                Input::Inside(index, _) => Input::Inside(*index, variant),
                Input::Peer(_) => Input::Peer(variant),
            }));
            for chunk in inputs.chunks(100) {
                forwarded_count += fixture.compare_paths(chunk).1;
            }
        }
        assert!(forwarded_count > 100, "{forwarded_count}");
    }
}

#[test]
fn program_leaves_forbidden_and_special_packets_to_the_workers() {
    let Some(fixture) = UdpFixture::start(Options::default(), |_| {}) else {
        return;
    };
    wait_for_offload(&fixture);
    let (service, outbound) = (
        fixture.create_service_tuple(7000, DNS_PORT),
        fixture.plain.create_outbound_tuple(443, 2500),
    );
    let replace_source = |tuple: Tuple, address: &str| Tuple {
        source: address.parse::<std::net::SocketAddr>().unwrap().into(),
        ..tuple
    };
    let mut restricted = outbound;
    restricted.destination.ip = "203.0.113.10".parse().unwrap();
    let granted = [
        fixture.create_reply(HOST_INDEX, restricted, b"?"),
        Input::Peer(encode_udp(restricted, b"?")),
    ];
    assert_eq!(fixture.compare_paths(&granted).1, 2);

    let mut expired = [service, outbound.reverse()].map(|tuple| encode_udp(tuple, b"?"));
    write_hop_limit(&mut expired[0], true, 2);
    write_hop_limit(&mut expired[1], true, 1);
    let mut foreign_token =
        fixture.encode_forward(HOST_INDEX, &encode_udp(outbound.reverse(), b"?"));
    foreign_token[20] ^= 1;
    let forbidden_inputs = [
        Input::Peer(expired[0].clone()),
        Input::Inside(HOST_INDEX, fixture.encode_forward(HOST_INDEX, &expired[1])),
        Input::Inside(HOST_INDEX, foreign_token),
        Input::Inside(
            1,
            fixture.encode_forward(HOST_INDEX, &encode_udp(outbound.reverse(), b"?")),
        ),
        fixture.create_request(7000, PRIVATE_PORT, b"?"),
        fixture.create_request(7000, 80, b"?"),
        Input::Peer(encode_udp(
            replace_source(service, "203.0.113.9:2500"),
            b"?",
        )),
        Input::Peer(encode_udp(replace_source(service, "10.0.0.2:7000"), b"?")),
        Input::Peer(encode_udp(
            replace_source(restricted, "100.64.0.7:444"),
            b"?",
        )),
        fixture.create_reply(
            HOST_INDEX,
            replace_source(restricted, "100.64.0.7:444"),
            b"?",
        ),
        fixture.create_reply(
            HOST_INDEX,
            fixture.plain.create_outbound_tuple(443, 1999),
            b"?",
        ),
        fixture.create_reply(1, outbound, b"?"),
        // The TCP service has this port.
        fixture.create_reply(HOST_INDEX, fixture.create_service_tuple(7000, 80), b"?"),
    ];
    assert_eq!(fixture.compare_paths(&forbidden_inputs), (Vec::new(), 0));

    let mut unchecked = encode_udp(service, b"?");
    unchecked[26..28].fill(0);
    let fragmented = Frame::DatagramForward {
        token: fixture.endpoints[HOST_INDEX].0.link_token,
        info: PacketInfo {
            fragment_length: 1000,
            is_internal: false,
        },
        packet: &encode_udp(outbound.reverse(), b"?"),
    };
    let header = fixture.endpoints[HOST_INDEX].0.create_header(0);
    let special_inputs = [
        Input::Peer(unchecked),
        Input::Inside(
            HOST_INDEX,
            pumice_testbed::scripted::encode_datagram(header, None, &[fragmented]),
        ),
        // It stays inside.
        fixture.create_reply(
            HOST_INDEX,
            replace_source(outbound, "203.0.113.9:2501"),
            b"?",
        ),
    ];
    let (deliveries, forwarded_count) = fixture.compare_paths(&special_inputs);
    assert_eq!((deliveries.len(), forwarded_count), (3, 0));

    let old_count = fixture.plain.base.get_metric("xdp.forwarded");
    for _ in 0..2 {
        std::thread::sleep(std::time::Duration::from_millis(1100));
        fixture.deliver_input(&fixture.create_request(7000, LIMITED_PORT, b"?"));
    }
    assert_eq!(fixture.plain.base.get_metric("xdp.forwarded"), old_count);
}

#[test]
fn flow_log_gets_each_flow_before_the_program_forwards_it() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let Some(fixture) = UdpFixture::start(Options::default(), |config| {
        config.flow_log =
            Some(toml::from_str(&format!("directory = '{}'", path.display())).unwrap());
    }) else {
        return;
    };
    wait_for_offload(&fixture);
    let input = fixture.create_reply(
        HOST_INDEX,
        fixture.plain.create_outbound_tuple(443, 2777),
        b"?",
    );
    let old_count = fixture.plain.base.get_metric("xdp.forwarded");
    for expected_count in 0..3 {
        fixture.deliver_input(&input);
        assert_eq!(
            fixture.plain.base.get_metric("xdp.forwarded"),
            old_count + expected_count
        );
    }
    wait_until("the flow is logged", || {
        let files = std::fs::read_dir(path).unwrap().flatten();
        (files.flat_map(|file| std::fs::read_to_string(file.path())))
            .any(|text| text.contains("203.0.113.9:2777"))
    });
}

#[test]
fn service_metric_counts_the_programs_datagrams() {
    let Some(fixture) = UdpFixture::start(Options::default(), |_| {}) else {
        return;
    };
    let input = fixture.create_request(7000, COAP_PORT, b"?");
    let old_count = fixture.plain.base.get_metric("xdp.forwarded");
    for _ in 0..5 {
        fixture.deliver_input(&input);
    }
    assert_eq!(
        fixture.plain.base.get_metric("xdp.forwarded"),
        old_count + 4
    );
    wait_until("the metric has every datagram", || {
        let text = fixture.plain.base.cluster.gateways()[0]
            .create_admin_client()
            .fetch_text("/metrics")
            .unwrap();
        (text.lines()).any(|line| {
            [
                "pumice_service_datagrams_total",
                "\"coap\"",
                "\"forwarded\"",
            ]
            .iter()
            .all(|part| line.contains(part))
                && line.rsplit(' ').next().unwrap().parse() == Ok(5.0)
        })
    });
}
