//! What the agent knows of one kernel connection. Sequence numbers are those that the peer sees.

use std::ops::Range;
use std::time::Duration;

use pumice_agent::{Agent, FlowId};
use pumice_io::tun::{SocketInfo, SocketState};
use pumice_wire::{
    BackupKey, Instant, Origin, SegmentHeader, SequenceNumber, TIMESTAMPS_OPTION_LENGTH, TcpFlags,
    Timestamps, Tuple,
};

use super::added_timestamps::AddedTimestamps;
use super::coalescer::Coalescer;
use super::records::{FlowTrailer, Handshake, MAX_PINNED_BYTE_COUNT, build_old_ack};

/// Linux's `TCP_MIN_SND_MSS` less the longest SACK option, rounded down.
const MIN_SEGMENT_SIZE: usize = 16;
/// With a window of at most 2^30 bytes, no wrap of the sequence numbers matters before this many.
const WRAP_FREE_LENGTH: u32 = 1 << 31;
/// Segments that start within this many bytes of the peer's last ACK are kept to fill gaps. After a
/// timeout, the kernel's congestion window is smaller. First transmissions serve only an aborted socket.
const KEPT_WINDOW_LENGTH: u32 = 32 << 10;
/// A socket with unacknowledged data sends at least this often: its timeout is at most 120 s, and an eighth late.
const MAX_RETRANSMISSION_INTERVAL: Duration = Duration::from_secs(140);
/// The most `earlier_segments` of a connection.
const MAX_EARLIER_SEGMENT_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// The kernel has sent a SYN.
    Opening,
    /// The kernel has the SYN-ACK, and no other segment has come.
    Unconfirmed,
    /// The kernel has the peer's SYN and has not answered.
    Offered,
    /// The peer has been sent the SYN-ACK. The kernel has had nothing but the SYN.
    Accepting,
    /// The kernel has been given the final ACK, and has not shown that it has a socket.
    Completing,
    /// The kernel had forgotten the SYN, and has been given it again.
    Replaying,
    Established,
    /// The socket has been aborted, and its reset waits for the ACK of the data before it. Nothing reaches
    /// the kernel.
    Aborting,
    /// Both FINs are acknowledged. The kernel may be in TIME_WAIT.
    Closed,
    /// The kernel gets resets until its socket is gone.
    Failed,
    /// The socket is gone, and another may have the tuple. Nothing reaches the kernel.
    Released,
}

impl Stage {
    /// Whether the peer has opened the flow and the kernel may have no socket for it yet.
    pub fn is_accepting(self) -> bool {
        matches!(
            self,
            Self::Offered | Self::Accepting | Self::Completing | Self::Replaying
        )
    }
}

/// Where the socket of a flow is. It is looked up in the handshake, and saved in the flow's slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SocketLocation {
    /// On the flow's tuple, so it is gone if `sock_diag` does not list it.
    Direct,
    /// Behind the host's NAT, and possibly in another network namespace. It can outlive its tracking
    /// entry, which its next segment recreates, so a missing entry is no evidence. This is final: `sock_diag`
    /// lists tuples before translation, so a socket with the flow's tuple belongs to another connection.
    Translated,
}

/// What this process knows of the past of a socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SocketHistory {
    /// This process has seen the handshake, or has found the socket in the dump at its start.
    Known,
    /// The flow was restored without a socket on its tuple. The socket's timer may have backed off.
    MayHaveBackoff,
    /// Such a socket has since sent content, or its backoff has been ended.
    Resumed,
}

/// The progress of one direction's close.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Fin {
    #[default]
    Absent,
    /// The value is the sequence number after the FIN.
    Sent(SequenceNumber),
    Acknowledged,
}

impl Fin {
    fn record_segment(&mut self, header: &SegmentHeader, payload_length: usize) {
        if *self == Self::Absent && header.flags.contains(TcpFlags::FIN) {
            *self = Self::Sent(header.get_end_sequence(payload_length));
        }
    }

    fn record_acknowledgment(&mut self, header: &SegmentHeader) {
        if *self == Self::Sent(header.acknowledgment) {
            *self = Self::Acknowledged;
        }
    }
}

/// The latest header fields that one end has sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Position {
    send_next: SequenceNumber,
    receive_next: SequenceNumber,
    window: u16,
}

impl Position {
    #[inline]
    fn from_segment(header: &SegmentHeader, payload_length: usize) -> Self {
        Self {
            send_next: header.get_end_sequence(payload_length),
            receive_next: header.acknowledgment,
            window: header.window,
        }
    }
}

/// A segment that took sequence space, until it is acknowledged.
#[derive(Debug)]
struct UnacknowledgedSegment {
    sequence: SequenceNumber,
    flags: TcpFlags,
    urgent_pointer: u16,
    payload: Box<[u8]>,
    /// Whether no later segment replaces it, because the kernel may have discarded its first bytes.
    is_pinned: bool,
    /// How many of its first bytes the kernel takes for delivered, if the bridge has acknowledged any.
    discarded_length: u16,
    /// How often in a row the kernel has repeated it. It is 0 for a first transmission.
    repetition_count: u8,
    /// Whether a SACK block has reported its first byte, which no loss probe repeats.
    is_reported: bool,
    /// How many of its last bytes a SACK block has reported.
    reported_tail_length: u16,
}

impl UnacknowledgedSegment {
    #[inline]
    fn new(header: &SegmentHeader, payload: &[u8]) -> Self {
        Self {
            sequence: header.sequence,
            flags: header.flags,
            urgent_pointer: header.urgent_pointer,
            payload: payload.into(),
            is_pinned: false,
            discarded_length: 0,
            repetition_count: 0,
            is_reported: false,
            reported_tail_length: 0,
        }
    }

    fn record_sack_blocks(&mut self, header: &SegmentHeader) {
        let end = self.sequence + self.payload.len() as u32;
        for block in &header.sack_blocks {
            let contains = |sequence| sequence - block.start < block.end - block.start;
            self.is_reported |= contains(self.sequence);
            if contains(end - 1) {
                self.reported_tail_length = (end - block.start).try_into().unwrap_or(u16::MAX);
            }
        }
    }

    #[inline]
    fn contains(&self, sequence: SequenceNumber) -> bool {
        sequence - self.sequence < self.get_length()
    }

    #[inline]
    fn get_end(&self) -> SequenceNumber {
        self.sequence + self.get_length()
    }

    /// The sequence numbers that it takes, of which there is at least one.
    #[inline]
    fn get_length(&self) -> u32 {
        self.payload.len() as u32 + u32::from(self.flags.contains(TcpFlags::FIN))
    }
}

