//! The conversion of a configuration and its key file to the input of `pumice-gateway`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;

use pumice_config::ConfigError;
use pumice_gateway::{Balancing, GatewayConfig, OutsideRoute, Service, Settings, SettingsError};
use pumice_wire::{EndpointId, ServiceId};

use super::{EgressConfig, NodeConfig, Prefix};
use crate::keys::load_keys;

impl NodeConfig {
    /// Reads the key file, and builds the settings that all gateways of a cluster share. `path`
    /// names the configuration file in errors.
    pub fn load_settings(&self, path: &Path) -> Result<Settings, ConfigError> {
        let services = self.services.iter().map(|service| Service {
            service_id: ServiceId::from_name(&service.name),
            address: service.address.into(),
            limits: service.limits,
            access: service.access.unwrap_or_default(),
            allowed_sources: (service.allowed_sources.as_ref()).map(|prefixes| {
                prefixes
                    .iter()
                    .map(|prefix| prefix.to_canonical())
                    .collect()
            }),
        });
        let routes = self.routes.iter().map(|route| OutsideRoute {
            prefix: route.prefix.0,
            underlay: route.via,
        });
        let convert_ids = |ids: &[u32]| ids.iter().copied().map(EndpointId).collect();
        let settings = Settings {
            keys: load_keys(&self.key_file)?,
            services: services.collect(),
            public_addresses: self
                .public
                .addresses
                .iter()
                .flat_map(Prefix::iter_addresses)
                .collect(),
            public_ports: self.public.ports.0.clone(),
            routes: routes.collect(),
            egress_rules: self.egress.iter().map(EgressConfig::build_rule).collect(),
            outbound_limits: self.outbound_limits,
            revoked_endpoints: convert_ids(&self.revoked_endpoints),
            drained_endpoints: convert_ids(&self.drained_endpoints),
            balancing: self.build_balancing(path)?,
        };
        settings
            .validate()
            .map_err(|error| convert_settings_error(path, error))?;
        for service in self
            .services
            .iter()
            .filter(|service| service.access.is_none())
        {
            tracing::warn!(
                "{}: the service `{}` at {} has no `access` key, so it refuses clients without a credential; add `access = \"public\"` to admit them, or `access = \"inside\"`",
                path.display(),
                service.name,
                service.address,
            );
        }
        Ok(settings)
    }

    /// Merges the entries of each service name, which must not contradict each other.
    fn build_balancing(&self, path: &Path) -> Result<BTreeMap<ServiceId, Balancing>, ConfigError> {
        let mut choices = BTreeMap::<_, (_, _, _)>::new();
        for (index, service) in self.services.iter().enumerate() {
            let service_id = ServiceId::from_name(&service.name);
            let (algorithm, slow_start, fail_open) = choices.entry(service_id).or_default();
            for (key, is_consistent) in [
                ("algorithm", merge_value(algorithm, service.algorithm)),
                ("slow_start", merge_value(slow_start, service.slow_start)),
                ("fail_open", merge_value(fail_open, service.fail_open)),
            ] {
                if !is_consistent {
                    let key = format!("services[{index}].{key}");
                    let cause = "an earlier entry with this name has another value";
                    return Err(ConfigError::for_key(path, key, cause));
                }
            }
        }
        let balancing = choices
            .into_iter()
            .map(|(id, (algorithm, slow_start, fail_open))| {
                let balancing = Balancing {
                    algorithm: algorithm.unwrap_or_default(),
                    slow_start: slow_start.map(|duration| duration.0).unwrap_or_default(),
                    fails_closed: fail_open == Some(false),
                };
                (id, balancing)
            });
        Ok(balancing.collect())
    }

    /// The parameters of a gateway whose sockets are bound to the two addresses.
    pub(crate) fn build_gateway_config(
        &self,
        data_address: SocketAddr,
        control_address: SocketAddr,
    ) -> GatewayConfig {
        GatewayConfig {
            advertised_address: self.advertise,
            worker_count: self.workers as u8,
            path_mtu: self.path_mtu,
            cache_capacity: self.cache.capacity,
            cache_idle_timeout: self.cache.idle_timeout.0,
            expects_peers: self.peers.iter().any(|&peer| peer != control_address),
            holder_timeout: self.plain.as_ref().map(|plain| plain.holder_timeout.0),
            requests_unbundled: self.xdp.is_enabled() && self.xdp.request_unbundled,
            ..GatewayConfig::new(data_address, control_address)
        }
    }
}

/// Sets `merged` if it is unset, and returns whether it agrees with `value`.
fn merge_value<T: Copy + PartialEq>(merged: &mut Option<T>, value: Option<T>) -> bool {
    value.is_none_or(|value| *merged.get_or_insert(value) == value)
}

pub(crate) fn convert_settings_error(path: &Path, error: SettingsError) -> ConfigError {
    let key = match error {
        SettingsError::DuplicateService(_)
        | SettingsError::MovedService(_)
        | SettingsError::RemovedService(_)
        | SettingsError::RenamedService(..) => "services",
        SettingsError::OutboundConnectionLimit => "outbound_limits.connections",
        SettingsError::Egress(_) => "egress",
        SettingsError::DuplicateRoute(_) | SettingsError::ChangedRoute(_) => "routes",
        SettingsError::HolderTableTooLarge(_) => "cache.capacity",
        SettingsError::DuplicatePublicAddress(_) | SettingsError::MissingPublicAddress(_) => {
            "public.addresses"
        }
        _ => return ConfigError::for_file(path, error),
    };
    ConfigError::for_key(path, key, error)
}
