//! A cluster with a UDP service and egress rules for UDP and ping, whose hosts and peers exchange IP packets.

use std::cell::RefCell;
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use pumice_agent::{DatagramNotice, Listener, SavedEntry};
use pumice_gateway::{Affinity, DatagramService, EgressRule, Service};
use pumice_sim::{
    Datagram, FilterAction, PLAIN_PEER_PORT, ProcessId, SECOND, SERVICE, SERVICE_V6, TestCluster,
};
use pumice_wire::{
    DatagramPacket, FlowKey, FragmentKey, Frame, InnerAddress, Instant, IpPacket, LinkToken,
    Protocol, REASSEMBLY_TIMEOUT, Reassembler, ServiceId, Tuple, join_fragments,
};

pub const PEER_IPS: [&str; 2] = ["198.18.0.1", "2001:db8:9::1"];
pub const UDP_SERVICES: [InnerAddress; 2] = [SERVICE, SERVICE_V6];
pub const SERVER_PORT: u16 = 5300;
const MTU: u16 = 1500;

pub struct DatagramSite {
    pub cluster: TestCluster,
    /// The IP packets that gateways have sent to the peers.
    pub peer_inbox: Rc<RefCell<Vec<Vec<u8>>>>,
    /// What the hosts would write to their state files.
    pub state_changes: Vec<(ProcessId, DatagramNotice)>,
    /// By receiving host, or `None` for the peers.
    fragments: Reassembler<(Option<ProcessId>, FragmentKey)>,
    identification: u16,
}

pub fn create_udp_flow(source: InnerAddress, destination: InnerAddress) -> FlowKey {
    FlowKey {
        protocol: Protocol::Udp,
        tuple: Tuple {
            source,
            destination,
        },
    }
}

