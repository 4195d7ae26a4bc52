//! Which backends get new flows, and which endpoints may hold a plain flow.

mod backend_pools;
mod directory_digest;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::codec::{Field, encode};
use pumice_wire::{Frame, Instant, Outbox};

use self::backend_pools::BackendPools;
pub(super) use self::backend_pools::is_drained;
use self::directory_digest::{DigestMember, DirectoryDigest};
use super::context::{Context, send_to_peer};
use super::endpoint_directory::Registry;
use super::membership::{Peers, Visibility};
use crate::balancer::Balancer;
use crate::plain::PlainSnapshot;
use crate::snapshot::BalancerKey;

/// The bytes of 85 entries, which fit the smallest datagram.
const MAX_BOUNDS_LENGTH: usize = 85 * 12;

/// Builds the balancers and the index of plain flows' holders, and compares the index's inputs with the peers'.
pub(super) struct Placement {
    process_id: u64,
    pools: BackendPools,
    /// Present if the gateway serves plain peers.
    digest: Option<DirectoryDigest>,
    pub plain_snapshot: Arc<PlainSnapshot>,
}

impl Placement {
    pub fn new(context: &Context<'_>, process_id: u64) -> Self {
        Self {
            process_id,
            pools: BackendPools::default(),
            digest: (context.config.holder_timeout)
                .map(|timeout| DirectoryDigest::new(context.now, timeout)),
            plain_snapshot: Arc::default(),
        }
    }

    pub fn get_balancers(&self) -> &Arc<HashMap<BalancerKey, Arc<Balancer>>> {
        &self.pools.balancers
    }

    pub fn has_healthy_backend(&self, key: BalancerKey) -> bool {
        self.pools.has_healthy_backend(key)
    }

    /// When [`Self::rebuild_balancers`] next has work.
    pub fn get_deadline(&self, registry: &Registry) -> Instant {
        self.pools
            .get_deadline(registry.offer_changes.iter().map(|change| change.key))
    }

    /// Call it when the settings change.
    pub fn invalidate_balancers(&mut self) {
        self.pools.invalidate_balancers();
    }

    /// Rebuilds the changed balancers that are due, and returns whether there were any.
    pub fn rebuild_balancers(&mut self, context: &Context<'_>, registry: &mut Registry) -> bool {
        self.apply_offer_changes(registry);
        self.pools
            .rebuild_balancers(context.now, &context.policy.settings)
    }

    /// Advances slow starts and load factors by `interval`.
    pub fn advance_weights(
        &mut self,
        context: &Context<'_>,
        registry: &mut Registry,
        interval: Duration,
    ) {
        self.apply_offer_changes(registry);
        let get_flow_count = |endpoint_id, service_id| {
            let entry = registry.entries.get(&endpoint_id).into_iter();
            (entry.flat_map(|entry| &entry.report.offers))
                .find(|offer| offer.service_id == service_id)
                .map_or(0, |offer| offer.flow_count)
        };
        let period_fraction = interval.div_duration_f64(context.leases.heartbeat_period);
        self.pools
            .advance_weights(&context.policy.settings, period_fraction, get_flow_count);
    }

    fn apply_offer_changes(&mut self, registry: &mut Registry) {
        for change in registry.offer_changes.drain(..) {
            let ids = (change.endpoint_id, change.group_id);
            match change.offer {
                Some(offer) => self
                    .pools
                    .insert(change.key, ids, offer, change.ramp_start_micros),
                None => self.pools.remove(change.key, change.endpoint_id),
            }
        }
    }

    /// Call it after each pass over the directory. Returns whether the snapshot must change.
    pub fn update_plain_snapshot(
        &mut self,
        context: &Context<'_>,
        registry: &Registry,
        peers: &Peers,
        visibility: &Visibility,
    ) -> bool {
        let Some(digest) = &mut self.digest else {
            return false;
        };
        let is_partitioned = visibility.is_partitioned(context)
            || registry.entries.is_empty()
            || peers.configured.has_hidden_endpoints(context.now);
        let holders = digest.build_index(
            context.now,
            context.config.heartbeat_period,
            is_partitioned,
            visibility.all_heard_at,
            iter_members(registry, peers),
        );
        self.plain_snapshot = Arc::new(PlainSnapshot { holders });
        true
    }

