//! Orders of faults that must not reset or stall a plain peer, and that seeds rarely reach.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use pumice_agent::FlowError;
use pumice_check::SECOND;
use pumice_gateway::{Algorithm, Event};
use pumice_sim::{Connection, End, FilterAction, ProcessId, RuleId, SERVICE};
use pumice_wire::{EvictionTarget, Frame};
use pumice_workload::iter_frames;

use crate::plain_site::Site;

const CLIENT_PORT: u16 = 5000;

impl Site {
    /// Returns the peer's end, and that of `backend`, which must be its first.
    fn open_flow(&mut self, backend: ProcessId) -> (End, End) {
        let opener = self.cluster.start_connect(self.peer, CLIENT_PORT, SERVICE);
        self.cluster.run_for(SECOND / 100);
        assert!(self.cluster.get_flow(opener).session_id.is_some());
        (
            opener,
            End {
                process: backend,
                index: 0,
            },
        )
    }

    /// Sends on a flow whose backend no gateway reaches until the rule `cut` is removed.
    #[track_caller]
    fn assert_flow_outlasts_cut(&mut self, (opener, acceptor): (End, End), cut: RuleId) {
        self.cluster.send(opener, b"request");
        self.cluster.run_for(10 * SECOND);
        assert_eq!(self.cluster.get_flow(opener).error, None);
        self.cluster.network.remove_rule(cut);
        self.cluster.run_for(30 * SECOND);
        assert_eq!(self.cluster.get_flow(acceptor).received, b"request");
    }
}

#[test]
fn silent_backend_keeps_a_flow_that_its_last_threshold_does_not_cover() {
    let mut site = Site::new();
    let ([first, second], backend) = (site.gateways, site.cluster.add_backend(1));
    site.cluster.run_for(70 * SECOND);

    // The second gateway never hears of the flow, and then both agree that the backend is silent.
    let cut = site.cluster.cut_link(backend, second);
    site.cluster.run_for(SECOND);
    let ends = site.open_flow(backend);
    site.cluster.cut_link(backend, first);
    site.cluster.run_for(10 * SECOND);
    site.route_through(1);
    site.assert_flow_outlasts_cut(ends, cut);
}

#[test]
fn silent_backend_keeps_a_flow_that_it_has_reported_to_no_gateway() {
    let cases = [(0, false), (0, true), (1, false)];
    let algorithms = [Algorithm::ConsistentHash, Algorithm::SourceAffinity];
    for (algorithm, (accepting_index, is_killed)) in algorithms
        .into_iter()
        .flat_map(|algorithm| cases.map(|case| (algorithm, case)))
    {
        println!("{algorithm:?} accepting_index={accepting_index} is_killed={is_killed}");
        let mut site = Site::with_config(|cluster| {
            let service_id = cluster.settings.services[0].service_id;
            (cluster.settings.balancing.entry(service_id).or_default()).algorithm = algorithm;
        });
        let ([first, second], backend) = (site.gateways, site.cluster.add_backend(1));
        site.cluster.run_for(70 * SECOND);
        let address = site.cluster.get_address(backend);
        let cut = site.cluster.network.add_rule(move |datagram| {
            let has_heartbeat =
                iter_frames(&datagram.bytes).any(|frame| matches!(frame, Frame::Heartbeat { .. }));
            match datagram.source == address && has_heartbeat {
                true => FilterAction::Drop,
                false => FilterAction::Pass,
            }
        });
        site.route_through(accepting_index);
        let ends = site.open_flow(backend);
        site.cluster.run_for(10 * SECOND);
        if is_killed {
            site.cluster.kill(first);
            site.cluster.run_for(5 * SECOND);
        }
        (site.cluster).update_gateway(second, |gateway, _| gateway.workers[0].clear_cache());
        site.route_through(1);
        site.assert_flow_outlasts_cut(ends, cut);
    }
}

