//! The controllers of real gateways under many scripted backends that come and go.
//!
//! The gateways and the backends share the loopback device of one namespace. A plain client in another one
//! opens connections to the first service, and sends it segments of flows that no backend has.

mod backends;
mod client;

use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use clap::Parser;
use pumice_io::Signal;
use pumice_testbed::cpu::iter_threads;
use pumice_testbed::{Namespace, Process};

use self::backends::{BackendGroup, GroupPlan, GroupReport};
use crate::CpuMeter;

const SERVICE_IP: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
const FIRST_SERVICE_PORT: u16 = 1000;
/// The backends start evenly over this time.
const RAMP_DURATION: Duration = Duration::from_secs(10);
/// The time between the end of `--departures` or `--pause` and the measurement.
const RECOVERY_DURATION: Duration = Duration::from_secs(10);
/// The replacements a second with which `--departures` is reached.
const FAST_REPLACEMENT_RATE: u32 = 4000;

/// Measures the first gateway's controller, the resets of lost plain flows, and the reaction to crashes.
#[derive(Clone, Parser)]
struct Arguments {
    #[arg(long, default_value_t = 10_000)]
    backends: u32,
    #[arg(long, default_value_t = 30)]
    services: u32,
    #[arg(long, default_value_t = 2)]
    gateways: u8,
    /// Backends that say goodbye and get a successor with a new identifier, each second
    #[arg(long, default_value_t = 0)]
    replacement_rate: u32,
    /// Backends outside the first service that crash and get such a successor, each second
    #[arg(long, default_value_t = 0)]
    crash_rate: u32,
    /// Replacements before the measurement
    #[arg(long, default_value_t = 0)]
    departures: u32,
    /// Seconds for which the first gateway is stopped before the measurement
    #[arg(long, default_value_t = 0)]
    pause: u64,
    /// Backends of the first service that crash when the measurement starts
    #[arg(long, default_value_t = 0)]
    crashes: u32,
    /// The gateways' `holder_timeout` in seconds. The warm-up must exceed it
    #[arg(long, default_value_t = 10)]
    holder_timeout: u64,
    /// Seconds before `--departures`, `--pause` and the measurement
    #[arg(long, default_value_t = 30)]
    warm_up: u64,
    /// Seconds of measurement
    #[arg(long, default_value_t = 30)]
    duration: u64,
    /// Ask no gateway to be a watcher, as version 0.3
    #[arg(long)]
    no_watchers: bool,
    /// Threads that play the backends
    #[arg(long, default_value_t = 2)]
    threads: u32,
    /// Another `pumice` binary to measure
    #[arg(long)]
    program: Option<PathBuf>,
    /// Passed by cargo
    #[arg(long, hide = true)]
    bench: bool,
}

/// The times at which the phases of a run begin.
#[derive(Clone, Copy)]
struct Schedule {
    start: Instant,
    departures: Instant,
    pause: Instant,
    measurement: Instant,
    end: Instant,
}

impl Schedule {
    fn new(arguments: &Arguments) -> Self {
        let start = Instant::now();
        let departures = start + Duration::from_secs(arguments.warm_up);
        let pause =
            departures + Duration::from_secs(arguments.departures.into()) / FAST_REPLACEMENT_RATE;
        let has_disturbance = arguments.departures > 0 || arguments.pause > 0;
        let measurement = pause
            + Duration::from_secs(arguments.pause)
            + RECOVERY_DURATION * u32::from(has_disturbance);
        Self {
            start,
            departures,
            pause,
            measurement,
            end: measurement + Duration::from_secs(arguments.duration),
        }
    }
}

fn get_gateway_address(index: u8) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(127, 0, 0, index + 1), 7400)
}

fn format_service_name(index: u32) -> String {
    format!("s{index}")
}

