//! Finds the fault, if any, that cost an end its peer or its backup, and the deadline that P5 sets.

use super::faults::Transition;
use super::{Checker, RECOVERY_BOUND};
use crate::{
    Action, Direction, EndRecord, Endpoint, FlowId, Micros, NEVER, Operation, Outcome, Peer, Role,
    SECOND, Side, Target, Unanswered, to_micros,
};

/// An end with what the schedule and the fault log say about it.
#[derive(Clone, Copy, Debug)]
pub(super) struct ClassifiedEnd<'a> {
    pub flow: FlowId,
    pub record: &'a EndRecord,
    pub peer: Option<Peer>,
    /// The fault that stopped this end's own endpoint while the connection existed.
    pub own_stop: Option<Transition>,
    pub loss: Option<Loss>,
    /// When the other end ended, if a superseded process accepted it after its `move`.
    pub served_until: Option<Micros>,
}

impl ClassifiedEnd<'_> {
    pub(super) fn iter_targets(&self) -> impl Iterator<Item = Target> {
        [self.record.endpoint.target]
            .into_iter()
            .chain(self.peer.map(|peer| peer.target))
    }

    /// Whether this end was aborted, or its final state is unknown.
    pub(super) fn is_abandoned(&self) -> bool {
        matches!(
            self.record.outcome,
            Outcome::Forgotten | Outcome::Vanished | Outcome::Provisional | Outcome::Died
        )
    }

    /// Returns when the flow may have stopped being live.
    pub(super) fn get_live_limit(&self) -> Micros {
        let ended_at = match self.record.outcome {
            Outcome::Provisional | Outcome::Open => NEVER,
            _ => self.record.ended_at,
        };
        let loss = self.loss.filter(|loss| loss.kind != LossKind::Damage);
        let stops = [
            self.own_stop.map(|stop| stop.started_at),
            loss.map(|loss| loss.started_at),
        ];
        stops.into_iter().flatten().fold(ended_at, Micros::min)
    }

    /// Returns until when a wait that got no answer counts: the flow ended or may have been lost.
    pub(super) fn get_wait_limit(&self) -> Micros {
        let lost_at = self.loss.map_or(NEVER, |loss| loss.started_at);
        self.get_live_limit().min(self.record.ended_at).min(lost_at)
    }
}

