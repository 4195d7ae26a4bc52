//! The key with which a device signs its claims to addresses in other networks.
//!
//! A flow's SYN carries a salted hash of the public key, so it costs no operation on the curve and links no flows.

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};

use crate::codec::encode;
use crate::{AddressClaim, AddressClaimSignature, KeyCommitment, Nonce};

const SALT_CONTEXT: &str = "pumice v3 device key salt";
const COMMITMENT_CONTEXT: &str = "pumice v3 device key commitment";
const CLAIM_PREFIX: &[u8] = b"pumice v3 address claim";

/// An Ed25519 key, which all flows of a device share.
pub struct DeviceKey {
    signing_key: SigningKey,
    salt_key: [u8; 32],
}

impl DeviceKey {
    /// `seed` must be secret.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self {
            signing_key: SigningKey::from_bytes(&seed),
            salt_key: blake3::derive_key(SALT_CONTEXT, &seed),
        }
    }

    /// The argument of [`Self::from_seed`].
    pub fn get_seed(&self) -> [u8; 32] {
        self.signing_key.to_bytes()
    }

    /// The commitment of the flow whose handshake has `nonce`.
    pub fn compute_commitment(&self, nonce: Nonce) -> KeyCommitment {
        let public_key = self.signing_key.verifying_key();
        hash_public_key(&self.derive_salt(nonce), public_key.as_bytes())
    }

    /// Signs `claim`, and opens the commitment for `nonce`.
    pub fn sign_claim(&self, nonce: Nonce, claim: &AddressClaim) -> AddressClaimSignature {
        AddressClaimSignature {
            salt: self.derive_salt(nonce),
            public_key: self.signing_key.verifying_key().to_bytes(),
            signature: self.signing_key.sign(&build_message(claim)).to_bytes(),
        }
    }

    fn derive_salt(&self, nonce: Nonce) -> [u8; 16] {
        truncate_hash(blake3::keyed_hash(&self.salt_key, &nonce.0.to_be_bytes()))
    }
}

impl core::fmt::Debug for DeviceKey {
    fn fmt(&self, formatter: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        formatter.debug_struct("DeviceKey").finish_non_exhaustive()
    }
}

impl AddressClaimSignature {
    /// Whether `commitment` is that of the signer's key. This is far cheaper than [`Self::verify_claim`].
    pub fn has_committed_key(&self, commitment: KeyCommitment) -> bool {
        hash_public_key(&self.salt, &self.public_key) == commitment
    }

    /// Whether `public_key` has signed `claim`.
    pub fn verify_claim(&self, claim: &AddressClaim) -> bool {
        let signature = Signature::from_bytes(&self.signature);
        (VerifyingKey::from_bytes(&self.public_key))
            .and_then(|key| key.verify_strict(&build_message(claim), &signature))
            .is_ok()
    }
}

fn hash_public_key(salt: &[u8; 16], public_key: &[u8; 32]) -> KeyCommitment {
    let mut hasher = blake3::Hasher::new_derive_key(COMMITMENT_CONTEXT);
    let digest = truncate_hash(hasher.update(salt).update(public_key).finalize());
    KeyCommitment { digest }
}

fn truncate_hash(hash: blake3::Hash) -> [u8; 16] {
    hash.as_bytes().as_chunks().0[0]
}

fn build_message(claim: &AddressClaim) -> Vec<u8> {
    [CLAIM_PREFIX, &encode(claim)].concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AddressCounter, EndpointId, SessionId};

    #[test]
    fn signature_holds_only_for_its_key_its_nonce_and_its_claim() {
        let claim = AddressClaim {
            session_id: SessionId(1),
            holder_id: EndpointId(2),
            address_counter: AddressCounter(3),
            cookie: 4,
        };
        let [key, other_key] = [[1; 32], [2; 32]].map(DeviceKey::from_seed);
        let signature = key.sign_claim(Nonce(5), &claim);
        assert!(signature.has_committed_key(key.compute_commitment(Nonce(5))));
        assert!(!signature.has_committed_key(key.compute_commitment(Nonce(6))));
        assert!(!signature.has_committed_key(other_key.compute_commitment(Nonce(5))));
        assert!(signature.verify_claim(&claim));
        assert!(!signature.verify_claim(&AddressClaim { cookie: 5, ..claim }));
    }
}
