//! Derives from a flow's segments alone whether it awaits an answer, so it works under any TCP.

use std::time::Duration;

use pumice_wire::{Instant, SegmentHeader, SequenceNumber, TcpFlags};

/// Duplicates that arrive less than this apart are one burst.
pub(crate) const DUPLICATE_BURST_GAP: Duration = Duration::from_millis(35);
/// A duplicate after a longer silence is a new keepalive, and no sign that the last answer was lost.
const MAX_RESEND_GAP: Duration = Duration::from_secs(25);
/// A shorter payload adds little to the headers of its datagram. It is cut only in a late flight on a slow
/// path, where the rest of that flight waits for the proof of a loss.
const MIN_COSTLY_LENGTH: usize = 128;
/// No TCP sets PSH on an empty segment.
const CLOSE_CONFIRMATION_FLAGS: TcpFlags = TcpFlags::ACK.union(TcpFlags::PSH);

bitflags::bitflags! {
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    struct Flags: u32 {
        const FIN_SENT = 1;
        const FIN_RECEIVED = 2;
        /// The application has closed the flow, and so can no longer give up on it.
        const ORPHAN = 4;
        /// A window probe, a keepalive or the final ACK of the handshake is unanswered.
        const PROBING = 8;
        /// The agent has asked the transport for a retransmission.
        const RETRANSMISSION_REQUESTED = 16;
        /// The peer may be blocked until it gets the last ACK, which TCP does not repeat.
        const ACK_UNCONFIRMED = 32;
        /// The same for an RST.
        const RESET_UNCONFIRMED = 64;
        /// The same for the last ACK of a close.
        const CLOSE_UNCONFIRMED = 128;
        /// Another process began the flow, so more may have been sent than `send_next` says.
        const RESTORED = 256;
        /// The restored flow's numbers are the peer's until the local TCP sends a segment.
        const SEQUENCES_PROVISIONAL = 512;
        /// The restored flow has had no segment yet.
        const SEQUENCES_UNKNOWN = 1024;
        /// The peer has closed its window over content in flight.
        const WINDOW_SHRUNK = 2048;
        /// The unanswered probe only tests the path through a NAT, so its timeout ends no flow.
        const PROBE_OPTIONAL = 4096;
        /// A restored flow took `send_unacknowledged` from a segment that may follow lost content.
        const UNACKNOWLEDGED_GUESSED = 8192;
        /// This end's FIN did not acknowledge all of the peer's content, so a pure ACK ends the close.
        const LAST_ACK_SENDER = 16384;
        /// The peer reports gaps. A restored flow learns this from the first SACK block.
        const SACK_PERMITTED = 32768;
        /// `ACK_UNCONFIRMED` is set only for a window update.
        const WINDOW_UPDATE = 1 << 16;
        /// The requested retransmission is to be cut to a loss probe.
        const LOSS_PROBE_REQUESTED = 1 << 17;
        /// A loss probe has been sent since the last proven loss.
        const LOSS_PROBE_SENT = 1 << 18;
        /// A late ACK has covered a part of the flight and reported no gap. The rest may be as late, so
        /// TCP's own retransmissions are cut to loss probes.
        const FLIGHT_LATE = 1 << 19;
        /// The peer's last segment has reported a gap.
        const GAP_REPORTED = 1 << 20;
        /// A peer without SACK has repeated an ACK of the current flight, which may therefore have a gap.
        /// Loss probes would delay each retransmission that fills it, so `FLIGHT_LATE` stays unset.
        const GAP_POSSIBLE = 1 << 21;
        /// A device has sent a `PortProof` for the oldest unacknowledged segment.
        const PORT_PROOF_SENT = 1 << 22;
        /// A device has received a full segment, and has not yet checked the flow for a stall.
        const DOWNLOADING = 1 << 24;
    }
}

