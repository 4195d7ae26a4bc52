//! The keys of the cluster configuration as files and the admin API write them, and their conversion to and
//! from [`SharedConfig`].

mod port_tables;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use ipnet::IpNet;
use pumice_config::{ConfigError, PortRange, load_text, parse_toml};
use pumice_gateway::{
    Balancing, DatagramService, IdLayout, Limits, OutsideRoute, Service, SharedConfig,
};
use pumice_wire::{EndpointId, Protocol, ServiceId};
use serde::{Deserialize, Serialize};

use super::{
    EgressConfig, NodeConfig, PlainConfig, Prefix, PublicPoolConfig, RouteConfig, ServiceConfig,
    convert_settings_error, is_default,
};

/// The body of `GET` and `PUT /config`. Each field is that of [`NodeConfig`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[allow(missing_docs, reason = "`NodeConfig` documents each field")]
pub struct SharedKeys {
    pub revoked_endpoints: Vec<u32>,
    pub drained_endpoints: Vec<u32>,
    pub public: PublicPoolConfig,
    #[serde(skip_serializing_if = "is_default")]
    pub outbound_limits: Limits,
    pub services: Vec<ServiceConfig>,
    pub routes: Vec<RouteConfig>,
    pub egress: Vec<EgressConfig>,
}

/// A file for `pumice config apply`.
#[derive(Debug)]
pub struct SiteFile {
    /// Its part of the cluster configuration.
    pub shared_keys: SharedKeys,
    /// Its `[plain]` table, which only a gateway's own file can set.
    pub plain: Option<PlainConfig>,
    /// Its other top-level keys, which belong to one gateway.
    pub local_keys: Vec<String>,
}

impl SiteFile {
    /// Reads the file at `path`, which may also be a gateway's whole configuration.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text = load_text(path)?;
        let config: NodeConfig = parse_toml(&text, path)?;
        let keys = parse_toml::<BTreeMap<String, serde::de::IgnoredAny>>(&text, path)?.into_keys();
        let (shared_keys, mut local_keys): (Vec<_>, Vec<_>) =
            keys.partition(|key| SharedKeys::NAMES.contains(&key.as_str()));
        if shared_keys.is_empty() {
            let cause = format!("expected at least one of {}", SharedKeys::NAMES.join(", "));
            return Err(ConfigError::for_file(path, cause));
        }
        local_keys.retain(|key| key != "plain");
        Ok(Self {
            shared_keys: config.get_shared_keys(),
            plain: config.plain,
            local_keys,
        })
    }
}

impl NodeConfig {
    /// Its part of the cluster configuration.
    pub fn get_shared_keys(&self) -> SharedKeys {
        SharedKeys {
            revoked_endpoints: self.revoked_endpoints.clone(),
            drained_endpoints: self.drained_endpoints.clone(),
            public: self.public.clone(),
            outbound_limits: self.outbound_limits,
            services: self.services.clone(),
            routes: self.routes.clone(),
            egress: self.egress.clone(),
        }
    }

    /// Replaces its part of the cluster configuration.
    pub fn set_shared_keys(&mut self, keys: SharedKeys) {
        SharedKeys {
            revoked_endpoints: self.revoked_endpoints,
            drained_endpoints: self.drained_endpoints,
            public: self.public,
            outbound_limits: self.outbound_limits,
            services: self.services,
            routes: self.routes,
            egress: self.egress,
        } = keys;
    }
}

impl SharedKeys {
    const NAMES: [&str; 7] = [
        "revoked_endpoints",
        "drained_endpoints",
        "public",
        "outbound_limits",
        "services",
        "routes",
        "egress",
    ];

    /// One entry for each service address and port, with the index of its table.
    pub(super) fn iter_service_entries(&self) -> impl Iterator<Item = (usize, ServiceConfig)> {
        (self.services.iter().enumerate())
            .flat_map(|(index, table)| std::iter::repeat(index).zip(table.expand_ports()))
    }

