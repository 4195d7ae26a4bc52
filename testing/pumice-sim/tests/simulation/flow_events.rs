//! What gateways report for the flow log, and what they do while it is blocked.

use pumice_gateway::{FlowEvent, FlowEventKind, FlowLogMode, FlowOutcome, Locator};
use pumice_sim::{End, FilterAction, NatKind, ProcessId, SECOND, SERVICE, TestCluster};
use pumice_testbed::expect_failure;

use crate::datagram_site::{DatagramSite, create_udp_flow, get_peer_address};
use crate::fixtures::Router;
use crate::migration::{create_cluster, open_translated_flows};
use crate::plain_site::Site;

pub fn set_log_mode(cluster: &mut TestCluster, gateway: ProcessId, mode: FlowLogMode) {
    cluster.update_gateway(gateway, |gateway, _| {
        (gateway.workers.iter_mut()).for_each(|worker| worker.set_flow_log_mode(mode));
    });
}

pub fn take_events(
    cluster: &mut TestCluster,
    gateway: ProcessId,
    kind: FlowEventKind,
) -> Vec<FlowEvent> {
    let mut events = Vec::new();
    cluster.update_gateway(gateway, |gateway, _| {
        events.extend((gateway.workers.iter_mut()).flat_map(|worker| worker.drain_flow_events()));
    });
    events.retain(|event| event.kind == kind);
    events
}

#[test]
fn fin_that_waits_for_a_recovery_is_reported() {
    let mut cluster = TestCluster::new();
    let [gateway] = cluster.add_gateways();
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    let connection = cluster.connect(device, SERVICE);
    // The flow leaves the cache.
    cluster.run_for(600 * SECOND);
    set_log_mode(&mut cluster, gateway, FlowLogMode::Enabled);
    cluster.close(connection);
    assert!(!take_events(&mut cluster, gateway, FlowEventKind::OpenerFinished).is_empty());
}

#[test]
fn migration_is_reported_with_the_new_address() {
    check_migration_report(FlowLogMode::Enabled);
}

#[test]
fn migration_is_reported_while_the_log_is_blocked() {
    check_migration_report(FlowLogMode::Blocked);
}

fn check_migration_report(mode: FlowLogMode) {
    let (mut cluster, [gateway]) = create_cluster();
    set_log_mode(&mut cluster, gateway, FlowLogMode::Enabled);
    let connection = open_translated_flows(&mut cluster, NatKind::Symmetric, 1)[0];
    let old_opener = take_events(&mut cluster, gateway, FlowEventKind::Opened)[0]
        .session
        .opener;
    set_log_mode(&mut cluster, gateway, mode);
    cluster.nats[0].clear_mappings();
    cluster.exchange(connection.opener, connection.acceptor);
    let events = take_events(&mut cluster, gateway, FlowEventKind::Migrated);
    let new_opener = events.last().map(|event| event.session.opener);
    assert!(matches!(new_opener, Some(Locator::Outside(_))) && new_opener != Some(old_opener));
}

#[test]
fn anycast_backend_behind_a_blocked_log_gets_new_flows() {
    let mut cluster = TestCluster::new();
    let [blocked, working] = cluster.add_gateways();
    Router::install(&mut cluster, blocked);
    cluster.add_backend(1);
    let device = cluster.add_device();
    cluster.wait_until_ready();
    set_log_mode(&mut cluster, blocked, FlowLogMode::Blocked);
    set_log_mode(&mut cluster, working, FlowLogMode::Enabled);
    let connection = cluster.connect(device, SERVICE);
    cluster.exchange(connection.opener, connection.acceptor);
    assert!(!take_events(&mut cluster, working, FlowEventKind::Opened).is_empty());
}

#[test]
fn plain_client_behind_a_blocked_log_connects() {
    let mut site = Site::new();
    let ([blocked, working], cluster) = (site.gateways, &mut site.cluster);
    cluster.agent_config.anycast = Some(pumice_sim::ANYCAST);
    let backend = cluster.add_backend(1);
    cluster.wait_until_ready();
    set_log_mode(cluster, blocked, FlowLogMode::Blocked);
    set_log_mode(cluster, working, FlowLogMode::Enabled);
    let opener = cluster.start_connect(site.peer, 0, SERVICE);
    cluster.run_for(SECOND);
    cluster.exchange(
        opener,
        End {
            process: backend,
            index: 0,
        },
    );
    assert!(!take_events(cluster, working, FlowEventKind::Opened).is_empty());
}

