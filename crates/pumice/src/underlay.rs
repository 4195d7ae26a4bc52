//! Turns an [`EndpointConfig`] into a bound socket and the agent's configuration.

mod address_monitor;
mod socket_identity;

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::SystemTime;

use pumice_agent::AgentConfig;
use pumice_io::{SocketOptions, SourceTable, UdpSocket, bind_changeable_port};

pub use self::address_monitor::AddressMonitor;
pub use self::socket_identity::compute_socket_identity;
pub use crate::credential::{CREDENTIAL_TIMEOUT, CredentialWatcher};
pub use crate::resolver::{LookupTrigger, Resolver};
use crate::{EndpointConfig, HostAddress, StartError};

/// The inner sources of an outside endpoint that has none configured: the IPv4 dummy address
/// (RFC 7600) and an address of the IPv6 discard prefix (RFC 6666). Gateways tell such endpoints
/// apart by their underlay addresses.
pub const DEFAULT_INNER_IPV4: Ipv4Addr = Ipv4Addr::new(192, 0, 0, 8);
/// The IPv6 counterpart of [`DEFAULT_INNER_IPV4`].
pub const DEFAULT_INNER_IPV6: Ipv6Addr = Ipv6Addr::new(0x100, 0, 0, 0, 0, 0, 0, 8);

/// What every runtime of the agent starts from.
pub struct Underlay {
    /// Has GRO enabled.
    pub socket: UdpSocket,
    /// The settings of the sans-I/O agent.
    pub agent_config: AgentConfig,
    /// Yields later values of `agent_config.seeds`.
    pub resolver: Resolver,
    /// Yields later values of `agent_config.credential`.
    pub credential_watcher: CredentialWatcher,
}

impl Underlay {
    /// Validates `config`, loads its credential, resolves its gateways and binds the socket.
    pub async fn open(config: &EndpointConfig) -> Result<Self, StartError> {
        Self::open_with_gateways(config, &[], false).await
    }

    /// Like [`open`](Self::open), but a group's host also asks `known_gateways` for its credential.
    /// If `is_port_changeable`, the port of `config.bind` is a predecessor's, which a device may leave.
    pub async fn open_with_gateways(
        config: &EndpointConfig,
        known_gateways: &[SocketAddr],
        is_port_changeable: bool,
    ) -> Result<Self, StartError> {
        if let Some((key, cause)) = config.find_invalid_key() {
            return Err(StartError::InvalidSetting { key, cause });
        }
        let credential_watcher = CredentialWatcher::start(config, known_gateways).await?;
        let credential = credential_watcher.get_credential();
        // No router sees what is sent to an address of this host, so it would reach one gateway only.
        let anycast = (config.anycast).filter(|&address| !is_assigned_to_host(address));
        let hosts = match config.anycast {
            Some(address) if anycast.is_none() && config.gateways.is_empty() => &[address.into()],
            _ => &config.gateways[..],
        };
        let mut resolver = Resolver::new(hosts, config.resolve_interval.0);
        let has_other_address = !known_gateways.is_empty();
        let seeds = resolver.resolve_at_start(has_other_address).await;
        let are_gateways_fixed =
            resolver.is_complete() && !config.gateways.iter().any(HostAddress::is_changeable);
        let gateways = seeds.iter().chain(&config.anycast).map(SocketAddr::ip);
        let address = config.bind.unwrap_or_else(|| match are_gateways_fixed {
            true => (choose_bind_ip(gateways), 0).into(),
            false => (choose_wildcard_ip(), 0).into(),
        });
        let options = SocketOptions {
            enable_gro: true,
            ..SocketOptions::default()
        };
        let bind = if is_port_changeable {
            bind_changeable_port
        } else {
            UdpSocket::bind
        };
        let socket = bind(address, options)
            .and_then(|mut socket| {
                socket.set_source_table(SourceTable::new(credential.is_some()))?;
                Ok(socket)
            })
            .map_err(|source| StartError::Bind { address, source })?;
        let agent_config = AgentConfig {
            credential,
            socket_identity: compute_socket_identity(socket.local_address(), None),
            seeds,
            anycast,
            user_timeout: config.user_timeout.0,
            keepalive_interval: config.keepalive_interval.0,
            list_refresh_interval: config.refresh_interval.map(|interval| interval.0),
            nat_keepalive_interval: config.nat_keepalive_interval.0,
            zone: (config.zone.as_deref())
                .map(pumice_wire::ZoneId::from_name)
                .unwrap_or_default(),
            assume_nat: config.assume_nat,
            attach_backup: config.attach_backup,
            path_mtu: config.path_mtu,
            max_flow_count: config.max_flows,
            max_buffer_bytes: config.max_buffer_bytes,
            ..AgentConfig::default()
        };
        Ok(Self {
            socket,
            agent_config,
            resolver,
            credential_watcher,
        })
    }
}

/// The wall-clock time, from which an inside endpoint's epoch starts.
pub fn read_wall_clock_millis() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .map_or(0, |time| time.as_millis() as u64)
}

/// Whether `address` is an address of this host, other than a loopback address.
fn is_assigned_to_host(address: SocketAddr) -> bool {
    let wildcard = match address {
        SocketAddr::V4(_) => IpAddr::from(Ipv4Addr::UNSPECIFIED),
        SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    // A bind to `address` would also succeed under `ip_nonlocal_bind`.
    let source = std::net::UdpSocket::bind((wildcard, 0))
        .and_then(|socket| socket.connect(address).and_then(|()| socket.local_addr()));
    !address.ip().is_loopback() && source.is_ok_and(|source| source.ip() == address.ip())
}

/// Loopback if all `gateways` are on it, and otherwise a wildcard that reaches all of them.
fn choose_bind_ip(gateways: impl Iterator<Item = IpAddr> + Clone) -> IpAddr {
    let ipv4_count = gateways.clone().filter(IpAddr::is_ipv4).count();
    let is_local = gateways.clone().all(|ip| ip.is_loopback());
    match is_local {
        true if ipv4_count > 0 => Ipv4Addr::LOCALHOST.into(),
        true => Ipv6Addr::LOCALHOST.into(),
        false if ipv4_count == gateways.count() => Ipv4Addr::UNSPECIFIED.into(),
        false => Ipv6Addr::UNSPECIFIED.into(),
    }
}

/// The wildcard that reaches every IP version that the kernel has.
fn choose_wildcard_ip() -> IpAddr {
    match socket2::Socket::new(socket2::Domain::IPV6, socket2::Type::DGRAM, None) {
        Ok(_) => Ipv6Addr::UNSPECIFIED.into(),
        Err(_) => Ipv4Addr::UNSPECIFIED.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_remote_gateway_selects_a_wildcard_address() {
        for (gateways, expected) in [
            (&["127.0.0.2"][..], "127.0.0.1"),
            (&["::1"], "::1"),
            (&["::1", "127.0.0.1"], "127.0.0.1"),
            (&["127.0.0.1", "192.0.2.1"], "0.0.0.0"),
            (&["2001:db8::1", "192.0.2.1"], "::"),
        ] {
            let gateways = gateways.iter().map(|text| text.parse().unwrap());
            assert_eq!(choose_bind_ip(gateways).to_string(), expected);
        }
    }
}
