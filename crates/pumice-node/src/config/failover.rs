//! The `[announce]` and `[floating]` tables, which make routers leave a dead gateway.

use std::ops::RangeInclusive;
use std::time::Duration;

use ipnet::IpNet;
use pumice_config::ConfigDuration;
use serde::{Deserialize, Deserializer, Serialize};

use super::validate::{Check, check_range, refuse};
use super::{NodeConfig, Prefix};
use crate::failover::MAX_PREFIX_COUNT;

/// Traffic leaves a dead gateway before a Linux client's first retransmission, at 200 ms or later.
/// `journal/failover-tables.md` has the false failovers of shorter timeouts.
const DEFAULT_TIMEOUT: ConfigDuration = ConfigDuration(Duration::from_millis(100));
const TIMEOUT_RANGE: RangeInclusive<ConfigDuration> =
    ConfigDuration(Duration::from_millis(30))..=ConfigDuration(Duration::from_secs(60));
/// The unspecified, default, main and local tables.
const RESERVED_TABLES: [u32; 4] = [0, 253, 254, 255];
/// Each costs a router an entry, and a failover about 30 frames.
const MAX_FLOATING_ADDRESS_COUNT: usize = 1024;

/// The `[announce]` table. The gateway keeps its prefixes in a kernel table, which a routing daemon exports.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AnnounceConfig {
    /// The number of the kernel routing table.
    pub table: u32,
    /// What to announce. Packets for unused addresses of these prefixes are not forwarded.
    ///
    /// Default: `anycast`, and with `[plain]` the service and egress addresses
    #[serde(deserialize_with = "deserialize_prefixes")]
    pub prefixes: Option<Vec<Prefix>>,
    /// The routes are withdrawn when the gateway's process has not run for this long, from 30 ms to 60 s.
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
        (self.prefixes.as_ref()).map_or(Ok(()), |prefixes| {
            check_shared_prefixes("announce.prefixes", prefixes, config)
        })
    }
}

/// Returns `table` if it is the number of a routing table that is free for any use.
pub fn check_routing_table(table: u32) -> Result<u32, String> {
    match RESERVED_TABLES.contains(&table) {
        true => Err(format!("the kernel reserves table {table}")),
        false => Ok(table),
    }
}

/// The `[floating]` table. The gateways of a link share addresses, and take over those of a dead one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FloatingConfig {
    /// Unused addresses in a subnet of the host, which float as next hops of the router.
    ///
    /// Default: the service and egress addresses in a subnet of the host
    #[serde(deserialize_with = "deserialize_prefixes")]
    pub next_hops: Option<Vec<Prefix>>,
    /// The other gateways take over when they have not heard this gateway for this long, from 30 ms to 60
    /// s.
    pub timeout: ConfigDuration,
}

impl Default for FloatingConfig {
    fn default() -> Self {
        Self {
            next_hops: None,
            timeout: DEFAULT_TIMEOUT,
        }
    }
}

impl FloatingConfig {
    pub(crate) fn list_next_hops(&self) -> Option<Vec<IpNet>> {
        let prefixes = self.next_hops.as_ref()?;
        Some(
            prefixes
                .iter()
                .map(|prefix| prefix.to_canonical())
                .collect(),
        )
    }

    fn check_values(&self, config: &NodeConfig) -> Check {
        const KEY: &str = "floating.next_hops";
        check_range("floating.timeout", self.timeout, TIMEOUT_RANGE)?;
        match &self.next_hops {
            Some(prefixes) => {
                check_shared_prefixes(KEY, prefixes, config)?;
                let prefixes = self.list_next_hops().unwrap_or_default();
                check_floating_prefixes(&prefixes).or_else(|cause| refuse(KEY, cause))
            }
            None if config.plain.is_some() => Ok(()),
            None => refuse(KEY, "required without a `[plain]` table"),
        }
    }
}

/// Takes one prefix or a list.
fn deserialize_prefixes<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Vec<Prefix>>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a prefix or a list of prefixes")]
    enum Texts {
        One(String),
        Many(Vec<String>),
    }
    let texts = match Option::deserialize(deserializer)? {
        Some(Texts::One(text)) => vec![text],
        Some(Texts::Many(texts)) => texts,
        None => return Ok(None),
    };
    let prefixes: Result<_, _> = texts.into_iter().map(Prefix::try_from).collect();
    prefixes.map(Some).map_err(serde::de::Error::custom)
}

/// Checks the limits of one link.
pub(crate) fn check_floating_prefixes(prefixes: &[IpNet]) -> Result<(), String> {
    let mut ips = prefixes.iter().flat_map(|&prefix| {
        Prefix(prefix)
            .iter_addresses()
            .take(MAX_FLOATING_ADDRESS_COUNT + 1)
    });
    match prefixes.len() > MAX_PREFIX_COUNT || ips.nth(MAX_FLOATING_ADDRESS_COUNT).is_some() {
        true => Err(format!(
            "at most {MAX_FLOATING_ADDRESS_COUNT} addresses in {MAX_PREFIX_COUNT} prefixes can float"
        )),
        false => Ok(()),
    }
}

pub(super) fn check_failover(config: &NodeConfig) -> Check {
    match (&config.announce, &config.floating) {
        (Some(_), Some(_)) => refuse(
            "floating",
            "a gateway has either `[announce]` or `[floating]`",
        ),
        (Some(announce), None) => announce.check_values(config),
        (None, Some(floating)) => floating.check_values(config),
        (None, None) => Ok(()),
    }
}

/// Refuses an empty list, and a prefix that would attract the traffic of one gateway to all.
fn check_shared_prefixes(key: &str, prefixes: &[Prefix], config: &NodeConfig) -> Check {
    if prefixes.is_empty() {
        return refuse(key, "expected at least one prefix");
    }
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
