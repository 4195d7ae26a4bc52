//! Reloads that give a service, egress or routed address to other endpoints.
//!
//! A gateway cannot tell an established plain flow from a new one, so it checks every segment against
//! the current settings. A reload that would fail the segments of such a flow is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::net::IpAddr;
use std::time::Duration;

use hashbrown::{HashMap, HashSet};
use ipnet::IpNet;
use pumice_wire::{EndpointId, Instant, PlainAddresses, ServiceId, ServiceOffer};

use super::Controller;
use super::registry::Entry;
use crate::address_plan::UsedAddresses;
use crate::plain::{HolderCache, check_egress_change, revert_rule_changes};
use crate::policy::Policy;
use crate::prefix_map::PrefixMap;
use crate::{Access, EgressError, EgressRule, OutsideRoute, Service, Settings, SettingsError};

/// For each service that may have plain flows, their backends and those backends' service addresses.
pub(super) struct PlainHolders(BTreeMap<ServiceId, Vec<(EndpointId, PlainAddresses)>>);

impl PlainHolders {
    /// Whether a backend that reports its addresses has that of `service`.
    pub fn has_reported_holder(&self, service: &Service) -> bool {
        (self.0.get(&service.service_id).into_iter().flatten()).any(|(_, filter)| {
            filter.is_known() && filter.may_contain(service.address, Some(service.service_id))
        })
    }

    /// A backend that may hold plain flows of the address of `service`.
    pub fn find_holder(&self, service: &Service) -> Option<EndpointId> {
        (self.0.get(&service.service_id)?.iter()).find_map(|(id, filter)| {
            filter
                .may_contain(service.address, Some(service.service_id))
                .then_some(*id)
        })
    }
}

impl Controller {
    /// Replaces the table of holders, with the one that the workers have been given.
    pub fn set_holder_cache(&mut self, holders: HolderCache) {
        self.holder_cache = holders;
    }

    /// How long to wait before [`Self::replace_settings`] with `settings`, so that the backends have
    /// reported the flows that exist now.
    pub fn get_reload_delay(&self, settings: &Settings) -> Duration {
        match self.has_removed_plain_address(settings) {
            true => self.heartbeat_period * 5 / 4,
            false => Duration::ZERO,
        }
    }

    /// Whether `settings` removes or renames a service address or egress rule that plain flows can have.
    fn has_removed_plain_address(&self, settings: &Settings) -> bool {
        let ids = HashMap::<_, _>::from_iter(
            (settings.services.iter()).map(|service| (service.address, service.service_id)),
        );
        let is_changed = (self.policy.settings.services.iter())
            .any(|old| ids.get(&old.address) != Some(&old.service_id))
            || (self.policy.settings.egress_rules.iter())
                .any(|old| old.is_absent_from(&settings.egress_rules));
        is_changed && self.config.holder_timeout.is_some()
    }

    pub(super) fn check_address_changes(
        &self,
        now: Instant,
        policy: &Policy,
    ) -> Result<(), SettingsError> {
        check_egress_change(&self.policy.settings, &policy.settings)?;
        check_route_change(&self.policy.settings, &policy.settings)?;
        self.check_underlay_addresses(now, &self.policy.settings, policy)?;
        self.check_added_vias(policy)?;
        let holders = self.find_plain_holders(now, policy);
        for old in &self.policy.settings.services {
            let new_id = policy.find_service(old.address).map(|new| new.service_id);
            if new_id != Some(old.service_id)
                && let Some(endpoint_id) = holders.find_holder(old)
            {
                let is_moved = (list_moved_services(&self.policy.settings, &policy.settings)
                    .iter())
                .any(|moved| moved.address == old.address);
                return Err(match new_id {
                    Some(_) => SettingsError::RenamedService(old.address, endpoint_id),
                    None if is_moved => SettingsError::MovedService(old.address),
                    None => SettingsError::RemovedService(old.address),
                });
            }
        }
        // A gateway that hears nobody may be a new cluster's first, and has no evidence of other endpoints.
        if self.visibility.has_partial_directory
            && !self.is_cut_off(now)
            && self.has_removed_plain_address(&policy.settings)
            // That peer has made the check. A removed address may be what hides an endpoint from this gateway.
            && !self.has_ready_peer_with_plan(&policy.settings)
        {
            return Err(SettingsError::PartialDirectory);
        }
        (self.policy.settings.egress_rules.iter())
            .filter(|old| old.is_absent_from(&policy.settings.egress_rules))
            .find(|old| self.may_have_egress_flows(now, policy, old))
            .map_or(Ok(()), |old| {
                Err(EgressError::RemovedRule(old.public).into())
            })
    }

