//! The part of a gateway that handles heartbeats and the messages of other gateways.

mod configuration;
mod context;
mod endpoint_directory;
mod endpoint_outbox;
mod eviction;
#[cfg(test)]
mod fixture;
mod held_flows;
mod inspector;
mod key_coordinator;
mod membership;
mod placement;
mod responder;
mod snapshot_builder;
mod status;
mod timers;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::codec::Field;
use pumice_wire::{
    ConfigVersion, Credential, Datagram, DatagramFlags, EndpointId, Eviction, EvictionHeader,
    EvictionTarget, Frame, GatewayInfo, GatewayState, Heartbeat, Instant, KeyReport, Outbox,
    Signer, get_datagram_limit, is_heartbeat_datagram,
};

use self::configuration::{ClockReading, ConfigCoordinator, FormerMember, LastRun};
use self::context::{
    Context, LeaseSummary, borrow_context, borrow_view, encode_pages, send_to_peer,
};
pub use self::endpoint_directory::{DirectoryEvent, DirectoryEventKind, compute_min_lease};
use self::endpoint_directory::{EndpointDirectory, FIRST_ID, send_directory_pages};
use self::endpoint_outbox::EndpointOutbox;
pub use self::eviction::{EvictedEndpoint, EvictedGateway, EvictionPreview};
use self::eviction::{Evictor, create_eviction, decode_file, iter_evictions};
pub use self::held_flows::{HolderPage, HolderRequest, MAX_CLOSED_FLOW_COUNT};
pub use self::inspector::Inspector;
use self::key_coordinator::KeyCoordinator;
use self::membership::{Membership, StatusChange, send_secret_mismatch};
pub(crate) use self::membership::{MissingBackends, RedirectTargets, RelayGroups};
pub use self::membership::{PeerSummaries, UnreadyCause};
use self::placement::Placement;
use self::responder::borrow_responder;
use self::snapshot_builder::build_snapshot;
pub use self::status::{ControllerStatus, EndpointState, EndpointStatus};
use self::timers::{Timer, Timers};
use crate::config::ConfigStore;
use crate::keys::KeyedHasher;
use crate::plain::{HolderCache, ProgramTable};
use crate::policy::Policy;
use crate::recovery_rate::{RateMeter, RecoveryRate};
use crate::snapshot::{Publisher, Subscriber};
use crate::{
    ConfigUpdate, Counters, DropReason, Event, GatewayConfig, Lease, Secret, Settings,
    SettingsError, Worker,
};

pub(crate) const LEASE_PERIOD_COUNT: u32 = 3;
/// The heartbeats a second that the period allows, which is about 4% of a core.
pub(crate) const MAX_HEARTBEAT_RATE: u32 = 2000;
/// The passes over the directory in each configured heartbeat period.
const LEASE_CHECKS_PER_PERIOD: u32 = 4;
/// A peer, or this gateway's own timer, that is absent for this many periods is out of contact.
const CONTACT_PERIOD_COUNT: u32 = 3;
/// The gossip that waits for the runtime. Beyond it messages are dropped, which SWIM tolerates.
const MAX_GOSSIP_COUNT: usize = 4096;

/// Keeps the directory, the gateway list and the settings, and publishes them to the [`Worker`]s.
///
/// In each turn, pass a bounded batch of datagrams to [`Self::handle_datagram`], call
/// [`Self::handle_timeout`] if [`Self::get_deadline`] is due, empty [`Self::poll_gossip`], and
/// then send what [`Self::flush`] returns from the control address, and
/// [`Self::get_ack_outbox`] from the data address. `now` never decreases.
pub struct Controller {
    config: GatewayConfig,
    policy: Arc<Policy>,
    directory: EndpointDirectory,
    membership: Membership,
    configuration: ConfigCoordinator,
    evictor: Evictor,
    key_coordinator: KeyCoordinator,
    placement: Placement,
    holder_cache: HolderCache,
    program_table: Option<ProgramTable>,
    datagram_offload: Option<crate::DatagramOffload>,
    publisher: Arc<Publisher>,
    is_snapshot_stale: bool,
    published_flags: DatagramFlags,
    lapse_counter: u16,
    leases: LeaseSummary,
    recovery_rate: Arc<RecoveryRate>,
    timers: Timers,
    seed_hasher: KeyedHasher,
    gossip: VecDeque<(SocketAddr, Vec<u8>)>,
    /// With their tokens, until the runtime takes them.
    holder_pages: Vec<(u64, HolderPage)>,
    /// Likewise.
    trace_messages: Vec<(u64, Vec<u8>)>,
    outbox: Outbox,
    endpoint_outbox: EndpointOutbox,
    counters: Counters,
}

