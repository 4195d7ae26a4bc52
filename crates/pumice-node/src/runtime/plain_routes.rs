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
use super::plain_device::{
    list_plain_prefixes, list_unchecked_prefixes, update_bypass_routes, update_plain_routes,
};
use crate::config::NodeConfig;

/// The least time between two checks. The forwarding settings are polled, and routes are read after a change.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// With a large routing table that keeps changing, the checks take this fraction of a core.
const CHECK_TIME_DIVISOR: u32 = 20;

/// The addresses in force, while they differ from those of the file.
#[derive(Clone, PartialEq)]
pub(super) struct InheritedAddresses {
    pub prefixes: Vec<IpNet>,
    pub service_ips: Vec<std::net::IpAddr>,
}

/// The access to the thread.
pub(crate) struct PlainRoutes {
    thread: LoopHandle<RouteLoop>,
    failure: watch::Receiver<Option<String>>,
    inherited_prefixes: watch::Sender<Option<InheritedAddresses>>,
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
            bypass_failure: None,
        };
        state.update_routes()?;
        let thread = LoopHandle::spawn("plain-routes".into(), state, exit_sender)?;
        Ok(Self {
            thread,
            failure,
            inherited_prefixes,
        })
    }

    /// Routes `prefixes` and the IP addresses of their services, if present, instead of those of the file, since the gateway keeps former values.
    pub(crate) fn set_inherited_prefixes(
        &self,
        prefixes: Option<(Vec<IpNet>, Vec<std::net::IpAddr>)>,
    ) {
        let prefixes = prefixes.map(|(prefixes, service_ips)| InheritedAddresses {
            prefixes,
            service_ips,
        });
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
    inherited_prefixes: watch::Receiver<Option<InheritedAddresses>>,
    /// As last logged.
    bypass_failure: Option<String>,
}

impl RouteLoop {
    fn update_routes(&mut self) -> io::Result<()> {
        let inherited_prefixes = self.inherited_prefixes.borrow_and_update().clone();
        self.update_bypass();
        update_plain_routes(
            &self.config,
            inherited_prefixes.map(|inherited| inherited.prefixes),
        )
    }

    /// A failure affects few flows, and would be the same at every gateway, so the gateway stays ready.
    fn update_bypass(&mut self) {
        let inherited_prefixes = self.inherited_prefixes.borrow().clone();
        let result = update_bypass_routes(&self.config, inherited_prefixes.as_ref());
        let failure = result.err().map(|error| error.to_string());
        if let Some(error) = failure.as_ref().filter(|_| failure != self.bypass_failure) {
            tracing::warn!(%error, "cannot route egress flows to the IP addresses of services");
        }
        self.bypass_failure = failure;
    }

    fn repair_routes(&mut self) -> io::Result<()> {
        if self.inherited_prefixes.has_changed().unwrap_or(false) {
            return self.update_routes();
        }
        let own_prefixes = list_unchecked_prefixes(&self.config);
        let prefixes = (self.inherited_prefixes.borrow().clone())
            .map_or(own_prefixes, |inherited| inherited.prefixes);
        let (config, has_failed) = (Arc::clone(&self.config), self.failure.borrow().is_some());
        let Some(plain) =
            (config.plain.as_ref()).filter(|_| self.monitor.take_changes() || has_failed)
        else {
            return Ok(());
        };
        self.update_bypass();
        let mut device = Device::find(&plain.device)?.ok_or(io::ErrorKind::NotFound)?;
        if !device.has_transit_routes(&prefixes)? {
            self.update_routes()?;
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
        // A host setting that fails one prefix must not stop the repair of the others' routes.
        let result = self.repair_routes();
        self.record_result(list_plain_prefixes(&self.config).and(result));
        let interval = ((read_clock() - start) * CHECK_TIME_DIVISOR).max(MIN_CHECK_INTERVAL);
        wait_readable([waker.as_fd()], Some(interval))?;
        waker.reset();
        Ok(())
    }
}
