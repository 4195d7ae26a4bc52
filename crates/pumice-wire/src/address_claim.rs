//! A device's claim to a new underlay address, and the tag that the opener's nonce makes.

use crate::{AddressCounter, EndpointId, SessionId, wire_struct};
#[cfg(feature = "std")]
use crate::{Nonce, codec::Field};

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

/// What `Accept` and `NatKeepalive` say of `address`: the low bits of the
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
        let (mut key, mut buffer) = ([0; 16], [0; size_of::<AddressClaim>()]);
        (self, *b"adrproof").write(&mut key.as_mut_slice());
        claim.write(&mut buffer.as_mut_slice());
        siphasher::sip::SipHasher24::new_with_key(&key).hash(&buffer[..claim.get_length()])
    }
}
