//! Connects the [`ConfigStore`] to operators, peers, endpoints and workers.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ipnet::IpNet;
use pumice_wire::codec::{Field, Suffix, encode};
use pumice_wire::{
    CONFIG_PAGE_LENGTH, ConfigSummary, ConfigVersion, EndpointId, Frame, GatewayState, Heartbeat,
    Instant, Signer, Verdict, iter_config_pages,
};

use super::context::borrow_context;
use super::endpoint_directory::{Entry, Receiver, Registry};
use super::timers::Timer;
use super::{Controller, LEASE_PERIOD_COUNT};
use crate::config::{Completeness, ConfigStore, Evidence, Holder, Source, Underlay, UpdateContext};
use crate::policy::Policy;
use crate::{
    BlockRange, ConfigStatus, ConfigUpdate, DropReason, GenerationSummary, Settings, SettingsError,
    StandbySecret, UpdatePreview,
};

/// Stands in for `holder_timeout` at a gateway without plain peers.
const DEFAULT_HOLDER_TIMEOUT: Duration = Duration::from_secs(120);
/// A gateway offers a new copy of up to this length to all endpoints at once. They
/// learn of a longer one at their next heartbeats, which spreads the load over time and over the gateways.
const MAX_BROADCAST_LENGTH: usize = 4 * CONFIG_PAGE_LENGTH;

impl Controller {
    /// Continues from the bytes of an earlier process's [`Self::poll_config_to_save`]. Call it before the
    /// first turn. An error changes nothing.
    pub fn restore_config(&mut self, now: Instant, bytes: &[u8]) -> Result<(), SettingsError> {
        self.config_store.restore_copy(bytes)?;
        self.advance_config(now);
        Ok(())
    }

    /// What to save for [`Self::restore_config`], if it has changed since the last call.
    pub fn poll_config_to_save(&mut self) -> Option<Vec<u8>> {
        self.config_store.poll_copy_to_save()
    }

    /// Records that `bytes` of [`Self::poll_config_to_save`] are on the disk.
    pub fn record_saved_config(&mut self, bytes: &[u8]) {
        self.config_store.record_saved_copy(bytes);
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
        self.change_config(now, |store, context| {
            store.reload_files(settings, is_starting, context)
        })
    }

    /// Makes a new generation, unless `update` would change nothing. Returns the version that is then in force.
    pub fn update_config(
        &mut self,
        now: Instant,
        update: &ConfigUpdate,
    ) -> Result<ConfigVersion, SettingsError> {
        self.change_config(now, |store, context| store.apply_update(update, context))?;
        Ok(self.get_config_version())
    }

    /// What [`Self::update_config`] would do.
    pub fn preview_config_update(
        &self,
        now: Instant,
        update: &ConfigUpdate,
    ) -> Result<UpdatePreview, SettingsError> {
        let holders = list_holders(now, &self.directory.registry, &self.policy);
        (self.config_store).preview_update(update, &self.build_update_context(now), &holders)
    }

    /// The version in force.
    pub fn get_config_version(&self) -> ConfigVersion {
        self.config_store.get_version()
    }

    /// The latest generations, oldest first.
    pub fn list_config_history(&self) -> Vec<GenerationSummary> {
        self.config_store.list_history()
    }

    /// It takes one pass over the directory for each retired egress rule and route table.
    pub fn get_config_status(&self, now: Instant) -> ConfigStatus {
        let store = &self.config_store;
        let peer_versions = self.iter_peer_summaries();
        ConfigStatus {
            version: store.get_version(),
            is_catching_up: self.config_sync.is_fetching(),
            is_file_outdated: store.is_file_outdated(),
            lagging_peers: (self.iter_peer_summaries())
                .filter(|(_, own)| own.is_none_or(|own| own.version != store.get_version()))
                .map(|(address, _)| address)
                .collect(),
            peer_versions: (peer_versions
                .map(|(address, own)| (address, own.map(|own| own.version))))
            .collect(),
            conflict: store.find_conflict(),
            retired: match store.has_retired_entries() {
                true => {
                    store.list_retired(&list_holders(now, &self.directory.registry, &self.policy))
                }
                false => Vec::new(),
            },
        }
    }

