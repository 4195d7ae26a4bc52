//! The encoding of an address plan: the service names, public pool, routes and egress rules of
//! [`Settings`], on which live flows depend.

use hashbrown::HashSet;
use ipnet::IpNet;
use pumice_wire::codec::{Field, encode};
use pumice_wire::{InnerAddress, ParseError};

use crate::{EgressRule, OutsideRoute, Service, Settings};

/// Encodes the plan of `settings`. The length does not depend on `has_plain_flows`.
pub(crate) fn encode_plan(
    settings: &Settings,
    has_plain_flows: impl Fn(&Service) -> bool,
) -> Vec<u8> {
    let ports = &settings.public_ports;
    let mut bytes = encode(&(*ports.start(), *ports.end()));
    bytes.extend(encode_list(&settings.public_addresses, encode));
    bytes.extend(encode_list(&settings.services, |service| {
        let is_used = has_plain_flows(service);
        let flags = (is_used, is_used && service.allowed_sources.is_some());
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
    bytes
}

/// A hash of the plan of `settings`, whichever flows exist.
pub(crate) fn compute_plan_digest(settings: &Settings) -> u64 {
    let hash = blake3::hash(&encode_plan(settings, |_| false));
    u64::from_be_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}

/// Returns `base` with the plan in `bytes`, and the service addresses that may have plain flows. Such an
/// address with `allowed_sources` gets an empty list.
pub(crate) fn decode_plan(
    mut bytes: &[u8],
    base: &Settings,
) -> Result<(Settings, HashSet<InnerAddress>), ParseError> {
    let (input, mut settings) = (&mut bytes, base.clone());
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
    let used_addresses = HashSet::from_iter(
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
    Ok((settings, used_addresses))
}

fn encode_list<T>(items: &[T], encode_item: impl Fn(&T) -> Vec<u8>) -> Vec<u8> {
    let mut bytes = encode(&(items.len() as u32));
    bytes.extend(items.iter().flat_map(encode_item));
    bytes
}

fn read_list<T>(
    input: &mut &[u8],
    read_item: impl Fn(&mut &[u8]) -> Result<T, ParseError>,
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
