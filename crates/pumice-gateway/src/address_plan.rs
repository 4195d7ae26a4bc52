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
pub(crate) fn encode_plan(settings: &Settings, used: &UsedAddresses) -> Vec<u8> {
    let ports = &settings.public_ports;
    let mut bytes = encode(&(*ports.start(), *ports.end()));
    let pool = Vec::from_iter(settings.public_addresses.iter().map(|&ip| IpNet::from(ip)));
    bytes.extend(encode_list(&IpNet::aggregate(&pool), encode_prefix));
    bytes.extend(encode_list(&settings.services, |service| {
        let is_used = used.services.contains(&service.address);
        let flags = (
            is_used,
            (
                service.allowed_sources.is_some(),
                service.access == Access::Public,
            ),
        );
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
            encode(&used.rules.contains(&rule.public)),
            encode(&(rule.is_draining, rule.destinations.is_some())),
            encode_list(
                rule.destinations.as_deref().unwrap_or_default(),
                encode_prefix,
            ),
        ]
        .concat()
    }));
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
    settings.public_addresses = (read_list(input, read_prefix)?.iter())
        .flat_map(|prefix| {
            prefix
                .subnets(prefix.max_prefix_len())
                .into_iter()
                .flatten()
        })
        .map(|host| host.addr())
        .collect();
    let services = read_list(input, |input| {
        let (address, (id, (is_used, (is_restricted, is_public)))): (_, (_, (bool, (bool, bool)))) =
            Field::read(input)?;
        let service = Service {
            access: if is_public {
                Access::Public
            } else {
                Access::Inside
            },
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
        let (inner, public) = (read_prefix(input)?, read_prefix(input)?);
        let ports = u16::read(input)?..=u16::read(input)?;
        used.rules.extend(bool::read(input)?.then_some(public));
        Ok(EgressRule {
            inner,
            public,
            ports,
            is_draining: bool::read(input)?,
            destinations: bool::read(input)?.then_some(read_list(input, read_prefix)?),
        })
    })?;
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
