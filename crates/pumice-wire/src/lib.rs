//! Wire formats of the Pumice protocol, as specified in `docs/development/protocol.md`.
//!
//! A UDP payload is a [`Datagram`] of [`Frame`]s. Most frames carry an inner [`Packet`], which is
//! real IP and TCP. Parsers return a [`ParseError`] for any input and never panic.
#![cfg_attr(not(feature = "std"), no_std)]

mod address_claim;
mod address_counter;
mod authentication;
mod backup;
pub mod checksum;
pub mod codec;
#[cfg(feature = "std")]
mod config_copy;
mod config_report;
mod connection_id;
mod control;
mod datagram;
mod datagram_flow;
mod datagram_packet;
mod datagram_table;
#[cfg(feature = "std")]
mod device_key;
mod egress_use;
mod error;
mod eviction;
pub mod extensions;
mod frame;
#[cfg(feature = "std")]
mod frame_parts;
#[cfg(feature = "std")]
mod group;
mod handshake_id;
mod held_flows;
mod holder_table;
mod horizon;
mod icmp;
mod identifiers;
mod ip;
mod key_report;
#[cfg(feature = "std")]
mod list_signature;
#[cfg(feature = "std")]
mod outbox;
mod packet;
mod plain;
mod plain_table;
mod reasons;
#[cfg(feature = "std")]
mod reassembly;
#[cfg(feature = "std")]
mod recent_map;
mod seal;
mod segment;
mod sequence_tag;
#[cfg(feature = "std")]
mod service_table;
mod tcp_options;
mod time;
mod watch;
mod zone_cycle;

