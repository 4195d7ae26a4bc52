//! `pumice flows` and `--close` for plain TCP and UDP.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use pumice_io::Signal;
use pumice_node::admin::{AdminClient, FlowEntry};
use pumice_node::config::AdminAddress;
use pumice_testbed::{TIMEOUT, wait_for_value};

use crate::config_changes::run_command;
use crate::fixture::*;
use crate::streams::assert_reset;
use crate::udp_fixture::*;

fn list_flows(site: &Site, options: &str) -> Vec<FlowEntry> {
    let output = site.run_pumice(&format!(
        "flows --admin unix:0.sock --json --limit 0 {options}"
    ));
    (output
        .lines()
        .map(|line| serde_json::from_str(line).expect(line)))
    .collect()
}

fn list_sources(site: &Site, options: &str) -> Vec<SocketAddr> {
    let mut sources = Vec::from_iter(list_flows(site, options).iter().map(|own| own.flow.source));
    sources.sort();
    sources
}

#[test]
fn idle_connections_of_all_gateways_are_listed_and_only_the_matches_are_reset() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    let mut backends = [(1, HostKind::Tun), (2, HostKind::Proxy)]
        .map(|(id, kind)| site.add_echo_backend(id, kind));
    let [ipv4, ipv6] =
        SERVICES.map(|address| Vec::from_iter((0..60).map(|_| site.connect(address))));
    let get_sources = |connections: &[EchoConnection]| {
        let sources = connections
            .iter()
            .map(|own| own.stream.local_addr().unwrap());
        Vec::from_iter(BTreeSet::from_iter(sources))
    };
    // The gateway that answers has carried none of them.
    site.kill_gateway(0);
    site.start_gateway(0);
    pumice_testbed::wait_until("the backends have leases", || {
        run_command(&site, "flows --limit 0")
            .1
            .matches("tcp")
            .count()
            == 120
    });
    assert_eq!(
        list_sources(&site, "--address 10.9.1.0/24"),
        get_sources(&ipv4)
    );
    assert_eq!(
        list_sources(&site, "--underlay fd09:1::2 --service web"),
        get_sources(&ipv6)
    );
    let second_count = ipv4
        .iter()
        .chain(&ipv6)
        .filter(|own| own.server_id == 2)
        .count();
    assert_eq!(list_flows(&site, "--endpoint 2").len(), second_count);
    assert_eq!(list_flows(&site, "--protocol udp").len(), 0);

    assert_eq!(run_command(&site, "flows --close --yes").0, 2);
    let (code, output) = run_command(&site, "flows --address 10.9.1.2 --close");
    assert!(
        code == 1 && output.contains("Matching flows: 60."),
        "{output}"
    );
    assert_echoes(&ipv4);
    let (code, output) = run_command(&site, "flows --address 10.9.1.2 --close --yes --limit 1");
    assert!(
        code == 0 && output.contains("Closed flows: 60."),
        "{output}"
    );
    ipv4.iter().for_each(|own| assert_reset(&own.stream));
    assert_echoes(&ipv6);
    assert_eq!(list_sources(&site, ""), get_sources(&ipv6));

    backends[1].process.send_signal(Signal::STOP);
    let (code, output) = run_command(&site, "flows --port 1 --address 10.9.9.9 --close --yes");
    assert!(code == 1 && output.contains("version 0.3: 2"), "{output}");
}

#[test]
fn udp_flows_with_and_without_affinity_and_outbound_flows_are_listed_and_ended() {
    let edits: [fn(String) -> String; 2] = [add_udp_entries, |config| set_affinity(config, "")];
    for edit in edits {
        let Some(site) = Site::start_edited(&[], "", edit) else {
            return;
        };
        let (host, _server) = add_echo_backend(&site, 1, ALL_ROUTES);
        let clients = Vec::from_iter((0..30).map(|_| connect_socket(&site.peer, UDP_SERVICES[0])));
        (clients.iter().chain(&clients)).for_each(|socket| assert_echo(socket, 1));
        let sources = BTreeSet::from_iter(clients.iter().map(|own| own.local_addr().unwrap()));
        assert_eq!(
            list_sources(&site, "--service udp"),
            Vec::from_iter(sources)
        );
        assert_eq!(list_flows(&site, "--service web").len(), 0);

        let server = EchoServer::start(&site.peer, &["10.9.1.2:7000".into()]);
        let socket = connect_socket(&host.namespace, "10.9.1.2:7000");
        assert_echo(&socket, 1);
        let [entry] = &list_flows(&site, "--address 10.9.1.2 --port 7000")[..] else {
            panic!("expected one outbound flow");
        };
        assert_eq!(entry.flow.source, socket.local_addr().unwrap());
        assert_eq!(entry.flow.public_source, server.sources.recv().unwrap());

        let (code, output) = run_command(&site, "flows --protocol udp --close --yes");
        assert!(
            code == 0 && output.contains("Closed flows: 31."),
            "{output}"
        );
        assert_eq!(list_flows(&site, "").len(), 0);
        assert_echo(&clients[0], 1);
        assert_echo(&socket, 1);
    }
}

