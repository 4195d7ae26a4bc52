//! A worker's access to the program's refusals of SYNs.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use aya::maps::Map;
use pumice_wire::{Instant, Tuple};
use pumice_xdp::{RefusalReport, SynCredit};

use super::mapped_array::MappedArray;
use super::{ReceiveRing, XdpOptions};

/// The [`SynCredit`] and the ring of [`RefusalReport`]s of one lane.
pub struct SynLimiter {
    credits: Arc<MappedArray<SynCredit>>,
    lane: u8,
    reports: ReceiveRing,
}

impl SynLimiter {
    /// Creates those of all workers, and enters their rings in `rings_map`.
    pub(super) fn create_all(
        credits_map: &Map,
        rings_map: &Map,
        options: &XdpOptions<'_>,
    ) -> io::Result<Vec<Self>> {
        let worker_count = u32::from(options.worker_count);
        let credits = Arc::new(MappedArray::from_map(credits_map, worker_count)?);
        let create_limiter = |lane| {
            Ok(Self {
                credits: Arc::clone(&credits),
                lane,
                reports: ReceiveRing::create(
                    RefusalReport::RING_BYTES,
                    options.data_address.is_ipv4(),
                )?,
            })
        };
        let limiters: Vec<_> =
            ((0..options.worker_count).map(create_limiter)).collect::<io::Result<_>>()?;
        let rings = limiters.iter().map(|own| {
            let index = RefusalReport::get_ring_index(worker_count, own.lane);
            (index, &own.reports)
        });
        ReceiveRing::insert_all(rings_map, rings)?;
        Ok(limiters)
    }

    /// Until `end`, the program passes `count` more SYNs to the worker, and refuses the others.
    pub fn set_limit(&self, count: u32, end: Instant) {
        self.credits[usize::from(self.lane)].set_limit(count, end.as_micros().saturating_mul(1000));
    }

    /// Takes the underlay source and the tuple of the oldest SYN that the program has refused.
    #[inline]
    pub fn take_refusal(&mut self) -> Option<(SocketAddr, Tuple)> {
        let (source, report) = self.reports.take_report()?;
        Some((source, report.get_tuple()))
    }
}
