//! A plain peer, gateways and inside hosts, each in a namespace on its own link to a router.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::Command;

use pumice_node::admin::{Status, fetch_status};
use pumice_node::config::AdminAddress;
use pumice_testbed::{
    Namespace, Process, TIMEOUT, check_requirements, set_timeouts, wait_for_value, wait_until,
};
use pumice_wire::GatewayState;
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_pumice");
pub const SERVICES: [&str; 2] = ["192.0.2.1:80", "[2001:db8:2::1]:80"];
pub const PEER_IPS: [&str; 2] = ["10.9.1.2", "fd09:1::2"];
/// Where every server listens.
pub const SERVER_PORT: u16 = 8000;
/// A build with the feature runs every test on the XDP path.
pub const HAS_XDP: bool = cfg!(feature = "xdp");
const GATEWAY_COUNT: usize = 3;
const FIRST_GATEWAY_SUBNET: usize = 10;
const FIRST_HOST_SUBNET: usize = 20;

const SHARED_CONFIG: &str = r#"
public.addresses = ["203.0.113.1", "2001:db8:1::1"]
services = [
    { name = "web", address = "192.0.2.1:80", access = "public" },
    { name = "web", address = "[2001:db8:2::1]:80", access = "public" },
    { name = "web", address = "192.0.2.1:81", access = "inside" },
    { name = "web", address = "192.0.2.2:80", access = "public" },
]
egress = [
    { inner = "10.0.0.2", public = "198.51.100.9" },
    { inner = "10.0.0.0/28", public = "198.51.100.0/31" },
    { inner = "fd00::/124", public = "2001:db8:3::/124" },
]
[plain]
"#;

/// How an inside host takes part.
#[derive(Clone, Copy, Debug)]
pub enum HostKind {
    /// `pumice agent`, under Linux's TCP.
    Tun,
    /// `pumice serve`, which is the library with the built-in TCP.
    Proxy,
}

/// Fields drop in order, so processes end before their namespaces.
pub struct Site {
    /// The running gateways, by index.
    pub gateways: BTreeMap<usize, Process>,
    pub peer: Namespace,
    pub router: Namespace,
    pub gateway_hosts: Vec<Namespace>,
    extra_config: String,
    edit_config: fn(String) -> String,
    directory: TempDir,
}

pub struct InsideHost {
    pub process: Process,
    pub namespace: Namespace,
    pub id: usize,
    pub arguments: String,
}

impl Site {
    /// Starts gateways 0 and 1. Returns `None` if the test is skipped for lack of root or `programs`.
    pub fn start(programs: &[&str]) -> Option<Self> {
        Self::start_with(programs, "")
    }

    /// `extra_config` continues the `[plain]` table.
    pub fn start_with(programs: &[&str], extra_config: &str) -> Option<Self> {
        Self::start_edited(programs, extra_config, |config| config)
    }

