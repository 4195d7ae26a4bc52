//! The misses that wait for a slot of the recovery table, as raw datagrams in the order of arrival.
//!
//! A storm arrives several times faster than it is recovered, and the rings are short. So a miss
//! costs only one copy until its turn comes. `journal/miss-queue.md` has the figures.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use pumice_io::{ReceiveBatch, read_clock};
use pumice_wire::Instant;

/// Once a miss has waited this long, new connections get a bounded share of the worker.
const BACKLOG_DELAY: Duration = Duration::from_millis(100);
/// The sender of a miss that has waited this long gets `Queued`, before it probes the gateways at 1.1 to 1.6 s.
/// A notice costs the gateway more than a resend does, so an earlier one would only lengthen the queue.
const NOTICE_DELAY: Duration = Duration::from_millis(900);
/// A miss that will be served within this time is mostly answered before those probes, and gets no notice.
const MIN_REPORTED_WAIT: Duration = Duration::from_millis(500);
/// Datagrams share allocations of this size, since glibc grows a thread's heap with one system call for each.
const BLOCK_BYTES: usize = 64 << 10;

/// One of the program's rings, and the misses that have been taken from it.
pub(in crate::runtime) struct ReceiveRing {
    ring: pumice_io::xdp::ReceiveRing,
    pub(super) misses: MissQueue,
}

impl ReceiveRing {
    /// The queued misses take at most `max_bytes`. Further ones are received like other datagrams.
    pub(super) fn new(ring: pumice_io::xdp::ReceiveRing, max_bytes: usize) -> Self {
        Self {
            ring,
            misses: MissQueue::new(max_bytes),
        }
    }

    /// Like [`ReceiveBatch::receive`], but queues the misses.
    pub fn receive(&mut self, batch: &mut ReceiveBatch) -> usize {
        let mut now = None;
        self.ring.receive(batch, |source, datagram| {
            (self.misses).push_miss(*now.get_or_insert_with(read_clock), source, datagram)
        })
    }

    /// Empties the ring. The queued misses stay, since none is a plain flow's.
    pub fn discard_records(&mut self) {
        self.ring.discard_records();
    }

    pub fn get_miss_count(&self) -> usize {
        self.misses.len()
    }

    /// Whether the oldest miss has waited so long that new connections should too.
    pub fn is_behind(&self, now: Instant) -> bool {
        (self.misses.misses.front()).is_some_and(|miss| now - miss.arrived_at >= BACKLOG_DELAY)
    }
}

impl AsFd for ReceiveRing {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.ring.as_fd()
    }
}

pub(super) struct Miss {
    pub source: SocketAddr,
    pub arrived_at: Instant,
    pub datagram: Bytes,
}

pub(super) struct MissQueue {
    misses: VecDeque<Miss>,
    /// The unused rest of the newest allocation.
    block: BytesMut,
    /// The misses since [`Self::take_arrival_count`].
    arrival_count: usize,
    /// The memory that further misses may take.
    free_bytes: usize,
    /// The misses at the front that [`Self::poll_notice`] has passed.
    notified_count: usize,
    /// When the queue was last empty, and the misses that have left it since.
    backlog: (Instant, u32),
}

