//! Seeded runs that check the promises of tuple affinity. A seed picks the cluster, the traffic and the faults.
//! `DATAGRAM_SEEDS=FIRST..END` runs other seeds.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::rc::Rc;

use pumice_sim::{FilterAction, Micros, ProcessId, SECOND};
use pumice_wire::{GatewayState, mix_bits};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::affinity_site::*;
use crate::datagram_site::get_seed_range;

const FAULT_COUNT: usize = 6;
const FAULT_NAMES: [&str; 10] = [
    "kill gateway",
    "restart every gateway",
    "add gateway",
    "pause gateway",
    "isolate gateway",
    "double backends",
    "drain backend",
    "cut link",
    "pause backend",
    "partition",
];
/// Routers send packets to a failed gateway for this long.
const ROUTER_DELAY: Micros = 200_000;
const RESUMPTION_BOUND: Micros = 2 * SECOND;
/// New flows open this long after a crash or a start at most.
const OPENING_BOUND: Micros = 5 * SECOND;

struct Run {
    site: AffinitySite,
    random: ChaCha8Rng,
    is_lossy: Rc<Cell<bool>>,
    next_hops: Vec<SocketAddr>,
    /// Whether routers pick a gateway for each datagram, so that several look up a new flow at once.
    spreads_datagrams: bool,
    flow_count: u32,
    /// For each flow, the backends that have got it and not yielded it, with the index of their first request.
    holders: BTreeMap<u32, BTreeMap<ProcessId, usize>>,
    /// The backends that no gateway in contact hears, or has lately heard. Only their flows may move.
    unheard_backends: Vec<ProcessId>,
    move_count: usize,
    /// The moved flows of which a record has yielded since the start of the last [`Self::assert_echoes`].
    yielded_flows: BTreeSet<u32>,
    last_fault: &'static str,
}

impl Run {
    fn new(seed: u64) -> Self {
        let (mut site, mut random) = (AffinitySite::new(seed), ChaCha8Rng::seed_from_u64(seed));
        let (cluster, is_lossy) = (&mut site.site.cluster, Rc::<Cell<bool>>::default());
        cluster.gateway_config.worker_count = random.random_range(1..=3);
        cluster.gateway_config.cache_capacity = *[8, 10_000].choose(&mut random).unwrap();
        let (is_active, mut link_random) = (is_lossy.clone(), random.clone());
        cluster
            .network
            .add_rule(move |_| match link_random.random_range(0..100) {
                0..3 if is_active.get() => FilterAction::Drop,
                3..10 if is_active.get() => {
                    FilterAction::Delay(link_random.random_range(0..100_000))
                }
                _ => FilterAction::Pass,
            });
        (0..random.random_range(2..=3)).for_each(|_| _ = cluster.add_gateways::<1>());
        site.add_backends(random.random_range(2..=4));
        site.run_for(
            *[6 * SECOND, 2 * HOLDER_TIMEOUT]
                .choose(&mut random)
                .unwrap(),
        );
        let mut run = Self {
            site,
            spreads_datagrams: random.random(),
            random,
            is_lossy,
            next_hops: Vec::new(),
            flow_count: 10,
            holders: BTreeMap::new(),
            unheard_backends: Vec::new(),
            move_count: 0,
            yielded_flows: BTreeSet::new(),
            last_fault: "none",
        };
        run.update_routes();
        run
    }

    fn send_request(&mut self, flow_index: u32) {
        let hash = match self.spreads_datagrams {
            true => self.random.random(),
            false => mix_bits(flow_index.into()),
        };
        let length = *[8, 8, 8, 1200, 1440].choose(&mut self.random).unwrap();
        let address = self.next_hops[hash as usize % self.next_hops.len()];
        self.site.send_request(address, flow_index, length);
    }

    fn add_flow(&mut self) {
        self.flow_count += 1;
        (0..3).for_each(|_| self.send_request(self.flow_count - 1));
    }

