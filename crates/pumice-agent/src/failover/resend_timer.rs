//! When an unanswered flow resends.

use std::time::Duration;

use pumice_wire::Instant;

/// A gateway sends `Queued` when it has held a segment for 200 ms, so resends are further apart. It is
/// also the base timeout before the first round-trip sample.
pub(crate) const MIN_RESEND_INTERVAL: Duration = Duration::from_millis(250);
/// The peer's ACK delay of 20 ms, and 15 ms for scheduling.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(35);
/// P4's bound. No estimate or backoff may leave a flow fewer than two resends within it.
const RECOVERY_BOUND: Duration = Duration::from_secs(2);

/// Why a flow waits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum WaitReason {
    /// For the answer to its last segment.
    #[default]
    Answer,
    /// For the ACK of a response. The peer awaits that response, and moves first if it is lost.
    Peer,
    /// For a gateway to be heard, which then gets the segment.
    Gateway,
    /// A gateway holds the segment.
    Queued,
    /// For a token of the host's [`ResendBudget`](super::ResendBudget).
    Budget,
}

/// What the host knows about a flow's gateway at a timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PathState {
    /// It has delivered something in the second half of the wait.
    Heard,
    Silent,
    /// It is suspected or no longer listed.
    Failed,
}

/// What a flow does at a timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TimeoutAction {
    /// Checks again at the new deadline.
    Wait,
    /// Resends through the same gateway.
    Resend,
    /// Resends through another gateway.
    Move,
}

/// The inputs of every interval after the first.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BackoffInput {
    pub horizon: Duration,
    /// The host's own, which no interval undercuts.
    pub queue_delay: Duration,
    pub user_timeout: Duration,
    /// The time since the peer's last segment.
    pub idle_time: Duration,
    /// For a SYN, how many gateways its first resends try in place of a search.
    pub syn_attempt_count: Option<usize>,
    /// Uniform in `0.0..1.0`.
    pub jitter: f32,
}

/// The timer of one flow's current wait for an answer, and the flow's round-trip estimate.
#[derive(Debug, Default)]
pub(crate) struct ResendTimer {
    /// The last answer, or the transmission that began the wait.
    pub wait_start: Instant,
    /// The next timeout, counted from `wait_start`.
    deadline_millis: u32,
    /// When a gateway's answer last restarted the backoff, counted from `wait_start`. 0 until then.
    contact_millis: u32,
    /// 0 before the first sample.
    round_trip_micros: u32,
    /// The timeouts since `wait_start`. After 255 it continues at 128.
    pub timeout_count: u8,
    pub reason: WaitReason,
    /// Whether the next answer measures one round trip (Karn's rule).
    pub is_sample_valid: bool,
    /// The samples in `round_trip_micros`, up to 255.
    sample_count: u8,
}

impl ResendTimer {
    /// Begins a wait that times out after the base timeout.
    #[inline]
    pub fn restart(&mut self, now: Instant) {
        (self.wait_start, self.reason) = (now, WaitReason::Answer);
        (
            self.timeout_count,
            self.contact_millis,
            self.is_sample_valid,
        ) = (0, 0, false);
        self.set_deadline(now + self.get_base_timeout());
    }

    /// The longest time that an answer takes on a working path.
    #[inline]
    pub fn get_base_timeout(&self) -> Duration {
        match u64::from(self.round_trip_micros) {
            0 => MIN_RESEND_INTERVAL,
            micros => (Duration::from_micros(micros + micros / 2) + TIMEOUT_MARGIN)
                .min(RECOVERY_BOUND / 2),
        }
    }

    #[inline]
    pub fn get_deadline(&self) -> Instant {
        self.wait_start + Duration::from_millis(self.deadline_millis.into())
    }

    #[inline]
    pub fn set_deadline(&mut self, deadline: Instant) {
        self.deadline_millis = self.get_age_millis(deadline);
    }

    #[inline]
    fn get_age_millis(&self, time: Instant) -> u32 {
        u32::try_from((time - self.wait_start).as_millis()).unwrap_or(u32::MAX)
    }

    /// Leaves a segment that is sent at `now` the time for its answer or its `Queued`.
    pub fn postpone(&mut self, now: Instant) {
        self.is_sample_valid = false;
        let deadline = now + self.get_base_timeout() + MIN_RESEND_INTERVAL;
        self.set_deadline(deadline.max(self.get_deadline()));
    }

    /// Makes the first timeout after a handshake of `duration` that of RFC 6298, since one sample says
    /// little about the variance.
    pub fn handle_handshake(&mut self, now: Instant, duration: Duration) {
        self.is_sample_valid = true;
        let deadline = now + (3 * duration).min(RECOVERY_BOUND / 2);
        self.set_deadline(deadline.max(self.get_deadline()));
    }

    /// A move costs a recovery. So while the gateway is heard or the peer will move first, the first
    /// timeout leaves the segment to TCP's own timer, if that `is_tcp_prompt`, and then repeats it.
    pub fn select_action(
        &mut self,
        now: Instant,
        path: PathState,
        is_tcp_prompt: bool,
    ) -> TimeoutAction {
        let (is_first, base_timeout) = (self.timeout_count == 0, self.get_base_timeout());
        let tcp_deadline = self.wait_start + base_timeout + MIN_RESEND_INTERVAL;
        let may_wait = is_first
            && is_tcp_prompt
            && self.get_age_millis(now) < self.get_age_millis(tcp_deadline);
        match (path, self.reason) {
            (PathState::Failed, _) => TimeoutAction::Move,
            (_, WaitReason::Queued) | (PathState::Heard, WaitReason::Gateway) => {
                TimeoutAction::Resend
            }
            (PathState::Heard, _) | (_, WaitReason::Peer) if may_wait => {
                self.set_deadline(tcp_deadline.min(now + base_timeout));
                TimeoutAction::Wait
            }
            (PathState::Heard, _) if is_first => TimeoutAction::Resend,
            _ => TimeoutAction::Move,
        }
    }

