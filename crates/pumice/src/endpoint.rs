//! The handle that opens streams and listeners.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pumice_agent::{FlowError, Stack, Status};
use pumice_io::read_clock;
use pumice_wire::{Claims, RefuseReason, ServiceId};
use tokio::sync::watch;

use crate::driver::Driver;
use crate::state::{SharedState, State};
use crate::underlay::{DEFAULT_INNER_IPV4, DEFAULT_INNER_IPV6, Underlay, read_wall_clock_millis};
use crate::{
    DatagramSocket, EndpointBuilder, EndpointConfig, Listener, StartError, Stream, get_flow_error,
};

/// Service listeners take inner ports from here up. Gateways translate to them.
const FIRST_SERVICE_PORT: u16 = 1;
/// The bounds of the interval between attempts of a shed connection, which doubles.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(4);

/// One UDP socket, with any number of streams and listeners. Clones share it.
///
/// The endpoint runs until [`close`](Self::close), or until it and all its streams and listeners
/// are dropped. Written data is held by this process, not by the kernel, so call `close` before
/// the process exits. A runtime that shuts down resets the open connections. After a fatal signal or
/// `process::exit` nothing is sent, and each peer learns of the loss only when it sends or probes.
#[derive(Clone)]
pub struct Endpoint {
    shared: Arc<SharedState>,
    is_ready: watch::Receiver<bool>,
    underlay_address: SocketAddr,
    claims: Option<Arc<Claims>>,
    inner_addresses: Arc<[IpAddr]>,
}

impl Endpoint {
    /// Returns a builder with the default configuration.
    pub fn builder() -> EndpointBuilder {
        EndpointBuilder::default()
    }

    /// Binds the socket and spawns the endpoint's task on the current tokio runtime, which must
    /// have I/O and time enabled. It does not wait for a gateway to answer.
    pub async fn start(config: EndpointConfig) -> Result<Self, StartError> {
        let underlay = Underlay::open(&config).await?;
        let address = underlay.socket.local_address();
        let credential = underlay.agent_config.credential.as_ref();
        let claims = credential.map(|credential| Arc::new(credential.claims.clone()));
        let stack = Stack::new(
            underlay.agent_config,
            pumice_tcp::Config::default(),
            rand::random(),
            read_wall_clock_millis(),
            read_clock(),
        );
        let state = Arc::new(Mutex::new(State::new(stack)));
        let (ready_sender, is_ready) = watch::channel(false);
        let driver = Driver::new(
            state.clone(),
            underlay.socket,
            config.create_busy_poll(),
            underlay.resolver.get_trigger(),
            ready_sender,
        )
        .map_err(|source| StartError::Bind { address, source })?;
        tokio::spawn(driver.run(underlay.resolver, underlay.credential_watcher));
        Ok(Self {
            shared: Arc::new(SharedState {
                state,
                close_timeout: config.user_timeout.0,
                runtime: tokio::runtime::Handle::current(),
            }),
            is_ready,
            underlay_address: address,
            claims,
            inner_addresses: config.inner_addresses.into(),
        })
    }

    /// The UDP address that was bound at the start. A device without `bind` may change its port later.
    pub fn underlay_address(&self) -> SocketAddr {
        self.underlay_address
    }

    /// The totals for each service and each gateway.
    pub fn get_statistics(&self) -> pumice_agent::Statistics {
        self.shared
            .state
            .lock()
            .stack
            .get_agent()
            .get_statistics()
            .clone()
    }

    /// The agent's state, gauges and counters.
    pub fn get_status(&self) -> Status {
        self.shared.state.lock().stack.get_status()
    }

    /// Waits until a gateway has accepted this inside endpoint, or has answered this outside one.
    pub async fn wait_ready(&self) -> io::Result<()> {
        if self.claims.is_none() && !*self.is_ready.borrow() {
            let mut state = self.shared.state.lock();
            state.stack.refresh_gateways(read_clock());
            state.wake_driver();
        }
        let _ = self.is_ready.clone().wait_for(|is_ready| *is_ready).await;
        self.shared.state.lock().check_open()
    }

