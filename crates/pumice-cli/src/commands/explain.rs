//! `pumice explain`.

use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::process::ExitCode;

use pumice_node::admin::{ExplainQuery, Outcome};

use super::admin_arguments::AdminArguments;
use crate::table::escape_controls;

#[derive(clap::Args)]
#[command(after_help = "\
Nothing is sent to the destination. The exit status is 0 only if the gateway would forward the connection.

Examples:
  pumice explain --from 198.51.100.7:40000 --to 192.0.2.1:80
  pumice explain --endpoint 7 --from 10.0.0.7:40000 --to 198.51.100.1:443")]
pub struct Arguments {
    /// The opener's inner address
    #[arg(long, value_name = "IP:PORT")]
    from: SocketAddr,
    /// The inner address that it connects to
    #[arg(long, value_name = "IP:PORT")]
    to: SocketAddr,
    /// The opener's identifier, if it is an inside endpoint
    #[arg(long, value_name = "ID")]
    endpoint: Option<u32>,
    /// The IP address that an outside opener's datagrams come from, for source affinity
    #[arg(long, value_name = "IP", conflicts_with = "endpoint")]
    underlay: Option<IpAddr>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    admin: AdminArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let query = ExplainQuery {
        source: arguments.from,
        destination: arguments.to,
        endpoint: arguments.endpoint,
        underlay: arguments.underlay,
    };
    let explanation = arguments.admin.create_client()?.fetch_explanation(&query)?;
    let (verdict, exit_code) = match &explanation.outcome {
        Outcome::Forward { acceptor, address } => (
            format!("forwarded to {address} ({acceptor})"),
            ExitCode::SUCCESS,
        ),
        Outcome::Refuse { cause } => (
            format!("refused: {}", escape_controls(cause)),
            ExitCode::FAILURE,
        ),
        Outcome::Redirect => ("redirected to another gateway".into(), ExitCode::FAILURE),
    };
    let mut output = io::stdout().lock();
    if arguments.json {
        writeln!(output, "{}", serde_json::to_string(&explanation)?)?;
        return Ok(exit_code);
    }
    writeln!(
        output,
        "{} -> {} would be {verdict}",
        query.source, query.destination
    )?;
    for (number, reason) in (1..).zip(&explanation.reasons) {
        writeln!(output, "  {number}. {}", escape_controls(reason))?;
    }
    Ok(exit_code)
}
