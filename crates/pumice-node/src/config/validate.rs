//! The rules that a parsed configuration must meet.

use std::fmt::Display;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use pumice_config::{ConfigDuration, ConfigError, ConfigSize, PATH_MTU_RANGE};
use pumice_gateway::{Affinity, MAX_PUBLIC_ADDRESS_COUNT};
use pumice_io::MAX_WORKER_COUNT;
use pumice_wire::Protocol;

use super::{AdminAddress, NodeConfig, SharedKeys};
use crate::membership::MAX_MEMBER_COUNT;

/// Over 300 times the largest gateway that the design plans for.
const MAX_CACHE_CAPACITY: usize = 1_000_000_000;
/// Every pair is an entry of the cluster configuration, of which each inside endpoint has a copy.
pub(super) const MAX_PORT_ENTRY_COUNT: usize = 32_768;
/// Each such entry has its own `allowed_sources`, which every gateway decodes at each change, on its control thread.
pub(super) const MAX_EXPANDED_PREFIX_COUNT: usize = 1 << 20;
/// The larger of the two tables is then under 4 GiB.
const MAX_XDP_CAPACITY: u32 = 32_000_000;
const MAX_TIMEOUT: ConfigDuration = ConfigDuration(Duration::from_secs(24 * 3600));
/// The lower bound also refuses `"6M"`, which is 6 minutes and not 6 months.
const FLOW_LOG_AGE_RANGE: RangeInclusive<ConfigDuration> =
    ConfigDuration(Duration::from_hours(24))..=ConfigDuration(Duration::from_hours(876_600));
const FLOW_LOG_SIZE_RANGE: RangeInclusive<ConfigSize> = ConfigSize(1 << 20)..=ConfigSize(1 << 50);

/// The key and the cause.
pub(super) type Check = Result<(), (String, String)>;

pub(super) fn refuse(key: impl Display, cause: impl Display) -> Check {
    Err((key.to_string(), cause.to_string()))
}

impl NodeConfig {
    /// Checks each value. [`load_settings`](Self::load_settings) checks that the tables agree.
    /// `path` names the file in errors.
    pub fn validate(&self, path: &Path) -> Result<(), ConfigError> {
        (self.check_limits())
            .and_then(|()| self.check_sockets())
            .and_then(|()| self.check_xdp())
            .and_then(|()| super::failover::check_failover(self))
            .and_then(|()| self.check_routes())
            .and_then(|()| self.check_plain())
            .map_err(|(key, cause)| ConfigError::for_key(path, key, cause))?;
        self.get_shared_keys().validate(path)
    }

    fn check_limits(&self) -> Check {
        let min_idle_timeout = Duration::from_millis(1).into();
        if let Some(Err(cause)) = self.zone.as_deref().map(pumice_config::parse_name) {
            return refuse("zone", cause);
        }
        check_range("workers", self.workers, 1..=MAX_WORKER_COUNT)?;
        check_range("path_mtu", self.path_mtu, PATH_MTU_RANGE)?;
        check_range(
            "cache.capacity",
            self.cache.capacity,
            1..=MAX_CACHE_CAPACITY,
        )?;
        check_range(
            "cache.idle_timeout",
            self.cache.idle_timeout,
            min_idle_timeout..=MAX_TIMEOUT,
        )?;
        check_range(
            "drain_timeout",
            self.drain_timeout,
            Duration::ZERO.into()..=MAX_TIMEOUT,
        )?;
        check_range(
            "drain_quiet_period",
            self.drain_quiet_period,
            Duration::ZERO.into()..=MAX_TIMEOUT,
        )?;
        if let Some(flow_log) = &self.flow_log {
            check_range("flow_log.max_age", flow_log.max_age, FLOW_LOG_AGE_RANGE)?;
            check_range("flow_log.max_size", flow_log.max_size, FLOW_LOG_SIZE_RANGE)?;
        }
        if self.peers.len() > MAX_MEMBER_COUNT {
            return refuse(
                "peers",
                format!("expected at most {MAX_MEMBER_COUNT} entries"),
            );
        }
        Ok(())
    }

