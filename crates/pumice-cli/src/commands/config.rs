//! `pumice config`.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use pumice::EndpointConfig;
use pumice_check::Scenario;
use pumice_config::{ConfigError, CredentialFile};
use pumice_node::config::NodeConfig;

#[derive(clap::Subcommand)]
#[command(after_help = "Example:\n  pumice config check --config gateway.toml")]
pub enum Command {
    /// Validate files, and the files that they name, without opening a socket
    Check(CheckArguments),
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
#[command(after_help = "\
Each option takes one or more files. The exit status is 2 if any is invalid.

Examples:
  pumice config check --config gateway.toml
  pumice config check --endpoint backend.toml --scenario scenarios/*.toml")]
pub struct CheckArguments {
    /// A gateway's configuration, with its key file
    #[arg(long, short, visible_alias = "gateway", value_name = "FILE", num_args = 1..)]
    config: Vec<PathBuf>,
    /// An endpoint's configuration, with its credential
    #[arg(long, value_name = "FILE", num_args = 1..)]
    endpoint: Vec<PathBuf>,
    /// A credential
    #[arg(long, value_name = "FILE", num_args = 1..)]
    credential: Vec<PathBuf>,
    /// A lab scenario
    #[arg(long, value_name = "FILE", num_args = 1..)]
    scenario: Vec<PathBuf>,
}

/// Validates a file and summarizes its contents.
type Check = fn(&Path) -> Result<String, ConfigError>;

pub fn run(Command::Check(arguments): Command) -> anyhow::Result<ExitCode> {
    let checks: [(_, Check); 4] = [
        (arguments.config, check_gateway),
        (arguments.endpoint, check_endpoint),
        (arguments.credential, check_credential),
        (arguments.scenario, check_scenario),
    ];
    let mut exit_code = ExitCode::SUCCESS;
    for (paths, check_file) in checks {
        for path in paths {
            match check_file(&path) {
                Ok(summary) => {
                    writeln!(
                        std::io::stdout(),
                        "{} is valid ({summary}).",
                        path.display()
                    )?;
                }
                Err(error) => {
                    eprintln!("error: {error}");
                    exit_code = ExitCode::from(crate::EXIT_BAD_INPUT);
                }
            }
        }
    }
    Ok(exit_code)
}

fn check_gateway(path: &Path) -> Result<String, ConfigError> {
    let config = NodeConfig::load(path)?;
    config.load_admin_token()?;
    let settings = config.load_settings(path)?;
    Ok(format!(
        "services: {}, public addresses: {}, routes: {}, sealing key: {}",
        settings.services.len(),
        settings.public_addresses.len(),
        settings.routes.len(),
        settings.keys.sealing_key_id,
    ))
}

fn check_endpoint(path: &Path) -> Result<String, ConfigError> {
    let config = EndpointConfig::load(path)?;
    let identity = (config.credential.as_deref()).map_or(Ok("outside".into()), check_credential)?;
    Ok(format!("gateways: {}, {identity}", config.gateways.len()))
}

fn check_credential(path: &Path) -> Result<String, ConfigError> {
    let file = CredentialFile::load(path)?;
    let claims = file.credential.claims;
    let addresses = claims.iter_addresses().map(|ip| ip.to_string());
    Ok(format!(
        "endpoint: {}, addresses: [{}], services: {:?}",
        claims.endpoint_id,
        Vec::from_iter(addresses).join(", "),
        file.service_names
    ))
}

fn check_scenario(path: &Path) -> Result<String, ConfigError> {
    let scenario = Scenario::load(path)?;
    Ok(format!(
        "flow classes: {}, events: {}",
        scenario.flows.len(),
        scenario.events.len()
    ))
}
