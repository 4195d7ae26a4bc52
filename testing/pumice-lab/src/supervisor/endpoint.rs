//! The successive processes of one group of endpoints.

use std::collections::BTreeMap;
use std::os::fd::AsFd;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use anyhow::Context as _;
use pumice_check::{Action, Micros, NEVER, SECOND, Scenario, StreamEntry};
use pumice_io::{ReceiveBatch, Signal, SocketOptions, UdpSocket, Waker, read_clock, wait_readable};
use pumice_testbed::Process;
use pumice_workload::{Lifetime, Notice, SocketId, StrayDetector};

use super::child::{create_error, spawn_child};
use super::{Context, Input};
use crate::message::{Instruction, WorkerStatus, write_message};
use crate::spec::{get_process_name, get_stream_file_name};
use crate::trunk::iter_packets;

/// How long a process may take to write its records when its lifetime ends.
const EXIT_TIMEOUT: Micros = 60 * SECOND;

struct Running {
    process: Process,
    generation: u32,
    /// The lifetime of a process of its own.
    lifetime: Option<Lifetime>,
}

pub(super) struct EndpointSlot {
    group: usize,
    running: Option<Running>,
    /// The generation after the last one that was started or skipped.
    next_generation: usize,
    /// The last status of each worker, by generation and index.
    pub statuses: BTreeMap<(u32, usize), WorkerStatus>,
    /// The addresses that dead processes have left.
    sinks: BTreeMap<SocketId, Sink>,
}

impl EndpointSlot {
    pub fn new(group: usize) -> Self {
        Self {
            group,
            running: None,
            next_generation: 0,
            statuses: BTreeMap::new(),
            sinks: BTreeMap::new(),
        }
    }

    /// Sends the signal of `action` to a process of its own. A process ends its own lifetime, for
    /// which it must be running.
    pub fn apply_action(&mut self, action: Action) {
        let signal = match action {
            Action::Isolate | Action::Heal => return,
            Action::Pause => Signal::STOP,
            _ => Signal::CONT,
        };
        if let Some(running) = &mut self.running {
            running.process.send_signal(signal);
        }
    }

    /// Sends `instruction`. A stopped process is continued to finish; it then sends nothing, since
    /// it also follows the schedule's pauses by itself.
    pub fn send_instruction(&mut self, instruction: Instruction) {
        if let Some(running) = &mut self.running {
            write_instruction(&running.process, instruction);
            running.process.send_signal(Signal::CONT);
        }
    }

    /// Tells the process that a gateway has become ready. A stopped process reads that when it continues.
    pub fn announce_gateway(&self, notice: Notice) {
        if let Some(running) = &self.running {
            write_instruction(&running.process, Instruction::Announce(notice));
        }
    }

    /// Whether every worker of the running process, if there is one, meets `condition`.
    pub fn check_workers(&self, context: &Context, condition: fn(&WorkerStatus) -> bool) -> bool {
        let Some(Running {
            generation,
            lifetime,
            ..
        }) = self.running
        else {
            return true;
        };
        // A stopped process cannot report.
        let is_stopped =
            lifetime.is_some_and(|lifetime| context.is_paused(lifetime.endpoint.target));
        is_stopped
            || (0..context.placement.groups[self.group].worker_count).all(|worker| {
                self.statuses
                    .get(&(generation, worker))
                    .is_some_and(condition)
            })
    }

    /// Reaps a process that has exited, and starts the one that is due. Returns whether it awaits
    /// an exit.
    pub fn reconcile(&mut self, context: &mut Context) -> anyhow::Result<bool> {
        if let Some(Running {
            process, lifetime, ..
        }) = &mut self.running
        {
            let status = process.poll_exit();
            let (time, end) = (
                context.get_time(),
                lifetime.map_or(NEVER, |lifetime| lifetime.end),
            );
            let is_ending = context.is_finishing || time >= end;
            match status {
                None if time > end + EXIT_TIMEOUT => {
                    return Err(create_error(process, "did not exit"));
                }
                None => return Ok(is_ending),
                Some(status)
                    if is_ending
                        && (status.success() || status.signal() == Some(Signal::KILL.as_raw())) => {
                }
                Some(status) => {
                    return Err(create_error(
                        process,
                        format_args!("ended unexpectedly ({status})"),
                    ));
                }
            }
            if let Some(lifetime) = self.running.take().and_then(|running| running.lifetime) {
                for socket in
                    iter_lifetime_sockets(context, lifetime).filter(|_| !context.is_finishing)
                {
                    self.sinks.insert(socket, Sink::start(context, socket)?);
                }
            }
        }
        let group = &context.placement.groups[self.group];
        if context.is_finishing {
            self.sinks.clear();
        } else if !group.is_own_process && self.next_generation == 0 {
            self.next_generation = 1;
            self.start_process(context, None)?;
        } else if group.is_own_process
            && let Some(lifetime) =
                context.take_due_lifetime(group.targets[0], &mut self.next_generation)
        {
            for socket in iter_lifetime_sockets(context, lifetime) {
                self.sinks.remove(&socket);
            }
            self.start_process(context, Some(lifetime))?;
        }
        Ok(false)
    }

