//! `pumice key`.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use pumice_config::{ConfigDuration, ConfigError, ExistingFile};
use pumice_gateway::{
    ClusterKeyReports, ClusterKeys, EndpointCoverage, RotationBlocker, StandbySecret,
};
use pumice_node::config::NodeConfig;
use pumice_node::keys::{add_sealing_key, generate_secret, load_keys, save_keys};
use pumice_wire::{KeyFingerprint, KeyId};

use super::admin_arguments::AdminArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const DISTRIBUTE_HINT: &str = "Copy the file to every gateway and reload each.";

#[derive(clap::Subcommand)]
#[command(after_help = "\
Each phase edits one key file. Copy it to every gateway and reload them before the next phase.

Example:
  pumice key add --config gateway.toml && pumice reload --config gateway.toml
  pumice key activate --config gateway.toml && pumice reload --config gateway.toml
  pumice key retire --config gateway.toml && pumice reload --config gateway.toml")]
pub enum Command {
    /// Phase 1: add a key that opens backups but seals none
    Add(AddArguments),
    /// Phase 2: seal with the newest key, if every gateway has it
    #[command(
        after_help = "Example:\n  pumice key activate --config gateway.toml --gateway-count 3"
    )]
    Activate(CheckArguments),
    /// Phase 3: remove the older keys, if no flow needs them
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
#[command(after_help = "\
Examples:
  pumice key add --config gateway.toml
  pumice key add --config gateway.toml --cluster-secret")]
pub struct AddArguments {
    /// Rotate the cluster secret too. Every credential must then be renewed before `retire`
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
        Command::Add(arguments) => add_key(&arguments),
        Command::Activate(arguments) => activate_key(&arguments),
        Command::Retire(arguments) => retire_keys(&arguments),
        Command::Status(arguments) => describe_cluster(&arguments),
    };
    writeln!(std::io::stdout(), "{}", message?)?;
    Ok(ExitCode::SUCCESS)
}

/// Adding is idempotent, so a repeated command does not leave a key that only some gateways have.
fn add_key(arguments: &AddArguments) -> anyhow::Result<String> {
    let (path, old_keys) = arguments.file.load_keys()?;
    let (mut keys, name) = (old_keys.clone(), path.display());
    let mut key_id = get_newest_key(&keys).key_id;
    // An inactive key of the same file has leaked with the cluster secret.
    if key_id == keys.sealing_key_id || arguments.cluster_secret && keys.standby_secret.is_none() {
        key_id = add_sealing_key(&mut keys).map_err(|cause| ConfigError::for_file(&path, cause))?;
        keys.dead_endpoint_silence = None;
    }
    match keys.standby_secret {
        Some(StandbySecret::Previous(_)) if arguments.cluster_secret => {
            bail!("{name} still has the previous cluster secret; run `pumice key retire` first")
        }
        None if arguments.cluster_secret => {
            keys.standby_secret = Some(StandbySecret::Next(generate_secret()));
        }
        _ => {}
    }
    if keys == old_keys {
        return Ok(format!(
            "{name} already has the inactive key {key_id}. {DISTRIBUTE_HINT}"
        ));
    }
    replace_keys(&path, &old_keys, &keys)?;
    let secret = if arguments.cluster_secret {
        " and the next cluster secret"
    } else {
        ""
    };
    Ok(format!(
        "Added key {key_id}{secret} to {name}. {DISTRIBUTE_HINT} Then run `pumice key activate`."
    ))
}

fn activate_key(arguments: &CheckArguments) -> anyhow::Result<String> {
    let (path, old_keys) = arguments.file.load_keys()?;
    let (key, name) = (get_newest_key(&old_keys), path.display());
    let key_id = key.key_id;
    if key_id == old_keys.sealing_key_id {
        return Ok(format!(
            "The newest key, {key_id}, already seals in {name}."
        ));
    }
    let mut keys = ClusterKeys {
        sealing_key_id: key_id,
        ..old_keys.clone()
    };
    let mut next_step = "run";
    if let Some(StandbySecret::Next(next)) = &old_keys.standby_secret {
        let previous = std::mem::replace(&mut keys.cluster_secret, next.clone());
        keys.standby_secret = Some(StandbySecret::Previous(previous));
        next_step = "renew every credential with `pumice credential renew`, and run";
    }
    arguments
        .wait_until_safe(None, |cluster| {
            let mut blockers = cluster.find_activation_blockers(key, arguments.gateway_count);
            blockers.extend(cluster.find_secret_blockers(&keys.cluster_secret));
            blockers
        })
        .with_context(|| format!("cannot activate key {key_id}"))?;
    replace_keys(&path, &old_keys, &keys)?;
    Ok(format!(
        "Key {key_id} seals in {name}. {DISTRIBUTE_HINT} Then {next_step} `pumice key retire`."
    ))
}

