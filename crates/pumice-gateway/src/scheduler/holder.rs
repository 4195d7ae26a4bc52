//! The queues, the window and the round trip of one holder.

use std::collections::VecDeque;
use std::time::Duration;

use pumice_wire::Instant;

use super::route_trial::{RouteTrial, STEADY_DIVISOR, SteadyRun};
use super::window::Window;
use super::{Class, SYN_TIMEOUT};
use crate::digests::Digest;

/// A request that has been queued this long draws `Queued`. A datagram to a device costs a third of a
/// recovery, so a shorter storm sends none: endpoints wait longer than this before a second resend.
pub(crate) const QUEUED_NOTICE_DELAY: Duration = Duration::from_millis(200);
/// An answer is late if it takes this much longer than its holder's shortest round trip.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(50);
/// A holder's shortest round trip is that of the last one or two periods, so a longer route is adopted.
const BASELINE_PERIOD: Duration = Duration::from_secs(30);
/// One worker of forty cannot lower a shared queue, so a longer round trip is adopted only on trial.
const MAX_ADOPTED_ROUND_TRIP: Duration = Duration::from_millis(250);
/// A query and its packet cannot both cross a longer route within P4's 2 s.
const MAX_TRIAL_ROUND_TRIP: Duration = Duration::from_secs(1);
/// With fewer queued misses, [`MIN_QUERY_WINDOW`] recovers them within P4's 2 s at any adoptable round trip.
const MIN_ADOPTION_BACKLOG: usize = 16;
/// However small its window, and however many SYNs fill it, a holder may have this many queries
/// unanswered. A SYN whose answer is lost keeps its slot for all of P4's 2 s.
const MIN_QUERY_WINDOW: u32 = 2;
/// The same for misses that have drawn `Queued`. A lost query keeps its slot for seconds, so a few
/// losses would otherwise stop the recovery of every other flow of the holder.
const MIN_DELAYED_QUERY_WINDOW: u32 = 16;

/// A queued request.
pub(crate) struct Entry<T> {
    pub arrived_at: Instant,
    pub digest: Digest,
    pub request: T,
}

pub(super) struct Queue<T> {
    pub entries: VecDeque<Entry<T>>,
    /// The oldest entries, whose senders have been told to wait.
    pub delayed_count: usize,
    /// Whether the holder is among the ready ones of this class.
    pub is_ready: bool,
}

/// What a holder has sent. The kinds take different times without any queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum AnswerKind {
    /// The answer to a query.
    Reply,
    Accept,
    Reject,
}

/// The shortest round trips of the current and the previous [`BASELINE_PERIOD`].
#[derive(Clone, Copy, Debug, Default)]
struct Baseline {
    min_round_trips: [Duration; 2],
    period_end: Instant,
}

impl Baseline {
    fn record_round_trip(&mut self, now: Instant, round_trip: Duration) {
        if self.period_end == Instant::ZERO {
            self.min_round_trips[0] = round_trip;
        }
        if now >= self.period_end {
            self.min_round_trips = [round_trip, self.min_round_trips[0]];
            self.period_end = now + BASELINE_PERIOD;
        }
        self.min_round_trips[0] = self.min_round_trips[0].min(round_trip);
    }

    fn get_min(self) -> Duration {
        self.min_round_trips[0].min(self.min_round_trips[1])
    }
}

/// What a worker has measured of one holder.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct HolderTiming {
    /// Of all answers.
    route_baseline: Baseline,
    /// Of accepted SYNs, which may include a proxy's handshake with its server.
    accept_baseline: Baseline,
    pub smoothed_round_trip: Duration,
    pub last_answer_at: Instant,
    /// The last transmission of the newest query that has an answer. Earlier unanswered ones are lost.
    pub last_answered_query_at: Instant,
    /// When a query was last repeated without such evidence.
    pub last_probe_at: Instant,
    /// When it last counted as silent. The misses that arrived before then fail without a query.
    pub silent_at: Instant,
}

impl HolderTiming {
    /// Returns the part of `round_trip` that was spent in queues.
    pub(super) fn record_answer(
        &mut self,
        now: Instant,
        round_trip: Duration,
        kind: AnswerKind,
    ) -> Duration {
        self.route_baseline.record_round_trip(now, round_trip);
        if kind == AnswerKind::Accept {
            self.accept_baseline.record_round_trip(now, round_trip);
        }
        self.smoothed_round_trip = (self.smoothed_round_trip * 7 + round_trip) / 8;
        self.last_answer_at = now;
        round_trip.saturating_sub(self.get_baseline(kind))
    }

