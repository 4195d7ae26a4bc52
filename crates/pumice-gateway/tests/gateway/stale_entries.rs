//! A peer's payload on a tuple for which the gateway has cached an earlier connection or process.

use pumice_gateway::EgressRule;
use pumice_wire::*;

use crate::fixture::*;

const INITIAL_NUMBER: SequenceNumber = SequenceNumber(1000);

/// A gateway that has forwarded the SYN or SYN-ACK of the flow with the peer's `tuple`.
struct CachedFlow {
    gateway: Gateway,
    holder: Peer,
    tuple: Tuple,
}

impl CachedFlow {
    fn open(destination: &str, flags: TcpFlags) -> Self {
        let mut settings = create_settings();
        settings.egress_rules = vec![EgressRule::new(
            "10.0.0.1/32".parse().unwrap(),
            "198.51.100.2/32".parse().unwrap(),
            1024..=2047,
        )];
        let mut flow = Self {
            gateway: Gateway::with_settings(10, settings, |config| {
                config.holder_timeout = Some(SECOND * 120);
            }),
            holder: Peer::create_inside(1),
            tuple: Tuple {
                source: parse_inner("100.64.0.1:5000"),
                destination: parse_inner(destination),
            },
        };
        // After its first lease, a gateway takes a port's owner from its rule.
        flow.gateway.advance(SECOND * 5);
        assert_eq!(flow.gateway.register(&mut flow.holder), Verdict::Accepted);
        flow.send_from_holder(flags, INITIAL_NUMBER - 1, &[]);
        flow
    }

    fn open_inbound() -> Self {
        Self::open(SERVICE, TcpFlags::SYN | TcpFlags::ACK)
    }

    fn send_from_holder(&mut self, flags: TcpFlags, sequence: SequenceNumber, payload: &[u8]) {
        let header = SegmentHeader {
            flags,
            sequence,
            ..SegmentHeader::default()
        };
        let segment = PacketBuilder {
            payload: [payload, &[]],
            ..PacketBuilder::for_plain_header(self.tuple.reverse(), &header)
        };
        let credential = self.holder.credential.as_ref().unwrap();
        let frame = Frame::Plain {
            token: credential.compute_link_token(self.holder.incarnation),
            packet: &segment.to_vec(),
        };
        self.gateway.send_frame(&self.holder, frame);
    }

    /// Whether the holder gets a payload that acknowledges `offset` bytes. Otherwise it must get only a query.
    fn is_payload_forwarded(&mut self, offset: i32) -> bool {
        self.is_segment_forwarded(SequenceNumber(0), offset)
    }

    /// The same for a payload with `sequence`. The holder expects 0.
    fn is_segment_forwarded(&mut self, sequence: SequenceNumber, offset: i32) -> bool {
        let header = SegmentHeader {
            flags: TcpFlags::ACK,
            sequence,
            acknowledgment: INITIAL_NUMBER + offset.cast_unsigned(),
            ..SegmentHeader::default()
        };
        let segment = PacketBuilder {
            payload: [b"secret", &[]],
            ..PacketBuilder::for_plain_header(self.tuple, &header)
        };
        let gateway = &mut self.gateway;
        (gateway.worker).handle_plain_packet(gateway.now, &segment.to_vec());
        match Output::take(gateway.worker.flush(gateway.now)).get_frames(&self.holder)[..] {
            [Frame::Plain { .. }] => true,
            [Frame::PlainQuery { .. }] => false,
            ref frames => panic!("expected the payload or a query, and got {frames:?}"),
        }
    }
}

#[test]
fn payload_of_a_later_connection_does_not_follow_an_entry() {
    assert!(!CachedFlow::open_inbound().is_payload_forwarded(1 << 30));
}

#[test]
fn payload_with_a_nearby_acknowledgment_does_not_follow_an_entry() {
    let mut flow = CachedFlow::open_inbound();
    for offset in [100_000, 1, 0, -1, -100_000] {
        assert_eq!(flow.is_payload_forwarded(offset), offset == 0, "{offset}");
    }
}

#[test]
fn payload_that_acknowledges_bytes_in_transit_follows_an_entry_for_a_second_or_until_a_syn() {
    for has_syn in [false, true] {
        let mut flow = CachedFlow::open_inbound();
        flow.send_from_holder(TcpFlags::ACK, INITIAL_NUMBER, &[0; 1024]);
        let offsets = [-1, 0, 500, 1024, 1025];
        assert_eq!(
            offsets.map(|offset| flow.is_payload_forwarded(offset)),
            [false, true, true, true, false]
        );
        let gateway = &mut flow.gateway;
        if has_syn {
            let header = SegmentHeader {
                flags: TcpFlags::SYN,
                ..SegmentHeader::default()
            };
            let syn = PacketBuilder::for_plain_header(flow.tuple, &header).to_vec();
            gateway.worker.handle_plain_packet(gateway.now, &syn);
            Output::take(gateway.worker.flush(gateway.now));
        } else {
            gateway.advance(MILLISECOND * 1074);
        }
        assert_eq!(
            [1, 501, 1024].map(|offset| flow.is_payload_forwarded(offset)),
            [false, false, true]
        );
    }
}

#[test]
fn payload_with_a_distant_sequence_number_does_not_follow_an_active_entry() {
    let mut flow = CachedFlow::open_inbound();
    flow.send_from_holder(TcpFlags::ACK, INITIAL_NUMBER, &[0; 1024]);
    assert!(
        !flow.is_segment_forwarded(SequenceNumber(1 << 31), 500),
        "the former holder got the payload"
    );
    for index in 0..2000_u32 {
        assert!(flow.is_segment_forwarded(SequenceNumber(index.wrapping_mul(3 << 20)), 500));
    }
}

#[test]
fn payload_of_a_server_does_not_follow_its_port_to_a_successor() {
    let mut flow = CachedFlow::open("198.51.100.2:1500", TcpFlags::SYN);
    assert!(flow.is_payload_forwarded(0));
    flow.holder = flow
        .holder
        .create_successor(flow.gateway.now, u64::MAX >> 20);
    assert_eq!(flow.gateway.register(&mut flow.holder), Verdict::Accepted);
    assert!(!flow.is_payload_forwarded(0));
}
