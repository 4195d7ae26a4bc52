//! Keeps a plain server's connection until no copy of its first bytes can arrive any more.
//!
//! A server that uses SYN cookies accepts such a copy as a new connection if it has no state for the
//! tuple, and reads the bytes again. So a flow that has resent them delays the segment that would end that
//! state: its RST, or the ACK of the server's FIN.

use std::time::Duration;

use pumice_wire::{Instant, SegmentHeader, SequenceNumber, TcpFlags};

use super::Agent;
use crate::link::Target;

/// A gateway discards its queue after a pause of 2 s, and needs some time to read it after a shorter one.
const MAX_COPY_LIFETIME: Duration = Duration::from_millis(2500);

impl Agent {
    /// Starts or extends the guard of the plain flow at `index`, if the payload at `sequence` that it is
    /// about to send repeats an opener's first bytes.
    #[inline]
    pub(super) fn guard_resent_bytes(
        &mut self,
        now: Instant,
        index: u32,
        sequence: SequenceNumber,
    ) {
        let flow = &self.flows[index];
        // An emulated plain peer stands for an ordinary TCP, which has no guard.
        if flow.is_opener
            && !self.config.is_plain_peer
            && sequence == SequenceNumber(flow.flow_key) + 1
            && flow.is_active()
            && let Some(plain) = self.plain.get_mut(index)
            && (plain.window.is_restored || sequence.is_before(plain.window.send_next))
        {
            let deadline = now + MAX_COPY_LIFETIME;
            plain.replay_guard.get_or_insert_default().deadline = deadline;
            (self.plain.guard_deadlines).push_back((deadline, flow.get_id(index)));
        }
    }

    /// Returns whether the plain flow at `index` has a guard, which then sends `reset` when it ends.
    pub(super) fn try_delay_reset(
        &mut self,
        index: u32,
        target: Target,
        reset: &SegmentHeader,
    ) -> bool {
        let plain = self.plain.get_mut(index);
        let Some(guard) = plain.and_then(|plain| plain.replay_guard.as_mut()) else {
            return false;
        };
        guard.delayed_segment = Some((target, reset.clone()));
        // The timer would repeat `reset`, and take the missing answer for a gateway's failure. It rounds
        // down to milliseconds.
        let deadline = guard.deadline + Duration::from_millis(1);
        self.flows[index].resend_timer.set_deadline(deadline);
        true
    }

    /// Ends the guards whose deadline is not after `now`.
    pub(super) fn expire_replay_guards(&mut self, now: Instant) {
        while let Some((deadline, id)) =
            (self.plain.guard_deadlines).pop_front_if(|(deadline, _)| *deadline <= now)
        {
            if self.flows.get_by_id(id).is_some()
                && (self.plain.get_replay_guard(id.index))
                    .is_some_and(|guard| guard.deadline == deadline)
                && self.end_replay_guard(id.index).contains(TcpFlags::RST)
            {
                self.flows[id.index].resend_timer.restart(now);
                self.schedule_flow(id.index);
            }
        }
    }

    /// Removes any guard of the flow at `index`. Sends the segment that it has delayed, and returns its flags.
    pub(super) fn end_replay_guard(&mut self, index: u32) -> TcpFlags {
        if let Some(plain) = self.plain.get_mut(index)
            && let Some((target, header)) =
                (plain.replay_guard.take()).and_then(|guard| guard.delayed_segment)
            && let outer_tuple = plain.record.outer_tuple
            && !self.is_silenced()
        {
            self.push_plain_reply(target, outer_tuple, &header);
            return header.flags;
        }
        TcpFlags::empty()
    }
}