impl Controller {
    /// A gateway with an empty directory. `random_seed` is secret and new for each process.
    pub fn new(
        config: GatewayConfig,
        settings: Settings,
        random_seed: [u8; 32],
        now: Instant,
    ) -> Result<Self, SettingsError> {
        config.validate()?;
        let config_store = ConfigStore::new(settings, config.get_unix_seconds(now))?;
        let policy = Arc::new(Policy::new(&config_store));
        let seed_hasher = Secret(random_seed).derive_hasher("pumice v1 process seed");
        let leases = LeaseSummary::new(now, config.heartbeat_period);
        let context = Context {
            now,
            config: &config,
            policy: &policy,
            leases,
        };
        let membership = Membership::new(&context, seed_hasher);
        let lapse_counter = seed_hasher.hash(&1u64) as u16;
        let process_id = seed_hasher.hash(&config.data_address);
        let nonce_hasher = Secret(random_seed).derive_hasher("pumice v1 lease nonce");
        let directory = EndpointDirectory::new(&context, nonce_hasher);
        let placement = Placement::new(&context, process_id);
        let token_hasher = Secret(random_seed).derive_hasher("pumice v3 page token");
        let configuration = ConfigCoordinator::new(&context, config_store, token_hasher);
        let key_coordinator = KeyCoordinator::new(now, process_id);
        let components = (
            &directory,
            &membership,
            &placement,
            &configuration,
            &key_coordinator,
        );
        let snapshot = build_snapshot(&policy, components, DatagramFlags::empty(), lapse_counter);
        let mut controller = Self {
            publisher: Arc::new(Publisher::new(snapshot)),
            configuration,
            evictor: Evictor::new(now, process_id),
            key_coordinator,
            policy,
            directory,
            membership,
            placement,
            program_table: None,
            datagram_offload: None,
            holder_cache: HolderCache::try_new(
                config.holder_timeout.map_or(0, |_| config.cache_capacity),
                seed_hasher.hash(&u64::MAX),
            )
            .ok_or(SettingsError::HolderTableTooLarge(config.cache_capacity))?,
            is_snapshot_stale: false,
            published_flags: DatagramFlags::empty(),
            lapse_counter,
            leases,
            recovery_rate: Arc::default(),
            timers: Timers::new(now, config.heartbeat_period),
            seed_hasher,
            gossip: VecDeque::new(),
            holder_pages: Vec::new(),
            trace_messages: Vec::new(),
            outbox: Outbox::new(get_datagram_limit(config.path_mtu)),
            endpoint_outbox: EndpointOutbox::new(&config),
            counters: Counters::default(),
            config,
        };
        controller.refresh_key_report(now);
        controller.flush(now);
        Ok(controller)
    }

    /// The worker for the datagrams whose `lane % worker_count` is `index`.
    pub fn create_worker(&self, index: u8, _now: Instant) -> Worker {
        let subscriber = Subscriber::new(Arc::clone(&self.publisher));
        Worker::new(
            &self.config,
            index,
            subscriber,
            RateMeter::new(Arc::clone(&self.recovery_rate)),
            self.seed_hasher.hash(&index),
            self.holder_cache.clone(),
        )
    }

    /// Handles one UDP payload that reached the control address. Any `bytes` are safe.
    pub fn handle_datagram(&mut self, now: Instant, source: SocketAddr, bytes: &[u8]) {
        let datagram = match Datagram::parse(bytes) {
            Ok(datagram) => datagram,
            Err(error) => return self.counters.count_drop(error.into()),
        };
        let is_from_peer = self.policy.is_from_peer(&datagram);
        if is_from_peer {
            self.membership.clear_rejection(source);
        }
        for frame in datagram.iter_frames() {
            let result = match frame {
                Ok(Frame::Heartbeat { body }) => {
                    self.handle_heartbeat(now, source, &datagram, body)
                }
                // It is handled with the heartbeat that precedes it.
                Ok(
                    Frame::ConfigRequest { .. }
                    | Frame::ConfigPage { .. }
                    | Frame::FlowPage { .. }
                    | Frame::ServicePage { .. },
                ) if !is_from_peer => Ok(()),
                Ok(Frame::SecretCheck { token }) if is_from_peer => {
                    // Its sender may lack the current secret, and then verifies no other message of this gateway.
                    if let Some(signer) = self.policy.find_previous_signer(&datagram) {
                        self.reject_secret(source, token, Some(&signer));
                    }
                    Ok(())
                }
                Ok(frame @ Frame::SecretMismatch { .. }) => {
                    self.handle_secret_mismatch(now, source, &frame, is_from_peer)
                }
                Ok(frame) if is_from_peer => self.handle_peer_frame(now, source, &frame),
                // The trailer makes the request longer than its answer.
                Ok(Frame::SecretCheck { token }) if datagram.trailer.is_some() => {
                    self.reject_secret(source, token, None);
                    Err(DropReason::Unauthenticated)
                }
                Ok(_) => Err(DropReason::Unauthenticated),
                Err(error) => Err(error.into()),
            };
            if let Err(reason) = result {
                self.counters.count_drop(reason);
                // Each further heartbeat would hash the whole datagram again.
                if reason == DropReason::Unauthenticated {
                    return;
                }
            }
        }
    }

    /// Handles one UDP payload from the socket that receives the data address's heartbeats. Receive
    /// offload may have merged a flow's datagram with one, and that goes on to a worker.
    pub fn handle_data_datagram(&mut self, now: Instant, source: SocketAddr, datagram: &[u8]) {
        match is_heartbeat_datagram(datagram) {
            true => self.handle_datagram(now, source, datagram),
            false => {
                self.send_to_peer(self.config.data_address, &Frame::Relay { source, datagram })
            }
        }
    }

