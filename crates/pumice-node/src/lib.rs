//! The gateway runtime: sockets, threads, configuration, membership and the admin API.
//!
//! [`run_gateway`] drives `pumice-gateway` with one thread for each worker, one for the control
//! socket, and the calling thread for signals and the admin API.

pub mod admin;
pub mod config;
mod error;
pub mod keys;
mod lifecycle;
pub mod local_cluster;
pub mod membership;
mod runtime;

pub use error::NodeError;
pub use lifecycle::run_gateway;