    /// Why the file that the gateway has started with is not applied.
    pub fn get_start_refusal(&self) -> Option<SettingsError> {
        self.config_store.get_start_refusal().cloned()
    }

    /// Takes the cause for which the latest unusable copy of a peer or an endpoint was refused.
    pub fn poll_copy_refusal(&mut self) -> Option<SettingsError> {
        self.copy_refusal.take()
    }

    /// The addresses that plain peers send to, those of retired entries included. Some may repeat.
    pub fn iter_plain_prefixes(&self) -> impl Iterator<Item = IpNet> + Clone {
        let retired = self.policy.retired.iter_plain_prefixes();
        self.policy.settings.iter_plain_prefixes().chain(retired)
    }

    /// Those of [`Self::iter_plain_prefixes`] that may carry UDP.
    pub fn iter_udp_prefixes(&self) -> impl Iterator<Item = IpNet> {
        let (settings, retired) = (&self.policy.settings, &self.policy.retired);
        let rules = (settings.egress_rules.iter())
            .filter(|rule| rule.protocols.contains(&pumice_wire::Protocol::Udp));
        (settings
            .datagram_services
            .iter()
            .map(|own| own.service.address.ip.into()))
        .chain(rules.flat_map(|rule| rule.public.iter().copied()))
        .chain(retired.iter_ranges().map(|(range, _)| range.public))
    }

    /// The use of each current egress rule. It takes one pass over the directory.
    pub fn list_egress_statuses(&self, now: Instant) -> Vec<crate::EgressStatus> {
        let entries = self.directory.registry.entries.iter_present();
        let reports = (entries.filter(|entry| entry.endpoint.is_leased(now))).flat_map(|entry| {
            let claims = &entry.endpoint.credential.claims;
            (entry.report.egress_uses.iter()).map(move |report| (claims, report))
        });
        crate::plain::summarize_egress(&self.policy.egress, reports)
    }

    /// The blocks of the current egress rules, and then the retired ones.
    pub fn iter_block_ranges(&self) -> impl Iterator<Item = &BlockRange> {
        let current = self.policy.egress.iter_ranges().map(|(_, range)| range);
        current.chain(self.policy.retired.iter_ranges().map(|(range, _)| range))
    }

    /// Rises whenever [`Self::get_settings`] or [`Self::iter_plain_prefixes`] may have changed.
    pub fn get_settings_revision(&self) -> u64 {
        self.policy.revision
    }

    /// The members' data addresses, each with its latest summary.
    fn iter_peer_summaries(&self) -> impl Iterator<Item = (SocketAddr, Option<&ConfigSummary>)> {
        (self.membership.get_peers().iter()).map(|peer| {
            let summary = self.config_sync.find_summary(peer.control_address);
            (peer.data_address, summary)
        })
    }

    /// Whether a later generation may be on its way.
    fn is_catching_up(&self) -> bool {
        self.config_sync.is_fetching()
            || self.membership.get_catch_up().is_waiting()
            || self.config_store.is_provisional() && self.discovery_deadline.is_some()
    }

    fn build_update_context(&self, now: Instant) -> UpdateContext {
        // Peers reach this gateway's own addresses too.
        let peers = (self.membership.get_peers().iter()).flat_map(|peer| [peer, self.get_info()]);
        let peer_ips = peers.flat_map(|peer| [peer.data_address.ip(), peer.control_address.ip()]);
        UpdateContext {
            unix_seconds: self.config.get_unix_seconds(now),
            is_catching_up: self.is_catching_up(),
            underlay: (self.config.holder_timeout).map(|_| Underlay {
                own_ip: self.config.data_address.ip(),
                peer_ips: peer_ips.collect(),
            }),
        }
    }

