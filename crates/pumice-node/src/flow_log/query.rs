//! Finds the holders of a public address and port in the files of any number of gateways.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use jiff::Timestamp;
use pumice_config::ConfigError;
use pumice_gateway::FlowEventKind;
use serde::{Deserialize, Serialize};

use super::Record;
use super::files::{LOG_EXTENSION, parse_marker_name};
use crate::flow_description::FlowDescription;

/// Five times the longest record. A longer line is read in parts, which do not parse.
const MAX_LINE_BYTES: u64 = 4096;

/// The flows that the log has for one public address and port.
#[derive(Debug, Default)]
pub struct TupleHistory {
    /// By destination, then by session.
    flows: BTreeMap<SocketAddr, HashMap<String, FlowHistory>>,
    /// The files that were read.
    pub file_count: usize,
    /// The lines that name the address and do not parse, such as one that a kill cut short.
    pub damaged_line_count: usize,
    /// Retention has deleted records up to this time, in at least one of the directories.
    pub deleted_until: Option<Timestamp>,
}

#[derive(Debug)]
struct FlowHistory {
    flow: FlowDescription,
    first_seen_at: Timestamp,
    /// The earliest time of each kind of event.
    event_times: [Option<Timestamp>; 5],
}

/// A flow that a query found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// How it relates to the time in question.
    pub relation: Relation,
    /// When its SYN-ACK was forwarded. Absent if that gateway's file was not among those read.
    pub opened_at: Option<Timestamp>,
    /// When its second FIN or an RST was forwarded. Absent if it is open, or ended unseen.
    pub closed_at: Option<Timestamp>,
    /// The flow.
    pub flow: FlowDescription,
}

/// How a flow relates to the time in question.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Relation {
    /// It was the latest flow on its tuple, and had not been seen to close.
    Held,
    /// It held the tuple within the tolerance, or its start is unknown, or the start of a
    /// successor may have been deleted.
    PossiblyHeld,
    /// It was the latest flow on its tuple, and had closed.
    ClosedEarlier,
}

impl FlowHistory {
    fn get_time(&self, event: FlowEventKind) -> Option<Timestamp> {
        self.event_times[event as usize]
    }

    fn get_close_time(&self) -> Option<Timestamp> {
        let finish_times = (self.get_time(FlowEventKind::OpenerFinished))
            .zip(self.get_time(FlowEventKind::AcceptorFinished));
        let finish_time = finish_times.map(|(opener, acceptor)| opener.max(acceptor));
        finish_time
            .into_iter()
            .chain(self.get_time(FlowEventKind::Reset))
            .min()
    }
}

impl TupleHistory {
    /// Reads the records of `public_source` from `paths`, each a file or a directory of files.
    pub fn load(paths: &[PathBuf], public_source: SocketAddr) -> Result<Self, ConfigError> {
        let mut history = Self::default();
        for path in paths {
            history.read_path(path, public_source)?;
        }
        Ok(history)
    }

    fn read_path(&mut self, path: &Path, public_source: SocketAddr) -> Result<(), ConfigError> {
        let to_error = |error| ConfigError::for_file(path, error);
        if let Some(time) = parse_marker_name(path) {
            self.deleted_until = self.deleted_until.max(Some(time));
            return Ok(());
        }
        if !path.is_dir() {
            return self.read_file(path, public_source).map_err(to_error);
        }
        for file_path in list_directory(path).map_err(to_error)? {
            if file_path.extension() == Some(LOG_EXTENSION.as_ref()) {
                match self.read_file(&file_path, public_source) {
                    // Retention has deleted it since the listing.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    result => result.map_err(|error| ConfigError::for_file(&file_path, error))?,
                }
            }
        }
        // A second listing has the marker of every file that was deleted in the meantime.
        let paths = list_directory(path).map_err(to_error)?;
        let marker_time = paths
            .iter()
            .filter_map(|path| parse_marker_name(path))
            .max();
        self.deleted_until = self.deleted_until.max(marker_time);
        Ok(())
    }

