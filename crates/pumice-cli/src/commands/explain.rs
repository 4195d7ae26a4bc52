//! `pumice explain`.

use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr};
use std::process::ExitCode;

use pumice_node::admin::{ExplainQuery, Outcome, PortOwner};

use super::admin_arguments::AdminArguments;
use crate::ArgumentError;
use crate::table::escape_controls;

const BAD_REQUEST: u16 = 400;

#[derive(clap::Args)]
#[command(after_help = "\
Nothing is sent to the destination. The exit status is 0 only if the gateway would forward the connection.

Examples:
  pumice explain --from 198.51.100.7:40000 --to 192.0.2.1:80
  pumice explain --endpoint 7 --from 10.0.0.7:40000 --to 198.51.100.1:443
  pumice explain --public 203.0.113.17:40000")]
pub struct Arguments {
    /// The opener's inner address
    #[arg(long, value_name = "IP:PORT", required_unless_present = "public")]
    from: Option<SocketAddr>,
    /// The inner address that it connects to
    #[arg(long, value_name = "IP:PORT", required_unless_present = "public")]
    to: Option<SocketAddr>,
    /// Instead, name the host that owns this address and port of an egress rule
    #[arg(long, value_name = "IP:PORT", conflicts_with_all = ["from", "to", "endpoint", "underlay"])]
    public: Option<SocketAddr>,
    /// The opener's identifier, if it is an inside endpoint
    #[arg(long, value_name = "ID")]
    endpoint: Option<u32>,
    /// The IP address that an outside opener's datagrams come from, for source affinity and allowed_sources
    #[arg(long, value_name = "IP", conflicts_with = "endpoint")]
    underlay: Option<IpAddr>,
    /// The opener is a TCP client without an agent
    #[arg(long, conflicts_with_all = ["public", "endpoint", "underlay"])]
    plain: bool,
    /// `tcp`, `udp` or `icmp`
    #[arg(long, default_value_t, conflicts_with = "underlay")]
    protocol: pumice_wire::Protocol,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    admin: AdminArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (source, destination) = match (arguments.from, arguments.to, arguments.public) {
        (Some(source), Some(destination), _) => (source, destination),
        (.., Some(public)) => return print_port_owner(&arguments, public),
        _ => anyhow::bail!("expected --from and --to, or --public"),
    };
    let query = ExplainQuery {
        source,
        destination,
        endpoint: arguments.endpoint,
        underlay: arguments.underlay,
        plain: arguments.plain,
        protocol: arguments.protocol,
    };
    let explanation = match arguments.admin.create_client()?.fetch_explanation(&query) {
        // Status 1 would read as a refusal of the connection.
        Err(error) if error.get_status_code() == Some(BAD_REQUEST) => {
            return Err(ArgumentError::from_cause(anyhow::Error::new(error).root_cause()).into());
        }
        result => result?,
    };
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

fn print_port_owner(arguments: &Arguments, public: SocketAddr) -> anyhow::Result<ExitCode> {
    let owner = arguments.admin.create_client()?.fetch_port_owner(public)?;
    let line = match owner {
        _ if arguments.json => serde_json::to_string(&owner)?,
        Some(PortOwner {
            inner_address,
            ports: (first_port, last_port),
            endpoint_id,
        }) => {
            let endpoint =
                endpoint_id.map_or("not in the directory".into(), |id| format!("endpoint {id}"));
            format!(
                "{public} belongs to {inner_address} ({endpoint}), which has the ports {first_port}-{last_port}"
            )
        }
        None => format!("no egress rule assigns {public}"),
    };
    writeln!(io::stdout(), "{line}")?;
    Ok(ExitCode::from(u8::from(owner.is_none())))
}
