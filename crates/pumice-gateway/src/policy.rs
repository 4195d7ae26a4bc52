//! [`Settings`] in the form that packet handling reads.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};

use hashbrown::HashMap;
use ipnet::IpNet;
use pumice_wire::{EndpointId, Incarnation, InnerAddress, MacKey, ServiceId, Signer};

use crate::keys::KeyedHasher;
use crate::sealer::Sealer;
use crate::{Settings, SettingsError};

/// Validated settings, with their lookup tables and expanded keys.
pub(crate) struct Policy {
    pub settings: Settings,
    pub sealer: Sealer,
    /// Picks backends and public tuples, identically on every gateway.
    pub placement_hasher: KeyedHasher,
    pub cookie_hasher: KeyedHasher,
    /// Authenticates datagrams between gateways.
    pub peer_signer: Signer,
    services: HashMap<InnerAddress, ServiceId>,
    routes: HashMap<IpNet, SocketAddr>,
    prefix_lengths: BTreeSet<u8>,
    /// Sorted, so IPv4 addresses come first.
    public_addresses: Vec<IpAddr>,
}

impl Policy {
    pub fn new(settings: Settings) -> Result<Self, SettingsError> {
        settings.validate()?;
        let secret = &settings.keys.cluster_secret;
        let mut public_addresses = settings.public_addresses.clone();
        public_addresses.sort_unstable();
        let (services, routes) = (settings.services.iter(), settings.routes.iter());
        Ok(Self {
            sealer: Sealer::new(&settings.keys)?,
            placement_hasher: secret.derive_hasher("pumice v1 placement"),
            cookie_hasher: secret.derive_hasher("pumice v1 cookie"),
            peer_signer: Signer {
                endpoint_id: EndpointId::OUTSIDE,
                incarnation: Incarnation(0),
                key: MacKey(secret.derive_key("pumice v1 peer")),
            },
            services: services
                .map(|service| (service.address, service.service_id))
                .collect(),
            prefix_lengths: routes
                .clone()
                .map(|route| route.prefix.prefix_len())
                .collect(),
            routes: routes
                .map(|route| (route.prefix.trunc(), route.underlay))
                .collect(),
            public_addresses,
            settings,
        })
    }

    pub fn find_service(&self, address: InnerAddress) -> Option<ServiceId> {
        self.services.get(&address).copied()
    }

    /// The underlay address of the longest prefix that contains `ip`.
    pub fn find_route(&self, ip: IpAddr) -> Option<SocketAddr> {
        (self.prefix_lengths.iter().rev())
            .find_map(|&length| self.routes.get(&IpNet::new(ip, length).ok()?.trunc()))
            .copied()
    }

    /// The public addresses with the IP version of `ip`, sorted.
    pub fn get_public_addresses(&self, ip: IpAddr) -> &[IpAddr] {
        let ipv4_count = self.public_addresses.partition_point(IpAddr::is_ipv4);
        let (ipv4, ipv6) = self.public_addresses.split_at(ipv4_count);
        if ip.is_ipv4() { ipv4 } else { ipv6 }
    }

    /// The public address and port that `hash` selects, with the IP version of `ip`.
    pub fn pick_public_address(&self, ip: IpAddr, hash: u64) -> Option<InnerAddress> {
        let addresses = self.get_public_addresses(ip);
        let ports = &self.settings.public_ports;
        Some(InnerAddress {
            ip: addresses[((hash >> 32) as usize).checked_rem(addresses.len())?],
            port: ports.start() + (hash as u32 as usize % ports.len()) as u16,
        })
    }

    pub fn is_revoked(&self, endpoint_id: EndpointId) -> bool {
        self.settings.revoked_endpoints.contains(&endpoint_id)
    }
}
