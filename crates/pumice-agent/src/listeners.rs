//! The addresses on which an endpoint accepts flows.

use std::collections::{BTreeMap, BTreeSet};

use pumice_wire::{
    Claims, InnerAddress, MAX_HOST_SERVICES, SequenceNumber, ServiceId, ServiceOffer,
};

use crate::ListenError;

/// An address that accepts flows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Listener {
    /// The inner address. An unspecified IP address matches any, of either version.
    pub address: InnerAddress,
    /// The service that a backend offers on this address.
    pub service: Option<ServiceId>,
    /// The backend's share of new flows. At 0 the listener takes none.
    pub weight: u16,
}

#[derive(Debug)]
struct Entry {
    listener: Listener,
    is_healthy: bool,
    /// A removed listener of a service remains while its port has flows, which are still reported.
    is_closed: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Listeners {
    /// Sorted by port.
    entries: Vec<Entry>,
    addresses: BTreeMap<ServiceId, InnerAddress>,
    open_count: usize,
    /// The services whose offers have changed. The reporter takes them.
    pub changed_ids: BTreeSet<ServiceId>,
}

impl Listeners {
    pub fn insert(
        &mut self,
        listener: Listener,
        claims: Option<&Claims>,
    ) -> Result<(), ListenError> {
        let Listener {
            address, service, ..
        } = listener;
        if self.find_open_entry(address).is_some() {
            return Err(ListenError::AddressInUse(address));
        } else if service.is_some_and(|id| !claims.is_some_and(|own| own.allows_service(id))) {
            return Err(ListenError::ServiceNotAllowed);
        } else if service.is_some_and(|id| self.has_open_service(id)) {
            return Err(ListenError::ServiceInUse);
        } else if self.open_count >= MAX_HOST_SERVICES {
            return Err(ListenError::TooManyListeners);
        }
        let closed_entries = self.iter_entries(address.port).filter(|own| own.is_closed);
        let closed_ids = Vec::from_iter(closed_entries.filter_map(|own| own.listener.service));
        for service_id in closed_ids.into_iter().chain(service) {
            self.delete_service(service_id);
        }
        self.addresses.extend(service.map(|id| (id, address)));
        self.open_count += 1;
        let entry = Entry {
            listener,
            is_healthy: true,
            is_closed: false,
        };
        (self.entries).insert(self.find_first_index(address.port), entry);
        Ok(())
    }

    fn delete_service(&mut self, service_id: ServiceId) {
        if let Some(index) = self.find_service_index(service_id) {
            self.entries.remove(index);
        }
        self.addresses.remove(&service_id);
        self.changed_ids.insert(service_id);
    }

    pub fn is_empty(&self) -> bool {
        self.open_count == 0
    }

    fn find_first_index(&self, port: u16) -> usize {
        (self.entries).partition_point(|entry| entry.listener.address.port < port)
    }

    fn iter_entries(&self, port: u16) -> impl Iterator<Item = &Entry> {
        (self.entries[self.find_first_index(port)..].iter())
            .take_while(move |entry| entry.listener.address.port == port)
    }

    fn find_index(&self, address: InnerAddress) -> Option<usize> {
        let mut entries = self.iter_entries(address.port);
        let offset = entries.position(|entry| entry.listener.address == address)?;
        Some(self.find_first_index(address.port) + offset)
    }

    fn find_service_index(&self, service_id: ServiceId) -> Option<usize> {
        self.find_index(*self.addresses.get(&service_id)?)
    }

    fn find_open_entry(&mut self, address: InnerAddress) -> Option<&mut Entry> {
        let index = self.find_index(address)?;
        Some(&mut self.entries[index]).filter(|entry| !entry.is_closed)
    }

    fn update_entry(&mut self, address: InnerAddress, update: impl FnOnce(&mut Entry)) {
        if let Some(entry) = self.find_open_entry(address) {
            update(entry);
            let service = entry.listener.service;
            self.changed_ids.extend(service);
        }
    }

    /// Whether `port` has a listener, or the remaining flows of one.
    pub fn has_port(&self, port: u16) -> bool {
        self.iter_entries(port).next().is_some()
    }

    pub fn has_open_service(&self, service_id: ServiceId) -> bool {
        (self.find_service_index(service_id)).is_some_and(|index| !self.entries[index].is_closed)
    }

    pub fn find_port(&self, service_id: ServiceId) -> Option<u16> {
        Some(self.addresses.get(&service_id)?.port)
    }

    pub fn find_service(&self, port: u16) -> Option<ServiceId> {
        self.iter_entries(port)
            .find_map(|entry| entry.listener.service)
    }

    /// Whether the listener of `port` has another service than `service_id`, or none, as after a restart that has
    /// swapped two ports. A `service_id` of 0 names no service.
    pub fn has_other_service(&self, port: u16, service_id: ServiceId) -> bool {
        service_id.0 != 0 && self.find_port(service_id) != Some(port) && self.has_port(port)
    }