    /// Reports a changed list before workers can use it, so that no peer resets the flows of an
    /// endpoint that only this gateway has heard, even if this gateway dies at once.
    pub fn report_digest_change(
        &mut self,
        context: &Context<'_>,
        registry: &Registry,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        let (period, members) = (
            context.config.heartbeat_period,
            iter_members(registry, peers),
        );
        if (self.digest.as_mut())
            .is_some_and(|digest| digest.update_digest(context.now, period, members))
        {
            self.send_reports(context, registry, peers, outbox);
        }
    }

    /// Sends the members this gateway's digest, and its bounds for the silent backends.
    pub fn send_reports(
        &self,
        context: &Context<'_>,
        registry: &Registry,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        let Some(digest) = &self.digest else {
            return;
        };
        let (now, process_id) = (context.now, self.process_id);
        let partial_hashes =
            Vec::from_iter(digest.iter_partial_hashes().flat_map(|hash| encode(&hash)));
        let wait_millis = digest.get_history_wait(now).as_millis();
        let mut frames = vec![Frame::DirectoryDigest {
            process_id,
            digest: digest.get_digest(),
            history_wait_millis: wait_millis.try_into().unwrap_or(u32::MAX),
            partial_hashes: &partial_hashes,
        }];
        let bounds = digest.iter_silent_bounds(now, iter_members(registry, peers));
        let bounds = Vec::from_iter(bounds.flat_map(|bound| encode(&bound)));
        frames.extend(
            (bounds.chunks(MAX_BOUNDS_LENGTH))
                .map(|bounds| Frame::SilentBackends { process_id, bounds }),
        );
        for peer in peers.iter() {
            for frame in &frames {
                send_to_peer(outbox, context.policy, peer.control_address, frame);
            }
        }
    }

    /// Handles a frame of a peer's [`Self::send_reports`].
    pub fn handle_report(
        &mut self,
        context: &Context<'_>,
        peers: &Peers,
        source: SocketAddr,
        frame: &Frame<'_>,
    ) {
        let Some(own_digest) = &mut self.digest else {
            return;
        };
        let (now, config) = (context.now, context.config);
        match *frame {
            Frame::DirectoryDigest {
                process_id,
                digest,
                history_wait_millis,
                mut partial_hashes,
            } => {
                let mut history_wait = Duration::from_millis(history_wait_millis.into());
                // The peer may not have noticed yet that the unheard member is lost.
                if peers.has_unheard_member() {
                    history_wait = history_wait.max(config.holder_timeout.unwrap_or_default());
                }
                let hashes =
                    Vec::from_iter(std::iter::from_fn(|| u64::read(&mut partial_hashes).ok()));
                own_digest.handle_report(
                    now,
                    config.heartbeat_period,
                    (process_id, source),
                    (digest, &hashes),
                    history_wait,
                );
            }
            Frame::SilentBackends {
                process_id,
                mut bounds,
            } => {
                let bounds = std::iter::from_fn(|| Field::read(&mut bounds).ok());
                own_digest.handle_silent_bounds(now, config.heartbeat_period, process_id, bounds);
            }
            _ => {}
        }
    }

    /// Records that the peer at the control address `source` drains, so that its end is no loss.
    pub fn record_drain(&mut self, source: SocketAddr) {
        if let Some(digest) = &mut self.digest {
            digest.record_drain(source);
        }
    }
}

/// Tells the services with a limit on connections how many their leased backends report.
pub(super) fn publish_connection_counts(context: &Context<'_>, registry: &Registry) {
    for service in context
        .policy
        .settings
        .services
        .iter()
        .filter(|service| service.limits.connections.is_some())
    {
        let entries = registry
            .entries
            .values()
            .filter(|entry| entry.endpoint.is_leased(context.now));
        let counts = entries
            .flat_map(|entry| &entry.report.offers)
            .filter(|offer| offer.service_id == service.service_id);
        if let Some(policy) = context.policy.find_service(service.address) {
            policy.limiter.connection_count.store(
                counts.map(|offer| u64::from(offer.flow_count)).sum(),
                std::sync::atomic::Ordering::Relaxed,
            );
        }
    }
}

fn iter_members<'a>(
    registry: &'a Registry,
    peers: &Peers,
) -> impl Iterator<Item = DigestMember<'a>> + use<'a> {
    let gateway_count = 1 + peers.iter().count();
    let entries = registry
        .entries
        .values()
        .flat_map(|entry| entry.silent_successors.iter().chain([entry]))
        .filter(|entry| !entry.endpoint.is_departed);
    entries.map(move |entry| DigestMember {
        endpoint_id: entry.endpoint.get_id(),
        incarnation: entry.endpoint.get_incarnation(),
        services: &entry.endpoint.credential.claims.services,
        lease_end: entry.endpoint.lease_end.load(),
        lacks_gateway: usize::from(entry.report.answering_gateway_count) < gateway_count,
        reported_at: entry.report.proven_at,
        thresholds: &entry.report.thresholds,
        accepted_draws: &entry.endpoint.accepted_draws,
    })
}

