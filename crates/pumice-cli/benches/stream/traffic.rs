//! The server and the clients, which check every byte.

use std::io;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::fixture::generate_bytes;

const MESSAGE_BYTES: usize = 64;
const CHUNK_BYTES: usize = 128 << 10;
/// The download repeats a pattern of this prime length, so a misplaced segment cannot match.
const PATTERN_PERIOD: usize = 262_147;
pub const DOWNLOAD_REQUEST: u8 = b'd';
pub const ECHO_REQUEST: u8 = b'e';

static PATTERN: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut pattern = vec![0; PATTERN_PERIOD];
    generate_bytes("pattern").fill(&mut pattern);
    pattern.extend_from_within(..CHUNK_BYTES);
    pattern
});

pub trait Connection: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Connection for T {}

/// Ends with an error when the client leaves.
pub async fn serve_connection(mut connection: impl Connection) -> io::Result<()> {
    let is_download = connection.read_u8().await? == DOWNLOAD_REQUEST;
    let (mut offset, mut message) = (0, [0; MESSAGE_BYTES]);
    loop {
        if is_download {
            offset += connection
                .write(&PATTERN[offset % PATTERN_PERIOD..][..CHUNK_BYTES])
                .await?;
        } else {
            connection.read_exact(&mut message).await?;
            connection.write_all(&message).await?;
        }
    }
}

pub async fn measure_download(
    mut connection: impl Connection,
    duration: Duration,
) -> io::Result<usize> {
    let (start_time, mut offset, mut buffer) = (Instant::now(), 0, vec![0; CHUNK_BYTES]);
    while start_time.elapsed() < duration {
        let length = connection.read(&mut buffer).await?;
        let expected = &PATTERN[offset % PATTERN_PERIOD..][..length];
        assert!(
            length > 0 && buffer[..length] == *expected,
            "wrong data at offset {offset}"
        );
        offset += length;
    }
    Ok(offset)
}

pub async fn measure_round_trips(
    mut connection: impl Connection,
    duration: Duration,
    think_time: Duration,
) -> io::Result<Vec<Duration>> {
    let (start_time, mut latencies, mut response) =
        (Instant::now(), Vec::new(), [0; MESSAGE_BYTES]);
    while latencies.is_empty() || start_time.elapsed() < duration {
        let request = &PATTERN[latencies.len() % PATTERN_PERIOD..][..MESSAGE_BYTES];
        let send_time = Instant::now();
        connection.write_all(request).await?;
        connection.read_exact(&mut response).await?;
        latencies.push(send_time.elapsed());
        assert_eq!(response, request);
        if !think_time.is_zero() {
            std::thread::sleep(think_time.mul_f64(-(1.0 - rand::random::<f64>()).ln()));
        }
    }
    Ok(latencies)
}
