//! The supervisor's event loop.

use std::collections::BTreeMap;
use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender};
use std::time::Duration;

use anyhow::{Context as _, bail};
use pumice_check::{
    Action, Endpoint, Micros, NEVER, Operation, Record, Role, StreamEntry, StreamWriter, Target,
    to_micros,
};
use pumice_io::read_clock;
use pumice_node::admin::Status;
use pumice_wire::{GatewayState, Instant};
use pumice_workload::{BURST_LEAD_TIME, Notice, Progress};

use super::endpoint::EndpointSlot;
use super::gateway::GatewaySlot;
use super::operator::Operator;
use super::peers::Observation;
use super::{Context, Input, Phase, RunProgress};
use crate::message::{Instruction, Update};
use crate::spec::get_stream_file_name;
use crate::tally::FileTally;
use crate::trunk::{TrunkThread, start_relay};

/// The longest wait for processes to become ready, or to write their records.
const PHASE_TIMEOUT: Duration = Duration::from_secs(120);
/// The time for every process to learn when the load starts.
const START_DELAY: Duration = Duration::from_millis(200);
/// A new cluster opens no UDP flow until its gateways have listened for a lease.
const UDP_START_DELAY: Duration = Duration::from_secs(4);
/// How long every host must stay settled, beyond the round trip, for the run to end. It covers the
/// age of their statuses.
const SETTLE_TIME: Micros = 300_000;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The interval while a successor or a sink waits for a process to exit.
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(2);

pub(super) struct Supervisor<'a> {
    context: Context,
    inputs: Receiver<Input>,
    is_interrupted: &'a AtomicBool,
    show_progress: &'a mut dyn FnMut(&RunProgress),
    gateways: BTreeMap<u32, GatewaySlot>,
    /// By group index. Empty until the gateways are ready.
    endpoints: BTreeMap<usize, EndpointSlot>,
    /// The group of each local endpoint that has a process of its own.
    own_groups: BTreeMap<Target, usize>,
    gateway_statuses: BTreeMap<Endpoint, Status>,
    records: StreamWriter,
    tally: FileTally,
    /// Present if this machine's endpoints use the trunk to other machines.
    relay: Option<TrunkThread>,
    /// Takes the indices of events with commands.
    operator: Sender<usize>,
    pending_command_count: usize,
    usage_count: usize,
    is_awaiting_exit: bool,
    next_poll: Instant,
}

impl<'a> Supervisor<'a> {
    pub fn new(
        mut context: Context,
        inputs: Receiver<Input>,
        is_interrupted: &'a AtomicBool,
        show_progress: &'a mut dyn FnMut(&RunProgress),
    ) -> anyhow::Result<Self> {
        let operator = Operator::start(&context)?;
        let gateways = (context.placement.iter_gateways(context.spec.machine_index))
            .map(|index| Ok((index, GatewaySlot::new(&context, index)?)))
            .collect::<anyhow::Result<_>>()?;
        let file_name = get_stream_file_name("supervisor");
        let path = context.spec.history_directory.join(&file_name);
        let records = StreamWriter::create(&path)
            .with_context(|| format!("cannot create {}", path.display()))?;
        context.log.streams.push(StreamEntry {
            file_name,
            was_killed: false,
        });
        let (machines, machine_index) = (&context.spec.hosts.machines, context.spec.machine_index);
        let topology = (context.placement.trunk.as_ref())
            .filter(|_| machines.len() > 1 && machines[machine_index].has_endpoints());
        Ok(Self {
            relay: (topology.map(|topology| start_relay(topology, machine_index))).transpose()?,
            tally: FileTally::new(&context.run_directory, context.spec.machine_index),
            context,
            inputs,
            is_interrupted,
            show_progress,
            gateways,
            endpoints: BTreeMap::new(),
            own_groups: BTreeMap::new(),
            gateway_statuses: BTreeMap::new(),
            records,
            operator,
            pending_command_count: 0,
            usage_count: 0,
            is_awaiting_exit: false,
            next_poll: Instant::ZERO,
        })
    }