    /// Waits until the endpoint has stopped, and returns why: it was closed, another process took
    /// over its credential, or the credential was revoked.
    pub async fn wait_stopped(&self) -> io::Error {
        let _ = self.is_ready.clone().wait_for(|_| false).await;
        let result = self.shared.state.lock().check_open();
        result.err().unwrap_or(ErrorKind::NotConnected.into())
    }

    /// Fails if the endpoint is closed, fenced or revoked.
    pub(crate) fn check_open(&self) -> io::Result<()> {
        self.shared.state.lock().check_open()
    }

    /// Opens a connection to a service address or, from an inside endpoint, to an outside server.
    /// Without an answer it fails after `user_timeout`. Dropping the future cancels it.
    pub async fn connect(&self, destination: SocketAddr) -> io::Result<Stream> {
        self.connect_from(self.select_source(destination)?, destination)
            .await
    }

    /// The inner address from which [`connect`](Self::connect) reaches `destination`, with port 0.
    pub(crate) fn select_source(&self, destination: SocketAddr) -> io::Result<SocketAddr> {
        let source_ip = match self.get_configured_source(destination.ip())? {
            Some(ip) => ip,
            None if destination.is_ipv4() => DEFAULT_INNER_IPV4.into(),
            None => DEFAULT_INNER_IPV6.into(),
        };
        Ok((source_ip, 0).into())
    }

    /// Like [`connect`](Self::connect), from the inner address `source`. Port 0 picks a free port.
    /// An outside endpoint may use any IP address, an inside one only its credential's.
    pub async fn connect_from(
        &self,
        source: SocketAddr,
        destination: SocketAddr,
    ) -> io::Result<Stream> {
        let stream = Stream::start_connect(self.shared.clone(), source, destination)?;
        stream.finish_connect().await
    }

    /// Like [`connect_from`](Self::connect_from), but while this endpoint sheds its own connections,
    /// it tries again as a kernel repeats a dropped SYN, for up to `user_timeout`.
    pub(crate) async fn connect_with_retries(
        &self,
        source: SocketAddr,
        destination: SocketAddr,
    ) -> io::Result<Stream> {
        let start_time = read_clock();
        loop {
            let error = match Stream::start_connect(self.shared.clone(), source, destination) {
                Ok(stream) => return stream.finish_connect().await,
                Err(error) => error,
            };
            let user_timeout = self
                .shared
                .state
                .lock()
                .stack
                .get_agent()
                .get_config()
                .user_timeout;
            let wait_duration = read_clock() - start_time;
            if get_flow_error(&error) != Some(FlowError::Refused(RefuseReason::Overloaded))
                || wait_duration >= user_timeout
            {
                return Err(error);
            }
            let interval = wait_duration.clamp(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL);
            tokio::time::sleep(interval.mul_f32(rand::random_range(0.5..1.0))).await;
        }
    }

    /// The inner address that the credential or the configuration gives for reaching `destination`.
    pub(crate) fn get_configured_source(&self, destination: IpAddr) -> io::Result<Option<IpAddr>> {
        let Some(claims) = &self.claims else {
            let mut addresses = self.inner_addresses.iter().copied();
            return Ok(addresses.find(|ip| ip.is_ipv4() == destination.is_ipv4()));
        };
        claims
            .get_address_for(destination)
            .map(Some)
            .ok_or_else(|| {
                let cause =
                    format!("the credential has no inner address to reach {destination} from");
                io::Error::new(ErrorKind::AddrNotAvailable, cause)
            })
    }

    /// Makes this inside endpoint a backend of the service `name`, which its credential must
    /// name. `weight` is its share of new connections.
    pub fn listen_service(&self, name: &str, weight: u16) -> io::Result<Listener> {
        let mut state = self.shared.state.lock();
        let (service, port) = self.select_service_port(&state, name)?;
        let address = SocketAddr::from((Ipv4Addr::UNSPECIFIED, port));
        Listener::register(&self.shared, &mut state, address, Some(service), weight)
    }