#[derive(Debug)]
pub(super) struct Connection {
    pub id: FlowId,
    /// From the local end to the remote one.
    pub tuple: Tuple,
    pub stage: Stage,
    pub handshake: Handshake,
    pub origin: Option<Box<Origin>>,
    /// Its slot in the state file.
    pub slot: Option<u32>,
    /// Whether the slot has an earlier backup, because a write has failed.
    pub is_slot_stale: bool,
    /// The key of the slot's backup. It is pinned while `is_slot_stale`, since a restart would need it.
    pub saved_key: Option<BackupKey>,
    /// The queue that the kernel last used for it. Writing there keeps the kernel's choice.
    pub queue_index: u8,
    /// When to ask whether the socket still exists, and how often that was asked in this stage. In
    /// [`Stage::Opening`], the count is that of the kernel's repeated SYNs.
    pub check_time: Instant,
    pub check_count: u8,
    /// When the kernel last sent a segment.
    pub last_send_time: Instant,
    /// Whether the listener has ignored a valid final ACK, as it does while its queue is full.
    pub is_accept_deferred: bool,
    /// Whether this process or an earlier one may have written the ACK that ends `TCP_DEFER_ACCEPT`.
    pub may_have_deferral_ack: bool,
    /// Whether an agent of an earlier release gave the kernel the peer's data in [`Stage::Completing`].
    pub has_delivered_data: bool,
    /// Whether the bridge has answered the opener's final ACK, while the kernel has no socket.
    pub is_opener_answered: bool,
    /// The sequence number of a reset that the kernel sent without a socket, until the next check, or of
    /// the one that waits in [`Stage::Aborting`].
    pub pending_reset: Option<SequenceNumber>,
    pub location: SocketLocation,
    pub history: SocketHistory,
    /// Whether the flow was restored, and its socket's last timeout may be close.
    pub needs_early_check: bool,
    /// Present if the peer uses timestamps and the kernel does not.
    pub added_timestamps: Option<AddedTimestamps>,
    /// The window scale of the kernel's answer to a replayed SYN, if the peer was told another.
    pub replayed_window_scale: Option<Option<u8>>,
    /// Whether the peer has sent timestamps since the handshake. It sends none if a middlebox has removed
    /// them from the SYN-ACK.
    has_received_timestamps: bool,
    /// Whether the peer may have sent enough for a segment from before a wrap to be in the window.
    pub may_have_wrapped: bool,
    /// Those of the kernel's last segment.
    timestamps: Option<Timestamps>,
    local_fin: Fin,
    remote_fin: Fin,
    /// Unknown from a restart until the socket dump or the kernel's next segment shows it.
    position: Option<Position>,
    /// Of the last segment alone, because a restarted peer's keepalive has arbitrary numbers.
    peer_position: Option<Position>,
    /// Whether the kernel has sent no segment since it was given the one of `peer_position`.
    is_kernel_silent: bool,
    /// Whether that segment told the socket nothing, like the answer to a probe of the agent's.
    is_peer_segment_redundant: bool,
    /// The byte that was last repeated to prompt an ACK.
    repeated_byte: Option<SequenceNumber>,
    pub has_ack_timer: bool,
    /// Whether the kernel's socket was sent a reset in TIME_WAIT.
    is_time_wait_reset: bool,
    /// Whether an earlier socket on the tuple was.
    is_old_socket_reset: bool,
    /// The last one that the kernel has sent.
    unacknowledged_segment: Option<UnacknowledgedSegment>,
    /// Those sent before it, within [`KEPT_WINDOW_LENGTH`]. One may stand for several on the wire.
    earlier_segments: Vec<UnacknowledgedSegment>,
    /// The one that ends at `SND.NXT`, if that is not the last one sent.
    highest_segment: Option<Box<UnacknowledgedSegment>>,
    /// Whether the peer has reported that its next expected byte is missing.
    is_gap_reported: bool,
    /// The start of the gap that the last resend has filled, unless the kernel has sent content since.
    pub filled_gap: Option<SequenceNumber>,
    /// Whether the slot may have [`Self::build_pinned_fields`], which must not outlast their ACK.
    pub has_pinned_bytes: bool,
    /// Whether those are from an earlier process, and this one has not sent them yet.
    pub has_restored_bytes: bool,
    /// The peer's last ACK at a resend, and when to acknowledge a byte if the socket cannot be queried
    /// and that ACK has not advanced.
    pub fallback_ack_timer: Option<(SequenceNumber, Instant)>,
}

impl Connection {
    pub fn new(id: FlowId, tuple: Tuple, stage: Stage, handshake: Handshake) -> Self {
        Self {
            id,
            tuple,
            stage,
            handshake,
            origin: None,
            slot: None,
            is_slot_stale: false,
            saved_key: None,
            queue_index: id.get_index() as u8,
            check_time: Instant::MAX,
            check_count: 0,
            last_send_time: Instant::MAX,
            is_accept_deferred: false,
            may_have_deferral_ack: false,
            has_delivered_data: false,
            pending_reset: None,
            location: SocketLocation::Direct,
            history: SocketHistory::Known,
            needs_early_check: false,
            added_timestamps: None,
            replayed_window_scale: None,
            has_received_timestamps: false,
            may_have_wrapped: false,
            is_opener_answered: false,
            timestamps: None,
            local_fin: Fin::Absent,
            remote_fin: Fin::Absent,
            position: None,
            peer_position: None,
            is_kernel_silent: false,
            is_peer_segment_redundant: false,
            repeated_byte: None,
            has_ack_timer: false,
            is_time_wait_reset: false,
            is_old_socket_reset: false,
            unacknowledged_segment: None,
            earlier_segments: Vec::new(),
            highest_segment: None,
            is_gap_reported: false,
            filled_gap: None,
            has_pinned_bytes: false,
            has_restored_bytes: false,
            fallback_ack_timer: None,
        }
    }

    /// Sets `is_slot_stale`, and pins or unpins `saved_key` in `agent`.
    pub fn set_slot_stale(&mut self, agent: &mut Agent, is_stale: bool) {
        let was_stale = std::mem::replace(&mut self.is_slot_stale, is_stale);
        match (self.saved_key, was_stale, is_stale) {
            (Some(key), false, true) => agent.pin_key(key),
            (Some(key), true, false) => agent.unpin_key(key),
            _ => {}
        }
    }

    pub fn is_closing(&self) -> bool {
        self.local_fin != Fin::Absent
    }

    /// Whether either end has sent its FIN.
    #[inline]
    pub fn has_fin(&self) -> bool {
        (self.local_fin, self.remote_fin) != (Fin::Absent, Fin::Absent)
    }

    /// Whether all that the socket may still have to send is the ACK of the peer's FIN.
    pub fn is_last_ack_due(&self) -> bool {
        self.local_fin == Fin::Acknowledged && self.remote_fin != Fin::Absent
    }

    pub fn is_closed(&self) -> bool {
        (self.local_fin, self.remote_fin) == (Fin::Acknowledged, Fin::Acknowledged)
    }

    /// Whether the peer would wait for more of the stream if the socket vanished.
    pub fn is_stream_incomplete(&self) -> bool {
        matches!(self.stage, Stage::Unconfirmed | Stage::Established)
            && self.local_fin != Fin::Acknowledged
    }

