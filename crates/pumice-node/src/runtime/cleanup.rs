//! Removes what outlives a gateway's process.

use std::io;

use pumice_io::tun::Device;

/// Detaches the XDP programs of ended gateways, and deletes the plain device `device_name` with its
/// routes and rules. It fails if their gateway is running.
pub fn clean_up_host(device_name: &str) -> io::Result<()> {
    super::xdp::detach_programs()?;
    Device::delete_transit_device(device_name)
}