    fn handle_peer_frame(
        &mut self,
        now: Instant,
        source: SocketAddr,
        frame: &Frame<'_>,
    ) -> Result<(), DropReason> {
        let context = borrow_context!(self, now);
        match *frame {
            Frame::Gossip { .. } if self.gossip.len() >= MAX_GOSSIP_COUNT => {
                return Err(DropReason::GossipFull);
            }
            Frame::Gossip { message } => self.gossip.push_back((source, message.to_vec())),
            Frame::PeerTrace { token, body } => self.trace_messages.push((token, body.to_vec())),
            Frame::FormerGateways { addresses } => {
                self.membership.handle_former_gateways(context, addresses)
            }
            Frame::PeerStatus {
                gateway,
                leased_endpoint_count,
                advertised_address,
                unserved_services,
            } => {
                self.evictor.exchange.record_status(now, gateway);
                if gateway.state == GatewayState::Draining {
                    self.placement.record_drain(source);
                }
                self.handle_peer_status(
                    now,
                    (gateway, advertised_address),
                    leased_endpoint_count,
                    unserved_services,
                )
            }
            Frame::Relay { source, datagram } if is_heartbeat_datagram(datagram) => {
                self.handle_datagram(now, source, datagram)
            }
            Frame::PeerSummary {
                data_address,
                summary,
            } => self.membership.store_summary(now, data_address, summary),
            Frame::DirectoryDigest { .. }
            | Frame::History { .. }
            | Frame::ServiceDigests { .. }
            | Frame::SilentBackends { .. } => self.placement.handle_report(context, source, frame),
            Frame::ConfigSummary { .. }
            | Frame::ConfigRequest { .. }
            | Frame::ConfigPage { .. } => {
                return self.handle_config_frame(now, frame, None);
            }
            Frame::Evictions { header, entries } => self.handle_evictions(now, header, entries),
            Frame::PartiallyReachableEndpoints {
                data_address,
                endpoint_ids,
            } => self
                .membership
                .handle_relay_hints(context, data_address, (endpoint_ids, &[])),
            Frame::PartiallyReachableOffers {
                data_address,
                offers,
            } => (self.membership).handle_relay_hints(context, data_address, (&[], offers)),
            Frame::SuspectedEndpoints { suspicions } => {
                borrow_responder!(self, now).challenge_suspects(suspicions)?
            }
            Frame::SilentSockets { token, sockets } => {
                // They count only during a transfer, so that a replay cannot revive a socket that has since moved.
                if self.membership.get_catch_up().is_expected(token) {
                    self.directory.store_silent_sockets(now, sockets);
                }
            }
            Frame::KeyReport { body } => {
                self.is_snapshot_stale |= self.key_coordinator.handle_report(
                    context,
                    self.membership.get_visibility(),
                    body,
                )?;
            }
            Frame::DirectoryRequest {
                token,
                requester,
                first_id,
            } => self.handle_directory_request(now, token, requester, first_id),
            _ => return self.handle_directory_page(now, frame),
        }
        Ok(())
    }

    /// Does the work that is due: challenges, the catch-up, and reports to peers.
    pub fn handle_timeout(&mut self, now: Instant) {
        if now < self.get_deadline() {
            return;
        }
        for timer in Timer::ORDER {
            if !self.timers.is_due(timer, now) {
                continue;
            }
            let interval = self.timers.restart(timer, now);
            match timer {
                Timer::LeaseCheck => self.run_lease_check(now, interval),
                Timer::CatchUp => self.advance_catch_up(now),
                Timer::Status => {
                    let (context, peers) =
                        (borrow_context!(self, now), self.membership.get_peers());
                    self.placement
                        .send_reports(context, peers, &mut self.outbox);
                    self.membership.send_relay_hints(
                        context,
                        &self.directory.registry,
                        &mut self.outbox,
                    );
                    self.broadcast_status(now);
                }
            }
        }
    }

    /// Each stage reads the results of the earlier ones. The next check is `interval` later.
    fn run_lease_check(&mut self, now: Instant, interval: Duration) {
        // 1. Which peers and endpoints are still heard.
        self.membership.expire_reports(borrow_context!(self, now));
        self.check_leases(now);
        // 2. Whether the silence of the others is their failure or this gateway's.
        self.membership.update_visibility(
            borrow_context!(self, now),
            &mut self.directory.registry,
            interval,
        );
        // 3. What may be concluded from that silence.
        let view = borrow_view!(self, now);
        let get_zone = |address| self.evictor.exchange.get_zone(address);
        (self.configuration).update_members(view, &self.directory.evictions, get_zone);
        self.configuration.release_retired_entries(view);
        let context = borrow_context!(self, now);
        self.is_snapshot_stale |= self.placement.update_plain_snapshot(
            context,
            &self.directory.registry,
            (
                self.membership.get_peers(),
                &self.membership.get_relay_hints().surpluses,
            ),
            self.membership.get_visibility(),
        );
        self.membership
            .update_relay_groups(context, &self.directory.registry, &mut self.outbox);
        self.directory.check_silent_sockets();
        let (context, visibility) = (borrow_context!(self, now), self.membership.get_visibility());
        self.placement
            .publish_connection_counts(context, &self.directory.registry);
        self.is_snapshot_stale |= self.key_coordinator.expire_reports(
            context,
            visibility,
            visibility.is_partitioned(context),
        );
        // 4. Whether this gateway takes new flows, and which backends get them.
        match self.get_unready_cause() {
            Some(_) => self.set_state(now, GatewayState::Starting),
            None => self.set_state(now, GatewayState::Ready),
        }
        let zones = (self.evictor.exchange).iter_ready_zones(self.membership.get_peers());
        let (context, registry) = (borrow_context!(self, now), &mut self.directory.registry);
        (self.placement).advance_weights(context, registry, zones, interval);
    }

    /// When [`Self::handle_timeout`] next has work. It may be in the past.
    pub fn get_deadline(&self) -> Instant {
        let is_catching_up = self.membership.get_catch_up().is_active();
        // `flush` does the work of the other two: it rebuilds balancers, and repeats requests for a configuration.
        (self.timers.get_deadline(is_catching_up))
            .min(self.placement.get_deadline(&self.directory.registry))
            .min(self.configuration.get_deadline())
    }

