//! How long a change of the cluster configuration takes to reach every gateway, and how long it stalls flows.
//!
//! `cargo bench -p pumice-cli --bench configuration`

#[path = "../tests/endpoints/echo.rs"]
#[allow(dead_code, reason = "the tests use the rest")]
mod echo;
#[path = "../tests/endpoints/fixture.rs"]
#[allow(dead_code, reason = "the tests use the rest")]
mod fixture;

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use clap::Parser;
use pumice_gateway::ConfigStatus;
use pumice_node::admin::{AdminClient, ConfigRequest, UpdateOptions};
use pumice_node::config::{ServiceConfig, SharedKeys};
use pumice_testbed::wait_until;

use crate::echo::*;
use crate::fixture::{Fixture, SERVICE_ADDRESS};

/// Enough that most gateways carry one.
const FLOW_COUNT: usize = 100;
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(5);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Flows are observed for this long after a change, while gateways save it and endpoints fetch it.
const SETTLING_TIME: Duration = Duration::from_secs(2);
const ROUND_COUNT: u32 = 3;

#[derive(Parser)]
struct Arguments {
    /// The gateway processes
    #[arg(long, default_value = "40")]
    gateways: usize,
    /// The services of the large configuration
    #[arg(long, default_value = "10000")]
    services: u32,
    /// Passed by cargo
    #[arg(long, hide = true)]
    bench: bool,
}

/// Returns the time from the request until all `gateway_count` gateways have `keys`.
fn apply_keys(admin: &AdminClient, keys: &SharedKeys, gateway_count: usize) -> Duration {
    let (request, start) = (ConfigRequest::Apply(keys.clone()), Instant::now());
    let outcome = (admin.update_config(&request, UpdateOptions::default(), None)).unwrap();
    assert!(!outcome.effects.changes.is_empty() && outcome.save_failure.is_none());
    loop {
        let status: ConfigStatus = admin.fetch_json("/config/status").unwrap();
        let current_peers =
            (status.peer_versions.iter()).filter(|peer| peer.1 == Some(outcome.version));
        if current_peers.count() + 1 == gateway_count {
            return start.elapsed();
        }
        assert!(
            start.elapsed() < pumice_testbed::TIMEOUT,
            "{:?}",
            status.peer_versions
        );
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn main() {
    let arguments = Arguments::parse();
    let mut fixture = Fixture::start_with(0, |config| {
        // Polling would take a core for each gateway.
        config.busy_poll = Duration::ZERO.into();
        config.cache.capacity = 10_000;
    });
    for index in 0..arguments.gateways {
        fixture.cluster.get_template_mut().state_directory = Some(format!("state-{index}").into());
        fixture.cluster.add_gateway().unwrap();
    }
    let admin = fixture.cluster.gateways()[0].create_admin_client();
    wait_until("every gateway is a member of every other", || {
        (fixture.cluster.gateways().iter())
            .all(|gateway| gateway.fetch_status().unwrap().members.len() == arguments.gateways)
    });
    let (runtime, credential) = (create_runtime(), fixture.issue_credential());
    let _backend = start_echo_backend(&runtime, fixture.create_config(Some(&credential)));
    let client = start_endpoint(&runtime, fixture.create_config(None));
    let mut streams = open_streams(&runtime, &client, SERVICE_ADDRESS, FLOW_COUNT);

    // Prints the longest time in which every flow exchanged a message, during and after the change.
    let mut measure_change = |label: &str, keys: Option<&SharedKeys>| {
        let is_done = AtomicBool::new(false);
        std::thread::scope(|scope| {
            let exchanges = scope.spawn(|| {
                let (mut max_duration, deadline) =
                    (Duration::ZERO, Instant::now() + pumice_testbed::TIMEOUT);
                while !is_done.load(Ordering::Relaxed) && Instant::now() < deadline {
                    let start = Instant::now();
                    assert_echoes(&runtime, &mut streams);
                    max_duration = max_duration.max(start.elapsed());
                    std::thread::sleep(EXCHANGE_INTERVAL);
                }
                max_duration
            });
            let delay = keys.map(|keys| apply_keys(&admin, keys, arguments.gateways));
            std::thread::sleep(SETTLING_TIME);
            is_done.store(true, Ordering::Relaxed);
            let delay = delay.map_or("-".into(), |delay| format!("{delay:.1?}"));
            let stall = exchanges.join().unwrap();
            println!("{label}: at every gateway after {delay}; longest exchange {stall:.1?}");
        });
    };
    let mut keys: SharedKeys = admin.fetch_json("/config").unwrap();
    for round in 0..ROUND_COUNT {
        measure_change("no change", None);
        keys.drained_endpoints.push(1000 + round);
        measure_change("one entry of a small configuration", Some(&keys));
    }
    // Removed services stay in the configuration for a while, so these come last.
    for _ in 0..ROUND_COUNT {
        keys.services.extend((0..arguments.services).map(|index| {
            let ip = Ipv4Addr::from_bits(Ipv4Addr::new(100, 64, 0, 0).to_bits() + index);
            ServiceConfig::new(format!("service-{index}"), SocketAddr::from((ip, 443)))
        }));
        measure_change("many services added", Some(&keys));
        keys.drained_endpoints.pop();
        measure_change("one entry of a large configuration", Some(&keys));
        keys.services.truncate(1);
        measure_change("many services removed", Some(&keys));
    }
}
