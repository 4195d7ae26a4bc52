//! UDP services, and the addresses at which a gateway answers for the cluster.

use std::collections::BTreeSet;
use std::net::IpAddr;

use hashbrown::HashMap;
use ipnet::IpNet;
use pumice_wire::{FlowKey, InnerAddress, Protocol};

use crate::keys::KeyedHasher;
use crate::policy::ServicePolicy;
use crate::prefix_map::PrefixMap;
use crate::{Service, SettingsError, SharedConfig};

/// An address whose UDP datagrams are balanced over the backends of a service.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DatagramService {
    /// The keys that a TCP service has too. Its rates count datagrams.
    pub service: Service,
    /// What keeps a client's datagrams at one backend.
    pub affinity: Affinity,
}

/// What keeps the datagrams of a UDP flow at one backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Affinity {
    /// Nothing but the hash of its tuple, so it may move when the backends change.
    None,
}

pub(crate) struct DatagramPolicy {
    services: HashMap<InnerAddress, ServicePolicy>,
    /// The service addresses and egress prefixes, retired ones included.
    own_prefixes: PrefixMap<()>,
    /// That of the configuration.
    pub generation: u64,
}

impl DatagramPolicy {
    pub fn new(
        shared: &SharedConfig,
        retired_prefixes: impl Iterator<Item = IpNet>,
        generation: u64,
        source_hasher: KeyedHasher,
    ) -> Self {
        let services = shared.datagram_services.iter().map(|own| &own.service);
        let prefixes = shared.iter_plain_prefixes().chain(retired_prefixes);
        Self {
            services: services
                .map(|service| (service.address, ServicePolicy::new(service, source_hasher)))
                .collect(),
            own_prefixes: prefixes.map(|prefix| (prefix, ())).collect(),
            generation,
        }
    }

    /// The UDP service to which `flow` goes.
    pub fn find_service(&self, flow: &FlowKey) -> Option<&ServicePolicy> {
        (self.services.get(&flow.tuple.destination)).filter(|_| flow.protocol == Protocol::Udp)
    }

    pub fn is_own_ip(&self, ip: IpAddr) -> bool {
        self.own_prefixes.find_longest_match(ip).is_some()
    }

    /// Whether `flow` goes to the cluster itself, so that an inside host needs no egress rule for it.
    pub fn is_internal(&self, flow: &FlowKey) -> bool {
        match flow.protocol {
            Protocol::Icmp => self.is_own_ip(flow.tuple.destination.ip),
            _ => self.find_service(flow).is_some(),
        }
    }
}

pub(crate) fn validate_datagram_services(shared: &SharedConfig) -> Result<(), SettingsError> {
    let tcp_ids = BTreeSet::from_iter(shared.services.iter().map(|service| service.service_id));
    let mut addresses = BTreeSet::new();
    for DatagramService { service, .. } in &shared.datagram_services {
        if !addresses.insert(service.address) {
            return Err(SettingsError::DuplicateService(service.address));
        } else if tcp_ids.contains(&service.service_id) {
            return Err(SettingsError::MixedProtocols(service.address));
        } else if (service
            .limits
            .connections
            .or(service.limits.connections_per_source))
        .is_some()
        {
            return Err(SettingsError::DatagramConnectionLimit(service.address));
        }
    }
    Ok(())
}
