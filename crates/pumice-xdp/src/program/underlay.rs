//! The Ethernet, IP and UDP headers around a datagram.

use aya_ebpf::bindings::xdp_action;
use aya_ebpf::helpers::{
    bpf_redirect, bpf_xdp_adjust_head, bpf_xdp_adjust_tail, bpf_xdp_load_bytes, bpf_xdp_store_bytes,
};
use aya_ebpf::programs::XdpContext;
use pumice_wire::checksum::{finish_checksum, sum_bytes};
use pumice_wire::sum_valid_packet;

use super::maps::get_parameters;
use super::{PACKET_OFFSET, hide_value};
use crate::headers::{DONT_FRAGMENT, ETHERNET_HEADER_LENGTH, PROTOCOL_UDP};
use crate::{Headers, IPV6_WORD_COUNT, NextHop, PackedIp, RingHeader, UnderlayAddress};

/// An unfragmented UDP datagram, without IP options, for the data or the anycast address.
pub(super) struct Underlay<'a, const IS_IPV4: bool> {
    context: &'a XdpContext,
    start: usize,
    end: usize,
}

impl<'a, const IS_IPV4: bool> Underlay<'a, IS_IPV4> {
    const UDP_OFFSET: usize = Headers::<IS_IPV4>::UDP_OFFSET;
    const PAYLOAD_OFFSET: usize = Headers::<IS_IPV4>::LENGTH;

    /// The frame of `context`, which [`Self::parse`] has accepted.
    #[inline(always)]
    pub fn load(context: &'a XdpContext) -> Option<Self> {
        let (start, end) = (context.data(), context.data_end());
        (start + Self::PAYLOAD_OFFSET <= end).then_some(Self {
            context,
            start,
            end,
        })
    }

    #[inline(always)]
    pub fn parse(context: &'a XdpContext) -> Option<Self> {
        let underlay = Self::load(context)?;
        let ip_header = &underlay.get_headers()[ETHERNET_HEADER_LENGTH..Self::UDP_OFFSET];
        let read_ip_field = |offset| underlay.read_u16(ETHERNET_HEADER_LENGTH + offset);
        let is_udp = underlay.read_u16(12) == Headers::<IS_IPV4>::ETHER_TYPE
            && if IS_IPV4 {
                (ip_header[0], ip_header[9]) == (0x45, PROTOCOL_UDP)
                    && read_ip_field(2) == underlay.get_ip_length()
                    && read_ip_field(6) & !DONT_FRAGMENT == 0
                    && u16::from_ne_bytes(finish_checksum(sum_bytes(ip_header))) == 0
            } else {
                (ip_header[0] >> 4, ip_header[6]) == (6, PROTOCOL_UDP)
                    && read_ip_field(4) == underlay.get_udp_length()
            }
            && underlay.read_u16(Self::UDP_OFFSET + 4) == underlay.get_udp_length();
        let parameters = get_parameters();
        let is_destination = |index: usize| {
            underlay.read_u16(Self::UDP_OFFSET + 2) == parameters.ports[index]
                && underlay.has_ip(
                    Headers::<IS_IPV4>::DESTINATION_OFFSET,
                    &parameters.ips[index],
                )
        };
        (is_udp && (is_destination(0) || is_destination(1))).then_some(underlay)
    }

    #[inline(always)]
    pub fn get_ip_length(&self) -> u16 {
        (self.get_frame_length() - ETHERNET_HEADER_LENGTH) as u16
    }

    #[inline(always)]
    pub fn has_source(&self, address: &UnderlayAddress) -> bool {
        self.read_u16(Self::UDP_OFFSET) == address.port
            && self.has_ip(Headers::<IS_IPV4>::SOURCE_OFFSET, &address.ip)
    }

    #[inline(always)]
    pub fn read_source(&self) -> UnderlayAddress {
        let (words, _) = self.get_headers()[Headers::<IS_IPV4>::SOURCE_OFFSET..].as_chunks();
        let read_word = |index| match index < Headers::<IS_IPV4>::IP_WORD_COUNT {
            true => u32::from_ne_bytes(words[index]),
            false => 0,
        };
        UnderlayAddress {
            ip: PackedIp(core::array::from_fn(read_word)),
            port: self.read_u16(Self::UDP_OFFSET),
        }
    }

    /// Copies the UDP payload to the start of `buffer` and returns its length, if it fits.
    #[inline(always)]
    pub fn copy_payload<const N: usize>(&self, buffer: &mut [u8; N]) -> Option<usize> {
        copy_frame_bytes(
            self.context,
            Self::PAYLOAD_OFFSET,
            self.get_payload_length(),
            buffer,
        )
    }

    #[inline(always)]
    pub fn get_payload_length(&self) -> usize {
        self.get_frame_length() - Self::PAYLOAD_OFFSET
    }

