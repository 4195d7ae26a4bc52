//! Detects a queue that all traffic of a busy host shares, in its socket, on its link or at most
//! gateways. `journal/endpoint-overload.md` has the measurements.

mod admission;
mod baselines;
mod floor;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::Instant;

use self::admission::Admission;
pub(crate) use self::admission::STORM_TIME;
use self::baselines::Baselines;
use crate::steering::Evidence;

/// A probe is late if it takes this much longer than the fastest recent one. A new connection resends
/// from about 200 ms on.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(150);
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
/// Behind such a queue each segment is sent many times, so a host that sheds at all has no floor.
const DEEP_QUEUE_DELAY: Duration = Duration::from_secs(1);

/// Keeps one probe in flight, always to a gateway that has just been heard. A dead gateway and an
/// outage therefore give no samples.
#[derive(Debug)]
pub(crate) struct QueueMonitor {
    probed_address: Option<SocketAddr>,
    /// When the probe was sent, until it has a timely answer.
    pending_since: Option<Instant>,
    next_probe_time: Instant,
    frame_count: u8,
    baselines: Baselines,
    score: u8,
    last_sample_time: Instant,
    /// From the time that the score reaches its limit until it is 0 again.
    is_congested: bool,
    pub admission: Admission,
}

impl QueueMonitor {
    pub fn new() -> Self {
        Self {
            probed_address: None,
            pending_since: None,
            next_probe_time: Instant::ZERO,
            frame_count: 0,
            baselines: Baselines::default(),
            score: 0,
            last_sample_time: Instant::ZERO,
            is_congested: false,
            admission: Admission::new(),
        }
    }

    /// Records a valid frame, and returns whether it is time to probe the gateway that sent it.
    #[inline]
    pub fn count_frame(&mut self, now: Instant, evidence: Evidence) -> bool {
        self.frame_count = self.frame_count.saturating_add(1);
        let count = &mut self.admission.floor.segment_count;
        *count = count.saturating_add((evidence == Evidence::Fresh).into());
        // A late duplicate may come from a dead gateway. But a queue that outlasts the leases leaves only such frames.
        now >= self.next_probe_time
            && (self.score > 0 || self.frame_count >= FRAMES_PER_PROBE)
            && (evidence == Evidence::Fresh || self.is_congested(now))
    }

    /// When to probe the last gateway again without a frame, since shedding may have left none.
    pub fn get_repetition(&self) -> Option<(Instant, SocketAddr)> {
        let is_due = self.is_congested && self.pending_since.is_none();
        (self.probed_address.filter(|_| is_due)).map(|address| (self.next_probe_time, address))
    }

    /// Records a probe of the gateway at `address`. The previous one is late if it is still pending. The
    /// first probe of a gateway only measures its baseline.
    pub fn start_probe(&mut self, now: Instant, address: SocketAddr) {
        let timeout = self.get_timeout(address);
        if std::mem::replace(&mut self.pending_since, timeout.map(|_| now)).is_some() {
            self.add_sample(now, false);
        }
        self.probed_address = timeout.map(|_| address);
        self.frame_count = 0;
        self.next_probe_time = now + timeout.unwrap_or(MAX_QUEUE_DELAY);
    }

    /// Records the round trip of any request to the gateway at `address`.
    pub fn add_round_trip(&mut self, now: Instant, address: SocketAddr, round_trip: Duration) {
        self.baselines.add_round_trip(now, address, round_trip);
    }

    /// Records the answer of the gateway at `address` to any probe, which took `round_trip`.
    pub fn handle_answer(&mut self, now: Instant, address: SocketAddr, round_trip: Duration) {
        self.add_round_trip(now, address, round_trip);
        let lateness = round_trip.saturating_sub(self.get_timeout(address).unwrap_or_default());
        self.admission.is_queue_deep = lateness >= DEEP_QUEUE_DELAY;
        let is_awaited = self.probed_address == Some(address) && lateness.is_zero();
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

    fn get_timeout(&self, address: SocketAddr) -> Option<Duration> {
        Some(self.baselines.get(address)?.min(MAX_BASELINE) + MAX_QUEUE_DELAY)
    }

    fn add_sample(&mut self, now: Instant, is_timely: bool) {
        self.admission.advance(now, self.get_quiet_time(now));
        if now - std::mem::replace(&mut self.last_sample_time, now) > SAMPLE_LIFETIME {
            (self.score, self.is_congested) = (0, false);
        }
        if is_timely {
            self.score = self.score.saturating_sub(1);
            self.is_congested &= self.score > 0;
            return;
        }
        self.score = MAX_SCORE.min(self.score + LATE_WEIGHT);
        let is_confirmed = self.score == MAX_SCORE;
        if is_confirmed && !std::mem::replace(&mut self.is_congested, true) {
            self.admission.start_congestion(now);
        }
        self.admission.decrease_share(now, is_confirmed);
    }

    /// The time without congestion since the last sample.
    #[inline]
    fn get_quiet_time(&self, now: Instant) -> Duration {
        now - (self.last_sample_time + SAMPLE_LIFETIME * u32::from(self.is_congested))
    }

    #[inline]
    pub fn is_congested(&self, now: Instant) -> bool {
        self.is_congested && now - self.last_sample_time <= SAMPLE_LIFETIME
    }

    /// The share of new connections, from 0 to 1, that the host takes on.
    #[inline]
    pub fn get_admitted_share(&self, now: Instant) -> f32 {
        self.admission.get_share(self.get_quiet_time(now))
    }
}
