//! Counts the accepted flows of each source that has a quota.
//!
//! Anyone can forge SYNs from a source, so its handshakes are counted apart from its connections.
//! Too many of those only make it prove its address first.

use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::{Instant, RejectReason, SourceQuota};

/// Unvalidated handshakes count against validated ones for this long, in which real ones complete.
const HANDSHAKE_DURATION: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
struct Usage {
    /// Indexed by whether the flow's source is validated.
    flow_counts: [u32; 2],
    last_handshake_at: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct SourceQuotas {
    /// By source key.
    usages: HashMap<u64, Usage>,
    /// By flow index: the source key, and whether the source is validated.
    flows: HashMap<u32, (u64, bool)>,
}

impl SourceQuotas {
    /// Why a new flow is not accepted under `quota`.
    pub fn check_quota(
        &self,
        now: Instant,
        quota: Option<SourceQuota>,
        is_validated: bool,
    ) -> Option<RejectReason> {
        let SourceQuota {
            source_key,
            max_count,
        } = quota?;
        let usage = self.usages.get(&source_key)?;
        let [unvalidated_count, validated_count] = usage.flow_counts;
        if unvalidated_count + validated_count < max_count {
            None
        } else if validated_count < max_count && !is_validated {
            Some(RejectReason::CookieRequired)
        } else {
            (validated_count >= max_count || now < usage.last_handshake_at + HANDSHAKE_DURATION)
                .then_some(RejectReason::QuotaReached)
        }
    }

    pub fn add_flow(
        &mut self,
        now: Instant,
        index: u32,
        quota: Option<SourceQuota>,
        is_validated: bool,
    ) {
        if let Some(SourceQuota { source_key, .. }) = quota {
            let usage = self.insert_flow(index, source_key, is_validated);
            if !is_validated {
                usage.last_handshake_at = now;
            }
        }
    }

    pub fn validate_flow(&mut self, index: u32) {
        if let Some(source_key) = self.remove_flow(index) {
            self.insert_flow(index, source_key, true);
        }
    }

    /// Returns the flow's source key, if it was counted.
    pub fn remove_flow(&mut self, index: u32) -> Option<u64> {
        let (source_key, is_validated) = self.flows.remove(&index)?;
        let usage = self.usages.get_mut(&source_key)?;
        usage.flow_counts[usize::from(is_validated)] -= 1;
        if usage.flow_counts == [0; 2] {
            self.usages.remove(&source_key);
        }
        Some(source_key)
    }

    fn insert_flow(&mut self, index: u32, source_key: u64, is_validated: bool) -> &mut Usage {
        self.flows.insert(index, (source_key, is_validated));
        let usage = self.usages.entry(source_key).or_default();
        usage.flow_counts[usize::from(is_validated)] += 1;
        usage
    }
}
