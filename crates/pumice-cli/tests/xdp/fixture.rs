//! One gateway with the program between a scripted device and a scripted backend.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use pumice_node::config::NodeConfig;
use pumice_node::local_cluster::LocalCluster;
use pumice_testbed::scripted::{
    ScriptedBackend, create_device_header, create_inside_header, create_segment_header,
    encode_datagram, encode_open, encode_packet,
};
use pumice_testbed::{
    Namespace, TIMEOUT, check_requirements, retry_on_interrupt, wait_for_value, wait_until,
};
use pumice_wire::codec::Field;
use pumice_wire::{
    Datagram, DatagramFlags, DatagramHeader, EndpointId, Frame, HeartbeatAck, LeaseNonce, Packet,
    SessionId, SessionOption, TcpFlags, Tuple, Verdict,
};
use tempfile::TempDir;

const IPV6_SERVICE_ADDRESS: &str = "[2001:db8::80]:80";
/// An empty frame of an unknown type. A worker skips it, and the program passes its datagram.
const UNKNOWN_FRAME: [u8; 3] = [200, 0, 0];
/// With two workers, this is worker 1.
pub const LANE: u8 = 3;

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    pub is_underlay_ipv6: bool,
    pub is_inner_ipv6: bool,
    pub is_generic: bool,
    /// Whether the device is on the backend's interface, so that frames leave where they came.
    pub is_one_armed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Device,
    Backend,
}

#[derive(Clone)]
pub struct Flow {
    pub session_id: SessionId,
    /// The `Accept` of the flow, which makes any gateway cache it.
    pub accept: Vec<u8>,
    pub backup: Vec<u8>,
    /// The tuple that each [`End`] sends.
    pub tuples: [Tuple; 2],
}

pub struct Fixture {
    pub cluster: LocalCluster,
    pub backend: ScriptedBackend,
    /// The flow of [`Self::encode`].
    pub flow: Flow,
    /// By [`End`].
    pub sockets: [UdpSocket; 2],
    pub gateway_namespace: Namespace,
    pub endpoint_namespace: Namespace,
    /// The header of the device's datagrams.
    pub device_header: DatagramHeader,
    _directory: TempDir,
}

impl Fixture {
    /// Opens one flow, and waits until the program forwards both of its directions.
    pub fn start(options: Options, configure: impl FnOnce(&mut NodeConfig)) -> Option<Self> {
        if !check_requirements(&["ethtool"]) {
            return None;
        }
        let (gateway, endpoints) = (Namespace::create("gateway"), Namespace::create("endpoints"));
        let format_ip = |network: u8, host: u8| match options.is_underlay_ipv6 {
            true => format!("fd01:{network}::{host}"),
            false => format!("10.1.{network}.{host}"),
        };
        let length = if options.is_underlay_ipv6 { 64 } else { 24 };
        for (network, name) in [(1, "inside"), (2, "outside")] {
            let [near, far] = [1, 2].map(|host| format!("{}/{length}", format_ip(network, host)));
            gateway.connect(name, &[&near], &endpoints, name, &[&far]);
            endpoints.enable_napi(name);
        }
        // The device is behind a router, and the backend is on the link.
        let (device_ip, router_network) =
            (format_ip(3, 1), if options.is_one_armed { 1 } else { 2 });
        endpoints.run(&format!("ip address add {device_ip} dev lo"));
        gateway.run(&format!(
            "ip route add default via {}",
            format_ip(router_network, 2)
        ));
        // A new IPv6 address is tentative until a kernel worker has run.
        let bind_socket = |ip: &str| {
            wait_for_value("the address is usable", || {
                endpoints.call(|| UdpSocket::bind((ip, 0)).ok())
            })
        };
        let sockets = [bind_socket(&device_ip), bind_socket(&format_ip(1, 2))];

        let mut template = LocalCluster::create_template();
        template.listen.set_ip(format_ip(1, 1).parse().unwrap());
        template.workers = 2;
        template.xdp.interfaces = vec!["inside".into(), "outside".into()];
        template.xdp.generic = options.is_generic;
        (template.xdp.ipv4_capacity, template.xdp.ipv6_capacity) = (1000, 1000);
        let mut client_ip = IpAddr::from([198, 51, 100, 7]);
        if options.is_inner_ipv6 {
            template.services[0].address = IPV6_SERVICE_ADDRESS.parse().unwrap();
            client_ip = "2001:db8:7::7".parse().unwrap();
        }
        let tuple = Tuple {
            source: SocketAddr::new(client_ip, 5000).into(),
            destination: template.services[0].address.into(),
        };
        configure(&mut template);
        if template.plain.is_some() {
            gateway.enable_forwarding();
        }
        let (program, directory) = (env!("CARGO_BIN_EXE_pumice"), tempfile::tempdir().unwrap());
        let start = || LocalCluster::start(program.as_ref(), directory.path(), template, 1);
        let cluster = gateway.call(start).unwrap();
        let mut fixture = Self {
            backend: ScriptedBackend::new(cluster.get_keys(), LocalCluster::SERVICE_NAME, 1, 1),
            cluster,
            flow: Flow {
                session_id: SessionId(0),
                accept: Vec::new(),
                backup: Vec::new(),
                tuples: [tuple; 2],
            },
            sockets,
            gateway_namespace: gateway,
            endpoint_namespace: endpoints,
            device_header: create_device_header(LANE),
            _directory: directory,
        };
        fixture.renew_lease(0);
        fixture.flow = fixture.open_flow(tuple.source.port);
        fixture.wait_for_offload();
        Some(fixture)
    }

