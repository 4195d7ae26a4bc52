//! The settings that the chart gives all programs, and the identities that derive from them.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::path::Path;

use anyhow::{Context, ensure};
use ipnet::{IpAdd, IpNet};
use pumice_node::config::{DestinationConfig, Prefix};
use pumice_wire::{Claims, EndpointId, GroupClaims, Protocol, ServiceId};
use serde::Deserialize;

pub const DATA_PORT: u16 = 7400;
pub const CONTROL_PORT: u16 = 7401;
pub const ADMIN_PORT: u16 = 7402;

/// The nodes form one group of endpoints for all Services, and one for each egress rule, since gateways
/// choose a rule by the inner address.
pub const SERVICE_GROUP: u8 = 0;
pub const MAX_GROUP: u8 = 31;
const MAX_NODE_BITS: u8 = 16;

/// The file `settings.json`. The chart's `values.yaml` describes each key.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct Settings {
    pub cluster_name: String,
    pub gateway_addresses: Vec<IpAddr>,
    pub node_subnet: Prefix,
    pub cluster_prefixes: Vec<Prefix>,
    pub inner_prefixes: Vec<Prefix>,
    pub first_endpoint_id: u32,
    pub path_mtu: u16,
    pub pool: Vec<Prefix>,
    pub is_default_class: bool,
    pub egress: Vec<EgressRule>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct EgressRule {
    pub name: String,
    /// Its group. The value is explicit so that no edit of the list gives one rule another's flows.
    pub id: u8,
    pub public: Vec<Prefix>,
    pub destinations: Option<Vec<DestinationConfig>>,
    pub protocols: Option<Vec<Protocol>>,
    pub ports_per_node: Option<u16>,
    pub namespaces: Option<BTreeSet<String>>,
}

impl EgressRule {
    pub fn list_protocols(&self) -> Vec<Protocol> {
        let protocols = self.protocols.clone().unwrap_or(vec![Protocol::Tcp]);
        Vec::from_iter(BTreeSet::from_iter(protocols))
    }
}

