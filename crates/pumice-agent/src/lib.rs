//! The endpoint side of the Pumice protocol, without I/O, clock or ambient randomness.
//!
//! [`Agent`] works on TCP segments: it adds the session option, holds backups, arbitrates tuples,
//! answers queries, sends heartbeats and steers flows. Any TCP can run above it. [`Stack`] is the
//! agent with the built-in TCP.

mod agent;
mod backup_store;
mod cluster;
mod config;
mod datagram;
mod device_bindings;
mod device_flows;
mod download_watch;
mod error;
mod failover;
mod flow;
mod flow_table;
mod flow_usage;
mod flow_view;
mod former_sessions;
mod listeners;
mod plain;
mod port_finder;
mod reset_schedule;
mod response_sampler;
mod scans;
mod sequence_tracker;
mod source_quotas;
mod stack;
mod statistics;
mod status;
mod timer_queue;
mod tombstones;

pub use agent::{Agent, Delivery, Identity, Notice, NoticeKind, SavedFlow, SavedOrder, SavedPhase};
pub use cluster::link::{Trace, Transmit};
pub use config::AgentConfig;
pub use datagram::{
    DatagramCounters, DatagramNotice, EntryKey, SavedConnectionId, SavedEntry, SavedMapping,
    SavedRecord, SavedReply, SavedReplyBatch,
};
pub use error::{ConnectError, FlowError, ListenError};
pub use flow::{Ending, FlowId, FlowInfo};
pub use listeners::Listener;
pub use plain::{CookieOffer, MAX_COOKIE_AGE, SavedFirstBytes};
pub use stack::{Event, EventKind, Stack};
pub use statistics::{GatewayCounts, ServiceCounts, Statistics};
pub use status::{AgentState, Counters, Status};
