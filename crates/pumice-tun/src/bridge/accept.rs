//! The acceptor's handshake with the kernel.
//!
//! The opener is established once it has the SYN-ACK, but Linux may still have no socket: its
//! accept queue can be full, and it can forget the SYN or answer a copy with another sequence
//! number. Without a socket it resets any segment but the exact final ACK, or misreads a SYN cookie.
//! So the bridge completes the handshake itself, and holds the peer's segments until the kernel has
//! answered a probe from a socket. `journal/tun-accept.md` has the alternatives.

use std::collections::HashMap;
use std::time::Duration;

use pumice_agent::FlowId;
use pumice_wire::{
    Instant, Origin, RejectReason, SegmentHeader, SessionId, TcpFlags, Timestamps, Tuple,
};
use rand::Rng;

use super::Bridge;
use crate::added_timestamps::AddedTimestamps;
use crate::coalescer::Coalescer;
use crate::connection::{Connection, Stage};
use crate::records::{Handshake, PROBE_ACKNOWLEDGMENT_OFFSET, SynFields, build_old_ack};

/// The payload and bookkeeping of all held segments. Beyond it they are dropped, and peers resend.
const MAX_HELD_BYTES: usize = 16 << 20;
/// Covers the 64 KiB that a SYN-ACK's window allows, in segments of 536 bytes.
const MAX_HELD_SEGMENT_COUNT: usize = 128;
/// The kernel answers a SYN while it is written, or has dropped it.
const SYN_ANSWER_TIMEOUT: Duration = Duration::from_millis(50);
/// The mean wait before the first retry. It doubles up to 1.6 s.
const FIRST_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_DOUBLING_COUNT: u8 = 4;
/// The sequence number of the ACK that ends `TCP_DEFER_ACCEPT` is this far ahead. A difference of up
/// to 3 could validate a SYN cookie, and shift the stream. Connection tracking takes the difference for
/// unacknowledged data until the peer has sent as much.
const DEFERRAL_SEQUENCE_OFFSET: u32 = 4;
/// An IPv4 SYN cookie rounds an MSS below this down to 536. The MTU of the device's routes keeps
/// the kernel's segments within the path, unless it is raised for datagrams.
pub(super) const COOKIE_SEGMENT_SIZE: u16 = 1300;

type Segment = (SegmentHeader, Vec<u8>);

/// The peer's segments of each flow whose socket may not exist yet, in order of arrival.
#[derive(Debug, Default)]
pub(super) struct HeldSegments {
    by_flow: HashMap<FlowId, Vec<Segment>>,
    total_bytes: usize,
}

impl HeldSegments {
    /// Adds `segment`, unless it is a copy. All then have the latest timestamp. An echo of an older one would
    /// make the peer take its retransmissions for needless, and wait a round trip as long as the delay.
    fn push(&mut self, id: FlowId, mut segment: Segment) {
        if let Some(new) = &mut segment.0.timestamps {
            let held = self.by_flow.get_mut(&id).into_iter().flatten();
            for old in held.filter_map(|(header, _)| header.timestamps.as_mut()) {
                match new.value.wrapping_sub(old.value).cast_signed() > 0 {
                    true => old.value = new.value,
                    false => new.value = old.value,
                }
            }
        }
        let total_bytes = self.total_bytes + get_memory_size(&segment);
        let is_copy = |(header, payload): &Segment| {
            (header.sequence, header.flags, header.window, payload.len())
                == (
                    segment.0.sequence,
                    segment.0.flags,
                    segment.0.window,
                    segment.1.len(),
                )
        };
        let held = self.get(id);
        if total_bytes <= MAX_HELD_BYTES
            && held.len() < MAX_HELD_SEGMENT_COUNT
            && !held.iter().any(is_copy)
        {
            self.total_bytes = total_bytes;
            self.by_flow.entry(id).or_default().push(segment);
        }
    }

    fn get(&self, id: FlowId) -> &[Segment] {
        self.by_flow.get(&id).map_or(&[], Vec::as_slice)
    }

    /// Whether the peer has sent data or a FIN.
    fn has_content(&self, id: FlowId) -> bool {
        (self.get(id).iter())
            .any(|(header, payload)| header.get_end_sequence(payload.len()) != header.sequence)
    }

    pub fn take(&mut self, id: FlowId) -> Vec<Segment> {
        let segments = self.by_flow.remove(&id).unwrap_or_default();
        self.total_bytes -= segments.iter().map(get_memory_size).sum::<usize>();
        segments
    }
}

