//! One worker's recoveries in progress: their limits, held packets and timers.

mod held_packets;
mod quota;
mod state;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::hash::BuildHasher;
use std::time::Duration;

use arrayvec::ArrayVec;
use foldhash::fast::FixedState;
use hashbrown::{HashSet, HashTable};
use pumice_memory::prefetch::{BATCH_LENGTH, prefetch_value};
use pumice_wire::{EndpointId, Instant, Packet, SessionId};
use slab::Slab;

use self::held_packets::{BLOCK_SIZE, HeldPackets, PacketQueue};
use self::quota::{Accounts, Quota};
pub(crate) use self::state::{HolderAnswer, Phase, Purpose, Recovery, SenderCopy, Source};
use crate::DropReason;

/// One recovery for each direction, and one for each end's denial. Only forged frames cause more, and those
/// are dropped.
const MAX_RECOVERIES_PER_SESSION: usize = 4;
/// About 190 full segments. TCP retransmits what a session sends beyond it.
const MAX_BLOCKS_PER_RECOVERY: u32 = 2048;
/// New connections are refused from this fill level on. One holder alone stays below it.
const SHEDDING_PERCENT: usize = 90;
/// A spoofed sender never answers, so only this part of the table may wait for senders. Beyond it
/// the oldest wait ends: a real sender answers within a round trip, or else retransmits.
const SENDER_WAIT_PERCENT: usize = 25;
/// The memory of a storm is released once no recovery has started for this long.
const RELEASE_DELAY: Duration = Duration::from_secs(10);

/// Names a recovery, and nothing once that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RecoveryId {
    index: u32,
    serial: u32,
}

/// A packet that is held without a recovery, and counts against the limits as if it had one.
pub(crate) struct ParkedPacket {
    accounts: Accounts,
    blocks: PacketQueue,
}

/// What grows in a storm and is released after it.
#[derive(Default)]
struct Storage {
    recoveries: Slab<Recovery>,
    index: HashTable<(SessionId, RecoveryId)>,
    /// An item is stale unless it has its recovery's `deadline`.
    timers: BinaryHeap<Reverse<(Instant, RecoveryId)>>,
    /// The latest recoveries that asked their sender, oldest first. They may have ended since.
    sender_waits: VecDeque<RecoveryId>,
    /// Hashes of the sessions that a holder has denied. It is emptied at the recovery limit.
    denials: HashSet<u64>,
    held_packets: HeldPackets,
    release_at: Option<Instant>,
}

pub(crate) struct RecoveryTable {
    storage: Storage,
    recovery_quota: Quota,
    block_quota: Quota,
    hasher: FixedState,
    next_serial: u32,
}

impl RecoveryTable {
    pub fn new(max_recovery_count: usize, max_held_bytes: usize, seed: u64) -> Self {
        Self {
            storage: Storage::default(),
            recovery_quota: Quota::new(max_recovery_count),
            block_quota: Quota::new(max_held_bytes / BLOCK_SIZE),
            hasher: FixedState::with_seed(seed),
            next_serial: 0,
        }
    }

    /// The recoveries in progress, and the parked packets.
    pub fn len(&self) -> usize {
        self.recovery_quota.total_usage
    }

    pub fn is_nearly_full(&self) -> bool {
        self.len() * 100 >= self.recovery_quota.limit * SHEDDING_PERCENT
    }

    pub fn get_held_packets(&self) -> &HeldPackets {
        &self.storage.held_packets
    }

    pub fn park_packet(
        &mut self,
        holder_id: EndpointId,
        source: &Source,
        packet: &Packet<'_>,
    ) -> Result<ParkedPacket, DropReason> {
        let accounts = self.get_accounts(holder_id, source);
        let block_count = HeldPackets::count_blocks(packet.as_bytes());
        if !self.recovery_quota.try_charge(accounts, 1) {
            return Err(DropReason::RecoveryFull);
        }
        if !self.block_quota.try_charge(accounts, block_count) {
            self.recovery_quota.refund(accounts, 1);
            return Err(DropReason::HoldFull);
        }
        let mut blocks = PacketQueue::default();
        (self.storage.held_packets).push(&mut blocks, packet.as_bytes());
        Ok(ParkedPacket { accounts, blocks })
    }

    /// Starts to load `packet`.
    pub fn prefetch_packet(&self, packet: &ParkedPacket) {
        self.storage.held_packets.prefetch_queue(&packet.blocks);
    }

