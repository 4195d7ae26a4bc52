//! One gateway on a virtual clock, and scripted endpoints.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use pumice_gateway::*;
use pumice_wire::codec::{Field, Padding, encode};
use pumice_wire::*;

pub const SERVICE_ID: ServiceId = ServiceId(80);
pub const SERVICE: &str = "192.0.2.1:80";
pub const SERVICE_IPV6: &str = "[2001:db8::1]:80";
pub const SERVER: &str = "203.0.113.5:443";
pub const SECOND: Duration = Duration::from_secs(1);
pub const MILLISECOND: Duration = Duration::from_millis(1);

pub fn parse_inner(text: &str) -> InnerAddress {
    text.parse::<SocketAddr>().unwrap().into()
}

pub fn get_underlay(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

pub fn create_settings() -> Settings {
    Settings {
        services: Vec::from([SERVICE, SERVICE_IPV6].map(|address| Service {
            service_id: SERVICE_ID,
            address: parse_inner(address),
        })),
        public_addresses: Vec::from(
            ["198.51.100.1", "2001:db8:1::1"].map(|ip| ip.parse().unwrap()),
        ),
        routes: vec![OutsideRoute {
            prefix: "203.0.113.0/24".parse().unwrap(),
            underlay: Peer::create_server().address,
        }],
        ..Settings::new(ClusterKeys::from_seed([1; 32]))
    }
}

pub fn create_packet(
    tuple: Tuple,
    flags: TcpFlags,
    endpoint_id: EndpointId,
    session_id: SessionId,
    payload: &[u8],
) -> Vec<u8> {
    let header = SegmentHeader {
        flags,
        max_segment_size: Some(9000),
        ..SegmentHeader::default()
    };
    let session = Some(SessionOption {
        endpoint_id,
        session_id,
    });
    let builder = PacketBuilder {
        tuple,
        session,
        header: &header,
        payload: [payload, &[]],
    };
    let mut packet = vec![0; builder.get_length()];
    builder.write(&mut packet);
    packet
}

/// A scripted endpoint. It is inside if it has a `credential`.
#[derive(Clone)]
pub struct Peer {
    pub address: SocketAddr,
    pub flags: DatagramFlags,
    pub credential: Option<Credential>,
    pub incarnation: Incarnation,
    pub counter: u64,
    pub started_at: Instant,
    pub nonce: LeaseNonce,
    pub weight: u16,
    pub flow_count: u32,
    pub is_goodbye: bool,
}

impl Peer {
    pub fn create_outside(port: u16) -> Self {
        Self {
            address: get_underlay(port),
            flags: DatagramFlags::empty(),
            credential: None,
            incarnation: Incarnation(1),
            counter: 100,
            started_at: Instant::ZERO,
            nonce: LeaseNonce::default(),
            weight: 1,
            flow_count: 3,
            is_goodbye: false,
        }
    }

    pub fn create_device() -> Self {
        Self::create_outside(500)
    }

    pub fn create_server() -> Self {
        Self::create_outside(600)
    }

    pub fn create_inside(id: u16) -> Self {
        let claims = Claims {
            endpoint_id: EndpointId(id.into()),
            ipv4: Some(Ipv4Addr::from_bits(0x0a00_0000 + u32::from(id))),
            ipv6: Some(Ipv6Addr::new(0xfd00, 0, 0, 0, 0, 0, 0, id)),
            services: [SERVICE_ID].into_iter().collect(),
        };
        let credential = issue_credential(&ClusterKeys::from_seed([1; 32]).cluster_secret, claims);
        Self {
            credential: Some(credential),
            ..Self::create_outside(1000 + id)
        }
    }

    /// The next process with this identity, at another address.
    pub fn create_successor(&self, now: Instant, counter: u64) -> Self {
        Self {
            address: get_underlay(self.address.port() + 100),
            incarnation: Incarnation(self.incarnation.0 + 1),
            started_at: now,
            counter,
            ..self.clone()
        }
    }

    pub fn get_id(&self) -> EndpointId {
        (self.credential.as_ref()).map_or(EndpointId::OUTSIDE, |credential| {
            credential.claims.endpoint_id
        })
    }

    pub fn encode(&self, frames: &[Frame<'_>]) -> Vec<u8> {
        let signer = self.credential.as_ref().map(|credential| Signer {
            endpoint_id: self.get_id(),
            incarnation: self.incarnation,
            key: credential.endpoint_key,
        });
        let header = DatagramHeader {
            flags: self.flags,
            ..DatagramHeader::default()
        };
        let route = Route {
            address: self.address,
            header,
            is_bundled: true,
            signer: signer.as_ref(),
        };
        let mut outbox = Outbox::new(4000);
        frames
            .iter()
            .for_each(|frame| outbox.push_frame(&route, frame));
        outbox.finish().next().unwrap().bytes.to_vec()
    }

    pub fn encode_heartbeat(&self, now: Instant) -> Vec<u8> {
        let heartbeat = Heartbeat {
            claims: self.credential.as_ref().unwrap().claims.clone(),
            counter: self.counter,
            uptime_millis: (now - self.started_at).as_millis() as u64,
            nonce: self.nonce,
            is_goodbye: self.is_goodbye,
            flow_count: self.flow_count,
            offers: [ServiceOffer {
                service_id: SERVICE_ID,
                port: 8080,
                weight: self.weight,
            }]
            .into_iter()
            .collect(),
            key_usages: [KeyUsage {
                key_id: KeyId(1),
                backup_count: 3,
            }]
            .into_iter()
            .collect(),
        };
        self.encode(&[Frame::Heartbeat {
            body: &encode(&heartbeat),
        }])
    }

    /// A SYN from `port` to `destination`, with `port` as its nonce too.
    pub fn encode_open(&self, port: u16, destination: &str, cookie: u64) -> Vec<u8> {
        let destination = parse_inner(destination);
        let ip = (self.credential.as_ref()).map_or(destination.ip, |credential| {
            credential.claims.get_address_for(destination.ip).unwrap()
        });
        let tuple = Tuple {
            source: InnerAddress { ip, port },
            destination,
        };
        let packet = &create_packet(
            tuple,
            TcpFlags::SYN,
            self.get_id(),
            SessionId(port.into()),
            &[],
        );
        let padding = Padding((MIN_OUTSIDE_OPEN_LENGTH - packet.len()) as u16);
        self.encode(&[Frame::Open {
            retransmission_count: 0,
            cookie,
            padding,
            packet,
        }])
    }
}

/// The datagrams of one flush, with their destinations.
#[derive(Debug, Default, PartialEq)]
pub struct Output(pub Vec<(SocketAddr, Vec<u8>)>);

impl Output {
    pub fn take(outbox: &mut Outbox) -> Self {
        let datagrams = outbox
            .finish()
            .map(|transmit| (transmit.destination, transmit.bytes.to_vec()))
            .collect();
        outbox.clear();
        Self(datagrams)
    }

    /// The frames that `peer` would accept.
    pub fn get_frames(&self, peer: &Peer) -> Vec<Frame<'_>> {
        let mut frames = Vec::new();
        for (_, bytes) in self
            .0
            .iter()
            .filter(|(address, _)| *address == peer.address)
        {
            let datagram = Datagram::parse(bytes).unwrap();
            let is_trusted = (peer.credential.as_ref())
                .is_none_or(|credential| credential.gateway_key.verify(&datagram));
            frames.extend(
                datagram
                    .iter_frames()
                    .map(Result::unwrap)
                    .filter(|frame| is_trusted || !frame.requires_authentication()),
            );
        }
        frames
    }

    #[track_caller]
    pub fn get_only_frame(&self, peer: &Peer) -> Frame<'_> {
        let mut frames = self.get_frames(peer);
        assert_eq!((self.0.len(), frames.len()), (1, 1), "{self:?}");
        frames.remove(0)
    }

    pub fn get_acks(&self, peer: &Peer) -> Vec<HeartbeatAck> {
        let parse_ack = |frame| match frame {
            Frame::HeartbeatAck { mut body } => HeartbeatAck::read(&mut body).ok(),
            _ => None,
        };
        self.get_frames(peer)
            .into_iter()
            .filter_map(parse_ack)
            .collect()
    }
}

