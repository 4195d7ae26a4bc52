//! What one recovery knows. The decisions are in `worker::outcomes`.

use std::net::SocketAddr;
use std::num::NonZeroU64;

use pumice_wire::{
    AddressCounter, DatagramFlags, DatagramHeader, EndpointId, Incarnation, Instant, ResetCause,
    SequenceNumber, SessionFlags, SessionId,
};

use super::held_packets::PacketQueue;
use super::quota::Accounts;
use crate::Locator;
use crate::directory::IncarnationOrder;
use crate::record::PacketKey;

/// Where a datagram came from, and how to answer it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Source {
    pub address: SocketAddr,
    pub lane: u8,
    /// How an outside sender gets its answers.
    pub flags: SessionFlags,
    /// Whether a peer has relayed the datagram.
    pub is_relayed: bool,
    /// Whether the sender cannot choose its gateway, and no gateway has relayed the datagram yet.
    pub is_relayable: bool,
    /// Whether the sender says that it is inside, and so ignores a `Reset` without a tag.
    pub requires_tag: bool,
    /// That of a `PortProof` ahead of the packet, until it is checked.
    pub port_tag: Option<NonZeroU64>,
}

impl Source {
    #[inline]
    pub fn new(address: SocketAddr, header: DatagramHeader, is_relayed: bool) -> Self {
        let is_anycast = header.flags.contains(DatagramFlags::ANYCAST);
        let requires_tag = header.flags.contains(DatagramFlags::PRIORITY);
        let mut flags = SessionFlags::empty();
        flags.set(
            SessionFlags::UNBUNDLED,
            header.flags.contains(DatagramFlags::UNBUNDLED),
        );
        // An inside endpoint tells gateways apart by their data addresses, so it is never answered from the anycast address.
        flags.set(SessionFlags::ANYCAST, is_anycast && !requires_tag);
        Self {
            address,
            lane: header.lane,
            flags,
            is_relayed,
            is_relayable: is_anycast && !is_relayed,
            requires_tag,
            port_tag: None,
        }
    }
}

/// Why a record is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// To forward the source's packets.
    Forward(PacketKey),
    /// To check that the source, which denied a segment, is the holder's peer.
    ResetHolder {
        session_id: SessionId,
        holder_id: EndpointId,
        denier: Locator,
        cause: ResetCause,
        /// From a `TaggedDeny`: a device's denial counts only if the record's nonce has this tag.
        nonce_tag: Option<u32>,
    },
}

impl Purpose {
    pub fn get_session_id(&self) -> SessionId {
        match *self {
            Self::Forward(key) => key.session_id,
            Self::ResetHolder { session_id, .. } => session_id,
        }
    }

    /// The endpoint that the frame names as the holder, or 0 if the source is the holder.
    pub fn get_peer_id(&self) -> EndpointId {
        match *self {
            Self::Forward(key) => key.peer_id,
            Self::ResetHolder { holder_id, .. } => holder_id,
        }
    }
}

/// What the holder has answered, other than a record or *closed*.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HolderAnswer {
    /// This process does not have the session.
    Unknown(IncarnationOrder),
    /// This incarnation has the session, but its copy does not verify.
    Damaged(Incarnation),
}

/// What the sender's copy of the backup has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SenderCopy {
    /// The record names this process as the holder.
    Verified(IncarnationOrder),
    Unverifiable,
}

/// What a recovery waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// The answer to another recovery's query for the same session, or nothing yet.
    New,
    /// This holder's answer.
    AskingHolder(EndpointId),
    AskingSender,
    /// The holder's answer to a `PortChange`, whose record followed the one with this counter.
    ChangingPort(AddressCounter),
    /// The holder's backup with the source's address, which follows the device's proof. The value
    /// is the counter of the record that the gateway has.
    AwaitingProof {
        record_counter: AddressCounter,
        needs_signature: bool,
    },
    /// A change of the directory or of the keys.
    Blocked,
}

/// The state for one session, source and purpose.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Recovery {
    pub purpose: Purpose,
    pub source: Source,
    pub started_at: Instant,
    /// The sequence number and length of the latest held segment with payload.
    pub last_segment: Option<(SequenceNumber, u16)>,
    /// The holder in whose window it has a slot.
    pub slot: Option<EndpointId>,
    pub holder_answer: Option<HolderAnswer>,
    pub sender_copy: Option<SenderCopy>,
    pub is_key_unknown: bool,
    /// False while the source has sent only RSTs, which are never answered.
    pub expects_answer: bool,
    /// When the source was last sent `Queued`.
    pub notified_at: Option<Instant>,
    /// The bytes received from the source and not yet spent on queries to it.
    pub reply_budget: u32,
    pub packets: PacketQueue,
    pub phase: Phase,
    pub phase_started_at: Instant,
    /// When it was first blocked. An eviction may send it back to its holder in between.
    pub blocked_at: Instant,
    /// The queries sent in this phase.
    pub query_count: u8,
    /// When the latest of them was sent.
    pub queried_at: Instant,
    /// When the timer fires.
    pub deadline: Instant,
    pub(super) serial: u32,
    pub(super) accounts: Accounts,
}

impl Recovery {
    /// Enters `phase` unless the recovery is in it.
    pub fn set_phase(&mut self, now: Instant, phase: Phase) {
        if self.phase == phase {
            return;
        }
        if phase == Phase::Blocked {
            self.blocked_at = self.blocked_at.min(now);
        }
        (self.phase, self.phase_started_at, self.query_count) = (phase, now, 0);
    }
}
