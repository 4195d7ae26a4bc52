//! The body of `/status`.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use pumice_wire::{GatewayInfo, GatewayState};

/// The state of one gateway. Counters count from its start, and lag by at most 10 ms.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The version of the program.
    pub version: String,
    /// Its phase. `/ready` returns 200 only in [`GatewayState::Ready`].
    pub state: GatewayState,
    /// The bound data address.
    pub data_address: SocketAddr,
    /// The bound control address.
    pub control_address: SocketAddr,
    /// The number of forwarding threads.
    pub worker_count: usize,
    /// Seconds since the start.
    pub uptime_s: f64,
    /// User and kernel CPU seconds of the process.
    pub cpu_s: f64,
    /// The largest resident set of the process.
    pub peak_rss_bytes: u64,
    /// Inner packets forwarded by all workers.
    pub packets_forwarded: u64,
    /// Every gateway that is not down, this one included.
    pub members: Vec<GatewayInfo>,
    /// Every counter and gauge by name, summed over all threads.
    pub counters: BTreeMap<String, u64>,
}
