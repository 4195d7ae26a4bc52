//! The program. It forwards hits and recovers flows, and passes everything else to a worker.
//!
//! Each step is a function of its own, since the stack frames of one call chain share 512 bytes.

pub(crate) mod atomic;
mod backups;
mod datagrams;
mod entry;
mod forwarding;
mod maps;
mod plain;
mod plain_misses;
mod prefetch;
mod queries;
mod record;
mod refusals;
mod rings;
mod tunnel;
mod underlay;

use aya_ebpf::bindings::xdp_action;
use aya_ebpf::helpers::bpf_ktime_get_ns;
use aya_ebpf::macros::xdp;
use aya_ebpf::programs::XdpContext;
use pumice_wire::{EndpointId, FRAME_HEADER_LENGTH, HEADER_LENGTH, SessionId, ZoneCursor};

use self::maps::get_parameters;
use self::underlay::Underlay;
use crate::{Outcome, ProgramSlot};

/// The offset of the first frame's body in a datagram.
const PACKET_OFFSET: usize = HEADER_LENGTH + FRAME_HEADER_LENGTH;

/// What the steps for one frame pass on. A BPF function can return only one integer.
#[repr(C)]
struct Dispatch {
    now_nanos: u64,
    session_id: SessionId,
    /// The receiver that a packet names, or the authenticated sender of a backup or a claim.
    peer_id: EndpointId,
    /// What the driver does with the frame.
    action: u32,
    /// The lane of the frame's worker.
    lane: u8,
    /// Whether the frame is a packet that has no entry, and that a backup would let pass.
    is_recoverable: bool,
    /// Whether the program has just put the entry of the frame's packet in the recovery table.
    is_recovered: bool,
    /// That of the next query, if a denial has become the peer's frame again.
    zone_cursor: ZoneCursor,
}

/// The forwarding program of a gateway with an IPv4 data address.
#[xdp(frags)]
pub fn pumice_ipv4(context: XdpContext) -> u32 {
    handle_frame::<true>(&context)
}

/// The forwarding program of a gateway with an IPv6 data address.
#[xdp(frags)]
pub fn pumice_ipv6(context: XdpContext) -> u32 {
    handle_frame::<false>(&context)
}

/// A frame of several buffers is passed, since its IP length exceeds the first buffer.
#[inline(always)]
fn handle_frame<const IS_IPV4: bool>(context: &XdpContext) -> u32 {
    if !entry::is_for_this_host(context) {
        return xdp_action::XDP_PASS;
    }
    if Underlay::<IS_IPV4>::parse(context).is_none() {
        let action = plain::handle_peer_frame::<IS_IPV4, false>(context, EndpointId::OUTSIDE, 0);
        if action == xdp_action::XDP_PASS {
            entry::call_program(context, ProgramSlot::InboundUdp);
        }
        return action;
    } else if datagrams::has_forward_frame::<IS_IPV4>(context) {
        entry::call_program(context, ProgramSlot::OutboundUdp);
    }
    let dispatch = &mut Dispatch {
        // SAFETY: the helper has no precondition.
        now_nanos: unsafe { bpf_ktime_get_ns() },
        session_id: SessionId(0),
        peer_id: EndpointId::OUTSIDE,
        action: xdp_action::XDP_PASS,
        lane: 0,
        is_recoverable: false,
        is_recovered: false,
        zone_cursor: ZoneCursor::default(),
    };
    let mut outcome = forwarding::forward_frame::<IS_IPV4>(context, dispatch);
    if dispatch.is_recoverable && queries::query_holder::<IS_IPV4>(context, dispatch).is_some() {
        outcome = Outcome::Queried;
    }
    if outcome == Outcome::NotOnePacket
        && refusals::refuse_syn::<IS_IPV4>(context, dispatch).is_some()
    {
        maps::count_outcome(Outcome::RefusedSyn);
        return dispatch.action;
    }
    if outcome == Outcome::NotOnePacket && get_parameters().holder_bucket_count != 0 {
        if plain_misses::handle_answer::<IS_IPV4>(context, dispatch).is_some() {
            if dispatch.zone_cursor.is_later() {
                plain::repeat_peer_frame(context, dispatch.zone_cursor);
                return xdp_action::XDP_DROP;
            }
            return plain::handle_peer_frame::<IS_IPV4, true>(
                context,
                dispatch.peer_id,
                dispatch.now_nanos,
            );
        }
        outcome = plain::decapsulate_packet::<IS_IPV4>(context, dispatch);
    }
    if outcome == Outcome::NotOnePacket
        && backups::handle_backup::<IS_IPV4>(context, dispatch).is_some()
    {
        // The kernel's stack would refuse the rebuilt frame.
        dispatch.action = xdp_action::XDP_DROP;
        outcome = forwarding::forward_frame::<IS_IPV4>(context, dispatch);
    }
    finish_datagram::<IS_IPV4>(context, outcome, dispatch.action)
}

