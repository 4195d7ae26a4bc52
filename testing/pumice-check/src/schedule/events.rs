//! Expansion of `[[events]]`: repetitions, `any`, and the existence of each target.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::get_end_time;
use crate::random::{Purpose, draw_bits, scale_bits};
use crate::scenario::Table;
use crate::{
    Action, Cluster, DamageMode, Event, FlowId, Initiator, MAX_ENDPOINTS, MAX_EVENTS, MAX_GATEWAYS,
    Micros, Role, Scenario, ScenarioError, Sides, Target, TargetPattern, to_micros,
};

/// One occurrence of an event, with one target.
#[derive(Clone, Debug, PartialEq)]
pub struct ScheduledEvent {
    /// When it is due.
    pub at: Micros,
    /// The index into `scenario.events`.
    pub source_index: usize,
    /// What happens.
    pub operation: Operation,
}

/// What an event or a logged fault does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// An action on one gateway or endpoint.
    Process {
        /// Never a flow action.
        action: Action,
        /// Its subject.
        target: Target,
    },
    /// One exchange on each selected flow.
    Burst(Burst),
    /// Damage to the backups of the flows that are live at that time.
    DamageBackups {
        /// The flows.
        flows: FlowRange,
        /// The ends whose copy is damaged.
        sides: Sides,
        /// The kind of damage.
        mode: DamageMode,
    },
    /// An abort of the flows that are live at that time.
    Forget {
        /// The flows.
        flows: FlowRange,
        /// The ends that abort.
        sides: Sides,
        /// Whether the action is `abort`, rather than the silent `forget`.
        sends_reset: bool,
    },
    /// The devices of the flows that are live at that time never send or answer again.
    Vanish(FlowRange),
    /// A command that an operator gives to the cluster.
    Command(Command),
}

/// What an operator tells the gateways. None of them excuses anything.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Command {
    /// An eviction of targets that have stopped.
    Evict {
        /// One target, or all those of `zone`.
        targets: Vec<Target>,
        /// Set if the event names a zone.
        zone: Option<u32>,
    },
    /// A change of the cluster configuration, with the number of earlier ones.
    Reconfigure(u32),
    /// A step of a rotation of the cluster secret.
    RotateSecret(RotationStep),
}

/// The steps of one rotation, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RotationStep {
    /// Gateways accept the next secret.
    Add,
    /// It becomes their cluster secret.
    Activate,
    /// Inside endpoints get credentials from it.
    Renew,
    /// Gateways drop the previous secret.
    Retire,
}

impl Operation {
    /// Whether this is a fault that endpoints apply to some of their flows.
    pub fn is_flow_fault(&self) -> bool {
        self.get_flows().is_some() && !matches!(self, Self::Burst(_))
    }

    /// Returns the flows that a flow action selects from.
    pub fn get_flows(&self) -> Option<&FlowRange> {
        match self {
            Self::Process { .. } | Self::Command(_) => None,
            Self::Burst(Burst { flows, .. })
            | Self::DamageBackups { flows, .. }
            | Self::Forget { flows, .. }
            | Self::Vanish(flows) => Some(flows),
        }
    }
}

/// Consecutive flows of one class.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FlowRange {
    /// The index into `scenario.flows`.
    pub class: usize,
    /// The flow indices.
    pub indices: Range<u64>,
}

impl FlowRange {
    /// Whether `flow` is in the range.
    pub fn contains(&self, flow: FlowId) -> bool {
        flow.class() == self.class && self.indices.contains(&flow.index())
    }
}

/// A burst. Without `via`, every live flow of `flows` takes part. With `via`, `flows` runs from
/// `offset` to the end of the class, and at most `count` of the flows that match take part.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Burst {
    /// The candidates.
    pub flows: FlowRange,
    /// How many flows must take part for the run to be valid.
    pub count: Option<u64>,
    /// The span over which the exchanges start.
    pub over: Micros,
    /// Who sends the requests.
    pub initiator: Initiator,
    /// Gateway indices. Empty selects flows whatever their gateway.
    pub via: Vec<u32>,
}

