//! Opening, accepting and ending flows.

use pumice_agent::{EventKind, FlowError};
use pumice_check::{
    Direction, EndRecord, Endpoint, ExchangeKind, FlowId, Operation, Outcome, Peer, Record, Role,
    SECOND, ScheduledEvent, Side, Target,
};
use pumice_wire::{Instant, Tuple};

use super::flow::{Flow, Identity};
use super::{Application, TimerKind, encode_token};
use crate::transport::{Event, Handle, Transport};

impl Application<'_> {
    /// Ends every flow with `outcome`, sends nothing, and passes all records to `write_record`.
    pub fn finish(
        &mut self,
        now: Instant,
        transport: &Transport,
        outcome: Outcome,
        mut write_record: impl FnMut(Record),
    ) {
        self.set_time(now);
        for index in 0..self.flows.get_index_limit() {
            if self.flows.contains(index) {
                self.remove_flow(transport, index, outcome);
            }
            self.records.drain(..).for_each(&mut write_record);
        }
        self.records.drain(..).for_each(write_record);
        self.opens.clear();
        self.timers.clear();
        self.selections.clear();
    }

    pub(super) fn open_flow(&mut self, transport: &mut Transport, id: FlowId) {
        let tuple = Tuple {
            source: self.plan.get_source(self.host.endpoint, id),
            destination: self.plan.get_destination(id, self.time),
        };
        let (identity, serial) = (Identity::new(tuple), self.allocate_serial());
        let token = encode_token(self.flows.get_vacant_index(), serial);
        let stack = &mut transport.stack;
        let handle = match (
            self.plan.schedule.get_class(id).is_udp(),
            self.plan.is_emulating_devices(self.host),
        ) {
            (true, _) => transport.connect_udp(self.now, tuple, token),
            (false, true) => (stack.connect_device(self.now, tuple, token).ok()).map(Handle::Tcp),
            (false, false) => (stack
                .connect(self.now, tuple.source, tuple.destination, token)
                .ok())
            .map(Handle::Tcp),
        };
        match handle {
            Some(handle) => {
                let flow = Flow::new(handle, serial, identity, self.time);
                self.flows.insert(Flow {
                    id: Some(id),
                    ..flow
                });
            }
            None => {
                let endpoint = self.get_recording_endpoint(Some(id));
                self.records.push(Record::End(EndRecord {
                    flow: Some(id),
                    outcome: Outcome::Refused,
                    ..EndRecord::new(self.side, endpoint, identity.get_tuple(), self.time)
                }));
            }
        }
    }

    pub(super) fn handle_event(
        &mut self,
        transport: &mut Transport,
        event: Event,
        gateway: Option<u16>,
    ) {
        let index = match event.kind {
            // A driver defers a port to emulate a proxy whose server is down.
            EventKind::Accepted(_)
                if (event.flow.to_tcp()).is_some_and(|id| transport.stack.is_deferred(id)) =>
            {
                return transport.abort(self.now, event.flow);
            }
            EventKind::Accepted(_) => self.accept_flow(transport, event.flow),
            _ => self.find_index(event.token),
        };
        let Some(index) = index else {
            return;
        };
        self.settled_index = self.settled_index.min(index);
        if let EventKind::Failed(error) = event.kind {
            return self.fail_flow(transport, index, error);
        }
        let flow = &mut self.flows[index];
        flow.path.receive = gateway.unwrap_or(flow.path.receive);
        self.update_acknowledged(transport, index, self.time);
        let flow = &self.flows[index];
        match event.kind {
            EventKind::Connected | EventKind::Accepted(_) => {
                self.establish_flow(transport, index);
                self.read_messages(transport, index);
            }
            EventKind::Readable => self.read_unless_paused(transport, index),
            EventKind::Writable => self.write_messages(transport, index),
            EventKind::Closed => {
                self.read_messages(transport, index);
                if self.flows.contains(index) {
                    self.record_fin_acknowledged(index);
                    let handle = self.remove_flow(transport, index, Outcome::Closed);
                    transport.close(self.now, handle);
                }
            }
            EventKind::Acknowledged
                if flow.is_shut_down && !transport.is_awaiting_answer(flow.handle) =>
            {
                self.record_fin_acknowledged(index);
            }
            EventKind::Acknowledged | EventKind::Failed(_) => {}
        }
    }

    fn accept_flow(&mut self, transport: &mut Transport, handle: Handle) -> Option<usize> {
        let identity = transport.get_flow_info(handle)?.into();
        let serial = self.allocate_serial();
        let index = self
            .flows
            .insert(Flow::new(handle, serial, identity, self.time));
        transport.set_token(handle, encode_token(index, serial));
        Some(index)
    }

    fn establish_flow(&mut self, transport: &mut Transport, index: usize) {
        let flow = &mut self.flows[index];
        flow.established_at = Some(self.time);
        if self.side == Side::Acceptor {
            flow.path.send = flow.path.receive;
        }
        flow.save_path(self.time, true);
        if self.side == Side::Opener {
            flow.identity =
                (transport.get_flow_info(flow.handle)).map_or(flow.identity, Identity::from);
            self.progress.established_count += 1;
            self.start_flow_load(transport, index);
        }
    }

    /// Starts the load of a flow that has just become both established and known.
    pub(super) fn start_flow_load(&mut self, transport: &mut Transport, index: usize) {
        let flow = &self.flows[index];
        let (Some(id), Some(established_at)) = (flow.id, flow.established_at) else {
            return;
        };
        self.offer_to_selections(index);
        if self.plan.schedule.get_initiator(id) == self.side {
            self.schedule_periodic_exchange(index, established_at);
            self.start_exchange(transport, index, ExchangeKind::Opening, established_at);
        } else if self.side == Side::Opener {
            self.write_messages(transport, index);
        }
    }

    pub(super) fn schedule_periodic_exchange(&mut self, index: usize, after: u64) {
        let id = self.flows[index].id;
        if let Some(at) = id.and_then(|id| self.plan.schedule.get_next_exchange_time(id, after)) {
            self.set_timer(index, at, TimerKind::Periodic);
        }
    }

    pub(super) fn fail_flow(&mut self, transport: &mut Transport, index: usize, error: FlowError) {
        let outcome = match error {
            FlowError::Refused(_) => Outcome::Refused,
            FlowError::TimedOut => Outcome::TimedOut,
            _ => Outcome::Reset,
        };
        let handle = self.remove_flow(transport, index, outcome);
        transport.close(self.now, handle);
    }

    /// Records the end of a flow, and returns its handle for the caller to release.
    pub(super) fn remove_flow(
        &mut self,
        transport: &Transport,
        index: usize,
        outcome: Outcome,
    ) -> Handle {
        let flow = self.flows.remove(index);
        if let Some(id) = flow.id {
            self.records.extend(flow.exchanges.iter().map(|exchange| {
                Record::Exchange(flow.build_exchange_record((id, self.side), exchange, None))
            }));
        }
        let current = transport.get_flow_info(flow.handle).map(Identity::from);
        let end = (self.get_recording_endpoint(flow.id), self.side);
        let record =
            flow.build_end_record(end, self.find_acceptor(&flow), current, outcome, self.time);
        self.records.push(Record::End(record));
        let is_counted = self.side == Side::Opener && flow.established_at.is_some();
        self.progress.ended_count += u64::from(is_counted);
        flow.handle
    }

    /// Whether waiting longer cannot change the record of `flow`.
    pub(super) fn is_settled(&self, flow: &Flow) -> bool {
        let Some(id) = flow.id else {
            // The opener is unsettled until its greeting is acknowledged.
            return true;
        };
        let is_awaiting_peer =
            flow.count_pending_exchanges() > 0 || self.plan.schedule.get_class(id).is_short();
        let is_idle = flow.established_at.is_some()
            && flow.acknowledged_bytes == flow.writer.offset
            && (!is_awaiting_peer || (!flow.is_shut_down && self.has_peer_departed(flow, id)));
        is_idle || self.has_device_vanished(flow, id)
    }

    /// Whether `flow` was accepted before its device lost power. A run does not wait for its timeout.
    fn has_device_vanished(&self, flow: &Flow, id: FlowId) -> bool {
        let is_cause = |event: &ScheduledEvent| matches!(&event.operation, Operation::Vanish(flows) if flows.contains(id) && event.at >= flow.opened_at);
        self.side == Side::Acceptor && self.plan.schedule.events().iter().any(is_cause)
    }

    /// Whether the schedule has removed the other end of `flow`, which then sends nothing more.
    fn has_peer_departed(&self, flow: &Flow, id: FlowId) -> bool {
        let schedule = &self.plan.schedule;
        let peer = match self.side {
            Side::Opener => self.find_acceptor(flow).map(|peer| peer.target),
            Side::Acceptor => Some(schedule.get_opener(id)),
        };
        // The peer's last datagram may still have been in flight when this end saw the flow first.
        let span = flow.opened_at.saturating_sub(SECOND)..=schedule.duration();
        let lifetimes = peer.map_or(&[][..], |peer| self.plan.timeline.get_lifetimes(peer));
        lifetimes
            .iter()
            .any(|lifetime| span.contains(&lifetime.end))
            || schedule.events().iter().any(|event| {
                matches!(&event.operation, Operation::Forget { flows, .. } | Operation::Vanish(flows) if flows.contains(id))
                    && span.contains(&event.at)
            })
    }

    /// Returns what an opener knows of the other end of `flow`.
    fn find_acceptor(&self, flow: &Flow) -> Option<Peer> {
        let id = flow.id.filter(|_| self.side == Side::Opener)?;
        let schedule = &self.plan.schedule;
        flow.acceptor.map(Peer::from).or_else(|| {
            let target = match schedule.get_class(id).direction {
                Direction::Outbound => Target::new(Role::Server, schedule.get_destination(id)),
                _ => (self.plan.timeline).find_identifier_holder(flow.identity.peer_id)?,
            };
            Some(Peer {
                target,
                generation: None,
            })
        })
    }

    /// A device shard records each flow under the flow's own device.
    fn get_recording_endpoint(&self, id: Option<FlowId>) -> Endpoint {
        match id.filter(|_| self.host.endpoint.target.role == Role::Device) {
            Some(id) => Endpoint {
                target: self.plan.schedule.get_opener(id),
                generation: 0,
            },
            None => self.host.endpoint,
        }
    }

    fn allocate_serial(&mut self) -> u32 {
        self.last_serial = self.last_serial.checked_add(1).unwrap_or(1);
        self.last_serial
    }
}
