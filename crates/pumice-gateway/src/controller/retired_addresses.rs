//! Restores a service address or egress rule whose flows are reported only after a reload or a start has removed it.
//!
//! Such a flow has opened since its endpoint's last heartbeat, or through a gateway that reloads later, or
//! its endpoint has been silent.

use pumice_wire::{Instant, ServiceId};

use super::Controller;
use super::address_changes::{list_first_public_addresses, revert_address_changes};
use crate::address_plan::UsedAddresses;
use crate::{EgressRule, Service, Settings};

/// What was removed or renamed, each with the time by which its endpoints have been heard.
#[derive(Default)]
pub(super) struct RetiredAddresses {
    services: Vec<(Service, Instant)>,
    rules: Vec<(EgressRule, Instant)>,
    /// A former one of each IP version.
    public_addresses: Vec<std::net::IpAddr>,
}

impl Controller {
    /// Records what the settings in force lack of `old`.
    pub(super) fn retire_addresses(&mut self, now: Instant, old: &Settings) {
        let Some(holder_timeout) = self.config.holder_timeout else {
            return;
        };
        let (policy, deadline) = (&self.policy, now + holder_timeout);
        let public_addresses = &mut self.retired_addresses.public_addresses;
        for ip in list_first_public_addresses(old) {
            public_addresses.retain(|other| other.is_ipv4() != ip.is_ipv4());
            public_addresses.push(ip);
        }
        let services = (old.services.iter()).filter(|old| !policy.has_service(old));
        (self.retired_addresses.services).extend(services.map(|old| (old.clone(), deadline)));
        for rule in &old.egress_rules {
            if rule.is_absent_from(&policy.settings.egress_rules) {
                let rule = EgressRule {
                    is_draining: true,
                    ..rule.clone()
                };
                self.retired_addresses.rules.push((rule, deadline));
            }
        }
    }

    /// Whether each backend that may report `old` has plain flows of `new_id`, if only closed ones. A report
    /// with one filter does not say which of its services uses an address.
    fn is_reported_only_under(&self, now: Instant, old: &Service, new_id: ServiceId) -> bool {
        (self.iter_possible_holders(now, &self.policy))
            .map(|entry| (&entry.report.plain_addresses, &entry.report.thresholds))
            .filter(|(filter, _)| {
                filter.is_known() && filter.may_contain(old.address, Some(old.service_id))
            })
            .all(|(filter, thresholds)| {
                filter.may_contain(old.address, Some(new_id))
                    && (thresholds.iter()).any(|threshold| threshold.service_id == new_id)
            })
    }

    /// Call it after each pass over the directory.
    pub(super) fn restore_used_addresses(&mut self, now: Instant) {
        let (retired, policy) = (&mut self.retired_addresses, &self.policy);
        (retired.services).retain(|(old, deadline)| now < *deadline && !policy.has_service(old));
        (retired.rules).retain(|(old, deadline)| {
            now < *deadline && old.is_absent_from(&policy.settings.egress_rules)
        });
        if retired.services.is_empty() && retired.rules.is_empty() {
            return;
        }
        let (retired, holders) = (
            &self.retired_addresses,
            self.find_plain_holders(now, policy),
        );
        // An address has one name, so the flows of a new one keep it.
        let is_taken = |old: &Service| {
            policy.find_service(old.address).is_some_and(|new| {
                let new = Service::new_public(new.service_id, old.address);
                holders.find_holder(&new).is_some()
                    || self.is_reported_only_under(now, old, new.service_id)
            })
        };
        let mut former = Settings::new(policy.settings.keys.clone());
        former
            .public_addresses
            .clone_from(&retired.public_addresses);
        former.services = (retired.services.iter().map(|(old, _)| old))
            .filter(|old| holders.has_reported_holder(old) && !is_taken(old))
            .cloned()
            .collect();
        former.egress_rules = (retired.rules.iter().map(|(old, _)| old))
            .filter(|old| self.may_have_egress_flows(now, policy, old))
            .cloned()
            .collect();
        let used = UsedAddresses::from_settings(&former);
        if used == UsedAddresses::default() {
            return;
        }
        // Each is tried once, since it may contradict another change.
        let retired = &mut self.retired_addresses;
        (retired.services).retain(|(old, _)| !used.services.contains(&old.address));
        (retired.rules).retain(|(old, _)| !used.rules.contains(&old.public));
        let mut settings = self.policy.settings.clone();
        let refusal = revert_address_changes(&former, &used, &mut settings);
        self.apply_kept_settings(now, settings, refusal);
    }
}
