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

#[derive(Debug, Default)]
pub(crate) struct Listeners(Vec<Listener>);

impl Listeners {
    pub fn insert(
        &mut self,
        listener: Listener,
        claims: Option<&Claims>,
    ) -> Result<(), ListenError> {
        if self.0.iter().any(|other| other.address == listener.address) {
            return Err(ListenError::AddressInUse(listener.address));
        }
        if let Some(service) = listener.service {
            if !claims.is_some_and(|claims| claims.services.contains(&service)) {
                return Err(ListenError::ServiceNotAllowed);
            }
            if self.0.iter().any(|other| other.service == Some(service)) {
                return Err(ListenError::ServiceInUse);
            }
        }
        self.0.push(listener);
        Ok(())
    }

    pub fn set_weight(&mut self, address: InnerAddress, weight: u16) {
        if let Some(listener) = self.0.iter_mut().find(|other| other.address == address) {
            listener.weight = weight;
        }
    }

    pub fn remove(&mut self, address: InnerAddress) {
        self.0.retain(|listener| listener.address != address);
    }

    pub fn is_accepting(&self, destination: InnerAddress) -> bool {
        self.0.iter().any(|listener| {
            let address = listener.address;
            listener.weight > 0
                && address.port == destination.port
                && (address.ip.is_unspecified() || address.ip == destination.ip)
        })
    }

    /// At most one offer for each service of the credential.
    pub fn get_offers(&self) -> ArrayVec<ServiceOffer, MAX_SERVICES> {
        self.0
            .iter()
            .filter_map(|listener| {
                Some(ServiceOffer {
                    service_id: listener.service?,
                    port: listener.address.port,
                    weight: listener.weight,
                })
            })
            .collect()
    }
}
