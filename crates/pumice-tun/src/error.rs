//! Why a TUN agent cannot start or continue.

use std::io;
use std::path::PathBuf;

use pumice::StartError;

/// Why a TUN agent cannot start or continue.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum TunError {
    /// The endpoint's configuration, credential or socket is unusable.
    #[error(transparent)]
    Start(#[from] StartError),
    /// A setting of the agent is invalid.
    #[error("{0}")]
    InvalidSetting(String),
    /// A route or an inner address conflicts with an address that the host or a gateway has now.
    #[error("{0}")]
    AddressConflict(String),
    /// Another process has locked the state file.
    #[error("another agent is running with the state file {}", .0.display())]
    StateFileLocked(PathBuf),
    /// The file is not a state file of the given version, and was left unchanged.
    #[error("{} is not a state file of version {}; move it away or name another file", .0.display(), .1)]
    UnknownStateFile(PathBuf, u16),
    /// The device is open in another process, or is no TUN device.
    #[error("the device {0} is in use; each agent needs a device of its own")]
    DeviceInUse(String),
    /// Another process has the credential's identifier or one of its inner addresses.
    #[error(
        "another process holds this credential's identifier or inner address, or this one is evicted; the gateways log the cause"
    )]
    Fenced,
    /// The state file named an evicted incarnation, and is deleted.
    #[error("the incarnation in the state file is evicted; start the agent again")]
    EvictedState,
    /// The gateways refuse the credential.
    #[error("the credential is revoked")]
    Revoked,
    /// The host of a group has moved to an address with another identity.
    #[error("the host has another identity in its group; start the agent again")]
    ClaimsChanged,
    /// A system call has failed.
    #[error("cannot {action}")]
    System {
        /// What the agent was doing.
        action: String,
        /// The kernel's error.
        source: io::Error,
    },
}

impl TunError {
    /// A conversion for the errors of `action`.
    pub(super) fn describe(action: impl Into<String>) -> impl FnOnce(io::Error) -> Self {
        let action = action.into();
        |source| Self::System { action, source }
    }
}
