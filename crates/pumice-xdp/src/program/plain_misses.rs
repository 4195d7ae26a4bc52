//! Finds the holder of a plain peer's segment that no entry covers.
//!
//! A bare ACK may go straight to the best candidate. Any other segment is parked, and its frame becomes the
//! query. The claim's frame then becomes the segment again. So does a denial's while another zone remains to be asked.
//! Any other answer, or none, leaves the segment to the worker.

use core::sync::atomic::Ordering::Relaxed;

use aya_ebpf::programs::XdpContext;
use pumice_wire::codec::Field;
use pumice_wire::{
    CandidateClass, CandidateList, DatagramFlags, DatagramHeader, EndpointId, HOLDER_BUCKET_LENGTH,
    MAX_CANDIDATE_COUNT, OFFLOADED_LOOKUP_BIT, PLAIN_ANSWER_FRAME_TYPE, PLAIN_QUERY_FRAME_TYPE,
    SegmentSummary, TRAILER_LENGTH, TcpFlags, ZONE_CYCLE_LENGTH, ZoneCursor, allows_guess,
    compute_draw, mix_bits,
};

use super::backups::{self, Datagram};
use super::maps;
use super::plain::{self, Segment};
use super::queries::{self, Query};
use super::underlay::{self, Underlay};
use super::{
    Dispatch, PACKET_OFFSET, bound_index, erase_bounds, get_worker_lane, hide_value, prefetch,
};
use crate::headers::ETHERNET_HEADER_LENGTH;
use crate::{Outcome, Phase, RingHeader};

/// The body of a `PlainAnswer` with `SegmentClaim::Denied` or `Held`: the lookup's id, and the byte 0 or 1.
const CLAIM_LENGTH: usize = size_of::<u64>() + 1;
/// A segment that a pause has held for longer is left to the worker, which knows when to drop it.
const MAX_PARKED_NANOS: u64 = 1_000_000_000;
/// A later denial is left to the worker. Each query restarts the segment's age, so all of them add at most 300 ms to it.
const MAX_DENIAL_NANOS: u64 = 100_000_000;
/// The unanswered queries to one candidate in each of a lane's tables.
const MAX_QUERY_COUNT: u64 = 256;
/// A lookup's id has the index of its flow's bucket from this bit on, so that a claim can prefetch it.
const BUCKET_INDEX_SHIFT: u32 = 40;
/// The encoding of a `SegmentSummary` with an acknowledgment.
const IPV4_SUMMARY_LENGTH: usize = 2 * (5 + 2) + 4 + 5;
const IPV6_SUMMARY_LENGTH: usize = 2 * (17 + 2) + 4 + 5;

/// Handles the miss of a peer's frame. If `has_owner`, `segment` names the owner of a server's destination port.
/// After [`Outcome::Guessed`], it names the receiver. Only [`Outcome::Queried`] changes the frame.
#[inline(always)]
pub(super) fn handle_miss<const IS_IPV4: bool>(
    context: &XdpContext,
    segment: &mut Segment,
    has_owner: bool,
) -> Option<Outcome> {
    let table = maps::get_plain_recovery_table(segment.get_lane(), 0)?;
    if segment.now_nanos >= table.permit_end_nanos.load(Relaxed)
        || segment.flags & (TcpFlags::ACK | TcpFlags::RST) != TcpFlags::ACK
    {
        return None;
    }
    if !has_owner {
        let mut class = CandidateClass::from_bits(table.class_bits.load(Relaxed));
        if segment.zone_cursor.is_later() {
            let index = bound_index::<ZONE_CYCLE_LENGTH>(segment.zone_cursor.get_index());
            class.zone = maps::get_plain_table()?.zones.get_zone(index);
        } else {
            segment.zone_cursor = ZoneCursor(table.zone_cursor.load(Relaxed) as u8);
        }
        select_candidate(context, segment, class.to_bits())?;
        plain::authorize_holder(segment)?;
        if admit_guess(context, segment) {
            return Some(Outcome::Guessed);
        }
    }
    match segment.destination.is_ipv4 != 0 {
        true => query_candidate::<IS_IPV4, true, IPV4_SUMMARY_LENGTH>(context, segment)?,
        false => query_candidate::<IS_IPV4, false, IPV6_SUMMARY_LENGTH>(context, segment)?,
    }
    Some(Outcome::Queried)
}

