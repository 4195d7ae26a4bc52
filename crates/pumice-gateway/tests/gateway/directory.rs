//! Each rule of the directory.

use pumice_gateway::{DropReason, EndpointState, Event};
use pumice_wire::*;

use crate::fixture::*;

fn get_states(gateway: &Gateway) -> Vec<EndpointState> {
    gateway
        .controller
        .iter_endpoints(gateway.now)
        .map(|endpoint| endpoint.state)
        .collect()
}

#[test]
fn nonce_counts_only_for_its_address_incarnation_gateway_and_time() {
    let edits: [fn(&mut Gateway, &mut Peer); _] = [
        |_, peer| peer.address = get_underlay(9),
        |_, peer| peer.incarnation = Incarnation(9),
        |_, peer| peer.nonce.issued_micros += 1,
        |gateway, _| *gateway = Gateway::new(20, |_| {}),
        |gateway, _| gateway.now += SECOND * 3,
    ];
    for edit in edits {
        let (mut gateway, mut peer) = (Gateway::new(10, |_| {}), Peer::create_inside(1));
        gateway.send_heartbeat(&mut peer);
        edit(&mut gateway, &mut peer);
        assert_eq!(
            gateway.send_heartbeat(&mut peer).verdict,
            Verdict::Challenge
        );
        assert_eq!(gateway.lookup(&peer), None);
        assert_eq!(gateway.send_heartbeat(&mut peer).verdict, Verdict::Accepted);
        assert_eq!(gateway.lookup(&peer), Some(peer.address));
    }
}

#[test]
fn heartbeat_with_other_claims_than_its_key_is_dropped() {
    let (mut gateway, mut peer) = (Gateway::new(10, |_| {}), Peer::create_inside(1));
    peer.credential
        .as_mut()
        .unwrap()
        .claims
        .services
        .push(ServiceId(2));
    assert_eq!(
        gateway.send_control(peer.address, &peer.encode_heartbeat(gateway.now)),
        Output::default()
    );
    assert_eq!(gateway.get_drop(DropReason::Unauthenticated), 1);
}

#[test]
fn lease_ends_three_periods_after_the_nonce_despite_replays() {
    let (mut gateway, peer) = Gateway::with_backend(|_| {});
    let heartbeat = peer.encode_heartbeat(gateway.now);
    assert_eq!(gateway.advance(SECOND * 2).get_acks(&peer), []);
    let challenges = gateway.advance(SECOND - MILLISECOND).get_acks(&peer);
    assert!(
        challenges.len() >= 2
            && challenges
                .iter()
                .all(|ack| ack.verdict == Verdict::Challenge)
    );
    gateway.send_control(peer.address, &heartbeat);
    assert_eq!(gateway.lookup(&peer), Some(peer.address));
    gateway.advance(MILLISECOND);
    assert_eq!(
        (gateway.lookup(&peer), get_states(&gateway)),
        (None, vec![EndpointState::Lapsed])
    );
    assert_eq!(gateway.controller.get_key_usage(), [(KeyId(1), 3)].into());

    let mut peer = Peer {
        nonce: challenges[0].nonce,
        ..peer
    };
    assert_eq!(gateway.send_heartbeat(&mut peer).verdict, Verdict::Accepted);
    assert_eq!(gateway.lookup(&peer), Some(peer.address));
}

#[test]
fn younger_process_wins_and_needs_the_higher_counter() {
    let (mut gateway, mut old) = Gateway::with_backend(|_| {});
    let mut new = old.create_successor(gateway.now, 5);
    assert_eq!(gateway.register(&mut new), Verdict::RaiseCounter);
    new.counter = gateway.send_heartbeat(&mut new).rival_counter + 1;
    assert_eq!(gateway.send_heartbeat(&mut new).verdict, Verdict::Accepted);
    assert_eq!(gateway.lookup(&old), Some(new.address));

    old.counter = 1000;
    assert_eq!(gateway.register(&mut old), Verdict::Fenced);
    gateway.advance(SECOND * 3);
    assert_eq!(gateway.send_heartbeat(&mut old).verdict, Verdict::Challenge);
    for _ in 0..4 {
        let heartbeat = old.encode_heartbeat(gateway.now);
        let output = gateway.send_control(old.address, &heartbeat);
        assert!(output.get_acks(&old).is_empty());
        assert_eq!(output.get_acks(&new)[0].verdict, Verdict::Challenge);
        gateway.advance(MILLISECOND * 40);
    }
    assert_eq!(
        gateway.register(&mut old),
        Verdict::Accepted,
        "the younger process's lease has ended, and it answers no challenge"
    );
}

