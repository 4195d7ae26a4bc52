//! The state of a connection that has something to deliver: the send buffer, RACK loss detection
//! (RFC 8985) and the congestion response to it.

use core::time::Duration;

use pumice_wire::{Instant, SackBlock, SequenceNumber};

use crate::byte_queue::ByteQueue;
use crate::congestion::{CongestionController, INITIAL_WINDOW};
use crate::pacer::TIMER_GRANULARITY_SECONDS;
use crate::path_model::Acknowledgment;
use crate::rtt::RttEstimator;
use crate::scoreboard::{MAX_SEGMENT_COUNT, Scoreboard, SentSegment, Transmission};

const DUPLICATE_THRESHOLD: u32 = 3;
/// A throttled sender keeps this many segments in flight, which draws ACKs without delay.
const THROTTLED_WINDOW: u32 = 2;
/// A delivery is timely if it follows the segment's last transmission within this time.
const MAX_TIMELY_RTT: Duration = Duration::from_secs(2);
/// One timely delivery of an original ends a slow path, or this many consecutive ones of retransmissions.
/// Fewer may be the ACKs of an earlier flight.
const MIN_TIMELY_DELIVERY_COUNT: u8 = 64;
/// Older deliveries say nothing about the path: the first flight into an empty queue is timely too.
const MAX_TIMELY_DELIVERY_AGE: Duration = Duration::from_secs(10);
/// An ACK is prompt if it follows the latest transmission by the minimum RTT, to within this time.
const PROMPT_ACK_TOLERANCE: Duration = Duration::from_millis(50);

/// What a connection knows about its path, and keeps while it is idle.
#[derive(Debug)]
pub(crate) struct Path {
    pub rtt: RttEstimator,
    /// The congestion window, in segments.
    window: u16,
    /// The negotiated MSS, less the timestamps option.
    segment_size: u16,
}

impl Path {
    pub fn new(config: &crate::Config) -> Self {
        Self {
            rtt: RttEstimator::new(config.min_retransmission_timeout),
            window: INITIAL_WINDOW as u16,
            segment_size: config.get_segment_size(),
        }
    }

    pub fn get_segment_size(&self) -> u32 {
        self.segment_size.into()
    }

    pub fn set_segment_size(&mut self, segment_size: u16) {
        self.segment_size = segment_size;
    }

    /// Returns to the initial window after a retransmission timeout without sending (RFC 5681, 4.1).
    pub fn restart_after_idle(&mut self, idle_time: Duration) {
        if self.get_window() > INITIAL_WINDOW && idle_time > self.rtt.get_timeout_after(0) {
            self.set_window(INITIAL_WINDOW);
        }
    }

    /// Whether nothing was delivered since the last retransmission timeout.
    pub fn is_timed_out(&self) -> bool {
        self.window == 1
    }

    fn get_window(&self) -> u32 {
        self.window.into()
    }

    fn set_window(&mut self, window: u32) {
        self.window = window.min(MAX_SEGMENT_COUNT as u32) as u16;
    }
}

#[derive(Debug, Default)]
pub(crate) struct Sender {
    /// The bytes from the first unacknowledged one on.
    pub bytes: ByteQueue,
    pub scoreboard: Scoreboard,
    /// When an overtaken segment has used up the reordering window.
    pub loss_deadline: Option<Instant>,
    /// When to poll again for a segment that only the pacer or the throttle holds back.
    pub pacing_deadline: Option<Instant>,
    /// When data was last acknowledged, or the application closed the connection.
    pub last_progress_time: Instant,
    /// See [`Connection::set_throttled`](crate::Connection::set_throttled).
    pub is_throttled: bool,
    /// See [`Connection::set_slow_path_timeout`](crate::Connection::set_slow_path_timeout). 0 on other paths.
    slow_timeout_millis: u16,
    /// The consecutive timely deliveries. Those before a slow path count too, since heavy loss resembles one.
    timely_delivery_count: u8,
    /// Whether the latest ACK was prompt. Such an ACK starts no slow path, since the deliveries that it reports
    /// look late if their own ACKs were lost. Nor does it end one, since it may be a coincidence.
    is_ack_prompt: bool,
    /// Whether the slow path has lost a segment, which limits the flight to [`THROTTLED_WINDOW`].
    has_slow_path_loss: bool,
    /// Window probes since the peer's window closed.
    pub window_probe_count: u8,
    /// The serial of the newest delivered transmission, and its round-trip time.
    delivered_serial: u64,
    delivered_rtt_micros: u32,
    /// Recovery lasts until a transmission with this serial or a later one is delivered.
    recovery_serial: u64,
    /// The ACK of a transmission with a lower serial may have been caused by a later timeout or
    /// probe, so it is no RTT sample.
    sample_serial: u64,
    duplicate_ack_count: u8,
    /// Whether the latest ACK reported nothing new, and came after the latest probe of the tail.
    has_ack_without_delivery: bool,
    controller: Option<Box<CongestionController>>,
}