/// Names in `segment` the best candidate for a client's frame, in the class with `class_bits`.
#[inline(always)]
fn select_candidate(context: &XdpContext, segment: &mut Segment, class_bits: u64) -> Option<()> {
    let CandidateList {
        start,
        length,
        has_source_affinity,
    } = maps::get_plain_table()?.find_candidate_list(&segment.address_key, class_bits)?;
    // Source affinity ignores zones.
    segment.zone_cursor.0 *= u8::from(!has_source_affinity);
    let flow_hash = match segment.destination.is_ipv4 != 0 {
        true => hash_flow::<true>(context, has_source_affinity),
        false => hash_flow::<false>(context, has_source_affinity),
    };
    let candidate_id = find_best_candidate(flow_hash, start.into(), length.into());
    segment.set_holder(EndpointId(candidate_id));
    Some(())
}

/// The hash by which the flow of the peer's frame was placed.
#[inline(never)]
fn hash_flow<const IS_INNER_IPV4: bool>(context: &XdpContext, has_source_affinity: bool) -> u64 {
    plain::get_packet::<IS_INNER_IPV4>(context, ETHERNET_HEADER_LENGTH).map_or(0, |packet| {
        super::tunnel::compute_placement_hash(&packet.tuple, has_source_affinity)
    })
}

/// The candidate with the lowest score among those whose draw is within their threshold, or 0.
///
/// The function is exported, so the verifier checks it once. It would otherwise unroll the loop for each state
/// of the caller.
#[inline(never)]
#[unsafe(no_mangle)]
pub extern "C" fn find_best_candidate(flow_hash: u64, start: u32, length: u32) -> u32 {
    const EXCLUDED_BIT: u64 = 1 << 62;
    let Some(table) = maps::get_plain_table() else {
        return 0;
    };
    let start = start as u16;
    // The loop has no branch but its exit, since the verifier would follow every combination of them.
    let get_sign_mask = |value: u64| (hide_value(value as usize) as i64 >> 63) as u64;
    let (length, mut best) = (erase_bounds(length as usize), EXCLUDED_BIT);
    for offset in 0..MAX_CANDIDATE_COUNT {
        if hide_value(offset) >= hide_value(length) {
            break;
        }
        let candidate = table.get_candidate(start, offset);
        let draw = compute_draw(flow_hash, candidate.get_endpoint_id());
        // Linux 6.12 and 6.18 follow both values of a sign mask that meets a constant, so this is a shift.
        let margin = u64::from(candidate.get_max_draw()).wrapping_sub(draw.into());
        let excess = hide_value(hide_value(margin as usize) >> 63) as u64;
        let rank = (candidate.compute_score(draw) * MAX_CANDIDATE_COUNT as u64 + offset as u64)
            | (excess * EXCLUDED_BIT);
        let is_lower = hide_value(get_sign_mask(rank.wrapping_sub(best)) as usize) as u64;
        best ^= (best ^ rank) & is_lower;
    }
    match erase_bounds(best as usize) as u64 {
        EXCLUDED_BIT.. => 0,
        best => {
            (table.get_candidate(start, best as usize))
                .get_endpoint_id()
                .0
        }
    }
}

#[inline(never)]
fn admit_guess(context: &XdpContext, segment: &Segment) -> bool {
    let is_allowed = match segment.destination.is_ipv4 != 0 {
        true => plain::get_packet::<true>(context, ETHERNET_HEADER_LENGTH)
            .is_some_and(|packet| allows_guess(&packet)),
        false => plain::get_packet::<false>(context, ETHERNET_HEADER_LENGTH)
            .is_some_and(|packet| allows_guess(&packet)),
    };
    if is_allowed
        && let Some(bucket) = maps::get_holder_bucket(segment.bucket_index)
        && let Some(index) = bucket.select_guess_index(segment.entry, segment.now_nanos)
    {
        let index = bound_index::<HOLDER_BUCKET_LENGTH>(erase_bounds(index));
        bucket.store_guess(index, segment.entry, segment.now_nanos);
        return true;
    }
    false
}

/// The time makes an earlier answer about the same tuple useless. A slot's state has no room for the low bits.
#[inline(always)]
fn compute_lookup_id(segment: &Segment) -> u64 {
    let hash = mix_bits(segment.address_key.hash_tuple() ^ segment.now_nanos);
    let random_bits = (hash << 2) % (1 << BUCKET_INDEX_SHIFT);
    u64::from(segment.bucket_index) << BUCKET_INDEX_SHIFT | random_bits | OFFLOADED_LOOKUP_BIT
}

