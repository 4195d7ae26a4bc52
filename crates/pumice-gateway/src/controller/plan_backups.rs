//! Stores with each inside endpoint the part of the address plan on which its flows depend.
//!
//! A gateway that starts without a running peer fetches those backups, and keeps what a reload could
//! not change. Only gateways can sign one, so an endpoint gains no address that it has not had.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{
    Claims, EMPTY_PLAN_DIGEST, EndpointId, Frame, GatewayState, Heartbeat, Instant, PlainAddresses,
    Route,
};

use super::Controller;
use super::address_changes::{
    check_route_change, has_unoffered_flows, list_first_public_addresses, revert_address_changes,
    revert_route_changes,
};
use super::former_routes::DisputedPlan;
use crate::address_plan::{UsedAddresses, decode_plan, encode_plan};
use crate::{DropReason, Settings, SettingsError};

/// The longest plans of a backup. With the longest claims, they fit the smallest datagram.
const MAX_PLANS_LENGTH: usize = 900;
/// Gateways whose plans differ replace each other's backup, so each then does that only once in this many heartbeats.
const REPLACEMENT_INTERVAL: u8 = 4;

/// What the flows of one endpoint need of its backup.
struct FormerPlan {
    settings: Settings,
    /// Whether `settings` has the pool and the routes.
    has_routes: bool,
}

impl FormerPlan {
    fn revert_changes(&self, new: &mut Settings) -> Option<SettingsError> {
        let used = UsedAddresses::from_settings(&self.settings);
        let refusal = revert_address_changes(&self.settings, &used, new);
        (self
            .has_routes
            .then(|| revert_route_changes(&self.settings, new))
            .flatten())
        .or(refusal)
    }
}

/// What an endpoint's first heartbeat says of its flows.
struct FlowSummary {
    has_flows: bool,
    plain_addresses: PlainAddresses,
    /// Whether it may have flows to routed addresses.
    may_be_routed: bool,
}

#[derive(Default)]
pub(super) struct PlanBackups {
    /// The endpoints that were heard during the start check. Each has a value while its backup is awaited.
    requests: BTreeMap<EndpointId, Option<FlowSummary>>,
    /// For each encoding of a pool and routes, whether this gateway's host would route one `via` to itself.
    route_plans: BTreeMap<Vec<u8>, bool>,
    /// The encodings of the plans that have been compared.
    compared_plans: BTreeSet<Vec<u8>>,
    /// Their values.
    kept_plans: Vec<FormerPlan>,
    /// The digest of a plan, and the encoding of only its pool and routes.
    route_plan: Option<(u64, Vec<u8>)>,
}

impl PlanBackups {
    /// Gives `settings` the values that the backups so far have needed, and returns one refusal.
    pub fn revert_changes(&self, settings: &mut Settings) -> Option<SettingsError> {
        (self.kept_plans.iter()).fold(None, |refusal, plan| {
            plan.revert_changes(settings).or(refusal)
        })
    }
}

