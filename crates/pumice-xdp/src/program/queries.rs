//! Parks a packet that has no entry, and turns its frame into the query to its holder.

use core::sync::atomic::Ordering::Relaxed;

use aya_ebpf::programs::XdpContext;
use pumice_wire::checksum::sum_bytes;
use pumice_wire::codec::Field;
use pumice_wire::{
    DatagramFlags, EndpointId, Incarnation, QUERY_FRAME_TYPE, SessionId, Signer, TRAILER_LENGTH,
};

use super::maps::{self, get_parameters};
use super::underlay::Underlay;
use super::{Dispatch, PACKET_OFFSET};
use crate::{Phase, RingHeader, UnderlayAddress};

const QUERY_LENGTH: usize = PACKET_OFFSET + size_of::<SessionId>() + TRAILER_LENGTH;
/// The unanswered queries of one lane to one holder. Further misses queue at the worker.
const MAX_QUERY_COUNT: u64 = 128;

/// Handles the miss that `dispatch` describes. If it returns `None`, the frame is unchanged.
#[inline(never)]
pub(super) fn query_holder<const IS_IPV4: bool>(
    context: &XdpContext,
    dispatch: &mut Dispatch,
) -> Option<()> {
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
    let source = underlay.read_source();
    let holder_id = match dispatch.peer_id {
        EndpointId::OUTSIDE => maps::get_endpoint_hint(&source)?,
        peer_id => peer_id.0,
    };
    let (holder, holder_index) = maps::find_endpoint(holder_id)?;
    let destination = UnderlayAddress::from(&holder);
    if now_nanos >= holder.lease_end_nanos
        || !dispatch.peer_id.is_inside() && !underlay.has_source(&destination)
    {
        return None;
    }
    let keys = maps::get_endpoint_keys(holder_index)?;
    let next_hop = maps::find_next_hop(&destination.ip)?;
    let mut header = maps::get_datagram_header(dispatch.lane)?;
    header.flags |= DatagramFlags::AUTHENTICATED;

    let mut lock = table.lock_slot(session_id.0, Phase::Vacant)?;
    let query_count = table.get_query_count(holder_id);
    let parked = lock.get_datagram();
    let length = (underlay.copy_payload(&mut parked.bytes))
        .filter(|_| query_count.load(Relaxed) < MAX_QUERY_COUNT);
    let Some((length, mut underlay)) =
        length.and_then(|length| Some((length, underlay.resize_payload(QUERY_LENGTH)?)))
    else {
        lock.unlock(Phase::Vacant);
        return None;
    };
    (parked.source, parked.holder_id, parked.length) =
        (RingHeader::from(source), holder_id, length as u32);
    lock.slot.time_nanos.store(now_nanos, Relaxed);
    query_count.fetch_add(1, Relaxed);
    lock.unlock(Phase::Parked);

    let query: &mut [u8; QUERY_LENGTH] = underlay.get_payload(QUERY_LENGTH)?.first_chunk_mut()?;
    let frame = (
        (QUERY_FRAME_TYPE, size_of::<SessionId>() as u16),
        session_id,
    );
    (header.to_bytes(), frame).write(&mut query.as_mut_slice());
    let signer = Signer {
        endpoint_id: EndpointId(holder_id),
        incarnation: Incarnation(holder.incarnation),
        key: keys.gateway_key,
    };
    signer.write_trailer(query);
    let [words @ .., a, b, c] = query;
    let payload_sum = sum_bytes(words) + sum_bytes(&[*a, *b, *c, 0]);
    dispatch.action = underlay.send_frame(next_hop, &destination, payload_sum);
    Some(())
}
