//! Starting from the state file, and creating and deleting the device.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use pumice::health::HealthCheck;
use pumice::underlay::{Underlay, compute_socket_identity, read_wall_clock_millis};
use pumice::{EndpointConfig, StartError};
use pumice_agent::{Agent, AgentConfig, Identity};
use pumice_io::read_clock;
use pumice_io::tun::{
    Device, SocketDiagnostics, TunQueue, find_former_device_index, find_missing_permission,
    get_namespace_cookie,
};
use pumice_wire::{EndpointId, Instant};

use crate::bridge::Bridge;
use crate::host::HostSetup;
use crate::orphan_limit::OrphanLimit;
use crate::records::{AccessRecord, ClusterRecord, IdentityRecord, KernelId, MAX_SAVED_GATEWAYS};
use crate::services::add_listener;
use crate::state_file::StateFile;
use crate::sysctls::{SYSCTL_DIRECTORY, delete_device_and_restore_sysctls, raise_sysctls};
use crate::{TunConfig, TunError, TunInstance};

const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(1);
const CLAIM_INTERVAL: Duration = Duration::from_millis(5);

fn read_kernel_id() -> Result<KernelId, TunError> {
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

/// The identity in `state_file`, unless its sockets have ended with their boot or network namespace.
pub(super) fn read_current_identity(
    state_file: &StateFile,
) -> Result<Option<IdentityRecord>, TunError> {
    let kernel_id = read_kernel_id()?;
    Ok(state_file
        .read_identity()
        .filter(|saved| saved.kernel_id == kernel_id))
}

/// Binds the address of `saved` if `config` allows it and it is free, and otherwise that of `config`.
pub(super) async fn open_underlay(
    config: &EndpointConfig,
    saved: Option<IdentityRecord>,
    saved_gateways: &[SocketAddr],
) -> Result<Underlay, StartError> {
    let bind = (saved.map(|saved| saved.underlay_address)).filter(|address| {
        config
            .bind
            .is_none_or(|bind| bind == SocketAddr::new(address.ip(), 0))
    });
    if let Some(address) = bind {
        let saved_config = EndpointConfig {
            bind,
            ..config.clone()
        };
        let deadline = read_clock() + PREDECESSOR_TIMEOUT;
        while read_clock() < deadline {
            match Underlay::open_with_gateways(&saved_config, saved_gateways, true).await {
                Err(StartError::Bind { .. }) => tokio::time::sleep(PREDECESSOR_TIMEOUT / 10).await,
                result => return result,
            }
        }
        tracing::warn!(%address, "cannot bind the saved UDP address; using another port");
    }
    Underlay::open_with_gateways(config, saved_gateways, false).await
}

/// Creates the agent: as `saved` if that can continue, and otherwise as a new incarnation.
/// It also returns the ids of the health checks that the predecessor has seen pass.
pub(super) fn create_bridge(
    config: &TunConfig,
    mut agent_config: AgentConfig,
    mut state_file: StateFile,
    saved: Option<IdentityRecord>,
    underlay_address: SocketAddr,
    addresses: Vec<IpAddr>,
) -> Result<(Bridge, BTreeSet<u64>), TunError> {
    let now = read_clock();
    let state_path = config.instance.get_state_path();
    agent_config.socket_identity = compute_socket_identity(underlay_address, Some(&state_path));
    let credential = agent_config.credential.as_ref();
    let endpoint_id = credential.map_or(EndpointId::OUTSIDE, |credential| {
        credential.claims.endpoint_id
    });
    // Records locate an outside server by its underlay address, while a device's flows migrate.
    let saved = saved.filter(|saved| {
        saved.endpoint_id == endpoint_id
            && (endpoint_id.is_inside()
                || config.listeners.is_empty()
                || saved.underlay_address == underlay_address)
    });
    let mut agent = create_agent(agent_config, &state_file, saved, rand::random(), now);
    let checks = (config.listeners.iter()).filter_map(|own| own.offer.health_check.as_ref());
    let passing_checks = saved.map_or_else(BTreeSet::new, |_| {
        state_file.read_passing_checks(checks.map(HealthCheck::compute_id).collect())
    });
    agent.set_outbound_protocols(&config.route_protocols);
    // Each read of a weight file can block until its timeout, while all flows wait.
    let mut weights = std::collections::HashMap::new();
    for listener in &config.listeners {
        let (name, source) = (listener.service.as_deref(), &listener.offer);
        let is_healthy = (source.health_check.as_ref())
            .is_none_or(|check| passing_checks.contains(&check.compute_id()));
        let weight = *weights
            .entry((&source.weight_file, source.weight, is_healthy))
            .or_insert_with(|| source.read_initial_weight(is_healthy));
        add_listener(
            &mut agent,
            now,
            name,
            (listener.protocol, listener.port),
            weight,
        )?;
    }
    let identity = IdentityRecord {
        kernel_id: read_kernel_id()?,
        endpoint_id,
        incarnation: agent.get_incarnation(),
        start_micros: saved.map_or(now.as_micros(), |saved| saved.start_micros),
        underlay_address,
    };
    // The first tick repeats a failed write, and reports it.
    let _ = state_file.write_passing_checks(passing_checks.clone());
    let result = (saved.map_or_else(|| state_file.clear_all(), |_| Ok(()))).and_then(|()| {
        state_file.write_identity(identity, AccessRecord::from_config(&config.endpoint))
    });
    let seeds = agent.get_config().seeds.iter().copied();
    let cluster = state_file.read_cluster().unwrap_or_else(|| ClusterRecord {
        gateways: seeds.take(MAX_SAVED_GATEWAYS).collect(),
        ..ClusterRecord::default()
    });
    let result = result.and_then(|()| state_file.write_cluster(&cluster));
    result.map_err(TunError::describe("write the state file"))?;
    Ok((Bridge::new(agent, state_file, addresses), passing_checks))
}

/// Creates the agent that continues the incarnation `saved` of `state_file`, or starts a new one.
pub(super) fn create_agent(
    mut agent_config: AgentConfig,
    state_file: &StateFile,
    saved: Option<IdentityRecord>,
    random_seed: [u8; 32],
    now: Instant,
) -> Agent {
    let Some(saved) = saved else {
        return Agent::new(agent_config, random_seed, read_wall_clock_millis(), now);
    };
    let cluster = state_file.read_cluster().unwrap_or_default();
    let start_time = Instant::from_micros(saved.start_micros);
    let identity = Identity {
        incarnation: saved.incarnation,
        start_time,
        wall_clock_start_millis: read_wall_clock_millis()
            .saturating_sub((now - start_time).as_millis() as u64),
        order: cluster.get_order(),
    };
    // The configured gateways may all have been replaced since the first start.
    agent_config.seeds.extend(cluster.gateways);
    agent_config.seeds.sort_unstable();
    agent_config.seeds.dedup();
    let mut agent = Agent::resume(agent_config, random_seed, identity, now);
    agent.restore_list_key_id(cluster.list_key_id.0);
    agent
}

/// The device `name`, if it exists and no process has it open.
pub(super) fn find_unused_device(name: &str) -> Result<Option<Device>, TunError> {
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

/// Creates the device or attaches to it, sets up its routing, restores the flows, and resets the sockets
/// without one.
pub(super) fn open_device(
    config: &TunConfig,
    addresses: &[IpAddr],
    bridge: &mut Bridge,
    has_named_seeds: bool,
) -> Result<(Vec<TunQueue>, HostSetup, SocketDiagnostics), TunError> {
    let (name, now) = (&config.instance.device, read_clock());
    // Sockets with `SO_BINDTODEVICE` need the index of a deleted device, which may be taken by now.
    let recreated_device = (Device::find(name).is_ok_and(|device| device.is_none()))
        .then(|| find_former_device_index(addresses))
        .flatten()
        .map(|index| TunQueue::create_device_with_index(name, index));
    let queues: io::Result<Vec<_>> = (0..config.queue_count)
        .map(|_| TunQueue::open(name))
        .collect();
    drop(recreated_device);
    let queues = queues.map_err(|source| {
        let permission = find_missing_permission();
        let action = format!("open the TUN device {name}, which needs {permission}");
        TunError::System { action, source }
    })?;
    let mut host = HostSetup::new(config, addresses)
        .map_err(TunError::describe("monitor the host's routing"))?;
    host.exempt_own_datagrams(bridge.iter_gateway_addresses(), has_named_seeds);
    let repair = host
        .repair(now, &queues)
        .map_err(TunError::describe(format!("configure {name}")))?;
    raise_sysctls(
        SYSCTL_DIRECTORY,
        name,
        bridge.agent.get_config().user_timeout,
    );
    let device = Device::find(name).ok().flatten();
    host.device_alias = device.and_then(|device| device.get_alias().map(str::to_owned));
    bridge.orphan_limit = OrphanLimit::read_setting();
    bridge.host_addresses = repair.host_addresses;
    bridge.device_addresses = repair.device_addresses;
    let describe = || TunError::describe("list TCP sockets with sock_diag");
    let mut diagnostics = SocketDiagnostics::open(repair.device_index).map_err(describe())?;
    bridge.diagnostics = Some(SocketDiagnostics::open(repair.device_index).map_err(describe())?);
    // Flows stall until both have ended. The list follows the opening of `queues`, which thus get every
    // later segment.
    let sockets = std::thread::scope(|scope| {
        let listing = (std::thread::Builder::new())
            .spawn_scoped(scope, || diagnostics.list_sockets())
            .map_err(TunError::describe("start a thread"))?;
        (bridge.restore_flows(now)).map_err(TunError::describe("read the state file"))?;
        let result = listing.join();
        (result.unwrap_or_else(|cause| std::panic::resume_unwind(cause))).map_err(describe())
    })?;
    let backoffs = bridge.reconcile_sockets(read_clock(), &sockets, &mut diagnostics, &queues);
    for backoff in backoffs.map_err(describe())? {
        // A failure only delays the retransmission.
        backoff.revert(|packet| _ = queues[0].write_packet(packet));
    }
    Ok((queues, host, diagnostics))
}

/// Deletes the device and the query socket, where they exist.
pub(super) fn delete_device(instance: &TunInstance) -> Result<(), TunError> {
    // The socket is absent if the agent did not get as far as binding it.
    let _ = fs::remove_file(instance.get_socket_path());
    let name = &instance.device;
    let result = Device::find(name)
        .and_then(|device| device.map_or(Ok(()), delete_device_and_restore_sysctls));
    result.map_err(TunError::describe(format!("delete the device {name}")))
}