    /// The gateway's host routes each plain prefix to itself, and would no longer reach a host in a new one.
    pub(super) fn check_underlay_addresses(
        &self,
        now: Instant,
        old: &Settings,
        policy: &Policy,
    ) -> Result<(), SettingsError> {
        let old_prefixes = HashSet::<_>::from_iter(old.iter_plain_prefixes());
        let added_prefixes: PrefixMap<()> = (policy.settings.iter_plain_prefixes())
            .filter(|prefix| self.config.holder_timeout.is_some() && !old_prefixes.contains(prefix))
            .map(|prefix| (prefix, ()))
            .collect();
        let peer_ips = (self.peers.iter())
            .flat_map(|peer| [peer.data_address.ip(), peer.control_address.ip()]);
        if let Some(ip) = (policy
            .settings
            .routes
            .iter()
            .map(|route| route.underlay.ip()))
        .chain(peer_ips)
        .find(|&ip| added_prefixes.find_longest_match(ip).is_some())
        {
            return Err(SettingsError::CapturedHost(ip));
        }
        let hinted_addresses = (self.start_check.hinted_addresses.iter())
            .filter(|(id, _)| !self.registry.entries.contains_key(*id))
            .map(|(&id, &ip)| (id, ip));
        (self.iter_possible_holders(now, policy))
            .filter(|entry| !entry.endpoint.is_departed)
            .map(|entry| (entry.endpoint.get_id(), entry.endpoint.address.ip()))
            .chain(hinted_addresses)
            .find(|&(_, ip)| added_prefixes.find_longest_match(ip).is_some())
            .map_or(Ok(()), |(id, ip)| {
                Err(SettingsError::CapturedEndpoint(ip, id))
            })
    }

    /// Checks that the gateway's host would not route a new `via` of `policy` to itself.
    fn check_added_vias(&self, policy: &Policy) -> Result<(), SettingsError> {
        let [old_ips, new_ips] = [&*self.policy, policy].map(|policy| {
            BTreeSet::from_iter((policy.settings.routes.iter()).map(|route| route.underlay.ip()))
        });
        (new_ips.difference(&old_ips))
            .find(|&&ip| self.is_captured(policy, ip))
            .map_or(Ok(()), |&ip| Err(SettingsError::CapturedHost(ip)))
    }

    /// Whether `ip` is in a plain prefix of `policy`. The host's own addresses take precedence over those.
    pub(super) fn is_captured(&self, policy: &Policy, ip: IpAddr) -> bool {
        self.config.holder_timeout.is_some()
            && !ip.is_loopback()
            && ip != self.config.data_address.ip()
            && policy.has_plain_address(ip)
    }

    /// The endpoints that may still run, and that `policy` has not revoked.
    pub(super) fn iter_possible_holders(
        &self,
        now: Instant,
        policy: &Policy,
    ) -> impl Iterator<Item = &Entry> {
        let holder_timeout = self.config.holder_timeout.unwrap_or_default();
        (self.registry.entries.values()).filter(move |entry| {
            entry.get_silence(now) < holder_timeout
                && !policy.is_credential_revoked(&entry.endpoint.credential)
        })
    }

    /// A host that reports no addresses counts only until `rule` drains, since any flow of it may be another's.
    pub(super) fn may_have_egress_flows(
        &self,
        now: Instant,
        policy: &Policy,
        rule: &EgressRule,
    ) -> bool {
        self.iter_possible_holders(now, policy).any(|entry| {
            let (report, filter) = (&entry.report, &entry.report.plain_addresses);
            rule.may_be_used(&entry.endpoint.credential.claims, filter)
                && (filter.is_known()
                    || !rule.is_draining && has_unoffered_flows(report.flow_count, &report.offers))
        })
    }

    /// The backends that may have plain flows, and that `policy` lets hold them.
    pub(super) fn find_plain_holders(&self, now: Instant, policy: &Policy) -> PlainHolders {
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for entry in self.iter_possible_holders(now, policy) {
            for service_id in iter_plain_services(entry) {
                let holder = (
                    entry.endpoint.get_id(),
                    entry.report.plain_addresses.clone(),
                );
                holders.entry(service_id).or_default().push(holder);
            }
        }
        PlainHolders(holders)
    }