    /// Moves `packet` to the end of `output`.
    pub fn unpark_packet(&mut self, mut packet: ParkedPacket, output: &mut Vec<u8>) {
        self.refund_quotas(packet.accounts, &packet.blocks);
        self.storage.held_packets.pop(&mut packet.blocks, output);
    }

    fn refund_quotas(&mut self, accounts: Accounts, packets: &PacketQueue) {
        self.recovery_quota.refund(accounts, 1);
        self.block_quota.refund(accounts, packets.block_count);
    }

    fn get_accounts(&self, holder_id: EndpointId, source: &Source) -> Accounts {
        Accounts::new(
            self.hasher.hash_one(holder_id),
            self.hasher.hash_one(source.address),
        )
    }

    /// Starts to load the recoveries of `session_ids`, and their packets.
    pub fn prefetch_recoveries(&self, session_ids: &[SessionId]) {
        let Storage {
            recoveries,
            held_packets,
            ..
        } = &self.storage;
        let ids = (session_ids.iter().filter(|_| !recoveries.is_empty()))
            .filter_map(|&id| self.find(id).pop());
        let batch: ArrayVec<_, BATCH_LENGTH> =
            ids.map(|id| &recoveries[id.index as usize]).collect();
        batch.iter().copied().for_each(prefetch_value);
        (batch.iter()).for_each(|recovery| held_packets.prefetch_queue(&recovery.packets));
    }

    pub fn get_mut(&mut self, id: RecoveryId) -> Option<&mut Recovery> {
        get_recovery(&mut self.storage.recoveries, id)
    }

    /// The recoveries of `session_id`, in an order that depends only on earlier calls.
    pub fn find(&self, session_id: SessionId) -> ArrayVec<RecoveryId, MAX_RECOVERIES_PER_SESSION> {
        (self
            .storage
            .index
            .iter_hash(self.hasher.hash_one(session_id)))
        .filter(|(other, _)| *other == session_id)
        .map(|&(_, id)| id)
        .take(MAX_RECOVERIES_PER_SESSION)
        .collect()
    }

    #[inline]
    pub fn contains(&self, session_id: SessionId) -> bool {
        !self.storage.index.is_empty() && !self.find(session_id).is_empty()
    }

    /// Starts a recovery without a timer. `holder_id` is 0 for every holder outside the directory.
    pub fn insert(
        &mut self,
        started_at: Instant,
        purpose: Purpose,
        source: Source,
        holder_id: EndpointId,
    ) -> Result<RecoveryId, DropReason> {
        let session_id = purpose.get_session_id();
        let (hasher, accounts) = (&self.hasher, self.get_accounts(holder_id, &source));
        if self.find(session_id).is_full() || !self.recovery_quota.try_charge(accounts, 1) {
            return Err(DropReason::RecoveryFull);
        }
        let serial = self.next_serial;
        self.next_serial = serial.wrapping_add(1);
        let index = self.storage.recoveries.insert(Recovery {
            purpose,
            source,
            started_at,
            last_segment: None,
            slot: None,
            notified_at: None,
            holder_answer: None,
            sender_copy: None,
            is_key_unknown: false,
            expects_answer: false,
            reply_budget: 0,
            packets: PacketQueue::default(),
            phase: Phase::New,
            phase_started_at: started_at,
            blocked_at: Instant::MAX,
            query_count: 0,
            queried_at: started_at,
            deadline: Instant::MAX,
            serial,
            accounts,
        }) as u32;
        let id = RecoveryId { index, serial };
        let rehash = |(session_id, _): &_| hasher.hash_one(session_id);
        (self.storage.index).insert_unique(hasher.hash_one(session_id), (session_id, id), rehash);
        self.storage.release_at = Some(started_at + RELEASE_DELAY);
        Ok(id)
    }

    /// Ends a recovery. The caller empties its `packets` with [`Self::pop_packet`].
    pub fn remove(&mut self, id: RecoveryId) -> Option<Recovery> {
        self.get_mut(id)?;
        let recovery = self.storage.recoveries.remove(id.index as usize);
        let hash = self.hasher.hash_one(recovery.purpose.get_session_id());
        if let Ok(entry) = self
            .storage
            .index
            .find_entry(hash, |&(_, other)| other == id)
        {
            entry.remove();
        }
        self.refund_quotas(recovery.accounts, &recovery.packets);
        Some(recovery)
    }

