//! The accepting half of the proxy pair.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use pumice_io::{
    get_receive_queue_length, get_response_duration, has_failed_at_probe, has_peer_closed,
};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, timeout, timeout_at};

use super::connect_pacer::ConnectPacer;
use super::connections::{ConnectionError, Connections, describe_error};
use super::name_monitor::spawn_name_monitor;
use super::protocol_header::{ProxySource, encode_local_header, encode_proxy_header};
use super::relay::{LOCAL_SIDE, ORPHAN_STALL_TIMEOUT, prepare_socket, relay_connection};
use crate::offer::{Offer, ResetPolicy};
use crate::{Endpoint, HostAddress, Listener, Stream};

/// How long a connection waits for a server whose accept queue is full.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A server that takes longer to accept counts as busy. A gateway waits 2 s for the answer to a SYN.
const BUSY_TIMEOUT: Duration = Duration::from_millis(250);
/// The pause between two attempts to connect an established stream to the server.
const RECONNECT_INTERVAL: Duration = Duration::from_millis(500);
/// A handshake is overdue if its final ACK takes longer.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// Overdue handshakes release their connections to a server that takes longer to respond on a later one.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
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
    pub async fn run(self, shutdown: impl Future<Output = ()>) -> io::Result<()> {
        self.run_with_policy(ResetPolicy::default(), shutdown).await
    }

    /// Like [`Self::run`], and resets connections as `policy` says.
    pub async fn run_with_policy(
        mut self,
        policy: ResetPolicy,
        shutdown: impl Future<Output = ()>,
    ) -> io::Result<()> {
        let (mut period, port) = (None, self.listener.local_addr()?.port());
        let endpoint = self.endpoint.clone();
        let mut schedule_resets = |offer| {
            let new_period = policy.get_period(offer);
            if std::mem::replace(&mut period, new_period) != new_period {
                endpoint.schedule_resets(port, new_period);
            }
        };
        self.listener.defer_handshakes();
        let mut connections = Connections::default();
        let probe_header = (self.proxy_protocol).map_or(Vec::new(), |_| encode_local_header());
        let overdue = Arc::new(OverdueHandshakes::new(self.offer.clone(), probe_header));
        let server = Arc::new(ConnectPacer::new(self.server.clone()));
        let mut shutdown = pin!(shutdown);
        let mut is_resolved = spawn_name_monitor(self.server.clone(), CONNECT_TIMEOUT);
        self.offer.mark_changed();
        loop {
            tokio::select! {
                stream = self.listener.accept() => {
                    self.spawn_connection(&mut connections, stream?, &server, &overdue);
                    continue;
                }
                Ok(()) = self.offer.changed() => {}
                Ok(()) = is_resolved.changed() => {}
                () = &mut shutdown => break,
            }
            let offer = *self.offer.borrow();
            (self.listener).set_healthy(offer.is_healthy && *is_resolved.borrow());
            self.listener.set_weight(offer.weight);
            // The driver may run on another thread, and must accept no connection after the resets.
            schedule_resets(offer);
        }
        drop(self.listener);
        let mut drain = pin!(connections.drain(&self.endpoint, self.drain_timeout));
        loop {
            schedule_resets(Offer {
                weight: 0,
                ..*self.offer.borrow()
            });
            tokio::select! {
                result = &mut drain => return result,
                Ok(()) = self.offer.changed() => {}
            }
        }
    }

    fn spawn_connection(
        &self,
        connections: &mut Connections,
        mut stream: Stream,
        server: &Arc<ConnectPacer>,
        overdue: &Arc<OverdueHandshakes>,
    ) {
        stream.set_reset_on_drop(true);
        let client = stream.client_address();
        connections.spawn(
            client,
            carry_connection(stream, server.clone(), self.proxy_protocol, overdue.clone()),
        );
    }
}

struct ServerConnection {
    socket: TcpStream,
    /// Counts from 1 in the order of the server's accept queue, which is not that of the final ACKs.
    index: u64,
}

/// Decides which overdue handshakes keep their connection to the server.
struct OverdueHandshakes {
    /// Those of unvalidated openers, oldest first.
    unvalidated: Mutex<VecDeque<oneshot::Sender<()>>>,
    /// The number of connections that were made to the server, which is also the index of the latest.
    connection_count: AtomicU64,
    /// The highest index of a connection whose handshake has completed.
    established_index: AtomicU64,
    /// The highest index of a connection on which the server has responded.
    responded_index: AtomicU64,
    /// Notified while a connection attempt to the server has taken longer than [`RESPONSE_TIMEOUT`].
    slow_connect: Notify,
    offer: watch::Receiver<Offer>,
    /// The PROXY header of a connection that carries no client.
    probe_header: Vec<u8>,
}

