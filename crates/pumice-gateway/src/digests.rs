//! Recognizes the retransmissions of queued requests.

use std::hash::{BuildHasher, Hash};

use foldhash::fast::FixedState;
use pumice_memory::hash_index::HashIndex;
use pumice_wire::SessionId;

/// Retransmissions repeat a session's oldest segments, so only those have digests. More would lengthen
/// every lookup.
const MAX_DIGESTS_PER_SESSION: usize = 4;

/// Equal for a request and its retransmission.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Digest {
    session_hash: u32,
    content_hash: u32,
}

/// The digests of a worker's queued requests.
pub(crate) struct DigestSet {
    index: HashIndex,
    hasher: FixedState,
}

impl DigestSet {
    pub fn new(seed: u64) -> Self {
        Self {
            index: HashIndex::new(1),
            hasher: FixedState::with_seed(seed),
        }
    }

    #[inline]
    pub fn compute_digest(&self, session_id: SessionId, content: impl Hash) -> Digest {
        Digest {
            session_hash: self.hasher.hash_one(session_id) as u32,
            content_hash: self.hasher.hash_one(content) as u32,
        }
    }

    /// A keyed hash, for a request without a session.
    pub fn hash_content(&self, content: impl Hash) -> u64 {
        self.hasher.hash_one(content)
    }

    /// Starts to load the digests of `session_id`.
    #[inline]
    pub fn prefetch(&self, session_id: SessionId) {
        self.index.prefetch(self.hasher.hash_one(session_id));
    }

    pub fn contains(&self, digest: Digest) -> bool {
        (self.index.iter_values(digest.session_hash.into())).any(|hash| hash == digest.content_hash)
    }

    pub fn insert(&mut self, digest: Digest) {
        if self.index.iter_values(digest.session_hash.into()).count() < MAX_DIGESTS_PER_SESSION {
            (self.index).insert(digest.session_hash.into(), digest.content_hash);
        }
    }

    pub fn remove(&mut self, digest: Digest) {
        (self.index).remove(digest.session_hash.into(), digest.content_hash);
    }
}
