//! Inside hosts that connect to a plain server.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};

use pumice_testbed::{set_timeouts, wait_until};

use crate::fixture::*;
use crate::streams::assert_reset;

pub const SERVERS: [&str; 2] = ["10.9.1.2:8000", "[fd09:1::2]:8000"];

pub fn add_tun_client(site: &Site, id: usize) -> InsideHost {
    site.add_inside_host(
        id,
        &format!(
            "agent --state-file {id}.state --route {} --route {}",
            PEER_IPS[0], PEER_IPS[1]
        ),
    )
}

fn add_proxy_client(site: &Site, id: usize) -> InsideHost {
    site.add_inside_host(
        id,
        &format!("connect --listen 127.0.0.1:9000 --to {}", SERVERS[0]),
    )
}

#[test]
fn hosts_use_their_own_ports_and_survive_the_death_of_every_gateway() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    start_echo_server(&site.peer, 0);
    let mut hosts = [
        add_tun_client(&site, 1),
        add_tun_client(&site, 2),
        add_proxy_client(&site, 9),
    ];
    let mut connections = Vec::new();
    // Eight hosts share an address, so each has 8,064 ports.
    for (host, address, expected_ip, expected_ports) in [
        (&hosts[0], SERVERS[0], "198.51.100.0", 9088..=17_151),
        (&hosts[0], SERVERS[1], "2001:db8:3::1", 1024..=65_535),
        (&hosts[1], SERVERS[0], "198.51.100.9", 1024..=65_535),
        (&hosts[2], "127.0.0.1:9000", "198.51.100.1", 9088..=17_151),
    ] {
        for _ in 0..20 {
            let connection = EchoConnection::open(&host.namespace, address).unwrap();
            assert_eq!(connection.observed_source.ip().to_string(), expected_ip);
            assert!(expected_ports.contains(&connection.observed_source.port()));
            connections.push(connection);
        }
    }
    assert_eq!(
        BTreeSet::from_iter(
            connections
                .iter()
                .map(|connection| connection.observed_source)
        )
        .len(),
        80
    );
    let explanation = site.run_pumice(&format!(
        "explain --config 0.toml --public {}",
        connections[79].observed_source
    ));
    assert!(
        explanation.contains("10.0.0.9") && explanation.contains("endpoint 9"),
        "{explanation}"
    );
    assert_eq!(
        EchoConnection::open(&hosts[0].namespace, "10.9.1.2:1")
            .unwrap_err()
            .kind(),
        ErrorKind::ConnectionRefused
    );

    site.restart_endpoint(&mut hosts[0]);
    site.replace_gateways();
    site.router.run(&format!(
        "ip route add {} dev link1 mtu lock 900",
        PEER_IPS[0]
    ));
    assert_echoes(&connections);
}

#[test]
fn host_reaches_any_server_by_a_default_route() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    start_echo_server(&site.peer, 0);
    let mut host = site.add_inside_host(
        2,
        "agent --state-file 2.state --route 0.0.0.0/0 --route ::/0",
    );
    let connections =
        SERVERS.map(|address| EchoConnection::open(&host.namespace, address).unwrap());
    let sources = connections
        .each_ref()
        .map(|connection| connection.observed_source.ip().to_string());
    assert_eq!(sources, ["198.51.100.9", "2001:db8:3::2"]);
    site.replace_gateways();
    assert_echoes(&connections);

    // The host's own server, and its own subnet, are reached directly.
    start_echo_server(&host.namespace, 2);
    start_echo_server(&site.router, 3);
    for (address, neighbour, expected_source) in [
        ("10.9.22.2:8000", "10.9.22.1:8000", "10.9.22.2"),
        ("[fd09:22::2]:8000", "[fd09:22::1]:8000", "fd09:22::2"),
    ] {
        assert_eq!(site.connect(address).server_id, 2);
        let connection = EchoConnection::open(&host.namespace, neighbour).unwrap();
        assert_eq!(connection.observed_source.ip().to_string(), expected_source);
    }
    drop(connections);
    host.process.kill();
    let cleanup = format!("{PROGRAM} agent cleanup --state-file 2.state");
    site.start_program(&host.namespace, &cleanup)
        .wait_for_success();
    for version in ["-4", "-6"] {
        let rules = host.namespace.run(&format!("ip {version} rule"));
        assert!(!rules.contains("tcp") && !rules.contains("goto"), "{rules}");
    }
}

