//! Checks a record against the promises in docs/guarantees.md, the table "How connections end"
//! in docs/endpoints.md, and the bounds in docs/nat.md and docs/plain-peers.md.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::record::{
    End, Flow, HOLDER_TIMEOUT, Millis, NAT_KEEPALIVE_INTERVAL, Outcome, Record, Transport,
    USER_TIMEOUT,
};
use crate::script::{CLIENT, Ending, SERVER};

/// After an outage, the first packet to reach a gateway may be this late: agents resend each second.
const RESEND_INTERVAL: Millis = 1000;
/// The lease of 3 s, and 1 s for the capture to read a packet.
const STRAY_SEGMENT_LIMIT: Millis = 4000;
/// A push to a device behind a NAT may wait this long for the device to renew its mapping.
const NAT_PUSH_DELAY: Millis = NAT_KEEPALIVE_INTERVAL + 8000;
/// A gateway with a full history resets a lost plain flow this long after its next segment.
const PLAIN_RESET_DELAY: Millis = 5000;
/// A longer write also waits for congestion control, so it does not measure recovery.
const MAX_TIMED_LENGTH: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// P1: a flow whose endpoints and backups survive is not reset.
    Broken,
    /// P1: such a flow finishes its script.
    Stalled,
    /// P1, P6: a program reads only its peer's bytes, in order.
    WrongBytes,
    /// A failure never looks like the end of the stream.
    FalseEnd,
    /// P2: one server connection, one public tuple and one backend address.
    Rerouted,
    /// P3: live flows have different public tuples.
    SharedTuple,
    /// P4: a short message arrives within the delay limit.
    SlowRecovery,
    /// P5, P6: a program that sends on a lost flow is reset, and nothing that it sends arrives.
    MissingReset,
    /// P6: no gateway sends segments to a vacated address after the lease.
    DepartedAddress,
    /// Processes exit only as documented.
    ProcessExit,
}

#[derive(Debug, Default)]
pub struct Verdict {
    pub violations: Vec<(Rule, String)>,
    /// How many cases of each kind the record holds.
    pub counts: BTreeMap<&'static str, usize>,
    /// The longest time that a short message took outside outages.
    pub max_delay: Millis,
    /// The same for messages to a device behind the NAT, which have their own limit.
    pub max_push_delay: Millis,
}

struct Checker<'a> {
    record: &'a Record,
    delay_limit: Millis,
    /// For each incarnation, the omitted log lines that no client has taken.
    unlogged_lines: Vec<Range<usize>>,
    verdict: Verdict,
}

/// `delay_limit` bounds the time that a short message may take outside outages.
pub fn check_record(record: &Record, delay_limit: Millis) -> Verdict {
    let mut checker = Checker {
        record,
        delay_limit,
        unlogged_lines: (record.incarnations.iter())
            .map(|incarnation| 0..incarnation.unlogged_count)
            .collect(),
        verdict: Verdict::default(),
    };
    for (index, flow) in record.flows.iter().enumerate() {
        for rule in checker.check_flow(flow) {
            checker
                .verdict
                .violations
                .push((rule, format!("flow {index}: {flow:?}")));
        }
    }
    (0..record.rotation_count).for_each(|_| checker.count_case("key rotations"));
    checker.check_tuples();
    checker.check_processes();
    checker.verdict
}

