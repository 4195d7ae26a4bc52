//! How the proxy pair carries the ends of a connection.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::time::Duration;

use pumice_io::{PortReservation, Signal};
use pumice_node::config::RouteConfig;
use pumice_testbed::{wait_for_value, wait_until};

use crate::fixture::*;

pub fn reset_socket(socket: TcpStream) {
    socket2::SockRef::from(&socket)
        .set_linger(Some(Duration::ZERO))
        .unwrap();
}

pub fn read_to_end(mut socket: &TcpStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    socket.read_to_end(&mut bytes).unwrap();
    bytes
}

/// Keeps a closed port from other tests.
fn bind_without_listening() -> (socket2::Socket, SocketAddr) {
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    socket
        .bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into())
        .unwrap();
    let address = socket.local_addr().unwrap().as_socket().unwrap();
    (socket, address)
}

/// Writes until every buffer on the way is full, and returns the length that the proxy has taken.
fn fill_buffers(mut socket: &TcpStream) -> usize {
    socket
        .set_write_timeout(Some(Duration::from_millis(200)))
        .unwrap();
    let length: usize = std::iter::from_fn(|| socket.write(&[7; 1 << 16]).ok()).sum();
    length - pumice_io::get_send_queue_length(socket).unwrap()
}

#[test]
fn reset_follows_buffered_data_and_overtakes_a_stalled_reader() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let _serve = fixture.spawn_serve(server.address, "");
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let (client, accepted) = server.open_connection(proxy);
    let length = fill_buffers(&accepted);
    reset_socket(accepted);
    assert!(read_until_reset(&client).len() >= length);

    let (client, accepted) = server.open_connection(proxy);
    fill_buffers(&accepted);
    reset_socket(accepted);
    wait_for_value("the reset", || client.take_error().unwrap());
}

#[test]
fn complete_stream_waits_for_its_reader_after_a_reset() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let serve = fixture.spawn_serve(server.address, "");
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let (client, mut accepted) = server.open_connection(proxy);
    accepted.write_all(&vec![7; 7 << 20]).unwrap();
    accepted.shutdown(Shutdown::Write).unwrap();
    wait_until("the proxy has the FIN", || {
        pumice_io::get_send_queue_length(&accepted).unwrap() == 0
    });
    reset_socket(accepted);
    // Longer than both proxies wait with an incomplete stream.
    std::thread::sleep(Duration::from_secs(5));
    assert_eq!(read_to_end(&client).len(), 7 << 20);
    serve.wait_for_line("local connection: ");
}

#[test]
fn connections_avoid_a_backend_whose_server_is_down() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let (_socket, address) = bind_without_listening();
    let _serve = fixture.spawn_serve(server.address, "");
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    server.open_connection(proxy);
    let other_serve = fixture.spawn_serve(address, "");
    wait_until("the other backend has rejected ten connections", || {
        assert_connected(&connect_tcp(proxy).unwrap(), &server.accept());
        other_serve
            .read_output()
            .matches("Connection refused")
            .count()
            >= 10
    });
}

#[test]
fn request_of_a_client_that_resets_during_an_outage_is_dropped() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let _serve = fixture.spawn_serve(server.address, "");
    let (connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    fixture.cluster.kill_gateway(0).unwrap();
    let mut client = connect_tcp(proxy).unwrap();
    client.write_all(b"request").unwrap();
    reset_socket(client);
    connect.wait_for_line("local connection: ");
    fixture.cluster.restart_gateway(0).unwrap();
    let (client, accepted) = server.open_connection(proxy);
    assert_connected(&client, &accepted);
}

#[test]
fn sighup_ends_no_connection() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let serve = fixture.spawn_serve(server.address, "");
    let (connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let (client, accepted) = server.open_connection(proxy);
    for process in &mut [serve, connect] {
        process.send_signal(Signal::HUP);
        process.wait_for_line("SIGHUP");
        assert_connected(&client, &accepted);
    }
}

