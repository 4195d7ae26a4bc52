//! The evidence that a rotation needs, on the virtual clock.

use pumice_gateway::{EndpointCoverage, RotationBlocker, Secret};
use pumice_wire::*;

use crate::fixture::*;

fn get_newest_key(gateway: &Gateway) -> KeyFingerprint {
    let keys = &gateway.controller.get_settings().keys;
    keys.iter_fingerprints().next_back().unwrap()
}

fn activate_key(gateway: &mut Gateway, secret_byte: u8) {
    gateway.replace_settings(|settings| {
        let keys = &mut settings.keys;
        (keys.sealing_keys).insert(KeyId(2), Secret([secret_byte; 32]));
        keys.sealing_key_id = KeyId(2);
    });
}

fn find_blockers(gateway: &Gateway) -> Vec<RotationBlocker> {
    let reports = gateway.controller.get_key_reports(gateway.now);
    reports.find_retirement_blockers(get_newest_key(gateway), 1, EndpointCoverage::Count(0))
}

#[test]
fn only_a_heartbeat_from_after_the_last_old_handshake_counts() {
    let (mut gateway, mut backend) = Gateway::with_backend(|_| {});
    gateway.advance(SECOND * 10);
    activate_key(&mut gateway, 2);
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
fn member_with_no_report_or_another_key_of_the_same_id_blocks() {
    let (mut gateway, mut peer) = (Gateway::new(10, |_| {}), Gateway::new(20, |_| {}));
    activate_key(&mut gateway, 2);
    activate_key(&mut peer, 3);
    let members = [&gateway, &peer].map(|member| member.controller.get_info());
    gateway.controller.set_peers(gateway.now, members);
    let address = members[1].data_address;
    assert_eq!(
        find_blockers(&gateway),
        [RotationBlocker::SilentGateway(address)]
    );

    peer.controller.set_peers(peer.now, members);
    for (_, bytes) in peer.advance(SECOND).0 {
        gateway.send_control(members[1].control_address, &bytes);
    }
    let expected = RotationBlocker::DifferentKey(address, KeyId(2));
    assert_eq!(find_blockers(&gateway), [expected]);
}

#[test]
fn every_gateway_must_have_the_reports_of_the_stated_endpoints() {
    let mut gateway = Gateway::new(10, |_| {});
    gateway.advance(SECOND * 10);
    let mut cluster = gateway.controller.get_key_reports(gateway.now);
    cluster.reports.push(cluster.reports[0].clone());
    cluster.reports[0].reported_count = 1;
    let missing = RotationBlocker::MissingEndpoints {
        expected_count: 1,
        found_count: 0,
    };
    for (peer_count, expected) in [(0, vec![missing]), (1, vec![])] {
        cluster.reports[1].reported_count = peer_count;
        let (key, coverage) = (get_newest_key(&gateway), EndpointCoverage::Count(1));
        assert_eq!(cluster.find_retirement_blockers(key, 1, coverage), expected);
    }
}
