//! The bytes of each format. Each line of a golden file is a name and a value in hexadecimal.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use pumice_wire::codec::{Field, Padding, encode};
use pumice_wire::*;

use crate::fixture::*;

const FRAMES: &str = include_str!("../../../../golden/v3/frames.txt");
const OLD_FRAMES: &str = concat!(
    include_str!("../../../../golden/v1/frames.txt"),
    include_str!("../../../../golden/v2/frames.txt")
);
const PEER_DATAGRAM: &str = include_str!("../../../../golden/v3/peer-datagram.txt");
const VERSION_1_BACKUPS: &str = include_str!("../../../../golden/v1/backups.txt");
const BACKUPS: &str = include_str!("../../../../golden/v2/backups.txt");

fn find_golden<'a>(file: &'a str, name: &str) -> Option<&'a str> {
    (file.lines()).find_map(|line| line.strip_prefix(name)?.strip_prefix(' '))
}

/// Returns the value that `file` has for `name`, which must equal `actual`.
#[track_caller]
fn read_golden(file: &str, name: &str, actual: &[u8]) -> Vec<u8> {
    assert_eq!(
        Some(hex::encode(actual).as_str()),
        find_golden(file, name),
        "{name}"
    );
    actual.to_vec()
}

/// Encodes `value`, which must also decode.
fn encode_body<T: for<'a> Field<'a> + PartialEq + std::fmt::Debug>(value: T) -> Vec<u8> {
    let bytes = encode(&value);
    assert_eq!(T::read(&mut &bytes[..]), Ok(value));
    bytes
}

