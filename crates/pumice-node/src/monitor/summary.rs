//! The figures that each gateway sends to the others.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::admin::Status;
use crate::config::NodeConfig;
use crate::runtime::{Node, RequestError};

/// Keeps a summary within one datagram. A rotation needs two keys.
const MAX_KEY_COUNT: usize = 32;

/// One gateway over its latest second. Another version's missing fields take their defaults.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct GatewaySummary {
    /// The version of the program.
    pub version: String,
    /// Seconds since the start.
    pub uptime_s: u64,
    /// The cached flows.
    pub cached_flow_count: u64,
    /// The inside endpoints in lease.
    pub leased_endpoint_count: u64,
    /// Forwarded inner packets.
    pub packets_per_s: u64,
    /// Forwarded SYN-ACKs.
    pub new_flows_per_s: u64,
    /// Flows recovered from a backup.
    pub recoveries_per_s: u64,
    /// Drops for any reason, those at full sockets included.
    pub drops_per_s: u64,
    /// CPU use, where 100 is one core.
    pub cpu_percent: u64,
    /// The key that seals new backups.
    pub sealing_key_id: u16,
    /// The newest keys that open backups, ascending.
    pub key_ids: Vec<u16>,
    /// A hash of the settings that all gateways must share, other than the keys.
    pub settings_hash: String,
}

pub(super) async fn build_summary(
    node: &Node,
    old: &Status,
    new: &Status,
) -> Result<GatewaySummary, RequestError> {
    let keys = node.control.call(|control| {
        let keys = &control.controller.get_settings().keys;
        let skipped_count = keys.sealing_keys.len().saturating_sub(MAX_KEY_COUNT);
        let key_ids = keys.sealing_keys.keys().skip(skipped_count);
        (keys.sealing_key_id.0, key_ids.map(|id| id.0).collect())
    });
    let (sealing_key_id, key_ids) = keys.await?;
    let get_rate = |name: &str| new.get_rate(old, name).round() as u64;
    let drop_names = (new.counters.keys())
        .filter(|name| name.starts_with("drop.") || name.ends_with(".receive_overflows"));
    Ok(GatewaySummary {
        version: new.version.clone(),
        uptime_s: new.uptime_s as u64,
        cached_flow_count: new.get_gauge("cache.flows"),
        leased_endpoint_count: new.get_gauge("directory.leased_endpoints"),
        packets_per_s: ((new.packets_forwarded.saturating_sub(old.packets_forwarded)) as f64
            / new.get_interval_s(old))
        .round() as u64,
        new_flows_per_s: get_rate("event.accept_forwarded"),
        recoveries_per_s: get_rate("event.session_recovered"),
        drops_per_s: drop_names.map(|name| get_rate(name)).sum(),
        cpu_percent: (100.0 * (new.cpu_s - old.cpu_s) / new.get_interval_s(old)).round() as u64,
        sealing_key_id,
        key_ids,
        settings_hash: hash_shared_settings(&node.get_config()),
    })
}

/// The order of list entries does not matter, as it does not to a gateway.
fn hash_shared_settings(config: &NodeConfig) -> String {
    fn sort_entries<T: Serialize>(entries: &[T]) -> BTreeSet<String> {
        (entries.iter().flat_map(serde_json::to_string))
            .map(|text| text.to_ascii_lowercase())
            .collect()
    }
    let settings = serde_json::json!([
        config.path_mtu,
        config.public.ports,
        config.flow_log.is_some(),
        sort_entries(&config.public.addresses),
        sort_entries(&config.services),
        sort_entries(&config.routes),
        sort_entries(&config.revoked_endpoints),
        sort_entries(&config.drained_endpoints),
    ]);
    blake3::hash(settings.to_string().as_bytes()).to_hex()[..8].into()
}
