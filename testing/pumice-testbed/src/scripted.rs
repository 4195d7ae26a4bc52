//! Endpoints without TCP and without I/O, for tests and benchmarks that choose every packet.

use std::net::{Ipv4Addr, Ipv6Addr};
use std::time::Instant;

use pumice_gateway::{ClusterKeys, issue_credential};
use pumice_wire::codec::{Field, Padding, encode};
use pumice_wire::{
    Claims, Credential, DatagramFlags, DatagramHeader, DatagramToken, EndpointId, Frame, Heartbeat,
    HeartbeatAck, Incarnation, LeaseNonce, LinkToken, MAX_HEARTBEAT_ACK_LENGTH,
    MIN_OUTSIDE_OPEN_LENGTH, Nonce, Outbox, Packet, PacketBuilder, Route, SegmentHeader,
    SequenceNumber, ServiceId, ServiceOffer, SessionId, SessionOption, Signer, TcpFlags, Tuple,
    Verdict,
};

/// The header of a datagram from an outside device.
pub fn create_device_header(lane: u8) -> DatagramHeader {
    DatagramHeader {
        flags: DatagramFlags::UNBUNDLED,
        lane,
        ..DatagramHeader::default()
    }
}

/// The header of a datagram from an inside endpoint that has no priority token.
pub fn create_inside_header(lane: u8) -> DatagramHeader {
    DatagramHeader {
        flags: DatagramFlags::PRIORITY,
        ..create_device_header(lane)
    }
}

