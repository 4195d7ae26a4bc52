//! Hosts that join from one group credential, and their rolling replacement under load.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use pumice::{Endpoint, EndpointConfig, Listener, Stream};
use pumice_testbed::wait_for_value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::task::{JoinHandle, JoinSet};

use super::Site;
use crate::echo::echo_stream;
use crate::fixture::{SERVICE_ADDRESS, SERVICE_NAME, fetch_cluster};

const GROUP_ID: u32 = 100_000;
const NETWORK: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 0);
const BATCH_COUNT: u32 = 10;
const EXCHANGES_PER_FLOW: usize = 10;
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(100);
/// A handshake that takes longer was abandoned: its repeated SYN reached another backend.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

pub fn issue_group(site: &Site) -> PathBuf {
    site.run_credential_command(&format!(
        "issue --hosts {NETWORK}/16 --id {GROUP_ID} --address 100.64.0.0 --service {SERVICE_NAME} --output group.toml"
    ));
    site.get_path("group.toml")
}

pub fn create_host_config(site: &Site, group: &Path, offset: u32) -> EndpointConfig {
    EndpointConfig {
        bind: Some((Ipv4Addr::from_bits(NETWORK.to_bits() + offset), 0).into()),
        ..site.fixture.create_config(Some(group))
    }
}

struct Host {
    endpoint: Endpoint,
    acceptor: JoinHandle<()>,
    drain_request: Arc<Notify>,
}

impl Host {
    async fn start(config: EndpointConfig) -> Self {
        let endpoint = Endpoint::start(config).await.unwrap();
        let listener = endpoint.listen_service(SERVICE_NAME, 1).unwrap();
        let drain_request = Arc::<Notify>::default();
        let acceptor = tokio::spawn(accept_flows(
            endpoint.clone(),
            listener,
            drain_request.clone(),
        ));
        endpoint.wait_ready().await.unwrap();
        Self {
            endpoint,
            acceptor,
            drain_request,
        }
    }

    async fn drain(self) {
        self.drain_request.notify_one();
        self.acceptor.await.unwrap();
        self.endpoint.close(pumice_testbed::TIMEOUT).await.unwrap();
    }
}

/// Echoes, and panics if two of its live flows have one public address. Like a kernel's listener,
/// this one resets what it has not accepted, so a drain first sets the weight to 0.
async fn accept_flows(endpoint: Endpoint, mut listener: Listener, drain_request: Arc<Notify>) {
    let mut flows: Vec<(SocketAddr, JoinHandle<_>)> = Vec::new();
    let mut drain_start: Option<Instant> = None;
    while drain_start.is_none_or(|start| {
        let has_handshakes = endpoint.get_status().handshake_count > 0;
        has_handshakes && start.elapsed() < HANDSHAKE_TIMEOUT || listener.get_backlog_length() > 0
    }) {
        let stream = tokio::select! {
            stream = listener.accept() => stream.unwrap(),
            () = drain_request.notified() => {
                listener.set_weight(0);
                drain_start = Some(Instant::now());
                continue;
            }
            () = tokio::time::sleep(EXCHANGE_INTERVAL), if drain_start.is_some() => continue,
        };
        let public_address = stream.peer_address();
        flows.retain(|(_, task)| !task.is_finished());
        assert!(flows.iter().all(|(address, _)| *address != public_address));
        flows.push((public_address, tokio::spawn(echo_stream(stream))));
    }
}

async fn exchange_message(stream: &mut Stream, messages: &mut blake3::OutputReader) -> Duration {
    let (mut message, mut echo, start) = ([0; 200], [0; 200], Instant::now());
    messages.fill(&mut message);
    stream.write_all(&message).await.unwrap();
    stream.read_exact(&mut echo).await.unwrap();
    assert_eq!(echo, message);
    start.elapsed()
}

