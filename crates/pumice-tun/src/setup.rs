//! Starting from the state file, and creating and deleting the device.

use std::fs;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use pumice_agent::{Agent, AgentConfig, Identity, Listener};
use pumice_io::read_clock;
use pumice_io::tun::{
    Device, SocketDiagnostics, TunQueue, find_address_owners, get_namespace_cookie,
};
use pumice_wire::{EndpointId, InnerAddress, Instant, ServiceId};

use super::bridge::Bridge;
use super::config::find_source;
use super::records::{IdentityRecord, KernelId};
use super::state_file::StateFile;
use super::{TunConfig, TunError, TunInstance};
use pumice::underlay::read_wall_clock_millis;

const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(1);
const CLAIM_INTERVAL: Duration = Duration::from_millis(5);

pub(super) fn read_kernel_id() -> Result<KernelId, TunError> {
    let read = || {
        let text = fs::read("/proc/sys/kernel/random/boot_id")?;
        Ok(KernelId {
            boot_id: *text.first_chunk().ok_or(io::ErrorKind::InvalidData)?,
            namespace_cookie: get_namespace_cookie()?,
        })
    };
    read().map_err(TunError::describe(
        "identify the boot and the network namespace",
    ))
}

/// The address under which the agent knows the listener on `port`.
pub(super) fn get_listener_address(port: u16) -> InnerAddress {
    SocketAddr::from((Ipv4Addr::UNSPECIFIED, port)).into()
}

/// Creates the agent: as `saved` if that can continue, and otherwise as a new incarnation.
pub(super) fn create_bridge(
    config: &TunConfig,
    agent_config: AgentConfig,
    mut state_file: StateFile,
    saved: Option<IdentityRecord>,
    underlay_address: SocketAddr,
    addresses: Vec<IpAddr>,
) -> Result<Bridge, TunError> {
    let now = read_clock();
    let credential = agent_config.credential.as_ref();
    let endpoint_id = credential.map_or(EndpointId::OUTSIDE, |credential| {
        credential.claims.endpoint_id
    });
    // Records locate an outside endpoint by its underlay address.
    let saved = saved.filter(|saved| {
        saved.endpoint_id == endpoint_id
            && (endpoint_id.is_inside() || saved.underlay_address == underlay_address)
    });
    let mut agent = match saved {
        Some(saved) => resume_agent(agent_config, &state_file, saved, rand::random(), now),
        None => Agent::new(agent_config, rand::random(), read_wall_clock_millis(), now),
    };
    for listener in &config.listeners {
        let settings = Listener {
            address: get_listener_address(listener.port),
            service: listener.service.as_deref().map(ServiceId::from_name),
            weight: listener
                .health_check
                .as_ref()
                .map_or(listener.weight, |_| 0),
        };
        agent.listen(now, settings).map_err(|error| {
            let name = listener.service.as_deref().unwrap_or("listener");
            TunError::InvalidSetting(format!("{name} on port {}: {error}", listener.port))
        })?;
    }
    if saved.is_none() {
        let identity = IdentityRecord {
            kernel_id: read_kernel_id()?,
            endpoint_id,
            incarnation: agent.get_incarnation(),
            start_micros: now.as_micros(),
            underlay_address,
        };
        let result = state_file.reset(&identity);
        result.map_err(TunError::describe("write the state file"))?;
    }
    let mut bridge = Bridge::new(agent, state_file, addresses);
    let result = bridge.restore_flows(now);
    result.map_err(TunError::describe("read the state file"))?;
    Ok(bridge)
}

/// Creates the agent that continues the incarnation `saved` of `state_file`.
pub(super) fn resume_agent(
    mut agent_config: AgentConfig,
    state_file: &StateFile,
    saved: IdentityRecord,
    random_seed: [u8; 32],
    now: Instant,
) -> Agent {
    let cluster = state_file.read_cluster().unwrap_or_default();
    let identity = Identity {
        incarnation: saved.incarnation,
        counter: cluster.counter.unwrap_or_else(read_wall_clock_millis),
        start_time: Instant::from_micros(saved.start_micros),
    };
    // The configured gateways may all have been replaced since the first start.
    agent_config.seeds.extend(cluster.gateways);
    agent_config.seeds.sort_unstable();
    agent_config.seeds.dedup();
    Agent::resume(agent_config, random_seed, identity, now)
}