    fn run_traffic(&mut self, duration: Micros, is_sending: bool) {
        for _ in 0..duration / TICK {
            if is_sending {
                for _ in 0..1 + self.flow_count / 100 {
                    let flow_index = self.random.random_range(0..self.flow_count);
                    self.send_request(flow_index);
                }
                if self.random.random_ratio(1, 25) {
                    self.add_flow();
                }
            }
            self.site.run_for(TICK);
            self.check_moves();
        }
    }

    /// Asserts that a flow gets a further holder only while all its earlier ones are unheard.
    fn check_moves(&mut self) {
        for (flow_index, backend, request_index) in self.site.deliveries.drain(..) {
            let holders = self.holders.entry(flow_index).or_default();
            if holders.contains_key(&backend) {
                continue;
            }
            for (&holder, &first_index) in holders.iter() {
                // A paused backend gets its requests late, so their indexes give the direction of the move.
                let former_holder = if first_index < request_index {
                    holder
                } else {
                    backend
                };
                assert!(
                    self.unheard_backends.contains(&former_holder),
                    "flow {flow_index} has left {former_holder:?} after `{}`",
                    self.last_fault
                );
            }
            self.move_count += usize::from(!holders.is_empty());
            holders.insert(backend, request_index);
        }
        for (flow_index, backend) in self.site.yielded_records.drain(..) {
            if let Some(holders) = self.holders.get_mut(&flow_index)
                && holders.len() > 1
                && holders.remove(&backend).is_some()
            {
                self.yielded_flows.insert(flow_index);
            }
        }
    }

    /// Makes routers use exactly the ready gateways, once there is one.
    fn update_routes(&mut self) {
        loop {
            let gateways = (self.site.site.cluster.iter_gateways())
                .filter(|own| own.controller.get_state() == GatewayState::Ready);
            let next_hops = Vec::from_iter(gateways.map(|gateway| gateway.get_addresses()[0]));
            if !next_hops.is_empty() {
                return self.next_hops = next_hops;
            }
            self.run_traffic(TICK, true);
        }
    }

    /// Runs traffic while no packet passes between `near` and `far`.
    fn run_partition(&mut self, near: &[ProcessId], far: &[ProcessId], duration: Micros) {
        let cluster = &mut self.site.site.cluster;
        let [near, far] = [near, far]
            .map(|ids| Vec::from_iter(ids.iter().map(|&id| cluster.get_address(id).ip())));
        let rule = cluster
            .network
            .add_filter(FilterAction::Drop, move |datagram| {
                let ips = [datagram.source.ip(), datagram.destination.ip()];
                ips.iter().any(|ip| near.contains(ip)) && ips.iter().any(|ip| far.contains(ip))
            });
        self.run_traffic(duration, true);
        self.site.site.cluster.network.remove_rule(rule);
    }

    fn run_pause(&mut self, process: ProcessId, duration: Micros) {
        self.site.site.cluster.set_paused(process, true);
        self.run_traffic(duration, true);
        self.site.site.cluster.set_paused(process, false);
    }

    fn inject_fault(&mut self) {
        let (gateways, backends) = (
            self.site.site.cluster.list_gateways(),
            self.site.backends.clone(),
        );
        let gateway = *gateways.choose(&mut self.random).unwrap();
        let backend = *backends.choose(&mut self.random).unwrap();
        let duration = self.random.random_range(SECOND..8 * SECOND);
        let name = *FAULT_NAMES.choose(&mut self.random).unwrap();
        self.last_fault = if gateways.len() > 1 {
            name
        } else {
            "add gateway"
        };
        println!("{} for {duration} µs", self.last_fault);
        let mut others = [gateways.clone(), backends.clone()].concat();
        others.retain(|&id| id != gateway);
        let cluster = &mut self.site.site.cluster;
        match self.last_fault {
            "kill gateway" => _ = cluster.kill(gateway),
            "restart every gateway" => {
                (gateways.iter()).for_each(|&id| _ = cluster.restart_gateway(id))
            }
            "add gateway" => _ = cluster.add_gateways::<1>(),
            "pause gateway" => self.run_pause(gateway, duration),
            "isolate gateway" => self.run_partition(&[gateway], &others, duration),
            "double backends" => self.site.add_backends(backends.len().min(8)),
            "drain backend" => self
                .site
                .set_weight(backend, u16::from(backend == backends[0])),
            "cut link" => self.run_partition(&[gateway], &[backend], duration),
            "pause backend" => {
                // A shorter pause ends before a gateway may skip the backend.
                (self.unheard_backends).extend((duration > 2 * SECOND).then_some(backend));
                self.run_pause(backend, duration);
            }
            _ => {
                self.unheard_backends = backends;
                others.retain(|&id| id != backend);
                self.run_partition(&[gateway, backend], &others, duration);
            }
        }
    }

