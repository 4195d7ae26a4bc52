//! The proxies deliver what a program has written and closed in order, and survive slow handshakes.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream, UdpSocket};
use std::time::Duration;

use pumice::Stream;
use pumice_io::{Signal, get_send_queue_length};
use pumice_testbed::scripted::{create_device_header, encode_open};
use pumice_testbed::{Process, wait_for_value, wait_until};
use pumice_wire::Tuple;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use crate::echo::{connect_service, create_runtime, run, start_endpoint};
use crate::fixture::*;
use crate::library::Endpoints;
use crate::proxy::{read_to_end, reset_socket};
use crate::streams::read_all;

/// Longer than a proxy waits for a final ACK, or with the data that precedes a reset.
const LONG_PAUSE: Duration = Duration::from_secs(3);

/// Every limit on a stalled stream relies on this.
#[test]
fn stream_progresses_whenever_the_program_has_read_512_kibibytes() {
    let (mut fixture, runtime) = (Fixture::start(1), create_runtime());
    let mut endpoints = run(&runtime, Endpoints::start(&mut fixture, |_| {}));
    let _first = run(&runtime, endpoints.open_streams(SERVICE_ADDRESS));
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let mut reader = connect_tcp(proxy).unwrap();
    (socket2::SockRef::from(&reader).set_recv_buffer_size(64 << 10)).unwrap();
    let mut stream = run(&runtime, endpoints.listener.accept()).unwrap();
    for _ in 0..3 {
        let chunk = vec![7; 1 << 20];
        let write_timeout = Duration::from_millis(300);
        run(&runtime, async {
            while let Ok(result) = tokio::time::timeout(write_timeout, stream.write(&chunk)).await {
                result.unwrap();
            }
        });
        let length = stream.get_unacknowledged_length();
        reader.read_exact(&mut vec![0; 512 << 10]).unwrap();
        wait_until("the stream progresses", || {
            stream.get_unacknowledged_length() < length
        });
    }
}

#[test]
fn program_that_only_writes_is_reset_although_a_complete_stream_waits_for_it() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let _serve = fixture.spawn_serve(server.address, "");
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let (mut client, mut accepted) = server.open_connection(proxy);
    accepted.write_all(&vec![7; 6 << 20]).unwrap();
    accepted.shutdown(Shutdown::Write).unwrap();
    wait_until("the proxy has the FIN", || {
        get_send_queue_length(&accepted).unwrap() == 0
    });
    drop(accepted);
    let error = std::io::copy(&mut std::io::repeat(7).take(1 << 30), &mut client).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
}

/// A keepalive of the proxy draws the same reset from a closed socket, but only after 30 s or more.
#[test]
fn request_that_ended_with_a_fin_survives_a_later_reset_during_an_outage() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let _serve = fixture.spawn_serve(server.address, "");
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let _first = server.open_connection(proxy);
    fixture.cluster.kill_gateway(0).unwrap();
    let mut client = connect_tcp(proxy).unwrap();
    client.write_all(b"request").unwrap();
    client.shutdown(Shutdown::Write).unwrap();
    wait_until("the proxy has the FIN", || {
        get_send_queue_length(&client).unwrap() == 0
    });
    reset_socket(client);
    std::thread::sleep(LONG_PAUSE);
    fixture.cluster.restart_gateway(0).unwrap();
    assert_eq!(read_to_end(&server.accept()), b"request");
}

