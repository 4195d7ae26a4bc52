//! `pumice credential`.

use std::io::Write;
use std::net::IpAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::error::ErrorKind;
use pumice_config::{CredentialFile, ExistingFile};
use pumice_gateway::issue_credential;
use pumice_node::config::parse_service_name;
use pumice_node::keys::load_keys;
use pumice_wire::{Claims, EndpointId, MAX_SERVICES, ServiceId};

#[derive(clap::Subcommand)]
#[command(
    after_help = "Example:\n  pumice credential issue --id 1 --address 10.0.0.1 --output client-1.toml"
)]
pub enum Command {
    /// Write the credential of a backend or of an outbound client
    Issue(IssueArguments),
}

#[derive(clap::Args)]
#[command(after_help = "\
Gateways keep no list of credentials: give each endpoint its own --id and --address.

Example:
  pumice credential issue --id 1 --address 10.0.0.1 --service web --output backend-1.toml")]
pub struct IssueArguments {
    /// The cluster's key file
    #[arg(long, value_name = "FILE", default_value = "keys.toml")]
    keys: PathBuf,
    /// The endpoint's identifier, which stays the same across restarts and moves
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    id: u32,
    /// The endpoint's inner address. Repeat it for one IPv4 and one IPv6 address
    #[arg(long = "address", value_name = "IP", required = true)]
    addresses: Vec<IpAddr>,
    /// A service that the endpoint may serve. Repeatable; a client needs none
    #[arg(long = "service", value_name = "NAME", value_parser = parse_service_name)]
    services: Vec<String>,
    /// The file to write, with mode 0600
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    /// Replace the output file if it exists
    #[arg(long)]
    force: bool,
}

pub fn run(Command::Issue(mut arguments): Command) -> anyhow::Result<ExitCode> {
    arguments.services.sort();
    arguments.services.dedup();
    let claims = build_claims(&arguments).unwrap_or_else(|message| {
        clap::Error::raw(ErrorKind::ValueValidation, message + "\n").exit()
    });
    let keys = load_keys(&arguments.keys)?;
    let file = CredentialFile {
        credential: issue_credential(&keys.cluster_secret, claims),
        service_names: arguments.services,
    };
    let existing_file = if arguments.force {
        ExistingFile::Replace
    } else {
        ExistingFile::Refuse
    };
    file.save(&arguments.output, existing_file)?;
    let (path, id) = (arguments.output.display(), arguments.id);
    writeln!(
        std::io::stdout(),
        "Wrote {path} (secret) for endpoint {id}."
    )?;
    Ok(ExitCode::SUCCESS)
}

fn build_claims(arguments: &IssueArguments) -> Result<Claims, String> {
    if arguments.services.len() > MAX_SERVICES {
        return Err(format!(
            "--service: expected at most {MAX_SERVICES} services"
        ));
    }
    let mut claims = Claims {
        endpoint_id: EndpointId(arguments.id),
        ipv4: None,
        ipv6: None,
        services: arguments
            .services
            .iter()
            .map(|name| ServiceId::from_name(name))
            .collect(),
    };
    for address in arguments.addresses.iter().map(IpAddr::to_canonical) {
        if address.is_unspecified() || address.is_multicast() {
            return Err(format!(
                "--address: expected a unicast address, found {address}"
            ));
        }
        let is_repeated = match address {
            IpAddr::V4(address) => claims.ipv4.replace(address).is_some(),
            IpAddr::V6(address) => claims.ipv6.replace(address).is_some(),
        };
        if is_repeated {
            return Err(format!(
                "--address: {address} is the second of its IP version"
            ));
        }
    }
    Ok(claims)
}
