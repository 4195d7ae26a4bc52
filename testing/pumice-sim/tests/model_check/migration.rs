//! One device that changes its address, its holder, a gateway's cache, and an attacker who sees and
//! replays every message after the handshake. Old backups in the network stand for other gateways' caches.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{assert_counterexample, assert_properties};

const MAX_COUNTER: u8 = 2;
const MAX_MOVE_COUNT: u8 = 3;

const NO_TAKEOVER: &str = "no backup names the attacker";
const HOLDER_IS_CURRENT: &str = "a device's segment hits only if the holder has its address";
const CACHE_IS_CURRENT: &str = "a holder's segment hits only an entry with the holder's address";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Rule {
    ProofNeedsNonce,
    CookieCoversAddress,
    DeviceAnswersOnlyGateways,
    CounterIsFresh,
    HolderKeepsLaterCounter,
    EarlierEntryMisses,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Address {
    First,
    Second,
    UnknownSender,
}

/// A record's address and counter, or a segment's source and counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Version {
    address: Address,
    counter: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    /// The address that its cookie covers, and the gateway's counter.
    Challenge(Version),
    Proof {
        source: Address,
        claim: Version,
    },
    Backup(Version),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    device: Version,
    holder: Version,
    cache: Option<Version>,
    move_count: u8,
    network: BTreeSet<Message>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Move,
    SendSegment,
    Evict,
    Deliver(Message),
    /// The attacker sends the device's proof from its own address.
    Replay(Version),
    /// The attacker sends a proof of its own.
    Forge,
    /// The attacker sends the device a challenge with its own cookie, and passes the answer on.
    RelayChallenge,
}

struct Migration {
    removed_rule: Option<Rule>,
}

impl Migration {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// The address of the entry that a segment with `counter` hits.
    fn find_cached_address(&self, state: &State, counter: u8) -> Option<Address> {
        let entry = state.cache?;
        (entry.counter >= counter || !self.has_rule(Rule::EarlierEntryMisses))
            .then_some(entry.address)
    }

    /// The gateway keeps no state, so a delay of its `Repair` equals a delay of the proof.
    fn handle_proof(&self, state: &mut State, source: Address, claim: Version) {
        if (source == claim.address || !self.has_rule(Rule::CookieCoversAddress))
            && (claim.counter >= state.holder.counter
                || !self.has_rule(Rule::HolderKeepsLaterCounter))
        {
            state.holder = Version {
                address: source,
                ..claim
            };
            state.network.insert(Message::Backup(state.holder));
        }
    }
}

impl Model for Migration {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let version = Version {
            address: Address::First,
            counter: 0,
        };
        vec![State {
            device: version,
            holder: version,
            cache: None,
            move_count: 0,
            network: [Message::Backup(version)].into(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([
            Action::Move,
            Action::SendSegment,
            Action::Evict,
            Action::Forge,
            Action::RelayChallenge,
        ]);
        for &message in &state.network {
            actions.push(Action::Deliver(message));
            if let Message::Proof { claim, .. } = message {
                actions.push(Action::Replay(claim));
            }
        }
    }

    fn next_state(&self, old: &State, action: Action) -> Option<State> {
        let mut state = old.clone();
        let stolen = Version {
            address: Address::UnknownSender,
            counter: MAX_COUNTER,
        };
        match action {
            Action::Move if state.move_count < MAX_MOVE_COUNT => {
                state.move_count += 1;
                state.device.address =
                    [Address::First, Address::Second][usize::from(state.move_count % 2)];
            }
            Action::SendSegment
                if self.find_cached_address(old, old.device.counter)
                    != Some(old.device.address) =>
            {
                let counter = old.cache?.counter;
                state.network.insert(Message::Challenge(Version {
                    counter,
                    ..old.device
                }));
            }
            Action::Evict => state.cache = None,
            Action::Deliver(Message::Challenge(Version { address, counter })) => {
                let own_counter =
                    old.device.counter * u8::from(self.has_rule(Rule::CounterIsFresh));
                let counter =
                    Some(counter.max(own_counter) + 1).filter(|&counter| counter <= MAX_COUNTER)?;
                state.device.counter = counter;
                state.network.insert(Message::Proof {
                    source: old.device.address,
                    claim: Version { address, counter },
                });
            }
            Action::Deliver(Message::Proof { source, claim }) => {
                self.handle_proof(&mut state, source, claim)
            }
            Action::Deliver(Message::Backup(version))
                if old
                    .cache
                    .is_none_or(|entry| entry.counter < version.counter) =>
            {
                state.cache = Some(version)
            }
            Action::Replay(claim) => self.handle_proof(&mut state, Address::UnknownSender, claim),
            Action::Forge if !self.has_rule(Rule::ProofNeedsNonce) => {
                self.handle_proof(&mut state, Address::UnknownSender, stolen)
            }
            Action::RelayChallenge if !self.has_rule(Rule::DeviceAnswersOnlyGateways) => {
                self.handle_proof(&mut state, Address::UnknownSender, stolen)
            }
            _ => {}
        }
        (state != *old).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_TAKEOVER, |_, state: &State| {
                state.holder.address != Address::UnknownSender
            }),
            Property::always(HOLDER_IS_CURRENT, |model: &Self, state: &State| {
                model.find_cached_address(state, state.device.counter) != Some(state.device.address)
                    || state.holder == state.device
            }),
            Property::always(CACHE_IS_CURRENT, |model: &Self, state: &State| {
                (model.find_cached_address(state, state.holder.counter))
                    .is_none_or(|address| address == state.holder.address)
            }),
            Property::sometimes(
                "the flow continues after two migrations",
                |_, state: &State| {
                    state.cache == Some(state.device) && state.device.counter == MAX_COUNTER
                },
            ),
        ]
    }
}

#[test]
fn migration_is_safe() {
    assert_properties(Migration { removed_rule: None });
}

#[test]
fn each_migration_rule_is_necessary() {
    for (rule, property) in [
        (Rule::ProofNeedsNonce, NO_TAKEOVER),
        (Rule::CookieCoversAddress, NO_TAKEOVER),
        (Rule::DeviceAnswersOnlyGateways, NO_TAKEOVER),
        (Rule::CounterIsFresh, CACHE_IS_CURRENT),
        (Rule::HolderKeepsLaterCounter, HOLDER_IS_CURRENT),
        (Rule::EarlierEntryMisses, CACHE_IS_CURRENT),
    ] {
        let removed_rule = Some(rule);
        assert_counterexample(Migration { removed_rule }, property);
    }
}
