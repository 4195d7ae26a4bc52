//! The parts of the host's setup that depend on what no notification reports: kernel settings, and flows.

use std::io;
use std::time::Duration;

use ipnet::IpNet;
use pumice_io::tun::{ContainerTable, Device, is_forwarding_tracked, read_ephemeral_ports};
use pumice_wire::{Instant, Protocol};

use super::HostSetup;
use crate::data_path::DataPath;

/// With the delay of a repair, a change takes effect within 1 s.
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// An early ACK covers the next retransmission timeout, which is at most 120 s and can be an eighth late.
pub(super) const HIDING_DURATION: Duration = Duration::from_secs(140);

impl HostSetup {
    /// When [`Self::review_settings`] is due.
    pub fn get_review_deadline(&self) -> Option<Instant> {
        let is_periodic = self.has_default_route()
            || self.settings.has_container_rules
            || !self.former_prefixes.is_empty();
        (is_periodic.then_some(self.next_review_time).into_iter())
            .chain(self.hiding_deadline)
            .min()
    }

    /// Follows the kernel's settings and the flows of `path`. It may make a repair due. A failure is logged.
    pub fn review_settings(&mut self, now: Instant, path: &DataPath) {
        let has_early_ack = std::mem::take(&mut path.bridge.lock().has_early_ack);
        if let Err(error) = self.update_qdisc(now, has_early_ack) {
            tracing::warn!(%error, "cannot change the queueing discipline that keeps the data of closed sockets in a restart");
        }
        if self.get_review_deadline().is_none() || now < self.next_review_time {
            return;
        }
        self.next_review_time = now + REVIEW_INTERVAL;
        if let Err(error) = self.remove_former_routes(path) {
            tracing::warn!(%error, "cannot remove the routes of an earlier configuration");
        }
        self.read_kernel_settings();
        if !self.needs_repair {
            self.update_container_table();
        }
    }

    /// A closed socket that lives on an early ACK ends at its second timeout. That would follow the first
    /// after 0.5 s if the driver dropped the retransmission, as it does just after a kill.
    fn update_qdisc(&mut self, now: Instant, has_early_ack: bool) -> io::Result<()> {
        if has_early_ack {
            self.hiding_deadline = Some(now + HIDING_DURATION);
        } else if self
            .hiding_deadline
            .take_if(|deadline| *deadline <= now)
            .is_none()
        {
            return Ok(());
        }
        self.find_device()?.set_drops_hidden(has_early_ack)
    }

    /// Removes each former route that no flow needs. The host's own flows follow the address rule instead.
    fn remove_former_routes(&mut self, path: &DataPath) -> io::Result<()> {
        let has_former_default = self.settings.has_container_rules && !self.has_default_route();
        if self.former_prefixes.is_empty() && !has_former_default {
            return Ok(());
        }
        let peer_ips = path.bridge.lock().list_translated_peers();
        let is_unused = |prefix: &mut IpNet| {
            peer_ips
                .range(prefix.network()..=prefix.broadcast())
                .next()
                .is_none()
        };
        let unused_prefixes = Vec::from_iter(self.former_prefixes.extract_if(.., is_unused));
        if !unused_prefixes.is_empty() {
            self.find_device()?.delete_prefixes(&unused_prefixes)?;
            (self.has_new_settings, self.needs_repair) = (true, true);
        }
        let prefixes = || self.settings.routes.iter().chain(&self.former_prefixes);
        if has_former_default
            && (peer_ips.iter()).all(|ip| prefixes().any(|prefix| prefix.contains(ip)))
        {
            self.settings.has_container_rules = false;
            (self.has_new_settings, self.needs_repair) = (true, true);
            self.take_container_table()?.delete()?;
        }
        Ok(())
    }

    /// Reads the settings on which the rules of a default route depend, and requests a repair after a change.
    pub(super) fn read_kernel_settings(&mut self) {
        if !self.has_default_route() {
            return;
        }
        let settings = &mut self.settings;
        // The table would turn on connection tracking for a host that forwards without it.
        let mut is_changed = !settings.has_container_rules && is_forwarding_tracked();
        settings.has_container_rules |= is_changed;
        if settings.protocols.contains(&Protocol::Udp) {
            let old_ports =
                std::mem::replace(&mut settings.ephemeral_ports, read_ephemeral_ports());
            is_changed |= old_ports != settings.ephemeral_ports;
        }
        if is_changed {
            (self.has_new_settings, self.needs_repair) = (true, true);
        }
    }

    /// A failure affects only containers, so it is logged once, and the next review tries again.
    pub(super) fn update_container_table(&mut self) {
        let (true, Some(device_index)) = (self.settings.has_container_rules, self.device_index)
        else {
            return;
        };
        let result = self.take_container_table().and_then(|table| {
            (self.container_table.insert(table)).update_rules(
                &self.settings,
                device_index,
                &self.device_addresses,
            )
        });
        if !std::mem::replace(&mut self.has_table_failed, result.is_err())
            && let Err(error) = result
        {
            tracing::error!(%error, "cannot write the nftables table for containers, whose connections bypass the default route");
        }
    }

    fn take_container_table(&mut self) -> io::Result<ContainerTable> {
        (self.container_table.take()).map_or_else(|| ContainerTable::open(&self.device_name), Ok)
    }

    fn has_default_route(&self) -> bool {
        (self.settings.routes.iter()).any(|prefix| prefix.prefix_len() == 0)
    }

    fn find_device(&self) -> io::Result<Device> {
        Device::find(&self.device_name)?.ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}
