//! Connects the [`ConfigStore`] to operators, peers and endpoints.

mod discovery;
mod holder_coverage;
mod last_run;
mod roster;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use pumice_wire::codec::{Field, Suffix, encode};
use pumice_wire::{
    CONFIG_PAGE_LENGTH, ConfigSummary, ConfigVersion, CopyState, EndpointId, Frame, GatewayState,
    Heartbeat, Instant, Outbox, Signer, SummarySuffix, ZoneId, iter_config_pages,
};

use self::discovery::{Discovery, PeerEvidence};
use self::holder_coverage::{HolderCoverage, Observations};
pub(super) use self::last_run::{ClockReading, FormerMember, LastRun};
use self::roster::Roster;
use super::LEASE_PERIOD_COUNT;
use super::context::{ClusterView, Context, send_to_peer};
use super::endpoint_directory::{Entry, Receiver, is_survivor};
use super::endpoint_outbox::EndpointOutbox;
use super::eviction::EvictionLog;
use crate::config::{
    Arrival, Completeness, ConfigStore, ConfigSync, Evidence, Holder, Source, Underlay,
    UpdateContext,
};
use crate::keys::KeyedHasher;
use crate::{ConfigStatus, ConfigUpdate, DropReason, SettingsError, StandbySecret, UpdatePreview};

/// Stands in for `holder_timeout` at a gateway without plain peers.
const DEFAULT_HOLDER_TIMEOUT: Duration = Duration::from_secs(120);
/// A gateway offers a new copy of up to this length to all endpoints at once. They
/// learn of a longer one at their next heartbeats, which spreads the load over time and over the gateways.
const MAX_BROADCAST_LENGTH: usize = 4 * CONFIG_PAGE_LENGTH;

/// The outboxes for peers and for endpoints.
type Outboxes<'a> = (&'a mut Outbox, &'a mut EndpointOutbox);

/// Keeps this gateway's configuration equal to the cluster's, and releases its retired entries.
///
/// Call [`Self::announce_change`] after anything that may have changed `store`, and then rebuild the policy if
/// the store's revision has changed.
pub(super) struct ConfigCoordinator {
    pub store: ConfigStore,
    /// Why the latest unusable copy was refused. The caller takes it.
    pub copy_refusal: Option<SettingsError>,
    /// See [`Snapshot::config_current_since`](crate::snapshot::Snapshot::config_current_since).
    pub current_since: Instant,
    pub discovery: Discovery,
    /// The version of the configuration on the disk.
    saved_version: ConfigVersion,
    sync: ConfigSync,
    coverage: HolderCoverage,
    roster: Roster,
    /// The version that the peers were last told, and whether it was provisional.
    announced: (ConfigVersion, bool),
    /// The endpoints whose heartbeats a fetch has left unanswered. They are challenged when it ends.
    deferred_survivors: BTreeMap<SocketAddr, Receiver>,
    /// Likewise for the discovery.
    deferred_newcomers: BTreeMap<SocketAddr, Receiver>,
    /// Whether a peer of version 0.3 reported at the latest pass over the directory.
    hears_former_release: bool,
    is_snapshot_stale: bool,
}

impl ConfigCoordinator {
    /// `token_hasher` is secret and new for each process.
    pub fn new(context: &Context<'_>, store: ConfigStore, token_hasher: KeyedHasher) -> Self {
        Self {
            announced: (store.get_version(), true),
            store,
            copy_refusal: None,
            current_since: Instant::ZERO,
            sync: ConfigSync::new(token_hasher),
            coverage: HolderCoverage::new(context.now),
            roster: Roster::default(),
            deferred_survivors: BTreeMap::new(),
            deferred_newcomers: BTreeMap::new(),
            discovery: Discovery::new(context.now, context.config.discovery_timeout),
            saved_version: ConfigVersion::default(),
            hears_former_release: false,
            is_snapshot_stale: false,
        }
    }

    /// When [`Self::advance_discovery`] or [`Self::send_requests`] next has work.
    pub fn get_deadline(&self) -> Instant {
        self.sync.get_deadline().min(self.discovery.get_deadline())
    }

