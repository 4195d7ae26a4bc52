//! Asking the kernel whether the sockets of flows still exist.

use std::net::{Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use pumice_io::read_clock;
use pumice_io::tun::{SocketDiagnostics, SocketState};
use pumice_wire::InnerAddress;

use crate::TunError;
use crate::connection::SocketLocation;
use crate::data_path::{DataPath, Output};

/// Sockets are checked in batches of this length, so that the bridge's lock is held briefly.
const BATCH_LENGTH: usize = 256;
/// The least time between two ticks, which run the socket checks and the agent's other maintenance.
pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// The longest wait for the kernel's sockets to take their resets before the device is deleted.
const RESET_TIMEOUT: Duration = Duration::from_secs(5);
/// Time for the goodbye, with its repetitions.
const DEPARTURE_DURATION: Duration = Duration::from_millis(300);

/// Resets every flow, and says goodbye once the peers have confirmed that. It blocks until the kernel's
/// sockets are gone.
pub(super) fn leave_cluster(
    path: &DataPath,
    diagnostics: &mut SocketDiagnostics,
) -> Result<(), TunError> {
    let mut output = Output::default();
    path.update_bridge(&mut output, |bridge, now, _| bridge.agent.reset_flows(now));
    let poll_deadline = || path.bridge.lock().agent.poll_reset_deadline(read_clock());
    while poll_deadline().is_some() {
        std::thread::sleep(TICK_INTERVAL);
        check_sockets(path, diagnostics, &mut output)?;
    }
    let start_time = read_clock();
    path.update_bridge(&mut output, |bridge, now, _| bridge.agent.leave(now));
    while read_clock() < start_time + DEPARTURE_DURATION
        || read_clock() < start_time + RESET_TIMEOUT && path.bridge.lock().has_pending_resets()
    {
        std::thread::sleep(TICK_INTERVAL);
        check_sockets(path, diagnostics, &mut output)?;
    }
    Ok(())
}

/// Ends the idle outbound UDP flows whose sockets are closed.
pub(super) fn check_udp_sockets(
    path: &DataPath,
    diagnostics: &mut SocketDiagnostics,
    output: &mut Output,
) {
    if !path.bridge.lock().agent.has_idle_mappings() {
        return;
    }
    // Keeping every mapping instead would exhaust the host's ports.
    let addresses = diagnostics.list_udp_addresses().unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot list UDP sockets with sock_diag; idle mappings end although their sockets may be open");
        Default::default()
    });
    path.update_bridge(output, |bridge, now, _| {
        bridge.agent.end_idle_mappings(now, |socket| {
            [
                socket.ip,
                Ipv4Addr::UNSPECIFIED.into(),
                Ipv6Addr::UNSPECIFIED.into(),
            ]
            .iter()
            .any(|&ip| addresses.contains(&InnerAddress { ip, ..socket }))
        })
    });
}

/// Runs every check that is due.
pub(super) fn check_sockets(
    path: &DataPath,
    diagnostics: &mut SocketDiagnostics,
    output: &mut Output,
) -> Result<(), TunError> {
    let start_time = read_clock();
    loop {
        let checks = path.bridge.lock().take_due_checks(start_time, BATCH_LENGTH);
        if checks.is_empty() {
            return Ok(());
        }
        let tuples: Vec<_> = checks.iter().map(|check| check.tuple).collect();
        let mut states = (diagnostics.finder.find_sockets(&tuples))
            .map_err(TunError::describe("query TCP sockets with sock_diag"))?;
        let (mut locations, mut translated_ids) = (Vec::new(), Vec::new());
        for (check, state) in checks.iter().zip(&mut states) {
            if *state != SocketState::Absent {
                locations.push((check.id, SocketLocation::Direct));
            } else if check.needs_nat_lookup {
                *state = match check.has_failed {
                    true => diagnostics.find_translated_connection(&check.tuple),
                    false => diagnostics.find_open_translated_connection(&check.tuple),
                };
                if matches!(state, SocketState::Open | SocketState::TranslatedClosing) {
                    locations.push((check.id, SocketLocation::Translated));
                    translated_ids.extend(check.is_unanswered.then_some(check.id));
                }
            }
        }
        let (unanswered_ids, tuples): (Vec<_>, Vec<_>) = (checks.iter())
            .filter(|check| check.is_unanswered)
            .map(|check| (check.id, check.tuple))
            .unzip();
        let sockets = (diagnostics.finder.describe_sockets(&tuples))
            .map_err(TunError::describe("query TCP sockets with sock_diag"))?;
        path.update_bridge(output, |bridge, now, packets| {
            for (id, location) in locations {
                bridge.record_location(id, location);
            }
            for (check, state) in checks.iter().zip(states) {
                bridge.handle_check_result(now, check.id, state, packets);
                bridge.send_restored_bytes(now, check.id, packets);
            }
            for (id, socket) in unanswered_ids.into_iter().zip(sockets) {
                socket.inspect(|socket| bridge.keep_orphan(now, id, socket, packets));
            }
            for id in translated_ids {
                bridge.keep_translated_socket(now, id, packets);
            }
        });
    }
}
