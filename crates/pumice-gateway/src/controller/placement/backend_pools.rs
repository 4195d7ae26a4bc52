//! The backends of each service, and the weights that slow start, load, health and drain give them.
//!
//! Every policy is a change of weights, and the pick stays a hash of the SYN. So a retransmitted
//! SYN nearly always reaches the same backend, and gateways need no shared state.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::{EndpointId, Instant, ServiceId, ServiceOffer, ZoneId};

use super::underload::{BackendLoad, find_underloaded_ids};
use super::zone_weights::ZoneShares;
use crate::balancer::{Backend, Balancer, WEIGHT_SCALE};
use crate::snapshot::BalancerKey;
use crate::{Algorithm, Balancing, Settings};

/// A balancer is rebuilt at most once in this time for each of its backends, which keeps a wave of
/// registrations at about 1% of a core. A pick skips the backends that have left meanwhile.
const REBUILD_INTERVAL_PER_BACKEND: Duration = Duration::from_micros(10);
/// How strongly a backend's weight answers its load. The upper bound on the factor limits the herd
/// on an idle backend. `journal/balancing.md` compares other values.
const LOAD_EXPONENT: i32 = 4;
const MIN_LOAD_FACTOR: f64 = 1.0 / 16.0;
const MAX_LOAD_FACTOR: f64 = 4.0;
/// The time constant of the load factor. With a shorter one, old flow counts make it oscillate.
const SMOOTHING_PERIOD_COUNT: u32 = 4;

/// Whether `drained_ids` name an endpoint or its group.
pub(crate) fn is_drained(
    drained_ids: &BTreeSet<EndpointId>,
    endpoint_id: EndpointId,
    group_id: Option<EndpointId>,
) -> bool {
    drained_ids.contains(&endpoint_id) || group_id.is_some_and(|id| drained_ids.contains(&id))
}

struct Member {
    group_id: Option<EndpointId>,
    zone: ZoneId,
    offer: ServiceOffer,
    /// When slow start began, in microseconds on this gateway's clock. It may precede the clock.
    ramp_start_micros: i128,
    load_factor: f64,
    /// Whether it was drained, or unhealthy beside a healthy member, at the last rebuild.
    is_excluded: bool,
}

#[derive(Default)]
struct Pool {
    members: BTreeMap<EndpointId, Member>,
    next_rebuild_at: Instant,
    /// Whether a member was in slow start at the last rebuild.
    is_ramping: bool,
    /// Whether a member was healthy and not drained at the last rebuild.
    has_healthy_member: bool,
    underloaded_ids: Vec<EndpointId>,
}

impl Pool {
    fn compute_backends(
        &mut self,
        now: Instant,
        balancing: Balancing,
        drained_ids: &BTreeSet<EndpointId>,
        zone_shares: &ZoneShares,
    ) -> Vec<Backend> {
        let now_micros = i128::from(now.as_micros());
        let ramp_micros = balancing.slow_start.as_micros() as i128;
        let mut backends = Vec::with_capacity(self.members.len());
        let mut zones = Vec::with_capacity(self.members.len());
        self.is_ramping = false;
        self.has_healthy_member = (self.members.iter()).any(|(id, member)| {
            member.offer.is_healthy && !is_drained(drained_ids, *id, member.group_id)
        });
        // When every health check fails, the checks or a shared dependency are the likelier cause.
        let is_failing_open = !balancing.fails_closed && !self.has_healthy_member;
        for (&endpoint_id, member) in &mut self.members {
            if member.is_excluded {
                member.ramp_start_micros = now_micros;
            }
            member.is_excluded = is_drained(drained_ids, endpoint_id, member.group_id)
                || !(member.offer.is_healthy || is_failing_open);
            if member.is_excluded {
                continue;
            }
            let mut factor = match balancing.algorithm {
                Algorithm::LeastConnections => member.load_factor,
                _ => 1.0,
            };
            let age_micros = (now_micros - member.ramp_start_micros).max(0);
            if age_micros < ramp_micros {
                self.is_ramping = true;
                factor = factor.min(1.0) * age_micros as f64 / ramp_micros as f64;
            }
            let weight = ((f64::from(member.offer.weight) * factor * WEIGHT_SCALE) as u32).max(1);
            backends.push(Backend {
                endpoint_id,
                port: member.offer.port,
                weight,
                unscaled_weight: weight,
            });
            zones.push(member.zone);
        }
        // A source must get the same backend through the gateways of every zone.
        if balancing.algorithm != Algorithm::SourceAffinity {
            zone_shares.scale_weights(&mut backends, &zones);
        }
        backends
    }

