//! Shows a new gateway to the outside peers of idle flows when all earlier gateways have left.

use std::time::Duration;

use pumice_wire::{Horizon, Instant};

use super::Scan;
use crate::FlowId;
use crate::cluster::host::Host;
use crate::flow::Phase;
use crate::flow_table::FlowTable;
use crate::plain::PlainTable;

/// Each probe costs a recovery, so a pass over the flows takes this many horizons.
const PASS_HORIZON_COUNT: u32 = 8;
const BATCH_INTERVAL: Duration = Horizon::MIN.as_duration();

#[derive(Debug)]
pub(crate) struct ReplacementScan {
    scan: Scan,
    keepalive_interval: Duration,
}

impl ReplacementScan {
    pub fn new(keepalive_interval: Duration) -> Self {
        Self {
            scan: Scan::default(),
            keepalive_interval,
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.scan.deadline
    }

    /// Starts a pass if the oldest remaining gateway's `age` is below `keepalive_interval`. After a slower
    /// replacement, every peer has had a segment or refreshed its list.
    pub fn start(&mut self, now: Instant, age: Duration) {
        if age < self.keepalive_interval {
            self.scan = Scan {
                deadline: Some(now + BATCH_INTERVAL),
                cursor: 0,
            };
        }
    }

    /// The idle flows of the next batch whose outside peer was last heard through a former gateway of `host`.
    pub fn poll_batch(
        &mut self,
        now: Instant,
        flows: &FlowTable,
        plain: &PlainTable,
        host: &Host,
    ) -> Vec<FlowId> {
        let batch_count =
            (PASS_HORIZON_COUNT * host.get_horizon()).div_duration_f32(BATCH_INTERVAL) as u32;
        let (indexes, is_last) =
            (self.scan).take_batch(flows.index_limit.div_ceil(batch_count), flows.index_limit);
        self.scan.deadline = (!is_last).then_some(now + BATCH_INTERVAL);
        Vec::from_iter(indexes.filter_map(|index| {
            let flow = flows.get(index)?;
            (matches!(flow.phase, Phase::Established)
                && !flow.peer_id.is_inside()
                && !flow.sequences.is_waiting()
                && !host.gateways.is_usable(flow.gateway)
                && plain.get(index).is_none())
            .then(|| flow.get_id(index))
        }))
    }
}
