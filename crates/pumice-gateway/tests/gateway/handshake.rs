//! Opening flows: placement, conflicts, cookies and refusals.

use std::collections::BTreeSet;

use pumice_gateway::{Access, Algorithm, Balancing, Event};
use pumice_wire::*;

use crate::fixture::*;

fn create_refusal(reason: RefuseReason) -> Frame<'static> {
    Frame::Refuse {
        nonce: Nonce(1),
        reason,
    }
}

#[test]
fn each_kind_of_flow_is_translated_both_ways() {
    let (mut gateway, backend) = Gateway::with_backend(|_| {});
    let (device, server) = (Peer::create_device(), Peer::create_server());
    let mut client = Peer {
        weight: 0,
        ..Peer::create_inside(2)
    };
    gateway.register(&mut client);
    for (opener, destination, acceptor) in [
        (&device, SERVICE, &backend),
        (&device, SERVICE_IPV6, &backend),
        (&client, SERVICE, &backend),
        (&client, SERVER, &server),
    ] {
        let flow = gateway.open_flow(opener, 1, destination, acceptor);
        for (sender, [sent, packet], receiver) in [
            (opener, &flow.request, acceptor),
            (acceptor, &flow.response, opener),
        ] {
            assert_eq!(
                gateway.send_packet(sender, sent).get_only_frame(receiver),
                Frame::Packet { packet }
            );
        }
        let public_address = Packet::parse(&flow.request[1]).unwrap().tuple.source;
        assert!(
            create_settings()
                .public_addresses
                .contains(&public_address.ip)
        );
    }
    assert_eq!(gateway.get_event(Event::CacheMiss), 0);
}

#[test]
fn any_gateway_makes_the_same_offer_with_a_clamped_mss_and_stores_nothing() {
    let [first, second] = [10, 20].map(|port| {
        let (mut gateway, mut backend) = (Gateway::new(port, |_| {}), Peer::create_inside(1));
        gateway.register(&mut backend);
        let output = gateway.send_open(&Peer::create_device(), 1, SERVICE);
        assert_eq!(gateway.worker.get_gauges(), Default::default());
        Offer::parse(output.get_only_frame(&backend))
    });
    assert_eq!(
        (&first.backup, &first.packet),
        (&second.backup, &second.packet)
    );
    let header = Packet::parse(&first.packet)
        .unwrap()
        .parse_header()
        .unwrap();
    assert_eq!(header.max_segment_size, Some(1165));
}

#[test]
fn conflicts_are_retried_a_bounded_number_of_times() {
    let ((mut gateway, backend), device) = (Gateway::with_backend(|_| {}), Peer::create_device());
    let mut output = gateway.send_open(&device, 1, SERVICE);
    for free_port in 2000..2018 {
        let offer = Offer::parse(output.get_only_frame(&backend));
        assert!(offer.attempt == 0 || offer.tuple.source.port == free_port - 1);
        output = gateway.send_datagram(
            &backend,
            &offer.encode_reject(&backend, RejectReason::Conflict, free_port),
        );
    }
    assert_eq!(
        output.get_only_frame(&device),
        create_refusal(RefuseReason::PortsExhausted)
    );
}

#[test]
fn full_public_address_moves_the_flow_to_the_next_one() {
    let ((mut gateway, backend), device) = (Gateway::with_backend(|_| {}), Peer::create_device());
    let offer = Offer::parse(
        gateway
            .send_open(&device, 1, SERVICE)
            .get_only_frame(&backend),
    );
    let rejection = offer.encode_reject(&backend, RejectReason::Conflict, 0);
    let expected = create_refusal(RefuseReason::PortsExhausted);
    assert_eq!(
        gateway
            .send_datagram(&backend, &rejection)
            .get_only_frame(&device),
        expected
    );

    let other_ip = "198.51.100.0".parse().unwrap();
    gateway.replace_settings(|settings| settings.public_addresses.push(other_ip));
    let retry = Offer::parse(
        gateway
            .send_datagram(&backend, &rejection)
            .get_only_frame(&backend),
    );
    assert_eq!(retry.tuple.source.ip, other_ip);
    assert_ne!(retry.session_id, offer.session_id);
}

#[test]
fn rejected_syn_goes_to_another_backend_if_there_is_one() {
    let ((mut gateway, mut backend), device) =
        (Gateway::with_backend(|_| {}), Peer::create_device());
    let offer = Offer::parse(
        gateway
            .send_open(&device, 1, SERVICE)
            .get_only_frame(&backend),
    );
    let rejection = offer.encode_reject(&backend, RejectReason::NotListening, 0);
    // During the gateway's first lease, a backend that listens may not have registered yet.
    let output = gateway.send_datagram(&backend, &rejection);
    assert!(matches!(
        output.get_only_frame(&device),
        Frame::Unreachable { .. }
    ));
    gateway.advance(SECOND * 3);
    gateway.register(&mut backend);
    let expected = create_refusal(RefuseReason::NotListening);
    assert_eq!(
        gateway
            .send_datagram(&backend, &rejection)
            .get_only_frame(&device),
        expected
    );

    let mut other = Peer::create_inside(2);
    gateway.register(&mut other);
    let retry = Offer::parse(
        gateway
            .send_datagram(&backend, &rejection)
            .get_only_frame(&other),
    );
    assert_eq!(retry.tuple.destination, parse_inner("10.0.0.2:8080"));
    assert_eq!(
        gateway.send_datagram(&backend, &retry.encode_accept(&backend)),
        Output::default()
    );
}

