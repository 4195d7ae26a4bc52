//! [`Settings`] in the form that packet handling reads.

use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;

use hashbrown::{HashMap, HashSet};
use pumice_wire::{
    Credential, Datagram, DatagramToken, EndpointId, FlowKey, Incarnation, InnerAddress, MacKey,
    Protocol, RefuseReason, ServiceId, Signer, Tuple,
};

use crate::PortBlock;
use crate::config::{AcceptedReservations, ConfigStore, Owner, RetiredIndex};
use crate::datagram::DatagramPolicy;
use crate::keys::{KeyedHasher, PLACEMENT_CONTEXT};
use crate::limits::{Limiter, LimiterFactory};
use crate::plain::EgressTable;
use crate::prefix_map::PrefixMap;
use crate::sealer::Sealer;
use crate::{Access, Locator, Secret, Service, Session, Settings};

/// Validated settings, with their lookup tables and expanded keys.
pub(crate) struct Policy {
    pub settings: Settings,
    pub retired: RetiredIndex,
    pub egress: EgressTable,
    /// Present while some reservation of `settings` opens no flow yet.
    pub accepted: Option<AcceptedReservations>,
    /// The UDP services of `settings` that only another side of a conflict has. They open no flow.
    pub closed_udp_addresses: HashSet<InnerAddress>,
    /// That of the store when the policy was built.
    pub revision: u64,
    pub sealer: Sealer,
    /// Picks backends and public tuples, identically on every gateway.
    pub placement_hasher: KeyedHasher,
    pub cookie_hasher: KeyedHasher,
    /// Authenticates datagrams between gateways.
    pub peer_signer: Signer,
    /// The accepted cluster secrets, first the one in use.
    pub secrets: Vec<AcceptedSecret>,
    /// The tokens of the first and the last of `secrets`. Endpoints are given the first.
    pub priority_tokens: [DatagramToken; 2],
    /// The limits on flows to outside servers.
    pub outbound_limiter: Limiter,
    pub datagrams: DatagramPolicy,
    services: HashMap<InnerAddress, ServicePolicy>,
    routes: PrefixMap<SocketAddr>,
    /// Sorted, so IPv4 addresses come first.
    public_addresses: Vec<IpAddr>,
}

/// A [`Service`] with its source prefixes indexed.
pub(crate) struct ServicePolicy {
    pub service_id: ServiceId,
    pub limiter: Limiter,
    access: Access,
    allowed_sources: Option<PrefixMap<()>>,
}

impl ServicePolicy {
    pub fn new(service: &Service, limiters: &mut LimiterFactory) -> Self {
        Self {
            service_id: service.service_id,
            limiter: limiters.create_limiter(service.limits, Some(service.service_id)),
            access: service.access,
            allowed_sources: (service.allowed_sources.as_ref())
                .map(|prefixes| prefixes.iter().map(|&prefix| (prefix, ())).collect()),
        }
    }

    pub fn has_allowed_sources(&self) -> bool {
        self.allowed_sources.is_some()
    }

    /// Whether an opener may connect. `source_ip` is that of a [`Client`](crate::limits::Client).
    pub fn allows_opener(&self, is_inside: bool, source_ip: IpAddr) -> bool {
        (is_inside || self.access == Access::Public)
            && (self.allowed_sources.as_ref())
                .is_none_or(|prefixes| prefixes.find_longest_match(source_ip).is_some())
    }
}

/// A cluster secret whose credentials and peers are accepted.
pub(crate) struct AcceptedSecret {
    pub secret: Secret,
    pub fingerprint: u64,
    peer_key: MacKey,
}

impl Policy {
    pub fn new(store: &ConfigStore) -> Self {
        let mut settings = store.build_policy_settings();
        let closed_udp_addresses = store.add_conflicting_udp_services(&mut settings);
        let secret = &settings.keys.cluster_secret;
        let mut public_addresses = settings.public_addresses.clone();
        public_addresses.sort_unstable();
        let (services, routes) = (settings.services.iter(), settings.routes.iter());
        let secrets = Vec::from_iter(settings.keys.iter_secrets().map(|secret| AcceptedSecret {
            secret: secret.clone(),
            fingerprint: secret.get_fingerprint(),
            peer_key: MacKey(secret.derive_key("pumice v1 peer")),
        }));
        // Acceptors count a source by this hash, so it outlasts a rotation.
        let source_hasher = (settings.keys.hash_secret).derive_hasher("pumice v2 source");
        let mut limiters = LimiterFactory::new(source_hasher);
        let (retired, generation) = (store.build_retired_index(), store.get_version().generation);
        Self {
            datagrams: DatagramPolicy::new(
                &settings,
                retired.iter_plain_prefixes(),
                generation,
                &mut limiters,
            ),
            retired,
            revision: store.get_revision(),
            priority_tokens: [&secrets[0], &secrets[secrets.len() - 1]]
                .map(|accepted| accepted.secret.derive_priority_token()),
            outbound_limiter: limiters.create_limiter(settings.outbound_limits, None),
            sealer: Sealer::new(&settings.keys),
            placement_hasher: settings.keys.hash_secret.derive_hasher(PLACEMENT_CONTEXT),
            cookie_hasher: secret.derive_hasher("pumice v1 cookie"),
            peer_signer: Signer {
                endpoint_id: EndpointId::OUTSIDE,
                incarnation: Incarnation(0),
                key: secrets[0].peer_key,
            },
            secrets,
            services: services
                .map(|service| (service.address, ServicePolicy::new(service, &mut limiters)))
                .collect(),
            routes: routes.map(|route| (route.prefix, route.underlay)).collect(),
            egress: EgressTable::new(&settings),
            accepted: store.build_accepted_reservations(),
            closed_udp_addresses,
            public_addresses,
            settings,
        }
    }

