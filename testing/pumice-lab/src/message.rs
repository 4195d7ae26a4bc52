//! The JSON lines between a supervisor and its endpoint processes, over their standard streams.

use std::io::{self, BufRead, BufReader, Read, Write};

use pumice_workload::{Notice, Progress, Traffic};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// From the supervisor.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Instruction {
    /// The load starts at this reading of the machine's monotonic clock.
    Start { clock_micros: u64 },
    /// The gateway that the event has started has become ready.
    Announce(Notice),
    /// Write every record and exit.
    Finish,
}

/// The state of one thread of an endpoint process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WorkerStatus {
    pub progress: Progress,
    /// Whether the gateways have accepted all of its inside endpoints.
    pub is_registered: bool,
    /// Whether the run may end as far as its hosts are concerned.
    pub is_settled: bool,
}

/// From an endpoint process.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Update {
    Status {
        group: usize,
        generation: u32,
        worker: usize,
        status: WorkerStatus,
    },
    /// The event has ended a lifetime.
    Stopped(Notice),
    /// The event has damaged flows, or the lifetime that it started is registered.
    Applied(Notice),
    /// The last update of a process.
    Usage {
        cpu_s: f64,
        peak_rss_bytes: u64,
        traffic: Traffic,
    },
}

/// Writes `message` with one call. Lines below `PIPE_BUF` never interleave, so all processes of a
/// machine share one pipe.
pub(crate) fn write_message(mut output: impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    output.write_all(&line)
}

/// Yields the messages of `input` until it ends.
pub(crate) fn read_messages<T: DeserializeOwned>(input: impl Read) -> impl Iterator<Item = T> {
    let lines = BufReader::new(input).lines().map_while(Result::ok);
    lines.filter_map(|line| serde_json::from_str(&line).ok())
}