impl MissQueue {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            misses: VecDeque::new(),
            block: BytesMut::new(),
            arrival_count: 0,
            free_bytes: max_bytes,
            notified_count: 0,
            backlog: (Instant::ZERO, 0),
        }
    }

    pub fn len(&self) -> usize {
        self.misses.len()
    }

    /// The misses that were appended since the last call.
    pub fn take_arrival_count(&mut self) -> usize {
        std::mem::take(&mut self.arrival_count)
    }

    pub fn iter_misses(&self, range: Range<usize>) -> impl Iterator<Item = &Miss> {
        self.misses.range(range)
    }

    /// Appends a miss, and returns whether it fitted.
    #[inline]
    pub fn push_miss(&mut self, now: Instant, source: SocketAddr, datagram: &[u8]) -> bool {
        let Some(free_bytes) = self.free_bytes.checked_sub(count_bytes(datagram)) else {
            return false;
        };
        if self.misses.is_empty() {
            self.backlog = (now, 0);
        }
        if self.block.capacity() < datagram.len() {
            self.block = BytesMut::with_capacity(BLOCK_BYTES);
        }
        self.block.extend_from_slice(datagram);
        self.free_bytes = free_bytes;
        self.arrival_count += 1;
        self.misses.push_back(Miss {
            source,
            arrived_at: now,
            datagram: self.block.split().freeze(),
        });
        true
    }

    /// Offers `serve_miss` the misses at the indexes of `range`, and removes those that it accepts.
    /// Returns their number.
    pub fn serve_misses(
        &mut self,
        range: Range<usize>,
        mut serve_miss: impl FnMut(&Miss) -> bool,
    ) -> usize {
        let mut kept_end = range.start;
        for index in range.clone() {
            if !serve_miss(&self.misses[index]) {
                self.misses.swap(kept_end, index);
                kept_end += 1;
            }
        }
        for miss in self.misses.drain(kept_end..range.end) {
            self.free_bytes += count_bytes(&miss.datagram);
        }
        let served_count = range.end - kept_end;
        self.notified_count -= served_count.min(self.notified_count.saturating_sub(kept_end));
        self.backlog.1 = self.backlog.1.saturating_add(served_count as u32);
        served_count
    }

    /// The next miss whose sender must be told to wait, and for how long.
    pub fn poll_notice(&mut self, now: Instant) -> Option<(&Miss, Duration)> {
        let time_per_miss = (now - self.backlog.0) / self.backlog.1.max(1);
        loop {
            let miss = (self.misses.get(self.notified_count))
                .filter(|miss| now - miss.arrived_at >= NOTICE_DELAY)?;
            let wait = time_per_miss.saturating_mul(self.notified_count as u32);
            self.notified_count += 1;
            if wait >= MIN_REPORTED_WAIT {
                return Some((miss, wait));
            }
        }
    }

    /// Frees the capacity that a storm has left.
    pub fn release_memory(&mut self) {
        self.misses.shrink_to_fit();
    }
}

fn count_bytes(datagram: &[u8]) -> usize {
    size_of::<Miss>() + datagram.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_instant(millis: u64) -> Instant {
        Instant::from_micros(millis * 1000)
    }

    /// A queue that is full with `miss_count` misses from time 0, each of which has its index as its datagram.
    fn create_queue(miss_count: u8) -> MissQueue {
        let mut queue = MissQueue::new(usize::from(miss_count) * count_bytes(&[0]));
        assert!((0..miss_count).all(|index| push_byte(&mut queue, index)));
        queue
    }

    fn push_byte(queue: &mut MissQueue, byte: u8) -> bool {
        queue.push_miss(Instant::ZERO, ([10, 0, 0, 1], 1).into(), &[byte])
    }

    #[test]
    fn refused_misses_keep_their_order_and_served_ones_free_their_memory() {
        let mut queue = create_queue(6);
        assert!(!push_byte(&mut queue, 6));
        assert_eq!(
            queue.serve_misses(1..5, |miss| miss.datagram[0] % 2 == 1),
            2
        );
        assert_eq!(
            [6, 7, 8].map(|byte| push_byte(&mut queue, byte)),
            [true, true, false]
        );
        let bytes = queue
            .iter_misses(0..queue.len())
            .map(|miss| miss.datagram[0]);
        assert_eq!(Vec::from_iter(bytes), [0, 2, 4, 5, 6, 7]);
    }

    #[test]
    fn each_miss_with_a_long_wait_draws_one_notice() {
        let mut queue = create_queue(11);
        let poll_notice = |queue: &mut MissQueue, millis| {
            let (miss, wait) = queue.poll_notice(get_instant(millis))?;
            Some((miss.datagram[0], wait.as_millis()))
        };
        queue.serve_misses(0..5, |_| true);
        assert_eq!(poll_notice(&mut queue, 899), None);
        // At 180 ms for each miss, the first three are served within `MIN_REPORTED_WAIT`.
        assert_eq!(poll_notice(&mut queue, 900), Some((8, 540)));
        queue.serve_misses(0..2, |_| true);
        assert_eq!(poll_notice(&mut queue, 2100), Some((9, 600)));
        assert_eq!(poll_notice(&mut queue, 2100), Some((10, 900)));
        assert_eq!(poll_notice(&mut queue, 2100), None);
    }
}