    /// Opens a flow that differs from [`Self::flow`] in the device's inner `port`.
    pub fn open_flow(&self, port: u16) -> Flow {
        let flow = self.send_syn(port);
        self.send(End::Backend, 0, &flow.accept);
        self.receive(End::Device, |_, frame| {
            matches!(frame, Frame::Accept { .. }).then_some(())
        });
        flow
    }

    /// Like [`Self::open_flow`], without the `Accept` from which the gateway would cache the flow.
    pub fn send_syn(&self, port: u16) -> Flow {
        let mut opener_tuple = self.flow.tuples[0];
        opener_tuple.source.port = port;
        self.send(
            End::Device,
            0,
            &encode_open(self.device_header, opener_tuple, 1),
        );
        self.receive(End::Backend, |header, frame| {
            let Frame::Syn { packet, backup, .. } = frame else {
                return None;
            };
            let syn = Packet::parse(packet).ok()?;
            Some(Flow {
                session_id: syn.get_session_option().ok()?.session_id,
                accept: self.backend.answer_frame(header.lane, frame)?,
                backup: backup.0.to_vec(),
                tuples: [opener_tuple, syn.tuple.reverse()],
            })
        })
    }

    pub fn wait_for_offload(&self) {
        wait_until("the program forwards both directions", || {
            self.renew_lease(0);
            self.exchange_packets() == 2
        });
    }

    /// Registers [`Self::backend`] at gateway `index`, for three more seconds.
    pub fn renew_lease(&self, index: usize) {
        let mut nonce = LeaseNonce::default();
        loop {
            let ack = self.send_heartbeat(index, nonce, false);
            match ack.verdict {
                Verdict::Accepted => return,
                Verdict::Challenge => nonce = ack.nonce,
                verdict => panic!("unexpected verdict {verdict:?}"),
            }
        }
    }

    pub fn send_heartbeat(
        &self,
        index: usize,
        nonce: LeaseNonce,
        is_goodbye: bool,
    ) -> HeartbeatAck {
        let control_address = self.cluster.gateways()[index].config.get_control_address();
        let heartbeat = self.backend.encode_heartbeat(nonce, is_goodbye);
        self.discard_received(End::Backend);
        self.sockets[1]
            .send_to(&heartbeat, control_address)
            .unwrap();
        self.receive(End::Backend, |_, frame| match *frame {
            Frame::HeartbeatAck { mut body } => (HeartbeatAck::read(&mut body).ok())
                .filter(|ack| ack.gateway.control_address == control_address),
            _ => None,
        })
    }

