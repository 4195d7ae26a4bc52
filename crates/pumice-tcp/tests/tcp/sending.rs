use std::time::Duration;

use pumice_tcp::{Config, Events};
use pumice_wire::Timestamps;

use crate::script::*;

#[test]
fn write_stops_at_the_limit_and_acks_free_space() {
    let config = Config {
        send_buffer_bytes: 1500,
        ..build_config()
    };
    let mut script = Script::in_established_with(config, &build_syn(SYN));
    assert_eq!(
        script.connection.write(&script.config, &[0; 2000]),
        Ok(1500)
    );
    assert_eq!(script.connection.write(&script.config, b"x"), Ok(0));
    script.expect(&[(ACK, 1, 1, 1000), (ACK, 1001, 1, 500)]);
    assert_eq!(script.receive_sack(1001, &[]), Events::WRITABLE);
    assert_eq!(
        script.receive_sack(1501, &[]),
        Events::WRITABLE | Events::ACKNOWLEDGED
    );
    script.expect_idle();
}

#[test]
fn slow_start_doubles_from_ten_segments_and_restarts_after_idle() {
    let mut script = Script::in_established();
    script.write(30_000);
    script.expect_data(0..10);
    script.advance(RTT_MILLIS);
    script.receive_sack(10_001, &[]);
    assert_eq!(script.count_paced_segments()[..4], [12, 4, 4, 0]);
    script.advance(RTT_MILLIS);
    script.receive_sack(30_001, &[]);
    script.advance(1000);
    script.write(30_000);
    script.expect_data(30..40);
}

#[test]
fn timeout_doubles_from_200_millis_and_sends_one_segment() {
    let mut script = Script::with_flight(3);
    for expected_millis in [200, 400, 800, 1600] {
        assert_eq!(script.expire_timer(), expected_millis);
        script.expect_data([0]);
    }
}

#[test]
fn echo_of_the_last_retransmission_ends_the_backoff() {
    for (echoed_index, expected_millis) in [(0, 800), (1, 800), (2, 200)] {
        let mut syn = build_syn(SYN);
        syn.timestamps = Some(Timestamps::default());
        let mut script = Script::in_established_with(build_config(), &syn);
        script.write(100);
        let mut copies = script.poll_headers();
        for _ in 0..2 {
            script.expire_timer();
            copies.extend(script.poll_headers());
        }
        let mut ack = build_header(ACK, 1, 101);
        ack.timestamps = (copies[echoed_index].0.timestamps).map(|own| Timestamps {
            value: 1,
            echo: own.value,
        });
        script.advance(RTT_MILLIS);
        script.receive_header(&ack, b"");
        script.advance(10_000);
        script.write(100);
        script.expect(&[(ACK, 101, 1, 100)]);
        assert_eq!(script.expire_timer(), expected_millis);
    }
}

#[test]
fn path_that_delivers_copies_in_a_batch_still_gives_a_sample() {
    let mut syn = build_syn(SYN);
    syn.timestamps = Some(Timestamps::default());
    let mut script = Script::in_established_with(build_config(), &syn);
    // The receiver gets all copies at once, and echoes the last.
    let delays_millis = [300, 10, 300, 300, 300, 300];
    let copy_counts = (1..).zip(delays_millis).map(|(number, delay_millis)| {
        script.write(100);
        let mut copies = script.poll_headers();
        for _ in 0..delay_millis / 10 {
            script.advance(10);
            script.connection.handle_timeout(&script.config, script.now);
            copies.extend(script.poll_headers());
        }
        let mut ack = build_header(ACK, 1, 1 + 100 * number);
        ack.timestamps = (copies.last().unwrap().0.timestamps).map(|own| Timestamps {
            value: 1,
            echo: own.value,
        });
        script.receive_header(&ack, b"");
        script.advance(10_000);
        copies.len()
    });
    assert_eq!(Vec::from_iter(copy_counts), [2, 1, 2, 2, 1, 1]);
}

#[test]
fn sack_repairs_a_loss_and_then_a_lost_retransmission() {
    let mut script = Script::with_flight(5);
    script.advance(RTT_MILLIS);
    script.receive_sack(1, &[(1001, 5001)]);
    script.write(1000);
    script.expect_data([0, 5]);
    script.advance(RTT_MILLIS);
    script.receive_sack(1, &[(1001, 6001)]);
    script.expect_data([0]);
}

#[test]
fn small_writes_fill_the_window_and_are_then_coalesced() {
    let mut script = Script::in_established();
    let mut segment_count = 0;
    for _ in 0..110 {
        script.write(20);
        segment_count += script.poll_headers().len();
    }
    assert_eq!(segment_count, 10);
    script.advance(RTT_MILLIS);
    script.receive_sack(201, &[]);
    script.expect(&[(ACK, 201, 1, 1000), (ACK, 1201, 1, 1000)]);
}