#[test]
fn cookie_is_required_after_a_backend_asks_and_is_bound_to_the_address() {
    let ((mut gateway, backend), device) = (Gateway::with_backend(|_| {}), Peer::create_device());
    let offer = Offer::parse(
        gateway
            .send_open(&device, 1, SERVICE)
            .get_only_frame(&backend),
    );
    assert!(!offer.is_validated);
    let output = gateway.send_datagram(
        &backend,
        &offer.encode_reject(&backend, RejectReason::CookieRequired, 0),
    );
    let Frame::Cookie { cookie, .. } = output.get_only_frame(&device) else {
        panic!("{output:?}")
    };

    let open = device.encode_open(1, SERVICE, cookie);
    let other = Peer::create_outside(501);
    assert!(matches!(
        gateway.send_datagram(&other, &open).get_only_frame(&other),
        Frame::Cookie { .. }
    ));
    assert!(
        Offer::parse(
            gateway
                .send_datagram(&device, &open)
                .get_only_frame(&backend)
        )
        .is_validated
    );
}

#[test]
fn refusals_name_their_reason() {
    let ((mut gateway, backend), device) = (Gateway::with_backend(|_| {}), Peer::create_device());
    let mut spoofing_backend = backend.clone();
    spoofing_backend.credential.as_mut().unwrap().claims.ipv4 = Some([10, 9, 9, 9].into());
    for (opener, destination, reason) in [
        (&device, SERVER, RefuseReason::NoRoute),
        (&backend, "192.0.2.1:81", RefuseReason::NoRoute),
        (&spoofing_backend, SERVER, RefuseReason::Forbidden),
    ] {
        assert_eq!(
            gateway
                .send_open(opener, 1, destination)
                .get_only_frame(opener),
            create_refusal(reason)
        );
    }
}

#[test]
fn cold_gateway_redirects_until_its_first_lease_has_passed() {
    let (mut gateway, device, client) = (
        Gateway::new(10, |_| {}),
        Peer::create_device(),
        Peer::create_inside(1),
    );
    let redirect = Frame::Unreachable {
        session_id: SessionId(1),
    };
    assert_eq!(
        gateway
            .send_open(&device, 1, SERVICE)
            .get_only_frame(&device),
        redirect
    );
    gateway.advance(SECOND * 3);
    assert_eq!(
        gateway
            .send_open(&device, 1, SERVICE)
            .get_only_frame(&device),
        create_refusal(RefuseReason::NoBackend)
    );
    assert_eq!(
        gateway
            .send_open(&client, 1, SERVER)
            .get_only_frame(&client),
        redirect
    );
}

#[test]
fn overdue_backend_takes_no_new_flows_while_another_is_current() {
    let ((mut gateway, _), device) = (Gateway::with_backend(|_| {}), Peer::create_device());
    gateway.advance(SECOND * 2);
    let mut current = Peer::create_inside(2);
    gateway.register(&mut current);
    for port in 1..50 {
        Offer::parse(
            gateway
                .send_open(&device, port, SERVICE)
                .get_only_frame(&current),
        );
    }
}

#[test]
fn only_an_unbundled_opener_gets_one_packet_a_datagram() {
    for (flags, expected_count) in [(DatagramFlags::empty(), 1), (DatagramFlags::UNBUNDLED, 3)] {
        let (mut gateway, backend) = Gateway::with_backend(|_| {});
        let device = Peer {
            flags,
            ..Peer::create_device()
        };
        let flow = gateway.open_flow(&device, 1, SERVICE, &backend);
        let frames = vec![
            Frame::Packet {
                packet: &flow.response[0]
            };
            3
        ];
        assert_eq!(
            gateway
                .send_datagram(&backend, &backend.encode(&frames))
                .0
                .len(),
            expected_count
        );
    }
}

#[test]
fn access_and_allowed_sources_decide_who_may_connect() {
    let ((mut gateway, backend), device) = (Gateway::with_backend(|_| {}), Peer::create_device());
    let mut client = Peer {
        weight: 0,
        ..Peer::create_inside(2)
    };
    gateway.register(&mut client);
    // Both send from 127.0.0.1. The device's inner address is 192.0.2.1 and the client's 10.0.0.2.
    for (access, prefix, expected) in [
        (Access::Inside, None, [false, true]),
        (Access::Public, None, [true, true]),
        (Access::Inside, Some("127.0.0.0/8"), [false, false]),
        (Access::Public, Some("127.0.0.0/8"), [true, false]),
        (Access::Public, Some("10.0.0.2/32"), [false, true]),
        (Access::Public, Some("192.0.2.0/24"), [false, false]),
    ] {
        gateway.replace_settings(|settings| {
            settings.services[0].access = access;
            settings.services[0].allowed_sources = prefix.map(|text| vec![text.parse().unwrap()]);
        });
        for (opener, is_allowed) in [&device, &client].into_iter().zip(expected) {
            let output = gateway.send_open(opener, 1, SERVICE);
            if is_allowed {
                Offer::parse(output.get_only_frame(&backend));
            } else {
                assert_eq!(
                    output.get_only_frame(opener),
                    create_refusal(RefuseReason::AccessDenied)
                );
            }
        }
    }
}

