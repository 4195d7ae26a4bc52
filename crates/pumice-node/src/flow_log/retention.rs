//! Deletes the oldest files of a flow log, by age and by the size of the directory.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::time::Duration;

use jiff::Timestamp;
use parking_lot::Mutex;

use super::files::{
    build_marker_name, create_directory, is_disk_full, parse_log_name, parse_marker_name,
};
use super::power_loss::record_start;
use super::writer::FILE_DURATION;
use crate::config::FlowLogConfig;

/// The longest time between two passes. A new file also starts one.
const PASS_INTERVAL: Duration = Duration::from_secs(60);
/// The workers' open files together take at most `max_size` divided by this.
const OPEN_FILE_DIVISOR: u64 = 8;

/// A handle of the retention thread, which ends when the last handle is dropped.
#[derive(Clone)]
pub(crate) struct Retention {
    pass_requests: SyncSender<()>,
    status: Arc<Mutex<RetentionStatus>>,
    /// A worker closes its file once it has this length.
    pub(super) max_file_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct RetentionStatus {
    /// The size of the log files after the last pass.
    pub(crate) stored_bytes: u64,
    /// The directory has every record of its gateway since this time.
    pub(crate) complete_since: Option<Timestamp>,
    /// Files deleted because of `max_age`.
    pub(crate) expired_file_count: u64,
    /// Files deleted because of `max_size`, before `max_age`.
    pub(crate) evicted_file_count: u64,
    pub(crate) failure_count: u64,
    /// The time of a deleted file for which a full disk has not yet taken a marker.
    unmarked_time: Option<Timestamp>,
}

pub(super) struct LogFile {
    pub path: PathBuf,
    length: u64,
    pub(super) creation_time: Timestamp,
    pub modification_time: Timestamp,
}

impl Retention {
    /// Creates the directory, checks that it is writable, and starts the thread.
    pub(crate) fn start(config: &FlowLogConfig, worker_count: usize) -> io::Result<Self> {
        let directory = &config.directory;
        match create_directory(directory).and_then(|()| tempfile::tempfile_in(directory)) {
            // The gateway can still forward established flows, and retention may free space.
            Err(error) if is_disk_full(&error) => {}
            result => drop(result?),
        }
        match record_start(directory, config.sync) {
            Ok(None) => {}
            Ok(Some(period)) => {
                tracing::warn!(directory = %directory.display(), ?period, "the host has restarted without a clean exit of the gateway; flow log records may be lost")
            }
            Err(error) => {
                tracing::warn!(directory = %directory.display(), %error, "cannot check the flow log for a power loss")
            }
        }
        let (pass_requests, receiver) = mpsc::sync_channel(1);
        let retention = Self {
            pass_requests,
            status: Arc::default(),
            max_file_bytes: config.max_size.0 / OPEN_FILE_DIVISOR / worker_count as u64,
        };
        let (config, shared_status) = (config.clone(), retention.status.clone());
        let run_passes = move || {
            let mut status = RetentionStatus::default();
            loop {
                if let Err(error) = delete_old_files(&config, Timestamp::now(), &mut status) {
                    status.failure_count += 1;
                    let directory = config.directory.display();
                    tracing::warn!(%directory, %error, "cannot delete old flow log files");
                }
                *shared_status.lock() = status;
                if receiver.recv_timeout(PASS_INTERVAL) == Err(RecvTimeoutError::Disconnected) {
                    return;
                }
            }
        };
        (std::thread::Builder::new().name("log-retention".into())).spawn(run_passes)?;
        Ok(retention)
    }

    pub(crate) fn get_status(&self) -> RetentionStatus {
        *self.status.lock()
    }

