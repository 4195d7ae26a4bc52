use pumice_wire::Datagram;

use super::*;
use crate::controller::endpoint_directory::Registry;
use crate::controller::fixture::{
    Fixture, create_claims, create_gateway, create_outbox, take_datagrams,
};
use crate::controller::membership::Membership;
use crate::{ConfigAction, Controller, UnreadyCause};

/// A gateway that waits 2 s for an endpoint's copy. Endpoint 7 is registered.
struct Gateway {
    fixture: Fixture,
    registry: Registry,
    membership: Membership,
    coordinator: ConfigCoordinator,
    outboxes: (Outbox, EndpointOutbox),
}

impl Gateway {
    fn new(index: u8) -> Self {
        let mut fixture = Fixture::new(index);
        (
            fixture.config.discovery_timeout,
            fixture.config.expects_peers,
        ) = (Duration::from_secs(2), false);
        let (context, hasher) = (fixture.create_context(0), fixture.policy.cookie_hasher);
        let store = ConfigStore::new(fixture.policy.settings.clone(), 0).unwrap();
        Self {
            registry: fixture.create_registry(&[7], 0),
            membership: Membership::new(&context, hasher),
            coordinator: ConfigCoordinator::new(&context, store, hasher),
            outboxes: (create_outbox(), EndpointOutbox::new(&fixture.config)),
            fixture,
        }
    }

    fn call<T>(
        &mut self,
        millis: u64,
        call: impl FnOnce(&mut ConfigCoordinator, &ClusterView<'_>, Outboxes<'_>) -> T,
    ) -> T {
        let view = ClusterView {
            context: &self.fixture.create_context(millis),
            registry: &self.registry,
            membership: &self.membership,
        };
        call(
            &mut self.coordinator,
            &view,
            (&mut self.outboxes.0, &mut self.outboxes.1),
        )
    }

    /// Whether endpoint 7 may have a lease, if it has no copy and no flow.
    fn admit_new_endpoint(&mut self, millis: u64) -> bool {
        let receiver =
            Receiver::for_endpoint(&self.registry.entries.get(&EndpointId(7)).unwrap().endpoint);
        let heartbeat = Heartbeat::new(create_claims(7), 1, 1);
        self.call(millis, |own, view, _| {
            own.admit_endpoint(view, &heartbeat, receiver)
        })
    }

    fn count_challenges(&mut self, millis: u64) -> usize {
        self.call(millis, |own, view, outboxes| {
            own.advance_discovery(view, &EvictionLog::default());
            own.send_requests(view, outboxes).len()
        })
    }

    fn revoke_endpoint(&mut self, millis: u64) -> Result<(), SettingsError> {
        let mut shared = self.fixture.policy.settings.shared.clone();
        shared.revoked_endpoints.insert(EndpointId(9));
        let update = ConfigAction::Apply(shared).into();
        self.call(millis, |own, view, _| {
            own.change_store(view, |store, context| store.apply_update(&update, context))
        })
    }

    fn deliver_to(&mut self, receiver: &mut Self) {
        for datagram in take_datagrams(&mut self.outboxes.0) {
            for frame in Datagram::parse(&datagram).unwrap().iter_frames() {
                let frame = &frame.unwrap();
                (receiver.call(100, |own, view, outboxes| {
                    own.handle_frame(view, outboxes, frame, None)
                }))
                .unwrap();
            }
        }
    }
}

#[test]
fn endpoints_without_a_copy_and_updates_wait_for_the_discovery_timeout() {
    let mut gateway = Gateway::new(1);
    assert!(!gateway.admit_new_endpoint(100));
    assert_eq!(gateway.count_challenges(1999), 0);
    assert!(matches!(
        gateway.revoke_endpoint(1999),
        Err(SettingsError::CatchingUp)
    ));
    assert_eq!(
        [2000, 2001].map(|millis| gateway.count_challenges(millis)),
        [1, 0]
    );
    assert!(gateway.admit_new_endpoint(2001));
    gateway.revoke_endpoint(2001).unwrap();
}

#[test]
fn copy_of_an_informed_peer_ends_the_discovery_and_stops_resets_while_it_is_fetched() {
    let [mut gateway, mut peer] = [1, 2].map(Gateway::new);
    peer.count_challenges(2000);
    peer.revoke_endpoint(2000).unwrap();
    let address = gateway.fixture.config.control_address;
    peer.call(2000, |own, view, (outbox, _)| {
        own.send_summary(view.context, outbox, address)
    });
    peer.deliver_to(&mut gateway);
    assert!(!gateway.admit_new_endpoint(100));
    assert_eq!(gateway.count_challenges(100), 0);
    gateway.call(100, |own, view, outboxes| {
        own.announce_change(view, outboxes)
    });
    assert_eq!(gateway.coordinator.current_since, Instant::MAX);

    gateway.deliver_to(&mut peer);
    peer.deliver_to(&mut gateway);
    assert_eq!(gateway.count_challenges(200), 1);
    gateway.call(200, |own, view, outboxes| {
        own.announce_change(view, outboxes)
    });
    assert_eq!(
        gateway.coordinator.store.get_version(),
        peer.coordinator.store.get_version()
    );
    assert_eq!(
        gateway.coordinator.current_since,
        Instant::from_micros(200_000)
    );
}

