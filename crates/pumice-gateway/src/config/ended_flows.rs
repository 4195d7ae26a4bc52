//! The flows that a change ends at once, and that no retired entry counts.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use hashbrown::HashMap;
use ipnet::{IpNet, Ipv4Net, Ipv6Net};

use super::RetiredStatus;
use super::holders::HolderSet;
use super::protocols::ProtocolLosses;
use super::reservation::get_address_range;
use crate::prefix_map::PrefixMap;
use crate::{Access, Affinity, Service, SharedConfig};

/// An upper bound for each cause in the change from `old` to `new`, which has `generation`.
pub(super) fn list_ended_flows(
    (old, new): (&SharedConfig, &SharedConfig),
    holders: &HolderSet<'_>,
    generation: u64,
) -> Vec<RetiredStatus> {
    let counts = (count_udp_service_flows(old, new, holders).into_iter())
        .chain(count_egress_flows(old, new, holders))
        .chain(count_revoked_flows(new, holders));
    Vec::from_iter(counts.map(|(description, flow_count)| RetiredStatus {
        description,
        generation,
        flow_count,
        awaited_endpoints: Vec::new(),
        is_reset: true,
        is_reserved: false,
    }))
}

fn count_udp_service_flows(
    old: &SharedConfig,
    new: &SharedConfig,
    holders: &HolderSet<'_>,
) -> Vec<(String, u64)> {
    let get_key = |service: &Service| (service.address, service.service_id);
    let successors = (new.datagram_services.iter()).map(|own| (get_key(&own.service), own));
    let successors = HashMap::<_, _>::from_iter(successors);
    // A service without affinity has no flows to end.
    let services = (old.datagram_services.iter()).filter(|own| own.affinity != Affinity::None);
    Vec::from_iter(services.filter_map(|own| {
        let (service, address) = (&own.service, SocketAddr::from(own.service.address));
        let description = match successors.get(&get_key(service)) {
            None => format!("UDP service address {address}"),
            Some(next) if next.affinity == Affinity::None => format!("affinity of UDP {address}"),
            Some(next) if excludes_sources(service, &next.service) => {
                format!("excluded sources of UDP {address}")
            }
            Some(_) => return None,
        };
        Some((description, holders.count_udp_flows(service.service_id)))
    }))
}

/// Whether `new` may refuse a client that `old` allows.
fn excludes_sources(old: &Service, new: &Service) -> bool {
    let all_sources = [IpNet::V4(Ipv4Net::default()), IpNet::V6(Ipv6Net::default())];
    let [old_sources, new_sources] =
        [old, new].map(|own| own.allowed_sources.as_deref().unwrap_or(&all_sources));
    let new_sources = IpNet::aggregate(&new_sources.to_vec());
    let new_sources = PrefixMap::from_iter(new_sources.into_iter().map(|own| (own, own)));
    let is_kept = |prefix: &IpNet| {
        (new_sources.find_longest_match(prefix.network())).is_some_and(|own| own.contains(prefix))
    };
    old.access == Access::Public && new.access != Access::Public || !old_sources.iter().all(is_kept)
}

/// The UDP flows and pings of the hosts whose rule loses a protocol.
fn count_egress_flows(
    old: &SharedConfig,
    new: &SharedConfig,
    holders: &HolderSet<'_>,
) -> Option<(String, u64)> {
    let hosts = ProtocolLosses::new(&old.egress_rules, &new.egress_rules).collect_hosts()?;
    let is_affected = |ip: std::net::IpAddr| hosts.overlaps(&get_address_range(ip.into()));
    let holders = (holders.iter()).filter(|own| own.claims.iter_addresses().any(is_affected));
    let flow_count = holders.map(|own| u64::from(own.mapping_count)).sum();
    Some(("removed protocols of egress rules".into(), flow_count))
}

/// `holders` has no endpoint that is revoked already.
fn count_revoked_flows(new: &SharedConfig, holders: &HolderSet<'_>) -> Vec<(String, u64)> {
    let mut flow_counts = BTreeMap::<_, u64>::new();
    for holder in holders.iter() {
        let mut ids = (holder.group_id.into_iter()).chain([holder.claims.endpoint_id]);
        if let Some(id) = ids.find(|id| new.revoked_endpoints.contains(id)) {
            *flow_counts.entry(id.0).or_default() += holder.count_all_flows();
        }
    }
    (flow_counts.into_iter())
        .map(|(id, flow_count)| (format!("revoked endpoint {id}"), flow_count))
        .collect()
}

#[cfg(test)]
mod tests {
    use pumice_wire::ServiceId;

    use super::*;

    #[test]
    fn only_a_narrower_access_excludes_sources() {
        let create_service = |sources: Option<&[&str]>| Service {
            allowed_sources: sources
                .map(|own| own.iter().map(|text| text.parse().unwrap()).collect()),
            ..Service::new_public(ServiceId(1), SocketAddr::from(([192, 0, 2, 1], 53)).into())
        };
        let (whole, halves) = (["10.0.0.0/8"], ["10.0.0.0/9", "10.128.0.0/9"]);
        for (old, new, expected) in [
            (None, None, false),
            (None, Some(&whole[..]), true),
            (Some(&whole[..]), None, false),
            (Some(&whole), Some(&halves), false),
            (Some(&whole), Some(&halves[..1]), true),
            (Some(&halves[1..]), Some(&whole), false),
        ] {
            let actual = excludes_sources(&create_service(old), &create_service(new));
            assert_eq!(actual, expected, "{old:?} {new:?}");
        }
        let inside_service = Service {
            access: Access::Inside,
            ..create_service(None)
        };
        assert!(excludes_sources(&create_service(None), &inside_service));
        assert!(!excludes_sources(&inside_service, &create_service(None)));
    }
}
