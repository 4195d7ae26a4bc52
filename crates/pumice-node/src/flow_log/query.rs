//! Reads the records of a public address and port from the files of any number of gateways.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use flate2::bufread::MultiGzDecoder;
use jiff::Timestamp;
use pumice_config::ConfigError;

use super::Record;
use super::files::{
    has_log_extension, parse_loss_marker_name, parse_marker_name, parse_writer_marker_name,
};
use super::holders::{Holder, Query};
use super::outcomes::{OutcomeRecord, find_ending};
use super::power_loss::find_unmarked_loss;

/// Five times the longest record. A longer line is read in parts, which do not parse.
const MAX_LINE_BYTES: u64 = 4096;
const READ_BUFFER_BYTES: usize = 1 << 16;
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];

/// The records that the log has for one public address and port.
#[derive(Debug, Default)]
pub struct TupleHistory {
    /// In the order of their times.
    records: Vec<Record>,
    endings: Vec<OutcomeRecord>,
    /// The files that were read.
    pub file_count: usize,
    /// The entries of directories that were not read, because they have no log's name, only
    /// accompany a log, or are subdirectories that cannot be listed.
    pub skipped_paths: Vec<PathBuf>,
    /// The lines that name the address and do not parse, such as one that a kill cut short.
    pub damaged_line_count: usize,
    /// Retention has deleted records up to this time, in at least one of the directories.
    pub deleted_until: Option<Timestamp>,
    /// The periods of which a power loss may have dropped records, in at least one of the directories.
    pub loss_periods: Vec<RangeInclusive<Timestamp>>,
    /// The files that end within a record or in zeros, as after a power loss.
    pub truncated_paths: Vec<PathBuf>,
}

impl TupleHistory {
    /// Reads the records of `public_source` from `paths`, each a file or a directory tree.
    pub fn load(paths: &[PathBuf], public_source: SocketAddr) -> Result<Self, ConfigError> {
        let (mut history, public_source) = (Self::default(), to_canonical(public_source));
        for path in paths {
            if let Some(time) = parse_marker_name(path) {
                history.deleted_until = history.deleted_until.max(Some(time));
            } else if let Some(period) = parse_loss_marker_name(path) {
                history.loss_periods.push(period);
            } else if let (Some(_), Some(directory)) =
                (parse_writer_marker_name(path), path.parent())
            {
                // A shell has expanded `DIRECTORY/*`, or `*`.
                let period = find_unmarked_loss(&Path::new(".").join(directory));
                (history.loss_periods)
                    .extend(period.map_err(|error| ConfigError::for_file(path, error))?);
            } else if path.is_dir() {
                history.read_directory(path, public_source)?;
            } else {
                (history.read_file(path, public_source))
                    .map_err(|error| ConfigError::for_file(path, error))?;
            }
        }
        // The sort is stable, since the records of one turn have the same time.
        history.records.sort_by_key(|record| record.time);
        Ok(history)
    }

    /// Keeps only the records of `protocol`. Each protocol has ports of its own.
    pub fn retain_protocol(&mut self, protocol: pumice_wire::Protocol) {
        self.records.retain(|record| record.protocol == protocol);
        self.endings.retain(|_| protocol.is_tcp());
    }

    fn read_directory(
        &mut self,
        path: &Path,
        public_source: SocketAddr,
    ) -> Result<(), ConfigError> {
        let to_error = |error| ConfigError::for_file(path, error);
        for entry_path in list_directory(path).map_err(to_error)? {
            if entry_path.is_dir() {
                // A link may form a cycle, and only root can list `lost+found`.
                match !entry_path.is_symlink() && fs::read_dir(&entry_path).is_ok() {
                    true => self.read_directory(&entry_path, public_source)?,
                    false => self.skipped_paths.push(entry_path),
                }
            } else if has_log_extension(&entry_path) {
                match self.read_file(&entry_path, public_source) {
                    // Retention has deleted it since the listing.
                    Err(error)
                        if error.kind() == io::ErrorKind::NotFound && !entry_path.is_symlink() => {}
                    Err(_) if is_companion_file(&entry_path) => self.skipped_paths.push(entry_path),
                    result => result.map_err(|error| ConfigError::for_file(&entry_path, error))?,
                }
            } else if (entry_path.metadata()).is_ok_and(|metadata| metadata.len() > 0) {
                // An empty file, such as a marker, has no records.
                self.skipped_paths.push(entry_path);
            }
        }
        // A second listing has the marker of every file that was deleted in the meantime.
        let paths = list_directory(path).map_err(to_error)?;
        let marker_time = paths
            .iter()
            .filter_map(|path| parse_marker_name(path))
            .max();
        self.deleted_until = self.deleted_until.max(marker_time);
        (self.loss_periods).extend(paths.iter().filter_map(|path| parse_loss_marker_name(path)));
        (self.loss_periods).extend(find_unmarked_loss(path).map_err(to_error)?);
        Ok(())
    }