    /// Whether the segment for resends ends the stream. The last one of a socket that has timed out also
    /// starts at `SND.UNA`.
    pub fn has_final_segment(&self) -> bool {
        (self.unacknowledged_segment.as_ref())
            .is_some_and(|segment| segment.flags.contains(TcpFlags::FIN))
    }

    /// Whether resends have content for the peer, and its window is open.
    pub fn has_deliverable_content(&self) -> bool {
        (self.unacknowledged_segment.is_some()
            || self.highest_segment.is_some()
            || !self.earlier_segments.is_empty())
            && self.peer_position.is_none_or(|peer| peer.window > 0)
    }

    /// Whether the socket may exist although a check finds neither it nor a tracking entry. Without an entry,
    /// the host resets any segment. That ends the flow, as it would without agents, unless the agent may
    /// have prompted the segment and the socket can still send. A socket that only owes an ACK sends nothing
    /// that would recreate its entry.
    pub fn may_have_untracked_socket(&self) -> bool {
        self.location == SocketLocation::Translated
            && matches!(self.stage, Stage::Unconfirmed | Stage::Established)
            && !self.is_last_ack_due()
            && (self.pending_reset.is_none()
                || self.is_peer_segment_redundant && self.is_stream_incomplete())
    }

    /// Makes the next check end the flow, unless it finds the socket or its tracking entry.
    pub fn record_unverified_reset(&mut self) {
        self.pending_reset = Some(self.get_sequences().0);
        self.is_peer_segment_redundant = false;
    }

    /// Takes the state of a restored connection from its socket, and returns `SND.UNA` if that shows it.
    pub fn restore_from_socket(&mut self, socket: &SocketInfo) -> Option<SequenceNumber> {
        self.history = SocketHistory::Known;
        if socket.is_half_open {
            self.has_delivered_data = false;
        }
        if socket.has_sent_fin && socket.in_flight_length == 0 {
            self.local_fin = Fin::Acknowledged;
        }
        let byte_counts = socket.byte_counts?;
        self.may_have_wrapped = byte_counts.1 >= WRAP_FREE_LENGTH.into();
        let (send_unacknowledged, receive_next) = self.handshake.get_sequences(byte_counts);
        let send_next = send_unacknowledged + socket.in_flight_length;
        if socket.has_sent_fin && socket.in_flight_length > 0 {
            self.local_fin = Fin::Sent(send_next);
        }
        if socket.has_received_fin {
            self.remote_fin = Fin::Acknowledged;
        }
        self.position = Some(Position {
            send_next,
            receive_next,
            window: 0,
        });
        Some(send_unacknowledged)
    }

    /// Takes the kernel's answer to a repeated SYN, after the peer has been sent another SYN-ACK.
    pub fn adopt_syn_ack(&mut self, header: &SegmentHeader) {
        let handshake = &mut self.handshake;
        handshake.sequence_offset = handshake.syn_ack.sequence.wrapping_sub(header.sequence.0);
        handshake.syn_ack.timestamp = header.timestamps.map(|option| option.value);
        // A changed setting or a SYN cookie can give the kernel other options than the peer has.
        self.replayed_window_scale =
            Some(header.window_scale).filter(|scale| *scale != handshake.syn_ack.window_scale);
    }

    /// Converts the timestamps and the window of the kernel's `header` to those agreed with the peer.
    #[inline]
    pub fn convert_options(&self, header: &mut SegmentHeader) {
        if let Some(kernel_scale) = self.replayed_window_scale {
            header.window = rescale_window(
                header.window,
                kernel_scale,
                self.handshake.syn_ack.window_scale,
            );
        }
        if let Some(added) = self.added_timestamps {
            header.timestamps = Some(added.option);
        }
    }

    /// Advances the added timestamp to the kernel's segment `header`, before [`Self::record_sent`].
    /// Returns whether it has changed.
    #[inline]
    pub fn advance_added_timestamp(&mut self, header: &SegmentHeader, length: usize) -> bool {
        let (Some(added), Some(old)) = (&mut self.added_timestamps, self.position) else {
            return false;
        };
        added.count_bytes(old.send_next, header.get_end_sequence(length))
            | added.count_bytes(old.receive_next, header.acknowledgment)
    }

    /// Records the last segment of a packet from the kernel, which has neither SYN nor RST.
    #[inline]
    pub fn record_sent(&mut self, header: &SegmentHeader, payload: &[u8]) {
        let mut position = Position::from_segment(header, payload.len());
        let (end, old_position) = (position.send_next, self.position);
        if let Some(old) = self
            .position
            .filter(|old| old.send_next.is_after(position.send_next))
        {
            position.send_next = old.send_next;
        }
        (self.position, self.timestamps) = (Some(position), header.timestamps);
        self.is_kernel_silent = false;
        self.may_have_wrapped |=
            header.acknowledgment - self.handshake.get_peer_syn().get_end() >= WRAP_FREE_LENGTH;
        self.local_fin.record_segment(header, payload.len());
        self.remote_fin.record_acknowledgment(header);
        if end == header.sequence {
            return;
        }
        if self.history == SocketHistory::MayHaveBackoff {
            self.history = SocketHistory::Resumed;
        }
        self.filled_gap = None;
        let is_highest = end == position.send_next;
        if is_highest && let Some(segment) = self.highest_segment.take() {
            self.keep_earlier_segment(*segment);
        }
        match &mut self.unacknowledged_segment {
            Some(segment) if segment.is_pinned => {
                // Restored bytes alone would draw no ACK that restarts the kernel.
                if header.sequence == segment.sequence + u32::from(segment.discarded_length)
                    && end.is_after(segment.get_end())
                    && let Some(discarded_bytes) =
                        segment.payload.get(..segment.discarded_length.into())
                {
                    segment.payload = [discarded_bytes, payload].concat().into();
                    segment.flags = header.flags;
                    segment.urgent_pointer = match header.urgent_pointer {
                        0 => 0,
                        pointer => pointer.saturating_add(segment.discarded_length),
                    };
                } else if is_highest && end != segment.get_end() {
                    self.highest_segment = Some(UnacknowledgedSegment::new(header, payload).into());
                }
            }
            segment => {
                let mut new_segment = UnacknowledgedSegment::new(header, payload);
                if old_position.is_some_and(|old| header.sequence.is_before(old.send_next)) {
                    let old_segment = segment
                        .as_ref()
                        .filter(|old| old.sequence == header.sequence);
                    new_segment.repetition_count =
                        old_segment.map_or(1, |old| old.repetition_count.saturating_add(1));
                }
                match segment.replace(new_segment) {
                    Some(old) if !is_highest && old.get_end() == position.send_next => {
                        self.highest_segment = Some(old.into())
                    }
                    Some(old) => self.keep_earlier_segment(old),
                    None => {}
                }
            }
        }
    }

