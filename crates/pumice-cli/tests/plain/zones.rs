//! Two zones, between which the router stops forwarding. The tests print their times with `--nocapture`.

use std::io::Write;
use std::time::{Duration, Instant};

use pumice_testbed::wait_until;

use crate::fixture::*;
use crate::streams::assert_reset;

/// The subnets of gateways 0 and 2 and of backend 1, and those of gateway 1 and backend 2.
const ZONE_SUBNETS: [&[u8]; 2] = [&[10, 12, 21], &[11, 22]];

fn add_zone(config: String) -> String {
    let zone = if config.starts_with("listen = '10.9.11.") {
        "b"
    } else {
        "a"
    };
    format!("zone = '{zone}'\n{config}")
}

/// Returns the site with its backends, and some connections of each zone.
fn start_zones() -> Option<(Site, [InsideHost; 2], [Vec<EchoConnection>; 2])> {
    let mut site = Site::start_edited(&[], "holder_timeout = '20s'", add_zone)?;
    site.start_gateway(2);
    // The weights follow the zones' shares of the gateways.
    let backends = [(1, "--zone a --weight 2"), (2, "--zone b --weight 1")].map(|(id, options)| {
        let command =
            format!("agent --state-file {id}.state --service web={SERVER_PORT} {options}");
        let host = site.add_inside_host(id, &command);
        start_echo_server(&host.namespace, id);
        host
    });
    std::thread::sleep(Duration::from_secs(2));
    let connections = [0, 1].map(|index| {
        site.route_through(&[index]);
        open_connections(&site, index + 1)
    });
    Some((site, backends, connections))
}

#[track_caller]
fn open_connections(site: &Site, expected_id: usize) -> Vec<EchoConnection> {
    let connections = Vec::from_iter((0..20).map(|_| site.connect(SERVICES[0])));
    assert!(connections.iter().all(|own| own.server_id == expected_id));
    connections
}

/// `verb` adds or deletes the rules that drop the packets between the zones.
fn set_cut(site: &Site, verb: &str) {
    for (first, second) in ZONE_SUBNETS[0]
        .iter()
        .flat_map(|a| ZONE_SUBNETS[1].iter().map(move |b| (a, b)))
    {
        for (source, destination) in [(first, second), (second, first)] {
            site.router.run(&format!(
                "ip rule {verb} from 10.9.{source}.0/24 to 10.9.{destination}.0/24 blackhole"
            ));
        }
    }
}

#[test]
fn both_sides_of_a_cut_keep_their_flows_and_take_new_ones() {
    let Some((mut site, _backends, connections)) = start_zones() else {
        return;
    };
    set_cut(&site, "add");
    let (cut_at, mut longest) = (Instant::now(), Duration::ZERO);
    while cut_at.elapsed() < Duration::from_secs(12) {
        if cut_at.elapsed() > Duration::from_secs(6) {
            site.gateways.remove(&0);
        }
        let first_index = if site.gateways.contains_key(&0) { 0 } else { 2 };
        for (zone_index, gateway_index) in [first_index, 1].into_iter().enumerate() {
            site.route_through(&[gateway_index]);
            let start = Instant::now();
            assert_echoes(&connections[zone_index]);
            assert_echoes(&open_connections(&site, zone_index + 1));
            longest = longest.max(start.elapsed());
            std::thread::sleep(Duration::from_millis(100));
        }
    }
    println!("the longest 20 exchanges and 20 new connections took {longest:?}");
}

#[test]
fn eviction_of_a_zone_resets_its_waiting_clients() {
    let Some((site, [_first, mut second], [connections, lost_connections])) = start_zones() else {
        return;
    };
    // The gateways then have a full history.
    std::thread::sleep(Duration::from_secs(20));
    set_cut(&site, "add");
    site.route_through(&[0, 2]);
    for connection in &lost_connections {
        (&connection.stream).write_all(b"request").unwrap();
    }
    std::thread::sleep(Duration::from_secs(7));
    assert_eq!(site.sum_counter("event.unclaimed_segment_reset"), 0);
    let start = Instant::now();
    let output = site.run_pumice("evict --zone b --admin unix:0.sock");
    assert!(
        output.contains("1 gateways, 1 endpoints, 20 flows"),
        "{output}"
    );
    (lost_connections.iter()).for_each(|connection| assert_reset(&connection.stream));
    println!("the last client was reset after {:?}", start.elapsed());
    assert_echoes(&connections);
    set_cut(&site, "delete");
    assert_eq!(second.process.wait_for_exit().code(), Some(3));
}

#[test]
fn agent_that_restarts_behind_the_cut_after_its_eviction_starts_a_new_incarnation() {
    let Some((site, [_first, mut second], _connections)) = start_zones() else {
        return;
    };
    set_cut(&site, "add");
    second.process.kill();
    // The command returns without waiting for a gateway that no longer reports.
    std::thread::sleep(Duration::from_secs(5));
    site.run_pumice("evict --endpoint 2 --admin unix:0.sock");
    site.restart_endpoint(&mut second);
    second.process.wait_for_output("the agent is ready");
    site.route_through(&[1]);
    assert_echoes(&open_connections(&site, 2));
    set_cut(&site, "delete");
    second.process.wait_for_output("starting a new one");
    second.process.wait_for_nth_line("the agent is ready", 2);
    wait_until("the backend takes flows again", || {
        site.connect(SERVICES[0]).server_id == 2
    });
}
