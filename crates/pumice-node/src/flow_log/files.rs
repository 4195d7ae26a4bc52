//! The names in a flow log's directory.
//!
//! `TIME-RANDOM.jsonl` holds records. The empty marker `deleted-until-TIME` says that files with
//! records up to that time were deleted. `lost-TIME-TIME` says that a power loss may have dropped records of that
//! period, and `synced-until-TIME` that a clean exit has synced the earlier ones. `writer-BOOT-sync` and
//! `writer-BOOT-nosync` have the boot id of the host at the gateway's latest start, and its `sync`.

use std::fs::DirBuilder;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use jiff::Timestamp;

const LOG_EXTENSION: &str = "jsonl";
const MARKER_PREFIX: &str = "deleted-until-";
const LOSS_MARKER_PREFIX: &str = "lost-";
const SYNC_MARKER_PREFIX: &str = "synced-until-";
const WRITER_MARKER_PREFIX: &str = "writer-";
const TIME_FORMAT: &str = "%Y%m%dT%H%M%SZ";

/// Creates `directory` if it is missing.
pub(super) fn create_directory(directory: &Path) -> io::Result<()> {
    (DirBuilder::new().recursive(true).mode(0o750)).create(directory)
}

/// Whether `error` says that the blocks, the inodes or a quota are used up.
pub(super) fn is_disk_full(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
    )
}

/// Whether the name has a log's extension, perhaps before a rotation's suffix such as `.1.gz`.
pub(super) fn has_log_extension(path: &Path) -> bool {
    (path.file_name()).is_some_and(|name| {
        name.to_string_lossy()
            .contains(&format!(".{LOG_EXTENSION}"))
    })
}

pub(super) fn build_log_name(time: Timestamp) -> String {
    let (time, random) = (time.strftime(TIME_FORMAT), rand::random::<u64>());
    format!("{time}-{random:016x}.{LOG_EXTENSION}")
}

/// The creation time in the name, if [`build_log_name`] could have named the file.
pub(super) fn parse_log_name(path: &Path) -> Option<Timestamp> {
    let stem = (path.file_name()?.to_str()?.strip_suffix(LOG_EXTENSION))?.strip_suffix('.')?;
    let (time, random) = stem.split_once('-')?;
    u64::from_str_radix(random, 16).ok().and(time.parse().ok())
}

pub(super) fn build_marker_name(time: Timestamp) -> String {
    format!("{MARKER_PREFIX}{}", time.strftime(TIME_FORMAT))
}

pub(super) fn parse_marker_name(path: &Path) -> Option<Timestamp> {
    let name = path.file_name()?.to_str()?;
    name.strip_prefix(MARKER_PREFIX)?.parse().ok()
}

pub(super) fn build_loss_marker_name(period: &RangeInclusive<Timestamp>) -> String {
    let [start, end] = [period.start(), period.end()].map(|time| time.strftime(TIME_FORMAT));
    format!("{LOSS_MARKER_PREFIX}{start}-{end}")
}

pub(super) fn parse_loss_marker_name(path: &Path) -> Option<RangeInclusive<Timestamp>> {
    let name = path.file_name()?.to_str()?;
    let (start, end) = name.strip_prefix(LOSS_MARKER_PREFIX)?.split_once('-')?;
    Some(start.parse().ok()?..=end.parse().ok()?)
}

pub(super) fn build_sync_marker_name(time: Timestamp) -> String {
    format!("{SYNC_MARKER_PREFIX}{}", time.strftime(TIME_FORMAT))
}

pub(super) fn parse_sync_marker_name(path: &Path) -> Option<Timestamp> {
    let name = path.file_name()?.to_str()?;
    name.strip_prefix(SYNC_MARKER_PREFIX)?.parse().ok()
}

pub(super) fn build_writer_marker_name(boot_id: &str, sync: bool) -> String {
    let mode = if sync { "sync" } else { "nosync" };
    format!("{WRITER_MARKER_PREFIX}{boot_id}-{mode}")
}

/// The arguments of [`build_writer_marker_name`].
pub(super) fn parse_writer_marker_name(path: &Path) -> Option<(&str, bool)> {
    let name = path.file_name()?.to_str()?;
    match name.strip_prefix(WRITER_MARKER_PREFIX)?.rsplit_once('-')? {
        (boot_id, "sync") => Some((boot_id, true)),
        (boot_id, "nosync") => Some((boot_id, false)),
        _ => None,
    }
}