    /// Like [`Self::has_other_service`], for the service with the [`ServiceId::compute_syn_tag`] of `tag`. A `tag`
    /// of 0, as from a gateway of version 0.4.0, names no service.
    pub fn has_other_tag(&self, port: u16, tag: SequenceNumber) -> bool {
        let mut service_ids = (self.iter_entries(port)).filter_map(|entry| entry.listener.service);
        tag.0 != 0 && self.has_port(port) && service_ids.all(|id| id.compute_syn_tag() != tag)
    }

    pub fn set_weight(&mut self, address: InnerAddress, weight: u16) {
        self.update_entry(address, |entry| entry.listener.weight = weight);
    }

    pub fn set_healthy(&mut self, address: InnerAddress, is_healthy: bool) {
        self.update_entry(address, |entry| entry.is_healthy = is_healthy);
    }

    pub fn remove(&mut self, address: InnerAddress) {
        self.open_count -= usize::from(self.find_open_entry(address).is_some());
        self.update_entry(address, |entry| {
            (entry.listener.weight, entry.is_healthy, entry.is_closed) = (0, false, true);
        });
        if let Some(index) = self.find_index(address)
            && self.entries[index].listener.service.is_none()
        {
            self.entries.remove(index);
        }
    }

    /// Whether `port` has no unhealthy listener of a service.
    pub fn is_healthy(&self, port: u16) -> bool {
        (self.iter_entries(port)).all(|entry| entry.is_healthy || entry.listener.service.is_none())
    }

    /// A service's health counts apart, in [`Self::is_healthy`], since a gateway may override it.
    pub fn is_accepting(&self, destination: InnerAddress) -> bool {
        self.iter_entries(destination.port).any(|entry| {
            let (listener, ip) = (entry.listener, entry.listener.address.ip);
            listener.weight > 0
                && (entry.is_healthy || listener.service.is_some())
                && (ip.is_unspecified() || ip == destination.ip)
        })
    }

    /// `count_flows` takes a local port. The offer of a removed listener without flows is its last.
    pub fn build_offer(
        &mut self,
        service_id: ServiceId,
        count_flows: impl Fn(u16) -> u32,
    ) -> Option<ServiceOffer> {
        let entry = &self.entries[self.find_service_index(service_id)?];
        let offer = ServiceOffer {
            service_id,
            port: entry.listener.address.port,
            weight: entry.listener.weight,
            is_healthy: entry.is_healthy,
            flow_count: count_flows(entry.listener.address.port),
            payload_kibibytes: (0, 0),
            response_times: None,
        };
        if entry.is_closed && offer.flow_count == 0 {
            self.delete_service(service_id);
        }
        Some(offer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn insert_listener(
        listeners: &mut Listeners,
        id: u64,
        port: u16,
    ) -> Result<InnerAddress, ListenError> {
        let claims = Claims {
            endpoint_id: pumice_wire::EndpointId(1),
            ipv4: None,
            ipv6: None,
            services: [ServiceId::ANY].into_iter().collect(),
        };
        let listener = Listener {
            address: std::net::SocketAddr::from(([0; 4], port)).into(),
            service: Some(ServiceId(id)),
            weight: 1,
        };
        (listeners.insert(listener, Some(&claims))).map(|()| listener.address)
    }

    #[test]
    fn removed_listener_is_reported_until_its_flows_have_ended() {
        let mut listeners = Listeners::default();
        let address = insert_listener(&mut listeners, 1, 80).unwrap();
        listeners.remove(address);
        assert!(listeners.is_empty() && !listeners.is_accepting(address));
        let weights =
            [1, 0, 0].map(|count| Some(listeners.build_offer(ServiceId(1), |_| count)?.weight));
        assert_eq!(weights, [Some(0), Some(0), None]);
    }

    #[test]
    fn removed_listener_frees_its_port_its_service_and_its_share_of_the_limit() {
        let mut listeners = Listeners::default();
        let ports = 1..=MAX_HOST_SERVICES as u16;
        let addresses = Vec::from_iter(
            ports.map(|port| insert_listener(&mut listeners, port.into(), port).unwrap()),
        );
        assert_eq!(
            insert_listener(&mut listeners, 0, 60_000),
            Err(ListenError::TooManyListeners)
        );
        assert_eq!(
            insert_listener(&mut listeners, 1, 60_000),
            Err(ListenError::ServiceInUse)
        );
        addresses[..2]
            .iter()
            .for_each(|&address| listeners.remove(address));
        assert_eq!(insert_listener(&mut listeners, 1, 2), Ok(addresses[1]));
        let ports = [1, 2].map(|id| Some(listeners.build_offer(ServiceId(id), |_| 1)?.port));
        assert_eq!(ports, [Some(2), None]);
    }
}