#[test]
fn every_frame_type_has_its_bytes() {
    let mut peer = Peer::create_inside(7);
    peer.flags = DatagramFlags::PRIORITY;
    let claims = peer.credential.clone().unwrap().claims;
    let address: SocketAddr = "192.0.2.10:7400".parse().unwrap();
    let ipv6_address: SocketAddr = "[2001:db8::10]:7401".parse().unwrap();
    let (client, service) = (parse_inner("192.0.0.8:40000"), parse_inner(SERVICE));
    let (session_id, nonce) = (
        SessionId(0x1112_1314_1516_1718),
        Nonce(0x2122_2324_2526_2728),
    );
    let (token, list_version) = (0x3132_3334_3536_3738, 0x4142_4344_4546_4748);
    let (backup, padding, endpoint_id) = (Backup(b"opaque"), Padding(6), peer.get_id());
    let tuple = Tuple {
        source: client,
        destination: service,
    };
    let service_row = create_service_row();
    let packet = &create_packet(tuple, TcpFlags::SYN, endpoint_id, session_id, b"data");
    let gateway = GatewayInfo {
        data_address: address,
        control_address: ipv6_address,
        lane_count: 4,
        state: GatewayState::Draining,
    };
    let lease_nonce = LeaseNonce {
        issued_micros: 5,
        tag: 6,
    };
    let key = KeyFingerprint {
        key_id: KeyId(3),
        fingerprint: 4,
    };
    let keys = KeySummary {
        oldest_key_id: KeyId(2),
        sealing_key: key,
    };
    #[rustfmt::skip]
    let (tuple, link_token) = (Packet::parse(packet).unwrap().tuple, LinkToken { endpoint_id: EndpointId(7), secret: 8 });
    let threshold = Threshold {
        service_id: SERVICE_ID,
        kind: FlowHashKind::Source,
        max_draw: compute_draw(1, EndpointId(7)),
    };
    let [group, heartbeat, ack, gateways, hints, key_report] = &[
        encode_body(GroupClaims {
            base: claims.clone(),
            network: address.ip(),
            prefix_length: 31,
        }),
        encode_body(Heartbeat {
            member: Some(GroupMember {
                group_id: EndpointId(6),
                salt: 7,
            }),
            thresholds: [threshold].into_iter().collect(),
            sequence: 4,
            nonce: lease_nonce,
            is_goodbye: true,
            flow_count: 3,
            nonce_credit_millis: 7,
            precedence: Precedence {
                settled_epoch: Some(8),
                moved_at_millis: 9,
                is_leased: true,
            },
            cluster_keys: Some(keys),
            offers: [ServiceOffer {
                payload_kibibytes: (5, 6),
                response_times: Some(pumice_wire::ResponseTimes { bit_lengths: 0x78 }),
                service_id: ServiceId::from_name("Web"),
                port: 8080,
                weight: 100,
                is_healthy: true,
                flow_count: 2,
            }]
            .into_iter()
            .collect(),
            key_usages: [KeyUsage {
                key_id: KeyId(2),
                backup_count: 9,
            }]
            .into_iter()
            .collect(),
            ..Heartbeat::new(claims.clone(), 1, 2)
        }),
        encode_body(HeartbeatAck {
            host_failure_count: 0,
            may_have_confirmed_records: false,
            logs_flow_ends: false,
            flags: 0,
            zone: Default::default(),
            min_epoch: 0,
            is_order_unknown: false,
            is_original: false,
            leased_count: 0,
            verdict: Verdict::RaiseCounter,
            nonce: lease_nonce,
            echoed_uptime_millis: 2,
            known_counter: 3,
            cluster_time_millis: 0,
            period_millis: 1000,
            keys,
            observed_address: address,
            unknown_service_mask: 2,
            list_version,
            gateway,
        }),
        encode_body(gateway),
        encode_body(DirectoryEntry {
            endpoint_id,
            hint: Some(EndpointHint {
                member: None,
                secret_fingerprint: 9,
                claims,
                incarnation: Incarnation(8),
                address,
            }),
            former_incarnations: [Incarnation(7)].into_iter().collect(),
        }),
        encode_body(KeyReport {
            data_address: address,
            process_id: 9,
            uptime_millis: 1,
            sealing_key_id: KeyId(2),
            keys: [key].into_iter().collect(),
            secrets: [10, 11].into(),
            is_confirmed: true,
            is_settled: true,
            old_backup_count: 5,
            reported_count: 6,
            unreported_count: 1,
            unreported_ids: [endpoint_id].into_iter().collect(),
            old_credential_ids: [endpoint_id].into_iter().collect(),
            leased_count: 7,
            min_silence_millis: 8,
            coverage_start_millis: Default::default(),
        }),
    ];
    let address_counter = AddressCounter(3);
    let claim = AddressClaim {
        session_id,
        holder_id: endpoint_id,
        address_counter,
        cookie: token,
    };
    let device_key = pumice_wire::DeviceKey::from_seed([1; 32]);
    let signature = device_key.sign_claim(nonce, &claim);
    let binding = pumice_wire::DeviceBinding {
        commitment: device_key.compute_commitment(nonce),
        network: pumice_wire::NetworkId::from_ip(address.ip()),
    };
    let origin = Some(Origin {
        client,
        service,
        underlay: address,
    });
    let version = ConfigVersion {
        generation: 2,
        digest: token,
    };
    let summary = encode(&ConfigSummary {
        sender: address,
        version,
        is_provisional: false,
        hears_all_holders: true,
        suffix: Default::default(),
    });
    let extended_summary = encode_body(ConfigSummary {
        suffix: codec::Suffix(SummarySuffix {
            awaited_ids: [3].into_iter().collect(),
            copy_state: codec::Suffix(CopyState {
                is_discovering: true,
                stopped_at_millis: 0x0102,
                is_saved: false,
                accepted_version: ConfigVersion {
                    generation: 1,
                    digest: 9,
                },
                knows_members: true,
                missing_address: Some(ipv6_address),
                omits_receiver: codec::Suffix(false),
            }),
        }),
        ..Field::read(&mut &summary[..]).unwrap()
    });
    let extended_heartbeat = encode_body(Heartbeat {
        zone_changed_at_millis: 5,
        udp_offer_mask: 1,
        mapping_count: 6,
        max_period_millis: 8000,
        ..Field::read(&mut &heartbeat[..]).unwrap()
    });
    let extended_ack = encode_body(HeartbeatAck {
        flags: HeartbeatAck::MARKS_FAIL_OPEN,
        ..Field::read(&mut &ack[..]).unwrap()
    });
    let flow = pumice_wire::FlowKey {
        protocol: pumice_wire::Protocol::Udp,
        tuple,
    };
    let udp_packet = pumice_wire::build_datagram_packet(&flow, b"query");
    let flow_offer = pumice_wire::FlowOffer {
        port: 5684,
        idle_seconds: 300,
        threshold: pumice_wire::Threshold {
            service_id: pumice_wire::ServiceId(5),
            kind: pumice_wire::FlowHashKind::Tuple,
            max_draw: 1000,
        },
        quota: Some(pumice_wire::SourceQuota {
            source_key: 6,
            max_count: 2,
        }),
    };
    let udp_token = pumice_wire::LinkToken {
        endpoint_id,
        secret: token,
    };
    let held_flow = encode_body(pumice_wire::HeldFlow {
        handle: pumice_wire::FlowHandle {
            section: Default::default(),
            key: flow,
            serial: 5,
        },
        inner_tuple: tuple,
        outer_tuple: tuple.reverse(),
        is_opener: true,
        is_closing: false,
        idle_millis: Some(9),
        backup: backup.0.try_into().unwrap(),
    });
    #[rustfmt::skip]
    let frames = [
        Frame::Packet { packet },
        Frame::Open { retransmission_count: 2, cookie: token, padding, packet },
        Frame::Syn { quota: Some(SourceQuota { source_key: 5, max_count: 100 }), attempt: 3, is_validated: true, port_range: (1024, 65535), origin, backup, packet },
        Frame::Accept { nonce, address_hash: hash_underlay_address(address), backup, packet },
        Frame::Reject { reason: RejectReason::Overloaded, attempt: 3, is_validated: true, free_port: 2000, backup, packet },
        Frame::Refuse { nonce, reason: RefuseReason::OwnService },
        Frame::Cookie { nonce, cookie: token },
        Frame::Query { session_id },
        Frame::Backup { backup },
        Frame::Deny { session_id, peer_id: endpoint_id, reason: DenyReason::Damaged },
        Frame::Reset { session_id, cause: ResetCause::BackupLost },
        Frame::Unreachable { session_id },
        Frame::Reseal { backup },
        Frame::Repair { backup, evidence: &[] },
        Frame::Probe { token, padding },
        Frame::ProbeReply { token, list_version },
        Frame::ListRequest { token, offset: 2, padding },
        Frame::List { token, list_version, total_count: 3, offset: 2, entries: gateways },
        Frame::Heartbeat { body: heartbeat },
        Frame::HeartbeatAck { body: ack },
        Frame::Gossip { message: b"swim" },
        Frame::Relay { source: address, datagram: b"datagram" },
        Frame::PeerStatus { gateway, leased_endpoint_count: 5, advertised_address: Some(ipv6_address), unserved_services: &[0, 0, 0, 0, 0, 0, 0, 80, 1] },
        Frame::DirectoryRequest { token, requester: address, first_id: endpoint_id },
        Frame::DirectoryPage { token, first_id: endpoint_id, next_id: EndpointId(9), is_continued: true, entries: hints },
        Frame::PeerSummary { data_address: address, summary: b"{}" },
        Frame::KeyReport { body: key_report },
        Frame::Queued { session_id, wait_millis: 300 },
        Frame::AddressChallenge { session_id, segment_counter: AddressCounter(1), record_counter: address_counter, cookie: token, needs_signature: Default::default() },
        Frame::AddressProof { claim, tag: nonce.compute_proof_tag(&claim), address: Some(address), backup, signature: &[] },
        Frame::NatRefresh {},
        Frame::NatKeepalive { address_hash: hash_underlay_address(address), lapse_counter: 5, holder_ids: &[0, 0, 0, 7] },
        Frame::PathFailure { gateway: address, backup },
        Frame::SecretCheck { token },
        Frame::SecretMismatch { token, has_endpoints: true, retirement_tag: Default::default() },
        Frame::Enroll { request: EnrollmentRequest { public_key: [1; 32], tag: [2; 16] }, padding, claims: group },
        Frame::Enrolled { answer: &[3; 105] },
        Frame::Plain { token: link_token, packet },
        Frame::PlainSyn { offer: PlainOffer { attempt: 1, port: 8080, threshold, quota: None }, packet },
        Frame::PlainReject { reason: RejectReason::NotListening, attempt: 1, packet },
        Frame::PlainQuery { lookup_id: token, segment: SegmentSummary { tuple, sequence: 1, acknowledgment: Some(2) } },
        Frame::PlainAnswer { lookup_id: token, claim: SegmentClaim::Uncertain },
        Frame::PlainReturn { token: link_token, packet },
        Frame::PlainError { error: IcmpError { tuple, sequence: 1, mtu: Some(1400) } },
        Frame::PlainGrant { nonce, public_ip: tuple.source.ip, port_range: (1024, 2047) },
        Frame::DirectoryDigest { process_id: 9, digest: token, history_wait_millis: 120_000, partial_hashes: &[] },
        Frame::PlainRelay { packet },
        Frame::SilentBackends { process_id: 9, bounds: &[0, 0, 0, 7, 0, 1, 0, 0, 0, 0, 0, 0] },
        Frame::TaggedDeny { session_id, peer_id: endpoint_id, nonce_tag: nonce.get_tag(), is_closed: true },
        Frame::SynReceipt { session_id, is_dropped: true },
        Frame::ListWatch { token: 7, list_version },
        Frame::PartiallyReachableEndpoints { data_address: address, endpoint_ids: &[0, 0, 0, 7] },
        Frame::SilentSockets { token, sockets: &[1, 2, 3] },
        Frame::Redirect { session_id, gateway: address },
        Frame::CookieReject { reason: RejectReason::NotListening, attempt: 1, cookie: 0x0102_0304, packet },
        Frame::CookieSyn { offer: PlainOffer { attempt: 2, port: 8080, threshold, quota: None }, cookie: 0x0102_0304, packet },
        Frame::PlainDeadline { deadline_millis: 0x0102 },
        Frame::ConfigSummary { body: &summary },
        Frame::ConfigOffer { gateway: address, replaced_version: version },
        Frame::ConfigRequest { token, gateway: address, first_index: 16 },
        Frame::ConfigPage { header: PageHeader { token, copy_id: 9, index: 16, page_count: 17 }, bytes: &[1, 2, 3] },
        Frame::Binding { session_id, binding },
        Frame::PortProof { tag: nonce.compute_port_tag(session_id, address_counter, SequenceNumber(0x0102_0304)) },
        Frame::PortChange { sequence: 0x0102_0304, backup },
        Frame::AddressChallenge { session_id, segment_counter: AddressCounter(1), record_counter: address_counter, cookie: token, needs_signature: pumice_wire::codec::Suffix(true) },
        Frame::AddressProof { claim, tag: nonce.compute_proof_tag(&claim), address: None, backup, signature: &encode_body(signature) },
        Frame::Repair { backup, evidence: &encode_body((binding.network, (claim, signature))) },
        Frame::ServiceDigests { process_id: 9, services: &encode_body(((threshold.service_id, token), (0u8, ((1u32 << 16, 0u32), 60_000u32)))) },
        Frame::SuspectedEndpoints { suspicions: &encode_body((endpoint_id, (0x0102_0304u32, 1000u64))) },
        Frame::FormerGateways { addresses: &encode_body((address, ipv6_address)) },
        Frame::Evictions {
            header: EvictionHeader { sender: address, zone: ZoneId::from_name("A"), cluster_time_millis: 1, digest: token, log_end: LogPosition { process_id: 2, sequence: 3 }, received: LogPosition { process_id: 4, sequence: 5 }, page_end: 3 },
            entries: &[EvictionTarget::Endpoint(endpoint_id), EvictionTarget::Gateway(address), EvictionTarget::Zone(ZoneId(6))].map(|target| encode_body(Eviction { target, ordered_at_millis: 8, min_epoch: 7 })).concat(),
        },
        Frame::Part { header: pumice_wire::PartHeader { frame_id: 9, frame_type: 151, offset: 700, is_last: true }, bytes: &[1, 2, 3] },
        Frame::DatagramForward { token: udp_token, info: pumice_wire::PacketInfo { fragment_length: 1500, is_internal: true }, packet: &udp_packet },
        Frame::DatagramDirect { token: udp_token, offer: pumice_wire::DirectOffer { port: 53, reply_seconds: 5 }, info: Default::default(), packet: &udp_packet },
        Frame::DatagramRelay { inside_ip: Some(tuple.source.ip), info: Default::default(), packet: &udp_packet },
        Frame::MappingRequest { flow },
        Frame::MappingAnswer { flow, grant: Some(pumice_wire::PortGrant { public_ip: tuple.source.ip, port_range: (1024, 2047), generation: 3, cache_seconds: 60 }) },
        Frame::MappingRevoked { flow, generation: 4 },
        Frame::DatagramQuery { lookup_id: 9, tuple, service_id: flow_offer.threshold.service_id, offer: Some(flow_offer) },
        Frame::DatagramAnswer { lookup_id: 9, tuple, state: pumice_wire::RecordState::Provisional, reservation: 7 },
        Frame::DatagramOpen { tuple, reservation: 7, is_complete: true },
        Frame::DatagramYield { tuple, reservation: 7 },
        Frame::DatagramRecheck { tuple, offer: flow_offer },
        Frame::DatagramHeld { token: udp_token, return_count: 1, service_id: flow_offer.threshold.service_id, info: Default::default(), packet: &udp_packet },
        Frame::History { process_id: 9, digest: token, wait_millis: 60_000, process_id_sum: 7, lost_id_sum: 6 },
        Frame::ServiceRequest { gateway: address, sequence: 3 },
        Frame::ServicePage { range: (3, 5), rows: &encode_body((service_row, ServiceRow { service_id: ServiceId(2), ..Default::default() })) },
        Frame::DatagramIdentified { token: udp_token, return_count: 1, offer: pumice_wire::ConnectionOffer { service_id: flow_offer.threshold.service_id, idle_seconds: 300, id: Some([7; 16]), is_unclaimed: true }, info: Default::default(), packet: &udp_packet },
        Frame::ConnectionQuery { lookup_id: 9, tuple, service_id: flow_offer.threshold.service_id, id: [7; 16] },
        Frame::CurrentRoute { session_id, entry_ids: &encode_body((token, 9u64)) },
        Frame::FlowRequest { token, gateway: address, filter: pumice_wire::FlowFilter { ip_range: Some((tuple.source.ip, tuple.destination.ip)), port: Some(80), endpoint_id: Some(endpoint_id) }, cursor: Default::default() },
        Frame::FlowClose { token, gateway: address, handles: &encode_body(pumice_wire::FlowHandle { section: pumice_wire::FlowSection::Mappings, key: flow, serial: 0 }) },
        Frame::FlowPage {
            token,
            next_cursor: Some(pumice_wire::FlowCursor { section: pumice_wire::FlowSection::Records, rank: 7, key: Some(flow) }),
            entries: &held_flow,
        },
        Frame::PeerTrace { token, body: &[1, 2, 3] },
        Frame::FlowEnded { cause: pumice_wire::EndCause::TimedOut, usage: Some(pumice_wire::FlowUsage { duration_ms: 1, opener_bytes: 2, acceptor_bytes: 3 }), flow: &held_flow },
        Frame::FailOpen {},
        Frame::PartiallyReachableOffers { data_address: address, offers: &encode_body(((SERVICE_ID, true), (endpoint_id, 100u16))) },
        Frame::ConnectionRecheck { tuple, service_id: SERVICE_ID, id: [7; 16], age_micros: 9 },
        Frame::ConnectionVerdict { service_id: SERVICE_ID, id: [7; 16], is_owner: true },
        Frame::Heartbeat { body: &extended_heartbeat },
        Frame::HeartbeatAck { body: &extended_ack },
        Frame::ConfigSummary { body: &extended_summary },
        Frame::ConfigSummary { body: &[&extended_summary[..], &encode_body(codec::Suffix(true))].concat() },
        Frame::List { token, list_version, total_count: 1, offset: 0, entries: &[gateways, &encode_body(pumice_wire::ListSignature::sign_list(&pumice_gateway::Secret([1; 32]).derive_list_seed(), list_version, gateways))[..]].concat() },
        Frame::Heartbeat { body: &encode_body(Heartbeat { reads_service_tags: true, ..Field::read(&mut &heartbeat[..]).unwrap() }) },
        Frame::DatagramDirect { token: udp_token.with_service_tag(pumice_wire::DirectOffer::compute_service_tag(SERVICE_ID)), offer: pumice_wire::DirectOffer { port: 53, reply_seconds: 5 }, info: Default::default(), packet: &udp_packet },
    ];
    let mut text = String::new();
    for frame in &frames {
        let name = format!("type-{}", frame.get_type());
        let bytes = peer.encode(std::slice::from_ref(frame));
        text += &format!("{name} {}\n", hex::encode(&bytes));
        let datagram = Datagram::parse(&bytes).unwrap();
        assert!(datagram.iter_frames().eq([Ok(frame.clone())]), "{name}");
        let key = peer.credential.as_ref().unwrap().endpoint_key;
        assert!(key.verify(&datagram) || !frame.requires_authentication());
    }
    // The line of a deleted frame type stays in the file.
    let deleted_types = [54, 60, 61, 62, 75, 82, 83, 84, 85, 86, 94, 95];
    let is_current = |line: &&str| {
        let datagram = hex::decode(line.split_once(' ').unwrap().1).unwrap();
        !deleted_types.contains(&datagram[8])
    };
    assert!(
        text.lines().eq(FRAMES.lines().filter(is_current)),
        "frames.txt differs from:\n{text}"
    );
    let is_known =
        |&frame_type: &u8| Frame::parse(frame_type, &[]) != Err(ParseError::UnknownFrame);
    assert_eq!(
        BTreeSet::from_iter(frames.iter().map(Frame::get_type)),
        BTreeSet::from_iter((0..=u8::MAX).filter(is_known)),
        "each frame type needs a golden datagram"
    );
}

