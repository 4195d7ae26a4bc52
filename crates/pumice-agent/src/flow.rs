//! What the agent keeps for one flow.

use std::net::SocketAddr;
use std::num::NonZeroU8;
use std::time::Duration;

use pumice_wire::{
    AddressCounter, EndpointId, InnerAddress, Instant, NatMark, Nonce, SegmentHeader, SessionId,
    TcpFlags, Tuple,
};

use crate::backup_store::StoredBackup;
use crate::cluster::discovery::GatewayKey;
use crate::cluster::host::LOCAL_HOST;
use crate::cluster::link::Target;
use crate::failover::{ResendTimer, WaitReason};
use crate::sequence_tracker::{Observation, SentKind, SequenceTracker};
use crate::timer_queue::Timer;

/// A zero window over content in flight counts as an answer after this many timeouts, which are those
/// of a failover.
const SHRUNK_WINDOW_TIMEOUT_COUNT: u8 = 4;
/// The resend interval while the peer answers with such a window.
const SHRUNK_WINDOW_INTERVAL: Duration = Duration::from_secs(1);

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
    /// When the peer's latest segment arrived.
    pub last_receive_time: Instant,
    /// If the peer is plain TCP: the tuple of the packets that it receives.
    pub plain_tuple: Option<Tuple>,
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
        /// The transport's differentiated services codepoint, in case the server is plain.
        dscp: u8,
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
    /// The connection is gone, but the flow keeps its tuple and backup until `deadline`. That is
    /// [`Instant::ZERO`] once the tuple is free and only an RST or the last ACK is left to deliver.
    Ended {
        ending: Ending,
        deadline: Instant,
    },
    /// Only the handle remains.
    Expired,
}

/// What one end knows about the path to the flow's device. Its values are bytes, which need no alignment.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ReturnPath {
    /// Any gateway reaches the peer, and this end cannot migrate.
    Fixed,
    /// This end is the device, and proves a new address with this nonce.
    Device([u8; 8]),
    /// The peer is the device, and was last heard through this gateway. Its NAT may admit no other.
    Holder([u8; 8]),
    /// Likewise, but the device uses the anycast address, so every gateway passes its NAT.
    AnycastHolder([u8; 8]),
    /// The peer is outside, uses the anycast address without a NAT, and was last heard through this gateway.
    AnycastPeer([u8; 8]),
    /// The peer may be a device whose NAT admits one unknown gateway. Every gateway gets a resend once
    /// the flow has had this many timeouts.
    Unknown(u8),
}

impl ReturnPath {
    pub fn from_nonce(nonce: Nonce) -> Self {
        Self::Device(nonce.0.to_ne_bytes())
    }

    pub fn from_gateway(key: GatewayKey, mark: NatMark) -> Self {
        match mark {
            NatMark::Steered => Self::Holder(key.0.to_ne_bytes()),
            NatMark::Anycast => Self::AnycastHolder(key.0.to_ne_bytes()),
            NatMark::AnycastWithoutNat => Self::AnycastPeer(key.0.to_ne_bytes()),
        }
    }

    pub fn get_nonce(self) -> Option<Nonce> {
        match self {
            Self::Device(bytes) => Some(Nonce(u64::from_ne_bytes(bytes))),
            _ => None,
        }
    }

    /// The gateway that routers have chosen for an outside peer with `anycast`.
    pub fn get_anycast_gateway(self) -> Option<GatewayKey> {
        match self {
            Self::AnycastHolder(bytes) | Self::AnycastPeer(bytes) => {
                Some(GatewayKey(u64::from_ne_bytes(bytes)))
            }
            _ => None,
        }
    }

    pub fn get_peer_gateway(self) -> Option<GatewayKey> {
        match self {
            Self::Holder(bytes) | Self::AnycastHolder(bytes) => {
                Some(GatewayKey(u64::from_ne_bytes(bytes)))
            }
            _ => None,
        }
    }
}

/// A time in ticks of 64 ms, modulo 255. An `Option` of it takes the one byte that a flow has left.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CoarseTime(NonZeroU8);

impl CoarseTime {
    const TICK_MILLIS: u64 = 64;
    const TICK_COUNT: u64 = 255;

    pub fn new(now: Instant) -> Self {
        let tick = now.as_millis() / Self::TICK_MILLIS % Self::TICK_COUNT;
        Self(NonZeroU8::MIN.saturating_add(tick as u8))
    }

