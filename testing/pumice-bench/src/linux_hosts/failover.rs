//! One gateway of two fails while its flows send: Pumice beside nftables with conntrackd.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::{Parser, Subcommand, ValueEnum};
use pumice_io::{Signal, read_clock};
use pumice_node::config::PlainConfig;
use pumice_testbed::cpu::get_affinity;
use pumice_testbed::{Process, wait_until};
use pumice_wire::Instant;

use super::balancer::{PumiceCluster, read_conntrack_count, start_linux_nat};
use super::exchanges::{ClientOptions, FAULT_LEAD_TIME, run_client, run_server};
use super::flood::{Flood, FloodKind};
use super::network::{Host, Network, read_retransmission_count};
use crate::comparison::{compare_cases, name_cases};
use crate::contenders::{format_standby_command, read_external_count};
use crate::memory::{read_numbers, read_process_bytes};

/// How long the router takes to withdraw the failed gateway. Clients with an agent need no router.
const DETECTION_TIME: Duration = Duration::from_millis(50);
/// With `--late-flows`, the last flows open in this time before the fault.
const LATE_DURATION: Duration = Duration::from_millis(400);
/// The time from choosing the storm's start to that start, in which the profiler starts too.
const START_DELAY: Duration = Duration::from_millis(700);
/// The packets a second of `--flood`, and its longest duration.
const FLOOD_LOAD: (u32, Duration) = (100_000, Duration::from_secs(60));
const SAMPLES_PER_SECOND: f64 = 499.0;

/// Compares the stalls of Linux's TCP when a gateway fails. It uses every core.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Arguments {
    #[command(subcommand)]
    role: Option<Role>,
    /// The cases to measure [default: all]
    #[arg(value_enum)]
    cases: Vec<Case>,
    /// The flows that the failing gateway holds
    #[arg(long, default_value_t = 200_000)]
    flows: usize,
    /// How many of them send within 200 ms. Each value is measured
    #[arg(long, value_delimiter = ',', default_value = "10000,50000,200000")]
    senders: Vec<usize>,
    /// Client hosts, and as many backend hosts
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u8).range(1..=100))]
    hosts: u8,
    /// The gateways' cores, and Pumice's workers
    #[arg(long, default_value_t = 6)]
    gateway_cores: usize,
    /// The cores that clients, backends and agents share
    #[arg(long, default_value_t = 21)]
    host_cores: usize,
    /// New connections a second of each client, before the storm
    #[arg(long, default_value_t = 2500)]
    connection_rate: u32,
    /// Open the last flows right up to the fault
    #[arg(long)]
    late_flows: bool,
    /// Send the service 100,000 such segments a second from forged sources, on up to two further cores
    #[arg(long, value_enum)]
    flood: Option<FloodKind>,
    /// Let the gateway keep running
    #[arg(long)]
    no_fault: bool,
    /// Print the functions that took the most time in each storm
    #[arg(long)]
    profile: bool,
    /// Runs of each case
    #[arg(long, default_value_t = 3)]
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
    Client(ClientOptions),
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Case {
    /// The standby injects each entry as it arrives.
    Conntrackd,
    /// The standby commits its entries at the failover.
    ConntrackdCommit,
    Sockets,
    Xdp,
    /// The clients have no agent, and the gateways use a TUN device.
    PlainTun,
    /// The clients have no agent.
    PlainXdp,
}

enum Balancer {
    LinuxNat {
        /// The two daemons, and then the commit if one has started.
        processes: Vec<Process>,
        /// Has the daemons' files. Absent if they inject.
        commit_directory: Option<PathBuf>,
    },
    Pumice(Box<PumiceCluster>),
}

