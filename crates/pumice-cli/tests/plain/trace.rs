//! `pumice trace`, while another gateway than the one that it asks carries the traffic.

use std::net::TcpStream;
use std::time::Duration;

use pumice_testbed::{Process, wait_until};

use crate::config_changes::run_command;
use crate::fixture::*;
use crate::udp_fixture::*;

fn start_trace(site: &Site, ip: &str) -> Process {
    let command_line = format!("{PROGRAM} trace --admin unix:0.sock --client {ip}");
    let mut trace = site.start_program(&site.router, &command_line);
    trace.wait_for_output("on every gateway");
    trace
}

#[test]
fn placement_recovery_refusal_and_drop_of_one_client_are_printed() {
    let Some(mut site) = start_site(&[]) else {
        return;
    };
    site.route_through(&[1]);
    let (mut trace, other_trace) = (
        start_trace(&site, PEER_IPS[0]),
        start_trace(&site, "10.9.1.3"),
    );
    let _host = crate::outbound::add_tun_client(&site, 2);
    wait_until("the service refuses its clients", || {
        EchoConnection::open(&site.peer, SERVICES[0]).is_err()
            && trace
                .read_output()
                .contains("192.0.2.1:80 refused (no_backend)")
    });
    let _backend = site.add_echo_backend(1, HostKind::Tun);
    let connection = site.connect(SERVICES[0]);
    let flow = format!(
        "tcp {} -> {}",
        connection.stream.local_addr().unwrap(),
        SERVICES[0]
    );
    trace.wait_for_output(&format!("{flow} placed at endpoint 1 (first_choice)"));
    trace.wait_for_output(&format!("{flow} connected"));

    let closed_address = "192.0.2.1:9".parse().unwrap();
    let connect = || TcpStream::connect_timeout(&closed_address, Duration::from_millis(100));
    site.peer.call(connect).unwrap_err();
    trace.wait_for_output("192.0.2.1:9 dropped (unknown_destination)");

    // A new process has no entry. Its first poll must precede the packet.
    site.kill_gateway(1);
    site.start_gateway(2);
    site.route_through(&[2]);
    let new_address = site.fetch_status(2).data_address;
    wait_until("the trace has reached the new gateway", || {
        site.peer.call(connect).unwrap_err();
        trace
            .read_output()
            .contains(&format!("gateway {new_address}:"))
    });
    assert_echoes(&[connection]);
    trace.wait_for_output(&format!("{flow} recovered at endpoint 1"));
    assert!(!other_trace.read_output().contains("->"));
}

#[test]
fn datagrams_that_the_xdp_program_would_place_are_printed_until_the_trace_ends() {
    let Some(site) = start_site(&[]) else {
        return;
    };
    site.route_through(&[1]);
    let _backend = add_echo_backend(&site, 1, "");
    let socket = connect_socket(&site.peer, UDP_SERVICES[0]);
    let wait_for_program = || {
        wait_until("no worker gets the datagrams", || {
            let old_count = site.sum_counter("event.connectionless_forwarded");
            assert_echo(&socket, 1);
            !HAS_XDP || site.sum_counter("event.connectionless_forwarded") == old_count
        })
    };
    wait_for_program();
    let mut traces = [0; 4].map(|_| start_trace(&site, PEER_IPS[0]));
    let (code, output) = run_command(&site, "trace --client 10.9.1.3");
    assert!(code == 1 && output.contains("4 other traces"), "{output}");
    assert_echo(&socket, 1);
    let (source, service) = (socket.local_addr().unwrap(), UDP_SERVICES[0]);
    for trace in &mut traces {
        trace.wait_for_output(&format!("udp {source} -> {service} placed at endpoint 1"));
    }
    drop(traces);
    wait_for_program();
}
