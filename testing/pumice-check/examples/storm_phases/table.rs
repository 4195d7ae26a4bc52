//! Prints the phases of a storm, and what the hosts did meanwhile, as Markdown tables.

use std::collections::BTreeMap;
use std::error::Error;
use std::fs;
use std::ops::Range;
use std::path::Path;

use pumice_check::{ExchangeRecord, Micros, Record, Side, decode_stream};

use crate::cpu::{Sample, compute_shares};

type GetTime = fn(&ExchangeRecord) -> Option<Micros>;

/// Each phase with its end. It starts at the end of the former one.
const PHASES: [(&str, GetTime); 5] = [
    ("due", |exchange| Some(exchange.scheduled_at)),
    ("sent", |exchange| exchange.first_sent_at),
    ("sent to a survivor", |exchange| exchange.first_live_at),
    ("acknowledged", |exchange| exchange.acknowledged_at),
    ("answered", |exchange| exchange.completed_at),
];

struct Host {
    name: String,
    exchanges: Vec<ExchangeRecord>,
    samples: Vec<Sample>,
}

impl Host {
    /// A host without endpoints has no `exchanges.bin`.
    fn load(directory: &Path) -> Result<Self, Box<dyn Error>> {
        let (mut exchanges, path) = (Vec::new(), directory.join("exchanges.bin"));
        if path.exists() {
            decode_stream(&fs::read(path)?, |record| {
                if let Record::Exchange(exchange) = record {
                    exchanges.push(exchange);
                }
            });
        }
        Ok(Self {
            name: (directory
                .file_name()
                .ok_or("a directory has no name")?
                .display())
            .to_string(),
            exchanges,
            samples: serde_json::from_slice(&fs::read(directory.join("cpu.json"))?)?,
        })
    }
}

/// Each of `directories` has one host's files, and is named after its role and index.
pub fn print_tables(fault_seconds: f64, directories: &[&str]) -> Result<(), Box<dyn Error>> {
    let hosts: Vec<_> =
        (directories.iter().map(|path| Host::load(Path::new(path)))).collect::<Result<_, _>>()?;
    let fault_micros = (fault_seconds * 1e6) as Micros;
    let exchanges = || hosts.iter().flat_map(|host| &host.exchanges);
    let unfinished_count = exchanges()
        .filter(|exchange| exchange.completed_at.is_none())
        .count();
    println!(
        "{} exchanges, of which {unfinished_count} did not finish. Times are in ms.\n",
        exchanges().count()
    );
    for side in [Side::Opener, Side::Acceptor] {
        print_phases(&hosts, side, fault_micros);
    }
    let get_end = |host: &Host| {
        host.exchanges
            .iter()
            .filter_map(|exchange| exchange.completed_at)
            .max()
    };
    let [_, end_micros] = compute_quantiles(hosts.iter().filter_map(get_end), [0.5, 0.9]);
    let span = fault_seconds..end_micros as f64 / 1e6;
    let mut roles = BTreeMap::<_, Vec<_>>::new();
    for host in &hosts {
        roles
            .entry(host.name.split('-').next())
            .or_default()
            .push(host);
    }
    println!(
        "| role | second before the fault | from the fault until 90% of the hosts have finished |\n|---|---|---|"
    );
    for (role, hosts) in roles {
        let before = format_shares(&hosts, fault_seconds - 1.0..fault_seconds);
        println!(
            "| {} | {before} | {} |",
            role.unwrap_or_default(),
            format_shares(&hosts, span.clone())
        );
    }
    println!("\n| host | exchanges | finished | its cores until then |\n|---|---|---|---|");
    let mut ends = Vec::from_iter(hosts.iter().filter_map(|host| Some((get_end(host)?, host))));
    ends.sort_by_key(|&(end, _)| std::cmp::Reverse(end));
    for (end, host) in ends {
        let shares = format_shares(&[host], fault_seconds..end as f64 / 1e6);
        let millis = end.saturating_sub(fault_micros) / 1000;
        println!(
            "| {} | {} | {millis} | {shares} |",
            host.name,
            host.exchanges.len()
        );
    }
    Ok(())
}

/// Prints the phases of the exchanges that `side` has started.
fn print_phases(hosts: &[Host], side: Side, fault_micros: Micros) {
    let exchanges = Vec::from_iter(hosts.iter().enumerate().flat_map(|(index, host)| {
        (host
            .exchanges
            .iter()
            .filter(|exchange| exchange.side == side))
        .map(move |exchange| (index, exchange))
    }));
    println!(
        "| phase, {side:?} first | its duration: p50 / p99 / p99.9 / max | hosts finished: half / 90% / last | gateways finished |\n|---|---|---|---|"
    );
    let print_row =
        |name: &str, get_start: &dyn Fn(&ExchangeRecord) -> Option<Micros>, get_end: GetTime| {
            let durations = (exchanges.iter()).filter_map(|(_, exchange)| {
                Some(get_end(exchange)?.saturating_sub(get_start(exchange)?))
            });
            let (mut host_ends, mut gateway_ends) = (BTreeMap::new(), BTreeMap::new());
            for &(host_index, exchange) in &exchanges {
                let end = get_end(exchange).unwrap_or(0).saturating_sub(fault_micros);
                let gateway_index = usize::from(exchange.path_after.send);
                for (ends, index) in [
                    (&mut host_ends, host_index),
                    (&mut gateway_ends, gateway_index),
                ] {
                    let latest: &mut Micros = ends.entry(index).or_default();
                    *latest = end.max(*latest);
                }
            }
            println!(
                "| {name} | {} | {} | {} |",
                format_quantiles(durations, [0.5, 0.99, 0.999, 1.0]),
                format_quantiles(host_ends.into_values(), [0.5, 0.9, 1.0]),
                format_quantiles(gateway_ends.into_values(), [0.5, 0.9, 1.0]),
            );
        };
    print_row(PHASES[0].0, &|_| Some(fault_micros), PHASES[0].1);
    for [(_, get_start), (name, get_end)] in PHASES.array_windows() {
        print_row(name, get_start, *get_end);
    }
    print_row("stall", &PHASES[0].1, PHASES[4].1);
    println!();
}

fn compute_quantiles<const N: usize>(
    values: impl Iterator<Item = Micros>,
    ranks: [f64; N],
) -> [Micros; N] {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    ranks.map(|rank| {
        let index = ((values.len() as f64 * rank).ceil() as usize).saturating_sub(1);
        values.get(index).copied().unwrap_or(0)
    })
}

fn format_quantiles<const N: usize>(
    values: impl Iterator<Item = Micros>,
    ranks: [f64; N],
) -> String {
    (compute_quantiles(values, ranks).map(|micros| (micros / 1000).to_string())).join(" / ")
}

/// The mean shares of the cores of `hosts` during `span`, from 0.5% up.
fn format_shares(hosts: &[&Host], span: Range<f64>) -> String {
    let mut means = BTreeMap::<_, f64>::new();
    for (name, share) in hosts
        .iter()
        .flat_map(|host| compute_shares(&host.samples, span.clone()))
    {
        *means.entry(name).or_default() += 100.0 * share / hosts.len() as f64;
    }
    let shares = (means.iter().filter(|&(_, &percent)| percent >= 0.5))
        .map(|(name, percent)| format!("{name} {percent:.0}%"));
    Vec::from_iter(shares).join(", ")
}
