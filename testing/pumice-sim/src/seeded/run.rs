//! Executes a [`Script`]: starts the processes, applies each event and step, and keeps the log.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use hashbrown::HashMap;
use pumice_check::{
    Action, Endpoint, Fault, History, Micros, NEVER, Operation, Role, RunLog, Schedule, Target,
};
use pumice_gateway::{ClusterKeys, Counters, OutsideRoute, Service, Settings};
use pumice_wire::{Instant, ServiceId, SessionId};
use pumice_workload::{GatewayAddresses, HostId, MemoryTally, Plan, PlanOptions};

use super::addresses::{CONTROL_PORT, DATA_PORT, get_host_address, get_socket_address};
use super::endpoints::{LoadEndpoint, ProcessStart};
use super::epochs::EpochLog;
use super::network::{Disturbance, FaultyNetwork};
use super::script::{Generator, Script, Step};
use super::stale_nodes::WrongKeyFile;
use super::stale_nodes::create_rotated_keys;
use super::updates::Operator;
use crate::{Cluster, ProcessId};

/// Something that the driver does at a set time.
#[derive(Clone, Copy, Debug)]
pub enum Task {
    /// The index into the schedule's events.
    Event(usize),
    Step(Step),
    /// A target that has drained exits, unless a restart has ended that lifetime.
    Exit {
        target: Target,
        event: usize,
    },
    /// Ends the fault of this event if the lifetime that it started is registered with every gateway.
    PollRegistration {
        id: ProcessId,
        event: usize,
    },
    /// A superseded process continues after a pause.
    Resume {
        id: ProcessId,
        /// For how long its monotonic clock has stood still.
        stopped_duration: Micros,
    },
    /// The gateway with this index learns the current members.
    SetPeers(u32),
    /// It reloads the current settings.
    Reload(u32),
    /// The next cluster secret becomes the current one.
    Activate {
        lag: Micros,
    },
    /// This process takes a credential from the current secret.
    Renew(ProcessId),
    /// The previous secret retires if it is unused.
    Retire,
}

/// The processes of the current lifetime of a target.
#[derive(Default)]
pub struct Instance {
    /// A gateway has one; an endpoint has one for each link profile.
    pub processes: Vec<(ProcessId, Option<HostId>)>,
    /// Processes of earlier lifetimes that still run with the same identity.
    pub superseded_processes: Vec<ProcessId>,
    /// The event that is draining it.
    pub drain_event: Option<usize>,
    pub is_isolated: bool,
    /// Whether its latest process ended by a `move`, and so without a goodbye.
    pub has_crashed_to_move: bool,
    pub wall_clock_offset_millis: i64,
    /// Of its latest process.
    pub start: Option<ProcessStart>,
}

pub struct Run<'a> {
    pub script: &'a Script,
    pub plan: &'a Plan,
    pub tally: &'a MemoryTally,
    pub cluster: Cluster<LoadEndpoint<'a>, FaultyNetwork>,
    pub generator: Generator,
    /// What a gateway reads when it starts or reloads.
    pub settings: Settings,
    pub instances: BTreeMap<Target, Instance>,
    pub history: History,
    /// By event index.
    pub faults: BTreeMap<usize, Fault>,
    /// Of the gateways that have exited.
    pub counters: Counters,
    pub retired_key_count: u64,
    pub eviction_count: u64,
    /// The inside endpoints that the operator of a key retirement has counted, and since when they are the ones that run.
    pub counted_endpoints: (Vec<ProcessId>, Micros),
    /// The index of the gateway that has a wrong key file now, and that file.
    pub wrong_key_file: Option<(u32, WrongKeyFile)>,
    pub wrong_key_file_count: u64,
    /// When the last packet arrived that a superseded process read on resuming, by its target, the
    /// time of the resumption and the session.
    pub backlog_arrivals: BTreeMap<(Target, Micros, u64), Micros>,
    /// The sessions that superseded processes have accepted.
    pub late_acceptors: HashMap<SessionId, Endpoint>,
    pub epoch_log: EpochLog,
    /// Present if the script has updates of the configuration.
    pub operator: Option<Operator>,
    task_queue: BTreeMap<(Micros, u64), Task>,
    task_count: u64,
}

