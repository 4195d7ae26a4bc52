//! A server sees a plain client's real port, although another connection has had or has it.

use std::io::{self, Read};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::{TIMEOUT, set_timeouts, wait_for_value, wait_until};
use socket2::{Domain, Socket, Type};

use crate::fixture::*;
use crate::inbound::{connect_from_port, flood_with_syns, wait_until_port_closed};

const CLIENT_PORT: u16 = 5000;
/// Two addresses of one service, which reach the same port of a backend.
const ADDRESSES: [&str; 2] = [SERVICES[0], "192.0.2.2:80"];

/// Unlike [`connect_from_port`], it awaits no greeting, and its socket closes with a FIN.
fn connect_client(site: &Site, address: &str) -> io::Result<TcpStream> {
    let socket = site
        .peer
        .call(|| Socket::new(Domain::IPV4, Type::STREAM, None))?;
    socket.set_reuse_address(true)?;
    socket.bind(&SocketAddr::from(([0; 4], CLIENT_PORT)).into())?;
    socket.connect_timeout(&address.parse::<SocketAddr>().unwrap().into(), TIMEOUT)?;
    Ok(set_timeouts(socket.into()))
}

#[test]
fn new_agent_shows_the_port_of_a_socket_that_its_predecessor_left_in_time_wait() {
    let Some(site) = Site::start(&["ss"]) else {
        return;
    };
    let mut backend = site.add_backend(1, HostKind::Tun);
    // The new agent's resets then do not end TIME_WAIT before the client returns.
    backend.namespace.set_sysctl("net/ipv4/tcp_rfc1337", "1");
    let listener = (backend
        .namespace
        .call(|| TcpListener::bind(("0.0.0.0", SERVER_PORT))))
    .unwrap();
    let observe_port = || {
        let mut client = connect_client(&site, ADDRESSES[0]).unwrap();
        let port = listener.accept().unwrap().1.port();
        assert_eq!(
            pumice_testbed::retry_on_interrupt(|| client.read(&mut [0])).unwrap(),
            0
        );
        port
    };
    assert_eq!(observe_port(), CLIENT_PORT);
    wait_until_port_closed(&site, CLIENT_PORT);
    backend.process.send_signal(Signal::TERM);
    backend.process.wait_for_success();
    let registration_count = site.sum_counter("event.endpoint_registered");
    site.restart_endpoint(&mut backend);
    backend.process.wait_for_output("orphaned_sockets=1");
    wait_until("both gateways have accepted the agent", || {
        site.sum_counter("event.endpoint_registered") >= registration_count + 2
    });
    assert_eq!(observe_port(), CLIENT_PORT);
}

#[test]
fn one_port_for_two_addresses_takes_two_tun_backends() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let _backends = [1, 2].map(|id| site.add_echo_backend(id, HostKind::Tun));
    for port in (CLIENT_PORT..).take(16) {
        let connections = ADDRESSES.map(|address| connect_from_port(&site, port, address));
        assert_echoes(&connections);
        assert_eq!(
            connections.map(|open| open.observed_source.port()),
            [port; 2]
        );
    }
}

#[test]
fn one_port_for_two_addresses_takes_two_tun_backends_that_answer_with_cookies() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let _backends = [1, 2].map(|id| site.add_echo_backend(id, HostKind::Tun));
    flood_with_syns(&site);
    for port in (CLIENT_PORT..).take(16) {
        assert_echoes(&ADDRESSES.map(|address| connect_from_port(&site, port, address)));
    }
}

#[test]
fn second_connection_from_one_port_waits_for_the_first_at_a_lone_tun_backend_under_a_flood() {
    assert_second_connection_waits(flood_with_syns);
}

#[test]
fn second_connection_from_one_port_waits_for_the_first_at_a_lone_tun_backend() {
    assert_second_connection_waits(|_| {});
}

fn assert_second_connection_waits(prepare_site: impl FnOnce(&Site)) {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let _backend = site.add_echo_backend(1, HostKind::Tun);
    prepare_site(&site);
    let first = connect_from_port(&site, CLIENT_PORT, ADDRESSES[0]);
    std::thread::scope(|scope| {
        let thread = scope.spawn(|| connect_from_port(&site, CLIENT_PORT, ADDRESSES[1]));
        std::thread::sleep(Duration::from_millis(500));
        assert_echoes(&[first]);
        let second = thread.join().unwrap();
        assert_eq!(second.observed_source.port(), CLIENT_PORT);
        assert_echoes(&[second]);
    });
}

#[test]
fn one_port_for_two_addresses_shares_a_proxy() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let _backend = site.add_echo_backend(1, HostKind::Proxy);
    assert_echoes(&ADDRESSES.map(|address| connect_from_port(&site, CLIENT_PORT, address)));
}

#[test]
fn library_shows_one_port_for_two_addresses() {
    let Some(site) = Site::start(&[]) else {
        return;
    };
    let namespace = site.router.add_host("library", 30);
    site.run_pumice(
        "credential issue --id 1 --address 10.0.0.1 --service web --output 1.credential",
    );
    let config = pumice::EndpointConfig {
        gateways: vec!["10.9.10.2:7400".parse::<SocketAddr>().unwrap().into()],
        credential: Some(site.get_path("1.credential")),
        ..Default::default()
    };
    let _guard = namespace.enter();
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    let endpoint = runtime.block_on(pumice::Endpoint::start(config)).unwrap();
    let mut listener = endpoint.listen_service("web", 100).unwrap();
    let ports = std::thread::scope(|scope| {
        let clients = scope.spawn(|| {
            ADDRESSES.map(|address| {
                wait_for_value("the service accepts the client", || {
                    connect_client(&site, address).ok()
                })
            })
        });
        let accept_both = async {
            [
                listener.accept().await.unwrap(),
                listener.accept().await.unwrap(),
            ]
        };
        let streams = runtime.block_on(async { tokio::time::timeout(TIMEOUT, accept_both).await });
        clients.join().unwrap();
        streams.unwrap().map(|stream| stream.peer_address().port())
    });
    assert_eq!(ports, [CLIENT_PORT; 2]);
}
