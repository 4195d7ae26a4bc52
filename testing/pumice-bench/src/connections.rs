//! CPU time for each short connection: Pumice beside NAT with conntrackd, and beside HAProxy.

use std::path::Path;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};

use crate::comparison::{CommonArguments, DurationArgument, name_cases};
use crate::{Bundling, Contender, ContenderKind, CpuMeter, Load, Topology, Workload, pin_thread};

/// The devices that open connections.
const DEVICE_COUNT: u32 = 300_000;
/// A connection has up to three frames in a veth's ring, which holds 256.
pub(crate) const WINDOW: u64 = 72;
/// Closed connections then expire as fast as new ones come.
const WARM_UP_SECONDS: u64 = 2;

/// Compares the cost of a handshake, one exchange and a close. It uses eight cores.
#[derive(Parser)]
struct Arguments {
    /// The cases to measure [default: all]
    #[arg(value_enum)]
    cases: Vec<Case>,
    /// The connections offered each second. A contender that is too slow gets fewer
    #[arg(long, default_value_t = 25_000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    rate: u32,
    #[command(flatten)]
    duration: DurationArgument,
    /// Set Pumice's `max_batch_delay` to 0
    #[arg(long)]
    no_batch_delay: bool,
    /// Moderate the interrupts of every contender's devices, with this interval in microseconds
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    moderation: Option<u32>,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Case {
    Conntrackd,
    Xdp,
    PlainXdp,
    Haproxy,
    Sockets,
    Nftables,
    XdpUdpSend,
    XdpUdpReceive,
    SocketsAllBundled,
}

/// Runs the comparison that the command line describes. `program` is the `pumice` binary.
pub fn run(program: &Path) {
    let arguments = Arguments::parse();
    let program = arguments.common.select_program(program);
    if !pumice_testbed::check_requirements(&["conntrackd", "ethtool", "haproxy", "nft", "ss"]) {
        return;
    }
    let cases = name_cases(&arguments.cases);
    let columns = [
        "CPU µs a connection",
        "of that, in receive threads",
        "connections a second",
    ];
    let medians = (arguments.common).compare_cases(&cases, columns, |&case| {
        measure_case(program, &arguments, case)
    });
    let iter_cases = |selection: &'static [Case]| {
        cases
            .iter()
            .zip(&medians)
            .filter(move |((_, case), _)| selection.contains(case))
    };
    for ((name, _), median) in iter_cases(&[Case::Xdp, Case::PlainXdp, Case::Sockets]) {
        for ((peer_name, _), peer_median) in iter_cases(&[Case::Conntrackd, Case::Haproxy]) {
            println!("{name} over {peer_name}: {:.2}", median[0] / peer_median[0]);
        }
    }
}

fn measure_case(program: &Path, arguments: &Arguments, case: Case) -> [f64; 3] {
    let kind = match case {
        Case::Conntrackd => ContenderKind::Conntrackd,
        Case::Xdp | Case::XdpUdpSend | Case::XdpUdpReceive => ContenderKind::Xdp,
        Case::PlainXdp => ContenderKind::PlainXdp,
        Case::Haproxy => ContenderKind::Haproxy,
        Case::Nftables => ContenderKind::Nftables,
        Case::Sockets | Case::SocketsAllBundled => ContenderKind::Sockets,
    };
    let common = &arguments.common;
    let topology = Topology::create(true);
    if let Some(micros) = arguments.moderation {
        topology.moderate_interrupts(micros);
    }
    let contender = Contender::start_with(
        kind,
        &topology,
        program,
        DEVICE_COUNT,
        common.backends,
        |config| {
            config.xdp.raw_send = case != Case::XdpUdpSend;
            config.xdp.raw_receive = case != Case::XdpUdpReceive;
            if arguments.no_batch_delay {
                config.max_batch_delay = Duration::ZERO.into();
            }
        },
    );
    let generator_cores = pin_contender(&topology, &contender, common.first_core);
    let mut options =
        common.create_load_options(Workload::ShortConnections, WINDOW, &generator_cores);
    options.has_plain_devices = case == Case::PlainXdp;
    if case == Case::SocketsAllBundled {
        options.bundling = Bundling::All;
    }
    Load::run(&topology, &contender, options, |load| {
        let [warm_up_count, count] = [WARM_UP_SECONDS, arguments.duration.seconds]
            .map(|seconds| seconds * u64::from(arguments.rate));
        load.send_paced_requests(warm_up_count, arguments.rate);
        let meters =
            [topology.list_gateway_threads(), contender.list_threads()].map(CpuMeter::start);
        let start = Instant::now();
        load.send_paced_requests(count, arguments.rate);
        let rate = count as f64 / start.elapsed().as_secs_f64();
        let [receive_micros, process_micros] =
            meters.map(|meter| meter.read_seconds() * 1e6 / count as f64);
        if let Some(replication) = &contender.replication {
            let share = replication.read_replicated_count() as f64 / (warm_up_count + count) as f64;
            eprintln!(
                "the standby has received {:.1}% of the connections",
                100.0 * share
            );
        }
        [receive_micros + process_micros, receive_micros, rate]
    })
}

/// Gives the contender `first_core`, and each conntrackd a core of its own, since its real-time
/// priority would otherwise preempt the receive threads for every event. Returns the generators' cores.
pub(crate) fn pin_contender(
    topology: &Topology,
    contender: &Contender,
    first_core: usize,
) -> Vec<usize> {
    for thread_id in [topology.list_gateway_threads(), contender.list_threads()].concat() {
        pin_thread(thread_id, &[first_core]);
    }
    let daemons = contender
        .replication
        .iter()
        .flat_map(|replication| &replication.daemons);
    for (core, daemon) in (first_core + 1..).zip(daemons) {
        pin_thread(daemon.get_id(), &[core]);
    }
    topology.pin_load_threads([first_core + 3, first_core + 4]);
    (first_core + 5..first_core + 8).collect()
}