    /// Marks the endpoints that `policy` takes a service or egress address from.
    pub(super) fn mark_stale_holders(&mut self, policy: &Policy) {
        let old_settings = &self.policy.settings;
        let service_ids = Vec::from_iter(old_settings.services.iter().filter_map(|old| {
            let new_id = policy.find_service(old.address).map(|new| new.service_id);
            (new_id != Some(old.service_id)).then_some(old.service_id)
        }));
        let rules = Vec::from_iter(
            (old_settings.egress_rules.iter())
                .filter(|old| policy.find_egress_rule(old.public.network()).is_none()),
        );
        for (&endpoint_id, entry) in &self.registry.entries {
            let claims = &entry.endpoint.credential.claims;
            if claims.services.iter().any(|id| service_ids.contains(id))
                || (claims.iter_addresses())
                    .any(|ip| rules.iter().any(|old| old.inner.contains(&ip)))
            {
                self.registry.stale_holder_ids.insert(endpoint_id);
            }
        }
    }

    /// The XDP program takes an entry as authorization, in both directions. Call this after the
    /// snapshot is published, since workers with the previous one may insert such entries.
    pub(super) fn remove_stale_holders(&mut self) {
        if !self.registry.stale_holder_ids.is_empty() {
            let holder_ids = std::mem::take(&mut self.registry.stale_holder_ids);
            self.holder_cache.remove_holders(&holder_ids);
        }
    }
}

/// Each address of `old` that `new` lacks while its service gains another, with the values of that other.
fn list_moved_services(old: &Settings, new: &Settings) -> Vec<Service> {
    let [old_addresses, new_addresses] = [old, new].map(|settings| {
        HashSet::<_>::from_iter(settings.services.iter().map(|service| service.address))
    });
    let added = HashMap::<_, _>::from_iter(
        (new.services
            .iter()
            .filter(|service| !old_addresses.contains(&service.address)))
        .map(|service| (service.service_id, service)),
    );
    (old.services
        .iter()
        .filter(|service| !new_addresses.contains(&service.address)))
    .filter_map(|service| {
        Some(Service {
            address: service.address,
            ..(*added.get(&service.service_id)?).clone()
        })
    })
    .collect()
}

/// Undoes in `new` each move of a `used` service address of `running`, and returns one such refusal.
pub(super) fn revert_moved_services(
    running: &Settings,
    used: &UsedAddresses,
    new: &mut Settings,
) -> Option<SettingsError> {
    let running_addresses = UsedAddresses::from_settings(running).services;
    let mut moved_services = list_moved_services(running, new);
    moved_services.retain(|moved| used.services.contains(&moved.address));
    let moved_ids = HashSet::<_>::from_iter(moved_services.iter().map(|moved| moved.service_id));
    (new.services).retain(|service| {
        !moved_ids.contains(&service.service_id) || running_addresses.contains(&service.address)
    });
    let refusal = (moved_services.first()).map(|moved| SettingsError::MovedService(moved.address));
    new.services.extend(moved_services);
    refusal
}

/// Gives `new` the service addresses and egress rules of `running` wherever a reload would be refused, and
/// returns one such refusal. One that `new` has removed takes no new plain flow.
pub(super) fn revert_address_changes(
    running: &Settings,
    used: &UsedAddresses,
    new: &mut Settings,
) -> Option<SettingsError> {
    let mut refusal = None;
    let old_services = HashMap::<_, _>::from_iter(
        (running.services.iter()).map(|service| (service.address, service)),
    );
    for service in &mut new.services {
        if let Some(old) = old_services.get(&service.address)
            && old.service_id != service.service_id
            && used.services.contains(&service.address)
        {
            if let Some(&balancing) = new.balancing.get(&service.service_id) {
                new.balancing.entry(old.service_id).or_insert(balancing);
            }
            // The new entry's clients are those of another service.
            if old.access == Access::Inside {
                service.access = Access::Inside;
            }
            if old.allowed_sources.is_some() {
                service.allowed_sources = Some(Vec::new());
            }
            service.service_id = old.service_id;
            refusal = Some(SettingsError::RenamedAtStart(service.address));
        }
    }
    let mut new_addresses = UsedAddresses::from_settings(new).services;
    for removed in (running.services.iter())
        .filter(|old| used.services.contains(&old.address) && new_addresses.insert(old.address))
    {
        new.services.push(Service {
            access: Access::Inside,
            ..removed.clone()
        });
        refusal = Some(SettingsError::RemovedService(removed.address));
    }
    if let Some(error) = revert_rule_changes(&running.egress_rules, &mut new.egress_rules) {
        refusal = Some(error.into());
    }
    for old in &running.egress_rules {
        if used.rules.contains(&old.public) && old.is_absent_from(&new.egress_rules) {
            new.egress_rules.push(EgressRule {
                is_draining: true,
                ..old.clone()
            });
            refusal = Some(EgressError::RemovedRule(old.public).into());
        }
    }
    // `new` must stay valid, so its own values yield to the former ones.
    let is_owned =
        |rule: &EgressRule, service: &Service| rule.find_owner(service.address).is_some();
    (new.services).retain(|service| {
        used.services.contains(&service.address) && old_services.contains_key(&service.address)
            || !new.egress_rules.iter().any(|rule| is_owned(rule, service))
    });
    (new.egress_rules).retain(|rule| !new.services.iter().any(|service| is_owned(rule, service)));
    for ip in list_first_public_addresses(running) {
        if (new.services.iter()).any(|service| service.address.ip.is_ipv4() == ip.is_ipv4())
            && (new.public_addresses.iter()).all(|own| own.is_ipv4() != ip.is_ipv4())
        {
            new.public_addresses.push(ip);
        }
    }
    refusal
}