    pub fn is_fetching(&self) -> bool {
        self.sync.is_fetching()
    }

    /// Whether the directory is complete enough for the release of a retired entry.
    pub fn knows_all_holders(&self) -> bool {
        self.coverage.completeness > Completeness::Partial
    }

    /// Whether something that workers read has changed since the last call, apart from the policy.
    pub fn take_snapshot_change(&mut self) -> bool {
        std::mem::take(&mut self.is_snapshot_stale)
    }

    /// Continues from what an earlier process has saved. An error changes nothing.
    pub fn restore_copy(&mut self, bytes: &[u8]) -> Result<(), SettingsError> {
        self.store.restore_copy(bytes)?;
        self.saved_version = self.store.get_version();
        self.discovery.record_restored_config();
        Ok(())
    }

    pub fn restore_last_run(&mut self, last_run: LastRun) {
        self.roster.restore_last_run(last_run.clone());
        self.discovery.restore_last_run(last_run);
    }

    /// Call it before [`Self::release_retired_entries`]. See [`Roster::update_members`].
    pub fn update_members(
        &mut self,
        view: &ClusterView<'_>,
        evictions: &EvictionLog,
        get_zone: impl Fn(SocketAddr) -> ZoneId,
    ) {
        let members = self
            .roster
            .update_members(view, &self.sync, evictions, get_zone);
        self.discovery.record_known_members(members);
    }

    pub fn record_saved_copy(&mut self, mut bytes: &[u8]) {
        self.store.record_saved_copy(bytes);
        self.saved_version = Field::read(&mut bytes).unwrap_or_default();
    }

    /// Whether the version in force is on the disk of this gateway or of a member.
    pub fn is_saved_in_cluster(&self, view: &ClusterView<'_>) -> bool {
        let version = self.store.get_version();
        self.saved_version == version
            || (iter_summaries(&self.sync, view).filter_map(|(_, summary)| summary))
                .any(|summary| summary.version == version && summary.get_copy_state().is_saved)
    }

    /// See [`Discovery::advance`].
    pub fn advance_discovery(
        &mut self,
        view: &ClusterView<'_>,
        evictions: &EvictionLog,
    ) -> Option<ClockReading> {
        if !self.discovery.is_active() {
            return None;
        }
        let stop_times = view.membership.get_peers().iter_reports().map(|report| {
            let summary = self.sync.find_summary(report.gateway.control_address);
            let millis = summary.map_or(0, |own| own.get_copy_state().stopped_at_millis);
            (report.gateway.data_address, millis)
        });
        let evidence = PeerEvidence {
            is_fetching: self.sync.is_fetching(),
            has_informed_peer: self.sync.has_informed_peer(&self.store),
            stop_times: stop_times.collect(),
            evictions,
        };
        let clocks = self.discovery.advance(view.context.now, &evidence);
        self.is_snapshot_stale |= !self.discovery.is_active();
        clocks
    }

    /// Call it when the keys change, since they may now verify more copies.
    pub fn clear_rejections(&mut self) {
        self.sync.clear_rejections();
    }

    /// It takes one pass over the directory for each retired egress rule and route table.
    pub fn get_status(&self, view: &ClusterView<'_>) -> ConfigStatus {
        let (store, version) = (&self.store, self.store.get_version());
        let peer_versions = (iter_summaries(&self.sync, view))
            .map(|(address, summary)| (address, summary.map(|own| own.version)));
        ConfigStatus {
            version,
            is_catching_up: self.sync.is_fetching(),
            is_file_outdated: store.is_file_outdated(),
            lagging_peers: (iter_summaries(&self.sync, view))
                .filter(|(_, summary)| summary.is_none_or(|own| own.version != version))
                .map(|(address, _)| address)
                .collect(),
            peer_versions: peer_versions.collect(),
            awaited_peers: match store.is_awaiting_acceptance() {
                true => self
                    .roster
                    .list_awaited_addresses(view, &self.sync, version),
                false => Vec::new(),
            },
            conflict: store.find_conflict(),
            retired: match store.has_retired_entries() {
                true => store.list_retired(&list_holders(view)),
                false => Vec::new(),
            },
        }
    }