    pub fn hold_packet(&mut self, id: RecoveryId, packet: &Packet<'_>) -> Result<(), DropReason> {
        let Storage {
            recoveries,
            held_packets,
            ..
        } = &mut self.storage;
        let recovery = get_recovery(recoveries, id).ok_or(DropReason::RecoveryFailed)?;
        // A repeated segment would draw a second reply. A repeated ACK signals loss, so it is held.
        let segment = (!packet.payload.is_empty())
            .then(|| (packet.get_sequence(), packet.payload.len() as u16));
        if segment.is_some() && segment == recovery.last_segment {
            return Err(DropReason::SpuriousRetransmission);
        }
        let block_count = HeldPackets::count_blocks(packet.as_bytes());
        if recovery.packets.block_count + block_count > MAX_BLOCKS_PER_RECOVERY
            || !self.block_quota.try_charge(recovery.accounts, block_count)
        {
            return Err(DropReason::HoldFull);
        }
        held_packets.push(&mut recovery.packets, packet.as_bytes());
        recovery.last_segment = segment.or(recovery.last_segment);
        Ok(())
    }

    /// Appends the oldest packet of a removed recovery to `output`. Returns whether there was one.
    pub fn pop_packet(&mut self, recovery: &mut Recovery, output: &mut Vec<u8>) -> bool {
        self.storage.held_packets.pop(&mut recovery.packets, output)
    }

    /// Notes that `holder_id` does not have `session_id`.
    pub fn record_denial(&mut self, now: Instant, holder_id: EndpointId, session_id: SessionId) {
        self.storage.release_at.get_or_insert(now + RELEASE_DELAY);
        if self.storage.denials.len() >= self.recovery_quota.limit {
            self.storage.denials.clear();
        }
        self.storage
            .denials
            .insert(self.hasher.hash_one((holder_id, session_id)));
    }

    /// Notes that `holder_id` has `session_id` after all: another process had sent the denial.
    pub fn clear_denial(&mut self, holder_id: EndpointId, session_id: SessionId) {
        if !self.storage.denials.is_empty() {
            (self.storage.denials).remove(&self.hasher.hash_one((holder_id, session_id)));
        }
    }

    /// Whether `holder_id` has recently denied `session_id`. This is a hint, and no evidence.
    pub fn was_denied(&self, holder_id: EndpointId, session_id: SessionId) -> bool {
        let denials = &self.storage.denials;
        !denials.is_empty() && denials.contains(&self.hasher.hash_one((holder_id, session_id)))
    }

    /// Notes that `id` starts to wait for its sender. Returns the recovery that must end for it.
    pub fn enqueue_sender_wait(&mut self, id: RecoveryId) -> Option<RecoveryId> {
        let limit = (self.recovery_quota.limit * SENDER_WAIT_PERCENT).div_ceil(100);
        let waits = &mut self.storage.sender_waits;
        waits.push_back(id);
        let oldest_id = (waits.len() > limit).then(|| waits.pop_front())??;
        let phase = self.get_mut(oldest_id)?.phase;
        matches!(phase, Phase::AskingSender | Phase::AwaitingProof { .. }).then_some(oldest_id)
    }

    pub fn set_timer(&mut self, id: RecoveryId, deadline: Instant) {
        if let Some(recovery) = self.get_mut(id) {
            recovery.deadline = deadline;
            self.storage.timers.push(Reverse((deadline, id)));
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        match self.storage.timers.peek() {
            Some(&Reverse((deadline, _))) if !self.storage.recoveries.is_empty() => Some(deadline),
            _ => self.storage.release_at.filter(|_| self.len() == 0),
        }
    }

    /// Takes one recovery whose timer is due.
    pub fn poll_expired(&mut self, now: Instant) -> Option<RecoveryId> {
        self.discard_stale_timers();
        if self.len() == 0
            && self
                .storage
                .release_at
                .is_some_and(|instant| instant <= now)
        {
            self.storage = Storage::default();
        }
        let &Reverse((deadline, id)) = self.storage.timers.peek()?;
        (deadline <= now).then(|| self.storage.timers.pop())?;
        Some(id)
    }

    /// Makes [`Self::get_deadline`] exact, so that answered queries cause no wake-ups.
    pub fn discard_stale_timers(&mut self) {
        if self.storage.recoveries.is_empty() {
            self.storage.timers.clear();
        }
        while let Some(&Reverse((deadline, id))) = self.storage.timers.peek()
            && self
                .get_mut(id)
                .is_none_or(|recovery| recovery.deadline != deadline)
        {
            self.storage.timers.pop();
        }
    }
}

fn get_recovery(recoveries: &mut Slab<Recovery>, id: RecoveryId) -> Option<&mut Recovery> {
    (recoveries.get_mut(id.index as usize)).filter(|recovery| recovery.serial == id.serial)
}
