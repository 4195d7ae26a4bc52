//! The configuration of an endpoint, as a TOML file and as a builder.

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use pumice_agent::AgentConfig;
use pumice_config::{
    ConfigDuration, ConfigError, PATH_MTU_RANGE, check_range, load_toml, resolve_path,
};
use pumice_io::BusyPoll;
use serde::{Deserialize, Serialize};

use crate::{Endpoint, HostAddress, StartError};

/// The configuration of an endpoint. Its doc comments become `docs/reference/configuration.md`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EndpointConfig {
    /// Data addresses or DNS names of gateways. One running gateway is enough to find the others.
    ///
    /// Default: required
    pub gateways: Vec<HostAddress>,
    /// The credential file of an inside endpoint. An endpoint without a credential is outside.
    pub credential: Option<PathBuf>,
    /// The zone of an inside endpoint. The endpoint and that zone's gateways prefer each other.
    pub zone: Option<String>,
    /// An address that routers spread over the gateways. An outside endpoint sends only there, and needs no
    /// `gateways`. An inside endpoint ignores the key.
    pub anycast: Option<SocketAddr>,
    /// The UDP address to bind.
    ///
    /// Default: a free port, on loopback if all gateways are there
    pub bind: Option<SocketAddr>,
    /// The source addresses of an outside endpoint, at most one for each IP version. They need not be
    /// unique.
    ///
    /// Default: `192.0.0.8` and `100::8`
    pub inner_addresses: Vec<IpAddr>,
    /// How long a connection or a handshake may go unanswered before it fails.
    ///
    /// Behind a queue of over 2 s, a peer that answers has twice as long to acknowledge new data.
    pub user_timeout: ConfigDuration,
    /// How long a connection may be silent before its peer is probed.
    pub keepalive_interval: ConfigDuration,
    /// How often an idle device behind a NAT refreshes its mapping. With `"0s"` it sends nothing, so a push
    /// fails once the mapping has expired.
    // The default is just below the shortest common NAT timeout.
    pub nat_keepalive_interval: ConfigDuration,
    /// Whether a device sends NAT keepalives although its address is not translated. Turn it on behind a
    /// stateful firewall if servers push.
    // It is off because the keepalives cost 8 MB a month. See `journal/nat.md`.
    pub assume_nat: bool,
    /// The time between DNS lookups of the names in `gateways`. A name that fails keeps its last addresses.
    ///
    /// An outside endpoint skips the lookups until a gateway times out or a seed leaves the list. A failing
    /// name delays the start by at most 0.5 s if another address is known.
    pub resolve_interval: ConfigDuration,
    /// How often an idle outside endpoint asks a gateway for the list of gateways. An inside endpoint
    /// learns the list from its heartbeats.
    ///
    /// Default: 3 min, or 1 h behind a NAT
    pub refresh_interval: Option<ConfigDuration>,
    /// The largest underlay IP packet, from 1,280 to 9,000 bytes. A flow uses the lowest value of both ends
    /// and the gateway.
    pub path_mtu: u16,
    /// How long to poll for the next datagram before sleeping. Polling shortens a fast exchange and keeps a
    /// core busy.
    ///
    /// Default: `"500us"`; in the library `"0s"`
    // In the library it would spin the program's own runtime; set it where latency matters and a core is
    // spare. See `journal/adaptive-polling.md`.
    pub busy_poll: Option<ConfigDuration>,
    /// Whether a flow's backup accompanies its retransmissions and its first segment after 1 s of silence,
    /// which saves the gateway a query.
    ///
    /// Each such segment grows by about 100 bytes. Turn it on where inside endpoints are tens of
    /// milliseconds from the gateways.
    // It is off because that round trip is usually short. See `journal/carrying-the-backup.md`.
    pub attach_backup: bool,
    /// The most flows at one time. Further connections are refused. A handshake whose client has not proved
    /// its address counts for at most 1 s.
    pub max_flows: usize,
    /// Memory for the buffers of the built-in TCP, beyond 16 KiB for each direction of a connection.
    /// Connections slow down near the limit.
    pub max_buffer_bytes: usize,
}

impl Default for EndpointConfig {
    fn default() -> Self {
        let agent = AgentConfig::default();
        Self {
            gateways: Vec::new(),
            credential: None,
            zone: None,
            anycast: None,
            bind: None,
            inner_addresses: Vec::new(),
            user_timeout: agent.user_timeout.into(),
            keepalive_interval: agent.keepalive_interval.into(),
            nat_keepalive_interval: agent.nat_keepalive_interval.into(),
            assume_nat: agent.assume_nat,
            resolve_interval: Duration::from_secs(30).into(),
            refresh_interval: None,
            path_mtu: agent.path_mtu,
            busy_poll: None,
            attach_backup: agent.attach_backup,
            max_flows: agent.max_flow_count,
            max_buffer_bytes: agent.max_buffer_bytes,
        }
    }
}