impl Settings {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        Self::parse(&pumice_config::load_text(path)?).with_context(|| path.display().to_string())
    }

    fn parse(text: &str) -> anyhow::Result<Self> {
        let mut settings: Self = serde_json::from_str(text)?;
        // Packets and gateways have only the IPv4 form of an IPv4-mapped prefix.
        for prefix in (settings.egress.iter_mut().flat_map(|rule| &mut rule.public))
            .chain(&mut settings.pool)
            .chain(&mut settings.cluster_prefixes)
            .chain(&mut settings.inner_prefixes)
            .chain([&mut settings.node_subnet])
        {
            prefix.0 = prefix.to_canonical();
        }
        settings.validate_identities()?;
        settings.validate_addresses()?;
        Ok(settings)
    }

    fn validate_identities(&self) -> anyhow::Result<()> {
        let name = &self.cluster_name;
        let is_name_byte = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
        ensure!(
            (1..=16).contains(&name.len()) && name.bytes().all(is_name_byte),
            "clusterName: expected 1 to 16 lowercase letters, digits or `-`, found {name:?}"
        );
        ensure!(
            count_host_bits(self.node_subnet.0) <= MAX_NODE_BITS,
            "nodeSubnet: expected at most 2^{MAX_NODE_BITS} addresses"
        );
        let max_id = u32::MAX - self.get_id_count();
        ensure!(
            (1..=max_id).contains(&self.first_endpoint_id),
            "firstEndpointId: expected 1 to {max_id}"
        );
        let inner_bits = count_host_bits(self.node_subnet.0) + (MAX_GROUP + 1).ilog2() as u8;
        let families = BTreeSet::from_iter((self.inner_prefixes.iter()).map(|own| is_ipv4(*own)));
        ensure!(
            !families.is_empty()
                && families.len() == self.inner_prefixes.len()
                && (self.inner_prefixes.iter()).all(|own| count_host_bits(own.0) >= inner_bits),
            "innerPrefixes: expected one prefix of at least 2^{inner_bits} addresses for each IP version in use"
        );
        let (mut ids, mut names) = (BTreeSet::new(), BTreeSet::new());
        for EgressRule { name, id, .. } in &self.egress {
            ensure!(
                (1..=MAX_GROUP).contains(id) && ids.insert(id) && names.insert(name),
                "egress rule {name:?}: expected a unique name, and a unique id from 1 to {MAX_GROUP}"
            );
        }
        Ok(())
    }

    fn validate_addresses(&self) -> anyhow::Result<()> {
        ensure!(
            !self.gateway_addresses.is_empty(),
            "gateways.addresses: expected at least one address"
        );
        ensure!(
            self.egress.is_empty() || !self.cluster_prefixes.is_empty(),
            "clusterPrefixes: an egress rule needs the prefixes of the pods and the Services"
        );
        for EgressRule {
            name,
            public,
            destinations,
            protocols,
            ..
        } in &self.egress
        {
            ensure!(
                !public.is_empty()
                    && destinations.as_ref().is_none_or(|own| !own.is_empty())
                    && protocols.as_ref().is_none_or(|own| !own.is_empty()),
                "egress rule {name:?}: `public`, `destinations` and `protocols` must not be empty"
            );
        }
        for prefix in self.iter_public_prefixes() {
            ensure!(
                (self.inner_prefixes.iter()).any(|own| is_ipv4(*own) == is_ipv4(prefix)),
                "innerPrefixes: expected a prefix with the IP version of {}",
                prefix.0
            );
        }
        Ok(())
    }

    /// The pool and the addresses of all egress rules.
    pub fn iter_public_prefixes(&self) -> impl Iterator<Item = Prefix> {
        let egress_prefixes = self.egress.iter().flat_map(|rule| &rule.public);
        self.pool.iter().chain(egress_prefixes).copied()
    }

    /// The destinations that no egress rule takes, besides the cluster's hosts.
    pub fn iter_exempt_prefixes(&self) -> impl Iterator<Item = Prefix> {
        self.cluster_prefixes.iter().chain(&self.pool).copied()
    }

    pub fn iter_groups(&self) -> impl Iterator<Item = u8> {
        std::iter::once(SERVICE_GROUP).chain(self.egress.iter().map(|rule| rule.id))
    }

    fn get_host_count(&self) -> u32 {
        1 << count_host_bits(self.node_subnet.0)
    }

    /// A group has one identifier for each host, and one of its own.
    fn get_id_count(&self) -> u32 {
        (u32::from(MAX_GROUP) + 1) * (self.get_host_count() + 1)
    }

    pub fn is_own_endpoint(&self, endpoint_id: u32) -> bool {
        (endpoint_id.checked_sub(self.first_endpoint_id))
            .is_some_and(|offset| offset < self.get_id_count())
    }

    pub fn build_group_claims(&self, group: u8) -> GroupClaims {
        let (index, host_count) = (u32::from(group), self.get_host_count());
        let mut base = Claims {
            endpoint_id: EndpointId(self.first_endpoint_id + index * (host_count + 1)),
            ipv4: None,
            ipv6: None,
            services: (list_service_claims(group).iter())
                .map(|name| ServiceId::from_name(name))
                .collect(),
        };
        let offset = index * host_count;
        for prefix in &self.inner_prefixes {
            match prefix.0.network() {
                IpAddr::V4(ip) => base.ipv4 = Some(ip.saturating_add(offset)),
                IpAddr::V6(ip) => base.ipv6 = Some(ip.saturating_add(offset.into())),
            }
        }
        GroupClaims {
            base,
            network: self.node_subnet.0.network(),
            prefix_length: self.node_subnet.0.prefix_len(),
        }
    }
}

