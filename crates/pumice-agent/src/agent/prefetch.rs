//! Preparing for a large batch of packets. These calls change only what the batch costs.

use pumice_memory::prefetch::{prefetch_value, visit_sessions};
use pumice_wire::Tuple;

use super::Agent;

impl Agent {
    /// Starts to load the flows at `indexes`, and then their hosts.
    #[inline]
    pub(crate) fn prefetch_flows(&self, indexes: impl Iterator<Item = u32> + Clone) {
        self.flows.prefetch_flows(indexes.clone());
        self.prefetch_hosts(indexes);
    }

    /// Starts to load the hosts of the flows at `indexes`, if the agent emulates any.
    #[inline]
    pub(crate) fn prefetch_hosts(&self, indexes: impl Iterator<Item = u32>) {
        if self.hosts.len() > 1 {
            indexes
                .filter_map(|index| self.hosts.get(self.flows.get(index)?.host_index as usize))
                .for_each(prefetch_value);
        }
    }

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