    /// The whole UDP payload, if it has `min_length` bytes. The verifier refuses a program that
    /// accesses more than those.
    #[inline(always)]
    pub fn get_payload(&mut self, min_length: usize) -> Option<&mut [u8]> {
        let length = self.get_frame_length().wrapping_sub(Self::PAYLOAD_OFFSET);
        // The first comparison is for the verifier, and the second for the compiler.
        if hide_value(self.start + Self::PAYLOAD_OFFSET + min_length) > self.end
            || length < min_length
        {
            return None;
        }
        let pointer = (self.start + Self::PAYLOAD_OFFSET) as *mut u8;
        // SAFETY: the range ends with the frame, which only this invocation accesses.
        Some(unsafe { core::slice::from_raw_parts_mut(pointer, length) })
    }

    /// Gives the frame a payload of `length` bytes, as [`resize_frame`] does.
    #[inline(always)]
    pub fn resize_payload(context: &'a XdpContext, length: usize) -> Option<Self> {
        resize_frame(context, Self::PAYLOAD_OFFSET + length)?;
        Self::load(context)
    }

    /// Makes the frame the first `length` of `bytes`, as if they had come from `source`, but with
    /// no valid MAC address or UDP checksum. If it returns `None`, the frame is unchanged.
    #[inline(never)]
    pub fn replace_datagram<const N: usize>(
        context: &'a XdpContext,
        source: &RingHeader,
        bytes: &[u8; N],
        length: usize,
    ) -> Option<()> {
        replace_frame_bytes(context, Self::PAYLOAD_OFFSET, bytes, length)?;
        let Some(mut underlay) = Self::load(context) else {
            return Some(());
        };
        let source = UnderlayAddress {
            ip: PackedIp(source.ip),
            port: source.port,
        };
        underlay.write_headers(&NextHop::default(), [&source, &get_data_address()], 0);
        Some(())
    }

    /// Writes the headers that a worker's socket would, for a payload with `payload_sum`, and
    /// returns the action that sends the frame.
    #[inline(always)]
    pub fn send_frame(
        &mut self,
        hop: &NextHop,
        destination: &UnderlayAddress,
        payload_sum: u64,
    ) -> u32 {
        self.send_frame_between(hop, [&get_data_address(), destination], payload_sum)
    }

    /// Like [`Self::send_frame`], from the first of `addresses`.
    #[inline(always)]
    pub fn send_frame_between(
        &mut self,
        hop: &NextHop,
        addresses: [&UnderlayAddress; 2],
        payload_sum: u64,
    ) -> u32 {
        self.write_headers(hop, addresses, payload_sum);
        select_output(self.context, hop)
    }

    /// Lets routers fragment the IPv4 datagram whose headers have been written.
    #[inline(always)]
    pub fn allow_fragmentation(&mut self, identification: u16) {
        // SAFETY: `parse` checked the length, and `self` is borrowed exclusively.
        let headers =
            unsafe { core::slice::from_raw_parts_mut(self.start as *mut u8, Self::PAYLOAD_OFFSET) };
        Headers::<IS_IPV4>::allow_fragmentation(headers, identification);
    }

    #[inline(always)]
    fn write_headers(&mut self, hop: &NextHop, addresses: [&UnderlayAddress; 2], payload_sum: u64) {
        let length = (self.get_frame_length() - Self::PAYLOAD_OFFSET) as u16;
        // SAFETY: `parse` checked the length, and `self` is borrowed exclusively.
        let headers =
            unsafe { core::slice::from_raw_parts_mut(self.start as *mut u8, Self::PAYLOAD_OFFSET) };
        Headers::<IS_IPV4>::write(headers, hop, addresses, length, payload_sum);
    }

    #[inline(always)]
    fn get_frame_length(&self) -> usize {
        self.end.wrapping_sub(self.start)
    }

    #[inline(always)]
    fn get_udp_length(&self) -> u16 {
        (self.get_frame_length() - Self::UDP_OFFSET) as u16
    }

    #[inline(always)]
    fn get_headers(&self) -> &[u8] {
        // SAFETY: `parse` checked the length.
        unsafe { core::slice::from_raw_parts(self.start as *const u8, Self::PAYLOAD_OFFSET) }
    }

    #[inline(always)]
    fn read_u16(&self, offset: usize) -> u16 {
        let headers = self.get_headers();
        u16::from_be_bytes([headers[offset], headers[offset + 1]])
    }

    #[inline(always)]
    fn has_ip(&self, offset: usize, ip: &PackedIp<IPV6_WORD_COUNT>) -> bool {
        let (words, _) = self.get_headers()[offset..].as_chunks();
        (0..Headers::<IS_IPV4>::IP_WORD_COUNT)
            .all(|index| u32::from_ne_bytes(words[index]) == ip.0[index])
    }
}

