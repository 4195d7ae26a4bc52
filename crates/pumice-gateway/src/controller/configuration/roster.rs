//! Which gateways must accept a generation before its new reservations open flows.

use std::net::SocketAddr;

use pumice_wire::{ConfigSummary, ConfigVersion, GatewayInfo, GatewayState};

use crate::config::{AcceptanceEvidence, ConfigSync};
use crate::controller::context::ClusterView;

#[derive(Default)]
pub(super) struct Roster {
    /// Whether this gateway has known every gateway of the cluster at some time, and so notices the loss of any.
    pub is_known: bool,
    /// The first of [`Self::iter_missing_addresses`], as of the last update. Peers wait for it too.
    pub missing_address: Option<SocketAddr>,
}

impl Roster {
    /// `is_first_gateway` says that the cluster has had no gateway before this one.
    pub fn update(
        &mut self,
        view: &ClusterView<'_>,
        sync: &ConfigSync,
        is_first_gateway: bool,
        is_catching_up: bool,
    ) {
        let peers = view.membership.get_peers();
        let is_informed = |summary: &ConfigSummary| {
            let state = summary.get_copy_state();
            state.knows_members && state.missing_address.is_none()
        };
        let summaries = || iter_members(view, sync).filter_map(|(_, summary)| summary);
        self.is_known = self.is_known
            || is_first_gateway
            || summaries().any(is_informed)
            || !peers.has_unheard_configured()
                && !is_catching_up
                && summaries().all(|own| own.get_copy_state().missing_address.is_none());
        let missing_address = self.iter_missing_addresses(view).next();
        self.missing_address = missing_address;
    }

    /// The lost members. After a restart of all gateways, only the configured peers show who else may run.
    fn iter_missing_addresses(&self, view: &ClusterView<'_>) -> impl Iterator<Item = SocketAddr> {
        let peers = view.membership.get_peers();
        let silent_members = (peers.iter()).filter(|peer| {
            peer.state != GatewayState::Draining && !peers.is_heard(peer.control_address)
        });
        let configured = (!self.is_known).then(|| peers.iter_unheard_configured());
        (peers.iter_lost_addresses())
            .chain(silent_members.map(|peer| peer.data_address))
            .chain(configured.into_iter().flatten())
    }

    /// The gateways that are not known to have `version`: those that this gateway or a member misses, and the members
    /// with another. A configured peer that was never heard has its control address, and the others their data address.
    pub fn list_awaited_addresses(
        &self,
        view: &ClusterView<'_>,
        sync: &ConfigSync,
        version: ConfigVersion,
    ) -> Vec<SocketAddr> {
        let mut addresses = Vec::from_iter(self.iter_missing_addresses(view));
        for (peer, summary) in iter_members(view, sync) {
            addresses.extend(summary.and_then(|own| own.get_copy_state().missing_address));
            addresses.extend((get_version(summary) != Some(version)).then_some(peer.data_address));
        }
        addresses.sort_unstable();
        addresses.dedup();
        addresses
    }

    /// Call it after [`Self::update`].
    pub fn build_evidence(
        &self,
        view: &ClusterView<'_>,
        sync: &ConfigSync,
        is_catching_up: bool,
    ) -> AcceptanceEvidence {
        let summaries = || iter_members(view, sync).map(|(_, summary)| summary);
        let states = || summaries().flatten().map(ConfigSummary::get_copy_state);
        let is_complete =
            self.missing_address.is_none() && states().all(|own| own.missing_address.is_none());
        AcceptanceEvidence {
            member_versions: is_complete
                .then(|| summaries().map(get_version).collect())
                .flatten(),
            accepted_versions: (states().map(|own| own.accepted_version))
                .filter(|&version| version != ConfigVersion::default())
                .collect(),
            is_catching_up,
            timeout: view.context.leases.get_lease_duration(),
        }
    }
}

fn get_version(summary: Option<&ConfigSummary>) -> Option<ConfigVersion> {
    summary
        .filter(|own| !own.is_provisional)
        .map(|own| own.version)
}

/// The members that have neither begun to drain nor been evicted, each with its latest summary.
fn iter_members<'a>(
    view: &ClusterView<'a>,
    sync: &'a ConfigSync,
) -> impl Iterator<Item = (GatewayInfo, Option<&'a ConfigSummary>)> + use<'a> {
    (view.membership.get_peers().iter())
        .filter(|peer| peer.state != GatewayState::Draining)
        .map(|peer| (peer, sync.find_summary(peer.control_address)))
}
