//! The canonical form of a [`SharedConfig`]: named entries, which are the unit of differences and merges.
//!
//! To add a key, give it an entry here or a field in one. Omit it at its default, so that existing
//! configurations keep their digests. A gateway refuses an entry or a field that it does not know.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use ipnet::IpNet;
use pumice_wire::{EndpointId, ServiceId};
use serde::{Deserialize, Serialize};

use super::{ConfigChange, encode_json};
use crate::plain::validate_egress_rules;
use crate::{
    Access, Affinity, Algorithm, Balancing, BlockAllocation, DatagramService, Limits, OutsideRoute,
    Service, SettingsError, SharedConfig,
};

/// The limit of `public.addresses`. With the default ports, 4 billion flows to each destination.
pub const MAX_PUBLIC_ADDRESS_COUNT: usize = 65_536;

/// No file has this entry. It follows from `egress` and from its own former value.
const BLOCKS_KEY: &str = "egress_blocks";

const REVOCATION_KEY_PREFIX: &str = "revoked_endpoints[";
const UDP_KEY_PREFIX: &str = "udp/";

/// The new value of each entry that differs, or `None` for one that is removed.
pub(super) type Patch = BTreeMap<String, Option<String>>;

/// Values in JSON, by key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Entries(BTreeMap<String, String>);

