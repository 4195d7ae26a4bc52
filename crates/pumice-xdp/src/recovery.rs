//! The table in which the program recovers flows, beside one worker's cache.
//!
//! The program never writes that cache. It keeps a recovered entry here, and forwards by it until
//! the worker has adopted it. The worker also takes every packet whose answer the program missed.
//!
//! ```text
//! Vacant --miss--> Parked --Backup--> Recovered --worker--> Vacant
//!    |               '--worker--> Vacant   ^
//!    '-----------attached Backup-----------'
//! ```
//!
//! A claim takes a plain peer's packet from Parked to Vacant. Each arrow but the one from Recovered passes through [`Phase::Locked`], which one compare-and-swap acquires. Nobody waits for a lock.

use core::cell::UnsafeCell;
use core::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};

use pumice_wire::ZONE_CYCLE_LENGTH;

use crate::slot::AtomicU64;
use crate::{Ipv4FlowEntry, RingHeader, Slot, WideFlowEntry, get_first_index};

/// 16 ms of recoveries at one core's rate. A miss whose bucket is full waits in the worker's queue.
pub const RECOVERY_SLOT_COUNT: usize = BUCKET_COUNT * WAY_COUNT;
/// A longer datagram goes to the worker.
pub const MAX_PARKED_LENGTH: usize = 544;
const BUCKET_COUNT: usize = 512;
/// The states of a bucket are one cache line.
const WAY_COUNT: usize = 8;
/// Holders share this many query windows, by a hash of their identifiers.
const WINDOW_COUNT: usize = 1024;
/// One permit allows far fewer claims.
const CLAIM_COUNT_BITS: u32 = 22;
const PHASE_MASK: u64 = 3;

/// Beside the table of its sessions, a lane has this many for plain peers. Their retransmissions cannot be
/// delayed, so all that a storm puts in the receive queue of a saturated core should have a slot.
pub const PLAIN_SHARD_COUNT: u32 = 4;

/// The one of a lane's tables for plain peers that has the slot of `lookup_id`.
#[inline(always)]
pub const fn select_plain_shard(lookup_id: u64) -> u32 {
    (lookup_id >> 2) as u32 % PLAIN_SHARD_COUNT
}

/// The index among all tables of `shard` of `lane`. Those of sessions come first.
#[inline(always)]
pub const fn get_plain_table_index(worker_count: u32, lane: u8, shard: u32) -> u32 {
    worker_count + lane as u32 * PLAIN_SHARD_COUNT + shard
}

/// The low bits of a slot's state. The others are those of its session id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// The slot has nothing, and its whole state is 0.
    Vacant,
    /// One thread is changing the slot.
    Locked,
    /// The slot has a datagram, and its holder has been queried.
    Parked,
    /// The slot has an entry.
    Recovered,
}

impl Phase {
    #[inline(always)]
    const fn to_state(self, session_id: u64) -> u64 {
        match self {
            Self::Vacant => 0,
            _ => session_id & !PHASE_MASK | self as u64,
        }
    }
}

/// A datagram of one packet that waits for its backup, or a plain peer's IP packet that waits for a claim.
#[repr(C)]
pub struct ParkedDatagram {
    /// Its underlay source, or [`RingHeader::PLAIN`].
    pub source: RingHeader,
    /// The endpoint that was queried.
    pub holder_id: u32,
    /// Its length.
    pub length: u32,
    /// The datagram, and then stale bytes.
    pub bytes: [u8; MAX_PARKED_LENGTH],
}

/// One recovery. At most one of the entries has a key.
#[repr(C, align(64))]
pub struct RecoverySlot {
    /// The entry, if all addresses of the flow are IPv4.
    pub ipv4_entry: Slot<Ipv4FlowEntry>,
    /// While parked, the time of the query. Once recovered, the time since the miss. In nanoseconds.
    pub time_nanos: AtomicU64,
    datagram: UnsafeCell<ParkedDatagram>,
    /// The entry of any other flow.
    pub wide_entry: Slot<WideFlowEntry>,
}

/// The recoveries of one lane. Shared memory holds the only instances.
#[repr(C)]
pub struct RecoveryTable {
    states: [AtomicU64; RECOVERY_SLOT_COUNT],
    /// The parked datagrams of the holders of each window.
    query_counts: [AtomicU64; WINDOW_COUNT],
    /// The program starts recoveries until this time, in nanoseconds of `CLOCK_MONOTONIC`. The
    /// worker extends it only while it polls the table and has no deep queue of its own.
    pub permit_end_nanos: AtomicU64,
    /// The bits of the `CandidateClass` that the program asks first about a plain client's segment.
    pub class_bits: AtomicU64,
    /// The `ZoneCursor` of that class.
    pub zone_cursor: AtomicU64,
    _padding: [u64; 5],
    /// See [`Self::record_claim`].
    claims: AtomicU64,
    /// Those of them that followed a denial, by the index of their `ZoneCursor`.
    pub later_claims: [AtomicU64; ZONE_CYCLE_LENGTH],
    slots: [[RecoverySlot; BUCKET_COUNT]; WAY_COUNT],
}

// SAFETY: only the owner of a slot's lock accesses its datagram, and the rest is atomic.
unsafe impl Sync for RecoveryTable {}

