//! When a gateway may send a plain peer an RST: one backend, the deciding gateway and one peer.
//! The backends of other services only make the gateways' lists differ.
//!
//! Time is reduced to "before or after the segment arrived". The guards of [`Action::CompleteHistory`],
//! [`Action::DrainPeer`] and [`Action::EvictPeer`] are the assumptions of `docs/plain-peers.md`.

use stateright::{Model, Property};

use crate::{assert_counterexample, assert_properties};

const SAFETY: &str = "no live flow is reset";
const OWN: usize = 0;
const PEER: usize = 1;

/// A condition of an RST.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Rule {
    ThresholdsAreNewer,
    /// The next three let the gateways' recent draws replace a newer threshold.
    RecentBoundIsNewer,
    WindowsCoverReport,
    NoPeerLostSinceStaleReport,
    PeersAgree,
    /// An agreement on another service's backends does not count.
    DigestIsOfOwnService,
    GatewayHasFullHistory,
    ClusterIsSettled,
    /// A watcher may suspect a backend that runs.
    SuspicionKeepsLease,
    /// The next three bound the flows of a silent backend.
    SynAcksAreRecorded,
    PeerBoundIsNewer,
    NoPeerLostSinceReport,
    DisagreementOutlivesPeer,
    /// An entry whose holder has ended replaces the other rules only for its own connection.
    SequenceTagMatches,
    /// A segment that has waited for a full history needs evidence from after that wait.
    WaitRestartsEvidence,
    /// The eviction of a peer restores only the history that its loss has interrupted.
    EvictionKeepsColdStart,
    /// The agreement of a crashed peer's successor does not settle the cluster.
    OnlySameProcessReturns,
}

/// One of two successive connections on the tuple. The earlier one's holder is another, ended backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Connection {
    Earlier,
    Current,
}

/// A gateway's entry for the backend.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Lease {
    #[default]
    Unknown,
    Valid,
    Lapsed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Backend {
    #[default]
    NotStarted,
    Idle,
    HoldsFlow,
    LostFlow,
}

/// One gateway's record of the service's recent flows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct RecentDraws {
    does_cover_flow: bool,
    /// Whether its window starts after the backend's last report to the deciding gateway.
    is_too_short: bool,
}

/// What the deciding gateway loses at a restart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Knowledge {
    /// The connection of the tuple's cache entry.
    cached_connection: Option<Connection>,
    /// Whether the backend's last threshold covers the flow.
    is_candidate: bool,
    /// Whether this gateway's own bound for the backend does.
    is_candidate_if_silent: bool,
    has_full_history: bool,
    /// Whether only the loss of the peer has interrupted a full history.
    is_unsettled: bool,
    is_peer_disagreeing: bool,
    has_segment: bool,
    has_later_heartbeat: bool,
    has_later_agreement: bool,
    /// Whether the peer's bound for the silent backend covers the flow.
    is_candidate_at_peer: bool,
    has_later_bound: bool,
    has_report_since_peer_loss: bool,
    /// The peer's `RecentDraws`, as last reported.
    peer_draws: RecentDraws,
    has_later_peer_draws: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    backend: Backend,
    leases: [Lease; 2],
    own: Knowledge,
    recent_draws: [RecentDraws; 2],
    /// Whether the gateways have different leases for the backends of other services.
    do_other_services_differ: bool,
    /// Whether the peer's own bound covers the flow.
    does_peer_cover_flow: bool,
    has_peer_full_history: bool,
    is_peer_dead: bool,
    /// The peer runs behind a partition, for less than `holder_timeout`.
    is_peer_cut_off: bool,
    /// The backend's state when the RST was sent.
    reset_state: Option<Backend>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    AdvanceBackend(Backend),
    /// The SYN-ACK passes this gateway.
    AcceptFlow(usize),
    ReceiveHeartbeat(usize),
    LapseLease(usize),
    CompleteHistory(usize),
    ReceiveDigest,
    ReceiveBound,
    ReceiveRecentDraws,
    AdvanceWindow(usize),
    ToggleOtherServices,
    /// The peer tells this gateway that the backend has missed a heartbeat.
    ReceiveSuspicion,
    DrainPeer,
    KillPeer,
    CutOffPeer,
    ReconnectPeer,
    EvictPeer,
    RestartGateway,
    ForwardReply(Connection),
    ReceiveSegment,
    SendReset,
}

