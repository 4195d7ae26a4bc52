//! Endpoints that routers send to a gateway that cannot serve their flows.

use std::collections::BTreeSet;

use pumice_agent::FlowError;
use pumice_sim::{ANYCAST, Connection, End, FilterAction, ProcessId, SECOND, SERVICE, TestCluster};

use crate::fixtures::Router;
use crate::plain_site::Site;

/// Connects the plain peer and a device with `anycast` to `backend`, and returns both with their flows.
fn open_flows(site: &mut Site, backend: ProcessId) -> [(ProcessId, Connection); 2] {
    site.cluster.agent_config.anycast = Some(ANYCAST);
    let device = site.cluster.add_device();
    site.cluster.wait_until_ready();
    [(site.peer, 0), (device, 1)].map(|(client, index)| {
        let opener = site.cluster.start_connect(client, 0, SERVICE);
        site.cluster.run_for(SECOND);
        let acceptor = End {
            process: backend,
            index,
        };
        site.cluster.exchange(opener, acceptor);
        (client, Connection { opener, acceptor })
    })
}

#[test]
fn relays_find_the_only_gateway_of_forty_that_reaches_the_backend() {
    let mut site = Site::new();
    let others: [_; 38] = site.cluster.add_gateways();
    let backend = site.cluster.add_backend(1);
    site.cluster.add_client(2);
    let flows = open_flows(&mut site, backend);
    for gateway in others.into_iter().chain([site.gateways[0]]) {
        site.cluster.cut_link(gateway, backend);
        site.cluster.cut_link(backend, gateway);
    }
    site.cluster.run_for(8 * SECOND);
    for (_, Connection { opener, acceptor }) in flows {
        site.cluster.send(opener, b"request");
        site.cluster.run_for(2 * SECOND);
        let received = &site.cluster.get_flow(acceptor).received;
        assert!(
            received.ends_with(b"request"),
            "no relay has found the backend"
        );
    }
}

/// One `PartiallyReachableEndpoints` has room for the 256 endpoints with lower identifiers, so the backend is
/// in another.
#[test]
fn relays_find_the_only_gateway_of_a_backend_beyond_one_page_of_a_report() {
    let mut site = Site::new();
    site.cluster.network.is_recording = false;
    let others: [_; 4] = site.cluster.add_gateways();
    // These keep all gateways ready.
    for id in 300..560 {
        site.cluster.add_client(id);
    }
    let backend = site.cluster.add_backend(257);
    let (_, Connection { opener, acceptor }) = open_flows(&mut site, backend)[1];
    let mut rare_hosts = Vec::from_iter((1..=256).map(|id| site.cluster.add_client(id)));
    rare_hosts.push(backend);
    let get_ip = |process| site.cluster.get_address(process).ip();
    let host_ips = BTreeSet::from_iter(rare_hosts.into_iter().map(get_ip));
    let gateway_ips = BTreeSet::from_iter(others.into_iter().chain([site.gateways[0]]).map(get_ip));
    (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        let ips = [datagram.source.ip(), datagram.destination.ip()];
        ips.iter().any(|ip| host_ips.contains(ip)) && ips.iter().any(|ip| gateway_ips.contains(ip))
    });
    site.cluster.run_for(8 * SECOND);
    for _ in 0..10 {
        let length = site.cluster.get_flow(acceptor).received.len();
        site.cluster.send(opener, b"request");
        site.cluster.run_for(2 * SECOND);
        let has_arrived = site.cluster.get_flow(acceptor).received.len() > length;
        assert!(has_arrived, "a request took over 2 s");
    }
}

