//! Seeded runs with plain TCP peers behind routers. A seed picks the cluster, the traffic and the faults.

mod checks;
mod evictions;
mod faults;
mod payloads;
mod router;
mod updates;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use pumice_check::{Micros, SECOND};
use pumice_gateway::{Algorithm, Balancing, EgressRule};
use pumice_wire::{InnerAddress, Tuple};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::evictions::Evictor;
use self::payloads::PayloadAudit;
use self::router::Router;
use self::updates::Operator;
use crate::{End, FilterAction, Marks, ProcessId, SERVICE, SERVICE_V6, SeedResult, TestCluster};

/// The seeds from this one on have plain peers.
pub const FIRST_PLAIN_SEED: u64 = 9_000_000_000_000_000_000;
/// Those from this one to the next constant also have zones and evictions.
pub const FIRST_PLAIN_ZONE_SEED: u64 = FIRST_PLAIN_SEED + crate::ZONE_OFFSET;
/// Those from this one on have no zones, but edits of the lists of egress rules and partitions between gateways.
pub const FIRST_PLAIN_UPDATE_SEED: u64 = FIRST_PLAIN_SEED + crate::UPDATE_OFFSET;
/// No fault hides a live endpoint for this long.
const HOLDER_TIMEOUT: Micros = 25 * SECOND;
/// Traffic and faults start within this time.
const FAULT_PERIOD: Micros = 15 * SECOND;
/// A stream starts with its connection's index in this many bytes.
const TAG_LENGTH: usize = 4;

/// What the applications have written on one connection.
struct Stream {
    opener: End,
    /// Known once an application has read the tag.
    acceptor: Option<End>,
    /// From the opener, and from the acceptor.
    sent: [Vec<u8>; 2],
    is_shut_down: bool,
    is_inbound: bool,
    tuple: Option<Tuple>,
    /// Whether a later connection has the tuple. As without a gateway, that may end this one with an
    /// RST in LAST-ACK.
    is_superseded: bool,
    /// Whether a possible acceptor was killed before the tag was read.
    may_be_orphaned: bool,
}

struct PlainRun {
    cluster: TestCluster,
    random: ChaCha8Rng,
    operator: Operator,
    evictor: Evictor,
    router: Rc<RefCell<Router>>,
    audit: Rc<RefCell<PayloadAudit>>,
    gateways: Vec<ProcessId>,
    /// The running inside endpoints, with their identifiers. Each is a backend and a client.
    hosts: Vec<(ProcessId, u32)>,
    host_count: u32,
    host_start_times: BTreeMap<ProcessId, Micros>,
    /// Each is a client and a server.
    peers: Vec<ProcessId>,
    streams: Vec<Stream>,
    marks: Marks,
    failures: Vec<String>,
}

/// Runs `seed`. If `is_tracing`, it prints every fault and datagram.
pub(crate) fn execute_plain_seed(seed: u64, is_tracing: bool) -> SeedResult {
    let mut cluster = TestCluster::with_seed(seed);
    cluster.is_tracing = is_tracing;
    PlainRun::new(seed, cluster).run_to_end()
}

impl PlainRun {
    fn run_to_end(mut self) -> SeedResult {
        let end = self.cluster.now() + FAULT_PERIOD;
        while self.cluster.now() < end {
            match self.random.random_range(0..10) {
                0..3 => self.open_stream(),
                3..7 => self.use_stream(),
                _ => self.inject_fault(),
            }
            self.draw_update();
            self.draw_eviction();
            // Short gaps put faults inside handshakes, and long ones outlast leases.
            let max_gap = *[1000, 30_000, SECOND / 2, SECOND]
                .choose(&mut self.random)
                .unwrap_or(&1);
            let gap = self.random.random_range(0..max_gap);
            self.cluster.run_for(gap);
        }
        self.heal_cluster();
        self.check_evictions();
        self.check_streams();
        self.check_convergence();
        for gateway in self.gateways.clone() {
            self.kill_gateway(gateway);
        }
        let audit = self.audit.take();
        self.failures.extend(audit.failures);
        self.marks
            .insert(("plain", "audited payload"), audit.payload_count);
        SeedResult {
            failures: self.failures,
            marks: self.marks,
            ..SeedResult::default()
        }
    }

