//! Collects what the workers read of the controller's components.

use std::sync::Arc;

use pumice_wire::DatagramFlags;

use super::configuration::ConfigCoordinator;
use super::endpoint_directory::EndpointDirectory;
use super::key_coordinator::KeyCoordinator;
use super::membership::Membership;
use super::placement::Placement;
use crate::policy::Policy;
use crate::snapshot::Snapshot;

type Components<'a> = (
    &'a EndpointDirectory,
    &'a Membership,
    &'a Placement,
    &'a ConfigCoordinator,
    &'a KeyCoordinator,
);

pub(super) fn build_snapshot(
    policy: &Arc<Policy>,
    (directory, membership, placement, configuration, keys): Components<'_>,
    datagram_flags: DatagramFlags,
    lapse_counter: u16,
) -> Snapshot {
    let (visibility, relay_hints) = (membership.get_visibility(), membership.get_relay_hints());
    Snapshot {
        directory: directory.registry.directory.clone(),
        balancers: Arc::clone(placement.get_balancers()),
        remote_services: membership.get_peers().remote_services.clone(),
        policy: Arc::clone(policy),
        plain: Arc::clone(&placement.plain_snapshot),
        datagram_holders: Arc::clone(&placement.datagram_holders),
        has_peer_with_old_key: keys.has_peer_with_old_key,
        gateway_list: Arc::clone(membership.get_gateway_list()),
        datagram_flags,
        state: membership.get_info().state,
        first_lease_end: visibility.first_lease_end,
        has_partial_directory: visibility.has_partial_directory,
        late_backends: Arc::clone(&visibility.late_backends),
        config_current_since: configuration.current_since,
        is_discovering: configuration.discovery.is_active(),
        knows_all_holders: configuration.knows_all_holders(),
        relay_groups: Arc::clone(&relay_hints.groups),
        merged_relay_groups: Arc::clone(&relay_hints.merged_groups),
        missing_backends: Arc::clone(&relay_hints.missing_backends),
        redirect_targets: Arc::clone(&relay_hints.redirect_targets),
        lapse_counter,
    }
}
