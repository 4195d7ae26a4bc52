//! Opens a backup, and turns its frame into the packet that waited for it or that follows it.

use core::num::NonZeroUsize;
use core::sync::atomic::Ordering::Relaxed;

use aya_ebpf::programs::XdpContext;
use pumice_wire::codec::Field;
use pumice_wire::{
    AddressCounter, BACKUP_FRAME_TYPE, BACKUP_OVERHEAD, BACKUP_VERSION, DatagramFlags,
    DatagramHeader, EndpointId, FRAME_HEADER_LENGTH, HEADER_LENGTH, KeyId, PACKET_FRAME_TYPE,
    SEAL_OVERHEAD, SessionId, TRAILER_LENGTH,
};

use super::forwarding::find_address;
use super::maps;
use super::record::{get_record_length, read_record};
use super::underlay::Underlay;
use super::{Dispatch, PACKET_OFFSET, erase_bounds, get_worker_lane, hide_value};
use crate::recovery::MAX_PARKED_LENGTH;
use crate::{FlowContainer, Outcome, Phase, RecoverySlot, RingHeader, Slot, SlotLock};

/// The offset of the backup in a datagram that starts with one, after its length byte.
const BACKUP_OFFSET: usize = PACKET_OFFSET + 1;
const MIN_DATAGRAM_LENGTH: usize = BACKUP_OFFSET + BACKUP_OVERHEAD + TRAILER_LENGTH;
const MAX_DATAGRAM_LENGTH: usize = 768;
const MAX_TRAILER_OFFSET: usize = MAX_DATAGRAM_LENGTH - TRAILER_LENGTH;
const CHECKSUM_LENGTH: usize = 4;

pub(super) type Datagram = [u8; MAX_DATAGRAM_LENGTH];
type Envelope = ((u8, KeyId), (SessionId, AddressCounter));

/// Handles a datagram of one `Backup`, or of one `Backup` and one `Packet`. Afterwards the frame is
/// a datagram of one packet, or unchanged if the result is `None`.
#[inline(always)]
pub(super) fn handle_backup<const IS_IPV4: bool>(
    context: &XdpContext,
    dispatch: &mut Dispatch,
) -> Option<()> {
    let frames_end = copy_datagram::<IS_IPV4>(context, dispatch)?.get();
    let datagram: &mut Datagram = maps::get_record_buffer()?.datagram.first_chunk_mut()?;
    if frames_end == get_backup_end(datagram) {
        return handle_answer::<IS_IPV4>(context, dispatch, datagram);
    }
    cache_attachment::<IS_IPV4>(context, dispatch, datagram, frames_end)?;
    strip_attachment::<IS_IPV4>(context, frames_end)
}

/// Copies such a datagram to the record buffer, and returns the offset at which its frames end.
#[inline(never)]
fn copy_datagram<const IS_IPV4: bool>(
    context: &XdpContext,
    dispatch: &mut Dispatch,
) -> Option<NonZeroUsize> {
    let mut underlay = Underlay::<IS_IPV4>::load(context)?;
    let mut input: &[u8] = underlay.get_payload(MIN_DATAGRAM_LENGTH)?;
    let header = DatagramHeader::from_bytes(Field::read(&mut input).ok()?).ok()?;
    let ((frame_type, body_length), backup_length) = <((u8, u16), u8)>::read(&mut input).ok()?;
    if frame_type != BACKUP_FRAME_TYPE || body_length != 1 + u16::from(backup_length) {
        return None;
    }
    let (_, (session_id, _)) = Envelope::read(&mut input).ok()?;
    (dispatch.session_id, dispatch.lane) = (session_id, get_worker_lane(header.lane));
    let buffer = maps::get_record_buffer()?;
    buffer.header = RingHeader::from(underlay.read_source());
    let datagram: &mut Datagram = buffer.datagram.first_chunk_mut()?;
    let mut frames_end = underlay.copy_payload(datagram)?;
    if is_authenticated(datagram) {
        frames_end = frames_end.checked_sub(TRAILER_LENGTH)?;
    }
    let backup_end = get_backup_end(datagram);
    if frames_end == backup_end {
        return NonZeroUsize::new(erase_bounds(frames_end));
    }
    let (frame_type, body_length) = <(u8, u16)>::read(&mut &datagram[backup_end..]).ok()?;
    if frame_type != PACKET_FRAME_TYPE
        || backup_end + FRAME_HEADER_LENGTH + usize::from(body_length) != frames_end
    {
        return None;
    }
    NonZeroUsize::new(erase_bounds(frames_end))
}

