//! Flow timers with a resolution of one millisecond, cancelled lazily.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;

use pumice_wire::Instant;

const TICK_MICROS: u64 = 1000;
/// Distant entries stay unsorted in blocks of this many ticks. Most are stale before their block
/// begins, and are then discarded together.
const BLOCK_TICKS: u64 = 16;
/// Beyond this many blocks, only the last block takes entries. Jittered refresh timers would otherwise
/// each search and grow one of thousands of blocks, none of them in the processor's cache.
const DENSE_BLOCK_COUNT: u64 = 256;
/// A search for a block reads this many from its likeliest position before it bisects all.
const MAX_SCANNED_BLOCK_COUNT: usize = 8;
/// The most entries of one `handle_timeout`. The deadline stays due while more remain, so a late
/// host reads the answers that would cancel them instead of resending for all of its flows.
const TURN_BUDGET: usize = 512;

/// The tick at which a flow has its live entry. Its other entries are stale.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Timer(u64);

impl Timer {
    pub const STOPPED: Self = Self(u64::MAX);

    /// Stops the timer and returns true if `entry` is its live entry.
    pub fn take_if_live(&mut self, entry: Self) -> bool {
        let is_live = *self == entry;
        if is_live {
            *self = Self::STOPPED;
        }
        is_live
    }
}

/// A timer's tick, and the index of its flow.
pub(crate) type Entry = (Timer, u32);

/// Two bits for each of 64 flow indexes.
#[derive(Clone, Copy, Debug, Default)]
struct FlowBits {
    /// The flow's latest deadline was finite.
    armed: u64,
    /// An entry was discarded without a visit, so the flow's [`Timer`] may name none.
    discarded: u64,
}

/// A deadline that moves later costs nothing: the flow is visited early and schedules itself again.
/// A flow that has no deadline left is not visited, which saves its cache misses.
#[derive(Debug, Default)]
pub(crate) struct TimerQueue {
    /// The earliest tick of an entry or the start of a block.
    next_tick: Option<u64>,
    /// The remaining entries of the block that has begun, the earliest last. Sorting them once is several times
    /// cheaper than a heap.
    sorted_entries: Vec<Entry>,
    /// The other entries before `near_limit`.
    near_entries: BinaryHeap<Reverse<Entry>>,
    near_limit: u64,
    /// The distant entries that fit no block.
    far_entries: BinaryHeap<Reverse<Entry>>,
    /// The other entries, by the first tick of their block, in order.
    blocks: VecDeque<(u64, Vec<Entry>)>,
    bits: Vec<FlowBits>,
}

impl TimerQueue {
    /// Ensures that the flow at `index` is visited within a tick after `deadline`, or earlier.
    /// `deadline` replaces the flow's previous one, and [`Instant::MAX`] stops its timer.
    #[inline]
    pub fn schedule(&mut self, timer: &mut Timer, index: u32, deadline: Instant) {
        let (bits, mask) = locate_bits(&mut self.bits, index);
        if deadline == Instant::MAX {
            bits.armed &= !mask;
            return;
        }
        bits.armed |= mask;
        let tick = deadline.as_micros().div_ceil(TICK_MICROS);
        if tick < timer.0 || bits.discarded & mask != 0 {
            bits.discarded &= !mask;
            *timer = Timer(tick);
            self.insert_entry((*timer, index));
        }
    }

    fn insert_entry(&mut self, entry @ (Timer(mut tick), _): Entry) {
        if tick < self.near_limit {
            self.near_entries.push(Reverse(entry));
        } else if tick >= self.near_limit + DENSE_BLOCK_COUNT * BLOCK_TICKS
            && self.blocks.back().is_some_and(|block| tick < block.0)
        {
            self.far_entries.push(Reverse(entry));
        } else {
            tick -= tick % BLOCK_TICKS;
            match self.find_block(tick) {
                Ok(position) => self.blocks[position].1.push(entry),
                Err(position) => self.blocks.insert(position, (tick, vec![entry])),
            }
        }
        self.next_tick = Some(self.next_tick.map_or(tick, |other| other.min(tick)));
    }

    /// Like a binary search. A busy host's first blocks are nearly consecutive, so it searches few of them.
    fn find_block(&self, first_tick: u64) -> Result<usize, usize> {
        let guess = (first_tick.saturating_sub(self.near_limit) / BLOCK_TICKS) as usize;
        let last_position = guess.min(self.blocks.len().saturating_sub(1));
        let mut positions = (0..=last_position).rev().take(MAX_SCANNED_BLOCK_COUNT);
        (positions.find(|&position| {
            (self.blocks.get(position)).is_some_and(|block| block.0 == first_tick)
        }))
        .map_or_else(
            || (self.blocks).binary_search_by_key(&first_tick, |block| block.0),
            Ok,
        )
    }