    pub fn preview_update(
        &self,
        view: &ClusterView<'_>,
        update: &ConfigUpdate,
    ) -> Result<UpdatePreview, SettingsError> {
        (self.store).preview_update(
            update,
            &self.build_update_context(view),
            &list_holders(view),
        )
    }

    /// Whether a later generation may be on its way.
    fn is_catching_up(&self, view: &ClusterView<'_>) -> bool {
        self.sync.is_fetching()
            || view.membership.get_catch_up().is_waiting()
            || self.discovery.is_active()
            || self.may_predate_rollback()
    }

    /// Whether the saved configuration may be from before a return to version 0.3, whose gateways have since run other
    /// files. Flows of those files would stall here, and applying the file as a change would give them other blocks.
    pub fn may_predate_rollback(&self) -> bool {
        self.hears_former_release && self.store.has_changed_start_file()
    }

    fn build_update_context(&self, view: &ClusterView<'_>) -> UpdateContext {
        let (config, own_entry) = (view.context.config, view.membership.get_info());
        // Peers reach this gateway's own addresses too.
        let peers = (view.membership.get_peers().iter()).flat_map(|peer| [peer, own_entry]);
        let peer_ips = peers.flat_map(|peer| [peer.data_address.ip(), peer.control_address.ip()]);
        UpdateContext {
            unix_seconds: config.get_unix_seconds(view.context.now),
            is_catching_up: self.is_catching_up(view),
            underlay: (config.holder_timeout).map(|_| Underlay {
                own_ip: config.data_address.ip(),
                peer_ips: peer_ips.collect(),
            }),
        }
    }

    /// Lets `change` make a generation at this gateway.
    pub fn change_store<T>(
        &mut self,
        view: &ClusterView<'_>,
        change: impl FnOnce(&mut ConfigStore, &UpdateContext) -> T,
    ) -> T {
        let (context, was_provisional) =
            (self.build_update_context(view), self.store.is_provisional());
        let result = change(&mut self.store, &context);
        self.coverage.has_made_first_generation |= was_provisional && !self.store.is_provisional();
        result
    }

    /// Sends the requests that are due. Returns the endpoints to challenge, whose wait has ended.
    pub fn send_requests(
        &mut self,
        view: &ClusterView<'_>,
        (peers, endpoints): Outboxes<'_>,
    ) -> Vec<Receiver> {
        let Context {
            now,
            config,
            policy,
            ..
        } = *view.context;
        for (source, token, first_index) in self.sync.poll_requests(now) {
            let create_request = |gateway| Frame::ConfigRequest {
                token,
                gateway,
                first_index,
            };
            match source {
                Source::Peer(address) => send_to_peer(
                    peers,
                    policy,
                    address,
                    &create_request(config.control_address),
                ),
                Source::Endpoint(address, signer) | Source::RevokedEndpoint(address, signer) => {
                    endpoints.push_frames(
                        view,
                        (address, signer),
                        [create_request(config.data_address)],
                    )
                }
            }
        }
        let is_discovering = self.discovery.is_active();
        match self.sync.is_fetching() {
            true => Vec::new(),
            false => {
                let mut senders = std::mem::take(&mut self.deferred_survivors);
                if !is_discovering {
                    senders.append(&mut self.deferred_newcomers);
                }
                Vec::from_iter(senders.into_values())
            }
        }
    }

    /// Applies the file of the start, once the gateway knows what the cluster has. The store keeps a refusal.
    pub fn settle_start_file(&mut self, view: &ClusterView<'_>) {
        let peers = view.membership.get_peers();
        // An endpoint registers only once this gateway has its copy, so it shows what the cluster has.
        let has_evidence = !view.registry.entries.is_empty()
            || !self.store.is_provisional()
                && (peers.is_standalone() || peers.iter_reports().next().is_some());
        if self.store.has_start_file() && !self.is_catching_up(view) && has_evidence {
            self.change_store(view, ConfigStore::settle_start_file);
        }
    }

