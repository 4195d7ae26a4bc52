//! The admin HTTP API and its client. `docs/reference/api.md` describes each route.

mod access;
mod client;
mod cluster;
mod cluster_status;
mod config;
mod error;
mod eviction;
mod explain;
mod explain_datagram;
mod flows;
mod held_flows;
mod local_user;
mod metrics;
mod operations;
mod port_owner;
mod problems;
mod routes;
mod scrape;
mod server;
mod trace;

pub use client::{AdminClient, AdminError, fetch_status};
pub use cluster_status::{ClusterStatus, EndpointEntry, GatewayEntry, ServiceEntry};
pub use config::{ConfigRequest, UpdateOptions, UpdateOutcome};
pub use eviction::{EvictionOutcome, EvictionRequest};
pub use explain::{ExplainQuery, Explanation, Outcome};
pub use flows::{FlowEntry, FlowPage, FlowQuery};
pub use held_flows::{CloseOutcome, MAX_CLOSE_REQUEST_LENGTH};
pub use metrics::GATEWAY_METRICS;
pub use port_owner::PortOwner;
pub use scrape::{MetricGroup, Scrape};
pub use server::AdminServer;
pub(crate) use trace::answer_trace_requests;
pub use trace::{TraceEntry, TracePage, TraceRequest};

pub use crate::config::AdminToken;
pub use crate::monitor::Status;
pub use crate::reports::{GatewaySummary, Problem, ProblemKind};
