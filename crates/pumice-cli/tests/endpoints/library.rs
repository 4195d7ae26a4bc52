//! Streams and listeners of the library.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use pumice::{
    Endpoint, EndpointConfig, FlowError, Listener, RefuseReason, ResetCause, Stream, get_flow_error,
};
use pumice_io::{PortReservation, Signal};
use pumice_node::config::ServiceConfig;
use pumice_testbed::{TIMEOUT, skip_test, wait_for_value};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::echo::{connect_service, create_runtime, echo_stream, run};
use crate::fixture::*;

/// A backend and an outside client. Their tasks run on other threads, also between `run` calls.
pub struct Endpoints {
    pub backend: Endpoint,
    pub listener: Listener,
    pub client: Endpoint,
}

impl Endpoints {
    pub async fn start(
        fixture: &mut Fixture,
        configure_client: impl FnOnce(&mut EndpointConfig),
    ) -> Self {
        let credential = fixture.issue_credential();
        let backend = Endpoint::start(fixture.create_config(Some(&credential)))
            .await
            .unwrap();
        let listener = backend.listen_service(SERVICE_NAME, 1).unwrap();
        backend.wait_ready().await.unwrap();
        let mut config = fixture.create_config(None);
        configure_client(&mut config);
        let client = Endpoint::start(config).await.unwrap();
        Self {
            backend,
            listener,
            client,
        }
    }

    pub async fn open_streams(&mut self, destination: SocketAddr) -> (Stream, Stream) {
        let stream = connect_service(&self.client, destination).await;
        (stream, self.listener.accept().await.unwrap())
    }
}

pub async fn assert_echoed(stream: &mut Stream, seed: &str, length: usize) {
    let (mut sent, mut received) = (vec![0; length], vec![0; length]);
    generate_bytes(seed).fill(&mut sent);
    let (mut reader, mut writer) = tokio::io::split(stream);
    tokio::try_join!(writer.write_all(&sent), reader.read_exact(&mut received)).unwrap();
    assert!(sent == received, "the echo of {seed} differs");
}

async fn read_error(stream: &mut Stream) -> io::Error {
    stream
        .read_to_end(&mut Vec::new())
        .await
        .expect_err("a failure must not read as the end")
}

#[test]
fn concurrent_streams_survive_the_replacement_of_every_gateway() {
    let (mut fixture, runtime) = (Fixture::start(3), create_runtime());
    let mut endpoints = run(&runtime, Endpoints::start(&mut fixture, |_| {}));
    let (stop_sender, stop_receiver) = tokio::sync::watch::channel(false);
    let mut tasks = Vec::new();
    for stream_index in 0..32 {
        let (mut stream, accepted) = run(&runtime, endpoints.open_streams(SERVICE_ADDRESS));
        let is_stopping = stop_receiver.clone();
        runtime.spawn(echo_stream(accepted));
        tasks.push(runtime.spawn(async move {
            // Lengths from 1 byte to 32 KiB. The last echo begins after the last replacement.
            for round in 0.. {
                let is_last = *is_stopping.borrow();
                let seed = format!("stream {stream_index}, round {round}");
                assert_echoed(&mut stream, &seed, 1 << (stream_index % 16)).await;
                if is_last {
                    break;
                }
            }
            stream.shutdown().await.unwrap();
            assert_eq!(stream.read(&mut [0]).await.unwrap(), 0);
            stream.wait_closed().await.unwrap();
        }));
    }
    (0..3).for_each(|index| fixture.replace_gateway(index));
    stop_sender.send_replace(true);
    tasks
        .into_iter()
        .for_each(|task| run(&runtime, task).unwrap());
}

#[test]
fn idle_outside_endpoint_learns_of_a_new_gateway() {
    let (mut fixture, runtime) = (Fixture::start(1), create_runtime());
    let configure = |config: &mut EndpointConfig| {
        config.refresh_interval = Some(Duration::from_millis(100).into())
    };
    let mut endpoints = run(&runtime, Endpoints::start(&mut fixture, configure));
    let (mut stream, accepted) = run(&runtime, endpoints.open_streams(SERVICE_ADDRESS));
    runtime.spawn(echo_stream(accepted));
    fixture.cluster.add_gateway().unwrap();
    wait_for_value("the new list", || {
        (endpoints.client.get_status().gateway_count == 2).then_some(())
    });
    fixture.cluster.kill_gateway(0).unwrap();
    run(&runtime, assert_echoed(&mut stream, "after", 64));
}

