//! What a gateway counts: events, drops, resets and refusals.

use std::ops::AddAssign;

use pumice_wire::{ParseError, RefuseReason, ResetCause};

macro_rules! labelled_enum {
    ($(#[$meta:meta])* $name:ident { $($(#[$variant_meta:meta])* $variant:ident = $label:literal,)* }) => {
        $(#[$meta])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum $name {
            $($(#[$variant_meta])* $variant,)*
        }

        impl $name {
            /// Every variant.
            pub const ALL: [Self; [$($label),*].len()] = [$(Self::$variant),*];

            /// The variant's metric label.
            pub const fn get_name(self) -> &'static str {
                match self {
                    $(Self::$variant => $label,)*
                }
            }
        }
    };
}

labelled_enum! {
    /// Something that a gateway did, other than a drop.
    Event {
        /// A packet was translated and sent on.
        PacketForwarded = "packet_forwarded",
        /// A packet could not be forwarded at once.
        CacheMiss = "cache_miss",
        /// A query was sent, for the first time or again.
        QuerySent = "query_sent",
        /// A query was sent again.
        QueryRetried = "query_retried",
        /// A miss, or the first segment of an idle flow, waited for a window or for a later turn.
        QueryQueued = "query_queued",
        /// A packet waited so long that its sender was sent `Queued`.
        QueuedNoticeSent = "queued_notice_sent",
        /// A SYN waited behind queries, or for a window.
        RequestDeferred = "request_deferred",
        /// A SYN was offered to an acceptor.
        SynForwarded = "syn_forwarded",
        /// A SYN-ACK was sent to its opener.
        AcceptForwarded = "accept_forwarded",
        /// A SYN was offered again with another public tuple.
        ConflictRetried = "conflict_retried",
        /// A SYN was offered again to another backend.
        BackendRetried = "backend_retried",
        /// An outside opener was asked for a cookie.
        CookieSent = "cookie_sent",
        /// An opener was told to try another gateway.
        OpenRedirected = "open_redirected",
        /// A backup was sealed under the current key for its holder.
        BackupResealed = "backup_resealed",
        /// A device behind a NAT was told of a new gateway, or of this one's drain.
        ListWatchAnswered = "list_watch_answered",
        /// A device's segment came from another address than its record names.
        AddressChallenged = "address_challenged",
        /// A device proved a new address.
        SessionMigrated = "session_migrated",
        /// A device was sent an `Unreachable` from another gateway's address.
        WakeSent = "wake_sent",
        /// A cache entry made room for another.
        CapacityEviction = "capacity_eviction",
        /// An idle or closed cache entry was removed.
        IdleEviction = "idle_eviction",
        /// A verified backup ended a recovery.
        SessionRecovered = "session_recovered",
        /// The holder had closed the session.
        SessionClosed = "session_closed",
        /// The sender's copy replaced the holder's damaged one.
        BackupRepaired = "backup_repaired",
        /// No reachable copy verified.
        BackupLost = "backup_lost",
        /// The incarnation in the record did not have the session.
        SessionDenied = "session_denied",
        /// An end denied a segment, so the other end was reset.
        SegmentDenied = "segment_denied",
        /// A cached record named another incarnation than the directory.
        StaleIncarnation = "stale_incarnation",
        /// The incarnation in the record had departed or had a successor.
        PeerDeparted = "peer_departed",
        /// The sender's copy named a later incarnation than the directory.
        DirectoryBehind = "directory_behind",
        /// A query got no answer in time.
        QueryTimedOut = "query_timed_out",
        /// An end of the flow was not in the directory.
        EndpointUnknown = "endpoint_unknown",
        /// The holder's lease had ended.
        LeaseLapsed = "lease_lapsed",
        /// The backup's key or version was newer than any on this gateway.
        KeyNotKnownYet = "key_not_known_yet",
        /// A datagram was passed to another gateway.
        DatagramRelayed = "datagram_relayed",
        /// An endpoint sent back a plain peer's packet, for a lookup.
        PacketReturned = "packet_returned",
        /// A plain client's bare ACK went to its best candidate without a query.
        HolderGuessed = "holder_guessed",
        /// A plain peer was sent an RST, because no endpoint holds its flow.
        UnclaimedSegmentReset = "unclaimed_segment_reset",
        /// A UDP or ICMP packet was sent on, to an endpoint or to a peer.
        ConnectionlessForwarded = "connectionless_forwarded",
        /// Such a packet, or a fragment, was passed to another gateway or worker.
        ConnectionlessRelayed = "connectionless_relayed",
        /// The last missing fragment of a peer's packet arrived.
        PacketReassembled = "packet_reassembled",
        /// No backend held a UDP flow with tuple affinity, so it was opened at one.
        DatagramFlowPlaced = "datagram_flow_placed",
        /// No likely holder of a tuple had its packet's connection id, so the other backends were asked.
        ConnectionIdSearched = "connection_id_searched",
        /// A host was granted public ports for a UDP or ping flow.
        MappingGranted = "mapping_granted",
        /// A ping to a service or egress address was answered.
        EchoAnswered = "echo_answered",
        /// A UDP datagram was answered with "port unreachable".
        PortUnreachableSent = "port_unreachable_sent",
        /// A heartbeat registered an endpoint or renewed its lease.
        HeartbeatAccepted = "heartbeat_accepted",
        /// A gap in an endpoint's sequence numbers showed a lost heartbeat.
        HeartbeatLost = "heartbeat_lost",
        /// An endpoint was challenged, with or without a heartbeat of its own.
        ChallengeSent = "challenge_sent",
        /// An endpoint was told to raise its takeover count, or one of version 0.3 its epoch.
        CounterRaised = "counter_raised",
        /// A heartbeat advanced this gateway's cluster time by 1 s or more.
        ClusterTimeJumped = "cluster_time_jumped",
        /// A heartbeat's cluster time was over 300 years ahead of this gateway's wall clock.
        ClusterTimeIgnored = "cluster_time_ignored",
        /// An incarnation was told that it is fenced.
        EndpointFenced = "endpoint_fenced",
        /// A revoked credential was presented.
        EndpointRevoked = "endpoint_revoked",
        /// An incarnation entered the directory.
        EndpointRegistered = "endpoint_registered",
        /// An incarnation said goodbye.
        Goodbye = "goodbye",
        /// An incarnation departed because another proved that it holds the address.
        AddressTakeover = "address_takeover",
        /// This gateway or another watcher has missed an endpoint's heartbeat. It counts up to three times
        /// for each watcher.
        EndpointSuspected = "endpoint_suspected",
    }
}

impl Event {
    /// One event for each row of the recovery outcome table.
    pub const OUTCOMES: [Self; 14] = [
        Self::SessionRecovered,
        Self::SessionClosed,
        Self::BackupRepaired,
        Self::BackupLost,
        Self::SessionDenied,
        Self::SegmentDenied,
        Self::StaleIncarnation,
        Self::PeerDeparted,
        Self::DirectoryBehind,
        Self::QueryTimedOut,
        Self::EndpointUnknown,
        Self::LeaseLapsed,
        Self::KeyNotKnownYet,
        Self::DatagramRelayed,
    ];
}

labelled_enum! {
    /// Why a datagram, frame or packet was dropped.
    DropReason {
        /// It does not parse.
        Malformed = "malformed",
        /// Its protocol version is unknown.
        UnsupportedVersion = "unsupported_version",
        /// Its IP packet has options, or a protocol or ICMP type that is not carried.
        UnsupportedPacket = "unsupported_packet",
        /// Its inner packet has no session option.
        MissingOption = "missing_option",
        /// A checksum of a SYN or SYN-ACK is wrong.
        BadChecksum = "bad_checksum",
        /// Its frame type is unknown, or does not belong on this socket.
        UnexpectedFrame = "unexpected_frame",
        /// Its TCP flags do not belong in its frame type.
        UnexpectedFlags = "unexpected_flags",
        /// It lacks a valid tag from a registered sender.
        Unauthenticated = "unauthenticated",
        /// It is shorter than the reply that it asks for.
        InsufficientPadding = "insufficient_padding",
        /// No gateway issued its session id.
        InvalidSessionId = "invalid_session_id",
        /// Its source, tuple or identifier is not the record's.
        RecordMismatch = "record_mismatch",
        /// A device's segment came from an address that it has yet to prove.
        UnprovenAddress = "unproven_address",
        /// An address proof had a wrong cookie or tag.
        InvalidAddressProof = "invalid_address_proof",
        /// A device moved to an address outside its service's `allowed_sources`.
        SourceNotAllowed = "source_not_allowed",
        /// Its backup does not verify.
        InvalidBackup = "invalid_backup",
        /// Its backup is under a key or version that this gateway does not have yet.
        UnknownKey = "unknown_key",
        /// The receiver is not in the directory or not in lease.
        ReceiverUnreachable = "receiver_unreachable",
        /// The recovery table, or the share of this holder, source or session, is full.
        RecoveryFull = "recovery_full",
        /// The memory for held packets, or the share of this holder, source or session, is full.
        HoldFull = "hold_full",
        /// It repeats a segment that a recovery holds, or a SYN that is queued.
        SpuriousRetransmission = "spurious_retransmission",
        /// It is the SYN-ACK of another gateway's SYN, and this worker is saturated.
        OpenDeferred = "open_deferred",
        /// It was held, and its recovery did not succeed.
        RecoveryFailed = "recovery_failed",
        /// It is an answer that nothing waits for.
        StaleAnswer = "stale_answer",
        /// The directory is full of endpoints in lease.
        DirectoryFull = "directory_full",
        /// The runtime has not taken the earlier gossip.
        GossipFull = "gossip_full",
        /// Hosts of groups asked for their credentials faster than a worker answers.
        EnrollmentRate = "enrollment_rate",
        /// It is a SYN-ACK, and the flow log cannot be written.
        FlowLogBlocked = "flow_log_blocked",
        /// It is a copy of a plain flow's first bytes, and its sender may have sent another since.
        DeadlinePassed = "deadline_passed",
        /// It is a plain peer's, for no service address and no egress prefix.
        UnknownDestination = "unknown_destination",
        /// It is a plain peer's, and longer than the MSS allows.
        Oversized = "oversized",
        /// It is for a plain peer, from an address and port that its endpoint may not use.
        ForbiddenSource = "forbidden_source",
        /// A fragment or a part of it did not arrive in time, overlapped another, or found no room.
        Incomplete = "incomplete",
        /// It is for a UDP service that has no backend, or whose `access`, `allowed_sources` or `limits` exclude it.
        DatagramRefused = "datagram_refused",
        /// It is UDP or ICMP, beyond the share that those have while TCP flows wait for their recovery, or that
        /// searches for connection ids have.
        DatagramShed = "datagram_shed",
        /// It has a DTLS or QUIC connection id that no backend knows.
        UnknownConnectionId = "unknown_connection_id",
        /// It is a ping beyond the rate that a worker answers.
        IcmpRate = "icmp_rate",
    }
}

impl From<ParseError> for DropReason {
    fn from(error: ParseError) -> Self {
        match error {
            ParseError::UnsupportedVersion => Self::UnsupportedVersion,
            ParseError::UnknownFrame => Self::UnexpectedFrame,
            ParseError::UnsupportedPacket => Self::UnsupportedPacket,
            ParseError::MissingSessionOption => Self::MissingOption,
            ParseError::BadChecksum => Self::BadChecksum,
            _ => Self::Malformed,
        }
    }
}

/// Indexed by [`ResetCause`].
pub(crate) const RESET_LABELS: [&str; 4] = ["denied", "closed", "peer_departed", "backup_lost"];
/// Indexed by [`RefuseReason`].
pub(crate) const REFUSAL_LABELS: [&str; 11] = [
    "missing_option",
    "no_route",
    "no_backend",
    "ports_exhausted",
    "not_listening",
    "overloaded",
    "forbidden",
    "own_service",
    "access_denied",
    "egress_conflict",
    "limit_reached",
];
const DROP_OFFSET: usize = Event::ALL.len();
const RESET_OFFSET: usize = DROP_OFFSET + DropReason::ALL.len();
const REFUSAL_OFFSET: usize = RESET_OFFSET + RESET_LABELS.len();
const COUNTER_COUNT: usize = REFUSAL_OFFSET + REFUSAL_LABELS.len();

/// The metric label of `cause`.
pub fn get_reset_label(cause: ResetCause) -> &'static str {
    RESET_LABELS[cause as usize]
}

/// The metric label of `reason`.
pub fn get_refusal_label(reason: RefuseReason) -> &'static str {
    REFUSAL_LABELS[reason as usize]
}

