//! Seeded runs that check the promises of UDP and ping under gateway faults. A seed picks the cluster, the
//! traffic and the faults. `DATAGRAM_SEEDS=FIRST..END` runs other seeds.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;

use pumice_sim::{FilterAction, Micros, ProcessId, SECOND};
use pumice_wire::{
    DatagramPacket, FlowKey, GatewayState, InnerAddress, PacketKind, Protocol,
    build_datagram_packet, hash_tuple,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::datagram_site::*;

const TICK: Micros = 10_000;
const FAULT_COUNT: usize = 6;
/// Routers send packets to a dead gateway for this long.
const ROUTER_DELAY: Micros = 200_000;
/// The promised time from the routers' change to the first datagram that is not lost.
const RESUMPTION_BOUND: Micros = 2 * SECOND;

/// A client's socket and its one destination.
struct Flow {
    /// `None` for a peer.
    client: Option<ProcessId>,
    key: FlowKey,
    /// The source that a peer server has seen.
    public: Option<InnerAddress>,
}

/// A request, which its server echoes. Its payload starts with its index.
struct Message {
    flow_index: usize,
    payload: Vec<u8>,
    /// At the server, and at the client.
    arrival_counts: [u8; 2],
}

#[derive(Default)]
struct Impairments {
    is_lossy: bool,
    cut_links: Vec<(IpAddr, IpAddr)>,
}

struct Run {
    site: DatagramSite,
    random: ChaCha8Rng,
    impairments: Rc<RefCell<Impairments>>,
    next_hops: Vec<SocketAddr>,
    /// Whether routers hash each fragment differently.
    spreads_fragments: bool,
    hosts: Vec<ProcessId>,
    flows: Vec<Flow>,
    messages: Vec<Message>,
}

impl Run {
    fn new(seed: u64) -> Self {
        let (mut site, mut random) = (DatagramSite::new(seed), ChaCha8Rng::seed_from_u64(seed));
        site.cluster.gateway_config.worker_count = random.random_range(1..=3);
        site.cluster.is_underlay_ipv6 = random.random();
        let impairments = Rc::<RefCell<Impairments>>::default();
        let (state, mut link_random) = (impairments.clone(), random.clone());
        site.cluster.network.add_rule(move |datagram| {
            let (state, link) = (
                state.borrow(),
                (datagram.source.ip(), datagram.destination.ip()),
            );
            match link_random.random_range(0..100) {
                _ if state.cut_links.contains(&link)
                    || state.cut_links.contains(&(link.1, link.0)) =>
                {
                    FilterAction::Drop
                }
                0..3 if state.is_lossy => FilterAction::Drop,
                3..10 if state.is_lossy => {
                    FilterAction::Delay(link_random.random_range(0..100_000))
                }
                _ => FilterAction::Pass,
            }
        });
        (0..random.random_range(2..=3)).for_each(|_| _ = site.cluster.add_gateways::<1>());
        let hosts = Vec::from_iter((1..=3).map(|id| site.add_host(id)));
        site.cluster.run_for(6 * SECOND);
        let flows = Vec::from_iter((0..24).map(|index: u16| {
            let (version_index, port) = (random.random_range(0..2), 40_000 + index);
            let (peer, service) = (
                get_peer_address(version_index, port),
                UDP_SERVICES[version_index],
            );
            let client =
                (!index.is_multiple_of(4)).then(|| hosts[random.random_range(0..hosts.len())]);
            let socket = client.map_or(peer, |host| site.get_socket_address(host, peer.ip, port));
            let key = match index % 4 {
                0 | 1 => create_udp_flow(socket, service),
                2 => create_udp_flow(socket, InnerAddress { port: 7000, ..peer }),
                _ => FlowKey {
                    protocol: Protocol::Icmp,
                    ..create_udp_flow(socket, InnerAddress { port: 0, ..peer })
                },
            };
            Flow {
                client,
                key,
                public: None,
            }
        }));
        Self {
            site,
            spreads_fragments: random.random(),
            random,
            impairments,
            next_hops: Vec::new(),
            hosts,
            flows,
            messages: Vec::new(),
        }
    }

    fn send_packet(&mut self, sender: Option<ProcessId>, packet: Vec<u8>) {
        if let Some(host) = sender {
            return self.site.send_from_host(host, packet);
        }
        let tuple = DatagramPacket::parse(&packet).unwrap().flow.tuple;
        for (index, fragment) in (0..).zip(self.site.split_packet(packet)) {
            let hash = hash_tuple(index * u64::from(self.spreads_fragments), &tuple);
            let address = self.next_hops[hash as usize % self.next_hops.len()];
            self.site.send_from_peer(address, &fragment);
        }
    }

    fn send_request(&mut self, flow_index: usize) {
        let length = [0, 100, 1200, 1440, 5000].choose(&mut self.random).unwrap();
        let mut payload = self.messages.len().to_be_bytes().to_vec();
        payload.extend((&mut self.random).random_iter::<u8>().take(*length));
        let Flow { client, key, .. } = self.flows[flow_index];
        self.send_packet(client, build_datagram_packet(&key, &payload));
        self.messages.push(Message {
            flow_index,
            payload,
            arrival_counts: [0; 2],
        });
    }

    /// Checks a packet that `receiver` has got, and echoes a request.
    fn handle_packet(&mut self, receiver: Option<ProcessId>, bytes: &[u8]) {
        let packet = DatagramPacket::parse(bytes).unwrap();
        assert_eq!(packet.verify_checksum(), Ok(()));
        assert_ne!(
            packet.kind,
            PacketKind::Error,
            "{:?} is refused",
            packet.flow
        );
        let index = usize::from_be_bytes(*packet.get_payload().first_chunk().unwrap());
        let message = &mut self.messages[index];
        assert!(
            message.payload == packet.get_payload(),
            "message {index} is altered"
        );
        let flow = &mut self.flows[message.flow_index];
        let is_reply = message.arrival_counts[0] > 0;
        message.arrival_counts[usize::from(is_reply)] += 1;
        if is_reply {
            assert_eq!(
                message.arrival_counts,
                [1, 1],
                "message {index} is duplicated"
            );
            return assert_eq!((receiver, packet.flow), (flow.client, flow.key.reverse()));
        }
        let source = packet.flow.tuple.source;
        if receiver.is_none() {
            assert_eq!(packet.flow.tuple.destination, flow.key.tuple.destination);
            assert_eq!(
                *flow.public.get_or_insert(source),
                source,
                "a mapping has changed"
            );
        } else {
            assert_eq!(source.ip, flow.key.tuple.source.ip);
        }
        let reply = match packet.kind {
            PacketKind::Udp => build_datagram_packet(&packet.flow.reverse(), packet.get_payload()),
            _ => packet.build_echo_reply(),
        };
        self.send_packet(receiver, reply);
    }

    fn run_traffic(&mut self, duration: Micros, is_sending: bool) {
        for _ in 0..duration / TICK {
            for flow_index in (0..self.flows.len()).filter(|_| is_sending) {
                if self.random.random_ratio(1, 20) {
                    self.send_request(flow_index);
                }
            }
            self.site.cluster.run_for(TICK);
            for receiver in Vec::from_iter(self.hosts.iter().copied().map(Some).chain([None])) {
                for packet in self.site.receive_packets(receiver) {
                    self.handle_packet(receiver, &packet);
                }
            }
        }
    }

    /// Makes routers use exactly the ready gateways, once there is one.
    fn update_routes(&mut self) {
        loop {
            let cluster = &self.site.cluster;
            let gateways = cluster
                .iter_gateways()
                .filter(|own| own.controller.get_state() == GatewayState::Ready);
            let next_hops = Vec::from_iter(gateways.map(|gateway| gateway.get_addresses()[0]));
            if !next_hops.is_empty() {
                return self.next_hops = next_hops;
            }
            self.run_traffic(TICK, true);
        }
    }

    fn inject_fault(&mut self) -> &'static str {
        let cluster = &mut self.site.cluster;
        let gateways = cluster.list_gateways();
        let gateway = *gateways.choose(&mut self.random).unwrap();
        let cut_links = &mut self.impairments.borrow_mut().cut_links;
        cut_links.clear();
        match self.random.random_range(0..6) {
            0 if gateways.len() > 1 => {
                cluster.kill(gateway);
                "kill gateway"
            }
            1 => {
                cluster.restart_gateway(gateway);
                "restart gateway"
            }
            2 => {
                gateways
                    .into_iter()
                    .for_each(|id| _ = cluster.restart_gateway(id));
                "restart every gateway"
            }
            3 if gateways.len() > 1 => {
                let host = *self.hosts.choose(&mut self.random).unwrap();
                cut_links.push((
                    cluster.get_address(gateway).ip(),
                    cluster.get_address(host).ip(),
                ));
                "cut link"
            }
            4 => {
                self.hosts
                    .push(self.site.add_host(self.hosts.len() as u32 + 1));
                "add backend"
            }
            _ => {
                cluster.add_gateways::<1>();
                "add gateway"
            }
        }
    }

    /// Returns the fault's name, and the requests that were lost although the cluster should have recovered.
    fn run_fault(&mut self) -> (&'static str, usize) {
        self.impairments.borrow_mut().is_lossy = self.random.random();
        self.run_traffic(SECOND / 2, true);
        self.impairments.borrow_mut().is_lossy = false;
        let name = self.inject_fault();
        self.run_traffic(ROUTER_DELAY, true);
        self.update_routes();
        self.site.cluster.update_membership();
        // A gateway forwards to a host that it cannot reach until that host's lease has ended.
        let lease_duration = if name == "cut link" { 3 * SECOND } else { 0 };
        self.run_traffic(lease_duration + RESUMPTION_BOUND, true);
        self.update_routes();
        let first_index = self.messages.len();
        (0..self.flows.len()).for_each(|flow_index| self.send_request(flow_index));
        self.run_traffic(SECOND / 2, true);
        self.run_traffic(SECOND / 2, false);
        let messages = self.messages[first_index..].iter();
        (
            name,
            messages.filter(|own| own.arrival_counts != [1, 1]).count(),
        )
    }
}

#[test]
fn datagrams_are_never_altered_or_duplicated_and_resume_after_every_fault() {
    let mut fault_counts = BTreeMap::<_, usize>::new();
    for seed in get_seed_range(0..10) {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        run.update_routes();
        for _ in 0..FAULT_COUNT {
            let (name, lost_count) = run.run_fault();
            assert_eq!(lost_count, 0, "seed {seed} loses requests after `{name}`");
            *fault_counts.entry(name).or_default() += 1;
        }
        let mut tuples = Vec::from_iter(
            run.flows
                .iter()
                .filter_map(|flow| Some((flow.key.protocol, flow.public?))),
        );
        tuples.sort();
        tuples.dedup();
        assert_eq!(
            tuples.len(),
            12,
            "seed {seed}: two sockets share a public port"
        );
    }
    assert_eq!(fault_counts.len(), 6, "{fault_counts:?}");
}
