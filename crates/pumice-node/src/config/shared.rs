//! The part of a configuration that all gateways of a cluster must share, in a form to compare.

use std::collections::BTreeMap;

use pumice_gateway::{Access, Algorithm};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use super::NodeConfig;

/// Each shared key that is set, with its value in JSON. A table of a list is named by its address or
/// prefix, as in `services[192.0.2.1:80].name`, and lists are sorted, so no order matters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedSettings(pub BTreeMap<String, String>);

impl SharedSettings {
    /// The shared keys of `config`. The key file is not among them.
    pub fn new(config: &NodeConfig) -> Self {
        // The pattern is exhaustive, so that each new key is classified as shared or local.
        let NodeConfig {
            anycast,
            path_mtu,
            revoked_endpoints,
            drained_endpoints,
            flow_log,
            public,
            services,
            routes,
            plain,
            egress,
            outbound_limits,
            listen: _,
            advertise: _,
            control: _,
            admin: _,
            admin_token_file: _,
            admin_read_token_file: _,
            peers: _,
            workers: _,
            key_file: _,
            busy_poll: _,
            max_batch_delay: _,
            drain_timeout: _,
            drain_quiet_period: _,
            cache: _,
            announce: _,
            floating: _,
            xdp: _,
        } = config;
        let mut settings = Self::default();
        for (key, value) in [
            ("anycast", json!(anycast)),
            ("path_mtu", json!(path_mtu)),
            ("revoked_endpoints", json!(revoked_endpoints)),
            ("drained_endpoints", json!(drained_endpoints)),
            ("flow_log", json!(flow_log.is_some())),
            ("public", json!(public)),
            ("outbound_limits", json!(outbound_limits)),
            (
                "plain.holder_timeout",
                json!(plain.as_ref().map(|plain| plain.holder_timeout)),
            ),
        ] {
            settings.insert_value(key.into(), value);
        }
        for service in services {
            // A key at its default value equals an absent one.
            let mut service = service.clone();
            service.name.make_ascii_lowercase();
            service
                .access
                .take_if(|access| *access == Access::default());
            service
                .algorithm
                .take_if(|algorithm| *algorithm == Algorithm::default());
            service.fail_open.take_if(|fail_open| *fail_open);
            settings.insert_value(format!("services[{}]", service.address), json!(service));
        }
        // The first matching rule wins, so their order matters.
        for (index, rule) in egress.iter().enumerate() {
            settings.insert_value(format!("egress[{index}]"), json!(rule));
        }
        for route in routes {
            settings.insert_value(format!("routes[{}]", route.prefix.0), json!(route));
        }
        (settings.0).retain(|key, _| !key.ends_with("].address") && !key.ends_with("].prefix"));
        settings
    }

    fn insert_value(&mut self, key: String, value: Value) {
        match value {
            Value::Null => {}
            Value::Object(fields) => {
                for (name, value) in fields {
                    self.insert_value(format!("{key}.{name}"), value);
                }
            }
            Value::Array(mut items) => {
                items.sort_by_cached_key(Value::to_string);
                items.dedup();
                self.0.insert(key, Value::Array(items).to_string());
            }
            _ => drop(self.0.insert(key, value.to_string())),
        }
    }

    /// Returns `base` with the `public`, `services`, `routes` and `egress` of these settings, without limits.
    pub(crate) fn build_config(&self, base: &NodeConfig) -> serde_json::Result<NodeConfig> {
        let mut config = NodeConfig {
            public: serde_json::from_value(self.collect_tables("public.")?.remove("").into())?,
            services: self.read_list("services[", Some("address"))?,
            routes: self.read_list("routes[", Some("prefix"))?,
            egress: self.read_list("egress[", None)?,
            ..base.clone()
        };
        for service in &mut config.services {
            service.access.get_or_insert_default();
        }
        Ok(config)
    }

    /// The list whose keys start with `prefix`. Each table gets its name as `name_key`, or else is named by its index.
    fn read_list<T: DeserializeOwned>(
        &self,
        prefix: &str,
        name_key: Option<&str>,
    ) -> serde_json::Result<Vec<T>> {
        let mut tables = Vec::from_iter(self.collect_tables(prefix)?);
        tables.sort_by_key(|(name, _)| name.parse::<usize>().ok());
        let read_table = |(name, mut table): (&str, Map<_, _>)| {
            table.extend(name_key.map(|key| (key.into(), name.into())));
            serde_json::from_value(table.into())
        };
        tables.into_iter().map(read_table).collect()
    }

