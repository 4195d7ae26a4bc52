//! Without a key, or without a flow's session id, a forged frame changes nothing.

use pumice_gateway::{DropReason, Secret, issue_credential};
use pumice_sim::{Connection, SECOND, SERVER, SERVICE};
use pumice_wire::{DenyReason, MacKey, Nonce, RefuseReason, ResetCause, Signer};

use super::*;
use crate::fixtures::*;

/// Injects `frame` without a trailer, and with one that names `end` but has another key.
fn inject_forgeries(
    cluster: &mut TestCluster,
    addresses: (SocketAddr, SocketAddr),
    end: End,
    frame: Frame<'_>,
) {
    let endpoint = cluster.get_endpoint(end.process).unwrap();
    let signer = Signer {
        endpoint_id: endpoint.claims.endpoint_id,
        incarnation: endpoint.stack.get_incarnation(),
        key: MacKey([9; 16]),
    };
    for signer in [None, Some(&signer)] {
        let frames = std::slice::from_ref(&frame);
        cluster.inject(
            0,
            Datagram::from_frames(addresses, Default::default(), signer, frames),
        );
    }
}

#[test]
fn forged_control_frames_with_the_right_session_id_do_not_touch_inside_endpoints() {
    for is_cached in [true, false] {
        let mut cluster = TestCluster::new();
        let [gateway_id] = cluster.add_gateways();
        cluster.add_backend(1);
        let client = cluster.add_client(2);
        cluster.wait_until_ready();
        let connection = cluster.connect(client, SERVICE);
        exchange_all(&mut cluster, &[connection]);
        let gateway = cluster.get_address(gateway_id);
        let session_id = cluster.get_flow(connection.opener).session_id.unwrap();
        let backup = copy_backup(&mut cluster, connection.opener);
        let forged_backup = edit_backup(&backup, |_, record| record[0] ^= 1);
        if !is_cached {
            // The forgeries then arrive ahead of the holder's answer.
            clear_caches(&mut cluster, gateway_id);
            cluster.send(connection.opener, b"request");
            cluster.run_for(600);
        }
        for (end, peer_id) in [(connection.opener, 1), (connection.acceptor, 2)] {
            let address = cluster.get_address(end.process);
            let (backup, peer_id) = (Backup(&forged_backup), EndpointId(peer_id));
            let cause = ResetCause::Denied;
            for frame in [
                Frame::Reset { session_id, cause },
                Frame::Repair {
                    backup,
                    evidence: &[],
                },
            ] {
                inject_forgeries(&mut cluster, (gateway, address), end, frame);
            }
            inject_forgeries(
                &mut cluster,
                (UNKNOWN_ADDRESS, address),
                end,
                Frame::Query { session_id },
            );
            inject_forgeries(
                &mut cluster,
                (address, gateway),
                end,
                Frame::Backup { backup },
            );
            for reason in [DenyReason::Unknown, DenyReason::Closed, DenyReason::Damaged] {
                let denial = Frame::Deny {
                    session_id,
                    peer_id,
                    reason,
                };
                inject_forgeries(&mut cluster, (address, gateway), end, denial);
            }
        }
        cluster.run_for(SECOND);
        assert_no_reset(&cluster);
        assert_eq!(count_bytes_to(&cluster, UNKNOWN_ADDRESS), 0);
        for end in [connection.opener, connection.acceptor] {
            assert_eq!(copy_backup(&mut cluster, end), backup);
        }
        exchange_all(&mut cluster, &[connection]);
    }
}

