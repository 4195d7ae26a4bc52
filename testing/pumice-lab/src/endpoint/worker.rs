//! The event loop of one thread of an endpoint process.

use std::os::fd::AsFd;
use std::sync::atomic::Ordering;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use pumice_check::{Counter, Record, Role, to_micros};
use pumice_io::{Poller, Waker, read_clock, wait_readable};
use pumice_wire::Instant;
use pumice_workload::Traffic;

use super::host_slot::{Buffers, HostSlot};
use super::recorder::Recorder;
use super::socket::{SocketKind, ThreadIo};
use super::{Process, send_update};
use crate::message::{Update, WorkerStatus};
use crate::sampler::Sampler;
use crate::trunk::{NodeAddress, TrunkSocket};

/// The least time between two wake-ups, like a network card's interrupt moderation. A busy thread
/// then handles batches, and a gateway on the same machine does not pay for waking it per datagram.
const MIN_WAKE_INTERVAL: Duration = Duration::from_millis(1);
/// A turn of a shared host sends a datagram to each gateway worker, so turns of this length for
/// each worker limit its partly filled bundles to 20,000 a second.
const BUNDLING_TIME_PER_WORKER: Duration = Duration::from_micros(50);
const MAX_WAKE_INTERVAL: Duration = Duration::from_millis(5);
/// A thread with several hosts wakes less often if it would be busy for over half of the time. Most
/// of a host's short turn is system calls and cache misses that a longer one pays only once.
const BUSY_INTERVAL_FACTOR: u32 = 2;
const MAX_BUSY_INTERVAL: Duration = Duration::from_millis(3);
const STATUS_INTERVAL: Duration = Duration::from_millis(100);
/// The poller's token of the waker. A slot's token is its index.
const WAKER_TOKEN: usize = usize::MAX;

/// What the loop reads of a slot without touching it.
#[derive(Clone, Copy)]
struct SlotState {
    deadline: Instant,
    is_readable: bool,
}

pub(super) struct Worker<'a> {
    process: &'a Process,
    index: usize,
    slots: Vec<HostSlot<'a>>,
    states: Vec<SlotState>,
    /// Absent with one slot, for which `poll` is cheaper.
    poller: Option<Poller>,
    buffers: Buffers,
    last_status: Option<WorkerStatus>,
    sampler: Sampler,
}

impl<'a> Worker<'a> {
    pub fn new(
        process: &'a Process,
        index: usize,
        sender: SyncSender<Vec<Record>>,
    ) -> anyhow::Result<Self> {
        let (plan, group) = (
            &process.placement.plan,
            &process.placement.groups[process.group],
        );
        let (mut slots, mut trunk_node) = (Vec::new(), None);
        for target in group.iter_worker_targets(index) {
            for id in plan.iter_sockets(target) {
                let mut lifetimes = match target.role {
                    Role::Device => vec![HostSlot::create_device_lifetime(id)],
                    _ => plan.timeline.get_lifetimes(target).to_vec(),
                };
                lifetimes.retain(|lifetime| {
                    lifetime.address_index == id.address_index
                        && (!group.is_own_process
                            || lifetime.endpoint.generation == process.generation)
                });
                if !lifetimes.is_empty() {
                    slots.push(HostSlot::new(process, id, lifetimes)?);
                    trunk_node =
                        (process.placement).find_trunk_node(process.placement.sockets[&id]);
                }
            }
        }
        let trunk = (trunk_node.map(|(topology, node)| TrunkSocket::bind_node(topology, node, 0)))
            .transpose()?;
        let poller = (slots.len() > 1 && trunk.is_none())
            .then(Poller::new)
            .transpose()?;
        if let Some(poller) = &poller {
            poller.register(&process.control.wakers[index], WAKER_TOKEN)?;
            let sockets = slots.iter().filter_map(|slot| slot.socket.get_descriptor());
            for (token, socket) in sockets.enumerate() {
                poller.register(socket, token)?;
            }
        }
        let state = SlotState {
            deadline: Instant::ZERO,
            is_readable: false,
        };
        Ok(Self {
            process,
            index,
            states: vec![state; slots.len()],
            poller,
            buffers: Buffers {
                io: ThreadIo::new(trunk, slots.len()),
                recorder: Recorder::new(sender),
            },
            slots,
            last_status: None,
            sampler: Sampler::new(Counter::SentPackets),
        })
    }

    /// Runs until the supervisor says to finish, or the only lifetime of the process ends.
    pub fn run(mut self) -> anyhow::Result<Traffic> {
        let control = &self.process.control;
        let is_own_process = self.process.placement.groups[self.process.group].is_own_process;
        let wake_interval = self.compute_wake_interval();
        let busy_factor = BUSY_INTERVAL_FACTOR * u32::from(self.slots.len() > 1);
        let (mut has_started, mut status_deadline, mut woke_at) =
            (false, Instant::ZERO, Instant::ZERO);
        while !control.is_finishing.load(Ordering::Acquire) {
            if let Some(&load_start) = control.load_start.get().filter(|_| !has_started) {
                has_started = true;
                self.slots
                    .iter_mut()
                    .for_each(|slot| slot.start_load(load_start));
                self.states
                    .iter_mut()
                    .for_each(|state| state.deadline = Instant::ZERO);
            }
            let turn_start = read_clock();
            self.sample_sent_count(turn_start);
            let (has_input, deadline) = self.run_slots()?;
            if is_own_process
                && !self.slots.is_empty()
                && self.slots.iter().all(HostSlot::has_ended)
            {
                break;
            }
            let now = read_clock();
            if now >= status_deadline {
                self.report_status(now)?;
                status_deadline = now + STATUS_INTERVAL;
            }
            // Work that became due during the turn would start a short turn, with small batches.
            if has_input || deadline <= turn_start {
                self.wait_for_input(Duration::ZERO)?;
            } else {
                let busy_interval = ((now - woke_at) * busy_factor).min(MAX_BUSY_INTERVAL);
                std::thread::sleep(woke_at + wake_interval.max(busy_interval) - now);
                self.wait_for_input(deadline.min(status_deadline) - read_clock())?;
                woke_at = read_clock();
            }
        }
        self.report_status(read_clock())?;
        let mut traffic = Traffic::default();
        for slot in self.slots {
            traffic += slot.finish(&mut self.buffers.recorder)?;
        }
        self.buffers.recorder.flush();
        Ok(traffic)
    }