    /// Returns whether the underloaded members have changed.
    fn update_underloaded_ids(&mut self, get_flow_count: impl Fn(EndpointId) -> u32) -> bool {
        let loads = self
            .members
            .iter()
            .map(|(&endpoint_id, member)| BackendLoad {
                endpoint_id,
                zone: member.zone,
                weight: member.offer.weight.into(),
                flow_count: get_flow_count(endpoint_id),
            });
        let ids = find_underloaded_ids(loads.collect());
        std::mem::replace(&mut self.underloaded_ids, ids) != self.underloaded_ids
    }

    /// Moves each load factor `step` of the way to the value that the flow counts ask for.
    fn update_load_factors(&mut self, step: f64, get_flow_count: impl Fn(EndpointId) -> u32) {
        let mut members: Vec<_> = (self.members.iter_mut())
            .filter(|(_, member)| !member.is_excluded)
            .map(|(&endpoint_id, member)| (f64::from(get_flow_count(endpoint_id)), member))
            .collect();
        let total_flow_count: f64 = members.iter().map(|(flow_count, _)| flow_count).sum();
        let total_weight: f64 = (members.iter())
            .map(|(_, member)| f64::from(member.offer.weight))
            .sum();
        for (flow_count, member) in &mut members {
            let fair_count = total_flow_count * f64::from(member.offer.weight) / total_weight;
            let target = ((fair_count + 1.0) / (*flow_count + 1.0))
                .powi(LOAD_EXPONENT)
                .clamp(MIN_LOAD_FACTOR, MAX_LOAD_FACTOR);
            member.load_factor += step * (target - member.load_factor);
        }
    }
}

#[derive(Default)]
pub(super) struct BackendPools {
    /// Has no entry for a service whose backends are all drained.
    pub balancers: Arc<HashMap<BalancerKey, Arc<Balancer>>>,
    pools: BTreeMap<BalancerKey, Pool>,
    changed_keys: BTreeSet<BalancerKey>,
    zone_shares: ZoneShares,
    /// The heartbeat periods since the last search for underloaded members.
    load_age: f64,
}

impl BackendPools {
    /// Adds a backend whose slow start began at `ramp_start_micros`, or changes its offer.
    pub fn insert(
        &mut self,
        key: BalancerKey,
        (endpoint_id, group_id): (EndpointId, Option<EndpointId>),
        zone: ZoneId,
        offer: ServiceOffer,
        ramp_start_micros: i128,
    ) {
        let members = &mut self.pools.entry(key).or_default().members;
        let member = members.entry(endpoint_id).or_insert(Member {
            group_id,
            zone,
            offer,
            ramp_start_micros,
            load_factor: 1.0,
            is_excluded: false,
        });
        (member.group_id, member.zone, member.offer) = (group_id, zone, offer);
        self.changed_keys.insert(key);
    }

    pub fn remove(&mut self, key: BalancerKey, endpoint_id: EndpointId) {
        if let Some(pool) = self.pools.get_mut(&key) {
            pool.members.remove(&endpoint_id);
            self.changed_keys.insert(key);
        }
    }

