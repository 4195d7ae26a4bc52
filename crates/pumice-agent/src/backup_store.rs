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

/// Selects backups by the key that has sealed them.
#[derive(Clone, Debug)]
pub(crate) enum KeyFilter {
    Ids(Range<KeyId>),
    /// One of several keys with the same id, by its key check.
    Key(KeyId, NonZeroU16),
}

impl KeyFilter {
    /// A `key_check` of 0 reads as 1, as in a stored backup.
    pub fn for_key(key_id: KeyId, key_check: u16) -> Self {
        Self::Key(
            key_id,
            NonZeroU16::new(key_check).unwrap_or(NonZeroU16::MIN),
        )
    }

    fn is_match(&self, key_id: KeyId, key_check: Option<NonZeroU16>) -> bool {
        match self {
            Self::Ids(key_ids) => key_ids.contains(&key_id),
            Self::Key(id, check) => (*id, Some(*check)) == (key_id, key_check),
        }
    }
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

    pub fn is_match(&self, filter: &KeyFilter) -> bool {
        (self.key).is_some_and(|(key_id, check)| filter.is_match(key_id, Some(check)))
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

/// How many stored backups each key has sealed, by its id and key check. A pinned key has no check.
#[derive(Debug, Default)]
pub(crate) struct KeyUsages(BTreeMap<(KeyId, Option<NonZeroU16>), u32>);

impl KeyUsages {
    /// Replaces `stored` with `backup`, under `key_id`.
    pub fn store(&mut self, stored: &mut StoredBackup, backup: Backup<'_>, key_id: Option<KeyId>) {
        let key = key_id.map(|key_id| (key_id, read_key_check(backup)));
        if let Some((old_key_id, check)) = std::mem::replace(&mut stored.key, key) {
            self.decrement_count(old_key_id, Some(check));
        }
        if let Some((key_id, check)) = key {
            self.increment_count(key_id, Some(check));
        }
        stored.set_bytes(backup.0);
    }

    pub fn increment_count(&mut self, key_id: KeyId, key_check: Option<NonZeroU16>) {
        *self.0.entry((key_id, key_check)).or_default() += 1;
    }

    pub fn decrement_count(&mut self, key_id: KeyId, key_check: Option<NonZeroU16>) {
        if let Some(count) = self.0.get_mut(&(key_id, key_check)) {
            *count -= 1;
            if *count == 0 {
                self.0.remove(&(key_id, key_check));
            }
        }
    }

    pub fn delete(&mut self, stored: &mut StoredBackup) {
        self.store(stored, Backup(&[]), None);
    }

    pub fn has_match(&self, filter: &KeyFilter) -> bool {
        (self.0.keys()).any(|&(key_id, check)| filter.is_match(key_id, check))
    }

    /// The counts of the lowest key ids, which are the ones that could retire.
    pub fn get_report(&self) -> ArrayVec<KeyUsage, MAX_KEY_USAGES> {
        let mut report = ArrayVec::<KeyUsage, MAX_KEY_USAGES>::new();
        for (&(key_id, _), &backup_count) in &self.0 {
            if let Some(usage) = report.last_mut().filter(|usage| usage.key_id == key_id) {
                usage.backup_count += backup_count;
            } else if report
                .try_push(KeyUsage {
                    key_id,
                    backup_count,
                })
                .is_err()
            {
                break;
            }
        }
        report
    }
}
