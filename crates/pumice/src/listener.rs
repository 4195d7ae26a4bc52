//! Accepting connections.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::{fmt, io};

use pumice_io::read_clock;
use pumice_wire::ServiceId;

use crate::Stream;
use crate::state::{ListenerSlot, SharedState, State};

/// The weight of a backend that needs no particular share of the connections.
pub const DEFAULT_WEIGHT: u16 = 100;
/// Holds a reconnecting fleet's burst, in about 11 MB beside the data that has arrived.
const DEFAULT_MAX_BACKLOG_LENGTH: usize = 16_384;

/// Accepts the connections of a service or of an inner address.
///
/// Established connections wait for [`accept`](Self::accept) without a time limit.
/// Dropping the listener resets those that wait, and leaves accepted streams open.
pub struct Listener {
    shared: Arc<SharedState>,
    index: usize,
    address: SocketAddr,
}

impl Listener {
    pub(crate) fn register(
        shared: &Arc<SharedState>,
        state: &mut State,
        address: SocketAddr,
        service: Option<ServiceId>,
        weight: u16,
    ) -> io::Result<Self> {
        state.check_open()?;
        let port = address.port();
        if *state.port_services.entry(port).or_insert(service) != service {
            let cause = format!("the inner port {port} belongs to a service of this endpoint");
            return Err(io::Error::new(io::ErrorKind::AddrInUse, cause));
        }
        let listener = pumice_agent::Listener {
            address: address.into(),
            service,
            weight,
        };
        (state.stack.listen(read_clock(), listener))
            .map_err(|error| io::Error::new(io::ErrorKind::AddrInUse, error))?;
        state.wake_driver();
        let index = state.listeners.insert(ListenerSlot {
            address: address.into(),
            backlog: VecDeque::new(),
            waker: None,
            weight,
            max_backlog_length: DEFAULT_MAX_BACKLOG_LENGTH,
            is_full: false,
        });
        Ok(Self {
            shared: shared.clone(),
            index,
            address,
        })
    }

    /// Waits for the next connection. It fails only once the endpoint is closing or has stopped.
    /// Dropping the future loses no connection.
    pub async fn accept(&mut self) -> io::Result<Stream> {
        tokio::task::coop::cooperative(poll_fn(|context| self.poll_accept(context))).await
    }

    /// The polling form of [`accept`](Self::accept).
    pub fn poll_accept(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Stream>> {
        let mut state = self.shared.state.lock();
        state.check_open()?;
        let slot = &mut state.listeners[self.index];
        let Some(accepted) = slot.backlog.pop_front() else {
            slot.waker = Some(context.waker().clone());
            return Poll::Pending;
        };
        state.limit_backlog(self.index);
        Poll::Ready(Ok(Stream::from_accepted(self.shared.clone(), accepted)))
    }

    /// Sets the share of new connections. At 0 there are none, and existing ones continue.
    pub fn set_weight(&self, weight: u16) {
        let mut state = self.shared.state.lock();
        state.listeners[self.index].weight = weight;
        state.apply_weight(self.index);
    }

    /// Reports the health of a backend, which starts as healthy. An unhealthy one gets connections
    /// only while its service has no healthy one, and an unhealthy outside server gets none.
    pub fn set_healthy(&self, is_healthy: bool) {
        let mut state = self.shared.state.lock();
        (state.stack).set_healthy(read_clock(), self.address.into(), is_healthy);
        state.wake_driver();
    }

    /// Sets how many waiting connections stop new ones, which then go to other backends or are
    /// refused until half are accepted. Handshakes in progress still complete. The default is 16,384.
    pub fn set_max_backlog_length(&self, length: NonZeroUsize) {
        let mut state = self.shared.state.lock();
        state.listeners[self.index].max_backlog_length = length.get();
        state.limit_backlog(self.index);
    }

    /// The inner address. That of a service is unspecified, with the port that gateways translate to.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }

    /// Makes `accept` return streams at their SYN. [`Stream::admit`] answers it, and a drop rejects it.
    pub(crate) fn defer_handshakes(&self) {
        let mut state = self.shared.state.lock();
        state.stack.set_deferred_port(self.address.port(), true);
    }

    /// The number of established connections that wait for [`accept`](Self::accept).
    pub fn get_backlog_length(&self) -> usize {
        self.shared.state.lock().listeners[self.index].backlog.len()
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        state.stop_listener(self.index);
        state.listeners.remove(self.index);
    }
}

impl fmt::Debug for Listener {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("Listener"))
            .field("address", &self.address)
            .finish_non_exhaustive()
    }
}
