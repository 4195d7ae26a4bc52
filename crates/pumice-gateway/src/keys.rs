//! The cluster's secrets and the keys that derive from them, with BLAKE3's key derivation mode.

use std::collections::BTreeMap;
use std::fmt;
use std::net::IpAddr;
use std::time::Duration;

use pumice_wire::codec::{Field, encode};
use pumice_wire::{
    BackupKey, Claims, Credential, DERIVED_KEY_ID, DatagramToken, GroupClaims, GroupCredential,
    GroupMember, KeyFingerprint, KeyId, MAX_BACKUP_LENGTH, MacKey,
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
    /// identifier. It is the first cluster secret, and authenticates only the gateway list to outside endpoints.
    pub hash_secret: Secret,
    /// The keys with which version 0.3 seals. Here they only open backups.
    pub numbered_keys: BTreeMap<KeyId, Secret>,
    /// The one of `numbered_keys` with which version 0.3 seals. Backups under it are not resealed, since such
    /// a gateway would undo that. The activation of a cluster secret removes it.
    pub numbered_key_id: Option<KeyId>,
    /// The keys that retirements have removed, oldest first. They may have leaked, so a record that
    /// they open can only cause a reset.
    pub reset_only_keys: Vec<(KeyId, Secret)>,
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
    /// The keys of a new cluster. `seed` must be random and secret.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let seed = Secret(seed);
        let numbered_key = seed.derive_secret("pumice v1 new sealing key");
        Self::new(
            seed.derive_secret("pumice v1 new cluster secret"),
            numbered_key,
        )
    }

    /// The keys of a cluster that has had no rotation. `numbered_key` lets it go back to version 0.3.
    pub fn new(cluster_secret: Secret, numbered_key: Secret) -> Self {
        Self {
            hash_secret: cluster_secret.clone(),
            cluster_secret,
            standby_secret: None,
            numbered_keys: [(KeyId(1), numbered_key)].into(),
            numbered_key_id: Some(KeyId(1)),
            reset_only_keys: Vec::new(),
            dead_endpoint_silence: None,
        }
    }

    /// The first phase of a rotation, for keys without a standby secret. It takes the first result of
    /// `generate_secret` whose key check differs from that of every derived key here.
    pub fn add_secret(&mut self, generate_secret: impl FnMut() -> Secret) {
        let own_key = self.cluster_secret.derive_backup_secret();
        let is_distinct = |secret: &Secret| {
            let check = secret.derive_backup_secret().compute_key_check();
            let retired_keys = self.reset_only_keys.iter().map(|(_, key)| key);
            (retired_keys.chain([&own_key])).all(|key| key.compute_key_check() != check)
        };
        let next = std::iter::repeat_with(generate_secret).find(is_distinct);
        self.standby_secret = next.map(StandbySecret::Next);
        self.dead_endpoint_silence = None;
    }

    /// The second phase: the next secret, if there is one, becomes the cluster secret.
    pub fn activate_secret(&mut self) {
        if let Some(StandbySecret::Next(next)) = &self.standby_secret {
            let previous = std::mem::replace(&mut self.cluster_secret, next.clone());
            self.standby_secret = Some(StandbySecret::Previous(previous));
            self.numbered_key_id = None;
        }
    }

    /// The third phase: removes the previous secret and the outdated numbered keys.
    pub fn retire_outdated_keys(&mut self) {
        let current_keys = self.numbered_keys.split_off(&self.get_oldest_current_id());
        (self.reset_only_keys).extend(std::mem::replace(&mut self.numbered_keys, current_keys));
        if let Some(previous) = self.get_previous_secret() {
            (self.reset_only_keys).push((DERIVED_KEY_ID, previous.derive_backup_secret()));
            self.standby_secret = None;
        }
    }

    /// Names each cluster secret that a retirement has removed, as [`Self::compute_retirement_id`] did before.
    pub fn iter_retirement_ids(&self) -> impl Iterator<Item = u64> {
        (self.reset_only_keys.iter())
            .filter(|(id, _)| *id == DERIVED_KEY_ID)
            .map(|(_, key)| key.get_fingerprint())
    }

    /// The value that [`Self::iter_retirement_ids`] will have for `cluster_secret`. It reveals no key.
    pub fn compute_retirement_id(&self) -> u64 {
        self.cluster_secret.derive_backup_secret().get_fingerprint()
    }

    /// A MAC of `token` that tells a gateway with the latest retired secret that this secret is retired.
    pub(crate) fn sign_retirement(&self, token: u64) -> Option<u64> {
        let (_, key) = (self.reset_only_keys.iter()).rfind(|(id, _)| *id == DERIVED_KEY_ID)?;
        Some(key.compute_retirement_tag(token))
    }

    /// Whether `tag` is the [`Self::sign_retirement`] of a gateway that has retired `cluster_secret`.
    pub(crate) fn verify_retirement(&self, token: u64, tag: u64) -> bool {
        tag == (self.cluster_secret.derive_backup_secret()).compute_retirement_tag(token)
    }

    /// The secret that was the cluster secret until the latest activation, unless it is retired.
    pub fn get_previous_secret(&self) -> Option<&Secret> {
        match &self.standby_secret {
            Some(StandbySecret::Previous(secret)) => Some(secret),
            _ => None,
        }
    }

    /// The numbered keys below this id are outdated.
    pub fn get_oldest_current_id(&self) -> KeyId {
        self.numbered_key_id.unwrap_or(KeyId(u16::MAX))
    }

    /// What [`KeyReport::get_keys_in_use`](pumice_wire::KeyReport::get_keys_in_use) gives for these keys.
    pub(crate) fn get_keys_in_use(&self) -> (u64, KeyId) {
        let key_id = self.numbered_key_id.unwrap_or(DERIVED_KEY_ID);
        (self.cluster_secret.get_fingerprint(), key_id)
    }

    /// Whether these keys and `other` are phases of one cluster's rotations, at most one apart.
    pub fn is_same_cluster(&self, other: &Self) -> bool {
        let has_secret = |secret| other.iter_secrets().any(|own| own == secret);
        self.hash_secret == other.hash_secret && self.iter_secrets().any(has_secret)
    }

    /// The keys that open backups: the derived one of each accepted secret, then the numbered ones, newest first.
    pub fn iter_opening_keys(&self) -> impl Iterator<Item = (KeyId, Secret)> {
        let numbered_keys = self.numbered_keys.iter().rev();
        (self.iter_secrets())
            .map(|secret| (DERIVED_KEY_ID, secret.derive_backup_secret()))
            .chain(numbered_keys.map(|(&id, key)| (id, key.clone())))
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

    /// The fingerprints of the numbered keys, oldest first.
    pub fn iter_fingerprints(&self) -> impl DoubleEndedIterator<Item = KeyFingerprint> {
        (self.numbered_keys.iter()).map(|(&key_id, key)| KeyFingerprint {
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

    /// The secret from which the key of this cluster secret's backups expands. It reveals no credential.
    pub fn derive_backup_secret(&self) -> Self {
        self.derive_secret("pumice v2 fallback key")
    }

    fn compute_retirement_tag(&self, token: u64) -> u64 {
        self.derive_hasher("pumice v3 retirement").hash(&token)
    }

    fn compute_key_check(&self) -> BackupKey {
        BackupKey::new(DERIVED_KEY_ID, self.derive_sealing_key().check)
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

    /// The private key that signs the gateway list, if this is the hash secret.
    pub fn derive_list_seed(&self) -> [u8; 32] {
        self.derive_secret("pumice v3 list key").0
    }

    /// The key of the hashes that place flows, if this is the hash secret.
    pub fn derive_placement_key(&self) -> pumice_wire::MacKey {
        pumice_wire::MacKey(self.derive_key(PLACEMENT_CONTEXT))
    }
}

pub(crate) const PLACEMENT_CONTEXT: &str = "pumice v1 placement";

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

/// The name of the cluster secret with `fingerprint` in reports for operators.
pub fn format_fingerprint(fingerprint: u64) -> String {
    format!("{:04x}", fingerprint >> 48)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn next_secret_has_its_own_key_check() {
        let mut keys = ClusterKeys::new(Secret([1; 32]), Secret([0; 32]));
        let mut candidates = [1, 2, 1, 2, 3].into_iter().map(|byte| Secret([byte; 32]));
        for expected_byte in [2, 3] {
            keys.add_secret(|| candidates.next().unwrap());
            keys.activate_secret();
            keys.retire_outdated_keys();
            assert_eq!(keys.cluster_secret.0, [expected_byte; 32]);
        }
    }

    #[test]
    fn retirement_keeps_the_numbered_key_in_use_until_an_activation() {
        let mut keys = ClusterKeys::new(Secret([9; 32]), Secret([1; 32]));
        keys.numbered_keys.insert(KeyId(2), Secret([2; 32]));
        keys.numbered_key_id = Some(KeyId(2));
        keys.add_secret(|| Secret([8; 32]));
        keys.retire_outdated_keys();
        assert!(keys.numbered_keys.keys().eq([&KeyId(2)]) && keys.standby_secret.is_some());
        keys.activate_secret();
        keys.retire_outdated_keys();
        let expected = [
            (KeyId(1), Secret([1; 32])),
            (KeyId(2), Secret([2; 32])),
            (DERIVED_KEY_ID, Secret([9; 32]).derive_backup_secret()),
        ];
        assert_eq!(keys.reset_only_keys, expected);
        assert_eq!(keys.iter_opening_keys().count(), 1);
    }
}
