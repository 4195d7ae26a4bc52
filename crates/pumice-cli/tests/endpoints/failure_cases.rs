//! The failure cases that concern processes, with real kills, pauses, restarts and workers.

use std::collections::BTreeSet;
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::Duration;

use pumice::{Endpoint, FlowError, RefuseReason, get_flow_error};
use pumice_config::PortRange;
use pumice_io::{PortReservation, Signal};
use pumice_testbed::{Process, wait_until};

use crate::echo::{create_runtime, run};
use crate::fixture::*;
use crate::library::Endpoints;

/// A proxy pair in front of a kernel TCP server, with open connections.
struct Proxies {
    serve: Process,
    connect: Process,
    connections: Vec<(TcpStream, TcpStream)>,
}

impl Proxies {
    fn start(fixture: &mut Fixture, serve_options: &str) -> Self {
        let server = Server::bind();
        let serve = fixture.spawn_serve(server.address, serve_options);
        let (connect, address) = fixture.spawn_connect(SERVICE_ADDRESS, None);
        let connections = (0..8).map(|_| server.open_connection(address)).collect();
        Self {
            serve,
            connect,
            connections,
        }
    }

    #[track_caller]
    fn assert_all_connected(&self) {
        for (client, server) in &self.connections {
            assert_connected(client, server);
        }
    }

    fn send_requests(&self) {
        for (client, _) in &self.connections {
            (&*client).write_all(b"request").unwrap();
        }
    }

    fn receive_requests(&self) {
        for (_, server) in &self.connections {
            let mut request = [0; 7];
            (&*server).read_exact(&mut request).unwrap();
            assert_eq!(&request, b"request");
        }
    }
}

/// Sums the counters and gauges of gateway `index` whose names start with `prefix`.
pub fn read_metric(fixture: &Fixture, index: usize, prefix: &str) -> u64 {
    let status = fixture.cluster.gateways()[index].fetch_status().unwrap();
    let metrics = status.counters.iter().chain(&status.gauges);
    (metrics.filter(|(name, _)| name.starts_with(prefix)))
        .map(|(_, &value)| value)
        .reduce(|sum, value| sum + value)
        .expect("the gateway has such a metric")
}

#[test]
fn simultaneous_syns_through_real_workers_fill_the_pool_with_distinct_ports() {
    const PORT_COUNT: u16 = 64;
    const PORTS_EXHAUSTED: FlowError = FlowError::Refused(RefuseReason::PortsExhausted);
    for gateway_count in [1, 2] {
        let mut fixture = Fixture::start_with(gateway_count, |config| {
            config.workers = 4;
            config.public.ports = PortRange(5000..=5000 + PORT_COUNT - 1);
        });
        let runtime = create_runtime();
        let mut endpoints = run(&runtime, Endpoints::start(&mut fixture, |_| {}));
        let ports: BTreeSet<u16> = run(&runtime, async {
            wait_until("the backend at every gateway", || {
                endpoints.backend.get_status().accepted_gateway_count == gateway_count
            });
            let second_client = Endpoint::start(fixture.create_config(None)).await.unwrap();
            let clients = [&endpoints.client, &second_client].into_iter().cycle();
            let tasks: Vec<_> = (clients.take(PORT_COUNT.into()).cloned())
                .map(|client| tokio::spawn(async move { client.connect(SERVICE_ADDRESS).await }))
                .collect();
            let mut streams = Vec::new();
            for task in tasks {
                match task.await.unwrap() {
                    Ok(stream) => streams.push(stream),
                    Err(error) => assert_eq!(get_flow_error(&error), Some(PORTS_EXHAUSTED)),
                }
            }
            // A retransmitted SYN can get a second port, which is held until its opener denies that
            // session. Nothing else may cause a refusal, and the port must be usable afterwards.
            let refused_count = usize::from(PORT_COUNT) - streams.len();
            wait_until("a denied session for each refusal, and its release", || {
                let denial_counts = [&endpoints.client, &second_client]
                    .map(|client| client.get_status().counters.denial_count);
                denial_counts.iter().sum::<u64>() >= refused_count as u64
                    && endpoints.backend.get_status().flow_count == streams.len()
            });
            for _ in 0..refused_count {
                streams.push(second_client.connect(SERVICE_ADDRESS).await.unwrap());
            }
            let mut accepted_streams = Vec::new();
            for _ in &streams {
                accepted_streams.push(endpoints.listener.accept().await.unwrap());
            }
            (accepted_streams.iter())
                .map(|accepted| accepted.peer_address().port())
                .collect()
        });
        assert_eq!(ports.len(), usize::from(PORT_COUNT));
        assert!(endpoints.backend.get_status().counters.conflict_count > 0);
    }
}