#[test]
fn throttled_sender_keeps_two_segments_in_flight_and_polls_again() {
    let mut script = Script::in_established();
    script.write(5000);
    script.connection.set_throttled(true);
    script.expect_data(0..2);
    assert_eq!(script.expire_timer(), 1);
    script.connection.set_throttled(false);
    script.expect_data(2..5);
}

const SLOW_PATH_TIMEOUT: Duration = Duration::from_secs(8);

#[test]
fn timely_delivery_of_an_original_ends_a_slow_path_and_its_flight_limit() {
    for (rtt_millis, is_slow) in [(1999, false), (2000, true)] {
        let mut script = Script::in_established();
        script.write(30_000);
        assert!(script.connection.set_slow_path_timeout(SLOW_PATH_TIMEOUT));
        script.expect_data(0..10);
        script.advance(rtt_millis);
        script.receive_sack(1, &[(1001, 10_001)]);
        assert_eq!(
            script.connection.set_slow_path_timeout(SLOW_PATH_TIMEOUT),
            is_slow
        );
        let mut segment_count = 0;
        for _ in 0..200 {
            segment_count += script.poll_headers().len();
            script.advance(1);
        }
        assert_eq!(segment_count == 2, is_slow, "{segment_count} segments");
    }
}

#[test]
fn path_is_not_slow_until_a_delivery_is_late() {
    let mut script = Script::with_flight(4);
    script.advance(RTT_MILLIS);
    script.receive_sack(1001, &[]);
    assert!(!script.connection.set_slow_path_timeout(Duration::ZERO));
    assert!(!script.connection.set_slow_path_timeout(SLOW_PATH_TIMEOUT));
    script.advance(2000);
    script.receive_sack(2001, &[]);
    assert!(script.connection.set_slow_path_timeout(SLOW_PATH_TIMEOUT));
}

#[test]
fn prompt_answer_to_a_probe_starts_no_slow_path_and_ends_none() {
    for (was_slow, delay_millis, expected) in [
        (false, RTT_MILLIS, false),
        (false, RTT_MILLIS + 60, true),
        (true, RTT_MILLIS, true),
    ] {
        let mut script = Script::with_flight(4);
        (script.connection).set_slow_path_timeout(SLOW_PATH_TIMEOUT * u32::from(was_slow));
        script.advance(3000);
        script.connection.resend(script.now);
        script.poll_headers();
        script.advance(delay_millis);
        script.receive_sack(2001, &[]);
        let is_slow = script.connection.set_slow_path_timeout(SLOW_PATH_TIMEOUT);
        assert_eq!(is_slow, expected, "{was_slow}, {delay_millis} ms");
    }
}

#[test]
fn timely_deliveries_of_64_retransmissions_end_a_slow_path() {
    let mut script = Script::in_established();
    for index in 0..64 {
        // The next segment keeps the flight from becoming empty, which would reset the count.
        script.write(if index == 0 { 2000 } else { 1000 });
        assert!(script.connection.set_slow_path_timeout(SLOW_PATH_TIMEOUT));
        let sequence = LOCAL_START + (1 + 1000 * index);
        script.poll_headers();
        script.expire_timer();
        while !(script.poll_headers().iter()).any(|(header, _)| header.sequence == sequence) {
            script.expire_timer();
        }
        script.advance(RTT_MILLIS);
        script.receive_sack(1001 + 1000 * index, &[]);
    }
    assert!(!script.connection.set_slow_path_timeout(SLOW_PATH_TIMEOUT));
}

#[test]
fn only_heavy_loss_stops_the_growth_of_the_window() {
    for (lost_count, expected_count) in [(1, 19), (4, 10)] {
        let mut script = Script::in_established();
        script.write(50_000);
        script.expect_data(0..10);
        script.advance(RTT_MILLIS);
        script.receive_sack(1, &[(1 + 1000 * lost_count, 10_001)]);
        assert_eq!(
            script.count_paced_segments().iter().sum::<usize>(),
            expected_count
        );
    }
}

#[test]
fn overtaken_segment_is_lost_only_after_the_reordering_window() {
    let mut script = Script::with_flight(2);
    script.advance(RTT_MILLIS);
    script.receive_sack(1, &[(1001, 2001)]);
    script.expect(&[]);
    assert_eq!(script.expire_timer(), 2);
    script.expect_data([0]);
}

#[test]
fn observed_reordering_disables_the_three_segment_threshold() {
    let mut script = Script::with_flight(8);
    script.advance(RTT_MILLIS);
    script.receive_sack(1, &[(1001, 2001)]);
    script.receive_sack(2001, &[]);
    script.receive_sack(2001, &[(3001, 8001)]);
    script.expect(&[]);
    script.receive_sack(8001, &[]);
    script.expect_idle();
}