    /// Records a packet from the kernel without its last segment, before [`Self::record_sent`].
    #[inline]
    pub fn record_leading_segments(&mut self, header: &SegmentHeader, payload: &[u8]) {
        if self.is_in_kept_window(header.sequence, payload.len() as u32) {
            let is_retransmission =
                (self.position).is_some_and(|own| header.sequence.is_before(own.send_next));
            self.keep_earlier_segment(UnacknowledgedSegment {
                repetition_count: is_retransmission.into(),
                ..UnacknowledgedSegment::new(header, payload)
            });
        }
    }

    /// Whether any of the `length` sequence numbers from `start` is within [`KEPT_WINDOW_LENGTH`].
    #[inline]
    fn is_in_kept_window(&self, start: SequenceNumber, length: u32) -> bool {
        self.peer_position.is_some_and(|peer| {
            start - peer.receive_next < KEPT_WINDOW_LENGTH || peer.receive_next - start < length
        })
    }

    #[inline]
    fn keep_earlier_segment(&mut self, segment: UnacknowledgedSegment) {
        if !self.is_in_kept_window(segment.sequence, segment.get_length()) {
            return;
        }
        let segments = &mut self.earlier_segments;
        let is_duplicate = segments.iter().any(|kept| {
            kept.contains(segment.sequence)
                && kept.contains(segment.get_end() - 1)
                && (kept.repetition_count > 0 || segment.repetition_count == 0)
        });
        if !is_duplicate {
            let index = segments.partition_point(|kept| kept.sequence.is_before(segment.sequence));
            segments.insert(index, segment);
            segments.truncate(MAX_EARLIER_SEGMENT_COUNT);
        }
    }

    /// The fields of a slot that hold the start of the pinned segment. It is `None` if they have no room
    /// for the discarded bytes.
    pub fn build_pinned_fields(&self) -> Option<FlowTrailer> {
        let segment = (self.unacknowledged_segment.as_ref()).filter(|segment| segment.is_pinned)?;
        let bytes = (segment.payload.iter().copied()).take(MAX_PINNED_BYTE_COUNT);
        Some(FlowTrailer {
            undiscarded_length: bytes.len().checked_sub(segment.discarded_length.into())? as u8,
            has_pinned_fin: bytes.len() == segment.payload.len() && self.has_final_segment(),
            pinned_bytes: Some((segment.sequence.0, bytes.collect())),
            ..FlowTrailer::default()
        })
    }

    /// Makes resends start with the [`Self::build_pinned_fields`] of an earlier process.
    pub fn restore_pinned_bytes(&mut self, now: Instant, trailer: &FlowTrailer) {
        let Some((sequence, bytes)) =
            (trailer.pinned_bytes.as_ref()).filter(|(_, bytes)| !bytes.is_empty())
        else {
            return;
        };
        let mut header = build_header(SequenceNumber(*sequence), SequenceNumber(0), TcpFlags::ACK);
        header.flags.set(TcpFlags::FIN, trailer.has_pinned_fin);
        self.local_fin.record_segment(&header, bytes.len());
        self.unacknowledged_segment = Some(UnacknowledgedSegment {
            is_pinned: true,
            discarded_length: bytes
                .len()
                .saturating_sub(trailer.undiscarded_length.into())
                as u16,
            ..UnacknowledgedSegment::new(&header, bytes)
        });
        (self.has_pinned_bytes, self.has_restored_bytes) = (true, true);
        self.fallback_ack_timer = Some((header.sequence, now));
    }

    /// Whether the bridge has acknowledged bytes that the peer may lack.
    pub fn has_discarded_bytes(&self) -> bool {
        (self.unacknowledged_segment.as_ref()).is_some_and(|segment| segment.discarded_length > 0)
    }

    /// The acknowledgment and the window of the peer's last segment.
    pub fn get_peer_acknowledgment(&self) -> Option<(SequenceNumber, u16)> {
        (self.peer_position).map(|peer| (peer.receive_next, peer.window))
    }

    /// An empty segment that is old for the peer, whatever it lacks of the largest window.
    pub fn build_old_probe(&self) -> Option<SegmentHeader> {
        let position = self.position?;
        Some(SegmentHeader {
            window: position.window,
            ..build_header(
                position.send_next - (1 << 30),
                position.receive_next,
                TcpFlags::ACK,
            )
        })
    }

    /// An empty segment that is old for the peer, unless this end has sent 2 GiB since the handshake.
    pub fn build_initial_probe(&self) -> SegmentHeader {
        let sequence = SequenceNumber(self.handshake.get_own_syn().sequence);
        SegmentHeader {
            window: u16::MAX,
            ..build_header(
                sequence,
                self.handshake.get_peer_syn().get_end(),
                TcpFlags::ACK,
            )
        }
    }

    /// The peer's last ACK, if content is unacknowledged and the peer's window is open.
    pub fn get_stalled_sequence(&self) -> Option<SequenceNumber> {
        let segment = self.unacknowledged_segment.as_ref()?;
        match self.peer_position {
            _ if segment.discarded_length > 0 => Some(segment.sequence),
            Some(peer) => (peer.window > 0).then_some(peer.receive_next),
            None if segment.is_pinned => Some(segment.sequence),
            None if self.history == SocketHistory::Known => {
                Some(self.handshake.get_own_syn().get_end())
            }
            // Without an ACK, only a timeout repeats a retransmission, and it does so from `SND.UNA`.
            None => (segment.repetition_count > 1).then_some(segment.sequence),
        }
    }

    /// The kernel's `SND.UNA`, if the segment for resends starts at the peer's last ACK, and a slot has
    /// room for another of its bytes.
    pub fn infer_send_unacknowledged(&self) -> Option<SequenceNumber> {
        let segment = self.unacknowledged_segment.as_ref()?;
        (self.get_stalled_sequence() == Some(segment.sequence)
            && usize::from(segment.discarded_length) < MAX_PINNED_BYTE_COUNT)
            .then(|| segment.sequence + u32::from(segment.discarded_length))
    }

    /// Keeps the segment for resends until the peer acknowledges it, if it has the byte at `sequence`
    /// and more content, whose ACK will restart the kernel. Returns whether it has.
    pub fn try_pin_byte(&mut self, sequence: SequenceNumber) -> bool {
        self.unacknowledged_segment.as_mut().is_some_and(|segment| {
            let has_byte = sequence - segment.sequence < segment.get_length() - 1;
            segment.is_pinned |= has_byte;
            has_byte
        })
    }

    /// Acknowledges the byte at `sequence` to the kernel, after [`Self::try_pin_byte`].
    pub fn acknowledge_pinned_byte(&mut self, sequence: SequenceNumber, output: &mut Coalescer) {
        if let Some(segment) = &mut self.unacknowledged_segment {
            segment.discarded_length = (sequence + 1 - segment.sequence) as u16;
            self.has_pinned_bytes = true;
        }
        self.write_ack(sequence + 1, output);
    }

