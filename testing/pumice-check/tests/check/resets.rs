//! P5: which faults permit a reset, and by when it is due. Every fault is at 3 s and takes 100 ms.

use pumice_check::Promise::*;
use pumice_check::Side::{Acceptor, Opener};
use pumice_check::*;

use crate::fixture::*;

fn create_run_after(action: Action) -> Run {
    let mut run = Run::new();
    let (flows, sides) = (
        FlowRange {
            class: 0,
            indices: 0..1,
        },
        Sides::Acceptor,
    );
    let (operation, outcome) = match action {
        Action::Forget | Action::Abort => (
            Operation::Forget {
                flows,
                sides,
                sends_reset: action == Action::Abort,
            },
            Outcome::Forgotten,
        ),
        Action::DamageBackups => (
            Operation::DamageBackups {
                flows,
                sides,
                mode: DamageMode::Swap,
            },
            Outcome::Open,
        ),
        _ => (
            Operation::Process {
                action,
                target: BACKEND,
            },
            Outcome::Provisional,
        ),
    };
    run.0.log.faults.push(Fault {
        operation,
        started_at: 3 * SECOND,
        finished_at: 3100 * MILLISECOND,
    });
    if outcome != Outcome::Open {
        run.end_flow(Acceptor, outcome, 3 * SECOND);
    }
    run
}

/// The opener sends from `sent_millis` on, and ends at `ended_millis`.
fn end_opener(
    run: &mut Run,
    outcome: Outcome,
    sent_millis: u64,
    ended_millis: u64,
) -> &mut Unanswered {
    let end = run.end_flow(Opener, outcome, ended_millis * MILLISECOND);
    end.pending_exchanges = 1;
    end.unanswered.insert(Unanswered {
        first_sent_at: sent_millis * MILLISECOND,
        last_sent_at: end.ended_at,
    })
}

#[test]
fn each_fault_has_its_bound_from_the_next_packet() {
    for (action, bound_millis) in [
        (Action::Forget, 2000),
        (Action::DamageBackups, 2000),
        (Action::Restart, 2000),
        (Action::Move, 2000),
        (Action::Kill, 12_000),
        (Action::Replace, 12_000),
    ] {
        let mut run = create_run_after(action);
        end_opener(&mut run, Outcome::Reset, 5000, 5000 + bound_millis);
        let flows = run.assert_violations(&[]).total.flows;
        assert_eq!((flows.reset, flows.broken), (1, 0), "{action}");
        for outcome in [Outcome::Reset, Outcome::Open] {
            end_opener(&mut run, outcome, 5000, 5001 + bound_millis);
            run.assert_violations(&[P5]);
        }
    }
}

#[test]
fn misordered_successor_leaves_only_the_bound_of_the_user_timeout() {
    for (generations, bound_millis) in [([0, 1], 12_000), ([0, 2], 2000), ([1, 0], 2000)] {
        let mut run = create_run_after(Action::Restart);
        let pair = generations.map(|generation| Endpoint {
            target: BACKEND,
            generation,
        });
        run.0.misordered_successors.push(pair.into());
        for (ended_millis, expected) in [(5000, &[][..]), (5001, &[P5])] {
            end_opener(&mut run, Outcome::Reset, 5000, ended_millis + bound_millis);
            let violated = list_violated(&run.check_alone());
            assert_eq!(violated, expected, "{generations:?}");
        }
    }
}

#[test]
fn late_answer_restarts_only_the_user_timeout_of_its_receiver() {
    for (action, side, answered_millis, ended_millis, expected) in [
        (Action::Kill, Opener, 7000, 19_000, &[][..]),
        (Action::Kill, Opener, 7000, 19_001, &[P5]),
        (Action::Kill, Acceptor, 7000, 17_001, &[P5]),
        (Action::Kill, Opener, 17_001, 17_001, &[P5]),
        (Action::Restart, Opener, 6000, 7001, &[P5]),
    ] {
        let mut run = create_run_after(action);
        end_opener(&mut run, Outcome::Reset, 5000, ended_millis);
        let (session, at) = (
            run.get_end(FLOW, Opener).session,
            answered_millis * MILLISECOND,
        );
        run.0.answers.push(AnswerRecord { session, side, at });
        assert_eq!(
            list_violated(&run.check_alone()),
            expected,
            "{action}, ended at {ended_millis} ms"
        );
    }
}

