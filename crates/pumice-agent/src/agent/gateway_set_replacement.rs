//! Shows a new gateway to the outside peers of idle flows when all earlier gateways have left.

use std::time::Duration;

use pumice_wire::{Horizon, Instant};

use super::Agent;
use super::timers::Scan;
use crate::cluster::host::LOCAL_HOST;
use crate::flow::Phase;

/// Each probe costs a recovery, so a pass over the flows takes this many horizons.
const PASS_HORIZON_COUNT: u32 = 8;
const BATCH_INTERVAL: Duration = Horizon::MIN.as_duration();

impl Agent {
    /// Starts a pass over the flows if the oldest remaining gateway's `age` is below `keepalive_interval`.
    /// After a slower replacement, every peer has had a segment or refreshed its list.
    pub(super) fn handle_gateway_set_replacement(&mut self, now: Instant, age: Duration) {
        if age < self.config.keepalive_interval {
            self.replacement_scan = Scan::default();
            self.replacement_scan.deadline = Some(now + BATCH_INTERVAL);
        }
    }

    /// Probes the next batch of the idle flows whose outside peer was last heard through a former gateway.
    pub(super) fn probe_after_replacement(&mut self, now: Instant) {
        let pass_duration =
            PASS_HORIZON_COUNT * self.cluster.hosts[LOCAL_HOST as usize].get_horizon();
        let batch_count = pass_duration.div_duration_f32(BATCH_INTERVAL) as u32;
        let index_limit = self.flows.index_limit;
        let (indexes, is_last) =
            (self.replacement_scan).take_batch(index_limit.div_ceil(batch_count), index_limit);
        for index in indexes {
            if let Some(flow) = self.flows.get_mut(index)
                && matches!(flow.phase, Phase::Established)
                && !flow.peer_id.is_inside()
                && !flow.sequences.is_waiting()
                && !(self.cluster.hosts[LOCAL_HOST as usize].gateways).is_usable(flow.gateway)
                && self.plain.get(index).is_none()
            {
                flow.sequences.mark_probe_optional();
                let id = flow.get_id(index);
                self.probe_flow(now, id);
            }
        }
        self.replacement_scan.deadline = (!is_last).then_some(now + BATCH_INTERVAL);
    }
}
