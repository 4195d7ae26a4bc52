//! The directory and the reset rules: one gateway, two successive processes and one flow.
//!
//! The second process has the first one's identity or address, or both, and its clock may be set
//! back. The flow is opened through another gateway, so this one may know neither process.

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
    DenialComparesCounters,
    LaterNonceHoldsAddress,
    LeaseStartsAtIssue,
    DepartureIsFinal,
    YoungerProcessWins,
    /// The protocol lacks this rule: see `overlap_and_partition_defeat_counters`.
    RecordsRaiseNoCounter,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Phase {
    NotStarted,
    Running,
    Dead { since: u8 },
}

/// An inside endpoint. Its index in [`State::processes`] is its incarnation and orders its uptime.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Process {
    identity: usize,
    address: u8,
    counter: u8,
    phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Entry {
    process: usize,
    counter: u8,
    lease_start: u8,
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
        counter: u8,
        is_goodbye: bool,
    },
    RaiseCounter {
        process: usize,
        rival: u8,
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
    /// The flow's record: the holder and its counter at the SYN.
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
    /// The first process may outlive the start of the second, whose clock is then not set back.
    allows_overlap: bool,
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

    /// The record's holder and counter, and the directory entry of the holder's identifier.
    fn lookup_holder(&self) -> Option<(usize, u8, Option<Entry>)> {
        let (holder, counter) = self.record?;
        Some((
            holder,
            counter,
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
                new.counter = new.counter.max(old.counter);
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
            } else if index == identity && self.has_rule(Rule::YoungerProcessWins) {
                if old.process > new.process && state.is_served(old) {
                    return;
                }
            } else if index == identity {
                state.seen_departures[old.process] = true;
            }
            if index == identity && new.counter <= old.counter {
                let (process, rival) = (new.process, old.counter);
                if process == 1 {
                    state
                        .network
                        .insert(Message::RaiseCounter { process, rival });
                }
                if self.has_rule(Rule::YoungerProcessWins) {
                    return;
                }
            }
        }
        state.seen_departures[new.process] |= new.has_departed;
        state.directory[identity] = Some(new);
    }

    fn handle_packet(&self, state: &mut State) -> Option<()> {
        let (holder, counter, entry) = state.lookup_holder()?;
        match entry {
            Some(entry) if entry.has_departed => {
                state.is_reset |= entry.process == holder
                    || (counter < entry.counter && !self.has_rule(Rule::DepartureNamesIncarnation));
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
                let counter = state.processes[process].counter;
                let is_goodbye = false;
                state.network.insert(Message::Heartbeat {
                    process,
                    issued,
                    counter,
                    is_goodbye,
                });
            }
            Message::Heartbeat {
                process,
                issued,
                counter,
                is_goodbye,
            } if issued > state.gateway_start && state.now < issued + LEASE => {
                let starts_at_issue = self.has_rule(Rule::LeaseStartsAtIssue);
                let lease_start = if starts_at_issue { issued } else { state.now };
                self.register(
                    state,
                    Entry {
                        process,
                        counter,
                        lease_start,
                        has_departed: is_goodbye,
                    },
                );
            }
            Message::RaiseCounter { process, rival } if state.is_running(process) => {
                let counter = &mut state.processes[process].counter;
                *counter = (*counter).max(rival + 1);
            }
            Message::Query { process }
                if state.is_running(process) && state.record?.0 != process =>
            {
                state.network.insert(Message::Deny { process });
            }
            Message::Deny { process } => {
                let (_, rival, entry) = state.lookup_holder()?;
                let entry = entry.filter(|entry| entry.process == process)?;
                if rival < entry.counter || !self.has_rule(Rule::DenialComparesCounters) {
                    state.is_reset = true;
                } else if !self.allows_overlap || !self.has_rule(Rule::RecordsRaiseNoCounter) {
                    state
                        .network
                        .insert(Message::RaiseCounter { process, rival });
                }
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
            counter: 2,
            phase: Phase::Running,
        };
        // A restart and a move, each also with the clock set back, and a replacement.
        let successors = [(0, 0, 4), (0, 1, 4), (0, 0, 1), (0, 1, 1), (1, 0, 4)];
        let successors = successors
            .into_iter()
            .filter(|&successor| !self.allows_overlap || successor == (0, 1, 4));
        let create_state = |(identity, address, counter)| State {
            now: 0,
            processes: [
                first,
                Process {
                    identity,
                    address,
                    counter,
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
            && (self.allows_overlap || !state.is_running(0))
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
                let counter = next.processes[process].counter;
                let is_goodbye = true;
                next.network.insert(Message::Heartbeat {
                    process,
                    issued,
                    counter,
                    is_goodbye,
                });
                next.processes[process].phase = dead;
            }
            Action::CrashFirst => next.processes[0].phase = dead,
            Action::StartSecond => next.processes[1].phase = Phase::Running,
            Action::OpenFlow { process } => {
                next.record = Some((process, next.processes[process].counter));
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
    for allows_overlap in [false, true] {
        assert_properties(ResetRules {
            removed_rule: None,
            allows_overlap,
        });
    }
}

#[test]
fn each_reset_rule_is_necessary() {
    for (rule, allows_overlap, property) in [
        (Rule::TimeoutIsNoEvidence, false, NO_FALSE_RESET),
        (Rule::DepartureNamesIncarnation, false, NO_FALSE_RESET),
        (Rule::DenialComparesCounters, true, NO_FALSE_RESET),
        (Rule::LaterNonceHoldsAddress, false, NO_FALSE_DEPARTURE),
        (Rule::LeaseStartsAtIssue, false, LEASE_BOUND),
        (Rule::DepartureIsFinal, false, NO_REVIVAL),
        (Rule::YoungerProcessWins, false, NO_FALSE_DEPARTURE),
    ] {
        let removed_rule = Some(rule);
        assert_counterexample(
            ResetRules {
                removed_rule,
                allows_overlap,
            },
            property,
        );
    }
}

/// Why the promises assume one process for each identity. A gateway that hears only the older of
/// two running processes cannot tell it from a successor whose clock was set back.
#[test]
fn overlap_and_partition_defeat_counters() {
    let removed_rule = Some(Rule::RecordsRaiseNoCounter);
    assert_counterexample(
        ResetRules {
            removed_rule,
            allows_overlap: true,
        },
        NO_FALSE_RESET,
    );
}
