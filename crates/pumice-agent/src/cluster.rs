//! An endpoint's relation to the cluster, which flows of any protocol can borrow.

mod arrival;
mod client;
pub(crate) mod config_copy;
pub(crate) mod discovery;
#[cfg(test)]
mod fixture;
pub(crate) mod host;
mod keepalive;
pub(crate) mod link;
pub(crate) mod nat_keepalive;
mod nat_monitor;
pub(crate) mod registration;
mod service_report;

pub(crate) use arrival::{Arrival, DropReason};
pub(crate) use client::{ClusterClient, FlowSummary};
