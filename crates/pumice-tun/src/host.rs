//! Creating the device, and keeping it and its routing as configured.

mod review;

use std::collections::{BTreeSet, HashSet};
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use ipnet::IpNet;
use pumice_io::tun::{
    ContainerTable, Device, DeviceSettings, RoutingMonitor, TunQueue, find_routed_prefix,
    has_rejected_prefix, list_host_addresses,
};
use pumice_io::{ReadReadiness, read_clock};
use pumice_wire::{Instant, Protocol, get_max_segment_size};

use crate::{TunConfig, TunError};

/// The least time between two repairs, which bounds their cost on a host whose routes keep changing.
const REPAIR_INTERVAL: Duration = Duration::from_millis(200);
/// The delay from a notification to its repair. A command such as `ip address flush` makes several
/// changes, and those that follow a repair would wait for [`REPAIR_INTERVAL`].
const DEBOUNCE_DELAY: Duration = Duration::from_millis(20);
const DNS_PORT: u16 = 53;
/// The name servers of the host, and those of systemd-resolved.
const RESOLVER_FILES: [&str; 2] = ["/etc/resolv.conf", "/run/systemd/resolve/resolv.conf"];
const RESOLVED_STUB_IP: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 53));
/// IPv4 and TCP headers without options.
const IPV4_HEADERS_LENGTH: u16 = 40;

/// The outcome of a successful [`HostSetup::repair`].
pub(super) struct Repair {
    pub change_count: usize,
    pub device_index: u32,
    pub host_addresses: HashSet<IpAddr>,
    /// Those of `host_addresses` that the device has.
    pub device_addresses: Vec<IpAddr>,
}

/// The device, addresses, routes and rules that the agent needs.
pub(super) struct HostSetup {
    device_name: String,
    settings: DeviceSettings,
    /// Whether no repair has succeeded since `settings` changed.
    has_new_settings: bool,
    /// Whether the main table may have routes to the device.
    may_have_main_routes: bool,
    monitor: RoutingMonitor,
    monitor_readiness: ReadReadiness,
    /// The device that the queues are attached to, once a repair has found it.
    device_index: Option<u32>,
    /// The device's alias, which names the raised sysctls. A new device gets it too.
    pub device_alias: Option<String>,
    /// Whether moving the queues to a new device has failed.
    is_detached: bool,
    next_repair_time: Instant,
    /// Whether a notification has been read since the last repair, or that repair has failed.
    needs_repair: bool,
    next_review_time: Instant,
    /// The prefixes that an earlier process has routed to the device, and that `settings` lacks.
    former_prefixes: Vec<IpNet>,
    /// Those of the last repair.
    device_addresses: Vec<IpAddr>,
    container_table: Option<ContainerTable>,
    /// Whether the last update of `container_table` has failed.
    has_table_failed: bool,
    /// When the device stops hiding its drops from TCP, if it may hide them.
    hiding_deadline: Option<Instant>,
}

impl HostSetup {
    pub fn new(config: &TunConfig, addresses: &[IpAddr]) -> io::Result<Self> {
        let mtu = config.endpoint.path_mtu;
        let monitor = RoutingMonitor::open()?;
        Ok(Self {
            device_name: config.instance.device.clone(),
            settings: DeviceSettings {
                mtu,
                ipv4_mtu: get_max_segment_size(mtu, true) + IPV4_HEADERS_LENGTH,
                addresses: addresses.to_vec(),
                routes: config.routes.iter().map(IpNet::trunc).collect(),
                protocols: config.route_protocols.clone(),
                has_datagrams: config.has_datagrams(),
                exempt_ports: BTreeSet::new(),
                ephemeral_ports: Vec::new(),
                has_container_rules: false,
            },
            has_new_settings: true,
            monitor_readiness: ReadReadiness::register(&monitor)?,
            monitor,
            may_have_main_routes: true,
            device_index: None,
            device_alias: None,
            is_detached: false,
            next_repair_time: Instant::ZERO,
            needs_repair: false,
            next_review_time: Instant::ZERO,
            former_prefixes: Vec::new(),
            device_addresses: Vec::new(),
            container_table: None,
            has_table_failed: false,
            hiding_deadline: None,
        })
    }