/// Runs the comparison that the command line describes. `program` is the `pumice` binary.
pub fn run(program: &Path) {
    let arguments = Arguments::parse();
    pumice_io::raise_open_file_limit().unwrap();
    match &arguments.role {
        Some(Role::Server) => return run_server(),
        Some(Role::Client(options)) => return run_client(options),
        None if !pumice_testbed::check_requirements(&["conntrackd", "ethtool", "nft", "perf"]) => {
            return;
        }
        None => {}
    }
    let cases: Vec<_> = (arguments.senders.iter())
        .flat_map(|&count| {
            let cases = name_cases(&arguments.cases).into_iter();
            cases.map(move |(name, case)| (format!("{name}, {count} senders"), (case, count)))
        })
        .collect();
    let columns = [
        "broken",
        "stall p50, ms",
        "p99.9",
        "max",
        "max after the failover",
        "connect max, ms",
        "retransmissions",
        "host CPU, ms",
        "gateway CPU, ms",
        "agents, MB",
        "gateway, MB",
    ];
    compare_cases(
        arguments.rounds,
        &cases,
        columns,
        |&(case, sender_count)| {
            measure_storm(
                arguments.program.as_deref().unwrap_or(program),
                &arguments,
                case,
                sender_count,
            )
        },
    );
}

fn measure_storm(
    program: &Path,
    arguments: &Arguments,
    case: Case,
    sender_count: usize,
) -> [f64; 11] {
    let all_cores = get_affinity().unwrap();
    let cores = all_cores.get(..arguments.gateway_cores + arguments.host_cores);
    let cores = cores.expect("--gateway-cores and --host-cores exceed the available cores");
    let (gateway_cores, host_cores) = cores.split_at(arguments.gateway_cores);
    let (host_count, directory) = (usize::from(arguments.hosts), tempfile::tempdir().unwrap());
    let network = Network::create(host_count, gateway_cores, host_cores);
    let own_program = std::env::current_exe().unwrap().display().to_string();
    let start_role = |hosts: &[Host], role: &str| -> Vec<Process> {
        let processes = hosts
            .iter()
            .map(|host| host.start_process(&format!("{own_program} {role}")));
        let mut processes: Vec<_> = processes.collect();
        processes
            .iter_mut()
            .for_each(|process| process.wait_for_output("ready"));
        processes
    };
    let mut balancer = Balancer::start(program, &network, directory.path(), case);
    let _servers = start_role(&network.backends, "server");
    let [flows_per_host, senders_per_host] =
        [arguments.flows, sender_count].map(|count| count / host_count);
    let late_count = (LATE_DURATION * arguments.connection_rate).as_secs() as usize;
    let late_count = late_count.min(flows_per_host / 2) * usize::from(arguments.late_flows);
    let (early_count, start_path) = (flows_per_host - late_count, directory.path().join("start"));
    let role = format!(
        "client {early_count} {late_count} {senders_per_host} {} {}",
        arguments.connection_rate,
        start_path.display()
    );
    let flood_cores = &all_cores[cores.len()..all_cores.len().min(cores.len() + 2)];
    let flood = (arguments.flood).map(|kind| {
        let hosts = [&network.router, &network.clients[0].namespace];
        Flood::start(hosts, kind, flood_cores, FLOOD_LOAD)
    });
    let clients = start_role(&network.clients, &role);
    if !arguments.no_fault {
        balancer.prepare_standby(&network, early_count * host_count);
    }

    let count_retransmissions = || -> u64 {
        network
            .clients
            .iter()
            .chain(&network.backends)
            .map(|host| read_retransmission_count(&host.namespace))
            .sum()
    };
    let old_retransmission_count = count_retransmissions();
    let profiler = Profiler::start(&network, directory.path(), arguments.profile);
    let start_time = read_clock() + START_DELAY;
    fs::write(&start_path, start_time.as_micros().to_string()).unwrap();
    if !arguments.no_fault {
        balancer.fail_first_gateway(&network, start_time);
    }
    let (mut stalls, mut end_time, mut broken_count) = (Vec::new(), start_time, 0.0);
    let [mut connect_millis, mut recovery_millis] = [0f64; 2];
    for client in &clients {
        let line = client.wait_for_line("stalls:");
        stalls.extend(
            line.split_whitespace()
                .map(|micros| micros.parse::<f64>().unwrap() / 1e3),
        );
        broken_count += client.wait_for_line("broken: ").parse::<f64>().unwrap();
        connect_millis = connect_millis.max(client.wait_for_line("connect: ").parse().unwrap());
        recovery_millis = recovery_millis.max(client.wait_for_line("recovery: ").parse().unwrap());
        end_time = end_time.max(Instant::from_micros(
            client.wait_for_line("end: ").parse().unwrap(),
        ));
    }
    if let Some(flood) = flood {
        eprintln!("the flood had {:.0} packets a second", flood.stop());
    }
    let retransmission_count = count_retransmissions() - old_retransmission_count;
    let busy_cores = profiler.collect_samples(&network, start_time, end_time);
    let sum_cpu_millis = |cores: &[usize]| {
        busy_cores
            .iter()
            .filter(|core| cores.contains(core))
            .count() as f64
            * 1e3
            / SAMPLES_PER_SECOND
    };
    stalls.sort_by(f64::total_cmp);
    let get_quantile = |share: f64| {
        *stalls
            .get((stalls.len() as f64 * share) as usize)
            .unwrap_or(&f64::NAN)
    };
    let (agent_bytes, gateway_bytes) =
        balancer.read_memory(&network, usize::from(!arguments.no_fault));
    [
        broken_count,
        get_quantile(0.5),
        get_quantile(0.999),
        stalls.last().copied().unwrap_or(f64::NAN),
        recovery_millis,
        connect_millis,
        retransmission_count as f64,
        sum_cpu_millis(host_cores),
        sum_cpu_millis(gateway_cores),
        agent_bytes / 1e6,
        gateway_bytes / 1e6,
    ]
}

