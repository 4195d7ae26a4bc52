//! Decides which key this gateway seals with, and whether its key file is the cluster's.
//!
//! The witnesses are the confirmed peers or, without any, the endpoints in lease. Every flow has an
//! inside end, so a gateway whose peers are all down still meets a witness before it seals.
//! Gateways that have missed a rotation together confirm each other, so endpoints can overrule peers on that.

use std::time::Duration;

use pumice_wire::{Instant, KeyFingerprint, KeyId, KeySummary, KeyUsage};

/// For this long after its start or a conflict with peers, a gateway that hears no confirmed peer
/// believes the last one that it heard, or else the endpoints. It is finite because they may have had
/// the wrong file, and the gateway may be the cluster's last.
const PROBATION_DURATION: Duration = Duration::from_secs(120);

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
    /// Oldest first.
    pub fingerprints: Vec<KeyFingerprint>,
    pub summary: KeySummary,
}

impl KeySet {
    /// The set of `fingerprints`, in any order. It is absent if none of them has `sealing_key_id`.
    pub fn new(mut fingerprints: Vec<KeyFingerprint>, sealing_key_id: KeyId) -> Option<Self> {
        fingerprints.sort_unstable_by_key(|key| key.key_id);
        let summary = KeySummary {
            oldest_key_id: fingerprints.first()?.key_id,
            sealing_key: *(fingerprints.iter()).find(|key| key.key_id == sealing_key_id)?,
        };
        Some(Self {
            fingerprints,
            summary,
        })
    }

    /// The conflict of these keys with a cluster that `witness` describes.
    pub fn compare_with_summary(&self, witness: KeySummary) -> Option<KeyConflict> {
        let (own_id, other) = (self.summary.sealing_key.key_id, witness.sealing_key);
        if own_id < witness.oldest_key_id {
            return Some(KeyConflict::Retired(own_id));
        }
        match self.find_key(other.key_id) {
            Some(key) => (key != other).then_some(KeyConflict::Different(other.key_id)),
            // A key id below `oldest_key_id` has been retired here, so the sender of `other` is out of date
            // and there is no conflict.
            None => (other.key_id > self.summary.oldest_key_id)
                .then_some(KeyConflict::Missing(other.key_id)),
        }
    }

    /// The conflict of these keys with an endpoint's `summary`, if that is from a later phase of a rotation.
    /// A key is retired only once it has no backups, so any in `key_usages` refute its retirement.
    pub fn find_missed_rotation(
        &self,
        summary: KeySummary,
        key_usages: &[KeyUsage],
    ) -> Option<KeyConflict> {
        self.compare_with_summary(summary)
            .filter(|conflict| match *conflict {
                KeyConflict::Retired(key_id) => {
                    key_usages.iter().all(|usage| usage.key_id != key_id)
                }
                KeyConflict::Missing(_) => true,
                KeyConflict::Different(_) | KeyConflict::Unshared(_) => false,
            })
    }

    /// The conflict of these keys, whose file activates `active_key`, with a cluster that has those
    /// of `peer`.
    fn compare_with_peer(&self, active_key: KeyFingerprint, peer: &Self) -> Option<KeyConflict> {
        let own_key = self.summary.sealing_key;
        let is_peer_behind = peer.summary.sealing_key.key_id < self.summary.oldest_key_id;
        let different_key = [own_key, active_key]
            .into_iter()
            .find(|&key| peer.find_key(key.key_id).is_some_and(|other| other != key));
        let is_unshared = !is_peer_behind && !peer.fingerprints.contains(&own_key);
        let summary_conflict = self.compare_with_summary(peer.summary);
        // A different key precedes a missing one, since only this gateway can reseal its backups.
        (summary_conflict.filter(|conflict| matches!(conflict, KeyConflict::Retired(_))))
            .or(different_key.map(|key| KeyConflict::Different(key.key_id)))
            .or(summary_conflict)
            .or(is_unshared.then_some(KeyConflict::Unshared(own_key.key_id)))
    }

