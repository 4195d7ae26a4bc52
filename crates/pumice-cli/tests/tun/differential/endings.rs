//! Downloads whose writer has finished long before their reader, and closes during an outage.

use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use super::script::{Application, Observation, Socket};

/// Longer than the kernel keeps a closed socket under [`SHORT_KERNEL_TIMEOUTS`], and than a reset
/// waits behind stalled data.
pub const PAUSE: Duration = Duration::from_secs(5);
/// Linux has had the second setting since 6.15.
pub const SHORT_KERNEL_TIMEOUTS: [(&str, &str); 2] = [
    ("net/ipv4/tcp_fin_timeout", "1"),
    ("net/ipv4/tcp_rto_max_ms", "1000"),
];
const STEP_COUNT: u32 = 25;

/// What a reader does before it reads the rest of a download.
#[derive(Clone, Copy, Debug)]
pub enum Reader {
    Slow,
    EarlyHalfClose,
    LateHalfClose,
    Heartbeats,
}

impl Reader {
    pub const ALL: [Self; 4] = [
        Self::Slow,
        Self::EarlyHalfClose,
        Self::LateHalfClose,
        Self::Heartbeats,
    ];

    /// 1 MiB fits into the reader's endpoint, while 5 MiB leave a part in the writer's.
    pub fn get_lengths(self) -> &'static [usize] {
        match self {
            Self::Slow | Self::LateHalfClose => &[5 << 20],
            Self::EarlyHalfClose => &[1 << 20],
            Self::Heartbeats => &[1 << 20, 5 << 20],
        }
    }
}

pub async fn run_download(kind: Reader, length: usize, sockets: [Socket; 2]) -> Vec<Observation> {
    let [mut writer, mut reader] = sockets.map(Application::new);
    let write = async move {
        while writer.written_length < length {
            writer.write(1 << 16).await?;
        }
        writer.socket.get_transport().shutdown().await?;
        // Linux discards the data of a closed socket whose peer pauses or writes.
        writer.socket.wait_until_acknowledged().await;
        std::io::Result::Ok(length)
    };
    let read = async move {
        for step in 0..2 * STEP_COUNT {
            match (kind, step) {
                (Reader::Slow, _) => drop(reader.read_up_to(reader.read_length + 4096).await?),
                (Reader::EarlyHalfClose, 0) | (Reader::LateHalfClose, STEP_COUNT) => {
                    reader.socket.get_transport().shutdown().await?
                }
                // These fail once the writer has closed.
                (Reader::Heartbeats, STEP_COUNT..) => drop(reader.write(1).await),
                _ => {}
            }
            sleep(PAUSE / STEP_COUNT).await;
        }
        reader.read_up_to(length + 1).await
    };
    let (written, missing) = tokio::join!(write, read);
    vec![
        ("write", written.map_err(|error| error.kind())),
        ("read past the end", missing.map_err(|error| error.kind())),
    ]
}

/// Writes a message and closes at once. The caller has cut the path, and restores it later.
pub async fn run_close(sockets: [Socket; 2]) -> Vec<Observation> {
    const LENGTH: usize = 3000;
    let [mut writer, mut reader] = sockets.map(Application::new);
    let written = writer.write(LENGTH).await;
    drop(writer);
    let missing = reader.read_up_to(LENGTH + 1).await;
    vec![
        ("write", written.map_err(|error| error.kind())),
        ("read past the end", missing.map_err(|error| error.kind())),
    ]
}