    /// Writes a pure ACK with the peer's last window.
    pub fn write_ack(&self, acknowledgment: SequenceNumber, output: &mut Coalescer) {
        let header = SegmentHeader {
            window: self.peer_position.map_or(1, |peer| peer.window),
            ..build_header(self.get_sequences().1, acknowledgment, TcpFlags::ACK)
        };
        self.write_to_kernel(&header, &[], output);
    }

    /// Passes on a segment from the peer, which has neither SYN nor RST.
    #[inline]
    pub fn deliver_segment(
        &mut self,
        header: &SegmentHeader,
        payload: &[u8],
        output: &mut Coalescer,
    ) {
        // Linux would accept it without a check for wrapped sequence numbers (RFC 7323, 3.2).
        if header.timestamps.is_none()
            && self.has_received_timestamps
            && header.get_end_sequence(payload.len()) != header.sequence
        {
            if self.may_have_wrapped {
                return;
            }
            // The peer's agent has been replaced by a release that adds no timestamps.
            self.has_received_timestamps = false;
        }
        // The final ACK is the bridge's own.
        self.has_received_timestamps |= header.timestamps.is_some()
            && self.stage == Stage::Established
            && self.handshake.syn_ack.timestamp.is_some();
        if let (Some(added), Some(peer)) = (&mut self.added_timestamps, header.timestamps) {
            let initial_value = self.handshake.get_own_syn().timestamp.unwrap_or_default();
            let is_in_order = !self.handshake.may_be_deferred_answer(header, payload)
                && (self.position).is_none_or(|own| !header.sequence.is_after(own.receive_next));
            if !added.try_accept(peer, initial_value, is_in_order) {
                return;
            }
        }
        self.remote_fin.record_segment(header, payload.len());
        self.local_fin.record_acknowledgment(header);
        let peer = Position::from_segment(header, payload.len());
        self.is_peer_segment_redundant = peer.send_next == header.sequence
            && self.unacknowledged_segment.is_none()
            && self.position.is_none_or(|own| {
                (own.receive_next, own.send_next) == (header.sequence, header.acknowledgment)
            })
            && self.peer_position.is_none_or(|old| old.window > 0);
        self.is_gap_reported = (header.sack_blocks.iter())
            .any(|block| block.start.is_after(header.acknowledgment))
            || self.is_gap_reported
                && (self.peer_position).is_some_and(|old| old.receive_next == peer.receive_next);
        if self.is_gap_reported {
            let highest_segment = self.highest_segment.as_deref_mut();
            for segment in self
                .unacknowledged_segment
                .iter_mut()
                .chain(highest_segment)
            {
                segment.record_sack_blocks(header);
            }
        }
        let is_repeated = (self.peer_position.replace(peer) == Some(peer))
            & std::mem::replace(&mut self.is_kernel_silent, true);
        self.unacknowledged_segment.take_if(|segment| {
            !segment.get_end().is_after(header.acknowledgment)
                // A restarted peer's keepalive can acknowledge unsent data.
                && (!segment.is_pinned
                    || (self.position).is_some_and(|own| !header.acknowledgment.is_after(own.send_next)))
        });
        (self.highest_segment)
            .take_if(|segment| !segment.get_end().is_after(header.acknowledgment));
        if !self.earlier_segments.is_empty() {
            (self.earlier_segments)
                .retain(|segment| segment.get_end().is_after(header.acknowledgment));
            if self.earlier_segments.is_empty() {
                self.earlier_segments = Vec::new();
            }
        }
        if self.stage == Stage::Aborting {
            return;
        }
        // An earlier process may have delivered the same segment.
        if (is_repeated || self.last_send_time == Instant::MAX)
            && peer.send_next == header.sequence
            && self.stage == Stage::Established
            && self.unacknowledged_segment.is_none()
        {
            self.precede_repeated_ack(header, is_repeated, output);
        }
        self.write_to_kernel(header, payload, output);
    }

    /// Connection tracking takes the answers to the agent's probes, which it has not seen, for
    /// retransmissions, and after three keeps its entry for only 300 s. A copy of `header` with another
    /// window restarts that count. It draws no ACK, which the peer's agent could answer in turn.
    #[cold]
    fn precede_repeated_ack(
        &mut self,
        header: &SegmentHeader,
        is_repeated: bool,
        output: &mut Coalescer,
    ) {
        if self.get_receive_next() == Some(header.sequence + 1) {
            // The kernel's rate limit has left the peer's previous probe unanswered.
            if is_repeated {
                self.repeat_byte(
                    header.sequence,
                    header.acknowledgment,
                    header.window,
                    output,
                );
            }
        } else if header.window > 1 {
            let copy = SegmentHeader {
                window: 1,
                ..header.clone()
            };
            self.write_to_kernel(&copy, &[], output);
        }
    }

    #[inline]
    pub fn write_to_kernel(&self, header: &SegmentHeader, payload: &[u8], output: &mut Coalescer) {
        let offset = self.handshake.sequence_offset;
        let mut header = header.clone();
        header.acknowledgment = header.acknowledgment - offset;
        if self.replayed_window_scale == Some(None) && !header.flags.contains(TcpFlags::SYN) {
            header.window = rescale_window(header.window, self.handshake.syn.window_scale, None);
        }
        if self.handshake.may_be_deferred_answer(&header, payload) {
            header.timestamps = None;
        }
        if self.added_timestamps.is_some() {
            header.timestamps = None;
            header.max_segment_size = header.flags.contains(TcpFlags::SYN).then(|| {
                (self.handshake.get_peer_segment_size())
                    .saturating_sub(TIMESTAMPS_OPTION_LENGTH as u16)
            });
        }
        for block in &mut header.sack_blocks {
            (block.start, block.end) = (block.start - offset, block.end - offset);
        }
        output.push_segment(
            self.queue_index.into(),
            self.tuple.reverse(),
            &header,
            payload,
        );
    }

    /// The end of the peer's data, if the kernel has not acknowledged all of it.
    #[inline]
    pub fn get_unacknowledged_end(&self) -> Option<SequenceNumber> {
        let end = self.peer_position?.send_next;
        end.is_after(self.position?.receive_next).then_some(end)
    }

    /// The sequence number that the kernel last acknowledged, if that is known.
    pub fn get_receive_next(&self) -> Option<SequenceNumber> {
        self.position.map(|position| position.receive_next)
    }

    /// Makes the kernel acknowledge at once, unless it has reached `end`, and returns whether it
    /// had not.
    pub fn prompt_ack(&mut self, end: SequenceNumber, output: &mut Coalescer) -> bool {
        let own = self.position.filter(|own| own.receive_next.is_before(end));
        let (Some(own), Some(peer)) = (own, self.peer_position) else {
            return false;
        };
        self.repeat_byte(own.receive_next - 1, peer.receive_next, peer.window, output);
        true
    }

    /// Writes a byte that the kernel has acknowledged. It is discarded whatever its value, and
    /// unlike an empty probe it is answered without a rate limit.
    pub fn repeat_byte(
        &mut self,
        sequence: SequenceNumber,
        acknowledgment: SequenceNumber,
        window: u16,
        output: &mut Coalescer,
    ) {
        let header = SegmentHeader {
            window,
            ..build_header(sequence, acknowledgment, TcpFlags::ACK)
        };
        self.repeated_byte = Some(sequence);
        self.write_to_kernel(&header, &[0], output);
    }

