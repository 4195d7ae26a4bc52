//! Asking the kernel whether the sockets of flows still exist.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use pumice_io::read_clock;
use pumice_io::tun::{SocketDiagnostics, SocketState, TrackingEntry};
use pumice_wire::{InnerAddress, Tuple};

use crate::TunError;
use crate::bridge::SocketCheck;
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

/// The timeout of a half-closed flow's tracking entry. The entry needs it only while no agent runs.
const HALF_CLOSED_ENTRY_TIMEOUT: Duration = Duration::from_secs(3600);
/// The agent's own segments also lower that timeout, to at least 30 s by default, so it is set again this often.
const ENTRY_EXTENSION_INTERVAL: Duration = Duration::from_secs(20);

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

/// What a check has found for a flow.
struct CheckResult {
    state: SocketState,
    /// Present for an open flow that the host's NAT translates.
    entry: Option<TrackingEntry>,
}

/// The results of `checks`, in order. `sock_diag` is never asked for a translated flow.
fn find_sockets(
    diagnostics: &mut SocketDiagnostics,
    checks: &[SocketCheck],
) -> io::Result<Vec<CheckResult>> {
    let is_direct = |check: &&SocketCheck| check.location == SocketLocation::Direct;
    let tuples = Vec::from_iter(checks.iter().filter(is_direct).map(|check| check.tuple));
    let mut direct_states = diagnostics.finder.find_sockets(&tuples)?.into_iter();
    let results = checks.iter().map(|check| {
        let direct_state = is_direct(&check).then(|| direct_states.next()).flatten();
        let (state, entry) = match direct_state.unwrap_or(SocketState::Absent) {
            SocketState::Absent if check.needs_nat_lookup && check.has_failed => {
                (diagnostics.find_translated_connection(&check.tuple), None)
            }
            SocketState::Absent if check.needs_nat_lookup => {
                let entry = diagnostics.find_tracking_entry(&check.tuple);
                (
                    entry.map_or(SocketState::Absent, |entry| entry.state),
                    entry,
                )
            }
            state => (state, None),
        };
        let entry = entry.filter(|entry| entry.state != SocketState::TranslatedReset);
        CheckResult { state, entry }
    });
    Ok(results.collect())
}

/// Runs every check that is due.
pub(super) fn check_sockets(
    path: &DataPath,
    diagnostics: &mut SocketDiagnostics,
    output: &mut Output,
) -> Result<(), TunError> {
    let start_time = read_clock();
    let describe = || TunError::describe("query TCP sockets with sock_diag");
    loop {
        let checks = path.bridge.lock().take_due_checks(start_time, BATCH_LENGTH);
        if checks.is_empty() {
            return Ok(());
        }
        let results = find_sockets(diagnostics, &checks).map_err(describe())?;
        let (unanswered_ids, tuples): (Vec<_>, Vec<Tuple>) = (checks.iter().zip(&results))
            .filter(|(check, result)| {
                check.is_unanswered
                    && check.location == SocketLocation::Direct
                    && result.entry.is_none()
            })
            .map(|(check, _)| (check.id, check.tuple))
            .unzip();
        let sockets = (diagnostics.finder.describe_sockets(&tuples)).map_err(describe())?;
        let half_closed_entries =
            Vec::from_iter(checks.iter().zip(&results).filter_map(|(check, result)| {
                let entry = result
                    .entry
                    .filter(|entry| entry.is_closing && check.is_open);
                Some((check.id, entry?))
            }));
        path.update_bridge(output, |bridge, now, packets| {
            for (check, result) in checks.iter().zip(&results) {
                if result.entry.is_some() {
                    bridge.record_translation(check.id);
                }
                bridge.handle_check_result(now, check.id, result.state, packets);
                bridge.send_restored_bytes(now, check.id, packets);
                if check.is_unanswered && result.entry.is_some() {
                    bridge.keep_translated_socket(now, check.id, packets);
                }
            }
            for (id, socket) in unanswered_ids.into_iter().zip(sockets) {
                socket.inspect(|socket| bridge.keep_orphan(now, id, socket, packets));
            }
            for &(id, _) in &half_closed_entries {
                bridge.advance_check(id, now + ENTRY_EXTENSION_INTERVAL);
            }
        });
        for (_, entry) in &half_closed_entries {
            // It fails if the entry has gone since the lookup, which the next check finds.
            let _ = diagnostics.set_entry_timeout(entry, HALF_CLOSED_ENTRY_TIMEOUT);
        }
    }
}
