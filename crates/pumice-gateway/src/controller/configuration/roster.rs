//! Which gateways must accept a generation before its new reservations open flows.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use pumice_wire::{ConfigSummary, ConfigVersion, GatewayInfo, GatewayState, ZoneId};

use super::last_run::{FormerMember, LastRun};
use crate::config::{AcceptanceEvidence, ConfigSync};
use crate::controller::context::ClusterView;
use crate::controller::eviction::EvictionLog;

#[derive(Default)]
pub(super) struct Roster {
    /// Whether this gateway has known every gateway of the cluster at some time, and so notices the loss of any.
    pub is_known: bool,
    /// The first of [`Self::iter_missing_addresses`], as of the last update. Peers wait for it too.
    pub missing_address: Option<SocketAddr>,
    /// The former process's record. Its `known_members` leave it once they are members again, or evicted.
    last_run: LastRun,
    /// The members and the lost ones, by data address.
    members: BTreeMap<SocketAddr, FormerMember>,
    /// The control addresses of the saved members and configured peers that have been evicted since that record.
    evicted_addresses: BTreeSet<SocketAddr>,
    /// The control addresses in `peers`, as of the last update.
    pub configured_addresses: BTreeSet<SocketAddr>,
    /// The configured peers whose own `peers` omit this gateway, by control address.
    seeds: BTreeMap<SocketAddr, Seed>,
}

/// A successor of this peer without saved state would not wait for this gateway. So this gateway waits for it, even
/// after a drain.
struct Seed {
    member: FormerMember,
    /// That of its latest eviction when it was last a member, and not draining.
    eviction_time_millis: Option<u64>,
    /// Whether it has begun to drain, or has left.
    is_absent: bool,
}

impl Roster {
    pub fn restore_last_run(&mut self, last_run: LastRun) {
        self.last_run = last_run;
    }

    /// Applies `evictions` to the gateways that this process has not heard, and returns [`LastRun::known_members`].
    /// `get_zone` takes a control address.
    pub fn update_members(
        &mut self,
        view: &ClusterView<'_>,
        sync: &ConfigSync,
        evictions: &EvictionLog,
        get_zone: impl Fn(SocketAddr) -> ZoneId,
    ) -> Vec<FormerMember> {
        let peers = view.membership.get_peers();
        let lost_addresses = BTreeSet::from_iter(peers.iter_lost_addresses());
        (self.members).retain(|address, _| lost_addresses.contains(address));
        // A gateway that is heard again has replaced the saved one, even if it drains.
        let mut current_addresses = BTreeSet::from([view.context.config.data_address]);
        self.configured_addresses = peers.configured.iter_addresses().collect();
        self.seeds.retain(|address, seed| {
            seed.is_absent = true;
            self.configured_addresses.contains(address)
                && seed.member.find_eviction_time_millis(evictions) == seed.eviction_time_millis
        });
        for peer in peers.iter() {
            current_addresses.insert(peer.data_address);
            if peer.state != GatewayState::Draining {
                let member = FormerMember {
                    data_address: peer.data_address,
                    control_address: peer.control_address,
                    zone: get_zone(peer.control_address),
                };
                self.members.insert(peer.data_address, member);
                self.update_seed(member, sync, evictions);
            }
        }
        let mut saved_members = std::mem::take(&mut self.last_run.known_members);
        if !self.is_known {
            let configured = peers
                .configured
                .iter_addresses()
                .map(|address| FormerMember {
                    data_address: address,
                    control_address: address,
                    zone: ZoneId::NONE,
                });
            let evicted = (saved_members.iter().copied().chain(configured))
                .filter(|member| self.last_run.is_evicted(member, evictions));
            (self.evicted_addresses).extend(evicted.map(|member| member.control_address));
            saved_members.retain(|member| {
                !current_addresses.contains(&member.data_address)
                    && !self.evicted_addresses.contains(&member.control_address)
            });
            self.last_run.known_members = saved_members;
        }
        Vec::from_iter(
            self.members
                .values()
                .chain(&self.last_run.known_members)
                .copied(),
        )
    }

    /// `member` is not draining.
    fn update_seed(&mut self, member: FormerMember, sync: &ConfigSync, evictions: &EvictionLog) {
        let address = member.control_address;
        self.seeds.remove(&address);
        let omits_receiver = |own: &ConfigSummary| own.get_copy_state().omits_receiver.0;
        if self.configured_addresses.contains(&address)
            && sync.find_summary(address).is_some_and(omits_receiver)
        {
            let seed = Seed {
                member,
                eviction_time_millis: member.find_eviction_time_millis(evictions),
                is_absent: false,
            };
            self.seeds.insert(address, seed);
        }
    }

    /// `is_first_gateway` says that the cluster has had no gateway before this one.
    pub fn update(
        &mut self,
        view: &ClusterView<'_>,
        sync: &ConfigSync,
        is_first_gateway: bool,
        is_catching_up: bool,
    ) {
        let is_informed = |summary: &ConfigSummary| {
            let state = summary.get_copy_state();
            state.knows_members && state.missing_address.is_none()
        };
        let summaries = || iter_members(view, sync).filter_map(|(_, summary)| summary);
        self.is_known = self.is_known
            || is_first_gateway
            || summaries().any(is_informed)
            || self.iter_unconfirmed_addresses(view).next().is_none()
                && !is_catching_up
                && summaries().all(|own| own.get_copy_state().missing_address.is_none());
        let missing_address = self.iter_missing_addresses(view).next();
        self.missing_address = missing_address;
    }

    /// After a restart of all gateways, only the saved members and the configured peers show who else may run.
    fn iter_unconfirmed_addresses(
        &self,
        view: &ClusterView<'_>,
    ) -> impl Iterator<Item = SocketAddr> {
        let saved_members = &self.last_run.known_members;
        let configured =
            (view.membership.get_peers().iter_unheard_configured()).filter(|address| {
                !self.evicted_addresses.contains(address)
                    && saved_members
                        .iter()
                        .all(|own| own.control_address != *address)
            });
        saved_members
            .iter()
            .map(|own| own.data_address)
            .chain(configured)
    }

    /// The lost members, the absent seeds, and the unconfirmed gateways until [`Self::is_known`].
    fn iter_missing_addresses(&self, view: &ClusterView<'_>) -> impl Iterator<Item = SocketAddr> {
        let peers = view.membership.get_peers();
        let silent_members = (peers.iter()).filter(|peer| {
            peer.state != GatewayState::Draining && !peers.is_heard(peer.control_address)
        });
        let absent_seeds = self.seeds.values().filter(|seed| seed.is_absent);
        let unconfirmed = (!self.is_known).then(|| self.iter_unconfirmed_addresses(view));
        (peers.iter_lost_addresses())
            .chain(silent_members.map(|peer| peer.data_address))
            .chain(absent_seeds.map(|seed| seed.member.data_address))
            .chain(unconfirmed.into_iter().flatten())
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