/// One public address of each IP version that `settings` has. A service address needs one.
pub(super) fn list_first_public_addresses(settings: &Settings) -> Vec<IpAddr> {
    let find_address =
        |is_ipv4| (settings.public_addresses.iter()).find(|ip| ip.is_ipv4() == is_ipv4);
    [true, false]
        .into_iter()
        .filter_map(find_address)
        .copied()
        .collect()
}

/// Gives `new` the routes of `running` if a reload would be refused after [`revert_address_changes`], and
/// returns that refusal.
pub(super) fn revert_route_changes(
    running: &Settings,
    new: &mut Settings,
) -> Option<SettingsError> {
    let refusal = (check_egress_change(running, new).map_err(SettingsError::from))
        .and_then(|()| check_route_change(running, new))
        .err();
    if refusal.is_some() {
        let has_public_address = |route: &&OutsideRoute| {
            (new.public_addresses.iter()).any(|ip| ip.is_ipv4() == route.prefix.addr().is_ipv4())
        };
        new.routes = Vec::from_iter(running.routes.iter().filter(has_public_address).copied());
    }
    refusal
}

/// Only an acceptor knows which tuples are in use, and flows stay at theirs. So a routed address gets
/// another one only with a pool that shares no source with the previous pool.
pub(super) fn check_route_change(old: &Settings, new: &Settings) -> Result<(), SettingsError> {
    let (old_ports, new_ports) = (&old.public_ports, &new.public_ports);
    if old_ports.start().max(new_ports.start()) > old_ports.end().min(new_ports.end()) {
        return Ok(());
    }
    let old_addresses = BTreeSet::from_iter(&old.public_addresses);
    let shared_addresses = (new.public_addresses.iter()).filter(|ip| old_addresses.contains(ip));
    let shared_versions = BTreeSet::from_iter(shared_addresses.map(|ip| ip.is_ipv4()));
    let tables = [old, new].map(|settings| {
        BTreeMap::from_iter(
            (settings.routes.iter()).map(|route| (route.prefix.trunc(), route.underlay)),
        )
    });
    let is_changed = |&prefix: &IpNet| {
        let [old_via, new_via] = tables.each_ref().map(|table| {
            successors(Some(prefix), IpNet::supernet).find_map(|prefix| table.get(&prefix))
        });
        shared_versions.contains(&prefix.addr().is_ipv4())
            && old_via.zip(new_via).is_some_and(|(old, new)| old != new)
    };
    (tables
        .iter()
        .flat_map(BTreeMap::keys)
        .copied()
        .find(is_changed))
    .map_or(Ok(()), |prefix| Err(SettingsError::ChangedRoute(prefix)))
}

/// A threshold outlasts its flows, and a count includes the flows of agents, so both are needed. An offer
/// counts only the flows on its current port, so those that no offer counts may be of any service.
fn iter_plain_services(entry: &Entry) -> impl Iterator<Item = ServiceId> {
    let report = &entry.report;
    let has_other_flows = has_unoffered_flows(report.flow_count, &report.offers);
    (report.thresholds.iter())
        .map(|threshold| threshold.service_id)
        .filter(move |&service_id| {
            let offer = (report.offers.iter()).find(|offer| offer.service_id == service_id);
            has_other_flows || offer.map_or(report.flow_count, |offer| offer.flow_count) > 0
        })
}

/// Whether an endpoint with `flow_count` flows has one that none of its `offers` counts.
pub(super) fn has_unoffered_flows(flow_count: u32, offers: &[ServiceOffer]) -> bool {
    let port_counts =
        BTreeMap::from_iter((offers.iter()).map(|offer| (offer.port, u64::from(offer.flow_count))));
    u64::from(flow_count) > port_counts.values().sum()
}
