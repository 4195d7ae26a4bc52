//! Which backends get new flows, and which endpoints may hold a plain flow.

mod backend_pools;
mod directory_digest;
mod holder_list;
mod peer_agreement;
mod peer_losses;
mod recent_draws;
mod underload;
mod zone_weights;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hashbrown::HashMap;
use pumice_wire::codec::{Field, encode};
use pumice_wire::{EndpointId, Frame, Instant, Outbox};

use self::backend_pools::BackendPools;
pub(super) use self::backend_pools::is_drained;
use self::directory_digest::DirectoryDigest;
use self::holder_list::Member;
use self::zone_weights::ZoneShares;
use super::context::{Context, encode_pages, send_to_peer};
use super::endpoint_directory::{Entry, Registry};
use super::membership::{Peers, Visibility};
use super::{LEASE_CHECKS_PER_PERIOD, LEASE_PERIOD_COUNT};
use crate::balancer::Balancer;
use crate::datagram::{DatagramHolders, PeerSurplus};
use crate::plain::PlainSnapshot;
use crate::snapshot::BalancerKey;

/// A report has about 1,100 services. More take turns.
const MAX_SERVICE_PAGE_COUNT: usize = 32;
/// Keeps the counting of connections under 1% of a core.
const COUNT_INTERVAL_PER_1000_ENDPOINTS: Duration = Duration::from_millis(20);

/// Builds the balancers and the index of plain flows' holders, and compares the index's inputs with the peers'.
pub(super) struct Placement {
    process_id: u64,
    pools: BackendPools,
    /// Present if the gateway serves plain peers.
    digest: Option<DirectoryDigest>,
    /// The revision of the policy from which `digest` has its members' timeouts.
    policy_revision: u64,
    /// The digest that the peers were last told of as a change, and when.
    reported_change: (u64, Instant),
    /// When connections may next be counted, and the revision of the policy that has the last counts.
    next_count: (Instant, u64),
    /// The index of the last report's first `ServiceDigests`, among those for all services.
    first_service_page: usize,
    pub plain_snapshot: Arc<PlainSnapshot>,
    pub datagram_holders: Arc<DatagramHolders>,
    /// Whether workers need `datagram_holders` before this turn's heartbeats are answered. The caller clears it.
    pub has_raised_threshold: bool,
}