/// A SYN as its acceptor received it.
pub struct Offer {
    pub attempt: u8,
    pub is_validated: bool,
    pub tuple: Tuple,
    pub session_id: SessionId,
    pub backup: Vec<u8>,
    pub packet: Vec<u8>,
}

impl Offer {
    #[track_caller]
    pub fn parse(frame: Frame<'_>) -> Self {
        let Frame::Syn {
            attempt,
            is_validated,
            backup,
            packet,
            ..
        } = frame
        else {
            panic!("expected Syn, found {frame:?}");
        };
        let parsed = Packet::parse(packet).unwrap();
        parsed.verify_checksums().unwrap();
        let session_id = parsed.get_session_option().unwrap().session_id;
        Self {
            attempt,
            is_validated,
            tuple: parsed.tuple,
            session_id,
            backup: backup.0.to_vec(),
            packet: packet.to_vec(),
        }
    }

    pub fn encode_accept(&self, acceptor: &Peer) -> Vec<u8> {
        let flags = TcpFlags::SYN | TcpFlags::ACK;
        let packet = &create_packet(
            self.tuple.reverse(),
            flags,
            acceptor.get_id(),
            self.session_id,
            &[],
        );
        acceptor.encode(&[Frame::Accept {
            nonce: Nonce(0),
            backup: Backup(&self.backup),
            packet,
        }])
    }

