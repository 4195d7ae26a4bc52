//! Decides which flows the tc program carries, and replays what it has forwarded.

use std::collections::HashMap;
use std::time::Duration;

use pumice_agent::{Encapsulation, FlowId};
use pumice_io::tc::{Forwarded, TcProgram};
use pumice_wire::{Instant, Tuple};

use crate::OffloadMode;
use crate::bridge::Bridge;
use crate::coalescer::Coalescer;

const WINDOW: Duration = Duration::from_millis(10);
/// Above this many packets in a window, bundles are cheaper than the program's single datagrams.
const MAX_PACKET_COUNT: usize = 300;

pub(super) struct Offload {
    program: TcProgram,
    mode: OffloadMode,
    /// The flows in the program's map, and the `epoch` in which each was inserted.
    flows: HashMap<FlowId, (Tuple, Encapsulation, u32)>,
    /// Counts the invalidations of the map.
    epoch: u32,
    steering_epoch: u32,
    discarded_packets: Coalescer,
    replayed_ids: Vec<FlowId>,
    last_time: Instant,
    window_end: Instant,
    packet_count: usize,
    busy_until: Instant,
}

impl Offload {
    pub fn new(program: TcProgram, mode: OffloadMode) -> Self {
        Self {
            program,
            mode,
            flows: HashMap::new(),
            epoch: 0,
            steering_epoch: 0,
            discarded_packets: Coalescer::default(),
            replayed_ids: Vec::new(),
            last_time: Instant::ZERO,
            window_end: Instant::ZERO,
            packet_count: 0,
            busy_until: Instant::ZERO,
        }
    }

    /// Shows `bridge` the forwarded segments, and discards the copies that it makes of them.
    pub fn replay_records(&mut self, bridge: &mut Bridge) {
        let output = &mut self.discarded_packets;
        let count = self.program.drain_records(|time, forwarded| {
            let time = time.max(self.last_time);
            match forwarded {
                Forwarded::Packet(packet) => {
                    bridge.agent.set_segments_muted(true);
                    bridge.is_replaying = true;
                    bridge.handle_packets(time, 0, [packet].into_iter(), output);
                    bridge.agent.set_segments_muted(false);
                    bridge.is_replaying = false;
                }
                Forwarded::Datagram(source, bytes) => {
                    bridge.handle_datagram(time, source, bytes, output)
                }
            }
        });
        output.flush(|_, _| {});
        bridge.counters.offloaded_packets += count as u64;
        self.replayed_ids.append(&mut bridge.changed_ids);
    }

    /// Brings the map up to date with the flows that have changed in this turn.
    pub fn update_flows(&mut self, now: Instant, bridge: &mut Bridge) {
        if now >= self.window_end {
            (self.window_end, self.packet_count) = (now + WINDOW, 0);
        }
        self.last_time = now;
        self.packet_count += self.replayed_ids.len() + bridge.changed_ids.len();
        let was_busy = now < self.busy_until;
        if self.mode == OffloadMode::Auto && self.packet_count > MAX_PACKET_COUNT {
            self.busy_until = now + 10 * WINDOW;
        }
        let (is_busy, steering_epoch) = (now < self.busy_until, bridge.agent.get_steering_epoch());
        if is_busy && !was_busy || steering_epoch != self.steering_epoch {
            (self.epoch, self.steering_epoch) = (self.epoch + 1, steering_epoch);
            if let Err(error) = self.program.invalidate_flows() {
                tracing::error!(%error, "cannot update the tc program's control map");
            }
        }
        let mut changed_ids = std::mem::take(&mut bridge.changed_ids);
        changed_ids.dedup();
        // The program has followed the sequence numbers only of the segments that it has forwarded.
        let replayed = self.replayed_ids.drain(..).map(|id| (id, true));
        for (id, is_replayed) in replayed.chain(changed_ids.drain(..).map(|id| (id, false))) {
            let expected = (!is_busy).then(|| {
                Some((
                    bridge.get_offload_state(id)?,
                    bridge.agent.get_encapsulation(id)?,
                ))
            });
            let Some(((tuple, sequences), value)) = expected.flatten() else {
                if let Some((tuple, ..)) = self.flows.remove(&id) {
                    self.program.remove_flow(&tuple);
                }
                continue;
            };
            let entry = (tuple, value, self.epoch);
            if self.flows.insert(id, entry) != Some(entry) || !is_replayed {
                let (route, marks) = (
                    (value.gateway, value.header),
                    (value.session, value.has_nat_mark),
                );
                self.program.insert_flow(&tuple, route, marks, sequences);
            }
        }
        bridge.changed_ids = changed_ids;
    }
}
