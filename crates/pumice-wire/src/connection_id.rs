//! The connection ids of DTLS and QUIC, which identify a client after its address has changed.

use crate::{ServiceId, wire_struct};

/// The content type of a DTLS 1.2 record with a connection id (RFC 9146).
const DTLS_CID_TYPE: u8 = 25;
/// The type, version, epoch and sequence number of a DTLS 1.2 record.
const DTLS_PREFIX_LENGTH: usize = 11;

/// The first bytes of a server's connection id, padded with zeros.
pub type ConnectionId = [u8; 16];

wire_struct! {
    /// How a backend takes a client's packet that has a connection id.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct ConnectionOffer {
        /// The service that has the packet's address.
        pub service_id: ServiceId,
        /// The service's `idle_timeout`.
        pub idle_seconds: u32,
        /// The id of the packet.
        pub id: Option<ConnectionId>,
        /// Whether `id` can belong to no other backend, since a search has ended at this one or the id names it.
        pub is_unclaimed: bool,
    }
}

/// Whether a datagram begins with a long header of QUIC, or with a `ChangeCipherSpec` or handshake record of DTLS.
pub fn is_handshake_datagram(payload: &[u8]) -> bool {
    matches!(payload.first(), Some(20 | 22 | 0x80..))
}

/// The bytes of a QUIC datagram from its destination connection id on, if it has a short header (RFC 8999). A long
/// header's id may be the client's choice.
pub fn find_quic_id(payload: &[u8]) -> Option<&[u8]> {
    let (first_byte, rest) = payload.split_first()?;
    (first_byte & 0x80 == 0).then_some(rest)
}

/// The bytes of a DTLS datagram from the connection id of its first record that has one. A client's `Finished` may
/// follow records without one, and be all that it sends before it sleeps.
pub fn find_dtls_id(mut payload: &[u8]) -> Option<&[u8]> {
    loop {
        match *payload.first()? {
            DTLS_CID_TYPE => return payload.get(DTLS_PREFIX_LENGTH..),
            // The unified header of DTLS 1.3, with its C bit (RFC 9147, 4).
            0x30..=0x3f => return payload.get(1..),
            20..=26 => {
                let (length, rest) = payload.get(DTLS_PREFIX_LENGTH..)?.split_first_chunk()?;
                payload = rest.get(usize::from(u16::from_be_bytes(*length))..)?;
            }
            _ => return None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_short_quic_header_has_an_id() {
        assert_eq!(find_quic_id(b"\x41id"), Some(&b"id"[..]));
        assert_eq!(find_quic_id(b"\x01id"), Some(&b"id"[..]));
        assert_eq!([find_quic_id(b"\xc0id"), find_quic_id(b"")], [None; 2]);
    }

    #[test]
    fn application_data_is_no_handshake() {
        let first_bytes = [0xc0, 20, 22, 0x41, 23, 25, 0x2f];
        let results = first_bytes.map(|byte| is_handshake_datagram(&[byte]));
        assert_eq!(results, [true, true, true, false, false, false, false]);
        assert!(!is_handshake_datagram(b""));
    }

    #[test]
    fn dtls_id_is_found_behind_records_without_one() {
        let handshake = b"\x16\xfe\xfd\0\0\0\0\0\0\0\x01\0\x02\x19\x19";
        for record in [&b"\x19\xfe\xfd\0\x01\0\0\0\0\0\0id"[..], b"\x3cid"] {
            assert_eq!(find_dtls_id(record), Some(&b"id"[..]));
            let flight = [handshake, handshake, record].concat();
            assert_eq!(find_dtls_id(&flight), Some(&b"id"[..]));
            assert!((0..=2 * handshake.len()).all(|end| find_dtls_id(&flight[..end]).is_none()));
        }
        assert_eq!(find_dtls_id(b"\x2cno id"), None);
    }
}