#[inline(never)]
fn strip_attachment<const IS_IPV4: bool>(context: &XdpContext, frames_end: usize) -> Option<()> {
    let buffer = maps::get_record_buffer()?;
    let datagram: &Datagram = buffer.datagram.first_chunk()?;
    let start = get_backup_end(datagram) - HEADER_LENGTH;
    let mut header = DatagramHeader::from_bytes(*datagram.first_chunk()?).ok()?;
    header.flags.remove(DatagramFlags::AUTHENTICATED);
    let rest: &mut [u8; MAX_PARKED_LENGTH] = buffer.datagram[start..].first_chunk_mut()?;
    *rest.first_chunk_mut()? = header.to_bytes();
    Underlay::<IS_IPV4>::replace_datagram(
        context,
        &buffer.header,
        rest,
        frames_end.wrapping_sub(start),
    )
}

#[inline(never)]
fn handle_answer<const IS_IPV4: bool>(
    context: &XdpContext,
    dispatch: &mut Dispatch,
    datagram: &mut Datagram,
) -> Option<()> {
    let mut lock =
        maps::get_recovery_table(dispatch.lane)?.lock_slot(dispatch.session_id.0, Phase::Parked)?;
    let (slot, parked) = (lock.slot, lock.get_datagram());
    if authenticate(datagram, get_backup_end(datagram), dispatch).is_none()
        || open_backup::<IS_IPV4>(context, datagram, dispatch, slot).is_none()
        || Underlay::<IS_IPV4>::replace_datagram(
            context,
            &parked.source,
            &parked.bytes,
            parked.length as usize,
        )
        .is_none()
    {
        lock.unlock(Phase::Parked);
        return None;
    }
    if let Some(table) = maps::get_recovery_table(dispatch.lane) {
        (table.get_query_count(parked.holder_id)).fetch_add(u64::MAX, Relaxed);
    }
    let latency_nanos = (dispatch.now_nanos).saturating_sub(slot.time_nanos.load(Relaxed));
    finish_recovery(dispatch, lock, latency_nanos);
    Some(())
}

#[inline(never)]
fn cache_attachment<const IS_IPV4: bool>(
    context: &XdpContext,
    dispatch: &mut Dispatch,
    datagram: &mut Datagram,
    frames_end: usize,
) -> Option<()> {
    let (table, session_id) = (
        maps::get_recovery_table(dispatch.lane)?,
        dispatch.session_id.0,
    );
    if has_entry::<IS_IPV4>(dispatch, datagram[PACKET_OFFSET])
        || table.find_index(session_id, Phase::Recovered).is_some()
    {
        return Some(());
    }
    if dispatch.now_nanos >= table.permit_end_nanos.load(Relaxed) {
        return None;
    }
    let lock = table.lock_slot(session_id, Phase::Vacant)?;
    if authenticate(datagram, frames_end, dispatch).is_none()
        || open_backup::<IS_IPV4>(context, datagram, dispatch, lock.slot).is_none()
    {
        lock.unlock(Phase::Vacant);
        return None;
    }
    finish_recovery(dispatch, lock, 0);
    Some(())
}

#[inline(always)]
fn finish_recovery(dispatch: &mut Dispatch, lock: SlotLock<'_>, latency_nanos: u64) {
    dispatch.is_recovered = true;
    lock.slot.time_nanos.store(latency_nanos, Relaxed);
    lock.unlock(Phase::Recovered);
    maps::count_outcome(Outcome::Recovered);
}

#[inline(always)]
fn get_backup_end(datagram: &Datagram) -> usize {
    BACKUP_OFFSET + usize::from(datagram[PACKET_OFFSET])
}