    /// Sends a request on each of `flow_indexes`, and asserts that all are echoed.
    fn assert_echoes(&mut self, flow_indexes: Vec<u32>) {
        let first_index = self.site.arrival_counts.len();
        self.yielded_flows.clear();
        flow_indexes
            .iter()
            .for_each(|&index| self.send_request(index));
        self.run_traffic(SECOND / 2, false);
        let counts = flow_indexes
            .iter()
            .zip(&self.site.arrival_counts[first_index..]);
        // A provisional record that yields loses the reply that its server is preparing.
        let losses = Vec::from_iter(counts.filter(|&(index, &[request_count, reply_count])| {
            request_count == 0 || reply_count == 0 && !self.yielded_flows.contains(index)
        }));
        assert_eq!(losses, [], "after `{}`", self.last_fault);
    }

    fn run_fault(&mut self) {
        self.is_lossy.set(self.random.random());
        self.run_traffic(SECOND, true);
        self.is_lossy.set(false);
        self.inject_fault();
        self.run_traffic(ROUTER_DELAY, true);
        self.update_routes();
        self.site.site.cluster.update_membership();
        self.run_traffic(RESUMPTION_BOUND, true);
        self.assert_echoes(self.holders.keys().copied().collect());
        self.unheard_backends.clear();
        self.run_traffic(OPENING_BOUND - RESUMPTION_BOUND, true);
        self.update_routes();
        self.flow_count += 5;
        self.assert_echoes((self.flow_count - 5..self.flow_count).collect());
    }

    fn assert_convergence(&mut self) {
        self.run_traffic(HOLDER_TIMEOUT + 10 * SECOND, false);
        // A provisional record asks for its lookup when it gets a datagram, and any gateway may have cached it.
        for _ in 0..3 {
            for address in self.next_hops.clone() {
                (0..self.flow_count).for_each(|index| self.site.send_request(address, index, 8));
                self.run_traffic(SECOND / 2, false);
            }
            self.run_traffic(5 * SECOND, false);
        }
        let mut holders = BTreeMap::new();
        for address in self.next_hops.clone() {
            (0..self.flow_count).for_each(|index| self.site.send_request(address, index, 8));
            self.site.run_for(SECOND / 2);
            let deliveries = self.site.take_deliveries();
            assert_eq!(deliveries.len(), self.flow_count as usize);
            for (index, backend) in deliveries {
                assert_eq!(
                    *holders.entry(index).or_insert(backend),
                    backend,
                    "flow {index}"
                );
                assert!(
                    self.site.records[&(index, backend)],
                    "flow {index} is not confirmed"
                );
            }
        }
    }
}

#[test]
fn flows_keep_their_backends_while_those_are_heard_and_converge_otherwise() {
    let (mut fault_names, mut moved_count) = (BTreeSet::new(), 0);
    for seed in get_seed_range(0..10) {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        for _ in 0..FAULT_COUNT {
            run.run_fault();
            fault_names.insert(run.last_fault);
        }
        run.assert_convergence();
        moved_count += run.move_count;
    }
    assert_eq!(fault_names, FAULT_NAMES.into());
    assert!(moved_count > 0);
}
