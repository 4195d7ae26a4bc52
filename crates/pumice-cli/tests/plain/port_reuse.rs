//! A reused port waits for the TIME-WAIT of neither end. Each end has `tcp_rfc1337`, so none gives way to a reset.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use pumice_testbed::{Namespace, set_timeouts, wait_for_value, wait_until};
use socket2::{Domain, Socket, Type};

use crate::fixture::*;
use crate::outbound::{SERVERS, add_tun_client};

const BLOCK_SIZE: usize = 16;

/// Its hosts have [`BLOCK_SIZE`] ports each.
fn start_site(has_timestamps: bool) -> Option<Site> {
    let site = Site::start(&["curl", "nft", "nstat", "ss"])?;
    let rule = format!("public = \"198.51.100.0/31\", ports_per_host = {BLOCK_SIZE}");
    for index in 0..2 {
        assert!(
            site.reload_gateway(index, "public = \"198.51.100.0/31\"", &rule)
                .0
        );
    }
    site.peer.set_sysctl("net/ipv4/tcp_rfc1337", "1");
    (site.peer).set_sysctl(
        "net/ipv4/tcp_timestamps",
        if has_timestamps { "1" } else { "0" },
    );
    Some(site)
}

fn listen(namespace: &Namespace) -> TcpListener {
    (namespace.call(|| TcpListener::bind(("::", SERVER_PORT)))).unwrap()
}

/// Sends a request to `listener`, and closes the connection from both ends, starting with `first_index` of
/// the client and the server.
fn exchange_and_close(client: TcpStream, listener: &TcpListener, first_index: usize) {
    let mut ends = [client, listener.accept().unwrap().0].map(set_timeouts);
    let (request, mut received) = ([7; 20_000], [0; 20_000]);
    ends[0].write_all(&request).unwrap();
    ends[1].read_exact(&mut received).unwrap();
    assert_eq!(received, request);
    for index in [first_index, 1 - first_index] {
        ends[index].shutdown(std::net::Shutdown::Write).unwrap();
        assert_eq!(ends[1 - index].read(&mut received).unwrap(), 0);
    }
}

