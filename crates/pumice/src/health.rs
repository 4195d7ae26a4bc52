//! Health checks of the local server behind a backend.

#[cfg(feature = "https")]
mod tls;

use std::io;
use std::num::NonZeroU32;
use std::time::Duration;

use tokio::io::{
    AsyncBufRead, AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader,
};
use tokio::sync::watch;
use tokio::time::MissedTickBehavior;

#[cfg(feature = "https")]
pub use self::tls::TlsClient;
use crate::HostAddress;

/// The most bytes of one line of an HTTP response's head.
const MAX_LINE_BYTES: u64 = 64 << 10;

/// A periodic check of one server.
#[derive(Clone, Debug)]
pub struct HealthCheck {
    /// The server's TCP address.
    pub address: HostAddress,
    /// With a path, the server must answer an HTTP `GET` of it with a 2xx or 3xx status. Without,
    /// it must accept a connection.
    pub http_path: Option<HttpPath>,
    /// Bytes sent first on each connection, such as a PROXY protocol header.
    pub preamble: Vec<u8>,
    /// The time between the starts of two checks.
    pub interval: Duration,
    /// A check that takes longer has failed.
    pub timeout: Duration,
    /// The consecutive passes that make an unhealthy server healthy.
    pub rise_count: NonZeroU32,
    /// The consecutive failures that make a healthy server unhealthy.
    pub fall_count: NonZeroU32,
}

/// The target of an HTTP request: `/`, then visible ASCII.
#[derive(Clone, Debug)]
pub struct HttpPath {
    path: String,
    #[cfg(feature = "https")]
    tls: Option<TlsClient>,
}

#[cfg(feature = "https")]
impl HttpPath {
    /// Makes the request one of HTTPS.
    #[must_use]
    pub fn with_tls(self, client: TlsClient) -> Self {
        Self {
            tls: Some(client),
            ..self
        }
    }
}

impl std::str::FromStr for HttpPath {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.starts_with('/') && text.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Ok(Self {
                path: text.to_owned(),
                #[cfg(feature = "https")]
                tls: None,
            });
        }
        Err(format!(
            "expected a path that starts with / and has only visible ASCII, found {text:?}"
        ))
    }
}

impl HealthCheck {
    /// Checks the server on a new task until every receiver is dropped, and publishes whether it
    /// is healthy. The value starts as `false`, and the first check decides alone.
    pub fn spawn(self) -> watch::Receiver<bool> {
        let (sender, receiver) = watch::channel(false);
        tokio::spawn(async move {
            tokio::select! {
                () = sender.closed() => {}
                () = self.publish_health(&sender) => {}
            }
        });
        receiver
    }

    async fn publish_health(&self, sender: &watch::Sender<bool>) {
        let mut ticks = tokio::time::interval(self.interval.max(Duration::from_millis(1)));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut tracker = HealthTracker::default();
        loop {
            ticks.tick().await;
            let result = tokio::time::timeout(self.timeout, self.probe_server()).await;
            let result = result.unwrap_or_else(|elapsed| Err(elapsed.into()));
            if tracker.record_result(result.is_ok(), self.rise_count, self.fall_count) {
                sender.send_replace(result.is_ok());
                match result {
                    Ok(()) => tracing::info!(server = %self.address, "the server is healthy"),
                    Err(error) => {
                        tracing::warn!(server = %self.address, %error, "the server is unhealthy");
                    }
                }
            }
        }
    }

    async fn probe_server(&self) -> io::Result<()> {
        let mut socket = self.address.connect_tcp(self.timeout).await?;
        // A probe ends with a FIN, which servers do not log as an error.
        socket2::SockRef::from(&socket).set_linger(None)?;
        socket.write_all(&self.preamble).await?;
        let Some(target) = &self.http_path else {
            return Ok(());
        };
        #[cfg(feature = "https")]
        if let Some(client) = &target.tls {
            let stream = client.connect_tls(socket).await?;
            return self
                .send_request(stream, &client.format_host(), &target.path)
                .await;
        }
        self.send_request(socket, &self.address.to_string(), &target.path)
            .await
    }

    async fn send_request(
        &self,
        mut socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        host: &str,
        path: &str,
    ) -> io::Result<()> {
        let request = format!("GET {path} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n");
        socket.write_all(request.as_bytes()).await?;
        socket.flush().await?;
        let mut reader = BufReader::new(socket);
        let status = read_final_status(&mut reader).await?;
        // A close before the end of the response would reset the server's connection.
        tokio::spawn(tokio::time::timeout(self.timeout, async move {
            tokio::io::copy_buf(&mut reader, &mut tokio::io::sink()).await?;
            reader.shutdown().await
        }));
        match status {
            200..400 => Ok(()),
            _ => Err(io::Error::other(format!(
                "GET {path} returned status {status}"
            ))),
        }
    }
}

/// Skips interim responses (RFC 9110, 15.2), and reads the status line that follows them.
async fn read_final_status(reader: &mut (impl AsyncBufRead + Unpin)) -> io::Result<u16> {
    let mut is_in_interim_head = false;
    loop {
        let mut line = Vec::new();
        if reader
            .take(MAX_LINE_BYTES)
            .read_until(b'\n', &mut line)
            .await?
            > 0
            && is_in_interim_head
        {
            is_in_interim_head = !line.trim_ascii().is_empty();
            continue;
        }
        let mut response = httparse::Response::new(&mut []);
        response.parse(&line).map_err(io::Error::other)?;
        match response.code {
            Some(100 | 102..200) => is_in_interim_head = true,
            Some(status) => return Ok(status),
            None => return Err(io::Error::other("the HTTP response has no status line")),
        }
    }
}

#[derive(Default)]
struct HealthTracker {
    is_healthy: Option<bool>,
    /// The consecutive results that contradict `is_healthy`.
    mismatch_count: u32,
}

impl HealthTracker {
    /// Returns whether the health has changed to `has_passed`.
    fn record_result(&mut self, has_passed: bool, rise: NonZeroU32, fall: NonZeroU32) -> bool {
        if self.is_healthy == Some(has_passed) {
            self.mismatch_count = 0;
            return false;
        }
        self.mismatch_count += 1;
        let threshold = if has_passed { rise } else { fall };
        let has_changed = self.is_healthy.is_none() || self.mismatch_count >= threshold.get();
        if has_changed {
            (self.is_healthy, self.mismatch_count) = (Some(has_passed), 0);
        }
        has_changed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn health_changes_only_after_consecutive_results() {
        let (rise, fall) = (2.try_into().unwrap(), 3.try_into().unwrap());
        let mut tracker = HealthTracker::default();
        let changes: String = ("+--+---+-++".chars())
            .map(
                |result| match tracker.record_result(result == '+', rise, fall) {
                    true => result,
                    false => ' ',
                },
            )
            .collect();
        assert_eq!(changes, "+     -   +");
    }

    #[tokio::test]
    async fn interim_responses_are_skipped() {
        let interim = "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n";
        let response = format!("{interim}HTTP/1.1 503 Busy\r\n");
        assert_eq!(
            read_final_status(&mut response.as_bytes()).await.unwrap(),
            503
        );
        for length in [0, 5, 50, interim.len()] {
            assert!(
                read_final_status(&mut &response.as_bytes()[..length])
                    .await
                    .is_err()
            );
        }
    }

    #[test]
    fn path_cannot_add_request_lines() {
        for text in ["", "health", "/a b", "/a\r\nHost: b"] {
            assert!(text.parse::<HttpPath>().is_err(), "{text:?}");
        }
    }
}
