//! Makes masquerade choose an inside endpoint's current inner addresses.
//!
//! Masquerade takes the device's first address, which may be that of an earlier credential. Changing the
//! order removes the tracking entries of that address, so it waits until no flow has it.

use std::net::IpAddr;
use std::time::Duration;

use pumice_io::tun::Device;
use pumice_wire::Instant;

use crate::data_path::DataPath;

/// The interval between two searches for flows from a former address.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);

/// The former inner addresses that precede a current one on the device.
#[derive(Debug)]
pub(super) struct FormerAddresses {
    ips: Vec<IpAddr>,
    next_search_time: Instant,
}

impl FormerAddresses {
    /// `device_addresses` are in the kernel's order.
    pub fn new(device_addresses: &[IpAddr], inner_addresses: &[IpAddr]) -> Self {
        let ips = inner_addresses.iter().flat_map(|current| {
            (device_addresses.iter())
                .take_while(move |ip| *ip != current)
                .filter(move |ip| ip.is_ipv4() == current.is_ipv4())
        });
        Self {
            ips: ips.copied().collect(),
            next_search_time: Instant::ZERO,
        }
    }

    /// When [`Self::demote_unused`] is due.
    pub fn get_deadline(&self) -> Option<Instant> {
        (!self.ips.is_empty()).then_some(self.next_search_time)
    }

    /// Demotes each address of `device_name` that no flow has. A failure is logged.
    pub fn demote_unused(&mut self, now: Instant, device_name: &str, path: &DataPath) {
        if self.get_deadline().is_none_or(|deadline| now < deadline) {
            return;
        }
        self.next_search_time = now + SEARCH_INTERVAL;
        let is_unused = |ip: &mut IpAddr| !path.bridge.lock().is_address_in_use(*ip);
        for ip in self.ips.extract_if(.., is_unused) {
            let result = Device::find(device_name)
                .and_then(|device| device.map_or(Ok(()), |mut device| device.demote_address(ip)));
            if let Err(error) = result {
                tracing::warn!(%error, %ip, "cannot keep masquerade from choosing a former inner address");
            }
        }
    }
}