/// Parks the peer's packet, and turns its frame into the query to the holder in `segment`.
#[inline(never)]
fn query_candidate<const IS_IPV4: bool, const IS_INNER_IPV4: bool, const SUMMARY_LENGTH: usize>(
    context: &XdpContext,
    segment: &mut Segment,
) -> Option<()> {
    let packet = plain::get_packet::<IS_INNER_IPV4>(context, ETHERNET_HEADER_LENGTH)?;
    let summary = SegmentSummary {
        tuple: packet.tuple,
        sequence: packet.get_sequence().0,
        acknowledgment: Some(packet.get_acknowledgment().0),
    };
    let encoding: &mut [u8; SUMMARY_LENGTH] =
        maps::get_record_buffer()?.datagram.first_chunk_mut()?;
    summary.write(&mut encoding.as_mut_slice());
    let id = segment.zone_cursor.insert_into(compute_lookup_id(segment));
    let query = Query {
        id,
        now_nanos: segment.now_nanos,
        holder_id: segment.entry.get_holder_id(),
        lane: segment.get_lane(),
        table: maps::get_plain_recovery_table(segment.get_lane(), id)?,
        max_count: MAX_QUERY_COUNT,
    };
    let parked_range = (ETHERNET_HEADER_LENGTH, segment.length.into());
    segment.action = queries::park_and_query::<IS_IPV4>(
        context,
        &query,
        |_| Some(RingHeader::PLAIN),
        parked_range,
        PLAIN_QUERY_FRAME_TYPE,
        encoding,
    )?;
    Some(())
}

/// Turns a datagram of one claim into the peer's frame that waits for it, and stores the claim's sender as
/// `dispatch.peer_id`. It does the same for a denial after which `dispatch.zone_cursor` is to be asked. If it returns `None`, the frame is unchanged.
#[inline(never)]
pub(super) fn handle_answer<const IS_IPV4: bool>(
    context: &XdpContext,
    dispatch: &mut Dispatch,
) -> Option<()> {
    const TRAILER_OFFSET: usize = PACKET_OFFSET + CLAIM_LENGTH;
    let mut underlay = Underlay::<IS_IPV4>::load(context)?;
    let mut input: &[u8] = underlay.get_payload(TRAILER_OFFSET + TRAILER_LENGTH)?;
    let header = DatagramHeader::from_bytes(Field::read(&mut input).ok()?).ok()?;
    let (frame, (id, claim)) = <((u8, u16), (u64, u8))>::read(&mut input).ok()?;
    if frame != (PLAIN_ANSWER_FRAME_TYPE, CLAIM_LENGTH as u16)
        || claim > 1
        || input.len() != TRAILER_LENGTH
        || !header.flags.contains(DatagramFlags::AUTHENTICATED)
    {
        return None;
    }
    let cursor = ZoneCursor::from_lookup_id(id);
    if claim == 0 {
        dispatch.zone_cursor = cursor.advance()?;
    }
    let table = maps::get_plain_recovery_table(get_worker_lane(header.lane), id)?;
    prefetch::prefetch_bucket((id >> BUCKET_INDEX_SHIFT) as u32);
    prefetch::prefetch_parked_slot(table, id);
    let datagram: &mut Datagram = maps::get_record_buffer()?.datagram.first_chunk_mut()?;
    underlay.copy_payload(datagram)?;
    let mut lock = table.lock_slot(id, Phase::Parked)?;
    let age_nanos = (dispatch.now_nanos).saturating_sub(lock.slot.time_nanos.load(Relaxed));
    let parked = lock.get_datagram();
    let max_age_nanos = match claim {
        0 => MAX_DENIAL_NANOS,
        _ => MAX_PARKED_NANOS,
    };
    if age_nanos > max_age_nanos
        || backups::authenticate(datagram, erase_bounds(TRAILER_OFFSET), dispatch).is_none()
        || dispatch.peer_id.0 != parked.holder_id
        || underlay::replace_with_packet(context, &parked.bytes, parked.length as usize).is_none()
    {
        lock.unlock(Phase::Parked);
        return None;
    }
    (table.get_query_count(parked.holder_id)).fetch_add(u64::MAX, Relaxed);
    lock.unlock(Phase::Vacant);
    if dispatch.zone_cursor.is_later() {
        return Some(());
    }
    if cursor.is_later()
        && let Some(count) =
            (table.later_claims).get(bound_index::<ZONE_CYCLE_LENGTH>(cursor.get_index()))
    {
        count.fetch_add(1, Relaxed);
    }
    table.record_claim(age_nanos / 1000);
    maps::count_outcome(Outcome::Recovered);
    Some(())
}
