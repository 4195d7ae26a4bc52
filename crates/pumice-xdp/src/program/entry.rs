//! The program that stays on an interface between processes, and the check of a frame's receiver.

use aya_ebpf::bindings::xdp_action;
use aya_ebpf::macros::{map, xdp};
use aya_ebpf::maps::{Array, ProgramArray};
use aya_ebpf::programs::XdpContext;

use super::plain::get_bytes;
use crate::headers::ETHERNET_HEADER_LENGTH;
use crate::{MAC_SLOT_COUNT, ProgramSlot, pack_mac_address};

/// The kernel empties it when the process ends, and so frees the forwarding programs and their maps.
#[map]
static FORWARDER: ProgramArray = ProgramArray::with_max_entries(ProgramSlot::ALL.len() as u32, 0);
/// The result of [`pack_mac_address`] by interface index, or 0 where the program must pass everything.
#[map]
static MAC_ADDRESSES: Array<u64> = Array::with_max_entries(MAC_SLOT_COUNT, 0);

/// Runs the forwarding program of the living process, if there is one.
#[xdp(frags)]
pub fn pumice_entry(context: XdpContext) -> u32 {
    call_program(&context, ProgramSlot::Forwarder);
    xdp_action::XDP_PASS
}

/// Continues in the program at `slot`. It returns only if there is none.
#[inline(always)]
pub(super) fn call_program(context: &XdpContext, slot: ProgramSlot) {
    // SAFETY: no caller has a value that needs a drop.
    unsafe { FORWARDER.tail_call(context, slot as u32) };
}

/// Whether the frame is for the interface's own MAC address. A switch floods other hosts' frames, and a
/// promiscuous interface receives them.
#[inline(always)]
pub(super) fn is_for_this_host(context: &XdpContext) -> bool {
    let expected = MAC_ADDRESSES.get(context.ingress_ifindex() as u32 % MAC_SLOT_COUNT);
    let actual = get_bytes(context, 0, ETHERNET_HEADER_LENGTH)
        .and_then(|header| Some(pack_mac_address(*header.first_chunk()?)));
    matches!((expected, actual), (Some(&expected), Some(actual)) if expected == actual)
}
