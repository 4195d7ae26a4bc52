//! The state of one end of a flow, and the records made from it.

use std::net::Ipv4Addr;

use pumice_agent::FlowInfo;
use pumice_check::{
    EndRecord, Endpoint, ExchangeKind, ExchangeRecord, FlowId, GatewayPath, Micros, Outcome, Peer,
    RECOVERY_BOUND, Side, Sweep, Unanswered,
};
use pumice_memory::inline_queue::InlineQueue;
use pumice_wire::{EndpointId, InnerAddress, Tuple};

use super::framing::{Reader, Writer};
use crate::Routes;
use crate::plan::shorten_address;
use crate::transport::Handle;

/// The first transmission, among those of the same bytes, to a gateway that survived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LiveTransmission {
    pub at: Micros,
    pub gateway: u16,
}

impl LiveTransmission {
    /// Makes `self` the `first` one, unless an earlier one went to a gateway that is still there.
    /// `delay` is the time that a datagram takes to the gateway.
    pub fn update_first(self, first: &mut Option<Self>, routes: &Routes, delay: Micros) {
        let is_superseded = |first: Self| {
            routes.has_left(first.gateway, first.at + delay..self.at + delay)
                && !routes.has_left(self.gateway, self.at + delay..self.at + delay)
        };
        if first.is_none_or(is_superseded) {
            *first = Some(self);
        }
    }

    /// Whether the gateway failed before `acknowledged_at` and within the bound, so was no survivor.
    pub fn has_gateway_failed(self, routes: &Routes, acknowledged_at: Micros) -> bool {
        !routes.has_left(self.gateway, self.at..self.at)
            && routes.has_left(
                self.gateway,
                self.at..acknowledged_at.min(self.at + RECOVERY_BOUND),
            )
    }
}

/// An exchange that this end has started and whose response it has not read.
#[derive(Clone, Copy, Debug)]
pub(super) struct Exchange {
    pub kind: ExchangeKind,
    pub scheduled_at: Micros,
    /// The stream offset of the request's first byte, once the request is started.
    pub request_offset: u64,
    pub first_sent_at: Option<Micros>,
    pub first_live: Option<LiveTransmission>,
    pub acknowledged_at: Option<Micros>,
}

/// The identity of a connection, which must not change after establishment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Identity {
    pub session: u64,
    pub peer_id: EndpointId,
    local: (Ipv4Addr, u16),
    remote: (Ipv4Addr, u16),
}

impl Identity {
    pub fn new(tuple: Tuple) -> Self {
        let convert_address = |address: InnerAddress| (shorten_address(address.ip), address.port);
        Self {
            session: 0,
            peer_id: EndpointId::OUTSIDE,
            local: convert_address(tuple.source),
            remote: convert_address(tuple.destination),
        }
    }

    pub fn get_tuple(&self) -> pumice_check::Tuple {
        pumice_check::Tuple::new(self.local.into(), self.remote.into())
    }
}

impl From<FlowInfo> for Identity {
    fn from(info: FlowInfo) -> Self {
        Self {
            session: info.session_id.map_or(0, |id| {
                info.plain_tuple
                    .map_or(id, crate::network::compute_plain_session_id)
                    .0
            }),
            peer_id: info.peer_id,
            ..Self::new(info.tuple)
        }
    }
}

#[derive(Debug)]
pub(super) struct Flow {
    pub handle: Handle,
    /// Tells this flow's token from those of earlier flows with the same index.
    pub serial: u32,
    /// An acceptor learns it from the greeting.
    pub id: Option<FlowId>,
    pub identity: Identity,
    /// An opener learns it from the greeting.
    pub acceptor: Option<Endpoint>,
    pub opened_at: Micros,
    pub established_at: Option<Micros>,
    pub reader: Reader,
    pub writer: Writer,
    pub acknowledged_bytes: u64,
    /// The open exchanges, oldest first.
    pub exchanges: InlineQueue<Exchange, 1>,
    /// The newest `exchanges`, whose requests are not started.
    pub unwritten_request_count: u32,
    /// Requests read whose response is not completely written.
    pub unanswered_request_count: u32,
    /// Those of them whose think time has passed and whose response is not started.
    pub due_response_count: u32,
    pub completed_count: u32,
    pub mismatch_count: u32,
    pub sweep: Sweep,
    pub has_read_sweep_request: bool,
    pub is_shut_down: bool,
    pub is_fin_acknowledged: bool,
    pub has_read_end: bool,
    pub path: GatewayPath,
    pub previous_path: GatewayPath,
    pub previous_at: Micros,
    /// Whether the next transmission is part of what happened at `previous_at`.
    pub is_previous_send_pending: bool,
    pub first_unanswered: Option<LiveTransmission>,
    pub last_sent_at: Micros,
}

