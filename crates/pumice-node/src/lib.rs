//! The gateway runtime: sockets, threads, configuration, membership and the admin API.

pub mod admin;
pub mod config;
pub mod membership;