    fn read_file(&mut self, path: &Path, public_source: SocketAddr) -> io::Result<()> {
        let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, File::open(path)?);
        let has_clean_end = match reader.fill_buf()?.starts_with(&GZIP_MAGIC) {
            true => self.read_lines(BufReader::new(MultiGzDecoder::new(reader)), public_source),
            false => self.read_lines(reader, public_source),
        }?;
        self.file_count += 1;
        if !has_clean_end {
            self.truncated_paths.push(path.into());
        }
        Ok(())
    }

    /// Returns whether the last line is complete.
    fn read_lines(
        &mut self,
        mut reader: impl BufRead,
        public_source: SocketAddr,
    ) -> io::Result<bool> {
        let start = reader.fill_buf()?;
        // A power loss can leave zeros in place of records.
        let first_byte = strip_byte_order_mark(start).trim_ascii_start().first();
        // A file that was split by size starts within a record.
        let has_record = memchr::memmem::find(start, b"\n{\"version\":").is_some();
        if !has_record && !matches!(first_byte, None | Some(b'{' | 0)) {
            return Err(io::Error::other(
                "expected JSON lines in UTF-8, plain or in gzip; unpack any other format first",
            ));
        }
        let pattern = format!("\"{public_source}\"");
        let finder = memchr::memmem::Finder::new(&pattern);
        let (mut line, mut has_clean_end) = (Vec::new(), true);
        while (&mut reader)
            .take(MAX_LINE_BYTES)
            .read_until(b'\n', &mut line)?
            > 0
        {
            if finder.find(&line).is_some() {
                match serde_json::from_slice::<Record>(strip_byte_order_mark(&line)) {
                    Ok(record) if record.flow.public_source == public_source => {
                        self.records.push(record)
                    }
                    Ok(_) => {}
                    Err(_) => match serde_json::from_slice(strip_byte_order_mark(&line)) {
                        Ok(record) => self.endings.extend(
                            Some(record).filter(|own: &OutcomeRecord| own.get_end().is_some()),
                        ),
                        Err(_) => self.damaged_line_count += 1,
                    },
                }
            }
            has_clean_end = line.ends_with(b"\n") || line.ends_with(b"}}}");
            line.clear();
        }
        Ok(has_clean_end)
    }

    /// The flows around `time` to `destination`, or to any, most certain first. Clocks may differ
    /// by `tolerance`. A flow that had closed earlier is returned only if there is no other.
    pub fn find_holders(
        &self,
        time: Timestamp,
        destination: Option<SocketAddr>,
        tolerance: Duration,
    ) -> Vec<Holder> {
        let query = Query {
            time,
            destination: destination.map(to_canonical),
            tolerance,
            deleted_until: self.deleted_until,
            loss_periods: self.loss_periods.clone(),
        };
        let ends = Vec::from_iter(self.endings.iter().filter_map(OutcomeRecord::get_end));
        let mut holders = query.find_holders(&self.records, &ends);
        for holder in &mut holders {
            holder.ending = find_ending(&self.endings, holder, tolerance);
        }
        holders
    }
}

/// Whether `path` is hidden, like an editor's lock, or adds a suffix to the name of a log that
/// exists, like a checksum or an archive that is being written.
fn is_companion_file(path: &Path) -> bool {
    let original_path = path.with_extension("");
    (path.file_name()).is_some_and(|name| name.as_encoded_bytes().starts_with(b"."))
        || has_log_extension(&original_path) && original_path.is_file()
}

/// A dual-stack server reports an IPv4 peer in the IPv4-mapped form.
fn to_canonical(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

fn strip_byte_order_mark(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes)
}

fn list_directory(path: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect()
}

#[cfg(test)]
mod tests {
    use super::super::Relation;
    use super::*;
    use crate::flow_description::FlowEnd;

    const PUBLIC_SOURCE: &str = "203.0.113.1:1024";