impl Flow {
    pub fn new(handle: Handle, serial: u32, identity: Identity, time: Micros) -> Self {
        Self {
            handle,
            serial,
            id: None,
            identity,
            acceptor: None,
            opened_at: time,
            established_at: None,
            reader: Reader::default(),
            writer: Writer::default(),
            acknowledged_bytes: 0,
            exchanges: InlineQueue::default(),
            unwritten_request_count: 0,
            unanswered_request_count: 0,
            due_response_count: 0,
            completed_count: 0,
            mismatch_count: 0,
            sweep: Sweep::NotSwept,
            has_read_sweep_request: false,
            is_shut_down: false,
            is_fin_acknowledged: false,
            has_read_end: false,
            path: GatewayPath::default(),
            previous_path: GatewayPath::default(),
            previous_at: time,
            is_previous_send_pending: false,
            first_unanswered: None,
            last_sent_at: time,
        }
    }

    /// Returns the schedule's flow once the connection is established and the flow is known.
    pub fn get_live_id(&self) -> Option<FlowId> {
        self.established_at.and(self.id)
    }

    /// Returns the exchanges begun in either role and not finished.
    pub fn count_pending_exchanges(&self) -> u32 {
        self.exchanges.len() as u32
            + self.unanswered_request_count
            + u32::from(self.reader.is_within_request())
    }

    /// Whether the peer has yet to acknowledge data or the FIN.
    pub fn is_awaiting_acknowledgement(&self) -> bool {
        self.acknowledged_bytes < self.writer.offset || self.is_shut_down
    }

    /// Yields the exchanges whose request is started and not acknowledged, newest first.
    pub fn iter_unacknowledged(&mut self) -> impl Iterator<Item = &mut Exchange> {
        (self.exchanges.iter_mut())
            .rev()
            .skip(self.unwritten_request_count as usize)
            .take_while(|exchange| exchange.acknowledged_at.is_none())
    }

    /// Notes that the peer has acknowledged all written bytes but `unacknowledged_length`. Returns
    /// the first transmission of the newly acknowledged bytes, unless an exchange has timed them.
    pub fn update_acknowledged(
        &mut self,
        unacknowledged_length: usize,
        time: Micros,
    ) -> Option<LiveTransmission> {
        let acknowledged_bytes = self
            .writer
            .offset
            .saturating_sub(unacknowledged_length as u64);
        if acknowledged_bytes <= self.acknowledged_bytes {
            return None;
        }
        self.acknowledged_bytes = acknowledged_bytes;
        let mut first_unanswered = self.first_unanswered.take();
        for exchange in self.iter_unacknowledged() {
            if exchange.request_offset < acknowledged_bytes {
                exchange.acknowledged_at = Some(time);
                first_unanswered.take_if(|first| exchange.first_live == Some(*first));
            }
        }
        first_unanswered
    }

    /// Makes the present path the one that the next exchange is compared with.
    pub fn save_path(&mut self, time: Micros, is_send_pending: bool) {
        (self.previous_at, self.previous_path) = (time, self.path);
        self.is_previous_send_pending = is_send_pending;
    }

    pub fn build_exchange_record(
        &self,
        (flow, side): (FlowId, Side),
        exchange: &Exchange,
        completed_at: Option<Micros>,
    ) -> ExchangeRecord {
        ExchangeRecord {
            flow,
            side,
            kind: exchange.kind,
            scheduled_at: exchange.scheduled_at,
            previous_at: self.previous_at,
            path_before: self.previous_path,
            path_after: self.path,
            first_sent_at: exchange.first_sent_at,
            first_live_at: exchange.first_live.map(|transmission| transmission.at),
            acknowledged_at: exchange.acknowledged_at,
            completed_at,
        }
    }

    /// Returns the record of this end. `current` is its identity as the agent now reports it.
    pub fn build_end_record(
        &self,
        (endpoint, side): (Endpoint, Side),
        peer: Option<Peer>,
        current: Option<Identity>,
        outcome: Outcome,
        time: Micros,
    ) -> EndRecord {
        let identity = current.unwrap_or(self.identity);
        EndRecord {
            flow: self.id,
            peer,
            session: identity.session,
            has_changed: self.established_at.is_some() && identity != self.identity,
            established_at: self.established_at,
            ended_at: time,
            outcome,
            bytes_sent: self.writer.offset,
            bytes_received: self.reader.offset,
            mismatch_count: self.mismatch_count,
            completed_exchanges: self.completed_count,
            pending_exchanges: self.count_pending_exchanges(),
            sweep: self.sweep,
            unanswered: self.first_unanswered.map(|first| Unanswered {
                first_sent_at: first.at,
                last_sent_at: self.last_sent_at,
            }),
            ..EndRecord::new(side, endpoint, identity.get_tuple(), self.opened_at)
        }
    }
}
