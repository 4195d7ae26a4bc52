//! Marks the periods whose records a power loss may have dropped, for a log without `sync`.
//!
//! A killed process loses nothing that it has written. So records may be missing only if the host has booted since
//! the newest file was written, and no clean exit has synced that file.

use std::fs::{self, File};
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use jiff::{SignedDuration, Timestamp};

use super::files::{
    build_loss_marker_name, build_sync_marker_name, build_writer_marker_name,
    parse_loss_marker_name, parse_sync_marker_name, parse_writer_marker_name,
};
use super::retention::{ignore_missing, list_directory};
use super::writer::FILE_DURATION;

/// Ten times the default of `vm.dirty_expire_centisecs`, after which Linux writes a page to the disk.
const MAX_WRITEBACK_DELAY: SignedDuration = SignedDuration::from_mins(5);

fn read_boot_time() -> io::Result<Timestamp> {
    let text = fs::read_to_string("/proc/stat")?;
    let seconds = (text.lines()).find_map(|line| line.strip_prefix("btime ")?.parse().ok());
    (seconds.and_then(|seconds| Timestamp::from_second(seconds).ok()))
        .ok_or_else(|| io::Error::other("/proc/stat has no btime"))
}

fn read_boot_id() -> io::Result<String> {
    let text = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    Ok(text.trim().to_owned())
}

/// Call it before the first record of a process with the setting `sync`. Returns the period that it has marked as lost.
pub(super) fn record_start(
    directory: &Path,
    sync: bool,
) -> io::Result<Option<RangeInclusive<Timestamp>>> {
    let markers = list_writer_markers(directory)?;
    let has_sync = |path: &PathBuf| parse_writer_marker_name(path).is_some_and(|(_, sync)| sync);
    // Version 0.4.0 leaves no marker.
    let was_synced = !markers.is_empty() && markers.iter().all(has_sync);
    let mut period = None;
    if !was_synced {
        period = mark_lost_records(directory, read_boot_time()?)?;
        if sync {
            mark_clean_exit(directory, Timestamp::now())?;
        }
    }
    let own_path = directory.join(build_writer_marker_name(&read_boot_id()?, sync));
    // On a full disk, a former marker must not outlast a failure to create this one.
    for path in markers.iter().filter(|&path| *path != own_path) {
        ignore_missing(fs::remove_file(path))?;
    }
    // Its time stands for the records of a file that is lost entirely, so no former exit may cover it.
    let uncovered_time = (find_covered_time(directory)?)
        .and_then(|time| time.checked_add(SignedDuration::from_secs(1)).ok());
    let start_time = Timestamp::now().max(uncovered_time.unwrap_or(Timestamp::MIN));
    File::create(own_path)?.set_modified(start_time.into())?;
    File::open(directory)?.sync_all()?;
    Ok(period)
}

/// The period that no gateway has marked yet, if a writer without `sync` has left `directory` during another boot than
/// the caller's. A copy of a running gateway's directory looks the same.
pub(super) fn find_unmarked_loss(
    directory: &Path,
) -> io::Result<Option<RangeInclusive<Timestamp>>> {
    let mut markers = list_writer_markers(directory)?;
    if !markers.is_empty() {
        let own_id = read_boot_id()?;
        let is_foreign = |(boot_id, sync): (&str, bool)| !sync && boot_id != own_id;
        markers.retain(|path| parse_writer_marker_name(path).is_some_and(is_foreign));
    }
    let Some(marker) = markers.first() else {
        return Ok(None);
    };
    let (files, _) = list_directory(directory)?;
    // A copy may have later modification times.
    let write_times = files.iter().map(|file| {
        let closing_time = file.creation_time.checked_add(FILE_DURATION);
        (file.modification_time).min(closing_time.unwrap_or(Timestamp::MAX))
    });
    let Some(last_write_time) = write_times.chain(find_start_time(directory)?).max() else {
        return Ok(None);
    };
    if find_covered_time(directory)? >= Some(last_write_time) {
        return Ok(None);
    }
    // The loss precedes this host's boot, or the copy.
    let copy_time = Timestamp::from_second(marker.metadata()?.ctime()).map_err(io::Error::other)?;
    let end = read_boot_time()?.max(copy_time).max(last_write_time);
    Ok(Some(subtract_writeback_delay(last_write_time)..=end))
}

