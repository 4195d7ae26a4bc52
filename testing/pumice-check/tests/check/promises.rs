//! Histories that break P1 to P4 and P6, beside ones that keep them. P5 is in `resets`.

use pumice_check::Promise::*;
use pumice_check::Side::{Acceptor, Opener};
use pumice_check::*;

use crate::fixture::*;

#[test]
fn faultless_run_passes_and_is_valid() {
    let report = Run::new().assert_violations(&[]);
    assert!(report.valid, "{report}");
}

#[test]
fn p1_fails_for_each_defect_of_an_end() {
    type Defect = fn(&mut EndRecord);
    let defects: [(FlowId, Side, Defect); 11] = [
        (FLOW, Opener, |end| end.outcome = Outcome::Reset),
        (FLOW, Acceptor, |end| end.outcome = Outcome::TimedOut),
        (FLOW, Opener, |end| end.outcome = Outcome::UnexpectedEof),
        (FLOW, Opener, |end| end.outcome = Outcome::Forgotten),
        (FLOW, Opener, |end| {
            (end.outcome, end.sweep) = (Outcome::Closed, Sweep::NotSwept)
        }),
        (FLOW, Acceptor, |end| end.mismatch_count = 1),
        (FLOW, Acceptor, |end| end.pending_exchanges = 1),
        (FLOW, Opener, |end| end.sweep = Sweep::NotSwept),
        (OTHER_FLOW, Acceptor, |end| end.sweep = Sweep::Started),
        (SHORT_FLOW, Acceptor, |end| end.outcome = Outcome::Open),
        (SHORT_FLOW, Opener, |end| end.completed_exchanges = 0),
    ];
    for (flow, side, apply_defect) in defects {
        let mut run = Run::new();
        run.add_fault(Action::Restart, GATEWAY, SECOND);
        apply_defect(run.get_end(flow, side));
        let report = run.assert_violations(&[P1]);
        assert_eq!(
            (report.total.flows.broken, report.total.flows.reset),
            (1, 0)
        );
    }
}

#[test]
fn p1_fails_for_duplicated_bytes() {
    let mut run = Run::new();
    run.get_end(FLOW, Acceptor).bytes_received += 1;
    assert_eq!(list_violated(&run.check_alone()), [P1]);
}

#[test]
fn p1_fails_for_a_corrupt_flow_name_even_beside_a_fault() {
    let mut run = Run::new();
    run.add_fault(Action::Pause, BACKEND, 0);
    run.add_fault(Action::Resume, BACKEND, SECOND);
    let accepted = *run.get_end(FLOW, Acceptor);
    run.0.ends.push(EndRecord {
        flow: None,
        session: 999,
        mismatch_count: 1,
        ..accepted
    });
    run.assert_violations(&[P1]);
}

#[test]
fn p1_fails_for_an_unfinished_exchange_or_a_late_sweep() {
    for (completed_at, expected) in [
        (None, &[P1][..]),
        (Some(22 * SECOND + 1), &[P1]),
        (Some(22 * SECOND), &[]),
    ] {
        let mut run = Run::new();
        let sweep = run
            .0
            .exchanges
            .iter_mut()
            .find(|exchange| exchange.kind == ExchangeKind::Sweep);
        sweep.unwrap().completed_at = completed_at;
        run.assert_violations(expected);
    }
}

#[test]
fn p1_permits_a_timeout_only_after_an_outage_as_long_as_user_timeout() {
    let other_gateway = Target::new(Role::Gateway, 1);
    for (targets, healed_at, expected) in [
        (&[BACKEND][..], 6 * SECOND, &[P1][..]),
        (&[BACKEND], 13 * SECOND, &[]),
        (&[GATEWAY], 13 * SECOND, &[P1]),
        (&[GATEWAY, other_gateway], 13 * SECOND, &[]),
    ] {
        let mut run = Run::new();
        for &target in targets {
            run.add_fault(Action::Isolate, target, 3 * SECOND);
            run.add_fault(Action::Heal, target, healed_at);
        }
        run.end_flow(Opener, Outcome::TimedOut, 13 * SECOND);
        run.assert_violations(expected);
    }
}