    /// Publishes this turn's changes, so that workers know an endpoint before it learns that it
    /// is accepted. The caller finishes, sends and clears the returned outbox.
    pub fn flush(&mut self, now: Instant) -> &mut Outbox {
        self.advance_config(now);
        (self.placement).apply_entry_changes(borrow_context!(self, now), &self.directory.registry);
        let flags = self.get_datagram_flags();
        if self
            .placement
            .rebuild_balancers(borrow_context!(self, now), &mut self.directory.registry)
            | self.directory.registry.take_snapshot_change()
            | (std::mem::replace(&mut self.published_flags, flags) != flags)
            | self.membership.take_snapshot_change()
            | self.configuration.take_snapshot_change()
            | std::mem::take(&mut self.placement.has_raised_threshold)
            | std::mem::take(&mut self.is_snapshot_stale)
        {
            let has_healthy_backend = |key| self.placement.has_healthy_backend(key);
            if self
                .membership
                .update_unserved_services(borrow_context!(self, now), has_healthy_backend)
            {
                self.broadcast_status(now);
            }
            let (context, peers) = (borrow_context!(self, now), self.membership.get_peers());
            (self.placement).report_digest_change(context, peers, &mut self.outbox);
            self.placement
                .publish_connection_counts(context, &self.directory.registry);
            let components = (
                &self.directory,
                &self.membership,
                &self.placement,
                &self.configuration,
                &self.key_coordinator,
            );
            (self.publisher).publish(build_snapshot(
                &self.policy,
                components,
                flags,
                self.lapse_counter,
            ));
        }
        if let Some(offload) = &mut self.datagram_offload {
            offload.publish_services(now, &self.publisher.load_snapshot());
        }
        if let Some(table) = &mut self.program_table {
            let (holders, balancers) = (
                &self.placement.plain_snapshot.holders,
                self.placement.get_balancers(),
            );
            let directory = &self.directory.registry.directory;
            table.publish_policy(
                now,
                (&self.policy, self.config.zone),
                |service_id, is_ipv4| {
                    let balancer = balancers.get(&crate::snapshot::BalancerKey {
                        service_id,
                        is_ipv4,
                    });
                    holders.list_first_candidates(
                        (service_id, self.config.zone),
                        balancer.map(Arc::as_ref),
                        |id| directory.get_leased(now, id),
                    )
                },
            );
        }
        &mut self.outbox
    }

    /// The answers to heartbeats. The caller sends them after [`Self::flush`], and clears the outbox.
    pub fn get_ack_outbox(&mut self) -> &mut Outbox {
        &mut self.endpoint_outbox.outbox
    }

    /// The leases that changed since the last [`Self::flush`], for a copy of the directory. `None`
    /// means that the identifier must not be served. An identifier may appear more than once.
    pub fn iter_lease_changes(&self) -> impl Iterator<Item = (EndpointId, Option<Lease>)> {
        self.directory.iter_lease_changes()
    }

    /// The flags of the datagrams that workers send after the next [`Self::flush`].
    pub fn get_datagram_flags(&self) -> DatagramFlags {
        self.endpoint_outbox
            .get_flags(&self.config, self.get_state())
    }

    /// The tokens that admit a datagram to the priority queues. They differ during a rotation.
    pub fn get_priority_tokens(&self) -> [pumice_wire::DatagramToken; 2] {
        self.policy.priority_tokens
    }

    /// Takes an authenticated membership message, with the control address that sent it.
    pub fn poll_gossip(&mut self) -> Option<(SocketAddr, Vec<u8>)> {
        self.gossip.pop_front()
    }

    /// Sends a membership message to a peer's control address.
    pub fn send_gossip(&mut self, destination: SocketAddr, message: &[u8]) {
        self.send_to_peer(destination, &Frame::Gossip { message });
    }

    /// Tells endpoints and peers to move flows away, for good. Workers keep forwarding.
    pub fn start_drain(&mut self, now: Instant) {
        self.set_state(now, GatewayState::Draining);
    }

    /// Replaces the table of holders, with the one that the workers have been given.
    pub fn set_holder_cache(&mut self, holders: HolderCache) {
        self.holder_cache = holders;
    }

    /// Makes [`Self::flush`] publish the configuration's revision and each service's candidates in `table`.
    pub fn set_program_table(&mut self, table: ProgramTable) {
        self.program_table = Some(table);
    }

    /// Makes [`Self::flush`] publish the UDP services in `offload`.
    pub fn set_datagram_offload(&mut self, offload: crate::DatagramOffload) {
        self.datagram_offload = Some(offload);
    }

    /// The settings in force.
    pub fn get_settings(&self) -> &Settings {
        self.configuration.store.get_settings()
    }

    /// This gateway's entry in the gateway list.
    pub fn get_info(&self) -> GatewayInfo {
        self.membership.get_info()
    }

    /// Whether the gateway takes flows. See [`Self::get_unready_cause`].
    pub fn get_state(&self) -> GatewayState {
        self.get_info().state
    }

    /// The live gateways, this one included, sorted by data address.
    pub fn get_gateways(&self) -> &[GatewayInfo] {
        &self.membership.get_gateway_list().gateways
    }

    /// The endpoints that had a lease at the latest pass over the directory.
    pub fn get_leased_count(&self) -> u32 {
        self.leases.leased_count
    }

    /// The totals since the controller was created.
    pub fn get_counters(&self) -> &Counters {
        &self.counters
    }

    /// The keys of a registered endpoint, for a forwarder outside the workers.
    pub fn find_credential(&self, endpoint_id: EndpointId) -> Option<&Credential> {
        let directory = &self.directory.registry.directory;
        Some(&directory.get(endpoint_id)?.credential)
    }

    /// Counts `catch_up_timeout` from `now`. Call it before the first turn if that follows the creation by
    /// a long time, as after an XDP attach. The gateway would otherwise be ready with an empty directory.
    pub fn restart_catch_up_timeout(&mut self, now: Instant) {
        (self.configuration.discovery).set_deadline(now + self.config.discovery_timeout);
        self.membership.restart_catch_up_timeout(now, &self.config);
    }

