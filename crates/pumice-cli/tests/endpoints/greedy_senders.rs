//! One sender takes no more than its share of a gateway's queues and of the port pool.

use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
use std::num::NonZeroU32;

use pumice::{Endpoint, EndpointConfig};
use pumice_io::{PortReservation, Signal};
use pumice_node::config::{Prefix, RouteConfig};
use pumice_testbed::scripted::encode_datagram;
use pumice_testbed::{TIMEOUT, retry_on_interrupt, wait_for_value};
use pumice_wire::codec::Padding;
use pumice_wire::{Datagram, DatagramFlags, DatagramHeader, DatagramToken, Frame};

use crate::echo::{create_runtime, run};
use crate::failure_cases::read_metric;
use crate::fixture::*;

#[test]
fn priority_flag_passes_no_queued_datagram_and_the_token_passes_all() {
    let mut fixture = Fixture::start(1);
    let config = fixture.cluster.gateways()[0].config.clone();
    let secret = &fixture.cluster.get_keys().cluster_secret;
    let token = secret.derive_priority_token();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    fixture.cluster.signal_gateway(0, Signal::STOP).unwrap();
    let process_id = fixture.cluster.gateways()[0].get_process_id().unwrap();
    wait_for_value("every thread of the gateway to stop", || {
        let tasks = std::fs::read_dir(format!("/proc/{process_id}/task")).unwrap();
        let mut states = tasks.flat_map(|task| std::fs::read_to_string(task?.path().join("stat")));
        states.all(|state| state.contains(") T ")).then_some(())
    });
    let headers = [
        (DatagramFlags::empty(), DatagramToken::NONE),
        (DatagramFlags::PRIORITY, DatagramToken::NONE),
        (DatagramFlags::PRIORITY, DatagramToken(!token.0)),
        (DatagramFlags::PRIORITY, token),
    ];
    for ((flags, token), index) in headers.into_iter().zip(0..) {
        let header = DatagramHeader {
            flags,
            token,
            ..DatagramHeader::default()
        };
        let probe = Frame::Probe {
            token: index,
            padding: Padding(32),
        };
        (socket.send_to(&encode_datagram(header, None, &[probe]), config.listen)).unwrap();
    }
    fixture.cluster.signal_gateway(0, Signal::CONT).unwrap();
    let (mut buffer, mut answered_indexes) = ([0; 1500], Vec::new());
    while answered_indexes.len() < headers.len() {
        let length = retry_on_interrupt(|| socket.recv(&mut buffer)).unwrap();
        for frame in Datagram::parse(&buffer[..length]).unwrap().iter_frames() {
            let Ok(Frame::ProbeReply { token, .. }) = frame else {
                panic!("expected a probe reply, found {frame:?}");
            };
            answered_indexes.push(token);
        }
    }
    assert_eq!(answered_indexes, [3, 0, 1, 2]);
}

#[test]
fn backend_learns_the_token_and_its_heartbeats_bypass_the_workers() {
    let (mut fixture, server) = (Fixture::start(1), Server::bind());
    let _backend = fixture.spawn_serve(server.address, "");
    let count_heartbeats = || read_metric(&fixture, 0, "event.heartbeat_accepted");
    let (mut worker_count, mut heartbeat_count) = (0, count_heartbeats());
    wait_for_value("two heartbeats while the workers receive nothing", || {
        let new_count = read_metric(&fixture, 0, "data_socket.received");
        if new_count != worker_count {
            (worker_count, heartbeat_count) = (new_count, count_heartbeats());
        }
        (count_heartbeats() >= heartbeat_count + 2).then_some(())
    });
}

#[test]
fn greedy_host_leaves_the_rest_of_the_port_pool_to_others() {
    let server_address = SocketAddr::from(([198, 51, 100, 1], 443));
    let ports = PortReservation::acquire().unwrap();
    let server_underlay = ports.get_address([127, 0, 0, 1]);
    let mut fixture = Fixture::start_with(2, |config| {
        config.public.addresses = vec![Prefix("203.0.113.1/32".parse().unwrap())];
        config.public.ports.0 = 2000..=2015;
        config.outbound_limits.connections_per_source = NonZeroU32::new(6);
        config.routes = vec![RouteConfig {
            prefix: Prefix("198.51.100.0/24".parse().unwrap()),
            via: server_underlay,
        }];
    });
    let credentials = [(); 2].map(|()| fixture.issue_credential());
    run(&create_runtime(), async {
        let server_config = EndpointConfig {
            bind: Some(server_underlay),
            ..fixture.create_config(None)
        };
        let server = Endpoint::start(server_config).await.unwrap();
        let _listener = server.listen(server_address).unwrap();
        server.wait_ready().await.unwrap();
        let mut hosts = Vec::new();
        for credential in &credentials {
            let host = Endpoint::start(fixture.create_config(Some(credential)))
                .await
                .unwrap();
            host.wait_ready().await.unwrap();
            let mut streams = Vec::new();
            for _ in 0..20 {
                match host.connect(server_address).await {
                    Ok(stream) => streams.push(stream),
                    Err(error) => {
                        assert_eq!(error.kind(), ErrorKind::ConnectionRefused);
                        assert!(error.to_string().contains("limit"), "{error}");
                    }
                }
            }
            assert_eq!(streams.len(), 6);
            hosts.push((host, streams));
        }
    });
}
