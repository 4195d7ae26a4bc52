//! The Unix socket on which an agent answers queries: one line of JSON in, one out.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::Tuple;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};
use tokio::task::{AbortHandle, JoinSet};

use super::bridge::Bridge;
use super::data_path::DataPath;
use super::{TunCounters, TunError, TunInstance, TunServices};

const MAX_REQUEST_BYTES: u64 = 512;
/// A further client closes an earlier one.
const MAX_CLIENT_COUNT: usize = 256;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
#[serde(tag = "query", rename_all = "lowercase", deny_unknown_fields)]
enum Request {
    Status,
    Lookup {
        peer: SocketAddr,
        local: Option<SocketAddr>,
    },
}

/// The opener of an accepted connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientInfo {
    /// The local address of the accepted socket.
    pub local: SocketAddr,
    /// The opener's inner address. An outside opener chooses it freely.
    pub client: SocketAddr,
    /// The service address that it connected to.
    pub service: SocketAddr,
    /// Its underlay address, which the handshake proves.
    pub underlay: SocketAddr,
}

/// A snapshot of a running agent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TunStatus {
    /// `joining`, `ready`, `fenced`, `revoked` or `departed`.
    pub state: String,
    /// Why the device or its routing cannot be restored. The agent then takes no new flows.
    pub host_error: Option<String>,
    /// It stays the same while restarts continue the flows.
    pub incarnation: String,
    /// Flows that hold a tuple, those in TIME_WAIT included.
    pub flows: usize,
    /// Flows that have not ended.
    pub active_flows: usize,
    /// Outbound flows of UDP and ping.
    #[serde(default)]
    pub mappings: usize,
    /// Accepted SYNs whose final ACK has not arrived.
    pub handshakes: usize,
    /// Data addresses of the gateways that flows may use.
    pub gateways: Vec<SocketAddr>,
    /// Segments repeated ahead of the kernel's timer.
    pub resends: u64,
    /// Times that a silent flow changed its gateway.
    pub moves: u64,
    /// The new connections that the agent refused or ignored because of a standing queue.
    pub shed_connections: u64,
    /// SYNs rejected because their tuple was taken.
    pub conflicts: u64,
    /// The totals of the TUN side.
    #[serde(flatten)]
    pub counters: TunCounters,
}

impl TunInstance {
    /// Asks the running agent for its status. It blocks.
    pub fn fetch_status(&self) -> Result<TunStatus, TunError> {
        self.send_request(&Request::Status)
    }

    /// Asks the running agent who opened the accepted connections from `peer`. Several match only
    /// if the agent has several listeners and `local` is `None`. It blocks.
    pub fn lookup_client(
        &self,
        peer: SocketAddr,
        local: Option<SocketAddr>,
    ) -> Result<Vec<ClientInfo>, TunError> {
        self.send_request(&Request::Lookup { peer, local })
    }

    fn send_request<T: DeserializeOwned>(&self, request: &Request) -> Result<T, TunError> {
        let path = self.get_socket_path();
        let send = || {
            let mut stream = std::os::unix::net::UnixStream::connect(&path)?;
            stream.set_read_timeout(Some(ANSWER_TIMEOUT))?;
            stream.write_all(&encode_line(request)?)?;
            Ok(serde_json::from_reader(io::BufReader::new(stream))?)
        };
        send().map_err(TunError::describe(format!(
            "query an agent at {}",
            path.display()
        )))
    }
}

fn encode_line(value: &impl Serialize) -> io::Result<Vec<u8>> {
    Ok((serde_json::to_string(value)? + "\n").into_bytes())
}

/// Replaces a stale socket. The caller holds the state file's lock.
pub(super) fn bind_query_socket(path: &Path) -> Result<UnixListener, TunError> {
    let bind = || {
        let _ = fs::remove_file(path);
        let listener = UnixListener::bind(path)?;
        // Queries change nothing, and the program that asks is not root.
        fs::set_permissions(path, Permissions::from_mode(0o666))?;
        Ok(listener)
    };
    bind().map_err(TunError::describe(format!("bind {}", path.display())))
}

