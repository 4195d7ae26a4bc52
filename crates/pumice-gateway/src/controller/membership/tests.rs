//! Tests of one gateway's membership, with scripted peers.

use pumice_wire::codec::{Suffix, encode};

use super::*;
use crate::controller::endpoint_directory::{FIRST_ID, send_directory_pages};
use crate::controller::fixture::{
    Fixture, PERIOD, create_endpoint_address, create_gateway, create_outbox, parse_first_frame,
    take_datagrams,
};

fn create_membership(fixture: &Fixture) -> Membership {
    Membership::new(&fixture.create_context(0), fixture.policy.cookie_hasher)
}

/// Makes gateway 2 the only member, with a report of `leased_count` endpoints.
fn add_ready_peer(
    membership: &mut Membership,
    context: &Context<'_>,
    leased_count: u32,
) -> GatewayInfo {
    let peer = create_gateway(2, GatewayState::Ready);
    membership.replace_members(context, [(peer.data_address, peer)].into());
    membership.handle_status(context, (peer, None), leased_count, &[]);
    peer
}

#[test]
fn report_of_a_member_overrides_its_entry_until_it_expires() {
    let fixture = Fixture::new(1);
    let (mut membership, context) = (create_membership(&fixture), fixture.create_context(0));
    let peer = add_ready_peer(&mut membership, &context, 0);
    let draining_peer = create_gateway(2, GatewayState::Draining);
    let changes = [membership.get_info(), peer, draining_peer]
        .map(|entry| membership.handle_status(&context, (entry, None), 0, &[]));
    assert_eq!(
        changes,
        [
            StatusChange::Ignored,
            StatusChange::Renewed,
            StatusChange::NewEntry
        ]
    );
    assert!(membership.take_snapshot_change());
    for (now_millis, expected_entry, is_changed) in
        [(2999, draining_peer, false), (3000, peer, true)]
    {
        membership.expire_reports(&fixture.create_context(now_millis));
        assert_eq!(membership.get_gateway_list().gateways[1], expected_entry);
        assert_eq!(membership.take_snapshot_change(), is_changed);
    }
}

#[test]
fn drain_is_final() {
    let fixture = Fixture::new(1);
    let (mut membership, context) = (create_membership(&fixture), fixture.create_context(0));
    let changes = [
        GatewayState::Ready,
        GatewayState::Draining,
        GatewayState::Ready,
    ]
    .map(|state| membership.set_state(&context, state));
    assert_eq!(changes, [false, true, false]);
    assert_eq!(
        membership.get_gateway_list().gateways[0].state,
        GatewayState::Draining
    );
}

#[test]
fn catch_up_ends_when_the_endpoints_of_a_peer_have_registered() {
    let (mut fixture, peer_fixture, mut outbox) =
        (Fixture::new(1), Fixture::new(2), create_outbox());
    fixture.config.expects_peers = true;
    let (mut membership, context) = (create_membership(&fixture), fixture.create_context(0));
    add_ready_peer(&mut membership, &context, 1);
    membership.advance_catch_up(&context, &mut outbox, false, PERIOD);
    let Frame::DirectoryRequest {
        token, requester, ..
    } = parse_first_frame(&take_datagrams(&mut outbox)[0])
    else {
        panic!("expected a DirectoryRequest");
    };
    let peer_registry = peer_fixture.create_registry(&[7], 0);
    send_directory_pages(
        &peer_fixture.create_context(0),
        &peer_registry,
        &mut outbox,
        token,
        requester,
        FIRST_ID,
    );
    let datagrams = take_datagrams(&mut outbox);
    let page = parse_first_frame(&datagrams[0]);
    let results = [(); 2].map(|()| {
        membership.handle_directory_page(&context, &mut Registry::default(), &mut outbox, &page)
    });
    assert_eq!(results, [Ok(true), Err(DropReason::StaleAnswer)]);
    let addresses = Vec::from_iter(
        membership
            .take_challenges()
            .iter()
            .map(|receiver| receiver.address),
    );
    assert_eq!(addresses, [create_endpoint_address(7)]);

    membership.advance_catch_up(&context, &mut outbox, false, PERIOD);
    assert_eq!(
        membership.get_unready_cause(fixture.leases, false),
        Some(UnreadyCause::CatchingUp)
    );
    membership.record_registration(context.now, EndpointId(7));
    membership.advance_catch_up(&context, &mut outbox, false, PERIOD);
    assert_eq!(membership.get_unready_cause(fixture.leases, false), None);
    assert!(!membership.get_visibility().is_filling);
}