#[cfg(test)]
mod tests {
    use pumice_wire::{EndpointId, GatewayState, ServiceId, ServiceOffer};

    use super::*;
    use crate::controller::fixture::{
        Fixture, create_gateway, create_outbox, parse_first_frame, take_datagrams,
    };

    fn create_plain_fixture(index: u8) -> Fixture {
        let mut fixture = Fixture::new(index);
        fixture.config.holder_timeout = Some(Duration::from_secs(10));
        fixture
    }

    fn create_peers(fixture: &Fixture, peer_index: u8) -> Peers {
        let mut peers = Peers::new(true, fixture.policy.cookie_hasher);
        let peer = create_gateway(peer_index, GatewayState::Ready);
        peers.replace_members([(peer.data_address, peer)].into());
        peers.store_report(&fixture.create_context(0), (peer, None), 0, &[]);
        peers
    }

    fn check_full_history(placement: &mut Placement, fixture: &Fixture, now_millis: u64) -> bool {
        let (context, registry) = (
            fixture.create_context(now_millis),
            fixture.create_registry(&[7], now_millis),
        );
        assert!(placement.update_plain_snapshot(
            &context,
            &registry,
            &create_peers(fixture, 2),
            &Visibility::default()
        ));
        placement.plain_snapshot.holders.has_full_history
    }

    #[test]
    fn balancer_follows_the_offers_in_the_registry() {
        let fixture = Fixture::new(1);
        let (context, mut registry) = (
            fixture.create_context(1000),
            fixture.create_registry(&[7], 0),
        );
        let mut placement = Placement::new(&context, 1);
        let key = BalancerKey {
            service_id: ServiceId::from_name("web"),
            is_ipv4: true,
        };
        let offer = ServiceOffer {
            service_id: key.service_id,
            port: 80,
            weight: 1,
            is_healthy: true,
            flow_count: 0,
            payload_kibibytes: (0, 0),
            response_times: None,
        };
        for offers in [&[offer][..], &[]] {
            registry.set_offers(EndpointId(7), offers);
            assert!(placement.get_deadline(&registry) <= context.now);
            assert!(placement.rebuild_balancers(&context, &mut registry));
            assert_eq!(placement.get_balancers().len(), offers.len());
            assert_eq!(placement.has_healthy_backend(key), !offers.is_empty());
            assert_eq!(placement.get_deadline(&registry), Instant::MAX);
        }
    }

    #[test]
    fn history_is_full_after_holder_timeout_until_a_pause() {
        let fixture = create_plain_fixture(1);
        let mut placement = Placement::new(&fixture.create_context(0), 1);
        let results = [3000, 6000, 9000, 10_000, 13_001]
            .map(|millis| check_full_history(&mut placement, &fixture, millis));
        assert_eq!(results, [false, false, false, true, false]);
    }

    #[test]
    fn new_gateway_adopts_the_history_of_a_peer_only_with_the_same_endpoints() {
        for (peer_endpoint_id, has_full_history) in [(7, true), (8, false)] {
            let (own, peer, mut outbox) = (
                create_plain_fixture(1),
                create_plain_fixture(2),
                create_outbox(),
            );
            let mut peer_placement = Placement::new(&peer.create_context(0), 2);
            let peer_registry = peer.create_registry(&[peer_endpoint_id], 20_000);
            peer_placement.report_digest_change(
                &peer.create_context(20_000),
                &peer_registry,
                &create_peers(&peer, 1),
                &mut outbox,
            );
            let datagrams = take_datagrams(&mut outbox);

            let (context, peers) = (own.create_context(20_000), create_peers(&own, 2));
            let mut placement = Placement::new(&context, 1);
            placement.report_digest_change(
                &context,
                &own.create_registry(&[7], 20_000),
                &peers,
                &mut outbox,
            );
            placement.handle_report(
                &context,
                &peers,
                peer.config.control_address,
                &parse_first_frame(&datagrams[0]),
            );
            assert_eq!(
                check_full_history(&mut placement, &own, 20_000),
                has_full_history
            );
        }
    }
}
