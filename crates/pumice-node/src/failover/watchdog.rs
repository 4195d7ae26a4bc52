//! The child process that holds the routes of `[announce]`, and withdraws them when the gateway is silent.
//!
//! The gateway cannot do that itself when it is stopped, and a killed one closes its descriptors only
//! after it has freed its memory. The routes belong to a device that ends with this process.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::process::parent_id;
use std::time::Duration;

use ipnet::IpNet;
use pumice_io::tun::DeviceRoute;
use pumice_io::{Signal, ignore_signal, wait_readable};
use serde::{Deserialize, Serialize};

use super::channel::Channel;
use super::liveness::raise_thread_priority;
use super::rank::Rank;
use super::route_set::{DISCARD_METRIC, RouteSet};
use super::silence_counter::SilenceCounter;
use crate::config::AnnounceConfig;

/// FRR 8.4 forgets a prefix when any of its routes is deleted, so a change of the rank must end with an
/// addition. That is a second route, whose metric is higher by this.
const SECOND_METRIC_OFFSET: u32 = 100;

/// The most threads that a killed process has while it frees its memory: the main one, and the one that does so.
/// A running gateway has at least six.
const MAX_EXITING_THREAD_COUNT: usize = 2;

/// The argument with which the gateway's program must call [`run_watchdog`].
pub const WATCHDOG_COMMAND: &str = "announce-watchdog";

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    Settings(WatchdogSettings),
    Rank(Rank),
}

/// The answer to one or more requests: the reason why a route is missing, if one is.
pub(super) type Reply = Option<String>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct WatchdogSettings {
    pub timeout: Duration,
    table: u32,
    prefixes: Vec<IpNet>,
}

impl WatchdogSettings {
    pub fn new(config: &AnnounceConfig, prefixes: Vec<IpNet>) -> Self {
        Self {
            timeout: config.timeout.0,
            table: config.table,
            prefixes,
        }
    }

    /// Without the discard routes, the default route would return packets for unused addresses to the router.
    fn build_routes(&self, metrics: &[u32]) -> BTreeSet<DeviceRoute> {
        let routes = self.prefixes.iter().flat_map(|&prefix| {
            let announced = metrics.iter().map(move |&metric| DeviceRoute {
                table: self.table,
                prefix,
                metric,
            });
            announced.chain([DeviceRoute::for_forwarded_packets(prefix, DISCARD_METRIC)])
        });
        routes.collect()
    }
}

/// Serves the gateway whose socket is standard input, until it closes that.
pub fn run_watchdog() -> io::Result<()> {
    // A service manager signals every process of a unit, and a draining gateway still needs this one.
    for signal in [Signal::HUP, Signal::INT, Signal::TERM] {
        ignore_signal(signal);
    }
    // The gateway warns if its own priority is refused.
    let _ = raise_thread_priority();
    let mut channel = Channel::new(io::stdin().as_fd().try_clone_to_owned()?.into())?;
    let Err(error) = serve_gateway(&mut channel);
    channel.queue_message(&Reply::Some(error.to_string()));
    // The usual error is that the gateway has exited.
    let _ = channel.flush_output();
    Ok(())
}

fn serve_gateway(channel: &mut Channel) -> io::Result<std::convert::Infallible> {
    let (mut routes, gateway_id) = (RouteSet::create()?, parent_id());
    let mut settings = WatchdogSettings::new(&AnnounceConfig::default(), Vec::new());
    let (mut rank, mut silence) = (Rank::Withdrawn, SilenceCounter::default());
    loop {
        let interval = SilenceCounter::get_wait_time(settings.timeout);
        let [is_readable] = wait_readable([channel.as_fd()], Some(interval))?;
        let (previous_rank, mut has_new_settings) = (rank, false);
        for request in channel.receive_messages()? {
            match request {
                Request::Settings(value) => (settings, has_new_settings) = (value, true),
                Request::Rank(value) => rank = value,
            }
        }
        if silence.handle_wait(is_readable) && rank != Rank::Withdrawn {
            rank = Rank::Withdrawn;
            tracing::warn!(timeout = ?settings.timeout, "the gateway is silent, so its routes are withdrawn");
        }
        if !is_readable && is_gateway_exiting(gateway_id) {
            return Err(io::Error::other("the gateway has been killed"));
        }
        if has_new_settings || rank != previous_rank {
            let metrics = rank.get_metric().into_iter();
            let metrics =
                Vec::from_iter(metrics.flat_map(|metric| [metric, metric + SECOND_METRIC_OFFSET]));
            if rank != previous_rank {
                routes.replace_routes(settings.build_routes(&metrics[..metrics.len().min(1)]));
            }
            routes.replace_routes(settings.build_routes(&metrics));
        }
        routes.repair_routes()?;
        if is_readable {
            channel.queue_message(&routes.get_failure());
            channel.flush_output()?;
        }
    }
}

/// A killed gateway's XDP program forwards until its memory is freed, so a withdrawal in that time loses no packet.
fn is_gateway_exiting(process_id: u32) -> bool {
    std::fs::read_dir(format!("/proc/{process_id}/task")).is_ok_and(|threads| {
        threads.take(MAX_EXITING_THREAD_COUNT + 1).count() <= MAX_EXITING_THREAD_COUNT
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn only_a_process_that_has_lost_its_threads_is_exiting() {
        let mut child = std::process::Command::new("true").spawn().unwrap();
        assert!(is_gateway_exiting(child.id()));
        child.wait().unwrap();
        // `timeout` decides for a process that `/proc` hides.
        assert!(!is_gateway_exiting(u32::MAX));
        let barrier = Barrier::new(MAX_EXITING_THREAD_COUNT + 1);
        let is_exiting = std::thread::scope(|scope| {
            for _ in 0..MAX_EXITING_THREAD_COUNT {
                scope.spawn(|| barrier.wait());
            }
            let is_exiting = is_gateway_exiting(std::process::id());
            barrier.wait();
            is_exiting
        });
        assert!(!is_exiting);
    }
}
