//! Devices and backends that exchange requests and replies as raw frames, in a closed loop.
//!
//! Every contender gets the same datagrams: Pumice's, with 100 bytes of TCP payload. Each packet
//! that arrives is checked for its addresses, its translation, its checksums and its payload.

mod connections;
mod frames;
mod generator;
mod plain;
mod storm;
mod udp;

use std::net::SocketAddrV4;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use pumice_io::{Fanout, PacketSocket};
use pumice_node::local_cluster::LocalCluster;
use pumice_testbed::scripted::ScriptedBackend;
use pumice_wire::{LeaseNonce, SessionId, Tuple};

use self::frames::convert_to_v4;
use self::generator::Generator;
pub use self::storm::Flows;
use crate::cpu::pin_thread;
use crate::topology::{GATEWAY_ADDRESS, get_backend_number};
use crate::{Contender, ContenderKind, Side, Topology};

/// The requests in flight count as lost after this long without any reply.
const LOSS_TIMEOUT: Duration = Duration::from_secs(2);
/// A paced load starts this many requests together.
const PACED_BURST_LENGTH: u64 = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Which endpoints put several packets in one datagram. Only Pumice can forward those.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bundling {
    /// Every endpoint sends one packet a datagram.
    None,
    /// A backend bundles the replies that it has at one time.
    Inside,
    /// The flows also come from 16 outside hosts that bundle, as proxies do.
    All,
}

/// What one request of a load is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Workload {
    /// An exchange on one of the flows that the load has opened.
    Exchanges,
    /// A handshake, one exchange and a close: eight packets.
    ShortConnections,
    /// A handshake and one exchange, after which the connection stays open.
    IdleConnections,
    /// A UDP request and its reply, on one of the flows that the load has opened.
    Datagrams,
    /// A UDP request from a new port and its reply, as of a DNS client.
    Queries,
    /// An exchange and its acknowledgment, on each of [`LoadOptions::flows`] in turn.
    Storm {
        /// Whether a flow's first request carries its backup.
        attach_backup: bool,
    },
}

impl Workload {
    fn is_udp(self) -> bool {
        matches!(self, Self::Datagrams | Self::Queries)
    }

    /// Whether the load opens its flows before it is measured.
    fn has_open_flows(self) -> bool {
        matches!(self, Self::Exchanges | Self::Datagrams)
    }

    fn opens_connections(self) -> bool {
        matches!(self, Self::ShortConnections | Self::IdleConnections)
    }
}

/// The shape of a load.
#[derive(Clone, Debug)]
pub struct LoadOptions {
    /// What a request is.
    pub workload: Workload,
    /// The independent closed loops, one for each worker. Several need a [`Topology`] with as
    /// many queues, and generator `n` and queue `n` on cores that equal `n` modulo this.
    pub lane_count: usize,
    /// The number of backends.
    pub backend_count: u16,
    /// The requests in flight in each lane.
    pub window: u64,
    /// Whether all flows are equally busy. Otherwise the flow of rank n gets a share near 1/n.
    pub is_uniform: bool,
    /// Who bundles.
    pub bundling: Bundling,
    /// Whether devices send TCP in IP, with no agent.
    pub has_plain_devices: bool,
    /// Determines the order of flows and the payloads.
    pub seed: u64,
    /// One generator thread runs on each.
    pub cores: Vec<usize>,
    /// The flows of an earlier load to continue.
    pub flows: Option<Flows>,
}

/// What a load has sent and verified so far.
#[derive(Clone, Copy, Debug)]
pub struct Totals {
    /// The requests sent.
    pub request_count: u64,
    /// The replies that reached their device. Each stands for two forwarded packets.
    pub reply_count: u64,
    /// The datagrams with packets that reached either side.
    pub datagram_count: u64,
}

/// Where a flow's first packet arrived, as every later one must.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Binding {
    session_id: SessionId,
    backend_number: u16,
    underlay_source: SocketAddrV4,
    tuple: Tuple,
}

/// One closed loop. Its request `n` has the number `n * lane_count + lane` in the load.
#[derive(Default)]
#[repr(align(128))]
struct Lane {
    /// Generators send this many requests.
    request_limit: AtomicU64,
    request_count: AtomicU64,
    reply_count: AtomicU64,
    datagram_count: AtomicU64,
    /// The sum of the indexes of the requests that got their reply.
    reply_index_sum: AtomicU64,
    /// The requests whose last acknowledgment has reached the backend.
    finished_count: AtomicU64,
}