#[test]
fn reneged_data_is_retransmitted_after_a_timeout() {
    let mut script = Script::with_flight(2);
    script.advance(RTT_MILLIS);
    script.receive_sack(1, &[(1001, 2001)]);
    script.receive_sack(1001, &[]);
    script.expire_timer();
    script.expect_data([1]);
}

#[test]
fn reneged_data_is_retransmitted_by_a_resend() {
    for segment_count in [2, 4] {
        let mut script = Script::with_flight(segment_count);
        script.advance(RTT_MILLIS);
        script.receive_sack(1, &[(1001, 2001)]);
        script.receive_sack(1001, &[]);
        script.connection.resend(script.now);
        script.expect_data([1]);
    }
}

#[test]
fn three_duplicate_acks_retransmit_for_a_peer_without_sack() {
    let mut syn = build_syn(SYN);
    syn.sack_permitted = false;
    let mut script = Script::in_established_with(build_config(), &syn);
    script.write(5000);
    for expected_indexes in [0..5, 0..0, 0..0] {
        script.expect_data(expected_indexes);
        script.receive_sack(1, &[]);
    }
    script.expect_data([0]);
}

#[test]
fn zero_window_is_probed_with_backoff_until_it_opens() {
    let mut script = Script::with_flight(1);
    script.receive_window(1001, 0);
    script.write(1000);
    script.expect(&[]);
    for expected_millis in [200, 400, 800] {
        assert_eq!(script.expire_timer(), expected_millis);
        script.expect(&[(ACK, 1000, 1, 0)]);
        script.receive_window(1001, 0);
        script.expect(&[]);
    }
    script.receive_window(1001, 100);
    script.expect(&[(ACK, 1001, 1, 400)]);
    assert_eq!(script.expire_timer(), 200);
}

#[test]
fn resend_of_an_idle_connection_is_a_window_probe() {
    let mut script = Script::in_established();
    script.connection.resend(script.now);
    script.expect(&[(ACK, 0, 1, 0)]);
    script.expect_idle();
}

#[test]
fn sacked_probe_retransmits_the_whole_flight_at_once() {
    let mut script = Script::with_flight(10);
    script.advance(50);
    script.connection.resend(script.now);
    script.expect_data([9]);
    script.advance(1);
    script.receive_sack(1, &[(9001, 10_001)]);
    script.expect_data(0..9);
}

#[test]
fn false_alarm_costs_one_segment_and_no_window() {
    let mut script = Script::with_flight(10);
    script.write(30_000);
    script.expect(&[]);
    script.advance(190);
    script.connection.resend(script.now);
    script.expect_data([9]);
    assert_eq!(
        (script.connection.get_deadline(&script.config).unwrap() - script.now).as_millis(),
        200
    );
    for index in 1..=10 {
        script.receive_sack(1 + 1000 * index, &[]);
        script.expect_data(8 + 2 * index..10 + 2 * index);
        script.advance(1);
    }
}

fn build_long_outage() -> Script {
    let mut script = Script::with_flight(5);
    for _ in 0..8 {
        script.expire_timer();
        script.expect_data([0]);
    }
    script.advance(1000);
    script
}

#[test]
fn sacked_probe_restarts_the_flow_after_a_long_outage() {
    let mut script = build_long_outage();
    script.connection.resend(script.now);
    script.expect_data([4]);
    script.advance(RTT_MILLIS);
    script.receive_sack(1, &[(4001, 5001)]);
    script.expect_data(0..2);
    assert!(script.expire_timer() <= 3200);
}

#[test]
fn ack_without_progress_restarts_the_flow_after_a_long_outage() {
    let mut script = build_long_outage();
    script.receive_sack(1, &[]);
    script.expect_data([4]);
    script.receive_sack(1, &[]);
    script.expect(&[]);
    assert!(script.expire_timer() <= 3200);
}

#[test]
fn ack_of_a_spurious_retransmission_causes_no_further_one() {
    let mut script = Script::with_flight(1);
    script.expire_timer();
    script.expect_data([0]);
    script.advance(100);
    script.receive_sack(1001, &[]);
    script.write(1000);
    script.expect_data([1]);
    script.advance(200);
    script.receive_sack(1001, &[]);
    script.expect(&[]);
}

#[test]
fn ack_that_an_outage_delayed_is_no_rtt_sample() {
    let mut script = build_long_outage();
    script.receive_sack(5001, &[]);
    assert_eq!(
        script.connection.get_round_trip_time().unwrap().as_millis(),
        RTT_MILLIS.into()
    );
    script.expect_idle();
}

#[test]
fn probe_that_the_peer_answers_without_taking_it_moves_to_the_oldest_segment() {
    let mut script = Script::with_flight(10);
    for (is_answered, index) in [(false, 9), (false, 9), (true, 0)] {
        if is_answered {
            script.receive(ACK, 1, 1, b"");
        }
        script.advance(50);
        script.connection.resend(script.now);
        script.expect_data([index]);
    }
}
