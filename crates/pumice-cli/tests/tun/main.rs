//! `pumice agent` with Linux's TCP and real programs, in network namespaces. These tests need root.

mod aborts;
mod added_timestamps;
mod changed_hosts;
mod closed_sockets;
mod connection_tracking;
mod cookies;
mod differential;
mod dns;
mod duplicates;
mod enrollment;
mod fixture;
mod handshake;
mod host;
mod host_files;
mod idle;
mod interoperation;
mod network;
mod offers;
mod operation;
mod programs;
mod restart;
mod routing;
mod slow_uplink;
mod stale_segments;
mod streams;
mod time_wait;
