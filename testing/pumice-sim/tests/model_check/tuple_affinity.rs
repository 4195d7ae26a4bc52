//! The placement of one UDP tuple with affinity, as `journal/udp-tuple-affinity.md` designs it. Two gateways may
//! each prefer either of two backends. Gateways restart cold, leases lapse and return, and reservations, lookups
//! and records time out.

use stateright::{Model, Property};

use crate::{assert_counterexample, assert_properties};

const ONE_CONFIRMED: &str = "at most one record is confirmed";
const ONE_WHILE_HEARD: &str = "a second record needs a backend that a warm gateway has not heard";
const CONVERGES: &str = "in a healed cluster, the lookups of provisional records leave one";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Rule {
    OpenNeedsReservation,
    ReservationsHaveNumbers,
    ReserveWaitsForLeases,
    ReserveWaitsForHeartbeatsInFlight,
    ListFollowsReserve,
    QueryCancelsReservation,
    SkipIsProvisional,
    ConfirmationNeedsEvidence,
    ColdGatewayOpensNothing,
    ProvisionalRecordYields,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Record {
    #[default]
    Absent,
    /// Another backend may hold the tuple too.
    Provisional,
    Confirmed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Backend {
    record: Record,
    /// Whether its threshold covers the tuple.
    has_threshold: bool,
    is_reserved: bool,
    reservation_number: u8,
}

/// What a gateway knows of a backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum View {
    Unknown,
    Silent,
    Leased { has_threshold: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Reserve,
    List,
    Query,
    Open,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Lookup {
    stage: Stage,
    target: usize,
    reservation_number: u8,
    /// The gateway's view of the other backend when it listed the candidates.
    other_view: View,
    /// Whether no backend that the lookup does not ask can hold the tuple.
    is_complete: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Gateway {
    views: [View; 2],
    /// For each backend, the threshold in a heartbeat that is on its way to start a lease.
    heartbeats: [Option<bool>; 2],
    is_warm: bool,
    /// Whether it could reset an unclaimed TCP segment. The model `plain_resets` shows that it then knows every
    /// live backend.
    has_evidence: bool,
    lookup: Option<Lookup>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    backends: [Backend; 2],
    gateways: [Gateway; 2],
    lookup_count: u8,
    fault_count: u8,
    has_unheard_backend: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    /// A miss, or the request of a provisional record: the gateway and the target.
    StartLookup(usize, usize),
    AdvanceLookup(usize),
    ExpireLookup(usize),
    RaiseThreshold(usize),
    ExpireReservation(usize),
    ExpireRecord(usize),
    /// As a backend does after a restart or an absence.
    RevokeConfirmation(usize),
    /// These four name the gateway and the backend.
    SendHeartbeat(usize, usize),
    ReceiveHeartbeat(usize, usize),
    AcknowledgeThreshold(usize, usize),
    EndLease(usize, usize),
    RestartGateway(usize),
    BecomeWarm(usize),
    GainEvidence(usize),
}

struct TupleAffinity {
    omitted_rule: Option<Rule>,
    max_lookup_count: u8,
    max_fault_count: u8,
}

impl TupleAffinity {
    fn has_rule(&self, rule: Rule) -> bool {
        self.omitted_rule != Some(rule)
    }

    fn start_lookup(&self, gateway: &mut Gateway, target: usize) {
        gateway.lookup = Some(Lookup {
            stage: Stage::Reserve,
            target,
            reservation_number: 0,
            other_view: match self.has_rule(Rule::ListFollowsReserve) {
                true => View::Unknown,
                false => gateway.views[1 - target],
            },
            is_complete: false,
        });
    }

    fn is_threshold_published(&self, state: &State, index: usize) -> bool {
        let lacks_threshold = |gateway: &Gateway| {
            let is_stale = gateway.views[index]
                == View::Leased {
                    has_threshold: false,
                };
            is_stale && self.has_rule(Rule::ReserveWaitsForLeases)
                || gateway.heartbeats[index] == Some(false)
                    && self.has_rule(Rule::ReserveWaitsForHeartbeatsInFlight)
        };
        state.backends[index].has_threshold && !state.gateways.iter().any(lacks_threshold)
    }

    /// Takes the next step of the lookup of gateway `index`, unless it must wait.
    fn advance_lookup(&self, state: &mut State, index: usize) -> Option<()> {
        let gateway = state.gateways[index];
        let mut lookup = gateway.lookup?;
        let is_published = self.is_threshold_published(state, lookup.target);
        let [target, other] = (state
            .backends
            .get_disjoint_mut([lookup.target, 1 - lookup.target]))
        .ok()?;
        let next_stage = match lookup.stage {
            Stage::Reserve if target.record == Record::Confirmed => None,
            Stage::Reserve => {
                is_published.then_some(())?;
                let is_new = !target.is_reserved && self.has_rule(Rule::ReservationsHaveNumbers);
                target.reservation_number += u8::from(is_new);
                (target.is_reserved, lookup.reservation_number) = (true, target.reservation_number);
                Some(Stage::List)
            }
            Stage::List => {
                if self.has_rule(Rule::ListFollowsReserve) {
                    lookup.other_view = gateway.views[1 - lookup.target];
                }
                lookup.is_complete = (gateway.has_evidence
                    || !self.has_rule(Rule::ConfirmationNeedsEvidence))
                    && (lookup.other_view != View::Silent
                        || !self.has_rule(Rule::SkipIsProvisional));
                let is_candidate = std::mem::replace(&mut lookup.other_view, View::Unknown)
                    == View::Leased {
                        has_threshold: true,
                    };
                Some(if is_candidate {
                    Stage::Query
                } else {
                    Stage::Open
                })
            }
            Stage::Query => {
                other.is_reserved &= !self.has_rule(Rule::QueryCancelsReservation);
                match (target.record, other.record) {
                    (Record::Provisional, Record::Confirmed)
                        if self.has_rule(Rule::ProvisionalRecordYields) =>
                    {
                        target.record = Record::Absent;
                        None
                    }
                    (_, Record::Confirmed) | (Record::Absent, Record::Provisional) => None,
                    _ => Some(Stage::Open),
                }
            }
            Stage::Open => {
                let is_reserved =
                    target.is_reserved && target.reservation_number == lookup.reservation_number;
                if is_reserved || !self.has_rule(Rule::OpenNeedsReservation) {
                    target.is_reserved = false;
                    target.record = match lookup.is_complete || target.record == Record::Confirmed {
                        true => Record::Confirmed,
                        false => Record::Provisional,
                    };
                }
                None
            }
        };
        state.gateways[index].lookup = next_stage.map(|stage| Lookup { stage, ..lookup });
        Some(())
    }

    /// The records that remain once all leases are back, and each provisional record has had two lookups.
    fn count_records_after_healing(&self, mut state: State) -> usize {
        for gateway in &mut state.gateways {
            let views = (state.backends).map(|own| View::Leased {
                has_threshold: own.has_threshold,
            });
            (gateway.views, gateway.heartbeats, gateway.has_evidence) = (views, [None; 2], true);
        }
        for target in [0, 1, 0, 1] {
            if state.backends[target].record == Record::Provisional {
                self.start_lookup(&mut state.gateways[0], target);
                while self.advance_lookup(&mut state, 0).is_some() {}
            }
        }
        state.count_records()
    }
}

impl State {
    fn count_records(&self) -> usize {
        (self.backends.iter())
            .filter(|own| own.record != Record::Absent)
            .count()
    }
}

impl Model for TupleAffinity {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let gateway = Gateway {
            views: [View::Leased {
                has_threshold: false,
            }; 2],
            heartbeats: [None; 2],
            is_warm: true,
            has_evidence: true,
            lookup: None,
        };
        vec![State {
            backends: Default::default(),
            gateways: [gateway; 2],
            lookup_count: 0,
            fault_count: 0,
            has_unheard_backend: false,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for first in 0..2 {
            let unary = [
                AdvanceLookup,
                ExpireLookup,
                RaiseThreshold,
                ExpireReservation,
                ExpireRecord,
                RevokeConfirmation,
                RestartGateway,
                BecomeWarm,
                GainEvidence,
            ];
            actions.extend(unary.map(|action| action(first)));
            for second in 0..2 {
                let binary = [
                    StartLookup,
                    SendHeartbeat,
                    ReceiveHeartbeat,
                    AcknowledgeThreshold,
                    EndLease,
                ];
                actions.extend(binary.map(|action| action(first, second)));
            }
        }
    }

    fn next_state(&self, old: &State, action: Action) -> Option<State> {
        let mut state = *old;
        let require = |condition: bool| condition.then_some(());
        let is_leased = |gateway: usize, backend: usize| {
            matches!(old.gateways[gateway].views[backend], View::Leased { .. })
        };
        let knows_all = |gateway: usize| !old.gateways[gateway].views.contains(&View::Unknown);
        match action {
            Action::StartLookup(index, target) => {
                let gateway = &mut state.gateways[index];
                require(gateway.lookup.is_none() && is_leased(index, target))?;
                require(gateway.is_warm || !self.has_rule(Rule::ColdGatewayOpensNothing))?;
                self.start_lookup(gateway, target);
                state.lookup_count += 1;
            }
            Action::AdvanceLookup(index) => self.advance_lookup(&mut state, index)?,
            Action::ExpireLookup(index) => state.gateways[index].lookup = None,
            Action::RaiseThreshold(index) => state.backends[index].has_threshold = true,
            Action::ExpireReservation(index) => state.backends[index].is_reserved = false,
            Action::ExpireRecord(index) => state.backends[index].record = Record::Absent,
            Action::RevokeConfirmation(index) => {
                require(old.backends[index].record == Record::Confirmed)?;
                state.backends[index].record = Record::Provisional;
            }
            Action::SendHeartbeat(gateway, backend) => {
                require(!is_leased(gateway, backend))?;
                (state.gateways[gateway].heartbeats[backend])
                    .get_or_insert(old.backends[backend].has_threshold);
            }
            Action::ReceiveHeartbeat(gateway, backend) => {
                let has_threshold = state.gateways[gateway].heartbeats[backend].take()?;
                state.gateways[gateway].views[backend] = View::Leased { has_threshold };
            }
            Action::AcknowledgeThreshold(gateway, backend) => {
                require(is_leased(gateway, backend) && old.backends[backend].has_threshold)?;
                state.gateways[gateway].views[backend] = View::Leased {
                    has_threshold: true,
                };
            }
            Action::EndLease(gateway, backend) => {
                require(is_leased(gateway, backend))?;
                state.gateways[gateway].views[backend] = View::Silent;
                (state.has_unheard_backend, state.fault_count) = (true, old.fault_count + 1);
            }
            Action::RestartGateway(index) => {
                state.gateways[index] = Gateway {
                    views: [View::Unknown; 2],
                    heartbeats: [None; 2],
                    is_warm: false,
                    has_evidence: false,
                    // The last frame of a lookup may outlive its sender.
                    lookup: (old.gateways[index].lookup).filter(|own| own.stage == Stage::Open),
                };
                state.fault_count += 1;
            }
            Action::BecomeWarm(index) => {
                state.gateways[index].is_warm = true;
                state.has_unheard_backend |= !knows_all(index);
            }
            Action::GainEvidence(index) => {
                require(old.gateways[index].is_warm && knows_all(index))?;
                state.gateways[index].has_evidence = true;
            }
        }
        require(
            state.lookup_count <= self.max_lookup_count
                && state.fault_count <= self.max_fault_count,
        )?;
        (state != *old).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_CONFIRMED, |_, state| {
                state.backends.map(|own| own.record) != [Record::Confirmed; 2]
            }),
            Property::<Self>::always(ONE_WHILE_HEARD, |_, state| {
                state.count_records() < 2 || state.has_unheard_backend
            }),
            Property::<Self>::always(CONVERGES, |model, state| {
                model.count_records_after_healing(*state) == state.count_records().min(1)
            }),
            Property::<Self>::sometimes(
                "two records outlast the gateway that has made the second",
                |_, state| {
                    let [restarted, survivor] = state.gateways;
                    state.count_records() == 2
                        && !restarted.is_warm
                        && survivor.views
                            == [View::Leased {
                                has_threshold: true,
                            }; 2]
                },
            ),
            Property::<Self>::sometimes("both records are provisional", |_, state| {
                state.backends.map(|own| own.record) == [Record::Provisional; 2]
            }),
        ]
    }
}

fn create_model(omitted_rule: Option<Rule>) -> TupleAffinity {
    TupleAffinity {
        omitted_rule,
        max_lookup_count: 3,
        max_fault_count: 2,
    }
}

#[test]
fn tuple_has_one_confirmed_holder_and_converges_to_one_record() {
    assert_properties(create_model(None));
}

#[test]
fn each_rule_of_tuple_affinity_is_needed() {
    for (rule, property) in [
        (Rule::OpenNeedsReservation, ONE_CONFIRMED),
        (Rule::ReservationsHaveNumbers, ONE_CONFIRMED),
        (Rule::ReserveWaitsForLeases, ONE_CONFIRMED),
        (Rule::ReserveWaitsForHeartbeatsInFlight, ONE_CONFIRMED),
        (Rule::ListFollowsReserve, ONE_CONFIRMED),
        (Rule::QueryCancelsReservation, ONE_CONFIRMED),
        (Rule::SkipIsProvisional, ONE_CONFIRMED),
        (Rule::ConfirmationNeedsEvidence, ONE_CONFIRMED),
        (Rule::ColdGatewayOpensNothing, ONE_WHILE_HEARD),
        (Rule::ProvisionalRecordYields, CONVERGES),
    ] {
        assert_counterexample(create_model(Some(rule)), property);
    }
}