impl Balancer {
    fn start(program: &Path, network: &Network, directory: &Path, case: Case) -> Self {
        let gateway = &network.gateways[0];
        if !matches!(case, Case::Sockets | Case::Xdp) {
            (network.router).run(&format!("ip route add default via {}", gateway.ip));
        }
        if let Case::Conntrackd | Case::ConntrackdCommit = case {
            let is_injected = case == Case::Conntrackd;
            let gateways = network.gateways.each_ref().map(|host| &host.namespace);
            let ips = Vec::from_iter(network.backends.iter().map(|host| host.ip.into()));
            return Self::LinuxNat {
                processes: (gateway
                    .call(|| start_linux_nat(gateways, &ips, directory, is_injected)))
                .into(),
                commit_directory: (!is_injected).then(|| directory.into()),
            };
        }
        // The hosts share their cores, so their agents do not poll.
        let settings = "busy_poll = '0s'\nrefresh_interval = '1s'";
        Self::Pumice(Box::new(PumiceCluster::start(
            program,
            network,
            directory,
            settings,
            |config| {
                config.workers = gateway.cores.len();
                let has_xdp = matches!(case, Case::Xdp | Case::PlainXdp);
                (config.xdp.interfaces).extend(has_xdp.then(|| "eth0".into()));
                config.plain =
                    matches!(case, Case::PlainTun | Case::PlainXdp).then(PlainConfig::default);
            },
        )))
    }

    /// Pumice's second gateway starts only now, so that it has cached no flow.
    fn prepare_standby(&mut self, network: &Network, flow_count: usize) {
        match self {
            Self::LinuxNat {
                commit_directory, ..
            } => wait_until("the standby has every flow", || {
                let standby = &network.gateways[1];
                flow_count
                    <= match commit_directory {
                        Some(directory) => {
                            read_external_count(&standby.namespace, directory) as usize
                        }
                        None => read_conntrack_count(&standby.namespace),
                    }
            }),
            Self::Pumice(pumice) => pumice.add_gateway(network),
        }
    }