#[test]
fn delayed_heartbeat_does_not_make_its_process_look_younger() {
    let mut gateway = Gateway::new(10, |_| {});
    let mut old = Peer {
        started_at: gateway.now,
        ..Peer::create_inside(1)
    };
    gateway.register(&mut old);
    let delayed = old.encode_heartbeat(gateway.now);
    gateway.advance(MILLISECOND * 50);
    let mut new = old.create_successor(gateway.now, 101);
    assert_eq!(gateway.register(&mut new), Verdict::Accepted);
    gateway.advance(SECOND * 2);
    assert_eq!(
        gateway.send_control(old.address, &delayed).get_acks(&old)[0].verdict,
        Verdict::Fenced
    );
    assert_eq!(gateway.lookup(&old), Some(new.address));
}

#[test]
fn displaced_process_does_not_return_by_a_delayed_heartbeat_with_a_raised_counter() {
    let mut gateway = Gateway::new(10, |_| {});
    let mut old = Peer {
        started_at: gateway.now,
        ..Peer::create_inside(1)
    };
    gateway.register(&mut old);
    gateway.advance(MILLISECOND * 300);
    old.counter = 102;
    let delayed = old.encode_heartbeat(gateway.now);
    let mut new = old.create_successor(gateway.now, 101);
    assert_eq!(gateway.register(&mut new), Verdict::Accepted);
    gateway.advance(SECOND);
    let output = gateway.send_control(old.address, &delayed);
    assert_eq!(output.get_acks(&old)[0].verdict, Verdict::Fenced);
}

/// An older process with the higher counter, and its successor, which a late heartbeat has registered.
fn register_late_successor() -> (Gateway, Peer, Peer) {
    let mut gateway = Gateway::new(10, |_| {});
    let old = Peer {
        started_at: gateway.now,
        counter: 102,
        ..Peer::create_inside(1)
    };
    gateway.advance(MILLISECOND * 300);
    let mut new = old.create_successor(gateway.now, 101);
    gateway.send_heartbeat(&mut new);
    gateway.advance(SECOND);
    assert_eq!(gateway.send_heartbeat(&mut new).verdict, Verdict::Accepted);
    (gateway, old, new)
}

#[test]
fn raised_counter_does_not_displace_a_successor_whose_heartbeat_was_late() {
    let (mut gateway, mut old, mut new) = register_late_successor();
    assert_eq!(gateway.register(&mut old), Verdict::Challenge);
    gateway.send_heartbeat(&mut new);
    assert_eq!(gateway.send_heartbeat(&mut old).verdict, Verdict::Fenced);
    assert_eq!(gateway.lookup(&old), Some(new.address));
}

#[test]
fn claimant_that_returns_after_a_lease_is_challenged_again() {
    let (mut gateway, mut old, mut new) = register_late_successor();
    assert_eq!(gateway.register(&mut old), Verdict::Challenge);
    for _ in 0..4 {
        gateway.advance(SECOND);
        assert_eq!(gateway.send_heartbeat(&mut new).verdict, Verdict::Accepted);
    }
    assert_eq!(gateway.register(&mut old), Verdict::Challenge);
    assert_eq!(gateway.lookup(&old), Some(new.address));
}

#[test]
fn routine_heartbeat_does_not_make_its_process_look_older() {
    let mut gateway = Gateway::new(10, |_| {});
    let mut old = Peer {
        started_at: gateway.now,
        ..Peer::create_inside(1)
    };
    gateway.register(&mut old);
    gateway.advance(MILLISECOND * 300);
    let mut new = old.create_successor(gateway.now, 101);
    assert_eq!(gateway.register(&mut new), Verdict::Accepted);
    gateway.advance(SECOND);
    gateway.send_heartbeat(&mut new);
    old.counter = 102;
    assert_eq!(gateway.register(&mut old), Verdict::Fenced);
    assert_eq!(gateway.lookup(&old), Some(new.address));
}

#[test]
fn goodbye_takes_effect_at_once_and_for_good() {
    let (mut gateway, mut peer) = Gateway::with_backend(|_| {});
    gateway.send_heartbeat(&mut Peer {
        is_goodbye: true,
        nonce: LeaseNonce::default(),
        ..peer.clone()
    });
    assert_eq!(
        (gateway.lookup(&peer), gateway.get_event(Event::Goodbye)),
        (None, 1)
    );
    assert_eq!(gateway.register(&mut peer), Verdict::Fenced);
    assert!(gateway.controller.get_key_usage().is_empty());
    assert_eq!(
        gateway.register(&mut peer.create_successor(gateway.now, 101)),
        Verdict::Accepted
    );
}

#[test]
fn later_nonce_holds_the_address_in_either_order_of_arrival() {
    for is_earlier_first in [true, false] {
        let (mut gateway, mut earlier) = (Gateway::new(10, |_| {}), Peer::create_inside(1));
        let mut later = Peer {
            address: earlier.address,
            ..Peer::create_inside(2)
        };
        gateway.send_heartbeat(&mut earlier);
        if is_earlier_first {
            gateway.send_heartbeat(&mut earlier);
        }
        assert_eq!(gateway.register(&mut later), Verdict::Accepted);
        assert_eq!(
            gateway.send_heartbeat(&mut earlier).verdict,
            Verdict::Fenced
        );
        assert_eq!(
            (gateway.lookup(&earlier), gateway.lookup(&later)),
            (None, Some(later.address))
        );
    }
}

