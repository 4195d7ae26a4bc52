//! Reloads that give a service, egress or routed address to other endpoints.
//!
//! A gateway cannot tell an established plain flow from a new one, so it checks every segment against
//! the current settings. A reload that would fail the segments of such a flow is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::time::Duration;

use hashbrown::{HashMap, HashSet};
use ipnet::IpNet;
use pumice_wire::{AddressFilter, EndpointId, InnerAddress, Instant, ServiceId};

use super::Controller;
use super::registry::Entry;
use crate::plain::{HolderCache, check_egress_change, revert_rule_changes};
use crate::policy::Policy;
use crate::{Access, OutsideRoute, Service, Settings, SettingsError};

/// For each service that may have plain flows, their backends and those backends' service addresses.
pub(super) struct PlainHolders(BTreeMap<ServiceId, Vec<(EndpointId, AddressFilter)>>);

impl PlainHolders {
    /// A backend that may hold plain flows of the address of `service`.
    pub fn find_holder(&self, service: &Service) -> Option<EndpointId> {
        (self.0.get(&service.service_id)?.iter())
            .find_map(|&(id, filter)| filter.may_contain(service.address).then_some(id))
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
        let ids = HashMap::<_, _>::from_iter(
            (settings.services.iter()).map(|service| (service.address, service.service_id)),
        );
        let is_changed = (self.policy.settings.services.iter())
            .any(|old| ids.get(&old.address) != Some(&old.service_id));
        match is_changed && self.config.holder_timeout.is_some() {
            true => self.heartbeat_period * 5 / 4,
            false => Duration::ZERO,
        }
    }

    pub(super) fn check_address_changes(
        &self,
        now: Instant,
        policy: &Policy,
    ) -> Result<(), SettingsError> {
        check_egress_change(&self.policy.settings, &policy.settings)?;
        check_route_change(&self.policy.settings, &policy.settings)?;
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
        Ok(())
    }

    /// The backends that may have plain flows, and that `policy` lets hold them.
    pub(super) fn find_plain_holders(&self, now: Instant, policy: &Policy) -> PlainHolders {
        let holder_timeout = self.config.holder_timeout.unwrap_or_default();
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for entry in (self.registry.entries.values()).filter(|entry| {
            entry.get_silence(now) < holder_timeout
                && !policy.is_credential_revoked(&entry.endpoint.credential)
        }) {
            for service_id in iter_plain_services(entry) {
                let holder = (entry.endpoint.get_id(), entry.report.plain_addresses);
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

/// Gives `new` the values of `running` wherever a reload would be refused, and returns one such refusal.
/// `used_addresses` are its service addresses that may have plain flows.
pub(super) fn revert_refused_changes(
    running: &Settings,
    used_addresses: &HashSet<InnerAddress>,
    new: &mut Settings,
) -> Option<SettingsError> {
    let mut refusal = None;
    let running_ids = HashMap::<_, _>::from_iter(
        (running.services.iter()).map(|service| (service.address, service.service_id)),
    );
    for service in &mut new.services {
        if let Some(&id) =
            (running_ids.get(&service.address)).filter(|&&id| id != service.service_id)
            && used_addresses.contains(&service.address)
        {
            if let Some(&balancing) = new.balancing.get(&service.service_id) {
                new.balancing.entry(id).or_insert(balancing);
            }
            service.service_id = id;
            refusal = Some(SettingsError::RenamedAtStart(service.address));
        }
    }
    let mut moved_services = list_moved_services(running, new);
    moved_services.retain(|moved| used_addresses.contains(&moved.address));
    let moved_ids = HashSet::<_>::from_iter(moved_services.iter().map(|moved| moved.service_id));
    (new.services).retain(|service| {
        !moved_ids.contains(&service.service_id) || running_ids.contains_key(&service.address)
    });
    refusal = (moved_services
        .first()
        .map(|moved| SettingsError::MovedService(moved.address)))
    .or(refusal);
    new.services.extend(moved_services);
    let new_addresses = HashSet::<_>::from_iter(new.services.iter().map(|service| service.address));
    for removed in (running.services.iter()).filter(|old| {
        used_addresses.contains(&old.address) && !new_addresses.contains(&old.address)
    }) {
        new.services.push(Service {
            access: Access::Inside,
            ..removed.clone()
        });
        refusal = Some(SettingsError::RemovedService(removed.address));
    }
    if let Some(error) = revert_rule_changes(&running.egress_rules, &mut new.egress_rules) {
        refusal = Some(error.into());
    }
    // The remaining refusals all need a difference in `routes`.
    if let Err(error) = (check_egress_change(running, new).map_err(SettingsError::from))
        .and_then(|()| check_route_change(running, new))
    {
        let has_public_address = |route: &&OutsideRoute| {
            (new.public_addresses.iter()).any(|ip| ip.is_ipv4() == route.prefix.addr().is_ipv4())
        };
        new.routes = Vec::from_iter(running.routes.iter().filter(has_public_address).copied());
        refusal = Some(error);
    }
    refusal
}

/// Only an acceptor knows which tuples are in use, and flows stay at theirs. So a routed address gets
/// another one only with a pool that shares no source with the previous pool.
fn check_route_change(old: &Settings, new: &Settings) -> Result<(), SettingsError> {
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
    let port_counts = BTreeMap::from_iter(
        (report.offers.iter()).map(|offer| (offer.port, u64::from(offer.flow_count))),
    );
    let has_other_flows = u64::from(report.flow_count) > port_counts.values().sum();
    (report.thresholds.iter())
        .map(|threshold| threshold.service_id)
        .filter(move |&service_id| {
            let offer = (report.offers.iter()).find(|offer| offer.service_id == service_id);
            has_other_flows || offer.map_or(report.flow_count, |offer| offer.flow_count) > 0
        })
}
