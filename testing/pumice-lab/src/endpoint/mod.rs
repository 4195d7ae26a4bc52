//! An endpoint process: threads that drive hosts on real sockets, and one that writes records.

mod host_slot;
mod nat;
mod recorder;
mod socket;
mod worker;

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, sync_channel};
use std::sync::{Arc, OnceLock};
use std::thread;

use anyhow::Context;
use pumice_check::{NEVER, Record, StreamWriter};
use pumice_io::{Waker, get_resource_usage};
use pumice_wire::Instant;
use pumice_workload::{Notice, Traffic};

use self::worker::Worker;
use crate::Placement;
use crate::message::{Instruction, Update, read_messages, write_message};
use crate::rotation::CredentialSecrets;
use crate::spec::{RunSpec, get_process_name, get_stream_file_name};
use crate::tally::FileTally;

/// Batches of records on their way to the disk: about 150 MB. When it is full the load waits.
const MAX_QUEUED_BATCH_COUNT: usize = 1024;

/// What the supervisor has said so far.
#[derive(Debug)]
struct Control {
    load_start: OnceLock<Instant>,
    is_finishing: AtomicBool,
    /// One for each worker.
    wakers: Vec<Waker>,
}

/// What the threads of a process share.
struct Process {
    placement: Arc<Placement>,
    tally: FileTally,
    secrets: CredentialSecrets,
    run_directory: std::path::PathBuf,
    group: usize,
    /// The one lifetime that a process of its own runs. It is 0 in a shared process.
    generation: u32,
    control: Arc<Control>,
}

/// Runs `generation` of the process `group` of the run whose files are in `run_directory`.
///
/// An endpoint with a process of its own stops all I/O at the scheduled time of its death, writes
/// its records and then sends itself SIGKILL, so its evidence is complete. It does not return then.
pub fn run_endpoint_process(
    run_directory: &Path,
    group: usize,
    generation: u32,
) -> anyhow::Result<()> {
    let spec = RunSpec::load(run_directory)?;
    let placement = Arc::new(spec.compute_placement()?);
    let members = (placement.groups.get(group).cloned())
        .with_context(|| format!("the run has no process group {group}"))?;
    let file_name = get_stream_file_name(&get_process_name(&members.get_name(), generation));
    let stream = StreamWriter::create(&spec.history_directory.join(&file_name))
        .with_context(|| format!("cannot create {file_name}"))?;
    let keys = pumice_node::keys::load_keys(&spec.key_file)?;
    let process = Process {
        secrets: CredentialSecrets::new(&placement.plan.schedule, keys),
        placement: Arc::clone(&placement),
        tally: FileTally::new(run_directory, spec.machine_index),
        run_directory: run_directory.into(),
        group,
        generation,
        control: follow_instructions(placement, members.worker_count)?,
    };
    let (sender, receiver) = sync_channel(MAX_QUEUED_BATCH_COUNT);
    let mut traffic = Traffic::default();
    thread::scope(|scope| {
        let workers = (0..members.worker_count)
            .map(|index| {
                let (process, sender) = (&process, sender.clone());
                let builder =
                    thread::Builder::new().name(format!("{}-{index}", members.targets[0].role));
                builder.spawn_scoped(scope, move || {
                    let result = Worker::new(process, index, sender).and_then(Worker::run);
                    // The other threads must not go on with a part of the load missing.
                    result.inspect_err(|_| process.control.finish_run())
                })
            })
            .collect::<io::Result<Vec<_>>>()?;
        drop(sender);
        let written = write_records(stream, receiver).inspect_err(|_| process.control.finish_run());
        for worker in workers {
            traffic += worker
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        }
        written.with_context(|| format!("cannot write {file_name}"))
    })?;
    let usage = get_resource_usage();
    send_update(&Update::Usage {
        cpu_s: usage.cpu_time.as_secs_f64(),
        peak_rss_bytes: usage.peak_resident_bytes,
        traffic,
    })?;
    let lifetimes = process
        .placement
        .plan
        .timeline
        .get_lifetimes(members.targets[0]);
    let lifetime = lifetimes
        .get(generation as usize)
        .filter(|_| members.is_own_process);
    let is_killed = lifetime.is_some_and(|lifetime| lifetime.end != NEVER && !lifetime.is_drained);
    if is_killed && !process.control.is_finishing.load(Ordering::Acquire) {
        signal_hook::low_level::raise(signal_hook::consts::SIGKILL)?;
    }
    Ok(())
}

impl Control {
    fn finish_run(&self) {
        self.is_finishing.store(true, Ordering::Release);
        self.wakers.iter().for_each(Waker::wake);
    }
}

/// Starts the thread that reads the supervisor's instructions. It also makes a panic in any thread
/// end the process, so that the supervisor sees it at once.
fn follow_instructions(placement: Arc<Placement>, worker_count: usize) -> io::Result<Arc<Control>> {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        std::process::abort();
    }));
    let control = Arc::new(Control {
        load_start: OnceLock::new(),
        is_finishing: AtomicBool::new(false),
        wakers: (0..worker_count)
            .map(|_| Waker::new())
            .collect::<Result<_, _>>()?,
    });
    let shared = Arc::clone(&control);
    thread::spawn(move || {
        for instruction in read_messages(io::stdin()) {
            match instruction {
                Instruction::Start { clock_micros } => {
                    (shared.load_start).get_or_init(|| Instant::from_micros(clock_micros));
                    shared.wakers.iter().for_each(Waker::wake);
                }
                Instruction::Announce(Notice { event, at }) => {
                    placement.plan.routes.record_readiness(event, at)
                }
                Instruction::Finish => break,
            }
        }
        shared.finish_run();
    });
    Ok(control)
}

fn write_records(mut stream: StreamWriter, batches: Receiver<Vec<Record>>) -> io::Result<()> {
    for batch in batches {
        batch.iter().try_for_each(|record| stream.append(record))?;
    }
    stream.finish().map(drop)
}

fn send_update(update: &Update) -> anyhow::Result<()> {
    write_message(io::stdout().lock(), update).context("cannot write to the supervisor")
}
