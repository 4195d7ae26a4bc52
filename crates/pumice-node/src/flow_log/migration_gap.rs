//! Marks the period whose migrations a worker has not written, since a kill would lose them.

use std::fs::{self, File};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use jiff::Timestamp;
use pumice_gateway::Session;
use pumice_wire::Instant;

use super::files::build_gap_name;

/// A marker covers this much time after a migration, so that a storm of them needs few markers.
const MARKER_LEAD_TIME: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct MigrationGap {
    /// The times of the unwritten migrations.
    period: RangeInclusive<Timestamp>,
    /// The marker's path, and the period in its name.
    marker: Option<(PathBuf, RangeInclusive<Timestamp>)>,
    /// No marker is created before this time, since the last attempt has failed.
    retry_time: Instant,
    /// Whether a record did not fit the writer's buffer, so that the gap is permanent.
    pub has_lost_records: bool,
    /// Those that this worker has moved in the current turn.
    pub new_sessions: Vec<Session>,
}

impl MigrationGap {
    pub fn new(time: Timestamp) -> Self {
        Self {
            period: time..=time,
            marker: None,
            retry_time: Instant::ZERO,
            has_lost_records: false,
            new_sessions: Vec::new(),
        }
    }

    pub fn add_migration(&mut self, time: Timestamp) {
        self.period = time.min(*self.period.start())..=time.max(*self.period.end());
    }

    /// Removes the marker if the gap is filled, and otherwise writes it. `is_written` says that the
    /// kept records are in a file. Returns whether the gap needs no further update.
    pub fn update_marker(&mut self, directory: &Path, is_written: bool, now: Instant) -> bool {
        if is_written && !self.has_lost_records {
            self.remove_marker();
            return true;
        }
        // The directory may have been replaced.
        self.marker
            .take_if(|(path, _)| is_written && !path.exists());
        if now < self.retry_time {
            return false;
        }
        let is_marked = self.write_marker(directory);
        if !is_marked {
            self.retry_time = now + RETRY_INTERVAL;
        }
        is_marked && is_written
    }

    /// Takes `new_sessions`, and returns them unless the marker covers their migrations.
    pub fn take_unmarked_sessions(&mut self) -> Vec<Session> {
        if self.is_marked() {
            self.new_sessions.clear();
        }
        std::mem::take(&mut self.new_sessions)
    }

    fn is_marked(&self) -> bool {
        (self.marker.as_ref()).is_some_and(|(_, period)| {
            period.contains(self.period.start()) && period.contains(self.period.end())
        })
    }

    /// Returns whether a marker in `directory` covers the period. An empty file fits a full disk.
    fn write_marker(&mut self, directory: &Path) -> bool {
        if self.is_marked() {
            return true;
        }
        let (start, end) = (*self.period.start(), *self.period.end());
        // Names have whole seconds.
        let marked_end = (end.checked_add(MARKER_LEAD_TIME))
            .and_then(|end| Timestamp::from_second(end.as_second()));
        let period = start..=marked_end.unwrap_or(Timestamp::MAX);
        let path = directory.join(build_gap_name(&period));
        let is_created = File::create_new(&path).is_ok();
        if is_created {
            self.remove_marker();
            self.marker = Some((path, period));
        }
        is_created
    }

    fn remove_marker(&mut self) {
        if let Some((path, _)) = self.marker.take() {
            // Retention deletes the marker if this fails.
            let _ = fs::remove_file(path);
        }
    }
}
