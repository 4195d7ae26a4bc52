//! UDP for an inside endpoint.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use pumice_io::read_clock;
use pumice_wire::{
    Claims, DatagramPacket, FlowKey, InnerAddress, Protocol, ServiceId, Tuple, Unreachable,
    build_datagram_packet,
};

use crate::datagram_ports::{ReceiveQueue, get_listener_address};
use crate::offer::Offer;
use crate::state::{SharedState, State};

/// The ports of outbound sockets. Services have the lowest ones.
const OUTBOUND_PORTS: std::ops::RangeInclusive<u16> = 1024..=u16::MAX;
const MAX_IPV4_PAYLOAD_LENGTH: usize = 65_507;
const MAX_IPV6_PAYLOAD_LENGTH: usize = 65_527;

/// Exchanges UDP datagrams of both IP versions, like an unconnected `UdpSocket`: with the clients of a service, or
/// with any server that the cluster lets this endpoint reach. Several tasks may share it.
///
/// Its flows survive the loss of any gateway, and end with the process. Up to 4 MiB of datagrams wait for
/// [`recv_from`](Self::recv_from). After it is dropped, its peers get "port unreachable".
pub struct DatagramSocket {
    shared: Arc<SharedState>,
    claims: Arc<Claims>,
    port: u16,
    offer: Mutex<Offer>,
}

impl DatagramSocket {
    /// `service` has an identifier, an inner port and a weight.
    pub(crate) fn bind(
        shared: &Arc<SharedState>,
        state: &mut State,
        claims: Arc<Claims>,
        service: Option<(ServiceId, u16, u16)>,
    ) -> io::Result<Self> {
        state.check_open()?;
        let (now, agent) = (read_clock(), state.stack.get_agent_mut());
        let is_free = |port: &u16| !state.datagram_ports.0.contains_key(port);
        let (port, weight) = match service {
            Some((_, port, weight)) => (Some(port).filter(is_free), weight),
            None => {
                // The flows of a dropped socket last until their timeouts, and their peers may still send.
                let has_flow = |port| {
                    (claims.iter_addresses())
                        .any(|ip| agent.has_outbound_udp_flow(InnerAddress { ip, port }))
                };
                let start = rand::random_range(OUTBOUND_PORTS);
                let mut ports = (start..=u16::MAX).chain(*OUTBOUND_PORTS.start()..start);
                (ports.find(|port| is_free(port) && !has_flow(*port)), 0)
            }
        };
        let port = port.ok_or(ErrorKind::AddrInUse)?;
        if let Some((service_id, ..)) = service {
            let address = get_listener_address(port);
            let listener = pumice_agent::Listener {
                address,
                service: Some(service_id),
                weight,
            };
            (agent.listen_for_datagrams(now, listener))
                .map_err(|error| io::Error::new(ErrorKind::AddrInUse, error))?;
            state.port_services.insert(port, Some(service_id));
        }
        agent.set_outbound_protocols(&[Protocol::Udp]);
        agent.disable_fragmentation();
        state.datagram_ports.0.insert(port, ReceiveQueue::default());
        state.wake_driver();
        Ok(Self {
            shared: shared.clone(),
            claims,
            port,
            offer: Mutex::new(Offer {
                weight,
                is_healthy: true,
            }),
        })
    }

    /// Waits for a datagram, and returns its length and its source. Bytes beyond `buffer` are discarded. It fails
    /// only once the endpoint is closing or has stopped. Dropping the future loses no datagram.
    pub async fn recv_from(&self, buffer: &mut [u8]) -> io::Result<(usize, SocketAddr)> {
        tokio::task::coop::cooperative(poll_fn(|context| self.poll_recv_from(context, buffer)))
            .await
    }