#[test]
fn p2_fails_when_the_public_port_changes() {
    for (port_change, expected) in [(0, &[][..]), (1000, &[P2])] {
        let mut run = Run::new();
        let mut provisional = *run.get_end(FLOW, Acceptor);
        provisional.outcome = Outcome::Provisional;
        provisional.tuple.remote.1 += port_change;
        run.0.ends.push(provisional);
        assert!(run.assert_violations(expected).valid);
    }
    let mut run = Run::new();
    run.get_end(FLOW, Opener).has_changed = true;
    run.assert_violations(&[P2]);
}

#[test]
fn p2_fails_when_another_backend_gets_the_flow() {
    let mut run = Run::new();
    run.get_end(FLOW, Acceptor).endpoint.target.index = 1;
    run.assert_violations(&[P2]);
}

#[test]
fn p2_fails_when_two_applications_accept_one_flow() {
    for flow in [Some(FLOW), None] {
        let mut run = Run::new();
        let mut second = *run.get_end(FLOW, Acceptor);
        (second.flow, second.session, second.endpoint.target.index) = (flow, 999, 1);
        second.tuple.remote.1 = 999;
        run.0.ends.push(second);
        run.assert_violations(&[P2]);
    }
}

#[test]
fn p3_fails_only_while_both_flows_are_live() {
    let mut run = Run::new();
    run.get_end(OTHER_FLOW, Acceptor).tuple = run.get_end(FLOW, Acceptor).tuple;
    assert_eq!(run.assert_violations(&[P3]).total.flows.broken, 2);

    let mut run = Run::new();
    run.get_end(FlowId::new(1, 100), Acceptor).tuple = run.get_end(SHORT_FLOW, Acceptor).tuple;
    run.assert_violations(&[]);
}

#[test]
fn p3_counts_a_killed_acceptor_until_its_death() {
    for (killed_at, expected) in [(3 * SECOND, &[][..]), (9 * SECOND, &[P3])] {
        let mut run = Run::new();
        run.add_fault(Action::Restart, BACKEND, killed_at);
        let tuple = run
            .end_flow(Acceptor, Outcome::Provisional, ROUND_TRIP)
            .tuple;
        run.get_end(FlowId::new(1, 100), Acceptor).tuple = tuple;
        run.assert_violations(expected);
    }
}

#[test]
fn p4_fails_just_above_two_seconds() {
    for (recovery, expected) in [(2 * SECOND, &[][..]), (2 * SECOND + 1, &[P4])] {
        let mut run = Run::new();
        run.add_stall(recovery);
        run.assert_violations(expected);
    }
}

#[test]
fn p4_judges_no_wait_that_begins_after_the_peer_has_stopped() {
    for (restart_millis, expected) in [(5000, &[][..]), (7300, &[P4])] {
        let mut run = Run::new();
        let stall = *run.add_stall(3 * SECOND);
        run.add_fault(Action::Restart, BACKEND, restart_millis * MILLISECOND);
        run.end_flow(Acceptor, Outcome::Died, restart_millis * MILLISECOND);
        run.end_flow(Opener, Outcome::TimedOut, 20 * SECOND);
        run.0.exchanges.push(ExchangeRecord {
            side: Opener,
            ..stall
        });
        run.assert_violations(expected);
    }
}

#[test]
fn p4_fails_for_a_recovery_that_never_completes() {
    let mut run = Run::new();
    let stall = run.add_stall(0);
    (stall.acknowledged_at, stall.completed_at) = (None, None);
    run.assert_violations(&[P1, P4]);
}

#[test]
fn p4_exempts_only_drops_of_the_flow_from_its_first_live_transmission_to_its_deadline() {
    for (session, at, expected) in [
        (1, 5200, &[][..]),
        (1, 5199, &[P4]),
        (2, 5300, &[P4]),
        (1, 7220, &[]),
        (1, 7221, &[P4]),
        (1, 9000, &[P4]),
    ] {
        let mut run = Run::new();
        run.add_stall(3 * SECOND);
        run.0.push(Record::Drop(DropRecord {
            session,
            at: at * MILLISECOND,
            waiver: Waiver::LostPacket,
        }));
        run.assert_violations(expected);
    }
}