    fn check_sockets(&self) -> Check {
        let control = self.get_control_address();
        check_unicast("listen", self.listen.ip())?;
        self.check_underlay("control", control)?;
        if control == self.listen && control.port() != 0 {
            return refuse("control", "expected an address that differs from `listen`");
        }
        if let Some(advertise) = self.advertise {
            self.check_underlay("advertise", advertise)?;
            check_port("advertise", advertise)?;
        }
        if let Some(anycast) = self.anycast {
            self.check_underlay("anycast", anycast)?;
            check_port("anycast", anycast)?;
            if [self.listen, control].contains(&anycast) {
                return refuse(
                    "anycast",
                    "expected an address that differs from `listen` and `control`",
                );
            }
        }
        for (index, &peer) in self.peers.iter().enumerate() {
            let key = format!("peers[{index}]");
            self.check_underlay(&key, peer)?;
            check_port(&key, peer)?;
            if peer == self.listen {
                return refuse(
                    key,
                    format!(
                        "{peer} is a data address; expected a control address, such as {control}"
                    ),
                );
            }
        }
        if self.admin_read_token_file.is_some() && self.admin_token_file.is_none() {
            return refuse(
                "admin_read_token_file",
                "it needs `admin_token_file`, without which a request needs no token",
            );
        }
        match self.admin {
            Some(AdminAddress::Tcp(address))
                if !address.ip().is_loopback() && self.admin_token_file.is_none() =>
            {
                refuse(
                    "admin",
                    format!(
                        "expected a loopback address or unix:PATH, found {address}; any other address needs `admin_token_file`"
                    ),
                )
            }
            _ => Ok(()),
        }
    }

    fn check_xdp(&self) -> Check {
        if self.xdp.is_enabled() && !cfg!(feature = "xdp") {
            return refuse(
                "xdp.interfaces",
                "this program was built without `--features xdp`",
            );
        }
        check_range(
            "xdp.endpoint_capacity",
            self.xdp.endpoint_capacity,
            1..=1_000_000,
        )?;
        check_range(
            "xdp.ipv4_capacity",
            self.xdp.ipv4_capacity,
            1..=MAX_XDP_CAPACITY,
        )?;
        check_range(
            "xdp.udp_capacity",
            self.xdp.udp_capacity,
            1..=MAX_XDP_CAPACITY,
        )?;
        check_range(
            "xdp.ipv6_capacity",
            self.xdp.ipv6_capacity,
            1..=MAX_XDP_CAPACITY,
        )
    }

    fn check_plain(&self) -> Check {
        match &self.plain {
            Some(plain) if !(1..16).contains(&plain.device.len()) => {
                refuse("plain.device", "expected 1 to 15 bytes")
            }
            Some(plain) => check_range(
                "plain.holder_timeout",
                plain.holder_timeout,
                Duration::from_secs(1).into()..=MAX_TIMEOUT,
            ),
            None if self.services.iter().any(|own| {
                !own.protocol.is_tcp() || own.ports.iter().any(|ports| !ports.protocol.is_tcp())
            }) =>
            {
                refuse("services", "UDP services need a `[plain]` table")
            }
            None if self.egress.is_empty() => self.check_pool_versions(),
            None => refuse("egress", "egress rules need a `[plain]` table"),
        }
    }

    /// Without `[plain]`, every client is an agent, whose flow needs a public address.
    fn check_pool_versions(&self) -> Check {
        let has_pool = |ip: std::net::IpAddr| {
            (self.public.addresses.iter()).any(|prefix| prefix.0.addr().is_ipv4() == ip.is_ipv4())
        };
        let mut ips = (self.services.iter()).flat_map(|own| {
            let ip = (!super::is_absent_address(&own.address)).then_some(own.address.ip());
            own.addresses.iter().copied().chain(ip)
        });
        ips.find(|&ip| !has_pool(ip)).map_or(Ok(()), |ip| {
            refuse(
                "public.addresses",
                pumice_gateway::SettingsError::MissingPublicAddress(ip).to_string(),
            )
        })
    }

