//! Loading flows into the CPU's cache ahead of a batch. This changes nothing but the time taken.

use pumice_wire::Tuple;
use pumice_wire::prefetch::{prefetch_value, visit_sessions};

use super::Agent;

impl Agent {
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
