//! The life of a gateway process: start, serve, drain and exit.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use pumice_gateway::Event;
use pumice_gateway::UnreadyCause;
use pumice_io::read_clock;
use pumice_wire::GatewayState;
use sd_notify::NotifyState;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::NodeError;
use crate::admin::AdminServer;
use crate::cluster_config::follow_config;
use crate::config::NodeConfig;
use crate::failover::run_failover;
use crate::flow_log::FlowLogWriter;
use crate::monitor::run_monitor;
use crate::reload::reload_files;
use crate::runtime::{ControlLoop, Node, RequestError, WorkerLoop};
use crate::state_directory::{save_config_changes, save_stop};

const READY_POLL_INTERVAL: Duration = Duration::from_millis(20);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long the exit waits for the last writes of a slow flow log.
const FLOW_LOG_CLOSE_TIMEOUT: Duration = Duration::from_secs(10);
const EVICTION_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long the exit waits for a save or a reload, whose disk may hang.
const FILE_OPERATION_TIMEOUT: Duration = Duration::from_secs(1);
/// The events that show that an endpoint still uses this gateway.
const TRAFFIC_EVENTS: [Event; 7] = [
    Event::ConnectionlessForwarded,
    Event::ConnectionlessRelayed,
    Event::PacketForwarded,
    Event::CacheMiss,
    Event::SynForwarded,
    Event::AcceptForwarded,
    Event::ListWatchAnswered,
];

/// Runs the gateway that the file at `config_path` describes. `default_state_directory` applies if that has no
/// `state_directory`.
///
/// SIGHUP closes the flow log's files and reloads the configuration.
/// SIGTERM or SIGINT starts a drain. The function returns `Ok` when traffic
/// has moved away, when `drain_timeout` has passed, or at a second signal. An eviction starts a drain
/// too, which ends with [`NodeError::Evicted`].
pub fn run_gateway(
    config_path: &Path,
    default_state_directory: Option<&Path>,
) -> Result<(), NodeError> {
    let config = NodeConfig::load(config_path)?;
    let admin_tokens = config.load_admin_tokens()?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let result = runtime.block_on(async {
        let mut stop_signals = StopSignals::register()?;
        let hangups = signal(SignalKind::hangup())?;
        let (exit_sender, mut exits) = mpsc::unbounded_channel();
        let node = Arc::new(Node::start(
            &config,
            config_path,
            default_state_directory,
            &exit_sender,
        )?);
        let _admin_server = match &config.admin {
            Some(address) => Some(
                AdminServer::start(address, admin_tokens, node.clone())
                    .await
                    .map_err(NodeError::for_bind("admin", address))?,
            ),
            None => None,
        };
        tokio::spawn(follow_config(node.clone()));
        tokio::spawn(save_config_changes(node.clone()));
        tokio::spawn(reload_on_signal(node.clone(), hangups));
        tokio::spawn(run_failover(node.clone()));
        tokio::spawn(crate::admin::answer_trace_requests(node.clone()));
        tokio::spawn(notify_when_ready(node.clone()));
        tokio::select! {
            Some(thread_name) = exits.recv() => Err(NodeError::ThreadFailed(thread_name)),
            Err(error) = run_monitor(&node) => Err(NodeError::ThreadFailed(error.thread_name)),
            result = drain_on_request(&node, &mut stop_signals) => {
                result.map_err(|error| NodeError::ThreadFailed(error.thread_name))?
            }
        }
    });
    runtime.shutdown_timeout(FILE_OPERATION_TIMEOUT);
    result
}

struct StopSignals {
    terminate: Signal,
    interrupt: Signal,
}

impl StopSignals {
    fn register() -> io::Result<Self> {
        Ok(Self {
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
        })
    }