#[cfg(feature = "std")]
pub use address_claim::hash_underlay_address;
pub use address_claim::{
    AddressClaim, AddressClaimSignature, DeviceBinding, KeyCommitment, NetworkId,
};
pub use address_counter::{AddressCounter, NatMark};
pub use authentication::{Credential, EnrollmentRequest, GroupMember, MacKey, Signer};
pub use backup::{
    BACKUP_OVERHEAD, BACKUP_VERSION, Backup, BackupContents, MAX_BACKUP_LENGTH, SessionFlags,
};
#[cfg(feature = "std")]
pub use config_copy::{
    CONFIG_PAGE_LENGTH, ConfigDownload, CopyHeader, FlowKind, FlowSelector, MAX_CONFIG_COPY_LENGTH,
    iter_config_pages,
};
pub use config_report::{
    ConfigReport, ConfigSummary, ConfigVersion, CopyState, MAX_AWAITED_IDS, MAX_RETIRED_COUNTS,
    PageHeader, RetiredCount, SummarySuffix,
};
pub use connection_id::{
    ConnectionId, ConnectionOffer, find_dtls_id, find_quic_id, is_handshake_datagram,
};
pub use control::{
    Claims, DirectoryEntry, EndpointHint, GatewayInfo, GatewayState, HANDOVER_MARK, Heartbeat,
    HeartbeatAck, KeyUsage, LeaseNonce, MAX_FORMER_INCARNATIONS, MAX_HEARTBEAT_ACK_LENGTH,
    MAX_KEY_COUNTS, MAX_KEY_USAGES, MAX_NONCE_CREDIT_MILLIS, MAX_SERVICES, Precedence,
    ResponseTimes, ServiceOffer, ServiceTableVersion, Verdict, is_heartbeat_datagram,
};
pub use datagram::{
    DEFAULT_PATH_MTU, Datagram, DatagramFlags, DatagramHeader, DatagramToken, FRAME_HEADER_LENGTH,
    Frames, HEADER_LENGTH, PROTOCOL_VERSION, TRAILER_LENGTH, Trailer, get_datagram_limit,
    get_max_segment_size,
};
pub use datagram_flow::{
    DirectOffer, FlowKey, FlowOffer, MIN_ABSENCE_TIMEOUT, PacketInfo, PartHeader, PortGrant,
    Protocol, RecordState, get_threshold_grace,
};
pub use datagram_packet::{DatagramPacket, PacketKind, Unreachable};
#[cfg(feature = "std")]
pub use datagram_packet::{build_datagram_packet, set_identification};
pub use datagram_table::{
    BackendList, DatagramTable, ListedBackend, MAX_LISTED_BACKEND_COUNT, REPLY_SECONDS,
    ServiceRoute, derive_datagram_seed, hash_inner_prefix, hash_service_address,
};
#[cfg(feature = "std")]
pub use device_key::DeviceKey;
pub use egress_use::{EgressUse, MAX_EGRESS_USES};
pub use error::ParseError;
pub use eviction::{Eviction, EvictionHeader, EvictionTarget, LogPosition};
pub use frame::{
    BACKUP_FRAME_TYPE, DATAGRAM_FORWARD_FRAME_TYPE, Frame, HEARTBEAT_FRAME_TYPE,
    LIST_REQUEST_FRAME_TYPE, LIST_REQUEST_PADDING, MIN_OUTSIDE_OPEN_LENGTH, OPEN_FRAME_TYPE,
    Origin, PACKET_FRAME_TYPE, PROBE_FRAME_TYPE, QUERY_FRAME_TYPE, SourceQuota,
};
#[cfg(feature = "std")]
pub use frame_parts::FrameParts;
#[cfg(feature = "std")]
pub use group::{
    Enrollment, EnrollmentError, EnrollmentSecret, GroupClaims, GroupCredential,
    MAX_GROUP_HOST_BITS,
};
pub use handshake_id::HandshakeId;
pub use held_flows::{
    EndCause, FlowCursor, FlowFilter, FlowHandle, FlowSection, FlowUsage, HeldFlow,
};
pub use holder_table::{
    HOLDER_BUCKET_LENGTH, HolderBucket, HolderEntry, SharedInteger, TCP_KEY_LENGTH, UDP_KEY_LENGTH,
    allows_guess,
};
pub use horizon::Horizon;
pub use icmp::IcmpError;
pub use identifiers::{
    EndpointId, Incarnation, InnerAddress, KeyId, Nonce, ServiceId, SessionId, Tuple, ZoneId,
};
#[cfg(feature = "std")]
pub use ip::join_fragments;
pub use ip::{Fragment, FragmentKey, IpPacket, write_hop_limit};
pub use key_report::{
    BackupKey, DERIVED_KEY_ID, KeyFingerprint, KeyReport, KeySummary, MAX_REPORTED_KEYS,
    MAX_UNREPORTED_IDS,
};
#[cfg(feature = "std")]
pub use list_signature::{ListKeyId, ListSignature};
#[cfg(feature = "std")]
pub use outbox::{Outbox, Route, Transmit};
pub use packet::{
    IpFields, Packet, PacketBuilder, SessionOption, get_base_header_length, sum_valid_packet,
    translate_packet,
};
pub use plain::{
    DrawSeed, FlowHashKind, LinkToken, MAX_THRESHOLDS, OFFLOADED_LOOKUP_BIT,
    PLAIN_ANSWER_FRAME_TYPE, PLAIN_FRAME_TYPE, PLAIN_PACKET_OFFSET, PLAIN_QUERY_FRAME_TYPE,
    PlainOffer, SegmentClaim, SegmentSummary, Threshold, compute_draw, get_max_plain_packet_length,
    hash_tuple, is_routable, mix_bits,
};
pub use plain_table::{
    AddressKey, Candidate, CandidateClass, CandidateList, Grant, GrantScope, MAX_CANDIDATE_COUNT,
    PlainTable,
};
pub use reasons::{DenyReason, RefuseReason, RejectReason, ResetCause};
#[cfg(feature = "std")]
pub use reassembly::{Piece, REASSEMBLY_TIMEOUT, Reassembler};
#[cfg(feature = "std")]
pub use recent_map::RecentMap;
pub use seal::{SEAL_OVERHEAD, SealError, SealingKey};
pub use segment::{
    MAX_SACK_BLOCKS, SackBlock, SegmentHeader, SequenceNumber, TIMESTAMPS_OPTION_LENGTH, TcpFlags,
    Timestamps,
};
pub use sequence_tag::{SegmentNumbers, SequenceTag, TagContext, TaggedEntry};
#[cfg(feature = "std")]
pub use service_table::{MAX_HOST_SERVICES, ServiceRow, ServiceTable, ServiceTableCopy};
pub use time::Instant;
pub use watch::{MAX_WATCHER_COUNT, Suspicion, WatchPlan};
pub use zone_cycle::{ZONE_CYCLE_LENGTH, ZoneCursor, ZoneCycle};