/// The totals of one worker or controller since it was created.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Counters([u64; COUNTER_COUNT]);

impl Counters {
    /// How often `event` happened.
    pub fn get_event(&self, event: Event) -> u64 {
        self.0[event as usize]
    }

    /// The number of drops for `reason`.
    pub fn get_drop(&self, reason: DropReason) -> u64 {
        self.0[DROP_OFFSET + reason as usize]
    }

    /// Every counter as family, label and count. The families are `event`, `drop`, `reset` and
    /// `refusal`.
    pub fn iter(&self) -> impl Iterator<Item = (&'static str, &'static str, u64)> {
        (Event::ALL
            .map(|event| ("event", event.get_name()))
            .into_iter())
        .chain(DropReason::ALL.map(|reason| ("drop", reason.get_name())))
        .chain(RESET_LABELS.map(|label| ("reset", label)))
        .chain(REFUSAL_LABELS.map(|label| ("refusal", label)))
        .zip(&self.0)
        .map(|((family, label), &count)| (family, label, count))
    }

    pub(crate) fn count_event(&mut self, event: Event) {
        self.add_events(event, 1);
    }

    /// Counts `event` `count` times.
    pub fn add_events(&mut self, event: Event, count: usize) {
        self.0[event as usize] += count as u64;
    }

    pub(crate) fn count_drop(&mut self, reason: DropReason) {
        self.0[DROP_OFFSET + reason as usize] += 1;
    }

    pub(crate) fn count_reset(&mut self, cause: ResetCause) {
        self.0[RESET_OFFSET + cause as usize] += 1;
    }

    pub(crate) fn count_refusal(&mut self, reason: RefuseReason) {
        self.0[REFUSAL_OFFSET + reason as usize] += 1;
    }
}

impl Default for Counters {
    fn default() -> Self {
        Self([0; COUNTER_COUNT])
    }
}

impl AddAssign<&Self> for Counters {
    fn add_assign(&mut self, other: &Self) {
        for (total, count) in self.0.iter_mut().zip(other.0) {
            *total += count;
        }
    }
}
