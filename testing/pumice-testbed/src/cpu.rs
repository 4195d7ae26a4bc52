//! The threads of processes, their cores and their CPU time.

use std::time::Duration;
use std::{fs, io};

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Returns the cores on which the calling thread may run.
pub fn get_affinity() -> io::Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU)
        .filter(|&core| set.is_set(core))
        .collect())
}

/// Restricts thread `thread_id`, or the calling thread if it is 0, to `cores`. The threads and
/// processes that it starts inherit that.
pub fn set_affinity(thread_id: u32, cores: &[usize]) -> io::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(
        Pid::from_raw(thread_id.cast_signed()),
        &set,
    )?)
}

/// Yields the threads of process `process_id`: none if it has ended.
pub fn iter_threads(process_id: u32) -> impl Iterator<Item = u32> {
    iter_numbered_entries(format!("/proc/{process_id}/task"))
}

/// Yields the id of each process, and the contents of its file `name` in `/proc`.
pub fn iter_process_files(name: &str) -> impl Iterator<Item = (u32, String)> {
    iter_numbered_entries("/proc".into()).filter_map(move |process_id| {
        let text = fs::read_to_string(format!("/proc/{process_id}/{name}")).ok()?;
        Some((process_id, text))
    })
}

/// Returns the kernel threads that receive for `device` with threaded NAPI, in the order of its
/// queues. The device's name must be unique among all network namespaces.
pub fn list_napi_threads(device: &str) -> Vec<u32> {
    let prefix = format!("napi/{device}-");
    let mut threads: Vec<(u32, u32)> = iter_process_files("comm")
        .filter_map(|(id, name)| Some((name.strip_prefix(&prefix)?.trim().parse().ok()?, id)))
        .collect();
    threads.sort_unstable();
    threads
        .into_iter()
        .map(|(_, thread_id)| thread_id)
        .collect()
}

/// The scheduler's run time of a set of threads. Unless the kernel has `IRQ_TIME_ACCOUNTING`, that
/// includes the interrupts and softirqs that ran on top of them.
#[derive(Debug, Default)]
pub struct CpuMeter {
    /// The id of each thread, and its run time in nanoseconds at the start.
    threads: Vec<(u32, u64)>,
}

impl CpuMeter {
    /// Starts at zero.
    pub fn start(thread_ids: impl IntoIterator<Item = u32>) -> Self {
        let read_thread = |thread_id| Some((thread_id, read_run_nanos(thread_id)?));
        Self {
            threads: thread_ids.into_iter().filter_map(read_thread).collect(),
        }
    }

    /// Like [`Self::start`], for the present threads of `process_ids`, without their descendants.
    pub fn start_for_processes(process_ids: impl IntoIterator<Item = u32>) -> Self {
        Self::start(process_ids.into_iter().flat_map(iter_threads))
    }

    /// Returns the CPU time since the start. A thread that has ended is not counted.
    pub fn read_time(&self) -> Duration {
        let read_thread =
            |&(thread_id, start_nanos)| read_run_nanos(thread_id)?.checked_sub(start_nanos);
        Duration::from_nanos(self.threads.iter().filter_map(read_thread).sum())
    }

    /// Returns [`Self::read_time`] in seconds.
    pub fn read_seconds(&self) -> f64 {
        self.read_time().as_secs_f64()
    }
}

fn iter_numbered_entries(directory: String) -> impl Iterator<Item = u32> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok())
}

/// Returns `None` if the thread has ended.
fn read_run_nanos(thread_id: u32) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{thread_id}/schedstat")).ok()?;
    text.split(' ').next()?.parse().ok()
}