    /// Replaces the live members that the membership protocol knows. This gateway's own entry is
    /// ignored, and what a member reports about itself overrides its entry here.
    pub fn set_peers(&mut self, now: Instant, members: impl IntoIterator<Item = GatewayInfo>) {
        let members: BTreeMap<_, _> = (members.into_iter())
            .filter(|member| member.data_address != self.config.data_address)
            .map(|member| (member.data_address, member))
            .collect();
        for member in members.values() {
            if !self.membership.get_peers().has_member(member) {
                self.send_status(now, member.control_address);
            }
        }
        self.membership
            .replace_members(borrow_context!(self, now), members);
        self.advance_catch_up(now);
    }

    /// Sets the control addresses that the configuration names. The gateway is not ready while they
    /// belong to a cluster with another secret.
    pub fn set_configured_peers(&mut self, addresses: &[SocketAddr]) {
        self.membership.set_configured_peers(addresses);
    }

    /// Why the gateway takes no flows, apart from a drain.
    pub fn get_unready_cause(&self) -> Option<UnreadyCause> {
        self.membership
            .get_unready_cause(self.leases, self.is_secret_in_use())
            .or((self.configuration.may_predate_rollback())
                .then_some(UnreadyCause::StateBeforeRollback))
    }

    /// Whether an inside endpoint has registered here, or has a peer's lease. None has in a new cluster.
    pub fn knows_endpoint(&self) -> bool {
        self.membership.knows_endpoint(&self.directory.registry)
    }

    /// Whether the gateway has configured peers but hears none, and no inside endpoint has registered. Its wait
    /// for them ends after a timeout, so its state can be ready.
    pub fn hears_nothing(&self) -> bool {
        self.membership.hears_nothing(&self.directory.registry)
    }

    /// Whether the cluster has another secret than this gateway.
    pub fn has_wrong_key_file(&self) -> bool {
        matches!(
            self.get_unready_cause(),
            Some(UnreadyCause::OtherClusterSecret(_))
        )
    }

    /// Whether routers should use this gateway only if they have no other. It sees the same on the small
    /// side of a partition as after the death of all that it has lost, and only they can tell which it is.
    pub fn is_last_resort(&self) -> bool {
        self.membership.is_last_resort(
            self.leases,
            &self.directory.registry,
            self.is_secret_in_use(),
        )
    }

    /// Reports that the host has begun to lose traffic, although this process runs. Endpoints then probe the
    /// plain peers whose window updates it may have lost.
    pub fn record_host_failure(&mut self) {
        self.directory.record_host_failure();
    }

    /// Says since when heartbeats have been waiting in their socket, or that none does. An endpoint is not late
    /// for a heartbeat that may be among them.
    pub fn set_heartbeat_backlog(&mut self, start: Option<Instant>) {
        self.directory.backlog_start = start;
    }

    /// The next change in the directory.
    pub fn poll_directory_event(&mut self) -> Option<DirectoryEvent> {
        self.directory.registry.events.pop()
    }

    /// Sends `summary`, which must fit a datagram, to every member. It is opaque here.
    pub fn broadcast_summary(&mut self, summary: &[u8]) {
        let frame = Frame::PeerSummary {
            data_address: self.config.data_address,
            summary,
        };
        (self.membership.get_peers()).broadcast(&self.policy, &mut self.outbox, &frame);
    }

    /// What the members have passed to [`Self::broadcast_summary`] since the last call.
    pub fn take_peer_summaries(&mut self) -> PeerSummaries {
        self.membership.take_summaries()
    }

    /// Sends `request` once, and returns whether `endpoint_id` has the lease for that.
    pub fn send_holder_request(
        &mut self,
        now: Instant,
        endpoint_id: EndpointId,
        token: u64,
        request: &HolderRequest,
    ) -> bool {
        let Some(holder) = self
            .directory
            .registry
            .directory
            .get_leased(now, endpoint_id)
        else {
            return false;
        };
        let (view, receiver) = (borrow_view!(self, now), (holder.address, holder.signer));
        request.build_frame(token, self.config.data_address, |frame| {
            self.endpoint_outbox.push_frames(view, receiver, [frame])
        });
        true
    }

    /// The answers to [`Self::send_holder_request`], with their tokens. The caller takes them in every turn.
    pub fn take_holder_pages(&mut self) -> Vec<(u64, HolderPage)> {
        std::mem::take(&mut self.holder_pages)
    }

    /// Sends `body`, which must fit a datagram, to a peer's control address. It is opaque here.
    pub fn send_trace_message(&mut self, destination: SocketAddr, token: u64, body: &[u8]) {
        self.send_to_peer(destination, &Frame::PeerTrace { token, body });
    }

    /// What peers have passed to [`Self::send_trace_message`]. The caller takes it in every turn.
    pub fn take_trace_messages(&mut self) -> Vec<(u64, Vec<u8>)> {
        std::mem::take(&mut self.trace_messages)
    }

