//! Pins threads and reads their CPU time.

use std::fs;

use rustix::process::{Pid, getpriority_process, setpriority_process};
use rustix::thread::{CpuSet, sched_setaffinity};

/// The threads of process `process_id` and of its descendants.
pub fn list_threads(process_id: u32) -> Vec<u32> {
    let mut thread_ids: Vec<_> = iter_own_threads(process_id).collect();
    for (child_id, status) in iter_process_files("status") {
        if status.contains(&format!("\nPPid:\t{process_id}\n")) {
            thread_ids.extend(list_threads(child_id));
        }
    }
    thread_ids
}

fn iter_own_threads(process_id: u32) -> impl Iterator<Item = u32> {
    let tasks = fs::read_dir(format!("/proc/{process_id}/task")).unwrap();
    (tasks.flatten()).map(|task| task.file_name().to_str().unwrap().parse().unwrap())
}

/// The id of each process, and the contents of its file `name` in `/proc`.
pub(crate) fn iter_process_files(name: &str) -> impl Iterator<Item = (u32, String)> {
    fs::read_dir("/proc")
        .unwrap()
        .flatten()
        .filter_map(move |entry| {
            let process_id = entry.file_name().to_str()?.parse().ok()?;
            Some((
                process_id,
                fs::read_to_string(entry.path().join(name)).ok()?,
            ))
        })
}

/// Restricts thread `thread_id`, or the calling thread if it is 0, to `cores`. It also gets the
/// caller's priority, so that `nice` covers the kernel's threads too.
pub fn pin_thread(thread_id: u32, cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    sched_setaffinity(Pid::from_raw(thread_id.cast_signed()), &set).unwrap();
    setpriority_process(
        Pid::from_raw(thread_id.cast_signed()),
        getpriority_process(None).unwrap(),
    )
    .unwrap();
}

/// The scheduler's run time of a set of threads. Unless the kernel has `IRQ_TIME_ACCOUNTING`, that
/// includes the interrupts and softirqs that ran on top of them.
pub struct CpuMeter {
    /// The id of each thread, and its run time in nanoseconds at the start.
    threads: Vec<(u32, u64)>,
}

impl CpuMeter {
    /// Starts at zero.
    pub fn start(thread_ids: Vec<u32>) -> Self {
        let read_thread = |thread_id| Some((thread_id, read_run_nanos(thread_id)?));
        Self {
            threads: thread_ids.into_iter().filter_map(read_thread).collect(),
        }
    }

    /// Like [`Self::start`], for the present threads of `process_ids`, without their descendants.
    pub fn start_for_processes(process_ids: impl IntoIterator<Item = u32>) -> Self {
        Self::start(process_ids.into_iter().flat_map(iter_own_threads).collect())
    }

    /// The CPU seconds since the start. A thread that has ended is not counted.
    pub fn read_seconds(&self) -> f64 {
        let read_thread =
            |&(thread_id, start_nanos)| Some(read_run_nanos(thread_id)? - start_nanos);
        self.threads.iter().filter_map(read_thread).sum::<u64>() as f64 / 1e9
    }
}

/// `None` if the thread has ended.
fn read_run_nanos(thread_id: u32) -> Option<u64> {
    let text = fs::read_to_string(format!("/proc/{thread_id}/schedstat")).ok()?;
    Some(text.split(' ').next()?.parse().unwrap())
}