/// Uses one flow after another, each of which must work. Returns their count and the longest exchange.
async fn run_client(
    client: Endpoint,
    index: u32,
    is_stopping: Arc<AtomicBool>,
) -> (usize, Duration) {
    let mut messages = crate::fixture::generate_bytes(&index.to_string());
    let (mut flow_count, mut max_stall) = (0, Duration::ZERO);
    while !is_stopping.load(Ordering::Relaxed) {
        let mut stream = client.connect(SERVICE_ADDRESS).await.unwrap();
        for _ in 0..EXCHANGES_PER_FLOW {
            max_stall = max_stall.max(exchange_message(&mut stream, &mut messages).await);
            tokio::time::sleep(EXCHANGE_INTERVAL).await;
        }
        flow_count += 1;
    }
    (flow_count, max_stall)
}

fn replace_fleet(host_count: u32) {
    pumice_io::raise_open_file_limit().unwrap();
    let mut site = Site::start(|_| {});
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let group = issue_group(&site);
    let start_hosts = |site: &Site, offsets: std::ops::Range<u32>| {
        let starts = offsets.map(|offset| Host::start(create_host_config(site, &group, offset)));
        site.run(JoinSet::from_iter(starts).join_all())
    };
    let start = Instant::now();
    let mut old_hosts = start_hosts(&site, 0..host_count);
    println!("{host_count} hosts joined in {:?}", start.elapsed());

    let is_stopping = Arc::new(AtomicBool::new(false));
    let start_client = |index| run_client(site.client.clone(), index, is_stopping.clone());
    let clients = JoinSet::from_iter((0..host_count).map(start_client));
    let (mut new_hosts, mut drains) = (Vec::new(), JoinSet::new());
    let batch_length = host_count / BATCH_COUNT;
    for batch_index in 0..BATCH_COUNT {
        let first_offset = host_count + batch_index * batch_length;
        new_hosts.extend(start_hosts(
            &site,
            first_offset..first_offset + batch_length,
        ));
        drains.extend(old_hosts.drain(..batch_length as usize).map(Host::drain));
        if batch_index == BATCH_COUNT / 2 {
            site.replace_last_gateway();
        }
        std::thread::sleep(3 * EXCHANGE_INTERVAL);
    }
    site.run(drains.join_all());
    is_stopping.store(true, Ordering::Relaxed);
    let (flow_counts, stalls): (Vec<_>, Vec<_>) = site.run(clients.join_all()).into_iter().unzip();
    let (flow_count, max_stall) = (flow_counts.iter().sum::<usize>(), stalls.iter().max());
    println!(
        "{flow_count} flows in {:?}; longest exchange {max_stall:?}",
        start.elapsed()
    );

    // A host that returns has its old identifier, and no other old host is served.
    new_hosts.extend(start_hosts(&site, 0..1));
    let expected_ids = BTreeSet::from_iter(
        (host_count..2 * host_count)
            .chain([0])
            .map(|offset| GROUP_ID + 1 + offset),
    );
    wait_for_value("the directory to have exactly the running hosts", || {
        let endpoints = fetch_cluster(&site.fixture).endpoints.into_iter();
        let leased = endpoints.filter(|entry| entry.state == "leased");
        leased
            .map(|entry| entry.endpoint_id)
            .eq(expected_ids.iter().copied())
            .then_some(())
    });
}

#[test]
fn hosts_join_from_one_file_and_are_replaced_under_load() {
    replace_fleet(50);
}

#[test]
#[ignore = "needs about eight cores"]
fn three_thousand_hosts_join_from_one_file_and_are_replaced_under_load() {
    replace_fleet(3000);
}

#[test]
fn host_outside_the_prefix_is_told_its_address() {
    let site = Site::start(|_| {});
    let config = site.fixture.create_config(Some(&issue_group(&site)));
    let error = site.run(Endpoint::start(config)).unwrap_err().to_string();
    assert!(error.contains("at 127.0.0.1, which is outside"), "{error}");
}
