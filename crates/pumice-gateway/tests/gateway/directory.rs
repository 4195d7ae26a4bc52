//! Each rule of the directory.

use pumice_gateway::{DropReason, EndpointState, Event};
use pumice_wire::*;

use crate::fixture::*;

fn get_states(gateway: &Gateway) -> Vec<EndpointState> {
    gateway
        .controller
        .inspect()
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
    assert_eq!(
        gateway.controller.inspect().get_key_usage(),
        [(KeyId(1), 3)].into()
    );

    let mut peer = Peer {
        nonce: challenges[0].nonce,
        ..peer
    };
    assert_eq!(gateway.send_heartbeat(&mut peer).verdict, Verdict::Accepted);
    assert_eq!(gateway.lookup(&peer), Some(peer.address));
}

#[test]
fn higher_epoch_wins_while_its_process_answers() {
    let (mut gateway, mut old) = Gateway::with_backend(|_| {});
    let mut new = old.create_successor(gateway.now, old.epoch + 1);
    assert_eq!(gateway.register(&mut new), Verdict::Accepted);
    assert_eq!(gateway.lookup(&old), Some(new.address));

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
fn order_of_two_processes_depends_on_neither_arrival_nor_uptime() {
    // Equal epochs are ordered by their incarnations.
    for bits in 0..8 {
        let (epoch, is_old_first, is_old_suspended) =
            (100 + (bits & 1), bits & 2 != 0, bits & 4 != 0);
        let mut gateway = Gateway::new(10, |_| {});
        let mut old = Peer::create_inside(1);
        let mut new = old.create_successor(gateway.now, epoch);
        gateway.advance(MILLISECOND * 300);
        if is_old_suspended {
            old.started_at = gateway.now;
        }
        if is_old_first {
            assert_eq!(gateway.register(&mut old), Verdict::Accepted);
        }
        gateway.send_heartbeat(&mut new);
        for _ in 0..5 {
            gateway.advance(SECOND);
            assert_eq!(gateway.send_heartbeat(&mut new).verdict, Verdict::Accepted);
            gateway.send_heartbeat(&mut old);
            assert_eq!(gateway.send_heartbeat(&mut old).verdict, Verdict::Fenced);
            assert_eq!(gateway.lookup(&old), Some(new.address));
        }
    }
}

#[test]
fn predecessor_stays_fenced_after_its_successors_goodbye() {
    let (mut gateway, mut old) = Gateway::with_backend(|_| {});
    let delayed = old.encode_heartbeat(gateway.now);
    let mut new = old.create_successor(gateway.now, old.epoch + 1);
    gateway.register(&mut new);
    new.is_goodbye = true;
    gateway.send_heartbeat(&mut new);
    let output = gateway.send_control(old.address, &delayed);
    assert_eq!(output.get_acks(&old)[0].verdict, Verdict::Fenced);
    assert_eq!(gateway.register(&mut old), Verdict::Fenced);
    assert_eq!(gateway.lookup(&old), None);
}

#[test]
fn answer_has_the_latest_cluster_time_of_any_endpoint() {
    let (mut gateway, mut first) = Gateway::with_backend(|_| {});
    let mut second = Peer::create_inside(2);
    for cluster_time_millis in [1 << 40, u64::MAX] {
        second.cluster_time_millis = cluster_time_millis;
        gateway.send_heartbeat(&mut second);
    }
    let advanced_at = gateway.now;
    gateway.advance(SECOND);
    let lead_millis = gateway.send_heartbeat(&mut first).cluster_time_millis - (1 << 40);
    assert!(lead_millis.abs_diff((gateway.now - advanced_at).as_millis() as u64) <= 1);
    let events = [Event::ClusterTimeJumped, Event::ClusterTimeIgnored];
    assert_eq!(events.map(|event| gateway.get_event(event)), [1, 1]);
}

#[test]
fn successor_of_version_0_3_is_told_its_start_on_the_cluster_time() {
    let mut gateway = Gateway::new(10, |_| {});
    let mut old = Peer {
        epoch: 1 << 40,
        cluster_time_millis: 1 << 40,
        started_at: gateway.now,
        ..Peer::create_inside(1)
    };
    gateway.register(&mut old);
    gateway.advance(SECOND);
    let mut new = old.create_successor(gateway.now, 5);
    new.cluster_time_millis = 0;
    gateway.send_heartbeat(&mut new);
    let ack = gateway.send_heartbeat(&mut new);
    assert_eq!(
        (ack.verdict, ack.cluster_time_millis),
        (Verdict::RaiseCounter, 0)
    );
    new.epoch = ack.known_counter + 1;
    assert_eq!(gateway.send_heartbeat(&mut new).verdict, Verdict::Accepted);
    assert_eq!(gateway.send_heartbeat(&mut old).verdict, Verdict::Fenced);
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
    assert!(gateway.controller.inspect().get_key_usage().is_empty());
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