    /// Version 1 of the format.
    fn format_line(second: u32, event: &str, endpoint_id: u32) -> String {
        format!(
            r#"{{"version":1,"time":"1970-01-01T00:00:{second:02}Z","event":"{event}","flow":{{"session":"{endpoint_id:08x}","source":"10.0.0.1:5","destination":"198.51.100.1:80","public_source":"203.0.113.1:1024","public_destination":"198.51.100.1:80","opener":{{"endpoint_id":{endpoint_id}}},"acceptor":{{"underlay":"10.2.0.9:7500"}}}}}}"#
        )
    }

    /// The marker is one that 0.3.1 wrote.
    #[test]
    fn device_address_has_its_last_proof_and_the_next_one() {
        let directory = tempfile::tempdir().unwrap();
        let marker_name = "migrations-missing-19700101T000020Z-19700101T000030Z-0";
        fs::write(directory.path().join(marker_name), "").unwrap();
        let format_record = |second, event, is_migration| {
            let field = format!(r#""migrated":{is_migration},"flow""#);
            format_line(second, event, 1).replace(r#""flow""#, &field)
        };
        let inside_lines = [
            format_record(10, "opened", false),
            format_record(20, "recovered", false),
            format_record(50, "recovered", true),
        ];
        let device_lines = [(0, 200), (1, 200), (2, 201)].map(|(index, host)| {
            let opener = format!(r#""underlay":"10.1.0.{host}:9""#);
            inside_lines[index].replace(r#""endpoint_id":1"#, &opener)
        });
        let next_proof = Some((50, "10.1.0.201:9".parse().unwrap()));
        for (lines, second, expected) in [
            (&device_lines, 15, (Some(10), next_proof)),
            (&device_lines, 45, (Some(10), next_proof)),
            (&device_lines, 55, (Some(50), None)),
            (&inside_lines, 45, (None, None)),
        ] {
            fs::write(directory.path().join("a.jsonl"), lines.join("\n")).unwrap();
            let address = PUBLIC_SOURCE.parse().unwrap();
            let history = TupleHistory::load(&[directory.path().into()], address).unwrap();
            assert!(history.skipped_paths.is_empty());
            let time = Timestamp::from_second(second).unwrap();
            let holder = &history.find_holders(time, None, Duration::from_secs(1))[0];
            let actual = (
                holder.address_proved_at.map(Timestamp::as_second),
                (holder.next_address_proof).map(|proof| (proof.time.as_second(), proof.address)),
            );
            assert_eq!(actual, expected, "at {second} s in {lines:?}");
            assert_eq!(holder.relation, Relation::Held);
            assert_eq!(holder.last_record_at.as_second(), 50);
        }
    }

    #[test]
    fn file_that_ends_within_a_record_or_in_zeros_is_reported() {
        let line = format_line(10, "opened", 1);
        for (last_line, expected_count) in [("", 0), (&line, 0), (&line[..40], 1), ("\0\0", 1)] {
            let history = load_lines(&[line.clone(), last_line.into()]);
            assert_eq!(history.truncated_paths.len(), expected_count, "{last_line}");
        }
    }

    #[test]
    fn flow_is_not_certain_if_its_successor_may_have_been_deleted() {
        let directory = tempfile::tempdir().unwrap();
        let lines = [format_line(10, "opened", 1), format_line(40, "opened", 3)];
        fs::write(directory.path().join("a.jsonl"), lines.join("\n")).unwrap();
        let find_relations = || {
            let address = "203.0.113.1:1024".parse().unwrap();
            let history = TupleHistory::load(&[directory.path().into()], address).unwrap();
            [30, 50].map(|second| {
                let time = Timestamp::from_second(second).unwrap();
                history.find_holders(time, None, Duration::ZERO)[0].relation
            })
        };
        assert_eq!(find_relations(), [Relation::Held; 2]);
        fs::write(directory.path().join("deleted-until-19700101T000020Z"), "").unwrap();
        assert_eq!(find_relations(), [Relation::PossiblyHeld, Relation::Held]);
    }

    #[test]
    fn holder_follows_from_starts_and_ends_in_any_order() {
        let lines = [
            format_line(45, "recovered", 3),
            format_line(30, "opened", 2),
            format_line(10, "opened", 1),
            format_line(12, "opener_finished", 1),
            format_line(20, "acceptor_finished", 1),
            format_line(50, "reset", 3),
            // Only this record shows that flow 3 is the latest, and not a stale one.
            format_line(46, "acceptor_finished", 3),
            format_line(55, "opened", 4)[..200].into(),
        ];
        let directory = tempfile::tempdir().unwrap();
        fs::write(
            directory.path().join("a.jsonl"),
            format!("\u{feff}{}", lines.join("\r\n\r\n")),
        )
        .unwrap();
        let history = TupleHistory::load(
            &[directory.path().into()],
            "203.0.113.1:1024".parse().unwrap(),
        )
        .unwrap();
        assert_eq!((history.file_count, history.damaged_line_count), (1, 1));
        use Relation::*;
        for (second, expected) in [
            (5, &[][..]),
            (9, &[(PossiblyHeld, 1)]),
            (15, &[(Held, 1)]),
            (25, &[(ClosedEarlier, 1)]),
            (40, &[(PossiblyHeld, 2), (PossiblyHeld, 3)]),
            (48, &[(PossiblyHeld, 3)]),
            (59, &[(ClosedEarlier, 3)]),
        ] {
            let time = Timestamp::from_second(second).unwrap();
            let holders = history.find_holders(time, None, Duration::from_secs(1));
            let actual = Vec::from_iter(
                holders
                    .iter()
                    .map(|holder| (holder.relation, holder.flow.opener)),
            );
            let expected = Vec::from_iter(
                expected
                    .iter()
                    .map(|&(relation, id)| (relation, FlowEnd::EndpointId(id))),
            );
            assert_eq!(actual, expected, "at {second} s");
            assert_eq!(
                history.find_holders(time, "198.51.100.1:81".parse().ok(), Duration::ZERO),
                []
            );
        }
    }

    /// A record of a plain outbound flow of endpoint 1, whose process is `session`.
    fn format_plain_line(second: u32, event: &str, session: u32) -> String {
        format_line(second, event, 1)
            .replace("10.0.0.1:5", "10.0.0.1:0")
            .replace("00000001", &format!("{session:08x}"))
    }

    fn load_lines(lines: &[String]) -> TupleHistory {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(file.path(), lines.join("\n")).unwrap();
        TupleHistory::load(&[file.path().into()], PUBLIC_SOURCE.parse().unwrap()).unwrap()
    }

    /// Each holder's relation, opener and opening time, with a tolerance of 1 s.
    fn describe_holders(lines: &[String], second: i64) -> String {
        let time = Timestamp::from_second(second).unwrap();
        let describe = |lines: &[String]| {
            let holders = load_lines(lines).find_holders(time, None, Duration::from_secs(1));
            let descriptions = holders.iter().map(|holder| {
                let opened_at = holder.opened_at.map(Timestamp::as_second);
                format!("{:?} {} {opened_at:?}", holder.relation, holder.flow.opener)
            });
            Vec::from_iter(descriptions).join(", ")
        };
        let description = describe(lines);
        assert_eq!(
            describe(&Vec::from_iter(lines.iter().rev().cloned())),
            description
        );
        description
    }

    /// The end of a plain flow of endpoint 1. Unlike a gateway, that knows the inner port.
    fn format_ending(second: u32, duration_seconds: Option<u32>) -> String {
        let usage = duration_seconds.map_or("null".into(), |seconds| {
            format!(r#"{{"duration_ms":{seconds}000,"opener_bytes":0,"acceptor_bytes":0}}"#)
                .replace(":0000", ":0")
        });
        let fields = format!(r#""cause":"closed","usage":{usage},"flow""#);
        format_line(second, "ended", 1).replace(r#""flow""#, &fields)
    }

    #[test]
    fn reported_end_closes_its_own_flow_and_no_later_one() {
        let open = |second| format_plain_line(second, "opened", 1);
        let end = |second, duration| format_ending(second, Some(duration));
        for (lines, expected) in [
            (vec![open(10), end(10, 0)], "ClosedEarlier"),
            (vec![open(10), end(9, 0)], "ClosedEarlier"),
            (vec![open(10), end(20, 10)], "ClosedEarlier"),
            (vec![open(10), format_ending(20, None)], "ClosedEarlier"),
            // The SYN was repeated.
            (
                vec![open(10), open(11), open(17), end(20, 10)],
                "ClosedEarlier",
            ),
            (
                vec![open(10), end(10, 0), open(20), end(20, 0)],
                "ClosedEarlier",
            ),
            (vec![open(10), end(10, 0), open(11)], "Held"),
            (vec![open(10), end(15, 5), open(20)], "Held"),
            (vec![open(10), end(55, 45)], "Held"),
            // The end may be that of the first flow, from a clock that is ahead or a gateway that was paused.
            (vec![open(10), open(11), end(11, 0)], "PossiblyHeld"),
            (vec![open(10), open(20), end(30, 0)], "PossiblyHeld"),
            (vec![open(10), open(20), end(22, 10)], "PossiblyHeld"),
            (vec![open(10), open(30), end(38, 20)], "PossiblyHeld"),
            (vec![open(10), open(14), end(14, 0)], "PossiblyHeld"),
            (vec![open(10), open(14), end(18, 4)], "PossiblyHeld"),
        ] {
            let description = describe_holders(&lines, 50);
            let relation = description.split(' ').next();
            assert_eq!(relation, Some(expected), "{lines:#?}");
            assert!(!description.contains(','), "{description}");
        }
        let lines = [format_line(10, "opened", 1), end(20, 10)];
        assert!(describe_holders(&lines, 50).starts_with("ClosedEarlier"));
    }

    #[test]
    fn udp_flow_is_held_only_at_and_between_its_periodic_records() {
        let lines = ["00:10", "02:15", "30:00"].map(|time| {
            (format_plain_line(10, "opened", 1).replace("00:10Z", &format!("{time}Z")))
                .replace(r#""flow""#, r#""protocol":"udp","flow""#)
        });
        use Relation::{Held, PossiblyHeld};
        for (second, expected) in [
            (11, Held),
            (100, Held),
            (140, PossiblyHeld),
            (1800, Held),
            (1802, PossiblyHeld),
            (2_000_000, PossiblyHeld),
        ] {
            let time = Timestamp::from_second(second).unwrap();
            let holders = load_lines(&lines).find_holders(time, None, Duration::from_secs(1));
            assert_eq!(holders[0].relation, expected, "at {second} s");
        }
    }

    #[test]
    fn plain_flows_on_one_tuple_are_separate() {
        let lines = [
            format_plain_line(10, "opened", 1),
            format_plain_line(14, "reset", 1),
            format_plain_line(20, "opened", 1),
            format_plain_line(21, "opened", 1),
            format_plain_line(30, "opened", 1),
            // The agent has restarted.
            format_plain_line(40, "reset", 2),
        ];
        for (second, expected) in [
            (17, "ClosedEarlier endpoint 1 Some(10)"),
            (25, "Held endpoint 1 Some(20)"),
            (35, "Held endpoint 1 Some(30)"),
            (45, "ClosedEarlier endpoint 1 Some(30)"),
        ] {
            assert_eq!(describe_holders(&lines, second), expected);
        }
    }

    #[test]
    fn clock_offset_within_the_tolerance_hides_no_open_flow() {
        // The flow at 11 s came first, through a gateway whose clock is ahead.
        let lines = [
            format_line(10, "opened", 1),
            format_line(11, "opened", 2),
            format_line(11, "reset", 2),
        ];
        assert_eq!(
            describe_holders(&lines, 30),
            "PossiblyHeld endpoint 1 Some(10)"
        );
        let lines = [(5, "opened"), (10, "opened"), (11, "reset")]
            .map(|(second, event)| format_plain_line(second, event, 1));
        assert_eq!(
            describe_holders(&lines, 30),
            "PossiblyHeld endpoint 1 Some(10)"
        );
    }

    #[test]
    fn stale_flow_without_an_opening_record_ends_no_other() {
        let lines = [
            format_line(10, "opened", 8),
            format_line(20, "recovered", 7),
        ];
        assert_eq!(
            describe_holders(&lines, 30),
            "PossiblyHeld endpoint 8 Some(10), PossiblyHeld endpoint 7 None"
        );
    }

    #[test]
    fn flow_of_another_acceptor_ends_no_other() {
        let lines = [
            format_line(10, "opened", 1),
            format_line(20, "opened", 2).replace("10.2.0.9", "10.2.0.10"),
        ];
        assert_eq!(
            describe_holders(&lines, 30),
            "Held endpoint 2 Some(20), PossiblyHeld endpoint 1 Some(10)"
        );
    }

    #[test]
    fn device_is_named_by_its_address_at_the_time() {
        let format_device_line = |second, event, host| {
            let opener = format!(r#""underlay":"10.1.0.{host}:9""#);
            format_line(second, event, 1).replace(r#""endpoint_id":1"#, &opener)
        };
        let mut lines = vec![
            format_device_line(10, "opened", 2),
            format_device_line(40, "opener_finished", 3),
        ];
        let [old, new] = [2, 3].map(|host| format!("outside 10.1.0.{host}:9 Some(10)"));
        // An earlier release wrote no record of the migration.
        let expected = format!("PossiblyHeld {old}, PossiblyHeld {new}");
        assert_eq!(describe_holders(&lines, 15), expected);
        assert_eq!(describe_holders(&lines, 50), format!("Held {new}"));

        let migration = format_device_line(20, "recovered", 3);
        lines.push(migration.replace(r#""flow""#, r#""migrated":true,"flow""#));
        // A gateway still has the former address in its cache.
        let stale_line = format_device_line(25, "recovered", 2);
        lines.push(stale_line.replace(r#""flow""#, r#""migrated":false,"flow""#));
        assert_eq!(describe_holders(&lines, 15), format!("Held {old}"));
        assert_eq!(describe_holders(&lines, 30), format!("Held {new}"));

        // The device returns to its first address at a gateway of an earlier release.
        lines.push(format_device_line(50, "recovered", 2));
        let expected = format!("PossiblyHeld {new}, PossiblyHeld {old}");
        assert_eq!(describe_holders(&lines, 45), expected);
        assert_eq!(describe_holders(&lines, 55), format!("Held {old}"));
    }

    #[test]
    fn addresses_match_in_the_form_that_servers_report() {
        let line = format_line(10, "opened", 1).replace(
            r#""public_destination":"198.51.100.1:80""#,
            r#""public_destination":"10.0.0.9:0""#,
        );
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(file.path(), line).unwrap();
        let public_source = "[::ffff:203.0.113.1]:1024".parse().unwrap();
        let history = TupleHistory::load(&[file.path().into()], public_source).unwrap();
        for (destination, expected_count) in [
            ("10.0.0.9:8000", 1),
            ("[::ffff:10.0.0.9]:8000", 1),
            ("198.51.100.1:80", 1),
            ("10.0.0.8:8000", 0),
        ] {
            let holders =
                history.find_holders(Timestamp::MAX, destination.parse().ok(), Duration::ZERO);
            assert_eq!(holders.len(), expected_count, "{destination}");
        }
    }

    #[test]
    fn rotated_files_are_read_or_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        fs::create_dir(path.join("gateway-1")).unwrap();
        fs::write(
            path.join("gateway-1/a.jsonl.1"),
            format_line(10, "opened", 1),
        )
        .unwrap();
        let file = File::create(path.join("a.jsonl.2.gz")).unwrap();
        let mut encoder = flate2::write::GzEncoder::new(file, flate2::Compression::best());
        io::Write::write_all(&mut encoder, format_line(20, "opened", 2).as_bytes()).unwrap();
        encoder.finish().unwrap();
        let load_history = || TupleHistory::load(&[path.into()], PUBLIC_SOURCE.parse().unwrap());
        let history = load_history().unwrap();
        for (second, endpoint_id) in [(15, 1), (25, 2)] {
            let time = Timestamp::from_second(second).unwrap();
            let holders = history.find_holders(time, None, Duration::ZERO);
            let openers = Vec::from_iter(holders.iter().map(|holder| holder.flow.opener));
            assert_eq!(openers, [FlowEnd::EndpointId(endpoint_id)]);
        }
        fs::write(path.join("a.jsonl.3.xz"), b"\xfd7zXZ\0\0\x04").unwrap();
        assert_eq!(load_history().unwrap_err().path, path.join("a.jsonl.3.xz"));
    }

    #[test]
    fn companion_files_and_a_partial_first_line_fail_no_query() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let lines = [10, 20].map(|second| format_line(second, "opened", second));
        fs::write(path.join("a.jsonl"), &lines.join("\n")[50..]).unwrap();
        let companions: [(_, &[u8]); 4] = [
            (".a.jsonl.swp", b"b0VIM 9.0"),
            ("a.jsonl.gz", b"\x1f\x8b\x08"),
            ("a.jsonl.sha256", b"e3b0c442  a.jsonl\n"),
            ("a.jsonl.xz", b"\xfd7zXZ\0\0\x04"),
        ];
        for (name, bytes) in companions {
            fs::write(path.join(name), bytes).unwrap();
        }
        let mut history =
            TupleHistory::load(&[path.into()], PUBLIC_SOURCE.parse().unwrap()).unwrap();
        history.skipped_paths.sort();
        let expected_paths = companions.map(|(name, _)| path.join(name));
        assert_eq!(history.skipped_paths, expected_paths);
        assert_eq!((history.file_count, history.damaged_line_count), (1, 1));
        let time = Timestamp::from_second(25).unwrap();
        let holders = history.find_holders(time, None, Duration::ZERO);
        assert_eq!(holders[0].flow.opener, FlowEnd::EndpointId(20));
    }
}
