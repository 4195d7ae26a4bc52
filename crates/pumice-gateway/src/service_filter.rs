//! Decides which flows an operator's filter by service selects.
//!
//! No flow names its service. Its destination does not either, since an address may have moved to another
//! service, so its backend's offer on the flow's local port decides too.

use std::collections::BTreeSet;

use hashbrown::HashMap;
use pumice_wire::{Claims, EndpointId, InnerAddress, Protocol, ServiceId};

use crate::{Locator, Session};

/// Whether a flow belongs to the filter's service.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ServiceMatch {
    /// It does.
    Certain,
    /// It belongs to this service or to another.
    Ambiguous,
    /// It does not.
    Excluded,
}

/// The addresses of all services and the offers of all backends, at one time.
#[derive(Clone, Debug)]
pub struct ServiceFilter {
    named_id: ServiceId,
    /// Whether the name has no port, and so stands for the services of all its ports.
    is_base_name: bool,
    /// The current and the retired services at each address.
    owners: HashMap<(Protocol, InnerAddress), Vec<ServiceId>>,
    protocols: HashMap<ServiceId, Protocol>,
    claims: HashMap<EndpointId, Claims>,
    /// By backend and local port.
    offers: HashMap<(EndpointId, u16), Vec<ServiceId>>,
}

impl ServiceFilter {
    /// Returns `None` if none of `services`, which are the current and the retired ones, has `name`.
    pub(crate) fn new(
        name: &str,
        services: impl Iterator<Item = (Protocol, InnerAddress, ServiceId)>,
    ) -> Option<Self> {
        let mut filter = Self {
            named_id: ServiceId::from_name(name),
            is_base_name: !name.contains(':'),
            owners: HashMap::new(),
            protocols: HashMap::new(),
            claims: HashMap::new(),
            offers: HashMap::new(),
        };
        for (protocol, address, service_id) in services {
            let owners = filter.owners.entry((protocol, address)).or_default();
            owners.push(service_id);
            filter.protocols.insert(service_id, protocol);
        }
        let is_known = filter.protocols.keys().any(|&id| filter.is_named(id));
        is_known.then_some(filter)
    }

    /// Each of `offers` is a local port and the service on it.
    pub(crate) fn add_backend(
        &mut self,
        claims: Claims,
        offers: impl Iterator<Item = (u16, ServiceId)>,
    ) {
        for (port, service_id) in offers {
            let offered_ids = self.offers.entry((claims.endpoint_id, port)).or_default();
            offered_ids.push(service_id);
        }
        self.claims.insert(claims.endpoint_id, claims);
    }

    /// `is_plain` says that the flow's client has no agent.
    pub fn match_flow(
        &self,
        protocol: Protocol,
        session: &Session,
        is_plain: bool,
    ) -> ServiceMatch {
        let candidates = self.find_candidates(protocol, session, is_plain);
        match candidates.iter().filter(|&&id| self.is_named(id)).count() {
            0 => ServiceMatch::Excluded,
            count if count == candidates.len() => ServiceMatch::Certain,
            _ => ServiceMatch::Ambiguous,
        }
    }

    fn is_named(&self, service_id: ServiceId) -> bool {
        service_id == self.named_id
            || self.is_base_name && service_id.get_family() == self.named_id.get_family()
    }

