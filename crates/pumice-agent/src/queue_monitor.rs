//! Detects a queue that all traffic of a busy host shares, in its socket, on its link or at most
//! gateways, and decides how many new connections to shed. `journal/endpoint-overload.md` has the
//! measurements.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use pumice_wire::Instant;

/// A probe is late if it takes this much longer than the fastest recent one. A new connection resends
/// from about 200 ms on.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(150);
/// The fastest round trip is that of the last one or two windows, so a longer route counts as a queue
/// for a bounded time.
const BASELINE_WINDOW: Duration = Duration::from_secs(30);
/// A longer round trip is a queue for as long as it lasts.
const MAX_BASELINE: Duration = Duration::from_secs(1);
/// Timers that are this late count as two samples, so two such waits for a core are congestion.
const LONG_WAIT: Duration = Duration::from_millis(600);
/// A host probes at most once in this many frames. With less traffic, it causes no queue.
const FRAMES_PER_PROBE: u8 = 16;
/// The time between probes while all is well, and until it is again.
const ROUTINE_INTERVAL: Duration = Duration::from_millis(400);
const ALERT_INTERVAL: Duration = Duration::from_millis(50);
/// A timely probe subtracts 1 from the score, so it rises if over a third are late or lost. Four in a
/// row take at least 600 ms, which a storm within capacity does not last.
const LATE_WEIGHT: u8 = 2;
const MAX_SCORE: u8 = 8;
/// A host without samples for this long is idle or cut off, and not congested.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(2);
/// A storm passes within this time, for which new connections are deferred and not refused.
pub(crate) const STORM_TIME: Duration = Duration::from_secs(3);
/// Each late probe at the highest score multiplies the admitted share by this.
const DECREASE_FACTOR: f32 = 0.7;
/// After a congestion, the admitted share rises from 0 to 1 within a time in this range. A single one
/// is a storm, and has passed. Each relapse shows a lack of capacity, and multiplies the time.
const RECOVERY_TIMES: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(27);
const RELAPSE_FACTOR: u32 = 3;
/// A congestion is a relapse if it begins within this time after the recovery from the last.
const RELAPSE_TIME: Duration = Duration::from_secs(5);

/// Keeps one probe in flight, always to a gateway that has just been heard. A dead gateway and an
/// outage therefore give no samples.
#[derive(Debug)]
pub(crate) struct QueueMonitor {
    probed_address: Option<SocketAddr>,
    /// When the probe was sent, until it has a timely answer.
    pending_since: Option<Instant>,
    next_probe_time: Instant,
    frame_count: u8,
    /// The fastest answer, in the previous and in the current window.
    min_round_trips: [Duration; 2],
    window_end: Instant,
    score: u8,
    last_sample_time: Instant,
    /// From the time that the score reaches its limit until it is 0 again.
    is_congested: bool,
    congestion_start: Instant,
    /// Whether the gateways shed connections for this host, as the last datagram said.
    pub is_shed_by_gateways: bool,
    /// The admitted share at `last_sample_time`.
    admitted_share: f32,
    recovery_time: Duration,
    relapse_deadline: Instant,
}

impl QueueMonitor {
    pub fn new() -> Self {
        Self {
            probed_address: None,
            pending_since: None,
            next_probe_time: Instant::ZERO,
            frame_count: 0,
            min_round_trips: [Duration::MAX; 2],
            window_end: Instant::ZERO,
            score: 0,
            last_sample_time: Instant::ZERO,
            is_congested: false,
            congestion_start: Instant::ZERO,
            is_shed_by_gateways: false,
            admitted_share: 1.0,
            recovery_time: RECOVERY_TIMES.start,
            relapse_deadline: Instant::ZERO,
        }
    }

    /// Records a valid frame, and returns whether it is time to probe the gateway that sent it.
    #[inline]
    pub fn count_frame(&mut self, now: Instant) -> bool {
        self.frame_count = self.frame_count.saturating_add(1);
        now >= self.next_probe_time && (self.score > 0 || self.frame_count >= FRAMES_PER_PROBE)
    }