    fn read_file(&mut self, path: &Path, public_source: SocketAddr) -> io::Result<()> {
        let mut reader = BufReader::with_capacity(1 << 16, File::open(path)?);
        let pattern = format!("\"{public_source}\"");
        let finder = memchr::memmem::Finder::new(&pattern);
        let mut line = Vec::new();
        self.file_count += 1;
        while (&mut reader)
            .take(MAX_LINE_BYTES)
            .read_until(b'\n', &mut line)?
            > 0
        {
            if finder.find(&line).is_some() {
                match serde_json::from_slice::<Record>(
                    line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line),
                ) {
                    Ok(record) if record.flow.public_source == public_source => {
                        self.add_record(record)
                    }
                    Ok(_) => {}
                    Err(_) => self.damaged_line_count += 1,
                }
            }
            line.clear();
        }
        Ok(())
    }

    fn add_record(
        &mut self,
        Record {
            time, event, flow, ..
        }: Record,
    ) {
        let flows = self.flows.entry(flow.public_destination).or_default();
        let history = flows.entry(flow.session.clone()).or_insert(FlowHistory {
            flow,
            first_seen_at: time,
            event_times: [None; 5],
        });
        history.first_seen_at = history.first_seen_at.min(time);
        let event_time = &mut history.event_times[event as usize];
        *event_time = Some(event_time.unwrap_or(time).min(time));
    }

    /// The flows around `time` to `destination`, or to any, most certain first. Clocks may differ
    /// by `tolerance`. A flow that had closed earlier is returned only if there is no other.
    pub fn find_holders(
        &self,
        time: Timestamp,
        destination: Option<SocketAddr>,
        tolerance: Duration,
    ) -> Vec<Holder> {
        let earliest = time.checked_sub(tolerance).unwrap_or(Timestamp::MIN);
        let latest = time.checked_add(tolerance).unwrap_or(Timestamp::MAX);
        let mut holders = Vec::new();
        for (_, flows) in (self.flows.iter())
            .filter(|(address, _)| destination.is_none_or(|expected| expected == **address))
        {
            let mut flows = Vec::from_iter(flows.values());
            flows.sort_by_key(|history| (history.first_seen_at, &history.flow.session));
            for (index, history) in flows.iter().enumerate() {
                let (opened_at, closed_at) = (
                    history.get_time(FlowEventKind::Opened),
                    history.get_close_time(),
                );
                // No two live flows share a tuple, so each starts after its predecessor and ends before its successor.
                let previous_start = (index.checked_sub(1))
                    .map_or(Timestamp::MIN, |index| flows[index].first_seen_at);
                let next_start =
                    (flows.get(index + 1)).map_or(Timestamp::MAX, |next| next.first_seen_at);
                let end = closed_at.unwrap_or(Timestamp::MAX).min(next_start);
                let relation = if (history.first_seen_at..end).contains(&time) {
                    let last_seen_at = history.event_times.into_iter().max().flatten();
                    // A flow that opened between these two times may have no record left.
                    match last_seen_at < self.deleted_until.min(Some(time)) {
                        true => Relation::PossiblyHeld,
                        false => Relation::Held,
                    }
                } else if opened_at.unwrap_or(previous_start) <= latest && earliest <= end {
                    Relation::PossiblyHeld
                } else if (history.first_seen_at..next_start).contains(&time) {
                    Relation::ClosedEarlier
                } else {
                    continue;
                };
                holders.push(Holder {
                    relation,
                    opened_at,
                    closed_at,
                    flow: history.flow.clone(),
                });
            }
        }
        holders.sort_by_key(|holder| holder.relation);
        if holders
            .iter()
            .any(|holder| holder.relation != Relation::ClosedEarlier)
        {
            holders.retain(|holder| holder.relation != Relation::ClosedEarlier);
        }
        holders
    }
}

fn list_directory(path: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::flow_description::FlowEnd;

    /// Version 1 of the format.
    fn format_line(second: u32, event: &str, endpoint_id: u32) -> String {
        format!(
            r#"{{"version":1,"time":"1970-01-01T00:00:{second:02}Z","event":"{event}","flow":{{"session":"{endpoint_id:08x}","source":"10.0.0.1:5","destination":"198.51.100.1:80","public_source":"203.0.113.1:1024","public_destination":"198.51.100.1:80","opener":{{"endpoint_id":{endpoint_id}}},"acceptor":{{"underlay":"10.2.0.9:7500"}}}}}}"#
        )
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
            (40, &[(Held, 2), (PossiblyHeld, 3)]),
            (48, &[(Held, 3)]),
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
}