impl Placement {
    pub fn new(context: &Context<'_>, process_id: u64) -> Self {
        Self {
            process_id,
            pools: BackendPools::default(),
            digest: (context.config.holder_timeout)
                .map(|timeout| DirectoryDigest::new(context.now, timeout)),
            policy_revision: context.policy.revision,
            reported_change: (0, Instant::ZERO),
            next_count: (Instant::ZERO, 0),
            first_service_page: 0,
            plain_snapshot: Arc::default(),
            datagram_holders: Arc::default(),
            has_raised_threshold: false,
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

    /// Call it when the settings or the gateway's state change.
    pub fn invalidate_balancers(&mut self) {
        self.pools.invalidate_balancers();
    }

    /// Rebuilds the changed balancers that are due, and returns whether there were any.
    pub fn rebuild_balancers(&mut self, context: &Context<'_>, registry: &mut Registry) -> bool {
        self.apply_offer_changes(registry);
        self.pools
            .rebuild_balancers(context.now, &context.policy.settings)
    }

    /// Advances slow starts and load factors by `interval`, given the zones of the ready peers.
    pub fn advance_weights(
        &mut self,
        context: &Context<'_>,
        registry: &mut Registry,
        peer_zones: impl Iterator<Item = pumice_wire::ZoneId>,
        interval: Duration,
    ) {
        (self.pools).set_zone_shares(ZoneShares::new(context.config.zone, peer_zones));
        self.apply_offer_changes(registry);
        let get_flow_count = |endpoint_id, service_id| {
            let entry = registry.entries.get(&endpoint_id);
            let offers = entry.map_or(&[][..], |entry| &entry.report.offers);
            (offers.binary_search_by_key(&service_id, |offer| offer.service_id))
                .map_or(0, |index| offers[index].flow_count)
        };
        let period_fraction = interval.div_duration_f64(context.leases.heartbeat_period);
        self.pools
            .advance_weights(&context.policy.settings, period_fraction, get_flow_count);
    }

    fn apply_offer_changes(&mut self, registry: &mut Registry) {
        for change in registry.offer_changes.drain(..) {
            let ids = (change.endpoint_id, change.group_id);
            match change.offer {
                Some(offer) => self.pools.insert(
                    change.key,
                    ids,
                    change.zone,
                    offer,
                    change.ramp_start_micros,
                ),
                None => self.pools.remove(change.key, change.endpoint_id),
            }
        }
    }

    /// Call it after each pass over the directory. Returns whether the snapshot must change.
    pub fn update_plain_snapshot(
        &mut self,
        context: &Context<'_>,
        registry: &Registry,
        (peers, surpluses): (&Peers, &BTreeMap<SocketAddr, PeerSurplus>),
        visibility: &Visibility,
    ) -> bool {
        self.apply_entry_changes(context, registry);
        let Some(digest) = &mut self.digest else {
            return false;
        };
        let (now, period) = (context.now, context.config.heartbeat_period);
        digest.holders.advance_to(now, 1 + peers.iter().count());
        digest.match_digests();
        // The last report of a backend in lease is usually younger than this.
        let window = context.leases.heartbeat_period * (LEASE_PERIOD_COUNT + 1);
        let service_ids = (context.policy.settings.services.iter())
            .map(|own| own.service_id)
            .chain(context.policy.retired.iter_live_service_ids());
        let service_draws =
            (digest.recent_draws).update_services((now, period), window, service_ids);
        let is_partitioned = visibility.is_partitioned(context)
            || registry.entries.is_empty()
            || peers.configured.has_hidden_endpoints(context.now);
        let holders = digest.build_index(
            now,
            period,
            &context.policy.settings,
            is_partitioned,
            visibility.all_heard_at,
        );
        self.plain_snapshot = Arc::new(PlainSnapshot {
            holders,
            service_draws,
        });
        let affine_ids = context.policy.datagrams.affine_service_ids.iter();
        let gaps = affine_ids.map(|&id| {
            let mut gaps = digest.find_gaps(context, (peers, surpluses), id);
            gaps.thresholds_expire_at = Some(context.leases.thresholds_expire_at);
            (id, gaps)
        });
        self.datagram_holders = Arc::new(self.datagram_holders.build_next(
            (now, context.leases.heartbeat_period),
            digest.holders.iter().any(|member| now < member.lease_end),
            gaps.collect(),
        ));
        true
    }

    /// Call it before `registry` forgets its changed identifiers. It takes time only for those.
    pub fn apply_entry_changes(&mut self, context: &Context<'_>, registry: &Registry) {
        let Some(digest) = &mut self.digest else {
            return;
        };
        let revision = context.policy.revision;
        let has_new_policy = std::mem::replace(&mut self.policy_revision, revision) != revision;
        let other_ids = registry.known_ids.iter().take_while(|_| has_new_policy);
        for &endpoint_id in registry.changed_ids.iter().chain(other_ids) {
            let affine_ids = &context.policy.datagrams.affine_service_ids;
            let entry = (registry.entries.get(&endpoint_id)).filter(|_| !affine_ids.is_empty());
            for threshold in entry.iter().flat_map(|entry| &entry.report.thresholds) {
                if affine_ids.contains(&threshold.service_id)
                    && entry.is_some_and(|own| {
                        own.is_leased(context.now)
                            && (own.endpoint.credential.claims).allows_service(threshold.service_id)
                    })
                    && !digest.holders.covers_threshold(endpoint_id, threshold)
                {
                    let holders = Arc::make_mut(&mut self.datagram_holders);
                    holders.raised_thresholds.push((endpoint_id, *threshold));
                    self.has_raised_threshold = true;
                }
            }
            (digest.holders).replace_members(
                (context.now, context.config.heartbeat_period),
                endpoint_id,
                iter_members(context, registry, endpoint_id),
            );
        }
        digest.match_digests();
    }

    /// Reports a new member or lease before workers can use it, since this gateway may be the only one to have
    /// it and may then drain or be evicted. Other changes are reported at most a few times a period.
    pub fn report_digest_change(
        &mut self,
        context: &Context<'_>,
        peers: &Peers,
        outbox: &mut Outbox,
    ) {
        let (reported_digest, reported_at) = self.reported_change;
        let min_interval = context.config.heartbeat_period / LEASE_CHECKS_PER_PERIOD;
        if let Some(digest) = &mut self.digest
            && (digest.holders.take_addition()
                || digest.get_digest() != reported_digest
                    && context.now - reported_at >= min_interval)
        {
            self.reported_change = (digest.get_digest(), context.now);
            self.send_digest(context, peers, outbox, &[]);
        }
    }

    /// Sends the members this gateway's digests, and its bounds for the silent backends.
    pub fn send_reports(&mut self, context: &Context<'_>, peers: &Peers, outbox: &mut Outbox) {
        let Some(digest) = &self.digest else {
            return;
        };
        let (now, process_id) = (context.now, self.process_id);
        let bound_pages = encode_pages(digest.iter_silent_bounds(now));
        let is_needed = digest.has_unmatched_peer()
            || context.leases.heartbeat_period > context.config.heartbeat_period;
        let affine_ids = context.policy.datagrams.affine_service_ids.iter().copied();
        let service_reports = digest.iter_service_reports(now, affine_ids);
        let mut service_pages = encode_pages(service_reports.take_while(|_| is_needed));
        self.first_service_page =
            (self.first_service_page + MAX_SERVICE_PAGE_COUNT) % service_pages.len().max(1);
        service_pages.rotate_left(self.first_service_page);
        service_pages.truncate(MAX_SERVICE_PAGE_COUNT);
        let bound_frames =
            (bound_pages.iter()).map(|bounds| Frame::SilentBackends { process_id, bounds });
        let service_frames = (service_pages.iter()).map(|services| Frame::ServiceDigests {
            process_id,
            services,
        });
        let frames = Vec::from_iter(bound_frames.chain(service_frames));
        self.send_digest(context, peers, outbox, &frames);
    }

    /// Sends the members the digest of all endpoints, and then `frames`.
    fn send_digest(
        &self,
        context: &Context<'_>,
        peers: &Peers,
        outbox: &mut Outbox,
        frames: &[Frame<'_>],
    ) {
        let Some(digest) = &self.digest else {
            return;
        };
        let hashes = digest.iter_partial_hashes(None);
        let wait_millis = digest.get_history_wait(context.now).as_millis();
        let wait_millis = wait_millis.try_into().unwrap_or(u32::MAX);
        let digest_frame = Frame::DirectoryDigest {
            process_id: self.process_id,
            digest: digest.get_digest(),
            history_wait_millis: wait_millis,
            partial_hashes: &Vec::from_iter(hashes.flat_map(|hash| encode(&hash))),
        };
        let history_frame = Frame::History {
            process_id: self.process_id,
            digest: digest.get_digest(),
            wait_millis,
            process_id_sum: (digest.iter_contact_ids(context.config.heartbeat_period))
                .fold(0, u64::wrapping_add),
            lost_id_sum: digest.sum_lost_ids(context.config.heartbeat_period),
        };
        for peer in peers.iter() {
            for frame in [&digest_frame, &history_frame].into_iter().chain(frames) {
                send_to_peer(outbox, context.policy, peer.control_address, frame);
            }
        }
    }

    /// Handles a frame of a peer's [`Self::send_reports`].
    pub fn handle_report(&mut self, context: &Context<'_>, source: SocketAddr, frame: &Frame<'_>) {
        let Some(own_digest) = &mut self.digest else {
            return;
        };
        let (now, config) = (context.now, context.config);
        match *frame {
            Frame::DirectoryDigest {
                process_id,
                digest,
                mut partial_hashes,
                ..
            } => {
                let hashes =
                    Vec::from_iter(std::iter::from_fn(|| u64::read(&mut partial_hashes).ok()));
                own_digest.handle_report(
                    now,
                    config.heartbeat_period,
                    (process_id, source),
                    (digest, &hashes),
                );
            }
            Frame::History {
                process_id,
                digest,
                wait_millis,
                process_id_sum,
                lost_id_sum,
            } => own_digest.handle_history(
                config.heartbeat_period,
                (self.process_id, process_id),
                (digest, now + Duration::from_millis(wait_millis.into())),
                (process_id_sum, lost_id_sum),
            ),
            Frame::SilentBackends {
                process_id,
                mut bounds,
            } => {
                let bounds = std::iter::from_fn(|| Field::read(&mut bounds).ok());
                own_digest.handle_silent_bounds(now, config.heartbeat_period, process_id, bounds);
            }
            Frame::ServiceDigests {
                process_id,
                mut services,
            } => {
                let reports = std::iter::from_fn(|| Field::read(&mut services).ok());
                own_digest.handle_service_reports(
                    now,
                    config.heartbeat_period,
                    process_id,
                    reports,
                );
            }
            _ => {}
        }
    }

    /// Tells the services with a limit on connections how many their leased backends report. That takes a pass
    /// over the directory, so a large one is skipped if the last was recent.
    pub fn publish_connection_counts(&mut self, context: &Context<'_>, registry: &Registry) {
        let (next_count_at, revision) = self.next_count;
        if context.now >= next_count_at || context.policy.revision != revision {
            let interval = COUNT_INTERVAL_PER_1000_ENDPOINTS * (context.leases.leased_count / 1000);
            self.next_count = (context.now + interval, context.policy.revision);
            store_connection_counts(context, registry);
        }
    }

    /// See [`DirectoryDigest::forget_peers`].
    pub fn forget_peers(&mut self, control_address: SocketAddr, heard_before: Instant) {
        if let Some(digest) = &mut self.digest {
            digest.forget_peers(control_address, heard_before);
        }
    }

    /// Records that the peer at the control address `source` drains, so that its end is no loss.
    pub fn record_drain(&mut self, source: SocketAddr) {
        if let Some(digest) = &mut self.digest {
            digest.record_drain(source);
        }
    }
}

fn store_connection_counts(context: &Context<'_>, registry: &Registry) {
    let services = context.policy.iter_all_services();
    let limited = services.filter(|service| service.limiter.has_connection_limit());
    let mut counts = HashMap::<_, u64>::from_iter(limited.clone().map(|own| (own.service_id, 0)));
    if counts.is_empty() {
        return;
    }
    let entries = registry.entries.iter_present();
    let leased = entries.filter(|entry| entry.is_leased(context.now));
    for offer in leased.flat_map(|entry| &entry.report.offers) {
        if let Some(count) = counts.get_mut(&offer.service_id) {
            *count += u64::from(offer.flow_count);
        }
    }
    for service in limited {
        (service.limiter.connection_count).store(counts[&service.service_id], Relaxed);
    }
}

/// The incarnations of `endpoint_id` that may still run.
fn iter_members<'a>(
    context: &'a Context<'_>,
    registry: &'a Registry,
    endpoint_id: EndpointId,
) -> impl Iterator<Item = Member> + use<'a> {
    let default_timeout = context.config.holder_timeout.unwrap_or_default();
    let get_max_timeout = move |service_ids: &[pumice_wire::ServiceId]| {
        let choices = context.policy.settings.balancing.iter();
        let timeouts = choices.filter_map(|(&id, own)| {
            (own.holder_timeout).filter(|_| service_ids.iter().any(|claim| claim.covers(id)))
        });
        timeouts.fold(default_timeout, Duration::max)
    };
    let entries = (registry.entries.get(&endpoint_id).into_iter())
        .flat_map(|entry| entry.silent_successors.iter().chain([entry]))
        .filter(|entry| !entry.endpoint.is_departed);
    entries.map(
        move |Entry {
                  endpoint, report, ..
              }| Member {
            endpoint_id,
            incarnation: endpoint.get_incarnation(),
            services: endpoint.credential.claims.services[..].into(),
            lease_end: endpoint.lease_end.load(),
            expires_at: endpoint.lease_end.load()
                + get_max_timeout(&endpoint.credential.claims.services),
            answering_gateway_count: report.answering_gateway_count,
            reported_at: report.proven_at,
            thresholds: report.thresholds[..].into(),
            accepted_draws: Arc::clone(&endpoint.accepted_draws),
        },
    )
}

#[cfg(test)]
mod tests {
    use pumice_wire::{Datagram, GatewayState, ServiceId, ServiceOffer};

