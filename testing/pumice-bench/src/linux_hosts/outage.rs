//! The stall of clients without an agent when a gateway fails, with its detection and the router's reaction.

mod client;
mod keepalived;
mod observers;
mod overload;
mod site;

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use clap::{Parser, Subcommand, ValueEnum};
use pumice_io::{Signal, read_clock};
use pumice_testbed::{RoutingMonitor, check_requirements, wait_for_value};
use pumice_wire::Instant;

use self::client::{Client, FlowResult, Schedule, run_client};
use self::observers::{count_router_changes, record_gateways};
use self::overload::overload_gateways;
use self::site::{Design, Site};
use super::balancer::SERVICE_ADDRESSES;
use super::exchanges::{FAULT_LEAD_TIME, WINDOW, run_server};
use super::network::read_retransmission_count;
use crate::comparison::{compare_cases, name_cases};

/// Under light load, a flow sends this long after each response.
const PAUSE: Duration = Duration::from_millis(20);
const LIGHT_HOST_COUNT: usize = 2;
/// The load lasts this long before a fault, and after it.
const LEAD_DURATION: Duration = Duration::from_millis(500);
const TRAIL_DURATION: Duration = Duration::from_secs(3);
/// A process may have 20,000 descriptors, and the backends get uneven shares.
const MAX_FLOWS_PER_HOST: usize = 10_000;
/// The time between two requests of a client that exchanges one message on each flow.
const SURVEY_INTERVAL: Duration = Duration::from_micros(200);

