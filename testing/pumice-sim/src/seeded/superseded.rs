//! Two processes with one identity: the old process of a `move`, or a clone, runs until it is fenced.

use std::time::Duration;

use pumice_agent::AgentState;
use pumice_check::{Micros, Outcome, Role, SECOND, Target};

use super::run::{Run, Task};
use super::script::{MILLISECOND, Step};
use super::stale_nodes::StaleNode;
use crate::ProcessId;

const MAX_PAUSE: Micros = 8 * SECOND;
const CLONE_PORT_OFFSET: u16 = 50;

impl Run<'_> {
    /// Whether the process of `target` outlives the `move` that happens now. It does not if gateways
    /// could rightly take it for the younger one: it has just started, or has no epoch yet and a wall clock steps.
    pub fn can_supersede(&self, target: Target) -> bool {
        let now = self.cluster.now();
        let mut lifetimes = self.plan.timeline.get_lifetimes(target).iter();
        self.script.tuning.has_superseded_processes
            && matches!(target.role, Role::Backend | Role::Client)
            && (!self.has_clock_step(target)
                || self
                    .iter_processes(target)
                    .all(|id| self.has_fixed_epoch(id)))
            && lifetimes.any(|lifetime| lifetime.end == now && now - lifetime.start > MILLISECOND)
    }

    /// Ends the load of `target`, whose agent keeps its flows, heartbeats and listener. Half of the
    /// processes are first paused, as when an operator replaces one that hangs.
    pub fn supersede_hosts(&mut self, target: Target) {
        let hosts = (self.list_hosts().into_iter()).map(|(_, host)| host.endpoint);
        (self.history.superseded_endpoints).extend(hosts.filter(|host| host.target == target));
        for id in self.iter_processes(target) {
            self.finish_host(id, Outcome::Died);
            (self.cluster)
                .update_endpoint(id, |endpoint, _| endpoint.late_sessions = Some(Vec::new()));
            let instance = self.instances.entry(target).or_default();
            instance.superseded_processes.push(id);
            if self.generator.draw_flag(0.5) {
                let pause = self.generator.draw_scale(16 * MILLISECOND..=MAX_PAUSE);
                self.cluster.set_paused(id, true);
                let is_suspended = self.script.tuning.stale_node == Some(StaleNode::SuspendedVm)
                    && self.has_fixed_epoch(id);
                self.schedule_task(
                    self.cluster.now() + pause,
                    Task::Resume {
                        id,
                        stopped_duration: pause * Micros::from(is_suspended),
                    },
                );
            }
        }
    }

    /// Continues the process `id`. Its pause is in no schedule, so its host takes the time at which it
    /// reads its backlog for the arrival. This records the true one for P6.
    pub fn resume_superseded_host(&mut self, id: ProcessId, stopped_duration: Micros) {
        self.cluster.set_clock_back(id, stopped_duration);
        // Its records keep the times of the schedule.
        let load_start = self.cluster.read_clock(id) - Duration::from_micros(self.cluster.now());
        (self.cluster).update_endpoint(id, |endpoint, _| endpoint.host.start_load(load_start));
        self.cluster.set_paused(id, false);
        let Some(((target, _), endpoint)) = (self.iter_superseded_hosts())
            .find(|&(_, other)| other == id)
            .zip(self.cluster.get_endpoint(id))
        else {
            return;
        };
        for (&(address, session_id), &at) in &self.cluster.network.queued_times {
            if address == endpoint.address {
                self.backlog_arrivals
                    .insert((target, self.cluster.now(), session_id.0), at);
            }
        }
    }

    /// Whether the epoch of the process `id` is final. One that is suspended before then starts when it resumes.
    pub fn has_fixed_epoch(&self, id: ProcessId) -> bool {
        (self.cluster.get_endpoint(id)).is_some_and(|endpoint| {
            endpoint
                .host
                .get_stack()
                .get_agent()
                .get_saved_order()
                .is_some()
        })
    }

    fn has_clock_step(&self, target: Target) -> bool {
        (self.script.steps.iter())
            .any(|step| matches!(step.1, Step::ShiftWallClock(shifted, _) if shifted == target))
    }

    /// Starts a copy of the process of `target` that has none of its flows.
    pub fn clone_host(&mut self, target: Target) {
        let instance = &self.instances[&target];
        let is_running = !instance.processes.is_empty() && instance.drain_event.is_none();
        if let Some(start) = instance.start.filter(|_| is_running) {
            let id = self.spawn_host(start, CLONE_PORT_OFFSET);
            self.cluster.update_endpoint(id, |endpoint, now| {
                endpoint.host.finish(now, Outcome::Died, drop)
            });
            (self
                .instances
                .entry(target)
                .or_default()
                .superseded_processes)
                .push(id);
            self.announce_superseded_addresses();
        }
    }

    pub fn announce_superseded_addresses(&mut self) {
        for id in Vec::from_iter(self.iter_gateways().map(|(_, id, _)| id)) {
            self.set_superseded_addresses(id);
        }
    }

    /// Applies the assumption that `gateway` hears a clone only after the original.
    pub fn set_superseded_addresses(&mut self, gateway: ProcessId) {
        let addresses = self.iter_superseded_hosts().filter_map(|(target, id)| {
            let current = self
                .cluster
                .get_endpoint(self.iter_processes(target).next()?)?;
            let other = self.cluster.get_endpoint(id)?;
            let [incarnation, other_incarnation] =
                [current, other].map(|endpoint| endpoint.host.get_stack().get_incarnation());
            (other_incarnation == incarnation).then_some((other.address, incarnation))
        });
        let addresses = addresses.collect();
        (self.cluster).update_gateway(gateway, |gateway, _| {
            gateway.superseded_addresses = addresses
        });
    }

    /// They stop with their successor. Otherwise one would rightly hold the identity again.
    pub fn stop_superseded_hosts(&mut self, target: Target) {
        let instance = self.instances.entry(target).or_default();
        for id in std::mem::take(&mut instance.superseded_processes) {
            self.finish_host(id, Outcome::Died);
            let endpoint = self.cluster.get_endpoint(id).map(|own| own.endpoint);
            let endpoint = endpoint.filter(|own| self.history.superseded_endpoints.contains(own));
            (self.history.superseded_stops).extend(endpoint.map(|own| (own, self.cluster.now())));
            self.cluster.kill(id);
        }
    }

    pub fn iter_superseded_hosts(&self) -> impl Iterator<Item = (Target, ProcessId)> {
        self.instances.iter().flat_map(|(&target, instance)| {
            (instance.superseded_processes.iter()).map(move |&id| (target, id))
        })
    }

    /// Every superseded process must learn that it is fenced.
    pub fn list_unfenced_hosts(&self) -> Vec<String> {
        let states = self.iter_superseded_hosts().filter_map(|(target, id)| {
            let stack = self.cluster.get_endpoint(id)?.host.get_stack();
            Some((target, stack.get_status().state))
        });
        states
            .filter(|&(_, state)| !matches!(state, AgentState::Fenced | AgentState::Revoked))
            .map(|(target, state)| format!("divergence: a superseded {target} is {state:?}"))
            .collect()
    }
}
