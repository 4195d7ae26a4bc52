//! Carries a UDP service's datagrams to a local server.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::Instant;

use super::connections::Connections;
use crate::offer::Offer;
use crate::{DatagramSocket, Endpoint};

/// Each takes one of Linux's 28,232 ephemeral ports, and the host needs some too.
const MAX_SESSION_COUNT: usize = 20_000;
/// How often a session asks whether its flow has ended. It exceeds the 5 s of a flow without affinity.
const SESSION_CHECK_INTERVAL: Duration = Duration::from_secs(6);
const DRAIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_DATAGRAM_LENGTH: usize = 1 << 16;

thread_local! {
    /// Sessions share it, so that an idle one takes little memory.
    static REPLY_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; MAX_DATAGRAM_LENGTH]);
}

/// Carries the datagrams of a [`DatagramSocket`] to a local UDP server, from one socket for each client address.
#[derive(Debug)]
pub struct UdpServeProxy {
    /// The endpoint of `socket`.
    pub endpoint: Endpoint,
    /// A service's socket. Its weight is set by the proxy. Create it with 0.
    pub socket: DatagramSocket,
    /// The UDP server.
    pub server: SocketAddr,
    /// The weight and the health, from [`OfferSource::spawn`](crate::offer::OfferSource::spawn).
    pub offer: watch::Receiver<Offer>,
    /// How long flows may continue after the shutdown request.
    pub drain_timeout: Duration,
}

impl UdpServeProxy {
    /// Runs until `shutdown` completes, then drains and closes the endpoint. It fails if the endpoint stops first.
    pub async fn run(mut self, shutdown: impl Future<Output = ()>) -> io::Result<()> {
        let socket = Arc::new(self.socket);
        let mut sessions = Sessions::new(socket.clone(), self.server, MAX_SESSION_COUNT);
        let (mut shutdown, mut buffer) = (pin!(shutdown), vec![0; MAX_DATAGRAM_LENGTH]);
        let mut drain_timer = tokio::time::interval(DRAIN_CHECK_INTERVAL);
        let (mut drain_deadline, mut current_offer) = (None, None);
        loop {
            let mut offer = *self.offer.borrow();
            offer.weight *= u16::from(drain_deadline.is_none() && sessions.has_room());
            if current_offer.replace(offer) != Some(offer) {
                socket.set_healthy(offer.is_healthy);
                socket.set_weight(offer.weight);
            }
            tokio::select! {
                result = socket.recv_from(&mut buffer) => {
                    let (length, client) = result?;
                    sessions.forward_datagram(client, &buffer[..length]);
                }
                Some(result) = sessions.tasks.join_next_with_id() => {
                    if let Ok((task_id, client)) = result {
                        sessions.handle_task_end(task_id, client);
                    }
                }
                Ok(()) = self.offer.changed() => {}
                () = &mut shutdown, if drain_deadline.is_none() => {
                    tracing::info!(flow_count = sessions.sessions.len(), timeout = ?self.drain_timeout, "draining UDP flows");
                    drain_deadline = Some(Instant::now() + self.drain_timeout);
                    drain_timer.reset();
                }
                time = drain_timer.tick(), if drain_deadline.is_some() => {
                    if drain_deadline <= Some(time) || !self.endpoint.has_udp_clients() {
                        break;
                    }
                }
            }
        }
        drop(sessions);
        Connections::default()
            .drain(&self.endpoint, Duration::ZERO)
            .await
    }
}

/// What a session shares with the task that returns its replies.
struct Upstream {
    socket: UdpSocket,
    is_answered: AtomicBool,
}

struct Session {
    upstream: Arc<Upstream>,
    task: AbortHandle,
    /// Its key in [`Sessions::new_clients`].
    number: u64,
}

struct Sessions {
    socket: Arc<DatagramSocket>,
    server: SocketAddr,
    capacity: usize,
    sessions: HashMap<SocketAddr, Session>,
    /// Those that have sent nothing since the server's first reply, the oldest first. Anybody can forge them.
    new_clients: BTreeMap<u64, SocketAddr>,
    opened_count: u64,
    failure_count: u64,
    /// Each returns its client once the flow has ended.
    tasks: JoinSet<SocketAddr>,
}

impl Sessions {
    fn new(socket: Arc<DatagramSocket>, server: SocketAddr, capacity: usize) -> Self {
        Self {
            socket,
            server,
            capacity,
            sessions: HashMap::new(),
            new_clients: BTreeMap::new(),
            opened_count: 0,
            failure_count: 0,
            tasks: JoinSet::new(),
        }
    }

    fn has_room(&self) -> bool {
        self.sessions.len() - self.new_clients.len() < self.capacity
    }

    fn forward_datagram(&mut self, client: SocketAddr, payload: &[u8]) {
        if !self.sessions.contains_key(&client)
            && let Err(error) = self.open_session(client)
        {
            self.failure_count += 1;
            if self.failure_count.is_power_of_two() {
                tracing::warn!(%client, %error, count = self.failure_count, "cannot open a socket to the local server");
            }
        }
        let Some(Session {
            upstream, number, ..
        }) = self.sessions.get(&client)
        else {
            return;
        };
        if upstream.is_answered.load(Relaxed) {
            self.new_clients.remove(number);
        }
        // Tokio would not try a new socket before its first event. A full buffer drops the datagram.
        if let Err(error) = SockRef::from(&upstream.socket).send(payload) {
            report_error(&self.socket, client, &error);
        }
    }