#[test]
fn udp_flow_of_an_inside_host_is_listed_once_with_both_its_endpoints() {
    let Some(site) = Site::start_edited(&[], "", |config| set_affinity(config, "")) else {
        return;
    };
    let (_backend, host) = (
        add_echo_backend(&site, 1, ""),
        add_agent(&site, 2, ALL_ROUTES),
    );
    assert_echo(&connect_socket(&host.namespace, UDP_SERVICES[0]), 1);
    for options in ["--service udp", "--endpoint 1", "--endpoint 2"] {
        let flows = list_flows(&site, options);
        let ends = flows
            .iter()
            .map(|own| format!("{} to {}", own.flow.opener, own.flow.acceptor));
        assert_eq!(
            Vec::from_iter(ends),
            ["endpoint 2 to endpoint 1"],
            "{options}"
        );
    }
}

#[test]
fn service_is_found_by_its_base_name_and_after_its_port_is_retired() {
    const PORT_ENTRY: &str =
        "{ name = 'web', addresses = ['192.0.2.9'], ports = [8883], access = 'public' },";
    let add_entry =
        |config: String| config.replace("services = [", &format!("services = [{PORT_ENTRY}"));
    let Some(site) = Site::start_edited(&[], "", add_entry) else {
        return;
    };
    let host = add_agent(&site, 1, &format!("--service web:8883={SERVER_PORT}"));
    start_echo_server(&host.namespace, 1);
    let connection = site.connect("192.0.2.9:8883");
    let expected = [connection.stream.local_addr().unwrap()];
    assert_eq!(list_sources(&site, "--service web"), expected);
    assert!(site.reload_gateway(0, PORT_ENTRY, "").0);
    for options in ["--service web", "--service WEB:8883"] {
        assert_eq!(list_sources(&site, options), expected);
    }
}

#[test]
fn service_filter_spares_the_flows_of_the_former_service_at_an_address() {
    const ENTRIES: &str = "{ name = 'web:1', address = '192.0.2.8:80', access = 'public' },
        { name = 'web:2', address = '192.0.2.9:80', access = 'public' },";
    let add_entries =
        |config: String| config.replace("services = [", &format!("services = [{ENTRIES}"));
    let Some(site) = Site::start_edited(&[], "", add_entries) else {
        return;
    };
    let mut hosts = [1, 2].map(|id| {
        let host = add_agent(&site, id, &format!("--service web:{id}={SERVER_PORT}"));
        start_echo_server(&host.namespace, id);
        host
    });
    let old_connections = [site.connect("192.0.2.8:80")];
    let moved_entries = (ENTRIES.replace(".8:", ".7:")).replace(".9:", ".8:");
    for index in [0, 1] {
        let (is_reloaded, output) = site.reload_gateway(index, ENTRIES, &moved_entries);
        assert!(is_reloaded, "{output}");
    }
    let new_connection = site.connect("192.0.2.8:80");
    let close_command = "flows --service web:2 --close --yes";
    let (code, output) = run_command(&site, close_command);
    assert!(code == 0 && output.contains("Closed flows: 1."), "{output}");
    assert_reset(&new_connection.stream);
    assert_echoes(&old_connections);
    let source = old_connections[0].stream.local_addr().unwrap();
    assert_eq!(list_sources(&site, "--service web:1"), [source]);

    // The credential allows both services, and no offer has the flow's port any longer.
    let old_option = format!("web:1={SERVER_PORT}");
    hosts[0].arguments = hosts[0].arguments.replace(&old_option, "web:1=7000");
    site.restart_endpoint(&mut hosts[0]);
    pumice_testbed::wait_until("the flow is ambiguous", || {
        let (code, output) = run_command(&site, close_command);
        code == 1 && output.contains("1 flows may belong to another service")
    });
    assert_echoes(&old_connections);
}