impl Burst {
    /// Returns the delay after the event of exchange `rank` among `total`.
    pub fn get_delay(&self, rank: u64, total: u64) -> Micros {
        super::scale_span(self.over, rank, total)
    }
}

#[derive(Clone, Copy, Default)]
struct TargetState {
    is_stopped: bool,
    is_paused: bool,
    is_isolated: bool,
    is_evicted: bool,
}

impl TargetState {
    /// Whether `any` may draw this target for `action`.
    fn is_eligible(self, action: Action) -> bool {
        match action {
            Action::Restart | Action::Move | Action::Replace => true,
            Action::Resume => self.is_paused,
            Action::Evict => self.is_stopped && !self.is_evicted,
            Action::Heal => self.is_isolated,
            Action::Pause | Action::Drain => !self.is_stopped && !self.is_paused,
            Action::Isolate => !self.is_stopped && !self.is_isolated,
            _ => !self.is_stopped,
        }
    }

    fn apply_action(&mut self, action: Action) {
        match action {
            Action::Pause | Action::Resume => {
                self.is_paused = action == Action::Pause && !self.is_stopped;
            }
            Action::Isolate | Action::Heal => self.is_isolated = action == Action::Isolate,
            _ => {
                self.is_stopped = matches!(action, Action::Kill | Action::Drain | Action::Evict);
                self.is_evicted = action == Action::Evict;
                self.is_paused = false;
            }
        }
    }
}

/// The targets that exist at one time of the expansion.
struct Topology<'a> {
    cluster: &'a Cluster,
    states: BTreeMap<Target, TargetState>,
    seed: u64,
    draw_count: u64,
}

impl<'a> Topology<'a> {
    fn new(scenario: &'a Scenario) -> Self {
        let cluster = &scenario.cluster;
        let counts = [
            (Role::Gateway, cluster.gateways),
            (Role::Backend, cluster.backends),
            (Role::Client, cluster.clients),
            (Role::Server, cluster.servers),
        ];
        let states = (counts.into_iter())
            .flat_map(|(role, count)| (0..count).map(move |index| Target::new(role, index)))
            .map(|target| (target, TargetState::default()));
        Self {
            cluster,
            states: states.collect(),
            seed: scenario.seed,
            draw_count: 0,
        }
    }

    /// Resolves `patterns` to distinct targets. An `any` without a candidate yields nothing.
    fn resolve_patterns(&mut self, patterns: &[TargetPattern], action: Action) -> Vec<Target> {
        let mut targets = Vec::new();
        for &pattern in patterns {
            match pattern {
                TargetPattern::One(target) => targets.push(target),
                TargetPattern::Zone(zone) => targets.extend(
                    (self.states.keys())
                        .filter(|&&target| self.cluster.find_zone(target) == Some(zone)),
                ),
                TargetPattern::Any(_) => {}
            }
        }
        for &pattern in patterns {
            if let TargetPattern::Any(role) = pattern {
                targets.extend(self.draw_target(role, action, &targets));
            }
        }
        targets
    }

