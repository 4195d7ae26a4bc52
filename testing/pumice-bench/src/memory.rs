//! Memory for each open flow and after its eviction: Pumice beside NAT with conntrackd.

use std::fs;
use std::path::Path;
use std::thread;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use pumice_testbed::wait_until;

use crate::comparison::{CommonArguments, FlowCountArgument, name_cases};
use crate::connections::{WINDOW, pin_contender};
use crate::{Contender, ContenderKind, Load, Topology, Workload};

/// The slab caches of a conntrack entry and of its extensions, whose size varies by kernel.
const CONNTRACK_SLABS: [&str; 3] = ["nf_conntrack", "kmalloc-128", "kmalloc-256"];
const MAX_BASE_CONNTRACK_BYTES: f64 = 2e6;
/// The time after the last eviction at which the memory is read.
const RELEASE_DELAY: Duration = Duration::from_secs(3);

/// Compares the resident memory of idle flows. It uses eight cores.
#[derive(Parser)]
struct Arguments {
    /// The cases to measure [default: all]
    #[arg(value_enum)]
    cases: Vec<Case>,
    #[command(flatten)]
    size: FlowCountArgument,
    /// The flows opened each second. The run fails if a contender is much slower
    #[arg(long, default_value_t = 8000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Case {
    Conntrackd,
    Sockets,
    Xdp,
}

/// Runs the comparison that the command line describes. `program` is the `pumice` binary.
pub fn run(program: &Path) {
    let arguments = Arguments::parse();
    let program = arguments.common.select_program(program);
    if !pumice_testbed::check_requirements(&["conntrackd", "ethtool", "nft"]) {
        return;
    }
    let columns = [
        "MB resident without flows",
        "bytes a flow",
        "of that, in the kernel",
        "bytes an idle flow",
        "MB of fixed XDP tables",
    ];
    (arguments.common).compare_cases(&name_cases(&arguments.cases), columns, |&case| {
        measure_case(program, &arguments, case)
    });
}

fn measure_case(program: &Path, arguments: &Arguments, case: Case) -> [f64; 5] {
    let kind = match case {
        Case::Conntrackd => ContenderKind::Conntrackd,
        Case::Sockets => ContenderKind::Sockets,
        Case::Xdp => ContenderKind::Xdp,
    };
    let common = &arguments.common;
    let idle_timeout = Duration::from_secs(2)
        + Duration::from_secs(arguments.size.flows.into()) * 5 / 4 / arguments.rate;
    if case == Case::Conntrackd {
        // A deleted namespace frees its entries later.
        wait_until("conntrack has few entries on this machine", || {
            read_slab_bytes(CONNTRACK_SLABS[0]) < MAX_BASE_CONNTRACK_BYTES
        });
    }
    let topology = Topology::create(true);
    let contender = Contender::start_with(
        kind,
        &topology,
        program,
        arguments.size.flows,
        common.backends,
        |config| {
            config.cache.idle_timeout = idle_timeout.into();
        },
    );
    let generator_cores = pin_contender(&topology, &contender, common.first_core);
    let options = common.create_load_options(Workload::IdleConnections, WINDOW, &generator_cores);
    let read_resident_bytes = || {
        contender
            .list_processes()
            .into_iter()
            .map(read_process_bytes)
            .sum::<f64>()
    };
    // The machine's total, so it is read only for the contender that allocates in the kernel.
    let read_kernel_bytes = || match case {
        Case::Conntrackd => CONNTRACK_SLABS.map(read_slab_bytes).iter().sum(),
        _ => 0.0,
    };
    let read_cached_count = || contender.fetch_metric("cache.flows");
    Load::run(&topology, &contender, options, |load| {
        let flow_count = u64::from(contender.flow_count);
        let (base_bytes, base_kernel_bytes) = (read_resident_bytes(), read_kernel_bytes());
        load.send_paced_requests(flow_count, arguments.rate);
        if let Some(replication) = &contender.replication {
            wait_until("the standby has every flow", || {
                replication.read_replicated_count() == flow_count
            });
        }
        let kernel_bytes = read_kernel_bytes() - base_kernel_bytes;
        let open_bytes = read_resident_bytes() - base_bytes + kernel_bytes;
        // conntrack cannot evict an idle flow without breaking it.
        let idle_bytes = read_cached_count().map_or(open_bytes, |cached_count| {
            assert_eq!(
                cached_count, flow_count,
                "flows expired before the last one was open"
            );
            thread::sleep(idle_timeout);
            wait_until("every flow is evicted", || read_cached_count() == Some(0));
            thread::sleep(RELEASE_DELAY);
            read_resident_bytes() - base_bytes
        });
        let [open_bytes, kernel_bytes, idle_bytes] =
            [open_bytes, kernel_bytes, idle_bytes].map(|bytes| bytes / flow_count as f64);
        let table_bytes = contender.fetch_metric("xdp.bytes").unwrap_or(0) as f64;
        [
            base_bytes / 1e6,
            open_bytes,
            kernel_bytes,
            idle_bytes,
            table_bytes / 1e6,
        ]
    })
}

pub(crate) fn read_process_bytes(process_id: u32) -> f64 {
    let [kibibytes] = read_numbers(&format!("/proc/{process_id}/smaps_rollup"), "Rss:");
    kibibytes * 1024.0
}

fn read_slab_bytes(name: &str) -> f64 {
    let [active_count, _, object_bytes] = read_numbers("/proc/slabinfo", name);
    active_count * object_bytes
}

/// The numbers after the word `key` in the file `path`.
pub(crate) fn read_numbers<const N: usize>(path: &str, key: &str) -> [f64; N] {
    let text = fs::read_to_string(path).unwrap();
    let mut words = text
        .split_whitespace()
        .skip_while(|&word| word != key)
        .skip(1);
    std::array::from_fn(|_| words.next().unwrap().parse().unwrap())
}
