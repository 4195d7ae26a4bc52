use pumice_tcp::{Events, State, WriteError};

use crate::script::*;

#[test]
fn half_closed_connection_receives_and_time_wait_repeats_its_ack() {
    let mut script = Script::in_established();
    script.connection.shutdown();
    assert_eq!(
        script.connection.write(&script.config, b"x"),
        Err(WriteError::Shutdown)
    );
    script.expect(&[(FIN_ACK, 1, 1, 0)]);
    script.receive(ACK, 1, 2, b"");
    script.expect_state(State::FinWait2);
    script.expect_idle();
    assert_eq!(
        script.receive(FIN_ACK, 1, 2, b"abc"),
        Events::READABLE | Events::CLOSED
    );
    script.expect(&[(ACK, 2, 5, 0)]);
    assert!(!script.connection.is_at_end_of_stream());
    assert_eq!(script.read_all(), b"abc");
    assert!(script.connection.is_at_end_of_stream());
    assert_eq!(script.receive(FIN_ACK, 1, 2, b"abc"), Events::empty());
    script.expect(&[(ACK, 2, 5, 0)]);
    assert_eq!(script.receive(RST, 5, 0, b""), Events::empty());
    script.expect_state(State::TimeWait);
    script.expect_idle();
}

#[test]
fn passive_close_sends_data_fin_and_ack_in_one_segment() {
    let mut script = Script::in_established();
    script.receive(FIN_ACK, 1, 1, b"abc");
    script.write(64);
    script.connection.shutdown();
    script.expect(&[(FIN_ACK, 1, 5, 64)]);
    script.expect_state(State::LastAck);
    assert_eq!(
        script.receive(ACK, 5, 65, b""),
        Events::WRITABLE | Events::ACKNOWLEDGED
    );
    script.expire_timer();
    script.expect(&[(FIN_ACK, 65, 5, 0)]);
    assert_eq!(script.receive(ACK, 5, 66, b""), Events::CLOSED);
    script.expect_state(State::Closed);
    assert_eq!(script.read_all(), b"abc");
    script.expect_idle();
}

#[test]
fn simultaneous_close_passes_through_closing() {
    let mut script = Script::in_established();
    script.connection.shutdown();
    script.expect(&[(FIN_ACK, 1, 1, 0)]);
    script.receive(FIN_ACK, 1, 1, b"");
    script.expect_state(State::Closing);
    script.expect(&[(ACK, 2, 2, 0)]);
    assert_eq!(script.receive(FIN_ACK, 1, 2, b""), Events::CLOSED);
    script.expect_state(State::TimeWait);
}

#[test]
fn only_an_exact_reset_closes_and_others_in_the_window_are_challenged() {
    let mut script = Script::with_flight(1);
    script.receive(RST, 1 << 30, 0, b"");
    script.expect(&[]);
    for flags in [RST, RST, SYN] {
        assert_eq!(script.receive(flags, 100, 0, b""), Events::empty());
        script.expect(&[(ACK, 1001, 1, 0)]);
    }
    script.receive(ACK, 1, 1, b"abc");
    assert_eq!(script.receive(RST, 4, 0, b""), Events::RESET);
    assert_eq!(
        script.connection.write(&script.config, b"x"),
        Err(WriteError::Reset)
    );
    assert_eq!(script.read_all(), b"abc");
    assert!(!script.connection.is_at_end_of_stream());
    script.expect_idle();
}

#[test]
fn data_with_an_invalid_acknowledgment_is_challenged_and_dropped() {
    let mut script = Script::in_established();
    for acknowledgment in [2, 3 << 30] {
        assert_eq!(
            script.receive(ACK, 1, acknowledgment, b"x"),
            Events::empty()
        );
        script.expect(&[(ACK, 1, 1, 0)]);
    }
}

#[test]
fn invalid_empty_acks_cannot_sustain_an_ack_loop() {
    let mut script = Script::in_established();
    script.receive(ACK, 1, 2, b"");
    script.expect(&[(ACK, 1, 1, 0)]);
    script.receive(ACK, 1, 2, b"");
    script.expect(&[]);
}

#[test]
fn abort_sends_one_reset_and_answers_a_challenge() {
    let mut script = Script::with_flight(2);
    script.receive(FIN_ACK, 1, 1, b"abc");
    script.connection.abort();
    script.connection.abort();
    script.expect(&[(RST | ACK, 2001, 5, 0)]);
    script.expect_idle();
    assert_eq!(script.read_all(), b"abc");
    script.receive(ACK, 5, 1001, b"");
    script.expect(&[(RST | ACK, 1001, 5, 0)]);
}

#[test]
fn close_with_unread_data_delivers_the_written_data_and_then_resets() {
    let mut script = Script::in_established();
    script.receive(ACK, 1, 1, b"abc");
    script.write(64);
    assert_eq!(script.connection.close(script.now), Events::empty());
    script.expect(&[(ACK, 1, 4, 64)]);
    script.expire_timer();
    script.expect(&[(ACK, 1, 4, 64)]);
    assert!(script.receive(ACK, 4, 65, b"").contains(Events::RESET));
    script.expect(&[(RST | ACK, 65, 4, 0)]);
}

#[test]
fn data_after_a_close_is_never_acknowledged() {
    let mut script = Script::in_established();
    script.write(64);
    script.connection.close(script.now);
    script.expect(&[(FIN_ACK, 1, 1, 64)]);
    assert_eq!(script.receive(FIN_ACK, 1, 1, b"abc"), Events::empty());
    assert!(script.receive(ACK, 5, 66, b"").contains(Events::RESET));
    script.expect(&[(RST | ACK, 66, 1, 0)]);
}

#[test]
fn close_behind_a_zero_window_ends_with_a_reset() {
    for (unread_data, expected_seconds) in [(&b""[..], 120), (b"abc", 1)] {
        let mut script = Script::with_flight(1);
        script.receive(ACK, 1, 1, unread_data);
        script.receive_window(1001, 0);
        script.write(1000);
        let close_time = script.now;
        script.connection.close(close_time);
        while !script
            .poll_headers()
            .iter()
            .any(|(header, _)| header.flags.contains(RST))
        {
            script.expire_timer();
        }
        assert_eq!((script.now - close_time).as_secs(), expected_seconds);
        script.expect_idle();
    }
}
