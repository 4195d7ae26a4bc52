//! Judges the history of one host.
//!
//! Each end is judged from its own record, the schedule and the fault log, so the two ends of a
//! flow may be on different hosts. Where both are present they are also compared.

pub(crate) mod anonymous;
mod departures;
mod ends;
mod exchanges;
pub(crate) mod faults;
mod flows;
pub(crate) mod load;
mod losses;
mod misdeliveries;
mod recoveries;
mod tuples;

use std::collections::BTreeSet;

use std::collections::HashMap;

use faults::FaultIndex;
use losses::ClassifiedEnd;

use crate::{
    AnswerRecord, DropRecord, EndRecord, History, LateAcknowledgementRecord, Micros, Report,
    SECOND, ScenarioError, Schedule, Side, Summary, WindowRecord, merge_summaries, to_micros,
};

/// The bound of P4, and the short bound of P5.
pub const RECOVERY_BOUND: Micros = 2 * SECOND;

/// Judges a run on a single host. Reorders the records of `history`.
pub fn check_history(history: &mut History) -> Result<Report, ScenarioError> {
    merge_summaries(vec![summarize_history(history)?])
}

/// Judges what one host saw. Reorders the records of `history`.
pub fn summarize_history(history: &mut History) -> Result<Summary, ScenarioError> {
    let schedule = Schedule::new(history.log.scenario.clone())?;
    identify_acceptors(&mut history.ends);
    history.ends.sort_by_cached_key(|end| end.flow);
    history
        .exchanges
        .sort_by_cached_key(|exchange| exchange.flow);
    history.drops.sort_unstable();
    history.windows.sort_unstable();
    history.answers.sort_unstable();
    (history.late_acknowledgements).sort_by_key(|wait| (wait.flow, wait.side));

    let mut checker = Checker {
        user_timeout: to_micros(history.log.scenario.get_user_timeout()),
        is_single_host: history.log.host_count == 1,
        faults: &FaultIndex::with_foreign_gateway(&history.log, history.foreign_gateway.as_ref()),
        bursts: load::list_unconditional_bursts(&schedule),
        bystander_bins: schedule.list_bins_near_bursts(),
        schedule: &schedule,
        drops: &history.drops,
        windows: &history.windows,
        answers: &history.answers,
        superseded_endpoints: &history.superseded_endpoints,
        superseded_stops: &history.superseded_stops,
        misordered_successors: &history.misordered_successors,
        late_acknowledgements: &history.late_acknowledgements,
        tuple_uses: Vec::new(),
        summary: Summary::new(history.log.clone()),
    };
    let mut exchanges = history
        .exchanges
        .chunk_by_mut(|a, b| a.flow == b.flow)
        .peekable();
    let mut classified_ends = Vec::new();
    for ends in history.ends.chunk_by(|a, b| a.flow == b.flow) {
        let Some(flow) = ends[0].flow else {
            ends.iter()
                .for_each(|end| checker.check_unidentified_end(end));
            continue;
        };
        while exchanges.next_if(|chunk| chunk[0].flow < flow).is_some() {
            checker.record_exchange_without_end();
        }
        let flow_exchanges = exchanges.next_if(|chunk| chunk[0].flow == flow);
        if schedule.contains_flow(flow) {
            checker.check_flow(
                flow,
                ends,
                flow_exchanges.unwrap_or_default(),
                &mut classified_ends,
            );
        } else {
            checker.report_unknown_flow(&ends[0]);
        }
    }
    exchanges.for_each(|_| checker.record_exchange_without_end());
    checker.check_repeated_sessions(&history.ends);
    checker.check_misdeliveries(&history.unknown_sessions, &history.ends);
    checker.check_tuples();
    checker.check_strays(&history.strays);
    checker.check_identities(&history.identities);
    for record in &history.samples {
        (checker.summary.samples.entry(record.at).or_default()).add_record(record);
    }
    checker.summary.compact();
    Ok(checker.summary)
}

/// Gives each acceptor that never learned its flow the flow of the opener with its session.
fn identify_acceptors(ends: &mut [EndRecord]) {
    let mut flows: HashMap<_, _> = (ends.iter())
        .filter(|end| end.flow.is_none() && end.session != 0)
        .map(|end| (end.session, None))
        .collect();
    if flows.is_empty() {
        return;
    }
    for opener in ends.iter().filter(|end| end.side == Side::Opener) {
        flows
            .entry(opener.session)
            .and_modify(|flow| *flow = opener.flow);
    }
    for end in ends.iter_mut().filter(|end| end.flow.is_none()) {
        end.flow = flows.get(&end.session).copied().flatten();
    }
}

struct Checker<'a> {
    schedule: &'a Schedule,
    faults: &'a FaultIndex,
    /// Sorted.
    drops: &'a [DropRecord],
    /// Sorted.
    windows: &'a [WindowRecord],
    /// Sorted.
    answers: &'a [AnswerRecord],
    superseded_endpoints: &'a [crate::Endpoint],
    superseded_stops: &'a [(crate::Endpoint, crate::Micros)],
    misordered_successors: &'a [(crate::Endpoint, crate::Endpoint)],
    /// Sorted by flow and side.
    late_acknowledgements: &'a [LateAcknowledgementRecord],
    bursts: Vec<load::UnconditionalBurst<'a>>,
    /// The keys that [`Summary::bystanders`] may have.
    bystander_bins: BTreeSet<u64>,
    user_timeout: Micros,
    /// Whether every record of the run is in this history.
    is_single_host: bool,
    tuple_uses: Vec<tuples::TupleUse>,
    summary: Summary,
}

impl Checker<'_> {
    /// Whether the flow's path was down for longer than the promises assume.
    fn has_long_outage(&self, end: &ClassifiedEnd) -> bool {
        let lifetime = end.record.opened_at..end.record.ended_at;
        self.faults
            .has_long_outage(end.iter_targets(), &lifetime, self.user_timeout)
    }
}