fn create_service_row() -> ServiceRow {
    let service_id = ServiceId::from_name("web");
    ServiceRow {
        service_id,
        offer: Some(ServiceOffer {
            service_id,
            port: 80,
            weight: 100,
            is_healthy: true,
            flow_count: 3,
            payload_kibibytes: (4, 5),
            response_times: None,
        }),
        max_draws: (Some(0xffff), None),
        is_udp: true,
    }
}

#[test]
fn service_table_has_its_digest_and_extension_bytes() {
    let mut table = ServiceTable::default();
    table.set_row(create_service_row());
    let claims = Peer::create_inside(7).credential.unwrap().claims;
    let heartbeat = Heartbeat {
        service_table: table.get_version(),
        ..Heartbeat::new(claims, 1, 2)
    };
    let text = hex::encode(encode_body(heartbeat));
    assert_eq!(
        &text[text.len() - 36..],
        "0d100000000000000001e6e7269ceaa71ae0"
    );
}

#[test]
fn closed_claim_is_a_denial_with_one_more_byte() {
    assert_eq!(encode_body(SegmentClaim::Denied), [0]);
    assert_eq!(encode_body(SegmentClaim::Closed), [0, 1]);
}

#[test]
fn older_datagrams_are_counted_and_not_answered() {
    let (mut gateway, _) = Gateway::with_backend(|_| {});
    for line in OLD_FRAMES.lines() {
        let datagram = hex::decode(line.split_once(' ').unwrap().1).unwrap();
        (gateway.worker).handle_datagram(gateway.now, get_underlay(7), &datagram);
    }
    assert!(Output::take(gateway.worker.flush(gateway.now)).0.is_empty());
    assert_eq!(
        gateway.get_drop(pumice_gateway::DropReason::UnsupportedVersion),
        OLD_FRAMES.lines().count() as u64
    );
}

