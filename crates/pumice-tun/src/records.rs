//! The contents of the state file's slots. Readers ignore bytes after the fields that they know,
//! and read zeros for fields that an older writer did not know.

use pumice_agent::SavedOrder;
use pumice_wire::codec::Field;
use pumice_wire::{
    EndpointId, Incarnation, InnerAddress, Nonce, Origin, ParseError, PlainOffer, SegmentHeader,
    SequenceNumber, SessionId, TcpFlags, Timestamps, Tuple, wire_struct,
};
use std::net::SocketAddr;

/// The acknowledgment of [`build_old_ack`] is this far below `send_unacknowledged`.
pub(super) const PROBE_ACKNOWLEDGMENT_OFFSET: u32 = 8;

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
        /// Whether the writer keeps the file of passing checks current. Version 0.4.0 omits it, and has only
        /// [`ClusterRecord::is_healthy`].
        pub saves_checks: pumice_wire::codec::Suffix<bool>,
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
            saves_checks: pumice_wire::codec::Suffix(true),
        }
    }
}

/// The most gateways that a file has. Each takes up to 19 bytes of the slot, so one fewer fits beside a zone.
pub(super) const MAX_SAVED_GATEWAYS: usize = 24;

wire_struct! {
    /// The second slot. Without it the epoch is taken from the cluster time, and seeds from the
    /// configuration.
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub(super) struct ClusterRecord {
        pub epoch: Option<u64>,
        pub gateways: arrayvec::ArrayVec<SocketAddr, MAX_SAVED_GATEWAYS>,
        /// The address at which gateways reach an outside server that is bound to a wildcard.
        pub server_ip: Option<std::net::IpAddr>,
        /// Whether every listener has a health check that passes, or none. See [`AccessRecord::saves_checks`].
        pub is_healthy: bool,
        /// Version 0.3 omits it, and counts its takeovers in `epoch`.
        pub takeover_count: Option<u64>,
        /// Version 0.3 omits both, so they read as 0.
        pub zone: pumice_wire::ZoneId,
        pub zone_changed_at_millis: u64,
        /// Only an outside endpoint has one. It fits the slot in place of `epoch` and `takeover_count`.
        pub list_key_id: pumice_wire::codec::Suffix<pumice_wire::ListKeyId>,
    }
}

impl ClusterRecord {
    pub fn get_order(&self) -> Option<SavedOrder> {
        self.epoch.map(|epoch| SavedOrder {
            epoch,
            takeover_count: self.takeover_count.unwrap_or(epoch),
            zone: self.zone,
            zone_changed_at_millis: self.zone_changed_at_millis,
        })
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

    /// Segments that a socket answers with its sequence numbers, and that change nothing. A stateful
    /// firewall passes only numbers less than 2^31 behind the socket's. Those of the first segment are
    /// the handshake's, and the others cover every distance.
    pub fn build_old_acks(&self) -> [SegmentHeader; 4] {
        [(0, 0), (1 << 31, 0), (0, 1 << 31), (1 << 31, 1 << 31)].map(|(received, sent)| {
            build_old_ack(
                self.get_own_syn().get_end() + sent,
                self.get_peer_syn().get_end() + received,
            )
        })
    }

    /// The peer's SYN or SYN-ACK, which a socket answers with its sequence numbers (RFC 5961, 4.2).
    /// Before Linux 6.1, the host's NAT translates no other segment outside the window. It would
    /// replace a tracking entry in TIME_WAIT, and so end the translation.
    pub fn build_challenge_request(&self) -> SegmentHeader {
        match self.is_opener {
            true => self.build_syn_ack(),
            false => self.build_syn(),
        }
    }

    /// Whether the peer's segment may be the answer to a probe of a Linux server that defers the accept.
    /// That has a later timestamp than the SYN-ACK, and the server rejects a request that echoes it.
    #[inline]
    pub fn may_be_deferred_answer(&self, header: &SegmentHeader, payload: &[u8]) -> bool {
        self.is_opener
            && header.flags == TcpFlags::ACK
            && payload.is_empty()
            && header.acknowledgment == self.syn.get_end()
            && header.sequence == self.syn_ack.get_end()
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

/// An empty segment just before a socket's `send_unacknowledged` and `receive_next`, which it answers.
/// Linux reads the difference between the two offsets as a change of a SYN cookie's 2-bit MSS index, so
/// a smaller one could validate the cookie.
pub(super) fn build_old_ack(
    send_unacknowledged: SequenceNumber,
    receive_next: SequenceNumber,
) -> SegmentHeader {
    SegmentHeader {
        sequence: receive_next - 2,
        acknowledgment: send_unacknowledged - PROBE_ACKNOWLEDGMENT_OFFSET,
        flags: TcpFlags::ACK,
        ..SegmentHeader::default()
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

/// The most spent cookies in one slot.
pub(super) const MAX_SAVED_COOKIES: usize = 48;

wire_struct! {
    /// A slot with a part of the state of SYN cookies, among those of the flows.
    #[derive(Clone, Debug)]
    pub(super) struct CookieRecord {
        pub key: [u8; 16],
        /// When the record is of no more use.
        pub expiry_micros: u64,
        pub offer: Option<(InnerAddress, PlainOffer)>,
        pub spent_cookies: arrayvec::ArrayVec<SessionId, MAX_SAVED_COOKIES>,
    }
}

/// The most pinned bytes in a slot. With Linux's default settings they cover an outage of 55 minutes.
pub(super) const MAX_PINNED_BYTE_COUNT: usize = 64;

/// The sequence number of the first byte, and the bytes.
pub(super) type PinnedBytes = (u32, arrayvec::ArrayVec<u8, MAX_PINNED_BYTE_COUNT>);

wire_struct! {
    /// The fields that a slot may lack. Zero bytes must encode the default of each.
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub(super) struct FlowTrailer {
        pub syn_timestamp: Option<u32>,
        pub syn_ack_timestamp: Option<u32>,
        /// Whether a socket that the kernel had not shown yet may have taken the peer's data.
        pub has_delivered_data: bool,
        pub migration_key: Option<Nonce>,
        /// `TSval` and `TSecr` of the option that the bridge adds for a kernel without timestamps.
        pub added_timestamps: Option<(u32, u32)>,
        /// The window scale of the kernel's answer to a replayed SYN, if the peer was told another.
        pub replayed_window_scale: Option<Option<u8>>,
        /// Whether the opener has had an answer to its final ACK, and so no longer repeats it.
        pub is_opener_answered: bool,
        /// Bytes that the peer may lack although the bridge has acknowledged them to the kernel, or may.
        pub pinned_bytes: Option<PinnedBytes>,
        /// How many of the last `pinned_bytes` the bridge has not acknowledged yet.
        pub undiscarded_length: u8,
        /// Whether the FIN follows `pinned_bytes`.
        pub has_pinned_fin: bool,
        /// Whether the socket is behind the host's NAT. Up to 0.3.1, it was set only once the tracking entry
        /// was lost, and those releases too keep such a flow without an entry.
        pub is_translated: bool,
        /// Whether the bridge may have written the ACK that ends `TCP_DEFER_ACCEPT`.
        pub may_have_deferral_ack: bool,
        pub device_seed: Option<[u8; 32]>,
        pub device_binding: Option<pumice_wire::DeviceBinding>,
        /// Only a plain flow has it, and that has no `device_seed`.
        pub first_bytes: pumice_wire::codec::Suffix<pumice_agent::SavedFirstBytes>,
    }
}
