//! The successive `pumice gateway` processes of one gateway.

use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread;
use std::time::Duration;

use pumice_check::{Action, Counter, Micros, Record, Role, Schedule, Target, to_micros};
use pumice_io::{Signal, SocketOptions, UdpSocket, read_clock};
use pumice_node::admin::{Status, fetch_status};
use pumice_node::config::{AdminAddress, NodeConfig};
use pumice_testbed::Process;
use pumice_testbed::cpu::{CpuMeter, iter_threads, set_affinity};
use pumice_wire::GatewayState;
use pumice_workload::{Lifetime, Notice};

use super::child::{create_error, spawn_child};
use super::cores::AffinityGuard;
use super::gateway_config::{get_admin_address, write_gateway_config};
use super::operator::get_key_path;
use super::{Context, Input};
use crate::sampler::Sampler;
use crate::spec::get_process_name;
use crate::trunk::GatewayNetwork;

/// A killed gateway's resource use is that of its last status, at most this old.
const STATUS_INTERVAL: Duration = Duration::from_millis(200);
const STARTING_STATUS_INTERVAL: Duration = Duration::from_millis(20);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

struct Running {
    process: Process,
    lifetime: Lifetime,
    /// Empty until the process is ready, and so has all of its threads.
    cpu_meter: CpuMeter,
    /// Dropping it ends the thread that polls the status.
    _monitor: Sender<()>,
}

pub(super) struct GatewaySlot {
    target: Target,
    config: NodeConfig,
    config_path: PathBuf,
    admin_address: AdminAddress,
    running: Option<Running>,
    /// The generation after the last one that was started or skipped.
    next_generation: usize,
    /// Bound and never read while no process runs, so that senders get no ICMP error.
    black_holes: Vec<UdpSocket>,
    pub cpu_sampler: Sampler,
    /// Present if the run has a trunk.
    pub network: Option<GatewayNetwork>,
}

impl GatewaySlot {
    /// Writes the configuration of gateway `index`.
    pub fn new(context: &Context, index: u32) -> anyhow::Result<Self> {
        let directory = &context.run_directory;
        let (config, config_path) = write_gateway_config(
            &context.placement,
            &context.spec.hosts,
            index,
            &get_key_path(directory),
            directory,
        )?;
        let network = GatewayNetwork::create(&context.placement, index)?;
        if let Some((network, cores)) = network.as_ref().zip(context.gateway_cores.get(&index)) {
            (network.napi_threads.iter())
                .try_for_each(|&thread_id| set_affinity(thread_id, cores))?;
        }
        Ok(Self {
            network,
            target: Target::new(Role::Gateway, index),
            config,
            config_path,
            admin_address: get_admin_address(directory, index),
            running: None,
            next_generation: 0,
            black_holes: Vec::new(),
            cpu_sampler: Sampler::new(Counter::GatewayCpuMicros(index)),
        })
    }

    /// Sends the signals of `action`. [`Self::reconcile`] starts any successor.
    pub fn apply_action(&mut self, action: Action) {
        let signals: &[Signal] = match action {
            Action::Pause => &[Signal::STOP],
            Action::Resume => &[Signal::CONT],
            Action::Drain => &[Signal::TERM, Signal::CONT],
            Action::Kill | Action::Restart | Action::Add => &[Signal::KILL],
            _ => &[],
        };
        // The kernel takes hundreds of milliseconds to free a gateway's tables, and would receive frames meanwhile.
        if let (Some(network), [Signal::KILL]) = (&self.network, signals) {
            network.disconnect_gateway();
        }
        if let Some(running) = &mut self.running {
            signals
                .iter()
                .for_each(|&signal| running.process.send_signal(signal));
        }
    }

    /// Reaps a process that has exited, and starts the lifetime that is due. Returns whether it awaits
    /// an exit.
    pub fn reconcile(&mut self, context: &mut Context) -> anyhow::Result<bool> {
        if let Some(Running {
            process, lifetime, ..
        }) = &mut self.running
        {
            let end_event = lifetime
                .end_event
                .filter(|&event| event < context.applied_event_count);
            let Some(status) = process.poll_exit() else {
                return Ok(end_event.is_some());
            };
            let is_failure = status.code().is_some_and(|code| code != 0);
            let Some(event) = end_event.filter(|_| !is_failure) else {
                return Err(create_error(
                    process,
                    format_args!("ended unexpectedly ({status})"),
                ));
            };
            if lifetime.is_drained {
                context.fault_log.record_stop(Notice {
                    event,
                    at: context.get_time(),
                });
            }
            self.running = None;
            self.discard_traffic()?;
        }
        if let Some(lifetime) = context.take_due_lifetime(self.target, &mut self.next_generation) {
            self.start_process(context, lifetime)?;
        }
        Ok(false)
    }

