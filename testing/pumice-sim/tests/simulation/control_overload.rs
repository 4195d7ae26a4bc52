//! Gateways whose inside endpoints are all late at once.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use pumice_agent::FlowError;
use pumice_gateway::Event;
use pumice_sim::{Connection, FilterAction, Gateway, Micros, RuleId, SECOND, SERVICE, TestCluster};
use pumice_wire::{Frame, GatewayState, RefuseReason, mix_bits};

use crate::fixtures::{exchange_all, open_flows};

const GATEWAY_COUNT: u64 = 24;
const BACKEND_COUNT: u64 = 1500;

#[test]
fn late_endpoints_draw_few_challenges_and_relay_hints() {
    let mut cluster = TestCluster::new();
    cluster.network.is_recording = false;
    // The period is 1.5 s, as with 3,000 endpoints.
    cluster.gateway_config.max_heartbeat_rate = 1000;
    let gateways = cluster.add_gateways::<{ GATEWAY_COUNT as usize }>();
    let backends = Vec::from_iter((1..=BACKEND_COUNT).map(|id| cluster.add_backend(id as u32)));
    cluster.run_for(4 * SECOND);
    let addresses = BTreeSet::from_iter(backends.iter().map(|&id| cluster.get_address(id)));
    let (named_count, mut index) = (Rc::new(Cell::new(0)), 0);
    let count = named_count.clone();
    let rule = cluster.network.add_rule(move |datagram| {
        for frame in datagram.iter_frames() {
            if let Frame::PartiallyReachableEndpoints { endpoint_ids, .. } = frame {
                count.update(|old| old + endpoint_ids.len() as u64 / 4);
            }
        }
        index += 1;
        match addresses.contains(&datagram.destination) {
            true => FilterAction::Delay(3 * SECOND + mix_bits(index) % (SECOND / 5)),
            false => FilterAction::Pass,
        }
    });
    let old_count = cluster.sum_counters().get_event(Event::ChallengeSent);
    cluster.run_for(8 * SECOND);
    let challenge_count = cluster.sum_counters().get_event(Event::ChallengeSent) - old_count;
    assert!(
        challenge_count < 5 * GATEWAY_COUNT * BACKEND_COUNT,
        "challenge_count = {challenge_count}"
    );
    let ids_per_peer = named_count.get() / (GATEWAY_COUNT * (GATEWAY_COUNT - 1));
    assert!(
        ids_per_peer < BACKEND_COUNT * 3 / 2,
        "ids_per_peer = {ids_per_peer}"
    );
    cluster.network.remove_rule(rule);
    cluster.run_for(3 * SECOND);
    for gateway in gateways {
        let controller = &cluster.get_gateway(gateway).unwrap().controller;
        assert_eq!(controller.get_leased_count() as u64, BACKEND_COUNT);
    }
}

const USER_TIMEOUT: Micros = 30 * SECOND;
/// Each flow sends once in this many seconds.
const SEND_INTERVAL_SECONDS: usize = 10;

/// A cluster whose heartbeats, with a period of 1.5 s, are most of its work.
struct Site {
    cluster: TestCluster,
    connections: Vec<Connection>,
    gateway_hosts: Vec<IpAddr>,
    backend_hosts: Vec<IpAddr>,
}

impl Site {
    fn new() -> Self {
        let mut cluster = TestCluster::new();
        cluster.network.is_recording = false;
        cluster.gateway_config.max_heartbeat_rate = 200;
        cluster.agent_config.user_timeout = Duration::from_micros(USER_TIMEOUT);
        let gateways = cluster.add_gateways::<16>();
        let backend_hosts =
            Vec::from_iter((1..=6).map(|index| cluster.create_address(1, index).ip()));
        for id in 1..=300 {
            let host = backend_hosts[id as usize % backend_hosts.len()];
            cluster.add_backend_at(id, SocketAddr::new(host, 7000 + id as u16));
        }
        let devices = [(); 10].map(|()| cluster.add_device());
        cluster.run_for(5 * SECOND);
        let connections = devices.map(|device| open_flows(&mut cluster, device, SERVICE, 20));
        Self {
            gateway_hosts: Vec::from(gateways.map(|id| cluster.get_address(id).ip())),
            connections: connections.concat(),
            backend_hosts,
            cluster,
        }
    }

    fn run_load(&mut self, duration: Micros) {
        for _ in 0..duration / SECOND {
            let phase = (self.cluster.now() / SECOND) as usize % SEND_INTERVAL_SECONDS;
            for connection in (self.connections.iter().skip(phase)).step_by(SEND_INTERVAL_SECONDS) {
                if self.cluster.get_flow(connection.opener).error.is_none() {
                    self.cluster.send(connection.opener, b"request");
                }
            }
            self.cluster.run_for(SECOND);
        }
    }

    /// Runs the load for `duration`, and returns the datagrams a second that arrive at each of `hosts`.
    fn measure_rate(&mut self, hosts: &[IpAddr], duration: Micros) -> u64 {
        self.cluster.network.is_recording = true;
        self.run_load(duration);
        self.cluster.network.is_recording = false;
        let sent = std::mem::take(&mut self.cluster.network.sent);
        let count = (sent.iter())
            .filter(|(_, datagram)| hosts.contains(&datagram.destination.ip()))
            .count();
        count as u64 * SECOND / duration / hosts.len() as u64
    }

    fn count_failed_flows(&self) -> usize {
        (self.connections.iter())
            .filter(|own| self.cluster.get_flow(own.opener).error.is_some())
            .count()
    }