    pub fn run(&mut self) -> anyhow::Result<()> {
        self.wait_until("the gateways to become ready", Self::are_gateways_ready)?;
        for (index, group) in self.context.placement.groups.iter().enumerate() {
            if group.machine == self.context.spec.machine_index {
                self.endpoints.insert(index, EndpointSlot::new(index));
                self.own_groups
                    .extend(group.is_own_process.then_some((group.targets[0], index)));
            }
        }
        self.reconcile_slots()?;
        self.wait_until("the endpoints to register", |this| {
            (this.endpoints.values())
                .all(|slot| slot.check_workers(&this.context, |status| status.is_registered))
        })?;
        let delay = match self.context.placement.plan.schedule.scenario().has_udp() {
            true => UDP_START_DELAY,
            false => START_DELAY,
        };
        let load_start = (self.context.agreed_start).unwrap_or_else(|| read_clock() + delay);
        self.context.load_start = Some(load_start);
        self.send_instruction(Instruction::Start {
            clock_micros: load_start.as_micros(),
        });
        self.run_load()?;
        if let Some(peers) = &mut self.context.peers {
            peers.announce(Observation::Finished);
            peers.send_observations(read_clock(), Vec::new());
        }
        for (&index, slot) in &self.gateways {
            let target = Target::new(Role::Gateway, index);
            let status = slot.fetch_final_status(&self.context);
            (self.gateway_statuses).extend(
                status.map(|(generation, status)| (Endpoint { target, generation }, status)),
            );
        }
        self.context.is_finishing = true;
        self.send_instruction(Instruction::Finish);
        self.reconcile_slots()?;
        let resources = &mut self.context.log.resources;
        for network in std::mem::take(&mut self.gateways)
            .into_values()
            .filter_map(|slot| slot.network)
        {
            network.finish(resources)?;
        }
        if let Some(relay) = self.relay.take() {
            resources.trunk.add(&relay.finish()?);
        }
        // Every stream but the supervisor's belongs to a process, which reports its usage last.
        self.wait_until("the endpoints to write their records", |this| {
            !this.is_awaiting_exit && this.usage_count + 1 == this.context.log.streams.len()
        })
    }

    /// Stops what still runs, and writes the run log. `error` makes the history invalid.
    pub fn save_history(mut self, error: Option<&anyhow::Error>) -> anyhow::Result<()> {
        self.endpoints.clear();
        self.gateways.clear();
        while let Ok(input) = self.inputs.try_recv() {
            self.handle_input(input)?;
        }
        let Context {
            spec,
            placement,
            fault_log,
            applied_event_count,
            mut log,
            ..
        } = self.context;
        log.faults = fault_log.list_faults(&placement.plan, applied_event_count, log.lease);
        log.errors.extend(error.map(|error| format!("{error:#}")));
        for (Endpoint { target, generation }, status) in &self.gateway_statuses {
            log.resources.gateway_cpu_s += status.cpu_s;
            log.resources.packets_forwarded += status.packets_forwarded;
            log.resources.gateway_peak_rss_bytes += status.peak_rss_bytes;
            let file_name = format!("gateway-{}.{generation}.json", target.index);
            fs::write(
                spec.history_directory.join(file_name),
                serde_json::to_vec_pretty(status)?,
            )?;
        }
        self.records.finish()?;
        Ok(log.save(&spec.history_directory)?)
    }

