//! Appends one worker's flow events to files of its own.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::thread::JoinHandle;
use std::time::Duration;

use jiff::Timestamp;
use pumice_config::FormatVersion;
use pumice_gateway::{FlowEvent, FlowEventKind, FlowLogMode, Worker};
use pumice_io::read_clock;
use pumice_wire::Instant;

use super::files::{build_log_name, create_directory};
use super::outcomes::OutcomeRecord;
use super::power_loss::mark_clean_exit;
use super::{Record, Retention};
use crate::config::FlowLogConfig;

/// A file is not written to after this time, so that it can be moved or deleted.
pub(super) const FILE_DURATION: Duration = Duration::from_secs(3600);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A worker that waits for 2 s discards its turn, so with such writes in every turn it would forward nothing.
const MAX_WRITE_DURATION: Duration = Duration::from_millis(1750);
/// Writes stay in the background for this long after a slow one, since a disk's stalls often recur.
const SLOW_PERIOD: Duration = Duration::from_secs(60);
/// A background write that lasts this long blocks the log, which bounds the buffer.
const BACKGROUND_WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const BACKGROUND_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The most that a blocked log keeps for its retry: about 13,000 records.
const MAX_KEPT_BYTES: usize = 4 << 20;

pub(crate) struct FlowLogWriter {
    config: FlowLogConfig,
    retention: Retention,
    /// No file is reopened, so only a last line can be incomplete.
    file: Option<OpenFile>,
    /// The lines of one turn. They are kept, with the later ones of a blocked log, until a write succeeds.
    buffer: Vec<u8>,
    /// Present while the log is blocked.
    retry_time: Option<Instant>,
    /// Whether a recent write took [`MAX_WRITE_DURATION`]. The next one then runs in the background.
    is_slow: bool,
    /// [`SLOW_PERIOD`] after the latest such write.
    slow_until: Instant,
    /// Whether the process is about to exit, so that a further record might not be written.
    is_closed: bool,
    /// Syncs the files after the last write.
    exit_thread: Option<JoinHandle<()>>,
    background_write: Option<BackgroundWrite>,
    pub(crate) record_count: u64,
    pub(crate) failure_count: u64,
}

/// A thread that has the open file, and writes the first `length` bytes of the buffer.
struct BackgroundWrite {
    /// Returns the result and the duration of the write.
    thread: JoinHandle<(io::Result<OpenFile>, Duration)>,
    start_time: Instant,
    length: usize,
    must_close_file: bool,
}

/// It is locked, so that retention does not delete it.
struct OpenFile {
    file: File,
    path: PathBuf,
    inode: u64,
    creation_time: Instant,
    length: u64,
}

impl OpenFile {
    /// False once another program has moved, deleted or replaced the file.
    fn is_at_path(&self) -> bool {
        (self.path.metadata()).is_ok_and(|metadata| metadata.ino() == self.inode)
    }
}

impl Drop for OpenFile {
    /// Each retry on a full disk would otherwise leave an empty file.
    fn drop(&mut self) {
        if (self.file.metadata()).is_ok_and(|metadata| metadata.len() == 0) && self.is_at_path() {
            // Retention deletes the file if this fails.
            let _ = std::fs::remove_file(&self.path);
        }
    }
}

impl FlowLogWriter {
    /// Makes `worker` report its events.
    pub(crate) fn new(config: &FlowLogConfig, retention: Retention, worker: &mut Worker) -> Self {
        worker.set_flow_log_mode(FlowLogMode::Enabled);
        Self {
            config: config.clone(),
            retention,
            file: None,
            buffer: Vec::new(),
            retry_time: None,
            is_slow: false,
            slow_until: Instant::ZERO,
            is_closed: false,
            exit_thread: None,
            background_write: None,
            record_count: 0,
            failure_count: 0,
        }
    }

    /// When [`Self::write_events`] next tries to unblock the log.
    pub(crate) fn get_retry_time(&self) -> Option<Instant> {
        self.retry_time
    }

