//! Names, seals and opens session records.

use std::collections::BTreeMap;

use aes_gcm_siv::{AeadInPlace, Aes128GcmSiv, KeyInit};
use pumice_wire::codec::Field;
use pumice_wire::{BACKUP_VERSION, Backup, BackupContents, KeyId, MAX_BACKUP_LENGTH, SessionId};

use crate::keys::KeyedHasher;
use crate::record::Record;
use crate::{ClusterKeys, DropReason, SettingsError};

const TAG_LENGTH: usize = 16;
/// The low bits of a session id, which are a keyed hash of the others.
const CHECK_MASK: u64 = 0xffff;

/// Room for any backup.
pub(crate) type BackupBuffer = [u8; MAX_BACKUP_LENGTH];

/// Why a backup gave no record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OpenError {
    /// The checksum or the seal is wrong, or the key is retired. No gateway can open it.
    Unverifiable,
    /// The key or the version is newer than this gateway's, which is no evidence of loss.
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

/// The expanded keys of a [`ClusterKeys`].
pub(crate) struct Sealer {
    record_hasher: KeyedHasher,
    check_hasher: KeyedHasher,
    ciphers: BTreeMap<KeyId, Aes128GcmSiv>,
    sealing_cipher: Aes128GcmSiv,
    pub sealing_key_id: KeyId,
}

impl Sealer {
    pub fn new(keys: &ClusterKeys) -> Result<Self, SettingsError> {
        let ciphers: BTreeMap<_, _> = (keys.sealing_keys.iter())
            .map(|(&id, secret)| (id, secret.derive_key("pumice v1 backup")))
            .map(|(id, key)| (id, Aes128GcmSiv::new(&key.into())))
            .collect();
        let sealing_cipher = (ciphers.get(&keys.sealing_key_id).cloned())
            .ok_or(SettingsError::MissingSealingKey(keys.sealing_key_id))?;
        Ok(Self {
            record_hasher: keys.cluster_secret.derive_hasher("pumice v1 session id"),
            check_hasher: keys.cluster_secret.derive_hasher("pumice v1 session check"),
            ciphers,
            sealing_cipher,
            sealing_key_id: keys.sealing_key_id,
        })
    }

    pub fn compute_session_id(&self, record: &Record) -> SessionId {
        self.attach_check(self.record_hasher.hash(record))
    }

    /// Whether a gateway may have issued `session_id`. One guess in 65,536 passes.
    pub fn is_plausible(&self, session_id: SessionId) -> bool {
        self.attach_check(session_id.0) == session_id
    }

    fn attach_check(&self, bits: u64) -> SessionId {
        let upper_bits = bits & !CHECK_MASK;
        SessionId(upper_bits | self.check_hasher.hash(&upper_bits) & CHECK_MASK)
    }

    pub fn seal<'a>(&self, record: &Record, buffer: &'a mut BackupBuffer) -> Backup<'a> {
        let mut contents = BackupContents {
            version: BACKUP_VERSION,
            key_id: self.sealing_key_id,
            session_id: record.session.session_id,
            address_counter: record.session.address_counter,
            sealed_record: &[],
        };
        let (nonce, associated_data) = get_cipher_inputs(&contents);
        let mut sealed_record = [0; MAX_BACKUP_LENGTH];
        let record_length = record.get_length();
        let (text, rest) = sealed_record.split_at_mut(record_length);
        record.write(&mut &mut *text);
        let tag = (self.sealing_cipher)
            .encrypt_in_place_detached(&nonce.into(), &associated_data, text)
            .expect("a record is shorter than the cipher's limit of 2^36 bytes");
        rest[..TAG_LENGTH].copy_from_slice(&tag);
        contents.sealed_record = &sealed_record[..record_length + TAG_LENGTH];
        contents.write(buffer)
    }

    pub fn open(&self, contents: &BackupContents<'_>) -> Result<Record, OpenError> {
        let is_newer_key = self.ciphers.keys().all(|&id| id < contents.key_id);
        if contents.version > BACKUP_VERSION || is_newer_key {
            return Err(OpenError::NotKnownYet);
        }
        self.decrypt(contents).ok_or(OpenError::Unverifiable)
    }

    /// Whether `key_id` is one of this gateway's keys.
    pub fn has_key(&self, key_id: KeyId) -> bool {
        self.ciphers.contains_key(&key_id)
    }

    fn decrypt(&self, contents: &BackupContents<'_>) -> Option<Record> {
        let (ciphertext, tag) = contents.sealed_record.split_last_chunk::<TAG_LENGTH>()?;
        let mut buffer = [0; MAX_BACKUP_LENGTH];
        let text = buffer.get_mut(..ciphertext.len())?;
        text.copy_from_slice(ciphertext);
        let (nonce, associated_data) = get_cipher_inputs(contents);
        (self.ciphers.get(&contents.key_id)?)
            .decrypt_in_place_detached(&nonce.into(), &associated_data, text, tag.into())
            .ok()?;
        let mut record = Record::read(&mut &*text).ok()?;
        record.session.session_id = contents.session_id;
        record.session.address_counter = contents.address_counter;
        Some(record)
    }
}

/// The nonce and the associated data.
fn get_cipher_inputs(contents: &BackupContents<'_>) -> ([u8; 12], [u8; 3]) {
    let (mut nonce, mut associated_data) = ([0; 12], [0; 3]);
    (contents.session_id, contents.address_counter).write(&mut nonce.as_mut_slice());
    (contents.version, contents.key_id).write(&mut associated_data.as_mut_slice());
    (nonce, associated_data)
}
