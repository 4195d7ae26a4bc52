//! When an unanswered flow resends.

use std::time::Duration;

use pumice_wire::Instant;

use super::search::EARLY_PROBE_COUNT;

/// A gateway sends `Queued` when it has held a segment for 200 ms, so resends are further apart. It is
/// also the base timeout before the first round-trip sample.
pub(crate) const MIN_RESEND_INTERVAL: Duration = Duration::from_millis(250);
/// The peer's ACK delay of 20 ms, and 15 ms for scheduling.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(35);
/// P4's bound. No estimate or backoff may leave a flow fewer than two resends within it.
pub(crate) const RECOVERY_BOUND: Duration = Duration::from_secs(2);
/// Half of [`RECOVERY_BOUND`]. It bounds the base timeout, and a longer silence starts a search.
pub(crate) const MAX_EARLY_SILENCE: Duration = Duration::from_secs(1);
/// The longest interval that begins within [`EARLY_DURATION`], so that a fourth resend meets P4.
const MAX_EARLY_INTERVAL: Duration = Duration::from_micros(666_667);
/// The third resend falls within this time, if the round trip is at most 100 ms.
const EARLY_DURATION: Duration = Duration::from_millis(1250);
/// The interval of a SYN's first resends. They try one gateway after another in place of a search, and
/// find an overloaded one at a moment when it reads its SYNs.
const SYN_INTERVAL: Duration = Duration::from_millis(500);
/// A flow waits this multiple of the delay that it has observed: a silence, a hold time or a queue.
pub(super) const BACKOFF_FACTOR: u32 = 2;
/// Beyond the horizon, an interval is the silence divided by this.
const OUTAGE_DIVISOR: u32 = 5;
/// No interval exceeds `user_timeout` divided by this, unless a gateway has reported a queue.
const MIN_RESEND_COUNT: u32 = 12;
/// After such a report, that bound is at least this, as with the default `user_timeout`.
const MAX_QUEUED_INTERVAL: Duration = Duration::from_secs(10);
/// The last resend whose answer meets P4. No report of a queue postpones a flow's resend beyond it.
const LAST_TIMELY_RESEND: Duration = RECOVERY_BOUND.saturating_sub(Duration::from_millis(300));
/// The first timeout of a wait from which each repeats a payload on a slow path.
const FIRST_SLOW_PAYLOAD_TIMEOUT: u8 = 4;
/// While gateways answer `Unreachable`, a flow tries each of them this often within `user_timeout`.
const MIN_SWEEP_COUNT: u32 = 4;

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
    /// Its gateway cannot reach the peer, and the next one in the list's cyclic order gets the segment.
    Sweep,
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
    /// That of the host's [`QueueDelay`](super::QueueDelay), which no interval undercuts.
    pub queue_timeout: Duration,
    pub user_timeout: Duration,
    /// The time since the peer's last segment.
    pub idle_time: Duration,
    pub is_syn: bool,
    /// Whether the host is inside, so that the resends of its flows share datagrams.
    pub is_inside: bool,
    /// Uniform in `0.0..1.0`.
    pub jitter: f32,
}

bitflags::bitflags! {
    /// The samples in a flow's round-trip estimate.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    struct Samples: u8 {
        const FIRST = 1;
        const SECOND = 2;
        /// The next answer measures one round trip (Karn's rule).
        const NEXT_VALID = 4;
        /// The peer has sent an ACK without SACK blocks since the last resend, and may store nothing that
        /// follows a gap.
        const PAYLOAD_DUE = 8;
        /// The last answer, or a report of a gap since, took longer than [`RECOVERY_BOUND`].
        const LAST_LONG = 16;
        /// The flow has followed a `Redirect` since its last timeout.
        const REDIRECTED = 32;
        /// The last resend followed the result of the wait's first search.
        const SEARCH_ANSWERED = 64;
        /// The wait includes a window probe or keepalive of the transport.
        const TRANSPORT_PROBE = 128;
    }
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
    /// The resends before the last answer that may still be queued. Each explains one redundant ACK.
    queued_resend_count: u8,
    samples: Samples,
}