    /// Draws uniformly among the targets of `role` that are eligible and not `taken`.
    fn draw_target(&mut self, role: Role, action: Action, taken: &[Target]) -> Option<Target> {
        let peers = self
            .states
            .range(Target::new(role, 0)..=Target::new(role, u32::MAX));
        let last = peers.clone().next_back().map(|(target, _)| target);
        let indices = last
            .into_iter()
            .chain(taken)
            .filter(|target| target.role == role);
        let index_limit = indices
            .map(|target| target.index.saturating_add(1))
            .max()
            .unwrap_or(0);
        if action == Action::Add {
            return Some(Target::new(role, index_limit));
        }
        let mut draw_below = |bound: u64| {
            self.draw_count += 1;
            scale_bits(
                draw_bits(self.seed, Purpose::AnyTarget, self.draw_count),
                bound,
            )
        };
        let is_candidate = |target: &Target| {
            self.states
                .get(target)
                .is_some_and(|state| state.is_eligible(action))
                && !taken.contains(target)
        };
        // Most targets are usually eligible, so a few direct draws avoid a scan of them all.
        let mut attempts =
            (0..16).map(|_| Target::new(role, draw_below(index_limit.into()) as u32));
        attempts.find(is_candidate).or_else(|| {
            let candidates: Vec<_> = peers
                .map(|(&target, _)| target)
                .filter(is_candidate)
                .collect();
            candidates
                .get(draw_below(candidates.len() as u64) as usize)
                .copied()
        })
    }

    /// Applies `event` to its targets and passes on its operations, or returns why it cannot be applied.
    fn apply_event(
        &mut self,
        event: &Event,
        mut push_operation: impl FnMut(Operation),
    ) -> Result<(), String> {
        let action = event.action;
        if action != Action::Evict {
            for target in self.resolve_patterns(&event.targets, action) {
                self.apply_action(action, target)?;
                push_operation(Operation::Process { action, target });
            }
            return Ok(());
        }
        for &pattern in &event.targets {
            let targets = self.resolve_patterns(&[pattern], action);
            for &target in &targets {
                // An eviction declares its target dead, so the lab makes that true first.
                if self
                    .states
                    .get(&target)
                    .is_some_and(|state| !state.is_stopped)
                {
                    push_operation(Operation::Process {
                        action: Action::Kill,
                        target,
                    });
                }
                self.apply_action(action, target)?;
            }
            let zone = match pattern {
                TargetPattern::Zone(zone) => Some(zone),
                _ => None,
            };
            if !targets.is_empty() {
                push_operation(Operation::Command(Command::Evict { targets, zone }));
            }
        }
        Ok(())
    }

    /// Applies `action` to `target`, or returns why it cannot be applied.
    fn apply_action(&mut self, action: Action, target: Target) -> Result<(), String> {
        let state = self.states.get(&target);
        let is_gateway = target.role == Role::Gateway;
        let limit = if is_gateway {
            MAX_GATEWAYS
        } else {
            MAX_ENDPOINTS
        };
        match action {
            Action::Add if !is_gateway && target.role != Role::Backend => {
                Err(format!("`add` starts gateways and backends, not {target}"))
            }
            Action::Add if target.index >= limit => {
                Err(format!("the index of {target} must be below {limit}"))
            }
            Action::Add if state.is_some_and(|state| !state.is_stopped) => {
                Err(format!("{target} is already running"))
            }
            Action::Move | Action::Replace if is_gateway => {
                Err(format!("`{action}` applies to endpoints, not {target}"))
            }
            Action::Evict if !target.role.is_in_zone() => Err(format!(
                "`evict` applies to gateways and inside endpoints, not {target}"
            )),
            _ if action != Action::Add && state.is_none() => {
                Err(format!("{target} does not exist at that time"))
            }
            _ => {
                self.states.entry(target).or_default().apply_action(action);
                Ok(())
            }
        }
    }
}

