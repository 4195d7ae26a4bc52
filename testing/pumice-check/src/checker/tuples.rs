//! P3. Flows that could share a public tuple end at one acceptor, so one host sees them all.

use super::Checker;
use super::faults::Span;
use super::losses::ClassifiedEnd;
use crate::{FlowId, Promise, Side, Tuple};

/// The span in which a flow was certainly live on a public tuple.
pub(super) struct TupleUse {
    tuple: Tuple,
    span: Span,
    flow: FlowId,
}

impl Checker<'_> {
    pub(super) fn record_tuple_use(&mut self, end: &ClassifiedEnd) {
        let mut live_limit = end.get_live_limit();
        // After damage, an idle acceptor may outlive an opener that was reset.
        if let Some(loss) = end
            .loss
            .filter(|_| end.record.sweep == crate::Sweep::NotSwept)
        {
            live_limit = live_limit.min(loss.started_at);
        }
        if let (Side::Acceptor, Some(established_at)) = (end.record.side, end.record.established_at)
            && established_at < live_limit
        {
            let span = established_at..live_limit;
            self.tuple_uses.push(TupleUse {
                tuple: end.record.tuple,
                span,
                flow: end.flow,
            });
        }
    }

    pub(super) fn check_tuples(&mut self) {
        let mut uses = std::mem::take(&mut self.tuple_uses);
        // The remote port separates most tuples, and compares faster than an address.
        uses.sort_unstable_by(|a, b| {
            (a.tuple.remote.1.cmp(&b.tuple.remote.1))
                .then_with(|| (a.tuple, a.span.start).cmp(&(b.tuple, b.span.start)))
        });
        for same_tuple in uses.chunk_by(|a, b| a.tuple == b.tuple) {
            let mut holder = &same_tuple[0];
            for next in &same_tuple[1..] {
                if next.span.start < holder.span.end && next.flow != holder.flow {
                    for (own, other) in [(holder, next), (next, holder)] {
                        let class = &self.schedule.get_class(other.flow).name;
                        let detail = format_args!(
                            "shares {:?} with {class}/{}",
                            own.tuple,
                            other.flow.index()
                        );
                        self.summary.add_violation(
                            Promise::P3,
                            Some(own.flow),
                            next.span.start,
                            detail,
                        );
                    }
                }
                if next.span.end > holder.span.end {
                    holder = next;
                }
            }
        }
    }
}