    /// Does not block. If the channel is full, a pass is already due.
    pub(super) fn request_pass(&self) {
        let _ = self.pass_requests.try_send(());
    }
}

/// Deletes closed files, oldest first, until none is older than `max_age` and the open files can
/// reach their full length within `max_size`. Returns the first error, after trying the other files.
fn delete_old_files(
    config: &FlowLogConfig,
    now: Timestamp,
    status: &mut RetentionStatus,
) -> io::Result<()> {
    let Some((files, mut markers)) = ignore_missing(list_directory(&config.directory))? else {
        (status.stored_bytes, status.complete_since) = (0, None);
        return Ok(());
    };
    let subtract = |duration| now.checked_sub(duration).unwrap_or(Timestamp::MIN);
    let target_bytes = config.max_size.0 - config.max_size.0 / OPEN_FILE_DIVISOR;
    status.stored_bytes = files.iter().map(|file| file.length).sum();
    let first_creation_time = files.iter().map(|file| file.creation_time).min();
    let mut result = Ok(());
    for file in files {
        let is_expired = file.modification_time < subtract(config.max_age.0);
        let is_due = match file.length {
            // A worker locks its file before the first write, so a new, empty one may still be unlocked.
            0 => file.modification_time < subtract(PASS_INTERVAL),
            _ => is_expired || status.stored_bytes > target_bytes,
        };
        if !is_due {
            continue;
        }
        // Without permission to read the file, only its age shows that it is closed.
        let is_open = is_locked(&file.path).or_else(|error| {
            (file.modification_time < subtract(FILE_DURATION))
                .then_some(false)
                .ok_or(error)
        });
        let deletion = match is_open {
            Ok(true) => continue,
            Ok(false) => delete_file(&config.directory, &file, &mut markers, status),
            Err(error) => Err(error),
        };
        if let Err(error) = deletion {
            let message = format!("{}: {error}", file.path.display());
            result = result.and(Err(io::Error::new(error.kind(), message)));
        } else if file.length > 0 && is_expired {
            status.expired_file_count += 1;
        } else if file.length > 0 {
            status.evicted_file_count += 1;
            let (path, max_size) = (file.path.display(), config.max_size);
            tracing::warn!(%path, %max_size, "flow log file deleted before max_age, to stay within max_size");
        }
    }
    status.complete_since = (markers.iter().copied())
        .chain(status.unmarked_time)
        .chain(first_creation_time)
        .max();
    result.and(write_pending_marker(
        &config.directory,
        &mut markers,
        status,
    ))
}

/// Writes the marker before the deletion or, if it needs the space of `file`, directly after it.
fn delete_file(
    directory: &Path,
    file: &LogFile,
    markers: &mut Vec<Timestamp>,
    status: &mut RetentionStatus,
) -> io::Result<()> {
    if file.length > 0 {
        match advance_marker(directory, markers, file.modification_time) {
            Err(error) if is_disk_full(&error) => {
                status.unmarked_time = status.unmarked_time.max(Some(file.modification_time));
            }
            result => result?,
        }
    }
    ignore_missing(fs::remove_file(&file.path))?;
    status.stored_bytes -= file.length;
    // The end of the pass tries again, and reports the error.
    let _ = write_pending_marker(directory, markers, status);
    Ok(())
}

fn write_pending_marker(
    directory: &Path,
    markers: &mut Vec<Timestamp>,
    status: &mut RetentionStatus,
) -> io::Result<()> {
    if let Some(time) = status.unmarked_time {
        advance_marker(directory, markers, time)?;
        status.unmarked_time = None;
    }
    Ok(())
}

/// Returns the log files, oldest first, and the times of the markers.
pub(super) fn list_directory(directory: &Path) -> io::Result<(Vec<LogFile>, Vec<Timestamp>)> {
    let (mut files, mut markers) = (Vec::new(), Vec::new());
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        markers.extend(parse_marker_name(&path));
        if let Some(creation_time) = parse_log_name(&path)
            && let Some(metadata) = ignore_missing(fs::symlink_metadata(&path))?
            && metadata.is_file()
        {
            files.push(LogFile {
                path,
                creation_time,
                length: metadata.len(),
                modification_time: metadata.modified()?.try_into().map_err(io::Error::other)?,
            });
        }
    }
    files.sort_by_key(|file| file.modification_time);
    Ok((files, markers))
}

/// Whether a worker of any gateway has the file open.
fn is_locked(path: &Path) -> io::Result<bool> {
    match ignore_missing(File::open(path))?.map(|file| file.try_lock_shared()) {
        None | Some(Ok(())) => Ok(false),
        Some(Err(TryLockError::WouldBlock)) => Ok(true),
        Some(Err(TryLockError::Error(error))) => Err(error),
    }
}