fn read_counter(namespace: &Namespace, name: &str) -> u64 {
    let output = namespace.run(&format!("nstat --ignore --noupdate --zeros {name}"));
    let line = output.lines().find(|line| line.starts_with(name)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}

fn open_connections(host: &InsideHost, address: &str, listener: &TcpListener, first_index: usize) {
    host.namespace.call(|| {
        for _ in 0..10 * BLOCK_SIZE {
            let client =
                TcpStream::connect_timeout(&address.parse().unwrap(), pumice_testbed::TIMEOUT);
            exchange_and_close(client.unwrap(), listener, first_index);
        }
    });
}

/// A host answers the ACK of a TIME-WAIT that has refused its SYN with a reset, so the server must see none.
#[test]
fn small_block_carries_any_number_of_connections_in_turn() {
    for has_timestamps in [true, false] {
        let Some(site) = start_site(has_timestamps) else {
            return;
        };
        let listener = listen(&site.peer);
        let proxy_command = format!("connect --listen 127.0.0.1:9000 --to {}", SERVERS[0]);
        let hosts = [
            add_tun_client(&site, 1),
            site.add_inside_host(9, &proxy_command),
        ];
        site.peer.run("nft add table inet test");
        site.peer
            .run("nft add chain inet test input { type filter hook input priority 0 ; }");
        site.peer
            .run("nft add rule inet test input tcp flags & rst == rst counter");
        // The host's own TIME-WAIT would use up these ports.
        hosts[0]
            .namespace
            .set_sysctl("net/ipv4/ip_local_port_range", "40000 40063");
        for (host, address) in hosts.iter().zip([SERVERS[0], "127.0.0.1:9000"]) {
            for first_index in [0, 1] {
                open_connections(host, address, &listener, first_index);
            }
        }
        let rules = site.peer.run("nft list table inet test");
        assert!(rules.contains("packets 0 "), "{rules}");
        assert_eq!(
            read_counter(&site.peer, "TcpPassiveOpens"),
            40 * BLOCK_SIZE as u64
        );
    }
}

/// Linux refuses a SYN within the window of a half-open request, which a late copy of a SYN leaves behind.
#[test]
fn syn_is_beyond_the_window_of_the_former_connections_syn() {
    let Some(site) = start_site(true) else {
        return;
    };
    let (listener, host) = (listen(&site.peer), add_tun_client(&site, 1));
    let capture = (site.peer)
        .call(|| Socket::new(Domain::IPV4, Type::RAW, Some(socket2::Protocol::TCP)))
        .unwrap();
    capture.set_nonblocking(true).unwrap();
    let (mut last_sequences, mut reuse_count) = (std::collections::HashMap::new(), 0);
    for _ in 0..3 * BLOCK_SIZE {
        let client = host.namespace.call(|| TcpStream::connect(SERVERS[0]));
        let mut client = set_timeouts(client.unwrap());
        drop(listener.accept().unwrap());
        assert_eq!(client.read(&mut [0]).unwrap(), 0);
        let mut packet = [0; 128];
        while (&capture).read(&mut packet).is_ok() {
            let (port, flags) = ([packet[20], packet[21]], packet[33]);
            let sequence = u32::from_be_bytes(packet[24..28].try_into().unwrap());
            if flags & 0x12 == 0x02
                && let Some(last) = last_sequences.insert(port, sequence)
                && last != sequence
            {
                assert!(sequence.wrapping_sub(last) > 1 << 16, "{last} {sequence}");
                reuse_count += 1;
            }
        }
    }
    assert!(reuse_count >= 2 * BLOCK_SIZE, "{reuse_count}");
}

#[test]
fn restarted_agent_passes_the_time_wait_of_connections_that_it_has_forgotten() {
    let Some(site) = start_site(true) else {
        return;
    };
    let (listener, mut host) = (listen(&site.peer), add_tun_client(&site, 1));
    open_connections(&host, SERVERS[0], &listener, 1);
    site.restart_endpoint(&mut host);
    wait_until("the agent is ready", || {
        host.process.read_output().contains("the agent is ready")
    });
    open_connections(&host, SERVERS[0], &listener, 1);
}

/// A NAT gives every connection one port, so about half of them start below the former one's numbers.
#[test]
fn plain_client_with_lower_numbers_passes_the_time_wait_of_a_tun_backend() {
    let Some(site) = start_site(false) else {
        return;
    };
    let backend = site.add_backend(1, HostKind::Tun);
    backend.namespace.set_sysctl("net/ipv4/tcp_rfc1337", "1");
    let listener = listen(&backend.namespace);
    let service: std::net::SocketAddr = SERVICES[0].parse().unwrap();
    site.peer.run("nft add table ip test");
    site.peer
        .run("nft add chain ip test output { type filter hook output priority -300 ; }");
    site.peer
        .run("nft add chain ip test input { type filter hook prerouting priority -300 ; }");
    for port in 20_000..20_020 {
        site.peer.run("nft flush table ip test");
        site.peer.run(&format!(
            "nft add rule ip test output tcp sport {port} tcp sport set 30000"
        ));
        site.peer.run(&format!(
            "nft add rule ip test input tcp dport 30000 tcp dport set {port}"
        ));
        let socket = (site
            .peer
            .call(|| Socket::new(Domain::IPV4, Type::STREAM, None)))
        .unwrap();
        socket
            .bind(&std::net::SocketAddr::from(([0; 4], port)).into())
            .unwrap();
        socket
            .connect_timeout(&service.into(), pumice_testbed::TIMEOUT)
            .unwrap();
        exchange_and_close(socket.into(), &listener, 1);
        wait_until("the client's socket is gone", || {
            (site
                .peer
                .run(&format!("ss --no-header --tcp --all sport = {port}")))
            .is_empty()
        });
    }
    assert_eq!(read_counter(&site.peer, "TcpExtTCPSynRetrans"), 0);
}

#[test]
fn full_block_refuses_and_every_gateway_reports_it() {
    let Some(site) = start_site(true) else {
        return;
    };
    start_echo_server(&site.peer, 0);
    let host = add_tun_client(&site, 1);
    let connect = || EchoConnection::open(&host.namespace, SERVERS[0]);
    let mut connections = Vec::from_iter((0..BLOCK_SIZE).map(|_| connect().unwrap()));
    for _ in 0..3 {
        assert_eq!(
            connect().unwrap_err().kind(),
            std::io::ErrorKind::ConnectionRefused
        );
    }
    let wait_for_row = |index: usize, expected: &str| {
        wait_for_value("the status has the rule", || {
            let status = site.run_pumice(&format!("status --config {index}.toml"));
            let words = Vec::from_iter(status.split_whitespace()).join(" ");
            words.contains(expected).then_some(status)
        })
    };
    for index in 0..2 {
        let row = "198.51.100.0/31 active 1 16 3 16/16 10.0.0.1 to 10.9.1.2:8000";
        let status = wait_for_row(index, row);
        assert!(
            status.contains("problem: egress_ports_exhausted 198.51.100.0/31"),
            "{status}"
        );
    }
    let command_line = "curl --silent --unix-socket 0.sock http://localhost/metrics";
    let metrics = site
        .start_program(&site.router, command_line)
        .wait_for_success();
    for (name, value) in [
        ("ports_in_use", 16),
        ("block_use_ratio", 1),
        ("recent_refusals", 3),
    ] {
        let line = format!("pumice_egress_{name}{{rule=\"198.51.100.0/31\"}} {value}");
        assert!(metrics.contains(&line), "{line}");
    }
    connections.truncate(4);
    wait_for_row(0, "198.51.100.0/31 active 1 4 3 4/16");
    connect().unwrap();
}