/// What a received segment says about the path.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Observation {
    /// It answers something that was sent.
    pub has_progress: bool,
    /// It carries data, a SYN or a FIN, and so will be acknowledged.
    pub has_content: bool,
    /// It is a SYN or a SYN-ACK.
    pub is_syn: bool,
    /// The peer repeats itself, so its last answer may have been lost.
    pub is_duplicate: bool,
    /// It only repeats the last acknowledgment and reports no gap, although content is in flight. So it
    /// answers a needless resend of earlier content, or follows a gap if the peer has no SACK.
    pub is_redundant_ack: bool,
    /// Its SACK blocks show that content is missing.
    pub has_gap: bool,
    /// It reports a loss probe without the segment that the probe was cut from, which was sent earlier.
    pub is_loss_proven: bool,
    /// The time since the previous segment.
    pub idle_time: Duration,
}

/// What a sent segment demands of the peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SentKind {
    /// New content or a probe.
    Original,
    Retransmission,
    /// A pure ACK or an RST, which no TCP answers.
    Unanswered,
}

#[derive(Debug)]
pub(crate) struct SequenceTracker {
    pub last_receive_time: Instant,
    send_unacknowledged: SequenceNumber,
    send_next: SequenceNumber,
    last_acknowledgment: SequenceNumber,
    last_window: u16,
    /// The low bits of the end of the last segment with data, SYN or FIN.
    last_content_end: u16,
    /// The bursts of duplicates received in a row, modulo 256.
    pub duplicate_count: u8,
    /// The proven losses since the flight was last empty. Each lengthens the loss probes by a byte, so
    /// that the answers to earlier ones prove no second loss.
    proven_loss_count: u8,
    /// The low bits of the latest loss probe's sequence number.
    loss_probe_start: u16,
    flags: Flags,
}

/// Whether `header` is a SYN-ACK that permits SACK, which the SYN must then have done too.
#[inline]
fn is_sack_agreed(header: &SegmentHeader) -> bool {
    header.sack_permitted && header.flags.contains(TcpFlags::SYN | TcpFlags::ACK)
}

impl SequenceTracker {
    pub fn new(now: Instant) -> Self {
        Self {
            last_receive_time: now,
            send_unacknowledged: SequenceNumber(0),
            send_next: SequenceNumber(0),
            last_acknowledgment: SequenceNumber(0),
            last_window: u16::MAX,
            last_content_end: 0,
            duplicate_count: 0,
            proven_loss_count: 0,
            loss_probe_start: 0,
            flags: Flags::empty(),
        }
    }

    /// Takes the sequence numbers from the next segments, for a flow that another process began.
    pub fn relearn_sequences(&mut self) {
        self.flags |= Flags::RESTORED | Flags::SEQUENCES_PROVISIONAL | Flags::SEQUENCES_UNKNOWN;
    }

    /// Sets the numbers that a restored flow's probes use until the local TCP sends a segment.
    pub fn set_provisional_sequences(
        &mut self,
        send_unacknowledged: SequenceNumber,
        receive_next: SequenceNumber,
    ) {
        if self.flags.contains(Flags::SEQUENCES_UNKNOWN) {
            self.flags.remove(Flags::SEQUENCES_UNKNOWN);
            self.set_initial_sequence(send_unacknowledged);
            self.last_acknowledgment = receive_next;
        }
    }

    /// Whether the flow was restored and has no sequence numbers yet.
    #[inline]
    pub fn has_unknown_sequences(&self) -> bool {
        self.flags.contains(Flags::SEQUENCES_UNKNOWN)
    }

