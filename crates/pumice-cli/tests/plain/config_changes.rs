//! Changes of the cluster configuration under plain flows.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use pumice_node::config::{ServiceConfig, SharedKeys};
use pumice_testbed::{set_timeouts, wait_for_value, wait_until};

use crate::fixture::*;
use crate::outbound::{SERVERS, add_tun_client};
use crate::streams::assert_reset;
use crate::udp_fixture::{
    UDP_SERVICES, add_echo_backend, assert_echo, connect_socket, set_affinity,
};

pub(super) const HOST_RULE: &str = r#"{ inner = "10.0.0.2", public = "198.51.100.9" },"#;

/// Runs `pumice ARGUMENTS` at the first running gateway, and returns its exit status and output.
pub(super) fn run_command(site: &Site, arguments: &str) -> (i32, String) {
    let index = site.gateways.keys().next().unwrap();
    let command_line = format!("{PROGRAM} {arguments} --admin unix:{index}.sock");
    let mut process = site.start_program(&site.router, &command_line);
    (
        process.wait_for_exit().code().unwrap(),
        process.read_output(),
    )
}

/// Applies the keys in force with `edit`, in a file that also has `[plain]`.
fn apply_edit(site: &Site, options: &str, edit: impl FnOnce(&mut SharedKeys)) -> (i32, String) {
    let mut keys: SharedKeys = toml::from_str(&run_command(site, "config show").1).unwrap();
    edit(&mut keys);
    std::fs::write(
        site.get_path("site.toml"),
        keys.format_toml().unwrap() + "[plain]",
    )
    .unwrap();
    run_command(site, &format!("config apply site.toml {options}"))
}

#[track_caller]
fn assert_result((code, output): (i32, String), expected_code: i32, expected_text: &str) {
    assert!(
        code == expected_code && output.contains(expected_text),
        "{code}: {output}"
    );
}

fn count_retired_entries(site: &Site) -> u64 {
    let get_count = |&index: &usize| site.fetch_status(index).gauges["config.retired_entries"];
    site.gateways.keys().map(get_count).sum()
}

fn has_route(site: &Site, index: usize, ip: &str) -> bool {
    let routes = site.gateway_hosts[index].run("ip route show table all");
    routes.contains(&format!("{ip} "))
}

fn remove_second_address(keys: &mut SharedKeys) {
    (keys.services).retain(|service| service.address.to_string() != "192.0.2.2:80");
}

#[test]
fn removed_address_serves_its_flows_and_is_released_after_the_last() {
    check_removed_address(false);
}

#[test]
fn removed_address_outlives_all_gateways_until_a_reset_order() {
    check_removed_address(true);
}

fn check_removed_address(replaces_gateways: bool) {
    let Some(mut site) = Site::start_with(&[], "holder_timeout = '3s'") else {
        return;
    };
    let _backend = site.add_echo_backend(1, HostKind::Tun);
    let connections = [site.connect("192.0.2.2:80")];
    assert_result(
        apply_edit(&site, "--dry-run", remove_second_address),
        0,
        "FLOWS AT MOST",
    );
    assert_result(
        apply_edit(&site, "", remove_second_address),
        0,
        "Generation 2",
    );
    EchoConnection::open(&site.peer, "192.0.2.2:80").unwrap_err();
    if replaces_gateways {
        // The new gateways' files still have the address.
        site.replace_gateways();
    }
    assert_echoes(&connections);
    EchoConnection::open(&site.peer, "192.0.2.2:80").unwrap_err();
    assert_result(run_command(&site, "config release"), 0, "192.0.2.2:80");

    drop(connections);
    if replaces_gateways {
        let output = run_command(&site, "config release --reset-flows");
        assert_result(output, 0, "Generation 3");
    }
    wait_until("the entry and its routes are gone", || {
        count_retired_entries(&site) == 0
            && (site.gateways.keys()).all(|&index| !has_route(&site, index, "192.0.2.2"))
    });
}

#[test]
fn address_from_a_peers_update_is_routed_and_outlives_a_restart_of_all_gateways() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    let mut backend = site.add_echo_backend(1, HostKind::Tun);
    let read_copy = || std::fs::read(site.get_path("1.state.config")).unwrap_or_default();
    let first_copy = wait_for_value("the agent has saved the first generation", || {
        Some(read_copy()).filter(|bytes| !bytes.is_empty())
    });
    let move_address =
        |keys: &mut SharedKeys| keys.services[0].address = "192.0.2.9:80".parse().unwrap();
    assert_result(apply_edit(&site, "", move_address), 0, "Generation 2");
    wait_until("the peer has the route", || {
        has_route(&site, 1, "192.0.2.9")
    });
    site.route_through(&[1]);
    let connections = [site.connect("192.0.2.9:80")];
    wait_until("the agent has saved the second", || {
        read_copy().len() > first_copy.len()
    });
    (0..2).for_each(|index| site.kill_gateway(index));
    site.restart_endpoint(&mut backend);
    site.start_gateway(2);
    wait_until("the gateway has the route", || {
        has_route(&site, 2, "192.0.2.9")
    });
    assert_echoes(&connections);
}

