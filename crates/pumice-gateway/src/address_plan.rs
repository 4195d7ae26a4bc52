//! The encoding of an address plan: the service names, public pool, routes and egress rules of
//! [`Settings`], on which live flows depend.

use hashbrown::HashSet;
use ipnet::IpNet;
use pumice_wire::codec::{Field, encode};
use pumice_wire::{InnerAddress, ParseError};

use crate::{Access, EgressRule, OutsideRoute, Service, Settings};

/// The parts of a plan that may have plain flows.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct UsedAddresses {
    pub services: HashSet<InnerAddress>,
    /// The public prefixes of egress rules.
    pub rules: HashSet<IpNet>,
}

impl UsedAddresses {
    /// Every service address and egress rule of `settings`.
    pub fn from_settings(settings: &Settings) -> Self {
        Self {
            services: (settings.services.iter().map(|service| service.address)).collect(),
            rules: (settings.egress_rules.iter().map(|rule| rule.public)).collect(),
        }
    }
}

/// Encodes the plan of `settings`. The length does not depend on `used`.
///
/// Earlier gateways send and read a plan that ends after the egress rules, so new fields follow those.
pub(crate) fn encode_plan(settings: &Settings, used: &UsedAddresses) -> Vec<u8> {
    let ports = &settings.public_ports;
    let mut bytes = encode(&(*ports.start(), *ports.end()));
    let pool = Vec::from_iter(settings.public_addresses.iter().map(|&ip| IpNet::from(ip)));
    let pool = IpNet::aggregate(&pool);
    bytes.extend(encode_list(&pool, |prefix| encode(&prefix.addr())));
    bytes.extend(encode_list(&settings.services, |service| {
        let is_used = used.services.contains(&service.address);
        let flags = (is_used, service.allowed_sources.is_some());
        encode(&(service.address, (service.service_id, flags)))
    }));
    bytes.extend(encode_list(&settings.routes, |route| {
        [encode_prefix(&route.prefix), encode(&route.underlay)].concat()
    }));
    bytes.extend(encode_list(&settings.egress_rules, |rule| {
        [
            encode_prefix(&rule.inner),
            encode_prefix(&rule.public),
            encode(&(*rule.ports.start(), *rule.ports.end())),
            encode(&(rule.is_draining, rule.destinations.is_some())),
            encode_list(
                rule.destinations.as_deref().unwrap_or_default(),
                encode_prefix,
            ),
        ]
        .concat()
    }));
    bytes.extend(pool.iter().map(IpNet::prefix_len));
    let public_flags = (settings.services.iter()).map(|service| service.access == Access::Public);
    let used_flags = (settings.egress_rules.iter()).map(|rule| used.rules.contains(&rule.public));
    bytes.extend(public_flags.chain(used_flags).map(u8::from));
    bytes
}

