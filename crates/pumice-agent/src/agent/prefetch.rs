//! Preparing for a large batch of packets. These calls change only what the batch costs.

use pumice_memory::prefetch::{prefetch_value, visit_sessions};
use pumice_wire::Tuple;

use super::Agent;

impl Agent {
    /// While `is_forced`, packets are bundled even if an XDP gateway asks for one in each datagram.
    pub fn set_bundling_forced(&mut self, is_forced: bool) {
        self.io.link.is_bundling_forced = is_forced;
    }

    /// Starts to load the flows of `datagrams`, and passes their likely indexes to `prefetch_index`.
    pub fn prefetch_datagrams<'a>(
        &self,
        datagrams: impl Iterator<Item = &'a [u8]>,
        mut prefetch_index: impl FnMut(usize),
    ) {
        visit_sessions(datagrams, |session_ids| {
            for index in self.flows.guess_indexes(session_ids) {
                prefetch_value(&self.flows[index]);
                prefetch_index(index as usize);
            }
        });
    }

    /// Like [`Self::prefetch_datagrams`], for the flows that hold the first 128 of `tuples`.
    pub fn prefetch_tuples(&self, tuples: &[Tuple], mut prefetch_index: impl FnMut(usize)) {
        for index in self.flows.guess_indexes_by_tuple(tuples) {
            self.flows[index].prefetch();
            prefetch_index(index as usize);
        }
    }
}
