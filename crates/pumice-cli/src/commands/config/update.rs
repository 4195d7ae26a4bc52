//! `pumice config apply`, `rollback` and `release`.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use pumice_config::ConfigDuration;
use pumice_gateway::{ConfigStatus, ConfigVersion};
use pumice_node::admin::{AdminClient, ConfigRequest, UpdateOptions, UpdateOutcome};
use pumice_node::config::{CommonSettings, NodeConfig, PlainConfig, SharedKeys, SiteFile};

use super::output::{warn_of_save_failure, write_changes, write_conflict, write_retired_entries};
use crate::commands::admin_arguments::{AdminArguments, CHANGE_TIMEOUT};
use crate::commands::flows::PARTIAL_DIRECTORY_WARNING;
use crate::table::{escape_controls, format_list};

const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
#[command(after_help = "\
The file replaces all shared keys, so start from the output of `pumice config show`. It may be a
gateway's file, whose other keys are ignored. What it removes or changes keeps serving established
flows, and it removes a revocation only with --if-match.
The exit status is 2 if the file is refused, and 1 after a conflict or a timeout.

Examples:
  pumice config apply site.toml --dry-run
  pumice config apply site.toml --admin 10.1.0.5:7402 --token-file admin.token")]
pub struct ApplyArguments {
    /// The shared keys
    file: PathBuf,
    #[command(flatten)]
    update: UpdateArguments,
}

#[derive(clap::Args)]
#[command(
    after_help = "Later revocations stay in force unless --if-match is given.\n\nExample:\n  pumice config rollback 7 --config gateway.toml"
)]
pub struct RollbackArguments {
    /// A number from `pumice config history`
    generation: u64,
    #[command(flatten)]
    update: UpdateArguments,
}

#[derive(clap::Args)]
#[command(after_help = "\
A retired entry is released automatically once it has no flows.

Examples:
  pumice config release
  pumice config release --reset-flows")]
pub struct ReleaseArguments {
    /// End the flows of all retired entries now
    #[arg(long)]
    reset_flows: bool,
    #[command(flatten)]
    update: UpdateArguments,
}

#[derive(clap::Args)]
struct UpdateArguments {
    /// Print the difference, each refusal and the flows affected, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Change nothing unless this version, from `pumice config history`, is in force
    #[arg(long, value_name = "VERSION", value_parser = parse_version)]
    if_match: Option<ConfigVersion>,
    /// End a conflict, in favour of this update
    #[arg(long)]
    resolve: bool,
    /// How long to wait for the other gateways
    #[arg(long, value_name = "TIMEOUT", default_value = "15s")]
    wait: ConfigDuration,
    #[command(flatten)]
    admin: AdminArguments,
}

fn parse_version(text: &str) -> Result<ConfigVersion, &'static str> {
    (text.parse()).map_err(|_| "expected a version such as 7-0123456789abcdef")
}

pub fn apply_file(ApplyArguments { file, mut update }: ApplyArguments) -> anyhow::Result<ExitCode> {
    let mut site = SiteFile::load(&file)?;
    site.shared_keys.build_config(&file)?;
    site.shared_keys.log_warnings(&file);
    if !site.local_keys.is_empty() {
        let keys = site.local_keys.join(", ");
        eprintln!(
            "warning: only a gateway's own file sets these keys, so they are ignored: {keys}"
        );
    }
    let client = update.admin.create_client()?;
    if update.if_match.is_none() {
        let (running, version) = client.fetch_config()?;
        keep_revocations(&mut site.shared_keys, &running, version);
        // An update that arrives from now on would otherwise be replaced unseen.
        update.if_match = Some(version);
    }
    if let Some(plain) = site.plain {
        compare_plain_table(&client, plain)?;
    }
    send_update(&client, &ConfigRequest::Apply(site.shared_keys), &update)
}

pub fn roll_back(arguments: RollbackArguments) -> anyhow::Result<ExitCode> {
    let (update, request) = (
        arguments.update,
        ConfigRequest::Rollback(arguments.generation),
    );
    let client = update.admin.create_client()?;
    if update.if_match.is_none()
        && let (running, version) = client.fetch_config()?
        && !running.revoked_endpoints.is_empty()
    {
        eprintln!(
            "note: every revocation stays in force; `--if-match {version}` would also roll those back"
        );
    }
    send_update(&client, &request, &update)
}

pub fn release_entries(arguments: ReleaseArguments) -> anyhow::Result<ExitCode> {
    let client = arguments.update.admin.create_client()?;
    if arguments.reset_flows {
        return send_update(
            &client,
            &ConfigRequest::ResetRetiredFlows,
            &arguments.update,
        );
    }
    let status: ConfigStatus = client.fetch_json("/config/status")?;
    let mut stdout = io::stdout().lock();
    match status.retired.is_empty() {
        true => writeln!(stdout, "No entry is retired.")?,
        false => write_retired_entries(&mut stdout, &status.retired, usize::MAX, "FLOWS")?,
    }
    Ok(ExitCode::SUCCESS)
}

/// A file of unknown age may predate a revocation, and must not readmit a stolen credential.
fn keep_revocations(keys: &mut SharedKeys, running: &SharedKeys, version: ConfigVersion) {
    let listed_ids = BTreeSet::from_iter(keys.revoked_endpoints.iter().copied());
    let running_ids = running.revoked_endpoints.iter().copied();
    let missing_ids = Vec::from_iter(running_ids.filter(|id| !listed_ids.contains(id)));
    if !missing_ids.is_empty() {
        eprintln!(
            "warning: the file lacks the revocations of {}, which stay in force; `--if-match {version}` would remove them",
            format_list(&missing_ids)
        );
    }
    keys.revoked_endpoints.extend(missing_ids);
}

