//! Hosts with many services: thousands that an embedded agent changes while it runs, and the ports of one name.

use std::net::UdpSocket;
use std::time::Duration;

use pumice::EndpointConfig;
use pumice::offer::Offer;
use pumice_testbed::{TIMEOUT, wait_for_value, wait_until};
use pumice_tun::{TunAgent, TunConfig, TunInstance};
use pumice_wire::Protocol;

use crate::fixture::{EchoConnection, SERVER_PORT, Site, assert_echoes, start_echo_server};

const SERVICE_COUNT: u16 = 3000;
const HEALTHY_OFFER: Offer = Offer {
    weight: 100,
    is_healthy: true,
};

fn add_services(config: String) -> String {
    let entries = String::from_iter((0..SERVICE_COUNT).map(|index| {
        let port = 10_000 + index;
        format!("{{ name = 's{index}', address = '192.0.2.3:{port}', access = 'public', fail_open = false }},\n")
    }));
    let udp_entry =
        "{ name = 'dns', address = '192.0.2.3:53', access = 'public', protocol = 'udp' },";
    config.replace("services = [", &format!("services = [{entries}{udp_entry}"))
}

#[test]
fn embedded_agent_changes_single_services_among_thousands_and_keeps_their_flows() {
    let Some(mut site) = Site::start_edited(&[], "", add_services) else {
        return;
    };
    site.run_pumice("credential issue --id 1 --address 10.0.0.1 --service * --output 1.credential");
    let host = site.router.add_host("link21", 21);
    let endpoint = EndpointConfig {
        gateways: vec!["10.9.10.2:7400".parse().unwrap()],
        credential: Some(site.get_path("1.credential")),
        ..EndpointConfig::default()
    };
    let config = TunConfig {
        endpoint,
        instance: TunInstance {
            device: "pumice0".into(),
            state_file: Some(site.get_path("1.state")),
        },
        routes: Vec::new(),
        route_protocols: vec![Protocol::Tcp],
        listeners: Vec::new(),
        accepts_udp: true,
        queue_count: 1,
        max_batch_delay: Duration::ZERO,
        drain_timeout: Duration::ZERO,
    };
    // Threads inherit the namespace.
    let runtime = host.call(|| {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(1).enable_all().build().unwrap()
    });
    let agent = runtime
        .block_on(runtime.spawn(TunAgent::start(config)))
        .unwrap()
        .unwrap();
    let (services, (_stop_sender, stop_count)) =
        (agent.get_services(), tokio::sync::watch::channel(0));
    runtime.spawn(agent.run(stop_count));

    let last_index = SERVICE_COUNT - 1;
    let set_offer = |index: u16, offer| {
        let port = SERVER_PORT + last_index - index;
        (services.set_service(&format!("s{index}"), Protocol::Tcp, port, offer)).unwrap()
    };
    (0..SERVICE_COUNT).for_each(|index| set_offer(index, HEALTHY_OFFER));
    let error = services.set_service("other", Protocol::Tcp, SERVER_PORT, HEALTHY_OFFER);
    assert!(
        error
            .unwrap_err()
            .to_string()
            .contains("another listener has the address")
    );
    start_echo_server(&host, 1);
    let connect = |site: &Site| {
        EchoConnection::open(&site.peer, &format!("192.0.2.3:{}", 10_000 + last_index))
    };
    let mut connections = Vec::new();
    for offer in [
        Some(Offer {
            weight: 0,
            ..HEALTHY_OFFER
        }),
        Some(Offer {
            is_healthy: false,
            ..HEALTHY_OFFER
        }),
        None,
    ] {
        set_offer(last_index, HEALTHY_OFFER);
        connections.extend((0..5).map(|_| wait_for_value("a connection", || connect(&site).ok())));
        match offer {
            Some(offer) => set_offer(last_index, offer),
            None => services.remove_service(Protocol::Tcp, SERVER_PORT),
        }
        wait_until("a refusal", || connect(&site).is_err());
        assert_echoes(&connections);
    }
    site.replace_gateways();
    assert_echoes(&connections);
    let status = site.run_pumice(&format!(
        "status --json --config {}.toml",
        site.gateways.keys().next().unwrap()
    ));
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    let entries = status["services"].as_array().unwrap().iter();
    let active_count = entries
        .filter(|entry| entry["active_backend_count"] == 1)
        .count();
    assert_eq!(active_count, usize::from(last_index));

    (services.set_service("dns", Protocol::Udp, 53, HEALTHY_OFFER)).unwrap();
    check_udp_exchange(&site, &host, ([192, 0, 2, 3], 53).into());
}

