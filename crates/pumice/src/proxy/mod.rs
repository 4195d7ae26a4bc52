//! The proxy pair, which carries the connections of unmodified TCP programs through the cluster.
//!
//! A half-close passes through in each direction. Any failure on one side resets the other, so a
//! program never mistakes a truncated stream for a complete one.

mod connect;
mod connect_pacer;
mod connections;
mod name_monitor;
mod protocol_header;
mod relay;
mod reservation_file;
mod serve;
mod serve_udp;
mod source_addresses;

pub use connect::ConnectProxy;
pub use protocol_header::{ProxySource, encode_local_header};
pub use serve::ServeProxy;
pub use serve_udp::UdpServeProxy;