    /// When [`Self::write_events`] must be called, even without events.
    pub(crate) fn get_deadline(&self) -> Option<Instant> {
        match self.background_write {
            Some(_) => Some(read_clock() + BACKGROUND_POLL_INTERVAL),
            None => self.retry_time,
        }
    }

    /// Closes the open file. The next record starts a new one.
    pub(crate) fn close_file(&mut self) {
        self.file = None;
        if let Some(write) = &mut self.background_write {
            write.must_close_file = true;
        }
    }

    /// Stops the worker's forwarding, before the exit. Returns whether records still wait for a write or a sync.
    pub(crate) fn close(&mut self) -> bool {
        self.is_closed = true;
        if !self.buffer.is_empty() {
            return self.retry_time.is_none();
        }
        if self.exit_thread.is_none() && !self.config.sync {
            let directory = self.config.directory.clone();
            let mark_exit = move || {
                if let Err(error) = mark_clean_exit(&directory, Timestamp::now()) {
                    tracing::warn!(directory = %directory.display(), %error, "cannot sync the flow log");
                }
            };
            // Without the thread, the next boot only counts as a power loss.
            self.exit_thread = (std::thread::Builder::new().name("flow-log".into()))
                .spawn(mark_exit)
                .ok();
        }
        (self.exit_thread.as_ref()).is_some_and(|thread| !thread.is_finished())
    }

    /// Writes the events of `worker`'s turn. Returns whether its outbox may be sent.
    #[must_use]
    pub(crate) fn write_events(&mut self, worker: &mut Worker, now: Instant) -> bool {
        let is_open = !self.is_closed;
        let has_new_flow = self.buffer_events(worker.drain_flow_events().filter(|_| is_open));
        for outcome in worker.drain_flow_outcomes().filter(|_| is_open) {
            self.buffer_record(&OutcomeRecord::new(Timestamp::now(), outcome));
        }
        self.flush_buffer(worker, now, has_new_flow) && is_open
    }

    /// Returns whether one of `events` opens a flow.
    fn buffer_events(&mut self, events: impl Iterator<Item = FlowEvent>) -> bool {
        let (mut turn_time, mut has_new_flow) = (None, false);
        for event in events {
            let time = *turn_time.get_or_insert_with(Timestamp::now);
            if self.retry_time.is_some() && self.buffer.len() >= MAX_KEPT_BYTES {
                continue;
            }
            let record = Record {
                version: FormatVersion,
                time,
                event: event.kind,
                migrated: Some(event.kind == FlowEventKind::Migrated),
                protocol: event.protocol,
                flow: (&event.session).into(),
            };
            self.buffer_record(&record);
            has_new_flow |= event.kind == FlowEventKind::Opened && event.protocol.is_tcp();
        }
        has_new_flow
    }

    fn buffer_record(&mut self, record: &impl serde::Serialize) {
        serde_json::to_writer(&mut self.buffer, record).expect("a record has only string keys");
        self.buffer.push(b'\n');
        self.record_count += 1;
    }

    /// Writes the buffer unless the log is blocked. Returns whether `worker`'s outbox may be sent.
    fn flush_buffer(&mut self, worker: &mut Worker, now: Instant, has_new_flow: bool) -> bool {
        self.poll_background_write(worker, now);
        self.file.take_if(|open| {
            now - open.creation_time >= FILE_DURATION
                || open.length >= self.retention.max_file_bytes
        });
        if self.background_write.is_some()
            || (self.retry_time).map_or(self.buffer.is_empty(), |time| now < time)
        {
            return true;
        }
        if self.is_slow {
            if let Err(error) = self.start_background_write(worker, now) {
                self.block_log(worker, now, &error);
            }
            return true;
        }
        let (file, must_sync) = (self.file.take(), self.config.sync && has_new_flow);
        let result = write_lines(
            &self.config,
            &self.retention,
            file,
            &self.buffer,
            now,
            must_sync,
        );
        let may_send = result.is_ok() || !has_new_flow;
        self.finish_write(worker, now, (result, read_clock() - now), self.buffer.len());
        may_send
    }

