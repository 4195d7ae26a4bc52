//! Replaces the configuration and the keys of a running gateway.

use std::collections::BTreeMap;
use std::sync::Arc;

use pumice_config::ConfigError;
use pumice_gateway::{ClusterKeys, Controller, SettingsError};
use pumice_io::read_clock;
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};

use crate::cluster_config::{call_with_retries, commit_change};
use crate::config::{NodeConfig, SharedKeys, check_new_shadowing, convert_settings_error};
use crate::keys::KeyNames;
use crate::runtime::{ControlLoop, Node, RequestError, check_plain_prefixes};

/// The result of a successful reload, and the body of `POST /reload`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReloadOutcome {
    /// The configuration keys that have changed since the file was last read, and whose changes are in force.
    pub changed_keys: Vec<String>,
    /// The configuration keys that keep their old values until a restart.
    pub restart_keys: Vec<String>,
    /// The shared keys that stay in force although the file has lost them, because it has none left.
    #[serde(default)]
    pub kept_keys: Vec<String>,
    /// Whether the cluster has the changes of a later file, which this one does not undo.
    #[serde(default)]
    pub is_file_outdated: bool,
    /// A digest of each shared key's value in the file that the gateway has read.
    #[serde(default)]
    pub file_digests: BTreeMap<String, String>,
    /// Why the gateway has not saved the cluster configuration in its `state_directory`.
    pub save_failure: Option<String>,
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
pub(crate) struct ReloadQueue {
    /// The shared keys of the file that was last read. The lock keeps a slow reload from overwriting a later one.
    file_keys: Mutex<SharedKeys>,
    waiting: parking_lot::Mutex<Option<watch::Receiver<Option<SharedResult>>>>,
}

impl ReloadQueue {
    pub(crate) fn new(file_keys: SharedKeys) -> Self {
        Self {
            file_keys: file_keys.into(),
            waiting: Default::default(),
        }
    }
}

/// Reads the gateway's files again, and applies all of their reloadable changes or none.
pub(crate) async fn reload_files(node: Arc<Node>) -> SharedResult {
    let spawn_reload = || {
        let ((sender, receiver), node) = (watch::channel(None), node.clone());
        // As a task, it completes even if the admin client disconnects.
        tokio::spawn(async move {
            let mut file_keys = node.reloads.file_keys.lock().await;
            // This reload may miss the edit of a later request.
            *node.reloads.waiting.lock() = None;
            sender.send_replace(Some(
                run_reload(&node, &mut file_keys).await.map_err(Arc::new),
            ));
        });
        receiver
    };
    let mut receiver = (node.reloads.waiting.lock().get_or_insert_with(spawn_reload)).clone();
    let result = receiver.wait_for(Option::is_some).await;
    (result.ok().and_then(|result| result.clone()))
        .unwrap_or_else(|| Err(ReloadError::Aborted.into()))
}

async fn run_reload(node: &Node, file_keys: &mut SharedKeys) -> Result<ReloadOutcome, ReloadError> {
    let result = apply_files(node, file_keys).await;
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
            if !outcome.kept_keys.is_empty() {
                tracing::warn!(kept_keys = ?outcome.kept_keys, "the file has no shared key, so the cluster keeps its own");
            }
            if !restart_keys.is_empty() {
                tracing::warn!(?restart_keys, "these keys take effect only at a restart");
            }
        }
        Err(error) => {
            tracing::error!(error = error.to_string(), "reload failed; nothing changed");
        }
    }
}

async fn apply_files(
    node: &Node,
    file_keys: &mut SharedKeys,
) -> Result<ReloadOutcome, ReloadError> {
    let (path, mut old_config) = (
        node.config_path.clone(),
        NodeConfig::clone(&node.get_config()),
    );
    old_config.set_shared_keys(file_keys.clone());
    let info = (node.control.call(|control| control.controller.get_info())).await?;
    let (mut config, settings, mut outcome) = tokio::task::spawn_blocking(move || {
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
        check_new_shadowing(&old_config.egress, &config.egress, &path)?;
        check_plain_prefixes(config.plain.as_ref(), settings.iter_plain_prefixes())
            .map_err(|error| ConfigError::for_key(&path, "plain", error))?;
        let mut applied_config = config.clone();
        if config.get_shared_keys() == SharedKeys::default() {
            applied_config.set_shared_keys(old_config.get_shared_keys());
        }
        let outcome = ReloadOutcome {
            changed_keys: list_different_keys(&old_config, &applied_config),
            kept_keys: list_different_keys(&applied_config, &config),
            restart_keys: list_different_keys(&config, &file_config),
            file_digests: SharedKeys::from(&settings.shared).compute_digests(),
            is_file_outdated: false,
            save_failure: None,
            keys: KeyNames::new(&settings.keys),
        };
        Ok::<_, ConfigError>((config, settings, outcome))
    })
    .await??;
    let (key_file, uses_xdp) = (config.key_file.clone(), config.xdp.is_enabled());
    let check_keys = move |control: &mut ControlLoop| {
        check_key_change(&control.controller, &settings.keys, uses_xdp).map(|()| settings)
    };
    let settings = (node.control.call(check_keys).await?)
        .map_err(|cause| ConfigError::for_file(&key_file, cause))?;
    let apply_settings = move |controller: &mut Controller| {
        controller.replace_settings(read_clock(), settings.clone())
    };
    (call_with_retries(node, apply_settings).await?).map_err(|error| match error {
        SettingsError::ChangedClusterSecret => ConfigError::for_file(&key_file, error),
        _ => convert_settings_error(&node.config_path, error),
    })?;
    let peers = config.peers.clone();
    let set_seeds = move |control: &mut ControlLoop| control.set_seeds(&peers);
    node.control.call(set_seeds).await?;
    *file_keys = config.get_shared_keys();
    node.config.send_modify(|running| {
        config.set_shared_keys(running.get_shared_keys());
        *running = Arc::new(config);
    });
    let status =
        (node.control).call(|control| control.controller.inspect().get_config_status(read_clock()));
    outcome.is_file_outdated = status.await?.is_file_outdated;
    outcome.save_failure = commit_change(node).await?;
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

/// Returns why a running gateway cannot change to `keys`.
fn check_key_change(
    controller: &Controller,
    keys: &ClusterKeys,
    uses_xdp: bool,
) -> Result<(), String> {
    if uses_xdp && keys.hash_secret != controller.get_settings().keys.hash_secret {
        return Err("the XDP program changes to another cluster's secret only at a restart".into());
    }
    (controller.inspect().check_keys_in_use(read_clock(), keys)).map_err(|error| error.to_string())
}