    /// Starts to measure the CPU time of the process, which has become ready.
    pub fn start_cpu_meter(&mut self) {
        // Without its receive threads, an XDP gateway would seem to use almost no CPU.
        let is_measurable =
            (self.network.as_ref()).is_none_or(|network| !network.napi_threads.is_empty());
        if let Some(running) = self.running.as_mut().filter(|_| is_measurable) {
            let napi_threads = self
                .network
                .iter()
                .flat_map(|network| &network.napi_threads);
            let threads = iter_threads(running.process.get_id()).chain(napi_threads.copied());
            running.cpu_meter = CpuMeter::start(threads);
        }
    }

    /// Returns a sample of the CPU time if one is due at `time`.
    pub fn poll_cpu_sample(&mut self, schedule: &Schedule, time: Micros) -> Option<Record> {
        let meters = self.running.iter().map(|running| &running.cpu_meter);
        let read_total = || meters.map(|meter| to_micros(meter.read_time())).sum();
        self.cpu_sampler.poll_sample(schedule, time, read_total)
    }

    /// Returns the generation and the present status, if a process runs and answers.
    pub fn fetch_final_status(&self, context: &Context) -> Option<(u32, Status)> {
        let timeline = &context.placement.plan.timeline;
        let running = self
            .running
            .as_ref()
            .filter(|_| !timeline.is_paused(self.target, context.get_time()))?;
        let status = fetch_status(&self.admin_address, STATUS_TIMEOUT).ok()?;
        Some((running.lifetime.endpoint.generation, status))
    }

    /// Makes the addresses of the process that has ended answer nothing.
    fn discard_traffic(&mut self) -> std::io::Result<()> {
        if let Some(network) = &self.network {
            network.disconnect_gateway();
            return Ok(());
        }
        let options = SocketOptions {
            buffer_bytes: 0,
            enable_gro: true,
        };
        self.black_holes = [self.config.listen, self.config.get_control_address()]
            .map(|address| UdpSocket::bind(address, options))
            .into_iter()
            .collect::<Result<_, _>>()?;
        Ok(())
    }

    fn start_process(&mut self, context: &Context, lifetime: Lifetime) -> anyhow::Result<()> {
        self.black_holes.clear();
        let mut command = Command::new(match lifetime.start_event {
            None => &context.initial_gateway_executable,
            Some(_) => &context.executable,
        });
        command.args(["gateway", "--config"]).arg(&self.config_path);
        command.stdin(Stdio::null()).stdout(Stdio::null());
        let name = get_process_name(
            &format!("gateway-{}", self.target.index),
            lifetime.endpoint.generation,
        );
        let mut process = {
            let cores = context.gateway_cores.get(&self.target.index);
            let _affinity = cores.map(|cores| AffinityGuard::new(cores)).transpose()?;
            let _namespace = self.network.as_ref().map(GatewayNetwork::connect_gateway);
            spawn_child(&mut command, &name, &context.spec.history_directory)?
        };
        if context.is_paused(self.target) {
            process.send_signal(Signal::STOP);
        }
        let (monitor, stop_receiver) = channel();
        let (address, inputs) = (self.admin_address.clone(), context.input_sender.clone());
        thread::spawn(move || {
            let mut interval = STARTING_STATUS_INTERVAL;
            while stop_receiver.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                if let Ok(status) = fetch_status(&address, STATUS_TIMEOUT) {
                    if status.state != GatewayState::Starting {
                        interval = STATUS_INTERVAL;
                    }
                    let _ = inputs.send(Input::GatewayStatus(
                        lifetime,
                        Box::new(status),
                        read_clock(),
                    ));
                }
            }
        });
        self.running = Some(Running {
            process,
            lifetime,
            cpu_meter: CpuMeter::default(),
            _monitor: monitor,
        });
        Ok(())
    }
}