pub(super) fn expand_events(
    scenario: &Scenario,
    flow_counts: &[u64],
) -> Result<Vec<ScheduledEvent>, ScenarioError> {
    let mut topology = Topology::new(scenario);
    let mut events = Vec::new();
    let mut reconfigurations = (0..).map(Command::Reconfigure);
    let steps = [
        RotationStep::Add,
        RotationStep::Activate,
        RotationStep::Renew,
        RotationStep::Retire,
    ];
    let mut rotation_steps = steps.into_iter().cycle().map(Command::RotateSecret);
    for (at, source_index) in list_occurrences(scenario)? {
        let event = &scenario.events[source_index];
        let table = Table(format!("events[{source_index}]."));
        let mut push_operation = |operation| {
            events.push(ScheduledEvent {
                at,
                source_index,
                operation,
            })
        };
        let action = event.action;
        let command = match action {
            Action::Reconfigure => reconfigurations.next(),
            Action::RotateSecret => rotation_steps.next(),
            _ => None,
        };
        command
            .into_iter()
            .map(Operation::Command)
            .for_each(&mut push_operation);
        (topology.apply_event(event, &mut push_operation))
            .or_else(|cause| table.require(false, "targets", cause))?;
        let is_selected = |class: &crate::FlowClass| Some(&class.name) == event.flows.as_ref();
        if let Some(class) = scenario.flows.iter().position(is_selected) {
            let mut via = topology.resolve_patterns(&event.via, Action::Restart);
            // A zone contributes only its gateways.
            let is_named = |role| {
                event
                    .via
                    .iter()
                    .any(|pattern| pattern.get_role() == Some(role))
            };
            via.retain(|target| target.role == Role::Gateway || is_named(target.role));
            for target in &via {
                let exists = target.role == Role::Gateway && topology.states.contains_key(target);
                table.require(
                    exists,
                    "via",
                    format_args!("{target} is not a gateway at that time"),
                )?;
            }
            push_operation(build_flow_operation(
                scenario,
                event,
                class,
                flow_counts[class],
                &via,
            ));
        }
        require_event_limit(&table, "targets", events.len() as u64)?;
    }
    Ok(events)
}

fn require_event_limit(table: &Table, key: &str, event_count: u64) -> Result<(), ScenarioError> {
    let cause = format_args!("the scenario expands to more than {MAX_EVENTS} events");
    table.require(event_count <= MAX_EVENTS as u64, key, cause)
}

/// Returns the time and the source index of each occurrence, in order.
fn list_occurrences(scenario: &Scenario) -> Result<Vec<(Micros, usize)>, ScenarioError> {
    let mut occurrences = Vec::new();
    let mut expanded_count = 0_u64;
    for (index, event) in scenario.events.iter().enumerate() {
        let first = to_micros(event.at);
        let last = get_end_time(scenario, event.until);
        let period = event.every.map(to_micros);
        let count = period.map_or(1, |period| (last - first) / period + 1);
        let target_count = event.targets.len().max(1) as u64;
        expanded_count = expanded_count.saturating_add(count.saturating_mul(target_count));
        let key = if period.is_some() { "every" } else { "targets" };
        require_event_limit(&Table(format!("events[{index}].")), key, expanded_count)?;
        occurrences.extend((0..count).map(|rank| (first + rank * period.unwrap_or(0), index)));
    }
    occurrences.sort_unstable();
    Ok(occurrences)
}

fn build_flow_operation(
    scenario: &Scenario,
    event: &Event,
    class: usize,
    flow_count: u64,
    via: &[Target],
) -> Operation {
    let first = event.offset.unwrap_or(0).min(flow_count);
    let count = event.count.filter(|_| via.is_empty()).unwrap_or(flow_count);
    let flows = FlowRange {
        class,
        indices: first..(first + count).min(flow_count),
    };
    let sides = event.side.unwrap_or(Sides::Both);
    match event.action {
        Action::Burst => Operation::Burst(Burst {
            flows,
            count: event.count,
            over: event.over.map_or(0, to_micros),
            initiator: event.initiator.unwrap_or(scenario.flows[class].initiator),
            via: via.iter().map(|target| target.index).collect(),
        }),
        Action::Forget | Action::Abort => Operation::Forget {
            flows,
            sides,
            sends_reset: event.action == Action::Abort,
        },
        Action::Vanish => Operation::Vanish(flows),
        _ => Operation::DamageBackups {
            flows,
            sides,
            mode: event.mode.unwrap_or(DamageMode::Delete),
        },
    }
}
