//! Packets forwarded for each CPU-second: XDP beside nftables, and sockets beside nginx.
//!
//! In the `udp` cases devices send UDP on open flows. In the `dns` cases each request has a new port, and is two packets.

use std::path::Path;

use clap::{Parser, ValueEnum};
use pumice_gateway::{Access, Affinity};
use pumice_wire::Protocol;

use crate::comparison::{ExchangeArguments, FlowCountArgument, name_cases};
use crate::{Bundling, Contender, ContenderKind, Load, Topology, Workload, pin_thread};

/// One for the contender, two for the load's receive threads, and the rest for generators.
const CORE_COUNT: usize = 8;

/// Compares the forwarding cost of load balancers on one core. It uses eight cores.
#[derive(Parser)]
struct Arguments {
    /// The cases to measure [default: all]
    #[arg(value_enum)]
    cases: Vec<Case>,
    /// Give the gateway the sender's sk_buffs, as a plain veth does, instead of a card's bare frames
    #[arg(long)]
    sk_buffs: bool,
    #[command(flatten)]
    size: FlowCountArgument,
    #[command(flatten)]
    exchanges: ExchangeArguments,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Case {
    Nftables,
    Xdp,
    XdpInsideBundled,
    XdpGeneric,
    Nginx,
    Sockets,
    SocketsInsideBundled,
    SocketsAllBundled,
    PlainNftables,
    PlainXdp,
    UdpNftables,
    UdpXdp,
    DnsNginx,
    DnsXdp,
    DnsSockets,
}

impl Case {
    /// The contender, the bundling and the case to compare with.
    fn get_definition(self) -> (ContenderKind, Bundling, Self) {
        use ContenderKind as Kind;
        match self {
            Self::Nftables => (Kind::Nftables, Bundling::None, Self::Nftables),
            Self::Xdp => (Kind::Xdp, Bundling::None, Self::Nftables),
            Self::XdpInsideBundled => (Kind::Xdp, Bundling::Inside, Self::Nftables),
            Self::XdpGeneric => (Kind::GenericXdp, Bundling::None, Self::Nftables),
            Self::Nginx => (Kind::Nginx, Bundling::None, Self::Nginx),
            Self::Sockets => (Kind::Sockets, Bundling::None, Self::Nginx),
            Self::SocketsInsideBundled => (Kind::Sockets, Bundling::Inside, Self::Nginx),
            Self::SocketsAllBundled => (Kind::Sockets, Bundling::All, Self::Nginx),
            Self::PlainNftables => (Kind::Nftables, Bundling::None, Self::PlainNftables),
            Self::PlainXdp => (Kind::PlainXdp, Bundling::None, Self::PlainNftables),
            Self::UdpNftables => (Kind::Nftables, Bundling::None, Self::UdpNftables),
            Self::UdpXdp => (Kind::PlainXdp, Bundling::None, Self::UdpNftables),
            Self::DnsNginx => (Kind::NginxQueries, Bundling::None, Self::DnsNginx),
            Self::DnsXdp => (Kind::PlainXdp, Bundling::None, Self::DnsNginx),
            Self::DnsSockets => (Kind::PlainSockets, Bundling::Inside, Self::DnsNginx),
        }
    }

    /// The workload and the service's affinity, if the devices send UDP.
    fn find_udp_workload(self) -> Option<(Workload, Affinity)> {
        match self.get_definition().2 {
            Self::UdpNftables => Some((Workload::Datagrams, Affinity::Tuple)),
            Self::DnsNginx => Some((Workload::Queries, Affinity::None)),
            _ => None,
        }
    }
}

/// Runs the comparison that the command line describes. `program` is the `pumice` binary.
pub fn run(program: &Path) {
    let arguments = Arguments::parse();
    let common = &arguments.exchanges.common;
    if !pumice_testbed::check_requirements(&["ethtool", "nft", "nginx", "ss"]) {
        return;
    }
    let cases = name_cases(&arguments.cases);
    let columns = [
        "packets a CPU-second",
        "flows",
        "% busy",
        "packets a datagram",
        "% in XDP",
    ];
    let medians = common.compare_cases(&cases, columns, |&case| {
        measure_case(common.select_program(program), &arguments, case)
    });
    let results: Vec<_> = cases.iter().zip(medians).collect();
    for &((name, case), median) in &results {
        let peer = Some(case.get_definition().2).filter(|peer| peer != case);
        if let Some(((peer_name, _), peer_median)) =
            results.iter().find(|((_, other), _)| Some(*other) == peer)
        {
            println!("{name} over {peer_name}: {:.2}", median[0] / peer_median[0]);
        }
    }
}

fn measure_case(program: &Path, arguments: &Arguments, case: Case) -> [f64; 5] {
    let (kind, bundling, _) = case.get_definition();
    let (exchanges, common) = (&arguments.exchanges, &arguments.exchanges.common);
    let topology = Topology::create(!arguments.sk_buffs);
    let contender = Contender::start_with(
        kind,
        &topology,
        program,
        arguments.size.flows,
        common.backends,
        |config| {
            if let Some((_, affinity)) = case.find_udp_workload() {
                let service = &mut config.services[0];
                (service.protocol, service.affinity) = (Protocol::Udp, Some(affinity));
                service.access = Some(Access::Public);
            }
        },
    );
    let cores = pin_threads(&topology, &contender, common.first_core);
    let mut options = exchanges.create_load_options(&cores);
    options.bundling = bundling;
    options.has_plain_devices = matches!(case, Case::PlainNftables | Case::PlainXdp);
    if let Some((workload, _)) = case.find_udp_workload() {
        (options.workload, options.has_plain_devices) = (workload, true);
    }
    let cost = Load::run(&topology, &contender, options, |load| {
        exchanges.measure_exchanges(&topology, &contender, load)
    });
    [
        cost.packet_count / cost.cpu_seconds,
        contender.flow_count.into(),
        100.0 * cost.cpu_seconds / cost.wall_seconds,
        cost.packet_count / cost.datagram_count,
        100.0 * cost.kernel_count / cost.packet_count,
    ]
}

/// Gives the contender `first_core`, and returns the generators' cores.
pub(crate) fn pin_threads(
    topology: &Topology,
    contender: &Contender,
    first_core: usize,
) -> Vec<usize> {
    for thread_id in [topology.list_gateway_threads(), contender.list_threads()].concat() {
        pin_thread(thread_id, &[first_core]);
    }
    topology.pin_load_threads([first_core + 1, first_core + 2]);
    (first_core + 3..first_core + CORE_COUNT).collect()
}
