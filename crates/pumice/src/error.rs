//! Errors of starting an endpoint, and the conversion of flow errors to `io::Error`.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;

use pumice_agent::{ConnectError, FlowError};
use pumice_config::ConfigError;
use pumice_wire::RefuseReason;

/// Why an endpoint did not start.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum StartError {
    /// A field of the configuration is invalid.
    #[error("setting `{key}`: {cause}")]
    InvalidSetting {
        /// The name of the field.
        key: &'static str,
        /// What is wrong with its value.
        cause: String,
    },
    /// The credential file cannot be read or is invalid.
    #[error("cannot load the credential")]
    Credential(#[from] ConfigError),
    /// No gateway answered a request under this credential within this time.
    #[error(
        "no gateway has accepted the credential within {0:?}; check the gateway addresses, and that the credential is from this cluster"
    )]
    CredentialNotAccepted(std::time::Duration),
    /// The gateways do not let this host join the credential's group.
    #[error("cannot join the credential's group: {0}")]
    Enrollment(pumice_wire::EnrollmentError),
    /// The UDP socket cannot be opened.
    #[error("cannot bind the UDP address {address}")]
    Bind {
        /// The configured or default address.
        address: SocketAddr,
        /// The kernel's error.
        source: io::Error,
    },
}

/// Returns the cause inside an error of [`connect`](crate::Endpoint::connect) or of a
/// [`Stream`](crate::Stream).
pub fn get_flow_error(error: &io::Error) -> Option<FlowError> {
    error.get_ref()?.downcast_ref().copied()
}

pub(crate) fn convert_connect_error(error: ConnectError) -> io::Error {
    match error {
        ConnectError::Overloaded => {
            convert_flow_error(FlowError::Refused(RefuseReason::Overloaded))
        }
        _ => io::Error::new(ErrorKind::AddrNotAvailable, error),
    }
}

pub(crate) fn convert_flow_error(error: FlowError) -> io::Error {
    let kind = match error {
        FlowError::Refused(_) => ErrorKind::ConnectionRefused,
        FlowError::Reset(_) | FlowError::ResetByPeer => ErrorKind::ConnectionReset,
        FlowError::TimedOut => ErrorKind::TimedOut,
        FlowError::Shutdown => ErrorKind::BrokenPipe,
        FlowError::Fenced | FlowError::Revoked | FlowError::Aborted | FlowError::UnknownFlow => {
            ErrorKind::ConnectionAborted
        }
    };
    io::Error::new(kind, error)
}
