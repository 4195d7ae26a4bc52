//! keepalived on one gateway of two, tuned to the timeout of Pumice's tables.

use std::fs;
use std::path::Path;

use pumice_io::Signal;
use pumice_testbed::{Namespace, Process, wait_for_value};
use rustix::process::{Pid, kill_process};

/// The virtual address of each IP version.
pub const VIRTUAL_IPS: [&str; 2] = ["10.1.1.128", "fd01:1::100"];
/// The backup takes over after 3.2 to 3.6 of these intervals, in seconds.
const ADVERTISEMENT_INTERVAL: f64 = 0.03;

/// Both processes are killed on drop.
pub struct Keepalived {
    pub process: Process,
    /// The child that speaks VRRP.
    child_id: Pid,
}

impl Keepalived {
    /// Gateway 0 has the higher priority, but does not take the addresses back after a restart.
    pub fn start(host: &Namespace, directory: &Path, index: usize) -> Self {
        let instances = VIRTUAL_IPS.iter().zip(1..).map(|(ip, id)| {
            format!(
                "vrrp_instance instance{id} {{
                    interface eth0
                    virtual_router_id {id}
                    state BACKUP
                    nopreempt
                    priority {}
                    advert_int {ADVERTISEMENT_INTERVAL}
                    virtual_ipaddress {{\n{ip}\n}}
                }}\n",
                200 - index
            )
        });
        // With the default limit of 10 ms, the kernel of a busy virtual machine kills the VRRP process.
        let globals = "global_defs {
            vrrp_version 3
            vrrp_rt_priority 50
            vrrp_rlimit_rttime 1000000
            vrrp_no_swap
        }\n";
        let base_path = directory.join(format!("keepalived{index}"));
        let text = String::from(globals) + &String::from_iter(instances);
        fs::write(base_path.with_extension("conf"), text).unwrap();
        let base_path = base_path.display();
        let process = host.start(&format!(
            "keepalived --dont-fork --log-console --no-syslog --dont-respawn --vrrp \
             --use-file {base_path}.conf --pid {base_path}.pid --vrrp_pid {base_path}.vrrp"
        ));
        let children_path = format!("/proc/{0}/task/{0}/children", process.get_id());
        let child_id = wait_for_value("keepalived has its VRRP process", || {
            Pid::from_raw(
                fs::read_to_string(&children_path)
                    .ok()?
                    .trim()
                    .parse()
                    .ok()?,
            )
        });
        Self { process, child_id }
    }

    /// Sends `signal` to both processes, unless they have ended.
    pub fn send_signal(&mut self, signal: Signal) {
        if self.process.is_running() {
            // The child is gone if it has failed.
            let _ = kill_process(self.child_id, signal);
            self.process.send_signal(signal);
        }
    }
}

impl Drop for Keepalived {
    fn drop(&mut self) {
        self.send_signal(Signal::KILL);
    }
}