fn get_memory_size(segment: &Segment) -> usize {
    size_of::<Segment>() + segment.1.len()
}

/// Refreshes the tracking entry of a deferred `connection` that has received less than
/// [`DEFERRAL_SEQUENCE_OFFSET`], since it may have the 300 s timeout of unacknowledged data.
/// The socket's identical answers give a plain peer's entry that timeout too, so no other flow gets this.
pub(super) fn refresh_deferred_entry(connection: &Connection, output: &mut Coalescer) {
    let (send_next, receive_next) = connection.get_sequences();
    let received_length = receive_next - connection.handshake.syn.get_end();
    if connection.may_have_deferral_ack && (1..DEFERRAL_SEQUENCE_OFFSET).contains(&received_length)
    {
        connection.write_to_kernel(&build_old_ack(send_next, receive_next), &[], output);
    }
}

impl Bridge {
    /// Creates the connection of a new flow, or rejects the flow.
    pub(super) fn offer_connection(
        &mut self,
        now: Instant,
        id: FlowId,
        tuple: Tuple,
        syn: &SegmentHeader,
        origin: Option<Box<Origin>>,
    ) {
        if !self.inner_addresses.contains(&tuple.source.ip) {
            // The kernel would answer for its other addresses, or forward, outside the device.
            return self.reject_flow(now, id, syn, RejectReason::NotListening);
        }
        if self.host_addresses.contains(&tuple.destination.ip) {
            self.counters.local_source_rejections += 1;
            if self.counters.local_source_rejections.is_power_of_two() {
                tracing::warn!(
                    address = %tuple.destination.ip,
                    "a public address is also assigned to this host, which cannot accept connections from it"
                );
            }
            // The gateway then tries its other public addresses.
            return self.reject_flow(now, id, syn, RejectReason::Conflict);
        }
        let plain_tuple = (self.agent.get_flow_info(id)).and_then(|info| info.plain_tuple);
        if plain_tuple.is_some_and(|outer| outer.destination != tuple.destination) {
            // A socket has the client's real port, and the server would see a false one.
            return self.reject_flow(now, id, syn, RejectReason::Conflict);
        }
        let handshake = Handshake {
            syn: SynFields::from_header(syn),
            ..Handshake::default()
        };
        self.connections
            .insert(Connection::new(id, tuple, Stage::Offered, handshake))
            .origin = origin;
    }

    /// Handles a segment from the opener while [`Stage::is_accepting`] holds.
    pub(super) fn handle_opener_segment(
        &mut self,
        now: Instant,
        id: FlowId,
        (header, payload): Segment,
        output: &mut Coalescer,
    ) {
        let Some(connection) = self.connections.get_mut(id) else {
            return;
        };
        let handshake = connection.handshake;
        let is_next = header.sequence == handshake.syn.get_end();
        let control = header.flags & (TcpFlags::SYN | TcpFlags::RST);
        match (connection.stage, control) {
            (Stage::Offered, TcpFlags::SYN) => {
                self.write_syn(id, output);
                self.syn_timers.push_back((now + SYN_ANSWER_TIMEOUT, id));
            }
            // The kernel is not asked again, because it could pick another sequence number.
            (Stage::Accepting, TcpFlags::SYN) => {
                (self.agent).send_segment(now, id, &handshake.build_syn_ack(), [&[], &[]]);
            }
            (_, TcpFlags::RST) if is_next => {
                connection.reset_kernel(output);
                self.fail_connection(now, id);
            }
            (Stage::Completing | Stage::Replaying, TcpFlags::RST) => {
                self.held_segments.push(id, (header, payload));
            }
            (stage @ (Stage::Accepting | Stage::Completing | Stage::Replaying), _)
                if control.is_empty()
                    && header.flags.contains(TcpFlags::ACK)
                    && header.acknowledgment == handshake.syn_ack.get_end() =>
            {
                let has_content = header.get_end_sequence(payload.len()) != header.sequence;
                let is_data_awaited = stage == Stage::Completing
                    && connection.is_accept_deferred
                    && !self.held_segments.has_content(id);
                // Rounding to the window scale accounts for a difference of 1.
                let is_window_update =
                    header.window.abs_diff(handshake.build_final_ack().window) > 1;
                let is_answer_overdue = (has_content || !is_next)
                    && (connection.is_opener_answered
                        || connection.check_count == MAX_DOUBLING_COUNT);
                if has_content || !is_next || is_window_update {
                    self.held_segments.push(id, (header, payload));
                }
                let is_content_held = self.held_segments.has_content(id);
                if stage == Stage::Accepting || is_data_awaited && is_content_held {
                    self.write_final_ack(now, id, output);
                } else if is_answer_overdue {
                    self.answer_opener(now, id, has_content || is_content_held);
                }
            }
            _ => {}
        }
    }