impl Sender {
    /// Returns false, and takes `timeout` as zero, if the deliveries show that the path is no longer slow.
    #[inline]
    pub fn set_slow_path_timeout(&mut self, timeout: Duration) -> bool {
        let is_slow = !timeout.is_zero()
            && self.timely_delivery_count < MIN_TIMELY_DELIVERY_COUNT
            && (self.is_path_slow() || !self.is_ack_prompt);
        if is_slow {
            self.slow_timeout_millis = timeout.as_millis().try_into().unwrap_or(u16::MAX);
        } else {
            (self.slow_timeout_millis, self.has_slow_path_loss) = (0, false);
        }
        is_slow
    }

    pub fn get_slow_path_timeout(&self) -> Duration {
        Duration::from_millis(self.slow_timeout_millis.into())
    }

    pub fn is_path_slow(&self) -> bool {
        self.slow_timeout_millis > 0
    }

    /// Records that an ACK has arrived at `now`, `delay` after the latest transmission.
    #[inline]
    pub fn record_ack_delay(&mut self, path: &Path, now: Instant, delay: Duration) {
        self.is_ack_prompt = delay.abs_diff(path.rtt.get_min()) <= PROMPT_ACK_TOLERANCE;
        if !self.is_ack_prompt && now - self.last_progress_time > MAX_TIMELY_DELIVERY_AGE {
            self.timely_delivery_count = 0;
        }
    }

    /// Processes the cumulative and selective acknowledgment of one segment. Returns whether it
    /// reported the delivery of anything new.
    pub fn handle_acknowledgment(
        &mut self,
        path: &mut Path,
        now: Instant,
        acknowledgment: SequenceNumber,
        sack_blocks: impl Iterator<Item = SackBlock>,
    ) -> bool {
        let mut delivered_count = 0;
        let mut newest: Option<SentSegment> = None;
        let mut is_reordered = false;
        let mut visit = |segment: &SentSegment| {
            delivered_count += 1;
            match segment.transmission {
                Transmission::Original => is_reordered |= segment.serial < self.delivered_serial,
                // Too early for the retransmission, so the original has arrived (RFC 8985, 6.2).
                Transmission::Retransmission if now - segment.send_time < path.rtt.get_min() => {
                    is_reordered = true;
                    return;
                }
                Transmission::Retransmission | Transmission::Probe => {}
            }
            if newest.is_none_or(|newest| segment.serial > newest.serial) {
                newest = Some(*segment);
            }
        };
        self.scoreboard
            .remove_acknowledged(acknowledgment, &mut visit);
        for block in sack_blocks {
            self.scoreboard.mark_sacked(block, &mut visit);
        }
        self.has_ack_without_delivery = delivered_count == 0;
        if delivered_count == 0 {
            return false;
        }
        self.duplicate_ack_count = 0;
        if is_reordered {
            path.rtt.record_reordering();
        }
        let rtt = newest.and_then(|segment| self.record_delivery(path, now, &segment));
        self.detect_losses(path, now);
        let window = path.get_window();
        path.set_window(match &mut self.controller {
            Some(controller) => {
                let acknowledgment = Acknowledgment {
                    now,
                    delivered_count,
                    flight_count: self.scoreboard.get_flight_count(),
                    delivered_serial: self.delivered_serial,
                    next_serial: self.scoreboard.get_next_serial(),
                    rtt,
                };
                controller.handle_acknowledgment(&acknowledgment, window)
            }
            None => window.max((window + delivered_count).min(INITIAL_WINDOW)),
        });
        true
    }

    /// Fast retransmit for a peer without SACK (RFC 5681, 3.2).
    pub fn handle_duplicate_ack(&mut self, path: &mut Path) {
        self.duplicate_ack_count = self.duplicate_ack_count.saturating_add(1);
        let index = self.scoreboard.get_first_index();
        if let Some(&segment) = self.scoreboard.get_segment(index)
            && (u32::from(self.duplicate_ack_count) == DUPLICATE_THRESHOLD
                || segment.serial + 1 < self.sample_serial)
        {
            self.declare_lost(path, index, &segment);
        }
    }

    /// Declares the segments lost that were overtaken more than the reordering window ago.
    pub fn detect_losses(&mut self, path: &mut Path, now: Instant) {
        self.loss_deadline = None;
        while let Some((index, segment)) = self.scoreboard.find_oldest_in_flight()
            && segment.serial < self.delivered_serial
        {
            let is_loss_likely =
                self.is_in_recovery() || self.scoreboard.get_sacked_count() >= DUPLICATE_THRESHOLD;
            let mut deadline =
                segment.send_time + Duration::from_micros(self.delivered_rtt_micros.into());
            if path.rtt.has_seen_reordering() || !is_loss_likely {
                deadline += path.rtt.get_reordering_window();
            }
            if deadline > now {
                self.loss_deadline = Some(deadline);
                return;
            }
            self.declare_lost(path, index, &segment);
        }
    }

    pub fn handle_retransmission_timeout(&mut self, path: &mut Path) {
        path.rtt.increase_backoff();
        path.set_window(1);
        self.scoreboard.mark_all_lost();
        self.recovery_serial = self.scoreboard.get_next_serial();
        self.sample_serial = self.recovery_serial;
        self.loss_deadline = None;
    }

