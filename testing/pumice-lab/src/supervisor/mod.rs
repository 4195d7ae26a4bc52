//! The supervisor of one machine: it prepares a run, drives it and writes the run log.

mod child;
mod cores;
mod endpoint;
mod external;
mod fault_log;
mod gateway;
mod gateway_config;
mod operator;
mod peers;
mod run;

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, PipeWriter};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::{Sender, channel};
use std::thread;
use std::time::SystemTime;

use anyhow::{Context as _, bail};
use pumice_check::{Micros, RunLog, Scenario, StrayRecord, Target, to_micros};
use pumice_config::ExistingFile;
use pumice_node::admin::Status;
use pumice_node::keys::{generate_keys, save_keys};
use pumice_testbed::cpu::get_affinity;
use pumice_wire::Instant;
use pumice_workload::{Lifetime, Progress};

use self::cores::{AffinityGuard, reserve_cores};
pub use self::external::{run_external_gateways, write_gateway_configs};
use self::fault_log::FaultLog;
use self::peers::{Observation, Peers};
use self::run::Supervisor;
use crate::message::{Update, read_messages};
use crate::spec::RunSpec;
use crate::{HostList, Machine, Placement, TrunkOptions};

const FIRST_PORT: u16 = 10_000;
/// With 60,000 blocks, this many collisions in a row mean that loopback itself is unusable.
const MAX_RESERVATION_ATTEMPTS: usize = 100;

/// How to run a scenario.
#[derive(Clone, Debug)]
pub struct RunOptions<'a> {
    /// The `pumice` binary, for the `gateway` and `lab endpoint` processes.
    pub executable: &'a Path,
    /// Another binary for the gateways that run from the start, so that a `restart` upgrades them.
    pub initial_gateway_executable: Option<&'a Path>,
    /// Receives the records, the run log and each process's log. It is created if needed.
    pub history_directory: &'a Path,
    /// Setting it stops every process and fails the run.
    pub is_interrupted: &'a AtomicBool,
    /// This machine's part in a run on several. Without it, the whole run is on loopback.
    pub share: Option<HostShare<'a>>,
    /// Without `share`: whether the gateways run the XDP program, behind the trunk.
    pub is_xdp: bool,
}

/// One machine's part in a run on several. All fields but `index` are the same on each.
#[derive(Clone, Copy, Debug)]
pub struct HostShare<'a> {
    /// The machines.
    pub hosts: &'a HostList,
    /// This machine's index in `hosts`. It must not be external.
    pub index: usize,
    /// The cluster's key file.
    pub key_file: &'a Path,
    /// When the load starts. Every process must be ready by then.
    pub start_time: SystemTime,
}

/// The part of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Processes start and register.
    Starting,
    /// The scheduled load and faults.
    Load,
    /// The final exchange of every live flow.
    Sweep,
    /// Processes write their records.
    Finishing,
}

/// A snapshot of a run, for display.
#[derive(Clone, Copy, Debug)]
pub struct RunProgress {
    /// The part of the run.
    pub phase: Phase,
    /// The time since the load started.
    pub time: Micros,
    /// How many of the schedule's events have been applied.
    pub applied_event_count: usize,
    /// The totals of this machine's endpoints.
    pub totals: Progress,
}

/// What the supervisor's helper threads tell it.
enum Input {
    Update(Update),
    /// A gateway's lifetime, its status, and when that was read.
    GatewayStatus(Lifetime, Box<Status>, Instant),
    Stray(StrayRecord),
    /// The index of an event, and how its command ended.
    CommandResult(usize, anyhow::Result<()>),
    /// From the supervisor of the machine with this index.
    Peer(usize, Vec<Observation>),
}

/// What the slots of one machine share.
struct Context {
    spec: RunSpec,
    placement: Arc<Placement>,
    executable: PathBuf,
    initial_gateway_executable: PathBuf,
    /// Holds the configuration, the keys and the admin sockets, and is deleted after the run.
    run_directory: PathBuf,
    input_sender: Sender<Input>,
    /// The standard output of every endpoint process.
    update_pipe: PipeWriter,
    /// By gateway index. Empty without `cluster.gateway_cores`.
    gateway_cores: BTreeMap<u32, Vec<usize>>,
    /// When the load must start, if other machines take part.
    agreed_start: Option<Instant>,
    peers: Option<Peers>,
    load_start: Option<Instant>,
    applied_event_count: usize,
    is_finishing: bool,
    fault_log: FaultLog,
    /// When each gateway of any machine became ready, by the event that started it.
    ready_times: BTreeMap<usize, Micros>,
    log: RunLog,
}

impl Context {
    /// Returns the time since the load started, or 0 before.
    fn get_time(&self) -> Micros {
        self.convert_instant(pumice_io::read_clock())
    }

    fn convert_instant(&self, instant: Instant) -> Micros {
        (self.load_start).map_or(0, |start| (instant - start).as_micros() as Micros)
    }

    fn is_paused(&self, target: Target) -> bool {
        self.applied_event_count > 0
            && self
                .placement
                .plan
                .timeline
                .is_paused(target, self.get_time())
    }

    /// Returns the lifetime of `target` that the applied events have started and not ended, unless its
    /// generation is below `next_generation`, and advances that past it.
    fn take_due_lifetime(&self, target: Target, next_generation: &mut usize) -> Option<Lifetime> {
        let is_applied = |event: usize| event < self.applied_event_count;
        let lifetimes = &self.placement.plan.timeline.get_lifetimes(target)[*next_generation..];
        let started_count =
            lifetimes.partition_point(|lifetime| lifetime.start_event.is_none_or(is_applied));
        *next_generation += started_count;
        let lifetime = lifetimes[..started_count].last()?;
        (!lifetime.end_event.is_some_and(is_applied)).then_some(*lifetime)
    }
}

