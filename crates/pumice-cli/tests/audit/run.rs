//! One seeded run, in its own network namespaces.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, RwLock};
use std::thread;
use std::time::Instant;

use pumice_testbed::{Namespace, Process};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::net::TcpSocket;

use crate::capture::capture_segments;
use crate::endpoints::{Endpoint, inject_endpoint_fault};
use crate::gateways::{Cluster, inject_gateway_fault, lose_sealing_key};
use crate::network::{inject_network_fault, prepare_network};
use crate::programs::run_client;
use crate::record::{
    End, Flow, Millis, Outcome, Record, Recorder, Transport, USER_TIMEOUT, sleep_millis,
};
use crate::rotation::advance_rotation;
use crate::router::{maintain_routes, rebind_nat};
use crate::script::Script;
use crate::topology::{Hosts, Role, Topology};

const FLOWS_PER_SECOND: u64 = 30;
/// Routed seeds from this one on rotate the keys, and never lose them.
const FIRST_ROTATION_SEED: u64 = 40;
/// After the last fault and the last step, a run ends when no program has progressed for this long.
const QUIET_PERIOD: Millis = 15_000;

/// Where the clients of one slot run, and what they connect to.
#[derive(Clone)]
pub struct Opener {
    pub incarnation_index: usize,
    pub namespace: Arc<Namespace>,
    pub destination: SocketAddr,
}

pub struct Run {
    pub recorder: Arc<Recorder>,
    pub topology: Topology,
    pub hosts: Hosts,
    /// Configurations, logs and the record.
    pub directory: PathBuf,
    pub runtime: tokio::runtime::Handle,
    pub cluster: Mutex<Cluster>,
    /// Every address at which a gateway has been started.
    pub gateway_ips: Mutex<BTreeSet<Ipv4Addr>>,
    /// By slot.
    pub openers: Mutex<BTreeMap<usize, Opener>>,
    /// Written while all gateway addresses change, and read by faults that could hide that from an
    /// endpoint: the promises assume that each endpoint can learn of a running gateway.
    pub discovery_lock: RwLock<()>,
    /// Whether endpoint faults include those that end flows.
    pub has_state_loss: bool,
    /// The first gateway fault after this time replaces the sealing key.
    key_loss_time: Option<Millis>,
}

impl Run {
    pub fn spawn_pumice(&self, arguments: &str) -> Process {
        let is_before_load = self.recorder.start.get().is_none();
        let program = (std::env::var_os("PUMICE_AUDIT_OLD_PROGRAM").filter(|_| is_before_load))
            .or_else(|| std::env::var_os("PUMICE_AUDIT_PROGRAM"));
        let mut command = Command::new(program.unwrap_or(env!("CARGO_BIN_EXE_pumice").into()));
        Process::spawn(
            command
                .args(arguments.split_whitespace())
                .current_dir(&self.directory),
        )
    }

    /// Kills `process`, which must be running.
    pub fn kill_process(&self, name: &str, process: &mut Process) {
        if !process.is_running() {
            let error = format!("{name} exited unasked: {}", process.wait_for_exit());
            self.recorder.lock_record().process_errors.push(error);
        }
        process.kill();
        self.save_output(name, process);
    }

    pub fn expect_exit(&self, name: &str, process: &mut Process, expected_code: i32) {
        let status = process.wait_for_exit();
        if status.code() != Some(expected_code) {
            let error = format!("{name}: {status}, expected {expected_code}");
            self.recorder.lock_record().process_errors.push(error);
        }
        self.save_output(name, process);
    }

    pub fn save_output(&self, name: &str, process: &Process) {
        let path = self.directory.join("processes.log");
        let mut file = File::options()
            .create(true)
            .append(true)
            .open(path)
            .unwrap();
        let section = format!("=== {name}\n{}", process.read_output());
        file.write_all(section.as_bytes()).unwrap();
    }

