//! Detects a silent path from the segments of a flow alone, so it works under any TCP.

mod resend;

use std::time::Duration;

use pumice_wire::{Instant, SegmentHeader, SequenceNumber, TcpFlags};

use self::resend::SLOW_REPEAT_INTERVAL;
pub(crate) use self::resend::{Backoff, MAX_REPEAT_INTERVAL};

/// The silence allowed before the first round-trip sample.
const INITIAL_SILENCE_TIMEOUT: Duration = Duration::from_millis(250);
/// The peer's ACK delay of 20 ms, and 15 ms for scheduling.
const SILENCE_MARGIN: Duration = Duration::from_millis(35);
/// A zero window that leaves content unacknowledged may be a late copy from before the window opened.
/// It counts as an answer only after this many resends, which are those of a failover.
const SHRUNK_WINDOW_RESEND_COUNT: u8 = 4;

bitflags::bitflags! {
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    struct Flags: u16 {
        const FIN_SENT = 1;
        const FIN_RECEIVED = 2;
        /// The application has closed the flow, and so can no longer give up on it.
        const ORPHAN = 4;
        /// Until the peer is heard, the transport's own retransmissions are dropped.
        const WITHHOLDING = 8;
        const RESEND_REQUESTED = 16;
        /// A congested gateway has answered since the last resend.
        const DEFERRED = 32;
        /// The last resend was a follow-up.
        const FOLLOWING_UP = 64;
        const ROUND_TRIP_MEASURED = 128;
        /// Another process began the flow, so more may have been sent than `send_next` says.
        const RESTORED = 256;
        /// The restored flow's numbers are the peer's until the local TCP sends a segment.
        const SEQUENCES_PROVISIONAL = 512;
        /// The restored flow has had no segment yet.
        const SEQUENCES_UNKNOWN = 1024;
        /// The peer has closed its window over content in flight.
        const WINDOW_SHRUNK = 2048;
        /// The next progress measures one round trip.
        const SAMPLE_VALID = 4096;
    }
}

/// What a received segment says about the path.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Observation {
    /// It answers something that was sent.
    pub has_progress: bool,
    /// It does so before the first silence timeout.
    pub is_timely: bool,
    /// It carries data, a SYN or a FIN, and so will be acknowledged.
    pub has_content: bool,
    /// The peer repeats itself, so its last answer may have been lost.
    pub is_duplicate: bool,
    /// Nothing had arrived for a silence timeout.
    pub follows_silence: bool,
}

#[derive(Debug)]
pub(crate) struct Liveness {
    /// The last progress, or the transmission that began the wait.
    waiting_since: Instant,
    last_receive_time: Instant,
    /// The next resend, as an offset from `waiting_since`.
    resend_offset_millis: u32,
    round_trip_micros: u32,
    send_unacknowledged: SequenceNumber,
    send_next: SequenceNumber,
    last_acknowledgment: SequenceNumber,
    last_window: u16,
    /// The low bits of the end of the last segment with data, SYN or FIN.
    last_content_end: u16,
    /// The resends since `waiting_since`. After 255 it wraps to a count past the first ones.
    pub resend_count: u8,
    /// Those of the transmissions since then that a working gateway probably passed on.
    pub delivered_count: u8,
    /// The bursts of duplicates received in a row, modulo 256.
    pub duplicate_count: u8,
    /// A window probe, a keepalive or the final ACK of the handshake is unanswered.
    pub is_probing: bool,
    /// The gateways' answers since `waiting_since` that brought a resend forward.
    follow_up_count: u8,
    /// The next resends that are follow-ups, and so are not backed off.
    pending_follow_up_count: u8,
    flags: Flags,
}

impl Liveness {
    pub fn new(now: Instant) -> Self {
        Self {
            waiting_since: now,
            last_receive_time: now,
            resend_offset_millis: 0,
            round_trip_micros: 0,
            send_unacknowledged: SequenceNumber(0),
            send_next: SequenceNumber(0),
            last_acknowledgment: SequenceNumber(0),
            last_window: 0,
            last_content_end: 0,
            resend_count: 0,
            delivered_count: 0,
            duplicate_count: 0,
            is_probing: false,
            follow_up_count: 0,
            pending_follow_up_count: 0,
            flags: Flags::empty(),
        }
    }

    /// Takes the sequence numbers from the next segments, for a flow that another process began.
    pub fn relearn_sequences(&mut self) {
        self.flags |= Flags::RESTORED | Flags::SEQUENCES_PROVISIONAL | Flags::SEQUENCES_UNKNOWN;
    }

    /// A restored peer's keepalive has arbitrary numbers, so only the local TCP's are kept.
    #[cold]
    fn learn_sequences(&mut self, received: &SegmentHeader) {
        if self.flags.contains(Flags::SEQUENCES_UNKNOWN) {
            self.flags.remove(Flags::SEQUENCES_UNKNOWN);
            // Earlier data may be lost, and only a number below any window is sure to be old.
            self.last_acknowledgment = received.sequence - (1 << 30);
        }
        if self.flags.contains(Flags::SEQUENCES_PROVISIONAL)
            || received.acknowledgment.is_after(self.send_next)
        {
            self.flags.insert(Flags::SEQUENCES_PROVISIONAL);
            // Whatever was awaited, this segment answers it.
            self.is_probing = self.is_waiting();
            self.set_initial_sequence(received.acknowledgment);
        }
    }