    pub fn encode_reject(&self, acceptor: &Peer, reason: RejectReason, free_port: u16) -> Vec<u8> {
        let (attempt, is_validated, backup) =
            (self.attempt, self.is_validated, Backup(&self.backup));
        acceptor.encode(&[Frame::Reject {
            reason,
            attempt,
            is_validated,
            free_port,
            backup,
            packet: &self.packet,
        }])
    }
}

/// An established flow.
pub struct Flow {
    pub session_id: SessionId,
    pub backup: Vec<u8>,
    /// A segment as the opener sends it, and as the acceptor must receive it.
    pub request: [Vec<u8>; 2],
    /// A segment as the acceptor sends it, and as the opener must receive it.
    pub response: [Vec<u8>; 2],
}

pub struct Gateway {
    pub now: Instant,
    pub controller: Controller,
    pub worker: Worker,
}

impl Gateway {
    pub fn new(port: u16, configure: impl FnOnce(&mut GatewayConfig)) -> Self {
        let mut config = GatewayConfig::new(get_underlay(port), get_underlay(port + 1));
        configure(&mut config);
        let now = Instant::ZERO + SECOND * 100;
        let controller = Controller::new(config, create_settings(), [port as u8; 32], now).unwrap();
        Self {
            now,
            worker: controller.create_worker(0, now),
            controller,
        }
    }

    /// A gateway and its one registered backend.
    pub fn with_backend(configure: impl FnOnce(&mut GatewayConfig)) -> (Self, Peer) {
        let (mut gateway, mut backend) = (Self::new(10, configure), Peer::create_inside(1));
        assert_eq!(gateway.register(&mut backend), Verdict::Accepted);
        (gateway, backend)
    }

    pub fn send_datagram(&mut self, peer: &Peer, bytes: &[u8]) -> Output {
        self.worker.handle_datagram(self.now, peer.address, bytes);
        Output::take(self.worker.flush(self.now))
    }

    pub fn send_frame(&mut self, peer: &Peer, frame: Frame<'_>) -> Output {
        self.send_datagram(peer, &peer.encode(&[frame]))
    }

    pub fn send_packet(&mut self, peer: &Peer, packet: &[u8]) -> Output {
        self.send_frame(peer, Frame::Packet { packet })
    }