    /// Makes a socket in `state` show its sequence numbers, unless they are known. Returns whether
    /// they are not.
    pub fn request_sequences(&self, state: SocketState, output: &mut Coalescer) -> bool {
        if self.position.is_some() {
            return false;
        }
        if self.history != SocketHistory::Known && state == SocketState::Open {
            self.write_to_kernel(&self.handshake.build_challenge_request(), &[], output);
        } else {
            let headers = self.handshake.build_old_acks();
            let count = if self.check_count == 0 {
                1
            } else {
                headers.len()
            };
            for header in &headers[..count] {
                self.write_to_kernel(header, &[], output);
            }
        }
        true
    }

    /// Removes the kernel's report (RFC 2883) of the byte that [`Self::repeat_byte`] has written.
    #[inline]
    pub fn hide_repeated_byte(&self, header: &mut SegmentHeader) {
        if let Some(start) = self.repeated_byte {
            (header.sack_blocks).retain(|block| (block.start, block.end) != (start, start + 1));
        }
    }

    /// The longest payload for a segment with `header`, on a path that takes `limit` without options.
    #[inline]
    pub fn get_segment_size(&self, limit: u16, header: &SegmentHeader) -> usize {
        usize::from(limit.min(self.handshake.get_peer_segment_size()))
            .saturating_sub(header.get_option_length())
            .max(MIN_SEGMENT_SIZE)
    }

    /// The kept segment with the peer's next expected byte, if resends may repeat it.
    ///
    /// Linux takes the ACK of a segment that it has sent only once for a round trip (Karn's rule), so each
    /// such resend after an outage would raise its timeout further, and restart its timer.
    fn find_next_segment(&self) -> Option<&UnacknowledgedSegment> {
        let peer = self.peer_position?;
        (self.earlier_segments.iter())
            .filter(|segment| segment.repetition_count > 0 || self.stage == Stage::Aborting)
            .chain(self.highest_segment.as_deref())
            .find(|segment| segment.contains(peer.receive_next))
    }

    /// [`Self::find_next_segment`], if the peer has the segment that the kernel sent last. Until it has, only
    /// the SACK of that one makes the kernel resume.
    fn find_missing_segment(&self) -> Option<&UnacknowledgedSegment> {
        (self.find_next_segment()).filter(|_| self.find_unreported_last_segment().is_none())
    }

    fn find_unreported_last_segment(&self) -> Option<&UnacknowledgedSegment> {
        (self.unacknowledged_segment.as_ref())
            .filter(|last| !(last.is_reported && self.is_gap_reported))
    }

    /// Whether the peer lacks a byte that only the kernel can repeat, and the socket may still do so. That of a
    /// removed container keeps its tracking entry, so only its silence shows that it is gone.
    pub fn is_retransmission_expected(&self, now: Instant) -> bool {
        (self.peer_position.zip(self.position)).is_some_and(|(peer, own)| {
            peer.receive_next.is_before(own.send_next)
                && self.stage == Stage::Established
                && now - self.last_send_time < MAX_RETRANSMISSION_INTERVAL
                && self.find_next_segment().is_none()
                && (self.unacknowledged_segment.as_ref())
                    .is_none_or(|last| !last.contains(peer.receive_next))
        })
    }

    /// Notes which gap the segment of [`Self::build_resend`] fills, if any.
    pub fn record_resend(&mut self) {
        self.filled_gap =
            (self.find_missing_segment().and(self.peer_position)).map(|peer| peer.receive_next);
    }

    /// Whether the peer has acknowledged the filled gap and reported another, whose resend is due at once.
    /// Each such ACK restarts the kernel's timer, so only one segment would move for each of the agent's.
    pub fn take_next_gap(&mut self) -> bool {
        let acknowledgment = self.peer_position.map(|peer| peer.receive_next);
        let is_filled =
            |start: &mut SequenceNumber| acknowledgment.is_some_and(|end| start.is_before(end));
        self.filled_gap.take_if(is_filled).is_some() && self.find_missing_segment().is_some()
    }

    /// A segment that the peer must answer. The last one sent, and then the highest, acts as a tail loss
    /// probe: its SACK makes the kernel retransmit all that was lost before it. One that exceeds `limit` is
    /// resent in parts: each after the ACK of the one before, or behind a gap from its end. A lost
    /// retransmission comes before the highest segment, since the kernel repeats it only at a timeout that an outage may have raised.
    pub fn build_resend(&self, limit: u16) -> Option<(SegmentHeader, &[u8])> {
        let position = self.position?;
        let segment = (self.find_unreported_last_segment())
            .or_else(|| self.find_next_segment())
            .or(self.highest_segment.as_deref())
            .or(self.unacknowledged_segment.as_ref());
        let (sequence, flags, payload) = match segment {
            Some(segment) => (segment.sequence, segment.flags, &*segment.payload),
            None => (self.peer_position?.receive_next - 1, TcpFlags::ACK, &[][..]),
        };
        let mut header = SegmentHeader {
            window: position.window,
            timestamps: self.timestamps,
            urgent_pointer: segment.map_or(0, |segment| segment.urgent_pointer),
            ..build_header(sequence, position.receive_next, flags)
        };
        let segment_size = self.get_segment_size(limit, &header);
        if payload.len() <= segment_size {
            return Some((header, payload));
        }
        let Range { start, end } = match (self.peer_position, segment) {
            (Some(peer), Some(segment)) if peer.receive_next.is_before(sequence) => {
                let part_count =
                    usize::from(segment.reported_tail_length).min(payload.len() - 1) / segment_size;
                let end = payload.len() - part_count * segment_size;
                end.saturating_sub(segment_size)..end
            }
            (peer, _) => {
                let acknowledged_length = peer.map_or(0, |peer| peer.receive_next - sequence);
                let start = payload.len().min(acknowledged_length as usize);
                start..payload.len().min(start + segment_size)
            }
        };
        skip_bytes(&mut header, start);
        if end < payload.len() {
            header.flags -= TcpFlags::FIN | TcpFlags::PSH;
        }
        Some((header, &payload[start..end]))
    }

    /// `SND.NXT` and `RCV.NXT`, or those of the handshake while they are unknown.
    pub fn get_sequences(&self) -> (SequenceNumber, SequenceNumber) {
        match self.position {
            Some(position) => (position.send_next, position.receive_next),
            None => (
                self.handshake.get_own_syn().get_end(),
                self.handshake.get_peer_syn().get_end(),
            ),
        }
    }

    pub fn build_reset_for_peer(&self) -> SegmentHeader {
        build_header(
            self.pending_reset.unwrap_or(self.get_sequences().0),
            SequenceNumber(0),
            TcpFlags::RST,
        )
    }

