//! Packets forwarded for each CPU-second: XDP beside nftables, and sockets beside nginx.

use std::path::Path;
use std::time::{Duration, Instant};

use clap::{Parser, ValueEnum};

use crate::{
    Bundling, Contender, ContenderKind, CpuMeter, Load, LoadOptions, Topology, Workload, pin_thread,
};

/// One for the contender, two for the load's receive threads, and the rest for generators.
const CORE_COUNT: usize = 8;
const WARM_UP_DURATION: Duration = Duration::from_millis(500);

/// Compares the forwarding cost of load balancers on one core.
#[derive(Parser)]
struct Arguments {
    /// The cases to measure [default: all]
    #[arg(value_enum)]
    cases: Vec<Case>,
    /// The open flows
    #[arg(long, default_value_t = 300_000, value_parser = clap::value_parser!(u32).range(1..=4_000_000))]
    flows: u32,
    /// The backends
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u16).range(1..))]
    backends: u16,
    /// The runs of each case. The cases take turns
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    rounds: u8,
    /// The measured time of one run
    #[arg(long, default_value_t = 4)]
    seconds: u64,
    /// The requests in flight. A veth's ring holds 256 frames
    #[arg(long, default_value_t = 224)]
    window: u64,
    /// Make all flows equally busy
    #[arg(long)]
    uniform: bool,
    /// Give the gateway the sender's sk_buffs, as a plain veth does, instead of a card's bare frames
    #[arg(long)]
    sk_buffs: bool,
    /// The first of the eight cores to use
    #[arg(long, default_value_t = 0)]
    first_core: usize,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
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
        }
    }

    fn get_name(self) -> String {
        self.to_possible_value().unwrap().get_name().into()
    }
}

/// Runs the comparison that the command line describes. `program` is the `pumice` binary.
pub fn run(program: &Path) {
    let mut arguments = Arguments::parse();
    if !pumice_testbed::check_requirements(&["ethtool", "nft", "nginx", "ss"]) {
        return;
    }
    if arguments.cases.is_empty() {
        arguments.cases = Case::value_variants().into();
    }
    let mut rates = vec![Vec::new(); arguments.cases.len()];
    for _ in 0..arguments.rounds {
        let seed = rand::random();
        for (&case, rates) in arguments.cases.iter().zip(&mut rates) {
            rates.push(measure_case(program, &arguments, case, seed));
        }
    }
    println!(
        "\n| case | packets per CPU-second: median | worst | best | median over its peer's | worst over its peer's best |"
    );
    println!("|---|---|---|---|---|---|");
    rates
        .iter_mut()
        .for_each(|rates| rates.sort_by(f64::total_cmp));
    let summarize = |rates: &[f64]| [rates[rates.len() / 2], rates[0], rates[rates.len() - 1]];
    for (&case, case_rates) in arguments.cases.iter().zip(&rates) {
        let [median, worst, best] = summarize(case_rates);
        let peer = case.get_definition().2;
        let peer_index = (arguments.cases.iter()).position(|&other| other == peer && other != case);
        let ratios = peer_index.map_or("|".into(), |index| {
            let [peer_median, _, peer_best] = summarize(&rates[index]);
            format!("{:.2} | {:.2}", median / peer_median, worst / peer_best)
        });
        println!(
            "| {} | {median:.0} | {worst:.0} | {best:.0} | {ratios} |",
            case.get_name()
        );
    }
}

/// Returns the packets forwarded for each CPU-second in one run.
fn measure_case(program: &Path, arguments: &Arguments, case: Case, seed: u64) -> f64 {
    let (kind, bundling, _) = case.get_definition();
    let cores: Vec<_> = (arguments.first_core..).take(CORE_COUNT).collect();
    let topology = Topology::create(!arguments.sk_buffs);
    let contender = Contender::start(
        kind,
        &topology,
        program,
        arguments.flows,
        arguments.backends,
    );
    let thread_ids = [topology.list_gateway_threads(), contender.list_threads()].concat();
    thread_ids
        .iter()
        .for_each(|&thread_id| pin_thread(thread_id, &cores[..1]));
    topology.pin_load_threads([cores[1], cores[2]]);
    let options = LoadOptions {
        workload: Workload::Exchanges,
        lane_count: 1,
        backend_count: arguments.backends,
        window: arguments.window,
        is_uniform: arguments.uniform,
        bundling,
        seed,
        cores: cores[3..].into(),
    };
    Load::run(&topology, &contender, options, |load| {
        load.send_requests(WARM_UP_DURATION);
        let read_kernel_count = || {
            let status = contender.cluster.as_ref()?.gateways()[0]
                .fetch_status()
                .unwrap();
            status.counters.get("xdp.forwarded").copied()
        };
        let old_kernel_count = read_kernel_count();
        eprint!("{:<24}", case.get_name());
        let (meter, start) = (CpuMeter::start(thread_ids), Instant::now());
        let totals = load.send_requests(Duration::from_secs(arguments.seconds));
        let (cpu_seconds, wall_seconds) = (meter.read_seconds(), start.elapsed().as_secs_f64());
        let packet_count = 2.0 * totals.reply_count as f64;
        let kernel_share = (read_kernel_count().zip(old_kernel_count)).map(|(new, old)| {
            format!(", {:.2}% in XDP", 100.0 * (new - old) as f64 / packet_count)
        });
        eprintln!(
            "{:>8.0}/CPU-s, {} flows, core {:.0}% busy, {:.2} packets a datagram{}",
            packet_count / cpu_seconds,
            contender.flow_count,
            100.0 * cpu_seconds / wall_seconds,
            packet_count / totals.datagram_count as f64,
            kernel_share.unwrap_or_default()
        );
        packet_count / cpu_seconds
    })
}
