//! Congestion control from a model of the path, after BBR (draft-ietf-ccwg-bbr).
//!
//! The sender paces at the highest recent delivery rate, and keeps at most twice the
//! bandwidth-delay product in flight. Loss limits the flight only above a threshold, so the random
//! loss of a radio link costs no throughput. Everything is counted in segments, so small writes
//! fill the window as fast as full ones. There is one rate sample for each round trip, which needs
//! no state for each segment.

use core::time::Duration;

use pumice_wire::Instant;

use crate::pacer::{Pacer, TIMER_GRANULARITY_SECONDS};
use crate::path_model::{Acknowledgment, PathModel};
use crate::rtt::RttEstimator;

/// RFC 6928. A connection with a smaller flight has no [`CongestionController`].
pub(crate) const INITIAL_WINDOW: u32 = 10;
/// Keeps segments in flight while the peer delays an ACK.
const MIN_WINDOW: u32 = 4;
/// The pacing gains of the phases.
const STARTUP_GAIN: f64 = 2.0;
const PROBE_GAIN: f64 = 1.25;
const DRAIN_GAIN: f64 = 0.75;
/// Startup ends after this many round trips in which the bandwidth has not grown by `PROBE_GAIN`.
const STARTUP_PLATEAU_ROUNDS: u8 = 3;
/// A probe that raises the bandwidth by this factor is repeated at once.
const MIN_PROBE_GROWTH: f64 = 1.1;
/// With the probe, the drain and the round that measures the probe, this fits the model's filter.
const CRUISE_ROUNDS: u8 = 6;
const MAX_DRAIN_ROUNDS: u8 = 2;
const MIN_RTT_LIFETIME: Duration = Duration::from_secs(10);
/// Long enough for the flows of one bottleneck to overlap in `ProbeRtt`.
const PROBE_RTT_DURATION: Duration = Duration::from_millis(200);
/// Loss means congestion when one round trip loses more than 2 segments plus this share of its flight.
const QUEUED_LOSS_DIVISOR: u32 = 20;
/// The same share while the round-trip time shows no queue. A probe loses a fifth at a bottleneck
/// without a buffer.
const UNQUEUED_LOSS_DIVISOR: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// Doubles the window in each round trip.
    Startup,
    /// Sends faster than the bandwidth for one round trip.
    ProbeBandwidth,
    /// Sends slower until the queue is gone.
    Drain,
    Cruise,
    /// Halves the flight to measure the round-trip time without a queue.
    ProbeRtt {
        deadline: Instant,
    },
}

/// The congestion state of a connection with more than [`INITIAL_WINDOW`] segments to send.
#[derive(Debug)]
pub(crate) struct CongestionController {
    model: PathModel,
    pacer: Pacer,
    phase: Phase,
    has_left_startup: bool,
    /// The round trips in this phase. In `Startup`, those since the bandwidth last grew.
    round_count: u8,
    /// The bandwidth from which growth is measured, in segments a second.
    reference_bandwidth: f64,
    /// The limit on the window that loss has set.
    loss_limit: u32,
    /// The loss of a transmission with a lower serial has already lowered `loss_limit`.
    reduction_serial: u64,
    /// The segments lost in this round trip.
    lost_count: u32,
    /// The largest flights of this round trip and of the previous one.
    peak_flights: [u32; 2],
}

impl CongestionController {
    pub fn new(now: Instant, rtt: &RttEstimator, next_serial: u64) -> Self {
        Self {
            model: PathModel::new(now, rtt.get_min(), next_serial),
            pacer: Pacer::default(),
            phase: Phase::Startup,
            has_left_startup: false,
            round_count: 0,
            reference_bandwidth: 0.0,
            loss_limit: u32::MAX,
            reduction_serial: 0,
            lost_count: 0,
            peak_flights: [INITIAL_WINDOW; 2],
        }
    }

    /// Admits one segment beside `flight_count` others, or returns when to ask again.
    #[inline]
    pub fn admit_segment(
        &mut self,
        now: Instant,
        window: u32,
        flight_count: u32,
    ) -> Result<(), Instant> {
        let bandwidth = self.model.get_bandwidth();
        let rate = match self.phase {
            Phase::Startup => STARTUP_GAIN * f64::from(window) / self.model.get_min_rtt_seconds(),
            Phase::ProbeBandwidth => PROBE_GAIN * bandwidth,
            Phase::Drain => DRAIN_GAIN * bandwidth,
            Phase::Cruise | Phase::ProbeRtt { .. } => bandwidth,
        };
        // ACKs alone clock the smallest window, so a bandwidth estimate near zero recovers.
        match self.pacer.take_token(now, rate) {
            Err(deadline) if flight_count >= MIN_WINDOW => return Err(deadline),
            _ => self.peak_flights[0] = self.peak_flights[0].max(flight_count + 1),
        }
        Ok(())
    }

    /// Records that the application or the peer's window leaves nothing to send.
    pub fn handle_application_limit(&mut self, flight_count: u32) {
        if flight_count < self.get_flight_target(1.0) {
            self.model.mark_application_limited();
        }
    }

