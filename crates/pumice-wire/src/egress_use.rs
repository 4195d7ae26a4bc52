//! What a host reports of its blocks of public ports.

use core::net::IpAddr;
use core::time::Duration;

use crate::{InnerAddress, wire_struct};

/// The most [`EgressUse`]s in a heartbeat. With IPv6 addresses they fill one extension.
pub const MAX_EGRESS_USES: usize = 5;

wire_struct! {
    /// A host's use of its block on one public address of an egress rule.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct EgressUse {
        /// The public address.
        pub public_ip: IpAddr,
        /// The server of the latest refusal in `refusal_count`, or else that of `max_port_count`.
        pub server: InnerAddress,
        /// The flows to all servers.
        pub flow_count: u32,
        /// The most ports in use toward one server.
        pub max_port_count: u16,
        /// The flows that have found no free port within [`EgressUse::REFUSAL_WINDOW`].
        pub refusal_count: u32,
    }
}

impl EgressUse {
    /// For how long a refusal is reported.
    pub const REFUSAL_WINDOW: Duration = Duration::from_secs(60);
}