    /// Whether the balancer of `key` has a healthy backend.
    pub fn has_healthy_backend(&self, key: BalancerKey) -> bool {
        (self.pools.get(&key)).is_some_and(|pool| pool.has_healthy_member)
    }

    /// Makes the next [`Self::rebuild_balancers`] rebuild all of them.
    pub fn invalidate_balancers(&mut self) {
        for (&key, pool) in &mut self.pools {
            pool.next_rebuild_at = Instant::ZERO;
            self.changed_keys.insert(key);
        }
    }

    pub fn set_zone_shares(&mut self, zone_shares: ZoneShares) {
        if std::mem::replace(&mut self.zone_shares, zone_shares) != self.zone_shares {
            self.invalidate_balancers();
        }
    }

    /// Advances slow starts and load factors by `period_fraction` of a heartbeat period.
    pub fn advance_weights(
        &mut self,
        settings: &Settings,
        period_fraction: f64,
        get_flow_count: impl Fn(EndpointId, ServiceId) -> u32,
    ) {
        let step = period_fraction / f64::from(SMOOTHING_PERIOD_COUNT);
        let has_new_loads = self.load_age + period_fraction >= 1.0;
        self.load_age = (self.load_age + period_fraction).fract();
        for (&key, pool) in &mut self.pools {
            let algorithm = settings.get_balancing(key.service_id).algorithm;
            // With source affinity, one client can have most of the flows.
            if has_new_loads
                && algorithm != Algorithm::SourceAffinity
                && pool.update_underloaded_ids(|id| get_flow_count(id, key.service_id))
            {
                self.changed_keys.insert(key);
            }
            if algorithm == Algorithm::LeastConnections {
                pool.update_load_factors(step, |id| get_flow_count(id, key.service_id));
            } else if !pool.is_ramping {
                continue;
            }
            self.changed_keys.insert(key);
        }
    }

    /// When [`Self::rebuild_balancers`] can next rebuild a changed balancer, or one of `pending_keys`.
    pub fn get_deadline(&self, pending_keys: impl Iterator<Item = BalancerKey>) -> Instant {
        let pools = (self.changed_keys.iter()).filter_map(|key| self.pools.get(key));
        let times = pools.map(|pool| pool.next_rebuild_at);
        let pending_times = pending_keys.map(|key| {
            self.pools
                .get(&key)
                .map_or(Instant::ZERO, |pool| pool.next_rebuild_at)
        });
        times.chain(pending_times).min().unwrap_or(Instant::MAX)
    }

    /// Rebuilds the changed balancers that are due, and returns whether there were any.
    pub fn rebuild_balancers(&mut self, now: Instant, settings: &Settings) -> bool {
        let changed_count = self.changed_keys.len();
        self.changed_keys.retain(|&key| {
            let pool = self.pools.entry(key).or_default();
            if now < pool.next_rebuild_at {
                return true;
            }
            let balancing = settings.get_balancing(key.service_id);
            let backends = pool.compute_backends(
                now,
                balancing,
                &settings.drained_endpoints,
                &self.zone_shares,
            );
            pool.next_rebuild_at =
                now + REBUILD_INTERVAL_PER_BACKEND * backends.len().saturating_sub(1) as u32;
            let underloaded_ids = match balancing.algorithm {
                Algorithm::SourceAffinity => Vec::new(),
                _ => pool.underloaded_ids.clone(),
            };
            let is_failing_open = !pool.has_healthy_member;
            if pool.members.is_empty() {
                self.pools.remove(&key);
            }
            let balancers = Arc::make_mut(&mut self.balancers);
            if backends.is_empty() {
                balancers.remove(&key);
            } else {
                let mut balancer = Balancer::new(backends, balancing.algorithm);
                balancer.underloaded_ids = underloaded_ids;
                balancer.is_failing_open = is_failing_open;
                balancers.insert(key, Arc::new(balancer));
            }
            false
        });
        self.changed_keys.len() < changed_count
    }
}
