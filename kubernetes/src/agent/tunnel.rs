//! The TUN agent of one group, on a thread of its own.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use pumice::AgentState;
use pumice_tun::{TunAgent, TunConfig, TunInstance, TunServices};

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
pub struct Tunnel(Arc<Mutex<Option<ReadinessCheck>>>);

impl Tunnel {
    pub fn is_ready(&self) -> bool {
        (self.0.lock()).is_ok_and(|check| check.as_ref().is_some_and(|is_ready| is_ready()))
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
            self.set_check(Some(Box::new(move || {
                let (status, _) = read_status();
                status.state == AgentState::Ready && status.has_heard_gateway
            })));
            on_start(agent.get_services());
            let (_sender, stop_count) = tokio::sync::watch::channel(0);
            Ok(agent.run(stop_count).await?)
        });
        // The check keeps the device and the state file open.
        self.set_check(None);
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

    fn set_check(&self, check: Option<ReadinessCheck>) {
        if let Ok(mut slot) = self.0.lock() {
            *slot = check;
        }
    }
}
