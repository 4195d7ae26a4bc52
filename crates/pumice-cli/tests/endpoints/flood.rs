//! A storm on real processes while the surviving gateway is flooded with unknown sessions.

use std::net::{SocketAddr, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use pumice::Stream;
use pumice_sim::{CraftedSegment, Datagram};
use pumice_testbed::{TIMEOUT, retry_on_interrupt};
use pumice_wire::codec::Padding;
use pumice_wire::{
    DenyReason, EndpointId, Frame, MIN_OUTSIDE_OPEN_LENGTH, SegmentHeader, SessionId,
    SessionOption, TcpFlags, Tuple,
};
use tokio::task::JoinSet;

use crate::echo::{create_runtime, echo_stream, run};
use crate::failure_cases::read_metric;
use crate::fixture::*;
use crate::library::{Endpoints, assert_echoed};

const FLOW_COUNT: usize = 20_000;
const ENDED_SESSION_COUNT: u16 = 10_000;
/// Coprime with the session count, so that each session comes from every source.
const FLOOD_SOURCE_COUNT: usize = 63;
const FLOOD_DATAGRAMS_PER_MILLISECOND: usize = 100;
const FLOOD_MILLISECONDS: u64 = 4000;

fn bind_socket() -> UdpSocket {
    UdpSocket::bind("127.0.0.1:0").unwrap()
}

/// Starts handshakes and denies them. Returns a segment of each of those sessions.
fn collect_ended_sessions(gateway: SocketAddr) -> Vec<CraftedSegment> {
    let socket = bind_socket();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let source = socket.local_addr().unwrap();
    let send_frame = |frame: Frame<'_>| {
        socket
            .send_to(&Datagram::from_frame(source, gateway, frame).bytes, gateway)
            .unwrap();
    };
    let mut buffer = [0; 2048];
    let end_session = |port| {
        let mut segment = CraftedSegment {
            source,
            destination: gateway,
            tuple: Tuple {
                source: SocketAddr::from(([198, 18, 0, 1], port)).into(),
                destination: SERVICE_ADDRESS.into(),
            },
            option: SessionOption {
                endpoint_id: EndpointId::OUTSIDE,
                session_id: SessionId(port.into()),
            },
            header: SegmentHeader {
                flags: TcpFlags::SYN,
                ..SegmentHeader::default()
            },
        };
        send_frame(Frame::Open {
            retransmission_count: 0,
            cookie: 0,
            padding: Padding(MIN_OUTSIDE_OPEN_LENGTH as u16),
            packet: &segment.build_packet(&[]),
        });
        let length = retry_on_interrupt(|| socket.recv(&mut buffer)).unwrap();
        let answer = Datagram::new(gateway, source, &buffer[..length]);
        segment.option = answer
            .iter_packets()
            .next()
            .unwrap()
            .get_session_option()
            .unwrap();
        segment.header.flags = TcpFlags::ACK;
        let SessionOption {
            session_id,
            endpoint_id: peer_id,
        } = segment.option;
        send_frame(Frame::Deny {
            session_id,
            peer_id,
            reason: DenyReason::Unknown,
        });
        segment
    };
    (1..=ENDED_SESSION_COUNT).map(end_session).collect()
}

/// Sends `datagrams` in a cycle, from many sockets that never answer.
fn send_flood(datagrams: &[Datagram]) {
    let sockets: Vec<_> = (0..FLOOD_SOURCE_COUNT).map(|_| bind_socket()).collect();
    let mut pairs = datagrams.iter().cycle().zip(sockets.iter().cycle());
    let start = Instant::now();
    for millisecond in 0..FLOOD_MILLISECONDS {
        thread::sleep(Duration::from_millis(millisecond).saturating_sub(start.elapsed()));
        for (datagram, socket) in pairs.by_ref().take(FLOOD_DATAGRAMS_PER_MILLISECOND) {
            socket
                .send_to(&datagram.bytes, datagram.destination)
                .unwrap();
        }
    }
    println!("the flood took {:?}", start.elapsed());
}

async fn echo_on_all(streams: Vec<Stream>) -> Vec<Stream> {
    let echoes = streams.into_iter().map(|mut stream| async move {
        assert_echoed(&mut stream, "request", 64).await;
        stream
    });
    echoes.collect::<JoinSet<_>>().join_all().await
}

#[test]
#[ignore = "a measurement: it prints the recovery time and the memory"]
fn storm_recovers_under_a_flood_of_unknown_sessions() {
    for kind in ["none", "guessed", "ended"] {
        let (mut fixture, runtime) = (Fixture::start(2), create_runtime());
        let mut endpoints = run(&runtime, Endpoints::start(&mut fixture, |_| {}));
        let streams = run(&runtime, async {
            let mut streams = Vec::new();
            for _ in 0..FLOW_COUNT {
                let (stream, accepted) = endpoints.open_streams(SERVICE_ADDRESS).await;
                tokio::spawn(echo_stream(accepted));
                streams.push(stream);
            }
            echo_on_all(streams).await
        });
        let segments = collect_ended_sessions(fixture.cluster.get_data_addresses()[1]);
        let forge_datagram = |mut segment: CraftedSegment| {
            segment.option.session_id.0 ^= u64::from(kind == "guessed");
            segment.build_datagram(&[0; 1000])
        };
        let datagrams: Vec<_> = segments
            .into_iter()
            .filter(|_| kind != "none")
            .map(forge_datagram)
            .collect();
        // Lets the ended sessions leave the backend, and the survivor start with an empty cache.
        fixture.cluster.restart_gateway(1).unwrap();
        thread::sleep(Duration::from_secs(2));

        let (recovery_time, _streams) = thread::scope(|scope| {
            scope.spawn(|| send_flood(&datagrams));
            thread::sleep(Duration::from_secs(1));
            fixture.cluster.kill_gateway(0).unwrap();
            let start = Instant::now();
            let streams = run(&runtime, echo_on_all(streams));
            (start.elapsed(), streams)
        });
        let status = fixture.cluster.gateways()[1].fetch_status().unwrap();
        let [recovered_count, miss_count, invalid_count, overflow_count] = [
            "event.session_recovered",
            "event.cache_miss",
            "drop.invalid_session_id",
            "data_socket.receive_overflows",
        ]
        .map(|name| read_metric(&fixture, 1, name));
        println!(
            "flood={kind} recovery_time={recovery_time:?} peak_rss_bytes={} misses={miss_count} \
             invalid_ids={invalid_count} socket_overflows={overflow_count}",
            status.peak_rss_bytes
        );
        assert!(recovered_count >= FLOW_COUNT as u64);
    }
}
