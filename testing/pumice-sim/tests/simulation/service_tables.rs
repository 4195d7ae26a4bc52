//! A backend whose credential allows every service or every port of a name, and which reports thousands of them in a table.

use pumice_agent::{FlowError, Listener};
use pumice_gateway::Service;
use pumice_sim::{End, FilterAction, ProcessId, RuleId, SECOND, SERVICE, TestCluster};
use pumice_wire::{Frame, GatewayState, InnerAddress, ServiceId};

use crate::fixtures::clear_caches;
use crate::plain_site::Site;

const FIRST_PORT: u16 = 10_000;

fn get_service_address(index: u16) -> InnerAddress {
    InnerAddress {
        port: FIRST_PORT + index,
        ..SERVICE
    }
}

fn create_listener(index: u16) -> Listener {
    Listener {
        address: std::net::SocketAddr::from(([0; 4], FIRST_PORT + index)).into(),
        service: Some(ServiceId::from_name(&format!(
            "devices:{}",
            FIRST_PORT + index
        ))),
        weight: 1,
    }
}

/// A site with `service_count` services, and a backend of all but the last.
fn create_site(service_count: u16, claim: &str) -> (Site, ProcessId) {
    let mut site = Site::with_config(|cluster| {
        cluster
            .settings
            .services
            .extend((0..service_count).map(|index| {
                Service::new_public(
                    create_listener(index).service.unwrap(),
                    get_service_address(index),
                )
            }));
    });
    let mut claims = TestCluster::create_claims(1);
    claims.services[0] = ServiceId::from_name(claim);
    let secret = &site.cluster.settings.keys.cluster_secret;
    let credential = pumice_gateway::issue_credential(secret, claims);
    let address = site.cluster.create_address(9, 1);
    let backend = site.cluster.start_with_credential(credential, address);
    site.cluster.update_stack(backend, |stack, now| {
        (0..service_count - 1).for_each(|index| stack.listen(now, create_listener(index)).unwrap());
    });
    (site, backend)
}

fn connect_to_service(site: &mut Site, index: u16) -> End {
    let opener = (site.cluster).start_connect(site.peer, 0, get_service_address(index));
    site.cluster.run_for(SECOND / 10);
    opener
}

fn drop_pages(
    site: &mut Site,
    is_dropped: impl Fn(std::net::SocketAddr) -> bool + 'static,
) -> RuleId {
    (site.cluster.network).add_filter(FilterAction::Drop, move |sent| {
        (sent.iter_frames()).any(|frame| matches!(frame, Frame::ServicePage { .. }))
            && is_dropped(sent.destination)
    })
}

/// The datagrams that `backend` sends in the next 3 s, and their bytes.
fn measure_traffic(site: &mut Site, backend: ProcessId) -> (usize, usize) {
    let (source, start) = (
        site.cluster.get_address(backend),
        site.cluster.network.sent.len(),
    );
    site.cluster.run_for(3 * SECOND);
    let own = site.cluster.network.sent[start..]
        .iter()
        .filter(|(_, sent)| sent.source == source);
    own.fold((0, 0), |(count, bytes), (_, sent)| {
        (count + 1, bytes + sent.bytes.len())
    })
}

#[test]
fn heartbeats_do_not_grow_with_unchanged_services() {
    let (mut site, backend) = create_site(5000, "*");
    site.cluster.run_for(3 * SECOND);
    let (datagram_count, byte_count) = measure_traffic(&mut site, backend);
    assert!(
        datagram_count <= 8 && byte_count < 300 * datagram_count,
        "{datagram_count}, {byte_count}"
    );
}

#[test]
fn flows_of_thousands_of_services_are_found_by_another_gateway_despite_lost_pages() {
    let (mut site, backend) = create_site(3000, "*");
    let page_count = std::cell::Cell::new(0);
    drop_pages(&mut site, move |_| {
        page_count.replace(page_count.get() + 1) % 10 == 9
    });
    site.cluster.run_for(2 * SECOND);
    let openers = [0, 17, 1500, 2998].map(|index| connect_to_service(&mut site, index));
    site.route_through(1);
    openers
        .iter()
        .for_each(|&opener| site.cluster.send(opener, b"request"));
    site.cluster.run_for(SECOND);
    let flows = &site.cluster.get_endpoint(backend).unwrap().flows;
    assert_eq!(
        Vec::from_iter(flows.iter().map(|flow| &flow.received[..])),
        [b"request"; 4]
    );
}

