//! Accepted connections on which no opener named its flow.

use pumice_check::Promise::{P1, P2};
use pumice_check::Side::{Acceptor, Opener};
use pumice_check::*;

use crate::fixture::*;

/// The final ACK of [`FLOW`] arrives, but its first bytes never do, so its opener times out.
fn create_run() -> Run {
    let mut run = Run::new();
    run.0.exchanges.retain(|exchange| exchange.flow != FLOW);
    for (side, outcome) in [(Opener, Outcome::TimedOut), (Acceptor, Outcome::Open)] {
        let end = run.end_flow(side, outcome, 11 * SECOND);
        (end.bytes_received, end.completed_exchanges) = (0, 0);
    }
    let acceptor = run.get_end(FLOW, Acceptor);
    (acceptor.flow, acceptor.bytes_sent) = (None, 0);
    run
}

fn get_anonymous_end(run: &mut Run) -> &mut EndRecord {
    let mut ends = run.0.ends.iter_mut();
    ends.find(|end| end.flow.is_none()).unwrap()
}

#[test]
fn opener_that_times_out_before_it_names_its_flow_breaks_only_p1() {
    let run = create_run();
    run.assert_violations(&[P1]);
    assert_eq!(run.check_split().violations.get_count(P1), 1);
}

#[test]
fn broken_opener_explains_no_other_session_or_acceptor() {
    let edits: [fn(&mut EndRecord); 2] =
        [|end| end.session = 999, |end| end.endpoint.target.index = 1];
    for edit in edits {
        let mut run = create_run();
        edit(get_anonymous_end(&mut run));
        run.assert_violations(&[P1, P2]);
    }
}

#[test]
fn broken_opener_explains_no_second_accept_of_its_session() {
    for flow in [None, Some(FLOW)] {
        let mut run = create_run();
        let first = *get_anonymous_end(&mut run);
        run.0.ends.push(EndRecord { flow, ..first });
        run.assert_violations(&[P1, P2]);
    }
}

#[test]
fn opener_explains_nothing_if_it_was_not_established_or_read_bytes() {
    let mut run = create_run();
    run.get_end(FLOW, Opener).established_at = None;
    assert_eq!(list_violated(&run.check_split()), [P2]);

    let mut run = create_run();
    run.get_end(FLOW, Opener).bytes_received = 1;
    assert_eq!(list_violated(&run.check_split()), [P1, P2]);
}

#[test]
fn opener_without_a_violation_of_its_own_explains_nothing() {
    let mut run = create_run();
    let opener = run.get_end(FLOW, Opener);
    (opener.outcome, opener.sweep) = (Outcome::Open, Sweep::Completed);
    assert_eq!(list_violated(&run.check_split()), [P2]);
}

#[test]
fn connections_beyond_the_listed_ones_count_too() {
    let mut run = create_run();
    let first = *get_anonymous_end(&mut run);
    let sessions = 1_000_000..1_003_000;
    (run.0.ends).extend(sessions.map(|session| EndRecord { session, ..first }));
    assert_eq!(run.check_split().violations.get_count(P2), 3000);
}