/// The routers' gateway reaches neither of two backends. One of six peers reaches only the first, and the
/// other five only the second. Returns how many of 40 requests to the second take over 2 s.
fn count_late_unrelated_requests(is_plain: bool) -> usize {
    let mut site = Site::new();
    let others: [_; 5] = site.cluster.add_gateways();
    let backend = site.cluster.add_backend(1);
    site.cluster.add_client(2);
    let (_, Connection { opener, acceptor }) =
        open_flows(&mut site, backend)[usize::from(!is_plain)];
    site.cluster.agent_config.anycast = None;
    let rare_backend = site.cluster.add_backend(3);
    site.cluster.run_for(5 * SECOND);
    let rare_links =
        (others.into_iter().chain([site.gateways[0]])).map(|gateway| (gateway, rare_backend));
    for (gateway, host) in rare_links.chain(site.gateways.map(|gateway| (gateway, backend))) {
        site.cluster.cut_link(gateway, host);
        site.cluster.cut_link(host, gateway);
    }
    site.cluster.run_for(8 * SECOND);
    let is_late = |_: &usize| {
        let length = site.cluster.get_flow(acceptor).received.len();
        site.cluster.send(opener, b"request");
        let wait =
            (site.cluster).wait_until(|cluster| cluster.get_flow(acceptor).received.len() > length);
        site.cluster.run_for(SECOND);
        wait > 2 * SECOND
    };
    (0..40).filter(is_late).count()
}

#[test]
fn relays_of_a_device_ignore_the_few_gateways_of_another_backend() {
    assert_eq!(count_late_unrelated_requests(false), 0);
}

#[test]
fn relays_of_a_plain_peer_also_go_to_the_gateways_of_another_backend() {
    // About half of the relays succeed, and a plain peer makes four attempts within 2 s.
    let late_count = count_late_unrelated_requests(true);
    assert!(late_count <= 6, "late_count = {late_count}");
}

/// Counts the retransmitted requests among 80 of a plain peer and 80 of a device. Their gateway is cut off from
/// the backend, and from one of its two peers if `is_peer_unreachable`.
fn count_late_relayed_requests(is_peer_unreachable: bool) -> [usize; 2] {
    let mut site = Site::new();
    site.cluster.add_gateways::<1>();
    let backend = site.cluster.add_backend(1);
    // These keep all gateways ready.
    for id in 2..=3 {
        site.cluster.add_client(id);
    }
    let flows = open_flows(&mut site, backend);
    // Through indirect probes, SWIM keeps the unreachable peer as a ready member.
    site.cluster.update_membership();
    let [gateway, unreachable_peer] = site.gateways;
    let unreachable_peer = is_peer_unreachable.then_some(unreachable_peer);
    for process in unreachable_peer.into_iter().chain([backend]) {
        site.cluster.cut_link(gateway, process);
        site.cluster.cut_link(process, gateway);
    }
    site.cluster.run_for(12 * SECOND);
    flows.map(|(_, Connection { opener, acceptor })| {
        let is_late = |_: &usize| {
            let length = site.cluster.get_flow(acceptor).received.len();
            site.cluster.send(opener, b"request");
            let delay = (site.cluster)
                .wait_until(|cluster| cluster.get_flow(acceptor).received.len() > length);
            site.cluster.run_for(SECOND);
            delay > SECOND / 100
        };
        (0..80).filter(is_late).count()
    })
}

#[test]
fn no_relay_is_lost_if_the_gateway_reaches_all_peers() {
    assert_eq!(count_late_relayed_requests(false), [0, 0]);
}

#[test]
fn no_relay_goes_to_an_unreachable_peer() {
    assert_eq!(count_late_relayed_requests(true), [0, 0]);
}

#[test]
fn anycast_backend_leaves_a_gateway_that_cannot_send_to_its_peers() {
    for is_upload in [true, false] {
        let mut site = Site::new();
        site.cluster.add_gateways::<1>();
        site.cluster.agent_config.anycast = Some(ANYCAST);
        let backend = site.cluster.add_backend(1);
        for (client, Connection { opener, acceptor }) in open_flows(&mut site, backend) {
            site.cluster.cut_link(site.gateways[0], client);
            let (sender, receiver) = match is_upload {
                true => (opener, acceptor),
                false => (acceptor, opener),
            };
            let length = site.cluster.get_flow(receiver).received.len();
            site.cluster.send(sender, &[7; 1_000_000]);
            site.cluster.run_for(10 * SECOND);
            let new_length = site.cluster.get_flow(receiver).received.len() - length;
            assert_eq!(
                new_length, 1_000_000,
                "is_upload={is_upload} client={client:?}"
            );
        }
    }
}