impl ResendTimer {
    /// Begins a wait that times out after the base timeout.
    #[inline]
    pub fn restart(&mut self, now: Instant) {
        // Only a slow path holds a resend for long after the answer to its original.
        let may_hold_resends = now - self.wait_start < RECOVERY_BOUND
            || self.samples.contains(Samples::LAST_LONG)
            || self.is_path_slow();
        *self = Self {
            wait_start: now,
            queued_resend_count: self.queued_resend_count * u8::from(may_hold_resends),
            round_trip_micros: self.round_trip_micros,
            samples: self.samples
                - (Samples::PAYLOAD_DUE
                    | Samples::NEXT_VALID
                    | Samples::REDIRECTED
                    | Samples::SEARCH_ANSWERED
                    | Samples::TRANSPORT_PROBE),
            ..Self::default()
        };
        self.set_deadline(now + self.get_base_timeout());
    }

    /// Sets whether the next answer measures one round trip.
    #[inline]
    pub fn set_sample_valid(&mut self, is_valid: bool) {
        self.samples.set(Samples::NEXT_VALID, is_valid);
    }

    /// The longest time that an answer takes on a working path.
    #[inline]
    pub fn get_base_timeout(&self) -> Duration {
        match u64::from(self.round_trip_micros) {
            0 => MIN_RESEND_INTERVAL,
            micros if self.is_path_slow() => Duration::from_micros(micros),
            micros => {
                (Duration::from_micros(micros + micros / 2) + TIMEOUT_MARGIN).min(MAX_EARLY_SILENCE)
            }
        }
    }

