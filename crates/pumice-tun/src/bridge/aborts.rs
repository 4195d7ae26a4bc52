//! Delays the reset of an aborted socket until the peer has the data before it. A reset is repeated through
//! other gateways, so it would overtake data that is late or lost.

use std::time::Duration;

use pumice_agent::FlowId;
use pumice_wire::{Instant, SegmentHeader, TcpFlags, Tuple};

use super::Bridge;
use crate::coalescer::Coalescer;
use crate::connection::Stage;

/// The reset overtakes data that has made no progress for this long.
const RESET_STALL_TIMEOUT: Duration = Duration::from_secs(2);

impl Bridge {
    /// Takes the `reset` that the socket of `id` has sent.
    pub(super) fn handle_socket_reset(&mut self, now: Instant, id: FlowId, reset: &SegmentHeader) {
        match self.connections.get_mut(id) {
            Some(connection) if connection.has_deliverable_content() => {
                connection.stage = Stage::Aborting;
                connection.pending_reset = Some(reset.sequence);
                self.schedule_check(id, now + RESET_STALL_TIMEOUT);
            }
            _ => {
                // A restored flow may have no other sequence numbers for the repeats of the reset.
                (self.agent).restore_sequences(id, reset.sequence, reset.acknowledgment);
                self.agent.send_segment(now, id, reset, [&[], &[]]);
                self.fail_connection(now, id);
            }
        }
    }

    /// Ends the flow of `tuple`, whose socket has vanished without a segment.
    pub fn handle_deleted_socket(&mut self, now: Instant, tuple: &Tuple) {
        let id = self.agent.find_flow_by_tuple(tuple);
        let Some(connection) = (id.and_then(|id| self.connections.get_mut(id)))
            .filter(|own| matches!(own.stage, Stage::Unconfirmed | Stage::Established))
        else {
            return;
        };
        let id = connection.id;
        if !connection.is_stream_incomplete() {
            self.release_connection(now, id);
        // Resends complete a stream whose final segment they have, or end at `user_timeout`.
        } else if !(connection.has_final_segment() && self.agent.is_awaiting_answer(id)) {
            self.abort_connection(now, id);
        }
    }

    /// Handles the peer's segment in [`Stage::Aborting`].
    pub(super) fn handle_segment_after_abort(
        &mut self,
        now: Instant,
        id: FlowId,
        (header, payload): (&SegmentHeader, &[u8]),
        output: &mut Coalescer,
    ) {
        if header.flags.contains(TcpFlags::RST) {
            return self.abort_connection(now, id);
        }
        let Some(connection) = (self.connections.get_mut(id))
            .filter(|_| header.flags & (TcpFlags::SYN | TcpFlags::ACK) == TcpFlags::ACK)
        else {
            return;
        };
        let has_progress = (connection.get_peer_acknowledgment())
            .is_none_or(|(acknowledgment, _)| acknowledgment.is_before(header.acknowledgment));
        connection.deliver_segment(header, payload, output);
        if !connection.has_deliverable_content() {
            return self.abort_connection(now, id);
        }
        if connection.take_next_gap() {
            self.resend_segment(now, id);
        }
        if has_progress {
            self.schedule_check(id, now + RESET_STALL_TIMEOUT);
        }
    }
}
