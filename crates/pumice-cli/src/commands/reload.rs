//! `pumice reload`.

use std::io::Write;
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use pumice_node::ReloadOutcome;
use pumice_node::admin::AdminClient;
use pumice_node::config::{NodeConfig, SharedSettings};
use pumice_node::keys::{KeyNames, load_keys};

use super::admin_arguments::{AdminArguments, create_client_for};
use crate::table::escape_controls;

/// The gateway's answer to an invalid file.
const UNPROCESSABLE_CONTENT: u16 = 422;
const NOT_FOUND: u16 = 404;

#[derive(clap::Args)]
#[command(after_help = "\
Like SIGHUP, but it reports the result. An invalid file changes nothing, and the exit status is 2.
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
    let client = match &file {
        None => arguments.admin.create_client()?,
        Some((path, Ok(config))) => create_client_for(path, config, None)?,
        // The gateway must see the failure too, so that its metrics warn of the next restart.
        Some((path, Err(error))) => NodeConfig::load_admin_keys(path)
            .and_then(|config| create_client_for(path, &config, None))
            .map_err(|_| error.clone())?,
    };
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
            .and_then(|config| check_applied(&client, &config, &outcome));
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
    if !outcome.restart_keys.is_empty() {
        let restart_keys = outcome.restart_keys.join(", ");
        eprintln!("warning: these keys take effect only at a restart: {restart_keys}");
    }
    Ok(ExitCode::SUCCESS)
}

/// Fails if the gateway runs with other reloadable values than those of `config`.
fn check_applied(
    client: &AdminClient,
    config: &NodeConfig,
    outcome: &ReloadOutcome,
) -> anyhow::Result<()> {
    let expected = SharedSettings::new(config);
    let mut keys = Vec::new();
    // A file may have only the address and the token of the admin API.
    if expected != SharedSettings::new(&NodeConfig::default()) {
        let running: SharedSettings = match client.fetch_json("/settings") {
            // Version 0.1.0 reports no settings.
            Err(error) if error.get_status_code() == Some(NOT_FOUND) => expected.clone(),
            result => result?,
        };
        let owners = [(String::new(), &expected), (String::new(), &running)];
        keys.extend(
            SharedSettings::describe_differences(&owners)
                .into_keys()
                .map(String::from),
        );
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
