//! The application's calls on one flow.

use pumice_tcp::{Config, Events, State, WriteError};
use pumice_wire::{InnerAddress, Instant, Tuple};

use super::Stack;
use super::sockets::Socket;
use crate::flow::Phase;
use crate::{ConnectError, Ending, FlowError, FlowId};

impl Stack {
    /// Opens a flow from `source`, on a free port if its port is 0. `Connected` or `Failed` follows.
    pub fn connect(
        &mut self,
        now: Instant,
        source: InnerAddress,
        destination: InnerAddress,
        token: u64,
    ) -> Result<FlowId, ConnectError> {
        let id = self.agent.open_flow(
            now,
            Tuple {
                source,
                destination,
            },
            token,
        )?;
        self.sockets
            .insert(now, id, source.ip.is_ipv6(), None, None);
        Ok(id)
    }

    /// Like [`connect`](Self::connect), from an emulated device. See [`Agent::open_device_flow`](crate::Agent).
    pub fn connect_device(
        &mut self,
        now: Instant,
        tuple: Tuple,
        token: u64,
    ) -> Result<FlowId, ConnectError> {
        let id = self.agent.open_device_flow(now, tuple, token)?;
        self.sockets
            .insert(now, id, tuple.source.ip.is_ipv6(), None, None);
        Ok(id)
    }

    /// Reserves address space for `flow_count` further flows, each from an emulated device or plain peer. A table
    /// that grows may be copied, and a load generator's flows would take that pause for their round-trip time.
    pub fn reserve_device_flows(&mut self, flow_count: usize) {
        self.agent.reserve_device_flows(flow_count);
        self.sockets.reserve_sockets(flow_count);
    }

    /// The socket of a handle that the application holds. It may have a segment to send afterwards.
    #[inline]
    fn get_socket(&mut self, id: FlowId) -> Result<(&mut Socket, &Config), FlowError> {
        self.sockets.mark_dirty(id);
        let socket = self.sockets.get_with_config(id);
        socket
            .filter(|(socket, _)| !socket.is_released)
            .ok_or(FlowError::UnknownFlow)
    }

    /// Queues a prefix of `data` and returns its length. After a short write, `Writable` follows.
    pub fn write(&mut self, id: FlowId, data: &[u8]) -> Result<usize, FlowError> {
        let budget = self.sockets.budget;
        let (socket, config) = self.get_socket(id)?;
        let allowance = budget.get_allowance(socket.connection.get_receive_capacity());
        let allowance = allowance.max(1 << std::mem::take(&mut socket.granted_allowance_log2));
        let prefix = &data[..data
            .len()
            .min(socket.get_writable_length(config, allowance))];
        let length = socket
            .connection
            .write(config, prefix)
            .map_err(|error| match error {
                WriteError::Shutdown => FlowError::Shutdown,
                WriteError::Reset => socket.error.unwrap_or(FlowError::Aborted),
            })?;
        socket.is_write_blocked |= length < data.len();
        self.sockets.update_charge(id);
        Ok(length)
    }

    /// Moves received bytes into `buffer` and returns their count: `Some(0)` at the end of the
    /// stream, and `None` if `Readable` must be awaited. After its data, a failed flow gives its
    /// error, unless the peer's FIN had arrived.
    pub fn read(&mut self, id: FlowId, buffer: &mut [u8]) -> Result<Option<usize>, FlowError> {
        let (socket, config) = self.get_socket(id)?;
        let is_ready = socket.peek()?.is_some();
        let length = is_ready.then(|| socket.connection.read(config, buffer));
        self.sockets.retry_truncated_segment(id);
        Ok(length)
    }

    /// Like [`read`](Self::read) without the copy: the first contiguous unread bytes, which are
    /// empty at the end of the stream. They stay unread until [`consume`](Self::consume).
    pub fn peek(&mut self, id: FlowId) -> Result<Option<&[u8]>, FlowError> {
        self.get_socket(id)?.0.peek()
    }

    /// Discards the first `count` unread bytes.
    pub fn consume(&mut self, id: FlowId, count: usize) {
        if let Ok((socket, config)) = self.get_socket(id) {
            socket.connection.consume(config, count);
            self.sockets.retry_truncated_segment(id);
        }
    }

    /// The bytes that the next write will take. After 0, `Writable` follows.
    pub fn poll_writable_length(&mut self, id: FlowId) -> usize {
        let budget = self.sockets.budget;
        self.get_socket(id).map_or(0, |(socket, config)| {
            let allowance = budget.get_allowance(socket.connection.get_receive_capacity());
            let length = socket.get_writable_length(config, allowance);
            socket.is_write_blocked |= length == 0;
            socket.granted_allowance_log2 = allowance.ilog2() as u8;
            length
        })
    }

    /// The written bytes that the peer has not acknowledged, or `None` if the flow has failed.
    /// It is 1 while only the FIN is unacknowledged.
    pub fn get_unacknowledged_length(&self, id: FlowId) -> Option<usize> {
        let socket = self
            .sockets
            .get(id)
            .filter(|socket| socket.error.is_none())?;
        let connection = &socket.connection;
        Some(
            (connection.get_unacknowledged_length())
                .max(connection.has_unacknowledged_output().into()),
        )
    }

    /// Whether the peer's FIN and all data before it have arrived.
    pub fn has_received_fin(&self, id: FlowId) -> bool {
        (self.sockets.get(id)).is_some_and(|socket| socket.connection.has_received_fin())
    }

    /// Whether [`shutdown`](Self::shutdown) has ended the sending direction.
    pub fn is_shut_down(&self, id: FlowId) -> bool {
        (self.sockets.get(id)).is_some_and(|socket| socket.connection.is_shut_down())
    }

