//! Removing what a killed agent has left.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::time::Duration;

use pumice::underlay::compute_socket_identity;
use pumice_agent::{AgentConfig, AgentState};
use pumice_io::tun::{Device, SocketDiagnostics, TunQueue, list_host_addresses};
use pumice_io::{BusyPoll, SocketOptions, UdpSocket, read_clock};

use crate::bridge::Bridge;
use crate::data_path::DataPath;
use crate::setup::{create_agent, delete_device, find_unused_device, read_current_identity};
use crate::socket_checks::{TICK_INTERVAL, leave_cluster};
use crate::state_file::StateFile;
use crate::{TunError, TunInstance};

/// The longest wait for a gateway. Without one, only the local sockets are reset.
const JOIN_TIMEOUT: Duration = Duration::from_secs(2);

/// Resets the connections of a killed agent, and removes its device, routes, rules and files.
pub fn remove_instance(instance: &TunInstance) -> Result<(), TunError> {
    instance.validate_device_name()?;
    let (name, state_file) = (
        &instance.device,
        StateFile::open(&instance.get_state_path())?,
    );
    let attached = find_unused_device(name).and_then(|device| {
        // Attaching fails for any other kind of device, which must not be deleted.
        let result = device.map(|device| io::Result::Ok((device, TunQueue::open(name)?)));
        (result.transpose()).map_err(TunError::describe(format!(
            "open {name} as the TUN device of an agent"
        )))
    });
    if attached.is_ok() || state_file.read_identity().is_none() {
        state_file
            .delete()
            .map_err(TunError::describe("delete the state file"))?;
    }
    if let Some((device, queue)) = attached? {
        reset_connections(instance, state_file, &device, queue)?;
    }
    delete_device(instance)
}

/// Continues the saved incarnation only to reset its flows and say goodbye.
fn reset_connections(
    instance: &TunInstance,
    state_file: StateFile,
    device: &Device,
    queue: TunQueue,
) -> Result<(), TunError> {
    let (saved, now) = (read_current_identity(&state_file)?, read_clock());
    let access = state_file
        .read_access()
        .filter(|_| saved.is_some())
        .unwrap_or_default();
    let gateways = state_file.read_cluster().unwrap_or_default().gateways;
    let endpoint = pumice::EndpointConfig {
        gateways: gateways.into_iter().map(Into::into).collect(),
        credential: Some(OsStr::from_bytes(&access.credential_path).into()),
        bind: saved.map(|saved| saved.underlay_address),
        ..Default::default()
    };
    let config = AgentConfig {
        anycast: access.anycast,
        socket_identity: saved.map_or(0, |saved| {
            compute_socket_identity(saved.underlay_address, Some(&instance.get_state_path()))
        }),
        credential: endpoint.load_credential(JOIN_TIMEOUT).ok().flatten(),
        ..AgentConfig::default()
    };
    let open = || {
        let addresses = (list_host_addresses()?.into_iter())
            .filter(|address| address.device_index == device.get_index())
            .map(|address| address.prefix.addr());
        let agent = create_agent(config, &state_file, saved, rand::random(), now);
        let mut bridge = Bridge::new(agent, state_file, addresses.collect());
        if saved.is_some() {
            bridge.restore_flows(now)?;
        }
        let mut diagnostics = SocketDiagnostics::open(device.get_index())?;
        let sockets = diagnostics.list_sockets()?;
        bridge.reconcile_sockets(
            now,
            &sockets,
            &mut diagnostics,
            std::slice::from_ref(&queue),
        )?;
        let bind = |address| UdpSocket::bind(address, SocketOptions::default());
        let socket = match saved.map(|saved| bind(saved.underlay_address)) {
            Some(Ok(socket)) => socket,
            _ => bind(([0; 4], 0).into())?,
        };
        let path = DataPath::new(
            bridge,
            socket,
            vec![queue],
            BusyPoll::new(Duration::ZERO),
            Duration::ZERO,
        )?;
        Ok((path.spawn_threads()?, path, diagnostics))
    };
    let (_threads, path, mut diagnostics) =
        open().map_err(TunError::describe("restore the connections"))?;
    let is_joining = || path.bridge.lock().agent.get_status().state == AgentState::Joining;
    while saved.is_some() && is_joining() && read_clock() < now + JOIN_TIMEOUT {
        std::thread::sleep(TICK_INTERVAL);
    }
    leave_cluster(&path, &mut diagnostics)
}
