//! Addresses written as `HOST:PORT`, and their DNS lookups.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use pumice_agent::Agent;
use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::Instant;

/// While a name has no address, as early in a boot, the delay between lookups doubles from this.
const INITIAL_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(4);
/// How long a start waits for names, if it has another address. Its flows may be waiting too.
const START_TIMEOUT: Duration = Duration::from_millis(500);
/// The wait for a silent address before the next one is tried too (RFC 8305, 5).
const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// An IP address or a DNS name, with a port: `192.0.2.1:80`, `[2001:db8::1]:80` or `example.net:80`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct HostAddress(String);

impl HostAddress {
    /// The address, unless this is a name.
    pub fn parse_literal(&self) -> Option<SocketAddr> {
        self.0.parse().ok()
    }

    /// Whether a later lookup may give an address of any kind. `localhost` is always loopback.
    pub(crate) fn is_changeable(&self) -> bool {
        self.parse_literal().is_none() && !self.0.starts_with("localhost:")
    }

    /// The port.
    pub fn get_port(&self) -> u16 {
        let port = self.0.rsplit(':').next().and_then(|port| port.parse().ok());
        port.expect("every constructor requires a port")
    }

    /// The host's addresses, of which there is at least one.
    pub(crate) async fn resolve_addresses(self) -> io::Result<Vec<SocketAddr>> {
        let addresses = Vec::from_iter(lookup_host(&self.0).await?);
        match addresses.is_empty() {
            true => Err(io::Error::other(format!("{self} has no address"))),
            false => Ok(addresses),
        }
    }

    /// Opens a kernel TCP connection to the first of the host's addresses that accepts one, with `connect_address`
    /// for each attempt.
    pub(crate) async fn connect_with<F: ConnectAttempt>(
        &self,
        timeout: Duration,
        connect_address: impl Fn(SocketAddr) -> F,
    ) -> io::Result<TcpStream> {
        let connect =
            async { connect_any(&self.clone().resolve_addresses().await?, connect_address).await };
        tokio::time::timeout(timeout, connect).await?
    }
}

/// An attempt to connect to one address, which may run as a task.
pub(crate) trait ConnectAttempt:
    Future<Output = io::Result<TcpStream>> + Send + 'static
{
}

impl<F: Future<Output = io::Result<TcpStream>> + Send + 'static> ConnectAttempt for F {}

/// Tries `addresses` in order, and returns the first connection, or else a [local error](is_local_error) or the last
/// one. An attempt starts when an earlier one fails, or after [`CONNECTION_ATTEMPT_DELAY`].
pub(crate) async fn connect_any<F: ConnectAttempt>(
    addresses: &[SocketAddr],
    connect_address: impl Fn(SocketAddr) -> F,
) -> io::Result<TcpStream> {
    if let &[address] = addresses {
        return connect_address(address).await;
    }
    let (mut addresses, mut attempts) = (addresses.iter(), JoinSet::new());
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        if let Some(&address) = addresses.next() {
            attempts.spawn(connect_address(address));
        }
        tokio::select! {
            biased;
            attempt = attempts.join_next() => match attempt.transpose()? {
                Some(Ok(socket)) => return Ok(socket),
                Some(Err(_)) if is_local_error(&last_error) => {}
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(CONNECTION_ATTEMPT_DELAY), if addresses.len() > 0 => {}
        }
    }
}

/// Whether this host lacks a resource, which says nothing about the server.
pub(crate) fn is_local_error(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::AddrInUse
        || matches!(
            error.raw_os_error(),
            Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM | libc::ENOBUFS)
        )
}

/// The socket's `SO_LINGER` is 0, so that the server sees a reset if this process is killed.
pub(crate) async fn connect_address(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = start_connect(address)?;
    socket.writable().await?;
    finish_connect(socket)
}

