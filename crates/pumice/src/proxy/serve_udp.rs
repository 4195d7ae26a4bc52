//! Carries a UDP service's datagrams to a local server.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pumice_io::tun::read_ephemeral_ports;
use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::Instant;

use super::connections::Connections;
use super::reservation_file::ReservationFile;
use super::source_addresses::{REUSE_DELAY, SourceAddresses};
use crate::offer::{Offer, ResetPolicy};
use crate::{DatagramSocket, Endpoint};

/// Each takes one of Linux's 28,232 ephemeral ports, and the host needs some too.
const MAX_SESSION_COUNT: usize = 20_000;
/// How often a session asks whether its flow has ended. It exceeds the 5 s of a flow without affinity.
const SESSION_CHECK_INTERVAL: Duration = Duration::from_secs(6);
/// A session with a more recent datagram is not evicted, so that new clients cannot displace each other's requests.
const MIN_EVICTION_IDLE_TIME: Duration = Duration::from_secs(5);
/// Sessions with fewer replies are evicted first. A server that has sent several may be notifying a subscriber.
const MAX_REPLY_COUNT: usize = 2;
const DRAIN_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_DATAGRAM_LENGTH: usize = 1 << 16;

thread_local! {
    /// Sessions share it, so that an idle one takes little memory.
    static REPLY_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; MAX_DATAGRAM_LENGTH]);
}

