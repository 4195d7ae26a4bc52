//! Probes the stalled downloads of a device behind a NAT.
//!
//! If a mapping changes or a gateway dies while a whole window is in flight, the NAT drops the peer's
//! resends, and the device has nothing to send that would reveal it.

use std::time::Duration;

use pumice_wire::Instant;

use crate::agent::Agent;

/// The interval between checks for a download that has stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The most probes of one check. The remaining downloads wait for the next.
const MAX_PROBE_COUNT: usize = 4096;
/// TCP's initial window.
const BURST_SEGMENT_COUNT: u32 = 10;
/// Longer rounds may mean a slow link, which a probe for each pause would overload.
const MAX_ROUND_DURATION: Duration = Duration::from_secs(2);
/// On such a link, a paused download counts toward the round for this long.
const MAX_COUNTED_PAUSE: Duration = Duration::from_secs(30);

impl Agent {
    /// Records that the device's flow at `index` has received a full segment.
    #[inline]
    pub(in crate::agent) fn watch_download(&mut self, now: Instant, index: u32) {
        let flow = &mut self.flows[index];
        let (id, host_index) = (flow.get_id(index), flow.host_index);
        let nat = &mut self.hosts[host_index as usize].nat;
        if nat.deadline != Instant::MAX {
            flow.sequences.set_downloading(true);
            nat.segment_count = nat.segment_count.saturating_add(1);
            if nat.download.replace(id).is_none() {
                self.schedule_download_check(now, host_index);
            }
        }
    }

    /// Brings a running NAT timer forward to the next check, if any download needs one.
    pub(super) fn schedule_download_check(&mut self, now: Instant, host_index: u32) {
        let nat = &mut self.hosts[host_index as usize].nat;
        if nat.deadline == Instant::MAX {
            nat.download = None;
        } else if nat.download.is_some() {
            nat.deadline = nat.deadline.min(now + STALL_TIMEOUT);
            self.schedule_host(host_index);
        }
    }

    /// Probes each download that has paused. Any but the latest may only be queued behind the others, so its
    /// pause must also exceed a *round*, in which the host receives a burst of each.
    pub(super) fn check_downloads(&mut self, now: Instant, host_index: u32) {
        let host = &mut self.hosts[host_index as usize];
        let Some(latest_id) = host.nat.download else {
            return;
        };
        let indexes = host.flow_indexes.start..host.flow_indexes.end.min(self.flows.index_limit);
        let download_indexes = Vec::from_iter(indexes.filter(|&index| {
            (self.flows.get(index)).is_some_and(|flow| {
                flow.host_index == host_index && flow.sequences.is_downloading()
            })
        }));
        let segment_rate = u32::from(host.nat.update_segment_rate().max(1));
        let round_duration =
            STALL_TIMEOUT * BURST_SEGMENT_COUNT * download_indexes.len() as u32 / segment_rate;
        let (mut stalled_ids, mut is_check_needed) = (Vec::new(), false);
        for index in download_indexes {
            let flow = &mut self.flows[index];
            let (id, pause) = (flow.get_id(index), flow.sequences.get_idle_time(now));
            let min_pause = (round_duration * u32::from(id != latest_id)).max(STALL_TIMEOUT / 2);
            if min_pause > MAX_ROUND_DURATION {
                flow.sequences.set_downloading(pause < MAX_COUNTED_PAUSE);
            } else if pause >= min_pause && stalled_ids.len() < MAX_PROBE_COUNT {
                flow.sequences.set_downloading(false);
                stalled_ids.push(id);
            } else {
                is_check_needed = true;
            }
        }
        if !is_check_needed {
            host.nat.download = None;
        }
        for id in stalled_ids {
            if !self.is_awaiting_answer(id) {
                self.probe_path(now, id);
            }
        }
    }
}