/// Sends a SYN to `address`. [`finish_connect`] must follow.
pub(crate) fn start_connect(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = Socket::new(
        Domain::for_address(address),
        Type::STREAM.nonblocking(),
        None,
    )?;
    // Without this from the start, a second urgent byte discards an unread first one.
    socket.set_out_of_band_inline(true)?;
    socket.set_linger(Some(Duration::ZERO))?;
    // A kernel without the option only finds a port more slowly.
    _ = pumice_io::disable_port_parity(&socket);
    match socket.connect(&address.into()) {
        // Linux has this error both for a lack of ports and for a lack of a source address.
        Err(error) if error.kind() == io::ErrorKind::AddrNotAvailable => {
            Socket::new(Domain::for_address(address), Type::DGRAM, None)?
                .connect(&address.into())?;
            let cause = format!("no ephemeral port is free for a connection to {address}");
            return Err(io::Error::new(io::ErrorKind::AddrInUse, cause));
        }
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => return Err(error),
        _ => {}
    }
    TcpStream::from_std(socket.into())
}

/// Returns the result of the handshake that [`start_connect`] has begun, which must have ended.
pub(crate) fn finish_connect(socket: TcpStream) -> io::Result<TcpStream> {
    // With no listener, the kernel may choose the server's port as the source, and the socket then
    // connects to itself.
    if socket.peer_addr().ok() == Some(socket.local_addr()?) {
        return Err(io::Error::from_raw_os_error(libc::ECONNREFUSED));
    }
    // Tokio's `connect` reads `SO_ERROR`, and so fails if the server has accepted and reset already. That
    // would lose its data, and the connection would be tried again.
    if pumice_io::has_completed_connect(&socket)? {
        return Ok(socket);
    }
    socket.take_error()?.map_or(Ok(socket), Err)
}

impl From<SocketAddr> for HostAddress {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string())
    }
}

impl FromStr for HostAddress {
    type Err = ParseHostAddressError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim().to_ascii_lowercase();
        let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        let is_valid = text.rsplit_once(':').is_some_and(|(host, port)| {
            let is_name = !host.is_empty() && host.bytes().all(is_name_byte);
            matches!(port.parse::<u16>(), Ok(1..))
                && (is_name || text.parse::<SocketAddr>().is_ok())
        });
        if is_valid {
            Ok(Self(text))
        } else {
            Err(ParseHostAddressError(text))
        }
    }
}

impl TryFrom<String> for HostAddress {
    type Error = ParseHostAddressError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<HostAddress> for String {
    fn from(address: HostAddress) -> Self {
        address.0
    }
}

impl fmt::Display for HostAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Text that is not a [`HostAddress`].
#[derive(Debug, thiserror::Error)]
#[error("expected HOST:PORT or [IPV6]:PORT with a port from 1 to 65535, found {0:?}")]
pub struct ParseHostAddressError(String);

/// Resolves the configured gateways, and keeps a host's last addresses while its lookups fail.
pub struct Resolver {
    hosts: Vec<(HostAddress, Vec<SocketAddr>)>,
    interval: Duration,
    trigger: LookupTrigger,
    /// Each yields its index into `hosts`. They run concurrently, so a silent name delays no other.
    lookups: JoinSet<(usize, io::Result<Vec<SocketAddr>>)>,
    /// The indexes of those.
    pending_indexes: BTreeSet<usize>,
}

/// Enables the lookups of a [`Resolver`] whose hosts all have an address.
#[derive(Clone, Default)]
pub struct LookupTrigger(Arc<Notify>);

impl LookupTrigger {
    /// Enables one lookup if [`Agent::may_need_new_seeds`]. Call it after the timers of `agent` have run.
    pub fn request_lookup_if_needed(&self, agent: &Agent) {
        if agent.may_need_new_seeds() {
            self.0.notify_one();
        }
    }
}

impl Resolver {
    pub(crate) fn new(hosts: &[HostAddress], interval: Duration) -> Self {
        let hosts = hosts
            .iter()
            .map(|host| (host.clone(), Vec::from_iter(host.parse_literal())))
            .collect();
        Self {
            hosts,
            interval,
            trigger: LookupTrigger::default(),
            lookups: JoinSet::new(),
            pending_indexes: BTreeSet::new(),
        }
    }

    /// Returns the trigger that [`Self::wait_for_change`] waits for.
    pub fn get_trigger(&self) -> LookupTrigger {
        self.trigger.clone()
    }

    /// The least time between two triggered lookups, or `None` if no host is a DNS name.
    pub fn get_lookup_interval(&self) -> Option<Duration> {
        let has_name = (self.hosts.iter()).any(|(host, _)| host.parse_literal().is_none());
        has_name.then_some(self.interval)
    }

