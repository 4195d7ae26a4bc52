//! The agent on a TUN device, which carries the connections of the kernel's own TCP.
//!
//! Programs use ordinary sockets. The device, its routes and a state file outlive the process, so
//! killing and restarting it breaks no flow. `docs/agent.md` is the user's guide.

mod bridge;
mod coalescer;
mod config;
mod connection;
mod data_path;
mod dry_run;
mod error;
mod queries;
mod records;
mod setup;
mod state_file;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use pumice_agent::AgentState;
use pumice_io::read_clock;
use pumice_io::tun::SocketDiagnostics;
use tokio::sync::watch;
use tokio::task::JoinSet;

pub use self::bridge::TunCounters;
pub use self::config::{TunConfig, TunInstance, TunListener};
use self::data_path::{DataPath, Output};
#[doc(hidden)]
pub use self::dry_run::restore_without_device;
pub use self::error::TunError;
pub use self::queries::{ClientInfo, TunStatus};
use self::records::{ClusterRecord, MAX_SAVED_GATEWAYS};
pub use self::setup::remove_instance;
use pumice::underlay::{Resolver, Underlay};

/// The period of socket checks, health updates and saving the gateway list.
const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// Sockets are checked in batches of this length, so that the lock is held briefly.
const CHECK_BATCH_LENGTH: usize = 256;
/// Time for the resets and the goodbye, with its repetitions.
const DEPARTURE_DURATION: Duration = Duration::from_millis(300);

/// A running agent. Dropping it leaves the device and the state file for a successor.
pub struct TunAgent {
    config: TunConfig,
    path: Arc<DataPath>,
    threads: Vec<JoinHandle<io::Result<()>>>,
    /// Aborted on drop.
    _tasks: JoinSet<()>,
    diagnostics: SocketDiagnostics,
    output: Output,
    saved_cluster: ClusterRecord,
    /// For each listener, its health if it has a check, and its current weight.
    listener_states: Vec<(Option<watch::Receiver<bool>>, Option<u16>)>,
    is_draining: bool,
    has_been_ready: bool,
}

