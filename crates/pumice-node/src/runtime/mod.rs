//! The sockets and threads of a running gateway.

mod answer_router;
mod cleanup;
mod control_loop;
mod event_log;
mod event_loop;
mod moderation;
mod plain_device;
mod plain_routes;
mod socket_io;
mod wake_socket;
mod worker_loop;
#[cfg_attr(not(feature = "xdp"), path = "xdp_absent.rs")]
mod xdp;

use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use pumice_config::ConfigError;
use pumice_gateway::{ConfigVersion, Controller};
use pumice_io::{SocketOptions, UdpSocket, WorkerSockets, bind_socket_group, read_clock};
use pumice_wire::Instant;
use tokio::sync::watch;

pub use cleanup::clean_up_host;
pub(crate) use control_loop::ControlLoop;
pub(crate) use event_loop::{EventLoop, ExitSender, LoopHandle, LoopProgress, RequestError};
use plain_routes::PlainRoutes;
pub(crate) use plain_routes::{check_plain_prefixes, list_transit_prefixes};
pub(crate) use socket_io::SocketCounters;
pub(crate) use worker_loop::WorkerLoop;

use crate::NodeError;
use crate::config::{NodeConfig, SharedKeys, convert_settings_error};
use crate::failover::Failover;
use crate::flow_log::{FlowLogWriter, Retention};
use crate::reload::ReloadQueue;
use crate::reports::TrafficTotals;
use crate::state_directory::{StateDirectory, check_retired_secret};

/// For each data socket. It queues about 160,000 small datagrams: a worker's share of a storm.
const DATA_BUFFER_BYTES: usize = 64 << 20;
/// A receive queue below this holds under 10,000 small datagrams, so a storm overflows it.
const MIN_ADVISED_QUEUE_BYTES: u32 = 8 << 20;

/// The XDP program's counters and gauges, each a family, a label and a value.
#[derive(Default)]
pub(crate) struct XdpSamples {
    /// Why the program cannot forward on some interface.
    pub(crate) failure: Option<String>,
    pub(crate) forwarded_count: u64,
    pub(crate) counters: Vec<(&'static str, &'static str, u64)>,
    pub(crate) gauges: Vec<(&'static str, &'static str, u64)>,
}

/// A worker's paths past the kernel's IP and UDP layers, which only a gateway with XDP has.
#[derive(Default)]
struct RawPaths {
    sender: Option<xdp::RawSender>,
    rings: Option<[xdp::ReceiveRing; 3]>,
    recoveries: Option<xdp::ProgramRecoveries>,
}

/// The threads of a gateway. They end when this is dropped.
pub(crate) struct Node {
    pub(crate) control: LoopHandle<ControlLoop>,
    pub(crate) holder_pages: answer_router::AnswerRouter<pumice_gateway::HolderPage>,
    pub(crate) trace_messages: answer_router::AnswerRouter<Vec<u8>>,
    pub(crate) workers: Vec<LoopHandle<WorkerLoop>>,
    pub(crate) flow_log_retention: Option<Retention>,
    /// Present if the gateway serves plain peers.
    pub(crate) plain_routes: Option<PlainRoutes>,
    pub(crate) failover: Failover,
    pub(crate) config_path: PathBuf,
    pub(crate) start_time: Instant,
    /// The configuration in force: the cluster's shared keys, and the file's other ones.
    pub(crate) config: watch::Sender<Arc<NodeConfig>>,
    /// That of the shared keys in `config`. The lock orders their updates.
    pub(crate) published_version: tokio::sync::Mutex<Option<ConfigVersion>>,
    pub(crate) state_directory: Option<StateDirectory>,
    pub(crate) traffic: Mutex<TrafficTotals>,
    pub(crate) reloads: ReloadQueue,
}

