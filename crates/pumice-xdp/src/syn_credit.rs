//! What lets the program refuse or drop the SYNs that an overloaded worker has no time for.

use core::sync::atomic::Ordering::Relaxed;

use pumice_wire::{InnerAddress, Tuple};
use zerocopy::{FromBytes, Immutable, KnownLayout};

use crate::slot::AtomicU64;
use crate::{IPV6_WORD_COUNT, PackedIp, RingClass, RingHeader};

/// The bytes in a worker's ring of SYNs above which its queue is long: 1,500 of Linux's.
const LONG_QUEUE_BYTES: u64 = 128 << 10;
/// A queue that stays long for this time is an overload, and not a burst or a short storm.
const MAX_LONG_QUEUE_NANOS: u64 = 500_000_000;
/// The overload has ended when no plain SYN has found a long queue for this time.
const OVERLOAD_END_NANOS: u64 = 100_000_000;

/// How many further SYNs one worker can start. Shared memory holds the only instances, one a cache line.
#[repr(C)]
pub struct SynCredit {
    /// `count` applies until this time, in nanoseconds of `CLOCK_MONOTONIC`.
    end_nanos: AtomicU64,
    /// A signed value, which CPUs that race take below 0.
    count: AtomicU64,
    /// When a plain SYN first and last found the present long queue.
    long_queue_nanos: [AtomicU64; 2],
    _padding: [u64; 4],
}

impl SynCredit {
    /// Until `end_nanos`, only `count` more SYNs reach the worker.
    pub fn set_limit(&self, count: u32, end_nanos: u64) {
        self.count.store(count.into(), Relaxed);
        self.end_nanos.store(end_nanos, Relaxed);
    }

    /// Returns whether a SYN may reach the worker, and counts it if so.
    #[inline(always)]
    pub fn try_take(&self, now_nanos: u64) -> bool {
        now_nanos >= self.end_nanos.load(Relaxed)
            || self.count.load(Relaxed).cast_signed() > 0
                && self.count.fetch_add(u64::MAX, Relaxed).cast_signed() > 0
    }

    /// Returns whether a plain peer's SYN may join the `queued_bytes` in the worker's ring.
    ///
    /// An overload drops the same share of SYNs whatever the length of the queue. But a client takes its SYN's wait
    /// for the round trip, and its first retransmissions then wait three times as long.
    #[inline(always)]
    pub fn admit_plain_syn(&self, queued_bytes: u64, now_nanos: u64) -> bool {
        if queued_bytes < LONG_QUEUE_BYTES {
            return true;
        }
        let [first, last] = &self.long_queue_nanos;
        if now_nanos.saturating_sub(last.load(Relaxed)) >= OVERLOAD_END_NANOS {
            first.store(now_nanos, Relaxed);
        }
        last.store(now_nanos, Relaxed);
        now_nanos.saturating_sub(first.load(Relaxed)) < MAX_LONG_QUEUE_NANOS
    }
}

/// A record of a worker's ring of refusals. The worker counts, logs and traces it like one of its own.
#[derive(Clone, Copy, Debug, FromBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct RefusalReport {
    /// The underlay source of the SYN.
    pub source: RingHeader,
    /// The words of the inner source and destination.
    ips: [[u32; IPV6_WORD_COUNT]; 2],
    ports: [u16; 2],
    /// 1 or 0.
    is_ipv4: u32,
}

impl RefusalReport {
    /// The size of a ring: 7,000 reports. While it is full, SYNs go to the worker.
    pub const RING_BYTES: u32 = 512 << 10;

    /// The index of worker `lane`'s ring among all rings. It follows those of every [`RingClass`].
    #[inline(always)]
    pub const fn get_ring_index(worker_count: u32, lane: u8) -> u32 {
        worker_count * RingClass::ALL.len() as u32 + lane as u32
    }

    /// Sets the inner addresses of the SYN.
    #[inline(always)]
    pub fn set_tuple(
        &mut self,
        &Tuple {
            source,
            destination,
        }: &Tuple,
    ) {
        self.ips[0] = PackedIp::pack(source.ip).0;
        self.ips[1] = PackedIp::pack(destination.ip).0;
        self.ports = [source.port, destination.port];
        self.is_ipv4 = source.ip.is_ipv4().into();
    }

    /// The inner addresses of the SYN.
    pub fn get_tuple(&self) -> Tuple {
        let [source, destination] = [0, 1].map(|index| InnerAddress {
            ip: PackedIp(self.ips[index]).unpack(self.is_ipv4 != 0),
            port: self.ports[index],
        });
        Tuple {
            source,
            destination,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_syns_are_dropped_only_at_a_queue_that_has_stayed_long() {
        let credit = SynCredit {
            end_nanos: AtomicU64::new(0),
            count: AtomicU64::new(0),
            long_queue_nanos: [0, 0].map(AtomicU64::new),
            _padding: [0; _],
        };
        let admit_syn = |millis: u64, bytes| credit.admit_plain_syn(bytes, millis * 1_000_000);
        assert!((1000..1500).all(|millis| admit_syn(millis, 8 * LONG_QUEUE_BYTES)));
        for millis in (1500..3000).step_by(50) {
            assert!(!admit_syn(millis, LONG_QUEUE_BYTES));
            assert!(admit_syn(millis, LONG_QUEUE_BYTES - 1));
        }
        assert!((3050..3550).all(|millis| admit_syn(millis, LONG_QUEUE_BYTES)));
    }
}
