//! What a gateway does for a backend that reports a standing queue.

use pumice_gateway::{Algorithm, Balancing, Event};
use pumice_wire::codec::Padding;
use pumice_wire::*;

use crate::fixture::*;

const SAMPLE_COUNT: u16 = 1000;

fn report_share(gateway: &mut Gateway, backend: &mut Peer, shed_share: u8) {
    gateway.advance(SECOND / 10);
    backend.shed_share = shed_share;
    gateway.send_heartbeat(backend);
}

/// Returns the percentages of SYNs that reach each of two backends with `shares`.
fn measure_placement(algorithm: Algorithm, shares: [u8; 2]) -> [usize; 2] {
    let mut gateway = Gateway::new(10, |_| {});
    gateway.replace_settings(|settings| {
        let balancing = Balancing {
            fails_closed: false,
            algorithm,
            slow_start: Default::default(),
        };
        settings.balancing.insert(SERVICE_ID, balancing);
    });
    let mut backends = [1, 2].map(Peer::create_inside);
    for (backend, share) in backends.iter_mut().zip(shares) {
        gateway.register(backend);
        report_share(&mut gateway, backend, share);
    }
    let mut counts = [0; 2];
    for port in 1..=SAMPLE_COUNT {
        let output = gateway.send_open(&Peer::create_device(), port, SERVICE);
        for (count, backend) in counts.iter_mut().zip(&backends) {
            *count += output.get_frames(backend).len();
        }
    }
    counts.map(|count| count * 100 / usize::from(SAMPLE_COUNT))
}

#[test]
fn shed_connections_go_to_another_backend_unless_it_sheds_them_too() {
    for (shares, expected) in [
        ([0, 0], [50, 50]),
        ([128, 0], [25, 75]),
        ([192, 192], [12, 12]),
    ] {
        let actual = measure_placement(Algorithm::ConsistentHash, shares);
        assert!(
            (actual.iter().zip(expected)).all(|(actual, expected)| actual.abs_diff(expected) <= 4),
            "shares = {shares:?}, percentages = {actual:?}"
        );
    }
}

#[test]
fn source_affinity_never_sheds_to_another_backend() {
    let usual = measure_placement(Algorithm::SourceAffinity, [0, 0]);
    let shares = usual.map(|percentage| if percentage > 0 { 255 } else { 0 });
    assert_eq!(measure_placement(Algorithm::SourceAffinity, shares), [0, 0]);
}

#[test]
fn shed_connection_is_refused_only_when_repeated_after_three_seconds() {
    let (mut gateway, mut backend) = Gateway::with_backend(|_| {});
    let (device, nonce) = (Peer::create_device(), SessionId(7));
    report_share(&mut gateway, &mut backend, 255);
    let tuple = Tuple {
        source: parse_inner("192.0.0.8:40000"),
        destination: parse_inner(SERVICE),
    };
    let packet = &create_packet(tuple, TcpFlags::SYN, EndpointId::OUTSIDE, nonce, &[]);
    for (retransmission_count, is_refused) in
        [(0, false), (1, false), (9, false), (0, false), (1, true)]
    {
        let open = Frame::Open {
            retransmission_count,
            cookie: 0,
            padding: Padding(MIN_OUTSIDE_OPEN_LENGTH as u16),
            packet,
        };
        let output = gateway.send_frame(&device, open);
        let expected = match is_refused {
            true => Frame::Refuse {
                nonce: Nonce(nonce.0),
                reason: RefuseReason::Overloaded,
            },
            false => Frame::Unreachable { session_id: nonce },
        };
        assert_eq!(output.get_only_frame(&device), expected);
        assert_eq!(is_congested(&output), !is_refused);
        gateway.advance(SECOND);
        gateway.send_heartbeat(&mut backend);
    }
}

#[test]
fn replayed_heartbeat_does_not_bring_back_its_share() {
    let (mut gateway, mut backend) = Gateway::with_backend(|_| {});
    let count_shedding =
        |gateway: &Gateway| (gateway.controller.get_status(gateway.now)).shedding_endpoint_count;
    report_share(&mut gateway, &mut backend, 255);
    let heartbeat = backend.encode_heartbeat(gateway.now);
    assert_eq!(count_shedding(&gateway), 1);
    report_share(&mut gateway, &mut backend, 0);
    gateway.send_control(backend.address, &heartbeat);
    assert_eq!(count_shedding(&gateway), 0);
}

#[test]
fn shedding_holder_gets_one_query_before_its_sender_gets_unreachable() {
    for (shed_share, has_one_query) in [(0, false), (1, true)] {
        let (mut gateway, mut backend) = Gateway::with_backend(|_| {});
        let device = Peer::create_device();
        let flow = gateway.open_flow(&device, 40_000, SERVICE, &backend);
        report_share(&mut gateway, &mut backend, shed_share);
        gateway.worker.clear_cache();
        gateway.send_packet(&device, &flow.request[0]);
        let output = gateway.advance(SECOND * 8 / 5);
        assert!(matches!(
            output.get_frames(&device)[..],
            [Frame::Unreachable { .. }]
        ));
        assert_eq!(gateway.get_event(Event::QuerySent) == 1, has_one_query);
    }
}

fn is_congested(output: &Output) -> bool {
    (output.0.iter()).any(|(_, bytes)| {
        let header = Datagram::parse(bytes).unwrap().header;
        header.flags.contains(DatagramFlags::CONGESTED)
    })
}
