//! The admin HTTP API and its client. `docs/monitoring.md` describes each route.

mod access;
mod client;
mod routes;
mod server;
mod status;

pub use access::AdminToken;
pub use client::{AdminClient, AdminError, fetch_status};
pub(crate) use server::AdminServer;
pub use status::Status;