/// Derives the workload's plan from `script`.
pub fn create_plan(script: &Script) -> Plan {
    let schedule = Schedule::new(script.scenario.clone()).expect("generated scenarios are valid");
    let is_ipv6 = script.tuning.is_underlay_ipv6;
    let added_count = (script.scenario.events.iter())
        .filter(|event| event.action == Action::Add)
        .count();
    let gateways = (0..script.scenario.cluster.gateways + added_count as u32).map(|index| {
        let host = get_host_address(Target::new(Role::Gateway, index), is_ipv6);
        let [data, control] = [DATA_PORT, CONTROL_PORT].map(|port| SocketAddr::new(host, port));
        (index, GatewayAddresses { data, control })
    });
    let anycast = get_host_address(Target::new(Role::Gateway, u16::MAX.into()), is_ipv6);
    let options = PlanOptions {
        gateways: gateways.collect(),
        anycast: SocketAddr::new(anycast, DATA_PORT),
        device_shard_count: 1,
        sweep_rate: 1000,
    };
    Plan::new(schedule, options)
}

fn create_settings(script: &Script, plan: &Plan, keys: ClusterKeys) -> Settings {
    let services = plan
        .iter_services()
        .map(|(name, address)| Service::new_public(ServiceId::from_name(&name), address));
    let routes = plan
        .iter_server_routes()
        .map(|(address, socket)| OutsideRoute {
            prefix: address.into(),
            underlay: get_socket_address(socket, script.tuning.is_underlay_ipv6),
        });
    Settings {
        keys,
        shared: pumice_gateway::SharedConfig {
            services: services.collect(),
            public_addresses: plan.iter_public_addresses().collect(),
            public_ports: script.scenario.cluster.public_ports.0.clone(),
            routes: routes.collect(),
            ..Default::default()
        },
    }
}

/// Hosts apply `isolate` to their own traffic. These cut an isolated gateway off from its peers.
fn list_gateway_isolations(plan: &Plan) -> Vec<Disturbance> {
    let hosts: Vec<_> = plan
        .options
        .gateways
        .values()
        .map(|gateway| gateway.data.ip())
        .collect();
    let mut disturbances = Vec::new();
    for (index, &host) in (0..).zip(&hosts) {
        for span in plan
            .timeline
            .get_isolations(Target::new(Role::Gateway, index))
        {
            for (sources, destinations) in
                [(vec![host], hosts.clone()), (hosts.clone(), vec![host])]
            {
                disturbances.push(Disturbance::cut_links(span.clone(), sources, destinations));
            }
        }
    }
    disturbances
}

impl<'a> Run<'a> {
    /// Starts the initial processes, all cold and at time 0.
    pub fn new(
        script: &'a Script,
        plan: &'a Plan,
        tally: &'a MemoryTally,
        is_tracing: bool,
    ) -> Self {
        let (seed, tuning) = (script.scenario.seed, &script.tuning);
        let mut generator = Generator::new(seed, 1);
        let disturbances = [script.disturbances.clone(), list_gateway_isolations(plan)].concat();
        let lease = 3 * tuning.heartbeat_period;
        let mut cluster = Cluster::new(FaultyNetwork::new(seed, tuning.latency, disturbances));
        (cluster.batch_delay, cluster.is_tracing) = (tuning.batch_delay, is_tracing);
        let settings = create_settings(script, plan, create_rotated_keys(generator.draw_seed()));
        let has_updates = (script.steps.iter()).any(|step| step.1 == Step::UpdateConfig);
        let mut run = Self {
            script,
            plan,
            tally,
            cluster,
            operator: has_updates.then(|| Operator::new(seed, settings.shared.clone())),
            settings,
            generator,
            instances: BTreeMap::new(),
            history: History::new(RunLog {
                lease,
                ..RunLog::new(script.scenario.clone())
            }),
            faults: BTreeMap::new(),
            counters: Counters::default(),
            retired_key_count: 0,
            eviction_count: 0,
            counted_endpoints: Default::default(),
            wrong_key_file: None,
            wrong_key_file_count: 0,
            backlog_arrivals: BTreeMap::new(),
            late_acceptors: HashMap::new(),
            epoch_log: EpochLog::default(),
            task_queue: BTreeMap::new(),
            task_count: 0,
        };
        for target in plan.timeline.iter_targets() {
            if plan.timeline.get_lifetimes(target)[0].start_event.is_none() {
                run.start_lifetime(target, 0);
            }
        }
        run.start_lifetime(Target::new(Role::Device, 0), 0);
        for (index, event) in plan.schedule.events().iter().enumerate() {
            run.schedule_task(event.at, Task::Event(index));
        }
        for &(at, step) in &script.steps {
            run.schedule_task(at, Task::Step(step));
        }
        run
    }