    fn open_session(&mut self, client: SocketAddr) -> io::Result<()> {
        if self.sessions.len() >= self.capacity && !self.evict_new_client() {
            return Err(io::Error::other(format!(
                "{} flows are established",
                self.capacity
            )));
        }
        // The host may have fewer ports or descriptors, which an aborted task frees for the next client.
        let socket = connect_socket(self.server).inspect_err(|_| _ = self.evict_new_client())?;
        let upstream = Arc::new(Upstream {
            socket,
            is_answered: AtomicBool::new(false),
        });
        let task = (self.tasks).spawn(return_replies(
            upstream.clone(),
            self.socket.clone(),
            client,
        ));
        self.opened_count += 1;
        let number = self.opened_count;
        self.new_clients.insert(number, client);
        self.sessions.insert(
            client,
            Session {
                upstream,
                task,
                number,
            },
        );
        Ok(())
    }

    fn evict_new_client(&mut self) -> bool {
        let entry = self.new_clients.pop_first();
        let session = entry.and_then(|(_, client)| self.sessions.remove(&client));
        session.inspect(|own| own.task.abort()).is_some()
    }

    fn handle_task_end(&mut self, task_id: tokio::task::Id, client: SocketAddr) {
        let Some(session) = (self.sessions.get_mut(&client)).filter(|own| own.task.id() == task_id)
        else {
            return;
        };
        // The client may have begun another flow since the task's check.
        if self.socket.has_client(client) {
            let replies = return_replies(session.upstream.clone(), self.socket.clone(), client);
            session.task = self.tasks.spawn(replies);
        } else {
            self.new_clients.remove(&session.number);
            self.sessions.remove(&client);
        }
    }
}

fn connect_socket(server: SocketAddr) -> io::Result<UdpSocket> {
    let ip: IpAddr = match server {
        SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
        SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    let socket = std::net::UdpSocket::bind((ip, 0))?;
    socket.connect(server)?;
    // Without a server, the kernel may give this socket the server's own port.
    if socket.local_addr()? == socket.peer_addr()? {
        return Err(ErrorKind::ConnectionRefused.into());
    }
    socket.set_nonblocking(true)?;
    UdpSocket::from_std(socket)
}

/// Passes a refusal by the server's host on to `client`.
fn report_error(socket: &DatagramSocket, client: SocketAddr, error: &io::Error) {
    if error.kind() == ErrorKind::ConnectionRefused {
        // It fails only once the endpoint has stopped.
        let _ = socket.refuse_client(client);
    }
}

/// Sends the server's datagrams to `client` until its flow has ended, and returns `client`.
async fn return_replies(
    upstream: Arc<Upstream>,
    socket: Arc<DatagramSocket>,
    client: SocketAddr,
) -> SocketAddr {
    let mut check_timer = pin!(tokio::time::sleep(SESSION_CHECK_INTERVAL));
    let forward_reply = |buffer: &mut Vec<u8>| {
        let length = upstream.socket.try_recv(buffer)?;
        upstream.is_answered.store(true, Relaxed);
        socket.queue_datagram(&buffer[..length], client)
    };
    let take_error = || {
        Err::<(), _>(
            upstream
                .socket
                .take_error()?
                .unwrap_or(ErrorKind::WouldBlock.into()),
        )
    };
    loop {
        tokio::task::coop::consume_budget().await;
        tokio::select! {
            Ok(readiness) = upstream.socket.ready(Interest::READABLE | Interest::ERROR) => {
                let result = match readiness.is_error() {
                    true => upstream.socket.try_io(Interest::ERROR, take_error),
                    false => REPLY_BUFFER.with_borrow_mut(forward_reply),
                };
                if let Err(error) = result {
                    report_error(&socket, client, &error);
                }
            }
            () = &mut check_timer => match socket.has_client(client) {
                true => check_timer.as_mut().reset(Instant::now() + SESSION_CHECK_INTERVAL),
                false => return client,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use pumice_wire::{Claims, EndpointId};

    use super::*;
    use crate::state::SharedState;

    #[tokio::test]
    async fn flood_evicts_only_new_clients() {
        let server = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let socket = Arc::new(create_socket());
        let mut sessions = Sessions::new(socket, server.local_addr().unwrap(), 2);
        let create_client = |port| SocketAddr::from(([192, 0, 2, 1], port));
        for port in [1, 2] {
            assert!(sessions.has_room());
            sessions.forward_datagram(create_client(port), b"request");
            let (_, source) = server.recv_from(&mut [0; 10]).await.unwrap();
            server.send_to(b"reply", source).await.unwrap();
            while !sessions.sessions[&create_client(port)]
                .upstream
                .is_answered
                .load(Relaxed)
            {
                tokio::task::yield_now().await;
            }
            for port in [port].into_iter().chain(100..110) {
                sessions.forward_datagram(create_client(port), b"request");
            }
            assert_eq!(sessions.sessions.len(), 2);
            assert!(sessions.sessions.contains_key(&create_client(1)));
            while server.try_recv_from(&mut [0; 10]).is_ok() {}
        }
        assert!(!sessions.has_room() && sessions.failure_count == 10);
    }

    /// A socket of an endpoint without a driver.
    fn create_socket() -> DatagramSocket {
        let config = pumice_agent::AgentConfig::default();
        let stack = pumice_agent::Stack::new(
            config,
            Default::default(),
            [0; 32],
            0,
            pumice_io::read_clock(),
        );
        let shared = Arc::new(SharedState {
            state: Arc::new(parking_lot::Mutex::new(crate::state::State::new(stack))),
            close_timeout: Duration::ZERO,
            runtime: tokio::runtime::Handle::current(),
        });
        let claims = Claims {
            endpoint_id: EndpointId(1),
            ipv4: None,
            ipv6: None,
            services: Default::default(),
        };
        DatagramSocket::bind(&shared, &mut shared.state.lock(), Arc::new(claims), None).unwrap()
    }
}
