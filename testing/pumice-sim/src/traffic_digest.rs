//! A hash of everything that a cluster sends. Equal hashes show that a refactoring has changed no datagram.

use std::fs::OpenOptions;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::Write;
use std::path::PathBuf;

use crate::Datagram;

/// Appends the test's name, the datagram count and the hash to the file at `path` when it is dropped.
pub(crate) struct TrafficDigest {
    path: PathBuf,
    datagram_count: u64,
    state: DefaultHasher,
}

impl TrafficDigest {
    /// `None` unless `PUMICE_DIGEST_FILE` is set.
    pub fn from_environment() -> Option<Self> {
        std::env::var_os("PUMICE_DIGEST_FILE").map(|path| Self {
            path: path.into(),
            datagram_count: 0,
            state: DefaultHasher::new(),
        })
    }

    pub fn record_datagram(&mut self, sent_micros: u64, datagram: &Datagram) {
        self.datagram_count += 1;
        let addresses = [datagram.source, datagram.destination];
        (sent_micros, addresses, &datagram.bytes[..]).hash(&mut self.state);
    }
}

impl Drop for TrafficDigest {
    fn drop(&mut self) {
        // Tests append concurrently, so the line must be one write.
        let line = format!(
            "{} {} {:016x}\n",
            std::thread::current().name().unwrap_or("unnamed"),
            self.datagram_count,
            self.state.finish()
        );
        (OpenOptions::new()
            .append(true)
            .create(true)
            .open(&self.path))
        .and_then(|mut file| file.write_all(line.as_bytes()))
        .unwrap_or_else(|error| panic!("cannot append to {}: {error}", self.path.display()));
    }
}
