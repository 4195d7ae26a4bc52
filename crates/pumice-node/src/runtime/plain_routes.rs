//! The thread that keeps the service and egress addresses routed to the plain device.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use pumice_io::tun::{Device, RoutingMonitor};
use pumice_io::{Waker, read_clock, wait_readable};
use tokio::sync::watch;

use super::event_loop::{EventLoop, ExitSender, LoopHandle, RequestError};
use super::plain_device::{list_plain_prefixes, update_plain_routes};
use crate::config::NodeConfig;

/// The least time between two checks. The forwarding settings are polled, and routes are read after a change.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// With a large routing table that keeps changing, the checks take this fraction of a core.
const CHECK_TIME_DIVISOR: u32 = 20;

/// The access to the thread.
pub(crate) struct PlainRoutes {
    thread: LoopHandle<RouteLoop>,
    failure: watch::Receiver<Option<String>>,
}

impl PlainRoutes {
    /// Sets the routes of `config`, which has a `[plain]` table, and starts the thread.
    pub(super) fn start(config: Arc<NodeConfig>, exit_sender: &ExitSender) -> io::Result<Self> {
        let monitor = RoutingMonitor::open()?;
        update_plain_routes(&config)?;
        let (sender, failure) = watch::channel(None);
        let state = RouteLoop {
            config,
            monitor,
            failure: sender,
        };
        let thread = LoopHandle::spawn("plain-routes".into(), state, exit_sender)?;
        Ok(Self { thread, failure })
    }

    /// Why the host does not pass plain peers' packets to the device, if it does not.
    pub(crate) fn get_failure(&self) -> Option<String> {
        self.failure.borrow().clone()
    }

    /// Sets the routes of `config`. After a failure, the thread keeps trying.
    pub(crate) async fn set_config(&self, config: Arc<NodeConfig>) -> Result<(), RequestError> {
        let apply_config = |state: &mut RouteLoop| {
            state.config = config;
            state.record_result(update_plain_routes(&state.config));
        };
        self.thread.call(apply_config).await
    }
}

struct RouteLoop {
    config: Arc<NodeConfig>,
    monitor: RoutingMonitor,
    failure: watch::Sender<Option<String>>,
}

impl RouteLoop {
    fn repair_routes(&self) -> io::Result<()> {
        let (prefixes, has_failed) = (
            list_plain_prefixes(&self.config)?,
            self.failure.borrow().is_some(),
        );
        let Some(plain) =
            (self.config.plain.as_ref()).filter(|_| self.monitor.take_changes() || has_failed)
        else {
            return Ok(());
        };
        let mut device = Device::find(&plain.device)?.ok_or(io::ErrorKind::NotFound)?;
        if !device.has_transit_routes(&prefixes)? {
            update_plain_routes(&self.config)?;
            tracing::warn!(
                device = plain.device,
                "restored the routes of the plain device"
            );
        }
        Ok(())
    }

    fn record_result(&self, result: io::Result<()>) {
        let failure = result.err().map(|error| error.to_string());
        if self.failure.send_replace(failure.clone()) != failure
            && let Some(error) = failure
        {
            tracing::error!(%error, "cannot update the routes of the plain device");
        }
    }
}

impl EventLoop for RouteLoop {
    fn run_turn(&mut self, waker: &Waker) -> io::Result<()> {
        let start = read_clock();
        self.record_result(self.repair_routes());
        let interval = ((read_clock() - start) * CHECK_TIME_DIVISOR).max(MIN_CHECK_INTERVAL);
        wait_readable([waker.as_fd()], Some(interval))?;
        waker.reset();
        Ok(())
    }
}