    /// Resets a socket in TIME_WAIT, and returns whether it did. It does so only once, because with
    /// `tcp_rfc1337` each reset restarts the socket's timer instead.
    pub fn try_end_time_wait(&mut self, output: &mut Coalescer) -> bool {
        let Some(own) = self.position.filter(|_| !self.is_time_wait_reset) else {
            return false;
        };
        self.is_time_wait_reset = true;
        let reset = build_header(
            own.receive_next,
            own.send_next,
            TcpFlags::RST | TcpFlags::ACK,
        );
        self.write_to_kernel(&reset, &[], output);
        true
    }

    /// Ends the earlier socket that has answered the SYN with `ack`, unless that was tried. TIME_WAIT may ignore a
    /// reset (RFC 1337), but always yields to a SYN above its numbers, whose request the second reset then ends.
    pub fn try_end_old_socket(&mut self, ack: &SegmentHeader, output: &mut Coalescer) -> bool {
        if std::mem::replace(&mut self.is_old_socket_reset, true) {
            return false;
        }
        // The reset for the answer to this SYN must be outside the window of the real one.
        let sequence = [1 << 20, 1 << 21].map(|distance| ack.acknowledgment + distance);
        let is_near = sequence[0] + 1 - SequenceNumber(self.handshake.syn.sequence) < 1 << 20;
        let sequence = sequence[usize::from(is_near)];
        for (sequence, flags) in [
            (ack.acknowledgment, TcpFlags::RST),
            (sequence, TcpFlags::SYN),
            (sequence + 1, TcpFlags::RST),
        ] {
            self.write_to_kernel(
                &build_header(sequence, SequenceNumber(0), flags),
                &[],
                output,
            );
        }
        true
    }

    /// Resets the kernel's socket. Linux accepts only the exact sequence number, so a probe follows
    /// whose answer, if the socket has survived, gets an exact reset (RFC 5961, 3.2). A stateful firewall
    /// drops either if it acknowledges unsent data.
    pub fn reset_kernel(&self, output: &mut Coalescer) {
        // After a SYN, connection tracking takes an inexact reset too. The socket would survive its entry.
        if self.history != SocketHistory::Known && self.position.is_none() {
            return;
        }
        let (send_next, receive_next) = self.get_sequences();
        // In SYN-SENT only the acknowledgment counts.
        let reset = build_header(receive_next, send_next, TcpFlags::RST | TcpFlags::ACK);
        self.write_to_kernel(&reset, &[], output);
        if self.position.is_some() && self.check_count > 0 {
            self.write_to_kernel(&build_old_ack(send_next, receive_next), &[], output);
        }
    }
}

/// Makes `header` that of its payload without the first `length` bytes.
#[inline]
pub(super) fn skip_bytes(header: &mut SegmentHeader, length: usize) {
    header.sequence += length as u32;
    header.urgent_pointer =
        (header.urgent_pointer).saturating_sub(length.try_into().unwrap_or(u16::MAX));
    header.flags.set(TcpFlags::URG, header.urgent_pointer > 0);
}

/// Converts `window` from units of `old_scale` to those of `new_scale`, rounding down.
fn rescale_window(window: u16, old_scale: Option<u8>, new_scale: Option<u8>) -> u16 {
    let [old_scale, new_scale] = [old_scale, new_scale].map(|scale| scale.unwrap_or(0).min(14));
    (u32::from(window) << old_scale >> new_scale)
        .try_into()
        .unwrap_or(u16::MAX)
}

