//! A site with UDP services and egress rules for every protocol, and UDP sockets on its hosts.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use pumice_testbed::{Namespace, TIMEOUT, retry_on_interrupt, wait_for_value, wait_until};

use crate::fixture::{InsideHost, Site};

pub const UDP_SERVICES: [&str; 2] = ["192.0.2.1:80", "[2001:db8:2::1]:80"];
/// Where the server of `udp` listens. The TCP service `web` has the same port.
pub const UDP_PORT: u16 = crate::fixture::SERVER_PORT;
pub const ALL_ROUTES: &str = "--route 0.0.0.0/0 --route ::/0 --route-protocols tcp,UDP,icmp";
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Adds the service `udp` and the protocols to a gateway's file.
pub fn add_udp_entries(config: String) -> String {
    let services = [UDP_SERVICES[0], UDP_SERVICES[1], "192.0.2.2:80"].map(|address| {
        format!("{{ name = 'udp', address = '{address}', access = 'public', protocol = 'udp', affinity = 'none' }},\n")
    });
    let inside_service = "{ name = 'udp', address = '192.0.2.1:81', access = 'inside', protocol = 'UDP', affinity = 'None' },";
    let services = format!("services = [\n{}{inside_service}", services.concat());
    (["10.0.0.0/28", "fd00::/124"].iter()).fold(
        config.replace("services = [", &services),
        |config, inner| {
            config.replace(
                &format!("\"{inner}\","),
                &format!("\"{inner}\", protocols = ['tcp', 'udp', 'icmp'],"),
            )
        },
    )
}

/// The same, with `keys` instead of the key `affinity` of the public entries.
pub fn set_affinity(config: String, keys: &str) -> String {
    add_udp_entries(config).replace(", affinity = 'none'", keys)
}

pub fn start_site(programs: &[&str]) -> Option<Site> {
    Site::start_edited(programs, "", add_udp_entries)
}

/// Starts a TUN agent with `options`, and waits until it is ready.
pub fn add_agent(site: &Site, id: usize, options: &str) -> InsideHost {
    let mut host = site.add_inside_host(id, &format!("agent --state-file {id}.state {options}"));
    host.process.wait_for_output("the agent is ready");
    host
}

pub fn add_udp_backend(site: &Site, id: usize, extra_options: &str) -> InsideHost {
    add_agent(
        site,
        id,
        &format!("--service udp=udp/{UDP_PORT} {extra_options}"),
    )
}

/// Starts a backend whose server answers each datagram on both inner addresses with the same bytes.
pub fn add_echo_backend(site: &Site, id: usize, extra_options: &str) -> (InsideHost, EchoServer) {
    let host = add_udp_backend(site, id, extra_options);
    let addresses = [
        format!("10.0.0.{id}:{UDP_PORT}"),
        format!("[fd00::{id}]:{UDP_PORT}"),
    ];
    let server = EchoServer::start(&host.namespace, &addresses);
    (host, server)
}

pub fn add_masqueraded_container(host: &Namespace) -> Namespace {
    let container = host.add_host("container", 90);
    add_masquerade(host, "pumice0", "");
    container
}

/// Makes `host` a NAT for what it forwards to `device`, with the `flags` of nftables' `masquerade`.
pub fn add_masquerade(host: &Namespace, device: &str, flags: &str) {
    host.enable_forwarding();
    for command in [
        "add table inet nat",
        "add chain inet nat output { type nat hook postrouting priority 100 ; }",
        &format!("add rule inet nat output oifname {device} masquerade {flags}"),
    ] {
        host.run(&format!("nft {command}"));
    }
}

pub struct EchoServer {
    /// The source of each datagram, in order.
    pub sources: std::sync::mpsc::Receiver<SocketAddr>,
}

impl EchoServer {
    pub fn start(namespace: &Namespace, addresses: &[String]) -> Self {
        let (sender, sources) = std::sync::mpsc::channel();
        for address in addresses {
            let (socket, sender) = (
                namespace.call(|| UdpSocket::bind(address)).unwrap(),
                sender.clone(),
            );
            std::thread::spawn(move || {
                let mut buffer = vec![0; 1 << 16];
                while let Ok((length, source)) =
                    retry_on_interrupt(|| socket.recv_from(&mut buffer))
                {
                    let _ = sender.send(source);
                    let _ = socket.send_to(&buffer[..length], source);
                }
            });
        }
        Self { sources }
    }
}

/// An unbound socket of the IP version of `destination`.
pub fn open_socket(namespace: &Namespace, destination: &str) -> UdpSocket {
    let address = if destination.starts_with('[') {
        "[::]:0"
    } else {
        "0.0.0.0:0"
    };
    let socket = namespace.call(|| UdpSocket::bind(address)).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

pub fn connect_socket(namespace: &Namespace, destination: &str) -> UdpSocket {
    let socket = open_socket(namespace, destination);
    socket.connect(destination).unwrap();
    socket
}

pub fn receive_datagram(socket: &UdpSocket) -> io::Result<(Vec<u8>, SocketAddr)> {
    let mut buffer = vec![0; 1 << 16];
    let (length, source) = retry_on_interrupt(|| socket.recv_from(&mut buffer))?;
    Ok((buffer[..length].to_vec(), source))
}

/// Sends random datagrams of `length` bytes on the connected `socket`, until one returns unchanged.
#[track_caller]
pub fn assert_echo(socket: &UdpSocket, length: usize) {
    socket.set_read_timeout(Some(RETRY_INTERVAL)).unwrap();
    let mut messages = Vec::new();
    wait_until(&format!("{socket:?} has an echo of {length} bytes"), || {
        messages.push(Vec::from_iter(rand::random_iter::<u8>().take(length)));
        let _ = socket.send(&messages[messages.len() - 1]);
        std::iter::from_fn(|| receive_datagram(socket).ok())
            .any(|(echo, _)| messages.contains(&echo))
    });
}

/// Repeats `send` until `receiver` gets `message`, and returns its source.
pub fn transfer_message(receiver: &UdpSocket, message: &[u8], send: impl Fn(&[u8])) -> SocketAddr {
    receiver.set_read_timeout(Some(RETRY_INTERVAL)).unwrap();
    wait_for_value(
        &format!("{receiver:?} has {}", message.escape_ascii()),
        || {
            send(message);
            let mut datagrams = std::iter::from_fn(|| receive_datagram(receiver).ok());
            datagrams
                .find(|(bytes, _)| bytes == message)
                .map(|(_, source)| source)
        },
    )
}

/// The error with which a datagram to `destination` is answered.
pub fn read_refusal(namespace: &Namespace, destination: &str) -> io::ErrorKind {
    let socket = connect_socket(namespace, destination);
    socket.set_read_timeout(Some(RETRY_INTERVAL)).unwrap();
    wait_for_value(&format!("{destination} is refused"), || {
        let result = socket.send(b"?").and_then(|_| receive_datagram(&socket));
        Some(result.unwrap_err().kind()).filter(|&kind| kind != io::ErrorKind::WouldBlock)
    })
}
