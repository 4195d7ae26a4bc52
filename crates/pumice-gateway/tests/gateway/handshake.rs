//! Opening flows: placement, conflicts, cookies and refusals.

use pumice_gateway::Event;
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
    assert_eq!(header.max_segment_size, Some(1169));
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
    let ((mut gateway, backend), device) = (Gateway::with_backend(|_| {}), Peer::create_device());
    let offer = Offer::parse(
        gateway
            .send_open(&device, 1, SERVICE)
            .get_only_frame(&backend),
    );
    let rejection = offer.encode_reject(&backend, RejectReason::NotListening, 0);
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
    let mut impostor = backend.clone();
    impostor.credential.as_mut().unwrap().claims.ipv4 = Some([10, 9, 9, 9].into());
    for (opener, destination, reason) in [
        (&device, SERVER, RefuseReason::NoRoute),
        (&backend, "192.0.2.1:81", RefuseReason::NoRoute),
        (&impostor, SERVER, RefuseReason::Forbidden),
    ] {
        assert_eq!(
            gateway
                .send_open(opener, 1, destination)
                .get_only_frame(opener),
            create_refusal(reason)
        );
    }
    gateway
        .worker
        .set_admission(pumice_gateway::Admission::Defer);
    gateway.send_open(&device, 1, SERVICE);
    let counters = gateway.worker.get_counters();
    assert_eq!(
        counters.get_drop(pumice_gateway::DropReason::OpenDeferred),
        1
    );
    gateway
        .worker
        .set_admission(pumice_gateway::Admission::Refuse);
    assert_eq!(
        gateway
            .send_open(&device, 1, SERVICE)
            .get_only_frame(&device),
        create_refusal(RefuseReason::Overloaded)
    );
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
