//! The state of a connection that has something to deliver: the send buffer, RACK loss detection
//! (RFC 8985) and the congestion response to it.

use core::time::Duration;

use pumice_wire::{Instant, SackBlock, SequenceNumber};

use crate::byte_queue::ByteQueue;
use crate::congestion::{Congestion, Epoch};
use crate::rtt::RttEstimator;
use crate::scoreboard::{Scoreboard, SentSegment, Transmission};

const DUPLICATE_THRESHOLD: u32 = 3;

/// What a connection knows about its path, and keeps while it is idle.
#[derive(Debug)]
pub(crate) struct Path {
    pub rtt: RttEstimator,
    pub congestion: Congestion,
    /// The negotiated MSS.
    pub segment_size: u32,
}

#[derive(Debug, Default)]
pub(crate) struct Sender {
    /// The bytes from the first unacknowledged one on.
    pub bytes: ByteQueue,
    pub scoreboard: Scoreboard,
    /// When an overtaken segment has used up the reordering window.
    pub loss_deadline: Option<Instant>,
    /// Window probes since the peer's window closed.
    pub window_probe_count: u8,
    /// The serial of the newest delivered transmission, and its round-trip time.
    delivered_serial: u64,
    delivered_rtt_micros: u32,
    /// A loss of a transmission with a lower serial is already answered by a window reduction.
    recovery_serial: u64,
    /// The ACK of a transmission with a lower serial may have been caused by a later timeout or
    /// probe, so it is no RTT sample.
    sample_serial: u64,
    /// The bytes that may be retransmitted regardless of the congestion window.
    retransmission_credit: u32,
    /// The most bytes in flight since the last reduction. A window that is not used does not grow.
    peak_flight_bytes: u32,
    duplicate_ack_count: u8,
    /// Whether the latest ACK reported nothing new, and came after the latest probe of the tail.
    has_ack_without_delivery: bool,
    epoch: Option<Box<Epoch>>,
    undo: Option<Box<Undo>>,
}

/// What reverts the last window reduction if reordering, not loss, turns out to have caused it.
#[derive(Debug)]
struct Undo {
    congestion: Congestion,
    peak_flight_bytes: u32,
    /// The retransmissions since the reduction that are not known to be spurious.
    retransmission_count: u32,
}