    fn get_max_period(&self) -> Duration {
        let now = pumice_wire::Instant::from_micros(self.cluster.now());
        (self.cluster.iter_gateways())
            .map(|gateway| {
                gateway
                    .controller
                    .inspect()
                    .get_status(now)
                    .heartbeat_period
            })
            .max()
            .unwrap()
    }
}

/// Gives gateways and backends these percentages of the capacity that they use, for twice `user_timeout`.
fn check_shortage(gateway_percent: u64, backend_percent: u64, max_queue_delay: Micros) {
    let mut site = Site::new();
    let groups = [
        (site.gateway_hosts.clone(), gateway_percent),
        (site.backend_hosts.clone(), backend_percent),
    ]
    .map(|(hosts, percent)| (site.measure_rate(&hosts, 5 * SECOND), hosts, percent));
    for (rate, hosts, percent) in &groups {
        for &host in hosts {
            let service_time = SECOND * 100 / (rate * percent);
            (site.cluster.network).limit_links(host, service_time, max_queue_delay);
        }
    }
    site.run_load(2 * USER_TIMEOUT);
    for &host in groups.iter().flat_map(|(_, hosts, _)| hosts) {
        site.cluster.network.limit_links(host, 0, 0);
    }
    site.run_load(10 * SECOND);
    assert_eq!(
        site.count_failed_flows(),
        0,
        "established flows have failed"
    );
    let duration = exchange_all(&mut site.cluster, &site.connections);
    assert!(duration < 2 * SECOND, "duration = {duration} µs");
    (site.cluster).connect(site.connections[0].opener.process, SERVICE);
    site.cluster.run_for(200 * SECOND);
    assert_eq!(site.get_max_period(), Duration::from_millis(1500));
}

#[test]
fn half_of_the_needed_capacity_breaks_no_flow() {
    for max_queue_delay in [SECOND / 2, 2 * SECOND] {
        check_shortage(50, 50, max_queue_delay);
    }
}

#[test]
fn shortage_at_the_gateways_alone_breaks_no_flow() {
    check_shortage(50, 1000, 4 * SECOND);
}

#[test]
fn shortage_at_the_backends_alone_breaks_no_flow() {
    check_shortage(1000, 50, 4 * SECOND);
}

/// A heartbeat and its answer pass four queues, which fill before endpoints learn of a longer period.
#[test]
#[should_panic(expected = "established flows have failed")]
fn known_issue_shortage_behind_queues_of_eight_seconds_breaks_no_flow() {
    check_shortage(50, 50, 8 * SECOND);
}

/// Applies `action` to the heartbeats to `hosts`.
fn filter_heartbeats(site: &mut Site, hosts: Vec<IpAddr>, action: FilterAction) -> RuleId {
    site.cluster.network.add_filter(action, move |datagram| {
        hosts.contains(&datagram.destination.ip())
            && (datagram.iter_frames()).any(|frame| matches!(frame, Frame::Heartbeat { .. }))
    })
}

/// Starts a connection each half second for `duration`, and returns how many are refused.
fn count_refusals(site: &mut Site, duration: Micros) -> usize {
    let ends = Vec::from_iter((0..2 * duration / SECOND).map(|_| {
        site.cluster.run_for(SECOND / 2);
        (site.cluster).start_connect(site.connections[0].opener.process, 0, SERVICE)
    }));
    let refusal = Some(FlowError::Refused(RefuseReason::Overloaded));
    (ends.iter())
        .filter(|&&end| site.cluster.get_flow(end).error == refusal)
        .count()
}

#[test]
fn new_connections_are_refused_only_while_leases_keep_lapsing() {
    for (action, is_refused) in [
        (FilterAction::Delay(6 * SECOND), true),
        (FilterAction::Drop, false),
    ] {
        let mut site = Site::new();
        let hosts = site.gateway_hosts.clone();
        let rule = filter_heartbeats(&mut site, hosts, action);
        let mut refused_count = count_refusals(&mut site, 12 * SECOND);
        site.cluster.network.remove_rule(rule);
        refused_count += count_refusals(&mut site, 10 * SECOND);
        assert_eq!(refused_count > 0, is_refused, "{action:?}");
        assert_eq!(count_refusals(&mut site, 5 * SECOND), 0, "{action:?}");
    }
}

#[test]
fn dead_backends_do_not_lengthen_the_period() {
    let mut site = Site::new();
    for id in Vec::from_iter(site.cluster.iter_endpoint_ids().take(200)) {
        site.cluster.kill(id);
    }
    for _ in 0..20 {
        site.cluster.run_for(SECOND);
        assert!(site.get_max_period() <= Duration::from_millis(1500));
    }
}

#[test]
fn longer_leases_of_a_congested_peer_withdraw_no_gateway_when_most_backends_die() {
    let mut site = Site::new();
    let hosts = vec![site.gateway_hosts[0]];
    let rule = filter_heartbeats(&mut site, hosts, FilterAction::Delay(2 * SECOND));
    site.cluster.run_for(10 * SECOND);
    site.cluster.network.remove_rule(rule);
    assert!(site.get_max_period() >= Duration::from_secs(6));
    for id in Vec::from_iter(site.cluster.iter_endpoint_ids().take(200)) {
        site.cluster.kill(id);
    }
    for second in 0..45 {
        site.cluster.run_for(SECOND);
        let is_ready = |gateway: &Gateway| gateway.controller.get_state() == GatewayState::Ready;
        assert!(
            site.cluster.iter_gateways().all(is_ready),
            "a gateway has withdrawn after {second} s"
        );
    }
}
