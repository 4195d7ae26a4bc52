//! Comparisons whose clients and backends use Linux's own TCP, each in a network namespace.

pub mod agent_restart;
mod balancer;
mod exchanges;
pub mod failover;
mod flood;
mod network;
pub mod outage;
pub mod programs;