    fn open_flows(&self, open_times: Vec<(Millis, usize)>) {
        for (flow_index, (time, slot)) in open_times.into_iter().enumerate() {
            sleep_millis(time.saturating_sub(self.recorder.read_clock()));
            let opener = self.openers.lock().unwrap()[&slot].clone();
            let client = run_client(
                self.recorder.clone(),
                flow_index as u32,
                opener.incarnation_index,
                opener.namespace.call(TcpSocket::new_v4).unwrap(),
                opener.destination,
            );
            self.runtime.spawn(client);
        }
    }

    fn measure_scheduling_delay(&self, is_finished: &AtomicBool) {
        const INTERVAL: Millis = 50;
        while !is_finished.load(Ordering::Relaxed) {
            let deadline = self.recorder.read_clock() + INTERVAL;
            sleep_millis(INTERVAL);
            let max_delay = &mut self.recorder.lock_record().max_scheduling_delay;
            *max_delay = (self.recorder.read_clock().saturating_sub(deadline)).max(*max_delay);
        }
    }

    fn wait_until_quiet(&self) {
        let heal_time = self.recorder.read_clock();
        loop {
            sleep_millis(100);
            let record = self.recorder.lock_record();
            let now = self.recorder.read_clock();
            let is_pending = |end: &End| end.outcome == Outcome::Pending;
            let is_awaiting_timeout = |end: &End, peer: &End| {
                let exit_time = record.incarnations[peer.incarnation_index].exit_time;
                let mut write_times = end.write_times.values();
                let is_plain =
                    record.incarnations[end.incarnation_index].transport == Transport::Plain;
                is_pending(end)
                    && (is_plain && end.sent_length > peer.received_length
                        || exit_time
                            .is_some_and(|exit_time| write_times.any(|time| *time > exit_time)))
            };
            let needs_timeout = record.flows.iter().any(|flow| match &flow.ends[..] {
                [client, server] => {
                    is_awaiting_timeout(client, server) || is_awaiting_timeout(server, client)
                }
                [client] => is_pending(client),
                _ => false,
            });
            // A plain peer's retransmissions are up to 51 s apart by then.
            let has_plain_peer = record
                .incarnations
                .iter()
                .any(|incarnation| incarnation.transport == Transport::Plain);
            let timeout = USER_TIMEOUT * if has_plain_peer { 2 } else { 1 };
            let quiet_period = QUIET_PERIOD + if needs_timeout { timeout } else { 0 };
            if !record
                .flows
                .iter()
                .flat_map(|flow| &flow.ends)
                .any(is_pending)
                || now > record.progress_time.max(heal_time) + quiet_period
            {
                return;
            }
        }
    }
}

type Injector = fn(&Run, &mut StdRng, &Mutex<Vec<Endpoint>>);

/// Sets the flag on drop, so that a panic also ends the run's threads.
struct FinishGuard<'a>(&'a AtomicBool);