/// One service address, with all values of its service.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ServiceEntry {
    #[serde(skip_serializing_if = "is_default")]
    name: String,
    /// Present if `name` is unknown.
    #[serde(skip_serializing_if = "is_default")]
    id: Option<u64>,
    #[serde(skip_serializing_if = "is_default")]
    access: Access,
    #[serde(skip_serializing_if = "is_default")]
    allowed_sources: Option<Vec<IpNet>>,
    #[serde(skip_serializing_if = "is_default")]
    limits: Limits,
    #[serde(skip_serializing_if = "is_default")]
    algorithm: Algorithm,
    #[serde(skip_serializing_if = "is_default")]
    slow_start_millis: u64,
    #[serde(skip_serializing_if = "is_default")]
    fails_closed: bool,
    #[serde(skip_serializing_if = "is_default")]
    holder_timeout_millis: Option<u64>,
    /// Present for UDP, whose key is `services[udp/ADDRESS]`.
    #[serde(skip_serializing_if = "is_default")]
    affinity: Option<Affinity>,
    #[serde(skip_serializing_if = "is_default")]
    idle_timeout_millis: Option<u64>,
    #[serde(skip_serializing_if = "is_default")]
    id_layout: Option<crate::IdLayout>,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl Entries {
    pub fn from_shared(shared: &SharedConfig) -> Self {
        let pool = Vec::from_iter(shared.public_addresses.iter().map(|&ip| IpNet::from(ip)));
        let mut entries = BTreeMap::from([
            (
                "public.addresses".into(),
                encode_json(&IpNet::aggregate(&pool)),
            ),
            ("public.ports".into(), encode_json(&shared.public_ports)),
            ("egress".into(), encode_json(&shared.egress_rules)),
            (
                "outbound_limits".into(),
                encode_json(&shared.outbound_limits),
            ),
        ]);
        let datagram_services =
            (shared.datagram_services.iter()).map(|own| (&own.service, Some(own)));
        for (service, udp) in
            (shared.services.iter().map(|own| (own, None))).chain(datagram_services)
        {
            let name = shared.service_names.get(&service.service_id);
            let balancing = shared.get_balancing(service.service_id);
            let entry = ServiceEntry {
                name: name.cloned().unwrap_or_default(),
                id: name.is_none().then_some(service.service_id.0),
                access: service.access,
                allowed_sources: service.allowed_sources.as_ref().map(IpNet::aggregate),
                limits: service.limits,
                algorithm: balancing.algorithm,
                slow_start_millis: balancing.slow_start.as_millis() as u64,
                fails_closed: balancing.fails_closed,
                holder_timeout_millis: (balancing.holder_timeout).map(|own| own.as_millis() as u64),
                affinity: udp.map(|own| own.affinity),
                id_layout: udp.and_then(|own| own.id_layout),
                idle_timeout_millis: (udp.map(|own| own.idle_timeout))
                    .filter(|&timeout| timeout != DatagramService::DEFAULT_IDLE_TIMEOUT)
                    .map(|timeout| timeout.as_millis() as u64),
            };
            let address = SocketAddr::from(service.address);
            let prefix = udp.map_or("", |_| UDP_KEY_PREFIX);
            entries.insert(format!("services[{prefix}{address}]"), encode_json(&entry));
        }
        for OutsideRoute { prefix, underlay } in &shared.routes {
            entries.insert(format!("routes[{}]", prefix.trunc()), encode_json(underlay));
        }
        for (name, ids) in [
            ("revoked_endpoints", &shared.revoked_endpoints),
            ("drained_endpoints", &shared.drained_endpoints),
        ] {
            entries.extend((ids.iter()).map(|id| (format!("{name}[{}]", id.0), "true".into())));
        }
        Self(entries)
    }

    /// Decodes and validates the entries.
    pub fn to_shared(&self) -> Result<SharedConfig, SettingsError> {
        let mut shared = SharedConfig::default();
        for (key, value) in &self.0 {
            decode_entry(&mut shared, key, value).map_err(|cause| {
                SettingsError::InvalidConfigCopy(format!("entry {key} is not supported: {cause}"))
            })?;
        }
        shared.validate()?;
        Ok(shared)
    }

    /// The service entries that decoding would change, with their values in force. Some values belong to a
    /// service's name, so one of its addresses overrides another that disagrees.
    pub fn find_overridden_services(&self) -> Patch {
        let is_service = |key: &str| key.starts_with("services[");
        let mut shared = SharedConfig::default();
        for (key, value) in self.0.iter().filter(|(key, _)| is_service(key)) {
            // An entry that cannot be decoded is missing below, and so in the result.
            _ = decode_entry(&mut shared, key, value);
        }
        let mut patch = self.compute_patch(&Self::from_shared(&shared));
        patch.retain(|key, _| is_service(key));
        patch
    }

    /// Records the blocks of the egress rules. A host keeps its block of the first of `previous` that has one.
    pub fn allocate_blocks(&mut self, previous: &[&SharedConfig]) -> Result<(), SettingsError> {
        let rules = self.get("egress").map(|value| serde_json::from_str(value));
        let rules: Vec<_> = rules.and_then(Result::ok).unwrap_or_default();
        validate_egress_rules(&rules)?;
        let blocks = BlockAllocation::new(&rules, previous)?;
        match BlockAllocation::new(&rules, &[]).as_ref() == Ok(&blocks) {
            true => self.0.remove(BLOCKS_KEY),
            false => self.0.insert(BLOCKS_KEY.into(), encode_json(&blocks)),
        };
        Ok(())
    }

    /// A file without any shared key leaves them all to the other gateways and to the API.
    pub fn is_default(&self) -> bool {
        *self == Self::from_shared(&SharedConfig::default())
    }

    pub fn get(&self, key: &str) -> Option<&String> {
        self.0.get(key)
    }

    /// The patch that turns these entries into `new`.
    pub fn compute_patch(&self, new: &Self) -> Patch {
        let changed = (new.0.iter()).filter(|&(key, value)| self.get(key) != Some(value));
        let removed = self.0.keys().filter(|&key| new.get(key).is_none());
        (changed.map(|(key, value)| (key.clone(), Some(value.clone()))))
            .chain(removed.map(|key| (key.clone(), None)))
            .collect()
    }

    pub fn apply_patch(mut self, patch: &Patch) -> Self {
        for (key, value) in patch {
            match value {
                Some(value) => self.0.insert(key.clone(), value.clone()),
                None => self.0.remove(key),
            };
        }
        self
    }

    /// Whether [`Self::apply_patch`] would give `other`. It copies nothing.
    pub fn is_patched_into(&self, patch: &Patch, other: &Self) -> bool {
        let is_unpatched = |(key, _): &(&String, _)| !patch.contains_key(*key);
        (patch.iter()).all(|(key, value)| other.get(key) == value.as_ref())
            && (self.0.iter().filter(is_unpatched)).eq(other.0.iter().filter(is_unpatched))
    }

    pub fn list_changes(&self, new: &Self) -> Vec<ConfigChange> {
        let changes = self.compute_patch(new).into_iter();
        Vec::from_iter(changes.map(|(key, new)| ConfigChange {
            old: self.get(&key).cloned(),
            key,
            new,
        }))
    }

    /// The entries that make reservations.
    pub fn select_reservations(&self) -> Self {
        let prefixes = ["egress", "public.", "routes["];
        let entries =
            (self.0.iter()).filter(|(key, _)| prefixes.iter().any(|own| key.starts_with(own)));
        Self(
            entries
                .map(|(key, value)| (key.clone(), value.clone()))
                .collect(),
        )
    }

    /// Whether the entries differ from `other` at most in their revocations.
    pub fn differs_only_in_revocations(&self, other: &Self) -> bool {
        (self.compute_patch(other).keys()).all(|key| key.starts_with(REVOCATION_KEY_PREFIX))
    }

    /// Adds the revocations of `other`.
    pub fn add_revocations(&mut self, other: &Self) {
        let revocations =
            (other.0.iter()).filter(|(key, _)| key.starts_with(REVOCATION_KEY_PREFIX));
        (self.0).extend(revocations.map(|(key, value)| (key.clone(), value.clone())));
    }
}

/// A configuration with only the entry `key`, given the old or the new `value` of a [`ConfigChange`].
pub fn decode_config_entry(key: &str, value: &str) -> Option<SharedConfig> {
    let mut shared = SharedConfig::default();
    decode_entry(&mut shared, key, value).ok()?;
    Some(shared)
}

