//! Counts the accepted flows of each source that has a quota.
//!
//! Anyone can forge SYNs from a source, so its handshakes are counted apart from its connections.
//! Too many of those only make it prove its address first.
//!
//! A source at its limit may have lost its connections in a reboot. So its idle flows are probed, and those
//! that it resets stop counting. An unanswered probe ends nothing, since an idle peer may be offline.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::{Instant, RejectReason, SourceQuota};

/// Unvalidated handshakes count against validated ones for this long, in which real ones complete.
const HANDSHAKE_DURATION: Duration = Duration::from_secs(1);
/// A source's flows are probed this long after it reaches its limit or is refused, and so at most this often.
const PROBE_DELAY: Duration = Duration::from_secs(5);
/// A flow whose peer was heard more recently needs no probe.
pub(crate) const MIN_PROBED_IDLE_TIME: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
struct Usage {
    /// Indexed by whether the flow's source is validated.
    flow_counts: [u32; 2],
    last_handshake_at: Instant,
    /// The time of the source's latest entry in `probe_queue`.
    probe_time: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct SourceQuotas {
    /// By source key.
    usages: HashMap<u64, Usage>,
    /// By flow index: the source key, and whether the source is validated.
    flows: HashMap<u32, (u64, bool)>,
    /// The source key and the index of each flow.
    flows_by_source: BTreeSet<(u64, u32)>,
    /// When to probe the flows of each source key, in order.
    probe_queue: VecDeque<(Instant, u64)>,
}

impl SourceQuotas {
    /// Why a new flow is not accepted under `quota`. If the source has no connection left, this schedules a probe.
    pub fn check_quota(
        &mut self,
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
        } else if validated_count >= max_count {
            self.schedule_probe(now, source_key);
            Some(RejectReason::QuotaReached)
        } else if !is_validated {
            Some(RejectReason::CookieRequired)
        } else {
            (now < usage.last_handshake_at + HANDSHAKE_DURATION)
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
        if let Some(SourceQuota {
            source_key,
            max_count,
        }) = quota
        {
            self.flows.insert(index, (source_key, is_validated));
            self.flows_by_source.insert((source_key, index));
            let usage = self.usages.entry(source_key).or_default();
            usage.flow_counts[usize::from(is_validated)] += 1;
            if !is_validated {
                usage.last_handshake_at = now;
            }
            if usage.flow_counts[1] + u32::from(!is_validated) >= max_count {
                self.schedule_probe(now, source_key);
            }
        }
    }

    pub fn validate_flow(&mut self, index: u32) {
        if let Some((source_key, is_validated @ false)) = self.flows.get_mut(&index)
            && let Some(usage) = self.usages.get_mut(source_key)
        {
            *is_validated = true;
            usage.flow_counts[0] -= 1;
            usage.flow_counts[1] += 1;
        }
    }

    pub fn remove_flow(&mut self, index: u32) {
        if let Some((source_key, is_validated)) = self.flows.remove(&index)
            && let Some(usage) = self.usages.get_mut(&source_key)
        {
            self.flows_by_source.remove(&(source_key, index));
            usage.flow_counts[usize::from(is_validated)] -= 1;
            if usage.flow_counts == [0; 2] {
                self.usages.remove(&source_key);
            }
        }
    }

    /// When [`Self::poll_probe`] has a source.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.probe_queue.front().map(|&(time, _)| time)
    }

    /// The flow indexes of the next source whose probe is due.
    pub fn poll_probe(&mut self, now: Instant) -> Option<Vec<u32>> {
        let (time, source_key) = self.probe_queue.pop_front_if(|(time, _)| *time <= now)?;
        // The source may have closed all of its flows since, and opened others.
        let is_current =
            (self.usages.get(&source_key)).is_some_and(|usage| usage.probe_time == time);
        let flows = (self.flows_by_source).range((source_key, 0)..=(source_key, u32::MAX));
        Some(
            flows
                .take_while(|_| is_current)
                .map(|&(_, index)| index)
                .collect(),
        )
    }

    fn schedule_probe(&mut self, now: Instant, source_key: u64) {
        if let Some(usage) = self.usages.get_mut(&source_key)
            && usage.probe_time < now
        {
            usage.probe_time = now + PROBE_DELAY;
            self.probe_queue.push_back((usage.probe_time, source_key));
        }
    }
}
