//! Keeps an outside host with its cluster when a gateway of another one answers.

use std::time::Duration;

use pumice_wire::Instant;

/// A host changes clusters at this many answers of another one with none of its own between them.
/// The first may follow an answer of its own and the last may precede one, so two prove nothing.
const CHANGE_ANSWER_COUNT: u8 = 3;

#[derive(Debug, Default)]
pub(crate) struct ClusterIdentity {
    /// From the first answer of a ready seed.
    cluster_id: Option<u32>,
    foreign_answer_count: u8,
    last_counted_at: Instant,
}

impl ClusterIdentity {
    /// Returns whether an answer with `list_version` counts. Answers of another cluster's ready
    /// seeds lead to a change, and at most one of them is counted in each `min_interval`.
    pub fn accept_answer(
        &mut self,
        now: Instant,
        list_version: u64,
        is_ready_seed: bool,
        min_interval: Duration,
    ) -> bool {
        let cluster_id = (list_version >> 32) as u32;
        if self.cluster_id.is_some_and(|own_id| own_id != cluster_id) {
            let is_due =
                self.foreign_answer_count == 0 || now - self.last_counted_at >= min_interval;
            if is_ready_seed && is_due {
                self.foreign_answer_count += 1;
                self.last_counted_at = now;
            }
            if self.foreign_answer_count < CHANGE_ANSWER_COUNT {
                return false;
            }
        }
        self.cluster_id = is_ready_seed.then_some(cluster_id).or(self.cluster_id);
        self.foreign_answer_count = 0;
        true
    }
}
