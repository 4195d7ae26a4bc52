//! A gateway that resumes after the lease of a backend has ended.

use std::net::UdpSocket;
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::wait_for_value;
use pumice_wire::{Datagram, Frame};
use tokio::io::AsyncWriteExt;

use crate::echo::*;
use crate::fixture::{Fixture, SERVICE_ADDRESS};

/// Longer than a lease.
const PAUSE: Duration = Duration::from_millis(3500);
/// Where a pause interrupts a worker is a matter of chance.
const GATEWAY_COUNT: usize = 8;

#[test]
fn resumed_gateway_sends_no_segment_to_an_address_whose_lease_has_ended() {
    let (mut fixture, runtime) = (Fixture::start(GATEWAY_COUNT), create_runtime());
    let credential = fixture.issue_credential();
    let backend = start_echo_backend(&runtime, fixture.create_config(Some(&credential)));
    let client = start_endpoint(&runtime, fixture.create_config(None));
    for stream in open_streams(&runtime, &client, SERVICE_ADDRESS, 32) {
        let (mut reader, mut writer) = tokio::io::split(stream);
        runtime.spawn(async move { tokio::io::copy(&mut reader, &mut tokio::io::sink()).await });
        runtime.spawn(async move { while writer.write_all(&[7; 1 << 16]).await.is_ok() {} });
    }
    std::thread::sleep(Duration::from_millis(300));
    for index in 0..GATEWAY_COUNT {
        fixture.cluster.signal_gateway(index, Signal::STOP).unwrap();
        std::thread::sleep(Duration::from_millis(100));
    }
    let address = backend.underlay_address();
    drop((backend, client, runtime));
    let successor = wait_for_value("the address is free", || UdpSocket::bind(address).ok());
    successor
        .set_read_timeout(Some(Duration::from_millis(500)))
        .unwrap();
    std::thread::sleep(PAUSE);
    for index in 0..GATEWAY_COUNT {
        fixture.cluster.signal_gateway(index, Signal::CONT).unwrap();
    }
    let mut buffer = [0; 2048];
    let gateways = fixture.cluster.gateways();
    while let Ok((length, source)) = successor.recv_from(&mut buffer) {
        if !gateways
            .iter()
            .any(|gateway| gateway.config.listen == source)
        {
            continue;
        }
        let datagram = Datagram::parse(&buffer[..length]).unwrap();
        let is_segment = |frame| matches!(frame, Ok(Frame::Packet { .. }));
        assert!(
            !datagram.iter_frames().any(is_segment),
            "a segment has arrived"
        );
    }
}
