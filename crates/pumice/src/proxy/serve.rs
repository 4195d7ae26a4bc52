//! The accepting half of the proxy pair.

use std::collections::VecDeque;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pumice_io::get_receive_queue_length;
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;

use super::connections::{ConnectionError, Connections, describe_error};
use super::protocol_header::{ProxySource, encode_proxy_header};
use super::relay::{prepare_socket, relay_connection};
use crate::offer::Offer;
use crate::{Endpoint, HostAddress, Listener, Stream};

/// Long enough for the kernel to repeat a SYN three times when the server's backlog is full.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A handshake is overdue if its final ACK takes longer.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// The most connections to the server that overdue handshakes with a possibly forged source hold.
const MAX_OVERDUE_COUNT: usize = 32;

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
        let overdue = OverdueHandshakes::default();
        let mut shutdown = pin!(shutdown);
        self.offer.mark_changed();
        loop {
            tokio::select! {
                stream = self.listener.accept() => self.spawn_connection(&mut connections, stream?, &overdue),
                Ok(()) = self.offer.changed() => {
                    let offer = *self.offer.borrow();
                    self.listener.set_healthy(offer.is_healthy);
                    self.listener.set_weight(offer.weight);
                }
                () = &mut shutdown => break,
            }
        }
        drop(self.listener);
        connections.drain(&self.endpoint, self.drain_timeout).await
    }

    fn spawn_connection(
        &self,
        connections: &mut Connections,
        mut stream: Stream,
        overdue: &OverdueHandshakes,
    ) {
        stream.set_reset_on_drop(true);
        let client = stream.client_address();
        connections.spawn(
            client,
            carry_connection(
                stream,
                self.server.clone(),
                self.proxy_protocol,
                overdue.clone(),
            ),
        );
    }
}

/// The overdue handshakes of unvalidated openers that keep their connection to the server, oldest first.
#[derive(Clone, Default)]
struct OverdueHandshakes(Arc<Mutex<VecDeque<oneshot::Sender<()>>>>);

impl OverdueHandshakes {
    /// Adds a handshake, and returns once [`MAX_OVERDUE_COUNT`] later ones have displaced it.
    async fn wait_for_eviction(&self) {
        let (sender, receiver) = oneshot::channel();
        {
            let mut senders = self.0.lock();
            senders.retain(|sender| !sender.is_closed());
            if senders.len() == MAX_OVERDUE_COUNT {
                senders.pop_front();
            }
            senders.push_back(sender);
        }
        let _ = receiver.await;
    }
}

async fn carry_connection(
    stream: Stream,
    server: HostAddress,
    proxy_protocol: Option<ProxySource>,
    overdue: OverdueHandshakes,
) -> Result<(), ConnectionError> {
    let mut socket = connect_server(&server).await?;
    if let Ok(result) = timeout(HANDSHAKE_TIMEOUT, stream.admit()).await {
        result.map_err(describe_error("completing the handshake"))?;
    } else {
        let completion = complete_overdue_handshake(&stream, socket, &server, overdue);
        let Some(current_socket) = Box::pin(completion).await? else {
            return Ok(());
        };
        socket = current_socket;
    }
    let header = proxy_protocol.map_or(Vec::new(), |source| encode_proxy_header(&stream, source));
    relay_connection(socket, stream, header).await
}

/// Waits for the final ACK of an opener that may be established. Returns the connection to `server`,
/// which replaces `socket` if that has ended unused, or `None` if the handshake has failed.
async fn complete_overdue_handshake(
    stream: &Stream,
    socket: TcpStream,
    server: &HostAddress,
    overdue: OverdueHandshakes,
) -> Result<Option<TcpStream>, ConnectionError> {
    let socket = tokio::select! {
        biased;
        _ = stream.admit() => Some(socket),
        () = overdue.wait_for_eviction(), if stream.is_handshake_unvalidated() => {
            drop(socket);
            None
        }
    };
    if stream.admit().await.is_err() {
        return Ok(None);
    }
    Ok(Some(match socket {
        None => connect_server(server).await?,
        Some(socket) if has_ended_unused(&socket).await => {
            connect_server(server).await.unwrap_or(socket)
        }
        Some(socket) => socket,
    }))
}

/// Whether the server has closed or reset `socket` without sending anything, as after an idle timeout.
async fn has_ended_unused(socket: &TcpStream) -> bool {
    let readiness = timeout(Duration::ZERO, socket.ready(Interest::READABLE)).await;
    matches!(readiness, Ok(Ok(readiness)) if readiness.is_read_closed())
        && get_receive_queue_length(socket).is_ok_and(|length| length == 0)
}

async fn connect_server(server: &HostAddress) -> Result<TcpStream, ConnectionError> {
    let socket = (server.connect_tcp(CONNECT_TIMEOUT).await)
        .map_err(describe_error("connecting to the local server"))?;
    prepare_socket(&socket)?;
    Ok(socket)
}
