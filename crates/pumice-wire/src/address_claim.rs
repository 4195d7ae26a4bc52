//! A device's claim to a new underlay address, and what proves it.

use core::net::IpAddr;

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

wire_struct! {
    /// A salted hash of a device's public key, which differs for each flow.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct KeyCommitment {
        /// The first half of the BLAKE3 hash.
        pub digest: [u8; 16],
    }
}

impl KeyCommitment {
    /// The commitment that is the `payload` of the SYN in an `Open` or a `Reject`.
    pub fn from_payload(payload: &[u8]) -> Option<Self> {
        payload.try_into().ok().map(|digest| Self { digest })
    }

    /// The inverse of [`Self::from_payload`].
    pub fn get_payload(commitment: Option<&Self>) -> &[u8] {
        commitment.map_or(&[], |commitment| &commitment.digest)
    }
}

wire_struct! {
    /// The addresses among which a flow moves without a signature.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct NetworkId {
        /// An IPv4 address, or the first 64 bits of an IPv6 address. No routed one starts with 32 zeros.
        pub prefix: u64,
    }
}

impl NetworkId {
    /// The network that contains `ip`.
    pub fn from_ip(ip: IpAddr) -> Self {
        let prefix = match ip.to_canonical() {
            IpAddr::V4(ip) => ip.to_bits().into(),
            IpAddr::V6(ip) => (ip.to_bits() >> 64) as u64,
        };
        Self { prefix }
    }
}

wire_struct! {
    /// What a holder keeps to check the moves of a flow's device.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct DeviceBinding {
        /// From the flow's SYN.
        pub commitment: KeyCommitment,
        /// That of the device's current address.
        pub network: NetworkId,
    }
}

wire_struct! {
    /// Proves an [`AddressClaim`] in another network.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct AddressClaimSignature {
        /// That of the flow's [`KeyCommitment`].
        pub salt: [u8; 16],
        /// The device's Ed25519 key.
        pub public_key: [u8; 32],
        /// Its signature of the claim.
        pub signature: [u8; 64],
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

    /// The tag of a [`Frame::PortProof`](crate::Frame::PortProof), for a segment with `counter` and `sequence`.
    pub fn compute_port_tag(
        self,
        session_id: SessionId,
        counter: AddressCounter,
        sequence: crate::SequenceNumber,
    ) -> u64 {
        let (mut key, mut message) = ([0; 16], [0; 14]);
        (self, *b"newport.").write(&mut key.as_mut_slice());
        (session_id, (counter, sequence.0)).write(&mut message.as_mut_slice());
        siphasher::sip::SipHasher24::new_with_key(&key).hash(&message)
    }
}
