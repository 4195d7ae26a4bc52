//! The cluster's secrets and the keys that derive from them, with BLAKE3's key derivation mode.

use std::collections::BTreeMap;
use std::fmt;
use std::net::IpAddr;
use std::time::Duration;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{
    Claims, Credential, DatagramToken, GroupClaims, GroupCredential, GroupMember, KeyFingerprint,
    KeyId, MAX_BACKUP_LENGTH, MacKey,
};
use siphasher::sip::SipHasher24;

/// 256 random bits.
#[derive(Clone, PartialEq, Eq)]
pub struct Secret(pub [u8; 32]);

/// The secrets that all gateways of a cluster share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClusterKeys {
    /// The root of credentials, cookies and the peer key.
    pub cluster_secret: Secret,
    /// During a rotation, the other secret whose credentials and peers are accepted.
    pub standby_secret: Option<StandbySecret>,
    /// The root of the hashes that outlast a rotation: session ids, placement and the cluster's
    /// identifier. It is the first cluster secret, and authenticates nothing.
    pub hash_secret: Secret,
    /// The keys that open backups.
    pub sealing_keys: BTreeMap<KeyId, Secret>,
    /// The one of `sealing_keys` that seals new backups.
    pub sealing_key_id: KeyId,
    /// The latest retirement took endpoints that were silent for this long to be dead.
    pub dead_endpoint_silence: Option<Duration>,
}

/// The second cluster secret of a rotation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StandbySecret {
    /// It becomes the cluster secret in the next phase.
    Next(Secret),
    /// It was the cluster secret until the latest phase.
    Previous(Secret),
}

/// The credential that the gateways with `cluster_secret` accept for `claims`.
pub fn issue_credential(cluster_secret: &Secret, claims: Claims) -> Credential {
    let root = cluster_secret.derive_secret("pumice v1 credential");
    let [endpoint_key, gateway_key] = root.derive_mac_keys(&encode(&claims));
    Credential {
        claims,
        member: None,
        endpoint_key,
        gateway_key,
    }
}

/// The group credential that the gateways with `cluster_secret` accept for `claims`.
pub fn issue_group_credential(cluster_secret: &Secret, claims: GroupClaims) -> GroupCredential {
    let root = cluster_secret.derive_secret("pumice v2 group credential");
    let [key, _] = root.derive_mac_keys(&encode(&claims));
    GroupCredential { claims, key }
}

/// The credential of an endpoint at the underlay address `host`, which matters only in a group.
pub(crate) fn derive_credential(
    cluster_secret: &Secret,
    claims: Claims,
    member: Option<GroupMember>,
    host: IpAddr,
) -> Credential {
    if member.is_none() {
        return issue_credential(cluster_secret, claims);
    }
    let root = cluster_secret.derive_secret("pumice v2 host credential");
    let input = [encode(&(member, host.to_canonical())), encode(&claims)].concat();
    let [endpoint_key, gateway_key] = root.derive_mac_keys(&input);
    Credential {
        claims,
        member,
        endpoint_key,
        gateway_key,
    }
}

impl ClusterKeys {
    /// The keys of a new cluster, with sealing key 1. `seed` must be random and secret.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let seed = Secret(seed);
        let sealing_key = seed.derive_secret("pumice v1 new sealing key");
        Self::new(
            seed.derive_secret("pumice v1 new cluster secret"),
            sealing_key,
        )
    }

    /// The keys of a cluster that has had no rotation.
    pub fn new(cluster_secret: Secret, sealing_key: Secret) -> Self {
        Self {
            hash_secret: cluster_secret.clone(),
            cluster_secret,
            standby_secret: None,
            sealing_keys: [(KeyId(1), sealing_key)].into(),
            sealing_key_id: KeyId(1),
            dead_endpoint_silence: None,
        }
    }

    /// The secrets whose credentials and peers are accepted, first `cluster_secret`.
    pub fn iter_secrets(&self) -> impl Iterator<Item = &Secret> {
        let standby = (self.standby_secret.iter())
            .map(|(StandbySecret::Next(secret) | StandbySecret::Previous(secret))| secret);
        std::iter::once(&self.cluster_secret).chain(standby)
    }

    /// The public value by which endpoints tell this cluster's gateways from another's.
    pub fn get_cluster_id(&self) -> u32 {
        let hasher = self.hash_secret.derive_hasher("pumice v2 cluster id");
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

impl Secret {
    /// Identifies a cluster secret without revealing it.
    pub fn get_fingerprint(&self) -> u64 {
        self.derive_hasher("pumice v2 secret fingerprint")
            .hash(&0u8)
    }

    /// The priority token of this cluster secret.
    pub fn derive_priority_token(&self) -> DatagramToken {
        let hash = self.derive_hasher("pumice v2 priority token").hash(&0u8);
        DatagramToken((hash as u32).max(1))
    }

    fn derive_mac_keys(&self, input: &[u8]) -> [MacKey; 2] {
        let hash = blake3::keyed_hash(&self.0, input);
        std::array::from_fn(|index| MacKey(hash.as_bytes().as_chunks().0[index]))
    }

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
        self.hash_bytes(&buffer[..value.get_length()])
    }

    pub fn hash_bytes(&self, bytes: &[u8]) -> u64 {
        self.0.hash(bytes)
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}