    /// Counts a timeout and sets the next one. Intervals grow fast while the silence may be a storm,
    /// which lasts about a horizon, and by a fifth in a longer outage.
    pub fn back_off(&mut self, now: Instant, input: BackoffInput) {
        let contact_time = self.wait_start + Duration::from_millis(self.contact_millis.into());
        let silence = (now - contact_time).min(input.idle_time);
        let limit = |interval: Duration| interval.min(input.horizon).max(silence / 5);
        let interval = match input.syn_attempt_count {
            Some(count) if usize::from(self.timeout_count) < count => {
                input.horizon.min(RECOVERY_BOUND / 4)
            }
            Some(_) => limit(silence),
            None if silence < RECOVERY_BOUND / 2 => limit((2 * silence).min(RECOVERY_BOUND / 3)),
            None => limit(2 * silence),
        };
        self.timeout_count = self.timeout_count.checked_add(1).unwrap_or(128);
        self.wait(now, WaitReason::Answer, interval, input);
    }

    /// Postpones the timeout, because a gateway expects to hold the segment for `hold_time`. Returns
    /// false for a second report before the next timeout, which may be a duplicate.
    pub fn handle_queued(
        &mut self,
        now: Instant,
        hold_time: Duration,
        input: BackoffInput,
    ) -> bool {
        let is_new = self.reason != WaitReason::Queued;
        if is_new {
            let interval = (hold_time * 5 / 2).max((now - self.wait_start) * 3 / 2);
            self.wait(
                now,
                WaitReason::Queued,
                interval + self.get_base_timeout(),
                input,
            );
        }
        is_new
    }

    /// Postpones the resend, because the host's budget has no token for it.
    pub fn defer(&mut self, now: Instant, input: BackoffInput) {
        self.wait(now, WaitReason::Budget, 3 * (now - self.wait_start), input);
    }

    /// Waits for `interval` less a jitter of up to a third, but so that several more resends precede `user_timeout`.
    fn wait(&mut self, now: Instant, reason: WaitReason, interval: Duration, input: BackoffInput) {
        let remaining_time = input.user_timeout.saturating_sub(now - self.wait_start);
        let max_interval = (input.user_timeout / 12).min(remaining_time / 4);
        let interval = interval.max(2 * input.queue_delay).min(max_interval);
        let min_interval = (self.get_base_timeout()).clamp(MIN_RESEND_INTERVAL, RECOVERY_BOUND / 4);
        let interval = (interval.mul_f32(1.0 - input.jitter / 3.0))
            .max(min_interval.mul_f32(1.0 + input.jitter / 8.0));
        (self.reason, self.is_sample_valid) = (reason, false);
        self.set_deadline(now + interval);
    }

    /// Restarts the backoff when the first search of a wait has found a gateway, since P4's bound begins then.
    pub fn handle_search_result(&mut self, now: Instant) {
        if self.contact_millis == 0 {
            (self.contact_millis, self.timeout_count) = (self.get_age_millis(now), 1);
        }
    }

    /// Restarts the backoff at the first `Unreachable`, and at each from a gateway that `is_starting` and so
    /// serves the flow a moment later. Returns whether this is the first, or the first since `Queued`.
    pub fn handle_unreachable(&mut self, now: Instant, is_starting: bool) -> bool {
        let (is_first, was_queued) = (self.contact_millis == 0, self.reason == WaitReason::Queued);
        if is_first || is_starting {
            self.contact_millis = self.get_age_millis(now).max(1);
            self.set_deadline(self.get_deadline().min(now + MIN_RESEND_INTERVAL));
        }
        is_first || was_queued
    }

    /// Updates the round-trip estimate and begins the next wait. The estimate rises fast and falls
    /// slowly, because an underestimate causes needless moves.
    #[inline]
    pub fn handle_answer(&mut self, now: Instant) {
        let is_ambiguous = self.timeout_count > 0 && self.reason != WaitReason::Queued;
        if self.is_sample_valid || is_ambiguous {
            let estimate = self.round_trip_micros;
            let sample = (now - self.wait_start)
                .min(RECOVERY_BOUND)
                .as_micros()
                .max(1) as u32;
            self.round_trip_micros = match self.sample_count {
                // An idle flow keeps the result of its handshake and first exchange, so one late answer
                // must not decide it.
                0 => sample.min(MIN_RESEND_INTERVAL.as_micros() as u32 / 2),
                1 => sample.min(estimate),
                // Without this growth, a path whose delay has risen would never give a valid sample again.
                _ if is_ambiguous => sample.min(2 * estimate + TIMEOUT_MARGIN.as_micros() as u32),
                _ if sample > estimate => estimate.midpoint(sample),
                _ => (estimate - (estimate - sample) / 4).min(2 * sample),
            };
            self.sample_count = self.sample_count.saturating_add(1);
        }
        self.restart(now);
    }
}