#[test]
fn restarted_tun_agent_keeps_its_outbound_flows() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    start_echo_server(&site.peer, 0);
    let mut host = add_tun_client(&site, 1);
    let connections =
        SERVERS.map(|address| EchoConnection::open(&host.namespace, address).unwrap());
    for _ in 0..2 {
        site.restart_endpoint(&mut host);
        site.replace_gateways();
        assert_echoes(&connections);
    }
}

#[test]
fn server_is_reset_after_its_client_has_restarted() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let listener = site.peer.call(|| TcpListener::bind(SERVERS[0])).unwrap();
    let mut host = add_proxy_client(&site, 1);
    let _client = host
        .namespace
        .call(|| TcpStream::connect("127.0.0.1:9000"))
        .unwrap();
    let mut server = set_timeouts(listener.accept().unwrap().0);
    site.restart_endpoint(&mut host);
    server.write_all(b"?").unwrap();
    assert_reset(&server);
}

#[test]
fn rule_can_be_drained_but_its_ports_cannot_move() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    start_echo_server(&site.peer, 0);
    let host = add_tun_client(&site, 2);
    let open_connection = || EchoConnection::open(&host.namespace, SERVERS[0]);
    let reload_gateway = |index, old: &str, new: &str| site.reload_gateway(index, old, new);
    let old_connection = open_connection().unwrap();
    let (is_reloaded, output) = reload_gateway(0, "10.0.0.0/28", "10.0.0.0/27");
    assert!(
        !is_reloaded && output.contains("198.51.100.0/31"),
        "{output}"
    );
    assert!(reload_gateway(0, "10.0.0.0/27", "10.0.0.0/28").0);

    let added_rule = r#"100.9", draining = true }, { inner = "10.0.0.2", public = "198.51.100.10""#;
    assert!((0..2).all(|index| reload_gateway(index, r#"100.9""#, added_rule).0));
    let new_connection = open_connection().unwrap();
    assert_eq!(
        new_connection.observed_source.ip(),
        SocketAddr::from(([198, 51, 100, 10], 0)).ip()
    );
    let connections = [old_connection, new_connection];
    assert_echoes(&connections);
}

#[test]
fn rolling_restart_with_changes_that_a_reload_refuses_keeps_the_flows_and_is_reported() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    start_echo_server(&site.peer, 0);
    let (_backend, host) = (
        site.add_echo_backend(1, HostKind::Proxy),
        add_tun_client(&site, 9),
    );
    let connections = [
        site.connect(SERVICES[0]),
        EchoConnection::open(&host.namespace, SERVERS[0]).unwrap(),
    ];
    for index in 0..2 {
        site.kill_gateway(index);
        // Host 9 has the second public address, which the new file does not route.
        site.start_edited_gateway(index, |config| {
            (config.replace("\"web\"", "\"api\"")).replace("100.0/31", "100.0/32")
        });
        site.route_through(&[index]);
        assert_echoes(&connections);
        assert_eq!(site.fetch_status(index).gauges["config.reload_failed"], 1);
    }
    wait_until("`status` names the problem", || {
        let command_line = format!("{PROGRAM} status --config 1.toml");
        let mut process = site.start_program(&site.router, &command_line);
        process.wait_for_exit();
        process.read_output().contains("settings_not_applied")
    });
    let owner = site.run_pumice("explain --config 1.toml --public 198.51.100.1:10000");
    assert!(owner.contains("belongs to 10.0.0.9 "), "{owner}");
}

#[test]
fn restart_of_all_gateways_and_a_tun_agent_keeps_the_egress_rule_of_its_flow() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    start_echo_server(&site.peer, 0);
    let mut host = add_tun_client(&site, 2);
    let connection = EchoConnection::open(&host.namespace, SERVERS[0]).unwrap();
    wait_until("the agent has saved its copy of the configuration", || {
        std::fs::metadata(site.get_path("2.state.config")).is_ok_and(|file| file.len() > 0)
    });
    (0..2).for_each(|index| site.kill_gateway(index));
    site.restart_endpoint(&mut host);
    let rule = r#"{ inner = "10.0.0.2", public = "198.51.100.9" },"#;
    site.start_edited_gateway(0, |config| config.replace(rule, ""));
    wait_until("the gateway retires the rule", || {
        site.fetch_status(0).gauges["config.retired_entries"] == 1
    });
    assert_echoes(&[connection]);
}

