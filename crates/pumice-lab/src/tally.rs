//! The [`Tally`] of the processes of one machine: an append-only file for each burst.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use pumice_workload::{Tally, TallyPosition};

/// An entry is a host's key and its count, as one big-endian integer.
type Entry = [u8; 16];

/// A failure to write or read leaves a count out. Every host then takes a larger share or all of
/// its candidates, and the checker compares the flows that took part with the burst's `count`.
#[derive(Debug)]
pub(crate) struct FileTally {
    run_directory: PathBuf,
}

impl FileTally {
    pub fn new(run_directory: &Path) -> Self {
        Self {
            run_directory: run_directory.into(),
        }
    }

    fn get_path(&self, event: usize) -> PathBuf {
        self.run_directory.join(format!("tally-{event}"))
    }
}

impl Tally for FileTally {
    fn publish_count(&self, event: usize, host_key: u64, candidate_count: u64) {
        let entry: Entry = (u128::from(host_key) << 64 | u128::from(candidate_count)).to_be_bytes();
        let file = File::options()
            .create(true)
            .append(true)
            .open(self.get_path(event));
        let _ = file.and_then(|mut file| file.write_all(&entry));
    }

    fn get_position(&self, event: usize, host_key: u64) -> TallyPosition {
        let bytes = fs::read(self.get_path(event)).unwrap_or_default();
        let entries = bytes.as_chunks().0.iter().map(|&entry: &Entry| {
            let entry = u128::from_be_bytes(entry);
            ((entry >> 64) as u64, entry as u64)
        });
        TallyPosition::new(host_key, entries)
    }
}
