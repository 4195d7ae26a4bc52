//! A gateway with UDP services and scripted backends, and a link on which packets bypass its program.

use std::net::UdpSocket;
use std::time::Duration;

use pumice_node::config::NodeConfig;
use pumice_testbed::scripted::{ScriptedBackend, encode_datagram};
use pumice_testbed::{wait_for_value, wait_until};
use pumice_wire::codec::Field;
use pumice_wire::{
    Datagram, DatagramPacket, FlowKey, Frame, HeartbeatAck, LeaseNonce, PacketInfo, Protocol,
    RecordState, ServiceId, Tuple, Verdict, build_datagram_packet,
};

use crate::fixture::{LANE, Options};
use crate::plain_fixture::PlainFixture;

/// The port of the service without affinity.
pub const DNS_PORT: u16 = 53;
/// The port of the service with tuple affinity.
pub const COAP_PORT: u16 = 5683;
/// It has no affinity, and excludes the peers.
pub const PRIVATE_PORT: u16 = 54;
/// It has no affinity, and admits one datagram a second.
pub const LIMITED_PORT: u16 = 55;
/// The endpoint with this index has the ports 2000 to 2999 of each egress rule.
pub const HOST_INDEX: usize = 0;
const SERVICE_NAMES: [&str; 2] = ["dns", "coap"];
const ENDPOINT_COUNT: u16 = 3;
const LAST_PAYLOAD: &[u8] = b"the last packet";

/// What has left the gateway.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Delivery {
    /// The index of an endpoint, and the type and the body of a frame with a packet.
    Inside(usize, u8, Vec<u8>),
    Peer(Vec<u8>),
}

/// What reaches the gateway.
#[derive(Clone, Debug)]
pub enum Input {
    /// A datagram from the endpoint with an index.
    Inside(usize, Vec<u8>),
    Peer(Vec<u8>),
}

pub struct UdpFixture {
    pub plain: PlainFixture,
    /// Each offers every UDP service, and the last claims every flow with affinity. Its credential is for `*`.
    pub endpoints: Vec<(ScriptedBackend, UdpSocket)>,
    pub weights: [u16; ENDPOINT_COUNT as usize],
    options: Options,
}

impl UdpFixture {
    pub fn start(options: Options, configure: impl FnOnce(&mut NodeConfig)) -> Option<Self> {
        let plain = PlainFixture::start_with(options, |config| {
            let ip = config.services[0].address.ip();
            for (name, port, keys) in [
                ("dns", DNS_PORT, "affinity = 'none'"),
                ("coap", COAP_PORT, ""),
                (
                    "dns",
                    PRIVATE_PORT,
                    "affinity = 'none'\nallowed_sources = ['198.51.100.0/24']",
                ),
                (
                    "dns",
                    LIMITED_PORT,
                    "affinity = 'none'\nlimits = { rate = 1 }",
                ),
            ] {
                let address = std::net::SocketAddr::new(ip, port);
                let text = format!(
                    "name = '{name}'\naddress = '{address}'\nprotocol = 'udp'\naccess = 'public'\n{keys}"
                );
                config.services.push(toml::from_str(&text).unwrap());
            }
            for rule in &mut config.egress {
                rule.protocols = Some(toml::Value::from(vec!["tcp", "udp"]).try_into().unwrap());
            }
            configure(config);
        })?;
        let base = &plain.base;
        let [gateway, peers] = [&base.gateway_namespace, &base.endpoint_namespace];
        let addresses =
            [1, 2].map(|host| [format!("10.1.6.{host}/24"), format!("fd01:6::{host}/64")]);
        let [near, far] = addresses
            .each_ref()
            .map(|own| own.each_ref().map(String::as_str));
        gateway.connect("bypass", &near, peers, "bypass", &far);
        let create_endpoint = |number: u16| {
            let keys = base.cluster.get_keys();
            let mut claims = ScriptedBackend::new(keys, "dns", number, 1)
                .credential
                .claims;
            claims.services = match number {
                ENDPOINT_COUNT => [ServiceId::ANY].into_iter().collect(),
                _ => SERVICE_NAMES
                    .map(ServiceId::from_name)
                    .into_iter()
                    .collect(),
            };
            let mut backend = ScriptedBackend::with_claims(keys, claims, 2);
            backend.threshold = (base.backend.threshold).map(|threshold| pumice_wire::Threshold {
                service_id: ServiceId::from_name("coap"),
                ..threshold
            });
            let ip = base.sockets[1].local_addr().unwrap().ip();
            let socket = peers.call(|| UdpSocket::bind((ip, 0))).unwrap();
            socket.set_nonblocking(true).unwrap();
            (backend, socket)
        };
        base.renew_lease(0);
        let nonce = base.send_heartbeat(0, LeaseNonce::default(), false).nonce;
        base.send_heartbeat(0, nonce, true);
        let fixture = Self {
            endpoints: (1..=ENDPOINT_COUNT).map(create_endpoint).collect(),
            weights: [100; _],
            plain,
            options,
        };
        fixture.wait_for_placement(|counts| counts.iter().all(|&count| count > 0));
        Some(fixture)
    }