/// The second gateway then waits for no lost peer, and only the backend's silence prevents a reset.
#[test]
fn silent_backend_keeps_a_flow_that_only_an_evicted_or_drained_gateway_knew() {
    for is_evicted in [true, false] {
        println!("is_evicted={is_evicted}");
        let mut site = Site::new();
        let ([first, second], backend) = (site.gateways, site.cluster.add_backend(1));
        // Without other endpoints the survivor would be isolated, and so reset nothing anyway.
        (2..8).for_each(|id| _ = site.cluster.add_client(id));
        site.cluster.run_for(70 * SECOND);
        let address = site.cluster.get_address(backend);
        let cut = (site.cluster.network).add_filter(FilterAction::Drop, move |datagram| {
            datagram.source == address
                && (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Heartbeat { .. }))
        });
        let ends = site.open_flow(backend);
        site.cluster.run_for(10 * SECOND);
        if !is_evicted {
            (site.cluster).update_gateway(first, |own, now| own.controller.start_drain(now));
            site.cluster.run_for(SECOND);
        }
        site.cluster.kill(first);
        site.cluster.update_membership();
        site.cluster.run_for(5 * SECOND);
        if is_evicted {
            let target = EvictionTarget::Gateway(site.cluster.get_address(first));
            site.cluster.evict(second, target);
            site.cluster.run_for(5 * SECOND);
        }
        (site.cluster).update_gateway(second, |gateway, _| gateway.workers[0].clear_cache());
        site.route_through(1);
        site.assert_flow_outlasts_cut(ends, cut);
    }
}

#[test]
fn silent_backend_that_is_no_candidate_delays_no_reset() {
    let mut site = Site::new();
    let backend = site.cluster.add_backend(1);
    site.cluster.wait_until_ready();
    let (opener, acceptor) = site.open_flow(backend);
    site.cluster.exchange(opener, acceptor);
    let other_backend = site.cluster.add_backend(2);
    site.cluster.run_for(70 * SECOND);
    site.cluster.kill(other_backend);
    let address = site.cluster.get_address(backend);
    site.cluster.kill(backend);
    site.cluster.add_backend_at(1, address);
    site.cluster.run_for(5 * SECOND);

    // The second gateway has never carried the flow.
    site.route_through(1);
    site.cluster.send(opener, b"request");
    site.cluster.run_for(5 * SECOND);
    assert_eq!(
        site.cluster.get_flow(opener).error,
        Some(FlowError::ResetByPeer)
    );
}

#[test]
fn replayed_cookie_opens_no_second_flow() {
    let mut site = Site::with_config(|cluster| {
        cluster.agent_config.max_unvalidated_count = 0;
        cluster.agent_config.user_timeout = Duration::from_secs(5);
    });
    let backend = site.cluster.add_backend(1);
    site.cluster.wait_until_ready();
    let (history, gateway_address) = (
        Rc::<RefCell<Vec<_>>>::default(),
        site.cluster.get_address(site.gateways[0]),
    );
    let (recorded, peer_address) = (history.clone(), site.cluster.get_address(site.peer));
    site.cluster.network.add_rule(move |datagram| {
        if datagram.source == peer_address {
            recorded.borrow_mut().push(datagram.clone());
        }
        FilterAction::Pass
    });
    let (opener, acceptor) = site.open_flow(backend);
    site.cluster.exchange(opener, acceptor);
    site.cluster.close(Connection { opener, acceptor });
    site.cluster.run_for(SECOND);
    site.cluster.kill(site.peer);
    site.cluster.run_for(40 * SECOND);

    // The first datagram is the SYN, which would only draw a cookie.
    for mut datagram in history.take().into_iter().skip(1) {
        datagram.destination = gateway_address;
        site.cluster.inject(0, datagram);
        site.cluster.run_for(SECOND / 10);
    }
    assert_eq!(site.cluster.get_endpoint(backend).unwrap().flows.len(), 1);
}

