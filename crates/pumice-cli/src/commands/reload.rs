//! `pumice reload`.

use std::io::Write;
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use pumice_node::ReloadOutcome;
use pumice_node::admin::AdminClient;
use pumice_node::config::{CommonSettings, NodeConfig, SharedKeys};
use pumice_node::keys::{KeyNames, load_keys};

use super::admin_arguments::{AdminArguments, CHANGE_TIMEOUT, create_client_for};
use super::config::warn_of_save_failure;
use crate::table::escape_controls;

/// The gateway's answer to an invalid file.
const UNPROCESSABLE_CONTENT: u16 = 422;

#[derive(clap::Args)]
#[command(after_help = "\
Like SIGHUP, but it reports the result. The shared keys that differ from the file's last reading
change on every gateway. An invalid file changes nothing, and the exit status is 2.
The gateway reads the file that it was started with. If --config differs from that, the status is 1.

Examples:
  pumice reload --config /etc/pumice/gateway.toml
  pumice reload --admin unix:/run/pumice/admin.sock")]
pub struct Arguments {
    #[command(flatten)]
    admin: AdminArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let file = (arguments.admin.get_config_path()).map(|path| (path, NodeConfig::load(path)));
    let mut client = match &file {
        None => arguments.admin.create_client()?,
        Some((path, Ok(config))) => create_client_for(path, config, None)?,
        // The gateway must see the failure too, so that its metrics warn of the next restart.
        Some((path, Err(error))) => NodeConfig::load_admin_keys(path)
            .and_then(|config| create_client_for(path, &config, None))
            .map_err(|_| error.clone())?,
    };
    client.timeout = CHANGE_TIMEOUT;
    let outcome: ReloadOutcome = match client.post_json("/reload", &()) {
        Err(error) if error.get_status_code() == Some(UNPROCESSABLE_CONTENT) => {
            let error = anyhow::Error::new(error);
            eprintln!("error: nothing changed: {}", error.root_cause());
            return Ok(ExitCode::from(crate::EXIT_BAD_INPUT));
        }
        Err(_) if let Some((_, Err(error))) = file => return Err(error.into()),
        result => result.context(
            "the reload is not confirmed; SIGHUP reloads without the admin API, whose address and token change only at a restart",
        )?,
    };
    if let Some((path, config)) = file {
        let result = (config.map_err(anyhow::Error::new))
            .and_then(|config| check_applied(&client, &config, path, &outcome));
        // A `ConfigError` as the cause would give status 2, which says that nothing has changed.
        if let Err(error) = result {
            let path = path.display();
            bail!(
                "the gateway has reloaded the file that it was started with, and not {path}: {error:#}"
            );
        }
    }
    let mut output = std::io::stdout();
    write!(output, "Reloaded.")?;
    if !outcome.changed_keys.is_empty() {
        write!(output, " Changed: {}.", outcome.changed_keys.join(", "))?;
    }
    let key_labels = Vec::from_iter(outcome.keys.iter_labels()).join(", ");
    writeln!(output, " Keys: {}.", escape_controls(&key_labels))?;
    warn_of_save_failure(outcome.save_failure.as_deref());
    if outcome.is_file_outdated {
        eprintln!(
            "warning: the changes of another file stay in force; `pumice config check --cluster` lists them, and `pumice config apply` with this file undoes them"
        );
    }
    if !outcome.kept_keys.is_empty() {
        let kept_keys = outcome.kept_keys.join(", ");
        eprintln!(
            "warning: the file has no shared key, so the cluster keeps these; `pumice config apply` changes them: {kept_keys}"
        );
    }
    if !outcome.restart_keys.is_empty() {
        let restart_keys = outcome.restart_keys.join(", ");
        eprintln!("warning: these keys take effect only at a restart: {restart_keys}");
    }
    Ok(ExitCode::SUCCESS)
}

/// Fails if the gateway has read other values than those of `config`.
fn check_applied(
    client: &AdminClient,
    config: &NodeConfig,
    path: &Path,
    outcome: &ReloadOutcome,
) -> anyhow::Result<()> {
    let mut keys = Vec::new();
    // A file may have only the address and the token of the admin API.
    if config.get_shared_keys() != SharedKeys::default() {
        let expected_keys = SharedKeys::from(&config.get_shared_keys().build_config(path)?);
        let digests = expected_keys.compute_digests();
        let differing = (outcome.file_digests.iter())
            .filter(|&(key, digest)| digests.get(key).is_some_and(|expected| expected != digest));
        keys.extend(differing.map(|(key, _)| key.clone()));
    }
    let expected = CommonSettings::new(config);
    if expected != CommonSettings::new(&NodeConfig::default()) {
        let running = client.fetch_json("/settings")?;
        let owners = [(String::new(), &expected), (String::new(), &running)];
        let differences = CommonSettings::list_differences(&owners).into_iter();
        keys.extend(differences.map(|difference| difference.key.into()));
        keys.retain(|key| !(outcome.restart_keys.iter()).any(|prefix| key.starts_with(prefix)));
    }
    // The operator may lack access to the key file.
    if let Ok(file) = load_keys(&config.key_file)
        && !KeyNames::new(&file).is_match(&outcome.keys)
    {
        keys.push("key_file".into());
    }
    ensure!(
        keys.is_empty(),
        "these keys differ: {}",
        escape_controls(&keys.join(", "))
    );
    Ok(())
}
