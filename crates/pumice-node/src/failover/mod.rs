//! Makes the network send traffic only to gateways that can carry it. `docs/ecmp.md` describes the behaviour.
//!
//! | part | runs on | job |
//! |---|---|---|
//! | [`run_failover`] | the admin runtime | passes the controller's state and the settings in force to the threads |
//! | [`health`] | its own thread | finds stalled threads, and a host that does not forward |
//! | [`liveness`] | two real-time threads | publishes the gateway's [`Rank`] several times in each `timeout` |
//! | [`watchdog`] | a child process | holds the routes of `[announce]` |
//! | [`floating`] | the same threads | elects the owners of `[floating]`'s addresses, and answers for them |

mod announcer;
mod channel;
mod floating;
mod forward_probe;
mod health;
mod host_links;
mod liveness;
mod rank;
mod route_set;
mod silence_counter;
mod stall_detector;
mod watchdog;

use std::net::IpAddr;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use ipnet::IpNet;
use parking_lot::Mutex;
use pumice_config::ConfigError;
use pumice_gateway::Controller;
use pumice_wire::GatewayState;

pub(crate) use floating::MAX_PREFIX_COUNT;
#[cfg(feature = "fuzzing")]
pub use floating::run_election_without_link;
pub(crate) use stall_detector::ProgressSample;
pub use watchdog::{WATCHDOG_COMMAND, run_watchdog};

use self::announcer::Announcer;
use self::floating::{FloatingAddresses, HeartbeatKeys};
use self::forward_probe::ForwardProbe;
use self::health::{Health, HealthLoop, PathCheck};
use self::host_links::HostLinks;
use self::liveness::{PrimaryLoop, Publisher, StandbyLoop, create_loops};
use self::rank::Rank;
use self::route_set::RouteSet;
use crate::NodeError;
use crate::config::NodeConfig;
use crate::runtime::{ControlLoop, ExitSender, LoopHandle, LoopProgress, Node, RequestError};

/// The longest that a drain or a change of settings waits to be published.
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// A rolling restart drains the next gateway as soon as this one is ready, so that must be published at once.
const STARTING_UPDATE_INTERVAL: Duration = Duration::from_millis(10);

/// What a [`Publisher`] derives its output from.
struct Inputs {
    rank: Rank,
    config: Arc<NodeConfig>,
    /// The service and egress addresses in force, if the gateway serves plain peers.
    plain_prefixes: Vec<IpNet>,
    heartbeat_keys: HeartbeatKeys,
    links: Arc<HostLinks>,
}

/// What a [`Publisher`] reports.
#[derive(Clone, Default)]
struct PublisherStatus {
    /// Why it does not attract all the traffic that it should, as a sentence.
    failure: Option<String>,
    /// What it publishes, if that is worse than the rank that it was given.
    rank: Option<Rank>,
    floating_address_count: usize,
    /// The prefixes that the host must not forward.
    discard_prefixes: Vec<IpNet>,
}

/// The access to the threads. They end when this is dropped.
pub(crate) struct Failover {
    health: Arc<Health>,
    health_thread: LoopHandle<HealthLoop>,
    /// Present if the configuration has a table for failover.
    liveness_threads: Option<(LoopHandle<PrimaryLoop>, LoopHandle<StandbyLoop>)>,
    status: Mutex<(Rank, PublisherStatus)>,
}

impl Failover {
    /// Starts to watch `threads`. `plain_queue` is a queue of the plain device, if there is one.
    pub(crate) fn start(
        config: &NodeConfig,
        config_path: &Path,
        threads: impl Iterator<Item = LoopProgress>,
        plain_queue: Option<OwnedFd>,
        exit_sender: &ExitSender,
    ) -> Result<Self, NodeError> {
        let publisher = start_publisher(config, config_path)?;
        let health = Arc::new(Health::default());
        // A firewall may pass a site's flows and drop the probe, so only a gateway with a table sends it.
        let path_check = match publisher {
            Some(_) => {
                let probe = plain_queue.map(ForwardProbe::open).transpose()?;
                Some(PathCheck::new(config.listen.ip(), probe)?)
            }
            None => None,
        };
        let discard_routes = (config
            .floating
            .as_ref()
            .map(|_| RouteSet::create())
            .transpose())
        .map_err(|error| ConfigError::for_key(config_path, "floating", error))?;
        let mut health_loop = HealthLoop::new(health.clone(), threads, path_check, discard_routes);
        health_loop.check_health();
        let liveness_threads = publisher.map(|publisher| {
            let (primary, standby) = create_loops(publisher, health.clone());
            std::io::Result::Ok((
                LoopHandle::spawn("liveness".into(), primary, exit_sender)?,
                LoopHandle::spawn("liveness-2".into(), standby, exit_sender)?,
            ))
        });
        let status = PublisherStatus {
            failure: (liveness_threads.as_ref())
                .map(|_| "the gateway attracts no traffic yet".into()),
            ..PublisherStatus::default()
        };
        Ok(Self {
            health_thread: LoopHandle::spawn("health".into(), health_loop, exit_sender)?,
            liveness_threads: liveness_threads.transpose()?,
            health,
            status: Mutex::new((Rank::Withdrawn, status)),
        })
    }