/// Counts the `outcome` of a datagram for the gateway, and returns `action` unless a worker's ring takes it.
#[inline(always)]
fn finish_datagram<const IS_IPV4: bool>(
    context: &XdpContext,
    outcome: Outcome,
    action: u32,
) -> u32 {
    maps::count_outcome(outcome);
    if !matches!(outcome, Outcome::Forwarded | Outcome::Queried)
        && (get_parameters().is_generic == 0 || rings::has_one_frame::<IS_IPV4>(context).is_some())
        && let Some(ring_outcome) = rings::push_datagram::<IS_IPV4>(context)
    {
        maps::count_outcome(ring_outcome);
        return xdp_action::XDP_DROP;
    }
    action
}

/// The lane of the worker that handles datagrams with `lane`.
#[inline(always)]
fn get_worker_lane(lane: u8) -> u8 {
    (lane.checked_rem(get_parameters().worker_count as u8)).unwrap_or(0)
}

/// Returns `value` in a register about which the optimizer knows nothing. A comparison that follows
/// is then kept, and gives the verifier the bounds of that register.
#[inline(always)]
fn hide_value(mut value: usize) -> usize {
    // SAFETY: the move changes nothing. An empty statement would yield invalid line information.
    unsafe { core::arch::asm!("{0} = {0}", inout(reg) value, options(nomem, nostack)) };
    value
}

/// Returns `value` in a register about which the verifier knows nothing. Before Linux 7 it would
/// otherwise check the rest of the program once for each exit of the loop that found `value`.
#[inline(always)]
pub(crate) fn erase_bounds(value: usize) -> usize {
    static ZERO: atomic::AtomicU64 = atomic::AtomicU64::new(0);
    hide_value(hide_value(value) ^ ZERO.load(core::sync::atomic::Ordering::Relaxed) as usize)
}

/// Returns `index` if it is below `LENGTH`, and otherwise 0. The compiler may spill a register before
/// an ordinary comparison, and the verifier of Linux 6.1 then has no bounds for the copy on the stack.
#[inline(always)]
fn bound_index<const LENGTH: usize>(mut index: usize) -> usize {
    // SAFETY: the instructions change only the register of `index`.
    unsafe {
        core::arch::asm!(
            "if {0} < {1} goto +1",
            "{0} = 0",
            inout(reg) index,
            const LENGTH,
            options(nomem, nostack)
        )
    };
    index
}

/// Under this licence the kernel refuses its GPL-only helpers, such as `bpf_fib_lookup`.
#[unsafe(link_section = "license")]
#[unsafe(no_mangle)]
static LICENSE: [u8; 11] = *b"Apache-2.0\0";

/// The verifier refuses this loop, so a program that loads has no reachable panic.
#[panic_handler]
fn handle_panic(_: &core::panic::PanicInfo<'_>) -> ! {
    loop {}
}
