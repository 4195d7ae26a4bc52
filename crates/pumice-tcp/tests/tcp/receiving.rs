use pumice_tcp::{Config, Events, State};

use crate::script::*;

#[test]
fn ack_is_delayed_until_the_second_full_segment() {
    let mut script = Script::in_established();
    assert_eq!(script.receive(ACK, 1, 1, &[0; 1000]), Events::READABLE);
    script.read_all();
    script.expect(&[]);
    script.receive(ACK, 1001, 1, &[0; 1000]);
    script.expect(&[(ACK, 1, 2001, 0)]);
    script.receive(ACK, 2001, 1, b"x");
    script.read_all();
    script.expect(&[]);
    assert_eq!(script.expire_timer(), 20);
    script.expect(&[(ACK, 1, 2002, 0)]);
    script.expect_idle();
}

#[test]
fn first_read_of_an_active_open_sends_no_window_update() {
    let mut script = Script::in_syn_sent();
    script.poll_headers();
    script.receive_header(&build_syn(SYN | ACK), b"");
    script.expect(&[(ACK, 1, 1, 0)]);
    script.receive(ACK, 1, 1, b"abc");
    script.read_all();
    script.expect(&[]);
}

#[test]
fn first_read_of_a_passive_open_sends_no_window_update() {
    let mut script = Script::in_syn_received(build_config(), &build_syn(SYN));
    script.poll_headers();
    script.receive(ACK, 1, 1, b"abc");
    script.read_all();
    script.expect(&[]);
}

#[test]
fn every_keepalive_and_duplicate_is_answered_at_once() {
    let mut script = Script::in_established();
    script.receive(ACK, 1, 1, b"abcdef");
    for (sequence, payload) in [
        (6, &b""[..]),
        (6, b"?"),
        (0, b""),
        (1, b"abc"),
        (1, b"abcdef"),
    ]
    .repeat(3)
    {
        assert_eq!(script.receive(ACK, sequence, 1, payload), Events::empty());
        script.expect(&[(ACK, 1, 7, 0)]);
    }
    assert_eq!(script.read_all(), b"abcdef");
}

#[test]
fn burst_of_old_empty_acks_gets_four_answers() {
    let mut script = Script::in_established();
    script.receive(ACK, 1, 1, b"abcdef");
    for index in 0..10 {
        script.receive(ACK, 1, 1, b"");
        script.expect(&[(ACK, 1, 7, 0)][..usize::from(index < 4)]);
    }
    script.receive(ACK, 6, 1, b"");
    script.expect(&[(ACK, 1, 7, 0)]);
}

#[test]
fn overlapping_segments_and_an_early_fin_are_reassembled() {
    let mut script = Script::in_established();
    assert_eq!(script.receive(FIN_ACK, 7, 1, b"gh"), Events::empty());
    assert_eq!(script.poll_sack_blocks(), [[(7, 10)]]);
    script.receive(ACK, 3, 1, b"cd");
    assert_eq!(script.poll_sack_blocks(), [[(3, 5), (7, 10)]]);
    script.receive(ACK, 4, 1, b"defgh after the FIN");
    assert_eq!(script.poll_sack_blocks(), [[(3, 10)]]);
    assert_eq!(script.receive(ACK, 1, 1, b"abc"), Events::READABLE);
    script.expect(&[(ACK, 1, 10, 0)]);
    script.expect_state(State::CloseWait);
    assert_eq!(script.read_all(), b"abcdefgh");
    script.expect_idle();
}

#[test]
fn one_batch_reports_every_new_range() {
    let mut script = Script::in_established();
    for sequence in [10, 11, 20, 30] {
        script.receive(ACK, sequence, 1, b"x");
    }
    let first_blocks: Vec<_> = script
        .poll_sack_blocks()
        .iter()
        .map(|blocks| blocks[0])
        .collect();
    assert_eq!(first_blocks, [(10, 12), (20, 21), (30, 31)]);
}

#[test]
fn range_limit_drops_new_ranges_and_keeps_stored_ones() {
    let mut script = Script::in_established();
    for index in 1..=3000 {
        script.receive(ACK, 2 * index, 1, b"x");
    }
    for index in 0..=2048 {
        script.receive(ACK, 2 * index + 1, 1, b"y");
    }
    assert_eq!(script.read_all().len(), 2 * 2048 + 1);
}

#[test]
fn sack_option_shortens_new_data() {
    let mut script = Script::in_established();
    script.receive(ACK, 5, 1, b"x");
    script.write(1000);
    script.expect(&[(ACK, 1, 1, 988), (ACK, 989, 1, 12)]);
}

#[test]
fn full_buffer_closes_the_window_and_reading_a_segment_reopens_it() {
    let config = Config {
        receive_buffer_bytes: 2500,
        ..build_config()
    };
    let mut script = Script::in_established_with(config, &build_syn(SYN));
    let poll_windows = |script: &mut Script| -> Vec<u16> {
        script
            .poll_headers()
            .iter()
            .map(|(header, _)| header.window)
            .collect()
    };
    script.receive(FIN_ACK, 1, 1, &[0; 3000]);
    assert_eq!(poll_windows(&mut script), [0]);
    script.expect_state(State::Established);
    assert_eq!(script.connection.get_readable_length(), 2500);
    script.connection.consume(&script.config, 999);
    script.expect(&[]);
    script.connection.consume(&script.config, 1);
    assert_eq!(poll_windows(&mut script), [1000]);
}

#[test]
fn second_fin_after_an_out_of_order_fin_adds_no_byte() {
    let mut script = Script::in_established();
    script.receive(FIN_ACK, 2, 1, b"");
    script.receive(FIN_ACK, 3, 1, b"");
    script.receive(ACK, 1, 1, b"a");
    script.expect(&[(ACK, 1, 3, 0)]);
    assert_eq!(script.read_all(), b"a");
}