#[test]
fn agent_with_only_udp_flows_restores_the_configuration_after_its_restart() {
    let Some(mut site) = Site::start_edited(&[], "", |config| set_affinity(config, "")) else {
        return;
    };
    let (mut backend, _server) = add_echo_backend(&site, 1, "");
    let socket = connect_socket(&site.peer, UDP_SERVICES[0]);
    assert_echo(&socket, 1);
    let read_copy = || std::fs::read(site.get_path("1.state.config")).unwrap_or_default();
    let first_copy = wait_for_value("the agent has saved the first generation", || {
        Some(read_copy()).filter(|bytes| !bytes.is_empty())
    });
    let revoke_endpoint = |keys: &mut SharedKeys| keys.revoked_endpoints.push(77);
    assert_result(apply_edit(&site, "", revoke_endpoint), 0, "Generation 2");
    wait_until("the agent has saved the second", || {
        read_copy().len() > first_copy.len()
    });
    (0..2).for_each(|index| site.kill_gateway(index));
    site.restart_endpoint(&mut backend);
    site.start_gateway(2);
    wait_until("the gateway has the second generation", || {
        run_command(&site, "config show")
            .1
            .contains("revoked_endpoints = [77]")
    });
}

#[test]
fn release_resets_only_the_flows_of_retired_entries_even_after_a_restart() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    let _backend = site.add_echo_backend(1, HostKind::Tun);
    let [kept, retired] = [SERVICES[0], "192.0.2.2:80"].map(|address| site.connect(address));
    assert_result(
        apply_edit(&site, "", remove_second_address),
        0,
        "Generation 2",
    );
    site.replace_gateways();
    assert_result(
        run_command(&site, "config release --reset-flows"),
        0,
        "in force",
    );
    // The backend's RST may have arrived already.
    match (&retired.stream).write_all(b"?") {
        Ok(()) => assert_reset(&retired.stream),
        Err(error) => assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset),
    }
    assert_echoes(&[kept]);
}

#[test]
fn ports_of_a_removed_rule_go_to_no_other_host_until_its_release() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    site.kill_gateway(1);
    let listener = site.peer.call(|| TcpListener::bind(SERVERS[0])).unwrap();
    let mut host = add_tun_client(&site, 2);
    // With these, the gateway stays ready while the first host is paused.
    let _other_hosts = [3, 4].map(|id| add_tun_client(&site, id));
    let connect = || TcpStream::connect(SERVERS[0]);
    let mut client = set_timeouts(host.namespace.call(connect).unwrap());
    let mut server = set_timeouts(listener.accept().unwrap().0);
    let (is_applied, output) = site.reload_gateway(0, HOST_RULE, "");
    assert!(is_applied, "{output}");
    wait_until("the retired rule's flow has taken the XDP program", || {
        client.write_all(b"!").unwrap();
        server.read_exact(&mut [0]).unwrap();
        !HAS_XDP || site.sum_counter("xdp.forwarded") > 10
    });
    let owner = site.run_pumice("explain --config 0.toml --public 198.51.100.9:10000");
    assert!(owner.contains("belongs to 10.0.0.2 "), "{owner}");
    let reuse_address = |keys: &mut SharedKeys| {
        let rule = toml::from_str("inner = '10.0.1.1'\npublic = '198.51.100.9'").unwrap();
        keys.egress.push(rule);
    };
    assert_result(
        apply_edit(&site, "--dry-run", reuse_address),
        2,
        "refused: ",
    );
    assert_result(apply_edit(&site, "", reuse_address), 2, "198.51.100.9");

    // The host misses the release, and keeps its flow.
    host.process.send_signal(pumice_io::Signal::STOP);
    assert_result(
        run_command(&site, "config release --reset-flows"),
        0,
        "in force",
    );
    // The killed gateway might run behind a partition, and give the address to yet another host.
    let (code, output) = apply_edit(&site, "--wait 100ms", reuse_address);
    let address = output.split_whitespace().last().unwrap().to_owned();
    assert_result((code, output), 1, "accept it or are evicted");
    assert_result(
        run_command(&site, "status"),
        1,
        &format!("evict --gateway {address}"),
    );
    assert_result(
        run_command(&site, &format!("evict --gateway {address}")),
        0,
        "in force",
    );
    assert_result(apply_edit(&site, "", |_| {}), 0, "in force");
    client.write_all(b"?").unwrap();
    host.process.send_signal(pumice_io::Signal::CONT);
    assert_reset(&client);
    server.set_nonblocking(true).unwrap();
    assert!(
        !matches!(server.peek(&mut [0]), Ok(1)),
        "the server has received the segment"
    );
}

