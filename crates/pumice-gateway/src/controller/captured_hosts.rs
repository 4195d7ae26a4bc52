//! Omits a service or egress rule that has the address of a host with flows, after a start without a running peer.
//!
//! The gateway's host routes that address to itself, so an endpoint there gets no challenge. A heartbeat's source
//! is unproven without one, so the omission is undone unless the endpoint then registers.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use pumice_wire::{EndpointId, Instant};

use super::Controller;
use crate::{Settings, SettingsError};

/// Covers the removal of the host's route, and the endpoint's next heartbeat.
const TRIAL_DURATION: Duration = Duration::from_secs(10);

/// An omission for one unproven address.
struct Trial {
    ip: IpAddr,
    endpoint_id: EndpointId,
    deadline: Instant,
    /// The digest of the plan with the omission.
    digest: u64,
    former_settings: Settings,
    former_refusal: Option<SettingsError>,
}

#[derive(Default)]
pub(super) struct CapturedHosts {
    /// The omitted addresses, each with its refusal.
    refusals: BTreeMap<IpAddr, SettingsError>,
    pub has_unapplied_refusals: bool,
    /// The sources of heartbeats that are in a plain prefix, each with the time by which a reachable one has registered.
    suspects: BTreeMap<EndpointId, (IpAddr, Instant)>,
    trial: Option<Trial>,
    /// No trial follows a failed one, which bounds the effect of replayed heartbeats.
    has_failed_trial: bool,
}

impl CapturedHosts {
    /// Records that a flow's `via` has `ip`.
    pub fn add_via(&mut self, ip: IpAddr) {
        self.refusals.insert(ip, SettingsError::CapturedHost(ip));
        self.has_unapplied_refusals = true;
    }

    pub fn add_suspect(&mut self, endpoint_id: EndpointId, ip: IpAddr, deadline: Instant) {
        self.suspects.entry(endpoint_id).or_insert((ip, deadline));
    }

    /// Removes from `settings` what has a host's address, and returns one refusal.
    pub fn omit_prefixes(&self, settings: &mut Settings) -> Option<SettingsError> {
        for &ip in self.refusals.keys() {
            omit_plain_address(settings, ip);
        }
        self.refusals.values().next().copied()
    }
}

/// Removes the services and egress rules that have `ip`.
pub(super) fn omit_plain_address(settings: &mut Settings, ip: IpAddr) {
    (settings.services).retain(|service| service.address.ip != ip);
    (settings.egress_rules).retain(|rule| !rule.public.contains(&ip));
}

impl Controller {
    /// Call it after each pass over the directory.
    pub(super) fn omit_captured_hosts(&mut self, now: Instant) {
        self.advance_trial(now);
        if self.start_check.is_final() {
            self.captured_hosts.has_unapplied_refusals = false;
            return self.captured_hosts.suspects.clear();
        }
        let hosts = &mut self.captured_hosts;
        (hosts.suspects).retain(|id, (ip, _)| {
            !self.registry.entries.contains_key(id) && self.policy.has_plain_address(*ip)
        });
        let suspect = (hosts.suspects.iter())
            .find(|(_, (_, deadline))| *deadline <= now)
            .filter(|_| hosts.trial.is_none() && !hosts.has_failed_trial)
            .map(|(&endpoint_id, &(ip, _))| (endpoint_id, ip));
        if let Some((endpoint_id, ip)) = suspect {
            (hosts.refusals).insert(ip, SettingsError::CapturedEndpoint(ip, endpoint_id));
        } else if !hosts.has_unapplied_refusals {
            return;
        }
        hosts.has_unapplied_refusals = false;
        let mut settings = self.policy.settings.clone();
        let (former_settings, former_refusal) = (settings.clone(), self.get_start_refusal());
        let refusal = self.captured_hosts.omit_prefixes(&mut settings);
        self.apply_kept_settings(now, settings, refusal);
        if let Some((endpoint_id, ip)) = suspect {
            self.captured_hosts.trial = Some(Trial {
                ip,
                endpoint_id,
                deadline: now + TRIAL_DURATION,
                digest: self.start_check.get_digest(),
                former_settings,
                former_refusal,
            });
        }
    }

    fn advance_trial(&mut self, now: Instant) {
        let hosts = &mut self.captured_hosts;
        hosts.trial.take_if(|trial| {
            (self.registry.directory.get(trial.endpoint_id))
                .is_some_and(|endpoint| endpoint.address.ip() == trial.ip)
        });
        let Some(trial) = hosts.trial.take_if(|trial| trial.deadline <= now) else {
            return;
        };
        hosts.refusals.remove(&trial.ip);
        hosts.has_failed_trial = true;
        // A reload or a final peer has decided meanwhile.
        if self.get_start_refusal().is_none() || self.start_check.has_final_reference() {
            return;
        }
        let (mut settings, ip) = (self.policy.settings.clone(), trial.ip);
        let former = trial.former_settings;
        omit_plain_address(&mut settings, ip);
        if self.start_check.get_digest() == trial.digest {
            // The digest depends on the order of the lists.
            (settings.services, settings.egress_rules) = (former.services, former.egress_rules);
            return self.apply_kept_settings(now, settings, trial.former_refusal);
        }
        let services = former.services.into_iter();
        (settings.services).extend(services.filter(|service| service.address.ip == ip));
        let rules = former.egress_rules.into_iter();
        (settings.egress_rules).extend(rules.filter(|rule| rule.public.contains(&ip)));
        self.apply_kept_settings(now, settings, self.get_start_refusal());
    }
}