    /// A datagram of one packet of the flow.
    pub fn encode(&self, sender: End, flags: TcpFlags, payload: &[u8]) -> Vec<u8> {
        let (header, endpoint_id) = match sender {
            End::Device => (self.device_header, self.backend.signer.endpoint_id),
            End::Backend => (create_inside_header(LANE), EndpointId::OUTSIDE),
        };
        let option = SessionOption {
            endpoint_id,
            session_id: self.flow.session_id,
        };
        let (tuple, segment) = (
            self.flow.tuples[sender as usize],
            create_segment_header(flags, 1),
        );
        let packet = &encode_packet(tuple, option, &segment, payload);
        encode_datagram(header, None, &[Frame::Packet { packet }])
    }

    pub fn send(&self, sender: End, index: usize, datagram: &[u8]) {
        let data_address = self.cluster.gateways()[index].config.listen;
        self.sockets[sender as usize]
            .send_to(datagram, data_address)
            .unwrap();
    }

    /// Sends `datagram` so that a worker handles it.
    pub fn send_to_worker(&self, sender: End, index: usize, datagram: &[u8]) {
        self.send(sender, index, &[datagram, &UNKNOWN_FRAME].concat());
    }

    /// The first result of `select` among the frames that reach `receiver` within `timeout`.
    pub fn try_receive<T>(
        &self,
        receiver: End,
        timeout: Duration,
        mut select: impl FnMut(DatagramHeader, &Frame<'_>) -> Option<T>,
    ) -> Option<T> {
        let (socket, mut buffer) = (&self.sockets[receiver as usize], [0; 2048]);
        socket.set_read_timeout(Some(timeout)).unwrap();
        loop {
            let (length, source) = retry_on_interrupt(|| socket.recv_from(&mut buffer)).ok()?;
            let mut configs = self
                .cluster
                .gateways()
                .iter()
                .map(|gateway| &gateway.config);
            assert!(configs.any(|config| {
                [
                    Some(config.listen),
                    config.anycast,
                    Some(config.get_control_address()),
                ]
                .contains(&Some(source))
            }));
            let datagram = Datagram::parse(&buffer[..length]).unwrap();
            let frames: Vec<_> = datagram.iter_frames().map(Result::unwrap).collect();
            let has_signed_frame = frames.iter().any(Frame::requires_authentication);
            for frame in &frames {
                let mut header = datagram.header;
                // A worker may bundle any frame with a resent `Query`, whose flag this is.
                if has_signed_frame && !frame.requires_authentication() {
                    header.flags.remove(DatagramFlags::AUTHENTICATED);
                }
                if let Some(result) = select(header, frame) {
                    return Some(result);
                }
            }
        }
    }

    #[track_caller]
    pub fn receive<T>(
        &self,
        receiver: End,
        select: impl FnMut(DatagramHeader, &Frame<'_>) -> Option<T>,
    ) -> T {
        let result = self.try_receive(receiver, TIMEOUT, select);
        result.expect("the expected frame did not arrive")
    }

    pub fn discard_received(&self, receiver: End) {
        self.try_receive(receiver, Duration::from_micros(1), |_, _| None::<()>);
    }

    /// Sends one packet each way, and returns how many of the two the program forwarded.
    pub fn exchange_packets(&self) -> u64 {
        let old_count = self.get_metric("xdp.forwarded");
        for sender in End::ALL {
            self.send(sender, 0, &self.encode(sender, TcpFlags::ACK, b"payload"));
            self.receive(sender.get_opposite(), select_packet);
        }
        self.get_metric("xdp.forwarded") - old_count
    }

    /// A counter or a gauge of the first gateway.
    pub fn get_metric(&self, name: &str) -> u64 {
        let status = self.cluster.gateways()[0].fetch_status().unwrap();
        *(status.counters.get(name)).unwrap_or_else(|| &status.gauges[name])
    }
}

impl End {
    pub const ALL: [Self; 2] = [Self::Device, Self::Backend];

    pub fn get_opposite(self) -> Self {
        Self::ALL[1 - self as usize]
    }
}

pub fn select_packet(
    header: DatagramHeader,
    frame: &Frame<'_>,
) -> Option<(DatagramHeader, Vec<u8>)> {
    match frame {
        Frame::Packet { packet } => Some((header, packet.to_vec())),
        _ => None,
    }
}
