//! When each gateway and endpoint runs, is paused and is isolated, according to the schedule.

use std::collections::BTreeMap;
use std::ops::Range;

use pumice_check::{Action, Endpoint, Micros, NEVER, Operation, Role, Schedule, Target};
use pumice_wire::EndpointId;

/// One run of a gateway or an endpoint, from an empty state to its departure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lifetime {
    /// The target and the generation.
    pub endpoint: Endpoint,
    /// The index of the event that starts it, or `None` if it runs before the load starts.
    pub start_event: Option<usize>,
    /// When it starts.
    pub start: Micros,
    /// The index of the event that ends it.
    pub end_event: Option<usize>,
    /// When it is killed or starts to drain, or [`NEVER`].
    pub end: Micros,
    /// Whether it ends by `drain`.
    pub is_drained: bool,
    /// How often the target has moved to a new underlay address.
    pub address_index: u32,
    /// The identifier of an inside endpoint, and 0 for any other role.
    pub endpoint_id: EndpointId,
}

#[derive(Clone, Debug, Default)]
struct TargetHistory {
    lifetimes: Vec<Lifetime>,
    pauses: Vec<Range<Micros>>,
    isolations: Vec<Range<Micros>>,
}

/// The scheduled state of every target at every time.
#[derive(Clone, Debug, Default)]
pub struct Timeline {
    targets: BTreeMap<Target, TargetHistory>,
    /// The holder of identifier `index + 1`.
    identifier_holders: Vec<Target>,
}

impl Timeline {
    /// Replays the events of `schedule`.
    pub fn new(schedule: &Schedule) -> Self {
        let cluster = &schedule.scenario().cluster;
        let mut timeline = Self::default();
        // Identifier 1 is then the group's own, which no endpoint has.
        (timeline.identifier_holders).extend(
            cluster
                .group_credential
                .then_some(Target::new(Role::Gateway, 0)),
        );
        for (role, count) in [
            (Role::Gateway, cluster.gateways),
            (Role::Backend, cluster.backends),
            (Role::Client, cluster.clients),
            (Role::Server, cluster.servers),
        ] {
            for index in 0..count {
                timeline.start_lifetime(Target::new(role, index), Action::Add, None, 0);
            }
        }
        for (index, event) in schedule.events().iter().enumerate() {
            if let Operation::Process { action, target } = event.operation {
                timeline.apply_action(target, action, index, event.at);
            }
        }
        timeline
    }

    fn apply_action(&mut self, target: Target, action: Action, event: usize, at: Micros) {
        let history = self.targets.entry(target).or_default();
        let running_lifetime = history
            .lifetimes
            .last_mut()
            .filter(|lifetime| lifetime.end == NEVER);
        match action {
            Action::Pause if running_lifetime.is_some() => open_span(&mut history.pauses, at),
            Action::Pause => {}
            Action::Resume => close_span(&mut history.pauses, at),
            Action::Isolate => open_span(&mut history.isolations, at),
            Action::Heal => close_span(&mut history.isolations, at),
            _ => {
                if let Some(lifetime) = running_lifetime {
                    (lifetime.end, lifetime.end_event) = (at, Some(event));
                    lifetime.is_drained = action == Action::Drain;
                }
                close_span(&mut history.pauses, at);
                if !matches!(action, Action::Kill | Action::Drain) {
                    self.start_lifetime(target, action, Some(event), at);
                }
            }
        }
    }

    fn start_lifetime(&mut self, target: Target, action: Action, event: Option<usize>, at: Micros) {
        let lifetimes = &mut self.targets.entry(target).or_default().lifetimes;
        let previous = lifetimes.last();
        let endpoint_id = match previous {
            _ if !matches!(target.role, Role::Backend | Role::Client) => EndpointId::OUTSIDE,
            Some(previous) if action != Action::Replace => previous.endpoint_id,
            _ => {
                self.identifier_holders.push(target);
                EndpointId(self.identifier_holders.len() as u32)
            }
        };
        let move_count = u32::from(action == Action::Move);
        lifetimes.push(Lifetime {
            endpoint: Endpoint {
                target,
                generation: lifetimes.len() as u32,
            },
            start_event: event,
            start: at,
            end_event: None,
            end: NEVER,
            is_drained: false,
            address_index: previous.map_or(0, |lifetime| lifetime.address_index + move_count),
            endpoint_id,
        });
    }

    /// Yields every target that ever runs, ordered by role and index. Devices are not targets.
    pub fn iter_targets(&self) -> impl Iterator<Item = Target> + '_ {
        self.targets.keys().copied()
    }

    /// Returns the lifetimes of `target`, indexed by generation.
    pub fn get_lifetimes(&self, target: Target) -> &[Lifetime] {
        self.targets
            .get(&target)
            .map_or(&[], |entry| &entry.lifetimes)
    }

    /// Returns the last lifetime of `target` that starts no later than `time`. It may have ended.
    pub fn find_latest_lifetime(&self, target: Target, time: Micros) -> Option<&Lifetime> {
        let lifetimes = self.get_lifetimes(target);
        lifetimes[..lifetimes.partition_point(|lifetime| lifetime.start <= time)].last()
    }

    /// Returns the spans in which `target` is paused, in order.
    pub fn get_pauses(&self, target: Target) -> &[Range<Micros>] {
        self.targets.get(&target).map_or(&[], |entry| &entry.pauses)
    }

    /// Returns the spans in which `target` is isolated, in order.
    pub fn get_isolations(&self, target: Target) -> &[Range<Micros>] {
        (self.targets.get(&target)).map_or(&[], |entry| &entry.isolations)
    }

    /// Whether `target` is paused at `time`.
    pub fn is_paused(&self, target: Target, time: Micros) -> bool {
        contains_time(self.get_pauses(target), time)
    }

    /// Returns the target whose credential has `endpoint_id`.
    pub fn find_identifier_holder(&self, endpoint_id: EndpointId) -> Option<Target> {
        let index = (endpoint_id.0 as usize).checked_sub(1)?;
        self.identifier_holders.get(index).copied()
    }
}

/// Whether one of the ordered, disjoint `spans` contains `time`.
pub(crate) fn contains_time(spans: &[Range<Micros>], time: Micros) -> bool {
    let index = spans.partition_point(|span| span.end <= time);
    spans.get(index).is_some_and(|span| span.start <= time)
}

fn open_span(spans: &mut Vec<Range<Micros>>, at: Micros) {
    if spans.last().is_none_or(|span| span.end != NEVER) {
        spans.push(at..NEVER);
    }
}

fn close_span(spans: &mut [Range<Micros>], at: Micros) {
    if let Some(span) = spans.last_mut().filter(|span| span.end == NEVER) {
        span.end = at;
    }
}
