//! Health checks of the local server behind a backend.

mod last_addresses;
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

use self::last_addresses::LastAddresses;
#[cfg(feature = "https")]
pub use self::tls::TlsClient;
use crate::HostAddress;
use crate::resolver::{connect_address, connect_any, is_local_error};

/// The most bytes of one line of an HTTP response's head.
const MAX_LINE_BYTES: u64 = 64 << 10;
/// The longest delay until a check that this process could not make is repeated.
const LOCAL_ERROR_RETRY_DELAY: Duration = Duration::from_millis(100);

/// What the checks so far say of a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    /// No check has ended, and the server was not known to be healthy.
    Unknown,
    /// It has passed its first check, or `rise_count` consecutive ones.
    Healthy,
    /// It has failed its first check, or its name has never had an address. It is unhealthy, but its connections are not reset yet.
    Suspect,
    /// It has failed `fall_count` consecutive checks.
    Failed,
}

/// A periodic check of one server.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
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
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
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
    /// A hash of the server and the request, without the timing. It is the same in every release, so that a process
    /// can tell its successor which checks pass.
    pub fn compute_id(&self) -> u64 {
        let mut fields = vec![self.address.to_string()];
        if let Some(http_path) = &self.http_path {
            fields.push(http_path.path.clone());
            #[cfg(feature = "https")]
            fields.extend(http_path.tls.as_ref().map(TlsClient::format_arguments));
        }
        let bytes = [fields.join(" ").as_bytes(), b"\0", &self.preamble].concat();
        siphasher::sip::SipHasher24::new().hash(&bytes)
    }

    /// Checks the server on a new task until every receiver is dropped, and publishes each change from
    /// `initial_health` on.
    pub fn spawn(self, initial_health: Health) -> watch::Receiver<Health> {
        let (sender, receiver) = watch::channel(initial_health);
        tokio::spawn(async move {
            let addresses = tokio::sync::Mutex::new(LastAddresses::default());
            let has_address = || addresses.try_lock().is_ok_and(|own| own.has_address());
            tokio::select! {
                () = sender.closed() => {}
                () = self.publish_health(&sender, || self.probe_server(&addresses), has_address) => {}
            }
        });
        receiver
    }

    async fn publish_health<F: Future<Output = io::Result<()>>>(
        &self,
        sender: &watch::Sender<Health>,
        probe_server: impl Fn() -> F,
        has_address: impl Fn() -> bool,
    ) {
        let mut ticks = tokio::time::interval(self.interval.max(Duration::from_millis(1)));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut tracker, mut has_local_error) = (HealthTracker::new(*sender.borrow()), false);
        loop {
            ticks.tick().await;
            let result = tokio::time::timeout(self.timeout, probe_server()).await;
            let result = result.unwrap_or_else(|elapsed| Err(elapsed.into()));
            let local_error = result.as_ref().err().filter(|error| is_local_error(error));
            let had_local_error = std::mem::replace(&mut has_local_error, local_error.is_some());
            if let Some(error) = local_error {
                if !had_local_error {
                    tracing::warn!(server = %self.address, %error, "cannot check the server; keeping its health");
                }
                // At the next tick, the same other checks would have the descriptors again.
                ticks.reset_after(self.interval.min(LOCAL_ERROR_RETRY_DELAY));
                continue;
            }
            let mut health =
                tracker.record_result(result.is_ok(), self.rise_count, self.fall_count);
            // No check has reached the server, which may have the connections of a previous process.
            if health == Health::Failed && !has_address() {
                (health, tracker) = (Health::Suspect, HealthTracker::new(Health::Suspect));
            }
            let old_health = *sender.borrow();
            if health == old_health {
                continue;
            }
            sender.send_replace(health);
            match result {
                Ok(()) => tracing::info!(server = %self.address, "the server is healthy"),
                Err(_) if old_health == Health::Suspect => {}
                Err(error) => {
                    tracing::warn!(server = %self.address, %error, "the server is unhealthy");
                }
            }
        }
    }

    async fn probe_server(&self, addresses: &tokio::sync::Mutex<LastAddresses>) -> io::Result<()> {
        let mut addresses = addresses.lock().await;
        let start_lookup = || self.address.clone().resolve_addresses();
        // Most of the timeout is the server's.
        let addresses = addresses
            .refresh_addresses(start_lookup, self.timeout / 4)
            .await?;
        let mut socket = connect_any(addresses, connect_address).await?;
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

/// The status that a check takes from the complete `response`, for the fuzz target.
#[cfg(feature = "fuzzing")]
pub fn parse_status(mut response: &[u8]) -> io::Result<u16> {
    use std::task::{Context, Poll, Waker};
    let status = std::pin::pin!(read_final_status(&mut response));
    match status.poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(result) => result,
        Poll::Pending => Err(io::ErrorKind::WouldBlock.into()),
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

struct HealthTracker {
    health: Health,
    has_passed: bool,
    /// The consecutive results that equal `has_passed`.
    result_count: u32,
}

impl HealthTracker {
    fn new(health: Health) -> Self {
        Self {
            health,
            has_passed: false,
            result_count: 0,
        }
    }

    /// Returns the new health.
    fn record_result(&mut self, has_passed: bool, rise: NonZeroU32, fall: NonZeroU32) -> Health {
        if std::mem::replace(&mut self.has_passed, has_passed) != has_passed {
            self.result_count = 0;
        }
        self.result_count = self.result_count.saturating_add(1);
        self.health = match (self.health, has_passed) {
            (_, true) if self.result_count >= rise.get() => Health::Healthy,
            (_, false) if self.result_count >= fall.get() => Health::Failed,
            (Health::Unknown, true) => Health::Healthy,
            (Health::Unknown, false) => Health::Suspect,
            (health, _) => health,
        };
        self.health
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn health_changes_only_after_consecutive_results() {
        let (rise, fall) = (2.try_into().unwrap(), 3.try_into().unwrap());
        for (initial_health, results, expected) in [
            (Health::Unknown, "+--+---+-++", "HHHHHHFFFFH"),
            (Health::Unknown, "--+---", "SSSSSF"),
            (Health::Unknown, "-++", "SSH"),
            (Health::Healthy, "---", "HHF"),
        ] {
            let mut tracker = HealthTracker::new(initial_health);
            let initials = String::from_iter(results.chars().map(|result| {
                let health = tracker.record_result(result == '+', rise, fall);
                format!("{health:?}").remove(0)
            }));
            assert_eq!(initials, expected);
        }
    }

    #[tokio::test]
    async fn local_error_is_no_verdict_and_is_retried_before_the_interval() {
        let check = HealthCheck {
            address: std::net::SocketAddr::from(([127, 0, 0, 1], 1)).into(),
            http_path: None,
            preamble: Vec::new(),
            interval: Duration::from_secs(3600),
            timeout: Duration::from_secs(3600),
            rise_count: NonZeroU32::MIN,
            fall_count: NonZeroU32::MIN,
        };
        let ((sender, mut receiver), probe_count) = (watch::channel(Health::Unknown), Cell::new(0));
        let probe_server = async || match probe_count.replace(probe_count.get() + 1) {
            0..3 => Err(io::Error::from_raw_os_error(libc::EMFILE)),
            _ => Ok(()),
        };
        tokio::select! {
            () = check.publish_health(&sender, probe_server, || true) => {}
            result = receiver.changed() => result.unwrap(),
        }
        assert_eq!(*receiver.borrow(), Health::Healthy);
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