/// A fault that permits a reset.
#[derive(Clone, Copy, Debug)]
pub(super) struct Loss {
    pub kind: LossKind,
    pub started_at: Micros,
    pub finished_at: Micros,
    /// False if the flow opened so close to the fault that it may have been spared.
    pub is_certain: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum LossKind {
    /// This lifetime of the peer was stopped by this action.
    PeerStopped(Endpoint, Action),
    PeerForgot,
    /// Like `PeerForgot`, but the peer sent an RST.
    PeerAborted,
    /// Nothing holds the peer's address, so nothing can deny the flow.
    PeerVanished,
    Damage,
}

impl Checker<'_> {
    /// `other` is the other end of the same session, if it is on this host.
    pub(super) fn classify_end<'r>(
        &self,
        flow: FlowId,
        record: &'r EndRecord,
        other: Option<&EndRecord>,
    ) -> ClassifiedEnd<'r> {
        let peer = (other.map(|other| other.endpoint.into()))
            .or(record.peer)
            .or_else(|| self.get_scheduled_peer(flow, record.side));
        let own_stop = self.faults.get_stop(record.endpoint).filter(|stop| {
            stop.started_at <= record.ended_at
                || matches!(record.outcome, Outcome::Provisional | Outcome::Died)
        });
        let opened_at = match record.side {
            Side::Opener => record.opened_at,
            Side::Acceptor => self.schedule.get_open_time(flow).min(record.opened_at),
        };
        let peer_stop = match peer {
            Some(peer) => self.find_peer_stop(peer, opened_at, record),
            None => self.find_service_stop(flow, record),
        };
        let flow_fault = self.find_flow_fault(flow, opened_at, record, other);
        // A stopped peer sets the deadline, and the earliest fault permits the reset.
        let loss = peer_stop.or(flow_fault).map(|loss| Loss {
            started_at: flow_fault
                .map_or(NEVER, |fault| fault.started_at)
                .min(loss.started_at),
            ..loss
        });
        let loss = loss.filter(|loss| {
            loss.started_at <= record.ended_at || record.outcome == Outcome::Provisional
        });
        let late_acceptor = other.filter(|other| {
            other.side == Side::Acceptor
                && self.superseded_endpoints.contains(&other.endpoint)
                && peer_stop.is_some_and(|stop| stop.started_at <= other.opened_at)
        });
        ClassifiedEnd {
            flow,
            record,
            peer,
            own_stop,
            loss,
            served_until: late_acceptor.map(|other| other.ended_at),
        }
    }

    fn get_scheduled_peer(&self, flow: FlowId, side: Side) -> Option<Peer> {
        let target = match (side, self.schedule.get_class(flow).direction) {
            (Side::Acceptor, _) => self.schedule.get_opener(flow),
            (_, Direction::Outbound) => {
                Target::new(Role::Server, self.schedule.get_destination(flow))
            }
            _ => return None,
        };
        Some(Peer {
            target,
            generation: None,
        })
    }

    fn find_peer_stop(&self, peer: Peer, opened_at: Micros, record: &EndRecord) -> Option<Loss> {
        let established_at = record.established_at?;
        let lifetimes = (0..).zip(self.faults.get_lifetimes(peer.target));
        let candidates = lifetimes.filter(|(generation, lifetime)| match peer.generation {
            Some(known) => *generation == known,
            None => {
                lifetime.start.started_at <= established_at
                    && lifetime
                        .stop
                        .is_none_or(|stop| stop.finished_at >= opened_at)
            }
        });
        let mut loss: Option<Loss> = None;
        for (generation, lifetime) in candidates {
            let Some(stop) = lifetime.stop else {
                return loss.map(|loss| Loss {
                    is_certain: false,
                    ..loss
                });
            };
            let endpoint = Endpoint {
                target: peer.target,
                generation,
            };
            loss = Some(Loss {
                kind: LossKind::PeerStopped(endpoint, stop.action),
                started_at: loss.map_or(stop.started_at, |loss| loss.started_at),
                finished_at: stop.finished_at,
                // An earlier lifetime may have been at a server's address that nothing holds now, or have
                // had an identifier that nothing answers for.
                is_certain: loss.is_none_or(|earlier| {
                    earlier.is_certain
                        && peer.target.role != Role::Server
                        && lifetime.start.action != Action::Replace
                }),
            });
        }
        loss
    }

    /// For an opener that never heard from its backend: the earliest stop of any that it could be.
    fn find_service_stop(&self, flow: FlowId, record: &EndRecord) -> Option<Loss> {
        (self.faults.iter_targets(Role::Backend))
            .filter(|&target| self.is_destination(flow, target))
            .map(|target| Peer {
                target,
                generation: None,
            })
            .filter_map(|peer| self.find_peer_stop(peer, record.opened_at, record))
            .min_by_key(|loss| loss.started_at)
            .map(|loss| Loss {
                is_certain: false,
                ..loss
            })
    }

    /// Whether `acceptor` is the server of `flow`, or a backend of its service.
    pub(super) fn is_destination(&self, flow: FlowId, acceptor: Target) -> bool {
        let destination = self.schedule.get_destination(flow);
        match self.schedule.get_class(flow).direction {
            Direction::Outbound => acceptor == Target::new(Role::Server, destination),
            _ => self.schedule.scenario().cluster.find_service(acceptor) == Some(destination),
        }
    }

    fn find_flow_fault(
        &self,
        flow: FlowId,
        opened_at: Micros,
        record: &EndRecord,
        other: Option<&EndRecord>,
    ) -> Option<Loss> {
        let [forgot_at, vanished_at] = [Outcome::Forgotten, Outcome::Vanished]
            .map(|outcome| Some(other.filter(|other| other.outcome == outcome)?.ended_at));
        let may_have_forgotten = other.is_none_or(|other| other.outcome == Outcome::Provisional);
        let mut found: Option<Loss> = None;
        for fault in &self.faults.flow_faults {
            // A paused end applies the fault only when it resumes.
            let (kind, finished_at) = match &fault.operation {
                Operation::Forget {
                    flows,
                    sides,
                    sends_reset,
                } if flows.contains(flow)
                    && sides.contains(record.side.opposite())
                    && (forgot_at.is_some() || may_have_forgotten) =>
                {
                    // A later `forget` may have ended the flow, and no RST passes without a backup.
                    let is_aborted = *sends_reset
                        && forgot_at.is_some_and(|at| at <= fault.finished_at)
                        && !self.has_damage(flow);
                    (
                        if is_aborted {
                            LossKind::PeerAborted
                        } else {
                            LossKind::PeerForgot
                        },
                        forgot_at.unwrap_or(0).max(fault.finished_at),
                    )
                }
                Operation::Vanish(flows)
                    if flows.contains(flow)
                        && record.side == Side::Acceptor
                        && (vanished_at.is_some() || may_have_forgotten) =>
                {
                    (
                        LossKind::PeerVanished,
                        vanished_at.unwrap_or(0).max(fault.finished_at),
                    )
                }
                Operation::DamageBackups { flows, .. } if flows.contains(flow) => {
                    (LossKind::Damage, fault.finished_at)
                }
                _ => continue,
            };
            let is_stronger =
                found.is_none_or(|loss| loss.kind == LossKind::Damage && kind != loss.kind);
            if finished_at >= opened_at && is_stronger {
                found = Some(Loss {
                    kind,
                    started_at: found.map_or(fault.started_at, |loss| loss.started_at),
                    finished_at,
                    is_certain: kind != LossKind::Damage && forgot_at.or(vanished_at).is_some(),
                });
            }
        }
        found
    }

    fn has_damage(&self, flow: FlowId) -> bool {
        self.faults.flow_faults.iter().any(|fault| {
            matches!(&fault.operation, Operation::DamageBackups { flows, .. } if flows.contains(flow))
        })
    }

    /// Returns when the end must have been reset, or `None` if neither end has sent since the loss.
    pub(super) fn get_reset_deadline(&self, end: &ClassifiedEnd, loss: Loss) -> Option<Micros> {
        let rst_deadline = loss.finished_at + self.get_round_trip(end) + RECOVERY_BOUND;
        let must_get_rst = loss.kind == LossKind::PeerAborted
            && loss.is_certain
            && self
                .find_waiver(end, &(loss.started_at..rst_deadline))
                .is_none();
        let denial_deadline = self.get_denial_deadline(end, loss).into_iter();
        denial_deadline
            .chain(must_get_rst.then_some(rst_deadline))
            .min()
    }

    /// Returns when the end's own packets must have drawn a reset, if it has sent any since the loss.
    fn get_denial_deadline(&self, end: &ClassifiedEnd, loss: Loss) -> Option<Micros> {
        let unanswered = end.record.unanswered?;
        let ended_at = end.record.ended_at;
        let short_deadline =
            self.find_answerable_packet(end, loss, unanswered)
                .filter(|&sent_at| {
                    // `sent_at` is an estimate that assumes no loss since the first transmission.
                    let window = sent_at..ended_at.min(sent_at + RECOVERY_BOUND);
                    self.find_drop(end, &(unanswered.first_sent_at..sent_at))
                        .is_none()
                        && self.find_waiver(end, &window).is_none()
                });
        // A paused end cannot run its own timer.
        let own_target = end.record.endpoint.target;
        let is_suspended = self
            .faults
            .has_outage(own_target, &(unanswered.first_sent_at..ended_at));
        let wait_start = (unanswered.first_sent_at.max(loss.finished_at))
            .max(self.find_last_answer(end.record).unwrap_or(0));
        let long_deadline = (!is_suspended).then(|| wait_start + self.user_timeout);
        let deadline = short_deadline.into_iter().chain(long_deadline).min()?;
        Some(deadline + RECOVERY_BOUND)
    }

    /// Returns the time of the last [`AnswerRecord`](crate::AnswerRecord) of `record` before it ended.
    fn find_last_answer(&self, record: &EndRecord) -> Option<Micros> {
        let limit = (record.session, record.side, record.ended_at);
        let count = (self.answers)
            .partition_point(|answer| (answer.session, answer.side, answer.at) < limit);
        let answer = self.answers[..count].last()?;
        (answer.session == record.session && answer.side == record.side).then_some(answer.at)
    }

    /// Returns when the end first sent a packet that some holder could deny.
    fn find_answerable_packet(
        &self,
        end: &ClassifiedEnd,
        loss: Loss,
        unanswered: Unanswered,
    ) -> Option<Micros> {
        let is_outside = matches!(end.record.endpoint.target.role, Role::Device | Role::Server);
        let min_rto = (self.schedule.get_class(end.flow).min_rto).filter(|_| is_outside);
        let first_timeout = min_rto.map_or(0, to_micros).max(SECOND);
        let peer = match loss.kind {
            LossKind::PeerStopped(peer, _) => peer,
            LossKind::PeerVanished => return None,
            _ => return find_next_packet(unanswered, first_timeout, loss.finished_at),
        };
        if !loss.is_certain {
            return None;
        }
        // A server is in no directory, so only a successor at the same address can deny.
        let is_reachable = |action| match action {
            Action::Replace => false,
            Action::Move => peer.target.role != Role::Server,
            _ => true,
        };
        let successors = (0..)
            .zip(self.faults.get_lifetimes(peer.target))
            .skip(peer.generation as usize + 1);
        successors
            .take_while(|(_, lifetime)| is_reachable(lifetime.start.action))
            .filter(|&(generation, _)| {
                let successor = Endpoint { generation, ..peer };
                !self.misordered_successors.contains(&(peer, successor))
            })
            .find_map(|(_, lifetime)| {
                let sent_at =
                    find_next_packet(unanswered, first_timeout, lifetime.start.finished_at)?;
                let has_time = lifetime
                    .stop
                    .is_none_or(|stop| stop.started_at > sent_at + RECOVERY_BOUND);
                has_time.then_some(sent_at)
            })
    }
}

/// Returns the latest possible time of the first transmission at or after `after`. Only the first
/// and the last are recorded; between them, a timeout that doubles from `first_timeout` bounds the gap.
fn find_next_packet(
    unanswered: Unanswered,
    first_timeout: Micros,
    after: Micros,
) -> Option<Micros> {
    let Unanswered {
        first_sent_at,
        last_sent_at,
    } = unanswered;
    if first_sent_at >= after {
        return Some(first_sent_at);
    }
    (last_sent_at >= after)
        .then(|| last_sent_at.min(after + (after - first_sent_at) + first_timeout))
}
