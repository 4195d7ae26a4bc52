//! The errors that an application sees.

use pumice_wire::{InnerAddress, RefuseReason, ResetCause, Tuple};

/// Why a flow failed, or why a call on it did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum FlowError {
    #[error("connection refused: {0}")]
    Refused(RefuseReason),
    #[error("connection reset by a gateway: {0}")]
    Reset(ResetCause),
    #[error("connection reset by the peer")]
    ResetByPeer,
    #[error("connection timed out: the peer did not answer within user_timeout")]
    TimedOut,
    #[error(
        "endpoint fenced: another process holds its identifier or its inner address, or it is evicted"
    )]
    Fenced,
    #[error("the endpoint's credential is revoked")]
    Revoked,
    #[error("connection aborted by the local endpoint")]
    Aborted,
    #[error("the connection is shut down for writing")]
    Shutdown,
    #[error("the flow handle was already released")]
    UnknownFlow,
}

/// Why a flow could not be opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum ConnectError {
    #[error("the addresses of {0} have different IP versions")]
    MixedFamilies(Tuple),
    #[error("the tuple {0} is in use")]
    TupleInUse(Tuple),
    #[error("no local port is free for destination {0}")]
    PortsExhausted(InnerAddress),
    #[error("the endpoint has reached max_flow_count")]
    TooManyFlows,
    #[error("the endpoint sheds new connections, because its traffic meets a standing queue")]
    Overloaded,
    #[error(transparent)]
    Stopped(FlowError),
}

/// Why a listener could not be added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum ListenError {
    #[error("another listener has the address {0}")]
    AddressInUse(InnerAddress),
    #[error("the endpoint has no credential that allows the service")]
    ServiceNotAllowed,
    #[error("the endpoint already offers the service on another port")]
    ServiceInUse,
    #[error(
        "the endpoint already has {} listeners of this protocol",
        pumice_wire::MAX_HOST_SERVICES
    )]
    TooManyListeners,
}
