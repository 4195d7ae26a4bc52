//! Shows where the time of a lab run's storm goes, on one host or many. `docs/development/lab.md` has the steps.

mod cpu;
mod table;

use std::error::Error;
use std::io::stdout;
use std::path::Path;

use pumice_check::{ExchangeKind, History, Record};

const USAGE: &str =
    "usage: storm_phases sample START_UNIX_SECONDS FROM_SECONDS TO_SECONDS > cpu.json
       storm_phases export HISTORY_DIRECTORY > exchanges.bin
       storm_phases table FAULT_SECONDS ROLE-INDEX...";

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["sample", start, from, to] => {
            let samples = cpu::collect_samples(start.parse()?, from.parse()?..to.parse()?)?;
            Ok(serde_json::to_writer(stdout().lock(), &samples)?)
        }
        ["export", directory] => export_burst_exchanges(Path::new(directory)),
        ["table", fault, ref directories @ ..] if !directories.is_empty() => {
            table::print_tables(fault.parse()?, directories)
        }
        _ => Err(USAGE.into()),
    }
}

/// Writes the exchanges of bursts as a stream, which is small enough to copy from every host.
fn export_burst_exchanges(directory: &Path) -> Result<(), Box<dyn Error>> {
    let mut writer = pumice_check::StreamWriter::new(stdout().lock());
    for exchange in History::load(directory)?.exchanges {
        if matches!(exchange.kind, ExchangeKind::Burst(_)) {
            writer.append(&Record::Exchange(exchange))?;
        }
    }
    drop(writer.finish()?);
    Ok(())
}
