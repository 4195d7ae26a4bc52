//! The gateways that notice a backend's crash while its heartbeats to the others are 15 s apart.

use std::cell::Cell;
use std::net::SocketAddr;
use std::rc::Rc;

use pumice_check::Micros;
use pumice_gateway::Event;
use pumice_sim::{FilterAction, ProcessId, SECOND, SERVICE};
use pumice_wire::codec::Field;
use pumice_wire::{Frame, Heartbeat};

use crate::plain_site::Site;

const BACKEND_COUNT: usize = 3;

/// A site with the heartbeat period of 30,000 endpoints, and `2 + COUNT` gateways.
fn create_site<const COUNT: usize>() -> (Site, [ProcessId; BACKEND_COUNT]) {
    let mut site = Site::with_config(|cluster| cluster.gateway_config.max_heartbeat_rate = 1);
    site.cluster.network.is_recording = false;
    site.cluster.add_gateways::<COUNT>();
    let backends = std::array::from_fn(|index| site.cluster.add_backend(1 + index as u32));
    for id in BACKEND_COUNT..15 {
        site.cluster.add_client(1 + id as u32);
    }
    site.cluster.run_for(40 * SECOND);
    (site, backends)
}

/// The gateways that `backend` asks to watch it in the next 3 s.
fn list_watchers(site: &mut Site, backend: ProcessId) -> Vec<ProcessId> {
    site.cluster.network.is_recording = true;
    site.cluster.run_for(3 * SECOND);
    site.cluster.network.is_recording = false;
    let (source, sent) = (
        site.cluster.get_address(backend),
        std::mem::take(&mut site.cluster.network.sent),
    );
    let is_watch = |frame: Frame<'_>| match frame {
        Frame::Heartbeat { mut body } => {
            Heartbeat::read(&mut body).unwrap().watch_period_millis > 0
        }
        _ => false,
    };
    let mut gateways = site.cluster.list_gateways();
    gateways.retain(|&gateway| {
        let ends = (source, site.cluster.get_address(gateway));
        (sent.iter()).any(|(_, own)| {
            (own.source, own.destination) == ends && own.iter_frames().any(is_watch)
        })
    });
    gateways
}

/// Opens 20 flows a second for `duration`, through each gateway in turn. Returns the time until the last
/// SYN that went to `address`.
fn measure_last_syn(site: &mut Site, address: SocketAddr, duration: Micros) -> Option<Micros> {
    let has_syn = Rc::new(Cell::new(false));
    let observed = has_syn.clone();
    let rule = site.cluster.network.add_rule(move |sent| {
        let is_syn = |frame| matches!(frame, Frame::PlainSyn { .. });
        observed.update(|old| old || sent.destination == address && sent.iter_frames().any(is_syn));
        FilterAction::Pass
    });
    let (start, mut last_time) = (site.cluster.now(), None);
    for gateway in site.cluster.list_gateways().into_iter().cycle() {
        site.router.route_all(site.cluster.get_address(gateway));
        site.cluster.start_connect(site.peer, 0, SERVICE);
        site.cluster.run_for(SECOND / 20);
        let elapsed = site.cluster.now() - start;
        last_time = has_syn.take().then_some(elapsed).or(last_time);
        if elapsed >= duration {
            break;
        }
    }
    site.cluster.network.remove_rule(rule);
    last_time
}

fn assert_crash_is_noticed(site: &mut Site, backend: ProcessId) {
    let address = site.cluster.get_address(backend);
    site.cluster.kill(backend);
    let last_time = measure_last_syn(site, address, 25 * SECOND);
    assert!(last_time < Some(4 * SECOND), "{last_time:?} µs");
}

#[test]
fn new_flows_leave_a_crashed_backend_within_4_s() {
    for ((mut site, backends), watcher_count) in [(create_site::<0>(), 1), (create_site::<18>(), 3)]
    {
        assert_eq!(list_watchers(&mut site, backends[0]).len(), watcher_count);
        assert_eq!(
            site.cluster
                .sum_counters()
                .get_event(Event::EndpointSuspected),
            0
        );
        assert_crash_is_noticed(&mut site, backends[0]);
    }
}

#[test]
fn crash_is_noticed_although_two_watchers_die_with_the_backend() {
    let (mut site, [backend, ..]) = create_site::<18>();
    for watcher in list_watchers(&mut site, backend).into_iter().skip(1) {
        site.cluster.kill(watcher);
    }
    assert_crash_is_noticed(&mut site, backend);
}

#[test]
fn dead_watcher_is_replaced() {
    let (mut site, [backend, ..]) = create_site::<1>();
    let watcher = list_watchers(&mut site, backend)[0];
    site.cluster.kill(watcher);
    site.cluster.run_for(4 * SECOND);
    assert_crash_is_noticed(&mut site, backend);
}

#[test]
fn backend_that_only_its_watcher_has_lost_keeps_getting_flows() {
    let (mut site, [backend, ..]) = create_site::<1>();
    let watcher = list_watchers(&mut site, backend)[0];
    site.cluster.cut_link(backend, watcher);
    site.cluster.run_for(4 * SECOND);
    assert!(
        site.cluster
            .sum_counters()
            .get_event(Event::EndpointSuspected)
            > 1
    );
    let address = site.cluster.get_address(backend);
    assert!(measure_last_syn(&mut site, address, 2 * SECOND).is_some());
}

#[test]
fn suspected_backend_keeps_its_flows_and_gets_new_ones_when_it_resumes() {
    let (mut site, backends) = create_site::<1>();
    let openers = [(); 20].map(|()| site.cluster.start_connect(site.peer, 0, SERVICE));
    site.cluster.run_for(SECOND);
    let address = site.cluster.get_address(backends[0]);
    site.cluster.set_paused(backends[0], true);
    site.route_through(1);
    openers
        .iter()
        .for_each(|&end| site.cluster.send(end, b"request"));
    assert!(measure_last_syn(&mut site, address, 30 * SECOND) < Some(4 * SECOND));
    site.cluster.set_paused(backends[0], false);
    assert!(measure_last_syn(&mut site, address, 2 * SECOND).is_some());
    site.cluster.run_for(40 * SECOND);
    let flows = (backends.iter()).flat_map(|&id| &site.cluster.get_endpoint(id).unwrap().flows);
    assert_eq!(
        flows.filter(|flow| flow.received == b"request").count(),
        openers.len()
    );
}
