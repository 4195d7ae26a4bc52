//! The addresses and the gateway entries of each Service, as a function of what exists.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use kube::ResourceExt;
use pumice_gateway::{Affinity, Algorithm};
use pumice_node::config::{Prefix, ServiceConfig, SharedKeys};

use super::update::{Entries, Owner, OwnerEntries};
use crate::service_spec::{BalancedService, parse_protocol};
use crate::settings::{Settings, is_ipv4};

const ADDRESS_ANNOTATION: &str = "pumice/addresses";
const SOURCE_ANNOTATION: &str = "service.beta.kubernetes.io/load-balancer-source-ranges";

/// The entries for `services`, and for the owner of each refused one the cause. That keeps its `current` entries.
pub fn build_service_entries(
    settings: &Settings,
    services: &[BalancedService],
    current: &Entries,
    foreign_keys: &SharedKeys,
) -> (Entries, BTreeMap<String, String>) {
    // Requests come first, so that no other new Service takes their addresses.
    let mut services = Vec::from_iter(services);
    services.sort_by_cached_key(|service| {
        let has_no_request = parse_requests(service).is_ok_and(|own| own.is_empty());
        let creation_time = service.object.creation_timestamp();
        (has_no_request, creation_time, &service.owner)
    });
    let mut pool = Pool::new(settings, foreign_keys);
    for service in &services {
        for entry in current.get_services(&service.owner) {
            pool.holders.insert(entry.address.ip(), &service.owner);
        }
    }
    // The status has the addresses if the gateways have lost their configuration.
    for service in &services {
        for ip in list_status_addresses(service) {
            if pool.check_address(ip, &service.owner).is_ok() {
                pool.holders.insert(ip, &service.owner);
            }
        }
    }
    let (mut desired, mut causes) = (Entries::default(), BTreeMap::new());
    for service in services {
        let former_entries = current.get_services(&service.owner);
        let result = build_entries(service, former_entries, &mut pool);
        let entries = OwnerEntries {
            services: result.unwrap_or_else(|cause| {
                causes.insert(service.owner.clone(), cause);
                former_entries.to_vec()
            }),
            egress: Vec::new(),
        };
        if !entries.services.is_empty() {
            (desired.0).insert(Owner::Service(service.owner.clone()), entries);
        }
    }
    (desired, causes)
}

pub fn list_status_addresses(service: &BalancedService) -> Vec<IpAddr> {
    let status = service.object.status.as_ref();
    let entries = status.and_then(|own| own.load_balancer.as_ref()?.ingress.as_ref());
    (entries.into_iter().flatten())
        .filter_map(|entry| entry.ip.as_ref()?.parse().ok())
        .collect()
}

fn split_list(text: &str) -> impl Iterator<Item = &str> {
    text.split(',').map(str::trim).filter(|own| !own.is_empty())
}

fn parse_requests(service: &BalancedService) -> Result<Vec<IpAddr>, String> {
    let annotation = service.object.annotations().get(ADDRESS_ANNOTATION);
    let text = annotation.or(service.spec.load_balancer_ip.as_ref());
    (text.into_iter().flat_map(|text| split_list(text)))
        .map(|text| (text.parse()).map_err(|_| format!("expected an IP address, found {text:?}")))
        .collect()
}

fn parse_source_ranges(service: &BalancedService) -> Result<Option<Vec<Prefix>>, String> {
    let mut texts = Vec::from_iter(service.spec.load_balancer_source_ranges.iter().flatten());
    if texts.is_empty() {
        texts.extend(service.object.annotations().get(SOURCE_ANNOTATION));
    }
    let parse_prefix = |text: &str| match text.parse::<IpNet>() {
        Ok(prefix) => Ok(Prefix(prefix.trunc()).to_canonical()),
        Err(_) => Err(format!(
            "expected a source range such as 192.0.2.0/24, found {text:?}"
        )),
    };
    let prefixes = (texts.iter().flat_map(|text| split_list(text))).map(parse_prefix);
    let mut prefixes = prefixes.collect::<Result<Vec<_>, _>>()?;
    prefixes.sort();
    prefixes.dedup();
    Ok((!prefixes.is_empty()).then(|| prefixes.into_iter().map(Prefix).collect()))
}

