//! A complete message reaches a program that reads it late, whatever happens to its sender meanwhile.

use std::io::Write;
use std::net::Shutdown;
use std::time::Duration;

use pumice_testbed::wait_until;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::echo::{create_runtime, run};
use crate::fixture::*;
use crate::library::Endpoints;
use crate::proxy::{read_to_end, reset_socket};
use crate::proxy_endings::{start_late_handshake, start_unanswered_handshakes};
use crate::streams::read_all;

#[test]
fn upload_continues_beyond_user_timeout_after_the_last_handle_is_dropped() {
    const LENGTH: usize = 5 << 20;
    const CHUNK_LENGTH: usize = 32 << 10;
    const CHUNK_COUNT: usize = 28;
    let (mut fixture, runtime) = (Fixture::start(1), create_runtime());
    run(&runtime, async {
        let mut endpoints = Endpoints::start(&mut fixture, |config| {
            config.user_timeout = Duration::from_secs(5).into();
        })
        .await;
        let (mut stream, mut accepted) = endpoints.open_streams(SERVICE_ADDRESS).await;
        stream.write_all(&vec![7; LENGTH]).await.unwrap();
        drop((stream, endpoints.client));
        // The receive buffer holds at most 4 MiB, so the upload is incomplete after these 7 s.
        let mut chunk = vec![0; CHUNK_LENGTH];
        for _ in 0..CHUNK_COUNT {
            accepted.read_exact(&mut chunk).await.unwrap();
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
        let length = CHUNK_COUNT * CHUNK_LENGTH;
        let (rest, ending) = read_all(&mut accepted).await;
        assert_eq!((length + rest.len(), ending), (LENGTH, Ok(())));
    });
}

#[test]
fn dropped_endpoint_ends_although_the_peer_of_a_delivered_stream_keeps_probing() {
    let (mut fixture, runtime) = (Fixture::start(1), create_runtime());
    run(&runtime, async {
        let mut endpoints = Endpoints::start(&mut fixture, |config| {
            config.user_timeout = Duration::from_secs(5).into();
        })
        .await;
        let (mut stream, mut accepted) = endpoints.open_streams(SERVICE_ADDRESS).await;
        accepted
            .set_keepalive(Some(Duration::from_secs(1)))
            .unwrap();
        stream.write_all(b"message").await.unwrap();
        let underlay_address = endpoints.client.underlay_address();
        drop((stream, endpoints.client));
        assert_eq!(read_all(&mut accepted).await, (b"message".into(), Ok(())));
        while std::net::UdpSocket::bind(underlay_address).is_err() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    });
}

/// The reset stands for the one that a proxy's keepalive draws from a closed socket after 90 s.
#[test]
fn program_can_write_before_it_reads_a_complete_message_of_a_vanished_peer() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let serve = fixture.spawn_serve(server.address, "");
    let (_connect, proxy) = fixture.spawn_connect(SERVICE_ADDRESS, None);
    let (mut client, mut accepted) = server.open_connection(proxy);
    client.write_all(b"message").unwrap();
    client.shutdown(Shutdown::Write).unwrap();
    wait_until("the server has the FIN", || {
        pumice_io::has_peer_closed(&accepted)
    });
    // A reset within 15 s of the FIN is passed on.
    std::thread::sleep(Duration::from_secs(16));
    reset_socket(client);
    serve.wait_for_line("connection reset");
    accepted.write_all(b"greeting").unwrap();
    assert_eq!(read_to_end(&accepted), b"message");
    wait_until("the write has drawn a reset", || {
        accepted.take_error().unwrap().is_some()
    });
}

#[test]
fn complete_request_that_was_reset_waits_for_a_server_that_restarts() {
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
    run(&runtime, async {
        stream.write_all(b"request").await.unwrap();
        stream.shutdown().await.unwrap();
        while stream.get_unacknowledged_length() > 0 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        stream.reset();
        // Longer than the interval between two attempts to connect.
        tokio::time::sleep(Duration::from_millis(1200)).await;
        let listener = tokio::net::TcpListener::bind(address).await.unwrap();
        let (mut accepted, _) = listener.accept().await.unwrap();
        let mut request = Vec::new();
        accepted.read_to_end(&mut request).await.unwrap();
        assert_eq!(request, b"request");
    });
}
