//! The reasons that frames give for a rejection, a refusal, a denial or a reset.

use crate::wire_enum;

wire_enum! {
    /// Why an acceptor did not take a SYN.
    pub enum RejectReason {
        /// Another session holds the tuple.
        Conflict = 0,
        /// Nothing listens on the destination, or the listener is unhealthy or draining.
        NotListening = 1,
        /// The acceptor is at its limit of flows or of handshakes.
        Overloaded = 2,
        /// The acceptor holds too many handshakes from unvalidated addresses.
        CookieRequired = 3,
        /// The opener's source has its [`SourceQuota`](crate::SourceQuota) of connections.
        QuotaReached = 4,
    }
}

wire_enum! {
    /// Why a connection was refused.
    #[derive(thiserror::Error)]
    #[allow(missing_docs, reason = "each variant's message documents it")]
    pub enum RefuseReason {
        #[error("the SYN has no session option")]
        MissingOption = 0,
        #[error("no service or route matches the destination address")]
        NoRoute = 1,
        #[error("the service has no healthy backend")]
        NoBackend = 2,
        #[error("no public port is free for the destination address")]
        PortsExhausted = 3,
        #[error("nothing listens on the destination address")]
        NotListening = 4,
        #[error("the gateway or the acceptor is overloaded")]
        Overloaded = 5,
        #[error("the source address is not the one in the opener's credential")]
        Forbidden = 6,
        #[error("the opener is the only backend of the service, and cannot connect to itself")]
        OwnService = 7,
        #[error("the service's `access` or `allowed_sources` excludes the opener")]
        AccessDenied = 8,
        #[error("its public tuples may have another owner: the configuration has a conflict, or awaits a gateway")]
        EgressConflict = 9,
        #[error("the service or the opener has reached one of the service's `limits`")]
        LimitReached = 10,
    }
}

wire_enum! {
    /// Why an endpoint cannot give a backup or take a segment.
    pub enum DenyReason {
        /// It does not have the session.
        Unknown = 0,
        /// The session was closed in both directions, with every byte received.
        Closed = 1,
        /// It has the session, but its backup is missing or fails its checksum.
        Damaged = 2,
    }
}

wire_enum! {
    /// The evidence on which a gateway ends a session.
    #[derive(thiserror::Error)]
    #[allow(missing_docs, reason = "each variant's message documents it")]
    pub enum ResetCause {
        #[error("the peer no longer has the session")]
        Denied = 0,
        #[error("the peer has finished closing the session")]
        Closed = 1,
        #[error("the peer has restarted or left the cluster")]
        PeerDeparted = 2,
        #[error("no copy of the session's backup verifies")]
        BackupLost = 3,
    }
}
