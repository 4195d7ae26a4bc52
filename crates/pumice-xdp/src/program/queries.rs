//! Parks a packet that has no entry, and turns its frame into the query to its holder.

use core::sync::atomic::Ordering::Relaxed;

use aya_ebpf::programs::XdpContext;
use pumice_wire::checksum::sum_bytes;
use pumice_wire::codec::Field;
use pumice_wire::{
    DatagramFlags, EndpointId, Incarnation, QUERY_FRAME_TYPE, Signer, TRAILER_LENGTH,
};

use super::maps::{self, get_parameters};
use super::prefetch::prefetch_frame;
use super::underlay::{Underlay, copy_frame_bytes};
use super::{Dispatch, PACKET_OFFSET};
use crate::{Headers, Phase, RecoveryTable, RingHeader, UnderlayAddress};

/// The unanswered queries of one lane to one holder. Further misses queue at the worker.
const MAX_QUERY_COUNT: u64 = 128;

pub(super) struct Query {
    /// The key of the slot, with which the query's body starts.
    pub id: u64,
    pub now_nanos: u64,
    pub holder_id: EndpointId,
    pub lane: u8,
    pub table: &'static RecoveryTable,
    /// With this many parked packets of the holder in `table`, further misses go to the worker.
    pub max_count: u64,
}

/// Handles the miss that `dispatch` describes. If it returns `None`, the frame is unchanged.
#[inline(never)]
pub(super) fn query_holder<const IS_IPV4: bool>(
    context: &XdpContext,
    dispatch: &mut Dispatch,
) -> Option<()> {
    // Either the slot or the worker's ring gets a copy of the frame.
    prefetch_frame(context);
    let (session_id, now_nanos) = (dispatch.session_id, dispatch.now_nanos);
    if session_id.attach_check(&get_parameters().session_check_key) != session_id {
        dispatch.is_recoverable = false;
        return None;
    }
    let table = maps::get_recovery_table(dispatch.lane)?;
    if now_nanos >= table.permit_end_nanos.load(Relaxed)
        || table.find_index(session_id.0, Phase::Parked).is_some()
    {
        return None;
    }
    let underlay = Underlay::<IS_IPV4>::load(context)?;
    let (source, is_from_holder) = (underlay.read_source(), !dispatch.peer_id.is_inside());
    let query = Query {
        id: session_id.0,
        now_nanos,
        holder_id: match is_from_holder {
            true => EndpointId(maps::get_endpoint_hint(&source)?),
            false => dispatch.peer_id,
        },
        lane: dispatch.lane,
        table,
        max_count: MAX_QUERY_COUNT,
    };
    let check_source = |holder: &UnderlayAddress| {
        (!is_from_holder || underlay.has_source(holder)).then(|| RingHeader::from(source))
    };
    dispatch.action = park_and_query::<IS_IPV4>(
        context,
        &query,
        check_source,
        (Headers::<IS_IPV4>::LENGTH, underlay.get_payload_length()),
        QUERY_FRAME_TYPE,
        &[],
    )?;
    Some(())
}

/// Parks the `length` bytes of the frame from `offset` on, with the source that `check_source` returns for the
/// holder's address. Then it makes the frame a query of `frame_type`, whose body is the id and the `suffix` of
/// constant length, and returns the action that sends it. If it returns `None`, the frame is unchanged.
#[inline(always)]
pub(super) fn park_and_query<const IS_IPV4: bool>(
    context: &XdpContext,
    query: &Query,
    check_source: impl FnOnce(&UnderlayAddress) -> Option<RingHeader>,
    (offset, length): (usize, usize),
    frame_type: u8,
    suffix: &[u8],
) -> Option<u32> {
    let body_length = size_of::<u64>() + suffix.len();
    let query_length = PACKET_OFFSET + body_length + TRAILER_LENGTH;
    let (holder, holder_index) = maps::find_endpoint(query.holder_id.0)?;
    let destination = UnderlayAddress::from(&holder);
    let source = check_source(&destination).filter(|_| query.now_nanos < holder.lease_end_nanos)?;
    let keys = maps::get_endpoint_keys(holder_index)?;
    let next_hop = maps::find_next_hop(&destination.ip, IS_IPV4)?;
    let mut header = maps::get_datagram_header(query.lane)?;
    header.flags |= DatagramFlags::AUTHENTICATED;

    let table = query.table;
    let query_count = Some(table.get_query_count(query.holder_id.0))
        .filter(|count| count.load(Relaxed) < query.max_count)?;
    let mut lock = table.lock_slot(query.id, Phase::Vacant)?;
    let parked = lock.get_datagram();
    (parked.source, parked.holder_id, parked.length) = (source, query.holder_id.0, length as u32);
    let Some(mut underlay) = copy_frame_bytes(context, offset, length, &mut parked.bytes)
        .and_then(|_| Underlay::<IS_IPV4>::resize_payload(context, query_length))
    else {
        lock.unlock(Phase::Vacant);
        return None;
    };
    lock.slot.time_nanos.store(query.now_nanos, Relaxed);
    query_count.fetch_add(1, Relaxed);
    lock.unlock(Phase::Parked);

    let datagram = &mut underlay.get_payload(query_length)?[..query_length];
    let output = &mut &mut *datagram;
    (
        header.to_bytes(),
        ((frame_type, body_length as u16), query.id),
    )
        .write(output);
    output[..suffix.len()].copy_from_slice(suffix);
    let signer = Signer {
        endpoint_id: query.holder_id,
        incarnation: Incarnation(holder.incarnation),
        key: keys.gateway_key,
    };
    signer.write_trailer(datagram);
    // With whole words, the compiler leaves no loop that the verifier cannot bound.
    let (words, rest) = datagram.split_at(query_length / 4 * 4);
    let last_word: [u8; 4] = core::array::from_fn(|index| rest.get(index).copied().unwrap_or(0));
    let payload_sum = sum_bytes(words) + sum_bytes(&last_word);
    Some(underlay.send_frame(next_hop, &destination, payload_sum))
}