    /// A gateway would take the SYNs that a full accept queue drops for overload, and refuse later ones.
    pub(super) fn report_dropped_syns(&mut self, now: Instant) {
        while let Some((_, id)) = self.syn_timers.pop_front_if(|(time, _)| *time <= now) {
            if (self.connections.get_mut(id)).is_some_and(|open| open.stage == Stage::Offered) {
                self.agent.report_dropped_syn(id);
            }
        }
    }

    /// Answers an opener that `has_sent_content` with a zero window, behind which it waits for the accept
    /// queue without a timeout. Any other keeps its window, since `TCP_DEFER_ACCEPT` may wait for its data.
    fn answer_opener(&mut self, now: Instant, id: FlowId, has_sent_content: bool) {
        let Some(connection) = self.connections.get_mut(id) else {
            return;
        };
        let Handshake { syn, syn_ack, .. } = connection.handshake;
        let scale = syn.window_scale.and(syn_ack.window_scale).unwrap_or(0);
        let header = SegmentHeader {
            sequence: syn_ack.get_end(),
            acknowledgment: syn.get_end(),
            flags: TcpFlags::ACK,
            window: match has_sent_content {
                true => 0,
                false => syn_ack.window.div_ceil(1 << scale.min(14)),
            },
            ..SegmentHeader::default()
        };
        if !std::mem::replace(&mut connection.is_opener_answered, true) {
            self.write_flow(id);
        }
        self.agent.send_segment(now, id, &header, [&[], &[]]);
    }

    /// Handles a segment from the kernel while [`Stage::is_accepting`] holds. Returns `false` if it
    /// comes from a socket that is not this flow's.
    pub(super) fn handle_acceptor_segment(
        &mut self,
        now: Instant,
        id: FlowId,
        header: &SegmentHeader,
        payload: &[u8],
        output: &mut Coalescer,
    ) -> bool {
        let Some(connection) = self.connections.get_mut(id) else {
            return false;
        };
        let handshake = &mut connection.handshake;
        let is_syn_answered = header.flags.contains(TcpFlags::ACK)
            && header.acknowledgment == handshake.syn.get_end();
        let relative_sequence =
            header.sequence + handshake.sequence_offset - handshake.syn_ack.get_end();
        let are_timestamps_declined = header.timestamps.is_none()
            && handshake.syn.timestamp.is_some()
            && (connection.stage == Stage::Offered || handshake.syn_ack.timestamp.is_some());
        match (
            connection.stage,
            header.flags & (TcpFlags::SYN | TcpFlags::RST),
        ) {
            (_, TcpFlags::SYN) if !is_syn_answered => return false,
            (Stage::Offered | Stage::Replaying, TcpFlags::SYN) if are_timestamps_declined => {
                self.add_timestamps(now, id, header, output);
            }
            (Stage::Offered, TcpFlags::SYN) => {
                // With a SYN cookie, a replayed SYN would get the same sequence number again, and
                // the replayed segments of an ended flow would then be accepted.
                let sequence = self.agent.draw_initial_sequence(now);
                handshake.syn_ack = SynFields {
                    sequence,
                    ..SynFields::from_header(header)
                };
                handshake.sequence_offset = sequence.wrapping_sub(header.sequence.0);
                let syn_ack = handshake.build_syn_ack();
                connection.stage = Stage::Accepting;
                match self.write_flow(id) {
                    true => {
                        self.agent.send_segment(now, id, &syn_ack, [&[], &[]]);
                        self.save_spent_cookie(now, self.agent.get_spent_cookie(id));
                    }
                    false => self.reject_connection(now, id, RejectReason::Overloaded, output),
                }
            }
            (Stage::Offered, TcpFlags::RST) if is_syn_answered => {
                self.reject_connection(now, id, RejectReason::NotListening, output);
            }
            (Stage::Offered, _) => {
                if header.flags != TcpFlags::ACK || !connection.try_end_old_socket(header, output) {
                    return false;
                }
                self.write_syn(id, output);
            }
            // If the kernel had two copies of the first SYN, the SYN-ACK that was passed on is that of the
            // request which `add_timestamps` has reset.
            (Stage::Accepting, TcpFlags::SYN)
                if connection.added_timestamps.is_some() && relative_sequence != u32::MAX =>
            {
                connection.adopt_syn_ack(header);
                self.save_flow(now, id);
            }
            // A SYN-ACK that the kernel's timer repeats would amplify a spoofed SYN. Any other
            // segment follows a restart, and the opener repeats its final ACK.
            (Stage::Accepting, _) => {}
            (Stage::Replaying, TcpFlags::SYN) => {
                connection.adopt_syn_ack(header);
                if self.save_flow(now, id) {
                    self.write_final_ack(now, id, output);
                }
            }
            (_, TcpFlags::SYN) => {}
            // The socket was accepted and aborted, or the listener is gone.
            (_, TcpFlags::RST) if header.flags.contains(TcpFlags::ACK) => {
                self.abort_connection(now, id)
            }
            // The kernel has no request for the SYN, and a second connection must not get the same data.
            (Stage::Completing, TcpFlags::RST)
                if relative_sequence == 0 && connection.has_delivered_data =>
            {
                self.abort_connection(now, id)
            }
            (Stage::Completing, TcpFlags::RST) if relative_sequence == 0 => {
                (connection.stage, connection.is_accept_deferred) = (Stage::Replaying, false);
                self.counters.replayed_handshakes += 1;
                self.write_syn(id, output);
            }
            (Stage::Completing, TcpFlags::RST)
                if relative_sequence == PROBE_ACKNOWLEDGMENT_OFFSET.wrapping_neg() =>
            {
                let was_deferred = std::mem::replace(&mut connection.is_accept_deferred, true);
                if !was_deferred && self.held_segments.has_content(id) {
                    self.write_final_ack(now, id, output);
                }
            }
            (_, TcpFlags::RST) => {}
            // A new socket can have sent at most the window of the SYN, and a FIN.
            _ if relative_sequence > 1 << 16 => return false,
            _ => self.establish_connection(now, id, header, payload, output),
        }
        true
    }

