//! Scripted frames into a gateway, and the frames that must come out.

mod balancing;
mod damaged_packets;
mod directory;
mod egress_rules;
mod fixture;
mod golden;
mod groups;
mod handshake;
mod hostile_input;
mod invalid_credentials;
mod limits;
mod outcomes;
mod peers;
mod plain_refusals;
mod rotation;
mod route_changes;
mod segment_sizes;
mod service_limits;
mod stale_entries;