impl Knowledge {
    fn end_lookup(&mut self) {
        (
            self.has_segment,
            self.has_later_heartbeat,
            self.has_later_agreement,
            self.has_later_bound,
            self.has_later_peer_draws,
        ) = Default::default();
    }
}

struct PlainResets {
    omitted_rule: Option<Rule>,
}

impl PlainResets {
    fn may_reset(&self, state: &State) -> bool {
        let (own, lease) = (&state.own, state.leases[OWN]);
        let is_peer_lost = state.is_peer_dead || state.is_peer_cut_off;
        let is_met = |rules: &[(Rule, bool)]| {
            (rules.iter()).all(|&(rule, holds)| holds || Some(rule) == self.omitted_rule)
        };
        let draws = [state.recent_draws[OWN], own.peer_draws];
        let uses_recent_draws = !own.has_later_heartbeat
            && is_met(&[
                (
                    Rule::RecentBoundIsNewer,
                    is_peer_lost || own.has_later_peer_draws,
                ),
                (
                    Rule::WindowsCoverReport,
                    draws.iter().all(|draws| !draws.is_too_short),
                ),
                (
                    Rule::NoPeerLostSinceStaleReport,
                    own.has_report_since_peer_loss,
                ),
            ]);
        let is_candidate = own.is_candidate
            || uses_recent_draws && draws.iter().any(|draws| draws.does_cover_flow);
        let is_claimed =
            is_candidate && lease == Lease::Valid && state.backend == Backend::HoldsFlow;
        let is_silent = lease == Lease::Lapsed;
        let has_silent_candidate =
            is_silent && (own.is_candidate_if_silent || own.is_candidate_at_peer);
        let rules = [
            (
                Rule::ThresholdsAreNewer,
                lease != Lease::Valid || own.has_later_heartbeat || uses_recent_draws,
            ),
            (Rule::PeersAgree, is_peer_lost || own.has_later_agreement),
            (Rule::GatewayHasFullHistory, own.has_full_history),
            (
                Rule::PeerBoundIsNewer,
                !is_silent || is_peer_lost || own.has_later_bound,
            ),
            (
                Rule::NoPeerLostSinceReport,
                !is_silent || own.has_report_since_peer_loss,
            ),
            (
                Rule::DisagreementOutlivesPeer,
                !is_peer_lost || !own.is_peer_disagreeing,
            ),
        ];
        let has_holder_ended = match own.cached_connection {
            Some(Connection::Current) => state.backend == Backend::LostFlow,
            Some(Connection::Earlier) => self.omitted_rule == Some(Rule::SequenceTagMatches),
            None => false,
        };
        let is_directory_complete = !has_silent_candidate && is_met(&rules);
        own.has_segment && !is_claimed && (has_holder_ended || is_directory_complete)
    }
}

