//! The names in a flow log's directory.
//!
//! `TIME-RANDOM.jsonl` holds records. The empty marker `deleted-until-TIME` says that files with
//! records up to that time were deleted. The empty marker `migrations-missing-START-END-RANDOM` says that
//! a worker could not write the migrations of that period.

use std::fs::DirBuilder;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use jiff::Timestamp;

const LOG_EXTENSION: &str = "jsonl";
const MARKER_PREFIX: &str = "deleted-until-";
const GAP_PREFIX: &str = "migrations-missing-";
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

/// Whether [`build_log_name`] could have named the file.
pub(super) fn is_log_name(path: &Path) -> bool {
    let parts = (path
        .file_stem()
        .and_then(|stem| stem.to_str()?.split_once('-')))
    .filter(|_| path.extension() == Some(LOG_EXTENSION.as_ref()));
    parts.is_some_and(|(time, random)| {
        time.parse::<Timestamp>().is_ok() && u64::from_str_radix(random, 16).is_ok()
    })
}

pub(super) fn build_marker_name(time: Timestamp) -> String {
    format!("{MARKER_PREFIX}{}", time.strftime(TIME_FORMAT))
}

pub(super) fn parse_marker_name(path: &Path) -> Option<Timestamp> {
    let name = path.file_name()?.to_str()?;
    name.strip_prefix(MARKER_PREFIX)?.parse().ok()
}

pub(super) fn build_gap_name(period: &RangeInclusive<Timestamp>) -> String {
    let [start, end] = [period.start(), period.end()].map(|time| time.strftime(TIME_FORMAT));
    format!("{GAP_PREFIX}{start}-{end}-{:016x}", rand::random::<u64>())
}

pub(super) fn parse_gap_name(path: &Path) -> Option<RangeInclusive<Timestamp>> {
    let name = path.file_name()?.to_str()?;
    let mut parts = name.strip_prefix(GAP_PREFIX)?.split('-');
    Some(parts.next()?.parse().ok()?..=parts.next()?.parse().ok()?)
}