    async fn wait_for_signal(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}

async fn reload_on_signal(node: Arc<Node>, mut hangups: Signal) {
    while hangups.recv().await.is_some() {
        let close_file =
            |state: &mut WorkerLoop| state.flow_log.as_mut().map(FlowLogWriter::close_file);
        // A worker that has ended stops the gateway.
        let _ = node.call_workers(close_file).await;
        // The result is logged and counted.
        let _ = reload_files(node.clone()).await;
    }
}

/// Why a gateway whose state is ready does not report that.
pub(crate) const NO_CONTACT: &str = "it hears no peer and no inside endpoint";

/// A rolling restart under systemd then moves on only after this gateway takes flows.
async fn notify_when_ready(node: Arc<Node>) -> Result<(), RequestError> {
    let mut reported_cause = None;
    while let Some(cause) = find_unready_cause(&node).await? {
        if reported_cause.as_ref() != Some(&cause) {
            tracing::info!(cause, "the start has not completed");
        }
        reported_cause = Some(cause);
        sleep(READY_POLL_INTERVAL).await;
    }
    notify_service_manager(NotifyState::Ready);
    Ok(())
}

/// A gateway whose link is down is [`GatewayState::Ready`] too, once it has waited for its peers.
async fn find_unready_cause(node: &Node) -> Result<Option<String>, RequestError> {
    let config = node.get_config();
    let cause = node.control.call(move |control| {
        let controller = &control.controller;
        let own_address = controller.get_info().control_address;
        let has_peers = config.peers.iter().any(|&peer| peer != own_address);
        // Endpoints may start only after the gateways, of which one may be down.
        let is_new_cluster = !controller.knows_endpoint() && !controller.hears_nothing();
        match controller.get_unready_cause() {
            Some(UnreadyCause::Isolated) if is_new_cluster => None,
            Some(cause) => Some(cause.to_string()),
            None if controller.get_state() != GatewayState::Ready => Some("not ready".into()),
            None => (has_peers && !is_new_cluster && controller.is_last_resort())
                .then(|| NO_CONTACT.into()),
        }
    });
    Ok(cause.await?.or_else(|| node.find_host_failure()))
}

/// Does nothing unless `NOTIFY_SOCKET` is set.
fn notify_service_manager(state: NotifyState<'_>) {
    if let Err(error) = sd_notify::notify(&[state]) {
        tracing::warn!(%error, "cannot notify the service manager");
    }
}

async fn wait_until_evicted(node: &Node) -> Result<(), RequestError> {
    while !(node.control.call(|control| control.controller.is_evicted())).await? {
        sleep(EVICTION_POLL_INTERVAL).await;
    }
    Ok(())
}

/// Drains after a signal or an eviction, and returns the result of the process.
async fn drain_on_request(
    node: &Node,
    stop_signals: &mut StopSignals,
) -> Result<Result<(), NodeError>, RequestError> {
    let exit_result = tokio::select! {
        () = stop_signals.wait_for_signal() => Ok(()),
        result = wait_until_evicted(node) => result.map(|()| Err(NodeError::Evicted))?,
    };
    notify_service_manager(NotifyState::Stopping);
    let drain_timeout = node.get_config().drain_timeout.0;
    tracing::info!(
        ?drain_timeout,
        "draining; a second signal stops the gateway at once"
    );
    node.control
        .call(|control| control.controller.start_drain(read_clock()))
        .await?;
    let drain = async {
        let reason = match timeout(drain_timeout, wait_until_quiet(node)).await {
            Ok(result) => result.map(|()| "traffic has moved")?,
            Err(_) => "drain_timeout has passed",
        };
        // After a timeout, the remaining records are lost as in a kill.
        (timeout(FLOW_LOG_CLOSE_TIMEOUT, close_flow_log(node)).await).unwrap_or(Ok(()))?;
        Ok::<_, RequestError>(reason)
    };
    let reason = tokio::select! {
        result = drain => result?,
        () = stop_signals.wait_for_signal() => "second signal",
    };
    (timeout(FILE_OPERATION_TIMEOUT, save_stop(node)).await).unwrap_or(Ok(()))?;
    node.control.call(ControlLoop::leave_cluster).await?;
    tracing::info!(reason, "gateway stopped");
    Ok(exit_result)
}

/// Returns once no worker has records that wait for a background write.
async fn close_flow_log(node: &Node) -> Result<(), RequestError> {
    let close_writer =
        |state: &mut WorkerLoop| (state.flow_log.as_mut()).is_some_and(FlowLogWriter::close);
    while node.call_workers(close_writer).await?.contains(&true) {
        sleep(DRAIN_POLL_INTERVAL).await;
    }
    Ok(())
}

async fn wait_until_quiet(node: &Node) -> Result<(), RequestError> {
    let (mut previous_counts, mut quiet_time) = (None, Duration::ZERO);
    while quiet_time < node.get_config().drain_quiet_period.0 {
        sleep(DRAIN_POLL_INTERVAL).await;
        let counts = node
            .call_workers(|state| {
                TRAFFIC_EVENTS.map(|event| state.worker.get_counters().get_event(event))
            })
            .await?;
        let xdp_count = node
            .control
            .call(|control| control.read_xdp_samples().forwarded_count);
        let counts = Some((counts, xdp_count.await?));
        quiet_time = if counts == previous_counts {
            quiet_time + DRAIN_POLL_INTERVAL
        } else {
            Duration::ZERO
        };
        previous_counts = counts;
    }
    Ok(())
}