#[test]
fn copy_of_a_peer_that_has_just_started_does_not_end_the_discovery() {
    let [mut gateway, mut peer, mut former] = [1, 2, 2].map(Gateway::new);
    former.count_challenges(2000);
    former.revoke_endpoint(2000).unwrap();
    let bytes = former.coordinator.store.poll_copy_to_save().unwrap();
    peer.coordinator.restore_copy(&bytes).unwrap();
    let address = gateway.fixture.config.control_address;
    peer.call(100, |own, view, (outbox, _)| {
        own.send_summary(view.context, outbox, address)
    });
    peer.deliver_to(&mut gateway);
    gateway.count_challenges(100);
    gateway.deliver_to(&mut peer);
    peer.deliver_to(&mut gateway);
    assert_eq!(gateway.coordinator.store.get_version().generation, 2);
    for own in [&mut gateway, &mut peer] {
        own.count_challenges(1999);
        assert!(!own.admit_new_endpoint(1999));
        assert_eq!(own.revoke_endpoint(1999), Err(SettingsError::CatchingUp));
        assert_eq!(own.count_challenges(2000), 1);
    }
}

/// An endpoint of version 0.3 has no copy. Its former gateways may have known a host that is silent now.
#[test]
fn gateway_is_not_the_first_if_an_older_endpoint_has_been_accepted_before() {
    for (settled_epoch, uptime_millis, is_first) in [
        (None, 60_000, true),
        (Some(1), 50, true),
        (Some(1), 60_000, false),
    ] {
        let mut gateway = Gateway::new(1);
        let receiver = Receiver::for_endpoint(
            &gateway
                .registry
                .entries
                .get(&EndpointId(7))
                .unwrap()
                .endpoint,
        );
        let mut heartbeat = Heartbeat::new(create_claims(8), 1, uptime_millis);
        heartbeat.precedence.settled_epoch = settled_epoch;
        gateway.call(100, |own, view, _| {
            own.admit_endpoint(view, &heartbeat, receiver)
        });
        gateway.count_challenges(2000);
        gateway.revoke_endpoint(2000).unwrap();
        gateway.call(10_000, |own, view, _| own.release_retired_entries(view));
        assert_eq!(gateway.coordinator.knows_all_holders(), is_first);
    }
}

/// The peer sends no summary, as one of version 0.3.
#[test]
fn saved_configuration_is_held_back_if_the_file_has_changed_and_a_peer_is_of_version_0_3() {
    let mut former = Gateway::new(1);
    former.count_challenges(2000);
    former.revoke_endpoint(2000).unwrap();
    let bytes = former.coordinator.store.poll_copy_to_save().unwrap();
    for (is_file_changed, has_peer) in [(true, true), (true, false), (false, true)] {
        let mut gateway = Gateway::new(1);
        let mut settings = gateway.fixture.policy.settings.clone();
        (settings.shared.revoked_endpoints).extend(is_file_changed.then_some(EndpointId(8)));
        gateway.coordinator.store = ConfigStore::new(settings, 0).unwrap();
        gateway.coordinator.restore_copy(&bytes).unwrap();
        if has_peer {
            let (context, peer) = (
                gateway.fixture.create_context(0),
                create_gateway(2, GatewayState::Ready),
            );
            (gateway.membership).replace_members(&context, [(peer.data_address, peer)].into());
            (gateway.membership).handle_status(&context, (peer, None), 1, &[]);
        }
        gateway.count_challenges(2000);
        gateway.call(2000, |own, view, _| {
            own.release_retired_entries(view);
            own.settle_start_file(view);
        });
        let coordinator = &gateway.coordinator;
        assert_eq!(
            coordinator.may_predate_rollback(),
            is_file_changed && has_peer
        );
        assert_eq!(
            coordinator.store.has_start_file(),
            is_file_changed && has_peer
        );
        assert_eq!(coordinator.coverage.has_predecessor, has_peer);
    }
}

/// Routers and endpoints then send it no flow of the peer's configuration.
#[test]
fn gateway_whose_saved_configuration_is_held_back_stays_unready() {
    let mut former = Gateway::new(1);
    former.count_challenges(2000);
    former.revoke_endpoint(2000).unwrap();
    let bytes = former.coordinator.store.poll_copy_to_save().unwrap();
    for is_file_changed in [true, false] {
        let (config, mut settings) = (
            &former.fixture.config,
            former.fixture.policy.settings.clone(),
        );
        (settings.shared.revoked_endpoints).extend(is_file_changed.then_some(EndpointId(8)));
        let mut controller =
            Controller::new(config.clone(), settings, [0; 32], Instant::ZERO).unwrap();
        controller.restore_config(Instant::ZERO, &bytes).unwrap();
        let peer = create_gateway(2, GatewayState::Ready);
        controller.set_peers(Instant::ZERO, [peer]);
        for millis in (0..20_000).step_by(100) {
            let context = former.fixture.create_context(millis);
            (controller.membership).handle_status(&context, (peer, None), 0, &[]);
            controller.handle_timeout(context.now);
            controller.flush(context.now);
            assert!(!is_file_changed || controller.get_state() == GatewayState::Starting);
        }
        let expected_cause = is_file_changed.then_some(UnreadyCause::StateBeforeRollback);
        assert_eq!(controller.get_unready_cause(), expected_cause);
        assert_eq!(
            controller.get_state() == GatewayState::Ready,
            !is_file_changed
        );
    }
}
