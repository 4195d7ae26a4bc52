//! When each event really had its full effect.

use std::collections::BTreeSet;

use pumice_check::{Action, Fault, Micros, NEVER, Operation, Role};
use pumice_workload::{Notice, Plan};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Times {
    /// The signal was sent, or the lifetime had ended.
    pub stopped_at: Option<Micros>,
    /// The successor was ready, or the flows were damaged.
    pub applied_at: Option<Micros>,
}

/// No event has an effect before its scheduled time, so only its completion is observed.
#[derive(Debug)]
pub(super) struct FaultLog {
    times: Vec<Times>,
    /// The events with observations of this machine that the others have not been told.
    changed_events: BTreeSet<usize>,
}

impl FaultLog {
    pub fn new(plan: &Plan) -> Self {
        Self {
            times: vec![Times::default(); plan.schedule.events().len()],
            changed_events: BTreeSet::new(),
        }
    }

    pub fn record_stop(&mut self, Notice { event, at }: Notice) {
        let stopped_at = &mut self.times[event].stopped_at;
        *stopped_at = (*stopped_at).max(Some(at));
        self.changed_events.insert(event);
    }

    pub fn record_application(&mut self, Notice { event, at }: Notice) {
        let applied_at = &mut self.times[event].applied_at;
        *applied_at = (*applied_at).max(Some(at));
        self.changed_events.insert(event);
    }

    /// Adds what another machine observed of `event`.
    pub fn merge_times(&mut self, event: usize, other: Times) {
        if let Some(times) = self.times.get_mut(event) {
            times.stopped_at = times.stopped_at.max(other.stopped_at);
            times.applied_at = times.applied_at.max(other.applied_at);
        }
    }

    /// Yields the events that this machine has observed since the last call.
    pub fn drain_changes(&mut self) -> impl Iterator<Item = (usize, Times)> {
        let events = std::mem::take(&mut self.changed_events);
        events.into_iter().map(|event| (event, self.times[event]))
    }

    /// Returns the faults among the first `event_count` events. A successor that never reported,
    /// because it was cut off or killed first, counts as ready one `lease` after its start.
    pub fn list_faults(&self, plan: &Plan, event_count: usize, lease: Micros) -> Vec<Fault> {
        let events = plan
            .schedule
            .events()
            .iter()
            .zip(&self.times)
            .take(event_count);
        let faults = events.filter_map(|(event, times)| {
            let stopped_at = times.stopped_at.unwrap_or(event.at);
            let finished_at = match event.operation {
                Operation::Burst(_) => return None,
                Operation::Process {
                    action: Action::Drain,
                    target,
                } if target.role == Role::Gateway => times.stopped_at.unwrap_or(NEVER),
                Operation::Process {
                    action: Action::Add | Action::Restart | Action::Move | Action::Replace,
                    ..
                } => times.applied_at.unwrap_or(stopped_at + lease),
                _ => times.applied_at.unwrap_or(stopped_at),
            };
            Some(Fault {
                operation: event.operation.clone(),
                started_at: event.at,
                finished_at: finished_at.max(stopped_at),
            })
        });
        faults.collect()
    }
}
