//! The addresses on which an endpoint accepts flows.

use arrayvec::ArrayVec;
use pumice_wire::{Claims, InnerAddress, MAX_SERVICES, ServiceId, ServiceOffer};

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
}

#[derive(Debug, Default)]
pub(crate) struct Listeners {
    entries: Vec<Entry>,
    /// The service and the port of each removed listener, whose remaining flows are still reported.
    closed_services: Vec<(ServiceId, u16)>,
}

impl Listeners {
    pub fn insert(
        &mut self,
        listener: Listener,
        claims: Option<&Claims>,
    ) -> Result<(), ListenError> {
        if self.find_entry(listener.address).is_some() {
            return Err(ListenError::AddressInUse(listener.address));
        }
        if let Some(service) = listener.service {
            if !claims.is_some_and(|claims| claims.services.contains(&service)) {
                return Err(ListenError::ServiceNotAllowed);
            }
            if self.iter_services().any(|other| other == service) {
                return Err(ListenError::ServiceInUse);
            }
        }
        self.closed_services.retain(|&(service, port)| {
            Some(service) != listener.service && port != listener.address.port
        });
        self.entries.push(Entry {
            listener,
            is_healthy: true,
        });
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    fn find_entry(&mut self, address: InnerAddress) -> Option<&mut Entry> {
        (self.entries.iter_mut()).find(|entry| entry.listener.address == address)
    }

    pub fn has_port(&self, port: u16) -> bool {
        (self.entries.iter()).any(|entry| entry.listener.address.port == port)
    }

    pub fn iter_services(&self) -> impl Iterator<Item = ServiceId> {
        (self.entries.iter()).filter_map(|entry| entry.listener.service)
    }

    pub fn set_weight(&mut self, address: InnerAddress, weight: u16) {
        if let Some(entry) = self.find_entry(address) {
            entry.listener.weight = weight;
        }
    }

    pub fn set_healthy(&mut self, address: InnerAddress, is_healthy: bool) {
        if let Some(entry) = self.find_entry(address) {
            entry.is_healthy = is_healthy;
        }
    }

    pub fn remove(&mut self, address: InnerAddress) {
        let removed = (self.entries).extract_if(.., |entry| entry.listener.address == address);
        (self.closed_services)
            .extend(removed.filter_map(|entry| Some((entry.listener.service?, address.port))));
    }

    /// A backend's health does not count here: a gateway picks an unhealthy one only for lack of another.
    pub fn is_accepting(&self, destination: InnerAddress) -> bool {
        self.entries.iter().any(
            |Entry {
                 listener,
                 is_healthy,
             }| {
                let address = listener.address;
                listener.weight > 0
                    && (*is_healthy || listener.service.is_some())
                    && address.port == destination.port
                    && (address.ip.is_unspecified() || address.ip == destination.ip)
            },
        )
    }

    /// At most one offer for each service of the credential. `count_flows` takes a local port.
    pub fn get_offers(
        &self,
        count_flows: impl Fn(u16) -> u32,
    ) -> ArrayVec<ServiceOffer, MAX_SERVICES> {
        let create_offer = |(service_id, port)| ServiceOffer {
            service_id,
            port,
            weight: 0,
            is_healthy: false,
            flow_count: count_flows(port),
            payload_kibibytes: (0, 0),
            response_times: None,
        };
        let open_offers = self.entries.iter().filter_map(|entry| {
            Some(ServiceOffer {
                weight: entry.listener.weight,
                is_healthy: entry.is_healthy,
                ..create_offer((entry.listener.service?, entry.listener.address.port))
            })
        });
        let closed_offers = self.closed_services.iter().copied().map(create_offer);
        open_offers.chain(closed_offers).collect()
    }
}
