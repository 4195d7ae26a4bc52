//! Clients of a UDP service with tuple affinity, and backends that echo their datagrams.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use pumice_agent::{DatagramNotice, EntryKey, SavedEntry};
use pumice_gateway::Affinity;
use pumice_sim::{Micros, ProcessId, SECOND, SERVICE};
use pumice_wire::{DatagramPacket, FlowKey, InnerAddress, PacketKind, build_datagram_packet};

use crate::datagram_site::*;

pub const TICK: Micros = 10_000;
pub const HOLDER_TIMEOUT: Micros = 20 * SECOND;
const FIRST_CLIENT_IP: u32 = 0x6440_0000;

pub struct AffinitySite {
    pub site: DatagramSite,
    pub backends: Vec<ProcessId>,
    /// The flow, the backend and the index of each delivered request since the last [`Self::take_deliveries`].
    pub deliveries: Vec<(u32, ProcessId, usize)>,
    /// The flow and the backend of each provisional record that has been removed.
    pub yielded_records: Vec<(u32, ProcessId)>,
    /// The saved records by flow and backend, and whether each is confirmed.
    pub records: BTreeMap<(u32, ProcessId), bool>,
    /// For each request, its arrivals at a server and at its client.
    pub arrival_counts: Vec<[u8; 2]>,
}

/// Each flow has a client address of its own.
pub fn create_flow(flow_index: u32) -> FlowKey {
    let ip = Ipv4Addr::from_bits(FIRST_CLIENT_IP + flow_index).into();
    create_udp_flow(InnerAddress { ip, port: 5000 }, SERVICE)
}

pub fn get_flow_index(client: InnerAddress) -> u32 {
    let IpAddr::V4(ip) = client.ip else {
        panic!("{client:?} is no client");
    };
    ip.to_bits() - FIRST_CLIENT_IP
}

impl AffinitySite {
    /// Starts no process.
    pub fn new(seed: u64) -> Self {
        let mut site = DatagramSite::with_affinity(seed, Affinity::Tuple);
        site.cluster.gateway_config.holder_timeout =
            Some(std::time::Duration::from_micros(HOLDER_TIMEOUT));
        site.cluster.network.is_recording = false;
        Self {
            site,
            backends: Vec::new(),
            deliveries: Vec::new(),
            yielded_records: Vec::new(),
            records: BTreeMap::new(),
            arrival_counts: Vec::new(),
        }
    }

    /// Starts the processes, and runs until the gateways have a full history.
    pub fn start<const COUNT: usize>(mut self, backend_count: usize) -> (Self, [ProcessId; COUNT]) {
        let gateways = self.site.cluster.add_gateways();
        self.add_backends(backend_count);
        self.site.cluster.run_for(HOLDER_TIMEOUT + 5 * SECOND);
        (self, gateways)
    }

    pub fn add_backends(&mut self, count: usize) {
        for _ in 0..count {
            let backend = self.site.add_host(self.backends.len() as u32 + 1);
            self.backends.push(backend);
        }
    }

    pub fn set_weight(&mut self, backend: ProcessId, weight: u16) {
        let address = SocketAddr::from(([0; 4], SERVER_PORT)).into();
        self.site.cluster.update_stack(backend, |stack, now| {
            (stack.get_agent_mut()).set_datagram_offer(now, address, weight, true);
        });
    }

    pub fn send_request(&mut self, gateway_address: SocketAddr, flow_index: u32, length: usize) {
        let payload = build_payload(self.arrival_counts.len(), length);
        self.arrival_counts.push([0; 2]);
        let packet = build_datagram_packet(&create_flow(flow_index), &payload);
        for fragment in self.site.split_packet(packet) {
            self.site.send_from_peer(gateway_address, &fragment);
        }
    }

