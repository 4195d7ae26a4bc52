//! The evidence that a rotation needs, on the virtual clock.

use pumice_gateway::{DropReason, EndpointCoverage, RotationBlocker, Secret, issue_credential};
use pumice_wire::*;

use crate::fixture::*;

fn activate_secret(gateway: &mut Gateway, secret_byte: u8) {
    gateway.replace_settings(|settings| {
        settings.keys.add_secret(|| Secret([secret_byte; 32]));
        settings.keys.activate_secret();
    });
}

fn renew_credential(peer: &mut Peer, secret_byte: u8) {
    let claims = peer.credential.take().unwrap().claims;
    peer.credential = Some(issue_credential(&Secret([secret_byte; 32]), claims));
}

fn find_blockers(gateway: &Gateway) -> Vec<RotationBlocker> {
    let reports = gateway.controller.inspect().get_key_reports(gateway.now);
    let keys = &gateway.controller.get_settings().keys;
    reports.find_retirement_blockers(keys, 1, EndpointCoverage::Count(0))
}

#[test]
fn only_a_heartbeat_from_after_the_last_old_handshake_counts() {
    let (mut gateway, mut backend) = Gateway::with_backend(|_| {});
    gateway.advance(SECOND * 10);
    activate_secret(&mut gateway, 2);
    renew_credential(&mut backend, 2);
    gateway.advance(SECOND * 2);
    gateway.register(&mut backend);
    assert_eq!(find_blockers(&gateway), [RotationBlocker::Unsettled]);

    // This one arrives late enough, but its nonce does not prove that it was sent late enough.
    gateway.advance(SECOND * 2);
    assert_eq!(
        gateway.send_heartbeat(&mut backend).verdict,
        Verdict::Accepted
    );
    let unreported = RotationBlocker::UnreportedEndpoints {
        count: 1,
        ids: [backend.get_id()].into(),
    };
    let old_backups = || RotationBlocker::OldBackups(3);
    assert_eq!(find_blockers(&gateway), [old_backups(), unreported]);
    gateway.send_heartbeat(&mut backend);
    assert_eq!(find_blockers(&gateway), [old_backups()]);
    backend.is_goodbye = true;
    gateway.send_heartbeat(&mut backend);
    assert_eq!(find_blockers(&gateway), []);
}

#[test]
fn member_with_no_report_or_other_keys_blocks() {
    let (mut gateway, mut peer) = (Gateway::new(10, |_| {}), Gateway::new(20, |_| {}));
    activate_secret(&mut gateway, 2);
    let members = [&gateway, &peer].map(|member| member.controller.get_info());
    gateway.controller.set_peers(gateway.now, members);
    let address = members[1].data_address;
    assert_eq!(
        find_blockers(&gateway),
        [RotationBlocker::SilentGateway(address)]
    );

    peer.controller.set_peers(peer.now, members);
    for (next_byte, expected) in [
        (3, RotationBlocker::MissingSecret(address)),
        (2, RotationBlocker::OtherActiveKeys(address)),
    ] {
        peer.replace_settings(|settings| {
            settings.keys = create_settings().keys;
            settings.keys.add_secret(|| Secret([next_byte; 32]));
        });
        for (_, bytes) in peer.advance(SECOND).0 {
            gateway.send_control(members[1].control_address, &bytes);
        }
        assert_eq!(find_blockers(&gateway), [expected]);
    }
}

#[test]
fn gateway_of_version_0_3_blocks_an_activation() {
    let gateway = Gateway::new(10, |_| {});
    let mut cluster = gateway.controller.inspect().get_key_reports(gateway.now);
    let secret = &gateway.controller.get_settings().keys.cluster_secret;
    assert_eq!(cluster.find_activation_blockers(secret, 1), []);
    cluster.reports[0].is_confirmed = true;
    let expected = RotationBlocker::OldRelease(cluster.reports[0].data_address);
    assert_eq!(cluster.find_activation_blockers(secret, 1), [expected]);
}

#[test]
fn every_gateway_must_have_the_reports_of_the_stated_endpoints() {
    let mut gateway = Gateway::new(10, |_| {});
    gateway.advance(SECOND * 10);
    let mut cluster = gateway.controller.inspect().get_key_reports(gateway.now);
    cluster.reports.push(cluster.reports[0].clone());
    (
        cluster.reports[0].reported_count,
        cluster.reports[0].leased_count,
    ) = (1, 1);
    let missing = || RotationBlocker::MissingEndpoints {
        expected_count: 1,
        found_count: 0,
    };
    for (counts, expected) in [
        ((0, 1), vec![missing()]),
        ((1, 0), vec![missing()]),
        ((1, 1), vec![]),
    ] {
        (
            cluster.reports[1].reported_count,
            cluster.reports[1].leased_count,
        ) = counts;
        let (key, coverage) = (
            &gateway.controller.get_settings().keys.clone(),
            EndpointCoverage::Count(1),
        );
        assert_eq!(cluster.find_retirement_blockers(key, 1, coverage), expected);
    }
}