    /// Looks up every host once, and returns all known addresses, sorted.
    pub async fn resolve(&mut self) -> Vec<SocketAddr> {
        self.start_lookups();
        while self.finish_lookup().await.is_some() {}
        self.get_addresses()
    }

    /// Like [`Self::resolve`], but leaves slow lookups to [`Self::wait_for_change`] once it has an
    /// address, or if the caller `has_other_address`.
    pub(crate) async fn resolve_at_start(&mut self, has_other_address: bool) -> Vec<SocketAddr> {
        if tokio::time::timeout(START_TIMEOUT, self.resolve())
            .await
            .is_err()
            && !has_other_address
        {
            while self.get_addresses().is_empty() && self.finish_lookup().await.is_some() {}
        }
        self.get_addresses()
    }

    /// Starts a lookup of each name that has none in progress.
    fn start_lookups(&mut self) {
        for (index, (host, _)) in self.hosts.iter().enumerate() {
            if host.parse_literal().is_none() && self.pending_indexes.insert(index) {
                let name = host.0.clone();
                (self.lookups)
                    .spawn(async move { (index, lookup_host(name).await.map(Vec::from_iter)) });
            }
        }
    }

    /// Stores the result of the next lookup that ends. Returns `None` if there is none.
    async fn finish_lookup(&mut self) -> Option<()> {
        let (index, result) = self.lookups.join_next().await?.ok()?;
        self.pending_indexes.remove(&index);
        let (host, addresses) = &mut self.hosts[index];
        match result {
            Ok(found) => *addresses = found,
            Err(error) => tracing::warn!(%host, %error, "cannot resolve a gateway name"),
        }
        Some(())
    }

    /// Repeats the lookups every interval until they change, and returns the new addresses. Once
    /// every host has an address, each lookup also waits for the [`LookupTrigger`].
    pub async fn wait_for_change(&mut self) -> Vec<SocketAddr> {
        if self.get_lookup_interval().is_none() {
            return std::future::pending().await;
        }
        let previous_addresses = self.get_addresses();
        let is_resolved = self.is_complete();
        let mut delay = if is_resolved {
            self.interval
        } else {
            INITIAL_RETRY_DELAY
        };
        let max_delay = match previous_addresses.is_empty() && !is_resolved {
            true => self.interval.min(MAX_RETRY_DELAY),
            false => self.interval,
        };
        let (trigger, mut start) = (self.trigger.clone(), Instant::now());
        let mut is_enabled = !is_resolved;
        loop {
            tokio::select! {
                Some(()) = self.finish_lookup() => {
                    let addresses = self.get_addresses();
                    if addresses != previous_addresses {
                        return addresses;
                    }
                }
                () = trigger.0.notified(), if !is_enabled => is_enabled = true,
                () = tokio::time::sleep(delay.min(max_delay).saturating_sub(start.elapsed())), if is_enabled => {
                    (start, delay, is_enabled) = (Instant::now(), delay.saturating_mul(2), !is_resolved);
                    self.start_lookups();
                }
            }
        }
    }

    /// Whether every host has an address.
    pub(crate) fn is_complete(&self) -> bool {
        (self.hosts.iter()).all(|(_, addresses)| !addresses.is_empty())
    }

    fn get_addresses(&self) -> Vec<SocketAddr> {
        let mut addresses: Vec<_> = self.hosts.iter().flat_map(|host| host.1.clone()).collect();
        addresses.sort_unstable();
        addresses.dedup();
        addresses
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_without_host_or_port_is_rejected() {
        for text in [
            "",
            "host",
            ":80",
            "host:0",
            "host:65536",
            "::1:80",
            "a b:80",
            "http://a:80",
        ] {
            assert!(text.parse::<HostAddress>().is_err(), "{text}");
        }
    }

    /// Otherwise each `connect` scans all even ports once those are in use, which stalls the caller's thread.
    #[tokio::test]
    async fn connects_take_even_and_odd_ports() {
        let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
        let numbers = release.split(|own: char| !own.is_ascii_digit()).take(2);
        if Vec::from_iter(numbers.map(|number| number.parse::<u32>().unwrap())) < vec![6, 8] {
            return;
        }
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut parities = BTreeSet::new();
        for _ in 0..64 {
            let socket = connect_address(listener.local_addr().unwrap()).await;
            parities.insert(socket.unwrap().local_addr().unwrap().port() % 2);
        }
        assert_eq!(parities.len(), 2);
    }

    #[tokio::test]
    async fn data_of_a_server_that_resets_during_the_connect_is_readable() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let serve = async {
            let socket = Socket::from(listener.accept().unwrap().0);
            socket.set_tcp_nodelay(true).unwrap();
            socket.set_linger(Some(Duration::ZERO)).unwrap();
            for byte in [b"a", b"b"] {
                socket.send_out_of_band(byte).unwrap();
            }
        };
        let connect = connect_address(listener.local_addr().unwrap());
        let (socket, ()) = tokio::join!(biased; connect, serve);
        let mut bytes = Vec::new();
        let result =
            std::io::Read::read_to_end(&mut socket.unwrap().into_std().unwrap(), &mut bytes);
        assert_eq!(
            (&bytes[..], result.unwrap_err().kind()),
            (&b"ab"[..], io::ErrorKind::ConnectionReset)
        );
    }