/// One datagram of `frames`, of any length. `signer` signs it if a frame requires that.
pub fn encode_datagram(
    header: DatagramHeader,
    signer: Option<&Signer>,
    frames: &[Frame<'_>],
) -> Vec<u8> {
    let frame_lengths = frames.iter().map(|frame| frame.get_body_length() + 32);
    let mut outbox = Outbox::new(frame_lengths.sum());
    let route = Route {
        address: (Ipv4Addr::UNSPECIFIED, 0).into(),
        header,
        is_bundled: true,
        signer,
    };
    for frame in frames {
        outbox.push_frame(&route, frame);
    }
    assert_eq!(outbox.len(), 1, "the frames exceed one datagram");
    outbox
        .finish()
        .flat_map(|datagram| datagram.bytes.to_vec())
        .collect()
}

/// An inner packet with valid checksums.
pub fn encode_packet(
    tuple: Tuple,
    option: SessionOption,
    header: &SegmentHeader,
    payload: &[u8],
) -> Vec<u8> {
    let builder = PacketBuilder {
        tuple,
        session: Some(option),
        header,
        payload: [payload, &[]],
    };
    let mut packet = vec![0; builder.get_length()];
    builder.write(&mut packet);
    packet
}

/// A TCP header without options.
pub fn create_segment_header(flags: TcpFlags, sequence: u32) -> SegmentHeader {
    SegmentHeader {
        flags,
        sequence: SequenceNumber(sequence),
        ..SegmentHeader::default()
    }
}

/// The datagram with which a device opens a flow. `number` is its nonce and its SYN's sequence number.
pub fn encode_open(header: DatagramHeader, tuple: Tuple, number: u32) -> Vec<u8> {
    let option = SessionOption {
        endpoint_id: EndpointId::OUTSIDE,
        session_id: SessionId(number.into()),
    };
    let packet = &encode_packet(
        tuple,
        option,
        &create_segment_header(TcpFlags::SYN, number),
        &[],
    );
    let frame = Frame::Open {
        retransmission_count: 0,
        cookie: 0,
        padding: Padding((MIN_OUTSIDE_OPEN_LENGTH - packet.len()) as u16),
        packet,
    };
    encode_datagram(header, None, &[frame])
}

/// The credential of the backend `number` of `service_id`, which also selects its inner addresses.
pub fn create_credential(keys: &ClusterKeys, service_id: ServiceId, number: u16) -> Credential {
    let [high_byte, low_byte] = number.to_be_bytes();
    let claims = Claims {
        endpoint_id: EndpointId(number.into()),
        ipv4: Some(Ipv4Addr::new(10, 0, high_byte, low_byte)),
        ipv6: Some(Ipv6Addr::new(0xfd00, 0, 0, 0, 0, 0, 0, number)),
        services: [service_id].into_iter().collect(),
    };
    issue_credential(&keys.cluster_secret, claims)
}

/// Signs the datagrams that `incarnation` of the holder of `credential` sends.
pub fn create_signer(credential: &Credential, incarnation: Incarnation) -> Signer {
    Signer {
        endpoint_id: credential.claims.endpoint_id,
        incarnation,
        key: credential.endpoint_key,
    }
}

/// One incarnation of a backend, which registers and accepts every SYN.
#[derive(Clone, Debug)]
pub struct ScriptedBackend {
    /// Signs its datagrams.
    pub signer: Signer,
    /// Its claims and keys.
    pub credential: Credential,
    /// Names it in its packets for plain peers.
    pub link_token: LinkToken,
    /// What its heartbeats report of plain flows.
    pub threshold: Option<pumice_wire::Threshold>,
    /// Whether it offers its first service over UDP.
    pub is_udp: bool,
    priority_token: DatagramToken,
    start: Instant,
}

impl ScriptedBackend {
    /// A backend of `service_name`. Of two with one `number`, the later needs the higher `incarnation`.
    pub fn new(keys: &ClusterKeys, service_name: &str, number: u16, incarnation: u32) -> Self {
        let credential = create_credential(keys, ServiceId::from_name(service_name), number);
        Self::with_claims(keys, credential.claims, incarnation)
    }

    /// Like [`Self::new`], for any identifier and inner addresses.
    pub fn with_claims(keys: &ClusterKeys, claims: Claims, incarnation: u32) -> Self {
        let credential = issue_credential(&keys.cluster_secret, claims);
        Self {
            signer: create_signer(&credential, Incarnation(incarnation)),
            link_token: credential.compute_link_token(Incarnation(incarnation)),
            credential,
            threshold: None,
            is_udp: false,
            priority_token: keys.cluster_secret.derive_priority_token(),
            start: Instant::now(),
        }
    }

    /// A heartbeat. With the default `nonce`, it asks for a challenge.
    pub fn encode_heartbeat(&self, nonce: LeaseNonce, is_goodbye: bool) -> Vec<u8> {
        self.sign_heartbeat(&self.build_heartbeat(nonce, is_goodbye))
    }

    /// The contents of [`Self::encode_heartbeat`].
    pub fn build_heartbeat(&self, nonce: LeaseNonce, is_goodbye: bool) -> Heartbeat {
        let claims = &self.credential.claims;
        let create_offer = |&service_id| ServiceOffer {
            service_id,
            port: 80,
            weight: 100,
            is_healthy: true,
            flow_count: 0,
            payload_kibibytes: (0, 0),
            response_times: None,
        };
        let uptime_millis = self.get_uptime_millis();
        Heartbeat {
            nonce,
            is_goodbye,
            // Without one, a gateway takes it for version 0.3, and tells it to raise its epoch.
            cluster_time_millis: 1,
            thresholds: self.threshold.into_iter().collect(),
            offers: claims.services.iter().map(create_offer).collect(),
            udp_offer_mask: self.is_udp.into(),
            ..Heartbeat::new(
                claims.clone(),
                self.signer.incarnation.0.into(),
                uptime_millis,
            )
        }
    }

    /// Never 0, which a gateway echoes only in a challenge that no heartbeat asked for.
    pub fn get_uptime_millis(&self) -> u64 {
        self.start.elapsed().as_millis().max(1) as u64
    }

    /// The datagram of `heartbeat`.
    pub fn sign_heartbeat(&self, heartbeat: &Heartbeat) -> Vec<u8> {
        let mut body = encode(heartbeat);
        body.resize(body.len().max(MAX_HEARTBEAT_ACK_LENGTH), 0);
        self.encode_signed(0, Frame::Heartbeat { body: &body })
    }

    /// The header of this backend's datagrams, with the priority token.
    pub fn create_header(&self, lane: u8) -> DatagramHeader {
        DatagramHeader {
            token: self.priority_token,
            ..create_inside_header(lane)
        }
    }

    /// A datagram of `frame` with this backend's trailer.
    pub fn encode_signed(&self, lane: u8, frame: Frame<'_>) -> Vec<u8> {
        encode_datagram(self.create_header(lane), Some(&self.signer), &[frame])
    }

    /// The answer to `frame`, which came from `lane`, if it is a challenge or a SYN.
    pub fn answer_frame(&self, lane: u8, frame: &Frame<'_>) -> Option<Vec<u8>> {
        match *frame {
            Frame::HeartbeatAck { mut body } => {
                let ack = HeartbeatAck::read(&mut body).ok()?;
                (ack.verdict == Verdict::Challenge).then(|| self.encode_heartbeat(ack.nonce, false))
            }
            Frame::Syn { backup, packet, .. } => {
                let syn = Packet::parse(packet).ok()?;
                let option = SessionOption {
                    endpoint_id: self.signer.endpoint_id,
                    ..syn.get_session_option().ok()?
                };
                let header = SegmentHeader {
                    acknowledgment: syn.parse_header().ok()?.sequence + 1,
                    ..create_segment_header(TcpFlags::SYN | TcpFlags::ACK, 0)
                };
                let accept = Frame::Accept {
                    nonce: Nonce(0),
                    address_hash: 0,
                    backup,
                    packet: &encode_packet(syn.tuple.reverse(), option, &header, &[]),
                };
                Some(self.encode_signed(lane, accept))
            }
            _ => None,
        }
    }
}