#[test]
fn off_path_sender_cannot_inject_into_or_reset_a_flow() {
    let mut cluster = TestCluster::new();
    cluster.add_gateways::<1>();
    let inbound = open_inbound_flow(&mut cluster);
    let client = cluster.add_client(2);
    cluster.add_server();
    cluster.wait_until_ready();
    let outbound = cluster.connect(client, SERVER);
    exchange_all(&mut cluster, &[outbound]);
    let ends = [inbound, outbound]
        .map(|Connection { opener, acceptor }| [opener, acceptor])
        .concat();
    let get_streams = |cluster: &TestCluster| -> Vec<_> {
        (ends
            .iter()
            .map(|&end| cluster.get_flow(end).received.clone()))
        .collect()
    };
    let expected_streams = get_streams(&cluster);

    // The sender knows every address, port and sequence number, and all but one bit of the id.
    for &end in &ends {
        for genuine in [
            cluster.craft_next_sent(end),
            cluster.craft_next_delivered(end),
        ] {
            for bit in 0..64 {
                let mut segment = genuine.clone();
                segment.option.session_id.0 ^= 1 << bit;
                cluster.inject(0, segment.build_datagram(b"injected"));
                segment.header.flags = TcpFlags::RST;
                cluster.inject(1000, segment.build_datagram(&[]));
                let (session_id, peer_id) = (segment.option.session_id, segment.option.endpoint_id);
                for frame in [
                    Frame::Reset {
                        session_id,
                        cause: ResetCause::Denied,
                    },
                    Frame::Deny {
                        session_id,
                        peer_id,
                        reason: DenyReason::Unknown,
                    },
                ] {
                    cluster.inject(
                        0,
                        Datagram::from_frame(segment.source, segment.destination, frame),
                    );
                }
            }
        }
    }
    cluster.run_for(SECOND);
    assert_eq!(get_streams(&cluster), expected_streams);
    exchange_all(&mut cluster, &[inbound, outbound]);
}

#[test]
fn stolen_session_id_and_backup_do_not_redirect_a_flow_to_another_address() {
    for is_cached in [true, false] {
        let mut cluster = TestCluster::new();
        let [gateway] = cluster.add_gateways();
        let connection = open_inbound_flow(&mut cluster);
        let backup = copy_backup(&mut cluster, connection.opener);
        let expected_stream = cluster.get_flow(connection.acceptor).received.clone();
        if !is_cached {
            clear_caches(&mut cluster, gateway);
        }
        let mut segment = cluster.craft_next_sent(connection.opener);
        segment.source = UNKNOWN_ADDRESS;
        let SessionOption {
            session_id,
            endpoint_id: peer_id,
        } = segment.option;
        for frame in [
            Frame::Backup {
                backup: Backup(&backup),
            },
            Frame::Packet {
                packet: &segment.build_packet(b"injected"),
            },
            Frame::Deny {
                session_id,
                peer_id,
                reason: DenyReason::Unknown,
            },
        ] {
            cluster.inject(
                0,
                Datagram::from_frame(UNKNOWN_ADDRESS, segment.destination, frame),
            );
        }
        cluster.run_for(SECOND);
        assert_eq!(
            cluster.get_flow(connection.acceptor).received,
            expected_stream
        );
        exchange_all(&mut cluster, &[connection]);
        let leak_count = count_frames(&cluster, |datagram, frame| {
            datagram.destination == UNKNOWN_ADDRESS
                && !matches!(frame, Frame::AddressChallenge { .. })
        });
        assert_eq!(leak_count, 0);
    }
}

#[test]
fn opener_ignores_a_refusal_without_its_nonce() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let gateway = cluster.get_address(gateway);
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    let (opener, device) = (
        cluster.start_connect(device, 0, SERVICE),
        cluster.get_address(device),
    );
    for nonce in (0..1000).map(Nonce) {
        let refusal = Frame::Refuse {
            nonce,
            reason: RefuseReason::NoBackend,
        };
        cluster.inject(100, Datagram::from_frame(gateway, device, refusal));
    }
    cluster.finish_connect(opener);
}