/// Carries the datagrams of a [`DatagramSocket`] to a local UDP server, from one socket for each client address.
///
/// No other client gets a socket's address within 30 s of its last datagram. While none is free, the datagrams of
/// new clients are dropped. A file in `$RUNTIME_DIRECTORY`, or else in `/dev/shm`, extends that to the addresses of
/// former processes.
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
    pub async fn run(self, shutdown: impl Future<Output = ()>) -> io::Result<()> {
        self.run_with_policy(ResetPolicy::default(), shutdown).await
    }

    /// Like [`Self::run`], and ends all flows as [`ResetPolicy::resets_when_unhealthy`] says.
    pub async fn run_with_policy(
        mut self,
        policy: ResetPolicy,
        shutdown: impl Future<Output = ()>,
    ) -> io::Result<()> {
        let socket = Arc::new(self.socket);
        let ports = (read_ephemeral_ports().into_iter()).flat_map(|(first, last)| first..=last);
        let mut sessions = Sessions::new(socket.clone(), self.server, ports, MAX_SESSION_COUNT);
        let path = ReservationFile::compute_path(self.server);
        match ReservationFile::open(&path) {
            Ok(file) => sessions.sources.set_file(file),
            Err(error) => {
                tracing::warn!(path = %path.display(), %error, "cannot save the source ports, so a restart can give late replies to other clients; set RUNTIME_DIRECTORY to a writable directory")
            }
        }
        let (mut shutdown, mut buffer) = (pin!(shutdown), vec![0; MAX_DATAGRAM_LENGTH]);
        let mut drain_timer = tokio::time::interval(DRAIN_CHECK_INTERVAL);
        let (mut drain_deadline, mut current_offer) = (None, None);
        loop {
            let mut offer = *self.offer.borrow();
            offer.weight *= u16::from(drain_deadline.is_none() && sessions.has_room());
            let old_offer = current_offer.replace(offer);
            if old_offer != Some(offer) {
                socket.set_healthy(offer.is_healthy);
                socket.set_weight(offer.weight);
                let has_failed = !offer.is_healthy && old_offer.is_none_or(|old| old.is_healthy);
                if has_failed && policy.resets_when_unhealthy {
                    socket.end_flows();
                }
            }
            tokio::select! {
                result = socket.recv_from(&mut buffer) => {
                    let (length, client) = result?;
                    sessions.forward_datagram(Instant::now(), client, &buffer[..length]);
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
    activity: Mutex<Activity>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Activity {
    /// At most [`MAX_REPLY_COUNT`].
    reply_count: usize,
    /// The time of the latest datagram in either direction.
    used_at: Instant,
}

struct Session {
    upstream: Arc<Upstream>,
    source: SocketAddr,
    task: AbortHandle,
    /// What orders it in [`Sessions::new_clients`], if it is there. Its actual activity may be later.
    queued_activity: Option<Activity>,
}

struct Sessions {
    socket: Arc<DatagramSocket>,
    server: SocketAddr,
    capacity: usize,
    sessions: HashMap<SocketAddr, Session>,
    sources: SourceAddresses,
    /// Those that have sent nothing since the server's first reply, indexed by the number of replies, the least
    /// recently used first. Anybody can forge them.
    new_clients: [BTreeSet<(Instant, SocketAddr)>; MAX_REPLY_COUNT + 1],
    failure_count: u64,
    /// Each returns its client once the flow has ended.
    tasks: JoinSet<SocketAddr>,
}

impl Sessions {
    fn new(
        socket: Arc<DatagramSocket>,
        server: SocketAddr,
        ports: impl IntoIterator<Item = u16>,
        capacity: usize,
    ) -> Self {
        Self {
            socket,
            server,
            capacity,
            sessions: HashMap::new(),
            sources: SourceAddresses::new(server, ports),
            new_clients: Default::default(),
            failure_count: 0,
            tasks: JoinSet::new(),
        }
    }

    fn has_room(&self) -> bool {
        let new_count: usize = self.new_clients.iter().map(BTreeSet::len).sum();
        self.sessions.len() - new_count < self.capacity
    }

    fn forward_datagram(&mut self, now: Instant, client: SocketAddr, payload: &[u8]) {
        if !self.sessions.contains_key(&client)
            && let Err(error) = self.open_session(now, client)
        {
            self.failure_count += 1;
            if self.failure_count.is_power_of_two() {
                tracing::warn!(%client, %error, count = self.failure_count, "cannot open a socket to the local server");
            }
        }
        let Some(Session { upstream, .. }) = self.sessions.get(&client) else {
            return;
        };
        // Tokio would not try a new socket before its first event. A full buffer drops the datagram.
        if let Err(error) = SockRef::from(&upstream.socket).send(payload) {
            report_error(&self.socket, client, &error);
        }
        let mut activity = upstream.activity.lock();
        activity.used_at = now;
        if activity.reply_count > 0 {
            drop(activity);
            self.set_queued_activity(client, None);
        }
    }

    fn open_session(&mut self, now: Instant, client: SocketAddr) -> io::Result<()> {
        if self.sessions.len() >= self.capacity
            && !self.evict_new_client(now, MIN_EVICTION_IDLE_TIME)
        {
            return Err(io::Error::other(format!(
                "{} flows are established or active",
                self.capacity
            )));
        }
        let server = self.server;
        let result = (self.sources).bind_address(now, client, |own| connect_socket(own, server));
        // An aborted task frees its descriptor for the next client, and its port only after the delay.
        let (source, socket) = result.inspect_err(|error| {
            let min_idle_time = match error.kind() {
                ErrorKind::AddrInUse => REUSE_DELAY,
                _ => MIN_EVICTION_IDLE_TIME,
            };
            self.evict_new_client(now, min_idle_time);
        })?;
        let activity = Activity {
            reply_count: 0,
            used_at: now,
        };
        let upstream = Arc::new(Upstream {
            socket,
            activity: Mutex::new(activity),
        });
        let task = (self.tasks).spawn(return_replies(
            upstream.clone(),
            self.socket.clone(),
            client,
        ));
        let session = Session {
            upstream,
            source,
            task,
            queued_activity: None,
        };
        self.sessions.insert(client, session);
        self.set_queued_activity(client, Some(activity));
        Ok(())
    }

    fn set_queued_activity(&mut self, client: SocketAddr, activity: Option<Activity>) {
        let Some(session) = self.sessions.get_mut(&client) else {
            return;
        };
        if let Some(old) = std::mem::replace(&mut session.queued_activity, activity) {
            self.new_clients[old.reply_count].remove(&(old.used_at, client));
        }
        if let Some(new) = activity {
            self.new_clients[new.reply_count].insert((new.used_at, client));
        }
    }

    /// Closes the first of [`Self::new_clients`] that has had no datagram for `min_idle_time`, if there is one.
    fn evict_new_client(&mut self, now: Instant, min_idle_time: Duration) -> bool {
        while let Some(&(_, client)) = (self.new_clients.iter().filter_map(BTreeSet::first))
            .find(|&&(used_at, _)| used_at + min_idle_time <= now)
        {
            let session = &self.sessions[&client];
            let activity = Some(*session.upstream.activity.lock());
            if activity == session.queued_activity {
                self.close_session(client);
                return true;
            }
            self.set_queued_activity(client, activity);
        }
        false
    }

    fn close_session(&mut self, client: SocketAddr) {
        self.set_queued_activity(client, None);
        if let Some(session) = self.sessions.remove(&client) {
            session.task.abort();
            let used_at = session.upstream.activity.lock().used_at;
            (self.sources).release_address(session.source, client, used_at);
        }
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
            self.close_session(client);
        }
    }
}

impl Drop for Sessions {
    /// Starts each address's reuse delay, which a successor would otherwise start whenever it first tries the address.
    fn drop(&mut self) {
        for client in Vec::from_iter(self.sessions.keys().copied()) {
            self.close_session(client);
        }
    }
}

fn connect_socket(source: SocketAddr, server: SocketAddr) -> io::Result<UdpSocket> {
    let socket = std::net::UdpSocket::bind(source)?;
    socket.connect(server)?;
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
        let mut activity = upstream.activity.lock();
        activity.reply_count = MAX_REPLY_COUNT.min(activity.reply_count + 1);
        activity.used_at = Instant::now();
        drop(activity);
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

    fn create_client(port: u16) -> SocketAddr {
        ([192, 0, 2, 1], port).into()
    }

    async fn create_sessions(capacity: usize) -> (Sessions, UdpSocket) {
        let server = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let (socket, address) = (Arc::new(create_socket()), server.local_addr().unwrap());
        let ports = (read_ephemeral_ports().into_iter()).flat_map(|(first, last)| first..=last);
        (Sessions::new(socket, address, ports, capacity), server)
    }

    /// Sends a datagram from `server` to the session of the client with `port`, and waits until that has read it.
    async fn send_reply(sessions: &Sessions, server: &UdpSocket, port: u16) {
        let session = &sessions.sessions[&create_client(port)];
        let old_activity = *session.upstream.activity.lock();
        server.send_to(b"reply", session.source).await.unwrap();
        while *session.upstream.activity.lock() == old_activity {
            tokio::task::yield_now().await;
        }
    }

    fn list_ports(sessions: &Sessions) -> Vec<u16> {
        Vec::from_iter(BTreeSet::from_iter(
            sessions.sessions.keys().map(SocketAddr::port),
        ))
    }

    #[tokio::test]
    async fn flood_evicts_only_new_clients() {
        let ((mut sessions, server), mut now) = (create_sessions(2).await, Instant::now());
        for (port, expected_ports) in [(1, [1, 109]), (2, [1, 2])] {
            assert!(sessions.has_room());
            now += MIN_EVICTION_IDLE_TIME;
            sessions.forward_datagram(now, create_client(port), b"request");
            send_reply(&sessions, &server, port).await;
            for port in [port].into_iter().chain(100..110) {
                now += MIN_EVICTION_IDLE_TIME;
                sessions.forward_datagram(now, create_client(port), b"request");
            }
            assert_eq!(list_ports(&sessions), expected_ports);
        }
        assert!(!sessions.has_room() && sessions.failure_count == 10);
    }

    #[tokio::test]
    async fn eviction_takes_idle_sessions_by_their_reply_count_and_then_by_their_latest_datagram() {
        let (mut sessions, server) = create_sessions(5).await;
        for port in 1..=5 {
            sessions.forward_datagram(Instant::now(), create_client(port), b"request");
        }
        for port in [1, 1, 2, 2, 1, 4, 3] {
            send_reply(&sessions, &server, port).await;
        }
        let now = Instant::now() + MIN_EVICTION_IDLE_TIME;
        for evicted_port in [5, 4, 3, 2, 1] {
            let mut expected_ports = list_ports(&sessions);
            expected_ports.retain(|&port| port != evicted_port);
            sessions.forward_datagram(now, create_client(110 - evicted_port), b"request");
            expected_ports.push(110 - evicted_port);
            assert_eq!(list_ports(&sessions), expected_ports);
        }
        sessions.forward_datagram(now, create_client(200), b"request");
        assert_eq!(list_ports(&sessions), [105, 106, 107, 108, 109]);
    }

    #[tokio::test]
    async fn stopped_proxy_reserves_its_ports_only_for_the_reuse_delay() {
        let directory = tempfile::tempdir().unwrap();
        let open_file = || ReservationFile::open(&directory.path().join("ports")).unwrap();
        let (mut sessions, _server) = create_sessions(1).await;
        sessions.sources.set_file(open_file());
        let now = Instant::now();
        sessions.forward_datagram(now, create_client(1), b"request");
        let slot = (0, sessions.sessions[&create_client(1)].source.port());
        drop(sessions);
        let end = open_file().read_end(slot, now + 2 * REUSE_DELAY).unwrap();
        assert!(end > now + REUSE_DELAY / 2 && end <= now + REUSE_DELAY);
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