    /// Leaves the UDP ports of `gateways` on their former path from the next repair on, since the routes would
    /// take the agent's own datagrams. If it `has_named_seeds`, it also leaves out the host's name servers.
    pub fn exempt_own_datagrams(
        &mut self,
        gateways: impl Iterator<Item = SocketAddr>,
        has_named_seeds: bool,
    ) {
        if !self.settings.protocols.contains(&Protocol::Udp) {
            return;
        }
        let ports = &mut self.settings.exempt_ports;
        let old_count = ports.len();
        if old_count == 0 && has_named_seeds {
            let [host_text, resolved_text] =
                RESOLVER_FILES.map(|path| std::fs::read_to_string(path).unwrap_or_default());
            let servers = list_upstream_servers(&host_text, &resolved_text);
            ports.extend(servers.into_iter().map(|ip| (ip, DNS_PORT)));
        }
        ports.extend(gateways.map(|gateway| (None, gateway.port())));
        if ports.len() > old_count {
            (self.has_new_settings, self.needs_repair) = (true, true);
        }
    }

    /// Whether the host has changed since the last repair, or that repair has failed.
    pub fn is_repair_due(&self, now: Instant) -> bool {
        self.next_repair_time <= now && (self.monitor.take_changes() || self.needs_repair)
    }

    /// Waits until [`Self::is_repair_due`]. It is cancellation safe.
    pub async fn wait_until_repair_due(&mut self) -> io::Result<()> {
        while !self.needs_repair {
            let mut guard = poll_fn(|context| self.monitor_readiness.poll_ready(context)).await?;
            if self.monitor.take_changes() {
                self.needs_repair = true;
                self.next_repair_time = self.next_repair_time.max(read_clock() + DEBOUNCE_DELAY);
            } else {
                guard.clear_ready();
            }
        }
        tokio::time::sleep(self.next_repair_time - read_clock()).await;
        Ok(())
    }

    /// Restores whatever is missing. If the device has been deleted, `queues` move to a new one.
    pub fn repair(&mut self, now: Instant, queues: &[TunQueue]) -> io::Result<Repair> {
        (self.next_repair_time, self.needs_repair) = (now + REPAIR_INTERVAL, true);
        let name = &self.device_name;
        let is_attached = |device: &Device| {
            !self.is_detached
                && self
                    .device_index
                    .is_none_or(|index| index == device.get_index())
        };
        let mut device = match Device::find(name)?.filter(is_attached) {
            Some(device) => device,
            None => {
                // Sockets with `SO_BINDTODEVICE` need the former index, which may be taken by now.
                let _device = (self.device_index)
                    .map(|index| TunQueue::create_device_with_index(name, index));
                self.is_detached = true;
                queues.iter().try_for_each(|queue| queue.reopen(name))?;
                self.is_detached = false;
                Device::find(name)?.ok_or(io::ErrorKind::NotFound)?
            }
        };
        let is_first = self.device_index.replace(device.get_index()).is_none();
        if is_first {
            self.former_prefixes = device.replace_stale_routes(&self.settings)?;
            self.settings.has_container_rules = device.has_container_rules()?;
            self.hiding_deadline =
                (device.has_hidden_drops()).then_some(now + review::HIDING_DURATION);
        }
        self.read_kernel_settings();
        if let (None, Some(alias)) = (device.get_alias(), &self.device_alias) {
            device.set_alias(alias)?;
        }
        let mut change_count = device.apply_settings(&self.settings, self.has_new_settings)?;
        if std::mem::take(&mut self.has_new_settings) {
            // No other program has caused these changes.
            change_count = 0;
        }
        if self.may_have_main_routes || has_rejected_prefix(&self.settings) {
            self.may_have_main_routes = device.update_main_routes(&self.settings)?;
        }
        let addresses = list_host_addresses()?;
        let repair = Repair {
            change_count,
            device_index: device.get_index(),
            device_addresses: (addresses.iter())
                .filter(|address| address.device_index == device.get_index())
                .map(|address| address.prefix.addr())
                .collect(),
            host_addresses: addresses
                .iter()
                .map(|address| address.prefix.addr())
                .collect(),
        };
        self.device_addresses.clone_from(&repair.device_addresses);
        self.update_container_table();
        self.needs_repair = false;
        Ok(repair)
    }
}