    /// Applies the schedule, and waits until every host is settled or the time limit passes.
    fn run_load(&mut self) -> anyhow::Result<()> {
        let plan = &self.context.placement.plan;
        let scenario = plan.schedule.scenario();
        let round_trips = scenario.flows.iter().map(|class| {
            scenario.get_round_trip(class) + to_micros(scenario.get_outside_link(class).jitter)
        });
        let settle_time = SETTLE_TIME + round_trips.max().unwrap_or(0);
        let (sweep_end, time_limit) = (plan.get_sweep_end(), plan.get_time_limit());
        let mut unsettled_at = sweep_end;
        loop {
            self.run_turn()?;
            let time = self.context.get_time();
            if time < sweep_end {
                continue;
            }
            let peers = self.context.peers.as_ref();
            if !self.is_settled() || peers.is_some_and(|peers| !peers.unsettled_machines.is_empty())
            {
                unsettled_at = time;
            }
            if time >= time_limit.min(unsettled_at + settle_time)
                || peers.is_some_and(|peers| peers.has_finished_peer)
            {
                return Ok(());
            }
        }
    }

    fn is_settled(&self) -> bool {
        let mut slots = self.endpoints.values();
        self.pending_command_count == 0
            && slots.all(|slot| slot.check_workers(&self.context, |status| status.is_settled))
    }

    fn wait_until(
        &mut self,
        description: &str,
        condition: fn(&Self) -> bool,
    ) -> anyhow::Result<()> {
        let deadline = read_clock() + PHASE_TIMEOUT;
        while !condition(self) {
            if read_clock() > deadline {
                bail!("timed out after {PHASE_TIMEOUT:?} waiting for {description}");
            }
            if let Context {
                load_start: None,
                agreed_start: Some(start),
                ..
            } = self.context
                && read_clock() > start
            {
                bail!("the start time passed while waiting for {description}");
            }
            self.run_turn()?;
        }
        Ok(())
    }

    /// Whether each initial gateway of this machine is ready and knows all the others.
    fn are_gateways_ready(&self) -> bool {
        let gateway_count = self.context.spec.scenario.cluster.gateways;
        self.gateways.range(..gateway_count).all(|(&index, _)| {
            let endpoint = Endpoint {
                target: Target::new(Role::Gateway, index),
                generation: 0,
            };
            self.gateway_statuses.get(&endpoint).is_some_and(|status| {
                status.state == GatewayState::Ready
                    && status.members.len() >= gateway_count as usize
            })
        })
    }

    fn run_turn(&mut self) -> anyhow::Result<()> {
        if self.is_interrupted.load(Ordering::Relaxed) {
            bail!("interrupted");
        }
        let next_sample = self.sample_gateways()?;
        let next_send = (self.context.peers.as_ref()).map_or(Instant::MAX, |peers| peers.next_send);
        let mut timeout = self
            .get_next_event_instant()
            .min(self.next_poll)
            .min(next_send)
            .min(next_sample)
            - read_clock();
        if self.is_awaiting_exit {
            timeout = timeout.min(EXIT_POLL_INTERVAL);
        }
        let input = self.inputs.recv_timeout(timeout).ok();
        let has_timed_out = input.is_none();
        input.map_or(Ok(()), |input| self.handle_input(input))?;
        let has_applied_events = self.apply_due_events()?;
        let now = read_clock();
        let is_poll_due = now >= self.next_poll;
        if has_applied_events || has_timed_out || is_poll_due {
            self.reconcile_slots()?;
        }
        if now >= next_send {
            self.notify_peers(now);
        }
        if is_poll_due {
            self.next_poll = now + POLL_INTERVAL;
            let progress = self.get_progress();
            (self.show_progress)(&progress);
        }
        Ok(())
    }

    /// Records the due samples of the gateways' CPU time, and returns when the next is due.
    fn sample_gateways(&mut self) -> anyhow::Result<Instant> {
        let Some(load_start) = self.context.load_start else {
            return Ok(Instant::MAX);
        };
        let (schedule, time) = (
            &self.context.placement.plan.schedule,
            self.context.get_time(),
        );
        let mut next_time = NEVER;
        for slot in self.gateways.values_mut() {
            if let Some(record) = slot.poll_cpu_sample(schedule, time) {
                self.records.append(&record)?;
            }
            next_time = next_time.min(slot.cpu_sampler.get_next_time());
        }
        Ok(load_start + Duration::from_micros(next_time))
    }