#[test]
fn entry_of_an_ended_holder_does_not_reset_the_next_flow_on_its_tuple() {
    let mut site = Site::new();
    let ([first, second], old_backend) = (site.gateways, site.cluster.add_backend(1));
    site.cluster.wait_until_ready();
    let (opener, acceptor) = site.open_flow(old_backend);
    site.cluster.exchange(opener, acceptor);
    site.cluster
        .update_stack(old_backend, |stack, now| stack.leave(now));
    site.cluster.run_for(SECOND);
    site.cluster.kill(site.peer);
    site.peer = site.cluster.add_plain_peer(0);
    let backend = site.cluster.add_backend(2);
    site.cluster.run_for(70 * SECOND);

    // The first gateway keeps the old entry, and never hears of the new flow.
    let cut = site.cluster.cut_link(backend, first);
    site.route_through(1);
    let ends = site.open_flow(backend);
    site.cluster.cut_link(backend, second);
    site.cluster.run_for(10 * SECOND);
    site.route_through(0);
    site.assert_flow_outlasts_cut(ends, cut);
}

#[test]
fn gateway_that_dies_at_once_has_reported_the_backend_that_only_it_heard() {
    let mut site = Site::new();
    let [first, second] = site.gateways;
    site.cluster.run_for(70 * SECOND + SECOND / 4);
    let backend = site.cluster.add_backend(1);
    let cut = site.cluster.cut_link(backend, second);
    site.cluster.run_for(SECOND / 4);
    let ends = site.open_flow(backend);
    site.cluster.kill(first);
    site.route_through(1);
    site.assert_flow_outlasts_cut(ends, cut);
}

#[test]
fn cold_gateway_resets_the_flow_of_a_restarted_backend_while_another_is_silent() {
    let mut site = Site::new();
    let backend = site.cluster.add_backend(1);
    site.cluster.wait_until_ready();
    let (opener, acceptor) = site.open_flow(backend);
    site.cluster.exchange(opener, acceptor);
    let other_backend = site.cluster.add_backend(2);
    site.cluster.run_for(SECOND);
    site.cluster.kill(other_backend);
    site.cluster.run_for(5 * SECOND);
    let address = site.cluster.get_address(backend);
    site.cluster.kill(backend);
    site.cluster.add_backend_at(1, address);
    site.cluster.run_for(SECOND);
    site.cluster.send(opener, b"request");
    site.cluster.run_for(SECOND / 10);
    assert_eq!(
        site.cluster.get_flow(opener).error,
        Some(FlowError::ResetByPeer)
    );
}

#[test]
fn gateway_relays_the_flows_of_an_endpoint_that_it_cannot_reach() {
    let mut site = Site::new();
    let host = site.cluster.add_backend(1);
    site.cluster.wait_until_ready();
    let old_flow = site.open_flow(host);
    site.cluster.cut_link(host, site.gateways[0]);
    site.cluster.cut_link(site.gateways[0], host);
    site.cluster.run_for(10 * SECOND);

    let server_address = site.get_server_address();
    let inbound_opener = site.cluster.start_connect(site.peer, 0, SERVICE);
    let outbound_opener = site.cluster.start_connect(host, 0, server_address);
    site.cluster.run_for(SECOND);
    let find_acceptor = |process| End { process, index: 2 };
    let flows = [
        old_flow,
        (inbound_opener, find_acceptor(host)),
        (outbound_opener, find_acceptor(site.peer)),
    ];
    let start = site.cluster.now();
    for (opener, acceptor) in flows {
        site.cluster.exchange(opener, acceptor);
        site.cluster.exchange(acceptor, opener);
    }
    assert!(site.cluster.now() - start < SECOND);
    assert!(
        site.cluster
            .sum_counters()
            .get_event(Event::DatagramRelayed)
            > 0
    );
}

#[test]
fn cold_gateway_resets_the_flow_of_a_restarted_backend_only_after_holder_timeout() {
    assert_eq!(send_to_restarted_cluster(50 * SECOND), None);
    assert_eq!(
        send_to_restarted_cluster(61 * SECOND),
        Some(FlowError::ResetByPeer)
    );
}

/// The error of a lost flow 5 s after it has sent, which is `delay` after the restart of every process.
fn send_to_restarted_cluster(delay: pumice_check::Micros) -> Option<FlowError> {
    let mut site = Site::new();
    let backend = site.cluster.add_backend(1);
    site.cluster.run_for(70 * SECOND);
    let (opener, acceptor) = site.open_flow(backend);
    site.cluster.exchange(opener, acceptor);
    let address = site.cluster.get_address(backend);
    for process in site.gateways.into_iter().chain([backend]) {
        site.cluster.kill(process);
    }
    site.cluster.restart_gateway(site.gateways[0]);
    site.cluster.add_backend_at(1, address);
    site.cluster.run_for(delay);
    site.cluster.send(opener, b"request");
    site.cluster.run_for(5 * SECOND);
    site.cluster.get_flow(opener).error
}