/// Exchanges a request and an answer between a new client of `service` and a server on its port at `host`.
fn check_udp_exchange(
    site: &Site,
    host: &pumice_testbed::Namespace,
    service: std::net::SocketAddr,
) {
    let server = host
        .call(|| UdpSocket::bind(("10.0.0.1", service.port())))
        .unwrap();
    let client = site.peer.call(|| UdpSocket::bind("0.0.0.0:0")).unwrap();
    server
        .set_read_timeout(Some(Duration::from_millis(100)))
        .unwrap();
    client.set_read_timeout(Some(TIMEOUT)).unwrap();
    let (_, source) = wait_for_value("a datagram", || {
        client.send_to(b"query", service).unwrap();
        server.recv_from(&mut [0; 8]).ok()
    });
    server.send_to(b"answer", source).unwrap();
    assert_eq!(client.recv_from(&mut [0; 8]).unwrap(), (6, service));
}

const PORTS_ENTRY: &str = "{ name = 'web', addresses = ['192.0.2.4', '2001:db8:2::4'], ports = ['7990-8000', 443, 'udp/5683-5684'], access = 'public' },";

#[test]
fn each_port_of_a_name_reaches_its_own_server_and_retires_alone() {
    let edit_config =
        |config: String| config.replace("services = [", &format!("services = [{PORTS_ENTRY}"));
    let Some(mut site) = Site::start_edited(&[], "", edit_config) else {
        return;
    };
    let mut host = site.add_inside_host(
        1,
        "agent --state-file 1.state --service web:7990-8000,udp/5683-5684 --service web:443=8443",
    );
    start_echo_server(&host.namespace, 1);
    let connections = ["192.0.2.4:8000", "[2001:db8:2::4]:8000"].map(|address| {
        wait_for_value("a connection", || {
            EchoConnection::open(&site.peer, address).ok()
        })
    });
    let connect = |site: &Site, port| {
        site.peer
            .call(|| std::net::TcpStream::connect(("192.0.2.4", port)))
    };
    for (port, local_port) in [(7990, 7990), (443, 8443)] {
        let listener = host
            .namespace
            .call(|| std::net::TcpListener::bind(("::", local_port)))
            .unwrap();
        let client = connect(&site, port).unwrap();
        assert_eq!(
            listener.accept().unwrap().1.port(),
            client.local_addr().unwrap().port()
        );
    }
    for port in [5683, 5684] {
        check_udp_exchange(&site, &host.namespace, ([192, 0, 2, 4], port).into());
    }

    // The gateways have the table of the earlier process, which has one more service.
    host.arguments = host.arguments.replace("web:7990-8000", "web:7991-8000");
    site.restart_endpoint(&mut host);
    assert_echoes(&connections);
    wait_until("the withdrawal of one port", || {
        let status = site.run_pumice("status --config 0.toml");
        status.contains("web:7991=100") && !status.contains("web:7990=")
    });

    let (is_reloaded, output) = site.reload_gateway(0, "7990-8000", "7990-7999");
    assert!(is_reloaded, "{output}");
    site.route_through(&[0]);
    assert!(EchoConnection::open(&site.peer, "192.0.2.4:8000").is_err());
    site.kill_gateway(1);
    site.start_gateway(2);
    site.kill_gateway(0);
    assert_echoes(&connections);
    site.run_pumice("config release --reset-flows --config 2.toml");
    for mut connection in connections {
        let error = std::io::Read::read(&mut connection.stream, &mut [0]).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    }
    check_udp_exchange(&site, &host.namespace, ([192, 0, 2, 4], 5683).into());
}