#[test]
fn revocation_removes_the_endpoint() {
    let (mut gateway, mut peer) = Gateway::with_backend(|_| {});
    gateway.replace_settings(|settings| settings.revoked_endpoints = [peer.get_id()].into());
    assert_eq!(gateway.lookup(&peer), None);
    assert_eq!(gateway.register(&mut peer), Verdict::Revoked);
}

#[test]
fn full_directory_forgets_only_entries_out_of_lease() {
    let (mut gateway, first) = Gateway::with_backend(|config| config.max_endpoint_count = 1);
    let mut second = Peer::create_inside(2);
    gateway.send_heartbeat(&mut second);
    gateway.send_control(second.address, &second.encode_heartbeat(gateway.now));
    assert_eq!(
        (
            gateway.get_drop(DropReason::DirectoryFull),
            gateway.lookup(&first)
        ),
        (1, Some(first.address))
    );
    gateway.advance(SECOND * 3);
    assert_eq!(gateway.register(&mut second), Verdict::Accepted);
    assert_eq!(get_states(&gateway), [EndpointState::Leased]);
}

#[test]
fn period_grows_with_the_endpoint_count() {
    let mut gateway = Gateway::new(10, |config| config.heartbeat_period = SECOND / 2);
    for id in 1..=2000 {
        let mut peer = Peer {
            weight: 0,
            ..Peer::create_inside(id)
        };
        gateway.send_heartbeat(&mut peer);
        assert_eq!(gateway.send_heartbeat(&mut peer).period_millis, 500);
    }
    gateway.advance(MILLISECOND);
    assert_eq!(
        gateway
            .send_heartbeat(&mut Peer::create_inside(1))
            .period_millis,
        1000
    );
}

#[test]
fn unhealthy_backend_gets_flows_only_while_its_service_has_no_healthy_one() {
    let (mut gateway, mut first) = Gateway::with_backend(|_| {});
    let (mut second, device) = (Peer::create_inside(2), Peer::create_device());
    second.is_healthy = false;
    gateway.register(&mut second);
    let count_offers = |gateway: &mut Gateway| {
        gateway.advance(MILLISECOND);
        let outputs = (1..=100).map(|port| gateway.send_open(&device, port, SERVICE));
        outputs
            .filter(|output| !output.get_frames(&second).is_empty())
            .count()
    };
    assert_eq!(count_offers(&mut gateway), 0);
    first.is_healthy = false;
    gateway.register(&mut first);
    assert!((30..70).contains(&count_offers(&mut gateway)));
    gateway.replace_settings(|settings| {
        settings
            .balancing
            .entry(SERVICE_ID)
            .or_default()
            .fails_closed = true;
    });
    assert_eq!(count_offers(&mut gateway), 0);
}

#[test]
fn datagram_at_the_wrong_socket_of_the_data_address_is_passed_on() {
    let (mut gateway, mut backend) = Gateway::with_backend(|_| {});
    let (device, own_address) = (Peer::create_device(), Peer::create_outside(10));
    backend.flags = DatagramFlags::PRIORITY;
    let heartbeat = backend.encode_heartbeat(gateway.now);
    let (destination, relay) = gateway.send_datagram(&backend, &heartbeat).0.remove(0);
    assert_eq!(destination, gateway.controller.get_info().control_address);
    let acks = gateway
        .send_control(own_address.address, &relay)
        .get_acks(&backend);
    assert_eq!(acks[0].verdict, Verdict::Accepted);

    let flow = gateway.open_flow(&device, 1, SERVICE, &backend);
    let [sent, expected] = flow
        .response
        .each_ref()
        .map(|packet| Frame::Packet { packet });
    (gateway.controller).handle_data_datagram(
        gateway.now,
        backend.address,
        &backend.encode(&[sent]),
    );
    let (destination, relay) = Output::take(gateway.controller.flush(gateway.now))
        .0
        .remove(0);
    assert_eq!(destination, own_address.address);
    assert_eq!(
        gateway
            .send_datagram(&own_address, &relay)
            .get_only_frame(&device),
        expected
    );
}

#[test]
fn worker_passes_no_forged_heartbeat_to_the_controller() {
    let (mut gateway, mut backend) = Gateway::with_backend(|_| {});
    backend.flags = DatagramFlags::PRIORITY;
    backend.credential.as_mut().unwrap().endpoint_key.0[0] ^= 1;
    let heartbeat = backend.encode_heartbeat(gateway.now);
    assert_eq!(
        gateway.send_datagram(&backend, &heartbeat),
        Output::default()
    );
    assert_eq!(gateway.get_drop(DropReason::Unauthenticated), 1);
}
