//! A device's claim to a new underlay address, and the tags that the opener's nonce makes.

use crate::{AddressCounter, EndpointId, SessionId, wire_struct};
#[cfg(feature = "std")]
use crate::{Backup, Nonce, codec::Field};

wire_struct! {
    /// Asks for a session's packets to be sent to the address that received `cookie`.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct AddressClaim {
        /// The session.
        pub session_id: SessionId,
        /// Its inside end.
        pub holder_id: EndpointId,
        /// Later than any counter that the device has used or seen in this session.
        pub address_counter: AddressCounter,
        /// From the challenge: a gateway's MAC of the session id and the observed address.
        pub cookie: u64,
    }
}

/// What a [`Frame::NatKeepalive`](crate::Frame::NatKeepalive) says of `address`: the low bits of the
/// SipHash-2-4 of its encoding, under the all-zero key.
#[cfg(feature = "std")]
pub fn hash_underlay_address(address: core::net::SocketAddr) -> u32 {
    let mut buffer = [0; size_of::<core::net::SocketAddr>()];
    address.write(&mut buffer.as_mut_slice());
    siphasher::sip::SipHasher24::new().hash(&buffer[..address.get_length()]) as u32
}

#[cfg(feature = "std")]
impl Nonce {
    /// The tag of a [`Frame::AddressProof`](crate::Frame::AddressProof).
    pub fn compute_proof_tag(self, claim: &AddressClaim) -> u64 {
        self.compute_tag(*b"adrproof", claim)
    }

    /// The tag of a [`Frame::AddressUpdate`](crate::Frame::AddressUpdate).
    pub fn compute_update_tag(self, backup: Backup<'_>) -> u64 {
        self.compute_tag(*b"adrupdat", &backup)
    }

    /// SipHash-2-4 of `message`, which is no longer than a backup, under the nonce and `label`.
    fn compute_tag<'a>(self, label: [u8; 8], message: &impl Field<'a>) -> u64 {
        let (mut key, mut buffer) = ([0; 16], [0; 1 + crate::MAX_BACKUP_LENGTH]);
        (self, label).write(&mut key.as_mut_slice());
        message.write(&mut buffer.as_mut_slice());
        siphasher::sip::SipHasher24::new_with_key(&key).hash(&buffer[..message.get_length()])
    }
}