    /// How long an unheard endpoint may hold the flow of a plain peer's `tuple`.
    pub fn get_flow_timeout(
        &self,
        tuple: &pumice_wire::Tuple,
        config: &crate::GatewayConfig,
    ) -> std::time::Duration {
        let default = config.holder_timeout.unwrap_or_default();
        (self.iter_owners(tuple.destination, tuple.source))
            .map(|owner| (self.settings).get_holder_timeout(owner.get_service_id(), default))
            .max()
            .unwrap_or(default)
    }

    /// Whether a gateway of this cluster has signed `datagram`.
    pub fn is_from_peer(&self, datagram: &Datagram<'_>) -> bool {
        (datagram.trailer).is_some_and(|trailer| !trailer.endpoint_id.is_inside())
            && (self.secrets.iter()).any(|secret| secret.peer_key.verify(datagram))
    }

    /// The signer of the previous cluster secret, if that has signed `datagram`.
    pub fn find_previous_signer(&self, datagram: &Datagram<'_>) -> Option<Signer> {
        let key = self.secrets.get(1)?.peer_key;
        let is_previous = self.settings.keys.get_previous_secret().is_some();
        (is_previous && key.verify(datagram)).then_some(Signer {
            key,
            ..self.peer_signer
        })
    }

    pub fn find_secret(&self, fingerprint: u64) -> Option<&Secret> {
        let accepted = self
            .secrets
            .iter()
            .find(|secret| secret.fingerprint == fingerprint);
        accepted.map(|accepted| &accepted.secret)
    }

    /// Whether the holder of `credential` or its group is revoked.
    pub fn is_credential_revoked(&self, credential: &Credential) -> bool {
        self.is_revoked(credential.claims.endpoint_id)
            || (credential.member).is_some_and(|member| self.is_revoked(member.group_id))
    }

    /// Whether a revoked identifier could be that of a group with the host `endpoint_id`.
    pub fn may_be_revoked_host(&self, endpoint_id: EndpointId) -> bool {
        let mut lower_ids = self.settings.revoked_endpoints.range(..endpoint_id);
        (lower_ids.next_back())
            .is_some_and(|id| endpoint_id.0 - id.0 <= 1 << pumice_wire::MAX_GROUP_HOST_BITS)
    }

    /// The TCP and the UDP service at each address.
    pub fn iter_all_services(&self) -> impl Iterator<Item = &ServicePolicy> + Clone {
        self.services.values().chain(self.datagrams.iter_services())
    }

    pub fn find_service(&self, address: InnerAddress) -> Option<&ServicePolicy> {
        self.services.get(&address)
    }

    /// Who may hold a plain flow between `address` and `peer`, by the current entry first and then by the retired ones.
    pub fn iter_owners(
        &self,
        address: InnerAddress,
        peer: InnerAddress,
    ) -> impl Iterator<Item = Owner> {
        let current = match self.find_service(address) {
            Some(service) => Some(Owner::Service(service.service_id)),
            None => self.egress.find_owner(address, peer).map(Owner::Host),
        };
        // Packets that the current entry accounts for do not search the retired ones.
        let retired = std::iter::once_with(move || self.retired.iter_owners(address, peer));
        (current.into_iter()).chain(
            retired
                .flatten()
                .filter_map(|(owner, is_reset)| (!is_reset).then_some(owner)),
        )
    }