/// Makes the directory state that records up to `time` may be missing.
fn advance_marker(
    directory: &Path,
    markers: &mut Vec<Timestamp>,
    time: Timestamp,
) -> io::Result<()> {
    // Names have whole seconds, and a file's time may lag behind its last record by a timer tick.
    let time = Timestamp::from_second(time.as_second() + 2).map_err(io::Error::other)?;
    if markers.iter().any(|&marker| marker >= time) {
        return Ok(());
    }
    File::create(directory.join(build_marker_name(time)))?;
    for old_time in std::mem::replace(markers, vec![time]) {
        ignore_missing(fs::remove_file(directory.join(build_marker_name(old_time))))?;
    }
    Ok(())
}

/// An operator, or a gateway that shares the directory, may remove a file at any time.
pub(super) fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use pumice_config::ConfigSize;

    use super::super::files::build_log_name;
    use super::*;

    const DAY_SECONDS: i64 = 86_400;

    fn create_file(path: PathBuf, day: i64, length: u64) -> PathBuf {
        let file = File::create(&path).unwrap();
        file.set_len(length).unwrap();
        let time = Timestamp::from_second(day * DAY_SECONDS).unwrap();
        file.set_modified(time.into()).unwrap();
        path
    }

    #[test]
    fn oldest_closed_files_are_deleted_by_age_and_then_by_size() {
        let directory = tempfile::tempdir().unwrap();
        let mut config = FlowLogConfig {
            max_age: Duration::from_secs(10 * DAY_SECONDS as u64).into(),
            max_size: ConfigSize(8000),
            ..FlowLogConfig::new(directory.path())
        };
        let logs = [1, 2, 11, 12, 13, 14].map(|day| {
            let name = build_log_name(Timestamp::UNIX_EPOCH);
            create_file(directory.path().join(name), day, 1000)
        });
        let other_file = create_file(directory.path().join("notes.jsonl"), 1, 100_000);
        let open_file = File::open(&logs[0]).unwrap();
        open_file.lock().unwrap();
        let now = Timestamp::from_second(15 * DAY_SECONDS).unwrap();
        let mut status = RetentionStatus::default();

        for (max_size, expected_files, expected_counts, expected_day) in [
            (8000, [true, false, true, true, true, true], (1, 0, 5000), 2),
            (
                4000,
                [true, false, false, false, true, true],
                (1, 2, 3000),
                12,
            ),
        ] {
            config.max_size = ConfigSize(max_size);
            delete_old_files(&config, now, &mut status).unwrap();
            assert_eq!(logs.each_ref().map(|path| path.exists()), expected_files);
            let counts = (
                status.expired_file_count,
                status.evicted_file_count,
                status.stored_bytes,
            );
            assert_eq!(counts, expected_counts);
            let expected_marker = Timestamp::from_second(expected_day * DAY_SECONDS + 2).unwrap();
            assert_eq!(
                list_directory(directory.path()).unwrap().1,
                [expected_marker]
            );
            assert_eq!(status.complete_since, Some(expected_marker));
        }

        // A file that was open earlier does not move the marker back.
        open_file.unlock().unwrap();
        delete_old_files(&config, now, &mut status).unwrap();
        assert!(!logs[0].exists() && other_file.exists());
        let markers = list_directory(directory.path()).unwrap().1;
        assert_eq!(markers[0].as_second() / DAY_SECONDS, 12);
    }

    #[test]
    fn unreadable_file_stops_no_pass() {
        let directory = tempfile::tempdir().unwrap();
        let config = FlowLogConfig {
            max_size: ConfigSize(1000),
            ..FlowLogConfig::new(directory.path())
        };
        let [old, recent, readable] = [1, 2, 3].map(|day| {
            let name = build_log_name(Timestamp::UNIX_EPOCH);
            create_file(directory.path().join(name), day, 1000)
        });
        for path in [&old, &recent] {
            fs::set_permissions(path, PermissionsExt::from_mode(0o000)).unwrap();
        }
        let now = Timestamp::from_second(2 * DAY_SECONDS + 60).unwrap();
        let run_pass = move || {
            // Capabilities belong to one thread. With them, root reads every file.
            let mut sets = rustix::thread::capabilities(None).unwrap();
            sets.effective = rustix::thread::CapabilitySet::empty();
            rustix::thread::set_capabilities(None, sets).unwrap();
            delete_old_files(&config, now, &mut RetentionStatus::default())
        };
        let error = std::thread::spawn(run_pass).join().unwrap().unwrap_err();
        assert_eq!(
            [old, recent, readable].map(|path| path.exists()),
            [false, true, false]
        );
        assert_eq!(error.kind(), io::ErrorKind::PermissionDenied);
    }
}