    /// What keeps the gateway from getting or carrying its traffic, as a sentence.
    pub(crate) fn get_failure(&self) -> Option<String> {
        (self.health.failure.lock().clone()).or_else(|| self.status.lock().1.failure.clone())
    }

    /// The time that the health thread has asked to wait for its completed checks. Unlike a clock, it
    /// omits the time for which a busy machine did not run the thread.
    #[cfg(test)]
    pub(crate) fn get_checked_time(&self) -> Duration {
        *self.health.checked_time.lock()
    }

    /// The family, the label and the value of each gauge. A gateway without a table has none.
    pub(crate) fn list_gauges(&self) -> Vec<(&'static str, &'static str, u64)> {
        let (rank, status) = &*self.status.lock();
        let gauges = [
            (
                "failover",
                "rank",
                status.rank.map_or(*rank, |published| published.max(*rank)) as u64 + 1,
            ),
            (
                "failover",
                "floating_addresses",
                status.floating_address_count as u64,
            ),
        ];
        self.liveness_threads
            .as_ref()
            .map_or(Vec::new(), |_| gauges.into())
    }
}

fn start_publisher(
    config: &NodeConfig,
    config_path: &Path,
) -> Result<Option<Box<dyn Publisher>>, ConfigError> {
    if let Some(announce) = &config.announce {
        let announcer = Announcer::start(announce)
            .map_err(|error| ConfigError::for_key(config_path, "announce", error))?;
        return Ok(Some(Box::new(announcer)));
    }
    if config.floating.is_some() {
        let addresses = FloatingAddresses::open(config)
            .map_err(|error| ConfigError::for_key(config_path, "floating", error))?;
        return Ok(Some(Box::new(addresses)));
    }
    Ok(None)
}

/// Keeps the inputs of the threads current, until one of them ends.
pub(crate) async fn run_failover(node: Arc<Node>) -> Result<(), RequestError> {
    let failover = &node.failover;
    let Some((primary_thread, _)) = &failover.liveness_threads else {
        return Ok(());
    };
    let (mut probe_sources, mut was_failing) = (Vec::new(), false);
    let mut state_before_drain = GatewayState::Starting;
    loop {
        let (config, has_failure) = (node.get_config(), node.find_routing_failure().is_some());
        let links = failover.health.links.lock().clone();
        let is_failing = has_failure || failover.get_failure().is_some();
        let is_new_failure = !std::mem::replace(&mut was_failing, is_failing) && is_failing;
        let read_inputs = move |control: &mut ControlLoop| {
            if is_new_failure {
                control.controller.record_host_failure();
            }
            let (controller, state) = (&control.controller, control.controller.get_state());
            let plain_prefixes = list_plain_prefixes(&config, controller);
            // A site may have no default route at all, so its lack is no failure.
            let ips = plain_prefixes.iter().map(IpNet::addr);
            let mut ips = ips.chain([config.listen.ip()]);
            let is_last_resort = match state {
                GatewayState::Starting => controller.is_last_resort(),
                GatewayState::Ready => {
                    controller.is_last_resort() || !ips.all(|ip| links.has_default_route(ip))
                }
                // A drain must not improve the rank of a gateway that is isolated or has not started.
                GatewayState::Draining => state_before_drain != GatewayState::Ready,
            };
            let inputs = Inputs {
                rank: Rank::from_state(state, is_last_resort).demote_if(has_failure),
                plain_prefixes,
                heartbeat_keys: HeartbeatKeys::derive(&controller.get_settings().keys),
                config,
                links,
            };
            (state, inputs)
        };
        let (state, inputs) = node.control.call(read_inputs).await?;
        if state != GatewayState::Draining {
            state_before_drain = state;
        }
        let sources = select_probe_sources(&inputs.plain_prefixes);
        if sources != probe_sources {
            probe_sources = sources.clone();
            let request = |thread: &mut HealthLoop| thread.set_probe_sources(sources);
            failover.health_thread.call(request).await?;
        }
        let apply_inputs = move |thread: &mut PrimaryLoop| thread.apply_inputs(&inputs);
        let status = primary_thread.call(apply_inputs).await?;
        if status.1.discard_prefixes != failover.status.lock().1.discard_prefixes {
            let prefixes = status.1.discard_prefixes.clone();
            let request = |thread: &mut HealthLoop| thread.set_discard_prefixes(prefixes);
            failover.health_thread.call(request).await?;
        }
        *failover.status.lock() = status;
        tokio::time::sleep(match state {
            GatewayState::Starting => STARTING_UPDATE_INTERVAL,
            _ => UPDATE_INTERVAL,
        })
        .await;
    }
}

fn list_plain_prefixes(config: &NodeConfig, controller: &Controller) -> Vec<IpNet> {
    Vec::from_iter(
        controller
            .inspect()
            .iter_plain_prefixes()
            .filter(|_| config.plain.is_some()),
    )
}

/// An address of each IP version that `prefixes` have.
fn select_probe_sources(prefixes: &[IpNet]) -> Vec<IpAddr> {
    let find_source =
        |is_ipv4| (prefixes.iter().map(IpNet::addr)).find(|ip| ip.is_ipv4() == is_ipv4);
    [true, false].into_iter().filter_map(find_source).collect()
}
