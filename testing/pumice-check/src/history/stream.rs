//! The append-only file that one process or thread writes.
//!
//! After the header, which holds the version, come `postcard` entries. The last entry of a finished
//! stream is the number of records, so a reader can tell a complete stream from one cut short.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::Record;

const HEADER: &[u8] = b"pumice-history 2\n";
const FLUSH_THRESHOLD_BYTES: usize = 64 << 10;

#[derive(Serialize, Deserialize)]
enum Entry<R> {
    Record(R),
    Trailer { record_count: u64 },
}

/// Buffers records and appends them to a stream.
#[derive(Debug)]
pub struct StreamWriter<W: Write = File> {
    output: W,
    buffer: Vec<u8>,
    record_count: u64,
}

impl StreamWriter {
    /// Creates or truncates the file at `path`.
    pub fn create(path: &Path) -> io::Result<Self> {
        File::create(path).map(Self::new)
    }
}

impl<W: Write> StreamWriter<W> {
    /// Starts a stream on `output`.
    pub fn new(output: W) -> Self {
        Self {
            output,
            buffer: HEADER.to_vec(),
            record_count: 0,
        }
    }

    /// Appends `record`, and flushes once 64 KiB are buffered.
    pub fn append(&mut self, record: &Record) -> io::Result<()> {
        self.encode_entry(&Entry::Record(record))?;
        self.record_count += 1;
        if self.buffer.len() >= FLUSH_THRESHOLD_BYTES {
            self.flush()?;
        }
        Ok(())
    }

    /// Writes the buffered records, so that they survive SIGKILL.
    pub fn flush(&mut self) -> io::Result<()> {
        self.output.write_all(&self.buffer)?;
        self.buffer.clear();
        self.output.flush()
    }

    /// Marks the stream as complete and returns the output.
    pub fn finish(mut self) -> io::Result<W> {
        let record_count = self.record_count;
        self.encode_entry(&Entry::Trailer { record_count })?;
        self.flush()?;
        Ok(self.output)
    }

    fn encode_entry(&mut self, entry: &Entry<&Record>) -> io::Result<()> {
        postcard::to_io(entry, &mut self.buffer).map_err(io::Error::other)?;
        Ok(())
    }
}

/// How a stream ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamEnd {
    /// With a trailer that matches its records.
    Complete,
    /// Before its trailer, as when the writer is killed.
    Truncated,
    /// With bytes that no writer of this version produces.
    Corrupt,
}

/// Passes each whole record in `bytes` to `handle_record`.
pub fn decode_stream(bytes: &[u8], mut handle_record: impl FnMut(Record)) -> StreamEnd {
    let Some(mut rest) = bytes.strip_prefix(HEADER) else {
        return match HEADER.starts_with(bytes) {
            true => StreamEnd::Truncated,
            false => StreamEnd::Corrupt,
        };
    };
    let mut decoded_count = 0;
    loop {
        match postcard::take_from_bytes(rest) {
            Ok((Entry::Record(record), tail)) => {
                handle_record(record);
                decoded_count += 1;
                rest = tail;
            }
            Ok((Entry::Trailer { record_count }, [])) if record_count == decoded_count => {
                return StreamEnd::Complete;
            }
            Err(postcard::Error::DeserializeUnexpectedEnd) => return StreamEnd::Truncated,
            _ => return StreamEnd::Corrupt,
        }
    }
}
