//! The addresses and the gateway entries of each Service, as a function of what exists.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, SocketAddr};

use ipnet::IpNet;
use kube::ResourceExt;
use pumice_gateway::{Affinity, Algorithm};
use pumice_node::config::{Prefix, ServiceConfig, SharedKeys};

use super::update::{Entries, Owner};
use crate::service_spec::{BalancedService, parse_protocol};
use crate::settings::{Settings, is_ipv4};

const ADDRESS_ANNOTATION: &str = "pumice/addresses";
const SOURCE_ANNOTATION: &str = "service.beta.kubernetes.io/load-balancer-source-ranges";

#[derive(Default)]
pub struct Allocation {
    /// A Service with a refused spec keeps its entries, at its own addresses.
    pub desired: Entries,
    /// The cause of each refused spec, by owner.
    pub causes: BTreeMap<String, String>,
    /// The entries in force at their Services' addresses, if an edit has moved one. They are a change of their own,
    /// since gateways accept an exchange of addresses only as a whole, which a refused Service must not prevent.
    pub restored: Option<Entries>,
}

impl Allocation {
    /// Whether the status of `service` may have `ip`.
    pub fn is_allotted(&self, service: &BalancedService, ip: IpAddr) -> bool {
        (self.desired.get_services(&service.owner).iter()).any(|own| own.address.ip() == ip)
            || list_status_addresses(service).contains(&ip)
    }
}

/// Builds the entries for `services`. Each keeps the addresses of its status, whatever its `current` entries have.
pub fn allocate_addresses(
    settings: &Settings,
    services: &[BalancedService],
    current: &Entries,
    foreign_keys: &SharedKeys,
) -> Allocation {
    // Requests come first, so that no other new Service takes their addresses.
    let mut services = Vec::from_iter(services);
    services.sort_by_cached_key(|service| {
        let has_no_request = parse_requests(service).is_ok_and(|own| own.is_empty());
        let creation_time = service.object.creation_timestamp();
        (has_no_request, creation_time, &service.owner)
    });
    let mut pool = Pool::new(settings, foreign_keys);
    let held_addresses = claim_addresses(&services, current, &mut pool);
    let (mut allocation, mut restored) = (Allocation::default(), current.clone());
    (restored.0).retain(|owner, _| matches!(owner, Owner::EgressGroup(_)));
    let mut has_moved_entry = false;
    for (service, mut addresses) in services.into_iter().zip(held_addresses) {
        let current_entries = current.get_services(&service.owner);
        let entries = build_entries(service, &addresses, &mut pool).unwrap_or_else(|cause| {
            allocation.causes.insert(service.owner.clone(), cause);
            move_entries(current_entries, &addresses)
        });
        // A requested address is in force before the status has it.
        addresses.extend(entries.iter().map(|entry| entry.address.ip()));
        let former_entries = move_entries(current_entries, &addresses);
        has_moved_entry |= former_entries != current_entries;
        allocation.desired.insert_services(&service.owner, entries);
        restored.insert_services(&service.owner, former_entries);
    }
    allocation.restored = has_moved_entry.then_some(restored);
    allocation
}

/// Gives each of `services` the addresses that it already has, at most one for each IP version, and returns them.
fn claim_addresses<'a>(
    services: &[&'a BalancedService],
    current: &Entries,
    pool: &mut Pool<'a>,
) -> Vec<Vec<IpAddr>> {
    let mut claims = Vec::new();
    for (index, service) in services.iter().enumerate() {
        let status_addresses = list_status_addresses(service);
        let entries = current.get_services(&service.owner).iter();
        claims.extend(entries.map(|entry| entry.address.ip()).map(|ip| {
            match status_addresses.contains(&ip) {
                true => (Evidence::StatusAndEntry, index, ip),
                false => (Evidence::Entry, index, ip),
            }
        }));
        claims.extend((status_addresses.iter()).map(|&ip| (Evidence::Status, index, ip)));
    }
    claims.sort();
    let mut held_addresses = vec![Vec::<IpAddr>::new(); services.len()];
    for (evidence, index, ip) in claims {
        let (owner, addresses) = (&services[index].owner, &mut held_addresses[index]);
        if addresses.iter().all(|own| own.is_ipv4() != ip.is_ipv4())
            && (evidence == Evidence::StatusAndEntry || pool.check_address(ip, owner).is_ok())
        {
            pool.holders.insert(ip, owner);
            addresses.push(ip);
        }
    }
    held_addresses
}

/// What names an address as a Service's, in order of precedence.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    /// The Service keeps it even if it has left the pool.
    StatusAndEntry,
    /// Clients use it. Someone has edited the entry, or the gateways have lost it.
    Status,
    /// The status may be still to write.
    Entry,
}