    #[tokio::test]
    async fn silent_and_refusing_addresses_do_not_hide_an_accepting_one() {
        let bind_socket = || {
            let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
            socket
                .bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into())
                .unwrap();
            let address = socket.local_addr().unwrap().as_socket().unwrap();
            (socket, address)
        };
        let [silent, refusing, accepting] = [(); 3].map(|()| bind_socket());
        accepting.0.listen(8).unwrap();
        // A full accept queue drops SYNs.
        silent.0.listen(0).unwrap();
        let _queued = std::net::TcpStream::connect(silent.1).unwrap();
        pumice_io::wait_readable([std::os::fd::AsFd::as_fd(&silent.0)], None).unwrap();
        let socket = connect_any(&[silent.1, refusing.1, accepting.1], connect_address)
            .await
            .unwrap();
        assert_eq!(socket.peer_addr().unwrap(), accepting.1);
        let error = connect_any(&[refusing.1; 2], connect_address)
            .await
            .unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }

    #[tokio::test]
    async fn server_is_reset_if_the_socket_closes_during_the_connect() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (mut server, _) = tokio::select! {
            biased;
            _ = connect_address(listener.local_addr().unwrap()) => unreachable!(),
            result = async { listener.accept() } => result.unwrap(),
        };
        let error = std::io::Read::read(&mut server, &mut [0]).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionReset);
    }

    #[tokio::test]
    async fn resolved_name_is_looked_up_again_only_on_request() {
        let hosts = ["localhost:7400".parse().unwrap()];
        let mut resolver = Resolver::new(&hosts, Duration::from_millis(1));
        resolver.hosts[0].1 = vec!["127.0.0.9:7400".parse().unwrap()];
        let trigger = resolver.get_trigger();
        let mut change = std::pin::pin!(resolver.wait_for_change());
        let result = tokio::time::timeout(Duration::from_millis(100), &mut change).await;
        assert!(result.is_err(), "{result:?}");
        trigger.0.notify_one();
        assert!(change.await.contains(&"127.0.0.1:7400".parse().unwrap()));
    }

    #[tokio::test]
    async fn changed_lookup_replaces_the_addresses_of_a_name() {
        let hosts = ["localhost:7400".parse().unwrap()];
        let mut resolver = Resolver::new(&hosts, Duration::from_millis(1));
        resolver.hosts[0].1 = vec!["127.0.0.9:7400".parse().unwrap()];
        resolver.trigger.0.notify_one();
        let addresses = resolver.wait_for_change().await;
        assert!(addresses.contains(&"127.0.0.1:7400".parse().unwrap()));
        assert!(!addresses.contains(&"127.0.0.9:7400".parse().unwrap()));
    }

    #[tokio::test]
    async fn connection_that_is_reset_at_once_is_no_failed_connect() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut connect = std::pin::pin!(connect_address(listener.local_addr().unwrap()));
        std::future::poll_fn(|context| {
            assert!(connect.as_mut().poll(context).is_pending());
            std::task::Poll::Ready(())
        })
        .await;
        let (accepted, _) = listener.accept().unwrap();
        (socket2::SockRef::from(&accepted).set_linger(Some(Duration::ZERO))).unwrap();
        drop(accepted);
        let error = connect.await.unwrap().peek(&mut [0]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionReset);
    }
}
