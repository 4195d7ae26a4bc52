//! P4: the waits that it bounds, and the waivers that excuse them.

use super::faults::Span;
use super::losses::{ClassifiedEnd, Loss, LossKind};
use super::{Checker, RECOVERY_BOUND};
use crate::histogram::to_millis;
use crate::{ExchangeRecord, GatewayPath, Micros, Promise, Role, Target, Waiver};

impl Checker<'_> {
    /// Whether a gateway of the path `before` failed during `span`, or the flow left it.
    pub(super) fn has_gateway_changed(
        &self,
        [before, after]: [GatewayPath; 2],
        span: Span,
    ) -> bool {
        before != after
            || [before.send, before.receive].into_iter().any(|index| {
                (self.faults).was_unavailable(Target::new(Role::Gateway, index.into()), &span)
            })
    }

    /// Judges the request of a stalled exchange, and adds it to `recovery_ms`.
    pub(super) fn check_request_recovery(
        &mut self,
        end: &ClassifiedEnd,
        exchange: &ExchangeRecord,
    ) {
        let Some(first_live_at) = exchange.first_live_at else {
            return;
        };
        let acknowledged_at = exchange.acknowledged_at.or(exchange.completed_at);
        if let Some(at) = acknowledged_at {
            let recovery = at.saturating_sub(first_live_at + self.get_round_trip(end));
            (self.summary.classes[end.flow.class()].latencies.recovery).record(recovery);
        }
        let wait = first_live_at..acknowledged_at.unwrap_or_else(|| end.get_wait_limit());
        self.check_wait(end, wait, "the acknowledgement of a request");
    }

    /// Judges the responses, the later bytes of requests and the FIN that `end` sent.
    pub(super) fn check_late_acknowledgements(&mut self, end: &ClassifiedEnd) {
        let key = (end.flow, end.record.side);
        for wait in find_equal_range(self.late_acknowledgements, key, |wait| {
            (wait.flow, wait.side)
        }) {
            let span = wait.previous_at.min(wait.first_live_at)..wait.acknowledged_at;
            if self.has_gateway_changed([wait.path_before, wait.path_after], span) {
                self.check_wait(
                    end,
                    wait.first_live_at..wait.acknowledged_at,
                    "an acknowledgement",
                );
            }
        }
    }

    /// Judges the window updates that the peer of `end` sent while `end` saw a closed window.
    pub(super) fn check_window_updates(&mut self, end: &ClassifiedEnd) {
        let windows = find_equal_range(self.windows, end.record.session, |window| window.session);
        let peer_windows = windows
            .iter()
            .filter(|window| window.reader != end.record.side);
        for received in peer_windows.clone().filter(|window| !window.is_sent) {
            let closed_span = received.closed_at..received.opened_at.min(end.get_wait_limit());
            let mut sent = peer_windows.clone().filter(|window| window.is_sent);
            if let Some(update) = sent.find(|window| closed_span.contains(&window.opened_at)) {
                self.check_wait(end, update.opened_at..closed_span.end, "a window update");
            }
        }
    }

    /// Returns why the flow of `end` need not meet a bound that runs through `window`, if it need not.
    pub(super) fn find_waiver(&self, end: &ClassifiedEnd, window: &Span) -> Option<Waiver> {
        let is_unavailable = |target| self.faults.was_unavailable(target, window);
        (end.iter_targets()
            .any(is_unavailable)
            .then_some(Waiver::UnavailableEnd))
        .or_else(|| {
            self.faults
                .has_survivor_outage(window)
                .then_some(Waiver::NoGateway)
        })
        .or_else(|| self.find_drop(end, window))
    }

    /// Returns the waiver of the flow's first dropped packet in `window`, its end included.
    pub(super) fn find_drop(&self, end: &ClassifiedEnd, window: &Span) -> Option<Waiver> {
        let drops = find_equal_range(self.drops, end.record.session, |drop| drop.session);
        let first = drops.get(drops.partition_point(|drop| drop.at < window.start))?;
        (first.at <= window.end).then_some(first.waiver)
    }

    pub(super) fn get_round_trip(&self, end: &ClassifiedEnd) -> Micros {
        (self.schedule.scenario()).get_round_trip(self.schedule.get_class(end.flow))
    }

    fn check_wait(&mut self, end: &ClassifiedEnd, wait: Span, subject: &str) {
        // A stopped peer answers nothing, although a late copy of its last answer may still end the wait.
        if let Some(loss) = end.loss
            && matches!(loss.kind, LossKind::PeerStopped(..))
            && loss.is_certain
            && loss.finished_at <= wait.start
        {
            return;
        }
        let deadline = wait.start + self.get_round_trip(end) + RECOVERY_BOUND;
        let has_vanished =
            |loss: Loss| loss.kind == LossKind::PeerVanished && loss.started_at <= deadline;
        if wait.end <= deadline || end.loss.is_some_and(has_vanished) {
            return;
        }
        // What happens after the deadline cannot be the reason why it was missed.
        if let Some(waiver) = self.find_waiver(end, &(wait.start..deadline)) {
            *self.summary.waivers.entry(waiver).or_default() += 1;
            return;
        }
        let detail = format_args!(
            "the {} ({}, session {:#x}) waited {} ms for {subject}",
            end.record.side,
            end.record.endpoint.target,
            end.record.session,
            to_millis(wait.end - deadline + RECOVERY_BOUND),
        );
        (self.summary).add_violation(Promise::P4, Some(end.flow), wait.start, detail);
    }
}

/// Returns those of `records`, which are sorted by `get_key`, that have `key`.
fn find_equal_range<T, K: Ord>(records: &[T], key: K, get_key: impl Fn(&T) -> K) -> &[T] {
    let rest = &records[records.partition_point(|record| get_key(record) < key)..];
    &rest[..rest.partition_point(|record| get_key(record) == key)]
}
