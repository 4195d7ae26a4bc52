//! Finds the stalled downloads of a device behind a NAT.
//!
//! If a mapping changes or a gateway dies while a whole window is in flight, the NAT drops the peer's
//! resends, and the device has nothing to send that would reveal it.

use std::time::Duration;

use pumice_wire::Instant;

use crate::FlowId;
use crate::failover::QueueDelay;
use crate::flow::Flow;
use crate::flow_table::FlowTable;

/// The interval between checks for a download that has stalled.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The most probes of one check. The remaining downloads wait for the next.
const MAX_PROBE_COUNT: usize = 4096;
/// TCP's initial window.
const BURST_SEGMENT_COUNT: u32 = 10;
/// Longer rounds may mean a slow link, which a probe for each pause would overload.
const MAX_ROUND_DURATION: Duration = Duration::from_secs(2);
/// On such a link, a paused download counts toward the round for this long.
const MAX_COUNTED_PAUSE: Duration = Duration::from_secs(30);
/// A probe that is answered within this time has met no queue that explains a pause of [`STALL_TIMEOUT`].
const MAX_IDLE_ROUND_TRIP: Duration = Duration::from_millis(750);

/// The probes that a check requires.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct DownloadProbes {
    pub stalled_ids: Vec<FlowId>,
    /// Whether to probe a gateway, and pass its answer to [`DownloadWatch::handle_link_probe_reply`].
    pub is_link_probe_due: bool,
}

/// One host's downloads. In each method, `indexes` are those of the host's flows.
#[derive(Debug)]
pub(crate) struct DownloadWatch {
    /// The flow that last received a full segment, until every download has been checked for a stall.
    latest_id: Option<FlowId>,
    /// The full segments since the last check.
    segment_count: u16,
    /// The full segments between two recent checks.
    segment_rate: u16,
}

impl DownloadWatch {
    pub const IDLE: Self = Self {
        latest_id: None,
        segment_count: 0,
        segment_rate: 0,
    };

    pub fn is_check_needed(&self) -> bool {
        self.latest_id.is_some()
    }

    pub fn cancel_check(&mut self) {
        self.latest_id = None;
    }

    /// Records a full segment of the `flow` at `index`. Returns whether a check must be scheduled.
    #[inline]
    pub fn record_segment(&mut self, flow: &mut Flow, index: u32) -> bool {
        flow.sequences.set_downloading(true);
        self.segment_count = self.segment_count.saturating_add(1);
        self.latest_id.replace(flow.get_id(index)).is_none()
    }

    /// Takes each download that has paused. Any but the latest may only be queued behind the others, so its
    /// pause must also exceed a *round*, in which the host receives a burst of each. If rounds are too long
    /// for that, a probe of a gateway shows whether the link has a queue.
    pub fn check_downloads(
        &mut self,
        now: Instant,
        flows: &mut FlowTable,
        mut indexes: Vec<u32>,
        queue_delay: QueueDelay,
    ) -> DownloadProbes {
        let mut probes = DownloadProbes::default();
        let Some(latest_id) = self.latest_id else {
            return probes;
        };
        indexes.retain(|&index| flows[index].sequences.is_downloading());
        let segment_rate = u32::from(self.update_segment_rate().max(1));
        let round_duration =
            STALL_TIMEOUT * BURST_SEGMENT_COUNT * indexes.len() as u32 / segment_rate;
        let may_be_idle = queue_delay.get_timeout() < 2 * MAX_IDLE_ROUND_TRIP;
        let mut is_check_needed = false;
        for index in indexes {
            let flow = &mut flows[index];
            let (id, pause) = (flow.get_id(index), flow.sequences.get_idle_time(now));
            let min_pause = (round_duration * u32::from(id != latest_id)).max(STALL_TIMEOUT / 2);
            if min_pause > MAX_ROUND_DURATION {
                flow.sequences.set_downloading(pause < MAX_COUNTED_PAUSE);
                is_check_needed |= may_be_idle;
                probes.is_link_probe_due |= may_be_idle && pause >= STALL_TIMEOUT;
            } else if pause >= min_pause && probes.stalled_ids.len() < MAX_PROBE_COUNT {
                flow.sequences.set_downloading(false);
                probes.stalled_ids.push(id);
            } else {
                is_check_needed = true;
            }
        }
        if !is_check_needed {
            self.cancel_check();
        }
        probes
    }

    /// Takes the paused downloads, if a probe's `round_trip` shows that none of them is queued.
    pub fn handle_link_probe_reply(
        now: Instant,
        flows: &mut FlowTable,
        indexes: Vec<u32>,
        round_trip: Duration,
    ) -> Vec<FlowId> {
        if round_trip >= MAX_IDLE_ROUND_TRIP {
            return Vec::new();
        }
        let stalled_ids = indexes.into_iter().filter_map(|index| {
            let sequences = &mut flows[index].sequences;
            (sequences.is_downloading() && sequences.get_idle_time(now) >= STALL_TIMEOUT)
                .then(|| sequences.set_downloading(false))?;
            Some(flows[index].get_id(index))
        });
        stalled_ids.take(MAX_PROBE_COUNT).collect()
    }

    /// Ends an interval between checks, and returns `segment_rate`. A stall shortens one interval and empties
    /// the next, so the former lowers the rate by at most an eighth, and the latter keeps it.
    fn update_segment_rate(&mut self) -> u16 {
        if self.segment_count > 0 {
            self.segment_rate = std::mem::take(&mut self.segment_count)
                .max(self.segment_rate - self.segment_rate.div_ceil(8));
        }
        self.segment_rate
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant::from_micros(1_000_000);

    /// Three flows, of which the first two have received `segment_count` full segments each at time zero.
    fn create_downloads(segment_count: usize) -> (DownloadWatch, FlowTable, Vec<FlowId>) {
        let (mut watch, mut flows) = (DownloadWatch::IDLE, FlowTable::with_idle_flows(3));
        for index in [0, 1].repeat(segment_count) {
            let is_first = !watch.is_check_needed();
            assert_eq!(watch.record_segment(&mut flows[index], index), is_first);
        }
        let ids = flows.iter_ids().collect();
        (watch, flows, ids)
    }

    #[test]
    fn each_paused_download_on_a_fast_link_is_probed_once() {
        let (mut watch, mut flows, ids) = create_downloads(100);
        for (now, expected_ids) in [(Instant::ZERO, &[][..]), (NOW, &ids[..2]), (NOW, &[])] {
            let probes =
                watch.check_downloads(now, &mut flows, vec![0, 1, 2], QueueDelay::default());
            assert_eq!(probes.stalled_ids, expected_ids);
            assert!(!probes.is_link_probe_due);
            assert_eq!(watch.is_check_needed(), now < NOW);
        }
    }

    #[test]
    fn earlier_download_on_a_slow_link_is_probed_only_after_a_prompt_probe_reply() {
        let (mut watch, mut flows, ids) = create_downloads(1);
        let probes = watch.check_downloads(NOW, &mut flows, vec![0, 1, 2], QueueDelay::default());
        assert_eq!(probes.stalled_ids, [ids[1]]);
        assert!(probes.is_link_probe_due && watch.is_check_needed());
        for (millis, expected_ids) in [(750, &[][..]), (749, &ids[..1]), (749, &[])] {
            let round_trip = Duration::from_millis(millis);
            let stalled_ids =
                DownloadWatch::handle_link_probe_reply(NOW, &mut flows, vec![0, 1, 2], round_trip);
            assert_eq!(stalled_ids, expected_ids);
        }
    }
}