/// The services that the credential of `group` allows.
pub fn list_service_claims(group: u8) -> Vec<String> {
    Vec::from_iter((group == SERVICE_GROUP).then(|| "*".to_owned()))
}

/// The key of the credential of `group` in the agents' Secret.
pub fn format_credential_name(group: u8) -> String {
    format!("group-{group}.toml")
}

pub fn is_ipv4(prefix: Prefix) -> bool {
    prefix.0.addr().is_ipv4()
}

fn count_host_bits(prefix: IpNet) -> u8 {
    prefix.max_prefix_len() - prefix.prefix_len()
}

#[cfg(test)]
pub mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn parse_with(overrides: Value) -> anyhow::Result<Settings> {
        let mut value = json!({
            "clusterName": "k8s", "gatewayAddresses": ["10.1.0.1"], "nodeSubnet": "10.1.0.0/24",
            "clusterPrefixes": ["10.244.0.0/16"], "innerPrefixes": ["240.0.0.0/11", "fd70::/64"],
            "firstEndpointId": 1000, "pathMtu": 1280, "isDefaultClass": true,
            "pool": ["192.0.2.0/30", "2001:db8::/126"],
            "egress": [{"name": "partner", "id": 3, "public": ["203.0.113.1"], "namespaces": ["payments"]}],
        });
        for (key, field) in overrides.as_object().unwrap() {
            value[key] = field.clone();
        }
        Settings::parse(&value.to_string())
    }

    pub fn create_settings() -> Settings {
        parse_with(json!({})).unwrap()
    }

    #[test]
    fn groups_share_no_identifier_and_no_address() {
        let settings = create_settings();
        let (mut ids, mut addresses) = (BTreeSet::new(), BTreeSet::new());
        for claims in (0..=MAX_GROUP).map(|group| settings.build_group_claims(group)) {
            assert!(ids.insert(claims.base.endpoint_id.0));
            for host in (0..256).map(|offset| claims.get_claims_at(offset).unwrap()) {
                assert!(ids.insert(host.endpoint_id.0));
                assert!(host.iter_addresses().all(|ip| addresses.insert(ip)));
            }
        }
        assert!(
            (0..20_000)
                .filter(|&id| settings.is_own_endpoint(id))
                .eq(ids)
        );
    }

    #[test]
    fn mapped_prefixes_stand_for_their_ipv4_form() {
        let settings = parse_with(json!({
            "nodeSubnet": "::ffff:10.1.0.0/120", "clusterPrefixes": ["::ffff:10.244.0.0/112"],
            "innerPrefixes": ["::ffff:240.0.0.0/107", "fd70::/64"],
            "pool": ["::ffff:192.0.2.0/126", "2001:db8::/126"],
            "egress": [{"name": "partner", "id": 3, "public": ["::ffff:203.0.113.1"], "namespaces": ["payments"]}],
        }));
        assert_eq!(
            format!("{:?}", settings.unwrap()),
            format!("{:?}", create_settings())
        );
    }

    #[test]
    fn error_names_the_key() {
        let rule = json!({"name": "a", "id": 1, "public": ["203.0.113.1"]});
        for (overrides, expected) in [
            (json!({"clusterName": "a.b"}), "clusterName"),
            (json!({"nodeSubnet": "10.0.0.0/8"}), "nodeSubnet"),
            (json!({"firstEndpointId": u32::MAX}), "firstEndpointId"),
            (json!({"innerPrefixes": ["240.0.0.0/20"]}), "2^13"),
            (json!({"innerPrefixes": ["240.0.0.0/11"]}), "2001:db8::/126"),
            (json!({"gatewayAddresses": []}), "gateways.addresses"),
            (json!({"clusterPrefixes": []}), "clusterPrefixes"),
            (json!({"egress": [rule, rule]}), "unique"),
            (json!({"pool": ["192.0.2.1/24"]}), "192.0.2.1/24"),
            (json!({"pools": []}), "pools"),
        ] {
            let message = parse_with(overrides).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
