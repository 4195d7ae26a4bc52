//! A client's payload on a tuple for which the gateway has cached an earlier connection.

use pumice_wire::*;

use crate::fixture::*;

/// Asserts that a payload does not reach the backend of an earlier connection, whose initial sequence number
/// was lower by `sequence_distance`.
fn assert_payload_is_withheld(sequence_distance: u32) {
    let (mut gateway, backend) =
        Gateway::with_backend(|config| config.holder_timeout = Some(SECOND * 120));
    let tuple = Tuple {
        source: parse_inner("100.64.0.1:5000"),
        destination: parse_inner(SERVICE),
    };
    let mut header = SegmentHeader {
        flags: TcpFlags::SYN | TcpFlags::ACK,
        sequence: SequenceNumber(1000),
        ..SegmentHeader::default()
    };
    let syn_ack = Frame::Plain {
        token: (backend.credential.as_ref().unwrap()).compute_link_token(backend.incarnation),
        packet: &PacketBuilder::for_plain_header(tuple.reverse(), &header).to_vec(),
    };
    gateway.send_frame(&backend, syn_ack);
    header.flags = TcpFlags::ACK;
    header.acknowledgment = header.sequence + sequence_distance + 1;
    let segment = PacketBuilder {
        payload: [b"secret", &[]],
        ..PacketBuilder::for_plain_header(tuple, &header)
    };
    (gateway.worker).handle_plain_packet(gateway.now, &segment.to_vec());
    let output = Output::take(gateway.worker.flush(gateway.now));
    assert!(
        matches!(output.get_frames(&backend)[..], [Frame::PlainQuery { .. }]),
        "the earlier backend got no query, or the payload"
    );
}

#[test]
fn payload_of_a_later_connection_does_not_follow_an_entry() {
    assert_payload_is_withheld(1 << 30);
}

#[test]
#[should_panic(expected = "the earlier backend got")]
fn known_issue_payload_with_a_nearby_acknowledgment_does_not_follow_an_entry() {
    assert_payload_is_withheld(100_000);
}