/// Builds a site in network namespaces, fails one gateway, and measures what Linux clients see.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Arguments {
    #[command(subcommand)]
    role: Option<Role>,
    /// The faults to inject [default: all except overload]
    #[arg(value_enum)]
    faults: Vec<Fault>,
    /// The designs to measure [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    designs: Vec<Design>,
    /// The flows under light load, half of them IPv6
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u16).range(100..=10_000))]
    flows: u16,
    /// The flows of the failing gateway that send in a storm
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(100..=200_000))]
    senders: u32,
    /// The length of an overload
    #[arg(long, default_value_t = 600, value_parser = clap::value_parser!(u64).range(1..=3600))]
    overload_seconds: u64,
    /// The packets of an overload, as a multiple of those that the gateways can read
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=10))]
    overload_factor: u8,
    /// The round trip between the clients and the router
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(0..=50))]
    round_trip_ms: u64,
    /// Runs of each case
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    rounds: u32,
    /// Another `pumice` binary to measure
    #[arg(long)]
    program: Option<PathBuf>,
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Subcommand)]
enum Role {
    #[command(hide = true)]
    Server,
    #[command(hide = true)]
    Client { path: PathBuf, flow_count: usize },
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Fault {
    /// The host falls silent, and its link stays up.
    Power,
    /// SIGKILL.
    Kill,
    /// SIGSTOP.
    Stop,
    /// The host's forward policy becomes drop.
    NoForwarding,
    /// SIGTERM, and a new process.
    Restart,
    /// A loss of power, after which `--senders` of the gateway's flows send within 200 ms.
    Storm,
    /// More packets than the gateways can read, without XDP.
    Overload,
}

/// Runs the comparison that the command line describes. `program` is the `pumice` binary.
pub fn run(program: &Path) {
    let arguments = Arguments::parse();
    pumice_io::raise_open_file_limit().unwrap();
    match &arguments.role {
        Some(Role::Server) => return run_server(),
        Some(Role::Client { path, flow_count }) => return run_client(path, *flow_count),
        None => {}
    }
    let designs = name_cases(&arguments.designs);
    let mut programs = vec!["bird", "ethtool", "nft"];
    if (designs.iter()).any(|(_, design)| *design == Design::Keepalived) {
        programs.extend(["conntrackd", "keepalived"]);
    }
    if !check_requirements(&programs) {
        return;
    }
    let mut cases = Vec::new();
    for (fault_name, fault) in name_cases(&arguments.faults) {
        let designs = designs.iter().filter(|(_, design)| {
            let can_overload = !design.has_xdp() && *design != Design::Keepalived;
            fault != Fault::Overload || can_overload && !arguments.faults.is_empty()
        });
        cases.extend(
            designs.map(|(name, design)| (format!("{fault_name}, {name}"), (fault, *design))),
        );
    }
    let columns = [
        "senders at the gateway",
        "stall from the fault, ms: IPv4 max",
        "IPv6 max",
        "p99.9",
        "longest exchange, ms",
        "clients' retransmissions",
        "router changes",
        "other flows moved",
        "broken",
    ];
    let program = arguments.program.as_deref().unwrap_or(program);
    compare_cases(arguments.rounds, &cases, columns, |&(fault, design)| {
        measure_outage(program, &arguments, fault, design)
    });
}

fn measure_outage(program: &Path, arguments: &Arguments, fault: Fault, design: Design) -> [f64; 9] {
    let sender_count = arguments.senders as usize;
    let (flow_count, host_count, worker_count) = match fault {
        // The busiest gateway has at least the mean share.
        Fault::Storm => {
            let host_count = (3 * sender_count).div_ceil(MAX_FLOWS_PER_HOST);
            (design.get_active_count() * sender_count, host_count, 4)
        }
        _ => (arguments.flows.into(), LIGHT_HOST_COUNT, 1),
    };
    let round_trip = Duration::from_millis(arguments.round_trip_ms);
    let mut site = Site::start(program, design, host_count, worker_count, round_trip);
    let (directory, flows_per_host) = (
        site.network.get_directory(),
        flow_count.div_ceil(host_count),
    );
    let mut clients = Client::start_all(&site.client_hosts, directory, flows_per_host);
    let old_gateways = wait_for_placement(&site, &mut clients, design);
    site.wait_for_replication(old_gateways.len());
    let list_flows = |index| (old_gateways.iter()).filter(move |(_, other)| **other == index);
    let victim = (0..design.get_gateway_count()).max_by_key(|&index| list_flows(index).count());
    let victim = victim.unwrap();
    let senders: HashSet<_> = match fault {
        Fault::Storm => (list_flows(victim).map(|(address, _)| *address))
            .take(sender_count)
            .collect(),
        _ => old_gateways.keys().copied().collect(),
    };

    let count_retransmissions = |site: &Site| {
        site.client_hosts
            .iter()
            .map(read_retransmission_count)
            .sum::<u64>()
    };
    let old_retransmission_count = count_retransmissions(&site);
    // A stopped gateway would not answer.
    let old_drop_counts =
        matches!(fault, Fault::Storm | Fault::Overload).then(|| site.count_drops());
    let monitor = RoutingMonitor::start(&site.network.router);
    // The delay is random, since the detection depends on the phase of the heartbeats.
    let due_time = read_clock() + LEAD_DURATION.mul_f64(rand::random_range(1.0..2.0));
    let timing = match fault {
        Fault::Storm => (due_time + FAULT_LEAD_TIME, WINDOW, None),
        _ => (read_clock(), PAUSE, Some(PAUSE)),
    };
    let (mut fault_time, is_sender) = (due_time, |address: &SocketAddr| senders.contains(address));
    let results = run_exchanges(&mut clients, is_sender, timing, || {
        sleep(due_time - due_time.min(read_clock()));
        fault_time = read_clock();
        inject_fault(&mut site, fault, victim, arguments);
        sleep(TRAIL_DURATION);
    });
    let retransmission_count = count_retransmissions(&site) - old_retransmission_count;
    if let Some(old_counts) = old_drop_counts {
        let mut drop_counts = site.count_drops();
        drop_counts.retain(|name, count| {
            *count = count.saturating_sub(old_counts.get(name).copied().unwrap_or(0));
            *count > 0
        });
        eprintln!("drops: {drop_counts:?}");
    }

    let list_broken = |results: &HashMap<SocketAddr, FlowResult>| {
        let broken = results.iter().filter(|(_, result)| result.is_broken);
        HashSet::<_>::from_iter(broken.map(|(address, _)| *address))
    };
    let mut broken = list_broken(&results);
    let (new_gateways, last_results) =
        survey_flows(&site, &mut clients, |address| !broken.contains(address));
    broken.extend(list_broken(&last_results));
    site.print_withdrawals((fault != Fault::Overload).then_some(victim));
    let moved = old_gateways.iter().filter(|&(address, &old)| {
        old != victim && new_gateways.get(address).is_some_and(|&new| new != old)
    });
    let [ipv4_stalls, ipv6_stalls, stalls] =
        [&[true][..], &[false], &[true, false]].map(|versions| {
            let results =
                (results.iter()).filter(|(address, _)| versions.contains(&address.is_ipv4()));
            let mut stalls =
                Vec::from_iter(results.map(|(_, result)| get_stall_ms(result, fault_time)));
            stalls.sort_by(f64::total_cmp);
            stalls
        });
    let longest_exchange = results.values().map(|result| result.longest_exchange).max();
    [
        list_flows(victim)
            .filter(|(address, _)| is_sender(address))
            .count() as f64,
        ipv4_stalls[ipv4_stalls.len() - 1],
        ipv6_stalls[ipv6_stalls.len() - 1],
        stalls[stalls.len() * 999 / 1000],
        longest_exchange.unwrap().as_secs_f64() * 1e3,
        retransmission_count as f64,
        count_router_changes(&site.network.router, monitor) as f64,
        moved.count() as f64,
        broken.len() as f64,
    ]
}

fn inject_fault(site: &mut Site, fault: Fault, index: usize, arguments: &Arguments) {
    match fault {
        Fault::Power | Fault::Storm => site.cut_power(index),
        Fault::Kill => site.send_signal(index, Signal::KILL),
        Fault::Stop => site.send_signal(index, Signal::STOP),
        Fault::NoForwarding => site.stop_forwarding(index),
        Fault::Restart => site.restart_gateway(index),
        Fault::Overload => overload_gateways(
            site,
            arguments.overload_factor.into(),
            Duration::from_secs(arguments.overload_seconds),
        ),
    }
}

/// From the fault to the end of the flow's last stalled exchange, and at least its longest exchange.
fn get_stall_ms(result: &FlowResult, fault_time: Instant) -> f64 {
    let micros = (result.stall_end_micros).saturating_sub(fault_time.as_micros());
    let stall = Duration::from_micros(micros).max(result.longest_exchange);
    match result.is_broken {
        true => f64::INFINITY,
        false => stall.as_secs_f64() * 1e3,
    }
}

/// Runs a [`Schedule`] on the flows that `is_selected` accepts, at least until `action` returns.
fn run_exchanges(
    clients: &mut [Client],
    is_selected: impl Fn(&SocketAddr) -> bool,
    (start, window, pause): (Instant, Duration, Option<Duration>),
    action: impl FnOnce(),
) -> HashMap<SocketAddr, FlowResult> {
    let mut addresses = Vec::new();
    for client in &mut *clients {
        let flows = client.addresses.iter().copied().enumerate();
        let (flow_indexes, selected): (_, Vec<_>) =
            flows.filter(|(_, address)| is_selected(address)).unzip();
        addresses.extend(selected);
        client.start_schedule(&Schedule {
            flow_indexes,
            start_micros: start.as_micros(),
            window,
            pause,
        });
    }
    action();
    let results = Client::collect_results(clients).into_iter().flatten();
    addresses.into_iter().zip(results).collect()
}

/// Exchanges one message on each selected flow. Returns their gateways and their results.
fn survey_flows(
    site: &Site,
    clients: &mut [Client],
    is_selected: impl Fn(&SocketAddr) -> bool,
) -> (HashMap<SocketAddr, usize>, HashMap<SocketAddr, FlowResult>) {
    let (window, mut results) = (SURVEY_INTERVAL * clients[0].addresses.len() as u32, None);
    let gateways = record_gateways(&site.network.switch, || {
        results = Some(run_exchanges(
            clients,
            is_selected,
            (read_clock(), window, None),
            || {},
        ));
    });
    (gateways, results.unwrap())
}

/// Waits until the flows stay at their gateways, and each active one has some of both IP versions.
fn wait_for_placement(
    site: &Site,
    clients: &mut [Client],
    design: Design,
) -> HashMap<SocketAddr, usize> {
    let mut previous = HashMap::new();
    wait_for_value("the flows have settled on every gateway", || {
        let (gateways, results) = survey_flows(site, clients, |_| true);
        let broken_count = results.values().filter(|result| result.is_broken).count();
        assert_eq!(broken_count, 0, "flows that broke before the fault");
        assert_eq!(
            gateways.len(),
            results.len(),
            "flows that the switch has seen"
        );
        let shares = gateways
            .iter()
            .map(|(address, index)| (address.is_ipv4(), index));
        let is_spread = HashSet::<_>::from_iter(shares).len() == 2 * design.get_active_count();
        let is_stable = std::mem::replace(&mut previous, gateways.clone()) == gateways;
        (is_spread && is_stable).then_some(gateways)
    })
}
