//! The thread that looks for faults which make a running gateway the last resort.

use std::io;
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use ipnet::IpNet;
use parking_lot::Mutex;
use pumice_io::tun::{DeviceRoute, RoutingMonitor};
use pumice_io::{Waker, wait_readable};

use super::forward_probe::ForwardProbe;
use super::host_links::HostLinks;
use super::route_set::{DISCARD_METRIC, RouteSet};
use super::stall_detector::StallDetector;
use crate::runtime::{EventLoop, LoopProgress};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// What the thread shares with others.
#[derive(Default)]
pub(super) struct Health {
    /// The fault, as a sentence.
    pub failure: Mutex<Option<String>>,
    /// Whether there is one. The liveness thread must not wait for a lock.
    pub has_failure: AtomicBool,
    pub links: Mutex<Arc<HostLinks>>,
    #[cfg(test)]
    pub checked_time: Mutex<Duration>,
}

pub(super) struct HealthLoop {
    health: Arc<Health>,
    threads: Vec<(LoopProgress, StallDetector)>,
    path_check: Option<PathCheck>,
    /// Those of `[floating]`. A change of routes can block, so the liveness thread leaves it to this one.
    discard_routes: Option<RouteSet>,
}

impl HealthLoop {
    pub fn new(
        health: Arc<Health>,
        threads: impl Iterator<Item = LoopProgress>,
        path_check: Option<PathCheck>,
        discard_routes: Option<RouteSet>,
    ) -> Self {
        Self {
            health,
            threads: Vec::from_iter(threads.map(|thread| (thread, StallDetector::default()))),
            path_check,
            discard_routes,
        }
    }

    /// Takes a service or egress address of each IP version, and probes at once, so that a host that
    /// does not forward is never preferred.
    pub fn set_probe_sources(&mut self, sources: Vec<IpAddr>) {
        if let Some(check) = &mut self.path_check {
            check.probe_sources = sources;
        }
        self.check_health();
    }

    pub fn set_discard_prefixes(&mut self, prefixes: Vec<IpNet>) {
        if let Some(routes) = &mut self.discard_routes {
            let build_route = |prefix| DeviceRoute::in_main_table(prefix, DISCARD_METRIC);
            routes.replace_routes(prefixes.into_iter().map(build_route).collect());
        }
    }

    /// Runs every check once, and publishes the result.
    pub fn check_health(&mut self) {
        let mut failure =
            (self.path_check.as_mut()).and_then(|check| check.find_failure(&self.health));
        for (thread, detector) in &mut self.threads {
            if detector.handle_sample(thread.take_sample()) {
                failure = Some(format!("thread `{}` makes no progress", thread.get_name()));
            }
        }
        (self.health.has_failure).store(failure.is_some(), Ordering::Relaxed);
        let previous = std::mem::replace(&mut *self.health.failure.lock(), failure.clone());
        if let Some(cause) = failure.filter(|cause| Some(cause) != previous.as_ref()) {
            tracing::error!(%cause, "the gateway is the last resort");
        }
    }
}

impl EventLoop for HealthLoop {
    fn run_turn(&mut self, waker: &Waker) -> io::Result<()> {
        match wait_readable([waker.as_fd()], Some(CHECK_INTERVAL))? {
            [true] => waker.reset(),
            [false] => {
                self.check_health();
                #[cfg(test)]
                {
                    *self.health.checked_time.lock() += CHECK_INTERVAL;
                }
            }
        }
        if let Some(Err(error)) = self.discard_routes.as_mut().map(RouteSet::repair_routes) {
            tracing::warn!(%error, "cannot restore the routes that discard packets for next hops");
        }
        Ok(())
    }
}

/// The checks of the host's links and forwarding.
pub(super) struct PathCheck {
    listen_ip: IpAddr,
    /// Present if the gateway serves plain peers.
    probe: Option<ForwardProbe>,
    probe_sources: Vec<IpAddr>,
    monitor: RoutingMonitor,
    is_snapshot_stale: bool,
    /// For IPv4 and IPv6. A site may never have one, so only its loss is a failure.
    had_default_route: [bool; 2],
}

impl PathCheck {
    pub fn new(listen_ip: IpAddr, probe: Option<ForwardProbe>) -> io::Result<Self> {
        Ok(Self {
            listen_ip,
            probe,
            probe_sources: Vec::new(),
            monitor: RoutingMonitor::open()?,
            is_snapshot_stale: true,
            had_default_route: [false; 2],
        })
    }

    fn find_failure(&mut self, health: &Health) -> Option<String> {
        self.is_snapshot_stale |= self.monitor.take_changes();
        if self.is_snapshot_stale
            && let Ok(links) = HostLinks::read()
        {
            *health.links.lock() = Arc::new(links);
            self.is_snapshot_stale = false;
        }
        let links = health.links.lock().clone();
        let mut failure = None;
        for &source in &self.probe_sources {
            if (self.probe.as_mut()).is_some_and(|probe| !probe.check_path(source)) {
                failure = Some(format!(
                    "the host does not forward packets from {source}; its firewall must accept all that come from or go to the plain device"
                ));
            }
            // IPv6 has no such setting for an interface.
            if source.is_ipv4() {
                failure = failure.or_else(|| self.find_disabled_uplink(&links));
            }
        }
        let route_failure = self.find_lost_route(&links);
        links
            .find_link_failure(self.listen_ip)
            .or(route_failure)
            .or(failure)
    }

    fn find_lost_route(&mut self, links: &HostLinks) -> Option<String> {
        let mut failure = None;
        for &ip in self.probe_sources.iter().chain([&self.listen_ip]) {
            let had_route = &mut self.had_default_route[usize::from(ip.is_ipv6())];
            if links.has_default_route(ip) {
                *had_route = true;
            } else if *had_route {
                let version = if ip.is_ipv4() { 4 } else { 6 };
                failure = Some(format!(
                    "the host has lost its default route for IPv{version}"
                ));
            }
        }
        failure
    }

    fn find_disabled_uplink(&self, links: &HostLinks) -> Option<String> {
        let uplinks = links.list_ipv4_uplinks(self.listen_ip).into_iter();
        let mut keys = uplinks.map(|uplink| format!("net/ipv4/conf/{}/forwarding", uplink.name));
        let is_off = |key: &String| {
            std::fs::read(format!("/proc/sys/{key}")).is_ok_and(|value| value == b"0\n")
        };
        (keys.find(is_off)).map(|key| format!("plain peers need `sysctl {key}=1`"))
    }
}
