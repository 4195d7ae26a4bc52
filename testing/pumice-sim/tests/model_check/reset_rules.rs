//! The directory and the reset rules: one gateway, two successive processes and one flow.
//!
//! The second process has the first one's identity or address, or both, and its epoch is lower if
//! the cluster time was lost. The flow is opened through another gateway, so this one may know neither process.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{assert_counterexample, assert_properties};

const LEASE: u8 = 2;
const MAX_TIME: u8 = 3;
const NO_FALSE_RESET: &str = "a flow of the newest running process is never reset";
const NO_FALSE_DEPARTURE: &str = "the newest running process has never departed";
const LEASE_BOUND: &str = "a dead process is not served after one lease";
const NO_REVIVAL: &str = "a departed process is never served";

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    TimeoutIsNoEvidence,
    DepartureNamesIncarnation,
    DenialComparesEpochs,
    LaterNonceHoldsAddress,
    LeaseStartsAtIssue,
    DepartureIsFinal,
    HigherEpochWins,
    ReplacementNeedsLaterNonce,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Phase {
    NotStarted,
    Running,
    Dead { since: u8 },
}

/// An inside endpoint. Its index in [`State::processes`] is its incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Process {
    identity: usize,
    address: u8,
    epoch: u8,
    phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Entry {
    process: usize,
    epoch: u8,
    lease_start: u8,
    /// `lease_start` when the process was registered.
    first_issued: u8,
    has_departed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Challenge {
        process: usize,
        issued: u8,
    },
    Heartbeat {
        process: usize,
        issued: u8,
        epoch: u8,
        is_goodbye: bool,
    },
    Query {
        process: usize,
    },
    Deny {
        process: usize,
    },
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    now: u8,
    processes: [Process; 2],
    /// Indexed by identity.
    directory: [Option<Entry>; 2],
    /// The processes whose departure the gateway has seen since it started.
    seen_departures: [bool; 2],
    /// Nonces from before this time are of an earlier gateway process.
    gateway_start: u8,
    /// The flow's record: the holder and its epoch.
    record: Option<(usize, u8)>,
    is_reset: bool,
    network: BTreeSet<Message>,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Deliver(Message),
    /// The gateway gets a heartbeat without a nonce, which may have been sent long ago.
    IssueNonce {
        process: usize,
    },
    SayGoodbye {
        process: usize,
        issued: u8,
    },
    CrashFirst,
    StartSecond,
    OpenFlow {
        process: usize,
    },
    ReceivePacket,
    RestartGateway,
}

#[derive(Clone, Copy)]
struct ResetRules {
    removed_rule: Option<Rule>,
    /// If the first process may outlive the start of the second: the epoch of the second.
    overlap_epoch: Option<u8>,
}

impl State {
    fn is_running(&self, process: usize) -> bool {
        self.processes[process].phase == Phase::Running
    }

    fn is_newest_running(&self, process: usize) -> bool {
        self.is_running(process) && (process == 1 || self.processes[1].phase == Phase::NotStarted)
    }

    fn is_served(&self, entry: Entry) -> bool {
        !entry.has_departed && self.now < entry.lease_start + LEASE
    }

    fn iter_served(&self) -> impl Iterator<Item = usize> {
        let entries = self.directory.into_iter().flatten();
        entries
            .filter(|&entry| self.is_served(entry))
            .map(|entry| entry.process)
    }

    /// The record's holder and epoch, and the directory entry of the holder's identifier.
    fn lookup_holder(&self) -> Option<(usize, u8, Option<Entry>)> {
        let (holder, epoch) = self.record?;
        Some((
            holder,
            epoch,
            self.directory[self.processes[holder].identity],
        ))
    }
}

