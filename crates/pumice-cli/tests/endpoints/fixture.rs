//! A local cluster with proxies and library endpoints.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU16, Ordering};

use pumice::EndpointConfig;
use pumice_node::admin::{AdminClient, ClusterStatus};
use pumice_node::config::NodeConfig;
use pumice_node::local_cluster::LocalCluster;
use pumice_testbed::{Process, set_timeouts, wait_for_value};
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_pumice");
pub const SERVICE_ADDRESS: SocketAddr = LocalCluster::SERVICE_ADDRESS;
pub const SERVICE_NAME: &str = LocalCluster::SERVICE_NAME;

pub struct Fixture {
    pub cluster: LocalCluster,
    _directory: TempDir,
    credential_count: usize,
}

impl Fixture {
    pub fn start(gateway_count: usize) -> Self {
        Self::start_with(gateway_count, |_| {})
    }

    pub fn start_with(gateway_count: usize, configure: impl FnOnce(&mut NodeConfig)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut template = LocalCluster::create_template();
        configure(&mut template);
        let cluster =
            LocalCluster::start(PROGRAM.as_ref(), directory.path(), template, gateway_count);
        Self {
            cluster: cluster.unwrap(),
            _directory: directory,
            credential_count: 0,
        }
    }

    pub fn issue_credential(&mut self) -> PathBuf {
        self.credential_count += 1;
        let name = format!("endpoint-{}", self.credential_count);
        self.cluster
            .issue_credential(&name, &[SERVICE_NAME])
            .unwrap()
    }

    pub fn create_config(&self, credential: Option<&Path>) -> EndpointConfig {
        EndpointConfig {
            gateways: self
                .cluster
                .get_data_addresses()
                .into_iter()
                .map(Into::into)
                .collect(),
            credential: credential.map(Path::to_owned),
            ..EndpointConfig::default()
        }
    }

    /// Runs `pumice ARGUMENTS` with the running gateways, and waits until it is ready.
    pub fn spawn_endpoint(&self, arguments: &str, credential: Option<&Path>) -> Process {
        let mut command = Command::new(PROGRAM);
        command
            .args(arguments.split_whitespace())
            .env("PUMICE_LOG", "info");
        for address in self.cluster.get_data_addresses() {
            command.args(["--gateway", &address.to_string()]);
        }
        if let Some(path) = credential {
            command.arg("--credential").arg(path);
        }
        let process = Process::spawn(&mut command);
        process.wait_for_line("the endpoint is ready");
        process
    }

    /// Starts `pumice serve` as a new backend in front of `server`.
    pub fn spawn_serve(&mut self, server: SocketAddr, options: &str) -> Process {
        let credential = self.issue_credential();
        let arguments = format!("serve --service {SERVICE_NAME} --to {server} {options}");
        self.spawn_endpoint(&arguments, Some(&credential))
    }

    /// Starts `pumice connect`, and returns it with its TCP address.
    pub fn spawn_connect(
        &self,
        to: SocketAddr,
        credential: Option<&Path>,
    ) -> (Process, SocketAddr) {
        let process = self.spawn_endpoint(&format!("connect --listen 0 --to {to}"), credential);
        let address = read_listen_address(&process);
        (process, address)
    }

    pub fn find_gateway(&self, data_address: SocketAddr) -> usize {
        let mut gateways = self.cluster.gateways().iter();
        gateways
            .position(|gateway| gateway.config.listen == data_address)
            .unwrap()
    }

    /// Restarts the only gateway once idle flows have sent their last ACKs, and waits until it knows
    /// the only inside endpoint.
    pub fn evict_sessions(&mut self) {
        std::thread::sleep(std::time::Duration::from_millis(500));
        self.cluster.restart_gateway(0).unwrap();
        pumice_testbed::wait_until("the gateway to know the backend", || {
            fetch_cluster(self).endpoints.len() == 1
        });
    }

    /// Kills gateway `index`, and starts another at a new address.
    pub fn replace_gateway(&mut self, index: usize) {
        self.cluster.kill_gateway(index).unwrap();
        self.cluster.add_gateway().unwrap();
    }
}

pub fn read_listen_address(connect: &Process) -> SocketAddr {
    let fields = connect.wait_for_line("listening address=");
    fields.split(' ').next().unwrap().parse().unwrap()
}

