//! Keeps at most one copy of an outbound plain flow's first bytes deliverable.
//!
//! A server that uses SYN cookies accepts a late copy as a new connection once it has forgotten the first one,
//! and reads the bytes again. So each copy has a deadline, after which a gateway drops it, and before which the
//! host sends no other.

use std::time::Duration;

use pumice_wire::{Instant, SequenceNumber};

use super::PlainTable;
use crate::cluster::link::Target;
use crate::cluster::registration::Registration;
use crate::failover::{MAX_EARLY_SILENCE, MIN_RESEND_INTERVAL};
use crate::flow::Flow;

/// A gateway discards its queue after a pause of 2 s, and needs some time to read it after a shorter one. That is
/// the only deadline that one of version 0.3 obeys.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(2500);
/// Later copies have no deadline, so that they pass a queue of any length. A gateway discards its queue after a
/// pause of 2 s, so a late one of those takes a second fault.
const MAX_EXPIRING_WAIT: Duration = Duration::from_millis(2500);

/// Whether the content of `flow` from `sequence` on is an opener's first bytes.
#[inline]
fn is_first_sequence(flow: &Flow, sequence: SequenceNumber) -> bool {
    flow.is_opener && sequence == SequenceNumber(flow.flow_key) + 1
}

/// The deadline of an earlier copy of the payload at `sequence`, if a gateway may still deliver that copy.
#[inline]
pub(crate) fn find_copy_deadline(
    now: Instant,
    (flow, table, index): (&Flow, &PlainTable, u32),
    sequence: SequenceNumber,
) -> Option<Instant> {
    let deadline = table.get(index)?.copy_deadline;
    (now < deadline && is_first_sequence(flow, sequence)).then_some(deadline)
}

/// Returns the deadline on the cluster time for the payload at `sequence`, if it needs one. That is the time
/// of the next resend, but early enough for P4 after a move, and late enough for the copy to reach `target`.
#[inline]
pub(crate) fn start_expiring_copy(
    now: Instant,
    (flow, table, index): (&Flow, &mut PlainTable, u32),
    (registration, target): (&Registration, Target),
    sequence: SequenceNumber,
) -> Option<u64> {
    let timer = &flow.resend_timer;
    if !is_first_sequence(flow, sequence) || now - timer.wait_start >= MAX_EXPIRING_WAIT {
        return None;
    }
    // Routers or a relay may pass the copy to any gateway.
    let lifetime = match registration.has_gateway_without_cluster_time() {
        true => MAX_QUEUE_TIME,
        false => (timer.get_deadline() - now).min(MAX_EARLY_SILENCE),
    };
    // This host's cluster time lags by the delay from the gateway, and the copy takes the delay to it.
    let min_lifetime = registration.estimate_round_trip(target.address) + MIN_RESEND_INTERVAL;
    let deadline = now + lifetime.max(min_lifetime);
    let deadline_millis = registration.get_cluster_time_millis(deadline);
    table.get_mut(index)?.copy_deadline = deadline;
    Some(deadline_millis)
}