impl Model for PlainResets {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (backend, own, leases) = (state.backend, &state.own, state.leases);
        let is_noticed = leases != [Lease::Unknown; 2];
        let mut add_action =
            |action, is_enabled: bool| actions.extend(is_enabled.then_some(action));
        add_action(
            Action::AdvanceBackend(Backend::Idle),
            backend == Backend::NotStarted,
        );
        add_action(
            Action::AdvanceBackend(Backend::LostFlow),
            backend == Backend::HoldsFlow,
        );
        for gateway in [OWN, PEER]
            .into_iter()
            .filter(|&gateway| gateway == OWN || !state.is_peer_dead)
        {
            add_action(
                Action::ReceiveHeartbeat(gateway),
                backend != Backend::NotStarted,
            );
            add_action(
                Action::AcceptFlow(gateway),
                backend == Backend::Idle && leases[gateway] != Lease::Unknown,
            );
            add_action(Action::AdvanceWindow(gateway), true);
            add_action(Action::LapseLease(gateway), leases[gateway] == Lease::Valid);
            add_action(
                Action::CompleteHistory(gateway),
                !state.is_peer_cut_off && (is_noticed || backend != Backend::HoldsFlow),
            );
        }
        let is_peer_heard = !state.is_peer_dead && !state.is_peer_cut_off;
        add_action(Action::ReceiveDigest, is_peer_heard);
        add_action(
            Action::ReceiveBound,
            is_peer_heard && leases[PEER] == Lease::Lapsed,
        );
        add_action(Action::ReceiveRecentDraws, is_peer_heard);
        add_action(Action::CutOffPeer, is_peer_heard);
        add_action(
            Action::ReconnectPeer,
            state.is_peer_cut_off
                || state.is_peer_dead && self.omitted_rule == Some(Rule::OnlySameProcessReturns),
        );
        add_action(Action::ToggleOtherServices, true);
        add_action(Action::ReceiveSuspicion, leases == [Lease::Valid; 2]);
        add_action(Action::KillPeer, !state.is_peer_dead);
        // The operator declares that no running backend was known only to the peer.
        add_action(
            Action::EvictPeer,
            state.is_peer_dead
                && (backend != Backend::HoldsFlow
                    || leases[OWN] != Lease::Unknown
                    || !own.is_unsettled),
        );
        add_action(
            Action::DrainPeer,
            !state.is_peer_cut_off
                && (leases[OWN] == leases[PEER]
                    || own.is_peer_disagreeing
                    || !own.has_full_history),
        );
        add_action(Action::RestartGateway, true);
        // The earlier connection's holder may outlive its client's end of it.
        add_action(Action::ForwardReply(Connection::Earlier), true);
        add_action(
            Action::ForwardReply(Connection::Current),
            backend == Backend::HoldsFlow && leases[OWN] == Lease::Valid,
        );
        add_action(
            Action::ReceiveSegment,
            matches!(backend, Backend::HoldsFlow | Backend::LostFlow),
        );
        add_action(Action::SendReset, self.may_reset(state));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        let own = &mut state.own;
        match action {
            Action::AdvanceBackend(backend) => state.backend = backend,
            Action::AcceptFlow(gateway) => {
                state.backend = Backend::HoldsFlow;
                let is_recorded = self.omitted_rule != Some(Rule::SynAcksAreRecorded);
                *[
                    &mut own.is_candidate_if_silent,
                    &mut state.does_peer_cover_flow,
                ][gateway] = is_recorded;
                state.recent_draws[gateway].does_cover_flow = is_recorded;
            }
            Action::ReceiveHeartbeat(gateway) => {
                state.leases[gateway] = Lease::Valid;
                if gateway == OWN {
                    own.is_candidate = state.backend == Backend::HoldsFlow;
                    own.is_candidate_if_silent = own.is_candidate;
                    for draws in state.recent_draws.iter_mut().chain([&mut own.peer_draws]) {
                        draws.is_too_short = false;
                    }
                    own.has_later_heartbeat = own.has_segment;
                    own.has_report_since_peer_loss = true;
                } else {
                    state.does_peer_cover_flow = state.backend == Backend::HoldsFlow;
                }
            }
            Action::LapseLease(gateway) => state.leases[gateway] = Lease::Lapsed,
            // A segment that has waited counts as a retransmission at this moment.
            Action::CompleteHistory(OWN) | Action::EvictPeer => {
                if self.omitted_rule != Some(Rule::WaitRestartsEvidence) {
                    let has_segment = own.has_segment;
                    own.end_lookup();
                    own.has_segment = has_segment;
                }
                own.is_peer_disagreeing &= action != Action::EvictPeer;
                own.has_full_history |= action != Action::EvictPeer
                    || std::mem::take(&mut own.is_unsettled)
                    || self.omitted_rule == Some(Rule::EvictionKeepsColdStart);
            }
            Action::CompleteHistory(_) => state.has_peer_full_history = true,
            Action::ReceiveDigest => {
                let is_service_equal = state.leases[OWN] == state.leases[PEER];
                own.is_peer_disagreeing = !is_service_equal || state.do_other_services_differ;
                if !own.is_peer_disagreeing {
                    own.has_full_history |=
                        std::mem::take(&mut own.is_unsettled) || state.has_peer_full_history;
                }
                let is_agreed = match self.omitted_rule {
                    Some(Rule::DigestIsOfOwnService) => !state.do_other_services_differ,
                    _ => is_service_equal,
                };
                own.has_later_agreement |= is_agreed && own.has_segment;
            }
            Action::ReceiveRecentDraws => {
                own.peer_draws = state.recent_draws[PEER];
                own.has_later_peer_draws = own.has_segment;
            }
            Action::AdvanceWindow(gateway) => {
                state.recent_draws[gateway] = RecentDraws {
                    does_cover_flow: false,
                    is_too_short: true,
                };
            }
            Action::ReceiveSuspicion => {
                if self.omitted_rule == Some(Rule::SuspicionKeepsLease) {
                    state.leases = [Lease::Unknown; 2];
                }
            }
            Action::ToggleOtherServices => state.do_other_services_differ ^= true,
            Action::ReceiveBound => {
                own.is_candidate_at_peer = state.does_peer_cover_flow;
                own.has_later_bound = own.has_segment;
            }
            Action::CutOffPeer => {
                own.is_unsettled |= std::mem::take(&mut own.has_full_history);
                (state.is_peer_cut_off, own.has_report_since_peer_loss) = (true, false);
            }
            Action::ReconnectPeer => (state.is_peer_cut_off, state.is_peer_dead) = (false, false),
            Action::DrainPeer | Action::KillPeer => {
                own.is_unsettled |= own.has_full_history;
                state.is_peer_cut_off = false;
                own.has_full_history &= action == Action::DrainPeer
                    || self.omitted_rule == Some(Rule::ClusterIsSettled);
                (own.peer_draws, state.recent_draws[PEER]) = Default::default();
                (state.is_peer_dead, state.leases[PEER]) = (true, Lease::Unknown);
                (own.is_candidate_at_peer, own.has_report_since_peer_loss) = (false, false);
            }
            Action::RestartGateway => {
                // The peer remembers a disagreement with the old process in the same way.
                state.has_peer_full_history &= state.leases[OWN] == state.leases[PEER];
                (*own, state.leases[OWN], state.recent_draws[OWN]) = Default::default();
            }
            Action::ForwardReply(connection) => own.cached_connection = Some(connection),
            Action::ReceiveSegment => own.has_segment = true,
            Action::SendReset => state.reset_state = Some(state.backend),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| {
                state.reset_state != Some(Backend::HoldsFlow)
            }),
            Property::sometimes("a lost flow is reset", |_, state: &State| {
                state.reset_state == Some(Backend::LostFlow)
            }),
            Property::sometimes(
                "a silent backend that is no candidate delays no RST",
                |model: &Self, state: &State| {
                    state.leases[OWN] == Lease::Lapsed
                        && state.own.cached_connection.is_none()
                        && model.may_reset(state)
                },
            ),
            Property::sometimes(
                "an RST needs neither a heartbeat nor an agreement on other services",
                |model: &Self, state: &State| {
                    let State { own, leases, .. } = state;
                    (leases[OWN], own.cached_connection) == (Lease::Valid, None)
                        && own.is_peer_disagreeing
                        && !own.has_later_heartbeat
                        && model.may_reset(state)
                },
            ),
            Property::sometimes(
                "a cold gateway resets a lost flow",
                |model: &Self, state: &State| !state.own.has_full_history && model.may_reset(state),
            ),
        ]
    }
}

#[test]
fn no_live_plain_flow_is_reset() {
    assert_properties(PlainResets { omitted_rule: None });
}

#[test]
fn each_rule_for_a_plain_reset_is_needed() {
    use Rule::*;
    for rule in [
        ThresholdsAreNewer,
        RecentBoundIsNewer,
        WindowsCoverReport,
        NoPeerLostSinceStaleReport,
        PeersAgree,
        DigestIsOfOwnService,
        GatewayHasFullHistory,
        ClusterIsSettled,
        SuspicionKeepsLease,
        SynAcksAreRecorded,
        PeerBoundIsNewer,
        NoPeerLostSinceReport,
        DisagreementOutlivesPeer,
        SequenceTagMatches,
        WaitRestartsEvidence,
        EvictionKeepsColdStart,
        OnlySameProcessReturns,
    ] {
        assert_counterexample(
            PlainResets {
                omitted_rule: Some(rule),
            },
            SAFETY,
        );
    }
}
