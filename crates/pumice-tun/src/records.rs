//! The contents of the state file's slots. Readers ignore bytes after the fields that they know,
//! and read zeros for fields that an older writer did not know.

use pumice_wire::codec::Field;
use pumice_wire::{
    EndpointId, Incarnation, Nonce, Origin, ParseError, SegmentHeader, SequenceNumber, SessionId,
    TcpFlags, Timestamps, Tuple, wire_struct,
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
    /// The first slot, which is written at each start.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub(super) struct IdentityRecord {
        pub kernel_id: KernelId,
        pub endpoint_id: EndpointId,
        pub incarnation: Incarnation,
        pub start_micros: u64,
        pub underlay_address: SocketAddr,
    }
}

wire_struct! {
    /// Follows [`IdentityRecord`]. It lets `pumice agent cleanup` reach the gateways.
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub(super) struct AccessRecord {
        pub anycast: Option<SocketAddr>,
        /// Absolute. Empty if there is no credential, or if its path is too long.
        pub credential_path: arrayvec::ArrayVec<u8, 255>,
    }
}

impl AccessRecord {
    pub fn from_config(config: &pumice::EndpointConfig) -> Self {
        let path = config
            .credential
            .as_ref()
            .and_then(|path| std::path::absolute(path).ok());
        let bytes = path.and_then(|path| path.as_os_str().as_encoded_bytes().try_into().ok());
        Self {
            anycast: config.anycast,
            credential_path: bytes.unwrap_or_default(),
        }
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
        /// The address at which gateways reach an outside server that is bound to a wildcard.
        pub server_ip: Option<std::net::IpAddr>,
    }
}

/// A SYN or a SYN-ACK, as the peer sent or received it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct SynFields {
    pub sequence: u32,
    pub window: u16,
    pub max_segment_size: Option<u16>,
    pub window_scale: Option<u8>,
    pub sack_permitted: bool,
    /// `TSval`. It is encoded in [`FlowTrailer`].
    pub timestamp: Option<u32>,
}

impl Field<'_> for SynFields {
    fn get_length(&self) -> usize {
        7 + (self.max_segment_size, self.window_scale).get_length()
    }

    fn write(&self, output: &mut &mut [u8]) {
        (self.sequence, self.window).write(output);
        (self.max_segment_size, self.window_scale).write(output);
        self.sack_permitted.write(output);
    }

    fn read(input: &mut &[u8]) -> Result<Self, ParseError> {
        Ok(Self {
            sequence: Field::read(input)?,
            window: Field::read(input)?,
            max_segment_size: Field::read(input)?,
            window_scale: Field::read(input)?,
            sack_permitted: Field::read(input)?,
            timestamp: None,
        })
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
            timestamp: header.timestamps.map(|timestamps| timestamps.value),
        }
    }

    /// Whether `header` agrees on the options that decide how later segments are read.
    pub fn has_same_options(self, header: &SegmentHeader) -> bool {
        self.window_scale == header.window_scale
            && self.timestamp.is_some() == header.timestamps.is_some()
    }

    /// The sequence number of the first data byte.
    pub fn get_end(self) -> SequenceNumber {
        SequenceNumber(self.sequence) + 1
    }

    fn build_timestamps(self, echo: Option<u32>) -> Option<Timestamps> {
        Some(Timestamps {
            value: self.timestamp?,
            echo: echo?,
        })
    }

    fn build_header(self) -> SegmentHeader {
        SegmentHeader {
            timestamps: self.build_timestamps(Some(0)),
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
        /// Added to the kernel's sequence numbers of an accepted flow. The peer's are random.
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
            timestamps: self.syn_ack.build_timestamps(self.syn.timestamp),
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
            timestamps: self.syn.build_timestamps(self.syn_ack.timestamp),
            ..SegmentHeader::default()
        }
    }

    /// `SND.UNA` and `RCV.NXT` of a socket with these [`byte_counts`](pumice_io::tun::SocketInfo::byte_counts).
    pub fn get_sequences(
        &self,
        (acknowledged, received): (u64, u64),
    ) -> (SequenceNumber, SequenceNumber) {
        let (send_start, receive_start) = match self.is_opener {
            true => (SequenceNumber(self.syn.sequence), self.syn_ack.get_end()),
            false => (self.syn_ack.get_end(), self.syn.get_end()),
        };
        (
            send_start + acknowledged as u32,
            receive_start + received as u32,
        )
    }

    /// The MSS that the peer has announced, or the default of RFC 9293.
    pub fn get_peer_segment_size(&self) -> u16 {
        self.get_peer_syn().max_segment_size.unwrap_or(536)
    }

    /// The SYN or SYN-ACK of the local end.
    pub fn get_own_syn(&self) -> SynFields {
        match self.is_opener {
            true => self.syn,
            false => self.syn_ack,
        }
    }

    /// The SYN or SYN-ACK of the peer.
    pub fn get_peer_syn(&self) -> SynFields {
        match self.is_opener {
            true => self.syn_ack,
            false => self.syn,
        }
    }
}

wire_struct! {
    /// Every further slot that is in use. The flow's backup and a [`FlowTrailer`] follow it.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub(super) struct FlowRecord {
        pub tuple: Tuple,
        pub session_id: SessionId,
        pub peer_id: EndpointId,
        pub handshake: Handshake,
        /// Whether the handshake is known to be complete, in the kernel and at the peer.
        pub is_confirmed: bool,
        pub origin: Option<Origin>,
    }
}

wire_struct! {
    /// The fields that a slot may lack. Zero bytes must encode the default of each.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub(super) struct FlowTrailer {
        pub syn_timestamp: Option<u32>,
        pub syn_ack_timestamp: Option<u32>,
        /// Whether the kernel was given the peer's data before it had shown a socket.
        pub has_delivered_data: bool,
        pub migration_key: Option<Nonce>,
        /// `TSval` and `TSecr` of the option that the bridge adds for a kernel without timestamps.
        pub added_timestamps: Option<(u32, u32)>,
    }
}
