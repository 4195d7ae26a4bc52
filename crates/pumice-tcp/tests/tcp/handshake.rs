use pumice_tcp::{Connection, Events, State};
use pumice_wire::{SegmentHeader, Timestamps};

use crate::script::*;

#[test]
fn active_open_offers_options_and_sends_early_data_with_the_final_ack() {
    let mut script = Script::in_syn_sent();
    script.write(64);
    script.connection.shutdown();
    let [(syn, 0)] = &script.poll_headers()[..] else {
        panic!("expected one empty SYN")
    };
    assert_eq!(
        (
            syn.flags,
            syn.max_segment_size,
            syn.window_scale,
            syn.sack_permitted
        ),
        (SYN, Some(1000), Some(7), true)
    );
    assert_eq!(
        script.receive_header(&build_syn(SYN | ACK), b""),
        Events::ESTABLISHED
    );
    script.expect(&[(FIN_ACK, 1, 1, 64)]);
    script.expect_state(State::FinWait1);
}

#[test]
fn syn_timeout_doubles_from_one_second_and_never_gives_up() {
    let mut script = Script::in_syn_sent();
    for expected_seconds in [1, 2, 4, 8, 16, 32].into_iter().chain([60; 300]) {
        script.expect(&[(SYN, 0, 0, 0)]);
        assert_eq!(script.expire_timer(), expected_seconds * 1000);
    }
}

#[test]
fn resend_repeats_the_syn_without_backoff() {
    let mut script = Script::in_syn_sent();
    script.expect(&[(SYN, 0, 0, 0)]);
    script.advance(50);
    script.connection.resend(script.now);
    script.expect(&[(SYN, 0, 0, 0)]);
    assert_eq!(script.expire_timer(), 1000);
}

#[test]
fn syn_sent_accepts_only_a_reset_that_acknowledges_the_syn() {
    let mut script = Script::in_syn_sent();
    script.poll_headers();
    assert_eq!(script.receive(RST, 0, 1, b""), Events::empty());
    assert_eq!(script.receive(RST | ACK, 0, 2, b""), Events::empty());
    script.expect(&[]);
    script.receive(SYN | ACK, 0, 9, b"");
    script.expect(&[(RST, 9, 0, 0)]);
    assert_eq!(script.receive(RST | ACK, 0, 1, b""), Events::RESET);
    script.expect_idle();
}

#[test]
fn syn_ack_is_repeated_only_for_a_duplicate_syn_which_voids_the_sample() {
    let mut script = Script::in_syn_received(build_config(), &build_syn(SYN));
    script.expect(&[(SYN | ACK, 0, 1, 0)]);
    script.connection.resend(script.now);
    script.receive(SYN, 5, 0, b"");
    script.expect_idle();
    script.advance(1000);
    script.receive_header(&build_syn(SYN), b"");
    script.expect(&[(SYN | ACK, 0, 1, 0)]);
    script.advance(5);
    assert_eq!(script.receive(ACK, 1, 1, b""), Events::ESTABLISHED);
    assert_eq!(script.connection.get_round_trip_time(), None);
    script.expect(&[]);
    assert_eq!(script.expire_timer(), 20);
    script.expect(&[(ACK, 1, 1, 0)]);
    script.expect_idle();
}

#[test]
fn data_with_fin_completes_a_passive_open_and_a_wrong_ack_does_not() {
    let mut script = Script::in_syn_received(build_config(), &build_syn(SYN));
    script.poll_headers();
    assert_eq!(script.receive(ACK, 1, 2, b"x"), Events::empty());
    script.expect(&[(RST, 2, 0, 0)]);
    assert_eq!(
        script.receive(FIN_ACK, 1, 1, b"abc"),
        Events::ESTABLISHED | Events::READABLE
    );
    script.expect_state(State::CloseWait);
    assert_eq!(script.read_all(), b"abc");
}

#[test]
fn peer_without_options_gets_none_and_the_default_segment_size() {
    let syn = build_header(SYN, 0, 0);
    let (syn_ack, _) = Script::in_syn_received(build_config(), &syn)
        .poll_headers()
        .remove(0);
    assert_eq!(
        (syn_ack.window_scale, syn_ack.sack_permitted),
        (None, false)
    );
    let mut script = Script::in_established_with(build_config(), &syn);
    script.write(600);
    script.expect(&[(ACK, 1, 1, 536), (ACK, 537, 1, 64)]);
    script.receive(ACK, 5, 1, b"x");
    assert_eq!(script.poll_sack_blocks(), [[]]);
}

#[test]
fn extreme_options_are_clamped() {
    let syn = SegmentHeader {
        max_segment_size: Some(0),
        window_scale: Some(255),
        ..build_syn(SYN)
    };
    let mut script = Script::in_established_with(build_config(), &syn);
    script.write(50);
    script.expect(&[(ACK, 1, 1, 48), (ACK, 49, 1, 2)]);
}

/// Repeats a SYN after 1 s, answers its copy `copy_index` after 20 ms, and loses the request.
/// Returns the milliseconds until the request is repeated.
fn measure_first_timeout(copy_index: usize) -> u128 {
    let mut script = Script::in_syn_sent();
    script.config.use_timestamps = true;
    script.connection = Connection::connect(&script.config, LOCAL_START);
    let mut syns = script.poll_headers();
    assert_eq!(script.expire_timer(), 1000);
    syns.extend(script.poll_headers());
    script.advance(20);
    let syn_ack = SegmentHeader {
        timestamps: (syns[copy_index].0.timestamps).map(|syn| Timestamps {
            value: 1,
            echo: syn.value,
        }),
        ..build_syn(SYN | ACK)
    };
    assert_eq!(script.receive_header(&syn_ack, b""), Events::ESTABLISHED);
    script.write(64);
    assert_eq!(script.poll_headers().len(), 1);
    script.expire_timer()
}

#[test]
fn answer_to_a_repeated_syn_measures_the_round_trip() {
    let timeout_millis = measure_first_timeout(1);
    assert!(timeout_millis <= 300, "{timeout_millis} ms");
}

#[test]
fn late_answer_to_the_first_syn_keeps_the_backoff() {
    let timeout_millis = measure_first_timeout(0);
    assert!(timeout_millis >= 1000, "{timeout_millis} ms");
}