#[test]
fn cold_gateway_recovers_each_kind_of_flow_from_its_backup() {
    let (device, server) = (Peer::create_device(), Peer::create_server());
    let (backend, client) = (Peer::create_inside(1), Peer::create_inside(2));
    let start_gateway = || {
        let (mut gateway, _) = Gateway::with_backend(|_| {});
        gateway.register(&mut Peer {
            weight: 0,
            ..client.clone()
        });
        gateway
    };
    let mut text = String::new();
    for (name, opener, destination, acceptor, holder) in [
        ("inbound", &device, SERVICE, &backend, &backend),
        ("inbound-ipv6", &device, SERVICE_IPV6, &backend, &backend),
        ("outbound", &client, SERVER, &server, &client),
        ("internal", &client, SERVICE, &backend, &backend),
    ] {
        let flow = start_gateway().open_flow(opener, 40_000, destination, acceptor);
        let [sent, forwarded] =
            [("sent", &flow.request[0]), ("forwarded", &flow.request[1])].map(|(part, actual)| {
                read_golden(VERSION_1_BACKUPS, &format!("{name}-{part}"), actual)
            });
        let old_backups = [VERSION_1_BACKUPS, BACKUPS].map(|file| {
            hex::decode(find_golden(file, &format!("{name}-backup")).unwrap()).unwrap()
        });
        text += &format!("{name}-derived-backup {}\n", hex::encode(&flow.backup));
        for backup in old_backups.into_iter().chain([flow.backup]) {
            let mut gateway = start_gateway();
            gateway.send_packet(opener, &sent);
            assert_eq!(
                (gateway.send_backup(holder, &backup)).get_only_frame(acceptor),
                Frame::Packet { packet: &forwarded }
            );
        }
    }
    assert!(BACKUPS.ends_with(&text), "backups.txt lacks:\n{text}");
}

