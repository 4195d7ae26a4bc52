//! CPU time for each flow of a storm, beside the same three packets as cache hits.

use std::path::Path;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};

use crate::comparison::{CommonArguments, FlowCountArgument, name_cases};
use crate::forwarding::pin_threads;
use crate::{Contender, ContenderKind, CpuMeter, Load, LoadOptions, Topology, Workload};

/// A flow's acknowledgment and its successor's request share a veth's ring, which holds 256 frames, with 32 heartbeats.
const WINDOW: u64 = 104;

/// Restarts a gateway, and sends a request, a response and an ACK on each flow, twice. It uses eight cores.
#[derive(Parser)]
struct Arguments {
    /// The cases to measure [default: all]
    #[arg(value_enum)]
    cases: Vec<Case>,
    #[command(flatten)]
    size: FlowCountArgument,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Case {
    Xdp,
    XdpAttached,
    Sockets,
    SocketsAttached,
}

/// Runs the comparison that the command line describes. `program` is the `pumice` binary.
pub fn run(program: &Path) {
    let arguments = Arguments::parse();
    let common = &arguments.common;
    if !pumice_testbed::check_requirements(&["ethtool"]) {
        return;
    }
    let columns = [
        "CPU ns a recovered flow",
        "of that, in the process",
        "CPU ns for three hits",
        "% of three hits",
        "% busy",
        "% recovered in XDP",
    ];
    common.compare_cases(&name_cases(&arguments.cases), columns, |&case| {
        measure_case(common.select_program(program), &arguments, case)
    });
}

fn measure_case(program: &Path, arguments: &Arguments, case: Case) -> [f64; 6] {
    let kind = match case {
        Case::Xdp | Case::XdpAttached => ContenderKind::Xdp,
        Case::Sockets | Case::SocketsAttached => ContenderKind::Sockets,
    };
    let (common, flow_count) = (&arguments.common, arguments.size.flows);
    let topology = Topology::create(true);
    // A saturated worker never waits for a batch. Here the window would make it do so.
    let mut contender = Contender::start_with(
        kind,
        &topology,
        program,
        flow_count,
        common.backends,
        |config| {
            config.max_batch_delay = Duration::ZERO.into();
        },
    );
    let cores = pin_threads(&topology, &contender, common.first_core);
    let options = common.create_load_options(Workload::Exchanges, WINDOW, &cores);
    let flows = Load::run(&topology, &contender, options.clone(), Load::copy_flows);

    let cluster = contender.cluster.as_mut().unwrap();
    cluster.kill_gateway(0).unwrap();
    topology
        .gateway
        .call(|| cluster.restart_gateway(0))
        .unwrap();
    pin_threads(&topology, &contender, common.first_core);
    let options = LoadOptions {
        workload: Workload::Storm {
            attach_backup: matches!(case, Case::XdpAttached | Case::SocketsAttached),
        },
        flows: Some(flows),
        ..options
    };
    Load::run(&topology, &contender, options, |load| {
        let measure_pass = || {
            let meters =
                [topology.list_gateway_threads(), contender.list_threads()].map(CpuMeter::start);
            let start = Instant::now();
            load.send_on_every_flow();
            let [receive_seconds, process_seconds] = meters.map(|meter| meter.read_seconds());
            [
                receive_seconds + process_seconds,
                process_seconds,
                start.elapsed().as_secs_f64(),
            ]
            .map(|seconds| seconds * 1e9 / f64::from(flow_count))
        };
        assert_eq!(contender.fetch_metric("cache.flows"), Some(0));
        let [miss_nanos, process_nanos, wall_nanos] = measure_pass();
        let [hit_nanos, ..] = measure_pass();
        assert_eq!(
            contender.fetch_metric("cache.flows"),
            Some(flow_count.into())
        );
        let kernel_count = contender.fetch_metric("xdp.recovered").unwrap_or(0);
        [
            miss_nanos,
            process_nanos,
            hit_nanos,
            100.0 * miss_nanos / hit_nanos,
            100.0 * miss_nanos / wall_nanos,
            100.0 * kernel_count as f64 / f64::from(flow_count),
        ]
    })
}