#[test]
fn lapsed_endpoints_mean_isolation_only_if_a_peer_still_has_them() {
    for (peer_leased_count, expected_cause) in [(0, None), (3, Some(UnreadyCause::Isolated))] {
        let mut fixture = Fixture::new(1);
        fixture.leases.lapsed_count = 3;
        let (mut membership, context) = (create_membership(&fixture), fixture.create_context(5000));
        add_ready_peer(&mut membership, &context, peer_leased_count);
        membership.update_visibility(
            &context,
            &mut fixture.create_registry(&[1, 2, 3], 0),
            PERIOD / 4,
        );
        assert_eq!(
            membership.get_unready_cause(fixture.leases, false),
            expected_cause
        );
    }
}

#[test]
fn secret_mismatch_counts_only_with_the_token_of_the_check() {
    let (fixture, mut outbox) = (Fixture::new(1), create_outbox());
    let (mut membership, context) = (create_membership(&fixture), fixture.create_context(0));
    let address = create_gateway(2, GatewayState::Ready).control_address;
    membership.set_configured_peers(&[address]);
    membership.send_secret_checks(&context, &mut outbox);
    let Frame::SecretCheck { token } = parse_first_frame(&take_datagrams(&mut outbox)[0]) else {
        panic!("expected a SecretCheck");
    };
    let results = [token ^ 1, token].map(|token| {
        let frame = Frame::SecretMismatch {
            token,
            has_endpoints: true,
            retirement_tag: Suffix(0),
        };
        membership.handle_secret_mismatch(&context, address, &frame, false)
    });
    assert_eq!(results, [Err(DropReason::Unauthenticated), Ok(true)]);
    let causes =
        [false, true].map(|is_in_use| membership.get_unready_cause(fixture.leases, is_in_use));
    assert_eq!(
        causes,
        [Some(UnreadyCause::OtherClusterSecret(address)), None]
    );
}

#[test]
fn relay_group_names_only_endpoints_without_a_lease_here() {
    let fixture = Fixture::new(1);
    let (mut membership, context) = (create_membership(&fixture), fixture.create_context(0));
    let peer = add_ready_peer(&mut membership, &context, 2);
    membership.handle_relay_hints(
        &context,
        peer.data_address,
        (&encode(&(EndpointId(7), EndpointId(8))), &[]),
    );
    membership.update_relay_groups(
        &context,
        &fixture.create_registry(&[7], 0),
        &mut create_outbox(),
    );
    let expected_group = relay_hints::RelayGroup {
        peer_addresses: vec![peer.data_address],
        endpoint_ids: [EndpointId(8)].into(),
    };
    assert_eq!(*membership.get_relay_hints().groups, [expected_group]);
}

/// With a count of 255, any number of further gateways may be unheard.
#[test]
fn saturated_count_of_gateways_is_taken_for_a_partition() {
    for (gateway_count, is_partitioned) in [(254, false), (255, true)] {
        let mut fixture = Fixture::new(1);
        fixture.leases.leased_count = 1;
        let (mut membership, context) = (create_membership(&fixture), fixture.create_context(5000));
        let peers = (2..=gateway_count).map(|index| create_gateway(index, GatewayState::Ready));
        let members = peers.clone().map(|peer| (peer.data_address, peer));
        membership.replace_members(&context, members.collect());
        for peer in peers {
            membership.handle_status(&context, (peer, None), 1, &[]);
        }
        let mut registry = fixture.create_registry(&[1], 5000);
        for entry in registry.entries.iter_present_mut() {
            entry.report.answering_gateway_count = gateway_count;
        }
        membership.update_visibility(&context, &mut registry, PERIOD / 4);
        let visibility = membership.get_visibility();
        assert!(!visibility.has_partial_directory);
        assert_eq!(visibility.is_partitioned(&context), is_partitioned);
    }
}