    /// The polling form of [`recv_from`](Self::recv_from).
    pub fn poll_recv_from(
        &self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<(usize, SocketAddr)>> {
        let mut state = self.shared.state.lock();
        state.check_open()?;
        let queue = self.get_queue(&mut state);
        let Some((source, payload)) = queue.pop_datagram() else {
            if !queue
                .wakers
                .iter()
                .any(|own| own.will_wake(context.waker()))
            {
                queue.wakers.push(context.waker().clone());
            }
            return Poll::Pending;
        };
        let length = payload.len().min(buffer.len());
        buffer[..length].copy_from_slice(&payload[..length]);
        Poll::Ready(Ok((length, source)))
    }

    /// Sends a datagram, which may be lost. A service's socket reaches only the clients whose flows have not ended.
    pub async fn send_to(&self, payload: &[u8], destination: SocketAddr) -> io::Result<()> {
        // The driver must get to send what a loop queues.
        tokio::task::coop::consume_budget().await;
        self.queue_datagram(payload, destination)
    }

    pub(crate) fn queue_datagram(&self, payload: &[u8], destination: SocketAddr) -> io::Result<()> {
        let tuple = self.build_tuple(destination)?;
        let max_length = match tuple.source.ip.is_ipv4() {
            true => MAX_IPV4_PAYLOAD_LENGTH,
            false => MAX_IPV6_PAYLOAD_LENGTH,
        };
        if payload.len() > max_length {
            let cause = format!(
                "the payload has {} bytes; expected at most {max_length}",
                payload.len()
            );
            return Err(io::Error::new(ErrorKind::InvalidInput, cause));
        }
        let mut state = self.shared.state.lock();
        state.check_open()?;
        // It fails only until a gateway has accepted the endpoint, and the datagram is then lost.
        let _ = (state.stack.get_agent_mut()).send_udp_payload(read_clock(), tuple, payload);
        state.wake_driver();
        Ok(())
    }

    /// Removes the latest ICMP error, with the destination of the datagram that caused it: `ConnectionRefused` for a
    /// closed port, `PermissionDenied` if no egress rule or free port allows the flow, and else `HostUnreachable`.
    pub fn take_error(&self) -> Option<(SocketAddr, ErrorKind)> {
        self.get_queue(&mut self.shared.state.lock()).error.take()
    }

    /// The datagrams that have found the socket's queue full.
    pub fn get_dropped_count(&self) -> u64 {
        self.get_queue(&mut self.shared.state.lock()).dropped_count
    }

    /// Whether the flow of a service's `client` has not ended, so that its state is still needed.
    pub fn has_client(&self, client: SocketAddr) -> bool {
        self.build_tuple(client).is_ok_and(|tuple| {
            (self.shared.state.lock().stack.get_agent()).has_udp_client(read_clock(), &tuple)
        })
    }

    /// Sets a service's share of new flows. At 0 there are none, and existing ones continue.
    pub fn set_weight(&self, weight: u16) {
        self.update_offer(|offer| offer.weight = weight);
    }

    /// Reports the health of a backend, as [`Listener::set_healthy`](crate::Listener::set_healthy) does.
    pub fn set_healthy(&self, is_healthy: bool) {
        self.update_offer(|offer| offer.is_healthy = is_healthy);
    }

    /// Ends the flows of a service's clients.
    pub(crate) fn end_flows(&self) {
        let mut state = self.shared.state.lock();
        state.stack.get_agent_mut().end_datagram_flows(self.port);
        state.wake_driver();
    }

    /// Answers a datagram of `client` with "port unreachable".
    pub(crate) fn refuse_client(&self, client: SocketAddr) -> io::Result<()> {
        let tuple = self.build_tuple(client)?.reverse();
        let request = build_datagram_packet(
            &FlowKey {
                protocol: Protocol::Udp,
                tuple,
            },
            b"",
        );
        let packet = DatagramPacket::parse(&request).map_err(io::Error::other)?;
        let mut state = self.shared.state.lock();
        state.wake_driver();
        (state.stack.get_agent_mut())
            .send_ip_packet(read_clock(), &packet.build_unreachable(Unreachable::Port))
            .map_err(io::Error::other)
    }

    fn update_offer(&self, update: impl FnOnce(&mut Offer)) {
        let (mut offer, address) = (self.offer.lock(), get_listener_address(self.port));
        update(&mut offer);
        let mut state = self.shared.state.lock();
        if state.check_open().is_ok() {
            (state.stack.get_agent_mut()).set_datagram_offer(
                read_clock(),
                address,
                offer.weight,
                offer.is_healthy,
            );
            state.wake_driver();
        }
    }

    fn build_tuple(&self, peer: SocketAddr) -> io::Result<Tuple> {
        let destination = InnerAddress {
            ip: peer.ip().to_canonical(),
            port: peer.port(),
        };
        let ip = self.claims.get_address_for(destination.ip).ok_or_else(|| {
            let cause = format!("the credential has no inner address to reach {peer} from");
            io::Error::new(ErrorKind::AddrNotAvailable, cause)
        })?;
        Ok(Tuple {
            source: InnerAddress {
                ip,
                port: self.port,
            },
            destination,
        })
    }

    fn get_queue<'a>(&self, state: &'a mut State) -> &'a mut ReceiveQueue {
        state.datagram_ports.0.entry(self.port).or_default()
    }
}

impl Drop for DatagramSocket {
    fn drop(&mut self) {
        let (mut state, address) = (self.shared.state.lock(), get_listener_address(self.port));
        (state.stack.get_agent_mut()).stop_listening_for_datagrams(read_clock(), address);
        state.datagram_ports.0.remove(&self.port);
        state.wake_driver();
    }
}

impl std::fmt::Debug for DatagramSocket {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (formatter.debug_struct("DatagramSocket"))
            .field("port", &self.port)
            .finish_non_exhaustive()
    }
}