    /// Tells the other supervisors of faults, of the candidates of an imminent burst, and after
    /// the sweep whether this machine is settled.
    fn notify_peers(&mut self, now: Instant) {
        let (plan, time) = (&self.context.placement.plan, self.context.get_time());
        let events = plan.schedule.events().iter().enumerate();
        let mut current: Vec<_> = (events.skip(self.context.applied_event_count))
            .take_while(|(_, event)| event.at <= time + BURST_LEAD_TIME)
            .map(|(event, _)| (event, self.tally.sum_local_counts(event)))
            .filter(|&(_, count)| count > 0)
            .map(|(event, count)| Observation::Candidates { event, count })
            .collect();
        if time >= plan.get_sweep_end() && !self.context.is_finishing {
            current.push(Observation::Settled(self.is_settled()));
        }
        if let Some(peers) = &mut self.context.peers {
            for (event, times) in self.context.fault_log.drain_changes() {
                peers.announce(Observation::Fault { event, times });
            }
            peers.send_observations(now, current);
        }
    }

    fn handle_observation(&mut self, machine: usize, observation: Observation) {
        let Some(peers) = &mut self.context.peers else {
            return;
        };
        match observation {
            Observation::Fault { event, times } => self.context.fault_log.merge_times(event, times),
            Observation::Ready { event, at } => self.announce_gateway(Notice { event, at }),
            Observation::Candidates { event, count } => {
                self.tally.publish_remote_count(event, machine, count)
            }
            Observation::Settled(true) => _ = peers.unsettled_machines.remove(&machine),
            Observation::Settled(false) => _ = peers.unsettled_machines.insert(machine),
            Observation::Finished => peers.has_finished_peer = true,
        }
    }

    /// Tells this machine's emulated routers that the gateway which an event has started is ready.
    fn announce_gateway(&mut self, notice: Notice) {
        let Notice { event, at } = notice;
        if self.context.ready_times.insert(event, at).is_none() {
            (self.context.placement.plan.routes).record_readiness(event, at);
            (self.endpoints.values()).for_each(|slot| slot.announce_gateway(notice));
        }
    }

    fn get_next_event_instant(&self) -> Instant {
        let Context {
            placement,
            load_start,
            applied_event_count,
            ..
        } = &self.context;
        let event = placement.plan.schedule.events().get(*applied_event_count);
        (event.zip(*load_start)).map_or(Instant::MAX, |(event, start)| {
            start + Duration::from_micros(event.at)
        })
    }

    /// Sends the signals of all due events before any process is started, so that simultaneous
    /// faults stay simultaneous. Returns whether there were any.
    fn apply_due_events(&mut self) -> anyhow::Result<bool> {
        let first_event = self.context.applied_event_count;
        while self.get_next_event_instant() <= read_clock() {
            let event = self.context.applied_event_count;
            self.context.applied_event_count += 1;
            let operation = &self.context.placement.plan.schedule.events()[event].operation;
            if let Operation::Command(_) = operation {
                self.operator.send(event)?;
                self.pending_command_count += 1;
            }
            let &Operation::Process { action, target } = operation else {
                continue;
            };
            if let Some(slot) =
                (self.own_groups.get(&target)).and_then(|group| self.endpoints.get_mut(group))
            {
                slot.apply_action(action);
            } else if target.role == Role::Gateway
                && let Some(slot) = self.gateways.get_mut(&target.index)
            {
                slot.apply_action(action);
            } else {
                continue;
            }
            if action != Action::Drain {
                let at = self.context.get_time();
                self.context.fault_log.record_stop(Notice { event, at });
            }
        }
        Ok(self.context.applied_event_count > first_event)
    }