#[test]
fn foreign_gateway_waives_the_short_bound_only_without_a_survivor() {
    let foreign_gateway = Target::new(Role::Gateway, 1);
    for (is_paused, foreign_until, ended_millis, expected) in [
        (true, 8 * SECOND, 8001, &[][..]),
        (false, 8 * SECOND, 8001, &[P5]),
        (true, 4 * SECOND, 8001, &[P5]),
        (true, NEVER, 17_001, &[P5]),
    ] {
        let mut run = create_run_after(Action::Restart);
        run.0.log.scenario.cluster.gateways = 1;
        run.add_fault(Action::Add, foreign_gateway, SECOND);
        run.0.foreign_gateway = Some((foreign_gateway, SECOND..foreign_until));
        if is_paused {
            run.add_fault(Action::Pause, Target::new(Role::Gateway, 0), 2 * SECOND);
        }
        end_opener(&mut run, Outcome::Reset, 5000, ended_millis);
        assert_eq!(
            list_violated(&run.check_alone()),
            expected,
            "is_paused = {is_paused}, foreign_until = {foreign_until}"
        );
    }
}

#[test]
fn clean_end_of_stream_is_not_a_reset() {
    for outcome in [Outcome::UnexpectedEof, Outcome::Closed] {
        let mut run = create_run_after(Action::Restart);
        end_opener(&mut run, outcome, 5000, 5020);
        run.assert_violations(&[P5]);
    }
}

#[test]
fn exchange_that_completes_after_the_peer_died_was_rerouted() {
    let mut run = create_run_after(Action::Restart);
    run.0.exchanges.push(create_exchange(
        FLOW,
        Opener,
        ExchangeKind::Periodic,
        5 * SECOND,
    ));
    run.assert_violations(&[P5]);
}

#[test]
fn silent_survivor_and_damaged_flow_that_continues_pass() {
    let mut run = create_run_after(Action::Kill);
    run.end_flow(Opener, Outcome::Open, 30 * SECOND);
    run.assert_violations(&[]);

    let mut run = create_run_after(Action::DamageBackups);
    assert!(run.assert_violations(&[]).valid);
    run.get_end(FLOW, Opener).sweep = Sweep::NotSwept;
    run.assert_violations(&[P5]);
}

#[test]
fn dropped_packet_extends_the_bound_to_user_timeout() {
    for (ended_millis, expected) in [(17_000, &[][..]), (17_001, &[P5])] {
        let mut run = create_run_after(Action::Restart);
        end_opener(&mut run, Outcome::TimedOut, 5000, ended_millis);
        run.add_drop(5100 * MILLISECOND);
        run.assert_violations(expected);
    }
}

#[test]
fn opener_that_cannot_tell_its_holder_from_the_successor_needs_a_common_identifier() {
    for (first, expected) in [(Action::Restart, &[P5][..]), (Action::Replace, &[])] {
        let mut run = create_run_after(first);
        run.add_fault(Action::Move, BACKEND, 4 * SECOND);
        run.0
            .ends
            .retain(|end| (end.flow, end.side) != (Some(FLOW), Acceptor));
        end_opener(&mut run, Outcome::Reset, 5000, 8000);
        let opener = run.get_end(FLOW, Opener);
        opener.established_at = Some(3050 * MILLISECOND);
        opener.peer = Some(Peer {
            target: BACKEND,
            generation: None,
        });
        run.assert_violations(expected);
    }
}

