//! Keeps every copy of an outbound plain flow's first bytes from arriving after the server's connection has ended.
//!
//! A server that uses SYN cookies accepts a late copy as a new connection once it has forgotten the first one,
//! and reads the bytes again. So each copy has a deadline, after which a gateway drops it. Before the deadline, the
//! host sends no other copy. If an earlier copy may have arrived, it also withholds the segment that would end the
//! server's connection: its RST, or the ACK of the server's FIN.

use std::time::Duration;

use pumice_wire::{Instant, SegmentHeader, SequenceNumber, TcpFlags, wire_struct};

use super::PlainFlow;
use crate::cluster::link::Target;
use crate::cluster::registration::Registration;
use crate::failover::{MAX_EARLY_SILENCE, MIN_RESEND_INTERVAL};
use crate::flow::Flow;

/// A gateway discards its queue after a pause of 2 s, and needs some time to read it after a shorter one. That is
/// the only deadline that one of version 0.3 obeys.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(2500);
/// Linux adds the index of the MSS to a cookie, so it takes a segment that starts this many bytes after the first
/// for the ACK of a cookie with another MSS.
const MAX_COOKIE_OFFSET: u32 = 3;
/// A copy lives for at least the flow's wait divided by this, so that some copy passes a long queue.
const WAIT_DIVISOR: u32 = 3;
/// That lifetime is at most `user_timeout` divided by this, so that many copies precede the timeout.
const MIN_COPY_COUNT: u32 = 12;
/// It is also at most this, as with the default `user_timeout`, since an RST and a stopping process wait for it.
const MAX_LIFETIME: Duration = Duration::from_secs(10);
/// A longer handshake has more likely lost SYNs than a longer round trip. RFC 6298, 5.7 has the same timeout.
const MAX_HANDSHAKE_DURATION: Duration = Duration::from_secs(3);

wire_struct! {
    /// What a successor needs to send the first bytes of an outbound plain flow safely.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct SavedFirstBytes {
        /// Until then a gateway may deliver a repeated copy. It is on the monotonic clock, or 0.
        pub replay_deadline_micros: u64,
        /// An upper bound of the round trip to the server.
        pub handshake_millis: u16,
    }
}

/// The latest copy of an opener's first bytes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct FirstBytes {
    /// Until then a gateway may deliver it.
    deadline: Instant,
    /// The same for a copy that a previous process may have sent without saving its deadline.
    restored_deadline: Instant,
    /// Whether the server may also get another copy than that one.
    has_restored_copy: bool,
    /// An upper bound of the round trip to the server, up to [`MAX_HANDSHAKE_DURATION`].
    handshake_millis: u16,
    /// Whether another copy has preceded it, which the server may have read.
    is_repeated: bool,
    /// Whether the ACK of the server's FIN is due at `deadline`.
    is_last_ack_withheld: bool,
    /// Whether an RST has had to wait for `deadline`.
    pub is_reset_withheld: bool,
}

impl FirstBytes {
    /// The time until which the server must keep its connection, if that is after `now`.
    #[inline]
    pub fn find_replay_deadline(&self, now: Instant) -> Option<Instant> {
        if !(self.is_repeated || self.has_restored_copy) {
            return None;
        }
        let deadline = match (self.is_repeated, self.has_restored_copy) {
            (true, true) => self.deadline.max(self.restored_deadline),
            (true, false) => self.deadline,
            (false, _) => self.restored_deadline,
        };
        (now < deadline).then_some(deadline)
    }

    /// The state of a flow that is restored at `now`. The previous process has saved no deadline for a copy that
    /// was not repeated, so that is taken to have the longest lifetime. If the server `has_answered`, it counts only
    /// once this process sends those bytes too.
    pub fn restore(now: Instant, user_timeout: Duration, has_answered: bool) -> Self {
        Self {
            restored_deadline: now + get_max_lifetime(user_timeout).max(MAX_QUEUE_TIME),
            has_restored_copy: !has_answered,
            ..Self::default()
        }
    }

    /// It may have a deadline that has passed, which a successor ignores.
    pub fn to_saved(self) -> SavedFirstBytes {
        let deadline = self.find_replay_deadline(Instant::ZERO);
        SavedFirstBytes {
            replay_deadline_micros: deadline.map_or(0, |own| own.as_micros()),
            handshake_millis: self.handshake_millis,
        }
    }

    /// Takes the result of [`Self::to_saved`] in a previous process, whose clock may have had an offset.
    pub fn apply_saved(&mut self, now: Instant, saved: SavedFirstBytes) {
        self.record_handshake(Duration::from_millis(saved.handshake_millis.into()));
        let deadline = Instant::from_micros(saved.replay_deadline_micros);
        if now < deadline {
            (self.deadline, self.is_repeated) = (deadline.min(now + MAX_LIFETIME), true);
        }
    }

