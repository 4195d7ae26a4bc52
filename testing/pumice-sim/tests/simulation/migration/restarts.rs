//! Agents that continue the flows of a killed process, as the TUN agent does.

use std::net::SocketAddr;

use pumice_agent::{Agent, AgentConfig, FlowId, Identity, NoticeKind, SavedFlow, SavedPhase};
use pumice_sim::{ANYCAST, Datagram, End};
use pumice_wire::{Backup, Instant, SegmentHeader, TcpFlags};

use super::*;

/// An agent without a transport, which the test drives beside the cluster.
struct Successor {
    agent: Agent,
    address: SocketAddr,
    flow: FlowId,
    /// The header of the predecessor's next segment.
    header: SegmentHeader,
    /// What the flow sends again when the agent asks for it.
    payload: &'static [u8],
    clock_offset: Micros,
}

impl Successor {
    /// Replaces the process of `end`, whose flow is idle. Its nonce is lost unless `keeps_nonce`.
    fn start(
        cluster: &mut TestCluster,
        end: End,
        keeps_nonce: bool,
        configure: impl FnOnce(&mut AgentConfig),
    ) -> Self {
        Self::start_with_identity(cluster, end, keeps_nonce, |config, _| configure(config))
    }

    fn start_with_identity(
        cluster: &mut TestCluster,
        end: End,
        keeps_nonce: bool,
        configure: impl FnOnce(&mut AgentConfig, &mut Identity),
    ) -> Self {
        let (address, now) = (
            cluster.get_address(end.process),
            cluster.read_clock(end.process),
        );
        let old = cluster.get_endpoint(end.process).unwrap().stack.get_agent();
        let id = cluster.get_flow(end).flow;
        let info = old.get_flow_info(id).unwrap();
        let packets = (cluster.network.sent.iter()).flat_map(|(_, sent)| sent.iter_packets());
        let packet = packets
            .filter(|packet| packet.tuple == info.tuple)
            .last()
            .unwrap();
        let mut header = packet.parse_header().unwrap();
        (header.sequence, header.flags) =
            (header.get_end_sequence(packet.payload.len()), TcpFlags::ACK);
        let mut identity = Identity {
            incarnation: old.get_incarnation(),
            wall_clock_start_millis: cluster.wall_clock_millis,
            order: old.get_saved_order(),
            start_time: now - std::time::Duration::from_micros(cluster.now()),
        };
        let mut config = old.get_config().clone();
        configure(&mut config, &mut identity);
        let mut agent = Agent::resume(config, [7; 32], identity, now);
        let saved = SavedFlow {
            tuple: info.tuple,
            session_id: info.session_id.unwrap(),
            peer_id: info.peer_id,
            is_opener: info.peer_id.is_inside(),
            flow_key: 0,
            window_scale: 0,
            phase: SavedPhase::Established,
            backup: Backup(old.get_backup(id)),
            migration_key: old.get_migration_key(id).filter(|_| keeps_nonce),
            device_seed: old.get_device_seed(id).filter(|_| keeps_nonce),
            device_binding: old.get_device_binding(id),
        };
        let flow = agent.restore_flow(now, saved).unwrap();
        agent.restore_sequences(flow, header.sequence, header.acknowledgment);
        cluster.kill(end.process);
        (cluster.network).add_filter(FilterAction::Hold, move |sent| sent.destination == address);
        Self {
            agent,
            address,
            flow,
            header,
            payload: &[],
            clock_offset: now.as_micros() - cluster.now(),
        }
    }

    fn read_clock(&self, cluster: &TestCluster) -> Instant {
        Instant::from_micros(cluster.now() + self.clock_offset)
    }

    fn send_payload(&mut self, cluster: &TestCluster) {
        let now = self.read_clock(cluster);
        (self.agent).send_segment(now, self.flow, &self.header, [self.payload, &[]]);
    }

    /// Runs both for `duration`, and returns the datagrams of this agent.
    fn run_for(&mut self, cluster: &mut TestCluster, duration: Micros) -> Vec<Datagram> {
        let mut sent = Vec::new();
        for _ in 0..duration / LATENCY {
            let now = self.read_clock(cluster);
            for datagram in std::mem::take(&mut cluster.network.held) {
                (self.agent).handle_datagram(now, datagram.source, &datagram.bytes, &mut |_| {});
            }
            self.agent.handle_timeout(now);
            while let Some(notice) = self.agent.poll_notice() {
                assert_eq!(notice.kind, NoticeKind::Resend);
                self.send_payload(cluster);
            }
            self.agent.flush(|transmits| {
                for transmit in transmits {
                    sent.push(Datagram::new(
                        self.address,
                        transmit.destination,
                        transmit.bytes,
                    ));
                    let mut datagram = sent[sent.len() - 1].clone();
                    if datagram.destination == ANYCAST {
                        datagram.destination = cluster.get_address(cluster.list_gateways()[0]);
                    }
                    cluster.inject(LATENCY, datagram);
                }
            });
            cluster.run_for(LATENCY);
        }
        sent
    }
}

