//! The accepting half of the proxy pair.

use std::io;
use std::pin::pin;
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::timeout;

use super::connections::{ConnectionError, Connections, describe_error};
use super::protocol_header::{ProxySource, encode_proxy_header};
use super::relay::{prepare_socket, relay_connection};
use crate::offer::Offer;
use crate::{Endpoint, HostAddress, Listener, Stream};

/// Long enough for the kernel to repeat a SYN three times when the server's backlog is full.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long an answered SYN, whose source may be forged, holds a connection to the server or a drain.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);

/// Carries each connection of a [`Listener`] to a local TCP server. A SYN is answered only after
/// the server has accepted its connection. Otherwise the gateway tries another backend.
#[derive(Debug)]
pub struct ServeProxy {
    /// The endpoint of `listener`.
    pub endpoint: Endpoint,
    /// Its weight is set by the proxy. Create it with 0.
    pub listener: Listener,
    /// The TCP server.
    pub server: HostAddress,
    /// Starts each connection with a PROXY protocol v2 header that has this source address.
    pub proxy_protocol: Option<ProxySource>,
    /// The weight and the health, from [`OfferSource::spawn`](crate::offer::OfferSource::spawn).
    pub offer: watch::Receiver<Offer>,
    /// How long connections may continue after the shutdown request.
    pub drain_timeout: Duration,
}

impl ServeProxy {
    /// Runs until `shutdown` completes, then drains and closes the endpoint. It fails if the
    /// endpoint stops first.
    pub async fn run(mut self, shutdown: impl Future<Output = ()>) -> io::Result<()> {
        self.listener.defer_handshakes();
        let mut connections = Connections::default();
        let (is_draining, _) = watch::channel(false);
        let mut shutdown = pin!(shutdown);
        self.offer.mark_changed();
        loop {
            tokio::select! {
                stream = self.listener.accept() => self.spawn_connection(&mut connections, stream?, &is_draining),
                Ok(()) = self.offer.changed() => {
                    let offer = *self.offer.borrow();
                    self.listener.set_healthy(offer.is_healthy);
                    self.listener.set_weight(offer.weight);
                }
                () = &mut shutdown => break,
            }
        }
        is_draining.send_replace(true);
        drop(self.listener);
        connections.drain(&self.endpoint, self.drain_timeout).await;
        Ok(())
    }

    fn spawn_connection(
        &self,
        connections: &mut Connections,
        mut stream: Stream,
        is_draining: &watch::Sender<bool>,
    ) {
        stream.set_reset_on_drop(true);
        let client = stream.client_address();
        connections.spawn(
            client,
            carry_connection(
                stream,
                self.server.clone(),
                self.proxy_protocol,
                is_draining.subscribe(),
            ),
        );
    }
}

async fn carry_connection(
    stream: Stream,
    server: HostAddress,
    proxy_protocol: Option<ProxySource>,
    mut is_draining: watch::Receiver<bool>,
) -> Result<(), ConnectionError> {
    let mut socket = connect_server(&server).await?;
    if let Ok(result) = timeout(HANDSHAKE_TIMEOUT, stream.admit()).await {
        result.map_err(describe_error("completing the handshake"))?;
    } else {
        drop(socket);
        tokio::select! {
            biased;
            result = stream.admit() => if result.is_err() { return Ok(()) },
            _ = is_draining.wait_for(|is_draining| *is_draining) => return Ok(()),
        }
        socket = connect_server(&server).await?;
    }
    if let Some(source) = proxy_protocol {
        (socket
            .write_all(&encode_proxy_header(&stream, source))
            .await)
            .map_err(describe_error("sending the PROXY header"))?;
    }
    relay_connection(socket, stream).await
}

async fn connect_server(server: &HostAddress) -> Result<TcpStream, ConnectionError> {
    let socket = (server.connect_tcp(CONNECT_TIMEOUT).await)
        .map_err(describe_error("connecting to the local server"))?;
    prepare_socket(&socket)?;
    Ok(socket)
}
