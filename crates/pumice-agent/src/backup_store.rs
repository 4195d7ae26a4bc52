//! A flow's backup, and the count of backups under each key.

use std::collections::BTreeMap;

use arrayvec::ArrayVec;
use pumice_wire::{Backup, KeyId, KeyUsage, MAX_BACKUP_LENGTH, MAX_KEY_USAGES, SessionId};

/// The key id of `backup`, if it is an intact backup of `session_id`.
pub(crate) fn check_backup(backup: Backup<'_>, session_id: SessionId) -> Option<KeyId> {
    let contents = backup.parse().ok()?;
    (contents.session_id == session_id).then_some(contents.key_id)
}

/// One backup, stored inline.
#[derive(Debug)]
pub(crate) struct StoredBackup {
    bytes: [u8; MAX_BACKUP_LENGTH],
    length: u8,
    /// The key under which [`KeyUsages`] counts this backup.
    pub key_id: Option<KeyId>,
}

impl StoredBackup {
    pub const EMPTY: Self = Self {
        bytes: [0; MAX_BACKUP_LENGTH],
        length: 0,
        key_id: None,
    };

    pub fn as_backup(&self) -> Backup<'_> {
        Backup(&self.bytes[..self.length.into()])
    }

    /// The backup, unless it is damaged.
    pub fn get_intact(&self, session_id: SessionId) -> Option<Backup<'_>> {
        check_backup(self.as_backup(), session_id).map(|_| self.as_backup())
    }
}

/// How many stored backups each key has sealed.
#[derive(Debug, Default)]
pub(crate) struct KeyUsages(BTreeMap<KeyId, u32>);

impl KeyUsages {
    /// Replaces `stored` with `backup`, truncated to the longest length, under `key_id`.
    pub fn store(&mut self, stored: &mut StoredBackup, backup: Backup<'_>, key_id: Option<KeyId>) {
        if let Some(old_key_id) = std::mem::replace(&mut stored.key_id, key_id)
            && let Some(count) = self.0.get_mut(&old_key_id)
        {
            *count -= 1;
            if *count == 0 {
                self.0.remove(&old_key_id);
            }
        }
        if let Some(key_id) = key_id {
            *self.0.entry(key_id).or_default() += 1;
        }
        let length = backup.0.len().min(MAX_BACKUP_LENGTH);
        stored.bytes[..length].copy_from_slice(&backup.0[..length]);
        stored.length = length as u8;
    }

    pub fn delete(&mut self, stored: &mut StoredBackup) {
        self.store(stored, Backup(&[]), None);
    }

    pub fn has_key_below(&self, key_id: KeyId) -> bool {
        self.0.range(..key_id).next().is_some()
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