impl OverdueHandshakes {
    fn new(offer: watch::Receiver<Offer>, probe_header: Vec<u8>) -> Self {
        Self {
            unvalidated: Mutex::default(),
            connection_count: AtomicU64::new(0),
            established_index: AtomicU64::new(0),
            responded_index: AtomicU64::new(0),
            slow_connect: Notify::new(),
            offer,
            probe_header,
        }
    }

    /// Connects to `server`, and notifies `slow_connect` after each [`RESPONSE_TIMEOUT`] of that.
    /// Unused connections may fill the accept queue, so that no later handshake completes.
    async fn connect_server(
        &self,
        server: &ConnectPacer,
    ) -> Result<ServerConnection, ConnectionError> {
        let mut attempt = pin!(connect_server(server));
        let socket = loop {
            match timeout(RESPONSE_TIMEOUT, &mut attempt).await {
                Ok(result) => break result?,
                Err(_) => self.slow_connect.notify_waiters(),
            }
        };
        let index = self.connection_count.fetch_add(1, Relaxed) + 1;
        Ok(ServerConnection { socket, index })
    }

    /// Resets a `connection` whose handshake has not completed. A FIN would look like an empty request.
    fn release_connection(&self, connection: ServerConnection) {
        // The server may have closed it.
        let _ = connection.socket.try_write(&self.probe_header);
    }

    /// Returns once `server` is unhealthy although it listens. Its checks may wait behind unused connections.
    async fn wait_for_failed_check(&self, server: &ConnectPacer) {
        let mut offer = self.offer.clone();
        let is_unhealthy = offer.wait_for(|offer| !offer.is_healthy).await.is_ok();
        if is_unhealthy {
            // A full accept queue causes a timeout.
            let result = timeout(RESPONSE_TIMEOUT, connect_server(server)).await;
            match result {
                Ok(Ok(mut socket)) => {
                    // It ends like a health check, which servers do not log as an error.
                    let _ = socket2::SockRef::from(&socket).set_linger(None);
                    let _ = socket.write_all(&self.probe_header).await;
                    return;
                }
                Ok(Err(_)) => {}
                Err(_) => return,
            }
        }
        std::future::pending().await
    }

    /// Adds a handshake, and returns once [`MAX_OVERDUE_COUNT`] later ones have displaced it.
    async fn wait_for_eviction(&self) {
        let (sender, receiver) = oneshot::channel();
        {
            let mut senders = self.unvalidated.lock();
            senders.retain(|sender| !sender.is_closed());
            if senders.len() == MAX_OVERDUE_COUNT {
                senders.pop_front();
            }
            senders.push_back(sender);
        }
        let _ = receiver.await;
    }

    /// Returns once the server has responded for [`RESPONSE_TIMEOUT`] neither on a connection with an
    /// index above `start_index` nor on any later one. Its workers may all be reading unused connections.
    async fn wait_for_server_stall(&self, start_index: u64) {
        loop {
            let index = self.established_index.load(Relaxed);
            tokio::time::sleep(RESPONSE_TIMEOUT).await;
            if index > start_index.max(self.responded_index.load(Relaxed)) {
                return;
            }
        }
    }
}

async fn carry_connection(
    stream: Stream,
    server: Arc<ConnectPacer>,
    proxy_protocol: Option<ProxySource>,
    overdue: Arc<OverdueHandshakes>,
) -> Result<(), ConnectionError> {
    let start_index = overdue.connection_count.load(Relaxed);
    let mut connection = connect_before_handshake(&stream, &server, &overdue).await?;
    let deadline = Instant::now() + HANDSHAKE_TIMEOUT;
    // After a pause of this process, the final ACK can precede the expired timer.
    if let Ok(result) = timeout_at(deadline, stream.admit()).await
        && Instant::now() < deadline
    {
        if let Err(error) = result {
            overdue.release_connection(connection);
            return Err(describe_error("completing the handshake")(error));
        }
    } else {
        let completion =
            complete_overdue_handshake(&stream, connection, &server, &overdue, start_index);
        let Some(current_connection) = Box::pin(completion).await? else {
            return Ok(());
        };
        connection = current_connection;
    }
    overdue
        .established_index
        .fetch_max(connection.index, Relaxed);
    while proxy_protocol.is_none() && wait_for_lost_handshake(&stream, &connection.socket).await? {
        connection = Box::pin(reconnect_server(&stream, &server, &overdue)).await?;
        overdue
            .established_index
            .fetch_max(connection.index, Relaxed);
    }
    let ServerConnection { socket, index } = connection;
    let record_response = move || {
        overdue.responded_index.fetch_max(index, Relaxed);
    };
    let header = proxy_protocol.map_or(Vec::new(), |source| encode_proxy_header(&stream, source));
    relay_connection(socket, stream, true, header, record_response).await
}

