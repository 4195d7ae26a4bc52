//! The proxies, TUN agents and plain hosts, and their faults.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, TcpListener};
use std::sync::Arc;

use pumice_io::Signal;
use pumice_testbed::{Namespace, Process};
use rand::Rng;
use rand::rngs::StdRng;

use crate::programs::run_server;
use crate::record::{
    Incarnation, Millis, NAT_KEEPALIVE_INTERVAL, Transport, USER_TIMEOUT, sleep_millis,
};
use crate::run::{Opener, Run};
use crate::topology::Role;

pub const SERVICE_ADDRESS: &str = "192.0.2.1:80";
pub const OUTSIDE_SERVER: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(198, 51, 100, 7), 5432);
const DRAIN_TIMEOUT: Millis = 2000;
/// The exit status of a fenced or revoked endpoint.
const FENCED_STATUS: i32 = 3;

pub struct Endpoint {
    slot: usize,
    /// 0 for an outside endpoint.
    endpoint_id: u32,
    move_count: u8,
    incarnation_index: usize,
    namespace: Arc<Namespace>,
    arguments: String,
    process: Process,
}

impl Endpoint {
    /// Returns `None` for a plain host, which has no process to fail.
    pub fn start_first(run: &Run, slot: usize) -> Option<Self> {
        let is_inside = run.topology.get_slots()[slot].0.is_inside();
        Self::start(run, slot, if is_inside { slot as u32 } else { 0 }, 0)
    }

    fn start(run: &Run, slot: usize, endpoint_id: u32, move_count: u8) -> Option<Self> {
        let (role, transport) = run.topology.get_slots()[slot];
        let underlay = match (role, transport) {
            (Role::OutsideServer, Transport::Plain) => OUTSIDE_SERVER,
            _ => run.topology.get_underlay_address(slot, move_count),
        };
        let namespace = run.hosts.get_namespace(*underlay.ip());
        let _namespace_guard = namespace.enter();
        let description = format!("slot {slot}, id {endpoint_id}, {underlay}");
        let incarnation_index = {
            let incarnations = &mut run.recorder.lock_record().incarnations;
            incarnations.push(Incarnation {
                description,
                transport,
                is_behind_nat: role == Role::DeviceBehindNat,
                identity: (slot, endpoint_id),
                ..Incarnation::default()
            });
            incarnations.len() - 1
        };
        let mut config = format!(
            "gateways = {}\nbind = '{underlay}'\nrefresh_interval = '1s'\n\
             user_timeout = '{USER_TIMEOUT}ms'\n",
            run.cluster
                .lock()
                .unwrap()
                .format_addresses(run.topology, 7400)
        );
        if endpoint_id != 0 {
            run.spawn_pumice(&format!(
                "credential issue --id {endpoint_id} --address 10.0.0.{endpoint_id} --service web \
                 --force --output credential-{endpoint_id}.toml"
            ))
            .wait_for_success();
            config += &format!("credential = 'credential-{endpoint_id}.toml'\n");
        }
        if role == Role::DeviceBehindNat {
            config += &format!("nat_keepalive_interval = '{NAT_KEEPALIVE_INTERVAL}ms'\n");
        }
        let config_name = format!("endpoint-{incarnation_index}.toml");
        std::fs::write(run.directory.join(&config_name), config).unwrap();
        // The port is below the namespace's ephemeral range.
        let port = 8000 + incarnation_index as u16;
        let remote_address = match role {
            Role::OutboundOpener | Role::OutsideServer => OUTSIDE_SERVER.into(),
            _ => SERVICE_ADDRESS.parse().unwrap(),
        };
        // What the client connects to, or the server listens on.
        let program_address: SocketAddr = match (transport, role) {
            (Transport::Proxy, _) => (Ipv4Addr::LOCALHOST, port).into(),
            (_, Role::Backend) => (Ipv4Addr::UNSPECIFIED, port).into(),
            _ => remote_address,
        };
        if !role.is_opener() {
            let listener = TcpListener::bind(program_address).unwrap();
            run.runtime.spawn(run_server(
                run.recorder.clone(),
                listener,
                incarnation_index,
            ));
        }
        if transport == Transport::Tun {
            // Without its agent's route, the host must not connect as a plain client.
            for prefix in ["192.0.2.0/24", "198.51.100.0/24"] {
                namespace.run(&format!("ip route replace unreachable {prefix}"));
            }
        }
        // A host keeps its path, which identifies a device's socket, and the successor has no state.
        let state_name = format!("{slot}-{move_count}.state");
        for suffix in ["", ".config"] {
            _ = std::fs::remove_file(run.directory.join(format!("{state_name}{suffix}")));
        }
        let agent = format!("agent --state-file {state_name}");
        let command = match (transport, role) {
            (Transport::Plain, _) => None,
            (Transport::Tun, Role::Backend) => Some(format!("{agent} --service web={port}")),
            (Transport::Tun, _) => Some(format!("{agent} --route {}/32", remote_address.ip())),
            (_, Role::Backend) => Some(format!("serve --service web --to {program_address}")),
            (_, Role::OutsideServer) => Some(format!(
                "serve --address {remote_address} --to {program_address}"
            )),
            _ => Some(format!(
                "connect --listen {program_address} --to {remote_address}"
            )),
        };
        let endpoint = command.map(|command| {
            let arguments =
                format!("{command} --config {config_name} --drain-timeout {DRAIN_TIMEOUT}ms");
            let mut process = run.spawn_pumice(&arguments);
            process.wait_for_output(" is ready");
            Self {
                slot,
                endpoint_id,
                move_count,
                incarnation_index,
                namespace: namespace.clone(),
                arguments,
                process,
            }
        });
        if role.is_opener() {
            let opener = Opener {
                incarnation_index,
                namespace,
                destination: program_address,
            };
            run.openers.lock().unwrap().insert(slot, opener);
        }
        endpoint
    }

