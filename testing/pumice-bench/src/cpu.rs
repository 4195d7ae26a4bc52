//! Pins threads and reads their CPU time.

pub use pumice_testbed::cpu::CpuMeter;
use pumice_testbed::cpu::{iter_process_files, iter_threads, set_affinity};
use rustix::process::{Pid, getpriority_process, setpriority_process};

/// The threads of process `process_id` and of its descendants.
pub fn list_threads(process_id: u32) -> Vec<u32> {
    let mut thread_ids: Vec<_> = iter_threads(process_id).collect();
    for (child_id, status) in iter_process_files("status") {
        if status.contains(&format!("\nPPid:\t{process_id}\n")) {
            thread_ids.extend(list_threads(child_id));
        }
    }
    thread_ids
}

/// Restricts thread `thread_id`, or the calling thread if it is 0, to `cores`. It also gets the
/// caller's priority, so that `nice` covers the kernel's threads too.
pub fn pin_thread(thread_id: u32, cores: &[usize]) {
    set_affinity(thread_id, cores).unwrap();
    setpriority_process(
        Pid::from_raw(thread_id.cast_signed()),
        getpriority_process(None).unwrap(),
    )
    .unwrap();
}
