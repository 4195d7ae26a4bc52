//! Names, seals and opens session records.

use std::collections::BTreeMap;

use aes_gcm_siv::{AeadInPlace, Aes128GcmSiv, KeyInit};
use pumice_wire::codec::Field;
use pumice_wire::{
    BACKUP_VERSION, Backup, BackupContents, EndpointId, KeyId, MAX_BACKUP_LENGTH, MacKey,
    SealError, SealingKey, SessionId,
};

use crate::keys::KeyedHasher;
use crate::record::{Record, Side};
use crate::{ClusterKeys, DropReason, Secret};

/// The id of the key that derives from the cluster secret, with which a gateway seals after the cluster
/// has retired its own keys, or before anyone has confirmed them. It is below every other id, so holders have such backups resealed.
pub const FALLBACK_KEY_ID: KeyId = KeyId(0);

/// The position of each end's group in a session id, indexed by [`Side`].
const GROUP_SHIFTS: [u32; 2] = [32, 16];
/// Each reload copies the retired keys.
const MAX_RETIRED_KEY_COUNT: usize = 32;

/// Bounds the attempts to open one backup.
const MAX_REPLACED_KEY_COUNT: usize = 8;

/// Room for any backup.
pub(crate) type BackupBuffer = [u8; MAX_BACKUP_LENGTH];

/// Why a backup gave no record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OpenError {
    /// The checksum or the seal is wrong, or the key is retired. No gateway can open it.
    Unverifiable,
    /// The key or the version is newer than this gateway's, or its key of that id is another one.
    /// That is no evidence of loss.
    NotKnownYet,
}

impl From<OpenError> for DropReason {
    fn from(error: OpenError) -> Self {
        match error {
            OpenError::Unverifiable => Self::InvalidBackup,
            OpenError::NotKnownYet => Self::UnknownKey,
        }
    }
}

impl From<SealError> for OpenError {
    fn from(error: SealError) -> Self {
        match error {
            SealError::Damaged => Self::Unverifiable,
            SealError::OtherKey => Self::NotKnownYet,
        }
    }
}

impl Secret {
    /// The key of [`SessionId::attach_check`], if this is the hash secret.
    pub fn derive_session_check_key(&self) -> MacKey {
        MacKey(self.derive_key("pumice v1 session check"))
    }

    /// The key with which this secret seals backups.
    pub fn derive_sealing_key(&self) -> SealingKey {
        SealingKey {
            cipher_key: self.derive_secret("pumice v2 backup cipher").0,
            mac_key: MacKey(self.derive_key("pumice v2 backup tag")),
            check: self.derive_key("pumice v2 backup check").as_chunks().0[0],
        }
    }
}

/// The expanded keys of a [`ClusterKeys`].
pub(crate) struct Sealer {
    record_hasher: KeyedHasher,
    check_key: MacKey,
    /// Each key, and the cipher that opens its version 1 backups.
    keys: BTreeMap<KeyId, (SealingKey, Aes128GcmSiv)>,
    retired_keys: BTreeMap<KeyId, (SealingKey, Aes128GcmSiv)>,
    /// The fingerprint and the key with [`FALLBACK_KEY_ID`] of each accepted secret.
    fallback_keys: Vec<(u64, SealingKey)>,
    /// The keys that reloads have replaced under ids of `keys`, newest first. They only open backups.
    replaced_keys: Vec<(KeyId, SealingKey)>,
}

impl Sealer {
    pub fn new(keys: &ClusterKeys) -> Self {
        let expand_key = |(&id, secret): (&KeyId, &Secret)| {
            let old_cipher = Aes128GcmSiv::new(&secret.derive_key("pumice v1 backup").into());
            (id, (secret.derive_sealing_key(), old_cipher))
        };
        Self {
            record_hasher: keys.hash_secret.derive_hasher("pumice v1 session id"),
            check_key: keys.hash_secret.derive_session_check_key(),
            keys: keys.sealing_keys.iter().map(expand_key).collect(),
            retired_keys: BTreeMap::new(),
            fallback_keys: (keys.iter_secrets())
                .map(|secret| {
                    let key = secret.derive_secret("pumice v2 fallback key");
                    (secret.get_fingerprint(), key.derive_sealing_key())
                })
                .collect(),
            replaced_keys: Vec::new(),
        }
    }

