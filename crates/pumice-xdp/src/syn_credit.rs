//! What lets the program refuse the agents' SYNs that an overloaded worker would refuse.

use core::sync::atomic::Ordering::Relaxed;

use pumice_wire::{InnerAddress, Tuple};
use zerocopy::{FromBytes, Immutable, KnownLayout};

use crate::slot::AtomicU64;
use crate::{IPV6_WORD_COUNT, PackedIp, RingClass, RingHeader};

/// How many further SYNs one worker can start. Shared memory holds the only instances, one a cache line.
#[repr(C)]
pub struct SynCredit {
    /// `count` applies until this time, in nanoseconds of `CLOCK_MONOTONIC`.
    end_nanos: AtomicU64,
    /// A signed value, which CPUs that race take below 0.
    count: AtomicU64,
    _padding: [u64; 6],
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