    /// Like [`listen_service`](Self::listen_service), for a service with `protocol = "udp"`.
    pub fn bind_udp_service(&self, name: &str, weight: u16) -> io::Result<DatagramSocket> {
        let mut state = self.shared.state.lock();
        let (service, port) = self.select_service_port(&state, name)?;
        DatagramSocket::bind(
            &self.shared,
            &mut state,
            self.get_claims()?,
            Some((service, port, weight)),
        )
    }

    /// Opens a socket from which this inside endpoint reaches UDP services, and outside servers under an egress rule
    /// that lists `udp`. Its datagrams are lost until [`wait_ready`](Self::wait_ready) would return.
    pub fn bind_udp(&self) -> io::Result<DatagramSocket> {
        DatagramSocket::bind(
            &self.shared,
            &mut self.shared.state.lock(),
            self.get_claims()?,
            None,
        )
    }

    /// Whether a client of a UDP service still has a flow here. To drain, set the weight to 0 and wait until none has.
    pub fn has_udp_clients(&self) -> bool {
        (self.shared.state.lock().stack.get_agent()).is_serving_datagrams(read_clock())
    }

    fn get_claims(&self) -> io::Result<Arc<Claims>> {
        let cause = "the endpoint has no credential; only an inside endpoint carries UDP";
        (self.claims.clone()).ok_or_else(|| io::Error::new(ErrorKind::PermissionDenied, cause))
    }

    /// The service `name`, which the credential must have, and its inner port.
    fn select_service_port(&self, state: &State, name: &str) -> io::Result<(ServiceId, u16)> {
        let service = ServiceId::from_name(name);
        if !(self.claims.as_ref()).is_some_and(|claims| claims.allows_service(service)) {
            let cause = format!("the endpoint has no credential that names the service {name:?}");
            return Err(io::Error::new(ErrorKind::PermissionDenied, cause));
        }
        let is_usable =
            |port: &u16| (state.port_services.get(port)).is_none_or(|own| *own == Some(service));
        let port = (FIRST_SERVICE_PORT..=u16::MAX).find(is_usable);
        Ok((service, port.ok_or(ErrorKind::AddrInUse)?))
    }

    /// Whether gateways have accepted this endpoint, and none of them has an address for the service `name`.
    pub fn is_service_unknown(&self, name: &str) -> bool {
        self.shared
            .state
            .lock()
            .stack
            .is_service_unknown(ServiceId::from_name(name))
    }

    /// Accepts connections to the inner `address`, as an outside server. An unspecified IP address
    /// matches any. The gateways need a route from `address` to this endpoint's `bind` address.
    pub fn listen(&self, address: SocketAddr) -> io::Result<Listener> {
        let mut state = self.shared.state.lock();
        Listener::register(
            &self.shared,
            &mut state,
            address,
            None,
            crate::DEFAULT_WEIGHT,
        )
    }

    /// Stops all listeners, waits up to `timeout` for the connections to finish closing, resets
    /// the rest, and says goodbye to the gateways. A peer that does not confirm its reset delays the goodbye
    /// by 3 s plus the cluster's horizon. The reset of an outbound plain flow that has just repeated its first bytes
    /// waits up to 10 s before that.
    ///
    /// Fails if written data was lost by this timeout, or by a failure that no call on its stream has
    /// returned. Data that the program has discarded by resetting its stream does not count.
    pub async fn close(&self, timeout: Duration) -> io::Result<()> {
        {
            let mut state = self.shared.state.lock();
            state.begin_close(timeout);
            state.wake_driver();
        }
        self.wait_stopped().await;
        match self.shared.state.lock().stack.get_undelivered_count() {
            0 => Ok(()),
            count => Err(io::Error::new(
                ErrorKind::ConnectionAborted,
                format!("connections that ended with unacknowledged data: {count}"),
            )),
        }
    }

    /// Resets the connections that the local `port` has accepted, at even intervals over `period`. `None` cancels the
    /// remaining resets.
    pub fn schedule_resets(&self, port: u16, period: Option<std::time::Duration>) {
        let mut state = self.shared.state.lock();
        state.stack.schedule_resets(port, period);
        state.wake_driver();
    }
}

impl std::fmt::Debug for Endpoint {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (formatter.debug_struct("Endpoint"))
            .field("underlay_address", &self.underlay_address)
            .finish_non_exhaustive()
    }
}
