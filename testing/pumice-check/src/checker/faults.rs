//! The fault log, indexed by target.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::{
    Action, Command, Endpoint, Fault, Micros, NEVER, Operation, Role, RunLog, SECOND, Target,
};

pub(crate) type Span = Range<Micros>;

/// A logged action on a target.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Transition {
    pub action: Action,
    pub started_at: Micros,
    pub finished_at: Micros,
}

/// One generation of a target.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Lifetime {
    pub start: Transition,
    pub stop: Option<Transition>,
    pub evicted_at: Option<Micros>,
}

const FIRST_LIFETIME: Lifetime = Lifetime {
    start: Transition {
        action: Action::Add,
        started_at: 0,
        finished_at: 0,
    },
    stop: None,
    evicted_at: None,
};

#[derive(Debug, Default)]
struct TargetFaults {
    lifetimes: Vec<Lifetime>,
    pauses: Vec<Span>,
    isolations: Vec<Span>,
    /// Spans without a running process.
    downtimes: Vec<Span>,
}

impl TargetFaults {
    fn apply_transition(&mut self, transition: Transition) {
        let Transition {
            action,
            started_at,
            finished_at,
        } = transition;
        match action {
            Action::Pause => open_span(&mut self.pauses, started_at),
            Action::Resume => close_span(&mut self.pauses, finished_at),
            Action::Isolate => open_span(&mut self.isolations, started_at),
            Action::Heal => close_span(&mut self.isolations, finished_at),
            Action::Drain if finished_at >= NEVER => {}
            _ => {
                if let Some(lifetime) = self.lifetimes.last_mut() {
                    lifetime.stop.get_or_insert(transition);
                }
                close_span(&mut self.pauses, finished_at);
                let absent_from = if action == Action::Drain {
                    finished_at
                } else {
                    started_at
                };
                open_span(&mut self.downtimes, absent_from);
                if !matches!(action, Action::Kill | Action::Drain) {
                    close_span(&mut self.downtimes, finished_at);
                    self.lifetimes.push(Lifetime {
                        start: transition,
                        ..FIRST_LIFETIME
                    });
                }
            }
        }
    }

    fn iter_outages(&self) -> impl Iterator<Item = &Span> {
        self.pauses.iter().chain(&self.isolations)
    }
}

fn open_span(spans: &mut Vec<Span>, start: Micros) {
    if spans.last().is_none_or(|span| span.end < NEVER) {
        spans.push(start..NEVER);
    }
}

fn close_span(spans: &mut [Span], end: Micros) {
    if let Some(span) = spans.last_mut().filter(|span| span.end == NEVER) {
        span.end = end;
    }
}

fn overlaps(span: &Span, window: &Span) -> bool {
    span.start <= window.end && span.end > window.start
}

/// Sorts `spans` and joins those that are at most `gap` apart.
pub(crate) fn join_spans(mut spans: Vec<Span>, gap: Micros) -> Vec<Span> {
    spans.sort_unstable_by_key(|span| span.start);
    spans.dedup_by(|next, joined| {
        let is_adjacent = next.start <= joined.end + gap;
        if is_adjacent {
            joined.end = joined.end.max(next.end);
        }
        is_adjacent
    });
    spans
}

#[derive(Debug)]
pub(crate) struct FaultIndex {
    /// Only targets that some fault names.
    targets: BTreeMap<Target, TargetFaults>,
    /// The faults that select flows, in time order.
    pub flow_faults: Vec<Fault>,
    /// Spans in which no gateway was running and reachable.
    cluster_outages: Vec<Span>,
    /// Spans in which no gateway with the cluster secret was running and reachable.
    survivor_outages: Vec<Span>,
}

impl FaultIndex {
    pub(crate) fn new(log: &RunLog) -> Self {
        Self::with_foreign_gateway(log, None)
    }

    /// Like [`Self::new`], but `foreign_gateway` is no survivor for the 2 s bounds during its span.
    pub(crate) fn with_foreign_gateway(
        log: &RunLog,
        foreign_gateway: Option<&(Target, Span)>,
    ) -> Self {
        let mut faults = log.faults.clone();
        faults.sort_by_key(|fault| fault.started_at);
        for fault in &mut faults {
            fault.started_at = fault.started_at.saturating_sub(log.clock_tolerance);
            fault.finished_at = fault.finished_at.saturating_add(log.clock_tolerance);
        }
        let cluster = &log.scenario.cluster;
        let mut targets = BTreeMap::<Target, TargetFaults>::new();
        for &Fault {
            ref operation,
            started_at,
            finished_at,
        } in &faults
        {
            if let Operation::Command(Command::Evict {
                targets: evicted, ..
            }) = operation
            {
                for target in evicted {
                    if let Some(lifetime) = targets
                        .get_mut(target)
                        .and_then(|faults| faults.lifetimes.last_mut())
                    {
                        lifetime.evicted_at.get_or_insert(started_at);
                    }
                }
            }
            let &Operation::Process { action, target } = operation else {
                continue;
            };
            let is_added = match target.role {
                Role::Gateway => target.index >= cluster.gateways,
                Role::Backend => target.index >= cluster.backends,
                _ => false,
            };
            let target_faults = targets.entry(target).or_insert_with(|| {
                let mut initial = TargetFaults::default();
                match is_added {
                    true => open_span(&mut initial.downtimes, 0),
                    false => initial.lifetimes.push(FIRST_LIFETIME),
                }
                initial
            });
            let finished_at = finished_at.min(NEVER);
            target_faults.apply_transition(Transition {
                action,
                started_at,
                finished_at,
            });
        }
        faults.retain(|fault| fault.operation.is_flow_fault());
        let cluster_outages = find_cluster_outages(&targets, cluster.gateways, None);
        let survivor_outages = find_cluster_outages(&targets, cluster.gateways, foreign_gateway);
        Self {
            targets,
            flow_faults: faults,
            cluster_outages,
            survivor_outages,
        }
    }