    /// When to probe the last gateway again without a frame, since shedding may have left none.
    pub fn get_repetition(&self) -> Option<(Instant, SocketAddr)> {
        let is_due = self.is_congested && self.pending_since.is_none();
        (self.probed_address.filter(|_| is_due)).map(|address| (self.next_probe_time, address))
    }

    /// Records a probe of the gateway at `address`. The previous one is late if it is still pending.
    pub fn start_probe(&mut self, now: Instant, address: SocketAddr) {
        if self.pending_since.replace(now).is_some() {
            self.add_sample(now, false);
        }
        self.probed_address = Some(address);
        self.frame_count = 0;
        self.next_probe_time = now + self.get_timeout();
    }

    /// Records the answer of the gateway at `address` to any probe, which took `round_trip`.
    pub fn handle_answer(&mut self, now: Instant, address: SocketAddr, round_trip: Duration) {
        if now >= self.window_end {
            self.window_end = now + BASELINE_WINDOW;
            self.min_round_trips = [self.min_round_trips[1], Duration::MAX];
        }
        self.min_round_trips[1] = self.min_round_trips[1].min(round_trip);
        let is_awaited = self.probed_address == Some(address) && round_trip <= self.get_timeout();
        let Some(sent_at) = self.pending_since.take_if(|_| is_awaited) else {
            return;
        };
        self.add_sample(now, true);
        let interval = if self.score == 0 {
            ROUTINE_INTERVAL
        } else {
            ALERT_INTERVAL
        };
        self.next_probe_time = sent_at + interval;
    }

    /// Takes a sample in place of a probe if the host's timers are overdue by `lateness`, and returns
    /// whether it did. A probe cannot see the wait for a core, since it is answered while the host runs.
    pub fn check_timers(&mut self, now: Instant, lateness: Duration) -> bool {
        if lateness <= MAX_QUEUE_DELAY {
            return false;
        }
        // The host was not idle meanwhile, so neither its samples expire nor does its share recover.
        self.last_sample_time = now.min(self.last_sample_time + lateness);
        (self.pending_since, self.frame_count) = (None, 0);
        self.next_probe_time = now + MAX_QUEUE_DELAY;
        self.add_sample(now, false);
        if lateness > LONG_WAIT {
            self.add_sample(now, false);
        }
        true
    }

    fn get_timeout(&self) -> Duration {
        let [previous, current] = self.min_round_trips;
        previous.min(current).min(MAX_BASELINE) + MAX_QUEUE_DELAY
    }

    fn add_sample(&mut self, now: Instant, is_timely: bool) {
        self.admitted_share = self.get_admitted_share(now);
        if now - std::mem::replace(&mut self.last_sample_time, now) > SAMPLE_LIFETIME {
            (self.score, self.is_congested) = (0, false);
        }
        if is_timely {
            self.score = self.score.saturating_sub(1);
            self.is_congested &= self.score > 0;
            return;
        }
        self.score = MAX_SCORE.min(self.score + LATE_WEIGHT);
        if self.score == MAX_SCORE {
            if !std::mem::replace(&mut self.is_congested, true) {
                self.congestion_start = now;
                self.recovery_time = match now < self.relapse_deadline {
                    true => RECOVERY_TIMES.end.min(self.recovery_time * RELAPSE_FACTOR),
                    false => RECOVERY_TIMES.start,
                };
            }
            self.relapse_deadline = now + self.recovery_time + RELAPSE_TIME;
        }
        // Near the limit that a relapse has shown, a queue grows too fast to wait for the score. In a
        // storm, shedding after the gateways have done so would only prolong the refusals.
        let has_relapsed = self.recovery_time > RECOVERY_TIMES.start && now < self.relapse_deadline;
        let is_storm = self.is_shed_by_gateways && now - self.congestion_start < STORM_TIME;
        if has_relapsed || self.score == MAX_SCORE && !is_storm {
            self.admitted_share *= DECREASE_FACTOR;
        }
    }

    #[inline]
    pub fn is_congested(&self, now: Instant) -> bool {
        self.is_congested && now - self.last_sample_time <= SAMPLE_LIFETIME
    }

