//! The thread that keeps the service and egress addresses routed to the plain device.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use ipnet::IpNet;
use pumice_io::tun::{Device, RoutingMonitor, TransitPrefixes, list_host_addresses};
use pumice_io::{Waker, read_clock, wait_readable};
use tokio::sync::watch;

use super::event_loop::{EventLoop, ExitSender, LoopHandle, RequestError};
use crate::config::PlainConfig;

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
    /// Routes `prefixes` to the device, and starts the thread.
    pub(super) fn start(
        config: &PlainConfig,
        prefixes: TransitPrefixes,
        exit_sender: &ExitSender,
    ) -> io::Result<Self> {
        let (sender, failure) = watch::channel(None);
        let mut state = RouteLoop {
            config: config.clone(),
            prefixes,
            monitor: RoutingMonitor::open()?,
            failure: sender,
        };
        state.update_routes()?;
        let thread = LoopHandle::spawn("plain-routes".into(), state, exit_sender)?;
        Ok(Self { thread, failure })
    }

    /// Why the host does not pass plain peers' packets to the device, if it does not.
    pub(crate) fn get_failure(&self) -> Option<String> {
        self.failure.borrow().clone()
    }

    /// Routes `prefixes` instead of the former ones. After a failure, the thread keeps trying.
    pub(crate) async fn set_prefixes(&self, prefixes: TransitPrefixes) -> Result<(), RequestError> {
        let apply_prefixes = |state: &mut RouteLoop| {
            if state.prefixes != prefixes {
                state.prefixes = prefixes;
                let result = state.update_routes();
                state.record_result(result);
            }
        };
        self.thread.call(apply_prefixes).await
    }
}

/// The prefixes of the configuration that `controller` has in force.
pub(crate) fn list_transit_prefixes(controller: &pumice_gateway::Controller) -> TransitPrefixes {
    TransitPrefixes {
        all: controller.inspect().iter_plain_prefixes().collect(),
        with_udp: controller.inspect().iter_udp_prefixes().collect(),
    }
}

/// Checks that this host's kernel would forward `prefixes` to the device of `config`, if there is one.
pub(crate) fn check_plain_prefixes(
    config: Option<&PlainConfig>,
    prefixes: impl Iterator<Item = IpNet> + Clone,
) -> io::Result<()> {
    let Some(config) = config else {
        return Ok(());
    };
    check_host_settings(config, prefixes.clone())?;
    // Only the flows of that one address fail, so this does not demote a gateway that already runs.
    for subnet in list_host_addresses()?.iter().map(|own| own.prefix) {
        let ip = subnet.broadcast();
        let has_broadcast = ip.is_ipv4() && subnet.prefix_len() < 31;
        if has_broadcast && prefixes.clone().any(|prefix| prefix.contains(&ip)) {
            return Err(io::Error::other(format!(
                "{ip} is the broadcast address of this host's subnet {}, so the kernel would not forward its packets",
                subnet.trunc()
            )));
        }
    }
    Ok(())
}

/// Checks that no address of this host is in `prefixes`, and that the host forwards their IP versions.
fn check_host_settings(
    PlainConfig { device, .. }: &PlainConfig,
    prefixes: impl Iterator<Item = IpNet> + Clone,
) -> io::Result<()> {
    for address in list_host_addresses()? {
        let ip = address.prefix.addr();
        if prefixes.clone().any(|prefix| prefix.contains(&ip)) {
            return Err(io::Error::other(format!(
                "{ip} is an address of this host, whose kernel would reset its connections; route it here without assigning it"
            )));
        }
    }
    // The name of a device may contain a dot.
    let disable_ipv6 = format!("net/ipv6/conf/{device}/disable_ipv6");
    for (is_ipv4, key, must_be_zero) in [
        (false, disable_ipv6.as_str(), true),
        (true, "net.ipv4.ip_forward", false),
        (false, "net.ipv6.conf.all.forwarding", false),
    ] {
        let path = match key.contains('/') {
            true => format!("/proc/sys/{key}"),
            false => format!("/proc/sys/{}", key.replace('.', "/")),
        };
        if let Some(prefix) = (prefixes.clone()).find(|prefix| prefix.addr().is_ipv4() == is_ipv4)
            && std::fs::read(path).is_ok_and(|value| (value == b"0\n") != must_be_zero)
        {
            let value = u8::from(!must_be_zero);
            return Err(io::Error::other(format!(
                "{prefix} needs `sysctl {key}={value}`"
            )));
        }
    }
    Ok(())
}

struct RouteLoop {
    config: PlainConfig,
    prefixes: TransitPrefixes,
    monitor: RoutingMonitor,
    failure: watch::Sender<Option<String>>,
}

impl RouteLoop {
    /// Calls `change` with the device, its name and the prefixes in force.
    fn change_routes<T>(
        &mut self,
        change: fn(&mut Device, &str, &TransitPrefixes) -> io::Result<T>,
    ) -> io::Result<T> {
        let mut device = Device::find(&self.config.device)?.ok_or(io::ErrorKind::NotFound)?;
        change(&mut device, &self.config.device, &self.prefixes)
    }

    fn update_routes(&mut self) -> io::Result<()> {
        self.change_routes(Device::set_transit_routes)
    }

    fn repair_routes(&mut self) -> io::Result<()> {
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
        let host_result = check_host_settings(&self.config, self.prefixes.all.iter().copied());
        self.record_result(host_result.and(result));
        let interval = ((read_clock() - start) * CHECK_TIME_DIVISOR).max(MIN_CHECK_INTERVAL);
        wait_readable([waker.as_fd()], Some(interval))?;
        waker.reset();
        Ok(())
    }
}