    /// Every gateway has the file that `edit_config` returns.
    pub fn start_edited(
        programs: &[&str],
        extra_config: &str,
        edit_config: fn(String) -> String,
    ) -> Option<Self> {
        if !check_requirements(programs) {
            return None;
        }
        let router = Namespace::create("router");
        router.enable_forwarding();
        for version in ["ipv4", "ipv6"] {
            // Policy 1 would reuse the sending socket's hash, which a real router never sees.
            router.set_sysctl(&format!("net/{version}/fib_multipath_hash_fields"), "0x37");
            router.set_sysctl(&format!("net/{version}/fib_multipath_hash_policy"), "3");
        }
        let gateway_hosts = Vec::from_iter(
            (0..GATEWAY_COUNT).map(|index| add_host(&router, FIRST_GATEWAY_SUBNET + index)),
        );
        gateway_hosts.iter().for_each(Namespace::enable_forwarding);
        for subnet in (FIRST_GATEWAY_SUBNET..)
            .take(GATEWAY_COUNT)
            .filter(|_| HAS_XDP)
        {
            // Unlike a card, a veth would pass on the peer's checksums unfinished.
            router.run(&format!("ethtool --offload link{subnet} gro on tx off"));
        }
        let mut site = Self {
            gateways: BTreeMap::new(),
            peer: add_host(&router, 1),
            router,
            gateway_hosts,
            extra_config: extra_config.into(),
            edit_config,
            directory: tempfile::tempdir().unwrap(),
        };
        site.run_pumice("init");
        site.start_gateway(0);
        site.start_gateway(1);
        Some(site)
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Starts the words of `command_line` in `namespace`, in the site's directory.
    pub fn start_program(&self, namespace: &Namespace, command_line: &str) -> Process {
        let mut words = command_line.split_whitespace();
        namespace.spawn(
            Command::new(words.next().unwrap())
                .args(words)
                .current_dir(&self.directory),
        )
    }

    pub fn run_pumice(&self, arguments: &str) -> String {
        self.start_program(&self.router, &format!("{PROGRAM} {arguments}"))
            .wait_for_success()
    }

    /// Starts an empty gateway, and gives it its share of the routes once it is ready.
    pub fn start_gateway(&mut self, index: usize) {
        self.start_edited_gateway(index, self.edit_config);
    }

    /// Like [`Self::start_gateway`], with the file that `edit_config` returns.
    pub fn start_edited_gateway(
        &mut self,
        index: usize,
        edit_config: impl FnOnce(String) -> String,
    ) {
        let peers =
            Vec::from_iter((0..GATEWAY_COUNT).map(|peer| format!("{}:7401", get_gateway_ip(peer))));
        let interfaces = Vec::from_iter(HAS_XDP.then_some("eth0"));
        let config = format!(
            "listen = '{}:7400'\npeers = {peers:?}\nxdp.interfaces = {interfaces:?}\nworkers = 2\ncache.capacity = 100000\nadmin = 'unix:{index}.sock'{SHARED_CONFIG}{}",
            get_gateway_ip(index),
            self.extra_config
        );
        std::fs::write(self.get_path(&format!("{index}.toml")), edit_config(config)).unwrap();
        // Each gateway starts without saved state, as on a replaced host.
        _ = std::fs::remove_dir_all(self.get_path(&format!("{index}.toml.state")));
        let process = self.start_program(
            &self.gateway_hosts[index],
            &format!("{PROGRAM} gateway --config {index}.toml"),
        );
        self.gateways.insert(index, process);
        // Without an endpoint, a gateway that lacks a peer is ready for only 1 s, which polling can miss.
        wait_until("the gateway is ready, or isolated after its start", || {
            self.fetch_status(index).state == GatewayState::Ready
                || (self.gateways[&index].read_output()).contains("hears no endpoint and no peer")
        });
        self.update_routes();
    }

    /// Replaces `old` with `new` in a gateway's file. Returns whether the reload succeeds, and its output.
    pub fn reload_gateway(&self, index: usize, old: &str, new: &str) -> (bool, String) {
        let path = self.get_path(&format!("{index}.toml"));
        std::fs::write(
            &path,
            std::fs::read_to_string(&path).unwrap().replace(old, new),
        )
        .unwrap();
        let command_line = format!("{PROGRAM} reload --config {index}.toml");
        let mut process = self.start_program(&self.router, &command_line);
        (process.wait_for_exit().success(), process.read_output())
    }

    pub fn kill_gateway(&mut self, index: usize) {
        self.gateways.remove(&index);
        self.update_routes();
    }

    /// Kills every gateway, and starts empty ones of which one has a new address.
    pub fn replace_gateways(&mut self) {
        let unused_index = (0..GATEWAY_COUNT)
            .find(|index| !self.gateways.contains_key(index))
            .unwrap();
        self.start_gateway(unused_index);
        self.gateways.retain(|&index, _| index == unused_index);
        self.update_routes();
        self.start_gateway((unused_index + 1) % GATEWAY_COUNT);
    }

    /// Spreads the real addresses over the running gateways. Each change rehashes most flows.
    fn update_routes(&self) {
        self.route_through(&Vec::from_iter(self.gateways.keys().copied()));
    }

    pub fn route_through(&self, indexes: &[usize]) {
        for prefix in ["192.0.2.0/24", "198.51.100.0/24", "2001:db8::/32"] {
            let hops = String::from_iter(indexes.iter().map(|&index| match prefix.contains(':') {
                true => format!(" nexthop via fd09:{}::2", FIRST_GATEWAY_SUBNET + index),
                false => format!(" nexthop via {}", get_gateway_ip(index)),
            }));
            let kind = if indexes.is_empty() {
                "blackhole"
            } else {
                "unicast"
            };
            self.router
                .run(&format!("ip route replace {kind} {prefix}{hops}"));
        }
    }

    pub fn fetch_status(&self, index: usize) -> Status {
        let address = AdminAddress::Unix(self.get_path(&format!("{index}.sock")));
        wait_for_value("the gateway answers", || {
            fetch_status(&address, TIMEOUT).ok()
        })
    }

    /// The sum of the counter `name` over the running gateways.
    pub fn sum_counter(&self, name: &str) -> u64 {
        self.gateways
            .keys()
            .map(|&index| self.fetch_status(index).counters[name])
            .sum()
    }

    /// Starts a backend of `web` with identifier `id`, and the inner addresses that end in `id`.
    pub fn add_backend(&self, id: usize, kind: HostKind) -> InsideHost {
        self.add_inside_host(
            id,
            &match kind {
                HostKind::Tun => {
                    format!("agent --state-file {id}.state --service web={SERVER_PORT}")
                }
                HostKind::Proxy => format!("serve --service web --to 127.0.0.1:{SERVER_PORT}"),
            },
        )
    }

    /// Starts `pumice` with `command` as endpoint `id`, and waits until every gateway has accepted it.
    pub fn add_inside_host(&self, id: usize, command: &str) -> InsideHost {
        self.run_pumice(&format!(
            "credential issue --id {id} --address 10.0.0.{id} --address fd00::{id} --service web --service udp --output {id}.credential"
        ));
        let seeds = Vec::from_iter(
            (0..GATEWAY_COUNT).map(|index| format!("{}:7400", get_gateway_ip(index))),
        );
        let arguments = format!(
            "{PROGRAM} {command} --credential {id}.credential --gateway {}",
            seeds.join(",")
        );
        let namespace = add_host(&self.router, FIRST_HOST_SUBNET + id);
        let expected_count =
            self.sum_counter("event.endpoint_registered") + self.gateways.len() as u64;
        let process = self.start_program(&namespace, &arguments);
        wait_until("the endpoint is registered", || {
            self.sum_counter("event.endpoint_registered") >= expected_count
        });
        InsideHost {
            process,
            namespace,
            id,
            arguments,
        }
    }

    /// Kills the endpoint of `host` and starts it again.
    pub fn restart_endpoint(&self, host: &mut InsideHost) {
        host.process.kill();
        host.process = self.start_program(&host.namespace, &host.arguments);
    }

    /// Starts a backend with an echo server.
    pub fn add_echo_backend(&self, id: usize, kind: HostKind) -> InsideHost {
        let host = self.add_backend(id, kind);
        start_echo_server(&host.namespace, id);
        host
    }

    pub fn connect(&self, address: &str) -> EchoConnection {
        EchoConnection::open(&self.peer, address).unwrap()
    }
}

fn get_gateway_ip(index: usize) -> String {
    format!("10.9.{}.2", FIRST_GATEWAY_SUBNET + index)
}

fn add_host(router: &Namespace, subnet: usize) -> Namespace {
    router.add_host(&format!("link{subnet}"), subnet)
}

/// Starts a server that sends `id` and the client's address in a line, and then echoes.
pub fn start_echo_server(namespace: &Namespace, id: usize) {
    let listener = namespace
        .call(|| TcpListener::bind(("::", SERVER_PORT)))
        .unwrap();
    std::thread::spawn(move || {
        while let Ok((stream, client)) = listener.accept() {
            std::thread::spawn(move || {
                let client = SocketAddr::new(client.ip().to_canonical(), client.port());
                (&stream).write_all(format!("{id} {client}\n").as_bytes())?;
                std::io::copy(&mut &stream, &mut &stream)
            });
        }
    });
}

/// A connection to an echo server, with what its first line said.
#[derive(Debug)]
pub struct EchoConnection {
    pub stream: TcpStream,
    pub server_id: usize,
    pub observed_source: SocketAddr,
}

impl EchoConnection {
    pub fn open(namespace: &Namespace, address: &str) -> std::io::Result<Self> {
        Self::from_stream(
            namespace.call(|| TcpStream::connect_timeout(&address.parse().unwrap(), TIMEOUT))?,
        )
    }

    pub fn from_stream(stream: TcpStream) -> std::io::Result<Self> {
        let (stream, mut line) = (set_timeouts(stream), String::new());
        BufReader::new(&stream).read_line(&mut line)?;
        let (id, source) = line
            .trim_end()
            .split_once(' ')
            .ok_or(std::io::ErrorKind::UnexpectedEof)?;
        Ok(Self {
            server_id: id.parse().unwrap(),
            observed_source: source.parse().unwrap(),
            stream,
        })
    }
}

/// Sends several segments on each connection at once, and checks the echoes.
#[track_caller]
pub fn assert_echoes(connections: &[EchoConnection]) {
    let messages = Vec::from_iter(connections.iter().map(|connection| {
        let message = Vec::from_iter(rand::random_iter::<u8>().take(5000));
        (&connection.stream).write_all(&message).unwrap();
        message
    }));
    for (connection, expected) in connections.iter().zip(messages) {
        let mut echo = vec![0; expected.len()];
        (&connection.stream)
            .read_exact(&mut echo)
            .unwrap_or_else(|error| panic!("{connection:?}: {error}"));
        assert!(echo == expected, "{connection:?} echoed other bytes");
    }
}