    /// Adds the timestamps that the kernel's `syn_ack` lacks. Its MSS leaves no room for them, so its request
    /// is reset, and it gets the SYN again with a lower one. Split segments would not recover from a loss.
    fn add_timestamps(
        &mut self,
        now: Instant,
        id: FlowId,
        syn_ack: &SegmentHeader,
        output: &mut Coalescer,
    ) {
        let Some(connection) = self.connections.get_mut(id) else {
            return;
        };
        let handshake = &connection.handshake;
        let value = (handshake.syn_ack.timestamp).unwrap_or(Timestamps::compute_initial_value(now));
        connection.added_timestamps =
            (handshake.syn.timestamp).map(|echo| AddedTimestamps::new(value, echo));
        if let Some(reset) = syn_ack.build_reset_reply() {
            connection.write_to_kernel(&reset, &[], output);
        }
        self.write_syn(id, output);
    }

    /// Rejects the flow `id`. A successor must not accept the cookie of a client that has moved on.
    fn reject_flow(&mut self, now: Instant, id: FlowId, syn: &SegmentHeader, reason: RejectReason) {
        if reason != RejectReason::Overloaded {
            self.save_spent_cookie(now, self.agent.get_pending_cookie(id));
        }
        self.agent.reject_flow(now, id, syn, reason);
    }

    /// Records `cookie` in the state file.
    fn save_spent_cookie(&mut self, now: Instant, cookie: Option<SessionId>) {
        if let Some(cookie) = cookie
            && let Err(error) = (self.saved_cookies).save_spent_cookie(
                now,
                &mut self.state_file,
                self.agent.get_cookie_key(),
                cookie,
            )
        {
            self.count_state_file_error(&error);
        }
    }

    /// Repeats the step of the handshake that the kernel has not answered.
    pub(super) fn retry_handshake(&mut self, now: Instant, id: FlowId, output: &mut Coalescer) {
        let Some(connection) = self.connections.get_mut(id) else {
            return;
        };
        let held = self.held_segments.get(id);
        let is_reset = held.windows(2).any(|pair| {
            let [(previous, payload), (last, _)] = pair else {
                return false;
            };
            last.flags.contains(TcpFlags::RST)
                && !previous.flags.contains(TcpFlags::RST)
                && last.sequence == previous.get_end_sequence(payload.len())
        });
        connection.check_count = (connection.check_count + 1).min(MAX_DOUBLING_COUNT);
        if is_reset {
            self.fail_connection(now, id);
        } else if connection.stage == Stage::Replaying {
            self.write_syn(id, output);
            self.schedule_retry(now, id);
        } else {
            // Connection tracking can hide the reset that answers the probe.
            connection.is_accept_deferred = true;
            self.write_final_ack(now, id, output);
        }
    }