    /// Checks the keys, and converts them. `path` names their file in errors.
    pub fn build_config(&self, path: &Path) -> Result<SharedConfig, ConfigError> {
        self.validate(path)?;
        let services = Vec::from_iter(self.iter_service_entries().map(|(_, entry)| entry));
        let build_service = |service: &ServiceConfig| Service {
            service_id: ServiceId::from_name(&service.name),
            address: service.address.into(),
            limits: service.limits,
            access: service.access.unwrap_or_default(),
            allowed_sources: (service.allowed_sources.as_ref()).map(|prefixes| {
                Vec::from_iter(prefixes.iter().map(|prefix| prefix.to_canonical()))
            }),
        };
        let tcp_services = services.iter().filter(|own| own.protocol.is_tcp());
        let datagram_services = services.iter().filter_map(|service| {
            Some(DatagramService {
                affinity: service.get_affinity()?,
                id_layout: service.connection_id_length.map(|length| IdLayout {
                    length,
                    server_id: service.server_id,
                }),
                idle_timeout: (service.idle_timeout)
                    .map_or(DatagramService::DEFAULT_IDLE_TIMEOUT, |own| own.0),
                service: build_service(service),
            })
        });
        let service_names = services.iter().map(|service| {
            let name = service.name.to_ascii_lowercase();
            (ServiceId::from_name(&name), name)
        });
        let routes = self.routes.iter().map(|route| OutsideRoute {
            prefix: route.prefix.to_canonical(),
            underlay: route.via,
        });
        let convert_ids = |ids: &[u32]| ids.iter().copied().map(EndpointId).collect();
        let config = SharedConfig {
            services: tcp_services.map(build_service).collect(),
            datagram_services: datagram_services.collect(),
            service_names: service_names.collect(),
            public_addresses: (self.public.addresses.iter())
                .flat_map(Prefix::iter_addresses)
                .collect(),
            public_ports: self.public.ports.0.clone(),
            routes: routes.collect(),
            egress_rules: self.egress.iter().map(EgressConfig::build_rule).collect(),
            egress_blocks: None,
            outbound_limits: self.outbound_limits,
            revoked_endpoints: convert_ids(&self.revoked_endpoints),
            drained_endpoints: convert_ids(&self.drained_endpoints),
            balancing: self.build_balancing(path)?,
        };
        (config.validate()).map_err(|error| convert_settings_error(path, error))?;
        Ok(config)
    }

    /// Logs each entry that is valid, but probably not what the operator of the file at `path` meant.
    pub fn log_warnings(&self, path: &Path) {
        let path = path.display();
        for service in (self.services.iter()).filter(|service| service.access.is_none()) {
            tracing::warn!(
                "{path}: the service `{}` at {} has no `access` key, so it refuses clients without a credential; add `access = \"public\"` to admit them, or `access = \"inside\"`",
                service.name,
                (service.addresses.first())
                    .map_or(service.address.to_string(), ToString::to_string),
            );
        }
        for rule in super::iter_shadowed_rules(&self.egress) {
            tracing::warn!("{path}: key `{}`: {rule}", rule.format_key());
        }
    }

    /// Merges the entries of each service name, which must not contradict each other.
    fn build_balancing(&self, path: &Path) -> Result<BTreeMap<ServiceId, Balancing>, ConfigError> {
        let mut choices = BTreeMap::<_, (_, _, _, _)>::new();
        for (index, service) in self.iter_service_entries() {
            let service_id = ServiceId::from_name(&service.name);
            let (algorithm, slow_start, fail_open, timeout) =
                choices.entry(service_id).or_default();
            for (key, is_consistent) in [
                ("algorithm", merge_value(algorithm, service.algorithm)),
                ("slow_start", merge_value(slow_start, service.slow_start)),
                ("fail_open", merge_value(fail_open, service.fail_open)),
                (
                    "holder_timeout",
                    merge_value(timeout, service.holder_timeout),
                ),
            ] {
                if !is_consistent {
                    let key = format!("services[{index}].{key}");
                    let cause = "an earlier entry with this name has another value";
                    return Err(ConfigError::for_key(path, key, cause));
                }
            }
        }
        let balancing =
            choices
                .into_iter()
                .map(|(id, (algorithm, slow_start, fail_open, timeout))| {
                    let balancing = Balancing {
                        algorithm: algorithm.unwrap_or_default(),
                        slow_start: slow_start.map(|duration| duration.0).unwrap_or_default(),
                        fails_closed: fail_open == Some(false),
                        holder_timeout: timeout.map(|duration| duration.0),
                    };
                    (id, balancing)
                });
        Ok(balancing.collect())
    }