    pub fn send_backup(&mut self, peer: &Peer, backup: &[u8]) -> Output {
        self.send_frame(
            peer,
            Frame::Backup {
                backup: Backup(backup),
            },
        )
    }

    pub fn send_control(&mut self, source: SocketAddr, bytes: &[u8]) -> Output {
        self.controller.handle_datagram(self.now, source, bytes);
        Output::take(self.controller.flush(self.now))
    }

    pub fn send_heartbeat(&mut self, peer: &mut Peer) -> HeartbeatAck {
        let ack = self
            .send_control(peer.address, &peer.encode_heartbeat(self.now))
            .get_acks(peer)[0];
        peer.nonce = ack.nonce;
        ack
    }

    /// Fetches a nonce and echoes it.
    pub fn register(&mut self, peer: &mut Peer) -> Verdict {
        self.now += MILLISECOND;
        peer.nonce = LeaseNonce::default();
        self.send_heartbeat(peer);
        self.send_heartbeat(peer).verdict
    }

    pub fn replace_settings(&mut self, edit: impl FnOnce(&mut Settings)) {
        let mut settings = self.controller.get_settings().clone();
        edit(&mut settings);
        self.controller
            .replace_settings(self.now, settings)
            .unwrap();
        self.controller.flush(self.now);
    }

    /// Runs every timer for `duration`.
    pub fn advance(&mut self, duration: Duration) -> Output {
        let (end, mut output) = (self.now + duration, Output::default());
        while self.now < end {
            let deadline = self
                .controller
                .get_deadline()
                .min(self.worker.get_deadline().unwrap_or(end));
            self.now = deadline.clamp(self.now, end);
            self.controller.handle_timeout(self.now);
            self.worker.handle_timeout(self.now);
            output
                .0
                .extend(Output::take(self.controller.flush(self.now)).0);
            output.0.extend(Output::take(self.worker.flush(self.now)).0);
        }
        output
    }

    pub fn send_open(&mut self, opener: &Peer, port: u16, destination: &str) -> Output {
        self.send_datagram(opener, &opener.encode_open(port, destination, 0))
    }

    pub fn open_flow(
        &mut self,
        opener: &Peer,
        port: u16,
        destination: &str,
        acceptor: &Peer,
    ) -> Flow {
        let offer = Offer::parse(
            self.send_open(opener, port, destination)
                .get_only_frame(acceptor),
        );
        let output = self.send_datagram(acceptor, &offer.encode_accept(acceptor));
        let Frame::Accept {
            nonce,
            backup,
            packet,
        } = output.get_only_frame(opener)
        else {
            panic!("expected Accept, found {output:?}");
        };
        assert_eq!((nonce, backup.0), (Nonce(port.into()), &offer.backup[..]));
        let reply_tuple = Packet::parse(packet).unwrap().tuple;
        assert_eq!(
            (reply_tuple.source, reply_tuple.destination.port),
            (parse_inner(destination), port)
        );
        let create = |tuple, peer: &Peer| {
            create_packet(
                tuple,
                TcpFlags::ACK,
                peer.get_id(),
                offer.session_id,
                &[7; 100],
            )
        };
        Flow {
            session_id: offer.session_id,
            request: [
                create(reply_tuple.reverse(), acceptor),
                create(offer.tuple, opener),
            ],
            response: [
                create(offer.tuple.reverse(), opener),
                create(reply_tuple, acceptor),
            ],
            backup: offer.backup,
        }
    }

    pub fn get_event(&self, event: Event) -> u64 {
        self.worker.get_counters().get_event(event)
            + self.controller.get_counters().get_event(event)
    }

    pub fn get_drop(&self, reason: DropReason) -> u64 {
        self.worker.get_counters().get_drop(reason)
            + self.controller.get_counters().get_drop(reason)
    }

    pub fn lookup(&self, peer: &Peer) -> Option<SocketAddr> {
        self.worker.lookup_endpoint(self.now, peer.get_id())
    }
}
