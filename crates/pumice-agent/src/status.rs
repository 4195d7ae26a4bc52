//! An agent's state, gauges and counters.

use crate::FlowError;

/// The phase of an agent's life.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AgentState {
    /// No gateway has accepted this inside endpoint within a lease.
    Joining,
    /// The agent can carry flows.
    Ready,
    /// Another process holds the identifier or an inner address, or the incarnation is evicted. This is final.
    Fenced,
    /// The credential is revoked. This is final.
    Revoked,
    /// The agent has left the cluster. This is final.
    Departed,
}

impl AgentState {
    /// The error of every flow, if the state is final.
    pub(crate) fn get_error(self) -> Option<FlowError> {
        match self {
            Self::Joining | Self::Ready => None,
            Self::Fenced => Some(FlowError::Fenced),
            Self::Revoked => Some(FlowError::Revoked),
            Self::Departed => Some(FlowError::Aborted),
        }
    }
}

/// Totals since the agent started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Well-formed segments received, other than SYNs and SYN-ACKs.
    pub segment_count: u64,
    /// Datagrams and frames dropped because they do not parse or fail a checksum.
    pub malformed_count: u64,
    /// Frames dropped for lack of a valid tag or token.
    pub unauthenticated_count: u64,
    /// Frames dropped because they fit no flow or state.
    pub unexpected_count: u64,
    /// Segments not sent because no gateway is known.
    pub unroutable_count: u64,
    /// Segments and queries answered with a denial.
    pub denial_count: u64,
    /// Queries answered with a backup.
    pub answer_count: u64,
    /// SYNs rejected because their tuple was taken.
    pub conflict_count: u64,
    /// SYNs rejected for any other reason.
    pub rejection_count: u64,
    /// Connections that this host refused to open, because its handshakes were waiting in a queue.
    pub shed_count: u64,
    /// Segments repeated ahead of TCP's own timer.
    pub resend_count: u64,
    /// Times that a silent flow changed its gateway.
    pub move_count: u64,
    /// Proofs of a new underlay address.
    pub migration_count: u64,
}

/// A snapshot of an agent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// The phase.
    pub state: AgentState,
    /// Flows that hold a tuple, a backup or an unreleased handle.
    pub flow_count: usize,
    /// Flows that have not ended.
    pub active_flow_count: usize,
    /// Accepted SYNs whose final ACK has not arrived.
    pub handshake_count: usize,
    /// Closed sessions that are still remembered.
    pub tombstone_count: usize,
    /// The memory of the built-in TCP's send and receive buffers.
    pub buffer_bytes: usize,
    /// Known gateways.
    pub gateway_count: usize,
    /// Whether any gateway has answered since the agent started.
    pub has_heard_gateway: bool,
    /// Gateways that have accepted this inside endpoint within a lease.
    pub accepted_gateway_count: usize,
    /// Whether it is fenced because it has resumed an evicted incarnation. A new one can start.
    pub is_evicted_from_start: bool,
    /// The totals.
    pub counters: Counters,
    /// Outbound flows of UDP and ping.
    pub mapping_count: usize,
    /// The totals of UDP and ping.
    pub datagram_counters: crate::DatagramCounters,
}