#[test]
fn status_reports_a_host_without_forwarding() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    site.gateway_hosts[0].set_sysctl("net/ipv4/ip_forward", "0");
    wait_until("`status` names the problem", || {
        let command_line = format!("{PROGRAM} status --config 1.toml");
        let mut process = site.start_program(&site.router, &command_line);
        process.wait_for_exit();
        process.read_output().contains("host_not_ready")
    });
}

#[test]
fn restart_with_another_inner_address_resets_the_outbound_flows() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let listener = site.peer.call(|| TcpListener::bind(SERVERS[0])).unwrap();
    let mut host = add_tun_client(&site, 1);
    let client = set_timeouts(
        host.namespace
            .call(|| TcpStream::connect(SERVERS[0]))
            .unwrap(),
    );
    let _server = listener.accept().unwrap();
    site.run_pumice(
        "credential issue --id 1 --address 10.0.0.3 --address fd00::1 --output 1.credential --force",
    );
    site.restart_endpoint(&mut host);
    assert_reset(&client);
}

#[test]
fn explain_names_the_via_that_a_restarted_gateway_keeps() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    let _host = add_tun_client(&site, 2);
    let format_routes =
        |via| format!("routes = [{{ prefix = '198.18.0.0/15', via = '{via}' }}]\nservices = [");
    assert!(
        site.reload_gateway(0, "services = [", &format_routes("10.9.1.7:7500"))
            .0
    );
    site.kill_gateway(1);
    site.start_edited_gateway(1, |config| {
        config.replace("services = [", &format_routes("10.9.1.8:7500"))
    });
    wait_until("the gateway keeps the route", || {
        site.fetch_status(1).gauges["config.reload_failed"] == 1
    });
    let output = site.run_pumice(
        "explain --config 1.toml --endpoint 2 --from 10.0.0.2:40000 --to 198.18.0.1:80",
    );
    assert!(
        output.contains("via 10.9.1.7:7500") && !output.contains("10.9.1.8"),
        "{output}"
    );
}

#[test]
fn explain_names_a_draining_exclusive_rule() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let _host = add_tun_client(&site, 2);
    let keys = r#"100.9", draining = true, exclusive = true, protocols = ["tcp", "udp"]"#;
    assert!(site.reload_gateway(0, r#"100.9""#, keys).0);
    let rule_cause = "refused: the egress rule for 198.51.100.9/32 matches, and is `draining`";
    for (options, expected) in [
        ("--endpoint 2", rule_cause),
        ("--endpoint 2 --protocol udp", rule_cause),
        ("--endpoint 2 --protocol icmp", "no service or route"),
        ("--protocol udp", "no service or route"),
    ] {
        let arguments = format!(
            "explain {options} --from 10.0.0.2:40000 --to {}",
            SERVERS[0]
        );
        wait_until(&format!("`{arguments}` to print {expected:?}"), || {
            let (code, output) = crate::config_changes::run_command(&site, &arguments);
            code == 1 && output.contains(expected)
        });
    }
}
