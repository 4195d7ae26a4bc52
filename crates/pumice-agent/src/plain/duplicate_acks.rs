//! Detects that a plain flow has gone idle after a run of duplicate ACKs.
//!
//! Linux's connection tracking counts a segment that has the direction, numbers and window of the previous
//! one as a retransmission. After three it keeps the entry for 300 s instead of 5 days, until a different
//! segment passes. Needless retransmissions draw such ACKs, so this end follows them with a *refresh ACK*.

use std::time::Duration;

use pumice_wire::{Instant, SequenceNumber};

/// The idle time before a refresh ACK. It exceeds the 2 s after which a paused gateway discards its queue,
/// so no late copy draws further duplicates.
const REFRESH_DELAY: Duration = Duration::from_secs(3);
/// One below `nf_conntrack_tcp_max_retrans`, since a duplicate can be lost after the firewall has seen it.
const MIN_DUPLICATE_COUNT: u8 = 2;
/// No TCP answers a refresh ACK, so this many are sent, [`REFRESH_DELAY`] apart, in case some are lost.
const MAX_REFRESH_COUNT: u8 = 3;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Direction {
    Sent,
    Received,
}

/// The empty segments of one direction since its numbers last advanced. The other direction's segments do
/// not end a run, since a firewall may see the two directions in another order.
#[derive(Clone, Copy, Debug, Default)]
struct Run {
    /// The sum of the direction's highest sequence and acknowledgment numbers.
    progress: u32,
    duplicate_count: u8,
}

/// What [`DuplicateAcks::handle_timeout`] asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RefreshAction {
    None,
    WaitUntil(Instant),
    Send {
        /// Makes the refresh ACK differ from this end's duplicates and from the earlier refresh ACKs.
        window_decrement: u8,
        repeat_time: Option<Instant>,
    },
}

#[derive(Debug, Default)]
pub(crate) struct DuplicateAcks {
    /// Indexed by [`Direction`].
    runs: [Run; 2],
    last_segment_time: Instant,
    /// Whether data or a FIN has passed since the last refresh ACK. Without this condition two agents could
    /// answer each other's refresh ACKs on a path that duplicates.
    has_content: bool,
    /// Whether a run has reached [`MIN_DUPLICATE_COUNT`] since the flow was last idle. Newer segments do not
    /// clear this, since a paused gateway can deliver the run after them.
    has_long_run: bool,
    is_timer_running: bool,
    /// The refresh ACKs since the last recorded segment.
    refresh_count: u8,
}

impl DuplicateAcks {
    /// Records a segment, after which the highest sequence and acknowledgment numbers of `direction` are
    /// `numbers`. Returns the deadline of a timer to start.
    #[inline]
    pub fn record_segment(
        &mut self,
        now: Instant,
        direction: Direction,
        numbers: [SequenceNumber; 2],
        has_content: bool,
    ) -> Option<Instant> {
        // Keepalives and their answers alternate, so they form no run.
        if std::mem::take(&mut self.refresh_count) > 0
            || now - self.last_segment_time >= REFRESH_DELAY && !self.is_timer_running
        {
            self.runs.iter_mut().for_each(|run| run.duplicate_count = 0);
            self.has_long_run = false;
        }
        self.last_segment_time = now;
        self.has_content |= has_content;
        let run = &mut self.runs[direction as usize];
        let progress = numbers[0].0.wrapping_add(numbers[1].0);
        run.duplicate_count = match std::mem::replace(&mut run.progress, progress) == progress {
            true => run.duplicate_count.saturating_add(u8::from(!has_content)),
            false => 0,
        };
        self.has_long_run |= run.duplicate_count >= MIN_DUPLICATE_COUNT;
        (self.has_long_run && self.has_content && !self.is_timer_running).then(|| {
            self.is_timer_running = true;
            now + REFRESH_DELAY
        })
    }

    /// A flow that `is_waiting` for an answer needs no refresh ACK, because it will resend. One that
    /// `has_received_fin` gets no repeats, since a closed peer resets it after its `tcp_fin_timeout`.
    pub fn handle_timeout(
        &mut self,
        now: Instant,
        is_waiting: bool,
        has_received_fin: bool,
    ) -> RefreshAction {
        let deadline = self.last_segment_time + REFRESH_DELAY;
        self.is_timer_running = now < deadline;
        if self.is_timer_running {
            return RefreshAction::WaitUntil(deadline);
        }
        let is_due = self.refresh_count > 0 || self.has_long_run && self.has_content;
        if is_waiting || !is_due {
            return RefreshAction::None;
        }
        let has_sent_duplicates = self.runs[Direction::Sent as usize].duplicate_count > 0;
        let window_decrement = self.refresh_count + u8::from(has_sent_duplicates);
        self.has_content = false;
        self.refresh_count += 1;
        self.is_timer_running = self.refresh_count < MAX_REFRESH_COUNT && !has_received_fin;
        RefreshAction::Send {
            window_decrement,
            repeat_time: self.is_timer_running.then(|| now + REFRESH_DELAY),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_segment(
        acks: &mut DuplicateAcks,
        now: Instant,
        has_content: bool,
    ) -> Option<Instant> {
        acks.record_segment(
            now,
            Direction::Received,
            [SequenceNumber(1); 2],
            has_content,
        )
    }

    #[test]
    fn only_content_permits_another_refresh_ack() {
        let (mut acks, start) = (DuplicateAcks::default(), Instant::ZERO);
        record_segment(&mut acks, start, true);
        let deadline = (0..4).find_map(|_| record_segment(&mut acks, start, false));
        assert_eq!(deadline, Some(start + REFRESH_DELAY));
        let now = start + REFRESH_DELAY;
        assert!(matches!(
            acks.handle_timeout(now, false, true),
            RefreshAction::Send { .. }
        ));
        assert!((0..300).all(|_| record_segment(&mut acks, now, false).is_none()));
        assert!(record_segment(&mut acks, now, true).is_some());
    }

    #[test]
    fn keepalives_form_no_run() {
        let (mut acks, start) = (DuplicateAcks::default(), Instant::ZERO);
        record_segment(&mut acks, start, true);
        for index in 1..10 {
            assert_eq!(
                record_segment(&mut acks, start + REFRESH_DELAY * index, false),
                None
            );
        }
    }
}