#[test]
fn report_counts_only_the_waivers_that_were_needed() {
    for (recovery, expected) in [(SECOND, None), (3 * SECOND, Some((Waiver::LostPacket, 1)))] {
        let mut run = Run::new();
        run.add_stall(recovery);
        run.add_drop(5300 * MILLISECOND);
        assert_eq!(run.check_split().waivers, expected.into_iter().collect());
    }
}

#[test]
fn p4_fails_for_a_response_that_is_acknowledged_late_after_a_gateway_failed() {
    for (is_killed, acknowledged_millis, expected) in [
        (true, 7021, &[P4][..]),
        (true, 7020, &[]),
        (false, 9000, &[]),
    ] {
        let mut run = Run::new();
        if is_killed {
            run.add_fault(Action::Kill, GATEWAY, 4900 * MILLISECOND);
        }
        run.0.late_acknowledgements.push(LateAcknowledgementRecord {
            flow: FLOW,
            side: Acceptor,
            previous_at: 4800 * MILLISECOND,
            path_before: GatewayPath::default(),
            path_after: GatewayPath::default(),
            first_live_at: 5 * SECOND,
            acknowledged_at: acknowledged_millis * MILLISECOND,
        });
        run.assert_violations(expected);
    }
}

#[test]
fn p4_fails_for_a_window_update_that_arrives_late_or_never() {
    for (received_at, expected) in [
        (7020 * MILLISECOND, &[][..]),
        (7021 * MILLISECOND, &[P4]),
        (NEVER, &[P4]),
    ] {
        let mut run = Run::new();
        for (is_sent, opened_at) in [(true, 5 * SECOND), (false, received_at)] {
            run.0.windows.push(WindowRecord {
                session: 1,
                reader: Opener,
                is_sent,
                closed_at: SECOND,
                opened_at,
            });
        }
        run.assert_violations(expected);
    }
}

#[test]
fn p2_fails_when_another_backend_discards_a_segment_of_the_flow() {
    for (index, session, expected) in [(1, 1, &[P2][..]), (0, 1, &[]), (1, 999, &[])] {
        let mut run = Run::new();
        let receiver = Target::new(Role::Backend, index);
        run.0.unknown_sessions.push(UnknownSessionRecord {
            receiver,
            session,
            at: SECOND,
        });
        run.assert_violations(expected);
    }
}

#[test]
fn p2_fails_when_a_former_holder_discards_a_segment_of_the_next_flow_on_its_tuple() {
    for (at, is_violated) in [(SECOND, false), (3 * SECOND, true)] {
        let mut run = Run::new();
        let former = *run.get_end(FLOW, Acceptor);
        let mut peer = run.get_end(FLOW, Opener).peer.unwrap();
        peer.target = Target::new(Role::Backend, 1);
        let next = run.get_end(OTHER_FLOW, Opener);
        (next.session, next.peer) = (former.session, Some(peer));
        (next.opened_at, next.established_at) = (2 * SECOND, Some(2 * SECOND));
        let accepted = run.get_end(OTHER_FLOW, Acceptor);
        (accepted.session, accepted.opened_at) = (former.session, 2 * SECOND);
        run.0.unknown_sessions.push(UnknownSessionRecord {
            receiver: former.endpoint.target,
            session: former.session,
            at,
        });
        let report = run.check_alone().to_string();
        assert_eq!(
            report.contains("neither of its ends"),
            is_violated,
            "{report}"
        );
    }
}

#[test]
fn p4_exempts_an_unreachable_holder() {
    for (resumed_at, expected) in [(7 * SECOND, &[][..]), (4 * SECOND, &[P4])] {
        let mut run = Run::new();
        run.add_stall(3 * SECOND);
        run.add_fault(Action::Pause, BACKEND, 3 * SECOND);
        run.add_fault(Action::Resume, BACKEND, resumed_at);
        run.assert_violations(expected);
    }
}