    pub fn set_initial_sequence(&mut self, sequence: SequenceNumber) {
        self.send_unacknowledged = sequence;
        self.send_next = sequence;
    }

    pub fn set_last_acknowledgment(&mut self, acknowledgment: SequenceNumber) {
        self.last_acknowledgment = acknowledgment;
    }

    pub fn has_unacknowledged_content(&self) -> bool {
        self.send_unacknowledged != self.send_next
    }

    pub fn is_waiting(&self) -> bool {
        self.is_probing || self.has_unacknowledged_content()
    }

    pub fn mark_orphan(&mut self) {
        self.flags.insert(Flags::ORPHAN);
    }

    /// When an orphan whose FIN is acknowledged will have heard nothing for `duration`.
    pub fn get_orphan_deadline(&self, duration: Duration) -> Option<Instant> {
        (self.flags.contains(Flags::ORPHAN | Flags::FIN_SENT) && !self.has_unacknowledged_content())
            .then(|| self.last_receive_time + duration)
    }

    /// Whether `header` acknowledges everything sent.
    pub fn is_fully_acknowledged_by(&self, header: &SegmentHeader) -> bool {
        header.flags & (TcpFlags::ACK | TcpFlags::RST) == TcpFlags::ACK
            && header.acknowledgment == self.send_next
    }

    pub fn get_round_trip_time(&self) -> Duration {
        Duration::from_micros(self.round_trip_micros.into())
    }

    pub fn get_waiting_time(&self, now: Instant) -> Duration {
        now - self.waiting_since
    }

    pub fn get_idle_time(&self, now: Instant) -> Duration {
        now - self.last_receive_time
    }

    /// How long an answer may take before the path counts as silent.
    pub fn get_silence_timeout(&self) -> Duration {
        match u64::from(self.round_trip_micros) {
            0 => INITIAL_SILENCE_TIMEOUT,
            micros => Duration::from_micros(micros + micros / 2) + SILENCE_MARGIN,
        }
    }

    pub fn get_resend_deadline(&self) -> Instant {
        self.get_deadline_after(Duration::from_millis(self.resend_offset_millis.into()))
    }

    /// When the current wait will have lasted for `duration`.
    pub fn get_deadline_after(&self, duration: Duration) -> Instant {
        if self.is_waiting() {
            self.waiting_since + duration
        } else {
            Instant::MAX
        }
    }

    /// Records a transmission, and returns whether the peer must answer it.
    #[inline]
    pub fn handle_sent(&mut self, now: Instant, header: &SegmentHeader, length: usize) -> bool {
        if header.flags.contains(TcpFlags::RST) {
            return false;
        }
        // The agent's own segments only repeat its guess.
        if self.flags.contains(Flags::SEQUENCES_PROVISIONAL)
            && (length > 0 || *header != self.build_probe() && *header != self.build_ack())
        {
            self.flags -= Flags::SEQUENCES_PROVISIONAL | Flags::SEQUENCES_UNKNOWN;
            self.set_initial_sequence(header.sequence);
        }
        self.last_acknowledgment = header.acknowledgment;
        self.last_window = header.window;
        if header.flags.contains(TcpFlags::FIN) {
            self.flags.insert(Flags::FIN_SENT);
        }
        let was_waiting = self.is_waiting();
        let end = header.get_end_sequence(length);
        if end != header.sequence {
            self.flags.remove(Flags::RESEND_REQUESTED);
        }
        if end.is_after(self.send_next) {
            self.send_next = end;
        } else if !end.is_after(self.send_unacknowledged)
            && header.sequence.is_before(self.send_unacknowledged)
        {
            self.is_probing = true;
        } else if end == header.sequence {
            return false;
        } else {
            self.flags.remove(Flags::SAMPLE_VALID);
        }
        if !was_waiting {
            self.restart_wait(now);
            self.flags.insert(Flags::SAMPLE_VALID);
        }
        true
    }

    /// Starts to wait for any segment without SYN.
    pub fn expect_confirmation(&mut self, now: Instant, syn_ack: &SegmentHeader) {
        self.last_acknowledgment = syn_ack.sequence + 1;
        self.expect_answer(now);
        self.flags.insert(Flags::SAMPLE_VALID);
    }

    /// Starts to wait for any segment, although nothing sent needs an answer.
    pub fn expect_answer(&mut self, now: Instant) {
        self.is_probing = true;
        self.restart_wait(now);
    }

