//! What the agent keeps for one flow.

use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::prefetch::prefetch_bytes;
use pumice_wire::{EndpointId, Instant, SessionId, Tuple};

use crate::backup_store::StoredBackup;
use crate::link::Target;
use crate::liveness::Liveness;
use crate::steering::{GatewayKey, View};
use crate::timer_queue::Timer;

/// A handle of a flow. After the flow is removed, the handle matches no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FlowId {
    pub(crate) index: u32,
    pub(crate) serial: u32,
}

impl FlowId {
    /// A small number that no other current flow of the agent has, for parallel arrays.
    pub fn get_index(self) -> usize {
        self.index as usize
    }
}

/// The addresses and identifiers of a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowInfo {
    /// From the local end to the remote one.
    pub tuple: Tuple,
    /// Absent until an opener has received the SYN-ACK.
    pub session_id: Option<SessionId>,
    /// The peer's identifier, or 0 if it is outside or not known yet.
    pub peer_id: EndpointId,
    /// The gateway that the flow currently uses.
    pub gateway: Option<SocketAddr>,
}

/// How a connection ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// By a reset, a refusal or a timeout. The peer's segments are denied.
    Aborted,
    /// Both FINs are acknowledged, and the peer knows it.
    Closed,
    /// Both FINs are done, but the peer may lack the last ACK. This leaves a tombstone.
    TimeWait,
}

#[derive(Debug)]
pub(crate) enum Phase {
    /// The opener waits for the SYN-ACK. `Flow::session_id` is its nonce.
    Opening {
        cookie: u64,
        syn_count: u8,
        /// Whether the first SYN is held back, because the host is congested.
        is_deferred: bool,
    },
    /// The acceptor waits for the final ACK.
    Accepting {
        is_validated: bool,
        /// The gateway's count of backends tried, which a rejection echoes.
        attempt: u8,
        /// The worker that delivered the SYN, which need not be in the gateway list.
        reply_target: Option<Box<Target>>,
    },
    Established,
    /// The connection is gone, but the flow keeps its tuple and backup until `deadline`.
    Ended {
        ending: Ending,
        deadline: Instant,
    },
    /// Only the handle remains.
    Expired,
}

/// The layout is fixed so that the backup, which segments do not need, comes last.
#[derive(Debug)]
#[repr(C)]
pub(crate) struct Flow {
    pub phase: Phase,
    pub serial: u32,
    pub is_opener: bool,
    /// Whether `session_id` is the session's id and no longer the opener's nonce.
    pub has_session: bool,
    /// Whether the last ACK, such as the handshake's final one, is repeated until a segment arrives.
    pub is_unconfirmed: bool,
    /// Whether the flow has changed its gateway during the current silence.
    pub has_moved: bool,
    /// From the local end to the remote one.
    pub tuple: Tuple,
    pub session_id: SessionId,
    pub peer_id: EndpointId,
    /// The sequence number of the opener's SYN. Both ends hash it to choose gateway and lane.
    pub flow_key: u32,
    pub token: u64,
    pub gateway: GatewayKey,
    /// A device's own knowledge of gateways. Other flows use the agent's.
    pub view: Option<View>,
    pub liveness: Liveness,
    pub timer: Timer,
    /// The epoch of the view in which `gateway` was chosen.
    pub view_epoch: u32,
    pub backup: StoredBackup,
}

impl Flow {
    /// A flow whose SYN or SYN-ACK is not sent yet.
    pub fn new(now: Instant, phase: Phase, tuple: Tuple, session_id: SessionId) -> Self {
        Self {
            serial: 0,
            is_opener: matches!(phase, Phase::Opening { .. }),
            has_session: !matches!(phase, Phase::Opening { .. }),
            phase,
            is_unconfirmed: false,
            has_moved: false,
            tuple,
            session_id,
            peer_id: EndpointId::OUTSIDE,
            flow_key: 0,
            token: 0,
            gateway: GatewayKey::NONE,
            view_epoch: 0,
            view: None,
            liveness: Liveness::new(now),
            timer: Timer::STOPPED,
            backup: StoredBackup::EMPTY,
        }
    }

    /// Starts to load every field but the backup.
    #[inline]
    pub fn prefetch(&self) {
        prefetch_bytes(self, std::mem::offset_of!(Self, backup));
    }

    pub fn get_id(&self, index: u32) -> FlowId {
        FlowId {
            index,
            serial: self.serial,
        }
    }

    pub fn is_opening(&self) -> bool {
        matches!(self.phase, Phase::Opening { .. })
    }

    pub fn is_active(&self) -> bool {
        !matches!(self.phase, Phase::Ended { .. } | Phase::Expired)
    }

    /// Whether a forged SYN, without a completed handshake, could have led to this phase.
    pub fn may_be_forged(&self) -> bool {
        !self.is_opener && (matches!(self.phase, Phase::Accepting { .. }) || self.is_aborted())
    }

    pub fn is_aborted(&self) -> bool {
        matches!(
            self.phase,
            Phase::Ended {
                ending: Ending::Aborted,
                ..
            }
        )
    }

    /// Whether the flow waits for an answer and may repeat a segment to get it.
    pub fn can_resend(&self) -> bool {
        matches!(self.phase, Phase::Opening { .. } | Phase::Established)
            && self.liveness.is_waiting()
    }

    /// When the unanswered flow fails.
    #[inline]
    pub fn get_failure_deadline(&self, user_timeout: Duration) -> Instant {
        if let Some(deadline) = self.liveness.get_orphan_deadline(user_timeout) {
            return deadline;
        }
        // A delayed SYN-ACK may establish the opener just before its connect times out, and it
        // then has a whole timeout for its final ACK.
        let factor = 1 + u32::from(matches!(self.phase, Phase::Accepting { .. }));
        self.liveness
            .get_deadline_after(user_timeout.saturating_mul(factor))
    }

    #[inline]
    pub fn get_deadline(&self, user_timeout: Duration) -> Instant {
        match self.phase {
            Phase::Opening { .. } | Phase::Established => self
                .get_failure_deadline(user_timeout)
                .min(self.liveness.get_resend_deadline())
                .min(self.view.as_ref().map_or(Instant::MAX, View::get_deadline)),
            Phase::Accepting { .. } => self.get_failure_deadline(user_timeout),
            Phase::Ended { deadline, .. } => deadline,
            Phase::Expired => Instant::MAX,
        }
    }
}