    fn start_background_write(&mut self, worker: &mut Worker, now: Instant) -> io::Result<()> {
        let (config, retention) = (self.config.clone(), self.retention.clone());
        let (file, lines) = (self.file.take(), self.buffer.clone());
        let thread = (std::thread::Builder::new().name("flow-log".into())).spawn(move || {
            // A write without a sync would not show whether the disk is still slow.
            let result = write_lines(&config, &retention, file, &lines, now, config.sync);
            (result, read_clock() - now)
        })?;
        worker.close_flow_event_batch();
        self.background_write = Some(BackgroundWrite {
            thread,
            start_time: now,
            length: self.buffer.len(),
            must_close_file: false,
        });
        Ok(())
    }

    fn poll_background_write(&mut self, worker: &mut Worker, now: Instant) {
        if let Some(write) = (self.background_write).take_if(|write| write.thread.is_finished()) {
            let outcome =
                (write.thread.join()).unwrap_or_else(|payload| std::panic::resume_unwind(payload));
            if outcome.0.is_ok() {
                worker.confirm_flow_event_batches(now);
            }
            self.finish_write(worker, now, outcome, write.length);
            self.file.take_if(|_| write.must_close_file);
        } else if let Some(write) = &self.background_write
            && self.retry_time.is_none()
            && now - write.start_time >= BACKGROUND_WRITE_TIMEOUT
        {
            self.block_log(worker, now, &io::ErrorKind::TimedOut.into());
        }
    }

    /// Sets `worker`'s mode by the `result` and `duration` of a write of the buffer's first `length` bytes.
    fn finish_write(
        &mut self,
        worker: &mut Worker,
        now: Instant,
        (result, duration): (io::Result<OpenFile>, Duration),
        length: usize,
    ) {
        if duration >= MAX_WRITE_DURATION {
            self.slow_until = now + SLOW_PERIOD;
        }
        let was_slow = std::mem::replace(&mut self.is_slow, now < self.slow_until);
        match result {
            Ok(file) => self.file = Some(file),
            Err(error) => return self.block_log(worker, now, &error),
        }
        self.buffer.drain(..length);
        let (directory, was_blocked) = (
            self.config.directory.display(),
            self.retry_time.take().is_some(),
        );
        if self.is_slow && (was_blocked || !was_slow) {
            self.failure_count += 1;
            worker.set_flow_log_mode(FlowLogMode::Deferred);
            tracing::warn!(%directory, ?duration, "the flow log is slow; new connections wait for their records");
        } else if !self.is_slow && (was_blocked || was_slow) {
            worker.set_flow_log_mode(FlowLogMode::Enabled);
            tracing::info!(%directory, "flow log resumed");
        }
    }

    fn block_log(&mut self, worker: &mut Worker, now: Instant, error: &io::Error) {
        self.failure_count += 1;
        if self.retry_time.replace(now + RETRY_INTERVAL).is_none() {
            worker.set_flow_log_mode(FlowLogMode::Blocked);
            let directory = self.config.directory.display();
            tracing::error!(%directory, %error, "cannot write the flow log; new connections are sent to other gateways");
        }
    }
}

/// Appends `lines` to `file` or to a new one. After an error the file is closed, since its last line may be
/// incomplete.
fn write_lines(
    config: &FlowLogConfig,
    retention: &Retention,
    file: Option<OpenFile>,
    lines: &[u8],
    now: Instant,
    must_sync: bool,
) -> io::Result<OpenFile> {
    let mut open = match file {
        Some(open) => open,
        None => create_file(config, retention, now)?,
    };
    open.file.write_all(lines)?;
    // A check before the write would miss a deletion between the two.
    if !open.is_at_path() {
        tracing::warn!(path = %open.path.display(), "an open flow log file was moved or deleted");
        open = create_file(config, retention, now)?;
        open.file.write_all(lines)?;
    }
    if must_sync {
        open.file.sync_data()?;
    }
    open.length += lines.len() as u64;
    Ok(open)
}