/// A kernel TCP server on loopback.
pub struct Server {
    listener: TcpListener,
    pub address: SocketAddr,
}

impl Server {
    /// Uses an IP address of its own, since another test's proxy may still connect to a port that is free again.
    pub fn bind() -> Self {
        static SERVER_COUNT: AtomicU16 = AtomicU16::new(1);
        let [high_byte, low_byte] = SERVER_COUNT.fetch_add(1, Ordering::Relaxed).to_be_bytes();
        Self::bind_at(Ipv4Addr::new(127, 2, high_byte, low_byte))
    }

    pub fn bind_at(ip: Ipv4Addr) -> Self {
        let listener = TcpListener::bind((ip, 0)).unwrap();
        listener.set_nonblocking(true).unwrap();
        let address = listener.local_addr().unwrap();
        Self { listener, address }
    }

    /// Reduces the accept queue to one entry, and returns the client's socket that fills it.
    pub fn fill_accept_queue(&self) -> TcpStream {
        socket2::SockRef::from(&self.listener).listen(0).unwrap();
        TcpStream::connect(self.address).unwrap()
    }

    /// Undoes the limit of [`Self::fill_accept_queue`].
    pub fn restore_accept_queue(&self) {
        socket2::SockRef::from(&self.listener).listen(128).unwrap();
    }

    pub fn try_accept(&self) -> Option<TcpStream> {
        self.listener
            .accept()
            .ok()
            .map(|(socket, _)| set_timeouts(socket))
    }

    pub fn accept(&self) -> TcpStream {
        wait_for_value("a connection at the server", || self.try_accept())
    }

    /// Connects to `proxy` until a connection reaches this server, as one does once the gateways
    /// know the backend. Returns the client's and the server's socket.
    pub fn open_connection(&self, proxy: SocketAddr) -> (TcpStream, TcpStream) {
        wait_for_value("a connection through the proxy pair", || {
            let client = connect_tcp(proxy).ok()?;
            let accepted =
                wait_for_value("a connection or a reset", || match client.take_error() {
                    Ok(None) => self.try_accept().map(Some),
                    _ => Some(None),
                });
            Some((client, accepted?))
        })
    }
}

pub fn connect_tcp(address: SocketAddr) -> io::Result<TcpStream> {
    TcpStream::connect(address).map(set_timeouts)
}

/// Sends a message each way.
#[track_caller]
pub fn assert_connected(client: &TcpStream, server: &TcpStream) {
    for (mut sender, mut receiver) in [(client, server), (server, client)] {
        let mut message = [0; 7];
        sender.write_all(b"message").unwrap();
        receiver.read_exact(&mut message).unwrap();
        assert_eq!(&message, b"message");
    }
}

/// Reads to the end, which must be a reset, and returns the bytes before it.
#[track_caller]
pub fn read_until_reset(mut socket: &TcpStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    let result = socket.read_to_end(&mut bytes).map_err(|error| error.kind());
    assert_eq!(result, Err(ErrorKind::ConnectionReset));
    bytes
}

/// A new connection to `proxy` must be reset.
#[track_caller]
pub fn assert_refused(proxy: SocketAddr) {
    match connect_tcp(proxy) {
        Ok(socket) => assert_eq!(read_until_reset(&socket), b""),
        Err(error) => assert_eq!(error.kind(), ErrorKind::ConnectionReset),
    }
}

/// An endless stream of bytes that never repeats.
pub fn generate_bytes(seed: &str) -> blake3::OutputReader {
    blake3::Hasher::new().update(seed.as_bytes()).finalize_xof()
}

/// The cluster as the first gateway sees it.
pub fn fetch_cluster(fixture: &Fixture) -> ClusterStatus {
    fetch_cluster_at(fixture, 0)
}

/// The cluster as the gateway at `index` sees it.
pub fn fetch_cluster_at(fixture: &Fixture, index: usize) -> ClusterStatus {
    let admin = fixture.cluster.gateways()[index]
        .config
        .admin
        .clone()
        .unwrap();
    (AdminClient::new(admin, pumice_testbed::TIMEOUT).fetch_json("/cluster")).unwrap()
}
