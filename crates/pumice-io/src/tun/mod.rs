//! What the TUN agent needs from Linux: the device, its routes, and the state of TCP sockets.
//! Changing a device needs `CAP_NET_ADMIN`.

mod device;
mod netlink;
mod queue;
mod socket_diagnostics;

pub use device::{Device, find_address_owners, get_namespace_cookie};
pub use queue::{OFFLOAD_HEADER_LENGTH, OffloadHeader, TunQueue};
pub use socket_diagnostics::{SocketDiagnostics, SocketState};
