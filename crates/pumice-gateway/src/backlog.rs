//! The missed packets that wait for a turn in which their recovery can start, and the requests that
//! must not overtake them.
//!
//! Reading and queueing a packet takes a fifth of the time of recovering its flow and forwarding the
//! reply. So a worker keeps its sockets empty in a storm, and cache hits do not wait behind misses.
//! If ACKs did, the flows already recovered would retransmit: see `journal/hits-first.md`.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::io::Read;
use std::net::SocketAddr;
use std::time::Duration;

use foldhash::fast::FixedState;
use hashbrown::HashSet;
use pumice_wire::{Instant, Packet};

use crate::recovery::Source;

/// About 10 ms of work, which a cache hit may wait. Fewer would leave the bundles of queries sparse.
const MAX_ENTRIES_PER_TURN: usize = 1024;
/// Anyone can send a request, so requests get only this fraction of the memory.
const REQUEST_SHARE_DIVISOR: usize = 4;
/// A copy that arrives this soon after its original has left the queue was sent before any reply
/// could arrive. It is half of TCP's least timeout, so the copy after it passes.
const DUPLICATE_WINDOW: Duration = Duration::from_millis(100);

/// What the bytes of an entry are, and where they came from.
#[derive(Clone, Copy)]
pub(crate) enum Content {
    /// An inner packet that has missed the cache.
    Miss(Source),
    /// A whole datagram, with an outside endpoint's SYN, probe or list request.
    Request(SocketAddr),
}

/// A queued packet or datagram, without its bytes.
#[derive(Clone, Copy)]
pub(crate) struct Entry {
    pub content: Content,
    pub arrived_at: Instant,
    digest: u64,
    length: u32,
}

/// What grows in a storm and is released after it.
#[derive(Default)]
struct Storage {
    entries: VecDeque<Entry>,
    bytes: VecDeque<u8>,
    /// Of the bytes of everything in `entries` and in `expirations`.
    digests: HashSet<u64>,
    /// The digests of the entries that have left the queue, each with the end of its window.
    expirations: VecDeque<(Instant, u64)>,
}

pub(crate) struct Backlog {
    storage: Storage,
    max_bytes: usize,
    hasher: FixedState,
    /// The part of the used memory that requests take.
    request_bytes: usize,
    /// The misses and requests handled in this turn.
    handled_count: usize,
}

impl Backlog {
    pub fn new(max_bytes: usize, seed: u64) -> Self {
        Self {
            storage: Storage::default(),
            max_bytes,
            hasher: FixedState::with_seed(seed),
            request_bytes: 0,
            handled_count: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.storage.entries.len()
    }

    pub fn get_used_bytes(&self) -> usize {
        self.storage.bytes.len() + self.len() * size_of::<Entry>()
    }

    /// When the oldest entry arrived.
    pub fn get_oldest_time(&self) -> Option<Instant> {
        Some(self.storage.entries.front()?.arrived_at)
    }

    /// When the next turn is due: at once for an entry, or else to release the memory.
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
            && digests.contains(&self.hasher.hash_one((source.address, packet.as_bytes())))
    }

    /// Counts a new miss as handled, if this turn's budget allows it and the queue is empty.
    pub fn try_bypass(&mut self) -> bool {
        let is_within_budget = self.len() == 0 && self.handled_count < MAX_ENTRIES_PER_TURN;
        self.handled_count += usize::from(is_within_budget);
        is_within_budget
    }

    /// Queues `bytes`, and returns whether there was memory for them.
    pub fn push(&mut self, now: Instant, content: Content, bytes: &[u8]) -> bool {
        let size = size_of::<Entry>() + bytes.len();
        let (address, request_bytes) = match content {
            Content::Miss(source) => (source.address, self.request_bytes),
            Content::Request(address) => (address, self.request_bytes + size),
        };
        if self.get_used_bytes() + size > self.max_bytes
            || request_bytes > self.max_bytes / REQUEST_SHARE_DIVISOR
        {
            return false;
        }
        self.request_bytes = request_bytes;
        let digest = self.hasher.hash_one((address, bytes));
        self.storage.digests.insert(digest);
        self.storage.bytes.extend(bytes);
        self.storage.entries.push_back(Entry {
            content,
            arrived_at: now,
            digest,
            length: bytes.len() as u32,
        });
        true
    }

    /// Takes the oldest entry if this turn's budget allows it, and replaces `bytes` with its own.
    pub fn pop(&mut self, now: Instant, bytes: &mut Vec<u8>) -> Option<Entry> {
        let is_within_budget = self.handled_count < MAX_ENTRIES_PER_TURN;
        let entry = self.storage.entries.pop_front_if(|_| is_within_budget)?;
        self.handled_count += 1;
        (self.storage.expirations).push_back((now + DUPLICATE_WINDOW, entry.digest));
        bytes.resize(entry.length as usize, 0);
        self.storage.bytes.read_exact(bytes).ok()?;
        if let Content::Request(_) = entry.content {
            self.request_bytes -= size_of::<Entry>() + bytes.len();
        }
        Some(entry)
    }

    pub fn finish_turn(&mut self, now: Instant) {
        self.handled_count = 0;
        let storage = &mut self.storage;
        while let Some((_, digest)) = storage.expirations.pop_front_if(|(end, _)| *end <= now) {
            storage.digests.remove(&digest);
            if storage.expirations.is_empty() && storage.entries.is_empty() {
                *storage = Storage::default();
            }
        }
    }
}
