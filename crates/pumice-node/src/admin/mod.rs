//! The admin HTTP API and its client. `docs/monitoring.md` describes each route.

mod access;
mod client;
mod cluster;
mod explain;
mod flows;
mod metrics;
mod operations;
mod routes;
mod server;
mod status;

pub use access::AdminToken;
pub use client::{AdminClient, AdminError, fetch_status};
pub use cluster::{ClusterStatus, EndpointEntry, GatewayEntry, ServiceEntry};
pub use explain::{ExplainQuery, Explanation, Outcome};
pub use flows::{FlowEntry, FlowPage, FlowQuery};
pub(crate) use server::AdminServer;
pub use status::Status;
pub(crate) use status::collect_status;

pub use crate::monitor::GatewaySummary;