#[test]
fn drain_or_removal_of_one_service_keeps_its_flows_and_the_other_services() {
    let (mut site, backend) = create_site(100, "devices");
    site.cluster.run_for(70 * SECOND);
    let openers = [0, 1].map(|index| connect_to_service(&mut site, index));
    site.cluster.update_stack(backend, |stack, now| {
        stack.set_weight(now, create_listener(0).address, 0);
        stack.stop_listening(now, create_listener(1).address);
        stack.listen(now, create_listener(99)).unwrap();
    });
    site.cluster.run_for(SECOND / 10);
    let is_connected = [0, 1, 2, 99].map(|index| {
        let opener = connect_to_service(&mut site, index);
        site.cluster.get_flow(opener).session_id.is_some()
    });
    assert_eq!(is_connected, [false, false, true, true]);
    site.cluster.run_for(200 * SECOND);
    site.route_through(1);
    clear_caches(&mut site.cluster, site.gateways[1]);
    openers
        .iter()
        .for_each(|&opener| site.cluster.send(opener, b"request"));
    site.cluster.run_for(SECOND);
    let flows = &site.cluster.get_endpoint(backend).unwrap().flows;
    assert!(flows[..2].iter().all(|flow| flow.received == b"request"));
}

#[test]
fn gateway_that_has_missed_a_new_service_does_not_reset_its_flow() {
    ["*", "devices"].into_iter().for_each(check_missed_service);
}

fn check_missed_service(claim: &str) {
    let (mut site, backend) = create_site(10, claim);
    site.cluster.run_for(70 * SECOND);
    let second_address = site.cluster.get_address(site.gateways[1]);
    let rule = drop_pages(&mut site, move |address| address == second_address);
    (site.cluster).update_stack(backend, |stack, now| {
        stack.listen(now, create_listener(9)).unwrap()
    });
    site.cluster.run_for(SECOND / 10);
    let opener = connect_to_service(&mut site, 9);
    site.route_through(1);
    site.cluster.send(opener, b"request");
    site.cluster.run_for(20 * SECOND);
    site.cluster.network.remove_rule(rule);
    site.cluster.run_for(30 * SECOND);
    assert_eq!(site.cluster.get_flow(opener).error, None);
    assert_eq!(
        site.cluster.get_endpoint(backend).unwrap().flows[0].received,
        b"request"
    );
}

#[test]
fn lost_flow_is_reset_while_a_backend_may_offer_any_service() {
    let (mut site, _) = create_site(10, "*");
    let backend = site.cluster.add_backend(2);
    site.cluster.run_for(70 * SECOND);
    let opener = site.cluster.start_connect(site.peer, 0, SERVICE);
    site.cluster.run_for(SECOND);
    let address = site.cluster.get_address(backend);
    site.cluster.kill(backend);
    site.cluster.add_backend_at(2, address);
    site.route_through(1);
    site.cluster.send(opener, b"request");
    site.cluster.run_for(5 * SECOND);
    assert_eq!(
        site.cluster.get_flow(opener).error,
        Some(FlowError::ResetByPeer)
    );
}

#[test]
fn claim_of_another_name_allows_no_port() {
    let mut site = Site::new();
    let backend = site.cluster.add_client(1);
    let result =
        (site.cluster).update_stack(backend, |stack, now| stack.listen(now, create_listener(0)));
    assert_eq!(result, Err(pumice_agent::ListenError::ServiceNotAllowed));
}

#[test]
fn scheduled_resets_are_even_spare_other_services_and_can_be_cancelled() {
    let (mut site, backend) = create_site(3, "*");
    site.cluster.run_for(2 * SECOND);
    let other = connect_to_service(&mut site, 1);
    let openers = [(); 9].map(|()| connect_to_service(&mut site, 0));
    let mut count_resets = |period: Option<Option<u64>>, duration| {
        if let Some(seconds) = period {
            let period = seconds.map(std::time::Duration::from_secs);
            (site.cluster).update_stack(backend, |stack, _| {
                stack.schedule_resets(FIRST_PORT, period)
            });
        }
        site.cluster.run_for(duration);
        let is_reset =
            |end: &&End| site.cluster.get_flow(**end).error == Some(FlowError::ResetByPeer);
        openers.iter().chain([&other]).filter(is_reset).count()
    };
    let steps = [
        (Some(Some(100)), 5),
        (None, 10),
        (None, 30),
        (Some(None), 200),
        (Some(Some(0)), 1),
    ];
    assert_eq!(
        steps.map(|(period, seconds)| count_resets(period, seconds * SECOND)),
        [0, 1, 4, 4, 9]
    );
}

