//! A restart from a state file without a device, a socket or privileges, for the fuzz target.

use std::path::Path;
use std::time::Duration;

use pumice_agent::AgentConfig;
use pumice_io::tun::SocketState;
use pumice_wire::Instant;

use super::bridge::Bridge;
use super::coalescer::Coalescer;
use super::setup::create_agent;
use super::state_file::StateFile;
use super::{TunCounters, TunError};

const START_TIME: Instant = Instant::from_micros(1_000_000);

/// Restores the flows of the file at `path`, and runs their timers after each of `delays`. No peer
/// answers, the kernel has no socket, and all output is discarded. Returns `None` if the file has no
/// intact identity, so that an agent would start a new one.
pub fn restore_without_device(
    path: &Path,
    agent_config: AgentConfig,
    delays: &[Duration],
) -> Result<Option<TunCounters>, TunError> {
    let state_file = StateFile::open(path)?;
    let Some(saved) = state_file.read_identity() else {
        return Ok(None);
    };
    let mut now = START_TIME;
    let agent = create_agent(agent_config, &state_file, Some(saved), [0; 32], now);
    let mut bridge = Bridge::new(agent, state_file, Vec::new());
    (bridge.restore_flows(now)).map_err(TunError::describe("read the state file"))?;
    let slots = std::mem::take(&mut bridge.conflicting_slots);
    bridge.restore_ranked_slots(now, slots);
    let packets = &mut Coalescer::default();
    for &delay in delays {
        now += delay;
        bridge.handle_timeout(now, packets);
        bridge.handle_notices(now, packets);
        for check in bridge.take_due_checks(now, usize::MAX) {
            bridge.handle_check_result(now, check.id, SocketState::Absent, packets);
        }
        bridge.agent.flush(|transmits| transmits.for_each(drop));
        packets.flush(|_, _| {});
    }
    Ok(Some(bridge.counters))
}