#[test]
fn restarted_device_keeps_its_nat_mapping_open() {
    // Flows of version 0.1.0 have no nonce.
    for (is_address_late, keeps_nonce) in [(true, true), (false, false)] {
        let (mut cluster, [_]) = create_cluster();
        let connection = open_inbound_flow(&mut cluster);
        let mut device = Successor::start(&mut cluster, connection.opener, keeps_nonce, |_| {});
        device.run_for(&mut cluster, Micros::from(is_address_late) * SECOND);
        // Gateways see another address than this one.
        let (now, private_address) = (device.read_clock(&cluster), ([192, 168, 0, 2], 7000));
        device.agent.set_local_address(now, private_address.into());
        device.run_for(&mut cluster, 5 * SECOND);
        for _ in 0..4 {
            let sent = device.run_for(&mut cluster, 29 * SECOND);
            let mut frames = sent.iter().flat_map(Datagram::iter_frames);
            assert!(
                frames.any(|frame| matches!(frame, Frame::NatKeepalive { .. })),
                "is_address_late={is_address_late}"
            );
        }
    }
}

#[test]
fn restarted_device_watches_the_list_before_its_second_keepalive() {
    for address_delay in [0, SECOND / 10, SECOND] {
        let (mut cluster, [_, _]) = create_cluster();
        let connection = open_inbound_flow(&mut cluster);
        let mut device = Successor::start(&mut cluster, connection.opener, true, |_| {});
        let mut sent = device.run_for(&mut cluster, address_delay);
        let (now, private_address) = (device.read_clock(&cluster), ([192, 168, 0, 2], 7000));
        device.agent.set_local_address(now, private_address.into());
        sent.extend(device.run_for(&mut cluster, 2 * SECOND));
        let mut frames = sent.iter().flat_map(Datagram::iter_frames);
        assert!(
            frames.any(|frame| matches!(frame, Frame::ListWatch { .. })),
            "address_delay = {address_delay}"
        );
    }
}

#[test]
fn restarted_backend_finds_the_only_gateway_that_passes_the_nat() {
    for kind in [NatKind::PortRestricted, NatKind::Symmetric] {
        let (mut cluster, _) = create_cluster::<40>();
        let connection = open_translated_flows(&mut cluster, kind, 1)[0];
        cluster.run_for(40 * SECOND);
        let mut backend = Successor::start(&mut cluster, connection.acceptor, false, |_| {});
        backend.run_for(&mut cluster, 2 * SECOND);
        backend.payload = b"push";
        backend.send_payload(&cluster);
        backend.run_for(&mut cluster, 2 * SECOND);
        assert!(
            cluster
                .get_flow(connection.opener)
                .received
                .ends_with(b"push"),
            "{kind:?}"
        );
    }
}

/// Returns whether a push arrives within 2 s of the death of the idle device's gateway, 70 s after the backend's
/// restart. If `has_pushed`, the backend has used the flow since that restart.
fn push_after_restart_and_gateway_death(has_pushed: bool) -> bool {
    let (mut cluster, []) = create_cluster();
    cluster.gateway_config.wakes_from_peer_address = true;
    cluster.add_gateways::<3>();
    let connection = open_translated_flows(&mut cluster, NatKind::PortRestricted, 1)[0];
    cluster.run_for(35 * SECOND);
    let mut backend = Successor::start(&mut cluster, connection.acceptor, false, |_| {});
    let push = |backend: &mut Successor, cluster: &mut TestCluster, payload: &'static [u8]| {
        backend.payload = payload;
        backend.send_payload(cluster);
        backend.run_for(cluster, 2 * SECOND);
        backend.header.sequence += payload.len() as u32;
        (cluster.get_flow(connection.opener).received).ends_with(payload)
    };
    backend.run_for(&mut cluster, 2 * SECOND);
    assert!(!has_pushed || push(&mut backend, &mut cluster, b"first"));
    backend.run_for(&mut cluster, 70 * SECOND);
    // The next keepalive, which would open the NAT for a survivor, is then far away.
    cluster.network.sent.clear();
    while count_frames(&cluster, |_, frame| {
        matches!(frame, Frame::NatKeepalive { .. })
    }) < 2
    {
        backend.run_for(&mut cluster, SECOND / 10);
    }
    backend.run_for(&mut cluster, SECOND / 10);
    let gateway = cluster.find_gateway(connection.opener).unwrap();
    cluster.kill(gateway);
    push(&mut backend, &mut cluster, b"second")
}

#[test]
#[should_panic(expected = "no survivor has woken the device")]
fn known_issue_backend_that_restarted_before_a_gateways_death_wakes_its_devices() {
    assert!(push_after_restart_and_gateway_death(true));
    assert!(
        push_after_restart_and_gateway_death(false),
        "no survivor has woken the device"
    );
}