/// Stops the backend at 3 s; the fault takes until 3.1 s.
fn create_run_with_stray(action: Action, at: Micros, accepted_by: Option<Endpoint>) -> Run {
    let mut run = Run::new();
    run.add_fault(action, BACKEND, 3 * SECOND);
    let departed = run.end_flow(Acceptor, Outcome::Died, 3 * SECOND).endpoint;
    run.0.push(Record::Stray(StrayRecord {
        departed,
        session: 1,
        at,
        accepted_by,
    }));
    run
}

#[test]
fn p6_fails_for_traffic_after_the_bound() {
    let bounds = [
        (Action::Kill, 6600),
        (Action::Move, 3600),
        (Action::Replace, 3600),
        (Action::Drain, 3600),
    ];
    for (action, bound) in bounds {
        create_run_with_stray(action, bound * MILLISECOND, None).assert_violations(&[]);
        create_run_with_stray(action, bound * MILLISECOND + 1, None).assert_violations(&[P6]);
    }
    create_run_with_stray(Action::Restart, 9 * SECOND, None).assert_violations(&[]);
}

#[test]
fn p6_counts_the_lease_of_a_superseded_process_from_its_stop_only_if_the_successor_was_missed() {
    for (is_missed, bound) in [(true, 8500), (false, 3600)] {
        for (excess, expected) in [(0, &[][..]), (1, &[P6])] {
            let mut run = create_run_with_stray(Action::Move, bound * MILLISECOND + excess, None);
            let departed = run.0.strays[0].departed;
            run.0.superseded_stops.push((departed, 5 * SECOND));
            if is_missed {
                run.add_fault(Action::Isolate, GATEWAY, 2 * SECOND);
                run.add_fault(Action::Heal, GATEWAY, 4 * SECOND);
            }
            run.assert_violations(expected);
        }
    }
}

#[test]
fn p6_allows_the_lease_to_a_gateway_that_missed_the_successor() {
    for (at, expected) in [(6 * SECOND, &[][..]), (7 * SECOND, &[P6])] {
        let mut run = create_run_with_stray(Action::Move, at, None);
        run.add_fault(Action::Isolate, GATEWAY, 2 * SECOND);
        run.add_fault(Action::Heal, GATEWAY, 4 * SECOND);
        run.assert_violations(expected);
    }
}

/// The new gateway process hears the superseded process first, which then dies together with its successor.
#[test]
#[should_panic(expected = "reached the former address")]
fn known_issue_checker_allows_a_restarted_gateway_the_lease_of_a_superseded_process() {
    let mut run = create_run_with_stray(Action::Move, 4 * SECOND, None);
    let departed = run.0.strays[0].departed;
    run.add_fault(Action::Restart, GATEWAY, 3200 * MILLISECOND);
    run.add_fault(Action::Kill, BACKEND, 3400 * MILLISECOND);
    run.0.superseded_stops.push((departed, 3400 * MILLISECOND));
    run.assert_violations(&[]);
}

#[test]
fn p6_fails_when_another_identity_accepts_within_the_lease() {
    let successor = Endpoint {
        target: BACKEND,
        generation: 1,
    };
    create_run_with_stray(Action::Replace, 3100 * MILLISECOND, Some(successor))
        .assert_violations(&[P6]);
}

#[test]
fn p6_requires_one_identifier_for_each_identity() {
    for (action, second_id, expected) in [
        (Action::Restart, 7, &[][..]),
        (Action::Move, 8, &[P6]),
        (Action::Replace, 8, &[]),
        (Action::Replace, 7, &[P6]),
    ] {
        let mut run = create_run_with_stray(action, 0, None);
        for (generation, endpoint_id) in [(0, 7), (1, second_id)] {
            let endpoint = Endpoint {
                target: BACKEND,
                generation,
            };
            run.0.push(Record::Identity(IdentityRecord {
                endpoint,
                endpoint_id,
            }));
        }
        run.assert_violations(expected);
    }
}