#[inline(always)]
fn is_authenticated([_, flags, ..]: &Datagram) -> bool {
    DatagramFlags::from_bits_retain(*flags).contains(DatagramFlags::AUTHENTICATED)
}

/// Verifies the trailer at `trailer_offset` of the record buffer's `datagram`, if there is one, and stores the sender
/// as `dispatch.peer_id`.
#[inline(always)]
pub(super) fn authenticate(
    datagram: &Datagram,
    trailer_offset: usize,
    dispatch: &mut Dispatch,
) -> Option<()> {
    dispatch.peer_id = EndpointId::OUTSIDE;
    if !is_authenticated(datagram) {
        return Some(());
    }
    dispatch.peer_id = EndpointId(verify_trailer(trailer_offset as u32));
    dispatch.peer_id.is_inside().then_some(())
}

/// The endpoint that has signed the record buffer's datagram with the trailer at `trailer_offset`, or 0.
///
/// The function is exported, so the verifier checks its loop once, and not for each state of each caller.
#[inline(never)]
#[unsafe(no_mangle)]
pub extern "C" fn verify_trailer(trailer_offset: u32) -> u32 {
    let mut signer_id = 0;
    (maps::get_record_buffer().and_then(|buffer| buffer.datagram.first_chunk()))
        .and_then(|datagram| verify_tag(datagram, trailer_offset as usize, &mut signer_id))
        .map_or(0, |()| signer_id)
}

/// The verifier of Linux 6.1 ends SipHash's loop only if its bound stays in a register, so no other value may
/// outlive that loop.
#[inline(never)]
fn verify_tag(datagram: &Datagram, trailer_offset: usize, signer_id: &mut u32) -> Option<()> {
    // The verifier of Linux 6.12 ends SipHash's loop only if the upper bound of the length is a multiple of 8.
    const { assert!(MAX_TRAILER_OFFSET.is_multiple_of(8)) };
    let trailer_offset = hide_value(trailer_offset);
    if trailer_offset > MAX_TRAILER_OFFSET {
        return None;
    }
    let (message, tag) = datagram[..trailer_offset + TRAILER_LENGTH].split_last_chunk()?;
    let (endpoint_id, incarnation) = <(u32, u32)>::read(&mut &message[trailer_offset..]).ok()?;
    let (endpoint, index) = maps::find_endpoint(endpoint_id)?;
    let key = &maps::get_endpoint_keys(index)?.endpoint_key;
    *signer_id = endpoint_id;
    (endpoint.incarnation == incarnation && key.verify_tag(message, tag)).then_some(())
}

const fn get_backup_length(is_inner_ipv4: bool, is_outside_ipv4: Option<bool>) -> usize {
    BACKUP_OVERHEAD + get_record_length(is_inner_ipv4, is_outside_ipv4) + SEAL_OVERHEAD
}

/// Whether the session of `dispatch` has an entry in the table that a backup of `backup_length` is for.
#[inline(never)]
fn has_entry<const IS_IPV4: bool>(dispatch: &Dispatch, backup_length: u8) -> bool {
    let (lane, session_id) = (dispatch.lane, dispatch.session_id.0);
    match IS_IPV4 && usize::from(backup_length) <= get_backup_length(true, None) {
        true => maps::get_ipv4_table().find_slot(lane, session_id).is_some(),
        false => maps::get_wide_table().find_slot(lane, session_id).is_some(),
    }
}

/// Selects the code for the kind of flow that the backup's length implies.
#[inline(always)]
fn open_backup<const IS_IPV4: bool>(
    context: &XdpContext,
    datagram: &mut Datagram,
    dispatch: &Dispatch,
    slot: &RecoverySlot,
) -> Option<()> {
    let length = usize::from(datagram[PACKET_OFFSET]);
    let has_version = |is_inner_ipv4| {
        length == get_backup_length(is_inner_ipv4, Some(IS_IPV4))
            || length == get_backup_length(is_inner_ipv4, None)
    };
    if has_version(true) && decrypt_backup() != 0 {
        store_entry::<IS_IPV4, true>(context, datagram, dispatch, slot)
    } else if has_version(false) && decrypt_backup() != 0 {
        store_entry::<IS_IPV4, false>(context, datagram, dispatch, slot)
    } else {
        None
    }
}