impl Node {
    /// Binds the sockets and starts the threads. Each sends its name to `exit_sender` when it ends.
    pub(crate) fn start(
        config: &NodeConfig,
        config_path: &Path,
        default_state_directory: Option<&Path>,
        exit_sender: &ExitSender,
    ) -> Result<Self, NodeError> {
        let settings = config.load_settings(config_path)?;
        let state_path = (config.state_directory.as_deref()).or(default_state_directory);
        if let Some(path) = state_path {
            check_retired_secret(path, &settings.keys)
                .map_err(|cause| ConfigError::for_key(config_path, "key_file", cause))?;
        }
        let bind_group = |key, address: SocketAddr| {
            bind_socket_group(address, config.workers, DATA_BUFFER_BYTES)
                .map_err(NodeError::for_bind(key, address))
        };
        let data_group = bind_group("listen", config.listen)?;
        let mut anycast_group = config
            .anycast
            .map(|address| bind_group("anycast", address))
            .transpose()?;
        for sockets in anycast_group
            .iter_mut()
            .flat_map(|group| &mut group.workers)
        {
            sockets.priority.allow_fragmentation()?;
        }
        let control_socket =
            UdpSocket::bind(config.get_control_address(), SocketOptions::default())
                .map_err(NodeError::for_bind("control", config.get_control_address()))?;
        warn_of_small_queue(&data_group.workers[0]);

        let (data_address, control_address) = (
            data_group.heartbeats.local_address(),
            control_socket.local_address(),
        );
        let mut gateway_config = config.build_gateway_config(data_address, control_address);
        let now = read_clock();
        let wall_clock = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        gateway_config.wall_clock_offset_micros =
            (wall_clock.as_micros() as u64).wrapping_sub(now.as_micros());
        let file_prefixes = Vec::from_iter(settings.iter_plain_prefixes());
        let mut controller = Controller::new(gateway_config, settings, rand::random(), now)
            .map_err(|error| convert_settings_error(config_path, error))?;
        tracing::info!(%data_address, %control_address, worker_count = config.workers, "gateway starting");
        let state_directory = state_path.map(|path| StateDirectory::open(path, &mut controller));
        let mut running_config = config.clone();
        running_config.set_shared_keys(SharedKeys::from(&controller.get_settings().shared));

        let mut worker_states: Vec<_> = (0..config.workers as u8)
            .map(|lane| controller.create_worker(lane, now))
            .collect();
        let mut xdp = (config.xdp.is_enabled())
            .then(|| {
                xdp::XdpPath::start(
                    config,
                    data_address,
                    &mut controller,
                    &mut worker_states,
                    exit_sender,
                )
            })
            .transpose()?;
        let flow_log_retention = (config.flow_log.as_ref())
            .map(|flow_log| Retention::start(flow_log, config.workers))
            .transpose()
            .map_err(|error| ConfigError::for_key(config_path, "flow_log.directory", error))?;
        let (anycast_sockets, anycast_steering) =
            (anycast_group.map(|group| (group.workers, group.steering))).unzip();
        let mut anycast_sockets = anycast_sockets.into_iter().flatten();
        let mut plain_queues = plain_device::open_plain_queues(config)
            .map_err(|error| ConfigError::for_key(config_path, "plain", error))?;
        let plain_routes = (config.plain.as_ref())
            .map(|plain| {
                check_plain_prefixes(Some(plain), file_prefixes.iter().copied())?;
                PlainRoutes::start(plain, list_transit_prefixes(&controller), exit_sender)
            })
            .transpose()
            .map_err(|error| ConfigError::for_key(config_path, "plain", error))?;
        let probe_queue = (plain_queues.first())
            .map(|queue| queue.as_fd().try_clone_to_owned())
            .transpose()?;
        let mut workers = Vec::new();
        for (index, (worker, data_sockets)) in worker_states
            .into_iter()
            .zip(data_group.workers)
            .enumerate()
        {
            let raw_paths = (xdp.as_mut().map(xdp::XdpPath::take_raw_paths)).unwrap_or_default();
            let mut worker_loop = WorkerLoop::new(
                worker,
                data_sockets,
                anycast_sockets.next(),
                raw_paths,
                config,
            );
            worker_loop.flow_log = (config.flow_log.as_ref().zip(flow_log_retention.clone())).map(
                |(flow_log, retention)| {
                    FlowLogWriter::new(flow_log, retention, &mut worker_loop.worker)
                },
            );
            worker_loop.plain_queue = plain_queues.pop();
            worker_loop.wake_socket = (config.wake_from_peer_address)
                .then(|| wake_socket::WakeSocket::open(config.listen))
                .transpose()
                .map_err(|error| {
                    let cause =
                        format!("cannot open a raw socket, which needs CAP_NET_RAW: {error}");
                    ConfigError::for_key(config_path, "wake_from_peer_address", cause)
                })?;
            workers.push(LoopHandle::spawn(
                format!("worker-{index}"),
                worker_loop,
                exit_sender,
            )?);
        }
        controller.restart_catch_up_timeout(read_clock());
        let control_loop = ControlLoop::new(
            controller,
            control_socket,
            data_group.heartbeats,
            Vec::from_iter([data_group.steering].into_iter().chain(anycast_steering)),
            xdp,
            &config.peers,
            now,
        );
        let holder_pages = control_loop.holder_pages.clone();
        let trace_messages = control_loop.trace_messages.clone();
        let control = LoopHandle::spawn("control".into(), control_loop, exit_sender)?;
        let threads =
            (workers.iter().map(LoopHandle::get_progress)).chain([control.get_progress()]);
        Ok(Self {
            failover: Failover::start(config, config_path, threads, probe_queue, exit_sender)?,
            control,
            holder_pages,
            trace_messages,
            workers,
            flow_log_retention,
            plain_routes,
            config_path: config_path.to_owned(),
            start_time: now,
            traffic: Mutex::default(),
            reloads: ReloadQueue::new(config.get_shared_keys()),
            config: watch::Sender::new(Arc::new(running_config)),
            published_version: Default::default(),
            state_directory,
        })
    }

