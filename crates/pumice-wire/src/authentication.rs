//! Datagram authentication with SipHash-2-4-128.

use core::fmt;

use siphasher::sip128::SipHasher24;
use subtle::ConstantTimeEq;

use crate::codec::Field;
use crate::{Claims, Datagram, EndpointId, Incarnation, LinkToken, SessionId, TRAILER_LENGTH};

pub(crate) const TAG_LENGTH: usize = 16;

/// The key of one direction between two parties.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(transparent)]
pub struct MacKey(pub [u8; 16]);

impl MacKey {
    #[inline(always)]
    pub(crate) fn compute_tag(&self, message: &[u8]) -> [u8; TAG_LENGTH] {
        SipHasher24::new_with_key(&self.0).hash(message).as_bytes()
    }

    /// Whether this key made `tag` for `message`. The comparison takes constant time.
    #[inline(always)]
    pub fn verify_tag(&self, message: &[u8], tag: &[u8; TAG_LENGTH]) -> bool {
        let expected_tag = u128::from_ne_bytes(self.compute_tag(message));
        expected_tag.ct_eq(&u128::from_ne_bytes(*tag)).into()
    }

    /// SipHash-2-4 with its 64-bit output, which is independent of every tag.
    #[inline(always)]
    pub fn compute_hash(&self, message: &[u8]) -> u64 {
        siphasher::sip::SipHasher24::new_with_key(&self.0).hash(message)
    }

    /// Whether `datagram` has a trailer whose tag this key made.
    pub fn verify(&self, datagram: &Datagram<'_>) -> bool {
        let bytes = datagram.as_bytes();
        (datagram.trailer).is_some_and(|trailer| {
            self.verify_tag(&bytes[..bytes.len() - TAG_LENGTH], &trailer.tag)
        })
    }
}

impl SessionId {
    /// This id with its low 16 bits set to a hash of the others under `key`.
    #[inline(always)]
    #[must_use]
    pub fn attach_check(self, key: &MacKey) -> Self {
        const CHECK_MASK: u64 = 0xffff;
        let upper_bits = self.0 & !CHECK_MASK;
        let hash =
            siphasher::sip::SipHasher24::new_with_key(&key.0).hash(&upper_bits.to_be_bytes());
        Self(upper_bits | hash & CHECK_MASK)
    }
}

impl fmt::Debug for MacKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("MacKey(..)")
    }
}

/// What makes the [`Trailer`](crate::Trailer) of a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signer {
    /// The inside endpoint that sends or receives the datagram, or 0 between gateways.
    pub endpoint_id: EndpointId,
    /// That endpoint's incarnation.
    pub incarnation: Incarnation,
    /// The key of the datagram's direction.
    pub key: MacKey,
}

impl Signer {
    /// Fills in the last [`TRAILER_LENGTH`] bytes of `datagram`.
    #[inline(always)]
    pub fn write_trailer(&self, datagram: &mut [u8]) {
        let trailer_start = datagram.len() - TRAILER_LENGTH;
        (self.endpoint_id, self.incarnation).write(&mut &mut datagram[trailer_start..]);
        let (message, tag) = datagram.split_at_mut(datagram.len() - TAG_LENGTH);
        tag.copy_from_slice(&self.key.compute_tag(message));
    }
}

crate::wire_struct! {
    /// What the keys of a group's host derive from, beside its claims and its address.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct GroupMember {
        /// The group's identifier.
        pub group_id: EndpointId,
        /// A keyed hash of the host's public key, so that two holders of one address have different keys.
        pub salt: u64,
    }
}

crate::wire_struct! {
    /// A host's proof that it has its group's key, and the key to which the answer is encrypted.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct EnrollmentRequest {
        /// An X25519 key that is used for one enrollment.
        pub public_key: [u8; 32],
        /// The MAC of `public_key` under the group's key.
        pub tag: [u8; TAG_LENGTH],
    }
}

/// The identity and the secrets of an inside endpoint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Credential {
    /// What the holder is entitled to.
    pub claims: Claims,
    /// The group that the holder is a host of. The keys then count only from that host's address.
    pub member: Option<GroupMember>,
    /// Authenticates datagrams from the endpoint to gateways.
    pub endpoint_key: MacKey,
    /// Authenticates datagrams from gateways to the endpoint.
    pub gateway_key: MacKey,
}

impl Credential {
    /// The token of the plain packets of one `incarnation`.
    pub fn compute_link_token(&self, incarnation: Incarnation) -> LinkToken {
        LinkToken {
            endpoint_id: self.claims.endpoint_id,
            secret: self.gateway_key.compute_hash(&incarnation.0.to_be_bytes()),
        }
    }
}
