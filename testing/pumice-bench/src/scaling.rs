//! The forwarding rate of one gateway against its workers and its flows.
//!
//! Each worker has a core, which also runs one receive queue of each link, and a closed loop of
//! its own with two more cores.

use std::fs;
use std::path::Path;
use std::time::Duration;

use clap::Parser;

use crate::comparison::ExchangeArguments;
use crate::{Contender, ContenderKind, Load, Side, Topology, pin_thread};

const MAX_WORKER_COUNT: usize = 8;
/// Two of the load's queues share a core, which their timers must not fill.
const LOAD_POLL_INTERVAL_NANOS: u32 = 100_000;

/// Compares gateways with different numbers of workers and flows. Each worker takes three cores.
#[derive(Parser)]
struct Arguments {
    /// The cases to measure, each as WORKERS:FLOWS. The first is the base of the ratios
    #[arg(value_parser = parse_case, default_values = ["1:300000", "2:300000", "4:300000", "8:300000", "8:3000000"])]
    cases: Vec<Case>,
    /// Forward with the XDP program
    #[arg(long)]
    xdp: bool,
    /// Receive each worker's datagrams on the next worker's core, as a card's hash mostly does
    #[arg(long, conflicts_with = "xdp")]
    cross_core: bool,
    #[command(flatten)]
    exchanges: ExchangeArguments,
}

#[derive(Clone, Copy)]
struct Case {
    worker_count: usize,
    flow_count: u32,
}

fn parse_case(text: &str) -> Result<Case, String> {
    let counts = (text.split_once(':'))
        .and_then(|(workers, flows)| workers.parse().ok().zip(flows.parse().ok()));
    match counts {
        Some((worker_count @ 1..=MAX_WORKER_COUNT, flow_count @ 1..=4_000_000)) => Ok(Case {
            worker_count,
            flow_count,
        }),
        _ => Err(format!(
            "expected WORKERS:FLOWS, with 1 to {MAX_WORKER_COUNT} workers and 1 to 4000000 flows"
        )),
    }
}

/// Runs the comparison that the command line describes. `program` is the `pumice` binary.
pub fn run(program: &Path) {
    let arguments = Arguments::parse();
    let program = arguments.exchanges.common.select_program(program);
    if !pumice_testbed::check_requirements(&["ethtool"]) {
        return;
    }
    let cases: Vec<_> = (arguments.cases.iter())
        .map(|&case| (format!("{}:{}", case.worker_count, case.flow_count), case))
        .collect();
    let columns = ["packets a second", "packets a CPU-second", "% busy"];
    let medians = (arguments.exchanges.common).compare_cases(&cases, columns, |&case| {
        measure_case(program, &arguments, case)
    });
    for ((name, _), median) in cases.iter().zip(&medians).skip(1) {
        let [rate_ratio, cpu_ratio] = [0, 1].map(|column| median[column] / medians[0][column]);
        println!(
            "{name} over {}: {rate_ratio:.2} a second, {cpu_ratio:.2} a CPU-second",
            cases[0].0
        );
    }
}

fn measure_case(program: &Path, arguments: &Arguments, case: Case) -> [f64; 3] {
    let (common, worker_count) = (&arguments.exchanges.common, case.worker_count);
    let kind = if arguments.xdp {
        ContenderKind::Xdp
    } else {
        ContenderKind::Sockets
    };
    let topology = Topology::create_with_queues(true, worker_count, LOAD_POLL_INTERVAL_NANOS);
    // If the load stalls, the gateway challenges every backend at once. A card's queue takes such
    // a burst, but a bare veth would drop it, and the requests sent beside it.
    let inside_interface = Side::Inside.get_gateway_interface();
    (topology.gateway).run(&format!("ip link set {inside_interface} txqueuelen 10000"));
    (topology.gateway).run(&format!("tc qdisc add dev {inside_interface} root mq"));
    let contender = Contender::start_with(
        kind,
        &topology,
        program,
        case.flow_count,
        common.backends,
        |config| {
            config.workers = worker_count as _;
            // A turn of 3 ms would hold the whole window, and so limit the rate to what the window allows.
            config.max_batch_delay = Duration::ZERO.into();
            config.xdp.ipv4_capacity = config.xdp.ipv4_capacity.max(case.flow_count);
        },
    );
    let first_core = common.first_core.next_multiple_of(worker_count);
    let cores: Vec<_> = (first_core..).take(3 * worker_count).collect();
    let (gateway_cores, load_cores) = cores.split_at(worker_count);
    let (queue_cores, generator_cores) = load_cores.split_at(worker_count);
    let receive_cores = gateway_cores
        .iter()
        .cycle()
        .skip(arguments.cross_core.into());
    let receive_threads = topology
        .list_gateway_threads()
        .into_iter()
        .zip(receive_cores);
    let load_threads = topology
        .list_load_threads()
        .into_iter()
        .zip(queue_cores.iter().cycle());
    for (thread_id, &core) in receive_threads.chain(load_threads) {
        pin_thread(thread_id, &[core]);
    }
    for thread_id in contender.list_threads() {
        let index = read_worker_index(thread_id).unwrap_or(0);
        pin_thread(thread_id, &gateway_cores[index..=index]);
    }
    let mut options = arguments.exchanges.create_load_options(generator_cores);
    options.lane_count = worker_count;
    let cost = Load::run(&topology, &contender, options, |load| {
        (arguments.exchanges).measure_exchanges(&topology, &contender, load)
    });
    [
        cost.packet_count / cost.wall_seconds,
        cost.packet_count / cost.cpu_seconds,
        100.0 * cost.cpu_seconds / cost.wall_seconds / worker_count as f64,
    ]
}

fn read_worker_index(thread_id: u32) -> Option<usize> {
    let name = fs::read_to_string(format!("/proc/{thread_id}/comm")).unwrap();
    name.trim().strip_prefix("worker-")?.parse().ok()
}