#[inline(always)]
fn get_data_address() -> UnderlayAddress {
    UnderlayAddress {
        ip: get_parameters().ips[0],
        port: get_parameters().ports[0],
    }
}

/// The action that sends a frame to `hop`.
#[inline(always)]
pub(super) fn select_output(context: &XdpContext, hop: &NextHop) -> u32 {
    if hop.interface_index as usize == context.ingress_ifindex() {
        return xdp_action::XDP_TX;
    }
    // SAFETY: the helper has no precondition.
    unsafe { bpf_redirect(hop.interface_index, 0) as u32 }
}

/// Gives the frame `length` bytes, and leaves its contents undefined. No pointer into it stays valid. If it
/// returns `None`, the frame is unchanged.
#[inline(always)]
fn resize_frame(context: &XdpContext, length: usize) -> Option<()> {
    // The optimizer would subtract the pointers in 32 bits, which Linux 6.18's verifier refuses.
    let frame_length = hide_value(context.data_end().wrapping_sub(context.data()));
    let growth = length.wrapping_sub(frame_length) as i32;
    // SAFETY: the caller holds no pointer into the frame. One that was made from an `sk_buff` has headroom
    // but may have no tailroom.
    let is_resized = unsafe {
        bpf_xdp_adjust_tail(context.ctx, growth) == 0
            || bpf_xdp_adjust_head(context.ctx, -growth) == 0
    };
    is_resized.then_some(())
}

/// Makes the frame `offset` undefined bytes and then the first `length` of `bytes`. If it returns `None`, the
/// frame is unchanged.
#[inline(always)]
fn replace_frame_bytes<const N: usize>(
    context: &XdpContext,
    offset: usize,
    bytes: &[u8; N],
    length: usize,
) -> Option<()> {
    let last_offset = hide_value(length.wrapping_sub(1));
    if last_offset >= N {
        return None;
    }
    resize_frame(context, offset + length)?;
    let (source, length) = (bytes.as_ptr().cast_mut().cast(), last_offset as u32 + 1);
    // SAFETY: the helper only reads `length` of the `bytes`.
    unsafe { bpf_xdp_store_bytes(context.ctx, offset as u32, source, length) };
    Some(())
}

/// Makes the frame that of the IP packet in the first `length` of `bytes`, and keeps its MAC addresses. If it
/// returns `None`, the frame is unchanged.
#[inline(never)]
pub(super) fn replace_with_packet<const N: usize>(
    context: &XdpContext,
    bytes: &[u8; N],
    length: usize,
) -> Option<()> {
    replace_frame_bytes(context, ETHERNET_HEADER_LENGTH, bytes, length)?;
    if let Some(header) = super::plain::get_bytes(context, 0, ETHERNET_HEADER_LENGTH) {
        let ether_type = match bytes[0] >> 4 {
            4 => Headers::<true>::ETHER_TYPE,
            _ => Headers::<false>::ETHER_TYPE,
        };
        [header[12], header[13]] = ether_type.to_be_bytes();
    }
    Some(())
}

/// Copies `length` bytes of the frame, from `offset` on, to the start of `buffer`, if they fit.
#[inline(always)]
pub(super) fn copy_frame_bytes<const N: usize>(
    context: &XdpContext,
    offset: usize,
    length: usize,
    buffer: &mut [u8; N],
) -> Option<usize> {
    // The verifier needs both bounds on the register that is passed, so the optimizer must
    // not derive the length from the offset that was compared.
    let last_offset = hide_value(length.wrapping_sub(1));
    if last_offset >= N {
        return None;
    }
    let length = last_offset as u32 + 1;
    // SAFETY: `buffer` has at least `length` bytes.
    let result = unsafe {
        bpf_xdp_load_bytes(
            context.ctx,
            offset as u32,
            buffer.as_mut_ptr().cast(),
            length,
        )
    };
    (result == 0).then_some(length as usize)
}

/// The checksum sum of a `datagram` of one packet, from its headers alone.
///
/// An incremental update cannot be used: on a virtual interface, the arriving checksum field may
/// hold only the sender's partial sum for a device to finish.
#[inline(always)]
pub(super) fn sum_datagram(datagram: &[u8], is_inner_ipv4: bool) -> u64 {
    let (headers, packet) = datagram.split_at(PACKET_OFFSET);
    // With whole words, the compiler leaves no loop that the verifier cannot bound.
    let headers: [u8; PACKET_OFFSET + 1] =
        core::array::from_fn(|index| headers.get(index).copied().unwrap_or(0));
    // The packet starts at an odd offset, which swaps the bytes of its sum (RFC 1071 section 2).
    const { assert!(PACKET_OFFSET % 2 == 1) };
    sum_bytes(&headers) + u64::from(sum_valid_packet(packet, is_inner_ipv4).swap_bytes())
}