    #[inline]
    pub fn handle_received(
        &mut self,
        now: Instant,
        header: &SegmentHeader,
        length: usize,
    ) -> Observation {
        let is_syn = header.flags.contains(TcpFlags::SYN);
        let has_acknowledgment = header.flags & (TcpFlags::ACK | TcpFlags::RST) == TcpFlags::ACK;
        if self.flags.contains(Flags::RESTORED) && has_acknowledgment {
            self.learn_sequences(header);
        }
        let acknowledged_count = header.acknowledgment - self.send_unacknowledged;
        let is_current =
            has_acknowledgment && acknowledged_count <= self.send_next - self.send_unacknowledged;
        let is_window_shrunk = header.window == 0
            && (self.flags.contains(Flags::WINDOW_SHRUNK)
                || self.resend_count >= SHRUNK_WINDOW_RESEND_COUNT);
        let has_progress = is_current
            && self.is_waiting()
            && (acknowledged_count > 0
                || !is_syn && (is_window_shrunk || !self.has_unacknowledged_content()));
        let end = header.get_end_sequence(length);
        let is_old = header.sequence.is_before(self.last_acknowledgment)
            && !end.is_after(self.last_acknowledgment);
        // A loss probe repeats the newest segment, which is not old while an earlier one is missing.
        let is_repeated = end != header.sequence
            && std::mem::replace(&mut self.last_content_end, end.0 as u16) == end.0 as u16;
        let is_duplicate = is_old || is_repeated;
        let idle_time = self.get_idle_time(now);
        let observation = Observation {
            has_progress,
            is_timely: has_progress && self.resend_count == 0,
            has_content: end != header.sequence,
            is_duplicate,
            follows_silence: idle_time >= self.get_silence_timeout(),
        };

        self.last_receive_time = now;
        self.flags.remove(Flags::WITHHOLDING);
        if header.flags.contains(TcpFlags::FIN) {
            self.flags.insert(Flags::FIN_RECEIVED);
        }
        self.duplicate_count = if is_duplicate {
            self.duplicate_count.wrapping_add(u8::from(
                self.duplicate_count == 0 || idle_time >= SILENCE_MARGIN,
            ))
        } else {
            0
        };
        if is_current {
            let is_blocked = acknowledged_count == 0 && self.has_unacknowledged_content();
            (self.flags).set(Flags::WINDOW_SHRUNK, has_progress && is_blocked);
        }
        if has_progress {
            self.update_round_trip_time(now - self.waiting_since);
            self.send_unacknowledged = header.acknowledgment;
            self.is_probing = false;
            self.restart_wait(now);
            if self.flags.contains(Flags::WINDOW_SHRUNK) {
                // A closed window: the peer answers, so only TCP's own probes need to continue.
                self.postpone_resend(now, SLOW_REPEAT_INTERVAL);
            }
        }
        observation
    }

    /// The estimate rises fast and falls slowly, because an underestimate causes false alarms.
    fn update_round_trip_time(&mut self, elapsed: Duration) {
        let estimate = self.round_trip_micros;
        // A first sample may span an outage of the handshake. A path that is really slower than
        // this limit raises the estimate through its resends.
        let max_sample = match estimate {
            0 => INITIAL_SILENCE_TIMEOUT.as_micros() / 2,
            _ => u128::from(u32::MAX / 4),
        };
        let sample = elapsed.as_micros().clamp(1, max_sample) as u32;
        if self.flags.contains(Flags::SAMPLE_VALID) {
            self.round_trip_micros = match sample.checked_sub(estimate) {
                _ if !self.flags.contains(Flags::ROUND_TRIP_MEASURED) => sample,
                Some(excess) => estimate + excess / 2,
                None => estimate - (estimate - sample) / 4,
            };
            self.flags.insert(Flags::ROUND_TRIP_MEASURED);
        } else if self.resend_count > 0 {
            // Either transmission may have been answered. Without this growth, a path whose delay
            // has risen above the timeout would never give a valid sample again.
            let limit = 2 * estimate + SILENCE_MARGIN.as_micros() as u32;
            self.round_trip_micros = if estimate == 0 {
                sample
            } else {
                sample.min(limit)
            };
            self.flags.remove(Flags::ROUND_TRIP_MEASURED);
        }
    }

    /// A repetition of the last ACK.
    pub fn build_ack(&self) -> SegmentHeader {
        SegmentHeader {
            sequence: self.send_next,
            acknowledgment: self.last_acknowledgment,
            flags: TcpFlags::ACK,
            window: self.last_window,
            ..SegmentHeader::default()
        }
    }

    /// An empty old segment, which every TCP answers (RFC 9293, 3.8.4).
    pub fn build_probe(&self) -> SegmentHeader {
        SegmentHeader {
            sequence: self.send_unacknowledged - 1,
            ..self.build_ack()
        }
    }

    /// The ACK with which the peer would complete the close, if only that is missing.
    pub fn build_last_ack_of_peer(&self) -> Option<SegmentHeader> {
        self.flags
            .contains(Flags::FIN_SENT | Flags::FIN_RECEIVED)
            .then(|| SegmentHeader {
                sequence: self.last_acknowledgment,
                acknowledgment: self.send_next,
                flags: TcpFlags::ACK,
                ..SegmentHeader::default()
            })
    }
}
