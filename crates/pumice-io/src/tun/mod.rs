//! What the TUN agent needs from Linux: the device, its routing, and the state of TCP connections.
//! Changing a device needs `CAP_NET_ADMIN`.

mod conntrack;
mod device;
mod netlink;
mod next_hop;
mod policy_rules;
mod queue;
mod settings;
mod socket_diagnostics;

pub use conntrack::list_translated_tuples;
pub use device::{
    Device, HostAddress, RoutingMonitor, find_routed_prefix, get_namespace_cookie,
    list_host_addresses,
};
pub use next_hop::NextHops;
pub use policy_rules::find_former_device_index;
pub use queue::{OFFLOAD_HEADER_LENGTH, OffloadHeader, TunQueue};
pub use settings::DeviceSettings;
pub use socket_diagnostics::{RetransmissionTimer, SocketDiagnostics, SocketInfo, SocketState};
