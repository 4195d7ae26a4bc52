//! A flow's backup, and the count of backups under each key.

use std::collections::BTreeMap;

use arrayvec::ArrayVec;
use pumice_wire::{
    Backup, BackupKey, KeySummary, KeyUsage, MAX_BACKUP_LENGTH, MAX_KEY_COUNTS, MAX_KEY_USAGES,
    SessionId,
};

/// The key of `backup`, if it is an intact backup of `session_id`.
pub(crate) fn check_backup(backup: Backup<'_>, session_id: SessionId) -> Option<BackupKey> {
    let contents = backup.parse().ok()?;
    (contents.session_id == session_id).then(|| contents.get_key())
}

/// One backup, stored inline.
#[derive(Debug)]
pub(crate) struct StoredBackup {
    bytes: [u8; MAX_BACKUP_LENGTH],
    length: u8,
    /// The key under which [`KeyUsages`] counts this backup, as it was on arrival. The seal
    /// does not cover the key check, and a gateway takes a copy that fails with another one for another
    /// key's, which is no evidence. So only the holder can tell that it has changed.
    key: Option<BackupKey>,
}

impl StoredBackup {
    pub const EMPTY: Self = Self {
        bytes: [0; MAX_BACKUP_LENGTH],
        length: 0,
        key: None,
    };

    pub fn get_key(&self) -> Option<BackupKey> {
        self.key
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
            check_backup(backup, session_id)
                .is_some_and(|key| self.key.is_none_or(|own| own == key))
        })
    }
}

/// How many stored or pinned backups each key has sealed.
#[derive(Debug, Default)]
pub(crate) struct KeyUsages(BTreeMap<BackupKey, u32>);

impl KeyUsages {
    /// Replaces `stored` with `backup`, under `key`.
    pub fn store(&mut self, stored: &mut StoredBackup, backup: Backup<'_>, key: Option<BackupKey>) {
        if let Some(old_key) = std::mem::replace(&mut stored.key, key) {
            self.decrement_count(old_key);
        }
        if let Some(key) = key {
            self.increment_count(key);
        }
        stored.set_bytes(backup.0);
    }

    pub fn increment_count(&mut self, key: BackupKey) {
        *self.0.entry(key).or_default() += 1;
    }

    pub fn decrement_count(&mut self, key: BackupKey) {
        if let Some(count) = self.0.get_mut(&key) {
            *count -= 1;
            if *count == 0 {
                self.0.remove(&key);
            }
        }
    }

    pub fn delete(&mut self, stored: &mut StoredBackup) {
        self.store(stored, Backup(&[]), None);
    }

    pub fn has_outdated_key(&self, summary: &KeySummary) -> bool {
        self.0.keys().any(|&key| summary.is_outdated(key))
    }

    /// The counts of the first keys, which are the derived ones.
    pub fn list_key_counts(&self) -> ArrayVec<(BackupKey, u32), MAX_KEY_COUNTS> {
        let counts = self.0.iter().map(|(&key, &count)| (key, count));
        counts.take(MAX_KEY_COUNTS).collect()
    }

    /// The counts of the lowest key ids, which are the ones that could retire.
    pub fn get_report(&self) -> ArrayVec<KeyUsage, MAX_KEY_USAGES> {
        let mut report = ArrayVec::<KeyUsage, MAX_KEY_USAGES>::new();
        for (&BackupKey { key_id, .. }, &backup_count) in &self.0 {
            if let Some(usage) = report.last_mut().filter(|usage| usage.key_id == key_id) {
                usage.backup_count += backup_count;
            } else if report.len() < MAX_KEY_COUNTS {
                report.push(KeyUsage {
                    key_id,
                    backup_count,
                });
            }
        }
        report
    }
}
