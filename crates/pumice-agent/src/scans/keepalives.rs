//! Finds the flows that need a keepalive.

use std::time::Duration;

use pumice_wire::Instant;
use slab::Slab;

use super::Scan;
use crate::FlowId;
use crate::cluster::host::Host;
use crate::flow_table::FlowTable;

/// Idle flows have no timers. A scan visits each one this often in a keepalive interval.
const PASS_COUNT: u32 = 8;
const BATCH_LENGTH: u32 = 256;

#[derive(Debug)]
pub(crate) struct KeepaliveScan {
    scan: Scan,
    interval: Duration,
}

impl KeepaliveScan {
    pub fn new(interval: Duration) -> Self {
        Self {
            scan: Scan::default(),
            interval,
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.scan.deadline
    }

    /// Schedules the next batch, unless it is due earlier.
    pub fn start(&mut self, now: Instant, index_limit: u32) {
        let batch_count = index_limit.div_ceil(BATCH_LENGTH).max(1);
        let deadline =
            now + (self.interval / (PASS_COUNT * batch_count)).max(Duration::from_micros(1));
        self.scan.deadline = Some(self.scan.deadline.map_or(deadline, |own| own.min(deadline)));
    }

    /// The flows of the next batch that the caller must probe.
    pub fn poll_batch(
        &mut self,
        now: Instant,
        flows: &mut FlowTable,
        hosts: &Slab<Host>,
    ) -> Vec<FlowId> {
        let mut ids = Vec::new();
        for index in self.scan.take_batch(BATCH_LENGTH, flows.index_limit).0 {
            if let Some(flow) = flows.get_mut(index)
                // The peer of a device behind a NAT waits one more pass, so that the device does not pay
                // for a keepalive from each end.
                && let pass_count = PASS_COUNT + u32::from(flow.return_path.get_peer_gateway().is_some())
                && flow.sequences.get_idle_time(now) >= self.interval / PASS_COUNT * pass_count
                && (flow.sequences.try_cancel_optional_probe() || !flow.sequences.is_waiting())
            {
                // Rebalancing would take the flow off the one NAT mapping that is kept open.
                let host = &hosts[flow.host_index as usize];
                if flow.gateway == host.nat.gateway && host.gateways.is_usable(flow.gateway) {
                    flow.gateway_epoch = host.gateways.epoch;
                }
                ids.push(flow.get_id(index));
            }
        }
        self.scan.deadline = None;
        if flows.active_count > 0 {
            self.start(now, flows.index_limit);
        }
        ids
    }
}
