//! The evidence of one host: its orchestrator's log and its endpoints' records.

mod record;
mod run_log;
mod stream;

use std::ops::Range;
use std::path::Path;
use std::{fs, io};

pub use record::*;
pub use run_log::*;
pub use stream::*;

use crate::{Micros, Target};

const RUN_LOG_FILE_NAME: &str = "run.json";

impl RunLog {
    /// Writes the log into the history `directory`.
    pub fn save(&self, directory: &Path) -> io::Result<()> {
        fs::write(
            directory.join(RUN_LOG_FILE_NAME),
            serde_json::to_vec_pretty(self)?,
        )
    }
}

/// The evidence of one host. The order of the records does not matter.
#[derive(Clone, Debug)]
pub struct History {
    /// The orchestrator's log.
    pub log: RunLog,
    /// The ends of flows.
    pub ends: Vec<EndRecord>,
    /// The exchanges.
    pub exchanges: Vec<ExchangeRecord>,
    /// Packets that the emulated network dropped.
    pub drops: Vec<DropRecord>,
    /// Traffic at departed endpoints' addresses.
    pub strays: Vec<StrayRecord>,
    /// Identifiers of inside endpoints.
    pub identities: Vec<IdentityRecord>,
    /// Samples of counters.
    pub samples: Vec<SampleRecord>,
    /// Waits that may break P4.
    pub late_acknowledgements: Vec<LateAcknowledgementRecord>,
    /// Segments that may have been misdelivered.
    pub unknown_sessions: Vec<UnknownSessionRecord>,
    /// Window updates.
    pub windows: Vec<WindowRecord>,
    /// Segments that restarted a `user_timeout`. No stream has them.
    pub answers: Vec<AnswerRecord>,
    /// A gateway that had another cluster's secret, and when. No stream has it.
    pub foreign_gateway: Option<(Target, Range<Micros>)>,
    /// The lifetimes whose process outlived its `move`, and so accepted flows until it was fenced. No
    /// stream has them.
    pub superseded_endpoints: Vec<crate::Endpoint>,
    /// When the process of each of those lifetimes stopped, if it did. No stream has them.
    pub superseded_stops: Vec<(crate::Endpoint, Micros)>,
    /// Pairs of a lifetime and a successor with a lower epoch, after a loss of the cluster time. That successor
    /// resets none of the former's flows. No stream has them.
    pub misordered_successors: Vec<(crate::Endpoint, crate::Endpoint)>,
}

impl History {
    /// A history with no records.
    pub fn new(log: RunLog) -> Self {
        Self {
            log,
            ends: Vec::new(),
            exchanges: Vec::new(),
            drops: Vec::new(),
            strays: Vec::new(),
            identities: Vec::new(),
            samples: Vec::new(),
            late_acknowledgements: Vec::new(),
            unknown_sessions: Vec::new(),
            windows: Vec::new(),
            answers: Vec::new(),
            foreign_gateway: None,
            superseded_endpoints: Vec::new(),
            superseded_stops: Vec::new(),
            misordered_successors: Vec::new(),
        }
    }

    /// Adds `record`.
    pub fn push(&mut self, record: Record) {
        match record {
            Record::End(end) => self.ends.push(end),
            Record::Exchange(exchange) => self.exchanges.push(exchange),
            Record::Drop(drop) => self.drops.push(drop),
            Record::Stray(stray) => self.strays.push(stray),
            Record::Identity(identity) => self.identities.push(identity),
            Record::Sample(sample) => self.samples.push(sample),
            Record::LateAcknowledgement(wait) => self.late_acknowledgements.push(wait),
            Record::UnknownSession(arrival) => self.unknown_sessions.push(arrival),
            Record::Window(window) => self.windows.push(window),
        }
    }

    /// Reads the log and the streams in `directory`. A stream that is missing or cut short although
    /// its writer was not killed, or that is corrupt, is added to [`RunLog::errors`].
    pub fn load(directory: &Path) -> io::Result<Self> {
        let path = directory.join(RUN_LOG_FILE_NAME);
        let log: RunLog = fs::read(&path)
            .and_then(|bytes| Ok(serde_json::from_slice(&bytes)?))
            .map_err(|error| {
                io::Error::new(error.kind(), format!("{}: {error}", path.display()))
            })?;
        let streams = log.streams.clone();
        let mut history = Self::new(log);
        for StreamEntry {
            file_name,
            was_killed,
        } in streams
        {
            let stream_end = fs::read(directory.join(&file_name))
                .map(|bytes| decode_stream(&bytes, |record| history.push(record)));
            let cause = match stream_end {
                Ok(StreamEnd::Complete) => continue,
                Ok(StreamEnd::Truncated) if was_killed => continue,
                Err(error) if was_killed && error.kind() == io::ErrorKind::NotFound => continue,
                Ok(StreamEnd::Truncated) => "truncated, but its writer was not killed".into(),
                Ok(StreamEnd::Corrupt) => "corrupt, or of another format version".into(),
                Err(error) => error.to_string(),
            };
            history
                .log
                .errors
                .push(format!("stream {file_name}: {cause}"));
        }
        Ok(history)
    }
}
