//! The application's calls on one flow.

use pumice_tcp::{Config, State, WriteError};
use pumice_wire::{InnerAddress, Instant, Tuple};

use super::Stack;
use super::sockets::Socket;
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
        self.sockets.insert(id, source.ip.is_ipv6(), None, None);
        Ok(id)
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
        let allowance = self.sockets.budget.get_allowance();
        let (socket, config) = self.get_socket(id)?;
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
    /// stream, and `None` if `Readable` must be awaited. A failed flow gives its error, never an
    /// end of stream.
    pub fn read(&mut self, id: FlowId, buffer: &mut [u8]) -> Result<Option<usize>, FlowError> {
        let (socket, config) = self.get_socket(id)?;
        let is_ready = socket.peek()?.is_some();
        Ok(is_ready.then(|| socket.connection.read(config, buffer)))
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
        }
    }

    /// The bytes that the next write will take. After 0, `Writable` follows.
    pub fn poll_writable_length(&mut self, id: FlowId) -> usize {
        let allowance = self.sockets.budget.get_allowance();
        self.get_socket(id).map_or(0, |(socket, config)| {
            let length = socket.get_writable_length(config, allowance);
            socket.is_write_blocked |= length == 0;
            socket.granted_allowance_log2 = allowance.ilog2() as u8;
            length
        })
    }

    /// The written bytes that the peer has not acknowledged, or `None` if the flow has failed.
    pub fn get_unacknowledged_length(&self, id: FlowId) -> Option<usize> {
        let socket = self
            .sockets
            .get(id)
            .filter(|socket| socket.error.is_none())?;
        Some(socket.connection.get_unacknowledged_length())
    }

    /// Ends the sending direction after the written data. Reading continues.
    pub fn shutdown(&mut self, id: FlowId) {
        if let Ok((socket, _)) = self.get_socket(id) {
            socket.connection.shutdown();
        }
    }

    /// Releases the handle. The written data and a FIN are still delivered, but unread or further
    /// data from the peer resets the flow, and so does a peer that is silent for `user_timeout`.
    pub fn close(&mut self, now: Instant, id: FlowId) {
        let Ok((socket, _)) = self.get_socket(id) else {
            return;
        };
        let connection = &mut socket.connection;
        let is_unused =
            connection.get_state() == State::SynSent && connection.get_unacknowledged_length() == 0;
        if is_unused || socket.is_expired || connection.get_readable_length() > 0 {
            return self.abort(now, id);
        }
        connection.shutdown();
        socket.is_released = true;
        self.agent.orphan_flow(id);
    }

    /// Resets the flow, unless it has ended, and releases the handle.
    pub fn abort(&mut self, now: Instant, id: FlowId) {
        let Ok((socket, _)) = self.get_socket(id) else {
            return;
        };
        if socket.is_expired {
            return self.forget(id);
        }
        socket.connection.abort();
        socket.is_released = true;
        self.agent.end_flow(now, id, Ending::Aborted);
    }

    /// Drops the flow with its tuple and backup, and sends nothing.
    pub fn forget(&mut self, id: FlowId) {
        self.sockets.remove(id);
        self.agent.remove_flow(id);
    }
}
