//! Decides whether this gateway's sealing keys are the cluster's.
//!
//! The witnesses are the confirmed peers or, without any, the endpoints in lease. Every flow has an
//! inside end, so a gateway whose peers are all down still meets a witness before it seals.

use pumice_wire::{KeyFingerprint, KeyId, KeySummary};

/// How a gateway's key file differs from the cluster's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum KeyConflict {
    #[error("the other gateways have retired this one's sealing key, key {0}")]
    Retired(KeyId),
    #[error("key {0} differs from the cluster's key with that id")]
    Different(KeyId),
    #[error("the cluster seals with key {0}, which this gateway lacks")]
    Missing(KeyId),
    #[error("the other gateways lack this one's sealing key, key {0}")]
    Unshared(KeyId),
}

/// The sealing keys of one gateway.
#[derive(Clone, Debug)]
pub(super) struct KeySet {
    pub fingerprints: Vec<KeyFingerprint>,
    pub summary: KeySummary,
}

impl KeySet {
    /// The conflict of these keys with a cluster that `witness` describes.
    pub fn compare_with_summary(&self, witness: KeySummary) -> Option<KeyConflict> {
        let (own_id, other) = (self.summary.sealing_key.key_id, witness.sealing_key);
        if own_id < witness.oldest_key_id {
            return Some(KeyConflict::Retired(own_id));
        }
        match self.find_key(other.key_id) {
            Some(key) => (key != other).then_some(KeyConflict::Different(other.key_id)),
            // If this gateway has retired that key, it is the witness that is behind.
            None => (other.key_id > self.summary.oldest_key_id)
                .then_some(KeyConflict::Missing(other.key_id)),
        }
    }

    /// The conflict of these keys with a cluster that has those of `peer`.
    pub fn compare_with_peer(&self, peer: &Self) -> Option<KeyConflict> {
        let own_key = self.summary.sealing_key;
        let is_peer_behind = peer.summary.sealing_key.key_id < self.summary.oldest_key_id;
        (self.compare_with_summary(peer.summary)).or(match peer.find_key(own_key.key_id) {
            Some(key) => (key != own_key).then_some(KeyConflict::Different(key.key_id)),
            None => (!is_peer_behind).then_some(KeyConflict::Unshared(own_key.key_id)),
        })
    }

    pub fn find_key(&self, key_id: KeyId) -> Option<KeyFingerprint> {
        (self.fingerprints.iter().copied()).find(|key| key.key_id == key_id)
    }
}

/// The results of comparing a gateway's keys with each witness.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Votes {
    agreeing_count: usize,
    conflicting_count: usize,
    first_conflict: Option<KeyConflict>,
}

impl FromIterator<Option<KeyConflict>> for Votes {
    fn from_iter<I: IntoIterator<Item = Option<KeyConflict>>>(results: I) -> Self {
        (results.into_iter()).fold(Self::default(), |votes, result| Self {
            agreeing_count: votes.agreeing_count + usize::from(result.is_none()),
            conflicting_count: votes.conflicting_count + usize::from(result.is_some()),
            first_conflict: votes.first_conflict.or(result),
        })
    }
}

impl Votes {
    pub fn is_empty(self) -> bool {
        self.agreeing_count + self.conflicting_count == 0
    }

    /// The conflict that most votes find. `has_own_vote` adds one for the gateway's keys, unless they
    /// are retired: only then do the keys themselves show which side is behind.
    pub fn find_majority_conflict(self, has_own_vote: bool) -> Option<KeyConflict> {
        self.first_conflict.filter(|conflict| {
            let own_count = has_own_vote && !matches!(conflict, KeyConflict::Retired(_));
            self.conflicting_count > self.agreeing_count + usize::from(own_count)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::KeyConflict::*;
    use super::*;
    use crate::keys::summarize_keys;

    /// Each key is written as ten times its id plus a variant.
    fn create_set(keys: &[u64], sealing_key_id: u16) -> KeySet {
        let fingerprints = Vec::from_iter(keys.iter().map(|&fingerprint| KeyFingerprint {
            key_id: KeyId(fingerprint as u16 / 10),
            fingerprint,
        }));
        KeySet {
            summary: summarize_keys(&fingerprints, KeyId(sealing_key_id)).unwrap(),
            fingerprints,
        }
    }

    #[test]
    fn adjacent_phases_of_a_rotation_do_not_conflict() {
        let phases = [(&[10][..], 1), (&[10, 20], 1), (&[10, 20], 2), (&[20], 2)];
        let sets = phases.map(|(keys, sealing_key_id)| create_set(keys, sealing_key_id));
        for pair in sets.windows(2) {
            assert_eq!(pair[0].compare_with_peer(&pair[1]), None);
            assert_eq!(pair[1].compare_with_peer(&pair[0]), None);
        }
    }

    #[test]
    fn each_side_of_a_wrong_file_names_the_key() {
        #[rustfmt::skip]
        let cases = [
            (create_set(&[10], 1), create_set(&[20], 2), Some(Retired(KeyId(1))), None),
            (create_set(&[10], 1), create_set(&[10, 20], 2), Some(Missing(KeyId(2))), Some(Unshared(KeyId(2)))),
            (create_set(&[10, 21], 1), create_set(&[10, 20], 2), Some(Different(KeyId(2))), Some(Different(KeyId(2)))),
        ];
        for (left, right, expected_left, expected_right) in cases {
            assert_eq!(left.compare_with_peer(&right), expected_left);
            assert_eq!(right.compare_with_peer(&left), expected_right);
        }
    }

    #[test]
    fn own_vote_breaks_a_tie_unless_the_key_is_retired() {
        for (conflict, expected) in [(Different(KeyId(1)), false), (Retired(KeyId(1)), true)] {
            let votes = Votes::from_iter([Some(conflict)]);
            assert_eq!(votes.find_majority_conflict(false), Some(conflict));
            assert_eq!(votes.find_majority_conflict(true).is_some(), expected);
        }
    }
}
