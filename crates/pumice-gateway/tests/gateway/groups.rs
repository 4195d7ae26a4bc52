//! Group credentials: each host gets keys that count only from its own address.

use std::net::SocketAddr;

use pumice_gateway::{DropReason, issue_group_credential};
use pumice_wire::codec::{Padding, encode};
use pumice_wire::*;

use crate::fixture::*;

pub const GROUP_ID: EndpointId = EndpointId(1000);
const SECRET: EnrollmentSecret = EnrollmentSecret([7; 32]);

pub fn create_group() -> GroupCredential {
    let claims = GroupClaims {
        base: Peer::create_inside(GROUP_ID.0 as u16)
            .credential
            .unwrap()
            .claims,
        network: [10, 1, 0, 0].into(),
        prefix_length: 20,
    };
    issue_group_credential(&create_settings().keys.cluster_secret, claims)
}

fn create_host(ip: [u8; 4]) -> Peer {
    Peer {
        address: SocketAddr::from((ip, 7000)),
        ..Peer::create_device()
    }
}

/// Returns the sealed answer to a request from `ip`, if there is one.
fn request_enrollment(
    gateway: &mut Gateway,
    group: &GroupCredential,
    secret: &EnrollmentSecret,
    ip: [u8; 4],
) -> Option<Vec<u8>> {
    let (host, claims) = (create_host(ip), encode(&group.claims));
    let output = gateway.send_frame(&host, group.create_request(secret, &claims));
    match output.get_frames(&host)[..] {
        [] => None,
        [Frame::Enrolled { answer }] => Some(answer.to_vec()),
        ref frames => panic!("{frames:?}"),
    }
}

pub fn enroll_host(
    gateway: &mut Gateway,
    group: &GroupCredential,
    ip: [u8; 4],
) -> Option<Result<Peer, EnrollmentError>> {
    let answer = request_enrollment(gateway, group, &SECRET, ip)?;
    let result = group.open_enrollment(&SECRET, &answer).unwrap();
    Some(result.map(|credential| Peer {
        credential: Some(credential),
        ..create_host(ip)
    }))
}

#[test]
fn offset_in_the_prefix_selects_the_identifier_and_the_inner_address() {
    let (mut gateway, group) = (Gateway::new(10, |_| {}), create_group());
    let mut host = enroll_host(&mut gateway, &group, [10, 1, 1, 2])
        .unwrap()
        .unwrap();
    let claims = &host.credential.as_ref().unwrap().claims;
    assert_eq!(
        (claims.endpoint_id, claims.ipv4),
        (EndpointId(1259), Some([10, 0, 4, 234].into()))
    );
    // Any gateway accepts it, without having seen the request.
    let mut other_gateway = Gateway::new(20, |_| {});
    assert_eq!(other_gateway.register(&mut host), Verdict::Accepted);
    other_gateway.open_flow(&Peer::create_device(), 1, SERVICE, &host);
    for ip in [[10, 1, 16, 0], [10, 0, 255, 255]] {
        let error = enroll_host(&mut gateway, &group, ip).unwrap().err();
        assert_eq!(error, Some(EnrollmentError::OutsidePrefix(ip.into())));
    }
}

#[test]
fn host_speaks_neither_from_another_address_nor_for_another_host() {
    let edits: [fn(&mut Peer); _] = [
        |host| host.address.set_ip([10, 1, 0, 6].into()),
        |host| {
            host.credential.as_mut().unwrap().claims =
                create_group().claims.get_claims_at(6).unwrap()
        },
        |host| host.credential.as_mut().unwrap().member = None,
        |host| {
            host.credential
                .as_mut()
                .unwrap()
                .member
                .as_mut()
                .unwrap()
                .salt ^= 1
        },
    ];
    for edit in edits {
        let mut gateway = Gateway::new(10, |_| {});
        let mut host = enroll_host(&mut gateway, &create_group(), [10, 1, 0, 5])
            .unwrap()
            .unwrap();
        assert_eq!(gateway.register(&mut host), Verdict::Accepted);
        edit(&mut host);
        gateway.send_control(host.address, &host.encode_heartbeat(gateway.now));
        assert_eq!(gateway.get_drop(DropReason::Unauthenticated), 1);
    }
}

