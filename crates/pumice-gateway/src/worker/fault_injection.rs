//! The faults that tests, benchmarks and the simulator inject, and the state that only they read.

use std::net::SocketAddr;

use pumice_wire::{EndpointId, Instant};

use super::Worker;
use crate::Session;

impl Worker {
    /// Makes the worker refuse every new connection.
    pub fn set_refusing(&mut self, is_refusing: bool) {
        self.state.is_refusing = is_refusing;
    }

    /// The address to which this worker would now forward packets for `endpoint_id`.
    pub fn lookup_endpoint(&self, now: Instant, endpoint_id: EndpointId) -> Option<SocketAddr> {
        let snapshot = self.subscriber.load_shared();
        Some(snapshot.directory.get_leased(now, endpoint_id)?.address)
    }

    /// The cached sessions.
    pub fn iter_sessions(&self) -> impl Iterator<Item = Session> {
        self.state.cache.iter()
    }

    /// Empties the cache, which is always safe.
    pub fn clear_cache(&mut self) {
        self.state.cache.clear();
        self.state.plain.holders.clear();
    }
}