#[test]
fn anycast_backend_follows_its_peers_after_their_slow_withdrawal_of_a_gateway() {
    let mut site = Site::new();
    let [third] = site.cluster.add_gateways();
    site.cluster.agent_config.anycast = Some(ANYCAST);
    let backend = site.cluster.add_backend(1);
    let flows = open_flows(&mut site, backend);
    site.cluster.kill(site.gateways[0]);
    for (_, connection) in flows {
        site.cluster.send(connection.acceptor, b"push");
    }
    site.cluster.run_for(5 * SECOND);
    site.router.route_all(site.cluster.get_address(third));
    site.cluster.run_for(5 * SECOND);
    site.cluster.network.sent.clear();
    for (_, Connection { opener, acceptor }) in flows {
        site.cluster.exchange(acceptor, opener);
    }
    let source = site.cluster.get_address(backend);
    let third = site.cluster.get_address(third);
    let [followed_count, other_count] = [true, false].map(|is_followed| {
        crate::fixtures::count_frames(&site.cluster, |datagram, frame| {
            datagram.source == source
                && frame.get_packet().is_some()
                && (datagram.destination == third) == is_followed
        })
    });
    assert!(
        followed_count > 0 && other_count == 0,
        "{followed_count} {other_count}"
    );
}

/// The server steers, and would follow each of the client's segments to a gateway that cannot answer.
#[test]
fn gateway_relays_the_segments_of_an_anycast_client_that_it_cannot_reach() {
    let mut site = Site::new();
    site.cluster.add_server();
    site.cluster.agent_config.anycast = Some(ANYCAST);
    let client = site.cluster.add_client(1);
    site.cluster.wait_until_ready();
    let Connection { opener, acceptor } = site.cluster.connect(client, pumice_sim::SERVER);
    site.cluster.exchange(opener, acceptor);
    site.cluster.cut_link(site.gateways[0], client);
    site.cluster.run_for(8 * SECOND);
    for (sender, receiver) in [(acceptor, opener), (opener, acceptor)] {
        let length = site.cluster.get_flow(receiver).received.len();
        site.cluster.send(sender, &[7; 3_000_000]);
        site.cluster.run_for(2 * SECOND);
        let new_length = site.cluster.get_flow(receiver).received.len() - length;
        assert_eq!(new_length, 3_000_000, "the transfer crawls");
    }
}

#[test]
fn relays_reach_the_only_gateway_of_a_backend_although_it_has_withdrawn() {
    let mut site = Site::new();
    let [only_gateway] = site.cluster.add_gateways();
    let backend = site.cluster.add_backend(1);
    let clients = [2, 3, 4, 5].map(|id| site.cluster.add_client(id));
    let flows = open_flows(&mut site, backend);
    let pairs = (clients.map(|client| (only_gateway, client)).into_iter())
        .chain(site.gateways.map(|gateway| (gateway, backend)));
    for (gateway, endpoint) in pairs {
        site.cluster.cut_link(gateway, endpoint);
        site.cluster.cut_link(endpoint, gateway);
    }
    site.cluster.run_for(15 * SECOND);
    let controller = &site.cluster.get_gateway(only_gateway).unwrap().controller;
    assert_eq!(controller.get_state(), pumice_wire::GatewayState::Starting);
    for (_, Connection { opener, acceptor }) in flows {
        site.cluster.exchange(opener, acceptor);
    }
}

/// Opens 16 flows, and kills the second of `N` gateways. Routers send only the device's ACKs to it, so the backend
/// leaves a route that works.
fn kill_gateway_of_acks<const N: usize>() -> (TestCluster, Router, [ProcessId; N], Vec<Connection>)
{
    let mut cluster = TestCluster::new();
    cluster.network.latency = SECOND / 40;
    cluster.gateway_config.min_horizon = crate::fixtures::get_full_size_horizon();
    let gateways = cluster.add_gateways();
    let router = Router::install(&mut cluster, gateways[0]);
    let (backend, device) = (cluster.add_backend(1), cluster.add_device());
    cluster.wait_until_ready();
    let flows = crate::fixtures::open_flows(&mut cluster, device, SERVICE, 16);
    crate::fixtures::exchange_all(&mut cluster, &flows);
    cluster.run_for(SECOND);
    let [live_address, dead_address, backend_address] =
        [gateways[0], gateways[1], backend].map(|id| cluster.get_address(id));
    router.set_routing(move |datagram| match datagram.source == backend_address {
        true => live_address,
        false => dead_address,
    });
    cluster.kill(gateways[1]);
    (cluster, router, gateways, flows)
}

