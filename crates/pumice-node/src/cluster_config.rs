//! Passes the cluster configuration in force from the controller to the rest of the process.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pumice_gateway::{Controller, SettingsError};
use pumice_io::read_clock;

use crate::config::SharedKeys;
use crate::runtime::{Node, RequestError};

/// How long a change waits for a generation that is being fetched, or for a release, which takes about 6 s.
const RETRY_TIMEOUT: Duration = Duration::from_secs(8);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Each attempt checks the whole transition on the control thread.
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A peer needs the time of a fetch and a write, and then reports with its next status.
const PEER_SAVE_TIMEOUT: Duration = Duration::from_secs(5);

/// Follows the changes that peers and releases cause, until a thread of `node` ends.
pub(crate) async fn follow_config(node: Arc<Node>) -> Result<(), RequestError> {
    let mut revisions = node
        .control
        .call(|control| control.watch_settings())
        .await?;
    loop {
        publish_config(&node).await?;
        if revisions.changed().await.is_err() {
            return Ok(());
        }
    }
}

/// Runs `change` on the control thread, and again while its refusal will soon end by itself.
pub(crate) async fn call_with_retries<R: Send + 'static>(
    node: &Node,
    change: impl Fn(&mut Controller) -> Result<R, SettingsError> + Send + Sync + 'static,
) -> Result<Result<R, SettingsError>, RequestError> {
    let (change, deadline) = (Arc::new(change), Instant::now() + RETRY_TIMEOUT);
    loop {
        let change = change.clone();
        let attempt = node.control.call(move |control| {
            change(&mut control.controller)
                .map_err(|error| (find_retry_delay(&control.controller, &error), error))
        });
        match attempt.await? {
            Err((Some(delay), _)) if Instant::now() < deadline => tokio::time::sleep(delay).await,
            result => return Ok(result.map_err(|(_, error)| error)),
        }
    }
}

fn find_retry_delay(controller: &Controller, error: &SettingsError) -> Option<Duration> {
    match error {
        SettingsError::CatchingUp => Some(CATCH_UP_POLL_INTERVAL),
        SettingsError::SharedTuples { retired, .. } => {
            let entries = controller.inspect().get_config_status(read_clock()).retired;
            (entries.iter())
                .any(|entry| entry.description == *retired && entry.flow_count == 0)
                .then_some(RELEASE_POLL_INTERVAL)
        }
        _ => None,
    }
}

/// Completes a change at this gateway before it is confirmed. Returns why it is not saved, if a write fails.
pub(crate) async fn commit_change(node: &Node) -> Result<Option<String>, RequestError> {
    publish_config(node).await?;
    Ok(match &node.state_directory {
        Some(directory) => directory.wait_until_saved().await.err(),
        None => None,
    })
}

/// Returns whether the configuration in force reaches the disk of any gateway within [`PEER_SAVE_TIMEOUT`].
pub(crate) async fn wait_until_saved_in_cluster(node: &Node) -> Result<bool, RequestError> {
    let deadline = Instant::now() + PEER_SAVE_TIMEOUT;
    loop {
        let (is_saved, has_peers) = (node.control.call(|control| {
            let controller = &control.controller;
            (
                controller.inspect().is_config_saved(read_clock()),
                controller.get_gateways().len() > 1,
            )
        }))
        .await?;
        if is_saved || !has_peers || Instant::now() >= deadline {
            return Ok(is_saved);
        }
        tokio::time::sleep(CATCH_UP_POLL_INTERVAL).await;
    }
}

/// Updates [`Node::config`] and the routes of the plain device, and requests a save.
async fn publish_config(node: &Node) -> Result<(), RequestError> {
    let mut published_version = node.published_version.lock().await;
    if let Some(directory) = &node.state_directory {
        directory.request_save();
    }
    let copies = node.control.call(|control| {
        let controller = &control.controller;
        (
            controller.get_config_version(),
            controller.get_settings().shared.clone(),
            crate::runtime::list_transit_prefixes(controller),
        )
    });
    let (version, shared, prefixes) = copies.await?;
    let keys = SharedKeys::from(&shared);
    (node.config).send_modify(|config| Arc::make_mut(config).set_shared_keys(keys));
    if published_version.replace(version) != Some(version) {
        tracing::info!(%version, "cluster configuration in force");
    }
    match &node.plain_routes {
        Some(routes) => routes.set_prefixes(prefixes).await,
        None => Ok(()),
    }
}
