//! The tc program that forwards in-order segments of the TUN agent's established IPv4 flows.
//!
//! It decides nothing. Each forwarded frame also goes to a ring, which the agent replays through
//! its usual state machine, so that timers, steering and failover exist once.
#![no_std]
#![cfg_attr(target_arch = "bpf", feature(asm_experimental_arch))]
#![allow(unsafe_code)]

#[cfg(target_arch = "bpf")]
mod program;

use core::net::IpAddr;

use pumice_wire::{FRAME_HEADER_LENGTH, HEADER_LENGTH, Tuple};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// The Ethernet, IPv4 and UDP headers before a datagram.
pub const DATAGRAM_OFFSET: usize = 42;
/// The offset of the inner packet in a frame.
pub const PACKET_OFFSET: usize = DATAGRAM_OFFSET + HEADER_LENGTH + FRAME_HEADER_LENGTH;

/// A tuple from the local end to the remote one.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct FlowKey([[u8; 4]; 2], [u16; 2]);

impl FlowKey {
    /// `None` for IPv6.
    #[inline(always)]
    pub fn from_tuple(tuple: &Tuple) -> Option<Self> {
        let (IpAddr::V4(local), IpAddr::V4(remote)) = (tuple.source.ip, tuple.destination.ip)
        else {
            return None;
        };
        let ports = [tuple.source.port, tuple.destination.port];
        Some(Self([local.octets(), remote.octets()], ports))
    }
}

/// How the program forwards one flow.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct FlowEntry {
    /// The session.
    pub session_id: u64,
    /// The peer's identifier.
    pub peer_id: u32,
    /// The entry counts only while this equals [`Control::generation`].
    pub generation: u32,
    /// The underlay interface toward the gateway.
    pub interface_index: u32,
    /// The next sequence number of the local end and of the remote one. A segment with another
    /// takes the agent's path, so that it cannot overtake the segments that are queued there.
    pub next_sequences: [u32; 2],
    /// What the peer sees of the local sequence numbers, less what the kernel sends.
    pub sequence_offset: u32,
    /// The headers of an outbound frame, whose lengths and checksums the program fills in.
    pub headers: [u8; PACKET_OFFSET],
    /// Whether inner packets get the mark of a device that may be behind a NAT.
    pub has_nat_mark: u8,
    /// Unused.
    pub padding: [u8; 6],
}

/// The agent's settings for all flows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Control {
    /// A change invalidates every entry.
    pub generation: u32,
    /// The TUN device.
    pub device_index: u32,
    /// The port of the agent's UDP socket.
    pub port: u32,
}

/// The start of a record in the ring. The rest is the frame as it was on the underlay.
#[derive(Clone, Copy, Debug, FromBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct RecordHeader {
    /// When the frame was forwarded, in nanoseconds of `CLOCK_MONOTONIC`.
    pub time_nanos: u64,
    /// 1 if the local end has sent it, else 0.
    pub is_outbound: u64,
}
