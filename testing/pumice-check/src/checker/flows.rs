//! The records of one flow: supersedes provisional ones and compares the ends (P2).

use super::Checker;
use super::losses::ClassifiedEnd;
use crate::random::hash_words;
use crate::{EndRecord, ExchangeRecord, FlowId, Outcome, Promise, Role, Side};

impl<'a> Checker<'a> {
    /// `classified_ends` is a buffer that calls share.
    pub(super) fn check_flow(
        &mut self,
        flow: FlowId,
        records: &'a [EndRecord],
        exchanges: &mut [ExchangeRecord],
        classified_ends: &mut Vec<ClassifiedEnd<'a>>,
    ) {
        let is_superseded = |record: &EndRecord| {
            record.outcome == Outcome::Provisional
                && records.iter().any(|other| {
                    (other.side, other.endpoint) == (record.side, record.endpoint)
                        && (other.side == Side::Opener || other.session == record.session)
                        && (other.outcome != Outcome::Provisional
                            || std::ptr::from_ref(other) > record)
                })
        };
        let latest = || records.iter().filter(|record| !is_superseded(record));
        classified_ends.clear();
        classified_ends.extend(latest().map(|record| {
            let other =
                latest().find(|other| other.side != record.side && other.session == record.session);
            self.classify_end(flow, record, other)
        }));

        for end in classified_ends.iter() {
            self.check_end(end);
            self.check_late_acknowledgements(end);
            self.check_window_updates(end);
            self.compare_with_other_records(end, records);
            self.check_counterpart(end, records);
            self.add_to_digest(end);
            self.record_tuple_use(end);
        }
        exchanges.sort_unstable_by_key(|exchange| {
            (
                exchange.side,
                exchange.completed_at.unwrap_or(u64::MAX),
                exchange.scheduled_at,
            )
        });
        for side in [Side::Opener, Side::Acceptor] {
            let first = exchanges.partition_point(|exchange| exchange.side < side);
            let last = exchanges.partition_point(|exchange| exchange.side <= side);
            match classified_ends.iter().find(|end| end.record.side == side) {
                Some(end) => {
                    self.check_exchanges(end, &exchanges[first..last]);
                    self.count_offered_exchanges(end, &exchanges[first..last]);
                }
                None if first < last => self.record_exchange_without_end(),
                None => {}
            }
        }
        (classified_ends.iter()).for_each(|end| self.record_broken_opener(end));
    }

    fn compare_with_other_records(&mut self, end: &ClassifiedEnd, records: &[EndRecord]) {
        let record = end.record;
        if record.side == Side::Acceptor && !self.is_destination(end.flow, record.endpoint.target) {
            self.report_end(Promise::P2, end, "is not a destination of this flow");
        }
        let others = records.iter().filter(|other| !std::ptr::eq(*other, record));
        for other in
            others.filter(|other| other.side != record.side || other.established_at.is_some())
        {
            let is_same_session = other.session == record.session;
            if other.side != record.side {
                // Devices are never faulted, so their numbering does not matter.
                let named_peer = record.peer.filter(|peer| peer.target.role != Role::Device);
                let is_named = named_peer.is_none_or(|peer| {
                    peer.target == other.endpoint.target
                        && peer
                            .generation
                            .is_none_or(|known| known == other.endpoint.generation)
                });
                let is_final = other.outcome != Outcome::Provisional;
                if (is_final || other.established_at.is_some()) && !(is_same_session && is_named) {
                    let defect = format_args!(
                        "is not the peer of session {:#x} at {}",
                        other.session, other.endpoint.target
                    );
                    self.report_end(Promise::P2, end, defect);
                } else if is_final && record.bytes_received > other.bytes_sent {
                    self.report_end(Promise::P1, end, "read more bytes than its peer sent");
                }
            } else if !is_same_session || other.endpoint != record.endpoint {
                let defect = format_args!(
                    "shares the flow with session {:#x} at {}",
                    other.session, other.endpoint.target
                );
                self.report_end(Promise::P2, end, defect);
            } else if other.tuple != record.tuple {
                let defect = format_args!("had tuple {:?}, then {:?}", other.tuple, record.tuple);
                self.report_end(Promise::P2, end, defect);
            } else if other.outcome != Outcome::Provisional {
                self.report_end(Promise::P2, end, "was delivered to the application twice");
            }
        }
    }

    /// An end that finished an exchange proves that the other end existed.
    fn check_counterpart(&mut self, end: &ClassifiedEnd, records: &[EndRecord]) {
        if end.record.completed_exchanges == 0
            || records.iter().any(|other| other.side != end.record.side)
        {
            return;
        }
        let Some(peer) = end.peer else {
            if !self.is_single_host || !self.has_stopped_endpoints() {
                self.summary
                    .add_record_error("an opener does not name its acceptor");
            }
            return;
        };
        let lifetimes = (0..).zip(self.faults.get_lifetimes(peer.target));
        let may_be_killed = lifetimes
            .filter(|(generation, _)| peer.generation.is_none_or(|known| known == *generation))
            .any(|(_, lifetime)| lifetime.stop.is_some());
        let may_be_paused = self.faults.has_final_outage(peer.target);
        if self.is_single_host && !may_be_killed && !may_be_paused {
            self.summary
                .add_record_error("the other end of a flow has no record");
        }
    }

    /// The digest covers flows that no endpoint fault or flow fault can have touched, which both
    /// ends can decide alone. P1 then requires both ends to exist.
    fn add_to_digest(&mut self, end: &ClassifiedEnd) {
        let record = end.record;
        let Some(peer) = end
            .peer
            .filter(|_| !self.is_single_host && record.established_at.is_some())
        else {
            return;
        };
        let is_selected = |fault: &crate::Fault| {
            fault
                .operation
                .get_flows()
                .is_some_and(|flows| flows.contains(end.flow))
        };
        if end
            .iter_targets()
            .any(|target| self.faults.has_faults(target))
            || self.faults.flow_faults.iter().any(is_selected)
        {
            return;
        }
        let acceptor = match record.side {
            Side::Opener => peer.target,
            Side::Acceptor => record.endpoint.target,
        };
        let hash = hash_words([end.flow.0, record.session, acceptor.index.into()]);
        self.summary.get_digest(record.side).add(1, hash);
    }

    /// A killed process may have flushed an exchange and not its end.
    pub(super) fn record_exchange_without_end(&mut self) {
        if !self.has_stopped_endpoints() {
            self.summary
                .add_record_error("an exchange has no end record");
        }
    }

    fn has_stopped_endpoints(&self) -> bool {
        ([Role::Backend, Role::Client, Role::Server].into_iter())
            .flat_map(|role| self.faults.iter_targets(role))
            .any(|target| {
                self.faults
                    .get_lifetimes(target)
                    .iter()
                    .any(|lifetime| lifetime.stop.is_some())
            })
    }
}