    pub fn find_key(&self, key_id: KeyId) -> Option<KeyFingerprint> {
        (self.fingerprints.iter().copied()).find(|key| key.key_id == key_id)
    }
}

/// What a peer has reported of its keys.
#[derive(Clone, Debug)]
pub(super) struct PeerKeys {
    pub keys: KeySet,
    /// Whether the peer has finished starting, and has no conflict. Only then it is a witness.
    pub is_confirmed: bool,
    /// Whether the peer started before this gateway.
    pub is_older: bool,
}

/// A gateway's keys, and the verdict of its witnesses on them.
#[derive(Debug)]
pub(super) struct KeyArbiter {
    /// Its sealing key is `active_key`, or an older one while that is unconfirmed.
    pub keys: KeySet,
    /// The key that the file names as the sealing key, or its successor once a witness has retired it.
    active_key: KeyFingerprint,
    /// It outlasts its witnesses.
    pub conflict: Option<KeyConflict>,
    /// A peer that was on the winning side of the last vote.
    last_witness: Option<PeerKeys>,
    probation_end: Instant,
}

impl KeyArbiter {
    pub fn new(now: Instant, keys: KeySet) -> Self {
        Self {
            active_key: keys.summary.sealing_key,
            keys,
            conflict: None,
            last_witness: None,
            probation_end: now + PROBATION_DURATION,
        }
    }

    /// Takes a changed key file. Call [`Self::update`] next. The file of a gateway in conflict may be
    /// wrong again, so only another gateway's probation ends.
    pub fn replace_keys(&mut self, now: Instant, mut keys: KeySet) {
        if self.conflict.take().is_none() {
            self.probation_end = now;
        }
        self.active_key = keys.summary.sealing_key;
        let old_key = self.keys.summary.sealing_key;
        if keys.fingerprints.contains(&old_key) && old_key.key_id < self.active_key.key_id {
            keys.summary.sealing_key = old_key;
        }
        self.keys = keys;
    }

    /// Selects the sealing key and then takes a vote on it. `peers` are all that the gateway hears,
    /// and `endpoints` are what those in lease remember. The gateway has a vote if it `was_confirmed`.
    pub fn update(
        &mut self,
        now: Instant,
        was_confirmed: bool,
        peers: &[&PeerKeys],
        endpoints: impl Iterator<Item = KeySummary> + Clone,
    ) {
        let is_on_probation = now < self.probation_end;
        let last_witness = self.last_witness.take().filter(|_| is_on_probation);
        let has_live_witness = peers.iter().any(|peer| peer.is_confirmed);
        let remembered_peer = last_witness.as_ref().filter(|_| !has_live_witness);
        let peers = Vec::from_iter(peers.iter().copied().chain(remembered_peer));
        let witnesses = Vec::from_iter(peers.iter().copied().filter(|peer| peer.is_confirmed));
        let endpoints = endpoints.take(if witnesses.is_empty() { usize::MAX } else { 0 });

        // An older key may be retired as soon as every gateway seals with its successor. So the current
        // sealing key is kept unless the peers' keys conflict with it.
        let kept_key = (was_confirmed && self.find_peer_conflict(true, &witnesses).is_none())
            .then_some(self.keys.summary.sealing_key);
        let summaries = (witnesses.iter().map(|peer| peer.keys.summary)).chain(endpoints.clone());
        let is_confirmed = |key: &KeyFingerprint| {
            kept_key == Some(*key)
                || (peers.iter()).all(|peer| peer.keys.fingerprints.contains(key))
                || summaries.clone().any(|summary| summary.sealing_key == *key)
        };
        self.keys.summary.sealing_key = (self.keys.fingerprints.iter().rev().copied())
            .filter(|key| key.key_id <= self.active_key.key_id)
            .find(is_confirmed)
            .unwrap_or(self.active_key);
        // One witness that has retired the key shows that the others are about to.
        let own_id = self.keys.summary.sealing_key.key_id;
        if let Some(key) = (witnesses.iter().map(|peer| peer.keys.summary))
            .filter(|summary| own_id < summary.oldest_key_id)
            .map(|summary| summary.sealing_key)
            .find(|key| {
                self.keys.fingerprints.contains(key)
                    && (witnesses.iter()).all(|peer| peer.keys.fingerprints.contains(key))
            })
        {
            (self.active_key, self.keys.summary.sealing_key) = (key, key);
        }

        if witnesses.is_empty() {
            let has_ally = peers.iter().any(|peer| self.compare_peer(peer).is_none());
            return self.poll_endpoints(is_on_probation && !has_ally, endpoints);
        }
        self.conflict = self.find_peer_conflict(was_confirmed, &witnesses);
        if self.conflict.is_some() && has_live_witness {
            self.probation_end = now + PROBATION_DURATION;
        }
        self.last_witness = (witnesses.into_iter())
            .find(|peer| self.compare_peer(peer).is_some() == self.conflict.is_some())
            .cloned();
    }

