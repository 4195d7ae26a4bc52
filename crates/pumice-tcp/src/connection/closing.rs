//! The ways in which the application or the layer below ends a connection.

use core::time::Duration;

use pumice_wire::{Instant, SequenceNumber};

use super::{Connection, Flags, NO_DEADLINE};
use crate::{Config, Events, State};

/// A reset that follows written data waits this long for progress, beyond two retransmission timeouts.
const RESET_STALL_TIMEOUT: Duration = Duration::from_secs(1);

impl Connection {
    /// Queues a FIN after the written data. Reading continues.
    pub fn shutdown(&mut self) {
        if self.flags.intersects(Flags::SHUT_DOWN | Flags::RESET) {
            return;
        }
        self.flags.insert(Flags::SHUT_DOWN);
        self.sender.get_or_insert_default();
        match self.state {
            State::Established => self.state = State::FinWait1,
            State::CloseWait => self.state = State::LastAck,
            _ => {}
        }
    }

    /// Ends reading and writing. The written data is delivered, and then a FIN, or a RST if data
    /// of the peer is unread or arrives later (RFC 2525, 2.17). A peer that keeps its window closed
    /// for [`Config::orphan_timeout`] is reset. Returns [`Events::RESET`] if the RST is due now.
    pub fn close(&mut self, now: Instant) -> Events {
        self.flags.insert(Flags::ORPHAN);
        if self.receiver.take().is_some() {
            self.flags.insert(Flags::INPUT_DISCARDED);
        } else {
            self.shutdown();
        }
        if let Some(sender) = &mut self.sender {
            sender.last_progress_time = now;
        }
        self.reset_if_delivered()
    }

    /// Discards the unacknowledged data and queues a RST, unless the connection has ended. Unread
    /// data stays readable.
    pub fn abort(&mut self) {
        if !self.has_ended() {
            self.close_by_reset();
            self.queue_reset(self.send_next);
        }
    }

    /// Closes the connection as a RST would, on evidence from below TCP. Unread data stays readable.
    pub fn handle_external_reset(&mut self) {
        if !self.has_ended() {
            self.close_by_reset();
        }
    }

    /// Whether the state is `TimeWait` or `Closed`.
    pub fn has_ended(&self) -> bool {
        matches!(self.state, State::TimeWait | State::Closed)
    }

    /// Aborts a connection that has discarded input, once everything written is acknowledged.
    #[inline]
    pub(super) fn reset_if_delivered(&mut self) -> Events {
        if !self.flags.contains(Flags::INPUT_DISCARDED) || self.sender.is_some() || self.has_ended()
        {
            return Events::empty();
        }
        self.abort();
        Events::RESET
    }

    /// When a closed connection gives up delivering its data.
    #[inline]
    pub(super) fn get_orphan_deadline(&self, config: &Config) -> Instant {
        match &self.sender {
            Some(sender) if self.flags.contains(Flags::INPUT_DISCARDED) => {
                sender.last_progress_time
                    + (RESET_STALL_TIMEOUT + 2 * self.path.rtt.get_timeout_after(0))
            }
            Some(sender) if self.flags.contains(Flags::ORPHAN) && self.send_window == 0 => {
                sender.last_progress_time + config.orphan_timeout
            }
            _ => NO_DEADLINE,
        }
    }

    pub(super) fn close_by_reset(&mut self) {
        let is_fin_awaited = std::mem::replace(&mut self.state, State::Closed) == State::FinWait1;
        self.flags.insert(Flags::RESET);
        self.flags.remove(Flags::RESET_PENDING);
        if self
            .sender
            .take()
            .is_some_and(|sender| is_fin_awaited || !sender.bytes.is_empty())
        {
            self.flags.insert(Flags::OUTPUT_DISCARDED);
        }
        self.retransmission_deadline = NO_DEADLINE;
        self.ack_deadline = NO_DEADLINE;
        if let Some(receiver) = &mut self.receiver {
            receiver.reassembly = None;
        }
        self.release_empty_receiver();
    }

    /// Whether a reset has discarded written data since [`Self::take_delivery_failure`].
    pub fn has_delivery_failure(&self) -> bool {
        self.flags.contains(Flags::OUTPUT_DISCARDED)
    }

    /// Whether a reset has discarded written data since the last call.
    pub fn take_delivery_failure(&mut self) -> bool {
        let has_failed = self.has_delivery_failure();
        self.flags.remove(Flags::OUTPUT_DISCARDED);
        has_failed
    }

    /// Whether the peer's FIN and all data before it have arrived.
    pub fn has_received_fin(&self) -> bool {
        self.flags.contains(Flags::FIN_RECEIVED)
    }

    /// Whether a FIN follows the written data.
    pub fn is_shut_down(&self) -> bool {
        self.flags.contains(Flags::SHUT_DOWN)
    }

    /// Whether [`Self::close`] was called.
    pub fn is_orphan(&self) -> bool {
        self.flags.contains(Flags::ORPHAN)
    }

    pub(super) fn queue_reset(&mut self, sequence: SequenceNumber) {
        self.flags.insert(Flags::RESET_PENDING);
        self.reset_sequence = sequence;
    }
}
