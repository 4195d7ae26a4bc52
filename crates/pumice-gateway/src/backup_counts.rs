//! How many backups an inside endpoint has reported under each key.

use pumice_wire::{BackupKey, DERIVED_KEY_ID, Heartbeat, KeyId, KeyUsage};

/// The backups of one heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BackupCounts {
    /// The totals for each key id.
    pub usages: Vec<KeyUsage>,
    /// The same backups by key check. A heartbeat has room for few keys, and version 0.3 lists none.
    listed_counts: Vec<(BackupKey, u32)>,
}

impl BackupCounts {
    pub(crate) fn from_heartbeat(heartbeat: &Heartbeat) -> Self {
        Self {
            usages: heartbeat.key_usages.to_vec(),
            listed_counts: heartbeat.key_counts.to_vec(),
        }
    }

    /// The most backups that can be under `key`.
    pub(crate) fn count_possible(&self, key: BackupKey) -> u64 {
        let other_count = self.count_listed(|other| other.key_id == key.key_id && other != key);
        (self.count_by_id(|key_id| key_id == key.key_id)).saturating_sub(other_count)
    }

    /// The backups that are under neither the derived key `current_key` nor a numbered key from `oldest_id` on.
    /// Unlisted ones with a derived key count only if the cluster `has_previous_secret`.
    pub(crate) fn count_outdated(
        &self,
        current_key: BackupKey,
        oldest_id: KeyId,
        has_previous_secret: bool,
    ) -> u64 {
        let current_count = match has_previous_secret {
            true => self.count_listed(|key| key == current_key),
            false => self.count_possible(current_key),
        };
        (self.count_by_id(|key_id| key_id < oldest_id)).saturating_sub(current_count)
    }

    /// The backups under a derived key that is not among `known_keys`.
    pub fn count_unknown_derived(&self, known_keys: &[BackupKey]) -> u64 {
        self.count_listed(|key| key.key_id == DERIVED_KEY_ID && !known_keys.contains(&key))
    }

    fn count_by_id(&self, is_match: impl Fn(KeyId) -> bool) -> u64 {
        let usages = self.usages.iter().filter(|usage| is_match(usage.key_id));
        usages.map(|usage| u64::from(usage.backup_count)).sum()
    }

    fn count_listed(&self, is_match: impl Fn(BackupKey) -> bool) -> u64 {
        let counts = self.listed_counts.iter().filter(|(key, _)| is_match(*key));
        counts.map(|&(_, count)| u64::from(count)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unlisted_backups_count_against_a_retirement() {
        let [previous, current] = [1, 2].map(|check| BackupKey::new(DERIVED_KEY_ID, [0, check]));
        let usages = [(0, 10), (1, 100), (2, 1000)].map(|(id, backup_count)| KeyUsage {
            key_id: KeyId(id),
            backup_count,
        });
        for (listed_counts, previous_count, settled_count) in [
            (vec![], 10, 100),
            (vec![(current, 10)], 0, 100),
            (vec![(previous, 3), (current, 7)], 3, 103),
            (vec![(current, 7)], 3, 100),
        ] {
            let counts = BackupCounts {
                usages: usages.to_vec(),
                listed_counts,
            };
            assert_eq!(counts.count_possible(previous), previous_count);
            let outdated_counts = [true, false]
                .map(|has_previous| counts.count_outdated(current, KeyId(2), has_previous));
            assert_eq!(outdated_counts, [100 + previous_count, settled_count]);
        }
    }
}