#[test]
fn drain_of_connect_carries_the_connections_in_its_accept_queue() {
    // More than the proxy accepts before it next looks for a signal.
    const CONNECTION_COUNT: usize = 400;
    let (mut fixture, runtime) = (Fixture::start(1), create_runtime());
    let mut endpoints = run(&runtime, Endpoints::start(&mut fixture, |_| {}));
    let _first = run(&runtime, endpoints.open_streams(SERVICE_ADDRESS));
    let (mut connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    connect.send_signal(Signal::STOP);
    for _ in 0..CONNECTION_COUNT {
        connect_tcp(proxy).unwrap().write_all(b"request").unwrap();
    }
    connect.send_signal(Signal::TERM);
    connect.send_signal(Signal::CONT);
    for _ in 0..CONNECTION_COUNT {
        let mut stream = run(&runtime, endpoints.listener.accept()).unwrap();
        assert_eq!(
            run(&runtime, read_all(&mut stream)),
            (b"request".to_vec(), Ok(()))
        );
    }
}

/// The test takes the place of a proxy that is killed between `accept` and the start of the connection's task.
#[test]
fn connection_that_connect_has_only_accepted_ends_with_a_reset() {
    let (mut fixture, runtime) = (Fixture::start(1), create_runtime());
    let endpoints = run(&runtime, Endpoints::start(&mut fixture, |_| {}));
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let _guard = runtime.enter();
    let proxy = pumice::proxy::ConnectProxy {
        endpoint: endpoints.client.clone(),
        listener: tokio::net::TcpListener::from_std(listener.try_clone().unwrap()).unwrap(),
        destination: SERVICE_ADDRESS,
        drain_timeout: Duration::ZERO,
    };
    let mut context = std::task::Context::from_waker(std::task::Waker::noop());
    let future = std::pin::pin!(proxy.run(std::future::pending()));
    assert!(future.poll(&mut context).is_pending());
    let client = connect_tcp(listener.local_addr().unwrap()).unwrap();
    drop(wait_for_value("a connection is queued", || {
        listener.accept().ok()
    }));
    assert_eq!(read_until_reset(&client), b"");
}

#[test]
fn closed_connection_leaves_its_data_to_the_kernel_at_the_drain_timeout() {
    const LENGTH: usize = 512 << 10;
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let mut serve = fixture.spawn_serve(server.address, "--drain-timeout 5m");
    let arguments = format!("connect --listen 0 --to {SERVICE_ADDRESS} --drain-timeout 1s");
    let mut connect = fixture.spawn_endpoint(&arguments, None);
    let (client, mut accepted) = server.open_connection(read_listen_address(&connect));
    client.shutdown(Shutdown::Write).unwrap();
    accepted.write_all(&vec![7; LENGTH]).unwrap();
    drop(accepted);
    // `serve` exits once `connect` has acknowledged everything.
    for proxy in [&mut serve, &mut connect] {
        proxy.send_signal(Signal::TERM);
        assert!(proxy.wait_for_exit().success());
    }
    assert_eq!(read_to_end(&client).len(), LENGTH);
}

/// Returns once `server` has accepted a connection. Its opener sends the final ACK when the returned
/// runtime next runs.
pub fn start_late_handshake(
    fixture: &Fixture,
    serve: &mut Process,
    server: &Server,
) -> (Runtime, JoinHandle<std::io::Result<Stream>>, TcpStream) {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().build().unwrap();
    let client = start_endpoint(&runtime, fixture.create_config(None));
    run(&runtime, connect_service(&client, SERVICE_ADDRESS)).reset();
    drop(server.accept());
    // No SYN-ACK can arrive while the runtime sends the SYN.
    serve.send_signal(Signal::STOP);
    let opening = runtime.spawn(async move { client.connect(SERVICE_ADDRESS).await });
    run(&runtime, async {
        for _ in 0..10 {
            tokio::task::yield_now().await;
        }
    });
    serve.send_signal(Signal::CONT);
    let accepted = server.accept();
    (runtime, opening, accepted)
}

/// Opens a stream whose final ACK is late. `interlude` runs first, once the server has accepted, and
/// returns the server's socket if that is still open. Then checks that the server can answer.
fn delay_final_ack(
    interlude: impl FnOnce(&mut Process, &mut Option<Server>, TcpStream) -> Option<TcpStream>,
) {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let mut serve = fixture.spawn_serve(server.address, "--drain-timeout 5m");
    let (runtime, opening, accepted) = start_late_handshake(&fixture, &mut serve, &server);
    let mut server = Some(server);
    let accepted = interlude(&mut serve, &mut server, accepted);
    std::thread::sleep(LONG_PAUSE);
    let mut stream = run(&runtime, opening).unwrap().unwrap();
    let mut accepted = accepted.unwrap_or_else(|| {
        wait_for_value("another connection at the server", || {
            run(&runtime, tokio::task::yield_now());
            server.as_ref().unwrap().try_accept()
        })
    });
    accepted.write_all(&[7]).unwrap();
    assert_eq!(run(&runtime, stream.read_u8()).unwrap(), 7);
}

#[test]
fn late_final_ack_needs_no_listener_at_the_server() {
    delay_final_ack(|_, server, accepted| {
        *server = None;
        Some(accepted)
    });
}

#[test]
fn drain_waits_for_a_late_final_ack() {
    delay_final_ack(|serve, _, accepted| {
        serve.send_signal(Signal::TERM);
        Some(accepted)
    });
}

#[test]
fn late_final_ack_reconnects_to_a_server_that_has_closed_its_idle_socket() {
    delay_final_ack(|_, _, _| None);
}

#[test]
fn late_final_ack_reconnects_to_a_server_that_has_sent_an_idle_timeout_message() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let mut serve = fixture.spawn_serve(server.address, "");
    let (runtime, opening, mut accepted) = start_late_handshake(&fixture, &mut serve, &server);
    std::thread::sleep(LONG_PAUSE);
    accepted.write_all(b"408").unwrap();
    // A process that another test is spawning can hold the descriptor, and delay the FIN of a close.
    accepted.shutdown(Shutdown::Write).unwrap();
    drop(accepted);
    let stream = run(&runtime, opening).unwrap().unwrap();
    assert_reconnected(&runtime, &server, stream);
}

