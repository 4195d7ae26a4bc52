//! The release of a retired entry. Generation 1 has the old entry, 2 retires it, and 3 adds a new one with the
//! same tuples. Two gateways may restart from an image of generation 1, and two hosts open flows.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{assert_counterexample, assert_properties};

const UNIQUE_TUPLES: &str = "the old and the new entry never both have a flow";
const ENTRY_IS_KEPT: &str = "no gateway releases the entry of a live flow";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Rule {
    LeaseNeedsTheHostsGeneration,
    CountWaitsForEarlierLeases,
    CountNeedsTheEntry,
    SilentHostBlocks,
    UpdateWaitsForTheRelease,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Heartbeat {
    host: usize,
    generation: u8,
    /// Whether it lists the old entry, with flows or as not counted yet.
    lists_entry: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Gateway {
    /// 0 stands for the image's generation 1.
    generation: u8,
    has_released: bool,
    /// For each host, the heartbeat that has given it a lease.
    leases: [Option<Heartbeat>; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Host {
    generation: u8,
    is_counting: bool,
    has_old_flow: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    gateways: [Gateway; 2],
    hosts: [Host; 2],
    has_new_flow: bool,
    /// Those whose nonce is still fresh.
    heartbeats: BTreeSet<Heartbeat>,
}

/// The first index is a gateway's, and the second a host's.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Update(usize),
    Release(usize),
    Restart(usize),
    FetchFromPeer(usize),
    Deliver(usize, Heartbeat),
    EndLease(usize, usize),
    SendCopy(usize, usize),
    Open(usize, usize),
    SendHeartbeat(usize),
    EndFence(usize),
    Close(usize),
}

struct Release {
    removed_rule: Option<Rule>,
}

impl Release {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn shows_no_flow(&self, lease: Option<Heartbeat>) -> bool {
        lease.map_or(!self.has_rule(Rule::SilentHostBlocks), |heartbeat| {
            !heartbeat.lists_entry
                && (heartbeat.generation > 0 || !self.has_rule(Rule::CountNeedsTheEntry))
        })
    }

    /// Lets a lease pass, which ends the leases and the nonces of the host's heartbeats of generation 1.
    fn end_fence(&self, state: &mut State, index: usize) {
        state.hosts[index].is_counting = true;
        if self.has_rule(Rule::CountWaitsForEarlierLeases) {
            let is_earlier = |own: &Heartbeat| own.host == index && own.generation == 0;
            state.heartbeats.retain(|own| !is_earlier(own));
            for gateway in &mut state.gateways {
                gateway.leases[index].take_if(|own| is_earlier(own));
            }
        }
    }
}

impl Model for Release {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for index in 0..2 {
            let single = [
                Update,
                Release,
                Restart,
                FetchFromPeer,
                SendHeartbeat,
                EndFence,
                Close,
            ];
            actions.extend(single.map(|create| create(index)));
            actions.extend(state.heartbeats.iter().map(|&own| Deliver(index, own)));
            for host in 0..2 {
                actions.extend([EndLease, SendCopy, Open].map(|create| create(index, host)));
            }
        }
    }

    fn next_state(&self, old: &State, action: Action) -> Option<State> {
        let mut state = old.clone();
        let State {
            gateways, hosts, ..
        } = &mut state;
        match action {
            Action::Update(index) => {
                let gateway = &mut gateways[index];
                let may_add =
                    gateway.has_released || !self.has_rule(Rule::UpdateWaitsForTheRelease);
                gateway.generation +=
                    u8::from(gateway.generation == 0 || gateway.generation == 1 && may_add);
            }
            Action::Release(index) => {
                let gateway = &mut gateways[index];
                gateway.has_released |= gateway.generation > 0
                    && gateway.leases.iter().all(|&own| self.shows_no_flow(own));
            }
            Action::Restart(index) => gateways[index] = Gateway::default(),
            Action::FetchFromPeer(index)
                if gateways[1 - index].generation > gateways[index].generation =>
            {
                let leases = gateways[index].leases;
                gateways[index] = Gateway {
                    leases,
                    ..gateways[1 - index]
                };
            }
            Action::Deliver(index, heartbeat) => {
                let gateway = &mut gateways[index];
                if self.has_rule(Rule::LeaseNeedsTheHostsGeneration) {
                    gateway.generation = gateway.generation.max(heartbeat.generation);
                }
                gateway.leases[heartbeat.host] = Some(heartbeat);
            }
            Action::EndLease(index, host) => gateways[index].leases[host] = None,
            Action::SendCopy(index, host) => {
                hosts[host].generation = hosts[host].generation.max(gateways[index].generation)
            }
            Action::Open(index, host) if gateways[index].leases[host].is_some() => {
                hosts[host].has_old_flow |= gateways[index].generation == 0;
                state.has_new_flow |= gateways[index].generation == 2;
            }
            Action::SendHeartbeat(host) => {
                let own = hosts[host];
                state.heartbeats.insert(Heartbeat {
                    host,
                    generation: own.generation,
                    lists_entry: own.generation > 0 && (own.has_old_flow || !own.is_counting),
                });
            }
            Action::EndFence(host) if hosts[host].generation > 0 => {
                self.end_fence(&mut state, host)
            }
            Action::Close(host) => hosts[host].has_old_flow = false,
            _ => {}
        }
        (state != *old).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn has_old_flow(state: &State) -> bool {
            state.hosts.iter().any(|host| host.has_old_flow)
        }
        vec![
            Property::always(UNIQUE_TUPLES, |_, state: &State| {
                !(state.has_new_flow && has_old_flow(state))
            }),
            Property::always(ENTRY_IS_KEPT, |_, state: &State| {
                !(has_old_flow(state) && state.gateways.iter().any(|own| own.has_released))
            }),
            Property::sometimes("the new entry gets a flow", |_, state: &State| {
                state.has_new_flow
            }),
        ]
    }
}

#[test]
fn release_is_safe() {
    assert_properties(Release { removed_rule: None });
}

#[test]
fn each_release_rule_is_necessary() {
    for (rule, property) in [
        (Rule::LeaseNeedsTheHostsGeneration, ENTRY_IS_KEPT),
        (Rule::CountWaitsForEarlierLeases, ENTRY_IS_KEPT),
        (Rule::CountNeedsTheEntry, ENTRY_IS_KEPT),
        (Rule::SilentHostBlocks, ENTRY_IS_KEPT),
        (Rule::UpdateWaitsForTheRelease, UNIQUE_TUPLES),
    ] {
        let removed_rule = Some(rule);
        assert_counterexample(Release { removed_rule }, property);
    }
}
