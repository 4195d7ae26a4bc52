//! Limits the recoveries that start in one turn, and queues the others in the order of arrival.
//!
//! Reading and holding a missed packet takes a fifth of the time of recovering it and forwarding
//! the reply. So a worker keeps its sockets empty in a storm, and cache hits do not wait behind
//! misses. If ACKs did, the flows already recovered would retransmit: see `journal/hits-first.md`.

use std::collections::VecDeque;

use super::RecoveryId;

/// About 8 ms of work, which a cache hit may wait. Fewer would leave the bundles of queries sparse.
const MAX_STARTS_PER_TURN: usize = 768;

#[derive(Default)]
pub(super) struct Backlog {
    /// May name recoveries that an answer for the other direction has ended or advanced since.
    queue: VecDeque<RecoveryId>,
    start_count: usize,
}

impl Backlog {
    /// Counts a start if the turn has room for it and no earlier recovery waits.
    pub fn try_start(&mut self) -> bool {
        let has_room = self.queue.is_empty() && self.start_count < MAX_STARTS_PER_TURN;
        self.start_count += usize::from(has_room);
        has_room
    }

    pub fn push(&mut self, id: RecoveryId) {
        self.queue.push_back(id);
    }

    pub fn get_oldest(&self) -> Option<RecoveryId> {
        self.queue.front().copied()
    }

    /// Takes the oldest recovery if the turn has room for it. `None` ends the turn.
    pub fn poll(&mut self) -> Option<RecoveryId> {
        if self.start_count >= MAX_STARTS_PER_TURN || self.queue.is_empty() {
            self.start_count = 0;
            return None;
        }
        self.start_count += 1;
        self.queue.pop_front()
    }
}