/// Runs `scenario` on this machine and leaves its history in `options.history_directory`.
/// `show_progress` is called about ten times a second.
///
/// Every process has ended when this returns, and is killed by the kernel if the calling thread
/// ends first. A process that crashes, or an interrupt, is an error.
pub fn run_scenario(
    scenario: &Scenario,
    options: &RunOptions<'_>,
    mut show_progress: impl FnMut(&RunProgress),
) -> anyhow::Result<()> {
    pumice_io::raise_open_file_limit()?;
    let history_directory = std::path::absolute(options.history_directory)?;
    fs::create_dir_all(&history_directory)
        .with_context(|| format!("cannot create {}", history_directory.display()))?;
    let run_directory = tempfile::Builder::new().prefix("pumice-lab-").tempdir()?;
    let _reservation;
    let (hosts, machine_index, key_file) = match options.share {
        Some(share) => (
            share.hosts.clone(),
            share.index,
            std::path::absolute(share.key_file)?,
        ),
        None => {
            let key_file = run_directory.path().join("keys.toml");
            save_keys(&key_file, &generate_keys(), ExistingFile::Refuse)?;
            _reservation = reserve_loopback_block()?;
            let reserved_count =
                scenario.cluster.gateways * scenario.cluster.gateway_cores.unwrap_or(0);
            let core_count =
                (thread::available_parallelism()?.get() as u32).saturating_sub(reserved_count);
            let hosts = HostList {
                trunk: options.is_xdp.then(TrunkOptions::default),
                ..HostList::new(vec![Machine::new(_reservation.local_addr()?, core_count)])
            };
            (hosts, 0, key_file)
        }
    };
    let defaults = RunLog::new(scenario.clone());
    let endpoint_count = scenario.cluster.backends + scenario.cluster.clients;
    let log = RunLog {
        lease: (defaults.lease).max(to_micros(pumice_gateway::compute_min_lease(endpoint_count))),
        host_index: hosts.count_supervisors(machine_index),
        host_count: hosts.count_supervisors(hosts.machines.len()),
        clock_tolerance: to_micros(hosts.clock_tolerance),
        ..defaults
    };
    let spec = RunSpec {
        scenario: scenario.clone(),
        hosts,
        machine_index,
        key_file,
        history_directory,
    };
    spec.save(run_directory.path())?;
    let placement = Arc::new(spec.compute_placement()?);
    let cluster_secret = pumice_node::keys::load_keys(&spec.key_file)?.cluster_secret;
    crate::group_credential::write_credential(&placement, &cluster_secret, run_directory.path())?;
    let mut shared_cores = get_affinity()?;
    let mut gateway_cores = BTreeMap::new();
    if let Some(core_count) = scenario.cluster.gateway_cores {
        let gateways = Vec::from_iter(placement.iter_gateways(machine_index));
        gateway_cores = reserve_cores(&mut shared_cores, &gateways, core_count as usize)?;
    }
    let _affinity = AffinityGuard::new(&shared_cores)?;
    let (input_sender, inputs) = channel();
    let (update_reader, update_pipe) = io::pipe()?;
    let update_sender = input_sender.clone();
    thread::spawn(move || {
        read_messages(update_reader)
            .try_for_each(|update| update_sender.send(Input::Update(update)).ok())
    });
    let start_time = options.share.map(|share| share.start_time);
    let context = Context {
        agreed_start: start_time.map(convert_start_time).transpose()?,
        peers: (start_time.map(|time| Peers::start(&spec, time, input_sender.clone())))
            .transpose()?,
        spec,
        executable: options.executable.into(),
        initial_gateway_executable: (options
            .initial_gateway_executable
            .unwrap_or(options.executable))
        .into(),
        run_directory: run_directory.path().into(),
        input_sender,
        update_pipe,
        gateway_cores,
        load_start: None,
        applied_event_count: 0,
        is_finishing: false,
        ready_times: BTreeMap::new(),
        fault_log: FaultLog::new(&placement.plan),
        log,
        placement,
    };
    let mut supervisor =
        Supervisor::new(context, inputs, options.is_interrupted, &mut show_progress)?;
    let result = supervisor.run();
    let saved = supervisor.save_history(result.as_ref().err());
    result.and(saved)
}

/// Returns `start_time` on the monotonic clock.
fn convert_start_time(start_time: SystemTime) -> anyhow::Result<Instant> {
    match start_time.duration_since(SystemTime::now()) {
        Ok(delay) => Ok(pumice_io::read_clock() + delay),
        Err(error) => bail!("the start time was {:.1?} ago", error.duration()),
    }
}

/// Takes a random `127.x.y.0/24` by binding its first address. No other run uses the block while
/// the socket is open, so none can take the address of a process that this run has killed.
fn reserve_loopback_block() -> anyhow::Result<UdpSocket> {
    let addresses: Vec<_> = (0..MAX_RESERVATION_ATTEMPTS)
        .map(|_| Ipv4Addr::new(127, rand::random_range(16..255), rand::random(), 1))
        .map(|ip| SocketAddr::from((ip, FIRST_PORT)))
        .collect();
    UdpSocket::bind(&addresses[..]).context("cannot bind an address in 127.0.0.0/8")
}