    /// A digest of each top-level key's value.
    pub fn compute_digests(&self) -> BTreeMap<String, String> {
        let values = serde_json::json!(self);
        let compute_digest = |key: &str| {
            let digest = blake3::hash(values[key].to_string().as_bytes());
            (key.to_owned(), digest.to_hex()[..16].to_owned())
        };
        Self::NAMES.into_iter().map(compute_digest).collect()
    }

    /// The keys as a file, which has the keys of a range of ports only once.
    pub fn format_toml(&self) -> Result<String, toml::ser::Error> {
        let mut table = toml::Table::try_from(Self {
            services: port_tables::merge_entries(&self.services),
            ..self.clone()
        })?;
        // A later `[[routes]]` table could not be appended to `routes = []`.
        table.retain(|_, value| value.as_array().is_none_or(|items| !items.is_empty()));
        toml::to_string(&table)
    }
}

/// Equivalent configurations give equal keys: lists are sorted, and defaults omitted.
impl From<&SharedConfig> for SharedKeys {
    fn from(config: &SharedConfig) -> Self {
        let convert_prefixes =
            |prefixes: &Vec<IpNet>| prefixes.iter().copied().map(Prefix).collect();
        let datagram_services =
            (config.datagram_services.iter()).map(|own| (&own.service, Some(own)));
        let services = (config.services.iter().map(|own| (own, None))).chain(datagram_services);
        let mut services = Vec::from_iter(services.map(|(service, udp)| {
            let balancing = config.get_balancing(service.service_id);
            let name = config.service_names.get(&service.service_id);
            let (connection_id_length, server_id) = match udp.and_then(|own| own.id_layout) {
                Some(IdLayout { length, server_id }) => (Some(length), server_id),
                None => (None, None),
            };
            ServiceConfig {
                connection_id_length,
                server_id,
                name: name.cloned().unwrap_or_default(),
                address: service.address.into(),
                addresses: Vec::new(),
                ports: Vec::new(),
                protocol: udp.map_or(Protocol::Tcp, |_| Protocol::Udp),
                affinity: udp.map(|own| own.affinity),
                idle_timeout: (udp.map(|own| own.idle_timeout))
                    .filter(|&timeout| timeout != DatagramService::DEFAULT_IDLE_TIMEOUT)
                    .map(Into::into),
                access: Some(service.access),
                allowed_sources: service.allowed_sources.as_ref().map(convert_prefixes),
                limits: service.limits,
                algorithm: Some(balancing.algorithm).filter(|value| !is_default(value)),
                slow_start: (!balancing.slow_start.is_zero()).then(|| balancing.slow_start.into()),
                fail_open: balancing.fails_closed.then_some(false),
                holder_timeout: balancing.holder_timeout.map(Into::into),
            }
        }));
        services.sort_by_key(|service| (service.address, service.protocol));
        let mut routes = Vec::from_iter(config.routes.iter().map(|route| RouteConfig {
            prefix: Prefix(route.prefix),
            via: route.underlay,
        }));
        routes.sort_by_key(|route| route.prefix.0);
        let addresses = Vec::from_iter(config.public_addresses.iter().map(|&ip| IpNet::from(ip)));
        let convert_ids = |ids: &BTreeSet<EndpointId>| ids.iter().map(|id| id.0).collect();
        Self {
            revoked_endpoints: convert_ids(&config.revoked_endpoints),
            drained_endpoints: convert_ids(&config.drained_endpoints),
            public: PublicPoolConfig {
                addresses: convert_prefixes(&IpNet::aggregate(&addresses)),
                ports: PortRange(config.public_ports.clone()),
            },
            outbound_limits: config.outbound_limits,
            services,
            routes,
            egress: config.egress_rules.iter().map(EgressConfig::from).collect(),
        }
    }
}