#[test]
fn edited_group_and_a_short_request_get_no_answer() {
    let (mut gateway, mut group) = (Gateway::new(10, |_| {}), create_group());
    let claims = encode(&group.claims);
    let mut request = group.create_request(&SECRET, &claims);
    if let Frame::Enroll { padding, .. } = &mut request {
        *padding = Padding(0);
    }
    assert_eq!(
        gateway.send_frame(&create_host([10, 1, 0, 5]), request),
        Output::default()
    );
    group.claims.prefix_length = 16;
    assert!(enroll_host(&mut gateway, &group, [10, 1, 0, 5]).is_none());
    let reasons = [DropReason::InsufficientPadding, DropReason::Unauthenticated];
    assert_eq!(reasons.map(|reason| gateway.get_drop(reason)), [1, 1]);
}

#[test]
fn member_cannot_read_the_answer_of_another_or_of_a_later_holder_of_its_address() {
    let (mut gateway, group) = (Gateway::new(10, |_| {}), create_group());
    let secrets = [SECRET, EnrollmentSecret([8; 32])];
    let answers = (secrets.each_ref())
        .map(|secret| request_enrollment(&mut gateway, &group, secret, [10, 1, 0, 5]).unwrap());
    let [first, second] = [0, 1].map(|index| {
        assert_eq!(
            group.open_enrollment(&secrets[1 - index], &answers[index]),
            None
        );
        // A zero public key would make the shared secret known to every member.
        assert_ne!(answers[index][..32], [0; 32]);
        (group
            .open_enrollment(&secrets[index], &answers[index])
            .unwrap())
        .unwrap()
    });
    assert_eq!(first.claims, second.claims);
    assert_ne!(first.endpoint_key, second.endpoint_key);
    assert_ne!(first.gateway_key, second.gateway_key);
}

#[test]
fn key_exchanges_are_limited_and_refusals_take_none() {
    let (mut gateway, group) = (Gateway::new(10, |_| {}), create_group());
    let claims = encode(&group.claims);
    let request = group.create_request(&SECRET, &claims);
    let answer_counts = [[10, 2, 0, 5], [10, 1, 0, 5]].map(create_host).map(|host| {
        let outputs = (0..1100).map(|_| gateway.send_frame(&host, request.clone()));
        outputs
            .filter(|output| *output != Output::default())
            .count()
    });
    assert_eq!(answer_counts, [1100, 1000]);
    assert_eq!(gateway.get_drop(DropReason::EnrollmentRate), 100);
}

#[test]
fn revoking_the_group_revokes_every_host() {
    let (mut gateway, group) = (Gateway::new(10, |_| {}), create_group());
    let mut host = enroll_host(&mut gateway, &group, [10, 1, 0, 5])
        .unwrap()
        .unwrap();
    gateway.register(&mut host);
    gateway.replace_settings(|settings| settings.revoked_endpoints = [GROUP_ID].into());
    assert_eq!(
        (gateway.lookup(&host), gateway.register(&mut host)),
        (None, Verdict::Revoked)
    );
    let error = enroll_host(&mut gateway, &group, [10, 1, 0, 6])
        .unwrap()
        .err();
    assert_eq!(error, Some(EnrollmentError::Revoked));
}

/// Sends on a flow of a group's host at a gateway that has started with the group revoked. The host's
/// next heartbeat reaches it only if `is_host_heard`.
fn assert_reset_after_revocation_by_restart(is_host_heard: bool) {
    let (mut gateway, device) = (Gateway::new(10, |_| {}), Peer::create_device());
    let mut host = enroll_host(&mut gateway, &create_group(), [10, 1, 0, 5])
        .unwrap()
        .unwrap();
    gateway.register(&mut host);
    let flow = gateway.open_flow(&device, 1, SERVICE, &host);
    let mut gateway = Gateway::new(10, |_| {});
    gateway.replace_settings(|settings| settings.revoked_endpoints = [GROUP_ID].into());
    if is_host_heard {
        assert_eq!(gateway.send_heartbeat(&mut host).verdict, Verdict::Revoked);
    }
    gateway.send_packet(&device, &flow.request[0]);
    gateway.send_backup(&device, &flow.backup);
    let reset_count = gateway.get_event(pumice_gateway::Event::PeerDeparted);
    assert_eq!(reset_count, 1, "the flow of a revoked host was not reset");
}

