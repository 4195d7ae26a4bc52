//! What endpoints record. All times are [`Micros`] since the start of the load.

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::{FlowId, Micros, Side, Target};

/// One entry of an endpoint's stream.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Record {
    /// See [`EndRecord`].
    End(EndRecord),
    /// See [`ExchangeRecord`].
    Exchange(ExchangeRecord),
    /// See [`DropRecord`].
    Drop(DropRecord),
    /// See [`StrayRecord`].
    Stray(StrayRecord),
    /// See [`IdentityRecord`].
    Identity(IdentityRecord),
    /// See [`SampleRecord`].
    Sample(SampleRecord),
    /// See [`LateAcknowledgementRecord`].
    LateAcknowledgement(LateAcknowledgementRecord),
    /// See [`UnknownSessionRecord`].
    UnknownSession(UnknownSessionRecord),
    /// See [`WindowRecord`].
    Window(WindowRecord),
}

/// One lifetime of an endpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Endpoint {
    /// The name that events use.
    pub target: Target,
    /// 0 when first started (by `add` too), and one more after each later `restart`, `move`,
    /// `replace` or `add`.
    pub generation: u32,
}

/// The other end of a flow, as far as this end has learned it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    /// From the schedule, the session option or the payload.
    pub target: Target,
    /// From the payload. Without it, a fault during the handshake excuses the flow.
    pub generation: Option<u32>,
}

impl From<Endpoint> for Peer {
    fn from(Endpoint { target, generation }: Endpoint) -> Self {
        let generation = Some(generation);
        Self { target, generation }
    }
}

/// The inner addresses of a connection as one end sees them. The acceptor's is the public tuple.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tuple {
    /// This end's address and port.
    pub local: (IpAddr, u16),
    /// The other end's address and port.
    pub remote: (IpAddr, u16),
}

impl Tuple {
    /// The tuple between two socket addresses.
    pub fn new(local: SocketAddr, remote: SocketAddr) -> Self {
        Self {
            local: (local.ip(), local.port()),
            remote: (remote.ip(), remote.port()),
        }
    }
}

/// What one application saw of one connection.
///
/// An opener writes one for each `connect`, an acceptor for each `accept`, when the connection ends
/// or the run does. A process that may be sent SIGKILL also writes an [`Outcome::Provisional`] one
/// once the flow is known, and flushes at least once a second.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EndRecord {
    /// `None` only at an acceptor that never learned the flow.
    pub flow: Option<FlowId>,
    /// Which end this is.
    pub side: Side,
    /// The writer.
    pub endpoint: Endpoint,
    /// The other end. An acceptor may leave it out, since the schedule names the opener.
    pub peer: Option<Peer>,
    /// The `session_id`, or 0 if none was assigned.
    pub session: u64,
    /// The tuple when the record is written.
    pub tuple: Tuple,
    /// Whether the tuple, the session or the peer ever differed from its value at establishment.
    pub has_changed: bool,
    /// When the opener sent its first SYN, or the acceptor accepted.
    pub opened_at: Micros,
    /// When `connect` or `accept` succeeded.
    pub established_at: Option<Micros>,
    /// When `outcome` happened, or, for a connection still open, when the record was written.
    pub ended_at: Micros,
    /// How the connection ended.
    pub outcome: Outcome,
    /// Bytes written by the application.
    pub bytes_sent: u64,
    /// Bytes read by the application.
    pub bytes_received: u64,
    /// Reads whose bytes differed from the expected ones.
    pub mismatch_count: u32,
    /// Exchanges finished, as initiator (response read) or responder (response written).
    pub completed_exchanges: u32,
    /// Exchanges begun, in either role, and not finished.
    pub pending_exchanges: u32,
    /// This end's part in the sweep.
    pub sweep: Sweep,
    /// Set if something sent was unacknowledged at `ended_at`. P5 is timed from it.
    pub unanswered: Option<Unanswered>,
}

impl EndRecord {
    /// The record of a connection just opened: provisional, with nothing established or sent.
    pub fn new(side: Side, endpoint: Endpoint, tuple: Tuple, opened_at: Micros) -> Self {
        Self {
            flow: None,
            side,
            endpoint,
            peer: None,
            session: 0,
            tuple,
            has_changed: false,
            opened_at,
            established_at: None,
            ended_at: opened_at,
            outcome: Outcome::Provisional,
            bytes_sent: 0,
            bytes_received: 0,
            mismatch_count: 0,
            completed_exchanges: 0,
            pending_exchanges: 0,
            sweep: Sweep::NotSwept,
            unanswered: None,
        }
    }
}

/// The transmissions of an end since the last acknowledgement that it received.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unanswered {
    /// The first of them that went to a live gateway.
    pub first_sent_at: Micros,
    /// The last of them.
    pub last_sent_at: Micros,
}

/// How a connection ended at one end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Not known yet. A later record of the same connection supersedes this one.
    Provisional,
    /// Still connecting, open or closing when the run ended.
    Open,
    /// Closed in both directions, with the end of stream where the workload puts it.
    Closed,
    /// The application read a clean end of stream anywhere else.
    UnexpectedEof,
    /// `connect` was refused explicitly.
    Refused,
    /// The application got a reset error that came from the network.
    Reset,
    /// The application got an error because its own `user_timeout` or keepalive expired.
    TimedOut,
    /// Aborted by a `forget` or an `abort` event.
    Forgotten,
    /// The endpoint was stopped by a fault, in a process that could still write.
    Died,
    /// The device lost power, by a `vanish` event.
    Vanished,
}

