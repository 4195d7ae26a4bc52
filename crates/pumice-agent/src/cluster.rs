//! An endpoint's relation to the cluster, which flows of any protocol can borrow.

mod arrival;
mod client;

pub(crate) use arrival::{Arrival, DropReason};
pub(crate) use client::{ClusterClient, FlowSummary};
