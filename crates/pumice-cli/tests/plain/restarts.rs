//! Plain flows whose TUN agent restarts from its state file.

use std::net::{TcpListener, TcpStream};
use std::ops::Range;

use pumice_testbed::{set_timeouts, wait_until};

use crate::fixture::*;
use crate::inbound::{connect_from_port, open_connections};
use crate::streams::Transfer;

/// Starts backend 1. If `is_redirected`, its host's NAT hides the sockets from the agent.
fn add_first_backend(site: &Site, is_redirected: bool) -> InsideHost {
    if !is_redirected {
        return site.add_backend(1, HostKind::Tun);
    }
    let backend = site.add_inside_host(1, "agent --state-file 1.state --service web=7000");
    for command in [
        "add table ip nat",
        "add chain ip nat input { type nat hook prerouting priority 0 ; }",
        &format!("add rule ip nat input tcp dport 7000 redirect to {SERVER_PORT}"),
    ] {
        backend.namespace.run(&format!("nft {command}"));
    }
    backend
}

#[test]
fn restarted_tun_agent_keeps_its_flows() {
    let Some(mut site) = Site::start(&[]) else {
        return;
    };
    let mut backend = site.add_echo_backend(1, HostKind::Tun);
    let connections = open_connections(&site, 20);
    let _other_backend = site.add_echo_backend(2, HostKind::Tun);
    site.restart_endpoint(&mut backend);
    site.replace_gateways();
    assert_echoes(&connections);
    assert!(
        connections
            .iter()
            .all(|connection| connection.server_id == backend.id)
    );
}

#[test]
fn restored_handshake_does_not_claim_the_connection_of_another_backend() {
    const COUNT: usize = 20;
    let Some(mut site) = Site::start(&["nft", "ss"]) else {
        return;
    };
    let mut first_backend = site.add_echo_backend(1, HostKind::Tun);
    site.peer.run("nft add table ip loss");
    (site.peer)
        .run("nft add chain ip loss input { type filter hook input priority 0 ; policy drop ; }");
    // The first backend answers every SYN, and the second one their retransmissions.
    let (connections, _second_backend) = std::thread::scope(|scope| {
        let threads = [(); COUNT].map(|()| scope.spawn(|| site.connect(SERVICES[0])));
        wait_until("the first backend has every SYN", || {
            let sockets = first_backend.namespace.run("ss -Htn state syn-recv");
            sockets.lines().count() == COUNT
        });
        first_backend.process.kill();
        let second_backend = site.add_echo_backend(2, HostKind::Tun);
        site.peer.run("nft delete table ip loss");
        (threads.map(|thread| thread.join().unwrap()), second_backend)
    });
    site.restart_endpoint(&mut first_backend);
    site.replace_gateways();
    assert_echoes(&connections);
}

#[test]
fn transfer_in_both_directions_outlives_restarts_with_data_in_flight() {
    for is_redirected in [false, true] {
        let Some(mut site) = Site::start(&["nft", "ss"]) else {
            return;
        };
        let mut backend = add_first_backend(&site, is_redirected);
        let listener = (backend.namespace).call(|| TcpListener::bind(("0.0.0.0", SERVER_PORT)));
        let client = site.peer.call(|| TcpStream::connect(SERVICES[0])).unwrap();
        let server = listener.unwrap().accept().unwrap().0;
        let transfer = Transfer::start((set_timeouts(client), set_timeouts(server)));
        for _ in 0..3 {
            transfer.wait_for_progress();
            site.route_through(&[]);
            wait_until("the server has unacknowledged data", || {
                backend.namespace.run("ss -Htni").contains("backoff:")
            });
            site.restart_endpoint(&mut backend);
            site.replace_gateways();
        }
        transfer.finish();
    }
}

#[test]
fn restored_flow_does_not_claim_the_connection_of_another_backend() {
    // A claim of 2^26 acknowledgment numbers would break about five of these.
    const PORTS: Range<u16> = 5000..5600;
    pumice_io::raise_open_file_limit().unwrap();
    for is_redirected in [false, true] {
        let Some(mut site) = Site::start(&["nft"]) else {
            return;
        };
        let connect_all = |site: &Site| {
            Vec::from_iter(PORTS.map(|port| connect_from_port(site, port, SERVICES[0])))
        };
        let mut first_backend = add_first_backend(&site, is_redirected);
        start_echo_server(&first_backend.namespace, 1);
        let forgotten = connect_all(&site);
        site.route_through(&[]);
        drop(forgotten);
        first_backend.process.kill();
        let _second_backend = site.add_echo_backend(2, HostKind::Tun);
        site.replace_gateways();
        let connections = connect_all(&site);
        site.restart_endpoint(&mut first_backend);
        site.replace_gateways();
        assert_echoes(&connections);
        assert_echoes(&connections);
    }
}
