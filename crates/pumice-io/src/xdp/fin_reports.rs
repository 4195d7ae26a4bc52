//! The sessions whose FIN the program has forwarded, in a memory-mapped BPF array.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use aya::maps::Map;
use memmap2::MmapRaw;
use pumice_wire::SessionId;
use pumice_xdp::FIN_REPORT_SLOT_COUNT;

use super::shared_table::map_array;

/// A fixed set of slots for each worker. A FIN whose slot is occupied goes to the worker instead.
pub struct FinReports(MmapRaw);

impl FinReports {
    /// `map` is an array of `slot_count` session ids.
    pub(super) fn map(map: &Map, slot_count: u32) -> io::Result<Self> {
        map_array(map, slot_count as usize * size_of::<AtomicU64>()).map(Self)
    }

    /// Takes the reports for worker `lane`.
    pub fn drain(&self, lane: u8) -> impl Iterator<Item = SessionId> {
        let slot_count = self.0.len() / size_of::<AtomicU64>();
        // SAFETY: the mapping is page-aligned, any bits are valid, and all access is atomic.
        let slots: &[AtomicU64] =
            unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), slot_count) };
        let lane_slots = slots
            .chunks(FIN_REPORT_SLOT_COUNT as usize)
            .nth(lane.into());
        (lane_slots.unwrap_or_default().iter())
            .filter(|slot| slot.load(Relaxed) != 0)
            .map(|slot| SessionId(slot.swap(0, Relaxed)))
    }
}