#[test]
fn paused_proxy_takes_no_idle_timeout_message_for_a_response() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let mut serve = fixture.spawn_serve(server.address, "");
    let (runtime, opening, mut accepted) = start_late_handshake(&fixture, &mut serve, &server);
    std::thread::sleep(Duration::from_millis(500));
    serve.send_signal(Signal::STOP);
    std::thread::sleep(LONG_PAUSE);
    accepted.write_all(b"408").unwrap();
    accepted.shutdown(Shutdown::Write).unwrap();
    serve.send_signal(Signal::CONT);
    std::thread::sleep(LONG_PAUSE);
    let stream = run(&runtime, opening).unwrap().unwrap();
    assert_reconnected(&runtime, &server, stream);
}

/// The next connection at `server` must be that of `stream`.
fn assert_reconnected(runtime: &Runtime, server: &Server, mut stream: Stream) {
    let mut accepted = wait_for_value("another connection at the server", || {
        run(runtime, tokio::task::yield_now());
        server.try_accept()
    });
    accepted.write_all(&[7]).unwrap();
    assert_eq!(run(runtime, stream.read_u8()).unwrap(), 7);
}

#[test]
fn late_final_ack_gets_the_message_of_a_server_that_closed_at_once() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let mut serve = fixture.spawn_serve(server.address, "");
    let (runtime, opening, mut accepted) = start_late_handshake(&fixture, &mut serve, &server);
    accepted.write_all(b"job").unwrap();
    drop(accepted);
    std::thread::sleep(LONG_PAUSE);
    let mut stream = run(&runtime, opening).unwrap().unwrap();
    let expected = (b"job".to_vec(), Ok(()));
    assert_eq!(run(&runtime, read_all(&mut stream)), expected);
}

/// Sends 50 SYNs whose SYN-ACKs get no answer, and returns their connections at `server`.
pub fn start_unanswered_handshakes(fixture: &Fixture, server: &Server) -> Vec<TcpStream> {
    let gateway = fixture.cluster.get_data_addresses()[0];
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let send_syn = |port: u16| {
        let tuple = Tuple {
            source: SocketAddr::from(([198, 18, 0, 1], port)).into(),
            destination: SERVICE_ADDRESS.into(),
        };
        let datagram = encode_open(create_device_header(0), tuple, port.into());
        socket.send_to(&datagram, gateway).unwrap();
        server.accept()
    };
    (1..=50).map(send_syn).collect()
}

#[test]
fn unanswered_handshakes_keep_at_most_32_connections_to_the_server() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let _serve = fixture.spawn_serve(server.address, "");
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let _first = server.open_connection(proxy);
    let mut sockets = start_unanswered_handshakes(&fixture, &server);
    wait_until("the proxy has reset the excess connections", || {
        sockets.retain(|socket| socket.take_error().unwrap().is_none());
        sockets.len() <= 32
    });
}

/// A server with one worker reads that connection before it accepts the next.
#[test]
fn overdue_handshake_releases_a_server_that_does_not_respond_to_a_later_connection() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let mut serve = fixture.spawn_serve(server.address, "");
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let (runtime, opening, unused) = start_late_handshake(&fixture, &mut serve, &server);
    let _later = (connect_tcp(proxy).unwrap(), server.accept());
    wait_until("the proxy has reset the unused connection", || {
        unused.take_error().unwrap().is_some()
    });
    let stream = run(&runtime, opening).unwrap().unwrap();
    assert_reconnected(&runtime, &server, stream);
}

/// A server with one worker responds in the order of its accepts, which is not that of the final ACKs.
#[test]
fn response_on_an_earlier_connection_keeps_no_overdue_handshake_connected() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let mut serve = fixture.spawn_serve(server.address, "");
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let (runtime, opening, mut earlier) = start_late_handshake(&fixture, &mut serve, &server);
    let mut sockets = start_unanswered_handshakes(&fixture, &server);
    let (mut client, mut later) = (connect_tcp(proxy).unwrap(), server.accept());
    client.write_all(&[7]).unwrap();
    later.read_exact(&mut [0]).unwrap();
    let _stream = run(&runtime, opening).unwrap().unwrap();
    // On a slow machine, the proxy has released this connection too.
    let _ = earlier.write_all(&[8]);
    wait_until("the proxy has reset the unused connections", || {
        run(&runtime, tokio::task::yield_now());
        sockets.retain(|socket| socket.take_error().unwrap().is_none());
        sockets.is_empty()
    });
}