/// The device `name`, if it exists and no process has it open.
fn find_unused_device(name: &str) -> Result<Option<Device>, TunError> {
    match Device::find(name).map_err(TunError::describe(format!("look up the device {name}")))? {
        Some(device) if device.has_carrier() => Err(TunError::DeviceInUse(name.to_owned())),
        device => Ok(device),
    }
}

/// Locks the state file and finds the device. A killed predecessor holds both until it has exited.
pub(super) async fn claim_instance(
    instance: &TunInstance,
) -> Result<(StateFile, Option<Device>), TunError> {
    instance.validate_device_name()?;
    let deadline = read_clock() + PREDECESSOR_TIMEOUT;
    loop {
        let result = StateFile::open(&instance.get_state_path())
            .and_then(|file| Ok((file, find_unused_device(&instance.device)?)));
        match result {
            Err(TunError::StateFileLocked(_) | TunError::DeviceInUse(_))
                if read_clock() < deadline =>
            {
                tokio::time::sleep(CLAIM_INTERVAL).await;
            }
            result => return result,
        }
    }
}

/// Fails if another device than `device` has one of `addresses`, whose traffic the agent would take.
pub(super) fn check_addresses(
    addresses: &[IpAddr],
    device: Option<&Device>,
) -> Result<(), TunError> {
    for &ip in addresses {
        let owners =
            find_address_owners(ip).map_err(TunError::describe("list the host's addresses"))?;
        if owners
            .iter()
            .any(|index| Some(*index) != device.map(Device::get_index))
        {
            return Err(TunError::InvalidSetting(format!(
                "the inner address {ip} is assigned to another device; expected an unused address"
            )));
        }
    }
    Ok(())
}

/// Creates the device or attaches to it, and adds the addresses and routes that it lacks.
pub(super) fn open_device(
    config: &TunConfig,
    addresses: &[IpAddr],
) -> Result<(Vec<TunQueue>, SocketDiagnostics), TunError> {
    let name = &config.instance.device;
    let open = || {
        let queues = (0..config.queue_count).map(|_| TunQueue::open(name));
        let queues = queues.collect::<io::Result<Vec<_>>>()?;
        let mut device = Device::find(name)?.ok_or(io::ErrorKind::NotFound)?;
        device.set_up(config.endpoint.path_mtu)?;
        Ok((queues, SocketDiagnostics::open(device.get_index())?, device))
    };
    let action = format!("open the TUN device {name}, which needs root or CAP_NET_ADMIN");
    let (queues, diagnostics, mut device) = open().map_err(TunError::describe(action))?;
    for &ip in addresses {
        let result = device.add_address(ip);
        result.map_err(TunError::describe(format!("assign {ip} to {name}")))?;
    }
    for route in &config.routes {
        let result =
            find_source(addresses, route).map_or(Ok(()), |ip| device.add_route(*route, ip));
        result.map_err(TunError::describe(format!("route {route} to {name}")))?;
    }
    Ok((queues, diagnostics))
}

/// Deletes the device and the query socket, where they exist.
pub(super) fn delete_device(instance: &TunInstance) -> Result<(), TunError> {
    // The socket is absent if the agent did not get as far as binding it.
    let _ = fs::remove_file(instance.get_socket_path());
    let name = &instance.device;
    let result = Device::find(name).and_then(|device| device.map_or(Ok(()), Device::delete));
    result.map_err(TunError::describe(format!("delete the device {name}")))
}

/// Removes all that a killed agent has left: its device, routes, rules and files. Its flows end.
pub fn remove_instance(instance: &TunInstance) -> Result<(), TunError> {
    instance.validate_device_name()?;
    let (name, state_file) = (
        &instance.device,
        StateFile::open(&instance.get_state_path())?,
    );
    let result = find_unused_device(name).and_then(|device| {
        // Attaching fails for any other kind of device, which must not be deleted.
        let queue = device.map(|_| TunQueue::open(name)).transpose();
        queue.map_err(TunError::describe(format!(
            "open {name} as the TUN device of an agent"
        )))?;
        delete_device(instance)
    });
    if result.is_ok() || state_file.read_identity().is_none() {
        state_file
            .delete()
            .map_err(TunError::describe("delete the state file"))?;
    }
    result
}