    /// Lets most endpoints in lease overrule a verdict of [`Self::update`] that found no conflict. `votes` has
    /// each one's [`KeySet::find_missed_rotation`]. A missing key counts only during the probation.
    pub fn apply_endpoint_veto(
        &mut self,
        now: Instant,
        votes: impl Iterator<Item = Option<KeyConflict>>,
    ) {
        let is_counted =
            |conflict: &_| now < self.probation_end || matches!(conflict, KeyConflict::Retired(_));
        let veto = find_majority_conflict(votes.map(|vote| vote.filter(is_counted)), false);
        self.conflict = self.conflict.or(veto);
        // A remembered peer that lacks `active_key` would keep the endpoints from confirming that key.
        if veto.is_some() && self.keys.summary.sealing_key != self.active_key {
            self.last_witness = None;
        }
    }

    fn compare_peer(&self, peer: &PeerKeys) -> Option<KeyConflict> {
        self.keys.compare_with_peer(self.active_key, &peer.keys)
    }

    /// Of two sides of equal size, the one with the oldest gateway wins.
    fn find_peer_conflict(&self, may_vote: bool, witnesses: &[&PeerKeys]) -> Option<KeyConflict> {
        let is_older_rival = |peer: &&PeerKeys| peer.is_older && self.compare_peer(peer).is_some();
        let has_own_vote = may_vote && !witnesses.iter().any(is_older_rival);
        let votes = witnesses.iter().map(|peer| self.compare_peer(peer));
        find_majority_conflict(votes, has_own_vote)
    }

    /// Endpoints may have learned their keys from a wrong gateway, so without `has_veto` they can
    /// show only a retirement.
    fn poll_endpoints(&mut self, has_veto: bool, endpoints: impl Iterator<Item = KeySummary>) {
        let is_counted = |conflict: &_| has_veto || matches!(conflict, KeyConflict::Retired(_));
        let mut votes = endpoints
            .map(|summary| self.keys.compare_with_summary(summary).filter(is_counted))
            .peekable();
        if votes.peek().is_some() {
            self.conflict = find_majority_conflict(votes, false);
        }
    }
}

/// The first conflict in `votes`, if most find one. `has_own_vote` adds a vote for the gateway's keys,
/// unless they are retired: only then do the keys themselves show which side is behind.
fn find_majority_conflict(
    votes: impl Iterator<Item = Option<KeyConflict>>,
    has_own_vote: bool,
) -> Option<KeyConflict> {
    let (margin, conflict) = votes.fold((0, None), |(margin, conflict), vote| {
        (
            margin + if vote.is_some() { 1 } else { -1 },
            conflict.or(vote),
        )
    });
    conflict.filter(|conflict| {
        margin > i32::from(has_own_vote && !matches!(conflict, KeyConflict::Retired(_)))
    })
}

#[cfg(test)]
mod tests;