#[test]
fn new_gateway_is_not_ready_while_a_backend_still_sends_its_services() {
    let (mut site, _) = create_site(3000, "*");
    site.cluster.run_for(5 * SECOND);
    let loss = drop_pages(&mut site, |_| true);
    let [gateway] = site.cluster.add_gateways();
    let get_state =
        |cluster: &TestCluster| (cluster.get_gateway(gateway).unwrap().controller).get_state();
    site.cluster.run_for(SECOND);
    assert_eq!(get_state(&site.cluster), GatewayState::Starting);
    site.cluster.network.remove_rule(loss);
    (site.cluster).wait_until(|cluster| get_state(cluster) == GatewayState::Ready);
    let controller = &site.cluster.get_gateway(gateway).unwrap().controller;
    let now = pumice_wire::Instant::from_micros(site.cluster.now());
    assert_eq!(
        controller.inspect().get_status(now).leased_endpoint_count,
        1
    );
}

/// Two services swap their ports, and `opener` connects to the first before the gateways have heard of it.
fn assert_connection_follows_swapped_ports(add_opener: impl FnOnce(&mut Site) -> ProcessId) {
    let (mut site, backend) = create_site(3, "*");
    let opener = add_opener(&mut site);
    site.cluster.run_for(6 * SECOND);
    let address = site.cluster.get_address(backend);
    let loss = (site.cluster.network).add_filter(FilterAction::Drop, move |sent| {
        sent.source == address && sent.is_lease_traffic()
    });
    site.cluster.update_stack(backend, |stack, now| {
        (0..2).for_each(|index| stack.stop_listening(now, create_listener(index).address));
        for index in 0..2 {
            let listener = Listener {
                address: create_listener(1 - index).address,
                ..create_listener(index)
            };
            stack.listen(now, listener).unwrap();
        }
    });
    let opener = (site.cluster).start_connect(opener, 0, get_service_address(0));
    site.cluster.run_for(SECOND / 10);
    site.cluster.network.remove_rule(loss);
    site.cluster.run_for(5 * SECOND);
    assert_eq!(site.cluster.get_flow(opener).error, None);
    let endpoint = site.cluster.get_endpoint(backend).unwrap();
    let ports = Vec::from_iter(
        (endpoint.flows.iter())
            .map(|log| (endpoint.stack.get_flow_info(log.flow).unwrap().tuple.source).port),
    );
    assert_eq!(
        ports,
        [FIRST_PORT + 1],
        "another service has the connection"
    );
}

#[test]
fn plain_client_does_not_reach_the_service_that_has_taken_its_port() {
    assert_connection_follows_swapped_ports(|site| site.peer);
}

#[test]
fn agent_does_not_reach_the_service_that_has_taken_its_port() {
    assert_connection_follows_swapped_ports(|site| site.cluster.add_device());
}

#[test]
fn client_does_not_reach_a_listener_without_a_service_that_has_taken_its_port() {
    for has_agent in [false, true] {
        let (mut site, backend) = create_site(3, "*");
        let opener = match has_agent {
            true => site.cluster.add_device(),
            false => site.peer,
        };
        site.cluster.run_for(6 * SECOND);
        let address = site.cluster.get_address(backend);
        (site.cluster.network).add_filter(FilterAction::Drop, move |sent| {
            sent.source == address && sent.is_lease_traffic()
        });
        site.cluster.update_stack(backend, |stack, now| {
            let listener = Listener {
                service: None,
                ..create_listener(0)
            };
            stack.stop_listening(now, listener.address);
            stack.listen(now, listener).unwrap();
        });
        (site.cluster).start_connect(opener, 0, get_service_address(0));
        site.cluster.run_for(SECOND);
        let flows = &site.cluster.get_endpoint(backend).unwrap().flows;
        assert_eq!(flows.len(), 0, "has_agent = {has_agent}");
    }
}