fn create_file(
    config: &FlowLogConfig,
    retention: &Retention,
    now: Instant,
) -> io::Result<OpenFile> {
    retention.request_pass();
    let directory = &config.directory;
    // An operator may have moved the directory to an archive.
    let is_directory_new = !directory.is_dir();
    if is_directory_new {
        create_directory(directory)?;
    }
    let path = directory.join(build_log_name(Timestamp::now()));
    let file = (File::options().append(true).create_new(true).mode(0o640)).open(&path)?;
    let open = OpenFile {
        inode: file.metadata()?.ino(),
        file,
        path,
        creation_time: now,
        length: 0,
    };
    open.file.try_lock()?;
    if config.sync {
        File::open(directory)?.sync_all()?;
        if is_directory_new {
            File::open(directory.join(".."))?.sync_all()?;
        }
    }
    Ok(open)
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;
    use std::net::SocketAddr;
    use std::path::Path;

    use pumice_gateway::{ClusterKeys, Controller, GatewayConfig, Locator, Session, Settings};
    use pumice_wire::{AddressCounter, SessionFlags, SessionId, Tuple};

    use super::super::TupleHistory;
    use super::*;
    use crate::FlowEnd;

    const PUBLIC_SOURCE: ([u8; 4], u16) = ([203, 0, 113, 1], 1024);

    fn create_writer(directory: &Path, now: Instant) -> (FlowLogWriter, Worker) {
        let address = ([127, 0, 0, 1], 1).into();
        let (config, keys) = (
            GatewayConfig::new(address, address),
            ClusterKeys::from_seed([1; 32]),
        );
        let mut controller = Controller::new(config, Settings::new(keys), [2; 32], now).unwrap();
        controller.flush(now);
        let (config, mut worker) = (
            FlowLogConfig::new(directory),
            controller.create_worker(0, now),
        );
        let retention = Retention::start(&config, 1).unwrap();
        (FlowLogWriter::new(&config, retention, &mut worker), worker)
    }

    /// An event of one flow, whose device has the address 10.1.0.`host`.
    fn create_event(kind: FlowEventKind, host: u8) -> FlowEvent {
        let address = SocketAddr::from(PUBLIC_SOURCE);
        let tuple = Tuple {
            source: address.into(),
            destination: address.into(),
        };
        let session = Session {
            session_id: SessionId(1),
            opener_tuple: tuple,
            public_tuple: tuple,
            opener: Locator::Outside(([10, 1, 0, host], 9).into()),
            acceptor: Locator::Outside(address),
            address_counter: AddressCounter(0),
            flags: SessionFlags::empty(),
        };
        FlowEvent {
            kind,
            protocol: Default::default(),
            session,
        }
    }

    /// The opener at the present time, and when it proved that address.
    fn find_opener(directory: &Path) -> (FlowEnd, Timestamp) {
        let history = TupleHistory::load(&[directory.into()], PUBLIC_SOURCE.into()).unwrap();
        let holder = &history.find_holders(Timestamp::now(), None, Duration::ZERO)[0];
        (holder.flow.opener, holder.address_proved_at.unwrap())
    }

    fn get_opener(host: u8) -> FlowEnd {
        FlowEnd::Underlay(([10, 1, 0, host], 9).into())
    }

    #[test]
    fn blocked_log_keeps_a_bounded_number_of_migrations() {
        for count in [1, MAX_KEPT_BYTES / 200] {
            let (directory, now) = (tempfile::tempdir().unwrap(), read_clock());
            let (mut writer, mut worker) = create_writer(directory.path(), now);
            writer.buffer_events([create_event(FlowEventKind::Opened, 1)].into_iter());
            assert!(writer.write_events(&mut worker, now));
            let first_proof = find_opener(directory.path());
            assert_eq!(first_proof.0, get_opener(1));

            writer.retry_time = Some(now + RETRY_INTERVAL);
            writer.buffer_events(repeat_n(create_event(FlowEventKind::Migrated, 2), count));
            assert!(writer.write_events(&mut worker, now));
            assert!(writer.buffer.len() < MAX_KEPT_BYTES + 1000);
            assert_eq!(find_opener(directory.path()), first_proof);
            assert!(writer.write_events(&mut worker, now + RETRY_INTERVAL));
            assert_eq!(find_opener(directory.path()).0, get_opener(2));
        }
    }

    #[test]
    #[should_panic(expected = "a forwarded flow has no record")]
    fn known_issue_every_udp_flow_that_a_lone_blocked_gateway_forwards_is_logged() {
        const FLOW_COUNT: usize = 20_000;
        let (directory, now) = (tempfile::tempdir().unwrap(), read_clock());
        let (mut writer, _) = create_writer(directory.path(), now);
        writer.retry_time = Some(now + RETRY_INTERVAL);
        let event = FlowEvent {
            protocol: pumice_wire::Protocol::Udp,
            ..create_event(FlowEventKind::Opened, 1)
        };
        writer.buffer_events(repeat_n(event, FLOW_COUNT));
        assert!(writer.record_count > 10_000);
        assert_eq!(
            writer.record_count, FLOW_COUNT as u64,
            "a forwarded flow has no record"
        );
    }

    #[test]
    fn lost_migration_leaves_a_proof_from_before_the_move() {
        let (parent, now) = (tempfile::tempdir().unwrap(), read_clock());
        let [directory, volume] = ["link", "volume"].map(|name| parent.path().join(name));
        std::fs::create_dir(&volume).unwrap();
        std::os::unix::fs::symlink(&volume, &directory).unwrap();
        let (mut writer, mut worker) = create_writer(&directory, now);
        writer.buffer_events([create_event(FlowEventKind::Opened, 1)].into_iter());
        assert!(writer.write_events(&mut worker, now));

        // Nothing can be created below a dangling link, even by root.
        let detached_volume = parent.path().join("detached");
        std::fs::rename(&volume, &detached_volume).unwrap();
        let migration_time = Timestamp::now();
        writer.buffer_events([create_event(FlowEventKind::Migrated, 2)].into_iter());
        assert!(writer.write_events(&mut worker, now + FILE_DURATION));
        assert_eq!(writer.failure_count, 1);
        drop(writer);

        let (opener, proof_time) = find_opener(&detached_volume);
        assert_eq!(opener, get_opener(1));
        assert!(proof_time < migration_time);
    }

    /// A write counts from the turn's time, so an early `now` makes it a slow one.
    #[test]
    fn slow_log_stays_unblocked_and_is_written_in_the_background_until_a_write_is_fast() {
        let (directory, now) = (tempfile::tempdir().unwrap(), read_clock());
        let (mut writer, mut worker) = create_writer(directory.path(), now);
        std::thread::sleep(MAX_WRITE_DURATION);
        writer.buffer.extend(b"1\n");
        assert!(writer.write_events(&mut worker, now));
        assert!(writer.is_slow && writer.get_deadline().is_none());
        assert_eq!(worker.get_flow_log_mode(), FlowLogMode::Deferred);

        let late_time = read_clock() + Duration::from_secs(600);
        for (line, time, is_slow) in [(b"2\n", now, true), (b"3\n", late_time, false)] {
            writer.buffer.extend(line);
            assert!(writer.write_events(&mut worker, time));
            assert!(writer.background_write.is_some());
            while writer.get_deadline().is_some() {
                std::thread::sleep(BACKGROUND_POLL_INTERVAL);
                assert!(writer.write_events(&mut worker, time));
                assert_eq!(writer.get_retry_time(), None);
            }
            assert_eq!(writer.is_slow, is_slow);
            let expected_mode = [FlowLogMode::Enabled, FlowLogMode::Deferred][usize::from(is_slow)];
            assert_eq!(worker.get_flow_log_mode(), expected_mode);
        }
        let path = &writer.file.as_ref().unwrap().path;
        assert_eq!(std::fs::read(path).unwrap(), b"1\n2\n3\n");
    }

    /// A write that starts before its turn's `now` is a fast one.
    #[test]
    fn one_fast_write_does_not_end_background_writes() {
        let (directory, now) = (tempfile::tempdir().unwrap(), read_clock());
        let (mut writer, mut worker) = create_writer(directory.path(), now);
        let late_time = now + Duration::from_secs(600);
        std::thread::sleep(MAX_WRITE_DURATION);
        writer.buffer.extend(b"1\n");
        assert!(writer.write_events(&mut worker, now));
        for time in [now + SLOW_PERIOD - RETRY_INTERVAL, late_time] {
            writer.buffer.extend(b"2\n");
            assert!(writer.write_events(&mut worker, time));
            assert!(writer.background_write.is_some());
            while writer.get_deadline().is_some() {
                std::thread::sleep(BACKGROUND_POLL_INTERVAL);
                assert!(writer.write_events(&mut worker, time));
            }
        }
        assert_eq!(worker.get_flow_log_mode(), FlowLogMode::Enabled);
    }

    #[test]
    fn closed_log_forwards_nothing_and_writes_the_records_that_wait_for_a_background_write() {
        let (directory, now) = (tempfile::tempdir().unwrap(), read_clock());
        let (mut writer, mut worker) = create_writer(directory.path(), now);
        writer.is_slow = true;
        std::thread::sleep(MAX_WRITE_DURATION);
        writer.buffer.extend(b"1\n");
        assert!(writer.write_events(&mut worker, now));
        writer.buffer.extend(b"2\n");
        while writer.close() {
            std::thread::sleep(BACKGROUND_POLL_INTERVAL);
            assert!(!writer.write_events(&mut worker, now));
        }
        let path = &writer.file.as_ref().unwrap().path;
        assert_eq!(std::fs::read(path).unwrap(), b"1\n2\n");
    }

    /// The open file is a pipe, so a write lasts until `reader_thread` reads.
    #[test]
    fn slow_log_delays_no_established_flow() {
        let (directory, now) = (tempfile::tempdir().unwrap(), read_clock());
        let (mut writer, mut worker) = create_writer(directory.path(), now);
        let mut file = create_file(&writer.config, &writer.retention, now).unwrap();
        let (mut reader, pipe) = io::pipe().unwrap();
        file.file = std::os::fd::OwnedFd::from(pipe).into();
        (writer.file, writer.is_slow) = (Some(file), true);
        writer.buffer = vec![b'\n'; 2 << 20];

        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        let reader_thread = std::thread::spawn(move || {
            let has_turn_ended = receiver.recv_timeout(MAX_WRITE_DURATION).is_ok();
            io::copy(&mut reader, &mut io::sink()).unwrap();
            has_turn_ended
        });
        assert!(writer.write_events(&mut worker, now));
        sender.send(()).unwrap();
        assert_eq!(writer.get_retry_time(), None);
        drop(writer);
        assert!(
            reader_thread.join().unwrap(),
            "the worker's turn waited for a slow write"
        );
    }

    #[test]
    fn background_write_that_hangs_blocks_the_log_and_loses_no_line() {
        let (directory, now) = (tempfile::tempdir().unwrap(), read_clock());
        let (mut writer, mut worker) = create_writer(directory.path(), now);
        let (sender, receiver) = std::sync::mpsc::channel::<()>();
        writer.buffer.extend(b"1\n");
        writer.background_write = Some(BackgroundWrite {
            thread: std::thread::spawn(move || {
                let error = receiver.recv().unwrap_err();
                (Err(io::Error::other(error)), BACKGROUND_WRITE_TIMEOUT)
            }),
            start_time: now,
            length: writer.buffer.len(),
            must_close_file: false,
        });
        let mut time = now + BACKGROUND_WRITE_TIMEOUT;
        assert!(writer.write_events(&mut worker, time));
        assert!(writer.get_retry_time().is_some());
        drop(sender);
        while let Some(retry_time) = writer.get_retry_time() {
            std::thread::sleep(BACKGROUND_POLL_INTERVAL);
            time = retry_time;
            assert!(writer.write_events(&mut worker, time));
        }
        let path = &writer.file.as_ref().unwrap().path;
        assert_eq!(std::fs::read(path).unwrap(), b"1\n");
    }
}
