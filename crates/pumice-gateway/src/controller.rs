//! The part of a gateway that handles heartbeats and the messages of other gateways.

mod acks;
mod backend_pools;
mod catch_up;
mod cluster_clock;
mod configuration;
mod context;
#[cfg(test)]
mod fixture;
mod heartbeat;
mod key_coordinator;
mod leases;
mod peers;
mod plain_reports;
mod readiness;
mod registry;
mod relay_hints;
mod reports;
mod service_bytes;
mod silent_sockets;
mod status;
mod succession;
mod visibility;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use pumice_wire::{
    BackupKey, ConfigVersion, Credential, Datagram, DatagramFlags, EndpointId, Frame, GatewayInfo,
    GatewayState, Horizon, Instant, KeyReport, Outbox, ServiceId, get_datagram_limit,
    is_heartbeat_datagram,
};

use self::catch_up::CatchUp;
use self::context::{LeaseSummary, borrow_context, send_to_peer};
use self::key_coordinator::{KeyCoordinator, check_keys_in_use};
pub use self::leases::compute_min_lease;
use self::peers::Peers;
use self::readiness::ConfiguredPeers;
pub use self::readiness::UnreadyCause;
use self::registry::Registry;
use self::relay_hints::RelayHints;
pub(crate) use self::relay_hints::{RedirectTargets, RelayGroups};
pub use self::reports::{DirectoryEvent, DirectoryEventKind, PeerSummaries};
pub use self::status::{ControllerStatus, EndpointState, EndpointStatus};
use self::visibility::Visibility;
use crate::config::{Completeness, ConfigStore, ConfigSync, PeerLosses};
use crate::gateway_list::GatewayList;
use crate::keys::KeyedHasher;
use crate::plain::{Census, HolderCache, PlainSnapshot};
use crate::policy::Policy;
use crate::recovery_rate::{RateMeter, RecoveryRate};
use crate::snapshot::{Publisher, Snapshot, Subscriber};
use crate::{
    ClusterKeyReports, ClusterKeys, Counters, DropReason, GatewayConfig, KeyInUse, Lease, Secret,
    Settings, SettingsError, Worker,
};