#[test]
fn resend_is_prompt_if_another_gateway_has_just_died() {
    let (mut cluster, router, [live, _, dying], flows) = kill_gateway_of_acks();
    let [backend_address, dying_address] =
        [flows[0].acceptor.process, dying].map(|id| cluster.get_address(id));
    // Its heartbeats pass, so that the result does not depend on their phase.
    (cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.destination == dying_address && !datagram.list_sessions().is_empty()
    });
    cluster.network.sent.clear();
    (flows.iter()).for_each(|flow| cluster.send(flow.acceptor, b"push"));
    cluster.run_for(SECOND);
    router.route_all(cluster.get_address(live));
    cluster.run_for(SECOND);
    let acks = (cluster.network.sent.iter()).filter(|(_, datagram)| {
        datagram.destination == backend_address && datagram.iter_packets().next().is_some()
    });
    let sessions = BTreeSet::from_iter(acks.flat_map(|(_, datagram)| datagram.list_sessions()));
    assert_eq!(
        sessions.len(),
        flows.len(),
        "P4: pushes are unacknowledged after 2 s"
    );
}

/// Pushes on each flow 1 s after the kill. Returns the number of the backend's packets to the dead gateway, and of flows.
fn count_packets_to_dead_gateway() -> (usize, usize) {
    let (mut cluster, _router, [live, dead], flows) = kill_gateway_of_acks();
    let [live_address, dead_address, backend_address] =
        [live, dead, flows[0].acceptor.process].map(|id| cluster.get_address(id));
    cluster.run_for(SECOND);
    cluster.network.sent.clear();
    (flows.iter()).for_each(|flow| cluster.send(flow.acceptor, b"push"));
    cluster.run_for(2 * SECOND);
    let [live_count, dead_count] = [live_address, dead_address].map(|address| {
        crate::fixtures::count_frames(&cluster, |datagram, frame| {
            (datagram.source, datagram.destination) == (backend_address, address)
                && frame.get_packet().is_some()
        })
    });
    assert!(live_count >= flows.len(), "live_count = {live_count}");
    (dead_count, flows.len())
}

#[test]
fn resends_for_lost_acks_soon_avoid_the_dead_gateway() {
    let (dead_count, flow_count) = count_packets_to_dead_gateway();
    // Each flow tries it about once, which makes the backend suspect it.
    assert!(dead_count <= flow_count + 1, "dead_count = {dead_count}");
}

#[test]
#[should_panic(expected = "packets went to the dead gateway")]
fn known_issue_resend_skips_a_gateway_that_has_missed_a_heartbeat() {
    let (dead_count, _) = count_packets_to_dead_gateway();
    assert_eq!(dead_count, 0, "packets went to the dead gateway");
}

#[test]
fn silence_of_a_dead_process_does_not_delay_the_denial_of_its_successor() {
    for delay in [SECOND / 10, SECOND] {
        let mut cluster = TestCluster::new();
        let [gateway, peer] = cluster.add_gateways();
        Router::install(&mut cluster, gateway);
        let flow = crate::fixtures::open_inbound_flow(&mut cluster);
        cluster.run_for(SECOND);
        // The gateway relays to `peer` until membership reports its death.
        cluster.has_membership = false;
        cluster.kill(peer);
        cluster.kill(flow.acceptor.process);
        crate::fixtures::clear_caches(&mut cluster, gateway);
        cluster.send(flow.opener, b"request");
        cluster.run_for(delay);
        cluster.add_backend(1);
        cluster.run_for(SECOND);
        let error = cluster.get_flow(flow.opener).error;
        assert!(
            matches!(error, Some(FlowError::Reset(_))),
            "delay={delay} {error:?}"
        );
    }
}