#[test]
fn anycast_stream_survives_a_restart() {
    let ports = PortReservation::acquire().unwrap();
    let anycast = ports.get_address([127, 0, 0, 78]);
    let mut fixture = Fixture::start_with(1, |config| config.anycast = Some(anycast));
    let runtime = create_runtime();
    let configure = |config: &mut EndpointConfig| {
        (config.gateways, config.anycast) = (Vec::new(), Some(anycast))
    };
    let mut endpoints = run(&runtime, Endpoints::start(&mut fixture, configure));
    let (mut stream, accepted) = run(&runtime, endpoints.open_streams(SERVICE_ADDRESS));
    runtime.spawn(echo_stream(accepted));
    run(&runtime, assert_echoed(&mut stream, "before", 1 << 20));
    fixture.cluster.restart_gateway(0).unwrap();
    run(&runtime, assert_echoed(&mut stream, "after", 1 << 20));
}

#[test]
fn busy_polling_stream_leaves_a_draining_gateway() {
    let busy_poll = Duration::from_millis(20).into();
    let mut fixture = Fixture::start_with(2, |config| config.busy_poll = busy_poll);
    let runtime = create_runtime();
    let mut endpoints = run(
        &runtime,
        Endpoints::start(&mut fixture, |config| config.busy_poll = Some(busy_poll)),
    );
    let (mut stream, accepted) = run(&runtime, endpoints.open_streams(SERVICE_ADDRESS));
    runtime.spawn(echo_stream(accepted));
    let index = fixture.find_gateway(stream.get_gateway().unwrap());
    fixture.cluster.signal_gateway(index, Signal::TERM).unwrap();
    let (_, status) = wait_for_value("the end of the drain", || {
        run(&runtime, assert_echoed(&mut stream, "during", 64));
        fixture.cluster.reap_gateways().unwrap().pop()
    });
    assert!(status.success());
    run(&runtime, assert_echoed(&mut stream, "after", 64));
}

#[test]
fn each_inner_ip_version_runs_on_each_underlay() {
    let ipv6_service: SocketAddr = "[2001:db8::80]:80".parse().unwrap();
    let runtime = create_runtime();
    for (underlay, service, client_ip) in [
        ("[::1]:0", ipv6_service, "2001:db8:9::9"),
        ("[::1]:0", SERVICE_ADDRESS, "198.51.100.9"),
        ("127.0.0.1:0", ipv6_service, "2001:db8:9::9"),
    ] {
        if std::net::UdpSocket::bind(underlay).is_err() {
            skip_test(&format!("the underlay {underlay} needs IPv6 loopback"));
            continue;
        }
        let mut fixture = Fixture::start_with(2, |config| {
            config.listen = underlay.parse().unwrap();
            config.services = vec![ServiceConfig::new(SERVICE_NAME, service)];
        });
        let configure =
            |config: &mut EndpointConfig| config.inner_addresses.push(client_ip.parse().unwrap());
        let mut endpoints = run(&runtime, Endpoints::start(&mut fixture, configure));
        let (mut stream, accepted) = run(&runtime, endpoints.open_streams(service));
        let origin = accepted.origin().unwrap();
        assert_eq!(accepted.client_address(), stream.local_address());
        assert_eq!(accepted.client_address().ip().to_string(), client_ip);
        assert_ne!(accepted.peer_address().ip(), stream.local_address().ip());
        assert_eq!(
            (origin.service, origin.underlay),
            (service.into(), endpoints.client.underlay_address())
        );
        runtime.spawn(echo_stream(accepted));

        // More than the buffers of both ends hold, so the writer has to wait for the reader.
        run(&runtime, assert_echoed(&mut stream, "before", 20 << 20));
        let gateway = stream.get_gateway().unwrap();
        fixture
            .cluster
            .kill_gateway(fixture.find_gateway(gateway))
            .unwrap();
        run(&runtime, assert_echoed(&mut stream, "after", 1 << 20));
        assert_ne!(stream.get_gateway(), Some(gateway));
    }
}