    fn get_baseline(&self, kind: AnswerKind) -> Duration {
        let route_round_trip = self.route_baseline.get_min();
        match kind {
            AnswerKind::Reply => route_round_trip,
            // A proxy may reject when its server has, and so as late as it accepts.
            AnswerKind::Accept | AnswerKind::Reject => {
                route_round_trip.max(self.accept_baseline.get_min())
            }
        }
    }

    /// The longest timely round trip, divided by `delay`. For a timely reply, both are counted as if
    /// the route took at most [`TARGET_QUEUE_DELAY`].
    pub(super) fn get_timeliness(&self, delay: Duration, kind: AnswerKind) -> f32 {
        let baseline = self.get_baseline(kind);
        // Without this, the window of a distant holder would need dozens of round trips to grow.
        let ignored_time = match kind == AnswerKind::Reply && delay < baseline + TARGET_QUEUE_DELAY
        {
            true => baseline.min(delay).saturating_sub(TARGET_QUEUE_DELAY),
            false => Duration::ZERO,
        };
        (baseline + TARGET_QUEUE_DELAY - ignored_time).div_duration_f32(delay - ignored_time)
    }
}

pub(super) struct Holder<T> {
    /// By [`Class`].
    pub queues: [Queue<T>; Class::ALL.len()],
    pub window: Window,
    pub in_flight_count: u32,
    /// The part of `in_flight_count` that is SYNs.
    pub in_flight_syn_count: u32,
    pub timing: HolderTiming,
    pub timer_at: Instant,
    next_syn_at: Instant,
    steady_run: SteadyRun,
    route_trial: Option<RouteTrial>,
    /// [`BASELINE_PERIOD`] after the latest trial began. No other begins before it.
    route_trial_end: Instant,
}

impl<T> Holder<T> {
    pub fn new(initial_window: u16) -> Self {
        Self {
            queues: std::array::from_fn(|_| Queue {
                entries: VecDeque::new(),
                delayed_count: 0,
                is_ready: false,
            }),
            window: Window::new(initial_window),
            in_flight_count: 0,
            in_flight_syn_count: 0,
            timing: HolderTiming::default(),
            timer_at: Instant::MAX,
            next_syn_at: Instant::ZERO,
            steady_run: SteadyRun::default(),
            route_trial: None,
            route_trial_end: Instant::ZERO,
        }
    }

    /// How many more requests of `class` may be unanswered.
    pub fn get_free_slot_count(&self, now: Instant, class: Class) -> u32 {
        let size = match class {
            Class::Idle => u32::MAX,
            Class::Syn if now < self.next_syn_at => 0,
            Class::Syn => self.window.get_size(),
            _ => {
                let min_size = match self.queues[class as usize].delayed_count {
                    0 => MIN_QUERY_WINDOW,
                    _ => MIN_DELAYED_QUERY_WINDOW,
                };
                (self.window.get_size()).max(min_size + self.in_flight_syn_count)
            }
        };
        size.saturating_sub(self.in_flight_count)
    }

    /// Adjusts the window for a request that was sent at `sent_at`, and spent `shared_delay` elsewhere.
    pub fn record_sample(
        &mut self,
        now: Instant,
        sent_at: Instant,
        shared_delay: Duration,
        kind: AnswerKind,
    ) {
        let timeliness = self
            .timing
            .get_timeliness(now - sent_at - shared_delay, kind);
        (self.window).record_sample(now, sent_at, timeliness, self.in_flight_count);
    }