/// Sets `merged` if it is unset, and returns whether it agrees with `value`.
fn merge_value<T: Copy + PartialEq>(merged: &mut Option<T>, value: Option<T>) -> bool {
    value.is_none_or(|value| *merged.get_or_insert(value) == value)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn normalize_keys(text: &str) -> SharedKeys {
        let keys: SharedKeys = toml::from_str(text).unwrap();
        SharedKeys::from(&keys.build_config(Path::new("")).unwrap())
    }

    #[test]
    fn every_key_survives_the_cluster_a_file_and_json() {
        let text = "revoked_endpoints = [1, 2]
            drained_endpoints = [3]
            public = {addresses = ['203.0.113.0/30', '2001:db8:1::/126'], ports = '3000-3999'}
            outbound_limits = {rate_per_source = 5}
            routes = [{prefix = '198.18.0.0/15', via = '10.1.0.1:7400'}]
            services = [
                {name = 'b', address = '192.0.2.1:80', access = 'inside', algorithm = 'source-affinity', slow_start = '1500ms', holder_timeout = '10s', fail_open = false},
                {name = 'a', address = '[2001:db8::1]:80', access = 'public', allowed_sources = ['10.0.0.0/8'], limits = {connections = 7}},
                {name = 'c', address = '[2001:db8::1]:80', access = 'public', protocol = 'udp', affinity = 'tuple', idle_timeout = '2h'},
                {name = 'd', address = '[2001:db8::1]:81', access = 'public', protocol = 'udp', affinity = 'dtls', connection_id_length = 6},
                {name = 'e', address = '[2001:db8::1]:82', access = 'public', protocol = 'udp', affinity = 'quic', connection_id_length = 7, server_id = {offset = 1, length = 2}},
            ]
            egress = [
                {inner = '10.0.0.9', public = '198.51.100.9', ports = '2000-2999', destinations = ['100.64.0.0/10']},
                {inner = '10.0.0.1', public = '198.51.100.1', draining = true},
                {inner = ['10.0.1.1', '10.0.2.0/28'], public = ['198.51.100.2'], destinations = ['100.64.0.1:443', '[2001:db8::/32]:80-90'], exclusive = true},
                {inner = ['10.0.3.1'], public = ['198.51.100.3', '198.51.100.5'], ports_per_host = 256},
            ]";
        let keys = normalize_keys(text);
        assert_eq!(keys, toml::from_str(text).unwrap());
        assert_eq!(normalize_keys(&keys.format_toml().unwrap()), keys);
        let json = serde_json::json!(keys);
        assert!((json.as_object().unwrap().keys()).eq(keys.compute_digests().keys()));
        assert_eq!(serde_json::from_value::<SharedKeys>(json).unwrap(), keys);
    }

    #[test]
    fn addresses_and_ports_stand_for_one_entry_each() {
        let entries = String::from_iter(["192.0.2.1", "[2001:db8::1]"].map(|ip| format!(
            "{{name = 'a:443', address = '{ip}:443', access = 'public'}},
            {{name = 'a:udp/53', address = '{ip}:53', access = 'public', protocol = 'udp', idle_timeout = '9s'}},
            {{name = 'a:udp/54', address = '{ip}:54', access = 'public', protocol = 'udp', idle_timeout = '9s'}},"
        )));
        assert_eq!(
            normalize_keys(
                "services = [{name = 'a', addresses = ['192.0.2.1', '2001:db8::1'], ports = [443, 'UDP/53-54'], access = 'public', idle_timeout = '9s'}]"
            ),
            normalize_keys(&format!("services = [{entries}]"))
        );
    }

    #[test]
    fn error_in_a_table_with_ports_names_its_key() {
        for (keys, expected) in [
            ("name = 'b'", "services[1].address`"),
            ("name = 'b', ports = [1]", "services[1].addresses`"),
            (
                "name = 'b', addresses = ['192.0.2.2']",
                "services[1].ports`",
            ),
            (
                "name = 'b', addresses = ['0.0.0.0'], ports = [1]",
                "services[1].addresses`",
            ),
            (
                "name = 'b', address = '192.0.2.2:1', addresses = ['192.0.2.2'], ports = [1]",
                "services[1].ports`",
            ),
            (
                "name = 'b', protocol = 'udp', addresses = ['192.0.2.2'], ports = [1]",
                "services[1].ports`",
            ),
            (
                "name = 'b:1', addresses = ['192.0.2.2'], ports = [1]",
                "services[1].name`",
            ),
            (
                "name = 'b', addresses = ['192.0.2.2'], ports = ['1-65535']",
                "services[1].ports`",
            ),
            (
                "name = 'b', addresses = ['192.0.2.2'], ports = [1], affinity = 'none'",
                "services[1].affinity`",
            ),
            (
                "name = 'b', addresses = ['192.0.2.1'], ports = [9]",
                "192.0.2.1:9",
            ),
        ] {
            let text = format!(
                "services = [{{name = 'a', addresses = ['192.0.2.1'], ports = ['1-9']}}, {{{keys}}}]"
            );
            let result = toml::from_str::<SharedKeys>(&text)
                .unwrap()
                .build_config(Path::new(""));
            let message = result.unwrap_err().to_string();
            assert!(message.contains(expected), "{keys}: {message}");
        }
    }

    #[test]
    fn every_mapped_prefix_stands_for_its_ipv4_form() {
        let [mapped, expected] = [("::ffff:", 96), ("", 0)].map(|(mapping, offset)| {
            let length = 24 + offset;
            normalize_keys(&format!(
                "public.addresses = ['203.0.113.1']
                services = [{{name = 'a', address = '192.0.2.1:80', allowed_sources = ['{mapping}10.1.0.0/{length}']}}]
                routes = [{{prefix = '{mapping}198.18.0.0/{length}', via = '10.1.0.1:7400'}}]
                egress = [
                    {{inner = '{mapping}10.0.0.7', public = '{mapping}198.51.100.7', destinations = ['{mapping}100.64.0.1']}},
                    {{inner = ['{mapping}10.0.0.8'], public = ['198.51.100.8', '{mapping}198.51.100.9']}},
                ]"
            ))
        });
        assert_eq!(mapped, expected);
    }

    #[test]
    fn public_address_of_a_rule_must_be_unicast() {
        for public in [
            "224.0.0.1",
            "255.255.255.255",
            "0.0.0.0",
            "::ffff:224.0.0.1",
        ] {
            let text = format!("egress = [{{inner = '10.0.0.7', public = '{public}'}}]");
            let keys: SharedKeys = toml::from_str(&text).unwrap();
            let message = keys.build_config(Path::new("")).unwrap_err().to_string();
            assert!(message.contains("egress[0].public"), "{public}: {message}");
        }
    }

    #[test]
    fn order_case_and_defaults_do_not_matter() {
        assert_eq!(
            normalize_keys(
                "public.addresses = ['203.0.113.1', '203.0.113.0']\nrevoked_endpoints = [2, 1]
                services = [{name = 'B', address = '192.0.2.2:80', access = 'inside', fail_open = true}, {name = 'a', address = '192.0.2.1:80'}]"
            ),
            normalize_keys(
                "public.addresses = ['203.0.113.0/31']\nrevoked_endpoints = [1, 2]
                services = [{name = 'a', address = '192.0.2.1:80'}, {name = 'b', address = '192.0.2.2:80'}]"
            )
        );
    }

    #[test]
    fn file_has_the_keys_of_a_range_of_ports_once() {
        let keys = normalize_keys(
            "public.addresses = ['203.0.113.1', '2001:db8:1::1']
            services = [
                {name = 'a', addresses = ['192.0.2.1', '2001:db8::1'], ports = [80, '443-444', 'udp/1000-2999'], access = 'public', idle_timeout = '9s', allowed_sources = ['10.0.0.0/8']},
                {name = 'a', addresses = ['192.0.2.2'], ports = ['udp/1500'], access = 'public', idle_timeout = '9s', allowed_sources = ['10.0.0.0/8']},
                {name = 'a', addresses = ['192.0.2.3'], ports = [80, 81], access = 'inside'},
                {name = 'a:443', address = '192.0.2.3:8443', access = 'inside'},
                {name = 'b', address = '192.0.2.4:80', access = 'inside'},
            ]",
        );
        let text = keys.format_toml().unwrap();
        assert_eq!(text.matches("[[services]]").count(), 6, "{text}");
        assert_eq!(normalize_keys(&text), keys);
    }

    #[test]
    fn random_services_survive_a_file() {
        use rand::{Rng, SeedableRng};
        for seed in 0..300 {
            let mut random = rand::rngs::StdRng::seed_from_u64(seed);
            let mut text = String::new();
            for (host, port, prefix) in (1..4).flat_map(|host| {
                (65531..=u16::MAX).flat_map(move |port| ["", "udp/"].map(|own| (host, port, own)))
            }) {
                let name = ["a", "b"][usize::from(random.random_bool(0.2))];
                let rate = 1 + u32::from(random.random_bool(0.2));
                if random.random_bool(0.7) {
                    text += &format!(
                        "{{name = '{name}', addresses = ['192.0.2.{host}'], ports = ['{prefix}{port}'], limits = {{rate = {rate}}}}},"
                    );
                }
            }
            let keys = normalize_keys(&format!(
                "public.addresses = ['203.0.113.1']\nservices = [{text}]"
            ));
            assert_eq!(normalize_keys(&keys.format_toml().unwrap()), keys);
        }
    }
}
