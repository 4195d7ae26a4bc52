//! The cluster's secrets and the keys that derive from them, with BLAKE3's key derivation mode.

use std::collections::BTreeMap;
use std::fmt;

use pumice_wire::codec::encode;
use pumice_wire::{Claims, Credential, KeyId, MacKey};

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
}

impl Secret {
    /// An independent secret for the purpose that `context` names.
    pub(crate) fn derive_secret(&self, context: &str) -> Self {
        Self(blake3::derive_key(context, &self.0))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}
