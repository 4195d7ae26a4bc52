//! The [`Tally`] of the processes of one machine: an append-only file for each burst.
//!
//! Its hosts append their own counts, and its supervisor appends the totals of other machines.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use pumice_workload::{Tally, TallyPosition};

/// A machine's index and a host's key. Ordering by it keeps the hosts of a machine adjacent.
type Key = (u64, u64);

/// A failure to write or read leaves a count out. Every host then takes a larger share or all of
/// its candidates, and the checker compares the flows that took part with the burst's `count`.
#[derive(Debug)]
pub(crate) struct FileTally {
    run_directory: PathBuf,
    machine: u64,
}

impl FileTally {
    pub fn new(run_directory: &Path, machine_index: usize) -> Self {
        Self {
            run_directory: run_directory.into(),
            machine: machine_index as u64,
        }
    }

    /// Returns the candidates for `event` that the hosts of this machine have published.
    pub fn sum_local_counts(&self, event: usize) -> u64 {
        let counts = self.read_counts(event);
        let local_counts = counts.range((self.machine, 0)..=(self.machine, u64::MAX));
        local_counts.map(|(_, count)| count).sum()
    }

    /// Sets the candidates for `event` of the whole machine `machine_index`.
    pub fn publish_remote_count(&self, event: usize, machine_index: usize, count: u64) {
        self.append_entry(event, [machine_index as u64, 0, count]);
    }

    fn append_entry(&self, event: usize, entry: [u64; 3]) {
        let file = File::options()
            .create(true)
            .append(true)
            .open(self.get_path(event));
        let _ =
            file.and_then(|mut file| file.write_all(entry.map(u64::to_be_bytes).as_flattened()));
    }

    /// A later entry replaces an earlier one with the same key.
    fn read_counts(&self, event: usize) -> BTreeMap<Key, u64> {
        let bytes = fs::read(self.get_path(event)).unwrap_or_default();
        let entries = bytes.as_chunks().0.as_chunks().0.iter();
        (entries.map(|entry: &[[u8; 8]; 3]| entry.map(u64::from_be_bytes)))
            .map(|[machine, host_key, count]| ((machine, host_key), count))
            .collect()
    }

    fn get_path(&self, event: usize) -> PathBuf {
        self.run_directory.join(format!("tally-{event}"))
    }
}

impl Tally for FileTally {
    fn publish_count(&self, event: usize, host_key: u64, candidate_count: u64) {
        self.append_entry(event, [self.machine, host_key, candidate_count]);
    }

    fn get_position(&self, event: usize, host_key: u64) -> TallyPosition {
        TallyPosition::new((self.machine, host_key), self.read_counts(event))
    }
}