impl RecoveryTable {
    /// The index of a slot in the bucket of `session_id` that has `phase` for that session.
    #[inline(always)]
    pub fn find_index(&self, session_id: u64, phase: Phase) -> Option<usize> {
        let bucket = get_first_index(session_id, BUCKET_COUNT as u32) as usize;
        let states: &[_; WAY_COUNT] = &self.states.as_chunks().0[bucket];
        let expected_state = phase.to_state(session_id);
        let way = (states.iter()).position(|state| state.load(Relaxed) == expected_state)?;
        #[cfg(target_arch = "bpf")]
        let way = crate::program::erase_bounds(way);
        Some(bucket * WAY_COUNT + way)
    }

    /// Whether any slot may be in use for `session_id`. It is faster than two calls of [`Self::find_index`].
    #[inline]
    pub fn has_session(&self, session_id: u64) -> bool {
        let bucket = get_first_index(session_id, BUCKET_COUNT as u32) as usize;
        let states: &[_; WAY_COUNT] = &self.states.as_chunks().0[bucket];
        (states.iter()).fold(false, |is_found, state| {
            is_found | (state.load(Relaxed) ^ session_id <= PHASE_MASK)
        })
    }

    /// Vacates the slot at `index`, which has [`Phase::Recovered`]. Only the worker changes such a slot, so it needs no lock.
    #[inline]
    pub fn clear_entry(&self, index: usize) {
        let slot = self.get_slot(index);
        match slot.ipv4_entry.get_key() {
            0 => slot.wide_entry.clear(),
            _ => slot.ipv4_entry.clear(),
        }
        self.states[index].store(0, Release);
    }

    /// The slot at `index`. The slots of one way are adjacent, so a light load touches few pages.
    #[inline(always)]
    pub fn get_slot(&self, index: usize) -> &RecoverySlot {
        &self.slots[index % WAY_COUNT][index / WAY_COUNT % BUCKET_COUNT]
    }

    /// The number of parked datagrams in the window of `holder_id`.
    #[inline(always)]
    pub fn get_query_count(&self, holder_id: u32) -> &AtomicU64 {
        &self.query_counts[get_first_index(holder_id.into(), WINDOW_COUNT as u32) as usize]
    }

    /// Counts a plain flow that was recovered in `latency_micros`, which is below 2^20. Such a flow's slot becomes
    /// vacant at once, so that a storm does not wait for the worker.
    #[inline(always)]
    pub fn record_claim(&self, latency_micros: u64) {
        self.claims
            .fetch_add(latency_micros << CLAIM_COUNT_BITS | 1, Relaxed);
    }

    /// The calls of [`Self::record_claim`] since the last call of this, and the sum of their latencies.
    pub fn take_claims(&self) -> (u64, u64) {
        let claims = self.claims.swap(0, Relaxed);
        (claims % (1 << CLAIM_COUNT_BITS), claims >> CLAIM_COUNT_BITS)
    }

    /// Locks the slot that [`Self::find_index`] finds.
    #[inline(always)]
    pub fn lock_slot(&self, session_id: u64, phase: Phase) -> Option<SlotLock<'_>> {
        self.lock_index(self.find_index(session_id, phase)?, session_id, phase)
    }

    /// Locks the slot at `index`, if it has `phase` for `session_id`.
    #[inline(always)]
    pub fn lock_index(&self, index: usize, session_id: u64, phase: Phase) -> Option<SlotLock<'_>> {
        let state = &self.states[index % RECOVERY_SLOT_COUNT];
        let (old, new) = (
            phase.to_state(session_id),
            Phase::Locked.to_state(session_id),
        );
        state.compare_exchange(old, new, AcqRel, Relaxed).ok()?;
        Some(SlotLock {
            state,
            slot: self.get_slot(index),
        })
    }

    /// The index and the phase of each slot that is not vacant, and its session id but for two bits.
    pub fn iter_used_slots(&self) -> impl Iterator<Item = (usize, Phase, u64)> {
        const PHASES: [Phase; 4] = [
            Phase::Vacant,
            Phase::Locked,
            Phase::Parked,
            Phase::Recovered,
        ];
        (self
            .states
            .iter()
            .map(|state| state.load(Acquire))
            .enumerate())
        .filter(|&(_, state)| state != 0)
        .map(|(index, state)| {
            (
                index,
                PHASES[(state & PHASE_MASK) as usize],
                state & !PHASE_MASK,
            )
        })
    }
}

/// A slot in [`Phase::Locked`].
#[must_use]
pub struct SlotLock<'a> {
    state: &'a AtomicU64,
    /// The slot.
    pub slot: &'a RecoverySlot,
}

impl SlotLock<'_> {
    /// The slot's datagram, which is stale unless the slot was parked.
    #[inline(always)]
    pub fn get_datagram(&mut self) -> &mut ParkedDatagram {
        // SAFETY: the lock is exclusive, and any bits are a valid `ParkedDatagram`.
        unsafe { &mut *self.slot.datagram.get() }
    }

    /// Gives the slot `phase`.
    #[inline(always)]
    pub fn unlock(self, phase: Phase) {
        let state = phase.to_state(self.state.load(Relaxed));
        // A plain store does not wait for the slot's cache lines, but BPF has no ordered one.
        match cfg!(target_arch = "bpf") {
            true => _ = self.state.swap(state, AcqRel),
            false => self.state.store(state, Release),
        }
    }
}
