//! The faults of a run with plain peers.

use pumice_check::SECOND;
use pumice_wire::{Packet, PacketBuilder, SegmentHeader, SequenceNumber, TcpFlags};
use pumice_workload::unwrap_plain_packets;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::PlainRun;
use crate::ProcessId;

impl PlainRun {
    pub(super) fn inject_fault(&mut self) {
        let gateway = self.gateways[self.random.random_range(0..self.gateways.len())];
        let host_index = self.random.random_range(0..self.hosts.len());
        let (host, endpoint_id) = self.hosts[host_index];
        let [gateway_address, host_address] =
            [gateway, host].map(|id| self.cluster.get_address(id));
        let label = match self.random.random_range(0..20) {
            0..2 => {
                self.kill_gateway(gateway);
                self.start_gateway(Some(gateway));
                "restart gateway"
            }
            2..4 if self.gateways.len() > 1 => {
                self.kill_gateway(gateway);
                "kill gateway"
            }
            2..5 => {
                self.add_gateway();
                "add gateway"
            }
            5 => {
                self.gateways
                    .clone()
                    .into_iter()
                    .for_each(|id| self.kill_gateway(id));
                self.add_gateway();
                "replace every gateway"
            }
            6 | 7 => {
                let id = if self.random.random() { gateway } else { host };
                let is_paused = self.cluster.is_paused(id);
                self.cluster.set_paused(id, !is_paused);
                if id == gateway {
                    "pause or resume gateway"
                } else {
                    "pause or resume host"
                }
            }
            8 => {
                let link = (gateway_address.ip(), host_address.ip());
                let directions = [link, (link.1, link.0)].into_iter();
                self.router
                    .borrow_mut()
                    .cut_links
                    .extend(directions.filter(|_| self.random.random_ratio(2, 3)));
                "cut link"
            }
            9 | 10 => {
                self.add_host();
                "add host"
            }
            11 => {
                self.stop_host(host_index);
                if self.hosts.is_empty() || self.random.random() {
                    self.start_host(endpoint_id, Some(host_address));
                }
                "stop or restart host"
            }
            12 if self.random.random() => {
                let number = self.random.random_range(0..self.peers.len());
                self.kill_endpoint(self.peers[number]);
                self.peers[number] = self.cluster.add_plain_peer(number as u32);
                "reboot peer"
            }
            12..15 => {
                self.inject_stray_segment();
                "stray segment"
            }
            _ => {
                self.update_routes();
                "rehash routes"
            }
        };
        self.cluster.trace(format_args!(
            "{label}: gateway {gateway_address}, host {host_address}"
        ));
        self.add_mark(label);
    }

    pub(super) fn add_gateway(&mut self) {
        self.start_gateway(None);
    }

    pub(super) fn kill_gateway(&mut self, id: ProcessId) {
        let counters = self
            .cluster
            .get_gateway(id)
            .map(crate::Gateway::sum_counters)
            .unwrap_or_default();
        for (family, label, count) in counters.iter() {
            *self.marks.entry((family, label)).or_default() += count;
        }
        self.cluster.kill(id);
        self.gateways.retain(|&other| other != id);
    }

    pub(super) fn add_host(&mut self) {
        self.host_count += 1;
        self.start_host(self.host_count, None);
    }

    fn start_host(&mut self, endpoint_id: u32, address: Option<std::net::SocketAddr>) {
        self.cluster.agent_config.zone = self.evictor.get_zone(endpoint_id);
        let host = match address {
            Some(address) => self.cluster.add_backend_at(endpoint_id, address),
            None => self.cluster.add_backend(endpoint_id),
        };
        self.hosts.push((host, endpoint_id));
        self.host_start_times.insert(host, self.cluster.now());
    }

    fn stop_host(&mut self, index: usize) {
        let (host, _) = self.hosts.swap_remove(index);
        if self.random.random() && !self.cluster.is_paused(host) {
            self.cluster
                .update_stack(host, |stack, now| stack.leave(now));
            self.cluster.run_for(SECOND / 10);
        }
        self.kill_endpoint(host);
    }

    /// Routers, membership and DNS learn which gateways run.
    pub(super) fn update_routes(&mut self) {
        let addresses =
            Vec::from_iter(self.gateways.iter().map(|&id| self.cluster.get_address(id)));
        self.cluster.update_membership();
        for &(host, _) in &self.hosts {
            if !self.cluster.is_paused(host) {
                self.cluster
                    .update_stack(host, |stack, now| stack.set_seeds(now, &addresses));
            }
        }
        let mut router = self.router.borrow_mut();
        (router.next_hops, router.hash_seed) = (addresses, self.random.random());
    }

    /// Replays an old packet of a peer, or sends one on its tuple with guessed numbers.
    fn inject_stray_segment(&mut self) -> Option<()> {
        let mut datagram = self
            .router
            .borrow()
            .history
            .choose(&mut self.random)?
            .clone();
        datagram.destination = self.router.borrow().select_next_hop(&datagram)?;
        if self.random.random() {
            let tuple = Packet::parse(&unwrap_plain_packets(&datagram.bytes).next()?)
                .ok()?
                .tuple;
            let header = SegmentHeader {
                sequence: SequenceNumber(self.random.random()),
                acknowledgment: SequenceNumber(self.random.random()),
                flags: *[TcpFlags::SYN, TcpFlags::ACK, TcpFlags::RST].choose(&mut self.random)?,
                ..SegmentHeader::default()
            };
            let packet = &PacketBuilder::for_plain_header(tuple, &header).to_vec();
            let frame = pumice_wire::Frame::Plain {
                token: Default::default(),
                packet,
            };
            datagram = crate::Datagram::from_frame(datagram.source, datagram.destination, frame);
        }
        self.cluster.inject(0, datagram);
        Some(())
    }

    pub(super) fn heal_cluster(&mut self) {
        self.cluster.trace(format_args!("heal"));
        for id in self
            .gateways
            .iter()
            .chain(self.hosts.iter().map(|(id, _)| id))
        {
            self.cluster.set_paused(*id, false);
        }
        self.router.borrow_mut().cut_links.clear();
        self.router.borrow_mut().is_lossy = false;
        self.update_routes();
    }
}
