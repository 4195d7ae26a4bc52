//! `pumice flow-log`.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use jiff::Timestamp;
use pumice_config::ConfigDuration;
use pumice_node::flow_log::{AddressProof, FlowEnding, Holder, Relation, TupleHistory};

use crate::table::write_table;

#[derive(clap::Args)]
#[command(after_help = "\
Give it the files of every gateway, dead ones included. The exit status is 1 if no flow is found.

Example:
  pumice flow-log --public 203.0.113.1:40000 --at 2027-01-08T09:30:00+01:00 logs/gateway-*")]
pub struct Arguments {
    /// The public address and port, as the other party saw them
    #[arg(long, value_name = "IP:PORT")]
    public: SocketAddr,
    /// The other party's address. Flows to different destinations may share a public port
    #[arg(long, value_name = "IP:PORT")]
    destination: Option<SocketAddr>,
    /// `tcp`, `udp`, or `icmp` for a ping, whose identifier counts as its port
    #[arg(long, default_value_t)]
    protocol: pumice_wire::Protocol,
    /// The time, in RFC 3339 with its offset from UTC [default: now]
    #[arg(long, value_name = "TIME")]
    at: Option<Timestamp>,
    /// How far that time may differ from the gateways' clocks
    #[arg(long, value_name = "DURATION", default_value = "1s")]
    tolerance: ConfigDuration,
    /// Print one JSON object for each flow
    #[arg(long)]
    json: bool,
    /// Flow log directories or files
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut history = TupleHistory::load(&arguments.paths, arguments.public)?;
    history.retain_protocol(arguments.protocol);
    if history.damaged_line_count > 0 {
        eprintln!(
            "warning: {} lines name {} and are not valid records",
            history.damaged_line_count, arguments.public
        );
    }
    if let Some(path) = history.skipped_paths.first() {
        eprintln!(
            "warning: {} entries were not read, such as {}; give a log without `.jsonl` in its name as a PATH",
            history.skipped_paths.len(),
            path.display()
        );
    }
    if let Some(path) = history.truncated_paths.first() {
        eprintln!(
            "warning: {} files have no clean end, such as {}; after a power loss without flow_log.sync, opening records may be missing",
            history.truncated_paths.len(),
            path.display()
        );
    }
    let time = arguments.at.unwrap_or_else(Timestamp::now);
    let holders = history.find_holders(time, arguments.destination, arguments.tolerance.0);
    if let Some(deleted_until) = history.deleted_until {
        eprintln!(
            "warning: records up to {deleted_until} were deleted; a flow that opened before then may be missing"
        );
    }
    let loss_periods = history.loss_periods.iter();
    if holders
        .iter()
        .all(|holder| holder.relation != Relation::Held)
        && let Some(period) = (loss_periods.filter(|period| *period.start() <= time))
            .max_by_key(|period| period.end())
    {
        eprintln!(
            "warning: a gateway's host may have lost power between {} and {}; a flow that opened then may be missing",
            period.start(),
            period.end()
        );
    }
    anyhow::ensure!(
        !holders.is_empty(),
        "no flow had {} at or before {time} in {} files",
        arguments.public,
        history.file_count
    );
    let mut output = io::stdout().lock();
    if arguments.json {
        for holder in &holders {
            writeln!(output, "{}", serde_json::to_string(holder)?)?;
        }
    } else {
        let header = [
            "RELATION",
            "OPENER",
            "SOURCE",
            "ACCEPTOR",
            "DESTINATION",
            "OPENED",
            "LAST RECORD",
            "CLOSED",
            "ENDING",
        ];
        write_table(&mut output, header, holders.iter().map(format_holder))?;
    }
    Ok(ExitCode::SUCCESS)
}

fn format_holder(holder: &Holder) -> [String; 9] {
    let format_time =
        |time: Option<Timestamp>| time.map_or("not seen".into(), |time| format!("{time:.3}"));
    let relation = match holder.relation {
        Relation::Held => "held",
        Relation::PossiblyHeld => "possibly held",
        Relation::ClosedEarlier => "closed earlier",
    };
    let flow = &holder.flow;
    [
        relation.into(),
        format_opener(holder),
        flow.source.to_string(),
        flow.acceptor.to_string(),
        flow.public_destination.to_string(),
        format_time(holder.opened_at),
        format_time(Some(holder.last_record_at)),
        format_time(holder.closed_at),
        holder.ending.map_or("not seen".into(), format_ending),
    ]
}

fn format_ending(FlowEnding { cause, usage }: FlowEnding) -> String {
    format!(
        "{} after {:.3}s, {} bytes from the opener and {} to it",
        serde_json::json!(cause).as_str().unwrap_or_default(),
        usage.duration_ms as f64 / 1000.0,
        usage.opener_bytes,
        usage.acceptor_bytes
    )
}

/// A device may have moved without a record, so its address holds only at the times of its proofs.
fn format_opener(holder: &Holder) -> String {
    let mut text = holder.flow.opener.to_string();
    if let Some(time) = holder.address_proved_at {
        text += &format!(", last proved at {time:.3}");
    }
    if let Some(AddressProof { time, address }) = holder.next_address_proof {
        text += &format!(", next proof {address} at {time:.3}");
    }
    text
}