#[test]
fn crashed_backend_blocks_only_until_it_is_shown_to_be_dead() {
    let (mut gateway, _) = Gateway::with_backend(|_| {});
    activate_secret(&mut gateway, 2);
    gateway.advance(SECOND * 60);
    let (reports, key) = (
        gateway.controller.inspect().get_key_reports(gateway.now),
        &gateway.controller.get_settings().keys,
    );
    for (coverage, is_safe) in [
        (EndpointCoverage::MaxSilence(SECOND * 59), false),
        (EndpointCoverage::MaxSilence(SECOND * 56), true),
        (EndpointCoverage::Count(1), false),
        (EndpointCoverage::Count(0), true),
    ] {
        let blockers = reports.find_retirement_blockers(key, 1, coverage);
        assert_eq!(blockers.is_empty(), is_safe, "{coverage:?}: {blockers:?}");
    }
    let mut keys = gateway.controller.get_settings().keys.clone();
    keys.retire_outdated_keys();
    assert!(
        gateway
            .controller
            .inspect()
            .check_keys_in_use(gateway.now, &keys)
            .is_err()
    );
    keys.dead_endpoint_silence = reports.find_dead_endpoint_silence();
    assert_eq!(
        gateway
            .controller
            .inspect()
            .check_keys_in_use(gateway.now, &keys),
        Ok(())
    );
}

#[test]
fn crashed_backend_in_lease_is_not_counted_for_an_unknown_endpoint() {
    let (mut gateway, mut backend) = Gateway::with_backend(|_| {});
    gateway.advance(SECOND * 10);
    gateway.register(&mut backend);
    // The backend crashes now. The one endpoint that runs has never reached this gateway.
    let (key, coverage) = (
        &gateway.controller.get_settings().keys.clone(),
        EndpointCoverage::Count(1),
    );
    let reports = gateway.controller.inspect().get_key_reports(gateway.now);
    assert_eq!(reports.find_retirement_blockers(key, 1, coverage), []);

    gateway.advance(reports.compute_min_count_age());
    let reports = gateway.controller.inspect().get_key_reports(gateway.now);
    let expected = RotationBlocker::MissingEndpoints {
        expected_count: 1,
        found_count: 0,
    };
    assert_eq!(
        reports.find_retirement_blockers(key, 1, coverage),
        [expected]
    );
}

#[test]
fn previous_secret_counts_until_it_retires_and_blocks_that_while_in_use() {
    let (mut gateway, mut backend) = Gateway::with_backend(|_| {});
    let mut stale_peer = Gateway::new(20, |_| {});
    stale_peer.controller.send_gossip(get_underlay(11), b"ping");
    let (_, gossip) = Output::take(stale_peer.controller.flush(gateway.now))
        .0
        .remove(0);
    // The numbered key of the backend's backups stays in use.
    activate_secret(&mut gateway, 5);
    gateway.replace_settings(|settings| settings.keys.numbered_key_id = Some(KeyId(1)));
    gateway.advance(SECOND * 4);
    assert_eq!(gateway.register(&mut backend), Verdict::Accepted);
    gateway.send_control(get_underlay(21), &gossip);
    assert!(gateway.controller.poll_gossip().is_some());
    assert_eq!(
        find_blockers(&gateway),
        [RotationBlocker::OldCredentials([backend.get_id()].into())]
    );

    let mut renewed = backend.clone();
    renew_credential(&mut renewed, 5);
    assert_eq!(gateway.register(&mut renewed), Verdict::Accepted);
    assert_eq!(find_blockers(&gateway), []);

    gateway.register(&mut backend);
    gateway.replace_settings(|settings| settings.keys.standby_secret = None);
    gateway.send_control(backend.address, &backend.encode_heartbeat(gateway.now));
    gateway.send_control(get_underlay(21), &gossip);
    assert_eq!(
        (
            gateway.lookup(&backend),
            gateway.get_drop(DropReason::Unauthenticated)
        ),
        (None, 2)
    );
}
