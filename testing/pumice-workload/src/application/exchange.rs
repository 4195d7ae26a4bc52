//! Requests and responses. Any call here may end its flow, so callers look the index up again.

use pumice_check::{
    ExchangeKind, FlowId, IdentityRecord, Micros, Outcome, Record, Side, Sweep, to_micros,
};

use super::flow::Exchange;
use super::framing::{Format, Item, MessageKind, decode_acceptor, encode_acceptor};
use super::{Application, TimerKind};
use crate::transport::Transport;

impl Application<'_> {
    pub(super) fn start_exchange(
        &mut self,
        transport: &mut Transport,
        index: usize,
        kind: ExchangeKind,
        scheduled_at: Micros,
    ) {
        self.settled_index = self.settled_index.min(index);
        let flow = &mut self.flows[index];
        if flow.is_shut_down {
            return;
        }
        if kind == ExchangeKind::Sweep {
            flow.sweep = Sweep::Started;
        }
        flow.exchanges.push_back(Exchange {
            kind,
            scheduled_at,
            request_offset: 0,
            first_sent_at: None,
            first_live: None,
            acknowledged_at: None,
        });
        flow.unwritten_request_count += 1;
        self.write_messages(transport, index);
    }

    /// Writes the greeting and the due messages, until the send buffer is full.
    pub(super) fn write_messages(&mut self, transport: &mut Transport, index: usize) {
        let flow = &mut self.flows[index];
        let Some(id) = flow.get_live_id() else {
            return;
        };
        let format = Format::new(&self.plan.schedule, id, self.side);
        let greeting = match self.side {
            Side::Opener => id.0,
            Side::Acceptor => encode_acceptor(self.host.endpoint),
        };
        loop {
            if flow.writer.is_idle() {
                let kind = if flow.due_response_count > 0 {
                    flow.due_response_count -= 1;
                    MessageKind::Response
                } else if flow.unwritten_request_count > 0 {
                    let queue = &mut flow.exchanges;
                    let position = queue.len() - flow.unwritten_request_count as usize;
                    flow.unwritten_request_count -= 1;
                    queue[position].request_offset = flow.writer.offset;
                    match queue[position].kind {
                        ExchangeKind::Sweep => MessageKind::SweepRequest,
                        _ => MessageKind::Request,
                    }
                } else {
                    return;
                };
                flow.writer.start_message(&format, kind);
            }
            let bytes = (flow.writer).fill_buffer(&format, greeting, &mut self.write_buffer);
            let completed_kind = match transport.write(flow.handle, bytes) {
                Ok(0) => return,
                Ok(length) => flow.writer.advance_offset(length),
                Err(error) => return self.fail_flow(transport, index, error),
            };
            if completed_kind == Some(MessageKind::Response) {
                flow.unanswered_request_count -= 1;
                flow.completed_count += 1;
                flow.save_path(self.time, true);
                if flow.has_read_sweep_request && flow.unanswered_request_count == 0 {
                    flow.sweep = Sweep::Answered;
                }
            }
        }
    }

    /// Reads and verifies all that has arrived.
    pub(super) fn read_messages(&mut self, transport: &mut Transport, index: usize) {
        let mut buffer = std::mem::take(&mut self.read_buffer);
        while let Some(flow) = self.flows.get(index).filter(|flow| !flow.has_read_end) {
            match transport.read(flow.handle, &mut buffer) {
                Ok(None) => break,
                Ok(Some(0)) => self.handle_end_of_stream(transport, index),
                Ok(Some(length)) => self.handle_bytes(transport, index, &buffer[..length]),
                Err(error) => self.fail_flow(transport, index, error),
            }
        }
        self.read_buffer = buffer;
    }

    fn handle_bytes(&mut self, transport: &mut Transport, index: usize, mut input: &[u8]) {
        let (schedule, sender) = (&self.plan.schedule, self.side.opposite());
        while let Some(flow) = self.flows.get_mut(index).filter(|_| !input.is_empty()) {
            let format = flow.id.map(|id| Format::new(schedule, id, sender));
            let is_expected = match (flow.reader.read_item(format.as_ref(), &mut input), flow.id) {
                (None, _) => true,
                (Some(Item::Greeting(greeting)), _) => {
                    self.handle_greeting(transport, index, greeting)
                }
                (Some(Item::Message(MessageKind::Response)), Some(id)) => {
                    self.handle_response(transport, index, id)
                }
                (Some(Item::Message(kind)), Some(id)) => {
                    flow.has_read_sweep_request |= kind == MessageKind::SweepRequest;
                    self.handle_request(transport, index, id);
                    true
                }
                (Some(Item::Mismatch | Item::Message(_)), _) => false,
            };
            if !is_expected && let Some(flow) = self.flows.get_mut(index) {
                flow.mismatch_count += 1;
                flow.reader.start_discarding();
            }
        }
    }

    /// Returns whether `greeting` names a flow and an acceptor that belong together.
    fn handle_greeting(&mut self, transport: &mut Transport, index: usize, greeting: u64) -> bool {
        let (plan, flow) = (self.plan, &mut self.flows[index]);
        if let Some(id) = flow.id {
            let acceptor = decode_acceptor(greeting);
            let lifetime = plan.find_lifetime(acceptor);
            flow.acceptor = lifetime.map(|lifetime| lifetime.endpoint);
            // The acceptor's own record may be on another host, so both identifiers are recorded.
            if let Some(lifetime) =
                lifetime.filter(|lifetime| lifetime.endpoint_id != flow.identity.peer_id)
            {
                self.records
                    .extend([lifetime.endpoint_id, flow.identity.peer_id].map(|id| {
                        Record::Identity(IdentityRecord {
                            endpoint: acceptor,
                            endpoint_id: id.0,
                        })
                    }));
            }
            return flow.acceptor.is_some() && plan.is_destination(acceptor.target, id);
        }
        let id = FlowId(greeting);
        if !plan.schedule.contains_flow(id) {
            return false;
        }
        flow.id = Some(id);
        self.start_flow_load(transport, index);
        plan.is_destination(self.host.endpoint.target, id)
    }

    fn handle_request(&mut self, transport: &mut Transport, index: usize, id: FlowId) {
        let flow = &mut self.flows[index];
        flow.unanswered_request_count += 1;
        match to_micros(self.plan.schedule.get_class(id).think_time) {
            0 => {
                flow.due_response_count += 1;
                self.write_messages(transport, index);
            }
            think_time => self.set_timer(index, self.time + think_time, TimerKind::Response),
        }
    }

    /// Returns whether a request awaited the response.
    fn handle_response(&mut self, transport: &mut Transport, index: usize, id: FlowId) -> bool {
        let flow = &mut self.flows[index];
        let is_awaited = flow.exchanges.len() > flow.unwritten_request_count as usize;
        let Some(mut exchange) = is_awaited.then(|| flow.exchanges.pop_front()).flatten() else {
            return false;
        };
        let acknowledged_at = *exchange.acknowledged_at.get_or_insert(self.time);
        (exchange.first_live)
            .take_if(|first| first.has_gateway_failed(&self.plan.routes, acknowledged_at));
        let record = flow.build_exchange_record((id, self.side), &exchange, Some(self.time));
        self.records.push(Record::Exchange(record));
        self.progress.exchange_count += 1;
        flow.completed_count += 1;
        flow.save_path(self.time, false);
        if exchange.kind == ExchangeKind::Sweep {
            flow.sweep = Sweep::Completed;
        }
        if self.plan.schedule.get_class(id).is_short() && flow.exchanges.is_empty() {
            flow.is_shut_down = true;
            transport.shutdown(flow.handle);
        }
        true
    }

    /// The initiator of a short flow shuts down after its exchange, and the responder follows.
    fn handle_end_of_stream(&mut self, transport: &mut Transport, index: usize) {
        let (schedule, flow) = (&self.plan.schedule, &mut self.flows[index]);
        flow.has_read_end = true;
        let is_expected = flow.id.is_some_and(|id| {
            schedule.get_class(id).is_short()
                && flow.reader.is_idle()
                && flow.completed_count > 0
                && flow.count_pending_exchanges() == 0
                && flow.is_shut_down == (schedule.get_initiator(id) == self.side)
        });
        if !is_expected {
            let handle = self.remove_flow(transport, index, Outcome::UnexpectedEof);
            transport.abort(self.now, handle);
        } else if !std::mem::replace(&mut flow.is_shut_down, true) {
            transport.shutdown(flow.handle);
        }
    }
}