pub(crate) const LEASE_PERIOD_COUNT: u32 = 3;
/// The passes over the directory in each configured heartbeat period.
const LEASE_CHECKS_PER_PERIOD: u32 = 4;
const CATCH_UP_INTERVAL: Duration = Duration::from_millis(20);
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
    registry: Registry,
    /// The services that have an address in the settings.
    service_ids: BTreeSet<ServiceId>,
    service_bytes: service_bytes::ServiceBytes,
    peers: Peers,
    configured_peers: ConfiguredPeers,
    catch_up: CatchUp,
    config_store: ConfigStore,
    config_sync: ConfigSync,
    /// The version that the peers were last told, and whether it was provisional.
    announced_config: (ConfigVersion, bool),
    /// See [`Snapshot::config_current_since`].
    config_current_since: Instant,
    /// The endpoints whose heartbeats a fetch has left unanswered. They are challenged when it ends.
    deferred_senders: BTreeMap<SocketAddr, acks::Receiver>,
    copy_refusal: Option<SettingsError>,
    /// Whether the directory has every endpoint that may hold flows, if only as a lapsed one.
    knows_all_holders: bool,
    /// Whether this process has made generation 1, and no older endpoint has arrived with a copy.
    is_first_gateway: bool,
    peer_losses: PeerLosses,
    completeness: Completeness,
    /// Present until an endpoint has shown its copy, one has been fetched, or [`GatewayConfig::discovery_timeout`] has passed.
    discovery_deadline: Option<Instant>,
    started_at: Instant,
    cluster_clock: cluster_clock::ClusterClock,
    silent_sockets: silent_sockets::SilentSockets,
    relay_hints: RelayHints,
    key_coordinator: KeyCoordinator,
    /// Present if the gateway serves plain peers.
    census: Option<Census>,
    holder_cache: HolderCache,
    plain_snapshot: Arc<PlainSnapshot>,
    gateway_list: Arc<GatewayList>,
    publisher: Arc<Publisher>,
    is_snapshot_stale: bool,
    published_flags: DatagramFlags,
    state: GatewayState,
    visibility: Visibility,
    first_lease_end: Instant,
    lapse_counter: u16,
    leases: LeaseSummary,
    host_failure_count: u16,

    horizon: Horizon,
    recovery_rate: Arc<RecoveryRate>,
    next_lease_check_at: Instant,
    next_status_at: Instant,
    next_catch_up_at: Instant,
    nonce_hasher: KeyedHasher,
    seed_hasher: KeyedHasher,
    gossip: VecDeque<(SocketAddr, Vec<u8>)>,
    outbox: Outbox,
    ack_outbox: Outbox,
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
        let wait_deadline = config.expects_peers.then(|| now + config.catch_up_timeout);
        let state = if config.expects_peers {
            GatewayState::Starting
        } else {
            GatewayState::Ready
        };
        let first_lease_end = now + config.heartbeat_period * LEASE_PERIOD_COUNT;
        // A service manager waits for the first `Ready`, so the end of the catch-up must come first.
        let start_grace_end =
            first_lease_end.max(wait_deadline.unwrap_or(now) + config.heartbeat_period);
        let fill_end = now + config.heartbeat_period * u32::from(config.expects_peers);
        let lapse_counter = seed_hasher.hash(&1u64) as u16;
        let process_id = seed_hasher.hash(&config.data_address);
        let mut controller = Self {
            publisher: Arc::new(Publisher::new(Snapshot {
                directory: Default::default(),
                balancers: Arc::default(),
                remote_services: BTreeSet::new(),
                policy: Arc::clone(&policy),
                plain: Arc::default(),
                has_peer_with_old_key: false,
                gateway_list: Arc::default(),
                datagram_flags: DatagramFlags::empty(),
                state,
                first_lease_end,
                has_partial_directory: false,
                late_backends: BTreeSet::new(),
                config_current_since: Instant::ZERO,
                knows_all_holders: false,
                relay_groups: RelayGroups::default(),
                redirect_targets: RedirectTargets::default(),
                lapse_counter,
            })),
            service_ids: collect_service_ids(&policy.settings),
            service_bytes: Default::default(),
            relay_hints: RelayHints::default(),
            silent_sockets: Default::default(),
            announced_config: (config_store.get_version(), true),
            config_store,
            config_sync: ConfigSync::new(Secret(random_seed).derive_hasher("pumice v3 page token")),
            config_current_since: Instant::ZERO,
            deferred_senders: BTreeMap::new(),
            copy_refusal: None,
            knows_all_holders: false,
            is_first_gateway: false,
            peer_losses: PeerLosses::default(),
            completeness: Completeness::Partial,
            discovery_deadline: Some(now + config.discovery_timeout),
            started_at: now,
            key_coordinator: KeyCoordinator::new(now, process_id),
            policy,
            registry: Registry::default(),
            peers: Peers::default(),
            cluster_clock: cluster_clock::ClusterClock::new(
                config.wall_clock_offset_micros,
                first_lease_end,
            ),
            configured_peers: ConfiguredPeers::default(),
            catch_up: CatchUp::new(seed_hasher.hash(&0u64), wait_deadline),
            gateway_list: Arc::default(),
            census: config
                .holder_timeout
                .map(|timeout| Census::new(now, timeout)),
            plain_snapshot: Arc::default(),
            holder_cache: HolderCache::try_new(
                config.holder_timeout.map_or(0, |_| config.cache_capacity),
                seed_hasher.hash(&u64::MAX),
            )
            .ok_or(SettingsError::HolderTableTooLarge(config.cache_capacity))?,
            is_snapshot_stale: false,
            published_flags: DatagramFlags::empty(),
            state,
            visibility: Visibility::new(now, fill_end, start_grace_end),
            first_lease_end,
            lapse_counter,
            leases: LeaseSummary::new(now, config.heartbeat_period),
            host_failure_count: 0,

            horizon: config.min_horizon,
            recovery_rate: Arc::default(),
            next_lease_check_at: now,
            next_status_at: now,
            next_catch_up_at: now,
            nonce_hasher: Secret(random_seed).derive_hasher("pumice v1 lease nonce"),
            seed_hasher,
            gossip: VecDeque::new(),
            outbox: Outbox::new(get_datagram_limit(config.path_mtu)),
            ack_outbox: Outbox::new(get_datagram_limit(config.path_mtu)),
            counters: Counters::default(),
            config,
        };
        controller.rebuild_gateway_list();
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
            self.configured_peers.clear_rejection(source);
        }
        for frame in datagram.iter_frames() {
            let result = match frame {
                Ok(Frame::Heartbeat { body }) => {
                    self.handle_heartbeat(now, source, &datagram, body)
                }
                // It is handled with the heartbeat that precedes it.
                Ok(Frame::ConfigRequest { .. } | Frame::ConfigPage { .. }) if !is_from_peer => {
                    Ok(())
                }
                Ok(Frame::SecretCheck { token }) if is_from_peer => {
                    self.reject_previous_secret(source, token, &datagram);
                    Ok(())
                }
                Ok(Frame::SecretMismatch {
                    token,
                    has_endpoints,
                    retirement_tag,
                }) => self.handle_secret_mismatch(
                    now,
                    source,
                    (token, retirement_tag.0),
                    has_endpoints,
                    is_from_peer,
                ),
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
        match *frame {
            Frame::Gossip { .. } if self.gossip.len() >= MAX_GOSSIP_COUNT => {
                return Err(DropReason::GossipFull);
            }
            Frame::Gossip { message } => self.gossip.push_back((source, message.to_vec())),
            Frame::FormerGateways { addresses } => self.handle_former_gateways(addresses),
            Frame::PeerStatus {
                gateway,
                leased_endpoint_count,
                advertised_address,
                unserved_services,
            } => {
                if let (GatewayState::Draining, Some(census)) = (gateway.state, &mut self.census) {
                    census.record_drain(source);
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
            } => self.peers.store_summary(now, data_address, summary),
            Frame::Census { .. } | Frame::SilentBackends { .. } => {
                self.handle_plain_report(now, source, frame)
            }
            Frame::ConfigSummary { .. }
            | Frame::ConfigRequest { .. }
            | Frame::ConfigPage { .. } => {
                return self.handle_config_frame(now, frame, None);
            }
            Frame::RareLeases {
                data_address,
                endpoint_ids,
            } => self.handle_rare_leases(now, data_address, endpoint_ids),
            Frame::SilentSockets { token, sockets } => {
                self.store_silent_sockets(now, token, sockets)
            }
            Frame::KeyReport { body } => {
                let context = borrow_context!(self, now);
                self.is_snapshot_stale |=
                    self.key_coordinator
                        .handle_report(context, &self.visibility, body)?;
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
        if self.next_lease_check_at <= now {
            self.next_lease_check_at = now + self.config.heartbeat_period / LEASE_CHECKS_PER_PERIOD;
            if self.peers.expire_reports(now) {
                self.rebuild_gateway_list();
                self.is_snapshot_stale = true;
            }
            let interval = self.next_lease_check_at - now;
            self.check_leases(now);
            self.update_visibility(now, interval);
            self.release_retired_entries(now);
            self.update_plain_snapshot(now);
            self.update_relay_groups(now);
            self.check_silent_sockets();
            self.publish_connection_counts(now);
            self.expire_key_reports(now);
            self.update_state(now);
            let period_fraction = interval.div_duration_f64(self.leases.heartbeat_period);
            (self.registry).advance_weights(&self.policy.settings, period_fraction);
        }
        self.next_catch_up_at = now + CATCH_UP_INTERVAL;
        self.advance_catch_up(now);
        if self.next_status_at <= now {
            self.send_plain_reports(now);
            self.send_rare_leases(now);
            self.broadcast_status(now);
        }
    }

    /// When [`Self::handle_timeout`] next has work. It may be in the past.
    pub fn get_deadline(&self) -> Instant {
        let deadline = self
            .next_lease_check_at
            .min(self.registry.pools.get_deadline())
            .min(self.config_sync.get_deadline());
        match self.catch_up.is_active() {
            true => deadline.min(self.next_catch_up_at),
            false => deadline,
        }
    }

    /// Publishes this turn's changes, so that workers know an endpoint before it learns that it
    /// is accepted. The caller finishes, sends and clears the returned outbox.
    pub fn flush(&mut self, now: Instant) -> &mut Outbox {
        self.advance_config(now);
        let flags = self.get_datagram_flags();
        if self.registry.apply_changes(now, &self.policy.settings)
            | (std::mem::replace(&mut self.published_flags, flags) != flags)
            | std::mem::take(&mut self.is_snapshot_stale)
        {
            self.update_unserved_services(now);
            self.report_census_change(now);
            self.publish_connection_counts(now);
            self.publisher.publish(Snapshot {
                directory: self.registry.directory.clone(),
                balancers: Arc::clone(&self.registry.pools.balancers),
                remote_services: self.peers.remote_services.clone(),
                policy: Arc::clone(&self.policy),
                plain: Arc::clone(&self.plain_snapshot),
                has_peer_with_old_key: self.key_coordinator.has_peer_with_old_key,
                gateway_list: Arc::clone(&self.gateway_list),
                datagram_flags: flags,
                state: self.state,
                first_lease_end: self.first_lease_end,
                has_partial_directory: self.visibility.has_partial_directory,
                late_backends: self.visibility.late_backends.clone(),
                config_current_since: self.config_current_since,
                knows_all_holders: self.completeness > Completeness::Partial,
                relay_groups: Arc::clone(&self.relay_hints.groups),
                redirect_targets: Arc::clone(&self.relay_hints.redirect_targets),
                lapse_counter: self.lapse_counter,
            });
        }
        // The XDP program takes an entry as authorization. Workers with the previous snapshot may have inserted some.
        if !self.registry.stale_holder_ids.is_empty() {
            let holder_ids = std::mem::take(&mut self.registry.stale_holder_ids);
            self.holder_cache.remove_holders(&holder_ids);
        }
        &mut self.outbox
    }

    /// The answers to heartbeats. The caller sends them after [`Self::flush`], and clears the outbox.
    pub fn get_ack_outbox(&mut self) -> &mut Outbox {
        &mut self.ack_outbox
    }

    /// The leases that changed since the last [`Self::flush`], for a copy of the directory. `None`
    /// means that the identifier must not be served. An identifier may appear more than once.
    pub fn iter_lease_changes(&self) -> impl Iterator<Item = (EndpointId, Option<Lease>)> {
        self.registry.changed_ids.iter().map(|&endpoint_id| {
            let endpoint = self.registry.directory.get(endpoint_id);
            let lease = (endpoint.filter(|endpoint| !endpoint.is_departed)).map(|endpoint| Lease {
                incarnation: endpoint.get_incarnation(),
                address: endpoint.address,
                end: endpoint.lease_end.load(),
            });
            (endpoint_id, lease)
        })
    }

    /// The flags of the datagrams that workers send after the next [`Self::flush`].
    pub fn get_datagram_flags(&self) -> DatagramFlags {
        let mut flags = DatagramFlags::empty();
        flags.set(DatagramFlags::NOT_READY, self.state != GatewayState::Ready);
        flags.set(DatagramFlags::UNBUNDLED, self.config.requests_unbundled);
        flags | self.horizon.to_flags()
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

    /// The settings in force.
    pub fn get_settings(&self) -> &Settings {
        &self.policy.settings
    }

    /// This gateway's entry in the gateway list.
    pub fn get_info(&self) -> GatewayInfo {
        GatewayInfo {
            data_address: self.config.data_address,
            control_address: self.config.control_address,
            lane_count: self.config.worker_count,
            state: self.state,
        }
    }

    /// Whether the gateway takes flows. See [`Self::get_unready_cause`].
    pub fn get_state(&self) -> GatewayState {
        self.state
    }

    /// The live gateways, this one included, sorted by data address.
    pub fn get_gateways(&self) -> &[GatewayInfo] {
        &self.gateway_list.gateways
    }

    /// The endpoints that had a lease at the latest pass over the directory.
    pub fn get_leased_count(&self) -> u32 {
        self.leases.leased_count
    }

    /// The payload that the backends of each service have received and sent, as they report it.
    pub fn get_service_bytes(&self) -> &BTreeMap<ServiceId, [u64; 2]> {
        &self.service_bytes.0
    }

    /// The totals since the controller was created.
    pub fn get_counters(&self) -> &Counters {
        &self.counters
    }

    /// The keys of a registered endpoint, for a forwarder outside the workers.
    pub fn find_credential(&self, endpoint_id: EndpointId) -> Option<&Credential> {
        Some(&self.registry.directory.get(endpoint_id)?.credential)
    }

    /// The reports of this gateway and of the other members.
    pub fn get_key_reports(&self, now: Instant) -> ClusterKeyReports {
        let peer_addresses = self.peers.iter().map(|peer| peer.data_address);
        self.key_coordinator
            .collect_reports(now, self.build_key_report(now), peer_addresses)
    }

    /// The keys that open backups, first that of the cluster secret.
    pub fn list_backup_keys(&self) -> Vec<BackupKey> {
        self.policy.sealer.iter_key_names().collect()
    }

    /// Checks that `new_keys` keeps each key and secret that flows need. A stale or hand-edited file
    /// does not. Whatever replaces a wrong file passes.
    pub fn check_keys_in_use(&self, now: Instant, new_keys: &ClusterKeys) -> Result<(), KeyInUse> {
        match self.has_wrong_key_file() {
            true => Ok(()),
            false => check_keys_in_use(borrow_context!(self, now), &self.registry, new_keys),
        }
    }

    fn build_key_report(&self, now: Instant) -> KeyReport {
        let saved_fingerprint = self.config_store.get_saved_fingerprint();
        self.key_coordinator.build_report(
            borrow_context!(self, now),
            &self.registry,
            saved_fingerprint,
        )
    }

    fn refresh_key_report(&mut self, now: Instant) {
        let report = self.build_key_report(now);
        self.key_coordinator
            .set_own_report(borrow_context!(self, now), &self.registry, &report);
    }

    fn expire_key_reports(&mut self, now: Instant) {
        let (context, is_partitioned) = (borrow_context!(self, now), self.is_partitioned(now));
        self.is_snapshot_stale |=
            self.key_coordinator
                .expire_reports(context, &self.visibility, is_partitioned);
    }

    fn send_to_peer(&mut self, address: SocketAddr, frame: &Frame<'_>) {
        send_to_peer(&mut self.outbox, &self.policy, address, frame);
    }
}

fn collect_service_ids(settings: &Settings) -> BTreeSet<ServiceId> {
    (settings.services.iter().map(|service| service.service_id)).collect()
}