    /// Lets `change` make a generation at this gateway.
    fn change_config(
        &mut self,
        now: Instant,
        change: impl FnOnce(&mut ConfigStore, &UpdateContext) -> Result<(), SettingsError>,
    ) -> Result<(), SettingsError> {
        let context = self.build_update_context(now);
        let was_provisional = self.config_store.is_provisional();
        change(&mut self.config_store, &context)?;
        self.is_first_gateway |= was_provisional && !self.config_store.is_provisional();
        self.publish_config(now);
        Ok(())
    }

    /// Sends due requests, settles the file of the start, and publishes any change. Call it in each turn.
    pub(super) fn advance_config(&mut self, now: Instant) {
        for (source, token, first_index) in self.config_sync.poll_requests(now) {
            let create_request = |gateway| Frame::ConfigRequest {
                token,
                gateway,
                first_index,
            };
            match source {
                Source::Peer(address) => {
                    self.send_to_peer(address, &create_request(self.config.control_address))
                }
                Source::Endpoint(address, signer) => {
                    let request = create_request(self.config.data_address);
                    self.send_to_endpoint((address, signer), [request]);
                }
            }
        }
        self.discovery_deadline.take_if(|deadline| *deadline <= now);
        if !self.config_sync.is_fetching() && self.discovery_deadline.is_none() {
            for sender in std::mem::take(&mut self.deferred_senders).into_values() {
                self.send_ack(now, &sender, Verdict::Challenge, None);
            }
        }
        let is_settled = !self.is_catching_up();
        // An endpoint registers only once this gateway has its copy, so it shows what the cluster has.
        let has_evidence = !self.has_empty_directory()
            || !self.config_store.is_provisional()
                && (self.membership.get_peers().is_standalone()
                    || self.membership.get_peers().iter_reports().next().is_some());
        if self.config_store.has_start_file() && is_settled && has_evidence {
            // A refusal is kept in the store.
            let _ = self.change_config(now, |store, context| {
                store.confirm_file();
                store.apply_start_file(context);
                Ok(())
            });
        }
        self.publish_config(now);
    }

