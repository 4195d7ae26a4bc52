//! UDP through `pumice serve` and the library.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pumice::{DatagramSocket, Endpoint};
use pumice_io::Signal;
use pumice_testbed::{wait_for_value, wait_until};

use crate::fixture::{InsideHost, PROGRAM, Site};
use crate::udp_fixture::*;

const LOCAL_SERVER: &str = "127.0.0.1:5300";
const LENGTHS: [usize; 4] = [1, 1452, 5000, 65_000];

fn add_proxy(site: &Site, id: usize) -> InsideHost {
    let command = format!(
        "serve --service udp --protocol UDP --to {LOCAL_SERVER} --drain-timeout 100s --metrics 127.0.0.1:9100"
    );
    site.add_inside_host(id, &command)
}

fn add_echo_proxy(site: &Site, id: usize) -> (InsideHost, EchoServer) {
    let host = add_proxy(site, id);
    let server = EchoServer::start(&host.namespace, &[LOCAL_SERVER.into()]);
    (host, server)
}

#[test]
fn serve_keeps_one_socket_for_each_flow_through_new_gateways_new_backends_and_its_drain() {
    let edit_config = |config| set_affinity(config, ", idle_timeout = '15s'");
    let Some(mut site) = Site::start_edited(&["curl"], "", edit_config) else {
        return;
    };
    let (mut host, server) = add_echo_proxy(&site, 1);
    let sockets = [0, 1, 0, 1].map(|index| connect_socket(&site.peer, UDP_SERVICES[index]));
    let check_flows =
        || (sockets.iter().zip(LENGTHS)).for_each(|(socket, length)| assert_echo(socket, length));
    check_flows();
    let (_other_host, other_server) = add_echo_proxy(&site, 2);
    check_flows();
    site.replace_gateways();
    check_flows();
    let metrics = (host.namespace).run("curl --silent http://127.0.0.1:9100/metrics");
    assert!(
        metrics.contains("\npumice_agent_udp_opens_total 4.0\n"),
        "{metrics}"
    );
    host.process.send_signal(Signal::TERM);
    host.process.wait_for_output("draining UDP flows");
    check_flows();
    assert_eq!(
        BTreeSet::from_iter(server.sources.try_iter()).len(),
        sockets.len()
    );
    assert!(other_server.sources.try_recv().is_err());
    host.process.wait_for_success();
    check_flows();
}

#[test]
fn serve_passes_on_a_refusal_and_closes_the_sockets_of_ended_flows() {
    let Some(site) = start_site(&["ss"]) else {
        return;
    };
    let (host, server) = add_echo_proxy(&site, 1);
    (0..20).for_each(|_| assert_echo(&connect_socket(&site.peer, UDP_SERVICES[0]), 10));
    let count_sockets = || {
        host.namespace
            .run(&format!("ss -Hun dst {LOCAL_SERVER}"))
            .lines()
            .count()
    };
    assert!(count_sockets() > 0);
    wait_until("the proxy has closed its sockets", || count_sockets() == 0);
    drop((host, server));
    let _host = add_proxy(&site, 2);
    wait_until("the proxy refuses a datagram", || {
        let old_count = site.sum_counter("event.port_unreachable_sent");
        read_refusal(&site.peer, UDP_SERVICES[0]) == ErrorKind::ConnectionRefused
            && site.sum_counter("event.port_unreachable_sent") == old_count
    });
}

#[test]
fn serve_refuses_options_that_need_tcp() {
    for (options, expected) in [
        ("--service udp --to localhost:53", "an IP address in --to"),
        (
            "--service udp --to 127.0.0.1:53 --proxy-protocol",
            "--protocol tcp",
        ),
        (
            "--address 192.0.2.1:53 --to 127.0.0.1:53",
            "needs --service",
        ),
    ] {
        let arguments = ["serve", "--protocol", "udp", "--gateway", "127.0.0.1:7400"]
            .into_iter()
            .chain(options.split(' '));
        let output = std::process::Command::new(PROGRAM)
            .args(arguments)
            .output()
            .unwrap();
        let text = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(2) && text.contains(expected),
            "{text}"
        );
    }
}