    /// Whether the congestion window and the pacer admit a segment, which the caller then sends.
    #[inline]
    pub fn admit_segment(&mut self, path: &Path, now: Instant) -> bool {
        let flight_count = self.scoreboard.get_flight_count();
        if flight_count >= INITIAL_WINDOW && self.controller.is_none() {
            let next_serial = self.scoreboard.get_next_serial();
            self.controller = Some(Box::new(CongestionController::new(
                now,
                &path.rtt,
                next_serial,
            )));
        }
        // The loss window is one full segment (RFC 5681, 3.1), which several small ones may share.
        let fits_loss_window =
            flight_count < INITIAL_WINDOW && self.bytes.len() <= path.segment_size.into();
        if flight_count >= path.get_window() && !fits_loss_window {
            return false;
        }
        if self.has_slow_path_loss && flight_count >= THROTTLED_WINDOW {
            return false;
        }
        if self.is_throttled && flight_count >= THROTTLED_WINDOW {
            let delay = Duration::from_secs_f64(TIMER_GRANULARITY_SECONDS);
            self.pacing_deadline = Some(now + delay.max(path.rtt.get_smoothed() / 16));
            return false;
        }
        self.pacing_deadline = (self.controller.as_mut()).and_then(|controller| {
            controller
                .admit_segment(now, path.get_window(), flight_count)
                .err()
        });
        self.pacing_deadline.is_none()
    }

    /// Records that the application or the peer's window leaves nothing to send.
    #[inline]
    pub fn handle_application_limit(&mut self) {
        if let Some(controller) = &mut self.controller {
            controller.handle_application_limit(self.scoreboard.get_flight_count());
        }
    }

    pub fn record_original(&mut self, now: Instant, start: SequenceNumber, length: u32) {
        self.scoreboard.record_original(now, start, length);
        self.window_probe_count = 0;
    }

    /// Records and returns the retransmission of the first lost segment, if the window allows it.
    pub fn take_retransmission(&mut self, path: &Path, now: Instant) -> Option<SentSegment> {
        let index = self.scoreboard.find_first_lost()?;
        self.admit_segment(path, now).then(|| {
            (self.scoreboard).record_retransmission(now, index, Transmission::Retransmission)
        })
    }

    /// Records and returns the retransmission of the newest missing segment as a probe. If the
    /// peer answers but has not taken that probe, it may lack the memory to store anything beyond
    /// a gap, so the oldest segment is the probe. It is also on a slow path, where the further round trip
    /// could outlast the caller's timeout.
    pub fn take_probe(&mut self, now: Instant) -> Option<SentSegment> {
        let mut index = self.scoreboard.find_last_missing()?;
        let is_repeat = self.scoreboard.get_segment(index)?.transmission == Transmission::Probe;
        // The oldest segment's ACK is cumulative, so it also counts if it is repeated without SACK
        // blocks. A false alarm then repeats the whole flight, so that must be short.
        let is_flight_short = index <= self.scoreboard.get_first_index() + 1;
        if self.is_path_slow() || is_flight_short || is_repeat && self.has_ack_without_delivery {
            index = self.scoreboard.get_first_index();
        } else {
            self.has_ack_without_delivery = false;
        }
        let segment = self
            .scoreboard
            .record_retransmission(now, index, Transmission::Probe);
        self.sample_serial = self.scoreboard.get_next_serial();
        Some(segment)
    }

    /// Returns the RTT sample that `segment` gives.
    fn record_delivery(
        &mut self,
        path: &mut Path,
        now: Instant,
        segment: &SentSegment,
    ) -> Option<Duration> {
        let rtt = now - segment.send_time;
        if segment.serial >= self.delivered_serial {
            self.delivered_serial = segment.serial;
            self.delivered_rtt_micros = u32::try_from(rtt.as_micros()).unwrap_or(u32::MAX);
        }
        if segment.transmission == Transmission::Probe {
            while let Some((index, missing)) = self.scoreboard.find_oldest_in_flight()
                && missing.serial < segment.serial
            {
                self.declare_lost(path, index, &missing);
            }
        }
        self.timely_delivery_count = match segment.transmission {
            _ if rtt >= MAX_TIMELY_RTT => 0,
            Transmission::Original => MIN_TIMELY_DELIVERY_COUNT,
            _ => self.timely_delivery_count.saturating_add(1),
        };
        let is_sample =
            segment.transmission == Transmission::Original && segment.serial >= self.sample_serial;
        is_sample
            .then_some(rtt)
            .inspect(|&rtt| path.rtt.add_sample(rtt))
    }

    fn declare_lost(&mut self, path: &mut Path, index: u64, segment: &SentSegment) {
        self.scoreboard.mark_lost(index);
        self.has_slow_path_loss |= self.is_path_slow();
        let next_serial = self.scoreboard.get_next_serial();
        if segment.serial >= self.recovery_serial {
            self.recovery_serial = next_serial;
        }
        if let Some(controller) = &mut self.controller {
            path.set_window(controller.handle_loss(segment.serial, next_serial, path.get_window()));
        }
    }

    fn is_in_recovery(&self) -> bool {
        self.delivered_serial < self.recovery_serial
    }
}