#[test]
fn half_close_and_reset_pass_through_in_each_direction() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let serve = fixture.spawn_serve(server.address, "");
    let (connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    for is_client_first in [true, false] {
        let open_connection = || match server.open_connection(proxy) {
            (client, accepted) if is_client_first => (client, accepted),
            (client, accepted) => (accepted, client),
        };

        let (mut first, mut second) = open_connection();
        first.write_all(b"request").unwrap();
        first.shutdown(Shutdown::Write).unwrap();
        assert_eq!(read_to_end(&second), b"request");
        second.write_all(b"response").unwrap();
        drop(second);
        assert_eq!(read_to_end(&first), b"response");

        let (mut first, second) = open_connection();
        assert_connected(&first, &second);
        first.write_all(b"last bytes").unwrap();
        reset_socket(first);
        assert_eq!(read_until_reset(&second), b"last bytes");

        // After a half-close nothing reads from that socket, and its reset must still be noticed.
        let (first, second) = open_connection();
        first.shutdown(Shutdown::Write).unwrap();
        assert_eq!(read_to_end(&second), b"");
        reset_socket(first);
        wait_for_value("the reset", || second.take_error().unwrap());
    }
    for process in [serve, connect] {
        process.wait_for_line("local connection: Connection reset by peer");
        process.wait_for_line("connection through the cluster: ");
    }
}

#[test]
fn missing_backend_and_missing_server_reset_the_client() {
    let mut fixture = Fixture::start(1);
    let (connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    assert_refused(proxy);
    connect.wait_for_line("the service has no healthy backend");

    let (_socket, address) = bind_without_listening();
    let serve = fixture.spawn_serve(address, "");
    wait_for_value("the backend's refusal", || {
        assert_refused(proxy);
        serve
            .read_output()
            .find("connecting to the local server: Connection refused")
    });
}

#[test]
fn killed_proxy_resets_both_programs() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let credential = fixture.issue_credential();
    let arguments = format!("serve --service {SERVICE_NAME} --to {}", server.address);
    let mut serve = fixture.spawn_endpoint(&arguments, Some(&credential));
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let (mut client, accepted) = server.open_connection(proxy);
    assert_connected(&client, &accepted);

    serve.send_signal(Signal::KILL);
    assert_eq!(read_until_reset(&accepted), b"");
    let _successor = fixture.spawn_endpoint(&arguments, Some(&credential));
    // A delayed ACK may have provoked the reset before this write.
    match client.write_all(b"request") {
        Ok(()) => assert_eq!(read_until_reset(&client), b""),
        Err(error) => assert_eq!(error.kind(), ErrorKind::ConnectionReset),
    }
}

#[test]
fn outbound_connection_survives_the_replacement_of_every_gateway() {
    let outside_address: SocketAddr = "198.51.100.7:5432".parse().unwrap();
    let ports = PortReservation::acquire().unwrap();
    let underlay = ports.get_address([127, 0, 0, 1]);
    let mut fixture = Fixture::start_with(2, |config| {
        config.routes.push(RouteConfig {
            prefix: outside_address.ip().into(),
            via: underlay,
        });
    });
    let server = Server::bind();
    let arguments = format!(
        "serve --address {outside_address} --bind {underlay} --to {}",
        server.address
    );
    let _serve = fixture.spawn_endpoint(&arguments, None);
    let credential = fixture.issue_credential();
    let (_connect, proxy) = fixture.spawn_connect(outside_address, Some(&credential));
    let (client, accepted) = server.open_connection(proxy);
    for index in 0..2 {
        assert_connected(&client, &accepted);
        fixture.replace_gateway(index);
    }
    // The server's endpoint knows no running gateway now, and learns of one from this segment.
    assert_connected(&client, &accepted);

    (2..4).for_each(|index| fixture.cluster.kill_gateway(index).unwrap());
    (2..4).for_each(|index| fixture.cluster.restart_gateway(index).unwrap());
    assert_connected(&accepted, &client);
}
