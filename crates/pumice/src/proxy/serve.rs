//! The accepting half of the proxy pair.

use std::io;
use std::pin::pin;
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::connections::{ConnectionError, Connections, describe_error};
use super::protocol_header::{ProxySource, encode_proxy_header};
use super::relay::{prepare_socket, relay_connection};
use crate::{Endpoint, HostAddress, Listener, Stream};

/// Long enough for the kernel to repeat a SYN three times when the server's backlog is full.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a drain waits for handshakes that were answered before the weight became 0.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const HANDSHAKE_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Carries each connection of a [`Listener`] to a local TCP server.
#[derive(Debug)]
pub struct ServeProxy {
    /// The endpoint of `listener`.
    pub endpoint: Endpoint,
    /// Its weight is set by the proxy. Create it with 0 if `health` is present.
    pub listener: Listener,
    /// The weight while the server is healthy.
    pub weight: u16,
    /// The TCP server.
    pub server: HostAddress,
    /// Starts each connection with a PROXY protocol v2 header that has this source address.
    pub proxy_protocol: Option<ProxySource>,
    /// Whether the server is healthy, from [`HealthCheck::spawn`](crate::health::HealthCheck::spawn).
    pub health: Option<watch::Receiver<bool>>,
    /// How long connections may continue after the shutdown request.
    pub drain_timeout: Duration,
}

impl ServeProxy {
    /// Runs until `shutdown` completes, then drains and closes the endpoint. It fails if the
    /// endpoint stops first.
    pub async fn run(mut self, shutdown: impl Future<Output = ()>) -> io::Result<()> {
        let mut connections = Connections::default();
        let mut health = self.health.take().unwrap_or_else(|| watch::channel(true).1);
        let mut shutdown = pin!(shutdown);
        let mut is_health_changed = true;
        loop {
            if std::mem::take(&mut is_health_changed) {
                let is_healthy = *health.borrow_and_update();
                self.listener
                    .set_weight(if is_healthy { self.weight } else { 0 });
            }
            tokio::select! {
                stream = self.listener.accept() => self.spawn_connection(&mut connections, stream?),
                Ok(()) = health.changed() => is_health_changed = true,
                () = &mut shutdown => break,
            }
        }
        self.listener.set_weight(0);
        let deadline = Instant::now() + HANDSHAKE_TIMEOUT.min(self.drain_timeout);
        while (self.endpoint.get_status().handshake_count > 0 && Instant::now() < deadline)
            || self.listener.get_backlog_length() > 0
        {
            if let Ok(stream) = timeout(HANDSHAKE_POLL_INTERVAL, self.listener.accept()).await {
                self.spawn_connection(&mut connections, stream?);
            }
        }
        drop(self.listener);
        connections.drain(&self.endpoint, self.drain_timeout).await;
        Ok(())
    }

    fn spawn_connection(&self, connections: &mut Connections, mut stream: Stream) {
        stream.set_reset_on_drop(true);
        let client = stream.client_address();
        connections.spawn(
            client,
            carry_connection(stream, self.server.clone(), self.proxy_protocol),
        );
    }
}

async fn carry_connection(
    stream: Stream,
    server: HostAddress,
    proxy_protocol: Option<ProxySource>,
) -> Result<(), ConnectionError> {
    let mut socket = (server.connect_tcp(CONNECT_TIMEOUT).await)
        .map_err(describe_error("connecting to the local server"))?;
    prepare_socket(&socket)?;
    if let Some(source) = proxy_protocol {
        (socket
            .write_all(&encode_proxy_header(&stream, source))
            .await)
            .map_err(describe_error("sending the PROXY header"))?;
    }
    relay_connection(socket, stream).await
}
