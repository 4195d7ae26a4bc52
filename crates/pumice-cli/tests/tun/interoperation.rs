//! The built-in TCP against Linux's, in both roles.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use pumice::{Endpoint, Listener, Stream};
use pumice_testbed::{FilterAction, LinkFilter, Namespace, TIMEOUT, wait_until};
use rand::{Rng, SeedableRng};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;

use crate::fixture::{Agent, CLIENT_IP, Network, SERVICE_IPV4, SERVICE_IPV6};
use crate::streams::build_payload;

/// One end of each kind, on a link that loses 3% of datagrams, delays 10% and repeats 2%.
struct Peers {
    _filter: LinkFilter,
    is_link_down: Arc<AtomicBool>,
    /// Present if the built-in TCP is the acceptor.
    listener: Option<Listener>,
    linux_listener: std::net::TcpListener,
    endpoint: Endpoint,
    runtime: Runtime,
    agent: Agent,
    network: Network,
}

impl Peers {
    fn start(is_linux_opener: bool) -> Option<Self> {
        let network = Network::start(&["ss"])?;
        let mut builder =
            Endpoint::builder().gateway(network.cluster.get_data_addresses()[0].into());
        let (agent, namespace) = if is_linux_opener {
            builder = builder.credential(network.get_path("backend.credential"));
            (network.start_client_agent(""), &network.backend)
        } else {
            (network.start_backend_agent(""), &network.client)
        };
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = namespace
            .call(|| runtime.worker_threads(1).enable_all().build())
            .unwrap();
        let endpoint = namespace
            .call(|| runtime.block_on(builder.start()))
            .unwrap();
        let listener = is_linux_opener.then(|| endpoint.listen_service("web", 1).unwrap());
        runtime.block_on(endpoint.wait_ready()).unwrap();
        let is_link_down = Arc::new(AtomicBool::new(false));
        let (is_dropping, mut rng) = (is_link_down.clone(), rand::rngs::StdRng::seed_from_u64(1));
        let filter = LinkFilter::start(&network.router, CLIENT_IP, move |_| {
            match rng.random_range(0..100) {
                _ if is_dropping.load(Relaxed) => FilterAction::Drop,
                0..3 => FilterAction::Drop,
                3..13 => FilterAction::Delay(Duration::from_millis(rng.random_range(1..5))),
                13..15 => FilterAction::Duplicate,
                _ => FilterAction::Pass,
            }
        });
        Some(Self {
            _filter: filter,
            is_link_down,
            listener,
            linux_listener: network.listen(),
            endpoint,
            runtime,
            agent,
            network,
        })
    }

    fn get_linux_namespace(&self) -> &Namespace {
        match self.listener {
            Some(_) => &self.network.client,
            None => &self.network.backend,
        }
    }

    fn try_open_pair(&mut self, address: &str) -> Option<(TcpStream, Stream)> {
        let (linux, built_in) = if let Some(listener) = &mut self.listener {
            let linux = self.network.connect(address).ok()?;
            (
                linux,
                run_with_timeout(&self.runtime, listener.accept()).unwrap(),
            )
        } else {
            let connecting = self.endpoint.connect(address.parse().unwrap());
            let built_in = run_with_timeout(&self.runtime, connecting).ok()?;
            (
                crate::fixture::accept_stream(&self.linux_listener),
                built_in,
            )
        };
        linux.set_nonblocking(true).unwrap();
        let _guard = self.runtime.enter();
        Some((TcpStream::from_std(linux).unwrap(), built_in))
    }

    /// Gateways refuse connections until a heartbeat has brought them the offer.
    fn open_pair(&mut self, address: &str) -> (TcpStream, Stream) {
        let mut pair = None;
        wait_until("a connection is accepted", || {
            pair = self.try_open_pair(address);
            pair.is_some()
        });
        pair.unwrap()
    }
}

fn run_with_timeout<T>(runtime: &Runtime, future: impl Future<Output = T>) -> T {
    runtime.block_on(async { tokio::time::timeout(TIMEOUT, future).await.unwrap() })
}

/// Sends `payload` and a FIN, and compares what arrives.
async fn send_and_close(
    mut sender: impl AsyncWrite + Unpin,
    mut receiver: impl AsyncRead + Unpin,
    payload: &[u8],
) {
    let mut received = Vec::new();
    let send = async {
        sender.write_all(payload).await?;
        sender.shutdown().await
    };
    tokio::try_join!(send, receiver.read_to_end(&mut received)).unwrap();
    assert!(received == payload);
}