    /// Waits until `is_expected` accepts the datagrams that each endpoint gets of 60 clients.
    pub fn wait_for_placement(
        &self,
        is_expected: impl Fn([usize; ENDPOINT_COUNT as usize]) -> bool,
    ) {
        wait_until("the datagrams are placed", || {
            let inputs = (1..=60).map(|port| self.create_request(port, DNS_PORT, b"?"));
            let deliveries = self.send_to_workers(&Vec::from_iter(inputs));
            is_expected(std::array::from_fn(|index| {
                let is_own =
                    |own: &&Delivery| matches!(own, Delivery::Inside(own, ..) if *own == index);
                deliveries.iter().filter(is_own).count()
            }))
        });
    }

    pub fn create_service_tuple(&self, client_port: u16, service_port: u16) -> Tuple {
        let mut tuple = self.plain.create_inbound_tuple(client_port);
        tuple.destination.port = service_port;
        tuple
    }

    pub fn create_request(&self, client_port: u16, service_port: u16, payload: &[u8]) -> Input {
        Input::Peer(encode_udp(
            self.create_service_tuple(client_port, service_port),
            payload,
        ))
    }

    /// The datagram in which endpoint `index` sends `packet`.
    pub fn encode_forward(&self, index: usize, packet: &[u8]) -> Vec<u8> {
        let backend = &self.endpoints[index].0;
        let frame = Frame::DatagramForward {
            token: backend.link_token,
            info: PacketInfo::default(),
            packet,
        };
        encode_datagram(backend.create_header(LANE), None, &[frame])
    }

    /// A packet of endpoint `index` on the flow with the peer's `tuple`.
    pub fn create_reply(&self, index: usize, tuple: Tuple, payload: &[u8]) -> Input {
        Input::Inside(
            index,
            self.encode_forward(index, &encode_udp(tuple.reverse(), payload)),
        )
    }