    use super::*;
    use crate::controller::fixture::{Fixture, create_gateway, create_outbox, take_datagrams};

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
            (&create_peers(fixture, 2), &BTreeMap::new()),
            &Visibility::default()
        ));
        Some(placement.plain_snapshot.holders.history_length) >= fixture.config.holder_timeout
    }

    /// Passes every frame in `outbox` from `sender` to `receiver`.
    fn deliver_reports(
        outbox: &mut Outbox,
        sender: &Fixture,
        receiver: &mut Placement,
        context: &Context<'_>,
    ) {
        for datagram in take_datagrams(outbox) {
            for frame in Datagram::parse(&datagram).unwrap().iter_frames() {
                receiver.handle_report(context, sender.config.control_address, &frame.unwrap());
            }
        }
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
            let peer_context = peer.create_context(20_000);
            peer_placement.apply_entry_changes(&peer_context, &peer_registry);
            peer_placement.send_reports(&peer_context, &create_peers(&peer, 1), &mut outbox);

            let context = own.create_context(20_000);
            let mut placement = Placement::new(&context, 1);
            placement.apply_entry_changes(&context, &own.create_registry(&[7], 20_000));
            deliver_reports(&mut outbox, &peer, &mut placement, &context);
            assert_eq!(
                check_full_history(&mut placement, &own, 20_000),
                has_full_history
            );
        }
    }

    /// Gateway 1 reports endpoint 7, gets `endpoint_ids`, and restarts at once. Gateway 2 hears only endpoint 7.
    /// Returns whether the new process has a full history.
    fn check_history_after_restart(
        endpoint_ids: &[u8],
        is_last_report_lost: bool,
        has_drained: bool,
    ) -> bool {
        let ([own, peer], mut outbox) = ([1, 2].map(create_plain_fixture), create_outbox());
        let [mut predecessor, mut survivor] = [(&own, 1), (&peer, 2)]
            .map(|(fixture, id)| Placement::new(&fixture.create_context(0), id));
        let context = peer.create_context(20_000);
        survivor.apply_entry_changes(&context, &peer.create_registry(&[7], 20_000));
        for (millis, ids, is_lost) in [
            (20_000, &[7][..], false),
            (20_100, endpoint_ids, is_last_report_lost),
        ] {
            let context = own.create_context(millis);
            predecessor.apply_entry_changes(&context, &own.create_registry(ids, millis));
            predecessor.report_digest_change(&context, &create_peers(&own, 2), &mut outbox);
            if is_lost {
                take_datagrams(&mut outbox);
            }
            deliver_reports(
                &mut outbox,
                &own,
                &mut survivor,
                &peer.create_context(millis),
            );
        }
        if has_drained {
            survivor.record_drain(own.config.control_address);
        }

        let context = own.create_context(21_000);
        let mut successor = Placement::new(&context, 3);
        successor.apply_entry_changes(&context, &own.create_registry(&[7], 21_000));
        let peers = create_peers(&peer, 1);
        survivor.send_reports(&peer.create_context(21_000), &peers, &mut outbox);
        deliver_reports(&mut outbox, &peer, &mut successor, &context);
        check_full_history(&mut successor, &own, 21_000)
    }

    #[test]
    fn restarted_gateway_adopts_no_history_that_lacks_the_last_endpoint_of_its_predecessor() {
        assert!(check_history_after_restart(&[7], false, true));
        for has_drained in [false, true] {
            assert!(!check_history_after_restart(&[7, 8], false, has_drained));
        }
    }

    #[test]
    fn restarted_gateway_adopts_no_history_after_a_lost_report() {
        assert!(!check_history_after_restart(&[7, 8], true, false));
    }

    #[test]
    fn history_is_adopted_only_by_a_gateway_that_hears_the_same_processes() {
        for (peer_contact_ids, own_contact_ids, expected) in [
            (&[30][..], &[30][..], true),
            (&[30, 1], &[30], true),
            (&[30], &[], false),
            (&[30], &[31], false),
            (&[30, 31], &[31], false),
        ] {
            let ([own, peer], mut outbox) = ([1, 2].map(create_plain_fixture), create_outbox());
            let sides = [
                (&own, 1, 20_000, own_contact_ids),
                (&peer, 2, 0, peer_contact_ids),
            ];
            let [mut placement, mut sender] = sides.map(|(fixture, id, start_millis, ids)| {
                let mut placement = Placement::new(&fixture.create_context(start_millis), id);
                let context = fixture.create_context(20_000);
                placement.apply_entry_changes(&context, &fixture.create_registry(&[7], 20_000));
                for &process_id in ids {
                    let frame = Frame::DirectoryDigest {
                        process_id,
                        digest: placement.digest.as_ref().unwrap().get_digest(),
                        history_wait_millis: 0,
                        partial_hashes: &[],
                    };
                    let source = create_gateway(3, GatewayState::Ready).control_address;
                    placement.handle_report(&context, source, &frame);
                }
                placement
            });
            sender.send_reports(
                &peer.create_context(20_000),
                &create_peers(&peer, 1),
                &mut outbox,
            );
            deliver_reports(
                &mut outbox,
                &peer,
                &mut placement,
                &own.create_context(20_000),
            );
            let has_full_history = check_full_history(&mut placement, &own, 20_000);
            assert_eq!(
                has_full_history, expected,
                "{peer_contact_ids:?} {own_contact_ids:?}"
            );
        }
    }

    #[test]
    fn loss_ends_only_when_the_same_process_returns_without_another_loss() {
        for (process_id, lost_id_sum, expected) in [(2, 0, true), (2, 30, false), (3, 0, false)] {
            let fixture = create_plain_fixture(1);
            let mut placement = Placement::new(&fixture.create_context(0), 1);
            let receive_report = |placement: &mut Placement, millis, process_id, lost_id_sum| {
                let digest = placement.digest.as_ref().unwrap().get_digest();
                let frames = [
                    Frame::DirectoryDigest {
                        process_id,
                        digest,
                        history_wait_millis: 0,
                        partial_hashes: &[],
                    },
                    Frame::History {
                        process_id,
                        digest,
                        wait_millis: 9000,
                        process_id_sum: 1,
                        lost_id_sum,
                    },
                ];
                let source = create_gateway(2, GatewayState::Ready).control_address;
                for frame in &frames {
                    placement.handle_report(&fixture.create_context(millis), source, frame);
                }
            };
            for millis in [3000, 6000, 9000, 11_000] {
                check_full_history(&mut placement, &fixture, millis);
            }
            receive_report(&mut placement, 11_000, 2, 0);
            assert!(check_full_history(&mut placement, &fixture, 13_000));
            assert!(!check_full_history(&mut placement, &fixture, 15_000));
            receive_report(&mut placement, 15_500, process_id, lost_id_sum);
            let has_full_history = check_full_history(&mut placement, &fixture, 16_000);
            assert_eq!(has_full_history, expected, "{process_id} {lost_id_sum}");
        }
    }

    #[test]
    fn reports_of_more_services_than_fit_take_turns() {
        let (fixture, mut outbox) = (create_plain_fixture(1), create_outbox());
        let mut context = fixture.create_context(10_000);
        context.leases.heartbeat_period *= 2;
        let mut placement = Placement::new(&context, 1);
        let period = fixture.config.heartbeat_period;
        let recent_draws = &mut placement.digest.as_mut().unwrap().recent_draws;
        recent_draws.update_services((Instant::ZERO, period), period, (0..2000).map(ServiceId));
        let mut service_ids = std::collections::BTreeSet::new();
        let counts = [(); 2].map(|()| {
            placement.send_reports(&context, &create_peers(&fixture, 2), &mut outbox);
            for datagram in take_datagrams(&mut outbox) {
                for frame in Datagram::parse(&datagram).unwrap().iter_frames() {
                    if let Ok(Frame::ServiceDigests { mut services, .. }) = frame {
                        let read_report =
                            || peer_agreement::ServiceReport::read(&mut services).ok();
                        service_ids
                            .extend(std::iter::from_fn(read_report).map(|own| own.service_id));
                    }
                }
            }
            service_ids.len()
        });
        assert!((1000..1200).contains(&counts[0]), "{counts:?}");
        assert_eq!(counts[1], 2000);
    }
}
