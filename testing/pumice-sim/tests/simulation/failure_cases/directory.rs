//! A late, stale or lapsed directory neither resets a live flow nor revives a departed address.

use std::net::SocketAddr;

use pumice_agent::FlowError;
use pumice_gateway::Event;
use pumice_sim::{FilterAction, ProcessId, SECOND, SERVER, SERVICE, TestCluster};
use pumice_wire::{EndpointId, Frame, ResetCause};

use crate::fixtures::*;

fn lookup_endpoint(cluster: &TestCluster, gateway: ProcessId, id: u32) -> Option<SocketAddr> {
    let worker = &cluster.get_gateway(gateway).unwrap().workers[0];
    worker.lookup_endpoint(cluster.read_clock(gateway), EndpointId(id))
}

fn count_segments_to(cluster: &TestCluster, address: SocketAddr) -> usize {
    count_frames(cluster, |datagram, frame| {
        datagram.destination == address && matches!(frame, Frame::Packet { .. } | Frame::Syn { .. })
    })
}

#[test]
fn client_is_reset_when_another_identity_takes_its_backends_address() {
    for takeover_delay in [0, SECOND / 10, 10 * SECOND] {
        let mut cluster = TestCluster::new();
        cluster.add_gateways::<2>();
        let connection = open_inbound_flow(&mut cluster);
        let address = cluster.get_address(connection.acceptor.process);
        let gateway = cluster.find_gateway(connection.opener).unwrap();
        cluster.kill(connection.acceptor.process);
        let successor = cluster.add_backend_at(2, address);
        cluster.run_for(takeover_delay);
        cluster.kill(gateway);
        cluster.send(connection.opener, b"for the first backend");
        let error = cluster.wait_for_error(connection.opener);
        assert_eq!(error, FlowError::Reset(ResetCause::PeerDeparted));
        assert!(cluster.get_endpoint(successor).unwrap().flows.is_empty());
    }
}

#[test]
fn directory_that_fills_late_never_causes_a_reset() {
    for is_opener_first in [true, false] {
        let mut cluster = TestCluster::new();
        let [gateway] = cluster.add_gateways();
        let connection = open_inbound_flow(&mut cluster);
        let (sender, receiver) = match is_opener_first {
            true => (connection.opener, connection.acceptor),
            false => (connection.acceptor, connection.opener),
        };
        let loss = cluster.network.add_filter(FilterAction::Drop, |datagram| {
            (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Heartbeat { .. }))
        });
        cluster.restart_gateway(gateway);
        cluster.send(sender, b"early");
        cluster.run_for(SECOND);
        assert!(cluster.sum_counters().get_event(Event::EndpointUnknown) > 0);
        cluster.network.remove_rule(loss);
        assert_no_reset(&cluster);
        cluster.wait_until(|cluster| cluster.get_flow(receiver).received.ends_with(b"early"));
        exchange_all(&mut cluster, &[connection]);
    }
}

#[test]
fn resumed_gateway_resets_nothing_shares_no_tuple_and_revives_no_address() {
    let mut cluster = TestCluster::new();
    cluster.settings.public_ports = 5000..=5001;
    let [paused, other] = cluster.add_gateways();
    let router = Router::install(&mut cluster, paused);
    let departed = open_inbound_flow(&mut cluster);
    let client = cluster.add_client(2);
    let server = cluster.add_server();
    cluster.wait_until_ready();
    let [lasting, closed] = open_flows(&mut cluster, client, SERVER, 2)[..] else {
        unreachable!("two flows were opened");
    };

    // The paused gateway queues data, a SYN and the heartbeats of a backend that then crashes.
    cluster.set_paused(paused, true);
    for connection in [departed, lasting, closed] {
        cluster.send(connection.opener, b"queued");
    }
    let late = cluster.start_connect(client, 0, SERVER);
    cluster.run_for(2 * SECOND);
    let departed_address = cluster.get_address(departed.acceptor.process);
    cluster.kill(departed.acceptor.process);
    router.route_all(cluster.get_address(other));
    cluster.wait_for_error(late);
    cluster.close(closed);
    cluster.run_for(LINGER);
    let reusing = cluster.connect(client, SERVER);
    assert_eq!(
        get_public_address(&cluster, reusing),
        get_public_address(&cluster, closed)
    );
    cluster.run_for(EVERY_TIMEOUT);

    cluster.network.sent.clear();
    cluster.set_paused(paused, false);
    router.route_all(cluster.get_address(paused));
    let end = cluster.now() + 5 * SECOND;
    while cluster.run_step(end) {
        assert_eq!(lookup_endpoint(&cluster, paused, 1), None);
    }
    assert_eq!(count_segments_to(&cluster, departed_address), 0);
    assert_eq!(cluster.get_flow(lasting.acceptor).received, b"queued");
    assert_eq!(cluster.get_flow(reusing.acceptor).received, b"");
    exchange_all(&mut cluster, &[lasting, reusing]);
    assert_eq!(count_flows(&cluster, server), 2);
}

#[test]
fn crashed_backend_gets_no_segment_after_its_lease() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    let connection = open_inbound_flow(&mut cluster);
    let address = cluster.get_address(connection.acceptor.process);
    cluster.kill(connection.acceptor.process);
    assert_eq!(lookup_endpoint(&cluster, gateway, 1), Some(address));
    cluster.run_for(3 * SECOND);
    assert_eq!(lookup_endpoint(&cluster, gateway, 1), None);

    cluster.network.sent.clear();
    assert_eq!(count_cached_flows(&cluster), 1);
    cluster.send(connection.opener, b"too late");
    cluster.start_connect(connection.opener.process, 0, SERVICE);
    assert_eq!(
        cluster.wait_for_error(connection.opener),
        FlowError::TimedOut
    );
    assert_eq!(count_segments_to(&cluster, address), 0);
    assert_no_reset(&cluster);
}
