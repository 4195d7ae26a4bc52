//! Replaces the configuration and the keys of a running gateway.

use std::path::Path;
use std::sync::Arc;

use pumice_config::ConfigError;
use pumice_gateway::{Controller, Settings, SettingsError};
use pumice_io::read_clock;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};

use crate::config::{NodeConfig, convert_settings_error};
use crate::keys::KeyNames;
use crate::runtime::{ControlLoop, Node, RequestError, list_plain_prefixes};

/// The result of a successful reload, and the body of `POST /reload`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReloadOutcome {
    /// The configuration keys whose new values are in force.
    pub changed_keys: Vec<String>,
    /// The configuration keys that keep their old values until a restart.
    pub restart_keys: Vec<String>,
    /// The keys of the key file.
    #[serde(flatten)]
    pub keys: KeyNames,
}

/// Why a reload changed nothing.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ReloadError {
    #[error(transparent)]
    File(#[from] ConfigError),
    #[error(transparent)]
    Thread(#[from] RequestError),
    #[error(transparent)]
    Task(#[from] tokio::task::JoinError),
    #[error("the reload's task has ended without a result")]
    Aborted,
}

type SharedResult = Result<ReloadOutcome, Arc<ReloadError>>;

/// At most one reload runs, and one waits. Every request that arrives meanwhile shares the latter.
#[derive(Default)]
pub(crate) struct ReloadQueue {
    /// Keeps a slow reload from overwriting a later one.
    running: Mutex<()>,
    waiting: parking_lot::Mutex<Option<watch::Receiver<Option<SharedResult>>>>,
}

/// Reads the gateway's files again, and applies all of their reloadable values or none.
pub(crate) async fn reload_files(node: Arc<Node>) -> SharedResult {
    let spawn_reload = || {
        let ((sender, receiver), node) = (watch::channel(None), node.clone());
        // As a task, it completes even if the admin client disconnects.
        tokio::spawn(async move {
            let _guard = node.reloads.running.lock().await;
            // This reload may miss the edit of a later request.
            *node.reloads.waiting.lock() = None;
            sender.send_replace(Some(run_reload(&node).await.map_err(Arc::new)));
        });
        receiver
    };
    let mut receiver = (node.reloads.waiting.lock().get_or_insert_with(spawn_reload)).clone();
    let result = receiver.wait_for(Option::is_some).await;
    (result.ok().and_then(|result| result.clone()))
        .unwrap_or_else(|| Err(ReloadError::Aborted.into()))
}

async fn run_reload(node: &Node) -> Result<ReloadOutcome, ReloadError> {
    let result = apply_files(node).await;
    log_result(&result);
    let has_failed = result.is_err();
    let count_reload = move |control: &mut ControlLoop| {
        let counts = &mut control.reload_counts;
        counts.success_count += u64::from(!has_failed);
        counts.failure_count += u64::from(has_failed);
        counts.has_last_failed = has_failed;
    };
    // This runs after the turn that publishes the settings, so workers have them on return.
    node.control.call(count_reload).await?;
    result
}

fn log_result(result: &Result<ReloadOutcome, ReloadError>) {
    match result {
        Ok(outcome) => {
            let (changed_keys, restart_keys) = (&outcome.changed_keys, &outcome.restart_keys);
            let secrets = &outcome.keys.secrets;
            tracing::info!(?changed_keys, ?secrets, "configuration reloaded");
            if !restart_keys.is_empty() {
                tracing::warn!(?restart_keys, "these keys take effect only at a restart");
            }
        }
        Err(error) => {
            tracing::error!(error = error.to_string(), "reload failed; nothing changed");
        }
    }
}

async fn apply_files(node: &Node) -> Result<ReloadOutcome, ReloadError> {
    let (path, old_config) = (node.config_path.clone(), node.get_config());
    let info = (node.control.call(|control| control.controller.get_info())).await?;
    let (config, settings, outcome) = tokio::task::spawn_blocking(move || {
        let mut file_config = NodeConfig::load(&path)?;
        // Writing down a port that the kernel picked is no change.
        if file_config.get_control_address() == info.control_address {
            file_config.control = old_config.control;
        }
        if file_config.listen == info.data_address {
            file_config.listen = old_config.listen;
        }
        let config = merge_reloadable_keys(&old_config, file_config.clone());
        config.validate(&path)?;
        let settings = config.load_settings(&path)?;
        list_plain_prefixes(&config)
            .map_err(|error| ConfigError::for_key(&path, "plain", error))?;
        let outcome = ReloadOutcome {
            changed_keys: list_different_keys(&old_config, &config),
            restart_keys: list_different_keys(&config, &file_config),
            keys: KeyNames::new(&settings.keys),
        };
        Ok::<_, ConfigError>((Arc::new(config), settings, outcome))
    })
    .await??;
    let get_delay =
        |control: &mut ControlLoop| (control.controller.get_reload_delay(&settings), settings);
    let (delay, settings) = node.control.call(get_delay).await?;
    tokio::time::sleep(delay).await;
    let (path, new_config) = (node.config_path.clone(), Arc::clone(&config));
    let apply_config = move |control: &mut ControlLoop| {
        replace_settings(&mut control.controller, settings, &new_config, &path)?;
        control.set_seeds(&new_config.peers);
        Ok::<_, ConfigError>(())
    };
    node.control.call(apply_config).await??;
    if let Some(routes) = &node.plain_routes {
        routes.set_config(Arc::clone(&config)).await?;
    }
    node.config.send_replace(config);
    Ok(outcome)
}

/// Every key that is not named here needs a restart.
fn merge_reloadable_keys(old: &NodeConfig, new: NodeConfig) -> NodeConfig {
    NodeConfig {
        // Adding or removing a table needs a restart.
        announce: (old.announce.clone()).map(|table| new.announce.unwrap_or(table)),
        floating: (old.floating.clone()).map(|table| new.floating.unwrap_or(table)),
        peers: new.peers,
        key_file: new.key_file,
        drain_timeout: new.drain_timeout,
        drain_quiet_period: new.drain_quiet_period,
        revoked_endpoints: new.revoked_endpoints,
        drained_endpoints: new.drained_endpoints,
        public: new.public,
        services: new.services,
        routes: new.routes,
        egress: new.egress,
        outbound_limits: new.outbound_limits,
        ..old.clone()
    }
}

fn list_different_keys(left: &NodeConfig, right: &NodeConfig) -> Vec<String> {
    let [left, right] =
        [left, right].map(|config| serde_json::to_value(config).unwrap_or_default());
    (left.as_object().into_iter().flatten())
        .filter(|&(key, value)| right[key] != *value)
        .map(|(key, _)| key.clone())
        .collect()
}

fn replace_settings(
    controller: &mut Controller,
    settings: Settings,
    config: &NodeConfig,
    path: &Path,
) -> Result<(), ConfigError> {
    let create_key_error = |cause: String| ConfigError::for_file(&config.key_file, cause);
    if config.xdp.is_enabled()
        && settings.keys.hash_secret != controller.get_settings().keys.hash_secret
    {
        return Err(create_key_error(
            "the XDP program changes to another cluster's secret only at a restart".into(),
        ));
    }
    (controller.check_keys_in_use(read_clock(), &settings.keys))
        .map_err(|error| create_key_error(format!("{error}; only a restart drops a key in use")))?;
    (controller.replace_settings(read_clock(), settings)).map_err(|error| match error {
        SettingsError::Egress(_)
        | SettingsError::CapturedEndpoint(..)
        | SettingsError::CapturedHost(_)
        | SettingsError::ChangedRoute(_)
        | SettingsError::MovedService(_)
        | SettingsError::PartialDirectory
        | SettingsError::RemovedService(_)
        | SettingsError::RenamedService(..) => convert_settings_error(path, error),
        _ => create_key_error(error.to_string()),
    })
}