#[test]
fn restarted_gateway_resets_the_flows_of_a_revoked_groups_host_that_it_hears() {
    assert_reset_after_revocation_by_restart(true);
}

#[test]
fn restarted_gateway_resets_the_flows_of_a_revoked_groups_host_that_has_exited() {
    assert_reset_after_revocation_by_restart(false);
}

#[test]
fn restarted_gateway_asks_for_the_backup_of_an_unknown_host_and_resets_only_for_its_own_group() {
    let (mut gateway, device) = (Gateway::new(10, |_| {}), Peer::create_device());
    let mut host = enroll_host(&mut gateway, &create_group(), [10, 1, 0, 5])
        .unwrap()
        .unwrap();
    gateway.register(&mut host);
    let flow = gateway.open_flow(&device, 1, SERVICE, &host);
    for (revoked_id, expected_count) in [(GROUP_ID.0, 1), (GROUP_ID.0 - 1, 0), (GROUP_ID.0 + 1, 0)]
    {
        let mut gateway = Gateway::new(10, |_| {});
        gateway.replace_settings(|settings| {
            settings.revoked_endpoints = [EndpointId(revoked_id)].into()
        });
        gateway.now += std::time::Duration::from_secs(4);
        gateway.send_packet(&device, &flow.request[0]);
        assert_eq!(gateway.get_event(pumice_gateway::Event::QuerySent), 1);
        gateway.send_backup(&device, &flow.backup);
        let reset_count = gateway.get_event(pumice_gateway::Event::PeerDeparted);
        assert_eq!(reset_count, expected_count, "{revoked_id}");
    }
}

#[test]
fn restarted_gateway_tells_the_groups_of_both_ends_of_an_internal_flow_apart() {
    let mut gateway = Gateway::new(10, |_| {});
    let mut other_group = create_group().claims;
    (other_group.base.endpoint_id.0, other_group.base.ipv4) =
        (70_000, Some([100, 65, 0, 0].into()));
    other_group.base.services.clear();
    let secret = &gateway.controller.get_settings().keys.cluster_secret;
    let other_group = pumice_gateway::issue_group_credential(secret, other_group);
    let mut ends = [(other_group, 6), (create_group(), 5)].map(|(group, number)| {
        let mut host = enroll_host(&mut gateway, &group, [10, 1, 0, number])
            .unwrap()
            .unwrap();
        gateway.register(&mut host);
        host
    });
    let flow = gateway.open_flow(&ends[0], 1, SERVICE, &ends[1]);
    for (sender, packet, revoked_id, expected_count) in [
        (0, &flow.request[0], GROUP_ID.0, 1),
        (0, &flow.request[0], GROUP_ID.0 + 1, 0),
        (1, &flow.response[0], 70_000, 1),
        (1, &flow.response[0], 70_001, 0),
    ] {
        let mut gateway = Gateway::new(10, |_| {});
        gateway.replace_settings(|settings| {
            settings.revoked_endpoints = [EndpointId(revoked_id)].into()
        });
        gateway.register(&mut ends[sender]);
        gateway.send_packet(&ends[sender], packet);
        gateway.send_backup(&ends[sender], &flow.backup);
        let reset_count = gateway.get_event(pumice_gateway::Event::PeerDeparted);
        assert_eq!(reset_count, expected_count, "{revoked_id}");
    }
}

#[test]
fn drained_group_gets_no_new_flows() {
    let mut gateway = Gateway::new(10, |_| {});
    let mut host = enroll_host(&mut gateway, &create_group(), [10, 1, 0, 5])
        .unwrap()
        .unwrap();
    gateway.register(&mut host);
    for (drained_ids, expected_count) in [(vec![], 1), (vec![GROUP_ID], 0)] {
        gateway.replace_settings(|settings| settings.drained_endpoints.extend(drained_ids));
        let output = gateway.send_open(&Peer::create_device(), 1, SERVICE);
        assert_eq!(output.get_frames(&host).len(), expected_count);
    }
}
