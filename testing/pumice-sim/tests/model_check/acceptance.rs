//! The acceptance of a new reservation. Operators add one of two reservations for the same tuples at any gateway.
//! Gateways 0 and 1 know each other, and the others join later through any gateway.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{assert_counterexample, assert_properties};

const UNIQUE_TUPLES: &str = "the two reservations never both have a flow";
const GATEWAY_COUNT: usize = 4;
const BOTH_RESERVATIONS: u8 = 0b11;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Rule {
    WaitsForMembers,
    /// Otherwise a majority of the known members suffices.
    WaitsForAllMembers,
    /// Otherwise a gateway that has joined waits only for the gateways that it has met.
    WaitsForPeersOfMembers,
    RestartKeepsTheWait,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Summary {
    /// A bit for each reservation. Both make a conflict, in which neither opens a flow.
    reservations: u8,
    is_accepted: bool,
    /// A bit for each peer that the gateway knows, or 0 if it has not joined.
    members: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    gateways: [Summary; GATEWAY_COUNT],
    /// Each with its sender. Only those with one reservation can contribute to an acceptance.
    summaries: BTreeSet<(usize, Summary)>,
    /// A bit for each reservation that has a flow.
    flows: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Apply(usize, u8),
    /// The first gateway starts, and meets the second.
    Join(usize, usize),
    /// The first gateway gets the copy of the second, and what that has accepted.
    Fetch(usize, usize),
    Accept(usize),
    Restart(usize),
    Open(usize),
}

struct Acceptance {
    removed_rule: Option<Rule>,
}

impl Acceptance {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Any earlier summary may be the latest one that has arrived.
    fn may_accept(&self, state: &State, index: usize) -> bool {
        let own = state.gateways[index];
        let known_members = own.members | 1 << index;
        let has_accepted = |peer: &usize| {
            state.summaries.iter().any(|(sender, summary)| {
                (sender, summary.reservations) == (peer, own.reservations)
                    && (summary.members & !known_members == 0
                        || !self.has_rule(Rule::WaitsForPeersOfMembers)
                        || !self.has_rule(Rule::WaitsForAllMembers))
            })
        };
        let peers = (0..GATEWAY_COUNT).filter(|peer| own.members >> peer & 1 == 1);
        let (count, peer_count) = (peers.filter(has_accepted).count(), own.members.count_ones());
        match self.removed_rule {
            Some(Rule::WaitsForMembers) => true,
            Some(Rule::WaitsForAllMembers) => 2 * (count + 1) > peer_count as usize + 1,
            _ => count == peer_count as usize,
        }
    }
}

impl Model for Acceptance {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        (state.gateways[0].members, state.gateways[1].members) = (0b10, 0b01);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let indexes = || (0..GATEWAY_COUNT).filter(|&index| state.gateways[index].members != 0);
        for index in indexes() {
            actions.extend([Apply(index, 1), Apply(index, 2)]);
            actions.extend([Accept, Restart, Open].map(|create| create(index)));
            actions.extend(indexes().map(|sender| Fetch(index, sender)));
            actions.extend(
                (indexes().count() < GATEWAY_COUNT).then(|| Join(indexes().count(), index)),
            );
        }
    }

    fn next_state(&self, old: &State, action: Action) -> Option<State> {
        let mut state = old.clone();
        let gateways = &mut state.gateways;
        match action {
            // A gateway refuses a reservation that overlaps one that it knows.
            Action::Apply(index, bit) if gateways[index].reservations == 0 => {
                gateways[index].reservations = bit
            }
            Action::Join(index, seed) => {
                gateways[seed].members |= 1 << index;
                gateways[index] = Summary {
                    members: 1 << seed,
                    ..gateways[seed]
                };
            }
            Action::Fetch(index, sender) if index != sender => {
                let other = gateways[sender];
                let own = &mut gateways[index];
                own.reservations |= other.reservations;
                own.is_accepted |= other.is_accepted && own.reservations == other.reservations;
                own.members |= 1 << sender;
            }
            Action::Accept(index) if gateways[index].reservations != 0 => {
                gateways[index].is_accepted |= self.may_accept(old, index)
            }
            Action::Restart(index) if gateways[index].reservations != 0 => {
                gateways[index].is_accepted |= !self.has_rule(Rule::RestartKeepsTheWait)
            }
            Action::Open(index) => {
                let own = gateways[index];
                if own.is_accepted && own.reservations != BOTH_RESERVATIONS {
                    state.flows |= own.reservations;
                }
            }
            _ => {}
        }
        for (index, gateway) in state.gateways.iter_mut().enumerate() {
            if gateway.reservations == BOTH_RESERVATIONS {
                // Such a gateway opens no flow, and its summaries contribute to no acceptance.
                gateway.is_accepted = false;
            } else if gateway.reservations != 0 {
                let summary = Summary {
                    is_accepted: false,
                    ..*gateway
                };
                // A later summary names more members, so the first one allows the most.
                if state.summaries.iter().all(|&(sender, _)| sender != index) {
                    state.summaries.insert((index, summary));
                }
            }
        }
        (state != *old).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(UNIQUE_TUPLES, |_, state: &State| {
                state.flows != BOTH_RESERVATIONS
            }),
            Property::sometimes("a reservation gets a flow", |_, state: &State| {
                state.flows != 0
            }),
        ]
    }
}

#[test]
fn acceptance_is_safe() {
    assert_properties(Acceptance { removed_rule: None });
}

#[test]
fn each_acceptance_rule_is_necessary() {
    for rule in [
        Rule::WaitsForMembers,
        Rule::WaitsForAllMembers,
        Rule::WaitsForPeersOfMembers,
        Rule::RestartKeepsTheWait,
    ] {
        let removed_rule = Some(rule);
        assert_counterexample(Acceptance { removed_rule }, UNIQUE_TUPLES);
    }
}
