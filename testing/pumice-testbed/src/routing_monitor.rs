//! Records every change of a namespace's routes and neighbours.

use crate::{Namespace, Process, wait_until};

/// A running `ip monitor`.
pub struct RoutingMonitor {
    process: Process,
    /// The routes and neighbours at the start, one in a line.
    pub first_state: String,
}

impl RoutingMonitor {
    /// Returns once changes in `host` are being recorded.
    pub fn start(host: &Namespace) -> Self {
        let process = host.start("ip -oneline monitor route neigh");
        wait_for_marker(host, &process, "198.18.0.1");
        let first_state =
            host.run("ip -oneline route show table all") + &host.run("ip neighbour show");
        Self {
            process,
            first_state,
        }
    }

    /// The changes that have been printed so far.
    pub fn read_changes(&self) -> String {
        self.process.read_output()
    }

    /// Returns every change in `host` up to now, one in a line.
    pub fn stop(self, host: &Namespace) -> String {
        wait_for_marker(host, &self.process, "198.18.0.2");
        self.read_changes()
    }
}

fn wait_for_marker(host: &Namespace, process: &Process, marker: &str) {
    wait_until("the monitor prints the marker", || {
        host.run(&format!("ip route add blackhole {marker}"));
        host.run(&format!("ip route delete {marker}"));
        process.read_output().contains(marker)
    });
}