    /// The view for reports, previews and dry runs.
    pub fn inspect(&self) -> Inspector<'_> {
        Inspector(self)
    }

    /// Continues from the bytes of an earlier process's [`Self::poll_config_to_save`]. Call it before the
    /// first turn. An error changes nothing.
    pub fn restore_config(&mut self, now: Instant, bytes: &[u8]) -> Result<(), SettingsError> {
        self.configuration.restore_copy(bytes)?;
        self.publish_config(now);
        Ok(())
    }

    /// What to save for [`Self::restore_config`], if it has changed since the last call.
    pub fn poll_config_to_save(&mut self) -> Option<Vec<u8>> {
        self.configuration.store.poll_copy_to_save()
    }

    /// Records that `bytes` of [`Self::poll_config_to_save`] are on the disk.
    pub fn record_saved_config(&mut self, bytes: &[u8]) {
        self.configuration.record_saved_copy(bytes);
    }

    /// Continues from the bytes of an earlier process's [`Self::poll_last_run_to_save`]. Call it before the first
    /// turn and before [`Self::restore_config`]. An error changes nothing.
    pub fn restore_last_run(&mut self, now: Instant, bytes: &[u8]) -> Result<(), SettingsError> {
        let last_run = LastRun::decode_file(bytes, &self.policy.settings.keys.hash_secret)?;
        (self.directory).advance_cluster_time(now, last_run.clocks.cluster_time_millis);
        self.configuration.restore_last_run(last_run);
        Ok(())
    }

    /// What to save for [`Self::restore_last_run`], if it has changed since the last call: the cluster time's lead
    /// over the wall clock, the members, and the result of [`Self::record_stop`].
    pub fn poll_last_run_to_save(&mut self, now: Instant) -> Option<Vec<u8>> {
        let clocks = self.read_clocks(now);
        let last_run = self.configuration.discovery.poll_last_run_to_save(clocks)?;
        Some(last_run.encode_file(&self.policy.settings.keys.hash_secret))
    }

    /// Records which peers outlive this process, and so can make changes that it misses. Call it at the end of a drain.
    pub fn record_stop(&mut self, now: Instant) {
        let peers = (self.membership.get_peers().iter_reports()).map(|report| report.gateway);
        let members =
            (peers.filter(|peer| peer.state != GatewayState::Draining)).map(|peer| FormerMember {
                data_address: peer.data_address,
                control_address: peer.control_address,
                zone: self.evictor.exchange.get_zone(peer.control_address),
            });
        let clocks = self.read_clocks(now);
        (self.configuration.discovery).record_stop(clocks, members.collect());
    }

    fn read_clocks(&self, now: Instant) -> ClockReading {
        ClockReading {
            wall_clock_millis: (now.as_micros()).wrapping_add(self.config.wall_clock_offset_micros)
                / 1000,
            cluster_time_millis: self.directory.read_cluster_time(now),
        }
    }

    /// Takes the keys of `settings`, and the difference of its shared keys from those of the previous call
    /// or of the start. Workers have them after the next [`Self::flush`]. An error changes nothing.
    pub fn replace_settings(
        &mut self,
        now: Instant,
        settings: Settings,
    ) -> Result<(), SettingsError> {
        let is_same_cluster = self.policy.settings.keys.is_same_cluster(&settings.keys);
        if !is_same_cluster && !self.has_wrong_key_file() {
            return Err(SettingsError::ChangedClusterSecret);
        }
        let is_starting = self.get_unready_cause().is_some();
        (self.configuration).change_store(borrow_view!(self, now), |store, context| {
            store.reload_files(settings, is_starting, context)
        })?;
        self.publish_config(now);
        Ok(())
    }

    /// Makes a new generation, unless `update` would change nothing. Returns the version that is then in force.
    pub fn update_config(
        &mut self,
        now: Instant,
        update: &ConfigUpdate,
    ) -> Result<ConfigVersion, SettingsError> {
        (self.configuration).change_store(borrow_view!(self, now), |store, context| {
            store.apply_update(update, context)
        })?;
        self.publish_config(now);
        Ok(self.get_config_version())
    }

    /// The version in force.
    pub fn get_config_version(&self) -> ConfigVersion {
        self.configuration.store.get_version()
    }

    /// Takes the cause for which the latest unusable copy of a peer or an endpoint was refused.
    pub fn poll_copy_refusal(&mut self) -> Option<SettingsError> {
        self.configuration.copy_refusal.take()
    }

    /// Rises whenever [`Self::get_settings`] or [`Inspector::iter_plain_prefixes`] may have changed.
    pub fn get_settings_revision(&self) -> u64 {
        self.policy.revision
    }

    /// Declares the present processes of `target` dead, here and at every other gateway. Returns the argument
    /// for [`Inspector::list_peers_without_eviction`].
    pub fn evict(&mut self, now: Instant, target: EvictionTarget) -> u64 {
        self.add_eviction(now, create_eviction(now, &self.directory, target));
        self.broadcast_status(now);
        self.directory.evictions.get_last_sequence()
    }

    /// Whether an eviction covers this process. It then drains, and must exit.
    pub fn is_evicted(&self) -> bool {
        self.evictor.is_evicted
    }

    /// Rises whenever the result of [`Inspector::encode_evictions`] changes. It is 0 while there are none.
    pub fn get_eviction_revision(&self) -> u64 {
        self.directory.evictions.get_last_sequence()
    }

    /// Continues from the bytes of an earlier process's [`Inspector::encode_evictions`]. Call it before the first
    /// turn. An error changes nothing.
    pub fn restore_evictions(&mut self, now: Instant, bytes: &[u8]) -> Result<(), SettingsError> {
        for eviction in decode_file(bytes, &self.policy.settings.keys.hash_secret)? {
            // A new incarnation must get an epoch that no eviction covers.
            (self.directory).advance_cluster_time(now, eviction.ordered_at_millis);
            self.directory.evictions.insert(eviction);
        }
        Ok(())
    }

    /// Advances the discovery, sends due requests, settles the file of the start, and publishes any change.
    fn advance_config(&mut self, now: Instant) {
        let (view, evictions) = (borrow_view!(self, now), &self.directory.evictions);
        if let Some(clocks) = self.configuration.advance_discovery(view, evictions) {
            // No running gateway has the cluster time, and the endpoints that know it may be silent.
            let millis = clocks.estimate_cluster_time(self.read_clocks(now).wall_clock_millis);
            self.directory.advance_cluster_time(now, millis);
        }
        let outboxes = (&mut self.outbox, &mut self.endpoint_outbox);
        let receivers = (self.configuration).send_requests(borrow_view!(self, now), outboxes);
        borrow_responder!(self, now).send_challenges(receivers);
        self.configuration
            .settle_start_file(borrow_view!(self, now));
        self.publish_config(now);
    }

    /// Gives the workers the settings of the store, and the peers their version.
    fn publish_config(&mut self, now: Instant) {
        let outboxes = (&mut self.outbox, &mut self.endpoint_outbox);
        (self.configuration).announce_change(borrow_view!(self, now), outboxes);
        if self.policy.revision != self.configuration.store.get_revision() {
            self.replace_policy(now, Policy::new(&self.configuration.store));
        }
    }

    fn replace_policy(&mut self, now: Instant, policy: Policy) {
        (self.key_coordinator).record_reload(
            now,
            &self.policy.settings.keys,
            &policy.settings.keys,
        );
        let has_other_keys = policy.settings.keys != self.policy.settings.keys;
        self.policy = Arc::new(policy);
        self.directory
            .update_service_protocols(&self.policy.settings);
        if has_other_keys {
            self.configuration.clear_rejections();
            self.membership.clear_rejections();
            self.key_coordinator.compare_peer_keys(&self.policy);
            self.update_state(now);
            self.membership
                .rebuild_gateway_list(borrow_context!(self, now));
        }
        self.timers.expire(Timer::Status, now);
        self.placement.invalidate_balancers();
        self.directory
            .registry
            .remove_invalid_credentials(&self.policy);
        self.is_snapshot_stale = true;
    }

    fn handle_config_frame(
        &mut self,
        now: Instant,
        frame: &Frame<'_>,
        endpoint: Option<(SocketAddr, Signer)>,
    ) -> Result<(), DropReason> {
        let outboxes = (&mut self.outbox, &mut self.endpoint_outbox);
        if (self.configuration).handle_frame(borrow_view!(self, now), outboxes, frame, endpoint)? {
            self.publish_config(now);
        }
        Ok(())
    }

    fn handle_evictions(&mut self, now: Instant, header: EvictionHeader, entries: &[u8]) {
        (self.directory).advance_cluster_time(now, header.cluster_time_millis);
        iter_evictions(entries).for_each(|eviction| self.add_eviction(now, eviction));
        if (self.evictor.exchange).handle_header(&self.directory.evictions, &header) {
            let context = borrow_context!(self, now);
            (self.evictor).send_page(context, &self.directory, &mut self.outbox, header.sender);
        }
    }

    fn add_eviction(&mut self, now: Instant, eviction: Eviction) {
        let components = (
            &mut self.directory,
            &mut self.membership,
            &mut self.placement,
        );
        let Some(effects) = (self.evictor).apply(borrow_context!(self, now), components, eviction)
        else {
            return;
        };
        self.is_snapshot_stale = true;
        if effects.is_own {
            self.start_drain(now);
        }
        if effects.has_ended_waits {
            self.timers.expire(Timer::LeaseCheck, now);
        }
    }

    fn handle_heartbeat(
        &mut self,
        now: Instant,
        source: SocketAddr,
        datagram: &Datagram<'_>,
        mut body: &[u8],
    ) -> Result<(), DropReason> {
        let (heartbeat, context) = (Heartbeat::read(&mut body)?, borrow_context!(self, now));
        let sender = (self
            .directory
            .authenticate(context, &heartbeat, source, datagram))
        .ok_or(DropReason::Unauthenticated)?;
        let receiver = sender.get_receiver();
        if let Some(frame) = datagram.iter_frames().nth(1) {
            return match frame? {
                Frame::ServicePage { range, rows } => {
                    self.directory.apply_service_page(&receiver, range, rows)
                }
                Frame::FlowPage {
                    token,
                    next_cursor,
                    entries,
                } => {
                    let holder = (self
                        .directory
                        .registry
                        .directory
                        .get(heartbeat.claims.endpoint_id))
                    .ok_or(DropReason::StaleAnswer)?;
                    let page = HolderPage::parse(
                        (&self.policy, &self.directory.registry.directory),
                        holder,
                        entries,
                        next_cursor,
                    )?;
                    self.holder_pages.push((token, page));
                    Ok(())
                }
                frame => self.handle_config_frame(now, &frame, Some((source, receiver.signer))),
            };
        }
        borrow_responder!(self, now).answer_heartbeat(&heartbeat, sender)
    }

    fn check_leases(&mut self, now: Instant) {
        let check = self.directory.check_leases(borrow_context!(self, now));
        for (receiver, verdict) in check.reminders {
            borrow_responder!(self, now).send_ack(&receiver, verdict, None);
        }
        (self.counters).add_events(Event::EndpointSuspected, check.suspicions.len());
        for suspicions in &encode_pages(check.suspicions.into_iter()) {
            let frame = Frame::SuspectedEndpoints { suspicions };
            (self.membership.get_peers()).broadcast(&self.policy, &mut self.outbox, &frame);
        }
        self.leases = check.summary;
        if check.has_new_lapse {
            self.lapse_counter = self.lapse_counter.wrapping_add(1);
            self.is_snapshot_stale = true;
        }
        let gateways = self.get_gateways().iter();
        let worker_count = gateways.map(|gateway| u64::from(gateway.lane_count)).sum();
        self.endpoint_outbox.horizon = (self
            .recovery_rate
            .update_horizon(check.flow_count, worker_count))
        .max(self.config.min_horizon)
        .max(self.leases.get_min_horizon());
    }

    /// Endpoints that have only the next secret do not show that the cluster still accepts this gateway's.
    fn is_secret_in_use(&self) -> bool {
        self.leases.leased_count > 0 && !self.key_coordinator.has_missed_activation
    }

    /// Only a lease check makes the gateway ready, since it also builds the index and the weights that flows need.
    fn update_state(&mut self, now: Instant) {
        if self.get_unready_cause().is_some() {
            self.set_state(now, GatewayState::Starting);
        } else if self.get_state() == GatewayState::Starting {
            self.run_lease_check(now, self.timers.get_deadline(false) - now);
        }
    }

    fn set_state(&mut self, now: Instant, state: GatewayState) {
        if self.membership.set_state(borrow_context!(self, now), state) {
            // No balancer may wait for its rebuild interval without the backends that have just registered.
            self.placement.invalidate_balancers();
            self.broadcast_status(now);
        }
    }

    fn handle_peer_status(
        &mut self,
        now: Instant,
        entry @ (gateway, _): (GatewayInfo, Option<SocketAddr>),
        leased_count: u32,
        unserved_services: &[u8],
    ) {
        let context = borrow_context!(self, now);
        match self
            .membership
            .handle_status(context, entry, leased_count, unserved_services)
        {
            StatusChange::Ignored => return,
            StatusChange::Renewed => {}
            StatusChange::NewEntry => {
                // The peer may have restarted, and then needs this gateway's state to catch up.
                self.send_status(now, gateway.control_address);
                self.advance_catch_up(now);
            }
        }
        // Only the timer ends an isolation, since each change of state makes the peers report again.
        if !self.membership.get_visibility().is_isolated {
            self.membership
                .compare_with_peers(borrow_context!(self, now), &self.directory.registry);
            self.update_state(now);
        }
    }

    fn broadcast_status(&mut self, now: Instant) {
        self.timers.restart(Timer::Status, now);
        self.refresh_key_report(now);
        self.membership
            .send_secret_checks(borrow_context!(self, now), &mut self.outbox);
        for peer in Vec::from_iter(self.membership.get_peers().iter()) {
            self.send_status(now, peer.control_address);
        }
    }

    fn send_status(&mut self, now: Instant, address: SocketAddr) {
        let body = &self.key_coordinator.encoded_report;
        let frame = Frame::KeyReport { body };
        send_to_peer(&mut self.outbox, &self.policy, address, &frame);
        let (context, own_entry) = (borrow_context!(self, now), self.get_info());
        (self.configuration).send_summary(context, &mut self.outbox, address);
        (self.evictor).send_page(context, &self.directory, &mut self.outbox, address);
        self.membership
            .get_peers()
            .send_status(context, &mut self.outbox, own_entry, address);
    }

    /// Answers a `SecretCheck` that is not under the current secret.
    fn reject_secret(&mut self, address: SocketAddr, token: u64, signer: Option<&Signer>) {
        let has_endpoints = self.is_secret_in_use();
        send_secret_mismatch(
            &mut self.outbox,
            &self.policy,
            (address, signer),
            token,
            has_endpoints,
        );
    }

    fn handle_secret_mismatch(
        &mut self,
        now: Instant,
        source: SocketAddr,
        frame: &Frame<'_>,
        is_signed: bool,
    ) -> Result<(), DropReason> {
        let context = borrow_context!(self, now);
        if self
            .membership
            .handle_secret_mismatch(context, source, frame, is_signed)?
        {
            self.update_state(now);
        }
        Ok(())
    }

    fn advance_catch_up(&mut self, now: Instant) {
        self.membership.advance_catch_up(
            borrow_context!(self, now),
            &mut self.outbox,
            self.configuration.is_fetching(),
            self.key_coordinator.get_longest_peer_uptime(),
        );
        let receivers = self.membership.take_challenges();
        borrow_responder!(self, now).send_challenges(receivers);
        self.update_state(now);
    }

    fn handle_directory_request(
        &mut self,
        now: Instant,
        token: u64,
        requester: SocketAddr,
        first_id: EndpointId,
    ) {
        let context = borrow_context!(self, now);
        // The requester must not become ready before it has the configuration.
        if first_id == FIRST_ID {
            (self.configuration).send_summary(context, &mut self.outbox, requester);
            self.directory
                .send_silent_sockets(context, &mut self.outbox, token, requester);
        }
        send_directory_pages(
            context,
            &self.directory.registry,
            &mut self.outbox,
            token,
            requester,
            first_id,
        );
    }

    fn handle_directory_page(&mut self, now: Instant, page: &Frame<'_>) -> Result<(), DropReason> {
        let context = borrow_context!(self, now);
        let is_last = self.membership.handle_directory_page(
            context,
            &mut self.directory.registry,
            &mut self.outbox,
            page,
        );
        let receivers = self.membership.take_challenges();
        borrow_responder!(self, now).send_challenges(receivers);
        if is_last? {
            self.advance_catch_up(now);
        }
        Ok(())
    }

    fn build_key_report(&self, now: Instant) -> KeyReport {
        let saved_fingerprint = self.configuration.store.get_saved_fingerprint();
        self.key_coordinator.build_report(
            borrow_context!(self, now),
            &self.directory.registry,
            saved_fingerprint,
        )
    }

    fn refresh_key_report(&mut self, now: Instant) {
        let report = self.build_key_report(now);
        self.key_coordinator.set_own_report(
            borrow_context!(self, now),
            &self.directory.registry,
            &report,
        );
    }

    fn send_to_peer(&mut self, address: SocketAddr, frame: &Frame<'_>) {
        send_to_peer(&mut self.outbox, &self.policy, address, frame);
    }
}