    /// A restored peer's keepalive can have arbitrary numbers, so only the local TCP's are kept.
    #[cold]
    fn learn_sequences(&mut self, received: &SegmentHeader) {
        if self.flags.contains(Flags::SEQUENCES_UNKNOWN) {
            self.flags.remove(Flags::SEQUENCES_UNKNOWN);
            // Data before `received` may be lost, and must not be acknowledged. 2^30 is the largest window,
            // so this number is certainly old.
            self.last_acknowledgment = received.sequence - (1 << 30);
        }
        if self.flags.contains(Flags::SEQUENCES_PROVISIONAL)
            || received.acknowledgment.is_after(self.send_next)
        {
            self.flags.insert(Flags::SEQUENCES_PROVISIONAL);
            // Sets `PROBING` so that `received` counts as the answer to any pending segment.
            self.flags.set(Flags::PROBING, self.is_answer_required());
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

    fn has_unacknowledged_content(&self) -> bool {
        self.send_unacknowledged != self.send_next
    }

    /// Whether the awaited answer is the ACK of data, a SYN or a FIN.
    pub fn is_content_awaited(&self) -> bool {
        self.has_unacknowledged_content() && !self.is_reset_unconfirmed()
    }

    /// Whether the peer must answer something that was sent.
    #[inline]
    pub fn is_answer_required(&self) -> bool {
        self.flags
            .intersects(Flags::PROBING | Flags::CLOSE_UNCONFIRMED)
            || self.is_content_awaited()
    }

    /// Whether the flow would stall if what it sent were lost.
    #[inline]
    pub fn is_waiting(&self) -> bool {
        self.flags
            .intersects(Flags::PROBING | Flags::ACK_UNCONFIRMED)
            || self.is_ending_unconfirmed()
            || self.has_unacknowledged_content()
    }

    /// Marks the probe that is sent next as optional, unless the flow already waits.
    pub fn mark_probe_optional(&mut self) {
        if !self.is_waiting() {
            self.flags.insert(Flags::PROBE_OPTIONAL);
        }
    }

    pub fn is_probe_optional(&self) -> bool {
        self.flags.contains(Flags::PROBE_OPTIONAL)
    }

    /// Whether a segment with `header` and `length` bytes is a window probe or a keepalive.
    #[inline]
    pub fn is_probe(&self, header: &SegmentHeader, length: usize) -> bool {
        header.sequence.is_before(self.send_unacknowledged)
            && !(header.get_end_sequence(length)).is_after(self.send_unacknowledged)
    }

    /// Ends the wait for an optional probe. Returns whether that began the current wait.
    pub fn try_cancel_optional_probe(&mut self) -> bool {
        let is_optional = self.is_probe_optional();
        if is_optional {
            self.cancel_confirmation();
        }
        is_optional
    }

    /// Ends the wait if it is only for the confirmation of a repeated window update, and returns whether it
    /// was. An idle peer may be offline for any time, and a blocked one probes the window itself.
    #[inline]
    pub fn try_cancel_window_update(&mut self) -> bool {
        let is_window_update = (self.flags)
            .contains(Flags::WINDOW_UPDATE | Flags::ACK_UNCONFIRMED | Flags::PROBING)
            && !self.has_unacknowledged_content()
            && !self.is_ending_unconfirmed();
        if is_window_update {
            self.cancel_confirmation();
        }
        is_window_update
    }

    pub fn is_reset_unconfirmed(&self) -> bool {
        self.flags.contains(Flags::RESET_UNCONFIRMED)
    }

    /// Whether the peer may lack the RST or the last ACK.
    #[inline]
    pub fn is_ending_unconfirmed(&self) -> bool {
        self.flags
            .intersects(Flags::RESET_UNCONFIRMED | Flags::CLOSE_UNCONFIRMED)
    }

    /// Starts or ends the wait for a sign that the peer has the RST. Either ends the wait for a close.
    pub fn set_reset_unconfirmed(&mut self, is_unconfirmed: bool) {
        self.flags -= Flags::PROBING | Flags::CLOSE_UNCONFIRMED;
        self.flags.set(Flags::RESET_UNCONFIRMED, is_unconfirmed);
    }

    pub fn is_last_ack_sender(&self) -> bool {
        self.flags.contains(Flags::LAST_ACK_SENDER)
    }

    /// Starts the wait for [`Self::build_close_confirmation`] from the peer.
    pub fn expect_close_confirmation(&mut self) {
        self.flags.insert(Flags::CLOSE_UNCONFIRMED);
    }

    pub fn is_new_acknowledgment(&self, header: &SegmentHeader) -> bool {
        header.acknowledgment != self.last_acknowledgment
    }

    /// Whether the peer's last segment has reported a gap, less than `max_age` before `now`.
    pub fn has_recent_gap(&self, now: Instant, max_age: Duration) -> bool {
        self.flags.contains(Flags::GAP_REPORTED) && self.get_idle_time(now) < max_age
    }

    pub fn has_received_fin(&self) -> bool {
        self.flags.contains(Flags::FIN_RECEIVED)
    }

    pub fn is_sack_permitted(&self) -> bool {
        self.flags.contains(Flags::SACK_PERMITTED)
    }

    /// Whether `sequence` is the first that the local end has not acknowledged.
    pub fn is_expected(&self, sequence: SequenceNumber) -> bool {
        sequence == self.last_acknowledgment && !self.flags.contains(Flags::SEQUENCES_PROVISIONAL)
    }

    /// Records a `PortProof` for the segment with `sequence`, and returns true, if that is the oldest
    /// unacknowledged one.
    pub fn try_record_port_proof(&mut self, sequence: SequenceNumber) -> bool {
        let is_oldest = sequence == self.send_unacknowledged;
        if is_oldest {
            self.flags.insert(Flags::PORT_PROOF_SENT);
        }
        is_oldest
    }

    /// Whether the peer may have taken a `PortProof`. Its ACK of that segment would show it.
    #[inline]
    pub fn has_port_proof(&self) -> bool {
        self.flags.contains(Flags::PORT_PROOF_SENT)
    }

    pub fn is_downloading(&self) -> bool {
        self.flags.contains(Flags::DOWNLOADING)
    }

    #[inline]
    pub fn set_downloading(&mut self, is_downloading: bool) {
        self.flags.set(Flags::DOWNLOADING, is_downloading);
    }

    pub fn is_window_shrunk(&self) -> bool {
        self.flags.contains(Flags::WINDOW_SHRUNK)
    }

    /// Exempts the transport's next segment from [`Self::is_unrequested_retransmission`].
    pub fn request_retransmission(&mut self) {
        self.flags.insert(Flags::RETRANSMISSION_REQUESTED);
        self.flags.remove(Flags::LOSS_PROBE_REQUESTED);
    }

    /// Makes the requested retransmission a *loss probe*: only the last byte of its payload. That adds
    /// little to a queue which still holds the original. If the original is lost, the peer reports a SACK
    /// block that starts at this byte, or without SACK repeats its last ACK.
    pub fn request_loss_probe(&mut self) {
        self.flags.insert(Flags::LOSS_PROBE_REQUESTED);
    }

    /// Takes a segment of the peer. After an answer that `is_late`, TCP has timed out and would repeat its
    /// whole flight.
    #[inline]
    pub fn update_late_flight(&mut self, is_late: bool, has_gap: bool) {
        if !self.has_unacknowledged_content() {
            self.flags -= Flags::FLIGHT_LATE | Flags::LOSS_PROBE_SENT | Flags::GAP_POSSIBLE;
            self.proven_loss_count = 0;
        } else if has_gap || self.flags.contains(Flags::GAP_POSSIBLE) {
            self.flags.remove(Flags::FLIGHT_LATE);
        } else if is_late {
            self.flags.insert(Flags::FLIGHT_LATE);
        }
    }

    /// If the transport's segment is to be cut to a loss probe, the offset of the probe in its payload.
    #[inline]
    pub fn take_loss_probe_offset(
        &mut self,
        header: &SegmentHeader,
        length: usize,
        is_path_slow: bool,
    ) -> Option<usize> {
        let reason = match self.flags.contains(Flags::RETRANSMISSION_REQUESTED) {
            true => Flags::LOSS_PROBE_REQUESTED,
            false => Flags::FLIGHT_LATE,
        };
        if !self.flags.contains(reason)
            || (self.flags).intersects(Flags::SEQUENCES_PROVISIONAL | Flags::UNACKNOWLEDGED_GUESSED)
            || length < MIN_COSTLY_LENGTH && !(is_path_slow && reason == Flags::FLIGHT_LATE)
            || header.get_end_sequence(length).is_after(self.send_next)
        {
            return None;
        }
        let offset = length.saturating_sub(1 + usize::from(self.proven_loss_count));
        let start = header.sequence + offset as u32;
        // The peer may have acknowledged a part of the segment.
        (offset > 0 && start.is_after(self.send_unacknowledged)).then(|| {
            self.flags.insert(Flags::LOSS_PROBE_SENT);
            self.loss_probe_start = start.0 as u16;
            offset
        })
    }

    /// Whether `header` is the first ACK to report the latest loss probe without the bytes before it.
    #[inline]
    fn take_loss_proof(&mut self, header: &SegmentHeader) -> bool {
        let is_proof = self.flags.contains(Flags::LOSS_PROBE_SENT)
            && header.sack_blocks.iter().any(|block| {
                block.start.0 as u16 == self.loss_probe_start
                    && block.start.is_after(header.acknowledgment)
            });
        if is_proof {
            self.flags.remove(Flags::LOSS_PROBE_SENT);
            self.proven_loss_count = self.proven_loss_count.saturating_add(1);
        }
        is_proof
    }

    /// Whether a loss probe was sent since the last call and the last proven loss.
    pub fn take_sent_loss_probe(&mut self) -> bool {
        let is_sent = self.flags.contains(Flags::LOSS_PROBE_SENT);
        self.flags.remove(Flags::LOSS_PROBE_SENT);
        is_sent
    }

    /// Whether the transport repeats content on its own timer.
    #[inline]
    pub fn is_unrequested_retransmission(&self, header: &SegmentHeader, length: usize) -> bool {
        let end = header.get_end_sequence(length);
        !(self.flags).intersects(Flags::RETRANSMISSION_REQUESTED | Flags::SEQUENCES_PROVISIONAL)
            && end != header.sequence
            && !end.is_after(self.send_next)
            && !self.is_untracked_content(header, length)
    }

    /// Whether the transport repeats content that it sent before the flow was restored.
    #[inline]
    fn is_untracked_content(&self, header: &SegmentHeader, length: usize) -> bool {
        self.flags.contains(Flags::UNACKNOWLEDGED_GUESSED)
            && header.get_end_sequence(length) != header.sequence
            && header.sequence.is_before(self.send_unacknowledged)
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

    pub fn get_idle_time(&self, now: Instant) -> Duration {
        now - self.last_receive_time
    }

    #[inline]
    pub fn handle_sent(&mut self, header: &SegmentHeader, length: usize) -> SentKind {
        if header.flags.contains(TcpFlags::RST) {
            return SentKind::Unanswered;
        }
        // Only the transport's segments confirm provisional sequence numbers. The agent's own probes and
        // ACKs are built from them, and the transport's probes start before `SND.UNA`.
        let is_first_segment = self.flags.contains(Flags::SEQUENCES_PROVISIONAL)
            && (header.get_end_sequence(length) != header.sequence
                || header.sequence + 1 != self.send_unacknowledged && *header != self.build_ack());
        if is_first_segment {
            self.flags -= Flags::SEQUENCES_PROVISIONAL | Flags::SEQUENCES_UNKNOWN;
            self.flags.insert(Flags::UNACKNOWLEDGED_GUESSED);
            self.set_initial_sequence(header.sequence);
        } else if self.is_untracked_content(header, length) {
            self.set_initial_sequence(header.sequence);
        }
        if self.flags.contains(Flags::FIN_SENT) && self.is_new_acknowledgment(header) {
            self.flags.insert(Flags::LAST_ACK_SENDER);
        }
        self.last_acknowledgment = header.acknowledgment;
        let old_window = std::mem::replace(&mut self.last_window, header.window);
        if header.flags.contains(TcpFlags::FIN) {
            self.flags.insert(Flags::FIN_SENT);
        }
        let end = header.get_end_sequence(length);
        if is_sack_agreed(header) {
            self.flags.insert(Flags::SACK_PERMITTED);
        }
        if end != header.sequence {
            self.flags.remove(Flags::RETRANSMISSION_REQUESTED);
        }
        if end.is_after(self.send_next) {
            self.send_next = end;
            SentKind::Original
        } else if self.is_probe(header, length) {
            self.flags.insert(Flags::PROBING);
            SentKind::Original
        } else if end != header.sequence {
            SentKind::Retransmission
        } else {
            // A TCP announces a window that has doubled, because the old one may have blocked its peer.
            // The window that an earlier process last saw is unknown, and may have been zero.
            let is_window_update = header.window > old_window && header.window / 2 >= old_window
                || is_first_segment && header.window > 0;
            if is_window_update && !self.flags.contains(Flags::FIN_RECEIVED) {
                if !self.flags.contains(Flags::ACK_UNCONFIRMED) {
                    self.flags.insert(Flags::WINDOW_UPDATE);
                }
                self.flags.insert(Flags::ACK_UNCONFIRMED);
            }
            SentKind::Unanswered
        }
    }

    /// Ends the wait for everything but the ACK of content.
    pub fn cancel_confirmation(&mut self) {
        self.flags -= Flags::PROBE_OPTIONAL
            | Flags::PROBING
            | Flags::ACK_UNCONFIRMED
            | Flags::RESET_UNCONFIRMED;
    }

    /// Requires an answer to the last ACK.
    pub fn expect_confirmation(&mut self) {
        self.flags.remove(Flags::WINDOW_UPDATE);
        self.flags.insert(Flags::PROBING | Flags::ACK_UNCONFIRMED);
    }

    /// A zero window that leaves content unacknowledged counts as an answer only if
    /// `is_zero_window_trusted`: it may be a late copy from before the window opened.
    #[inline]
    pub fn handle_received(
        &mut self,
        now: Instant,
        header: &SegmentHeader,
        length: usize,
        is_zero_window_trusted: bool,
    ) -> Observation {
        let is_syn = header.flags.contains(TcpFlags::SYN);
        let has_acknowledgment = header.flags & (TcpFlags::ACK | TcpFlags::RST) == TcpFlags::ACK;
        if self.flags.contains(Flags::RESTORED) && has_acknowledgment {
            self.learn_sequences(header);
        }
        let acknowledged_count = header.acknowledgment - self.send_unacknowledged;
        let is_current =
            has_acknowledgment && acknowledged_count <= self.send_next - self.send_unacknowledged;
        let is_window_shrunk =
            header.window == 0 && (self.is_window_shrunk() || is_zero_window_trusted);
        let end = header.get_end_sequence(length);
        let is_old = header.sequence.is_before(self.last_acknowledgment)
            && !end.is_after(self.last_acknowledgment);
        // Content that was acknowledged before shows that this end's segments are lost, so it answers
        // no probe. The peer's own probe, an empty old segment, does not show that it has the last ACK.
        let is_probe_answered = !(self.has_unacknowledged_content()
            || is_old && (end != header.sequence || self.flags.contains(Flags::ACK_UNCONFIRMED)));
        let has_progress = is_current
            && self.is_answer_required()
            && (acknowledged_count > 0 || !is_syn && (is_window_shrunk || is_probe_answered));
        // A loss probe repeats the newest segment, which is not old while an earlier one is missing.
        let is_repeated = end != header.sequence
            && std::mem::replace(&mut self.last_content_end, end.0 as u16) == end.0 as u16;
        let is_duplicate = is_old || is_repeated;
        let idle_time = self.get_idle_time(now);
        let has_gap =
            (header.sack_blocks.iter()).any(|block| block.end.is_after(header.acknowledgment));
        if is_sack_agreed(header) || !header.sack_blocks.is_empty() {
            self.flags.insert(Flags::SACK_PERMITTED);
        }
        // A transport that has not repeated content yet may have sent an empty probe in its place.
        let is_redundant_ack = is_current
            && !self.flags.contains(Flags::RETRANSMISSION_REQUESTED)
            && !has_progress
            && !is_old
            && end == header.sequence
            && header.window > 0
            && self.is_content_awaited()
            && !has_gap;
        if is_redundant_ack && !self.is_sack_permitted() {
            self.flags.insert(Flags::GAP_POSSIBLE);
        }
        let observation = Observation {
            has_progress,
            has_content: end != header.sequence,
            is_syn,
            is_duplicate,
            is_redundant_ack,
            has_gap,
            is_loss_proven: is_current && self.take_loss_proof(header),
            idle_time,
        };

        self.last_receive_time = now;
        self.flags.set(Flags::GAP_REPORTED, has_gap);
        // A peer that sends new content repeats it until it gets an ACK.
        if observation.has_content && !is_duplicate && !self.flags.contains(Flags::PROBING) {
            self.flags.remove(Flags::ACK_UNCONFIRMED);
        }
        if header.flags.contains(TcpFlags::FIN) {
            self.flags.insert(Flags::FIN_RECEIVED);
        }
        if self.flags.contains(Flags::FIN_SENT) {
            if observation.has_content && !is_old {
                self.flags.insert(Flags::LAST_ACK_SENDER);
            } else if header.flags == CLOSE_CONFIRMATION_FLAGS && length == 0 {
                self.flags.remove(Flags::CLOSE_UNCONFIRMED);
            }
        }
        self.duplicate_count = if idle_time >= MAX_RESEND_GAP {
            is_duplicate.into()
        } else if is_duplicate {
            self.duplicate_count.wrapping_add(u8::from(
                self.duplicate_count == 0 || idle_time >= DUPLICATE_BURST_GAP,
            ))
        } else {
            0
        };
        if is_current {
            self.flags.remove(Flags::UNACKNOWLEDGED_GUESSED);
            let is_blocked = acknowledged_count == 0 && self.has_unacknowledged_content();
            (self.flags).set(Flags::WINDOW_SHRUNK, has_progress && is_blocked);
        }
        if has_progress {
            if acknowledged_count > 0 {
                self.flags.remove(Flags::PORT_PROOF_SENT);
            }
            self.send_unacknowledged = header.acknowledgment;
            if self.flags.contains(Flags::PROBING) {
                self.flags
                    .remove(Flags::PROBING | Flags::ACK_UNCONFIRMED | Flags::PROBE_OPTIONAL);
            }
        }
        observation
    }

    /// The RST or the ACK that the peer may lack.
    pub fn build_unconfirmed_segment(&self) -> Option<SegmentHeader> {
        let mut header = self.build_ack();
        header.flags.set(TcpFlags::RST, self.is_reset_unconfirmed());
        (self.flags.contains(Flags::ACK_UNCONFIRMED) || self.is_ending_unconfirmed())
            .then_some(header)
    }

    /// The segment with which a closed end tells its peer that the last ACK has arrived.
    pub fn build_close_confirmation(&self) -> SegmentHeader {
        SegmentHeader {
            flags: CLOSE_CONFIRMATION_FLAGS,
            ..self.build_ack()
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

#[cfg(test)]
mod tests {
    use super::*;

    fn create_header(sequence: u32, acknowledgment: u32) -> SegmentHeader {
        SegmentHeader {
            sequence: SequenceNumber(sequence),
            acknowledgment: SequenceNumber(acknowledgment),
            flags: TcpFlags::ACK,
            window: 1000,
            ..SegmentHeader::default()
        }
    }

    #[test]
    fn retransmission_of_acknowledged_content_answers_no_probe() {
        let mut tracker = SequenceTracker::new(Instant::ZERO);
        tracker.set_initial_sequence(SequenceNumber(100));
        tracker.handle_sent(&create_header(100, 17), 0);
        tracker.expect_confirmation();
        for (sequence, length, is_answer) in [(7, 10, false), (17, 0, true)] {
            let header = create_header(sequence, 100);
            let observation = tracker.handle_received(Instant::ZERO, &header, length, false);
            assert_eq!(observation.has_progress, is_answer);
            assert_eq!(tracker.is_answer_required(), !is_answer);
        }
    }

    #[test]
    fn only_the_first_answer_to_a_current_loss_probe_proves_a_loss() {
        let mut tracker = SequenceTracker::new(Instant::ZERO);
        tracker.set_initial_sequence(SequenceNumber(100));
        tracker.flags.insert(Flags::SACK_PERMITTED);
        let segment = create_header(100, 7);
        tracker.handle_sent(&segment, 1000);
        let mut answers = Vec::new();
        let proofs = [(); 2].map(|()| {
            tracker.request_retransmission();
            assert_eq!(tracker.take_loss_probe_offset(&segment, 1000, false), None);
            tracker.request_loss_probe();
            let offset = tracker
                .take_loss_probe_offset(&segment, 1000, false)
                .unwrap();
            let (start, mut answer) = (segment.sequence + offset as u32, create_header(7, 100));
            let end = segment.sequence + 1000;
            (answer.sack_blocks).push(pumice_wire::SackBlock { start, end });
            answers.extend([answer.clone(), answer]);
            Vec::from_iter(answers.iter().map(|answer| {
                (tracker.handle_received(Instant::ZERO, answer, 0, false)).is_loss_proven
            }))
        });
        assert_eq!(proofs, [&[true, false][..], &[false, false, true, false]]);
    }

    #[test]
    fn duplicate_ack_without_sack_ends_the_loss_probes_of_a_late_flight() {
        let mut tracker = SequenceTracker::new(Instant::ZERO);
        tracker.set_initial_sequence(SequenceNumber(0));
        let mut list_offsets = |flight_start: u32, acknowledgments: &[u32]| {
            tracker.handle_sent(&create_header(flight_start, 7), 4000);
            Vec::from_iter(acknowledgments.iter().map(|&acknowledgment| {
                let answer = create_header(7, acknowledgment);
                let observation = tracker.handle_received(Instant::ZERO, &answer, 0, false);
                tracker.update_late_flight(observation.has_progress, observation.has_gap);
                tracker.take_loss_probe_offset(&create_header(acknowledgment, 7), 1000, false)
            }))
        };
        let offsets = list_offsets(0, &[1000, 1000, 2000, 4000]);
        assert_eq!(offsets, [Some(999), None, None, None]);
        assert_eq!(list_offsets(4000, &[5000]), [Some(999)]);
    }

    #[test]
    fn window_probe_of_the_peer_confirms_no_window_update() {
        let mut tracker = SequenceTracker::new(Instant::ZERO);
        tracker.set_initial_sequence(SequenceNumber(100));
        for window in [0, 1000] {
            let header = SegmentHeader {
                window,
                ..create_header(100, 17)
            };
            tracker.handle_sent(&header, 0);
        }
        tracker.handle_sent(&tracker.build_probe(), 0);
        for (sequence, is_confirmed) in [(16, false), (17, true)] {
            tracker.handle_received(Instant::ZERO, &create_header(sequence, 100), 0, false);
            assert_eq!(tracker.build_unconfirmed_segment().is_none(), is_confirmed);
        }
    }

    #[test]
    fn every_keepalive_of_a_restored_socket_requires_an_answer() {
        let mut tracker = SequenceTracker::new(Instant::ZERO);
        tracker.relearn_sequences();
        tracker.set_provisional_sequences(SequenceNumber(100), SequenceNumber(7));
        for _ in 0..3 {
            tracker.handle_sent(&create_header(99, 7), 0);
            assert!(tracker.is_answer_required());
            tracker.handle_received(Instant::ZERO, &create_header(7, 100), 0, false);
            assert!(!tracker.is_answer_required());
        }
    }

    #[test]
    fn first_window_of_a_restored_flow_is_repeated() {
        let mut tracker = SequenceTracker::new(Instant::ZERO);
        tracker.relearn_sequences();
        tracker.set_provisional_sequences(SequenceNumber(100), SequenceNumber(7));
        let window_update = create_header(100, 7);
        tracker.handle_sent(&window_update, 0);
        assert_eq!(tracker.build_unconfirmed_segment(), Some(window_update));
    }

    #[test]
    fn first_data_of_a_restored_flow_is_no_retransmission() {
        for sequence in [100, 3 << 30] {
            let mut tracker = SequenceTracker::new(Instant::ZERO);
            tracker.relearn_sequences();
            tracker.handle_sent(&tracker.build_probe(), 0);
            assert!(!tracker.is_unrequested_retransmission(&create_header(sequence, 7), 10));
        }
    }

    #[test]
    fn restored_flow_awaits_data_that_precedes_its_first_segment() {
        for first_length in [0, 10] {
            let mut tracker = SequenceTracker::new(Instant::ZERO);
            tracker.relearn_sequences();
            tracker.handle_sent(&create_header(200, 7), first_length);
            tracker.handle_received(Instant::ZERO, &create_header(7, 100), 0, false);
            let lost = create_header(100, 7);
            assert!(!tracker.is_unrequested_retransmission(&lost, 100));
            tracker.handle_sent(&lost, 100);
            assert!(tracker.is_content_awaited());
            let answer = tracker.handle_received(Instant::ZERO, &create_header(7, 200), 0, false);
            assert!(answer.has_progress);
            tracker.handle_sent(&lost, 100);
            assert!(!tracker.is_content_awaited());
        }
    }
}