#[test]
fn forged_syns_to_and_from_inside_endpoints_open_nothing() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let gateway = cluster.get_address(gateway);
    let connection = open_inbound_flow(&mut cluster);
    let (backend, server) = (connection.acceptor.process, cluster.add_server());
    let address = cluster.get_address(backend);
    let listening_address = cluster.get_flow(connection.acceptor).tuple.unwrap().source;
    let syn = forge_syn((gateway, address), &craft_syn(listening_address, 1), 100);
    let frame = syn.iter_frames().next().unwrap();
    inject_forgeries(&mut cluster, (gateway, address), connection.acceptor, frame);

    let mut syn = craft_syn(SERVER, 2);
    (syn.tuple.source.ip, syn.option.endpoint_id) = (listening_address.ip, EndpointId(1));
    let packet = syn.build_packet(&[]);
    inject_forgeries(
        &mut cluster,
        (address, gateway),
        connection.acceptor,
        create_open(&packet, 0),
    );
    cluster.run_for(SECOND);
    assert_eq!(
        [backend, server].map(|process| count_flows(&cluster, process)),
        [1, 0]
    );
}

#[test]
fn endpoint_with_a_credential_of_another_cluster_is_never_registered() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let connection = open_inbound_flow(&mut cluster);
    cluster.settings.keys.cluster_secret = Secret([9; 32]);
    let foreign_backends = [1, 2].map(|endpoint_id| cluster.add_backend(endpoint_id));
    cluster.run_for(10 * SECOND);
    assert!(cluster.sum_counters().get_drop(DropReason::Unauthenticated) > 0);
    let controller = &cluster.get_gateway(gateway).unwrap().controller;
    assert_eq!(
        controller
            .inspect()
            .get_status(cluster.read_clock(gateway))
            .endpoint_count,
        1
    );
    open_flows(&mut cluster, connection.opener.process, SERVICE, 20);
    assert_eq!(
        foreign_backends.map(|process| count_flows(&cluster, process)),
        [0, 0]
    );
    exchange_all(&mut cluster, &[connection]);
}

#[test]
fn gossip_and_directory_frames_need_the_peer_key() {
    let mut cluster = TestCluster::new();
    let [gateway, peer] = cluster.add_gateways();
    cluster.add_backend(1);
    cluster.wait_until_ready();
    let addresses = [peer, gateway].map(|process| get_control_address(&cluster, process));
    let mut false_peer = cluster.get_gateway(peer).unwrap().controller.get_info();
    (false_peer.data_address, false_peer.control_address) = (UNKNOWN_ADDRESS, UNKNOWN_ADDRESS);
    let frames = [
        Frame::Gossip { message: b"forged" },
        Frame::PeerStatus {
            advertised_address: None,
            unserved_services: &[],
            gateway: false_peer,
            leased_endpoint_count: 1,
        },
        Frame::DirectoryRequest {
            token: 1,
            requester: UNKNOWN_ADDRESS,
            first_id: EndpointId(0),
        },
    ];
    // Not even a valid credential of an inside endpoint speaks for a gateway.
    let credential = issue_credential(
        &cluster.settings.keys.cluster_secret,
        TestCluster::create_claims(1),
    );
    let signers = [0, 1].map(|endpoint_id| Signer {
        endpoint_id: EndpointId(endpoint_id),
        incarnation: Default::default(),
        key: credential.endpoint_key,
    });
    for signer in [None, Some(&signers[0]), Some(&signers[1])] {
        for frame in frames.chunks(1) {
            cluster.inject(
                0,
                Datagram::from_frames(addresses.into(), Default::default(), signer, frame),
            );
        }
    }
    cluster.run_for(SECOND);
    assert_eq!(
        cluster.sum_counters().get_drop(DropReason::Unauthenticated),
        9
    );
    assert_eq!(count_bytes_to(&cluster, UNKNOWN_ADDRESS), 0);
    cluster.update_gateway(gateway, |gateway, _| {
        assert_eq!(gateway.controller.poll_gossip(), None);
        assert_eq!(gateway.controller.get_gateways().len(), 2);
    });
}
