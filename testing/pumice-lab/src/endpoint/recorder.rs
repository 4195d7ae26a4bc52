//! Batches of a thread's history records.

use std::sync::mpsc::SyncSender;

use pumice_check::Record;

const RECORD_BATCH_LENGTH: usize = 1024;

/// Passes records in batches to the thread that writes them.
pub(super) struct Recorder {
    batch: Vec<Record>,
    sender: SyncSender<Vec<Record>>,
}

impl Recorder {
    pub fn new(sender: SyncSender<Vec<Record>>) -> Self {
        Self {
            batch: Vec::new(),
            sender,
        }
    }

    pub fn write_record(&mut self, record: Record) {
        self.batch.push(record);
        if self.batch.len() == RECORD_BATCH_LENGTH {
            self.flush();
        }
    }

    pub fn flush(&mut self) {
        let batch = std::mem::replace(&mut self.batch, Vec::with_capacity(RECORD_BATCH_LENGTH));
        // If the writer has failed, it ends the process with its error.
        let _ = self.sender.send(batch);
    }
}
