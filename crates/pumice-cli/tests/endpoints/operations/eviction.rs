//! `pumice evict`.

use pumice::AgentState;
use pumice_io::Signal;
use pumice_testbed::{wait_for_value, wait_until};

use super::state_directory::{restart_alone, start_saving_site};
use super::{Site, start_site};
use crate::fixture::{SERVICE_NAME, Server, fetch_cluster_at};
use crate::monitoring::run_command;

#[test]
fn dry_run_counts_the_flows_and_an_eviction_fences_the_backend() {
    let mut site = start_site(1, |_| {});
    let flows = site.open_flows(3);
    wait_until("the dry run to count 3 flows", || {
        let output = site.run_command(0, "evict --endpoint 1 --dry-run", 0);
        output.contains("still heard, 3 flows")
    });
    assert_eq!(site.backends[0].get_status().state, AgentState::Ready);
    site.fixture.cluster.kill_gateway(2).unwrap();
    let output = site.run_command(0, "evict --endpoint 1", 0);
    assert!(output.contains("1 endpoints, 3 flows"), "{output}");
    let output = site.run_command(1, "evict --endpoint 1 --dry-run", 0);
    assert!(output.contains("knows no such process"), "{output}");
    wait_until("the backend to be fenced", || {
        site.backends[0].get_status().state == AgentState::Fenced
    });
    drop(flows);
    let id = site.add_backend(SERVICE_NAME, 1);
    assert_eq!(site.open_flows(1)[0].backend_id, id);
}

#[test]
fn status_names_a_killed_gateway_as_no_problem_until_its_return_or_eviction() {
    let mut site = Site::start(|_| {});
    let address = site.fixture.cluster.get_data_addresses()[2];
    let wait_for_status = |site: &Site, is_lost: bool| {
        wait_until(&format!("a status with is_lost = {is_lost}"), || {
            let output = run_command(&site.fixture, 0, "status");
            let text = String::from_utf8(output.stdout).unwrap();
            output.status.success()
                && text.contains(&format!("Lost gateways: {address}.")) == is_lost
                && !(text.lines()).any(|line| {
                    line.starts_with("problem: ") && line.contains(&format!(" {address}: "))
                })
        });
    };
    let kill_gateway = |site: &mut Site| {
        wait_until("gateway 0 to have a report of gateway 2", || {
            let cluster = fetch_cluster_at(&site.fixture, 0);
            cluster.has_agreement() && cluster.find_summary(address).is_some()
        });
        site.fixture.cluster.kill_gateway(2).unwrap();
        wait_for_status(site, true);
    };
    kill_gateway(&mut site);
    site.fixture.cluster.restart_gateway(2).unwrap();
    wait_for_status(&site, false);
    kill_gateway(&mut site);
    site.run_command(0, &format!("evict --gateway {address}"), 0);
    wait_for_status(&site, false);
}

#[test]
fn eviction_needs_exactly_one_valid_target() {
    let site = Site::start(|_| {});
    for options in [
        "--dry-run",
        "--endpoint 0",
        "--gateway a",
        "--endpoint 1 --gateway 127.0.0.1:1",
    ] {
        site.run_command(0, &format!("evict {options}"), 2);
    }
}

#[test]
fn paused_gateway_exits_after_its_eviction_and_its_successor_stays() {
    let mut site = start_site(1, |_| {});
    let load = site.start_load();
    let address = site.fixture.cluster.get_data_addresses()[2];
    site.fixture
        .cluster
        .signal_gateway(2, Signal::STOP)
        .unwrap();
    site.run_command(0, &format!("evict --gateway {address}"), 0);
    site.fixture
        .cluster
        .signal_gateway(2, Signal::CONT)
        .unwrap();
    let (index, status) = wait_for_value("the gateway exits", || {
        site.fixture.cluster.reap_gateways().unwrap().pop()
    });
    assert_eq!((index, status.code()), (2, Some(1)));
    site.finish_load(load);
    site.fixture.cluster.restart_gateway(2).unwrap();
    site.run_command(0, "evict --endpoint 9", 0);
    let state = site.fixture.cluster.gateways()[2]
        .fetch_status()
        .unwrap()
        .state;
    assert_eq!(state, pumice_wire::GatewayState::Ready);
}

#[test]
fn saved_eviction_fences_a_paused_backend_after_a_kill_of_all_gateways() {
    let (mut site, server) = (start_saving_site(), Server::bind());
    let mut backend = site.fixture.spawn_serve(server.address, "");
    wait_until("the backend to register", || {
        (site.run_command(0, "evict --endpoint 1 --dry-run", 0)).contains("still heard")
    });
    backend.send_signal(Signal::STOP);
    site.run_command(0, "evict --endpoint 1", 0);
    restart_alone(&mut site, 0);
    backend.send_signal(Signal::CONT);
    assert_eq!(backend.wait_for_exit().code(), Some(3));
}

#[test]
fn status_lists_the_zones_and_an_eviction_ends_the_processes_of_one() {
    let (mut site, server) = (Site::start(|_| {}), Server::bind());
    for (index, name) in ["east", "east", "West"].into_iter().enumerate() {
        site.edit_file(index, |config| config.zone = Some(name.into()));
        site.fixture.cluster.restart_gateway(index).unwrap();
    }
    let [mut east, mut west] = ["--zone EAST", "--zone west"]
        .map(|option| site.fixture.spawn_serve(server.address, option));
    wait_until("the status to list both zones", || {
        let status = site.run_command(0, "status", 0);
        let words = Vec::from_iter(status.split_whitespace()).join(" ");
        words.contains("FLOWS east 2 1 0 west 1 1 0")
    });
    let output = site.run_command(0, "evict --zone west", 0);
    assert!(output.contains("1 gateways, 1 endpoints"), "{output}");
    assert_eq!(west.wait_for_exit().code(), Some(3));
    let (index, _) = wait_for_value("the gateway exits", || {
        site.fixture.cluster.reap_gateways().unwrap().pop()
    });
    assert_eq!((index, east.is_running()), (2, true));
}
