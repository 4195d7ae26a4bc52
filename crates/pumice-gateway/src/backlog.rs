//! The missed packets that wait for a turn in which their recovery can start.
//!
//! Reading and queueing a packet takes a fifth of the time of recovering its flow and forwarding the
//! reply. So a worker keeps its sockets empty in a storm, and cache hits do not wait behind misses.
//! If ACKs did, the flows already recovered would retransmit: see `journal/hits-first.md`.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::io::Read;
use std::time::Duration;

use foldhash::fast::FixedState;
use hashbrown::HashSet;
use pumice_wire::{Instant, Packet};

use crate::DropReason;
use crate::recovery::Source;

/// About 10 ms of work, which a cache hit may wait. Fewer would leave the bundles of queries sparse.
const MAX_MISSES_PER_TURN: usize = 1024;
/// A copy that arrives this soon after its original has left the queue was sent before any reply
/// could arrive. It is half of TCP's least timeout, so the copy after it passes.
const DUPLICATE_WINDOW: Duration = Duration::from_millis(100);

/// A queued packet, without its bytes.
#[derive(Clone, Copy)]
pub(crate) struct Miss {
    pub source: Source,
    pub missed_at: Instant,
    digest: u64,
    length: u32,
}

/// What grows in a storm and is released after it.
#[derive(Default)]
struct Storage {
    misses: VecDeque<Miss>,
    bytes: VecDeque<u8>,
    /// Of the packets in `misses` and in `expirations`.
    digests: HashSet<u64>,
    /// The digests of the packets that have left the queue, each with the end of its window.
    expirations: VecDeque<(Instant, u64)>,
}

pub(crate) struct Backlog {
    storage: Storage,
    max_bytes: usize,
    hasher: FixedState,
    /// The misses handled in this turn.
    handled_count: usize,
}

impl Backlog {
    pub fn new(max_bytes: usize, seed: u64) -> Self {
        Self {
            storage: Storage::default(),
            max_bytes,
            hasher: FixedState::with_seed(seed),
            handled_count: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.storage.misses.len()
    }

    pub fn get_used_bytes(&self) -> usize {
        self.storage.bytes.len() + self.len() * size_of::<Miss>()
    }

    /// When the oldest queued packet arrived.
    pub fn get_oldest_time(&self) -> Option<Instant> {
        Some(self.storage.misses.front()?.missed_at)
    }

    /// When the next turn is due: at once for a queued packet, or else to release the memory.
    pub fn get_deadline(&self) -> Option<Instant> {
        (self.get_oldest_time()).or_else(|| Some(self.storage.expirations.back()?.0))
    }

    /// Whether `packet` repeats one that is queued or has just left, and so would only draw a second
    /// reply. One without payload never does, since duplicate ACKs signal loss.
    #[inline]
    pub fn is_duplicate(&self, source: &Source, packet: &Packet<'_>) -> bool {
        let digests = &self.storage.digests;
        !digests.is_empty()
            && !packet.payload.is_empty()
            && digests.contains(&self.compute_digest(source, packet.as_bytes()))
    }

    fn compute_digest(&self, source: &Source, packet: &[u8]) -> u64 {
        self.hasher.hash_one((source.address, packet))
    }

    /// Counts a new miss as handled, if this turn has room for it and no earlier one is queued.
    pub fn try_bypass(&mut self) -> bool {
        let has_room = self.len() == 0 && self.handled_count < MAX_MISSES_PER_TURN;
        self.handled_count += usize::from(has_room);
        has_room
    }

    /// Queues `packet`, or drops it if the queue is full.
    pub fn push(&mut self, now: Instant, source: &Source, packet: &[u8]) -> Result<(), DropReason> {
        if self.get_used_bytes() + size_of::<Miss>() + packet.len() > self.max_bytes {
            return Err(DropReason::HoldFull);
        }
        let digest = self.compute_digest(source, packet);
        self.storage.digests.insert(digest);
        self.storage.bytes.extend(packet);
        self.storage.misses.push_back(Miss {
            source: *source,
            missed_at: now,
            digest,
            length: packet.len() as u32,
        });
        Ok(())
    }

    /// Takes the oldest packet if this turn has room for it, and replaces `packet` with its bytes.
    pub fn pop(&mut self, now: Instant, packet: &mut Vec<u8>) -> Option<Miss> {
        let has_room = self.handled_count < MAX_MISSES_PER_TURN;
        let miss = self.storage.misses.pop_front_if(|_| has_room)?;
        self.handled_count += 1;
        (self.storage.expirations).push_back((now + DUPLICATE_WINDOW, miss.digest));
        packet.resize(miss.length as usize, 0);
        self.storage.bytes.read_exact(packet).ok()?;
        Some(miss)
    }

    pub fn finish_turn(&mut self, now: Instant) {
        self.handled_count = 0;
        let storage = &mut self.storage;
        while let Some((_, digest)) = storage.expirations.pop_front_if(|(end, _)| *end <= now) {
            storage.digests.remove(&digest);
            if storage.expirations.is_empty() && storage.misses.is_empty() {
                *storage = Storage::default();
            }
        }
    }
}
