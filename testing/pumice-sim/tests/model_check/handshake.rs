//! The handshake: two openers, two gateways with different directories, two backends, two ports.
//!
//! Both openers use one inner address, as a client that reconnects does, and both hash to port 0.
//! A gateway keeps no handshake state, so its step is folded into the step that caused its input.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{assert_counterexample, assert_properties};

const MAX_ATTEMPT: u8 = 1;
const UNIQUE_TUPLES: &str = "no two live flows share a public tuple";
const SINGLE_ACCEPT: &str = "applications accept each connection at most once";
const AGREEMENT: &str = "an application accepts only the session that its opener chose";
const OWN_SESSION: &str = "an opener keeps only a session of its own";
const NO_RESET: &str = "the acceptor holds every live flow";

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    AcceptorArbitrates,
    OpenerKeepsFirstAccept,
    OpenerChecksNonce,
    AcceptorMatchesSessionId,
    AcceptorKeepsHalfOpenFlow,
    AcceptorRejectsReplayedAck,
}

/// A session record. `opener` stands for the nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Session {
    opener: u8,
    backend: u8,
    port: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Message {
    Syn {
        session: Session,
        attempt: u8,
    },
    Accept(Session),
    Refuse {
        opener: u8,
    },
    Ack(Session),
    /// The opener's FIN, or the reset that follows its denial.
    End(Session),
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Opener {
    SynSent,
    Established(Session),
    Closed(Session),
    Refused,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    openers: [Opener; 2],
    /// For each backend and port: the session that holds the tuple, and whether it is established.
    tuples: [[Option<(Session, bool)>; 2]; 2],
    /// The sessions that applications have accepted, sorted.
    accepted: Vec<Session>,
    network: BTreeSet<Message>,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Deliver(Message),
    Misdeliver(Session),
    Close { opener: u8 },
    ExpireHalfOpen(Session),
}

struct Handshake {
    removed_rule: Option<Rule>,
}

impl State {
    fn get_tuple(&mut self, session: Session) -> &mut Option<(Session, bool)> {
        &mut self.tuples[usize::from(session.backend)][usize::from(session.port)]
    }

    fn iter_live(&self) -> impl Iterator<Item = Session> {
        self.openers.into_iter().filter_map(|opener| match opener {
            Opener::Established(session) => Some(session),
            _ => None,
        })
    }

    fn iter_held(&self) -> impl Iterator<Item = (Session, bool)> {
        self.tuples.into_iter().flatten().flatten()
    }
}

impl Handshake {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn handle_syn(&self, state: &mut State, session: Session, attempt: u8) {
        let holder = state.get_tuple(session).map(|(holder, _)| holder);
        let has_conflict = holder.is_some_and(|holder| holder != session);
        let reply = if !has_conflict || !self.has_rule(Rule::AcceptorArbitrates) {
            if holder != Some(session) {
                *state.get_tuple(session) = Some((session, false));
            }
            Message::Accept(session)
        } else if attempt < MAX_ATTEMPT {
            let port = 1 - session.port;
            Message::Syn {
                session: Session { port, ..session },
                attempt: attempt + 1,
            }
        } else {
            Message::Refuse {
                opener: session.opener,
            }
        };
        state.network.insert(reply);
    }

    fn handle_accept(&self, state: &mut State, opener: u8, session: Session) {
        let opener = &mut state.openers[usize::from(opener)];
        let is_taken = match *opener {
            Opener::SynSent => true,
            Opener::Established(own) => {
                own == session || !self.has_rule(Rule::OpenerKeepsFirstAccept)
            }
            Opener::Closed(_) | Opener::Refused => false,
        };
        if is_taken {
            *opener = Opener::Established(session);
            state.network.insert(Message::Ack(session));
        } else {
            state.network.insert(Message::End(session));
        }
    }

    fn matches_session(&self, holder: Session, session: Session) -> bool {
        holder == session || !self.has_rule(Rule::AcceptorMatchesSessionId)
    }

    fn deliver(&self, state: &mut State, message: Message) {
        match message {
            Message::Syn { session, attempt } => self.handle_syn(state, session, attempt),
            Message::Accept(session) => self.handle_accept(state, session.opener, session),
            Message::Refuse { opener } => {
                let opener = &mut state.openers[usize::from(opener)];
                if *opener == Opener::SynSent {
                    *opener = Opener::Refused;
                }
            }
            Message::Ack(session) => {
                // A flow that a late SYN creates again has a new initial sequence number.
                let is_replayed = state.accepted.contains(&session)
                    && self.has_rule(Rule::AcceptorRejectsReplayedAck);
                if let Some((holder, false)) = *state.get_tuple(session)
                    && self.matches_session(holder, session)
                    && !is_replayed
                {
                    *state.get_tuple(session) = Some((holder, true));
                    state.accepted.push(holder);
                    state.accepted.sort();
                }
            }
            Message::End(session) => {
                let tuple = state.get_tuple(session);
                tuple.take_if(|(holder, _)| self.matches_session(*holder, session));
            }
        }
    }
}

impl Model for Handshake {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        // The two gateways choose different backends for the first opener's SYN.
        let syns = [(0, 0), (0, 1), (1, 0)].map(|(opener, backend)| Message::Syn {
            session: Session {
                opener,
                backend,
                port: 0,
            },
            attempt: 0,
        });
        vec![State {
            openers: [Opener::SynSent; 2],
            tuples: Default::default(),
            accepted: Vec::new(),
            network: syns.into(),
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for &message in &state.network {
            actions.push(Action::Deliver(message));
            if let Message::Accept(session) = message
                && !self.has_rule(Rule::OpenerChecksNonce)
            {
                actions.push(Action::Misdeliver(session));
            }
        }
        actions.push(Action::Close { opener: 0 });
        for (session, is_established) in state.iter_held() {
            let may_be_needed = match state.openers[usize::from(session.opener)] {
                Opener::SynSent => true,
                Opener::Established(own) => own == session,
                Opener::Closed(_) | Opener::Refused => false,
            };
            let is_kept = may_be_needed && self.has_rule(Rule::AcceptorKeepsHalfOpenFlow);
            if !is_established && !is_kept {
                actions.push(Action::ExpireHalfOpen(session));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Deliver(message) => self.deliver(&mut next, message),
            Action::Misdeliver(session) => {
                self.handle_accept(&mut next, 1 - session.opener, session);
            }
            Action::Close { opener } => {
                let opener = &mut next.openers[usize::from(opener)];
                let Opener::Established(session) = *opener else {
                    return None;
                };
                *opener = Opener::Closed(session);
                next.network.insert(Message::End(session));
            }
            Action::ExpireHalfOpen(session) => *next.get_tuple(session) = None,
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(UNIQUE_TUPLES, |_, state: &State| {
                let tuples: BTreeSet<_> = state.iter_live().map(|s| (s.backend, s.port)).collect();
                tuples.len() == state.iter_live().count()
            }),
            Property::always(SINGLE_ACCEPT, |_, state: &State| {
                state.accepted.is_sorted_by(|a, b| a.opener < b.opener)
            }),
            Property::always(AGREEMENT, |_, state: &State| {
                state.accepted.iter().all(|&session| {
                    [Opener::Established(session), Opener::Closed(session)]
                        .contains(&state.openers[usize::from(session.opener)])
                })
            }),
            Property::always(OWN_SESSION, |_, state: &State| {
                state.iter_live().all(|session| {
                    state.openers[usize::from(session.opener)] == Opener::Established(session)
                })
            }),
            Property::always(NO_RESET, |_, state: &State| {
                let is_held = |live| state.iter_held().any(|(held, _)| held == live);
                state.iter_live().all(is_held)
            }),
            Property::sometimes("a conflict is retried", |_, state: &State| {
                state.accepted.len() == 2 && state.accepted.iter().all(|s| s.backend == 0)
            }),
            Property::sometimes("an opener is refused", |_, state: &State| {
                state.openers.contains(&Opener::Refused)
            }),
        ]
    }
}

#[test]
fn handshake_is_safe() {
    assert_properties(Handshake { removed_rule: None });
}

#[test]
fn each_handshake_rule_is_necessary() {
    for (rule, property) in [
        (Rule::AcceptorArbitrates, UNIQUE_TUPLES),
        (Rule::OpenerKeepsFirstAccept, SINGLE_ACCEPT),
        (Rule::OpenerChecksNonce, OWN_SESSION),
        (Rule::AcceptorMatchesSessionId, AGREEMENT),
        (Rule::AcceptorKeepsHalfOpenFlow, NO_RESET),
        (Rule::AcceptorRejectsReplayedAck, SINGLE_ACCEPT),
    ] {
        let removed_rule = Some(rule);
        assert_counterexample(Handshake { removed_rule }, property);
    }
}