    pub fn schedule_task(&mut self, at: Micros, task: Task) {
        self.task_count += 1;
        self.task_queue.insert((at, self.task_count), task);
    }

    /// Runs the cluster and the tasks up to `time`.
    pub fn run_to(&mut self, time: Micros) {
        while let Some(entry) = self
            .task_queue
            .first_entry()
            .filter(|entry| entry.key().0 <= time)
        {
            let ((at, _), task) = entry.remove_entry();
            self.cluster.run_to(at);
            self.run_task(task, time);
        }
        self.cluster.run_to(time);
    }

    /// A monotonic clock has another origin in each process, and may have started just now.
    pub fn draw_clock(&mut self) -> Instant {
        Instant::from_micros(self.cluster.now() + self.generator.draw_scale(1..=1 << 44))
    }

    pub fn iter_processes(&self, target: Target) -> impl Iterator<Item = ProcessId> + use<> {
        let processes = self
            .instances
            .get(&target)
            .map(|instance| instance.processes.clone());
        processes.into_iter().flatten().map(|(id, _)| id)
    }

    fn run_task(&mut self, task: Task, limit: Micros) {
        if !matches!(task, Task::Event(_) | Task::PollRegistration { .. }) {
            self.cluster.trace(format_args!("== {task:?}"));
        }
        match task {
            Task::Event(index) => self.apply_event(index),
            Task::Exit { target, event } => {
                if self.instances[&target].drain_event == Some(event) {
                    self.stop_lifetime(target);
                }
            }
            Task::PollRegistration { id, event } => self.poll_registration(id, event),
            Task::Resume {
                id,
                stopped_duration,
            } => self.resume_superseded_host(id, stopped_duration),
            Task::SetPeers(index) => self.set_peers(index),
            Task::Reload(index) => self.reload_settings(index),
            Task::Activate { lag } => self.activate_secret(lag),
            Task::Renew(id) => self.renew_credential(id),
            Task::Retire => self.poll_retirement(),
            Task::Step(Step::SkipTo(time)) => self.cluster.skip_to(time.min(limit)),
            Task::Step(Step::ClearNatMappings) => self
                .cluster
                .nats
                .iter_mut()
                .for_each(crate::Nat::clear_mappings),
            Task::Step(Step::ClearCache(index)) => {
                self.update_workers(index, |worker| worker.clear_cache())
            }
            Task::Step(Step::SetOverloaded(index, is_overloaded)) => {
                self.update_workers(index, |worker| worker.set_refusing(is_overloaded));
            }
            Task::Step(Step::ForgetPeers(index)) => {
                self.update_gateway(index, |gateway, now| gateway.controller.set_peers(now, []));
            }
            Task::Step(Step::UpdateMembership) => self.schedule_membership_updates(),
            Task::Step(Step::ShiftWallClock(target, millis)) => {
                self.instances
                    .entry(target)
                    .or_default()
                    .wall_clock_offset_millis += millis;
            }
            Task::Step(Step::SetReadingPaused(target, is_paused)) => {
                for id in self.iter_processes(target) {
                    self.cluster.update_endpoint(id, |endpoint, now| {
                        endpoint.host.set_reading_paused(now, is_paused);
                    });
                }
            }
            Task::Step(Step::SetKeyFile(index, file)) => self.set_key_file(index, file),
            Task::Step(Step::UpdateConfig) => self.update_config(),
            Task::Step(Step::Clone(target)) => self.clone_host(target),
            Task::Step(Step::RevokeReplaced) => self.revoke_replaced_identities(),
            Task::Step(Step::RotateKey {
                lag,
                activates_at_once,
            }) => self.add_secret(lag, activates_at_once),
        }
    }

