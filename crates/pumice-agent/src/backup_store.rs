//! A flow's backup, and the count of backups under each key.

use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::ops::Range;

use arrayvec::ArrayVec;
use pumice_wire::{Backup, KeyId, KeyUsage, MAX_BACKUP_LENGTH, MAX_KEY_USAGES, SessionId};

/// The key id of `backup`, if it is an intact backup of `session_id`.
pub(crate) fn check_backup(backup: Backup<'_>, session_id: SessionId) -> Option<KeyId> {
    let contents = backup.parse().ok()?;
    (contents.session_id == session_id).then_some(contents.key_id)
}

/// The two bytes before the CRC, which in a sealed backup are the key check. 0 reads as 1, which
/// leaves `Option` a niche.
fn read_key_check(backup: Backup<'_>) -> NonZeroU16 {
    let check =
        (backup.0.last_chunk()).map(|&[high, low, _, _, _, _]| u16::from_be_bytes([high, low]));
    check.and_then(NonZeroU16::new).unwrap_or(NonZeroU16::MIN)
}

/// One backup, stored inline.
#[derive(Debug)]
pub(crate) struct StoredBackup {
    bytes: [u8; MAX_BACKUP_LENGTH],
    length: u8,
    /// The key under which [`KeyUsages`] counts this backup, and its key check on arrival. The seal
    /// does not cover that check, and a gateway takes a copy that fails with another one for another
    /// key's, which is no evidence. So only the holder can tell that it has changed.
    key: Option<(KeyId, NonZeroU16)>,
}

impl StoredBackup {
    pub const EMPTY: Self = Self {
        bytes: [0; MAX_BACKUP_LENGTH],
        length: 0,
        key: None,
    };

    pub fn get_key_id(&self) -> Option<KeyId> {
        self.key.map(|(key_id, _)| key_id)
    }

    /// Replaces the bytes alone, truncated to the longest length.
    pub fn set_bytes(&mut self, bytes: &[u8]) {
        let length = bytes.len().min(MAX_BACKUP_LENGTH);
        self.bytes[..length].copy_from_slice(&bytes[..length]);
        self.length = length as u8;
    }

    pub fn as_backup(&self) -> Backup<'_> {
        Backup(&self.bytes[..self.length.into()])
    }

    /// The backup, unless it is damaged.
    pub fn get_intact(&self, session_id: SessionId) -> Option<Backup<'_>> {
        Some(self.as_backup()).filter(|&backup| {
            check_backup(backup, session_id).is_some()
                && (self.key).is_none_or(|(_, check)| check == read_key_check(backup))
        })
    }
}

/// How many stored backups each key has sealed.
#[derive(Debug, Default)]
pub(crate) struct KeyUsages(BTreeMap<KeyId, u32>);

impl KeyUsages {
    /// Replaces `stored` with `backup`, under `key_id`.
    pub fn store(&mut self, stored: &mut StoredBackup, backup: Backup<'_>, key_id: Option<KeyId>) {
        let key = key_id.map(|key_id| (key_id, read_key_check(backup)));
        if let Some((old_key_id, _)) = std::mem::replace(&mut stored.key, key) {
            self.decrement_count(old_key_id);
        }
        if let Some(key_id) = key_id {
            self.increment_count(key_id);
        }
        stored.set_bytes(backup.0);
    }

    pub fn increment_count(&mut self, key_id: KeyId) {
        *self.0.entry(key_id).or_default() += 1;
    }

    pub fn decrement_count(&mut self, key_id: KeyId) {
        if let Some(count) = self.0.get_mut(&key_id) {
            *count -= 1;
            if *count == 0 {
                self.0.remove(&key_id);
            }
        }
    }

    pub fn delete(&mut self, stored: &mut StoredBackup) {
        self.store(stored, Backup(&[]), None);
    }

    pub fn has_key_in(&self, key_ids: &Range<KeyId>) -> bool {
        self.0.keys().any(|key_id| key_ids.contains(key_id))
    }

    /// The counts of the lowest keys, which are the ones that could retire.
    pub fn get_report(&self) -> ArrayVec<KeyUsage, MAX_KEY_USAGES> {
        self.0
            .iter()
            .take(MAX_KEY_USAGES)
            .map(|(&key_id, &backup_count)| KeyUsage {
                key_id,
                backup_count,
            })
            .collect()
    }
}