#[test]
fn failures_are_errors_that_name_their_cause() {
    let (mut fixture, runtime) = (Fixture::start(1), create_runtime());
    let configure = |config: &mut EndpointConfig| {
        config.gateways = vec![
            format!(
                "localhost:{}",
                config.gateways[0].to_string().rsplit_once(':').unwrap().1
            )
            .parse()
            .unwrap(),
        ]
    };
    let mut endpoints = run(&runtime, Endpoints::start(&mut fixture, configure));
    run(&runtime, async {
        let error = endpoints
            .client
            .connect("192.0.2.99:80".parse().unwrap())
            .await
            .unwrap_err();
        assert_eq!(error.kind(), ErrorKind::ConnectionRefused);
        assert_eq!(
            get_flow_error(&error),
            Some(FlowError::Refused(RefuseReason::NoRoute))
        );
        let error = endpoints.backend.listen_service("other", 1).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::PermissionDenied);

        let (mut stream, accepted) = endpoints.open_streams(SERVICE_ADDRESS).await;
        accepted.reset();
        for _ in 0..2 {
            let error = read_error(&mut stream).await;
            assert_eq!(error.kind(), ErrorKind::ConnectionReset);
            // The denial of a repeated final ACK can overtake the RST.
            let causes = [FlowError::ResetByPeer, FlowError::Reset(ResetCause::Denied)];
            assert!(
                causes.map(Some).contains(&get_flow_error(&error)),
                "{error}"
            );
        }
        assert_eq!(
            stream.write(b"a").await.unwrap_err().kind(),
            ErrorKind::BrokenPipe
        );

        let (mut stream, mut accepted) = endpoints.open_streams(SERVICE_ADDRESS).await;
        stream.shutdown().await.unwrap();
        assert_eq!(
            stream.write(b"a").await.unwrap_err().kind(),
            ErrorKind::BrokenPipe
        );
        endpoints.backend.close(Duration::ZERO).await.unwrap();
        assert_eq!(
            read_error(&mut stream).await.kind(),
            ErrorKind::ConnectionReset
        );
        assert_eq!(
            accepted.write(b"a").await.unwrap_err().kind(),
            ErrorKind::ConnectionAborted
        );
        assert_eq!(
            endpoints.listener.accept().await.unwrap_err().kind(),
            ErrorKind::NotConnected
        );
    });
}

#[test]
fn stream_without_any_gateway_fails_after_the_user_timeout() {
    let (mut fixture, runtime) = (Fixture::start(1), create_runtime());
    let configure =
        |config: &mut EndpointConfig| config.user_timeout = Duration::from_secs(3).into();
    let mut endpoints = run(&runtime, Endpoints::start(&mut fixture, configure));
    let (mut stream, _accepted) = run(&runtime, endpoints.open_streams(SERVICE_ADDRESS));
    fixture.cluster.kill_gateway(0).unwrap();
    run(&runtime, stream.write_all(b"request")).unwrap();
    assert_eq!(
        run(&runtime, read_error(&mut stream)).kind(),
        ErrorKind::TimedOut
    );
}

#[test]
fn closed_or_dropped_endpoint_delivers_the_data_of_dropped_streams() {
    let (mut fixture, runtime) = (Fixture::start(1), create_runtime());
    let mut endpoints = run(&runtime, Endpoints::start(&mut fixture, |_| {}));
    let mut sent = vec![0; 3 << 20];
    generate_bytes("request").fill(&mut sent);
    for is_closed_explicitly in [true, false] {
        run(&runtime, async {
            let (mut stream, mut accepted) = endpoints.open_streams(SERVICE_ADDRESS).await;
            stream.write_all(&sent).await.unwrap();
            drop(stream);
            let next_client = Endpoint::start(fixture.create_config(None)).await.unwrap();
            let client = std::mem::replace(&mut endpoints.client, next_client);
            let close = async move {
                if is_closed_explicitly {
                    client.close(2 * TIMEOUT).await.unwrap();
                    assert_eq!(client.get_status().flow_count, 0);
                }
            };
            let receive = async {
                let mut received = Vec::new();
                accepted.read_to_end(&mut received).await.unwrap();
                assert!(received == sent);
                accepted.shutdown().await.unwrap();
                accepted.wait_closed().await.unwrap();
            };
            tokio::join!(close, receive);
        });
    }
}