fn build_entries<'a>(
    service: &'a BalancedService,
    former_entries: &[ServiceConfig],
    pool: &mut Pool<'a>,
) -> Result<Vec<ServiceConfig>, String> {
    let allowed_sources = parse_source_ranges(service)?;
    let mut ports = Vec::new();
    for port in service.iter_ports() {
        let build_error = || format!("port {}: expected the protocol TCP or UDP", port.port);
        ports.push((port.port, parse_protocol(port).ok_or_else(build_error)?));
    }
    let mut entries = Vec::new();
    for ip in choose_addresses(service, former_entries, pool)? {
        pool.holders.insert(ip, &service.owner);
        entries.extend(ports.iter().map(|&(port, protocol)| ServiceConfig {
            protocol,
            affinity: (!protocol.is_tcp()).then_some(Affinity::Tuple),
            algorithm: service.has_affinity().then_some(Algorithm::SourceAffinity),
            allowed_sources: allowed_sources.clone(),
            ..ServiceConfig::new(
                service.format_entry_name(ip.is_ipv4(), protocol, port),
                SocketAddr::new(ip, port as u16),
            )
        }));
    }
    entries.sort_by_key(|entry| (entry.address, entry.protocol));
    Ok(entries)
}

/// For each IP version of `service`, the address that it requests, the one that it has, or a free one.
fn choose_addresses(
    service: &BalancedService,
    former_entries: &[ServiceConfig],
    pool: &mut Pool,
) -> Result<Vec<IpAddr>, String> {
    let default_families = vec!["IPv4".to_owned()];
    let families = service
        .spec
        .ip_families
        .as_ref()
        .unwrap_or(&default_families);
    let is_optional = service.spec.ip_family_policy.as_deref() == Some("PreferDualStack");
    let (mut requests, mut addresses) = (parse_requests(service)?, Vec::new());
    let former_addresses = (former_entries.iter().map(|entry| entry.address.ip()))
        .chain(list_status_addresses(service));
    for (index, family) in families.iter().enumerate() {
        let has_family = |ip: &IpAddr| ip.is_ipv4() == (family == "IPv4");
        if let Some(request_index) = requests.iter().position(has_family) {
            let ip = requests.remove(request_index);
            pool.check_address(ip, &service.owner)?;
            addresses.push(ip);
        } else if let Some(ip) = (former_addresses.clone().filter(has_family))
            .find(|ip| pool.holders.get(ip) == Some(&&*service.owner))
            .or_else(|| pool.find_free_address(family == "IPv4"))
        {
            addresses.push(ip);
        } else if index == 0 || !is_optional {
            return Err(format!("the pool has no free {family} address"));
        }
    }
    match requests.first() {
        Some(ip) => Err(format!(
            "{ip}: expected at most one address for each of `ipFamilies`"
        )),
        None => Ok(addresses),
    }
}

struct Pool<'a> {
    prefixes: &'a [Prefix],
    /// Those of all egress rules.
    reserved_prefixes: Vec<IpNet>,
    /// The owner of each service address, or the name of a foreign service.
    holders: HashMap<IpAddr, &'a str>,
    /// For IPv6 and IPv4, the addresses from the first one that may be free.
    cursors: [std::iter::Peekable<Box<dyn Iterator<Item = IpAddr> + 'a>>; 2],
}

impl<'a> Pool<'a> {
    fn new(settings: &'a Settings, foreign_keys: &'a SharedKeys) -> Self {
        let own_prefixes = settings.egress.iter().flat_map(|rule| &rule.public);
        let foreign_prefixes =
            (foreign_keys.egress.iter()).flat_map(|rule| rule.build_rule().public);
        Self {
            prefixes: &settings.pool,
            reserved_prefixes: own_prefixes
                .map(|own| own.0)
                .chain(foreign_prefixes)
                .collect(),
            holders: (foreign_keys.services.iter())
                .map(|entry| (entry.address.ip(), &*entry.name))
                .collect(),
            cursors: [false, true].map(|family| {
                let prefixes = (settings.pool.iter()).filter(move |own| is_ipv4(**own) == family);
                let addresses: Box<dyn Iterator<Item = _>> =
                    Box::new(prefixes.flat_map(Prefix::iter_addresses));
                addresses.peekable()
            }),
        }
    }

    /// Whether `owner` may have `ip`. It keeps an address that has left the pool.
    fn check_address(&self, ip: IpAddr, owner: &str) -> Result<(), String> {
        match self.holders.get(&ip) {
            Some(&holder) if holder == owner => Ok(()),
            Some(holder) => Err(format!("{ip} belongs to {holder}")),
            None if self.reserved_prefixes.iter().any(|own| own.contains(&ip)) => {
                Err(format!("{ip} belongs to an egress rule"))
            }
            None if self.prefixes.iter().any(|own| own.0.contains(&ip)) => Ok(()),
            None => Err(format!("{ip} is not in the pool")),
        }
    }

    fn find_free_address(&mut self, is_ipv4: bool) -> Option<IpAddr> {
        loop {
            let ip = *self.cursors[usize::from(is_ipv4)].peek()?;
            if self.check_address(ip, "").is_ok() {
                return Some(ip);
            }
            self.cursors[usize::from(is_ipv4)].next();
        }
    }
}

