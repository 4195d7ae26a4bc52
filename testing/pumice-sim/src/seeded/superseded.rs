//! Two processes with one identity: the old process of a `move` keeps running until it is fenced.

use pumice_agent::AgentState;
use pumice_check::{Micros, Outcome, Role, SECOND, Target};

use super::run::{Run, Task};
use super::script::{MILLISECOND, Step};
use crate::ProcessId;

const MAX_PAUSE: Micros = 8 * SECOND;

impl Run<'_> {
    /// Whether the process of `target` outlives the `move` that happens now. It does not if gateways
    /// could rightly take it for the younger one: they know a start time only to within a lease, and
    /// then compare wall clocks.
    pub fn can_supersede(&self, target: Target) -> bool {
        let now = self.cluster.now();
        let mut lives = self.plan.timeline.get_lives(target).iter();
        let has_clock_step = (self.script.steps.iter())
            .any(|step| matches!(step.1, Step::ShiftWallClock(shifted, _) if shifted == target));
        let min_age = match has_clock_step {
            true => self.history.log.lease,
            false => MILLISECOND,
        };
        self.script.tuning.has_superseded_processes
            && matches!(target.role, Role::Backend | Role::Client)
            && lives.any(|life| life.end == now && now - life.start > min_age)
    }

    /// Ends the load of `target`, whose agent keeps its flows, heartbeats and listener. Half of the
    /// processes are first paused, as when an operator replaces one that hangs.
    pub fn supersede_hosts(&mut self, target: Target) {
        for id in self.iter_processes(target) {
            self.finish_host(id, Outcome::Died);
            let instance = self.instances.entry(target).or_default();
            instance.superseded_processes.push(id);
            if self.generator.draw_flag(0.5) {
                let pause = self.generator.draw_scale(16 * MILLISECOND..=MAX_PAUSE);
                self.cluster.set_paused(id, true);
                self.schedule_task(self.cluster.now() + pause, Task::Resume(id));
            }
        }
        for id in Vec::from_iter(self.iter_gateways().map(|(_, id, _)| id)) {
            self.add_superseded_addresses(id);
        }
    }

    /// Applies the assumption that `gateway` hears an old process only after its successor.
    pub fn add_superseded_addresses(&mut self, gateway: ProcessId) {
        let addresses: Vec<_> = (self.iter_superseded_hosts())
            .filter_map(|(_, id)| Some(self.cluster.get_endpoint(id)?.address))
            .collect();
        self.cluster.update_gateway(gateway, |gateway, _| {
            gateway.superseded_addresses.extend(addresses)
        });
    }

    /// They stop with their successor. Otherwise one would rightly hold the identity again.
    pub fn stop_superseded_hosts(&mut self, target: Target) {
        let instance = self.instances.entry(target).or_default();
        for id in std::mem::take(&mut instance.superseded_processes) {
            self.finish_host(id, Outcome::Died);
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