    /// The services to which the flow may have been opened.
    fn find_candidates(
        &self,
        protocol: Protocol,
        session: &Session,
        is_plain: bool,
    ) -> BTreeSet<ServiceId> {
        let destination = session.opener_tuple.destination;
        let owners = self.owners.get(&(protocol, destination));
        let mut owners = BTreeSet::from_iter(owners.into_iter().flatten().copied());
        let Locator::Inside { endpoint_id, .. } = session.acceptor else {
            return BTreeSet::new();
        };
        let Some(claims) = self.claims.get(&endpoint_id) else {
            return owners;
        };
        let local_port = session.public_tuple.destination.port;
        let offered_ids = self.offers.get(&(endpoint_id, local_port));
        let offered_ids = BTreeSet::from_iter(
            (offered_ids.into_iter().flatten().copied())
                .filter(|id| self.protocols.get(id).is_none_or(|&own| own == protocol))
                .filter(|&id| claims.allows_service(id)),
        );
        if !owners.is_disjoint(&offered_ids) {
            return &owners & &offered_ids;
        }
        owners.retain(|&id| claims.allows_service(id));
        // Only a plain TCP flow keeps its service's retired entry. Another may have lost its address.
        if !(is_plain && protocol.is_tcp()) {
            owners.extend(offered_ids);
        }
        owners
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use pumice_wire::{AddressCounter, Incarnation, SessionId, Tuple};

    use super::ServiceMatch::{Ambiguous, Certain, Excluded};
    use super::*;

    /// How `blue` and `green` match a flow to local port 80 whose destination has `owners`. Its backend's credential
    /// allows `allowed`.
    fn match_services(
        owners: &[&str],
        allowed: &[&str],
        offers: &[(u16, &str)],
        is_plain: bool,
    ) -> [ServiceMatch; 2] {
        let [address, other_address] =
            [1, 2].map(|host| SocketAddr::from(([192, 0, 2, host], 80)).into());
        let (endpoint_id, names) = (EndpointId(1), ["blue", "green"]);
        let tuple = Tuple {
            source: other_address,
            destination: address,
        };
        let session = Session {
            session_id: SessionId(1),
            opener_tuple: tuple,
            public_tuple: tuple,
            opener: Locator::Outside(other_address.into()),
            acceptor: Locator::Inside {
                endpoint_id,
                incarnation: Incarnation(1),
            },
            address_counter: AddressCounter::INITIAL,
            flags: pumice_wire::SessionFlags::empty(),
        };
        names.map(|name| {
            let entries = (owners.iter().map(|&name| (address, name)))
                .chain(names.map(|name| (other_address, name)))
                .map(|(address, name)| (Protocol::Tcp, address, ServiceId::from_name(name)));
            let mut filter = ServiceFilter::new(name, entries).unwrap();
            let claims = Claims {
                endpoint_id,
                ipv4: None,
                ipv6: None,
                services: allowed
                    .iter()
                    .map(|name| ServiceId::from_name(name))
                    .collect(),
            };
            let offers = (offers.iter()).map(|&(port, name)| (port, ServiceId::from_name(name)));
            filter.add_backend(claims, offers);
            filter.match_flow(Protocol::Tcp, &session, is_plain)
        })
    }

    #[test]
    fn flow_is_certain_only_if_its_address_and_its_backend_leave_one_service() {
        let (blue, green, both) = (&["blue"][..], &["green"][..], &["blue", "green"][..]);
        let (is_blue, is_ambiguous) = ([Certain, Excluded], [Ambiguous; 2]);
        let (blue_port, shared_port) = (&[(80, "blue")][..], &[(80, "blue"), (80, "green")][..]);
        for (owners, allowed, offers, expected_plain, expected_agent) in [
            (blue, both, shared_port, is_blue, is_blue),
            (both, blue, blue_port, is_blue, is_blue),
            (both, both, &[(80, "blue"), (81, "green")], is_blue, is_blue),
            (both, both, shared_port, is_ambiguous, is_ambiguous),
            // The backend has moved the service to another port, or withdrawn it.
            (both, blue, &[(81, "blue")], is_blue, is_blue),
            (blue, both, &[(80, "green")], is_blue, is_ambiguous),
            // The retired entry has been released.
            (green, blue, blue_port, [Excluded; 2], is_blue),
            (&[], both, blue_port, [Excluded; 2], is_blue),
        ] {
            let actual =
                [true, false].map(|is_plain| match_services(owners, allowed, offers, is_plain));
            let expected = [expected_plain, expected_agent];
            assert_eq!(actual, expected, "{owners:?} {allowed:?} {offers:?}");
        }
    }
}