#[test]
fn gateways_derive_the_same_peer_key_and_fingerprints() {
    let (mut sender, mut receiver) = (Gateway::new(10, |_| {}), Gateway::new(20, |_| {}));
    sender.controller.send_gossip(get_underlay(21), b"swim");
    let (_, datagram) = &Output::take(sender.controller.flush(sender.now)).0[0];
    let datagram = read_golden(PEER_DATAGRAM, "peer-datagram", datagram);
    receiver.send_control(get_underlay(11), &datagram);
    assert_eq!(receiver.controller.poll_gossip().unwrap().1, b"swim");
    let fingerprint = create_settings().keys.iter_fingerprints().next().unwrap();
    read_golden(VERSION_1_BACKUPS, "fingerprint", &encode(&fingerprint));
}

#[test]
fn heartbeat_with_full_lists_fits_the_smallest_path_mtu() {
    let datagram = hex::decode(find_golden(FRAMES, "type-19").unwrap()).unwrap();
    let mut body = &datagram[11..datagram.len() - pumice_wire::TRAILER_LENGTH];
    let overhead = datagram.len() - body.len();
    let mut heartbeat = Heartbeat::read(&mut body).unwrap();
    macro_rules! fill_lists {
        ($($list:expr),*) => { $(while $list.try_push($list[0]).is_ok() {})* };
    }
    fill_lists!(
        heartbeat.claims.services,
        heartbeat.offers,
        heartbeat.thresholds
    );
    heartbeat.cluster_keys = None;
    heartbeat.key_usages = [heartbeat.key_usages[0]; MAX_KEY_COUNTS]
        .into_iter()
        .collect();
    heartbeat.key_counts = [(BackupKey::new(DERIVED_KEY_ID, [1; 2]), 1); MAX_KEY_COUNTS].into();
    let count = RetiredCount {
        id: 1,
        flow_count: 1,
    };
    heartbeat.config = Some(ConfigReport {
        flow_counts: [count; MAX_RETIRED_COUNTS].into(),
        ..ConfigReport::default()
    });
    (heartbeat.cluster_time_millis, heartbeat.takeover_count) = (1, 1);
    (heartbeat.watch_period_millis, heartbeat.max_period_millis) = (1, 1);
    (
        heartbeat.zone_changed_at_millis,
        heartbeat.reads_service_tags,
    ) = (1, true);
    (heartbeat.udp_offer_mask, heartbeat.mapping_count) = (1, 1);
    let ip = std::net::Ipv6Addr::LOCALHOST.into();
    let egress_use = pumice_wire::EgressUse {
        public_ip: ip,
        server: pumice_wire::InnerAddress { ip, port: 1 },
        flow_count: 1,
        max_port_count: 1,
        refusal_count: 1,
    };
    heartbeat.egress_uses = [egress_use; pumice_wire::MAX_EGRESS_USES].into();
    assert_eq!(
        Heartbeat::read(&mut &*encode(&heartbeat)).as_ref(),
        Ok(&heartbeat)
    );
    heartbeat.shrink_to_fit();
    // An IPv6 header and a UDP header take 48 bytes.
    let length = 48 + overhead + encode(&heartbeat).len();
    assert!(length <= 1280, "length = {length}");
    let sender = Heartbeat {
        member: heartbeat.member,
        ..Heartbeat::new(heartbeat.claims, 0, 0)
    };
    let page_length = FRAME_HEADER_LENGTH + 20 + CONFIG_PAGE_LENGTH;
    assert!(48 + overhead + encode(&sender).len() + page_length <= 1280);
}