/// Repeats a datagram of `length` bytes until `server` echoes it.
async fn exchange_datagram(socket: &DatagramSocket, server: SocketAddr, length: usize) {
    let (message, mut buffer) = (
        Vec::from_iter(rand::random_iter::<u8>().take(length)),
        vec![0; 1 << 16],
    );
    for _ in 0..150 {
        socket.send_to(&message, server).await.unwrap();
        while let Ok(result) =
            tokio::time::timeout(Duration::from_millis(200), socket.recv_from(&mut buffer)).await
        {
            let (length, source) = result.unwrap();
            if (&buffer[..length], source) == (&message[..], server) {
                return;
            }
        }
    }
    panic!("{server} has not echoed {length} bytes");
}

fn start_library(site: &Site) -> (InsideHost, tokio::runtime::Runtime, Endpoint) {
    let mut host = add_proxy(site, 1);
    host.process.send_signal(Signal::TERM);
    host.process.wait_for_success();
    let config = pumice::EndpointConfig {
        gateways: Vec::from_iter(
            (10..13).map(|subnet| format!("10.9.{subnet}.2:7400").parse().unwrap()),
        ),
        credential: Some(site.get_path("1.credential")),
        ..Default::default()
    };
    let (runtime, endpoint) = host.namespace.call(|| {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build().unwrap();
        let endpoint = runtime.block_on(Endpoint::start(config)).unwrap();
        (runtime, endpoint)
    });
    (host, runtime, endpoint)
}

#[test]
fn new_socket_gets_no_port_with_the_flow_of_a_dropped_one() {
    let Some(site) = start_site(&[]) else {
        return;
    };
    let (_host, runtime, endpoint) = start_library(&site);
    let address = "10.9.1.2:7000";
    let _server = EchoServer::start(&site.peer, &[address.into()]);
    // The text has the inner port.
    let old_names = BTreeSet::from_iter((0..8).map(|_| {
        let socket = endpoint.bind_udp().unwrap();
        runtime.block_on(exchange_datagram(&socket, address.parse().unwrap(), 8));
        format!("{socket:?}")
    }));
    // A random choice would take each port about three times.
    for _ in 0..200_000 {
        let name = format!("{:?}", endpoint.bind_udp().unwrap());
        assert!(
            !old_names.contains(&name),
            "{name} has a former socket's flow"
        );
    }
}

#[test]
fn serve_gives_no_client_the_address_of_a_recently_ended_flow() {
    let Some(site) = start_site(&["ss"]) else {
        return;
    };
    let (mut host, server) = add_echo_proxy(&site, 1);
    let path = "/proc/sys/net/ipv4/ip_local_port_range";
    (host.namespace.call(|| std::fs::write(path, "40000 40015"))).unwrap();
    site.restart_endpoint(&mut host);
    let clients = [(); 2].map(|()| [(); 10].map(|()| connect_socket(&site.peer, UDP_SERVICES[0])));
    let [first_sources, second_sources] = clients.each_ref().map(|sockets| {
        wait_until("the proxy has closed its sockets", || {
            (host.namespace.run(&format!("ss -Hun dst {LOCAL_SERVER}"))).is_empty()
        });
        sockets.iter().for_each(|socket| assert_echo(socket, 10));
        BTreeSet::from_iter(server.sources.try_iter())
    });
    assert_eq!(first_sources.intersection(&second_sources).next(), None);
}

/// The successor has the same 16 ports as its predecessor, which has used 10 of them.
#[test]
fn restarted_serve_gives_no_client_the_address_of_a_former_one() {
    let Some(site) = start_site(&[]) else {
        return;
    };
    let (mut host, server) = add_echo_proxy(&site, 1);
    let path = "/proc/sys/net/ipv4/ip_local_port_range";
    (host.namespace.call(|| std::fs::write(path, "40000 40015"))).unwrap();
    let clients = [(); 2].map(|()| [(); 10].map(|()| connect_socket(&site.peer, UDP_SERVICES[0])));
    let [first_sources, second_sources] = clients.each_ref().map(|sockets| {
        site.restart_endpoint(&mut host);
        sockets.iter().for_each(|socket| assert_echo(socket, 10));
        BTreeSet::from_iter(server.sources.try_iter())
    });
    assert_eq!(first_sources.intersection(&second_sources).next(), None);
}