    /// Yields the targets of `role` that some fault names.
    pub(crate) fn iter_targets(&self, role: Role) -> impl Iterator<Item = Target> {
        let range = Target::new(role, 0)..=Target::new(role, u32::MAX);
        self.targets.range(range).map(|(&target, _)| target)
    }

    pub(crate) fn has_faults(&self, target: Target) -> bool {
        self.targets.contains_key(&target)
    }

    /// Returns the lifetimes of `target`, indexed by generation.
    pub(crate) fn get_lifetimes(&self, target: Target) -> &[Lifetime] {
        self.targets
            .get(&target)
            .map_or(&[FIRST_LIFETIME], |faults| &faults.lifetimes)
    }

    /// Returns the fault that stopped `endpoint`.
    pub(crate) fn get_stop(&self, endpoint: Endpoint) -> Option<Transition> {
        self.get_lifetimes(endpoint.target)
            .get(endpoint.generation as usize)?
            .stop
    }

    /// Whether `target` was paused or isolated at some time in `window`.
    pub(crate) fn has_outage(&self, target: Target, window: &Span) -> bool {
        let faults = self.targets.get(&target);
        faults.is_some_and(|faults| faults.iter_outages().any(|span| overlaps(span, window)))
    }

    /// Whether `target` was still paused or isolated when the run ended.
    pub(crate) fn has_final_outage(&self, target: Target) -> bool {
        self.has_outage(target, &(NEVER - 1..NEVER))
    }

    /// Whether `target` was paused, isolated or not running at some time in `window`.
    pub(crate) fn was_unavailable(&self, target: Target, window: &Span) -> bool {
        self.targets.get(&target).is_some_and(|faults| {
            let mut spans = faults.iter_outages().chain(&faults.downtimes);
            spans.any(|span| overlaps(span, window))
        })
    }

    pub(crate) fn has_survivor_outage(&self, window: &Span) -> bool {
        self.survivor_outages
            .iter()
            .any(|span| overlaps(span, window))
    }

    /// Whether the path between `ends` was down for about `user_timeout`, overlapping `window`. The
    /// promises assume that it is not. Recovery needs up to 2 s after the path returns, so outages
    /// that close together, and one that much shorter, count too.
    pub(crate) fn has_long_outage(
        &self,
        ends: impl IntoIterator<Item = Target>,
        window: &Span,
        user_timeout: Micros,
    ) -> bool {
        let recovery_time = (2 * SECOND).min(user_timeout / 4);
        let spans = (ends
            .into_iter()
            .filter_map(|target| self.targets.get(&target)))
        .flat_map(TargetFaults::iter_outages)
        .chain(&self.cluster_outages);
        join_spans(spans.cloned().collect(), recovery_time)
            .iter()
            .any(|span| {
                overlaps(span, window)
                    && span.end.saturating_sub(span.start) + recovery_time >= user_timeout
            })
    }
}

fn find_cluster_outages(
    targets: &BTreeMap<Target, TargetFaults>,
    initial_count: u32,
    foreign_gateway: Option<&(Target, Span)>,
) -> Vec<Span> {
    let mut available_count = i64::from(initial_count);
    let mut changes = Vec::new();
    for (target, faults) in targets
        .iter()
        .filter(|(target, _)| target.role == Role::Gateway)
    {
        available_count += i64::from(target.index >= initial_count);
        let foreign_span =
            foreign_gateway.and_then(|(gateway, span)| (gateway == target).then_some(span));
        let spans = faults
            .iter_outages()
            .chain(&faults.downtimes)
            .chain(foreign_span)
            .cloned()
            .collect();
        for span in join_spans(spans, 0) {
            changes.extend([(span.start, -1), (span.end, 1)]);
        }
    }
    changes.sort_unstable();
    let mut outages = Vec::new();
    for (at, change) in changes {
        available_count += change;
        match available_count {
            0 => open_span(&mut outages, at),
            _ => close_span(&mut outages, at),
        }
    }
    outages
}