fn start_gateway(site: &Namespace, directory: &Path, arguments: &Arguments, index: u8) -> Process {
    let peers = Vec::from_iter(
        (0..arguments.gateways).map(|peer| format!("{}:7401", get_gateway_address(peer).ip())),
    );
    let services = Vec::from_iter((0..arguments.services).map(|service| {
        let (name, port) = (
            format_service_name(service),
            u32::from(FIRST_SERVICE_PORT) + service,
        );
        format!(r#"{{ name = "{name}", address = "{SERVICE_IP}:{port}", access = "public" }}"#)
    }));
    let config = format!(
        r#"listen = "{}"
peers = {peers:?}
admin = "unix:{index}.sock"
workers = 1
public.addresses = ["203.0.113.1"]
services = [{}]
plain.holder_timeout = "{}s"
"#,
        get_gateway_address(index),
        services.join(", "),
        arguments.holder_timeout,
    );
    let path = directory.join(format!("{index}.toml"));
    std::fs::write(&path, config).unwrap();
    let mut command = Command::new(arguments.program.as_ref().unwrap());
    site.spawn((command.current_dir(directory).args(["gateway", "--config"])).arg(path))
}

fn sleep_until(time: Instant) {
    std::thread::sleep(time.saturating_duration_since(Instant::now()));
}

/// The value below which `share` of the sorted `values` lie.
fn get_quantile(values: &[Duration], share: f64) -> Duration {
    let index = (values.len().saturating_sub(1) as f64 * share).round() as usize;
    values.get(index).copied().unwrap_or_default()
}

/// Runs the scenario that the command line describes. `program` is the `pumice` binary.
pub fn run(program: &Path) {
    let mut arguments = Arguments::parse();
    if !pumice_testbed::check_requirements(&[]) {
        return;
    }
    let program = (arguments.program.get_or_insert_with(|| program.into())).clone();
    let (arguments, directory) = (&arguments, tempfile::tempdir().unwrap());
    let directory = directory.path();
    Process::spawn(Command::new(program).arg("init").current_dir(directory)).wait_for_success();
    let keys = pumice_node::keys::load_keys(&directory.join("keys.toml")).unwrap();
    let site = Namespace::create("site");
    let client_host = client::create_host(&site);
    // The gateway that starts first gets the namespace's routes for plain peers.
    let mut gateways = Vec::from_iter((0..arguments.gateways).map(|index| {
        let mut gateway = start_gateway(&site, directory, arguments, index);
        gateway.wait_for_output("gateway state");
        gateway
    }));
    let process_id = gateways[0].get_id();
    let control_threads = iter_threads(process_id).filter(|thread_id| {
        std::fs::read_to_string(format!("/proc/{thread_id}/comm")).unwrap() == "control\n"
    });
    let control_threads = Vec::from_iter(control_threads);
    let schedule = Schedule::new(arguments);
    let (reports, mut reset_delays, cpu_time) = std::thread::scope(|scope| {
        let groups = Vec::from_iter((0..arguments.threads).map(|index| {
            let plan = GroupPlan {
                arguments,
                schedule,
                keys: &keys,
                index,
            };
            let group = site.call(|| BackendGroup::new(plan));
            scope.spawn(|| group.run())
        }));
        sleep_until(schedule.pause);
        if arguments.pause > 0 {
            gateways[0].send_signal(Signal::STOP);
            std::thread::sleep(Duration::from_secs(arguments.pause));
            gateways[0].send_signal(Signal::CONT);
        }
        sleep_until(schedule.measurement);
        let meter = CpuMeter::start(control_threads);
        let reset_delays = client_host.call(|| client::run_client(schedule.end));
        let cpu_time = meter.read_time();
        let reports = Vec::from_iter(groups.into_iter().map(|group| group.join().unwrap()));
        (reports, reset_delays, cpu_time)
    });
    for gateway in &mut gateways {
        assert!(gateway.is_running(), "a gateway has exited");
    }
    let cpu_percent = 100.0 * cpu_time.as_secs_f64() / arguments.duration as f64;
    println!("controller CPU: {cpu_percent:.1}% of a core");
    print_backend_results(&reports, arguments);
    reset_delays.sort_by_key(|delay| delay.unwrap_or(Duration::MAX));
    let answered = Vec::from_iter(reset_delays.iter().flatten().copied());
    println!(
        "lost flows: {} of {} reset within 5 s, {} in all, median {:.1?}, maximum {:.1?}",
        answered.partition_point(|&delay| delay <= Duration::from_secs(5)),
        reset_delays.len(),
        answered.len(),
        get_quantile(&answered, 0.5),
        get_quantile(&answered, 1.0),
    );
}

fn print_backend_results(reports: &[GroupReport], arguments: &Arguments) {
    let mut delays = Vec::from_iter(reports.iter().flat_map(|own| own.heartbeat_delays.clone()));
    delays.sort_unstable();
    let [median, p99, maximum] = [0.5, 0.99, 1.0].map(|share| get_quantile(&delays, share));
    println!(
        "heartbeats: {} a second, median {median:.1?}, p99 {p99:.1?}, maximum {maximum:.1?}",
        delays.len() as u64 / arguments.duration,
    );
    let leased_count: usize = reports.iter().map(|own| own.leased_count).sum();
    let period = reports.iter().map(|own| own.period).max().unwrap();
    println!("leases at the end: {leased_count}, period {period:.1?}");
    if arguments.crashes > 0 {
        let last_time = reports.iter().map(|own| own.last_misplaced_syn).max();
        println!(
            "last SYN for a crashed backend: after {:.1?}",
            last_time.unwrap()
        );
    }
}