/// Unused connections can fill the queue, so that no later handshake completes.
#[test]
fn overdue_handshake_releases_a_server_whose_accept_queue_is_full() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let mut serve = fixture.spawn_serve(server.address, "");
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let (_runtime, _opening, unused) = start_late_handshake(&fixture, &mut serve, &server);
    let _later = (server.fill_accept_queue(), connect_tcp(proxy).unwrap());
    wait_until("the proxy has reset the unused connection", || {
        unused.take_error().unwrap().is_some()
    });
}

#[test]
fn late_final_ack_waits_for_a_full_accept_queue() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let mut serve = fixture.spawn_serve(server.address, "");
    let (mut connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let (runtime, opening, unused) = start_late_handshake(&fixture, &mut serve, &server);
    let _later = (server.fill_accept_queue(), connect_tcp(proxy).unwrap());
    wait_until("the proxy has reset the unused connection", || {
        unused.take_error().unwrap().is_some()
    });
    // Nothing repeats the later SYN, so the next connection at the server is that of the stream.
    connect.kill();
    let mut stream = run(&runtime, opening).unwrap().unwrap();
    // Longer than one attempt to connect.
    let read = async { tokio::time::timeout(Duration::from_secs(12), stream.read_u8()).await };
    assert!(run(&runtime, read).is_err(), "the stream was reset");
    drop(server.accept());
    assert_reconnected(&runtime, &server, stream);
}

#[test]
fn full_accept_queue_of_the_only_server_delays_clients_and_resets_none() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let _serve = fixture.spawn_serve(server.address, "");
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let (_first, _queued) = (server.open_connection(proxy), server.fill_accept_queue());
    let clients = [(); 12].map(|()| connect_tcp(proxy).unwrap());
    // Longer than one attempt to connect.
    std::thread::sleep(Duration::from_secs(15));
    for client in &clients {
        assert!(client.take_error().unwrap().is_none(), "a reset");
    }
    server.restore_accept_queue();
    let mut accepted = Vec::new();
    for mut client in clients {
        client.set_nonblocking(true).unwrap();
        wait_until("the client has a response", || {
            if let Some(mut socket) = server.try_accept() {
                // The proxy may have given up on this connection.
                let _ = socket.write_all(&[7]);
                accepted.push(socket);
            }
            match client.read(&mut [0]).map_err(|error| error.kind()) {
                Err(std::io::ErrorKind::WouldBlock) => false,
                result => {
                    assert_eq!(result, Ok(1));
                    true
                }
            }
        });
    }
}

#[test]
fn late_final_ack_waits_for_a_server_that_restarts() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let mut serve = fixture.spawn_serve(server.address, "");
    let (runtime, opening, unused) = start_late_handshake(&fixture, &mut serve, &server);
    // They also keep the server's port from other tests.
    let _sockets = start_unanswered_handshakes(&fixture, &server);
    let address = server.address;
    drop(server);
    wait_until("the proxy has reset the unused connection", || {
        unused.take_error().unwrap().is_some()
    });
    let mut stream = run(&runtime, opening).unwrap().unwrap();
    let read = async { tokio::time::timeout(Duration::from_secs(1), stream.read_u8()).await };
    assert!(run(&runtime, read).is_err(), "the stream was reset");
    run(&runtime, async {
        let listener = tokio::net::TcpListener::bind(address).await.unwrap();
        let (mut accepted, _) = listener.accept().await.unwrap();
        accepted.write_u8(7).await.unwrap();
        assert_eq!(stream.read_u8().await.unwrap(), 7);
    });
}

#[test]
fn test_of_an_unhealthy_servers_listener_has_a_proxy_header() {
    let (mut fixture, server, checked) = (Fixture::start(1), Server::bind(), Server::bind());
    let options = format!(
        "--proxy-protocol --health-check tcp --health-interval 500ms --health-timeout 1m --health-address {}",
        checked.address
    );
    let mut serve = fixture.spawn_serve(server.address, &options);
    let _handshake = start_late_handshake(&fixture, &mut serve, &server);
    drop(checked);
    let expected = pumice::proxy::encode_local_header();
    assert_eq!(read_to_end(&server.accept()), expected);
}

