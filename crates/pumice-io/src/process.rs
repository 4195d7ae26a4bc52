//! Child processes and resource limits.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::time::Duration;

pub use rustix::process::Signal;
use rustix::process::{self, Pid, Resource, WaitId, WaitIdOptions};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

use crate::socket::check_result;

/// Makes the kernel send SIGKILL to the process of `command` when its parent ends.
///
/// The parent is the *thread* that spawns the command, so that thread must outlive the child.
pub fn kill_on_parent_exit(command: &mut Command) -> &mut Command {
    let parent_id = process::getpid();
    let set_signal = move || {
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        if process::getppid() != Some(parent_id) {
            // The parent ended before the signal was set.
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        Ok(())
    };
    // SAFETY: the closure makes two system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(set_signal) }
}

/// Sends `signal` to `child`. Does nothing if `child` has exited, as its id may be in use again.
/// After SIGSTOP, waits until every thread has stopped: the others run until one has taken the signal.
pub fn send_signal(child: &mut Child, signal: Signal) -> io::Result<()> {
    if child.try_wait()?.is_none() {
        let pid = Pid::from_child(child);
        process::kill_process(pid, signal)?;
        if signal == Signal::STOP {
            let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            rustix::io::retry_on_intr(|| process::waitid(WaitId::Pid(pid), options))?;
        }
    }
    Ok(())
}

/// Makes this process ignore `signal`.
pub fn ignore_signal(signal: Signal) {
    // SAFETY: no handler is installed. The call fails only for a signal that cannot be ignored.
    unsafe { libc::signal(signal.as_raw(), libc::SIG_IGN) };
}

/// Makes thread `thread_id`, or the calling thread if it is 0, preempt every ordinary thread.
pub fn set_realtime_priority(thread_id: u32) -> io::Result<()> {
    let parameters = libc::sched_param { sched_priority: 1 };
    // SAFETY: the kernel only reads `parameters`.
    check_result(unsafe { libc::sched_setscheduler(thread_id as _, libc::SCHED_FIFO, &parameters) })
        .map(drop)
}

/// Restricts the calling thread to every second of its cores, from the one with `first_index` on.
/// It keeps all of them if that leaves none or is refused.
pub fn restrict_to_alternate_cores(first_index: usize) {
    if let Ok(allowed) = sched_getaffinity(None) {
        let mut selected = CpuSet::new();
        let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
        (cores.skip(first_index).step_by(2)).for_each(|core| selected.set(core));
        let _ = sched_setaffinity(None, &selected);
    }
}

/// Gives thread `thread_id` the shortest time slice. From Linux 6.12 on it then preempts others when
/// it wakes, unless it has had more than its fair share of the core.
pub fn set_shortest_time_slice(thread_id: u32) -> io::Result<()> {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_runtime: 100_000,
        // SAFETY: `sched_attr` holds only integers.
        ..unsafe { std::mem::zeroed() }
    };
    // SAFETY: the kernel only reads `attributes.size` bytes.
    check_result(unsafe { libc::syscall(libc::SYS_sched_setattr, thread_id, &attributes, 0) } as _)
        .map(drop)
}

/// Raises this process's soft limit of open files to the hard limit.
pub fn raise_open_file_limit() -> io::Result<()> {
    let mut limit = process::getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    Ok(process::setrlimit(Resource::Nofile, limit)?)
}

/// Returns the heap's free pages to the kernel. glibc by itself returns only those at a heap's end.
pub fn release_free_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: the function has no precondition, and locks each arena that it visits.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// What this process has used so far.
#[derive(Clone, Copy, Debug)]
pub struct ResourceUsage {
    /// User and kernel time of all threads.
    pub cpu_time: Duration,
    /// The largest resident set, or 0 without `/proc`.
    pub peak_resident_bytes: u64,
}

/// Reads this process's resource usage.
pub fn get_resource_usage() -> ResourceUsage {
    let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
    ResourceUsage {
        cpu_time: cpu_time.try_into().unwrap_or_default(),
        peak_resident_bytes: read_peak_resident_kibibytes().unwrap_or(0) * 1024,
    }
}

/// `getrusage` would also count the parent's memory, as Linux carries its maximum over `exec`.
fn read_peak_resident_kibibytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let value = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:"))?;
    value.split_whitespace().next()?.parse().ok()
}
