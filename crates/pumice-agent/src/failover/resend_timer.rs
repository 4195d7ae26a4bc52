//! When an unanswered flow resends.

use std::time::Duration;

use pumice_wire::Instant;

/// The base timeout before the first round-trip sample.
const INITIAL_BASE_TIMEOUT: Duration = Duration::from_millis(250);
/// The peer's ACK delay of 20 ms, and 15 ms for scheduling.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(35);
/// A gateway sends `Queued` when it has held a segment for 200 ms, so resends are further apart.
const MIN_RESEND_INTERVAL: Duration = Duration::from_millis(250);
/// P4's bound. Within it, no interval grows beyond the horizon.
const RECOVERY_BOUND: Duration = Duration::from_secs(2);

/// What a flow does at a timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TimeoutAction {
    /// Checks again after another base timeout. Meanwhile TCP's own timer repeats the segment.
    Wait,
    /// Resends through the same gateway.
    Resend,
    /// Resends through another gateway.
    Move,
}

/// The inputs of [`ResendTimer::back_off`].
#[derive(Clone, Copy, Debug)]
pub(crate) struct BackoffInput {
    pub horizon: Duration,
    pub user_timeout: Duration,
    pub is_syn: bool,
    /// The time since the peer's last segment.
    pub idle_time: Duration,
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
    /// When a gateway first reported on the flow, counted from `wait_start`. 0 until then.
    /// Its 24 bits keep the timer within 24 bytes.
    contact_millis: [u8; 3],
    /// 0 before the first sample.
    round_trip_micros: u32,
    /// The timeouts since `wait_start`. After 255 it continues at 128.
    pub timeout_count: u8,
    /// Whether the next answer measures one round trip (Karn's rule).
    pub is_sample_valid: bool,
    /// Whether `round_trip_micros` comes from valid samples.
    is_measured: bool,
    /// Whether a gateway has sent `Queued` since the last timeout.
    pub is_queued: bool,
    /// Whether the peer awaits the same segment, and so will move first if it is lost.
    pub is_peer_waiting: bool,
}

impl ResendTimer {
    /// Begins a wait that times out after the base timeout.
    #[inline]
    pub fn restart(&mut self, now: Instant) {
        (self.wait_start, self.is_peer_waiting) = (now, false);
        (self.timeout_count, self.contact_millis) = (0, [0; 3]);
        (self.is_sample_valid, self.is_queued) = (false, false);
        self.set_deadline(now + self.get_base_timeout());
    }

