//! Appends one worker's flow events to files of its own.

use std::fs::{DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::time::Duration;

use jiff::Timestamp;
use pumice_config::FormatVersion;
use pumice_gateway::{FlowEventKind, FlowLogMode, Worker};
use pumice_wire::Instant;

use super::{FILE_EXTENSION, Record};
use crate::config::FlowLogConfig;

/// A file is not written to after this time, so that it can be moved or deleted.
const FILE_DURATION: Duration = Duration::from_secs(3600);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct FlowLogWriter {
    config: FlowLogConfig,
    /// With the time of its creation. No file is reopened, so only a last line can be incomplete.
    file: Option<(File, Instant)>,
    /// The lines of one turn. They are kept until a write succeeds.
    buffer: Vec<u8>,
    /// Present while the log is blocked.
    retry_time: Option<Instant>,
    pub(crate) record_count: u64,
    pub(crate) failure_count: u64,
}

impl FlowLogWriter {
    /// Creates the directory, checks that it is writable, and makes `worker` report its events.
    pub(crate) fn new(config: &FlowLogConfig, worker: &mut Worker) -> io::Result<Self> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o750)
            .create(&config.directory)?;
        tempfile::tempfile_in(&config.directory)?;
        worker.set_flow_log_mode(FlowLogMode::Enabled);
        Ok(Self {
            config: config.clone(),
            file: None,
            buffer: Vec::new(),
            retry_time: None,
            record_count: 0,
            failure_count: 0,
        })
    }

    /// When [`Self::write_events`] next tries to unblock the log.
    pub(crate) fn get_retry_time(&self) -> Option<Instant> {
        self.retry_time
    }

    /// Writes the events of `worker`'s turn. Returns whether its outbox may be sent.
    #[must_use]
    pub(crate) fn write_events(&mut self, worker: &mut Worker, now: Instant) -> bool {
        let (mut time, mut has_new_flow) = (None, false);
        for event in worker.drain_flow_events() {
            let record = Record {
                version: FormatVersion,
                time: *time.get_or_insert_with(Timestamp::now),
                event: event.kind,
                flow: (&event.session).into(),
            };
            serde_json::to_writer(&mut self.buffer, &record)
                .expect("a record has only string keys");
            self.buffer.push(b'\n');
            self.record_count += 1;
            has_new_flow |= event.kind == FlowEventKind::Opened;
        }
        if self.buffer.is_empty() || self.retry_time.is_some_and(|time| now < time) {
            return true;
        }
        let result = self.write_buffer(now, self.config.sync && has_new_flow);
        let directory = self.config.directory.display();
        match result {
            Ok(()) => {
                if self.retry_time.take().is_some() {
                    worker.set_flow_log_mode(FlowLogMode::Enabled);
                    tracing::info!(%directory, "flow log resumed");
                }
                true
            }
            Err(error) => {
                self.failure_count += 1;
                if self.retry_time.replace(now + RETRY_INTERVAL).is_none() {
                    worker.set_flow_log_mode(FlowLogMode::Blocked);
                    tracing::error!(%directory, %error, "cannot write the flow log; new connections are sent to other gateways");
                }
                !has_new_flow
            }
        }
    }

    /// After an error the file is closed, since its last line may be incomplete.
    fn write_buffer(&mut self, now: Instant, must_sync: bool) -> io::Result<()> {
        let (mut file, creation_time) = match self.file.take() {
            Some((file, creation_time)) if now - creation_time < FILE_DURATION => {
                (file, creation_time)
            }
            _ => (self.create_file()?, now),
        };
        file.write_all(&self.buffer)?;
        if must_sync {
            file.sync_data()?;
        }
        self.file = Some((file, creation_time));
        self.buffer.clear();
        Ok(())
    }

    fn create_file(&self) -> io::Result<File> {
        let time = Timestamp::now().strftime("%Y%m%dT%H%M%SZ");
        let name = format!("{time}-{:016x}.{FILE_EXTENSION}", rand::random::<u64>());
        let file = (File::options().append(true).create_new(true).mode(0o640))
            .open(self.config.directory.join(name))?;
        if self.config.sync {
            File::open(&self.config.directory)?.sync_all()?;
        }
        Ok(file)
    }
}
