//! What the TUN agent needs from Linux: the device, its routing, and the state of TCP connections.
//! Changing a device needs `CAP_NET_ADMIN`.

mod conntrack;
mod container_table;
mod device;
mod interface;
mod kernel_settings;
mod netlink;
mod next_hop;
mod next_hop_objects;
mod peer_namespaces;
mod policy_rules;
mod prefix_rules;
mod queue;
mod resilient_routes;
mod routes;
mod settings;
mod socket_diagnostics;
mod transient_device;

pub use conntrack::{TrackingEntry, list_translated_tuples};
pub use container_table::ContainerTable;
pub use device::transit::TransitPrefixes;
pub use device::{
    Device, HostAddress, RoutingMonitor, find_routed_prefix, get_namespace_cookie,
    has_rejected_prefix, list_host_addresses,
};
pub use interface::Interface;
pub use kernel_settings::{is_forwarding_tracked, read_ephemeral_ports};
pub use next_hop::NextHops;
pub use peer_namespaces::PeerNamespace;
pub use policy_rules::find_former_device_index;
pub use queue::{OFFLOAD_HEADER_LENGTH, OffloadHeader, TunQueue};
pub use resilient_routes::{copy_resilient_routes, delete_resilient_routes};
pub use routes::RoutePath;
pub use settings::DeviceSettings;
pub use socket_diagnostics::{
    RetransmissionTimer, SocketDiagnostics, SocketFinder, SocketInfo, SocketState,
};
pub use transient_device::{DeviceRoute, TransientDevice};

/// What a process that has failed to open or create a TUN device most likely lacks, for its error message.
pub fn find_missing_permission() -> &'static str {
    match (std::fs::File::options().read(true).write(true)).open("/dev/net/tun") {
        Ok(_) => "CAP_NET_ADMIN",
        Err(_) => "read and write access to /dev/net/tun",
    }
}
