//! How the proxy pair carries the ends of a connection.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::time::Duration;

use pumice_io::{PortReservation, Signal};
use pumice_node::config::RouteConfig;
use pumice_testbed::wait_for_value;

use crate::fixture::*;

fn reset_socket(socket: TcpStream) {
    socket2::SockRef::from(&socket)
        .set_linger(Some(Duration::ZERO))
        .unwrap();
}

fn read_to_end(mut socket: &TcpStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    socket.read_to_end(&mut bytes).unwrap();
    bytes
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

    // A socket that is bound and does not listen keeps its port from other tests.
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    socket
        .bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into())
        .unwrap();
    let serve = fixture.spawn_serve(socket.local_addr().unwrap().as_socket().unwrap(), "");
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