/// The state that generator threads share.
pub struct Load {
    options: LoadOptions,
    data_address: SocketAddrV4,
    /// Absent unless the contender is Pumice.
    control_address: Option<SocketAddrV4>,
    /// Each with its latest nonce, and whether its heartbeat awaits acceptance.
    backends: Vec<(ScriptedBackend, Mutex<(LeaseNonce, bool)>)>,
    flows: Flows,
    lanes: Vec<Lane>,
    /// Whether the contender terminates TCP, and so leaves checksums to the device.
    is_proxied: bool,
    /// The heartbeats that have no answer yet.
    open_heartbeat_count: AtomicU64,
    is_stopped: AtomicBool,
}

impl Load {
    /// Calls `measure` while the generators run, for exchanges once every flow has had one.
    /// Afterwards it asserts that every request got exactly one reply.
    pub fn run<T>(
        topology: &Topology,
        contender: &Contender,
        options: LoadOptions,
        measure: impl FnOnce(&Self) -> T,
    ) -> T {
        let load = &Self::new(contender, options);
        let fanout = if load.lanes.len() == 1 {
            Fanout::Flow
        } else {
            Fanout::Core
        };
        let bind_sockets = |_| {
            Side::ALL.map(|side| {
                PacketSocket::bind(
                    &side.get_load_interface(),
                    &topology.get_sending_interface(side),
                    fanout,
                )
                .unwrap()
            })
        };
        let sockets: Vec<_> = topology
            .load
            .call(|| load.options.cores.iter().map(bind_sockets).collect());
        let _drop_report = DropReport(topology);
        thread::scope(|scope| {
            let _stop_guard = StopOnDrop(load);
            for (index, sockets) in sockets.into_iter().enumerate() {
                scope.spawn(move || {
                    let _stop_guard = StopOnDrop(load);
                    pin_thread(0, &load.options.cores[index..=index]);
                    Generator::new(load, index, sockets).run();
                });
            }
            if let Some(cluster) = &contender.cluster {
                load.wait_for_backends(cluster);
            }
            if load.options.workload.has_open_flows() {
                (0..2).for_each(|_| load.send_on_every_flow());
            }
            let result = measure(load);
            load.wait_for_replies();
            for lane in &load.lanes {
                let count = lane.request_count.load(Relaxed);
                assert_eq!(
                    lane.reply_count.load(Relaxed),
                    count,
                    "some replies are duplicates"
                );
                assert_eq!(
                    lane.reply_index_sum.load(Relaxed),
                    count * (count - 1) / 2,
                    "a reply replaced another"
                );
                if matches!(
                    load.options.workload,
                    Workload::ShortConnections | Workload::Storm { .. }
                ) {
                    pumice_testbed::wait_until("every last acknowledgment has arrived", || {
                        lane.finished_count.load(Relaxed) == count
                    });
                }
            }
            result
        })
    }

    fn new(contender: &Contender, mut options: LoadOptions) -> Self {
        let config = (contender.cluster.as_ref()).map(|cluster| &cluster.gateways()[0].config);
        options.has_plain_devices |= config.is_none() && options.workload.opens_connections();
        let create_backends = |cluster: &LocalCluster| {
            let keys = cluster.get_keys();
            (1..=options.backend_count)
                .map(|number| {
                    let mut backend =
                        ScriptedBackend::new(keys, LocalCluster::SERVICE_NAME, number, 1);
                    backend.is_udp = options.workload.is_udp();
                    (backend, Mutex::default())
                })
                .collect()
        };
        Self {
            data_address: config.map_or(GATEWAY_ADDRESS, |config| convert_to_v4(config.listen)),
            control_address: config.map(|config| convert_to_v4(config.get_control_address())),
            backends: contender
                .cluster
                .as_ref()
                .map(create_backends)
                .unwrap_or_default(),
            flows: options.flows.take().unwrap_or_else(|| {
                Flows::new((contender.flow_count as usize).next_multiple_of(options.lane_count))
            }),
            lanes: (0..options.lane_count).map(|_| Lane::default()).collect(),
            is_proxied: contender.kind == ContenderKind::Haproxy,
            open_heartbeat_count: AtomicU64::new(0),
            is_stopped: AtomicBool::new(false),
            options,
        }
    }

