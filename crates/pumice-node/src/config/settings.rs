//! The conversion of a configuration and its key file to the input of `pumice-gateway`.

use std::net::SocketAddr;
use std::path::Path;

use pumice_config::ConfigError;
use pumice_gateway::{GatewayConfig, Settings, SettingsError};
use pumice_wire::ZoneId;

use super::NodeConfig;
use crate::keys::load_keys;

impl NodeConfig {
    /// Reads the key file, and converts the shared keys. `path` names the configuration file in errors.
    pub fn load_settings(&self, path: &Path) -> Result<Settings, ConfigError> {
        let shared_keys = self.get_shared_keys();
        let settings = Settings {
            keys: load_keys(&self.key_file)?,
            shared: shared_keys.build_config(path)?,
        };
        settings
            .validate()
            .map_err(|error| convert_settings_error(path, error))?;
        shared_keys.log_warnings(path);
        Ok(settings)
    }

    /// The parameters of a gateway whose sockets are bound to the two addresses.
    pub(crate) fn build_gateway_config(
        &self,
        data_address: SocketAddr,
        control_address: SocketAddr,
    ) -> GatewayConfig {
        GatewayConfig {
            advertised_address: self.advertise,
            wakes_from_peer_address: self.wake_from_peer_address,
            zone: (self.zone.as_deref()).map_or(ZoneId::NONE, ZoneId::from_name),
            worker_count: self.workers as u8,
            path_mtu: self.path_mtu,
            cache_capacity: self.cache.capacity,
            cache_idle_timeout: self.cache.idle_timeout.0,
            discovery_timeout: pumice_gateway::DISCOVERY_TIMEOUT,
            expects_peers: self.peers.iter().any(|&peer| peer != control_address),
            holder_timeout: self.plain.as_ref().map(|plain| plain.holder_timeout.0),
            logs_flow_ends: self.flow_log.is_some(),
            requests_unbundled: self.xdp.is_enabled() && self.xdp.request_unbundled,
            ..GatewayConfig::new(data_address, control_address)
        }
    }
}

pub(crate) fn convert_settings_error(path: &Path, error: SettingsError) -> ConfigError {
    let key = match error {
        SettingsError::SharedTuples { key, .. } => key,
        SettingsError::DuplicateService(_)
        | SettingsError::MixedProtocols(_)
        | SettingsError::DatagramConnectionLimit(_) => "services",
        SettingsError::OutboundConnectionLimit => "outbound_limits.connections",
        SettingsError::Egress(_) => "egress",
        SettingsError::DuplicateRoute(_) => "routes",
        SettingsError::HolderTableTooLarge(_) => "cache.capacity",
        SettingsError::DuplicatePublicAddress(_) | SettingsError::MissingPublicAddress(_) => {
            "public.addresses"
        }
        _ => return ConfigError::for_file(path, error),
    };
    ConfigError::for_key(path, key, error)
}