fn retire_keys(arguments: &RetireArguments) -> anyhow::Result<String> {
    let check = &arguments.check;
    let (path, old_keys) = check.file.load_keys()?;
    let (sealing_key_id, name) = (old_keys.sealing_key_id, path.display());
    let mut keys = old_keys.clone();
    keys.sealing_keys.retain(|&id, _| id >= sealing_key_id);
    let retired_ids = join_ids((old_keys.sealing_keys.range(..sealing_key_id)).map(|(&id, _)| id));
    let Some(sealing_key) = keys.iter_fingerprints().next().filter(|_| keys != old_keys) else {
        return Ok(format!(
            "{name} has no key older than the sealing key, {sealing_key_id}."
        ));
    };
    let coverage = match arguments.endpoint_count {
        Some(count) => EndpointCoverage::Count(count),
        None => EndpointCoverage::MaxSilence(arguments.max_silence.0),
    };
    if !arguments.force {
        let wait_for_reports = || {
            check
                .wait_until_safe(Some(sealing_key), |cluster| {
                    cluster.find_retirement_blockers(sealing_key, check.gateway_count, coverage)
                })
                .with_context(|| format!("cannot retire key {retired_ids}"))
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
    let previous =
        (keys.standby_secret).take_if(|secret| matches!(secret, StandbySecret::Previous(_)));
    replace_keys(&path, &old_keys, &keys)?;
    let secret = previous.map_or("", |_| " and the previous cluster secret");
    Ok(format!(
        "Removed key {retired_ids}{secret} from {name}. {DISTRIBUTE_HINT}"
    ))
}

fn describe_cluster(arguments: &AdminArguments) -> anyhow::Result<String> {
    let cluster: ClusterKeyReports = arguments.create_client()?.fetch_json("/keys")?;
    let mut lines = Vec::from_iter(cluster.reports.iter().map(|report| {
        let key_id = report.sealing_key_id;
        let sealing_key = match cluster.fallback_gateway == Some(report.data_address) {
            true => format!("the fallback key, in place of the unconfirmed key {key_id}"),
            false => key_id.to_string(),
        };
        format!(
            "{}: keys {}; seals with {}; {} backups under older keys; {} of {} endpoints have reported",
            report.data_address,
            join_ids(report.keys.iter().rev().map(|key| key.key_id)),
            sealing_key,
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
    /// `sealing_key` is confirmed to a gateway that seals with the fallback key and so reseals no backup,
    /// as when its peers are gone. The reload that follows a retirement would confirm its key file too.
    fn wait_until_safe(
        &self,
        sealing_key: Option<KeyFingerprint>,
        find_blockers: impl Fn(&ClusterKeyReports) -> Vec<RotationBlocker>,
    ) -> anyhow::Result<ClusterKeyReports> {
        let (client, start_time) = (self.file.admin.create_client()?, Instant::now());
        loop {
            let cluster = client.fetch_json("/keys")?;
            let blockers = find_blockers(&cluster);
            if blockers.is_empty() {
                return Ok(cluster);
            }
            if let Some(key) = sealing_key
                && cluster.fallback_gateway.is_some()
                && matches!(blockers[0], RotationBlocker::OldBackups(_))
            {
                // After a refusal the blocker remains.
                client.post_json::<bool>("/keys/confirm", &key)?;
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
        MissingKey(..) | DifferentKey(..) | OtherSealingKey(..) | MissingSecret(_) => {
            "Copy the key file there and reload."
        }
        OldCredentials(_) => "Run `pumice credential renew`, and copy each file to its endpoint.",
        Unsettled | OldBackups(_) => "Wait longer, with --wait.",
        UnreportedEndpoints { .. } | MissingEndpoints { .. } => {
            "Bring each silent endpoint back or, if it is dead, pass the number that run as --endpoint-count."
        }
        ColdGateways { .. } => "If those are all that run, pass their number as --endpoint-count.",
    }
}

fn get_newest_key(keys: &ClusterKeys) -> KeyFingerprint {
    (keys.iter_fingerprints().next_back()).expect("a loaded key file has its sealing key")
}

/// Writes `keys`, unless the file has changed while the command waited.
fn replace_keys(path: &Path, old_keys: &ClusterKeys, keys: &ClusterKeys) -> anyhow::Result<()> {
    if load_keys(path)? != *old_keys {
        bail!("{} changed while the command ran", path.display());
    }
    Ok(save_keys(path, keys, ExistingFile::Replace)?)
}

fn join_ids(ids: impl Iterator<Item = KeyId>) -> String {
    Vec::from_iter(ids.map(|id| id.to_string())).join(", ")
}
