//! UDP services, and the addresses at which a gateway answers for the cluster.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::time::Duration;

use hashbrown::HashMap;
use ipnet::IpNet;
use pumice_wire::{
    ConnectionId, DatagramPacket, EndpointId, FlowKey, InnerAddress, PacketKind, Protocol,
    ServiceId, find_dtls_id, find_quic_id,
};

use crate::limits::LimiterFactory;
use crate::policy::ServicePolicy;
use crate::prefix_map::PrefixMap;
use crate::{Service, SettingsError, SharedConfig};

/// An address whose UDP datagrams are balanced over the backends of a service.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DatagramService {
    /// The keys that a TCP service has too. Without affinity, its rates count datagrams.
    pub service: Service,
    /// What keeps a client's datagrams at one backend.
    pub affinity: Affinity,
    /// How long a flow with affinity lasts without a datagram.
    pub idle_timeout: Duration,
    /// What gateways read of a connection id. It counts only with [`Affinity::Dtls`] and [`Affinity::Quic`].
    pub id_layout: Option<IdLayout>,
}

impl DatagramService {
    /// The default of `idle_timeout`.
    pub const DEFAULT_IDLE_TIMEOUT: Duration = Duration::from_mins(5);

    /// A service with the default `idle_timeout`.
    pub fn new(service: Service, affinity: Affinity) -> Self {
        Self {
            service,
            affinity,
            idle_timeout: Self::DEFAULT_IDLE_TIMEOUT,
            id_layout: None,
        }
    }
}

/// What keeps the datagrams of a UDP flow at one backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Affinity {
    /// Nothing but the hash of its tuple, so it may move when the backends change.
    None,
    /// A record at that backend, which gateways look up by the client's address and port.
    Tuple,
    /// The same, but a DTLS record with a connection id follows that id.
    Dtls,
    /// The same, but a QUIC packet with a short header follows its connection id.
    Quic,
}

/// The parts of a server's connection ids that identify its connection and its backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct IdLayout {
    /// The backend remembers this many leading bytes of each id.
    pub length: u8,
    /// Without it, gateways search for the backend that has the id.
    pub server_id: Option<ServerIdField>,
}

/// The bytes of a connection id that are a big-endian endpoint identifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerIdField {
    /// The index of the first.
    pub offset: u8,
    /// From 1 to 4.
    pub length: u8,
}

/// What a client's packet says about its backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PacketId {
    pub connection_id: ConnectionId,
    pub server_id: Option<EndpointId>,
}

pub(crate) struct DatagramServicePolicy {
    pub common: ServicePolicy,
    pub idle_seconds: u32,
    affinity: Affinity,
    id_layout: Option<IdLayout>,
}

impl DatagramServicePolicy {
    /// Whether gateways search for the backend of a connection id, since the id does not name it.
    pub fn searches_ids(&self) -> bool {
        matches!(self.affinity, Affinity::Dtls | Affinity::Quic)
            && self
                .id_layout
                .is_some_and(|layout| layout.server_id.is_none())
    }

    /// The id in the IP packet `bytes`, if it has one that the service's affinity follows.
    pub fn read_packet_id(&self, bytes: &[u8]) -> Option<PacketId> {
        let layout = self.id_layout?;
        let packet =
            (DatagramPacket::parse(bytes).ok()).filter(|own| own.kind == PacketKind::Udp)?;
        let id_bytes = match self.affinity {
            Affinity::Dtls => find_dtls_id(packet.get_payload())?,
            Affinity::Quic => find_quic_id(packet.get_payload())?,
            Affinity::None | Affinity::Tuple => return None,
        };
        let (mut connection_id, range) = (ConnectionId::default(), ..usize::from(layout.length));
        (connection_id.get_mut(range)?).copy_from_slice(id_bytes.get(range)?);
        let server_id = match layout.server_id {
            None => None,
            Some(ServerIdField { offset, length }) => {
                let field = id_bytes.get(offset.into()..)?.get(..length.into())?;
                let number = (field.iter()).fold(0, |number, &byte| number << 8 | u32::from(byte));
                Some(EndpointId(number))
            }
        };
        Some(PacketId {
            connection_id,
            server_id,
        })
    }

    pub fn has_affinity(&self) -> bool {
        self.affinity != Affinity::None
    }
}

pub(crate) struct DatagramPolicy {
    services: HashMap<InnerAddress, DatagramServicePolicy>,
    /// The services of which an address has affinity.
    pub affine_service_ids: BTreeSet<ServiceId>,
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
        limiters: &mut LimiterFactory,
    ) -> Self {
        let services = shared.datagram_services.iter();
        let mut build_policy = |own: &DatagramService| DatagramServicePolicy {
            common: ServicePolicy::new(&own.service, limiters),
            idle_seconds: (own.idle_timeout.as_millis().div_ceil(1000).try_into())
                .unwrap_or(u32::MAX),
            affinity: own.affinity,
            id_layout: own.id_layout,
        };
        let prefixes = shared.iter_plain_prefixes().chain(retired_prefixes);
        Self {
            affine_service_ids: (services.clone())
                .filter(|own| own.affinity != Affinity::None)
                .map(|own| own.service.service_id)
                .collect(),
            services: services
                .map(|own| (own.service.address, build_policy(own)))
                .collect(),
            own_prefixes: prefixes.map(|prefix| (prefix, ())).collect(),
            generation,
        }
    }

    /// The UDP service to which `flow` goes.
    pub fn find_service(&self, flow: &FlowKey) -> Option<&DatagramServicePolicy> {
        (self.services.get(&flow.tuple.destination)).filter(|_| flow.protocol == Protocol::Udp)
    }

    /// The limits and the identifier of the UDP service at each address.
    pub fn iter_services(&self) -> impl Iterator<Item = &ServicePolicy> + Clone {
        self.services.values().map(|own| &own.common)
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
    for DatagramService {
        service, affinity, ..
    } in &shared.datagram_services
    {
        if !addresses.insert(service.address) {
            return Err(SettingsError::DuplicateService(service.address));
        } else if tcp_ids.contains(&service.service_id) {
            return Err(SettingsError::MixedProtocols(service.address));
        } else if *affinity == Affinity::None
            && (service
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