#[test]
fn state_of_the_holder_at_the_next_packet_sets_the_bound() {
    for (first, second, expected) in [
        (Action::Kill, Action::Restart, &[P5][..]),
        (Action::Restart, Action::Move, &[P5]),
        (Action::Restart, Action::Kill, &[]),
        (Action::Restart, Action::Replace, &[]),
        (Action::Replace, Action::Restart, &[]),
    ] {
        let mut run = create_run_after(first);
        run.add_fault(second, BACKEND, 4 * SECOND);
        end_opener(&mut run, Outcome::Reset, 5000, 8000);
        run.assert_violations(expected);
    }
}

#[test]
fn packets_sent_before_the_successor_runs_do_not_start_the_bound() {
    let mut run = create_run_after(Action::Kill);
    run.add_fault(Action::Restart, BACKEND, 6500 * MILLISECOND);
    end_opener(&mut run, Outcome::Reset, 3500, 9720).last_sent_at = 9700 * MILLISECOND;
    run.assert_violations(&[]);
}

#[test]
fn unrelated_fault_permits_no_reset() {
    let mut before_the_fault = create_run_after(Action::Kill);
    end_opener(&mut before_the_fault, Outcome::Reset, 2900, 2999);
    before_the_fault.assert_violations(&[P1]);

    for action in [Action::Kill, Action::Forget, Action::DamageBackups] {
        let mut another_flow = create_run_after(action);
        another_flow.get_end(OTHER_FLOW, Opener).outcome = Outcome::Reset;
        another_flow.assert_violations(&[P1]);
    }

    let mut later_generation = Run::new();
    later_generation.add_fault(Action::Restart, BACKEND, 0);
    let acceptor = later_generation.get_end(FLOW, Acceptor);
    acceptor.endpoint.generation = 1;
    let peer = Some(acceptor.endpoint.into());
    later_generation
        .end_flow(Opener, Outcome::Reset, 5 * SECOND)
        .peer = peer;
    later_generation.assert_violations(&[P1]);
}

#[test]
fn opener_that_never_heard_from_its_killed_backend_may_be_reset() {
    let mut run = create_run_after(Action::Kill);
    run.0.ends.retain(|end| end.endpoint.target != BACKEND);
    let opener = run.end_flow(Opener, Outcome::TimedOut, 11 * SECOND);
    (opener.peer, opener.completed_exchanges) = (None, 0);
    run.assert_violations(&[]);
}

#[test]
fn rst_must_reach_a_silent_peer_within_two_seconds() {
    for (action, outcome, ended_millis, is_dropped, expected) in [
        (Action::Abort, Outcome::Reset, 5120, false, &[][..]),
        (Action::Abort, Outcome::Reset, 5121, false, &[P5]),
        (Action::Abort, Outcome::Open, 30_000, false, &[P5]),
        (Action::Abort, Outcome::Reset, 5121, true, &[]),
        (Action::Forget, Outcome::Open, 30_000, false, &[]),
    ] {
        let mut run = create_run_after(action);
        run.end_flow(Opener, outcome, ended_millis * MILLISECOND);
        if is_dropped {
            run.add_drop(3 * SECOND);
        }
        assert_eq!(list_violated(&run.check_alone()), expected);
    }
}

#[test]
fn only_a_superseded_process_answers_after_its_move_and_only_on_a_later_flow() {
    for (is_superseded, accepted_millis, ended_millis, is_violation) in [
        (true, 3500, 5000, false),
        (false, 3500, 5000, true),
        (true, 2900, 5000, true),
        (true, 3500, 3900, true),
    ] {
        let mut run = create_run_after(Action::Move);
        end_opener(&mut run, Outcome::Reset, 5000, 5100);
        let acceptor = run.end_flow(Acceptor, Outcome::Died, ended_millis * MILLISECOND);
        acceptor.opened_at = accepted_millis * MILLISECOND;
        let endpoint = is_superseded.then_some(acceptor.endpoint);
        run.0.superseded_endpoints.extend(endpoint);
        let exchange = create_exchange(FLOW, Opener, ExchangeKind::Periodic, 4 * SECOND);
        run.0.exchanges.push(exchange);
        let violation_count = run.check_alone().violations.get_count(P5);
        assert_eq!(
            violation_count,
            u64::from(is_violation),
            "{is_superseded} {accepted_millis} {ended_millis}"
        );
    }
}