    /// Keeps the keys of `old` whose ids now have other keys. No other gateway may have them, and flows
    /// that were sealed before a wrong key file was corrected need them. A key above `old_sealing_key_id`
    /// has sealed nothing here, and may have been replaced because it has leaked.
    pub fn inherit_replaced_keys(&mut self, old: &Self, old_sealing_key_id: KeyId) {
        if self.check_key != old.check_key {
            return;
        }
        let old_keys = (old.keys.range(..=old_sealing_key_id)).map(|(&id, &(key, _))| (id, key));
        self.replaced_keys = (old_keys.chain(old.replaced_keys.iter().copied()))
            .filter(|(id, key)| self.keys.get(id).is_some_and(|(own, _)| own != key))
            .take(MAX_REPLACED_KEY_COUNT)
            .collect();
    }

    /// The id and the key check of each replaced key that holders can tell from the current one.
    pub fn iter_replaced_checks(&self) -> impl Iterator<Item = (KeyId, u16)> {
        (self.replaced_keys.iter())
            .filter(|(id, key)| (self.keys.get(id)).is_some_and(|(own, _)| own.check != key.check))
            .map(|(id, key)| (*id, u16::from_be_bytes(key.check)))
    }

    /// The key check of this gateway's key `key_id`.
    pub fn find_key_check(&self, key_id: KeyId) -> Option<u16> {
        Some(u16::from_be_bytes(self.keys.get(&key_id)?.0.check))
    }

    /// Opens a backup that one of the replaced keys has sealed.
    pub fn open_with_replaced_key(&self, contents: &BackupContents<'_>) -> Option<Record> {
        let mut keys = (self.replaced_keys.iter()).filter(|(id, _)| *id == contents.key_id);
        keys.find_map(|(_, key)| {
            let mut buffer = [0; MAX_BACKUP_LENGTH];
            read_record(
                contents,
                key.open_backup(contents.write_body(&mut buffer)).ok()?,
            )
        })
    }

    /// `group_ids` has the group of each end, indexed by [`Side`]. A record has no room for those, so the
    /// hash of the record encrypts them in the id.
    pub fn compute_session_id(
        &self,
        record: &Record,
        group_ids: [Option<EndpointId>; 2],
    ) -> SessionId {
        let groups =
            pack_group(Side::Opener, group_ids[0]) ^ pack_group(Side::Acceptor, group_ids[1]);
        SessionId(self.record_hasher.hash(record) ^ groups).attach_check(&self.check_key)
    }

    /// The group of the end `side`, given that of the other end. `record` must be as the SYN made it: for
    /// any other, the result is a given group once in 2^48.
    pub fn find_group(
        &self,
        record: &Record,
        side: Side,
        other_group_id: Option<EndpointId>,
    ) -> Option<EndpointId> {
        let groups = (self.record_hasher.hash(record) ^ record.session.session_id.0) & !0xffff;
        let own_bits = groups ^ pack_group(side.get_opposite(), other_group_id);
        let group_id = Some(EndpointId((own_bits >> GROUP_SHIFTS[side as usize]) as u32));
        // An id of an earlier release has no groups.
        group_id.filter(|_| groups != 0 && own_bits != 0 && pack_group(side, group_id) == own_bits)
    }

    /// Keeps the newest keys of `previous` that this sealer lacks, for [`Self::open_retired`].
    pub fn inherit_retired_keys(&mut self, previous: &Self) {
        let keys = previous.retired_keys.iter().chain(&previous.keys);
        self.retired_keys = BTreeMap::from_iter(
            (keys.filter(|(id, _)| !self.keys.contains_key(id)))
                .map(|(&id, key)| (id, key.clone())),
        );
        while self.retired_keys.len() > MAX_RETIRED_KEY_COUNT {
            self.retired_keys.pop_first();
        }
    }

    /// Opens a backup under a key that a reload has removed. The key may have leaked, so the record must
    /// authorize nothing.
    pub fn open_retired(&self, contents: &BackupContents<'_>) -> Option<Record> {
        open_with_key(self.retired_keys.get(&contents.key_id)?, contents).ok()
    }

    /// Whether a gateway may have issued `session_id`. One guess in 65,536 passes.
    pub fn is_plausible(&self, session_id: SessionId) -> bool {
        session_id.attach_check(&self.check_key) == session_id
    }

