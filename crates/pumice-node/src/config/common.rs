//! The keys that should be equal on all gateways, but need a restart and so are in each gateway's own file.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::json;

use super::NodeConfig;

const KEYS: [&str; 4] = ["anycast", "path_mtu", "flow_log", "plain.holder_timeout"];

/// Each such key that is set, with its value in JSON. The body of `/settings` parses as this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommonSettings(BTreeMap<String, String>);

/// A key that has several values.
#[derive(Debug)]
pub struct SettingDifference {
    /// The key.
    pub key: &'static str,
    /// Who has which value, as a sentence.
    pub detail: String,
    /// The owners of each value. The rarest value comes first, as the likely mistake.
    pub sides: Vec<Vec<String>>,
}

impl CommonSettings {
    /// The values of `config`.
    pub fn new(config: &NodeConfig) -> Self {
        let values = [
            json!(config.anycast),
            json!(config.path_mtu),
            json!(config.flow_log.is_some()),
            json!(config.plain.as_ref().map(|plain| plain.holder_timeout)),
        ];
        let entries = (KEYS.into_iter().zip(values)).filter(|(_, value)| !value.is_null());
        Self(BTreeMap::from_iter(
            entries.map(|(key, value)| (key.into(), value.to_string())),
        ))
    }

    /// These keys and the shared ones of `config`, in the same form.
    pub(crate) fn list_with_shared_keys(config: &NodeConfig) -> BTreeMap<String, String> {
        let (mut settings, shared_keys) = (Self::new(config).0, json!(config.get_shared_keys()));
        let entries = shared_keys.as_object().into_iter().flatten();
        settings.extend(entries.map(|(key, value)| (key.clone(), value.to_string())));
        settings
    }

    /// Each key in which any two of the named `owners` differ.
    pub fn list_differences(owners: &[(String, &Self)]) -> Vec<SettingDifference> {
        let find_difference = |key| {
            let mut names_by_value = BTreeMap::<_, Vec<_>>::new();
            for (name, settings) in owners {
                let value = settings.0.get(key).map_or("unset", String::as_str);
                names_by_value.entry(value).or_default().push(name.clone());
            }
            let mut groups = Vec::from_iter(names_by_value);
            groups.sort_by_key(|(_, names)| names.len());
            let parts =
                (groups.iter()).map(|(value, names)| format!("{value} at {}", names.join(", ")));
            let detail = Vec::from_iter(parts).join("; ");
            let sides = Vec::from_iter(groups.into_iter().map(|(_, names)| names));
            (sides.len() > 1).then_some(SettingDifference { key, detail, sides })
        };
        KEYS.into_iter().filter_map(find_difference).collect()
    }
}
