//! The gateway runtime: sockets, threads, configuration, membership and the admin API.
//!
//! [`run_gateway`] drives `pumice-gateway` with one thread for each worker, one for the control
//! socket, and the calling thread for signals and the admin API.

pub mod admin;
mod cluster_config;
pub mod config;
mod error;
mod failover;
mod flow_description;
pub mod flow_log;
pub mod keys;
mod lifecycle;
pub mod local_cluster;
pub mod membership;
mod monitor;
mod reload;
mod reports;
mod runtime;
mod state_directory;

pub use error::NodeError;
#[cfg(feature = "fuzzing")]
pub use failover::run_election_without_link;
pub use failover::{WATCHDOG_COMMAND, run_watchdog};
pub use flow_description::{FlowDescription, FlowEnd};
pub use lifecycle::run_gateway;
pub use reload::ReloadOutcome;
pub use runtime::clean_up_host;
