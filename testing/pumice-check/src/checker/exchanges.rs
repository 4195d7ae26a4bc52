//! The exchanges that one end started: latencies, P4 and the sweep's time limit.

use super::losses::ClassifiedEnd;
use super::{Checker, RECOVERY_BOUND};
use crate::summary::BurstSummary;
use crate::{BIN_WIDTH, ExchangeKind, ExchangeRecord, Histogram, Promise, to_micros};

impl Checker<'_> {
    /// `exchanges` are in order of completion, unfinished ones last.
    pub(super) fn check_exchanges(&mut self, end: &ClassifiedEnd, exchanges: &[ExchangeRecord]) {
        let mut stalled_until = 0;
        for exchange in exchanges {
            self.check_completion(end, exchange);
            if let ExchangeKind::Burst(index) = exchange.kind {
                let arrivals = exchange.first_live_at.map(|at| (at, at));
                let mut resets = Histogram::default();
                if let (None, Some((_, wait))) = (exchange.completed_at, self.measure_reset(end)) {
                    resets.record(wait);
                }
                let burst = BurstSummary {
                    flow_count: 1,
                    stalls: Histogram::default(),
                    resets,
                    arrivals,
                    finished_at: exchange.completed_at.unwrap_or(0),
                    max_lateness: (exchange.first_sent_at)
                        .map_or(0, |at| at.saturating_sub(exchange.scheduled_at)),
                };
                self.summary.bursts.entry(index).or_default().merge(burst);
            }
            // An exchange queued behind a stalled one is neither a second stall nor a bystander.
            if exchange.kind == ExchangeKind::Sweep || exchange.scheduled_at < stalled_until {
                continue;
            }
            let finished_at = exchange.completed_at.unwrap_or(end.record.ended_at);
            let is_stalled = self.has_gateway_changed(
                [exchange.path_before, exchange.path_after],
                exchange.previous_at..finished_at,
            );
            if is_stalled {
                stalled_until = finished_at;
                self.check_request_recovery(end, exchange);
            }
            if exchange.completed_at.is_none() {
                continue;
            }
            let think_time = to_micros(self.schedule.get_class(end.flow).think_time);
            let latency = finished_at.saturating_sub(exchange.scheduled_at + think_time);
            let latencies = &mut self.summary.classes[end.flow.class()].latencies;
            if is_stalled {
                latencies.stall.record(latency);
                if let ExchangeKind::Burst(index) = exchange.kind {
                    self.summary
                        .bursts
                        .entry(index)
                        .or_default()
                        .stalls
                        .record(latency);
                }
                let bin = self.summary.get_bin(finished_at);
                bin.stalls += 1;
                bin.longest_stall = bin.longest_stall.max(latency);
            } else {
                latencies.bystander.record(latency);
                let bin = exchange.scheduled_at / BIN_WIDTH;
                if self.bystander_bins.contains(&bin) {
                    (self.summary.bystanders.entry(bin).or_default()).record(latency);
                }
            }
        }
    }

    fn check_completion(&mut self, end: &ClassifiedEnd, exchange: &ExchangeRecord) {
        let Some(completed_at) = exchange.completed_at else {
            if end.loss.is_none()
                && end.own_stop.is_none()
                && !end.is_abandoned()
                && !self.has_long_outage(end)
            {
                self.report_end(Promise::P1, end, "started an exchange that never completed");
            }
            return;
        };
        self.summary.get_bin(completed_at).exchanges += 1;
        if end
            .loss
            .is_some_and(|loss| loss.is_certain && exchange.scheduled_at > loss.finished_at)
            && Some(exchange.scheduled_at) > end.served_until
        {
            self.report_end(
                Promise::P5,
                end,
                "completed an exchange after its peer was gone",
            );
        }
        let sweep_deadline = exchange.scheduled_at + self.user_timeout + RECOVERY_BOUND;
        if exchange.kind == ExchangeKind::Sweep
            && completed_at > sweep_deadline
            && !self.has_long_outage(end)
        {
            self.report_end(
                Promise::P1,
                end,
                "completed its sweep after `user_timeout` plus 2 s",
            );
        }
    }
}
