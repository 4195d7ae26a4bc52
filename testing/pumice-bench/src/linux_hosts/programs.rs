//! Redis and iperf3 through two TUN agents and a gateway, beside plain routing and HAProxy.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};
use pumice_testbed::cpu::get_affinity;
use pumice_testbed::{Process, wait_until};

use super::balancer::{BACKEND_PORT, PumiceCluster, SERVICE_ADDRESS};
use super::network::{Host, Network};
use crate::comparison::{compare_cases, name_cases};
use crate::memory::read_numbers;

const PATH_MTU: u16 = 1500;
/// The unit of `/proc/stat`.
const TICKS_PER_SECOND: f64 = 100.0;

/// Compares the rates of unmodified programs. It needs about eight cores.
#[derive(Parser)]
struct Arguments {
    /// The cases to measure [default: all]
    #[arg(value_enum)]
    cases: Vec<Case>,
    /// Runs of each case
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    /// Another `pumice` binary to measure
    #[arg(long)]
    program: Option<PathBuf>,
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Case {
    /// Straight to the backend
    Direct,
    /// One thread in TCP mode
    Haproxy,
    /// One worker with default settings
    Sockets,
    /// The same without the gateway's `busy_poll`
    Sleeping,
    /// Default settings with XDP
    Xdp,
}

/// Runs the comparison that the command line describes. `program` is the `pumice` binary.
pub fn run(program: &Path) {
    let arguments = Arguments::parse();
    if !pumice_testbed::check_requirements(&[
        "ethtool",
        "haproxy",
        "iperf3",
        "redis-benchmark",
        "redis-server",
    ]) {
        return;
    }
    let columns = [
        "requests/s, 1 client",
        "requests/s, 50 clients",
        "connections/s, 50 clients",
        "Gbit/s",
        "CPU µs a request, 1 client",
    ];
    compare_cases(
        arguments.rounds,
        &name_cases(&arguments.cases),
        columns,
        |&case| measure_programs(arguments.program.as_deref().unwrap_or(program), case),
    );
}

fn measure_programs(program: &Path, case: Case) -> [f64; 5] {
    let (cores, directory) = (get_affinity().unwrap(), tempfile::tempdir().unwrap());
    let network = Network::create(1, &cores, &cores);
    let (client, backend) = (&network.clients[0], &network.backends[0]);
    let (_haproxy, _pumice);
    let address: SocketAddr = match case {
        Case::Direct => (backend.ip, BACKEND_PORT).into(),
        Case::Haproxy => {
            _haproxy = start_haproxy(&network, directory.path());
            (network.gateways[0].ip, BACKEND_PORT).into()
        }
        Case::Sockets | Case::Sleeping | Case::Xdp => {
            let settings = format!("path_mtu = {PATH_MTU}");
            _pumice =
                PumiceCluster::start(program, &network, directory.path(), &settings, |config| {
                    (config.path_mtu, config.workers) = (PATH_MTU, 1);
                    match case {
                        Case::Sleeping => config.busy_poll = Duration::ZERO.into(),
                        Case::Xdp => config.xdp.interfaces = vec!["eth0".into()],
                        _ => {}
                    }
                });
            SERVICE_ADDRESS
        }
    };
    let (ip, port) = (address.ip(), address.port());

    let iperf = start_server(backend, &format!("iperf3 --server --port {BACKEND_PORT}"));
    let output = client.namespace.run(&format!(
        "iperf3 --json --client {ip} --port {port} --time 1"
    ));
    let report: serde_json::Value = serde_json::from_str(&output).unwrap();
    let bit_rate = report["end"]["sum_received"]["bits_per_second"]
        .as_f64()
        .unwrap();
    drop(iperf);

    let options = format!(
        "--port {BACKEND_PORT} --protected-mode no --dir {}",
        directory.path().display()
    );
    let _redis = start_server(backend, &format!("redis-server {options}"));
    let runs = [("-c 1", 10_000), ("-c 50", 60_000), ("-c 50 -k 0", 10_000)];
    let [
        (single_rate, cpu_micros),
        (parallel_rate, _),
        (connection_rate, _),
    ] = runs.map(|(options, count)| {
        let (start_time, old_idle_time) = (Instant::now(), read_idle_time(&cores));
        let output = client.namespace.run(&format!(
            "redis-benchmark -h {ip} -p {port} -t incr --csv -n {count} {options}"
        ));
        let row = output
            .lines()
            .find(|line| line.starts_with("\"INCR\""))
            .unwrap();
        let busy_time = (start_time.elapsed() * cores.len() as u32)
            .saturating_sub(read_idle_time(&cores) - old_idle_time);
        let rate = row.split('"').nth(3).unwrap().parse().unwrap();
        (rate, busy_time.as_micros() as f64 / count as f64)
    });
    // With several clients, redis-benchmark can send a few requests more than it counts.
    let counter = client.namespace.run(&format!(
        "redis-cli -h {ip} -p {port} get counter:__rand_int__"
    ));
    let expected_count: u64 = runs.iter().map(|(_, count)| count).sum();
    assert!(
        (expected_count..=expected_count + 100).contains(&counter.trim().parse().unwrap()),
        "counter: {counter}"
    );
    [
        single_rate,
        parallel_rate,
        connection_rate,
        bit_rate / 1e9,
        cpu_micros,
    ]
}

/// The sum over `cores`, since the boot.
fn read_idle_time(cores: &[usize]) -> Duration {
    let tick_counts = cores.iter().map(|core| {
        let [_, _, _, idle, io_wait] = read_numbers("/proc/stat", &format!("cpu{core}"));
        idle + io_wait
    });
    Duration::from_secs_f64(tick_counts.sum::<f64>() / TICKS_PER_SECOND)
}

fn start_server(host: &Host, command_line: &str) -> Process {
    let process = host.start_process(command_line);
    wait_until("the server listens", || {
        !host
            .namespace
            .run("ss --tcp --listening --no-header")
            .is_empty()
    });
    process
}

fn start_haproxy(network: &Network, directory: &Path) -> Process {
    let config = format!(
        "global
            nbthread 1
            maxconn 4000
        listen service
            mode tcp
            bind :{BACKEND_PORT}
            timeout connect 1m
            timeout client 1m
            timeout server 1m
            server backend {}:{BACKEND_PORT}\n",
        network.backends[0].ip
    );
    let path = directory.join("haproxy.cfg");
    fs::write(&path, config).unwrap();
    start_server(
        &network.gateways[0],
        &format!("haproxy -db -f {}", path.display()),
    )
}