    /// The share of new connections, from 0 to 1, that the host takes on.
    #[inline]
    pub fn get_admitted_share(&self, now: Instant) -> f32 {
        if self.admitted_share == 1.0 {
            return 1.0;
        }
        let recovery_start = self.last_sample_time + SAMPLE_LIFETIME * u32::from(self.is_congested);
        (self.admitted_share + (now - recovery_start).div_duration_f32(self.recovery_time)).min(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAST: Option<u64> = Some(20);
    const LATE: Option<u64> = Some(171);
    const LOST: Option<u64> = None;

    /// A busy host, whose probes take the given milliseconds.
    struct Host {
        monitor: QueueMonitor,
        now: Instant,
    }

    impl Host {
        fn new() -> Self {
            let mut host = Self {
                monitor: QueueMonitor::new(),
                now: Instant::from_micros(10_000_000),
            };
            host.run_probes(&[FAST]);
            host
        }

        fn run_probes(&mut self, round_trips: &[Option<u64>]) {
            let address = SocketAddr::from(([192, 0, 2, 1], 7400));
            for round_trip in round_trips {
                while !self.monitor.count_frame(self.now) {
                    self.now += Duration::from_millis(1);
                }
                self.monitor.start_probe(self.now, address);
                if let Some(round_trip) = round_trip.map(Duration::from_millis) {
                    self.now += round_trip;
                    self.monitor.handle_answer(self.now, address, round_trip);
                }
            }
        }

        fn get_share_after(&self, millis: u64) -> f32 {
            (self.monitor).get_admitted_share(self.now + Duration::from_millis(millis))
        }
    }

    #[test]
    fn congestion_needs_over_a_third_of_the_probes_late_or_lost() {
        for (pattern, expected) in [
            (&[Some(170)][..], false),
            (&[LATE], true),
            (&[LOST, FAST, FAST], false),
            (&[LOST, FAST], true),
            (
                &[LATE, LATE, LATE, FAST, FAST, FAST, FAST, FAST, FAST],
                false,
            ),
        ] {
            let mut host = Host::new();
            host.run_probes(&pattern.repeat(10));
            assert_eq!(host.monitor.is_congested(host.now), expected, "{pattern:?}");
            assert_eq!(host.get_share_after(0) < 1.0, expected, "{pattern:?}");
        }
    }

    #[test]
    fn admission_recovers_at_once_from_one_congestion_and_slowly_from_a_relapse() {
        let mut host = Host::new();
        for recovery_millis in [1000, 3000, 9000, 27_000, 27_000] {
            host.run_probes(&[LATE; 20]);
            host.run_probes(&[FAST; 8]);
            assert!(!host.monitor.is_congested(host.now));
            assert!((0.45..0.55).contains(&host.get_share_after(recovery_millis / 2)));
            assert_eq!(host.get_share_after(recovery_millis), 1.0);
        }
        host.run_probes(&[FAST; 100]);
        host.run_probes(&[LATE; 20]);
        host.run_probes(&[FAST; 8]);
        assert_eq!(host.get_share_after(1000), 1.0);
    }

    #[test]
    fn repeated_waits_for_a_core_are_congestion_and_one_pause_is_not() {
        for (millis, count, expected) in [
            (150, 9, false),
            (151, 4, true),
            (9000, 1, false),
            (9000, 2, true),
        ] {
            let (mut host, lateness) = (Host::new(), Duration::from_millis(millis));
            for _ in 0..count {
                host.now += lateness;
                host.monitor.check_timers(host.now, lateness);
            }
            assert_eq!(
                host.monitor.is_congested(host.now),
                expected,
                "{count} of {millis} ms"
            );
        }
    }

    #[test]
    fn congestion_ends_without_samples_and_on_a_longer_route() {
        let mut host = Host::new();
        host.run_probes(&[LATE; 20]);
        assert!(host.get_share_after(1500) < 0.01);
        assert_eq!(host.get_share_after(3000), 1.0);
        host.run_probes(&[LATE; 400]);
        assert!(!host.monitor.is_congested(host.now));
    }
}
