//! Devices and backends that exchange requests and replies as raw frames, in a closed loop.
//!
//! Every contender gets the same datagrams: Pumice's, with 100 bytes of TCP payload. Each packet
//! that arrives is checked for its addresses, its translation, its checksums and its payload.

mod frames;
mod generator;

use std::net::SocketAddrV4;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use pumice_io::PacketSocket;
use pumice_node::local_cluster::LocalCluster;
use pumice_testbed::scripted::ScriptedBackend;
use pumice_wire::{LeaseNonce, SessionId, Tuple};

use self::frames::convert_to_v4;
use self::generator::Generator;
use crate::cpu::pin_thread;
use crate::topology::GATEWAY_ADDRESS;
use crate::{Contender, Link, Topology};

/// The requests in flight count as lost after this long without any reply.
const LOSS_TIMEOUT: Duration = Duration::from_secs(2);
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

/// The shape of a load.
#[derive(Clone, Debug)]
pub struct LoadOptions {
    /// The number of backends.
    pub backend_count: u16,
    /// The requests in flight.
    pub window: u64,
    /// Whether all flows are equally busy. Otherwise the flow of rank n gets a share near 1/n.
    pub is_uniform: bool,
    /// Who bundles.
    pub bundling: Bundling,
    /// Determines the order of flows and the payloads.
    pub seed: u64,
    /// One generator thread runs on each.
    pub cores: Vec<usize>,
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

/// The state that generator threads share.
pub struct Load {
    options: LoadOptions,
    data_address: SocketAddrV4,
    /// Absent unless the contender is Pumice.
    control_address: Option<SocketAddrV4>,
    backends: Vec<(ScriptedBackend, Mutex<LeaseNonce>)>,
    bindings: Vec<OnceLock<Binding>>,
    /// Generators send requests up to this number.
    request_limit: AtomicU64,
    request_count: AtomicU64,
    reply_count: AtomicU64,
    datagram_count: AtomicU64,
    /// The sum of the numbers of the requests that got their reply.
    reply_number_sum: AtomicU64,
    /// The heartbeats that have no answer yet.
    open_heartbeat_count: AtomicU64,
    is_stopped: AtomicBool,
}

impl Load {
    /// Opens every flow, sends one request on each, and calls `measure` while the generators run.
    /// Afterwards it asserts that every request got exactly one reply.
    pub fn run<T>(
        topology: &Topology,
        contender: &Contender,
        options: LoadOptions,
        measure: impl FnOnce(&Self) -> T,
    ) -> T {
        let load = &Self::new(contender, options);
        let bind_sockets = |_| {
            Link::ALL.map(|link| {
                PacketSocket::bind(
                    &link.get_load_interface(),
                    &topology.get_sending_interface(link),
                )
                .unwrap()
            })
        };
        let sockets: Vec<_> = topology
            .load
            .call(|| load.options.cores.iter().map(bind_sockets).collect());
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
            for round in 1..=2 {
                load.request_limit
                    .store(round * u64::from(contender.flow_count), Relaxed);
                load.wait_for_replies();
            }
            let result = measure(load);
            load.wait_for_replies();
            let count = load.request_count.load(Relaxed);
            assert_eq!(
                load.reply_count.load(Relaxed),
                count,
                "some replies are duplicates"
            );
            assert_eq!(
                load.reply_number_sum.load(Relaxed),
                count * (count - 1) / 2,
                "a reply replaced another"
            );
            result
        })
    }

    fn new(contender: &Contender, options: LoadOptions) -> Self {
        let config = (contender.cluster.as_ref()).map(|cluster| &cluster.gateways()[0].config);
        let create_backends = |cluster: &LocalCluster| {
            let keys = cluster.get_keys();
            (1..=options.backend_count)
                .map(|number| {
                    (
                        ScriptedBackend::new(keys, LocalCluster::SERVICE_NAME, number, 1),
                        Mutex::default(),
                    )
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
            bindings: vec![OnceLock::new(); contender.flow_count as usize],
            request_limit: AtomicU64::new(0),
            request_count: AtomicU64::new(0),
            reply_count: AtomicU64::new(0),
            datagram_count: AtomicU64::new(0),
            reply_number_sum: AtomicU64::new(0),
            open_heartbeat_count: AtomicU64::new(0),
            is_stopped: AtomicBool::new(false),
            options,
        }
    }

    /// Sends requests for `duration`, waits for their replies, and returns the totals of that time.
    pub fn send_requests(&self, duration: Duration) -> Totals {
        let read_totals = || {
            [&self.request_count, &self.reply_count, &self.datagram_count]
                .map(|count| count.load(Relaxed))
        };
        let old = read_totals();
        self.request_limit.store(u64::MAX, Relaxed);
        thread::sleep(duration);
        // No generator can be past this limit when it sees it.
        (self.request_limit).store(
            self.request_count.load(Relaxed) + self.options.window,
            Relaxed,
        );
        self.wait_for_replies();
        let new = read_totals();
        Totals {
            request_count: new[0] - old[0],
            reply_count: new[1] - old[1],
            datagram_count: new[2] - old[2],
        }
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
            let reply_count = self.reply_count.load(Relaxed);
            let request_count = self.request_count.load(Relaxed);
            if reply_count >= request_count.max(self.request_limit.load(Relaxed)) {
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