fn decode_entry(
    shared: &mut SharedConfig,
    key: &str,
    value: &str,
) -> Result<(), Box<dyn std::error::Error>> {
    let indexed_key = key.strip_suffix(']').and_then(|key| key.split_once('['));
    match indexed_key.unwrap_or((key, "")) {
        ("public.addresses", "") => {
            let prefixes: Vec<IpNet> = serde_json::from_str(value)?;
            let mut addresses = prefixes.iter().flat_map(iter_addresses);
            shared.public_addresses = addresses.by_ref().take(MAX_PUBLIC_ADDRESS_COUNT).collect();
            if addresses.next().is_some() {
                return Err(
                    format!("the pool exceeds {MAX_PUBLIC_ADDRESS_COUNT} addresses").into(),
                );
            }
        }
        ("public.ports", "") => shared.public_ports = serde_json::from_str(value)?,
        ("egress", "") => shared.egress_rules = serde_json::from_str(value)?,
        (BLOCKS_KEY, "") => shared.egress_blocks = Some(serde_json::from_str(value)?),
        ("outbound_limits", "") => shared.outbound_limits = serde_json::from_str(value)?,
        ("services", address) => {
            let address = address.strip_prefix(UDP_KEY_PREFIX).unwrap_or(address);
            add_service(shared, address.parse()?, serde_json::from_str(value)?)
        }
        ("routes", prefix) => shared.routes.push(OutsideRoute {
            prefix: prefix.parse()?,
            underlay: serde_json::from_str(value)?,
        }),
        ("revoked_endpoints", id) => _ = shared.revoked_endpoints.insert(EndpointId(id.parse()?)),
        ("drained_endpoints", id) => _ = shared.drained_endpoints.insert(EndpointId(id.parse()?)),
        _ => return Err("a later release may have added it".into()),
    }
    Ok(())
}

fn add_service(shared: &mut SharedConfig, address: SocketAddr, entry: ServiceEntry) {
    let service_id = (entry.id).map_or_else(|| ServiceId::from_name(&entry.name), ServiceId);
    let balancing = Balancing {
        algorithm: entry.algorithm,
        slow_start: Duration::from_millis(entry.slow_start_millis),
        fails_closed: entry.fails_closed,
        holder_timeout: entry.holder_timeout_millis.map(Duration::from_millis),
    };
    if !is_default(&balancing) {
        shared.balancing.insert(service_id, balancing);
    }
    if entry.id.is_none() {
        shared.service_names.insert(service_id, entry.name);
    }
    let service = Service {
        service_id,
        address: address.into(),
        access: entry.access,
        allowed_sources: entry.allowed_sources,
        limits: entry.limits,
    };
    match entry.affinity {
        Some(affinity) => (shared.datagram_services).push(DatagramService {
            service,
            affinity,
            id_layout: entry.id_layout,
            idle_timeout: (entry.idle_timeout_millis)
                .map_or(DatagramService::DEFAULT_IDLE_TIMEOUT, Duration::from_millis),
        }),
        None => shared.services.push(service),
    }
}

/// Every address of `prefix`, unlike [`IpNet::hosts`].
pub(crate) fn iter_addresses(prefix: &IpNet) -> impl Iterator<Item = IpAddr> + use<> {
    let hosts = prefix.subnets(prefix.max_prefix_len()).into_iter();
    hosts.flatten().map(|host| host.addr())
}

/// The entries in which `old` and `new` differ.
pub(crate) fn list_changes(old: &SharedConfig, new: &SharedConfig) -> Vec<ConfigChange> {
    Entries::from_shared(old).list_changes(&Entries::from_shared(new))
}

#[cfg(test)]
mod tests {
    #[test]
    fn public_pool_above_the_limit_is_refused_before_it_is_expanded() {
        let count_addresses = |value| {
            super::decode_config_entry("public.addresses", value)
                .map(|shared| shared.public_addresses.len())
        };
        assert_eq!(count_addresses(r#"["10.0.0.0/16"]"#), Some(65_536));
        assert_eq!(count_addresses(r#"["10.0.0.0/16","10.2.0.0/32"]"#), None);
        assert_eq!(count_addresses(r#"["2001:db8::/32"]"#), None);
    }

    #[test]
    fn released_entries_for_udp_are_read_and_written_unchanged() {
        let text = include_str!("../../../../golden/v3/udp-entries.json");
        let entries: super::Entries = serde_json::from_str(text).unwrap();
        let shared = entries.to_shared().unwrap();
        assert_eq!(
            (shared.services.len(), shared.datagram_services.len()),
            (1, 1)
        );
        assert_eq!(shared.egress_rules[0].protocols.len(), 3);
        assert_eq!(super::Entries::from_shared(&shared), entries);
    }
}