    fn new(seed: u64, mut cluster: TestCluster) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        cluster.gateway_config.holder_timeout = Some(Duration::from_micros(HOLDER_TIMEOUT));
        cluster.gateway_config.cache_capacity = if random.random_ratio(1, 4) { 8 } else { 1024 };
        cluster.gateway_config.worker_count = random.random_range(1..=2);
        if random.random_ratio(1, 4) {
            cluster.agent_config.max_unvalidated_count = random.random_range(0..=1);
        }
        let algorithms = [
            Algorithm::ConsistentHash,
            Algorithm::LeastConnections,
            Algorithm::SourceAffinity,
        ];
        let balancing = Balancing {
            algorithm: algorithms[random.random_range(0..algorithms.len())],
            slow_start: Duration::from_secs(5 * random.random_range(0..2)),
            ..Balancing::default()
        };
        let service_id = cluster.settings.services[0].service_id;
        cluster.settings.balancing.insert(service_id, balancing);
        cluster.settings.egress_rules = Vec::from(
            [
                ("172.16.0.0/25", "192.0.2.128/31"),
                ("fd00::/121", "2001:db8:3::/127"),
            ]
            .map(|(inner, public)| {
                EgressRule::new(
                    inner.parse().expect("a valid prefix"),
                    public.parse().expect("a valid prefix"),
                    1024..=2047,
                )
            }),
        );
        let audit = Rc::<RefCell<PayloadAudit>>::default();
        let observer = audit.clone();
        cluster.network.add_rule(move |datagram| {
            observer.borrow_mut().inspect_datagram(datagram);
            FilterAction::Pass
        });
        let router = Router::install(&mut cluster, random.random());
        let mut run = Self {
            evictor: Evictor::new(
                u32::from((FIRST_PLAIN_ZONE_SEED..FIRST_PLAIN_UPDATE_SEED).contains(&seed))
                    * (2 + seed as u32 % 2),
            ),
            operator: Operator::new(seed, cluster.settings.shared.clone()),
            cluster,
            random,
            router,
            audit,
            gateways: Vec::new(),
            hosts: Vec::new(),
            host_count: 0,
            host_start_times: BTreeMap::new(),
            peers: Vec::new(),
            streams: Vec::new(),
            marks: Marks::new(),
            failures: Vec::new(),
        };
        (0..run.random.random_range(1..=3)).for_each(|_| run.add_gateway());
        (0..run.random.random_range(1..=4)).for_each(|_| run.add_host());
        run.peers = (0..3)
            .map(|number| run.cluster.add_plain_peer(number))
            .collect();
        run.update_routes();
        // Some runs start with gateways that may already reset any unclaimed segment.
        let age = if run.random.random() {
            HOLDER_TIMEOUT
        } else {
            0
        };
        run.cluster.run_for(3 * SECOND + age);
        run.router.borrow_mut().is_lossy = run.random.random();
        run
    }

    fn open_stream(&mut self) {
        let (Some(&peer), Some(&(host, _))) = (
            self.peers.choose(&mut self.random),
            self.hosts.choose(&mut self.random),
        ) else {
            return;
        };
        let service = if self.random.random() {
            SERVICE
        } else {
            SERVICE_V6
        };
        let server_ip = self
            .cluster
            .get_endpoint(peer)
            .and_then(|peer| peer.claims.get_address_for(service.ip));
        // Clients have few ports, so that they reuse tuples.
        let result = match server_ip
            .filter(|_| self.random.random_ratio(1, 4) && !self.cluster.is_paused(host))
        {
            Some(ip) => self.cluster.try_start_connect(
                host,
                0,
                InnerAddress {
                    ip,
                    port: crate::SERVER.port,
                },
            ),
            None => self
                .cluster
                .try_start_connect(peer, self.random.random_range(1..=6), service),
        };
        if let Ok(opener) = result {
            let tag = (self.streams.len() as u32).to_be_bytes();
            self.cluster.send(opener, &tag);
            let tuple = self.cluster.get_flow(opener).tuple;
            for stream in &mut self.streams {
                stream.is_superseded |= stream.tuple == tuple;
            }
            self.streams.push(Stream {
                tuple,
                is_superseded: false,
                opener,
                acceptor: None,
                sent: [tag.into(), Vec::new()],
                is_shut_down: false,
                is_inbound: opener.process == peer,
                may_be_orphaned: false,
            });
        }
    }

    /// Writes at one end of a stream, or closes it.
    fn use_stream(&mut self) {
        self.match_acceptors();
        if self.streams.is_empty() {
            return;
        }
        let index = self.random.random_range(0..self.streams.len());
        if self.random.random_ratio(7, 8) {
            let (side, length) = (
                self.random.random_range(0..2),
                self.random.random_range(1..6000),
            );
            return self.write_stream(index, side, length);
        }
        if let [Some(opener), Some(acceptor)] = self.get_live_ends(index) {
            self.streams[index].is_shut_down = true;
            for end in [opener, acceptor] {
                self.cluster.shutdown(end);
                let gap = self.random.random_range(0..5000);
                self.cluster.run_for(gap);
            }
        }
    }

    fn write_stream(&mut self, index: usize, side: usize, length: usize) {
        if let Some(end) =
            self.get_live_ends(index)[side].filter(|_| !self.streams[index].is_shut_down)
        {
            let bytes = Vec::from_iter((&mut self.random).random_iter::<u8>().take(length));
            self.cluster.send(end, &bytes);
            self.streams[index].sent[side].extend(bytes);
        }
    }

    /// The opener and the acceptor of a stream, each if its process runs.
    fn get_live_ends(&self, index: usize) -> [Option<End>; 2] {
        let stream = &self.streams[index];
        [Some(stream.opener), stream.acceptor]
            .map(|end| end.filter(|end| self.cluster.get_endpoint(end.process).is_some()))
    }

    fn add_mark(&mut self, label: &'static str) {
        *self.marks.entry(("plain", label)).or_default() += 1;
    }
}