/// Moves each of `entries` that is at none of `addresses` to the first with its IP version, or else drops it.
fn move_entries(entries: &[ServiceConfig], addresses: &[IpAddr]) -> Vec<ServiceConfig> {
    let mut entries = Vec::from_iter(entries.iter().filter_map(|entry| {
        let ip = (addresses.iter().find(|ip| **ip == entry.address.ip()))
            .or_else(|| (addresses.iter()).find(|ip| ip.is_ipv4() == entry.address.is_ipv4()))?;
        Some(ServiceConfig {
            address: SocketAddr::new(*ip, entry.address.port()),
            ..entry.clone()
        })
    }));
    entries.sort_by_key(|entry| (entry.address, entry.protocol));
    entries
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
    held_addresses: &[IpAddr],
    pool: &mut Pool<'a>,
) -> Result<Vec<ServiceConfig>, String> {
    let allowed_sources = parse_source_ranges(service)?;
    let mut ports = Vec::new();
    for port in service.iter_ports() {
        let build_error = || format!("port {}: expected the protocol TCP or UDP", port.port);
        ports.push((port.port, parse_protocol(port).ok_or_else(build_error)?));
    }
    let mut entries = Vec::new();
    for ip in choose_addresses(service, held_addresses, pool)? {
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
    held_addresses: &[IpAddr],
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
    for (index, family) in families.iter().enumerate() {
        let has_family = |ip: &IpAddr| ip.is_ipv4() == (family == "IPv4");
        if let Some(request_index) = requests.iter().position(has_family) {
            let ip = requests.remove(request_index);
            pool.check_address(ip, &service.owner)?;
            addresses.push(ip);
        } else if let Some(ip) = (held_addresses.iter().copied().find(has_family))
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
        let Allocation {
            desired, causes, ..
        } = allocate_addresses(&settings, &services, &current, &foreign_keys);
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

    /// Tries every assignment of addresses to the entries of three Services, of which one has a refused spec.
    #[test]
    fn no_edit_of_the_entries_changes_the_address_of_a_service() {
        let (settings, names) = (create_settings(), ["a", "b", "c"]);
        let specs = [json!({}), json!({}), json!({"loadBalancerIP": "x"})];
        let mut objects = create_services([0, 1, 2].map(|n| (names[n], specs[n].clone())));
        for (index, object) in objects.iter_mut().enumerate() {
            let ingress = json!([{"ip": format!("192.0.2.{index}")}]);
            object.status =
                serde_json::from_value(json!({"loadBalancer": {"ingress": ingress}})).unwrap();
        }
        let services =
            Vec::from_iter((objects.iter()).flat_map(|own| BalancedService::new(&settings, own)));
        let build_keys = |hosts: [usize; 3]| -> SharedKeys {
            let entries = (names.iter().zip(hosts)).map(|(name, host)| {
                format!("{{name = 'k8s.a.{name}:80', address = '192.0.2.{host}:80', access = 'public'}},")
            });
            toml::from_str(&format!("services = [{}]", String::from_iter(entries))).unwrap()
        };
        let (expected, _) = Entries::extract(&settings, build_keys([0, 1, 2]));
        // The fifth address is outside the pool.
        for hosts in (0..125).map(|number| [number % 5, number / 5 % 5, number / 25]) {
            let mut keys = build_keys(hosts);
            let (current, foreign_keys) = Entries::extract(&settings, keys.clone());
            let allocation = allocate_addresses(&settings, &services, &current, &foreign_keys);
            assert_eq!(allocation.restored.unwrap_or(current), expected);
            assert_eq!(
                allocate(&mut keys, &objects),
                [
                    "192.0.2.0",
                    "192.0.2.1",
                    "192.0.2.2 expected an IP address, found \"x\""
                ],
                "{hosts:?}"
            );
        }
    }

    #[test]
    fn requested_address_stays_in_force_while_the_status_has_the_former_one() {
        let (settings, mut keys) = (create_settings(), SharedKeys::default());
        let mut objects = create_services([("a", json!({"loadBalancerIP": "192.0.2.2"}))]);
        let status = json!({"loadBalancer": {"ingress": [{"ip": "192.0.2.0"}]}});
        objects[0].status = serde_json::from_value(status).unwrap();
        assert_eq!(allocate(&mut keys, &objects), ["192.0.2.2"]);
        let services = Vec::from_iter(BalancedService::new(&settings, &objects[0]));
        let (current, foreign_keys) = Entries::extract(&settings, keys);
        let allocation = allocate_addresses(&settings, &services, &current, &foreign_keys);
        assert_eq!((allocation.desired, allocation.restored), (current, None));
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
