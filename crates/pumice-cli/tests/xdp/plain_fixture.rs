//! A gateway with the program between a scripted backend and plain peers, whose packets a TUN device carries.

use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use pumice_io::tun::TunQueue;
use pumice_node::config::{NodeConfig, PlainConfig};
use pumice_node::local_cluster::LocalCluster;
use pumice_testbed::scripted::encode_datagram;
use pumice_testbed::{TIMEOUT, wait_for_value, wait_until};
use pumice_wire::{
    FlowHashKind, Frame, InnerAddress, Packet, PacketBuilder, SegmentClaim, SegmentHeader,
    SegmentSummary, SequenceNumber, ServiceId, TcpFlags, Threshold, Tuple,
};

use crate::fixture::{End, Fixture, LANE, Options};

/// The backend has the second block of each rule: the ports 2000 to 2999. The second rule has one server.
const EGRESS_RULES: [&str; 3] = [
    "inner = '10.0.0.0/31'\npublic = '203.0.113.9'\nports = '1000-2999'",
    "inner = 'fd00::/127'\npublic = '2001:db8:9::9'\nports = '1000-2999'",
    "inner = '10.0.0.0/31'\npublic = '203.0.113.10'\nports = '1000-2999'\ndestinations = ['100.64.0.7/32:443']",
];

/// What the backend has received about a peer's packet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Received {
    Packet(Vec<u8>),
    /// With the gateway's lane and the lookup's id.
    Query(SegmentSummary, u8, u64),
}

pub struct PlainFixture {
    pub base: Fixture,
    pub peers: TunQueue,
    is_inner_ipv6: bool,
}

impl PlainFixture {
    /// Waits until the program forwards a packet of the service to a peer.
    pub fn start(options: Options) -> Option<Self> {
        Self::start_with(options, |_| {})
    }

    /// Like [`Self::start`]. `configure` changes the gateway's configuration.
    pub fn start_with(options: Options, configure: impl FnOnce(&mut NodeConfig)) -> Option<Self> {
        let mut base = Fixture::start(options, |config| {
            config.plain = Some(PlainConfig::default());
            config.services[0].access = pumice_gateway::Access::Public.into();
            config.egress = (EGRESS_RULES
                .iter()
                .rev()
                .map(|text| toml::from_str(text).unwrap()))
            .collect();
            config.workers = 1;
            configure(config);
        })?;
        base.backend.threshold = Some(Threshold {
            service_id: ServiceId::from_name(LocalCluster::SERVICE_NAME),
            kind: FlowHashKind::Tuple,
            max_draw: u32::MAX,
        });
        let (gateway, endpoints) = (&base.gateway_namespace, &base.endpoint_namespace);
        let peers = endpoints
            .call(|| TunQueue::open_without_offloads("peers"))
            .unwrap();
        endpoints.enable_forwarding();
        endpoints.run("ip link set peers up");
        for (near, far, peer_prefix, local_prefix) in [
            ("10.1.5.1", "10.1.5.2", "100.64.0.0/24", "192.0.0.0/4"),
            (
                "fd01:5::1",
                "fd01:5::2",
                "2001:db8:64::/48",
                "2001:db8::/32",
            ),
        ] {
            let suffix = if near.contains(':') {
                "/64 nodad"
            } else {
                "/24"
            };
            gateway.run(&format!("ip address add {near}{suffix} dev outside"));
            endpoints.run(&format!("ip address add {far}{suffix} dev outside"));
            // The program leaves a route to the workers until its router is resolved.
            let socket = gateway.call(|| UdpSocket::bind((near, 0))).unwrap();
            wait_until("the router is resolved", || {
                socket.send_to(&[], (far, 9)).unwrap();
                gateway
                    .run(&format!("ip neighbour show {far}"))
                    .contains("lladdr")
            });
            gateway.run(&format!("ip route add {peer_prefix} via {far}"));
            endpoints.run(&format!("ip route add {peer_prefix} dev peers"));
            endpoints.run(&format!("ip route add {local_prefix} via {near}"));
        }
        let fixture = Self {
            base,
            peers,
            is_inner_ipv6: options.is_inner_ipv6,
        };
        wait_until("the program forwards to peers", || {
            fixture.base.renew_lease(0);
            fixture.forward_to_peer(fixture.create_inbound_tuple(1))
        });
        Some(fixture)
    }

    pub fn create_inbound_tuple(&self, client_port: u16) -> Tuple {
        Tuple {
            source: self.create_address(["100.64.0.7", "2001:db8:64::7"], client_port),
            destination: self.base.flow.tuples[0].destination,
        }
    }