impl Checker<'_> {
    fn count_case(&mut self, name: &'static str) {
        *self.verdict.counts.entry(name).or_default() += 1;
    }

    fn get_transport(&self, end: &End) -> Transport {
        self.record.incarnations[end.incarnation_index].transport
    }

    fn has_plain_peer(&self, ends: [&End; 2]) -> bool {
        ends.map(|end| self.get_transport(end))
            .contains(&Transport::Plain)
    }

    /// Whether a proxy accepted `client` and then failed to establish its flow. Each line that its
    /// log omitted explains one client.
    fn take_refusal(&mut self, client: &End) -> bool {
        let index = client.incarnation_index;
        self.record.incarnations[index]
            .refused_ports
            .contains(&client.port)
            || self.unlogged_lines[index].next().is_some()
    }

    /// The peer of `end` is unknown, so any endpoint's fault excuses its reset.
    fn follows_any_fault(&self, end: &End) -> bool {
        let fault_times = self
            .record
            .incarnations
            .iter()
            .map(|incarnation| incarnation.fault_time);
        let mut fault_times = fault_times.chain([self.record.key_loss_time]).flatten();
        fault_times.any(|time| Some(time) <= end.end_time)
    }

    fn check_flow(&mut self, flow: &Flow) -> Vec<Rule> {
        let mut rules = Vec::new();
        let has_outcome = |outcome| flow.ends.iter().any(|end| end.outcome == outcome);
        if has_outcome(Outcome::WrongByte) {
            rules.push(Rule::WrongBytes);
        }
        if has_outcome(Outcome::EarlyEnd) {
            rules.push(Rule::FalseEnd);
        }
        match &flow.ends[..] {
            [] => self.count_case("not connected"),
            [client] if client.received_length > 0 => rules.push(Rule::WrongBytes),
            [client] if client.outcome == Outcome::Pending => rules.push(Rule::Stalled),
            [client] if self.take_refusal(client) => self.count_case("refused"),
            [client] if self.follows_any_fault(client) => self.count_case("ends reset with cause"),
            [_] => rules.push(Rule::Broken),
            [client, server] => self.check_established(flow, [client, server], &mut rules),
            _ => rules.push(Rule::Rerouted),
        }
        if flow.translations.len() > 1 {
            rules.push(Rule::Rerouted);
        }
        rules.dedup();
        rules
    }

    fn check_established(&mut self, flow: &Flow, ends: [&End; 2], rules: &mut Vec<Rule>) {
        self.count_case("established");
        let incarnations = ends.map(|end| &self.record.incarnations[end.incarnation_index]);
        // A plain flow has no sealed backup, so it must outlive the sealing key.
        let change_time = self.record.key_change_time.or(self.record.key_loss_time);
        let key_loss_time = (self.record.key_loss_time)
            .filter(|_| Some(ends[CLIENT].open_time) <= change_time && !self.has_plain_peer(ends));
        let abort_time = match flow.script.ending {
            Ending::Abort { side } if ends[side].outcome == Outcome::Aborted => ends[side].end_time,
            _ => None,
        };
        let fault_times = [
            incarnations[0].fault_time,
            incarnations[1].fault_time,
            key_loss_time,
            abort_time,
        ];
        let fault_time = fault_times.into_iter().flatten().min();
        // A server that named the flow shows that its backup was sealed before then.
        let key_loss_time = key_loss_time.filter(|_| Some(ends[1].open_time) < change_time);
        let exit_times = [
            incarnations[0].exit_time,
            incarnations[1].exit_time,
            key_loss_time,
        ];
        let loss_time = exit_times.into_iter().flatten().min();

        for (side, [end, peer]) in [ends, [ends[1], ends[0]]].into_iter().enumerate() {
            let is_excused =
                fault_time.is_some_and(|time| time <= end.end_time.unwrap_or(Millis::MAX));
            match end.outcome {
                Outcome::Closed
                    if peer.shutdown_time.is_none() || end.received_length != peer.sent_length =>
                {
                    rules.push(Rule::FalseEnd);
                }
                Outcome::Closed => self.count_case("ends closed"),
                Outcome::Reset if is_excused => self.count_case("ends reset with cause"),
                Outcome::Reset => rules.push(Rule::Broken),
                Outcome::Pending if !is_excused => rules.push(Rule::Stalled),
                Outcome::Pending if incarnations[side].exit_time.is_some() => {
                    rules.push(Rule::MissingReset);
                }
                Outcome::Pending if loss_time.is_some() => {
                    self.count_case("readers of a lost flow")
                }
                Outcome::Pending => self.count_case("readers that missed an abort"),
                _ => {}
            }
            for (index, &write_time) in &end.write_times {
                let read_time = peer.read_times.get(index).copied();
                if loss_time.is_some_and(|time| write_time > time) {
                    self.count_case("writes on a lost flow");
                    let is_in_time = |time| self.is_reset_in_time(ends, write_time, time);
                    if read_time.is_some() || !end.end_time.is_some_and(is_in_time) {
                        rules.push(Rule::MissingReset);
                    }
                } else if let Some(read_time) = read_time
                    && flow.script.steps[*index].lengths[side] <= MAX_TIMED_LENGTH
                    && fault_time.is_none_or(|time| read_time < time)
                {
                    self.count_case("timed messages");
                    let mut delay = self.measure_delay(write_time, read_time);
                    if self.has_plain_peer(ends) {
                        delay = delay.min(self.measure_plain_delay(write_time, read_time));
                    } else if side == SERVER && incarnations[CLIENT].is_behind_nat {
                        self.verdict.max_push_delay = self.verdict.max_push_delay.max(delay);
                        if delay <= NAT_PUSH_DELAY {
                            continue;
                        }
                    }
                    self.verdict.max_delay = self.verdict.max_delay.max(delay);
                    if delay > self.delay_limit {
                        rules.push(Rule::SlowRecovery);
                    }
                }
            }
        }
    }

    /// Only a running process of the peer's identity, or its revocation, shows that a flow is lost.
    /// Without either, the reset comes at `user_timeout`. A fenced sender is reset when it exits.
    fn is_reset_in_time(&self, ends: [&End; 2], write_time: Millis, reset_time: Millis) -> bool {
        if self.has_plain_peer(ends) {
            // Gateways certainly have a full history only `holder_timeout` after the last fault. By then the
            // peer's retransmission interval has grown to the age of its segment.
            let last_fault_time = self.record.faults.last().map_or(0, |(time, _)| *time);
            let wait = (last_fault_time + HOLDER_TIMEOUT).saturating_sub(write_time);
            return reset_time <= write_time + 2 * wait + PLAIN_RESET_DELAY;
        }
        let identities = ends.map(|end| self.record.incarnations[end.incarnation_index].identity);
        let mut faults: Vec<_> = (self.record.incarnations.iter())
            .filter(|incarnation| identities.contains(&incarnation.identity))
            .filter_map(|incarnation| Some((incarnation.fault_time?, incarnation.evidence_time)))
            .filter(|&(fault_time, _)| fault_time <= reset_time)
            .collect();
        faults.sort_unstable();
        let mut due_time = write_time;
        for (fault_time, evidence_time) in faults {
            // A later fault does not excuse a reset that was already overdue.
            if self.measure_delay(due_time, fault_time) / 2 <= self.delay_limit {
                let evidence_time = evidence_time.unwrap_or(Millis::MAX);
                due_time = due_time.max(evidence_time).min(write_time + USER_TIMEOUT);
            }
        }
        // Twice the limit: a reset may follow a search for a gateway and two queries.
        self.measure_delay(due_time, reset_time) / 2 <= self.delay_limit
    }

    /// Like [`Self::measure_delay`]. A plain peer's TCP doubles its timeout, so it retransmits up to
    /// as long after an outage or a stale route as it had waited until the end of that.
    fn measure_plain_delay(&self, start: Millis, end: Millis) -> Millis {
        let retransmission_times = (self.record.outages.iter().chain(&self.record.stale_routes))
            .filter(|period| period.start <= end && start <= period.end)
            .map(|period| 2 * period.end - period.start.min(start) + RESEND_INTERVAL);
        end.saturating_sub(retransmission_times.fold(start, Millis::max))
    }

    /// The part of `start..end` that follows the last outage in it.
    fn measure_delay(&self, start: Millis, end: Millis) -> Millis {
        let outages = self
            .record
            .outages
            .iter()
            .filter(|outage| outage.start <= end);
        let start_times = outages.map(|outage| outage.end + RESEND_INTERVAL);
        end.saturating_sub(start_times.fold(start, Millis::max))
    }

    /// A flow is certainly live from the server's first read to the last write that its peer then read.
    /// Processes that share an inner address arbitrate separately, which the promises exclude.
    fn check_tuples(&mut self) {
        let mut periods = Vec::new();
        for (index, flow) in self.record.flows.iter().enumerate() {
            let ([client, server], Some(translation)) = (&flow.ends[..], flow.translations.first())
            else {
                continue;
            };
            let write_times =
                [[client, server], [server, client]]
                    .into_iter()
                    .flat_map(|[end, peer]| {
                        peer.read_times
                            .keys()
                            .filter_map(|index| end.write_times.get(index))
                    });
            let last_time = *write_times.max().unwrap_or(&server.open_time);
            let key = (translation.public_tuple, server.incarnation_index);
            periods.push((key, server.open_time, last_time, index));
            self.count_case("public tuples seen");
        }
        periods.sort();
        for (earlier, later) in periods.iter().zip(periods.iter().skip(1)) {
            if earlier.0 == later.0 {
                self.count_case("public tuples reused");
                if later.1 < earlier.2 {
                    self.verdict
                        .violations
                        .push((Rule::SharedTuple, format!("{earlier:?} and {later:?}")));
                }
            }
        }
    }

    fn check_processes(&mut self) {
        let record = self.record;
        let violations = &mut self.verdict.violations;
        violations.extend(
            record
                .process_errors
                .iter()
                .map(|error| (Rule::ProcessExit, error.clone())),
        );
        for incarnation in &record.incarnations {
            let last_time = incarnation
                .vacated_address
                .and_then(|address| record.last_segment_times.get(&address));
            if let (Some(exit_time), Some(last_time)) = (incarnation.exit_time, last_time)
                && *last_time > exit_time + STRAY_SEGMENT_LIMIT
            {
                violations.push((
                    Rule::DepartedAddress,
                    format!("{}: segment at {last_time}", incarnation.description),
                ));
            }
        }
        for end in &record.unnamed_ends {
            let rule = match end.outcome {
                Outcome::Reset if self.follows_any_fault(end) => continue,
                // `serve` connects for each SYN. If the flow was established, its client shows that.
                Outcome::Reset if self.get_transport(end) == Transport::Proxy => {
                    self.count_case("unused server connections");
                    continue;
                }
                Outcome::Reset => Rule::Broken,
                Outcome::EarlyEnd => Rule::FalseEnd,
                _ => Rule::WrongBytes,
            };
            self.verdict
                .violations
                .push((rule, format!("unnamed connection: {end:?}")));
        }
    }
}
