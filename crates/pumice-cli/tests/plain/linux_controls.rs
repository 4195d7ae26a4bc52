//! Linux behind nftables, without Pumice, on the triggers of limits in `docs/guarantees.md`. A test that fails here
//! takes away its limit's proof.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::time::Duration;

use pumice_testbed::{
    DelayedLink, Namespace, TIMEOUT, check_requirements, retry_on_interrupt, set_timeouts,
    wait_for_value, wait_until,
};
use socket2::SockRef;

const SERVER_IP: &str = "10.9.2.2";
/// Between the router and the server. It is below the first timeout of a SYN.
const ROUND_TRIP: Duration = Duration::from_millis(600);
/// A busy machine can delay the server's abort until the copy has arrived.
const MAX_ATTEMPT_COUNT: u16 = 10;

struct MasqueradedNetwork {
    router: Namespace,
    client: Namespace,
    server: Namespace,
    _link: DelayedLink,
}

impl MasqueradedNetwork {
    fn start() -> Option<Self> {
        if !check_requirements(&["nft"]) {
            return None;
        }
        let router = Namespace::create("router");
        let client = router.add_host("client", 1);
        let (server, link) = router.add_distant_host("server", 2, ROUND_TRIP);
        router.enable_forwarding();
        router.run("nft add table ip nat ; add chain ip nat output { type nat hook postrouting priority 100 ; } ; add rule ip nat output oifname server masquerade");
        Some(Self {
            router,
            client,
            server,
            _link: link,
        })
    }

    /// The router drops the ACK of a request, and the server aborts while the client's retransmission is on the
    /// link. Returns whether the server reads the request again.
    fn check_request_replay(&self, port: u16) -> bool {
        let address = (SERVER_IP, port);
        let listener = self.server.call(|| TcpListener::bind(address)).unwrap();
        let mut client = set_timeouts(self.client.call(|| TcpStream::connect(address)).unwrap());
        let mut server = set_timeouts(listener.accept().unwrap().0);
        self.router.run(&format!("nft add table ip loss{port} ; add chain ip loss{port} forward {{ type filter hook forward priority 0 ; }} ; add rule ip loss{port} forward tcp sport {port} tcp flags & rst == 0 drop ; add rule ip loss{port} forward tcp dport {port} tcp flags & psh != 0 counter"));
        client.write_all(b"request").unwrap();
        server.read_exact(&mut [0; 7]).unwrap();
        wait_until("the client has repeated its request", || {
            let table = self.router.run(&format!("nft list table ip loss{port}"));
            !table.contains("packets 1 ")
        });
        (SockRef::from(&server).set_linger(Some(Duration::ZERO))).unwrap();
        drop(server);
        (SockRef::from(&listener).set_read_timeout(Some(2 * ROUND_TRIP))).unwrap();
        let mut request = [0; 7];
        retry_on_interrupt(|| listener.accept()).is_ok_and(|(mut server, _)| {
            server.read_exact(&mut request).is_ok() && &request == b"request"
        })
    }
}

#[test]
fn cookie_server_that_aborts_reads_a_repeated_request_twice() {
    let Some(network) = MasqueradedNetwork::start() else {
        return;
    };
    network.server.set_sysctl("net/ipv4/tcp_syncookies", "2");
    assert!((8000..8000 + MAX_ATTEMPT_COUNT).any(|port| network.check_request_replay(port)));
}

#[test]
fn late_udp_reply_reaches_the_next_socket_on_its_port() {
    let Some(network) = MasqueradedNetwork::start() else {
        return;
    };
    let (client_address, server_address) = (("0.0.0.0", 5000), (SERVER_IP, 7000));
    let bind_socket = |host: &Namespace, address| {
        // A child that another test has just forked keeps a closed socket open until its `exec`.
        let socket = wait_for_value("the port is free", || {
            host.call(|| UdpSocket::bind(address)).ok()
        });
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        socket
    };
    let server = bind_socket(&network.server, server_address);
    (bind_socket(&network.client, client_address).send_to(b"request", server_address)).unwrap();
    let mut buffer = [0; 7];
    let (_, public_address) = retry_on_interrupt(|| server.recv_from(&mut buffer)).unwrap();
    let next_socket = bind_socket(&network.client, client_address);
    server.send_to(b"reply", public_address).unwrap();
    let length = retry_on_interrupt(|| next_socket.recv(&mut buffer)).unwrap();
    assert_eq!(&buffer[..length], b"reply");
}