    /// The time until `now`, to within a tick, modulo 16.32 s.
    pub fn get_age(self, now: Instant) -> Duration {
        let [start, end] = [self, Self::new(now)].map(|time| u64::from(time.0.get()));
        let tick_count = (end + Self::TICK_COUNT - start) % Self::TICK_COUNT;
        Duration::from_millis(tick_count * Self::TICK_MILLIS)
    }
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
    /// Whether the peer may hold an established connection that only this end's RST would end.
    pub is_peer_connected: bool,
    /// Whether the resend timer replaces TCP's retransmissions, which have no jitter and would double
    /// the load. Any segment from the peer ends this.
    pub is_suppressing_retransmissions: bool,
    /// From the local end to the remote one.
    pub tuple: Tuple,
    pub session_id: SessionId,
    pub peer_id: EndpointId,
    /// The sequence number of the opener's SYN. Both ends hash it to choose gateway and lane.
    pub flow_key: u32,
    pub token: u64,
    pub gateway: GatewayKey,
    pub sequences: SequenceTracker,
    pub resend_timer: ResendTimer,
    pub timer: Timer,
    pub host_index: u32,
    /// The epoch of the host's gateway table in which `gateway` was chosen.
    pub gateway_epoch: u32,
    /// The latest counter that this end has stored or claimed.
    pub address_counter: AddressCounter,
    /// When this device sent its latest proof, unless the flow has timed out since.
    pub proof_time: Option<CoarseTime>,
    pub return_path: ReturnPath,
    pub backup: StoredBackup,
}

impl Flow {
    /// A flow whose SYN or SYN-ACK is not sent yet.
    pub fn new(now: Instant, phase: Phase, tuple: Tuple, session_id: SessionId) -> Self {
        Self {
            serial: 0,
            is_opener: matches!(phase, Phase::Opening { .. }),
            has_session: !matches!(phase, Phase::Opening { .. }),
            is_peer_connected: matches!(phase, Phase::Established),
            phase,
            is_suppressing_retransmissions: false,
            proof_time: None,
            tuple,
            session_id,
            peer_id: EndpointId::OUTSIDE,
            flow_key: 0,
            token: 0,
            gateway: GatewayKey::NONE,
            gateway_epoch: 0,
            host_index: LOCAL_HOST,
            sequences: SequenceTracker::new(now),
            resend_timer: ResendTimer::default(),
            timer: Timer::STOPPED,
            address_counter: AddressCounter::INITIAL,
            return_path: ReturnPath::Fixed,
            backup: StoredBackup::EMPTY,
        }
    }

    pub fn get_id(&self, index: u32) -> FlowId {
        FlowId {
            index,
            serial: self.serial,
        }
    }

    /// The flow's [`FlowHandle::serial`](pumice_wire::FlowHandle::serial). A restarted agent restores `session_id`,
    /// and assigns `serial` anew.
    pub fn compute_handle_serial(&self) -> u32 {
        pumice_wire::mix_bits(self.session_id.0) as u32
    }