    fn check_routes(&self) -> Check {
        for (index, route) in self.routes.iter().enumerate() {
            let key = format!("routes[{index}].via");
            self.check_underlay(&key, route.via)?;
            check_port(&key, route.via)?;
            if [
                Some(self.listen),
                Some(self.get_control_address()),
                self.anycast,
            ]
            .contains(&Some(route.via))
            {
                return refuse(key, format!("{} is an address of this gateway", route.via));
            }
        }
        Ok(())
    }

    /// A gateway sends from one address, so it reaches only that address's IP version.
    fn check_underlay(&self, key: &str, address: SocketAddr) -> Check {
        if address.is_ipv4() != self.listen.is_ipv4() {
            return refuse(
                key,
                format!("{address} has another IP version than `listen`"),
            );
        }
        check_unicast(key, address.ip())
    }
}

impl SharedKeys {
    /// The checks that need no key of a gateway.
    pub(super) fn validate(&self, path: &Path) -> Result<(), ConfigError> {
        (self.check_endpoint_ids())
            .and_then(|()| self.check_public_pool())
            .and_then(|()| self.check_egress_addresses())
            .and_then(|()| self.check_service_ports())
            .and_then(|()| self.check_services())
            .map_err(|(key, cause)| ConfigError::for_key(path, key, cause))
    }

    fn check_endpoint_ids(&self) -> Check {
        for (key, ids) in [
            ("revoked_endpoints", &self.revoked_endpoints),
            ("drained_endpoints", &self.drained_endpoints),
        ] {
            if let Some(index) = ids.iter().position(|&id| id == 0) {
                return refuse(format!("{key}[{index}]"), "no credential has identifier 0");
            }
        }
        Ok(())
    }

    fn check_public_pool(&self) -> Check {
        let mut address_count = 0;
        for (index, prefix) in self.public.addresses.iter().enumerate() {
            let key = format!("public.addresses[{index}]");
            for address in prefix.iter_addresses() {
                check_unicast(&key, address)?;
                address_count += 1;
                if address_count > MAX_PUBLIC_ADDRESS_COUNT {
                    return refuse(
                        key,
                        format!("the pool exceeds {MAX_PUBLIC_ADDRESS_COUNT} addresses"),
                    );
                }
            }
        }
        Ok(())
    }

    fn check_egress_addresses(&self) -> Check {
        for (index, rule) in self.egress.iter().enumerate() {
            let key = format!("egress[{index}].public");
            for prefix in rule.build_rule().public {
                check_unicast(&key, prefix.network())?;
                check_unicast(&key, prefix.broadcast())?;
            }
        }
        Ok(())
    }

    fn check_service_ports(&self) -> Check {
        let (mut entry_count, mut prefix_count) = (0, 0);
        for (index, service) in self.services.iter().enumerate() {
            let format_key = |name| format!("services[{index}].{name}");
            let has_address = !super::is_absent_address(&service.address);
            match (service.addresses.is_empty(), service.ports.is_empty()) {
                (true, true) if has_address => continue,
                (true, true) => refuse(
                    format_key("address"),
                    "missing field `address`, or `addresses` and `ports`",
                )?,
                (true, false) => refuse(format_key("addresses"), "`ports` needs at least one")?,
                (false, true) => refuse(format_key("ports"), "`addresses` needs at least one")?,
                (false, false) if has_address || !service.protocol.is_tcp() => refuse(
                    format_key("ports"),
                    "it replaces `address` and `protocol`; write a UDP port as \"udp/53\"",
                )?,
                (false, false) => {}
            }
            pumice_config::parse_name(&service.name)
                .map_err(|cause| (format_key("name"), cause))?;
            (service.addresses.iter())
                .try_for_each(|&ip| check_unicast(&format_key("addresses"), ip))?;
            let port_count: usize = service.ports.iter().map(|own| own.range.0.len()).sum();
            entry_count += port_count * service.addresses.len();
            if entry_count > MAX_PORT_ENTRY_COUNT {
                let cause = format!(
                    "`addresses` and `ports` give over {MAX_PORT_ENTRY_COUNT} pairs in all"
                );
                refuse(format_key("ports"), cause)?;
            }
            let source_count = service.allowed_sources.as_ref().map_or(0, Vec::len);
            prefix_count += port_count * service.addresses.len() * source_count;
            if prefix_count > MAX_EXPANDED_PREFIX_COUNT {
                let cause = format!(
                    "each pair of `addresses` and `ports` has its own copy of this list, which gives over {MAX_EXPANDED_PREFIX_COUNT} prefixes in all; use fewer ports or shorter prefixes"
                );
                refuse(format_key("allowed_sources"), cause)?;
            }
        }
        Ok(())
    }