    fn write_syn(&mut self, id: FlowId, output: &mut Coalescer) {
        let Some(connection) = self.connections.get_mut(id) else {
            return;
        };
        let mut syn = connection.handshake.build_syn();
        if connection.stage == Stage::Replaying {
            let agreed = connection.handshake.syn_ack;
            syn.window_scale = agreed.window_scale.and(syn.window_scale);
            syn.timestamps = agreed.timestamp.and(syn.timestamps);
            syn.sack_permitted = agreed.sack_permitted;
        }
        let limit = self.segment_limits.get(&connection.tuple);
        if connection.tuple.source.ip.is_ipv4()
            && syn.max_segment_size == Some(limit)
            && connection.added_timestamps.is_none()
        {
            syn.max_segment_size = Some(limit.max(COOKIE_SEGMENT_SIZE));
        }
        connection.write_to_kernel(&syn, &[], output);
    }

    /// Writes the final ACK, and a probe that a socket acknowledges and a listener resets. No data
    /// precedes the socket's answer, so the handshake can be repeated after a kill at any time.
    fn write_final_ack(&mut self, now: Instant, id: FlowId, output: &mut Coalescer) {
        let Some(connection) = self.connections.get_mut(id) else {
            return;
        };
        connection.stage = Stage::Completing;
        let ack = connection.handshake.build_final_ack();
        connection.deliver_segment(&ack, &[], output);
        // `TCP_DEFER_ACCEPT` waits for any segment that ends later than the final ACK.
        if connection.is_accept_deferred
            && !connection.has_delivered_data
            && self.held_segments.has_content(id)
        {
            let later_ack = SegmentHeader {
                sequence: ack.sequence + DEFERRAL_SEQUENCE_OFFSET,
                // The kernel takes no window from an earlier segment until its own data is acknowledged.
                window: ack.window.max(1),
                ..ack.clone()
            };
            connection.write_to_kernel(&later_ack, &[], output);
            connection.may_have_deferral_ack = true;
        }
        let probe = build_old_ack(ack.acknowledgment, ack.sequence);
        connection.repeat_byte(probe.sequence, probe.acknowledgment, ack.window, output);
        self.schedule_retry(now, id);
    }

    /// The jitter keeps a burst of connections from overflowing the accept queue at every retry.
    fn schedule_retry(&mut self, now: Instant, id: FlowId) {
        if let Some(connection) = self.connections.get_mut(id) {
            let interval = FIRST_RETRY_INTERVAL * (1 << connection.check_count);
            self.schedule_check(
                id,
                now + interval.mul_f32(rand::rng().random_range(0.5..1.5)),
            );
        }
    }

    /// Handles the first segment of the flow's socket, and delivers the held segments.
    fn establish_connection(
        &mut self,
        now: Instant,
        id: FlowId,
        header: &SegmentHeader,
        payload: &[u8],
        output: &mut Coalescer,
    ) {
        self.locate_socket(id);
        if !self.confirm_connection(now, id) {
            return;
        }
        if let Some(connection) = self.connections.get_mut(id) {
            let handshake = connection.handshake;
            if header.flags == TcpFlags::ACK
                && payload.is_empty()
                && !connection.has_delivered_data
                && !connection.is_opener_answered
            {
                // The answer to the probe is of no use to the peer.
                let sequence = header.sequence + handshake.sequence_offset;
                connection.record_sent(
                    &SegmentHeader {
                        sequence,
                        ..header.clone()
                    },
                    &[],
                );
            } else {
                self.send_segments(now, id, header.clone(), payload);
            }
        }
        for (header, payload) in self.held_segments.take(id) {
            self.handle_synchronized_segment(now, id, &header, &payload, output);
        }
    }

    /// Returns an offered flow to the gateway, which tries another backend or refuses the opener.
    fn reject_connection(
        &mut self,
        now: Instant,
        id: FlowId,
        reason: RejectReason,
        output: &mut Coalescer,
    ) {
        if let Some(connection) = self.connections.get_mut(id) {
            if connection.stage == Stage::Accepting {
                connection.reset_kernel(output);
            }
            let syn = connection.handshake.build_syn();
            self.reject_flow(now, id, &syn, reason);
        }
        self.release_connection(now, id);
        self.remove_connection(id);
    }
}
