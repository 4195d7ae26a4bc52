//! The gateways of a seeded run, and what SWIM and an operator do to them.

use std::time::Duration;

use pumice_check::{Action, Micros, Operation, Role, SECOND, Target, to_micros};
use pumice_gateway::{ConfigAction, ConfigUpdate, DISCOVERY_TIMEOUT, SettingsError};
use pumice_gateway::{EndpointCoverage, GatewayConfig, Secret, Worker};
use pumice_wire::{Horizon, Instant};

use super::endpoints::WALL_CLOCK_ORIGIN_MILLIS;
use super::run::{Run, Task};
use super::script::MILLISECOND;
use super::updates::resolve_conflict;
use crate::scripted::renew_credential;
use crate::{Gateway, ProcessId, Processor, Program};

/// The datagrams that wait for a finite CPU before further ones are dropped.
const SOCKET_CAPACITY: usize = 4096;

impl Run<'_> {
    pub fn start_gateway(&mut self, index: u32) -> ProcessId {
        let (cluster, tuning) = (&self.script.scenario.cluster, &self.script.tuning);
        let addresses = self.plan.options.gateways[&index];
        let defaults = GatewayConfig::new(addresses.data, addresses.control);
        let clock = self.draw_clock();
        // One gateway process in eight starts before its wall clock is set.
        let true_micros = WALL_CLOCK_ORIGIN_MILLIS * 1000 + self.cluster.now();
        let wall_clock_micros = match clock.as_micros() % 8 {
            0 => clock.as_micros(),
            _ => true_micros,
        };
        let offset_millis = wall_clock_micros.wrapping_sub(true_micros).cast_signed() / 1000;
        (self.epoch_log).record_gateway_start(
            self.cluster.now(),
            addresses.data.ip(),
            offset_millis,
        );
        // The load starts at once, so the gateways of time zero stand for those of a new cluster after their discovery.
        let has_discovery_wait = self.cluster.now() > 0;
        let config = GatewayConfig {
            wall_clock_offset_micros: wall_clock_micros.wrapping_sub(clock.as_micros()),
            zone: self.get_zone(Target::new(Role::Gateway, index)),
            worker_count: cluster.workers as u8,
            heartbeat_period: Duration::from_micros(tuning.heartbeat_period),
            cache_capacity: cluster
                .cache_capacity
                .map_or(defaults.cache_capacity, |count| count as usize),
            cache_idle_timeout: cluster
                .cache_idle_timeout
                .map_or(defaults.cache_idle_timeout, Duration::from),
            max_recovery_count: tuning
                .max_recovery_count
                .unwrap_or(defaults.max_recovery_count),
            max_held_bytes: tuning.max_held_bytes.unwrap_or(defaults.max_held_bytes),
            min_horizon: Horizon::from_duration(Duration::from_secs(
                2 * u64::from(tuning.is_cluster_large),
            )),
            requests_unbundled: self.script.has_offload,
            expects_peers: self.plan.options.gateways.len() > 1,
            discovery_timeout: DISCOVERY_TIMEOUT * u32::from(has_discovery_wait),
            ..defaults
        };
        let mut gateway = Gateway::new(
            config,
            self.read_settings(index),
            self.generator.draw_seed(),
            clock,
        )
        .expect("generated settings are valid");
        if self.has_other_secret(index) {
            let peers = self
                .iter_gateways()
                .map(|(.., peer)| peer.get_addresses()[1]);
            (gateway.controller).set_configured_peers(&Vec::from_iter(peers));
        }
        self.schedule_task(
            self.cluster.now() + 2 * tuning.latency,
            Task::SetPeers(index),
        );
        let id = self.cluster.spawn(
            Program::Gateway(gateway.into()),
            &[addresses.data, addresses.control],
            clock,
        );
        if let Some(datagram_time) = self.script.tuning.datagram_time {
            self.cluster
                .set_processor(id, Processor::new(datagram_time, SOCKET_CAPACITY));
        }
        self.set_superseded_addresses(id);
        id
    }

    /// A table that the seed has shrunk to a few entries is an injected loss: the 2 s bounds cannot
    /// hold for the flows that it drops. Everything else must.
    pub fn record_overflows(&mut self, id: ProcessId) {
        let tuning = &self.script.tuning;
        let is_shrunk = tuning
            .max_recovery_count
            .or(tuning.max_held_bytes)
            .is_some();
        if let Some(gateway) = self.cluster.get_gateway(id).filter(|_| is_shrunk) {
            let (now, clock) = (self.cluster.now(), self.cluster.read_clock(id));
            let overflows: Vec<_> = (gateway.overflows.iter())
                .map(|&(instant, session_id)| (now - to_micros(clock - instant), session_id))
                .collect();
            self.cluster.network.loss_log.overflows.extend(overflows);
        }
    }

    /// Starts a drain, and returns the time after which the gateway exits.
    pub fn drain_gateway(&mut self, index: u32) -> Micros {
        self.update_gateway(index, |gateway, now| gateway.controller.start_drain(now));
        self.generator.draw_scale(50 * MILLISECOND..=2 * SECOND)
    }

    pub fn update_gateway(&mut self, index: u32, update: impl FnOnce(&mut Gateway, Instant)) {
        if let Some(id) = self
            .iter_processes(Target::new(Role::Gateway, index))
            .next()
        {
            self.cluster.update_gateway(id, update);
        }
    }

    pub fn update_workers(&mut self, index: u32, update: impl FnMut(&mut Worker)) {
        self.update_gateway(index, |gateway, _| {
            gateway.workers.iter_mut().for_each(update)
        });
    }

    /// Yields the index, the process and the state of each running gateway.
    pub fn iter_gateways(&self) -> impl Iterator<Item = (u32, ProcessId, &Gateway)> {
        let instances = self.instances.range(..Target::new(Role::Backend, 0));
        instances.filter_map(|(target, instance)| {
            let id = instance.processes.first()?.0;
            Some((target.index, id, self.cluster.get_gateway(id)?))
        })
    }

    /// Schedules a task for each running gateway, each after its own delay of up to `lag`.
    fn schedule_everywhere(&mut self, lag: Micros, create_task: fn(u32) -> Task) {
        let indices: Vec<_> = self.iter_gateways().map(|(index, ..)| index).collect();
        for index in indices {
            let at = self.cluster.now() + self.generator.draw_number(0..=lag);
            self.schedule_task(at, create_task(index));
        }
    }

    pub fn schedule_membership_updates(&mut self) {
        self.schedule_everywhere(self.script.tuning.membership_delay, Task::SetPeers);
    }

    pub fn set_peers(&mut self, index: u32) {
        let is_isolated = |index| {
            self.instances[&Target::new(Role::Gateway, index)].is_isolated
                || self.has_other_secret(index)
        };
        let peers: Vec<_> = (self.iter_gateways())
            .filter(|&(peer, id, _)| {
                !is_isolated(index) && !is_isolated(peer) && !self.cluster.is_paused(id)
            })
            .map(|(.., gateway)| gateway.controller.get_info())
            .collect();
        self.update_gateway(index, |gateway, now| {
            gateway.controller.set_peers(now, peers)
        });
    }

    pub fn reload_settings(&mut self, index: u32) {
        let settings = self.read_settings(index);
        let (mut result, has_updates) = (Ok(()), self.operator.is_some());
        self.update_gateway(index, |gateway, now| {
            let (controller, shared) = (&mut gateway.controller, settings.shared.clone());
            result = controller.replace_settings(now, settings.clone());
            if has_updates && matches!(result, Err(SettingsError::Conflict(_))) {
                result = resolve_conflict(controller, now, &shared)
                    .and_then(|()| controller.replace_settings(now, settings));
            } else if let Err(SettingsError::Conflict(_)) = result {
                // Two gateways have made generation 1 from different files. The operator chooses this one.
                let update = ConfigUpdate {
                    resolves_conflict: true,
                    ..ConfigAction::Apply(shared).into()
                };
                result = (controller.update_config(now, &update))
                    .and_then(|_| controller.replace_settings(now, settings));
            }
        });
        match result {
            // The runtime retries too.
            Err(SettingsError::CatchingUp) => {
                self.schedule_task(self.cluster.now() + SECOND / 20, Task::Reload(index))
            }
            result => result.expect("generated settings are valid"),
        }
    }

    pub fn revoke_replaced_identities(&mut self) {
        for (&event, fault) in &self.faults {
            if let Operation::Process {
                action: Action::Replace,
                target,
            } = fault.operation
            {
                let earlier_lifetimes = (self.plan.timeline.get_lifetimes(target).iter())
                    .take_while(|lifetime| lifetime.start_event != Some(event));
                let identifiers = earlier_lifetimes
                    .map(|lifetime| lifetime.endpoint_id)
                    .filter(|id| id.is_inside());
                self.settings.revoked_endpoints.extend(identifiers);
            }
        }
        self.schedule_everywhere(SECOND, Task::Reload);
    }

    /// The first phase of a rotation.
    pub fn add_secret(&mut self, lag: Micros, activates_at_once: bool) {
        if self.settings.keys.standby_secret.is_some() {
            return;
        }
        (self.settings.keys).add_secret(|| Secret(self.generator.draw_seed()));
        self.schedule_everywhere(lag, Task::Reload);
        let delay = if activates_at_once { 0 } else { lag + 1 };
        self.schedule_task(self.cluster.now() + delay, Task::Activate { lag });
    }

    /// The second phase. Once every gateway has reloaded, each endpoint takes its renewed credential.
    pub fn activate_secret(&mut self, lag: Micros) {
        self.settings.keys.activate_secret();
        self.schedule_everywhere(lag, Task::Reload);
        for id in Vec::from_iter(self.cluster.iter_endpoint_ids()) {
            let at = self.cluster.now() + lag + 1 + self.generator.draw_number(0..=lag);
            self.schedule_task(at, Task::Renew(id));
        }
        self.poll_retirement();
    }

    pub fn renew_credential(&mut self, id: ProcessId) {
        let secret = &self.settings.keys.cluster_secret;
        self.cluster.update_endpoint(id, |endpoint, now| {
            renew_credential(endpoint.host.get_stack_mut(), now, secret)
        });
    }

    /// Applies the rule of `pumice key retire` at every gateway, and retires once any allows it.
    pub fn poll_retirement(&mut self) {
        let inside_ids: Vec<_> = (self.list_hosts().into_iter())
            .filter(|(_, host)| matches!(host.endpoint.target.role, Role::Backend | Role::Client))
            .map(|(id, _)| id)
            .collect();
        let coverage = EndpointCoverage::Count(inside_ids.len() as u32);
        // After any change, the operator runs the command again with the new count.
        if inside_ids != self.counted_endpoints.0 {
            self.counted_endpoints = (inside_ids, self.cluster.now());
        }
        let count_age = Duration::from_micros(self.cluster.now() - self.counted_endpoints.1);
        // The count's age matters only after a departure. Omitting that wait otherwise lets more
        // retirements overlap the seed's faults.
        let timeline = &self.plan.timeline;
        let has_departure = (timeline.iter_targets())
            .flat_map(|target| timeline.get_lifetimes(target))
            .any(|lifetime| lifetime.endpoint_id.is_inside() && lifetime.end <= self.cluster.now());
        let gateway_count = self.iter_gateways().count();
        if self.iter_gateways().any(|(_, id, gateway)| {
            let reports = (gateway.controller)
                .inspect()
                .get_key_reports(self.cluster.read_clock(id));
            (reports.find_retirement_blockers(&self.settings.keys, gateway_count, coverage))
                .is_empty()
                && (!has_departure || count_age >= reports.compute_min_count_age())
        }) {
            self.settings.keys.retire_outdated_keys();
            self.retired_key_count += 1;
            return self.schedule_everywhere(SECOND, Task::Reload);
        }
        if self.cluster.now() < self.plan.get_time_limit() {
            self.schedule_task(self.cluster.now() + SECOND / 5, Task::Retire);
        }
    }
}