/// The new gateway has the inputs of `cold_gateway_resets_the_flow_of_a_restarted_backend_only_after_holder_timeout`.
#[test]
fn cold_gateway_resets_no_flow_of_a_paused_backend_after_another_has_restarted() {
    let mut site = Site::new();
    let holder = site.cluster.add_backend(2);
    site.cluster.run_for(70 * SECOND);
    let (opener, acceptor) = site.open_flow(holder);
    let backend = site.cluster.add_backend(1);
    site.cluster.run_for(5 * SECOND);
    let address = site.cluster.get_address(backend);
    site.cluster.set_paused(holder, true);
    for process in site.gateways.into_iter().chain([backend]) {
        site.cluster.kill(process);
    }
    site.cluster.restart_gateway(site.gateways[0]);
    site.cluster.add_backend_at(1, address);
    site.cluster.run_for(4 * SECOND);
    site.cluster.send(opener, b"request");
    site.cluster.run_for(10 * SECOND);
    assert_eq!(site.cluster.get_flow(opener).error, None);
    site.cluster.set_paused(holder, false);
    site.cluster.run_for(30 * SECOND);
    assert_eq!(site.cluster.get_flow(acceptor).received, b"request");
}

/// Opens a flow at the successor of a paused process. Then pauses the successor, and resumes the old process
/// until the gateways serve it. Returns the flow's ends and the old process.
fn resume_old_process_behind_paused_successor(site: &mut Site) -> ((End, End), ProcessId) {
    let old_process = site.cluster.add_backend(1);
    site.cluster.run_for(5 * SECOND);
    site.cluster.set_paused(old_process, true);
    let successor = site.cluster.add_backend(1);
    site.cluster.run_for(70 * SECOND);
    let ends = site.open_flow(successor);
    site.cluster.set_paused(successor, true);
    site.cluster.run_for(4 * SECOND);
    site.cluster.set_paused(old_process, false);
    site.cluster.run_for(5 * SECOND);
    (site.cluster).start_connect(site.peer, CLIENT_PORT + 1, SERVICE);
    site.cluster.run_for(SECOND);
    let old_endpoint = site.cluster.get_endpoint(old_process).unwrap();
    assert_eq!(old_endpoint.flows.len(), 1);
    (ends, old_process)
}

#[test]
fn old_process_resets_no_flow_of_its_silent_successor() {
    for (gateway_index, is_restarted, is_leaving) in [
        (0, false, false),
        (1, false, false),
        (1, true, false),
        (1, false, true),
    ] {
        println!(
            "gateway_index={gateway_index} is_restarted={is_restarted} is_leaving={is_leaving}"
        );
        let mut site = Site::new();
        let ((opener, acceptor), old_process) =
            resume_old_process_behind_paused_successor(&mut site);
        if is_restarted {
            site.cluster.restart_gateway(site.gateways[gateway_index]);
        }
        if is_leaving {
            (site.cluster).update_stack(old_process, |stack, now| stack.leave(now));
        }
        site.route_through(gateway_index);
        site.cluster.send(opener, b"request");
        site.cluster.run_for(20 * SECOND);
        assert_eq!(site.cluster.get_flow(opener).error, None);
        site.cluster.set_paused(acceptor.process, false);
        site.cluster.run_for(40 * SECOND);
        assert_eq!(site.cluster.get_flow(acceptor).received, b"request");
    }
}

#[test]
fn old_process_resets_the_flow_of_its_silent_successor_after_holder_timeout() {
    let mut site = Site::new();
    let ((opener, _), _) = resume_old_process_behind_paused_successor(&mut site);
    site.cluster.run_for(55 * SECOND);
    site.cluster.send(opener, b"request");
    site.cluster.run_for(5 * SECOND);
    assert_eq!(
        site.cluster.get_flow(opener).error,
        Some(FlowError::ResetByPeer)
    );
}