    fn fail_first_gateway(&mut self, network: &Network, start_time: Instant) {
        let sleep_until = |time: Instant| std::thread::sleep(time - time.min(read_clock()));
        let [failed, standby] = network.gateways.each_ref().map(|host| host.ip);
        std::thread::sleep((start_time - read_clock()).saturating_sub(FAULT_LEAD_TIME));
        let is_routed = match self {
            Self::LinuxNat { .. } => true,
            Self::Pumice(pumice) => pumice.has_plain_clients(),
        };
        if is_routed {
            network.router.run("ip route replace blackhole default");
        }
        // An exit would use the survivor's cores.
        match self {
            Self::LinuxNat { processes, .. } => processes[0].send_signal(Signal::STOP),
            Self::Pumice(pumice) => {
                (network.router).run(&format!("ip route add blackhole {failed}"));
                pumice.cluster.signal_gateway(0, Signal::STOP).unwrap();
            }
        }
        if is_routed {
            sleep_until(start_time + DETECTION_TIME);
            (network.router).run(&format!("ip route replace default via {standby}"));
        }
        if let Self::LinuxNat {
            processes,
            commit_directory: Some(directory),
        } = self
        {
            let command = format_standby_command(directory, "-c");
            processes.push(network.gateways[1].start_process(&command));
        }
    }

    /// The bytes of all agents, and of gateway `index`.
    fn read_memory(&self, network: &Network, index: usize) -> (f64, f64) {
        match self {
            Self::LinuxNat { processes, .. } => {
                let [_, _, entry_bytes] = read_numbers("/proc/slabinfo", "nf_conntrack");
                let table_bytes =
                    read_conntrack_count(&network.gateways[index].namespace) as f64 * entry_bytes;
                (
                    0.0,
                    table_bytes + read_process_bytes(processes[index].get_id()),
                )
            }
            Self::Pumice(pumice) => (
                pumice
                    .agents
                    .iter()
                    .map(|(agent, _)| read_process_bytes(agent.get_id()))
                    .sum(),
                read_process_bytes(pumice.cluster.gateways()[index].get_process_id().unwrap()),
            ),
        }
    }
}

/// Samples every core with `perf`. The scheduler's figures omit softirqs that run on an idle core.
struct Profiler {
    process: Process,
    path: String,
    prints_profile: bool,
}

impl Profiler {
    fn start(network: &Network, directory: &Path, prints_profile: bool) -> Self {
        let path = directory.join("perf.data").display().to_string();
        let synthesized_events = if prints_profile { "all" } else { "no" };
        let process = network.router.start(&format!(
            "perf record --all-cpus --event cpu-clock --freq {SAMPLES_PER_SECOND} --clockid monotonic \
             --synth {synthesized_events} --no-buildid --no-bpf-event --output {path}"
        ));
        Self {
            process,
            path,
            prints_profile,
        }
    }

    /// The core of each sample between the two times that found its core busy.
    fn collect_samples(
        mut self,
        network: &Network,
        start_time: Instant,
        end_time: Instant,
    ) -> Vec<usize> {
        self.process.send_signal(Signal::TERM);
        self.process.wait_for_exit();
        let [start, end] = [start_time, end_time].map(|time| time.as_micros() as f64 / 1e6);
        let hosts = [&network.gateways[0], &network.clients[0]];
        for host in hosts.into_iter().filter(|_| self.prints_profile) {
            let cores = Vec::from_iter(host.cores.iter().map(usize::to_string)).join(",");
            for keys in ["comm", "sym"] {
                let report = network.router.run(&format!(
                    "perf report --quiet --input {} --time {start:.6},{end:.6} --cpu {cores} --sort {keys} --percent-limit 0.5",
                    self.path
                ));
                eprintln!("cores {cores}:\n{}", report.trim_end());
            }
        }
        let text = network.router.run(&format!(
            "perf script --input {} --fields cpu,ip,sym --time {start:.6},{end:.6}",
            self.path
        ));
        (text
            .lines()
            .filter(|line| !line.contains("idle") && !line.contains("halt")))
        .filter_map(|line| {
            line.trim()
                .strip_prefix('[')?
                .split_once(']')?
                .0
                .parse()
                .ok()
        })
        .collect()
    }
}