#[test]
fn address_of_an_unused_rule_goes_to_another_host_in_two_consecutive_reloads() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    start_echo_server(&site.peer, 0);
    let host = add_tun_client(&site, 3);
    let new_rule = "egress = [{ inner = '10.0.0.3', public = '198.51.100.9' },";
    for (old, new) in [(HOST_RULE, ""), ("egress = [", new_rule)] {
        for index in 0..2 {
            let (is_reloaded, output) = site.reload_gateway(index, old, new);
            assert!(is_reloaded, "{output}");
        }
    }
    let connection = EchoConnection::open(&host.namespace, SERVERS[0]).unwrap();
    assert_eq!(connection.observed_source.ip().to_string(), "198.51.100.9");
}

/// Each address is a route of the kernel and, with XDP, an entry of the program's table.
#[test]
fn last_of_ten_thousand_added_addresses_serves_plain_clients() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let _backend = site.add_echo_backend(1, HostKind::Tun);
    let old_connection = site.connect(SERVICES[0]);
    let add_services = |keys: &mut SharedKeys| {
        keys.services.extend((1..=10_000).map(|index| {
            let address = format!("[2001:db8:9::{index:x}]:80");
            ServiceConfig::new("web", address.parse().unwrap())
        }));
    };
    assert_result(apply_edit(&site, "", add_services), 0, "Generation 2");
    site.route_through(&[0]);
    assert_echoes(&[old_connection, site.connect("[2001:db8:9::2710]:80")]);
}

#[test]
fn rule_that_can_never_match_is_refused_in_a_change_and_reported_in_a_stored_file() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    let expected = "198.51.100.9/32 can never match";
    assert_result(
        apply_edit(&site, "", |keys| keys.egress.swap(0, 1)),
        2,
        expected,
    );
    let general_rule = "egress = [{ inner = '10.0.0.2/31', public = '198.51.100.11' },";
    let (is_reloaded, output) = site.reload_gateway(0, "egress = [", general_rule);
    assert!(!is_reloaded && output.contains(expected), "{output}");

    assert!(
        site.run_pumice("config check --config 0.toml")
            .contains(expected)
    );
    (0..2).for_each(|index| site.kill_gateway(index));
    site.start_edited_gateway(0, |config| config.replace("egress = [", general_rule));
    assert_result(
        run_command(&site, "status"),
        0,
        "shadowed_egress_rule egress[1]",
    );
    assert_result(apply_edit(&site, "", remove_second_address), 0, "in force");
}

#[test]
fn public_service_needs_no_pool_for_plain_clients() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let _backend = site.add_echo_backend(1, HostKind::Proxy);
    let file = format!(
        "services = [{{ name = 'web', address = '{}', access = 'public' }}]\n[plain]",
        SERVICES[0]
    );
    std::fs::write(site.get_path("site.toml"), &file).unwrap();
    site.run_pumice("config check --config site.toml");
    site.run_pumice("config apply site.toml --config 0.toml");
    assert_eq!(site.connect(SERVICES[0]).server_id, 1);
}

#[test]
fn dry_run_counts_the_flows_of_a_host_with_both_protocols() {
    use crate::udp_fixture::*;

    let Some(site) = Site::start_edited(&[], "", |config| set_affinity(config, "")) else {
        return;
    };
    let options = format!(
        "--service web={SERVER_PORT} --service udp=udp/{} {ALL_ROUTES}",
        UDP_PORT + 1
    );
    let host = add_agent(&site, 1, &options);
    start_echo_server(&host.namespace, 1);
    EchoServer::start(&host.namespace, &[format!("10.0.0.1:{}", UDP_PORT + 1)]);
    EchoServer::start(&site.peer, &["10.9.1.2:7000".into()]);
    let _connections = [(); 3].map(|()| site.connect("192.0.2.2:80"));
    let inbound = [(); 5].map(|()| connect_socket(&site.peer, "192.0.2.2:80"));
    let outbound = [(); 7].map(|()| connect_socket(&host.namespace, "10.9.1.2:7000"));
    wait_until("the dry run has the count of each entry", || {
        (inbound.iter().chain(&outbound)).for_each(|socket| assert_echo(socket, 1));
        let (_, output) = apply_edit(&site, "--dry-run", |keys| {
            remove_second_address(keys);
            keys.egress.clear();
        });
        let find_count = |prefix| {
            let line = output.lines().find(|line| line.starts_with(prefix))?;
            line.split_whitespace()
                .rev()
                .find_map(|word| word.parse().ok())
        };
        let prefixes = [
            "service address",
            "UDP service address",
            "egress rule for 198.51.100.0/31",
        ];
        prefixes.map(find_count) == [Some(3), Some(5), Some(7)]
    });
}