    /// Tells the peers and the endpoints of a new version.
    pub fn announce_change(&mut self, view: &ClusterView<'_>, (peers, endpoints): Outboxes<'_>) {
        let (now, state) = (
            view.context.now,
            (self.store.get_version(), self.store.is_provisional()),
        );
        if std::mem::replace(&mut self.announced, state) != state {
            self.current_since = now;
            // The sender of a copy may not know the endpoints that need its dormant entries.
            self.release_retired_entries(view);
            for peer in view.membership.get_peers().iter() {
                self.send_summary(view.context, peers, peer.control_address);
            }
            if (self.store.get_copy()).is_some_and(|copy| copy.len() <= MAX_BROADCAST_LENGTH) {
                for entry in
                    (view.registry.entries.iter_present()).filter(|entry| entry.is_leased(now))
                {
                    self.offer_copy(view, endpoints, entry.endpoint.get_id());
                }
            }
        }
        let may_be_stale = self.sync.is_fetching() || self.discovery.is_active();
        if may_be_stale != (self.current_since == Instant::MAX) {
            self.current_since = if may_be_stale { Instant::MAX } else { now };
            self.is_snapshot_stale = true;
        }
    }

    /// Lets the reservations that every member has accepted open flows.
    fn advance_acceptance(&mut self, view: &ClusterView<'_>) {
        let is_first_gateway =
            self.coverage.has_made_first_generation && !self.coverage.has_predecessor;
        let is_catching_up = self.is_catching_up(view);
        self.roster
            .update(view, &self.sync, is_first_gateway, is_catching_up);
        let evidence = (self.roster).build_evidence(view, &self.sync, is_catching_up);
        self.store.advance_acceptance(view.context.now, &evidence);
    }

    /// Call it after each pass over the directory.
    pub fn release_retired_entries(&mut self, view: &ClusterView<'_>) {
        self.advance_acceptance(view);
        let Context {
            now,
            config,
            leases,
            ..
        } = *view.context;
        let (peers, visibility) = (
            view.membership.get_peers(),
            view.membership.get_visibility(),
        );
        let holder_timeout = config.holder_timeout.unwrap_or(DEFAULT_HOLDER_TIMEOUT);
        let iter_peer_summaries =
            || iter_summaries(&self.sync, view).filter_map(|(_, summary)| summary);
        // Only version 0.3 sends its status without a summary.
        self.hears_former_release = (peers.iter_reports())
            .any(|report| (self.sync.find_summary(report.gateway.control_address)).is_none());
        self.coverage.has_predecessor |= self.hears_former_release;
        let observations = Observations {
            hears_cluster: view.membership.get_info().state != GatewayState::Starting
                && now >= visibility.first_lease_end
                && !visibility.has_partial_directory,
            has_informed_peer: iter_peer_summaries().any(|summary| summary.hears_all_holders),
            lost_peer_count: peers.count_lost_members(),
            has_unheard_peer: peers.has_unheard_configured(),
            reset_ordered_at: self.store.get_reset_order_time(),
        };
        self.is_snapshot_stale |= (self.coverage).update(
            now,
            (leases.get_lease_duration(), holder_timeout),
            observations,
        );
        if self.store.has_retired_entries() {
            let evidence = Evidence {
                holders: list_holders(view),
                peer_summaries: iter_peer_summaries().collect(),
                completeness: self.coverage.completeness,
                min_age: leases.heartbeat_period * (LEASE_PERIOD_COUNT + 1),
                reset_duration: holder_timeout,
            };
            self.store.release_entries(now, &evidence);
        }
    }