impl Sender {
    /// Processes the cumulative and selective acknowledgment of one segment. Returns whether it
    /// reported the delivery of anything new.
    pub fn handle_acknowledgment(
        &mut self,
        path: &mut Path,
        now: Instant,
        acknowledgment: SequenceNumber,
        sack_blocks: impl Iterator<Item = SackBlock>,
    ) -> bool {
        let mut delivered_bytes = 0;
        let mut newest: Option<SentSegment> = None;
        let mut is_reordered = false;
        let mut visit = |segment: &SentSegment| {
            delivered_bytes += segment.length;
            match segment.transmission {
                Transmission::Original => is_reordered |= segment.serial < self.delivered_serial,
                // Too early for the retransmission, so the original has arrived (RFC 8985, 6.2).
                Transmission::Retransmission if now - segment.send_time < path.rtt.get_min() => {
                    is_reordered = true;
                    if segment.serial >= self.recovery_serial
                        && let Some(undo) = &mut self.undo
                    {
                        undo.retransmission_count = undo.retransmission_count.saturating_sub(1);
                    }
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
        self.has_ack_without_delivery = delivered_bytes == 0;
        if delivered_bytes == 0 {
            return false;
        }
        self.duplicate_ack_count = 0;
        if is_reordered {
            path.rtt.record_reordering();
            self.undo_spurious_reduction(path);
        }
        if let Some(segment) = newest {
            self.record_delivery(path, now, &segment);
        }
        self.detect_losses(path, now);
        self.grow_window(path, now, delivered_bytes);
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
        path.congestion.handle_timeout(path.segment_size);
        self.scoreboard.mark_all_lost();
        self.start_recovery(0);
        self.undo = None;
        self.sample_serial = self.recovery_serial;
        self.loss_deadline = None;
    }

    /// Whether the congestion window has room for `length` more bytes.
    pub fn fits_congestion_window(&self, path: &Path, length: u32) -> bool {
        let in_flight_bytes = self.scoreboard.get_in_flight_bytes();
        in_flight_bytes == 0 || in_flight_bytes + length <= path.congestion.get_window()
    }

    pub fn record_original(&mut self, now: Instant, start: SequenceNumber, length: u32) {
        self.scoreboard.record_original(now, start, length);
        self.window_probe_count = 0;
        self.retransmission_credit = 0;
        self.update_peak_flight();
    }

    /// Records and returns the retransmission of the first lost segment, if the window allows it.
    pub fn take_retransmission(&mut self, path: &Path, now: Instant) -> Option<SentSegment> {
        let index = self.scoreboard.find_first_lost()?;
        let length = self.scoreboard.get_segment(index)?.length;
        if self.retransmission_credit == 0 && !self.fits_congestion_window(path, length) {
            return None;
        }
        self.retransmission_credit = self.retransmission_credit.saturating_sub(length);
        let segment =
            self.scoreboard
                .record_retransmission(now, index, Transmission::Retransmission);
        self.update_peak_flight();
        if let Some(undo) = &mut self.undo {
            undo.retransmission_count = undo.retransmission_count.saturating_add(1);
        }
        Some(segment)
    }

    /// Records and returns the retransmission of the newest missing segment as a probe. If the
    /// peer answers but has not taken that probe, it may lack the memory to store anything beyond
    /// a gap, so the oldest segment is the probe.
    pub fn take_probe(&mut self, now: Instant) -> Option<SentSegment> {
        let mut index = self.scoreboard.find_last_missing()?;
        let is_repeat = self.scoreboard.get_segment(index)?.transmission == Transmission::Probe;
        // The oldest segment's ACK is cumulative, so it also counts if it is repeated without SACK
        // blocks. A false alarm then repeats the whole flight, so that must be short.
        let is_flight_short = index <= self.scoreboard.get_first_index() + 1;
        if is_flight_short || is_repeat && self.has_ack_without_delivery {
            index = self.scoreboard.get_first_index();
        } else {
            self.has_ack_without_delivery = false;
        }
        let segment = self
            .scoreboard
            .record_retransmission(now, index, Transmission::Probe);
        self.sample_serial = self.scoreboard.get_next_serial();
        self.undo = None;
        Some(segment)
    }

    fn record_delivery(&mut self, path: &mut Path, now: Instant, segment: &SentSegment) {
        let rtt = now - segment.send_time;
        if segment.transmission == Transmission::Original && segment.serial >= self.sample_serial {
            path.rtt.add_sample(rtt);
        }
        if segment.serial >= self.delivered_serial {
            self.delivered_serial = segment.serial;
            self.delivered_rtt_micros = u32::try_from(rtt.as_micros()).unwrap_or(u32::MAX);
        }
        if segment.transmission == Transmission::Probe {
            // The window before the reduction has carried these segments, and they have left it.
            let window = path.congestion.get_window();
            while let Some((index, missing)) = self.scoreboard.find_oldest_in_flight()
                && missing.serial < segment.serial
            {
                self.declare_lost(path, index, &missing);
                self.retransmission_credit = window;
            }
        }
    }

    fn declare_lost(&mut self, path: &mut Path, index: u64, segment: &SentSegment) {
        self.scoreboard.mark_lost(index);
        if segment.serial >= self.recovery_serial {
            self.undo = Some(Box::new(Undo {
                congestion: path.congestion.clone(),
                peak_flight_bytes: self.peak_flight_bytes,
                retransmission_count: 0,
            }));
            path.congestion.handle_loss(path.segment_size);
            // The first retransmission does not wait for the flight to shrink (RFC 6675, 5).
            self.start_recovery(1);
        }
    }

    fn undo_spurious_reduction(&mut self, path: &mut Path) {
        if self.scoreboard.find_first_lost().is_none()
            && let Some(undo) = self.undo.take_if(|undo| undo.retransmission_count == 0)
        {
            path.congestion = undo.congestion;
            self.peak_flight_bytes = undo.peak_flight_bytes;
            self.recovery_serial = 0;
            self.epoch = None;
        }
    }

    fn start_recovery(&mut self, retransmission_credit: u32) {
        self.recovery_serial = self.scoreboard.get_next_serial();
        self.retransmission_credit = retransmission_credit;
        self.peak_flight_bytes = 0;
        self.epoch = None;
    }

    fn is_in_recovery(&self) -> bool {
        self.delivered_serial < self.recovery_serial
    }

    fn update_peak_flight(&mut self) {
        self.peak_flight_bytes = self
            .peak_flight_bytes
            .max(self.scoreboard.get_in_flight_bytes());
    }

    fn grow_window(&mut self, path: &mut Path, now: Instant, delivered_bytes: u32) {
        let congestion = &mut path.congestion;
        if congestion.is_in_slow_start() {
            if congestion.get_window() / 2 < self.peak_flight_bytes {
                congestion.grow_in_slow_start(delivered_bytes);
            }
        } else if !self.is_in_recovery()
            && congestion.get_window() < self.peak_flight_bytes + 2 * path.segment_size
        {
            let epoch = self
                .epoch
                .get_or_insert_with(|| Box::new(congestion.start_epoch(now, path.segment_size)));
            congestion.grow_in_avoidance(
                epoch,
                now + path.rtt.get_smoothed(),
                delivered_bytes,
                path.segment_size,
            );
        }
    }
}