fn list_writer_markers(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if parse_writer_marker_name(&path).is_some() {
            paths.push(path);
        }
    }
    Ok(paths)
}

/// The latest start of a writer without `sync`.
fn find_start_time(directory: &Path) -> io::Result<Option<Timestamp>> {
    let mut start_time = None;
    for path in list_writer_markers(directory)? {
        if parse_writer_marker_name(&path).is_some_and(|(_, sync)| !sync) {
            let time = Timestamp::try_from(path.metadata()?.modified()?);
            start_time = start_time.max(time.ok());
        }
    }
    Ok(start_time)
}

/// The latest clean exit, or end of a marked loss.
fn find_covered_time(directory: &Path) -> io::Result<Option<Timestamp>> {
    let mut covered_time = None;
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let time = (parse_sync_marker_name(&path))
            .or_else(|| parse_loss_marker_name(&path).map(|period| *period.end()));
        covered_time = covered_time.max(time);
    }
    Ok(covered_time)
}

/// Returns the period that it has marked.
fn mark_lost_records(
    directory: &Path,
    boot_time: Timestamp,
) -> io::Result<Option<RangeInclusive<Timestamp>>> {
    let (files, _) = list_directory(directory)?;
    let write_time =
        (files.last().map(|file| file.modification_time)).max(find_start_time(directory)?);
    let Some(last_write_time) = write_time.filter(|&time| time < boot_time) else {
        return Ok(None);
    };
    if find_covered_time(directory)? >= Some(last_write_time) {
        return Ok(None);
    }
    let period = subtract_writeback_delay(last_write_time)..=boot_time;
    File::create(directory.join(build_loss_marker_name(&period)))?;
    File::open(directory)?.sync_all()?;
    Ok(Some(period))
}

/// Syncs the recent files, and records that a later boot has lost nothing that was written before `now`.
pub(super) fn mark_clean_exit(directory: &Path, now: Timestamp) -> io::Result<()> {
    let (files, _) = list_directory(directory)?;
    let start_time = find_start_time(directory)?;
    if files.is_empty() && start_time.is_none() {
        return Ok(());
    }
    let writeback_time = subtract_writeback_delay(now);
    for file in (files.iter()).filter(|file| file.modification_time >= writeback_time) {
        ignore_missing(File::open(&file.path).and_then(|file| file.sync_data()))?;
    }
    // Names have whole seconds.
    let second = now.max(start_time.unwrap_or(now)).as_second() + 1;
    let time = Timestamp::from_second(second).map_err(io::Error::other)?;
    File::create(directory.join(build_sync_marker_name(time)))?;
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if parse_sync_marker_name(&path).is_some_and(|old_time| old_time < time) {
            ignore_missing(fs::remove_file(path))?;
        }
    }
    File::open(directory)?.sync_all()
}