fn build_header(
    sequence: SequenceNumber,
    acknowledgment: SequenceNumber,
    flags: TcpFlags,
) -> SegmentHeader {
    SegmentHeader {
        sequence,
        acknowledgment,
        flags,
        ..SegmentHeader::default()
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use pumice_agent::{Agent, AgentConfig};
    use pumice_wire::SackBlock;

    use super::*;

    fn create_header(sequence: u32, acknowledgment: u32) -> SegmentHeader {
        build_header(
            SequenceNumber(sequence),
            SequenceNumber(acknowledgment),
            TcpFlags::ACK,
        )
    }

    fn create_connection() -> Connection {
        let [source, destination] =
            [1, 2].map(|host| SocketAddr::from(([192, 0, 2, host], 80)).into());
        let tuple = Tuple {
            source,
            destination,
        };
        let mut agent = Agent::new(AgentConfig::default(), [0; 32], 0, Instant::ZERO);
        let id = agent.open_flow(Instant::ZERO, tuple, 0).unwrap();
        Connection::new(id, tuple, Stage::Established, Handshake::default())
    }

    /// Sends segments of 100 bytes at 100, 200 and 300 twice, and returns the start of the resend after an
    /// ACK of `acknowledgment` that reports the bytes from `block_start` to 400.
    fn find_resend_start(acknowledgment: u32, block_start: Option<u32>) -> u32 {
        let mut connection = create_connection();
        let mut answer = build_header(SequenceNumber(1), SequenceNumber(100), TcpFlags::ACK);
        connection.deliver_segment(&answer, &[], &mut Coalescer::default());
        for sequence in [100, 200, 300, 100, 200, 300].map(SequenceNumber) {
            connection.record_sent(
                &build_header(sequence, SequenceNumber(1), TcpFlags::ACK),
                &[7; 100],
            );
        }
        answer.acknowledgment = SequenceNumber(acknowledgment);
        let repeated_answer = answer.clone();
        if let Some(start) = block_start.map(SequenceNumber) {
            let end = SequenceNumber(400);
            answer.sack_blocks.push(SackBlock { start, end });
        }
        // The peer's agent repeats an ACK without its SACK blocks.
        for header in [answer, repeated_answer] {
            connection.deliver_segment(&header, &[], &mut Coalescer::default());
        }
        connection.build_resend(1200).unwrap().0.sequence.0
    }

    #[test]
    fn resend_fills_a_reported_gap_although_the_kernel_has_sent_more() {
        assert_eq!(find_resend_start(100, None), 300);
        assert_eq!(find_resend_start(100, Some(199)), 100);
        assert_eq!(find_resend_start(200, None), 300);
    }

    #[test]
    fn resend_fills_a_gap_between_the_kernels_first_and_last_segments() {
        let start = find_resend_start(200, Some(300));
        assert_eq!(start, 200, "the resend repeats what the peer has");
    }

    /// The kernel ignores the SACK of a loss probe, which covers only the last byte.
    #[test]
    fn resend_repeats_the_last_segment_until_the_peer_has_all_of_it() {
        assert_eq!(find_resend_start(100, Some(399)), 300);
    }

    #[test]
    fn resend_repeats_a_lost_tail_after_the_ack_of_a_retransmission() {
        let mut connection = create_connection();
        connection.deliver_segment(&create_header(1, 100), &[], &mut Coalescer::default());
        for sequence in [100, 200, 100] {
            connection.record_sent(&create_header(sequence, 1), &[7; 100]);
        }
        connection.deliver_segment(&create_header(1, 200), &[], &mut Coalescer::default());
        let (header, payload) = connection.build_resend(1200).unwrap();
        assert_eq!((header.sequence.0, payload.len()), (200, 100));
    }

    #[test]
    fn each_ack_of_a_filled_gap_makes_the_next_part_of_a_packet_due() {
        let mut connection = create_connection();
        connection.deliver_segment(&create_header(1, 100), &[], &mut Coalescer::default());
        for _ in 0..2 {
            connection.record_leading_segments(&create_header(100, 1), &[7; 200]);
            connection.record_sent(&create_header(300, 1), &[7; 100]);
        }
        let steps = [100, 100, 200, 400].map(|acknowledgment| {
            let mut answer = create_header(1, acknowledgment);
            let [start, end] = [300, 400].map(SequenceNumber);
            answer.sack_blocks.push(SackBlock { start, end });
            connection.deliver_segment(&answer, &[], &mut Coalescer::default());
            let is_due = connection.take_next_gap();
            connection.record_resend();
            (is_due, connection.build_resend(100).unwrap().0.sequence.0)
        });
        assert_eq!(
            steps,
            [(false, 100), (false, 100), (true, 200), (false, 399)]
        );
    }

    #[test]
    fn retransmission_is_expected_only_until_the_sockets_longest_timeout() {
        let mut connection = create_connection();
        connection.deliver_segment(&create_header(1, 100), &[], &mut Coalescer::default());
        for sequence in [100, 200] {
            connection.record_sent(&create_header(sequence, 1), &[7; 100]);
        }
        connection.last_send_time = Instant::ZERO;
        let results = [0, 135, 141, 3600].map(|seconds| {
            connection.is_retransmission_expected(Instant::ZERO + Duration::from_secs(seconds))
        });
        assert_eq!(results, [true, true, false, false]);
    }

    #[test]
    fn long_segment_behind_a_gap_is_resent_in_parts_from_its_end() {
        let mut connection = create_connection();
        connection.record_sent(&create_header(1000, 1), &[7; 250]);
        let parts = [1249, 1150, 1149, 1050].map(|start| {
            let mut answer = create_header(1, 100);
            let [start, end] = [start, 1250].map(SequenceNumber);
            answer.sack_blocks.push(SackBlock { start, end });
            connection.deliver_segment(&answer, &[], &mut Coalescer::default());
            let (header, payload) = connection.build_resend(100).unwrap();
            (header.sequence.0, payload.len())
        });
        assert_eq!(parts, [(1150, 100), (1050, 100), (1050, 100), (1000, 50)]);
    }

    #[test]
    fn resends_repeat_only_the_highest_segment_and_the_kernels_retransmissions() {
        use rand::{Rng, SeedableRng};
        const LENGTH: u32 = 1000;
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        for _ in 0..500 {
            let mut connection = create_connection();
            let (mut acknowledged_count, mut sent_count, mut repeated_indexes) = (0, 0, Vec::new());
            for _ in 0..150 {
                let index = rng.random_range(acknowledged_count..=sent_count);
                match rng.random_range(0..8) {
                    0 => {
                        acknowledged_count = index.min(acknowledged_count + 3);
                        let mut answer = create_header(1, acknowledged_count * LENGTH);
                        let [start, end] =
                            [index, sent_count].map(|own| SequenceNumber(own * LENGTH));
                        let has_block = acknowledged_count < index && index < sent_count;
                        (answer.sack_blocks).extend(has_block.then_some(SackBlock { start, end }));
                        connection.deliver_segment(&answer, &[], &mut Coalescer::default());
                    }
                    1 if index < sent_count => {
                        repeated_indexes.push(index);
                        connection.record_sent(&create_header(index * LENGTH, 1), &[7; 1000]);
                    }
                    _ => {
                        connection.record_sent(&create_header(sent_count * LENGTH, 1), &[7; 1000]);
                        sent_count += 1;
                    }
                }
                if acknowledged_count < sent_count {
                    let (header, payload) = connection.build_resend(1200).unwrap();
                    let index = header.sequence.0 / LENGTH;
                    assert!(!payload.is_empty() && index >= acknowledged_count);
                    assert!(index + 1 == sent_count || repeated_indexes.contains(&index));
                }
            }
        }
    }

    /// It looks like a stale segment from before a wrap of the sequence numbers.
    #[test]
    fn data_without_timestamps_is_dropped_after_2_gibibytes_with_them() {
        let mut connection = create_connection();
        connection.handshake.syn_ack.timestamp = Some(1);
        let position = SequenceNumber(3 << 30);
        let mut header = build_header(position, SequenceNumber(1), TcpFlags::ACK);
        header.timestamps = Some(Timestamps { value: 2, echo: 1 });
        connection.deliver_segment(&header, &[], &mut Coalescer::default());
        connection.record_sent(
            &build_header(SequenceNumber(1), position, TcpFlags::ACK),
            &[],
        );
        let packet_counts = [None, header.timestamps].map(|timestamps| {
            let (mut output, mut packet_count) = (Coalescer::default(), 0);
            header.timestamps = timestamps;
            connection.deliver_segment(&header, b"data", &mut output);
            output.flush(|_, _| packet_count += 1);
            packet_count
        });
        assert_eq!(packet_counts, [0, 1]);
    }

    #[test]
    fn hosts_reset_ends_a_translated_flow_unless_it_answers_a_redundant_ack() {
        // The numbers, the payload and the previous window of the peer's segment.
        let segments = [
            (1, 100, "", 1),
            (0, 100, "", 1),
            (1, 99, "", 1),
            (1, 100, "data", 1),
            (1, 100, "", 0),
        ];
        let results = segments.map(|(sequence, acknowledgment, payload, window)| {
            let (mut connection, output) = (create_connection(), &mut Coalescer::default());
            connection.location = SocketLocation::Translated;
            let previous = SegmentHeader {
                window,
                ..create_header(1, 100)
            };
            connection.deliver_segment(&previous, &[], output);
            connection.record_sent(&create_header(100, 1), &[]);
            connection.deliver_segment(
                &create_header(sequence, acknowledgment),
                payload.as_bytes(),
                output,
            );
            assert!(connection.may_have_untracked_socket());
            connection.pending_reset = Some(SequenceNumber(100));
            connection.may_have_untracked_socket()
        });
        assert_eq!(results, [true, false, false, false, false]);
    }

    /// A loss probe or RACK can send the same segment from above `SND.UNA`.
    #[test]
    fn one_retransmission_of_a_restored_socket_does_not_show_its_oldest_byte() {
        let mut connection = create_connection();
        connection.history = SocketHistory::MayHaveBackoff;
        connection.record_sent(&create_header(400, 1), &[]);
        let sequences = [(); 2].map(|()| {
            connection.record_sent(&create_header(200, 1), &[7; 100]);
            connection.infer_send_unacknowledged()
        });
        assert_eq!(sequences, [None, Some(SequenceNumber(200))]);
    }
}