impl ResetRules {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn register(&self, state: &mut State, mut new: Entry) {
        let Process {
            identity, address, ..
        } = state.processes[new.process];
        for (index, entry) in state.directory.into_iter().enumerate() {
            let Some(old) = entry else { continue };
            if old.process == new.process {
                if old.has_departed && self.has_rule(Rule::DepartureIsFinal) {
                    return;
                }
                new.lease_start = new.lease_start.max(old.lease_start);
                new.first_issued = old.first_issued;
                continue;
            }
            if state.processes[old.process].address == address {
                if old.lease_start > new.lease_start && self.has_rule(Rule::LaterNonceHoldsAddress)
                {
                    return;
                }
                state.directory[index] = Some(Entry {
                    has_departed: true,
                    ..old
                });
                state.seen_departures[old.process] = true;
            } else if index == identity && !self.has_rule(Rule::HigherEpochWins) {
                state.seen_departures[old.process] = true;
            }
            let is_served = state.directory[index].is_some_and(|old| state.is_served(old));
            let is_fenced = is_served && new.epoch < old.epoch;
            let min_issue_time = if is_served {
                old.first_issued
            } else {
                old.lease_start
            };
            let is_late =
                new.lease_start < min_issue_time && self.has_rule(Rule::ReplacementNeedsLaterNonce);
            if index == identity && self.has_rule(Rule::HigherEpochWins) && (is_fenced || is_late) {
                return;
            }
        }
        state.seen_departures[new.process] |= new.has_departed;
        state.directory[identity] = Some(new);
    }

    fn handle_packet(&self, state: &mut State) -> Option<()> {
        let (holder, epoch, entry) = state.lookup_holder()?;
        match entry {
            Some(entry) if entry.has_departed => {
                state.is_reset |= entry.process == holder
                    || (epoch < entry.epoch && !self.has_rule(Rule::DepartureNamesIncarnation));
            }
            Some(entry) if state.is_served(entry) => {
                state.network.insert(Message::Query {
                    process: entry.process,
                });
            }
            _ => state.is_reset |= !self.has_rule(Rule::TimeoutIsNoEvidence),
        }
        Some(())
    }