    /// Returns `None` if `key_id` is not one of this gateway's keys.
    pub fn seal<'a>(
        &self,
        key_id: KeyId,
        record: &Record,
        buffer: &'a mut BackupBuffer,
    ) -> Option<Backup<'a>> {
        let (key, _) = self.keys.get(&key_id)?;
        Some(seal_with_key(key_id, key, record, buffer))
    }

    /// Seals `record` with the fallback key of the secret with `secret_fingerprint`, if that is accepted.
    pub fn seal_with_fallback_key<'a>(
        &self,
        secret_fingerprint: u64,
        record: &Record,
        buffer: &'a mut BackupBuffer,
    ) -> Option<Backup<'a>> {
        let (_, key) = (self.fallback_keys.iter())
            .find(|(fingerprint, _)| *fingerprint == secret_fingerprint)?;
        Some(seal_with_key(FALLBACK_KEY_ID, key, record, buffer))
    }

    pub fn open(&self, contents: &BackupContents<'_>) -> Result<Record, OpenError> {
        let is_newer_key = self.keys.keys().all(|&id| id < contents.key_id);
        if contents.version > BACKUP_VERSION || is_newer_key {
            return Err(OpenError::NotKnownYet);
        }
        if contents.key_id == FALLBACK_KEY_ID {
            let mut buffer = [0; MAX_BACKUP_LENGTH];
            // A fallback key that is not among these was retired with its secret.
            return (self.fallback_keys.iter())
                .find_map(|(_, key)| {
                    let plaintext = key.open_backup(contents.write_body(&mut buffer)).ok()?;
                    read_record(contents, plaintext)
                })
                .ok_or(OpenError::Unverifiable);
        }
        let key = (self.keys.get(&contents.key_id)).ok_or(OpenError::Unverifiable)?;
        open_with_key(key, contents)
            .or_else(|error| self.open_with_replaced_key(contents).ok_or(error))
    }

    /// Whether `key_id` is one of this gateway's keys.
    pub fn has_key(&self, key_id: KeyId) -> bool {
        self.keys.contains_key(&key_id)
    }
}

fn pack_group(side: Side, group_id: Option<EndpointId>) -> u64 {
    group_id.map_or(0, |id| u64::from(id.0) << GROUP_SHIFTS[side as usize])
}

#[inline]
fn seal_with_key<'a>(
    key_id: KeyId,
    key: &SealingKey,
    record: &Record,
    buffer: &'a mut BackupBuffer,
) -> Backup<'a> {
    let mut plaintext = [0; MAX_BACKUP_LENGTH];
    record.write(&mut plaintext.as_mut_slice());
    let contents = BackupContents {
        version: BACKUP_VERSION,
        key_id,
        session_id: record.session.session_id,
        address_counter: record.session.address_counter,
        sealed_record: &plaintext[..record.get_length()],
    };
    key.seal_backup(&contents, buffer)
}

#[inline]
fn open_with_key(
    (key, old_cipher): &(SealingKey, Aes128GcmSiv),
    contents: &BackupContents<'_>,
) -> Result<Record, OpenError> {
    let mut buffer = [0; MAX_BACKUP_LENGTH];
    let body = contents.write_body(&mut buffer);
    let plaintext = match contents.version {
        1 => open_version_1(old_cipher, body).ok_or(OpenError::Unverifiable)?,
        _ => key.open_backup(body)?,
    };
    read_record(contents, plaintext).ok_or(OpenError::Unverifiable)
}

#[inline]
fn read_record(contents: &BackupContents<'_>, mut plaintext: &[u8]) -> Option<Record> {
    let mut record = Record::read(&mut plaintext).ok()?;
    record.session.session_id = contents.session_id;
    record.session.address_counter = contents.address_counter;
    Some(record)
}

/// Like [`SealingKey::open_backup`]. The version and the key id are the associated data, and the
/// session id is the nonce.
fn open_version_1<'a>(cipher: &Aes128GcmSiv, body: &'a mut [u8]) -> Option<&'a [u8]> {
    let (associated_data, rest) = body.split_first_chunk_mut::<3>()?;
    let (session_id, rest) = rest.split_first_chunk_mut::<8>()?;
    let (text, tag) = rest.split_last_chunk_mut::<16>()?;
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(session_id);
    (cipher.decrypt_in_place_detached(&nonce.into(), associated_data, text, (&*tag).into()))
        .ok()?;
    Some(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replaced_key_is_kept_only_if_it_was_activated() {
        let create_sealer = |byte| {
            let mut keys = ClusterKeys::from_seed([1; 32]);
            keys.sealing_keys = [1, 2]
                .map(|id| (KeyId(id), Secret([byte + id as u8; 32])))
                .into();
            Sealer::new(&keys)
        };
        let mut sealer = create_sealer(20);
        sealer.inherit_replaced_keys(&create_sealer(10), KeyId(1));
        let key_ids = Vec::from_iter(sealer.replaced_keys.iter().map(|(id, _)| *id));
        assert_eq!(key_ids, [KeyId(1)]);
    }
}
