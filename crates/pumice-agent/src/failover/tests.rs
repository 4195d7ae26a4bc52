use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::{DatagramFlags, DatagramHeader, Instant};

use super::gateway_health::GatewayHealth;
use super::*;
use crate::discovery::{Gateway, GatewayKey};

const USER_TIMEOUT: Duration = Duration::from_secs(120);
const FLOW_KEY: u32 = 0x1234_5678;

fn to_instant(millis: u64) -> Instant {
    Instant::from_micros(millis * 1000)
}

/// A timer with a round trip of 20 ms, whose wait began at time 0.
fn create_timer() -> ResendTimer {
    let mut timer = ResendTimer::default();
    timer.is_sample_valid = true;
    timer.handle_answer(to_instant(20));
    timer.restart(Instant::ZERO);
    timer
}

fn build_input(horizon_millis: u64, jitter: f32) -> BackoffInput {
    BackoffInput {
        horizon: Duration::from_millis(horizon_millis),
        user_timeout: USER_TIMEOUT,
        queue_delay: Duration::ZERO,
        syn_attempt_count: None,
        idle_time: Duration::MAX,
        jitter,
    }
}

fn run_next_timeout(timer: &mut ResendTimer, horizon_millis: u64, jitter: f32) -> u64 {
    let now = timer.get_deadline();
    timer.back_off(now, build_input(horizon_millis, jitter));
    now.as_millis()
}

fn list_timeout_millis(horizon_millis: u64, jitter: f32) -> Vec<u64> {
    let mut timer = create_timer();
    std::iter::repeat_with(|| run_next_timeout(&mut timer, horizon_millis, jitter))
        .take_while(|&millis| u128::from(millis) < USER_TIMEOUT.as_millis())
        .collect()
}

#[test]
fn timeouts_are_spaced_and_fall_within_p4_and_just_before_user_timeout() {
    for horizon_millis in [250, 2000, 32_000] {
        for jitter in [0.0, 0.5, 0.999] {
            let times = list_timeout_millis(horizon_millis, jitter);
            assert_eq!(times[0], 65);
            assert!(
                times.windows(2).all(|pair| pair[1] - pair[0] >= 249),
                "{times:?}"
            );
            assert!(times.len() < 70, "{times:?}");
            assert!(
                times[3] < 1700 && times[times.len() - 3] > 118_000,
                "{times:?}"
            );
        }
    }
}

#[test]
fn longer_horizon_gives_fewer_timeouts() {
    let counts = [250, 8000].map(|horizon_millis| {
        list_timeout_millis(horizon_millis, 0.5).partition_point(|&millis| millis < 10_000)
    });
    assert!(counts[0] > counts[1], "{counts:?}");
}

#[test]
fn syn_tries_eleven_gateways_within_six_seconds_and_then_backs_off() {
    let mut timer = ResendTimer::default();
    timer.restart(Instant::ZERO);
    let input = BackoffInput {
        syn_attempt_count: Some(EARLY_PROBE_COUNT),
        ..build_input(16_000, 0.0)
    };
    let times = [(); 13].map(|()| {
        let now = timer.get_deadline();
        timer.back_off(now, input);
        now.as_millis()
    });
    assert_eq!(times[9..], [4750, 5250, 5750, 11_500]);
}

#[test]
fn flow_leaves_a_heard_gateway_only_after_a_resend() {
    use TimeoutAction::*;
    let mut timer = create_timer();
    let select_actions = |timer: &mut ResendTimer, millis| {
        [PathState::Heard, PathState::Silent, PathState::Failed]
            .map(|path| timer.select_action(to_instant(millis), path, true))
    };
    assert_eq!(select_actions(&mut timer, 65), [Wait, Move, Move]);
    assert_eq!(select_actions(&mut timer, 315), [Resend, Move, Move]);
    timer.reason = WaitReason::Peer;
    assert_eq!(select_actions(&mut timer, 65), [Wait, Wait, Move]);
    run_next_timeout(&mut timer, 250, 0.0);
    assert_eq!(select_actions(&mut timer, 510), [Move; 3]);
    timer.reason = WaitReason::Gateway;
    assert_eq!(select_actions(&mut timer, 510), [Resend, Move, Move]);
    timer.reason = WaitReason::Queued;
    assert_eq!(select_actions(&mut timer, 510), [Resend, Resend, Move]);
}

