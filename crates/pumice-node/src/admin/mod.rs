//! The admin HTTP API and its client.
//!
//! | path | response |
//! |---|---|
//! | `/live` | 200 while the process runs |
//! | `/ready` | 200 while the gateway should get traffic, otherwise 503 |
//! | `/status` | a [`Status`] as JSON |

mod client;
mod server;
mod status;

pub use client::{AdminError, fetch_json, fetch_status};
pub(crate) use server::AdminServer;
pub use status::Status;