    /// Nothing is sent between turns, so a sample at the start of the next turn is exact.
    fn sample_sent_count(&mut self, now: Instant) {
        let Some(&load_start) = self.process.control.load_start.get() else {
            return;
        };
        let schedule = &self.process.placement.plan.schedule;
        let read_total = || self.slots.iter().map(HostSlot::get_sent_count).sum();
        let time = to_micros(now - load_start);
        if let Some(record) = self.sampler.poll_sample(schedule, time, read_total) {
            self.buffers.recorder.write_record(record);
        }
    }

    /// Returns the least time between two wake-ups of this thread.
    fn compute_wake_interval(&self) -> Duration {
        let placement = &self.process.placement;
        let scenario = placement.plan.schedule.scenario();
        let is_shared_host = placement.groups[self.process.group].targets[0].role == Role::Device
            && (scenario.flows.iter()).any(|class| scenario.get_outside_link(class).shared_hosts);
        let worker_count = scenario.cluster.gateways * scenario.cluster.workers;
        (BUNDLING_TIME_PER_WORKER * worker_count * u32::from(is_shared_host))
            .clamp(MIN_WAKE_INTERVAL, MAX_WAKE_INTERVAL)
    }

    /// Returns whether input may remain, and the earliest deadline.
    fn run_slots(&mut self) -> anyhow::Result<(bool, Instant)> {
        let (mut has_input, mut deadline) = (self.receive_from_trunk()?, Instant::MAX);
        let now = read_clock();
        for (token, (slot, state)) in self.slots.iter_mut().zip(&mut self.states).enumerate() {
            if state.is_readable || state.deadline <= now {
                let was_paused = slot.is_paused;
                // What queued during a pause is read before any timer fires.
                let is_readable = std::mem::take(&mut state.is_readable) || was_paused;
                state.is_readable = slot.run_turn(is_readable, &mut self.buffers)?;
                has_input |= state.is_readable;
                state.deadline = slot.get_deadline();
                let polled_socket = self.poller.as_ref().zip(slot.socket.get_descriptor());
                match (polled_socket, was_paused, slot.is_paused) {
                    (Some((poller, socket)), false, true) => poller.deregister(socket)?,
                    (Some((poller, socket)), true, false) => poller.register(socket, token)?,
                    _ => {}
                }
            }
            deadline = deadline.min(state.deadline);
        }
        if let Some(trunk) = &mut self.buffers.io.trunk {
            deadline = deadline.min(trunk.send_due(read_clock()));
        }
        Ok((has_input, deadline))
    }

    /// Moves one batch from the trunk to the queues of its sockets. Returns whether more may remain.
    fn receive_from_trunk(&mut self) -> std::io::Result<bool> {
        let ThreadIo {
            trunk: Some(trunk),
            receive_batch,
            ..
        } = &mut self.buffers.io
        else {
            return Ok(false);
        };
        for packet in trunk.receive_packets(receive_batch)? {
            let index =
                NodeAddress::from(packet.destination).socket_number as usize % self.slots.len();
            if let SocketKind::Emulated(_, queue) = &mut self.slots[index].socket.kind {
                queue.push_packet(packet);
                self.states[index].is_readable = true;
            }
        }
        Ok(receive_batch.is_full())
    }

    fn wait_for_input(&mut self, timeout: Duration) -> anyhow::Result<()> {
        let waker: &Waker = &self.process.control.wakers[self.index];
        let mut is_woken = false;
        match &mut self.poller {
            Some(poller) => {
                for token in poller.wait(Some(timeout))? {
                    match self.states.get_mut(token) {
                        Some(state) => state.is_readable = true,
                        None => is_woken = true,
                    }
                }
            }
            None if let Some(trunk) = &self.buffers.io.trunk => {
                [is_woken, _] =
                    wait_readable([waker.as_fd(), trunk.socket.as_fd()], Some(timeout))?;
            }
            None => {
                let slot = self.slots.first().filter(|slot| !slot.is_paused);
                let socket = slot.and_then(|slot| slot.socket.get_descriptor());
                let is_readable;
                [is_woken, is_readable] =
                    wait_readable([Some(waker.as_fd()), socket], Some(timeout))?;
                (self.states.iter_mut()).for_each(|state| state.is_readable = is_readable);
            }
        }
        if is_woken {
            waker.reset();
        }
        Ok(())
    }

    fn report_status(&mut self, now: Instant) -> anyhow::Result<()> {
        let was_registered = self.last_status.is_some_and(|status| status.is_registered);
        let mut status = WorkerStatus {
            is_registered: was_registered || self.slots.iter().all(|slot| slot.is_registered(now)),
            is_settled: self.slots.iter_mut().all(|slot| slot.check_settled(now)),
            ..WorkerStatus::default()
        };
        for slot in &self.slots {
            status.progress += slot.get_progress();
        }
        if self.last_status.replace(status) == Some(status) {
            return Ok(());
        }
        send_update(&Update::Status {
            group: self.process.group,
            generation: self.process.generation,
            worker: self.index,
            status,
        })
    }
}
