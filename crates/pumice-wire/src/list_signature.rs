//! The signature that follows the last gateway of an outside endpoint's list.
//!
//! An endpoint keeps the [`ListKeyId`] of the list that a known gateway has sent. It can then take a list from any sender.

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};

use crate::wire_struct;

const KEY_ID_CONTEXT: &str = "pumice v3 list key id";
const MESSAGE_PREFIX: &[u8] = b"pumice v3 gateway list";

wire_struct! {
    /// A hash of a cluster's public key. The default stands for none.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct ListKeyId {
        /// The truncated hash.
        pub digest: [u8; 16],
    }
}

wire_struct! {
    /// Shows that some gateway of a cluster has had a list, but not when.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct ListSignature {
        /// The cluster's Ed25519 key.
        pub public_key: [u8; 32],
        /// It covers the list's version and the encoding of all its gateways.
        pub signature: [u8; 64],
    }
}

impl ListSignature {
    /// Signs the list that has `version` and the encoded `entries`, with the key of the secret `seed`.
    pub fn sign_list(seed: &[u8; 32], version: u64, entries: &[u8]) -> Self {
        let key = SigningKey::from_bytes(seed);
        Self {
            public_key: key.verifying_key().to_bytes(),
            signature: key.sign(&build_message(version, entries)).to_bytes(),
        }
    }

    /// The id of `public_key`.
    pub fn compute_key_id(&self) -> ListKeyId {
        let hash = blake3::derive_key(KEY_ID_CONTEXT, &self.public_key);
        ListKeyId {
            digest: hash.as_chunks().0[0],
        }
    }

    /// Whether the key with `key_id` has signed the list that has `version` and the encoded `entries`.
    pub fn verify_list(&self, key_id: ListKeyId, version: u64, entries: &[u8]) -> bool {
        let signature = Signature::from_bytes(&self.signature);
        self.compute_key_id() == key_id
            && (VerifyingKey::from_bytes(&self.public_key))
                .and_then(|key| key.verify_strict(&build_message(version, entries), &signature))
                .is_ok()
    }
}

fn build_message(version: u64, entries: &[u8]) -> Vec<u8> {
    [MESSAGE_PREFIX, &version.to_be_bytes(), entries].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signature_holds_only_for_its_key_its_version_and_its_entries() {
        let [signature, other] =
            [[1; 32], [2; 32]].map(|seed| ListSignature::sign_list(&seed, 3, b"entries"));
        let key_id = signature.compute_key_id();
        assert!(signature.verify_list(key_id, 3, b"entries"));
        assert!(!signature.verify_list(key_id, 4, b"entries"));
        assert!(!signature.verify_list(key_id, 3, b"other entries"));
        assert!(!other.verify_list(key_id, 3, b"entries"));
    }
}