/// The seeds of `DATAGRAM_SEEDS`, or else `default`.
pub fn get_seed_range(default: std::ops::Range<u64>) -> std::ops::Range<u64> {
    std::env::var("DATAGRAM_SEEDS").map_or(default, |seeds| {
        let (first, end) = seeds
            .split_once("..")
            .expect("DATAGRAM_SEEDS is FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    })
}

/// `version_index` is 0 for IPv4 and 1 for IPv6.
pub fn get_peer_address(version_index: usize, port: u16) -> InnerAddress {
    let ip = PEER_IPS[version_index].parse().unwrap();
    InnerAddress { ip, port }
}

impl DatagramSite {
    /// Starts no process. Each host has 16 public ports.
    pub fn new(seed: u64) -> Self {
        Self::with_affinity(seed, Affinity::None)
    }

    pub fn with_affinity(seed: u64, affinity: Affinity) -> Self {
        let mut cluster = TestCluster::with_seed(seed);
        cluster.gateway_config.holder_timeout = Some(Duration::from_secs(60));
        cluster.settings.datagram_services = Vec::from(UDP_SERVICES.map(|address| {
            DatagramService::new(
                Service::new_public(ServiceId::from_name("udp"), address),
                affinity,
            )
        }));
        let rules = [
            ("172.16.0.0/25", "192.0.2.128/31"),
            ("fd00::/121", "2001:db8:3::/127"),
        ];
        cluster.settings.egress_rules = Vec::from(rules.map(|(inner, public)| EgressRule {
            protocols: [Protocol::Tcp, Protocol::Udp, Protocol::Icmp].into(),
            ..EgressRule::new(inner.parse().unwrap(), public.parse().unwrap(), 1024..=2047)
        }));
        let peer_inbox = Rc::<RefCell<Vec<_>>>::default();
        let inbox = peer_inbox.clone();
        cluster.network.add_rule(move |datagram| {
            if !DatagramPacket::is_connectionless(&datagram.bytes) {
                return FilterAction::Pass;
            }
            inbox.borrow_mut().push(datagram.bytes.to_vec());
            FilterAction::Drop
        });
        Self {
            cluster,
            peer_inbox,
            state_changes: Vec::new(),
            fragments: Reassembler::new(REASSEMBLY_TIMEOUT),
            identification: 0,
        }
    }

    /// Two ready gateways and one host.
    pub fn start_default(mut self) -> (Self, [ProcessId; 2], ProcessId) {
        let gateways = self.cluster.add_gateways();
        let host = self.add_host(1);
        self.cluster.run_for(6 * SECOND);
        (self, gateways, host)
    }

    /// Starts a backend of the service that also sends outbound flows.
    pub fn add_host(&mut self, endpoint_id: u32) -> ProcessId {
        self.add_backend(endpoint_id, &["udp"], &[("udp", SERVER_PORT)])
    }

    /// The same with a credential for `service_names`, and with `offers` of a service name and a port.
    pub fn add_backend(
        &mut self,
        endpoint_id: u32,
        service_names: &[&str],
        offers: &[(&str, u16)],
    ) -> ProcessId {
        let mut claims = TestCluster::create_claims(endpoint_id);
        (claims.services).extend(service_names.iter().map(|name| ServiceId::from_name(name)));
        let credential =
            pumice_gateway::issue_credential(&self.cluster.settings.keys.cluster_secret, claims);
        let address = self.cluster.create_address(1, endpoint_id as usize);
        let host = self.cluster.start_with_credential(credential, address);
        self.cluster.update_stack(host, |stack, now| {
            let agent = stack.get_agent_mut();
            agent.set_outbound_protocols(&[Protocol::Udp, Protocol::Icmp]);
            for &(name, port) in offers {
                let listener = Listener {
                    address: SocketAddr::from(([0; 4], port)).into(),
                    service: Some(ServiceId::from_name(name)),
                    weight: 1,
                };
                agent.listen_for_datagrams(now, listener).unwrap();
            }
        });
        host
    }

    /// Kills `host`, and starts endpoint `endpoint_id` with the entries that `host` has saved.
    pub fn restart_host(&mut self, host: ProcessId, endpoint_id: u32) -> ProcessId {
        self.receive_packets(Some(host));
        let mut entries = Vec::<SavedEntry>::new();
        for (_, notice) in self.state_changes.extract_if(.., |(id, _)| *id == host) {
            let (key, entry) = match notice {
                DatagramNotice::Save(entry) => (entry.get_key(), Some(entry)),
                DatagramNotice::Remove(key) => (key, None),
                DatagramNotice::Deliver(_) => continue,
            };
            entries.retain(|own| own.get_key() != key);
            entries.extend(entry);
        }
        let old_micros = self.cluster.read_clock(host).as_micros();
        self.cluster.kill(host);
        let successor = self.add_host(endpoint_id);
        // Each simulated process has a clock of its own, whereas a real successor has its predecessor's.
        let new_micros = self.cluster.read_clock(successor).as_micros();
        for entry in &mut entries {
            if let SavedEntry::ConnectionId(saved) = entry {
                let age_micros = old_micros - saved.claim_micros.0;
                saved.claim_micros.0 = new_micros.saturating_sub(age_micros);
            }
        }
        self.cluster.update_stack(successor, |stack, now| {
            for entry in entries {
                assert!(stack.get_agent_mut().restore_entry(now, entry.clone()));
                (self.state_changes).push((successor, DatagramNotice::Save(entry)));
            }
        });
        successor
    }

    /// The address of the socket of `host` with `port` and the IP version of `peer_ip`.
    pub fn get_socket_address(&self, host: ProcessId, peer_ip: IpAddr, port: u16) -> InnerAddress {
        let claims = &self.cluster.get_endpoint(host).unwrap().claims;
        let ip = claims.get_address_for(peer_ip).unwrap();
        InnerAddress { ip, port }
    }

    /// The fragments in which a kernel sends `packet` on Ethernet.
    pub fn split_packet(&mut self, mut packet: Vec<u8>) -> Vec<Vec<u8>> {
        self.identification = self.identification.wrapping_add(1);
        pumice_wire::set_identification(&mut packet, self.identification);
        let mut fragments = Vec::new();
        (IpPacket::parse(&packet).unwrap()).split_packet(
            MTU,
            self.identification.into(),
            |bytes| {
                fragments.push(bytes.to_vec());
            },
        );
        fragments
    }

    /// Routes a peer's `packet`, or a fragment, to the gateway at `address`.
    pub fn send_from_peer(&mut self, address: SocketAddr, packet: &[u8]) {
        let source = (get_peer_address(0, 0).ip, PLAIN_PEER_PORT).into();
        let token = LinkToken::default();
        let datagram = Datagram::from_frame(source, address, Frame::Plain { token, packet });
        self.cluster.inject(0, datagram);
    }

    pub fn send_from_host(&mut self, host: ProcessId, packet: Vec<u8>) {
        let fragments = self.split_packet(packet);
        self.cluster.update_stack(host, |stack, now| {
            for bytes in fragments {
                stack.get_agent_mut().send_ip_packet(now, &bytes).unwrap();
            }
        });
    }

    /// The whole packets that have reached `host`, or the peers.
    pub fn receive_packets(&mut self, host: Option<ProcessId>) -> Vec<Vec<u8>> {
        let packets = match host {
            None => self.peer_inbox.take(),
            Some(host) => self.cluster.update_stack(host, |stack, _| {
                let notices = std::iter::from_fn(|| stack.get_agent_mut().poll_datagram_notice());
                Vec::from_iter(notices.filter_map(|notice| match notice {
                    DatagramNotice::Deliver(packet) => Some(packet),
                    change => {
                        self.state_changes.push((host, change));
                        None
                    }
                }))
            }),
        };
        let now = Instant::from_micros(self.cluster.now());
        self.fragments.drop_expired(now);
        Vec::from_iter(packets.into_iter().filter_map(|bytes| {
            assert!(
                bytes.len() <= MTU.into(),
                "a packet has {} bytes",
                bytes.len()
            );
            let Some((key, piece)) = IpPacket::parse(&bytes).unwrap().build_piece() else {
                return Some(bytes);
            };
            let pieces = self.fragments.insert_piece(now, (host, key), piece)?;
            Some(join_fragments(&pieces).unwrap().0)
        }))
    }
}
