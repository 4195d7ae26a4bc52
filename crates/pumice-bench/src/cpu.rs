//! Pins threads and reads their CPU time.

use std::fs;

use rustix::process::{Pid, getpriority_process, setpriority_process};
use rustix::thread::{CpuSet, sched_setaffinity};

/// The threads of process `process_id` and of its descendants.
pub fn list_threads(process_id: u32) -> Vec<u32> {
    let mut thread_ids = Vec::new();
    for task in fs::read_dir(format!("/proc/{process_id}/task"))
        .unwrap()
        .flatten()
    {
        thread_ids.push(task.file_name().to_str().unwrap().parse().unwrap());
    }
    for (child_id, status) in iter_process_files("status") {
        if status.contains(&format!("\nPPid:\t{process_id}\n")) {
            thread_ids.extend(list_threads(child_id));
        }
    }
    thread_ids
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
    thread_ids: Vec<u32>,
    start_nanos: u64,
}

impl CpuMeter {
    /// Starts at zero.
    pub fn start(thread_ids: Vec<u32>) -> Self {
        Self {
            start_nanos: read_run_nanos(&thread_ids),
            thread_ids,
        }
    }

    /// The CPU seconds since the start.
    pub fn read_seconds(&self) -> f64 {
        (read_run_nanos(&self.thread_ids) - self.start_nanos) as f64 / 1e9
    }
}

fn read_run_nanos(thread_ids: &[u32]) -> u64 {
    let read_thread = |thread_id| {
        let text = fs::read_to_string(format!("/proc/{thread_id}/schedstat")).unwrap();
        text.split(' ').next().unwrap().parse::<u64>().unwrap()
    };
    thread_ids.iter().map(read_thread).sum()
}
