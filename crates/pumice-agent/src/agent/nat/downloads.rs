//! Probes the stalled downloads of a device behind a NAT.
//!
//! If a mapping changes or a gateway dies while a whole window is in flight, the NAT drops the peer's
//! resends, and the device has nothing to send that would reveal it.

use std::time::Duration;

use pumice_wire::Instant;
use rand::Rng;

use crate::FlowId;
use crate::agent::Agent;
use crate::cluster::discovery::GatewayKey;
use crate::cluster::nat_keepalive::STALL_TIMEOUT;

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

impl Agent {
    /// Records that the device's flow at `index` has received a full segment.
    #[inline]
    pub(in crate::agent) fn watch_download(&mut self, now: Instant, index: u32) {
        let flow = &mut self.flows[index];
        let (id, host_index) = (flow.get_id(index), flow.host_index);
        let nat = &mut self.cluster.hosts[host_index as usize].nat;
        if nat.deadline != Instant::MAX {
            flow.sequences.set_downloading(true);
            nat.segment_count = nat.segment_count.saturating_add(1);
            if nat.download.replace(id).is_none() {
                self.cluster
                    .open_keepalive(now, host_index)
                    .schedule_download_check();
            }
        }
    }

    /// Probes each download that has paused. Any but the latest may only be queued behind the others, so its
    /// pause must also exceed a *round*, in which the host receives a burst of each. If rounds are too long
    /// for that, a probe of a gateway shows whether the link has a queue.
    pub(super) fn check_downloads(&mut self, now: Instant, host_index: u32) {
        let Some(latest_id) = self.cluster.hosts[host_index as usize].nat.download else {
            return;
        };
        let download_indexes = self.list_downloads(host_index);
        let host = &mut self.cluster.hosts[host_index as usize];
        let segment_rate = u32::from(host.nat.update_segment_rate().max(1));
        let round_duration =
            STALL_TIMEOUT * BURST_SEGMENT_COUNT * download_indexes.len() as u32 / segment_rate;
        let may_be_idle = host.queue_delay.get_timeout() < 2 * MAX_IDLE_ROUND_TRIP;
        let (mut stalled_ids, mut is_check_needed, mut is_link_probe_due) =
            (Vec::new(), false, false);
        for index in download_indexes {
            let flow = &mut self.flows[index];
            let (id, pause) = (flow.get_id(index), flow.sequences.get_idle_time(now));
            let min_pause = (round_duration * u32::from(id != latest_id)).max(STALL_TIMEOUT / 2);
            if min_pause > MAX_ROUND_DURATION {
                flow.sequences.set_downloading(pause < MAX_COUNTED_PAUSE);
                is_check_needed |= may_be_idle;
                is_link_probe_due |= may_be_idle && pause >= STALL_TIMEOUT;
            } else if pause >= min_pause && stalled_ids.len() < MAX_PROBE_COUNT {
                stalled_ids.push(id);
            } else {
                is_check_needed = true;
            }
        }
        if !is_check_needed {
            host.nat.download = None;
        }
        if is_link_probe_due {
            let answer_time = host.gateways.heard_time - Duration::from_millis(1);
            let key =
                (host.gateways).select_next(self.rng.random(), GatewayKey::NONE, 1, answer_time);
            if let Some(address) = self.config.anycast.or(host.gateways.get_address(key)) {
                self.cluster.send_probe(now, host_index, address);
            }
        }
        self.probe_downloads(now, stalled_ids);
    }

    /// Takes a gateway's answer to a probe from `send_time`. If that met no queue, no paused download is queued.
    pub(in crate::agent) fn probe_downloads_on_idle_link(
        &mut self,
        now: Instant,
        host_index: u32,
        send_time: Instant,
    ) {
        if self.cluster.hosts[host_index as usize]
            .nat
            .download
            .is_some()
            && now - send_time < MAX_IDLE_ROUND_TRIP
        {
            let stalled_ids = (self.list_downloads(host_index).into_iter())
                .filter(|&index| self.flows[index].sequences.get_idle_time(now) >= STALL_TIMEOUT)
                .map(|index| self.flows[index].get_id(index));
            self.probe_downloads(now, stalled_ids.take(MAX_PROBE_COUNT).collect());
        }
    }

    fn list_downloads(&self, host_index: u32) -> Vec<u32> {
        let host = &self.cluster.hosts[host_index as usize];
        let indexes = host.flow_indexes.start..host.flow_indexes.end.min(self.flows.index_limit);
        Vec::from_iter(indexes.filter(|&index| {
            (self.flows.get(index)).is_some_and(|flow| {
                flow.host_index == host_index && flow.sequences.is_downloading()
            })
        }))
    }

    fn probe_downloads(&mut self, now: Instant, stalled_ids: Vec<FlowId>) {
        for id in stalled_ids {
            self.flows[id.index].sequences.set_downloading(false);
            if !self.is_awaiting_answer(id) {
                self.probe_path(now, id);
            }
        }
    }
}
