//! The `[announce]` table, which makes routers leave a dead gateway.

use std::ops::RangeInclusive;
use std::time::Duration;

use pumice_config::ConfigDuration;
use serde::{Deserialize, Serialize};

use super::validate::{Check, check_range, refuse};
use super::{NodeConfig, Prefix};

/// Traffic leaves a dead gateway before a Linux client's first retransmission, at 200 ms or later.
/// `journal/failover-tables.md` has the false failovers of shorter timeouts.
const DEFAULT_TIMEOUT: ConfigDuration = ConfigDuration(Duration::from_millis(100));
const TIMEOUT_RANGE: RangeInclusive<ConfigDuration> =
    ConfigDuration(Duration::from_millis(30))..=ConfigDuration(Duration::from_secs(60));
/// The unspecified, default, main and local tables.
const RESERVED_TABLES: [u32; 4] = [0, 253, 254, 255];

/// The `[announce]` table. The gateway keeps its prefixes in a kernel table, which a routing daemon exports.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AnnounceConfig {
    /// The number of the kernel's routing table.
    pub table: u32,
    /// If present, these replace the service, egress and anycast addresses.
    pub prefixes: Option<Vec<Prefix>>,
    /// The routes are withdrawn when the gateway's process has not run for this long.
    pub timeout: ConfigDuration,
}

impl Default for AnnounceConfig {
    fn default() -> Self {
        Self {
            table: 74,
            prefixes: None,
            timeout: DEFAULT_TIMEOUT,
        }
    }
}

impl AnnounceConfig {
    fn check_values(&self, config: &NodeConfig) -> Check {
        check_range("announce.timeout", self.timeout, TIMEOUT_RANGE)?;
        check_routing_table(self.table).map_err(|cause| ("announce.table".into(), cause))?;
        let prefixes = self.prefixes.as_deref().unwrap_or_default();
        check_shared_prefixes("announce.prefixes", prefixes, config)
    }
}

/// Returns `table` if it is the number of a routing table that is free for any use.
pub fn check_routing_table(table: u32) -> Result<u32, String> {
    match RESERVED_TABLES.contains(&table) {
        true => Err(format!("the kernel reserves table {table}")),
        false => Ok(table),
    }
}

pub(super) fn check_failover(config: &NodeConfig) -> Check {
    (config.announce.as_ref()).map_or(Ok(()), |announce| announce.check_values(config))
}

/// Refuses a prefix that would attract the traffic of one gateway to all.
fn check_shared_prefixes(key: &str, prefixes: &[Prefix], config: &NodeConfig) -> Check {
    for (index, prefix) in prefixes.iter().enumerate() {
        let mut addresses = config.peers.iter().chain([&config.listen]);
        if let Some(address) =
            addresses.find(|address| prefix.to_canonical().contains(&address.ip()))
        {
            let cause = format!("{} contains the gateway {}", prefix.0, address.ip());
            return refuse(format!("{key}[{index}]"), cause);
        }
    }
    Ok(())
}
