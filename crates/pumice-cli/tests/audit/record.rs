//! Everything that a run observes. The checker reads nothing else.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use crate::script::Script;

/// Milliseconds since the load started.
pub type Millis = u64;

/// The `user_timeout` of every endpoint.
pub const USER_TIMEOUT: Millis = 45_000;
/// The gateways' `plain.holder_timeout`.
pub const HOLDER_TIMEOUT: Millis = 20_000;
/// The `nat_keepalive_interval` of every device behind the NAT.
pub const NAT_KEEPALIVE_INTERVAL: Millis = 2000;

/// What carries a program's connections to the gateways.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Transport {
    /// `pumice connect` or `pumice serve`.
    #[default]
    Proxy,
    /// `pumice agent`.
    Tun,
    /// The host's own TCP, with no agent.
    Plain,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Outcome {
    /// The program was still waiting when the run ended.
    #[default]
    Pending,
    /// It ran its whole script and read the end of the stream.
    Closed,
    /// It reset the connection, as its script says.
    Aborted,
    /// A socket call failed.
    Reset,
    /// It read the end of the stream where its script expects bytes or a reset.
    EarlyEnd,
    /// It read a byte other than the one that its peer writes at that offset.
    WrongByte,
}

/// One program's view of one connection.
#[derive(Clone, Debug, Default)]
pub struct End {
    /// An index into [`Record::incarnations`].
    pub incarnation_index: usize,
    pub open_time: Millis,
    /// A client's own port.
    pub port: u16,
    pub sent_length: usize,
    pub received_length: usize,
    /// When this end began its first write of each step, if it writes in that step.
    pub write_times: BTreeMap<usize, Millis>,
    /// When this end had read all of each step, if it reads in that step.
    pub read_times: BTreeMap<usize, Millis>,
    pub shutdown_time: Option<Millis>,
    pub outcome: Outcome,
    pub end_time: Option<Millis>,
}

/// A client's segment on its way from a gateway to the acceptor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Translation {
    pub public_tuple: [SocketAddrV4; 2],
    pub underlay_destination: SocketAddrV4,
}

#[derive(Clone, Debug)]
pub struct Flow {
    pub script: Script,
    /// The client, and then each server connection that named this flow.
    pub ends: Vec<End>,
    pub translations: BTreeSet<Translation>,
}

/// One proxy process, the TUN agents that share one state file, or one plain host.
#[derive(Clone, Debug, Default)]
pub struct Incarnation {
    pub description: String,
    pub transport: Transport,
    pub is_behind_nat: bool,
    /// The slot and the identifier, which all lives of one endpoint share.
    pub identity: (usize, u32),
    /// From this time on, its flows may break.
    pub fault_time: Option<Millis>,
    pub exit_time: Option<Millis>,
    /// From this time on, the cluster has evidence that its flows are lost. It is `None` if another
    /// identity took its place: a gateway that starts later knows nothing of that.
    pub evidence_time: Option<Millis>,
    /// Its UDP address, if no process took that after it.
    pub vacated_address: Option<SocketAddrV4>,
    /// The ports of the clients for which `pumice connect` logged that its own `connect` failed.
    pub refused_ports: BTreeSet<u16>,
    /// The failed connections that the rate limit of its log omitted.
    pub unlogged_count: usize,
}

#[derive(Clone, Debug, Default)]
pub struct Record {
    pub flows: Vec<Flow>,
    pub incarnations: Vec<Incarnation>,
    /// Server connections that ended before they named a flow.
    pub unnamed_ends: Vec<End>,
    pub faults: Vec<(Millis, String)>,
    /// Periods in which a packet may not reach any working gateway or its peer.
    pub outages: Vec<Range<Millis>>,
    /// Periods in which the router may have sent a plain peer's packets to a failed gateway.
    pub stale_routes: Vec<Range<Millis>>,
    /// When every gateway was killed, to be restarted with another cluster secret. Later flows keep their key.
    pub key_change_time: Option<Millis>,
    /// When every gateway was killed again, to be restarted with the former secret retired.
    pub key_loss_time: Option<Millis>,
    /// When a gateway last sent a segment to each address.
    pub last_segment_times: BTreeMap<SocketAddrV4, Millis>,
    /// While the network delays datagrams, their arrival does not show when they were sent.
    pub is_network_delaying: bool,
    /// Processes that exited unasked, did not exit, or had an undocumented exit status.
    pub process_errors: Vec<String>,
    /// The packets that XDP programs had forwarded when their gateways were killed.
    pub xdp_packet_count: u64,
    /// The key rotations that reached their last phase.
    pub rotation_count: usize,
    /// The last time at which any program read a byte or ended.
    pub progress_time: Millis,
    /// The most that one of the run's own threads overslept. It excuses no violation, but tells a
    /// starved machine from a slow recovery.
    pub max_scheduling_delay: Millis,
}

/// The record and its clock, shared by all threads of a run.
pub struct Recorder {
    /// Set when every process is ready. The clock reads 0 until then.
    pub start: OnceLock<Instant>,
    pub record: Mutex<Record>,
}

impl Recorder {
    pub fn lock_record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().unwrap()
    }

    pub fn read_clock(&self) -> Millis {
        (self.start.get()).map_or(0, |start| start.elapsed().as_millis() as Millis)
    }

    pub fn log_fault(&self, description: String) {
        self.lock_record()
            .faults
            .push((self.read_clock(), description));
    }

    /// Records the duration of `action` as an outage.
    pub fn run_outage(&self, action: impl FnOnce()) {
        let start_time = self.read_clock();
        action();
        self.lock_record()
            .outages
            .push(start_time..self.read_clock());
    }
}

pub fn sleep_millis(duration: Millis) {
    std::thread::sleep(Duration::from_millis(duration));
}
