//! The verdict on one end: P1 if it had no cause to fail, P5 if it had.

use super::Checker;
use super::losses::{ClassifiedEnd, Loss, LossKind};
use crate::histogram::to_millis;
use crate::storm::ADMISSION_BOUND;
use crate::{
    Action, BIN_WIDTH, EndRecord, Micros, NEVER, Operation, Outcome, Promise, Role, Side, Sweep,
};

impl Checker<'_> {
    pub(super) fn check_end(&mut self, end: &ClassifiedEnd) {
        let record = end.record;
        if record.side == Side::Opener {
            self.count_opener(end);
        }
        if record.established_at.is_none() {
            return;
        }
        if record.mismatch_count > 0 {
            self.report_end(Promise::P1, end, "read bytes that differ from those sent");
        }
        if record.has_changed {
            self.report_end(Promise::P2, end, "saw its tuple, session or peer change");
        }
        self.summary.classes[end.flow.class()].flows.swept +=
            u64::from(record.sweep == Sweep::Completed);
        if end.own_stop.is_some() {
            return;
        }
        match (record.outcome, end.loss) {
            (Outcome::Provisional, _) if self.faults.has_final_outage(record.endpoint.target) => {}
            (Outcome::Provisional | Outcome::Died, _) => {
                self.summary.add_record_error(
                    "an end has no final record, but no fault stopped its endpoint",
                );
            }
            (Outcome::Forgotten | Outcome::Vanished, _) if self.is_removal_logged(end) => {}
            (Outcome::Forgotten | Outcome::Vanished, _) => self.report_end(
                Promise::P1,
                end,
                "was aborted without a `forget` or a `vanish`",
            ),
            (_, Some(loss)) => self.check_end_after_loss(end, loss),
            (_, None) => self.check_intact_end(end),
        }
    }

    fn check_intact_end(&mut self, end: &ClassifiedEnd) {
        let record = end.record;
        let defect = match record.outcome {
            Outcome::Closed if self.is_close_expected(end) => return,
            Outcome::Closed | Outcome::UnexpectedEof => {
                return self.report_end(Promise::P1, end, "read a clean end of stream too early");
            }
            Outcome::Open if record.pending_exchanges > 0 => "hung in an exchange",
            Outcome::Open if self.schedule.get_class(end.flow).is_short() => {
                "never finished closing"
            }
            Outcome::Open if self.is_sweep_missing(end) => "was never swept",
            Outcome::Open => return,
            Outcome::TimedOut => "timed out although both endpoints survived",
            _ => "was reset without cause",
        };
        if !self.has_long_outage(end) {
            self.report_end(Promise::P1, end, defect);
        } else if record.outcome != Outcome::Open {
            self.count_reset(end);
        }
    }

    fn check_end_after_loss(&mut self, end: &ClassifiedEnd, loss: Loss) {
        let record = end.record;
        let is_drained = matches!(loss.kind, LossKind::PeerStopped(_, Action::Drain));
        if matches!(record.outcome, Outcome::Closed | Outcome::UnexpectedEof) {
            let is_complete = record.outcome == Outcome::Closed && self.is_close_expected(end);
            if !is_drained && !is_complete {
                self.report_end(
                    Promise::P5,
                    end,
                    "read a clean end of stream in place of a reset",
                );
            }
            return;
        }
        if let Some((delay, wait)) = self.measure_reset(end) {
            let latencies = &mut self.summary.classes[end.flow.class()].latencies;
            latencies.reset.record(delay);
            latencies.reset_wait.record(wait);
        }
        let is_open = record.outcome == Outcome::Open;
        let deadline = self.get_reset_deadline(end, loss);
        if let Some(deadline) = deadline.filter(|&deadline| record.ended_at > deadline) {
            let state = if is_open {
                "was still not reset"
            } else {
                "was reset"
            };
            let delay = to_millis(record.ended_at - deadline);
            self.report_end(
                Promise::P5,
                end,
                format_args!("{state} {delay} ms after its deadline"),
            );
        } else if !is_open {
            self.count_reset(end);
        } else if loss.kind == LossKind::Damage
            && record.sweep == Sweep::NotSwept
            && record.completed_exchanges > 0
            && self.is_sweep_missing(end)
            && !self.has_long_outage(end)
        {
            self.report_end(
                Promise::P5,
                end,
                "was neither reset nor swept after damage to its backup",
            );
        }
    }

    /// Returns the samples of `reset_ms` and `reset_wait_ms`, for an opener that sent to a dead backend before the
    /// sweep. One that timed out or was never reset counts too, so that a missing reset cannot improve the figure.
    pub(super) fn measure_reset(&self, end: &ClassifiedEnd) -> Option<(Micros, Micros)> {
        let loss = end.loss?;
        let LossKind::PeerStopped(peer, action) = loss.kind else {
            return None;
        };
        let first_sent_at = end.record.unanswered?.first_sent_at;
        let is_counted = peer.target.role == Role::Backend
            && action != Action::Drain
            && first_sent_at < self.schedule.duration();
        is_counted.then(|| {
            let lifetime = self.faults.get_lifetimes(peer.target)[peer.generation as usize];
            let start = lifetime.evicted_at.unwrap_or(loss.started_at);
            let delay = end.record.ended_at.saturating_sub(start);
            (
                delay,
                delay.saturating_sub(first_sent_at.saturating_sub(start)),
            )
        })
    }

    fn is_close_expected(&self, end: &ClassifiedEnd) -> bool {
        let is_finished = match self.schedule.get_class(end.flow).is_short() {
            true => end.record.completed_exchanges > 0,
            false => matches!(end.record.sweep, Sweep::Completed | Sweep::Answered),
        };
        is_finished && end.record.pending_exchanges == 0
    }

    fn is_sweep_missing(&self, end: &ClassifiedEnd) -> bool {
        !self.schedule.get_class(end.flow).is_short()
            && self.schedule.get_sweep_initiator(end.flow) == end.record.side
            && end.record.sweep != Sweep::Completed
    }

    fn is_removal_logged(&self, end: &ClassifiedEnd) -> bool {
        let EndRecord { side, outcome, .. } = *end.record;
        (self.faults.flow_faults.iter()).any(|fault| match (&fault.operation, outcome) {
            (Operation::Forget { flows, sides, .. }, Outcome::Forgotten) => {
                flows.contains(end.flow) && sides.contains(side)
            }
            (Operation::Vanish(flows), Outcome::Vanished) => {
                flows.contains(end.flow) && side == Side::Opener
            }
            _ => false,
        })
    }

    /// Counts a flow at its opener, or at its acceptor when the opener is gone, so that it is
    /// counted once over all hosts.
    fn count_reset(&mut self, end: &ClassifiedEnd) {
        let is_peer_gone = end.loss.is_some_and(|loss| loss.kind != LossKind::Damage);
        let is_counted = end.record.side == Side::Opener || is_peer_gone;
        self.summary.classes[end.flow.class()].flows.reset += u64::from(is_counted);
    }

    fn count_opener(&mut self, end: &ClassifiedEnd) {
        let record = end.record;
        self.count_offered_flow(end);
        let scheduled_at = self.schedule.get_open_time(end.flow).min(record.opened_at);
        if record.established_at.is_some() || end.own_stop.is_none() {
            let is_timely = |at| at <= scheduled_at + ADMISSION_BOUND;
            let bin = self.summary.get_bin(scheduled_at);
            bin.attempted += 1;
            bin.admitted += u64::from(record.established_at.is_some_and(is_timely));
        }
        let class = &mut self.summary.classes[end.flow.class()];
        class.last_opened_at = class.last_opened_at.max(record.opened_at);
        if let Some(established_at) = record.established_at {
            class.flows.established += 1;
            class
                .latencies
                .connect
                .record(established_at.saturating_sub(scheduled_at));
            *class
                .live_changes
                .entry(established_at / BIN_WIDTH)
                .or_default() += 1;
            let live_limit = end.get_live_limit().max(established_at);
            if live_limit < NEVER {
                *class
                    .live_changes
                    .entry(live_limit / BIN_WIDTH)
                    .or_default() -= 1;
            }
            self.summary.get_bin(established_at).established += 1;
        } else if record.outcome == Outcome::Refused {
            class.flows.refused += 1;
            self.summary.get_bin(record.ended_at).refused += 1;
        }
    }

    pub(super) fn report_unknown_flow(&mut self, record: &EndRecord) {
        let detail = format_args!(
            "{} read the name of a flow that does not exist",
            record.endpoint.target
        );
        self.summary
            .add_violation(Promise::P1, None, record.ended_at, detail);
    }

    pub(super) fn report_end(
        &mut self,
        promise: Promise,
        end: &ClassifiedEnd,
        defect: impl std::fmt::Display,
    ) {
        let EndRecord {
            side,
            endpoint,
            session,
            ended_at,
            ..
        } = *end.record;
        let detail = format_args!(
            "the {side} ({}, session {session:#x}) {defect}",
            endpoint.target
        );
        self.summary
            .add_violation(promise, Some(end.flow), ended_at, detail);
    }
}
