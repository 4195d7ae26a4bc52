//! Schedules the ACK that restores a firewall's long timeout for a plain flow after duplicate ACKs.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use pumice_wire::{Instant, SegmentHeader, Tuple};

use super::duplicate_acks::RefreshAction;
use super::{Direction, PlainTable};
use crate::FlowId;
use crate::flow::Phase;
use crate::flow_table::FlowTable;

#[derive(Debug)]
pub(crate) struct RefreshAcks {
    is_enabled: bool,
    /// When to check each flow that may need a [refresh ACK](super::duplicate_acks).
    check_times: BinaryHeap<Reverse<(Instant, FlowId)>>,
}

impl RefreshAcks {
    pub fn new(is_enabled: bool) -> Self {
        Self {
            is_enabled,
            check_times: BinaryHeap::new(),
        }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.check_times
            .peek()
            .map(|&Reverse((deadline, _))| deadline)
    }

    /// Counts a segment of the plain flow `id`, which its sequence window has recorded.
    #[inline]
    pub fn record_segment(
        &mut self,
        now: Instant,
        (table, id): (&mut PlainTable, FlowId),
        direction: Direction,
        (header, payload_length): (&SegmentHeader, usize),
    ) {
        let has_content = header.get_end_sequence(payload_length) != header.sequence;
        if self.is_enabled
            && let Some(plain) = table.get_mut(id.index)
            && let numbers = plain.window.get_highest_numbers(direction)
            && let Some(deadline) =
                (plain.duplicate_acks).record_segment(now, direction, numbers, has_content)
        {
            self.check_times.push(Reverse((deadline, id)));
        }
    }

    /// The next ACK that is due, after its flow's index and outer tuple.
    pub fn poll_ack(
        &mut self,
        now: Instant,
        flows: &FlowTable,
        table: &mut PlainTable,
    ) -> Option<(u32, Tuple, SegmentHeader)> {
        while self.get_deadline()? <= now {
            let Reverse((_, id)) = self.check_times.pop()?;
            let (Some(flow), Some(plain)) = (flows.get_by_id(id), table.get_mut(id.index)) else {
                continue;
            };
            let sequences = &flow.sequences;
            match (plain.duplicate_acks).handle_timeout(
                now,
                sequences.is_waiting(),
                sequences.has_received_fin(),
            ) {
                RefreshAction::WaitUntil(deadline) => {
                    self.check_times.push(Reverse((deadline, id)))
                }
                RefreshAction::Send {
                    window_decrement,
                    repeat_time,
                } => {
                    (self.check_times).extend(repeat_time.map(|time| Reverse((time, id))));
                    if matches!(flow.phase, Phase::Established)
                        && let Some(mut ack) = plain.build_challenge_ack()
                    {
                        // An open window stays open.
                        ack.window -= u16::from(window_decrement).min(ack.window.saturating_sub(1));
                        return Some((id.index, plain.record.outer_tuple, ack));
                    }
                }
                RefreshAction::None => {}
            }
        }
        None
    }
}
