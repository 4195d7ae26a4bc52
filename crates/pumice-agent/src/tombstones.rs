//! The ids of completely closed sessions, for peers whose last ACK was lost.

use std::time::Duration;

use foldhash::quality::FixedState;
use hashbrown::HashSet;
use pumice_wire::{Instant, SessionId};

/// About 40 MB. A full generation retires early, and a peer that still waits for its last ACK
/// then sees a reset after all of its data was delivered.
const MAX_GENERATION_LENGTH: usize = 3_500_000;

/// Two generations of ids. An id stays for one to two `retention` periods.
#[derive(Debug)]
pub(crate) struct Tombstones {
    current: HashSet<SessionId, FixedState>,
    previous: HashSet<SessionId, FixedState>,
    retention: Duration,
    pub deadline: Instant,
}

impl Tombstones {
    pub fn new(retention: Duration, hash_seed: u64) -> Self {
        let empty = HashSet::with_hasher(FixedState::with_seed(hash_seed));
        Self {
            current: empty.clone(),
            previous: empty,
            retention,
            deadline: Instant::MAX,
        }
    }

    pub fn insert(&mut self, now: Instant, session_id: SessionId) {
        if self.is_full() {
            self.rotate_generations(now);
        }
        self.current.insert(session_id);
        self.deadline = self.deadline.min(now + self.retention);
    }

    /// Like [`Self::insert`], for a caller without a clock. A full generation does not take the id.
    pub fn try_insert(&mut self, session_id: SessionId) {
        if !self.is_full() {
            self.current.insert(session_id);
        }
        // The first rotation of an empty set starts the retention.
        if self.deadline == Instant::MAX {
            self.deadline = Instant::ZERO;
        }
    }

    pub fn contains(&self, session_id: SessionId) -> bool {
        self.current.contains(&session_id) || self.previous.contains(&session_id)
    }

    /// Whether the next insertion would retire a generation early.
    pub fn is_full(&self) -> bool {
        self.current.len() >= MAX_GENERATION_LENGTH
    }

    pub fn len(&self) -> usize {
        self.current.len() + self.previous.len()
    }

    pub fn rotate_generations(&mut self, now: Instant) {
        let empty = HashSet::with_hasher(self.current.hasher().clone());
        self.previous = std::mem::replace(&mut self.current, empty);
        self.deadline = if self.previous.is_empty() {
            Instant::MAX
        } else {
            now + self.retention
        };
    }
}
