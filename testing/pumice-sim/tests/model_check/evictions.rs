//! Which processes an eviction ends: two successive incarnations in one zone, and two gateways.
//!
//! The order names the zone, and is given at the first gateway while only the earlier incarnation has started.
//! The guard of [`Action::Answer`] is the assumption of `docs/guarantees.md` about clocks.

use stateright::{Model, Property};

use crate::{assert_counterexample, assert_properties};

const LATER_IS_SAFE: &str = "no later incarnation is evicted";
const EARLIER_IS_FENCED: &str = "a gateway with the eviction serves no incarnation that it names";
const MAX_TIME: u8 = 5;
/// An answer takes up to this long, so an epoch may precede its start by as much.
const MAX_DELAY: u8 = 1;
const MARGIN: u8 = 1;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Rule {
    /// An unknown incarnation is evicted by its start, if that precedes the order by a margin.
    StartIsCompared,
    StartHasMargin,
    BoundCoversKnownEpoch,
    /// The receiver of an eviction takes the sender's cluster time.
    EvictionCarriesTime,
    /// A heartbeat is checked, and not only the entries that exist when the eviction arrives.
    HeartbeatIsChecked,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Gateway {
    /// How far its cluster time is behind the true time.
    lag: u8,
    has_eviction: bool,
    /// Indexed by incarnation.
    is_served: [bool; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    started_at: Option<u8>,
    epoch: Option<u8>,
    is_fenced: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    time: u8,
    gateways: [Gateway; 2],
    processes: [Process; 2],
    /// The time and the bound of the order.
    eviction: Option<(u8, u8)>,
    /// Whether the ordering gateway knew the earlier incarnation.
    was_known: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Tick,
    Start(usize),
    /// A gateway's answer, with this delay, fixes an incarnation's epoch.
    Answer(usize, usize, u8),
    Heartbeat(usize, usize),
    Order,
    Deliver,
    /// The second gateway restarts empty, with a clock that is behind.
    Restart,
}

struct Evictions {
    omitted_rule: Option<Rule>,
}

impl Evictions {
    fn has_rule(&self, rule: Rule) -> bool {
        self.omitted_rule != Some(rule)
    }

    fn is_covered(&self, state: &State, gateway: usize, index: usize) -> bool {
        let (process, lag) = (state.processes[index], state.gateways[gateway].lag);
        let margin = MARGIN * u8::from(self.has_rule(Rule::StartHasMargin));
        (state.eviction.zip(process.epoch.zip(process.started_at))).is_some_and(
            |((ordered_at, bound), (epoch, started_at))| {
                epoch < bound
                    || self.has_rule(Rule::StartIsCompared)
                        && started_at + margin < ordered_at + lag
            },
        )
    }

    fn apply_eviction(&self, state: &mut State, gateway: usize) {
        state.gateways[gateway].has_eviction = true;
        for index in 0..2 {
            if state.gateways[gateway].is_served[index] && self.is_covered(state, gateway, index) {
                state.gateways[gateway].is_served[index] = false;
                state.processes[index].is_fenced = true;
            }
        }
    }
}

impl Model for Evictions {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Restart);
        actions.extend((state.time < MAX_TIME).then_some(Action::Tick));
        actions.push(state.eviction.map_or(Action::Order, |_| Action::Deliver));
        for (index, process) in state.processes.iter().enumerate() {
            // A replacement starts over a round trip after its predecessor.
            let may_start = match (index, state.processes[0].started_at) {
                (0, _) => state.eviction.is_none(),
                (_, time) => {
                    state.eviction.is_some()
                        && time.is_none_or(|time| state.time > time + 2 * MAX_DELAY)
                }
            };
            for (gateway, own) in state.gateways.iter().enumerate() {
                match (process.started_at, process.epoch) {
                    (None, _) => actions.extend(may_start.then_some(Action::Start(index))),
                    (_, None) if own.lag == 0 || own.has_eviction => actions
                        .extend((0..=MAX_DELAY).map(|delay| Action::Answer(gateway, index, delay))),
                    (_, None) => {}
                    _ => actions.push(Action::Heartbeat(gateway, index)),
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Tick => state.time += 1,
            Action::Start(index) => state.processes[index].started_at = Some(state.time),
            Action::Answer(gateway, index, delay) => {
                let process = &mut state.processes[index];
                process.epoch = Some(
                    process
                        .started_at?
                        .saturating_sub(state.gateways[gateway].lag + delay),
                );
            }
            Action::Heartbeat(gateway, index) => {
                let is_refused = state.gateways[gateway].has_eviction
                    && self.has_rule(Rule::HeartbeatIsChecked)
                    && self.is_covered(&state, gateway, index);
                state.gateways[gateway].is_served[index] = !is_refused;
                state.processes[index].is_fenced |= is_refused;
            }
            Action::Order => {
                state.was_known = state.gateways[0].is_served[0];
                let bound = (state.processes[0].epoch)
                    .filter(|_| state.was_known && self.has_rule(Rule::BoundCoversKnownEpoch))
                    .map_or(0, |epoch| epoch + 1);
                state.eviction = Some((state.time, bound));
                self.apply_eviction(&mut state, 0);
            }
            Action::Deliver => {
                if self.has_rule(Rule::EvictionCarriesTime) {
                    state.gateways[1].lag = state.gateways[1].lag.min(MAX_DELAY);
                }
                self.apply_eviction(&mut state, 1);
            }
            Action::Restart => {
                state.gateways[1] = Gateway {
                    lag: 2,
                    ..Gateway::default()
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(LATER_IS_SAFE, |_, state: &State| {
                !state.processes[1].is_fenced
            }),
            Property::always(EARLIER_IS_FENCED, |_, state: &State| {
                let is_old = (state.eviction.zip(state.processes[0].started_at))
                    .is_some_and(|((ordered_at, _), started_at)| started_at + MARGIN < ordered_at);
                !(state.was_known || is_old)
                    || (state.gateways.iter()).all(|own| !(own.has_eviction && own.is_served[0]))
            }),
            Property::sometimes(
                "a replacement is served after its predecessor is fenced",
                |_, state: &State| {
                    state.processes[0].is_fenced
                        && (state.gateways.iter()).all(|own| own.has_eviction && own.is_served[1])
                },
            ),
        ]
    }
}

#[test]
fn eviction_ends_exactly_the_earlier_incarnation() {
    assert_properties(Evictions { omitted_rule: None });
}

#[test]
fn each_rule_of_an_eviction_is_needed() {
    for (rule, property) in [
        (Rule::StartHasMargin, LATER_IS_SAFE),
        (Rule::EvictionCarriesTime, LATER_IS_SAFE),
        (Rule::StartIsCompared, EARLIER_IS_FENCED),
        (Rule::BoundCoversKnownEpoch, EARLIER_IS_FENCED),
        (Rule::HeartbeatIsChecked, EARLIER_IS_FENCED),
    ] {
        let omitted_rule = Some(rule);
        assert_counterexample(Evictions { omitted_rule }, property);
    }
}