#[test]
fn outbound_flows_of_one_host_share_a_public_address_until_it_is_full() {
    let (mut gateway, server) = (Gateway::new(10, |_| {}), Peer::create_server());
    gateway.replace_settings(|settings| {
        let addresses = (2..=8).map(|index| std::net::IpAddr::from([198, 51, 100, index]));
        settings.public_addresses.extend(addresses);
    });
    let mut used_ips = BTreeSet::new();
    for mut client in (1..=20).map(Peer::create_inside) {
        gateway.register(&mut client);
        let offers = Vec::from_iter((1..=40).map(|port| {
            let output = gateway.send_open(&client, port, &format!("203.0.113.{port}:443"));
            Offer::parse(output.get_only_frame(&server))
        }));
        let paired_ip = offers[0].tuple.source.ip;
        assert!(
            offers
                .iter()
                .all(|offer| offer.tuple.source.ip == paired_ip)
        );
        used_ips.insert(paired_ip);

        let rejection = offers[0].encode_reject(&server, RejectReason::Conflict, 0);
        let output = gateway.send_datagram(&server, &rejection);
        assert_ne!(
            Offer::parse(output.get_only_frame(&server)).tuple.source.ip,
            paired_ip
        );
    }
    assert!(used_ips.len() >= 6, "{used_ips:?}");
}

#[test]
fn syn_reaches_the_only_listening_backend_of_forty_and_visits_none_twice() {
    for algorithm in [Algorithm::ConsistentHash, Algorithm::SourceAffinity] {
        let (mut gateway, device) = (Gateway::new(10, |_| {}), Peer::create_device());
        let balancing = Balancing {
            algorithm,
            ..Balancing::default()
        };
        gateway.replace_settings(|settings| settings.balancing = [(SERVICE_ID, balancing)].into());
        gateway.advance(SECOND * 3);
        let mut backends = Vec::from_iter((1..=40).map(Peer::create_inside));
        for backend in &mut backends {
            gateway.register(backend);
        }
        gateway.advance(MILLISECOND * 100);
        // No backend has index 40, so the last SYN is refused.
        for listener_index in 0..=40 {
            let mut output = gateway.send_open(&device, 1, SERVICE);
            let mut visited = Vec::new();
            while let Some(index) = backends
                .iter()
                .position(|peer| peer.address == output.0[0].0)
            {
                visited.push(index);
                if index == listener_index {
                    break;
                }
                let backend = &backends[index];
                let offer = Offer::parse(output.get_only_frame(backend));
                let rejection = offer.encode_reject(backend, RejectReason::NotListening, 0);
                output = gateway.send_datagram(backend, &rejection);
                if visited.len() > 1 {
                    assert_eq!(gateway.send_datagram(backend, &rejection).0, []);
                }
            }
            if listener_index < 40 {
                assert_eq!(visited.last(), Some(&listener_index));
                assert_eq!(BTreeSet::from_iter(&visited).len(), visited.len());
            } else {
                assert_eq!(
                    output.get_only_frame(&device),
                    create_refusal(RefuseReason::NotListening)
                );
                assert!(visited.len() <= 49);
            }
        }
    }
}

/// The eight further attempts that are meant for port conflicts are also used without any.
#[test]
#[should_panic(expected = "the search has offered the SYN to a backend again")]
fn known_issue_search_for_a_listener_visits_each_backend_once() {
    let (mut gateway, device) = (Gateway::new(10, |_| {}), Peer::create_device());
    gateway.advance(SECOND * 3);
    let mut backends = Vec::from_iter((1..=3).map(Peer::create_inside));
    for backend in &mut backends {
        gateway.register(backend);
    }
    gateway.advance(MILLISECOND * 100);
    let (mut output, mut offer_counts) = (gateway.send_open(&device, 1, SERVICE), [0; 3]);
    while let Some(index) = (backends.iter()).position(|peer| peer.address == output.0[0].0) {
        offer_counts[index] += 1;
        let backend = &backends[index];
        let offer = Offer::parse(output.get_only_frame(backend));
        let rejection = offer.encode_reject(backend, RejectReason::NotListening, 0);
        output = gateway.send_datagram(backend, &rejection);
    }
    assert_eq!(
        output.get_only_frame(&device),
        create_refusal(RefuseReason::NotListening)
    );
    assert!(!offer_counts.contains(&0));
    assert_eq!(
        offer_counts, [1; 3],
        "the search has offered the SYN to a backend again"
    );
}
