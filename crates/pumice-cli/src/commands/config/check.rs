//! `pumice config check`.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use pumice::EndpointConfig;
use pumice_check::Scenario;
use pumice_config::{ConfigError, CredentialFile};
use pumice_gateway::{ClusterKeyReports, Secret};
use pumice_node::admin::{ClusterStatus, Problem, ProblemKind};
use pumice_node::config::{AdminAddress, CommonSettings, NodeConfig, SharedKeys};
use pumice_node::keys::{KeyNames, load_keys};
use pumice_wire::MAX_REPORTED_KEYS;

use crate::commands::admin_arguments::create_client_for;
use crate::table::escape_controls;

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
#[command(after_help = "\
Each option takes one or more files. The exit status is 2 if any is invalid, and otherwise 1 if one
differs from the cluster.

Examples:
  pumice config check --config gateway.toml
  pumice config check --config new.toml --cluster unix:/run/pumice/admin.sock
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
    /// Compare each --config with the running cluster, through this admin API or else the file's own
    #[arg(long, value_name = "ADDRESS", requires = "config")]
    cluster: Option<Option<AdminAddress>>,
}

/// Validates a file and summarizes its contents.
type Check = fn(&Path) -> Result<String, ConfigError>;

pub fn run(arguments: CheckArguments) -> anyhow::Result<ExitCode> {
    let checks: [(_, Check); 4] = [
        (arguments.config.clone(), check_gateway),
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
    if let Some(address) = arguments.cluster.filter(|_| exit_code == ExitCode::SUCCESS) {
        for path in &arguments.config {
            if !compare_with_cluster(path, address.clone())? {
                exit_code = ExitCode::FAILURE;
            }
        }
    }
    Ok(exit_code)
}

/// Prints each shared key in which the file at `path` differs from the cluster. Returns whether none does.
fn compare_with_cluster(path: &Path, address: Option<AdminAddress>) -> anyhow::Result<bool> {
    let config = NodeConfig::load(path)?;
    let client = create_client_for(path, &config, address)?;
    let (cluster, running): (ClusterStatus, CommonSettings) = (
        client.fetch_json("/cluster")?,
        client.fetch_json("/settings")?,
    );
    let (name, own) = (path.display().to_string(), CommonSettings::new(&config));
    let owners = [
        (name.clone(), &own),
        (cluster.reporter.to_string(), &running),
    ];
    let mut lines = Vec::from_iter(
        (CommonSettings::list_differences(&owners).iter())
            .map(|difference| format!("{}: {}", difference.key, difference.detail)),
    );
    // A file without shared keys leaves the cluster's as they are.
    if config.get_shared_keys() != SharedKeys::default() {
        let cluster_config = (client.fetch_json::<SharedKeys>("/config")?).build_config(path)?;
        let changes = cluster_config.list_changes(&config.get_shared_keys().build_config(path)?);
        lines.extend(changes.into_iter().map(|change| {
            let [old, new] = [change.old, change.new].map(|value| value.unwrap_or("unset".into()));
            format!("{}: {new} at {name}; {old} in the cluster", change.key)
        }));
    }
    let reports: ClusterKeyReports = client.fetch_json("/keys")?;
    let keys = load_keys(&config.key_file)?;
    for report in &reports.reports {
        let (address, newest_keys) = (report.data_address, keys.iter_fingerprints().rev());
        if !(report.keys.iter().copied()).eq(newest_keys.take(MAX_REPORTED_KEYS)) {
            lines.push(format!("key_file: {address} has other keys"));
        }
        if !(report.secrets.iter().copied()).eq(keys.iter_secrets().map(Secret::get_fingerprint)) {
            lines.push(format!("key_file: {address} has other cluster secrets"));
        }
        if (cluster.find_summary(address)).is_some_and(|summary| {
            summary.keys.sealing_key_id != KeyNames::new(&keys).sealing_key_id
        }) {
            lines.push(format!("key_file: {address} has another sealing_key_id"));
        }
    }
    for entry in cluster.iter_differing_gateways() {
        lines.push(format!(
            "{} differs from {}; see `pumice status`",
            entry.info.data_address, cluster.reporter
        ));
    }
    let is_unapplied = |problem: &&Problem| {
        [ProblemKind::SettingsNotApplied, ProblemKind::ConfigConflict].contains(&problem.kind)
    };
    for problem in cluster.problems.iter().filter(is_unapplied) {
        lines.push(format!("{}: {}", problem.subject, problem.detail));
    }
    let mut stdout = std::io::stdout();
    let verb = if lines.is_empty() {
        "matches"
    } else {
        "differs from"
    };
    writeln!(stdout, "{name} {verb} the cluster.")?;
    for line in &lines {
        writeln!(stdout, "  {}", escape_controls(line))?;
    }
    Ok(lines.is_empty())
}

fn check_gateway(path: &Path) -> Result<String, ConfigError> {
    let config = NodeConfig::load(path)?;
    config.load_admin_tokens()?;
    let settings = config.load_settings(path)?;
    Ok(format!(
        "services: {}, public addresses: {}, routes: {}, keys: {}",
        settings.iter_all_services().count(),
        settings.public_addresses.len(),
        settings.routes.len(),
        Vec::from_iter(KeyNames::new(&settings.keys).iter_labels()).join(" "),
    ))
}

fn check_endpoint(path: &Path) -> Result<String, ConfigError> {
    let config = EndpointConfig::load(path)?;
    let identity = (config.credential.as_deref()).map_or(Ok("outside".into()), check_credential)?;
    Ok(format!("gateways: {}, {identity}", config.gateways.len()))
}

fn check_credential(path: &Path) -> Result<String, ConfigError> {
    let file = CredentialFile::load(path)?;
    let claims = file.credential.get_claims();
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