    /// Takes the late `round_trip` of a query for that of a longer route, if it is steady and misses pile up.
    ///
    /// One that is too short for a harmful queue is adopted once a window has shrunk to its minimum without
    /// lowering it. A longer one leaves no time for that. It is adopted at once, but only for as long as the
    /// growing window does not lengthen it by half.
    pub fn adopt_longer_route(
        &mut self,
        now: Instant,
        round_trip: Duration,
        shared_window: &mut Window,
    ) {
        let is_late = self.timing.get_timeliness(round_trip, AnswerKind::Reply) < 1.0;
        let is_steady = self.steady_run.record_round_trip(round_trip);
        let baseline = &mut self.timing.route_baseline;
        // A doubled window doubles a queue, and a repeated query takes two round trips. Jitter adds less.
        let is_far_late = round_trip > baseline.get_min() * 3 / 2;
        if let Some(trial) = (self.route_trial).take_if(|trial| trial.record_answer(is_far_late))
            && now < self.route_trial_end
        {
            baseline.min_round_trips = [trial.former_round_trip.min(baseline.get_min()); 2];
            self.window.cancel_growth();
        }
        let has_backlog =
            |class: Class| self.queues[class as usize].entries.len() >= MIN_ADOPTION_BACKLOG;
        if !is_late
            || ![Class::Inward, Class::Outward, Class::Lookup]
                .into_iter()
                .any(has_backlog)
        {
            return;
        }
        let is_exhausted =
            |window: &Window| window.is_late() && window.get_size() <= MIN_QUERY_WINDOW;
        if round_trip < MAX_ADOPTED_ROUND_TRIP {
            let deviation = round_trip.abs_diff(self.timing.smoothed_round_trip);
            if !is_exhausted(&self.window) && !is_exhausted(shared_window)
                || deviation >= round_trip / STEADY_DIVISOR
            {
                return;
            }
        } else if is_steady && round_trip < MAX_TRIAL_ROUND_TRIP && now >= self.route_trial_end {
            self.route_trial = Some(RouteTrial::new(baseline.get_min()));
            self.route_trial_end = now + BASELINE_PERIOD;
        } else {
            return;
        }
        baseline.min_round_trips = [round_trip; 2];
        self.window.restore_initial_size();
        shared_window.restore_initial_size();
    }

    /// Returns when the next SYN may follow one that took `round_trip`. Windows of one request at all
    /// workers together can exceed a small backend's capacity, so a smaller window pauses.
    pub fn pause_syns(&mut self, now: Instant, round_trip: Duration) -> Instant {
        // The SYN that has waited through `round_trip` must start before it is refused.
        let max_pause = (SYN_TIMEOUT * 3 / 4).saturating_sub(round_trip);
        self.next_syn_at = now + self.window.get_pause(now, round_trip).min(max_pause);
        self.next_syn_at
    }

    /// When the oldest SYN is refused. One that arrived before `overloaded_until` waits only
    /// [`QUEUED_NOTICE_DELAY`].
    pub fn get_refusal_time(&self, overloaded_until: Instant) -> Instant {
        match self.queues[Class::Syn as usize].entries.front() {
            Some(entry) if entry.arrived_at < overloaded_until => {
                entry.arrived_at + QUEUED_NOTICE_DELAY
            }
            Some(entry) => entry.arrived_at + SYN_TIMEOUT,
            None => Instant::MAX,
        }
    }

    /// When the next request of `class` is delayed.
    pub fn get_notice_time(&self, class: Class) -> Instant {
        let queue = &self.queues[class as usize];
        (queue.entries.get(queue.delayed_count)).map_or(Instant::MAX, |entry| {
            entry.arrived_at + class.get_notice_delay()
        })
    }

    pub fn get_deadline(&self, now: Instant, overloaded_until: Instant) -> Instant {
        let has_syn = !self.queues[Class::Syn as usize].entries.is_empty();
        (Class::ALL
            .into_iter()
            .map(|class| self.get_notice_time(class)))
        .chain(Some(self.next_syn_at).filter(|&time| has_syn && time > now))
        .fold(self.get_refusal_time(overloaded_until), Instant::min)
    }

    /// How long the delayed requests of `class` need for the window, by Little's law.
    pub fn estimate_wait(&self, class: Class) -> Duration {
        let size = self.window.get_size().max(MIN_DELAYED_QUERY_WINDOW);
        let round_trip_count = 1 + self.queues[class as usize].delayed_count as u32 / size;
        self.timing
            .smoothed_round_trip
            .max(self.timing.get_baseline(AnswerKind::Reply))
            * round_trip_count
    }

    pub fn is_congested(&self) -> bool {
        self.window.is_late() && self.in_flight_count >= self.window.get_size()
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight_count == 0 && self.queues.iter().all(|queue| queue.entries.is_empty())
    }
}