    /// The tuple that a server sends.
    pub fn create_outbound_tuple(&self, server_port: u16, public_port: u16) -> Tuple {
        Tuple {
            destination: self.create_address(["203.0.113.9", "2001:db8:9::9"], public_port),
            ..self.create_inbound_tuple(server_port)
        }
    }

    pub fn create_address(&self, ips: [&str; 2], port: u16) -> InnerAddress {
        SocketAddr::new(ips[usize::from(self.is_inner_ipv6)].parse().unwrap(), port).into()
    }

    pub fn send_from_peer(&self, packet: &[u8]) {
        self.peers.write_packet(packet).unwrap();
    }

    pub fn encode_for_peer(&self, packet: &[u8]) -> Vec<u8> {
        let (backend, token) = (&self.base.backend, self.base.backend.link_token);
        encode_datagram(
            backend.create_header(LANE),
            None,
            &[Frame::Plain { token, packet }],
        )
    }

    pub fn receive_at_peer(&self) -> Vec<u8> {
        wait_for_value("a packet reaches the peer", || {
            let mut buffer = [0; 2048];
            std::iter::from_fn(|| {
                let length = self.peers.read_bytes(&mut buffer).unwrap()?;
                Some(buffer[..length].to_vec())
            })
            .find(|bytes| Packet::parse(bytes).is_ok())
        })
    }

    /// Sends a packet of the flow with the peer's `tuple` to that peer, and returns whether the program forwarded it.
    pub fn forward_to_peer(&self, tuple: Tuple) -> bool {
        let (packet, old_count) = (
            encode_segment(tuple.reverse(), b"push"),
            self.base.get_metric("xdp.forwarded"),
        );
        self.base
            .send(End::Backend, 0, &self.encode_for_peer(&packet));
        assert_same_segment(&self.receive_at_peer(), &packet);
        self.base.get_metric("xdp.forwarded") > old_count
    }

    pub fn try_receive_at_backend(&self, timeout: Duration) -> Option<Received> {
        self.base
            .try_receive(End::Backend, timeout, |header, frame| match *frame {
                Frame::Plain { token, packet } => {
                    assert_eq!(token, self.base.backend.link_token);
                    Some(Received::Packet(packet.to_vec()))
                }
                Frame::PlainQuery { lookup_id, segment } => {
                    Some(Received::Query(segment, header.lane, lookup_id))
                }
                _ => None,
            })
    }

    /// Waits for a query about `packet`, which no packet may precede. Returns its lane and its id.
    #[track_caller]
    pub fn receive_query(&self, packet: &[u8]) -> (u8, u64) {
        let packet = Packet::parse(packet).unwrap();
        loop {
            match self.try_receive_at_backend(TIMEOUT) {
                Some(Received::Query(segment, lane, id)) if segment.tuple == packet.tuple => {
                    assert_eq!(
                        segment,
                        SegmentSummary::new(packet.tuple, &packet.parse_header().unwrap())
                    );
                    return (lane, id);
                }
                Some(Received::Query(..)) => {}
                other => panic!("expected a query, and got {other:?}"),
            }
        }
    }

    /// Waits for a packet, and asserts that it is `expected`.
    #[track_caller]
    pub fn expect_packet(&self, expected: &[u8]) {
        loop {
            if let Received::Packet(actual) = self.try_receive_at_backend(TIMEOUT).unwrap() {
                return assert_same_segment(&actual, expected);
            }
        }
    }

    pub fn encode_answer(&self, (lane, lookup_id): (u8, u64), claim: SegmentClaim) -> Vec<u8> {
        (self.base.backend).encode_signed(lane, Frame::PlainAnswer { lookup_id, claim })
    }
}

pub fn encode_segment(tuple: Tuple, payload: &[u8]) -> Vec<u8> {
    let header = SegmentHeader {
        flags: TcpFlags::ACK,
        sequence: SequenceNumber(0x0102_0304),
        acknowledgment: SequenceNumber(0xfedc_ba98),
        ..SegmentHeader::default()
    };
    let segment = PacketBuilder {
        payload: [payload, &[]],
        ..PacketBuilder::for_plain_header(tuple, &header)
    };
    segment.to_vec()
}

/// A router between them has changed the hop limit.
#[track_caller]
pub fn assert_same_segment(actual: &[u8], expected: &[u8]) {
    assert_eq!(Packet::parse(actual).unwrap().verify_checksums(), Ok(()));
    let address_offset = if expected[0] >> 4 == 4 { 12 } else { 8 };
    assert_eq!(actual[address_offset..], expected[address_offset..]);
}
