//! `pumice key`.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use pumice_config::{ConfigDuration, ConfigError, ExistingFile};
use pumice_gateway::{
    ClusterKeyReports, ClusterKeys, EndpointCoverage, RotationBlocker, StandbySecret,
    format_fingerprint,
};
use pumice_node::config::NodeConfig;
use pumice_node::keys::{generate_secret, load_keys, save_keys};

use super::admin_arguments::AdminArguments;
use crate::ArgumentError;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const DISTRIBUTE_HINT: &str = "Copy the file to every gateway and reload each.";
const ROTATION_STEPS: &str = "\
Each `key` phase edits one key file. Copy it to every gateway and reload them before the next step.
  pumice key add --cluster-secret --config gateway.toml
  pumice key activate --config gateway.toml
  pumice credential renew credentials/*.toml    # then copy each file to its endpoint
  pumice key retire --config gateway.toml";

#[derive(clap::Subcommand)]
#[command(after_help = format!("Example:\n{ROTATION_STEPS}"))]
pub enum Command {
    /// Phase 1: add the next cluster secret, which gateways accept but do not use yet
    Add(AddArguments),
    /// Phase 2: make it the cluster secret, if every gateway has it
    #[command(
        after_help = "Example:\n  pumice key activate --config gateway.toml --gateway-count 3"
    )]
    Activate(CheckArguments),
    /// Phase 3: remove the previous secret, if no credential and no flow needs it
    Retire(RetireArguments),
    /// Show each gateway's keys and the progress of a rotation
    #[command(after_help = "Example:\n  pumice key status --admin 127.0.0.1:7402")]
    Status(AdminArguments),
}

#[derive(clap::Args)]
pub struct FileArguments {
    /// The key file to edit [default: that of --config, or keys.toml]
    #[arg(long, value_name = "FILE")]
    keys: Option<PathBuf>,
    #[command(flatten)]
    admin: AdminArguments,
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  pumice key add --cluster-secret --config gateway.toml")]
pub struct AddArguments {
    /// Required. It confirms that every credential will be renewed before `retire`
    #[arg(long)]
    cluster_secret: bool,
    #[command(flatten)]
    file: FileArguments,
}

#[derive(clap::Args)]
pub struct CheckArguments {
    /// Refuse unless this many gateways answer, which detects one that is down or cut off
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    gateway_count: usize,
    /// How long to wait for the conditions before refusing
    #[arg(long, value_name = "DURATION", default_value = "15s")]
    wait: ConfigDuration,
    #[command(flatten)]
    file: FileArguments,
}

#[derive(clap::Args)]
#[command(after_help = "\
A gateway does not know an endpoint that has been silent since before it started. So either one
gateway must have run for --max-silence, or you state --endpoint-count. A silent endpoint is taken
to be dead after --max-silence, or when exactly --endpoint-count others are in lease.

Example:
  pumice key retire --config gateway.toml --gateway-count 3 --endpoint-count 40")]
pub struct RetireArguments {
    /// The number of running backends and outbound clients, all of which must have reported
    #[arg(long, value_name = "COUNT", conflicts_with = "max_silence")]
    endpoint_count: Option<u32>,
    /// The endpoints' largest keepalive_interval plus user_timeout
    #[arg(long, value_name = "DURATION", default_value = "2h 2m")]
    max_silence: ConfigDuration,
    /// Skip every check. Flows that still need an older key are reset when they next move
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    check: CheckArguments,
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    let message = match command {
        Command::Add(arguments) => add_secret(&arguments),
        Command::Activate(arguments) => activate_secret(&arguments),
        Command::Retire(arguments) => retire_keys(&arguments),
        Command::Status(arguments) => describe_cluster(&arguments),
    };
    writeln!(std::io::stdout(), "{}", message?)?;
    Ok(ExitCode::SUCCESS)
}

/// Adding is idempotent, so a repeated command does not leave a secret that only some gateways have.
fn add_secret(arguments: &AddArguments) -> anyhow::Result<String> {
    if !arguments.cluster_secret {
        bail!(ArgumentError::from_cause(format_args!(
            "expected --cluster-secret: the key that seals backups derives from the cluster secret, so a rotation \
             replaces that secret and renews every credential.\n{ROTATION_STEPS}"
        )));
    }
    let (path, old_keys) = arguments.file.load_keys()?;
    let (mut keys, name) = (old_keys.clone(), path.display());
    match keys.standby_secret {
        Some(StandbySecret::Previous(_)) => {
            bail!("{name} still has the previous cluster secret; run `pumice key retire` first")
        }
        Some(StandbySecret::Next(_)) => Ok(format!(
            "{name} already has a next cluster secret. {DISTRIBUTE_HINT}"
        )),
        None => {
            keys.add_secret(generate_secret);
            replace_keys(&path, &old_keys, &keys)?;
            Ok(format!(
                "Added the next cluster secret to {name}. {DISTRIBUTE_HINT} Then run `pumice key activate`."
            ))
        }
    }
}

fn activate_secret(arguments: &CheckArguments) -> anyhow::Result<String> {
    let (path, old_keys) = arguments.file.load_keys()?;
    let (mut keys, name) = (old_keys.clone(), path.display());
    keys.activate_secret();
    if keys == old_keys {
        return Ok(format!(
            "{name} has no next cluster secret, so its newest one is already active."
        ));
    }
    arguments
        .wait_until_safe(|cluster| {
            cluster.find_activation_blockers(&keys.cluster_secret, arguments.gateway_count)
        })
        .context("cannot activate the next cluster secret")?;
    replace_keys(&path, &old_keys, &keys)?;
    Ok(format!(
        "Activated the next cluster secret in {name}. {DISTRIBUTE_HINT} Then renew every credential with \
         `pumice credential renew`, and run `pumice key retire`."
    ))
}

fn retire_keys(arguments: &RetireArguments) -> anyhow::Result<String> {
    let check = &arguments.check;
    let (path, old_keys) = check.file.load_keys()?;
    let (mut keys, name) = (old_keys.clone(), path.display());
    keys.retire_outdated_keys();
    if keys == old_keys {
        return Ok(format!("{name} has no previous cluster secret."));
    }
    let retired_keys = match old_keys.get_previous_secret() {
        Some(_) => "the previous cluster secret",
        None => "the outdated numbered keys",
    };
    let coverage = match arguments.endpoint_count {
        Some(count) => EndpointCoverage::Count(count),
        None => EndpointCoverage::MaxSilence(arguments.max_silence.0),
    };
    if !arguments.force {
        let wait_for_reports = || {
            check
                .wait_until_safe(|cluster| {
                    cluster.find_retirement_blockers(&old_keys, check.gateway_count, coverage)
                })
                .with_context(|| format!("cannot retire {retired_keys}"))
        };
        let count_time = Instant::now();
        let mut cluster = wait_for_reports()?;
        let delay = cluster
            .compute_min_count_age()
            .saturating_sub(count_time.elapsed());
        if arguments.endpoint_count.is_some() && !delay.is_zero() {
            std::thread::sleep(delay);
            cluster = wait_for_reports()?;
        }
        keys.dead_endpoint_silence = cluster.find_dead_endpoint_silence();
    }
    replace_keys(&path, &old_keys, &keys)?;
    Ok(format!(
        "Removed {retired_keys} from {name}. {DISTRIBUTE_HINT}"
    ))
}

fn describe_cluster(arguments: &AdminArguments) -> anyhow::Result<String> {
    let cluster: ClusterKeyReports = arguments.create_client()?.fetch_json("/keys")?;
    let mut lines = Vec::from_iter(cluster.reports.iter().map(|report| {
        let secrets = report.secrets.iter().copied().map(format_fingerprint);
        format!(
            "{}: uses secret {}; {} backups under older keys; {} of {} endpoints have reported",
            report.data_address,
            Vec::from_iter(secrets).join(" and accepts "),
            report.old_backup_count,
            report.reported_count,
            report.reported_count + report.unreported_count,
        )
    }));
    lines.extend((cluster.silent_gateways.iter()).map(|address| format!("{address}: no report")));
    Ok(lines.join("\n"))
}

impl FileArguments {
    fn load_keys(&self) -> Result<(PathBuf, ClusterKeys), ConfigError> {
        let path = match (&self.keys, self.admin.get_config_path()) {
            (Some(path), _) => path.clone(),
            (None, Some(config_path)) => NodeConfig::load(config_path)?.key_file,
            (None, None) => NodeConfig::default().key_file,
        };
        load_keys(&path).map(|keys| (path, keys))
    }
}

impl CheckArguments {
    fn wait_until_safe(
        &self,
        find_blockers: impl Fn(&ClusterKeyReports) -> Vec<RotationBlocker>,
    ) -> anyhow::Result<ClusterKeyReports> {
        let (client, start_time) = (self.file.admin.create_client()?, Instant::now());
        loop {
            let cluster = client.fetch_json("/keys")?;
            let blockers = find_blockers(&cluster);
            if blockers.is_empty() {
                return Ok(cluster);
            }
            let needs_operator = matches!(blockers[..], [RotationBlocker::ColdGateways { .. }]);
            if needs_operator || start_time.elapsed() >= self.wait.0 {
                let lines = blockers
                    .iter()
                    .map(|blocker| format!("\n  {blocker}\n    {}", get_remedy(blocker)));
                bail!("the key file is unchanged{}", String::from_iter(lines));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

fn get_remedy(blocker: &RotationBlocker) -> &'static str {
    use RotationBlocker::*;
    match blocker {
        SilentGateway(_) | MissingGateways { .. } => "Check `pumice status`.",
        OtherActiveKeys(_) | MissingSecret(_) => "Copy the key file there and reload.",
        OldRelease(_) => "Upgrade it first.",
        OldCredentials(_) => "Run `pumice credential renew`, and copy each file to its endpoint.",
        Unsettled => "Wait longer, with --wait.",
        OldBackups(_) => {
            "An endpoint has them resealed once its credential is renewed, unless it runs version 0.3. Wait longer, with --wait."
        }
        UnreportedEndpoints { .. } | MissingEndpoints { .. } => {
            "Bring each silent endpoint back or, if it is dead, pass the number that run as --endpoint-count."
        }
        ColdGateways { .. } => "If those are all that run, pass their number as --endpoint-count.",
    }
}

/// Writes `keys`, unless the file has changed while the command waited.
fn replace_keys(path: &Path, old_keys: &ClusterKeys, keys: &ClusterKeys) -> anyhow::Result<()> {
    if load_keys(path)? != *old_keys {
        bail!("{} changed while the command ran", path.display());
    }
    Ok(save_keys(path, keys, ExistingFile::Replace)?)
}
