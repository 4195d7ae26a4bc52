//! When a flow behind the host's NAT ends, and which socket is its own.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use pumice_io::Signal;
use pumice_testbed::{Namespace, TIMEOUT, set_timeouts, wait_for_value, wait_until};
use socket2::{Domain, Socket, Type};

use crate::fixture::{Agent, Network, SERVICE_IPV4, accept_stream};
use crate::host::open_translated_flows;
use crate::streams::exchange_messages;

/// Outside the ephemeral range, so that the host's NAT keeps it for the first connection.
const SOURCE_PORT: u16 = 20_000;

/// A container behind the client's agent, and a listener behind the backend's redirect.
struct TranslatedHosts {
    container: Namespace,
    agents: [Agent; 2],
    listener: TcpListener,
}

impl TranslatedHosts {
    /// Returns once neither agent has a flow.
    fn start(network: &Network) -> Self {
        let (container, agents, _) = open_translated_flows(network);
        let listener = wait_for_value("the port is free", || {
            (network.backend.call(|| TcpListener::bind("0.0.0.0:9000"))).ok()
        });
        wait_until("the first flows have ended", || {
            (agents.iter()).all(|agent| agent.get_status().active_flows == 0)
        });
        Self {
            container,
            agents,
            listener,
        }
    }

    fn open_pair(&self, host: &Namespace, source_port: u16) -> (TcpStream, TcpStream) {
        let socket = create_socket(host, source_port);
        let address: SocketAddr = SERVICE_IPV4.parse().unwrap();
        socket.connect_timeout(&address.into(), TIMEOUT).unwrap();
        let (client, server) = (set_timeouts(socket.into()), accept_stream(&self.listener));
        exchange_messages(&client, &server);
        (client, server)
    }
}

fn create_socket(host: &Namespace, source_port: u16) -> Socket {
    let socket = (host.call(|| Socket::new(Domain::IPV4, Type::STREAM, None))).unwrap();
    (socket.bind(&SocketAddr::from(([0; 4], source_port)).into())).unwrap();
    socket
}

/// The host's socket has the tuple to which the container's is translated, and is itself translated to another.
#[test]
fn flow_ignores_a_host_socket_with_its_translated_tuple() {
    for (is_time_wait, has_restart) in [(true, false), (true, true), (false, true)] {
        let Some(network) = Network::start(&["nft", "ss"]) else {
            return;
        };
        let mut hosts = TranslatedHosts::start(&network);
        let (client, server) = hosts.open_pair(&hosts.container, SOURCE_PORT);
        // Its byte counts must differ from those of the host's socket.
        exchange_messages(&client, &server);
        let mut host_pair = Some(hosts.open_pair(&network.client, SOURCE_PORT));
        if let Some((host_client, mut host_server)) = host_pair.take_if(|_| is_time_wait) {
            drop(host_client);
            host_server.read_to_end(&mut Vec::new()).unwrap();
            drop(host_server);
            wait_until("the host's socket is in TIME_WAIT", || {
                let command = format!("ss -Htn state time-wait sport {SOURCE_PORT}");
                !network.client.run(&command).is_empty()
            });
        }
        // A restart and a drain check every socket at once, and a running agent once a minute.
        match has_restart {
            true => hosts.agents[0].restart(&network.client),
            false => hosts.agents[0].process.send_signal(Signal::TERM),
        }
        std::thread::sleep(Duration::from_secs(1));
        exchange_messages(&server, &client);
        if let Some((host_client, host_server)) = &host_pair {
            exchange_messages(host_server, host_client);
            // The end of the host's socket is not that of the container's.
            host_client.shutdown(Shutdown::Both).unwrap();
        }
        exchange_messages(&client, &server);
    }
}

#[test]
fn flow_of_a_removed_container_ends_with_its_tracking_entry() {
    let Some(network) = Network::start(&["nft", "conntrack"]) else {
        return;
    };
    let hosts = TranslatedHosts::start(&network);
    let (client, mut server) = hosts.open_pair(&hosts.container, 0);
    client.shutdown(Shutdown::Write).unwrap();
    server.read_to_end(&mut Vec::new()).unwrap();
    wait_until("the server has acknowledged the FIN", || {
        pumice_io::get_send_queue_length(&client).unwrap() == 0
    });
    // Like a deleted interface, and it also keeps the host from answering once the entry is gone.
    for command in [
        "add chain ip nat removed { type filter hook prerouting priority raw ; }",
        "add rule ip nat removed iifname client0 drop",
    ] {
        network.client.run(&format!("nft {command}"));
    }
    network.client.run("conntrack --flush");
    drop(server);
    wait_until("the flow has ended", || {
        hosts.agents[0].get_status().active_flows == 0
    });
}

#[test]
fn abandoned_connect_ends_its_flow_and_a_waiting_one_continues() {
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let hosts = TranslatedHosts::start(&network);
    let count_flows = || hosts.agents[0].get_status().active_flows;
    network.router.set_sysctl("net/ipv4/ip_forward", "0");
    let address: SocketAddr = SERVICE_IPV4.parse().unwrap();
    let [waiting_sockets, abandoned_sockets] = [(); 2].map(|()| {
        [&network.client, &hosts.container].map(|host| {
            let socket = create_socket(host, 0);
            socket.set_nonblocking(true).unwrap();
            socket.connect(&address.into()).unwrap_err();
            socket
        })
    });
    wait_until("each socket has a flow", || count_flows() == 4);
    drop(abandoned_sockets);
    wait_until("the abandoned flows have ended", || count_flows() == 2);
    network.router.enable_forwarding();
    for socket in waiting_sockets {
        wait_until("the socket has connected", || socket.peer_addr().is_ok());
    }
}

#[test]
fn half_closed_flows_outlive_the_timeouts_of_their_tracking_entries() {
    const ENTRY_TIMEOUT: Duration = Duration::from_secs(10);
    let Some(network) = Network::start(&["nft"]) else {
        return;
    };
    let hosts = TranslatedHosts::start(&network);
    for host in [&network.client, &network.backend] {
        for state in ["fin_wait", "close_wait", "last_ack", "time_wait"] {
            let key = format!("net/netfilter/nf_conntrack_tcp_timeout_{state}");
            host.set_sysctl(&key, &ENTRY_TIMEOUT.as_secs().to_string());
        }
    }
    let [(client, server), other] = [(); 2].map(|()| hosts.open_pair(&hosts.container, 0));
    let pairs = [(server, client), other];
    for (reader, _) in &pairs {
        reader.shutdown(Shutdown::Write).unwrap();
    }
    // Each part of the response lowers the timeout again.
    for _ in 0..2 {
        std::thread::sleep(ENTRY_TIMEOUT + Duration::from_secs(3));
        for (reader, writer) in &pairs {
            (&*writer).write_all(b"late").unwrap();
            (&*reader).read_exact(&mut [0; 4]).unwrap();
        }
    }
}
