//! Why a gateway does not start, or stops other than by draining.

use std::io;

use pumice_config::ConfigError;

const XDP_CAPABILITIES: &str =
    ", which needs CAP_BPF, CAP_PERFMON, CAP_NET_ADMIN, CAP_NET_RAW and CAP_IPC_LOCK";

/// Whether the kernel's answer, at any depth of `error`, is `EPERM` or the like.
fn is_permission_error(error: &io::Error) -> bool {
    std::iter::successors(Some(error as &dyn std::error::Error), |error| {
        error.source()
    })
    .filter_map(|error| error.downcast_ref::<io::Error>())
    .any(|error| error.kind() == io::ErrorKind::PermissionDenied)
}

/// The error of [`run_gateway`](crate::run_gateway).
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// The configuration file or the key file is invalid.
    #[error("cannot load the configuration")]
    Config(#[from] ConfigError),
    /// A configured address is in use or is not an address of this host.
    #[error("cannot bind {address} (key `{key}`)")]
    Bind {
        /// The configuration key.
        key: &'static str,
        /// Its value.
        address: String,
        /// The kernel's answer.
        source: io::Error,
    },
    /// The kernel refused the XDP program or an interface.
    #[error(
        "cannot start the XDP path (key `xdp.interfaces`){}",
        if is_permission_error(.0) { XDP_CAPABILITIES } else { "" }
    )]
    Xdp(#[source] io::Error),
    /// The operating system refused a thread, a file descriptor or a signal handler.
    #[error("cannot acquire a system resource")]
    System(#[from] io::Error),
    /// A thread ended by an error or a panic, which it has logged. The process must exit, so that
    /// the flows of that thread move to another gateway.
    #[error("thread `{0}` failed")]
    ThreadFailed(String),
    /// An operator has declared this process dead. It has drained.
    #[error("this gateway process is evicted; a new one can start")]
    Evicted,
}

impl NodeError {
    pub(crate) fn for_bind(
        key: &'static str,
        address: impl ToString,
    ) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Bind {
            key,
            address: address.to_string(),
            source,
        }
    }
}