/// Two instances can have one server, and then must see each other's source ports.
#[test]
fn instances_of_the_serve_unit_share_their_runtime_directory() {
    let unit = include_str!("../../../../packaging/systemd/pumice-serve@.service");
    let directory = (unit.lines()).find_map(|line| line.strip_prefix("RuntimeDirectory="));
    assert!(!directory.unwrap().contains('%'), "{directory:?}");
    assert!(unit.contains("\nRuntimeDirectoryPreserve=yes\n"));
}

/// The slot of every ephemeral port is beyond the limit, so a write would end the process with SIGXFSZ.
#[test]
fn serve_runs_with_a_small_limit_of_file_size() {
    let Some(site) = start_site(&["prlimit"]) else {
        return;
    };
    let (mut host, _server) = add_echo_proxy(&site, 1);
    host.arguments = format!("prlimit --core=0 --fsize=200000 {}", host.arguments);
    site.restart_endpoint(&mut host);
    assert_echo(&connect_socket(&site.peer, UDP_SERVICES[0]), 10);
    host.process.wait_for_output("RLIMIT_FSIZE");
}

#[test]
fn library_serves_and_keeps_its_public_port_through_new_gateways() {
    let Some(mut site) = Site::start_edited(&[], "", |config| set_affinity(config, "")) else {
        return;
    };
    let (_host, runtime, endpoint) = start_library(&site);
    drop(endpoint.bind_udp_service("udp", 1).unwrap());
    let service = Arc::new(endpoint.bind_udp_service("udp", 1).unwrap());
    let error_kinds =
        ["udp", "other"].map(|name| endpoint.bind_udp_service(name, 1).unwrap_err().kind());
    assert_eq!(
        error_kinds,
        [ErrorKind::AddrInUse, ErrorKind::PermissionDenied]
    );
    let echo_task = runtime.spawn(async move {
        let mut buffer = vec![0; 1 << 16];
        while let Ok((length, client)) = service.recv_from(&mut buffer).await {
            assert!(service.has_client(client));
            service.send_to(&buffer[..length], client).await.unwrap();
        }
    });
    let addresses = ["10.9.1.2:7000", "[fd09:1::2]:7000"];
    let server = EchoServer::start(&site.peer, &addresses.map(String::from));
    let clients = UDP_SERVICES.map(|address| connect_socket(&site.peer, address));
    let socket = endpoint.bind_udp().unwrap();
    for round in 0..2 {
        if round > 0 {
            site.replace_gateways();
        }
        for ((client, address), length) in clients
            .iter()
            .zip(addresses)
            .flat_map(|own| LENGTHS.map(|length| (own, length)))
        {
            assert_echo(client, length);
            runtime.block_on(exchange_datagram(&socket, address.parse().unwrap(), length));
        }
    }
    let sources = BTreeSet::from_iter(server.sources.try_iter());
    let ips = Vec::from_iter(sources.iter().map(|source| source.ip().to_string()));
    assert_eq!(ips, ["198.51.100.0", "2001:db8:3::1"]);
    let closed_address = "10.9.1.2:7001".parse().unwrap();
    let error = wait_for_value("the socket has an error", || {
        runtime
            .block_on(socket.send_to(b"", closed_address))
            .unwrap();
        socket.take_error()
    });
    assert_eq!(error, (closed_address, ErrorKind::ConnectionRefused));
    let result = runtime.block_on(socket.send_to(&[0; 65_508], closed_address));
    assert_eq!(result.unwrap_err().kind(), ErrorKind::InvalidInput);
    runtime.block_on(endpoint.close(Duration::ZERO)).unwrap();
    runtime.block_on(echo_task).unwrap();
}