/// Returns 1 if [`decrypt_record`] succeeds for the record buffer's datagram. Like [`verify_trailer`], it is exported.
#[inline(never)]
#[unsafe(no_mangle)]
pub extern "C" fn decrypt_backup() -> u32 {
    let Some(datagram) = maps::get_record_buffer().and_then(|own| own.datagram.first_chunk_mut())
    else {
        return 0;
    };
    const LENGTHS: [usize; 6] = [
        get_backup_length(true, Some(true)),
        get_backup_length(true, Some(false)),
        get_backup_length(true, None),
        get_backup_length(false, Some(true)),
        get_backup_length(false, Some(false)),
        get_backup_length(false, None),
    ];
    let result = match get_backup_end(datagram) - BACKUP_OFFSET {
        length if length == LENGTHS[0] => decrypt_record::<{ LENGTHS[0] }>(datagram),
        length if length == LENGTHS[1] => decrypt_record::<{ LENGTHS[1] }>(datagram),
        length if length == LENGTHS[2] => decrypt_record::<{ LENGTHS[2] }>(datagram),
        length if length == LENGTHS[3] => decrypt_record::<{ LENGTHS[3] }>(datagram),
        length if length == LENGTHS[4] => decrypt_record::<{ LENGTHS[4] }>(datagram),
        length if length == LENGTHS[5] => decrypt_record::<{ LENGTHS[5] }>(datagram),
        _ => None,
    };
    result.is_some().into()
}

/// Verifies the seal, and leaves the record's plaintext in `datagram`. The tag covers all that the CRC does.
#[inline(never)]
fn decrypt_record<const LENGTH: usize>(datagram: &mut Datagram) -> Option<()> {
    let body = &mut datagram[BACKUP_OFFSET..][..LENGTH - CHECKSUM_LENGTH];
    let ((BACKUP_VERSION, key_id), _) = Envelope::read(&mut &*body).ok()? else {
        return None;
    };
    maps::find_sealing_key(key_id, *body.last_chunk()?)?
        .open_backup(body)
        .ok()
        .map(drop)
}

/// Writes the entry of the decrypted record to `slot`, if the datagram's sender is one of its ends.
#[inline(never)]
fn store_entry<const IS_IPV4: bool, const IS_INNER_IPV4: bool>(
    context: &XdpContext,
    datagram: &Datagram,
    dispatch: &Dispatch,
    slot: &RecoverySlot,
) -> Option<()> {
    let underlay = Underlay::<IS_IPV4>::load(context)?;
    match IS_IPV4 && IS_INNER_IPV4 {
        true => store_value(
            &underlay,
            datagram,
            IS_INNER_IPV4,
            dispatch,
            &slot.ipv4_entry,
        ),
        false => store_value(
            &underlay,
            datagram,
            IS_INNER_IPV4,
            dispatch,
            &slot.wide_entry,
        ),
    }
}

#[inline(always)]
fn store_value<const IS_IPV4: bool, const N: usize, V: FlowContainer<N>>(
    underlay: &Underlay<IS_IPV4>,
    datagram: &Datagram,
    is_inner_ipv4: bool,
    dispatch: &Dispatch,
    entry: &Slot<V>,
) -> Option<()> {
    let mut input = &datagram[BACKUP_OFFSET..];
    let (_, (session_id, address_counter)) = Envelope::read(&mut input).ok()?;
    let value: V = read_record(input, address_counter, is_inner_ipv4, IS_IPV4).ok()?;
    let is_sender = |index| {
        value.get_flow().get_endpoint_id(index) == dispatch.peer_id
            && find_address(&value, index, dispatch.now_nanos)
                .is_ok_and(|address| underlay.has_source(&address))
    };
    (is_sender(0) || is_sender(1)).then(|| entry.write(session_id.0, &value))
}