/// One end's part in the sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sweep {
    /// It neither sent nor read a sweep request.
    NotSwept,
    /// It sent the request, and read no complete response.
    Started,
    /// It sent the request, and read the response.
    Completed,
    /// It read the request, and wrote the response.
    Answered,
}

/// Why an exchange started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExchangeKind {
    /// The first of a flow. It is scheduled at the initiator's establishment.
    Opening,
    /// From the class's `interval`.
    Periodic,
    /// From the burst with this index into [`Schedule::events`](crate::Schedule::events).
    Burst(u32),
    /// The final one.
    Sweep,
}

/// The indices of the gateways that one end used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayPath {
    /// The gateway that it last sent to.
    pub send: u16,
    /// The gateway that it last received from.
    pub receive: u16,
}

/// One request and its response, written by the initiator when it completes or can no longer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExchangeRecord {
    /// The flow.
    pub flow: FlowId,
    /// The initiator.
    pub side: Side,
    /// Why it started.
    pub kind: ExchangeKind,
    /// When it was due, however late it really started.
    pub scheduled_at: Micros,
    /// When this end last completed an exchange, in either role, or else its establishment.
    pub previous_at: Micros,
    /// The path at `previous_at`.
    pub path_before: GatewayPath,
    /// The path at `completed_at`, or when the record is written.
    pub path_after: GatewayPath,
    /// The request's first transmission to any gateway.
    pub first_sent_at: Option<Micros>,
    /// The request's first transmission to a gateway that was not killed, paused or isolated.
    pub first_live_at: Option<Micros>,
    /// When the request's first byte was acknowledged.
    pub acknowledged_at: Option<Micros>,
    /// When the response's last byte was read.
    pub completed_at: Option<Micros>,
}

/// Bytes or a FIN waited longer than [`RECOVERY_BOUND`](crate::RECOVERY_BOUND) for their
/// acknowledgement. It covers what an [`ExchangeRecord`] does not: all but a request's first byte.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LateAcknowledgementRecord {
    /// The flow.
    pub flow: FlowId,
    /// The sender.
    pub side: Side,
    /// See [`ExchangeRecord::previous_at`].
    pub previous_at: Micros,
    /// The path at `previous_at`.
    pub path_before: GatewayPath,
    /// The path at `acknowledged_at`.
    pub path_after: GatewayPath,
    /// The first transmission to a gateway that survived.
    pub first_live_at: Micros,
    /// When the acknowledgement arrived.
    pub acknowledged_at: Micros,
}

/// A segment arrived at a backend, client or server that did not have its session. A plain peer's
/// segment is recorded only if it has a payload.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnknownSessionRecord {
    /// The writer.
    pub receiver: Target,
    /// The segment's `session_id`.
    pub session: u64,
    /// When it arrived.
    pub at: Micros,
}

/// A receive window that had been closed was advertised as open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WindowRecord {
    /// The `session_id`.
    pub session: u64,
    /// The end whose window it is.
    pub reader: Side,
    /// Whether the times are those at which `reader` sent, rather than its peer received.
    pub is_sent: bool,
    /// The first segment with a zero window.
    pub closed_at: Micros,
    /// The next one with an open window, or [`NEVER`](crate::NEVER).
    pub opened_at: Micros,
}

/// In the simulator: an end received a segment that acknowledged new data or opened a closed window.
/// That restarts its `user_timeout`, even if TCP discards the segment's data as old.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AnswerRecord {
    /// The `session_id`.
    pub session: u64,
    /// The end that received it.
    pub side: Side,
    /// When.
    pub at: Micros,
}

/// Why a flow need not meet the 2 s bounds of P4 and P5.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Waiver {
    /// The emulated network lost or much delayed one of its packets.
    LostPacket,
    /// One of its ends was paused, isolated or stopped.
    UnavailableEnd,
    /// No gateway was running and reachable.
    NoGateway,
    /// In the simulator: a recovery table that the seed had shrunk was full.
    FullRecoveryTable,
    /// In the simulator: the gateway had lost heartbeats of the flow's holder.
    UnheardHolder,
    /// In the simulator: an end's probe of a surviving gateway was lost.
    LostProbe,
    /// In the simulator: routers sent to failed gateways for over half of the bound.
    RouterBlackhole,
}

/// The emulated network dropped a segment, query or backup of a session. Any process may write it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DropRecord {
    /// The `session_id`.
    pub session: u64,
    /// When.
    pub at: Micros,
    /// The kind of loss.
    pub waiver: Waiver,
}

/// Flow traffic for a departed endpoint arrived at its former address.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StrayRecord {
    /// The lifetime that held the address.
    pub departed: Endpoint,
    /// The `session_id` of the traffic, or 0.
    pub session: u64,
    /// When it arrived.
    pub at: Micros,
    /// Set if another identity accepted it instead of dropping or denying it.
    pub accepted_by: Option<Endpoint>,
}

/// An identifier of an inside endpoint: one that it signed with, or that an opener learned.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct IdentityRecord {
    /// The inside endpoint.
    pub endpoint: Endpoint,
    /// Its `endpoint_id`.
    pub endpoint_id: u32,
}

/// The increase of a counter since the writer's previous sample. Never evidence.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SampleRecord {
    /// One of the times of [`Schedule::get_next_sample_time`](crate::Schedule::get_next_sample_time).
    pub at: Micros,
    /// What was counted.
    pub counter: Counter,
    /// The increase.
    pub increase: u64,
}

/// A quantity that is sampled around each burst.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Counter {
    /// Segments and probes that endpoints sent.
    SentPackets,
    /// CPU time of the gateway with this index, its receive processing included.
    GatewayCpuMicros(u32),
}