/// The servers to which a lookup's queries may go, by the texts of [`RESOLVER_FILES`]. Without them, an agent
/// that knows no live gateway could not look up its seeds. `None` is every address, since the servers of another
/// resolver on this host are unknown.
fn list_upstream_servers(host_text: &str, resolved_text: &str) -> BTreeSet<Option<IpAddr>> {
    let parse_servers = |text: &str| {
        let parse_line = |line: &str| line.strip_prefix("nameserver")?.trim().parse().ok();
        Vec::<IpAddr>::from_iter(text.lines().filter_map(parse_line))
    };
    let mut servers = parse_servers(host_text);
    servers.retain(|&ip| ip != RESOLVED_STUB_IP);
    servers.extend(parse_servers(resolved_text));
    // Without a server, the C library asks the loopback address.
    match servers.is_empty() || servers.iter().any(IpAddr::is_loopback) {
        true => BTreeSet::from([None]),
        false => servers.into_iter().map(Some).collect(),
    }
}

/// Whether the disjoint prefixes of `parts` cover most of `route`, as those of version 0.3.1 do around gateways.
fn is_mostly_covered(route: &IpNet, parts: &[IpNet]) -> bool {
    let shares = (parts.iter().filter(|part| route.contains(*part)))
        .map(|part| 0.5_f64.powi((part.prefix_len() - route.prefix_len()).into()));
    shares.sum::<f64>() > 0.5
}

/// Fails if the agent would take traffic from another device than `own_device`: if that has one of
/// `addresses`, a subnet that contains one of `routes`, or one of `routes` itself. A route to one
/// neighbour is allowed, and so is one that `own_device` has already.
pub(super) fn check_conflicts(
    addresses: &[IpAddr],
    routes: &[IpNet],
    own_device: Option<&mut Device>,
) -> Result<(), TunError> {
    let assigned =
        list_host_addresses().map_err(TunError::describe("list the host's addresses"))?;
    let own_index = own_device.as_deref().map(Device::get_index);
    let own_routes = (own_device.map_or(Ok(Vec::new()), Device::list_routes))
        .map_err(TunError::describe("list the device's routes"))?;
    for other in assigned
        .iter()
        .filter(|address| Some(address.device_index) != own_index)
    {
        let (ip, subnet) = (other.prefix.addr(), other.prefix.trunc());
        let is_overlapping = |route: &&IpNet| {
            subnet.contains(*route)
                && (route.prefix_len() < route.max_prefix_len() || route.addr() == ip)
                && !is_mostly_covered(route, &own_routes)
        };
        let cause = if addresses.contains(&ip) {
            format!(
                "the inner address {ip} is assigned to another device; expected an unused address"
            )
        } else if let Some(route) = routes.iter().find(is_overlapping) {
            format!(
                "route {route} overlaps the subnet of this host's address {}, which it would cut off; \
                 expected a prefix outside that subnet, or single addresses of other hosts",
                other.prefix
            )
        } else {
            continue;
        };
        return Err(TunError::AddressConflict(cause));
    }
    // A restart must continue its flows.
    if own_index.is_none()
        && let Some(route) =
            find_routed_prefix(routes).map_err(TunError::describe("list the host's routes"))?
    {
        return Err(TunError::AddressConflict(format!(
            "route {route} would replace this host's own route for that prefix, and cut off its \
             connections; delete that route, or route only the addresses that the cluster serves"
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn local_resolver_other_than_systemd_resolved_may_ask_any_server() {
        let list_servers = |ip, resolved_text| {
            Vec::from_iter(list_upstream_servers(
                &format!("nameserver {ip}\n"),
                resolved_text,
            ))
        };
        let expected = ["192.0.2.53".parse().ok()];
        assert_eq!(list_servers("192.0.2.53", ""), expected);
        assert_eq!(
            list_servers("127.0.0.53", "nameserver 192.0.2.53"),
            expected
        );
        assert_eq!(list_servers("::1", "nameserver 192.0.2.53"), [None]);
        assert_eq!(list_servers("127.0.0.53", "nameserver 127.0.0.1"), [None]);
        assert_eq!(list_servers("", ""), [None]);
    }
}
