//! The contents of the state file's slots. Readers ignore bytes after the fields that they know.

use pumice_wire::{
    EndpointId, Incarnation, Origin, SegmentHeader, SequenceNumber, SessionId, TcpFlags, Tuple,
    wire_struct,
};
use std::net::SocketAddr;

wire_struct! {
    /// Names one network stack from its creation to its end, and so the lifetime of its sockets.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub(super) struct KernelId {
        pub boot_id: [u8; 36],
        pub namespace_cookie: u64,
    }
}

wire_struct! {
    /// The first slot, which is written once.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub(super) struct IdentityRecord {
        pub kernel_id: KernelId,
        pub endpoint_id: EndpointId,
        pub incarnation: Incarnation,
        pub start_micros: u64,
        pub underlay_address: SocketAddr,
    }
}

/// The most gateways saved. Each takes up to 19 bytes of the slot.
pub(super) const MAX_SAVED_GATEWAYS: usize = 24;

wire_struct! {
    /// The second slot. Without it the counter is taken from the clock, and seeds from the
    /// configuration.
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub(super) struct ClusterRecord {
        pub counter: Option<u64>,
        pub gateways: arrayvec::ArrayVec<SocketAddr, MAX_SAVED_GATEWAYS>,
    }
}

wire_struct! {
    /// A SYN or a SYN-ACK, as the peer sent or received it.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub(super) struct SynFields {
        pub sequence: u32,
        pub window: u16,
        pub max_segment_size: Option<u16>,
        pub window_scale: Option<u8>,
        pub sack_permitted: bool,
    }
}

impl SynFields {
    pub fn from_header(header: &SegmentHeader) -> Self {
        Self {
            sequence: header.sequence.0,
            window: header.window,
            max_segment_size: header.max_segment_size,
            window_scale: header.window_scale,
            sack_permitted: header.sack_permitted,
        }
    }

    /// The sequence number of the first data byte.
    pub fn get_end(self) -> SequenceNumber {
        SequenceNumber(self.sequence) + 1
    }

    fn build_header(self) -> SegmentHeader {
        SegmentHeader {
            sequence: SequenceNumber(self.sequence),
            flags: TcpFlags::SYN,
            window: self.window,
            max_segment_size: self.max_segment_size,
            window_scale: self.window_scale,
            sack_permitted: self.sack_permitted,
            ..SegmentHeader::default()
        }
    }
}

wire_struct! {
    /// Enough of a handshake to repeat each of its three segments.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub(super) struct Handshake {
        pub is_opener: bool,
        pub syn: SynFields,
        pub syn_ack: SynFields,
        /// Added to the kernel's sequence numbers, if it has answered the SYN a second time.
        pub sequence_offset: u32,
    }
}

impl Handshake {
    pub fn build_syn(&self) -> SegmentHeader {
        self.syn.build_header()
    }

    pub fn build_syn_ack(&self) -> SegmentHeader {
        SegmentHeader {
            acknowledgment: self.syn.get_end(),
            flags: TcpFlags::SYN | TcpFlags::ACK,
            ..self.syn_ack.build_header()
        }
    }

    pub fn build_final_ack(&self) -> SegmentHeader {
        let scale = self.syn_ack.window_scale.and(self.syn.window_scale);
        SegmentHeader {
            sequence: self.syn.get_end(),
            acknowledgment: self.syn_ack.get_end(),
            flags: TcpFlags::ACK,
            window: self.syn.window >> scale.unwrap_or(0).min(14),
            ..SegmentHeader::default()
        }
    }

    /// The MSS that the peer has announced, or the default of RFC 9293.
    pub fn get_peer_segment_size(&self) -> u16 {
        let fields = if self.is_opener {
            self.syn_ack
        } else {
            self.syn
        };
        fields.max_segment_size.unwrap_or(536)
    }
}

wire_struct! {
    /// Every further slot that is in use. The flow's backup follows it.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub(super) struct FlowRecord {
        pub tuple: Tuple,
        pub session_id: SessionId,
        pub peer_id: EndpointId,
        pub handshake: Handshake,
        /// Whether a segment without SYN has come from the peer and may have reached the kernel.
        pub is_confirmed: bool,
        pub origin: Option<Origin>,
    }
}
