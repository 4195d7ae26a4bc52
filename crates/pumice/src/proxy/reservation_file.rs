//! The file in which the proxies of one UDP server keep the end of each source address's reuse delay.
//!
//! It is a sparse array of little-endian 64-bit times, in microseconds of `CLOCK_MONOTONIC`, indexed by [`Slot`].
//! Only the process that has bound an address writes its slot. It matters for one boot, so it is never synced.

use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::Duration;

use rustix::process::{Resource, geteuid, getrlimit};
use tokio::time::Instant;

use super::source_addresses::MAX_LOOPBACK_IP_COUNT;
use crate::underlay::compute_socket_identity;

/// It outlasts a process, and also a container of a Kubernetes pod.
const DEFAULT_DIRECTORY: &str = "/dev/shm";
/// The time of an address that a session has, or had when its process ended.
const IN_USE: u64 = u64::MAX;

/// The index of a source IP address, and the port.
pub(super) type Slot = (usize, u16);

/// One moment as an [`Instant`], which hides its value, and as a time of `CLOCK_MONOTONIC`.
static CLOCK_ANCHOR: LazyLock<(Instant, Duration)> = LazyLock::new(|| {
    let instant = std::time::Instant::now().into();
    (
        instant,
        Duration::from_micros(pumice_io::read_clock().as_micros()),
    )
});

pub(super) struct ReservationFile {
    file: File,
    has_failed: bool,
}

impl ReservationFile {
    /// The name identifies the user, and `server` in this boot and this thread's network namespace.
    pub fn compute_path(server: SocketAddr) -> PathBuf {
        // systemd passes a list.
        let directories = std::env::var_os("RUNTIME_DIRECTORY").filter(|value| !value.is_empty());
        let directory = directories.and_then(|value| std::env::split_paths(&value).next());
        let name = format!(
            "pumice-serve-{}-{:016x}.ports",
            geteuid().as_raw(),
            compute_socket_identity(server, None)
        );
        directory.unwrap_or(DEFAULT_DIRECTORY.into()).join(name)
    }

    /// Opens or creates the file. It refuses a symbolic link and another user's file, since `path` may be in a
    /// directory of all users.
    pub fn open(path: &Path) -> io::Result<Self> {
        // A write beyond the limit would end the process with SIGXFSZ.
        let max_length = compute_offset((MAX_LOOPBACK_IP_COUNT.into(), 0));
        if (getrlimit(Resource::Fsize).current).is_some_and(|limit| limit < max_length) {
            let cause = format!("RLIMIT_FSIZE is below {max_length} bytes");
            return Err(io::Error::other(cause));
        }
        let file = (File::options().read(true).write(true).create(true))
            .truncate(false)
            .mode(0o600)
            .custom_flags(libc::O_NOFOLLOW)
            .open(path)?;
        let owner_id = file.metadata()?.uid();
        if owner_id != geteuid().as_raw() {
            return Err(io::Error::other(format!("it belongs to user {owner_id}")));
        }
        LazyLock::force(&CLOCK_ANCHOR);
        Ok(Self {
            file,
            has_failed: false,
        })
    }

    /// The end of the delay of `slot`, unless that precedes this process. It is at most `max_end`, which is also
    /// the result for an address in use.
    pub fn read_end(&self, slot: Slot, max_end: Instant) -> Option<Instant> {
        let (mut bytes, (anchor, anchor_time)) = ([0; 8], *CLOCK_ANCHOR);
        (self.file.read_exact_at(&mut bytes, compute_offset(slot))).ok()?;
        let offset = Duration::from_micros(u64::from_le_bytes(bytes)).checked_sub(anchor_time)?;
        Some(anchor + offset.min(max_end - anchor))
    }

    /// Saves `end`, or without one that the address is in use. Only the first failure is logged.
    pub fn write_end(&mut self, slot: Slot, end: Option<Instant>) {
        let (anchor, anchor_time) = *CLOCK_ANCHOR;
        let time = end.map_or(IN_USE, |end| {
            (anchor_time + (end - anchor)).as_micros() as u64
        });
        if let Err(error) = (self.file).write_all_at(&time.to_le_bytes(), compute_offset(slot))
            && !std::mem::replace(&mut self.has_failed, true)
        {
            tracing::warn!(%error, "cannot save a source port, so a restart can give late replies to other clients");
        }
    }
}

fn compute_offset((ip_index, port): Slot) -> u64 {
    ((ip_index as u64) << u16::BITS | u64::from(port)) * size_of::<u64>() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_have_their_golden_bytes() {
        const GOLDEN_BYTES: &[u8] = include_bytes!("../../../../golden/v3/serve-ports.bin");
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("ports");
        let mut file = ReservationFile::open(&path).unwrap();
        file.write_end((0, 2), None);
        assert_eq!(std::fs::read(&path).unwrap(), GOLDEN_BYTES);
        let max_end = Instant::now() + Duration::from_secs(30);
        let ends = [1, 2, 3].map(|port| file.read_end((0, port), max_end));
        assert_eq!(ends, [None, Some(max_end), None]);

        let min_time = pumice_io::read_clock().as_micros();
        file.write_end((1, 0), Some(Instant::now()));
        let bytes = std::fs::read(&path).unwrap();
        let time = u64::from_le_bytes(bytes[8 << 16..].try_into().unwrap());
        assert!(
            time + 1 >= min_time && time < min_time + 600_000_000,
            "{time}"
        );
    }

    /// Otherwise the file of one run as root would leave the service's user without one until the next boot.
    #[test]
    fn path_names_the_user() {
        let path = ReservationFile::compute_path(([127, 0, 0, 1], 53).into());
        let prefix = format!("pumice-serve-{}-", geteuid().as_raw());
        let name = path.file_name().unwrap().to_str().unwrap();
        assert!(name.starts_with(&prefix), "{name}");
    }

    #[test]
    fn symbolic_link_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let [target, link] = ["target", "link"].map(|name| directory.path().join(name));
        std::os::unix::fs::symlink(&target, &link).unwrap();
        assert!(ReservationFile::open(&link).is_err() && !target.exists());
    }
}