/// Writes until the receiver's window has been closed for several probes, and then reads.
async fn fill_and_drain(mut sender: impl AsyncWrite + Unpin, mut receiver: impl AsyncRead + Unpin) {
    let payload = build_payload(32 << 20);
    let mut length = 0;
    while let Ok(result) = tokio::time::timeout(
        Duration::from_millis(1500),
        sender.write(&payload[length..]),
    )
    .await
    {
        length += result.unwrap();
        assert!(length < payload.len(), "the window never closed");
    }
    let mut received = vec![0; length];
    receiver.read_exact(&mut received).await.unwrap();
    assert!(received == payload[..length]);
}

fn check_transfer_during_gateway_replacement(peers: &mut Peers) {
    let (linux, built_in) = peers.open_pair(SERVICE_IPV6);
    let is_finishing = Arc::new(AtomicBool::new(false));
    let is_done = is_finishing.clone();
    let task = peers.runtime.spawn(async move {
        let ((mut linux_reader, mut linux_writer), (mut reader, mut writer)) =
            (linux.into_split(), tokio::io::split(built_in));
        let payload = build_payload(200_000);
        let [mut first, mut second] = [(); 2].map(|()| vec![0; payload.len()]);
        while !is_done.load(Relaxed) {
            tokio::try_join!(
                linux_writer.write_all(&payload),
                writer.write_all(&payload),
                reader.read_exact(&mut first),
                linux_reader.read_exact(&mut second)
            )
            .unwrap();
            assert!(first == payload && second == payload);
        }
        tokio::join!(
            send_and_close(linux_writer, reader, &payload),
            send_and_close(writer, linux_reader, &payload)
        );
    });
    peers.network.restart_gateways();
    is_finishing.store(true, Relaxed);
    run_with_timeout(&peers.runtime, task).unwrap();
}

fn check_zero_windows(peers: &mut Peers) {
    let (mut linux, built_in) = peers.open_pair(SERVICE_IPV4);
    let socket = socket2::SockRef::from(&linux);
    socket.set_recv_buffer_size(1 << 16).unwrap();
    socket.set_send_buffer_size(1 << 16).unwrap();
    let ((linux_reader, linux_writer), (reader, writer)) =
        (linux.split(), tokio::io::split(built_in));
    run_with_timeout(&peers.runtime, async {
        tokio::join!(
            fill_and_drain(linux_writer, reader),
            fill_and_drain(writer, linux_reader)
        )
    });
}

fn check_half_closes(peers: &mut Peers) {
    let payload = build_payload(300_000);
    let [
        (mut linux, mut built_in),
        (mut other_linux, mut other_built_in),
    ] = [SERVICE_IPV4, SERVICE_IPV6].map(|address| peers.open_pair(address));
    run_with_timeout(&peers.runtime, async {
        send_and_close(&mut linux, &mut built_in, &payload).await;
        send_and_close(&mut built_in, &mut linux, &payload).await;
        send_and_close(&mut other_built_in, &mut other_linux, &payload).await;
        send_and_close(&mut other_linux, &mut other_built_in, &payload).await;
    });
}

fn check_simultaneous_close(peers: &mut Peers) {
    let (mut linux, mut built_in) = peers.open_pair(SERVICE_IPV4);
    let ports = [linux.local_addr(), linux.peer_addr()].map(|address| address.unwrap().port());
    run_with_timeout(&peers.runtime, async {
        peers.is_link_down.store(true, Relaxed);
        // Each end sends its FIN before it can have the other's.
        linux.shutdown().await.unwrap();
        tokio::join!(async { built_in.shutdown().await.unwrap() }, async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            peers.is_link_down.store(false, Relaxed);
        });
        assert_eq!(linux.read(&mut [0]).await.unwrap(), 0);
        assert_eq!(built_in.read(&mut [0]).await.unwrap(), 0);
    });
    let command_line = format!(
        "ss -Htn state time-wait sport = {} dport = {}",
        ports[0], ports[1]
    );
    wait_until("Linux is in TIME_WAIT", || {
        !peers.get_linux_namespace().run(&command_line).is_empty()
    });
}

fn check_interoperation(is_linux_opener: bool) {
    let Some(mut peers) = Peers::start(is_linux_opener) else {
        return;
    };
    check_transfer_during_gateway_replacement(&mut peers);
    check_zero_windows(&mut peers);
    check_half_closes(&mut peers);
    check_simultaneous_close(&mut peers);
    wait_until("both ends have ended every flow", || {
        peers.agent.get_status().active_flows + peers.endpoint.get_status().active_flow_count == 0
    });
}

#[test]
fn linux_opener_works_with_built_in_acceptor() {
    check_interoperation(true);
}

#[test]
fn built_in_opener_works_with_linux_acceptor() {
    check_interoperation(false);
}