    fn deliver(&self, state: &mut State, message: Message) -> Option<()> {
        match message {
            Message::Challenge { process, issued } if state.is_running(process) => {
                let epoch = state.processes[process].epoch;
                let is_goodbye = false;
                state.network.insert(Message::Heartbeat {
                    process,
                    issued,
                    epoch,
                    is_goodbye,
                });
            }
            Message::Heartbeat {
                process,
                issued,
                epoch,
                is_goodbye,
            } if issued > state.gateway_start && state.now < issued + LEASE => {
                let starts_at_issue = self.has_rule(Rule::LeaseStartsAtIssue);
                let lease_start = if starts_at_issue { issued } else { state.now };
                self.register(
                    state,
                    Entry {
                        process,
                        epoch,
                        lease_start,
                        first_issued: lease_start,
                        has_departed: is_goodbye,
                    },
                );
            }
            Message::Query { process }
                if state.is_running(process) && state.record?.0 != process =>
            {
                state.network.insert(Message::Deny { process });
            }
            Message::Deny { process } => {
                let (_, epoch, entry) = state.lookup_holder()?;
                let entry = entry.filter(|entry| entry.process == process)?;
                state.is_reset = epoch < entry.epoch || !self.has_rule(Rule::DenialComparesEpochs);
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for ResetRules {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let first = Process {
            identity: 0,
            address: 0,
            epoch: 2,
            phase: Phase::Running,
        };
        // A restart and a move, each also after a loss of the cluster time, and a replacement.
        let successors = [(0, 0, 4), (0, 1, 4), (0, 0, 1), (0, 1, 1), (1, 0, 4)];
        let successors = successors.into_iter().filter(|&successor| {
            self.overlap_epoch
                .is_none_or(|epoch| successor == (0, 1, epoch))
        });
        let create_state = |(identity, address, epoch)| State {
            now: 0,
            processes: [
                first,
                Process {
                    identity,
                    address,
                    epoch,
                    phase: Phase::NotStarted,
                },
            ],
            directory: [None; 2],
            seen_departures: [false; 2],
            gateway_start: 0,
            record: None,
            is_reset: false,
            network: BTreeSet::new(),
        };
        successors.map(create_state).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.is_reset {
            return;
        }
        for &message in &state.network {
            actions.push(Action::Deliver(message));
            if let Message::Challenge { process, issued } = message
                && state.is_running(process)
            {
                actions.push(Action::SayGoodbye { process, issued });
            }
        }
        for process in 0..2 {
            if state.processes[process].phase != Phase::NotStarted && state.now < MAX_TIME {
                actions.push(Action::IssueNonce { process });
            }
            if state.is_running(process) && state.record.is_none() {
                actions.push(Action::OpenFlow { process });
            }
        }
        if state.is_running(0) {
            actions.push(Action::CrashFirst);
        }
        if state.processes[1].phase == Phase::NotStarted
            && (self.overlap_epoch.is_some() || !state.is_running(0))
        {
            actions.push(Action::StartSecond);
        }
        actions.extend([Action::ReceivePacket, Action::RestartGateway]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let dead = Phase::Dead { since: state.now };
        match action {
            Action::Deliver(message) => self.deliver(&mut next, message)?,
            Action::IssueNonce { process } => {
                next.now += 1;
                next.network.insert(Message::Challenge {
                    process,
                    issued: next.now,
                });
            }
            Action::SayGoodbye { process, issued } => {
                let epoch = next.processes[process].epoch;
                let is_goodbye = true;
                next.network.insert(Message::Heartbeat {
                    process,
                    issued,
                    epoch,
                    is_goodbye,
                });
                next.processes[process].phase = dead;
            }
            Action::CrashFirst => next.processes[0].phase = dead,
            Action::StartSecond => next.processes[1].phase = Phase::Running,
            Action::OpenFlow { process } => {
                next.record = Some((process, next.processes[process].epoch));
            }
            Action::ReceivePacket => self.handle_packet(&mut next)?,
            Action::RestartGateway => {
                (next.directory, next.seen_departures) = Default::default();
                next.gateway_start = next.now;
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_FALSE_RESET, |_, state: &State| {
                !state.is_reset
                    || state
                        .record
                        .is_none_or(|(holder, _)| !state.is_newest_running(holder))
            }),
            Property::always(NO_FALSE_DEPARTURE, |_, state: &State| {
                (0..2).all(|process| {
                    !(state.seen_departures[process] && state.is_newest_running(process))
                })
            }),
            Property::always(LEASE_BOUND, |_, state: &State| {
                state
                    .iter_served()
                    .all(|process| match state.processes[process].phase {
                        Phase::Dead { since } => state.now < since + LEASE,
                        _ => true,
                    })
            }),
            Property::always(NO_REVIVAL, |_, state: &State| {
                state
                    .iter_served()
                    .all(|process| !state.seen_departures[process])
            }),
            Property::sometimes(
                "a successor's denial resets the flow",
                |_, state: &State| {
                    state.is_reset && state.network.contains(&Message::Deny { process: 1 })
                },
            ),
        ]
    }
}

#[test]
fn reset_rules_are_safe() {
    for overlap_epoch in [None, Some(4)] {
        assert_properties(ResetRules {
            removed_rule: None,
            overlap_epoch,
        });
    }
}

#[test]
fn each_reset_rule_is_necessary() {
    for (rule, overlap_epoch, property) in [
        (Rule::TimeoutIsNoEvidence, None, NO_FALSE_RESET),
        (Rule::DepartureNamesIncarnation, None, NO_FALSE_RESET),
        (Rule::DenialComparesEpochs, Some(4), NO_FALSE_RESET),
        (Rule::LaterNonceHoldsAddress, None, NO_FALSE_DEPARTURE),
        (Rule::LeaseStartsAtIssue, None, LEASE_BOUND),
        (Rule::DepartureIsFinal, None, NO_REVIVAL),
        (Rule::ReplacementNeedsLaterNonce, None, NO_REVIVAL),
        (Rule::HigherEpochWins, None, NO_FALSE_DEPARTURE),
    ] {
        let removed_rule = Some(rule);
        assert_counterexample(
            ResetRules {
                removed_rule,
                overlap_epoch,
            },
            property,
        );
    }
}

/// Why the promises assume that the cluster time survives. Otherwise the older of two running processes
/// may have the higher epoch.
#[test]
fn overlap_after_a_loss_of_the_cluster_time_resets_a_flow_of_the_successor() {
    let model = ResetRules {
        removed_rule: None,
        overlap_epoch: Some(1),
    };
    assert_counterexample(model, NO_FALSE_RESET);
}