#[test]
fn queued_postpones_each_timeout_once_and_by_at_most_a_twelfth_of_user_timeout() {
    for (hold_millis, expected_millis) in [(0, 815), (1000, 2865), (60_000, 10_300)] {
        let (mut timer, hold_time) = (create_timer(), Duration::from_millis(hold_millis));
        assert!(timer.handle_queued(to_instant(300), hold_time, build_input(250, 0.0)));
        assert!(!timer.handle_queued(to_instant(400), hold_time, build_input(250, 0.0)));
        assert!(timer.get_deadline().as_millis().abs_diff(expected_millis) <= 1);
    }
}

#[test]
fn only_the_first_unreachable_or_that_of_a_starting_gateway_restarts_the_backoff() {
    let mut timer = create_timer();
    for (start_millis, is_starting, is_restarted) in [
        (20_000, false, true),
        (50_000, false, false),
        (80_000, true, true),
    ] {
        let mut times = std::iter::repeat_with(|| run_next_timeout(&mut timer, 250, 0.5));
        let now = to_instant(times.find(|&millis| millis > start_millis).unwrap());
        timer.handle_unreachable(now, is_starting);
        run_next_timeout(&mut timer, 250, 0.5);
        assert_eq!(
            timer.get_deadline() - now < Duration::from_secs(1),
            is_restarted
        );
    }
}

/// Returns the base timeout after an answer that takes `millis`, with a resend if it is late.
fn add_sample(timer: &mut ResendTimer, millis: u64) -> u128 {
    timer.restart(Instant::ZERO);
    timer.is_sample_valid = true;
    if timer.get_deadline() < to_instant(millis) {
        run_next_timeout(timer, 250, 0.0);
    }
    timer.handle_answer(to_instant(millis));
    timer.get_base_timeout().as_millis()
}

#[test]
fn one_late_answer_among_the_first_two_leaves_no_trace() {
    for samples in [[20, 130], [130, 20]] {
        let mut timer = ResendTimer::default();
        assert_eq!(samples.map(|millis| add_sample(&mut timer, millis))[1], 65);
    }
}

#[test]
fn ambiguous_answers_raise_the_base_timeout_in_steps_up_to_a_second() {
    let mut timer = create_timer();
    let samples = [20, 30_000, 30_000, 30_000, 30_000, 20];
    let timeouts = samples.map(|millis| add_sample(&mut timer, millis));
    assert_eq!(timeouts, [65, 147, 312, 642, 1000, 95]);
}

#[test]
fn budget_defers_resends_until_a_token_returns() {
    let mut budget = ResendBudget::new();
    let spent_flows = (0..12).filter(|&flow| budget.try_spend(to_instant(1000), flow, 100));
    assert_eq!(spent_flows.count(), 8);
    assert!(budget.try_spend(to_instant(1000), 12, 64));
    assert_eq!(budget.deadline, to_instant(1250));
    let mut return_token = |()| budget.return_token(to_instant(1100), |flow| flow % 2 == 1);
    assert_eq!([(); 2].map(&mut return_token), [Some(9), Some(11)]);
    assert_eq!([(); 8].map(&mut return_token), [None; 8]);
    assert!(budget.is_full() && budget.deadline == Instant::MAX);
}

#[test]
fn only_the_first_search_result_restarts_the_backoff() {
    let mut timer = create_timer();
    let intervals = [1500, 5000].map(to_instant).map(|now| {
        timer.handle_search_result(now);
        timer.back_off(now, build_input(16_000, 0.0));
        (timer.get_deadline() - now).as_millis()
    });
    assert_eq!(intervals, [250, 7000]);
}

#[test]
fn silent_gateway_gets_three_probes_and_only_new_evidence_clears_it() {
    let (mut health, interval) = (GatewayHealth::UNKNOWN, Duration::from_millis(10));
    let old_evidence = Evidence::AliveSince(to_instant(1));
    health.handle_evidence(old_evidence);
    for _ in 0..4 {
        assert_eq!(health.get_deadline(), Instant::MAX);
        health.handle_sent(to_instant(100), interval);
    }
    let probe_times = (100..=140).filter(|&millis| health.poll_probe(to_instant(millis), interval));
    assert_eq!(Vec::from_iter(probe_times), [110, 120, 130]);
    for evidence in [
        Evidence::None,
        old_evidence,
        Evidence::AliveSince(to_instant(130)),
    ] {
        assert!(health.is_suspected());
        health.handle_evidence(evidence);
    }
    assert!(!health.is_suspected());
}

fn create_table(gateway_count: u8) -> GatewayTable {
    let addresses = (0..gateway_count).map(|index| SocketAddr::from(([10, 0, 0, index], 7000)));
    GatewayTable::new(Arc::new(addresses.map(Gateway::from_seed).collect()))
}

