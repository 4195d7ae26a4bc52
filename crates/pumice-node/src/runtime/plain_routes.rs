//! The thread that keeps the service and egress addresses routed to the plain device.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use ipnet::IpNet;
use pumice_io::tun::{Device, RoutingMonitor};
use pumice_io::{Waker, read_clock, wait_readable};
use tokio::sync::watch;

use super::event_loop::{EventLoop, ExitSender, LoopHandle, RequestError};
use super::plain_device::{list_plain_prefixes, list_unchecked_prefixes};
use crate::config::NodeConfig;

/// The least time between two checks. The forwarding settings are polled, and routes are read after a change.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// With a large routing table that keeps changing, the checks take this fraction of a core.
const CHECK_TIME_DIVISOR: u32 = 20;

/// The access to the thread.
pub(crate) struct PlainRoutes {
    thread: LoopHandle<RouteLoop>,
    failure: watch::Receiver<Option<String>>,
    inherited_prefixes: watch::Sender<Option<Vec<IpNet>>>,
}

impl PlainRoutes {
    /// Sets the routes of `config`, which has a `[plain]` table, and starts the thread.
    pub(super) fn start(config: Arc<NodeConfig>, exit_sender: &ExitSender) -> io::Result<Self> {
        list_plain_prefixes(&config)?;
        let monitor = RoutingMonitor::open()?;
        let inherited_prefixes = watch::Sender::default();
        let (sender, failure) = watch::channel(None);
        let mut state = RouteLoop {
            config,
            monitor,
            failure: sender,
            inherited_prefixes: inherited_prefixes.subscribe(),
        };
        state.update_routes()?;
        let thread = LoopHandle::spawn("plain-routes".into(), state, exit_sender)?;
        Ok(Self {
            thread,
            failure,
            inherited_prefixes,
        })
    }

    /// Routes `prefixes`, if present, instead of those of the file, since the gateway keeps former values.
    pub(crate) fn set_inherited_prefixes(&self, prefixes: Option<Vec<IpNet>>) {
        if *self.inherited_prefixes.borrow() != prefixes {
            self.inherited_prefixes.send_replace(prefixes);
        }
    }

    /// Why the host does not pass plain peers' packets to the device, if it does not.
    pub(crate) fn get_failure(&self) -> Option<String> {
        self.failure.borrow().clone()
    }

    /// Sets the routes of `config`. After a failure, the thread keeps trying.
    pub(crate) async fn set_config(&self, config: Arc<NodeConfig>) -> Result<(), RequestError> {
        self.set_inherited_prefixes(None);
        let apply_config = |state: &mut RouteLoop| {
            state.config = config;
            let result = state.update_routes();
            state.record_result(result);
        };
        self.thread.call(apply_config).await
    }
}

struct RouteLoop {
    config: Arc<NodeConfig>,
    monitor: RoutingMonitor,
    failure: watch::Sender<Option<String>>,
    inherited_prefixes: watch::Receiver<Option<Vec<IpNet>>>,
}

impl RouteLoop {
    /// Calls `change` with the device, its name and the prefixes in force.
    fn change_routes<T>(
        &mut self,
        change: fn(&mut Device, &str, &[IpNet]) -> io::Result<T>,
    ) -> io::Result<T> {
        let prefixes = (self.inherited_prefixes.borrow_and_update().clone())
            .unwrap_or_else(|| list_unchecked_prefixes(&self.config));
        let plain = self.config.plain.as_ref().ok_or(io::ErrorKind::NotFound)?;
        let mut device = Device::find(&plain.device)?.ok_or(io::ErrorKind::NotFound)?;
        change(&mut device, &plain.device, &prefixes)
    }

    fn update_routes(&mut self) -> io::Result<()> {
        self.change_routes(Device::set_transit_routes)
    }

    fn repair_routes(&mut self) -> io::Result<()> {
        if self.inherited_prefixes.has_changed().unwrap_or(false) {
            return self.update_routes();
        }
        if (self.monitor.take_changes() || self.failure.borrow().is_some())
            && self.change_routes(Device::repair_transit_routes)?
        {
            tracing::warn!("restored the routes and rules of the plain device");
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
        // A host setting that fails one prefix must not stop the repair of the others' routes.
        let result = self.repair_routes();
        self.record_result(list_plain_prefixes(&self.config).and(result));
        let interval = ((read_clock() - start) * CHECK_TIME_DIVISOR).max(MIN_CHECK_INTERVAL);
        wait_readable([waker.as_fd()], Some(interval))?;
        waker.reset();
        Ok(())
    }
}