/// Waits until either end has sent something, and returns whether that is a reset of the first keepalive of
/// `socket`. A server that uses SYN cookies keeps no state if its accept queue is full at the final ACK.
async fn wait_for_lost_handshake(
    stream: &Stream,
    socket: &TcpStream,
) -> Result<bool, ConnectionError> {
    tokio::select! {
        biased;
        _ = poll_fn(|context| stream.poll_consume(context, |_, _| 0)) => return Ok(false),
        _ = socket.ready(Interest::READABLE | Interest::ERROR) => {}
    }
    let is_unconfirmed = has_failed_at_probe(socket).unwrap_or(false)
        && get_receive_queue_length(socket).is_ok_and(|length| length == 0)
        && get_response_duration(socket).is_ok_and(|duration| duration < HANDSHAKE_TIMEOUT);
    if !is_unconfirmed {
        return Ok(false);
    }
    match socket.take_error().unwrap_or_else(Some) {
        Some(error) if error.kind() == io::ErrorKind::ConnectionReset => Ok(true),
        Some(error) => Err(describe_error(LOCAL_SIDE)(error)),
        None => Ok(false),
    }
}

/// Connects to `server` for the deferred `stream`. After a timeout, its opener is not refused.
async fn connect_before_handshake(
    stream: &Stream,
    server: &ConnectPacer,
    overdue: &OverdueHandshakes,
) -> Result<ServerConnection, ConnectionError> {
    let mut attempt = pin!(overdue.connect_server(server));
    if let Ok(result) = timeout(BUSY_TIMEOUT, &mut attempt).await {
        return result;
    }
    stream.set_server_busy(true);
    (attempt.await)
        .inspect_err(|error| stream.set_server_busy(error.cause.kind() == io::ErrorKind::TimedOut))
}

/// Waits for the final ACK of an opener that may be established. Returns the connection to `server`,
/// which replaces `connection` if the server has closed that as idle, or `None` if the handshake has failed.
/// `start_index` is the `connection_count` from before `connection` was attempted.
async fn complete_overdue_handshake(
    stream: &Stream,
    connection: ServerConnection,
    server: &ConnectPacer,
    overdue: &OverdueHandshakes,
    start_index: u64,
) -> Result<Option<ServerConnection>, ConnectionError> {
    // What precedes a later close may be the message of an idle timeout, such as HTTP's 408.
    let has_complete_response = has_peer_closed(&connection.socket)
        && get_receive_queue_length(&connection.socket).is_ok_and(|length| length > 0)
        && get_response_duration(&connection.socket)
            .is_ok_and(|duration| duration < HANDSHAKE_TIMEOUT);
    let is_kept = tokio::select! {
        biased;
        result = stream.admit() => result.is_ok(),
        () = overdue.wait_for_eviction(), if stream.is_handshake_unvalidated() => false,
        () = overdue.wait_for_server_stall(start_index), if !has_complete_response => false,
        () = overdue.slow_connect.notified(), if !has_complete_response => false,
        () = overdue.wait_for_failed_check(server), if !has_complete_response => false,
    };
    let connection = if is_kept {
        Some(connection)
    } else {
        overdue.release_connection(connection);
        None
    };
    if stream.admit().await.is_err() {
        return Ok(None);
    }
    Ok(Some(match connection {
        None => reconnect_server(stream, server, overdue).await?,
        Some(connection) if !has_complete_response && has_peer_closed(&connection.socket) => {
            overdue.connect_server(server).await.unwrap_or(connection)
        }
        Some(connection) => connection,
    }))
}

/// Connects to `server` for the established `stream`, which a failure would reset. So it waits for a
/// full accept queue as long as for a stalled reader, and for a restart up to [`CONNECT_TIMEOUT`].
async fn reconnect_server(
    stream: &Stream,
    server: &ConnectPacer,
    overdue: &OverdueHandshakes,
) -> Result<ServerConnection, ConnectionError> {
    let start_time = Instant::now();
    let mut busy_time = start_time;
    loop {
        let error = match overdue.connect_server(server).await {
            Ok(connection) => return Ok(connection),
            Err(error) => error,
        };
        if error.cause.kind() == io::ErrorKind::TimedOut {
            busy_time = Instant::now();
        }
        // A complete stream is delivered although it was reset after its end.
        if stream.has_failed() && !stream.has_received_fin()
            || busy_time.elapsed() >= CONNECT_TIMEOUT
            || start_time.elapsed() >= ORPHAN_STALL_TIMEOUT
        {
            return Err(error);
        }
        tokio::time::sleep(RECONNECT_INTERVAL).await;
    }
}

async fn connect_server(server: &ConnectPacer) -> Result<TcpStream, ConnectionError> {
    let socket = (server.connect_server(CONNECT_TIMEOUT).await)
        .map_err(describe_error("connecting to the local server"))?;
    prepare_socket(&socket)?;
    Ok(socket)
}
