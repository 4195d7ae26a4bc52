//! Frames, bundling, authentication and the backup envelope.

use proptest::collection::vec;
use proptest::prelude::*;
use pumice_wire::{
    AddressCounter, BACKUP_VERSION, Backup, BackupContents, Datagram, DatagramHeader, EndpointId,
    Frame, Incarnation, KeyId, MAX_BACKUP_LENGTH, MacKey, Outbox, ParseError, Route, SessionId,
    Signer,
};

const DATAGRAM_LIMIT: usize = 300;
const SIGNER: Signer = Signer {
    endpoint_id: EndpointId(7),
    incarnation: Incarnation(9),
    key: MacKey([3; 16]),
};
const QUERY: Frame<'_> = Frame::Query {
    session_id: SessionId(0x0102_0304_0506_0708),
};

fn build_route(port: u16, is_bundled: bool) -> Route<'static> {
    Route {
        address: ([127, 0, 0, 1], port).into(),
        header: DatagramHeader::default(),
        is_bundled,
        signer: Some(&SIGNER),
    }
}

fn build_datagrams(is_bundled: bool, frames: &[Frame<'_>]) -> Vec<Vec<u8>> {
    let mut outbox = Outbox::new(DATAGRAM_LIMIT);
    for frame in frames {
        outbox.push_frame(&build_route(1, is_bundled), frame);
    }
    outbox
        .finish()
        .map(|transmit| transmit.bytes.to_vec())
        .collect()
}

#[test]
fn only_a_bundled_route_shares_datagrams() {
    assert_eq!(build_datagrams(true, &[QUERY, QUERY, QUERY]).len(), 1);
    assert_eq!(build_datagrams(false, &[QUERY, QUERY, QUERY]).len(), 3);
}

#[test]
fn datagram_of_packets_has_no_trailer() {
    let datagrams = build_datagrams(true, &[Frame::Packet { packet: b"abc" }]);
    assert_eq!(datagrams, [b"\x03\0\0\0\0\0\0\0\x01\0\x03abc"]);
}

#[test]
fn any_changed_bit_fails_authentication() {
    let bytes = build_datagrams(true, &[QUERY]).remove(0);
    let is_authentic = |key: MacKey, bytes: &[u8]| {
        Datagram::parse(bytes).is_ok_and(|datagram| key.verify(&datagram))
    };
    assert!(is_authentic(SIGNER.key, &bytes));
    assert!(!is_authentic(MacKey([4; 16]), &bytes));
    for bit in 0..8 * bytes.len() {
        let mut changed = bytes.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(!is_authentic(SIGNER.key, &changed), "bit {bit}");
    }
}

#[test]
fn unknown_frame_does_not_hide_the_next_one() {
    let bytes = b"\x03\0\0\0\0\0\0\0\xf0\0\x02??\x08\0\x09\x01\x02\x03\x04\x05\x06\x07\x08+\x08\0";
    let frames: Vec<_> = Datagram::parse(bytes).unwrap().iter_frames().collect();
    assert_eq!(
        frames,
        [
            Err(ParseError::UnknownFrame),
            Ok(QUERY),
            Err(ParseError::Truncated)
        ]
    );
}

#[test]
fn another_protocol_version_is_an_error() {
    assert_eq!(
        Datagram::parse(b"\x01\0\0\0\0\0\0\0").err(),
        Some(ParseError::UnsupportedVersion)
    );
}

#[test]
fn any_changed_bit_fails_the_backup_checksum() {
    let contents = BackupContents {
        version: BACKUP_VERSION,
        key_id: KeyId(2),
        session_id: SessionId(5),
        address_counter: AddressCounter(3),
        sealed_record: &[8; 60],
    };
    let mut buffer = [0; MAX_BACKUP_LENGTH];
    let backup = contents.write(&mut buffer);
    assert_eq!(backup.parse(), Ok(contents));
    for bit in 0..8 * backup.0.len() {
        let mut changed = backup.0.to_vec();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(Backup(&changed).parse(), Err(ParseError::BadChecksum));
    }
}

proptest! {
    #![proptest_config(crate::get_property_config())]

    #[test]
    fn parsed_frame_encodes_to_the_same_value(frame_type in 0u8..32, body in vec(0u8..7, 0..120)) {
        if let Ok(frame) = Frame::parse(frame_type, &body) {
            let mut encoded = vec![0xee; frame.get_body_length()];
            frame.write_body(&mut encoded);
            prop_assert!(encoded.len() <= body.len());
            prop_assert_eq!(Frame::parse(frame_type, &encoded), Ok(frame));
        }
    }

    #[test]
    fn bundles_keep_order_limit_and_authentication(items in vec((1u16..4, any::<bool>(), vec(any::<u8>(), 0..250)), 0..40)) {
        let mut expected: Vec<_> = items
            .iter()
            .map(|(port, is_signed, bytes)| match is_signed {
                true => (*port, Frame::Gossip { message: bytes }),
                false => (*port, Frame::Packet { packet: bytes }),
            })
            .collect();
        let mut outbox = Outbox::new(DATAGRAM_LIMIT);
        for (port, frame) in &expected {
            outbox.push_frame(&build_route(*port, true), frame);
        }
        let mut actual = Vec::new();
        for transmit in outbox.finish() {
            prop_assert!(transmit.bytes.len() <= DATAGRAM_LIMIT);
            let datagram = Datagram::parse(transmit.bytes).unwrap();
            for frame in datagram.iter_frames().map(Result::unwrap) {
                prop_assert!(!frame.requires_authentication() || SIGNER.key.verify(&datagram));
                actual.push((transmit.destination.port(), frame));
            }
        }
        expected.sort_by_key(|(port, _)| *port);
        actual.sort_by_key(|(port, _)| *port);
        prop_assert_eq!(actual, expected);
    }
}