    pub fn send_summary(&self, context: &Context<'_>, outbox: &mut Outbox, address: SocketAddr) {
        let body = &encode(&ConfigSummary {
            sender: context.config.control_address,
            version: self.store.get_version(),
            is_provisional: self.store.is_provisional(),
            hears_all_holders: self.coverage.has_every_holder && context.leases.lapsed_count == 0,
            suffix: Suffix(SummarySuffix {
                awaited_ids: self.store.get_awaited_ids().clone(),
                copy_state: Suffix(CopyState {
                    is_discovering: self.discovery.is_active(),
                    stopped_at_millis: self.discovery.get_stop_time_millis(),
                    is_saved: self.saved_version == self.store.get_version(),
                    accepted_version: self.store.get_accepted_version(),
                    knows_members: self.roster.is_known,
                    missing_address: self.roster.missing_address,
                    omits_receiver: Suffix(!self.roster.configured_addresses.contains(&address)),
                }),
            }),
        });
        send_to_peer(
            outbox,
            context.policy,
            address,
            &Frame::ConfigSummary { body },
        );
    }

    /// Whether the sender of `heartbeat` may have a lease. Otherwise its copy is fetched first. An endpoint
    /// gets no flow without a lease, so none opens under an earlier generation than it knows.
    pub fn admit_endpoint(
        &mut self,
        view: &ClusterView<'_>,
        heartbeat: &Heartbeat,
        sender: Receiver,
    ) -> bool {
        let (now, version) = (view.context.now, get_copy_version(heartbeat));
        let has_copy = version != ConfigVersion::default();
        let is_registered = (view.registry.entries.get(&heartbeat.claims.endpoint_id)).is_some();
        let (is_survivor, is_discovering) = (is_survivor(heartbeat), self.discovery.is_active());
        // After the discovery, a lease alone may be that of a peer which has started with this gateway.
        let is_settled = has_copy || heartbeat.precedence.settled_epoch.is_some();
        if !is_registered && (is_settled || is_survivor && is_discovering) {
            (self.coverage).record_survivor(now, Duration::from_millis(heartbeat.uptime_millis));
        }
        let source = Source::Endpoint(sender.address, sender.signer);
        let deferred_senders = if !self.sync.check_version(now, source, version, &self.store) {
            &mut self.deferred_survivors
        } else if is_discovering && !is_survivor {
            // It may be revoked, and the cluster time that would fix its epoch may be behind.
            &mut self.deferred_newcomers
        } else {
            return true;
        };
        if deferred_senders.len() < view.context.config.max_endpoint_count {
            deferred_senders.insert(sender.address, sender);
        }
        false
    }

    /// Whether the sender of `heartbeat`, which this gateway's generation revokes, may be told so. That ends its
    /// process, so no later generation may be in sight.
    pub fn check_revocation(
        &mut self,
        now: Instant,
        heartbeat: &Heartbeat,
        sender: Receiver,
    ) -> bool {
        let source = Source::RevokedEndpoint(sender.address, sender.signer);
        (self.sync).check_version(now, source, get_copy_version(heartbeat), &self.store)
            && !self.discovery.is_active()
    }

    /// Offers the copy to a registered endpoint whose own is earlier, or has the previous secret's signature.
    pub fn offer_copy(
        &self,
        view: &ClusterView<'_>,
        outbox: &mut EndpointOutbox,
        endpoint_id: EndpointId,
    ) {
        let (store, policy) = (&self.store, view.context.policy);
        let Some(Entry {
            endpoint, report, ..
        }) = view.registry.entries.get(&endpoint_id)
        else {
            return;
        };
        let Some(report) = (report.config.as_ref()).filter(|_| !store.is_provisional()) else {
            return;
        };
        // A peer that has activated the next secret already signs with it.
        let has_next_secret = matches!(
            policy.settings.keys.standby_secret,
            Some(StandbySecret::Next(_))
        );
        let mut secrets = policy.secrets.iter().take(1 + usize::from(has_next_secret));
        let is_current = report.version == store.get_version()
            && secrets.any(|secret| secret.fingerprint == report.secret_fingerprint);
        if !is_current && self.sync.can_replace(endpoint_id, report.version, store) {
            let offer = Frame::ConfigOffer {
                gateway: view.context.config.data_address,
                replaced_version: report.version,
            };
            outbox.push_frames(view, (endpoint.address, endpoint.signer), [offer]);
        }
    }

