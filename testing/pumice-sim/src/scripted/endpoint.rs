//! An endpoint whose application accepts, reads and records everything.

use std::collections::VecDeque;
use std::net::SocketAddr;

use pumice_agent::{EventKind, FlowError, FlowId, Stack};
use pumice_wire::{Claims, Instant, Origin, SessionId, Tuple};

use crate::{Datagram, Process};

/// What the application has seen of one connection.
#[derive(Debug)]
pub struct FlowLog {
    /// The handle, for calls on the [`Stack`].
    pub flow: FlowId,
    /// From this end to the other. At an acceptor, its reverse is the public tuple.
    pub tuple: Option<Tuple>,
    /// Set once the connection is established.
    pub session_id: Option<SessionId>,
    /// What an inside acceptor learned about the opener.
    pub origin: Option<Origin>,
    /// Every byte read.
    pub received: Vec<u8>,
    /// Whether the end of the stream was read.
    pub has_reached_end: bool,
    /// Whether both directions closed cleanly.
    pub is_closed: bool,
    /// Why the connection failed.
    pub error: Option<FlowError>,
    /// While false, the application does not read, so the receive window closes.
    pub is_reading: bool,
    /// When a byte was last read, on the endpoint's clock.
    pub last_read_time: Instant,
    /// When the connection was established or failed, on the endpoint's clock.
    pub connect_end_time: Instant,
    pub(super) unwritten: VecDeque<u8>,
    pub(super) is_shutdown_pending: bool,
}

/// A [`Stack`] under that application.
pub struct ScriptedEndpoint {
    /// The real agent and TCP.
    pub stack: Stack,
    /// The underlay address.
    pub address: SocketAddr,
    /// Gives the inner addresses, of an outside endpoint too.
    pub claims: Claims,
    /// The connections, in the order of `connect` and `accept`. The index is the flow's token.
    pub flows: Vec<FlowLog>,
    /// Whether the application writes back what it reads, and shuts down after its peer.
    pub is_echoing: bool,
    /// Whether each connection comes from a device of its own.
    pub is_emulating_devices: bool,
    /// The flows that the test has changed since the last turn.
    pub(super) changed_flows: Vec<usize>,
}

impl ScriptedEndpoint {
    pub(super) fn add_flow(&mut self, flow: FlowId) -> usize {
        let index = self.flows.len();
        self.stack.set_token(flow, index as u64);
        self.flows.push(FlowLog {
            flow,
            tuple: self.stack.get_flow_info(flow).map(|info| info.tuple),
            session_id: None,
            origin: None,
            received: Vec::new(),
            has_reached_end: false,
            is_closed: false,
            error: None,
            is_reading: true,
            last_read_time: Instant::ZERO,
            connect_end_time: Instant::MAX,
            unwritten: VecDeque::new(),
            is_shutdown_pending: false,
        });
        index
    }

    fn transfer_bytes(&mut self, now: Instant, index: usize) {
        let (stack, log) = (&mut self.stack, &mut self.flows[index]);
        let mut buffer = [0; 4096];
        while log.is_reading && !log.has_reached_end {
            let Ok(Some(length)) = stack.read(log.flow, &mut buffer) else {
                break;
            };
            log.received.extend(&buffer[..length]);
            log.has_reached_end = length == 0;
            if length > 0 {
                log.last_read_time = now;
            }
            if self.is_echoing {
                log.unwritten.extend(&buffer[..length]);
                log.is_shutdown_pending |= log.has_reached_end;
            }
        }
        while !log.unwritten.is_empty() {
            match stack.write(log.flow, log.unwritten.as_slices().0) {
                Ok(length @ 1..) => drop(log.unwritten.drain(..length)),
                _ => return,
            }
        }
        if log.session_id.is_some() && std::mem::take(&mut log.is_shutdown_pending) {
            stack.shutdown(log.flow);
        }
    }
}

impl Process for ScriptedEndpoint {
    fn run_turn(&mut self, now: Instant, inbox: &[Datagram], outbox: &mut Vec<Datagram>) {
        for datagram in inbox {
            self.stack
                .handle_datagram(now, datagram.source, &datagram.bytes);
        }
        self.stack.handle_timeout(now);
        for index in std::mem::take(&mut self.changed_flows) {
            self.transfer_bytes(now, index);
        }
        while let Some(event) = self.stack.poll_event() {
            let index = match event.kind {
                EventKind::Accepted(_) => self.add_flow(event.flow),
                _ => event.token as usize,
            };
            let log = &mut self.flows[index];
            log.connect_end_time = log.connect_end_time.min(now);
            let info = self.stack.get_flow_info(event.flow);
            log.session_id = log.session_id.or(info.and_then(|info| info.session_id));
            match event.kind {
                EventKind::Accepted(origin) => log.origin = origin,
                EventKind::Closed => log.is_closed = true,
                EventKind::Failed(error) => log.error = Some(error),
                _ => {}
            }
            let is_over = log.is_closed || log.error.is_some();
            self.transfer_bytes(now, index);
            if is_over {
                self.stack.close(now, event.flow);
            }
        }
        self.stack.flush(now, |transmits| {
            outbox.extend(
                transmits.map(|transmit| {
                    Datagram::new(self.address, transmit.destination, transmit.bytes)
                }),
            );
        });
    }

    fn get_deadline(&self) -> Option<Instant> {
        self.stack.get_deadline()
    }
}
