//! The TUN agent of one group, on a thread of its own.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use pumice::AgentState;
use pumice_tun::{TunAgent, TunConfig, TunInstance, TunServices};
use pumice_wire::Tuple;

use super::routing::{format_device_name, install_routes};
use crate::settings::Settings;

type ReadinessCheck = Box<dyn Fn() -> bool + Send>;

pub fn build_instance(state_directory: &Path, group: u8) -> TunInstance {
    let device = format_device_name(group);
    TunInstance {
        state_file: Some(state_directory.join(format!("{device}.state"))),
        device,
    }
}

/// A handle to the state of one group's agent.
#[derive(Clone, Default)]
pub struct Tunnel(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// Present while the agent runs.
    handles: Option<(ReadinessCheck, TunServices)>,
    /// The sockets that were deleted while no agent ran.
    deleted_sockets: Vec<Tuple>,
}

impl Tunnel {
    pub fn is_ready(&self) -> bool {
        (self.lock_state().handles.as_ref()).is_some_and(|(is_ready, _)| is_ready())
    }

    /// Ends the TCP flows of `tuples` as soon as the agent runs.
    pub fn report_deleted_sockets(&self, tuples: Vec<Tuple>) {
        let state = &mut *self.lock_state();
        state.deleted_sockets.extend(tuples);
        if let Some((_, services)) = &state.handles {
            services.report_deleted_sockets(&std::mem::take(&mut state.deleted_sockets));
        }
    }

    /// Runs the agent until it fails, and calls `on_start` once it forwards. Nothing stops it, so the process's
    /// exit leaves its flows to the next one.
    pub fn run_agent(
        &self,
        settings: &Settings,
        group: u8,
        config: TunConfig,
        on_start: impl FnOnce(TunServices),
    ) -> anyhow::Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let result = runtime.block_on(async {
            let agent = TunAgent::start(config).await?;
            install_routes(settings, group)?;
            let read_status = agent.create_status_reader();
            let is_ready = move || {
                let (status, _) = read_status();
                status.state == AgentState::Ready && status.has_heard_gateway
            };
            self.lock_state().handles = Some((Box::new(is_ready), agent.get_services()));
            self.report_deleted_sockets(Vec::new());
            on_start(agent.get_services());
            let (_sender, stop_count) = tokio::sync::watch::channel(0);
            Ok(agent.run(stop_count).await?)
        });
        // The handles keep the device and the state file open.
        self.lock_state().handles = None;
        result
    }

    /// Like [`Self::run_agent`], but starts again after a failure. The credential of a new egress rule can reach
    /// the pod after its settings, and that must not stop the other groups.
    pub fn keep_agent_running(&self, settings: &Settings, group: u8, config: &TunConfig) -> ! {
        loop {
            if let Err(error) = self.run_agent(settings, group, config.clone(), drop) {
                tracing::warn!(group, "the agent of an egress rule has failed: {error:#}");
            }
            std::thread::sleep(Duration::from_secs(1));
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