    /// The inner addresses of the hosts that may send the connectionless `flow` from its public address. Unlike
    /// a TCP flow, it ends when its rule no longer lists its protocol.
    pub fn iter_mapping_owners(&self, flow: &FlowKey) -> impl Iterator<Item = IpAddr> + use<'_> {
        (self.find_mapping_owner(flow).into_iter()).chain(self.retired.iter_mapping_owners(flow))
    }

    /// Those of [`Self::iter_mapping_owners`] that may have a mapping for `flow`. There are several only after
    /// conflicting changes, and each host filters by its own mappings. Some may repeat.
    pub fn iter_reply_receivers(&self, flow: &FlowKey) -> impl Iterator<Item = IpAddr> + use<'_> {
        let current = self.find_mapping_owner(flow);
        let is_shared = current.is_none_or(|ip| self.is_block_shared(ip, flow.tuple.source.ip));
        let retired = is_shared.then(|| self.retired.iter_mapping_owners(flow));
        current.into_iter().chain(retired.into_iter().flatten())
    }

    fn find_mapping_owner(&self, flow: &FlowKey) -> Option<IpAddr> {
        let (address, peer) = (flow.tuple.source, flow.tuple.destination);
        (self.egress.has_protocol(address.ip, flow.protocol))
            .then(|| self.egress.find_owner(address, peer))?
    }

    /// Whether a retired entry may give another host some of the ports that the host `inner_ip` has on `public_ip`.
    pub fn is_block_shared(&self, inner_ip: IpAddr, public_ip: IpAddr) -> bool {
        !self.retired.is_empty()
            && (self.egress.find_range(inner_ip, public_ip))
                .is_some_and(|(_, range)| self.retired.is_range_blocked(range))
    }

    /// The ports of the first egress rule that takes a new flow with `protocol` and the inner `tuple`.
    pub fn find_egress_block(
        &self,
        protocol: Protocol,
        tuple: &Tuple,
    ) -> Result<Option<PortBlock>, RefuseReason> {
        match self
            .egress
            .find_rule(protocol, tuple.source.ip, tuple.destination)
        {
            Some((rule, _)) if rule.is_draining => Err(RefuseReason::NoRoute),
            Some((_, range)) if self.retired.is_range_blocked(range) => {
                Err(RefuseReason::EgressConflict)
            }
            result => Ok(result.and_then(|(_, range)| range.find_block(tuple.source.ip))),
        }
    }

    /// The services whose backends may hold a plain flow between `address` and `peer`.
    pub fn iter_service_ids(
        &self,
        address: InnerAddress,
        peer: InnerAddress,
    ) -> impl Iterator<Item = ServiceId> {
        (self.iter_owners(address, peer)).filter_map(Owner::get_service_id)
    }

    /// Whether `source_ip` may use a flow whose restricted service address is gone, and whose service is one of
    /// `service_ids`. Each must still have an address, some address a restriction, and none may exclude it.
    pub fn is_allowed_by_all(&self, service_ids: &[ServiceId], source_ip: IpAddr) -> bool {
        let services = (self.services.values())
            .filter(|own| service_ids.iter().any(|id| id.covers(own.service_id)));
        (service_ids.iter()).all(|id| {
            services
                .clone()
                .any(|service| id.covers(service.service_id))
        }) && services.clone().any(ServicePolicy::has_allowed_sources)
            && services
                .clone()
                .all(|service| service.allows_opener(true, source_ip))
    }

    /// The limiter of the service at `destination`, or else that of outbound flows.
    pub fn get_limiter(&self, destination: InnerAddress) -> &Limiter {
        (self.find_service(destination)).map_or(&self.outbound_limiter, |service| &service.limiter)
    }

    /// The underlay address of the longest prefix that contains `ip`.
    pub fn find_route(&self, ip: IpAddr) -> Option<SocketAddr> {
        self.routes.find_longest_match(ip).copied()
    }

    /// Whether a new outbound flow could get the public tuple and the outside acceptor of `session`.
    pub fn has_current_route(&self, session: &Session) -> bool {
        let (source, destination) = (
            session.public_tuple.source,
            session.public_tuple.destination,
        );
        self.find_route(destination.ip).map(Locator::Outside) == Some(session.acceptor)
            && self.settings.public_ports.contains(&source.port)
            && self.public_addresses.binary_search(&source.ip).is_ok()
    }

    /// The public addresses for new flows with the IP version of `ip`, sorted.
    pub fn get_public_addresses(&self, ip: IpAddr) -> &[IpAddr] {
        (self.accepted.as_ref().and_then(|own| own.get_pool(ip)))
            .unwrap_or_else(|| select_ip_version(&self.public_addresses, ip))
    }

    /// The public ports for new flows.
    pub fn get_public_ports(&self) -> &RangeInclusive<u16> {
        (self
            .accepted
            .as_ref()
            .and_then(AcceptedReservations::get_pool_ports))
        .unwrap_or(&self.settings.public_ports)
    }

    /// The public address and port that the hashes select, with the IP version of `ip`.
    pub fn pick_public_address(
        &self,
        ip: IpAddr,
        ip_hash: u32,
        port_hash: u32,
    ) -> Option<InnerAddress> {
        let addresses = self.get_public_addresses(ip);
        let ports = self.get_public_ports();
        Some(InnerAddress {
            ip: addresses[(ip_hash as usize).checked_rem(addresses.len())?],
            port: ports.start() + (port_hash as usize % ports.len()) as u16,
        })
    }

    pub fn is_revoked(&self, endpoint_id: EndpointId) -> bool {
        self.settings.revoked_endpoints.contains(&endpoint_id)
    }
}

/// Those of the sorted `addresses` that have the IP version of `ip`.
pub(crate) fn select_ip_version(addresses: &[IpAddr], ip: IpAddr) -> &[IpAddr] {
    let (ipv4, ipv6) = addresses.split_at(addresses.partition_point(IpAddr::is_ipv4));
    if ip.is_ipv4() { ipv4 } else { ipv6 }
}
