//! Routes that end with this process. Their device is never read, so it discards what they match.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use pumice_io::read_clock;
use pumice_io::tun::{DeviceRoute, RoutingMonitor, TransientDevice, find_missing_permission};
use pumice_wire::Instant;

/// The least time between two attempts to restore routes that another program has deleted.
const REPAIR_INTERVAL: Duration = Duration::from_secs(1);
/// Any other route for the same prefix is preferred.
pub(super) const DISCARD_METRIC: u32 = i32::MAX as u32;

pub(super) struct RouteSet {
    device: TransientDevice,
    monitor: RoutingMonitor,
    routes: BTreeSet<DeviceRoute>,
    next_repair_time: Instant,
    failure: Option<String>,
}

impl RouteSet {
    pub fn create() -> io::Result<Self> {
        Ok(Self {
            device: create_device()?,
            monitor: RoutingMonitor::open()?,
            routes: BTreeSet::new(),
            next_repair_time: Instant::ZERO,
            failure: None,
        })
    }

    /// Adds before it deletes, so that a prefix whose metric changes always has a route.
    pub fn replace_routes(&mut self, routes: BTreeSet<DeviceRoute>) {
        let old_routes = std::mem::replace(&mut self.routes, routes);
        let failure = add_routes(&mut self.device, self.routes.difference(&old_routes));
        self.failure = failure.or(self.failure.take());
        for &route in old_routes.difference(&self.routes) {
            if let Err(error) = self.device.delete_route(route) {
                tracing::error!(?route, %error, "cannot delete a route");
            }
        }
    }

    /// Restores the device and its routes, if the host's routing has changed and a repair is due.
    pub fn repair_routes(&mut self) -> io::Result<()> {
        if read_clock() < self.next_repair_time {
            return Ok(());
        }
        self.next_repair_time = read_clock() + REPAIR_INTERVAL;
        if self.monitor.take_changes() || self.failure.is_some() {
            if self.device.set_up().is_err() {
                self.device = create_device()?;
            }
            self.failure = add_routes(&mut self.device, self.routes.iter());
        }
        Ok(())
    }

    /// The reason why a route is missing, if one is.
    pub fn get_failure(&self) -> Option<&str> {
        self.failure.as_deref()
    }
}

impl Drop for RouteSet {
    /// Linux reports no IPv4 route that ends with its device, and FRR 8.4 would go on announcing it.
    fn drop(&mut self) {
        self.replace_routes(BTreeSet::new());
    }
}

fn create_device() -> io::Result<TransientDevice> {
    TransientDevice::create("pumice-route").map_err(|error| {
        io::Error::other(format!(
            "cannot create a TUN device, which needs {}: {error}",
            find_missing_permission()
        ))
    })
}

/// Continues after a failure, since a host without IPv6 must still get its IPv4 routes.
fn add_routes<'a>(
    device: &mut TransientDevice,
    routes: impl Iterator<Item = &'a DeviceRoute>,
) -> Option<String> {
    let mut failure = None;
    for &route in routes {
        if let Err(error) = device.add_route(route) {
            failure = Some(format!(
                "{} in table {}: {error}",
                route.prefix, route.table
            ));
        }
    }
    failure
}