    /// Returns the window that follows `window`.
    pub fn handle_acknowledgment(&mut self, acknowledgment: &Acknowledgment, window: u32) -> u32 {
        let now = acknowledgment.now;
        if self.model.handle_acknowledgment(acknowledgment, window) {
            self.raise_loss_limit(acknowledgment.delivered_serial);
            self.finish_round(now);
        }
        if self.phase == Phase::Drain && acknowledgment.flight_count <= self.get_flight_target(1.0)
        {
            self.set_phase(Phase::Cruise);
        }
        if self.model.get_min_rtt_age(now) > MIN_RTT_LIFETIME {
            self.model.expire_min_rtt(now);
            let deadline = now + PROBE_RTT_DURATION;
            self.set_phase(Phase::ProbeRtt { deadline });
        }
        let burst_count = self.model.get_ack_burst_count();
        let target = match self.phase {
            Phase::Startup if self.model.get_bandwidth() == 0.0 => {
                window.max(2 * self.get_peak_flight())
            }
            // The bandwidth lags the doubling flight by two round trips.
            Phase::Startup => (self.get_flight_target(3.0).saturating_add(burst_count))
                .max(4 * INITIAL_WINDOW)
                .min(2 * self.get_peak_flight())
                .max(window),
            Phase::ProbeRtt { .. } => self.get_flight_target(0.5).min(window.max(MIN_WINDOW)),
            _ => self.get_flight_target(2.0).saturating_add(burst_count),
        };
        (window + acknowledgment.delivered_count)
            .min(target)
            .min(self.loss_limit)
    }

    /// Records the loss of the transmission `serial`, and returns the window that follows `window`.
    pub fn handle_loss(&mut self, serial: u64, next_serial: u64, window: u32) -> u32 {
        self.lost_count += u32::from(serial >= self.reduction_serial);
        let flight_count = self.get_peak_flight().min(window);
        let divisor = match self.model.has_queue() {
            true => QUEUED_LOSS_DIVISOR,
            false => UNQUEUED_LOSS_DIVISOR,
        };
        if self.lost_count > 2 + flight_count / divisor {
            self.loss_limit = (flight_count * 7 / 10).max(INITIAL_WINDOW);
            self.reduction_serial = next_serial;
            self.lost_count = 0;
        }
        window.min(self.loss_limit)
    }

    fn raise_loss_limit(&mut self, delivered_serial: u64) {
        if self.peak_flights[0] >= self.loss_limit && delivered_serial >= self.reduction_serial {
            self.loss_limit += 1 + self.loss_limit / if self.lost_count == 0 { 8 } else { 16 };
        }
    }

    fn finish_round(&mut self, now: Instant) {
        self.lost_count = 0;
        self.peak_flights = [0, self.peak_flights[0]];
        self.round_count = self.round_count.saturating_add(1);
        let bandwidth = self.model.get_bandwidth();
        let has_grown_by = |factor| bandwidth >= factor * self.reference_bandwidth;
        match self.phase {
            Phase::Startup if has_grown_by(PROBE_GAIN) || self.model.is_sample_limited() => {
                self.set_phase(Phase::Startup);
            }
            Phase::Startup if self.round_count >= STARTUP_PLATEAU_ROUNDS => {
                self.has_left_startup = true;
                self.set_phase(Phase::Drain);
            }
            Phase::ProbeBandwidth => self.set_phase(Phase::Drain),
            Phase::Drain if self.round_count >= MAX_DRAIN_ROUNDS => self.set_phase(Phase::Cruise),
            Phase::Cruise
                if self.round_count >= CRUISE_ROUNDS || has_grown_by(MIN_PROBE_GROWTH) =>
            {
                self.set_phase(Phase::ProbeBandwidth);
            }
            Phase::ProbeRtt { deadline } if now >= deadline && self.round_count >= 2 => {
                self.set_phase(if self.has_left_startup {
                    Phase::ProbeBandwidth
                } else {
                    Phase::Startup
                });
            }
            _ => {}
        }
        if matches!(self.phase, Phase::ProbeRtt { .. }) {
            self.model.mark_application_limited();
        }
    }

    fn set_phase(&mut self, phase: Phase) {
        (self.phase, self.round_count) = (phase, 0);
        if matches!(phase, Phase::Startup | Phase::ProbeBandwidth) {
            self.reference_bandwidth = self.model.get_bandwidth();
        }
    }

    fn get_peak_flight(&self) -> u32 {
        self.peak_flights[0].max(self.peak_flights[1])
    }

    /// `gain` times the bandwidth-delay product, with room for one burst of the pacer.
    fn get_flight_target(&self, gain: f64) -> u32 {
        let delay_seconds = self.model.get_min_rtt_seconds() + TIMER_GRANULARITY_SECONDS;
        ((gain * self.model.get_bandwidth() * delay_seconds) as u32).saturating_add(MIN_WINDOW)
    }
}