fn record_datagram(table: &mut GatewayTable, key: GatewayKey, flags: DatagramFlags, millis: u64) {
    let header = DatagramHeader {
        flags,
        ..DatagramHeader::default()
    };
    table.handle_heard(key, header, Evidence::AliveSince(to_instant(millis)));
}

#[test]
fn first_move_goes_to_the_second_choice_even_if_another_gateway_is_heard() {
    let mut table = create_table(8);
    let first = table.select_best(FLOW_KEY);
    table.suspect_gateway(Instant::ZERO, first);
    let second = table.select_best(FLOW_KEY);
    let third = table.select_next(FLOW_KEY, second, 0, Instant::ZERO);
    record_datagram(&mut table, third, DatagramFlags::empty(), 10);
    let keys = [0, 1].map(|attempt| table.select_next(FLOW_KEY, first, attempt, Instant::ZERO));
    assert_eq!(keys, [second, third]);
    assert!(first != second && first != third && second != third);
}

#[test]
fn suspected_gateways_come_after_unready_ones_but_are_all_tried() {
    let mut table = create_table(6);
    table.suspect_all_gateways(Instant::ZERO);
    let unready = table.get_list()[2].key;
    record_datagram(&mut table, unready, DatagramFlags::NOT_READY, 10);
    assert_eq!(table.select_best(FLOW_KEY), unready);
    let mut keys = Vec::from_iter(
        (0..17).map(|attempt| table.select_next(FLOW_KEY, unready, attempt, Instant::ZERO)),
    );
    assert_eq!(keys[..5], [unready; 5]);
    keys.sort();
    keys.dedup();
    assert_eq!(keys.len(), 6);
}

#[test]
fn suspected_gateway_is_rechecked_at_doubling_intervals() {
    let mut table = create_table(2);
    table.suspect_gateway(Instant::ZERO, table.select_best(FLOW_KEY));
    let mut probe_times = Vec::new();
    for millis in 0..12_000 {
        table.recheck_suspects(to_instant(millis), Duration::from_millis(100), |_| {
            probe_times.push(millis)
        });
    }
    assert_eq!(probe_times, [100, 200, 400, 800, 1600, 3200, 6400, 10_400]);
}

#[test]
fn search_covers_every_gateway_once_and_most_of_them_only_from_its_sweep_on() {
    for (sweep_millis, expected) in [
        (0, vec![(0, 7..10), (30, 10..22), (60, 22..47)]),
        (
            200,
            vec![(0, 7..10), (30, 10..14), (60, 14..18), (200, 18..47)],
        ),
    ] {
        let mut search = Search::IDLE;
        search.start(Instant::ZERO, 7, to_instant(sweep_millis));
        let interval = Duration::from_millis(30);
        let rounds =
            (0..300).map(|millis| (millis, search.poll_round(to_instant(millis), 40, interval)));
        assert_eq!(
            Vec::from_iter(rounds.filter(|round| !round.1.is_empty())),
            expected
        );
    }
}

#[test]
fn unanswered_search_is_repeated_when_its_silence_has_grown_fourfold() {
    let mut search = Search::IDLE;
    search.start(Instant::ZERO, 0, to_instant(100));
    search.poll_round(Instant::ZERO, 3, Duration::ZERO);
    let is_due = |search: &Search, millis| search.is_due(to_instant(millis), Duration::MAX);
    assert!(!is_due(&search, 399) && is_due(&search, 400));
    assert!(search.stop() && !search.stop() && is_due(&search, 0));
}

/// Completes a handshake every 10 ms of `span_millis`, of which `late_percent` take 200 ms.
fn complete_handshakes(
    limiter: &mut ConnectLimiter,
    span_millis: std::ops::Range<u64>,
    late_percent: u64,
) -> bool {
    for millis in span_millis.clone().step_by(10) {
        let duration_millis = if millis % 100 < late_percent { 200 } else { 20 };
        limiter.handle_completion(to_instant(millis), Duration::from_millis(duration_millis));
    }
    limiter.is_admitting(to_instant(span_millis.end))
}

#[test]
fn only_a_lasting_queue_limits_handshakes() {
    let mut limiter = ConnectLimiter::UNLIMITED;
    limiter.handshake_count = 200;
    assert!(complete_handshakes(&mut limiter, 0..10_000, 30));
    assert!(complete_handshakes(&mut limiter, 10_000..12_500, 100));
    assert!(complete_handshakes(&mut limiter, 12_500..13_000, 0));
    assert!(!complete_handshakes(&mut limiter, 13_000..17_000, 100));
    assert!(limiter.is_admitting(to_instant(30_000)));
    assert!(complete_handshakes(&mut limiter, 17_000..25_000, 0));
}
