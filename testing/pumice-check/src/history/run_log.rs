//! What the orchestrator of one host records.

use serde::{Deserialize, Serialize};

use crate::{Action, Micros, Operation, SECOND, Scenario, Target};

/// An operation as it really happened.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// What was done.
    pub operation: Operation,
    /// Before this time it had no effect.
    pub started_at: Micros,
    /// By this time it had its full effect: the process was dead, its successor was registered with
    /// the gateways, or the flows were damaged. For `drain`, the process had left; if it never did,
    /// [`NEVER`](crate::NEVER).
    pub finished_at: Micros,
}

impl Fault {
    /// A logged `action` on `target`.
    pub fn new(action: Action, target: Target, started_at: Micros, finished_at: Micros) -> Self {
        let operation = Operation::Process { action, target };
        Self {
            operation,
            started_at,
            finished_at,
        }
    }
}

/// A stream file that some process was started to write.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StreamEntry {
    /// The file's name within the history directory.
    pub file_name: String,
    /// Whether a fault killed the writer, so that the file may be cut short or absent.
    pub was_killed: bool,
}

/// Resource use of one host, for the report. Never evidence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Resources {
    /// User and kernel time of the gateways, in seconds.
    pub gateway_cpu_s: f64,
    /// The sum of the gateways' counters.
    pub packets_forwarded: u64,
    /// The sum of the gateways' peak resident sizes.
    pub gateway_peak_rss_bytes: u64,
    /// User and kernel time of the endpoint processes, in seconds.
    pub endpoint_cpu_s: f64,
    /// The sum of the endpoint processes' peak resident sizes.
    pub endpoint_peak_rss_bytes: u64,
    /// Inner packets that endpoints sent.
    pub endpoint_packets: u64,
    /// Those of them that are neither a SYN nor a SYN-ACK.
    pub segments_sent: u64,
    /// Such packets that endpoints received.
    pub segments_received: u64,
    /// Bytes that endpoints sent beyond plain IP and TCP: encapsulation, the option, control messages.
    pub endpoint_overhead_bytes: u64,
    /// Datagrams lost to a full socket buffer or queue at an endpoint, against the scenario.
    pub endpoint_overflow_drops: u64,
    /// The UDP payload bytes that inside endpoints sent and received.
    pub inside_bytes: u64,
    /// Those of them whose gateway is in another zone.
    pub cross_zone_bytes: u64,
    /// All zero unless the run uses the trunk.
    pub trunk: TrunkUsage,
}

/// What the threads of the lab's trunk did, outside the endpoint processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TrunkUsage {
    /// User and kernel time, in seconds.
    pub cpu_s: f64,
    /// Frames passed to and from gateways.
    pub frames: u64,
    /// Trunk datagrams received.
    pub datagrams: u64,
    /// Trunk datagrams that were sent to these threads and did not arrive.
    pub lost_datagrams: u64,
    /// Frames from gateways that found the trunk's ring full.
    pub lost_frames: u64,
    /// The longest time that a packet took over one hop, less that hop's shortest.
    pub max_delay_ms: f64,
}

impl TrunkUsage {
    /// Adds the use of another host or thread.
    pub fn add(&mut self, other: &Self) {
        self.cpu_s += other.cpu_s;
        self.frames += other.frames;
        self.datagrams += other.datagrams;
        self.lost_datagrams += other.lost_datagrams;
        self.lost_frames += other.lost_frames;
        self.max_delay_ms = self.max_delay_ms.max(other.max_delay_ms);
    }
}

impl Resources {
    /// Adds the use of another host or process.
    pub fn add(&mut self, other: &Self) {
        self.gateway_cpu_s += other.gateway_cpu_s;
        self.packets_forwarded += other.packets_forwarded;
        self.gateway_peak_rss_bytes += other.gateway_peak_rss_bytes;
        self.endpoint_cpu_s += other.endpoint_cpu_s;
        self.endpoint_peak_rss_bytes += other.endpoint_peak_rss_bytes;
        self.endpoint_packets += other.endpoint_packets;
        self.segments_sent += other.segments_sent;
        self.segments_received += other.segments_received;
        self.endpoint_overhead_bytes += other.endpoint_overhead_bytes;
        self.endpoint_overflow_drops += other.endpoint_overflow_drops;
        self.inside_bytes += other.inside_bytes;
        self.cross_zone_bytes += other.cross_zone_bytes;
        self.trunk.add(&other.trunk);
    }
}

/// The orchestrator's account of a run, stored as `run.json` in the history directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunLog {
    /// What was run.
    pub scenario: Scenario,
    /// This host's index among `host_count`.
    pub host_index: u32,
    /// The number of hosts whose summaries make up the report.
    pub host_count: u32,
    /// The faults of every host, in any order; bursts may be left out.
    pub faults: Vec<Fault>,
    /// The largest difference between two hosts' clocks. The checker widens each fault by it.
    #[serde(default)]
    pub clock_tolerance: Micros,
    /// The streams of this host.
    pub streams: Vec<StreamEntry>,
    /// The directory lease, which is P6's bound after a silent crash.
    pub lease: Micros,
    /// The time that a datagram may spend in queues between a gateway's lookup and the recorder of
    /// stray traffic, beyond the emulated delay.
    pub delivery_allowance: Micros,
    /// Resource use.
    pub resources: Resources,
    /// Failures of the lab itself, such as an interrupt or a crashed process. Any makes the run
    /// invalid.
    pub errors: Vec<String>,
}

impl RunLog {
    /// The log of a single-host run of `scenario` in which nothing has happened yet.
    pub fn new(scenario: Scenario) -> Self {
        Self {
            scenario,
            host_index: 0,
            host_count: 1,
            faults: Vec::new(),
            clock_tolerance: 0,
            streams: Vec::new(),
            lease: 3 * SECOND,
            delivery_allowance: SECOND / 2,
            resources: Resources::default(),
            errors: Vec::new(),
        }
    }
}
