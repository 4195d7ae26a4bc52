//! Why input could not be parsed.

/// The reason that a datagram, frame, packet or backup is malformed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum ParseError {
    #[error("the input ends inside a field")]
    Truncated,
    #[error("the format version is not supported")]
    UnsupportedVersion,
    #[error("the frame type is unknown")]
    UnknownFrame,
    #[error("a field has a value outside its range")]
    InvalidField,
    #[error("the inner packet is not unfragmented TCP over IPv4 or IPv6 without IP options")]
    UnsupportedPacket,
    #[error("a TCP option has an invalid length")]
    InvalidTcpOption,
    #[error("the TCP header does not start with the session option")]
    MissingSessionOption,
    #[error("the checksum does not match")]
    BadChecksum,
}