    /// Kills a TUN agent, and restarts it after `down_time` with its state file and current seeds.
    fn restart_with_state(&mut self, run: &Run, down_time: Millis) {
        let name = format!("endpoint {}", self.incarnation_index);
        run.kill_process(&name, &mut self.process);
        sleep_millis(down_time);
        let path = run
            .directory
            .join(format!("endpoint-{}.toml", self.incarnation_index));
        let config = std::fs::read_to_string(&path).unwrap();
        let (_, other_keys) = config.split_once('\n').unwrap();
        let seeds = run
            .cluster
            .lock()
            .unwrap()
            .format_addresses(run.topology, 7400);
        std::fs::write(path, format!("gateways = {seeds}\n{other_keys}")).unwrap();
        self.process = self.namespace.call(|| run.spawn_pumice(&self.arguments));
        self.process.wait_for_output(" is ready");
    }

    pub fn kill(mut self, run: &Run) {
        run.kill_process(
            &format!("endpoint {}", self.incarnation_index),
            &mut self.process,
        );
        self.record_refusals(run);
    }

    fn expect_exit(mut self, run: &Run, expected_code: i32) {
        run.expect_exit(
            &format!("endpoint {}", self.incarnation_index),
            &mut self.process,
            expected_code,
        );
        self.record_refusals(run);
    }

    fn record_refusals(&self, run: &Run) {
        let output = self.process.read_output();
        let ports = output.lines().filter_map(|line| {
            let (start, _) = line.split_once(" error=connecting through the cluster")?;
            start.rsplit(':').next()?.parse::<u16>().ok()
        });
        let unlogged_counts = output
            .lines()
            .filter(|line| line.contains("connections.rs"))
            .filter_map(|line| {
                let (_, rest) = line.split_once("log lines suppressed count=")?;
                rest.split(' ').next()?.parse::<usize>().ok()
            });
        let incarnation = &mut run.recorder.lock_record().incarnations[self.incarnation_index];
        incarnation.refused_ports = ports.collect();
        incarnation.unlogged_count = unlogged_counts.sum();
    }
}

/// Injects one fault into an endpoint, which it pauses, restarts or replaces.
pub fn inject_endpoint_fault(run: &Run, random: &mut StdRng, endpoints: &mut Vec<Endpoint>) {
    const FAULTS: [&str; 7] = [
        "pause",
        "restart",
        "drain",
        "move",
        "replace",
        "duplicate",
        "revoke",
    ];
    let _guard = run.discovery_lock.read().unwrap();
    let mut endpoint = endpoints.swap_remove(random.random_range(0..endpoints.len()));
    let Endpoint {
        slot,
        endpoint_id,
        move_count,
        incarnation_index,
        ..
    } = endpoint;
    let fault = FAULTS[random.random_range(0..if endpoint_id == 0 { 3 } else { FAULTS.len() })];
    let (role, transport) = run.topology.get_slots()[slot];
    let fault = match (fault, transport) {
        // Only an agent with the same inner address resets the sockets that a killed one leaves.
        ("move" | "replace", Transport::Tun) => "restart with state",
        _ if run.has_state_loss || fault == "pause" => fault,
        (_, Transport::Tun) => "restart with state",
        _ => "pause",
    };
    run.recorder.log_fault(format!(
        "{fault} endpoint {incarnation_index} (slot {slot})"
    ));
    if fault == "pause" {
        run.recorder.run_outage(|| {
            endpoint.process.send_signal(Signal::STOP);
            sleep_millis(random.random_range(100..5000));
            endpoint.process.send_signal(Signal::CONT);
        });
        return endpoints.push(endpoint);
    }
    if fault == "restart with state" {
        let down_time = random.random_range(0..2) * random.random_range(0..4500);
        run.recorder
            .run_outage(|| endpoint.restart_with_state(run, down_time));
        return endpoints.push(endpoint);
    }
    let is_moved = matches!(fault, "move" | "duplicate");
    let is_new_identity = matches!(fault, "replace" | "revoke");
    let successor_id =
        endpoint_id + u32::from(is_new_identity) * run.topology.get_slots().len() as u32;
    let start_successor =
        || Endpoint::start(run, slot, successor_id, move_count + u8::from(is_moved)).unwrap();
    let mut fault_time = run.recorder.read_clock();
    let mut successor = None;
    match fault {
        "drain" => {
            fault_time += DRAIN_TIMEOUT;
            endpoint.process.send_signal(Signal::TERM);
            endpoint.expect_exit(run, 0);
        }
        "duplicate" => {
            successor = Some(start_successor());
            endpoint.expect_exit(run, FENCED_STATUS);
        }
        "revoke" => {
            run.cluster
                .lock()
                .unwrap()
                .revoke_endpoint(run, endpoint_id);
            endpoint.expect_exit(run, FENCED_STATUS);
        }
        _ => endpoint.kill(run),
    }
    run.recorder.lock_record().incarnations[incarnation_index].exit_time =
        Some(run.recorder.read_clock());
    endpoints.push(successor.unwrap_or_else(|| {
        sleep_millis(random.random_range(0..2) * random.random_range(0..4500));
        start_successor()
    }));
    let incarnation = &mut run.recorder.lock_record().incarnations[incarnation_index];
    incarnation.fault_time = Some(fault_time);
    // After a rebinding, nothing leads from an old flow to the new process of a device.
    let has_evidence = fault != "replace" && role != Role::DeviceBehindNat;
    incarnation.evidence_time = has_evidence.then(|| run.recorder.read_clock());
    incarnation.vacated_address =
        is_moved.then(|| run.topology.get_underlay_address(slot, move_count));
}
