//! Preparing for a large batch of packets. These calls change only what the batch costs.

use arrayvec::ArrayVec;
use pumice_memory::prefetch::{BATCH_LENGTH, prefetch_value, visit_frame_keys};
use pumice_wire::{Frame, Packet, SessionId, Tuple};

use super::Agent;

/// How a frame names its flow.
#[derive(PartialEq)]
enum FlowKey {
    Session(SessionId),
    /// The hash of a plain flow's outer tuple.
    Plain(u64),
}

impl Agent {
    /// Starts to load the flows at `indexes`, and then their hosts.
    #[inline]
    pub(crate) fn prefetch_flows(&self, indexes: impl Iterator<Item = u32> + Clone) {
        self.flows.prefetch_flows(indexes.clone());
        self.plain.prefetch_flows(indexes.clone());
        self.prefetch_hosts(indexes);
    }

    /// Starts to load the hosts of the flows at `indexes`, if the agent emulates any.
    #[inline]
    pub(crate) fn prefetch_hosts(&self, indexes: impl Iterator<Item = u32>) {
        if self.cluster.hosts.len() > 1 {
            indexes
                .filter_map(|index| {
                    self.cluster
                        .hosts
                        .get(self.flows.get(index)?.host_index as usize)
                })
                .for_each(prefetch_value);
        }
    }

    /// See [`Stack::reserve_device_flows`](crate::Stack::reserve_device_flows).
    pub(crate) fn reserve_device_flows(&mut self, flow_count: usize) {
        self.flows.reserve_flows(flow_count);
        match self.config.is_plain_peer {
            true => self.plain.reserve_flows(flow_count),
            false => self.cluster.hosts.reserve(flow_count),
        }
    }

    /// While `is_forced`, packets for other agents are bundled even if an XDP gateway asks for one in each datagram.
    pub fn set_bundling_forced(&mut self, is_forced: bool) {
        self.cluster.link.is_bundling_forced = is_forced;
    }

    /// Starts to load the flows of `datagrams`, and passes their likely indexes to `prefetch_index`.
    pub fn prefetch_datagrams<'a>(
        &self,
        datagrams: impl Iterator<Item = &'a [u8]>,
        mut prefetch_index: impl FnMut(usize),
    ) {
        self.prefetch_frames(datagrams, |indexes| {
            (indexes.iter()).for_each(|&index| prefetch_index(index as usize))
        });
    }

    /// Starts to load the flows of `datagrams`, and passes batches of their likely indexes to `visit`.
    pub(crate) fn prefetch_frames<'a>(
        &self,
        datagrams: impl Iterator<Item = &'a [u8]>,
        mut visit: impl FnMut(&[u32]),
    ) {
        let get_key = |frame: &Frame<'_>| {
            let tuple = match *frame {
                Frame::Plain { packet, .. } => Packet::parse(packet).ok()?.tuple,
                Frame::PlainQuery { segment, .. } => segment.tuple,
                _ => return frame.peek_session_id().map(FlowKey::Session),
            };
            Some(FlowKey::Plain(self.plain.hash_tuple(&tuple.reverse())))
        };
        visit_frame_keys(datagrams, get_key, |keys| {
            let (mut session_ids, mut hashes) =
                <(ArrayVec<_, BATCH_LENGTH>, ArrayVec<_, BATCH_LENGTH>)>::default();
            for key in keys {
                match *key {
                    FlowKey::Session(session_id) => session_ids.push(session_id),
                    FlowKey::Plain(hash) => hashes.push(hash),
                }
            }
            let mut indexes = self.flows.guess_indexes(&session_ids);
            indexes.extend(self.plain.guess_indexes(&hashes));
            self.plain.prefetch_flows(indexes.iter().copied());
            self.flows
                .prefetch_flows_with_backups(indexes.iter().copied());
            visit(&indexes);
        });
    }

    /// Like [`Self::prefetch_datagrams`], for the flows that hold the first 128 of `tuples`.
    pub fn prefetch_tuples(&self, tuples: &[Tuple], mut prefetch_index: impl FnMut(usize)) {
        for index in self.flows.guess_indexes_by_tuple(tuples) {
            self.flows.prefetch_flows([index].into_iter());
            self.plain.prefetch_flows([index].into_iter());
            prefetch_index(index as usize);
        }
    }
}