#[cfg(test)]
mod tests {
    use k8s_openapi::api::core::v1::Service;
    use serde_json::{Value, json};

    use super::*;
    use crate::service_spec::tests::create_service;
    use crate::settings::tests::create_settings;

    /// Updates `keys` as the gateways would, and returns the addresses and the cause of each of `objects`.
    fn allocate(keys: &mut SharedKeys, objects: &[Service]) -> Vec<String> {
        let settings = create_settings();
        let services =
            Vec::from_iter((objects.iter()).flat_map(|own| BalancedService::new(&settings, own)));
        let (current, foreign_keys) = Entries::extract(&settings, keys.clone());
        let (desired, causes) =
            build_service_entries(&settings, &services, &current, &foreign_keys);
        let config = desired.merge_into(&foreign_keys).build_config("".as_ref());
        *keys = SharedKeys::from(&config.unwrap());
        // Otherwise the controller would repeat its change forever.
        assert_eq!(Entries::extract(&settings, keys.clone()).0, desired);
        let describe = |service: &BalancedService| {
            let entries = desired.get_services(&service.owner).iter();
            let words = entries.map(|entry| entry.address.ip().to_string());
            Vec::from_iter(words.chain(causes.get(&service.owner).cloned())).join(" ")
        };
        services.iter().map(describe).collect()
    }

    fn create_services<const N: usize>(specs: [(&str, Value); N]) -> [Service; N] {
        specs.map(|(name, spec)| create_service("a", name, spec))
    }

    #[test]
    fn addresses_are_stable_and_skip_requests_and_foreign_entries() {
        let text = "services = [{name = 'web', address = '192.0.2.0:80', access = 'public'}]";
        let mut keys = toml::from_str(text).unwrap();
        let [a, b, c, d] = create_services([
            ("a", json!({})),
            ("b", json!({})),
            ("c", json!({"loadBalancerIP": "192.0.2.1"})),
            ("d", json!({})),
        ]);
        assert_eq!(
            allocate(&mut keys, &[b.clone(), c.clone()]),
            ["192.0.2.2", "192.0.2.1"]
        );
        assert_eq!(
            allocate(&mut keys, &[a.clone(), b, c, d.clone()]),
            [
                "192.0.2.3",
                "192.0.2.2",
                "192.0.2.1",
                "the pool has no free IPv4 address"
            ]
        );
        assert_eq!(allocate(&mut keys, &[a, d]), ["192.0.2.3", "192.0.2.1"]);
    }

    #[test]
    fn status_restores_the_addresses_that_gateways_have_lost() {
        let mut objects = create_services([("a", json!({})), ("b", json!({}))]);
        for (object, ip) in objects.iter_mut().zip(["198.51.100.1", "192.0.2.0"]) {
            object.status =
                serde_json::from_value(json!({"loadBalancer": {"ingress": [{"ip": ip}]}})).unwrap();
        }
        assert_eq!(
            allocate(&mut SharedKeys::default(), &objects),
            ["192.0.2.1", "192.0.2.0"]
        );
    }

    #[test]
    fn refused_edit_keeps_the_former_entries() {
        let mut keys = SharedKeys::default();
        let first_spec = json!({
            "ipFamilies": ["IPv6", "IPv4"], "sessionAffinity": "ClientIP",
            "ports": [{"port": 53, "protocol": "UDP"}], "loadBalancerSourceRanges": [" 10.0.0.9/8", "::/0", "1.0.0.0/8"],
        });
        allocate(
            &mut keys,
            &create_services([("a", first_spec.clone()), ("b", json!({}))]),
        );
        for (spec, cause) in [
            (
                json!({"loadBalancerIP": "192.0.2.0"}),
                "192.0.2.0 belongs to k8s.a.a",
            ),
            (
                json!({"loadBalancerIP": "192.0.2.4"}),
                "192.0.2.4 is not in the pool",
            ),
            (
                json!({"loadBalancerIP": "x"}),
                "expected an IP address, found \"x\"",
            ),
            (
                json!({"loadBalancerIP": "2001:db8::1"}),
                "2001:db8::1: expected at most one",
            ),
            (
                json!({"loadBalancerSourceRanges": ["x"]}),
                "expected a source range",
            ),
            (
                json!({"ports": [{"port": 1, "protocol": "SCTP"}]}),
                "port 1: expected",
            ),
        ] {
            let results = allocate(
                &mut keys,
                &create_services([("a", first_spec.clone()), ("b", spec)]),
            );
            assert_eq!(results[0], "192.0.2.0 2001:db8::");
            assert!(
                results[1].starts_with(&format!("192.0.2.1 {cause}")),
                "{results:?}"
            );
        }
    }
}