    /// Sends one request of each flow through `gateway`, and returns the backends that get them within a second.
    pub fn exchange(
        &mut self,
        gateway: ProcessId,
        flow_indexes: std::ops::Range<u32>,
    ) -> BTreeMap<u32, ProcessId> {
        let address = self.site.cluster.get_address(gateway);
        flow_indexes.for_each(|index| self.send_request(address, index, 8));
        self.run_for(SECOND);
        self.take_deliveries().into_iter().collect()
    }

    pub fn take_deliveries(&mut self) -> Vec<(u32, ProcessId)> {
        Vec::from_iter(
            (self.deliveries.drain(..)).map(|(flow_index, backend, _)| (flow_index, backend)),
        )
    }

    /// The backends with a saved record of a flow, and whether each has it confirmed.
    pub fn list_records(&self, flow_index: u32) -> Vec<(ProcessId, bool)> {
        let records = self.backends.iter().map(|&backend| (flow_index, backend));
        Vec::from_iter(records.filter_map(|key| Some((key.1, *self.records.get(&key)?))))
    }

    pub fn run_for(&mut self, duration: Micros) {
        for _ in 0..duration / TICK {
            self.site.cluster.run_for(TICK);
            self.serve_requests();
        }
    }

    /// Echoes the requests that backends have received, and checks them, the replies and the records.
    pub fn serve_requests(&mut self) {
        for backend in self.backends.clone() {
            let cluster = &mut self.site.cluster;
            if cluster.get_endpoint(backend).is_none() || cluster.is_paused(backend) {
                continue;
            }
            for bytes in self.site.receive_packets(Some(backend)) {
                let packet = self.check_packet(&bytes, 0);
                let flow_index = get_flow_index(packet.flow.tuple.source);
                (self.deliveries).push((
                    flow_index,
                    backend,
                    read_message_index(packet.get_payload()),
                ));
                let reply = build_datagram_packet(&packet.flow.reverse(), packet.get_payload());
                self.site.send_from_host(backend, reply);
            }
        }
        for (backend, notice) in std::mem::take(&mut self.site.state_changes) {
            match notice {
                DatagramNotice::Save(SavedEntry::Record(record)) => {
                    let index = get_flow_index(record.tuple.source);
                    self.records.insert((index, backend), record.is_confirmed);
                    let records = self.records.range((index, self.backends[0])..);
                    let records = records.take_while(|(key, _)| key.0 == index);
                    let count = records.filter(|&(_, &is_confirmed)| is_confirmed).count();
                    assert!(count <= 1, "flow {index} has {count} confirmed records");
                }
                DatagramNotice::Remove(EntryKey::Record(tuple)) => {
                    let key = (get_flow_index(tuple.source), backend);
                    if self.records.remove(&key) != Some(true) {
                        self.yielded_records.push(key);
                    }
                }
                _ => {}
            }
        }
        for bytes in self.site.receive_packets(None) {
            if DatagramPacket::parse(&bytes).unwrap().kind == PacketKind::Udp {
                assert_eq!(self.check_packet(&bytes, 1).flow.tuple.source, SERVICE);
            }
        }
    }

    fn check_packet<'a>(&mut self, bytes: &'a [u8], end_index: usize) -> DatagramPacket<'a> {
        let packet = DatagramPacket::parse(bytes).unwrap();
        let payload = packet.get_payload();
        let index = read_message_index(payload);
        assert!(
            packet.verify_checksum().is_ok() && payload == build_payload(index, payload.len()),
            "message {index} is altered"
        );
        self.arrival_counts[index][end_index] += 1;
        assert_eq!(
            self.arrival_counts[index][end_index], 1,
            "message {index} is duplicated"
        );
        packet
    }
}

fn read_message_index(payload: &[u8]) -> usize {
    usize::from_be_bytes(*payload.first_chunk().unwrap())
}

fn build_payload(message_index: usize, length: usize) -> Vec<u8> {
    Vec::from_iter(message_index.to_be_bytes().into_iter().cycle().take(length))
}