impl Controller {
    /// Requests or replaces the backup of the sender of `heartbeat`, if it is of another plan.
    pub(super) fn exchange_plan_backup(
        &mut self,
        now: Instant,
        route: &Route<'_>,
        heartbeat: &Heartbeat,
        is_accepted: bool,
    ) {
        let (stored_digest, digest) = (heartbeat.plan_digest, self.start_check.get_digest());
        let is_empty = stored_digest == EMPTY_PLAN_DIGEST;
        let is_different = stored_digest != 0 && stored_digest != digest;
        if !self.start_check.is_final() {
            let (endpoint_id, ip) = (heartbeat.claims.endpoint_id, route.address.ip());
            self.request_routed_flows(route, endpoint_id);
            // The plan in force may be a peer's, which an older peer's can replace.
            let is_needed = is_different
                || stored_digest != 0
                    && Some(stored_digest) != self.start_check.get_configured_digest();
            // Only an endpoint's first digest counts, since a later one may be of a peer's reload.
            let request = (self.plan_backups.requests).entry(endpoint_id);
            let flows = request.or_insert_with(|| {
                let may_be_routed = !heartbeat.key_usages.is_empty()
                    && has_unoffered_flows(heartbeat.flow_count, &heartbeat.offers);
                (is_needed && !is_empty).then(|| FlowSummary {
                    has_flows: heartbeat.flow_count > 0,
                    plain_addresses: PlainAddresses::from_heartbeat(heartbeat),
                    may_be_routed,
                })
            });
            // A successor of the endpoint has no backup.
            flows.take_if(|_| is_empty);
            if let Some(has_flows) = flows.as_ref().map(|flows| flows.has_flows) {
                if has_flows && self.is_captured(&self.policy, ip) {
                    let deadline = now + self.heartbeat_period;
                    self.captured_hosts.add_suspect(endpoint_id, ip, deadline);
                }
                let gateway = self.config.data_address;
                return (self.ack_outbox).push_frame(route, &Frame::PlanBackupRequest { gateway });
            }
        }
        if is_different
            && is_accepted
            && self.state == GatewayState::Ready
            && (is_empty
                || !self.start_check.has_divergent_peer()
                || heartbeat.sequence.is_multiple_of(REPLACEMENT_INTERVAL))
        {
            // A gateway that starts later must request this backup too, so it gets no plan's digest.
            let is_provisional = self
                .former_routes
                .is_undecided(heartbeat.claims.endpoint_id)
                || self.captured_hosts.has_unapplied_refusals;
            let digest = digest ^ u64::from(is_provisional);
            let plans = self.encode_endpoint_plans(&heartbeat.claims);
            let is_disputed = !self.former_routes.disputed.is_empty();
            let tag = self.compute_backup_tag(&heartbeat.claims, digest, &plans, is_disputed);
            let backup = &[encode(&tag), plans].concat();
            (self.ack_outbox).push_frame(route, &Frame::PlanBackup { digest, backup });
        }
    }

    /// Encodes a plan of the service addresses and egress rules that `claims` cover, and then one of the pool and
    /// the routes. What does not fit [`MAX_PLANS_LENGTH`] is omitted.
    fn encode_endpoint_plans(&mut self, claims: &Claims) -> Vec<u8> {
        let (own, digest) = (&self.policy.settings, self.start_check.get_digest());
        let cache = &mut self.plan_backups.route_plan;
        cache.take_if(|(cached_digest, _)| *cached_digest != digest);
        let (_, route_plan) = cache.get_or_insert_with(|| {
            let mut plan = own.clone();
            (plan.services, plan.egress_rules) = Default::default();
            (digest, encode_plan(&plan, &UsedAddresses::default()))
        });
        let disputed_plan = self.former_routes.disputed.first();
        let route_plan = disputed_plan.map_or(&*route_plan, |disputed| &disputed.route_plan);
        let mut plan = Settings::new(own.keys.clone());
        if self.config.holder_timeout.is_some() {
            plan.public_addresses = list_first_public_addresses(own);
            let services = (own.services.iter())
                .filter(|service| claims.services.contains(&service.service_id));
            // The encoding only says whether there is a list.
            plan.services.extend(
                services
                    .take(MAX_PLANS_LENGTH)
                    .map(|service| crate::Service {
                        allowed_sources: service.allowed_sources.as_ref().map(|_| Vec::new()),
                        ..*service
                    }),
            );
            let rules = own.egress_rules.iter().filter(|rule| {
                claims.iter_addresses().any(|ip| rule.inner.contains(&ip))
                    && (rule.destinations.as_ref())
                        .is_none_or(|prefixes| prefixes.len() < MAX_PLANS_LENGTH)
            });
            plan.egress_rules.extend(rules.cloned());
            (plan.egress_rules).sort_by_key(|rule| rule.destinations.as_ref().map(Vec::len));
        }
        loop {
            let mut bytes = encode_plan(&plan, &UsedAddresses::from_settings(&plan));
            if bytes.len() + route_plan.len() <= MAX_PLANS_LENGTH {
                bytes.extend_from_slice(route_plan);
            }
            if bytes.len() <= MAX_PLANS_LENGTH {
                return bytes;
            }
            if plan.egress_rules.pop().is_none() {
                let count = plan.services.len() * MAX_PLANS_LENGTH / bytes.len();
                plan.services.truncate(count);
            }
        }
    }