    /// Asserts that `inputs` have the same result with the program as without it. Returns that result, and the
    /// packets that the program has forwarded.
    #[track_caller]
    pub fn compare_paths(&self, inputs: &[Input]) -> (Vec<Delivery>, usize) {
        let expected = self.send_to_workers(inputs);
        self.select_link("inside", "outside");
        let old_count = self.plain.base.get_metric("xdp.forwarded");
        let mut actual = Vec::new();
        self.renew_leases();
        inputs.iter().for_each(|input| self.send_input(input));
        let deadline = std::time::Instant::now() + pumice_testbed::TIMEOUT;
        while actual.len() < expected.len() && std::time::Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
            actual.extend(self.receive_deliveries());
        }
        if actual.len() >= expected.len() {
            actual.extend(self.send_last_packets());
        }
        actual.sort();
        let find_extra = |first: &[Delivery], second: &[Delivery]| {
            Vec::from_iter(first.iter().filter(|own| !second.contains(own)).cloned())
        };
        assert!(
            actual == expected,
            "only with the program: {:02x?}, only without it: {:02x?}",
            find_extra(&actual, &expected),
            find_extra(&expected, &actual)
        );
        let count = self.plain.base.get_metric("xdp.forwarded") - old_count;
        (actual, count as usize)
    }

    /// The sorted result of `inputs` without the program.
    pub fn send_to_workers(&self, inputs: &[Input]) -> Vec<Delivery> {
        self.select_link("bypass", "bypass");
        self.renew_leases();
        inputs.iter().for_each(|input| self.send_input(input));
        let mut deliveries = self.send_last_packets();
        deliveries.sort();
        deliveries
    }

    /// Sends a packet each way past the program, and returns the deliveries up to those two.
    fn send_last_packets(&self) -> Vec<Delivery> {
        let tuple = self.plain.create_outbound_tuple(9, 2000);
        self.select_link("bypass", "bypass");
        self.send_input(&Input::Peer(encode_udp(tuple, LAST_PAYLOAD)));
        self.send_input(&self.create_reply(HOST_INDEX, tuple, LAST_PAYLOAD));
        let (mut deliveries, mut last_count) = (Vec::new(), 0);
        wait_until("the last packets have arrived", || {
            // The sockets are read in turn, so one more round follows the last packet.
            let is_complete = last_count == 2;
            for delivery in self.receive_deliveries() {
                let (Delivery::Inside(_, _, bytes) | Delivery::Peer(bytes)) = &delivery;
                match bytes.ends_with(LAST_PAYLOAD) {
                    true => last_count += 1,
                    false => deliveries.push(delivery),
                }
            }
            is_complete
        });
        deliveries
    }

    /// Routes the endpoints' datagrams and the peers' packets through those links.
    fn select_link(&self, inside_link: &str, outside_link: &str) {
        let base = &self.plain.base;
        let format_router = |link, is_ipv6| {
            let network = ["", "inside", "", "", "", "outside", "bypass"]
                .iter()
                .position(|&own| own == link);
            match is_ipv6 {
                true => format!("fd01:{}::1", network.unwrap()),
                false => format!("10.1.{}.1", network.unwrap()),
            }
        };
        let gateway_ip = base.cluster.gateways()[0].config.listen.ip().to_string();
        let local_prefix =
            ["192.0.0.0/4", "2001:db8::/32"][usize::from(self.options.is_inner_ipv6)];
        for (prefix, link) in [
            (gateway_ip.as_str(), inside_link),
            (local_prefix, outside_link),
        ] {
            let router = format_router(link, prefix.contains(':'));
            (base.endpoint_namespace).run(&format!(
                "ip route replace {prefix} via {router} dev {link}"
            ));
        }
    }

    fn send_input(&self, input: &Input) {
        match input {
            Input::Peer(packet) => self.plain.send_from_peer(packet),
            Input::Inside(index, datagram) => {
                let address = self.plain.base.cluster.gateways()[0].config.listen;
                self.endpoints[*index].1.send_to(datagram, address).unwrap();
            }
        }
    }

    /// Returns the UDP packets that have arrived, and answers the queries.
    fn receive_deliveries(&self) -> Vec<Delivery> {
        let (mut deliveries, mut buffer) = (Vec::new(), [0; 2048]);
        while let Some(length) = self.plain.peers.read_bytes(&mut buffer).unwrap() {
            if is_udp(&buffer[..length]) {
                deliveries.push(Delivery::Peer(buffer[..length].to_vec()));
            }
        }
        for (index, (backend, socket)) in self.endpoints.iter().enumerate() {
            while let Ok(length) = socket.recv(&mut buffer) {
                let datagram = Datagram::parse(&buffer[..length]).unwrap();
                for frame in datagram.iter_frames().map(Result::unwrap) {
                    match frame {
                        Frame::DatagramForward { packet, .. }
                        | Frame::DatagramDirect { packet, .. }
                        | Frame::DatagramHeld { packet, .. }
                            if is_udp(packet) =>
                        {
                            let mut body = vec![0; frame.get_body_length()];
                            frame.write_body(&mut body);
                            deliveries.push(Delivery::Inside(index, frame.get_type(), body));
                        }
                        Frame::DatagramQuery {
                            lookup_id, tuple, ..
                        } => {
                            let is_holder = index + 1 == self.endpoints.len();
                            let answer = Frame::DatagramAnswer {
                                lookup_id,
                                tuple,
                                state: [RecordState::Absent, RecordState::Confirmed]
                                    [usize::from(is_holder)],
                                reservation: 0,
                            };
                            self.send_input(&Input::Inside(
                                index,
                                backend.encode_signed(datagram.header.lane, answer),
                            ));
                        }
                        _ => {}
                    }
                }
            }
        }
        deliveries
    }

    /// Sends `input` through the program's links until its packet is delivered, as after a lookup.
    pub fn deliver_input(&self, input: &Input) -> Delivery {
        self.select_link("inside", "outside");
        self.renew_leases();
        self.send_input(input);
        wait_for_value("the packet is delivered", || {
            self.receive_deliveries().pop()
        })
    }

    fn renew_leases(&self) {
        let address = self.plain.base.cluster.gateways()[0]
            .config
            .get_control_address();
        for ((backend, socket), weight) in self.endpoints.iter().zip(self.weights) {
            let send_heartbeat = |nonce| {
                let mut heartbeat = backend.build_heartbeat(nonce, false);
                (heartbeat.udp_offer_mask, heartbeat.reads_service_tags) = (0b11, true);
                let template = heartbeat.offers[0];
                let create_offer = |name| pumice_wire::ServiceOffer {
                    service_id: ServiceId::from_name(name),
                    weight,
                    ..template
                };
                heartbeat.offers = SERVICE_NAMES.map(create_offer).into_iter().collect();
                socket
                    .send_to(&backend.sign_heartbeat(&heartbeat), address)
                    .unwrap();
            };
            send_heartbeat(LeaseNonce::default());
            wait_until("the heartbeat is accepted", || {
                let mut buffer = [0; 2048];
                let Ok(length) = socket.recv(&mut buffer) else {
                    return false;
                };
                let frame = Datagram::parse(&buffer[..length])
                    .unwrap()
                    .iter_frames()
                    .next();
                let Some(Ok(Frame::HeartbeatAck { mut body })) = frame else {
                    return false;
                };
                let ack = HeartbeatAck::read(&mut body).unwrap();
                if ack.verdict == Verdict::Challenge {
                    send_heartbeat(ack.nonce);
                }
                ack.verdict == Verdict::Accepted
            });
        }
    }
}

/// The kernels limit the rate of ICMP errors, so those cannot be compared.
fn is_udp(packet: &[u8]) -> bool {
    DatagramPacket::parse_udp(packet).is_ok()
}

pub fn encode_udp(tuple: Tuple, payload: &[u8]) -> Vec<u8> {
    let protocol = Protocol::Udp;
    build_datagram_packet(&FlowKey { protocol, tuple }, payload)
}