    fn check_services(&self) -> Check {
        for (index, service) in self.iter_service_entries() {
            pumice_config::parse_service_name(&service.name)
                .map_err(|cause| (format!("services[{index}].name"), cause))?;
            let key = format!("services[{index}].address");
            check_unicast(&key, service.address.ip())?;
            check_port(&key, service.address)?;
            let key = format!("services[{index}].affinity");
            match (service.protocol, service.affinity) {
                (Protocol::Icmp, _) => refuse(
                    format!("services[{index}].protocol"),
                    "expected `tcp` or `udp`",
                )?,
                (Protocol::Tcp, Some(_)) => refuse(key, "it needs `protocol = \"udp\"`")?,
                _ => {}
            }
            check_id_layout(&format!("services[{index}]"), &service)?;
            if let Some(timeout) = service.idle_timeout {
                let key = format!("services[{index}].idle_timeout");
                if matches!(service.get_affinity(), None | Some(Affinity::None)) {
                    refuse(
                        &key,
                        "it needs `protocol = \"udp\"` and `affinity = \"tuple\"`, `\"dtls\"` or `\"quic\"`",
                    )?;
                }
                let range = Duration::from_secs(1).into()..=Duration::from_hours(7 * 24).into();
                check_range(&key, timeout, range)?;
            }
            if let Some(slow_start) = service.slow_start {
                let key = format!("services[{index}].slow_start");
                check_range(&key, slow_start, Duration::ZERO.into()..=MAX_TIMEOUT)?;
            }
            if let Some(timeout) = service.holder_timeout {
                let key = format!("services[{index}].holder_timeout");
                check_range(&key, timeout, Duration::from_secs(1).into()..=MAX_TIMEOUT)?;
            }
        }
        Ok(())
    }
}

fn check_id_layout(entry: &str, service: &super::ServiceConfig) -> Check {
    let [length_key, field_key] =
        ["connection_id_length", "server_id"].map(|key| format!("{entry}.{key}"));
    let has_ids = matches!(service.affinity, Some(Affinity::Dtls | Affinity::Quic));
    let affinity_cause = "it needs `affinity = \"dtls\"` or `\"quic\"`";
    match (has_ids, service.connection_id_length, service.server_id) {
        (false, None, None) => Ok(()),
        (false, Some(_), _) => refuse(length_key, affinity_cause),
        (false, _, Some(_)) => refuse(field_key, affinity_cause),
        (true, Some(length), field) => {
            check_range(&length_key, length, 4..=16)?;
            field.map_or(Ok(()), |field| {
                check_range(&format!("{field_key}.length"), field.length, 1..=4)
            })
        }
        (true, None, _) => refuse(
            format!("{entry}.affinity"),
            "it needs `connection_id_length`",
        ),
    }
}

pub(super) fn check_range<T: PartialOrd + Display>(
    key: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Check {
    pumice_config::check_range(value, range).or_else(|cause| refuse(key, cause))
}

fn check_unicast(key: &str, address: IpAddr) -> Check {
    if address.is_unspecified() || address.is_multicast() || address == Ipv4Addr::BROADCAST {
        return refuse(
            key,
            format!("expected one specific unicast address, found {address}"),
        );
    }
    if address != address.to_canonical() {
        return refuse(
            key,
            format!(
                "{address} is IPv4-mapped; expected {}",
                address.to_canonical()
            ),
        );
    }
    Ok(())
}

fn check_port(key: &str, address: SocketAddr) -> Check {
    check_range(key, address.port(), 1..=u16::MAX)
        .map_err(|(key, cause)| (key, format!("port: {cause}")))
}
