//! The sessions whose FIN the program has forwarded, in a memory-mapped BPF array.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pumice_wire::SessionId;
use pumice_xdp::FIN_REPORT_SLOT_COUNT;

use super::mapped_array::MappedArray;

/// A fixed set of slots for each worker. A FIN whose slot is occupied goes to the worker instead.
pub struct FinReports(pub(super) MappedArray<AtomicU64>);

impl FinReports {
    /// Takes the reports for worker `lane`.
    pub fn drain(&self, lane: u8) -> impl Iterator<Item = SessionId> {
        let lane_slots = (self.0.chunks(FIN_REPORT_SLOT_COUNT as usize)).nth(lane.into());
        (lane_slots.unwrap_or_default().iter())
            .filter(|slot| slot.load(Relaxed) != 0)
            .map(|slot| SessionId(slot.swap(0, Relaxed)))
    }
}