    /// Gives the workers the settings of the store, and the peers their version.
    fn publish_config(&mut self, now: Instant) {
        let state = (
            self.get_config_version(),
            self.config_store.is_provisional(),
        );
        if std::mem::replace(&mut self.announced_config, state) != state {
            self.config_current_since = now;
            // The sender of a copy may not know the endpoints that need its dormant entries.
            self.release_retired_entries(now);
            for address in Vec::from_iter(
                self.membership
                    .get_peers()
                    .iter()
                    .map(|peer| peer.control_address),
            ) {
                self.send_config_summary(address);
            }
            if (self.config_store.get_copy()).is_some_and(|copy| copy.len() <= MAX_BROADCAST_LENGTH)
            {
                let entries = self.directory.registry.entries.iter_present();
                let leased = entries.filter(|entry| entry.is_leased(now));
                for endpoint_id in Vec::from_iter(leased.map(|entry| entry.endpoint.get_id())) {
                    self.offer_config(endpoint_id);
                }
            }
        }
        if self.config_sync.is_fetching() != (self.config_current_since == Instant::MAX) {
            let is_fetching = self.config_sync.is_fetching();
            self.config_current_since = if is_fetching { Instant::MAX } else { now };
            self.is_snapshot_stale = true;
        }
        if self.policy.revision != self.config_store.get_revision() {
            self.replace_policy(now, Policy::new(&self.config_store));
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
        self.directory.update_service_ids(&self.policy.settings);
        if has_other_keys {
            self.config_sync.clear_rejections();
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

    /// Call it after each pass over the directory.
    pub(super) fn release_retired_entries(&mut self, now: Instant) {
        let holder_timeout = self.config.holder_timeout.unwrap_or(DEFAULT_HOLDER_TIMEOUT);
        let hears_cluster = self.get_state() != GatewayState::Starting
            && now >= self.membership.get_visibility().first_lease_end
            && !self.membership.get_visibility().has_partial_directory;
        // A directory lacks the endpoints that have been silent since before the gateway's start.
        let has_listened = now - self.started_at >= holder_timeout;
        let is_presumed = self.is_first_gateway
            || (self.iter_peer_summaries())
                .any(|(_, own)| own.is_some_and(|own| own.hears_all_holders));
        // No timeout shows that an unknown host is dead. Only a reset order declares that.
        let ordered_at = self.config_store.get_reset_order_time();
        self.knows_all_holders |=
            hears_cluster && (is_presumed || has_listened && ordered_at.is_some());
        let lease_duration = self.leases.heartbeat_period * LEASE_PERIOD_COUNT;
        let losses = &mut self.peer_losses;
        losses.record_count(now, self.membership.get_peers().count_lost_members());
        let is_unsettled =
            losses.was_missing_within(now, lease_duration) && losses.has_loss_after(ordered_at);
        let lacks_peer = losses.was_missing_within(now, holder_timeout)
            || self.membership.get_peers().has_unheard_configured();
        let completeness = if !hears_cluster || !self.knows_all_holders || is_unsettled {
            Completeness::Partial
        } else if !has_listened || lacks_peer {
            Completeness::Presumed
        } else {
            Completeness::Observed
        };
        self.is_snapshot_stale |=
            std::mem::replace(&mut self.completeness, completeness) != completeness;
        if self.config_store.has_retired_entries() {
            let peers = self.membership.get_peers().iter();
            let evidence = Evidence {
                holders: list_holders(now, &self.directory.registry, &self.policy),
                peer_summaries: (peers
                    .filter_map(|peer| self.config_sync.find_summary(peer.control_address)))
                .collect(),
                completeness,
                min_age: self.leases.heartbeat_period * (LEASE_PERIOD_COUNT + 1),
                reset_duration: holder_timeout,
            };
            self.config_store.release_entries(now, &evidence);
        }
    }

    pub(super) fn send_config_summary(&mut self, address: SocketAddr) {
        let summary = ConfigSummary {
            sender: self.config.control_address,
            version: self.get_config_version(),
            is_provisional: self.config_store.is_provisional(),
            hears_all_holders: self.knows_all_holders && self.leases.lapsed_count == 0,
            awaited_ids: Suffix(self.config_store.get_awaited_ids().clone()),
        };
        self.send_to_peer(
            address,
            &Frame::ConfigSummary {
                body: &encode(&summary),
            },
        );
    }

    /// Whether the sender of `heartbeat` may have a lease. Otherwise its copy is fetched first. An endpoint
    /// gets no flow without a lease, so none opens under an earlier generation than it knows.
    pub(super) fn check_endpoint_config(
        &mut self,
        now: Instant,
        heartbeat: &Heartbeat,
        sender: Receiver,
    ) -> bool {
        let version = (heartbeat.config.as_ref()).map_or_else(Default::default, |own| own.version);
        let has_copy = version != ConfigVersion::default();
        self.is_first_gateway &= !has_copy
            || Duration::from_millis(heartbeat.uptime_millis) < now - self.started_at
            || (self.directory.registry.entries)
                .get(&heartbeat.claims.endpoint_id)
                .is_some();
        let source = Source::Endpoint(sender.address, sender.signer);
        let is_known = match has_copy {
            true => (self.config_sync).check_version(now, source, version, &self.config_store),
            // It shows nothing of the cluster. Only one of an earlier release has flows, which must not wait.
            false => self.discovery_deadline.is_none() || heartbeat.flow_count > 0,
        };
        self.discovery_deadline.take_if(|_| has_copy && is_known);
        if !is_known && self.deferred_senders.len() < self.config.max_endpoint_count {
            self.deferred_senders.insert(sender.address, sender);
        }
        is_known
    }

    /// Offers the copy to a registered endpoint whose own is earlier, or has the previous secret's signature.
    pub(super) fn offer_config(&mut self, endpoint_id: EndpointId) {
        let (store, keys) = (&self.config_store, &self.policy.settings.keys);
        let Some(entry) = self.directory.registry.entries.get(&endpoint_id) else {
            return;
        };
        let Some(report) = (entry.report.config.as_ref()).filter(|_| !store.is_provisional())
        else {
            return;
        };
        // A peer that has activated the next secret already signs with it.
        let has_next_secret = matches!(keys.standby_secret, Some(StandbySecret::Next(_)));
        let mut secrets = self
            .policy
            .secrets
            .iter()
            .take(1 + usize::from(has_next_secret));
        let is_current = report.version == store.get_version()
            && secrets.any(|secret| secret.fingerprint == report.secret_fingerprint);
        if !is_current && (self.config_sync).can_replace(endpoint_id, report.version, store) {
            let offer = Frame::ConfigOffer {
                gateway: self.config.data_address,
                replaced_version: report.version,
            };
            self.send_to_endpoint((entry.endpoint.address, entry.endpoint.signer), [offer]);
        }
    }

    /// Handles a frame of a peer, or of the `endpoint` that has signed it.
    pub(super) fn handle_config_frame(
        &mut self,
        now: Instant,
        frame: &Frame<'_>,
        endpoint: Option<(SocketAddr, Signer)>,
    ) -> Result<(), DropReason> {
        match (frame, endpoint) {
            (&Frame::ConfigSummary { mut body }, None) => {
                (self.config_sync).add_summary(now, Field::read(&mut body)?, &self.config_store)
            }
            (&Frame::ConfigPage { header, bytes }, _) => {
                let result =
                    (self.config_sync).add_page(now, header, bytes, &mut self.config_store);
                result.map_err(|error| {
                    self.copy_refusal = Some(error);
                    DropReason::InvalidBackup
                })?;
                let has_copy =
                    !self.config_store.is_provisional() && !self.config_sync.is_fetching();
                self.discovery_deadline.take_if(|_| has_copy);
                self.publish_config(now);
            }
            (
                &Frame::ConfigRequest {
                    token,
                    gateway,
                    first_index,
                },
                _,
            ) => {
                let copy = (self.config_store.get_copy()).ok_or(DropReason::UnexpectedFrame)?;
                let pages = iter_config_pages(&copy, token, first_index);
                match endpoint {
                    None => pages.for_each(|page| self.send_to_peer(gateway, &page)),
                    // The pages exceed the request, so they go only to an address that a lease has proved.
                    Some(receiver @ (address, signer)) => {
                        let directory = &self.directory.registry.directory;
                        (directory.get_leased(now, signer.endpoint_id))
                            .filter(|endpoint| endpoint.address == address)
                            .ok_or(DropReason::Unauthenticated)?;
                        self.send_to_endpoint(receiver, pages);
                    }
                }
            }
            _ => return Err(DropReason::UnexpectedFrame),
        }
        Ok(())
    }

    pub(super) fn send_to_endpoint<'a>(
        &mut self,
        (address, signer): (SocketAddr, Signer),
        frames: impl IntoIterator<Item = Frame<'a>>,
    ) {
        let route = self.get_ack_route(address, &signer);
        (frames.into_iter()).for_each(|frame| self.ack_outbox.push_frame(&route, &frame));
    }
}

fn list_holders<'a>(now: Instant, registry: &'a Registry, policy: &Policy) -> Vec<Holder<'a>> {
    let entries = (registry.entries.iter_present())
        .filter(|entry| !policy.is_credential_revoked(&entry.endpoint.credential));
    Vec::from_iter(entries.map(
        |Entry {
             endpoint, report, ..
         }| Holder {
            claims: &endpoint.credential.claims,
            is_leased: endpoint.is_leased(now),
            flow_count: report.flow_count,
            offers: &report.offers,
            report: report.config.as_ref(),
        },
    ))
}
