//! Saves the cluster configuration, the evictions, the retired secrets and the record of the last run in `state_directory`. No failure here affects traffic.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use pumice_gateway::{ClusterKeys, Controller, KeyInUse, SettingsError};
use pumice_io::read_clock;
use pumice_wire::Instant;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::runtime::{Node, RequestError};

const CONFIG_FILE_NAME: &str = "cluster-config.bin";
const EVICTION_FILE_NAME: &str = "evictions.bin";
const LAST_RUN_FILE_NAME: &str = "last-run.bin";
/// A file that cannot be restored is kept with this extension, since it may be the only copy and the key
/// file the mistake. Each later start tries it again.
const REFUSED_EXTENSION: &str = "refused";
/// A failed write is repeated at this interval, which also bounds the delay of a change that requests none.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long the answer to an update waits for the disk.
const SAVE_TIMEOUT: Duration = Duration::from_secs(5);

type Restore = fn(&mut Controller, Instant, &[u8]) -> Result<(), SettingsError>;

pub(crate) struct StateDirectory {
    path: PathBuf,
    /// The files that an earlier start has refused and this one has restored.
    reopened_paths: Vec<PathBuf>,
    request: Notify,
    progress: watch::Sender<Progress>,
}

/// The passes of [`StateDirectory::run_saver`].
#[derive(Default)]
struct Progress {
    started_count: u64,
    finished_count: u64,
    /// Why the last pass has failed.
    failure: Option<String>,
}

impl StateDirectory {
    /// Gives `controller` the valid files in the directory at `path`.
    pub(crate) fn open(path: &Path, controller: &mut Controller) -> Self {
        let durable_name = format_durable_name(controller);
        let files: [(_, _, Restore); 4] = [
            (
                LAST_RUN_FILE_NAME,
                "the record of the last run",
                Controller::restore_last_run,
            ),
            (
                CONFIG_FILE_NAME,
                "the cluster configuration",
                Controller::restore_config,
            ),
            (
                &durable_name,
                "the cluster configuration",
                Controller::restore_config,
            ),
            (
                EVICTION_FILE_NAME,
                "the evictions",
                Controller::restore_evictions,
            ),
        ];
        let reopened_paths = files
            .into_iter()
            .filter_map(|(name, description, restore)| {
                restore_file(&path.join(name), description, |bytes| {
                    restore(controller, read_clock(), bytes)
                })
            });
        let reopened_paths = reopened_paths.collect();
        // Workers start before the control thread's first turn, and must not run under the file's shared keys.
        let now = read_clock();
        controller.restart_catch_up_timeout(now);
        controller.flush(now);
        Self {
            path: path.to_owned(),
            reopened_paths,
            request: Notify::new(),
            progress: watch::Sender::default(),
        }
    }

    /// Why the configuration in force is not on the disk, if a write has failed.
    pub(crate) fn get_failure(&self) -> Option<String> {
        self.progress.borrow().failure.clone()
    }

    /// Starts a pass without waiting for it.
    pub(crate) fn request_save(&self) {
        self.request.notify_one();
    }

    /// Returns once the configuration that is in force now is on the disk, or with the cause why it is not.
    pub(crate) async fn wait_until_saved(&self) -> Result<(), String> {
        let mut progress = self.progress.subscribe();
        let started_count = progress.borrow().started_count;
        self.request_save();
        let pass = progress.wait_for(|progress| progress.finished_count > started_count);
        match timeout(SAVE_TIMEOUT, pass).await {
            Ok(Ok(progress)) => progress.failure.clone().map_or(Ok(()), Err),
            _ => Err(format!("the write has taken over {SAVE_TIMEOUT:?}")),
        }
    }

    /// The only writer of the files. It runs until a thread of `node` ends.
    async fn run_saver(&self, node: &Node) -> Result<(), RequestError> {
        let (mut unsaved_files, mut polled_revision) = (BTreeMap::new(), 0);
        let mut reopened_paths = self.reopened_paths.clone();
        let mut retirement_ids = BTreeSet::new();
        loop {
            (self.progress).send_modify(|progress| progress.started_count += 1);
            let poll_files = (node.control).call(move |control| {
                let controller = &mut control.controller;
                let ids = Vec::from_iter(controller.get_settings().keys.iter_retirement_ids());
                (poll_files_to_save(controller, polled_revision), ids)
            });
            let ((mut new_files, revision), ids) = poll_files.await?;
            let new_ids = ids.into_iter().filter(|&id| retirement_ids.insert(id));
            new_files.extend(new_ids.map(|id| (format_retirement_name(id), Vec::new())));
            polled_revision = revision;
            unsaved_files.extend(
                new_files
                    .into_iter()
                    .map(|(name, bytes)| (name, Arc::new(bytes))),
            );
            let mut failure = None;
            for (name, bytes) in std::mem::take(&mut unsaved_files) {
                match self.write_in_background(name.clone(), bytes.clone()).await {
                    Ok(()) if name == CONFIG_FILE_NAME => {
                        (node.control)
                            .call(move |control| control.controller.record_saved_config(&bytes))
                            .await?
                    }
                    Ok(()) => {}
                    Err(error) => {
                        failure = Some(format!("{}: {error}", self.path.display()));
                        unsaved_files.insert(name, bytes);
                    }
                }
            }
            if failure.is_none() && !reopened_paths.is_empty() {
                // Their contents are saved again. A file that stays is only restored once more.
                let paths = std::mem::take(&mut reopened_paths);
                tokio::task::spawn_blocking(|| paths.into_iter().try_for_each(fs::remove_file));
            }
            match (self.get_failure(), &failure) {
                (None, Some(error)) => {
                    tracing::error!(error, "cannot save the cluster configuration")
                }
                (Some(_), None) => tracing::info!("the cluster configuration is saved again"),
                _ => {}
            }
            self.progress.send_modify(|progress| {
                progress.finished_count = progress.started_count;
                progress.failure = failure;
            });
            let _ = timeout(POLL_INTERVAL, self.request.notified()).await;
        }
    }