    /// The acceptor's inner address, as this end knows it.
    #[inline]
    pub fn get_service_address(&self) -> InnerAddress {
        if self.is_opener {
            self.tuple.destination
        } else {
            self.tuple.source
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

    /// Records a transmission, and returns whether the peer must answer it.
    #[inline]
    pub fn handle_sent(&mut self, now: Instant, header: &SegmentHeader, length: usize) -> bool {
        if length > 0 || header.flags.intersects(TcpFlags::FIN | TcpFlags::RST) {
            self.sequences.try_cancel_optional_probe();
        }
        let (was_waiting, was_required) = (
            self.sequences.is_waiting(),
            self.sequences.is_answer_required(),
        );
        let is_reply = self.sequences.is_new_acknowledgment(header);
        let had_content = self.sequences.is_content_awaited();
        let kind = self.sequences.handle_sent(header, length);
        match kind {
            SentKind::Original if !was_required => {
                self.resend_timer.restart(now);
                self.resend_timer.set_sample_valid(true);
                if is_reply && !self.is_opener {
                    self.resend_timer.reason = WaitReason::Peer;
                }
            }
            SentKind::Original if !had_content && self.sequences.is_content_awaited() => {
                self.resend_timer.handle_first_content(now)
            }
            SentKind::Retransmission => self.resend_timer.set_sample_valid(false),
            SentKind::Unanswered
                if header.flags.contains(TcpFlags::RST) && self.is_peer_connected =>
            {
                self.is_peer_connected = false;
                self.sequences.set_reset_unconfirmed(true);
                self.resend_timer.restart(now);
            }
            SentKind::Unanswered if !was_waiting && self.sequences.is_waiting() => {
                self.resend_timer.restart(now)
            }
            _ => {}
        }
        kind != SentKind::Unanswered
    }

    /// Ends the wait if it is only for a window update, and not for a probe of the transport too. Returns
    /// whether it was.
    pub fn try_cancel_window_update(&mut self) -> bool {
        !self.resend_timer.has_transport_probe() && self.sequences.try_cancel_window_update()
    }

    /// If the transport's segment is to be cut to a loss probe, the offset of the probe in its payload.
    #[inline]
    pub fn take_loss_probe_offset(
        &mut self,
        header: &SegmentHeader,
        length: usize,
    ) -> Option<usize> {
        (self.sequences).take_loss_probe_offset(header, length, self.resend_timer.is_path_slow())
    }

    /// Records a segment. If it has progress, [`Self::handle_answer`] must follow.
    #[inline]
    pub fn handle_received(
        &mut self,
        now: Instant,
        header: &SegmentHeader,
        length: usize,
    ) -> Observation {
        self.is_suppressing_retransmissions = false;
        if header.flags.contains(TcpFlags::RST) {
            self.handle_peer_reset(now);
        }
        let is_zero_window_trusted = self.resend_timer.timeout_count >= SHRUNK_WINDOW_TIMEOUT_COUNT;
        (self.sequences).handle_received(now, header, length, is_zero_window_trusted)
    }

    #[inline]
    pub fn handle_answer(&mut self, now: Instant) {
        self.resend_timer.handle_answer(now);
        if self.sequences.is_window_shrunk() {
            self.resend_timer.set_deadline(now + SHRUNK_WINDOW_INTERVAL);
        }
    }

    /// Takes an ACK that repeats the last one and reports no gap. Returns whether to repeat the payload now.
    ///
    /// Without SACK it may also answer a segment that follows a gap, so the next resend repeats the payload.
    /// After a loss probe that is due at once, except on a slow path, whose queue holds many earlier probes.
    #[cold]
    pub fn handle_redundant_ack(&mut self, now: Instant, user_timeout: Duration) -> bool {
        let timer = &mut self.resend_timer;
        let was_path_slow = timer.is_path_slow();
        timer.handle_redundant_ack(now, user_timeout);
        if self.sequences.is_sack_permitted() {
            return false;
        }
        timer.request_payload();
        !was_path_slow && timer.timeout_count > 0 && self.sequences.take_sent_loss_probe()
    }

    /// Records that the peer has no connection left, so that it needs no RST.
    pub fn handle_peer_reset(&mut self, now: Instant) {
        self.is_peer_connected = false;
        if let Phase::Ended { deadline, .. } = &mut self.phase {
            *deadline = now.max(*deadline);
            self.sequences.set_reset_unconfirmed(false);
        }
    }

    /// Repeats the last ACK, with a probe, until a segment without SYN arrives.
    pub fn expect_confirmation(&mut self, now: Instant) {
        self.sequences.expect_confirmation();
        self.resend_timer.restart(now);
    }

    /// Repeats the last ACK of a close, with a probe, until the peer confirms or denies it.
    pub fn expect_close_confirmation(&mut self, now: Instant) {
        self.sequences.expect_close_confirmation();
        self.resend_timer.restart(now);
    }

    /// Whether TCP's own timer will repeat the awaited segment about as soon as a second timeout would.
    pub fn has_prompt_retransmission(&self) -> bool {
        self.sequences.is_content_awaited()
            && !self.is_opening()
            && self.resend_timer.get_base_timeout() < SHRUNK_WINDOW_INTERVAL / 2
    }

    /// Whether the flow waits for an answer and may repeat a segment to get it.
    #[inline]
    pub fn can_resend(&self) -> bool {
        match self.phase {
            Phase::Opening { .. } | Phase::Established => self.sequences.is_waiting(),
            Phase::Ended { .. } => self.sequences.is_ending_unconfirmed(),
            Phase::Accepting { .. } | Phase::Expired => false,
        }
    }

    /// When the unanswered flow fails, which is not before `grace_end`, or the ended one expires.
    #[inline]
    pub fn get_final_deadline(&self, user_timeout: Duration, grace_end: Instant) -> Instant {
        let receive_time = self.sequences.last_receive_time;
        let wait_end = grace_end.max(self.resend_timer.get_wait_end(receive_time, user_timeout));
        match self.phase {
            Phase::Ended { deadline, .. } if self.can_resend() => deadline.max(wait_end),
            Phase::Ended { deadline, .. } => deadline,
            Phase::Expired => Instant::MAX,
            // A delayed SYN-ACK may establish the opener just before its connect times out, and it
            // then has a whole timeout for its final ACK.
            Phase::Accepting { .. } if self.sequences.is_waiting() => {
                wait_end.max(self.resend_timer.wait_start + user_timeout + user_timeout)
            }
            // The transport has not answered the SYN, and the opener has stopped repeating it.
            Phase::Accepting { .. } => wait_end,
            _ => match self.sequences.get_orphan_deadline(user_timeout) {
                Some(deadline) => deadline.max(grace_end),
                None if self.sequences.is_waiting() => wait_end,
                None => Instant::MAX,
            },
        }
    }

    /// When the ended flow frees its tuple.
    #[inline]
    pub fn get_linger_deadline(&self) -> Instant {
        match self.phase {
            Phase::Ended { deadline, .. } if deadline != Instant::ZERO => deadline,
            _ => Instant::MAX,
        }
    }

    #[inline]
    pub fn get_resend_deadline(&self) -> Instant {
        match self.can_resend() {
            true => self.resend_timer.get_deadline(),
            false => Instant::MAX,
        }
    }
}
