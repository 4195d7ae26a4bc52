//! Reloads, revocation and a rolling restart.

use std::fs;
use std::net::IpAddr;

use pumice::{Endpoint, EndpointConfig, FlowError, RefuseReason, get_flow_error};
use pumice_io::Signal;
use pumice_node::config::{RouteConfig, ServiceConfig};
use pumice_testbed::{wait_for_value, wait_until};

use super::load::serve_flows;
use super::{Site, start_site};
use crate::fixture::SERVICE_ADDRESS;

fn create_api_service() -> ServiceConfig {
    ServiceConfig::new("api", "192.0.2.2:443".parse().unwrap())
}

fn wait_for_counter(site: &Site, name: &str, expected_count: u64) {
    wait_until(name, || {
        let status = site.fixture.cluster.gateways()[0].fetch_status().unwrap();
        status.counters[name] == expected_count
    });
}

#[test]
fn sighup_applies_a_valid_file_and_an_invalid_one_changes_nothing() {
    let mut site = start_site(1, |_| {});
    let load = site.start_load();
    let cluster = &mut site.fixture.cluster;
    (cluster.edit_configs(|config| config.services.push(create_api_service()))).unwrap();
    let path = cluster.get_config_path(0);
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("{text}[[services]]\nname = 'a'\n")).unwrap();
    cluster.signal_gateway(0, Signal::HUP).unwrap();
    wait_for_counter(&site, "config.reload_failures", 1);
    let output = site.run_command(0, "config check", 2);
    assert!(output.contains("missing field `address`"), "{output}");

    // This file parses, so only the gateway finds the error.
    let duplicate = format!("[[services]]\nname = 'a'\naddress = '{SERVICE_ADDRESS}'\n");
    fs::write(&path, format!("{text}{duplicate}")).unwrap();
    let output = site.run_command(0, "reload", 2);
    assert!(output.contains("is listed twice"), "{output}");
    assert!(!site.run_command(0, "status", 0).contains("192.0.2.2:443"));

    site.replace_last_gateway();
    fs::write(&path, text.replace("workers = 1", "workers = 2")).unwrap();
    (site.fixture.cluster.signal_gateway(0, Signal::HUP)).unwrap();
    wait_for_counter(&site, "config.reloads", 1);
    site.run_command(0, "status --wait-for-agreement 90s", 0);
    assert!(site.run_command(1, "status", 0).contains("192.0.2.2:443"));
    let output = site.run_command(0, "reload", 0);
    assert!(output.ends_with("at a restart: workers\n"), "{output}");
    site.finish_load(load);
}

#[test]
fn services_routes_and_public_addresses_change_and_old_flows_continue() {
    let mut site = start_site(2, |_| {});
    let load = site.start_load();
    let api_id = site.add_backend("api", 1);
    let (api_address, server_address) = (
        create_api_service().address,
        "198.51.100.1:25".parse().unwrap(),
    );
    let config = EndpointConfig {
        bind: Some("127.0.0.1:0".parse().unwrap()),
        ..site.fixture.create_config(None)
    };
    let server = site.run(Endpoint::start(config)).unwrap();
    let mut listener = server.listen(server_address).unwrap();
    let inside_client = site.backends[0].clone();
    let assert_unrouted = |site: &Site| {
        site.assert_refused(&site.client, api_address, RefuseReason::NoRoute);
        site.assert_refused(&inside_client, server_address, RefuseReason::NoRoute);
    };
    assert_unrouted(&site);

    let public_ip = IpAddr::from([203, 0, 113, 77]);
    site.roll_out(|config| {
        config.services.push(create_api_service());
        config.public.addresses = vec![public_ip.into()];
        config.routes.push(RouteConfig {
            prefix: server_address.ip().into(),
            via: server.underlay_address(),
        });
    });
    let _stream = site.run(inside_client.connect(server_address)).unwrap();
    let accepted = site.run(listener.accept()).unwrap();
    assert_eq!(accepted.peer_address().ip(), public_ip);
    site.runtime.spawn(serve_flows(listener, 0));
    let mut flows = [
        site.open_flow(&site.client, api_address).unwrap(),
        site.open_flow(&inside_client, server_address).unwrap(),
    ];
    assert_eq!(flows[0].backend_id, api_id);

    site.roll_out(|config| {
        config.services.pop();
        config.routes.clear();
        config.public.addresses = vec![IpAddr::from([203, 0, 113, 78]).into()];
    });
    assert_unrouted(&site);
    site.finish_load(load);
    for flow in &mut flows {
        site.run(flow.exchange()).unwrap();
    }
}

#[test]
fn revocation_ends_only_the_flows_of_the_revoked_endpoint() {
    let mut site = start_site(2, |config| config.services.push(create_api_service()));
    let load = site.start_load();
    let (revoked_id, address) = (site.add_backend("api", 1), create_api_service().address);
    let mut flow = site.open_flow(&site.client, address).unwrap();
    site.roll_out(|config| config.revoked_endpoints = vec![revoked_id.into()]);
    let error = site.run(site.backends[2].wait_stopped());
    assert_eq!(get_flow_error(&error), Some(FlowError::Revoked));
    let error = site.run(flow.exchange()).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    site.assert_refused(&site.client, address, RefuseReason::NoBackend);
    site.finish_load(load);
}

#[test]
fn rolling_restart_breaks_no_flow() {
    let mut site = start_site(2, |_| {});
    let load = site.start_load();
    let cluster = &mut site.fixture.cluster;
    cluster.edit_configs(|config| config.workers = 2).unwrap();
    for index in 0..3 {
        cluster.signal_gateway(index, Signal::TERM).unwrap();
        if index == 1 {
            cluster.kill_gateway(0).unwrap();
        }
        let (_, status) = wait_for_value("the drain", || cluster.reap_gateways().unwrap().pop());
        assert!(status.success(), "{status}");
        cluster.restart_gateway(index).unwrap();
        let status = cluster.gateways()[index].fetch_status().unwrap();
        assert_eq!(status.worker_count, 2);
    }
    site.finish_load(load);
}
