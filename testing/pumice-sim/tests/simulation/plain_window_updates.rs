//! A plain peer's window update is lost with a gateway, and no TCP repeats one.

use pumice_sim::{End, FilterAction, Micros, SECOND};

use crate::plain_site::Site;

/// Opens the flow with the plain peer's index `index`, and returns its inside end and its plain end.
fn open_flow(site: &mut Site, host: pumice_sim::ProcessId, index: usize) -> [End; 2] {
    let opener = site
        .cluster
        .start_connect(host, 0, site.get_server_address());
    site.cluster.run_for(SECOND / 10);
    let process = site.peer;
    [opener, End { process, index }]
}

/// A flow that a zero window has blocked for 150 s and whose transport has just probed it, and an idle one.
fn block_flow() -> (Site, [End; 2], [End; 2]) {
    let mut site = Site::new();
    let host = site.cluster.add_backend(1);
    site.cluster.run_for(5 * SECOND);
    let [blocked, idle] = [0, 1].map(|index| open_flow(&mut site, host, index));
    site.cluster.exchange(idle[0], idle[1]);
    site.cluster.set_reading(blocked[1], false);
    site.cluster.send(blocked[0], &vec![0; get_length(&site)]);
    site.cluster.run_for(150 * SECOND);
    site.cluster.network.sent.clear();
    while count_packets_to_peer(&site) == 0 {
        site.cluster.run_for(SECOND / 10);
    }
    site.cluster.run_for(SECOND / 10);
    (site, blocked, idle)
}

fn get_length(site: &Site) -> usize {
    2 * site.cluster.tcp_config.receive_buffer_bytes as usize
}

fn wait_for_download(site: &mut Site, receiver: End) -> Micros {
    let length = get_length(site);
    (site.cluster).wait_until(|cluster| cluster.get_flow(receiver).received.len() == length)
}

fn count_packets_to_peer(site: &Site) -> usize {
    let address = site.cluster.get_address(site.peer);
    (site.cluster.network.sent.iter())
        .filter(|(_, datagram)| datagram.destination == address)
        .flat_map(|(_, datagram)| datagram.iter_packets())
        .count()
}

#[test]
fn download_resumes_after_routers_leave_a_dead_gateway() {
    for withdrawal_delay in [SECOND / 5, 3 * SECOND, 15 * SECOND] {
        let (mut site, [_, receiver], _) = block_flow();
        site.cluster.kill(site.gateways[0]);
        site.cluster.set_reading(receiver, true);
        site.cluster.run_for(withdrawal_delay);
        site.route_through(1);
        let stall = wait_for_download(&mut site, receiver);
        assert!(stall < 2 * SECOND, "{stall} µs after {withdrawal_delay} µs");
    }
}

#[test]
fn download_resumes_after_a_gateway_restarts_between_two_heartbeats() {
    let (mut site, [_, receiver], _) = block_flow();
    site.cluster.kill(site.gateways[0]);
    site.cluster.set_reading(receiver, true);
    site.cluster.run_for(SECOND / 20);
    site.cluster.restart_gateway(site.gateways[0]);
    let stall = wait_for_download(&mut site, receiver);
    assert!(stall < 2 * SECOND, "{stall} µs");
}

#[test]
fn download_resumes_once_another_flow_has_left_a_live_gateway() {
    let (mut site, [_, receiver], idle) = block_flow();
    site.cluster.cut_link(site.peer, site.gateways[0]);
    site.cluster.set_reading(receiver, true);
    site.cluster.run_for(SECOND / 5);
    site.route_through(1);
    site.cluster.exchange(idle[1], idle[0]);
    let stall = wait_for_download(&mut site, receiver);
    assert!(stall < SECOND, "{stall} µs");
}

#[test]
fn download_resumes_after_a_live_gateway_reports_a_failure_of_its_host() {
    let (mut site, [_, receiver], _) = block_flow();
    let gateway = site.gateways[0];
    site.cluster.cut_link(site.peer, gateway);
    site.cluster.set_reading(receiver, true);
    site.cluster.run_for(SECOND / 5);
    site.route_through(1);
    (site.cluster).update_gateway(gateway, |gateway, _| {
        gateway.controller.record_host_failure()
    });
    let stall = wait_for_download(&mut site, receiver);
    assert!(stall < 2 * SECOND, "{stall} µs");
}

#[test]
fn failover_costs_one_probe_for_a_blocked_flow_and_none_for_an_idle_one() {
    let (mut site, ..) = block_flow();
    site.cluster.network.sent.clear();
    site.cluster.kill(site.gateways[1]);
    site.cluster.run_for(5 * SECOND);
    assert_eq!(count_packets_to_peer(&site), 1);
}

/// The transport sends no window probe of its own, since it has nothing left to send.
#[test]
fn probe_does_not_time_out_a_peer_that_is_offline() {
    let mut site = Site::with_config(|cluster| cluster.tcp_config.receive_buffer_bytes = 8192);
    let host = site.cluster.add_backend(1);
    site.cluster.run_for(5 * SECOND);
    let [sender, receiver] = open_flow(&mut site, host, 0);
    site.cluster.set_reading(receiver, false);
    site.cluster.send(sender, &vec![0; get_length(&site) / 2]);
    site.cluster.run_for(5 * SECOND);
    let address = site.cluster.get_address(site.peer);
    let rule = (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
        datagram.destination == address
    });
    site.cluster.network.sent.clear();
    site.cluster.kill(site.gateways[1]);
    site.cluster.run_for(600 * SECOND);
    assert!(count_packets_to_peer(&site) > 1);
    site.cluster.network.remove_rule(rule);
    site.cluster.set_reading(receiver, true);
    site.cluster.run_for(SECOND);
    site.cluster.exchange(sender, receiver);
    assert_eq!(site.cluster.get_flow(sender).error, None);
}