impl TunAgent {
    /// Sets up the device, continues the flows of the state file and starts forwarding. It needs
    /// `CAP_NET_ADMIN`, and a tokio runtime with I/O and time.
    pub async fn start(config: TunConfig) -> Result<Self, TunError> {
        let instance = &config.instance;
        let addresses = config.get_inner_addresses()?;
        let (state_file, old_device) = setup::claim_instance(instance).await?;
        setup::check_addresses(&addresses, old_device.as_ref())?;
        let kernel_id = setup::read_kernel_id()?;
        let saved = (state_file.read_identity()).filter(|saved| saved.kernel_id == kernel_id);
        let mut endpoint = config.endpoint.clone();
        if let Some(address) = saved.map(|saved| saved.underlay_address)
            && endpoint
                .bind
                .is_none_or(|bind| bind == SocketAddr::new(address.ip(), 0))
        {
            endpoint.bind = Some(address);
        }
        let Underlay {
            socket,
            agent_config,
            resolver,
        } = Underlay::open(&endpoint).await?;
        config.validate_settings(&agent_config, &addresses)?;
        let underlay = socket.local_address();
        let mut bridge = setup::create_bridge(
            &config,
            agent_config,
            state_file,
            saved,
            underlay,
            addresses.clone(),
        )?;

        let opened =
            setup::open_device(&config, &addresses).and_then(|(queues, mut diagnostics)| {
                let tuples = diagnostics.list_sockets();
                let tuples =
                    tuples.map_err(TunError::describe("list TCP sockets with sock_diag"))?;
                bridge.reset_orphaned_sockets(read_clock(), tuples);
                Ok((
                    queues,
                    diagnostics,
                    queries::bind_query_socket(&instance.get_socket_path())?,
                ))
            });
        let (queues, diagnostics, query_socket) = opened.inspect_err(|_| {
            if old_device.is_none() {
                // The first error is the one to report.
                let _ = setup::delete_device(instance);
            }
        })?;
        let TunCounters {
            restored_flows,
            lost_slots,
            orphaned_sockets,
            ..
        } = bridge.counters;
        tracing::info!(
            device = instance.device, ?addresses, %underlay, restored_flows, lost_slots, orphaned_sockets,
            "the agent has started"
        );

        let path = DataPath::new(bridge, socket, queues, endpoint.create_busy_poll())
            .map_err(TunError::describe("create an eventfd"))?;
        let local_addresses = (config.listeners.iter()).flat_map(|listener| {
            addresses
                .iter()
                .map(|ip| SocketAddr::new(*ip, listener.port))
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(queries::serve_queries(
            query_socket,
            path.clone(),
            local_addresses.collect(),
        ));
        tasks.spawn(follow_seeds(resolver, path.clone()));
        let start_check = |listener: &TunListener| {
            (
                listener.health_check.clone().map(|check| check.spawn()),
                None,
            )
        };
        Ok(Self {
            threads: path
                .spawn_threads()
                .map_err(TunError::describe("start a thread"))?,
            listener_states: config.listeners.iter().map(start_check).collect(),
            config,
            path,
            _tasks: tasks,
            diagnostics,
            output: Output::default(),
            saved_cluster: ClusterRecord::default(),
            is_draining: false,
            has_been_ready: false,
        })
    }

    /// Runs until `stop_count` is 1 and the flows have drained, or until it is 2. Then it resets
    /// the remaining flows, says goodbye, and removes the device and the state file. It does the
    /// same when it is fenced or revoked, but after any other error it leaves them in place.
    pub async fn run(mut self, stop_count: watch::Receiver<u8>) -> Result<(), TunError> {
        let mut drain_deadline = None;
        let result = loop {
            self.run_tick().await?;
            let status = self.path.bridge.lock().agent.get_status();
            match status.state {
                AgentState::Fenced => break Err(TunError::Fenced),
                AgentState::Revoked => break Err(TunError::Revoked),
                AgentState::Ready if !std::mem::replace(&mut self.has_been_ready, true) => {
                    tracing::info!("the agent is ready");
                }
                _ => {}
            }
            let (stop_count, now) = (*stop_count.borrow(), read_clock());
            if stop_count > 0 {
                let deadline = *drain_deadline.get_or_insert_with(|| {
                    tracing::info!(flows = status.active_flow_count, "draining");
                    self.path.bridge.lock().expedite_checks(now);
                    now + self.config.drain_timeout
                });
                self.is_draining = true;
                if stop_count > 1 || status.active_flow_count == 0 || deadline <= now {
                    break Ok(());
                }
            }
        };
        let deletion = self.path.update_bridge(&mut self.output, |bridge, now, _| {
            // No successor may continue an incarnation that has said goodbye.
            let deletion = bridge.state_file.delete();
            bridge.agent.leave(now);
            deletion
        });
        let deadline = read_clock() + DEPARTURE_DURATION;
        while read_clock() < deadline {
            self.run_tick().await?;
        }
        self.join_threads()?;
        setup::delete_device(&self.config.instance)?;
        deletion.map_err(TunError::describe("delete the state file"))?;
        result
    }

    async fn run_tick(&mut self) -> Result<(), TunError> {
        tokio::time::sleep(TICK_INTERVAL).await;
        if self.threads.iter().any(JoinHandle::is_finished) {
            self.join_threads()?;
        }
        self.update_weights();
        self.save_cluster();
        self.check_sockets()
            .map_err(TunError::describe("query TCP sockets with sock_diag"))
    }

    fn join_threads(&mut self) -> Result<(), TunError> {
        self.path.stop_threads();
        for thread in self.threads.drain(..) {
            let result = thread
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            result.map_err(TunError::describe("forward packets"))?;
        }
        Ok(())
    }

    fn update_weights(&mut self) {
        for (listener, (health, current)) in
            self.config.listeners.iter().zip(&mut self.listener_states)
        {
            let is_open =
                !self.is_draining && health.as_ref().is_none_or(|health| *health.borrow());
            let weight = if is_open { listener.weight } else { 0 };
            if current.replace(weight) != Some(weight) {
                let address = setup::get_listener_address(listener.port);
                self.path.update_bridge(&mut self.output, |bridge, now, _| {
                    bridge.agent.set_weight(now, address, weight);
                });
            }
        }
    }

    fn save_cluster(&mut self) {
        let mut bridge = self.path.bridge.lock();
        let cluster = ClusterRecord {
            counter: bridge.agent.get_counter(),
            gateways: bridge
                .agent
                .iter_gateways()
                .take(MAX_SAVED_GATEWAYS)
                .collect(),
        };
        if cluster != self.saved_cluster && !cluster.gateways.is_empty() {
            match bridge.state_file.write_cluster(&cluster) {
                Ok(()) => self.saved_cluster = cluster,
                Err(error) => bridge.count_state_file_error(&error),
            }
        }
    }

    /// Asks the kernel about every socket whose check is due.
    fn check_sockets(&mut self) -> io::Result<()> {
        let start_time = read_clock();
        loop {
            let (ids, tuples) =
                (self.path.bridge.lock()).take_due_checks(start_time, CHECK_BATCH_LENGTH);
            if ids.is_empty() {
                return Ok(());
            }
            let results = self.diagnostics.find_sockets(&tuples)?;
            self.path
                .update_bridge(&mut self.output, |bridge, now, packets| {
                    for (id, state) in ids.into_iter().zip(results) {
                        bridge.handle_check_result(now, id, state, packets);
                    }
                });
        }
    }
}

impl Drop for TunAgent {
    fn drop(&mut self) {
        self.path.stop_threads();
        // The reason for the drop is the error that matters.
        self.threads
            .drain(..)
            .for_each(|thread| drop(thread.join()));
    }
}

async fn follow_seeds(mut resolver: Resolver, path: Arc<DataPath>) {
    loop {
        let seeds = resolver.wait_for_change().await;
        path.update_bridge(&mut Output::default(), |bridge, now, _| {
            bridge.agent.set_seeds(now, &seeds)
        });
    }
}
