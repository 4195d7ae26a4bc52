//! What an application sends through: a [`Stack`] for TCP, and UDP flows that offer the same calls.

mod udp_sockets;
mod udp_stream;

use std::net::SocketAddr;

use pumice_agent::{
    DatagramNotice, EventKind, FlowError, FlowId, FlowInfo, Listener, Stack, Transmit,
};
use pumice_wire::{EndpointId, Frame, Instant, Protocol, SessionId, Tuple};

use self::udp_sockets::UdpSockets;
pub(crate) use self::udp_sockets::parse_udp_packet;
use crate::network::{iter_frames, wrap_udp_packet};
use crate::{HostId, Plan};

/// Names one end of a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Handle {
    Tcp(FlowId),
    Udp(SessionId),
}

impl Handle {
    /// The stack's name for the flow, if it is TCP.
    pub fn to_tcp(self) -> Option<FlowId> {
        match self {
            Self::Tcp(id) => Some(id),
            Self::Udp(_) => None,
        }
    }
}

pub(crate) struct Event {
    pub flow: Handle,
    pub token: u64,
    pub kind: EventKind,
}

/// How a host's UDP packets reach the gateways.
#[derive(Clone, Copy)]
enum UdpPath {
    /// The scenario has no UDP.
    Absent,
    /// The stack's agent translates them.
    Agent,
    /// The host is a plain peer, whose routers stand behind this address.
    Routers(SocketAddr),
}

/// The flows of one host. A call about a flow does what the [`Stack`]'s call of that name does.
pub struct Transport {
    /// The TCP flows and the agent.
    pub stack: Stack,
    udp: UdpSockets,
    path: UdpPath,
}

impl Transport {
    /// Makes `stack` that of `host`, which listens if it is an acceptor.
    pub fn new(plan: &Plan, host: HostId, mut stack: Stack, now: Instant) -> Self {
        let (scenario, target) = (plan.schedule.scenario(), host.endpoint.target);
        let mut udp = UdpSockets::new(
            plan.hash_with_seed(("udp", host)),
            scenario.get_user_timeout(),
        );
        let path = match (scenario.has_udp(), plan.get_link(host).is_plain) {
            (false, _) => UdpPath::Absent,
            (true, false) => UdpPath::Agent,
            (true, true) => UdpPath::Routers(plan.options.anycast),
        };
        if let UdpPath::Agent = path {
            (stack.get_agent_mut()).set_outbound_protocols(&[Protocol::Udp]);
        }
        if let Some(address) = plan.find_listen_address(host) {
            let [tcp_listener, udp_listener] =
                [Protocol::Tcp, Protocol::Udp].map(|protocol| Listener {
                    address,
                    service: plan.find_service_id(target, protocol),
                    weight: scenario.cluster.get_weight(target.index),
                });
            (stack.listen(now, tcp_listener)).expect("the credential has the plan's claims");
            if udp_listener.service.is_some() {
                (stack
                    .get_agent_mut()
                    .listen_for_datagrams(now, udp_listener))
                .expect("the credential has the plan's claims");
            }
            udp.is_listening = true;
        }
        Self { stack, udp, path }
    }

    /// Handles one UDP payload of a gateway, or what stands for a packet to a plain peer.
    pub(crate) fn handle_datagram(&mut self, now: Instant, source: SocketAddr, bytes: &[u8]) {
        if let UdpPath::Routers(_) = self.path
            && let Some(Frame::DatagramForward { packet, .. }) = iter_frames(bytes).next()
        {
            return self.udp.handle_packet(now, packet);
        }
        self.stack.handle_datagram(now, source, bytes);
        self.handle_notices(now);
    }

    /// The lab's hosts save nothing, so only the packets count.
    fn handle_notices(&mut self, now: Instant) {
        while let Some(notice) = self.stack.get_agent_mut().poll_datagram_notice() {
            if let DatagramNotice::Deliver(packet) = notice {
                self.udp.handle_packet(now, &packet);
            }
        }
    }

    /// Removes and yields the sessions of the UDP payloads that belonged to no flow.
    pub(crate) fn drain_unknown_sessions(&mut self) -> impl Iterator<Item = SessionId> {
        self.udp.unknown_sessions.drain(..)
    }

    pub(crate) fn get_deadline(&self) -> Option<Instant> {
        let deadlines = [self.stack.get_deadline(), self.udp.get_deadline()];
        deadlines.into_iter().flatten().min()
    }

    pub(crate) fn handle_timeout(&mut self, now: Instant) {
        self.stack.handle_timeout(now);
        self.udp.handle_timeout(now);
        let agent = self.stack.get_agent_mut();
        if agent.has_idle_mappings() {
            agent.end_idle_mappings(now, |address| self.udp.is_port_open(address));
        }
        self.handle_notices(now);
    }