impl Drop for FinishGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Runs load and faults for `duration`. The seed fixes the settings, the scripts and the order of
/// each kind of fault, but not the timing of the processes.
pub fn run_seed(topology: Topology, seed: u64, duration: Millis, directory: &Path) -> Record {
    let mut random = StdRng::seed_from_u64(seed);
    let flow_count = duration * FLOWS_PER_SECOND / 1000;
    let opener_count = topology.find_slots(Role::is_opener).len();
    let mut scripts = Vec::from_iter(
        (0..flow_count).map(|_| Script::generate(&mut random, duration, opener_count)),
    );
    scripts.sort_by_key(|script| script.steps[0].start_time);
    let open_times = scripts
        .iter()
        .map(|script| (script.steps[0].start_time, script.opener_slot));
    let open_times = open_times.collect();
    let create_flow = |script| Flow {
        script,
        ends: Vec::new(),
        translations: [].into(),
    };
    let record = Record {
        flows: scripts.into_iter().map(create_flow).collect(),
        ..Record::default()
    };

    let has_rotations = topology == Topology::Routed && seed >= FIRST_ROTATION_SEED;
    let hosts = Hosts::new(topology);
    prepare_network(&hosts.router);
    let _namespace_guard = hosts.router.enter();
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(1).enable_all().build().unwrap();
    fs::create_dir_all(directory).unwrap();
    let run = &Run {
        recorder: Arc::new(Recorder {
            start: OnceLock::new(),
            record: record.into(),
        }),
        topology,
        hosts,
        directory: directory.to_owned(),
        runtime: runtime.handle().clone(),
        cluster: Cluster::generate(&mut random).into(),
        gateway_ips: Mutex::default(),
        openers: Mutex::default(),
        discovery_lock: RwLock::default(),
        has_state_loss: topology == Topology::Loopback || seed & 4 != 0,
        key_loss_time: (seed % 5 == 4 && !has_rotations).then_some(duration / 3),
    };
    run.spawn_pumice("init .").wait_for_success();
    run.cluster.lock().unwrap().start(run);
    if topology == Topology::Routed {
        rebind_nat(run, &mut random);
    }
    let endpoints = (0..topology.get_slots().len())
        .rev()
        .filter_map(|slot| Endpoint::start_first(run, slot));
    let endpoints = &Mutex::new(Vec::from_iter(endpoints));

    run.recorder.start.set(Instant::now()).unwrap();
    let is_finished = &AtomicBool::new(false);
    let (stopped_sender, stopped_receiver) = std::sync::mpsc::channel::<()>();
    thread::scope(|scope| {
        let _finish_guard = FinishGuard(is_finished);
        let mut spawn_injector = |max_gap, inject: Injector| {
            let (mut random, stopped_sender) =
                (StdRng::from_rng(&mut random), stopped_sender.clone());
            scope.spawn(move || {
                loop {
                    sleep_millis(random.random_range(300..max_gap));
                    if run.recorder.read_clock() > duration {
                        break;
                    }
                    inject(run, &mut random, endpoints);
                }
                drop(stopped_sender);
                // A process dies with the thread that started it.
                while !is_finished.load(Ordering::Relaxed) {
                    sleep_millis(20);
                }
            });
        };
        // Every run has gateway faults. The low bits of the seed add the other kinds.
        spawn_injector(2000, |run, random, _| {
            let is_key_lost = run.recorder.lock_record().key_loss_time.is_some();
            if run
                .key_loss_time
                .is_some_and(|time| time < run.recorder.read_clock())
                && !is_key_lost
            {
                return lose_sealing_key(run);
            }
            inject_gateway_fault(run, random);
        });
        if seed & 1 != 0 {
            spawn_injector(3000, |run, random, _| inject_network_fault(run, random));
        }
        if seed & 2 != 0 {
            spawn_injector(3000, |run, random, endpoints| {
                inject_endpoint_fault(run, random, &mut endpoints.lock().unwrap());
            });
        }
        if has_rotations {
            spawn_injector(600, |run, random, _| advance_rotation(run, random));
        }
        if topology == Topology::Routed {
            spawn_injector(8000, |run, random, _| rebind_nat(run, random));
            scope.spawn(|| maintain_routes(run, is_finished));
            for slot in topology.find_slots(|role| role == Role::Backend) {
                let ip = *topology.get_underlay_address(slot, 0).ip();
                let namespace = run.hosts.get_namespace(ip);
                scope.spawn(move || namespace.call(|| capture_segments(run, is_finished)));
            }
        } else {
            scope.spawn(|| capture_segments(run, is_finished));
        }
        drop(stopped_sender);
        scope.spawn(|| run.measure_scheduling_delay(is_finished));
        run.open_flows(open_times);
        stopped_receiver.recv().unwrap_err();
        run.wait_until_quiet();
        let record = run.recorder.lock_record().clone();
        endpoints
            .lock()
            .unwrap()
            .drain(..)
            .for_each(|endpoint| endpoint.kill(run));
        let mut cluster = run.cluster.lock().unwrap();
        let indices = 0..cluster.gateways.len();
        cluster.kill_gateways(run, indices);
        // The final kills add the processes' own evidence, and are no faults of the flows.
        Record {
            flows: record.flows,
            unnamed_ends: record.unnamed_ends,
            faults: record.faults,
            ..run.recorder.lock_record().clone()
        }
    })
}