    fn get_backend(&self, address: SocketAddrV4) -> &ScriptedBackend {
        &self.backends[usize::from(get_backend_number(address).unwrap()) - 1].0
    }

    /// The flows that the load has opened.
    pub fn copy_flows(&self) -> Flows {
        self.flows.to_indexed()
    }

    /// Sends as many requests as there are flows, and waits for their replies.
    pub fn send_on_every_flow(&self) {
        self.add_requests((self.flows.bindings.len() / self.lanes.len()) as u64);
        self.wait_for_replies();
    }

    /// Sends requests for `duration`, waits for their replies, and returns the totals of that time.
    pub fn send_requests(&self, duration: Duration) -> Totals {
        let read_totals = || {
            [
                self.sum_counts(|lane| &lane.request_count),
                self.sum_counts(|lane| &lane.reply_count),
                self.sum_counts(|lane| &lane.datagram_count),
            ]
        };
        let old = read_totals();
        for lane in &self.lanes {
            lane.request_limit.store(u64::MAX, Relaxed);
        }
        thread::sleep(duration);
        for lane in &self.lanes {
            // No generator can be past this limit when it sees it.
            let limit = lane.request_count.load(Relaxed) + self.options.window;
            lane.request_limit.store(limit, Relaxed);
        }
        self.wait_for_replies();
        let new = read_totals();
        Totals {
            request_count: new[0] - old[0],
            reply_count: new[1] - old[1],
            datagram_count: new[2] - old[2],
        }
    }

    /// Sends `count` requests in each lane, at most `rate` a second, and waits for their replies.
    pub fn send_paced_requests(&self, count: u64, rate: u32) {
        let start = Instant::now();
        for sent_count in (0..count).step_by(PACED_BURST_LENGTH as usize) {
            thread::sleep((Duration::from_secs(sent_count) / rate).saturating_sub(start.elapsed()));
            self.add_requests(PACED_BURST_LENGTH.min(count - sent_count));
        }
        self.wait_for_replies();
    }

    fn add_requests(&self, count: u64) {
        for lane in &self.lanes {
            lane.request_limit.fetch_add(count, Relaxed);
        }
    }

    fn sum_counts(&self, select: fn(&Lane) -> &AtomicU64) -> u64 {
        self.lanes
            .iter()
            .map(|lane| select(lane).load(Relaxed))
            .sum()
    }

    fn wait_for_backends(&self, cluster: &LocalCluster) {
        pumice_testbed::wait_until("every backend has a lease", || {
            let status = cluster.gateways()[0].fetch_status().unwrap();
            status.gauges["directory.leased_endpoints"] == u64::from(self.options.backend_count)
        });
        // The gateway rebuilds its balancer at a limited rate.
        thread::sleep(Duration::from_secs(1));
    }

    fn wait_for_replies(&self) {
        let mut progress = (0, Instant::now());
        loop {
            let reply_count = self.sum_counts(|lane| &lane.reply_count);
            let request_count = self.sum_counts(|lane| &lane.request_count);
            if reply_count >= request_count.max(self.sum_counts(|lane| &lane.request_limit)) {
                return;
            }
            if reply_count != progress.0 {
                progress = (reply_count, Instant::now());
            }
            assert!(!self.is_stopped.load(Relaxed), "a generator failed");
            assert!(
                progress.1.elapsed() < LOSS_TIMEOUT,
                "{request_count} requests got {reply_count} replies"
            );
            thread::sleep(POLL_INTERVAL);
        }
    }
}

/// Ends all generators, after a panic too.
struct StopOnDrop<'a>(&'a Load);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, Relaxed);
    }
}

/// Prints the devices' counters after a panic, since a full ring loses frames without an error.
struct DropReport<'a>(&'a Topology);

impl Drop for DropReport<'_> {
    fn drop(&mut self) {
        if thread::panicking() {
            eprintln!("{}", self.0.gateway.run("ip -statistics link"));
        }
    }
}
