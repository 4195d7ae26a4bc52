//! The opening half of the proxy pair.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::pin::pin;
use std::time::Duration;

use pumice_io::has_received_fin;
use tokio::net::{TcpListener, TcpStream};

use super::connections::{ConnectionError, Connections, describe_error};
use super::relay::{
    LOCAL_SIDE, RESET_STALL_TIMEOUT, prepare_socket, relay_connection, wait_for_error,
};
use crate::{Endpoint, Stream};

/// The pause after `accept` fails, as it does while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Ends the emptying of an accept queue that clients keep refilling.
const MAX_ACCEPT_QUEUE_LENGTH: usize = 1 << 16;
/// A handshake continues until `user_timeout`, which is too long to wait for a first message.
const CONNECT_WARNING_DELAY: Duration = Duration::from_secs(3);

/// Carries each connection of a local TCP listener to one inner address.
#[derive(Debug)]
pub struct ConnectProxy {
    /// Opens the flows.
    pub endpoint: Endpoint,
    /// Where local programs connect.
    pub listener: TcpListener,
    /// A service address or an outside server.
    pub destination: SocketAddr,
    /// How long connections may continue after the shutdown request.
    pub drain_timeout: Duration,
}

impl ConnectProxy {
    /// Sets the options that sockets must inherit from `listener`: urgent bytes may arrive before `accept`, and the
    /// process may be killed right after it, which must reset the connection. [`Self::run`] calls this. Call it before
    /// `listen` too, if clients may connect earlier.
    pub fn prepare_listener(listener: &impl AsFd) -> io::Result<()> {
        let listener = socket2::SockRef::from(listener);
        listener.set_out_of_band_inline(true)?;
        listener.set_linger(Some(Duration::ZERO))
    }

    /// Runs until `shutdown` completes, then drains and closes the endpoint. It fails if the
    /// endpoint stops first.
    pub async fn run(self, shutdown: impl Future<Output = ()>) -> io::Result<()> {
        let (endpoint, destination) = (&self.endpoint, self.destination);
        let is_source_configured = endpoint.get_configured_source(destination.ip())?.is_some();
        Self::prepare_listener(&self.listener)?;
        let mut connections = Connections::default();
        let mut spawn_connection = |socket, client: SocketAddr| {
            let client = SocketAddr::new(client.ip().to_canonical(), client.port());
            let source = (!is_source_configured && client.is_ipv4() == destination.is_ipv4())
                .then_some(client);
            let connection = carry_connection(endpoint.clone(), socket, source, destination);
            connections.spawn(client, connection);
        };
        let (mut shutdown, mut stopped) = (pin!(shutdown), pin!(endpoint.wait_stopped()));
        loop {
            let accepted = tokio::select! {
                accepted = self.listener.accept() => accepted,
                error = &mut stopped => return Err(error),
                () = &mut shutdown => break,
            };
            match accepted {
                Ok((socket, client)) => spawn_connection(socket, client),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a local connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
        for (socket, client) in drain_accept_queue(self.listener) {
            spawn_connection(socket, client);
        }
        connections.drain(endpoint, self.drain_timeout).await
    }
}

/// Closes `listener` and returns its queued connections, whose clients may already have written and closed.
fn drain_accept_queue(listener: TcpListener) -> Vec<(TcpStream, SocketAddr)> {
    let Ok(listener) = listener.into_std() else {
        return Vec::new();
    };
    let accept = || {
        let (socket, client) = listener.accept().ok()?;
        socket.set_nonblocking(true).ok()?;
        Some((TcpStream::from_std(socket).ok()?, client))
    };
    std::iter::from_fn(accept)
        .take(MAX_ACCEPT_QUEUE_LENGTH)
        .collect()
}

async fn carry_connection(
    endpoint: Endpoint,
    socket: TcpStream,
    source: Option<SocketAddr>,
    destination: SocketAddr,
) -> Result<(), ConnectionError> {
    prepare_socket(&socket)?;
    let mut opening = pin!(open_stream(&endpoint, source, destination));
    let opening = async {
        match tokio::time::timeout(CONNECT_WARNING_DELAY, &mut opening).await {
            Ok(stream) => stream,
            Err(_) => {
                tracing::warn!(%destination, "no answer yet; check the gateway addresses");
                opening.await
            }
        }
    };
    // The request of a client that has given up must not reach the server much later.
    let abandonment = async {
        wait_for_error(&socket).await;
        // A client that has closed in order answers a keepalive with a reset once its socket has expired.
        if has_received_fin(&socket, 0).unwrap_or(false) {
            std::future::pending::<()>().await;
        }
        tokio::time::sleep(RESET_STALL_TIMEOUT).await;
    };
    let stream = tokio::select! {
        biased;
        () = abandonment => return Err(describe_error(LOCAL_SIDE)(io::ErrorKind::ConnectionReset.into())),
        stream = opening => stream,
    };
    relay_connection(
        socket,
        stream.map_err(describe_error("connecting through the cluster"))?,
        false,
        Vec::new(),
        || {},
    )
    .await
}

/// Uses the local client's address as the inner source, so that the backend sees it.
async fn open_stream(
    endpoint: &Endpoint,
    source: Option<SocketAddr>,
    destination: SocketAddr,
) -> io::Result<Stream> {
    // The client is established already, so a refusal would reset it.
    let connect = |source| endpoint.connect_with_retries(source, destination);
    let Some(source) = source else {
        return connect(endpoint.select_source(destination)?).await;
    };
    match connect(source).await {
        // The flow that last used the client's port may still linger.
        Err(error) if error.kind() == io::ErrorKind::AddrNotAvailable => {
            connect((source.ip(), 0).into()).await
        }
        result => result,
    }
}
