//! `valid`: the offered load, and the loss of records.

use std::fs;

use pumice_check::*;

use crate::fixture::*;

#[track_caller]
fn assert_invalid(report: &Report, expected: &str) {
    assert!(
        !report.valid
            && report
                .invalid_reasons
                .iter()
                .any(|reason| reason.contains(expected)),
        "{report}"
    );
}

fn remove_short_flows(run: &mut Run, count: u64) {
    let is_removed = |flow: FlowId| flow.class() == 1 && flow.index() < count;
    run.0.ends.retain(|end| !is_removed(end.flow.unwrap()));
    run.0
        .exchanges
        .retain(|exchange| !is_removed(exchange.flow));
}

#[test]
fn more_than_one_percent_of_flows_missing_is_invalid() {
    let mut run = Run::new();
    remove_short_flows(&mut run, 2);
    assert!(run.check_alone().valid);
    remove_short_flows(&mut run, 3);
    assert_invalid(&run.check_alone(), "only 205 of 208 scheduled flows");
}

#[test]
fn skipped_periodic_exchanges_are_invalid() {
    let mut run = Run::new();
    run.0
        .exchanges
        .retain(|exchange| exchange.kind != ExchangeKind::Periodic);
    assert_invalid(&run.assert_violations(&[]), "scheduled exchanges");
}

#[test]
fn refusals_are_valid_only_where_allowed() {
    for is_allowed in [true, false] {
        let mut run = Run::from_scenario(&format!("{SCENARIO}allow_refused = {is_allowed}"));
        let openers: Vec<_> = (0..10)
            .map(|index| *run.get_end(FlowId::new(1, index), Side::Opener))
            .collect();
        remove_short_flows(&mut run, 10);
        run.0.ends.extend(openers.iter().map(|opener| EndRecord {
            flow: opener.flow,
            outcome: Outcome::Refused,
            ..EndRecord::new(opener.side, opener.endpoint, opener.tuple, opener.opened_at)
        }));
        let report = run.assert_violations(&[]);
        assert_eq!(
            (report.valid, report.total.flows.refused),
            (is_allowed, 10),
            "{report}"
        );
    }
}

#[test]
fn flows_of_a_killed_client_are_not_required() {
    let mut run = Run::new();
    let client = Target::new(Role::Client, 0);
    run.add_fault(Action::Kill, client, 0);
    let is_opened = |flow: FlowId| flow.class() == 0 || flow.index() % 2 == 1;
    run.0.ends.retain(|end| is_opened(end.flow.unwrap()));
    run.0.exchanges.retain(|exchange| is_opened(exchange.flow));
    assert!(run.assert_violations(&[]).valid);
}

#[test]
fn scheduled_fault_must_be_logged() {
    let kill = "[[events]]\nat = '5s'\naction = 'kill'\ntargets = ['gateway:0']";
    let mut run = Run::from_scenario(&format!("{SCENARIO}{kill}"));
    assert_invalid(&run.check_alone(), "`kill` of gateway:0");
    run.add_stall(0);
    assert!(run.check_alone().valid);
}

#[test]
fn burst_must_find_its_count() {
    let burst =
        "[[events]]\nat = '5s'\naction = 'burst'\nflows = 'device'\ncount = 2\nvia = ['gateway:0']";
    let mut run = Run::from_scenario(&format!("{SCENARIO}{burst}"));
    run.0.exchanges.push(create_exchange(
        FLOW,
        Side::Opener,
        ExchangeKind::Burst(0),
        5 * SECOND,
    ));
    assert_invalid(&run.check_alone(), "found 1 of its 2 flows");
    let second = create_exchange(
        OTHER_FLOW,
        Side::Acceptor,
        ExchangeKind::Burst(0),
        5150 * MILLISECOND,
    );
    run.0.exchanges.push(second);
    for report in [run.check_alone(), run.check_split()] {
        assert_eq!((report.valid, report.storm_arrival_ms), (true, 150.0));
    }
}

#[test]
fn missing_end_is_valid_only_after_a_kill() {
    let mut run = Run::new();
    run.get_end(FLOW, Side::Acceptor).outcome = Outcome::Provisional;
    assert_invalid(&run.check_alone(), "no final record");
    run.0.ends.retain(|end| end.endpoint.target != BACKEND);
    assert_invalid(&run.check_alone(), "other end of a flow has no record");
    assert_invalid(&run.check_split(), "records were lost");
    run.add_fault(Action::Kill, BACKEND, 10_500 * MILLISECOND);
    assert!(run.check_alone().valid && run.check_split().valid);
}

fn encode_stream(records: impl IntoIterator<Item = Record>) -> Vec<u8> {
    let mut writer = StreamWriter::new(Vec::new());
    records
        .into_iter()
        .for_each(|record| writer.append(&record).unwrap());
    writer.finish().unwrap()
}

#[test]
fn every_prefix_of_a_stream_yields_a_prefix_of_its_records() {
    let history = Run::new().0;
    let records = [
        Record::End(history.ends[0]),
        Record::Exchange(history.exchanges[0]),
        Record::End(history.ends[1]),
    ];
    let bytes = encode_stream(records);
    for length in 0..bytes.len() {
        let mut decoded = Vec::new();
        assert_eq!(
            decode_stream(&bytes[..length], |record| decoded.push(record)),
            StreamEnd::Truncated
        );
        assert!(records.starts_with(&decoded));
        assert!(length + 2 < bytes.len() || decoded == records);
    }
    assert_eq!(decode_stream(&bytes, drop), StreamEnd::Complete);
    assert_eq!(
        decode_stream(b"pumice-history 1\n", drop),
        StreamEnd::Corrupt
    );
    let mut wrong_count = bytes;
    *wrong_count.last_mut().unwrap() += 1;
    assert_eq!(decode_stream(&wrong_count, drop), StreamEnd::Corrupt);
}

#[test]
fn saved_history_gives_the_same_report_and_detects_a_damaged_stream() {
    let mut run = Run::new();
    run.add_stall(SECOND);
    let directory = tempfile::tempdir().unwrap();
    let stream_path = directory.path().join("0.stream");
    let ends = run.0.ends.iter().copied().map(Record::End);
    let bytes = encode_stream(ends.chain(run.0.exchanges.iter().copied().map(Record::Exchange)));
    let check_directory = |was_killed| {
        let streams = vec![StreamEntry {
            file_name: "0.stream".into(),
            was_killed,
        }];
        RunLog {
            streams,
            ..run.0.log.clone()
        }
        .save(directory.path())
        .unwrap();
        check_history(&mut History::load(directory.path()).unwrap()).unwrap()
    };
    assert_invalid(&check_directory(false), "stream 0.stream");
    fs::write(&stream_path, &bytes).unwrap();
    assert_eq!(check_directory(false), run.check_alone());
    fs::write(&stream_path, &bytes[..bytes.len() - 1]).unwrap();
    assert_invalid(&check_directory(false), "truncated");
    assert!(check_directory(true).valid);
}