#[test]
fn optional_heartbeat_fields_follow_the_required_ones() {
    let datagram = hex::decode(find_golden(FRAMES, "type-19").unwrap()).unwrap();
    let old_body = &datagram[11..datagram.len() - pumice_wire::TRAILER_LENGTH];
    let mut heartbeat = Heartbeat::read(&mut &old_body[..]).unwrap();
    for padding_length in 0..=12 {
        let body = [old_body, &vec![0; padding_length]].concat();
        assert_eq!(Heartbeat::read(&mut &body[..]).as_ref(), Ok(&heartbeat));
    }
    heartbeat.socket_identity = 0x0102_0304_0506_0708;
    heartbeat.answering_gateway_count = 9;
    let body = [old_body, &[1, 2, 3, 4, 5, 6, 7, 8, 9]].concat();
    assert_eq!(Heartbeat::read(&mut &body[..]).as_ref(), Ok(&heartbeat));
    heartbeat.max_leased_count = 0x0a0b_0c0d;
    let body = [&body[..], &[10, 11, 12, 13]].concat();
    assert_eq!(encode(&heartbeat), [&body[..], &[0; 33]].concat());
    assert_eq!(Heartbeat::read(&mut &body[..]), Ok(heartbeat));
}

#[test]
fn cluster_time_and_takeover_count_have_their_extension_bytes() {
    let [heartbeat_body, ack_body] = ["type-19", "type-20"].map(|name| {
        let datagram = hex::decode(find_golden(FRAMES, name).unwrap()).unwrap();
        datagram[11..datagram.len() - pumice_wire::TRAILER_LENGTH].to_vec()
    });
    let mut heartbeat = Heartbeat::read(&mut &heartbeat_body[..]).unwrap();
    let mut ack = HeartbeatAck::read(&mut &ack_body[..]).unwrap();
    (heartbeat.cluster_time_millis, heartbeat.takeover_count) = (0x0a0b, 0x0c);
    ack.cluster_time_millis = 0x0a0b;
    assert!(hex::encode(encode(&heartbeat)).ends_with("01080000000000000a0b0208000000000000000c"));
    assert!(hex::encode(encode(&ack)).ends_with("01080000000000000a0b"));
}