impl EndpointConfig {
    /// Reads and validates the file at `path`, and resolves the credential's path.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        Self::load_with_gateways(path, Vec::new())
    }

    /// Like [`Self::load`], but `gateways` replace those of the file, unless they are empty.
    pub fn load_with_gateways(
        path: &Path,
        gateways: Vec<HostAddress>,
    ) -> Result<Self, ConfigError> {
        let mut config: Self = load_toml(path)?;
        if !gateways.is_empty() {
            config.gateways = gateways;
        }
        if let Some((key, cause)) = config.find_invalid_key() {
            return Err(ConfigError::for_key(path, key, cause));
        }
        config.credential = config.credential.map(|file| resolve_path(path, &file));
        Ok(config)
    }

    /// Creates the polling policy that [`Self::busy_poll`] configures.
    pub fn create_busy_poll(&self) -> BusyPoll {
        BusyPoll::new(self.busy_poll.unwrap_or_default().0)
    }

    /// Returns the first key whose value is invalid, and the cause.
    pub(crate) fn find_invalid_key(&self) -> Option<(&'static str, String)> {
        let is_outside_anycast = self.credential.is_none() && self.anycast.is_some();
        if self.gateways.is_empty() && !is_outside_anycast {
            return Some(("gateways", "expected at least one gateway address".into()));
        }
        if self.credential.is_some() && !self.inner_addresses.is_empty() {
            let cause = "an inside endpoint takes its inner addresses from its credential";
            return Some(("inner_addresses", cause.into()));
        }
        match self.zone.as_deref().map(pumice_config::parse_name) {
            Some(Err(cause)) => return Some(("zone", cause)),
            Some(_) if self.credential.is_none() => {
                return Some((
                    "zone",
                    "only an endpoint with a credential has a zone".into(),
                ));
            }
            _ => {}
        }
        let ipv4_count = self
            .inner_addresses
            .iter()
            .filter(|ip| ip.is_ipv4())
            .count();
        if ipv4_count > 1 || self.inner_addresses.len() - ipv4_count > 1 {
            let cause = "expected at most one IPv4 address and one IPv6 address";
            return Some(("inner_addresses", cause.into()));
        }
        if let Err(cause) = check_range(self.path_mtu, PATH_MTU_RANGE) {
            return Some(("path_mtu", cause));
        }
        [
            ("user_timeout", self.user_timeout.0.is_zero()),
            ("keepalive_interval", self.keepalive_interval.0.is_zero()),
            ("resolve_interval", self.resolve_interval.0.is_zero()),
            (
                "refresh_interval",
                self.refresh_interval
                    .is_some_and(|interval| interval.0.is_zero()),
            ),
            ("max_flows", self.max_flows == 0),
        ]
        .into_iter()
        .find_map(|(key, is_zero)| is_zero.then(|| (key, "expected a value above 0".into())))
    }
}

/// Builds an [`EndpointConfig`] and starts an [`Endpoint`] with it.
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct EndpointBuilder(EndpointConfig);

impl EndpointBuilder {
    /// Adds to [`EndpointConfig::gateways`].
    pub fn gateway(mut self, address: HostAddress) -> Self {
        self.0.gateways.push(address);
        self
    }

    /// Sets [`EndpointConfig::credential`].
    pub fn credential(mut self, path: impl Into<PathBuf>) -> Self {
        self.0.credential = Some(path.into());
        self
    }

    /// Sets [`EndpointConfig::zone`].
    pub fn zone(mut self, name: impl Into<String>) -> Self {
        self.0.zone = Some(name.into());
        self
    }

    /// Sets [`EndpointConfig::anycast`].
    pub fn anycast(mut self, address: SocketAddr) -> Self {
        self.0.anycast = Some(address);
        self
    }

    /// Sets [`EndpointConfig::bind`].
    pub fn bind(mut self, address: SocketAddr) -> Self {
        self.0.bind = Some(address);
        self
    }

    /// Adds to [`EndpointConfig::inner_addresses`].
    pub fn inner_address(mut self, address: IpAddr) -> Self {
        self.0.inner_addresses.push(address);
        self
    }

    /// Sets [`EndpointConfig::user_timeout`].
    pub fn user_timeout(mut self, timeout: Duration) -> Self {
        self.0.user_timeout = timeout.into();
        self
    }

    /// Sets [`EndpointConfig::path_mtu`].
    pub fn path_mtu(mut self, path_mtu: u16) -> Self {
        self.0.path_mtu = path_mtu;
        self
    }

    /// Calls [`Endpoint::start`].
    pub async fn start(self) -> Result<Endpoint, StartError> {
        Endpoint::start(self.0).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load_text(text: &str) -> Result<EndpointConfig, ConfigError> {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("endpoint.toml");
        std::fs::write(&path, text).unwrap();
        EndpointConfig::load(&path)
    }

    #[test]
    fn file_with_byte_order_mark_and_crlf_is_loaded() {
        let config = load_text(
            "\u{feff}gateways = [\"[::1]:7400\", \"Gateways.example:7400\"]\r\n\r\n\
             credential = \"web.credential\"\r\nuser_timeout = \"2000MS\"\r\n",
        )
        .unwrap();
        assert_eq!(config.gateways[1].to_string(), "gateways.example:7400");
        assert_eq!(config.user_timeout.0, Duration::from_secs(2));
        assert!(config.credential.unwrap().is_absolute());
    }

    #[test]
    fn invalid_value_names_its_key() {
        const GATEWAYS: &str = "gateways = ['127.0.0.1:7400']\n";
        for (prefix, text, expected_key) in [
            ("", "gateways = []", "gateways"),
            ("", "gateways = ['127.0.0.1']", "gateways[0]"),
            ("", "anycast = '127.0.0.2:1'\ncredential = 'c'", "gateways"),
            (GATEWAYS, "gateway = 1", "gateway"),
            (GATEWAYS, "path_mtu = 500", "path_mtu"),
            (GATEWAYS, "user_timeout = '0s'", "user_timeout"),
            (
                GATEWAYS,
                "inner_addresses = ['::2', '::3']",
                "inner_addresses",
            ),
            (
                GATEWAYS,
                "credential = 'c'\ninner_addresses = ['::2']",
                "inner_addresses",
            ),
        ] {
            let error = load_text(&format!("{prefix}{text}")).unwrap_err();
            assert_eq!(error.key.as_deref(), Some(expected_key), "{text}");
        }
    }
}
