//! Copies handshakes to a ring of their worker, past the kernel's IP and UDP layers.

use aya_ebpf::btf_maps::{ArrayOfMaps, RingBuf};
use aya_ebpf::macros::btf_map;
use pumice_wire::{ACCEPT_FRAME_TYPE, DatagramHeader, HEADER_LENGTH, OPEN_FRAME_TYPE};

use super::maps::get_parameters;
use super::underlay::Underlay;
use crate::{HANDSHAKE_RING_BYTES, Handshake};

#[btf_map]
static HANDSHAKE_RINGS: ArrayOfMaps<RingBuf<Handshake, HANDSHAKE_RING_BYTES>, 1> =
    ArrayOfMaps::new();

/// `None` if the datagram is no handshake, is too long or finds the ring full.
#[inline(always)]
pub(super) fn queue_handshake<const IS_IPV4: bool>(underlay: &mut Underlay<IS_IPV4>) -> Option<()> {
    let parameters = get_parameters();
    let (header, frames) = underlay
        .get_payload(HEADER_LENGTH + 1)?
        .split_first_chunk()?;
    if parameters.queues_handshakes == 0
        || !matches!(*frames.first()?, OPEN_FRAME_TYPE | ACCEPT_FRAME_TYPE)
    {
        return None;
    }
    let lane = DatagramHeader::from_bytes(*header).ok()?.lane;
    let ring = HANDSHAKE_RINGS.get(u32::from(lane).checked_rem(parameters.worker_count)?)?;
    let mut entry = ring.reserve_bytes(size_of::<Handshake>(), 0)?;
    // SAFETY: the entry has that size, is aligned to 8, and any bits are a valid `Handshake`.
    let handshake = unsafe { &mut *entry.as_mut_ptr().cast::<Handshake>() };
    let Some(length) = underlay.copy_payload(&mut handshake.bytes) else {
        entry.discard(0);
        return None;
    };
    let source = underlay.read_source();
    (handshake.ip, handshake.port, handshake.length) = (source.ip, source.port, length);
    entry.submit(0);
    Some(())
}