#[test]
fn client_is_reset_when_another_identity_binds_its_crashed_backends_address() {
    let mut fixture = Fixture::start(2);
    let ports = PortReservation::acquire().unwrap();
    let address = ports.get_address([127, 0, 0, 1]);
    let options = format!("--bind {address}");
    let mut proxies = Proxies::start(&mut fixture, &options);
    wait_until("the backend at the survivor", || {
        read_metric(&fixture, 1, "directory.leased") == 1
    });
    proxies.serve.kill();
    let other_server = Server::bind();
    let _successor = fixture.spawn_serve(other_server.address, &options);
    fixture.cluster.kill_gateway(0).unwrap();
    for (client, _) in &proxies.connections {
        // A connection that had a segment unacknowledged at the crash is reset already.
        match (&*client).write_all(b"request") {
            Ok(()) => assert_eq!(read_until_reset(client), b""),
            Err(error) => assert_eq!(error.kind(), ErrorKind::ConnectionReset),
        }
    }
    proxies
        .connect
        .wait_for_nth_line("the peer has restarted or left", proxies.connections.len());
    assert!(other_server.try_accept().is_none());
}

#[test]
fn restarted_gateway_resets_nothing_while_its_directory_is_empty() {
    let mut fixture = Fixture::start(1);
    let mut proxies = Proxies::start(&mut fixture, "");
    proxies.serve.send_signal(Signal::STOP);
    fixture.cluster.restart_gateway(0).unwrap();
    proxies.send_requests();
    wait_until("a packet for the unknown backend", || {
        read_metric(&fixture, 0, "event.endpoint_unknown") > 0
    });
    thread::sleep(Duration::from_secs(1));
    proxies.serve.send_signal(Signal::CONT);
    proxies.receive_requests();
    proxies.assert_all_connected();
    assert_eq!(read_metric(&fixture, 0, "reset."), 0);
}

#[test]
fn gateway_that_resumes_after_its_leases_resets_nothing_and_revives_no_backend() {
    let mut fixture = Fixture::start(2);
    let proxies = Proxies::start(&mut fixture, "");
    let mut crashing_backend = fixture.spawn_serve(Server::bind().address, "");
    for index in 0..2 {
        wait_until("both backends", || {
            read_metric(&fixture, index, "directory.leased") == 2
        });
    }
    fixture.cluster.signal_gateway(0, Signal::STOP).unwrap();
    // The paused gateway's sockets queue these segments and the heartbeats of one period.
    proxies.assert_all_connected();
    thread::sleep(Duration::from_secs(1));
    crashing_backend.kill();
    wait_until("the end of the lease and the membership", || {
        read_metric(&fixture, 1, "directory.leased") == 1
            && read_metric(&fixture, 1, "membership.gateways") == 1
    });
    proxies.send_requests();
    proxies.receive_requests();

    fixture.cluster.signal_gateway(0, Signal::CONT).unwrap();
    fixture.cluster.kill_gateway(1).unwrap();
    for _ in 0..10 {
        assert!(read_metric(&fixture, 0, "directory.leased") <= 1);
        proxies.assert_all_connected();
    }
    assert_eq!(read_metric(&fixture, 0, "reset."), 0);
}

#[test]
fn connections_outlive_alternating_kills_and_a_time_without_any_gateway() {
    let mut fixture = Fixture::start(2);
    let proxies = Proxies::start(&mut fixture, "");
    fixture.cluster.kill_gateway(0).unwrap();
    proxies.assert_all_connected();
    fixture.cluster.restart_gateway(0).unwrap();
    fixture.cluster.kill_gateway(1).unwrap();
    proxies.assert_all_connected();
    fixture.cluster.kill_gateway(0).unwrap();
    proxies.send_requests();
    // Only one of the new gateways has an address that the endpoints know.
    fixture.cluster.add_gateway().unwrap();
    fixture.cluster.restart_gateway(1).unwrap();
    proxies.receive_requests();
    proxies.assert_all_connected();
}