#[test]
fn udp_flow_behind_a_blocked_log_is_forwarded_once_and_reported() {
    const FLOW_COUNT: u16 = 12;
    for other_mode in [FlowLogMode::Enabled, FlowLogMode::Blocked] {
        let (mut site, [blocked, other], host) = DatagramSite::new(0).start_default();
        let peer = get_peer_address(0, 7000);
        let send_packets = |site: &mut DatagramSite, ports: std::ops::Range<u16>| {
            for port in ports {
                let flow = create_udp_flow(site.get_socket_address(host, peer.ip, port), peer);
                site.send_from_host(host, pumice_wire::build_datagram_packet(&flow, b"request"));
            }
            site.cluster.run_for(SECOND / 10);
            site.receive_packets(None).len()
        };
        // The host keeps this flow's grant, and asks no gateway for the later ones.
        assert_eq!(send_packets(&mut site, 4000..4001), 1);
        set_log_mode(&mut site.cluster, blocked, FlowLogMode::Blocked);
        set_log_mode(&mut site.cluster, other, other_mode);
        for _ in 0..2 {
            let packet_count = send_packets(&mut site, 5000..5000 + FLOW_COUNT);
            assert_eq!(packet_count, usize::from(FLOW_COUNT));
        }
        let [kept_events, other_events] = [blocked, other]
            .map(|gateway| take_events(&mut site.cluster, gateway, FlowEventKind::Opened));
        assert!(!kept_events.is_empty());
        assert_eq!(other_events.len(), usize::from(FLOW_COUNT));
    }
}

#[test]
fn deferred_log_opens_a_flow_only_after_the_batch_with_its_event_is_confirmed() {
    for is_plain in [false, true] {
        let mut site = Site::new();
        let ([gateway, other_gateway], cluster) = (site.gateways, &mut site.cluster);
        cluster.kill(other_gateway);
        let backend = cluster.add_backend(1);
        let client = match is_plain {
            true => site.peer,
            false => cluster.add_client(2),
        };
        cluster.run_for(10 * SECOND);
        set_log_mode(cluster, gateway, FlowLogMode::Deferred);
        let update_batches = |cluster: &mut TestCluster, must_confirm| {
            cluster.update_gateway(gateway, |gateway, now| {
                for worker in &mut gateway.workers {
                    if must_confirm {
                        worker.confirm_flow_event_batches(now);
                    }
                    worker.close_flow_event_batch();
                }
            });
        };
        update_batches(cluster, false);
        let opener = cluster.start_connect(client, 0, SERVICE);
        // The first confirmation is of the batch before the SYN-ACK's.
        for _ in 0..2 {
            cluster.run_for(2 * SECOND);
            assert!(!take_events(cluster, gateway, FlowEventKind::Opened).is_empty());
            assert!(cluster.get_endpoint(backend).unwrap().flows.is_empty());
            update_batches(cluster, true);
        }
        // A simulated worker sends at its next input. No retransmission passes, since its batch is unconfirmed.
        cluster.run_for(5 * SECOND);
        let acceptor = End {
            process: backend,
            index: 0,
        };
        cluster.exchange(opener, acceptor);
    }
}

/// Whether the log gets an end for a plain client's flow, if the client vanishes before or after its handshake's end.
fn is_end_of_vanished_client_logged(is_established: bool) -> bool {
    let mut site = Site::with_config(|cluster| cluster.gateway_config.logs_flow_ends = true);
    let (gateways, cluster) = (site.gateways, &mut site.cluster);
    let process = cluster.add_backend(1);
    cluster.wait_until_ready();
    for gateway in gateways {
        set_log_mode(cluster, gateway, FlowLogMode::Enabled);
    }
    let address = cluster.get_address(site.peer);
    cluster.start_connect(site.peer, 0, SERVICE);
    if is_established {
        cluster.run_for(SECOND);
        cluster.send(End { process, index: 0 }, b"push");
    }
    (cluster.network).add_filter(FilterAction::Drop, move |sent| sent.destination == address);
    cluster.run_for(300 * SECOND);
    let (mut kinds, mut is_reported) = (Vec::new(), false);
    for gateway in gateways {
        cluster.update_gateway(gateway, |gateway, _| {
            for worker in &mut gateway.workers {
                kinds.extend(worker.drain_flow_events().map(|event| event.kind));
                is_reported |= (worker.drain_flow_outcomes())
                    .any(|outcome| matches!(outcome, FlowOutcome::Ended { .. }));
            }
        });
    }
    assert!(kinds.contains(&FlowEventKind::Opened));
    is_reported || kinds.contains(&FlowEventKind::Reset)
}

#[test]
fn known_issue_end_of_an_unfinished_handshake_is_logged() {
    const MESSAGE: &str = "the `opened` record has no end";
    assert!(is_end_of_vanished_client_logged(true));
    let is_logged = is_end_of_vanished_client_logged(false);
    expect_failure(MESSAGE, || assert!(is_logged, "{MESSAGE}"));
}