#[test]
fn gateway_that_has_never_heard_a_backend_does_not_report_success() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    let _backends = [1, 2].map(|id| site.add_echo_backend(id, HostKind::Tun));
    site.kill_gateway(0);
    let rule = "from 10.9.22.2 to 10.9.10.2 blackhole";
    site.router.run(&format!("ip rule add {rule}"));
    site.start_gateway(0);
    pumice_testbed::wait_until("the gateway has the other backend", || {
        run_command(&site, "status").1.contains("leased")
    });
    let close_command = "flows --address 10.9.1.2 --close --yes";
    let (code, output) = run_command(&site, close_command);
    let warning = "may not hear every endpoint";
    assert!(code == 1 && output.contains(warning), "{output}");
    std::fs::write(site.get_path("site.toml"), "revoked_endpoints = [9]").unwrap();
    let (_, output) = run_command(&site, "config apply --dry-run site.toml");
    assert!(output.contains(warning), "{output}");

    site.router.run(&format!("ip rule del {rule}"));
    pumice_testbed::wait_until("the gateway has both backends", || {
        run_command(&site, close_command).0 == 0
    });
}

#[test]
fn handle_closes_its_connection_after_a_restart_of_the_agent() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let mut backend = site.add_echo_backend(1, HostKind::Tun);
    // The first process has more connections before this one than its successor restores.
    let earlier_connections = [(); 3].map(|()| site.connect(SERVICES[0]));
    let connection = site.connect(SERVICES[0]);
    let source = connection.stream.local_addr().unwrap();
    drop(earlier_connections);
    pumice_testbed::wait_until("one connection is left", || {
        run_command(&site, "flows").1.matches("tcp").count() == 1
    });
    // The state file keeps an ended connection briefly.
    std::thread::sleep(std::time::Duration::from_secs(2));
    let find_handle = || {
        let (_, output) = run_command(&site, "flows --json");
        (output.lines())
            .filter_map(|line| serde_json::from_str::<FlowEntry>(line).ok())
            .find(|entry| entry.flow.source == source)?
            .handle
    };
    let handle = wait_for_value("the connection's handle", find_handle);
    site.restart_endpoint(&mut backend);
    assert_eq!(
        wait_for_value("the restored connection", find_handle),
        handle
    );
    let address = AdminAddress::Unix(site.get_path("0.sock"));
    let outcome = AdminClient::new(address, TIMEOUT).close_flows(vec![handle]);
    assert_eq!(outcome.unwrap().closed_count, 1);
    assert_reset(&connection.stream);
}

#[test]
fn handle_is_opaque_and_valid_at_every_gateway() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let _backend = site.add_echo_backend(1, HostKind::Tun);
    let connection = site.connect(SERVICES[0]);
    let handle = list_flows(&site, "").remove(0).handle.unwrap();
    // In the clear, the tuple precedes an unkeyed hash of the session id.
    let client_ip = "0a090102";
    assert!(!handle.contains(client_ip), "{handle}");
    let client = AdminClient::new(AdminAddress::Unix(site.get_path("1.sock")), TIMEOUT);
    let last_digit = if handle.ends_with('0') { '1' } else { '0' };
    let edited_handle = format!("{}{last_digit}", &handle[..handle.len() - 1]);
    let error = client.close_flows(vec![edited_handle]).unwrap_err();
    assert_eq!(error.get_status_code(), Some(400));
    pumice_testbed::wait_until("the order is confirmed", || {
        client
            .close_flows(vec![handle.clone()])
            .unwrap()
            .closed_count
            == 1
    });
    assert_reset(&connection.stream);
}

#[test]
fn known_issue_service_counts_the_connections_on_its_former_port() {
    const MESSAGE: &str = "the service has one flow";
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let mut backend = site.add_echo_backend(1, HostKind::Tun);
    let connections = [site.connect(SERVICES[0])];
    assert_echoes(&connections);
    let old_option = format!("web={SERVER_PORT}");
    backend.arguments = (backend.arguments).replace(&old_option, "web=7000 --weight 7");
    site.restart_endpoint(&mut backend);
    assert_echoes(&connections);
    let client = AdminClient::new(AdminAddress::Unix(site.get_path("0.sock")), TIMEOUT);
    let cluster = wait_for_value("the successor's heartbeat", || {
        let cluster: pumice_node::admin::ClusterStatus = client.fetch_json("/cluster").ok()?;
        (cluster.endpoints[0].weights["web"] == 7).then_some(cluster)
    });
    assert_eq!(cluster.endpoints[0].flow_count, 1);
    pumice_testbed::expect_failure(MESSAGE, || {
        assert_eq!(cluster.services[0].flow_count, 1, "{MESSAGE}")
    });
}
