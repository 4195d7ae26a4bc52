//! How much of the scheduled load was offered and accepted, which decides `valid`.

use std::collections::BTreeSet;

use super::Checker;
use super::faults::FaultIndex;
use super::losses::ClassifiedEnd;
use crate::{
    Action, Burst, Direction, ExchangeKind, ExchangeRecord, FlowId, Micros, NEVER, Operation,
    Outcome, Role, RunLog, SECOND, Schedule, Summary,
};

/// A killed process loses the records of its last second, and its flows need time to connect.
const KILL_MARGIN: Micros = 2 * SECOND;

/// A burst in which every live flow of its range takes part. Others are checked by their `count`.
pub(super) struct UnconditionalBurst<'a> {
    at: Micros,
    burst: &'a Burst,
}

pub(super) fn list_unconditional_bursts(schedule: &Schedule) -> Vec<UnconditionalBurst<'_>> {
    (schedule.events().iter())
        .filter_map(|event| match &event.operation {
            Operation::Burst(burst) if burst.via.is_empty() => Some(UnconditionalBurst {
                at: event.at,
                burst,
            }),
            _ => None,
        })
        .collect()
}

/// Whether a fault had stopped, or was about to stop, the opener of `flow` at its open time.
fn is_opener_stopped(schedule: &Schedule, faults: &FaultIndex, flow: FlowId) -> bool {
    let lifetimes = faults.get_lifetimes(schedule.get_opener(flow));
    lifetimes.iter().enumerate().any(|(generation, lifetime)| {
        lifetime.stop.is_some_and(|stop| {
            let restarted_at = lifetimes
                .get(generation + 1)
                .map_or(NEVER, |next| next.start.finished_at);
            let span = stop.started_at.saturating_sub(KILL_MARGIN)..=restarted_at;
            span.contains(&schedule.get_open_time(flow))
        })
    })
}

impl Checker<'_> {
    pub(super) fn count_offered_flow(&mut self, opener: &ClassifiedEnd) {
        if is_opener_stopped(self.schedule, self.faults, opener.flow) {
            return;
        }
        let is_allowed_refusal = opener.record.outcome == Outcome::Refused
            && self.schedule.get_class(opener.flow).allow_refused;
        let load = &mut self.summary.classes[opener.flow.class()].load;
        load.offered_flows += 1;
        load.accepted_flows +=
            u64::from(opener.record.established_at.is_some() || is_allowed_refusal);
    }

    pub(super) fn count_offered_exchanges(
        &mut self,
        end: &ClassifiedEnd,
        exchanges: &[ExchangeRecord],
    ) {
        let (flow, record) = (end.flow, end.record);
        let Some(established_at) = record.established_at.filter(|_| end.own_stop.is_none()) else {
            return;
        };
        let live_limit = end.get_live_limit();
        let mut scheduled_count = (self.bursts.iter())
            .filter(|UnconditionalBurst { at, burst }| {
                burst.flows.contains(flow)
                    && !self.schedule.get_class(flow).is_short()
                    && burst.initiator.get_side(flow) == record.side
                    && established_at < *at
                    && at + burst.over < live_limit
            })
            .count() as u64;
        if self.schedule.get_initiator(flow) == record.side {
            scheduled_count += u64::from(end.loss.is_none() && !end.is_abandoned())
                + self
                    .schedule
                    .count_periodic_exchanges(flow, established_at, live_limit);
        }
        let offered = exchanges
            .iter()
            .filter(|exchange| exchange.kind != ExchangeKind::Sweep);
        let load = &mut self.summary.classes[flow.class()].load;
        load.scheduled_exchanges += scheduled_count;
        load.offered_exchanges += scheduled_count.min(offered.count() as u64);
    }
}

/// Returns each way in which the merged `summary` falls short of the scheduled load.
pub(crate) fn list_shortfalls(schedule: &Schedule, summary: &Summary) -> Vec<String> {
    let faults = FaultIndex::new(&summary.log);
    let mut shortfalls = Vec::new();
    let mut require_99_percent = |actual: u64, scheduled: u64, subject: &str| {
        if actual * 100 < scheduled * 99 {
            shortfalls.push(format!("only {actual} of {scheduled} {subject}"));
        }
    };
    let (mut offered_flows, mut scheduled_flows) = (0, 0);
    let (mut offered_exchanges, mut scheduled_exchanges) = (0, 0);
    for (index, class) in summary.classes.iter().enumerate() {
        let flow_count = count_required_flows(schedule, &faults, index);
        let name = &schedule.scenario().flows[index].name;
        require_99_percent(
            class.load.accepted_flows,
            flow_count,
            &format!("flows of class {name:?} were established"),
        );
        scheduled_flows += flow_count;
        offered_flows += class.load.offered_flows;
        scheduled_exchanges += class.load.scheduled_exchanges;
        offered_exchanges += class.load.offered_exchanges;
    }
    require_99_percent(
        offered_flows,
        scheduled_flows,
        "scheduled flows were offered",
    );
    require_99_percent(
        offered_exchanges,
        scheduled_exchanges,
        "scheduled exchanges were offered",
    );

    for (index, event) in (0..).zip(schedule.events()) {
        let found_count = summary
            .bursts
            .get(&index)
            .map_or(0, |burst| burst.flow_count);
        if let Operation::Burst(Burst {
            count: Some(count), ..
        }) = event.operation
            && found_count < count
        {
            let source_index = event.source_index;
            shortfalls.push(format!(
                "the burst of events[{source_index}] found {found_count} of its {count} flows"
            ));
        }
    }
    shortfalls.extend(list_skipped_faults(schedule, &summary.log));
    shortfalls
}

/// A run that skipped a fault tested less than its scenario says. Actions that may have nothing to
/// change, such as a second `kill` or a `resume`, need not be logged.
fn list_skipped_faults(schedule: &Schedule, log: &RunLog) -> impl Iterator<Item = String> {
    let get_required = |operation: &Operation| match *operation {
        Operation::Process {
            action:
                action @ (Action::Kill | Action::Restart | Action::Move | Action::Replace | Action::Add),
            target,
        } => Some((action, target)),
        _ => None,
    };
    let mut skipped: BTreeSet<_> = schedule
        .events()
        .iter()
        .filter_map(|event| get_required(&event.operation))
        .collect();
    for logged in log
        .faults
        .iter()
        .filter_map(|fault| get_required(&fault.operation))
    {
        skipped.remove(&logged);
    }
    (skipped.into_iter()).map(|(action, target)| {
        format!("`{action}` of {target} is scheduled but not in the fault log")
    })
}

/// Counts the flows of `class` whose opener was running.
fn count_required_flows(schedule: &Schedule, faults: &FaultIndex, class: usize) -> u64 {
    let flow_count = schedule.get_flow_count(class);
    if schedule.scenario().flows[class].direction == Direction::Inbound {
        return flow_count;
    }
    let client_count = schedule.scenario().cluster.clients as usize;
    let excluded = (faults.iter_targets(Role::Client))
        .flat_map(|client| (client.index.into()..flow_count).step_by(client_count))
        .filter(|&index| is_opener_stopped(schedule, faults, FlowId::new(class, index)));
    flow_count.saturating_sub(excluded.count() as u64)
}