/// Warns if the gateway does not run with `plain`, since an update cannot change that table.
fn compare_plain_table(client: &AdminClient, plain: PlainConfig) -> anyhow::Result<()> {
    let expected = CommonSettings::new(&NodeConfig {
        plain: Some(plain),
        ..NodeConfig::default()
    });
    let running = client.fetch_json("/settings")?;
    let owners = [
        ("the file".into(), &expected),
        ("the gateway".into(), &running),
    ];
    for difference in CommonSettings::list_differences(&owners) {
        if difference.key.starts_with("plain.") {
            let (key, detail) = (difference.key, escape_controls(&difference.detail));
            eprintln!(
                "warning: {key} changes only with a gateway's own file and a restart: {detail}"
            );
        }
    }
    Ok(())
}

fn send_update(
    client: &AdminClient,
    request: &ConfigRequest,
    arguments: &UpdateArguments,
) -> anyhow::Result<ExitCode> {
    let options = UpdateOptions {
        dry_run: arguments.dry_run,
        resolve: arguments.resolve,
    };
    let client = &AdminClient {
        timeout: CHANGE_TIMEOUT,
        ..client.clone()
    };
    let outcome = match client.update_config(request, options, arguments.if_match) {
        Err(error) if let Some(status @ (409 | 412 | 413 | 422)) = error.get_status_code() => {
            eprintln!(
                "error: nothing changed: {}",
                anyhow::Error::new(error).root_cause()
            );
            // The first two are another operator's change, and no fault of the input.
            return Ok(match status {
                409 | 412 => ExitCode::FAILURE,
                _ => ExitCode::from(crate::EXIT_BAD_INPUT),
            });
        }
        result => result.context("the update is not confirmed; see `pumice config history`")?,
    };
    // The change is made, so a closed pipe must not end the command before its wait.
    let mut text = Vec::new();
    let is_release = matches!(request, ConfigRequest::ResetRetiredFlows);
    write_outcome(&mut text, &outcome, is_release)?;
    let version = outcome.version;
    if arguments.dry_run {
        writeln!(text, "Dry run against version {version}; nothing changed.")?;
        io::stdout().write_all(&text)?;
        return Ok(match outcome.effects.refusals.is_empty() {
            true => ExitCode::SUCCESS,
            false => ExitCode::from(crate::EXIT_BAD_INPUT),
        });
    }
    warn_of_save_failure(outcome.save_failure.as_deref());
    let status = wait_for_status(client, arguments.wait.0, |status| {
        let has_reserved_entry = (status.retired.iter()).any(|entry| entry.is_reserved);
        status.lagging_peers.is_empty()
            && status.awaited_peers.is_empty()
            && !(is_release && has_reserved_entry)
    });
    io::stdout().write_all(&text)?;
    let status = status.with_context(|| {
        format!("the gateway has accepted version {version}, and no longer answers")
    })?;
    if outcome.is_unsaved && status.conflict.is_none() {
        bail!(
            "generation {} is in force, but no gateway has saved it, so a restart of all gateways can undo it; repair `state_directory`",
            version.generation
        );
    }
    report_status(version, &status, is_release)
}

fn write_outcome(
    output: &mut impl Write,
    outcome: &UpdateOutcome,
    is_release: bool,
) -> io::Result<()> {
    let effects = &outcome.effects;
    write_changes(output, &effects.changes)?;
    if !effects.retired.is_empty() {
        // No holder has counted its flows on an entry that this update retires.
        write_retired_entries(output, &effects.retired, usize::MAX, "FLOWS AT MOST")?;
        if outcome.may_lack_endpoints {
            eprintln!("warning: {PARTIAL_DIRECTORY_WARNING}");
        }
    } else if is_release {
        writeln!(output, "No retired entry has flows.")?;
    } else if effects.changes.is_empty() {
        writeln!(output, "No key differs.")?;
    }
    for refusal in &effects.refusals {
        writeln!(output, "refused: {}", escape_controls(refusal))?;
    }
    Ok(())
}

/// Returns the first status that `is_final` or has a conflict, or else the last one within `timeout`.
fn wait_for_status(
    client: &AdminClient,
    timeout: Duration,
    is_final: impl Fn(&ConfigStatus) -> bool,
) -> anyhow::Result<ConfigStatus> {
    let start_time = Instant::now();
    loop {
        let status: ConfigStatus = client.fetch_json("/config/status")?;
        if is_final(&status) || status.conflict.is_some() || start_time.elapsed() >= timeout {
            return Ok(status);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn report_status(
    version: ConfigVersion,
    status: &ConfigStatus,
    is_release: bool,
) -> anyhow::Result<ExitCode> {
    let (generation, mut stdout) = (version.generation, io::stdout().lock());
    if let Some(conflict) = &status.conflict {
        write_conflict(&mut stdout, conflict)?;
        bail!("version {version} is in conflict with another update");
    }
    if !status.awaited_peers.is_empty() {
        bail!(
            "generation {generation} is in force, but new egress ports and routes open no flow until these gateways accept it or are evicted: {}",
            format_list(&status.awaited_peers)
        );
    }
    if !status.lagging_peers.is_empty() {
        bail!(
            "generation {generation} is in force, but these gateways do not have it yet: {}",
            format_list(&status.lagging_peers)
        );
    }
    writeln!(
        stdout,
        "Generation {generation} is in force at every live gateway."
    )?;
    for entry in (status.retired.iter()).filter(|entry| is_release && entry.is_reserved) {
        let description = escape_controls(&entry.description);
        eprintln!(
            "warning: {description} stays retired, with {} flows",
            entry.flow_count
        );
    }
    Ok(ExitCode::SUCCESS)
}