    /// Takes the time from the first SYN to the SYN-ACK.
    pub fn record_handshake(&mut self, duration: Duration) {
        self.handshake_millis = duration.min(MAX_HANDSHAKE_DURATION).as_millis() as u16;
    }

    /// Takes a router's report that it has dropped the copy.
    pub fn handle_drop(&mut self) {
        self.deadline = Instant::ZERO;
    }

    /// Returns true once, when a withheld last ACK is due.
    pub fn take_due_last_ack(&mut self, now: Instant) -> bool {
        self.find_replay_deadline(now).is_none() && std::mem::take(&mut self.is_last_ack_withheld)
    }
}

/// The lifetime of a copy after a long wait.
fn get_max_lifetime(user_timeout: Duration) -> Duration {
    (user_timeout / MIN_COPY_COUNT).min(MAX_LIFETIME)
}

/// Whether a server could take the payload of `flow` at `sequence` for the first bytes of a connection.
#[inline]
fn is_first_sequence(flow: &Flow, sequence: SequenceNumber) -> bool {
    flow.is_opener && sequence - (SequenceNumber(flow.flow_key) + 1) <= MAX_COOKIE_OFFSET
}

/// Whether the payload at the transport's `sequence` may have been sent before.
fn is_repetition(plain: &PlainFlow, sequence: SequenceNumber) -> bool {
    (sequence + plain.get_sequence_offset()).is_before(plain.window.get_send_limit())
}

/// The deadline of an earlier copy of the payload at `sequence`, if a gateway may still deliver that copy.
#[inline]
pub(crate) fn find_copy_deadline(
    now: Instant,
    (flow, plain): (&Flow, &PlainFlow),
    sequence: SequenceNumber,
) -> Option<Instant> {
    let deadline = plain.first_bytes.deadline;
    (now < deadline && is_first_sequence(flow, sequence) && is_repetition(plain, sequence))
        .then_some(deadline)
}

/// Returns the deadline on the cluster time for the payload at `sequence`, if it needs one. That is the time
/// of the next resend, but early enough for P4 after a move, and late enough for the copy to reach `target`.
#[inline]
pub(crate) fn start_expiring_copy(
    now: Instant,
    (flow, plain): (&Flow, &mut PlainFlow),
    (registration, target): (&Registration, Target),
    (sequence, user_timeout): (SequenceNumber, Duration),
) -> Option<u64> {
    if !is_first_sequence(flow, sequence) {
        return None;
    }
    let timer = &flow.resend_timer;
    // Routers or a relay may pass the copy to any gateway.
    let lifetime = match registration.has_gateway_without_cluster_time() {
        true => MAX_QUEUE_TIME,
        false => (timer.get_deadline() - now).min(MAX_EARLY_SILENCE),
    };
    let queue_time = ((now - timer.wait_start) / WAIT_DIVISOR).min(get_max_lifetime(user_timeout));
    // This host's cluster time lags by the delay from the gateway, and the copy takes the delay to it.
    let gateway_round_trip = registration.estimate_round_trip(target.address);
    // A server that aborts would read a copy that was sent before its RST could arrive.
    let server_round_trip = Duration::from_millis(plain.first_bytes.handshake_millis.into());
    let min_lifetime = gateway_round_trip.max(server_round_trip) + MIN_RESEND_INTERVAL;
    let deadline = now + lifetime.max(min_lifetime).max(queue_time);
    plain.first_bytes.is_repeated |= is_repetition(plain, sequence);
    plain.first_bytes.has_restored_copy |= now < plain.first_bytes.restored_deadline;
    plain.first_bytes.deadline = deadline.max(plain.first_bytes.deadline);
    Some(registration.get_cluster_time_millis(deadline))
}

/// Returns whether the segment with `header`, in the peer's numbering, must not be sent because it would end the
/// server's connection too early. The agent sends it at [`FirstBytes::find_replay_deadline`].
#[inline]
pub(crate) fn try_withhold_ending(
    now: Instant,
    (flow, plain): (&Flow, &mut PlainFlow),
    header: &SegmentHeader,
) -> bool {
    if plain.first_bytes.find_replay_deadline(now).is_none() {
        return false;
    }
    // A server that has closed first keeps its state in TIME-WAIT.
    let is_last_ack = flow.sequences.is_last_ack_sender()
        && flow.sequences.has_received_fin()
        && !header.flags.intersects(TcpFlags::FIN | TcpFlags::RST)
        && header.acknowledgment == plain.window.get_receive_next();
    plain.first_bytes.is_last_ack_withheld |= is_last_ack;
    let is_reset = header.flags.contains(TcpFlags::RST);
    plain.first_bytes.is_reset_withheld |= is_reset;
    is_last_ack || is_reset
}
