//! Merging the summaries of several hosts.

use pumice_check::*;

use crate::fixture::*;

#[test]
fn two_hosts_give_the_report_of_one() {
    let mut run = Run::new();
    run.add_stall(3 * SECOND);
    for side in [Side::Opener, Side::Acceptor] {
        run.get_end(OTHER_FLOW, side).outcome = Outcome::Reset;
    }
    let (mut alone, mut split) = (run.check_alone(), run.check_split());
    assert_eq!(
        (
            split.total.flows.broken,
            split.violations.get_count(Promise::P1)
        ),
        (2, 1)
    );
    // Each host gives its own example of the flow that broke at both ends.
    alone.violations.examples.clear();
    split.violations.examples.clear();
    assert_eq!(alone, split);
}

#[test]
fn missing_repeated_or_foreign_summary_is_detected() {
    let summaries = Run::new().summarize_hosts();
    assert!(merge_summaries(summaries.clone()).unwrap().valid);
    for indices in [&[1][..], &[1, 1], &[0, 1, 1]] {
        let report = merge_summaries(
            indices
                .iter()
                .map(|&index| summaries[index].clone())
                .collect(),
        )
        .unwrap();
        assert!(
            report.invalid_reasons[0].contains("each of 2 hosts"),
            "{report}"
        );
    }
    let foreign = Run::from_scenario(&SCENARIO.replace("seed = 1", "seed = 2")).summarize_hosts();
    assert!(merge_summaries(vec![summaries[0].clone(), foreign[1].clone()]).is_err());
    assert!(merge_summaries(Vec::new()).is_err());
}

#[test]
fn summary_stays_small_and_exact_when_every_flow_breaks() {
    let mut run = Run::from_scenario(&SCENARIO.replace("rate = 20", "rate = 5000"));
    let openers = run.0.ends.iter_mut().filter(|end| end.side == Side::Opener);
    openers.for_each(|end| end.outcome = Outcome::Reset);
    for summary in run.summarize_hosts() {
        assert!(serde_json::to_vec(&summary).unwrap().len() < 100_000);
    }
    let report = run.check_split();
    assert_eq!(
        (
            report.total.flows.broken,
            report.violations.get_count(Promise::P1)
        ),
        (50_008, 50_008)
    );
}

#[test]
#[ignore = "a measurement that needs 3 GiB; run it with --release --ignored --nocapture"]
fn measure_history_of_storm_size() {
    let mut run = Run::from_scenario(include_str!("../../../../scenarios/storm.toml"));
    // Records arrive in time order, not in flow order.
    let scramble = |flow: FlowId| flow.0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    run.0
        .ends
        .sort_by_cached_key(|end| (end.side, end.flow.map(scramble)));
    run.0
        .exchanges
        .sort_by_cached_key(|exchange| scramble(exchange.flow));
    let mut writer = StreamWriter::new(Vec::new());
    let records = (run.0.ends.drain(..).map(Record::End))
        .chain(run.0.exchanges.drain(..).map(Record::Exchange));
    records.for_each(|record| writer.append(&record).unwrap());
    let bytes = writer.finish().unwrap();

    let started_at = std::time::Instant::now();
    let mut history = History::new(run.0.log);
    decode_stream(&bytes, |record| history.push(record));
    let decoded_after = started_at.elapsed();
    let summary = summarize_history(&mut history).unwrap();
    println!(
        "{} ends and {} exchanges in {} bytes: decoded after {decoded_after:?}, judged after {:?}, summary of {} bytes",
        history.ends.len(),
        history.exchanges.len(),
        bytes.len(),
        started_at.elapsed(),
        serde_json::to_vec(&summary).unwrap().len(),
    );
    assert!(merge_summaries(vec![summary]).unwrap().passed);
}
