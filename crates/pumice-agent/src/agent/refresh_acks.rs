//! Sends the ACK that restores a firewall's long timeout for a plain flow after duplicate ACKs.

use std::cmp::Reverse;

use pumice_wire::{Instant, SegmentHeader};

use super::Agent;
use crate::flow::Phase;
use crate::plain::{Direction, RefreshAction};

impl Agent {
    /// Counts a segment of the plain flow at `index`, which its sequence window has recorded.
    #[inline]
    pub(super) fn count_duplicate_acks(
        &mut self,
        now: Instant,
        index: u32,
        direction: Direction,
        header: &SegmentHeader,
        payload_length: usize,
    ) {
        let has_content = header.get_end_sequence(payload_length) != header.sequence;
        if !self.config.is_plain_peer
            && let Some(plain) = self.plain.get_mut(index)
            && let numbers = plain.window.get_highest_numbers(direction)
            && let Some(deadline) =
                (plain.duplicate_acks).record_segment(now, direction, numbers, has_content)
        {
            let id = self.flows[index].get_id(index);
            self.plain.refresh_times.push(Reverse((deadline, id)));
        }
    }

    pub(super) fn send_refresh_acks(&mut self, now: Instant) {
        while let Some(&Reverse((deadline, id))) = self.plain.refresh_times.peek()
            && deadline <= now
        {
            self.plain.refresh_times.pop();
            let (Some(flow), Some(plain)) =
                (self.flows.get_by_id(id), self.plain.get_mut(id.index))
            else {
                continue;
            };
            match (plain.duplicate_acks).handle_timeout(
                now,
                flow.sequences.is_waiting(),
                flow.sequences.has_received_fin(),
            ) {
                RefreshAction::WaitUntil(deadline) => {
                    self.plain.refresh_times.push(Reverse((deadline, id)))
                }
                RefreshAction::Send {
                    window_decrement,
                    repeat_time,
                } => {
                    if matches!(flow.phase, Phase::Established)
                        && let Some(mut ack) = plain.build_challenge_ack()
                        && let outer_tuple = plain.record.outer_tuple
                        && let Some(target) = self.route_segment(now, id.index, false)
                    {
                        // An open window stays open.
                        ack.window -= u16::from(window_decrement).min(ack.window.saturating_sub(1));
                        self.push_plain_reply(target, outer_tuple, &ack);
                    }
                    (self.plain.refresh_times).extend(repeat_time.map(|time| Reverse((time, id))));
                }
                RefreshAction::None => {}
            }
        }
    }
}
