//! When a waiting flow next resends, and which of TCP's retransmissions that replaces.

use std::time::Duration;

use pumice_wire::{Instant, SegmentHeader};

use super::{Flags, Liveness};

/// The second resend waits at least this long, so that a slow recovery causes no further load.
const MIN_REPEAT_INTERVAL: Duration = Duration::from_millis(250);
/// Resends reach this interval whatever TCP's backoff, so a returning path is found at once.
/// Four fit the 2 s of a recovery, in which one may meet a dead gateway and one a cold one.
pub(crate) const MAX_REPEAT_INTERVAL: Duration = Duration::from_millis(450);
/// The longest wait for an answer on a slow path, and the interval while the window is closed.
pub(super) const SLOW_REPEAT_INTERVAL: Duration = Duration::from_secs(1);
/// These follow-ups cover the 2 s of a recovery, in which a cold gateway catches up.
const CONSECUTIVE_FOLLOW_UP_COUNT: u8 = 4;
/// The count of resends wraps to this, which is past every special case of the first ones.
const WRAPPED_RESEND_COUNT: u8 = 100;

/// What the load on the cluster demands of the next resend.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Backoff {
    /// The least time until it.
    pub interval: Duration,
    /// Whether it replaces TCP's retransmissions, which have no jitter and would double the load.
    pub is_exclusive: bool,
}

impl Liveness {
    /// Whether the round trip, and not [`MAX_REPEAT_INTERVAL`], sets the time between resends.
    pub fn is_path_slow(&self) -> bool {
        self.get_silence_timeout() > MAX_REPEAT_INTERVAL
    }

    pub fn restart_wait(&mut self, now: Instant) {
        self.waiting_since = now;
        (self.resend_count, self.delivered_count) = (0, 0);
        (self.follow_up_count, self.pending_follow_up_count) = (0, 0);
        self.flags.remove(Flags::DEFERRED);
        self.flags.remove(Flags::SAMPLE_VALID);
        self.postpone_resend(now, self.get_silence_timeout());
    }

    pub(super) fn postpone_resend(&mut self, now: Instant, delay: Duration) {
        let offset = (now + delay) - self.waiting_since;
        self.resend_offset_millis = u32::try_from(offset.as_millis()).unwrap_or(u32::MAX);
    }

    /// Counts a resend and schedules the next one.
    pub fn handle_resend(&mut self, now: Instant, backoff: Backoff) {
        let is_follow_up = self.pending_follow_up_count > 0;
        self.pending_follow_up_count -= u8::from(is_follow_up);
        self.flags.set(Flags::FOLLOWING_UP, is_follow_up);
        self.flags.remove(Flags::DEFERRED);
        let backoff = match self.pending_follow_up_count {
            0 => backoff,
            _ => Backoff {
                interval: Duration::ZERO,
                ..backoff
            },
        };
        self.set_exclusive(backoff.is_exclusive);
        self.flags.remove(Flags::SAMPLE_VALID);
        let silence_timeout = self.get_silence_timeout();
        let factor = 1 << self.resend_count.min(4);
        let interval = (silence_timeout.max(MIN_REPEAT_INTERVAL) * factor)
            .min(MAX_REPEAT_INTERVAL)
            .max(backoff.interval);
        self.resend_count = self
            .resend_count
            .checked_add(1)
            .unwrap_or(WRAPPED_RESEND_COUNT);
        self.postpone_resend(now, interval.max(silence_timeout.min(SLOW_REPEAT_INTERVAL)));
    }

    /// Delays the next resend at the request of a congested gateway, unless it is distant already. Each
    /// resend is delayed only once, or a flow that keeps sending would never move.
    pub fn defer_resend(&mut self, now: Instant, backoff: Backoff) {
        if self.is_deferred() {
            return;
        }
        self.flags.insert(Flags::DEFERRED);
        self.pending_follow_up_count = 0;
        self.set_exclusive(backoff.is_exclusive);
        if self.get_resend_deadline() < now + backoff.interval / 2 {
            self.postpone_resend(now, backoff.interval);
        }
    }

    pub fn is_backed_off(&self, now: Instant) -> bool {
        self.get_resend_deadline() > now + SLOW_REPEAT_INTERVAL
    }

    pub fn is_deferred(&self) -> bool {
        self.flags.contains(Flags::DEFERRED)
    }

    fn set_exclusive(&mut self, is_exclusive: bool) {
        self.flags.set(Flags::WITHHOLDING, is_exclusive);
    }

    /// Lets the transport's next segment pass [`Self::is_withheld`].
    pub fn permit_retransmission(&mut self) {
        self.flags.insert(Flags::RESEND_REQUESTED);
    }

    /// Whether a segment only repeats content, although the agent alone times the resends.
    #[inline]
    pub fn is_withheld(&self, header: &SegmentHeader, length: usize) -> bool {
        self.flags.contains(Flags::WITHHOLDING) && self.is_own_retransmission(header, length)
    }

    /// Whether the transport repeats content that the agent has not asked it to.
    #[inline]
    pub fn is_own_retransmission(&self, header: &SegmentHeader, length: usize) -> bool {
        let end = header.get_end_sequence(length);
        !self.flags.contains(Flags::RESEND_REQUESTED)
            && end != header.sequence
            && !end.is_after(self.send_next)
    }

    /// TCP's first timeout falls just before the second resend. Where the flow cannot move, that
    /// resend would only join the same queue, so it waits for the answer to the retransmission.
    pub fn yield_to_retransmission(&mut self, now: Instant) {
        if self.resend_count == 1
            && self.get_waiting_time(now) < self.get_silence_timeout() + MIN_REPEAT_INTERVAL
            && self.get_resend_deadline() < now + MIN_REPEAT_INTERVAL
        {
            self.postpone_resend(now, MIN_REPEAT_INTERVAL);
        }
    }

    /// Suspends the backoff, since a gateway that has answered may be able to recover the flow a moment
    /// later. Each of the first few answers earns several resends, of which some may go to dead gateways.
    /// A later one earns one, unless it answers a follow-up.
    pub fn schedule_follow_up(&mut self, now: Instant) {
        if self.follow_up_count < CONSECUTIVE_FOLLOW_UP_COUNT {
            self.follow_up_count += 1;
            self.pending_follow_up_count = CONSECUTIVE_FOLLOW_UP_COUNT;
        } else if self.is_backed_off(now) && !self.flags.contains(Flags::FOLLOWING_UP) {
            self.pending_follow_up_count = 1;
        } else {
            return;
        }
        self.expedite_resend(now);
    }

    /// Brings a backed-off resend forward to the usual interval.
    pub fn expedite_resend(&mut self, now: Instant) {
        let interval = self
            .get_silence_timeout()
            .clamp(MAX_REPEAT_INTERVAL, SLOW_REPEAT_INTERVAL);
        if self.get_resend_deadline() > now + interval {
            self.postpone_resend(now, MAX_REPEAT_INTERVAL);
        }
    }
}