#[test]
fn released_connection_has_a_proxy_header_before_its_reset() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let mut serve = fixture.spawn_serve(server.address, "--proxy-protocol");
    let (_runtime, _opening, unused) = start_late_handshake(&fixture, &mut serve, &server);
    let _sockets = start_unanswered_handshakes(&fixture, &server);
    assert_eq!(
        read_until_reset(&unused),
        pumice::proxy::encode_local_header()
    );
}

#[test]
fn client_reaches_another_backend_after_the_connect_timeout_of_a_full_accept_queue() {
    let (mut fixture, busy, other) = (Fixture::start(1), Server::bind(), Server::bind());
    let _busy_serve = fixture.spawn_serve(busy.address, "");
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let (_first, _queued) = (busy.open_connection(proxy), busy.fill_accept_queue());
    let client = connect_tcp(proxy).unwrap();
    let pattern = format!(":{:04X} 02 ", busy.address.port());
    wait_until("the first backend has a socket in SYN-SENT", || {
        (std::fs::read_to_string("/proc/net/tcp").unwrap()).contains(&pattern)
    });
    let _other_serve = fixture.spawn_serve(other.address, "");
    assert_connected(&client, &other.accept());
}

#[test]
#[should_panic(expected = "the drain waits for the vanished client")]
fn known_issue_drain_ends_early_if_the_client_of_a_handshake_has_vanished() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let mut serve = fixture.spawn_serve(server.address, "--drain-timeout 6s");
    let _handshake = start_late_handshake(&fixture, &mut serve, &server);
    serve.send_signal(Signal::TERM);
    assert!(serve.wait_for_exit().success());
    assert!(
        !serve.read_output().contains("the drain timed out"),
        "the drain waits for the vanished client"
    );
}

/// Makes the server unhealthy during a late handshake, after it has closed its listener unless
/// `is_listening`. `check` gets the opener and the server's socket.
fn fail_health_check(
    is_listening: bool,
    check: impl FnOnce(Runtime, JoinHandle<std::io::Result<Stream>>, TcpStream),
) {
    let (mut fixture, server, checked) = (Fixture::start(1), Server::bind(), Server::bind());
    let options = format!(
        "--health-check tcp --health-interval 500ms --health-timeout 1m --health-address {}",
        checked.address
    );
    let mut serve = fixture.spawn_serve(server.address, &options);
    let (runtime, opening, accepted) = start_late_handshake(&fixture, &mut serve, &server);
    let _server = is_listening.then_some(server);
    drop(checked);
    serve.wait_for_line("the server is unhealthy");
    check(runtime, opening, accepted);
}

#[test]
fn overdue_handshake_releases_an_unhealthy_server_that_listens() {
    fail_health_check(true, |_runtime, _opening, unused| {
        wait_until("the proxy has reset the unused connection", || {
            unused.take_error().unwrap().is_some()
        });
    });
}

#[test]
fn late_final_ack_needs_no_listener_at_an_unhealthy_server() {
    fail_health_check(false, |runtime, opening, mut accepted| {
        std::thread::sleep(LONG_PAUSE);
        let mut stream = run(&runtime, opening).unwrap().unwrap();
        accepted.write_all(&[7]).unwrap();
        assert_eq!(run(&runtime, stream.read_u8()).unwrap(), 7);
    });
}

#[test]
fn message_of_a_server_that_resets_before_the_proxy_header_is_delivered() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let mut serve = fixture.spawn_serve(server.address, "--proxy-protocol");
    let (runtime, opening, mut accepted) = start_late_handshake(&fixture, &mut serve, &server);
    accepted.write_all(b"busy").unwrap();
    reset_socket(accepted);
    let mut stream = run(&runtime, opening).unwrap().unwrap();
    let expected = (b"busy".to_vec(), Err(std::io::ErrorKind::ConnectionReset));
    assert_eq!(run(&runtime, read_all(&mut stream)), expected);
}

#[test]
fn late_final_ack_behind_32_later_ones_is_reset_without_a_listener() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let mut serve = fixture.spawn_serve(server.address, "");
    let (runtime, opening, mut accepted) = start_late_handshake(&fixture, &mut serve, &server);
    let mut sockets = start_unanswered_handshakes(&fixture, &server);
    drop(server);
    wait_until("the proxy has reset the excess connections", || {
        sockets.retain(|socket| socket.take_error().unwrap().is_none());
        sockets.len() <= 32
    });
    let mut stream = run(&runtime, opening).unwrap().unwrap();
    let _ = accepted.write_all(&[7]);
    let result = run(&runtime, stream.read_u8());
    assert_eq!(
        result.unwrap_err().kind(),
        std::io::ErrorKind::ConnectionReset
    );
}