/// A hash of the plan of `settings`, whichever flows exist.
pub(crate) fn compute_plan_digest(settings: &Settings) -> u64 {
    let hash = blake3::hash(&encode_plan(settings, &UsedAddresses::default()));
    u64::from_be_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

/// Reads one plan from `input`. Returns `base` with it, and the parts that may have plain flows. A service
/// address with `allowed_sources` gets an empty list.
pub(crate) fn decode_plan(
    input: &mut &[u8],
    base: &Settings,
) -> Result<(Settings, UsedAddresses), ParseError> {
    let (mut settings, mut used) = (base.clone(), UsedAddresses::default());
    settings.public_ports = u16::read(input)?..=u16::read(input)?;
    settings.public_addresses = read_list(input, |input| Field::read(input))?;
    let services = read_list(input, |input| {
        let (address, (id, (is_used, is_restricted))): (_, (_, (bool, bool))) = Field::read(input)?;
        let service = Service {
            allowed_sources: is_restricted.then(Vec::new),
            ..Service::new_public(id, address)
        };
        Ok((service, is_used))
    })?;
    used.services = HashSet::from_iter(
        (services.iter()).filter_map(|(service, is_used)| is_used.then_some(service.address)),
    );
    settings.services = Vec::from_iter(services.into_iter().map(|(service, _)| service));
    settings.routes = read_list(input, |input| {
        Ok(OutsideRoute {
            prefix: read_prefix(input)?,
            underlay: Field::read(input)?,
        })
    })?;
    settings.egress_rules = read_list(input, |input| {
        Ok(EgressRule {
            inner: read_prefix(input)?,
            public: read_prefix(input)?,
            ports: u16::read(input)?..=u16::read(input)?,
            is_draining: bool::read(input)?,
            destinations: bool::read(input)?.then_some(read_list(input, read_prefix)?),
        })
    })?;
    if input.is_empty() {
        return Ok((settings, used));
    }
    for ip in std::mem::take(&mut settings.public_addresses) {
        let prefix = IpNet::new(ip, u8::read(input)?).or(Err(ParseError::InvalidField))?;
        let hosts = prefix.subnets(prefix.max_prefix_len()).into_iter();
        (settings.public_addresses).extend(hosts.flatten().map(|host| host.addr()));
    }
    for service in &mut settings.services {
        if !bool::read(input)? {
            service.access = Access::Inside;
        }
    }
    for rule in &settings.egress_rules {
        used.rules.extend(bool::read(input)?.then_some(rule.public));
    }
    Ok((settings, used))
}

fn encode_list<T>(items: &[T], encode_item: impl Fn(&T) -> Vec<u8>) -> Vec<u8> {
    let mut bytes = encode(&(items.len() as u32));
    bytes.extend(items.iter().flat_map(encode_item));
    bytes
}

fn read_list<T>(
    input: &mut &[u8],
    mut read_item: impl FnMut(&mut &[u8]) -> Result<T, ParseError>,
) -> Result<Vec<T>, ParseError> {
    (0..u32::read(input)?).map(|_| read_item(input)).collect()
}

fn encode_prefix(prefix: &IpNet) -> Vec<u8> {
    encode(&(prefix.addr(), prefix.prefix_len()))
}

fn read_prefix(input: &mut &[u8]) -> Result<IpNet, ParseError> {
    let (ip, length) = Field::read(input)?;
    IpNet::new(ip, length).or(Err(ParseError::InvalidField))
}

#[cfg(test)]
mod tests {
    use pumice_wire::ServiceId;

    use super::*;
    use crate::ClusterKeys;

    /// The plan of [`create_settings`] without the trailing fields. The service has plain flows.
    const BASE_PLAN: &[&[u8]] = &[
        &[4, 0, 8, 0],
        &[0, 0, 0, 1, 4, 100, 64, 0, 2],
        &[0, 0, 0, 1, 4, 192, 0, 2, 1, 0, 80],
        &[0, 0, 0, 0, 0, 0, 0, 7, 1, 0],
        &[0, 0, 0, 0],
        &[0, 0, 0, 1, 4, 10, 0, 0, 1, 32, 4, 203, 0, 113, 1, 32],
        &[4, 0, 8, 0, 0, 0, 0, 0, 0, 0],
    ];

    fn create_settings() -> Settings {
        let address = InnerAddress {
            ip: [192, 0, 2, 1].into(),
            port: 80,
        };
        Settings {
            public_ports: 1024..=2048,
            public_addresses: vec![[100, 64, 0, 2].into()],
            services: vec![Service::new_public(ServiceId(7), address)],
            egress_rules: vec![EgressRule {
                inner: "10.0.0.1/32".parse().unwrap(),
                public: "203.0.113.1/32".parse().unwrap(),
                ports: 1024..=2048,
                destinations: None,
                is_draining: false,
            }],
            ..Settings::new(ClusterKeys::from_seed([1; 32]))
        }
    }

    #[test]
    fn plan_without_trailing_fields_is_a_prefix_and_is_decoded() {
        let (settings, bytes) = (create_settings(), BASE_PLAN.concat());
        let encoded = encode_plan(&settings, &UsedAddresses::from_settings(&settings));
        assert_eq!(encoded[..bytes.len()], bytes);
        let base = Settings::new(settings.keys.clone());
        let (decoded, used) = decode_plan(&mut bytes.as_slice(), &base).unwrap();
        assert_eq!(decoded, settings);
        assert!(used.services.len() == 1 && used.rules.is_empty());
    }

    #[test]
    fn consecutive_plans_keep_their_trailing_fields() {
        let mut settings = create_settings();
        settings.public_addresses.push([100, 64, 0, 3].into());
        settings.services[0].access = Access::Inside;
        let (used, base) = (
            UsedAddresses::from_settings(&settings),
            Settings::new(settings.keys.clone()),
        );
        let bytes = encode_plan(&settings, &used).repeat(2);
        let mut input = bytes.as_slice();
        for _ in 0..2 {
            let (decoded, decoded_used) = decode_plan(&mut input, &base).unwrap();
            assert_eq!(decoded, settings);
            assert!(decoded_used == used);
        }
        assert!(input.is_empty());
    }
}