    /// `is_disputed` says that `plans` has former routes that were not in force.
    fn compute_backup_tag(
        &self,
        claims: &Claims,
        digest: u64,
        plans: &[u8],
        is_disputed: bool,
    ) -> u64 {
        let hasher = (self.policy.settings.keys.hash_secret).derive_hasher(match is_disputed {
            false => "pumice v1 plan backup",
            true => "pumice v1 disputed plan backup",
        });
        hasher.hash_bytes(&[&encode(&(claims.endpoint_id, digest)), plans].concat())
    }

    /// Disputes the routes that differ from those of the encoded `route_plan`. Returns whether this gateway's
    /// host would route a `via` of that plan to itself.
    fn compare_route_plan(
        &mut self,
        route_plan: &[u8],
        base: &Settings,
    ) -> Result<bool, DropReason> {
        if let Some(&has_captured_via) = self.plan_backups.route_plans.get(route_plan) {
            return Ok(has_captured_via);
        }
        let (former, _) = decode_plan(&mut &*route_plan, base)?;
        let routes = former.routes.iter();
        if check_route_change(&former, &self.get_configured_policy().settings).is_err() {
            let table = routes.clone().map(|route| (route.prefix, route.underlay));
            self.former_routes.disputed.push(Arc::new(DisputedPlan {
                route_plan: route_plan.to_vec(),
                vias: table.collect(),
            }));
            self.is_snapshot_stale = true;
        }
        let has_captured_via = (routes.clone())
            .any(|route| self.is_captured(self.get_configured_policy(), route.underlay.ip()));
        (self.plan_backups.route_plans).insert(route_plan.to_vec(), has_captured_via);
        Ok(has_captured_via)
    }

    /// Handles the answer of the endpoint with `claims` to a request.
    pub(super) fn handle_plan_backup(
        &mut self,
        now: Instant,
        claims: &Claims,
        digest: u64,
        mut backup: &[u8],
    ) -> Result<(), DropReason> {
        let flows = (self.plan_backups.requests.get_mut(&claims.endpoint_id))
            .and_then(Option::take)
            .filter(|_| !self.start_check.is_final())
            .ok_or(DropReason::StaleAnswer)?;
        let tag = u64::read(&mut backup)?;
        let is_disputed = ([false, true].into_iter())
            .find(|&is_disputed| {
                tag == self.compute_backup_tag(claims, digest, backup, is_disputed)
            })
            .ok_or(DropReason::InvalidBackup)?;
        let base = Settings::new(self.policy.settings.keys.clone());
        let (mut settings, _) = decode_plan(&mut backup, &base)?;
        // The endpoint's flows were not opened under disputed routes, so only their records show their `via`.
        let needs_records =
            backup.is_empty() || self.compare_route_plan(backup, &base)? || is_disputed;
        if needs_records && flows.may_be_routed {
            self.former_routes.start_fetch(claims.endpoint_id);
        }
        if !flows.has_flows {
            return Ok(());
        }
        let (policy, filter) = (&self.policy, flows.plain_addresses);
        let configured_policy = self.get_configured_policy();
        (settings.services).retain(|old| {
            filter.may_contain(old.address, Some(old.service_id))
                && !(policy.has_service(old) && configured_policy.has_service(old))
        });
        (settings.egress_rules).retain(|old| old.may_be_used(claims, &filter));
        let has_routes = !backup.is_empty()
            && !is_disputed
            && (flows.may_be_routed || !settings.egress_rules.is_empty());
        // Most endpoints have equal plans, and both decoding and comparing take time linear in the pool.
        let mut key = encode_plan(&settings, &UsedAddresses::default());
        key.extend_from_slice(if has_routes { backup } else { &[] });
        if !self.plan_backups.compared_plans.insert(key) {
            return Ok(());
        }
        if has_routes {
            // The former routes are kept, which ends their dispute.
            (self.former_routes.disputed).retain(|disputed| disputed.route_plan != backup);
            self.is_snapshot_stale = true;
            let (plan, _) = decode_plan(&mut backup, &settings)?;
            (settings.public_addresses, settings.public_ports) =
                (plan.public_addresses, plan.public_ports);
            settings.routes = plan.routes;
        }
        let plan = FormerPlan {
            settings,
            has_routes,
        };
        let mut settings = policy.settings.clone();
        let refusal = plan.revert_changes(&mut settings);
        self.plan_backups.kept_plans.push(plan);
        if refusal.is_some() {
            self.apply_kept_settings(now, settings, refusal);
        }
        Ok(())
    }
}