    pub(crate) fn get_config(&self) -> Arc<NodeConfig> {
        self.config.borrow().clone()
    }

    /// What keeps the host from carrying the gateway's traffic, as a sentence.
    pub(crate) fn find_host_failure(&self) -> Option<String> {
        (self.find_routing_failure()).or_else(|| self.failover.get_failure())
    }

    /// The route or address that the host lacks, as a sentence.
    pub(crate) fn find_routing_failure(&self) -> Option<String> {
        if let Some(failure) = (self.plain_routes.as_ref()).and_then(|routes| routes.get_failure())
        {
            return Some(format!("plain peers cannot be served: {failure}"));
        }
        // A bound socket outlasts its address, but a new one cannot be bound. This needs no netlink socket.
        let mut address = self.get_config().anycast?;
        address.set_port(0);
        let (error, ip) = (std::net::UdpSocket::bind(address).err()?, address.ip());
        (error.kind() == std::io::ErrorKind::AddrNotAvailable)
            .then(|| format!("the anycast address {ip} is not assigned to this host"))
    }

    /// Runs `request` on every worker's thread, one worker after another.
    pub(crate) async fn call_workers<R: Send + 'static>(
        &self,
        request: impl FnOnce(&mut WorkerLoop) -> R + Clone + Send + 'static,
    ) -> Result<Vec<R>, RequestError> {
        let mut results = Vec::with_capacity(self.workers.len());
        for worker in &self.workers {
            results.push(worker.call(request.clone()).await?);
        }
        Ok(results)
    }
}

fn warn_of_small_queue(sockets: &WorkerSockets) {
    if let Ok(status) = sockets.outside.get_receive_queue_status()
        && status.capacity_bytes < MIN_ADVISED_QUEUE_BYTES
    {
        tracing::warn!(
            capacity_bytes = status.capacity_bytes,
            "small receive queues drop packets in a failover; set net.core.rmem_max to {DATA_BUFFER_BYTES}"
        );
    }
}