    fn apply_event(&mut self, index: usize) {
        let (now, operation) = (
            self.cluster.now(),
            &self.plan.schedule.events()[index].operation,
        );
        self.cluster.trace(format_args!("== {operation:?}"));
        let mut fault = Fault {
            operation: operation.clone(),
            started_at: now,
            finished_at: now,
        };
        if let Operation::Process { action, target } = *operation {
            self.instances
                .entry(target)
                .or_default()
                .has_crashed_to_move = action == Action::Move;
            match action {
                Action::Pause | Action::Resume => {
                    for id in self.iter_processes(target) {
                        self.cluster.set_paused(id, action == Action::Pause);
                    }
                }
                Action::Isolate | Action::Heal => {
                    self.instances.entry(target).or_default().is_isolated =
                        action == Action::Isolate;
                }
                Action::Drain => {
                    fault.finished_at = NEVER;
                    self.start_drain(target, index);
                }
                Action::Move if self.can_supersede(target) => self.supersede_hosts(target),
                _ => {
                    let endpoint_id = self.find_endpoint_id(target);
                    self.stop_lifetime(target);
                    if action != Action::Add {
                        self.evict_stopped_process(target, endpoint_id);
                    }
                }
            }
            let lifetimes = self.plan.timeline.get_lifetimes(target);
            if let Some(lifetime) = lifetimes
                .iter()
                .find(|lifetime| lifetime.start_event == Some(index))
            {
                self.start_lifetime(target, lifetime.endpoint.generation);
            }
            if action == Action::Move {
                self.announce_superseded_addresses();
            }
            if target.role == Role::Gateway {
                self.schedule_membership_updates();
            }
        }
        self.faults.insert(index, fault);
    }

    pub fn start_lifetime(&mut self, target: Target, generation: u32) {
        let processes = match target.role {
            Role::Gateway => vec![(self.start_gateway(target.index), None)],
            _ => self.start_hosts(target, generation),
        };
        self.instances.entry(target).or_default().processes = processes;
        self.record_clocks();
    }

    fn start_drain(&mut self, target: Target, event: usize) {
        let drain_time = match target.role {
            Role::Gateway => self.drain_gateway(target.index),
            _ => self.drain_hosts(target),
        };
        self.instances.entry(target).or_default().drain_event = Some(event);
        self.schedule_task(
            self.cluster.now() + drain_time,
            Task::Exit { target, event },
        );
    }

    pub fn stop_lifetime(&mut self, target: Target) {
        self.stop_superseded_hosts(target);
        for id in self.iter_processes(target) {
            self.finish_host(id, pumice_check::Outcome::Died);
            self.record_overflows(id);
            if let Some(gateway) = self.cluster.get_gateway(id) {
                self.counters += &gateway.sum_counters();
            }
            self.cluster.kill(id);
        }
        let instance = self.instances.entry(target).or_default();
        instance.processes.clear();
        if let Some(fault) = instance
            .drain_event
            .take()
            .and_then(|event| self.faults.get_mut(&event))
        {
            fault.finished_at = self.cluster.now();
            self.schedule_membership_updates();
        }
        self.record_clocks();
    }
}