    fn start_process(
        &mut self,
        context: &mut Context,
        lifetime: Option<Lifetime>,
    ) -> anyhow::Result<()> {
        let generation = lifetime.map_or(0, |lifetime| lifetime.endpoint.generation);
        let mut command = Command::new(&context.executable);
        command
            .args(["lab", "endpoint"])
            .arg(&context.run_directory);
        command.args([self.group.to_string(), generation.to_string()]);
        command
            .stdin(Stdio::piped())
            .stdout(context.update_pipe.try_clone()?);
        if lifetime.is_none() {
            let scenario = context.placement.plan.schedule.scenario();
            command.env("GLIBC_TUNABLES", get_malloc_tunables(scenario));
        }
        let name = get_process_name(&context.placement.groups[self.group].get_name(), generation);
        let file_name = get_stream_file_name(&name);
        let process = spawn_child(&mut command, &name, &context.spec.history_directory)?;
        // A process writes all of its records before it is killed.
        context.log.streams.push(StreamEntry {
            file_name,
            was_killed: false,
        });
        for (&event, &at) in &context.ready_times {
            write_instruction(&process, Instruction::Announce(Notice { event, at }));
        }
        if let Some(load_start) = context.load_start {
            write_instruction(
                &process,
                Instruction::Start {
                    clock_micros: load_start.as_micros(),
                },
            );
        }
        self.running = Some(Running {
            process,
            generation,
            lifetime,
        });
        Ok(())
    }
}

/// A process that has exited misses the instruction, and [`EndpointSlot::reconcile`] reports that.
fn write_instruction(process: &Process, instruction: Instruction) {
    let _ = process
        .get_input()
        .map(|input| write_message(input, &instruction));
}

fn iter_lifetime_sockets(
    context: &Context,
    lifetime: Lifetime,
) -> impl Iterator<Item = SocketId> + use<> {
    let sockets = context
        .placement
        .plan
        .iter_sockets(lifetime.endpoint.target);
    // On the trunk, all sockets of a process have one real address.
    let max_count = (context.placement.trunk.as_ref()).map_or(usize::MAX, |_| 1);
    (sockets.filter(move |socket| socket.address_index == lifetime.address_index)).take(max_count)
}

/// A thread that holds a dead process's address, answers nothing, and records stray flow traffic.
/// Dropping it frees the address.
struct Sink {
    waker: Arc<Waker>,
    thread: Option<JoinHandle<()>>,
}

impl Sink {
    fn start(context: &Context, id: SocketId) -> anyhow::Result<Self> {
        let address = context.placement.sockets[&id];
        let address = (context.placement.find_trunk_node(address))
            .map_or(address, |(topology, node)| topology.get_addresses(node)[0]);
        let socket = UdpSocket::bind(address, SocketOptions::default())
            .with_context(|| format!("cannot bind {address} after its process ended"))?;
        let waker = Arc::new(Waker::new()?);
        let (placement, inputs) = (Arc::clone(&context.placement), context.input_sender.clone());
        let (stop, load_start) = (Arc::clone(&waker), context.load_start.unwrap_or_default());
        let thread = thread::spawn(move || {
            let detector = StrayDetector::new(&placement.plan, id);
            let mut batch = ReceiveBatch::for_gro(16);
            while wait_readable([stop.as_fd(), socket.as_fd()], None)
                .is_ok_and(|[is_stopped, _]| !is_stopped)
                && batch.receive(&socket).is_ok()
            {
                let time = (read_clock() - load_start).as_micros() as Micros;
                let report_strays = |bytes| {
                    for stray in detector.find_strays(time, bytes, None, |_| false) {
                        let _ = inputs.send(Input::Stray(stray));
                    }
                };
                match placement.trunk {
                    Some(_) => {
                        iter_packets(&batch).for_each(|packet| report_strays(packet.payload))
                    }
                    None => batch.iter().for_each(|(_, bytes)| report_strays(bytes)),
                }
            }
        });
        Ok(Self {
            waker,
            thread: Some(thread),
        })
    }
}

impl Drop for Sink {
    fn drop(&mut self) {
        self.waker.wake();
        // A panic has been printed, and a destructor must not raise another.
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Large flow tables get transparent huge pages, which shortens every lookup. A burst's buffers are
/// reused from a large cache in each thread. Other runs do without that cache: `realloc` adds to it
/// and never takes from it, so it fills for hours and would hide a leak. With `top_pad` a thread's
/// heap grows in one step, which gives its small allocations huge pages too.
fn get_malloc_tunables(scenario: &Scenario) -> &'static str {
    match (scenario.events.iter()).any(|event| event.action == Action::Burst) {
        true => concat!(
            "glibc.malloc.hugetlb=1:glibc.malloc.tcache_count=65535:",
            "glibc.malloc.top_pad=67108864:glibc.malloc.trim_threshold=1073741824"
        ),
        false => "glibc.malloc.hugetlb=1",
    }
}