    /// Ends the sending direction after the written data. Reading continues.
    pub fn shutdown(&mut self, id: FlowId) {
        if let Ok((socket, _)) = self.get_socket(id) {
            socket.connection.shutdown();
        }
    }

    /// Releases the handle. The written data is still delivered, and then a FIN, or a reset if the
    /// peer's data is unread. The flow fails if the peer is silent, or keeps its window closed, for
    /// `user_timeout`.
    pub fn close(&mut self, now: Instant, id: FlowId) {
        let is_deferred = self.is_deferred(id);
        let Ok((socket, _)) = self.get_socket(id) else {
            return;
        };
        let connection = &mut socket.connection;
        let is_unused =
            connection.get_state() == State::SynSent && connection.get_unacknowledged_length() == 0;
        if is_unused || is_deferred || socket.is_expired {
            return self.abort(now, id);
        }
        socket.is_released = true;
        if connection.close(now).contains(Events::RESET) {
            self.agent.end_flow(now, id, Ending::Aborted);
        } else {
            self.agent.orphan_flow(id);
        }
    }

    /// Resets the flow, unless it has ended, and releases the handle. As from a kernel, the written
    /// data that the windows admit is sent first. A deferred flow is rejected, so that the gateway
    /// tries another backend.
    pub fn abort(&mut self, now: Instant, id: FlowId) {
        if let Some(syn) = self.sockets.deferred_syns.remove(&id) {
            let reason = pumice_wire::RejectReason::NotListening;
            match syn.is_server_busy {
                true => self.agent.reject_dropped_syn(now, id, &syn.header),
                false => self.agent.reject_flow(now, id, &syn.header, reason),
            }
            return self.forget(id);
        }
        self.sockets.mark_dirty(id);
        let socket = self.sockets.get_with_config(id);
        let Some((socket, config)) = socket.filter(|(socket, _)| !socket.is_released) else {
            return;
        };
        if socket.is_expired {
            return self.forget(id);
        }
        let connection = &mut socket.connection;
        while connection.has_unacknowledged_output()
            && let Some(segment) = connection.poll_segment(config, now)
        {
            (self.agent).send_segment(now, id, &segment.header, segment.payload);
        }
        let has_earlier_loss = connection.take_delivery_failure();
        connection.abort();
        // The application has chosen to discard this data.
        connection.take_delivery_failure();
        connection.consume(config, usize::MAX);
        socket.is_released = true;
        self.sockets.undelivered_count += usize::from(has_earlier_loss);
        self.agent.end_flow(now, id, Ending::Aborted);
    }

    /// Sets whether flows to the local `port` are deferred: `Accepted` comes at their SYN, which is
    /// answered only by [`admit`](Self::admit) or [`abort`](Self::abort).
    pub fn set_deferred_port(&mut self, port: u16, is_deferred: bool) {
        let ports = &mut self.sockets.deferred_ports;
        ports.retain(|other| *other != port);
        ports.extend(is_deferred.then_some(port));
    }

    /// Whether the flow waits for [`admit`](Self::admit).
    pub fn is_deferred(&self, id: FlowId) -> bool {
        self.sockets.deferred_syns.contains_key(&id)
    }

    /// Whether the flow awaits the final ACK of an opener that has not proved its address.
    pub fn is_handshake_unvalidated(&self, id: FlowId) -> bool {
        match self.agent.flows.get_by_id(id).map(|flow| &flow.phase) {
            Some(Phase::Accepting { is_validated, .. }) => {
                !is_validated || self.agent.plain.get(id.index).is_some()
            }
            _ => false,
        }
    }

    /// Sets whether the deferred flow `id` waits for a full accept queue. Its SYNs then do not count as
    /// overload, and [`abort`](Self::abort) causes no refusal.
    pub fn set_server_busy(&mut self, id: FlowId, is_busy: bool) {
        if let Some(syn) = self.sockets.deferred_syns.get_mut(&id) {
            syn.is_server_busy = is_busy;
            self.sockets.mark_dirty(id);
        }
    }

    /// Answers the SYN of a deferred flow. `Connected` or `Failed` follows.
    pub fn admit(&mut self, id: FlowId) {
        self.sockets.deferred_syns.remove(&id);
        self.sockets.mark_dirty(id);
    }

    /// Sends a keepalive, unless the flow already awaits an answer. Without one it fails after
    /// `user_timeout`.
    pub fn send_keepalive(&mut self, now: Instant, id: FlowId) {
        let flow = self.agent.flows.get_by_id(id);
        if (!self.is_awaiting_answer(id)
            || flow.is_some_and(|flow| flow.sequences.is_probe_optional()))
            && let Ok((socket, _)) = self.get_socket(id)
        {
            socket.connection.resend(now);
        }
    }

    /// Records that a call has returned the flow's failure to the application.
    pub fn mark_failure_reported(&mut self, id: FlowId) {
        // The caller of `leave` learns of the data that it discards, whoever else does.
        if let Some(socket) = self.sockets.get_mut(id)
            && socket.error != Some(FlowError::Aborted)
        {
            socket.connection.take_delivery_failure();
        }
    }

    /// The flows that have failed with unacknowledged data, other than by [`abort`](Self::abort),
    /// and without [`mark_failure_reported`](Self::mark_failure_reported). It visits every flow.
    pub fn get_undelivered_count(&self) -> usize {
        self.sockets.count_undelivered()
    }

    /// The closed flows that wait only for the peer's FIN. It visits every flow.
    pub fn count_delivered_orphans(&self) -> usize {
        self.sockets.list_delivered_orphans().len()
    }

    /// Drops the flow with its tuple and backup, and sends nothing.
    pub fn forget(&mut self, id: FlowId) {
        self.sockets.remove(id);
        self.agent.remove_flow(id);
    }
}