    /// The values of the keys that start with `prefix`, by the name of their table. Nested tables are omitted.
    fn collect_tables(
        &self,
        prefix: &str,
    ) -> serde_json::Result<BTreeMap<&str, Map<String, Value>>> {
        let mut tables = BTreeMap::<_, Map<_, _>>::new();
        for (key, value) in &self.0 {
            if let Some(rest) = key.strip_prefix(prefix)
                && let (name, field) = rest.rsplit_once("].").unwrap_or(("", rest))
                && !field.contains('.')
            {
                (tables.entry(name).or_default())
                    .insert(field.into(), serde_json::from_str(value)?);
            }
        }
        Ok(tables)
    }

    /// The JSON encoding.
    pub(crate) fn encode(&self) -> String {
        json!(self).to_string()
    }

    /// 64 bits in hexadecimal.
    pub(crate) fn compute_hash(&self) -> String {
        blake3::hash(self.encode().as_bytes()).to_hex()[..16].into()
    }

    /// Each value of `key` with the names of its `owners`. The rarest comes first, as the likely mistake.
    pub(crate) fn group_owners<'a>(
        key: &str,
        owners: &[(String, &'a Self)],
    ) -> Vec<(&'a str, Vec<String>)> {
        let mut names_by_value = BTreeMap::<_, Vec<_>>::new();
        for (name, settings) in owners {
            let value = settings.0.get(key).map_or("unset", String::as_str);
            names_by_value.entry(value).or_default().push(name.clone());
        }
        let mut groups = Vec::from_iter(names_by_value);
        groups.sort_by_key(|(_, names)| names.len());
        groups
    }

    /// Each key in which any two of `owners` differ, with a description of who has which value.
    pub fn describe_differences<'a>(owners: &[(String, &'a Self)]) -> BTreeMap<&'a str, String> {
        let mut distinct = Vec::<&Self>::new();
        for (_, settings) in owners {
            if !distinct.contains(settings) {
                distinct.push(settings);
            }
        }
        let keys = (distinct.iter().flat_map(|settings| settings.0.keys())).filter(|&key| {
            distinct
                .iter()
                .any(|other| other.0.get(key) != distinct[0].0.get(key))
        });
        keys.map(|key| (key.as_str(), describe_values(key, owners)))
            .collect()
    }
}

fn describe_values(key: &str, owners: &[(String, &SharedSettings)]) -> String {
    let parts = (SharedSettings::group_owners(key, owners).into_iter())
        .map(|(value, names)| format!("{value} at {}", names.join(", ")));
    Vec::from_iter(parts).join("; ")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_settings(text: &str) -> SharedSettings {
        SharedSettings::new(&toml::from_str(text).unwrap())
    }

    #[test]
    fn address_plan_is_rebuilt_from_the_shared_keys() {
        let rules = String::from_iter((0..12).map(|index| {
            format!("{{inner = '10.0.0.{index}', public = '198.51.100.{index}', ports = '2000-2999', destinations = ['100.64.0.0/10']}},")
        }));
        let settings = parse_settings(&format!(
            "public = {{addresses = ['203.0.113.0/30'], ports = '3000-3999'}}
            services = [{{name = 'a', address = '[2001:db8::1]:80', access = 'public', allowed_sources = ['10.0.0.0/8']}}, {{name = 'b', address = '192.0.2.1:80'}}]
            routes = [{{prefix = '198.18.0.0/15', via = '10.1.0.1:7400'}}]
            egress = [{rules}]"
        ));
        for settings in [settings, parse_settings("")] {
            let config = settings.build_config(&NodeConfig::default()).unwrap();
            assert_eq!(SharedSettings::new(&config), settings);
        }
    }

    #[test]
    fn order_case_defaults_and_local_keys_do_not_matter() {
        assert_eq!(
            parse_settings(
                "workers = 2\nrevoked_endpoints = [2, 1]
                services = [{name = 'B', address = '192.0.2.2:80', access = 'inside'}, {name = 'a', address = '192.0.2.1:80'}]"
            ),
            parse_settings(
                "revoked_endpoints = [1, 2]
                services = [{name = 'a', address = '192.0.2.1:80'}, {name = 'b', address = '192.0.2.2:80'}]"
            )
        );
    }
}
