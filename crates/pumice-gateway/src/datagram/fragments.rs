//! Reassembles the peers' fragments, of which only the first has the ports that name its receiver.
//!
//! Routers nearly always send all fragments of a packet to one gateway. One that hashes the ports of the first
//! spreads them, so the fragments that stay incomplete move to the worker that their key selects.

use std::time::Duration;

use pumice_wire::{FragmentKey, Instant, Piece, REASSEMBLY_TIMEOUT, Reassembler};

/// Fragments wait this long for the rest of their packet before they move.
const GATHERING_TIMEOUT: Duration = Duration::from_millis(20);

pub(crate) struct Fragments {
    /// Those that routers have sent here.
    pub arrived: Reassembler<FragmentKey>,
    /// Those that have moved here.
    gathered: Reassembler<FragmentKey>,
}

impl Fragments {
    pub fn new() -> Self {
        Self {
            arrived: Reassembler::new(GATHERING_TIMEOUT),
            gathered: Reassembler::new(REASSEMBLY_TIMEOUT),
        }
    }

    /// Adds a fragment that has moved here, and returns all of its packet if it completes that.
    pub fn gather_piece(
        &mut self,
        now: Instant,
        key: FragmentKey,
        piece: Piece,
    ) -> Option<Vec<Piece>> {
        self.gathered.drop_expired(now);
        self.gathered.insert_piece(now, key, piece)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let deadlines = [&self.arrived, &self.gathered].map(Reassembler::get_deadline);
        deadlines.into_iter().flatten().min()
    }

    /// Drops the gathered packets whose timeout has passed, and returns the number of all drops since the last call.
    pub fn drop_expired(&mut self, now: Instant) -> u64 {
        self.gathered.drop_expired(now);
        self.gathered.take_dropped_count() + self.arrived.take_dropped_count()
    }

    pub fn get_used_bytes(&self) -> usize {
        self.arrived.get_used_bytes() + self.gathered.get_used_bytes()
    }
}
