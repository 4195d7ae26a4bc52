//! P6: stable identifiers, and no traffic to departed endpoints.

use std::collections::BTreeMap;

use super::Checker;
use super::faults::Lifetime;
use crate::histogram::to_millis;
use crate::{Action, Endpoint, IdentityRecord, Micros, Promise, Role, StrayRecord, to_micros};

impl Checker<'_> {
    pub(super) fn check_strays(&mut self, strays: &[StrayRecord]) {
        for &StrayRecord {
            departed,
            session,
            at,
            accepted_by,
        } in strays
        {
            let target = departed.target;
            let detail = if let Some(other) = accepted_by {
                format!(
                    "generation {} of {} accepted session {session:#x} of generation {} of {target}",
                    other.generation, other.target, departed.generation
                )
            } else if let Some(bound) = self
                .get_stray_bound(departed, at)
                .filter(|&bound| at > bound)
            {
                let delay = to_millis(at - bound);
                format!(
                    "session {session:#x} reached the former address of {target} {delay} ms after its bound"
                )
            } else {
                continue;
            };
            self.summary.add_violation(Promise::P6, None, at, detail);
        }
    }

    /// Returns the latest permitted arrival of flow traffic at the address of `departed`, or `None`
    /// if the address is not forbidden at `arrived_at`.
    fn get_stray_bound(&self, departed: Endpoint, arrived_at: Micros) -> Option<Micros> {
        // Servers are reached by route, not by lookup.
        if !matches!(departed.target.role, Role::Backend | Role::Client) {
            return None;
        }
        let stop = self.faults.get_stop(departed)?;
        let successor = self
            .faults
            .get_lifetimes(departed.target)
            .get(departed.generation as usize + 1);
        // A process that stops before it is registered tells the gateways nothing.
        let was_registered = |lifetime: &Lifetime| {
            lifetime
                .stop
                .is_none_or(|stop| stop.started_at >= lifetime.start.finished_at)
        };
        let is_successor_registered = successor.is_some_and(was_registered);
        let own_lifetime =
            &self.faults.get_lifetimes(departed.target)[departed.generation as usize];
        let successor = successor
            .map(|lifetime| lifetime.start)
            .filter(|start| start.started_at <= arrived_at);
        if successor.is_some_and(|start| matches!(start.action, Action::Restart | Action::Add)) {
            return None;
        }
        let log = &self.summary.log;
        let link = log.scenario.get_inside_link();
        // A process that outlives its `move` renews its lease at each gateway that has not heard the successor.
        let late_stop = (self.superseded_stops.iter()).find(|stop| stop.0 == departed);
        let lease_end = late_stop.map_or(stop.finished_at, |stop| stop.1) + log.lease;
        let goodbye =
            (stop.action == Action::Drain && was_registered(own_lifetime)).then_some(stop);
        let successor = successor.filter(|_| is_successor_registered);
        // A gateway that may have missed the goodbye or the successor has only the lease.
        let announced_at = goodbye.or(successor).and_then(|announcement| {
            let window = announcement.started_at..arrived_at;
            let may_be_missed = link.loss > 0.0
                || self.faults.has_outage(departed.target, &window)
                || (self.faults.iter_targets(Role::Gateway))
                    .any(|gateway| self.faults.has_outage(gateway, &window));
            (!may_be_missed).then_some(announcement.finished_at)
        });
        let delay =
            to_micros(link.get_max_rtt()) + 2 * to_micros(link.jitter) + log.delivery_allowance;
        Some(announced_at.map_or(lease_end, |at| at.min(lease_end)) + delay)
    }

    /// Lifetimes that no `replace` separates have one identifier, and no others share it.
    pub(super) fn check_identities(&mut self, identities: &[IdentityRecord]) {
        let mut identifiers = BTreeMap::new();
        let mut owners = BTreeMap::new();
        for &IdentityRecord {
            endpoint,
            endpoint_id,
        } in identities.iter().filter(|record| record.endpoint_id != 0)
        {
            let mut lifetimes = self
                .faults
                .get_lifetimes(endpoint.target)
                .iter()
                .take(endpoint.generation as usize + 1);
            let replacement_count = lifetimes
                .clone()
                .filter(|lifetime| lifetime.start.action == Action::Replace)
                .count();
            let identity = (endpoint.target, replacement_count);
            if *identifiers.entry(identity).or_insert(endpoint_id) != endpoint_id
                || *owners.entry(endpoint_id).or_insert(identity) != identity
            {
                let detail = format_args!(
                    "generation {} of {} has endpoint_id {endpoint_id}, which is changed or shared",
                    endpoint.generation, endpoint.target
                );
                let started_at = lifetimes
                    .next_back()
                    .map_or(0, |lifetime| lifetime.start.started_at);
                self.summary
                    .add_violation(Promise::P6, None, started_at, detail);
            }
        }
    }
}
