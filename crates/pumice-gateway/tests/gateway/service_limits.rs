//! The limits of a service address that a gateway enforces.

use std::num::NonZeroU32;

use pumice_gateway::{Limits, Secret, Settings, StandbySecret};
use pumice_wire::*;

use crate::fixture::*;

fn count_offers(gateway: &mut Gateway, source: &str) -> usize {
    let device = Peer {
        address: source.parse().unwrap(),
        ..Peer::create_device()
    };
    let is_offered = |&port: &u16| match gateway
        .send_open(&device, port, SERVICE)
        .get_frames(&device)[..]
    {
        [
            Frame::Refuse {
                reason: RefuseReason::LimitReached,
                ..
            },
        ] => false,
        [] => true,
        ref frames => panic!("{frames:?}"),
    };
    (1..=20).filter(is_offered).count()
}

#[test]
fn greedy_source_leaves_the_rest_of_the_rate_to_others() {
    let (mut gateway, _) = Gateway::with_backend(|_| {});
    let limits = Limits {
        rate: NonZeroU32::new(10),
        rate_per_source: NonZeroU32::new(4),
        ..Limits::default()
    };
    gateway.replace_settings(|settings| settings.services[0].limits = limits);
    let sources = [
        "[fd00::1]:1",
        "[fd00::2]:1",
        "127.0.0.2:1",
        "127.0.0.2:2",
        "127.0.0.3:1",
    ];
    assert_eq!(
        sources.map(|source| count_offers(&mut gateway, source)),
        [4, 0, 4, 0, 2]
    );
    gateway.advance(SECOND / 2);
    assert_eq!(count_offers(&mut gateway, sources[0]), 2);
}

#[test]
fn addresses_of_a_service_share_its_rates() {
    let rate = NonZeroU32::new(5);
    let all_limits = [(rate, None), (None, rate)].map(|(rate, rate_per_source)| Limits {
        rate,
        rate_per_source,
        ..Limits::default()
    });
    for limits in all_limits {
        let (mut gateway, _) = Gateway::with_backend(|_| {});
        let other_address = "192.0.2.1:4242";
        gateway.replace_settings(|settings| {
            settings.services[0].limits = limits;
            let mut service = settings.services[0].clone();
            service.address = other_address
                .parse::<std::net::SocketAddr>()
                .unwrap()
                .into();
            settings.services.push(service);
        });
        let device = Peer::create_device();
        let offered_ports = (1..=20).filter(|&port| {
            let address = [SERVICE, other_address][usize::from(port % 2)];
            (gateway
                .send_open(&device, port, address)
                .get_frames(&device))
            .is_empty()
        });
        assert_eq!(offered_ports.count(), 5, "{limits:?}");
    }
}

#[test]
fn service_is_full_while_its_backends_report_the_limit() {
    let (mut gateway, mut backend) = Gateway::with_backend(|_| {});
    gateway.replace_settings(|settings| {
        settings.services[0].limits.connections = NonZeroU32::new(100)
    });
    for (flow_count, expected_count) in [(100, 0), (99, 20)] {
        backend.flow_count = flow_count;
        gateway.send_heartbeat(&mut backend);
        gateway.advance(SECOND / 2);
        assert_eq!(count_offers(&mut gateway, "127.0.0.2:1"), expected_count);
    }
}

#[test]
fn outbound_rate_is_limited_for_each_host() {
    let mut gateway = Gateway::new(10, |_| {});
    gateway.replace_settings(|settings| {
        settings.outbound_limits.rate_per_source = NonZeroU32::new(4);
    });
    for mut host in [1, 2].map(Peer::create_inside) {
        gateway.register(&mut host);
        let refusals = (1..=20).filter(|&port| {
            let reason = RefuseReason::LimitReached;
            let refusal = Frame::Refuse {
                nonce: Nonce(port.into()),
                reason,
            };
            gateway.send_open(&host, port, SERVER).get_frames(&host) == [refusal]
        });
        assert!(refusals.eq(5..=20));
    }
}

#[test]
fn connection_limit_holds_straight_after_a_registration_and_a_reload() {
    let mut gateway = Gateway::new(10, |_| {});
    gateway.replace_settings(|settings| {
        settings.services[0].limits.connections = NonZeroU32::new(100)
    });
    gateway.register(&mut Peer {
        flow_count: 100,
        ..Peer::create_inside(1)
    });
    assert_eq!(count_offers(&mut gateway, "127.0.0.2:1"), 0);
    gateway.replace_settings(|_| {});
    assert_eq!(count_offers(&mut gateway, "127.0.0.2:1"), 0);
}

#[test]
fn source_keeps_its_quota_in_a_rotation_of_the_cluster_secret() {
    let (mut gateway, backend) = Gateway::with_backend(|_| {});
    gateway.replace_settings(|settings| {
        settings.services[0].limits.connections_per_source = NonZeroU32::new(10)
    });
    let get_quota = |gateway: &mut Gateway, port| {
        let output = gateway.send_open(&Peer::create_device(), port, SERVICE);
        match output.get_only_frame(&backend) {
            Frame::Syn { quota, .. } => quota.unwrap(),
            frame => panic!("{frame:?}"),
        }
    };
    let old_quota = get_quota(&mut gateway, 5000);
    gateway.replace_settings(|Settings { keys, .. }| {
        let previous = std::mem::replace(&mut keys.cluster_secret, Secret([5; 32]));
        keys.standby_secret = Some(StandbySecret::Previous(previous));
    });
    assert_eq!(get_quota(&mut gateway, 5001), old_quota);
}
