//! The connection id that a DTLS or QUIC server announces in its handshake.

use crate::{ConnectionId, find_dtls_id, find_quic_id};

/// No service distinguishes its ids by fewer bytes.
const MIN_ID_LENGTH: usize = 4;
const DTLS_HANDSHAKE_TYPE: u8 = 22;
const SERVER_HELLO_TYPE: u8 = 2;
/// The type of the extension `connection_id` (RFC 9146, 3).
const CONNECTION_ID_EXTENSION: [u8; 2] = [0, 54];

/// The first bytes of an id that a server has given its client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HandshakeId {
    bytes: ConnectionId,
    length: u8,
}

impl HandshakeId {
    /// The id in a server's datagram that begins with a long header of QUIC, or with an unfragmented `ServerHello`.
    pub fn parse(payload: &[u8]) -> Option<Self> {
        let id = match *payload.first()? {
            DTLS_HANDSHAKE_TYPE => find_server_hello_id(payload)?,
            0x80.. => find_quic_source_id(payload)?,
            _ => return None,
        };
        let mut bytes = ConnectionId::default();
        let length = id.len().min(bytes.len());
        bytes[..length].copy_from_slice(&id[..length]);
        (length >= MIN_ID_LENGTH).then_some(Self {
            bytes,
            length: length as u8,
        })
    }

    /// Matches `id` alone.
    pub fn from_id(id: ConnectionId) -> Self {
        Self {
            bytes: id,
            length: id.len() as u8,
        }
    }

    /// Whether a client's packet with `id` has this id. A gateway may read fewer bytes than the server has chosen,
    /// which only the packet's `payload` then shows.
    pub fn is_match(&self, id: ConnectionId, payload: &[u8]) -> bool {
        let own_bytes = &self.bytes[..self.length.into()];
        id == self.bytes
            || ([find_dtls_id(payload), find_quic_id(payload)]
                .into_iter()
                .flatten())
            .any(|bytes| bytes.starts_with(own_bytes))
    }
}

/// Removes a vector whose length has `PREFIX_LENGTH` bytes from the front of `input`, and returns its contents.
fn take_vector<'a, const PREFIX_LENGTH: usize>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (prefix, rest) = input.split_first_chunk::<PREFIX_LENGTH>()?;
    let length = (prefix.iter()).fold(0, |length, &byte| length << 8 | usize::from(byte));
    let (contents, rest) = rest.split_at_checked(length)?;
    *input = rest;
    Some(contents)
}

/// RFC 8999, 5.1. A Version Negotiation packet, which has version 0, echoes the client's choice.
fn find_quic_source_id(payload: &[u8]) -> Option<&[u8]> {
    let (version, mut input) = payload.get(1..)?.split_first_chunk::<4>()?;
    take_vector::<1>(&mut input)?;
    take_vector::<1>(&mut input).filter(|_| *version != [0; 4])
}

/// RFC 6347, 4.1 and 4.2.2, and RFC 5246, 7.4.1.3. DTLS 1.3 has the same layout.
fn find_server_hello_id(payload: &[u8]) -> Option<&[u8]> {
    // The record's type, version, epoch and sequence number.
    let record = take_vector::<2>(&mut payload.get(11..)?)?;
    let ([SERVER_HELLO_TYPE, .., 0, 0, 0], mut input) = record.split_first_chunk::<9>()? else {
        return None;
    };
    // The version and the random precede the session id, and the cipher suite and the compression method follow it.
    let mut input = take_vector::<3>(&mut input)?.get(34..)?;
    take_vector::<1>(&mut input)?;
    let mut extensions = take_vector::<2>(&mut input.get(3..)?)?;
    loop {
        let extension_type;
        (extension_type, extensions) = extensions.split_first_chunk()?;
        let mut contents = take_vector::<2>(&mut extensions)?;
        if *extension_type == CONNECTION_ID_EXTENSION {
            return take_vector::<1>(&mut contents);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID: ConnectionId = *b"abcdefgh\0\0\0\0\0\0\0\0";

    fn build_server_hello(extensions: &[u8]) -> Vec<u8> {
        let suffix = [2, 7, 7, 0xc0, 0xa8, 0, 0, extensions.len() as u8];
        let body = [&[0xfe, 0xfd][..], &[9; 32], &suffix, extensions].concat();
        let length = body.len() as u8;
        let record_header = [22, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 1, 0, length + 12];
        let message_header = [2, 0, 0, length, 0, 1, 0, 0, 0, 0, 0, length];
        [&record_header[..], &message_header, &body].concat()
    }

    #[test]
    fn only_a_whole_handshake_has_an_id() {
        let server_hello = build_server_hello(b"\0\x17\0\0\0\x36\0\x09\x08abcdefgh");
        for payload in [&server_hello[..], b"\xc0\0\0\0\x01\x02id\x08abcdefgh"] {
            assert!(HandshakeId::parse(payload).unwrap().is_match(ID, b""));
            assert!((0..payload.len()).all(|end| HandshakeId::parse(&payload[..end]).is_none()));
        }
        assert_eq!(HandshakeId::parse(&build_server_hello(b"\0\x17\0\0")), None);
        assert_eq!(HandshakeId::parse(b"\xc0\0\0\0\0\x02id\x08abcdefgh"), None);
        assert_eq!(HandshakeId::parse(b"\xc0\0\0\0\x01\x02id\0"), None);
    }

    #[test]
    fn longer_id_matches_by_the_packet() {
        let id = HandshakeId::parse(b"\xc0\0\0\0\x01\0\x12abcdefghijklmnopqr").unwrap();
        assert!(id.is_match(ID, b"\x40abcdefghijklmnopqr payload"));
        assert!(!id.is_match(ID, b"\x40abcdefgh________qr payload"));
    }
}