#[test]
fn device_that_restarts_with_another_anycast_setting_is_answered_from_the_address_it_uses() {
    for (was_routed, has_backup) in [(true, true), (false, true), (false, false)] {
        let (mut cluster, [gateway]) = create_cluster();
        Router::install(&mut cluster, gateway);
        cluster.agent_config.anycast = was_routed.then_some(ANYCAST);
        let connection = open_inbound_flow(&mut cluster);
        if !has_backup {
            cluster.update_flow(connection.opener, |stack, flow, _| {
                stack.set_backup(flow, &[])
            });
        }
        let anycast = (!was_routed).then_some(ANYCAST);
        let mut device = Successor::start(&mut cluster, connection.opener, true, |config| {
            config.anycast = anycast
        });
        device.run_for(&mut cluster, 2 * SECOND);
        cluster.send(connection.acceptor, b"push");
        cluster.run_for(ROUND_TRIP);
        let is_push = |datagram: &&Datagram| {
            datagram
                .iter_packets()
                .any(|packet| packet.payload == b"push")
        };
        let push = cluster.network.held.iter().find(is_push).unwrap();
        assert_eq!(push.source, anycast.unwrap_or(cluster.get_address(gateway)));
    }
}

#[test]
fn restarted_device_signs_its_move_to_another_network() {
    let (mut cluster, [_]) = create_cluster();
    let connection = open_inbound_flow(&mut cluster);
    let mut device = Successor::start(&mut cluster, connection.opener, true, |_| {});
    device.address = cluster.create_address(7, 1);
    let address = device.address;
    (cluster.network).add_filter(FilterAction::Hold, move |sent| sent.destination == address);
    device.payload = b"request";
    device.send_payload(&cluster);
    device.run_for(&mut cluster, SECOND);
    assert!((cluster.get_flow(connection.acceptor).received).ends_with(b"request"));
}

#[test]
fn restarted_holder_keeps_the_device_binding() {
    let (mut cluster, [_]) = create_cluster();
    let acceptor = open_inbound_flow(&mut cluster).acceptor;
    let stack = &cluster.get_endpoint(acceptor.process).unwrap().stack;
    let expected = (stack.get_agent()).get_device_binding(cluster.get_flow(acceptor).flow);
    let holder = Successor::start(&mut cluster, acceptor, false, |_| {});
    assert!(expected.is_some());
    assert_eq!(holder.agent.get_device_binding(holder.flow), expected);
}

/// The monotonic clock of another time namespace may precede the saved start.
#[test]
fn agent_whose_clock_precedes_its_saved_start_keeps_its_lease() {
    let mut cluster = TestCluster::new();
    cluster.add_gateways::<1>();
    let flow = crate::fixtures::open_inbound_flow(&mut cluster);
    crate::fixtures::exchange_all(&mut cluster, &[flow]);
    cluster.run_for(5 * SECOND);
    let mut successor =
        Successor::start_with_identity(&mut cluster, flow.acceptor, true, |_, identity| {
            identity.start_time += std::time::Duration::from_secs(2000);
        });
    successor.run_for(&mut cluster, 5 * SECOND);
    assert_eq!(
        successor.agent.get_status().state,
        pumice_agent::AgentState::Ready
    );
}

/// Routers give the device's three addresses to the first gateway, the second, and the first again.
/// Without `has_first_move` it keeps the first. Returns whether a push reaches it after the first gateway's death.
fn is_push_delivered_after_restart(has_first_move: bool) -> bool {
    let (mut cluster, [first, second]) = create_cluster();
    cluster.add_backend(1);
    cluster.wait_until_ready();
    let router = Router::install(&mut cluster, first);
    let device = cluster.add_device();
    let connection = cluster.connect(device, SERVICE);
    cluster.exchange(connection.opener, connection.acceptor);
    let (address, former_ip) = (
        cluster.get_address(device),
        cluster.create_address(7, 1).ip(),
    );
    (cluster.nats).extend(has_first_move.then(|| Nat::new(NatKind::FullCone, address, former_ip)));
    router.route_all(cluster.get_address(second));
    cluster.exchange(connection.opener, connection.acceptor);
    cluster.run_for(SECOND);

    let mut device = Successor::start(&mut cluster, connection.opener, true, |_| {});
    let address = cluster.create_address(8, 1);
    (device.address, device.payload) = (address, b"again");
    (cluster.network).add_filter(FilterAction::Hold, move |sent| sent.destination == address);
    device.send_payload(&cluster);
    device.run_for(&mut cluster, 2 * SECOND);
    assert!((cluster.get_flow(connection.acceptor).received).ends_with(b"again"));

    cluster.kill(first);
    cluster.update_membership();
    cluster.network.sent.clear();
    cluster.send(connection.acceptor, b"push");
    cluster.run_for(10 * SECOND);
    (cluster.network.sent.iter()).any(|(_, sent)| {
        sent.destination == address && sent.iter_packets().any(|packet| packet.payload == b"push")
    })
}

#[test]
#[should_panic(expected = "the push goes to the former address")]
fn known_issue_device_that_restarts_during_its_second_move_gets_pushes() {
    assert!(is_push_delivered_after_restart(false));
    assert!(
        is_push_delivered_after_restart(true),
        "the push goes to the former address"
    );
}