    /// Passes every datagram that is due to `send`, with the traces of both protocols.
    pub(crate) fn flush(
        &mut self,
        now: Instant,
        mut send: impl FnMut(&mut dyn Iterator<Item = Transmit<'_>>),
    ) {
        let Self { stack, udp, path } = self;
        match *path {
            UdpPath::Absent => stack.flush(now, send),
            UdpPath::Agent => {
                // An agent without a lease drops a packet, as its host's network would.
                udp.drain_packets(now, |packet| {
                    _ = stack.get_agent_mut().send_ip_packet(now, packet)
                });
                stack.flush(now, |transmits| add_udp_traces(udp, transmits, send));
            }
            UdpPath::Routers(destination) => {
                let mut datagrams = Vec::new();
                udp.drain_packets(now, |packet| datagrams.push(wrap_udp_packet(packet)));
                let mut transmits = datagrams.iter().map(|bytes| Transmit {
                    destination,
                    bytes,
                    is_bundled: false,
                    traces: &[],
                });
                add_udp_traces(udp, &mut transmits, &mut send);
                stack.flush(now, send);
            }
        }
    }

    pub(crate) fn poll_event(&mut self) -> Option<Event> {
        if let Some(pumice_agent::Event { flow, token, kind }) = self.stack.poll_event() {
            let flow = Handle::Tcp(flow);
            return Some(Event { flow, token, kind });
        }
        let (session_id, kind) = self.udp.events.pop_front()?;
        let token = self.udp.get_stream(session_id).map_or(0, |own| own.token);
        let flow = Handle::Udp(session_id);
        Some(Event { flow, token, kind })
    }

    /// Opens a UDP flow. A source port of 0 lets the host choose.
    pub(crate) fn connect_udp(&mut self, now: Instant, tuple: Tuple, token: u64) -> Option<Handle> {
        self.udp.open_stream(now, tuple, token).map(Handle::Udp)
    }

    pub(crate) fn get_flow_info(&self, handle: Handle) -> Option<FlowInfo> {
        match handle {
            Handle::Tcp(id) => self.stack.get_flow_info(id),
            Handle::Udp(id) => self.udp.get_stream(id).map(|stream| FlowInfo {
                tuple: stream.tuple,
                session_id: Some(id),
                peer_id: EndpointId::OUTSIDE,
                last_receive_time: stream.last_receive_time,
                plain_tuple: None,
                gateway: None,
            }),
        }
    }

    pub(crate) fn get_unacknowledged_length(&self, handle: Handle) -> Option<usize> {
        match handle {
            Handle::Tcp(id) => self.stack.get_unacknowledged_length(id),
            Handle::Udp(id) => Some(self.udp.get_stream(id)?.get_unacknowledged_length()),
        }
    }

    pub(crate) fn is_awaiting_answer(&self, handle: Handle) -> bool {
        match handle {
            Handle::Tcp(id) => self.stack.is_awaiting_answer(id),
            Handle::Udp(id) => {
                (self.udp.get_stream(id)).is_some_and(|own| own.is_awaiting_answer())
            }
        }
    }

    pub(crate) fn set_token(&mut self, handle: Handle, token: u64) {
        match handle {
            Handle::Tcp(id) => self.stack.set_token(id, token),
            Handle::Udp(id) => _ = self.udp.change_stream(id).map(|own| own.token = token),
        }
    }

    pub(crate) fn write(&mut self, handle: Handle, bytes: &[u8]) -> Result<usize, FlowError> {
        match handle {
            Handle::Tcp(id) => self.stack.write(id, bytes),
            Handle::Udp(id) => {
                (self.udp.change_stream(id).ok_or(FlowError::UnknownFlow)?).write_bytes(bytes);
                Ok(bytes.len())
            }
        }
    }

    pub(crate) fn read(
        &mut self,
        handle: Handle,
        buffer: &mut [u8],
    ) -> Result<Option<usize>, FlowError> {
        match handle {
            Handle::Tcp(id) => self.stack.read(id, buffer),
            Handle::Udp(id) => {
                Ok((self.udp.change_stream(id).ok_or(FlowError::UnknownFlow)?).read_bytes(buffer))
            }
        }
    }

    pub(crate) fn shutdown(&mut self, handle: Handle) {
        match handle {
            Handle::Tcp(id) => self.stack.shutdown(id),
            Handle::Udp(id) => _ = self.udp.change_stream(id).map(|own| own.shut_down()),
        }
    }

    pub(crate) fn close(&mut self, now: Instant, handle: Handle) {
        match handle {
            Handle::Tcp(id) => self.stack.close(now, id),
            Handle::Udp(id) => self.udp.remove_stream(now, id),
        }
    }

    /// A UDP peer learns of it from the answer to its next datagram.
    pub(crate) fn abort(&mut self, now: Instant, handle: Handle) {
        match handle {
            Handle::Tcp(id) => self.stack.abort(now, id),
            Handle::Udp(id) => self.udp.remove_stream(now, id),
        }
    }

    pub(crate) fn forget(&mut self, now: Instant, handle: Handle) {
        match handle {
            Handle::Tcp(id) => self.stack.forget(id),
            Handle::Udp(id) => self.udp.remove_stream(now, id),
        }
    }
}

/// Passes `transmits` to `send`, each with the traces of its UDP packets too.
fn add_udp_traces(
    udp: &UdpSockets,
    transmits: &mut dyn Iterator<Item = Transmit<'_>>,
    send: impl FnOnce(&mut dyn Iterator<Item = Transmit<'_>>),
) {
    let traced = Vec::from_iter(transmits.map(|transmit| {
        let udp_traces = iter_frames(transmit.bytes).filter_map(|frame| match frame {
            Frame::DatagramForward { packet, .. } => udp.find_trace(packet),
            _ => None,
        });
        (
            transmit,
            Vec::from_iter(transmit.traces.iter().copied().chain(udp_traces)),
        )
    }));
    if !traced.is_empty() {
        send(&mut (traced.iter()).map(|(transmit, traces)| Transmit {
            traces,
            ..*transmit
        }));
    }
}
