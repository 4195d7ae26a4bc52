//! When each event really had its full effect.

use pumice_check::{Action, Fault, Micros, NEVER, Operation, Role};
use pumice_workload::{Notice, Plan};

#[derive(Clone, Copy, Debug, Default)]
struct Times {
    /// The signal was sent, or the life had ended.
    stopped_at: Option<Micros>,
    /// The successor was ready, or the flows were damaged.
    applied_at: Option<Micros>,
}

/// No event has an effect before its scheduled time, so only its completion is observed.
#[derive(Debug)]
pub(super) struct FaultLog {
    times: Vec<Times>,
}

impl FaultLog {
    pub fn new(plan: &Plan) -> Self {
        Self {
            times: vec![Times::default(); plan.schedule.events().len()],
        }
    }

    pub fn note_stopped(&mut self, Notice { event, at }: Notice) {
        let stopped_at = &mut self.times[event].stopped_at;
        *stopped_at = (*stopped_at).max(Some(at));
    }

    pub fn note_applied(&mut self, Notice { event, at }: Notice) {
        let applied_at = &mut self.times[event].applied_at;
        *applied_at = (*applied_at).max(Some(at));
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