    async fn write_in_background(&self, name: String, bytes: Arc<Vec<u8>>) -> io::Result<()> {
        let path = self.path.clone();
        tokio::task::spawn_blocking(move || replace_file(&path, &name, &bytes)).await?
    }
}

/// Keeps the configuration in force saved, if `node` has a `state_directory`.
pub(crate) async fn save_config_changes(node: Arc<Node>) -> Result<(), RequestError> {
    match &node.state_directory {
        Some(directory) => directory.run_saver(&node).await,
        None => Ok(()),
    }
}

/// Records the peers that outlive this process, and waits until that is on the disk.
pub(crate) async fn save_stop(node: &Node) -> Result<(), RequestError> {
    if let Some(directory) = &node.state_directory {
        (node
            .control
            .call(|control| control.controller.record_stop(read_clock())))
        .await?;
        // The saver logs a failure. The next start is then like one after a crash.
        let _ = directory.wait_until_saved().await;
    }
    Ok(())
}

/// Refuses `keys` if a gateway with the state directory at `path` has had a key file that retires their cluster secret.
pub(crate) fn check_retired_secret(path: &Path, keys: &ClusterKeys) -> Result<(), String> {
    let marker_path = path.join(format_retirement_name(keys.compute_retirement_id()));
    match marker_path.exists() {
        true => Err(format!(
            "{}; use the current key file or, if that is lost, delete {}",
            KeyInUse::RetiredSecret,
            marker_path.display()
        )),
        false => Ok(()),
    }
}

/// The empty file that marks a cluster secret as retired.
fn format_retirement_name(retirement_id: u64) -> String {
    format!("retired-secret-{retirement_id:016x}")
}

/// The file that has the configuration in the form that outlasts rotations. Its name is the cluster's own, so a start
/// with another cluster's key file leaves it alone. Version 0.4.0 reads only [`CONFIG_FILE_NAME`].
fn format_durable_name(controller: &Controller) -> String {
    let cluster_id = controller.get_settings().keys.get_cluster_id();
    format!("cluster-config-{cluster_id:08x}.bin")
}

/// The names and contents of the files that have changed since the last call, and the next `eviction_revision`.
fn poll_files_to_save(
    controller: &mut Controller,
    eviction_revision: u64,
) -> (Vec<(String, Vec<u8>)>, u64) {
    let mut files = Vec::new();
    if let Some(bytes) = controller.poll_config_to_save() {
        let durable_copy = controller.inspect().build_durable_config(&bytes);
        files.extend(durable_copy.map(|own| (format_durable_name(controller), own)));
        files.push((CONFIG_FILE_NAME.into(), bytes));
    }
    let revision = controller.get_eviction_revision();
    if revision > eviction_revision {
        files.push((
            EVICTION_FILE_NAME.into(),
            controller.inspect().encode_evictions(),
        ));
    }
    let last_run = controller.poll_last_run_to_save(read_clock());
    files.extend(last_run.map(|bytes| (LAST_RUN_FILE_NAME.into(), bytes)));
    (files, revision)
}

/// Passes the file at `path` to `restore`, after the one that an earlier start has refused. `description` names their
/// contents in the log. Returns the path of the latter if it has been restored, and is now obsolete.
fn restore_file(
    path: &Path,
    description: &str,
    mut restore: impl FnMut(&[u8]) -> Result<(), SettingsError>,
) -> Option<PathBuf> {
    let mut read_file = |path: &Path| restore(&fs::read(path)?).map_err(io::Error::other);
    let refused_path = path.with_extension(REFUSED_EXTENSION);
    let is_reopened = read_file(&refused_path).is_ok();
    match read_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            // The file that has just opened is worth more than this one, and stays until it is saved again.
            let is_kept = !is_reopened && fs::rename(path, &refused_path).is_ok();
            let kept_as = refused_path
                .file_name()
                .and_then(|name| name.to_str().filter(|_| is_kept));
            tracing::error!(path = %path.display(), %error, kept_as, "cannot restore {description}; starting without the file");
        }
        _ => {}
    }
    is_reopened.then_some(refused_path)
}

/// After a failure or a power loss, the file has either `bytes` or its former contents.
fn replace_file(directory: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    if !directory.is_dir() {
        (DirBuilder::new().recursive(true).mode(0o700)).create(directory)?;
        File::open(directory.join(".."))?.sync_all()?;
    }
    let mut file = tempfile::NamedTempFile::new_in(directory).map_err(|error| error.kind())?;
    file.as_file_mut().write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(directory.join(name))?;
    File::open(directory)?.sync_all()
}