/// The new gateway process hears the superseded process first, which answers on a flow from before its `move`.
#[test]
#[should_panic(expected = "completed an exchange after its peer was gone")]
fn known_issue_checker_allows_an_exchange_with_a_resumed_process() {
    let mut run = create_run_after(Action::Move);
    end_opener(&mut run, Outcome::Reset, 5000, 5100);
    let endpoint = run.get_end(FLOW, Acceptor).endpoint;
    run.0.superseded_endpoints.push(endpoint);
    run.add_fault(Action::Restart, GATEWAY, 3800 * MILLISECOND);
    let exchange = create_exchange(FLOW, Opener, ExchangeKind::Periodic, 4 * SECOND);
    run.0.exchanges.push(exchange);
    let report = run.check_alone();
    assert_eq!(report.violations.get_count(P5), 0, "{report}");
}

#[test]
fn vanish_excuses_only_the_flows_whose_devices_lost_power() {
    for (indices, ended_millis, expected) in [
        (0..1, 17_000, &[][..]),
        (0..1, 17_001, &[P5]),
        (1..2, 17_000, &[P1]),
    ] {
        let mut run = Run::new();
        run.0.log.faults.push(Fault {
            operation: Operation::Vanish(FlowRange { class: 0, indices }),
            started_at: 3 * SECOND,
            finished_at: 3100 * MILLISECOND,
        });
        run.end_flow(Opener, Outcome::Vanished, 3 * SECOND);
        let end = run.end_flow(Acceptor, Outcome::TimedOut, ended_millis * MILLISECOND);
        end.unanswered = Some(Unanswered {
            first_sent_at: 5 * SECOND,
            last_sent_at: end.ended_at,
        });
        assert_eq!(
            list_violated(&run.check_alone()),
            expected,
            "ended at {ended_millis} ms"
        );
    }
}

#[test]
fn reset_delay_counts_from_the_backends_death_or_eviction_for_flows_that_send() {
    let mut run = create_run_after(Action::Kill);
    end_opener(&mut run, Outcome::Reset, 5000, 9000);
    let total = run.assert_violations(&[]).total;
    assert_eq!(
        (total.reset_ms.max, total.reset_wait_ms.max),
        (6000.0, 4000.0)
    );
    run.0.log.faults.push(Fault {
        operation: Operation::Command(Command::Evict {
            targets: vec![BACKEND],
            zone: None,
        }),
        started_at: 8 * SECOND,
        finished_at: 8500 * MILLISECOND,
    });
    assert_eq!(run.assert_violations(&[]).total.reset_ms.max, 1000.0);
    run.get_end(FLOW, Opener).unanswered = None;
    assert_eq!(run.assert_violations(&[]).total.reset_ms.count, 0);
}

#[test]
fn storm_has_the_reset_delays_of_its_own_flows() {
    let mut run = create_run_after(Action::Kill);
    let burst = "[[events]]\nat = '5s'\naction = 'burst'\nflows = 'device'\ncount = 1";
    run.0.log.scenario = parse_scenario(&format!("{SCENARIO}{burst}"));
    end_opener(&mut run, Outcome::Reset, 5000, 9000);
    run.0.exchanges.push(ExchangeRecord {
        acknowledged_at: None,
        completed_at: None,
        ..create_exchange(FLOW, Opener, ExchangeKind::Burst(0), 5 * SECOND)
    });
    let resets = run.check_split().storm.reset_wait_ms;
    assert_eq!((resets.count, resets.max), (1, 4000.0));
    run.0.exchanges.last_mut().unwrap().flow = OTHER_FLOW;
    let report = run.check_split();
    assert_eq!(
        (
            report.storm.reset_wait_ms.count,
            report.total.reset_ms.count
        ),
        (0, 1)
    );
}
