//! The cluster's secrets and the keys that derive from them, with BLAKE3's key derivation mode.

use std::collections::BTreeMap;
use std::fmt;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{
    Claims, Credential, KeyFingerprint, KeyId, KeySummary, MAX_BACKUP_LENGTH, MacKey,
};
use siphasher::sip::SipHasher24;

/// 256 random bits.
#[derive(Clone, PartialEq, Eq)]
pub struct Secret(pub [u8; 32]);

/// The secrets that all gateways of a cluster share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterKeys {
    /// The root of credentials, session ids, cookies and the peer key. It does not rotate.
    pub cluster_secret: Secret,
    /// The keys that open backups.
    pub sealing_keys: BTreeMap<KeyId, Secret>,
    /// The one of `sealing_keys` that seals new backups.
    pub sealing_key_id: KeyId,
}

/// The credential that the gateways with `cluster_secret` accept for `claims`.
pub fn issue_credential(cluster_secret: &Secret, claims: Claims) -> Credential {
    let root = cluster_secret.derive_secret("pumice v1 credential");
    let keys = blake3::keyed_hash(&root.0, &encode(&claims));
    let (keys, _) = keys.as_bytes().as_chunks();
    Credential {
        claims,
        endpoint_key: MacKey(keys[0]),
        gateway_key: MacKey(keys[1]),
    }
}

impl ClusterKeys {
    /// The keys of a new cluster, with sealing key 1. `seed` must be random and secret.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let seed = Secret(seed);
        let sealing_key_id = KeyId(1);
        Self {
            cluster_secret: seed.derive_secret("pumice v1 new cluster secret"),
            sealing_keys: [(
                sealing_key_id,
                seed.derive_secret("pumice v1 new sealing key"),
            )]
            .into(),
            sealing_key_id,
        }
    }

    /// The public value by which endpoints tell this cluster's gateways from another's.
    pub(crate) fn get_cluster_id(&self) -> u32 {
        let hasher = self.cluster_secret.derive_hasher("pumice v2 cluster id");
        hasher.hash(&0u8) as u32
    }

    /// The fingerprints of the sealing keys, oldest first.
    pub fn iter_fingerprints(&self) -> impl DoubleEndedIterator<Item = KeyFingerprint> {
        (self.sealing_keys.iter()).map(|(&key_id, key)| KeyFingerprint {
            key_id,
            fingerprint: key.derive_hasher("pumice v1 fingerprint").hash(&key_id),
        })
    }
}

/// The part of `fingerprints`, in any order, that endpoints remember. It is absent if none of them
/// has `sealing_key_id`.
pub(crate) fn summarize_keys(
    fingerprints: &[KeyFingerprint],
    sealing_key_id: KeyId,
) -> Option<KeySummary> {
    Some(KeySummary {
        oldest_key_id: fingerprints.iter().map(|key| key.key_id).min()?,
        sealing_key: *(fingerprints.iter()).find(|key| key.key_id == sealing_key_id)?,
    })
}

impl Secret {
    /// An independent secret for the purpose that `context` names.
    pub(crate) fn derive_secret(&self, context: &str) -> Self {
        Self(blake3::derive_key(context, &self.0))
    }

    /// A 128-bit key for the purpose that `context` names.
    pub(crate) fn derive_key(&self, context: &str) -> [u8; 16] {
        self.derive_secret(context).0.as_chunks().0[0]
    }

    /// A keyed hash function for the purpose that `context` names.
    pub(crate) fn derive_hasher(&self, context: &str) -> KeyedHasher {
        KeyedHasher(SipHasher24::new_with_key(&self.derive_key(context)))
    }
}

/// SipHash-2-4 of wire encodings, so that every gateway computes the same value.
#[derive(Clone, Copy)]
pub(crate) struct KeyedHasher(SipHasher24);

impl KeyedHasher {
    /// Hashes `value`, whose encoding is at most as long as a backup.
    pub fn hash<'a>(&self, value: &impl Field<'a>) -> u64 {
        let mut buffer = [0; MAX_BACKUP_LENGTH];
        value.write(&mut buffer.as_mut_slice());
        self.0.hash(&buffer[..value.get_length()])
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}
