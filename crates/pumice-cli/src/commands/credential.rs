//! `pumice credential`.

use std::io::Write;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::error::ErrorKind;
use pumice_config::{ConfigError, CredentialFile, CredentialKind, ExistingFile};
use pumice_gateway::{ClusterKeys, Secret, issue_credential, issue_group_credential};
use pumice_node::config::Prefix;
use pumice_node::keys::{is_key_file, load_keys};
use pumice_wire::{Claims, EndpointId, GroupClaims, MAX_GROUP_HOST_BITS, MAX_SERVICES, ServiceId};

#[derive(clap::Subcommand)]
#[command(
    after_help = "Example:\n  pumice credential issue --id 1 --address 10.0.0.1 --output client-1.toml"
)]
pub enum Command {
    /// Write the credential of a backend, of an outbound client, or of a group of them
    Issue(IssueArguments),
    /// Rewrite credential files with keys from the current cluster secret
    Renew(RenewArguments),
}

#[derive(clap::Args)]
#[command(after_help = "\
Gateways keep no list of credentials: give each endpoint its own --id and --address.

With --hosts, the host at offset N of that prefix gets the identifier --id + 1 + N and the inner
address --address + N. Keep both ranges apart from those of other credentials.

Examples:
  pumice credential issue --hosts 10.1.16.0/20 --id 100000 --address 100.64.0.0 --service web --output web.toml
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
    /// A service that the endpoint may serve, or '*' for all. Repeatable; a client needs none
    #[arg(long = "service", value_name = "NAME", value_parser = parse_claim)]
    services: Vec<String>,
    /// Make one credential for every host whose underlay address is in this prefix
    #[arg(long, value_name = "PREFIX", value_parser = |text: &str| Prefix::try_from(text.to_owned()))]
    hosts: Option<Prefix>,
    /// The file to write, with mode 0600
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    /// Replace the output file if it exists, unless it is a key file
    #[arg(long)]
    force: bool,
}

#[derive(clap::Args)]
#[command(after_help = "\
Copy each file over the one that its endpoint uses. A running endpoint changes keys within seconds.

Examples:
  pumice credential renew --keys keys.toml backend-1.toml web.toml
  pumice credential renew --keys keys.toml credentials/*.toml")]
pub struct RenewArguments {
    /// The cluster's key file
    #[arg(long, value_name = "FILE", default_value = "keys.toml")]
    keys: PathBuf,
    /// The credential files
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Issue(arguments) => issue_file(arguments)?,
        Command::Renew(arguments) => renew_files(&arguments)?,
    }
    Ok(ExitCode::SUCCESS)
}

/// Writes every new file before it renames one, so that a bad file or disk changes nothing.
fn renew_files(arguments: &RenewArguments) -> anyhow::Result<()> {
    let keys = load_keys(&arguments.keys)?;
    let files: Vec<_> = (arguments.files.iter())
        .map(|path| renew_credential(&keys, &arguments.keys, path))
        .collect::<Result<_, _>>()?;
    let staged_files: Vec<_> = (arguments.files.iter().zip(files))
        .map(|(path, file)| file.stage(path, ExistingFile::Replace))
        .collect::<Result<_, _>>()?;
    for (index, file) in staged_files.into_iter().enumerate() {
        // The exit status of a `ConfigError` would say that nothing has changed.
        (file.commit())
            .map_err(|error| anyhow::anyhow!("{error}; the {index} files before it are renewed"))?;
    }
    // A closed standard output ends the process.
    for path in &arguments.files {
        writeln!(std::io::stdout(), "Renewed {}.", path.display())?;
    }
    Ok(())
}

fn renew_credential(
    keys: &ClusterKeys,
    key_path: &Path,
    path: &Path,
) -> Result<CredentialFile, ConfigError> {
    let mut file = CredentialFile::load(path)?;
    let issue_again = |secret: &Secret| match &file.credential {
        CredentialKind::Endpoint(old) => {
            CredentialKind::Endpoint(issue_credential(secret, old.claims.clone()))
        }
        CredentialKind::Group(old) => {
            CredentialKind::Group(issue_group_credential(secret, old.claims.clone()))
        }
    };
    if !(keys.iter_secrets()).any(|secret| issue_again(secret) == file.credential) {
        let cause = format!(
            "the file is edited, or from no secret of {}; use `pumice credential issue`",
            key_path.display()
        );
        return Err(ConfigError::for_file(path, cause));
    }
    file.credential = issue_again(&keys.cluster_secret);
    Ok(file)
}

fn exit_with_usage_error<T>(message: String) -> T {
    clap::Error::raw(ErrorKind::ValueValidation, message + "\n").exit()
}

fn issue_file(mut arguments: IssueArguments) -> anyhow::Result<()> {
    arguments.services.sort();
    arguments.services.dedup();
    let claims = build_claims(&arguments).unwrap_or_else(exit_with_usage_error);
    let secret = load_keys(&arguments.keys)?.cluster_secret;
    let (description, credential) = match arguments.hosts.map(Prefix::to_canonical) {
        Some(hosts) => {
            let group = GroupClaims {
                base: claims,
                network: hosts.network(),
                prefix_length: hosts.prefix_len(),
            };
            let description = describe_group(&group).unwrap_or_else(exit_with_usage_error);
            (
                description,
                CredentialKind::Group(issue_group_credential(&secret, group)),
            )
        }
        None => (
            format!("endpoint {}", arguments.id),
            CredentialKind::Endpoint(issue_credential(&secret, claims)),
        ),
    };
    let file = CredentialFile {
        credential,
        service_names: arguments.services,
    };
    // A service's name may contain the text that marks a key file.
    if is_key_file(&arguments.output)? && CredentialFile::load(&arguments.output).is_err() {
        let cause = "--output is a key file, which a credential never replaces";
        return Err(ConfigError::for_file(&arguments.output, cause).into());
    }
    let existing_file = if arguments.force {
        ExistingFile::Replace
    } else {
        ExistingFile::Refuse
    };
    file.save(&arguments.output, existing_file)?;
    let path = arguments.output.display();
    Ok(writeln!(
        std::io::stdout(),
        "Wrote {path} (secret) for {description}."
    )?)
}

/// Names the ranges that `group` reserves, unless they do not fit.
fn describe_group(group: &GroupClaims) -> Result<String, String> {
    let host_count = (group.get_host_count()).ok_or(format!(
        "--hosts: expected at most 2^{MAX_GROUP_HOST_BITS} addresses"
    ))?;
    let (first, last) = (group
        .get_claims_at(0)
        .zip(group.get_claims_at(host_count - 1)))
    .ok_or(format!(
        "--id and --address: expected room for {host_count} hosts after each"
    ))?;
    let ranges = (first.iter_addresses().zip(last.iter_addresses()))
        .map(|(first, last)| format!("{first} to {last}"));
    Ok(format!(
        "group {}, which reserves the identifiers {} to {} and the inner addresses {}",
        group.base.endpoint_id,
        first.endpoint_id,
        last.endpoint_id,
        Vec::from_iter(ranges).join(" and ")
    ))
}

fn parse_claim(text: &str) -> Result<String, String> {
    match text {
        "*" => Ok(text.into()),
        name => pumice_config::parse_name(name),
    }
}

fn build_claims(arguments: &IssueArguments) -> Result<Claims, String> {
    if arguments.services.len() > MAX_SERVICES {
        return Err(format!(
            "--service: expected at most {MAX_SERVICES} services; '*' allows any number"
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