fn subtract_writeback_delay(time: Timestamp) -> Timestamp {
    (time.checked_sub(MAX_WRITEBACK_DELAY)).unwrap_or(Timestamp::MIN)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::super::files::build_log_name;
    use super::super::{Relation, TupleHistory};
    use super::*;

    /// The opening of a flow at 1,000 s, whose end is never seen.
    const RECORD: &str = r#"{"version":1,"time":"1970-01-01T00:16:40Z","event":"opened","flow":{"session":"00000001","source":"10.0.0.1:5","destination":"198.51.100.1:80","public_source":"203.0.113.1:1024","public_destination":"198.51.100.1:80","opener":{"endpoint_id":1},"acceptor":{"underlay":"10.2.0.9:7500"}}}"#;

    fn create_writer_marker(directory: &Path, boot_id: &str, sync: bool, start_time: Timestamp) {
        let file = File::create(directory.join(build_writer_marker_name(boot_id, sync)));
        file.unwrap().set_modified(start_time.into()).unwrap();
    }

    /// The writer has started in an empty directory, or just after a clean exit.
    #[test]
    fn loss_of_a_writers_only_file_is_noticed() {
        for (is_restart, has_exited) in [(false, false), (false, true), (true, false), (true, true)]
        {
            let directory = tempfile::tempdir().unwrap();
            let directory = directory.path();
            if is_restart {
                File::create(directory.join(build_log_name(Timestamp::now()))).unwrap();
                mark_clean_exit(directory, Timestamp::now()).unwrap();
            }
            record_start(directory, false).unwrap();
            if has_exited {
                mark_clean_exit(directory, Timestamp::now()).unwrap();
            }
            let former_path = directory.join(build_writer_marker_name("former", false));
            fs::rename(&list_writer_markers(directory).unwrap()[0], former_path).unwrap();
            let boot_time = Timestamp::now() + SignedDuration::from_mins(1);
            let periods = [
                find_unmarked_loss(directory),
                mark_lost_records(directory, boot_time),
            ];
            let actual = periods.map(|period| period.unwrap().is_none());
            assert_eq!(actual, [has_exited; 2], "is_restart = {is_restart}");
        }
    }

    #[test]
    fn flow_is_only_possibly_held_after_a_boot_that_follows_no_clean_exit() {
        use Relation::{Held, PossiblyHeld};
        let convert_time = |second| Timestamp::from_second(second).unwrap();
        for (exit_second, boot_second, expected) in [
            (None, 6000, [Held, PossiblyHeld, PossiblyHeld]),
            // The exit was that of an earlier process.
            (Some(2000), 6000, [Held, PossiblyHeld, PossiblyHeld]),
            (Some(5000), 6000, [Held; 3]),
            // The process was killed.
            (None, 500, [Held; 3]),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join(build_log_name(convert_time(1000)));
            fs::write(&path, RECORD).unwrap();
            let file = File::open(&path).unwrap();
            file.set_modified(convert_time(5000).into()).unwrap();
            if let Some(second) = exit_second {
                mark_clean_exit(directory.path(), convert_time(second)).unwrap();
            }
            mark_lost_records(directory.path(), convert_time(boot_second)).unwrap();
            let repeated_period = mark_lost_records(directory.path(), convert_time(boot_second));
            assert_eq!(repeated_period.unwrap(), None);
            let address = "203.0.113.1:1024".parse().unwrap();
            let history = TupleHistory::load(&[directory.path().into()], address).unwrap();
            assert!(history.skipped_paths.is_empty());
            let relations = [4000, 5010, 9000].map(|second| {
                history.find_holders(convert_time(second), None, Duration::ZERO)[0].relation
            });
            assert_eq!(relations, expected, "{exit_second:?} {boot_second}");
        }
        assert!(read_boot_time().unwrap() <= Timestamp::now());
    }

    #[test]
    fn flow_is_only_possibly_held_before_the_gateway_that_lost_power_starts() {
        use Relation::{Held, PossiblyHeld};
        let convert_time = |second| Timestamp::from_second(second).unwrap();
        let own_id = read_boot_id().unwrap();
        for (boot_id, sync, has_exited, expected) in [
            ("former", false, false, [Held, PossiblyHeld]),
            ("former", false, true, [Held; 2]),
            ("former", true, false, [Held; 2]),
            (&own_id, false, false, [Held; 2]),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join(build_log_name(convert_time(1000)));
            // The record of the next flow, at 2,000 s, has not reached the disk.
            fs::write(&path, format!("{RECORD}\n")).unwrap();
            let file = File::open(&path).unwrap();
            file.set_modified(convert_time(1900).into()).unwrap();
            create_writer_marker(directory.path(), boot_id, sync, convert_time(1000));
            if has_exited {
                mark_clean_exit(directory.path(), convert_time(1950)).unwrap();
            }
            let address = "203.0.113.1:1024".parse().unwrap();
            let history = TupleHistory::load(&[directory.path().into()], address).unwrap();
            let relations = [1500, 2001].map(|second| {
                history.find_holders(convert_time(second), None, Duration::ZERO)[0].relation
            });
            assert_eq!(relations, expected, "{boot_id} {sync} {has_exited}");
        }
    }

    #[test]
    #[should_panic(expected = "the copy hides the power loss")]
    fn known_issue_copy_without_modification_times_shows_a_power_loss() {
        let convert_time = |second| Timestamp::from_second(second).unwrap();
        let [original, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let path = original.path().join(build_log_name(convert_time(1000)));
        fs::write(&path, format!("{RECORD}\n")).unwrap();
        let file = File::open(&path).unwrap();
        file.set_modified(convert_time(1900).into()).unwrap();
        create_writer_marker(original.path(), "former", false, convert_time(1000));
        for entry in original.path().read_dir().unwrap() {
            let entry = entry.unwrap();
            let bytes = fs::read(entry.path()).unwrap();
            fs::write(copy.path().join(entry.file_name()), bytes).unwrap();
        }
        // The query's time is more than `FILE_DURATION` after the log's creation.
        let find_relation = |directory: &Path| {
            let address = "203.0.113.1:1024".parse().unwrap();
            let history = TupleHistory::load(&[directory.into()], address).unwrap();
            history.find_holders(convert_time(9000), None, Duration::ZERO)[0].relation
        };
        assert_eq!(find_relation(original.path()), Relation::PossiblyHeld);
        assert_eq!(
            find_relation(copy.path()),
            Relation::PossiblyHeld,
            "the copy hides the power loss"
        );
    }

    #[test]
    fn start_marks_a_loss_by_the_former_writers_setting() {
        for (was_synced, sync) in [(false, false), (false, true), (true, false), (true, true)] {
            let directory = tempfile::tempdir().unwrap();
            let directory = directory.path();
            let file = File::create(directory.join(build_log_name(Timestamp::UNIX_EPOCH)));
            file.unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
            create_writer_marker(directory, "former", was_synced, Timestamp::UNIX_EPOCH);
            assert_eq!(record_start(directory, sync).unwrap().is_none(), was_synced);
            let own_name = build_writer_marker_name(&read_boot_id().unwrap(), sync);
            assert_eq!(
                list_writer_markers(directory).unwrap(),
                [directory.join(own_name)]
            );
        }
    }

    #[test]
    fn power_loss_is_marked_although_sync_is_set_after_it() {
        for sync in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join(build_log_name(Timestamp::UNIX_EPOCH));
            // A process without `sync` has written it before the boot. The lock keeps it from retention.
            let file = File::create(path).unwrap();
            file.lock().unwrap();
            file.set_modified(std::time::UNIX_EPOCH).unwrap();
            let config = crate::config::FlowLogConfig {
                sync,
                ..crate::config::FlowLogConfig::new(directory.path())
            };
            let _retention = super::super::Retention::start(&config, 1).unwrap();
            let is_marked = (directory.path().read_dir().unwrap())
                .any(|entry| parse_loss_marker_name(&entry.unwrap().path()).is_some());
            assert!(is_marked, "the start with `sync` marks no loss");
        }
    }

    #[test]
    fn golden_markers_have_their_times() {
        let text = include_str!("../../../../golden/v3/flow-log-markers.txt");
        let paths = Vec::from_iter(text.lines().map(Path::new));
        let [start, end, exit_time] =
            [4700, 6000, 5001].map(|own| Timestamp::from_second(own).unwrap());
        assert_eq!(parse_loss_marker_name(paths[0]), Some(start..=end));
        assert_eq!(parse_sync_marker_name(paths[1]), Some(exit_time));
        let boot_id = "00000000-0000-0000-0000-000000000001";
        for (path, sync) in [(paths[2], false), (paths[3], true)] {
            assert_eq!(parse_writer_marker_name(path), Some((boot_id, sync)));
        }
    }
}