/// Answers queries for ever.
pub(super) async fn serve_queries(
    listener: UnixListener,
    path: Arc<DataPath>,
    services: TunServices,
) {
    let (mut tasks, mut clients) = (JoinSet::new(), Vec::<Client>::new());
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
            continue;
        };
        while tasks.try_join_next().is_some() {}
        clients.retain(|client| !client.task.is_finished());
        if clients.len() >= MAX_CLIENT_COUNT {
            evict_client(&mut clients);
        }
        let user_id = stream.peer_cred().ok().map(|peer| peer.uid());
        let answer = answer_client(stream, path.clone(), services.clone());
        let task = tasks.spawn(tokio::time::timeout(REQUEST_TIMEOUT, answer));
        clients.push(Client { user_id, task });
        // The new task reads its request, and an evicted one closes its socket.
        tokio::task::yield_now().await;
    }
}

struct Client {
    user_id: Option<u32>,
    task: AbortHandle,
}

/// Closes the oldest of `clients` whose user has the most, so that no user displaces another.
fn evict_client(clients: &mut Vec<Client>) {
    let mut counts = BTreeMap::<_, usize>::new();
    for client in clients.iter() {
        *counts.entry(client.user_id).or_default() += 1;
    }
    let index = (0..clients.len()).min_by_key(|&index| Reverse(counts[&clients[index].user_id]));
    if let Some(index) = index {
        clients.remove(index).task.abort();
    }
}

async fn answer_client(
    mut stream: UnixStream,
    path: Arc<DataPath>,
    services: TunServices,
) -> io::Result<()> {
    let mut line = Vec::new();
    let mut reader = BufReader::new((&mut stream).take(MAX_REQUEST_BYTES));
    reader.read_until(b'\n', &mut line).await?;
    let answer = match serde_json::from_slice(&line) {
        Ok(Request::Status) => encode_line(&build_status(&path.bridge.lock())),
        Ok(Request::Lookup { peer, local }) => {
            let ips = path.bridge.lock().device_addresses.clone();
            let ports = services.list_tcp_ports().into_iter();
            let addresses =
                ports.flat_map(|port| ips.iter().map(move |&ip| SocketAddr::new(ip, port)));
            let candidates = local.map_or_else(|| addresses.collect(), |local| vec![local]);
            let find = |local| find_client(&mut path.bridge.lock(), local, peer);
            encode_line(&Vec::from_iter(candidates.into_iter().filter_map(find)))
        }
        Err(error) => encode_line(&serde_json::json!({ "error": error.to_string() })),
    };
    stream.write_all(&answer?).await
}

fn find_client(bridge: &mut Bridge, local: SocketAddr, peer: SocketAddr) -> Option<ClientInfo> {
    // A dual-stack socket reports IPv4-mapped addresses.
    let convert =
        |address: SocketAddr| SocketAddr::new(IpAddr::to_canonical(&address.ip()), address.port());
    let origin = bridge.find_origin(&Tuple {
        source: convert(local).into(),
        destination: convert(peer).into(),
    })?;
    Some(ClientInfo {
        local,
        client: origin.client.into(),
        service: origin.service.into(),
        underlay: origin.underlay,
    })
}

fn build_status(bridge: &Bridge) -> TunStatus {
    let status = bridge.agent.get_status();
    TunStatus {
        state: format!("{:?}", status.state).to_lowercase(),
        host_error: bridge.host_error.clone(),
        incarnation: bridge.agent.get_incarnation().to_string(),
        flows: status.flow_count,
        active_flows: status.active_flow_count,
        mappings: status.mapping_count,
        handshakes: status.handshake_count,
        gateways: bridge.agent.iter_gateways().collect(),
        resends: status.counters.resend_count,
        moves: status.counters.move_count,
        shed_connections: status.counters.shed_count,
        conflicts: status.counters.conflict_count,
        counters: bridge.counters,
    }
}