    #[inline]
    pub fn get_deadline(&self) -> Instant {
        self.next_tick.map_or(Instant::MAX, |tick| {
            Instant::from_micros(tick.saturating_mul(TICK_MICROS))
        })
    }

    /// Removes and returns the earliest entries that are due, at most [`TURN_BUDGET`] of them.
    pub fn pop_due(&mut self, now: Instant) -> Vec<Entry> {
        let (now_tick, mut entries) = (now.as_micros() / TICK_MICROS, Vec::new());
        while let Some(tick) = self.next_tick.filter(|&tick| tick <= now_tick)
            && entries.len() < TURN_BUDGET
        {
            let is_armed = |&(_, index): &Entry| {
                let (bits, mask) = locate_bits(&mut self.bits, index);
                bits.discarded |= !bits.armed & mask;
                bits.armed & mask != 0
            };
            let entry = match get_first_tick(&self.far_entries) == Some(tick) {
                true => self.far_entries.pop().map(|Reverse(entry)| entry),
                false => (self.sorted_entries)
                    .pop_if(|entry| self.near_entries.peek().is_none_or(|near| *entry <= near.0))
                    .or_else(|| self.near_entries.pop().map(|Reverse(entry)| entry)),
            };
            self.near_limit = self.near_limit.max(tick - tick % BLOCK_TICKS);
            if let Some(entry) = entry {
                entries.extend(Some(entry).filter(is_armed));
            } else if let Some((_, mut block)) = self.blocks.pop_front() {
                block.retain(is_armed);
                block.sort_unstable_by_key(|&(Timer(own_tick), index)| {
                    Reverse((own_tick - tick) << u32::BITS | u64::from(index))
                });
                (self.sorted_entries, self.near_limit) = (block, tick + BLOCK_TICKS);
            }
            self.next_tick = (get_first_tick(&self.near_entries).into_iter())
                .chain(self.sorted_entries.last().map(|(timer, _)| timer.0))
                .chain(self.blocks.front().map(|block| block.0))
                .chain(get_first_tick(&self.far_entries))
                .min();
        }
        entries
    }

    /// Those of `indexes` whose latest deadline is finite.
    pub fn iter_running(&self, indexes: Range<u32>) -> impl Iterator<Item = u32> {
        (indexes.start / u64::BITS..indexes.end.div_ceil(u64::BITS))
            .map_while(|word_index| Some((word_index, self.bits.get(word_index as usize)?)))
            .filter(|(_, bits)| bits.armed != 0)
            .flat_map(|(word_index, bits)| {
                let bit_indexes =
                    (0..u64::BITS).filter(|bit_index| bits.armed >> bit_index & 1 == 1);
                bit_indexes.map(move |bit_index| word_index * u64::BITS + bit_index)
            })
            .filter(move |index| indexes.contains(index))
    }
}

/// The word and the mask of the flow at `index`.
#[inline]
fn locate_bits(words: &mut Vec<FlowBits>, index: u32) -> (&mut FlowBits, u64) {
    let word_index = (index / u64::BITS) as usize;
    if words.len() <= word_index {
        words.resize(word_index + 1, FlowBits::default());
    }
    (&mut words[word_index], 1 << (index % u64::BITS))
}

fn get_first_tick(heap: &BinaryHeap<Reverse<Entry>>) -> Option<u64> {
    heap.peek().map(|Reverse((timer, _))| timer.0)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn every_deadline_is_visited_in_its_tick_and_no_stopped_timer_is() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut queue = TimerQueue::default();
        let mut flows = [(Timer::STOPPED, Instant::MAX); 100];
        let mut expired_count = 0;
        for millis in 0..20_000 {
            let index = random.random_range(0..if millis < 10_000 { 100 } else { 20 });
            let (timer, deadline) = &mut flows[index as usize];
            *deadline = match random.random_range(0..400) {
                delay @ ..300 => Instant::from_micros((millis + delay) * 1000),
                delay @ ..320 => Instant::from_micros((millis + 20 * delay) * 1000),
                _ => Instant::MAX,
            };
            queue.schedule(timer, index, *deadline);
            let now = Instant::from_micros(millis * 1000);
            for (entry, index) in queue.pop_due(now) {
                let (timer, deadline) = &mut flows[index as usize];
                if timer.take_if_live(entry) {
                    assert_ne!(*deadline, Instant::MAX, "at {millis} ms");
                    if *deadline == now {
                        *deadline = Instant::MAX;
                        expired_count += 1;
                    }
                    queue.schedule(timer, index, *deadline);
                }
            }
            let earliest = flows.iter().map(|flow| flow.1).min().unwrap();
            assert!(
                now < earliest && queue.get_deadline() <= earliest,
                "at {millis} ms"
            );
        }
        assert!(expired_count > 1000, "expired_count = {expired_count}");
    }
}
