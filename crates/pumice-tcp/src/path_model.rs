//! Estimates a path's bandwidth, propagation delay and ACK aggregation.

use core::time::Duration;

use pumice_wire::Instant;

/// The round trips over which the bandwidth and the ACK bursts are maxima.
const FILTER_LENGTH: usize = 10;
/// A longer pause between ACKs is an outage, and does not enlarge the window.
const MAX_ACK_BURST_SECONDS: f64 = 0.1;
/// On a faster path several round trips count as one, so that a sample spans the pacer's bursts.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(2);

/// An ACK that reports the delivery of at least one segment.
#[derive(Debug)]
pub(crate) struct Acknowledgment {
    pub now: Instant,
    pub delivered_count: u32,
    /// The segments that remain in flight.
    pub flight_count: u32,
    /// The serial of the newest delivered transmission.
    pub delivered_serial: u64,
    /// The serial of the next transmission.
    pub next_serial: u64,
    pub rtt: Option<Duration>,
}

/// The measurements of one round trip.
#[derive(Clone, Copy, Debug, Default)]
struct Sample {
    /// In segments a second.
    bandwidth: f32,
    /// The most segments that were acknowledged ahead of the bandwidth.
    ack_burst_count: u32,
}

/// A count of the segments delivered since a time.
#[derive(Debug)]
struct Interval {
    start_time: Instant,
    delivered_count: u32,
}

impl Interval {
    fn new(start_time: Instant) -> Self {
        Self {
            start_time,
            delivered_count: 0,
        }
    }
}

#[derive(Debug)]
pub(crate) struct PathModel {
    /// The newest first.
    samples: [Sample; FILTER_LENGTH],
    maximum: Sample,
    min_rtt_micros: u32,
    min_rtt_time: Instant,
    latest_rtt_micros: u32,
    /// Whether the next RTT sample replaces the minimum.
    is_min_rtt_expired: bool,
    round: Interval,
    /// The round trip ends when this transmission or a later one is delivered.
    round_end_serial: u64,
    ack_burst: Interval,
    /// Bit `n` is set if the sender left the path underused `n` round trips ago.
    limited_rounds: u8,
}

impl PathModel {
    /// `min_rtt` is zero if the connection has no sample.
    pub fn new(now: Instant, min_rtt: Duration, next_serial: u64) -> Self {
        Self {
            samples: Default::default(),
            maximum: Sample::default(),
            min_rtt_micros: min_rtt.as_micros() as u32,
            min_rtt_time: now,
            latest_rtt_micros: 0,
            // The connection's minimum may be from another path.
            is_min_rtt_expired: true,
            round: Interval::new(now),
            round_end_serial: next_serial - 1,
            ack_burst: Interval::new(now),
            limited_rounds: 0,
        }
    }

    /// In segments a second.
    pub fn get_bandwidth(&self) -> f64 {
        self.maximum.bandwidth.into()
    }

    /// The flight that the sender needs, beyond the bandwidth-delay product, to bridge pauses between ACKs.
    pub fn get_ack_burst_count(&self) -> u32 {
        (self.maximum.ack_burst_count).min((self.get_bandwidth() * MAX_ACK_BURST_SECONDS) as u32)
    }

    pub fn get_min_rtt_seconds(&self) -> f64 {
        f64::from(self.min_rtt_micros.max(1)) * 1e-6
    }

    /// Whether the latest round trip was longer than a bandwidth probe alone would make it.
    pub fn has_queue(&self) -> bool {
        self.latest_rtt_micros / 3 > self.min_rtt_micros / 2
    }

    pub fn get_min_rtt_age(&self, now: Instant) -> Duration {
        now - self.min_rtt_time
    }

    pub fn expire_min_rtt(&mut self, now: Instant) {
        (self.is_min_rtt_expired, self.min_rtt_time) = (true, now);
    }

    pub fn mark_application_limited(&mut self) {
        self.limited_rounds |= 1;
    }

    /// Whether the last round trip's sample is only a lower bound of the bandwidth. It counted the
    /// segments that were sent in the round trip before it.
    pub fn is_sample_limited(&self) -> bool {
        self.limited_rounds & 0b110 != 0
    }

    /// Returns whether `acknowledgment` ends a round trip.
    pub fn handle_acknowledgment(&mut self, acknowledgment: &Acknowledgment, window: u32) -> bool {
        let &Acknowledgment {
            now,
            delivered_count,
            ..
        } = acknowledgment;
        if let Some(rtt) = acknowledgment.rtt {
            let micros = u32::try_from(rtt.as_micros()).unwrap_or(u32::MAX);
            self.latest_rtt_micros = micros;
            if std::mem::take(&mut self.is_min_rtt_expired) || micros <= self.min_rtt_micros {
                (self.min_rtt_micros, self.min_rtt_time) = (micros, now);
            }
        }
        self.measure_ack_burst(now, delivered_count, window);
        self.round.delivered_count += delivered_count;
        let is_round_over = acknowledgment.delivered_serial >= self.round_end_serial
            && now - self.round.start_time >= MIN_ROUND_DURATION;
        if is_round_over {
            self.round_end_serial = acknowledgment.next_serial;
            self.finish_round(now);
        }
        is_round_over
    }

    fn measure_ack_burst(&mut self, now: Instant, delivered_count: u32, window: u32) {
        let elapsed_seconds = (now - self.ack_burst.start_time).as_secs_f64();
        let mut expected_count = (self.get_bandwidth() * elapsed_seconds) as u32;
        if self.ack_burst.delivered_count <= expected_count {
            (self.ack_burst, expected_count) = (Interval::new(now), 0);
        }
        let count = &mut self.ack_burst.delivered_count;
        *count = count.saturating_add(delivered_count);
        let burst_count = (*count - expected_count).min(window);
        for sample in [&mut self.samples[0], &mut self.maximum] {
            sample.ack_burst_count = sample.ack_burst_count.max(burst_count);
        }
    }

    fn finish_round(&mut self, now: Instant) {
        let round = std::mem::replace(&mut self.round, Interval::new(now));
        let bandwidth = round.delivered_count as f32 / (now - round.start_time).as_secs_f32();
        self.limited_rounds <<= 1;
        if self.is_sample_limited() && bandwidth < self.maximum.bandwidth {
            return;
        }
        self.samples.rotate_right(1);
        self.samples[0] = Sample {
            bandwidth,
            ack_burst_count: 0,
        };
        self.maximum = self
            .samples
            .iter()
            .fold(Sample::default(), |maximum, sample| Sample {
                bandwidth: maximum.bandwidth.max(sample.bandwidth),
                ack_burst_count: maximum.ack_burst_count.max(sample.ack_burst_count),
            });
    }
}
