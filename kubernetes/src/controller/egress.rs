//! The gateway entries of the egress rules.

use std::net::IpAddr;

use pumice_gateway::{BlockSize, EgressRule};
use pumice_node::config::{EgressConfig, Prefix, PrefixList};

use super::update::{Entries, Owner};
use crate::settings::{Settings, is_ipv4};

/// Adds to `entries` one rule for each IP version of each rule of `settings`. It lists only the hosts at
/// `node_addresses`, since each gets a block of ports.
pub fn add_egress_entries(settings: &Settings, node_addresses: &[IpAddr], entries: &mut Entries) {
    for rule in &settings.egress {
        let group = settings.build_group_claims(rule.id);
        let hosts =
            Vec::from_iter((node_addresses.iter()).flat_map(|&ip| group.find_host_claims(ip)));
        for family in [true, false] {
            let inner_addresses = hosts.iter().flat_map(|host| host.iter_addresses());
            let [inner, public] = [
                Vec::from_iter(inner_addresses.map(|ip| Prefix(ip.into()))),
                rule.public.clone(),
            ]
            .map(|prefixes| {
                Vec::from_iter(prefixes.into_iter().filter(|own| is_ipv4(*own) == family))
            });
            let (Some(&first_inner), Some(&first_public)) = (inner.first(), public.first()) else {
                continue;
            };
            let config = EgressConfig {
                inner: PrefixList::List(inner),
                public: PrefixList::List(public),
                destinations: rule.destinations.clone(),
                exclusive: true,
                ..EgressConfig::new(first_inner, first_public)
            };
            let gateway_rule = EgressRule {
                protocols: rule.list_protocols().into_iter().collect(),
                block_size: (rule.ports_per_node).map_or(BlockSize::Automatic, BlockSize::Fixed),
                ..config.build_rule()
            };
            let owner_entries = entries.0.entry(Owner::EgressGroup(rule.id)).or_default();
            owner_entries.egress.push(EgressConfig::from(&gateway_rule));
        }
    }
}

#[cfg(test)]
mod tests {
    use pumice_node::config::SharedKeys;

    use super::*;
    use crate::settings::tests::create_settings;

    #[test]
    fn rule_lists_the_nodes_and_returns_unchanged_from_the_gateways() {
        let (settings, mut entries) = (create_settings(), Entries::default());
        let node_addresses = ["10.1.0.4", "10.1.0.5"].map(|ip| ip.parse().unwrap());
        add_egress_entries(&settings, &node_addresses, &mut entries);
        let keys = entries.merge_into(&SharedKeys::default());
        assert_eq!(keys.egress.len(), 1);
        assert_eq!(
            keys.egress[0].inner.to_string(),
            "240.0.3.4/32, 240.0.3.5/32"
        );
        let returned_keys = SharedKeys::from(&keys.build_config("".as_ref()).unwrap());
        assert_eq!(Entries::extract(&settings, returned_keys).0, entries);
    }
}