    /// Handles a frame of a peer, or of the `endpoint` that has signed it. Returns whether `store` may have changed.
    pub fn handle_frame(
        &mut self,
        view: &ClusterView<'_>,
        (peers, endpoints): Outboxes<'_>,
        frame: &Frame<'_>,
        endpoint: Option<(SocketAddr, Signer)>,
    ) -> Result<bool, DropReason> {
        let now = view.context.now;
        match *frame {
            Frame::ConfigSummary { mut body } if endpoint.is_none() => {
                self.sync
                    .add_summary(now, Field::read(&mut body)?, &self.store);
                if self.store.is_awaiting_acceptance() {
                    self.advance_acceptance(view);
                    return Ok(true);
                }
            }
            Frame::ConfigPage { header, bytes } => {
                let context = UpdateContext {
                    is_catching_up: false,
                    ..self.build_update_context(view)
                };
                let has_predecessor = self.coverage.has_predecessor;
                let add_copy = |store: &mut ConfigStore, copy: &[u8], source| {
                    let is_new_endpoint = matches!(source, Source::Endpoint(_, signer)
                        if view.registry.entries.get(&signer.endpoint_id).is_none());
                    store.add_late_copy(copy, || Arrival {
                        context,
                        holders: list_holders(view),
                        is_from_predecessor: has_predecessor && is_new_endpoint,
                    })
                };
                if let Err(error) =
                    (self.sync).add_page(now, header, bytes, &mut self.store, add_copy)
                {
                    self.copy_refusal = Some(error);
                    return Err(DropReason::InvalidBackup);
                }
                return Ok(true);
            }
            Frame::ConfigRequest {
                token,
                gateway,
                first_index,
            } => {
                let copy = self.store.get_copy().ok_or(DropReason::UnexpectedFrame)?;
                let pages = iter_config_pages(&copy, token, first_index);
                match endpoint {
                    None => pages
                        .for_each(|page| send_to_peer(peers, view.context.policy, gateway, &page)),
                    // The pages exceed the request, so they go only to an address that a lease has proved.
                    Some(receiver @ (address, signer)) => {
                        (view.registry.directory.get_leased(now, signer.endpoint_id))
                            .filter(|endpoint| endpoint.address == address)
                            .ok_or(DropReason::Unauthenticated)?;
                        endpoints.push_frames(view, receiver, pages);
                    }
                }
            }
            _ => return Err(DropReason::UnexpectedFrame),
        }
        Ok(false)
    }
}

/// It is the default if the sender has no copy.
fn get_copy_version(heartbeat: &Heartbeat) -> ConfigVersion {
    (heartbeat.config.as_ref()).map_or_else(Default::default, |own| own.version)
}

/// The members' data addresses, each with its latest summary.
fn iter_summaries<'a>(
    sync: &'a ConfigSync,
    view: &ClusterView<'a>,
) -> impl Iterator<Item = (SocketAddr, Option<&'a ConfigSummary>)> + use<'a> {
    (view.membership.get_peers().iter())
        .map(|peer| (peer.data_address, sync.find_summary(peer.control_address)))
}

fn list_holders<'a>(view: &ClusterView<'a>) -> Vec<Holder<'a>> {
    let (Context { now, policy, .. }, registry) = (view.context, view.registry);
    let entries = (registry.entries.iter_present())
        .filter(|entry| !policy.is_credential_revoked(&entry.endpoint.credential));
    Vec::from_iter(entries.map(
        |Entry {
             endpoint, report, ..
         }| Holder {
            claims: &endpoint.credential.claims,
            group_id: endpoint.credential.member.map(|own| own.group_id),
            is_leased: endpoint.is_leased(*now),
            flow_count: report.flow_count,
            mapping_count: report.mapping_count,
            offers: &report.offers,
            udp_service_ids: &report.udp_service_ids,
            report: report.config.as_ref(),
            partial_reports: &report.partial_reports,
        },
    ))
}