    fn reconcile_slots(&mut self) -> anyhow::Result<()> {
        self.is_awaiting_exit = false;
        for slot in self.gateways.values_mut() {
            self.is_awaiting_exit |= slot.reconcile(&mut self.context)?;
        }
        for slot in self.endpoints.values_mut() {
            self.is_awaiting_exit |= slot.reconcile(&mut self.context)?;
        }
        Ok(())
    }

    fn send_instruction(&mut self, instruction: Instruction) {
        (self.endpoints.values_mut()).for_each(|slot| slot.send_instruction(instruction));
    }

    fn handle_input(&mut self, input: Input) -> anyhow::Result<()> {
        let context = &mut self.context;
        match input {
            Input::Stray(stray) => self.records.append(&Record::Stray(stray))?,
            Input::CommandResult(event, result) => {
                self.pending_command_count -= 1;
                let at = context.get_time();
                context.fault_log.record_application(Notice { event, at });
                (context.log.errors).extend(result.err().map(|error| format!("{error:#}")));
            }
            Input::Peer(machine, observations) => (observations.into_iter())
                .for_each(|observation| self.handle_observation(machine, observation)),
            Input::GatewayStatus(lifetime, status, read_at) => {
                let is_ready = status.state == GatewayState::Ready;
                let previous = self.gateway_statuses.insert(lifetime.endpoint, *status);
                let was_starting =
                    previous.is_none_or(|status| status.state == GatewayState::Starting);
                let slot = self.gateways.get_mut(&lifetime.endpoint.target.index);
                if let Some(slot) = slot.filter(|_| was_starting && is_ready) {
                    slot.start_cpu_meter();
                }
                if let Some(event) = lifetime.start_event.filter(|_| was_starting && is_ready) {
                    let at = context.convert_instant(read_at);
                    context.fault_log.record_application(Notice { event, at });
                    if let Some(peers) = &mut context.peers {
                        peers.announce(Observation::Ready { event, at });
                    }
                    self.announce_gateway(Notice { event, at });
                }
            }
            Input::Update(Update::Status {
                group,
                generation,
                worker,
                status,
            }) => {
                if let Some(slot) = self.endpoints.get_mut(&group) {
                    slot.statuses.insert((generation, worker), status);
                }
            }
            Input::Update(Update::Stopped(notice)) => context.fault_log.record_stop(notice),
            Input::Update(Update::Applied(notice)) => context.fault_log.record_application(notice),
            Input::Update(Update::Usage {
                cpu_s,
                peak_rss_bytes,
                traffic,
            }) => {
                self.usage_count += 1;
                let resources = &mut context.log.resources;
                resources.endpoint_cpu_s += cpu_s;
                resources.endpoint_peak_rss_bytes += peak_rss_bytes;
                resources.endpoint_packets += traffic.packet_count;
                resources.segments_sent += traffic.sent_segment_count;
                resources.segments_received += traffic.received_segment_count;
                resources.endpoint_overhead_bytes += traffic.overhead_bytes;
                resources.endpoint_overflow_drops += traffic.overflow_count;
                resources.inside_bytes += traffic.inside_bytes;
                resources.cross_zone_bytes += traffic.cross_zone_bytes;
            }
        }
        Ok(())
    }

    fn get_progress(&self) -> RunProgress {
        let (context, time) = (&self.context, self.context.get_time());
        let mut totals = Progress::default();
        for status in self
            .endpoints
            .values()
            .flat_map(|slot| slot.statuses.values())
        {
            totals += status.progress;
        }
        RunProgress {
            phase: match time {
                _ if context.is_finishing => Phase::Finishing,
                0 => Phase::Starting,
                _ if time < context.placement.plan.schedule.duration() => Phase::Load,
                _ => Phase::Sweep,
            },
            time,
            applied_event_count: context.applied_event_count,
            totals,
        }
    }
}
