//! Saves the cluster configuration and the evictions in `state_directory`. No failure here affects traffic.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use pumice_gateway::{Controller, SettingsError};
use pumice_io::read_clock;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::runtime::{Node, RequestError};

const CONFIG_FILE_NAME: &str = "cluster-config.bin";
const EVICTION_FILE_NAME: &str = "evictions.bin";
/// A file that cannot be restored is kept with this extension, since it may be the only copy and the key
/// file the mistake.
const REFUSED_EXTENSION: &str = "refused";
/// A failed write is repeated at this interval, which also bounds the delay of a change that requests none.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How long the answer to an update waits for the disk.
const SAVE_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct StateDirectory {
    path: PathBuf,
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
        restore_file(
            path,
            CONFIG_FILE_NAME,
            "the cluster configuration",
            |bytes| controller.restore_config(read_clock(), bytes),
        );
        restore_file(path, EVICTION_FILE_NAME, "the evictions", |bytes| {
            controller.restore_evictions(read_clock(), bytes)
        });
        Self {
            path: path.to_owned(),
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
        let (mut unsaved_bytes, mut saved_revision) = (None, 0);
        loop {
            (self.progress).send_modify(|progress| progress.started_count += 1);
            let new_bytes = (node.control).call(|control| control.controller.poll_config_to_save());
            unsaved_bytes = new_bytes.await?.map(Arc::new).or(unsaved_bytes);
            let mut failure = None;
            if let Some(bytes) = unsaved_bytes.take() {
                match self
                    .write_in_background(CONFIG_FILE_NAME, bytes.clone())
                    .await
                {
                    Ok(()) => {
                        (node.control)
                            .call(move |control| control.controller.record_saved_config(&bytes))
                            .await?
                    }
                    Err(error) => {
                        failure = Some(format!("{}: {error}", self.path.display()));
                        unsaved_bytes = Some(bytes);
                    }
                }
            }
            let evictions = node.control.call(move |control| {
                let revision = control.controller.get_eviction_revision();
                (revision > saved_revision)
                    .then(|| (revision, control.controller.inspect().encode_evictions()))
            });
            if let Some((revision, bytes)) = evictions.await? {
                match self
                    .write_in_background(EVICTION_FILE_NAME, bytes.into())
                    .await
                {
                    Ok(()) => saved_revision = revision,
                    Err(error) => failure = Some(format!("{}: {error}", self.path.display())),
                }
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

    async fn write_in_background(&self, name: &'static str, bytes: Arc<Vec<u8>>) -> io::Result<()> {
        let path = self.path.clone();
        tokio::task::spawn_blocking(move || replace_file(&path, name, &bytes)).await?
    }
}

/// Keeps the configuration in force saved, if `node` has a `state_directory`.
pub(crate) async fn save_config_changes(node: Arc<Node>) -> Result<(), RequestError> {
    match &node.state_directory {
        Some(directory) => directory.run_saver(&node).await,
        None => Ok(()),
    }
}

/// Passes the file `name` to `restore`, if it exists. `description` names its contents in the log.
fn restore_file(
    directory: &Path,
    name: &str,
    description: &str,
    restore: impl FnOnce(&[u8]) -> Result<(), SettingsError>,
) {
    let path = directory.join(name);
    let result = match fs::read(&path) {
        Ok(bytes) => restore(&bytes).map_err(io::Error::other),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error),
    };
    if let Err(error) = result {
        let refused_name = Path::new(name).with_extension(REFUSED_EXTENSION);
        let is_kept = fs::rename(&path, directory.join(&refused_name)).is_ok();
        let kept_as = refused_name.to_str().filter(|_| is_kept);
        tracing::error!(path = %path.display(), %error, kept_as, "cannot restore {description}; starting without the file");
    }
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