    /// Only [`Self::try_raise_slow_estimate`] raises the estimate above [`RECOVERY_BOUND`].
    #[inline]
    pub fn is_path_slow(&self) -> bool {
        self.round_trip_micros > RECOVERY_BOUND.as_micros() as u32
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

    /// When the backoff last restarted. P4's bound begins then.
    fn get_contact_time(&self) -> Instant {
        self.wait_start + Duration::from_millis(self.contact_millis.into())
    }

    /// Whether a segment at `now` follows a timeout, and another resend can still meet P4 after it.
    #[inline]
    pub fn is_early_resend(&self, now: Instant) -> bool {
        self.timeout_count > 0 && now - self.wait_start < MAX_EARLY_SILENCE
    }

    /// Whether the flow may leave a failed gateway before its deadline.
    pub fn may_expedite(&self) -> bool {
        !matches!(self.reason, WaitReason::Budget | WaitReason::Queued)
    }

    /// Leaves a segment that is sent at `now` the time for its answer or its `Queued`.
    pub fn postpone(&mut self, now: Instant) {
        self.set_sample_valid(false);
        let deadline = now + self.get_base_timeout() + MIN_RESEND_INTERVAL;
        self.set_deadline(deadline.max(self.get_deadline()));
    }

    /// Makes the first timeout after a handshake of `duration` that of RFC 6298, since one sample says
    /// little about the variance.
    pub fn handle_handshake(&mut self, now: Instant, duration: Duration) {
        self.set_sample_valid(true);
        let deadline = now + (3 * duration).min(MAX_EARLY_SILENCE);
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
            (PathState::Failed, _) | (_, WaitReason::Sweep) => TimeoutAction::Move,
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
    /// which lasts about a horizon, and slowly in a longer outage.
    pub fn back_off(&mut self, now: Instant, input: BackoffInput) {
        let silence = (now - self.get_contact_time()).min(input.idle_time);
        let backoff = BACKOFF_FACTOR * silence;
        let limit = |interval: Duration| interval.min(input.horizon).max(silence / OUTAGE_DIVISOR);
        let interval = match input.is_syn {
            true if usize::from(self.timeout_count) < EARLY_PROBE_COUNT => {
                input.horizon.min(SYN_INTERVAL)
            }
            true => limit(silence),
            false if silence < EARLY_DURATION => limit(backoff.min(MAX_EARLY_INTERVAL)),
            false => limit(backoff),
        };
        self.timeout_count = self.timeout_count.checked_add(1).unwrap_or(128);
        self.wait(now, WaitReason::Answer, interval, input);
    }

    /// Postpones the timeout, because a gateway expects to hold the segment for `hold_time`. Returns
    /// false for a second report before the next timeout, which may be a duplicate.
    ///
    /// The estimate may be far too long, the gateway may die, and nothing repeats the ACK of a segment that has left
    /// the queue. So a flow keeps one resend within P4, and after that its own silence bounds the estimate. A device's
    /// resend costs the gateway a datagram, so it is left out if the segment is expected to be queued even then.
    pub fn handle_queued(
        &mut self,
        now: Instant,
        hold_time: Duration,
        input: BackoffInput,
    ) -> bool {
        let is_new = self.reason != WaitReason::Queued;
        if is_new {
            let silence = now - self.get_contact_time();
            let mut interval = BACKOFF_FACTOR * hold_time.max(silence) + self.get_base_timeout();
            let time_left = [now - self.wait_start, silence]
                .map(|elapsed| LAST_TIMELY_RESEND.saturating_sub(elapsed))
                .into_iter()
                .find(|&time_left| time_left >= MIN_RESEND_INTERVAL);
            interval = interval.min(match time_left {
                _ if input.is_syn => interval,
                Some(time_left) if input.is_inside || hold_time < time_left => time_left,
                None if input.is_inside => BACKOFF_FACTOR * BACKOFF_FACTOR * silence,
                _ => interval,
            });
            // An early silence may have been spent on dead gateways, and a short hold is no storm.
            if hold_time < MIN_RESEND_INTERVAL && silence < RECOVERY_BOUND {
                interval = interval.min(MAX_EARLY_INTERVAL);
            }
            self.wait(now, WaitReason::Queued, interval, input);
        }
        is_new
    }

    /// Postpones the resend, because the host's budget has no token for it.
    pub fn defer(&mut self, now: Instant, input: BackoffInput) {
        let interval = BACKOFF_FACTOR * (now - self.wait_start);
        self.wait(now, WaitReason::Budget, interval, input);
    }

    /// When the wait fails, if the peer's last segment arrived at `receive_time`. On a slow path, a lost segment
    /// takes one pass through the queue to detect and one to repair. So the wait may last twice as long there,
    /// while the peer answers.
    #[inline]
    pub fn get_wait_end(&self, receive_time: Instant, user_timeout: Duration) -> Instant {
        let end = self.wait_start + user_timeout;
        match self.is_path_slow() {
            true => receive_time.clamp(self.wait_start, end) + user_timeout,
            false => end,
        }
    }

    /// Waits for `interval` less a jitter of up to a third, but so that more resends precede the wait's end.
    /// A gateway that holds the segment needs few, and each would lengthen its queue.
    fn wait(&mut self, now: Instant, reason: WaitReason, interval: Duration, input: BackoffInput) {
        let remaining_time = self.get_wait_end(now - input.idle_time, input.user_timeout) - now;
        let max_interval = input.user_timeout / MIN_RESEND_COUNT;
        let max_interval = match [reason, self.reason].contains(&WaitReason::Queued) {
            true => (max_interval.max(MAX_QUEUED_INTERVAL)).min(remaining_time / 2),
            false => max_interval.min(remaining_time / 4),
        };
        let interval = interval.max(input.queue_timeout).min(max_interval);
        let min_interval = match self.is_path_slow() {
            true => (self.get_base_timeout().min(remaining_time / 4)).max(MIN_RESEND_INTERVAL),
            false => (self.get_base_timeout()).clamp(MIN_RESEND_INTERVAL, SYN_INTERVAL),
        };
        let interval = (interval.mul_f32(1.0 - input.jitter / 3.0))
            .max(min_interval.mul_f32(1.0 + input.jitter / 8.0));
        self.reason = reason;
        self.set_sample_valid(false);
        self.set_deadline(now + interval);
    }

    /// Restarts the backoff when the first search of a wait has found a gateway, since P4's bound begins then.
    pub fn handle_search_result(&mut self, now: Instant) {
        if self.contact_millis == 0 {
            (self.contact_millis, self.timeout_count) = (self.get_age_millis(now), 1);
            self.samples.insert(Samples::SEARCH_ANSWERED);
        }
    }

    pub fn record_transport_probe(&mut self) {
        self.samples.insert(Samples::TRANSPORT_PROBE);
    }

    /// Whether [`Self::record_transport_probe`] was called since the wait began.
    pub fn has_transport_probe(&self) -> bool {
        self.samples.contains(Samples::TRANSPORT_PROBE)
    }

    /// Returns true at the first timeout after [`Self::handle_search_result`] has restarted the backoff.
    pub fn take_search_result(&mut self) -> bool {
        let is_answered = self.samples.contains(Samples::SEARCH_ANSWERED);
        self.samples.remove(Samples::SEARCH_ANSWERED);
        is_answered
    }

    /// Makes the next timeout follow a segment that is sent at `now` without a backoff.
    pub fn limit_interval(&mut self, now: Instant) {
        let deadline = now + self.get_base_timeout() + MIN_RESEND_INTERVAL;
        self.set_deadline(self.get_deadline().min(deadline));
    }

    /// Restarts the backoff for content that joins the wait of a probe, since P4's bound begins with it.
    pub fn handle_first_content(&mut self, now: Instant) {
        if self.timeout_count > 0 && self.may_expedite() {
            self.contact_millis = self.get_age_millis(now);
            self.limit_interval(now);
        }
    }

    /// Restarts the backoff if a segment of the peer ends a long `idle_time` but answers nothing.
    #[inline]
    pub fn handle_peer_segment(&mut self, now: Instant, idle_time: Duration) {
        if self.timeout_count > 0
            && self.may_expedite()
            && idle_time >= MAX_EARLY_SILENCE
            && !self.is_path_slow()
        {
            self.set_deadline(self.get_deadline().min(now + MIN_RESEND_INTERVAL));
        }
    }

    /// Takes the peer's answer to a needless resend. After [`RECOVERY_BOUND`] it shows that the path
    /// works, and is *slow*: its queue holds the awaited content for longer than that. Further resends would
    /// only lengthen the queue, so each timeout becomes up to twice the silence. An ACK that no resend explains,
    /// such as one that a keepalive has drawn, shows no queue and postpones nothing.
    pub fn handle_redundant_ack(&mut self, now: Instant, user_timeout: Duration) {
        let silence = now - self.wait_start;
        // Such an ACK can also end an outage, whose silence says nothing about a queue. Unless the last
        // answer took long too, each therefore at most doubles the timeout.
        let estimate = Duration::from_micros(self.round_trip_micros.into());
        let delay = match self.samples.contains(Samples::LAST_LONG) {
            true => silence,
            false => silence.min(estimate.max(RECOVERY_BOUND)),
        };
        // The ACK of a needless resend follows that of its original, which was therefore late.
        let is_explained = self.queued_resend_count > 0;
        self.queued_resend_count -= u8::from(is_explained);
        if is_explained
            && (self.is_path_slow() || silence >= RECOVERY_BOUND)
            && let Some(timeout) = self.try_raise_slow_estimate(delay, user_timeout)
        {
            let interval = timeout.min(user_timeout.saturating_sub(silence) / 2);
            self.set_deadline(self.get_deadline().max(now + interval));
        }
        self.samples.set(Samples::PAYLOAD_DUE, !self.is_path_slow());
    }

    /// Makes the next resend repeat its whole payload.
    pub fn request_payload(&mut self) {
        self.samples.insert(Samples::PAYLOAD_DUE);
    }

    /// Whether the resend of the latest timeout repeats its whole payload. Only timeouts 1, 2, 4, 8 and so
    /// on do, which is less often than TCP's would. The others send a loss probe. A slow path has few timeouts,
    /// so all but its first do.
    pub fn take_payload_turn(&mut self) -> bool {
        let is_due = self.samples.contains(Samples::PAYLOAD_DUE);
        self.samples.remove(Samples::PAYLOAD_DUE);
        is_due
            || match self.is_path_slow() {
                true => self.timeout_count >= FIRST_SLOW_PAYLOAD_TIMEOUT,
                false => self.timeout_count.is_power_of_two(),
            }
    }

    /// Returns to the timeouts of a path without a long queue, if the path was slow.
    pub fn end_slow_path(&mut self, now: Instant) {
        if self.is_path_slow() {
            self.round_trip_micros = MAX_EARLY_SILENCE.as_micros() as u32;
            self.set_deadline(self.get_deadline().min(now + MAX_EARLY_SILENCE));
        }
    }

    /// Restarts the backoff, because a loss probe has overtaken the awaited content.
    pub fn handle_proven_loss(&mut self, now: Instant) {
        self.samples.insert(Samples::PAYLOAD_DUE);
        (self.contact_millis, self.timeout_count) = (self.get_age_millis(now), 0);
    }

    /// Takes an ACK that reports a gap. An ACK without SACK blocks that follows it may be the repetition
    /// of the peer's agent.
    pub fn handle_gap(&mut self) {
        if !self.is_path_slow() {
            self.queued_resend_count = 0;
        }
    }

    /// Takes an ACK that reports a gap, or may without SACK, and nothing new, for a transport that fills a gap at once.
    /// The first one after [`RECOVERY_BOUND`] may end an outage. If the peer still sends them after as long
    /// again, or the last answer took that long too, the path is slow and its queue overflows. An ACK that ends
    /// a long `idle_time` is no such evidence: only some gateways may deliver the peer's ACKs.
    pub fn handle_unfilled_gap(
        &mut self,
        now: Instant,
        idle_time: Duration,
        user_timeout: Duration,
    ) {
        let contact_time = self.get_contact_time();
        if now - self.wait_start <= RECOVERY_BOUND {
            return;
        }
        if !self.samples.contains(Samples::LAST_LONG) {
            self.samples.insert(Samples::LAST_LONG);
            self.contact_millis = self.get_age_millis(now);
        } else if now - contact_time > RECOVERY_BOUND
            && (self.is_path_slow() || idle_time < RECOVERY_BOUND)
        {
            self.try_raise_slow_estimate(now - contact_time, user_timeout);
        }
    }

    /// Makes the path slow, with a queue of `delay`, and returns the timeout for that. Returns `None` if
    /// `user_timeout` leaves no room for such timeouts.
    fn try_raise_slow_estimate(
        &mut self,
        delay: Duration,
        user_timeout: Duration,
    ) -> Option<Duration> {
        let timeout = (BACKOFF_FACTOR * delay).min(user_timeout / MIN_RESEND_COUNT);
        (timeout > RECOVERY_BOUND).then(|| {
            let micros = u32::try_from(timeout.as_micros()).unwrap_or(u32::MAX);
            self.round_trip_micros = self.round_trip_micros.max(micros);
            timeout
        })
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

    /// Takes an `Unreachable` that follows `Queued`. The segment has probably left its queue, so the announced wait
    /// postpones the resend by at most `horizon`, as a backoff would.
    pub fn limit_queued_wait(&mut self, now: Instant, horizon: Duration) {
        if self.reason == WaitReason::Queued {
            self.set_deadline(self.get_deadline().min(now + horizon));
        }
    }

    /// Whether the flow may follow a `Redirect`. Two gateways with stale reports could send it back and
    /// forth, and one that follows `Queued` may be as old as a storm's queue.
    pub fn try_redirect(&mut self) -> bool {
        let may_follow =
            !self.samples.contains(Samples::REDIRECTED) && self.reason != WaitReason::Queued;
        if may_follow {
            self.samples
                .insert(Samples::REDIRECTED | Samples::PAYLOAD_DUE);
        }
        may_follow
    }

    pub fn allow_redirect(&mut self) {
        self.samples.remove(Samples::REDIRECTED);
    }

    /// Takes a further `Unreachable` from the flow's gateway. If the backoff is too slow to try all
    /// `gateway_count` gateways in as long as the silence has lasted, brings the next resend forward.
    pub fn schedule_sweep_step(
        &mut self,
        now: Instant,
        gateway_count: usize,
        user_timeout: Duration,
    ) {
        let sweep_duration = (now - self.wait_start).min(user_timeout / MIN_SWEEP_COUNT);
        let deadline = now + sweep_duration / gateway_count.max(1) as u32;
        if deadline < self.get_deadline() {
            self.reason = WaitReason::Sweep;
            self.set_deadline(deadline);
        }
    }

    /// Updates the round-trip estimate and begins the next wait. The estimate rises fast and falls
    /// slowly, because an underestimate causes needless moves.
    #[inline]
    pub fn handle_answer(&mut self, now: Instant) {
        let is_ambiguous = self.timeout_count > 0 && self.reason != WaitReason::Queued;
        let is_sample_valid = self.samples.contains(Samples::NEXT_VALID);
        // The answer to a first transmission follows those to all earlier resends.
        let resend_count = match is_sample_valid {
            true => 0,
            false if is_ambiguous || self.is_path_slow() => {
                (self.queued_resend_count).saturating_add(self.timeout_count)
            }
            false => self.queued_resend_count,
        };
        (self.samples).set(Samples::LAST_LONG, now - self.wait_start > RECOVERY_BOUND);
        if self.is_path_slow() {
            self.lower_slow_estimate(now - self.wait_start);
        } else if is_sample_valid || is_ambiguous {
            let estimate = self.round_trip_micros;
            let sample = (now - self.wait_start)
                .min(RECOVERY_BOUND)
                .as_micros()
                .max(1) as u32;
            self.round_trip_micros = match self.samples {
                // An idle flow keeps the result of its handshake and first exchange, so one late answer
                // must not decide it.
                samples if !samples.contains(Samples::FIRST) => {
                    sample.min(MIN_RESEND_INTERVAL.as_micros() as u32 / 2)
                }
                samples if !samples.contains(Samples::SECOND) => sample.min(estimate),
                // Without this growth, a path whose delay has risen would never give a valid sample again.
                _ if is_ambiguous => sample.min(2 * estimate + TIMEOUT_MARGIN.as_micros() as u32),
                _ if sample > estimate => estimate.midpoint(sample),
                _ => (estimate - (estimate - sample) / 4).min(2 * sample),
            };
            (self.samples).set(Samples::SECOND, self.samples.contains(Samples::FIRST));
            self.samples.insert(Samples::FIRST);
        }
        self.restart(now);
        self.queued_resend_count = resend_count;
    }

    /// Takes an answer that took `duration` on a slow path. ACKs of a flight arrive in bursts, so the gaps
    /// between them lower the estimate only by a share of their sum.
    fn lower_slow_estimate(&mut self, duration: Duration) {
        let estimate = Duration::from_micros(self.round_trip_micros.into());
        let lowered = match self.samples.contains(Samples::NEXT_VALID) {
            true => BACKOFF_FACTOR * duration,
            false if BACKOFF_FACTOR * duration < estimate => estimate - duration / 4,
            false => estimate,
        };
        self.round_trip_micros = lowered.min(estimate).as_micros().max(1) as u32;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::failover::to_instant;

    const USER_TIMEOUT: Duration = Duration::from_secs(120);

    /// A timer with a round trip of 20 ms, whose wait began at time 0.
    fn create_timer() -> ResendTimer {
        let mut timer = ResendTimer::default();
        add_sample(&mut timer, 20);
        timer.restart(Instant::ZERO);
        timer
    }

    fn build_input(horizon_millis: u64, jitter: f32) -> BackoffInput {
        BackoffInput {
            horizon: Duration::from_millis(horizon_millis),
            user_timeout: USER_TIMEOUT,
            queue_timeout: Duration::ZERO,
            is_syn: false,
            is_inside: true,
            idle_time: Duration::MAX,
            jitter,
        }
    }

    fn run_next_timeout(timer: &mut ResendTimer, horizon_millis: u64, jitter: f32) -> u64 {
        let now = timer.get_deadline();
        timer.back_off(now, build_input(horizon_millis, jitter));
        now.as_millis()
    }

    fn list_timeout_millis(horizon_millis: u64, jitter: f32) -> Vec<u64> {
        let mut timer = create_timer();
        std::iter::repeat_with(|| run_next_timeout(&mut timer, horizon_millis, jitter))
            .take_while(|&millis| u128::from(millis) < USER_TIMEOUT.as_millis())
            .collect()
    }

    #[test]
    fn timeouts_are_spaced_and_fall_within_p4_and_just_before_user_timeout() {
        for horizon_millis in [250, 2000, 32_000] {
            for jitter in [0.0, 0.5, 0.999] {
                let times = list_timeout_millis(horizon_millis, jitter);
                assert_eq!(times[0], 65);
                assert!(
                    times.windows(2).all(|pair| pair[1] - pair[0] >= 249),
                    "{times:?}"
                );
                assert!(times.len() < 70, "{times:?}");
                assert!(
                    times[3] < 1700 && times[times.len() - 3] > 118_000,
                    "{times:?}"
                );
            }
        }
    }

    #[test]
    fn fourth_resend_meets_p4_on_a_slower_path() {
        for (round_trip_millis, jitter) in [(60, 0.0), (100, 0.0), (100, 0.5)] {
            let mut timer = ResendTimer::default();
            add_sample(&mut timer, round_trip_millis);
            timer.restart(Instant::ZERO);
            let times = [(); 4].map(|()| run_next_timeout(&mut timer, 8000, jitter));
            assert!(times[3] < 1900, "{times:?}");
        }
    }

    #[test]
    fn longer_horizon_gives_fewer_timeouts() {
        let counts = [250, 8000].map(|horizon_millis| {
            list_timeout_millis(horizon_millis, 0.5).partition_point(|&millis| millis < 10_000)
        });
        assert!(counts[0] > counts[1], "{counts:?}");
    }

    #[test]
    fn syn_tries_eleven_gateways_within_six_seconds_and_then_backs_off() {
        let mut timer = ResendTimer::default();
        timer.restart(Instant::ZERO);
        let input = BackoffInput {
            is_syn: true,
            ..build_input(16_000, 0.0)
        };
        let times = [(); 13].map(|()| {
            let now = timer.get_deadline();
            timer.back_off(now, input);
            now.as_millis()
        });
        assert_eq!(times[9..], [4750, 5250, 5750, 11_500]);
    }

    #[test]
    fn flow_leaves_a_heard_gateway_only_after_a_resend() {
        use TimeoutAction::*;
        let mut timer = create_timer();
        let select_actions = |timer: &mut ResendTimer, millis| {
            [PathState::Heard, PathState::Silent, PathState::Failed]
                .map(|path| timer.select_action(to_instant(millis), path, true))
        };
        assert_eq!(select_actions(&mut timer, 65), [Wait, Move, Move]);
        assert_eq!(select_actions(&mut timer, 315), [Resend, Move, Move]);
        timer.reason = WaitReason::Peer;
        assert_eq!(select_actions(&mut timer, 65), [Wait, Wait, Move]);
        run_next_timeout(&mut timer, 250, 0.0);
        assert_eq!(select_actions(&mut timer, 510), [Move; 3]);
        timer.reason = WaitReason::Gateway;
        assert_eq!(select_actions(&mut timer, 510), [Resend, Move, Move]);
        timer.reason = WaitReason::Queued;
        assert_eq!(select_actions(&mut timer, 510), [Resend, Resend, Move]);
    }

    #[test]
    fn queued_postpones_each_timeout_once_and_by_at_most_a_twelfth_of_user_timeout() {
        for (is_inside, now_millis, hold_millis, expected_millis) in [
            (false, 300, 0, 965),
            (false, 300, 1000, 1700),
            (false, 300, 2000, 4365),
            (false, 300, 60_000, 10_300),
            (true, 300, 60_000, 1700),
            (true, 1600, 60_000, 8000),
            (true, 9000, 60_000, 19_000),
        ] {
            let input = BackoffInput {
                is_inside,
                ..build_input(250, 0.0)
            };
            let (mut timer, hold_time) = (create_timer(), Duration::from_millis(hold_millis));
            assert!(timer.handle_queued(to_instant(now_millis), hold_time, input));
            assert!(!timer.handle_queued(to_instant(now_millis + 100), hold_time, input));
            assert!(timer.get_deadline().as_millis().abs_diff(expected_millis) <= 1);
        }
    }

    #[test]
    fn queued_does_not_count_the_outage_before_the_first_answer_of_a_gateway() {
        let (mut timer, now) = (create_timer(), to_instant(5500));
        timer.handle_unreachable(to_instant(5000), false);
        timer.handle_queued(now, Duration::from_millis(400), build_input(16_000, 0.0));
        assert_eq!((timer.get_deadline() - now).as_millis(), 1065);
    }

    #[test]
    fn unreachable_after_queued_limits_the_wait_to_the_horizon() {
        let (mut timer, now) = (create_timer(), to_instant(4500));
        timer.handle_unreachable(to_instant(600), false);
        timer.handle_queued(now, Duration::from_millis(20), build_input(1000, 0.0));
        assert!(timer.get_deadline() > to_instant(12_000));
        timer.limit_queued_wait(now, Duration::from_secs(1));
        assert_eq!(timer.get_deadline(), to_instant(5500));
    }

    #[test]
    fn short_hold_after_dead_gateways_leaves_a_resend_within_p4() {
        for (hold_millis, expected_millis) in [(60, 666), (300, 3665)] {
            let (mut timer, now) = (create_timer(), to_instant(1800));
            timer.handle_queued(
                now,
                Duration::from_millis(hold_millis),
                build_input(16_000, 0.0),
            );
            assert!(
                (timer.get_deadline() - now)
                    .as_millis()
                    .abs_diff(expected_millis)
                    <= 1
            );
        }
    }

    #[test]
    fn only_the_first_unreachable_or_that_of_a_starting_gateway_restarts_the_backoff() {
        let mut timer = create_timer();
        for (start_millis, is_starting, is_restarted) in [
            (20_000, false, true),
            (50_000, false, false),
            (80_000, true, true),
        ] {
            let mut times = std::iter::repeat_with(|| run_next_timeout(&mut timer, 250, 0.5));
            let now = to_instant(times.find(|&millis| millis > start_millis).unwrap());
            timer.handle_unreachable(now, is_starting);
            run_next_timeout(&mut timer, 250, 0.5);
            assert_eq!(
                timer.get_deadline() - now < Duration::from_secs(1),
                is_restarted
            );
        }
    }

    /// Returns the base timeout after an answer that takes `millis`, with a resend if it is late.
    fn add_sample(timer: &mut ResendTimer, millis: u64) -> u128 {
        timer.restart(Instant::ZERO);
        timer.set_sample_valid(true);
        if timer.get_deadline() < to_instant(millis) {
            run_next_timeout(timer, 250, 0.0);
        }
        timer.handle_answer(to_instant(millis));
        timer.get_base_timeout().as_millis()
    }

    #[test]
    fn one_late_answer_among_the_first_two_leaves_no_trace() {
        for samples in [[20, 130], [130, 20]] {
            let mut timer = ResendTimer::default();
            assert_eq!(samples.map(|millis| add_sample(&mut timer, millis))[1], 65);
        }
    }

    #[test]
    fn ambiguous_answers_raise_the_base_timeout_in_steps_up_to_a_second() {
        let mut timer = create_timer();
        let samples = [20, 30_000, 30_000, 30_000, 30_000, 20];
        let timeouts = samples.map(|millis| add_sample(&mut timer, millis));
        assert_eq!(timeouts, [65, 147, 312, 642, 1000, 95]);
    }

    #[test]
    fn repeated_ack_makes_the_path_slow_only_after_a_late_answer() {
        for (last_answer_millis, is_slow) in [(20, false), (5000, true)] {
            let mut timer = create_timer();
            add_sample(&mut timer, last_answer_millis);
            timer.restart(Instant::ZERO);
            timer.handle_redundant_ack(to_instant(3000), USER_TIMEOUT);
            assert_eq!(timer.is_path_slow(), is_slow);
        }
    }

    #[test]
    fn repeated_ack_at_most_doubles_the_timeout_unless_the_last_answer_took_long() {
        for (last_answer_millis, expected) in [(500, [4, 8, 10, 10]), (5000, [10; 4])] {
            let mut timer = create_timer();
            add_sample(&mut timer, last_answer_millis);
            timer.restart(Instant::ZERO);
            timer.queued_resend_count = 4;
            let timeouts = [(); 4].map(|()| {
                timer.handle_redundant_ack(to_instant(10_000), USER_TIMEOUT);
                timer.get_base_timeout().as_secs()
            });
            assert_eq!(timeouts, expected);
        }
    }

    #[test]
    fn each_resend_explains_one_repeated_ack() {
        let mut timer = create_timer();
        add_sample(&mut timer, 500);
        let deadlines = [3000, 6000].map(|millis| {
            timer.handle_redundant_ack(to_instant(millis), USER_TIMEOUT);
            timer.get_deadline().as_millis()
        });
        assert_eq!(deadlines, [7000; 2]);
    }

    #[test]
    fn proven_loss_and_the_end_of_a_slow_path_are_followed_by_whole_payloads() {
        let mut timer = create_timer();
        add_sample(&mut timer, 5000);
        timer.restart(Instant::ZERO);
        timer.handle_redundant_ack(to_instant(3000), USER_TIMEOUT);
        let list_payload_timeouts = |timer: &mut ResendTimer| {
            Vec::from_iter((1..=9).filter(|_| {
                run_next_timeout(timer, 1000, 0.0);
                timer.take_payload_turn()
            }))
        };
        assert_eq!(list_payload_timeouts(&mut timer), [4, 5, 6, 7, 8, 9]);
        timer.handle_proven_loss(timer.get_deadline());
        assert_eq!(list_payload_timeouts(&mut timer), [1, 4, 5, 6, 7, 8, 9]);
        timer.end_slow_path(timer.get_deadline());
        timer.handle_proven_loss(timer.get_deadline());
        assert_eq!(timer.get_base_timeout(), MAX_EARLY_SILENCE);
        assert_eq!(list_payload_timeouts(&mut timer), [1, 2, 4, 8]);
    }

    #[test]
    fn only_the_first_search_result_restarts_the_backoff() {
        let mut timer = create_timer();
        let intervals = [1500, 5000].map(to_instant).map(|now| {
            timer.handle_search_result(now);
            timer.back_off(now, build_input(16_000, 0.0));
            (timer.get_deadline() - now).as_millis()
        });
        assert_eq!(intervals, [250, 7000]);
    }

    #[test]
    fn deferred_flow_is_not_expedited() {
        let mut timer = create_timer();
        run_next_timeout(&mut timer, 250, 0.0);
        assert!(timer.may_expedite());
        timer.defer(to_instant(600), build_input(250, 0.0));
        assert!(!timer.may_expedite());
    }
}
