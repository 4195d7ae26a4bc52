//! What an inside endpoint keeps for its flows with plain TCP peers (`docs/plain-peers.md`).
//!
//! Such a peer sends no session option. So this end translates the flow's addresses itself, and
//! tells its segments from another connection's by their sequence numbers.

mod cookies;
mod duplicate_acks;
mod egress_usage;
mod failover_scan;
mod first_bytes;
mod flow;
mod path_mtu_cache;
mod port_pools;
mod refresh_acks;
mod segment_size_cache;
mod sequence_window;
mod table;
mod thresholds;

pub(crate) use cookies::{CookieJar, CookieMatch};
pub use cookies::{CookieOffer, MAX_COOKIE_AGE};
pub(crate) use duplicate_acks::Direction;
pub(crate) use egress_usage::{EgressUsage, Report as EgressReport, merge_egress_reports};
pub use first_bytes::SavedFirstBytes;
pub(crate) use first_bytes::{
    FirstBytes, find_copy_deadline, start_expiring_copy, try_withhold_ending,
};
pub(crate) use flow::{Handshake, PlainFlow, PlainRecord};
pub(crate) use port_pools::FinalNumbers;
pub(crate) use refresh_acks::RefreshAcks;
pub(crate) use sequence_window::Match;
pub(crate) use table::PlainTable;
pub(crate) use thresholds::Thresholds;