    /// The longest time that an answer takes on a working path.
    #[inline]
    pub fn get_base_timeout(&self) -> Duration {
        match u64::from(self.round_trip_micros) {
            0 => INITIAL_BASE_TIMEOUT,
            micros => Duration::from_micros(micros + micros / 2) + TIMEOUT_MARGIN,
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

    /// While other traffic arrives through the flow's gateway, the likely cause is a loss or a slow
    /// peer, and a move would cost a recovery. Only a longer silence suggests a partition.
    pub fn select_action(&self, now: Instant, is_gateway_heard: bool) -> TimeoutAction {
        let age = now - self.wait_start;
        match self.timeout_count {
            _ if self.is_queued => TimeoutAction::Resend,
            0 if (is_gateway_heard || self.is_peer_waiting)
                && age < self.get_base_timeout() + MIN_RESEND_INTERVAL =>
            {
                TimeoutAction::Wait
            }
            0 if is_gateway_heard => TimeoutAction::Resend,
            _ => TimeoutAction::Move,
        }
    }

    fn get_contact_age(&self) -> Duration {
        let [high, middle, low] = self.contact_millis;
        Duration::from_millis(u32::from_be_bytes([0, high, middle, low]).into())
    }

    /// Leaves a segment that is resent at `now` the time for its answer or its `Queued`.
    pub fn postpone(&mut self, now: Instant) {
        self.is_sample_valid = false;
        self.set_deadline(
            self.get_deadline()
                .max(now + self.get_base_timeout() + MIN_RESEND_INTERVAL),
        );
    }

    /// Counts a timeout and sets the next one.
    pub fn back_off(&mut self, now: Instant, input: BackoffInput) {
        let BackoffInput {
            horizon,
            jitter,
            user_timeout,
            ..
        } = input;
        let age = now - self.wait_start;
        let silence = (age.saturating_sub(self.get_contact_age())).min(input.idle_time);
        let interval = if input.is_syn {
            (silence
                .saturating_sub(INITIAL_BASE_TIMEOUT)
                .mul_f32(1.0 + jitter))
            .min(user_timeout / 8)
        } else {
            // Several resends fit P4's bound, and a silence far beyond the horizon is an outage.
            let max_interval = if silence < RECOVERY_BOUND {
                RECOVERY_BOUND / 3
            } else {
                horizon / 2
            };
            let outage_interval = silence.saturating_sub(RECOVERY_BOUND / 2) / 4;
            input
                .limit_interval(
                    age,
                    (silence * 3 / 2)
                        .min(max_interval)
                        .min(horizon)
                        .max(outage_interval),
                )
                // One timeout falls at the horizon, when the search is due.
                .min(horizon.checked_sub(age).unwrap_or(Duration::MAX))
        };
        let min_interval = (self.get_base_timeout()
            + 2 * Duration::from_micros(self.round_trip_micros.into()))
        .clamp(MIN_RESEND_INTERVAL, 4 * horizon);
        self.timeout_count = self.timeout_count.checked_add(1).unwrap_or(128);
        (self.is_sample_valid, self.is_queued) = (false, false);
        self.set_deadline(now + interval.max(min_interval.mul_f32(1.0 + jitter / 8.0)));
    }

    /// Postpones the timeout, because a gateway expects to hold the segment for `queue_delay`. Returns
    /// false for a second report before the next timeout, which may be a duplicate.
    pub fn handle_queued(
        &mut self,
        now: Instant,
        queue_delay: Duration,
        input: BackoffInput,
    ) -> bool {
        if std::mem::replace(&mut self.is_queued, true) {
            return false;
        }
        let age = now - self.wait_start;
        let delay = input.limit_interval(
            age,
            (age * 3 / 2).max(3 * queue_delay).max(input.horizon / 8),
        );
        self.is_sample_valid = false;
        self.set_deadline(now + self.get_base_timeout() + delay);
        true
    }

    /// Restarts the backoff when a segment has first reached a gateway, since a gateway that is still
    /// starting serves the flow a moment later.
    pub fn handle_gateway_contact(&mut self, now: Instant) {
        if self.contact_millis == [0; 3] && self.timeout_count > 0 && !self.is_queued {
            let [_, bytes @ ..] = self.get_age_millis(now).min(0xff_ffff).to_be_bytes();
            self.contact_millis = bytes;
            let deadline = now + self.get_base_timeout() + MIN_RESEND_INTERVAL;
            self.set_deadline(self.get_deadline().min(deadline));
        }
    }

    /// Updates the round-trip estimate and begins the next wait. The estimate rises fast and falls
    /// slowly, because an underestimate causes needless moves.
    #[inline]
    pub fn handle_answer(&mut self, now: Instant) {
        let estimate = self.round_trip_micros;
        // The first sample may span an outage of the handshake.
        let max_sample = match estimate {
            0 => INITIAL_BASE_TIMEOUT.as_micros() / 2,
            _ => u128::from(u32::MAX / 4),
        };
        let sample = (now - self.wait_start).as_micros().clamp(1, max_sample) as u32;
        if self.is_sample_valid {
            self.round_trip_micros = match sample.checked_sub(estimate) {
                _ if !self.is_measured => sample,
                Some(excess) => estimate + excess / 2,
                None => estimate - (estimate - sample) / 4,
            };
            self.is_measured = true;
        } else if self.timeout_count > 0 && !self.is_queued {
            // The sample is ambiguous. Without this bounded growth, a path whose delay has risen above
            // the base timeout would never give a valid sample again.
            let limit = 2 * estimate + TIMEOUT_MARGIN.as_micros() as u32;
            self.round_trip_micros = sample.min(if estimate == 0 { sample } else { limit });
            self.is_measured = false;
        }
        self.restart(now);
    }
}

impl BackoffInput {
    /// Shortens `interval` so that several more fit before a wait of `age` fails, and by a jitter of up to a third.
    fn limit_interval(&self, age: Duration, interval: Duration) -> Duration {
        let max_interval = (self.user_timeout / 12).min(self.user_timeout.saturating_sub(age) / 4);
        interval.min(max_interval).mul_f32(1.0 - self.jitter / 3.0)
    }
}
