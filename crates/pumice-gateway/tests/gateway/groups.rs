//! Group credentials: each host gets keys that count only from its own address.

use std::net::SocketAddr;

use pumice_gateway::{DropReason, issue_group_credential};
use pumice_wire::codec::{Padding, encode};
use pumice_wire::*;

use crate::fixture::*;

const GROUP_ID: EndpointId = EndpointId(1000);
const TOKEN: u64 = 7;

fn create_group() -> GroupCredential {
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

fn enroll_host(
    gateway: &mut Gateway,
    group: &GroupCredential,
    ip: [u8; 4],
) -> Option<Result<Peer, EnrollmentError>> {
    let host = Peer {
        address: SocketAddr::from((ip, 7000)),
        ..Peer::create_device()
    };
    let request = host.encode(&[GroupCredential::create_request(
        TOKEN,
        &encode(&group.claims),
    )]);
    let output = gateway.send_datagram(&host, &request);
    let Frame::Enrolled { answers, .. } = output.get_only_frame(&host) else {
        panic!("{output:?}");
    };
    let result = group.open_enrollment(TOKEN, answers)?;
    Some(
        result
            .map(Some)
            .map(|credential| Peer { credential, ..host }),
    )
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
        |host| host.credential.as_mut().unwrap().group_id = None,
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
fn edited_group_cannot_read_its_answer_and_a_short_request_gets_none() {
    let (mut gateway, mut group) = (Gateway::new(10, |_| {}), create_group());
    group.claims.prefix_length = 16;
    assert!(enroll_host(&mut gateway, &group, [10, 1, 0, 5]).is_none());
    let request = Frame::Enroll {
        token: TOKEN,
        padding: Padding(0),
        claims: &encode(&group.claims),
    };
    assert_eq!(
        gateway.send_frame(&Peer::create_device(), request),
        Output::default()
    );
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
